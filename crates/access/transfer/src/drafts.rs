//! The temporary names under which an export writes its files, and the removal of those that were never finished.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::sync::LazyLock;

use anyhow::{Context, Result};
use pactfs_types::drafts::{DRAFT_DIGITS, DRAFT_PREFIX, is_draft_name};
use rustix::fs::{self, AtFlags, Dir, FileType, Mode, OFlags};
use rustix::io::Errno;

use crate::local::LocalTree;
use crate::tree::{join, split};

pub const PRIVATE: Mode = Mode::RUSR.union(Mode::WUSR);

/// No other run has it, so none can publish what another is still writing.
pub fn draft_name(name: &str) -> String {
    static RUN: LazyLock<[u8; 32]> = LazyLock::new(rand::random);
    format!("{DRAFT_PREFIX}{:.DRAFT_DIGITS$}", blake3::keyed_hash(&RUN, name.as_bytes()).to_hex())
}

pub fn create_draft(folder: &OwnedFd, name: &str) -> Result<File> {
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    Ok(fs::openat(folder, draft_name(name), flags, PRIVATE)?.into())
}

/// The disk may refuse bytes only now. Linux goes on showing those, so a file that had its name by then would pass
/// every later comparison, though the disk lacks it.
pub fn close_draft(file: File) -> Result<()> {
    if file.metadata()?.len() > 0 {
        file.sync_data()?;
    }
    Ok(nix::unistd::close(file)?)
}

pub fn remove_draft(folder: &OwnedFd, draft: &str) -> Result<()> {
    match fs::unlinkat(folder, draft, AtFlags::empty()) {
        Err(Errno::NOENT) => Ok(()),
        removed => Ok(removed?),
    }
}

/// Removes the drafts of these names when it is dropped, so that a failed export gives their room back.
pub struct Unfinished {
    pub folder: OwnedFd,
    pub names: Vec<String>,
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        self.names.iter().for_each(|name| _ = remove_draft(&self.folder, &draft_name(name)));
    }
}

/// Removes the drafts in and below a folder. It leaves out other filesystems, and what is closed to us.
pub fn sweep(tree: &LocalTree, top: String) -> Result<()> {
    let device = fs::fstat(tree.open_folder(split(&top).0)?)?.st_dev;
    let mut waiting = vec![top];
    while let Some(path) = waiting.pop() {
        let is_out_of_reach = |error: &Errno| [Errno::ACCESS, Errno::PERM, Errno::NOENT, Errno::NOTDIR].contains(error);
        match sweep_one(tree, &path, device, &mut waiting) {
            Err(error) if error.downcast_ref().is_some_and(is_out_of_reach) => {}
            swept => swept.with_context(|| format!("cannot clear {} of unfinished files", tree.shown(&path)))?,
        }
    }
    Ok(())
}

fn sweep_one(tree: &LocalTree, path: &str, device: u64, waiting: &mut Vec<String>) -> Result<()> {
    let folder = tree.open_folder(path)?;
    if fs::fstat(&folder)?.st_dev != device {
        return Ok(());
    }
    for entry in Dir::read_from(&folder)? {
        let entry = entry?;
        let Some(name) = entry.file_name().to_str().ok().filter(|name| !matches!(*name, "." | "..")) else { continue };
        let kind = match entry.file_type() {
            FileType::Unknown => FileType::from_raw_mode(fs::statat(&folder, name, AtFlags::SYMLINK_NOFOLLOW)?.st_mode),
            kind => kind,
        };
        if kind == FileType::Directory {
            waiting.push(join(path, name));
        } else if is_draft_name(name) {
            remove_draft(&folder, name)?;
        }
    }
    Ok(())
}
