//! A sliding window on a split's unpacked text, which each format walks through, keeping or skipping as it goes.
//!
//! Positions count unpacked bytes from the split's start. The text runs on to the end of the *file*, and if it is not
//! empty it ends with a newline.

use std::io::{self, Read, Write};

use flate2::bufread::MultiGzDecoder;

use super::bgzf;
use super::packing::{Packing, Stream};
use super::split::{ReadAt, Split};
use super::stored::{STEP_BYTES, StoredBytes};
use crate::{Error, LINE_BYTES_MAX, Result};

enum Unpacker<'a> {
    Plain(StoredBytes<'a>),
    Stream(Box<Stream<'a>>),
    Bgzf(bgzf::BgzfBlocks<'a>),
    /// After a file's last stream.
    Ended,
}

impl<'a> Unpacker<'a> {
    /// For what `stored` has next, which is the file's start or follows a stream.
    fn open(mut stored: StoredBytes<'a>, allow_missing_eof: bool) -> Result<Self> {
        let (split, offset) = (stored.split, stored.offset());
        let head = stored.peek(bgzf::HEADER_BYTES)?;
        match Packing::of(head) {
            _ if bgzf::block_bytes(head).is_some() => {
                bgzf::BgzfBlocks::open(stored, split, allow_missing_eof).map(Self::Bgzf)
            }
            Some(packing) if split.is_whole_file() => Ok(Self::Stream(Box::new(Stream::open(packing, stored)?))),
            Some(packing) => Err(Error::Malformed(format!("a {packing} file cannot be split; submit the job afresh"))),
            None if offset == 0 => Ok(Self::Plain(stored)),
            None if head.is_empty() => Ok(Self::Ended),
            None => Err(Error::Malformed(format!(
                "the file is truncated or damaged: other bytes follow the end of its packed data, at byte {offset}"
            ))),
        }
    }

    /// Appends some text, or none at the end of the file.
    fn unpack_into(&mut self, text: &mut Vec<u8>, allow_missing_eof: bool) -> Result<()> {
        let held = text.len();
        while text.len() == held {
            let goes_on = match self {
                Self::Plain(stored) => return stored.read_into(text),
                Self::Stream(stream) => stream.unpack_into(text)?,
                Self::Bgzf(blocks) => match blocks.unpack_into(text)? {
                    bgzf::Found::Text | bgzf::Found::EndOfFile => return Ok(()),
                    bgzf::Found::OtherStream => false,
                },
                Self::Ended => return Ok(()),
            };
            if !goes_on {
                let mut rest = match std::mem::replace(self, Self::Ended) {
                    Self::Stream(stream) => stream.into_rest(),
                    Self::Bgzf(blocks) => blocks.into_rest(),
                    Self::Plain(_) | Self::Ended => unreachable!("nothing follows these"),
                };
                rest.skip_padding()?;
                *self = Self::open(rest, allow_missing_eof)?;
            }
        }
        Ok(())
    }

    /// The position at which the next split starts, or `u64::MAX` while that lies beyond what has been unpacked.
    fn boundary(&self) -> u64 {
        match self {
            Unpacker::Plain(stored) if stored.split.end < stored.split.file_bytes => {
                stored.split.end - stored.split.start
            }
            Unpacker::Plain(_) | Unpacker::Stream(_) | Unpacker::Ended => u64::MAX,
            Unpacker::Bgzf(blocks) => blocks.boundary().unwrap_or(u64::MAX),
        }
    }
}

pub struct Text<'a> {
    unpacker: Unpacker<'a>,
    allow_missing_eof: bool,
    out: &'a mut dyn Write,
    /// `gathered`, and then `buffer[kept..cursor]`, are kept but not yet written; `buffer[cursor..]` is the window.
    buffer: Vec<u8>,
    /// What was kept before the last gap, so that a gap after each record does not cost a write for each.
    gathered: Vec<u8>,
    kept: usize,
    cursor: usize,
    position: u64,
    mid_line: bool,
    written_bytes: u64,
}

impl<'a> Text<'a> {
    pub fn open(
        split: Split,
        allow_missing_eof: bool,
        source: &'a mut dyn ReadAt,
        out: &'a mut dyn Write,
    ) -> Result<Text<'a>> {
        let stored = StoredBytes::new(source, split);
        let unpacker = match split {
            Split { bgzf: true, .. } => Unpacker::Bgzf(bgzf::BgzfBlocks::open(stored, split, allow_missing_eof)?),
            Split { start: 0, .. } => Unpacker::open(stored, allow_missing_eof)?,
            _ => Unpacker::Plain(stored),
        };
        let buffer = Vec::with_capacity(2 * STEP_BYTES);
        let mut text = Text {
            unpacker,
            allow_missing_eof,
            out,
            buffer,
            gathered: Vec::new(),
            kept: 0,
            cursor: 0,
            position: 0,
            mid_line: false,
            written_bytes: 0,
        };
        if split.start == 0 && text.extend()? && is_utf16(text.window()) {
            return Err(Error::malformed("the file is UTF-16, as \"Unicode text\" is; save it as UTF-8"));
        }
        Ok(text)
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
        self.unpacker.unpack_into(&mut self.buffer, self.allow_missing_eof)?;
        if self.buffer.len() == held && self.mid_line {
            self.buffer.push(b'\n');
        }
        self.mid_line = self.buffer.last().is_some_and(|&last| last != b'\n');
        Ok(self.buffer.len() > held)
    }

    /// The offset in the window just past the first newline at or after `from`. None at the end of the file.
    /// A NUL byte on the way is an error.
    pub fn line_end(&mut self, mut from: usize) -> Result<Option<usize>> {
        loop {
            if let Some(found) = memchr::memchr2(b'\n', 0, &self.window()[from..]) {
                return if self.window()[from + found] == 0 {
                    Err(Error::nul_byte())
                } else {
                    Ok(Some(from + found + 1))
                };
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
    pub fn skip(&mut self, bytes: usize) {
        self.gathered.extend_from_slice(&self.buffer[self.kept..self.cursor]);
        self.keep(bytes);
        self.kept = self.cursor;
    }

    /// Sends `text` to the output in place of the window's first `bytes`.
    pub fn replace(&mut self, bytes: usize, text: &[u8]) {
        self.skip(bytes);
        self.gathered.extend_from_slice(text);
    }

    /// Drops the line that the split starts in, which an earlier split owns. False if no line starts in this split.
    pub fn skip_first_line(&mut self) -> Result<bool> {
        while self.position < self.boundary() && self.extend()? {
            if let Some(found) = memchr::memchr(b'\n', self.window()) {
                self.skip(found + 1);
                return Ok(self.position <= self.boundary());
            }
            self.skip(self.window().len());
        }
        Ok(false)
    }

    pub fn finish(mut self) -> Result<u64> {
        self.write_kept()?;
        Ok(self.written_bytes)
    }

    fn write_kept(&mut self) -> Result<()> {
        for piece in [&self.gathered, &self.buffer[self.kept..self.cursor]] {
            self.out.write_all(piece).map_err(Error::Write)?;
            self.written_bytes += piece.len() as u64;
        }
        self.gathered.clear();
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

/// By its byte order mark.
pub fn is_utf16(head: &[u8]) -> bool {
    matches!(head, [0xff, 0xfe, ..] | [0xfe, 0xff, ..])
}

/// As much text as a file's first bytes yield.
pub fn unpack_head(head: &[u8]) -> Vec<u8> {
    if Packing::of(head) != Some(Packing::Gzip) {
        return head.to_vec();
    }
    let mut text = Vec::new();
    // The head ends in the middle of the stream, so an error is expected; what came before it is kept.
    let _ = MultiGzDecoder::new(head).take(STEP_BYTES as u64).read_to_end(&mut text);
    text
}
