//! A sliding window on a split's unpacked text, which each format walks through, keeping or skipping as it goes.
//!
//! Positions count unpacked bytes from the split's start. The text runs on to the end of the *file*, and if it is not
//! empty it ends with a newline.

use std::io::{self, Read, Write};

use flate2::bufread::MultiGzDecoder;

use super::bgzf;
use super::split::{ReadAt, Split};
use super::stored::{STEP_BYTES, StoredBytes};
use crate::{Error, LINE_BYTES_MAX, Result};

pub const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];

enum Unpacker<'a> {
    Plain(StoredBytes<'a>),
    Gzip(Box<MultiGzDecoder<StoredBytes<'a>>>),
    /// Empty only while it gives way to `Gzip`.
    Bgzf(Option<bgzf::BgzfBlocks<'a>>),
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
            Unpacker::Bgzf(blocks) => blocks.as_ref().and_then(bgzf::BgzfBlocks::boundary).unwrap_or(u64::MAX),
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
        let mut stored = StoredBytes::new(source, split);
        let head = if split.start == 0 { stored.peek(bgzf::HEADER_BYTES)? } else { &[] };
        let unpacker = if split.bgzf || bgzf::block_bytes(head).is_some() {
            Unpacker::Bgzf(Some(bgzf::BgzfBlocks::open(stored, split)?))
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

    /// If the window is empty and the file is plain, keeps all but the last byte of the split. Those bytes go from the
    /// source to the output with no copy between, each piece once `check` has passed it.
    pub fn keep_rest_of_split(&mut self, check: fn(&[u8]) -> Result<()>) -> Result<()> {
        self.write_kept()?;
        let Unpacker::Plain(stored) = &mut self.unpacker else { return Ok(()) };
        // The last byte comes through the window, where a missing newline is noticed.
        let range = stored.next_offset..stored.split.end.saturating_sub(1);
        if range.is_empty() || stored.offset() < range.start || self.cursor < self.buffer.len() {
            return Ok(());
        }
        let mut out = CheckingWriter { out: self.out, check, failure: None };
        stored.source.copy_to(range.clone(), &mut out).map_err(|error| out.failure.take().unwrap_or(error))?;
        stored.next_offset = range.end;
        self.position += range.end - range.start;
        self.written_bytes += range.end - range.start;
        Ok(())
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

struct CheckingWriter<'a> {
    out: &'a mut dyn Write,
    check: fn(&[u8]) -> Result<()>,
    failure: Option<Error>,
}

impl Write for CheckingWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.failure = (self.check)(bytes).err();
        match self.failure {
            None => self.out.write_all(bytes).map(|()| bytes.len()),
            Some(_) => Err(io::ErrorKind::InvalidData.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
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
