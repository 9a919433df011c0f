//! The read set: the rows, listings and byte ranges that a transaction has read, and the test of whether each still
//! holds.
//!
//! The test compares the snapshot with the versions in the rows themselves, and not with a log of recent commits. So it
//! is as exact after an hour as after a millisecond.

use std::collections::hash_map::Entry::{Occupied, Vacant};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use pactfs_types::{InodeId, Position, Read};
use rustc_hash::FxHashMap;

use super::facts::Fact;
use super::merge::Merge;
use crate::rows::eras::Shape;
use crate::rows::extents::FileExtent;
use crate::rows::key::{Key, Table};
use crate::rows::latest::{DecidedRows, Latest};
use crate::rows::patch_index::RunStack;
use crate::rows::patches::ShownExtent;
use crate::rows::snapshot::Snapshot;
use crate::rows::view::ReadView;
use crate::rows::{Inode, InodeActivity, is_size_key};

/// A transaction that has read more rows, listings and ranges than this can go on reading, but cannot write.
pub(super) const READS_MAX: usize = 1 << 20;

/// About what one of them takes to remember.
const READ_BYTES: usize = 128;
const FACT_BYTES: usize = size_of::<(Fact, Subject)>();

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

impl Contested {
    /// The row under which its last writer is remembered.
    pub(crate) fn authored_row(&self) -> Key {
        match self {
            Self::Row(key) if is_size_key(key) => InodeActivity::key(key.parts().take()),
            Self::Row(key) => key.clone(),
            Self::Inode(inode) => InodeActivity::key(*inode),
        }
    }
}

/// A read that would come out differently now.
pub(super) struct Stale<'a> {
    pub what: Contested,
    pub how: Read,
    pub subject: &'a str,
}

#[derive(Default)]
pub(super) struct ReadSet {
    subject: Subject,
    rows: FxHashMap<Key, RowRead>,
    listings: FxHashMap<InodeId, Subject>,
    files: FxHashMap<InodeId, FileReads>,
    facts: FxHashMap<Fact, Subject>,
    /// Files of several names whose count was read, and whose homes are not yet among the facts.
    pub counted: Vec<(InodeId, Subject)>,
    count: usize,
    subject_bytes: usize,
    /// What it has been told that no commit could validate, if anything.
    pub unverifiable: Option<&'static str>,
    /// Whether the running operation tells its caller what it finds. A write that succeeds does not.
    pub is_looking: bool,
    /// Whether the running step makes a name that a kernel has just had to look up.
    pub follows_lookup: bool,
    /// The names that the running step has read without looking.
    passed: Vec<Key>,
    /// The folders that it has made and listed. There is nothing to validate, but what others add there makes a job stale.
    pub own_listings: BTreeSet<InodeId>,
}

/// So many of the first reads were found to hold at this position, so only later changes can have spoilt them.
#[derive(Clone, Copy, Default)]
pub(super) struct CheckedPrefix {
    reads: u32,
    at: Position,
}

struct RowRead {
    present: bool,
    purpose: Purpose,
    misses: Misses,
    /// How many reads came before it.
    number: u32,
    subject: Subject,
}

/// Validation treats all alike. A job's staleness does not: see [`super::used_rows`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Purpose {
    Writing,
    Looking,
    /// The row is a note that has been given to the caller, and not just copied.
    Answering,
}

/// How often a caller has been told that a row is missing.
#[derive(Clone, Copy, PartialEq)]
enum Misses {
    None,
    One,
    /// A kernel then made that name, so no program saw the miss.
    OnlyToMake,
    More,
}

struct FileReads {
    subject: Subject,
    size_at_least: u64,
    /// Whether any change at all counts, so that no extent need be looked at.
    is_whole: bool,
    /// By its end: each one's start, and how many of its bytes were not holes. No two touch, so that validation scans
    /// what was read only once, however often it was read.
    ranges: BTreeMap<u64, (u64, u64)>,
    /// Of the patches after the snapshot, none with a lower number meets a range.
    clear_below: u64,
}

fn has_changed(inode: InodeId, latest: &impl Latest, since: Position) -> bool {
    latest.may_have_changed(&InodeActivity::key(inode), since) && latest.view().activity(inode).changed > since
}

impl ReadSet {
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
        if self.overflowed() { 0 } else { self.count * READ_BYTES + self.facts.len() * FACT_BYTES + self.subject_bytes }
    }

    /// Whether there were too many reads to remember.
    pub fn overflowed(&self) -> bool {
        self.count > READS_MAX
    }

    pub fn saw_absent(&self, key: &Key) -> bool {
        self.rows.get(key).is_some_and(|read| !read.present)
    }

    /// In no order.
    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.rows.keys()
    }

    pub fn has_row(&self, key: &Key) -> bool {
        self.rows.contains_key(key)
    }

    pub fn checked_at(&self, at: Position) -> CheckedPrefix {
        CheckedPrefix { reads: self.count as u32, at }
    }

    pub fn row(&mut self, key: Key, present: bool) {
        if self.overflowed() {
            return;
        } else if self.rows.is_empty() {
            self.rows.reserve(USUAL_ROWS);
        }
        let purpose = if self.is_looking { Purpose::Looking } else { Purpose::Writing };
        if !self.is_looking && key.is_in(Table::Entry) {
            self.passed.push(key.clone());
        }
        match self.rows.entry(key) {
            Occupied(known) => {
                let known = known.into_mut();
                known.purpose = purpose.max(known.purpose);
                if self.is_looking {
                    known.note_look();
                } else if self.follows_lookup && known.misses == Misses::One {
                    known.misses = Misses::OnlyToMake;
                }
            }
            Vacant(slot) => {
                let misses = if self.is_looking && !present { Misses::One } else { Misses::None };
                slot.insert(RowRead {
                    present,
                    purpose,
                    misses,
                    number: self.count as u32,
                    subject: self.subject.clone(),
                });
                self.counted();
            }
        }
    }

    /// A write that fails tells its caller what is, or is not, at its path.
    pub fn end_step(&mut self, has_failed: bool) {
        for key in self.passed.drain(..).filter(|_| has_failed) {
            self.rows.entry(key).and_modify(|read| (read.purpose, read.misses) = (Purpose::Looking, Misses::More));
        }
    }

    pub fn note_asked_for(&mut self, key: &Key) {
        self.rows.get_mut(key).into_iter().for_each(|read| read.purpose = Purpose::Answering);
    }

    pub fn is_asked_note(&self, key: &Key) -> bool {
        self.rows.get(key).is_some_and(|read| read.purpose == Purpose::Answering)
    }

    pub fn is_looked_at(&self, key: &Key) -> bool {
        self.rows.get(key).is_some_and(|read| read.purpose > Purpose::Writing)
    }

    /// A program may now miss the name, and that would not be counted.
    pub fn note_removed(&mut self, key: &Key) {
        self.rows.get_mut(key).into_iter().for_each(|read| read.misses = Misses::More);
    }

    pub fn was_missed_only_to_make(&self, key: &Key) -> bool {
        self.rows.get(key).is_some_and(|read| read.misses == Misses::OnlyToMake)
    }

    /// Each row, in no order, and whether it has been looked at.
    pub fn looks(&self) -> impl Iterator<Item = (&Key, bool)> {
        self.rows.iter().map(|(key, read)| (key, read.purpose > Purpose::Writing))
    }

    /// In no order.
    pub fn listings(&self) -> impl Iterator<Item = InodeId> {
        self.listings.keys().copied()
    }

    pub fn listing(&mut self, folder: InodeId) {
        if let Vacant(slot) = self.listings.entry(folder) {
            slot.insert(self.subject.clone());
            self.counted();
        }
    }

    /// Returns whether it is new.
    pub fn fact(&mut self, fact: Fact) -> bool {
        if self.overflowed() || self.has_fact(fact) {
            return false;
        }
        self.facts.insert(fact, self.subject.clone());
        // A stat has read the inode's row too, which bounds the number of those.
        if !matches!(fact, Fact::Stat(..)) {
            self.counted();
        }
        true
    }

    pub fn has_fact(&self, fact: Fact) -> bool {
        self.facts.contains_key(&fact)
    }

    pub fn counts_links(&mut self, file: InodeId) {
        self.counted.push((file, self.subject.clone()));
    }

    pub fn size_at_least(&mut self, file: InodeId, size: u64) {
        let reads = self.file(file);
        reads.size_at_least = reads.size_at_least.max(size);
    }

    pub fn whole(&mut self, file: InodeId) {
        self.file(file).is_whole = true;
    }

    /// `stored_in` tells how many bytes of a part of `range` are not holes. It is asked only of parts that are new.
    pub fn range(&mut self, file: InodeId, range: Range<u64>, stored_in: impl Fn(Range<u64>) -> u64) {
        if range.is_empty() || self.overflowed() {
            return;
        }
        let FileReads { ranges, clear_below, .. } = self.file(file);
        *clear_below = 0;
        let (mut joined, mut stored, mut known_to, mut is_apart) = (range.clone(), 0, range.start, true);
        while let Some((&end, &(start, bytes))) = ranges.range(range.start..).next().filter(|(_, it)| it.0 <= range.end)
        {
            ranges.remove(&end);
            stored += bytes + if known_to < start { stored_in(known_to..start) } else { 0 };
            (joined, known_to, is_apart) = (joined.start.min(start)..joined.end.max(end), end, false);
        }
        stored += if known_to < range.end { stored_in(known_to..range.end) } else { 0 };
        ranges.insert(joined.end, (joined.start, stored));
        if is_apart {
            self.counted();
        }
    }

    fn file(&mut self, file: InodeId) -> &mut FileReads {
        let fresh = || FileReads {
            subject: self.subject.clone(),
            size_at_least: 0,
            is_whole: false,
            ranges: BTreeMap::new(),
            clear_below: 0,
        };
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

    /// Notes how far the patches that are decided up to `at` leave each file's ranges alone.
    pub fn pass_patches(&mut self, decided: &DecidedRows, at: Position, snapshot: &Snapshot) {
        for (&file, reads) in
            self.files.iter_mut().filter(|(file, _)| has_changed(**file, decided, snapshot.position()))
        {
            if let Some((mut patches, next)) = reads.later_patches(file, ReadView::at(&decided.store, at), snapshot)
                && reads.ranges.iter().all(|(&end, &(start, _))| patches.first_in(start..end).is_none())
            {
                reads.clear_below = next;
            }
        }
    }

    /// The extents that validation may scan, once for each range that meets them.
    pub fn extents_to_check(&self, latest: &impl Latest, snapshot: &Snapshot) -> impl Iterator<Item = FileExtent> {
        let changed = self.files.iter().filter(move |(file, _)| has_changed(**file, latest, snapshot.position()));
        changed.flat_map(move |(&file, reads)| {
            let suspects = Vec::from_iter(reads.suspect_ranges(file, latest, snapshot));
            let with_holes = suspects.clone().into_iter().filter(|(range, stored)| *stored < range.end - range.start);
            let now = latest.view().extents_in(file, u64::MAX, suspects.into_iter().map(|(range, _)| range));
            now.chain(snapshot.view().extents_in(file, u64::MAX, with_holes.map(|(range, _)| range)))
                .map(|it| it.extent)
        })
    }

    /// The reads that would come out differently now than they did at the snapshot, even with `merge`.
    pub fn stale<'a>(
        &'a self,
        latest: &impl Latest,
        pinned: &Snapshot,
        merge: &Merge,
        checked: CheckedPrefix,
    ) -> impl Iterator<Item = Stale<'a>> {
        self.stale_rows(latest, pinned.position(), merge, checked).chain(self.stale_contents(latest, pinned))
    }

    pub fn stale_rows<'a>(
        &'a self,
        latest: &impl Latest,
        snapshot: Position,
        merge: &Merge,
        checked: CheckedPrefix,
    ) -> impl Iterator<Item = Stale<'a>> {
        self.rows.iter().filter(|(key, _)| !merge.drops(key)).filter_map(move |(key, read)| {
            let (key, how) = match merge.moved(key) {
                Some(moved) if latest.view().row(&moved).is_some() => (moved, Read::Absence),
                Some(moved) => merge.forbids(key).then(|| (Inode::key(moved.parts().take()), Read::Permissions))?,
                None => {
                    let since = if read.number < checked.reads { checked.at } else { snapshot };
                    let version = |row| if is_size_key(key) { Shape::resized(&row) } else { row.written };
                    let changed = latest.may_have_changed(key, since)
                        && latest.view().row(key).map_or(read.present, |row| version(row) > snapshot);
                    changed.then(|| (key.clone(), read.kind(key)))?
                }
            };
            Some(Stale { what: Contested::Row(key), how, subject: &read.subject })
        })
    }

    /// The listings, bytes and facts that would come out differently.
    pub fn stale_contents<'a>(&'a self, latest: &impl Latest, pinned: &Snapshot) -> impl Iterator<Item = Stale<'a>> {
        let snapshot = pinned.position();
        let facts = self.facts.iter().filter_map(move |(fact, subject)| {
            Some(Stale { what: Contested::Inode(fact.inode()), how: fact.changed(latest, pinned)?, subject })
        });
        let inode_changed = move |inode| has_changed(inode, latest, snapshot);
        let stale = |inode: &InodeId, how, subject: &'a Subject| Stale { what: Contested::Inode(*inode), how, subject };
        let listings = self.listings.iter().filter(move |(folder, _)| inode_changed(**folder));
        let files = self.files.iter().filter(move |(file, _)| inode_changed(**file));
        let files = files.filter(move |(file, reads)| !reads.hold(**file, latest, pinned));
        listings
            .map(move |(folder, subject)| stale(folder, Read::Listing, subject))
            .chain(files.map(move |(file, reads)| stale(file, Read::Bytes, &reads.subject)))
            .chain(facts)
    }
}

impl RowRead {
    fn note_look(&mut self) {
        self.misses = match self.misses {
            Misses::None if !self.present => Misses::One,
            Misses::One => Misses::More,
            settled => settled,
        };
    }

    fn kind(&self, key: &Key) -> Read {
        match () {
            () if is_size_key(key) => Read::Size,
            () if key.is_in(Table::Inode) || key.is_in(Table::Removers) => Read::Permissions,
            () if key.is_in(Table::Note) => Read::Note,
            () if key.is_in(Table::Xattrs) => Read::Xattrs,
            () if self.present => Read::Name,
            () => Read::Absence,
        }
    }
}

impl FileReads {
    /// The ranges that may have changed, each with how many of its bytes were not holes. If only patches have changed the
    /// file since the snapshot, those are the ranges that one of them meets.
    fn suspect_ranges(
        &self,
        file: InodeId,
        latest: &impl Latest,
        snapshot: &Snapshot,
    ) -> impl Iterator<Item = (Range<u64>, u64)> {
        let mut later = self.later_patches(file, latest.view(), snapshot).map(|(patches, _)| patches);
        let count = if later.as_ref().is_some_and(RunStack::is_empty) { 0 } else { self.ranges.len() };
        let ranges = self.ranges.iter().take(count).map(|(&end, &(start, stored_bytes))| (start..end, stored_bytes));
        ranges.filter(move |(range, _)| later.as_mut().is_none_or(|it| it.first_in(range.clone()).is_some()))
    }

    /// If only patches have changed the file since the snapshot: those that are not known to be clear of the ranges, and the
    /// number that the next will have.
    fn later_patches(&self, file: InodeId, view: ReadView<'_>, snapshot: &Snapshot) -> Option<(RunStack, u64)> {
        let log = (!self.ranges.is_empty()).then(|| view.shape(file)?.log)??;
        let seen = || snapshot.view().shape(file).unwrap_or_default().patches().end;
        let first =
            (log.base <= snapshot.position()).then(|| if self.clear_below > 0 { self.clear_below } else { seen() })?;
        Some((view.patches(file, first..log.next)?, log.next))
    }

    /// Bytes whose version is no later than the snapshot read as they did then. So a range is unchanged if it has no later
    /// bytes, and still has all that it had: a truncation or a punch removes bytes without leaving a version.
    fn hold(&self, file: InodeId, latest: &impl Latest, snapshot: &Snapshot) -> bool {
        let end = self.ranges.last_key_value().map_or(0, |(&end, _)| end);
        let (mut now, mut then) = (None, None);
        let mut kept_bytes = |mut range: Range<u64>, had_holes: bool| {
            let (now, mut sum) = (now.get_or_insert_with(|| latest.view().file_cursor(file, end)), 0);
            while let Some(ShownExtent { extent, version, .. }) = now.as_mut().and_then(|it| it(range.clone())) {
                let mut part = (version <= snapshot.position()).then(|| extent.offset..extent.end())?;
                range.start = part.end;
                if !had_holes {
                    sum += part.end - part.start;
                    continue;
                }
                // Holes may have been filled with zeros since, which must not make up for bytes that are gone.
                let then = then.get_or_insert_with(|| snapshot.view().file_cursor(file, end));
                while let Some(ShownExtent { extent, .. }) = then.as_mut().and_then(|it| it(part.clone())) {
                    (part.start, sum) = (extent.end(), sum + u64::from(extent.bytes));
                }
            }
            Some(sum)
        };
        !self.is_whole
            && (self.size_at_least == 0 || latest.view().size(file) >= self.size_at_least)
            && self.suspect_ranges(file, latest, snapshot).all(|(range, stored_bytes)| {
                kept_bytes(range.clone(), stored_bytes < range.end - range.start) == Some(stored_bytes)
            })
    }
}
