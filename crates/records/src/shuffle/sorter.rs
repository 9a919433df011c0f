//! Sorting one map's output.
//!
//! Text stays where it arrived; what gets sorted is 24 bytes for each line, holding seven bytes of its key as an
//! integer. Lines that tie are given their next seven bytes and sorted again, so no comparison ever reads the text.
//! A line that repeats the last one of its key is only counted, so a map that prints `word 1` sorts each word once.

use std::hint::black_box;
use std::io::{self, Read, Write};
use std::ops::Range;

use super::key::{DIGIT_BYTES, Digit, Head, measure_line};
use super::partition::{Indexer, section_of};
use super::scratch::{ScratchFile, blame_scratch};
use super::{Budget, Partition, Partitioning, RunIndex, WRITE_BYTES, merge};
use crate::{Error, LINE_BYTES_MAX, Result};

/// Keeps every offset within a `u32`, with room for the longest line.
const MEMORY_BYTES_MAX: usize = 2 << 30;
const READ_BYTES: usize = 64 << 10;
/// An entry, and the room that a stable sort wants beside it.
const BYTES_PER_ENTRY: usize = 2 * size_of::<Entry>();
/// Repeats are looked for from half this many lines on, and past this many only if they are common.
const TRIAL_LINES: usize = 8 << 10;
const LATEST_PLACES: usize = 16 << 10;
const GROUP_LINES: usize = 64;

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
        let batch = Batch { sections: vec![Vec::new(); sections], ..Batch::default() };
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
    line_bytes: u32,
    /// How often the line came.
    count: u32,
}

/// The lines in memory.
#[derive(Default)]
struct Batch {
    text: Vec<u8>,
    /// Text beyond this is a line whose newline has not come yet.
    indexed_bytes: usize,
    lines: usize,
    entries: usize,
    sections: Vec<Vec<Entry>>,
    /// By a hash of the key, the last entry made. All lines of a key meet in one place here, so if that entry is of
    /// the same key it is that key's latest, and counting a repeat keeps the sort stable.
    latest: Vec<Latest>,
}

#[derive(Clone, Copy, Default)]
struct Latest {
    /// Of the entry's line. For a short line, this alone tells a repeat.
    head: Head,
    section: u32,
    index: u32,
    /// Not yet in the entry's count, which would be another cache miss for each.
    repeats: u32,
}

impl Latest {
    fn settle(&self, sections: &mut [Vec<Entry>]) {
        if self.repeats > 0 {
            sections[self.section as usize][self.index as usize].count += self.repeats;
        }
    }
}

#[derive(Clone, Copy)]
struct Line {
    head: Head,
    /// In `Batch::latest`.
    place: usize,
    offset: usize,
    key_bytes: usize,
    bytes: usize,
}

impl Batch {
    fn memory_bytes(&self) -> usize {
        self.text.len() + self.entries * BYTES_PER_ENTRY
    }

    fn index_new_lines(&mut self) -> u64 {
        // Once this is false it stays so, since no more repeats are found.
        let repeats_are_common = self.lines < TRIAL_LINES || self.entries < self.lines - self.lines / 8;
        if repeats_are_common && self.lines >= TRIAL_LINES / 2 {
            self.latest.resize(LATEST_PLACES, Latest::default());
        } else {
            self.stop_counting();
        }
        let (lines_before, mut group) = (self.lines, Vec::with_capacity(GROUP_LINES));
        loop {
            group.clear();
            group.extend(std::iter::from_fn(|| self.next_line()).take(GROUP_LINES));
            // Touched together, a group's places miss the cache together rather than one after another.
            black_box(group.iter().filter_map(|line| self.latest.get(line.place)).fold(0, |any, it| any | it.index));
            group.iter().for_each(|&line| self.add(line));
            self.lines += group.len();
            if group.len() < GROUP_LINES {
                return (self.lines - lines_before) as u64;
            }
        }
    }

    #[inline]
    fn next_line(&mut self) -> Option<Line> {
        let (offset, text) = (self.indexed_bytes, &self.text[self.indexed_bytes..]);
        let (key_bytes, bytes) = measure_line(text)?;
        let head = Head::new(text, bytes);
        self.indexed_bytes += bytes;
        Some(Line { head, place: head.hash_of_first(key_bytes) % LATEST_PLACES, offset, key_bytes, bytes })
    }

    fn stop_counting(&mut self) {
        std::mem::take(&mut self.latest).iter().for_each(|latest| latest.settle(&mut self.sections));
    }

    #[inline]
    fn add(&mut self, Line { head, place, offset, key_bytes, bytes: line_bytes }: Line) {
        let (text, mut latest) = (&self.text[offset..], self.latest.get_mut(place));
        if let Some(latest) = latest.as_mut().filter(|latest| latest.head == head && head != Head::default()) {
            let entry = || self.sections[latest.section as usize][latest.index as usize];
            if line_bytes <= Head::BYTES || entry().line(&self.text) == &text[..line_bytes] {
                latest.repeats += 1;
                return;
            }
        }
        let section = section_of(&text[..key_bytes], self.sections.len());
        if let Some(latest) = latest {
            latest.settle(&mut self.sections);
            *latest = Latest { head, section: section as u32, index: self.sections[section].len() as u32, repeats: 0 };
        }
        let digit = Digit::new(text, key_bytes);
        let (offset, key_bytes, line_bytes) = (offset as u32, key_bytes as u32, line_bytes as u32);
        self.sections[section].push(Entry { digit, offset, key_bytes, line_bytes, count: 1 });
        self.entries += 1;
    }

    /// Writes the whole lines as a run and forgets them. Returns where each section ended.
    fn drain_sorted(&mut self, out: &mut dyn Write) -> Result<Vec<u64>> {
        self.stop_counting();
        let mut pending = Vec::with_capacity(WRITE_BYTES + Head::BYTES);
        let mut ends = Vec::with_capacity(self.sections.len());
        let mut run_bytes = 0;
        for section in &mut self.sections {
            let mut entries = std::mem::take(section);
            sort_entries(&mut entries, &self.text);
            for entry in entries {
                let line = entry.line(&self.text);
                for _ in 0..entry.count {
                    if pending.len() + line.len() > WRITE_BYTES {
                        out.write_all(&pending).map_err(Error::Write)?;
                        pending.clear();
                    }
                    // Copying a fixed size and cutting it back takes no call, and most lines of a count are short.
                    match self.text[entry.offset as usize..].first_chunk::<{ Head::BYTES }>() {
                        Some(head) if line.len() <= Head::BYTES => {
                            let end = pending.len() + line.len();
                            pending.extend_from_slice(head);
                            pending.truncate(end);
                        }
                        _ => pending.extend_from_slice(line),
                    }
                }
                run_bytes += line.len() as u64 * u64::from(entry.count);
            }
            ends.push(run_bytes);
        }
        out.write_all(&pending).map_err(Error::Write)?;
        self.text.drain(..self.indexed_bytes);
        (self.indexed_bytes, self.lines, self.entries) = (0, 0, 0);
        Ok(ends)
    }
}

impl Entry {
    #[inline]
    fn line(self, text: &[u8]) -> &[u8] {
        &text[self.offset as usize..][..self.line_bytes as usize]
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

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::super::key::key_of;
    use super::*;

    #[test]
    fn counting_repeats_keeps_the_sort_stable_across_sections_and_spills() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut line = || format!("{}\t{}\n", 90_000 / random.random_range(1..90_000), random.random_range(0..20) / 19);
        let lines: Vec<String> = (0..200_000).map(|_| line()).collect();
        for (parts, memory_bytes) in [(1, 64 << 20), (7, 64 << 20), (7, 600 << 10)] {
            let budget = Budget { memory_bytes, scratch: std::env::temp_dir() };
            let (mut sorter, mut run) = (Sorter::new(Partitioning::Hash { parts }, budget), Vec::new());
            sorter.push(lines.concat().as_bytes()).unwrap();
            sorter.finish(&mut run).unwrap();
            let mut expected: Vec<&[u8]> = lines.iter().map(String::as_bytes).collect();
            expected.sort_by_key(|line| (section_of(key_of(line), parts as usize), key_of(line)));
            assert!(run == expected.concat());
        }
    }
}
