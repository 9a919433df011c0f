//! Checksums of blocks. The writer makes them, datanodes store them, and the reader checks them.
//!
//! Each chunk's sum also covers the block's id and the chunk's place, so intact bytes from the wrong place fail too.

use std::ops::Range;

use crate::BlockId;

/// The bytes under one sum, and so the least that a read fetches.
pub const CHUNK_BYTES: u32 = 8 << 10;

/// The sum of each chunk of `data`, which starts at `offset` in `block`, on a chunk's boundary.
pub fn chunk_sums(block: BlockId, offset: u32, data: &[u8]) -> impl Iterator<Item = u32> {
    debug_assert_eq!(offset % CHUNK_BYTES, 0);
    let mut of_block = crc32fast::Hasher::new();
    for word in [block.txn.session.0, block.txn.seq, block.index.into()] {
        of_block.update(&word.to_le_bytes());
    }
    data.chunks(CHUNK_BYTES as usize).zip(offset / CHUNK_BYTES..).map(move |(chunk, place)| {
        let mut sum = of_block.clone();
        sum.update(&place.to_le_bytes());
        sum.update(chunk);
        sum.finalize()
    })
}

/// Whether `data`, at `offset` in `block`, has exactly these sums.
pub fn matches(block: BlockId, offset: u32, data: &[u8], sums: &[u32]) -> bool {
    chunk_sums(block, offset, data).eq(sums.iter().copied())
}

/// The checksum of a whole block, from the sums of all its chunks.
pub fn block_sum(chunk_sums: &[u32]) -> u32 {
    let mut sum = crc32fast::Hasher::new();
    chunk_sums.iter().for_each(|chunk| sum.update(&chunk.to_le_bytes()));
    sum.finalize()
}

/// The whole chunks that hold `range` of a block of `block_bytes`.
pub fn whole_chunks(range: Range<u32>, block_bytes: u32) -> Range<u32> {
    range.start - range.start % CHUNK_BYTES..range.end.next_multiple_of(CHUNK_BYTES).min(block_bytes)
}
