//! The in-memory phase of the external sort: a multikey sort of the lines that fit in the budget.
//!
//! Text is read straight into one buffer. What gets sorted is an [`SortEntry`] for each line, which holds ten bytes of its
//! key. Lines that tie are given ten bytes from where they first differ and sorted again, so no comparison ever reads
//! the text. Lines that come in order, as a combiner's do, are only checked.

use std::hint::black_box;
use std::io::{self, Read, Write};

use super::entry::{self, SortEntry};
use super::key::{Digit, WORD_BYTES, common_bytes};
use super::line::{LineSpan, Scan};
use super::line_writer::LineWriter;
use super::partition::section_of;
use super::repeats::Repeats;
use crate::{Error, LINE_BYTES_MAX, Result};

const READ_BYTES: usize = 64 << 10;
const LONG_TEXT_BYTES: usize = 2 << 20;
const LONG_TEXT_ROOM_BYTES: usize = 32 << 20;
/// Keeps every offset within a `u32`, with room for the longest line.
const MEMORY_BYTES_MAX: usize = 2 << 30;
/// Keeps every count within a `u32`.
const SEEN_LINES_MAX: usize = 1 << 31;
/// A line, and what sorting wants beside it.
const BYTES_PER_LINE: usize = size_of::<LineSpan>() + 2 * size_of::<SortEntry>();
/// Lines are fetched for writing this many at a time.
const GROUP_LINES: usize = 64;

#[derive(Default)]
pub struct LineBatch {
    /// Beyond `filled` it is room to read into.
    text: Vec<u8>,
    filled: usize,
    /// Text beyond this is a line whose newline has not come yet.
    indexed_bytes: usize,
    lines: Vec<LineSpan>,
    repeats: Repeats,
}

impl LineBatch {
    pub fn is_full(&self, memory_bytes: usize) -> bool {
        let used_bytes = self.filled + self.lines.len() * BYTES_PER_LINE;
        !self.lines.is_empty()
            && (used_bytes >= memory_bytes.min(MEMORY_BYTES_MAX) || self.seen_lines() >= SEEN_LINES_MAX)
    }

    /// Text that has proved long gets its room at once. Doubling would copy it and fault it in again at each step, and
    /// buffers of one size are used again by the allocator.
    pub fn make_room_if_long(&mut self, memory_bytes: usize) {
        if self.filled >= LONG_TEXT_BYTES {
            self.text.reserve_exact(LONG_TEXT_ROOM_BYTES.min(memory_bytes / 2).saturating_sub(self.text.len()));
        }
    }

    pub fn ends_inside_a_line(&self) -> bool {
        self.indexed_bytes < self.filled
    }

    /// Reads once. Returns how many bytes came, and how many lines they ended.
    pub fn read_from(&mut self, source: &mut dyn Read) -> Result<(usize, usize)> {
        let start = self.filled;
        self.text.resize(self.text.len().max(start + READ_BYTES), 0);
        let bytes = loop {
            match source.read(&mut self.text[start..start + READ_BYTES]) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                read => break read.map_err(Error::Read)?,
            }
        };
        self.filled += bytes;
        if self.filled - self.indexed_bytes > LINE_BYTES_MAX {
            return Err(Error::line_too_long());
        }
        // Without this test, a long line would be searched again from its start for every read.
        let has_newline = memchr::memrchr(b'\n', &self.text[start..self.filled]).is_some();
        Ok((bytes, if has_newline { self.index_lines() } else { 0 }))
    }

    fn seen_lines(&self) -> usize {
        self.lines.len() + self.repeats.found()
    }

    /// Returns how many there were.
    fn index_lines(&mut self) -> usize {
        let (seen_before, kept_before, start) = (self.seen_lines(), self.lines.len(), self.indexed_bytes);
        let mut scan = Scan { text: &self.text[..self.filled], offset: start };
        self.repeats.sift(&mut scan, &mut self.lines);
        self.indexed_bytes = scan.offset;
        let (seen, kept) = (self.seen_lines() - seen_before, self.lines.len() - kept_before);
        if kept < seen - seen / 4 {
            self.close_gaps(kept_before, start);
        }
        seen
    }

    /// Drops the text of repeats, by moving the lines from `first_line` on down to `end`.
    fn close_gaps(&mut self, first_line: usize, mut end: usize) {
        for line in &mut self.lines[first_line..] {
            let (offset, bytes) = (line.offset as usize, line.bytes as usize);
            // A fixed size takes no call. What it copies in excess must land in the gap.
            if bytes <= WORD_BYTES && end + WORD_BYTES <= offset && offset + WORD_BYTES <= self.text.len() {
                self.text.copy_within(offset..offset + WORD_BYTES, end);
            } else {
                self.text.copy_within(offset..offset + bytes, end);
            }
            line.offset = end as u32;
            end += bytes;
        }
        self.move_unfinished_line(end);
    }

    fn move_unfinished_line(&mut self, offset: usize) {
        self.text.copy_within(self.indexed_bytes..self.filled, offset);
        self.filled -= self.indexed_bytes - offset;
        self.indexed_bytes = offset;
    }

    /// Writes the whole lines as a run and forgets them. Returns where each section ended.
    pub fn drain_sorted(&mut self, sections: usize, out: &mut dyn Write) -> Result<Vec<u64>> {
        self.repeats = Repeats::default();
        let depth = self.depth_of_difference(0..self.lines.len(), 0);
        let (mut entries, entry_ends) = self.entries_by_section(sections, depth);
        let (mut writer, mut ends, mut start) = (LineWriter::new(out), Vec::with_capacity(sections), 0);
        let mut spare = Vec::new();
        for end in entry_ends {
            self.sort(&mut entries[start..end], depth, &mut spare);
            entries[start..end].chunks(GROUP_LINES).try_for_each(|group| self.write(group, &mut writer))?;
            ends.push(writer.bytes());
            start = end;
        }
        writer.finish()?;
        self.move_unfinished_line(0);
        self.lines.clear();
        Ok(ends)
    }

    fn write(&self, group: &[SortEntry], writer: &mut LineWriter) -> Result<()> {
        // Fetched together, the lines miss the cache together rather than one after another.
        let mut lines = [LineSpan::default(); GROUP_LINES];
        let mut touched = 0;
        for (line, entry) in lines.iter_mut().zip(group) {
            *line = self.lines[entry.number()];
            touched |= self.text[line.offset as usize];
        }
        black_box(touched);
        lines[..group.len()]
            .iter()
            .try_for_each(|line| writer.put_copies(line.onward(&self.text), line.bytes as usize, line.count as usize))
    }

    /// An entry for each line, section after section, and where among them each section ends.
    fn entries_by_section(&self, sections: usize, depth: usize) -> (Vec<SortEntry>, Vec<usize>) {
        let entries = (0..self.lines.len()).map(|number| self.entry(number, depth));
        if sections == 1 {
            return (entries.collect(), vec![self.lines.len()]);
        }
        let homes: Vec<u32> = self.lines.iter().map(|line| section_of(line.key(&self.text), sections) as u32).collect();
        let (mut dealt, mut ends) = (vec![SortEntry::default(); self.lines.len()], vec![0; sections]);
        entry::deal(entries, homes.iter().map(|&home| home as usize), &mut ends, &mut dealt);
        (dealt, ends)
    }

    #[inline(always)]
    fn entry(&self, number: usize, depth: usize) -> SortEntry {
        let line = self.lines[number];
        SortEntry::new(Digit::new(&line.onward(&self.text)[depth..], line.key_bytes as usize - depth), number)
    }

    fn sort(&self, entries: &mut [SortEntry], depth: usize, spare: &mut Vec<SortEntry>) {
        // A list and not recursion, since keys may part ways at a million depths.
        let (mut next, mut unsorted) = (Some((entries, depth)), Vec::new());
        while let Some((entries, depth)) = next {
            entry::sort(entries, spare);
            for tie in entries.chunk_by_mut(|a, b| a.digit() == b.digit()) {
                if tie.len() > 1 && !tie[0].digit().is_last() {
                    let depth = self.depth_of_difference(tie.iter().map(|entry| entry.number()), depth + Digit::BYTES);
                    tie.iter_mut().for_each(|entry| *entry = self.entry(entry.number(), depth));
                    unsorted.push((tie, depth));
                }
            }
            next = unsorted.pop();
        }
    }

    /// How far these lines' keys agree, given that they do up to `depth`. Less than a digit more is not worth a search.
    fn depth_of_difference(&self, numbers: impl Iterator<Item = usize>, depth: usize) -> usize {
        let mut rests = numbers.map(|number| &self.lines[number].key(&self.text)[depth..]);
        let first = rests.next().unwrap_or_default();
        let shared = rests.try_fold(first, |shared, rest| {
            (shared.len() >= Digit::BYTES).then(|| &shared[..common_bytes(shared, rest)])
        });
        depth + shared.map_or(0, <[u8]>::len)
    }
}
