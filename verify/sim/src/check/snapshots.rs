//! The oracle of garbage collection: the blocks that each snapshot can see, none of which may be deleted.
//!
//! What a snapshot needs is noted when we first hear of it. Reading that off the rows at the deletion would be too
//! late, since a wrong deletion begins with dropping the very versions that would tell.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_namespace::ReadView;
use pactfs_store::Store;
use pactfs_types::coordinator::Grant;
use pactfs_types::{BlockId, Position, TxnId};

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
        self.needs.entry(snapshot).or_insert_with(|| ReadView::at(rows, snapshot).blocks_in_use().collect())
    }

    pub fn check_unseen(&mut self, block: BlockId, rows: &Store) -> Result<(), String> {
        self.held.retain(|&txn, _| !pactfs_namenode::has_ended(ReadView::newest(rows), txn));
        if let Some((txn, _)) = self.held.iter().find(|(_, snapshot)| self.needs[snapshot].contains(&block)) {
            return Err(format!("transaction {txn} is open, and can see it"));
        }
        match ReadView::newest(rows).named_pins().find(|named| self.needs_of(named.position, rows).contains(&block)) {
            Some(named) => Err(format!("snapshot {} can see it", named.name)),
            None if self.needs_of(rows.applied(), rows).contains(&block) => Err("a file uses it".into()),
            None => Ok(()),
        }
    }
}
