//! Merging a file's [patches](crate::rows::patches) into its extents, as a log-structured tree merges its levels. We call
//! this *folding*.
//!
//! A fold takes the patches that the file has when it begins, and sweeps the file from its start in steps. Each step is planned
//! off the sequencer, and applied only if the base is still as planned. The file's log records how far the sweep has got, so a
//! new coordinator carries on. Readers go on laying the patches over the base until the last step retires them. That changes
//! nothing where the base already has them, so a fold may stop anywhere.
//!
//! A step is of one of two kinds:
//!
//! - Most write the patches' ranges as extents, and move no bytes. Each keeps its patch's version, so no reader conflicts.
//! - Where the writes are so dense that their rows would cost more than their bytes, a step has the block manager *gather*
//!   the bytes into a new block, as compaction does, and writes one extent for all. That takes the version of the fold's last patch.

use std::collections::BTreeMap;
use std::iter;
use std::ops::Range;

use pactfs_types::config::COPIES_MIN;
use pactfs_types::{BlockId, InodeId, Position, TxnId};

use crate::rows::eras::Shape;
use crate::rows::extents::{ExtentRow, FileExtent, StoredExtent};
use crate::rows::key::{Key, Table};
use crate::rows::patch_log::{Fold, PatchLog};
use crate::rows::patches::extent_of;
use crate::rows::view::ReadView;
use crate::rows::{Inode, size_key};
use crate::sequencer::Draft;
use crate::sequencer::blocks::{NewBlock, References};
use crate::sequencer::compaction::{
    ExtentRun, FILLED_HOLE_BYTES_MAX, Holes, UNSHARED_BYTES_PER_PIECE_MAX, growth_bytes,
};

/// A step gathers at most this many times as many pieces as it may write rows. That bounds the order to the datanodes.
const GATHERED_WINDOWS_MAX: usize = 64;
/// Pieces that are larger than this on average take longer to copy than to write as rows.
const GATHERED_PIECE_BYTES_MAX: u64 = 4 << 10;
/// Each block that is read from needs a ticket in the order.
const GATHERED_BLOCKS_MAX: usize = 4096;

/// A file that has patches.
#[derive(Clone, Copy, Debug)]
pub struct PatchedFile {
    pub file: InodeId,
    /// No patch is older than `oldest`, or newer than `newest`.
    pub oldest: Position,
    pub newest: Position,
    /// Whether it has so many that its commits may soon have to wait, or they keep much overwritten data.
    pub is_urgent: bool,
    /// Whether a fold has begun and not ended.
    pub is_folding: bool,
}

/// Lets a step gather. If a transaction that may still commit is older than [`Fold::newest`], it can then conflict needlessly.
#[derive(Clone, Copy, Debug)]
pub struct Gathering {
    pub block_bytes: u32,
    pub holes: Holes,
}

/// The next step of a fold.
#[derive(Clone, Debug)]
pub struct FoldStep {
    file: InodeId,
    /// The file's base and its fold, as the plan found them.
    found: (Position, Fold),
    swept_to: u64,
    /// The ranges that it takes out of the base, in order, and the extents that it rewrites to do so.
    cleared: Vec<Range<u64>>,
    replaced: Vec<StoredExtent>,
    /// What it puts there, with the versions. If it gathers, these lie in the new block, whose id is not known yet.
    added: Vec<(FileExtent, Position)>,
    gathered: Option<ExtentRun>,
}

impl FoldStep {
    /// The bytes that must be stored as one block before this step can be applied.
    pub fn gathered(&self) -> Option<&ExtentRun> {
        self.gathered.as_ref()
    }

    pub fn is_last(&self) -> bool {
        self.swept_to == u64::MAX
    }

    /// About how many more bytes of rows there are afterwards, if the newest snapshot is `pinned` there.
    pub fn growth_bytes(&self, pinned: Option<Position>) -> usize {
        growth_bytes(self.added.len() + self.cleared.len(), self.replaced.iter().map(|it| it.written), pinned)
    }

    /// Adds `range` to what is cleared, but stops early rather than replace more than about `rows` extents. Returns how far it got.
    fn clear(
        &mut self,
        range: Range<u64>,
        leaves_holes: bool,
        base_after: &mut impl FnMut(u64) -> Option<StoredExtent>,
        rows: usize,
    ) -> u64 {
        let mut replace = |stored: StoredExtent| {
            if self.replaced.last().is_none_or(|last| last.row.extent.end() < stored.row.extent.end()) {
                self.replaced.push(stored);
            }
            self.replaced.len()
        };
        let (mut reached, mut end) = (range.start, range.end);
        while reached < end
            && let Some(stored) = base_after(reached).filter(|stored| stored.row.extent.offset < end)
        {
            reached = stored.row.extent.end();
            if replace(stored) >= rows {
                end = end.min(reached);
            }
        }
        // Compaction dates a small hole by the row of the extent after it, so that row is rewritten too.
        if leaves_holes
            && let Some(next) = base_after(end).filter(|next| next.row.extent.offset < end + FILLED_HOLE_BYTES_MAX)
        {
            replace(next);
        }
        self.cleared.push(range.start..end);
        end
    }
}

impl<'a> ReadView<'a> {
    pub fn patched_files(self, after: Option<InodeId>) -> impl Iterator<Item = PatchedFile> + 'a {
        self.scan(Key::new(Table::Patched).all_after(after)).map(move |(key, is_urgent)| {
            let file = key.parts().take();
            let PatchLog { oldest, newest, fold, .. } = self.shape(file).and_then(|it| it.log).unwrap_or_default();
            PatchedFile { file, oldest, newest, is_urgent, is_folding: fold.is_some() }
        })
    }

    /// Plans a step that writes and removes about so many `rows`. `None` if the file has no fold, or has changed meanwhile.
    ///
    /// Nothing pins what this reads, so it can miss extents. But only a change of the base removes one, and the step then fails.
    pub fn plan_fold(self, file: InodeId, rows: usize, gathering: Option<Gathering>) -> Option<FoldStep> {
        let view = self.steady();
        let shape = view.shape(file)?;
        let (log, fold) = shape.log.zip(shape.log?.fold)?;
        let (mut patches, found) = (view.patches(file, log.first..fold.until)?, (log.base, fold));
        let (cleared, replaced, added) = Default::default();
        let mut step = FoldStep { file, found, swept_to: fold.swept_to, cleared, replaced, added, gathered: None };
        if let Some(gathering) = gathering
            && let Some((first, _)) = patches.first_in(fold.swept_to..u64::MAX)
            && let Some(step) = view.plan_gathering(step.clone(), &shape, first.start, rows, gathering)
        {
            return Some(step);
        }
        let mut base_after = view.base_cursor(file, shape, u64::MAX);
        while step.cleared.len() < rows && step.replaced.len() < rows {
            let Some((mut write, source)) = patches.first_in(step.swept_to..u64::MAX) else {
                return Some(FoldStep { swept_to: u64::MAX, ..step });
            };
            write.end = step.clear(write.start..write.end, source.block.is_none(), &mut base_after, rows);
            step.added.extend(source.block.map(|block| (extent_of(write, block), source.version)));
            step.swept_to = write.end;
        }
        Some(step)
    }

    /// Takes windows of so many `rows` pieces from `start` on, for as long as each is worth gathering.
    fn plan_gathering(
        self,
        mut step: FoldStep,
        shape: &Shape,
        start: u64,
        rows: usize,
        Gathering { block_bytes, holes }: Gathering,
    ) -> Option<FoldStep> {
        let (file, fold) = (step.file, step.found.1);
        let Inode { copies, coding, .. } = self.get(&Inode::key(file))?;
        let patches = self.patches(file, shape.patches().start..fold.until)?;
        let (mut first_in, mut shown_to) = (self.lay_over_base(file, shape.clone(), patches, u64::MAX), start);
        let mut shown = iter::from_fn(|| first_in(shown_to..u64::MAX).inspect(|it| shown_to = it.extent.end()));
        let mut base_after = self.base_cursor(file, shape.clone(), u64::MAX);
        let (mut run, mut blocks) = (ExtentRun::new(file), BTreeMap::new());
        step.swept_to = start;
        for _ in 0..GATHERED_WINDOWS_MAX {
            let window = Vec::from_iter(shown.by_ref().take(rows));
            let Some(end) = window.last().map(|last| last.extent.end()) else { break };
            let (mut pieces, mut bytes, mut shared_bytes, mut new_rows) = (Vec::new(), 0, 0, 0);
            let mut reached = run.extents().next_back().map(|last| last.end());
            for shown in &window {
                let hole = reached.replace(shown.extent.end()).map(|reached| shown.extent.offset - reached);
                let zeros = hole.filter(|&hole| hole <= if holes == Holes::Keep { 0 } else { FILLED_HOLE_BYTES_MAX });
                // A patch's block counts the bytes that are folded twice, and so would pass for shared.
                let is_shared = || !shown.is_patch && self.block(shown.extent.block).is_some_and(|it| it.is_shared());
                let is_shared = *blocks.entry(shown.extent.block).or_insert_with(is_shared);
                bytes += zeros.unwrap_or(0) + u64::from(shown.extent.bytes);
                shared_bytes += if is_shared { u64::from(shown.extent.bytes) } else { 0 };
                new_rows += usize::from(zeros.is_none());
                pieces.push((zeros.unwrap_or(0) as u32, shown.extent));
            }
            let count = window.len() as u64;
            let is_worth_it = (window.len() == rows || run.bytes() > 0)
                && window.iter().filter(|shown| shown.is_patch).count() * 4 >= window.len()
                && bytes <= count * GATHERED_PIECE_BYTES_MAX
                && shared_bytes <= count * UNSHARED_BYTES_PER_PIECE_MAX
                && new_rows <= window.len().div_ceil(4);
            let fits = u64::from(run.bytes()) + bytes <= block_bytes.into()
                && blocks.len() <= GATHERED_BLOCKS_MAX
                && step.added.len() + new_rows <= rows;
            if !is_worth_it || !fits {
                break;
            }
            let (cleared, replaced) = (step.cleared.len(), step.replaced.len());
            if step.clear(step.swept_to..end, true, &mut base_after, 2 * rows) < end {
                step.cleared.truncate(cleared);
                step.replaced.truncate(replaced);
                break;
            }
            step.swept_to = end;
            run.shared_bytes += shared_bytes;
            for (zeros, extent) in pieces {
                let (offset, bytes) = (extent.offset - u64::from(zeros), zeros + extent.bytes);
                let stored = FileExtent { offset, bytes, block: BlockId::default(), block_offset: run.bytes() };
                if !step.added.last_mut().is_some_and(|(last, _)| last.absorb(&stored)) {
                    step.added.push((stored, fold.newest));
                }
                run.push(zeros, ExtentRow { extent, copies, version: fold.newest, coding });
            }
        }
        (run.bytes() > 0).then_some(FoldStep { gathered: Some(run), ..step })
    }
}

impl Draft {
    /// Begins to fold all the patches that a file has now, unless a fold has begun already. `None` if it has no patches.
    pub fn begin_fold(&mut self, file: InodeId) -> Option<Fold> {
        let mut shape = self.view().shape(file).filter(Shape::has_patches)?;
        let log = shape.log.as_mut()?;
        if log.fold.is_none() {
            log.fold = Some(log.whole_fold());
            self.set_in_force(size_key(file), &shape);
        }
        shape.log?.fold
    }

    /// Applies a step. If that gathers, `stored` is the block that holds its bytes, after the transaction that stored it.
    /// Returns false, having written nothing, if the base has changed since the step was planned or the block will not do.
    pub fn fold(&mut self, step: &FoldStep, stored: Option<(TxnId, &NewBlock)>) -> bool {
        let (file, (base, fold), mut references) = (step.file, step.found, References::default());
        let Some(old) = self.view().shape(file) else { return false };
        let Some(mut log) = old.log.filter(|log| log.base == base && log.fold == Some(fold)) else { return false };
        let new_block = match (&step.gathered, stored) {
            (None, None) => None,
            (Some(run), Some((txn, block)))
                if block.bytes == run.bytes() && block.copies.len() >= COPIES_MIN.into() =>
            {
                let id = BlockId { txn, index: block.index };
                if self.view().block(id).is_some() {
                    return false;
                }
                references.admit(id, block);
                Some(id)
            }
            _ => return false,
        };
        let Inode { copies, coding, .. } = self.view().get(&Inode::key(file)).expect("a file with patches has a row");
        self.punch(file, &old, &step.replaced, &step.cleared, &mut references);
        for &(extent, version) in &step.added {
            let extent = FileExtent { block: new_block.unwrap_or(extent.block), ..extent };
            self.add_extent(file, &old, ExtentRow { extent, copies, version, coding }, &mut references);
        }
        self.settle(references);
        if step.is_last() {
            self.retire_patches(file, &mut log, old.size, fold);
            log.oldest = fold.newest;
        } else {
            log.fold = Some(Fold { swept_to: step.swept_to, ..fold });
        }
        self.note_new_base(file, &old, old.clone().with_log(log));
        true
    }
}
