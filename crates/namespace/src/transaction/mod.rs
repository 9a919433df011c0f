//! A transaction while it is open: one snapshot, private writes over it, and a record of what was read.
//!
//! Every answer, an error included, must follow from the transaction's own writes and from what its reads record.
//! That is the whole of serializability here: if the reads still hold at commit, running the transaction at that
//! moment would have given the same answers. Times and link counts alone are exempt: they are the
//! snapshot's too, but are not validated.

mod attributes;
mod census;
mod content;
mod files;
mod finding;
mod held;
mod hindsight;
mod inspect;
mod keeping;
mod lasting;
mod merge;
mod names;
mod reads;
mod removal;
mod resolve;
mod system;
mod trail;
mod writes;

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;

use pactfs_types::batch::RowValue;
use pactfs_types::op::{Answer, Kind, Op, StepResult};
use pactfs_types::{Conflict, Error, InodeId, NAME_BYTES_MAX, Position, Read, Result, TaskLabel, TxnId, User, Writer};
use rustc_hash::FxBuildHasher;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use self::census::Census;
pub(crate) use self::content::{Content, Loan, Patch};
use self::held::Held;
pub use self::inspect::answer_bytes;
pub(crate) use self::merge::Merge;
use self::merge::Parents;
pub use self::reads::Contested;
use self::reads::{Checked, READS_MAX, Reads};
use self::resolve::{STICKY, WRITE};
pub(crate) use self::writes::Touch;
use self::writes::{EDIT_BYTES, Writes};
use crate::commit::too_large;
use crate::extents::StoredExtent;
use crate::homes::home_key;
use crate::key::{Key, Table};
use crate::latest::Lookout;
use crate::rows::{Entry, Inode, is_size_key};
use crate::sequencer::{Draft, Thresholds};
use crate::snapshot::Snapshot;
use crate::staging::Staging;
use crate::view::{View, decode};

/// About the most that the answers to one step may take, so that they fit in a frame.
const ANSWER_BYTES_MAX: usize = 32 << 20;
const ANSWER_BYTES_PER_ROW: usize = 32;
/// Lower indexes are the root's and the list of named pins', which even a transaction with the id 0-0 did not make.
const FIRST_INODE_INDEX: u32 = 2;
/// How many stale reads are looked at, to choose the one that a conflict reports.
const STALE_COMPARED_MAX: usize = 64;

pub struct Transaction {
    id: TxnId,
    user: Arc<User>,
    snapshot: Arc<Snapshot>,
    now_ns: i64,
    inodes_made: u32,
    only_frees: bool,
    /// The file that is as good as open, because the running step has expected or overwritten it.
    expected: Option<InodeId>,
    /// What the running step may still spend, or `None` once it has asked for more.
    work_left: Option<usize>,
    /// A copy of more extents has a [`Loan`] of them.
    unborrowed_extents_max: usize,
    hindsight: bool,
    /// If it has an administrator's rights: the role of its client.
    superuser_of: Option<pactfs_types::Role>,
    /// What hindsight goes by.
    present: Option<Arc<Snapshot>>,
    label: Option<TaskLabel>,
    held: Held,
    parents: Parents,
    /// While somebody asks: the folders and links that walks pass, in order.
    way: Option<Vec<(Key, Entry)>>,
    reads: Reads,
    /// Only early checks rely on this. A commit validates everything.
    checked: Checked,
    pub(crate) writes: Writes,
    pub(crate) staging: Staging,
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
            expected: None,
            work_left: Some(usize::MAX),
            unborrowed_extents_max: Thresholds::USUAL.round_extents_max,
            hindsight: false,
            superuser_of: None,
            present: None,
            label: None,
            held: Held::default(),
            parents: Parents::default(),
            way: None,
            reads: Reads::default(),
            checked: Checked::default(),
            writes: Writes::new(),
            staging: Staging::new(),
        }
    }

    /// For steps that only read, and that nothing will be committed after. It need not remember what they read.
    pub fn for_query(user: Arc<User>, snapshot: Arc<Snapshot>) -> Self {
        Self { reads: Reads::forgetful(), ..Self::new(TxnId::default(), user, snapshot, 0) }
    }

    pub fn with_thresholds(self, thresholds: Thresholds) -> Self {
        Self { unborrowed_extents_max: thresholds.round_extents_max, ..self }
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

    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        self.writes.bytes() + self.writes.removed_bytes + self.reads.bytes() + self.held.bytes
    }

    /// Runs one step. If it fails it leaves no writes, but what it read still counts as read.
    pub fn run(&mut self, step: &[Op]) -> StepResult {
        self.run_within(step, &mut { usize::MAX }).expect("no step takes that much work")
    }

    /// Runs one step and takes its work from `budget`, in units of about one row looked up. If that is too little, it
    /// gives up, and the same step must be run next. Running it then has the same effect as if this had not been tried.
    pub fn run_within(&mut self, step: &[Op], budget: &mut usize) -> Option<StepResult> {
        let inodes_made = self.inodes_made;
        (self.expected, self.work_left) = (None, Some(*budget));
        let mut answer_bytes = 0;
        let run_one = |op| {
            self.spend(1)?;
            let answer = self.run_op(op)?;
            let bytes = inspect::answer_bytes(&answer);
            self.owe(bytes / ANSWER_BYTES_PER_ROW);
            answer_bytes += bytes;
            if answer_bytes > ANSWER_BYTES_MAX {
                return Err(Error::invalid("the answers to these operations are too large; send fewer at a time"));
            }
            Ok(answer)
        };
        let result: StepResult = step.iter().map(run_one).collect();
        if result.is_ok() && self.work_left.is_some() {
            self.only_frees &= !Op::may_add_together(step);
            self.writes.keep_step();
            self.held.keep_step();
        } else {
            let replayed = self.writes.undo_step();
            self.owe(replayed);
            self.held.undo_step();
        }
        // A step that is to run again will find its names already looked up, so what it noted of them must stay.
        if result.is_err() && self.work_left.is_some() {
            self.parents.undo_from(InodeId { txn: self.id, index: inodes_made.saturating_add(FIRST_INODE_INDEX) });
        }
        match self.work_left {
            Some(left) => *budget = left,
            None => self.inodes_made = inodes_made,
        }
        self.work_left.map(|_| result)
    }

    /// Nobody hears the error, which only ends the step.
    fn spend(&mut self, rows: usize) -> Result<()> {
        self.work_left = self.work_left.and_then(|left| left.checked_sub(rows));
        self.work_left.map(drop).ok_or_else(|| Error::invalid("the step has used up its budget"))
    }

    /// For work that has been done already. If that was too much, it is the next piece that finds the budget gone.
    fn owe(&mut self, rows: usize) {
        self.work_left = self.work_left.map(|left| left.saturating_sub(rows));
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
            let copies = self.copies_of(file);
            for extent in content.may_survive().filter(|extent| extent.block.txn == self.id) {
                let index = extent.block.index;
                let block = named.entry(index).or_insert(NamedBlock { index, bytes_used: 0, copies });
                block.bytes_used = block.bytes_used.max(extent.block_offset + extent.bytes);
                block.copies = block.copies.max(copies);
            }
        }
        named.into_values().collect()
    }

    fn run_op(&mut self, op: &Op) -> Result<Answer> {
        match op {
            Op::Stat { path, follow } => return self.stat(path, *follow).map(Answer::Stat),
            Op::List { path, after, limit, detail } => {
                return self.list(path, after.as_deref(), *limit, *detail).map(Answer::Listing);
            }
            Op::Locate { path, offset, length } => return self.locate(path, *offset, *length).map(Answer::Located),
            Op::ReadNote { path } => return self.read_note(path).map(Answer::Note),
            Op::Find { inode, seen_at } => return self.find(*inode, seen_at).map(Answer::Path),
            Op::ListSnapshots => return Ok(Answer::Snapshots(self.list_snapshots())),
            Op::Expect { path, inode } => return self.expect(path, *inode).map(|()| Answer::Done),
            Op::Hold { path } => return self.hold(path).map(|()| Answer::Done),
            Op::HoldFolder { path } => return self.hold_folder(path).map(Answer::Stat),
            Op::HasRead { path, offset, length } => {
                return self.has_read(path, *offset, *length).map(|()| Answer::Done);
            }

            Op::Mkdir { path, parents, mode } => self.mkdir(path, *parents, *mode)?,
            Op::Create { path, if_exists, mode } => self.create(path, *if_exists, *mode)?,
            Op::Write { path, at, pieces } => self.write(path, *at, pieces)?,
            Op::Truncate { path, size } => self.truncate(path, *size)?,
            Op::Rename { from, to, replace } => self.rename(from, to, *replace)?,
            Op::Clone { from, to, recursive } => self.clone_to(from, to, *recursive)?,
            Op::Remove { path, what } => self.remove(path, *what)?,
            Op::Link { target, path } => self.link(target, path)?,
            Op::Symlink { target, path } => self.symlink(target, path)?,
            Op::SetAttributes { path, change } => self.set_attributes(path, change)?,
            Op::WriteNote { path, note } => self.write_note(path, note)?,
            Op::CreateSnapshot { name } => self.create_snapshot(name, None)?,
            Op::PinInput { name, user } => self.create_snapshot(name, Some(user))?,
            Op::DeleteSnapshot { name } => self.delete_snapshot(name)?,
            Op::ExpectLastLink { path } => self.expect_last_link(path)?,
            Op::KeepRemoved { folder } => self.keep_removed(folder)?,
            Op::ExpectLasting { unpublished, replaced, transient } => {
                self.expect_lasting(unpublished, replaced.as_ref(), transient)?
            }
            Op::Label(label) => self.set_label(label)?,
        }
        self.check_size().map(|()| Answer::Done)
    }

    fn check_size(&self) -> Result<()> {
        if self.writes.is_too_large() {
            Err(Error::invalid(too_large(self.id)))
        } else if self.reads.overflowed() {
            Err(Error::invalid(format!(
                "transaction {} has read more than {READS_MAX} names and ranges, and so cannot write; \
                 split the work into several transactions",
                self.id
            )))
        } else {
            Ok(())
        }
    }

    fn set_label(&mut self, label: &TaskLabel) -> Result<()> {
        let is_plain = |word: &&String| word.len() <= NAME_BYTES_MAX && !word.contains(char::is_control);
        if ![&label.job_id, &label.job, &label.task].iter().all(is_plain) {
            return Err(Error::invalid("a transaction's label is too long, or is not printable"));
        }
        self.label = Some(label.clone());
        Ok(())
    }

    /// Of a task's transaction. It goes by name, since a job that is resumed has a new id.
    pub(crate) fn job(&self) -> Option<u64> {
        self.label.as_ref().map(|label| FxBuildHasher.hash_one((&self.user.name, &label.job)))
    }

    pub(crate) fn writer(&self) -> Writer {
        Writer { user: self.user.name.clone(), task: self.label.clone() }
    }

    /// Checks that everything read is the same in the draft's rows, but for missing parents that can be merged.
    pub(crate) fn validate(&self, draft: &Draft) -> Result<Merge> {
        self.check_size()?;
        let merge = self.plan_merge(draft);
        self.first_conflict(draft, &merge).map_or(Ok(merge), Err)
    }

    pub(crate) fn extents_to_check(&self, draft: &Draft) -> impl Iterator<Item = StoredExtent> {
        self.reads.extents_to_check(draft, self.snapshot())
    }

    /// The conflict that it would lose if it wrote something and committed now.
    pub fn conflict(&self, draft: &Draft) -> Option<Error> {
        self.first_conflict(draft, &self.plan_merge(draft))
    }

    fn first_conflict(&self, draft: &Draft, merge: &Merge) -> Option<Error> {
        let stale = self.reads.stale(draft, self.snapshot(), merge, Checked::default()).take(STALE_COMPARED_MAX);
        let blamed = stale.map(|stale| (draft.authors.of(&stale.what.authored_row(), &self.user), stale));
        // Taking a removed tree apart changes all its rows. The name that somebody removed tells what happened.
        let (by, stale) = blamed.min_by_key(|(by, stale)| (by.is_none(), stale.how != Read::Name))?;
        Some(Error::lost(self.id, Conflict { path: stale.subject.to_owned(), read: stale.how, by }))
    }

    /// Whether [`Self::conflict`] is worth asking. A row that held at one call is looked up again only if it may have
    /// changed since, so a transaction that is open for hours can be asked every second.
    pub fn looks_stale(&mut self, lookout: &Lookout) -> bool {
        let (decided, merge) = (lookout.store.applied(), self.plan_merge(lookout));
        let is_stale = self.reads.stale(lookout, self.snapshot(), &merge, self.checked).next().is_some();
        // A name that merges has changed, and a later step may rule the merge out.
        if !is_stale && merge.is_empty() {
            self.checked = self.reads.checked_at(decided);
        }
        is_stale
    }

    /// Up to `limit` things that this has read, and others have changed since.
    pub fn contested(&self, draft: &Draft, limit: usize) -> Vec<Contested> {
        let merge = self.plan_merge(draft);
        self.reads
            .stale(draft, self.snapshot(), &merge, Checked::default())
            .take(limit)
            .map(|stale| stale.what)
            .collect()
    }

    /// The owner of `contested`, if this user could change it too, whoever else has written there.
    pub fn owner_if_writable(&self, contested: &Contested, draft: &Draft) -> Option<String> {
        let (id, takes_owner) = match contested {
            Contested::Row(key) if key.is_in(Table::NamedPin) => return None,
            Contested::Row(key) if key.is_in(Table::Entry) || is_size_key(key) => (key.parts().take(), false),
            Contested::Row(key) => (key.parts().take(), true),
            Contested::Inode(inode) => (*inode, false),
        };
        let inode: Inode = draft.view().get(&Inode::key(id))?;
        let is_shared = !takes_owner && inode.mode & STICKY == 0 && self.may(&inode, WRITE);
        (is_shared || self.owns(&inode)).then_some(inode.owner)
    }

    /// Whether committing this may change what a reader of `contested` saw.
    pub fn changes(&self, contested: &Contested) -> bool {
        match contested {
            Contested::Row(key) if is_size_key(key) => self.writes.contents.contains_key(&key.parts().take()),
            Contested::Row(key) => self.writes.rows.rows.contains_key(key),
            Contested::Inode(inode) => self.writes.touches.get(inode).is_some_and(|touch| touch.changed),
        }
    }

    /// The files whose bytes the commit changes, other than those that it makes.
    pub fn edited_files(&self) -> impl Iterator<Item = InodeId> {
        self.writes.contents.keys().copied().filter(|&file| !self.made(file))
    }

    /// The files whose bytes the commit changes.
    pub(crate) fn contents(&self) -> impl Iterator<Item = (InodeId, &Content)> {
        self.writes.contents.iter().map(|(&file, content)| (file, content)).filter(|&(file, _)| !self.discarded(file))
    }

    pub(crate) fn copies_of(&self, file: InodeId) -> u8 {
        self.view().get::<Inode>(&Inode::key(file)).map_or(0, |inode| inode.copies)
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
    fn view(&self) -> View<'_> {
        self.snapshot.view().under(self.writes.layers())
    }

    fn read_bytes(&mut self, key: Key) -> Option<RowValue> {
        if let Some(own) = self.writes.rows.rows.get(&key) {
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
        let row = self.snapshot.get_trodden(&key);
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

    fn delete(&mut self, key: Key) {
        if self.reads.saw_absent(&key) {
            self.writes.withdraw(key);
        } else {
            self.writes.put(key, None);
        }
    }

    /// A row that must exist is missing, which can happen only to a snapshot that is not pinned.
    pub(crate) fn snapshot_lost(&self) -> Error {
        Error::expired(format!("the snapshot of transaction {} is no longer kept; run it again", self.id))
    }
}
