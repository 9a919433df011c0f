//! A read cache for files that are read in small pieces. The coordinator's invalidation log keeps it
//! coherent.
//!
//! Files are cut into regions. A region's cached bytes are known to be the file's at every position in some span. A
//! transaction first *revalidates* the file. That checks its rights, says which file the path names, and lists the
//! bytes that have been overwritten since the span's end. Those are dropped, and the span then reaches its snapshot.
//!
//! For example, a region was fetched at position 10, and a transaction at 14 hears that bytes 100..200 were overwritten
//! after 10. All other bytes now serve any transaction at 10 to 14, with no call at all. Each such read counts as a
//! [side read](super::side_reads): it is made only where one could be, and is validated in the same way.
//!
//! Fetching a region costs about as much as four small reads, so that is done at its fourth miss. A file whose reads
//! seldom return to a region, as when hundreds of workers share it, is neither cached nor revalidated.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use pactfs_host::Host;
use pactfs_types::op::Revalidation;
use pactfs_types::{FsPath, InodeId, Position};
use parking_lot::Mutex;
use rangemap::RangeSet;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::range::FileRange;

const REGION_BYTES: u64 = 1 << 20;
/// Longer reads waste little of the chunks that they fetch, and are mostly made by readers who read ahead for
/// themselves.
const READ_BYTES_MAX: u64 = 16 << 10;
const MISSES_BEFORE_FILL: u64 = 4;
/// A file is hot once the regions that have been read have missed this often on average.
const HOT_MISSES_PER_REGION: u64 = 3;
const FILES_MAX: usize = 256;
const FILE_REGIONS_MAX: usize = 4096;
/// A region is forgotten after one or two of these without a read. Nothing else is evicted: a full cache takes no more.
const IDLE_TIME: Duration = Duration::from_secs(4);

type CachedFiles = BTreeMap<FsPath, CachedFile>;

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
    /// By their offsets.
    regions: BTreeMap<u64, CachedRegion>,
    /// The sum over those regions.
    misses: u64,
}

#[derive(Default)]
struct CachedRegion {
    misses: u64,
    /// It is filled again only when its misses have doubled, since its bytes may be overwritten as fast as they are
    /// fetched.
    misses_at_last_fill: u64,
    was_read: bool,
    content: Option<RegionContent>,
}

/// The `valid` ranges of `bytes` are those of `inode` at every position from `first` to `last`.
struct RegionContent {
    inode: InodeId,
    first: Position,
    last: Position,
    bytes: Bytes,
    /// By offsets in the file.
    valid: RangeSet<u64>,
    _room: OwnedSemaphorePermit,
}

/// A file that a transaction has revalidated, as its snapshot has it.
#[derive(Clone, Copy)]
pub struct CachedVersion {
    pub inode: InodeId,
    pub size: u64,
    pub snapshot: Position,
}

pub enum CacheLookup {
    Hit(Bytes),
    Miss,
    /// A miss, after which the caller should fetch the region in the background.
    Fill(Fill),
}

/// Room for one region.
pub struct Fill {
    pub range: FileRange,
    version: CachedVersion,
    room: OwnedSemaphorePermit,
}

impl Cache {
    pub fn new(host: Host, bytes_max: u64) -> Self {
        Self { host, room: Arc::new(Semaphore::new((bytes_max / REGION_BYTES) as usize)), files: Arc::default() }
    }

    pub fn suits(range: &FileRange) -> bool {
        range.length <= READ_BYTES_MAX
    }

    /// If the file is worth revalidating, the position since which we must hear of its changes.
    pub fn stale_since(&self, path: &FsPath) -> Option<Position> {
        let files = self.files.lock();
        let contents = files.get(path).filter(|file| file.is_hot())?.regions.values().flat_map(|it| &it.content);
        contents.map(|content| content.last).min().or((self.room.available_permits() > 0).then_some(Position::NEWEST))
    }

    pub fn revalidate(&self, path: &FsPath, snapshot: Position, answer: &Revalidation) {
        let mut files = self.files.lock();
        let Some(CachedFile { regions, .. }) = files.get_mut(path) else { return };
        let is_behind = |content: &&mut RegionContent| content.last < snapshot;
        for region in regions.values_mut() {
            let cannot_follow =
                |content: &mut RegionContent| content.inode != answer.inode || content.last < answer.after;
            region.content.take_if(|content| is_behind(&content) && cannot_follow(content));
        }
        for range in answer.overwritten.iter().filter(|range| !range.is_empty()) {
            let met = regions.range_mut(region_of(range.start)..range.end).flat_map(|(_, it)| &mut it.content);
            met.filter(is_behind).for_each(|content| content.valid.remove(range.clone()));
        }
        regions.values_mut().flat_map(|it| &mut it.content).filter(is_behind).for_each(|it| it.last = snapshot);
    }

    /// Without a `version` this only counts the miss. `range` is not empty.
    pub fn read(&self, range: &FileRange, version: Option<CachedVersion>) -> CacheLookup {
        let (mut files, start) = (self.files.lock(), region_of(range.offset));
        let Some(file) = self.track(&mut files, &range.path, start) else { return CacheLookup::Miss };
        let (is_hot, region) = (file.is_hot(), file.regions.get_mut(&start).expect("it is tracked"));
        region.was_read = true;
        if let Some((content, version)) = region.content.as_ref().zip(version)
            && content.has(version, &(range.offset..range.offset + range.length))
        {
            // A slice would keep the whole region for as long as the reader keeps its bytes.
            let bytes = &content.bytes[(range.offset - start) as usize..][..range.length as usize];
            return CacheLookup::Hit(Bytes::copy_from_slice(bytes));
        }
        (file.misses, region.misses) = (file.misses + 1, region.misses + 1);
        let is_due = is_hot && region.misses >= MISSES_BEFORE_FILL.max(2 * region.misses_at_last_fill);
        let Some(version) = version.filter(|version| is_due && start < version.size) else { return CacheLookup::Miss };
        let Ok(room) = self.room.clone().try_acquire_owned() else { return CacheLookup::Miss };
        region.misses_at_last_fill = region.misses;
        let length = REGION_BYTES.min(version.size - start);
        CacheLookup::Fill(Fill { range: FileRange { path: range.path.clone(), offset: start, length }, version, room })
    }

    /// `bytes` stand for all of the fill's range, but only the `valid` ones were fetched.
    pub fn fill(&self, Fill { range, version, room }: Fill, bytes: Bytes, valid: RangeSet<u64>) {
        let CachedVersion { inode, snapshot, .. } = version;
        let mut files = self.files.lock();
        if let Some(region) = files.get_mut(&range.path).and_then(|file| file.regions.get_mut(&range.offset)) {
            region.content = Some(RegionContent { inode, first: snapshot, last: snapshot, bytes, valid, _room: room });
        }
    }

    /// The file, with a region at `start`, unless too many are being counted already.
    fn track<'a>(&self, files: &'a mut CachedFiles, path: &FsPath, start: u64) -> Option<&'a mut CachedFile> {
        if files.is_empty() {
            self.host.detach(sweep(self.host.clone(), Arc::downgrade(&self.files)));
        }
        if !files.contains_key(path) && files.len() < FILES_MAX {
            files.insert(path.clone(), CachedFile::default());
        }
        let file = files.get_mut(path)?;
        if file.regions.len() < FILE_REGIONS_MAX {
            file.regions.entry(start).or_default();
        }
        file.regions.contains_key(&start).then_some(file)
    }
}

impl CachedFile {
    fn is_hot(&self) -> bool {
        self.misses >= HOT_MISSES_PER_REGION * self.regions.len() as u64
    }
}

impl RegionContent {
    fn has(&self, version: CachedVersion, range: &Range<u64>) -> bool {
        let is_known = self.inode == version.inode && (self.first..=self.last).contains(&version.snapshot);
        is_known && self.valid.get(&range.start).is_some_and(|valid| range.end <= valid.end)
    }
}

fn region_of(offset: u64) -> u64 {
    offset - offset % REGION_BYTES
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
    use super::*;

    fn range(offset: u64) -> FileRange {
        FileRange { path: "/a".parse().unwrap(), offset, length: 10 }
    }

    fn at(snapshot: u64) -> Option<CachedVersion> {
        Some(CachedVersion { inode: InodeId::ROOT, size: 100 * REGION_BYTES, snapshot: Position(snapshot) })
    }

    fn miss_until_filled(cache: &Cache, offset: u64, version: Option<CachedVersion>) -> Option<usize> {
        (1..100).find(|_| {
            let CacheLookup::Fill(fill) = cache.read(&range(offset), version) else { return false };
            let valid = RangeSet::from_iter(std::iter::once(fill.range.offset..fill.range.offset + 1000));
            cache.fill(fill, vec![1; 1000].into(), valid);
            true
        })
    }

    #[tokio::test]
    async fn bytes_serve_only_the_span_of_snapshots_for_which_they_are_known() {
        let cache = Cache::new(Host::current(), REGION_BYTES);
        let hits = |offset| [9, 10, 14, 15].map(|it| matches!(cache.read(&range(offset), at(it)), CacheLookup::Hit(_)));
        let revalidate = |snapshot, after, inode| {
            let (after, overwritten) = (Position(after), vec![100..200, 300..400]);
            cache.revalidate(
                &range(0).path,
                Position(snapshot),
                &Revalidation { inode, size: 0, after, overwritten, is_writable: false },
            );
        };
        assert_eq!(miss_until_filled(&cache, 0, at(10)), Some(4));
        assert_eq!(hits(0), [false, true, false, false]);
        revalidate(14, 10, InodeId::ROOT);
        assert_eq!([hits(0), hits(95), hits(995)], [[false, true, true, false], [false; 4], [false; 4]]);
        assert_eq!(miss_until_filled(&cache, REGION_BYTES, at(14)), None, "it is full");

        let other = InodeId { index: 9, ..InodeId::ROOT };
        assert!(!matches!(
            cache.read(&range(0), at(14).map(|it| CachedVersion { inode: other, ..it })),
            CacheLookup::Hit(_)
        ));
        for (after, inode) in [(15, InodeId::ROOT), (10, other)] {
            revalidate(16, after, inode);
            assert!(miss_until_filled(&cache, 0, at(14)).is_some(), "the region was dropped, which made room");
        }
    }

    #[tokio::test]
    async fn a_file_whose_reads_seldom_return_is_left_alone() {
        let cache = Cache::new(Host::current(), 100 * REGION_BYTES);
        for region in (0..100).chain([7; 5]) {
            assert!(matches!(cache.read(&range(region * REGION_BYTES), at(1)), CacheLookup::Miss));
        }
        assert_eq!(cache.stale_since(&range(0).path), None);
    }
}
