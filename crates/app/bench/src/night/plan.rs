//! A seeded workload: which jobs a night has, and what their tasks run.
//!
//! Each kind has a fixed share of the input, so that nights of different seeds can be compared. Within a kind the
//! sizes are drawn from a Pareto distribution: the largest job often has a third of it or more.

use std::collections::BTreeSet;
use std::fmt::Write;

use clap::ValueEnum;
use pactfs_types::FsPath;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::synthetic::scaled;

pub const KMER_BASES: usize = 21;
pub const KMER_STEP: usize = 8;
pub const LANES: usize = 4;
pub const USERS: usize = 8;
pub const SPLIT_BYTES: usize = 1 << 20;
pub const CELLS_PER_SPLIT: usize = 32;
const SPLITS_PER_FILE: usize = 16;
const MAPS_PER_JOB: usize = 128;
/// With 5,120 maps and 8 setups, these make 6,000 tasks.
const REDUCES: usize = 872;
const PARETO_SHAPE: f64 = 1.2;
const FAILING_SHARE: f64 = 0.02;
const SLEEPERS: usize = 12;
/// No task is made to fail so often that its job would.
const FAILURES_MAX: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum JobKind {
    Words,
    Kmers,
    Sort,
    Patch,
    Scatter,
}

const JOBS_OF_KIND: [(JobKind, usize); 5] =
    [(JobKind::Words, 12), (JobKind::Kmers, 4), (JobKind::Sort, 8), (JobKind::Patch, 8), (JobKind::Scatter, 8)];

pub struct NightPlan {
    pub jobs: Vec<NightJob>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct NightJob {
    pub name: String,
    pub kind: JobKind,
    pub user: usize,
    pub seed: u64,
    pub maps: usize,
    pub reduces: usize,
    #[serde(skip)]
    map_troubles: Troubles,
    #[serde(skip)]
    reduce_troubles: Troubles,
}

/// The faults that are planned for one stage.
#[derive(Clone, Default)]
struct Troubles {
    sleeping_tasks: BTreeSet<usize>,
    failing_attempts: Vec<(usize, u32)>,
}

/// How tasks change files: the only thing in which the bare night's commands differ.
pub struct Tools {
    pub copy: &'static str,
    pub put: &'static str,
    pub mkdir: &'static str,
    pub rename: &'static str,
}

impl Tools {
    const PACTFS: Self = Self { copy: "pactfs cp", put: "pactfs put", mkdir: "pactfs mkdir", rename: "pactfs mv" };
    pub const LOCAL: Self = Self { copy: "cp", put: "cp", mkdir: "mkdir", rename: "mv" };
}

impl NightPlan {
    /// `kinds` leaves out the jobs of all others, unless it is empty.
    pub fn draw(seed: u64, scale: f64, kinds: &[JobKind], troubled: bool) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut jobs = Vec::new();
        for (kind, count) in JOBS_OF_KIND {
            let weights: Vec<f64> =
                (0..count).map(|_| (1.0 - random.random::<f64>()).powf(-1.0 / PARETO_SHAPE)).collect();
            for (index, maps) in share_out(scaled(count * MAPS_PER_JOB, scale), &weights).into_iter().enumerate() {
                let name = format!("{kind:?}{index}-{seed}").to_lowercase();
                let (map_troubles, reduce_troubles) = Default::default();
                let (user, seed) = (jobs.len() % USERS, random.random());
                jobs.push(NightJob { name, kind, user, seed, maps, reduces: 0, map_troubles, reduce_troubles });
            }
        }
        let mut reducing: Vec<&mut NightJob> = jobs.iter_mut().filter(|job| job.reduce_command().is_some()).collect();
        let weights: Vec<f64> = reducing.iter().map(|job| job.maps as f64).collect();
        reducing
            .iter_mut()
            .zip(share_out(scaled(REDUCES, scale), &weights))
            .for_each(|(job, count)| job.reduces = count);

        jobs.retain(|job| kinds.is_empty() || kinds.contains(&job.kind));
        if troubled {
            plant_troubles(&mut jobs, scaled(SLEEPERS, scale), &mut random);
        }
        Self { jobs }
    }

    /// Keeps the `count` jobs whose size is nearest the mean. Sizes are too skewed for just any few to be a fair sample.
    pub fn keep_typical(&mut self, count: usize) {
        let mean = self.jobs.iter().map(|job| job.maps).sum::<usize>() / self.jobs.len();
        self.jobs.sort_by_key(|job| job.maps.abs_diff(mean));
        self.jobs.truncate(count);
    }

    pub fn tasks(&self) -> usize {
        self.jobs.iter().map(|job| job.maps + job.reduces + usize::from(job.kind == JobKind::Patch)).sum()
    }
}

/// Divides `total` in proportion to `weights`, but gives each at least one.
fn share_out(total: usize, weights: &[f64]) -> Vec<usize> {
    let (mut spare, mut weight_left) = (total.saturating_sub(weights.len()), weights.iter().sum::<f64>());
    let take = |weight: &f64| {
        let share = ((spare as f64 * weight / weight_left).round() as usize).min(spare);
        (spare, weight_left) = (spare - share, weight_left - weight);
        share + 1
    };
    weights.iter().map(take).collect()
}

fn plant_troubles(jobs: &mut [NightJob], sleepers: usize, random: &mut SmallRng) {
    let tasks: usize = jobs.iter().map(|job| job.maps + job.reduces).sum();
    let sleepers: BTreeSet<usize> = rand::seq::index::sample(random, tasks, sleepers.min(tasks)).into_iter().collect();
    let mut numbers = 0..;
    for job in jobs {
        for (troubles, tasks) in [(&mut job.map_troubles, job.maps), (&mut job.reduce_troubles, job.reduces)] {
            for (task, number) in (0..tasks).zip(&mut numbers) {
                troubles.sleeping_tasks.extend(sleepers.contains(&number).then_some(task));
                let failing = (0..FAILURES_MAX).filter(|_| random.random_bool(FAILING_SHARE));
                troubles.failing_attempts.extend(failing.map(|attempt| (task, attempt)));
            }
        }
    }
}

impl NightJob {
    pub fn files(&self) -> usize {
        self.maps.div_ceil(SPLITS_PER_FILE)
    }

    /// The splits of one input file, numbered within the job.
    pub fn splits_of(&self, file: usize) -> std::ops::Range<usize> {
        file * SPLITS_PER_FILE..((file + 1) * SPLITS_PER_FILE).min(self.maps)
    }

    /// The number of cells in a patch job's shared file.
    pub fn cells(&self) -> usize {
        if self.kind == JobKind::Patch { self.maps * CELLS_PER_SPLIT } else { 0 }
    }

    /// This and the other paths are relative to the night's folder.
    pub fn input_folder(&self) -> String {
        format!("input/{}", self.name)
    }

    pub fn input_file(&self, file: usize) -> String {
        format!("{}/{file:05}", self.input_folder())
    }

    pub fn reference_file(&self) -> String {
        format!("reference/{}", self.name)
    }

    pub fn output(&self) -> String {
        format!("results/{}", self.name)
    }

    pub fn setup_command(&self, root: &str, tools: &Tools) -> Option<String> {
        let command = || format!("{} {root}/{} $PACTFS_OUT/depth.bin", tools.copy, self.reference_file());
        (self.kind == JobKind::Patch).then(command)
    }

    pub fn map_command(&self, tools: &Tools) -> String {
        let Tools { put, mkdir, rename, .. } = tools;
        match self.kind {
            JobKind::Words => "pactfs-bench bench-task words".into(),
            JobKind::Kmers => "pactfs-bench bench-task kmers".into(),
            JobKind::Sort => "pactfs-bench bench-task position".into(),
            JobKind::Patch => "pactfs-bench bench-task pile $PACTFS_OUT/depth.bin".into(),
            JobKind::Scatter => format!(
                "set -e; pactfs-bench bench-task lanes; to=$PACTFS_OUT/task-$PACTFS_TASK; {mkdir} $to; \
                 for n in {{0..{last}}}; do {put} lane-$n $to/draft; {rename} $to/draft $to/lane-$n; done",
                last = LANES - 1
            ),
        }
    }

    pub fn combine_command(&self) -> Option<&'static str> {
        matches!(self.kind, JobKind::Words | JobKind::Kmers).then_some("pactfs-bench bench-task sum")
    }

    pub fn reduce_command(&self) -> Option<&'static str> {
        self.combine_command().or((self.kind == JobKind::Sort).then_some("cat"))
    }

    /// The job as its user would write it. `hold` follows the last command of each map.
    pub fn spec(&self, root: &FsPath, hold: Option<&str>) -> String {
        let Self { name, reduces, .. } = self;
        let format = if self.kind == JobKind::Kmers { "fastq" } else { "lines" };
        let mut spec = format!(
            "name = '{name}'\ninput = ['{root}/input/{name}']\nformat = '{format}'\nsplit = '1MiB'\noutput = '{root}/{}'\n",
            self.output()
        );
        let mut map = self.map_troubles.around(&self.map_command(&Tools::PACTFS));
        let mut combine = self.combine_command().map(str::to_owned);
        if let Some(hold) = hold {
            let last = combine.as_mut().unwrap_or(&mut map);
            *last = format!("set -e; {last}\n{hold}");
            // Duplicates would be held too, in the slots of maps that have yet to start.
            spec += "duplicates = false\n";
        }
        let stages = [
            ("setup", self.setup_command(root.as_str(), &Tools::PACTFS)),
            ("map", Some(map)),
            ("combine", combine),
            ("reduce", self.reduce_command().map(|command| self.reduce_troubles.around(command))),
        ];
        for (stage, command) in stages.into_iter().filter_map(|(stage, command)| Some((stage, command?))) {
            _ = writeln!(spec, "[{stage}]\ncommand = '''{command}'''");
        }
        if *reduces > 0 {
            let partition = if self.kind == JobKind::Sort { "range" } else { "hash" };
            _ = writeln!(spec, "tasks = {reduces}\npartition = '{partition}'");
        }
        spec
    }
}

impl Troubles {
    /// `command`, with some attempts made to sleep before it and some to fail after it.
    fn around(&self, command: &str) -> String {
        let on = |attempts: Vec<String>, action: &str| {
            format!("case $PACTFS_TASK:$PACTFS_ATTEMPT in {}) {action};; esac", attempts.join("|"))
        };
        let mut script = command.to_owned();
        if !self.sleeping_tasks.is_empty() {
            let attempts = self.sleeping_tasks.iter().map(|task| format!("{task}:0"));
            script = format!("{}\n{script}", on(attempts.collect(), "sleep 30"));
        }
        if !self.failing_attempts.is_empty() {
            let attempts = self.failing_attempts.iter().map(|(task, attempt)| format!("{task}:{attempt}"));
            script = format!("set -e; {script}\n{}", on(attempts.collect(), "exit 1"));
        }
        script
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_full_night_has_40_jobs_and_6000_tasks() {
        for seed in 0..50 {
            let plan = NightPlan::draw(seed, 1.0, &[], true);
            let sleepers =
                |job: &NightJob| job.map_troubles.sleeping_tasks.len() + job.reduce_troubles.sleeping_tasks.len();
            assert_eq!((plan.jobs.len(), plan.tasks(), plan.jobs.iter().map(sleepers).sum()), (40, 6000, 12));
        }
    }

    #[test]
    fn a_map_is_held_once_and_only_when_its_work_is_done() {
        for job in NightPlan::draw(1, 1.0, &[], false).jobs {
            let spec = job.spec(&"/night".parse().unwrap(), Some("await"));
            let last = job.combine_command().map_or(job.map_command(&Tools::PACTFS), str::to_owned);
            assert!(spec.contains(&format!("{last}\nawait")) && spec.matches("await").count() == 1, "{spec}");
            crate::testbed::submission(&spec).unwrap();
        }
    }
}
