//! One job's state machine: which of its tasks have won, which wait, and what is to be done next.
//!
//! ```text
//! Planning -> Running(Setup) -> Running(Map) -> Sealing -> Running(Reduce) -> Ending
//!                                    ^                           |
//!                                    +------ a run is lost ------+
//! ```
//!
//! A job whose runs are lost goes back to its map stage until they are recomputed. Reduces that have their input carry
//! on.
//!
//! Workers may report on a job before it has been planned, as happens after a takeover. So the tables of tasks grow on
//! demand, and what an earlier scheduler left is merged into them.
//!
//! | module | owns |
//! |---|---|
//! | `queueing`, with `queue` | the tasks that need an attempt, and their order |
//! | `giving_up` | tasks that have failed for good, and a resumed job's fresh start |
//! | `runs` | what a job does about runs that are lost or found |
//! | `tally` | attempts' numbers, the counters, the timeline and the status |
//! | `winners`, with `doubt` | which attempt committed, if its worker cannot say |
//! | `corrections` | the lines of attempts whose wins did not last, or came to count later |
//! | `log_feed` | recent stderr, for those who follow the job |

mod corrections;
pub(crate) mod doubt;
mod giving_up;
mod log_feed;
pub(crate) mod queue;
mod queueing;
mod runs;
mod tally;
mod winners;

use std::collections::BTreeMap;
use std::sync::Arc;

use pactfs_host::Instant;
use pactfs_job_api::job::{AttemptId, Job, TaskId};
use pactfs_job_api::protocol::Input;
use pactfs_job_api::win::{Seal, Win};
use pactfs_job_api::{AttemptOutcome, AttemptReport, JobCounters, JobStatus, Stage, Wait, Waste};
use rustc_hash::FxHashSet;
use tokio::sync::watch;

use self::log_feed::LogFeed;
use self::queue::TaskQueue;
use crate::map_output_tracker::MapOutputTracker;
use crate::planning::budget::TASKS_MAX;
use crate::planning::splits::MapTask;
use crate::policy::crew::Crew;
use crate::policy::exclusions::Exclusions;
use crate::policy::pushing::Pushing;
use crate::policy::retries::RetryHistory;
use crate::policy::route_tree::RouteTree;
use crate::policy::stragglers::{StagePace, TaskSize};

/// Deferred work on a job. It needs I/O, so the board's caller does it outside the board's lock.
pub(crate) enum DeferredAction {
    /// Seal the map stage with these wins, one for each map, unless a map's record says otherwise.
    Seal(Vec<Arc<Win>>),
    Publish,
    /// Fall back, because the run of this map cannot be recomputed.
    FallBack(u32),
    Fail(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum JobPhase {
    Planning,
    Running(Stage),
    Sealing,
    /// No attempt is wanted any more: the job ends, or falls back and begins afresh.
    Ending,
}

pub(crate) struct JobProgress {
    pub job: Arc<Job>,
    pub phase: JobPhase,
    /// Whether part of it ran under an earlier scheduler, or before it fell back.
    pub inherited: bool,
    /// Whether it waits to be planned, for want of room in the budget of tasks.
    pub lacks_room: bool,
    /// Names the files that were left out of its input.
    pub left_out: Option<String>,
    /// Why its tasks wait, if any do.
    pub wait: Wait,
    pub has_read_data: bool,
    /// Whether any task has [left files](Win::left_files).
    pub has_left_files: bool,
    pub log_feed: LogFeed,
    pub live_attempts: u32,
    pub live_duplicates: u32,
    pub live_on_slow_workers: u32,
    pub doubted_attempts: u32,
    pub counters: JobCounters,
    pub runs: MapOutputTracker,
    /// Whether a reduce waits to commit until all runs are saved.
    pub reduces_need_runs_saved: bool,
    pub crew: Crew,
    pub route_tree: RouteTree,
    pub pushing: Pushing,
    pub exclusions: Exclusions,
    /// When it last heard of a commit.
    pub last_commit: Option<Instant>,
    /// When one of its attempts last ended, or else when it was admitted.
    pub last_ending: Instant,
    /// The end of the timeline, which the filesystem does not hold yet.
    pub unsaved: Vec<(AttemptId, AttemptReport)>,
    /// The final status, once that is durable.
    pub verdict: watch::Sender<Option<JobStatus>>,
    /// Lines that workers handed in while it was being planned.
    restored: BTreeMap<AttemptId, AttemptReport>,
    /// The attempts whose ends are counted. A worker and the saved timeline may both tell of one.
    counted: FxHashSet<AttemptId>,
    /// The lines of attempts that may have committed, whatever those say. A later line replaces such a one.
    in_doubt: BTreeMap<(TaskId, AttemptId), AttemptReport>,
    /// In a job with reduces: the attempts that have a line as committed.
    shown_committed: FxHashSet<(TaskId, AttemptId)>,
    /// The attempt that each reduce's record names.
    reduce_winners: BTreeMap<u32, AttemptId>,
    started_ms: Option<u64>,
    waste: Waste,
    attempts: u64,
    conflicts: u64,
    conflicts_of_worst_task: u32,
    last_conflict: Option<String>,
    peak_memory_bytes: u64,
    /// How often lost runs have sent the job back to its map stage.
    run_losses: u32,
    stages: [StageTasks; 3],
    pub maps: Arc<Vec<MapTask>>,
    /// The maps that it does without. Each has an empty win.
    pub skipped: Vec<u32>,
    /// For each reduce, the addresses of the workers that relay its input, or that it was pushed to.
    reduce_places: Vec<Arc<[Arc<str>]>>,
    reducing_since: Option<Instant>,
    next_saving_sweep: Instant,
    queue: TaskQueue,
    /// With `keep_going`: the running stage's tasks that have failed for good, and why.
    given_up: BTreeMap<TaskId, String>,
}

#[derive(Default)]
struct StageTasks {
    tasks: Vec<TaskState>,
    won: u32,
    /// The attempts that have lost a conflict to another of the job's.
    inner_conflicts: u32,
    pace: StagePace,
}

#[derive(Default)]
pub(crate) struct TaskState {
    won: bool,
    /// It has won, and the timeline does not say by which attempt.
    is_unclaimed: bool,
    pub live: Vec<AttemptId>,
    /// Its attempts on suspect workers, which are not in `live`.
    pub doubted: Vec<AttemptId>,
    pub history: RetryHistory,
    /// When its next attempt may start.
    pub due: Instant,
    conflicts: u32,
    attempts: u32,
}

impl JobProgress {
    pub fn new(job: Arc<Job>, inherited: bool, now: Instant) -> Self {
        Self {
            job,
            phase: JobPhase::Planning,
            inherited,
            lacks_room: false,
            left_out: None,
            wait: Wait::Resources,
            has_read_data: false,
            has_left_files: false,
            log_feed: LogFeed::default(),
            live_attempts: 0,
            live_duplicates: 0,
            live_on_slow_workers: 0,
            doubted_attempts: 0,
            counters: JobCounters::default(),
            runs: MapOutputTracker::default(),
            reduces_need_runs_saved: false,
            crew: Crew::default(),
            route_tree: RouteTree::default(),
            pushing: Pushing::default(),
            exclusions: Exclusions::default(),
            last_commit: None,
            last_ending: now,
            unsaved: Vec::new(),
            verdict: watch::Sender::new(None),
            restored: BTreeMap::new(),
            counted: FxHashSet::default(),
            in_doubt: BTreeMap::new(),
            shown_committed: FxHashSet::default(),
            reduce_winners: BTreeMap::new(),
            started_ms: None,
            waste: Waste::default(),
            attempts: 0,
            conflicts: 0,
            conflicts_of_worst_task: 0,
            last_conflict: None,
            peak_memory_bytes: 0,
            run_losses: 0,
            stages: Default::default(),
            maps: Arc::default(),
            skipped: Vec::new(),
            reduce_places: Vec::new(),
            reducing_since: None,
            next_saving_sweep: now,
            queue: TaskQueue::default(),
            given_up: BTreeMap::new(),
        }
    }

    /// No attempt is wanted any more.
    pub fn halt(&mut self) {
        self.phase = JobPhase::Ending;
        self.unsaved.extend(std::mem::take(&mut self.restored));
    }

    /// Whether this may be a task of the job. Before planning, nobody knows.
    pub fn may_have(&self, task: TaskId) -> bool {
        task.index < if self.phase == JobPhase::Planning { TASKS_MAX } else { self.task_count(task.stage) }
    }

    pub fn task(&mut self, task: TaskId) -> &mut TaskState {
        let tasks = &mut self.stages[task.stage as usize].tasks;
        if tasks.len() <= task.index as usize {
            tasks.resize_with(task.index as usize + 1, TaskState::default);
        }
        &mut tasks[task.index as usize]
    }

    pub fn known_task(&self, task: TaskId) -> Option<&TaskState> {
        self.stages[task.stage as usize].tasks.get(task.index as usize)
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
        seal: Option<Seal>,
        mut timeline: Vec<(AttemptId, AttemptReport)>,
    ) -> Option<DeferredAction> {
        if self.phase != JobPhase::Planning {
            return None;
        }
        (self.maps, self.phase) = (Arc::new(maps), JobPhase::Running(Stage::Setup));
        for stage in Stage::ALL {
            let count = self.task_count(stage) as usize;
            let stage = &mut self.stages[stage as usize];
            stage.tasks.resize_with(count, TaskState::default);
            stage.won = stage.tasks.iter().filter(|task| task.won).count() as u32;
        }
        self.runs.keep_only(self.task_count(Stage::Map));
        let mut winners = Vec::new();
        for (task, win) in wins {
            if self.may_have(task) {
                self.note_number(task, 0);
                self.note_found_win(task, &win);
                winners.push((task, win));
            }
        }
        seal.into_iter().for_each(|seal| self.take_seal(seal));
        let saved = FxHashSet::from_iter(timeline.iter().map(|(id, report)| (*id, report.outcome)));
        for (id, report) in std::mem::take(&mut self.restored) {
            if !saved.contains(&(id, report.outcome)) && !self.counted.contains(&id) {
                timeline.push((id, report.clone()));
                self.unsaved.push((id, report));
            }
        }
        self.forgive_attempts_before_resuming(&mut timeline);
        // Pages are in no order. A commit comes last, and so clears its task's retry history even if it has been revoked.
        timeline.sort_by_key(|(id, report)| {
            (report.outcome == AttemptOutcome::Committed, *id, !doubt::is_in_doubt(report))
        });
        for (id, report) in timeline {
            let task = TaskId { stage: report.stage, index: report.task };
            if self.may_have(task) {
                self.note_number(task, report.attempt);
                self.tally(id, &report);
            }
        }
        winners.iter().for_each(|(task, win)| self.note_winner(doubt::line_of(*task, win)));
        self.note_sealed_winners();
        self.open(Stage::Setup).or_else(|| self.give_up_again())
    }

    fn open(&mut self, stage: Stage) -> Option<DeferredAction> {
        self.phase = JobPhase::Running(stage);
        if stage == Stage::Reduce {
            self.reduce_places = self.runs.places_of_reduces(self.pushing.plan.as_deref());
        }
        self.fill_queue(stage);
        self.advance()
    }

    /// Moves on if the running stage is complete.
    pub fn advance(&mut self) -> Option<DeferredAction> {
        let JobPhase::Running(stage) = self.phase else { return None };
        let all_won = |stage: Stage| self.stages[stage as usize].won >= self.task_count(stage);
        let needs_runs = !all_won(Stage::Reduce);
        let lacks_runs = needs_runs && !self.runs.lost().is_empty();
        match stage {
            Stage::Reduce if lacks_runs => {
                self.run_losses += 1;
                self.open(Stage::Map)
            }
            _ if !all_won(stage) => self.fail_if_all_have_ended(stage),
            Stage::Setup => self.open(Stage::Map),
            Stage::Map if lacks_runs => None,
            Stage::Map if needs_runs && self.runs.is_sealed() => self.open(Stage::Reduce),
            Stage::Map if needs_runs => {
                self.phase = JobPhase::Sealing;
                let win_of = |map| self.runs.win(map).expect("it has won, and its run is not lost").clone();
                Some(DeferredAction::Seal((0..self.task_count(Stage::Map)).map(win_of).collect()))
            }
            Stage::Map | Stage::Reduce => {
                self.phase = JobPhase::Ending;
                Some(DeferredAction::Publish)
            }
        }
    }

    pub fn note_win(&mut self, id: TaskId, win: &Win) {
        if id.stage == Stage::Map && self.job.spec.reduce.is_some() {
            self.runs.note_win(id.index, win);
        }
        self.count_win(id, win);
        if self.is_done(id) {
            self.stop_waiting(id);
        }
    }

    fn count_win(&mut self, id: TaskId, win: &Win) {
        // Another attempt may have read what the first did not.
        self.has_read_data |= win.has_rows();
        if let Some(winner) = win.winner.as_ref().filter(|_| id.stage == Stage::Reduce) {
            self.reduce_winners.insert(id.index, winner.id);
        }
        if std::mem::replace(&mut self.task(id).won, true) {
            return;
        }
        self.stages[id.stage as usize].won += 1;
        self.given_up.remove(&id);
        self.has_left_files |= win.left_files;
        let JobCounters { input_bytes, shuffle_bytes, output_bytes, .. } = &mut self.counters;
        *input_bytes = input_bytes.saturating_add(if id.stage == Stage::Map { win.input_bytes } else { 0 });
        let produced = if win.run.is_some() { shuffle_bytes } else { output_bytes };
        *produced = produced.saturating_add(win.output_bytes);
    }

    /// The input of a task of the running stage.
    pub fn input(&self, task: TaskId) -> Input {
        match task.stage {
            Stage::Setup => Input::Nothing,
            Stage::Map => self.maps[task.index as usize].input(),
            Stage::Reduce => Input::Shuffle,
        }
    }

    pub fn is_local(&self, task: TaskId, place: &str) -> bool {
        self.places(task).iter().any(|near| **near == *place)
    }

    /// The [places](crate::fleet::EnrolledWorker::place) that hold or relay its input.
    pub fn places(&self, task: TaskId) -> &[Arc<str>] {
        match task.stage {
            Stage::Reduce => self.reduce_places.get(task.index as usize).map_or(&[], |places| places),
            Stage::Setup | Stage::Map => self.map(task).map_or(&[], |map| &map.hosts),
        }
    }

    pub fn size(&self, task: TaskId, moved_bytes: u64, cpu_ms: u64) -> TaskSize {
        TaskSize { planned_bytes: self.map(task).map_or(0, |map| map.bytes), moved_bytes, cpu_ms }
    }

    fn map(&self, task: TaskId) -> Option<&MapTask> {
        self.maps.get(task.index as usize).filter(|_| task.stage == Stage::Map)
    }
}
