//! One job's way through its stages: which tasks are won, which wait, and what is to be done next.
//!
//! Workers may report on a job before it has been planned, as happens after a takeover. So the tables of tasks grow on
//! demand, and what a predecessor left is merged into them.
//!
//! A job whose runs are lost goes back to its map stage until they are recomputed. Reduces that have their input carry on.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_records::RunIndex;
use pactfs_types::NodeName;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::watch;

use super::crew::{Crew, Place};
use super::fleet::Worker;
use super::plan::{MapTask, TASKS_MAX};
use super::whereabouts::Whereabouts;
use crate::job::{AttemptId, Job, TaskId, Win};
use crate::protocol::Input;
use crate::shuffle::{Routes, Saving, Shuffle};
use crate::{AttemptOutcome, AttemptReport, Counters, Interruption, JobState, JobStatus, Stage, StageStatus};

/// A job whose reduces have been held up this often by lost runs has all of its runs saved, so that it ends even if
/// workers come and go without end.
const SETBACKS_MAX: u32 = 3;

/// Slow work on a job, which is done outside the board's lock.
pub(super) enum Chore {
    Route(Vec<RunIndex>),
    Publish,
    /// The run of this map cannot be recomputed.
    FallBack(u32),
    Fail(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Planning,
    Running(Stage),
    Routing,
    /// No attempt is wanted any more: the job ends, or falls back and begins afresh.
    Ending,
}

pub(super) struct JobProgress {
    pub job: Arc<Job>,
    pub phase: Phase,
    /// Whether part of it ran under an earlier scheduler, or before it fell back.
    pub inherited: bool,
    pub share: Share,
    pub live_attempts: u32,
    pub live_duplicates: u32,
    pub counters: Counters,
    pub runs: Whereabouts,
    pub crew: Crew,
    /// When one of its attempts last ended, or else when it was admitted.
    pub last_ending: Instant,
    /// The end of the timeline, which the filesystem does not hold yet.
    pub unsaved: Vec<(AttemptId, AttemptReport)>,
    /// The final status, once that is durable.
    pub verdict: watch::Sender<Option<JobStatus>>,
    attempts: u64,
    setbacks: u32,
    /// The attempts that were given up with their worker, which may only have been silent.
    given_up: FxHashSet<AttemptId>,
    stages: [StageTasks; 3],
    maps: Vec<MapTask>,
    routes: Option<Routes>,
    queue: Queue,
}

/// A user's or a job's claim on the next slot. The least goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Share {
    pub slots: u32,
    /// Breaks ties in turn, so that nobody starves when there are more jobs than slots.
    pub last_served: u64,
}

#[derive(Default)]
struct StageTasks {
    tasks: Vec<Task>,
    won: u32,
    /// The total time and the number of the commits that this scheduler has seen.
    commit_times: (Duration, u32),
}

#[derive(Default)]
pub(super) struct Task {
    won: bool,
    pub live: Vec<AttemptId>,
    /// By id, since a report may be repeated.
    pub failures: Vec<AttemptId>,
    /// Where it last failed, and why.
    pub last_failure: Option<(NodeName, String)>,
    attempts: u32,
    run: Option<RunIndex>,
}

/// The running stage's tasks that need an attempt.
#[derive(Default)]
struct Queue {
    waiting: BTreeSet<u32>,
    /// These two only order `waiting`, and may name tasks that have left it.
    retries: VecDeque<u32>,
    by_host: FxHashMap<Arc<str>, VecDeque<u32>>,
}

impl JobProgress {
    pub fn new(job: Arc<Job>, inherited: bool, now: Instant) -> Self {
        Self {
            job,
            phase: Phase::Planning,
            inherited,
            share: Share::default(),
            live_attempts: 0,
            live_duplicates: 0,
            counters: Counters::default(),
            runs: Whereabouts::default(),
            crew: Crew::default(),
            last_ending: now,
            unsaved: Vec::new(),
            verdict: watch::Sender::new(None),
            attempts: 0,
            setbacks: 0,
            given_up: FxHashSet::default(),
            stages: Default::default(),
            maps: Vec::new(),
            routes: None,
            queue: Queue::default(),
        }
    }

    /// Whether this may be a task of the job. Before planning, nobody knows.
    pub fn may_have(&self, task: TaskId) -> bool {
        task.index < if self.phase == Phase::Planning { TASKS_MAX } else { self.task_count(task.stage) }
    }

    pub fn task(&mut self, task: TaskId) -> &mut Task {
        let tasks = &mut self.stages[task.stage as usize].tasks;
        if tasks.len() <= task.index as usize {
            tasks.resize_with(task.index as usize + 1, Task::default);
        }
        &mut tasks[task.index as usize]
    }

    /// Whether it needs no more attempts.
    pub fn is_done(&mut self, task: TaskId) -> bool {
        self.task(task).won && !(task.stage == Stage::Map && self.runs.is_lost(task.index))
    }

    fn task_count(&self, stage: Stage) -> u32 {
        match stage {
            Stage::Setup => self.job.spec.setup.is_some().into(),
            Stage::Map => self.maps.len() as u32,
            Stage::Reduce => self.job.spec.reduce.as_ref().map_or(0, |reduce| reduce.tasks),
        }
    }

    /// Takes the plan, and what earlier schedulers saw of the job.
    pub fn install_plan(
        &mut self,
        maps: Vec<MapTask>,
        wins: Vec<(TaskId, Win)>,
        mut timeline: Vec<(AttemptId, AttemptReport)>,
    ) -> Option<Chore> {
        if self.phase != Phase::Planning {
            return None;
        }
        (self.maps, self.phase) = (maps, Phase::Running(Stage::Setup));
        for stage in Stage::ALL {
            let count = self.task_count(stage) as usize;
            let stage = &mut self.stages[stage as usize];
            stage.tasks.resize_with(count, Task::default);
            stage.won = stage.tasks.iter().filter(|task| task.won).count() as u32;
        }
        for (task, win) in wins {
            if self.may_have(task) {
                self.note_number(task, 0);
                self.note_win(task, &win);
            }
        }
        let mut committed = Vec::new();
        // Pages are in no order, and an attempt's commit comes after all else that befell it.
        timeline.sort_by_key(|(_, report)| report.outcome == AttemptOutcome::Committed);
        for (id, report) in timeline {
            let task = TaskId { stage: report.stage, index: report.task };
            if self.may_have(task) {
                self.note_number(task, report.attempt);
                self.tally(id, &report);
                committed.extend((report.outcome == AttemptOutcome::Committed).then_some(task));
            }
        }
        // If a win has been revoked, that was not the task's fault.
        committed.into_iter().for_each(|task| self.task(task).failures.clear());
        self.open(Stage::Setup)
    }

    pub fn install_routes(&mut self, routes: Routes) -> Option<Chore> {
        self.routes = Some(routes);
        (self.phase == Phase::Routing).then(|| self.open(Stage::Reduce)).flatten()
    }

    fn open(&mut self, stage: Stage) -> Option<Chore> {
        (self.phase, self.queue) = (Phase::Running(stage), Queue::default());
        for (index, task) in (0..self.task_count(stage)).zip(&self.stages[stage as usize].tasks) {
            if (!task.won || (stage == Stage::Map && self.runs.is_lost(index))) && task.live.is_empty() {
                self.queue.waiting.insert(index);
                for host in
                    self.maps.get(index as usize).filter(|_| stage == Stage::Map).map_or(&[][..], |map| &map.hosts)
                {
                    self.queue.by_host.entry(host.clone()).or_default().push_back(index);
                }
            }
        }
        self.advance()
    }

    /// Moves on if the running stage is complete.
    pub fn advance(&mut self) -> Option<Chore> {
        let Phase::Running(stage) = self.phase else { return None };
        let all_won = |stage: Stage| self.stages[stage as usize].won >= self.task_count(stage);
        let needs_runs = !all_won(Stage::Reduce);
        let lacks_runs = needs_runs && !self.runs.lost().is_empty();
        match stage {
            Stage::Reduce if lacks_runs => {
                self.setbacks += 1;
                self.open(Stage::Map)
            }
            _ if !all_won(stage) => None,
            Stage::Setup => self.open(Stage::Map),
            Stage::Map if lacks_runs => None,
            Stage::Map if needs_runs && self.routes.is_some() => self.open(Stage::Reduce),
            Stage::Map if needs_runs => {
                self.phase = Phase::Routing;
                let maps = &mut self.stages[Stage::Map as usize].tasks;
                Some(Chore::Route(maps.iter_mut().map(|map| map.run.take().unwrap_or_default()).collect()))
            }
            Stage::Map | Stage::Reduce => {
                self.phase = Phase::Ending;
                Some(Chore::Publish)
            }
        }
    }

    /// Sees to runs that may have just been lost or found.
    pub fn mind_runs(&mut self) -> Option<Chore> {
        for index in self.runs.lost().clone() {
            // A map that has won cannot fail its job.
            _ = self.retry(TaskId { stage: Stage::Map, index });
        }
        self.advance()
    }

    pub fn note_holder(&mut self, index: u32, holder: NodeName, addr: &Arc<str>) {
        let map = TaskId { stage: Stage::Map, index };
        if !self.may_have(map) {
            return;
        }
        self.runs.note_holder(index, holder, addr);
        if self.is_done(map) {
            self.stop_waiting(map);
        }
    }

    /// A reduce commits on the strength of [`Saving::Done`], so that is never said for want of knowing better.
    pub fn saving(&self, map: u32) -> Saving {
        let has_won = self.stages[Stage::Map as usize].tasks.get(map as usize).is_some_and(|task| task.won);
        if has_won { self.runs.saving(map) } else { Saving::Lost }
    }

    pub fn note_saved(&mut self, holder: NodeName, maps: Vec<u32>) {
        // It may have been given up for lost while it was saving.
        let found = Vec::from_iter(maps.iter().copied().filter(|&map| self.runs.is_lost(map)));
        self.runs.end_saving(holder, maps);
        found.into_iter().for_each(|index| self.stop_waiting(TaskId { stage: Stage::Map, index }));
    }

    pub fn note_mismatch(&mut self, map: u32) -> Option<Chore> {
        if !self.runs.note_mismatch(map) || !matches!(self.phase, Phase::Running(_)) {
            return None;
        }
        self.phase = Phase::Ending;
        Some(Chore::FallBack(map))
    }

    /// The maps whose runs are no longer to be trusted to workers.
    pub fn maps_to_save(&self) -> Range<u32> {
        0..if self.setbacks >= SETBACKS_MAX { self.task_count(Stage::Map) } else { 0 }
    }

    /// Where its next task may go, given the workers that have room.
    pub fn place(&self, with_room: &[&Worker], now: Instant) -> Option<Place> {
        match self.phase {
            Phase::Running(stage) if self.job.shuffle == Shuffle::Workers => {
                // The tasks that have ended may be the short ones.
                let task_time = self.typical_time(stage).unwrap_or_default().max(now - self.last_ending);
                let rounds = (self.queue.waiting.len() as u32).div_ceil(self.share.slots.max(1));
                self.crew.place(with_room.iter().map(|worker| worker.name()), task_time.saturating_mul(rounds))
            }
            _ => Some(Place::Anywhere),
        }
    }

    pub fn has_waiting_tasks(&self) -> bool {
        matches!(self.phase, Phase::Running(_)) && !self.queue.waiting.is_empty()
    }

    /// A retry if there is one, so that a doomed job fails early; or else a task with input on `host`; or else any.
    pub fn next_task(&mut self, host: &str) -> Option<TaskId> {
        let Phase::Running(stage) = self.phase else { return None };
        let Queue { waiting, retries, by_host } = &mut self.queue;
        let next_of =
            |queue: &mut VecDeque<u32>| std::iter::from_fn(|| queue.pop_front()).find(|i| waiting.contains(i));
        let index = next_of(retries).or_else(|| next_of(by_host.get_mut(host)?)).or(waiting.first().copied())?;
        Some(TaskId { stage, index })
    }

    pub fn stop_waiting(&mut self, task: TaskId) {
        if self.phase == Phase::Running(task.stage) {
            self.queue.waiting.remove(&task.index);
        }
    }

    /// Sees to a task that may have been left with no attempt.
    pub fn retry(&mut self, id: TaskId) -> Option<Chore> {
        let (running, failures_max) = (self.phase == Phase::Running(id.stage), self.job.spec.max_attempts as usize);
        let awaits_runs = id.stage == Stage::Reduce && self.phase == Phase::Running(Stage::Map);
        if !(running || awaits_runs) || !self.may_have(id) || self.is_done(id) || !self.task(id).live.is_empty() {
            return None;
        }
        let task = self.task(id);
        if let Some((_, why)) = task.last_failure.clone().filter(|_| !task.won && task.failures.len() >= failures_max) {
            self.phase = Phase::Ending;
            let times = if failures_max == 1 { "once".to_owned() } else { format!("{failures_max} times") };
            return Some(Chore::Fail(format!("{} failed {times}; the last attempt {why}", self.describe(id))));
        }
        if running && self.queue.waiting.insert(id.index) {
            self.queue.retries.push_back(id.index);
        }
        None
    }

    fn describe(&self, task: TaskId) -> String {
        let name = format!("{} task {}", task.stage, task.index);
        match self.maps.get(task.index as usize).filter(|_| task.stage == Stage::Map) {
            Some(MapTask { path, split: Some(split), .. }) if split.end - split.start < split.file_bytes => {
                format!("{name} (bytes {} to {} of {path})", split.start, split.end)
            }
            Some(MapTask { path, .. }) => format!("{name} ({path})"),
            None => name,
        }
    }

    /// Of a task of the running stage.
    pub fn input(&mut self, task: TaskId) -> Input {
        match task.stage {
            Stage::Setup => Input::Nothing,
            Stage::Map => {
                let map = &self.maps[task.index as usize];
                Input::File { path: map.path.clone(), split: map.split }
            }
            Stage::Reduce => {
                let routes = self.routes.as_ref().expect("routed before reducing");
                Input::Shuffle(routes.input(task.index, self.runs.directory()))
            }
        }
    }

    pub fn is_local(&self, task: TaskId, host: &str) -> bool {
        task.stage == Stage::Map && self.maps[task.index as usize].hosts.iter().any(|near| **near == *host)
    }

    pub fn next_number(&mut self, task: TaskId) -> u32 {
        self.task(task).attempts
    }

    /// An attempt with this number exists.
    pub fn note_number(&mut self, task: TaskId, number: u32) {
        let task = self.task(task);
        let more = number.saturating_add(1).saturating_sub(task.attempts);
        task.attempts += more;
        self.attempts += u64::from(more);
    }

    /// The attempt with this number never ran, so the next may have it.
    pub fn return_number(&mut self, task: TaskId, number: u32) {
        let task = self.task(task);
        if task.attempts.checked_sub(1) == Some(number) {
            task.attempts -= 1;
            self.attempts -= 1;
        }
    }

    pub fn note_win(&mut self, id: TaskId, win: &Win) {
        let is_news = !std::mem::replace(&mut self.task(id).won, true);
        match (id.stage, win.shelved) {
            (Stage::Map, None) => self.runs.note_saved(id.index),
            // Otherwise it may have been saved since.
            (Stage::Map, Some(_)) if is_news => self.runs.note_shelved(id.index),
            _ => {}
        }
        if self.is_done(id) {
            self.stop_waiting(id);
        }
        if !is_news {
            return;
        }
        self.task(id).run.clone_from(&win.run);
        self.stages[id.stage as usize].won += 1;
        let Counters { input_bytes, shuffle_bytes, output_bytes, .. } = &mut self.counters;
        *input_bytes = input_bytes.saturating_add(if id.stage == Stage::Map { win.input_bytes } else { 0 });
        let produced = if win.run.is_some() { shuffle_bytes } else { output_bytes };
        *produced = produced.saturating_add(win.output_bytes);
    }

    /// Adds an attempt that has ended to the timeline.
    pub fn record(&mut self, id: AttemptId, report: AttemptReport) {
        if report.outcome == AttemptOutcome::Committed {
            let (total, count) = &mut self.stages[report.stage as usize].commit_times;
            (*total, *count) = (total.saturating_add(Duration::from_millis(report.duration_ms)), *count + 1);
        }
        self.tally(id, &report);
        self.unsaved.push((id, report));
    }

    fn tally(&mut self, id: AttemptId, report: &AttemptReport) {
        if report.outcome == AttemptOutcome::Failed {
            let task = self.task(TaskId { stage: report.stage, index: report.task });
            if task.failures.contains(&id) {
                return;
            }
            task.failures.push(id);
            let stderr = if report.stderr.is_empty() { "" } else { "; its stderr ended:\n" };
            task.last_failure =
                Some((report.worker, format!("{}{stderr}{}", report.reason, last_lines(&report.stderr))));
            self.counters.failed_attempts += 1;
        }
        self.counters.cpu_ms = self.counters.cpu_ms.saturating_add(report.cpu_ms);
        self.counters.local_attempts += u64::from(report.local);
        self.counters.duplicate_attempts += u64::from(report.duplicate);
        self.counters.recomputed_maps += u64::from(report.outcome == AttemptOutcome::Recomputed);
        match (report.outcome, report.cause) {
            (_, Some(Interruption::Worker)) if !self.given_up.insert(id) => {}
            (AttemptOutcome::Interrupted, _) => self.counters.interrupted_attempts += 1,
            (AttemptOutcome::Committed, _) if self.given_up.remove(&id) => self.counters.interrupted_attempts -= 1,
            _ => {}
        }
    }

    pub fn typical_time(&self, stage: Stage) -> Option<Duration> {
        let (total, count) = self.stages[stage as usize].commit_times;
        total.checked_div(count)
    }

    pub fn status(&self) -> JobStatus {
        if let Some(verdict) = self.verdict.borrow().clone() {
            return verdict;
        }
        let stage_status = |stage: Stage| StageStatus {
            stage,
            tasks: self.task_count(stage).into(),
            tasks_done: self.stages[stage as usize].won.min(self.task_count(stage)).into(),
        };
        let stages: Vec<_> = Stage::ALL.into_iter().map(stage_status).filter(|stage| stage.tasks > 0).collect();
        JobStatus {
            name: self.job.spec.name.clone(),
            user: self.job.user.name.clone(),
            state: if self.attempts == 0 { JobState::Queued } else { JobState::Running },
            output: self.job.spec.output.clone(),
            tasks: stages.iter().map(|stage| stage.tasks).sum(),
            tasks_done: stages.iter().map(|stage| stage.tasks_done).sum(),
            attempts: self.attempts,
            attempts_running: self.live_attempts.into(),
            stages,
            counters: self.counters,
            submitted_ms: self.job.submitted_ms,
            ended_ms: None,
            error: None,
        }
    }
}

fn last_lines(text: &str) -> &str {
    let text = text.trim_end();
    text.rmatch_indices('\n').nth(19).map_or(text, |(newline, _)| &text[newline + 1..])
}
