//! What the board knows of an attempt that has not ended, and what the timeline is to say of it when it does.

use std::time::Duration;

use pactfs_host::Instant;
use pactfs_job_api::protocol::Attempt;
use pactfs_job_api::{AttemptOutcome, Interruption, Resources, Rival};
use pactfs_types::NodeName;

pub(super) struct Live {
    pub attempt: Attempt,
    pub worker: NodeName,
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
    pub told_to_stop: bool,
    /// Its worker is suspect.
    pub doubted: bool,
    /// It stood in for a doubted attempt, and has been stopped since that one is well.
    pub called_off: bool,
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

/// What the timeline says became of an attempt.
pub(super) struct AttemptFate {
    pub outcome: AttemptOutcome,
    pub cause: Option<Interruption>,
    pub rival: Option<Rival>,
    pub reason: String,
}

impl AttemptFate {
    pub fn new(outcome: AttemptOutcome, reason: &str) -> Self {
        Self { outcome, cause: None, rival: None, reason: reason.to_owned() }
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
