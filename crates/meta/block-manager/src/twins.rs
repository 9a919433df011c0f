//! Keeping clones shared through compaction, by remembering where shared pieces were copied to.
//!
//! A file and its clone name the same pieces of the same blocks. When compaction has gathered those into a new block for one
//! of them, each piece has a *twin* there. The other file is then pointed at the twins, and nothing is copied again.
//!
//! Blocks never change and their ids are never reused, so a twin is right for as long as its block exists. This is only kept in
//! memory: a clone whose twins have been forgotten gets a copy of its own.

use std::collections::BTreeMap;

use pactfs_namespace::ExtentRun;
use pactfs_types::BlockId;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

/// Each takes about 30 bytes.
const PIECES_MAX: usize = 4 << 20;
/// An old block's own map takes as much as this many pieces, which matters in a log with a block for each piece.
const PIECES_PER_BLOCK: usize = 8;

#[derive(Default)]
pub struct Twins {
    known: Mutex<Known>,
    /// The starts of the shared pieces that are being copied.
    claimed: Mutex<FxHashSet<(BlockId, u32)>>,
}

#[derive(Default)]
struct Known {
    /// By each piece's old block, and its offset there.
    pieces: FxHashMap<BlockId, BTreeMap<u32, Twin>>,
    count: usize,
    blocks: Vec<BlockId>,
}

#[derive(Clone, Copy)]
struct Twin {
    bytes: u32,
    /// An index into [`Known::blocks`].
    block: u32,
    offset: u32,
}

/// While it lasts, nobody else copies the same pieces.
pub struct Claim<'a>(&'a Twins, Vec<(BlockId, u32)>);

impl Twins {
    /// `None` if a clone's run has some of the same pieces, and is being rewritten now.
    pub fn claim(&self, run: &ExtentRun) -> Option<Claim<'_>> {
        let starts = Vec::from_iter(run.extents().map(|extent| (extent.block, extent.block_offset)));
        let mut claimed = self.claimed.lock();
        starts.iter().all(|start| !claimed.contains(start)).then(|| {
            claimed.extend(&starts);
            Claim(self, starts)
        })
    }

    /// Notes that `block` holds the bytes of `run`.
    pub fn note(&self, run: &ExtentRun, block: BlockId) {
        let known = &mut *self.known.lock();
        if known.count + known.pieces.len() * PIECES_PER_BLOCK > PIECES_MAX {
            *known = Known::default();
        }
        let (index, mut offset) = (known.blocks.len() as u32, 0);
        known.blocks.push(block);
        for (extent, zeros_after) in run.extents().zip(run.zeros_after()) {
            let twin = Twin { bytes: extent.bytes, block: index, offset };
            known.pieces.entry(extent.block).or_default().insert(extent.block_offset, twin);
            (offset, known.count) = (offset + extent.bytes + zeros_after, known.count + 1);
        }
    }

    /// For each extent of `run`, the block and the offset at which all of its bytes are also stored.
    pub fn of(&self, run: &ExtentRun) -> Vec<Option<(BlockId, u32)>> {
        let known = self.known.lock();
        let twins = run.extents().map(|extent| {
            let (start, twin) = known.pieces.get(&extent.block)?.range(..=extent.block_offset).next_back()?;
            let skipped = extent.block_offset - start;
            (skipped + extent.bytes <= twin.bytes).then(|| (known.blocks[twin.block as usize], twin.offset + skipped))
        });
        twins.collect()
    }

    pub fn forget_all(&self) {
        *self.known.lock() = Known::default();
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let mut claimed = self.0.claimed.lock();
        self.1.iter().for_each(|start| _ = claimed.remove(start));
    }
}
