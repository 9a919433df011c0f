//! Redaction: a reader gets zeros in place of every byte that its tickets do not name.
//!
//! A block keeps bytes that were overwritten or cut off, which a later reader of the file must not see. Chunks are
//! compressed and summed whole, so a chunk that is only partly the reader's is decompressed, blanked, and sent
//! uncompressed with a sum of our own. Not even its compressed length leaves. All other chunks go as they are stored.

use std::ops::Range;

use bytes::Bytes;
use pactfs_compression::StoredChunks;
use pactfs_types::BlockId;
use pactfs_types::checksum::{self, CHUNK_BYTES, Chunk};
use pactfs_types::datanode::Refusal;
use rangemap::RangeSet;

use crate::store::Ranges;

/// Whole chunks of a block that somebody may ask for, and the bytes in them that they may not see.
#[derive(Clone)]
pub struct Admitted {
    pub block: BlockId,
    pub range: Range<u32>,
    hidden: RangeSet<u32>,
}

impl Admitted {
    pub fn whole(block: BlockId, range: Range<u32>) -> Self {
        Self { block, range, hidden: RangeSet::new() }
    }

    /// Refuses a range with a chunk of which nothing is `readable`, since only a mistake or an attack asks for one.
    pub fn only(block: BlockId, range: Range<u32>, readable: &RangeSet<u32>) -> Result<Self, Refusal> {
        if !chunks_of(&range).all(|chunk| readable.overlaps(&chunk)) {
            return Err(Refusal::BadTicket);
        }
        Ok(Self { block, hidden: readable.gaps(&range).collect(), range })
    }

    pub fn chunks_to_redact(&self) -> usize {
        chunks_of(&self.range).filter(|chunk| self.hidden.overlaps(chunk)).count()
    }

    /// Adds to `out` what may be sent of the range as it is stored, and returns the table of that.
    fn redact(&self, table: Vec<Chunk>, mut stored: Bytes, out: &mut Vec<u8>) -> Option<Vec<Chunk>> {
        let redact_chunk = |(range, chunk): (Range<u32>, Chunk)| {
            let stored = stored.split_to(chunk.stored_bytes as usize);
            if !self.hidden.overlaps(&range) {
                out.extend_from_slice(&stored);
                return Some(chunk);
            }
            let start = out.len();
            out.extend_from_slice(
                &StoredChunks::verified(self.block, range.clone(), vec![chunk], stored)?.decompress()?,
            );
            let data = &mut out[start..];
            for hidden in self.hidden.overlapping(&range) {
                let place = |offset: u32| (offset.clamp(range.start, range.end) - range.start) as usize;
                data[place(hidden.start)..place(hidden.end)].fill(0);
            }
            Some(Chunk::of(self.block, range.start / CHUNK_BYTES, data))
        };
        chunks_of(&self.range).zip(table).map(redact_chunk).collect()
    }
}

/// Redacts what the store has read for `asked`.
pub fn redact(asked: Vec<Result<Admitted, Refusal>>, (tables, mut stored): Ranges) -> Ranges {
    let mut body = Vec::with_capacity(asked.iter().flatten().map(|admitted| admitted.range.len()).sum());
    let redact_range = |(admitted, table): (Result<Admitted, Refusal>, Result<Vec<Chunk>, Refusal>)| {
        let (admitted, table, start) = (admitted?, table?, body.len());
        let stored = stored.split_to(checksum::stored_bytes(&table));
        // The chunk's writer stored nonsense. Every copy has the same, so this one is not marked for repair.
        admitted.redact(table, stored, &mut body).ok_or(Refusal::Corrupt).inspect_err(|_| body.truncate(start))
    };
    let tables = asked.into_iter().zip(tables).map(redact_range).collect();
    (tables, body.into())
}

fn chunks_of(range: &Range<u32>) -> impl Iterator<Item = Range<u32>> {
    range.clone().step_by(CHUNK_BYTES as usize).map(|start| start..range.end.min(start.saturating_add(CHUNK_BYTES)))
}
