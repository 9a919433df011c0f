//! The explanation of an optimistic concurrency conflict: what the losing transaction read, and who changed that.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    /// As the transaction itself gave it. What changed may be a folder on the way there, or where a link led.
    pub path: String,
    pub read: Read,
    /// Whoever changed it last. `None` if that was long ago, or before a failover.
    pub by: Option<Writer>,
}

/// What a transaction learnt about a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Read {
    Name,
    Absence,
    Listing,
    Bytes,
    Size,
    Permissions,
    Note,
    Xattrs,
    Version,
    Links,
    AccessTime,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writer {
    pub user: String,
    /// Shown only to that same user and to administrators, so nobody can pass for a task of another user's job.
    pub task: Option<TaskLabel>,
}

/// The task for which a transaction runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskLabel {
    /// Never used for another job, as the name may be.
    pub job_id: String,
    pub job: String,
    pub task: String,
}

impl fmt::Display for Conflict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (read, change) = match self.read {
            Read::Name => ("followed that path", "moved, replaced or removed a name on it"),
            Read::Absence => ("found a name on that path free", "made it"),
            Read::Listing => ("listed that folder", "changed the names in it"),
            Read::Bytes => ("read bytes of that file", "changed them"),
            Read::Size => ("read that file's size", "changed it"),
            Read::Permissions => ("relied on permissions at that path", "changed them"),
            Read::Note => ("read its note", "changed that"),
            Read::Xattrs => ("read or changed its extended attributes", "changed them"),
            Read::Version => ("read that file's version", "changed its bytes"),
            Read::Links => ("read that file's count of links", "made, moved or removed one of them"),
            Read::AccessTime => ("read that file's time of access", "set it"),
        };
        write!(f, "{}: it {read}, and then ", self.path)?;
        match &self.by {
            Some(Writer { user, task: Some(TaskLabel { job, task, .. }) }) => {
                write!(f, "task {task} of {user}'s job {job} {change}")
            }
            Some(Writer { user, task: None }) => write!(f, "{user} {change}"),
            None => write!(f, "another transaction {change}"),
        }
    }
}
