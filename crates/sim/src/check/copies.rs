//! At every acknowledgment, each new block is on two disks. At every deletion of a copy, nothing needs it.
//!
//! What a snapshot needs is noted when we first hear of it. Reading that off the rows at the deletion would be too
//! late, since a wrong deletion begins with dropping the very versions that would tell.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_datanode::store::Condition;
use pactfs_namespace::View;
use pactfs_store::Store;
use pactfs_types::config::COPIES_MIN;
use pactfs_types::coordinator::Grant;
use pactfs_types::{BlockId, CopyId, NodeName, Position, Role, TxnId};

use crate::history::Recorder;
use crate::model::Edit;
use crate::nemesis::DATANODE_LOSSES;
use crate::world::World;

#[derive(Default)]
pub struct Snapshots {
    needs: BTreeMap<Position, BTreeSet<BlockId>>,
    /// The snapshots that clients have said they hold.
    held: BTreeMap<TxnId, Position>,
}

impl Snapshots {
    pub fn note(&mut self, grant: &Grant, rows: &Store) {
        self.needs_of(grant.snapshot, rows);
        self.held.insert(grant.txn, grant.snapshot);
    }

    fn needs_of(&mut self, snapshot: Position, rows: &Store) -> &BTreeSet<BlockId> {
        self.needs.entry(snapshot).or_insert_with(|| View::at(rows, snapshot).blocks_in_use().collect())
    }

    fn check_unseen(&mut self, block: BlockId, rows: &Store) -> Result<(), String> {
        self.held.retain(|&txn, _| !pactfs_namenode::has_ended(View::newest(rows), txn));
        if let Some((txn, _)) = self.held.iter().find(|(_, snapshot)| self.needs[snapshot].contains(&block)) {
            return Err(format!("transaction {txn} is open, and can see it"));
        }
        match View::newest(rows).named_pins().find(|named| self.needs_of(named.position, rows).contains(&block)) {
            Some(named) => Err(format!("snapshot {} can see it", named.name)),
            None if self.needs_of(rows.applied(), rows).contains(&block) => Err("a file uses it".into()),
            None => Ok(()),
        }
    }
}

impl World {
    /// The losses of a datanode's storage that the nemesis has caused. The operator's replacing of disks is left out.
    pub fn accidental_losses(&self) -> u64 {
        self.counted(DATANODE_LOSSES) - self.counted("disks replaced of a datanode")
    }

    /// Runs a commit, and looks at the disks if it is acknowledged.
    pub async fn check_commit(&self, txn: Recorder<'_>, last: Vec<Edit>) -> pactfs_types::Result<()> {
        let losses = || (self.counted(DATANODE_LOSSES), self.wiretap.lock().may_hide_a_loss());
        let (id, before) = (txn.id(), losses());
        txn.commit(last).await?;
        let needed = usize::from(COPIES_MIN) - usize::from(before.1 || losses() != before);
        let rows = self.decided_rows();
        let mut blocks = View::newest(&rows).blocks(None).map(|(block, _)| block).filter(|block| block.txn == id);
        if let Some(block) = blocks.find(|block| self.good_copies(*block) < needed) {
            self.fail(format!("{id} is acknowledged with block {block} on {} disks", self.good_copies(block)));
        }
        Ok(())
    }

    /// An operator has just been told so, and no disk has been lost since he asked.
    pub fn check_any_disk_may_go(&self) {
        let rows = self.decided_rows();
        let mut blocks = View::newest(&rows).blocks(None).map(|(block, _)| block);
        if let Some(block) = blocks.find(|block| self.good_copies(*block) < COPIES_MIN.into()) {
            self.fail(format!("it is said to be safe with block {block} on {} disks", self.good_copies(block)));
        }
    }

    fn good_copies(&self, block: BlockId) -> usize {
        let held = self.all(Role::Datanode).filter_map(|machine| machine.blocks()?.held(block));
        held.filter(|held| held.condition == Condition::Good).count()
    }

    pub fn check_deletion(&self, datanode: NodeName, copy: CopyId) -> Result<(), String> {
        let (rows, block) = (self.decided_rows(), copy.block);
        let view = View::newest(&rows);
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
        let left = self.good_copies(block);
        // The keeper may be counting on a copy that is lost, and cannot know it yet.
        let needed = usize::from(COPIES_MIN) - usize::from(self.counted(DATANODE_LOSSES) > 0);
        if left < needed { Err(format!("only {left} others are left")) } else { Ok(()) }
    }
}
