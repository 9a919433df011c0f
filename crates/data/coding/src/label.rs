//! The last chunk of each fragment, which makes it self-describing.
//!
//! ```text
//!  0       4      5        6        7             11           30
//!  │ magic │ data │ parity │ number │ block bytes │ block's sum │ the block's table: 8 bytes for each chunk │
//! ```
//!
//! Numbers are little-endian. The table is the writer's, and tells a decoder how long each lost chunk was and what it must sum to.
//! So any eight fragments give back the block and the other four, with no help from the namenodes.
//!
//! If the block's sum is keyed, the magic differs and its plain sum follows. Whoever first makes fragments takes that from a whole
//! copy, so that the proof rests on a hash of the bytes whatever has become of the key.

use bytes::BufMut;
use pactfs_types::BlockId;
use pactfs_types::checksum::{self, BlockSum, Chunk, SumKind};
use pactfs_types::coding::{DATA_FRAGMENTS, Fragment, PARITY_FRAGMENTS};

use crate::cell::Cell;

/// Since format 4. It names the field, the matrix and the way a block is cut.
const LABEL_MAGIC: [u8; 4] = *b"pRS1";
/// Since format 8. The same code, for a block whose sum is keyed.
const KEYED_LABEL_MAGIC: [u8; 4] = *b"pRS2";

/// What is the same in all labels of a block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Label {
    pub block: BlockId,
    pub block_bytes: u32,
    pub checksum: BlockSum,
    /// The same as `checksum`, unless that is keyed.
    pub(crate) plain_sum: BlockSum,
    pub(crate) table: Vec<Chunk>,
}

fn head_of(Fragment { number, block_bytes }: Fragment, kind: SumKind) -> Vec<u8> {
    let magic = if kind == SumKind::Keyed { KEYED_LABEL_MAGIC } else { LABEL_MAGIC };
    [&magic[..], &[DATA_FRAGMENTS, PARITY_FRAGMENTS, number], &block_bytes.to_le_bytes()].concat()
}

impl Label {
    pub(crate) fn fragment(&self, number: u8) -> Fragment {
        Fragment { number, block_bytes: self.block_bytes }
    }

    pub(crate) fn cell(&self, number: u8) -> Cell {
        let fragment = self.fragment(number);
        let mut bytes = head_of(fragment, self.checksum.kind());
        bytes.put_slice(&self.checksum.0);
        if self.checksum.kind() == SumKind::Keyed {
            bytes.put_slice(&self.plain_sum.0);
        }
        self.table.iter().flat_map(|chunk| [chunk.stored_bytes, chunk.sum]).for_each(|word| bytes.put_u32_le(word));
        Cell::new(self.block, fragment.first_place() + fragment.rows(), bytes.into())
    }

    /// `None` unless `bytes` are the label of just this fragment.
    pub fn parse(block: BlockId, fragment: Fragment, bytes: &[u8]) -> Option<Self> {
        let kind = if bytes.starts_with(&KEYED_LABEL_MAGIC) { SumKind::Keyed } else { SumKind::Plain };
        let (sum, rest) = bytes.strip_prefix(&head_of(fragment, kind)[..])?.split_first_chunk()?;
        let (plain_sum, entries) = if kind == SumKind::Keyed { rest.split_first_chunk()? } else { (sum, rest) };
        let (checksum, plain_sum) = (BlockSum(*sum, kind), BlockSum(*plain_sum, SumKind::Plain));
        let (entries, []) = entries.as_chunks() else { return None };
        let entries = entries.iter().map(|&entry| u64::from_le_bytes(entry));
        let table =
            Vec::from_iter(entries.map(|entry| Chunk { stored_bytes: entry as u32, sum: (entry >> 32) as u32 }));
        let Fragment { block_bytes, .. } = fragment;
        checksum::fits(0..block_bytes, &table).then_some(Self { block, block_bytes, checksum, plain_sum, table })
    }
}
