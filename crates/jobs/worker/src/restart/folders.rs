//! A work directory for each executor: `tasks`, `tasks1`, `tasks2` and so on, in the worker's data folder.
//!
//! An executor takes the first that is free, and keeps a lock on it for as long as it lives. It waits for successors at
//! `executor/socket` there, in a folder that no task account may enter.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::net::{UnixListener, UnixStream};

use crate::supervisor::strays;
use crate::trees;

/// A worker that is stopping waits no longer for its disk. The next to start removes the rest.
pub(crate) const CLEARING_TIME_MAX: Duration = Duration::from_secs(10);

const STEM: &str = "tasks";
const PRIVATE: &str = "executor";

/// The folder of this process.
pub(crate) struct OwnFolder {
    pub path: PathBuf,
    pub successors: UnixListener,
    lock: File,
}

impl OwnFolder {
    pub fn take(data: &Path) -> io::Result<Self> {
        let mut path = data.join(STEM);
        let mut number = 0;
        let lock = loop {
            fs::create_dir_all(&path)?;
            if let Some(lock) = try_lock(&path)? {
                break lock;
            }
            number += 1;
            path = data.join(format!("{STEM}{number}"));
        };
        DirBuilder::new().recursive(true).mode(0o700).create(path.join(PRIVATE))?;
        let (_open, socket) = socket_in(&path)?;
        _ = fs::remove_file(&socket);
        Ok(Self { successors: UnixListener::bind(socket)?, path, lock })
    }

    /// Whether a successor could still find it. It blocks.
    pub fn exists(&self) -> bool {
        match (fs::metadata(&self.path), self.lock.metadata()) {
            (Ok(found), Ok(ours)) => found.ino() == ours.ino(),
            (found, _) => !found.is_err_and(|error| error.kind() == io::ErrorKind::NotFound),
        }
    }

    /// Ends its tasks and removes their files. It blocks.
    pub fn clear(&self) {
        clear_locked(&self.path);
    }

    /// Those of other executors, living or dead.
    pub fn others(&self) -> io::Result<Vec<PathBuf>> {
        let is_numbered =
            |name: &str| name.strip_prefix(STEM).is_some_and(|rest| rest.bytes().all(|it| it.is_ascii_digit()));
        let entries = fs::read_dir(self.path.parent().expect("it was joined"))?.flatten();
        let folders = entries.filter(|entry| entry.file_name().to_str().is_some_and(is_numbered));
        Ok(folders.map(|entry| entry.path()).filter(|path| *path != self.path).collect())
    }
}

pub(super) async fn connect(folder: &Path) -> io::Result<UnixStream> {
    let (_open, socket) = socket_in(folder)?;
    UnixStream::connect(socket).await
}

/// Removes the processes and files that an executor has left, unless one has that folder now. It blocks.
pub(super) fn clear(folder: &Path) {
    if let Ok(Some(_lock)) = try_lock(folder) {
        clear_locked(folder);
    }
}

fn clear_locked(folder: &Path) {
    strays::kill_leftovers(&folder.join("jobs"));
    for tree in ["bin", "jobs", "runs"].map(|name| folder.join(name)) {
        // Attempts that are just ending may be removing their parts of it, or still have them mounted.
        for _ in 0..10 {
            _ = trees::remove(&tree);
            if !tree.exists() {
                break;
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    }
}

fn try_lock(folder: &Path) -> io::Result<Option<File>> {
    let lock = File::open(folder)?;
    match lock.try_lock() {
        Ok(()) => Ok(Some(lock)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// A socket's path must be short, so this one leads through the descriptor that comes with it.
fn socket_in(folder: &Path) -> io::Result<(File, String)> {
    let private = File::open(folder.join(PRIVATE))?;
    let path = format!("/proc/self/fd/{}/socket", private.as_raw_fd());
    Ok((private, path))
}
