//! Runs that do not fit in memory. They share one nameless file, so thousands of them cost one descriptor.

use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use super::Budget;
use crate::{Error, Result};

pub struct ScratchFile {
    file: File,
    bytes: u64,
}

impl ScratchFile {
    pub fn new(budget: &Budget) -> Result<ScratchFile> {
        Ok(ScratchFile { file: tempfile::tempfile_in(&budget.scratch).map_err(Error::Scratch)?, bytes: 0 })
    }

    /// Lets `write` add to the file, and returns where that went. `write` says how many bytes it wrote.
    pub fn append(&mut self, write: impl FnOnce(&mut dyn Write) -> Result<u64>) -> Result<Range<u64>> {
        let start = self.bytes;
        self.bytes += write(&mut self.file).map_err(|error| match error {
            Error::Write(cause) => Error::Scratch(cause),
            other => other,
        })?;
        Ok(start..self.bytes)
    }

    pub fn reader(&self, range: Range<u64>) -> impl Read {
        RangeReader { file: &self.file, range }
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
    file: &'a File,
    range: Range<u64>,
}

impl Read for RangeReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = (self.range.end - self.range.start).min(buffer.len() as u64) as usize;
        self.file.read_exact_at(&mut buffer[..bytes], self.range.start)?;
        self.range.start += bytes as u64;
        Ok(bytes)
    }
}
