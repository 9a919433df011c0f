//! Local copies of the logs that an atomic script writes within its transaction, so that they can be kept if that aborts.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::OnceLock;

use nix::libc::{O_ACCMODE, O_APPEND, O_RDONLY, O_WRONLY};
use pactfs_types::{FsPath, InodeId};
use parking_lot::Mutex;

use crate::nodes::Node;

/// Stdout and stderr.
const LOGS_MAX: usize = 2;

#[derive(Default)]
pub struct LogCopies {
    /// The folder for them, and the most bytes that each may have. Without it none is made.
    pub room: OnceLock<(PathBuf, u64)>,
    copies: Mutex<Vec<LogCopy>>,
}

/// All that was written to one log, in order.
pub struct LogCopy {
    pub inode: InodeId,
    /// By which it was opened.
    pub path: FsPath,
    pub file: File,
    /// It is 0 once a write has been left out.
    pub bytes_left: u64,
    /// Whether the log has been opened again for reading.
    pub is_read: bool,
    /// Or for writing from its start, as by `> /dev/stderr`.
    pub is_overwritten: bool,
}

impl LogCopies {
    pub fn begin(&self, log: &Node) {
        let (Some(&(ref folder, bytes_left)), mut copies) = (self.room.get(), self.copies.lock()) else { return };
        if copies.len() < LOGS_MAX
            && let (Ok(path), Ok(file)) = (log.path(), tempfile::tempfile_in(folder))
        {
            copies.push(LogCopy { inode: log.inode, path, file, bytes_left, is_read: false, is_overwritten: false });
        }
    }

    pub fn note_opened(&self, inode: InodeId, flags: i32) {
        if self.room.get().is_some()
            && let Some(copy) = self.copies.lock().iter_mut().find(|copy| copy.inode == inode)
        {
            copy.is_read |= flags & O_ACCMODE != O_WRONLY;
            copy.is_overwritten |= flags & O_ACCMODE != O_RDONLY && flags & O_APPEND == 0;
        }
    }

    /// A copy ends at the first write that finds no room, so it has no gap.
    pub fn add(&self, inode: InodeId, data: &[u8]) {
        if self.room.get().is_some()
            && let Some(copy) = self.copies.lock().iter_mut().find(|copy| copy.inode == inode)
        {
            let left = copy.bytes_left.checked_sub(data.len() as u64);
            copy.bytes_left = left.filter(|_| copy.file.write_all(data).is_ok()).unwrap_or(0);
        }
    }

    pub fn take(&self) -> Vec<LogCopy> {
        std::mem::take(&mut self.copies.lock())
    }
}
