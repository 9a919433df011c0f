//! Input splitting: a file is cut into byte ranges whose tasks, without talking to each other, see each record exactly
//! once.
//!
//! A split is a range of stored bytes. It *owns* the records that start after its first byte and no later than the
//! first byte of the next split; the first split also owns the record at offset 0. So a reader skips the record that it
//! lands in, and finishes the one that runs over its end.
//!
//! A reader that starts in the middle has to trust that what lies before it is well formed. That is sound because
//! every reader checks a little past what it owns: if a file is damaged, at least one of its splits fails.
//!
//! For example, cut `aa\nbbbb\ncc\n` at byte 5. The lines start at 0, 3 and 8. The first split owns `aa` and `bbbb`,
//! and reads past byte 5 to finish the latter. The second lands inside `bbbb`, skips to the newline, and owns `cc`.

mod bgzf;
mod fastq;
mod lines;
mod packing;
mod split;
mod stored;
mod text;

use std::io::Write;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Result;
use packing::Packing;
pub use split::{ReadAt, Split};
use text::Text;

/// How much of a file's beginning [`plan_splits`] wants to see.
pub const HEAD_BYTES: usize = 16 << 10;

/// What a record is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RecordFormat {
    /// A line of text. A NUL byte marks the file as binary, which is an error.
    #[default]
    Lines,
    /// A name, bases, `+` and qualities, which a task gets as four lines.
    Fastq,
    /// Two FASTQ records, the mates of a pair.
    FastqInterleaved,
    /// A whole file as it is stored, neither unpacked nor split.
    Bytes,
}

/// How a split is read.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub format: RecordFormat,
    /// Takes BGZF that lacks its empty last block, and so may have been cut short.
    pub allow_missing_eof: bool,
}

impl From<RecordFormat> for Reading {
    fn from(format: RecordFormat) -> Self {
        Self { format, allow_missing_eof: false }
    }
}

/// Cuts a file into splits of `split_bytes` stored bytes. An empty file is one empty split.
///
/// `head` is the file's first [`HEAD_BYTES`], or all of a shorter one. It is not looked at, and may be empty, when
/// `file_bytes <= split_bytes`. A file whose records cannot be found from its middle stays whole: one that is packed
/// other than as BGZF, wrapped FASTQ, and interleaved reads whose names do not show their pairing.
pub fn plan_splits(format: RecordFormat, file_bytes: u64, split_bytes: u64, head: &[u8]) -> Splits {
    let split_bytes = if is_splittable(format, head) { split_bytes } else { u64::MAX };
    plan_splits_of_first_release(format, file_bytes, split_bytes, head)
}

fn is_splittable(format: RecordFormat, head: &[u8]) -> bool {
    Packing::of(head).is_none_or(|packing| packing == Packing::Gzip)
        && !text::is_utf16(head)
        && (format == RecordFormat::Lines || fastq::has_four_line_reads(&text::unpack_head(head)))
}

/// As [`plan_splits`], for a job that the first release recorded. Its finished tasks are known by number, so its files
/// must be cut as they were then, even those that no task can read in pieces.
pub fn plan_splits_of_first_release(format: RecordFormat, file_bytes: u64, split_bytes: u64, head: &[u8]) -> Splits {
    let bgzf = file_bytes > split_bytes && bgzf::block_bytes(head).is_some();
    let stays_whole = file_bytes <= split_bytes
        || format == RecordFormat::Bytes
        || (Packing::of(head) == Some(Packing::Gzip) && !bgzf)
        || (format == RecordFormat::FastqInterleaved && !fastq::names_show_pairs(&text::unpack_head(head)));
    let step = if stays_whole { file_bytes } else { split_bytes }.max(1);
    Splits { numbers: 0..file_bytes.div_ceil(step).max(1) as usize, step, file_bytes, bgzf }
}

/// A file's splits, which may be too many to hold.
pub struct Splits {
    numbers: Range<usize>,
    step: u64,
    file_bytes: u64,
    bgzf: bool,
}

impl Iterator for Splits {
    type Item = Split;

    fn next(&mut self) -> Option<Split> {
        let Self { step, file_bytes, bgzf, .. } = *self;
        let start = self.numbers.next()? as u64 * step;
        Some(Split { start, end: file_bytes.min(start.saturating_add(step)), file_bytes, bgzf })
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.numbers.size_hint()
    }
}

impl ExactSizeIterator for Splits {}

impl Split {
    /// Writes this split's records, unpacked, to `out` in large pieces, and returns how many bytes that was.
    /// A last line that lacks its newline gets one. After an error, `out` may have received some of the records.
    pub fn copy_records(
        &self,
        reading: impl Into<Reading>,
        source: &mut dyn ReadAt,
        out: &mut dyn Write,
    ) -> Result<u64> {
        let Reading { format, allow_missing_eof } = reading.into();
        let copy = match format {
            RecordFormat::Lines => lines::copy,
            RecordFormat::Fastq => fastq::copy_reads,
            RecordFormat::FastqInterleaved => fastq::copy_pairs,
            RecordFormat::Bytes => return source.copy_to(self.start..self.end, out).map(|()| self.end - self.start),
        };
        let mut text = Text::open(*self, allow_missing_eof, source, out)?;
        copy(&mut text, self)?;
        text.finish()
    }
}
