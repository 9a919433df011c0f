//! The pid files of a worker's executors, which run its tasks and may outlive it. They are in `executors/` in its data folder.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use crate::process::DetachedProcess;

const FOLDER: &str = "executors";

/// Notes this process as an executor of the worker whose folder is `data`. No other can do so while the result is kept.
pub fn register_executor(data: &Path) -> io::Result<File> {
    let folder = data.join(FOLDER);
    DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    let lock = File::open(&folder)?;
    lock.lock()?;
    pid_files(data).filter(|file| DetachedProcess::find(file).is_none()).for_each(|file| _ = fs::remove_file(file));
    // A full disk must not keep the worker down, since starting is what clears it.
    _ = DetachedProcess::note(rustix::process::getpid(), &folder.join(format!("{}.pid", std::process::id())));
    Ok(lock)
}

pub(crate) fn running(data: &Path) -> Vec<DetachedProcess> {
    pid_files(data).filter_map(|file| DetachedProcess::find(&file)).collect()
}

fn pid_files(data: &Path) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(data.join(FOLDER)).into_iter().flatten().flatten().map(|entry| entry.path())
}
