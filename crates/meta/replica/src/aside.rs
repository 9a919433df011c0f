//! When the stores and logs that were set aside may go: only once a view is known to hold the last batch of each.
//!
//! A log names its batches. Most of a damaged store is sound, so it can usually name its last too. If it cannot, it is
//! left to the operator. The log beside it is no witness, since nothing would show that a log had lost its end.

use std::io;
use std::sync::Arc;

use pactfs_commit::{Epoch, Mark, Past, Recovered};
use pactfs_store::Store;
use pactfs_types::Position;

use crate::call::{PeerCaller, Request, Response};
use crate::lineage::{self, Kinship, kinship};
use crate::log::DiskLog;
use crate::shared::ReplicaState;

/// At start, before the log is written to: the batches that a view must hold. `stored` learns how far we had got. Blocks.
pub fn take_stock(log: &DiskLog, store: &Store, stored: &mut Recovered) -> io::Result<Vec<Mark>> {
    let mut marks = log.last_set_aside.clone();
    if !store.was_damaged() {
        return Ok(marks);
    }
    let last = lineage::last_of_damaged(store);
    let last = last.inspect_err(|error| tracing::warn!("cannot read a store that was set aside: {error}")).ok();
    if last.as_ref().is_none_or(|last| last.contains(&None)) {
        store.keep_damaged()?;
    }
    for mark in last.into_iter().flatten().flatten() {
        if !Past::from(stored.undecided.after).and(stored.set_aside).is_foreign_to(mark.into()) {
            stored.set_aside = stored.set_aside.and(mark.into());
        }
        marks.push(mark);
    }
    if stored.log_epoch == Epoch::default() {
        // Even if nothing tells how far it had got, there was a filesystem here.
        stored.set_aside.position = stored.set_aside.position.max(Position(1));
    }
    Ok(marks)
}

/// The batches that a view must hold, and after them the last undecided one of each log.
fn marks(shared: &ReplicaState) -> Vec<Mark> {
    let undecided = shared.log.undecided_set_aside.iter().map(|(_, tail)| tail.last());
    shared.set_aside.iter().copied().chain(undecided).collect()
}

/// For when we have rejoined: settles it by what we hold ourselves. Returns whether it is settled.
pub async fn settle_as_member(shared: &Arc<ReplicaState>) -> bool {
    let own = shared.blocking(|shared| marks(shared).into_iter().map(|mark| kinship(shared, mark)).collect());
    settle(shared, own.await).await
}

/// For when the disk is full, and a view serves without us: settles it by what the coordinator holds.
pub async fn settle_by_asking(shared: &Arc<ReplicaState>) -> bool {
    let Some(coordinator) = shared.with(|core| core.node.status().coordinator) else { return false };
    let Some(mut caller) = PeerCaller::dial(shared, coordinator).await else { return false };
    let mut answers = Vec::new();
    for mark in marks(shared) {
        let answer = caller.call(&Request::Kinship(mark), shared.config.dial_timeout).await;
        let Some(Response::Kinship(kinship)) = answer else { return false };
        answers.push(kinship);
    }
    settle(shared, answers).await
}

async fn settle(shared: &Arc<ReplicaState>, mut kinships: Vec<Kinship>) -> bool {
    let of_undecided = kinships.split_off(shared.set_aside.len());
    let is_apart = kinships.contains(&Kinship::Apart);
    if !is_apart && kinships.contains(&Kinship::Ahead) {
        return false;
    }
    let settling = shared.blocking(move |ReplicaState { store, log, .. }| {
        if is_apart {
            store.keep_damaged()?;
            tracing::error!("keeping what was set aside, since it has commits that the others lack");
            return Ok(());
        }
        if store.discard_damaged()? {
            tracing::error!(
                "keeping what was set aside as `store/*.kept`, since it may have commits that the others lack"
            );
        }
        let undecided = log.undecided_set_aside.iter().zip(of_undecided);
        log.discard_damaged(undecided.filter(|(_, kinship)| *kinship != Kinship::Held).map(|(batches, _)| batches))
    });
    settling.await.inspect_err(|error| tracing::warn!("cannot settle what was set aside: {error}")).is_ok()
}
