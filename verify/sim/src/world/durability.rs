//! The invariants of durability: when a commit is acknowledged, each of its new blocks is on two disks, and when a copy
//! is deleted, nothing needs it.

use std::collections::BTreeSet;

use pactfs_datanode::store::Condition;
use pactfs_namespace::ReadView;
use pactfs_types::config::COPIES_MIN;
use pactfs_types::{BlockId, CopyId, NodeName, Role};

use super::{DATANODE_LOSSES, Machine, World};
use crate::history::Recorder;
use crate::model::ModelEdit;

impl World {
    /// The losses of a datanode's storage that the nemesis has caused. The operator's replacing of disks is left out.
    pub fn accidental_losses(&self) -> u64 {
        self.counted(DATANODE_LOSSES) - self.counted("disks replaced of a datanode")
    }

    /// Runs a commit, and looks at the disks if it is acknowledged.
    pub async fn check_commit(&self, txn: Recorder<'_>, last: Vec<ModelEdit>) -> pactfs_types::Result<()> {
        let losses = || (self.counted(DATANODE_LOSSES), self.wiretap.lock().may_hide_a_loss());
        let (id, before) = (txn.id(), losses());
        txn.commit(last).await?;
        let needed = usize::from(COPIES_MIN) - usize::from(before.1 || losses() != before);
        let rows = self.decided_rows();
        let mut blocks = ReadView::newest(&rows).blocks(None).map(|(block, _)| block).filter(|block| block.txn == id);
        if let Some(block) = blocks.find(|block| self.good_copies(*block) < needed) {
            self.fail(format!("{id} is acknowledged with block {block} on {} disks", self.good_copies(block)));
        }
        Ok(())
    }

    /// An operator has just been told so, and no disk has been lost since he asked.
    pub fn check_any_disk_may_go(&self) {
        let rows = self.decided_rows();
        let mut blocks = ReadView::newest(&rows).blocks(None).map(|(block, _)| block);
        if let Some(block) = blocks.find(|block| self.good_copies(*block) < COPIES_MIN.into()) {
            self.fail(format!("it is said to be safe with block {block} on {} disks", self.good_copies(block)));
        }
    }

    /// A maintenance of `away` has just been granted, which was asked for after `blocks` were committed.
    pub fn check_machines_may_go(&self, away: &[NodeName], blocks: &[BlockId]) {
        let rows = self.decided_rows();
        for (block, row) in blocks.iter().filter_map(|&block| Some((block, ReadView::newest(&rows).block(block)?))) {
            let is_good = |name| {
                self.machine(name)
                    .blocks()
                    .and_then(|it| it.held(block))
                    .is_some_and(|it| it.condition == Condition::Good)
            };
            let holders = self.knobs.datanodes.iter().filter(|it| !away.contains(&it.name) && is_good(it.name));
            let left = std::collections::BTreeSet::from_iter(holders.map(|it| &it.host)).len();
            // The block manager may be counting on a copy that is lost, and cannot know it yet.
            let needed = if row.copies.is_empty() { 10 } else { usize::from(COPIES_MIN) };
            if left + usize::from(self.counted(DATANODE_LOSSES) > 0) < needed {
                self.fail(format!("a maintenance of {away:?} leaves block {block} on {left} machines"));
            }
        }
    }

    /// How many disks would have to go for the block to be lost. Eight different fragments are as good as one copy.
    pub fn good_copies(&self, block: BlockId) -> usize {
        let held = self.all(Role::Datanode).filter_map(|machine| machine.blocks()?.held(block));
        let good =
            Vec::from_iter(held.filter(|held| held.condition == Condition::Good).map(|held| held.stored.fragment));
        let numbers = BTreeSet::from_iter(good.iter().flatten().map(|fragment| fragment.number));
        good.iter().filter(|fragment| fragment.is_none()).count() + numbers.len().saturating_sub(7)
    }

    pub fn check_deletion(&self, datanode: NodeName, copy: CopyId) -> Result<(), String> {
        let (rows, block) = (self.decided_rows(), copy.block);
        let view = ReadView::newest(&rows);
        let Some(row) = view.block(block) else {
            // Session 0 is compaction's, whose transactions have no rows.
            let is_open = block.txn.session.0 != 0 && !pactfs_namenode::has_ended(view, block.txn);
            let may_be_corrupt = self.accidental_losses() > 0 && view.is_doomed(datanode, copy);
            if is_open && !may_be_corrupt {
                return Err("its transaction may still commit".into());
            }
            return self.snapshots.lock().check_unseen(block, &rows);
        };
        if row.lists(datanode, copy.nonce) {
            return Err("the block's row lists it".into());
        }
        let piece_on = |machine: &Machine| machine.blocks()?.held(block);
        let fragment = piece_on(self.machine(datanode)).and_then(|held| held.stored.fragment);
        let mut good = self.all(Role::Datanode).filter_map(piece_on).filter(|held| held.condition == Condition::Good);
        // Many fragments may be corrupt in different rows. Each gives way to a good one of its own number.
        if fragment.is_some() && good.any(|held| held.stored.fragment == fragment) {
            return Ok(());
        }
        let left = self.good_copies(block);
        // The block manager may be counting on a copy that is lost, and cannot know it yet.
        let needed = usize::from(COPIES_MIN) - usize::from(self.counted(DATANODE_LOSSES) > 0);
        if left < needed { Err(format!("only {left} others are left")) } else { Ok(()) }
    }
}
