//! Cost accounting: what a task costs the coordinator and the scheduler, of which there is one each however large the
//! cluster grows.

use anyhow::Result;
use pactfs_client::Client;
use pactfs_job_api::SchedulerStatus;
use pactfs_types::coordinator::Status;

use crate::BenchReport;
use crate::testbed::Testbed;

/// Their counters at one moment.
pub struct Reading {
    coordinator: Status,
    scheduler: SchedulerStatus,
}

impl Reading {
    pub async fn take(testbed: &Testbed, admin: &Client) -> Result<Self> {
        Ok(Self { coordinator: admin.status().await?, scheduler: testbed.jobs(None)?.scheduler_status().await? })
    }

    /// Adds what was spent since `before`, the analysts' share included. A node that was replaced meanwhile is left out.
    pub fn describe(&self, before: &Self, tasks: usize, mut report: BenchReport) -> BenchReport {
        let per_task = |after: u64, before: u64| (after.saturating_sub(before) as f64 / tasks as f64).round() as u64;
        let (now, then) = (&self.coordinator, &before.coordinator);
        if now.reign == then.reign {
            report = report
                .with("sequencer_us_per_task", per_task(now.batching.sequencing_us, then.batching.sequencing_us))
                .with("batch_bytes_per_task", per_task(now.batching.bytes, then.batching.bytes))
                .with("coordinator_us_per_task", per_task(now.cpu_us, then.cpu_us));
        }
        if self.scheduler.scheduler == before.scheduler.scheduler {
            report = report.with("scheduler_us_per_task", per_task(self.scheduler.cpu_us, before.scheduler.cpu_us));
        }
        report
    }
}
