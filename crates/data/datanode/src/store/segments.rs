//! An append-only store of segment files. Copies are packed into them, so that all those written together share one
//! fsync.
//!
//! ```text
//!  │ table of 1,024 slots │ copy │ copy │    hole    │ copy │ ...
//! ```
//!
//! A segment is filled once, from front to back, by one lane of one process. Deleting a copy punches a hole, and
//! the last deletion removes the file; nothing is ever moved, so there is no compaction. A restart reads the
//! [summary](super::summary), the tables that it lacks, and the bytes only of copies whose fsync may not have finished. On a read-only disk it finds the same copies, and
//! tidies and mends nothing.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use pactfs_host::{Disk, File};
use parking_lot::Mutex;

use super::record::{Allocation, CopyRecord, CopySize, PAGE_BYTES};
use super::slot::{self, SLOTS, SegmentSlot, TABLE_BYTES};
use super::summary::{Entry, Found, Summary};

/// How many segments are filled at once, each by a lane of its own. There is one for small blocks, so that their fsync
/// does not wait for megabytes, and two for the rest, so that one can fill the page cache while the other waits for the
/// disk.
pub const LANES: usize = 3;

const FOLDER: &str = "segments";
const PROBE_FILE: &str = "probe";
/// With blocks of 64 MiB, 18 TB is then 4,500 files.
const SEGMENT_BYTES_MAX: u64 = 4 << 30;
const OPEN_FILES_MAX: usize = 128;

pub struct Segments {
    disk: Arc<dyn Disk>,
    /// As it was at recovery.
    pub is_read_only: bool,
    /// The segments whose tables recovery did not read, in order.
    pub skipped: Vec<u32>,
    copies_max: u32,
    /// The segment that each lane is filling.
    filling: [Mutex<Option<Filling>>; LANES],
    state: Mutex<SegmentsState>,
    /// Held while slots are emptied, mended or summarized, so that no deleted copy gets its slot back.
    rewriting: Mutex<Summary>,
}

struct Filling {
    file: Arc<dyn File>,
    /// Where the next copy goes.
    segment: u32,
    slot: u32,
    offset: u64,
}

#[derive(Default)]
struct SegmentsState {
    next_segment: u32,
    /// For each segment: its unreleased places, plus one while a lane fills it. At zero the file is removed.
    holders: BTreeMap<u32, u32>,
    /// The most recently used first.
    open: VecDeque<(u32, Arc<dyn File>)>,
    /// What recovery found between copies: holes already, unless a crash got in the way.
    unswept: Vec<(u32, Vec<Range<u64>>)>,
    /// Segments whose tables recovery could not read. The next start may fare better, and one may have a block's last copy.
    unreadable: Vec<u32>,
}

fn name(segment: u32) -> String {
    format!("{FOLDER}/{segment:08x}")
}

/// Fails if any slot is of another format. It writes nothing.
pub fn check_format(disk: &dyn Disk) -> io::Result<()> {
    if !disk.list("")?.iter().any(|name| name == FOLDER) {
        return Ok(());
    }
    for segment in disk.list(FOLDER)?.iter().filter_map(|name| u32::from_str_radix(name, 16).ok()) {
        let (file, mut table) = (disk.open(&name(segment))?, Vec::new());
        // Recovery passes over a table that cannot be read.
        if file.read_onto(0, file.size()?.min(TABLE_BYTES as u64) as usize, &mut table).is_ok() {
            let mut slots = table.as_chunks().0.iter().zip(0..);
            slots.try_for_each(|(slot, number)| slot::decode(segment, number, slot).map(drop))?;
        }
    }
    Ok(())
}

impl Segments {
    /// Finds all durable copies, and the unfinished ones that were kept.
    pub fn recover(disk: Arc<dyn Disk>, copies_max: u32, mut found: impl FnMut(SegmentSlot)) -> io::Result<Self> {
        let is_read_only = disk.is_read_only();
        if !is_read_only {
            disk.create_folder(FOLDER)?;
            disk.sync_folder("")?;
        }
        let mut state = SegmentsState::default();
        let (mut table, mut skipped) = (Vec::new(), Vec::new());
        let Found { mut entries, mut summary, mut is_damaged } = Summary::read(&*disk);
        for segment in disk.list(FOLDER)?.iter().filter_map(|name| u32::from_str_radix(name, 16).ok()) {
            state.next_segment = state.next_segment.max(segment + 1);
            let file = disk.open(&name(segment))?;
            let size = file.size()?;
            let mut entry = entries.remove(&segment);
            is_damaged |= entry.take_if(|entry| entry.segment_bytes != size).is_some();
            table.clear();
            let records = if let Some(Entry { records, .. }) = entry {
                skipped.push(segment);
                records.into_iter().map(|record| SegmentSlot { record, marked: true, is_unfinished: false }).collect()
            } else if let Err(error) = file.read_onto(0, size.min(TABLE_BYTES as u64) as usize, &mut table) {
                tracing::error!(segment, %error, "cannot read a segment's table; carrying on without its copies");
                state.unreadable.push(segment);
                continue;
            } else {
                Self::recover_segment(&*file, segment, &table, is_read_only)?
            };
            if records.is_empty() && !is_read_only {
                disk.remove(&name(segment))?;
                continue;
            }
            state.holders.insert(segment, records.len() as u32);
            state.unswept.push((segment, gaps(&records, size)));
            records.into_iter().for_each(&mut found);
        }
        if !is_read_only {
            disk.sync_folder(FOLDER)?;
            // No entry may stay that would not be struck out, or whose segment's number could be used again.
            if is_damaged || !entries.is_empty() {
                summary.remove(&*disk)?;
            }
        }
        Ok(Self {
            disk,
            is_read_only,
            skipped,
            copies_max: copies_max.min(SLOTS),
            filling: Default::default(),
            state: Mutex::new(state),
            rewriting: Mutex::new(summary),
        })
    }

    /// Gives back the space of whatever recovery found half written or half deleted.
    pub fn sweep(&self) -> io::Result<()> {
        let unswept = std::mem::take(&mut self.state.lock().unswept);
        unswept.iter().filter(|(_, gaps)| !gaps.is_empty()).try_for_each(|(segment, gaps)| self.punch(*segment, gaps))
    }

    pub fn has_unreadable(&self) -> bool {
        !self.state.lock().unreadable.is_empty()
    }

    /// After a crash or a failure in here, the next start finds the rest again.
    pub fn discard_unreadable(&self) -> io::Result<()> {
        let unreadable = std::mem::take(&mut self.state.lock().unreadable);
        unreadable.into_iter().try_for_each(|segment| {
            tracing::warn!(segment, "removing a segment whose table cannot be read, since no block needs it");
            unless_gone(self.disk.remove(&name(segment)))
        })
    }

    /// A place to write a block, until it is released. One that `is_open_ended` gets the slot before its own too.
    pub fn reserve(&self, lane: usize, size: CopySize, is_open_ended: bool) -> io::Result<(Allocation, Arc<dyn File>)> {
        let (mut filling, extra_slots) = (self.filling[lane].lock(), u32::from(is_open_ended));
        let is_full =
            |next: &mut Filling| next.slot + extra_slots >= self.copies_max || next.offset >= SEGMENT_BYTES_MAX;
        if let Some(full) = filling.take_if(is_full) {
            self.let_go(full.segment, 1)?;
        }
        let next = match &mut *filling {
            Some(next) => next,
            none => none.insert(self.start_segment()?),
        };
        next.slot += extra_slots;
        let place =
            Allocation { segment: next.segment, slot: next.slot, page: (next.offset / PAGE_BYTES) as u32, size };
        next.slot += 1;
        next.offset = place.span().end;
        *self.state.lock().holders.get_mut(&place.segment).expect("the lane holds its segment") += 1;
        Ok((place, next.file.clone()))
    }

    /// Makes copies durable whose bytes and sums are written.
    pub fn commit(copies: &[(CopyRecord, Arc<dyn File>)]) -> io::Result<()> {
        // A crash before the fsync ends may keep a slot and lose its bytes. It is unmarked, so recovery reads them.
        for of_segment in copies.chunk_by(|(a, _), (b, _)| a.place.segment == b.place.segment) {
            for (record, file) in of_segment {
                file.write_at(slot::offset(&record.place), &slot::encode(record))?;
            }
            of_segment[0].1.sync()?;
        }
        for (_, file) in copies {
            if file.is_removed()? {
                return Err(io::Error::other("a segment has been removed from the data folder"));
            }
        }
        // Before anyone can know of a copy and delete it, or the mark could land on its emptied slot.
        copies.iter().for_each(|(record, file)| mark(&**file, &record.place));
        Ok(())
    }

    /// Makes the parts durable that unfinished copies have so far.
    ///
    /// A crash in here may keep a slot and lose parts. The slot promises none, so the next process reads what is there.
    pub fn keep(copies: &[(CopyRecord, Arc<dyn File>)]) -> io::Result<()> {
        for of_file in copies.chunk_by(|(_, a), (_, b)| Arc::ptr_eq(a, b)) {
            for (record, file) in of_file {
                file.write_at(slot::unfinished_offset(&record.place), &slot::encode_unfinished(record))?;
            }
            of_file[0].1.sync()?;
        }
        Ok(())
    }

    /// This rides on the next fsync. To lose it only makes recovery find a slot that it soon gives up.
    pub fn forget_unfinished(file: &dyn File, place: &Allocation) {
        _ = file.write_at(slot::unfinished_offset(place), &slot::EMPTY);
    }

    /// For writing to a segment of an earlier process. A descriptor hears of a failed write only once, so it is a new one.
    pub fn reopen(&self, segment: u32) -> io::Result<Arc<dyn File>> {
        self.disk.open(&name(segment))
    }

    /// Makes sure that recovery never finds these copies of one segment again.
    ///
    /// A crash in here leaves each whole or gone, since no hole is punched until its slot is durably empty.
    pub fn forget(&self, places: &[Allocation]) -> io::Result<()> {
        let mut summary = self.rewriting.lock();
        summary.strike_out(&*self.disk, places[0].segment)?;
        // A descriptor hears of a failed write only once, so sharing a lane's could hide one from that lane.
        unless_gone(self.disk.open(&name(places[0].segment)).and_then(|file| {
            places.iter().try_for_each(|place| file.write_at(slot::offset(place), &slot::EMPTY))?;
            file.sync()
        }))
    }

    /// Opens a segment as a restart would, and makes sure that it would find these copies, unless they are no longer wanted.
    ///
    /// A crash in here leaves a slot as damaged as it was, or mended.
    pub fn mend(&self, records: &[CopyRecord], is_wanted: impl Fn(&CopyRecord) -> bool) -> io::Result<Arc<dyn File>> {
        let (file, damaged) = self.with_damaged_slots(records)?;
        for record in &damaged {
            let _rewriting = self.rewriting.lock();
            if is_wanted(record) && !self.is_read_only {
                tracing::warn!(block = %record.copy.block, "a copy's slot is damaged; writing it again");
                file.write_at(slot::offset(&record.place), &slot::encode(record))?;
                file.sync()?;
                mark(&*file, &record.place);
            }
        }
        Ok(file)
    }

    /// Reads the table of these copies' segment from the disk, and returns those that it does not describe.
    pub fn with_damaged_slots(&self, records: &[CopyRecord]) -> io::Result<(Arc<dyn File>, Vec<CopyRecord>)> {
        let (file, mut table) = (self.disk.open(&name(records[0].place.segment))?, Vec::new());
        file.forget_cached(0, TABLE_BYTES as u64);
        file.read_onto(0, TABLE_BYTES, &mut table)?;
        let is_damaged = |record: &CopyRecord| {
            let Allocation { segment, slot, .. } = record.place;
            let found = slot::decode(segment, slot, &table.as_chunks().0[slot as usize]);
            !found.is_ok_and(|found| found.is_some_and(|found| found.record == *record))
        };
        Ok((file, records.iter().copied().filter(is_damaged).collect()))
    }

    /// The segments for which a restart would use the summary, in order, judged from the disk.
    pub fn summarized_on_disk(&self) -> Vec<u32> {
        // An error that our fsync heard of would be hidden from a deletion's.
        let _rewriting = self.rewriting.lock();
        let entries = Summary::read(&*self.disk).entries.into_iter();
        entries.filter(|(segment, entry)| self.size_of(*segment) == Some(entry.segment_bytes)).map(|it| it.0).collect()
    }

    pub fn count_unsummarized(&self) -> usize {
        let summarized = self.rewriting.lock().count();
        self.state.lock().holders.len().saturating_sub(summarized)
    }

    fn size_of(&self, segment: u32) -> Option<u64> {
        self.disk.open(&name(segment)).and_then(|file| file.size()).ok()
    }

    /// Writes the summary afresh, of the segments in which the `good_copies` are all that there is. Those are in order of place.
    pub fn summarize(&self, good_copies: impl FnOnce() -> Vec<CopyRecord>) -> io::Result<()> {
        // Under the lock none of them is deleted. So if a segment has no more holders afterwards, it has no lane and no upload.
        let (mut summary, records) = (self.rewriting.lock(), good_copies());
        let entries = records.chunk_by(|a, b| a.place.segment == b.place.segment).filter_map(|records| {
            let segment = records[0].place.segment;
            let is_settled = self.state.lock().holders.get(&segment) == Some(&(records.len() as u32));
            Some(Entry { segment_bytes: is_settled.then(|| self.size_of(segment))??, records: records.to_vec() })
        });
        summary.replace(&*self.disk, entries).or_else(|_| summary.remove(&*self.disk))
    }

    /// Fails if the disk has stopped taking writes, or the segments' folder is gone. A crash leaves a file that the next try replaces.
    pub fn try_disk(&self) -> io::Result<()> {
        if self.is_read_only {
            return self.disk.list(FOLDER).map(drop);
        }
        self.disk.sync_folder(FOLDER)?;
        let file = self.disk.create(PROBE_FILE)?;
        let written = file.write_at(0, &[1]).and_then(|()| file.sync());
        written.and(unless_gone(self.disk.remove(PROBE_FILE)))
    }

    /// Gives back the space of forgotten or abandoned places, which are in order and of one segment.
    ///
    /// A crash in here leaves space that no slot accounts for, which the next sweep gives back.
    pub fn release(&self, places: &[Allocation]) -> io::Result<()> {
        let (segment, runs) = (places[0].segment, places.chunk_by(|a, b| a.span().end == b.span().start));
        // Even a segment's last places are punched. A reader that has stopped within a lent part keeps the removed file open.
        let holes = Vec::from_iter(runs.map(|run| run[0].span().start..run[run.len() - 1].span().end));
        let punched = self.punch(segment, &holes);
        if self.let_go(segment, places.len() as u32)? { Ok(()) } else { punched }
    }

    pub fn file(&self, segment: u32) -> io::Result<Arc<dyn File>> {
        if let Some(file) = self.file_if_open(segment) {
            return Ok(file);
        }
        let file = self.disk.open(&name(segment))?;
        self.state.lock().keep_open(segment, file.clone());
        Ok(file)
    }

    /// It never waits for the disk.
    pub fn file_if_open(&self, segment: u32) -> Option<Arc<dyn File>> {
        self.state.lock().use_open(segment)
    }

    /// The copies of one segment, in the order in which they lie.
    fn recover_segment(
        file: &dyn File,
        segment: u32,
        table: &[u8],
        is_read_only: bool,
    ) -> io::Result<Vec<SegmentSlot>> {
        let (mut records, mut unmarked, mut torn) = (Vec::<SegmentSlot>::new(), Vec::new(), Vec::new());
        for (slot, number) in table.as_chunks().0.iter().zip(0..) {
            let Some(found @ SegmentSlot { record, .. }) = slot::decode(segment, number, slot)? else { continue };
            if !found.marked && !found.is_unfinished {
                if record.verify(file, || ()).is_err() {
                    torn.push(record.place);
                    continue;
                }
                unmarked.push(record.place);
            }
            let was_unfinished = records.pop_if(|last| last.record.place.slot == record.place.slot).is_some();
            if was_unfinished && !is_read_only {
                Self::forget_unfinished(file, &record.place);
            }
            records.push(found);
        }
        if is_read_only {
            return Ok(records);
        }
        torn.iter().try_for_each(|place| file.write_at(slot::offset(place), &slot::EMPTY))?;
        // A killed process leaves writes that are only in the page cache, and we are about to vouch for what we read.
        file.sync()?;
        unmarked.iter().for_each(|place| mark(file, place));
        Ok(records)
    }

    /// A crash in here leaves a file without a good slot, which recovery removes.
    fn start_segment(&self) -> io::Result<Filling> {
        let next = || {
            let mut state = self.state.lock();
            state.next_segment += 1;
            state.next_segment - 1
        };
        // Somebody may have put segments here since recovery. They are for the next start to find.
        let is_free = |segment: &u32| self.disk.open(&name(*segment)).is_err();
        let segment = std::iter::repeat_with(next).find(is_free).expect("the numbers do not end");
        let file = self.disk.create(&name(segment))?;
        // With the table's space taken now, a full disk cannot keep us from recording a deletion.
        if let Err(error) = file.write_at(0, &vec![0; TABLE_BYTES]).and_then(|()| self.disk.sync_folder(FOLDER)) {
            self.disk.remove(&name(segment))?;
            return Err(error);
        }
        let mut state = self.state.lock();
        state.holders.insert(segment, 1);
        state.keep_open(segment, file.clone());
        Ok(Filling { file, segment, slot: 0, offset: TABLE_BYTES as u64 })
    }

    /// Drops `count` holders of a segment, and says whether that removed its file.
    fn let_go(&self, segment: u32, count: u32) -> io::Result<bool> {
        let mut state = self.state.lock();
        let holders = state.holders.get_mut(&segment).expect("a segment is counted while it is held");
        *holders -= count;
        if *holders > 0 {
            return Ok(false);
        }
        state.holders.remove(&segment);
        let open = state.take_open(segment);
        // The last close frees the file's pages, which is too slow to do under the lock.
        drop(state);
        drop(open);
        unless_gone(self.disk.remove(&name(segment))).map(|()| true)
    }

    fn punch(&self, segment: u32, holes: &[Range<u64>]) -> io::Result<()> {
        unless_gone(
            self.file(segment)
                .and_then(|file| holes.iter().try_for_each(|hole| file.punch_hole(hole.start, hole.end - hole.start))),
        )
    }
}

impl SegmentsState {
    fn take_open(&mut self, segment: u32) -> Option<Arc<dyn File>> {
        let at = self.open.iter().position(|(open, _)| *open == segment)?;
        self.open.remove(at).map(|(_, file)| file)
    }

    fn use_open(&mut self, segment: u32) -> Option<Arc<dyn File>> {
        let file = self.take_open(segment)?;
        self.open.push_front((segment, file.clone()));
        Some(file)
    }

    fn keep_open(&mut self, segment: u32, file: Arc<dyn File>) {
        // To keep a removed file open would be to keep its space.
        if self.holders.contains_key(&segment) {
            self.take_open(segment);
            self.open.truncate(OPEN_FILES_MAX - 1);
            self.open.push_front((segment, file));
        }
    }
}

/// A mark rides on the next fsync. To lose it, in a crash or to a full disk, only makes recovery read more.
fn mark(file: &dyn File, place: &Allocation) {
    _ = file.write_at(slot::mark_offset(place), &[slot::MARK]);
}

/// The stretches of a segment of `size` bytes that belong to none of its `records`.
fn gaps(records: &[SegmentSlot], size: u64) -> Vec<Range<u64>> {
    let starts = [TABLE_BYTES as u64].into_iter().chain(records.iter().map(|it| it.record.place.span().end));
    let ends = records.iter().map(|it| it.record.place.span().start).chain([size.next_multiple_of(PAGE_BYTES)]);
    starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty()).collect()
}

/// There is nothing to delete in a file that is gone.
fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
