//! Oversubscription for tasks that wait: a short task that does little but call the filesystem lends its slot to another.
//!
//! It is judged by its stage's finished tasks, and not while it runs. A loan that began during a real wait could not be
//! called in when the wait ended, and two tasks of an hour would then share one core.

use std::time::Duration;

use pactfs_types::NodeName;

use super::Board;
use crate::job::JobId;
use crate::{Resources, Stage};

/// Longer tasks may grow large, and for those that set no `memory` the slots are the only bound on it.
const LENDER_TIME_MAX: Duration = Duration::from_secs(2);

impl Board {
    /// Each slot is lent once at most, so a worker runs no more than twice its slots.
    pub(super) fn may_lend_slot(&self, id: JobId, stage: Stage, allowance: Resources, name: NodeName) -> bool {
        let (pace, worker) = (self.jobs[&id].pace(stage), &self.fleet.workers[&name]);
        let is_light = allowance.cores == 1 && pace.mean_time().is_some_and(|time| time < LENDER_TIME_MAX);
        let has_slot_to_lend = worker.lent_slots < worker.capacity.cores && worker.health.sickness.is_none();
        is_light && pace.tasks_mostly_wait() && has_slot_to_lend
    }
}
