//! Buffered, sequential reading of a file's bytes as they are stored, before any decompression.

use std::io::{self, BufRead, Read};

use super::split::{ReadAt, Split};
use crate::{Error, Result};

/// Read past a split's end along with its last bytes: usually enough to finish the last record.
const OVERHANG_BYTES: u64 = 4 << 10;

/// Small enough to stay in the cache between being read, checked and written.
pub const STEP_BYTES: usize = 64 << 10;

/// A file's stored bytes from a split's start onward, buffered.
pub struct StoredBytes<'a> {
    pub source: &'a mut dyn ReadAt,
    pub split: Split,
    buffer: Vec<u8>,
    consumed: usize,
    /// The offset in the file of the byte after `buffer`.
    pub next_offset: u64,
    /// The source's own failure, which a decoder in between must not pass off as damage.
    pub failure: Option<io::Error>,
}

impl<'a> StoredBytes<'a> {
    pub fn new(source: &'a mut dyn ReadAt, split: Split) -> Self {
        Self { source, split, buffer: Vec::new(), consumed: 0, next_offset: split.start, failure: None }
    }

    pub fn offset(&self) -> u64 {
        self.next_offset - (self.buffer.len() - self.consumed) as u64
    }

    /// At least `bytes` bytes, unless the file ends first.
    pub fn peek(&mut self, bytes: usize) -> Result<&[u8]> {
        while self.buffer.len() - self.consumed < bytes && self.next_offset < self.split.file_bytes {
            self.buffer.drain(..self.consumed);
            self.consumed = 0;
            let mut buffer = std::mem::take(&mut self.buffer);
            self.fetch_into(&mut buffer)?;
            self.buffer = buffer;
        }
        Ok(&self.buffer[self.consumed..])
    }

    /// Moves past any zeros.
    pub fn skip_padding(&mut self) -> Result<()> {
        while let zeros @ 1.. = self.peek(1)?.iter().take_while(|&&byte| byte == 0).count() {
            self.consumed += zeros;
        }
        Ok(())
    }

    /// Appends the next bytes to `text`, or none at the end of the file. Unless they were peeked at, they go straight there.
    pub fn read_into(&mut self, text: &mut Vec<u8>) -> Result<()> {
        if self.consumed == self.buffer.len() {
            return self.fetch_into(text);
        }
        text.extend_from_slice(&self.buffer[self.consumed..]);
        self.consumed = self.buffer.len();
        Ok(())
    }

    fn fetch_into(&mut self, buffer: &mut Vec<u8>) -> Result<()> {
        let wanted = match self.split.end.checked_sub(self.next_offset) {
            Some(rest_of_split) if rest_of_split <= STEP_BYTES as u64 => rest_of_split + OVERHANG_BYTES,
            _ => STEP_BYTES as u64,
        };
        let (held, wanted) = (buffer.len(), wanted.min(self.split.file_bytes.saturating_sub(self.next_offset)));
        if wanted > 0 {
            buffer.resize(held + wanted as usize, 0);
            self.source.read_exact_at(self.next_offset, &mut buffer[held..]).map_err(Error::Read)?;
            self.next_offset += wanted;
        }
        Ok(())
    }
}

impl Read for StoredBytes<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.fill_buf()?.read(buffer)?;
        self.consume(bytes);
        Ok(bytes)
    }
}

impl BufRead for StoredBytes<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if let Err(Error::Read(failure)) = self.peek(1) {
            self.failure = Some(failure);
            return Err(io::ErrorKind::Other.into());
        }
        Ok(&self.buffer[self.consumed..])
    }

    fn consume(&mut self, bytes: usize) {
        self.consumed += bytes;
    }
}
