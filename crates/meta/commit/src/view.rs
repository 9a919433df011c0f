//! Views and epochs: who takes part in committing, and the numbers that put successive views in order.

use std::fmt;

use pactfs_types::{Incarnation, NodeName};
use serde::{Deserialize, Serialize};

/// No batch is acknowledged on fewer disks.
pub const MEMBERS_MIN: usize = 2;

/// Names one proposal of a view. The default is below every real one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch {
    pub counter: u64,
    pub proposer: Incarnation,
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{:04x}", self.counter, self.proposer.0 as u16)
    }
}

/// One run of a node. After a restart it is another process, which has forgotten every view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Process {
    pub name: NodeName,
    pub incarnation: Incarnation,
}

/// Who must vote on every batch, and who may consent to go on without one of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub epoch: Epoch,
    pub coordinator: NodeName,
    /// In order of name, the coordinator included.
    pub members: Vec<Process>,
    pub arbiter: Option<Process>,
}

impl View {
    pub fn member_names(&self) -> Vec<NodeName> {
        self.members.iter().map(|member| member.name).collect()
    }
}

/// The views that a process has been part of, and that might still be able to commit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewHistory {
    /// The newest view that it knows was active.
    pub active: Option<View>,
    /// Later views that were installed on it. Any of them may have become active without its hearing.
    pub pending: Vec<View>,
}

/// The newest view that any of these processes knows was active.
pub fn newest_active<'a>(histories: impl Iterator<Item = &'a ViewHistory>) -> Option<&'a View> {
    histories.filter_map(|history| history.active.as_ref()).max_by_key(|view| view.epoch)
}
