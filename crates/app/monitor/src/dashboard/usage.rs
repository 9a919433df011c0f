//! Accounting: what jobs and batch scripts have used and wasted, added up from their statuses.
//!
//! Statuses are in the filesystem, so this outlives any scheduler. A job counts whole, with its attempts that have ended.

use pactfs_job_api::scripts::{ScriptState, ScriptStatus};
use pactfs_job_api::{JobCounters, JobStatus, Waste};
use serde::Serialize;

#[derive(Default, Serialize)]
pub struct Usage {
    jobs: u64,
    /// Batch scripts that have run and ended. Each counts as an attempt too.
    scripts: u64,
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
    pub fn of_job(job: &JobStatus) -> Self {
        let JobCounters { slot_ms, cpu_ms, queued_ms, moved_bytes, input_bytes, shuffle_bytes, output_bytes, .. } =
            job.counters;
        Self {
            jobs: 1,
            scripts: 0,
            tasks: job.tasks,
            attempts: job.attempts.saturating_sub(job.attempts_running),
            slot_ms,
            cpu_ms,
            queued_ms,
            moved_bytes,
            input_bytes,
            shuffle_bytes,
            output_bytes,
            peak_memory_bytes: job.peak_memory_bytes,
            wasted_slot_ms: job.wasted_slot_ms,
        }
    }

    /// Only its last run is known. One that has not ended has used nothing yet.
    pub fn of_script(script: &ScriptStatus) -> Self {
        let Some((started_ms, ended_ms)) = script.started_ms.zip(script.ended_ms) else { return Self::default() };
        let slot_ms = ended_ms.saturating_sub(started_ms).saturating_mul(script.spec.needs.cores.into());
        let wasted_slot_ms = match script.state {
            ScriptState::Failed | ScriptState::Timeout => Waste { failures: slot_ms, ..Waste::default() },
            ScriptState::OutOfMemory => Waste { memory: slot_ms, ..Waste::default() },
            ScriptState::NodeFail => Waste { workers: slot_ms, ..Waste::default() },
            _ => Waste::default(),
        };
        let (queued_ms, cpu_ms) = (started_ms.saturating_sub(script.submitted_ms), script.cpu_ms);
        let peak_memory_bytes = script.peak_memory_bytes;
        Self {
            scripts: 1,
            attempts: 1,
            slot_ms,
            cpu_ms,
            queued_ms,
            peak_memory_bytes,
            wasted_slot_ms,
            ..Self::default()
        }
    }

    pub fn add(&mut self, other: &Self) {
        let (waste, all_waste) = (&other.wasted_slot_ms, &mut self.wasted_slot_ms);
        for (total, more) in [
            (&mut self.jobs, other.jobs),
            (&mut self.scripts, other.scripts),
            (&mut self.tasks, other.tasks),
            (&mut self.attempts, other.attempts),
            (&mut self.slot_ms, other.slot_ms),
            (&mut self.cpu_ms, other.cpu_ms),
            (&mut self.queued_ms, other.queued_ms),
            (&mut self.moved_bytes, other.moved_bytes),
            (&mut self.input_bytes, other.input_bytes),
            (&mut self.shuffle_bytes, other.shuffle_bytes),
            (&mut self.output_bytes, other.output_bytes),
            (&mut all_waste.failures, waste.failures),
            (&mut all_waste.memory, waste.memory),
            (&mut all_waste.conflicts, waste.conflicts),
            (&mut all_waste.superseded, waste.superseded),
            (&mut all_waste.workers, waste.workers),
            (&mut all_waste.filesystem, waste.filesystem),
        ] {
            *total = total.saturating_add(more);
        }
        self.peak_memory_bytes = self.peak_memory_bytes.max(other.peak_memory_bytes);
    }
}
