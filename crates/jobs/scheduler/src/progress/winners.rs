//! Naming each task's winner in the timeline, even if its worker cannot say.
//!
//! A win that is learnt from its record is *unclaimed* until the winner's worker reports. That may never be, so the record names
//! its attempt, which gets a line meanwhile.
//!
//! A record from before format 5 names none, and its winner is found by elimination. An attempt is *in doubt* if its line was written
//! without its worker's word on whether it had committed.
//!
//! For example, attempt 0 commits and its worker dies. Attempt 1 finds the record, and says so. Attempt 0 is the only one in
//! doubt, so it gets a new line, as committed. If its worker comes back after all, a third line takes the place of both.

use pactfs_host::Instant;
use pactfs_job_api::job::{AttemptId, TaskId, Term};
use pactfs_job_api::win::Win;
use pactfs_job_api::{AttemptOutcome, AttemptReport, Stage};
use rustc_hash::FxHashSet;

use super::doubt::{DEDUCED, JOB_ENDED_FIRST, is_in_doubt};
use super::{JobPhase, JobProgress};

impl JobProgress {
    /// Takes a win that somebody has read in the task's record.
    pub fn note_found_win(&mut self, task: TaskId, win: &Win) {
        let state = self.task(task);
        state.is_unclaimed |= !state.won;
        self.note_win(task, win);
    }

    /// Adds what [`line_of`](super::doubt::line_of) gave, unless the timeline has as much.
    pub fn note_winner(&mut self, line: Option<(AttemptId, AttemptReport)>) {
        // Planning reads every record, and the saved timeline.
        let Some((id, line)) = line.filter(|_| self.phase != JobPhase::Planning) else { return };
        let task = TaskId { stage: line.stage, index: line.task };
        if self.in_doubt.get(&(task, id)).is_some_and(|known| known.outcome == AttemptOutcome::Committed) {
            return;
        }
        let is_unclaimed = self.is_unclaimed(task);
        self.note_number(task, line.attempt);
        if self.tally(id, &line) {
            self.unsaved.push((id, line));
            self.task(task).is_unclaimed = is_unclaimed;
        }
    }

    /// The tasks whose records the timeline has taken in, unless no other can have one.
    pub fn tasks_accounted_for(&self) -> Option<FxHashSet<TaskId>> {
        let tasks = Stage::ALL
            .into_iter()
            .flat_map(|stage| (0..self.task_count(stage)).map(move |index| TaskId { stage, index }));
        let won = tasks.filter(|&task| self.known_task(task).is_some_and(|it| it.won && !it.is_unclaimed));
        (self.inherited || !self.in_doubt.is_empty()).then(|| won.collect())
    }

    pub fn is_unclaimed(&self, task: TaskId) -> bool {
        self.known_task(task).is_some_and(|task| task.is_unclaimed)
    }

    /// Why an attempt at the task is closed, if its job ends now.
    pub fn reason_for_halt(&self, task: TaskId) -> &'static str {
        if self.known_task(task).is_some_and(|it| it.won && !it.is_unclaimed) {
            "its job ended"
        } else {
            JOB_ENDED_FIRST
        }
    }

    /// Corrects a new line that is in doubt, if its attempt must have won.
    pub(super) fn name_if_winner(&self, task: TaskId, id: AttemptId, line: AttemptReport) -> AttemptReport {
        let was_named = || self.in_doubt.get(&(task, id)).is_some_and(|former| former.reason.starts_with(DEDUCED));
        if is_in_doubt(&line) && (was_named() || self.must_have_won(task, id)) {
            AttemptReport { outcome: AttemptOutcome::Committed, cause: None, reason: DEDUCED.to_owned(), ..line }
        } else {
            line
        }
    }

    /// Call it when an attempt has been ruled out.
    pub fn deduce_winner(&mut self, task: TaskId, now: Instant) {
        let winner = self.lines_in_doubt(task).find(|&(id, _)| self.must_have_won(task, id));
        if let Some((id, report)) = winner {
            self.record(id, report.clone(), now);
        }
    }

    fn must_have_won(&self, task: TaskId, id: AttemptId) -> bool {
        let knows_every_attempt = !self.inherited && self.job.resumed_after.is_none();
        knows_every_attempt
            && self.known_task(task).is_some_and(|it| it.is_unclaimed && it.live.is_empty() && it.doubted.is_empty())
            && self.lines_in_doubt(task).all(|(other, _)| other == id)
    }

    fn lines_in_doubt(&self, task: TaskId) -> impl Iterator<Item = (AttemptId, &AttemptReport)> {
        let lines = self.in_doubt.range((task, AttemptId(Term(0), 0))..);
        lines.map_while(move |(&(of, id), line)| (of == task).then_some((id, line)))
    }
}
