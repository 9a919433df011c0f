//! Adaptive read-around: a reader that jumps about within a few regions of a large file gets those regions whole.
//!
//! A program that loads a library faults in a hundred short ranges, one after another, and most lie close together. Read-ahead
//! finds no stream in that. But a query of an indexed file makes short reads too, and wants nothing around them. So a region is
//! fetched only on evidence, and that is paid for by the reads which regions have spared.
//!
//! Regions are shared by version, as [pieces](super::pieces) are, and evicted first in, first out.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_host::Instant;
use pactfs_types::checksum::CHUNK_BYTES;
use pactfs_types::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::credit::Credit;
use super::small_files::Version;

/// A link carries about this much during one round trip of a loaded cluster.
const REGION_BYTES: u64 = 1 << 20;
const REGIONS_MAX: usize = 32;
/// A longer read is part of a stream. The kernel reads 128 KiB around a page, which a mount widens to whole chunks.
const SHORT_READ_BYTES_MAX: u64 = 192 << 10;
const READS_REMEMBERED: usize = 32;
/// A read that is spared counts as this many times its bytes, since it is its round trip that costs.
const SPARED_READ_WORTH: u64 = 2;
/// After so long with no short read, the next is taken for another program's.
const IDLE_TIME: Duration = Duration::from_secs(10);

/// If whoever fetches it fails or gives up, the next reader tries with its own rights.
type Region = Arc<OnceCell<Bytes>>;

#[derive(Default)]
pub struct Regions(Mutex<Held>);

#[derive(Default)]
struct Held {
    /// Oldest first.
    regions: VecDeque<(Version, Range<u64>, Region)>,
    /// Newest first.
    reads: VecDeque<ShortRead>,
    read_at: Instant,
    credit: Credit<{ 16 << 20 }, { 16 << 20 }>,
}

struct ShortRead {
    version: Version,
    range: Range<u64>,
    /// Whether it continued no other read, and yet its region was held.
    is_spared: bool,
}

impl Regions {
    /// `range` lies within a file of this `size`, and `fetch` can read any range of this version. Once `patience` has
    /// resolved, it waits for no other bytes than those of `range`.
    pub async fn read<F>(
        &self,
        (version, size): (Version, u64),
        range: Range<u64>,
        now: Instant,
        patience: impl Future<Output = ()>,
        fetch: impl Fn(Range<u64>) -> F,
    ) -> Result<Bytes>
    where
        F: Future<Output = Result<Bytes>>,
    {
        let start = range.start - range.start % REGION_BYTES;
        let whole = start..size.min(start + REGION_BYTES);
        let region = self.0.lock().region_for(version, &range, &whole, now);
        let Some(region) = region else { return fetch(range).await };
        let fetch_whole = || async {
            let fetched = fetch(whole.clone()).await?;
            let is_whole = fetched.len() as u64 == whole.end - start;
            if is_whole { Ok(fetched) } else { Err(Error::corrupt("a pinned file has become shorter")) }
        };
        let fetched = tokio::select! {
            biased;
            fetched = region.get_or_try_init(fetch_whole) => fetched.ok(),
            () = patience => None,
        };
        match fetched {
            // A slice would keep the region alive in caches that count only the slice.
            Some(bytes) => {
                Ok(Bytes::copy_from_slice(&bytes[(range.start - start) as usize..(range.end - start) as usize]))
            }
            // The bytes that are damaged or out of reach may be others than those that are wanted.
            None => {
                self.0.lock().regions.retain(|(.., held)| !Arc::ptr_eq(held, &region));
                fetch(range).await
            }
        }
    }
}

impl Held {
    /// Notes a read of `range`, and gives the region `whole` if that is held, or is worth fetching now.
    fn region_for(&mut self, version: Version, range: &Range<u64>, whole: &Range<u64>, now: Instant) -> Option<Region> {
        if range.is_empty() || range.end > whole.end {
            return None;
        }
        let held = self.regions.iter().find(|it| it.0 == version && it.1 == *whole).map(|it| it.2.clone());
        let bytes = range.end - range.start;
        if bytes > SHORT_READ_BYTES_MAX {
            return held;
        }
        if now - std::mem::replace(&mut self.read_at, now) > IDLE_TIME {
            (self.reads, self.credit) = Default::default();
        }
        let earlier = || self.reads.iter().filter(|read| read.version == version);
        let is_jump = !earlier().any(|read| read.range.start <= range.end && range.start <= read.range.end);
        let is_dense = earlier().any(|read| read.is_spared || (is_jump && whole.contains(&read.range.start)));
        let is_spared = is_jump && held.is_some();
        self.reads.truncate(READS_REMEMBERED - 1);
        self.reads.push_front(ShortRead { version, range: range.clone(), is_spared });
        if is_spared {
            self.credit.earn(bytes.max(CHUNK_BYTES.into()) * SPARED_READ_WORTH);
        }
        if held.is_some() || !is_dense || self.credit.left() < REGION_BYTES {
            return held;
        }
        self.credit.spend(whole.end - whole.start);
        if self.regions.len() == REGIONS_MAX {
            self.regions.pop_front();
        }
        let region = Region::default();
        self.regions.push_back((version, whole.clone(), region.clone()));
        Some(region)
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use pactfs_types::{InodeId, TxnId};

    use super::*;

    const KIB: u64 = 1 << 10;
    const MIB: u64 = 1 << 20;

    fn version(seq: u64) -> Version {
        Version(InodeId::ROOT, TxnId { seq, ..TxnId::default() })
    }

    fn bytes_of(seq: u64, range: Range<u64>) -> Bytes {
        Bytes::from_iter(range.map(|offset| (offset % 251 + seq) as u8))
    }

    /// Checks a read of 32 KiB at each of `starts`, and gives how many fetches and bytes they took.
    async fn cost(regions: &Regions, seq: u64, size: u64, starts: impl IntoIterator<Item = u64>) -> (u64, u64) {
        let cost = Mutex::new((0, 0));
        let fetch = |range: Range<u64>| {
            let (fetches, bytes) = &mut *cost.lock();
            (*fetches, *bytes) = (*fetches + 1, *bytes + range.end - range.start);
            ready(Ok(bytes_of(seq, range)))
        };
        for range in starts.into_iter().map(|start| start..size.min(start + 32 * KIB)) {
            let read = regions.read((version(seq), size), range.clone(), Instant::default(), pending(), fetch).await;
            assert!(read.unwrap() == bytes_of(seq, range));
        }
        cost.into_inner()
    }

    /// Distinct multiples of 32 KiB below `size`, in no order.
    fn scattered(count: u64, size: u64) -> impl Iterator<Item = u64> {
        (1..=count).map(move |nth| nth * 2_654_435_761 % (size / (32 * KIB)) * 32 * KIB)
    }

    #[tokio::test]
    async fn reads_that_lie_close_together_take_few_fetches_and_versions_are_kept_apart() {
        let regions = Regions::default();
        for seq in [1, 2] {
            let (fetches, _) = cost(&regions, seq, 4 * MIB - 5, scattered(100, 4 * MIB)).await;
            assert!((4..=12).contains(&fetches), "{fetches}");
        }
    }

    #[tokio::test]
    async fn queries_of_a_large_file_fetch_only_what_they_read() {
        let runs = (0..50).flat_map(|query| (0..6).map(move |nth| query * 37 % 50 * 2 * MIB + nth * 32 * KIB));
        assert_eq!(cost(&Regions::default(), 1, 100 * MIB, runs).await, (300, 300 * 32 * KIB));
    }

    #[tokio::test]
    async fn regions_that_spare_no_reads_soon_cease_to_be_fetched() {
        let pairs = (0..1000).flat_map(|nth| [nth * MIB, nth * MIB + 512 * KIB]);
        let (_, bytes) = cost(&Regions::default(), 1, 1000 * MIB, pairs).await;
        assert!(bytes <= 2000 * 32 * KIB + 18 * MIB, "{bytes}");
    }

    #[tokio::test]
    async fn damage_elsewhere_in_a_region_fails_no_read() {
        let regions = Regions::default();
        let fetch = |range: Range<u64>| {
            ready(if range.end > 512 * KIB { Err(Error::corrupt("it is lost")) } else { Ok(bytes_of(1, range)) })
        };
        for range in [0..10, 9000..9010, 5000..5010] {
            let read = regions.read((version(1), MIB), range.clone(), Instant::default(), pending(), fetch).await;
            assert_eq!(read.unwrap(), bytes_of(1, range));
        }
    }

    #[tokio::test]
    async fn nor_does_a_read_wait_out_an_outage_elsewhere_in_its_region() {
        let regions = Regions::default();
        let fetch =
            async |range: Range<u64>| if range.end > 512 * KIB { pending().await } else { Ok(bytes_of(1, range)) };
        for range in [0..10, 9000..9010, 5000..5010] {
            let read = regions.read((version(1), MIB), range.clone(), Instant::default(), ready(()), &fetch).await;
            assert_eq!(read.unwrap(), bytes_of(1, range));
        }
    }
}
