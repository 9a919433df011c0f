//! Which copies a commit may count on. The client's word is never enough.
//!
//! A receipt says that a copy was on a disk once. It counts only while nothing has happened since to doubt that: the
//! datanode has not restarted, is still in service, and has not reported the copy lost.

use pactfs_namespace::NewBlock;
use pactfs_types::config::{BLOCK_BYTES_MAX, COPIES_MAX};
use pactfs_types::ticket::{self, Receipt, Signed};
use smallvec::SmallVec;

use crate::bad_copies::BadCopies;
use crate::placement::attainable;
use crate::registry::{Datanode, DatanodeTable};
use crate::topology::Distance;

/// A receipt whose signature has been checked, which is done before the sequencer needs it.
pub struct Authentic(Receipt);

impl Authentic {
    pub(crate) fn new(master: &ticket::Key, signed: &Signed<Receipt>) -> Option<Self> {
        master.for_receipts_of(signed.claim.datanode).verify(signed).cloned().map(Self)
    }

    pub fn claim(&self) -> &Receipt {
        &self.0
    }
}

/// The block that authentic `receipts` describe, if two of them count, agree, and are as far apart as can be had.
pub fn judge<'a>(
    registry: &DatanodeTable,
    bad_copies: &BadCopies,
    receipts: impl IntoIterator<Item = &'a Receipt>,
) -> Option<NewBlock> {
    let mut standing = SmallVec::<[(&Receipt, &Datanode); 4]>::new();
    for receipt in receipts.into_iter().filter(|receipt| (1..=BLOCK_BYTES_MAX).contains(&receipt.bytes)) {
        let Some(datanode) = registry.get(receipt.datanode) else { continue };
        // A copy on a datanode that is being emptied is never listed, or the emptying could miss it.
        let is_leaving = datanode.row.draining || datanode.row.written_off;
        let is_void = bad_copies.is_void((receipt.copy, receipt.datanode));
        if datanode.row.incarnation == receipt.incarnation && !is_leaving && !is_void {
            standing.retain(|(earlier, _)| earlier.datanode != receipt.datanode);
            standing.push((receipt, datanode));
        }
    }
    // Its writer stored different bytes under one id. Nobody can say which it meant.
    let (first, _) = *standing.first()?;
    if standing.iter().any(|(receipt, _)| (receipt.bytes, receipt.checksum) != (first.bytes, first.checksum)) {
        return None;
    }
    // A copy on a datanode that is down may well come back, so it is listed; but it is not counted on.
    standing.sort_by_key(|(_, datanode)| !datanode.is_live());
    standing.truncate(COPIES_MAX.into());
    let live = &standing[..standing.partition_point(|(_, datanode)| datanode.is_live())];
    let ((_, anchor), others) = live.split_first()?;
    let farthest = others.iter().map(|(_, other)| Distance::between(anchor.site, other.site)).max()?;
    (farthest >= attainable(registry, (1, 1)) && registry.are_enough(live.iter().map(|(_, datanode)| *datanode))).then(
        || NewBlock {
            index: first.copy.block.index,
            bytes: first.bytes,
            checksum: first.checksum,
            copies: standing.iter().map(|(receipt, _)| (receipt.datanode, receipt.copy.nonce)).collect(),
        },
    )
}

#[cfg(test)]
mod tests {
    use pactfs_types::checksum::BlockSum;
    use pactfs_types::{BlockId, CopyId, Incarnation};

    use super::*;
    use crate::registry::Presence;

    const MASTER: ticket::Key = ticket::Key([7; 32]);

    fn receipt(datanode: &str) -> Receipt {
        let copy = CopyId { block: BlockId::default(), nonce: 5 };
        let checksum = BlockSum([9; _], pactfs_types::checksum::SumKind::Plain);
        Receipt { copy, bytes: 100, checksum, datanode: datanode.parse().unwrap(), incarnation: Incarnation(1) }
    }

    /// The datanodes that the block would list, or nothing if it cannot be committed.
    fn listed(registry: &DatanodeTable, bad_copies: &BadCopies, receipts: &[Receipt]) -> String {
        let copies = judge(registry, bad_copies, receipts).map(|block| block.copies).unwrap_or_default();
        copies.iter().map(|(name, _)| &**name).collect::<Vec<_>>().join(" ")
    }

    fn check(registry: &DatanodeTable, datanodes: &str, expected: &str) {
        let receipts: Vec<_> = datanodes.split(' ').map(receipt).collect();
        assert_eq!(listed(registry, &BadCopies::default(), &receipts), expected, "receipts from {datanodes}");
    }

    #[test]
    fn two_distinct_known_datanodes_are_needed() {
        let registry = DatanodeTable::of("a@r/h b@r/h c@r/h");
        check(&registry, "a b", "a b");
        check(&registry, "a", "");
        check(&registry, "a a", "");
        check(&registry, "a stranger", "");
    }

    #[test]
    fn the_two_are_as_far_apart_as_the_live_cluster_allows() {
        let mut registry = DatanodeTable::of("a@r1/h1 b@r1/h1 c@r1/h2 d@r2/h3");
        check(&registry, "a b c", "");
        check(&registry, "a b d", "a b d");
        registry.edit("d", |it| it.presence = Presence::Down);
        check(&registry, "a b d", "");
        check(&registry, "d a c", "a c d");
        registry.edit("c", |it| it.gauges.free_bytes = 0);
        check(&registry, "a b", "");
    }

    #[test]
    fn the_last_of_three_machines_commits_nothing_but_the_last_of_two_does() {
        for (datanodes, others, expected) in [("c@r/h2", "c", "a b"), ("c@r/h2 d@r/h3", "c d", "")] {
            let mut registry = DatanodeTable::of(&format!("a@r/h1 b@r/h1 {datanodes}"));
            others.split(' ').for_each(|name| registry.edit(name, |it| it.presence = Presence::Down));
            check(&registry, "a b", expected);
        }
    }

    #[test]
    fn a_datanode_that_restarted_or_is_leaving_does_not_count() {
        let mut registry = DatanodeTable::of("a@r/h restarted@r/h draining@r/h gone@r/h");
        registry.edit("restarted", |it| it.row.incarnation = Incarnation(2));
        registry.edit("draining", |it| it.row.draining = true);
        registry.edit("gone", |it| it.row.written_off = true);
        check(&registry, "a restarted draining gone", "");
        let again = Receipt { incarnation: Incarnation(2), ..receipt("restarted") };
        assert_eq!(
            listed(&registry, &BadCopies::default(), &[receipt("a"), again, receipt("restarted")]),
            "a restarted"
        );
    }

    #[test]
    fn a_lost_copy_does_not_count_but_one_made_again_does() {
        let registry = DatanodeTable::of("a@r/h b@r/h");
        let lost = receipt("b");
        let bad_copies = BadCopies::with_void((lost.copy, lost.datanode));
        assert_eq!(listed(&registry, &bad_copies, &[receipt("a"), lost.clone()]), "");
        let again = Receipt { copy: CopyId { nonce: 6, ..lost.copy }, ..lost.clone() };
        assert_eq!(listed(&registry, &bad_copies, &[receipt("a"), again, lost]), "a b");
    }

    #[test]
    fn receipts_that_disagree_commit_nothing() {
        let receipts = [
            receipt("a"),
            receipt("b"),
            Receipt { checksum: BlockSum([10; _], pactfs_types::checksum::SumKind::Plain), ..receipt("c") },
        ];
        assert_eq!(listed(&DatanodeTable::of("a@r/h b@r/h c@r/h"), &BadCopies::default(), &receipts), "");
    }

    #[test]
    fn forged_receipts_are_passed_over() {
        let sign = |signer: &str, receipt| MASTER.for_receipts_of(signer.parse().unwrap()).sign(receipt);
        let mut altered = sign("c", receipt("c"));
        altered.claim.bytes += 1;
        let receipts = [sign("a", receipt("a")), sign("a", receipt("b")), altered];
        assert_eq!(receipts.map(|signed| Authentic::new(&MASTER, &signed).is_some()), [true, false, false]);
    }
}
