//! A scheduler's settings.

use std::time::Duration;

use pactfs_job_api::protocol::SchedulerTimeouts;
use pactfs_types::NodeName;
use pactfs_types::config::Roster;

pub struct SchedulerConfig {
    /// As in the roster.
    pub name: NodeName,
    pub roster: Roster,
    /// How long a job that has ended keeps its name, its status and its logs, and a script its status.
    pub history: Duration,
    /// How long a failed job can be resumed.
    pub resumable_for: Duration,
    /// The log of batch scripts gets a checkpoint at least this often, which removes ended scripts' environments and old history.
    pub checkpoint_gap: Duration,
    /// What it sends of one version of a job's routes, to all workers together. Further workers fetch them from each other.
    pub route_bytes_sent: usize,
    /// The least that a holder pushes to another worker at a time, which also decides how large a shuffle must be to be pushed.
    pub push_bytes_min: u64,
    pub timeouts: SchedulerTimeouts,
}
