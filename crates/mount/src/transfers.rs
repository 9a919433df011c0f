//! Open files by the kernel's handles for them, and its reads and writes of those. Nothing here may block a thread.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, FileHandle, OpenFlags, WriteFlags};
use nix::libc::O_APPEND;
use pactfs_types::op::WriteAt;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::fault::{Fault, Result};
use crate::file::OpenFile;
use crate::locks::Locks;
use crate::page_cache::PageCache;
use crate::tree::Tree;

pub struct Transfers {
    tree: Arc<Tree>,
    page_cache: Arc<PageCache>,
    pub locks: Locks,
    files: Mutex<FxHashMap<FileHandle, Arc<OpenFile>>>,
}

impl Transfers {
    pub fn new(tree: Arc<Tree>, page_cache: Arc<PageCache>) -> Self {
        Self { tree, page_cache, locks: Locks::default(), files: Mutex::default() }
    }

    pub fn add(&self, file: OpenFile) -> FileHandle {
        let handle = FileHandle(self.tree.tick());
        self.files.lock().insert(handle, Arc::new(file));
        handle
    }

    pub fn file(&self, handle: FileHandle) -> Result<Arc<OpenFile>> {
        self.files.lock().get(&handle).cloned().ok_or(Fault(Errno::EBADF))
    }

    /// The kernel does not wait for us to release a handle. So call this in the order of its requests.
    pub fn note_closed(&self, handle: FileHandle) {
        if let Some(file) = self.file(handle).ok().filter(|_| !self.tree.is_transaction()) {
            file.node.pages.remove_handle(file.access);
            self.locks.release(file.node.inode, |lock| lock.handle == handle);
        }
    }

    pub fn remove(&self, handle: FileHandle) -> Result<Arc<OpenFile>> {
        self.files.lock().remove(&handle).ok_or(Fault(Errno::EBADF))
    }

    pub async fn read(&self, handle: FileHandle, range: Range<u64>, fills_cache: bool) -> Result<Vec<Bytes>> {
        let file = self.file(handle)?;
        if fills_cache {
            file.node.pages.note_filling(range.end);
        }
        self.tree.read(&file, range).await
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
