//! The on-disk layout of one copy within its segment file, and the record that says where it is.
//!
//! ```text
//!  │ table │ chunks │     hole     │ table │ chunks │   hole   │ table │ chunks │
//!  └──────────── part 0 ───────────┴────────── part 1 ─────────┴──── part 2 ────┘
//! ```
//!
//! A part's table has each chunk's stored length and sum. Parts are a fixed stride apart, so they can come in any
//! order, and what compression saves is never written. A block of one part takes only the room that it fills.
//!
//! A fragment lies there as a block of its [nominal size](Fragment::nominal_bytes) would.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use pactfs_host::{File, FileSpan};
use pactfs_types::block_manager::StoredCopy;
use pactfs_types::checksum::{self, BlockSum, CHUNK_BYTES, Chunk};
use pactfs_types::coding::Fragment;
use pactfs_types::datanode::{PART_BYTES, RUN_BYTES, Refusal, SMALL_BLOCK_BYTES_MAX};
use pactfs_types::{BlockId, CopyId};

use super::part::{BlockPart, origin};

/// Parts start on a page of their own. So writing one never rewrites another, and a hole frees all of its space.
pub const PAGE_BYTES: u64 = 4096;
const ENTRY_BYTES: usize = 8;
const _: () = assert!((PART_BYTES / CHUNK_BYTES) as usize * ENTRY_BYTES == pactfs_host::BULK_BODY_PAGE_OFFSET);
const PART_STRIDE: u64 = PART_BYTES as u64 + PAGE_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyRecord {
    pub copy: CopyId,
    pub checksum: BlockSum,
    pub place: Allocation,
    pub fragment: Option<Fragment>,
}

/// The room for one block. No place is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Allocation {
    pub segment: u32,
    pub slot: u32,
    pub page: u32,
    pub size: CopySize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CopySize {
    /// The block's size before compression.
    pub bytes: u32,
    /// That the copy takes on the disk or, until all its parts have come, the most that it may.
    pub pages: u16,
}

impl CopySize {
    /// The room to reserve for the block that `part` belongs to. One that is open-ended takes its room part by part.
    pub fn to_hold(part: &BlockPart) -> Self {
        let bytes = part.whole.bytes;
        let pages = if bytes <= PART_BYTES { pages_of(part.chunks.table()) } else { pages_uncompressed(bytes) };
        Self { bytes, pages: if part.is_open_ended { 0 } else { pages } }
    }

    pub fn footprint(self) -> u64 {
        u64::from(self.pages) * PAGE_BYTES
    }
}

/// Those of the part that has these chunks.
pub fn pages_of(table: &[Chunk]) -> u16 {
    (table.len() * ENTRY_BYTES + checksum::stored_bytes(table)).div_ceil(PAGE_BYTES as usize) as u16
}

fn pages_uncompressed(block_bytes: u32) -> u16 {
    let rest = block_bytes % PART_BYTES;
    let end = u64::from(block_bytes / PART_BYTES) * PART_STRIDE + (table_bytes(rest) + rest as usize) as u64;
    end.div_ceil(PAGE_BYTES) as u16
}

fn table_bytes(part_bytes: u32) -> usize {
    part_bytes.div_ceil(CHUNK_BYTES) as usize * ENTRY_BYTES
}

impl Allocation {
    /// The stretch of the file that belongs to this place.
    pub fn span(&self) -> Range<u64> {
        let CopySize { bytes, pages } = self.size;
        let pages = if bytes <= PART_BYTES { pages } else { pages_uncompressed(bytes) };
        self.part_start(0)..self.part_start(0) + u64::from(pages) * PAGE_BYTES
    }

    pub fn write(&self, file: &dyn File, part: &BlockPart) -> io::Result<()> {
        let words = part.chunks.table().iter().flat_map(|chunk| [chunk.stored_bytes, chunk.sum]);
        let table: Vec<u8> = words.flat_map(u32::to_le_bytes).collect();
        let start = self.part_start(part.offset());
        if part.bypasses_cache {
            return file.write_past_cache(start, &table, part.chunks.body());
        }
        file.write_at(start, &table)?;
        file.write_at(start + table.len() as u64, part.chunks.body())
    }

    /// Where the part that holds `offset` begins in the file.
    pub fn part_start(&self, offset: u32) -> u64 {
        u64::from(self.page) * PAGE_BYTES + u64::from(offset / PART_BYTES) * PART_STRIDE
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadFrom {
    /// Fail rather than wait for the disk.
    Cache,
    Disk,
}

impl ReadFrom {
    fn read_onto(self, file: &dyn File, offset: u64, bytes: usize, out: &mut Vec<u8>) -> io::Result<()> {
        match self {
            Self::Cache => file.read_cached_onto(offset, bytes, out),
            Self::Disk => file.read_onto(offset, bytes, out),
        }
    }
}

impl CopyRecord {
    /// Says where an unfinished copy's parts are. That has no nonce or checksum yet.
    pub fn unfinished(block: BlockId, place: Allocation) -> Self {
        Self { copy: CopyId { block, nonce: 0 }, checksum: BlockSum::default(), place, fragment: None }
    }

    pub fn stored(&self) -> StoredCopy {
        StoredCopy { copy: self.copy, bytes: self.place.size.bytes, checksum: self.checksum, fragment: self.fragment }
    }

    /// Where in this copy some whole chunks of the block are. A fragment has few of them, or none.
    pub fn find(&self, range: &Range<u32>) -> Result<Range<u32>, Refusal> {
        let bytes = self.fragment.map_or(self.place.size.bytes, |fragment| fragment.block_bytes);
        let ends_well = range.end == bytes || range.end < bytes && range.end.is_multiple_of(CHUNK_BYTES);
        if !(range.start <= range.end && range.start.is_multiple_of(CHUNK_BYTES) && ends_well) {
            return Err(Refusal::Invalid(format!("{range:?} is not whole chunks of a block of {bytes} bytes")));
        }
        let Range { start, end } = self.fragment.map_or(0..bytes, Fragment::data_range);
        (start <= range.start && range.end <= end)
            .then(|| range.start - start..range.end - start)
            .ok_or(Refusal::NoCopy)
    }

    /// Adds the stored bytes of whole chunks to `out`. Bytes that fail their sums are an error, and any error leaves
    /// `out` as it was.
    pub fn read(
        &self,
        file: &dyn File,
        range: Range<u32>,
        reach: ReadFrom,
        out: &mut Vec<u8>,
    ) -> io::Result<Vec<Chunk>> {
        // The next run is mostly read from another copy. Small blocks have segments of their own, where the kernel guesses well.
        if self.place.size.bytes > SMALL_BLOCK_BYTES_MAX {
            file.stop_reading_ahead();
        }
        let (mut table, mut offset, start) = (Vec::new(), range.start, out.len());
        while offset < range.end {
            let end = range.end.min((offset + 1).next_multiple_of(PART_BYTES));
            table.extend(self.read_in_part(file, offset..end, reach, out).inspect_err(|_| out.truncate(start))?);
            offset = end;
        }
        Ok(table)
    }

    /// The table of `range` and where its bytes are, if it is one whole part and in the page cache. They are not checked, so a
    /// rotten table must not lead beyond that part.
    pub fn lend(&self, file: Arc<dyn File>, range: Range<u32>) -> Option<(Vec<Chunk>, FileSpan)> {
        let part_end = self.place.size.bytes.min(range.start + PART_BYTES);
        (range.start.is_multiple_of(PART_BYTES) && range.end == part_end).then_some(())?;
        file.stop_reading_ahead();
        let (table, offset) = self.locate(&*file, &range, ReadFrom::Cache).ok()?;
        let bytes = checksum::stored_bytes(&table);
        let is_lent = offset + bytes as u64 <= self.place.span().end && file.is_cached(offset, bytes);
        is_lent.then_some((table, FileSpan { file, offset, bytes }))
    }

    /// Has the disk read from the part that holds `offset` to the end of its run, in one sweep.
    pub fn read_ahead(&self, file: &dyn File, offset: u32) {
        let run_end = self.place.part_start((offset + 1).next_multiple_of(RUN_BYTES));
        let start = self.place.part_start(offset);
        file.read_ahead(start, run_end.min(self.place.span().end).saturating_sub(start));
    }

    /// Reads the whole copy, a part at a time.
    pub fn verify(&self, file: &dyn File, mut after_each_part: impl FnMut()) -> io::Result<()> {
        let (bytes, mut sums, mut part) = (self.place.size.bytes, Vec::new(), Vec::new());
        let span = self.place.span();
        file.forget_cached(span.start, span.end - span.start);
        for offset in (0..bytes).step_by(PART_BYTES as usize) {
            part.clear();
            let table = self.read_in_part(file, offset..bytes.min(offset + PART_BYTES), ReadFrom::Disk, &mut part)?;
            sums.push(self.checksum.kind().part_sum(&table, &part));
            after_each_part();
        }
        if self.checksum.kind().block_sum(sums).agrees_with(self.checksum) { Ok(()) } else { Err(mismatch()) }
    }

    /// Reads the last chunk, which a file that was cut short loses first.
    pub fn verify_end(&self, file: &dyn File) -> io::Result<()> {
        let bytes = self.place.size.bytes;
        self.read(file, (bytes - 1) / CHUNK_BYTES * CHUNK_BYTES..bytes, ReadFrom::Disk, &mut Vec::new()).map(drop)
    }

    fn read_in_part(
        &self,
        file: &dyn File,
        range: Range<u32>,
        reach: ReadFrom,
        out: &mut Vec<u8>,
    ) -> io::Result<Vec<Chunk>> {
        let ((table, offset), start) = (self.locate(file, &range, reach)?, out.len());
        reach.read_onto(file, offset, checksum::stored_bytes(&table), out)?;
        let places = origin(self.fragment) + range.start..origin(self.fragment) + range.end;
        if checksum::matches(self.copy.block, places, &table, &out[start..]) { Ok(table) } else { Err(mismatch()) }
    }

    /// The table of some chunks of one part, and where in the file their bytes begin.
    fn locate(&self, file: &dyn File, range: &Range<u32>, reach: ReadFrom) -> io::Result<(Vec<Chunk>, u64)> {
        let (part_offset, part_start) = (range.start - range.start % PART_BYTES, self.place.part_start(range.start));
        let mut entries = Vec::new();
        reach.read_onto(file, part_start, table_bytes(range.end - part_offset), &mut entries)?;
        let decode = |&entry| {
            let entry = u64::from_le_bytes(entry);
            Chunk { stored_bytes: entry as u32, sum: (entry >> 32) as u32 }
        };
        let mut before: Vec<Chunk> = entries.as_chunks().0.iter().map(decode).collect();
        // A rotten length must not decide how much is read.
        if !checksum::fits(part_offset..range.end, &before) {
            return Err(mismatch());
        }
        let table = before.split_off(((range.start - part_offset) / CHUNK_BYTES) as usize);

        let part_bytes = PART_BYTES.min(self.place.size.bytes - part_offset);
        Ok((table, part_start + (table_bytes(part_bytes) + checksum::stored_bytes(&before)) as u64))
    }
}

fn mismatch() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the bytes do not match their sums")
}
