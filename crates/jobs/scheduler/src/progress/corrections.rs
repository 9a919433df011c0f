//! Reconciling the timeline with the wins that a job publishes.
//!
//! A win in a job with reduces need not last: a run is lost or outranked by a saved one, or the job falls back. Which attempts
//! count is certain only once every reduce has won. Each line that says otherwise then gets another, which
//! [replaces](AttemptReport::replaces) it. A scheduler that takes over comes to the same point, and does the same.
//!
//! A job that fails or is cancelled is reconciled too, with the wins that stood when it was halted.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_job_api::job::{AttemptId, TaskId};
use pactfs_job_api::{AttemptOutcome, AttemptReport, Stage};

use super::JobProgress;

impl JobProgress {
    /// The tasks for which the timeline does not show the winner, and it alone, as committed.
    pub fn misreported_tasks(&self) -> BTreeSet<TaskId> {
        let latest = self.latest_shown();
        let maps = (0..self.task_count(Stage::Map)).map(TaskId::map);
        let unshown = maps.filter(|&map| self.winner(map).is_some_and(|id| !self.shown_committed.contains(&(map, id))));
        let discarded =
            self.shown_committed.iter().filter(|&&(task, id)| self.winner(task).unwrap_or(latest[&task]) != id);
        unshown.chain(discarded.map(|&(task, _)| task)).collect()
    }

    /// For each task, the last attempt that is shown as committed. It counts where the job has ended with no winner.
    fn latest_shown(&self) -> BTreeMap<TaskId, AttemptId> {
        BTreeSet::from_iter(self.shown_committed.iter().copied()).into_iter().collect()
    }

    /// Nothing for a task whose win could never be taken back, or is from before format 5.
    fn winner(&self, task: TaskId) -> Option<AttemptId> {
        match task.stage {
            Stage::Map if self.runs.is_sealed() => Some(self.runs.win(task.index)?.winner.as_ref()?.id),
            Stage::Reduce => self.reduce_winners.get(&task.index).copied(),
            Stage::Setup | Stage::Map => None,
        }
    }

    /// Call it once every task has won, or the job has been halted. `lines` are all those of the [`Self::misreported_tasks`], in any order.
    pub fn correct_lines(&mut self, lines: Vec<(AttemptId, AttemptReport)>) {
        let mut shown = BTreeMap::new();
        for (id, line) in lines {
            if shown.get(&id).is_none_or(|known| line.replaces(known)) {
                shown.insert(id, line);
            }
        }
        // Those maps did run again, whichever attempt counts.
        let (recomputed_maps, latest) = (self.counters.recomputed_maps, self.latest_shown());
        for (id, line) in shown {
            let task = TaskId { stage: line.stage, index: line.task };
            let Some(winner) = self.winner(task).or(latest.get(&task).copied()) else { continue };
            let (outcome, reason, win) = match (id == winner, line.outcome == AttemptOutcome::Committed) {
                (true, false) if task.stage == Stage::Map => (AttemptOutcome::Committed, "", self.runs.win(task.index)),
                (false, true) => (AttemptOutcome::Superseded, AttemptReport::DISCARDED, None),
                _ => continue,
            };
            let (input_bytes, output_bytes) = win.map_or((0, 0), |win| (win.input_bytes, win.output_bytes));
            self.change_totals(&line, u64::saturating_sub);
            let reason = reason.to_owned();
            let line = AttemptReport { outcome, reason, input_bytes, output_bytes, cause: None, rival: None, ..line };
            self.change_totals(&line, u64::saturating_add);
            self.in_doubt.remove(&(task, id));
            self.counted.insert(id);
            self.unsaved.push((id, line));
        }
        self.counters.recomputed_maps = recomputed_maps;
    }
}
