//! Runs that workers hold: having them saved, doing without those of a silent or lost holder, and finding them again.

use pactfs_types::NodeName;
use rustc_hash::FxHashSet;

use super::Board;
use super::attempts::Live;
use crate::Stage;
use crate::job::{JobId, TaskId};
use crate::protocol::{Order, Shelves};
use crate::scheduler::progress::{JobProgress, Phase};
use crate::shuffle::Saving;

impl Board {
    /// A reduce cannot get these runs from their holder, and waits until they are saved.
    pub fn want_saved(&mut self, id: JobId, maps: &[u32]) -> Saving {
        self.set_aside_doubted_runs(|job| job.job.id == id);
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

    pub(super) fn order_saving(&mut self, job: JobId, maps: impl IntoIterator<Item = u32>) {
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

    /// Believes that `holder` has these runs, and returns their jobs.
    pub(super) fn credit(&mut self, holder: NodeName, shelves: Shelves) -> Vec<JobId> {
        let (addr, mut concerned) = (self.worker(holder).addr.clone(), Vec::new());
        for (id, maps) in shelves {
            self.remind(holder, id);
            let Some(job) = self.jobs.get_mut(&id) else { continue };
            let maps = Vec::from_iter(maps.into_iter().filter(|&map| job.note_holder(map, holder, &addr)));
            maps.into_iter().for_each(|index| self.stop_needless(id, TaskId { stage: Stage::Map, index }));
            concerned.push(id);
        }
        concerned
    }

    /// Returns the jobs whose runs it held.
    pub(super) fn strike_off(&mut self, holder: NodeName) -> Vec<JobId> {
        self.jobs.iter_mut().filter_map(|(&id, job)| job.runs.strike_off(holder).map(|_| id)).collect()
    }

    /// A job goes on hoping for a suspect's runs for as long as it has other maps to hand out, or all of its reduces
    /// have their input.
    pub(super) fn do_without_doubted_runs(&mut self) {
        let starving = FxHashSet::from_iter(self.live.values().filter(lacks_input).map(|live| live.attempt.job));
        self.set_aside_doubted_runs(|job| match job.phase {
            Phase::Running(Stage::Map) => !job.has_undoubted_tasks_waiting(),
            Phase::Routing => true,
            Phase::Running(Stage::Reduce) => job.has_waiting_tasks() || starving.contains(&job.job.id),
            Phase::Planning | Phase::Running(Stage::Setup) | Phase::Ending => false,
        });
    }

    /// Has these jobs take the runs of suspects for lost, until their holders speak again.
    fn set_aside_doubted_runs(&mut self, needs_them: impl Fn(&JobProgress) -> bool) {
        let (mut suspects, mut concerned) = (Vec::from_iter(self.fleet.suspects_mut()), Vec::new());
        for (&id, job) in self.jobs.iter_mut().filter(|(_, job)| needs_them(job)) {
            for (holder, set_aside) in &mut suspects {
                if let Some(maps) = job.runs.strike_off(*holder) {
                    set_aside.push((id, maps));
                    concerned.push(id);
                }
            }
        }
        concerned.dedup();
        concerned.into_iter().for_each(|job| self.mind_runs(job));
    }

    pub(super) fn mind_runs(&mut self, id: JobId) {
        if !self.jobs[&id].runs.lost().is_empty() {
            // They may be waiting for a paused holder, in the place of the recomputations.
            let waiting = self.live.values().filter(|live| live.attempt.job == id && lacks_input(live));
            let waiting = Vec::from_iter(waiting.map(|live| live.attempt.id));
            waiting.into_iter().for_each(|reduce| self.stop(reduce));
        }
        self.change_job(id, JobProgress::mind_runs);
    }

    /// Makes sure that a worker that may hold a job's runs hears of its end.
    pub(super) fn remind(&mut self, worker: NodeName, id: JobId) {
        match self.jobs.get(&id).map(|job| job.job.clone()) {
            Some(job) => self.worker(worker).teach(&job),
            None => self.worker(worker).order(Order::Forget(id)),
        }
    }
}

fn lacks_input(live: &&Live) -> bool {
    live.attempt.task.stage == Stage::Reduce && !live.started && !live.doubted
}
