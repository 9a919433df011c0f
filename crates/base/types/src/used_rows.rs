//! The rows that a task has read and written, with their values. They tell whether its job may be resumed, and is up to date.
//!
//! Rows are named by inode and not by path, so links, `..` and moves have been resolved by whoever did the reading. Rows of
//! permissions, and all that lies in the jobs' own folder, are left out. Since format 2.

use std::collections::BTreeMap;
use std::num::Wrapping;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::kind::Kind;
use crate::{FsPath, InodeId, Position, TxnId, wire};

/// The largest note, and so the most that a task's rows may take in one.
pub const NOTE_BYTES_MAX: usize = 256 << 10;

/// The most that one [`UsedRows`] may take, by [`NameRow::bytes`]. It then fits in one answer.
pub const USED_ROWS_BYTES_MAX: usize = 24 << 20;

/// Since format 2.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsedRows {
    pub read: Vec<ReadRow>,
    /// The names that it gives, replaces or removes, as it leaves them.
    pub names_written: Vec<NameRow>,
    /// The folders that `mkdir -p` has made, each after the one that holds it. At the commit each is merged with any folder
    /// that has taken its name meanwhile.
    pub parents_made: Vec<NameRow>,
    /// With the digest of the new note.
    pub notes_written: Vec<(InodeId, u64)>,
    /// The older files and folders that it changes.
    pub inodes_written: Vec<(InodeId, InodeChange)>,
}

/// A template for a note, into which the coordinator puts a transaction's [`UsedRows`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoteOfRows {
    /// The encoded rows go between these two.
    pub before: Bytes,
    pub after: Bytes,
    /// The whole note, if there are no rows, and if they do not fit.
    pub if_none: Bytes,
    pub if_too_many: Bytes,
}

impl NoteOfRows {
    /// `rows` is `None` if they are too many to tell.
    pub fn fill(&self, rows: Option<&UsedRows>) -> Bytes {
        let Some(rows) = rows else { return self.if_too_many.clone() };
        if *rows == UsedRows::default() {
            return self.if_none.clone();
        }
        let note = [&self.before[..], &wire::encode(rows), &self.after].concat();
        if note.len() <= NOTE_BYTES_MAX { note.into() } else { self.if_too_many.clone() }
    }
}

/// Since format 2.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ReadRow {
    /// The reader has looked at it, or at something below it. For a file that counts as reading its bytes.
    Name(NameRow),
    /// The reader has only written there, or further down. Beside the same row as a `Name`, it says that only a kernel missed
    /// the name, in making it.
    Passed(NameRow),
    /// A folder, and the sum of each name's [`listing_share`].
    Listing(InodeId, u64),
    /// With its digest.
    Note(InodeId, u64),
    /// The snapshot of this name or else all of users' snapshots, and the digest of their positions by name.
    Snapshots(Option<String>, u64),
    /// Since format 6. It is [obsolete](Self::is_obsolete), as are the next three.
    Attributes(AttributesRow),
    /// Since format 7.
    Began(Position),
    /// Since format 7.
    Counts { inode: InodeId, links_gained: i64, storage: Option<u64> },
    /// Since format 7.
    SnapshotRights { snapshot: String, path: FsPath, rights: u64 },
    /// The absolute target of a link that it has made. It is for its worker, and no part of a record. Since format 7.
    LinkTarget(String),
    /// Since format 7. It is obsolete too.
    UncountedTree,
}

/// Digests of an inode's attributes, which only the records of formats 6 and 7 have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttributesRow {
    pub inode: InodeId,
    pub found: u64,
    pub left: u64,
}

/// Since format 2.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NameRow {
    pub folder: InodeId,
    pub name: String,
    pub occupant: Occupant,
}

/// What has a name. Since format 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Occupant {
    Nothing,
    Folder(InodeId),
    File(InodeId, BytesVersion),
    /// With the digest of its target.
    Link(u64),
    Fifo,
    Socket,
}

/// The fields of these names in [`Stat`](crate::op::Stat). Since format 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BytesVersion {
    pub changed: Position,
    pub changed_by: TxnId,
    pub changed_before_job: Position,
}

/// Each includes those before it. Since format 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum InodeChange {
    /// Its times, or its count of links.
    Times,
    /// Its mode, ACLs, owner or group.
    Permissions,
    /// A file's bytes.
    Bytes,
}

pub fn digest(value: &impl Serialize) -> u64 {
    xxh3_64(&wire::encode(value))
}

pub fn listing_share(name: &str, kind: Kind) -> Wrapping<u64> {
    Wrapping(digest(&(name, kind)))
}

impl ReadRow {
    pub fn snapshots(wanted: Option<String>, positions: impl IntoIterator<Item = (String, Position)>) -> Self {
        Self::Snapshots(wanted, digest(&BTreeMap::from_iter(positions)))
    }

    /// Whether only the records of releases before 0.8.0 have it. Those compared attributes by value.
    pub fn is_obsolete(&self) -> bool {
        matches!(
            self,
            Self::Attributes(_)
                | Self::Began(_)
                | Self::Counts { .. }
                | Self::SnapshotRights { .. }
                | Self::UncountedTree
        )
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Name(row) | Self::Passed(row) => row.bytes(),
            Self::Snapshots(Some(name), _) | Self::LinkTarget(name) => size_of::<Self>() + name.len(),
            Self::SnapshotRights { snapshot, path, .. } => size_of::<Self>() + snapshot.len() + path.as_str().len(),
            _ => size_of::<Self>(),
        }
    }
}

impl NameRow {
    /// About how much memory it takes, which is more than it takes on the wire.
    pub fn bytes(&self) -> usize {
        size_of::<ReadRow>() + self.name.len()
    }
}

impl Occupant {
    pub fn new(inode: InodeId, kind: Kind, target: &Option<String>, version: BytesVersion) -> Self {
        match kind {
            Kind::File => Self::File(inode, version),
            Kind::Dir => Self::Folder(inode),
            Kind::Symlink => Self::Link(digest(target)),
            Kind::Fifo => Self::Fifo,
            Kind::Socket => Self::Socket,
        }
    }

    pub fn kind(self) -> Option<Kind> {
        match self {
            Self::Nothing => None,
            Self::Folder(_) => Some(Kind::Dir),
            Self::File(..) => Some(Kind::File),
            Self::Link(_) => Some(Kind::Symlink),
            Self::Fifo => Some(Kind::Fifo),
            Self::Socket => Some(Kind::Socket),
        }
    }

    /// Only a file or a folder has rows of its own.
    pub fn inode(self) -> Option<InodeId> {
        if let Self::Folder(inode) | Self::File(inode, _) = self { Some(inode) } else { None }
    }

    /// Whether they are one thing, in whatever versions.
    pub fn is_same(self, other: Self) -> bool {
        self == other || (self.kind() == other.kind() && self.inode().is_some() && self.inode() == other.inode())
    }

    /// What it adds to its folder's listing under this name.
    pub fn share(self, name: &str) -> Wrapping<u64> {
        self.kind().map_or(Wrapping(0), |kind| listing_share(name, kind))
    }
}
