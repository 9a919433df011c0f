//! Changing a file's extent map in the open batch: adding extents, removing them, and punching holes in them.
//!
//! Each change also adjusts the reference counts of the blocks, and keeps the extent cache in step.

use crate::sequencer::Draft;
use crate::sequencer::blocks::References;
use pactfs_store::{Row, parallel};
use pactfs_types::InodeId;
use pactfs_types::coding::Coding;
use std::iter;
use std::ops::Range;

use crate::rows::eras::Shape;
use crate::rows::extents::{ExtentRow, StoredExtent};
use crate::rows::format_for;
use crate::rows::view::decode;

/// The most extents cached from one scan. A longer scan reads or truncates a whole file, and is unlikely to be repeated.
const CACHED_OF_SCAN_MAX: usize = 8;
/// A seek counts as this many rows of a flush, for which nobody waits.
const SEEK_ROWS: usize = 16;
const SEEKS_PER_JOB: usize = 64;

impl From<Row> for StoredExtent {
    fn from(row: Row) -> Self {
        Self { row: decode(&row.value), written: row.written }
    }
}

fn gap_before(next: Option<StoredExtent>, start: u64) -> Range<u64> {
    start..next.map_or(u64::MAX, |it| it.row.extent.offset)
}

impl Draft {
    /// What [`crate::ReadView::stored_extents`] gives on this draft's view, but from the cache for as far as that reaches.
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
                    cache.found_gap(file, gap_before(next.map(|(_, it)| it), range.start));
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

    /// Caches what a scan of each of `ranges` would meet first. A seek mostly waits for memory or for the disk, so if there
    /// are hundreds, several threads share them.
    pub(crate) fn prefetch_extents(&self, file: InodeId, ranges: &[Range<u64>]) {
        if parallel::threads_for(ranges.len() * SEEK_ROWS) == 1 {
            return;
        }
        let (view, mut cache) = (self.view(), self.extent_cache.borrow_mut());
        let is_unknown = |range: &&Range<u64>| !cache.is_gap(file, range) && cache.holding(file, range.start).is_none();
        let unknown = Vec::from_iter(ranges.iter().filter(is_unknown));
        let seek = |&range: &&Range<u64>| (range.clone(), view.extents_reaching(file, range.clone()).next());
        let (threads, jobs) = (parallel::threads_for(unknown.len() * SEEK_ROWS), unknown.chunks(SEEKS_PER_JOB));
        let sought = parallel::map(threads, jobs, |ranges| Vec::from_iter(ranges.iter().map(seek)));
        for (range, next) in sought.into_iter().flatten() {
            match next.filter(|it| it.row.extent.offset < range.end) {
                Some(found) => cache.found(file, found),
                None => cache.found_gap(file, gap_before(next, range.start)),
            }
        }
    }

    /// Adds an extent where the file has none.
    pub(crate) fn add_extent(&mut self, file: InodeId, shape: &Shape, row: ExtentRow, references: &mut References) {
        references.count_live(file, &row, 1);
        format_for(row.coding != Coding::None).apply(|| self.set(ExtentRow::key(file, shape, row.extent.end()), &row));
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
