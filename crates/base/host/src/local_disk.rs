//! The disk interface, implemented on a folder of the real machine.
//!
//! All that is made in it is closed to other accounts, such as those of tasks: the folder itself may be a disk's mount
//! point, which anyone can enter.
//!
//! Every name is looked up from the folder that was claimed, and not by its path. So a disk that is mounted on that path
//! later is never touched by a process that has not read it.

use std::fs::{self, TryLockError};
use std::io;
use std::num::NonZeroU64;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{Advice, AtFlags, Dir, FallocateFlags, Mode, OFlags, Timespec, Timestamps};
use rustix::io::Errno;

use crate::{Disk, DiskSpace, File, direct, replace_file};

const OWNER_FILE: &str = "owner";

pub struct LocalDisk {
    root: PathBuf,
    /// It also holds the lock that keeps a second process out.
    folder: fs::File,
    owner: String,
    /// What its file `owner` should say, if that was missing or rotten.
    lacking_label: Option<String>,
}

impl LocalDisk {
    /// Takes `root` for this process alone, making it if need be. `owner` names the node and its cluster; a folder
    /// that another owner has used is refused.
    pub fn claim(root: &Path, owner: &str) -> io::Result<Self> {
        let disk = Self::reserve(root, owner)?;
        disk.write_label().map(|()| disk)
    }

    /// The same, but it writes nothing in the folder. Call [`Self::write_label`] once that is known to be of our format.
    pub fn reserve(root: &Path, owner: &str) -> io::Result<Self> {
        let refuse = |why: String| io::Error::other(format!("the data folder {} {why}", root.display()));
        fs::DirBuilder::new().recursive(true).mode(0o700).create(root)?;
        let folder = fs::File::open(root)?;
        folder.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => refuse("is in use by another process; stop it, or give another folder".into()),
            TryLockError::Error(error) => error,
        })?;
        let mut disk = Self { root: root.to_owned(), folder, owner: owner.to_owned(), lacking_label: None };
        let found = disk.read_label();
        match named_by(&found) {
            Some(named) if named == owner => {}
            Some(named) => return Err(refuse(format!("belongs to {named}, not to {owner}; give another folder"))),
            // A rotten label must not keep a node down. What the folder holds is checked again by its reader.
            None => disk.lacking_label = Some(label(owner)),
        }
        Ok(disk)
    }

    /// Whose folder it is, if it has an intact label.
    pub fn owner_of(root: &Path) -> Option<String> {
        named_by(&fs::read_to_string(root.join(OWNER_FILE)).ok()?).map(str::to_owned)
    }

    /// The device and inode of the folder that was claimed.
    pub fn identity(&self) -> Option<(u64, u64)> {
        self.folder.identity()
    }

    pub fn write_label(&self) -> io::Result<()> {
        self.lacking_label.as_ref().map_or(Ok(()), |label| replace_file(self, OWNER_FILE, label.as_bytes()))
    }

    /// Adds a note to the label. Release 0.1.0 takes that for another owner's, and so refuses the folder.
    pub fn note_in_label(&self, note: &str) -> io::Result<()> {
        let noted = label(&format!("{} ({note})", self.owner));
        if self.read_label() == noted { Ok(()) } else { replace_file(self, OWNER_FILE, noted.as_bytes()) }
    }

    fn read_label(&self) -> String {
        self.open_with(OWNER_FILE, OFlags::RDONLY).and_then(io::read_to_string).unwrap_or_default()
    }

    fn open_with(&self, name: &str, flags: OFlags) -> io::Result<fs::File> {
        let name = if name.is_empty() { "." } else { name };
        let open = |flags| rustix::fs::openat(&self.folder, name, flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR);
        // To note the time of a read is a write, which waits for the disk. Only a file's owner may turn that off.
        Ok(match open(flags | OFlags::NOATIME) {
            Err(Errno::PERM) => open(flags)?,
            opened => opened?,
        }
        .into())
    }
}

fn label(owner: &str) -> String {
    format!("{owner}\n{:08x}\n", crc32fast::hash(owner.as_bytes()))
}

fn named_by(found: &str) -> Option<&str> {
    let named = found.lines().next().filter(|named| label(named) == found)?;
    Some(named.split_once(" (").map_or(named, |(owner, _note)| owner))
}

impl Disk for LocalDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(match self.open_with(name, OFlags::RDWR) {
            Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => self.open_with(name, OFlags::RDONLY)?,
            file => file?,
        }))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(self.open_with(name, OFlags::RDWR | OFlags::CREATE | OFlags::TRUNC)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat(&self.folder, from, &self.folder, to)?)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.folder, name, AtFlags::empty())?)
    }

    fn create_folder(&self, name: &str) -> io::Result<()> {
        if name.is_empty() {
            return Ok(());
        }
        name.rsplit_once('/').map_or(Ok(()), |(parent, _)| self.create_folder(parent))?;
        match rustix::fs::mkdirat(&self.folder, name, Mode::RWXU) {
            Err(Errno::EXIST) => self.open_with(name, OFlags::DIRECTORY).map(drop),
            made => Ok(made?),
        }
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let entries = Dir::new(self.open_with(folder, OFlags::DIRECTORY)?)?;
        let mut names = entries
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.retain(|name| name != "." && name != "..");
        names.sort_unstable();
        Ok(names)
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        self.open_with(folder, OFlags::DIRECTORY)?.sync_all()
    }

    fn is_in_place(&self) -> bool {
        let identity = |found: io::Result<fs::Metadata>| found.ok().map(|found| (found.dev(), found.ino()));
        identity(fs::metadata(&self.root)) == identity(self.folder.metadata())
    }

    /// It tries a write that takes no room, since newer kernels leave such a filesystem's mount flags as they were.
    fn is_read_only(&self) -> bool {
        let now = Timespec { tv_sec: 0, tv_nsec: rustix::fs::UTIME_NOW };
        rustix::fs::futimens(&self.folder, &Timestamps { last_access: now, last_modification: now }) == Err(Errno::ROFS)
    }

    fn space(&self) -> io::Result<DiskSpace> {
        let stats = rustix::fs::fstatvfs(&self.folder)?;
        Ok(DiskSpace { total_bytes: stats.f_blocks * stats.f_frsize, free_bytes: stats.f_bavail * stats.f_frsize })
    }
}

const TMPFS_TYPE: rustix::fs::FsWord = 0x0102_1994;

impl File for fs::File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.write_all_at(data, offset)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn punch_hole(&self, offset: u64, bytes: u64) -> io::Result<()> {
        Ok(rustix::fs::fallocate(self, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, bytes)?)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn allocate(&self, bytes: u64) -> io::Result<()> {
        let found = self.metadata()?;
        if found.len().min(found.blocks() * 512) < bytes {
            rustix::fs::fallocate(self, FallocateFlags::empty(), 0, bytes)?;
        }
        Ok(())
    }

    fn is_removed(&self) -> io::Result<bool> {
        Ok(self.metadata()?.nlink() == 0)
    }

    fn identity(&self) -> Option<(u64, u64)> {
        self.metadata().ok().map(|found| (found.dev(), found.ino()))
    }

    fn forget_cached(&self, offset: u64, bytes: u64) {
        if let Some(bytes) = NonZeroU64::new(bytes) {
            _ = rustix::fs::fadvise(self, offset, Some(bytes), Advice::DontNeed);
        }
    }

    fn stop_reading_ahead(&self) {
        _ = rustix::fs::fadvise(self, 0, None, Advice::Random);
    }

    fn read_ahead(&self, offset: u64, bytes: u64) {
        // The kernel silently cuts each call down to the largest request that the device takes.
        const STEP_BYTES: u64 = 256 << 10;
        for done in (0..bytes).step_by(STEP_BYTES as usize) {
            let step = NonZeroU64::new(STEP_BYTES.min(bytes - done));
            _ = rustix::fs::fadvise(self, offset + done, step, Advice::WillNeed);
        }
    }

    fn write_past_cache(&self, offset: u64, head: &[u8], body: &[u8]) -> io::Result<()> {
        if direct::write(self, offset, head, body)? { Ok(()) } else { self.write_pieces_at(offset, &[head, body]) }
    }

    /// `cachestat` would be one call, but it is new, and counts pages that are still being read.
    fn is_cached(&self, offset: u64, bytes: usize) -> bool {
        // SAFETY: it only returns a number.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
        let skipped = offset as usize % page_bytes;
        let (start, bytes) = ((offset - skipped as u64) as i64, skipped + bytes);
        let mut pages = vec![0; bytes.div_ceil(page_bytes)];
        // SAFETY: the mapping is new, is never touched, and is gone again at the end. `pages` has a byte for each of its pages.
        let is_known = unsafe {
            let mapping =
                libc::mmap(std::ptr::null_mut(), bytes, libc::PROT_NONE, libc::MAP_SHARED, self.as_raw_fd(), start);
            mapping != libc::MAP_FAILED
                && (libc::mincore(mapping, bytes, pages.as_mut_ptr()), libc::munmap(mapping, bytes)) == (0, 0)
        };
        is_known && pages.iter().all(|page| page & 1 == 1)
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.as_fd())
    }

    fn write_back(&self, offset: u64, bytes: u64) -> io::Result<()> {
        let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        // SAFETY: the call touches no memory of ours.
        let result = unsafe { libc::sync_file_range(self.as_raw_fd(), offset as i64, bytes as i64, flags) };
        let failure = (result != 0).then(io::Error::last_os_error);
        // Some sandboxes lack the call, and there `sync` does it all.
        failure.filter(|error| error.kind() != io::ErrorKind::Unsupported).map_or(Ok(()), Err)
    }

    fn read_onto(&self, offset: u64, bytes: usize, out: &mut Vec<u8>) -> io::Result<()> {
        read_without_zeroing(self, offset, bytes, out, 0)
    }

    fn read_cached_onto(&self, offset: u64, bytes: usize, out: &mut Vec<u8>) -> io::Result<()> {
        let is_in_memory = || rustix::fs::fstatfs(self).is_ok_and(|found| found.f_type == TMPFS_TYPE);
        match read_without_zeroing(self, offset, bytes, out, libc::RWF_NOWAIT) {
            // tmpfs refuses the flag, but has no disk to wait for.
            Err(error) if error.raw_os_error() == Some(libc::EOPNOTSUPP) && is_in_memory() => {
                self.read_onto(offset, bytes, out)
            }
            read => read,
        }
    }
}

fn read_without_zeroing(file: &fs::File, offset: u64, bytes: usize, out: &mut Vec<u8>, flags: i32) -> io::Result<()> {
    out.reserve(bytes);
    let mut filled = 0;
    while filled < bytes {
        let rest = &mut out.spare_capacity_mut()[filled..bytes];
        let target = libc::iovec { iov_base: rest.as_mut_ptr().cast(), iov_len: rest.len() };
        // SAFETY: `target` describes memory that `out` owns and nothing else borrows.
        let read = unsafe { libc::preadv2(file.as_raw_fd(), &target, 1, (offset + filled as u64) as i64, flags) };
        match read {
            1.. => filled += read as usize,
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            _ => match io::Error::last_os_error() {
                error if error.kind() == io::ErrorKind::Interrupted => {}
                error => return Err(error),
            },
        }
    }
    // SAFETY: the kernel has written all `bytes` of them.
    unsafe { out.set_len(out.len() + bytes) };
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn other_accounts_can_read_nothing_in_a_folder_that_they_can_enter() {
        let folder = tempfile::tempdir().unwrap();
        let disk = LocalDisk::claim(folder.path(), "dn1 of cluster a").unwrap();
        disk.create_folder("segments").unwrap();
        disk.create("segments/1").unwrap();
        for name in ["segments", "segments/1"] {
            assert_eq!(fs::metadata(folder.path().join(name)).unwrap().mode() & 0o077, 0, "{name}");
        }
    }

    #[test]
    fn a_read_from_the_cache_writes_no_time_to_the_disk() {
        let folder = tempfile::tempdir().unwrap();
        let disk = LocalDisk::claim(folder.path(), "dn1 of cluster a").unwrap();
        for file in [disk.create("segment").unwrap(), disk.open("segment").unwrap()] {
            assert!(rustix::fs::fcntl_getfl(file.descriptor().unwrap()).unwrap().contains(OFlags::NOATIME));
        }
    }

    /// To its path, that is just what a late mount does.
    #[test]
    fn a_folder_that_takes_the_place_of_the_claimed_one_is_never_touched() {
        let parent = tempfile::tempdir().unwrap();
        let [path, hidden] = ["data", "hidden"].map(|name| parent.path().join(name));
        let disk = LocalDisk::claim(&path, "dn1 of cluster a").unwrap();
        disk.create_folder("segments").unwrap();
        disk.create("segments/1").unwrap();
        assert!(disk.is_in_place());

        fs::rename(&path, &hidden).unwrap();
        fs::create_dir_all(path.join("segments")).unwrap();
        let precious = ["segments/1", "segments/2", "segments/3"].map(|name| path.join(name));
        precious.iter().for_each(|file| fs::write(file, "precious").unwrap());
        disk.open("segments/1").unwrap().write_at(0, b"other").unwrap();
        disk.create("segments/2").unwrap();
        disk.rename("segments/2", "segments/3").unwrap();
        disk.remove("segments/1").unwrap();
        assert!(precious.iter().all(|file| fs::read(file).is_ok_and(|content| content == b"precious")));
        assert_eq!(disk.list("segments").unwrap(), ["3"]);
        assert!(!disk.is_in_place());
    }

    #[test]
    fn a_folder_in_use_or_of_another_cluster_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let refusal = |owner| LocalDisk::claim(folder.path(), owner).err().unwrap().to_string();
        let held = LocalDisk::claim(folder.path(), "dn1 of cluster a").unwrap();
        assert!(refusal("dn1 of cluster a").contains("in use"));
        drop(held);
        assert!(refusal("dn1 of cluster b").contains("belongs to dn1 of cluster a"));
        LocalDisk::claim(folder.path(), "dn1 of cluster a").unwrap();
    }
}
