//! Naming each task's winner in the timeline, by elimination if its worker cannot say.
//!
//! A "won" record does not name its attempt. So a win that is learnt from the record is *unclaimed* until the winner's worker
//! reports. That may never be: an attempt is *in doubt* if its line was written without knowing whether it had committed.
//!
//! For example, attempt 0 commits and its worker dies. Attempt 1 finds the record, and says so. Attempt 0 is the only one in
//! doubt, so it gets a new line, as committed. If its worker comes back after all, a third line takes the place of both.

use pactfs_host::Instant;
use pactfs_job_api::job::{AttemptId, TaskId, Term};
use pactfs_job_api::win::Win;
use pactfs_job_api::{AttemptOutcome, AttemptReport};

use super::JobProgress;
use super::doubt::{DEDUCED, JOB_ENDED_FIRST, is_in_doubt};

impl JobProgress {
    /// Takes a win that somebody has read in the task's record.
    pub fn note_found_win(&mut self, task: TaskId, win: &Win) {
        let state = self.task(task);
        state.is_unclaimed |= !state.won;
        self.note_win(task, win);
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
        let was_named = || self.in_doubt.get(&(task, id)).is_some_and(|former| former.reason == DEDUCED);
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
