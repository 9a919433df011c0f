//! The active scheduler's picture of jobs, workers and attempts, and its decisions. It does no I/O and reads no clock.
//!
//! Nothing here needs to be right for answers to be right. A lost or wrong picture runs a task twice, and the
//! filesystem lets one attempt commit. The two things that it must not do are to believe in a win that did not happen,
//! and to call a run saved that is not. It learns of both only from their commits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::NodeName;
use rustc_hash::FxHashMap;

use super::crew::Place;
use super::fleet::{Fleet, Worker, least_loaded};
use super::progress::{Chore, JobProgress, Phase, Share};
use super::stragglers;
use crate::job::{AttemptId, Job, JobId, TaskId, Term};
use crate::protocol::{Assignment, Attempt, Ending, Enrol, Enrolment, Order, Progress, Update, Verdict};
use crate::shuffle::Saving;
use crate::{AttemptOutcome, AttemptReport, Interruption, Stage};

pub(super) const TICK: Duration = Duration::from_millis(50);
/// After a takeover, the time that workers have to say what they are running before it is given to others.
const ENROLMENT_GRACE: Duration = Duration::from_millis(500);
/// A gap between ticks this long means that we were paused or out of touch ourselves, and that silence proves nothing.
const OWN_PAUSE_MIN: Duration = Duration::from_millis(400);

/// The two clocks: one for decisions, and one for the timeline.
#[derive(Clone, Copy, Default)]
pub(super) struct Now {
    pub instant: Instant,
    pub wall_ms: u64,
}

pub(super) struct Board {
    term: Term,
    now: Now,
    began: Instant,
    last_tick: Instant,
    /// Counts enrolments and attempts.
    serial: u64,
    pub fleet: Fleet,
    pub jobs: BTreeMap<JobId, JobProgress>,
    names: FxHashMap<String, JobId>,
    users: FxHashMap<String, Share>,
    /// Each is also in its worker's `attempts` and its task's `live`.
    live: FxHashMap<AttemptId, Live>,
    chores: Vec<(JobId, Chore)>,
}

struct Live {
    attempt: Attempt,
    worker: NodeName,
    /// When it got its slot, or else when it was assigned.
    since: Instant,
    started: bool,
    asleep_since: Option<Instant>,
    /// Whether it counts in its worker's load and its owners' shares.
    needs_slot: bool,
    told_to_stop: bool,
}

/// What the timeline says became of an attempt.
struct Fate {
    outcome: AttemptOutcome,
    cause: Option<Interruption>,
    reason: String,
}

impl Fate {
    fn new(outcome: AttemptOutcome, reason: &str) -> Self {
        Self { outcome, cause: None, reason: reason.to_owned() }
    }

    fn interrupted(cause: Interruption, reason: &str) -> Self {
        Self { cause: Some(cause), ..Self::new(AttemptOutcome::Interrupted, reason) }
    }
}

/// Jobs.
impl Board {
    pub fn new(term: Term, now: Now) -> Self {
        Self {
            term,
            now,
            began: now.instant,
            last_tick: now.instant,
            serial: 0,
            fleet: Fleet::default(),
            jobs: BTreeMap::new(),
            names: FxHashMap::default(),
            users: FxHashMap::default(),
            live: FxHashMap::default(),
            chores: Vec::new(),
        }
    }

    /// Applies `change` at the time `now`, fills whatever room there then is, and returns the chores that have come up.
    pub fn step<T>(&mut self, now: Now, change: impl FnOnce(&mut Self) -> T) -> (T, Vec<(JobId, Chore)>) {
        self.now = now;
        let result = change(self);
        while self.assign_one().is_some() {}
        (result, std::mem::take(&mut self.chores))
    }

    pub fn admit(&mut self, job: Arc<Job>) {
        self.names.insert(job.spec.name.clone(), job.id);
        self.users.entry(job.user.name.clone()).or_default();
        let inherited = job.id.0 != self.term;
        self.jobs.insert(job.id, JobProgress::new(job, inherited, self.now.instant));
    }

    /// Begins a job afresh that has fallen back. Returns false if it has ended meanwhile.
    pub fn readmit(&mut self, job: Arc<Job>) -> bool {
        let Some(verdict) = self.halt(job.id).map(|former| former.verdict.clone()) else { return false };
        let mut afresh = JobProgress::new(job, true, self.now.instant);
        afresh.verdict = verdict;
        self.fleet.forget(afresh.job.id);
        self.jobs.insert(afresh.job.id, afresh);
        true
    }

    pub fn named(&self, name: &str) -> Option<&JobProgress> {
        self.jobs.get(self.names.get(name)?)
    }

    /// Changes a job, if it is still here.
    pub fn change_job(&mut self, id: JobId, change: impl FnOnce(&mut JobProgress) -> Option<Chore>) {
        self.chores.extend(self.jobs.get_mut(&id).and_then(change).map(|chore| (id, chore)));
    }

    /// Stops a job's attempts for good.
    pub fn halt(&mut self, job: JobId) -> Option<&JobProgress> {
        self.jobs.get_mut(&job)?.phase = Phase::Ending;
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
        if self.names.get(&job.spec.name) == Some(&id) {
            self.names.remove(&job.spec.name);
        }
        if self.jobs.values().all(|other| other.job.user.name != job.user.name) {
            self.users.remove(&job.user.name);
        }
    }

    pub fn running_attempts(&self, job: JobId) -> impl Iterator<Item = (AttemptId, AttemptReport)> {
        let attempts = self.live.values().filter(move |live| live.attempt.job == job);
        attempts.map(|live| (live.attempt.id, self.report(live, Fate::new(AttemptOutcome::Running, ""), None)))
    }
}

/// What workers say.
impl Board {
    pub fn enrol(&mut self, enrol: Enrol) -> Enrolment {
        self.serial += 1;
        let enrolment = Enrolment { worker: enrol.worker, term: self.term, number: self.serial };
        let mut worker = Worker::new(enrolment, enrol.host, enrol.addr.clone(), enrol.slots, self.now.instant);
        if let Some(former) = self.fleet.workers.remove(&enrol.worker) {
            (worker.load, worker.attempts) = (former.load, former.attempts);
        }
        let mut missing = worker.attempts.clone();
        self.fleet.workers.insert(enrol.worker, worker);
        let mut concerned = self.strike_off(enrol.worker);
        for (id, maps) in enrol.shelves {
            self.remind(enrol.worker, id);
            let Some(job) = self.jobs.get_mut(&id) else { continue };
            maps.into_iter().for_each(|map| job.note_holder(map, enrol.worker, &enrol.addr));
            concerned.push(id);
        }
        concerned.into_iter().for_each(|job| self.mind_runs(job));
        for update in enrol.held {
            missing.remove(&update.attempt.id);
            // The order may have been lost with the former enrolment.
            self.live.entry(update.attempt.id).and_modify(|live| live.told_to_stop = false);
            self.update(enrol.worker, update);
        }
        missing.into_iter().for_each(|id| self.lose_attempt(id));
        enrolment
    }

    /// The worker, if this is still its enrolment.
    pub fn hear_from(&mut self, enrolment: Enrolment) -> Option<&mut Worker> {
        let worker = self.fleet.enrolled(enrolment)?;
        worker.heard = self.now.instant;
        Some(worker)
    }

    /// A closed connection means that the worker has died; but in a crush, more likely that it has dialed again.
    pub fn note_hangup(&mut self, enrolment: Enrolment) {
        if !self.fleet.is_in_crush(self.now.instant) {
            self.lose_worker(enrolment);
        }
    }

    /// Gives a worker's tasks to others. If it was only paused it will enrol again, and its attempts may still win.
    pub fn lose_worker(&mut self, enrolment: Enrolment) {
        let Some(worker) = self.fleet.enrolled(enrolment) else { return };
        tracing::info!(worker = %enrolment.worker, attempts = worker.attempts.len(), "lost a worker");
        worker.attempts.clone().into_iter().for_each(|id| self.lose_attempt(id));
        self.fleet.workers.remove(&enrolment.worker);
        self.jobs.values_mut().for_each(|job| _ = job.crew.members.remove(&enrolment.worker));
        self.strike_off(enrolment.worker).into_iter().for_each(|job| self.mind_runs(job));
    }

    /// A reduce cannot get these runs from their holder, and waits until they are saved.
    pub fn want_saved(&mut self, id: JobId, maps: &[u32]) -> Saving {
        match self.jobs.get(&id) {
            Some(job) if job.phase == Phase::Planning => Saving::UnderWay,
            Some(job) if job.phase != Phase::Ending => {
                let saving = maps.iter().map(|&map| job.saving(map)).max().unwrap_or(Saving::Done);
                self.order_saving(id, maps.iter().copied());
                saving
            }
            _ => Saving::Lost,
        }
    }

    fn order_saving(&mut self, job: JobId, maps: impl IntoIterator<Item = u32>) {
        let now = self.now.instant;
        for (holder, maps) in self.job(job).runs.begin_saving(maps, now) {
            self.worker(holder).order(Order::Save { job, maps });
        }
    }

    /// Only a holder's own word, or its silence, loses its runs. That others cannot reach it does not.
    pub fn note_saving(&mut self, id: JobId, holder: NodeName, saved: Result<Vec<u32>, String>) {
        let Some(job) = self.jobs.get_mut(&id) else { return };
        match saved {
            Ok(maps) => job.note_saved(holder, maps),
            Err(why) => {
                tracing::warn!(job = job.job.spec.name, %holder, why, "a holder cannot save its runs");
                job.runs.strike_off(holder);
            }
        }
        self.mind_runs(id);
    }

    /// Returns the jobs whose runs it held.
    fn strike_off(&mut self, holder: NodeName) -> Vec<JobId> {
        self.jobs.iter_mut().filter_map(|(&id, job)| job.runs.strike_off(holder).then_some(id)).collect()
    }

    fn mind_runs(&mut self, id: JobId) {
        if !self.jobs[&id].runs.lost().is_empty() {
            // They may be waiting for a paused holder, in the place of the recomputations.
            let lacks_input =
                |live: &&Live| live.attempt.job == id && live.attempt.task.stage == Stage::Reduce && !live.started;
            let waiting: Vec<_> = self.live.values().filter(lacks_input).map(|live| live.attempt.id).collect();
            waiting.into_iter().for_each(|reduce| self.stop(reduce));
        }
        self.change_job(id, JobProgress::mind_runs);
    }

    /// Makes sure that a worker that may hold a job's runs hears of its end.
    fn remind(&mut self, worker: NodeName, id: JobId) {
        match self.jobs.get(&id).map(|job| job.job.clone()) {
            Some(job) => self.worker(worker).teach(&job),
            None => self.worker(worker).order(Order::Forget(id)),
        }
    }

    fn lose_attempt(&mut self, id: AttemptId) {
        let Attempt { job, task, .. } = self.live[&id].attempt;
        self.close(id, Fate::interrupted(Interruption::Worker, "its worker was lost"), None);
        self.change_job(job, |job| job.retry(task));
    }

    pub fn update(&mut self, worker: NodeName, Update { attempt, progress }: Update) {
        let Attempt { id, job, task, .. } = attempt;
        if !self.live.contains_key(&id) {
            self.remind(worker, job);
            let wants = |job: &JobProgress| job.phase != Phase::Ending && job.job.shuffle == attempt.shuffle;
            if self.jobs.get(&job).is_some_and(|job| wants(job) && job.may_have(task)) {
                self.open(attempt, worker);
            } else {
                return self.worker(worker).order(Order::Stop(id));
            }
        }
        let (now, live) = (self.now.instant, self.live.get_mut(&id).expect("just opened"));
        if live.worker != worker || (live.attempt.job, live.attempt.task) != (job, task) {
            return;
        }
        match progress {
            Progress::Waiting => {}
            Progress::Running { asleep } => {
                if !std::mem::replace(&mut live.started, true) {
                    live.since = now;
                }
                live.asleep_since = asleep.then(|| live.asleep_since.unwrap_or(now));
            }
            Progress::Committing => {
                live.asleep_since = None;
                self.note_exit(id);
            }
            Progress::Returned => {
                self.take(id);
                self.worker(worker).note_return();
                self.job(job).return_number(task, attempt.number);
            }
            Progress::Ended(ending) => self.end(attempt, worker, &ending),
        }
        if self.job(job).is_done(task) {
            self.job(job).task(task).live.clone().into_iter().for_each(|loser| self.stop(loser));
        }
        self.change_job(job, |job| job.retry(task).or_else(|| job.advance()));
    }

    fn end(&mut self, Attempt { id, job, task, .. }: Attempt, worker: NodeName, ending: &Ending) {
        let fate = match &ending.verdict {
            Verdict::Committed(_) => Fate::new(AttemptOutcome::Committed, ""),
            Verdict::Recomputed(_) => Fate::new(AttemptOutcome::Recomputed, ""),
            Verdict::Stopped if !self.job(job).is_done(task) => {
                Fate::interrupted(Interruption::Shuffle, "its input was lost")
            }
            Verdict::Beaten(_) | Verdict::Stopped => Fate::new(AttemptOutcome::Superseded, "another attempt won"),
            Verdict::Failed(why) => Fate::new(AttemptOutcome::Failed, why),
            Verdict::Conflicted(why) => Fate::interrupted(Interruption::Conflict, why),
            Verdict::CutShort(why) => Fate::interrupted(Interruption::Filesystem, why),
            Verdict::Interrupted(why) => Fate::interrupted(Interruption::Worker, why),
            Verdict::Mismatched(why) => Fate::interrupted(Interruption::Shuffle, why),
            Verdict::Starved(starved) => Fate::interrupted(Interruption::Shuffle, &starved.to_string()),
        };
        self.note_exit(id);
        self.close(id, fate, Some(ending));
        match &ending.verdict {
            Verdict::Committed(win) | Verdict::Recomputed(win) => {
                self.worker(worker).note_commit();
                let (addr, job) = (self.worker(worker).addr.clone(), self.job(job));
                job.note_win(task, win);
                if win.shelved.is_some() {
                    job.note_holder(task.index, worker, &addr);
                }
                if matches!(ending.verdict, Verdict::Recomputed(_)) {
                    job.runs.note_recomputed(task.index);
                }
            }
            Verdict::Beaten(win) => self.job(job).note_win(task, win),
            Verdict::Mismatched(_) => self.change_job(job, |job| job.note_mismatch(task.index)),
            Verdict::CutShort(_) | Verdict::Interrupted(_) => {
                let now = self.now.instant;
                self.worker(worker).rest(now);
            }
            Verdict::Stopped | Verdict::Starved(_) | Verdict::Failed(_) | Verdict::Conflicted(_) => {}
        }
    }

    fn note_exit(&mut self, id: AttemptId) {
        if self.live[&id].needs_slot {
            self.worker(self.live[&id].worker).note_exit();
            self.release_slot(id);
        }
    }
}

/// Decisions.
impl Board {
    /// Call this every [`TICK`]. While the filesystem is not `flowing`, slow attempts are waiting for it, and a
    /// duplicate would only wait beside them.
    pub fn tick(&mut self, flowing: bool) {
        let now = self.now.instant;
        self.fleet.look_for_crush(now);
        if now - std::mem::replace(&mut self.last_tick, now) > OWN_PAUSE_MIN {
            return self.fleet.workers.values_mut().for_each(|worker| worker.heard = now);
        }
        self.fleet.tick(now).into_iter().for_each(|silent| self.lose_worker(silent));
        if flowing {
            self.duplicate_stragglers();
        }
    }

    /// Gives one task to a worker: of the user with the fewest slots, and of that user's job with the fewest,
    /// unless one has runs to recompute.
    fn assign_one(&mut self) -> Option<()> {
        let now = self.now.instant;
        let in_grace = now - self.began < ENROLMENT_GRACE;
        let wants = |job: &JobProgress| job.has_waiting_tasks() && !(job.inherited && in_grace);
        self.jobs.values().find(|job| wants(job))?;
        let mut welcome = Some(self.fleet.with_room(now)).filter(|workers| !workers.is_empty())?;
        let wanting = self.jobs.values().filter(|job| wants(job));
        let claims: Vec<_> = wanting.filter_map(|job| Some((job, job.place(&welcome, now)?))).collect();
        let (neediest, _) = claims.iter().min_by_key(|(job, place)| place.weigh(self.users[&job.job.user.name]))?;
        let of_user = claims.iter().filter(|(job, _)| job.job.user.name == neediest.job.user.name);
        let &(job, place) = of_user.min_by_key(|(job, place)| (job.runs.lost().is_empty(), place.weigh(job.share)))?;
        welcome.retain(|worker| place != Place::InCrew || job.crew.members.contains(&worker.name()));

        let id = job.job.id;
        let job = self.jobs.get_mut(&id)?;
        let best = |suits: &dyn Fn(&Worker) -> bool| least_loaded(welcome.iter().copied().filter(|it| suits(it)));
        let roomiest = best(&|_| true)?;
        let task = job.next_task(&roomiest.host)?;
        let better = match job.task(task).last_failure.as_ref().map(|(worker, _)| *worker) {
            Some(failed_on) => best(&|worker| worker.name() != failed_on),
            None if job.is_local(task, &roomiest.host) => None,
            None => best(&|worker| worker.has_free_slot(now) && job.is_local(task, &worker.host)),
        };
        self.assign(id, task, better.unwrap_or(roomiest).name(), false);
        Some(())
    }

    fn duplicate_stragglers(&mut self) {
        let now = self.now.instant;
        // Free slots are filled before a step ends, so one that is still free is wanted by nobody.
        let has_spare_slots = |board: &Self| board.fleet.workers.values().any(|worker| worker.has_free_slot(now));
        let spare = has_spare_slots(self);
        let overdue = self.live.values().filter(|live| self.is_overdue(live, spare));
        let mut overdue: Vec<_> = overdue.map(|live| (live.since, live.attempt.job, live.attempt.task)).collect();
        overdue.sort_unstable();
        for (_, id, task) in overdue {
            let job = self.job(id);
            let (typical, failures_max) = (job.typical_time(task.stage), job.job.spec.max_attempts as usize);
            if job.live_duplicates >= stragglers::duplicates_max(job.live_attempts)
                || job.task(task).live.len() >= stragglers::attempts_max(typical)
                || job.task(task).failures.len() >= failures_max
                || job.is_done(task)
            {
                continue;
            }
            let (rivals, spare) = (job.task(task).live.clone(), has_spare_slots(self));
            if rivals.iter().all(|rival| self.is_overdue(&self.live[rival], spare)) {
                // The fault may be the worker's, so another is preferred.
                let is_other = |worker: &Worker| rivals.iter().all(|rival| self.live[rival].worker != worker.name());
                let worker = least_loaded(self.fleet.with_room(now).into_iter().filter(|worker| is_other(worker)))
                    .or_else(|| least_loaded(self.fleet.workers.values()));
                self.assign(id, task, worker.expect("a live attempt has a worker").name(), true);
            }
        }
    }

    fn is_overdue(&self, live: &Live, slots_to_spare: bool) -> bool {
        let (now, job, stage) = (self.now.instant, &self.jobs[&live.attempt.job], live.attempt.task.stage);
        let asleep_for = live.asleep_since.map(|since| now - since);
        job.job.spec.duplicates
            && job.phase == Phase::Running(stage)
            && job.may_have(live.attempt.task)
            && stragglers::is_overdue(now - live.since, asleep_for, job.typical_time(stage), slots_to_spare)
    }

    fn assign(&mut self, id: JobId, task: TaskId, name: NodeName, duplicate: bool) {
        self.serial += 1;
        let job = self.jobs.get_mut(&id).expect("the caller found it");
        let worker = self.fleet.workers.get_mut(&name).expect("the caller found it");
        let (number, local) = (job.next_number(task), job.is_local(task, &worker.host));
        let shuffle = job.job.shuffle;
        let attempt =
            Attempt { id: AttemptId(self.term, self.serial), job: id, shuffle, task, number, duplicate, local };
        worker.teach(&job.job);
        worker.order(Order::Run(Assignment {
            attempt,
            input: job.input(task),
            maybe_won: number > 0 || job.inherited,
            recomputation: job.runs.recomputation(task.index).filter(|_| task.stage == Stage::Map),
        }));
        let maps_to_save = job.maps_to_save();
        self.open(attempt, name);
        if task.stage == Stage::Reduce {
            self.order_saving(id, maps_to_save);
        }
    }
}

/// The bookkeeping of live attempts.
impl Board {
    fn open(&mut self, attempt: Attempt, name: NodeName) {
        let job = self.jobs.get_mut(&attempt.job).expect("the caller found it");
        job.stop_waiting(attempt.task);
        job.note_number(attempt.task, attempt.number);
        job.task(attempt.task).live.push(attempt.id);
        job.live_attempts += 1;
        job.live_duplicates += u32::from(attempt.duplicate);
        for share in [&mut job.share, self.users.get_mut(&job.job.user.name).expect("admitted with the job")] {
            *share = Share { slots: share.slots + 1, last_served: self.serial };
        }
        job.crew.members.insert(name);
        let worker = self.worker(name);
        worker.attempts.insert(attempt.id);
        worker.load += 1;
        let since = self.now.instant;
        let live = Live {
            attempt,
            worker: name,
            since,
            started: false,
            asleep_since: None,
            needs_slot: true,
            told_to_stop: false,
        };
        self.live.insert(attempt.id, live);
    }

    fn release_slot(&mut self, id: AttemptId) {
        let live = self.live.get_mut(&id).expect("live");
        if std::mem::take(&mut live.needs_slot) {
            let job = self.jobs.get_mut(&live.attempt.job).expect("a job outlasts its attempts");
            job.share.slots -= 1;
            self.users.get_mut(&job.job.user.name).expect("admitted with the job").slots -= 1;
            let worker = live.worker;
            self.worker(worker).load -= 1;
        }
    }

    fn take(&mut self, id: AttemptId) -> Live {
        self.release_slot(id);
        let live = self.live.remove(&id).expect("live");
        self.worker(live.worker).attempts.remove(&id);
        let job = self.job(live.attempt.job);
        job.task(live.attempt.task).live.retain(|other| *other != id);
        job.live_attempts -= 1;
        job.live_duplicates -= u32::from(live.attempt.duplicate);
        live
    }

    fn close(&mut self, id: AttemptId, fate: Fate, ending: Option<&Ending>) {
        let live = self.take(id);
        let report = self.report(&live, fate, ending);
        let (now, job) = (self.now.instant, self.job(live.attempt.job));
        job.last_ending = now;
        job.record(id, report);
    }

    fn stop(&mut self, id: AttemptId) {
        let live = self.live.get_mut(&id).expect("live");
        if !std::mem::replace(&mut live.told_to_stop, true) {
            let worker = live.worker;
            self.worker(worker).order(Order::Stop(id));
        }
    }

    fn report(&self, live: &Live, fate: Fate, ending: Option<&Ending>) -> AttemptReport {
        let duration_ms = ending.map_or(self.now.instant - live.since, |ending| ending.duration).as_millis() as u64;
        AttemptReport {
            stage: live.attempt.task.stage,
            task: live.attempt.task.index,
            attempt: live.attempt.number,
            worker: live.worker,
            duplicate: live.attempt.duplicate,
            local: live.attempt.local,
            started_ms: self.now.wall_ms.saturating_sub(duration_ms),
            duration_ms,
            cpu_ms: ending.map_or(0, |ending| ending.cpu_ms),
            outcome: fate.outcome,
            cause: fate.cause,
            reason: fate.reason,
            stderr: ending.map(|ending| ending.stderr.clone()).unwrap_or_default(),
        }
    }

    fn job(&mut self, id: JobId) -> &mut JobProgress {
        self.jobs.get_mut(&id).expect("a job outlasts its attempts")
    }

    fn worker(&mut self, name: NodeName) -> &mut Worker {
        self.fleet.workers.get_mut(&name).expect("a worker outlasts its attempts")
    }
}
