//! Copies packed into segment files, so that all those written together share one fsync.
//!
//! ```text
//!  │ table of 1,024 slots │ copy │ copy │    hole    │ copy │ ...
//! ```
//!
//! A segment is filled once, from front to back, by one lane of one process. Deleting a copy punches a hole, and
//! the last deletion removes the file; nothing is ever moved, so there is no compaction. A restart reads the tables,
//! and the bytes only of copies whose fsync may not have finished.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use pactfs_host::{Disk, File};
use pactfs_types::BlockId;
use parking_lot::Mutex;

use super::layout::Layout;
use super::record::{PAGE_BYTES, Place, Record};
use super::slot::{self, SLOTS, Slot, TABLE_BYTES};

const FOLDER: &str = "segments";
/// With blocks of 64 MiB, 18 TB is then 4,500 tables to read at a restart.
const SEGMENT_BYTES_MAX: u64 = 4 << 30;
const OPEN_FILES_MAX: usize = 128;
/// Blocks up to this size have a lane of their own, so that their fsync does not wait for megabytes.
const SMALL_BYTES_MAX: u32 = 256 << 10;

pub struct Segments {
    disk: Arc<dyn Disk>,
    copies_max: u32,
    large_lanes: usize,
    /// The segment that each lane is filling.
    filling: Vec<Mutex<Option<Filling>>>,
    state: Mutex<State>,
}

struct Filling {
    file: Arc<dyn File>,
    /// Where the next copy goes.
    segment: u32,
    slot: u32,
    offset: u64,
}

#[derive(Default)]
struct State {
    next_segment: u32,
    /// For each segment: its unreleased places, plus one while a lane fills it. At zero the file is removed.
    holders: BTreeMap<u32, u32>,
    /// The most recently used first.
    open: VecDeque<(u32, Arc<dyn File>)>,
    /// What recovery found between copies: holes already, unless a crash got in the way.
    unswept: Vec<(u32, Vec<Range<u64>>)>,
}

fn name(segment: u32) -> String {
    format!("{FOLDER}/{segment:08x}")
}

impl Segments {
    pub fn new(disk: Arc<dyn Disk>, copies_max: u32, large_lanes: usize) -> Self {
        let filling = (0..=large_lanes).map(|_| Mutex::default()).collect();
        Self { disk, copies_max: copies_max.min(SLOTS), large_lanes, filling, state: Mutex::default() }
    }

    /// The copies of one segment, in the order in which they lie.
    fn recover_segment(file: &dyn File, segment: u32, table: &[u8]) -> io::Result<Vec<Record>> {
        let (mut records, mut unmarked) = (Vec::new(), Vec::new());
        for (slot, number) in table.as_chunks().0.iter().zip(0..) {
            let Some(Slot { record, marked }) = slot::decode(segment, number, slot)? else { continue };
            if !marked {
                if record.verify(file).is_err() {
                    file.write_at(slot::offset(&record.place), &slot::EMPTY)?;
                    continue;
                }
                unmarked.push(record.place);
            }
            records.push(record);
        }
        // A killed process leaves writes that are only in the page cache, and we are about to vouch for what we read.
        file.sync()?;
        unmarked.iter().try_for_each(|place| file.write_at(slot::mark_offset(place), &[slot::MARK]))?;
        Ok(records)
    }

    /// A crash in here leaves a file without a good slot, which recovery removes.
    fn start_segment(&self) -> io::Result<Filling> {
        let segment = {
            let mut state = self.state.lock();
            state.next_segment += 1;
            state.next_segment - 1
        };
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

    fn open(&self, segment: u32) -> io::Result<Arc<dyn File>> {
        if let Some(file) = self.state.lock().use_open(segment) {
            return Ok(file);
        }
        let file = self.disk.open(&name(segment))?;
        self.state.lock().keep_open(segment, file.clone());
        Ok(file)
    }

    fn punch(&self, segment: u32, holes: &[Range<u64>]) -> io::Result<()> {
        unless_gone(
            self.open(segment)
                .and_then(|file| holes.iter().try_for_each(|hole| file.punch_hole(hole.start, hole.end - hole.start))),
        )
    }
}

impl Layout for Segments {
    fn recover(&self, found: &mut dyn FnMut(Record)) -> io::Result<()> {
        self.disk.create_folder(FOLDER)?;
        self.disk.sync_folder("")?;
        let mut state = self.state.lock();
        let mut table = Vec::new();
        for segment in self.disk.list(FOLDER)?.iter().filter_map(|name| u32::from_str_radix(name, 16).ok()) {
            state.next_segment = state.next_segment.max(segment + 1);
            let file = self.disk.open(&name(segment))?;
            let size = file.size()?;
            table.clear();
            if let Err(error) = file.read_onto(0, size.min(TABLE_BYTES as u64) as usize, &mut table) {
                tracing::error!(segment, %error, "cannot read a segment's table; carrying on without its copies");
                continue;
            }
            let records = Self::recover_segment(&*file, segment, &table)?;
            if records.is_empty() {
                self.disk.remove(&name(segment))?;
                continue;
            }
            state.holders.insert(segment, records.len() as u32);
            state.unswept.push((segment, gaps(&records, size)));
            records.into_iter().for_each(&mut *found);
        }
        self.disk.sync_folder(FOLDER)
    }

    fn sweep(&self) -> io::Result<()> {
        let unswept = std::mem::take(&mut self.state.lock().unswept);
        unswept.iter().filter(|(_, gaps)| !gaps.is_empty()).try_for_each(|(segment, gaps)| self.punch(*segment, gaps))
    }

    fn lanes(&self) -> usize {
        self.filling.len()
    }

    fn lane_of(&self, block: BlockId, bytes: u32) -> usize {
        let spread = block.txn.session.0 ^ block.txn.seq ^ u64::from(block.index);
        if bytes <= SMALL_BYTES_MAX || self.large_lanes == 0 { 0 } else { 1 + spread as usize % self.large_lanes }
    }

    fn reserve(&self, lane: usize, bytes: u32) -> io::Result<(Place, Arc<dyn File>)> {
        let mut filling = self.filling[lane].lock();
        if let Some(full) = filling.take_if(|next| next.slot >= self.copies_max || next.offset >= SEGMENT_BYTES_MAX) {
            self.let_go(full.segment, 1)?;
        }
        let next = match &mut *filling {
            Some(next) => next,
            none => none.insert(self.start_segment()?),
        };
        let place = Place { segment: next.segment, slot: next.slot, page: (next.offset / PAGE_BYTES) as u32, bytes };
        next.slot += 1;
        next.offset = place.span().end;
        *self.state.lock().holders.get_mut(&place.segment).expect("the lane holds its segment") += 1;
        Ok((place, next.file.clone()))
    }

    fn commit(&self, copies: &[(Record, Arc<dyn File>)], durable: &mut dyn FnMut()) -> io::Result<()> {
        // A crash before the fsync ends may keep a slot and lose its bytes. It is unmarked, so recovery reads them.
        for of_segment in copies.chunk_by(|(a, _), (b, _)| a.place.segment == b.place.segment) {
            for (record, file) in of_segment {
                file.write_at(slot::offset(&record.place), &slot::encode(record))?;
            }
            of_segment[0].1.sync()?;
        }
        durable();
        // These ride on the next fsync. A crash that loses them only makes recovery read more.
        copies.iter().try_for_each(|(record, file)| file.write_at(slot::mark_offset(&record.place), &[slot::MARK]))
    }

    fn forget(&self, copies: &[Record]) -> io::Result<()> {
        // A crash in here leaves each copy whole or gone, since no hole is punched until its slot is durably empty.
        for of_segment in copies.chunk_by(|a, b| a.place.segment == b.place.segment) {
            // A descriptor hears of a failed write only once, so sharing a lane's could hide one from that lane.
            unless_gone(self.disk.open(&name(of_segment[0].place.segment)).and_then(|file| {
                of_segment.iter().try_for_each(|record| file.write_at(slot::offset(&record.place), &slot::EMPTY))?;
                file.sync()
            }))?;
        }
        Ok(())
    }

    fn release(&self, places: &[Place]) -> io::Result<()> {
        // A crash in here leaves space that no slot accounts for, which the next sweep gives back.
        for of_segment in places.chunk_by(|a, b| a.segment == b.segment) {
            let segment = of_segment[0].segment;
            if !self.let_go(segment, of_segment.len() as u32)? {
                let runs = of_segment.chunk_by(|a, b| a.span().end == b.span().start);
                let holes: Vec<_> = runs.map(|run| run[0].span().start..run[run.len() - 1].span().end).collect();
                self.punch(segment, &holes)?;
            }
        }
        Ok(())
    }

    fn file(&self, copy: &Record) -> io::Result<Arc<dyn File>> {
        self.open(copy.place.segment)
    }

    fn file_if_open(&self, copy: &Record) -> Option<Arc<dyn File>> {
        self.state.lock().use_open(copy.place.segment)
    }
}

impl State {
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

/// The stretches of a segment of `size` bytes that belong to none of its `records`.
fn gaps(records: &[Record], size: u64) -> Vec<Range<u64>> {
    let starts = [TABLE_BYTES as u64].into_iter().chain(records.iter().map(|record| record.place.span().end));
    let ends = records.iter().map(|record| record.place.span().start).chain([size.next_multiple_of(PAGE_BYTES)]);
    starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty()).collect()
}

/// There is nothing to delete in a file that is gone.
fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
