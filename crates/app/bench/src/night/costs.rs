//! Cost accounting: what a task costs the coordinator and the scheduler, of which there is one each however large the
//! cluster grows.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use pactfs_client::Client;
use pactfs_job_api::SchedulerStatus;
use pactfs_types::NodeName;
use pactfs_types::coordinator::{Request, Response, Status};
use pactfs_types::figures::{CallKind, JobCalls};

use crate::BenchReport;
use crate::testbed::Testbed;

/// A namenode that takes longer is left out.
const STATUS_TIME_MAX: Duration = Duration::from_secs(5);

/// The parts of `coordinator_calls_per_task`.
const COORDINATOR_CALLS: [(CallKind, &str); 7] = [
    (CallKind::Scheduler, "ledger_calls_per_task"),
    (CallKind::Session, "session_calls_per_task"),
    (CallKind::Query, "query_calls_per_task"),
    (CallKind::Step, "step_calls_per_task"),
    (CallKind::Tickets, "ticket_calls_per_task"),
    (CallKind::Commit, "commit_calls_per_task"),
    (CallKind::Other, "other_calls_per_task"),
];

/// Their counters at one moment.
pub struct Reading {
    coordinator: Status,
    scheduler: SchedulerStatus,
    calls: BTreeMap<NodeName, JobCalls>,
}

impl Reading {
    pub async fn take(testbed: &Testbed, admin: &Client) -> Result<Self> {
        let (coordinator, scheduler) = (admin.status().await?, testbed.jobs(None)?.scheduler_status().await?);
        let ask = |name| admin.request_of_namenode(name, &Request::Status, STATUS_TIME_MAX);
        let answers = join_all(admin.namenodes().into_iter().map(|namenode| ask(namenode.name))).await;
        let calls = answers.into_iter().filter_map(|answer| match answer {
            Ok(Response::Status(status)) => Some((status.from, *status.job_calls)),
            _ => None,
        });
        Ok(Self { coordinator, scheduler, calls: calls.collect() })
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
            report = self.describe_calls(before, tasks, report);
        }
        if self.scheduler.scheduler == before.scheduler.scheduler {
            report = report.with("scheduler_us_per_task", per_task(self.scheduler.cpu_us, before.scheduler.cpu_us));
            let (now, then) = (self.scheduler.messages, before.scheduler.messages);
            let per_task = |after: u64, before: u64| after.saturating_sub(before) as f64 / tasks as f64;
            report = report
                .with("scheduler_calls_per_task", per_task(now.received, then.received))
                .with("worker_heartbeats_per_task", per_task(now.heartbeats, then.heartbeats))
                .with("order_messages_per_task", per_task(now.sent, then.sent));
        }
        report
    }

    /// Adds the calls that workers and schedulers have made to the namenodes, apart from their heartbeats.
    fn describe_calls(&self, before: &Self, tasks: usize, mut report: BenchReport) -> BenchReport {
        let per_task = |count: &dyn Fn(&JobCalls) -> u64| {
            let added = |(name, now)| count(now).checked_sub(count(before.calls.get(name)?));
            self.calls.iter().filter_map(added).sum::<u64>() as f64 / tasks as f64
        };
        report = report
            .with("coordinator_calls_per_task", per_task(&|calls| calls.as_coordinator.values().sum()))
            .with("member_calls_per_task", per_task(&|calls| calls.as_member.values().sum()));
        for (kind, name) in COORDINATOR_CALLS {
            report = report.with(name, per_task(&|calls| calls.as_coordinator.get(&kind).copied().unwrap_or(0)));
        }
        report
    }
}
