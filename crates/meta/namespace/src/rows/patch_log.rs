//! Which [patches](super::patches) lie over a file's extents. This is kept in the row of the file's size.
//!
//! A reader that finds that row knows of every patch that it needs, and so notices if one has been pruned.

use std::ops::Range;

use pactfs_types::Position;
use serde::{Deserialize, Serialize};

/// A patch costs about as much to keep and to fold as this many further writes in it.
const WRITES_PER_PATCH: u64 = 32;

/// A file gets one when its extents or its patches first change while its size does not. Since format 8.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PatchLog {
    /// The last batch that changed the size. A read of the size is validated by this, and not by the row's version.
    pub resized: Position,
    /// The last batch that changed the extents.
    pub base: Position,
    /// The patches that count have the numbers from `first` up to `next`. No number is used twice for one file.
    pub first: u64,
    pub next: u64,
    /// How many writes those patches have in all, and how many bytes of blocks they use.
    pub writes: u64,
    pub bytes: u64,
    /// None of them was committed before `oldest`, or after `newest`.
    pub oldest: Position,
    pub newest: Position,
    pub fold: Option<Fold>,
}

/// The progress of a sweep that writes a file's first patches into its extents. Since format 8.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fold {
    /// It takes the patches with lower numbers than this.
    pub(crate) until: u64,
    /// How many writes they have, and how many bytes of blocks they use.
    pub writes: u64,
    pub(crate) bytes: u64,
    /// The batch that committed the last of them.
    pub newest: Position,
    /// The extents have all that those patches do below this offset.
    pub(crate) swept_to: u64,
}

impl PatchLog {
    pub fn numbers(&self) -> Range<u64> {
        self.first..self.next
    }

    /// A fold of all its patches, at its start.
    pub fn whole_fold(&self) -> Fold {
        Fold { until: self.next, writes: self.writes, bytes: self.bytes, newest: self.newest, swept_to: 0 }
    }

    /// How much there is to fold, in writes.
    pub fn backlog(&self) -> u64 {
        self.writes + WRITES_PER_PATCH * (self.next - self.first)
    }
}
