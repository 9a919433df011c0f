//! Compression of blocks. The writer does it once, so that the network, the page cache and all copies gain.
//!
//! Each chunk is a zstd frame of its own or, where that would save little, stays as it is. Its stored length tells
//! which. Datanodes keep, check and repair the stored bytes; they decompress only to compact.
//!
//! - One build always makes the same chunks of the same bytes, so a writer can store a lost copy again.
//! - Writers are not trusted. A chunk yields exactly its own length or nothing, and memory is taken for no more.
//!
//! All of it is synchronous, and takes a millisecond or two for a MiB.

#![forbid(unsafe_code)]

use std::cell::RefCell;
use std::io::Cursor;
use std::ops::Range;

use bytes::Bytes;
use pactfs_types::BlockId;
use pactfs_types::checksum::{self, CHUNK_BYTES, Chunk, PartSum, SumKind};
use zstd_safe::{CCtx, CParameter, DCtx, ParamSwitch};

/// Less than this takes one page of a disk either way.
const COMPRESS_BYTES_MIN: usize = 4000;

/// Matches are sought only at every 16th byte or so, and the rest is left to Huffman coding. On sequences and
/// qualities that is three times as fast as level 1 for a tenth more bytes, and repetitive text still gains.
const PARAMETERS: [CParameter; 5] = [
    CParameter::CompressionLevel(1),
    CParameter::TargetLength(16),
    CParameter::MinMatch(7),
    CParameter::HashLog(12),
    CParameter::LiteralCompressionMode(ParamSwitch::Enable),
];

// Scratch memory, made on first use. Nothing in it carries over from one chunk to the next.
thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(compressor());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

fn compressor() -> CCtx<'static> {
    let mut context = CCtx::create();
    for parameter in PARAMETERS {
        context.set_parameter(parameter).expect("the parameters are within zstd's bounds");
    }
    context
}

/// Whole chunks of a block as they are stored and sent. They match their sums.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredChunks {
    range: Range<u32>,
    table: Vec<Chunk>,
    body: Bytes,
}

impl StoredChunks {
    /// `data` lies at `offset` in `block`, on a chunk's boundary.
    pub fn uncompressed(block: BlockId, offset: u32, data: Bytes) -> Self {
        let chunks = data.chunks(CHUNK_BYTES as usize).zip(offset / CHUNK_BYTES..);
        let table = chunks.map(|(chunk, place)| Chunk::of(block, place, chunk)).collect();
        Self { range: offset..offset + data.len() as u32, table, body: data }
    }

    /// As [`Self::uncompressed`], but each chunk that would shrink by an eighth is compressed.
    pub fn compress(block: BlockId, offset: u32, data: Bytes) -> Self {
        if !looks_compressible(&data) {
            return Self::uncompressed(block, offset, data);
        }
        let mut body = Vec::with_capacity(data.len() + zstd_safe::compress_bound(CHUNK_BYTES as usize));
        let add = |(chunk, place): (&[u8], u32)| {
            let start = body.len();
            if !(looks_compressible(chunk) && compress_onto(chunk, &mut body)) {
                body.truncate(start);
                body.extend_from_slice(chunk);
            }
            Chunk::of(block, place, &body[start..])
        };
        let table = data.chunks(CHUNK_BYTES as usize).zip(offset / CHUNK_BYTES..).map(add).collect();
        Self { range: offset..offset + data.len() as u32, table, body: body.into() }
    }

    /// What a peer sent for `range` of `block`, unless it fails its sums.
    pub fn verified(block: BlockId, range: Range<u32>, table: Vec<Chunk>, body: Bytes) -> Option<Self> {
        checksum::matches(block, range.clone(), &table, &body).then_some(Self { range, table, body })
    }

    /// Whether each chunk is as long as its place, or is one whole frame that says it will be. This reads only
    /// headers, so it finds a chunk that was cut short or mislabelled, but not a frame that lies.
    pub fn fills_range(&self) -> bool {
        self.chunks().all(|(stored, bytes)| stored.len() == bytes || is_frame_of(stored, bytes))
    }

    /// The block's bytes in [`Self::range`], or nothing if their writer stored nonsense.
    pub fn decompress(&self) -> Option<Bytes> {
        if !self.is_compressed() {
            return Some(self.body.clone());
        }
        let mut data = Vec::with_capacity(self.range.len());
        for (stored, bytes) in self.chunks() {
            if stored.len() == bytes {
                data.extend_from_slice(stored);
            } else if DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(&mut at_end(&mut data), stored)) != Ok(bytes)
            {
                return None;
            }
        }
        Some(data.into())
    }

    /// If not, decompressing costs nothing.
    pub fn is_compressed(&self) -> bool {
        self.body.len() < self.range.len()
    }

    pub fn range(&self) -> Range<u32> {
        self.range.clone()
    }

    pub fn table(&self) -> &[Chunk] {
        &self.table
    }

    /// The stored bytes of the chunks, end to end.
    pub fn body(&self) -> &Bytes {
        &self.body
    }

    /// For chunks that are one whole part of their block.
    pub fn part_sum(&self, kind: SumKind) -> PartSum {
        kind.part_sum(&self.table, &self.body)
    }

    /// Each chunk's stored bytes, and how many it stands for.
    fn chunks(&self) -> impl Iterator<Item = (&[u8], usize)> {
        let mut rest = &self.body[..];
        self.table.iter().zip(checksum::chunk_lengths(self.range())).map(move |(chunk, bytes)| {
            (rest.split_off(..chunk.stored_bytes as usize).expect("the body matches the table"), bytes as usize)
        })
    }
}

fn is_frame_of(stored: &[u8], bytes: usize) -> bool {
    zstd_safe::find_frame_compressed_size(stored) == Ok(stored.len())
        && zstd_safe::get_frame_content_size(stored).is_ok_and(|declared| declared == Some(bytes as u64))
}

/// Whether any chunk of `data` is worth a try. It reads a 64th of the bytes, so data that is compressed or
/// encrypted already costs next to nothing.
pub fn looks_compressible(data: &[u8]) -> bool {
    data.chunks(CHUNK_BYTES as usize).any(|chunk| chunk.len() >= COMPRESS_BYTES_MIN && is_skewed(chunk))
}

/// Whether two bytes from a sample of `chunk` are equal half again as often as two random bytes would be.
fn is_skewed(chunk: &[u8]) -> bool {
    const RUNS: usize = 8;
    const RUN_BYTES: usize = 64;
    const PAIRS: u32 = (RUNS * RUN_BYTES * (RUNS * RUN_BYTES - 1) / 2) as u32;

    let (mut seen, mut equal_pairs) = ([0; 256], 0);
    for stretch in chunk.chunks_exact(chunk.len() / RUNS) {
        for &byte in &stretch[..RUN_BYTES] {
            equal_pairs += seen[usize::from(byte)];
            seen[usize::from(byte)] += 1;
        }
    }
    equal_pairs > PAIRS / 256 * 3 / 2
}

/// Says whether that saved enough to be worth every reader's time.
fn compress_onto(chunk: &[u8], body: &mut Vec<u8>) -> bool {
    let compressed = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress2(&mut at_end(body), chunk));
    compressed.is_ok_and(|bytes| bytes <= chunk.len() - chunk.len() / 8)
}

/// Lets zstd write into the spare capacity, which it never exceeds and nobody has to zero.
fn at_end(buffer: &mut Vec<u8>) -> Cursor<&mut Vec<u8>> {
    let end = buffer.len() as u64;
    let mut cursor = Cursor::new(buffer);
    cursor.set_position(end);
    cursor
}

#[cfg(test)]
mod tests {
    use pactfs_types::{SessionId, TxnId};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const BLOCK: BlockId = BlockId { txn: TxnId { session: SessionId(1), seq: 2 }, index: 3 };
    const CHUNK: usize = CHUNK_BYTES as usize;

    /// Bytes drawn from the first `values`.
    fn drawn(values: u32, bytes: usize) -> Vec<u8> {
        let mut random = SmallRng::seed_from_u64(bytes as u64);
        (0..bytes).map(|_| random.random_range(0..values) as u8).collect()
    }

    /// What a reader makes of a one-chunk block whose writer stored `stored`, with a true sum.
    fn read_forged(stored: &[u8]) -> Option<Bytes> {
        let table = vec![Chunk::of(BLOCK, 0, stored)];
        StoredChunks::verified(BLOCK, 0..CHUNK_BYTES, table, Bytes::copy_from_slice(stored))?.decompress()
    }

    #[test]
    fn each_chunk_is_compressed_or_left_alone_and_comes_back_by_itself() {
        let data = [drawn(4, CHUNK), drawn(256, CHUNK), vec![0; CHUNK], drawn(160, CHUNK), drawn(4, 5000)].concat();
        let stored = StoredChunks::compress(BLOCK, CHUNK_BYTES, data.clone().into());
        assert_eq!(stored.decompress().unwrap(), data);

        let mut body = stored.body().clone();
        for (nth, (&chunk, shrinks)) in stored.table().iter().zip([true, false, true, false, true]).enumerate() {
            let (expected, start) = (data.chunks(CHUNK).nth(nth).unwrap(), (nth as u32 + 1) * CHUNK_BYTES);
            let (range, body) = (start..start + expected.len() as u32, body.split_to(chunk.stored_bytes as usize));
            let alone = StoredChunks::verified(BLOCK, range, vec![chunk], body).unwrap();
            assert_eq!((alone.is_compressed(), &alone.decompress().unwrap()[..]), (shrinks, expected));
        }
    }

    #[test]
    fn noise_and_scraps_are_not_even_copied() {
        for data in [drawn(256, 1 << 20), drawn(256, 4096), vec![0; 1000]].map(Bytes::from) {
            assert_eq!(StoredChunks::compress(BLOCK, 0, data.clone()).body().as_ptr(), data.as_ptr());
        }
    }

    #[test]
    fn the_same_bytes_give_the_same_chunks_whatever_the_thread_did_before() {
        let compress = |bytes| StoredChunks::compress(BLOCK, 0, drawn(20, 700).repeat(400)[..bytes].to_vec().into());
        for bytes in [200_000, 4096, 70_001, 9000, CHUNK, 200_000] {
            assert_eq!(compress(bytes), std::thread::spawn(move || compress(bytes)).join().unwrap());
        }
    }

    #[test]
    fn a_frame_of_any_other_length_yields_nothing() {
        for bytes in [0, 1, CHUNK - 1, CHUNK, CHUNK + 1, 64 << 20] {
            let mut frame = Vec::with_capacity(CHUNK);
            zstd_safe::compress(&mut frame, &vec![7; bytes], 1).unwrap();
            assert_eq!(read_forged(&frame).is_some(), bytes == CHUNK);
        }
    }

    #[test]
    fn a_mangled_frame_yields_nothing_or_the_same_chunk_to_every_reader() {
        let good = StoredChunks::compress(BLOCK, 0, [drawn(9, 1024).repeat(30), drawn(5, 2048)].concat().into());
        let mut random = SmallRng::seed_from_u64(1);
        for _ in 0..3000 {
            let mut frame = good.body().to_vec();
            let at = random.random_range(0..frame.len());
            frame[at] = random.random();
            let read = read_forged(&frame);
            assert!(read.as_ref().is_none_or(|data| data.len() == CHUNK));
            good.decompress().unwrap();
            assert_eq!(read_forged(&frame), read);
            assert_eq!(read_forged(&frame[..at]), None);
        }
    }
}
