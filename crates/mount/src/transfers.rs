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
use crate::page_cache::PageCache;
use crate::tree::Tree;

pub struct Transfers {
    tree: Arc<Tree>,
    page_cache: Arc<PageCache>,
    files: Mutex<FxHashMap<FileHandle, Arc<OpenFile>>>,
}

impl Transfers {
    pub fn new(tree: Arc<Tree>, page_cache: Arc<PageCache>) -> Self {
        Self { tree, page_cache, files: Mutex::default() }
    }

    pub fn add(&self, file: OpenFile) -> FileHandle {
        let handle = FileHandle(self.tree.tick());
        self.files.lock().insert(handle, Arc::new(file));
        handle
    }

    pub fn file(&self, handle: FileHandle) -> Result<Arc<OpenFile>> {
        self.files.lock().get(&handle).cloned().ok_or(Fault(Errno::EBADF))
    }

    pub fn remove(&self, handle: FileHandle) -> Result<Arc<OpenFile>> {
        self.files.lock().remove(&handle).ok_or(Fault(Errno::EBADF))
    }

    pub async fn read(&self, handle: FileHandle, range: Range<u64>, fills_cache: bool) -> Result<Bytes> {
        let file = self.file(handle)?;
        if fills_cache {
            file.node.pages.begin_filling()?;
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
        let (node, at) = (&file.node, if appends { WriteAt::End } else { WriteAt::Offset(offset) });
        let mut _door = None;
        let mut state = self.tree.lock(node).await?;
        while !is_from_cache && !self.page_cache.admits(node, offset, &data) {
            drop((state, _door));
            _door = Some(self.page_cache.without_readers(node).await?);
            state = self.tree.lock(node).await?;
        }
        self.tree.write(&file, &mut state, at, data).await?;
        drop(state);
        if !is_from_cache {
            self.page_cache.before_written(node, end).await;
        }
        Ok(())
    }
}
