//! A seeded generator: the night's input, and what each output must be.
//!
//! The expected answers are worked out from the random draws, as the input is made. They share no code with the
//! tasks' programs or with the engine.

use std::io::Write;
use std::ops::{AddAssign, Range};

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, RngCore, SeedableRng};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::plan::{CELLS_PER_SPLIT, JobKind, KMER_BASES, KMER_STEP, LANES, NightJob, SPLIT_BYTES};
use crate::digest::LineDigest;
use crate::synthetic::noise;

const WORDS: usize = 50_000;
const WORDS_PER_LINE: usize = 10;
const AMPLICONS: usize = 20_000;
const READ_BASES: usize = 100;
const CHROMOSOMES: usize = 24;
/// Each line of a patch job changes part of a cell of its own, so tasks share the file and its blocks but no bytes.
pub const CELL_BYTES: usize = 8 << 10;
const PATCH_LINE_BYTES: usize = SPLIT_BYTES / CELLS_PER_SPLIT;

#[derive(Clone)]
pub enum Expected {
    /// These lines, each part sorted by key.
    Counts(LineDigest),
    /// These lines, sorted across the parts.
    Sorted(LineDigest),
    /// One file with these cells.
    Patched(LineDigest),
    Lanes([LineDigest; LANES]),
}

/// Makes any file of one job's input.
pub struct InputGenerator {
    job: NightJob,
    /// Words, or the sequences that reads are of.
    vocabulary: Vec<Vec<u8>>,
    /// For each line of a patch job, its cell.
    cells: Vec<usize>,
}

/// What went into some of a job's input files.
#[derive(Default, Serialize, Deserialize)]
pub struct InputTally {
    /// How often each entry of the vocabulary was drawn.
    draws: Vec<u64>,
    lanes: [LineDigest; LANES],
    /// The patched cells.
    cells: LineDigest,
}

impl AddAssign for InputTally {
    fn add_assign(&mut self, other: Self) {
        self.draws.resize(other.draws.len(), 0);
        self.draws.iter_mut().zip(other.draws).for_each(|(total, count)| *total += count);
        self.lanes.iter_mut().zip(other.lanes).for_each(|(total, digest)| *total += digest);
        self.cells += other.cells;
    }
}

pub fn digest_of_cell(cell: usize, bytes: &[u8]) -> LineDigest {
    LineDigest::of(&[&cell.to_le_bytes(), bytes].concat())
}

/// A rank below `count`, with a chance in inverse proportion to it.
fn zipf(random: &mut SmallRng, count: usize) -> usize {
    ((count as f32).powf(random.random()) as usize - 1).min(count - 1)
}

fn letters(random: &mut SmallRng, alphabet: &[u8], length: usize) -> Vec<u8> {
    let mut text = vec![0; length];
    random.fill_bytes(&mut text);
    text.iter_mut().for_each(|byte| *byte = alphabet[(usize::from(*byte) * alphabet.len()) >> 8]);
    text
}

impl InputGenerator {
    pub fn new(job: NightJob) -> Self {
        let random = &mut SmallRng::seed_from_u64(job.seed);
        let vocabulary: Vec<_> = match job.kind {
            JobKind::Words => (0..WORDS).map(|n| letters(random, b"abcdefghijklmnopqrstuvwxyz", 3 + n % 8)).collect(),
            JobKind::Kmers => (0..AMPLICONS).map(|_| letters(random, b"ACGT", READ_BASES)).collect(),
            JobKind::Sort | JobKind::Patch | JobKind::Scatter => Vec::new(),
        };
        let mut cells: Vec<usize> = (0..job.cells()).collect();
        cells.shuffle(random);
        Self { job, vocabulary, cells }
    }

    /// The offset and bytes of an input file's share of the file that a patch job clones.
    pub fn reference(&self, file: usize) -> Option<(usize, Vec<u8>)> {
        let cells = (self.job.kind == JobKind::Patch).then(|| self.patch_lines_of(file))?;
        Some((cells.start * CELL_BYTES, Vec::from_iter(cells.map(|cell| self.reference_cell(cell))).concat()))
    }

    fn patch_lines_of(&self, file: usize) -> Range<usize> {
        let splits = self.job.splits_of(file);
        splits.start * CELLS_PER_SPLIT..splits.end * CELLS_PER_SPLIT
    }

    fn reference_cell(&self, cell: usize) -> Vec<u8> {
        noise(!self.job.seed ^ cell as u64, CELL_BYTES)
    }

    /// The file stops just short of its last split's end. Records cross the ends of the others.
    pub fn make_file(&self, file: usize) -> (Vec<u8>, InputTally) {
        let random = &mut SmallRng::seed_from_u64(self.job.seed.wrapping_add(file as u64 + 1));
        let splits = self.job.splits_of(file);
        let mut text = Vec::with_capacity(splits.len() * SPLIT_BYTES);
        let enough = text.capacity() - 1024;
        let (mut draws, mut lanes) = (vec![0; self.vocabulary.len()], [LineDigest::default(); LANES]);
        let mut cells = LineDigest::default();
        let mut draw = |random: &mut SmallRng| {
            let rank = zipf(random, draws.len());
            draws[rank] += 1;
            &self.vocabulary[rank][..]
        };
        match self.job.kind {
            JobKind::Words => {
                while text.len() < enough {
                    for bench_folder in 1..=WORDS_PER_LINE {
                        text.extend_from_slice(draw(random));
                        text.push(if bench_folder == WORDS_PER_LINE { b'\n' } else { b' ' });
                    }
                }
            }
            JobKind::Kmers => {
                while text.len() < enough {
                    _ = writeln!(text, "@read{file}.{}", text.len());
                    // Some lines of qualities begin with `@`.
                    for part in [draw(random), b"\n+\n", &letters(random, b"@ABCDEFGHI", READ_BASES), b"\n"] {
                        text.extend_from_slice(part);
                    }
                }
            }
            JobKind::Sort | JobKind::Scatter => {
                while text.len() < enough {
                    let (lane, digest) = self.add_alignment(&mut text, random);
                    lanes[lane] += digest;
                }
            }
            JobKind::Patch => {
                for &cell in &self.cells[self.patch_lines_of(file)] {
                    cells += self.add_patch(&mut text, cell, random);
                }
            }
        }
        (text, InputTally { draws, lanes, cells })
    }

    /// Returns the alignment's lane, and the digest of the line that it becomes in the output.
    fn add_alignment(&self, text: &mut Vec<u8>, random: &mut SmallRng) -> (usize, LineDigest) {
        let (lane, chromosome) = (zipf(random, LANES + 1), 1 + zipf(random, CHROMOSOMES));
        let position = zipf(random, 200_000) * 1000 + random.random_range(0..1000);
        let start = text.len();
        _ = write!(text, "read{}\t{lane}\tchr{chromosome:02}\t{position}\t60\t100M\t", random.next_u32());
        for part in [&letters(random, b"ACGT", READ_BASES)[..], b"\t", &letters(random, b"ABCDEFGH", READ_BASES)] {
            text.extend_from_slice(part);
        }
        let digest = match self.job.kind {
            JobKind::Sort => {
                LineDigest::of(&[format!("chr{chromosome:02}:{position:09}\t").as_bytes(), &text[start..]].concat())
            }
            _ => LineDigest::of(&text[start..]),
        };
        text.push(b'\n');
        (lane % LANES, digest)
    }

    /// A line of an offset, and as many tracks of 1 to 7 KiB as make it about [`PATCH_LINE_BYTES`] long.
    /// Returns the digest of the cell once it is patched.
    fn add_patch(&self, text: &mut Vec<u8>, cell: usize, random: &mut SmallRng) -> LineDigest {
        let tracks = (PATCH_LINE_BYTES / random.random_range(1 << 10..7 << 10)).max(5);
        let length = (PATCH_LINE_BYTES - 64) / tracks;
        let offset = cell * CELL_BYTES + random.random_range(0..=CELL_BYTES - length);
        _ = write!(text, "{offset}");
        let mut sums = vec![0u8; length];
        for _ in 0..tracks {
            let track = letters(random, b"0123456789", length);
            sums.iter_mut().zip(&track).for_each(|(sum, depth)| *sum = sum.wrapping_add(*depth));
            text.push(b'\t');
            text.extend_from_slice(&track);
        }
        text.push(b'\n');
        let mut patched = self.reference_cell(cell);
        patched[offset % CELL_BYTES..].iter_mut().zip(sums).for_each(|(byte, sum)| *byte = byte.wrapping_add(sum));
        digest_of_cell(cell, &patched)
    }

    /// `tally` is that of all files.
    pub fn expected(&self, tally: &InputTally) -> Expected {
        match self.job.kind {
            JobKind::Words | JobKind::Kmers => {
                let mut counts = FxHashMap::<&[u8], u64>::default();
                for (entry, &draws) in self.vocabulary.iter().zip(&tally.draws).filter(|(_, draws)| **draws > 0) {
                    let key_bytes = if self.job.kind == JobKind::Kmers { KMER_BASES } else { entry.len() };
                    for start in (0..=entry.len() - key_bytes).step_by(KMER_STEP) {
                        *counts.entry(&entry[start..start + key_bytes]).or_default() += draws;
                    }
                }
                let line =
                    |(key, count): (&[u8], u64)| LineDigest::of(&[key, format!("\t{count}").as_bytes()].concat());
                Expected::Counts(counts.into_iter().map(line).sum())
            }
            JobKind::Sort => Expected::Sorted(tally.lanes.into_iter().sum()),
            JobKind::Patch => Expected::Patched(tally.cells),
            JobKind::Scatter => Expected::Lanes(tally.lanes),
        }
    }
}
