//! The table of open file handles, and the handlers of FUSE's reads and writes. They may run on the thread that
//! receives requests, so nothing here may block.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, FallocateFlags, FileHandle, OpenFlags, WriteFlags};
use nix::libc::O_APPEND;
use pactfs_types::op::WriteAt;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::file::OpenFile;
use super::tree::MountedTree;
use crate::common::error::{FuseError, Result};
use crate::everyday::page_cache::PageCache;

pub struct Transfers {
    tree: Arc<MountedTree>,
    page_cache: Arc<PageCache>,
    files: Mutex<FxHashMap<FileHandle, Arc<OpenFile>>>,
}

impl Transfers {
    pub fn new(tree: Arc<MountedTree>, page_cache: Arc<PageCache>) -> Self {
        Self { tree, page_cache, files: Mutex::default() }
    }

    pub fn add(&self, file: OpenFile) -> FileHandle {
        let handle = FileHandle(self.tree.tick());
        self.files.lock().insert(handle, Arc::new(file));
        handle
    }

    pub fn file(&self, handle: FileHandle) -> Result<Arc<OpenFile>> {
        self.files.lock().get(&handle).cloned().ok_or(FuseError(Errno::EBADF))
    }

    /// The kernel does not wait for us to release a handle. So call this in the order of its requests.
    pub fn note_closed(&self, handle: FileHandle) {
        if let Some(file) = self.file(handle).ok().filter(|_| !self.tree.is_transaction()) {
            file.node.pages.remove_handle(file.access);
            self.tree.locks.release(file.node.inode, |lock| lock.handle == handle);
        }
    }

    pub fn remove(&self, handle: FileHandle) -> Result<Arc<OpenFile>> {
        self.files.lock().remove(&handle).ok_or(FuseError(Errno::EBADF))
    }

    pub async fn read(&self, handle: FileHandle, range: Range<u64>, fills_cache: bool) -> Result<Vec<Bytes>> {
        let file = self.file(handle)?;
        if !fills_cache {
            return self.tree.read(&file, range).await;
        }
        file.node.pages.note_filling(range.end);
        let parts = self.tree.read(&file, range.clone()).await?;
        if (parts.iter().map(Bytes::len).sum::<usize>() as u64) < range.end - range.start {
            file.node.pages.note_padding();
        }
        Ok(parts)
    }

    pub async fn allocate(&self, handle: FileHandle, range: Range<u64>, how: FallocateFlags) -> Result<()> {
        let zeroing = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE;
        let hole = how.intersects(zeroing).then_some(range.clone());
        let size_min = (!how.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE)).then_some(range.end);
        let file = self.file(handle)?;
        let others = if hole.is_some() { self.tree.nodes.lock().siblings(&file.node) } else { Vec::new() };
        let others = Vec::from_iter(others.iter().map(|node| &node.pages));
        self.page_cache.drop_pages(&others, range.clone()).await;
        self.tree.allocate(&file, hole, size_min).await?;
        self.page_cache.drop_pages(&others, range).await;
        Ok(())
    }

    pub async fn write(
        &self,
        handle: FileHandle,
        offset: u64,
        data: Bytes,
        how: WriteFlags,
        flags: OpenFlags,
    ) -> Result<()> {
        let (file, end) = (self.file(handle)?, offset + data.len() as u64);
        let is_from_cache = how.contains(WriteFlags::FUSE_WRITE_CACHE);
        // The kernel's offset for an append is where it last saw the end, which another mount may have moved.
        let appends = flags.0 & O_APPEND != 0 && !is_from_cache;
        let at = if appends { WriteAt::End } else { WriteAt::Offset(offset) };
        let others = if is_from_cache { Vec::new() } else { self.tree.nodes.lock().siblings(&file.node) };
        let others = Vec::from_iter(others.iter().map(|node| &node.pages));
        // The kernel does this for the writer's own node: changed pages are written back first, and none is left stale.
        self.page_cache.drop_pages(&others, offset..end).await;
        let mut state = self.tree.lock(&file.node).await?;
        if !is_from_cache && !self.tree.is_transaction() {
            file.node.pages.admit_write(end)?;
        }
        self.tree.write(&file, &mut state, at, data).await?;
        drop(state);
        self.page_cache.drop_pages(&others, offset..end).await;
        Ok(())
    }
}
