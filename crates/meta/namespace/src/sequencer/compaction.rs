//! Compaction by copy and compare-and-swap, on the metadata's side: which files need it, which extents to rewrite, and
//! the swap.
//!
//! The block manager reads a [`ExtentRun`]'s bytes and stores them end to end as one new block, taking as long as it likes. The swap
//! happens only if every extent is still as planned, so it cannot undo a write; and the new extents keep the logical
//! versions of the old, so it cannot make a reader conflict.
//!
//! Rewriting bytes that a clone shares would store them twice, so that is done only where the rows cost about as much. The
//! clone is then [relinked](Draft::relink) to the new block, and so they are stored once again.
//!
//! A file that is to be coded also has its *short* blocks joined, which are those that are too small to code. A mount leaves such
//! blocks when a file is written slowly, or beside many others.
//!
//! Extents cannot be joined across a hole, so a sparse file could gain more than one commit may copy or replace. In such
//! a file alone, small holes are filled with zeros.
//!
//! The zeros need a version that is no older than the hole, and a hole has no row. But whatever makes a small hole also writes
//! the row of the extent after it: a punch rewrites that row, and after a truncation the extent is new. So the zeros join
//! that extent, with the position of its row as their version. They do so only once every open transaction can see that row.

use std::collections::BTreeMap;
use std::iter;

use pactfs_types::coding::Coding;
use pactfs_types::config::{BLOCK_BYTES_MIN, COPIES_MIN};
use pactfs_types::{BlockId, InodeId, Position, TxnId};

use crate::rows::eras::Shape;
use crate::rows::extents::{ExtentRow, FileExtent, StoredExtent};
use crate::rows::key::{Key, Table};
use crate::rows::view::ReadView;
use crate::sequencer::Draft;
use crate::sequencer::blocks::{Block, NewBlock, References};

/// Bounds the work of one swap.
const RUN_EXTENTS_MAX: usize = 2048;
/// Bounds the work of one plan.
const PLAN_EXTENTS_MAX: usize = 4096;
/// A file is queued for compaction each time it gains this many fragments, or short blocks of the same [weight](Draft::weight_of).
pub(crate) const FRAGMENTS_MAX: u32 = 32;
/// A block is coded only if it has at least this share of the block size.
pub const CODED_SHARE: u32 = 4;
/// Fewer pieces than this are cheap enough to read as they are.
const PIECES_MIN: u32 = 8;

/// Bytes that clones share are rewritten only if that saves a row for every so many of them.
pub(crate) const UNSHARED_BYTES_PER_PIECE_MAX: u64 = 512;

/// A third of what one transaction can copy.
const EXTENTS_BEFORE_FILLING: usize = 32 << 10;
/// Local filesystems keep no smaller holes either.
pub(crate) const FILLED_HOLE_BYTES_MAX: u64 = 4 << 10;

/// What compaction does with a file's small holes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holes {
    Keep,
    /// Those that were there at the oldest snapshot of any transaction that may still commit.
    Fill {
        oldest_snapshot: Position,
    },
}

/// A file that has gained many small extents, or that uses little of some block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fragmented {
    pub file: InodeId,
    /// When it was last queued. A file that keeps being queued again is still being written.
    pub queued: Position,
}

/// One step through a file.
#[derive(Clone, Debug)]
pub struct CompactionPlan {
    /// The first run worth rewriting, if this step met one.
    pub run: Option<ExtentRun>,
    /// The offset to plan from next, unless the file is done.
    pub next: Option<u64>,
    /// Whether it has passed a small hole that is too new to fill, so that the file should stay in the queue.
    pub has_young_holes: bool,
}

/// Neighbouring extents of one file, to be rewritten as one block.
#[derive(Clone, Debug)]
pub struct ExtentRun {
    file: InodeId,
    rows: Vec<ExtentRow>,
    /// For each row, the size of the hole after it if that is to be filled.
    zeros_after: Vec<u32>,
    bytes: u32,
    /// How many separate ranges of blocks the bytes lie in.
    pieces: u32,
    /// The most that any of its sparse blocks wastes, and how many of its bytes lie in blocks that are shared.
    wasted_bytes: u64,
    pub(crate) shared_bytes: u64,
    /// How many of its bytes lie in short blocks.
    short_bytes: u32,
}

/// About how many more bytes of rows there are once `added` extents take the place of those that were written at these
/// positions. One that a `pinned` snapshot sees stays, and gains a row that says that it is gone.
pub(super) fn growth_bytes(added: usize, replaced: impl Iterator<Item = Position>, pinned: Option<Position>) -> usize {
    const EXTENT_ROW_BYTES: usize = 64;
    let change: isize = replaced.map(|written| if Some(written) <= pinned { 1 } else { -1 }).sum();
    added.saturating_add_signed(change) * EXTENT_ROW_BYTES
}

impl ExtentRun {
    /// About how many more bytes of rows there are once it is one extent, if the newest snapshot is `pinned` there.
    pub fn growth_bytes(&self, pinned: Option<Position>) -> usize {
        growth_bytes(1, self.rows.iter().map(|row| row.version), pinned)
    }

    pub fn file(&self) -> InodeId {
        self.file
    }

    /// The new block holds the bytes of these, each followed by its [`Self::zeros_after`].
    pub fn extents(&self) -> impl DoubleEndedIterator<Item = FileExtent> {
        self.rows.iter().map(|row| row.extent)
    }

    pub fn zeros_after(&self) -> impl Iterator<Item = u32> {
        self.zeros_after.iter().copied()
    }

    pub fn bytes(&self) -> u32 {
        self.bytes
    }

    /// Whether a clone uses some of the same blocks.
    pub fn is_shared(&self) -> bool {
        self.shared_bytes > 0
    }

    pub fn copies_wanted(&self) -> u8 {
        self.rows.iter().map(|row| row.copies).max().unwrap_or(COPIES_MIN)
    }

    pub(crate) fn new(file: InodeId) -> Self {
        Self {
            file,
            rows: Vec::new(),
            zeros_after: Vec::new(),
            bytes: 0,
            pieces: 0,
            wasted_bytes: 0,
            shared_bytes: 0,
            short_bytes: 0,
        }
    }

    /// The size of the hole between the run and `next`, or 0 if that is too large to fill.
    fn small_hole_before(&self, next: &FileExtent) -> u32 {
        let hole = self.rows.last().map_or(0, |last| next.offset - last.extent.end());
        if hole <= FILLED_HOLE_BYTES_MAX { hole as u32 } else { 0 }
    }

    /// Adds `row`, after so many `zeros`.
    pub(crate) fn push(&mut self, zeros: u32, row: ExtentRow) {
        let follows = zeros == 0 && self.rows.last().is_some_and(|last| last.extent.is_stored_before(&row.extent));
        self.pieces += u32::from(!follows);
        self.bytes += zeros + row.extent.bytes;
        if let Some(after_last) = self.zeros_after.last_mut() {
            *after_last = zeros;
        }
        self.zeros_after.push(0);
        self.rows.push(row);
    }

    /// A rewritten run is one piece that fills its block, so it is never worth rewriting again.
    fn is_worth_rewriting(&self, block_bytes: u32) -> bool {
        // It must be large enough to code, and must not be rewritten for the sake of a small part.
        let gets_coded = self.bytes >= block_bytes / CODED_SHARE && self.short_bytes > self.bytes / 4;
        let is_fragmented = self.pieces >= PIECES_MIN && self.bytes / self.pieces < BLOCK_BYTES_MIN;
        let affordable_bytes = self.wasted_bytes + u64::from(self.pieces) * UNSHARED_BYTES_PER_PIECE_MAX;
        (self.wasted_bytes > 0 || is_fragmented || gets_coded) && self.shared_bytes <= affordable_bytes
    }
}

fn queue_key(file: InodeId) -> Key {
    Key::new(Table::Fragmented).with(file)
}

impl<'a> ReadView<'a> {
    pub fn fragmented_files(self, after: Option<InodeId>) -> impl Iterator<Item = Fragmented> + 'a {
        let queue = self.scan(Key::new(Table::Fragmented).all_after(after));
        queue.map(|(key, queued)| Fragmented { file: key.parts().take(), queued })
    }

    /// Holes are filled only in a file with so many extents that it is on its way to being stuck.
    pub fn holes_policy(self, file: InodeId, oldest_snapshot: impl FnOnce() -> Position) -> Holes {
        let is_scattered = self.extents(file, 0..u64::MAX).nth(EXTENTS_BEFORE_FILLING).is_some();
        if is_scattered { Holes::Fill { oldest_snapshot: oldest_snapshot() } } else { Holes::Keep }
    }

    /// Looks at a bounded stretch of a file, from offset `from`, for a run of at most about `block_bytes`.
    pub fn plan_compaction(self, file: InodeId, from: u64, block_bytes: u32, holes: Holes) -> CompactionPlan {
        let (mut run, mut next, mut has_young_holes) = (ExtentRun::new(file), None, false);
        for (seen, StoredExtent { row, written }) in self.stored_extents(file, from..u64::MAX).enumerate() {
            let block = self.block(row.extent.block);
            let wasted_bytes = block.as_ref().filter(|block| block.is_sparse()).map_or(0, Block::wasted_bytes);
            let is_short =
                row.coding != Coding::None && block.as_ref().is_some_and(|it| it.bytes < block_bytes / CODED_SHARE);
            let is_shared = block.is_some_and(|block| block.is_shared());
            let is_large = row.extent.bytes >= block_bytes / 2 || (is_shared && !row.extent.is_fragment());
            let is_fine = wasted_bytes == 0 && is_large;
            let mut zeros = match holes {
                Holes::Fill { oldest_snapshot } if written <= oldest_snapshot => run.small_hole_before(&row.extent),
                Holes::Fill { .. } => {
                    has_young_holes |= run.small_hole_before(&row.extent) > 0;
                    0
                }
                Holes::Keep => 0,
            };
            let is_full = run.bytes + zeros + row.extent.bytes > block_bytes || run.rows.len() == RUN_EXTENTS_MAX;
            if is_fine || is_full {
                if run.is_worth_rewriting(block_bytes) || seen >= PLAN_EXTENTS_MAX {
                    next = Some(row.extent.offset);
                    break;
                }
                (run, zeros) = (ExtentRun::new(file), 0);
            }
            if !is_fine {
                run.push(zeros, row);
                run.wasted_bytes = run.wasted_bytes.max(wasted_bytes);
                run.short_bytes += if is_short { row.extent.bytes } else { 0 };
                run.shared_bytes += if is_shared { row.extent.bytes.into() } else { 0 };
            }
        }
        CompactionPlan { run: Some(run).filter(|run| run.is_worth_rewriting(block_bytes)), next, has_young_holes }
    }

    fn still_as_planned(self, run: &ExtentRun) -> Option<(Shape, Vec<StoredExtent>)> {
        // Zeros could otherwise fill a hole that a fold has cut off, and passed.
        let shape = self.shape(run.file).filter(|shape| shape.log.is_none_or(|log| log.fold.is_none()));
        shape.zip(self.unchanged_extents(run))
    }

    /// A run's extents, if they are as planned and the holes that it fills are still there. One scan finds them all. It gives
    /// up if the other holes have gained more extents than a run may have.
    fn unchanged_extents(self, run: &ExtentRun) -> Option<Vec<StoredExtent>> {
        let span = run.rows.first()?.extent.offset..run.rows.last()?.extent.end();
        let mut present = self.stored_extents(run.file, span).take(run.rows.len() + RUN_EXTENTS_MAX);
        let find = |(planned, zeros_before): (&ExtentRow, u32)| {
            let found = present.find(|it| zeros_before > 0 || it.row.extent.end() > planned.extent.offset);
            found.filter(|stored| stored.row == *planned)
        };
        run.rows.iter().zip(iter::once(0).chain(run.zeros_after())).map(find).collect()
    }
}

/// How far a new extent takes its file toward the queue. Short ones that add up to a block that can be coded get it there,
/// and a file's short end alone does not.
pub(crate) fn weight_of(extent: &FileExtent, coding: Coding, coded_bytes_min: u32) -> u32 {
    let is_short = coding != Coding::None && extent.bytes < coded_bytes_min;
    let share = || (u64::from(extent.bytes) * u64::from(FRAGMENTS_MAX)).div_ceil(coded_bytes_min.into()) as u32;
    if is_short { share().min(FRAGMENTS_MAX - 1) } else { extent.is_fragment().into() }
}

impl Draft {
    pub(crate) fn weight_of(&self, extent: &FileExtent, coding: Coding) -> u32 {
        weight_of(extent, coding, self.coded_bytes_min)
    }

    pub(crate) fn queue_fragmented(&mut self, file: InodeId) {
        self.set(queue_key(file), &self.position());
    }

    /// Takes a file off the queue after a pass over all of it, unless it was queued again meanwhile.
    pub fn dequeue_fragmented(&mut self, done: &Fragmented) {
        if self.view().get(&queue_key(done.file)) == Some(done.queued) {
            self.remove(queue_key(done.file));
        }
    }

    /// Swaps a run for `block` of `txn`, which holds its bytes. Returns false, having written nothing, if the run has
    /// changed since it was planned, or if the file is being folded.
    ///
    /// Extents become one row only where no open transaction can tell their versions apart, so the caller gives the
    /// `oldest_snapshot` of any that may still commit. A later one can cause a needless conflict, and nothing worse.
    pub fn compact(&mut self, run: &ExtentRun, txn: TxnId, block: &NewBlock, oldest_snapshot: Position) -> bool {
        let (file, id) = (run.file, BlockId { txn, index: block.index });
        let Some((shape, old)) = self.view().still_as_planned(run) else { return false };
        if block.bytes != run.bytes || block.copies.len() < COPIES_MIN.into() || self.view().block(id).is_some() {
            return false;
        }
        let mut new: Vec<ExtentRow> = Vec::new();
        let mut block_offset = 0;
        for (&StoredExtent { row, written }, zeros) in old.iter().zip(iter::once(0).chain(run.zeros_after())) {
            let offset = row.extent.offset - u64::from(zeros);
            if zeros > 0 && written > oldest_snapshot {
                return false;
            }
            let extent = FileExtent { offset, bytes: zeros + row.extent.bytes, block: id, block_offset };
            let row = ExtentRow { extent, version: if zeros > 0 { written } else { row.version }, ..row };
            block_offset += row.extent.bytes;
            push_joined(&mut new, row, oldest_snapshot);
        }
        let mut references = References::default();
        references.admit(id, block);
        // A run of tiny extents makes a block that is still short. The next pass may join it with its neighbours.
        if block.bytes < self.coded_bytes_min && new.iter().any(|row| row.coding != Coding::None) {
            self.queue_fragmented(file);
        }
        self.swap_extents(file, shape, old, new, references);
        true
    }

    /// Points extents of a run at other blocks that hold the same bytes, and so moves none. `twins` gives such a block for each
    /// extent, if there is one, with the offset in it. Returns false, having written nothing, if none of those will do.
    pub fn relink(&mut self, run: &ExtentRun, twins: &[Option<(BlockId, u32)>], oldest_snapshot: Position) -> bool {
        let Some((shape, stored)) = self.view().still_as_planned(run) else { return false };
        let (mut old, mut new, mut blocks) = (Vec::new(), Vec::new(), BTreeMap::new());
        for (stored, (block, block_offset)) in
            stored.into_iter().zip(twins).filter_map(|(it, twin)| Some((it, (*twin)?)))
        {
            // It may have been freed since, and must be kept as safely as this file asks. One that is coded stays so
            // while any file has that policy, whatever copies this one wants.
            let found = blocks.entry(block).or_insert_with(|| self.view().block(block));
            if found
                .as_ref()
                .is_some_and(|it| it.live_references() > 0 && !it.is_short() && it.wanted >= stored.row.copies)
                && found.as_ref().is_some_and(|it| it.is_in_copies_alone() || stored.row.coding != Coding::None)
            {
                let extent = FileExtent { block, block_offset, ..stored.row.extent };
                push_joined(&mut new, ExtentRow { extent, ..stored.row }, oldest_snapshot);
                old.push(stored);
            }
        }
        let has_any = !old.is_empty();
        if has_any {
            self.swap_extents(run.file, shape, old, new, References::default());
        }
        has_any
    }

    fn swap_extents(
        &mut self,
        file: InodeId,
        shape: Shape,
        old: Vec<StoredExtent>,
        new: Vec<ExtentRow>,
        mut references: References,
    ) {
        old.into_iter().for_each(|stored| self.remove_extent(file, &shape, stored, &mut references));
        new.into_iter().for_each(|row| self.add_extent(file, &shape, row, &mut references));
        self.note_new_base(file, &shape, shape.clone());
        // The swap may leave a block sparse whose other extents the pass has gone by.
        for file in self.settle(references) {
            self.queue_fragmented(file);
        }
    }
}

/// Adds `row`, as part of the last if their bytes follow each other and no open transaction can tell their versions apart.
fn push_joined(rows: &mut Vec<ExtentRow>, row: ExtentRow, oldest_snapshot: Position) {
    let class = |row: &ExtentRow| (row.copies, row.coding, row.version.max(oldest_snapshot));
    if let Some(last) = rows.last_mut()
        && class(last) == class(&row)
        && last.extent.absorb(&row.extent)
    {
        last.version = last.version.max(row.version);
    } else {
        rows.push(row);
    }
}
