//! Writing [patches](crate::rows::patches) and removing them, and keeping each file's log of them up to date.

use std::ops::Range;

use pactfs_types::coding::Coding;
use pactfs_types::{BlockId, Format, InodeId};

use crate::rows::eras::Shape;
use crate::rows::extents::FileExtent;
use crate::rows::key::{Key, Table};
use crate::rows::patch_index::PatchSource;
use crate::rows::patch_log::{Fold, PatchLog};
use crate::rows::patches::{PATCH_WRITES_MAX, PatchRow};
use crate::rows::view::decode;
use crate::rows::{Inode, size_key};
use crate::sequencer::Draft;
use crate::sequencer::blocks::References;
use crate::sequencer::deferred_work::DeferredWork;

/// In a budget of deferred work, going through this many writes of a patch counts as one row.
const WRITES_PER_ROW: usize = 128;

/// Folding is urgent once a file's patches have this many more bytes than the file. Until then nothing that they hide is freed.
const EXCESS_BYTES_MAX: u64 = 16 << 20;

/// The file's row in the queue for folding.
pub(crate) fn patched_key(file: InodeId) -> Key {
    Key::new(Table::Patched).with(file)
}

impl Draft {
    /// Lays one commit's edits over a file, which then has `size`. The extents and the holes are each in order, and all apart.
    pub(crate) fn add_patches(
        &mut self,
        file: InodeId,
        mut shape: Shape,
        size: u64,
        (mut extents, holes): (Vec<FileExtent>, Vec<Range<u64>>),
        storage: (u8, Coding),
        references: &mut References,
    ) {
        let (version, before) = (self.position(), self.log_of(file, &shape));
        let row = |block: Option<BlockId>, writes: &mut dyn Iterator<Item = _>| {
            PatchRow::new(PatchSource { version, block }, storage, writes)
        };
        extents.sort_by_key(|extent| extent.block);
        let by_block = extents.chunk_by(|a, b| a.block == b.block).flat_map(|all| all.chunks(PATCH_WRITES_MAX));
        let written = by_block.map(|some| {
            row(Some(some[0].block), &mut some.iter().map(|extent| (extent.offset..extent.end(), extent.block_offset)))
        });
        let punched =
            holes.chunks(PATCH_WRITES_MAX).map(|some| row(None, &mut some.iter().map(|hole| (hole.clone(), 0))));
        let bytes = before.bytes + extents.iter().map(|extent| u64::from(extent.bytes)).sum::<u64>();
        let mut log = PatchLog { bytes, ..before };
        for row in written.chain(punched) {
            self.put_patch(file, log.next, &row, references);
            (log.next, log.writes, log.newest) = (log.next + 1, log.writes + row.writes().len() as u64, version);
        }
        if before.numbers().is_empty() {
            log.oldest = version;
        }
        if size != shape.size {
            log.resized = version;
        }
        if self.folding_need(&log, size) != self.folding_need(&before, shape.size) {
            self.queue_for_folding(file, &log, size);
        }
        (shape.size, shape.log) = (size, Some(log));
        self.set_in_force(size_key(file), &shape);
    }

    /// Writes a file's shape once its extents have been changed. `old` is the shape that it had.
    pub(crate) fn note_new_base(&mut self, file: InodeId, old: &Shape, mut shape: Shape) {
        let is_resized = shape != *old;
        // Without a log, the row's own version tells both when the size and when the base last changed.
        if self.format >= Format(8) && (old.log.is_some() || (!is_resized && old.size > 0)) {
            let log = shape.log.unwrap_or_else(|| self.log_of(file, old));
            let resized = if shape.size == old.size { log.resized } else { self.position() };
            shape.log = Some(PatchLog { base: self.position(), resized, ..log });
            self.set_in_force(size_key(file), &shape);
        } else if is_resized && shape == Shape::default() {
            self.remove(size_key(file));
        } else if is_resized {
            self.set(size_key(file), &shape);
        }
    }

    fn log_of(&self, file: InodeId, shape: &Shape) -> PatchLog {
        shape.log.unwrap_or_else(|| {
            let resized = self.view().row(&size_key(file)).map(|row| row.written).unwrap_or_default();
            // Before format 8, an overwrite did not rewrite the row of the size.
            PatchLog { resized, base: resized.max(self.view().activity(file).changed), ..PatchLog::default() }
        })
    }

    /// Whether folding is urgent for a file of `size`, if there is anything to fold.
    fn folding_need(&self, log: &PatchLog, size: u64) -> Option<bool> {
        let is_half_full = log.backlog() > self.thresholds.unfolded_writes_max / 2;
        (!log.numbers().is_empty()).then_some(is_half_full || log.bytes.saturating_sub(size) > EXCESS_BYTES_MAX)
    }

    fn queue_for_folding(&mut self, file: InodeId, log: &PatchLog, size: u64) {
        match self.folding_need(log, size) {
            Some(is_urgent) => self.set(patched_key(file), &is_urgent),
            None => self.remove(patched_key(file)),
        }
    }

    /// Makes the patches of a `fold` cease to count, once the caller has written `log`. The file has `size`.
    pub(crate) fn retire_patches(&mut self, file: InodeId, log: &mut PatchLog, size: u64, fold: Fold) {
        self.defer(&DeferredWork::DropPatches { file, first: log.first, until: fold.until });
        let (writes, bytes) = (log.writes - fold.writes, log.bytes - fold.bytes);
        *log = PatchLog { first: fold.until, writes, bytes, fold: None, ..*log };
        self.queue_for_folding(file, log, size);
    }

    /// The same for all that a file has, if it has any.
    pub(crate) fn discard_patches(&mut self, file: InodeId, shape: &mut Shape) {
        if let Some(log) = shape.log.as_mut().filter(|log| !log.numbers().is_empty()) {
            let all = log.whole_fold();
            self.retire_patches(file, log, shape.size, all);
        }
    }

    pub(crate) fn drop_patches(
        &mut self,
        file: InodeId,
        mut numbers: Range<u64>,
        budget: usize,
    ) -> (usize, Option<DeferredWork>) {
        let spent = self.rewrite_patches(file, &mut numbers, budget, None);
        // Only now do the blocks' counts tell compaction which are shared, and which are mostly waste.
        if numbers.is_empty() && self.view().size(file) > 0 && self.view().activity(file).links > 0 {
            self.queue_fragmented(file);
        }
        let rest = DeferredWork::DropPatches { file, first: numbers.start, until: numbers.end };
        (spent, (!numbers.is_empty()).then_some(rest))
    }

    pub(crate) fn recopy_patches(&mut self, file: InodeId, first: u64, budget: usize) -> (usize, Option<DeferredWork>) {
        let Some(Inode { copies, coding, .. }) = self.view().get(&Inode::key(file)) else { return (0, None) };
        let all = self.view().shape(file).unwrap_or_default().patches();
        let mut numbers = first.max(all.start)..all.end;
        let spent = self.rewrite_patches(file, &mut numbers, budget, Some((copies, coding)));
        (spent, (!numbers.is_empty()).then_some(DeferredWork::RecopyPatches { file, first: numbers.start }))
    }

    /// Takes patches off the front of `numbers`, and has them ask for `storage`, or without that removes them. Returns how much
    /// of `budget` that took.
    fn rewrite_patches(
        &mut self,
        file: InodeId,
        numbers: &mut Range<u64>,
        budget: usize,
        storage: Option<(u8, Coding)>,
    ) -> usize {
        let (mut spent, mut references) = (0, References::default());
        while spent < budget
            && let Some(number) = numbers.next()
        {
            let key = PatchRow::key(file, number);
            let stored = self.view().row(&key).expect("a patch stays until it is dropped");
            let mut row: PatchRow = decode(&stored.value);
            spent += 1 + row.writes().len() / WRITES_PER_ROW;
            if storage == Some((row.copies, row.coding)) {
                continue;
            }
            row.block_use().into_iter().for_each(|used| self.supersede(file, used, stored.written, &mut references));
            match storage {
                Some(storage) => {
                    (row.copies, row.coding) = storage;
                    self.put_patch(file, number, &row, &mut references);
                }
                None => self.remove(key),
            }
        }
        self.settle(references);
        spent
    }

    fn put_patch(&mut self, file: InodeId, number: u64, row: &PatchRow, references: &mut References) {
        row.block_use().into_iter().for_each(|used| references.count_live(file, used, 1));
        self.set_in_force(PatchRow::key(file, number), row);
    }
}
