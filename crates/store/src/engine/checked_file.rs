//! Checksums for redb's pages, verified on every read from the disk.
//!
//! redb checks its own checksums only when asked to walk the whole file. Otherwise a flipped bit in a key makes a row
//! quietly vanish. So we lay a page of checksums before each run of its pages:
//!
//! ```text
//! | sums 0..1024 | page 0 | ... | page 1023 | sums 1024..2048 | page 1024 | ...
//! ```
//!
//! A crash may keep a page and lose its checksum, or the reverse. That is harmless: redb never overwrites a page that
//! the last durable commit can reach, and syncs new pages before it points to them. The exception is its header, which
//! therefore carries its checksum in its own sector. We rely on the disk to write a sector whole or not at all.

use std::io;
use std::sync::Arc;

use pactfs_host::File;
use parking_lot::Mutex;
use redb::{BackendError, StorageBackend};

use super::{damage, is_damage};

const PAGE: u64 = 4096;
const SUM_BYTES: usize = 4;
const PAGES_PER_RUN: u64 = PAGE / SUM_BYTES as u64;
const SECTOR_BYTES: usize = 512;
const HEADER_BYTES_MAX: usize = SECTOR_BYTES - SUM_BYTES;
/// Nothing uses the checksum of page 0, so its place can mark the file as condemned. That takes no new disk space.
const CONDEMNED_OFFSET: u64 = 0;
/// A sync gives the disk this many at a time, since the log's fsync waits behind all that the disk has been given.
const PAGES_PER_PIECE: usize = 512;

pub(super) struct CheckedFile {
    file: Arc<dyn File>,
    /// The numbers of the pages written since the last sync.
    unsynced: Mutex<Vec<u64>>,
}

impl CheckedFile {
    pub fn over_empty(file: Arc<dyn File>) -> Self {
        Self { file, unsynced: Mutex::default() }
    }

    pub fn open(file: Arc<dyn File>) -> io::Result<Self> {
        let file = Self::over_empty(file);
        let mut mark = [0; SUM_BYTES];
        file.read_at(CONDEMNED_OFFSET, &mut mark)?;
        if mark != [0; SUM_BYTES] {
            return Err(damage("an earlier process found it damaged"));
        }
        // redb would take a file without a header for a new database.
        file.read_header(&mut [])?;
        Ok(file)
    }

    /// If a crash loses the mark, the next process finds the damage again when it reads that page.
    pub fn condemn(&self) {
        if let Err(error) = self.file.write_at(CONDEMNED_OFFSET, &[0xff; SUM_BYTES]).and_then(|()| self.file.sync()) {
            tracing::error!(%error, "cannot mark the database as damaged; empty this namenode's folder by hand");
        }
    }

    fn read_page(&self, number: u64, page: &mut [u8]) -> io::Result<()> {
        let mut stored = [0; SUM_BYTES];
        self.read_at(sum_offset(number), &mut stored)?;
        self.read_at(page_offset(number), page)?;
        verify(number, page, &stored)
    }

    fn read_header(&self, out: &mut [u8]) -> io::Result<()> {
        let mut sector = [0; SECTOR_BYTES];
        self.read_at(page_offset(0), &mut sector)?;
        let (header, stored) = sector.split_at(HEADER_BYTES_MAX);
        verify(0, header, stored)?;
        out.copy_from_slice(&header[..out.len()]);
        Ok(())
    }

    fn write_header(&self, header: &[u8]) -> io::Result<()> {
        let mut sector = [0; SECTOR_BYTES];
        sector[..header.len()].copy_from_slice(header);
        let (header, stored) = sector.split_at_mut(HEADER_BYTES_MAX);
        stored.copy_from_slice(&sum(0, header));
        self.file.write_at(page_offset(0), &sector)
    }

    fn read_at(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        // A file cut short and a sector that cannot be read are both lost data.
        const EIO: i32 = 5;
        self.file.read_at(offset, out).map_err(|error| {
            if error.kind() == io::ErrorKind::UnexpectedEof || error.raw_os_error() == Some(EIO) {
                damage(error)
            } else {
                error
            }
        })
    }
}

impl StorageBackend for CheckedFile {
    fn len(&self) -> Result<u64, BackendError> {
        let size = self.file.size()?;
        Ok(size.saturating_sub(size.div_ceil((PAGES_PER_RUN + 1) * PAGE) * PAGE))
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        Ok(self.file.set_size(len + len.div_ceil(PAGES_PER_RUN * PAGE) * PAGE)?)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let Some(first) = first_page(offset, out.len()) else { return Ok(self.read_header(out)?) };
        let read =
            (first..).zip(out.chunks_mut(PAGE as usize)).try_for_each(|(number, page)| self.read_page(number, page));
        // Once redb hears of this it fails every reader, and another may stop the process before this one has a say.
        if read.as_ref().is_err_and(is_damage) {
            self.condemn();
        }
        Ok(read?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let Some(first) = first_page(offset, data.len()) else { return Ok(self.write_header(data)?) };
        for (number, page) in (first..).zip(data.chunks(PAGE as usize)) {
            self.file.write_at(sum_offset(number), &sum(number, page))?;
            self.file.write_at(page_offset(number), page)?;
            self.unsynced.lock().push(number);
        }
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let mut pages = std::mem::take(&mut *self.unsynced.lock());
        pages.sort_unstable();
        pages.dedup();
        // The pieces adjoin, so they take in the pages of checksums too. The sync itself writes the last.
        let mut start = 0;
        for end in pages.into_iter().step_by(PAGES_PER_PIECE).skip(1).map(page_offset) {
            self.file.write_back(start, end - start)?;
            start = end;
        }
        Ok(self.file.sync()?)
    }
}

impl std::fmt::Debug for CheckedFile {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("CheckedFile")
    }
}

/// `None` for the header.
fn first_page(offset: u64, bytes: usize) -> Option<u64> {
    let is_header = offset == 0 && bytes <= HEADER_BYTES_MAX;
    let is_pages = offset > 0 && offset.is_multiple_of(PAGE) && (bytes as u64).is_multiple_of(PAGE);
    assert!(
        is_header || is_pages,
        "redb touched {bytes} bytes at {offset}, which are neither its header nor whole pages"
    );
    is_pages.then_some(offset / PAGE)
}

fn page_offset(number: u64) -> u64 {
    (number + number / PAGES_PER_RUN + 1) * PAGE
}

fn sum_offset(number: u64) -> u64 {
    number / PAGES_PER_RUN * (PAGES_PER_RUN + 1) * PAGE + number % PAGES_PER_RUN * SUM_BYTES as u64
}

/// The page's number takes part, which catches a run that is sound but in the wrong place.
fn sum(number: u64, page: &[u8]) -> [u8; SUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new_with_initial(number as u32);
    hasher.update(page);
    hasher.finalize().to_le_bytes()
}

fn verify(number: u64, page: &[u8], stored: &[u8]) -> io::Result<()> {
    if sum(number, page) == stored { Ok(()) } else { Err(damage(format!("page {number} fails its checksum"))) }
}
