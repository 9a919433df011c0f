//! Which reduce gets which keys, and where in a run it finds them.
//!
//! Hash partitions are laid out one after another in each run. Range partitions need split points, which nobody knows
//! until the maps have run, and a sampling pass would run user commands twice. So each map sorts its whole output and
//! notes a key every so many bytes. The split points are the quantiles of all those samples; a reduce reads from the
//! sample before its range to the sample after it, and the merge drops the few lines outside.

mod packed;

use std::io::{self, Write};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::key::{Digit, key_of};

/// Reduces together read about one part in this many twice, unless the limits below allow fewer samples.
const SAMPLES_PER_PARTITION: u64 = 8;
/// Keeps an encoded index below 220 KiB.
const SAMPLES_MAX: u64 = 1536;
/// An index is committed, and so passes through the one coordinator; what reduces read twice is spread over all workers.
/// So a run has no more than a sample for this many bytes, once it has `SAMPLES_FREE`.
const SAMPLE_GAP_BYTES_MIN: u64 = 2 << 10;
const SAMPLES_FREE: u64 = 256;
/// Keys that agree on this many bytes go to the same range partition.
const SAMPLE_BYTES_MAX: usize = 128;

/// How a job's keys are shared among its reduces. `parts` is at least 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Partitioning {
    Hash { parts: u32 },
    Range { parts: u32 },
}

/// The keys of one reduce.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Partition {
    Hash {
        number: u32,
    },
    /// `from <= key < until`.
    Range {
        from: Vec<u8>,
        until: Option<Vec<u8>>,
    },
}

impl Partitioning {
    /// One partition, so a run that is sorted as a whole: what a combiner is fed.
    pub const WHOLE: Partitioning = Partitioning::Hash { parts: 1 };

    /// The partitions in order, given every map's index. The same indexes, in any order, give the same answer, so
    /// each reduce may work this out for itself. Hash partitioning does not look at them.
    pub fn partitions<'a>(self, runs: impl IntoIterator<Item = &'a RunIndex>) -> Vec<Partition> {
        match self {
            Partitioning::Hash { parts } => (0..parts).map(|number| Partition::Hash { number }).collect(),
            Partitioning::Range { parts } => {
                let points = split_points(runs, parts);
                let starts = std::iter::once(Vec::new()).chain(points.iter().cloned());
                let ends = points.iter().cloned().map(Some).chain([None]);
                starts.zip(ends).map(|(from, until)| Partition::Range { from, until }).collect()
            }
        }
    }

    /// How many separately sorted sections a run has.
    pub(super) fn sections(self) -> usize {
        match self {
            Partitioning::Hash { parts } => parts.max(1) as usize,
            Partitioning::Range { .. } => 1,
        }
    }
}

/// Maps of one job may run on different versions of this program, so this function can never change.
#[inline]
pub(super) fn section_of(key: &[u8], sections: usize) -> usize {
    if sections == 1 { 0 } else { (((xxhash_rust::xxh3::xxh3_64(key) >> 32) * sections as u64) >> 32) as usize }
}

/// `parts - 1` ascending keys that cut the runs' bytes evenly. A hot key repeats, leaving empty partitions.
fn split_points<'a>(runs: impl IntoIterator<Item = &'a RunIndex>, parts: u32) -> Vec<Vec<u8>> {
    /// Enough to even the parts within a few percent. All samples together grow as maps times reduces.
    const SAMPLES_PER_PART: usize = 1024;
    let runs = Vec::from_iter(runs);
    let samples: usize = runs.iter().map(|run| run.samples.len()).sum();
    let stride = (samples / (SAMPLES_PER_PART * parts.max(1) as usize)).max(1);
    // Each run starts elsewhere, or runs that are alike would all offer the same few keys.
    let thinned =
        runs.iter().enumerate().flat_map(|(nth, run)| run.weighted_samples().skip(nth % stride).step_by(stride));
    // The keys lie all over the heap, and their digits spare most comparisons a visit.
    let mut weighted = Vec::from_iter(thinned.map(|(key, bytes)| (Digit::new(key, key.len()), key, bytes)));
    weighted.sort_unstable();
    let total: u128 = weighted.iter().map(|&(.., bytes)| u128::from(bytes)).sum();
    let (mut next, mut passed) = (0, 0);
    let quantile = |part: u32| {
        while next + 1 < weighted.len() && passed * u128::from(parts) < total * u128::from(part) {
            passed += u128::from(weighted[next].2);
            next += 1;
        }
        weighted.get(next).map_or_else(Vec::new, |(_, key, _)| key.to_vec())
    };
    (1..parts).map(quantile).collect()
}

/// Where things are in one map's run. It takes about 2 bytes for each hash partition, or up to 8 keys for each range.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "packed::Index", into = "packed::Index")]
pub struct RunIndex {
    section_ends: Vec<u64>,
    samples: Vec<Sample>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Sample {
    key: Vec<u8>,
    line_offset: u64,
}

impl RunIndex {
    pub fn run_bytes(&self) -> u64 {
        self.section_ends.last().copied().unwrap_or(0)
    }

    /// The bytes of the run to give to [`merge`](super::merge()) for `partition`. Often empty.
    pub fn locate(&self, partition: &Partition) -> Range<u64> {
        self.locate_by(partition, |key| self.samples.partition_point(|sample| *sample.key < *key))
    }

    /// The same for each of `partitions`, which are in order, in one pass over the samples.
    pub fn locate_all(&self, partitions: &[Partition]) -> impl Iterator<Item = Range<u64>> {
        let mut passed = 0;
        partitions.iter().map(move |partition| {
            self.locate_by(partition, |key| {
                passed += self.samples[passed..].iter().take_while(|sample| *sample.key < *key).count();
                passed
            })
        })
    }

    fn locate_by(&self, partition: &Partition, mut samples_below: impl FnMut(&[u8]) -> usize) -> Range<u64> {
        match partition {
            Partition::Hash { number } => {
                let end_of =
                    |section: u32| self.section_ends.get(section as usize).copied().unwrap_or(self.run_bytes());
                number.checked_sub(1).map_or(0, end_of)..end_of(*number)
            }
            Partition::Range { from, until } if until.as_ref() == Some(from) => 0..0,
            Partition::Range { from, until } => {
                // Cutting a sample short does not change how it compares with a split point, which is no longer.
                let start = self.samples[..samples_below(from)].last().map_or(0, |sample| sample.line_offset);
                let after = until.as_ref().and_then(|until| self.samples.get(samples_below(until)));
                start..after.map_or(self.run_bytes(), |sample| sample.line_offset)
            }
        }
    }

    /// Each sample, with the bytes that it stands for.
    fn weighted_samples(&self) -> impl Iterator<Item = (&[u8], u64)> {
        let ends = self.samples.iter().skip(1).map(|sample| sample.line_offset).chain([self.run_bytes()]);
        self.samples.iter().zip(ends).map(|(sample, end)| (&sample.key[..], end.saturating_sub(sample.line_offset)))
    }
}

/// Passes a run on to `out`, and builds its index on the way. Each write must be whole lines.
pub(super) struct Indexer<'a> {
    out: &'a mut dyn Write,
    index: RunIndex,
    offset: u64,
    sample_gap_bytes: u64,
    next_sample_offset: u64,
}

impl<'a> Indexer<'a> {
    pub fn new(partitioning: Partitioning, run_bytes: u64, out: &'a mut dyn Write) -> Indexer<'a> {
        let (sample_gap_bytes, next_sample_offset) = match partitioning {
            Partitioning::Hash { .. } => (0, u64::MAX),
            Partitioning::Range { parts } => {
                let most = (run_bytes / SAMPLE_GAP_BYTES_MIN).clamp(SAMPLES_FREE, SAMPLES_MAX);
                (run_bytes.div_ceil((u64::from(parts) * SAMPLES_PER_PARTITION).clamp(1, most)), 0)
            }
        };
        Indexer { out, index: RunIndex::default(), offset: 0, sample_gap_bytes, next_sample_offset }
    }

    pub fn finish(self, section_ends: Vec<u64>) -> RunIndex {
        RunIndex { section_ends, ..self.index }
    }
}

impl Write for Indexer<'_> {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        self.out.write_all(lines)?;
        let end = self.offset + lines.len() as u64;
        while self.next_sample_offset < end {
            let within = (self.next_sample_offset - self.offset) as usize;
            let start = memchr::memrchr(b'\n', &lines[..within]).map_or(0, |newline| newline + 1);
            let line_offset = self.offset + start as u64;
            if self.index.samples.last().is_none_or(|last| last.line_offset < line_offset) {
                let key = key_of(&lines[start..lines.len().min(start + SAMPLE_BYTES_MAX)]).to_vec();
                self.index.samples.push(Sample { key, line_offset });
            }
            self.next_sample_offset += self.sample_gap_bytes;
        }
        self.offset = end;
        Ok(lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}
