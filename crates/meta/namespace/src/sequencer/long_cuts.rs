//! Truncations that cut off too many extents for one commit: they begin an [era](crate::rows::eras), and defer the rest.

use pactfs_types::InodeId;

use crate::rows::eras::{Shape, Stretch};
use crate::rows::extents::{ExtentRow, StoredExtent};
use crate::sequencer::Draft;
use crate::sequencer::blocks::References;
use crate::sequencer::deferred_work::DeferredWork;

impl Draft {
    /// Makes all extents that end beyond `offset` cease to count, once the caller has written `shape`.
    pub(crate) fn begin_era(&mut self, file: InodeId, shape: &mut Shape, offset: u64) {
        for Stretch { era, after, .. } in shape.clone().stretches(offset) {
            self.defer(&DeferredWork::DropExtents { file, era, after });
        }
        shape.begin_era(self.position(), offset);
    }

    pub(crate) fn drop_extents(
        &mut self,
        file: InodeId,
        era: u64,
        after: u64,
        budget: usize,
    ) -> (usize, Option<DeferredWork>) {
        let rows = self.view().rows(ExtentRow::keys(file, Stretch { era, after, until: u64::MAX }));
        let extents = Vec::from_iter(rows.take(budget).map(|(_, row)| StoredExtent::from(row)));
        let (shape, mut references) = (Shape::all_in(era), References::default());
        extents.iter().for_each(|&stored| self.remove_extent(file, &shape, stored, &mut references));
        if !self.settle(references).is_empty() && self.view().size(file) > 0 {
            self.queue_fragmented(file);
        }
        let rest =
            extents.get(budget - 1).map(|last| DeferredWork::DropExtents { file, era, after: last.row.extent.end() });
        (extents.len(), rest)
    }
}
