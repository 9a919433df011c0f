//! External merge sort of one map's output: it is sorted in a [`LineBatch`] while that fits the budget, and otherwise
//! batches are spilled to disk and merged.

use std::io::{self, Read, Write};
use std::ops::Range;

use super::batch::LineBatch;
use super::partition::Indexer;
use super::scratch::{ScratchFile, blame_scratch};
use super::{Partition, Partitioning, RunIndex, SortBudget, merge};
use crate::{Error, Result};

/// Takes lines in any order, and writes them as one run.
///
/// ```
/// # use pactfs_records::{SortBudget, Partitioning, Sorter};
/// let budget = SortBudget { memory_bytes: 64 << 20, scratch: std::env::temp_dir() };
/// let mut sorter = Sorter::new(Partitioning::WHOLE, budget);
/// sorter.push(b"pear\t1\napple\t2\n")?;
/// let mut run = Vec::new();
/// sorter.finish(&mut run)?;
/// assert_eq!(run, b"apple\t2\npear\t1\n");
/// # Ok::<(), pactfs_records::Error>(())
/// ```
pub struct Sorter {
    partitioning: Partitioning,
    budget: SortBudget,
    batch: LineBatch,
    scratch: Option<ScratchFile>,
    /// For each section, where each spill put it.
    spilled: Vec<Vec<Range<u64>>>,
    lines: u64,
    bytes: u64,
}

impl Sorter {
    pub fn new(partitioning: Partitioning, budget: SortBudget) -> Sorter {
        let spilled = vec![Vec::new(); partitioning.sections()];
        Sorter { partitioning, budget, batch: LineBatch::default(), scratch: None, spilled, lines: 0, bytes: 0 }
    }

    /// Takes more text, cut anywhere.
    pub fn push(&mut self, mut text: &[u8]) -> Result<()> {
        self.read_from(&mut text)
    }

    /// Takes all that `source` has, such as a command's stdout.
    pub fn read_from(&mut self, source: &mut dyn Read) -> Result<()> {
        while let (bytes @ 1.., lines) = self.batch.read_from(source)? {
            self.bytes += bytes as u64;
            self.lines += lines as u64;
            self.batch.make_room_if_long(self.budget.memory_bytes);
            if self.batch.is_full(self.budget.memory_bytes) {
                self.spill()?;
            }
        }
        Ok(())
    }

    /// How many whole lines have been taken.
    pub fn lines(&self) -> u64 {
        self.lines
    }

    /// How many bytes have been taken.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The most memory that the index of the run can take.
    pub fn index_bytes_max(&self) -> usize {
        self.partitioning.index_bytes_max(self.lines + 1)
    }

    /// Writes the run to `out` in large pieces. A last line that lacks its newline gets one.
    pub fn finish(mut self, out: &mut dyn Write) -> Result<RunIndex> {
        if self.batch.ends_inside_a_line() {
            self.push(b"\n")?;
        }
        let mut indexer = Indexer::new(self.partitioning, self.bytes, out);
        if self.scratch.is_some() {
            self.spill()?;
        }
        let section_ends = match &self.scratch {
            None => self.batch.drain_sorted(self.spilled.len(), &mut indexer)?,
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
            ends = self.batch.drain_sorted(self.spilled.len(), file)?;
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

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::super::key::key_of;
    use super::super::partition::section_of;
    use super::*;

    #[test]
    fn counting_repeats_keeps_the_sort_stable_across_sections_and_spills() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut line = || format!("{}\t{}\n", 90_000 / random.random_range(1..90_000), random.random_range(0..20) / 19);
        let lines: Vec<String> = (0..200_000).map(|_| line()).collect();
        for (parts, memory_bytes) in [(1, 64 << 20), (7, 64 << 20), (7, 600 << 10)] {
            let budget = SortBudget { memory_bytes, scratch: std::env::temp_dir() };
            let (mut sorter, mut run) = (Sorter::new(Partitioning::Hash { parts }, budget), Vec::new());
            sorter.push(lines.concat().as_bytes()).unwrap();
            sorter.finish(&mut run).unwrap();
            let mut expected: Vec<&[u8]> = lines.iter().map(String::as_bytes).collect();
            expected.sort_by_key(|line| (section_of(key_of(line), parts as usize), key_of(line)));
            assert!(run == expected.concat());
        }
    }
}
