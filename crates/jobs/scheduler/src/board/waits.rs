//! Why work waits.

use pactfs_job_api::Wait;
use rustc_hash::FxHashMap;

use super::Board;
use crate::policy::shares::Claimant;

impl Board {
    /// Why its next task has not started, if it has one.
    pub fn why_waits(&self, claimant: Claimant) -> Wait {
        let is_outranked = || Some(self.shares.priority(claimant)) < self.top_priority;
        self.hindrance(claimant).unwrap_or_else(|| if is_outranked() { Wait::Priority } else { Wait::Resources })
    }

    /// What would keep it waiting even if all workers were idle.
    pub(super) fn hindrance(&self, claimant: Claimant) -> Option<Wait> {
        let (needs, counted) = self.next_needs(claimant)?;
        let fits = |name| self.fleet.workers.get(name).is_some_and(|worker| worker.fits(needs, counted));
        let has_worker = match self.shares.workers_for(claimant) {
            Some(only) => only.iter().any(fits),
            None => self.worker_of_each_size.iter().any(fits),
        };
        if !has_worker {
            Some(Wait::NoSuchWorker)
        } else if self.shares.cap_in_use(claimant, needs).is_some() {
            Some(Wait::QueueFull)
        } else {
            (self.waiting_count(claimant) > 0 && self.is_put_off(claimant)).then_some(Wait::Retry)
        }
    }

    /// Call it while there are no reservations, since those hide what their owners want.
    pub(super) fn review_waits(&mut self) {
        let in_service = self.fleet.workers.values().filter(|worker| !worker.is_drained);
        let sizes = FxHashMap::from_iter(in_service.map(|it| ((it.capacity, &it.counted), it.name())));
        self.worker_of_each_size = sizes.into_values().collect();
        let first = self.shares.claims().find(|claim| self.hindrance(claim.claimant).is_none());
        self.top_priority = first.map(|claim| claim.priority);
    }

    pub(super) fn explain_waits(&mut self) {
        let waits = Vec::from_iter(self.jobs.keys().map(|&id| self.why_waits(id.into())));
        self.jobs.values_mut().zip(waits).for_each(|(job, wait)| job.wait = wait);
    }
}
