//! What a job does about runs that are lost, found or saved. `Whereabouts` knows which those are.

use std::ops::Range;
use std::sync::Arc;

use pactfs_types::NodeName;

use super::{Chore, JobProgress, Phase};
use crate::Stage;
use crate::job::TaskId;
use crate::shuffle::Saving;

/// A job whose reduces have been held up this often by lost runs has all of its runs saved, so that it ends even if
/// workers come and go without end.
const SETBACKS_MAX: u32 = 3;

impl JobProgress {
    /// Sees to runs that may have just been lost or found.
    pub fn mind_runs(&mut self) -> Option<Chore> {
        for index in self.runs.lost().clone() {
            // A map that has won cannot fail its job.
            _ = self.retry(TaskId { stage: Stage::Map, index });
        }
        self.advance()
    }

    /// Returns whether the run had been lost.
    pub fn note_holder(&mut self, index: u32, holder: NodeName, addr: &Arc<str>) -> bool {
        let (map, was_lost) = (TaskId { stage: Stage::Map, index }, self.runs.is_lost(index));
        if !self.may_have(map) {
            return false;
        }
        self.runs.note_holder(index, holder, addr);
        if self.is_done(map) {
            self.stop_waiting(map);
        }
        was_lost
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
}
