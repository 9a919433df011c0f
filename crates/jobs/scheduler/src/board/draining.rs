//! Graceful shutdown of a worker: it gets no new attempts, and is told that it may stop once nothing would be lost.
//!
//! That is when its attempts and scripts have ended and the runs that it holds are saved. Those of a sealed job are saved on the
//! scheduler's order, and the worker commits the others by itself. Reduces that still call it afterwards take the detour
//! through the filesystem, as they do for any holder that has gone.
//!
//! The worker keeps asking, so a new scheduler needs no record of this. An administrator's drain is another matter: the worker
//! does not hear of it, and the ledger keeps it.

use pactfs_types::{Error, NodeName, Result};

use super::Board;
use crate::map_output_tracker::SavingNeed;
use crate::progress::{JobPhase, JobProgress};

impl Board {
    pub fn set_drained(&mut self, name: NodeName, is_drained: bool) {
        _ = if is_drained { self.fleet.drained.insert(name) } else { self.fleet.drained.remove(&name) };
        if self.fleet.workers.contains_key(&name) {
            self.worker(name).is_drained = is_drained;
        }
    }

    /// Returns what an administrator's drain still waits for, if anything.
    pub fn drain_progress(&mut self, name: NodeName) -> Result<Option<String>> {
        if !self.fleet.drained.contains(&name) {
            return Err(Error::invalid(format!("{name} has been taken back into service")));
        }
        Ok(match self.fleet.workers.get(&name) {
            // Reduces may be reading a sealed job's runs. Any other's can be made again before its reduces begin.
            Some(_) => self.wind_down(name, |job| job.runs.is_sealed()),
            None => self.may_yet_enrol(name).then(|| "it to enrol with this scheduler".to_owned()),
        })
    }

    /// A worker that a new scheduler has not heard from gets as long as a silent one does.
    fn may_yet_enrol(&self, name: NodeName) -> bool {
        !self.fleet.capacities.contains_key(&name) && self.fleet.is_young()
    }

    /// Returns what the worker must still wait for, if anything.
    pub fn drain(&mut self, name: NodeName) -> Option<String> {
        self.worker(name).is_stopping = true;
        self.wind_down(name, |_| true)
    }

    /// Has the worker save the runs of the jobs that `matter`, and returns what would be lost with it now.
    fn wind_down(&mut self, name: NodeName, matter: fn(&JobProgress) -> bool) -> Option<String> {
        let mut awaited = (!self.worker(name).attempts.is_empty()).then(|| "its attempts to end".to_owned());
        if !self.scripts.placed_on(name).is_empty() || !self.worker(name).unreconciled_scripts.is_empty() {
            awaited.get_or_insert_with(|| "its scripts to end".to_owned());
        }
        let jobs = self.jobs.iter().filter(|(_, job)| job.phase != JobPhase::Ending && matter(job));
        for (id, maps) in Vec::from_iter(jobs.map(|(&id, job)| (id, job.runs.unsaved_of(name)))) {
            let job = &self.jobs[&id];
            if !maps.is_empty() {
                awaited.get_or_insert_with(|| format!("its output for job {:?} to be saved", job.job.spec.name));
                self.order_saving(id, Some(&maps), SavingNeed::Required);
            }
        }
        awaited
    }
}
