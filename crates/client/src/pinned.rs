//! Random reads of one file at a named snapshot, with cached locations.
//!
//! The file cannot change, so one answer from the coordinator serves every read of a whole region until its tickets grow
//! old. That takes no session and no transaction. If anything goes wrong, the read is made in the ordinary way.

use std::ops::Range;

use bytes::Bytes;
use pactfs_host::Instant;
use pactfs_types::op::{Answer, Extent, Located};
use pactfs_types::{FsPath, Result};
use tokio::sync::Mutex;

use crate::backend::Backend;
use crate::cluster::unexpected;
use crate::{FileRange, Reader, read, tickets};

const REGION_BYTES: u64 = 32 << 20;
const REGIONS_MAX: usize = 8;

/// Made by [`Files::pinned_file`](crate::Files::pinned_file).
pub struct PinnedFile {
    backend: Backend,
    path: FsPath,
    /// Held while one is located, since those who read ahead all want the same.
    regions: Mutex<Vec<Region>>,
}

struct Region {
    start: u64,
    asked_at: Instant,
    located: Located,
}

impl PinnedFile {
    pub(crate) fn new(backend: Backend, path: FsPath) -> Self {
        Self { backend, path, regions: Mutex::default() }
    }

    /// Streams a range, reading ahead in bounded memory. Unlike [`Files::reader`](crate::Files::reader), it fails if the
    /// snapshot is deleted meanwhile.
    pub fn reader(self, offset: u64, length: u64) -> Reader {
        let rest = FileRange { path: self.path.clone(), offset, length };
        Reader::new(self.backend.clone(), rest).through(self)
    }

    /// The bytes of `range` in parts, cut short at the end of the file.
    pub async fn read(&self, range: Range<u64>) -> Result<Vec<Bytes>> {
        let asked = FileRange { path: self.path.clone(), offset: range.start, length: range.end - range.start };
        if let Backend::Cluster(outside) = &self.backend
            && outside.at.is_some()
            && let Some(located) = self.locate(range).await?
        {
            if let Some(portion) = read::as_located(&outside.account.cluster, &asked, located).await? {
                return Ok(portion.parts);
            }
            self.regions.lock().await.clear();
        }
        read::whole(&self.backend, &[asked]).await?.pop().ok_or_else(unexpected)?
    }

    /// `None` if no one region's answer holds all of it.
    async fn locate(&self, range: Range<u64>) -> Result<Option<Located>> {
        let (start, mut regions) = (range.start - range.start % REGION_BYTES, self.regions.lock().await);
        let now = self.backend.host().now();
        regions.retain(|region| now - region.asked_at < tickets::AGE_MAX);
        if let Some(region) = regions.iter().find(|region| region.start == start) {
            return Ok(cut(&region.located, range));
        }
        let step = read::locate(FileRange { path: self.path.clone(), offset: start, length: REGION_BYTES });
        let answers = self.backend.run(vec![step]).await?.pop().ok_or_else(unexpected)?;
        let Some(Answer::Located(located)) = answers?.pop() else { return Err(unexpected()) };
        let found = cut(&located, range);
        regions.truncate(REGIONS_MAX - 1);
        regions.insert(0, Region { start, asked_at: now, located });
        Ok(found)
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
    Some(Located { end: located.end.min(range.end), end_of_file, extents, blocks })
}
