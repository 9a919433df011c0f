//! The pieces that this datanode has fetched lately, or is fetching. Requests for one piece are coalesced into one fetch.
//!
//! Two datanodes with different lists of machines might each wait for the other's fetch. So a request joins a fetch only if that
//! may take no more hops than the request has left. Each wait is then for a fetch with fewer hops, and none can form a cycle.
//!
//! Pieces are evicted first in, first out. Those that only our own machine has asked for have a queue of their own, since there
//! are seven times as many of them, and they would push out what slower machines still need.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use pactfs_coding::Cell;
use pactfs_host::Instant;
use pactfs_types::NodeName;
use pactfs_types::checksum::CHUNK_BYTES;
use pactfs_types::routes::{RoutedBlock, Sharing};

const AGE_MAX: Duration = Duration::from_secs(30);

/// A block, and where the piece begins.
pub type PieceKey = (Arc<RoutedBlock>, u32);
/// It is cancelled if the piece could not be had.
pub type Fetching = Shared<oneshot::Receiver<Piece>>;

#[derive(Clone)]
pub struct Piece {
    pub chunks: Arc<[Cell]>,
    pub sharing: Sharing,
}

pub struct PieceCache {
    /// For each of the two queues.
    bytes_max: usize,
    entries: BTreeMap<PieceKey, Entry>,
    /// For our own machine's readers, and for other machines.
    queues: [Queue; 2],
}

struct Entry {
    fetching: Fetching,
    hops: u8,
    first_asker: NodeName,
    has_other_askers: bool,
    is_for_others: bool,
    is_fetched: bool,
}

#[derive(Default)]
struct Queue {
    /// Oldest first, each with its bytes.
    pieces: VecDeque<(Instant, PieceKey, usize)>,
    bytes: usize,
}

impl PieceCache {
    pub fn new(bytes_max: usize) -> Self {
        Self { bytes_max: bytes_max / 2, entries: BTreeMap::new(), queues: Default::default() }
    }

    /// The piece, or a fetch of it that takes at most `hops_left`. `asker` is our own name, unless `is_for_others`.
    pub fn join(&mut self, key: &PieceKey, hops_left: u8, asker: NodeName, is_for_others: bool) -> Option<Fetching> {
        let entry = self.entries.get_mut(key).filter(|entry| entry.is_fetched || entry.hops <= hops_left)?;
        entry.has_other_askers |= asker != entry.first_asker;
        entry.is_for_others |= is_for_others;
        Some(entry.fetching.clone())
    }

    /// Notes a new fetch, which takes the place of any with more hops. Its end must be told to [`Self::end`].
    pub fn begin(
        &mut self,
        key: PieceKey,
        hops: u8,
        asker: NodeName,
        is_for_others: bool,
    ) -> (oneshot::Sender<Piece>, Fetching) {
        let (deliver, fetching) = oneshot::channel();
        let (fetching, has_other_askers) = (fetching.shared(), self.entries.contains_key(&key));
        let entry = Entry {
            fetching: fetching.clone(),
            hops,
            first_asker: asker,
            has_other_askers,
            is_for_others,
            is_fetched: false,
        };
        self.entries.insert(key, entry);
        (deliver, fetching)
    }

    pub fn end(&mut self, key: PieceKey, fetching: &Fetching, piece: Option<&Piece>, now: Instant) {
        let Some(entry) = self.entries.get_mut(&key).filter(|entry| entry.fetching.ptr_eq(fetching)) else { return };
        let Some(piece) = piece else {
            self.entries.remove(&key);
            return;
        };
        entry.is_fetched = true;
        let (queue, bytes) =
            (&mut self.queues[usize::from(entry.is_for_others)], piece.chunks.len() * CHUNK_BYTES as usize);
        queue.pieces.push_back((now, key, bytes));
        queue.bytes += bytes;
        self.evict(now);
    }

    /// Whether several machines have asked for the piece.
    pub fn is_shared(&self, key: &PieceKey) -> bool {
        self.entries.get(key).is_some_and(|entry| entry.has_other_askers)
    }

    pub fn evict(&mut self, now: Instant) {
        for queue in &mut self.queues {
            while queue.pieces.front().is_some_and(|&(at, ..)| queue.bytes > self.bytes_max || now - at > AGE_MAX)
                && let Some((_, key, bytes)) = queue.pieces.pop_front()
            {
                queue.bytes -= bytes;
                self.entries.remove(&key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use pactfs_types::BlockId;

    use super::*;

    fn key(offset: u32) -> PieceKey {
        (Arc::new(RoutedBlock { id: BlockId::default(), bytes: 1 << 20, holders: Vec::new() }), offset)
    }

    fn end(cache: &mut PieceCache, offset: u32, fetching: &Fetching) {
        let chunks = [Cell::new(BlockId::default(), 0, "bytes".into())].into();
        cache.end(key(offset), fetching, Some(&Piece { chunks, sharing: Sharing::default() }), Instant::default());
    }

    #[test]
    fn a_request_waits_only_for_a_fetch_that_is_nearer_to_the_holder() {
        let (mut cache, asker) = (PieceCache::new(1 << 20), NodeName::MIN);
        let (_deliver, far) = cache.begin(key(0), 3, asker, false);
        assert!(cache.join(&key(0), 3, asker, true).is_some() && cache.join(&key(0), 2, asker, true).is_none());
        let (_deliver, near) = cache.begin(key(0), 2, asker, true);
        cache.end(key(0), &far, None, Instant::default());
        assert!(cache.join(&key(0), 2, asker, true).unwrap().ptr_eq(&near));
        end(&mut cache, 0, &near);
        assert!(cache.join(&key(0), 1, asker, true).is_some(), "a piece that has come takes no hops");
    }

    #[test]
    fn our_own_readers_push_out_nothing_that_is_kept_for_others() {
        let mut cache = PieceCache::new(4 * CHUNK_BYTES as usize);
        for offset in 0..10 {
            let (_deliver, fetching) = cache.begin(key(offset), 1, NodeName::MIN, offset < 3);
            end(&mut cache, offset, &fetching);
        }
        assert_eq!(Vec::from_iter(cache.entries.keys().map(|(_, offset)| *offset)), [1, 2, 8, 9]);
        cache.evict(Instant::default() + 2 * AGE_MAX);
        assert!(cache.entries.is_empty());
    }
}
