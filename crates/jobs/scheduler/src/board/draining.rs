//! Graceful shutdown of a worker: it gets no new attempts, and is told that it may stop once nothing would be lost.
//!
//! That is when its attempts have ended and the runs that it holds are saved. Those of a sealed job are saved on the
//! scheduler's order, and the worker commits the others by itself. Reduces that still call it afterwards take the detour
//! through the filesystem, as they do for any holder that has gone.
//!
//! The worker keeps asking, so a new scheduler needs no record of this.

use pactfs_types::NodeName;

use super::Board;
use crate::progress::JobPhase;

impl Board {
    /// Returns what the worker must still wait for, if anything.
    pub fn drain(&mut self, name: NodeName) -> Option<String> {
        let worker = self.worker(name);
        worker.is_draining = true;
        let mut awaited = (!worker.attempts.is_empty()).then(|| "its attempts to end".to_owned());
        let jobs = self.jobs.iter().filter(|(_, job)| job.phase != JobPhase::Ending);
        for (id, maps) in Vec::from_iter(jobs.map(|(&id, job)| (id, job.runs.unsaved_of(name)))) {
            let job = &self.jobs[&id];
            if !maps.is_empty() {
                awaited.get_or_insert_with(|| format!("its output for job {:?} to be saved", job.job.spec.name));
                self.order_saving(id, Some(&maps));
            }
        }
        awaited
    }
}
