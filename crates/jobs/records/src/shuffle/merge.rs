//! A k-way merge of any number of sorted runs.
//!
//! A [`Tournament`] names the run whose line is next. While a run repeats a key it is not consulted at all, which is what
//! makes a hot key cheap. When the budget cannot buffer every run, groups of them are first merged into scratch.
//! A buffer grows to hold its run's longest lines. If that outgrows the budget, what is left is merged two runs at a time.

use std::cell::Cell;
use std::io::{self, Read, Write};

use super::key::measure_line;
use super::line_writer::LineWriter;
use super::scratch::{ScratchFile, blame_scratch};
use super::tournament::{LineKey, OffsetValueCode, RUNS_MAX, Tournament};
use super::{Partition, SortBudget};
use crate::{Error, LINE_BYTES_MAX, Result};

/// Small, so that hundreds of them stay in the cache. A buffer grows only once its run has proved long.
const BUFFER_BYTES_FIRST: usize = 4 << 10;
const BUFFER_BYTES_MAX: usize = 32 << 10;
/// Buffers stop growing when all together fill this much of the cache, or else every line would miss it.
const CACHED_BYTES_MAX: usize = 1 << 20;
const REFILLS_PER_DOUBLING: usize = 8;

/// A buffer that is larger than this no longer doubles.
const GROWTH_BYTES_MAX: usize = 32 << 20;

/// Writes the lines of `partition` to `out` in key order, in large pieces, and returns how many bytes that was.
///
/// Each run yields the bytes that [`RunIndex::locate`](super::RunIndex::locate) named. Runs are taken from the
/// iterator only as they are needed, at most one for each 32 KiB of the budget at a time, and dropped at their end.
pub fn merge<R: Read>(
    runs: impl IntoIterator<Item = R>,
    partition: &Partition,
    budget: &SortBudget,
    out: &mut dyn Write,
) -> Result<u64> {
    let fan_in = (budget.memory_bytes / BUFFER_BYTES_MAX).clamp(2, RUNS_MAX);
    let mut runs = runs.into_iter().peekable();
    let mut group: Vec<R> = runs.by_ref().take(fan_in).collect();
    if runs.peek().is_none() {
        return merge_at_once(group, partition, budget, out);
    }
    let mut scratch = ScratchFile::new(budget)?;
    let mut merged = Vec::new();
    while !group.is_empty() {
        merged.push(scratch.append(|file| merge_at_once(group, partition, budget, file))?);
        group = runs.by_ref().take(fan_in).collect();
    }
    let readers: Vec<_> = merged.into_iter().map(|range| Box::new(scratch.reader(range)) as Box<dyn Read>).collect();
    merge(readers, partition, budget, out).map_err(blame_scratch)
}

fn merge_at_once<R: Read>(
    runs: Vec<R>,
    partition: &Partition,
    budget: &SortBudget,
    out: &mut dyn Write,
) -> Result<u64> {
    let (from, until) = match partition {
        Partition::Hash { .. } => (&[][..], None),
        Partition::Range { from, until } => (&from[..], until.as_deref()),
    };
    let buffer_bytes_max = (CACHED_BYTES_MAX / runs.len().max(1)).clamp(2 * BUFFER_BYTES_FIRST, BUFFER_BYTES_MAX);
    let (grown_bytes, grown_bytes_max) = (Cell::new(0), if runs.len() > 2 { budget.memory_bytes } else { usize::MAX });
    let (mut cursors, mut runs) = (Vec::with_capacity(runs.len()), runs.into_iter());
    while let Some(run) = runs.next() {
        let mut cursor = RunCursor::new(run, buffer_bytes_max, &grown_bytes);
        while cursor.advance()? {
            if cursor.key().as_slice() >= from {
                cursors.push(cursor);
                break;
            }
        }
        if grown_bytes.get() > grown_bytes_max {
            let unopened = runs.map(|run| (Vec::new(), Some(run)));
            return merge_in_pairs(
                cursors.into_iter().map(RunCursor::into_rest).chain(unopened),
                partition,
                budget,
                out,
            );
        }
    }
    let until = until.map(|text| (LineKey { text, bytes: text.len() }.digit(0), text));

    let mut tournament = Tournament::new(cursors.len(), |run| cursors[run].key());
    let mut writer = LineWriter::new(out);
    while let Some(run) = tournament.winner() {
        if grown_bytes.get() > grown_bytes_max {
            let bytes = writer.finish()?;
            return Ok(bytes + merge_in_pairs(cursors.into_iter().map(RunCursor::into_rest), partition, budget, out)?);
        }
        let cursor = &mut cursors[run];
        if until.is_some_and(|until| (cursor.key().digit(0), cursor.key().as_slice()) >= until) {
            break;
        }
        let rank = loop {
            writer.put(&cursor.buffer[cursor.line.start..], cursor.line.bytes)?;
            if !cursor.advance()? {
                break OffsetValueCode::ENDED;
            }
            let (column, digit, previous_digit) = cursor.key().part_from(cursor.key_of(cursor.previous), 0);
            if digit != previous_digit {
                break OffsetValueCode::new(column, digit, run);
            }
        };
        tournament.replay(rank, |run| cursors[run].key());
    }
    writer.finish()
}

/// Each run is some bytes, and then all that its reader has.
#[cold]
fn merge_in_pairs<R: Read>(
    runs: impl Iterator<Item = (Vec<u8>, Option<R>)>,
    partition: &Partition,
    budget: &SortBudget,
    out: &mut dyn Write,
) -> Result<u64> {
    let (mut scratch, mut ranges) = (ScratchFile::new(budget)?, Vec::new());
    for (start, rest) in runs {
        ranges.push(scratch.append(|file| {
            file.write_all(&start).map_err(Error::Write)?;
            Ok(start.len() as u64 + rest.map_or(Ok(0), |rest| copy(rest, file))?)
        })?);
    }
    loop {
        let merge = |pair: &[_], out: &mut dyn Write| {
            let readers = pair.iter().cloned().map(|range| scratch.reader(range));
            merge_at_once(readers.collect(), partition, budget, out).map_err(blame_scratch)
        };
        if ranges.len() <= 2 {
            return merge(&ranges, out);
        }
        let mut next = ScratchFile::new(budget)?;
        ranges = ranges.chunks(2).map(|pair| next.append(|file| merge(pair, file))).collect::<Result<_>>()?;
        scratch = next;
    }
}

/// Unlike [`io::copy`], it tells which side has failed.
fn copy(mut from: impl Read, to: &mut dyn Write) -> Result<u64> {
    let (mut piece, mut bytes) = (Vec::new(), 0);
    while from.by_ref().take(BUFFER_BYTES_MAX as u64).read_to_end(&mut piece).map_err(Error::Read)? > 0 {
        to.write_all(&piece).map_err(Error::Write)?;
        bytes += piece.len() as u64;
        piece.clear();
    }
    Ok(bytes)
}

/// A run, with its current line and the one before.
struct RunCursor<'a, R> {
    /// None once it has been read to its end.
    run: Option<R>,
    buffer: Vec<u8>,
    /// Unless a line needs more.
    buffer_bytes_max: usize,
    /// By how much all the cursors of its merge have passed that.
    grown_bytes: &'a Cell<usize>,
    filled: usize,
    refills: usize,
    previous: BufferedLine,
    line: BufferedLine,
}

#[derive(Clone, Copy, Default)]
struct BufferedLine {
    start: usize,
    key_bytes: usize,
    bytes: usize,
}

impl<'a, R: Read> RunCursor<'a, R> {
    /// It starts before the first line.
    fn new(run: R, buffer_bytes_max: usize, grown_bytes: &'a Cell<usize>) -> Self {
        let (buffer, nothing) = (vec![0; BUFFER_BYTES_FIRST], BufferedLine::default());
        RunCursor {
            run: Some(run),
            buffer,
            buffer_bytes_max,
            grown_bytes,
            filled: 0,
            refills: 0,
            previous: nothing,
            line: nothing,
        }
    }

    /// From its current line on.
    fn into_rest(mut self) -> (Vec<u8>, Option<R>) {
        self.buffer.truncate(self.filled);
        self.buffer.drain(..self.line.start);
        (self.buffer, self.run)
    }

    #[inline(always)]
    fn key(&self) -> LineKey<'_> {
        self.key_of(self.line)
    }

    #[inline(always)]
    fn key_of(&self, line: BufferedLine) -> LineKey<'_> {
        LineKey { text: &self.buffer[line.start..], bytes: line.key_bytes }
    }

    /// False at the end of the run.
    #[inline(always)]
    fn advance(&mut self) -> Result<bool> {
        loop {
            let start = self.line.start + self.line.bytes;
            if let Some((key_bytes, bytes)) = measure_line(&self.buffer[start..self.filled]) {
                (self.previous, self.line) = (self.line, BufferedLine { start, key_bytes, bytes });
                return Ok(true);
            }
            if !self.refill()? {
                self.line = BufferedLine { start: self.filled, ..BufferedLine::default() };
                return Ok(false);
            }
        }
    }

    /// Keeps the current line and the unfinished one, and fills the rest of the buffer. False at the end of the run.
    #[cold]
    fn refill(&mut self) -> Result<bool> {
        let unfinished_bytes = self.filled - (self.line.start + self.line.bytes);
        if unfinished_bytes > LINE_BYTES_MAX {
            return Err(Error::line_too_long());
        }
        let Some(run) = &mut self.run else {
            return if unfinished_bytes == 0 {
                Ok(false)
            } else {
                Err(Error::malformed("a sorted run ends inside a line"))
            };
        };
        self.buffer.copy_within(self.line.start..self.filled, 0);
        self.filled -= std::mem::take(&mut self.line.start);
        self.refills += 1;
        let has_proved_long =
            self.refills.is_multiple_of(REFILLS_PER_DOUBLING) && 2 * self.buffer.len() <= self.buffer_bytes_max;
        if has_proved_long || self.buffer.len() - self.filled < (self.buffer.len() / 4).min(GROWTH_BYTES_MAX) {
            let added = self.buffer.len().min(GROWTH_BYTES_MAX);
            self.buffer.reserve_exact(added);
            self.buffer.resize(self.buffer.len() + added, 0);
            if self.buffer.len() > self.buffer_bytes_max {
                self.grown_bytes.set(self.grown_bytes.get() + added);
            }
        }
        while self.filled < self.buffer.len() {
            match run.read(&mut self.buffer[self.filled..]) {
                Ok(0) => {
                    self.run = None;
                    break;
                }
                Ok(bytes) => self.filled += bytes,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(Error::Read(error)),
            }
        }
        Ok(true)
    }
}
