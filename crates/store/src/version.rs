//! One version of one row, as the store holds it and as callers see it.

use std::ops::Deref;

use bytes::Bytes;
use pactfs_types::Position;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// Applying a longer key panics. It leaves room for the engine's limit after a key has been escaped.
pub const KEY_BYTES_MAX: usize = 16 << 10;

/// Most keys fit inline, so comparing or copying one follows no pointer.
pub(crate) type Key = SmallVec<[u8; 32]>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// The batch that wrote this value.
    pub written: Position,
    pub value: Bytes,
}

/// A value that a later `Put` replaced or removed. Snapshots in `from..until` see it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Superseded {
    pub key: Bytes,
    pub from: Position,
    pub until: Position,
    pub value: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Version {
    pub from: Position,
    pub end: End,
    pub value: Value,
}

/// Most values fit inline too, so a layer is freed without visiting them, and readers of a hot row share no reference count.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Value(SmallVec<[u8; 48]>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum End {
    /// The current version, written by `Put`.
    Open,
    /// The current version, written by `Set`. Snapshots from before it see it too.
    Timeless,
    Until(Position),
}

impl Version {
    pub fn is_current(&self) -> bool {
        !matches!(self.end, End::Until(_))
    }

    pub fn is_visible(&self, at: Position) -> bool {
        match self.end {
            End::Open => self.from <= at,
            End::Timeless => true,
            End::Until(until) => self.from <= at && at < until,
        }
    }

    pub fn into_row(self) -> Row {
        Row { written: self.from, value: Bytes::copy_from_slice(&self.value) }
    }

    /// `None` for a current version.
    pub fn into_superseded(self, key: &[u8]) -> Option<Superseded> {
        let End::Until(until) = self.end else { return None };
        Some(Superseded {
            key: Bytes::copy_from_slice(key),
            from: self.from,
            until,
            value: Bytes::copy_from_slice(&self.value),
        })
    }
}

impl From<&[u8]> for Value {
    fn from(bytes: &[u8]) -> Self {
        Self(SmallVec::from_slice(bytes))
    }
}

impl Deref for Value {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

// The derived forms of these three would go a byte at a time.

impl Clone for Value {
    fn clone(&self) -> Self {
        Self::from(&self[..])
    }
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::from)
    }
}
