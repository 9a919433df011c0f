//! The metrics that a namenode keeps for monitoring. Nothing is ever decided by them.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Error, ErrorKind, NodeName};

/// The upper bounds of the buckets of latency. One more bucket takes the rest.
pub const LATENCY_BOUNDS_US: [u64; 23] = [
    250, 500, 750, 1_000, 1_500, 2_000, 3_000, 5_000, 7_500, 10_000, 15_000, 20_000, 30_000, 50_000, 75_000, 100_000,
    150_000, 250_000, 500_000, 1_000_000, 2_000_000, 5_000_000, 10_000_000,
];

/// The writing transactions that have asked to commit since a reign began.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commits {
    /// Those that committed, by the time from their validation until every member had them.
    pub by_latency: [u64; LATENCY_BOUNDS_US.len() + 1],
    pub latency_sum_us: u64,
    pub conflicts: u64,
    pub over_quota: u64,
}

impl Commits {
    pub fn record(&mut self, latency: Duration) {
        let latency_us = latency.as_micros() as u64;
        self.by_latency[LATENCY_BOUNDS_US.partition_point(|&bound| bound < latency_us)] += 1;
        self.latency_sum_us += latency_us;
    }

    pub fn record_refusal(&mut self, error: &Error) {
        self.conflicts += u64::from(error.kind == ErrorKind::Conflict);
        self.over_quota += u64::from(error.is_over_quota());
    }

    pub fn committed(&self) -> u64 {
        self.by_latency.iter().sum()
    }

    /// What has been added to `earlier`, which is of the same reign.
    pub fn since(&self, earlier: &Self) -> Self {
        Self {
            by_latency: std::array::from_fn(|at| self.by_latency[at].saturating_sub(earlier.by_latency[at])),
            latency_sum_us: self.latency_sum_us.saturating_sub(earlier.latency_sum_us),
            conflicts: self.conflicts.saturating_sub(earlier.conflicts),
            over_quota: self.over_quota.saturating_sub(earlier.over_quota),
        }
    }

    /// The latency that this share of commits stayed within, supposing that each bucket's are evenly spread.
    pub fn quantile_us(&self, share: f64) -> Option<u64> {
        let (mut rank, mut low) = (share * self.committed() as f64, 0);
        for (at, &count) in self.by_latency.iter().enumerate() {
            let high = LATENCY_BOUNDS_US.get(at).copied().unwrap_or(low);
            if count > 0 && rank <= count as f64 {
                return Some(low + ((high - low) as f64 * rank / count as f64) as u64);
            }
            (rank, low) = (rank - count as f64, high);
        }
        None
    }
}

/// What the coordinator's pipeline has carried since a reign began, and how it has spent its time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batching {
    /// The changes that wait for the sequencer now.
    pub queued_changes: u64,
    pub changes: u64,
    pub batches: u64,
    /// As the sequencer reckons them, which is a little more than is sent.
    pub bytes: u64,
    pub sequencing_us: u64,
    /// While a batch was ready to leave, but as many as may be were in flight.
    pub window_full_us: u64,
    /// While a change that must run alone held up the others.
    pub alone_us: u64,
    /// The sum over all batches, each from leaving until it was decided and applied.
    pub in_flight_us: u64,
}

/// The requests that have found the coordinator too busy to begin them at once, since a reign began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admitting {
    /// Those that wait now.
    pub waiting: u64,
    /// The sum over all that have ended their wait.
    pub waited_us: u64,
    /// Told to come back, since they had waited too long.
    pub shed: u64,
    /// Never begun, since their callers had gone.
    pub abandoned: u64,
}

impl std::ops::Add for Admitting {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            waiting: self.waiting + other.waiting,
            waited_us: self.waited_us + other.waited_us,
            shed: self.shed + other.shed,
            abandoned: self.abandoned + other.abandoned,
        }
    }
}

/// The calls that workers and schedulers have made to one namenode since it started, other than heartbeats and long polls.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobCalls {
    pub as_coordinator: BTreeMap<CallKind, u64>,
    pub as_member: BTreeMap<CallKind, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CallKind {
    /// Any call of a scheduler's. These go by the number of jobs, and all the other kinds are workers'.
    Scheduler,
    /// Opens or closes a session, which takes a commit.
    Session,
    /// Reads outside a transaction.
    Query,
    /// Asks where some bytes are at a transaction's snapshot, or a job's.
    SideRead,
    /// Runs steps in a transaction that stays open.
    Step,
    Tickets,
    Commit,
    /// Renews the machine's leases on folders, or listens for their recalls.
    Lease,
    Other,
}

/// What one transaction has waited for, as its client saw it. Waits that overlapped each count in full.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TxnWaits {
    /// Its requests to the coordinator before the commit, including those that located reads.
    pub steps: u64,
    pub step_us: u64,
    /// Its reads of bytes, from the call to the answer.
    pub reads: u64,
    pub read_us: u64,
    /// At the commit, for the datanodes to sync its last blocks.
    pub store_us: u64,
    /// Then for the coordinator's decision.
    pub decision_us: u64,
    /// And then for a datanode to record that decision.
    pub witness_us: u64,
}

/// The state of a namenode's audit log. It counts accesses, since the namenode started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Auditing {
    pub recorded: u64,
    /// For want of room in memory, while the disk was behind.
    pub dropped: u64,
    /// Whether the last try to write it failed.
    pub is_failing: bool,
    pub disk_bytes: u64,
    /// How far back it reaches, since 1970.
    pub oldest_ms: u64,
}

/// How a name-replica has spent its time since it started. All of these go on side by side.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replicating {
    /// Writing and syncing the log.
    pub logging_us: u64,
    pub applying_us: u64,
    /// Not applying, because the store's flush was behind.
    pub braked_us: u64,
    pub flushing_us: u64,
    /// For how long each member has owed a vote in this reign. Only the coordinator knows.
    pub votes_awaited_us: BTreeMap<NodeName, u64>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_cover_only_what_is_new() {
        let mut commits = Commits::default();
        assert_eq!(commits.quantile_us(0.5), None);
        commits.record(Duration::from_secs(60));
        let earlier = commits.clone();
        assert_eq!(earlier.quantile_us(0.99), Some(10_000_000));
        (1..=100).for_each(|ms| commits.record(Duration::from_millis(ms)));
        let new = commits.since(&earlier);
        assert_eq!([0.5, 0.99].map(|share| new.quantile_us(share)), [Some(50_000), Some(99_000)]);
    }
}
