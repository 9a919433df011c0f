//! The active scheduler's picture of jobs, workers and attempts, and its decisions. It does no I/O and reads no clock.
//!
//! Nothing here needs to be right for answers to be right. A lost or wrong picture runs a task twice, and the
//! filesystem lets one attempt commit. The two things that it must not do are to believe in a win that did not happen,
//! and to call a run saved that is not. It learns of both only from their commits.
//!
//! | file | owns |
//! |---|---|
//! | `presence` | workers that come, fall silent, speak again or go |
//! | `placing`, with `eligibility` and `reservations` | which task goes to which worker |
//! | `spare_slots`, `duplicates` | attempts beyond a worker's slots, and beside a slow one |
//! | `updates` | what workers say of their attempts |
//! | `glimpses` | what they show of them, for people to read |
//! | `runs` | runs that are wanted, saved or lost |
//! | `timelines` | the backup that workers keep of lines that are not saved yet |
//! | `attempts` | the bookkeeping of live attempts |

mod attempts;
mod duplicates;
mod eligibility;
mod glimpses;
mod placing;
mod presence;
mod reservations;
mod runs;
mod spare_slots;
mod timelines;
mod updates;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::NodeName;
use rustc_hash::FxHashMap;

use super::congestion::Congestion;
use super::fleet::{Fleet, Worker};
use super::grace::Grace;
use super::progress::{Chore, JobProgress, Phase};
use super::shares::Shares;
use super::stragglers::Slowdown;
use super::vacancies::Vacancies;
use crate::job::{AttemptId, Job, JobId, JobName, TaskId, Term};
use crate::protocol::Backup;
use crate::{AttemptOutcome, UserStatus};
use attempts::{Fate, Live};
use reservations::Reservations;

pub(super) const TICK: Duration = Duration::from_millis(50);

/// The two clocks: one for decisions, and one for the timeline.
#[derive(Clone, Copy, Default)]
pub(super) struct Now {
    pub instant: Instant,
    pub wall_ms: u64,
}

pub(super) struct Board {
    term: Term,
    now: Now,
    grace: Grace,
    /// Counts enrolments and attempts.
    serial: u64,
    pub fleet: Fleet,
    pub jobs: BTreeMap<JobId, JobProgress>,
    names: FxHashMap<JobName, JobId>,
    pub shares: Shares,
    vacancies: Vacancies,
    reservations: Reservations,
    /// Those whose place in `vacancies` or `shares` may be out of date. Each tick lists them all, since time changes it too.
    changed_workers: Vec<NodeName>,
    changed_jobs: Vec<JobId>,
    /// Whether a job may now want room that all have declined.
    reconsider: bool,
    congestion: Congestion,
    slowdown: Slowdown,
    /// Each is also in its worker's `attempts` and its task's `live` or `doubted`.
    live: FxHashMap<AttemptId, Live>,
    /// Attempts whose worker spoke again, each with the time at which its stand-ins are to be called off.
    reprieved: VecDeque<(Instant, AttemptId)>,
    backups: FxHashMap<NodeName, Backup>,
    chores: Vec<(JobId, Chore)>,
}

impl Board {
    pub fn new(term: Term, now: Now) -> Self {
        Self {
            term,
            now,
            grace: Grace::default(),
            serial: 0,
            fleet: Fleet::default(),
            jobs: BTreeMap::new(),
            names: FxHashMap::default(),
            shares: Shares::default(),
            vacancies: Vacancies::default(),
            reservations: Reservations::default(),
            changed_workers: Vec::new(),
            changed_jobs: Vec::new(),
            reconsider: false,
            congestion: Congestion::default(),
            slowdown: Slowdown::default(),
            live: FxHashMap::default(),
            reprieved: VecDeque::new(),
            backups: FxHashMap::default(),
            chores: Vec::new(),
        }
    }

    /// Applies `change` at the time `now`, fills whatever room there then is, and returns the chores that have come up.
    pub fn step<T>(&mut self, now: Now, change: impl FnOnce(&mut Self) -> T) -> (T, Vec<(JobId, Chore)>) {
        self.now = now;
        let result = change(self);
        self.fill_room();
        (result, std::mem::take(&mut self.chores))
    }

    /// Call this every [`TICK`]. While the filesystem is not `flowing`, slow attempts are waiting for it, and a
    /// duplicate would only wait beside them.
    pub fn tick(&mut self, flowing: bool) {
        self.fleet.tick(self.now.instant);
        self.slowdown.tick();
        let committing = self.live.values().filter(|live| live.crowds_coordinator && !live.doubted).count();
        self.congestion.tick(committing, self.live.len() as f32 / self.fleet.workers.len().max(1) as f32);
        self.mind_silent_workers();
        self.mind_confined_tasks();
        self.mind_missing_workers();
        self.save_runs_at_risk();

        self.lift_all_reservations();
        self.shares.set_total(self.fleet.total());
        self.changed_workers.extend(self.fleet.workers.keys());
        self.changed_jobs.extend(self.jobs.keys());
        self.reconsider = true;
        self.update_indexes();
        self.fill_spare_slots();
        self.fill_room();
        if flowing {
            self.duplicate_stragglers();
        }
    }

    pub fn admit(&mut self, job: Arc<Job>) {
        self.names.insert(job.name(), job.id);
        self.shares.admit(job.id, &job.user.name, self.now.instant);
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
            let location = self.worker(holder).location();
            self.job(id).note_held_win(TaskId::map(map), win, holder, &location);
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

    /// What each user who has a job holds and waits for.
    pub fn shares_of_users(&self) -> BTreeMap<String, UserStatus> {
        let mut users = BTreeMap::<_, UserStatus>::new();
        for (&id, job) in &self.jobs {
            let (user, held) = (users.entry(job.job.user.name.clone()).or_default(), self.shares.held(id));
            user.slots = user.slots.saturating_add(held.cores);
            user.memory_bytes = user.memory_bytes.saturating_add(held.memory_bytes);
            user.tasks_waiting += job.waiting_count() as u64;
        }
        users
    }

    /// Changes a job, if it is still here.
    pub fn change_job(&mut self, id: JobId, change: impl FnOnce(&mut JobProgress) -> Option<Chore>) {
        self.changed_jobs.push(id);
        self.chores.extend(self.jobs.get_mut(&id).and_then(change).map(|chore| (id, chore)));
    }

    /// Stops a job's attempts for good.
    pub fn halt(&mut self, job: JobId) -> Option<&JobProgress> {
        self.jobs.get_mut(&job)?.phase = Phase::Ending;
        self.changed_jobs.push(job);
        self.lift_all_reservations();
        let attempts: Vec<_> =
            self.live.values().filter(|live| live.attempt.job == job).map(|l| l.attempt.id).collect();
        for id in attempts {
            self.stop(id);
            self.close(id, Fate::new(AttemptOutcome::Superseded, "its job ended"), None);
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

    fn worker(&mut self, name: NodeName) -> &mut Worker {
        self.changed_workers.push(name);
        self.fleet.workers.get_mut(&name).expect("a worker outlasts its attempts")
    }
}
