//! The pieces of larger files that a machine has fetched lately, by version, so that readers who are close in time fetch each once.
//!
//! A piece is whatever range its first reader asked for, so nothing is fetched that nobody wants. Eviction is by the CLOCK algorithm.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use pactfs_types::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::small_files::Version;
use crate::data::range::concatenate;

/// A shorter piece may keep a whole chunk alive, so it counts for this much.
const PIECE_BYTES_MIN: u64 = pactfs_types::checksum::CHUNK_BYTES as u64;

pub struct Pieces {
    bytes_max: u64,
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    /// By where they end. Those of one version do not overlap.
    pieces: BTreeMap<(Version, u64), Piece>,
    clock: VecDeque<(Version, u64)>,
    bytes: u64,
}

#[derive(Clone)]
struct Piece {
    range: Range<u64>,
    /// If whoever fetches it fails or gives up, the next reader tries with its own rights.
    bytes: Arc<OnceCell<Bytes>>,
    /// Whether it has been read again since the clock's hand last passed it.
    is_used: bool,
}

impl Pieces {
    pub fn new(bytes_max: u64) -> Self {
        Self { bytes_max, held: Mutex::default() }
    }

    /// `range` lies within the file, and `fetch` can read any range of this version.
    pub async fn read<F>(&self, version: Version, range: Range<u64>, fetch: impl Fn(Range<u64>) -> F) -> Result<Bytes>
    where
        F: Future<Output = Result<Bytes>>,
    {
        let (range, fetch) = (&range, &fetch);
        let read = |Piece { range: whole, bytes, .. }| async move {
            let fetch_whole = || async {
                let fetched = fetch(whole.clone()).await?;
                let is_whole = fetched.len() as u64 == whole.end - whole.start;
                if is_whole { Ok(fetched) } else { Err(Error::corrupt("a pinned file has become shorter")) }
            };
            let within = |offset: u64| (offset.clamp(whole.start, whole.end) - whole.start) as usize;
            Ok::<_, Error>(bytes.get_or_try_init(fetch_whole).await?.slice(within(range.start)..within(range.end)))
        };
        let pieces = self.held.lock().cover(version, range.clone(), self.bytes_max);
        Ok(concatenate(try_join_all(pieces.into_iter().map(read)).await?))
    }
}

impl Held {
    /// The pieces that make up `range`, with new ones in the gaps.
    fn cover(&mut self, version: Version, range: Range<u64>, bytes_max: u64) -> Vec<Piece> {
        let (mut covering, mut start) = (Vec::new(), range.start);
        while start < range.end {
            let next = self.pieces.range_mut((version, start + 1)..=(version, u64::MAX)).next().map(|(_, it)| it);
            let piece = match next {
                Some(piece) if piece.range.start <= start => {
                    piece.is_used = true;
                    piece.clone()
                }
                next => {
                    let end = next.map_or(range.end, |next| next.range.start.min(range.end));
                    let piece = Piece { range: start..end, bytes: Arc::default(), is_used: false };
                    self.bytes += piece.weight();
                    self.clock.push_back((version, end));
                    self.pieces.entry((version, end)).or_insert(piece).clone()
                }
            };
            start = piece.range.end;
            covering.push(piece);
        }
        self.evict_down_to(bytes_max);
        covering
    }

    fn evict_down_to(&mut self, bytes_max: u64) {
        while self.bytes > bytes_max
            && let Some(key) = self.clock.pop_front()
        {
            match self.pieces.get_mut(&key).is_some_and(|piece| std::mem::take(&mut piece.is_used)) {
                true => self.clock.push_back(key),
                false => self.bytes -= self.pieces.remove(&key).map_or(0, |piece| piece.weight()),
            }
        }
    }
}

impl Piece {
    fn weight(&self) -> u64 {
        PIECE_BYTES_MIN.max(self.range.end - self.range.start)
    }
}

#[cfg(test)]
mod tests {
    use pactfs_types::{InodeId, TxnId};

    use super::*;

    /// Checks the read, and gives the ranges that were fetched for it.
    async fn fetched_for(pieces: &Pieces, seq: u64, range: Range<u64>) -> Vec<(u64, u64)> {
        let bytes_of = |range: Range<u64>| Bytes::from_iter(range.map(|offset| (offset + seq) as u8));
        let fetched = Mutex::new(Vec::new());
        let fetch = |range: Range<u64>| {
            fetched.lock().push((range.start, range.end));
            std::future::ready(Ok(bytes_of(range)))
        };
        let version = Version(InodeId::ROOT, TxnId { seq, ..TxnId::default() });
        assert_eq!(pieces.read(version, range.clone(), fetch).await.unwrap(), bytes_of(range));
        fetched.into_inner()
    }

    #[tokio::test]
    async fn only_the_gaps_are_fetched_and_versions_are_kept_apart() {
        let pieces = Pieces::new(4 * PIECE_BYTES_MIN);
        assert_eq!(fetched_for(&pieces, 1, 10..20).await, [(10, 20)]);
        assert_eq!(fetched_for(&pieces, 1, 5..30).await, [(5, 10), (20, 30)]);
        assert_eq!(fetched_for(&pieces, 1, 12..25).await, []);
        assert_eq!(fetched_for(&pieces, 2, 12..25).await, [(12, 25)]);
        // The fifth piece takes the place of the one that has not been read again.
        assert_eq!(fetched_for(&pieces, 2, 0..5).await, [(0, 5)]);
        assert_eq!(fetched_for(&pieces, 1, 5..30).await, [(5, 10)]);
    }
}
