//! The records of the audit log, and the paged search for them. Each namenode keeps a log of what it has served.

use serde::{Deserialize, Serialize};

use crate::{FsPath, TaskLabel, TxnId};

/// The variants are on disk: add new ones at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AuditAction {
    Read,
    /// Listing a folder, or looking at anything but a file's bytes. It is recorded only if it is refused.
    Inspect,
    Create,
    Write,
    Truncate,
    Mkdir,
    Rename,
    Copy,
    Remove,
    Link,
    Symlink,
    SetAttributes,
    CreateSnapshot,
    DeleteSnapshot,
    SetQuota,
    /// A request that is no operation of a transaction, such as one of `pactfs admin`.
    Request,
}

/// One thing that somebody did, or tried to do.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Access {
    pub action: AuditAction,
    /// With symbolic links resolved, which can make it longer than any [`FsPath`].
    pub path: Option<String>,
    /// The new name that a rename, a copy or a link gives.
    pub to: Option<String>,
    pub detail: Option<String>,
}

impl Access {
    pub fn new(action: AuditAction) -> Self {
        Self { action, path: None, to: None, detail: None }
    }

    pub fn paths(&self) -> impl Iterator<Item = &str> {
        self.path.iter().chain(&self.to).map(String::as_str)
    }

    /// Whether it is at or below `path`, or took `path` along with a tree.
    pub fn concerns(&self, path: &str) -> bool {
        let takes_trees = matches!(self.action, AuditAction::Rename | AuditAction::Copy | AuditAction::Remove);
        self.paths().any(|own| is_within(own, path) || (takes_trees && is_within(path, own)))
    }
}

pub fn is_within(path: &str, folder: &str) -> bool {
    path.strip_prefix(folder).is_some_and(|rest| folder == "/" || rest.is_empty() || rest.starts_with('/'))
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Actor {
    pub user: String,
    /// Whose key was used, if it was not the user's own: for a task, its worker's.
    pub via: Option<String>,
    pub txn: Option<TxnId>,
    pub task: Option<TaskLabel>,
    /// The named snapshot that a read outside any transaction was at.
    pub snapshot: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AuditOutcome {
    Done,
    Refused(String),
    /// The coordinator was deposed while it committed this. The transaction's outcome tells what became of it.
    InDoubt,
    /// A transaction gave a file another name, and then read. Were it to abort, nothing else would tell what it had read.
    Uncommitted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AuditEvent {
    Accesses {
        actor: Actor,
        outcome: AuditOutcome,
        accesses: Vec<Access>,
    },
    /// Records may be missing from now until then.
    Gap {
        until_ms: u64,
        reason: String,
    },
    /// Shows that a quiet log was still being kept, which narrows the gap of a crash. No search returns it.
    Tick,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditRecord {
    /// Since 1970, by the namenode's clock.
    pub at_ms: u64,
    pub event: AuditEvent,
}

/// Gaps are found whatever the user and the path.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AuditSearch {
    pub user: Option<String>,
    pub path: Option<FsPath>,
    pub since_ms: u64,
    /// From the last page.
    pub resume: Option<AuditCursor>,
}

/// The segment of the log that comes next, and the time up to which all is accounted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditCursor {
    pub segment: u64,
    pub at_ms: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AuditPage {
    /// Oldest first. There may be none, though more pages follow.
    pub records: Vec<AuditRecord>,
    pub next: Option<AuditCursor>,
    /// The namenodes whose logs are gone with them, and when each was retired, in milliseconds since 1970.
    #[serde(with = "crate::format::Since::<7>")]
    pub retired: Vec<(crate::NodeName, u64)>,
}
