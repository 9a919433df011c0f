//! Cutting a file into splits whose tasks, without talking to each other, see each record exactly once.
//!
//! A split is a range of stored bytes. It *owns* the records that start after its first byte and no later than the
//! first byte of the next split; the first split also owns the record at offset 0. So a reader skips the record that it
//! lands in, and finishes the one that runs over its end.
//!
//! A reader that starts in the middle has to trust that what lies before it is well formed. That is sound because
//! every reader checks a little past what it owns: if a file is damaged, at least one of its splits fails.

mod bgzf;
mod fastq;
mod lines;
mod text;

use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use serde::{Deserialize, Serialize};

use crate::{Error, Result};
use text::Text;

/// How much of a file's beginning [`plan_splits`] wants to see.
pub const HEAD_BYTES: usize = 16 << 10;

const PIECE_BYTES: usize = 64 << 10;
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];

/// What a record is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Format {
    /// A line of text. A NUL byte marks the file as binary, which is an error.
    #[default]
    Lines,
    /// Four lines: name, bases, `+`, qualities.
    Fastq,
    /// Two FASTQ records, the mates of a pair.
    FastqInterleaved,
    /// A whole file as it is stored, neither unpacked nor split.
    Bytes,
}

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

/// Cuts a file into splits of `split_bytes` stored bytes. An empty file is one empty split.
///
/// `head` is the file's first [`HEAD_BYTES`], or all of a shorter one. It is not looked at, and may be empty, when
/// `file_bytes <= split_bytes`. Plain gzip stays whole, as do interleaved reads whose names do not show their pairing.
pub fn plan_splits(
    format: Format,
    file_bytes: u64,
    split_bytes: u64,
    head: &[u8],
) -> impl ExactSizeIterator<Item = Split> + use<> {
    let bgzf = file_bytes > split_bytes && bgzf::block_bytes(head).is_some();
    let stays_whole = file_bytes <= split_bytes
        || format == Format::Bytes
        || (head.starts_with(&GZIP_MAGIC) && !bgzf)
        || (format == Format::FastqInterleaved && !fastq::names_show_pairs(&text::unpack_head(head)));
    let step = if stays_whole { file_bytes } else { split_bytes }.max(1);
    (0..file_bytes.div_ceil(step).max(1) as usize).map(move |number| {
        let start = number as u64 * step;
        Split { start, end: file_bytes.min(start.saturating_add(step)), file_bytes, bgzf }
    })
}

impl Split {
    /// Writes this split's records, unpacked, to `out` in large pieces, and returns how many bytes that was.
    /// A last line that lacks its newline gets one. After an error, `out` may have received some of the records.
    pub fn copy_records(&self, format: Format, source: &mut dyn ReadAt, out: &mut dyn Write) -> Result<u64> {
        let copy = match format {
            Format::Lines => lines::copy,
            Format::Fastq => fastq::copy_reads,
            Format::FastqInterleaved => fastq::copy_pairs,
            Format::Bytes => return source.copy_to(self.start..self.end, out).map(|()| self.end - self.start),
        };
        let mut text = Text::open(*self, source, out)?;
        copy(&mut text, self)?;
        text.finish()
    }

    fn is_whole_file(&self) -> bool {
        self.start == 0 && self.end == self.file_bytes
    }
}
