//! A copy whose parts are still coming.
//!
//! Most know their length and checksum from their first part, and are forgotten by a restart. An *open-ended* one learns
//! those from its last parts, perhaps hours after its first. Its writer has it *kept* meanwhile, and then frees those parts'
//! memory, so it is found again after a restart.

use std::io;
use std::sync::Arc;

use pactfs_host::File;
use pactfs_types::CopyId;
use pactfs_types::checksum::{BlockSum, Chunk, PartSum, SumKind};
use pactfs_types::datanode::{PART_BYTES, PartSet, Refusal};

use super::index::other_content;
use super::part::{BlockPart, WholeBlock};
use super::record::{Allocation, CopyRecord, CopySize, ReadFrom, pages_of};
use super::tags::TagKey;

/// This takes a hard disk about 20 ms, which is worth a seek, and is all that anybody else waits for it.
pub const RUN_PARTS: u32 = 4;

pub struct PartialCopy {
    whole: WholeBlock,
    is_open_ended: bool,
    kind: SumKind,
    /// See [`BlockPart::copied`].
    copied_from: Option<BlockSum>,
    /// Whether every part that it has been offered was copied so.
    is_only_copied: bool,
    /// Its size is the room that has been promised to it.
    pub place: Allocation,
    pub file: Arc<dyn File>,
    /// Whether it began open-ended, and so has a slot to be kept in, and is promised room part by part.
    pub is_streamed: bool,
    /// An earlier process kept it, and we have yet to see which parts it has.
    is_unread: bool,
    pub parts: PartSet,
    pub parts_kept: PartSet,
    sums: Vec<PartSum>,
    pub pages_written: u16,
    /// So many of its first parts have been given to the disk.
    parts_written_back: u32,
}

impl PartialCopy {
    pub fn new(whole: WholeBlock, is_open_ended: bool, kind: SumKind, place: Allocation, file: Arc<dyn File>) -> Self {
        Self {
            whole,
            is_open_ended,
            kind,
            copied_from: None,
            is_only_copied: !is_open_ended,
            place,
            file,
            is_streamed: is_open_ended,
            is_unread: false,
            parts: PartSet::default(),
            parts_kept: PartSet::default(),
            sums: vec![PartSum::default(); whole.bytes.div_ceil(PART_BYTES) as usize],
            pages_written: 0,
            parts_written_back: 0,
        }
    }

    pub fn recovered(CopyRecord { copy, checksum, place, .. }: CopyRecord, file: Arc<dyn File>) -> Self {
        let whole = WholeBlock { block: copy.block, bytes: place.size.bytes, checksum: None, fragment: None };
        Self { is_unread: true, ..Self::new(whole, true, checksum.kind(), place, file) }
    }

    /// Finds the parts that an earlier process wrote, by their sums. A restart would be slow if it did so for every copy.
    pub fn read_once(&mut self, key: &TagKey) {
        if !std::mem::take(&mut self.is_unread) {
            return;
        }
        let (record, span, mut body) = (self.unfinished_record(), self.place.span(), Vec::new());
        self.file.forget_cached(span.start, span.end - span.start);
        for number in 0..self.sums.len() as u32 - 1 {
            body.clear();
            let range = number * PART_BYTES..(number + 1) * PART_BYTES;
            if let Ok(table) = record.read(&*self.file, range, ReadFrom::Disk, &mut body) {
                let sum = key.tag_part(self.kind, self.kind.part_sum(&table, &body), self.whole.block, &table, &body);
                self.note_part(number, &table, sum);
            }
        }
    }

    /// Whether this part has yet to be written. A repeat must be the same as the first. The first part that knows the
    /// block's end settles that.
    pub fn admit(&mut self, part: &BlockPart) -> Result<bool, Refusal> {
        let fits = match (self.is_open_ended, part.is_open_ended) {
            (true, false) => {
                let whole_parts = PartSet::first(part.whole.bytes / PART_BYTES);
                (PART_BYTES + 1..=self.whole.bytes).contains(&part.whole.bytes)
                    && self.parts.without(whole_parts).is_empty()
            }
            (false, true) => part.offset() + PART_BYTES < self.whole.bytes,
            _ => part.whole.agrees_with(self.whole),
        };
        let is_new = !self.parts.contains(part.number());
        // A fragment has no sum that would show a writer's part in it.
        let is_same_sort = (part.kind, part.whole.fragment) == (self.kind, self.whole.fragment);
        if !fits || !is_same_sort || !(is_new || self.sums[part.number() as usize] == part.sum) {
            return Err(other_content(self.whole.block));
        }
        self.copied_from = self.copied_from.or(part.copied_from);
        self.is_only_copied &= part.copied_from.is_some() && part.copied_from == self.copied_from;
        if !part.is_open_ended {
            (self.whole, self.is_open_ended) = (part.whole, false);
            self.sums.truncate(self.whole.bytes.div_ceil(PART_BYTES) as usize);
        }
        Ok(is_new)
    }

    pub fn write(&mut self, part: &BlockPart) -> io::Result<()> {
        self.place.write(&*self.file, part)?;
        self.note_part(part.number(), part.chunks.table(), part.sum);
        Ok(())
    }

    /// Has the disk take the parts in order and in runs, however they came. Unlike an fsync, that costs no commit of the
    /// local filesystem's journal.
    pub fn write_back(&mut self) -> io::Result<()> {
        let first = self.parts_written_back;
        let run = (first..).take_while(|&number| self.parts.contains(number)).count() as u32;
        if run < RUN_PARTS {
            return Ok(());
        }
        self.parts_written_back += run;
        let [start, end] = [first, first + run].map(|number| self.place.part_start(number * PART_BYTES));
        self.file.write_back(start, end - start)
    }

    fn note_part(&mut self, number: u32, table: &[Chunk], sum: PartSum) {
        self.sums[number as usize] = sum;
        self.pages_written += pages_of(table);
        self.parts = self.parts.with(number);
    }

    pub fn is_whole(&self) -> bool {
        !self.is_open_ended && self.parts == PartSet::first(self.sums.len() as u32)
    }

    /// Whether it is whole, and yet not what its writer or a repair said it would be.
    pub fn is_wrong(&self, key: &TagKey) -> bool {
        let is_unlike = |sum: BlockSum| {
            self.whole.checksum.is_some_and(|said| !said.agrees_with(sum))
                || self.copied_from.is_some_and(|said| said != sum)
        };
        self.is_whole() && is_unlike(self.checksum(key))
    }

    /// The key may have been replaced since the block was written, so a pure copy keeps its original's tag. If a writer has had
    /// any hand in it, the tag is that of the bytes that are here.
    fn checksum(&self, key: &TagKey) -> BlockSum {
        let found = key.block_sum(self.kind, self.whole.block, self.whole.bytes, &self.sums);
        self.copied_from.filter(|original| self.is_only_copied && original.agrees_with(found)).unwrap_or(found)
    }

    /// It is the same at each call, so its slot can be written again without a risk of tearing it.
    pub fn unfinished_record(&self) -> CopyRecord {
        let size = CopySize { pages: 0, ..self.place.size };
        let record = CopyRecord::unfinished(self.whole.block, Allocation { size, ..self.place });
        CopyRecord { checksum: BlockSum([0; _], self.kind), ..record }
    }

    /// For one that is whole. A streamed copy may end far short of its place, and only what it uses is released with it. XFS
    /// allocates ahead of a file that grows, so the rest need not be a hole.
    pub fn give_back_rest(&self) -> io::Result<()> {
        let used = Allocation { size: CopySize { bytes: self.whole.bytes, pages: self.pages_written }, ..self.place };
        let (start, end) = (used.span().end, self.place.span().end);
        if start < end { self.file.punch_hole(start, end - start) } else { Ok(()) }
    }

    /// For one that is whole.
    pub fn record(&self, nonce: u32, key: &TagKey) -> CopyRecord {
        let size = CopySize { bytes: self.whole.bytes, pages: self.pages_written };
        let copy = CopyId { block: self.whole.block, nonce };
        CopyRecord {
            copy,
            checksum: self.checksum(key),
            place: Allocation { size, ..self.place },
            fragment: self.whole.fragment,
        }
    }
}
