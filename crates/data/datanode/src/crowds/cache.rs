//! A content-addressed cache of the chunks that this machine's readers have left for others.
//!
//! Anybody with a ticket may leave any bytes. We hash them ourselves, and give them only to one who asks by that hash.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use pactfs_compression::StoredChunks;
use pactfs_host::Instant;
use pactfs_types::BlockId;
use pactfs_types::checksum::{BlockSum, CHUNK_BYTES, Chunk, PartSum};
use parking_lot::Mutex;

/// Longer than a tracker remembers who has what.
const AGE_MAX: Duration = Duration::from_secs(30);

pub struct PassCache {
    bytes_max: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By their starts and ends.
    chunks: BTreeMap<(BlockId, u32, u32), HashedChunk>,
    /// Oldest first.
    deposits: VecDeque<(Instant, BlockId, Range<u32>)>,
    bytes: usize,
}

#[derive(Clone)]
struct HashedChunk {
    chunk: Chunk,
    stored: Bytes,
    sum: PartSum,
}

fn hash_each(table: &[Chunk], mut body: Bytes) -> impl Iterator<Item = HashedChunk> {
    table.iter().map(move |&chunk| {
        let stored = body.split_to(chunk.stored_bytes as usize);
        HashedChunk { chunk, sum: PartSum::of(&[chunk], &stored), stored }
    })
}

/// Each chunk is hashed alone, since readers may cut a block in different places.
pub fn range_sum(table: &[Chunk], body: Bytes) -> BlockSum {
    BlockSum::of(hash_each(table, body).map(|it| it.sum))
}

fn keys(block: BlockId, range: Range<u32>) -> impl Iterator<Item = (BlockId, u32, u32)> {
    range.clone().step_by(CHUNK_BYTES as usize).map(move |start| (block, start, range.end.min(start + CHUNK_BYTES)))
}

fn weight(range: &Range<u32>) -> usize {
    range.len().max(CHUNK_BYTES as usize)
}

impl PassCache {
    pub fn new(bytes_max: usize) -> Self {
        Self { bytes_max, state: Mutex::default() }
    }

    pub fn add(&self, block: BlockId, chunks: &StoredChunks, now: Instant) {
        let (hashed, range) = (Vec::from_iter(hash_each(chunks.table(), chunks.body().clone())), chunks.range());
        let mut state = self.state.lock();
        state.chunks.extend(keys(block, range.clone()).zip(hashed));
        state.bytes += weight(&range);
        state.deposits.push_back((now, block, range));
        while state.bytes > self.bytes_max {
            state.drop_oldest();
        }
    }

    pub fn get(&self, block: BlockId, range: Range<u32>, sum: BlockSum) -> Option<(Vec<Chunk>, Bytes)> {
        let found: Vec<HashedChunk> = {
            let state = self.state.lock();
            keys(block, range).map(|key| state.chunks.get(&key).cloned()).collect::<Option<_>>()?
        };
        (BlockSum::of(found.iter().map(|it| it.sum)) == sum).then(|| {
            let (table, stored): (_, Vec<_>) = found.into_iter().map(|it| (it.chunk, it.stored)).unzip();
            (table, stored.concat().into())
        })
    }

    pub fn drop_old(&self, now: Instant) {
        let mut state = self.state.lock();
        while state.deposits.front().is_some_and(|&(at, ..)| now - at > AGE_MAX) {
            state.drop_oldest();
        }
    }
}

impl State {
    fn drop_oldest(&mut self) {
        if let Some((_, block, range)) = self.deposits.pop_front() {
            self.bytes -= weight(&range);
            keys(block, range).for_each(|key| _ = self.chunks.remove(&key));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_is_put_together_from_several_deposits_until_the_oldest_has_to_go() {
        let block = BlockId { txn: Default::default(), index: 0 };
        let chunks = |first, count| {
            StoredChunks::uncompressed(block, first * CHUNK_BYTES, vec![7; (count * CHUNK_BYTES) as usize].into())
        };
        let (cache, start) = (PassCache::new(5 * CHUNK_BYTES as usize), Instant::default());
        let has = |it: StoredChunks| {
            cache.get(block, it.range(), range_sum(it.table(), it.body().clone()))
                == Some((it.table().to_vec(), it.body().clone()))
        };
        [0, 2].into_iter().for_each(|first| cache.add(block, &chunks(first, 2), start));
        assert!(has(chunks(1, 2)) && !has(chunks(3, 2)));
        cache.add(block, &chunks(4, 2), start);
        assert!(!has(chunks(1, 2)) && has(chunks(3, 2)));
        cache.drop_old(start + 2 * AGE_MAX);
        assert!(cache.state.lock().chunks.is_empty());
    }
}
