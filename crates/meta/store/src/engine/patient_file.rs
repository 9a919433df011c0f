//! Storage that waits out a full disk.
//!
//! After one failed write redb fails every call, reads included, until it is reopened. A replica whose disk has
//! filled must go on answering, so we never let redb see that failure. The refused write and every step after it, syncs
//! included, wait in memory in their order, where reads find them. To a crash this looks like a process that paused at
//! that write. The engine learns the truth from [`PatientFile::settle`], and starts no commit until that succeeds, so
//! the backlog never exceeds one commit.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use redb::{BackendError, StorageBackend};
use rustc_hash::FxHashMap;

use super::checked_file::CheckedFile;
use crate::damage::DiskFailure;

#[derive(Clone, Debug)]
pub(super) struct PatientFile(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    file: CheckedFile,
    /// Held across writes and syncs, so readers must not need it.
    backlog: Mutex<VecDeque<Step>>,
    outcome: RwLock<PendingFile>,
}

#[derive(Debug)]
enum Step {
    RowWrite(u64, Arc<[u8]>),
    SetLen(u64),
    Sync,
}

/// How the file will look once the backlog is through.
#[derive(Debug, Default)]
struct PendingFile {
    /// By offset. redb reads a page just as it wrote it, never a part of one.
    pages: FxHashMap<u64, Arc<[u8]>>,
    len: Option<u64>,
}

impl PatientFile {
    pub fn new(file: CheckedFile) -> Self {
        Self(Arc::new(Shared { file, backlog: Mutex::default(), outcome: RwLock::default() }))
    }

    /// Nothing reaches the disk before the first [`Self::settle`], so a file that we then refuse is left untouched.
    /// That begins with a sync: the last process may have died just before one.
    pub fn held(file: CheckedFile) -> Self {
        let file = Self::new(file);
        file.0.backlog.lock().push_back(Step::Sync);
        file
    }

    pub fn checked(&self) -> &CheckedFile {
        &self.0.file
    }

    /// Succeeds when the disk has taken all that redb believes it has.
    pub fn settle(&self) -> Result<(), BackendError> {
        let mut backlog = self.0.backlog.lock();
        while let Some(step) = backlog.front() {
            match step {
                Step::RowWrite(offset, data) => self.0.file.write(*offset, data)?,
                Step::SetLen(len) => self.0.file.set_len(*len)?,
                Step::Sync => self.sync(),
            }
            backlog.pop_front();
        }
        *self.0.outcome.write() = PendingFile::default();
        Ok(())
    }

    /// A failed sync cannot be repeated: the kernel may have dropped the pages, and would report success next time.
    fn sync(&self) {
        if let Err(error) = self.0.file.sync_data() {
            DiskFailure::raise(format!(
                "cannot sync the database: {error}; check this namenode's disk, then restart it"
            ));
        }
    }
}

impl StorageBackend for PatientFile {
    fn len(&self) -> Result<u64, BackendError> {
        let waiting = self.0.outcome.read().len;
        waiting.map_or_else(|| self.0.file.len(), Ok)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let waiting = self.0.outcome.read().pages.get(&offset).cloned();
        let Some(page) = waiting else { return self.0.file.read(offset, out) };
        out.copy_from_slice(&page[..out.len()]);
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        let mut backlog = self.0.backlog.lock();
        if !backlog.is_empty() || self.0.file.set_len(len).is_err() {
            backlog.push_back(Step::SetLen(len));
            self.0.outcome.write().len = Some(len);
        }
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut backlog = self.0.backlog.lock();
        if !backlog.is_empty() || self.0.file.write(offset, data).is_err() {
            let page = Arc::<[u8]>::from(data);
            backlog.push_back(Step::RowWrite(offset, page.clone()));
            self.0.outcome.write().pages.insert(offset, page);
        }
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let mut backlog = self.0.backlog.lock();
        if backlog.is_empty() {
            self.sync();
        } else {
            backlog.push_back(Step::Sync);
        }
        Ok(())
    }
}
