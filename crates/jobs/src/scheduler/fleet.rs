//! The enrolled workers: how much each can take, and the orders on their way to it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::NodeName;
use rustc_hash::FxHashSet;
use tokio::sync::Notify;

use crate::job::{AttemptId, Job, JobId};
use crate::protocol::{Assignment, Enrolment, Input, Order, SILENCE_MAX};

/// A worker whose attempt was interrupted gets no more for a while, so that a broken one neither spins nor draws all
/// the work by being the first to have room. Each rest doubles the next, and each commit halves it.
const REST_TIME_MIN: Duration = Duration::from_millis(100);
const REST_TIME_MAX: Duration = Duration::from_secs(10);
/// What is left of `Worker::recent_exits` after a tick.
const EXITS_DECAY: f32 = 0.8;
const ORDERS_AT_ONCE_MAX: usize = 64;
/// A reduce's order names every map's run, and an answer must fit one frame.
const RUNS_NAMED_AT_ONCE: usize = 100_000;
/// When more workers than this, and more than an eighth of all, are late at once, the likely cause is a crush: they, we
/// or the network are overloaded. Running their tasks again would make that worse.
const CRUSH_WORKERS: usize = 16;
const LATE_AFTER: Duration = Duration::from_millis(800);
/// How long a crush is taken to last after its last sign, and how long a worker may be silent during one.
const CRUSH_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Fleet {
    pub workers: BTreeMap<NodeName, Worker>,
    crush_ends: Instant,
}

pub(super) struct Worker {
    pub enrolment: Enrolment,
    pub host: String,
    pub addr: Arc<str>,
    pub slots: u32,
    /// Its attempts that have a slot or wait for one.
    pub load: u32,
    /// Those, and the ones that are committing.
    pub attempts: FxHashSet<AttemptId>,
    pub heard: Instant,
    /// Notified of each order.
    pub wake: Arc<Notify>,
    /// About how many commands exited in the last quarter of a second.
    recent_exits: f32,
    rests_until: Instant,
    next_rest: Duration,
    known_jobs: FxHashSet<JobId>,
    unconfirmed_orders: VecDeque<Order>,
    confirmed_orders: u64,
}

impl Fleet {
    pub fn enrolled(&mut self, enrolment: Enrolment) -> Option<&mut Worker> {
        self.workers.get_mut(&enrolment.worker).filter(|worker| worker.enrolment == enrolment)
    }

    /// A scan of a thousand takes microseconds.
    pub fn with_room(&self, now: Instant) -> Vec<&Worker> {
        self.workers.values().filter(|worker| worker.has_room(now)).collect()
    }

    pub fn look_for_crush(&mut self, now: Instant) {
        let late = self.workers.values().filter(|worker| now - worker.heard > LATE_AFTER).count();
        if late > CRUSH_WORKERS.max(self.workers.len() / 8) {
            self.crush_ends = now + CRUSH_TIME;
        }
    }

    pub fn is_in_crush(&self, now: Instant) -> bool {
        now < self.crush_ends
    }

    /// Returns the workers that have been silent for too long.
    pub fn tick(&mut self, now: Instant) -> Vec<Enrolment> {
        self.workers.values_mut().for_each(|worker| worker.recent_exits *= EXITS_DECAY);
        let silence_max = if self.is_in_crush(now) { CRUSH_TIME } else { SILENCE_MAX };
        self.workers.values().filter(|worker| now - worker.heard > silence_max).map(|worker| worker.enrolment).collect()
    }

    pub fn forget(&mut self, job: JobId) {
        for worker in self.workers.values_mut() {
            if worker.known_jobs.remove(&job) {
                worker.order(Order::Forget(job));
            }
        }
    }
}

pub(super) fn least_loaded<'a>(workers: impl Iterator<Item = &'a Worker>) -> Option<&'a Worker> {
    workers.min_by_key(|worker| (u64::from(worker.load) << 20) / u64::from(worker.slots))
}

impl Worker {
    pub fn new(enrolment: Enrolment, host: String, addr: Arc<str>, slots: u32, now: Instant) -> Self {
        Self {
            enrolment,
            host,
            addr,
            slots: slots.clamp(1, 1 << 16),
            load: 0,
            attempts: FxHashSet::default(),
            heard: now,
            wake: Arc::default(),
            recent_exits: 0.0,
            rests_until: now,
            next_rest: REST_TIME_MIN,
            known_jobs: FxHashSet::default(),
            unconfirmed_orders: VecDeque::new(),
            confirmed_orders: 0,
        }
    }

    pub fn name(&self) -> NodeName {
        self.enrolment.worker
    }

    pub fn has_free_slot(&self, now: Instant) -> bool {
        self.load < self.slots && self.has_room(now)
    }

    /// A worker whose slots turn over quickly also holds attempts that wait with their input fetched, so that no slot
    /// idles for a round trip. Behind long tasks it holds none, since another worker may come free first.
    pub fn has_room(&self, now: Instant) -> bool {
        let ahead = self.slots.min((self.recent_exits / 2.0) as u32);
        // While commits are stalled, finished attempts pile up with their output in memory. Quick tasks print little, so
        // about a second's worth more may, which keeps the slots busy until a silent namenode has been evicted.
        let committing_max = 4 * self.slots as usize + 8 + 4 * self.recent_exits as usize;
        self.load < self.slots + ahead
            && self.attempts.len() - (self.load as usize) < committing_max
            && now >= self.rests_until
    }

    pub fn note_exit(&mut self) {
        self.recent_exits += 1.0;
    }

    /// It returned an attempt, so its slots have stopped turning over.
    pub fn note_return(&mut self) {
        self.recent_exits = 0.0;
    }

    pub fn rest(&mut self, now: Instant) {
        // One fault often interrupts all of a worker's attempts.
        if now >= self.rests_until {
            (self.rests_until, self.next_rest) = (now + self.next_rest, REST_TIME_MAX.min(self.next_rest * 2));
        }
    }

    pub fn note_commit(&mut self) {
        self.next_rest = REST_TIME_MIN.max(self.next_rest / 2);
    }

    pub fn teach(&mut self, job: &Arc<Job>) {
        if self.known_jobs.insert(job.id) {
            self.order(Order::Learn(job.clone()));
        }
    }

    pub fn order(&mut self, order: Order) {
        self.unconfirmed_orders.push_back(order);
        self.wake.notify_one();
    }

    /// The orders after the first `received`, which are thereby confirmed.
    pub fn orders_after(&mut self, received: u64) -> Vec<Order> {
        let confirmed = received.saturating_sub(self.confirmed_orders).min(self.unconfirmed_orders.len() as u64);
        self.unconfirmed_orders.drain(..confirmed as usize);
        self.confirmed_orders += confirmed;
        let mut runs_named = 0;
        let has_room = |order: &&Order| {
            let had_room = runs_named < RUNS_NAMED_AT_ONCE;
            if let Order::Run(Assignment { input: Input::Shuffle(input), .. }) = order {
                runs_named += input.runs_named();
            }
            had_room
        };
        self.unconfirmed_orders.iter().take(ORDERS_AT_ONCE_MAX).take_while(has_room).cloned().collect()
    }
}
