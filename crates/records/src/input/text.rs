//! A sliding window on a split's unpacked text, which each format walks through, keeping or skipping as it goes.
//!
//! Positions count unpacked bytes from the split's start. The text runs on to the end of the *file*, and if it is not
//! empty it ends with a newline.

use std::io::{self, BufRead, Read, Write};

use flate2::bufread::MultiGzDecoder;

use super::{GZIP_MAGIC, ReadAt, Split, bgzf};
use crate::{Error, LINE_BYTES_MAX, Result};

/// Read past a split's end along with its last bytes: usually enough to finish the last record.
const OVERHANG_BYTES: u64 = 4 << 10;
/// Small enough to stay in the cache between being read, checked and written.
const STEP_BYTES: usize = 64 << 10;

/// A file's stored bytes from a split's start onward, buffered.
pub struct Stored<'a> {
    source: &'a mut dyn ReadAt,
    split: Split,
    buffer: Vec<u8>,
    consumed: usize,
    /// The offset in the file of the byte after `buffer`.
    next_offset: u64,
    /// The source's own failure, which a gzip decoder in between must not pass off as damage.
    failure: Option<io::Error>,
}

impl Stored<'_> {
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

    /// Appends the next bytes to `text`, or none at the end of the file. Unless they were peeked at, they go straight there.
    fn read_into(&mut self, text: &mut Vec<u8>) -> Result<()> {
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

impl Read for Stored<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.fill_buf()?.read(buffer)?;
        self.consume(bytes);
        Ok(bytes)
    }
}

impl BufRead for Stored<'_> {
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

enum Unpacker<'a> {
    Plain(Stored<'a>),
    Gzip(Box<MultiGzDecoder<Stored<'a>>>),
    /// Empty only while it gives way to `Gzip`.
    Bgzf(Option<bgzf::Blocks<'a>>),
}

impl Unpacker<'_> {
    /// Appends some text, or none at the end of the file.
    fn unpack_into(&mut self, text: &mut Vec<u8>) -> Result<()> {
        match self {
            Unpacker::Plain(stored) => stored.read_into(text),
            Unpacker::Gzip(decoder) => match decoder.take(STEP_BYTES as u64).read_to_end(text) {
                Ok(_) => Ok(()),
                Err(damage) => Err(match decoder.get_mut().failure.take() {
                    Some(failure) => Error::Read(failure),
                    None => Error::Malformed(format!("the gzip file is truncated or damaged: {damage}")),
                }),
            },
            Unpacker::Bgzf(slot) => {
                let (blocks, held) = (slot.as_mut().expect("it is never left empty"), text.len());
                blocks.unpack_into(text)?;
                if text.len() > held || !blocks.is_at_plain_gzip()? {
                    return Ok(());
                }
                *self = Unpacker::Gzip(Box::new(MultiGzDecoder::new(slot.take().expect("just used").into_rest())));
                self.unpack_into(text)
            }
        }
    }

    /// The position at which the next split starts, or `u64::MAX` while that lies beyond what has been unpacked.
    fn boundary(&self) -> u64 {
        match self {
            Unpacker::Plain(stored) if stored.split.end < stored.split.file_bytes => {
                stored.split.end - stored.split.start
            }
            Unpacker::Plain(_) | Unpacker::Gzip(_) => u64::MAX,
            Unpacker::Bgzf(blocks) => blocks.as_ref().and_then(bgzf::Blocks::boundary).unwrap_or(u64::MAX),
        }
    }
}

pub struct Text<'a> {
    unpacker: Unpacker<'a>,
    out: &'a mut dyn Write,
    /// `buffer[kept..cursor]` is kept but not yet written; `buffer[cursor..]` is the window.
    buffer: Vec<u8>,
    kept: usize,
    cursor: usize,
    position: u64,
    mid_line: bool,
    written_bytes: u64,
}

impl<'a> Text<'a> {
    pub fn open(split: Split, source: &'a mut dyn ReadAt, out: &'a mut dyn Write) -> Result<Text<'a>> {
        let mut stored =
            Stored { source, split, buffer: Vec::new(), consumed: 0, next_offset: split.start, failure: None };
        let head = if split.start == 0 { stored.peek(bgzf::HEADER_BYTES)? } else { &[] };
        let unpacker = if split.bgzf || bgzf::block_bytes(head).is_some() {
            Unpacker::Bgzf(Some(bgzf::Blocks::open(stored, split)?))
        } else if head.starts_with(&GZIP_MAGIC) {
            Unpacker::Gzip(Box::new(MultiGzDecoder::new(stored)))
        } else {
            Unpacker::Plain(stored)
        };
        let buffer = Vec::with_capacity(2 * STEP_BYTES);
        Ok(Text { unpacker, out, buffer, kept: 0, cursor: 0, position: 0, mid_line: false, written_bytes: 0 })
    }

    pub fn window(&self) -> &[u8] {
        &self.buffer[self.cursor..]
    }

    /// Where the window starts.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// Records that start after this position belong to later splits. Exact whenever it lies within the window.
    pub fn boundary(&self) -> u64 {
        self.unpacker.boundary()
    }

    /// Makes the window longer, or returns false at the end of the file.
    pub fn extend(&mut self) -> Result<bool> {
        self.write_kept()?;
        self.buffer.drain(..self.cursor);
        (self.kept, self.cursor) = (0, 0);
        let held = self.buffer.len();
        if held > LINE_BYTES_MAX {
            return Err(Error::line_too_long());
        }
        self.unpacker.unpack_into(&mut self.buffer)?;
        if self.buffer.len() == held && self.mid_line {
            self.buffer.push(b'\n');
        }
        self.mid_line = self.buffer.last().is_some_and(|&last| last != b'\n');
        Ok(self.buffer.len() > held)
    }

    /// The offset in the window just past the first newline at or after `from`. None at the end of the file.
    pub fn line_end(&mut self, mut from: usize) -> Result<Option<usize>> {
        loop {
            if let Some(found) = memchr::memchr(b'\n', &self.window()[from..]) {
                return Ok(Some(from + found + 1));
            }
            from = self.window().len();
            if !self.extend()? {
                return Ok(None);
            }
        }
    }

    /// Sends the window's first `bytes` to the output.
    pub fn keep(&mut self, bytes: usize) {
        self.cursor += bytes;
        self.position += bytes as u64;
    }

    /// Drops the window's first `bytes`.
    pub fn skip(&mut self, bytes: usize) -> Result<()> {
        self.write_kept()?;
        self.keep(bytes);
        self.kept = self.cursor;
        Ok(())
    }

    /// Drops the line that the split starts in, which an earlier split owns. False if no line starts in this split.
    pub fn skip_first_line(&mut self) -> Result<bool> {
        while self.position < self.boundary() && self.extend()? {
            if let Some(found) = memchr::memchr(b'\n', self.window()) {
                self.skip(found + 1)?;
                return Ok(self.position <= self.boundary());
            }
            self.skip(self.window().len())?;
        }
        Ok(false)
    }

    pub fn finish(mut self) -> Result<u64> {
        self.write_kept()?;
        Ok(self.written_bytes)
    }

    fn write_kept(&mut self) -> Result<()> {
        self.out.write_all(&self.buffer[self.kept..self.cursor]).map_err(Error::Write)?;
        self.written_bytes += (self.cursor - self.kept) as u64;
        self.kept = self.cursor;
        Ok(())
    }
}

/// As much text as a file's first bytes yield.
pub fn unpack_head(head: &[u8]) -> Vec<u8> {
    if !head.starts_with(&GZIP_MAGIC) {
        return head.to_vec();
    }
    let mut text = Vec::new();
    // The head ends in the middle of the stream, so an error is expected; what came before it is kept.
    let _ = MultiGzDecoder::new(head).take(STEP_BYTES as u64).read_to_end(&mut text);
    text
}
