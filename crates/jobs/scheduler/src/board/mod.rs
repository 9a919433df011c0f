//! The scheduler's core, a state machine with no I/O. The *board* is the active scheduler's picture of jobs, workers
//! and attempts, and makes all of its decisions. It reads no clock, and defers slow work to its caller.
//!
//! All of it is soft state, which a new scheduler rebuilds from the filesystem and from what workers report. A lost or
//! wrong picture runs a task twice, and the filesystem lets only one attempt commit. There are two things that the
//! board must never do: believe in a win that did not happen, and call a run saved that is not. It learns of both only
//! from their commits.
//!
//! Every change goes through [`Board::step`]. For example, a worker reports that a command has exited. `updates` frees
//! the slot, `placing` offers it to the job with the smallest share, and an order is queued for that worker's
//! stream.
//!
//! | module | owns |
//! |---|---|
//! | `presence` | workers that come, fall silent, speak again or go |
//! | `draining` | workers that want to stop without losing anything |
//! | `placing`, with `bid` and `eligibility` | which task goes to which worker |
//! | `reserving`, with `reservations` | keeping room for a task of many cores or much memory |
//! | `preempting`, `waits`, with `demand` | making room for a higher queue, and saying why work waits |
//! | `queue_door`, with `queue_passes` | who may put work in a queue, and when one may be removed |
//! | `spare_slots`, `duplicates` | attempts beyond a worker's slots, and beside a slow one |
//! | `updates` | what workers report of their attempts |
//! | `lateness` | what attempts' times show of stages and workers |
//! | `script_placing`, with `script_state` | which batch script goes to which worker |
//! | `script_packing`, `backfilling`, with `gaps` | keeping workers full, while wide scripts wait too |
//! | `script_presence` | the runs of scripts that workers hold, or have lost |
//! | `script_batches` | what is to be committed about scripts, and what follows from that |
//! | `terminals` | who may attach to a script |
//! | `log_tails` | the stderr of running attempts, for people to read |
//! | `runs` | runs that are wanted, saved or lost |
//! | `pushes` | shuffles that begin while their maps run |
//! | `timelines` | the backup that workers keep of lines that are not saved yet |
//! | `attempts`, with `live` | the bookkeeping of live attempts |

mod attempts;
mod backfilling;
mod bid;
mod capping;
mod demand;
mod draining;
mod duplicates;
mod eligibility;
mod gaps;
mod lateness;
mod live;
mod log_tails;
mod placing;
mod preempting;
mod presence;
mod pushes;
mod queue_door;
pub(crate) mod queue_passes;
mod reservations;
mod reserving;
mod runs;
mod script_batches;
mod script_packing;
mod script_placing;
mod script_presence;
pub(crate) mod script_state;
mod spare_slots;
mod terminals;
mod timelines;
mod updates;
mod waits;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_job_api::job::{AttemptId, Job, JobId, JobName, TaskId, Term};
use pactfs_job_api::protocol::{Backup, SchedulerTimeouts};
use pactfs_job_api::{AttemptOutcome, UserStatus};
use pactfs_types::NodeName;
use rustc_hash::FxHashMap;

use self::live::{AttemptFate, Live};
use self::queue_passes::QueueDoor;
use self::reservations::{Patience, WorkerReservations};
use self::script_state::Scripts;
use crate::clock::{Now, TICK};
use crate::fleet::grace::Grace;
use crate::fleet::vacancies::Vacancies;
use crate::fleet::{EnrolledWorker, Fleet};
use crate::policy::congestion::Congestion;
use crate::policy::shares::{Claimant, Shares};
use crate::policy::stragglers::Slowdown;
use crate::progress::{DeferredAction, JobProgress};

/// Judging workers' speeds, preempting, and saying why each job waits, look at everything, and so are not done on every tick.
const REVIEW_GAP: Duration = Duration::from_millis(250);

pub(crate) struct Board {
    term: Term,
    now: Now,
    grace: Grace,
    /// Counts enrolments and attempts.
    serial: u64,
    pub fleet: Fleet,
    pub jobs: BTreeMap<JobId, JobProgress>,
    names: FxHashMap<JobName, JobId>,
    pub scripts: Scripts,
    pub shares: Shares,
    pub queue_door: QueueDoor,
    /// For these two, see [`SchedulerConfig`](crate::SchedulerConfig).
    pub route_bytes_sent: usize,
    pub push_bytes_min: u64,
    vacancies: Vacancies,
    reservations: WorkerReservations,
    patience: Patience,
    /// The workers and jobs whose place in `vacancies` or `shares` may be out of date. Each tick lists them all, since
    /// the passing of time changes that too.
    changed_workers: Vec<NodeName>,
    changed_jobs: Vec<JobId>,
    /// Whether a job may now want room that all have declined.
    reconsider: bool,
    /// Whether `vacancies` include room for attempts that wait on a worker for its next slot.
    may_hold_ahead: bool,
    /// Since the live attempts were last searched for stragglers.
    ticks_since_review: usize,
    next_review: Instant,
    /// As of the last tick: a worker in service for each different capacity, and the highest priority that lacks only room.
    worker_of_each_size: Vec<NodeName>,
    top_priority: Option<i32>,
    congestion: Congestion,
    /// Those of all workers, at the last tick.
    cores_at_tick: u32,
    slowdown: Slowdown,
    /// For how long, in all, the filesystem has been stalled or over a third of the workers have been late.
    held_up: Duration,
    /// Each is also in its worker's `attempts` and its task's `live` or `doubted`.
    live: FxHashMap<AttemptId, Live>,
    /// Attempts whose worker spoke again, each with the time at which its stand-ins are to be called off.
    reprieved: VecDeque<(Instant, AttemptId)>,
    backups: FxHashMap<NodeName, Backup>,
    late_lines: live::LateLines,
    actions: Vec<(JobId, DeferredAction)>,
}

impl Board {
    pub fn new(term: Term, now: Now, timeouts: SchedulerTimeouts) -> Self {
        Self {
            term,
            now,
            grace: Grace::default(),
            serial: 0,
            ticks_since_review: 0,
            next_review: now.instant,
            worker_of_each_size: Vec::new(),
            top_priority: None,
            fleet: Fleet::new(timeouts),
            jobs: BTreeMap::new(),
            names: FxHashMap::default(),
            scripts: Scripts::default(),
            shares: Shares::default(),
            queue_door: QueueDoor::default(),
            route_bytes_sent: crate::ROUTE_BYTES_SENT,
            push_bytes_min: crate::PUSH_BYTES_MIN,
            vacancies: Vacancies::default(),
            reservations: WorkerReservations::default(),
            patience: Patience::default(),
            changed_workers: Vec::new(),
            changed_jobs: Vec::new(),
            reconsider: false,
            may_hold_ahead: true,
            congestion: Congestion::default(),
            cores_at_tick: 0,
            slowdown: Slowdown::default(),
            held_up: Duration::ZERO,
            live: FxHashMap::default(),
            reprieved: VecDeque::new(),
            backups: FxHashMap::default(),
            late_lines: Default::default(),
            actions: Vec::new(),
        }
    }

    /// Applies `change` at the time `now`, fills whatever room there then is, and returns the work that it defers.
    pub fn step<T>(&mut self, now: Now, change: impl FnOnce(&mut Self) -> T) -> (T, Vec<(JobId, DeferredAction)>) {
        self.now = now;
        let result = change(self);
        self.fill_room();
        (result, std::mem::take(&mut self.actions))
    }

    /// Call this every [`TICK`]. While the filesystem is not `flowing`, slow attempts are waiting for it, and a
    /// duplicate would only wait beside them.
    pub fn tick(&mut self, flowing: bool) {
        self.fleet.tick(self.now.instant);
        self.slowdown.tick();
        let committing = self.live.values().filter(|live| live.crowds_coordinator && !live.doubted).count();
        self.cores_at_tick = self.fleet.total().cores;
        self.congestion.tick(committing, self.live.len() as f32 / self.fleet.workers.len().max(1) as f32);
        self.review_silent_workers();
        self.tick_scripts();
        self.tick_terminals();
        self.review_confined_tasks();
        self.save_runs_at_risk();
        self.send_push_plans();

        self.note_unseen_drivers();
        self.age_cap_holds();
        self.lift_all_reservations();
        self.shares.set_total(self.fleet.total());
        self.shares.note_time(self.now.instant);
        self.changed_workers.extend(self.fleet.workers.keys());
        self.changed_jobs.extend(self.jobs.keys());
        self.reconsider = true;
        self.update_indexes();
        self.review_waits();
        if self.now.instant >= self.next_review {
            self.next_review = self.now.instant + REVIEW_GAP;
            self.review_speeds();
            self.explain_waits();
            self.preempt();
        }
        self.fill_spare_slots();
        self.fill_room();
        if flowing {
            self.duplicate_stragglers();
        } else {
            self.held_up += TICK;
        }
    }

    pub fn admit(&mut self, job: Arc<Job>) {
        self.names.insert(job.name(), job.id);
        self.shares.admit(job.id, &job.user.name, job.spec.queue(), self.now.instant);
        let inherited = job.id.0 != self.term;
        self.jobs.insert(job.id, JobProgress::new(job, inherited, self.now.instant));
    }

    /// Begins a job afresh that has fallen back. Returns false if it has ended meanwhile.
    pub fn readmit(&mut self, job: Arc<Job>) -> bool {
        if self.halt(job.id).is_none() {
            return false;
        }
        self.fleet.teach_again(&job);
        let afresh = JobProgress::new(job, true, self.now.instant);
        let (id, former) = (afresh.job.id, self.jobs.insert(afresh.job.id, afresh).expect("just halted"));
        self.job(id).verdict = former.verdict;
        // A run that can be had need not be made again, whatever became of the others.
        for (holder, map, win) in former.runs.copies() {
            let addr = self.worker(holder).addr.clone();
            self.job(id).note_held_win(TaskId::map(map), win, holder, &addr);
        }
        true
    }

    /// Whether more workers are likely to enrol in a moment.
    pub fn awaits_workers(&self) -> bool {
        self.grace.lasts(self.now.instant)
    }

    /// No attempt so far has a later id.
    pub fn last_attempt_id(&self) -> AttemptId {
        AttemptId(self.term, self.serial)
    }

    pub fn named(&self, name: &JobName) -> Option<&JobProgress> {
        self.jobs.get(self.names.get(name)?)
    }

    /// What each user who has a job or a script holds and waits for.
    pub fn shares_of_users(&self) -> BTreeMap<String, UserStatus> {
        let mut users = BTreeMap::<_, UserStatus>::new();
        let jobs = self.jobs.iter().map(|(&id, job)| (Claimant::Job(id), &job.job.user.name));
        let lines = self.scripts.lines.all.iter().map(|(&id, line)| (Claimant::Scripts(id), &line.user));
        for (id, name) in jobs.chain(lines) {
            let (user, held) = (users.entry(name.clone()).or_default(), self.shares.held(id));
            user.slots = user.slots.saturating_add(held.cores);
            user.memory_bytes = user.memory_bytes.saturating_add(held.memory_bytes);
            user.tasks_waiting += u64::from(self.waiting_count(id));
        }
        users
    }

    /// Changes a job, if it is still here.
    pub fn change_job(&mut self, id: JobId, change: impl FnOnce(&mut JobProgress) -> Option<DeferredAction>) {
        self.changed_jobs.push(id);
        self.actions.extend(self.jobs.get_mut(&id).and_then(change).map(|action| (id, action)));
    }

    /// Stops a job's attempts for good.
    pub fn halt(&mut self, job: JobId) -> Option<&JobProgress> {
        self.jobs.get_mut(&job)?.halt();
        self.changed_jobs.push(job);
        self.lift_all_reservations();
        let attempts: Vec<_> =
            self.live.values().filter(|live| live.attempt.job == job).map(|l| l.attempt.id).collect();
        for id in attempts {
            self.stop(id);
            let reason = self.jobs[&job].reason_for_halt(self.live[&id].attempt.task);
            self.close(id, AttemptFate::new(AttemptOutcome::Superseded, reason), None);
        }
        self.jobs.get(&job)
    }

    pub fn remove(&mut self, id: JobId) {
        self.halt(id);
        let Some(JobProgress { job, .. }) = self.jobs.remove(&id) else { return };
        self.fleet.forget(id);
        if self.names.get(&job.name()) == Some(&id) {
            self.names.remove(&job.name());
        }
        self.shares.remove(id);
    }

    fn job(&mut self, id: JobId) -> &mut JobProgress {
        self.changed_jobs.push(id);
        self.jobs.get_mut(&id).expect("a job outlasts its attempts")
    }

    fn worker(&mut self, name: NodeName) -> &mut EnrolledWorker {
        self.changed_workers.push(name);
        self.fleet.workers.get_mut(&name).expect("a worker outlasts its attempts")
    }
}
