//! A data folder on the real machine.
//!
//! All that is made in it is closed to other accounts, such as those of tasks: the folder itself may be a disk's mount
//! point, which anyone can enter.

use std::fs::{self, OpenOptions, TryLockError};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::FallocateFlags;

use crate::{Disk, File, Space, replace_file};

const OWNER_FILE: &str = "owner";

pub struct LocalDisk {
    root: PathBuf,
    /// Holds the lock that keeps a second process out.
    _folder: fs::File,
}

impl LocalDisk {
    /// Takes `root` for this process alone, making it if need be. `owner` names the node and its cluster; a folder
    /// that another owner has used is refused.
    pub fn claim(root: &Path, owner: &str) -> io::Result<Self> {
        let refuse = |why: String| io::Error::other(format!("the data folder {} {why}", root.display()));
        create_private_folder(root)?;
        let folder = fs::File::open(root)?;
        folder.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => refuse("is in use by another process; stop it, or give another folder".into()),
            TryLockError::Error(error) => error,
        })?;
        let disk = Self { root: root.to_owned(), _folder: folder };
        let label = |owner: &str| format!("{owner}\n{:08x}\n", crc32fast::hash(owner.as_bytes()));
        let found = fs::read_to_string(root.join(OWNER_FILE)).unwrap_or_default();
        match found.lines().next().filter(|named| label(named) == found) {
            Some(named) if named == owner => {}
            Some(named) => return Err(refuse(format!("belongs to {named}, not to {owner}; give another folder"))),
            // A rotten label must not keep a node down. What the folder holds is checked again by its reader.
            None => replace_file(&disk, OWNER_FILE, label(owner).as_bytes())?,
        }
        Ok(disk)
    }

    pub fn root(&self) -> &Path {
        &self.root
    }
}

fn create_private_folder(path: &Path) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)
}

impl Disk for LocalDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(OpenOptions::new().read(true).write(true).open(self.root.join(name))?))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(
            OpenOptions::new()
                .read(true)
                .write(true)
                .create(true)
                .truncate(true)
                .mode(0o600)
                .open(self.root.join(name))?,
        ))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.root.join(from), self.root.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.root.join(name))
    }

    fn create_folder(&self, name: &str) -> io::Result<()> {
        create_private_folder(&self.root.join(name))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(self.root.join(folder))?;
        let mut names = entries
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort_unstable();
        Ok(names)
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        fs::File::open(self.root.join(folder))?.sync_all()
    }

    fn space(&self) -> io::Result<Space> {
        let stats = rustix::fs::statvfs(&self.root)?;
        Ok(Space { total_bytes: stats.f_blocks * stats.f_frsize, free_bytes: stats.f_bavail * stats.f_frsize })
    }
}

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
        read_without_zeroing(self, offset, bytes, out, libc::RWF_NOWAIT)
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
