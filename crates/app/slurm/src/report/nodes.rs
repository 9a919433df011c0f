//! Workers and queues, as Slurm describes nodes and partitions.

use pactfs_job_api::queues::QueueStatus;
use pactfs_job_api::{SchedulerStatus, WorkerStatus};

/// Its short name and its long one.
pub fn state(worker: &WorkerStatus) -> (&'static str, &'static str) {
    match (worker.draining || worker.sickness.is_some(), worker.busy_slots) {
        (true, 0) => ("drain", "drained"),
        (true, _) => ("drng", "draining"),
        (_, 0) => ("idle", "idle"),
        (_, busy) if busy < worker.slots => ("mix", "mixed"),
        _ => ("alloc", "allocated"),
    }
}

pub fn reason(worker: &WorkerStatus) -> String {
    worker.sickness.map_or(if worker.draining { "drained" } else { "none" }.into(), |sickness| format!("{sickness:?}"))
}

/// Slurm's are never negative, so all are raised if one is.
pub fn priority(cluster: &SchedulerStatus, queue: &QueueStatus) -> u32 {
    queue.settings.priority.abs_diff(cluster.queues.iter().map(|queue| queue.settings.priority).fold(0, i32::min))
}
