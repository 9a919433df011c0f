//! The schema: what the filesystem's rows hold. [`Table`] lists their keys.
//!
//! Whatever a transaction can read is in a versioned row, split so finely that reading one thing never depends on
//! another: a file's size is not in its inode, and a folder has no row that lists its names.

pub(crate) mod base;
pub(crate) mod changes;
pub(crate) mod coding;
pub(crate) mod eras;
pub(crate) mod extents;
pub(crate) mod homes;
pub(crate) mod key;
pub(crate) mod latest;
mod open_files;
pub(crate) mod patch_index;
pub(crate) mod patch_log;
pub(crate) mod patches;
pub(crate) mod quotas;
pub(crate) mod recent_writes;
pub(crate) mod row_cache;
pub(crate) mod snapshot;
pub(crate) mod staged;
pub(crate) mod tombstones;
pub(crate) mod trees;
pub(crate) mod view;

use std::ops::Range;

use pactfs_types::acl::{Acls, Permissions};
use pactfs_types::batch::RowValue;
use pactfs_types::coding::Coding;
use pactfs_types::file_ranges::FileRanges;
use pactfs_types::format::Since;
use pactfs_types::op::{Kind, NamedSnapshot};
use pactfs_types::used_rows::BytesVersion;
use pactfs_types::{FilesystemId, Format, InodeId, Position, TxnId};
use serde::{Deserialize, Serialize};

use crate::rows::key::{Key, Table};
use crate::rows::view::{ReadView, decode};

pub(crate) const SET_USER_ID: u16 = 0o4000;
pub(crate) const SET_GROUP_ID: u16 = 0o2000;

/// Stands for the list of named snapshots, so that reading it is validated as a folder's listing is.
pub(crate) const NAMED_PINS: InodeId = InodeId { index: 1, ..InodeId::ROOT };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DirEntry {
    pub inode: InodeId,
    pub kind: Kind,
}

impl DirEntry {
    pub fn key(folder: InodeId, name: &str) -> Key {
        Key::new(Table::Entry).with(folder).with_name(name)
    }

    /// The folder in which `key` is a name, if it is one.
    pub fn folder(key: &Key) -> Option<InodeId> {
        key.is_in(Table::Entry).then(|| key.parts().take())
    }

    pub fn name(key: &Key) -> &str {
        key.parts().skip::<InodeId>().name()
    }

    /// The keys of a folder's entries.
    pub fn after(folder: InodeId, name: Option<&str>) -> Range<Key> {
        let all = Key::new(Table::Entry).with(folder).all();
        name.map_or(all.start, |name| Self::key(folder, name).successor())..all.end
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Inode {
    pub kind: Kind,
    pub mode: u16,
    pub owner: String,
    pub group: String,
    pub copies: u8,
    pub target: Option<String>,
    pub created_ns: i64,
    /// Only for folders other than the root: the folder that holds this one, or held it last.
    pub parent: Option<InodeId>,
    #[serde(with = "Since::<4>")]
    pub coding: Coding,
    /// For all but folders: the folder that held it when it was first committed. It is there still, unless it has [`homes`].
    #[serde(with = "Since::<4>")]
    pub born_in: Option<InodeId>,
    #[serde(with = "Since::<8>")]
    pub acls: Acls,
}

impl Inode {
    pub fn key(inode: InodeId) -> Key {
        Key::new(Table::Inode).with(inode)
    }

    /// Its row, in the earliest format that holds all of it.
    pub fn encoded(&self) -> RowValue {
        let without_acls = format_for(self.coding != Coding::None || self.born_in.is_some());
        (if self.acls.is_none() { without_acls } else { Format(8) }).apply(|| RowValue::encoding(self))
    }

    pub fn permissions(&self) -> Permissions<'_> {
        Permissions { owner: &self.owner, group: &self.group, mode: self.mode, acls: &self.acls }
    }

    /// See [`Acls::plain_mode`].
    pub fn plain_mode(&self) -> u16 {
        self.acls.plain_mode(self.mode)
    }

    /// Whether what is made in this folder inherits the same as in `other`.
    pub fn bequeaths_as(&self, other: &Self) -> bool {
        (self.copies, self.coding, self.group_passed_on()) == (other.copies, other.coding, other.group_passed_on())
            && self.acls.default_acl() == other.acls.default_acl()
    }

    /// Its mode once somebody has changed what it does or whose it is, after which it must run with nobody's rights.
    pub fn mode_without_set_id(&self) -> u16 {
        if self.kind == Kind::Dir { self.mode } else { self.mode & !(SET_USER_ID | SET_GROUP_ID) }
    }

    pub fn group_passed_on(&self) -> Option<&str> {
        (self.mode & SET_GROUP_ID != 0).then_some(&self.group)
    }
}

/// Next to the inode's, so that one read from the disk brings both rows.
pub(crate) fn size_key(file: InodeId) -> Key {
    Inode::key(file).with(0u8)
}

pub(crate) fn is_size_key(key: &Key) -> bool {
    key.is_in(Table::Inode) && !key.parts().skip::<InodeId>().is_empty()
}

pub(crate) fn note_key(inode: InodeId) -> Key {
    Key::new(Table::Note).with(inode)
}

/// When a folder was last renamed, in nanoseconds since 1970. Since format 9.
pub(crate) fn moved_key(folder: InodeId) -> Key {
    Key::new(Table::Removers).with(folder).with(0u8)
}

pub(crate) fn site_key() -> Key {
    Key::new(Table::Setting).with(0_u8)
}

pub(crate) fn xattrs_key(inode: InodeId) -> Key {
    Key::new(Table::Xattrs).with(inode)
}

/// The rows that few inodes have, and that go wherever theirs does.
pub(crate) fn attachment_keys(inode: InodeId) -> [Key; 2] {
    [note_key(inode), xattrs_key(inode)]
}

pub(crate) fn kept_files_key(name: &str) -> Key {
    Key::new(Table::KeptFiles).with_name(name)
}

pub(crate) fn named_pin_key(name: &str) -> Key {
    Key::new(Table::NamedPin).with_name(name)
}

/// The fields of an inode that many commits change at once. No row means the default, so that most files, which are
/// written once by the transaction that makes them, never have one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct InodeActivity {
    /// The last batch that changed a folder's names or a file's bytes, if any did since it was made, or that made a file
    /// with its note.
    pub changed: Position,
    /// The last transaction that did so, unless that is the one which made it.
    pub changed_by: Option<TxnId>,
    /// If that was a task's: a hash of its job's user and name, and the last change that was not that job's.
    pub job: Option<(u64, Position)>,
    /// `None` means when it was made.
    pub mtime_ns: Option<i64>,
    /// The entries that name it, those in removed trees that are not yet taken apart included. A folder has none
    /// while it waits to be taken apart.
    pub links: u64,
    /// The last batch that gave it a further name, if any did. Of the folder of what is kept: that brought a tree back.
    pub linked: Position,
    /// Small or cut extents made since the file was last queued for compaction.
    pub fragments: u32,
    #[serde(with = "Since::<2>")]
    pub atime_ns: Option<i64>,
    #[serde(with = "Since::<2>")]
    pub ctime: ChangeTime,
    /// If the last changes only appended: what `changed` was before them.
    #[serde(with = "Since::<2>")]
    pub rewritten: Option<Position>,
}

/// An inode's ctime, which is nearly always one of its other times and then takes one byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ChangeTime {
    WhenMade,
    /// Format 1 keeps no ctime, and this is the nearest.
    #[default]
    WhenModified,
    At(i64),
}

impl Default for InodeActivity {
    fn default() -> Self {
        Self {
            changed: Position(0),
            changed_by: None,
            job: None,
            mtime_ns: None,
            atime_ns: None,
            ctime: ChangeTime::WhenMade,
            rewritten: None,
            links: 1,
            linked: Position(0),
            fragments: 0,
        }
    }
}

impl InodeActivity {
    pub fn key(inode: InodeId) -> Key {
        Key::new(Table::Activity).with(inode)
    }

    pub fn version(&self, inode: InodeId) -> BytesVersion {
        let (changed, changed_by) = (self.changed, self.changed_by.unwrap_or(inode.txn));
        BytesVersion { changed, changed_by, changed_before_job: self.job.map_or(changed, |(_, before)| before) }
    }

    /// `None` means when it was made.
    pub fn ctime_ns(&self) -> Option<i64> {
        match self.ctime {
            ChangeTime::WhenMade => None,
            ChangeTime::WhenModified => self.mtime_ns,
            ChangeTime::At(ns) => Some(ns),
        }
    }

    /// Call it after each change of `mtime_ns`.
    pub fn set_ctime(&mut self, ns: i64) {
        self.ctime = if self.mtime_ns == Some(ns) { ChangeTime::WhenModified } else { ChangeTime::At(ns) };
    }
}

/// Totals, kept in memory by the sequencer and written once for each batch that changes them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Those in a removed tree count until it is taken apart.
    pub files: u64,
    pub named_pins: u64,
    pub blocks: u64,
    /// The size of the blocks that the newest version of some file uses, each counted once whatever its copies.
    pub live_bytes: u64,
    /// The size of the blocks that only superseded versions use, counted likewise.
    pub pinned_bytes: u64,
    /// The size of the copies that their datanodes have yet to delete.
    pub doomed_bytes: u64,
    pub under_replicated_blocks: u64,
    /// The queue of deferred work holds the numbers from `work_done` up to `work_queued`.
    pub work_done: u64,
    pub work_queued: u64,
    #[serde(with = "Since::<4>")]
    pub coded_blocks: u64,
    #[serde(with = "Since::<4>")]
    pub blocks_awaiting_coding: u64,
}

/// Where the filesystem's id is, once one that began in format 1 has been upgraded.
pub(crate) fn moved_filesystem_key() -> Key {
    Key::new(Table::Filesystem).with(2_u8)
}

/// The format for a row that may say something of coding. Most have nothing to say, and stay as short as they were.
pub(crate) fn format_for(mentions_coding: bool) -> Format {
    if mentions_coding { Format(4) } else { Format::FIRST }
}

pub(crate) fn add(count: u64, change: i64) -> u64 {
    count.checked_add_signed(change).expect("no count goes below zero")
}

impl<'a> ReadView<'a> {
    /// `None` until the store is formatted.
    pub fn filesystem(self) -> Option<FilesystemId> {
        self.get(&moved_filesystem_key()).or_else(|| self.get(&Key::new(Table::Filesystem)))
    }

    /// The format in which the cluster writes. `None` until there is a filesystem.
    pub fn format_in_force(self) -> Option<Format> {
        self.get(&Key::new(Table::Format)).or_else(|| self.filesystem().map(|_| Format::FIRST))
    }

    /// Whether `format` was in force at `position`. Unlike the newest format, that is the same when a transaction is replayed.
    pub(crate) fn had_format(self, format: Format, position: Position) -> bool {
        self.row(&Key::new(Table::Format)).is_some_and(|row| match decode::<Format>(&row.value) {
            newest if newest == format => row.written <= position,
            newest => newest > format,
        })
    }

    /// When the store was formatted, since 1970.
    pub fn formatted_ms(self) -> Option<u64> {
        self.get::<Inode>(&Inode::key(InodeId::ROOT)).map(|root| root.created_ns as u64 / 1_000_000)
    }

    /// As of the last sealed batch.
    pub fn counters(self) -> Counters {
        self.get(&Key::new(Table::Counters)).unwrap_or_default()
    }

    /// Who owns what is at `path`. It follows no link, and checks no permission.
    pub fn owner_at(self, path: &pactfs_types::FsPath) -> Option<String> {
        Some(self.get::<Inode>(&Inode::key(self.inode_at(path)?))?.owner)
    }

    pub(crate) fn inode_at(self, path: &pactfs_types::FsPath) -> Option<InodeId> {
        let child = |folder, name| Some(self.get::<DirEntry>(&DirEntry::key(folder, name))?.inode);
        path.names().try_fold(InodeId::ROOT, child)
    }

    pub fn named_pin(self, name: &str) -> Option<NamedSnapshot> {
        self.get(&named_pin_key(name))
    }

    pub fn kept_files(self, pin: &str) -> Option<FileRanges> {
        self.get(&kept_files_key(pin))
    }

    pub fn is_narrowed(self, pin: &str) -> bool {
        self.row(&kept_files_key(pin)).is_some()
    }

    pub fn named_pins(self) -> impl Iterator<Item = NamedSnapshot> + 'a {
        self.scan(Key::new(Table::NamedPin).all()).map(|(_, pin)| pin)
    }

    pub(crate) fn size(self, file: InodeId) -> u64 {
        self.shape(file).map_or(0, |shape| shape.size)
    }

    pub(crate) fn activity(self, inode: InodeId) -> InodeActivity {
        self.get(&InodeActivity::key(inode)).unwrap_or_default()
    }
}
