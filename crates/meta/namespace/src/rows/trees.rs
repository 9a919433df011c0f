//! The rows of folders' totals and quotas. [`crate::sequencer::totals`] keeps them.

use std::ops::{Add, Neg, Range};

use pactfs_types::op::Kind;
use pactfs_types::quota::{Quota, QuotaUsage};
use pactfs_types::{FsPath, InodeId};
use serde::{Deserialize, Serialize};

use crate::rows::key::{Key, Table};
use crate::rows::view::ReadView;

const TOTALS: u8 = 0;
const QUOTA: u8 = 1;
/// Since format 5.
const CARRY: u8 = 2;

/// What some names add up to, or a change to that. Since format 4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sums {
    pub bytes: i128,
    /// Of every kind.
    pub names: i64,
    pub files: i64,
    pub folders: i64,
    /// The names of files that have a further counted name, in any tree.
    pub linked: i64,
    /// The folders whose count has not ended.
    pub unfinished: i64,
}

impl Sums {
    pub fn of_name(kind: Kind, size: u64) -> Self {
        let (files, folders) = ((kind == Kind::File).into(), (kind == Kind::Dir).into());
        Self { bytes: size.into(), names: 1, files, folders, ..Self::default() }
    }

    /// A sum can be below zero for a moment, when a removal overtakes a [carry](carry_key).
    pub fn usage(self) -> QuotaUsage {
        QuotaUsage { bytes: self.bytes.max(0).unsigned_abs(), files: self.names.max(0).unsigned_abs() }
    }

    fn zip(self, other: Self, bytes: i128, count: impl Fn(i64, i64) -> i64) -> Self {
        Self {
            bytes,
            names: count(self.names, other.names),
            files: count(self.files, other.files),
            folders: count(self.folders, other.folders),
            linked: count(self.linked, other.linked),
            unfinished: count(self.unfinished, other.unfinished),
        }
    }
}

impl Add for Sums {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.zip(other, self.bytes + other.bytes, |a, b| a + b)
    }
}

impl Neg for Sums {
    type Output = Self;

    fn neg(self) -> Self {
        self.zip(self, -self.bytes, |a, _| -a)
    }
}

/// Which of a folder's own names are counted. Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum CountedNames {
    /// This one and those before it. No name is empty, so a count begins there.
    UpTo(String),
    All,
}

/// A folder's totals. Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TreeRow {
    /// Of its counted names, and of the trees below those.
    pub sums: Sums,
    pub counted: CountedNames,
    /// The folder that holds it, if its name there is counted.
    pub above: Option<InodeId>,
}

impl TreeRow {
    pub fn key(folder: InodeId) -> Key {
        Self::keys().start.with(folder)
    }

    pub fn keys() -> Range<Key> {
        Key::new(Table::Tree).with(TOTALS).all()
    }

    pub fn counts(&self, name: &str) -> bool {
        match &self.counted {
            CountedNames::UpTo(last) => name <= last.as_str(),
            CountedNames::All => true,
        }
    }
}

/// Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FolderQuota {
    pub quota: Quota,
    /// Where the folder was when this was set.
    pub set_at: FsPath,
}

impl FolderQuota {
    pub fn key(folder: InodeId) -> Key {
        Self::keys().start.with(folder)
    }

    pub fn keys() -> Range<Key> {
        Key::new(Table::Tree).with(QUOTA).all()
    }
}

/// For the key of a [`TreeRow`] or of a [`FolderQuota`].
pub(crate) fn folder_of(key: &Key) -> InodeId {
    key.parts().skip::<u8>().take()
}

/// The row of a *carry*: the [`Sums`] that a folder's totals include, and those of the folders above it do not yet.
pub(crate) fn carry_key(folder: InodeId) -> Key {
    Key::new(Table::Tree).with(CARRY).with(folder)
}

pub(crate) fn counted_key(file: InodeId, folder: InodeId) -> Key {
    Key::new(Table::Counted).with((file, folder))
}

impl<'a> ReadView<'a> {
    pub(crate) fn tree(self, folder: InodeId) -> Option<TreeRow> {
        self.get(&TreeRow::key(folder))
    }

    pub(crate) fn carry(self, folder: InodeId) -> Sums {
        self.get(&carry_key(folder)).unwrap_or_default()
    }

    pub(crate) fn has_carries(self) -> bool {
        self.rows_expecting(1, Key::new(Table::Tree).with(CARRY).all()).next().is_some()
    }

    /// The folders that count `file`, each with the number of its counted names there.
    pub(crate) fn counted_in(self, file: InodeId) -> impl Iterator<Item = (InodeId, u64)> + 'a {
        let rows = self.scan(Key::new(Table::Counted).with(file).all());
        rows.map(|(key, names)| (key.parts().skip::<InodeId>().take(), names))
    }
}
