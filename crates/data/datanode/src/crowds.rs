//! Hot-spot detection: noticing that many machines want one block at once, so that they should take it by [routes](crate::routes).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::datanode::BlockRange;
use pactfs_types::routes::SHORT_READ_BYTES_MAX;
use pactfs_types::{BlockId, NodeName};
use parking_lot::Mutex;

/// A block counts as crowded for this long after the last sign of a crowd.
const CROWD_TIME: Duration = Duration::from_secs(2);
/// A route takes several times as long as a short read does, so those need this many times as large a crowd.
const SHORT_READ_CROWD_FACTOR: usize = 3;
const ENTRIES_MAX: usize = 1 << 16;

pub struct Crowds {
    machines_min: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The machines that have asked for the range that begins at each offset, since the last [`Crowds::tidy`].
    sightings: BTreeMap<(BlockId, u32), BTreeSet<NodeName>>,
    crowded_at: BTreeMap<BlockId, Instant>,
}

impl Crowds {
    pub fn new(machines_min: usize) -> Self {
        Self { machines_min, state: Mutex::default() }
    }

    /// Notes a plain read, and says whether it should be routed instead.
    pub fn note_read(&self, block: BlockId, asked: &BlockRange, now: Instant) -> bool {
        let Some(relay) = asked.relay else { return false };
        let is_short = asked.bytes <= SHORT_READ_BYTES_MAX;
        let machines_min = self.machines_min * if is_short { SHORT_READ_CROWD_FACTOR } else { 1 };
        let is_crowd = {
            let sightings = &mut self.state.lock().sightings;
            if sightings.len() >= ENTRIES_MAX {
                sightings.clear();
            }
            let askers = sightings.entry((block, asked.offset)).or_default();
            if askers.len() < machines_min {
                askers.insert(relay);
            }
            askers.len() >= machines_min
        };
        if is_crowd {
            self.note_crowd(block, now);
        }
        is_crowd || (!is_short && self.is_crowded(block, now))
    }

    pub fn note_crowd(&self, block: BlockId, now: Instant) {
        let crowded_at = &mut self.state.lock().crowded_at;
        if crowded_at.len() >= ENTRIES_MAX {
            crowded_at.clear();
        }
        crowded_at.insert(block, now);
    }

    pub fn is_crowded(&self, block: BlockId, now: Instant) -> bool {
        self.state.lock().crowded_at.get(&block).is_some_and(|&at| now - at < CROWD_TIME)
    }

    /// Reads count as coming together if this is not called between them.
    pub fn tidy(&self, now: Instant) {
        let mut state = self.state.lock();
        state.sightings.clear();
        state.crowded_at.retain(|_, at| now - *at < CROWD_TIME);
    }
}
