//! Noticing that a scratch disk has lost a write.
//!
//! The kernel writes a file back long after `write` has returned. If that fails and the pages are dropped, the file may read as
//! zeros with no error, for the command and for us. The command may have removed the file by then, so only the whole filesystem can be
//! asked. A [probe](crate::loss_probe) does that at once. A disk that has none is asked by `syncfs`, which flushes it first.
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
use rustix::fs::{Mode, OFlags};

use crate::loss_probe::LossProbe;

/// A command may have failed because its disk hangs, and must then be tried elsewhere.
const WAIT_AFTER_FAILURE_MAX: Duration = Duration::from_secs(30);

/// The losses of one disk since some moment before a command started.
pub(crate) struct ScratchDisk {
    /// Whether it holds the command's own folder. Otherwise it holds its `TMPDIR`.
    is_own: bool,
    folder: OwnedFd,
    probe: Option<Arc<LossProbe>>,
    /// `syncfs` reports each loss only once. This is locked during that call, so that no other caller misses the answer.
    flushed: Mutex<rustix::io::Result<()>>,
}

impl ScratchDisk {
    /// `folder` is any on that disk, and `probe` must have seen no loss.
    pub fn new(is_own: bool, folder: OwnedFd, probe: Option<Arc<LossProbe>>) -> Arc<Self> {
        Arc::new(Self { is_own, folder, probe, flushed: Mutex::new(Ok(())) })
    }

    fn is_known_sound(&self) -> bool {
        self.probe.as_ref().is_some_and(|probe| probe.check().is_ok())
    }

    /// It blocks.
    fn check(&self) -> io::Result<()> {
        // A probe does not notice that its filesystem has been shut down, or has turned read-only after an error.
        let takes_files = || {
            rustix::fs::openat(&self.folder, ".", OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC, Mode::RUSR)
                .is_ok()
        };
        let checked = match &self.probe {
            Some(probe) => probe.check().and_then(|()| if takes_files() { Ok(()) } else { self.flush() }),
            None => self.flush(),
        };
        let disk = if self.is_own { "its disk" } else { "the disk of its TMPDIR" };
        checked.map_err(|error| io::Error::other(format!("{disk} has lost a write: {error}")))
    }

    fn flush(&self) -> io::Result<()> {
        tracing::debug!("flushing a scratch disk");
        let mut flushed = self.flushed.lock();
        *flushed = flushed.and_then(|()| rustix::fs::syncfs(&self.folder));
        Ok((*flushed)?)
    }
}

pub(crate) struct WritebackCheck {
    path: PathBuf,
    modified: SystemTime,
    disks: Mutex<Vec<Arc<ScratchDisk>>>,
    has_writes: AtomicBool,
}

impl WritebackCheck {
    /// Call it before anything is written to that folder, with a `probe` of its disk. It blocks.
    pub fn begin(path: &Path, probe: Option<Arc<LossProbe>>) -> io::Result<Arc<Self>> {
        let folder = File::open(path)?;
        Ok(Arc::new(Self {
            path: path.to_owned(),
            modified: folder.metadata()?.modified()?,
            disks: Mutex::new(vec![ScratchDisk::new(true, folder.into(), probe)]),
            has_writes: AtomicBool::new(false),
        }))
    }

    /// For those that a supervisor has opened, before it started the command.
    pub fn add_disks(&self, added: Vec<Arc<ScratchDisk>>) {
        let mut disks = self.disks.lock();
        disks.retain(|disk| !(disk.is_own && added.iter().any(|other| other.is_own)));
        disks.extend(added);
    }

    /// Call it if a command may have written to any disk. A file with no name leaves no trace in the folder.
    pub fn note_writes(&self) {
        self.has_writes.store(true, Ordering::Relaxed);
    }

    /// Call it while the command runs, before something that it has written commits.
    pub async fn before_commit(self: Arc<Self>, host: &Host) -> io::Result<()> {
        if self.is_known_sound() { Ok(()) } else { host.blocking(move || self.check()).await }
    }

    /// Call it once all that is to be committed has been read from the disks.
    pub async fn after_success(self: Arc<Self>, host: &Host) -> io::Result<()> {
        if !self.has_writes.load(Ordering::Relaxed) && self.is_known_sound() {
            return Ok(());
        }
        host.blocking(move || if self.may_have_writes() { self.check() } else { Ok(()) }).await
    }

    /// Nothing commits then, so it does not wait for ever.
    pub async fn after_failure(self: Arc<Self>, host: &Host) -> io::Result<()> {
        let checking = host.blocking(move || if self.may_have_writes() { self.check() } else { Ok(()) });
        host.timeout(WAIT_AFTER_FAILURE_MAX, checking).await.unwrap_or(Ok(()))
    }

    fn is_known_sound(&self) -> bool {
        self.disks.lock().iter().all(|disk| disk.is_known_sound())
    }

    fn may_have_writes(&self) -> bool {
        self.has_writes.load(Ordering::Relaxed)
            || fs::metadata(&self.path).and_then(|folder| folder.modified()).ok() != Some(self.modified)
            || fs::read_dir(&self.path).is_ok_and(|mut entries| entries.next().is_some())
    }

    fn check(&self) -> io::Result<()> {
        let disks = self.disks.lock().clone();
        disks.iter().try_for_each(|disk| disk.check())
    }
}
