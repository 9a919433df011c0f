//! A job's accounting: the numbers of its attempts, its counters, and the status that users see. The counters come from
//! the job's wins and from its *timeline*, which has one line for each attempt, so a new scheduler works them out again.

use std::collections::BTreeSet;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_job_api::job::{AttemptId, SKIPPED, TaskId};
use pactfs_job_api::{
    AttemptOutcome, AttemptReport, Interruption, JobState, JobStatus, Rival, Stage, StageStatus, Wait,
};

use super::doubt::is_in_doubt;
use super::{JobPhase, JobProgress};
use crate::planning::inputs::both;
use crate::policy::stragglers::{StagePace, TaskSize};

const SKIPPED_NAMED_MAX: usize = 10;
const INNER_CONFLICT_REMEDY: &str = ". Tasks that keep conflicting with each other run one or two at a time: give each a file or folder \
                                     of its own to write, and read shared ones through `data`";

impl JobProgress {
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

    /// Adds an attempt that has ended to the timeline. Call `retry` next.
    pub fn record(&mut self, id: AttemptId, report: AttemptReport, now: Instant) {
        let task = TaskId { stage: report.stage, index: report.task };
        self.stop_waiting(task);
        let report = self.name_if_winner(task, id, report);
        if self.tally(id, &report) {
            self.log_feed.add(now, id, &report);
            self.unsaved.push((id, report));
        }
        self.last_ending = now;
        let task = self.task(task);
        // The end of one attempt does not cut short the wait that another has called for.
        task.due = if task.history.is_empty() { now } else { task.due.max(now + task.history.backoff()) };
    }

    pub fn note_start(&mut self, at_ms: u64) {
        self.started_ms = Some(self.started_ms.map_or(at_ms, |first| first.min(at_ms)));
    }

    /// Takes a line that a worker has kept, and that may well be known already.
    pub fn restore(&mut self, id: AttemptId, report: AttemptReport) {
        let task = TaskId { stage: report.stage, index: report.task };
        let is_known = self.counted.contains(&id) || (is_in_doubt(&report) && self.in_doubt.contains_key(&(task, id)));
        if is_known || !self.may_have(task) || Some(id) <= self.job.resumed_after {
            return;
        }
        if self.phase == JobPhase::Planning {
            self.restored.insert(id, report);
            return;
        }
        self.note_number(task, report.attempt);
        self.tally(id, &report);
        self.unsaved.push((id, report));
    }

    /// Returns false if the attempt's end was known already.
    pub(super) fn tally(&mut self, id: AttemptId, report: &AttemptReport) -> bool {
        let task = TaskId { stage: report.stage, index: report.task };
        if matches!(report.outcome, AttemptOutcome::Committed | AttemptOutcome::Recomputed) {
            self.task(task).is_unclaimed = false;
        }
        let replaced = self.in_doubt.remove(&(task, id));
        if replaced.is_none() && self.counted.contains(&id) {
            return false;
        }
        if report.outcome == AttemptOutcome::Committed && self.job.spec.reduce.is_some() {
            self.shown_committed.insert((task, id));
        }
        // A worker that was given up may yet tell how its attempt really ended.
        if is_in_doubt(report) {
            self.in_doubt.insert((task, id), report.clone());
        } else {
            self.counted.insert(id);
        }
        // A duplicate may fail after its task has won, which says nothing of an attempt to make a lost run again.
        if !self.is_done(task) || report.outcome != AttemptOutcome::Failed {
            self.task(task).history.note(id, report);
        }
        if report.cause == Some(Interruption::Conflict) {
            self.tally_conflict(task, report);
        }
        self.note_start(report.started_ms);
        self.peak_memory_bytes = self.peak_memory_bytes.max(report.peak_memory_bytes);
        replaced.iter().for_each(|replaced| self.change_totals(replaced, u64::saturating_sub));
        self.change_totals(report, u64::saturating_add);
        let is_interrupted = |line: &AttemptReport| line.outcome == AttemptOutcome::Interrupted;
        // This is never taken back, so that a worker which was given up by mistake leaves a trace.
        self.counters.interrupted_attempts +=
            u64::from(is_interrupted(report) && !replaced.as_ref().is_some_and(is_interrupted));
        true
    }

    pub(super) fn change_totals(&mut self, report: &AttemptReport, change: fn(u64, u64) -> u64) {
        let (wasted_cpu_ms, moved_bytes) =
            if report.outcome == AttemptOutcome::Committed { (0, report.moved_bytes) } else { (report.cpu_ms, 0) };
        let parts = [
            (&mut self.counters.cpu_ms, report.cpu_ms),
            (&mut self.counters.wasted_cpu_ms, wasted_cpu_ms),
            (&mut self.counters.slot_ms, report.slot_ms()),
            (&mut self.counters.moved_bytes, moved_bytes),
            (&mut self.counters.queued_ms, report.queued_ms),
            (&mut self.counters.failed_attempts, (report.outcome == AttemptOutcome::Failed).into()),
            (&mut self.counters.preempted_attempts, report.preempted.into()),
            (&mut self.counters.local_attempts, report.local.into()),
            (&mut self.counters.duplicate_attempts, report.duplicate.into()),
            (&mut self.counters.recomputed_maps, (report.outcome == AttemptOutcome::Recomputed).into()),
        ];
        for (total, part) in parts.into_iter().chain(self.waste.total_for(report).zip(Some(report.slot_ms()))) {
            *total = change(*total, part);
        }
    }

    fn tally_conflict(&mut self, task: TaskId, report: &AttemptReport) {
        self.conflicts += 1;
        self.task(task).conflicts += 1;
        self.conflicts_of_worst_task = self.task(task).conflicts.max(self.conflicts_of_worst_task);
        let is_inner = report.rival == Some(Rival::OwnJob);
        let remedy = if is_inner { INNER_CONFLICT_REMEDY } else { "" };
        self.last_conflict = Some(format!("{} {}{remedy}", self.describe(task), report.reason));
        self.stages[task.stage as usize].inner_conflicts += u32::from(is_inner);
    }

    pub fn pace(&self, stage: Stage) -> &StagePace {
        &self.stages[stage as usize].pace
    }

    pub fn note_pace(&mut self, stage: Stage, time: Duration, size: TaskSize) {
        self.stages[stage as usize].pace.note_commit(time, size);
    }

    /// How many of a stage's tasks have won, and how many it has.
    pub fn tasks_done_of(&self, stage: Stage) -> (u32, u32) {
        (self.stages[stage as usize].won, self.task_count(stage))
    }

    pub fn status(&self) -> JobStatus {
        if let Some(verdict) = self.verdict.borrow().clone() {
            return verdict;
        }
        let tasks_skipped = self.skipped.len() as u64;
        let skipped_in = |stage| if stage == Stage::Map { tasks_skipped } else { 0 };
        let skipped = self.skipped.iter().take(SKIPPED_NAMED_MAX).map(|&map| self.describe(TaskId::map(map)));
        let incomplete = (tasks_skipped > 0).then(|| {
            format!(
                "{tasks_skipped} of {} maps were skipped; {}/{SKIPPED} lists them",
                self.maps.len(),
                self.job.spec.output
            )
        });
        let stage_status = |stage: Stage| StageStatus {
            stage,
            tasks: self.task_count(stage).into(),
            tasks_done: u64::from(self.stages[stage as usize].won.min(self.task_count(stage)))
                .saturating_sub(skipped_in(stage)),
        };
        let stages: Vec<_> = Stage::ALL.into_iter().map(stage_status).filter(|stage| stage.tasks > 0).collect();
        JobStatus {
            id: self.job.origin.to_string(),
            name: self.job.spec.name.clone(),
            user: self.job.user.name.clone(),
            state: if self.attempts == 0 { JobState::Queued } else { JobState::Running },
            output: self.job.spec.output.clone(),
            tasks: stages.iter().map(|stage| stage.tasks).sum(),
            tasks_done: stages.iter().map(|stage| stage.tasks_done).sum(),
            attempts: self.attempts,
            attempts_running: self.live_attempts.into(),
            conflicts: self.conflicts,
            conflicts_of_worst_task: self.conflicts_of_worst_task,
            last_conflict: self.last_conflict.clone(),
            duplicates: self.counters.duplicate_attempts,
            peak_memory_bytes: self.peak_memory_bytes,
            stages,
            counters: self.counters,
            wasted_slot_ms: self.waste,
            submitted_ms: self.job.submitted_ms,
            started_ms: self.started_ms,
            ended_ms: None,
            error: None,
            queued_for: self.queued_for(),
            waiting_for: None,
            warning: both(incomplete, self.left_out.clone()),
            kept_until_ms: None,
            joined: false,
            tasks_failed: self.given_up.len() as u64,
            tasks_skipped,
            skipped: skipped.map(|task| format!("{task:.300}")).collect(),
            queue: self.job.spec.queue.clone(),
            wait: self.has_waiting_tasks().then_some(self.wait),
            accepted: Vec::from_iter(BTreeSet::from_iter(self.job.accepted.iter().chain(&self.job.accepting).cloned())),
        }
    }

    fn describe_wait(&self) -> Option<String> {
        let (JobPhase::Running(stage), true) = (self.phase, self.has_waiting_tasks()) else { return None };
        let (spec, queue) = (&self.job.spec, self.job.spec.queue());
        let needs = spec.needs(stage).describe_with(spec.counted(stage));
        Some(match self.wait {
            Wait::NoSuchWorker => format!("a worker with {needs}"),
            Wait::QueueFull => {
                format!("room for {needs} within the --cores-max or --cores-each-user of the queue {queue}")
            }
            Wait::Priority => "queues of a higher priority, which go first".to_owned(),
            Wait::Resources => format!("{needs} to come free, since the workers are busy"),
            Wait::Retry if !self.can_afford_conflicts() => {
                "its running tasks to end, since they conflict with each other; `pactfs job status` names the path"
                    .to_owned()
            }
            Wait::Retry => "the time to try again, after a failure or a conflict".to_owned(),
        })
    }

    fn queued_for(&self) -> Option<String> {
        match &Vec::from_iter(self.job.awaited.iter().map(|awaited| &awaited.name[..]))[..] {
            [] if self.lacks_room => Some("other jobs to end, since the scheduler holds too many tasks".to_owned()),
            [] => self.describe_wait(),
            names => Some(format!("{} to publish", names.join(", "))),
        }
    }
}
