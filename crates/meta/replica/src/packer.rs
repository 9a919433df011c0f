//! Converts the store to the layout of format 4, in the background and a little at a time, once that format is in force.

use std::sync::Arc;
use std::time::Duration;

use crate::log::is_full;
use crate::shared::ReplicaState;

/// Of rows. A flush may have to wait for one step.
const STEP_BYTES: usize = 4 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(100);

pub async fn pack_store(shared: Arc<ReplicaState>, may_pack: fn() -> bool) {
    let ReplicaState { host, config, store, .. } = &*shared;
    let mut rest = Duration::ZERO;
    while !store.is_packed() {
        host.sleep(rest).await;
        rest = LOOK_EVERY;
        // A step frees more than it takes, but must not take the last room from a flush.
        if !may_pack() || shared.blocking(|shared| shared.log.is_nearly_full()).await {
            continue;
        }
        let began = host.now();
        match shared.blocking(|shared| shared.store.pack(STEP_BYTES)).await {
            Ok(()) if store.is_packed() => tracing::info!("the store's rows are all in packs"),
            Ok(()) => rest = rest.max(host.now() - began),
            Err(error) if is_full(&error) => rest = config.full_retry,
            Err(error) => host.halt(&format!("cannot pack the store: {error}")),
        }
        // A step also flushes any frozen layers.
        shared.progress.notify_waiters();
    }
}
