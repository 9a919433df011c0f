//! Sorting one map's output.
//!
//! Text stays where it arrived; what gets sorted is 16 bytes for each line, holding seven bytes of its key as an
//! integer. Lines that tie are given their next seven bytes and sorted again, so no comparison ever reads the text.

use std::io::{self, Read, Write};
use std::ops::Range;

use super::key::{DIGIT_BYTES, Digit, measure_line, rest_of_line};
use super::partition::{Indexer, section_of};
use super::scratch::{ScratchFile, blame_scratch};
use super::{Budget, Partition, Partitioning, RunIndex, WRITE_BYTES, merge};
use crate::{Error, LINE_BYTES_MAX, Result};

/// Keeps every offset within a `u32`, with room for the longest line.
const MEMORY_BYTES_MAX: usize = 2 << 30;
const READ_BYTES: usize = 64 << 10;
/// An entry, and the room that a stable sort wants beside it.
const BYTES_PER_LINE: usize = 2 * size_of::<Entry>();

/// Takes lines in any order, and writes them as one run.
///
/// ```
/// # use pactfs_records::{Budget, Partitioning, Sorter};
/// let budget = Budget { memory_bytes: 64 << 20, scratch: std::env::temp_dir() };
/// let mut sorter = Sorter::new(Partitioning::WHOLE, budget);
/// sorter.push(b"pear\t1\napple\t2\n")?;
/// let mut run = Vec::new();
/// sorter.finish(&mut run)?;
/// assert_eq!(run, b"apple\t2\npear\t1\n");
/// # Ok::<(), pactfs_records::Error>(())
/// ```
pub struct Sorter {
    partitioning: Partitioning,
    budget: Budget,
    batch: Batch,
    scratch: Option<ScratchFile>,
    /// For each section, where each spill put it.
    spilled: Vec<Vec<Range<u64>>>,
    lines: u64,
    bytes: u64,
}

impl Sorter {
    pub fn new(partitioning: Partitioning, budget: Budget) -> Sorter {
        let sections = partitioning.sections();
        let batch = Batch { text: Vec::new(), indexed_bytes: 0, lines: 0, sections: vec![Vec::new(); sections] };
        Sorter { partitioning, budget, batch, scratch: None, spilled: vec![Vec::new(); sections], lines: 0, bytes: 0 }
    }

    /// Takes more text, cut anywhere.
    pub fn push(&mut self, text: &[u8]) -> Result<()> {
        for piece in text.chunks(READ_BYTES) {
            self.batch.text.extend_from_slice(piece);
            self.bytes += piece.len() as u64;
            if self.batch.text.len() - self.batch.indexed_bytes > LINE_BYTES_MAX {
                return Err(Error::line_too_long());
            }
            // Without this test, a long line would be searched again from its start for every piece.
            if memchr::memrchr(b'\n', piece).is_some() {
                self.lines += self.batch.index_new_lines();
                if self.batch.memory_bytes() >= self.budget.memory_bytes.min(MEMORY_BYTES_MAX) {
                    self.spill()?;
                }
            }
        }
        Ok(())
    }

    /// Takes all that `source` has, such as a command's stdout.
    pub fn read_from(&mut self, source: &mut dyn Read) -> Result<()> {
        let mut buffer = vec![0; READ_BYTES];
        loop {
            match source.read(&mut buffer) {
                Ok(0) => return Ok(()),
                Ok(bytes) => self.push(&buffer[..bytes])?,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(Error::Read(error)),
            }
        }
    }

    /// How many whole lines have been taken.
    pub fn lines(&self) -> u64 {
        self.lines
    }

    /// How many bytes have been taken.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Writes the run to `out` in large pieces. A last line that lacks its newline gets one.
    pub fn finish(mut self, out: &mut dyn Write) -> Result<RunIndex> {
        if self.batch.indexed_bytes < self.batch.text.len() {
            self.push(b"\n")?;
        }
        let mut indexer = Indexer::new(self.partitioning, self.bytes, out);
        if self.scratch.is_some() {
            self.spill()?;
        }
        let section_ends = match &self.scratch {
            None => self.batch.drain_sorted(&mut indexer)?,
            Some(scratch) => {
                // The merge's buffers take the batch's place in the budget.
                drop(self.batch);
                let mut ends = Vec::with_capacity(self.spilled.len());
                let mut offset = 0;
                for (number, spills) in (0..).zip(self.spilled) {
                    let runs = spills.into_iter().map(|range| scratch.reader(range));
                    offset +=
                        merge(runs, &Partition::Hash { number }, &self.budget, &mut indexer).map_err(blame_scratch)?;
                    ends.push(offset);
                }
                ends
            }
        };
        Ok(indexer.finish(section_ends))
    }

    /// Feeds these lines, sorted, to a combiner's `stdin`, and meanwhile takes its `stdout` into `combined`.
    ///
    /// One process serves all partitions: make `self` with [`Partitioning::WHOLE`], and `combined` with the job's
    /// partitioning. The combiner may print any keys in any order, and need not read all of its input.
    pub fn combine(self, mut stdin: impl Write + Send, mut stdout: impl Read, combined: &mut Sorter) -> Result<()> {
        std::thread::scope(|scope| {
            let feeder = scope.spawn(move || match self.finish(&mut stdin) {
                Err(Error::Write(cause)) if cause.kind() == io::ErrorKind::BrokenPipe => Ok(()),
                fed => fed.map(drop),
            });
            let taken = combined.read_from(&mut stdout);
            // After a failure, this is what ends a combiner that is waiting to print, and so frees the feeder.
            drop(stdout);
            taken.and(feeder.join().expect("sorting does not panic"))
        })
    }

    fn spill(&mut self) -> Result<()> {
        let scratch = match &mut self.scratch {
            Some(scratch) => scratch,
            none => none.insert(ScratchFile::new(&self.budget)?),
        };
        let mut ends = Vec::new();
        let run = scratch.append(|file| {
            ends = self.batch.drain_sorted(file)?;
            Ok(ends.last().copied().unwrap_or(0))
        })?;
        let mut start = run.start;
        for (spills, end) in self.spilled.iter_mut().zip(ends) {
            spills.push(start..run.start + end);
            start = run.start + end;
        }
        Ok(())
    }
}

#[derive(Clone, Copy)]
struct Entry {
    digit: Digit,
    offset: u32,
    key_bytes: u32,
}

/// The lines in memory.
struct Batch {
    text: Vec<u8>,
    /// Text beyond this is a line whose newline has not come yet.
    indexed_bytes: usize,
    lines: usize,
    sections: Vec<Vec<Entry>>,
}

impl Batch {
    fn memory_bytes(&self) -> usize {
        self.text.len() + self.lines * BYTES_PER_LINE
    }

    fn index_new_lines(&mut self) -> u64 {
        let (mut offset, mut lines) = (self.indexed_bytes, 0);
        while let Some((key_bytes, line_bytes)) = measure_line(&self.text[offset..]) {
            let line = &self.text[offset..];
            let section = section_of(&line[..key_bytes], self.sections.len());
            let digit = Digit::new(line, key_bytes);
            self.sections[section].push(Entry { digit, offset: offset as u32, key_bytes: key_bytes as u32 });
            offset += line_bytes;
            lines += 1;
        }
        self.indexed_bytes = offset;
        self.lines += lines;
        lines as u64
    }

    /// Writes the whole lines as a run and forgets them. Returns where each section ended.
    fn drain_sorted(&mut self, out: &mut dyn Write) -> Result<Vec<u64>> {
        let mut pending = Vec::with_capacity(WRITE_BYTES);
        let mut ends = Vec::with_capacity(self.sections.len());
        let mut run_bytes = 0;
        for section in &mut self.sections {
            let mut entries = std::mem::take(section);
            sort_entries(&mut entries, &self.text);
            for entry in entries {
                let line = entry.line(&self.text);
                if pending.len() + line.len() > WRITE_BYTES {
                    out.write_all(&pending).map_err(Error::Write)?;
                    pending.clear();
                }
                pending.extend_from_slice(line);
                run_bytes += line.len() as u64;
            }
            ends.push(run_bytes);
        }
        out.write_all(&pending).map_err(Error::Write)?;
        self.text.drain(..self.indexed_bytes);
        (self.indexed_bytes, self.lines) = (0, 0);
        Ok(ends)
    }
}

impl Entry {
    #[inline]
    fn line(self, text: &[u8]) -> &[u8] {
        let line = &text[self.offset as usize..];
        let key_bytes = self.key_bytes as usize;
        &line[..key_bytes + rest_of_line(&line[key_bytes..]).expect("indexed lines are whole")]
    }
}

fn sort_entries(entries: &mut [Entry], text: &[u8]) {
    // A list and not recursion, since keys may agree for megabytes.
    let mut unsorted = vec![(entries, 0)];
    while let Some((entries, depth)) = unsorted.pop() {
        if depth > 0 {
            for entry in entries.iter_mut() {
                entry.digit = Digit::new(&text[entry.offset as usize + depth..], entry.key_bytes as usize - depth);
            }
        }
        entries.sort_by_key(|entry| entry.digit);
        let ties = entries.chunk_by_mut(|a, b| a.digit == b.digit);
        unsorted
            .extend(ties.filter(|tie| tie.len() > 1 && !tie[0].digit.is_last()).map(|tie| (tie, depth + DIGIT_BYTES)));
    }
}
