//! An open transaction: one snapshot, a private write set over it, and a read set.
//!
//! Serializability rests on one rule, which every operation must keep. Each answer, errors included, must follow from
//! the transaction's own writes and from what its read set records. Then, if those reads still hold at commit, running
//! the transaction at that moment would have given the same answers. Only times of modification are exempt:
//! they are the snapshot's too, but are not validated. A transaction that is told what cannot be validated can no longer write.
//!
//! A transaction may choose [`snapshot_isolation`] instead.
//!
//! [`run`] carries out its steps, with the operations in [`names`], [`files`], [`attributes`], [`xattrs`] and
//! [`inspect`]. [`validate`] checks the read set at commit.

mod attributes;
pub(crate) mod census;
mod changes;
mod confinement;
mod content;
mod coverage;
mod facts;
mod files;
mod finding;
mod folder_quotas;
mod held;
mod holds;
mod inspect;
mod keeping;
mod lasting;
mod merge;
mod merged;
mod names;
mod objects;
mod open_files;
mod packed;
mod present_rights;
mod reads;
mod removal;
mod resolve;
mod revive;
mod run;
mod schedules;
mod site;
mod snapshot_isolation;
mod system;
mod trace;
mod trail;
mod used_rows;
mod validate;
mod writes;
mod xattrs;

use std::collections::BTreeMap;
use std::sync::Arc;

use pactfs_types::batch::RowValue;
use pactfs_types::coding::Coding;
use pactfs_types::op::Kind;
use pactfs_types::{Error, Format, InodeId, Position, Result, TaskLabel, TxnId, User};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use self::content::{FileEdits, Loan, Patch};
pub use self::coverage::{Coverage, RowHash};
use self::holds::Held;
pub use self::inspect::answer_bytes;
pub(crate) use self::merge::Merge;
use self::merge::Parents;
pub use self::reads::Contested;
use self::reads::{CheckedPrefix, ReadSet};
pub use self::trace::Trace;
pub(crate) use self::writes::Touch;
use self::writes::{EDIT_BYTES, WriteSet};
use crate::rows::homes::home_key;
use crate::rows::key::{Key, Table};
use crate::rows::snapshot::Snapshot;
use crate::rows::staged::Staging;
use crate::rows::view::{ReadView, decode};
use crate::rows::{DirEntry, Inode};
use crate::sequencer::Thresholds;
use crate::sequencer::prepared::Prepared;

/// Lower indexes are the root's and the list of named pins', which even a transaction with the id 0-0 did not make.
const FIRST_INODE_INDEX: u32 = 2;

pub struct Transaction {
    id: TxnId,
    user: Arc<User>,
    snapshot: Arc<Snapshot>,
    now_ns: i64,
    inodes_made: u32,
    only_frees: bool,
    /// See [`snapshot_isolation`].
    is_snapshot_isolated: bool,
    pub(crate) is_beyond_limits: bool,
    failed_copy: Option<Box<Error>>,
    /// The file that is as good as open, because the running step has expected or overwritten it.
    expected: Option<InodeId>,
    /// How many names of each path the running step has [confined](confinement).
    confined_depth: usize,
    /// The running step's.
    umask: u16,
    /// How many inodes earlier steps have made.
    inodes_before_step: u32,
    /// What the running step may still spend, or `None` once it has asked for more.
    work_left: Option<usize>,
    /// A copy of more extents has a [`Loan`] of them.
    unborrowed_extents_max: usize,
    rechecks_rights: bool,
    /// If it has an administrator's rights: the role of its client.
    superuser_of: Option<pactfs_types::Role>,
    /// The rows by which rights are rechecked.
    present: Option<Arc<Snapshot>>,
    label: Option<TaskLabel>,
    held: Held,
    open_files: holds::OpenFiles,
    parents: Parents,
    /// While somebody asks: the folders and links that walks pass, in order.
    way: Option<Vec<(Key, DirEntry)>>,
    /// While somebody asks: the path that the walk is looking for, without the links that it has passed.
    sought: Option<String>,
    reads: ReadSet,
    checked: CheckedPrefix,
    pub(crate) writes: WriteSet,
    pub(crate) staging: Staging,
    /// Its next step drops this.
    pub(crate) prepared: Option<Box<Prepared>>,
    pub trace: Trace,
}

/// One of a transaction's own blocks, which its commit needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NamedBlock {
    pub index: u32,
    /// The block must be at least this long.
    pub bytes_used: u32,
    pub copies: u8,
}

impl Transaction {
    /// The caller keeps `snapshot` pinned until the transaction has ended, or its commit is in a draft.
    pub fn new(id: TxnId, user: Arc<User>, snapshot: Arc<Snapshot>, now_ns: i64) -> Self {
        Self {
            id,
            user,
            snapshot,
            now_ns,
            inodes_made: 0,
            only_frees: true,
            is_snapshot_isolated: false,
            is_beyond_limits: false,
            failed_copy: None,
            expected: None,
            confined_depth: 0,
            umask: 0,
            inodes_before_step: 0,
            work_left: Some(usize::MAX),
            unborrowed_extents_max: Thresholds::USUAL.round_extents_max,
            rechecks_rights: false,
            superuser_of: None,
            present: None,
            label: None,
            held: Held::default(),
            open_files: Default::default(),
            parents: Parents::default(),
            way: None,
            sought: None,
            reads: ReadSet::default(),
            checked: CheckedPrefix::default(),
            writes: WriteSet::new(),
            staging: Staging::new(),
            prepared: None,
            trace: Trace::default(),
        }
    }

    /// For steps that only read, and that nothing will be committed after. It need not remember what they read.
    pub fn for_query(user: Arc<User>, snapshot: Arc<Snapshot>) -> Self {
        Self { reads: ReadSet::forgetful(), ..Self::new(TxnId::default(), user, snapshot, 0) }
    }

    pub fn with_thresholds(self, thresholds: Thresholds) -> Self {
        Self { unborrowed_extents_max: thresholds.round_extents_max, ..self }
    }

    /// Exempts it from quotas and from the bound on named snapshots. This is for a commit that all others wait for, so that
    /// nobody could make room for it.
    pub fn beyond_limits(self) -> Self {
        Self { is_beyond_limits: true, ..self }
    }

    pub fn id(&self) -> TxnId {
        self.id
    }

    pub fn snapshot(&self) -> Position {
        self.snapshot.position()
    }

    pub fn user(&self) -> &User {
        &self.user
    }

    pub fn label(&self) -> Option<&TaskLabel> {
        self.label.as_ref()
    }

    /// About how much memory it holds.
    pub fn memory_bytes(&self) -> usize {
        self.writes.memory_bytes() + self.reads.bytes() + self.held.bytes + self.trace.bytes()
    }

    /// How many edits it has made to files' bytes, besides the first to each.
    pub fn scattered_writes(&self) -> usize {
        self.writes.edits - self.writes.contents.len()
    }

    /// About how much its commit has to go through.
    pub fn bytes(&self) -> usize {
        self.writes.bytes() + self.writes.removed_bytes + self.reads.bytes() + self.held.bytes + self.trace.bytes()
    }

    /// Whether all that it changes, if anything, is to remove or truncate.
    pub fn only_frees(&self) -> bool {
        self.only_frees || !self.has_writes()
    }

    /// When each row of a file or folder that it replaces or removes was written, and its size. An inode's row stands
    /// for the extents that a truncation drops.
    pub fn rows_given_up(&self) -> impl Iterator<Item = (Position, usize)> {
        let (view, snapshots) = (self.snapshot.view(), Key::new(Table::NamedPin).all());
        let replaced = self.writes.rows.rows.keys().filter(move |key| !snapshots.contains(key)).cloned();
        let homes = self.writes.shifts.keys().map(|&(file, folder)| home_key(file, folder));
        let keys = replaced.chain(homes).chain(self.writes.contents.keys().map(|file| Inode::key(*file)));
        keys.filter_map(move |key| view.row(&key)).map(|row| (row.written, row.value.len()))
    }

    /// About how much it has yet to add to batches.
    pub fn written_bytes(&self) -> usize {
        let staged = self.staging.values().map(|staged| staged.extents).sum();
        self.writes.bytes() + self.writes.borrowed.saturating_sub(staged) * EDIT_BYTES
    }

    pub fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    /// The transaction's own blocks that its surviving writes use, in order of index.
    pub fn blocks_named(&self) -> Vec<NamedBlock> {
        let mut named = BTreeMap::new();
        for (file, content) in self.contents() {
            let (copies, _) = self.storage_of(file);
            for extent in content.may_survive().filter(|extent| extent.block.txn == self.id) {
                let index = extent.block.index;
                let block = named.entry(index).or_insert(NamedBlock { index, bytes_used: 0, copies });
                block.bytes_used = block.bytes_used.max(extent.block_offset + extent.bytes);
                block.copies = block.copies.max(copies);
            }
        }
        named.into_values().collect()
    }

    /// The files whose bytes the commit changes.
    pub(crate) fn contents(&self) -> impl Iterator<Item = (InodeId, &FileEdits)> {
        self.writes.contents.iter().map(|(&file, content)| (file, content)).filter(|&(file, _)| !self.discarded(file))
    }

    pub(crate) fn storage_of(&self, file: InodeId) -> (u8, Coding) {
        self.view().get::<Inode>(&Inode::key(file)).map(|inode| (inode.copies, inode.coding)).unwrap_or_default()
    }

    pub(crate) fn made(&self, inode: InodeId) -> bool {
        inode.txn == self.id && inode.index >= FIRST_INODE_INDEX
    }

    /// Whether this made the file or link and then removed its last name, so that the commit need not mention it.
    pub(crate) fn discarded(&self, inode: InodeId) -> bool {
        self.made(inode)
            && self.writes.touches.get(&inode).is_some_and(|touch| touch.kind != Kind::Dir && touch.links < 0)
    }

    /// The snapshot under this transaction's rows. Reading through it records nothing.
    fn view(&self) -> ReadView<'_> {
        self.snapshot.view().under(self.writes.layers())
    }

    fn read_bytes(&mut self, key: Key) -> Option<RowValue> {
        if let Some(own) = self.writes.rows.rows.get(&key) {
            own.iter().for_each(|value| self.parents.read_own(&key, value));
            return own.clone();
        }
        let row = self.snapshot.view().row(&key);
        self.reads.row(key, row.is_some());
        row.map(|row| row.value)
    }

    fn read<T: DeserializeOwned>(&mut self, key: Key) -> Option<T> {
        self.read_bytes(key).map(|value| decode(&value))
    }

    /// As `read`, for the name or the inode of a folder that a path leads through.
    fn read_on_the_way<T: DeserializeOwned>(&mut self, key: Key) -> Option<T> {
        if self.writes.rows.rows.contains_key(&key) {
            return self.read(key);
        }
        let row = self.snapshot.get_cached(&key);
        self.reads.row(key, row.is_some());
        row
    }

    fn read_folder(&mut self, folder: InodeId) -> Result<Inode> {
        self.read_on_the_way(Inode::key(folder)).ok_or_else(|| self.snapshot_lost())
    }

    fn read_inode(&mut self, inode: InodeId) -> Result<Inode> {
        self.read(Inode::key(inode)).ok_or_else(|| self.snapshot_lost())
    }

    fn put<T: Serialize>(&mut self, key: Key, value: &T) {
        self.writes.put(key, Some(RowValue::encoding(value)));
    }

    fn put_inode(&mut self, id: InodeId, inode: &Inode) {
        self.writes.put(Inode::key(id), Some(inode.encoded()));
    }

    fn delete(&mut self, key: Key) {
        if self.reads.saw_absent(&key) {
            self.writes.withdraw(key);
        } else {
            self.writes.put(key, None);
        }
    }

    /// For `what` the program of format 1 cannot read.
    fn require_format_2(&self, what: &str) -> Result<()> {
        if self.view().had_format(Format(2), self.snapshot()) { Ok(()) } else { Err(Error::before_finalize(what)) }
    }

    /// A row that must exist is missing, which can happen only to a snapshot that is not pinned.
    pub(crate) fn snapshot_lost(&self) -> Error {
        Error::expired(format!("the snapshot of transaction {} is no longer kept; run it again", self.id))
    }
}
