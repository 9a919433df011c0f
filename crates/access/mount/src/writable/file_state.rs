//! What a mount holds of one file: its newest known stat, the version from which it is read, and its uncommitted
//! writes.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use pactfs_client::Files;
use pactfs_types::op::{Op, Stat};
use pactfs_types::{FsPath, InodeId};

use super::overlay::WriteOverlay;
use super::pending_writes::PendingWrites;
use crate::common::error::FuseError;
use crate::common::read_ahead::{ANSWER_BYTES, ReadSource};
use crate::everyday::page_cache::Pages;

/// What we hold of one file, which all its nodes share. Its lock comes before the tree's lock on names.
pub struct FileState {
    /// It is replaced only by one that was asked for after `learned_at`, and so never goes back in time. It is that of
    /// `version`, if there is one.
    pub stat: Stat,
    /// The tick by which `stat` had been answered.
    pub learned_at: u64,
    pub refreshed_at: Instant,
    pub handles: usize,
    /// Whether it has been open ever since this mount made it.
    pub is_new: bool,
    /// `None` unless the file is open, and after its own writes have outdated it.
    pub version: Option<Arc<FileVersion>>,
    /// Whether the file has no name left, and exists only in `version`.
    pub is_private: bool,
    pub pending: Option<PendingWrites>,
    pub pending_since: u64,
    /// When writes were last lost, and why.
    pub loss: Option<(u64, FuseError)>,
}

impl FileState {
    pub fn new(stat: Stat) -> Self {
        Self {
            stat,
            learned_at: u64::MAX,
            refreshed_at: Instant::now(),
            handles: 0,
            is_new: false,
            version: None,
            is_private: false,
            pending: None,
            pending_since: 0,
            loss: None,
        }
    }

    /// The stat as programs on this mount should see it.
    pub fn shown(&self) -> Stat {
        let stat = self.pending.iter().fold(self.stat.clone(), |stat, pending| pending.over(stat));
        Stat { links: if self.is_private { 0 } else { stat.links }, ..stat }
    }

    pub fn adopt(&mut self, pages: &Pages, version: FileVersion, stat: Stat) {
        self.learned_at = version.serial;
        (self.version, self.stat, self.refreshed_at) = (Some(Arc::new(version)), stat, Instant::now());
        pages.note_size(self.shown().size);
    }

    pub fn overlay(&self) -> Option<&WriteOverlay> {
        self.pending.as_ref()?.readable()
    }

    pub fn private_version(&self) -> Option<&Arc<FileVersion>> {
        self.version.as_ref().filter(|_| self.is_private)
    }
}

/// Where one state of a file's bytes can be read.
#[derive(Clone)]
pub struct FileVersion {
    pub serial: u64,
    pub size: u64,
    pub files: Files,
    pub path: FsPath,
    /// Set if others can change what `path` leads to in `files`.
    pub expected: Option<InodeId>,
}

impl ReadSource for FileVersion {
    fn size(&self) -> u64 {
        self.size
    }

    async fn read(&self, range: Range<u64>) -> pactfs_types::Result<Bytes> {
        let data = self.files.read_range(&self.path, range.start, range.end - range.start).await?;
        if let Some(inode) = self.expected {
            self.files.run(vec![Op::Expect { path: self.path.clone(), inode }]).await?;
        }
        Ok(data)
    }

    /// In a transaction each piece costs the coordinator two requests.
    fn piece_bytes_max(&self) -> u64 {
        if self.expected.is_some() { 4 * ANSWER_BYTES } else { ANSWER_BYTES }
    }
}
