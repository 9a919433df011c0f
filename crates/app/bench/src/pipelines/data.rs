//! A random genome, and simulated paired reads of samples that differ from it, as local files.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use flate2::Compression;
use flate2::write::GzEncoder;
use futures::{StreamExt, TryStreamExt};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::local::bash;
use super::plan::{CHROMOSOMES, PipelinePlan, SequencingLane, TARGETS};
use crate::parallel::{computing, cores, in_parallel};
use crate::synthetic::noise;

const READ_BASES: usize = 150;
const FRAGMENT_BASES: std::ops::Range<usize> = 300..500;
/// A sample differs from the genome at one base in each stretch of this many.
const VARIANT_GAP: usize = 1000;
const READS_WITH_AN_ERROR: f64 = 0.25;
/// A file is several gzip members end to end, so that all cores can make it.
const MEMBER_PAIRS: usize = 20_000;
/// The lowest that uses Huffman codes of its own, and so leaves nothing for another compressor.
const GZIP_LEVEL: u32 = 2;

/// Fills `root/reference` and `root/reads`, and returns the bytes of the reads.
pub async fn make(plan: &PipelinePlan, root: &Path) -> Result<u64> {
    let mut genome = noise(plan.seed, plan.chromosome_bases * CHROMOSOMES);
    genome.iter_mut().for_each(|base| *base = b"ACGT"[usize::from(*base % 4)]);
    let genome = Arc::new(Genome { bases: genome, chromosome_bases: plan.chromosome_bases, seed: plan.seed });

    fs::create_dir_all(root.join("reference"))?;
    fs::write(root.join("reference/genome.fa"), genome.fasta())?;
    fs::write(root.join(TARGETS), plan.targets().join("\n") + "\n")?;
    let mut indexing = bash("samtools faidx genome.fa && minimap2 -v 1 -x sr -d genome.mmi genome.fa");
    indexing.current_dir(root.join("reference"));
    let indexing = computing(move || super::local::succeed(indexing));

    let lanes = plan.projects.iter().flat_map(|project| &project.lanes);
    let lanes = lanes.map(|lane| write_lane(genome.clone(), lane.clone(), root.into())).collect::<Vec<_>>();
    let (indexed, sizes) = tokio::try_join!(indexing, in_parallel(4, lanes))?;
    indexed.map(|()| sizes.into_iter().sum())
}

async fn write_lane(genome: Arc<Genome>, lane: SequencingLane, root: Box<Path>) -> Result<u64> {
    let stem = root.join(&lane.stem);
    fs::create_dir_all(stem.parent().expect("it is below the root"))?;
    let create = |end| File::create(format!("{}_R{end}.fastq.gz", stem.display()));
    let (mut files, mut bytes) = ([create(1)?, create(2)?], 0);
    let members = futures::stream::iter((0..lane.pairs).step_by(MEMBER_PAIRS)).map(|first| {
        let (genome, lane) = (genome.clone(), lane.clone());
        computing(move || genome.sequence(&lane, first).map(|text| gzip(&text)))
    });
    let mut members = members.buffered(cores().div_ceil(2));
    while let Some(ends) = members.try_next().await? {
        for (file, member) in files.iter_mut().zip(ends) {
            file.write_all(&member)?;
            bytes += member.len() as u64;
        }
    }
    Ok(bytes)
}

struct Genome {
    bases: Vec<u8>,
    chromosome_bases: usize,
    seed: u64,
}

impl Genome {
    fn fasta(&self) -> Vec<u8> {
        let mut text = Vec::new();
        for (chromosome, number) in self.bases.chunks(self.chromosome_bases).zip(1..) {
            text.extend(format!(">chr{number}\n").bytes());
            chromosome.chunks(60).for_each(|line| text.extend(line.iter().chain(b"\n")));
        }
        text
    }

    /// The FASTQ text of both ends of a member's pairs, of which the first has this number.
    fn sequence(&self, lane: &SequencingLane, first: usize) -> [Vec<u8>; 2] {
        let mut random = SmallRng::seed_from_u64(xxh3_64_with_seed(lane.stem.as_bytes(), self.seed) ^ first as u64);
        let mut texts = [Vec::new(), Vec::new()];
        for pair in first..lane.pairs.min(first + MEMBER_PAIRS) {
            let length = random.random_range(FRAGMENT_BASES);
            let chromosome = random.random_range(0..CHROMOSOMES);
            let start = chromosome * self.chromosome_bases + random.random_range(0..self.chromosome_bases - length);
            let mut ends = [start, start + length - READ_BASES].map(|start| self.read(lane.sample, start));
            ends[1].reverse();
            ends[1].iter_mut().for_each(|base| *base = complement(*base));
            ends.rotate_left(random.random_range(0..2));
            let name = format!("@{:x}:{pair}\n", lane.pairs);
            for (text, mut bases) in texts.iter_mut().zip(ends) {
                if random.random_bool(READS_WITH_AN_ERROR) {
                    let wrong = &mut bases[random.random_range(0..READ_BASES)];
                    *wrong = complement(*wrong);
                }
                let mut qualities = [0; READ_BASES];
                random.fill_bytes(&mut qualities);
                let qualities = qualities.map(|noise| b'+' + noise % 32);
                for part in [name.as_bytes(), &bases, b"\n+\n", &qualities, b"\n"] {
                    text.extend_from_slice(part);
                }
            }
        }
        texts
    }

    fn read(&self, sample: u64, start: usize) -> [u8; READ_BASES] {
        let mut bases: [u8; READ_BASES] = self.bases[start..][..READ_BASES].try_into().expect("the lengths agree");
        for stretch in start / VARIANT_GAP..=(start + READ_BASES) / VARIANT_GAP {
            let offset = xxh3_64_with_seed(&stretch.to_le_bytes(), self.seed ^ sample) as usize % VARIANT_GAP;
            if let Some(base) = (stretch * VARIANT_GAP + offset).checked_sub(start).and_then(|at| bases.get_mut(at)) {
                *base = complement(*base);
            }
        }
        bases
    }
}

fn complement(base: u8) -> u8 {
    match base {
        b'A' => b'T',
        b'C' => b'G',
        b'G' => b'C',
        _ => b'A',
    }
}

fn gzip(text: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::new(GZIP_LEVEL));
    encoder.write_all(text).and_then(|()| encoder.finish()).expect("writing to memory does not fail")
}
