//! What a transaction has read, and the check at commit that all of it still holds.
//!
//! The check compares with versions in the rows themselves, so it is as exact after an hour as after a millisecond.

use std::collections::hash_map::Entry::Vacant;
use std::ops::Range;
use std::sync::Arc;

use pactfs_types::{InodeId, Position};
use rustc_hash::FxHashMap;

use crate::key::Key;
use crate::rows::Activity;
use crate::sequencer::Draft;

/// A transaction that has read more rows, listings and ranges than this can go on reading, but cannot write.
pub(super) const READS_MAX: usize = 1 << 20;

/// About what one of them takes to remember.
const READ_BYTES: usize = 128;

/// Enough for a path five folders deep, so that most transactions never grow their map.
const USUAL_ROWS: usize = 14;

/// The path of the operation that made a read, for the message of a conflict.
type Subject = Arc<str>;

/// Something that a transaction can lose a conflict on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Contested {
    Row(Key),
    /// A folder's names, or a file's bytes.
    Inode(InodeId),
}

#[derive(Default)]
pub(super) struct Reads {
    subject: Subject,
    /// Whether each row was there.
    rows: FxHashMap<Key, (bool, Subject)>,
    listings: FxHashMap<InodeId, Subject>,
    files: FxHashMap<InodeId, FileReads>,
    count: usize,
    subject_bytes: usize,
}

struct FileReads {
    subject: Subject,
    size_at_least: u64,
    /// Each with how many of its bytes were not holes.
    ranges: Vec<(Range<u64>, u64)>,
}

impl Reads {
    /// Remembers nothing, as if it had overflowed.
    pub fn forgetful() -> Self {
        Self { count: READS_MAX + 1, ..Self::default() }
    }

    /// Names what the reads that follow are about.
    pub fn about(&mut self, subject: &str) {
        if !self.overflowed() && *self.subject != *subject {
            self.subject = subject.into();
        }
    }

    pub fn bytes(&self) -> usize {
        if self.overflowed() { 0 } else { self.count * READ_BYTES + self.subject_bytes }
    }

    /// Whether there were too many reads to remember.
    pub fn overflowed(&self) -> bool {
        self.count > READS_MAX
    }

    pub fn saw_absent(&self, key: &Key) -> bool {
        matches!(self.rows.get(key), Some((false, _)))
    }

    pub fn row(&mut self, key: Key, present: bool) {
        if self.overflowed() {
            return;
        } else if self.rows.is_empty() {
            self.rows.reserve(USUAL_ROWS);
        }
        if let Vacant(slot) = self.rows.entry(key) {
            slot.insert((present, self.subject.clone()));
            self.counted();
        }
    }

    pub fn listing(&mut self, folder: InodeId) {
        if let Vacant(slot) = self.listings.entry(folder) {
            slot.insert(self.subject.clone());
            self.counted();
        }
    }

    pub fn size_at_least(&mut self, file: InodeId, size: u64) {
        let reads = self.file(file);
        reads.size_at_least = reads.size_at_least.max(size);
    }

    pub fn range(&mut self, file: InodeId, range: Range<u64>, stored_bytes: u64) {
        let ranges = &mut self.file(file).ranges;
        match ranges.last_mut() {
            Some((last, _)) if last.start <= range.start && range.end <= last.end => {}
            Some((last, stored)) if last.end == range.start => {
                (last.end, *stored) = (range.end, *stored + stored_bytes)
            }
            _ => {
                ranges.push((range, stored_bytes));
                self.counted();
            }
        }
    }

    fn file(&mut self, file: InodeId) -> &mut FileReads {
        let fresh = || FileReads { subject: self.subject.clone(), size_at_least: 0, ranges: Vec::new() };
        self.files.entry(file).or_insert_with(fresh)
    }

    fn counted(&mut self) {
        self.count += 1;
        // The first read about a subject is what keeps it.
        self.subject_bytes += if Arc::strong_count(&self.subject) == 2 { self.subject.len() } else { 0 };
        if self.overflowed() {
            *self = Self { count: self.count, ..Self::default() };
        }
    }

    /// The reads that would come out differently now than they did at `snapshot`, with their subjects.
    pub fn stale(&self, draft: &Draft, snapshot: Position) -> impl Iterator<Item = (Contested, &Subject)> {
        let row_changed = move |key: &Key, was_present: bool| {
            draft.may_have_changed(key, snapshot)
                && draft.view().row(key).map_or(was_present, |row| row.written > snapshot)
        };
        let inode_changed = move |inode: InodeId| {
            draft.may_have_changed(&Activity::key(inode), snapshot) && draft.view().activity(inode).changed > snapshot
        };
        let rows = self.rows.iter().filter(move |(key, (present, _))| row_changed(key, *present));
        let listings = self.listings.iter().filter(move |(folder, _)| inode_changed(**folder));
        let files = self.files.iter().filter(move |(file, _)| inode_changed(**file));
        let files = files.filter(move |(file, reads)| !reads.hold(**file, draft, snapshot));
        rows.map(|(key, (_, subject))| (Contested::Row(key.clone()), subject))
            .chain(listings.map(|(folder, subject)| (Contested::Inode(*folder), subject)))
            .chain(files.map(|(file, reads)| (Contested::Inode(*file), &reads.subject)))
    }
}

impl FileReads {
    /// Bytes whose version is no later than the snapshot were there at the snapshot. So a range is unchanged if it has
    /// no later bytes, and as many as it had: a truncate removes bytes without leaving a version.
    fn hold(&self, file: InodeId, draft: &Draft, snapshot: Position) -> bool {
        let old_bytes_in = |range: &Range<u64>| {
            draft.newest_extents(file, range.clone()).try_fold(0, |sum, stored| {
                let part = stored.row.extent.cut_to(range.clone()).filter(|_| stored.row.version <= snapshot)?;
                Some(sum + u64::from(part.bytes))
            })
        };
        draft.view().size(file) >= self.size_at_least
            && self.ranges.iter().all(|(range, stored_bytes)| old_bytes_in(range) == Some(*stored_bytes))
    }
}
