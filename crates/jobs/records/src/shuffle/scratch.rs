//! Spill files, for runs that do not fit in memory. They share one nameless file, so thousands of them cost one
//! descriptor.
//!
//! The file is a series of pages, each followed by its checksum, and no byte is given back before its page has been
//! checked. The last page stays in memory until it is full.

use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::SortBudget;
use crate::{Error, Result};

const PAGE_BYTES: usize = 4 << 10;
const STORED_PAGE_BYTES: usize = PAGE_BYTES + size_of::<u64>();
const PAGES_AT_ONCE_MAX: usize = 64;

pub struct ScratchFile {
    file: File,
    stored_pages: u64,
    last_page: Vec<u8>,
}

impl Write for ScratchFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let bytes = &bytes[..bytes.len().min(PAGES_AT_ONCE_MAX * PAGE_BYTES)];
        self.last_page.extend_from_slice(bytes);
        let mut stored = Vec::with_capacity(self.last_page.len() / PAGE_BYTES * STORED_PAGE_BYTES);
        for page in self.last_page.chunks_exact(PAGE_BYTES) {
            stored.extend_from_slice(page);
            stored.extend(checksum(page, self.stored_pages));
            self.stored_pages += 1;
        }
        self.last_page.drain(..self.last_page.len() / PAGE_BYTES * PAGE_BYTES);
        self.file.write_all(&stored).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// With its number, so that a page in the wrong place fails too.
fn checksum(page: &[u8], number: u64) -> [u8; 8] {
    xxh3_64_with_seed(page, number).to_le_bytes()
}

impl ScratchFile {
    pub fn new(budget: &SortBudget) -> Result<ScratchFile> {
        let file = tempfile::tempfile_in(&budget.scratch).map_err(Error::Scratch)?;
        Ok(ScratchFile { file, stored_pages: 0, last_page: Vec::new() })
    }

    /// Lets `write` add to the file, and returns where that went. `write` says how many bytes it wrote.
    pub fn append(&mut self, write: impl FnOnce(&mut dyn Write) -> Result<u64>) -> Result<Range<u64>> {
        let start = self.stored_pages * PAGE_BYTES as u64 + self.last_page.len() as u64;
        let bytes = write(self).map_err(|error| match error {
            Error::Write(cause) => Error::Scratch(cause),
            other => other,
        })?;
        Ok(start..start + bytes)
    }

    pub fn reader(&self, range: Range<u64>) -> impl Read {
        RangeReader { scratch: self, range }
    }

    /// Fills the start of `buffer`, and returns how much of it.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let (first, mut skipped) = (offset / PAGE_BYTES as u64, offset as usize % PAGE_BYTES);
        if first == self.stored_pages {
            return (&self.last_page[skipped..]).read(buffer);
        }
        let wanted = (skipped + buffer.len()).div_ceil(PAGE_BYTES).min(PAGES_AT_ONCE_MAX);
        let mut pages = vec![0; (self.stored_pages - first).min(wanted as u64) as usize * STORED_PAGE_BYTES];
        self.file.read_exact_at(&mut pages, first * STORED_PAGE_BYTES as u64)?;
        let mut filled = 0;
        for (number, (page, sum)) in (first..).zip(pages.chunks(STORED_PAGE_BYTES).map(|it| it.split_at(PAGE_BYTES))) {
            if sum != checksum(page, number) {
                return Err(io::Error::other("a scratch file fails its checksum"));
            }
            filled += (&page[std::mem::take(&mut skipped)..]).read(&mut buffer[filled..])?;
        }
        Ok(filled)
    }
}

/// For the result of reading only from scratch files.
pub fn blame_scratch(error: Error) -> Error {
    match error {
        Error::Read(cause) => Error::Scratch(cause),
        other => other,
    }
}

struct RangeReader<'a> {
    scratch: &'a ScratchFile,
    range: Range<u64>,
}

impl Read for RangeReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let wanted = (self.range.end - self.range.start).min(buffer.len() as u64) as usize;
        let bytes = self.scratch.read_at(&mut buffer[..wanted], self.range.start)?;
        self.range.start += bytes as u64;
        Ok(bytes)
    }
}
