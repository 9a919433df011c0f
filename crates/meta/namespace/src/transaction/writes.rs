//! The write set: a transaction's private changes, with an undo log to take back those of a step that fails.

use std::collections::BTreeMap;
use std::slice;

use pactfs_types::batch::RowValue;
use pactfs_types::op::Kind;
use pactfs_types::{FsPath, InodeId, Position, wire};

use super::content::{FileEdit, FileEdits, TooLarge};
use super::trail::Trail;
use crate::limits::{COMMIT_BYTES_MAX, MUTATION_OVERHEAD_BYTES};
use crate::rows::DirEntry;
use crate::rows::homes::{Shift, home_key};
use crate::rows::key::Key;
use crate::rows::tombstones::Turn;
use crate::rows::view::ReadView;
use crate::rows::view::{Overlay, Undo, set};
use crate::sequencer::removers::Removers;

/// An extent, its block's row and that block's index rows.
pub(super) const EDIT_BYTES: usize = 256;
/// What an edit takes in memory, and what the first to a file takes besides.
const EDIT_MEMORY_BYTES: usize = 128;
const CONTENT_MEMORY_BYTES: usize = 1024;
/// An inode's activity or size row.
const TOUCH_BYTES: usize = 32;

/// The row of a file's home.
const SHIFT_BYTES: usize = 40;

/// Changes to an inode's hot fields. They are merged at commit, and so never conflict.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Touch {
    pub kind: Kind,
    pub links: i64,
    /// Whether the commit must fail rather than leave it any.
    pub expects_no_links: bool,
    /// Whether, when that was asked for, the snapshot showed no link but the one that was meant.
    pub had_no_other_link: bool,
    /// Whether its names or bytes changed.
    pub changed: bool,
    /// When they last did, which the transaction itself is shown. Others get the time of the commit.
    pub changed_ns: i64,
    /// A time that was set outright, after any such change.
    pub mtime_ns: Option<i64>,
    /// Likewise. Without it, any touch sets the ctime to the time of the commit.
    pub ctime_ns: Option<i64>,
    pub atime_ns: Option<i64>,
    /// Whether the copies wanted of a file changed.
    pub recopy: bool,
    /// Whether it is a new file that has been given a note.
    pub noted: bool,
    /// Whether one of `links` only [keeps what was removed](super::keeping).
    pub is_kept: bool,
    /// Whether it is a new folder, made only to hold what is kept.
    pub only_keeps: bool,
}

impl Touch {
    /// Whether it changes more than times of modification.
    pub fn can_spoil_a_read(&self) -> bool {
        self.changed || self.links != 0 || self.atime_ns.is_some()
    }
}

#[derive(Clone)]
pub(super) struct Removed {
    pub entry: DirEntry,
    pub path: FsPath,
    /// Where that path led, if through a symbolic link.
    pub detour: Option<String>,
}

impl Removed {
    fn bytes(&self) -> usize {
        self.path.as_str().len() + self.detour.as_ref().map_or(0, String::len)
    }
}

pub(crate) struct WriteSet {
    /// Entries, inodes, notes, extended attributes and named pins, ready for the batch.
    pub rows: Overlay,
    pub contents: BTreeMap<InodeId, FileEdits>,
    /// Has every inode in `contents`, and every one that the transaction made.
    pub touches: BTreeMap<InodeId, Touch>,
    /// When the running request came.
    pub request_ns: i64,
    /// Folders whose summaries may have to narrow, with who could empty each before its permissions were changed.
    pub regraded: BTreeMap<InodeId, Option<Removers>>,
    /// What might have to be [kept](super::keeping).
    pub(super) removed: Vec<Removed>,
    /// What that takes in memory. It adds nothing to a batch.
    pub(super) removed_bytes: usize,
    /// By file and folder.
    pub shifts: BTreeMap<(InodeId, InodeId), Shift>,
    /// What has lost a name or been brought back, in order.
    pub turns: Vec<(InodeId, Turn)>,
    /// Whether it may have left names that are no links, in a removed tree or among what is kept.
    pub strands_names: bool,
    /// It is kept here because any change to `rows` may cut it.
    pub(super) trail: Trail,
    bytes: usize,
    /// In all of `contents`.
    pub(super) edits: usize,
    /// How many extents its loans had when they were made. They take no memory, and are left out of `bytes`.
    pub(super) borrowed: usize,
    step: StepUndo,
}

/// What the running step has replaced.
#[derive(Default)]
struct StepUndo {
    rows: Undo,
    touches: Vec<(InodeId, Option<Touch>)>,
    edit_counts: BTreeMap<InodeId, usize>,
    regraded: Vec<(InodeId, Option<Option<Removers>>)>,
    removed: usize,
    shifts: Vec<((InodeId, InodeId), Option<Shift>)>,
    turns: usize,
    strands_names: bool,
    bytes: usize,
    edits: usize,
    borrowed: usize,
}

impl WriteSet {
    pub(super) fn new() -> Self {
        Self {
            rows: Overlay::new(Position::NEWEST),
            contents: BTreeMap::new(),
            touches: BTreeMap::new(),
            request_ns: 0,
            regraded: BTreeMap::new(),
            removed: Vec::new(),
            removed_bytes: 0,
            shifts: BTreeMap::new(),
            turns: Vec::new(),
            strands_names: false,
            trail: Trail::default(),
            bytes: 0,
            edits: 0,
            borrowed: 0,
            step: StepUndo::default(),
        }
    }

    pub(super) fn layers(&self) -> &[Overlay] {
        slice::from_ref(&self.rows)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.rows.rows.is_empty() && self.touches.is_empty()
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn memory_bytes(&self) -> usize {
        /// The nodes of a B-tree that is filled in order are half empty.
        fn of<K, V>(map: &BTreeMap<K, V>) -> usize {
            2 * map.len() * size_of::<(K, V)>()
        }
        let contents = self.edits * EDIT_MEMORY_BYTES + self.contents.len() * CONTENT_MEMORY_BYTES;
        // Long keys and values lie outside their maps.
        let outside = self.bytes - self.edits * EDIT_BYTES + self.removed_bytes;
        contents + outside + of(&self.rows.rows) + of(&self.touches) + of(&self.shifts)
    }

    /// An estimate, so that the user hears early. The commit measures.
    pub(super) fn is_too_large(&self) -> bool {
        self.bytes > COMMIT_BYTES_MAX
    }

    /// Writes a row, or removes it with `None`.
    pub(super) fn put(&mut self, key: Key, value: Option<RowValue>) {
        self.replace(key, Some(value));
    }

    /// Leaves a row as the snapshot has it.
    pub(super) fn withdraw(&mut self, key: Key) {
        self.replace(key, None);
    }

    fn replace(&mut self, key: Key, change: Option<Option<RowValue>>) {
        let size = |change: &Option<Option<RowValue>>| {
            change
                .as_ref()
                .map_or(0, |value| key.len() + value.as_ref().map_or(0, |value| value.len()) + MUTATION_OVERHEAD_BYTES)
        };
        self.trail.cut_at(&key);
        self.bytes += size(&change);
        let before = set(&mut self.rows.rows, key.clone(), change);
        self.bytes -= size(&before);
        self.step.rows.push((key, before));
    }

    pub(super) fn touch(&mut self, DirEntry { inode, kind }: DirEntry) -> &mut Touch {
        let before = self.touches.get(&inode).copied();
        self.step.touches.push((inode, before));
        self.bytes += if before.is_none() { TOUCH_BYTES } else { 0 };
        self.touches.entry(inode).or_insert(Touch {
            kind,
            links: 0,
            expects_no_links: false,
            had_no_other_link: false,
            changed: false,
            changed_ns: 0,
            mtime_ns: None,
            ctime_ns: None,
            atime_ns: None,
            recopy: false,
            noted: false,
            is_kept: false,
            only_keeps: false,
        })
    }

    /// Notes that a folder's names or a file's bytes have changed.
    pub(super) fn changed(&mut self, inode: InodeId, kind: Kind) {
        let (now_ns, touch) = (self.request_ns, self.touch(DirEntry { inode, kind }));
        (touch.changed, touch.changed_ns, touch.mtime_ns, touch.ctime_ns) = (true, now_ns, None, None);
    }

    pub(super) fn regrade(&mut self, folder: InodeId, before: Option<Removers>) {
        let noted = self.regraded.get(&folder).cloned();
        if noted.is_none() || before.is_some() {
            let all_before = before.into_iter().chain(noted.clone().flatten()).reduce(|one, other| one.and(&other));
            self.regraded.insert(folder, all_before);
            self.step.regraded.push((folder, noted));
            self.bytes += TOUCH_BYTES;
        }
    }

    /// Notes a change to the names that a file has in `folder`. The first call must be for a name that it had already.
    pub(super) fn shift(&mut self, DirEntry { inode: file, kind }: DirEntry, folder: InodeId, names: i64) {
        if kind == Kind::Dir {
            return;
        }
        let before = self.shifts.get(&(file, folder)).copied();
        let shift = before.unwrap_or_else(|| Shift { names: 0, is_origin: self.shifts_of(file).next().is_none() });
        self.shifts.insert((file, folder), Shift { names: shift.names + names, ..shift });
        self.step.shifts.push(((file, folder), before));
        self.bytes += if before.is_none() { SHIFT_BYTES } else { 0 };
    }

    /// By folder.
    pub(super) fn shifts_of(&self, file: InodeId) -> impl Iterator<Item = (InodeId, Shift)> {
        let from_first = self.shifts.range((file, InodeId::ROOT)..);
        from_first.map_while(move |(&(other, folder), &shift)| (other == file).then_some((folder, shift)))
    }

    /// The [homes](crate::rows::homes) that `file` has in `view`, each with its number of names once these writes are applied.
    pub(super) fn homes<'a>(&'a self, view: ReadView<'a>, file: InodeId) -> impl Iterator<Item = (InodeId, u64)> + 'a {
        let unshifted = view.homes(file).filter(move |&(folder, _)| !self.shifts.contains_key(&(file, folder)));
        let applied = move |(folder, shift): (_, Shift)| {
            (folder, shift.applied_to(view.get(&home_key(file, folder))).unwrap_or(0))
        };
        unshifted.chain(self.shifts_of(file).map(applied))
    }

    /// Whether some folder is left with more names of `file` than it had.
    pub fn gives_name(&self, file: InodeId) -> bool {
        self.shifts_of(file).any(|(_, shift)| shift.names > 0)
    }

    /// Whether it brings a kept folder back, and so makes links of the names below that.
    pub fn revives(&self) -> bool {
        self.turns.iter().any(|(_, turn)| matches!(turn, Turn::Revived))
    }

    pub(super) fn turn(&mut self, DirEntry { inode, kind }: DirEntry, turn: Turn) {
        if let Turn::Removed(way) | Turn::WentWith { way, .. } = &turn {
            self.bytes += wire::encode(way).len() + way.acl_bytes();
            self.strands_names |= kind == Kind::Dir;
        }
        self.bytes += TOUCH_BYTES;
        self.turns.push((inode, turn));
    }

    pub(super) fn note_removed(&mut self, removed: Removed) {
        self.removed_bytes += removed.bytes();
        self.removed.push(removed);
    }

    pub(super) fn edit(
        &mut self,
        file: InodeId,
        edit: FileEdit,
        snapshot_size: impl FnOnce() -> u64,
    ) -> Result<(), TooLarge> {
        self.changed(file, Kind::File);
        self.bytes += EDIT_BYTES;
        self.edits += 1;
        let content = self.contents.entry(file).or_insert_with(|| FileEdits::new(snapshot_size()));
        self.step.edit_counts.entry(file).or_insert(content.edit_count());
        content.edit(edit)
    }

    /// It grows with each write of the running step.
    pub(super) fn step_writes(&self) -> usize {
        self.step.rows.len() + self.step.touches.len()
    }

    pub(super) fn keep_step(&mut self) {
        self.step = StepUndo {
            bytes: self.bytes,
            edits: self.edits,
            turns: self.turns.len(),
            strands_names: self.strands_names,
            removed: self.removed.len(),
            borrowed: self.borrowed,
            ..StepUndo::default()
        };
    }

    /// Returns how many earlier edits it had to apply again.
    pub(super) fn undo_step(&mut self) -> usize {
        let step = std::mem::take(&mut self.step);
        let replayed = step.edit_counts.values().sum();
        step.rows.iter().for_each(|(key, _)| self.trail.cut_at(key));
        self.rows.restore(step.rows);
        for (inode, before) in step.touches.into_iter().rev() {
            set(&mut self.touches, inode, before);
        }
        for (file, count) in step.edit_counts {
            match count {
                0 => drop(self.contents.remove(&file)),
                _ => self.contents.get_mut(&file).expect("the step edited it").roll_back(count),
            }
        }
        for (folder, before) in step.regraded.into_iter().rev() {
            set(&mut self.regraded, folder, before);
        }
        self.removed_bytes -= self.removed.drain(step.removed..).map(|removed| removed.bytes()).sum::<usize>();
        for (home, before) in step.shifts.into_iter().rev() {
            set(&mut self.shifts, home, before);
        }
        self.turns.truncate(step.turns);
        self.edits = step.edits;
        (self.bytes, self.borrowed, self.strands_names) = (step.bytes, step.borrowed, step.strands_names);
        self.keep_step();
        replayed
    }
}
