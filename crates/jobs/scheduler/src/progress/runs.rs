//! Lineage-based recovery for one job: a lost run is recomputed, and if that gives other bytes the job falls back. This
//! also decides when so much rests on the runs that all of them are to be saved. The [map output
//! tracker](crate::map_output_tracker) knows which runs are lost.

use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_job_api::job::TaskId;
use pactfs_job_api::protocol::RunPolicy;
use pactfs_job_api::runs::{RunId, Saving, Shuffle, is_worth_saving};
use pactfs_job_api::win::{Seal, Win};
use pactfs_job_api::{AttemptOutcome, Stage};
use pactfs_types::NodeName;

use super::doubt::line_of;
use super::{DeferredAction, JobPhase, JobProgress};
use crate::map_output_tracker::SavingNeed;

/// A job whose reduces have been held up this often by lost runs has all of its runs saved, so that it ends even if
/// workers come and go without end.
const RUN_LOSSES_MAX: u32 = 3;
/// Finding the unsaved runs takes time in proportion to their number.
const SAVING_SWEEP_GAP: Duration = Duration::from_secs(1);

impl JobProgress {
    /// Sees to runs that may have just been lost or found.
    pub fn review_runs(&mut self) -> Option<DeferredAction> {
        let lost = self.runs.lost().clone();
        lost.into_iter().find_map(|map| self.retry(TaskId::map(map))).or_else(|| self.advance())
    }

    /// Takes a win from the worker that made it, which answers for its run if it has one.
    pub fn note_held_win(&mut self, task: TaskId, win: &Win, holder: NodeName, addr: &Arc<str>) {
        if let Some(run) = win.run.as_ref().filter(|_| task.stage == Stage::Map) {
            self.runs.note_copy(task.index, win, holder, addr);
            self.crew.note_run(holder, win.output_bytes);
            self.note_number(task, run.recipe.attempt);
        }
        self.note_win(task, win);
    }

    /// What the timeline says of an attempt that has succeeded. Several attempts at a map that changes nothing may.
    pub fn outcome_of(&self, task: TaskId, number: u32, win: &Win) -> AttemptOutcome {
        let counted = self.runs.win(task.index).and_then(|counted| counted.run.as_ref());
        match counted.filter(|_| !win.is_recorded()) {
            _ if task.stage == Stage::Map && self.runs.is_lost(task.index) => AttemptOutcome::Recomputed,
            Some(counted) if counted.recipe.attempt != number => AttemptOutcome::Superseded,
            _ => AttemptOutcome::Committed,
        }
    }

    pub fn run_policy(&self, TaskId { stage, index: map }: TaskId) -> RunPolicy {
        if stage != Stage::Map {
            return RunPolicy::default();
        }
        let save = self.job.shuffle == Shuffle::Filesystem || self.runs.was_recomputed(map);
        RunPolicy { maps: self.task_count(Stage::Map), save, recompute: self.runs.recipe(map) }
    }

    /// Takes the seal that is in the filesystem, whichever scheduler wrote it.
    pub fn install_seal(&mut self, seal: Seal) -> Option<DeferredAction> {
        self.take_seal(seal);
        self.note_sealed_winners();
        (self.phase == JobPhase::Sealing).then(|| self.open(Stage::Map)).flatten()
    }

    pub(super) fn note_sealed_winners(&mut self) {
        let maps = if self.runs.is_sealed() { self.task_count(Stage::Map) } else { 0 };
        for map in 0..maps {
            self.note_winner(self.runs.win(map).and_then(|win| line_of(TaskId::map(map), win)));
        }
    }

    pub(super) fn take_seal(&mut self, seal: Seal) {
        for (map, win) in (0..).zip(&seal.wins) {
            self.note_number(TaskId::map(map), win.run.as_ref().map_or(0, |run| run.recipe.attempt));
            self.count_win(TaskId::map(map), win);
        }
        self.runs.seal(seal);
    }

    pub fn note_saved(&mut self, holder: NodeName, runs: &[RunId]) {
        // It may have been given up for lost while it was saving.
        let mut found = Vec::from_iter(runs.iter().map(|run| run.map).filter(|&map| self.runs.is_lost(map)));
        self.runs.note_saved(holder, runs);
        found.retain(|&map| !self.runs.is_lost(map));
        found.into_iter().for_each(|map| self.stop_waiting(TaskId::map(map)));
    }

    /// A map whose run was lost has run again. If a recomputation leaves the run lost, it has printed something else.
    pub fn note_made_again(&mut self, map: u32, is_recomputation: bool) -> Option<DeferredAction> {
        self.runs.note_recomputed(map);
        (is_recomputation && self.runs.is_lost(map)).then(|| self.fall_back(map)).flatten()
    }

    pub fn note_failed_recomputation(&mut self, map: u32) -> Option<DeferredAction> {
        self.runs.note_failure(map).then(|| self.fall_back(map)).flatten()
    }

    fn fall_back(&mut self, map: u32) -> Option<DeferredAction> {
        matches!(self.phase, JobPhase::Running(_)).then(|| {
            self.phase = JobPhase::Ending;
            DeferredAction::FallBack(map)
        })
    }

    /// Why holders are now to be told to save all that they have, if too much rests on it.
    pub fn need_to_save_all(&mut self, now: Instant) -> Option<SavingNeed> {
        if self.runs.saving(None) != Saving::UnderWay || !matches!(self.phase, JobPhase::Running(_)) {
            return None;
        }
        let bytes_per_holder = self.counters.shuffle_bytes / self.runs.holders().len().max(1) as u64;
        let is_required = self.reduces_need_runs_saved
            || self.job.shuffle == Shuffle::Filesystem
            || self.run_losses >= RUN_LOSSES_MAX;
        let is_at_risk =
            is_required || is_worth_saving(now - *self.reducing_since.get_or_insert(now), bytes_per_holder);
        let need = if is_required { SavingNeed::Required } else { SavingNeed::Precaution };
        (is_at_risk && self.begin_saving_sweep(now)).then_some(need)
    }

    /// The maps whose runs are now to be saved in the background, since they would be dear to make again.
    pub fn dear_runs_due(&mut self, now: Instant) -> Option<Vec<u32>> {
        let is_due = matches!(self.phase, JobPhase::Running(_)) && !self.runs.dear().is_empty();
        (is_due && self.begin_saving_sweep(now)).then(|| self.runs.dear().iter().copied().collect())
    }

    fn begin_saving_sweep(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_saving_sweep;
        if is_due {
            self.next_saving_sweep = now + SAVING_SWEEP_GAP;
        }
        is_due
    }
}
