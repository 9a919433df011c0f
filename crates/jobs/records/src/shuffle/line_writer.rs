//! Buffered output: it gathers lines into large writes, each of which holds only whole lines.

use std::io::Write;

use crate::{Error, Result};

/// What a pipe holds.
const WRITE_BYTES: usize = 64 << 10;
/// A line no longer than this is copied as if it were this long, which takes no call.
const SHORT_LINE_BYTES: usize = 32;
/// Most lines come no more often than this, and writing spare copies is cheaper than guessing wrong when to stop.
const COPIES_AT_ONCE: usize = 4;

/// Each write to `out` is of whole lines.
pub struct LineWriter<'a> {
    out: &'a mut dyn Write,
    buffer: Vec<u8>,
    filled: usize,
    written_bytes: u64,
}

impl<'a> LineWriter<'a> {
    pub fn new(out: &'a mut dyn Write) -> LineWriter<'a> {
        LineWriter { out, buffer: vec![0; WRITE_BYTES], filled: 0, written_bytes: 0 }
    }

    /// How much has been put so far.
    pub fn bytes(&self) -> u64 {
        self.written_bytes + self.filled as u64
    }

    /// Puts the line `text[..bytes]`.
    #[inline(always)]
    pub fn put(&mut self, text: &[u8], bytes: usize) -> Result<()> {
        match (text.first_chunk::<SHORT_LINE_BYTES>(), self.buffer[self.filled..].first_chunk_mut()) {
            (Some(line), Some(room)) if bytes <= SHORT_LINE_BYTES => *room = *line,
            _ => return self.put_exactly(&text[..bytes]),
        }
        self.filled += bytes;
        Ok(())
    }

    /// Puts the line `text[..bytes]` as many times as `count`.
    #[inline(always)]
    pub fn put_copies(&mut self, text: &[u8], bytes: usize, mut count: usize) -> Result<()> {
        let Some(line) = text.first_chunk::<SHORT_LINE_BYTES>().filter(|_| bytes <= SHORT_LINE_BYTES) else {
            return (0..count).try_for_each(|_| self.put_exactly(&text[..bytes]));
        };
        while count > 0 {
            let Some(room) = self.buffer[self.filled..].first_chunk_mut::<{ COPIES_AT_ONCE * SHORT_LINE_BYTES }>()
            else {
                self.flush()?;
                continue;
            };
            (0..COPIES_AT_ONCE).for_each(|copy| room[copy * bytes..][..SHORT_LINE_BYTES].copy_from_slice(line));
            let copies = count.min(COPIES_AT_ONCE);
            self.filled += copies * bytes;
            count -= copies;
        }
        Ok(())
    }

    /// Returns how much was put in all.
    pub fn finish(mut self) -> Result<u64> {
        self.flush()?;
        Ok(self.written_bytes)
    }

    fn put_exactly(&mut self, line: &[u8]) -> Result<()> {
        if self.filled + line.len() > WRITE_BYTES {
            self.flush()?;
        }
        if line.len() > WRITE_BYTES {
            self.written_bytes += line.len() as u64;
            return self.out.write_all(line).map_err(Error::Write);
        }
        self.buffer[self.filled..][..line.len()].copy_from_slice(line);
        self.filled += line.len();
        Ok(())
    }

    #[cold]
    fn flush(&mut self) -> Result<()> {
        let filled = std::mem::take(&mut self.filled);
        self.written_bytes += filled as u64;
        self.out.write_all(&self.buffer[..filled]).map_err(Error::Write)
    }
}
