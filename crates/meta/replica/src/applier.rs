//! Keeps the store up with the log: applies decided batches, flushes in the background, and trims what is flushed.
//!
//! Every member applies every batch as it is decided, so a takeover has nothing to replay.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use pactfs_commit::Recovered;
use pactfs_store::Store;
use pactfs_types::batch::{Batch, Mutation};
use pactfs_types::{Position, wire};
use tokio::sync::OwnedRwLockWriteGuard;

use crate::log::{DiskLog, is_full};
use crate::shared::ReplicaState;
use crate::{Config, lineage};

/// Applying this much takes about as long as handing it to another thread and back, and too little to delay a heartbeat.
const INLINE_BYTES_MAX: usize = 8 << 10;
/// The brake acts between steps of this size, so that its pauses are many and short.
const STEP_BYTES: usize = 256 << 10;
/// A log that has filled the disk cannot be trimmed, since the store has no room to be flushed. So we flush long before.
const FREE_BYTES_PER_UNFLUSHED_BYTE: u64 = 8;

fn decode(batch: &[u8]) -> Batch {
    wire::decode(batch).expect("a decided batch was encoded by a coordinator")
}

fn apply(log: &DiskLog, store: &Store, position: Position, mut batch: Batch) {
    let mark_at = |position| log.mark_at(position).expect("the log reaches back to the store");
    batch.mutations.extend(lineage::row_for(mark_at(store.applied()), mark_at(position)));
    store.apply(position, &batch);
}

/// At start: applies the decided batches that the store had not flushed, and returns the rest of the log.
pub fn replay(log: &DiskLog, store: &Store, config: &Config) -> io::Result<Recovered> {
    let stored = log.stored()?;
    while store.applied() < stored.undecided.after.position {
        let tail = log.read(store.applied(), stored.undecided.after.position, config.fetch_bytes)?;
        lineage::set_origin(store, tail.last());
        for (mark, entry) in tail.marks().skip(1).zip(&tail.entries) {
            apply(log, store, mark.position, decode(&entry.batch));
        }
        if store.unflushed_bytes() > config.unflushed_bytes_max {
            store.flush().map(drop).or_else(|error| if is_full(&error) { Ok(()) } else { Err(error) })?;
        }
    }
    Ok(stored)
}

pub async fn apply_decided(shared: Arc<ReplicaState>) {
    let ReplicaState { config, store, spent, .. } = &*shared;
    loop {
        let decided = shared.with(|core| core.take_decided(STEP_BYTES));
        let Some(&(last, _)) = decided.last() else {
            shared.wake_applier.notified().await;
            continue;
        };
        if store.unflushed_bytes() > config.unflushed_bytes_max {
            shared.wake_flusher.notify_one();
            shared.timed(&spent.braked_us, await_room(&shared)).await;
        }
        let unflushed_before = store.unflushed_bytes();
        let bytes: usize = decided.iter().map(|(_, batch)| batch.len()).sum();
        let applying = async {
            let (mut left, mut versions) = (decided, None);
            loop {
                left = match bytes {
                    ..=INLINE_BYTES_MAX => apply_step(&shared, left, versions),
                    _ => shared.blocking(move |shared| apply_step(shared, left, versions)).await,
                };
                if left.is_empty() {
                    break;
                }
                versions = Some(shared.versions.clone().write_owned().await);
            }
        };
        shared.timed(&spent.applying_us, applying).await;
        shared.progress.notify_waiters();
        let unflushed = store.unflushed_bytes();
        if unflushed >= shared.with(|core| core.flush_bytes) {
            shared.wake_flusher.notify_one();
        }
        if unflushed >= config.flush_bytes {
            let (added, now) = (unflushed.saturating_sub(unflushed_before), shared.host.now());
            let pause = shared.with(|core| core.brake.pause(added, unflushed, config.unflushed_bytes_max, now));
            if !pause.is_zero() && !shared.with(|core| core.has_inherited(last)) {
                // Pauses would put the limit off for minutes.
                if shared.with(|core| core.brake.has_hung(2 * config.settings.vote_timeout, now)) {
                    shared.with(|core| core.node.note_hung_store("flush"));
                }
                shared.timed(&spent.braked_us, shared.host.sleep(pause)).await;
            }
        }
    }
}

/// Applies `batches` in order. It stops at one that forgets versions while [reads](crate::following) are using them, and
/// returns those that are left.
fn apply_step(
    shared: &ReplicaState,
    mut batches: Vec<(Position, Bytes)>,
    mut versions: Option<OwnedRwLockWriteGuard<Position>>,
) -> Vec<(Position, Bytes)> {
    let last = batches.last().expect("a step has batches").0;
    shared.log.set_decided(last);
    lineage::set_origin(&shared.store, shared.log.mark_at(last).expect("a batch is logged before it is applied"));
    for (index, &(position, ref bytes)) in batches.iter().enumerate() {
        let batch = decode(bytes);
        if batch.mutations.iter().any(|mutation| matches!(mutation, Mutation::Forget { .. })) {
            versions = versions.or_else(|| shared.versions.clone().try_write_owned().ok());
            let Some(last_forgetting) = &mut versions else { return batches.split_off(index) };
            **last_forgetting = position;
        }
        apply(&shared.log, &shared.store, position, batch);
        // From this thread, which saves those who wait for the decision one more wake-up.
        let tenure = shared.with(|core| {
            core.unapplied_bytes -= bytes.len();
            core.set_applied(position);
            if position == last {
                core.node.note_applied(position);
            }
            core.tenure()
        });
        if let Some(tell) = tenure.as_ref().and_then(|tenure| tenure.on_decided.get()) {
            tell(position);
        }
    }
    Vec::new()
}

async fn await_room(shared: &ReplicaState) {
    let ReplicaState { host, config, store, .. } = shared;
    let began = host.now();
    let room = || shared.until(|_| (store.unflushed_bytes() <= config.unflushed_bytes_max).then_some(()));
    while host.timeout(config.settings.vote_timeout, room()).await.is_err() {
        shared.with(|core| core.node.note_hung_store("flush"));
    }
    tracing::info!(waited = ?(host.now() - began), "batches waited for a flush of the store");
}

pub async fn flush_and_trim(shared: Arc<ReplicaState>) {
    let ReplicaState { host, config, store, spent, .. } = &*shared;
    // Of a namenode that we have yet to hear, we know only that it may want all that we started with.
    let first = shared.log.first_position();
    loop {
        let free_bytes = shared.blocking(|shared| shared.log.free_bytes().unwrap_or(u64::MAX)).await;
        let flush_bytes =
            (free_bytes / FREE_BYTES_PER_UNFLUSHED_BYTE).max(config.fetch_bytes as u64 / 2).min(config.flush_bytes);
        shared.with(|core| core.flush_bytes = flush_bytes);
        let is_due = host.timeout(config.flush_interval, shared.wake_flusher.notified()).await.is_err();
        let (began, bytes) = (host.now(), store.unflushed_bytes());
        let is_awaited = shared.with(|core| core.awaited_flush) > store.flushed();
        if !is_due && !is_awaited && bytes < flush_bytes.min(config.unflushed_bytes_max) {
            continue;
        }
        let others: Vec<_> = shared.with(|core| core.node.others_decided().map(|it| it.unwrap_or(first)).collect());
        // A small flush is mostly its fsyncs, and says little of a large one.
        if bytes >= config.flush_bytes {
            shared.with(|core| core.brake.begin_flush(bytes, began));
        }
        let turn = shared.flush_lock.lock().await;
        let flushing = shared.blocking(move |ReplicaState { store, log, .. }| {
            let flushed = if store.flushed() < store.applied() { store.flush().map(drop) } else { Ok(()) };
            log.trim(|| store.flushed(), &others, flushed.is_err())?;
            flushed
        });
        let flushed = shared.timed(&spent.flushing_us, flushing).await;
        drop(turn);
        shared.with(|core| core.brake.end_flush(flushed.is_ok(), host.now()));
        match flushed {
            Ok(()) => {
                shared.progress.notify_waiters();
            }
            Err(error) if is_full(&error) => {
                tracing::warn!("the disk is full, so the store cannot be flushed");
                host.sleep(config.full_retry).await;
                shared.wake_flusher.notify_one();
            }
            Err(error) => host.halt(&format!("cannot flush the store: {error}")),
        }
    }
}
