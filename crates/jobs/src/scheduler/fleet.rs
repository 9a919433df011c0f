//! The enrolled workers: how much each can take, and the orders on their way to it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::NodeName;
use rustc_hash::FxHashSet;
use tokio::sync::Notify;

use super::pulse::{Patience, Pulse};
use crate::Resources;
use crate::job::{AttemptId, Job, JobId};
use crate::protocol::{Application, Assignment, Enrol, Enrolment, Input, Order, Shelves};

/// A worker whose attempt was interrupted gets no more for a while, so that a broken one neither spins nor draws all
/// the work by being the first to have room. Each rest doubles the next, and each commit halves it.
const REST_TIME_MIN: Duration = Duration::from_millis(100);
const REST_TIME_MAX: Duration = Duration::from_secs(10);
/// What is left of `Worker::recent_exits` after a tick.
const EXITS_DECAY: f32 = 0.8;
const ORDERS_AT_ONCE_MAX: usize = 64;
/// A reduce's order names every map's run, and an answer must fit one frame.
const RUNS_NAMED_AT_ONCE: usize = 100_000;

#[derive(Default)]
pub(super) struct Fleet {
    pub workers: BTreeMap<NodeName, Worker>,
    /// Of every worker that has enrolled in this term, since one that is gone may only be restarting.
    pub capacities: BTreeMap<NodeName, Resources>,
    patience: Patience,
}

pub(super) struct Worker {
    pub enrolment: Enrolment,
    pub application: Application,
    pub host: String,
    pub addr: Arc<str>,
    pub slots: u32,
    pub memory_bytes: u64,
    /// Its attempts that have a slot or wait for one.
    pub load: u32,
    /// Those, and the ones that are committing.
    pub attempts: FxHashSet<AttemptId>,
    /// Those whose end was in its last message. It tells of them again if our answer is lost.
    pub last_ended: FxHashSet<AttemptId>,
    pub pulse: Pulse,
    /// While it is suspect: those of its runs that jobs are doing without.
    pub suspicion: Option<Shelves>,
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

    pub fn trusted(&self) -> impl Iterator<Item = &Worker> {
        self.workers.values().filter(|worker| worker.suspicion.is_none())
    }

    pub fn suspects_mut(&mut self) -> impl Iterator<Item = (NodeName, &mut Shelves)> {
        self.workers.iter_mut().filter_map(|(&name, worker)| Some((name, worker.suspicion.as_mut()?)))
    }

    pub fn newly_suspect(&self) -> Vec<NodeName> {
        self.trusted().filter(|worker| worker.pulse.is_suspicious(&self.patience)).map(Worker::name).collect()
    }

    pub fn gone(&self) -> Vec<Enrolment> {
        self.workers.values().filter(|worker| worker.pulse.is_gone()).map(|worker| worker.enrolment).collect()
    }

    /// Ends a worker's silence, and returns its suspicion if there was one.
    pub fn note_word(&mut self, name: NodeName) -> Option<Shelves> {
        let worker = self.workers.get_mut(&name)?;
        worker.pulse.note_word(&mut self.patience);
        worker.suspicion.take()
    }

    pub fn tick(&mut self) {
        self.patience.tick();
        for worker in self.workers.values_mut() {
            worker.recent_exits *= EXITS_DECAY;
            worker.pulse.tick();
        }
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
    pub fn new(enrolment: Enrolment, enrol: &Enrol, now: Instant) -> Self {
        Self {
            enrolment,
            application: enrol.application,
            host: enrol.host.clone(),
            addr: enrol.addr.clone(),
            slots: enrol.capacity.cores.clamp(1, 1 << 16),
            memory_bytes: enrol.capacity.memory_bytes,
            load: 0,
            attempts: FxHashSet::default(),
            last_ended: FxHashSet::default(),
            pulse: Pulse::default(),
            suspicion: None,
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
            && self.suspicion.is_none()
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
        self.pulse.note_poll();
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
