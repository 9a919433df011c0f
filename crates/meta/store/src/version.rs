//! One version of one row, as the store holds it and as callers see it.

use pactfs_types::Position;
pub(crate) use pactfs_types::batch::{RowKey as Key, RowValue as Value};
use serde::{Deserialize, Serialize};

/// Applying a longer key panics. It leaves room for the engine's limit after a key has been escaped.
pub const KEY_BYTES_MAX: usize = 16 << 10;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// The batch that wrote this value.
    pub written: Position,
    pub value: Value,
}

/// A value that a later `Put` replaced or removed. Snapshots in `from..until` see it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Superseded {
    pub key: Key,
    pub from: Position,
    pub until: Position,
    pub value: Value,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RowVersion {
    pub from: Position,
    pub end: VersionEnd,
    pub value: Value,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum VersionEnd {
    /// The current version, written by `Put`.
    Open,
    /// The current version, written by `Set`. Snapshots from before it see it too.
    Timeless,
    Until(Position),
}

impl RowVersion {
    pub fn is_current(&self) -> bool {
        !matches!(self.end, VersionEnd::Until(_))
    }

    pub fn is_visible(&self, at: Position) -> bool {
        match self.end {
            VersionEnd::Open => self.from <= at,
            VersionEnd::Timeless => true,
            VersionEnd::Until(until) => self.from <= at && at < until,
        }
    }

    pub fn into_row(self) -> Row {
        Row { written: self.from, value: self.value }
    }

    /// `None` for a current version.
    pub fn into_superseded(self, key: &[u8]) -> Option<Superseded> {
        let VersionEnd::Until(until) = self.end else { return None };
        Some(Superseded { key: Key::from_slice(key), from: self.from, until, value: self.value })
    }
}
