//! The table of reservations: at most one for each worker, indexed by job and by task. [`super::reserving`] explains
//! them.

use pactfs_job_api::job::JobId;
use pactfs_job_api::{Counted, Resources};
use pactfs_types::NodeName;
use rustc_hash::FxHashMap;

use crate::progress::JobProgress;
use crate::progress::queue::Next;

#[derive(Default)]
pub(super) struct WorkerReservations {
    pub by_worker: FxHashMap<NodeName, (JobId, Next, Resources, Counted)>,
    pub by_job: FxHashMap<JobId, u32>,
    pub by_task: FxHashMap<(JobId, Next), u32>,
}

impl WorkerReservations {
    pub fn on(&self, worker: NodeName) -> Option<Resources> {
        self.by_worker.get(&worker).map(|&(_, _, needs, _)| needs)
    }

    pub fn counted_on(&self, worker: NodeName) -> &Counted {
        self.by_worker.get(&worker).map_or(Counted::NONE, |(.., counted)| counted)
    }

    pub fn count(&self, job: JobId) -> u32 {
        self.by_job.get(&job).copied().unwrap_or_default()
    }

    /// Whether there is one for each task that `next` stands for.
    pub fn cover(&self, job: &JobProgress, next: Next) -> bool {
        self.by_task.get(&(job.job.id, next)).is_some_and(|&count| count >= job.count_of(next))
    }
}
