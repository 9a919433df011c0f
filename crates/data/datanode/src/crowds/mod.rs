//! Swarming, as in BitTorrent: when many machines read one block at once, they take its ranges from one another.
//!
//! 1. A holder that sees several machines ask for the same range refuses the next as `Crowded`.
//! 2. Those readers ask it for a *turn* at each range. As the `tracker`, it names a machine that has the range and is not
//!    sending, or else itself.
//! 3. The reader gets the range, and leaves it in the `cache` of a datanode on its own machine, which is its *passer*.
//! 4. It ends its turn, and others can then be sent to that passer.
//!
//! Readers are not trusted. A passer serves only tickets that name every byte of the range, and only bytes whose hash is that
//! which the holder gave for its own. No datanode dials another. So a reader that lies can only cost others time.

mod cache;
mod tracker;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::{Host, Instant};
use pactfs_net::Caller;
use pactfs_types::checksum::BlockSum;
use pactfs_types::datanode::{Refusal, TurnEnd};
use pactfs_types::ticket::Bearer;
use pactfs_types::{BlockId, CopyId, NodeName};
use parking_lot::Mutex;

pub use self::cache::{PassCache, range_sum};
pub use self::tracker::Grant;
use self::tracker::{Tracker, TurnRequest};

/// Requests count as coming together within this time, and what nobody needs is dropped as often.
const TIDY_EVERY: Duration = Duration::from_secs(1);
/// How often a reader that waits looks for turns that have lapsed.
const LAPSE_CHECK_GAP: Duration = Duration::from_millis(200);
/// Less than a reader waits for an answer.
const WAIT_MAX: Duration = Duration::from_secs(3);
const SIGHTINGS_MAX: usize = 1 << 16;
/// Each takes under 1 MiB, beside the requests that wait in it.
const TRACKERS_MAX: usize = 256;
const SUMS_MAX: usize = 1024;

pub struct Crowds {
    host: Host,
    machines_min: usize,
    pub cache: PassCache,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Who has lately asked for the range that begins at each offset.
    sightings: BTreeMap<(BlockId, u32), BTreeSet<NodeName>>,
    crowds: BTreeMap<BlockId, Crowd>,
    last_turn: u64,
}

#[derive(Default)]
struct Crowd {
    /// A large crowd is split, so that matching takes a bounded time.
    trackers: Vec<Tracker>,
    /// Each with the copy that it is of. A writer can store other bytes under its block's id, which a true copy may then replace.
    sums: BTreeMap<(u32, u32), (CopyId, BlockSum)>,
}

impl Crowds {
    pub fn new(host: Host, machines_min: usize, cache_bytes_max: usize) -> Arc<Self> {
        Arc::new(Self { host, machines_min, cache: PassCache::new(cache_bytes_max), state: Mutex::default() })
    }

    /// Notes a read, and says whether its reader should take turns instead.
    pub fn note_read(&self, block: BlockId, offset: u32, passer: NodeName) -> bool {
        if self.is_crowded(block) {
            return true;
        }
        let sightings = &mut self.state.lock().sightings;
        if sightings.len() >= SIGHTINGS_MAX {
            sightings.clear();
        }
        let askers = sightings.entry((block, offset)).or_default();
        if askers.len() < self.machines_min {
            askers.insert(passer);
        }
        askers.len() >= self.machines_min
    }

    pub fn is_crowded(&self, block: BlockId) -> bool {
        let machines = |crowd: &Crowd| crowd.trackers.iter().map(Tracker::machines).sum();
        self.state.lock().crowds.get(&block).map_or(0, machines) >= self.machines_min
    }

    /// `range` is whole chunks of a block that we hold.
    pub async fn await_turn(
        &self,
        (block, range): (BlockId, Range<u32>),
        passer: NodeName,
        shuns_passers: bool,
        bearer: Bearer,
        caller: Caller,
    ) -> Result<Grant, Refusal> {
        let (began, (answer, mut granted)) = (self.host.now(), futures::channel::oneshot::channel());
        {
            let state = &mut *self.state.lock();
            state.last_turn += 1;
            let request = TurnRequest { number: state.last_turn, range, shuns_passers, bearer, caller, answer };
            state.tracker_for(block, passer).ok_or(Refusal::Busy)?.ask(passer, request, began);
        }
        while self.host.now() - began < WAIT_MAX {
            if let Ok(grant) = self.host.timeout(LAPSE_CHECK_GAP, &mut granted).await {
                return grant.map_err(|_| Refusal::Busy);
            }
            self.with_trackers(block, |tracker, now| tracker.end_lapsed_turns(now));
        }
        Err(Refusal::Crowded)
    }

    pub fn end_turn(&self, block: BlockId, number: u64, bearer: Bearer, end: TurnEnd) {
        self.with_trackers(block, |tracker, now| tracker.end_turn(number, bearer, end, now));
    }

    pub fn known_sum(&self, copy: CopyId, range: &Range<u32>) -> Option<BlockSum> {
        let (summed, sum) = *self.state.lock().crowds.get(&copy.block)?.sums.get(&(range.start, range.end))?;
        (summed == copy).then_some(sum)
    }

    pub fn note_sum(&self, copy: CopyId, range: &Range<u32>, sum: BlockSum) {
        if let Some(Crowd { sums, .. }) = self.state.lock().crowds.get_mut(&copy.block) {
            if sums.len() >= SUMS_MAX {
                sums.pop_first();
            }
            sums.insert((range.start, range.end), (copy, sum));
        }
    }

    pub async fn tidy(self: Arc<Self>) {
        loop {
            self.host.sleep(TIDY_EVERY).await;
            let now = self.host.now();
            self.cache.drop_old(now);
            let State { sightings, crowds, .. } = &mut *self.state.lock();
            sightings.clear();
            crowds.retain(|_, crowd| {
                crowd.trackers.iter_mut().for_each(|tracker| tracker.forget_the_idle(now));
                crowd.trackers.retain(|tracker| tracker.machines() > 0);
                !crowd.trackers.is_empty()
            });
        }
    }

    fn with_trackers(&self, block: BlockId, act: impl Fn(&mut Tracker, Instant)) {
        if let Some(crowd) = self.state.lock().crowds.get_mut(&block) {
            crowd.trackers.iter_mut().for_each(|tracker| act(tracker, self.host.now()));
        }
    }
}

impl State {
    fn tracker_for(&mut self, block: BlockId, passer: NodeName) -> Option<&mut Tracker> {
        let trackers = self.crowds.get(&block).map_or(&[][..], |crowd| &crowd.trackers);
        let own = trackers.iter().position(|tracker| tracker.knows(passer));
        let place = own.or_else(|| trackers.iter().position(Tracker::has_room));
        if place.is_none() && self.crowds.values().map(|crowd| crowd.trackers.len()).sum::<usize>() >= TRACKERS_MAX {
            return None;
        }
        let trackers = &mut self.crowds.entry(block).or_default().trackers;
        let place = place.unwrap_or_else(|| {
            trackers.push(Tracker::default());
            trackers.len() - 1
        });
        trackers.get_mut(place)
    }
}
