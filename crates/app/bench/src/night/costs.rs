//! Cost accounting: what a task costs the coordinator and the scheduler, of which there is one each however large the
//! cluster grows.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use pactfs_client::Client;
use pactfs_job_api::{AttemptReport, SchedulerStatus};
use pactfs_types::NodeName;
use pactfs_types::coordinator::{Request, Response, Status};
use pactfs_types::figures::{CallKind, JobCalls, TxnWaits};

use crate::BenchReport;
use crate::testbed::Testbed;

/// A member is asked only twice a night, so that takes a new connection, while the analysts may still load this machine.
const STATUS_TIME_MAX: Duration = Duration::from_secs(10);
const STATUS_TRIES: usize = 3;

/// The parts of `coordinator_calls_per_task`.
const COORDINATOR_CALLS: [(CallKind, &str); 9] = [
    (CallKind::Scheduler, "ledger_calls_per_task"),
    (CallKind::Session, "session_calls_per_task"),
    (CallKind::Query, "query_calls_per_task"),
    (CallKind::SideRead, "side_read_calls_per_task"),
    (CallKind::Step, "step_calls_per_task"),
    (CallKind::Tickets, "ticket_calls_per_task"),
    (CallKind::Commit, "commit_calls_per_task"),
    (CallKind::Lease, "lease_calls_per_task"),
    (CallKind::Other, "other_calls_per_task"),
];

/// What the other members are asked: where tasks' bytes are; workers' queries, as for `data`; and schedulers' queries.
const MEMBER_CALLS: [(CallKind, &str); 3] = [
    (CallKind::SideRead, "member_calls_per_task"),
    (CallKind::Query, "member_queries_per_task"),
    (CallKind::Scheduler, "member_ledger_calls_per_task"),
];

/// Their counters at one moment.
pub struct Reading {
    coordinator: Status,
    scheduler: SchedulerStatus,
    calls: MembersCalls,
}

/// `None` for a member that did not answer.
type MembersCalls = BTreeMap<NodeName, Option<JobCalls>>;

/// How much `count` has grown at all members together. `None` unless each has told it both times, with no restart between.
fn added(before: &MembersCalls, after: &MembersCalls, count: impl Fn(&JobCalls) -> u64) -> Option<u64> {
    let of = |calls: &MembersCalls, name| Some(count(calls.get(name)?.as_ref()?));
    before
        .keys()
        .eq(after.keys())
        .then(|| after.keys().map(|name| of(after, name)?.checked_sub(of(before, name)?)).sum())?
}

impl Reading {
    pub async fn take(testbed: &Testbed, admin: &Client) -> Result<Self> {
        let (coordinator, scheduler) = (admin.status().await?, testbed.jobs(None)?.scheduler_status().await?);
        let ask = async |&member: &NodeName| {
            for _ in 0..STATUS_TRIES {
                match admin.request_of_namenode(member, &Request::Status, STATUS_TIME_MAX).await {
                    Ok(Response::Status(status)) => return (member, Some(*status.job_calls)),
                    answer => eprintln!("{member} has not told its calls: {answer:?}"),
                }
            }
            (member, None)
        };
        let calls = join_all(coordinator.members.iter().map(ask)).await.into_iter().collect();
        Ok(Self { coordinator, scheduler, calls })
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
            report = describe_commits(now, then, report);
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
        let now = &self.coordinator.job_calls.as_coordinator;
        let of_kind = |calls: &BTreeMap<CallKind, u64>, kind| calls.get(&kind).copied().unwrap_or(0);
        let at_coordinator = |kind| {
            of_kind(now, kind).saturating_sub(of_kind(&before.coordinator.job_calls.as_coordinator, kind)) as f64
                / tasks as f64
        };
        report = report.with("coordinator_calls_per_task", now.keys().copied().map(at_coordinator).sum::<f64>());
        for (kind, name) in COORDINATOR_CALLS {
            report = report.with(name, at_coordinator(kind));
        }
        for (kind, name) in MEMBER_CALLS {
            if let Some(calls) = added(&before.calls, &self.calls, |calls| of_kind(&calls.as_member, kind)) {
                report = report.with(name, calls as f64 / tasks as f64);
            }
        }
        report
    }
}

/// How long commits took at the coordinator, on average.
fn describe_commits(now: &Status, then: &Status, report: BenchReport) -> BenchReport {
    let mean = |sum: u64, count: u64| sum as f64 / count.max(1) as f64;
    let batches = now.batching.batches - then.batching.batches;
    let commits =
        now.commits.as_ref().zip(then.commits.as_ref()).map(|(now, then)| now.since(then)).unwrap_or_default();
    report
        .with("changes_per_batch", mean(now.batching.changes - then.batching.changes, batches))
        .with("batch_ms", mean(now.batching.in_flight_us - then.batching.in_flight_us, batches) / 1e3)
        .with("commit_at_coordinator_ms", mean(commits.latency_sum_us, commits.committed()) / 1e3)
        .with("admission_wait_s", (now.admitting.waited_us - then.admitting.waited_us) as f64 / 1e6)
}

/// What the attempts that committed a transaction waited for, on average.
pub fn describe_waits<'a>(attempts: impl Iterator<Item = &'a AttemptReport>, report: BenchReport) -> BenchReport {
    let waits = Vec::from_iter(attempts.map(|attempt| attempt.waits).filter(|waits| waits.decision_us > 0));
    let sum = |figure: fn(&TxnWaits) -> u64| waits.iter().map(figure).sum::<u64>();
    let mean_ms = |us: u64, count: u64| us as f64 / 1e3 / count.max(1) as f64;
    let commits = waits.len() as u64;
    report
        .with("task_step_ms", mean_ms(sum(|it| it.step_us), sum(|it| it.steps)))
        .with("task_read_ms", mean_ms(sum(|it| it.read_us), sum(|it| it.reads)))
        .with("task_store_ms", mean_ms(sum(|it| it.store_us), commits))
        .with("task_decision_ms", mean_ms(sum(|it| it.decision_us), commits))
        .with("task_witness_ms", mean_ms(sum(|it| it.witness_us), commits))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_that_was_not_heard_gives_no_figure_rather_than_too_low_a_one() {
        let reading = |counts: [Option<u64>; 2]| {
            let calls = |count| JobCalls { as_member: [(CallKind::SideRead, count)].into(), ..JobCalls::default() };
            MembersCalls::from_iter(
                ["nn2", "nn3"].map(|name| name.parse().unwrap()).into_iter().zip(counts.map(|it| it.map(calls))),
            )
        };
        let since =
            |after| added(&reading([Some(1), Some(5)]), &reading(after), |calls| calls.as_member.values().sum());
        assert_eq!([[Some(3), Some(9)], [Some(3), None], [Some(3), Some(0)]].map(since), [Some(6), None, None]);
    }
}
