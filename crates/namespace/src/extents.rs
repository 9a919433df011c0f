//! A file as a map of extents onto blocks. Extents never overlap, are never empty, and end within the file's size.
//!
//! Rows are keyed by where an extent *ends*, so one forward scan of each [era](crate::eras) finds every extent that meets a
//! range.

use std::iter;
use std::ops::Range;

use pactfs_store::Row;
use pactfs_types::config::BLOCK_BYTES_MIN;
use pactfs_types::{BlockId, InodeId, Position};
use serde::{Deserialize, Serialize};

use crate::blocks::References;
use crate::eras::{Shape, Stretch};
use crate::key::{Key, Table};
use crate::sequencer::Draft;
use crate::view::{View, decode};

/// Of one scan. A longer one is a read or a truncate of a whole file, whose extents nobody is likely to want again.
const CACHED_OF_SCAN_MAX: usize = 8;

/// A range of a file, and the range of a block that holds its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub bytes: u32,
    pub block: BlockId,
    pub block_offset: u32,
}

impl Extent {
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
    pub extent: Extent,
    /// The copies that this extent asks of its block.
    pub copies: u8,
    /// When a user last wrote these bytes. Cutting an extent or moving its bytes rewrites the row but keeps this, so
    /// neither conflicts with a reader.
    pub version: Position,
}

impl ExtentRow {
    fn key(file: InodeId, shape: &Shape, end: u64) -> Key {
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

impl<'a> View<'a> {
    /// The extents of a file that meet `range`, in order and uncut.
    pub fn extents(self, file: InodeId, range: Range<u64>) -> impl Iterator<Item = Extent> + 'a {
        self.stored_extents(file, range).map(|stored| stored.row.extent)
    }

    pub(crate) fn stored_extents(self, file: InodeId, range: Range<u64>) -> impl Iterator<Item = StoredExtent> + 'a {
        self.extents_reaching(file, range.clone()).take_while(move |stored| stored.row.extent.offset < range.end)
    }

    /// Those that meet `range`, and if it ends in a gap, the one after that.
    fn extents_reaching(self, file: InodeId, range: Range<u64>) -> impl Iterator<Item = StoredExtent> + 'a {
        let shape = (!range.is_empty()).then(|| self.shape(file)).flatten();
        let stretches = shape.into_iter().flat_map(move |shape| shape.stretches(range.start));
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

impl Draft {
    /// What [`View::stored_extents`] gives on this draft's view, but from the cache for as far as that reaches.
    pub(crate) fn newest_extents(&self, file: InodeId, mut range: Range<u64>) -> impl Iterator<Item = StoredExtent> {
        let mut scan = None;
        iter::from_fn(move || {
            let mut cache = self.extent_cache.borrow_mut();
            let stored = if range.is_empty() || cache.is_gap(file, &range) {
                return None;
            } else if let Some(cached) = cache.holding(file, range.start).filter(|_| scan.is_none()) {
                debug_assert_eq!(Some(cached), self.view().stored_extents(file, range.clone()).next());
                cached
            } else {
                let scan = scan.get_or_insert_with(|| self.view().extents_reaching(file, range.clone()).enumerate());
                let next = scan.next();
                let Some((nth, found)) = next.filter(|(_, it)| it.row.extent.offset < range.end) else {
                    cache.found_gap(file, range.start..next.map_or(u64::MAX, |(_, it)| it.row.extent.offset));
                    return None;
                };
                if nth < CACHED_OF_SCAN_MAX {
                    cache.found(file, found);
                }
                found
            };
            range.start = stored.row.extent.end();
            Some(stored)
        })
        .fuse()
    }

    /// Adds an extent where the file has none.
    pub(crate) fn add_extent(&mut self, file: InodeId, shape: &Shape, row: ExtentRow, references: &mut References) {
        references.count_live(file, &row, 1);
        self.set(ExtentRow::key(file, shape, row.extent.end()), &row);
        self.extent_cache.borrow_mut().added(file, StoredExtent { row, written: self.position() });
    }

    pub(crate) fn remove_extent(
        &mut self,
        file: InodeId,
        shape: &Shape,
        stored: StoredExtent,
        references: &mut References,
    ) {
        self.supersede_extent(file, stored, references);
        self.remove(ExtentRow::key(file, shape, stored.row.extent.end()));
        self.extent_cache.borrow_mut().removed(file, stored.row.extent.end());
    }

    /// The caller removes its row, or overwrites it.
    fn supersede_extent(&self, file: InodeId, stored: StoredExtent, references: &mut References) {
        references.count_live(file, &stored.row, -1);
        // What the open batch wrote and now removes never becomes a version, so nothing would ever forget it.
        if stored.written != self.position() {
            references.count_superseded(stored.row.extent.block, 1);
        }
    }

    /// Removes what lies in `holes`, which are in order and apart, from extents that they meet. Returns how many
    /// remnants that leaves.
    pub(crate) fn punch(
        &mut self,
        file: InodeId,
        shape: &Shape,
        extents: &[StoredExtent],
        holes: &[Range<u64>],
        references: &mut References,
    ) -> u32 {
        let mut remnants = 0;
        for &stored in extents {
            let whole = stored.row.extent;
            let later = &holes[holes.partition_point(|hole| hole.end <= whole.offset)..];
            let met = &later[..later.partition_point(|hole| hole.start < whole.end())];
            if met.last().is_some_and(|hole| hole.end >= whole.end()) {
                self.remove_extent(file, shape, stored, references);
            } else {
                // Its last remnant has the same end, and so the same key.
                self.supersede_extent(file, stored, references);
            }
            let starts = iter::once(0).chain(met.iter().map(|hole| hole.end));
            let ends = met.iter().map(|hole| hole.start).chain([u64::MAX]);
            for extent in starts.zip(ends).filter_map(|(start, end)| whole.cut_to(start..end)) {
                self.add_extent(file, shape, ExtentRow { extent, ..stored.row }, references);
                remnants += 1;
            }
        }
        remnants
    }
}
