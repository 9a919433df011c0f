//! Removing and measuring the trees that tasks leave, by a depth-first walk with no recursion.
//!
//! The walker may be root, and the tree may be of any depth and still changing. So it holds one folder open at a time,
//! follows no link, enters no other filesystem, and gives up if `..` is not the folder that it came from.

use std::ffi::{CStr, CString};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;

use rustix::fs::{AtFlags, CWD, Dir, FileType, Mode, OFlags, ResolveFlags, Stat};
use rustix::io::Errno;

const FOLDER: OFlags = OFlags::RDONLY.union(OFlags::DIRECTORY).union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);

pub(crate) fn remove(top: &Path) -> io::Result<()> {
    remove_as(top, None)
}

/// With an `owner`, it removes names only from folders of his, as he could himself.
pub(super) fn remove_as(top: &Path, owner: Option<u32>) -> io::Result<()> {
    let unlink = |folder: &OwnedFd, name: &CStr, stat: &Stat| {
        if owner.is_none_or(|owner| rustix::fs::fstat(folder).is_ok_and(|it| it.st_uid == owner)) {
            _ = rustix::fs::unlinkat(folder, name, if is_folder(stat) { AtFlags::REMOVEDIR } else { AtFlags::empty() });
        }
    };
    // An ordinary user cannot empty a write-protected folder of his own, which Go and conda both make.
    let is_root = rustix::process::geteuid().is_root();
    let open_up = |folder: &OwnedFd, name: &CStr, stat: &Stat| {
        if !is_root && stat.st_mode & 0o700 != 0o700 {
            _ = rustix::fs::chmodat(folder, name, Mode::RWXU, AtFlags::empty());
        }
    };
    let removed = std::fs::remove_dir(top).or_else(|error| {
        // Any other error may mean that something is mounted on it.
        if error.kind() != io::ErrorKind::DirectoryNotEmpty {
            return Err(error);
        }
        if !is_root {
            _ = rustix::fs::chmod(top, Mode::RWXU);
        }
        walk(top, open_up, unlink).and_then(|()| std::fs::remove_dir(top))
    });
    removed.or_else(|error| if top.symlink_metadata().is_ok() { Err(error) } else { Ok(()) })
}

/// The space that a tree takes on its disk, as far as it can be read.
pub(crate) fn disk_bytes(top: &Path) -> u64 {
    let mut bytes = 0;
    #[allow(clippy::unnecessary_cast, reason = "the type differs between processors")]
    let add = |_: &OwnedFd, _: &CStr, stat: &Stat| {
        let names = if is_folder(stat) { 1 } else { stat.st_nlink.max(1) as u64 };
        bytes += stat.st_blocks as u64 * 512 / names;
    };
    _ = walk(top, |_, _, _| {}, add);
    bytes
}

/// A folder on the way down to the one that is open.
struct Level {
    /// Empty for the top.
    name: CString,
    stat: Stat,
    unseen: Vec<(CString, Stat)>,
}

/// Calls `before_folder` for each folder before entering it, and `visit` for each entry after all that is below it.
fn walk(
    top: &Path,
    before_folder: impl Fn(&OwnedFd, &CStr, &Stat),
    mut visit: impl FnMut(&OwnedFd, &CStr, &Stat),
) -> io::Result<()> {
    let mut open = rustix::fs::openat(CWD, top, FOLDER, Mode::empty())?;
    let mut levels = vec![enter(&open, CString::default(), &mut visit)?];
    loop {
        if let Some((name, stat)) = levels.last_mut().expect("the top is left last").unseen.pop() {
            before_folder(&open, &name, &stat);
            // A folder that may be read but not searched would have no way back.
            let below = open_below(&open, &name).and_then(|below| open_below(&below, c".").map(|_| below));
            if let Ok(below) = below {
                levels.push(enter(&below, name, &mut visit)?);
                open = below;
            }
            continue;
        }
        let (Some(done), Some(above)) = (levels.pop(), levels.last()) else { return Ok(()) };
        open = rustix::fs::openat(&open, c"..", FOLDER, Mode::empty())?;
        let reached = rustix::fs::fstat(&open)?;
        if (reached.st_dev, reached.st_ino) != (above.stat.st_dev, above.stat.st_ino) {
            return Err(io::Error::other("a folder was moved meanwhile"));
        }
        visit(&open, &done.name, &done.stat);
    }
}

/// Visits what is not a folder, and notes the rest.
fn enter(folder: &OwnedFd, name: CString, visit: &mut impl FnMut(&OwnedFd, &CStr, &Stat)) -> io::Result<Level> {
    let mut unseen = Vec::new();
    for entry in Dir::read_from(folder)?.map_while(Result::ok) {
        let name = entry.file_name();
        // What is mounted there is not even asked for its kind, since it may never answer.
        if is_mount_point(folder, name) {
            continue;
        }
        match rustix::fs::statat(folder, name, AtFlags::SYMLINK_NOFOLLOW) {
            Ok(_) if name == c"." || name == c".." => {}
            Ok(stat) if is_folder(&stat) => unseen.push((name.to_owned(), stat)),
            Ok(stat) => visit(folder, name, &stat),
            Err(_) => {}
        }
    }
    Ok(Level { name, stat: rustix::fs::fstat(folder)?, unseen })
}

fn open_below(folder: impl AsFd, name: &CStr) -> Result<OwnedFd, Errno> {
    rustix::fs::openat2(folder, name, FOLDER, Mode::empty(), ResolveFlags::NO_XDEV)
}

fn is_mount_point(folder: impl AsFd, name: &CStr) -> bool {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    rustix::fs::openat2(folder, name, flags, Mode::empty(), ResolveFlags::NO_XDEV).is_err_and(|it| it == Errno::XDEV)
}

fn is_folder(stat: &Stat) -> bool {
    FileType::from_raw_mode(stat.st_mode) == FileType::Directory
}
