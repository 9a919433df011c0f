//! Checksums of blocks. The writer makes them, datanodes store them, and the reader checks them.
//!
//! A block is cut into chunks, each stored compressed or as it is. Sums are of the stored bytes, so a datanode need
//! not decompress to check them. Offsets and sizes are of the bytes as the user wrote them, unless called `stored`.
//!
//! Each chunk's sum also covers the block's id and the chunk's place, so intact bytes from the wrong place fail too.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::BlockId;

/// The bytes under one sum, and so the least that a read fetches.
pub const CHUNK_BYTES: u32 = 32 << 10;

/// How one chunk is stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// Fewer than the chunk has if it is compressed, and never more.
    pub stored_bytes: u32,
    pub sum: u32,
}

impl Chunk {
    /// `place` counts chunks from the start of the block.
    pub fn of(block: BlockId, place: u32, stored: &[u8]) -> Self {
        let mut sum = crc32fast::Hasher::new();
        let words = [block.txn.session.0, block.txn.seq, block.index.into(), place.into()];
        sum.update(words.map(u64::to_le_bytes).as_flattened());
        sum.update(stored);
        Self { stored_bytes: stored.len() as u32, sum: sum.finalize() }
    }
}

/// Whether `table` has an entry for each chunk in `range` of `block`, and `stored` is exactly what they describe.
pub fn matches(block: BlockId, range: Range<u32>, table: &[Chunk], mut stored: &[u8]) -> bool {
    let places = range.start / CHUNK_BYTES..;
    let is_intact = |(chunk, place): (&Chunk, u32)| {
        stored.split_off(..chunk.stored_bytes as usize).is_some_and(|bytes| Chunk::of(block, place, bytes) == *chunk)
    };
    fits(range, table) && table.iter().zip(places).all(is_intact) && stored.is_empty()
}

/// Whether `table` has an entry of a possible length for each chunk in `range`.
pub fn fits(range: Range<u32>, table: &[Chunk]) -> bool {
    let lengths = chunk_lengths(range);
    lengths.len() == table.len() && lengths.zip(table).all(|(bytes, chunk)| (1..=bytes).contains(&chunk.stored_bytes))
}

/// The length of each chunk in `range`, which is of whole chunks.
pub fn chunk_lengths(range: Range<u32>) -> impl ExactSizeIterator<Item = u32> {
    range.clone().step_by(CHUNK_BYTES as usize).map(move |start| CHUNK_BYTES.min(range.end - start))
}

pub fn stored_bytes(table: &[Chunk]) -> usize {
    table.iter().map(|chunk| chunk.stored_bytes as usize).sum()
}

/// The checksum of a whole block, from all its chunks.
pub fn block_sum<'a>(table: impl IntoIterator<Item = &'a Chunk>) -> u32 {
    let mut sum = crc32fast::Hasher::new();
    table.into_iter().for_each(|chunk| sum.update(&chunk.sum.to_le_bytes()));
    sum.finalize()
}

/// The whole chunks that hold `range` of a block of `block_bytes`.
pub fn whole_chunks(range: Range<u32>, block_bytes: u32) -> Range<u32> {
    range.start - range.start % CHUNK_BYTES..range.end.next_multiple_of(CHUNK_BYTES).min(block_bytes)
}
