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
//!
//! A page that passes is then held against [what it is expected to be](super::expected).

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use pactfs_host::{Disk, File, is_named};
use parking_lot::Mutex;
use redb::{BackendError, StorageBackend};

use super::disk_calls::DiskCalls;
use super::expected::{Expectations, Expected, check_file_format, pages_claimed};
use super::frozen_file::FrozenFile;
use super::page::{PAGE, PAGES_PER_STRIPE, SUM_BYTES, Sum};
use super::{Scrub, damage, is_damage};

const RUN_BYTES: u64 = (PAGES_PER_STRIPE + 1) * PAGE;
/// The kernel forgets only whole folios, each of which begins at a multiple of its size.
const FOLIO_BYTES_MAX: u64 = 2 << 20;
const SECTOR_BYTES: usize = 512;
const HEADER_BYTES_MAX: usize = SECTOR_BYTES - SUM_BYTES;
/// Nothing uses the checksum of page 0, so its place can mark the file as condemned. That takes no new disk space.
const CONDEMNED_OFFSET: u64 = 0;
/// A sync gives the disk this many at a time, since the log's fsync waits behind all that the disk has been given.
const PAGES_PER_PIECE: usize = 512;

/// Fills a buffer from an offset in the file.
type Source<'a> = &'a dyn Fn(u64, &mut [u8]) -> io::Result<()>;

pub(super) struct CheckedFile {
    file: Arc<dyn File>,
    /// Never held across I/O.
    expected: Mutex<Expectations>,
    /// Held across each change of the file, so that a scrub can look at it between two. It holds how many pages the
    /// header says that there are, or `u64::MAX` once the file has been seen to have fewer.
    changing: Mutex<u64>,
    reads: Arc<DiskCalls>,
    /// Syncs count too.
    writes: DiskCalls,
    /// The numbers of the pages written since the last sync.
    unsynced: Mutex<Vec<u64>>,
    /// It has been set aside, so it is not marked again.
    is_condemned: bool,
    /// A scrub has failed, and none has reached its end since.
    is_suspect: AtomicBool,
    /// What is read in place of `file`, if this is a frozen copy. Such a copy is never written.
    frozen: Option<Arc<FrozenFile>>,
    /// The frozen copies of this file.
    copies: Mutex<Vec<Weak<FrozenFile>>>,
}

impl CheckedFile {
    pub fn over_empty(file: Arc<dyn File>) -> Self {
        // Neighbouring pages have nothing to do with each other.
        file.stop_reading_ahead();
        let (expected, changing, reads, writes, unsynced, is_suspect, copies) = Default::default();
        Self {
            file,
            expected,
            changing,
            reads,
            writes,
            unsynced,
            is_condemned: false,
            is_suspect,
            frozen: None,
            copies,
        }
    }

    pub fn open(file: Arc<dyn File>) -> io::Result<Self> {
        let file = Self::open_condemned(file)?;
        check_uncondemned(&|offset, out| file.read_at(offset, out))?;
        Ok(Self { is_condemned: false, ..file })
    }

    /// For reading whatever pages are still sound.
    pub fn open_condemned(file: Arc<dyn File>) -> io::Result<Self> {
        Self::start(Self { is_condemned: true, ..Self::over_empty(file) })
    }

    /// The file as it is now, between two commits, whatever is written later. The copy's pages are checked from its own
    /// header down, and damage to them condemns this file.
    pub fn freeze(&self, side: Arc<dyn File>) -> io::Result<Self> {
        let frozen = Arc::new(FrozenFile::new(self.file.clone(), side)?);
        self.copies.lock().push(Arc::downgrade(&frozen));
        let copy = Self { frozen: Some(frozen), reads: self.reads.clone(), ..Self::over_empty(self.file.clone()) };
        copy.expected.lock().newly_named = Some(Vec::new());
        Self::start(copy)
    }

    /// If this is a frozen copy, its later reads fail at once.
    pub fn close_if_frozen(&self) {
        self.frozen.iter().for_each(|frozen| frozen.close());
    }

    pub fn is_suspect(&self) -> bool {
        self.is_suspect.load(Ordering::Relaxed)
    }

    pub fn frozen_copies(&self) -> Vec<Arc<FrozenFile>> {
        let mut copies = self.copies.lock();
        copies.retain(|copy| copy.strong_count() > 0);
        copies.iter().filter_map(Weak::upgrade).collect()
    }

    fn keep_for_copies(&self, bytes: Range<u64>) -> io::Result<()> {
        self.frozen_copies().iter().try_for_each(|copy| copy.keep(bytes.clone()))
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.writes.counted(|| {
            self.keep_for_copies(offset..offset + data.len() as u64)?;
            self.file.write_at(offset, data)
        })
    }

    fn start(file: Self) -> io::Result<Self> {
        let source: Source = &|offset, out| file.read_at(offset, out);
        // redb would take a file without a header for a new database.
        let (header, sum) = header_from(source)?;
        check_file_format(&header)?;
        file.expected.lock().start_from(&header).ok_or_else(|| damage("its header makes no sense"))?;
        file.expected.lock().note_written(0, sum);
        *file.changing.lock() = pages_claimed(&header);
        // redb would panic, at every start.
        if file.is_cut_short(&mut file.changing.lock()) {
            return Err(damage("it is shorter than its header says"));
        }
        Ok(file)
    }

    pub fn oldest_read(&self) -> Option<u64> {
        self.reads.oldest()
    }

    pub fn oldest_write(&self) -> Option<u64> {
        self.writes.oldest()
    }

    /// Whether the next process would find all of this file under `name`.
    pub fn is_in_place(&self, disk: &dyn Disk, name: &str) -> bool {
        is_named(disk, name, &*self.file) && !self.is_cut_short(&mut self.changing.lock())
    }

    /// It stays so, since growing again would only leave a hole.
    fn is_cut_short(&self, claimed: &mut u64) -> bool {
        if self.bytes().is_ok_and(|bytes| bytes / PAGE < *claimed) {
            *claimed = u64::MAX;
        }
        *claimed == u64::MAX
    }

    /// Its size, less the pages of checksums.
    fn bytes(&self) -> io::Result<u64> {
        let size = self.frozen.as_ref().map_or_else(|| self.file.size(), |frozen| Ok(frozen.size))?;
        Ok(size.saturating_sub(size.div_ceil(RUN_BYTES) * PAGE))
    }

    /// If a crash loses the mark, the next process finds the damage again when it reads that page.
    pub fn condemn(&self) {
        if let Err(error) = self.file.write_at(CONDEMNED_OFFSET, &[0xff; SUM_BYTES]).and_then(|()| self.file.sync()) {
            tracing::error!(%error, "cannot mark the database as damaged; empty this namenode's folder by hand");
        }
    }

    /// Reads one run from the disk itself, and checks each page in it that may be in use. It holds no snapshot, so it
    /// keeps no page from being used again.
    pub fn scrub(&self, scrub: Scrub) -> io::Result<Option<Scrub>> {
        let next = self.scrub_run(scrub);
        if !matches!(next, Ok(Some(_))) {
            self.is_suspect.store(next.is_err(), Ordering::Relaxed);
        }
        next
    }

    fn scrub_run(&self, scrub: Scrub) -> io::Result<Option<Scrub>> {
        // A page may lie before its parent, so after the first sweep we go round again for those that were passed.
        let is_due = |expected: &Expected| match expected {
            Expected::Named(_) => true,
            Expected::Seen(_) => !scrub.has_swept,
            Expected::Unknown | Expected::Within => false,
        };
        let Some(run) = self.expected.lock().next_run(scrub.run, is_due) else {
            return Ok((scrub.run > 0).then_some(Scrub { run: 0, has_swept: true }));
        };
        // All that the kernel forgets is read again, or a scrub would leave the whole store uncached.
        let (start, mut content) = (run * RUN_BYTES / FOLIO_BYTES_MAX * FOLIO_BYTES_MAX, Vec::new());
        let bytes = ((run + 1) * RUN_BYTES).next_multiple_of(FOLIO_BYTES_MAX) - start;
        self.file.forget_cached(start, bytes);
        _ = self.file.read_onto(start, self.file.size()?.saturating_sub(start).min(bytes) as usize, &mut content);
        let from_run = |offset: u64, out: &mut [u8]| {
            let held = content.get((offset - start) as usize..).and_then(|rest| rest.get(..out.len()));
            held.map(|held| out.copy_from_slice(held)).map_or_else(|| self.read_at(offset, out), Ok)
        };
        let check = |number, source: Source| {
            let expected = self.expected.lock().get(number);
            match expected {
                _ if !is_due(&expected) => Ok(()),
                _ if number == 0 => check_uncondemned(source).and_then(|()| self.read_header(&mut [], source)),
                Expected::Named(node) => self.read_pages(number, &mut vec![0; (node.pages() * PAGE) as usize], source),
                _ => self.read_pages(number, &mut [0; PAGE as usize], source),
            }
        };
        for number in run * PAGES_PER_STRIPE..(run + 1) * PAGES_PER_STRIPE {
            if check(number, &from_run).is_err() {
                // It may only have been written since.
                let _changing = self.changing.lock();
                check(number, &|offset, out| self.read_at(offset, out))?;
            }
        }
        Ok(Some(Scrub { run: run + 1, ..scrub }))
    }

    fn read_pages(&self, first: u64, out: &mut [u8], source: Source) -> io::Result<()> {
        let read_page = |(number, page): (u64, &mut [u8])| {
            let mut stored = Sum::default();
            source(sum_offset(number), &mut stored)?;
            source(page_offset(number), page)?;
            verify(number, page, &stored).map(|()| stored)
        };
        let sums = (first..).zip(out.chunks_mut(PAGE as usize)).map(read_page).collect::<io::Result<Vec<_>>>()?;
        let mut children = {
            let mut expected = self.expected.lock();
            expected.check(first, out, &sums)?;
            expected.newly_named.as_mut().map(std::mem::take).unwrap_or_default()
        };
        // A frozen copy is read from end to end, so the disk can fetch all of a branch's children at once.
        children.sort_unstable();
        for adjoining in children.chunk_by(|a, b| page_offset(*a) + PAGE == page_offset(*b)) {
            self.file.read_ahead(page_offset(adjoining[0]), adjoining.len() as u64 * PAGE);
        }
        Ok(())
    }

    fn read_header(&self, out: &mut [u8], source: Source) -> io::Result<()> {
        let (header, sum) = header_from(source)?;
        out.copy_from_slice(&header[..out.len()]);
        self.expected.lock().check(0, &header, &[sum])
    }

    fn write_header(&self, header: &[u8]) -> io::Result<()> {
        let mut sector = [0; SECTOR_BYTES];
        sector[..header.len()].copy_from_slice(header);
        let sum = sum(0, &sector[..HEADER_BYTES_MAX]);
        sector[HEADER_BYTES_MAX..].copy_from_slice(&sum);
        self.write_at(page_offset(0), &sector)?;
        self.expected.lock().note_written(0, sum);
        Ok(())
    }

    /// A file cut short has lost data. Any other error may pass, and says nothing of what the disk holds.
    fn read_at(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        let is_short = |error: &io::Error| error.kind() == io::ErrorKind::UnexpectedEof;
        let read = match &self.frozen {
            Some(frozen) => frozen.read_at(offset, out),
            None => self.file.read_at(offset, out),
        };
        read.map_err(|error| if is_short(&error) { damage(error) } else { error })
    }
}

fn check_uncondemned(source: Source) -> io::Result<()> {
    let mut mark = Sum::default();
    source(CONDEMNED_OFFSET, &mut mark)?;
    if mark == Sum::default() { Ok(()) } else { Err(damage("it is marked as damaged")) }
}

fn header_from(source: Source) -> io::Result<([u8; HEADER_BYTES_MAX], Sum)> {
    let mut sector = [0; SECTOR_BYTES];
    source(page_offset(0), &mut sector)?;
    let (header, stored) = sector.split_first_chunk().expect("a sector holds a header");
    verify(0, header, stored)?;
    Ok((*header, sum(0, header)))
}

impl StorageBackend for CheckedFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.bytes()?)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        let (mut changing, before) = (self.changing.lock(), self.len()?);
        self.is_cut_short(&mut changing);
        (len / PAGE..before / PAGE).for_each(|number| self.expected.lock().forget(number));
        let size = len + len.div_ceil(PAGES_PER_STRIPE * PAGE) * PAGE;
        self.keep_for_copies(size..u64::MAX)?;
        Ok(self.writes.counted(|| self.file.set_size(size))?)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let source: Source = &|offset, out| self.read_at(offset, out);
        let read = self.reads.counted(|| match first_page(offset, out.len()) {
            Some(first) => self.read_pages(first, out, source),
            None => self.read_header(out, source),
        });
        // Once redb hears of this it fails every reader, and another may stop the process before this one has a say.
        if read.as_ref().is_err_and(is_damage) && !self.is_condemned {
            self.condemn();
        }
        Ok(read?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut changing = self.changing.lock();
        let Some(first) = first_page(offset, data.len()) else {
            self.write_header(data)?;
            if !self.is_cut_short(&mut changing) {
                *changing = pages_claimed(data);
            }
            return Ok(());
        };
        for (number, page) in (first..).zip(data.chunks(PAGE as usize)) {
            let sum = sum(number, page);
            self.expected.lock().forget(number);
            self.write_at(sum_offset(number), &sum)?;
            self.write_at(page_offset(number), page)?;
            self.expected.lock().note_written(number, sum);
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
            self.writes.counted(|| self.file.write_back(start, end - start))?;
            start = end;
        }
        Ok(self.writes.counted(|| self.file.sync())?)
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
    (number + number / PAGES_PER_STRIPE + 1) * PAGE
}

fn sum_offset(number: u64) -> u64 {
    number / PAGES_PER_STRIPE * RUN_BYTES + number % PAGES_PER_STRIPE * SUM_BYTES as u64
}

/// The page's number takes part, which catches a run that is sound but in the wrong place.
fn sum(number: u64, page: &[u8]) -> Sum {
    let mut hasher = crc32fast::Hasher::new_with_initial(number as u32);
    hasher.update(page);
    hasher.finalize().to_le_bytes()
}

fn verify(number: u64, page: &[u8], stored: &[u8]) -> io::Result<()> {
    if sum(number, page) == stored { Ok(()) } else { Err(damage(format!("page {number} fails its checksum"))) }
}
