//! The table of reservations: at most one for each worker, indexed by claimant and by task. [`super::reserving`] explains
//! them.

use std::time::Duration;

use pactfs_job_api::{Counted, Resources};
use pactfs_types::NodeName;
use rustc_hash::FxHashMap;

use crate::policy::shares::{Cap, Claimant};
use crate::progress::JobProgress;
use crate::progress::queue::Next;

#[derive(Default)]
pub(super) struct WorkerReservations {
    pub by_worker: FxHashMap<NodeName, (Claimant, Option<Next>, Resources, Counted)>,
    pub by_claimant: FxHashMap<Claimant, u32>,
    pub by_task: FxHashMap<(Claimant, Option<Next>), u32>,
    /// The [caps that are held](super::capping), each with the time by which it will have room.
    pub caps_held: Vec<(Claimant, Cap, u64)>,
    /// Those times are dear to work out, so they are kept until the next tick.
    pub cap_openings_ms: FxHashMap<Claimant, u64>,
}

#[derive(Default)]
pub(super) struct Patience {
    /// For how long each has held a cap, in all, and at what total it next gives way.
    pub held: FxHashMap<Claimant, (Duration, Duration)>,
    /// Until the next tick, nobody holds the caps of these.
    pub giving_way: Vec<(Claimant, Cap)>,
}

impl WorkerReservations {
    pub fn on(&self, worker: NodeName) -> Option<Resources> {
        self.by_worker.get(&worker).map(|&(_, _, needs, _)| needs)
    }

    pub fn counted_on(&self, worker: NodeName) -> &Counted {
        self.by_worker.get(&worker).map_or(Counted::NONE, |(.., counted)| counted)
    }

    pub fn count(&self, claimant: impl Into<Claimant>) -> u32 {
        self.by_claimant.get(&claimant.into()).copied().unwrap_or_default()
    }

    /// Whether there is one for each task that `next` stands for.
    pub fn cover(&self, job: &JobProgress, next: Next) -> bool {
        self.by_task.get(&(job.job.id.into(), Some(next))).is_some_and(|&count| count >= job.count_of(next))
    }
}
