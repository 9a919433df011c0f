//! Read-only covers for the folders on which a submitter had pactfs mounted. What a script wrote to such a mount would not be fenced
//! with its run. What it wrote to the bare folder would be in no filesystem that its submitter can see.

use std::ffi::{OsStr, OsString};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{Mode, OFlags};
use rustix::mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags, MoveMountFlags, UnmountFlags};

const COVERS_MAX: usize = 1024;

/// Dropping it unmounts it.
pub(super) struct Cover(OwnedFd);

impl Cover {
    /// A user has named `path`, so `may_hide` is asked about the folder that it really leads to.
    pub fn over(path: &Path, may_hide: impl Fn(&Path) -> bool) -> io::Result<Option<Self>> {
        let opened = rustix::fs::open(path, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty());
        let may_hide = |folder: &OwnedFd| fs::read_link(path_of(folder)).is_ok_and(|real| may_hide(&real));
        let Some(folder) = opened.ok().filter(may_hide) else { return Ok(None) };
        let tmpfs = mount::fsopen("tmpfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
        mount::fsconfig_set_string(tmpfs.as_fd(), "mode", "0")?;
        mount::fsconfig_create(tmpfs.as_fd())?;
        let cover = mount::fsmount(tmpfs.as_fd(), FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::MOUNT_ATTR_RDONLY)?;
        let by_descriptors = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH;
        match mount::move_mount(cover.as_fd(), "", folder.as_fd(), "", by_descriptors) {
            // It has just been removed.
            Err(rustix::io::Errno::NOENT) => Ok(None),
            moved => Ok(moved.map(|()| Some(Self(cover)))?),
        }
    }
}

impl Drop for Cover {
    fn drop(&mut self) {
        // It has gone already if its folder was removed.
        _ = mount::unmount(path_of(&self.0), UnmountFlags::DETACH);
    }
}

fn path_of(file: &OwnedFd) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}

/// `list` has spaces between its paths. Within one, a backslash and three octal digits stand for a byte.
pub(super) fn paths_in(list: &OsStr) -> impl Iterator<Item = PathBuf> {
    let unescape = |escaped: &[u8]| {
        let mut parts = escaped.split(|&byte| byte == b'\\');
        let mut path = parts.next().unwrap_or_default().to_vec();
        for (digits, rest) in parts.filter_map(|part| part.split_at_checked(3)) {
            path.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
            path.extend(rest);
        }
        PathBuf::from(OsString::from_vec(path))
    };
    list.as_bytes().split(|&byte| byte == b' ').map(unescape).filter(|path| path.is_absolute()).take(COVERS_MAX)
}
