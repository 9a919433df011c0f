//! A read cache for files that are read in small pieces.
//!
//! It holds regions of blocks, and blocks never change, so nothing is ever invalidated. A transaction comes here only with a
//! range that its own [map](super::maps) has found, which shows that its snapshot has those bytes and that it may read them.
//!
//! Fetching a region costs about as much as four small reads, so that is done at its fourth miss. A file whose reads
//! seldom return to a region, as when hundreds of workers share it, is not cached.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use pactfs_host::Host;
use pactfs_types::{BlockId, InodeId};
use parking_lot::Mutex;
use rangemap::RangeSet;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const REGION_BYTES: u32 = 1 << 20;
/// Longer reads waste little of the chunks that they fetch, and are mostly made by readers who read ahead for
/// themselves.
const READ_BYTES_MAX: usize = 16 << 10;
const MISSES_BEFORE_FILL: u64 = 4;
/// A file is hot once the regions that have been read have missed this often on average.
const HOT_MISSES_PER_REGION: u64 = 3;
const FILES_MAX: usize = 256;
const FILE_REGIONS_MAX: usize = 4096;
/// A region is forgotten after one or two of these without a read. Nothing else is evicted: a full cache takes no more.
const IDLE_TIME: Duration = Duration::from_secs(4);

type CachedFiles = BTreeMap<InodeId, CachedFile>;

/// What all of a client's transactions share, whoever their users are.
pub struct Cache {
    host: Host,
    /// One permit for each region that may be held.
    room: Arc<Semaphore>,
    /// The task that evicts idle regions runs for as long as this is not empty.
    files: Arc<Mutex<CachedFiles>>,
}

#[derive(Default)]
struct CachedFile {
    /// By their blocks, and their offsets in those.
    regions: BTreeMap<(BlockId, u32), CachedRegion>,
    /// The sum over those regions.
    misses: u64,
}

#[derive(Default)]
struct CachedRegion {
    misses: u64,
    /// It is filled again only when its misses have doubled, since one fill brings only one extent's bytes.
    misses_at_last_fill: u64,
    was_read: bool,
    content: Option<RegionContent>,
}

struct RegionContent {
    /// From the start of the first valid range to the end of the last.
    bytes: Bytes,
    /// By offsets in the block. The reader who fetched the region could not see the rest.
    valid: RangeSet<u32>,
    _room: OwnedSemaphorePermit,
}

pub enum CacheLookup {
    Hit(Bytes),
    Miss,
    /// A miss, after which the caller should fetch the region in the background.
    Fill(Fill),
}

/// Room for one region.
pub struct Fill {
    file: InodeId,
    block: BlockId,
    pub region: Range<u32>,
    room: OwnedSemaphorePermit,
}

impl Cache {
    pub fn new(host: Host, bytes_max: u64) -> Self {
        let room = Arc::new(Semaphore::new((bytes_max / u64::from(REGION_BYTES)) as usize));
        Self { host, room, files: Arc::default() }
    }

    pub fn read(&self, inode: InodeId, block: BlockId, range: &Range<u32>) -> CacheLookup {
        if range.len() > READ_BYTES_MAX {
            return CacheLookup::Miss;
        }
        let (mut files, start) = (self.files.lock(), range.start - range.start % REGION_BYTES);
        let Some(file) = self.track(&mut files, inode, (block, start)) else { return CacheLookup::Miss };
        let (is_hot, region) = (file.is_hot(), file.regions.get_mut(&(block, start)).expect("it is tracked"));
        region.was_read = true;
        if let Some(bytes) = region.content.as_ref().and_then(|content| content.get(range)) {
            // A slice would keep the whole region for as long as the reader keeps its bytes.
            return CacheLookup::Hit(Bytes::copy_from_slice(bytes));
        }
        (file.misses, region.misses) = (file.misses + 1, region.misses + 1);
        let is_due = is_hot && region.misses >= MISSES_BEFORE_FILL.max(2 * region.misses_at_last_fill);
        let Some(Ok(room)) = is_due.then(|| self.room.clone().try_acquire_owned()) else { return CacheLookup::Miss };
        region.misses_at_last_fill = region.misses;
        CacheLookup::Fill(Fill { file: inode, block, region: start..start.saturating_add(REGION_BYTES), room })
    }

    /// `bytes` reach from the first of the `valid` ranges to the last.
    pub fn fill(&self, Fill { file, block, region, room }: Fill, bytes: Bytes, valid: Vec<Range<u32>>) {
        let mut files = self.files.lock();
        if let Some(region) = files.get_mut(&file).and_then(|file| file.regions.get_mut(&(block, region.start))) {
            region.content = Some(RegionContent { bytes, valid: valid.into_iter().collect(), _room: room });
        }
    }

    /// The file, with this region, unless too many are being counted already.
    fn track<'a>(
        &self,
        files: &'a mut CachedFiles,
        inode: InodeId,
        region: (BlockId, u32),
    ) -> Option<&'a mut CachedFile> {
        if files.is_empty() {
            self.host.detach(sweep(self.host.clone(), Arc::downgrade(&self.files)));
        }
        if files.len() < FILES_MAX {
            files.entry(inode).or_default();
        }
        let file = files.get_mut(&inode)?;
        if file.regions.len() < FILE_REGIONS_MAX {
            file.regions.entry(region).or_default();
        }
        file.regions.contains_key(&region).then_some(file)
    }
}

impl CachedFile {
    fn is_hot(&self) -> bool {
        self.misses >= HOT_MISSES_PER_REGION * self.regions.len() as u64
    }
}

impl RegionContent {
    fn get(&self, range: &Range<u32>) -> Option<&[u8]> {
        self.valid.get(&range.start).filter(|valid| range.end <= valid.end)?;
        Some(&self.bytes[(range.start - self.valid.first()?.start) as usize..][..range.len()])
    }
}

async fn sweep(host: Host, files: Weak<Mutex<CachedFiles>>) {
    loop {
        host.sleep(IDLE_TIME).await;
        let Some(files) = files.upgrade() else { return };
        let mut files = files.lock();
        files.retain(|_, file| {
            file.regions.retain(|_, region| std::mem::take(&mut region.was_read));
            file.misses = file.regions.values().map(|region| region.misses).sum();
            !file.regions.is_empty()
        });
        if files.is_empty() {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use pactfs_types::TxnId;

    use super::*;

    fn read(cache: &Cache, index: u32, offset: u32) -> CacheLookup {
        cache.read(InodeId::ROOT, BlockId { txn: TxnId::default(), index }, &(offset..offset + 10))
    }

    fn miss_until_filled(cache: &Cache, index: u32) -> Option<usize> {
        (1..100).find(|_| {
            let CacheLookup::Fill(fill) = read(cache, index, 0) else { return false };
            cache.fill(fill, (100..250).collect(), vec![100..150, 200..250]);
            true
        })
    }

    #[tokio::test]
    async fn only_the_bytes_that_were_fetched_are_served() {
        let cache = Cache::new(Host::current(), REGION_BYTES.into());
        assert_eq!(miss_until_filled(&cache, 0), Some(4));
        let first_byte =
            |offset| if let CacheLookup::Hit(bytes) = read(&cache, 0, offset) { Some(bytes[0]) } else { None };
        assert_eq!([95, 100, 145, 160, 240, 241].map(first_byte), [None, Some(100), None, None, Some(240), None]);
        assert_eq!(miss_until_filled(&cache, 1), None, "it is full");
    }

    #[tokio::test]
    async fn a_file_whose_reads_seldom_return_is_left_alone() {
        let cache = Cache::new(Host::current(), 100 << 20);
        for index in (0..100).chain([7; 5]) {
            assert!(matches!(read(&cache, index, 0), CacheLookup::Miss));
        }
    }
}
