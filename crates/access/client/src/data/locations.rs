//! A location cache, for bytes that cannot change: one answer from the coordinator serves every read of a whole region
//! until its tickets grow old. A read then takes one round trip, to a datanode.

use std::ops::Range;

use pactfs_host::Instant;
use pactfs_types::op::{Answer, Extent, Located, ReadVersion, StepResult};
use pactfs_types::{FsPath, Result};
use tokio::sync::Mutex;

use super::range::FileRange;
use super::tickets::TICKET_AGE_MAX;

pub const REGION_BYTES: u64 = 32 << 20;
/// No region is evicted before its time. So however many a reader visits, few are located for nothing.
const REGIONS_MAX: usize = 64;

pub struct Locations {
    misses_before_locating: u32,
    /// The lock is held while a region is located, since concurrent reads ahead usually want the same one.
    regions: Mutex<Vec<LocatedRegion>>,
}

struct LocatedRegion {
    path: FsPath,
    start: u64,
    /// When it was first missed, or later asked for.
    since: Instant,
    misses: u32,
    located: Option<Located>,
}

impl Locations {
    pub fn new(misses_before_locating: u32) -> Self {
        Self { misses_before_locating, regions: Mutex::default() }
    }

    /// Takes in the locations of a file's first region, which were asked for at that time.
    pub fn begin_with(&mut self, path: FsPath, since: Instant, located: Located) {
        *self.regions.get_mut() = vec![LocatedRegion { path, start: 0, since, misses: 0, located: Some(located) }];
    }

    /// `None` if no one region's answer holds all of `range`. `ask` runs a `Locate`.
    pub async fn locate<F: Future<Output = Result<Vec<StepResult>>>>(
        &self,
        range: &FileRange,
        now: Instant,
        ask: impl FnOnce(FileRange) -> F,
    ) -> Result<Option<Located>> {
        let (start, mut regions) = (range.offset - range.offset % REGION_BYTES, self.regions.lock().await);
        regions.retain(|region| now < region.since + TICKET_AGE_MAX);
        let place = regions.iter().position(|region| region.start == start && region.path == range.path);
        if place.is_none() && regions.len() < REGIONS_MAX {
            regions.push(LocatedRegion { path: range.path.clone(), start, since: now, misses: 0, located: None });
        } else if place.is_none() {
            return Ok(None);
        }
        let place = place.unwrap_or(regions.len() - 1);
        let region = &mut regions[place];
        if region.located.is_none() && region.misses >= self.misses_before_locating {
            let mut results = ask(FileRange { path: range.path.clone(), offset: start, length: REGION_BYTES }).await?;
            if let Some(Answer::Located(located)) = results.pop().and_then(|answers| answers.ok()?.pop()) {
                (region.since, region.located) = (now, Some(located));
            }
        }
        region.misses += u32::from(region.located.is_none());
        Ok(region.located.as_ref().and_then(|located| cut(located, range.offset..range.offset + range.length)))
    }

    /// Call this when a copy was not where it was said to be.
    pub async fn forget(&self) {
        self.regions.lock().await.clear();
    }
}

/// What locating `range` alone would have given, but with wider tickets.
fn cut(located: &Located, range: Range<u64>) -> Option<Located> {
    let end_of_file = located.end < range.end;
    if end_of_file && !located.end_of_file {
        return None;
    }
    let (mut extents, mut blocks, mut kept) = (Vec::new(), Vec::new(), Vec::new());
    for extent in &located.extents {
        let file_offset = extent.file_offset.max(range.start);
        let end = range.end.min(extent.file_offset + u64::from(extent.bytes));
        if file_offset >= end {
            continue;
        }
        let block = kept.iter().position(|&block| block == extent.block).unwrap_or(kept.len());
        if block == kept.len() {
            kept.push(extent.block);
            blocks.push(located.blocks.get(extent.block as usize)?.clone());
        }
        let block_offset = extent.block_offset + (file_offset - extent.file_offset) as u32;
        extents.push(Extent { file_offset, bytes: (end - file_offset) as u32, block: block as u32, block_offset });
    }
    // Only ranges that the reader has not edited are served from here.
    let version = ReadVersion::unedited(located.version.inode);
    Some(Located {
        end: located.end.min(range.end),
        end_of_file,
        extents,
        blocks,
        version,
        is_writable: false,
        holders: Vec::new(),
    })
}
