//! Re-replication of the blocks of open transactions, from soft state that datanodes' reports build up.
//!
//! Such a block has no row, and its transaction may stay open for hours while disks are drained and replaced. So the
//! block manager notes each copy that it tells to wait, and orders another when a commit could not count on those that are
//! left. The writer learns of the new copies only if it misses the old ones, and then gets receipts for them as usual.
//!
//! No commit rests on this table. It is lost with the reign, and datanodes fill the next one in their first reports.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use pactfs_host::Instant;
use pactfs_types::config::{COPIES_MAX, COPIES_MIN};
use pactfs_types::coordinator::Refusal;
use pactfs_types::ticket::Receipt;
use pactfs_types::{BlockId, NodeName, TxnId};
use smallvec::SmallVec;

use crate::receipts;
use crate::registry::{Datanode, SurveyMark};
use crate::repair::{PassCursor, RepairNeed, TopUp};
use crate::shared::Shared;

/// At 64 MiB a block, this is 128 TiB that has not been committed.
const BLOCKS_MAX: usize = 1 << 21;

#[derive(Default)]
pub struct Uncommitted {
    blocks: BTreeMap<BlockId, OpenBlock>,
    /// Transactions with blocks that did not fit. Nothing makes those safe but the transaction's end.
    overflowed: BTreeSet<TxnId>,
    /// The sizes of each transaction's `blocks`, summed.
    pub bytes_by_txn: BTreeMap<TxnId, u64>,
}

#[derive(Clone)]
pub struct OpenBlock {
    /// When it was first reported.
    pub heard_at: Instant,
    pub heard_in: SurveyMark,
    /// Never empty, and one at most for each datanode.
    pub copies: SmallVec<[Receipt; 3]>,
}

impl Uncommitted {
    pub fn note(&mut self, copy: Receipt, heard_at: Instant, heard_in: SurveyMark) {
        let id = copy.copy.block;
        if self.blocks.len() >= BLOCKS_MAX && !self.blocks.contains_key(&id) {
            self.overflowed.insert(id.txn);
            return;
        }
        let block = self.blocks.entry(id).or_insert_with(|| {
            *self.bytes_by_txn.entry(id.txn).or_default() += u64::from(copy.bytes);
            OpenBlock { heard_at, heard_in, copies: SmallVec::new() }
        });
        // Only a faulty writer stores different bytes under one id, and it cannot commit them.
        if block.copies.iter().all(|known| (known.bytes, known.checksum) == (copy.bytes, copy.checksum)) {
            block.copies.retain(|known| known.datanode != copy.datanode);
            block.copies.push(copy);
        }
    }

    pub fn end(&mut self, txn: TxnId) {
        let of_txn = BlockId { txn, index: 0 }..=BlockId { txn, index: u32::MAX };
        while let Some((&id, _)) = self.blocks.range(of_txn.clone()).next() {
            self.blocks.remove(&id);
        }
        self.overflowed.remove(&txn);
        self.bytes_by_txn.remove(&txn);
    }

    pub fn page(&self, after: Option<BlockId>, blocks: usize) -> Vec<(BlockId, OpenBlock)> {
        let rest = self.blocks.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        rest.take(blocks).map(|(&id, block)| (id, block.clone())).collect()
    }

    pub fn overflowed(&self) -> Option<TxnId> {
        self.overflowed.first().copied()
    }
}

impl Shared {
    /// One step of the background pass. A young block is left to its writer, who may still be sending copies.
    pub fn repair_uncommitted(&self, cursor: &mut PassCursor<BlockId>) {
        let (page, now) = (self.uncommitted.lock().page(cursor.after, self.config.page), self.host.now());
        let ids: Vec<_> = page.iter().map(|&(id, _)| id).collect();
        cursor.step(&ids, self.config.page, |nth| {
            let (id, block) = &page[nth];
            let is_old = now - block.heard_at >= self.config.grace;
            is_old.then(|| self.protect(*id, block)).flatten().unwrap_or(TopUp::Ordered(0))
        });
    }

    /// Orders another copy if the block is at risk. Returns `None` if it is not: a commit could count on its copies, or
    /// it has none left, or its transaction has ended.
    pub fn protect(&self, id: BlockId, block: &OpenBlock) -> Option<TopUp> {
        let need = self.need_of(id, block).filter(|_| !self.has_ended(id.txn))?;
        Some(self.order_copies(need, None))
    }

    /// Tells of an open transaction with a block that `name`, which is written off, may have, and no other surely has.
    pub fn doubt_about_open_blocks(&self, name: NodeName) -> Option<String> {
        let is_unheard = self.registry.read().is(name, |datanode| datanode.told_all_in.is_none());
        if is_unheard && self.coordinator.has_inherited_writers() {
            return Some(format!(
                "{name} may hold the last copy of a block of a transaction that is older than the coordinator; \
                 start it, or see `pactfs txn list`"
            ));
        }
        let is_held = |(_, block): &(&BlockId, &OpenBlock)| block.copies.iter().any(|copy| copy.datanode == name);
        let held =
            Vec::from_iter(self.uncommitted.lock().blocks.iter().filter(is_held).map(|(id, it)| (*id, it.clone())));
        let is_stranded = |(id, block): &&(BlockId, OpenBlock)| {
            let can_commit = receipts::judge(&self.registry.read(), &self.bad_copies.lock(), &block.copies).is_some();
            let is_sure = |&holder: &NodeName| self.registry.read().is(holder, Datanode::is_accounted_for);
            !can_commit
                && !self.need_of(*id, block).is_some_and(|need| need.intact.iter().any(is_sure))
                && !self.has_ended(id.txn)
        };
        let (id, _) = held.iter().find(is_stranded)?;
        Some(format!("{name} may hold the last copy of a block of open transaction {}", id.txn))
    }

    fn need_of(&self, id: BlockId, block: &OpenBlock) -> Option<RepairNeed> {
        let (registry, bad_copies) = (self.registry.read(), self.bad_copies.lock());
        if receipts::judge(&registry, &bad_copies, &block.copies).is_some() {
            return None;
        }
        // A copy from before a restart may be there still, until the datanode has told of all that it has.
        let holders = block.copies.iter().filter_map(|copy| {
            let datanode = registry.get(copy.datanode)?;
            let is_gone = datanode.row.incarnation != copy.incarnation && datanode.is_accounted_for();
            let is_void = bad_copies.uncommitted.contains(&(copy.copy, copy.datanode));
            (!is_gone && !is_void && !datanode.row.written_off).then_some(datanode)
        });
        let holders: SmallVec<[&Datanode; 4]> = holders.collect();
        let sound = holders.iter().filter(|it| it.is_accounted_for() && it.is_in_service()).count();
        // Two sound copies that do not count are too close together.
        let wanted = (sound as u8).saturating_add(1).clamp(COPIES_MIN, COPIES_MAX);
        let Receipt { bytes, checksum, .. } = block.copies[0];
        let intact: SmallVec<_> = holders.iter().map(|datanode| datanode.name).collect();
        (!intact.is_empty()).then(|| RepairNeed { id, bytes, checksum, wanted, holders: intact.clone(), intact })
    }

    /// The datanodes on which the writer of an uncommitted block should look for it.
    pub fn holders(&self, id: BlockId) -> Result<Vec<NodeName>, Refusal> {
        let copies = self.uncommitted.lock().blocks.get(&id).map(|block| block.copies.clone()).unwrap_or_default();
        let registry = self.registry.read();
        let is_current = |copy: &&Receipt| registry.is(copy.datanode, |it| it.row.incarnation == copy.incarnation);
        let mut holders: Vec<_> = copies.iter().filter(is_current).map(|copy| copy.datanode).collect();
        if holders.len() < COPIES_MIN.into() {
            registry.require_all_heard()?;
            let unknown = registry.all().filter(|it| it.is_live() && !it.is_accounted_for()).map(|it| it.name);
            holders.extend(unknown.take(COPIES_MAX.into()));
        }
        Ok(holders)
    }
}
