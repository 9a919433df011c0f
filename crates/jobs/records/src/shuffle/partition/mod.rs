//! Hash and range partitioning: which reduce gets which keys, and where in a run it finds them.
//!
//! Hash partitions are laid out one after another in each run. Range partitions need split points, which nobody knows
//! until the maps have run, and a sampling pass would run user commands twice. So each map sorts its whole output and
//! notes a key every so many bytes in its [`RunIndex`], which stays with the run. It reports a few of those keys as its
//! [`KeySample`], and the split points are the quantiles of all maps' samples. A reduce's lines lie between the indexed
//! key before its range and the one after it. [`RunIndex::locate_exactly`], [`Partition::trim`], or else the merge,
//! drops the lines outside.

mod bisection;
mod packed;
mod sample;

use std::io::{self, Write};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::key::key_of;
pub use sample::KeySample;

/// Reduces together read about one part in this many twice, unless the limits below allow fewer samples.
const SAMPLES_PER_PARTITION: u64 = 8;
const SAMPLES_MAX: u64 = 1536;
/// An index is kept in memory, so a run has no more than a sample for this many bytes, once it has `SAMPLES_FREE`.
const SAMPLE_GAP_BYTES_MIN: u64 = 2 << 10;
const SAMPLES_FREE: u64 = 256;
/// A sample keeps this much of its key, and more only to tell it from its neighbours. Before format 8 it never kept more.
const SHORT_KEY_BYTES: usize = 128;
/// Keys that agree on this many bytes go to the same range partition.
const SAMPLE_BYTES_MAX: usize = 4 << 10;
/// What a long sample keeps after it parts from its neighbours, to tell it from the samples of other runs.
const SAMPLE_MARGIN_BYTES: usize = 16;
/// A run whose samples are long has fewer. This keeps an encoded index below 220 KiB.
const ALL_SAMPLES_BYTES_MAX: usize = SAMPLES_MAX as usize * SHORT_KEY_BYTES;

/// What a sample takes in memory beside its key, the allocator's share included.
const SAMPLE_OVERHEAD_BYTES: usize = size_of::<IndexedKey>() + 16;

/// How a job's keys are shared among its reduces. `parts` is at least 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Partitioning {
    Hash { parts: u32 },
    Range { parts: u32 },
}

/// The keys of one reduce.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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

    /// How many separately sorted sections a run has.
    pub(super) fn sections(self) -> usize {
        match self {
            Partitioning::Hash { parts } => parts.max(1) as usize,
            Partitioning::Range { .. } => 1,
        }
    }

    /// No less than [`RunIndex::memory_bytes`] of a run with this many lines.
    pub(crate) fn index_bytes_max(self, lines: u64) -> usize {
        let samples = lines.min(self.samples_max()).min(SAMPLES_MAX) as usize;
        lines.min(self.sections() as u64) as usize * size_of::<Section>()
            + samples * SAMPLE_OVERHEAD_BYTES
            + (samples * SAMPLE_BYTES_MAX).min(ALL_SAMPLES_BYTES_MAX)
    }

    pub(crate) fn samples_max(self) -> u64 {
        match self {
            Partitioning::Hash { .. } => 0,
            Partitioning::Range { parts } => u64::from(parts) * SAMPLES_PER_PARTITION + 1,
        }
    }
}

impl Partition {
    /// Programs before format 8 would miss lines of a partition whose split points are longer than these.
    pub fn with_short_keys(&self) -> Self {
        let short = |key: &Vec<u8>| key[..key.len().min(SHORT_KEY_BYTES)].to_vec();
        match self {
            Partition::Range { from, until } => {
                Partition::Range { from: short(from), until: until.as_ref().map(short) }
            }
            Partition::Hash { .. } => self.clone(),
        }
    }

    /// Where this partition's lines are within `lines`, which are the bytes that [`RunIndex::locate`] named.
    pub fn trim(&self, lines: &[u8]) -> Range<usize> {
        let Partition::Range { from, until } = self else { return 0..lines.len() };
        let start = first_line_from(lines, from);
        start..until.as_ref().map_or(lines.len(), |until| start + first_line_from(&lines[start..], until))
    }
}

/// Binary search in sorted lines: the offset of the first whose key is at least `key`.
fn first_line_from(lines: &[u8], key: &[u8]) -> usize {
    // Both are always the start of a line, or the end of the last.
    let (mut low, mut high) = (0, lines.len());
    while low < high {
        let middle = low.midpoint(high);
        let start = memchr::memrchr(b'\n', &lines[low..middle]).map_or(low, |newline| low + newline + 1);
        if key_of(&lines[start..]) < key {
            low = memchr::memchr(b'\n', &lines[middle..high]).map_or(high, |newline| middle + newline + 1);
        } else {
            high = start;
        }
    }
    low
}

/// Maps of one job may run on different versions of this program, so this function can never change.
#[inline]
pub(super) fn section_of(key: &[u8], sections: usize) -> usize {
    if sections == 1 { 0 } else { (((xxhash_rust::xxh3::xxh3_64(key) >> 32) * sections as u64) >> 32) as usize }
}

/// Where things are in one map's run. Encoded, it takes about 2 bytes for each hash partition, or up to 8 keys for each range.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "packed::PackedIndex", into = "packed::PackedIndex")]
pub struct RunIndex {
    section_count: usize,
    /// Those that are not empty.
    sections: Box<[Section]>,
    samples: Box<[IndexedKey]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C, packed(4))]
struct Section {
    number: u32,
    end: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct IndexedKey {
    key: Vec<u8>,
    line_offset: u64,
}

impl RunIndex {
    fn new(section_ends: impl ExactSizeIterator<Item = u64>, samples: Vec<IndexedKey>) -> Self {
        let (section_count, mut start) = (section_ends.len(), 0);
        let sections = (0..).zip(section_ends).filter(|&(_, end)| end != std::mem::replace(&mut start, end));
        let sections = sections.map(|(number, end)| Section { number, end }).collect();
        Self { section_count, sections, samples: samples.into() }
    }
    pub fn run_bytes(&self) -> u64 {
        self.sections.last().map_or(0, |section| section.end)
    }

    pub fn memory_bytes(&self) -> usize {
        let sample_bytes = self.samples.iter().map(|sample| SAMPLE_OVERHEAD_BYTES + sample.key.len());
        size_of_val(&*self.sections) + sample_bytes.sum::<usize>()
    }

    /// Whether it is no larger than a map with this partitioning makes one.
    pub fn suits(&self, partitioning: Partitioning) -> bool {
        self.section_count <= partitioning.sections() && self.samples.len() as u64 <= partitioning.samples_max()
    }

    /// Where the sections with lower numbers end.
    fn start_of(&self, section: u64) -> u64 {
        let before = self.sections.partition_point(|other| u64::from(other.number) < section);
        self.sections[..before].last().map_or(0, |last| last.end)
    }

    /// The bytes of the run to give to [`merge`](super::merge()) for `partition`. Often empty.
    pub fn locate(&self, partition: &Partition) -> Range<u64> {
        match partition {
            &Partition::Hash { number } => self.start_of(number.into())..self.start_of(u64::from(number) + 1),
            Partition::Range { from, until } if until.as_ref() == Some(from) => 0..0,
            Partition::Range { from, until } => {
                self.gap_around(from).start..until.as_ref().map_or(self.run_bytes(), |until| self.gap_around(until).end)
            }
        }
    }

    /// Whole lines, among which or at whose end the lines with at least this key begin.
    fn gap_around(&self, key: &[u8]) -> Range<u64> {
        let (below, rest) = self.samples.split_at(self.samples.partition_point(|sample| *sample.key < *key));
        // A sample that may have been cut short, and with which `key` begins, may stand for a key that is not below it.
        let before = below.iter().rfind(|sample| sample.key.len() < SHORT_KEY_BYTES || !key.starts_with(&sample.key));
        before.map_or(0, |sample| sample.line_offset)..rest.first().map_or(self.run_bytes(), |after| after.line_offset)
    }
}

/// Passes a run on to `out`, and builds its index on the way. Each write must be whole lines.
pub(super) struct Indexer<'a> {
    out: &'a mut dyn Write,
    samples: Vec<IndexedKey>,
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
        Indexer { out, samples: Vec::new(), offset: 0, sample_gap_bytes, next_sample_offset }
    }

    pub fn finish(self, section_ends: Vec<u64>) -> RunIndex {
        RunIndex::new(section_ends.into_iter(), abridge(self.samples))
    }
}

/// Cuts long keys short where that keeps them distinct, and then drops every other sample until the rest fit.
fn abridge(mut samples: Vec<IndexedKey>) -> Vec<IndexedKey> {
    let mut groups = Vec::from_iter(samples.chunk_by_mut(|a, b| a.key == b.key));
    let shared = Vec::from_iter(groups.windows(2).map(|pair| shared_bytes(&pair[0][0].key, &pair[1][0].key)));
    for (nth, group) in groups.iter_mut().enumerate() {
        let with_neighbours = shared[nth.saturating_sub(1)..shared.len().min(nth + 1)].iter().max();
        let bytes = with_neighbours.map_or(SAMPLE_BYTES_MAX, |bytes| SHORT_KEY_BYTES.max(bytes + SAMPLE_MARGIN_BYTES));
        for sample in group.iter_mut() {
            sample.key.truncate(bytes);
            sample.key.shrink_to_fit();
        }
    }
    while samples.iter().map(|sample| sample.key.len()).sum::<usize>() > ALL_SAMPLES_BYTES_MAX {
        samples = samples.into_iter().step_by(2).collect();
    }
    samples
}

/// The length of their common prefix.
fn shared_bytes(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

impl Write for Indexer<'_> {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        self.out.write_all(lines)?;
        let end = self.offset + lines.len() as u64;
        while self.next_sample_offset < end {
            let within = (self.next_sample_offset - self.offset) as usize;
            let start = memchr::memrchr(b'\n', &lines[..within]).map_or(0, |newline| newline + 1);
            let line_offset = self.offset + start as u64;
            if self.samples.last().is_none_or(|last| last.line_offset < line_offset) {
                let key = key_of(&lines[start..lines.len().min(start + SAMPLE_BYTES_MAX)]).to_vec();
                self.samples.push(IndexedKey { key, line_offset });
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
