//! Dictionary encoding of the extents that an open transaction has written to one file.
//!
//! A coordinator may hold tens of millions. Half of an extent is the id of its block, and thousands of small writes
//! share one block, so each keeps only a place in a list of those.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use pactfs_types::BlockId;
use smallvec::SmallVec;

use crate::rows::extents::FileExtent;

/// A block that is not among so many of the last is listed again, which costs less than an index of them would.
const BLOCKS_COMPARED_MAX: usize = 4;

/// An extent without its place in the file. Only the map that packed it can unpack it.
#[derive(Clone, Copy, Debug)]
pub(super) struct PackedExtent {
    bytes: u32,
    block: u32,
    block_offset: u32,
}

#[derive(Clone, Debug, Default)]
pub(super) struct ExtentMap {
    by_end: BTreeMap<u64, PackedExtent>,
    /// It only grows.
    blocks: SmallVec<[BlockId; 1]>,
}

impl ExtentMap {
    pub fn pack(&mut self, FileExtent { bytes, block, block_offset, .. }: FileExtent) -> PackedExtent {
        let mut latest = (0..self.blocks.len()).rev().take(BLOCKS_COMPARED_MAX);
        let place = latest.find(|&place| self.blocks[place] == block).unwrap_or_else(|| {
            self.blocks.push(block);
            self.blocks.len() - 1
        });
        PackedExtent { bytes, block: place as u32, block_offset }
    }

    pub fn unpack(&self, end: u64, PackedExtent { bytes, block, block_offset }: PackedExtent) -> FileExtent {
        FileExtent { offset: end - u64::from(bytes), bytes, block: self.blocks[block as usize], block_offset }
    }

    pub fn insert(&mut self, extent: FileExtent) {
        let packed = self.pack(extent);
        self.by_end.insert(extent.end(), packed);
    }

    pub fn remove(&mut self, end: u64) {
        self.by_end.remove(&end);
    }

    pub fn ending_at(&self, end: u64) -> Option<FileExtent> {
        self.by_end.get(&end).map(|&packed| self.unpack(end, packed))
    }

    /// In order.
    pub fn ending_after(&self, offset: u64) -> impl Iterator<Item = FileExtent> {
        self.by_end.range((Excluded(offset), Unbounded)).map(|(&end, &packed)| self.unpack(end, packed))
    }
}
