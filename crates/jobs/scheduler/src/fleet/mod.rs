//! The worker registry: the workers that have enrolled, how much each can take, and its queue of orders.
//!
//! | module | owns |
//! |---|---|
//! | `vacancies` | an index of the workers that have room |
//! | `outbox` | what a worker has yet to be sent |
//! | `liveness`, `health` | workers that are silent, and those that are alive but sick |
//! | `speed` | how quick each is |
//! | `grace` | waiting for workers to enrol after a takeover |

pub(crate) mod grace;
pub(crate) mod health;
mod liveness;
mod outbox;
pub(crate) mod speed;
pub(crate) mod vacancies;

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_job_api::job::{AttemptId, Job, JobId};
use pactfs_job_api::protocol::{Enrol, EnrolId, Enrolment, HeldRuns, Order, SchedulerTimeouts};
use pactfs_job_api::runs::Routes;
use pactfs_job_api::scripts::ScriptUpdate;
use pactfs_job_api::{Counted, Resources, Stage, WorkerSickness};
use pactfs_types::NodeName;
use rustc_hash::{FxHashMap, FxHashSet};

use self::health::{SymptomCounts, WorkerHealth};
use self::liveness::{Liveness, SilenceLimits};
use self::outbox::Outbox;
use self::speed::Speed;
use self::vacancies::Vacancy;

/// What is left of `EnrolledWorker::recent_exits` after a tick.
const EXITS_DECAY: f32 = 0.8;

#[derive(Default)]
pub(crate) struct Fleet {
    pub workers: BTreeMap<NodeName, EnrolledWorker>,
    /// The capacity of every worker that has enrolled in this term. One that is gone stays, since it may be restarting.
    pub capacities: BTreeMap<NodeName, (Resources, Counted)>,
    /// The workers that an administrator has taken out of service, enrolled or not.
    pub drained: BTreeSet<NodeName>,
    /// By their machines and by their addresses. It may name workers that have gone.
    by_place: FxHashMap<Arc<str>, Vec<NodeName>>,
    patience: SilenceLimits,
    /// The silence of a worker that has not enrolled in this term.
    unheard: Liveness,
    /// The longest [`Speed::patience`], at the last review.
    patience_with_slow: Duration,
}

pub(crate) struct EnrolledWorker {
    pub enrolment: Enrolment,
    pub enrol_id: EnrolId,
    pub host: Arc<str>,
    pub addr: Arc<str>,
    pub capacity: Resources,
    /// The resources of its attempts that have a slot or wait for one.
    pub held: Resources,
    /// The counted resources that it offers, and those that go with `held`.
    pub counted: Counted,
    pub held_counted: Counted,
    /// How many of its attempts have lent their slots. They still count in `held`.
    pub lent_slots: u32,
    /// How many of its attempts have been preempted, and still hold their room.
    pub victims: u32,
    /// How many of its attempts have given up their slots, and are committing.
    pub committing: usize,
    pub attempts: FxHashSet<AttemptId>,
    pub runs_scripts: bool,
    /// What it has said of scripts before the scheduler had read their log. Its load is unknown meanwhile.
    pub unreconciled_scripts: Vec<ScriptUpdate>,
    pub liveness: Liveness,
    pub health: WorkerHealth,
    pub speed: Speed,
    /// Set while the worker is suspect. It lists those of its runs that jobs are doing without.
    pub suspicion: Option<HeldRuns>,
    /// It has said that it wants to stop.
    pub is_stopping: bool,
    /// It is among [`Fleet::drained`].
    pub is_drained: bool,
    /// It has restarted, and kept attempts from before.
    pub has_inherited: bool,
    pub outbox: Outbox,
    /// About how many commands exited in the last quarter of a second.
    recent_exits: f32,
    /// Those of them that were brief, while their job had many more tasks to start.
    recent_brief_exits: f32,
    /// Each with the routes that it was last sent.
    known_jobs: FxHashMap<JobId, Weak<Routes>>,
}

impl Fleet {
    pub fn new(timeouts: SchedulerTimeouts) -> Self {
        Self { patience: SilenceLimits::new(timeouts), ..Self::default() }
    }

    pub fn enrolled(&mut self, enrolment: Enrolment) -> Option<&mut EnrolledWorker> {
        self.workers.get_mut(&enrolment.worker).filter(|worker| worker.enrolment == enrolment)
    }

    pub fn add(&mut self, mut worker: EnrolledWorker) {
        worker.is_drained = self.drained.contains(&worker.name());
        self.capacities.insert(worker.name(), (worker.capacity, worker.counted.clone()));
        for place in [&worker.host, &worker.addr] {
            let neighbours = self.by_place.entry(place.clone()).or_default();
            neighbours.extend((!neighbours.contains(&worker.name())).then_some(worker.name()));
        }
        self.workers.insert(worker.name(), worker);
    }

    pub fn total(&self) -> Resources {
        self.workers.values().fold(Resources::default(), |total, worker| total + worker.capacity)
    }

    /// The workers that have this [place](EnrolledWorker::place).
    pub fn at(&self, place: &str) -> impl Iterator<Item = NodeName> + use<'_> {
        self.by_place.get(place).into_iter().flatten().copied()
    }

    /// The workers that may be given more attempts than they have slots for.
    pub fn healthy(&self, now: Instant) -> impl Iterator<Item = &EnrolledWorker> {
        let is_well =
            move |worker: &&EnrolledWorker| worker.health.sickness.is_none() && worker.health.rest.is_over(now);
        self.working().filter(is_well).filter(|worker| worker.has_place_for_commit() && !worker.is_crammed())
    }

    /// Whether tasks have waited too long for a quick worker. So tasks that wait for each other all start in the end.
    pub fn is_out_of_patience(&self, waited: Duration) -> bool {
        waited > self.patience_with_slow
    }

    pub fn review_speeds(&mut self, now: Instant) {
        Speed::review(self.workers.values_mut().map(|worker| &mut worker.speed), now);
        self.patience_with_slow = self.workers.values().map(|worker| worker.speed.patience()).max().unwrap_or_default();
    }

    pub fn working(&self) -> impl Iterator<Item = &EnrolledWorker> {
        self.workers.values().filter(|worker| worker.is_working())
    }

    pub fn trusted(&self) -> impl Iterator<Item = &EnrolledWorker> {
        self.workers.values().filter(|worker| worker.suspicion.is_none())
    }

    pub fn suspects_mut(&mut self) -> impl Iterator<Item = (NodeName, &mut HeldRuns)> {
        self.workers.iter_mut().filter_map(|(&name, worker)| Some((name, worker.suspicion.as_mut()?)))
    }

    pub fn newly_suspect(&self) -> Vec<NodeName> {
        let is_stuck = |worker: &&EnrolledWorker| worker.liveness.is_suspicious(&self.patience) || worker.disk_hangs();
        self.trusted().filter(is_stuck).map(EnrolledWorker::name).collect()
    }

    pub fn gone(&self) -> Vec<Enrolment> {
        self.workers
            .values()
            .filter(|worker| worker.liveness.is_gone(&self.patience))
            .map(|worker| worker.enrolment)
            .collect()
    }

    /// Whether the term is too young for any worker to have been given up for its silence.
    pub fn is_young(&self) -> bool {
        !self.unheard.is_gone(&self.patience)
    }

    /// Ends a worker's silence, and returns its suspicion if that is thereby lifted.
    pub fn note_word(&mut self, name: NodeName) -> Option<HeldRuns> {
        let worker = self.workers.get_mut(&name)?;
        worker.liveness.note_word(&mut self.patience);
        if worker.disk_hangs() { None } else { worker.suspicion.take() }
    }

    pub fn tick(&mut self, now: Instant) {
        self.patience.tick();
        self.unheard.tick();
        let mut census = SymptomCounts::default();
        self.workers.values().for_each(|worker| census.count(&worker.health, now));
        for worker in self.workers.values_mut() {
            worker.recent_exits *= EXITS_DECAY;
            worker.recent_brief_exits *= EXITS_DECAY;
            worker.liveness.tick();
            let former = worker.health.sickness;
            worker.health.diagnose(&census, now);
            match worker.health.sickness {
                same if same == former => {}
                Some(sickness) => tracing::warn!(worker = %worker.name(), ?sickness, "a worker is sick"),
                None => tracing::info!(worker = %worker.name(), "a worker is well again"),
            }
        }
    }

    pub fn forget(&mut self, job: JobId) {
        for worker in self.workers.values_mut() {
            if worker.known_jobs.remove(&job).is_some() {
                worker.order(Order::Forget(job));
            }
        }
    }

    /// Tells the workers that know a job what has become of it.
    pub fn teach_again(&mut self, job: &Arc<Job>) {
        for worker in self.workers.values_mut() {
            if worker.known_jobs.remove(&job.id).is_some() {
                worker.teach(job);
            }
        }
    }
}

impl EnrolledWorker {
    pub fn new(enrolment: Enrolment, enrol: &Enrol) -> Self {
        Self {
            enrolment,
            enrol_id: enrol.enrol_id,
            host: enrol.host.as_str().into(),
            addr: enrol.addr.clone(),
            capacity: Resources { cores: enrol.capacity.cores.clamp(1, Resources::CORES_MAX), ..enrol.capacity },
            held: Resources::default(),
            counted: enrol.counted.clone(),
            held_counted: Counted::default(),
            lent_slots: 0,
            victims: 0,
            committing: 0,
            attempts: FxHashSet::default(),
            runs_scripts: enrol.scripts.is_some(),
            unreconciled_scripts: enrol.scripts.clone().unwrap_or_default(),
            liveness: Liveness::default(),
            health: WorkerHealth::default(),
            speed: Speed::new(enrol.capacity.cores),
            suspicion: None,
            is_stopping: false,
            is_drained: false,
            has_inherited: false,
            outbox: Outbox::default(),
            recent_exits: 0.0,
            recent_brief_exits: 0.0,
            known_jobs: FxHashMap::default(),
        }
    }

    pub fn name(&self) -> NodeName {
        self.enrolment.worker
    }

    /// Whether it may be given new work.
    pub fn is_working(&self) -> bool {
        self.suspicion.is_none() && !self.is_leaving() && self.unreconciled_scripts.is_empty()
    }

    /// Whether its end is expected, and so is no task's doing.
    pub fn is_leaving(&self) -> bool {
        self.is_stopping || self.is_drained
    }

    /// What a task of this stage calls it, as a place that has its input. A map's input is on a machine, and a reduce's in a worker.
    pub fn place(&self, stage: Stage) -> &str {
        if stage == Stage::Reduce { &self.addr } else { &self.host }
    }

    /// What it can take on, given the reservation on it and the cluster's limit on each worker's open attempts.
    pub fn vacancy(
        &self,
        reserved: Option<Resources>,
        open_max: usize,
        may_hold_ahead: bool,
        now: Instant,
    ) -> Option<Vacancy> {
        let (slots, taken) = (self.capacity.cores, self.held + reserved.unwrap_or_default());
        // A worker whose slots turn over quickly also holds attempts that wait with their input fetched, so that no slot
        // idles for a round trip. Behind long tasks it holds none, since another worker may come free first.
        // Brief tasks count twice. If they spend most of their time fetching input, their rate understates what the slots can do.
        let turnover = ((self.recent_exits + self.recent_brief_exits) / 2.0) as u32;
        let may_overfill = reserved.is_none() && may_hold_ahead && !self.is_slow();
        let ahead = if may_overfill { slots.min(turnover) } else { 0 };
        // With those that borrow a lent slot, it still holds no more than twice its slots.
        let lent = if may_overfill { self.lent_slots.min(slots - ahead) } else { 0 };
        // A slow worker runs one small task at a time, which is enough to show when it has recovered.
        let slots = if self.is_slow() { 1 } else { slots };
        let has_room =
            taken.cores < slots + ahead + lent && self.has_place_for_commit() && self.attempts.len() < open_max;
        (has_room && self.victims == 0 && self.is_working() && self.health.rest.is_over(now)).then(|| Vacancy {
            cores: i64::from(slots) - i64::from(taken.cores),
            memory_bytes: (self.capacity - taken).memory_bytes,
            is_lent: taken.cores >= slots + ahead,
        })
    }

    /// What is left of its counted resources, if it offers any.
    pub fn free_counted(&self, reserved: &Counted) -> Option<Counted> {
        let mut free = Some(&self.counted).filter(|offered| !offered.is_empty())?.clone();
        free -= &self.held_counted;
        free -= reserved;
        Some(free)
    }

    /// Whether it is in service, and large enough for such a task. Whatever makes a task wait for a worker must ask this.
    pub fn fits(&self, needs: Resources, counted: &Counted) -> bool {
        !self.is_drained && self.capacity.holds(needs) && self.counted.holds(counted)
    }

    /// Whether it would be given such a task now, if it were idle.
    pub fn could_run(&self, needs: Resources, counted: &Counted) -> bool {
        self.fits(needs, counted) && !(self.is_slow() && needs.cores > 1)
    }

    pub fn has_memory_for(&self, needs: Resources, counted: &Counted) -> bool {
        self.could_run(needs, counted) && (self.capacity - self.held).memory_bytes >= needs.memory_bytes
    }

    /// Whether it can run such a task beyond its slots, and not be more than twice as full as it should be.
    pub fn can_stretch_to(&self, needs: Resources, counted: &Counted) -> bool {
        self.has_memory_for(needs, counted) && (self.held + needs).cores <= 2 * self.capacity.cores
    }

    /// Its load, in arbitrary units that serve only to compare workers.
    pub fn attempts_per_slot(&self) -> usize {
        (self.attempts.len() << 20) / self.capacity.cores as usize
    }

    /// While commits are stalled, finished attempts pile up with their output in memory. Quick tasks print little, so about
    /// a second's worth more may, which keeps the slots busy until a silent namenode has been evicted.
    fn has_place_for_commit(&self) -> bool {
        self.committing < 4 * self.capacity.cores as usize + 8 + 4 * self.recent_exits as usize
    }

    /// A worker of one slot can still hold a sleeper and both of its duplicates.
    fn is_crammed(&self) -> bool {
        self.attempts.len() - self.committing >= 3 * self.capacity.cores as usize
    }

    /// Whether it is so much slower than the others that a task had better run elsewhere.
    pub fn lags(&self) -> bool {
        self.health.sickness.is_some() || self.speed.lags()
    }

    pub fn is_slow(&self) -> bool {
        self.health.sickness == Some(WorkerSickness::Slow)
    }

    /// Its attempts are as stuck as a frozen worker's, though it still speaks.
    fn disk_hangs(&self) -> bool {
        self.health.sickness == Some(WorkerSickness::DiskHangs)
    }

    pub fn note_exit(&mut self, is_brief: bool) {
        self.recent_exits += 1.0;
        self.recent_brief_exits += f32::from(is_brief);
    }

    /// It returned an attempt, so its slots have stopped turning over.
    pub fn note_return(&mut self) {
        (self.recent_exits, self.recent_brief_exits) = (0.0, 0.0);
    }

    pub fn teach(&mut self, job: &Arc<Job>) {
        if let Entry::Vacant(unknown) = self.known_jobs.entry(job.id) {
            unknown.insert(Weak::new());
            self.order(Order::Learn(job.clone()));
        }
    }

    /// Notes that it is to have these routes of a job that it knows. Returns false if it has been given them already.
    pub fn note_routes(&mut self, job: JobId, routes: Weak<Routes>) -> bool {
        !self.known_jobs.insert(job, routes.clone()).is_some_and(|former| former.ptr_eq(&routes))
    }

    pub fn forget_routes(&mut self, job: JobId) {
        self.known_jobs.entry(job).and_modify(|routes| *routes = Weak::new());
    }

    pub fn order(&mut self, order: Order) {
        self.outbox.push(order);
    }
}
