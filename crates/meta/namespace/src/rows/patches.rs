//! Delta records for random writes, which we call *patches*.
//!
//! To write into the middle of an extent, a commit must find it, cut it in three, and update its block's reference count. A
//! commit of many such writes stores them all in one row instead, and reads nothing. Readers lay a file's patches over its
//! extents, which are then its *base*. [Folding](crate::sequencer::folding) later writes the patches into the base.
//!
//! While a file has patches, every edit of it is a patch, so that they apply in order. A truncation or a punched hole is a
//! patch without a block. Until they are folded, the base may therefore reach past the file's size.
//!
//! Patches are kept among the file's extent rows, in an [era](super::eras) of their own. So pins keep them, and they hold their
//! blocks until they are pruned, exactly as extents do.

use std::iter;
use std::ops::Range;
use std::sync::Arc;

use pactfs_types::coding::Coding;
use pactfs_types::{BlockId, InodeId, Position};
use serde::{Deserialize, Serialize};

use crate::rows::eras::Shape;
use crate::rows::extents::{BlockUse, ExtentRow, FileExtent, StoredExtent};
use crate::rows::key::{Key, Table};
use crate::rows::patch_index::{PatchSource, PatchWrite, Run, RunStack, runs_of};
use crate::rows::view::{ReadView, decode};

/// Other eras are positions, and never get this far.
pub(crate) const PATCH_ERA: u64 = u64::MAX;
/// This keeps a row under 100 KiB.
pub(crate) const PATCH_WRITES_MAX: usize = 4096;

/// The writes of one commit to one file that lie in one block, or its holes. Since format 8.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PatchRow {
    /// The batch that committed it.
    pub version: Position,
    pub block: Option<BlockId>,
    /// What it asks of its block.
    pub copies: u8,
    pub coding: Coding,
    /// For each write: its distance from the end of the one before, its length, and its offset in the block.
    writes: Vec<(u64, u64, u32)>,
}

impl PatchRow {
    pub fn key(file: InodeId, number: u64) -> Key {
        Key::new(Table::Extent).with(file).with(PATCH_ERA).with(number)
    }

    /// `writes` are in order and apart, and each comes with its offset in the block.
    pub fn new(
        PatchSource { version, block }: PatchSource,
        (copies, coding): (u8, Coding),
        writes: impl Iterator<Item = (Range<u64>, u32)>,
    ) -> Self {
        let mut end = 0;
        let pack = |(range, block_offset): (Range<u64>, u32)| {
            (range.start - std::mem::replace(&mut end, range.end), range.end - range.start, block_offset)
        };
        Self { version, block, copies, coding, writes: writes.map(pack).collect() }
    }

    pub fn writes(&self) -> impl ExactSizeIterator<Item = PatchWrite> {
        let mut end = 0;
        self.writes.iter().map(move |&(gap, bytes, block_offset)| {
            let start = end + gap;
            end = start + bytes;
            PatchWrite { start, end, block_offset, patch: 0 }
        })
    }

    pub fn block_use(&self) -> Option<BlockUse> {
        let block = self.block?;
        let furthest = self.writes().max_by_key(|write| u64::from(write.block_offset) + write.end - write.start)?;
        let bytes = self.writes.iter().map(|&(_, bytes, _)| bytes).sum();
        Some(BlockUse { furthest: extent_of(furthest, block), bytes, copies: self.copies, coding: self.coding })
    }
}

pub(crate) fn extent_of(PatchWrite { start, end, block_offset, .. }: PatchWrite, block: BlockId) -> FileExtent {
    FileExtent { offset: start, bytes: (end - start) as u32, block, block_offset }
}

/// The reference to a block that a row holds, if it is an extent or a patch with a block.
pub(crate) fn block_use(key: &Key, value: &[u8]) -> Option<BlockUse> {
    match key.is_in(Table::Extent).then(|| key.parts().skip::<InodeId>().take())? {
        PATCH_ERA => decode::<PatchRow>(value).block_use(),
        _ => Some(decode::<ExtentRow>(value).block_use()),
    }
}

/// A part of an extent or of a patch that shows in a file.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ShownExtent {
    pub extent: FileExtent,
    /// When a user last wrote these bytes.
    pub version: Position,
    pub is_patch: bool,
}

impl<'a> ReadView<'a> {
    /// Where the bytes of a range of a file are, in order and cut to that range. If a patch has been pruned there are none.
    pub fn extents(self, file: InodeId, range: Range<u64>) -> impl Iterator<Item = FileExtent> + 'a {
        self.extents_in(file, range.end, iter::once(range)).map(|shown| shown.extent)
    }

    /// The same for many ranges, in one pass. They are in order and apart, and none reaches beyond `end`.
    pub(crate) fn extents_in(
        self,
        file: InodeId,
        end: u64,
        ranges: impl Iterator<Item = Range<u64>>,
    ) -> impl Iterator<Item = ShownExtent> {
        let (mut ranges, mut first_in) = (ranges.filter(|range| !range.is_empty()).peekable(), None);
        iter::from_fn(move || {
            loop {
                let range = ranges.peek_mut()?;
                if let Some(shown) =
                    first_in.get_or_insert_with(|| self.file_cursor(file, end)).as_mut()?(range.clone())
                {
                    range.start = shown.extent.end();
                    return Some(shown);
                }
                ranges.next();
            }
        })
    }

    /// A function that gives the first bytes that a file has in a range. The ranges must start ever later, and stay below `end`.
    /// `None` if the file has no bytes, or a patch has been pruned.
    pub(crate) fn file_cursor(
        self,
        file: InodeId,
        end: u64,
    ) -> Option<impl FnMut(Range<u64>) -> Option<ShownExtent> + 'a> {
        let shape = self.shape(file)?;
        let patches = self.patches(file, shape.patches())?;
        Some(self.lay_over_base(file, shape, patches, end))
    }

    /// The same with only these `patches`.
    pub(crate) fn lay_over_base(
        self,
        file: InodeId,
        shape: Shape,
        mut patches: RunStack,
        end: u64,
    ) -> impl FnMut(Range<u64>) -> Option<ShownExtent> + 'a {
        let mut base_after = self.base_cursor(file, shape, end);
        move |mut range| {
            while !range.is_empty() {
                let patched = patches.first_in(range.clone());
                let clear = range.start..patched.map_or(range.end, |(write, _)| write.start);
                if !clear.is_empty()
                    && let Some(StoredExtent { row, .. }) = base_after(clear.start)
                    && let Some(extent) = row.extent.cut_to(clear)
                {
                    return Some(ShownExtent { extent, version: row.version, is_patch: false });
                }
                let (write, PatchSource { version, block }) = patched?;
                if let Some(extent) = block.map(|block| extent_of(write, block)) {
                    return Some(ShownExtent { extent, version, is_patch: true });
                }
                range.start = write.end;
            }
            None
        }
    }

    /// `None` if one of them has been pruned.
    pub(crate) fn patches(self, file: InodeId, numbers: Range<u64>) -> Option<RunStack> {
        if numbers.is_empty() {
            return Some(RunStack::default());
        }
        // The sequencer's patches may never be decided, so what it builds stays in an index of its own.
        let shared = self.shared_index();
        let index = self.own_index().unwrap_or(&shared);
        let cached =
            |numbers: &Range<u64>| index.get(&(file, numbers.clone())).or_else(|| shared.get(&(file, numbers.clone())));
        let run =
            |numbers: Range<u64>| index.get_or_build(&(file, numbers.clone()), || self.run(file, numbers, &cached));
        Some(RunStack::new(runs_of(numbers).map(run).collect::<Option<Vec<_>>>()?))
    }

    fn run(
        self,
        file: InodeId,
        numbers: Range<u64>,
        cached: &dyn Fn(&Range<u64>) -> Option<Arc<Run>>,
    ) -> Option<Arc<Run>> {
        let middle = numbers.start.midpoint(numbers.end);
        if let Some(run) = cached(&numbers) {
            Some(run)
        } else if middle == numbers.start {
            let row: PatchRow = self.get(&PatchRow::key(file, middle))?;
            let source = PatchSource { version: row.version, block: row.block };
            Some(Arc::new(Run::of_patch(source, row.writes().collect())))
        } else {
            let older = self.run(file, numbers.start..middle, cached)?;
            Some(Arc::new(Run::merged(older, self.run(file, middle..numbers.end, cached)?)))
        }
    }
}
