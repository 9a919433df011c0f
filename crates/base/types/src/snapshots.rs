//! Named snapshots: what has changed between two of them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{InodeId, Position};

/// Where a search for changed inodes goes on. Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeCursor {
    Start,
    /// After this superseded version.
    Versions(Position, Bytes),
    /// After this row of first changes, or at the first.
    FirstChanges(Option<(Position, InodeId)>),
}

/// One page of the inodes that may differ between two snapshots which both have them. Since format 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangedInodes {
    /// With every folder above them in the later snapshot. Other pages may repeat some.
    pub inodes: Vec<InodeId>,
    /// One is a file from before format 4, which does not know its folder.
    pub lacks_folders: bool,
    /// The earlier snapshot is from before format 4, so anything may have changed.
    pub is_unknown: bool,
    pub next: Option<ChangeCursor>,
}
