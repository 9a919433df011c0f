//! The disk interface, which gives a node its data folder. Every call may block, so tasks make them inside
//! [`crate::Host::blocking`].
//!
//! What a crash keeps: a file's bytes as of its last `sync`, and a folder's names as of its last `sync_folder`.
//! Anything later may be kept, lost or torn.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::Arc;

/// A file takes room on its disk in these.
pub const PAGE_BYTES: usize = 4096;

/// Names are relative to the data folder, with `/` between their parts. The data folder itself is `""`.
pub trait Disk: Send + Sync + 'static {
    /// Opens a file for reading and, unless the disk is read-only, for writing.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Makes an empty file, in place of any of that name.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes a folder and its parents, if they are missing.
    fn create_folder(&self, name: &str) -> io::Result<()>;
    /// The names in a folder, sorted.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;
    fn sync_folder(&self, folder: &str) -> io::Result<()>;
    fn space(&self) -> io::Result<DiskSpace>;

    /// Whether the next process would find this folder. It would not if the folder has been moved, or mounted over.
    fn is_in_place(&self) -> bool {
        true
    }

    /// Whether the kernel refuses every write, as ext4 has it do after an error.
    fn is_read_only(&self) -> bool {
        false
    }
}

pub trait File: Send + Sync + 'static {
    fn size(&self) -> io::Result<u64>;
    /// Fills `buffer`, or fails with `UnexpectedEof`.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()>;
    fn set_size(&self, size: u64) -> io::Result<()>;
    /// Gives a range's space back to the disk. It then reads as zeros.
    fn punch_hole(&self, offset: u64, bytes: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;

    /// Takes room on the disk for the first so many bytes, where that can be done without writing them.
    fn allocate(&self, _bytes: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Whether it has no name left, so that all its bytes go when this process does.
    fn is_removed(&self) -> io::Result<bool> {
        Ok(false)
    }

    /// What tells it from every other file that is open, where that can be known.
    fn identity(&self) -> Option<(u64, u64)> {
        None
    }

    /// Asks that the next read of a range come from the disk itself. It promises nothing.
    fn forget_cached(&self, _offset: u64, _bytes: u64) {}

    /// Asks that reads take no more from the disk than they name. It promises nothing.
    fn stop_reading_ahead(&self) {}

    /// Has the disk begin to read a range into the cache. It promises nothing.
    fn read_ahead(&self, _offset: u64, _bytes: u64) {}

    /// Writes `pieces` end to end.
    fn write_pieces_at(&self, mut offset: u64, pieces: &[&[u8]]) -> io::Result<()> {
        for piece in pieces {
            self.write_at(offset, piece)?;
            offset += piece.len() as u64;
        }
        Ok(())
    }

    /// Writes `head` and `body` end to end, at the start of a page, and perhaps zeros to the end of their last page. Where it can,
    /// it leaves them out of the page cache. They still need a `sync`.
    fn write_past_cache(&self, offset: u64, head: &[u8], body: &[u8]) -> io::Result<()> {
        self.write_pieces_at(offset, &[head, body])
    }

    /// Whether all of a range could be read just now without waiting for the disk. A task may call this directly.
    fn is_cached(&self, _offset: u64, _bytes: usize) -> bool {
        false
    }

    /// For `sendfile`.
    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }

    /// Has the disk take what was written to a range, and waits for that. It promises nothing, but leaves less for the
    /// next `sync`, which may then fail to repeat an error given here.
    fn write_back(&self, _offset: u64, _bytes: u64) -> io::Result<()> {
        Ok(())
    }

    /// Reads `bytes` onto the end of `out`, which a failure leaves as it was.
    fn read_onto(&self, offset: u64, bytes: usize, out: &mut Vec<u8>) -> io::Result<()> {
        let start = out.len();
        out.resize(start + bytes, 0);
        self.read_at(offset, &mut out[start..]).inspect_err(|_| out.truncate(start))
    }

    /// As `read_onto`, but fails rather than wait for the disk. A task may call this one directly, but only on threads that
    /// serve no other disk: the kernel begins to read what is missing, and sleeps if the queue of a hung device is full.
    fn read_cached_onto(&self, _offset: u64, _bytes: usize, _out: &mut Vec<u8>) -> io::Result<()> {
        Err(io::ErrorKind::WouldBlock.into())
    }

    fn read_all(&self) -> io::Result<Vec<u8>> {
        let mut content = vec![0; self.size()? as usize];
        self.read_at(0, &mut content)?;
        Ok(content)
    }
}

/// A range of a file that has just been found in the page cache.
pub struct FileSpan {
    pub file: Arc<dyn File>,
    pub offset: u64,
    pub bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    pub total_bytes: u64,
    pub free_bytes: u64,
}

/// Opens a file that an earlier process wrote in place, so that what is read from it is what the disk has.
///
/// That process may have died between a write and its fsync. Or its fsync failed, after which Linux keeps the pages in its
/// cache as if they had been written, and no later fsync writes them.
pub fn open_durable(disk: &dyn Disk, name: &str) -> io::Result<Arc<dyn File>> {
    let file = disk.open(name)?;
    file.sync().map_err(io::Error::other)?;
    file.forget_cached(0, file.size()?.next_multiple_of(PAGE_BYTES as u64));
    Ok(file)
}

/// Durably replaces a small file. A crash leaves the old content or the new.
pub fn replace_file(disk: &dyn Disk, name: &str, content: &[u8]) -> io::Result<()> {
    let draft = format!("{name}.new");
    let file = disk.create(&draft)?;
    file.write_at(0, content)?;
    file.sync()?;
    disk.rename(&draft, name)?;
    disk.sync_folder(name.rsplit_once('/').map_or("", |(folder, _)| folder))
}

/// Whether the next process would find `file` under `name`. An error from the disk says nothing against that.
pub fn is_named(disk: &dyn Disk, name: &str, file: &dyn File) -> bool {
    match disk.open(name) {
        Ok(found) => found.identity().zip(file.identity()).is_none_or(|(found, ours)| found == ours),
        Err(error) => error.kind() != io::ErrorKind::NotFound,
    }
}
