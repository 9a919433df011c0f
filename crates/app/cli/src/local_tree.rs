//! Reading a local tree that somebody else may be changing.
//!
//! Whoever owns the tree can swap any part of it for a symbolic link at any moment. So everything is opened from the
//! top folder's descriptor, a name at a time, and no link below the top is followed.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, Dir, Mode, OFlags, Stat};

/// A folder with all that is below it, or one file. Paths in it begin with the path that it was opened by.
pub struct LocalTree {
    path: PathBuf,
    top: File,
}

impl LocalTree {
    pub fn open(path: &Path) -> io::Result<Self> {
        let top = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path)?;
        Ok(Self { path: path.to_owned(), top })
    }

    pub fn stat_of_top(&self) -> io::Result<Stat> {
        Ok(rustix::fs::fstat(&self.top)?)
    }

    /// The top itself is not opened anew, so it is at the offset where it was left.
    pub fn open_below(&self, path: &Path) -> io::Result<File> {
        // A named pipe that has taken a file's place must not keep us waiting.
        let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
        let mut names = path.strip_prefix(&self.path).map_err(io::Error::other)?.iter();
        names.try_fold(self.top.try_clone()?, |folder, name| {
            match rustix::fs::openat(folder, name, flags, Mode::empty()) {
                Err(rustix::io::Errno::LOOP) => Err(io::Error::other("a symbolic link has just come in its way")),
                opened => Ok(opened?.into()),
            }
        })
    }
}

pub fn names_in(folder: &File) -> io::Result<Vec<OsString>> {
    let names = Dir::read_from(folder)?.map(|entry| Ok(OsStr::from_bytes(entry?.file_name().to_bytes()).to_owned()));
    names.filter(|name| !name.as_ref().is_ok_and(|name| name == "." || name == "..")).collect()
}

pub fn stat_in(folder: &File, name: &OsStr) -> io::Result<Stat> {
    Ok(rustix::fs::statat(folder, name, AtFlags::SYMLINK_NOFOLLOW)?)
}

pub fn read_link_in(folder: &File, name: &OsStr) -> io::Result<OsString> {
    Ok(OsStr::from_bytes(rustix::fs::readlinkat(folder, name, Vec::new())?.as_bytes()).to_owned())
}
