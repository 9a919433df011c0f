//! An input split, which is a byte range of a file, and the interface through which that file is read.

use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

const PIECE_BYTES: usize = 64 << 10;

/// A file that can be read at any offset.
pub trait ReadAt {
    /// Fills all of `buffer`. Callers stay within the file's size, ask for about 64 KiB at a time, and move forward.
    fn read_exact_at(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// A source that has the bytes in memory can spare this copy.
    fn copy_to(&mut self, range: Range<u64>, out: &mut dyn Write) -> Result<()> {
        let mut buffer = vec![0; PIECE_BYTES];
        for offset in range.clone().step_by(PIECE_BYTES) {
            let piece = &mut buffer[..(range.end - offset).min(PIECE_BYTES as u64) as usize];
            self.read_exact_at(offset, piece).map_err(Error::Read)?;
            out.write_all(piece).map_err(Error::Write)?;
        }
        Ok(())
    }
}

impl ReadAt for &[u8] {
    fn read_exact_at(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let rest = usize::try_from(offset).ok().and_then(|offset| self.get(offset..)).unwrap_or_default();
        io::Read::read_exact(&mut &*rest, buffer)
    }
}

impl ReadAt for std::fs::File {
    fn read_exact_at(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        FileExt::read_exact_at(self, buffer, offset)
    }
}

/// One map task's share of a file: stored bytes `start..end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    pub start: u64,
    pub end: u64,
    pub file_bytes: u64,
    /// Tells a reader that starts in the middle what it cannot see for itself.
    pub bgzf: bool,
}

impl Split {
    pub(super) fn is_whole_file(&self) -> bool {
        self.start == 0 && self.end == self.file_bytes
    }
}
