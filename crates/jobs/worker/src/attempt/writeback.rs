//! Noticing that the scratch disk has lost a write.
//!
//! The kernel writes a file back long after `write` has returned. If that fails and the pages are dropped, the file may read as
//! zeros with no error, for the task and for us. The task may have removed the file by then, so only the whole filesystem can be
//! asked: `syncfs` reports each such failure since its descriptor was opened.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

pub(super) struct WritebackCheck {
    path: PathBuf,
    folder: File,
    modified: SystemTime,
    has_writes: AtomicBool,
}

impl WritebackCheck {
    /// Call it before any command runs in that working folder. It blocks.
    pub fn begin(path: &Path) -> io::Result<Self> {
        let folder = File::open(path)?;
        Ok(Self {
            path: path.to_owned(),
            modified: folder.metadata()?.modified()?,
            folder,
            has_writes: AtomicBool::new(false),
        })
    }

    /// Call it if a command has written to any disk. A file with no name leaves no trace in the folder.
    pub fn note_writes(&self) {
        self.has_writes.store(true, Ordering::Relaxed);
    }

    /// Call it once all that is to be committed has been read from the folder. It blocks.
    pub fn finish(self) -> io::Result<()> {
        let has_files = || fs::read_dir(&self.path).is_ok_and(|mut entries| entries.next().is_some());
        if !self.has_writes.load(Ordering::Relaxed)
            && self.folder.metadata()?.modified()? == self.modified
            && !has_files()
        {
            return Ok(());
        }
        rustix::fs::syncfs(&self.folder)
            .map_err(|error| io::Error::other(format!("its disk has lost a write: {error}")))
    }
}
