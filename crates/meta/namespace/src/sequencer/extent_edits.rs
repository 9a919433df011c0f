//! Changing a file's extent map in the open batch: adding extents, removing them, and punching holes in them.
//!
//! Each change also adjusts the reference counts of the blocks.

use crate::sequencer::Draft;
use crate::sequencer::blocks::References;
use pactfs_types::{InodeId, Position};
use std::iter;
use std::ops::Range;

use crate::rows::eras::Shape;
use crate::rows::extents::{BlockUse, ExtentRow, StoredExtent};

impl Draft {
    /// Adds an extent where the file has none.
    pub(crate) fn add_extent(&mut self, file: InodeId, shape: &Shape, row: ExtentRow, references: &mut References) {
        references.count_live(file, row.block_use(), 1);
        self.write(ExtentRow::key(file, shape, row.extent.end()), Some(row.encoded()));
    }

    pub(crate) fn remove_extent(
        &mut self,
        file: InodeId,
        shape: &Shape,
        stored: StoredExtent,
        references: &mut References,
    ) {
        self.supersede(file, stored.row.block_use(), stored.written, references);
        self.remove(ExtentRow::key(file, shape, stored.row.extent.end()));
    }

    /// Counts the end of an extent or a patch that was `written` then. The caller removes its row, or overwrites it.
    pub(crate) fn supersede(&self, file: InodeId, used: BlockUse, written: Position, references: &mut References) {
        references.count_live(file, used, -1);
        // What the open batch wrote and now removes never becomes a version, so nothing would ever forget it.
        if written != self.position() {
            references.count_superseded(used.furthest.block, 1);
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
                self.supersede(file, stored.row.block_use(), stored.written, references);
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
