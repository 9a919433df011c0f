//! Which history a store holds, however far its log has been trimmed.
//!
//! Namenodes that are restored from backups give other batches the positions that the lost ones had, so a position alone
//! does not say that one store holds all that another does. A batch's [`Mark`] does. The store has a row for each epoch in
//! which batches were born, which says where they begin. Every replica derives the same rows, and checkpoints carry them.

use std::io;

use pactfs_commit::{Epoch, Mark, Past};
use pactfs_store::{Origin, Relic, Store};
use pactfs_types::batch::Mutation;
use pactfs_types::{Incarnation, Position, wire};
use serde::{Deserialize, Serialize};

use crate::shared::ReplicaState;

/// No batch names a row in this table.
const TABLE: u8 = 0xf0;

/// The filesystem that the store holds, and how much of it.
pub fn past_of(store: &Store) -> Past {
    Past { origin: epoch_of(store.origin()), position: store.applied() }
}

fn epoch_of([counter, proposer]: Origin) -> Epoch {
    Epoch { counter, proposer: Incarnation(proposer) }
}

/// Call this before the store is taken to `mark`.
pub fn set_origin(store: &Store, mark: Mark) {
    store.set_origin([mark.origin.counter, mark.origin.proposer.0]);
}

/// Later positions sort first, so that a scan from a position meets its own epoch.
fn key(position: Position) -> Vec<u8> {
    [&[TABLE][..], &(!position.0).to_be_bytes()].concat()
}

/// What to apply together with the batch `mark`, which follows `before`.
pub fn row_for(before: Mark, mark: Mark) -> Option<Mutation> {
    let row =
        || Mutation::Set { key: key(mark.position).into(), value: Some(wire::encode(&mark.born).to_vec().into()) };
    (mark.born != before.born).then(row)
}

/// The mark of a batch that the store has applied. Blocks.
pub fn mark_at(store: &Store, position: Position) -> Option<Mark> {
    let past = past_of(store);
    (position <= past.position).then_some(())?;
    let (_, row) = store.scan(key(position)..vec![TABLE + 1], Position::NEWEST, 1).pop()?;
    Some(Mark { position, born: wire::decode(&row.value).ok()?, origin: past.origin })
}

/// The last batch of each store that was set aside, or `None` for one that is too damaged to tell. Blocks.
pub fn last_of_damaged(store: &Store) -> io::Result<Vec<Option<Mark>>> {
    let last = |Relic { position, origin, row }| {
        let born = if position == Position(0) { Epoch::default() } else { wire::decode(&row?.value).ok()? };
        Some(Mark { position, born, origin: epoch_of(origin) })
    };
    Ok(store.peek_damaged(vec![TABLE]..vec![TABLE + 1])?.into_iter().map(|relic| last(relic?)).collect())
}

/// The mark of our last decided batch, which only the store knows if the log has been lost. Blocks.
pub fn recall(store: &Store, decided: Mark) -> Mark {
    (decided.born == Epoch::default()).then(|| mark_at(store, decided.position)).flatten().unwrap_or(decided)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kinship {
    /// We hold that batch, and so all before it.
    Held,
    /// We have yet to decide its position.
    Ahead,
    /// We have decided another in its place.
    Apart,
}

/// Blocks.
pub fn kinship(ReplicaState { log, store, .. }: &ReplicaState, mark: Mark) -> Kinship {
    if mark.position == Position(0) {
        return Kinship::Held;
    }
    match mark_at(store, mark.position) {
        Some(ours) if ours == mark => Kinship::Held,
        Some(_) => Kinship::Apart,
        None if log.mark_at(mark.position) == Some(mark) => Kinship::Held,
        None => Kinship::Ahead,
    }
}
