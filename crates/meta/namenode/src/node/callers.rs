//! Detecting a partial partition: counting the datanodes that can reach this namenode.
//!
//! A datanode whose reports go unanswered asks every namenode who the coordinator is. So if the others hear from many
//! more than the coordinator does, it is cut off and should hand over. If the datanodes are gone, nobody hears them.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::{Identity, NodeName, Role};
use parking_lot::Mutex;

/// Longer than the rest between two reports, or between two questions of a datanode that is looking for a coordinator.
const MEMORY: Duration = Duration::from_secs(2);
pub const COUNT_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Callers(Mutex<BTreeMap<NodeName, Instant>>);

impl Callers {
    pub fn note(&self, peer: &Identity, now: impl FnOnce() -> Instant) {
        if peer.role == Role::Datanode
            && let Ok(name) = peer.name.parse()
        {
            self.0.lock().insert(name, now());
        }
    }

    pub fn count(&self, now: Instant) -> u32 {
        let mut callers = self.0.lock();
        callers.retain(|_, called_at| now - *called_at < MEMORY);
        callers.len() as u32
    }
}
