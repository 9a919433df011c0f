//! Accounting: what jobs have used and wasted, added up from their statuses.
//!
//! Statuses are in the filesystem, so this outlives any scheduler. A job counts whole, with its attempts that have ended.

use pactfs_job_api::{JobStatus, Waste};
use serde::Serialize;

#[derive(Default, Serialize)]
pub struct Usage {
    jobs: u64,
    tasks: u64,
    /// Those that have ended.
    attempts: u64,
    slot_ms: u64,
    cpu_ms: u64,
    queued_ms: u64,
    moved_bytes: u64,
    input_bytes: u64,
    shuffle_bytes: u64,
    output_bytes: u64,
    /// The most memory that any one attempt has used.
    peak_memory_bytes: u64,
    wasted_slot_ms: Waste,
}

impl Usage {
    pub fn add(&mut self, job: &JobStatus) {
        let (counters, waste, all_waste) = (&job.counters, &job.wasted_slot_ms, &mut self.wasted_slot_ms);
        for (total, more) in [
            (&mut self.jobs, 1),
            (&mut self.tasks, job.tasks),
            (&mut self.attempts, job.attempts.saturating_sub(job.attempts_running)),
            (&mut self.slot_ms, counters.slot_ms),
            (&mut self.cpu_ms, counters.cpu_ms),
            (&mut self.queued_ms, counters.queued_ms),
            (&mut self.moved_bytes, counters.moved_bytes),
            (&mut self.input_bytes, counters.input_bytes),
            (&mut self.shuffle_bytes, counters.shuffle_bytes),
            (&mut self.output_bytes, counters.output_bytes),
            (&mut all_waste.failures, waste.failures),
            (&mut all_waste.memory, waste.memory),
            (&mut all_waste.conflicts, waste.conflicts),
            (&mut all_waste.superseded, waste.superseded),
            (&mut all_waste.workers, waste.workers),
            (&mut all_waste.filesystem, waste.filesystem),
        ] {
            *total = total.saturating_add(more);
        }
        self.peak_memory_bytes = self.peak_memory_bytes.max(job.peak_memory_bytes);
    }
}
