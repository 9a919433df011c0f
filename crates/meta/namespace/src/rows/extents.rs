//! Extent maps: a file is a list of ranges, each of which points into a block. Extents never overlap, are never empty,
//! and end within the file's size unless it has [patches](super::patches).
//!
//! Rows are keyed by where an extent *ends*, so one forward scan of each [era](super::eras) finds every extent that meets a range.

use std::iter;
use std::ops::Range;

use pactfs_store::Row;
use pactfs_types::batch::RowValue;
use pactfs_types::coding::Coding;
use pactfs_types::config::BLOCK_BYTES_MIN;
use pactfs_types::format::Since;
use pactfs_types::{BlockId, InodeId, Position};
use serde::{Deserialize, Serialize};

use crate::rows::eras::{Shape, Stretch};
use crate::rows::format_for;
use crate::rows::key::{Key, Table};
use crate::rows::view::{ReadView, decode};

/// A cursor that would have to pass more extents than this seeks instead.
const PASSED_EXTENTS_MAX: usize = 3;

/// A range of a file, and the range of a block that holds its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileExtent {
    pub offset: u64,
    pub bytes: u32,
    pub block: BlockId,
    pub block_offset: u32,
}

impl FileExtent {
    pub fn end(&self) -> u64 {
        self.offset + u64::from(self.bytes)
    }

    pub(crate) fn is_fragment(&self) -> bool {
        self.bytes < BLOCK_BYTES_MIN
    }

    /// The part that lies in `range`, if any does.
    pub(crate) fn cut_to(self, range: Range<u64>) -> Option<Self> {
        let (offset, end) = (self.offset.max(range.start), self.end().min(range.end));
        (offset < end).then(|| Self {
            offset,
            bytes: (end - offset) as u32,
            block: self.block,
            block_offset: self.block_offset + (offset - self.offset) as u32,
        })
    }

    /// Whether `next` is stored right after this, wherever it lies in the file.
    pub(crate) fn is_stored_before(&self, next: &Self) -> bool {
        self.block == next.block && self.block_offset + self.bytes == next.block_offset
    }

    /// Grows to cover `next`, if that follows this both in the file and in the block.
    pub(crate) fn absorb(&mut self, next: &Self) -> bool {
        let follows = self.end() == next.offset && self.is_stored_before(next);
        if follows {
            self.bytes += next.bytes;
        }
        follows
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ExtentRow {
    pub extent: FileExtent,
    /// The copies that this extent asks of its block.
    pub copies: u8,
    /// When a user last wrote these bytes. Cutting an extent or moving its bytes rewrites the row but keeps this, so
    /// neither conflicts with a reader.
    pub version: Position,
    /// The coding that it asks of its block.
    #[serde(with = "Since::<4>")]
    pub coding: Coding,
}

/// The one reference that an extent or a patch holds to its block.
#[derive(Clone, Copy)]
pub(crate) struct BlockUse {
    /// Of the ranges that it uses, the one that reaches furthest into the block.
    pub furthest: FileExtent,
    /// The length of all those ranges.
    pub bytes: u64,
    pub copies: u8,
    pub coding: Coding,
}

impl ExtentRow {
    /// Its row, in the earliest format that holds all of it.
    pub fn encoded(&self) -> RowValue {
        format_for(self.coding != Coding::None).apply(|| RowValue::encoding(self))
    }

    pub fn block_use(&self) -> BlockUse {
        BlockUse { furthest: self.extent, bytes: self.extent.bytes.into(), copies: self.copies, coding: self.coding }
    }

    pub fn key(file: InodeId, shape: &Shape, end: u64) -> Key {
        Key::new(Table::Extent).with(file).with(shape.era_of(end)).with(end)
    }

    pub fn keys(file: InodeId, Stretch { era, after, until }: Stretch) -> Range<Key> {
        let beyond = |end: u64| Key::new(Table::Extent).with(file).with(era).with(end).successor();
        beyond(after)..beyond(until)
    }
}

/// An extent's row, and the batch that wrote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StoredExtent {
    pub row: ExtentRow,
    pub written: Position,
}

impl From<Row> for StoredExtent {
    fn from(row: Row) -> Self {
        Self { row: decode(&row.value), written: row.written }
    }
}

impl<'a> ReadView<'a> {
    /// The extent rows of a file that meet `range`, in order. Patches may lie over them: readers want [`Self::extents`].
    pub(crate) fn stored_extents(self, file: InodeId, range: Range<u64>) -> impl Iterator<Item = StoredExtent> + 'a {
        let (shape, end) = ((!range.is_empty()).then(|| self.shape(file)).flatten(), range.end);
        let reaching = shape.map(|shape| self.extents_reaching(file, shape, range)).into_iter().flatten();
        reaching.take_while(move |stored| stored.row.extent.offset < end)
    }

    /// Those that meet `holes`, which are in order and apart. After each hole comes the next extent too, if it starts within `reach`.
    pub(crate) fn extents_around(
        self,
        file: InodeId,
        shape: Shape,
        holes: Vec<Range<u64>>,
        reach: u64,
    ) -> impl Iterator<Item = StoredExtent> + 'a {
        let mut base_after = self.base_cursor(file, shape, holes.last().map_or(0, |last| last.end + reach));
        let (mut holes, mut reached) = (holes.into_iter().peekable(), 0);
        iter::from_fn(move || {
            loop {
                let hole = holes.peek()?;
                let is_wanted = |it: &StoredExtent| it.row.extent.offset < hole.end + reach;
                let next = (reached < hole.end + reach.min(1)).then(|| base_after(reached.max(hole.start))).flatten();
                if let Some(stored) = next.filter(is_wanted) {
                    reached = stored.row.extent.end();
                    return Some(stored);
                }
                holes.next();
            }
        })
    }

    /// A function that gives the first extent row which ends beyond an offset. The offsets must not decrease, and must be below `end`.
    pub(crate) fn base_cursor(
        self,
        file: InodeId,
        shape: Shape,
        end: u64,
    ) -> impl FnMut(u64) -> Option<StoredExtent> + 'a {
        let mut scan: Option<iter::Peekable<_>> = None;
        move |offset| {
            let is_passed = |stored: &StoredExtent| stored.row.extent.end() <= offset;
            if let Some(rows) = &mut scan
                && (0..=PASSED_EXTENTS_MAX).any(|_| rows.next_if(is_passed).is_none())
            {
                return rows.peek().copied();
            }
            scan.insert(self.extents_reaching(file, shape.clone(), offset..end).peekable()).peek().copied()
        }
    }

    /// Those that meet `range`, and if it ends in a gap, the one after that.
    fn extents_reaching(
        self,
        file: InodeId,
        shape: Shape,
        range: Range<u64>,
    ) -> impl Iterator<Item = StoredExtent> + 'a {
        let stretches = shape.stretches(range.start);
        // Most short ranges lie within one extent, and a map's split meets two or three. Each fetch costs a seek.
        let expected = if range.end.saturating_sub(range.start) <= BLOCK_BYTES_MIN.into() { 1 } else { 3 };
        let mut rows = stretches.flat_map(move |stretch| self.rows_expecting(expected, ExtentRow::keys(file, stretch)));
        let mut reached = range.start;
        iter::from_fn(move || {
            let (_, row) = if reached < range.end { rows.next()? } else { return None };
            let stored = StoredExtent::from(row);
            reached = stored.row.extent.end();
            Some(stored)
        })
    }
}
