//! Typed identifiers. None is ever reused: those of blocks and inodes derive from their transaction's, and that from
//! its session's.

use std::fmt;
use std::ops::Deref;
use std::str::FromStr;

use arrayvec::ArrayString;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

macro_rules! number_id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number_id! {
    /// A batch's place in the replicated log, from 1. It is also the version of every row that the batch wrote,
    /// and so names a snapshot.
    Position
}
number_id! {
    /// One process's unbroken time as coordinator, which may span several views. Each takeover yields a larger one.
    Reign
}
number_id! {
    /// Drawn at random when a process starts, so that a restart is never mistaken for a pause.
    Incarnation
}
number_id! {
    /// Drawn at random by the first batch. Datanodes serve no other, so empty namenodes cannot order blocks freed.
    FilesystemId
}
number_id! {
    /// A client's lease. One replicated row shows all of its transactions open.
    SessionId
}

impl Position {
    /// Reads at this position see the newest version of every row.
    pub const NEWEST: Self = Self(u64::MAX);

    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// A transaction. Its client picks `seq`, counting up within the session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TxnId {
    pub session: SessionId,
    pub seq: u64,
}

impl fmt::Display for TxnId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.session, self.seq)
    }
}

impl FromStr for TxnId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let (session, seq) = text.split_once('-')?;
            Some(Self { session: SessionId(session.parse().ok()?), seq: seq.parse().ok()? })
        };
        parse().ok_or_else(|| Error::invalid(format!("{text:?} is not a transaction id; one looks like 12-345")))
    }
}

/// The `index`th block that a transaction stored. A task that wakes late can therefore only make garbage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId {
    pub txn: TxnId,
    pub index: u32,
}

impl fmt::Display for BlockId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.txn, self.index)
    }
}

/// One copy of a block on one datanode. The datanode draws `nonce` each time it stores the block, so a late order
/// to delete a surplus copy cannot hit one that was made afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CopyId {
    pub block: BlockId,
    pub nonce: u32,
}

/// The `index`th file, folder or link that a transaction made. Replaying its operations yields the same ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct InodeId {
    pub txn: TxnId,
    pub index: u32,
}

impl InodeId {
    /// No client has session 0.
    pub const ROOT: Self = Self { txn: TxnId { session: SessionId(0), seq: 0 }, index: 0 };
}

impl fmt::Display for InodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.txn, self.index)
    }
}

/// A node's name, such as `dn7`: up to 20 letters, digits, `-` and `_`. It is kept inline, as block rows hold several.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeName(ArrayString<20>);

impl NodeName {
    /// It names no node, and sorts before all that do.
    pub const MIN: Self = Self(ArrayString::new_const());

    /// If it is the name of a disk that a datanode has added, such as `dn1.k3f7`, then that datanode's.
    pub fn adder(self) -> Option<Self> {
        ArrayString::from(self.split_once('.')?.0).ok().map(Self)
    }
}

impl FromStr for NodeName {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let is_plain =
            |part: &str| !part.is_empty() && part.bytes().all(|b| b.is_ascii_alphanumeric() || b == b'-' || b == b'_');
        let plain = text.splitn(2, '.').all(is_plain);
        match ArrayString::from(text) {
            Ok(name) if plain => Ok(Self(name)),
            _ => Err(Error::invalid(format!("{text:?} cannot name a node; use 1 to 20 letters, digits, - and _"))),
        }
    }
}

impl Deref for NodeName {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for NodeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self)
    }
}

impl fmt::Debug for NodeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self)
    }
}
