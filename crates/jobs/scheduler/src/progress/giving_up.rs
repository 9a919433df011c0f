//! The failure policy: a task that has used up its attempts fails its job at once, unless the spec says `keep_going`.
//! Then the other tasks of its stage finish first, and the job can be resumed.

use pactfs_job_api::job::{AttemptId, TaskId};
use pactfs_job_api::{AttemptReport, Stage};

use super::{DeferredAction, JobPhase, JobProgress, TaskState};

/// A job's error names so many of its failed tasks, beside the one whose failure it tells in full.
const TASKS_NAMED_MAX: usize = 10;

impl JobProgress {
    /// The task will get no more attempts. `why` reads on from its name.
    pub fn fail_task(&mut self, task: TaskId, why: &str) -> Option<DeferredAction> {
        if !self.job.spec.keep_going {
            self.phase = JobPhase::Ending;
            return Some(DeferredAction::Fail(format!("{} {why}", self.describe(task))));
        }
        if self.is_done(task) {
            return None;
        }
        self.stop_waiting(task);
        // Only the first reason is told, and each may be long.
        self.task(task).history.forget_reasons();
        let is_first = self.given_up.keys().next().is_none_or(|&first| task <= first);
        if is_first && let Some(mut former) = self.given_up.first_entry() {
            *former.get_mut() = String::new();
        }
        self.given_up.insert(task, if is_first { why.to_owned() } else { String::new() });
        self.advance()
    }

    /// Fails a job that kept going, once each task of its stage has won or been given up.
    pub(super) fn fail_if_all_have_ended(&mut self, stage: Stage) -> Option<DeferredAction> {
        let (count, failed) = (self.task_count(stage), self.given_up.len());
        let (&first, why) = self.given_up.first_key_value()?;
        if self.stages[stage as usize].won + (failed as u32) < count {
            return None;
        }
        let others = self.given_up.keys().skip(1).take(TASKS_NAMED_MAX).map(|&task| self.describe(task) + " failed; ");
        let (others, first) = (String::from_iter(others), self.describe(first));
        let why = if why.is_empty() { "failed" } else { why };
        let error = format!("{failed} of {count} {stage} tasks failed: {others}{first} {why}");
        self.phase = JobPhase::Ending;
        Some(DeferredAction::Fail(error))
    }

    /// Gives up on the tasks that an earlier scheduler had given up on.
    pub(super) fn give_up_again(&mut self) -> Option<DeferredAction> {
        let JobPhase::Running(stage) = self.phase else { return None };
        let tasks = (0..).zip(&self.stages[stage as usize].tasks).filter(|(_, task)| !task.history.is_empty());
        let troubled = Vec::from_iter(tasks.map(|(index, _)| TaskId { stage, index }));
        troubled.into_iter().find_map(|task| self.retry(task))
    }

    /// Takes the attempts from before the job was resumed out of `timeline`. They stay in its counters, but are no
    /// longer held against their tasks.
    pub(super) fn forgive_attempts_before_resuming(&mut self, timeline: &mut Vec<(AttemptId, AttemptReport)>) {
        let resumed_after = self.job.resumed_after;
        for (id, report) in timeline.extract_if(.., |(id, _)| Some(*id) <= resumed_after) {
            let task = TaskId { stage: report.stage, index: report.task };
            if self.may_have(task) {
                self.note_number(task, report.attempt);
                self.tally(id, &report);
                let task = self.task(task);
                let TaskState { won, live, doubted, attempts, .. } = std::mem::take(task);
                *task = TaskState { won, live, doubted, attempts, ..TaskState::default() };
            }
        }
    }
}
