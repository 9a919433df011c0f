//! What the board knows of an attempt that has not ended, and what the timeline is to say of it when it does.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_job_api::job::{AttemptId, JobId};
use pactfs_job_api::protocol::{Attempt, AttemptVerdict};
use pactfs_job_api::{AttemptOutcome, AttemptReport, Counted, Interruption, Resources, Rival};
use pactfs_types::NodeName;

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
    pub moved_bytes: u64,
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

impl Live {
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
