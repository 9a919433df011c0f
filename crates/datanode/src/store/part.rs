//! A part of a block on its way in. Whoever has a [`Part`] knows that it fits its block and matches its sums.

use bytes::Bytes;
use pactfs_types::BlockId;
use pactfs_types::checksum;
use pactfs_types::config::BLOCK_BYTES_MAX;
use pactfs_types::datanode::{PART_BYTES, Refusal};

/// The block that a part belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Whole {
    pub block: BlockId,
    pub bytes: u32,
    /// Unknown only while compaction gathers a block.
    pub checksum: Option<u32>,
}

#[derive(Clone, Debug)]
pub struct Part {
    pub(super) whole: Whole,
    pub(super) offset: u32,
    pub(super) sums: Vec<u32>,
    pub(super) data: Bytes,
}

impl Part {
    pub fn new(whole: Whole, offset: u32, data: Bytes) -> Result<Self, Refusal> {
        let Whole { block, bytes, checksum } = whole;
        if !(1..=BLOCK_BYTES_MAX).contains(&bytes) {
            return Err(Refusal::Invalid(format!("a block has 1 to {BLOCK_BYTES_MAX} bytes, not {bytes}")));
        }
        if offset >= bytes || !offset.is_multiple_of(PART_BYTES) || data.len() != whole.part_bytes(offset) as usize {
            let why = format!("{} bytes at {offset} are not a part of a block of {bytes}", data.len());
            return Err(Refusal::Invalid(why));
        }
        let sums: Vec<u32> = checksum::chunk_sums(block, offset, &data).collect();
        if bytes <= PART_BYTES && checksum.is_some_and(|checksum| checksum != checksum::block_sum(&sums)) {
            return Err(wrong_checksum(block));
        }
        Ok(Self { whole, offset, sums, data })
    }

    pub fn sums(&self) -> &[u32] {
        &self.sums
    }
}

impl Whole {
    /// The size of the part at `offset`.
    pub fn part_bytes(&self, offset: u32) -> u32 {
        PART_BYTES.min(self.bytes - offset)
    }
}

pub(super) fn wrong_checksum(block: BlockId) -> Refusal {
    Refusal::Invalid(format!("the bytes of block {block} do not match its checksum"))
}
