//! Detecting a partial partition: counting the datanodes that can reach this namenode.
//!
//! A datanode whose reports go unanswered asks every namenode who the coordinator is. So if the others hear from many
//! more than the coordinator does, it is cut off and should hand over. If the datanodes are gone, nobody hears them.
//!
//! All datanodes also poll every namenode for revocations. That is seldom, but shows how many could follow it as the coordinator.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_net::REVOCATIONS_HOLD_TIME;
use pactfs_types::{Identity, NodeName, Role};
use parking_lot::Mutex;

/// Longer than the rest between two reports, or between two questions of a datanode that is looking for a coordinator.
const MEMORY: Duration = Duration::from_secs(2);
pub const COUNT_EVERY: Duration = Duration::from_millis(250);

pub struct Callers {
    memory: Duration,
    called_at: Mutex<BTreeMap<NodeName, Instant>>,
}

impl Callers {
    /// For the calls that are meant for the coordinator.
    pub fn in_touch() -> Self {
        Self { memory: MEMORY, called_at: Mutex::default() }
    }

    /// For the polls.
    pub fn in_reach() -> Self {
        Self { memory: REVOCATIONS_HOLD_TIME + 2 * MEMORY, called_at: Mutex::default() }
    }

    pub fn note(&self, peer: &Identity, now: impl FnOnce() -> Instant) {
        if peer.role == Role::Datanode
            && let Ok(name) = peer.name.parse()
        {
            self.called_at.lock().insert(name, now());
        }
    }

    pub fn count(&self, now: Instant) -> u32 {
        let mut callers = self.called_at.lock();
        callers.retain(|_, called_at| now - *called_at < self.memory);
        callers.len() as u32
    }
}
