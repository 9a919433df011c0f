//! Merging any number of sorted runs.
//!
//! A tournament tree keeps at each match the run that lost it, with the start of that run's key, so the next line
//! costs one integer comparison a level. While a run repeats a key the tree is not consulted at all, which is what
//! makes a hot key cheap. When the budget cannot buffer every run, groups of them are first merged into scratch.

use std::io::{self, Read, Write};

use super::key::{Prefix, measure_line};
use super::scratch::{ScratchFile, blame_scratch};
use super::{Budget, Partition, WRITE_BYTES};
use crate::{Error, LINE_BYTES_MAX, Result};

/// Small, since most runs of a job with thousands of maps are; a buffer doubles for as long as its run fills it.
const BUFFER_BYTES_FIRST: usize = 4 << 10;
const BUFFER_BYTES_MAX: usize = 32 << 10;

/// Writes the lines of `partition` to `out` in key order, in large pieces, and returns how many bytes that was.
///
/// Each run yields the bytes that [`RunIndex::locate`](super::RunIndex::locate) named. Runs are taken from the
/// iterator only as they are needed, at most one for each 32 KiB of the budget at a time, and dropped at their end.
pub fn merge<R: Read>(
    runs: impl IntoIterator<Item = R>,
    partition: &Partition,
    budget: &Budget,
    out: &mut dyn Write,
) -> Result<u64> {
    let fan_in = (budget.memory_bytes / BUFFER_BYTES_MAX).max(2);
    let mut runs = runs.into_iter().peekable();
    let mut group: Vec<R> = runs.by_ref().take(fan_in).collect();
    if runs.peek().is_none() {
        return merge_at_once(group, partition, out);
    }
    let mut scratch = ScratchFile::new(budget)?;
    let mut merged = Vec::new();
    while !group.is_empty() {
        merged.push(scratch.append(|file| merge_at_once(group, partition, file))?);
        group = runs.by_ref().take(fan_in).collect();
    }
    let readers: Vec<_> = merged.into_iter().map(|range| Box::new(scratch.reader(range)) as Box<dyn Read>).collect();
    merge(readers, partition, budget, out).map_err(blame_scratch)
}

fn merge_at_once<R: Read>(runs: Vec<R>, partition: &Partition, out: &mut dyn Write) -> Result<u64> {
    let (from, until) = match partition {
        Partition::Hash { .. } => (&[][..], None),
        Partition::Range { from, until } => (&from[..], until.as_deref()),
    };
    let mut cursors = Vec::with_capacity(runs.len());
    for run in runs {
        let mut cursor = Cursor::open(run)?;
        while !cursor.is_done() && cursor.key() < from {
            cursor.advance()?;
        }
        if !cursor.is_done() {
            cursors.push(cursor);
        }
    }
    if cursors.is_empty() {
        return Ok(0);
    }
    let until_prefix = until.map_or(Prefix::END, |until| Prefix::new(until, until.len()));
    let is_wanted = |cursor: &Cursor<R>| {
        cursor.prefix < until_prefix || (!cursor.is_done() && until.is_some_and(|until| cursor.key() < until))
    };

    let mut tournament = Tournament::new(&cursors);
    let mut pending = Vec::with_capacity(WRITE_BYTES);
    let mut written_bytes = 0;
    while is_wanted(&cursors[tournament.winner()]) {
        let cursor = &mut cursors[tournament.winner()];
        if pending.len() + cursor.line().len() > WRITE_BYTES {
            out.write_all(&pending).map_err(Error::Write)?;
            written_bytes += pending.len() as u64;
            pending.clear();
        }
        let (prefix, key) = (cursor.prefix, pending.len()..pending.len() + cursor.key().len());
        pending.extend_from_slice(cursor.line());
        cursor.advance()?;
        if cursor.prefix != prefix || (prefix.is_partial() && *cursor.key() != pending[key]) {
            tournament.replay(&cursors);
        }
    }
    out.write_all(&pending).map_err(Error::Write)?;
    Ok(written_bytes + pending.len() as u64)
}

/// A run, and its current line.
struct Cursor<R> {
    /// None once it has been read to its end.
    run: Option<R>,
    buffer: Vec<u8>,
    filled: usize,
    line_start: usize,
    key_end: usize,
    line_end: usize,
    prefix: Prefix,
}

impl<R: Read> Cursor<R> {
    fn open(run: R) -> Result<Cursor<R>> {
        let buffer = vec![0; BUFFER_BYTES_FIRST];
        let mut cursor =
            Cursor { run: Some(run), buffer, filled: 0, line_start: 0, key_end: 0, line_end: 0, prefix: Prefix::END };
        cursor.advance()?;
        Ok(cursor)
    }

    fn is_done(&self) -> bool {
        self.prefix == Prefix::END
    }

    fn key(&self) -> &[u8] {
        &self.buffer[self.line_start..self.key_end]
    }

    fn line(&self) -> &[u8] {
        &self.buffer[self.line_start..self.line_end]
    }

    #[inline]
    fn advance(&mut self) -> Result<()> {
        loop {
            let start = self.line_end;
            if let Some((key_bytes, line_bytes)) = measure_line(&self.buffer[start..self.filled]) {
                (self.line_start, self.key_end, self.line_end) = (start, start + key_bytes, start + line_bytes);
                self.prefix = Prefix::new(&self.buffer[start..], key_bytes);
                return Ok(());
            }
            if !self.refill()? {
                self.prefix = Prefix::END;
                return Ok(());
            }
        }
    }

    /// Keeps the unfinished line and fills the rest of the buffer. False at the end of the run.
    #[cold]
    fn refill(&mut self) -> Result<bool> {
        let was_full = self.filled == self.buffer.len();
        self.buffer.copy_within(self.line_end..self.filled, 0);
        self.filled -= self.line_end;
        self.line_end = 0;
        if self.filled > LINE_BYTES_MAX {
            return Err(Error::line_too_long());
        }
        let Some(run) = &mut self.run else {
            return if self.filled == 0 { Ok(false) } else { Err(Error::malformed("a sorted run ends inside a line")) };
        };
        if self.filled == self.buffer.len() || (was_full && self.buffer.len() < BUFFER_BYTES_MAX) {
            self.buffer.resize(2 * self.buffer.len(), 0);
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

#[derive(Clone, Copy)]
struct Contender {
    prefix: Prefix,
    run: usize,
}

impl Contender {
    fn of<R>(cursors: &[Cursor<R>], run: usize) -> Contender {
        Contender { prefix: cursors[run].prefix, run }
    }

    /// A tie goes to the earlier run, which makes the merge stable.
    #[inline]
    fn beats<R: Read>(self, other: Contender, cursors: &[Cursor<R>]) -> bool {
        if self.prefix != other.prefix {
            self.prefix < other.prefix
        } else if self.prefix.is_partial() {
            (cursors[self.run].key(), self.run) < (cursors[other.run].key(), other.run)
        } else {
            self.run < other.run
        }
    }
}

/// With `n` runs, run `r` is leaf `n + r`, and node `i` holds the loser of the match between `2i` and `2i + 1`.
/// Node 0 holds the overall winner.
struct Tournament {
    nodes: Vec<Contender>,
}

impl Tournament {
    fn new<R: Read>(cursors: &[Cursor<R>]) -> Tournament {
        let mut nodes: Vec<_> = (0..cursors.len()).map(|run| Contender::of(cursors, run)).collect();
        let mut winners = nodes.repeat(2);
        for node in (1..cursors.len()).rev() {
            let (left, right) = (winners[2 * node], winners[2 * node + 1]);
            (winners[node], nodes[node]) = if left.beats(right, cursors) { (left, right) } else { (right, left) };
        }
        nodes[0] = winners[1];
        Tournament { nodes }
    }

    fn winner(&self) -> usize {
        self.nodes[0].run
    }

    /// Finds the new winner after the last one has moved to another key.
    #[inline]
    fn replay<R: Read>(&mut self, cursors: &[Cursor<R>]) {
        let mut rising = Contender::of(cursors, self.winner());
        let mut node = (cursors.len() + rising.run) / 2;
        while node > 0 {
            let waiting = self.nodes[node];
            // Who wins is a coin toss, which a branch would guess wrong half of the time.
            let pair = [rising, waiting];
            let winner = usize::from(waiting.beats(rising, cursors));
            (rising, self.nodes[node]) = (pair[winner], pair[1 - winner]);
            node /= 2;
        }
        self.nodes[0] = rising;
    }
}
