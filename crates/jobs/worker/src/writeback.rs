//! Noticing that a scratch disk has lost a write.
//!
//! The kernel writes a file back long after `write` has returned. If that fails and the pages are dropped, the file may read as
//! zeros with no error, for the command and for us. The command may have removed the file by then, so only the whole filesystem can be
//! asked: `syncfs` reports each such failure since its descriptor was opened.
//!
//! Tasks and scripts have two such disks: that of their own folder, and that of their `TMPDIR`.

use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use pactfs_host::Host;
use parking_lot::Mutex;

/// A command may have failed because its disk hangs, and must then be tried elsewhere.
const WAIT_AFTER_FAILURE_MAX: Duration = Duration::from_secs(30);

pub(crate) struct WritebackCheck {
    path: PathBuf,
    folder: File,
    modified: SystemTime,
    other_disks: Mutex<Vec<OwnedFd>>,
    has_writes: AtomicBool,
}

impl WritebackCheck {
    /// Call it before any command runs in that folder. It blocks.
    pub fn begin(path: &Path) -> io::Result<Arc<Self>> {
        let folder = File::open(path)?;
        Ok(Arc::new(Self {
            path: path.to_owned(),
            modified: folder.metadata()?.modified()?,
            folder,
            other_disks: Mutex::default(),
            has_writes: AtomicBool::new(false),
        }))
    }

    /// Each must have been opened before the command started.
    pub fn add_disks(&self, folders: Vec<OwnedFd>) {
        self.other_disks.lock().extend(folders);
    }

    /// Call it if a command may have written to any disk. A file with no name leaves no trace in the folder.
    pub fn note_writes(&self) {
        self.has_writes.store(true, Ordering::Relaxed);
    }

    /// Call it once all that is to be committed has been read from the disks.
    pub async fn after_success(self: Arc<Self>, host: &Host) -> io::Result<()> {
        host.blocking(move || if self.may_have_writes()? { self.sync() } else { Ok(()) }).await
    }

    /// Nothing commits then, so it does not wait for ever.
    pub async fn after_failure(self: Arc<Self>, host: &Host) -> io::Result<()> {
        host.timeout(WAIT_AFTER_FAILURE_MAX, self.after_success(host)).await.unwrap_or(Ok(()))
    }

    fn may_have_writes(&self) -> io::Result<bool> {
        Ok(self.has_writes.load(Ordering::Relaxed)
            || self.folder.metadata()?.modified()? != self.modified
            || fs::read_dir(&self.path).is_ok_and(|mut entries| entries.next().is_some()))
    }

    fn sync(&self) -> io::Result<()> {
        let lost = |disk, error| io::Error::other(format!("{disk} has lost a write: {error}"));
        rustix::fs::syncfs(&self.folder).map_err(|error| lost("its disk", error))?;
        let other_disks = std::mem::take(&mut *self.other_disks.lock());
        other_disks.iter().try_for_each(rustix::fs::syncfs).map_err(|error| lost("the disk of its TMPDIR", error))
    }
}
