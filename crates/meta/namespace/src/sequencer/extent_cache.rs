//! A write-through cache of the extents of files that commits have lately touched, so that the sequencer need not scan
//! for them.
//!
//! A scan seeks in every batch in flight and every layer of the store, and a commit needs one for each range that it
//! read or overwrites. But such ranges mostly lie in what an earlier commit left of an extent.
//!
//! Whatever is here is one of the newest extents, exactly as its row has it: the sequencer writes all rows, and reports
//! each extent that it adds or removes. Extents never overlap, so one that holds an offset is the whole answer for that
//! offset. Absence means nothing, which makes it safe to drop anything at any time.
//!
//! Until the next extent is added, it also knows the gaps that scans have crossed. A commit looks at each of its ranges twice,
//! and its next range may well lie in the same gap.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;

use pactfs_types::InodeId;
use rustc_hash::FxHashMap;

use crate::rows::extents::StoredExtent;

/// About 256 MiB. The patch jobs of a night on 500 machines leave over half as many.
const EXTENTS_MAX: usize = 1 << 21;
/// A file takes as much memory as this many of its extents.
const FILE_WEIGHT: usize = 8;
const GAPS_MAX: usize = 1 << 18;

#[derive(Default)]
pub(crate) struct ExtentCache {
    /// Each file's extents, by their ends.
    files: FxHashMap<InodeId, BTreeMap<u64, StoredExtent>>,
    oldest_first: VecDeque<InodeId>,
    extents: usize,
    /// The starts of ranges that no extent meets, by their files and ends.
    gaps: BTreeMap<(InodeId, u64), u64>,
}

impl ExtentCache {
    pub fn holding(&self, file: InodeId, offset: u64) -> Option<StoredExtent> {
        let (_, next) = self.files.get(&file)?.range((Excluded(offset), Unbounded)).next()?;
        (next.row.extent.offset <= offset).then_some(*next)
    }

    pub fn is_gap(&self, file: InodeId, range: &Range<u64>) -> bool {
        let next = self.gaps.range((file, range.end)..).next();
        next.is_some_and(|(&(other, _), &start)| other == file && start <= range.start)
    }

    pub fn found_gap(&mut self, file: InodeId, gap: Range<u64>) {
        if self.gaps.len() == GAPS_MAX {
            self.gaps.clear();
        }
        let start = self.gaps.entry((file, gap.end)).or_insert(gap.start);
        *start = gap.start.min(*start);
    }

    /// A file has gained all that was staged for it.
    pub fn adopted(&mut self) {
        self.gaps.clear();
    }

    /// A scan has found this among the newest extents.
    pub fn found(&mut self, file: InodeId, stored: StoredExtent) {
        self.files.entry(file).or_insert_with(|| {
            self.oldest_first.push_back(file);
            BTreeMap::new()
        });
        self.added(file, stored);
    }

    /// Most files are written once and never looked into, so this keeps only the extents of those that are here.
    pub fn added(&mut self, file: InodeId, stored: StoredExtent) {
        self.gaps.clear();
        let Some(extents) = self.files.get_mut(&file) else { return };
        self.extents += usize::from(extents.insert(stored.row.extent.end(), stored).is_none());
        while self.extents + FILE_WEIGHT * self.files.len() > EXTENTS_MAX {
            let oldest = self.oldest_first.pop_front().and_then(|file| self.files.remove(&file));
            self.extents -= oldest.expect("each file is in the queue once").len();
        }
    }

    /// None that ends beyond `offset` is left.
    pub fn cut(&mut self, file: InodeId, offset: u64) {
        self.extents -= self.files.get_mut(&file).map_or(0, |extents| extents.split_off(&(offset + 1)).len());
    }

    pub fn removed(&mut self, file: InodeId, end: u64) {
        self.extents -= usize::from(self.files.get_mut(&file).and_then(|extents| extents.remove(&end)).is_some());
    }
}

#[cfg(test)]
mod tests {
    use pactfs_types::{BlockId, Position};

    use super::*;
    use crate::rows::extents::{ExtentRow, FileExtent};

    fn stored(offset: u64) -> StoredExtent {
        let extent = FileExtent { offset, bytes: 1, block: BlockId::default(), block_offset: 0 };
        StoredExtent {
            row: ExtentRow { extent, copies: 3, version: Position(1), coding: <_>::default() },
            written: Position(1),
        }
    }

    #[test]
    fn when_it_is_full_the_file_that_came_first_goes() {
        let [first, second] = [2, 3].map(|index| InodeId { index, ..InodeId::ROOT });
        let mut cache = ExtentCache::default();
        cache.found(first, stored(0));
        (0..(EXTENTS_MAX - 2 * FILE_WEIGHT) as u64).for_each(|offset| cache.found(second, stored(offset)));
        assert_eq!([first, second].map(|file| cache.holding(file, 0)), [None, Some(stored(0))]);

        cache.added(first, stored(0));
        assert_eq!(cache.holding(first, 0), None);
    }
}
