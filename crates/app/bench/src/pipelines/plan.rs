//! The projects of the night, and the jobs that each one runs.
//!
//! Sizes do not depend on the seed, so that times can be compared. The seed makes the bases and picks the troubles.

use pactfs_types::FsPath;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::synthetic::scaled;

pub const CHROMOSOMES: usize = 8;
const CHROMOSOME_BASES: usize = 3_000_000;
const CHROMOSOME_BASES_MIN: usize = 50_000;
/// Variants are called in this share of each chromosome, as they are for a panel of genes.
const TARGET_SHARE: f64 = 0.25;
/// Lists those regions, one on each line.
pub const TARGETS: &str = "reference/targets.txt";
const QUERIES: usize = 100;
const QUERY_BASES: usize = 1000;

/// For each user, the cores that one alignment takes, and thousands of read pairs in each sample.
const PROJECTS: [(u32, &[usize]); 6] = [
    (2, &[2000, 1700, 500]),
    (2, &[1300, 900, 700, 400]),
    (1, &[800, 600, 450, 150]),
    (1, &[600, 400, 300, 200, 100]),
    (1, &[400, 300, 250, 200, 150, 50]),
    (1, &[200, 150, 100, 50]),
];
/// How a sample's reads are shared between its lanes.
const LANE_SHARES: [f64; 2] = [0.7, 0.3];
/// At a small scale the small samples are left out, and with them whole projects.
const SAMPLE_PAIRS_MIN: usize = 2000;

const FAILING_SHARE: f64 = 0.02;
const STRAGGLERS: usize = 12;
const STRAGGLING_S: usize = 30;

pub struct PipelinePlan {
    pub seed: u64,
    pub chromosome_bases: usize,
    pub projects: Vec<Project>,
}

pub struct Project {
    pub user: String,
    pub lanes: Vec<SequencingLane>,
    /// Each starts when the one whose output it reads has been published.
    pub jobs: [PipelineJob; 4],
}

#[derive(Clone)]
pub struct SequencingLane {
    /// Its files are this with `_R1.fastq.gz` and `_R2.fastq.gz`.
    pub stem: String,
    /// Numbers the samples of all projects.
    pub sample: u64,
    pub pairs: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PipelineStep {
    Align,
    Merge,
    Call,
    Query,
}

#[derive(Clone)]
pub struct PipelineJob {
    pub step: PipelineStep,
    pub user: String,
    pub cores: u32,
    /// One for each task, the largest first: a lane, a sample or a region.
    pub items: Vec<String>,
    chromosome_bases: usize,
    /// Lines of bash that run before and after the real work.
    before: String,
    after: String,
}

impl PipelinePlan {
    pub fn draw(seed: u64, scale: f64, troubled: bool) -> Self {
        let chromosome_bases = scaled(CHROMOSOME_BASES, scale.min(1.0)).max(CHROMOSOME_BASES_MIN);
        let mut plan = Self { seed, chromosome_bases, projects: Vec::new() };
        for (number, (cores, samples)) in PROJECTS.into_iter().enumerate() {
            let pairs = samples.iter().map(|thousands| scaled(thousands * 1000, scale));
            let pairs: Vec<_> = pairs.filter(|&pairs| pairs >= SAMPLE_PAIRS_MIN).collect();
            if !pairs.is_empty() {
                plan.projects.push(plan.project(number, cores, &pairs));
            }
        }
        if troubled {
            plan.plant_troubles(scale);
        }
        plan
    }

    pub fn jobs(&self) -> impl Iterator<Item = &PipelineJob> {
        self.projects.iter().flat_map(|project| &project.jobs)
    }

    pub fn tasks(&self) -> usize {
        self.jobs().map(|job| job.items.len()).sum()
    }

    /// The regions in which variants are called.
    pub fn targets(&self) -> Vec<String> {
        let end = scaled(self.chromosome_bases, TARGET_SHARE);
        (1..=CHROMOSOMES).map(|chromosome| format!("chr{chromosome}:1-{end}")).collect()
    }

    fn project(&self, number: usize, cores: u32, sample_pairs: &[usize]) -> Project {
        let user = format!("user{number}");
        let samples: Vec<_> = (0..sample_pairs.len()).map(|sample| format!("s{sample}")).collect();
        let mut lanes = Vec::new();
        for (sample, &pairs) in sample_pairs.iter().enumerate() {
            lanes.extend(LANE_SHARES.iter().zip(1..).map(|(&share, lane)| SequencingLane {
                stem: format!("reads/{user}/s{sample}_L{lane}"),
                sample: (number * 100 + sample) as u64,
                pairs: scaled(pairs, share),
            }));
        }
        lanes.sort_by_key(|lane| std::cmp::Reverse(lane.pairs));
        let lane_names = lanes.iter().filter_map(|lane| lane.stem.rsplit('/').next()).map(str::to_owned).collect();
        let job = |step, cores, items| PipelineJob {
            step,
            user: user.clone(),
            cores,
            items,
            chromosome_bases: self.chromosome_bases,
            before: String::new(),
            after: String::new(),
        };
        let jobs = [
            job(PipelineStep::Align, cores, lane_names),
            job(PipelineStep::Merge, cores, samples.clone()),
            job(PipelineStep::Call, 1, self.targets()),
            job(PipelineStep::Query, 1, samples),
        ];
        Project { user, lanes, jobs }
    }

    /// Some first attempts spin before they work, and some fail after they have written everything.
    fn plant_troubles(&mut self, scale: f64) {
        let (tasks, mut random) = (self.tasks(), SmallRng::seed_from_u64(self.seed));
        let mut pick = |count: usize| rand::seq::index::sample(&mut random, tasks, count.min(tasks)).into_vec();
        let (stragglers, failures) = (pick(scaled(STRAGGLERS, scale.min(1.0))), pick(scaled(tasks, FAILING_SHARE)));
        let (seconds, mut task) = (scaled(STRAGGLING_S, scale), 0);
        for job in self.projects.iter_mut().flat_map(|project| &mut project.jobs) {
            for item in &job.items {
                let on_first_attempt = |action: &str| format!("[[ $item/$PACTFS_ATTEMPT != {item}/0 ]] || {action}\n");
                if stragglers.contains(&task) {
                    job.before += &on_first_attempt(&format!("while ((SECONDS < {seconds})); do :; done"));
                }
                if failures.contains(&task) {
                    job.after += &on_first_attempt("exit 1");
                }
                task += 1;
            }
        }
    }
}

impl PipelineJob {
    pub fn name(&self) -> String {
        format!("{}-{:?}", self.user, self.step).to_lowercase()
    }

    /// Like all paths here, it is relative to the benchmark's folder.
    pub fn output(&self) -> String {
        format!("results/{}", self.name())
    }

    /// The job as its user would write it, for workers of `slots` slots.
    pub fn spec(&self, root: &FsPath, slots: u32) -> String {
        let user = &self.user;
        let (after, input, format, outputs) = match self.step {
            PipelineStep::Align => (None, format!("reads/{user}/*_R1.fastq.gz"), "files", "*.bam"),
            PipelineStep::Merge => (Some("align"), format!("results/{user}-align/*_L1.bam"), "files", "*.bam*"),
            PipelineStep::Call => (Some("merge"), TARGETS.to_owned(), "each-line", "*.vcf"),
            PipelineStep::Query => (Some("merge"), format!("results/{user}-merge/*.bam"), "files", "*.sam"),
        };
        let unique = root.name().expect("it is not the root");
        let after = after.map(|step| format!("after = ['{unique}-{user}-{step}']\n")).unwrap_or_default();
        let (name, output, cores, script) =
            (self.name(), self.output(), self.cores.min(slots), self.script(root.as_str()));
        format!(
            "name = '{unique}-{name}'\n{after}input = ['{root}/{input}']\nformat = '{format}'\noutput = '{root}/{output}'\n\
             [map]\ncores = {cores}\ndata = true\noutputs = ['{outputs}']\ncommand = '''\n{}\n{script}'''\n",
            self.finding_item()
        )
    }

    /// A line of bash that sets `$item` from what a task is told.
    fn finding_item(&self) -> &'static str {
        match self.step {
            PipelineStep::Align => r#"item=$(basename "$PACTFS_INPUT" _R1.fastq.gz)"#,
            PipelineStep::Merge => r#"item=$(basename "$PACTFS_INPUT" _L1.bam)"#,
            PipelineStep::Call => "item=$PACTFS_LINE",
            PipelineStep::Query => r#"item=$(basename "$PACTFS_INPUT" .bam)"#,
        }
    }

    /// The work on `$item`, the same on local files. It names its inputs relative to `root`, since headers record those
    /// names, and leaves its results in the working folder.
    pub fn script(&self, root: &str) -> String {
        let Self { user, cores, before, after, .. } = self;
        let more_cores = cores - 1;
        let work = match self.step {
            PipelineStep::Align => format!(
                r#"minimap2 -v 1 -t {cores} -a -x sr -R "@RG\tID:$item\tSM:${{item%_*}}" reference/genome.mmi \
                       reads/{user}/"$item"_R[12].fastq.gz |
                   samtools sort --no-PG -l 1 -T "$out/$item.sorting" -o "$out/$item.bam""#
            ),
            // Not `--write-index`: with threads, htslib 1.16 writes another index when it is short of processors.
            PipelineStep::Merge => format!(
                r#"samtools merge --no-PG -@ {more_cores} -l 1 -p -o "$out/$item.bam" results/{user}-align/"$item"_L?.bam
                   samtools index -@ {more_cores} "$out/$item.bam""#
            ),
            PipelineStep::Call => format!(
                r#"bcftools mpileup --no-version -B -Ou -f reference/genome.fa -r "$item" results/{user}-merge/*.bam |
                   bcftools call --no-version -m -v -o "$out/${{item%:*}}.vcf""#
            ),
            PipelineStep::Query => format!(
                r#"samtools view -o "$out/$item.sam" "results/{user}-merge/$item.bam" {}"#,
                queries(self.chromosome_bases)
            ),
        };
        format!("set -e; export LC_ALL=C\n{before}out=$PWD; cd \"$PACTFS_DATA\"'{root}'\n{work}\n{after}")
    }
}

/// Short regions all over the genome, as arguments for `samtools view`.
pub fn queries(chromosome_bases: usize) -> String {
    let mut random = SmallRng::seed_from_u64(0);
    let region = |_| {
        let start = random.random_range(1..chromosome_bases - QUERY_BASES);
        format!("chr{}:{start}-{}", random.random_range(1..=CHROMOSOMES), start + QUERY_BASES)
    };
    Vec::from_iter((0..QUERIES).map(region)).join(" ")
}
