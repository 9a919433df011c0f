//! Makes the state machine's writes durable. All that queue up during one fsync share the next.

use std::io;
use std::sync::Arc;

use pactfs_commit::Event;

use crate::log::is_full;
use crate::shared::ReplicaState;

pub async fn write_log(shared: Arc<ReplicaState>) {
    let host = &shared.host;
    // When to see whether the disk has room. The first time also readies a segment, ahead of the first view.
    let mut try_room_at = Some(host.now());
    loop {
        if try_room_at.is_some_and(|due| host.now() >= due) {
            let result = shared.blocking(|shared| shared.log.reserve()).await;
            try_room_at = report(&shared, result, Event::DiskFreed).then(|| host.now() + shared.config.full_retry);
        }
        // A store that falls behind delays our votes, and so slows the coordinator or has us evicted.
        let limit = shared.config.unapplied_bytes_max;
        let writes =
            shared.until(|core| (core.unapplied_bytes <= limit).then(|| std::mem::take(&mut core.writes))).await;
        if writes.is_empty() {
            match try_room_at {
                Some(due) => _ = host.timeout(due - host.now(), shared.wake_writer.notified()).await,
                None => shared.wake_writer.notified().await,
            }
            continue;
        }
        let written = Event::Written(writes.len());
        let writing = shared.blocking(move |shared| shared.log.write(&writes));
        let result = shared.timed(&shared.spent.logging_us, writing).await;
        if report(&shared, result, written) {
            tracing::warn!("the disk is full, so this namenode cannot vote");
            try_room_at = Some(host.now() + shared.config.full_retry);
        }
    }
}

/// Tells the state machine how the disk did, and returns whether it is full.
fn report(shared: &ReplicaState, result: io::Result<()>, success: Event) -> bool {
    match &result {
        Ok(()) => shared.step(success),
        Err(error) if is_full(error) => shared.with(|core| {
            core.writes.clear();
            core.node.step(Event::DiskFull);
        }),
        Err(error) => shared.host.halt(&format!("cannot write the log: {error}")),
    }
    result.is_err()
}
