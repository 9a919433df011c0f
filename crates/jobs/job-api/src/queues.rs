//! Queues: how an administrator divides the workers between kinds of work. Jobs and batch scripts share them.

use pactfs_types::{Error, Result, User};
use serde::{Deserialize, Serialize};

/// For work that names no queue. It always exists, and can be set like any other.
pub const DEFAULT_QUEUE: &str = "default";
pub const WEIGHT_MAX: u32 = 10_000;
const NAME_BYTES_MAX: usize = 64;

/// A queue's settings. Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Queue {
    /// A larger one is served first.
    pub priority: i32,
    /// Queues of one priority share the workers in this proportion.
    pub weight: u32,
    /// The most that its work may hold at once.
    pub cores_max: Option<u32>,
    /// If set, only its members and administrators may submit.
    pub group: Option<String>,
    /// Whether its work stops that of lower priorities, rather than wait.
    pub preempts: bool,
}

/// The settings that are to change. Since format 4.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct QueueChange {
    pub priority: Option<i32>,
    pub weight: Option<u32>,
    pub cores_max: Option<Option<u32>>,
    pub group: Option<Option<String>>,
    pub preempts: Option<bool>,
}

/// A queue, with what its work holds now and waits for. Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueueStatus {
    pub name: String,
    pub settings: Queue,
    pub slots: u32,
    /// What it has held on average in recent hours.
    pub recent_slots: u32,
    pub tasks_waiting: u64,
}

/// Why work that is ready has not started. Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    /// No worker that is in service could run it, even if idle.
    NoSuchWorker,
    /// It would take its queue past `cores_max`.
    QueueFull,
    /// Work of a higher priority waits too.
    Priority,
    /// The workers that could run it are busy.
    Resources,
    /// It has been put off after a failure or a conflict.
    Retry,
}

impl Default for Queue {
    fn default() -> Self {
        Self { priority: 0, weight: 1, cores_max: None, group: None, preempts: false }
    }
}

impl Queue {
    pub fn check_name(name: &str) -> Result<()> {
        let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        if is_plain && name.len() <= NAME_BYTES_MAX && name.starts_with(char::is_alphanumeric) {
            return Ok(());
        }
        Err(Error::invalid(format!(
            "a queue's name has 1 to {NAME_BYTES_MAX} letters and digits, and may have -, _ and . after the first"
        )))
    }

    pub fn admits(&self, user: &User) -> bool {
        user.superuser || self.group.as_ref().is_none_or(|group| user.groups.contains(group))
    }

    pub fn changed(self, change: QueueChange) -> Result<Self> {
        if change.weight.is_some_and(|weight| !(1..=WEIGHT_MAX).contains(&weight)) {
            return Err(Error::invalid(format!("a queue's weight must be between 1 and {WEIGHT_MAX}")));
        }
        change.group.iter().flatten().try_for_each(|group| pactfs_types::check_name(group))?;
        Ok(Self {
            priority: change.priority.unwrap_or(self.priority),
            weight: change.weight.unwrap_or(self.weight),
            cores_max: change.cores_max.unwrap_or(self.cores_max),
            group: change.group.unwrap_or(self.group),
            preempts: change.preempts.unwrap_or(self.preempts),
        })
    }
}
