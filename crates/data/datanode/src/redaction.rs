//! Redaction: a reader gets zeros in place of every byte that its tickets do not name.
//!
//! A block keeps bytes that were overwritten or cut off, which a later reader of the file must not see. Chunks are
//! compressed and summed whole, so a chunk that is only partly the reader's is decompressed, blanked, and sent
//! uncompressed with a sum of our own. Not even its compressed length leaves. All other chunks go as they are stored.
//!
//! A reader of a few bytes asks for an *excerpt*, which is made in the same way and then cut down to those bytes.

use std::ops::Range;

use bytes::Bytes;
use pactfs_compression::StoredChunks;
use pactfs_types::BlockId;
use pactfs_types::checksum::{self, CHUNK_BYTES, Chunk};
use pactfs_types::config::BLOCK_BYTES_MAX;
use pactfs_types::datanode::Refusal;
use rangemap::RangeSet;

use crate::store::Ranges;

/// Whole chunks of a block that somebody may ask for, and the bytes in them that they may not see.
#[derive(Clone)]
pub struct Admitted {
    pub block: BlockId,
    pub range: Range<u32>,
    hidden: RangeSet<u32>,
    excerpt: Option<Range<u32>>,
}

impl Admitted {
    pub fn whole(block: BlockId, range: Range<u32>) -> Self {
        Self { block, range, hidden: RangeSet::new(), excerpt: None }
    }

    /// Refuses a range with a chunk of which nothing is `readable`, since only a mistake or an attack asks for one.
    pub fn only(block: BlockId, range: Range<u32>, readable: &RangeSet<u32>) -> Result<Self, Refusal> {
        if !chunks_of(&range).all(|chunk| readable.overlaps(&chunk)) {
            return Err(Refusal::BadTicket);
        }
        Ok(Self { block, hidden: readable.gaps(&range).collect(), range, excerpt: None })
    }

    /// See [`BlockRange::excerpt`](pactfs_types::datanode::BlockRange::excerpt).
    pub fn cut_to(self, excerpt: Option<Range<u32>>) -> Result<Self, Refusal> {
        let is_sound = |it: &Range<u32>| {
            (1..=CHUNK_BYTES as usize).contains(&it.len())
                && checksum::whole_chunks(it.clone(), self.range.end) == self.range
        };
        if !excerpt.iter().all(|it| it.end <= self.range.end.min(BLOCK_BYTES_MAX) && is_sound(it)) {
            return Err(Refusal::Invalid("an excerpt is at most a chunk long, and has bytes of each chunk".into()));
        }
        Ok(Self { excerpt, ..self })
    }

    pub fn chunks_to_redact(&self) -> usize {
        chunks_of(&self.range).filter(|chunk| self.excerpt.is_some() || self.hidden.overlaps(chunk)).count()
    }

    /// Adds to `out` what may be sent of the range as it is stored, and returns the table of that.
    fn redact(&self, table: Vec<Chunk>, mut stored: Bytes, out: &mut Vec<u8>) -> Option<Vec<Chunk>> {
        if let Some(excerpt) = &self.excerpt {
            return Some(vec![self.add_blanked(self.range.clone(), table, stored, excerpt, out)?]);
        }
        let redact_chunk = |(range, chunk): (Range<u32>, Chunk)| {
            let stored = stored.split_to(chunk.stored_bytes as usize);
            if !self.hidden.overlaps(&range) {
                out.extend_from_slice(&stored);
                return Some(chunk);
            }
            self.add_blanked(range.clone(), vec![chunk], stored, &range, out)
        };
        chunks_of(&self.range).zip(table).map(redact_chunk).collect()
    }

    /// Adds the bytes `sent` of the stored `chunks` to `out`, uncompressed and blanked, and describes them as one chunk.
    fn add_blanked(
        &self,
        chunks: Range<u32>,
        table: Vec<Chunk>,
        stored: Bytes,
        sent: &Range<u32>,
        out: &mut Vec<u8>,
    ) -> Option<Chunk> {
        let (start, skipped) = (out.len(), (sent.start - chunks.start) as usize);
        let written = StoredChunks::verified(self.block, chunks, table, stored)?.decompress()?;
        out.extend_from_slice(written.get(skipped..skipped + sent.len())?);
        let data = &mut out[start..];
        for hidden in self.hidden.overlapping(sent) {
            let place = |offset: u32| (offset.clamp(sent.start, sent.end) - sent.start) as usize;
            data[place(hidden.start)..place(hidden.end)].fill(0);
        }
        Some(Chunk::of(self.block, sent.start / CHUNK_BYTES, data))
    }
}

/// Redacts what the store has read for `asked`.
pub fn redact(asked: Vec<Result<Admitted, Refusal>>, (tables, mut stored): Ranges) -> Ranges {
    let mut body =
        Vec::with_capacity(asked.iter().flatten().map(|it| it.excerpt.as_ref().unwrap_or(&it.range).len()).sum());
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
