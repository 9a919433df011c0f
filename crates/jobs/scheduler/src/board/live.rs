//! What the board knows of an attempt that has not ended, and what the timeline is to say of it when it does.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_job_api::job::{AttemptId, JobId};
use pactfs_job_api::protocol::{Attempt, AttemptVerdict};
use pactfs_job_api::{AttemptOutcome, AttemptReport, Counted, Interruption, Resources, Rival};
use pactfs_types::NodeName;

/// A worker returns an attempt that has waited this long for a slot. So a longer wait before its start was for its input.
const SLOT_WAIT_MAX: Duration = Duration::from_millis(400);
/// Workers measure at growing intervals and round down, so an attempt may have done this many times what was last reported.
const UNREPORTED_GROWTH_MAX: f64 = 1.4;

pub(super) struct Live {
    pub attempt: Attempt,
    pub worker: NodeName,
    pub counted: Counted,
    /// When it got its slot, or else when it was assigned.
    pub since: Instant,
    pub assigned: Instant,
    /// How long its task had waited by then.
    pub queued: Duration,
    pub started: bool,
    pub work: ReportedWork,
    /// Whether its worker lagged when it was assigned.
    pub is_on_slow_worker: bool,
    /// Whether it has been counted in its worker's speed.
    pub is_sampled: bool,
    /// For how long the cluster had been held up, in all, when it was assigned.
    pub held_up_before: Duration,
    /// It is committing, and was so short that others like it could outrun the coordinator.
    pub crowds_coordinator: bool,
    pub asleep_since: Option<Instant>,
    /// Whether it counts in its worker's load and, unless it is doubted, in its owners' shares.
    pub needs_slot: bool,
    /// Whether it has lent that slot, while it waits for the filesystem.
    pub is_lending: bool,
    pub told_to_stop: bool,
    /// It has been told to stop unless it has started.
    pub is_recalled: bool,
    /// Its worker is suspect.
    pub doubted: bool,
    /// It stood in for a doubted attempt, and has been stopped since that one is well.
    pub called_off: bool,
    /// The queue for which it has been told to stop.
    pub preempted_by: Option<String>,
    /// If its command has exited: the descendants that have not.
    pub waiting_for: Option<String>,
}

/// What an attempt's processes had done when its worker last told of more.
#[derive(Clone, Copy, Default)]
pub(super) struct ReportedWork {
    pub moved_bytes: u64,
    pub cpu_ms: u64,
    /// Since it got its slot.
    pub after: Duration,
}

impl Live {
    /// How long it waited for its first input, which for a reduce may be most of its time.
    pub fn fetching(&self) -> Duration {
        (self.since - self.assigned).saturating_sub(SLOT_WAIT_MAX)
    }

    /// The bytes and the milliseconds of CPU that it has probably used.
    pub fn work_by(&self, now: Instant) -> (u64, u64) {
        let ReportedWork { moved_bytes, cpu_ms, after } = self.work;
        let growth = (now - self.since).div_duration_f64(after).min(UNREPORTED_GROWTH_MAX);
        let growth = if self.asleep_since.is_some() { 1.0 } else { growth };
        ((moved_bytes as f64 * growth) as u64, (cpu_ms as f64 * growth) as u64)
    }

    /// What it takes of its worker. A sleeper's duplicate uses the cores that the sleeper does not.
    pub fn footprint(&self) -> Resources {
        let Attempt { allowance, duplicate, spare, .. } = self.attempt;
        Resources { cores: if duplicate && spare { 0 } else { allowance.cores }, ..allowance }
    }
}

/// The lines that have come too late for their jobs, and wait until those have been retired.
#[derive(Default)]
pub(super) struct LateLines {
    pub by_job: BTreeMap<JobId, Vec<(AttemptId, AttemptReport)>>,
    pub bytes: usize,
}

/// What the timeline says became of an attempt.
pub(super) struct AttemptFate {
    pub outcome: AttemptOutcome,
    pub cause: Option<Interruption>,
    pub rival: Option<Rival>,
    pub reason: String,
    pub preempted: bool,
}

impl AttemptFate {
    pub fn new(outcome: AttemptOutcome, reason: &str) -> Self {
        Self { outcome, cause: None, rival: None, reason: reason.to_owned(), preempted: false }
    }

    /// For an attempt that has not won, by its worker's word alone.
    pub fn of_loser(verdict: &AttemptVerdict) -> Self {
        match verdict {
            AttemptVerdict::Committed(_)
            | AttemptVerdict::Recomputed(_)
            | AttemptVerdict::Beaten(_)
            | AttemptVerdict::Stopped => Self::new(AttemptOutcome::Superseded, "another attempt won"),
            AttemptVerdict::Failed(why) | AttemptVerdict::Hopeless(why) => Self::new(AttemptOutcome::Failed, why),
            AttemptVerdict::OutOfMemory(why) => Self::out_of_memory(why),
            AttemptVerdict::Conflicted(rival, why) => Self::conflicted(*rival, why),
            AttemptVerdict::CutShort(why) => Self::interrupted(Interruption::Filesystem, why),
            AttemptVerdict::NoRoom(why) => Self::interrupted(Interruption::NoRoom, why),
            AttemptVerdict::Interrupted(why) => Self::interrupted(Interruption::Worker, why),
            AttemptVerdict::Mismatched(why) => Self::interrupted(Interruption::Shuffle, why),
            AttemptVerdict::Starved(starved) => Self::interrupted(Interruption::Shuffle, &starved.to_string()),
        }
    }

    /// Like any attempt that is superseded, it is not held against its task.
    pub fn preempted(queue: &str) -> Self {
        let reason = format!("it was preempted for the queue {queue}");
        Self { preempted: true, ..Self::new(AttemptOutcome::Superseded, &reason) }
    }

    pub fn out_of_memory(reason: &str) -> Self {
        Self { cause: Some(Interruption::Memory), ..Self::new(AttemptOutcome::Failed, reason) }
    }

    pub fn conflicted(rival: Rival, reason: &str) -> Self {
        Self { rival: Some(rival), ..Self::interrupted(Interruption::Conflict, reason) }
    }

    pub fn interrupted(cause: Interruption, reason: &str) -> Self {
        Self { cause: Some(cause), ..Self::new(AttemptOutcome::Interrupted, reason) }
    }
}
