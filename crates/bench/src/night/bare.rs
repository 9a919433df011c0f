//! The bare night: the same programs on local files, one for each core at a time.
//!
//! It is the limit that the machine sets, so it is given every advantage: runs stay in memory between map and reduce,
//! they are sorted by the engine's own library rather than by `sort`, and nothing is synced, copied or encrypted.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use pactfs_records::{
    Budget, Format, HEAD_BYTES, Partition, Partitioning, RunIndex, Sorter, Split, merge, plan_splits,
};
use tokio::sync::Semaphore;

use super::check;
use super::errands::Crew;
use super::plan::{Job, Kind, Plan, SPLIT_BYTES, Tools};
use crate::Report;
use crate::parallel::{computing, cores};
use crate::place::Place;

const PIPE_BYTES: usize = 1 << 20;

type Run = (Vec<u8>, RunIndex);

/// With `export`, the input stays in that folder, beside `jobs.tsv` and the checked outputs.
pub async fn run(plan: &Plan, export: Option<PathBuf>) -> Result<Report> {
    let scratch = tempfile::TempDir::with_prefix("pactfs-bench-")?;
    let root = std::path::absolute(export.as_deref().unwrap_or(scratch.path()))?;
    let place = Place::Local(root.clone());
    let expected = super::load(plan, &place, Crew::Driver).await?;
    let line = |job: &Job| format!("{}\t{:?}\t{}\t{}\n", job.name, job.kind, job.maps, job.reduces).to_lowercase();
    fs::write(root.join("jobs.tsv"), plan.jobs.iter().map(line).collect::<String>())?;
    // Writing the input back is no part of the night.
    rustix::fs::syncfs(File::open(&root)?)?;

    let (slots, start) = (Arc::new(Semaphore::new(cores())), Instant::now());
    let jobs =
        plan.jobs.iter().map(|job| Arc::new(BareJob { job: job.clone(), root: root.clone(), slots: slots.clone() }));
    try_join_all(jobs.map(BareJob::run)).await?;
    let seconds = start.elapsed().as_secs_f64();

    check::all(plan, expected, &place, Crew::Driver).await?;
    eprintln!("all {} outputs are right", plan.jobs.len());
    let report = Report::new("seconds", seconds).with("tasks", plan.tasks());
    // Nobody commits or waits, but scripts expect the fields of any night.
    let guards = ["commit_p99_ms", "longest_stall_s", "analyst_p99_ms", "small_job_p99_s"];
    Ok(guards.into_iter().fold(report, |report, guard| report.with(guard, 0)))
}

struct BareJob {
    job: Job,
    root: PathBuf,
    slots: Arc<Semaphore>,
}

impl BareJob {
    async fn run(self: Arc<Self>) -> Result<()> {
        fs::create_dir_all(self.output())?;
        if let Some(command) = self.job.setup_command(&self.root.to_string_lossy(), &Tools::LOCAL) {
            self.in_slot(move |this| succeed(this.spawn(&command, 0, &this.root, Stdio::null())?)).await?;
        }
        let maps = self.splits()?.into_iter().enumerate();
        let runs = try_join_all(
            maps.map(|(task, (file, split))| self.in_slot(move |this| this.map(task, file.try_clone()?, split))),
        );
        let runs: Arc<[Run]> = runs.await?.into_iter().flatten().collect();
        if self.job.reduces > 0 {
            let sample = |(map, (_, index)): (u32, &Run)| index.sample(map, runs.len() as u32, self.job.reduces as u32);
            let partitions = self.partitioning().partitions(&Vec::from_iter((0..).zip(&*runs).map(sample)));
            let reduces = partitions.into_iter().enumerate().map(|(task, partition)| {
                let runs = runs.clone();
                self.in_slot(move |this| this.reduce(task, &partition, &runs))
            });
            try_join_all(reduces).await?;
        }
        Ok(())
    }

    async fn in_slot<T: Send + 'static>(
        self: &Arc<Self>,
        task: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (slot, this) = (self.slots.clone().acquire_owned().await?, self.clone());
        computing(move || (task(&this), slot).0).await?
    }

    fn splits(&self) -> Result<Vec<(Arc<File>, Split)>> {
        let mut splits = Vec::new();
        for file in 0..self.job.files() {
            let file = Arc::new(File::open(self.root.join(self.job.input_file(file)))?);
            let mut head = Vec::new();
            (&*file).take(HEAD_BYTES as u64).read_to_end(&mut head)?;
            let planned = plan_splits(self.format(), file.metadata()?.len(), SPLIT_BYTES as u64, &head);
            splits.extend(planned.map(|split| (file.clone(), split)));
        }
        Ok(splits)
    }

    fn map(&self, task: usize, mut file: File, split: Split) -> Result<Option<Run>> {
        let folder = tempfile::tempdir_in(&self.root)?;
        let mut map = self.spawn(&self.job.map_command(&Tools::LOCAL), task, folder.path(), Stdio::piped())?;
        let (mut stdin, mut stdout) = (map.stdin.take().expect("piped"), map.stdout.take().expect("piped"));
        let combine = self.job.combine_command();
        let mut sorter = Sorter::new(combine.map_or(self.partitioning(), |_| Partitioning::WHOLE), self.budget());
        std::thread::scope(|scope| {
            let feeding = scope.spawn(move || split.copy_records(self.format(), &mut file, &mut stdin));
            sorter.read_from(&mut stdout).and(feeding.join().expect("feeding does not panic"))
        })?;
        succeed(map)?;
        if let Some(command) = combine {
            let mut combiner = self.spawn(command, task, folder.path(), Stdio::piped())?;
            let (stdin, stdout) = (combiner.stdin.take().expect("piped"), combiner.stdout.take().expect("piped"));
            let raw = std::mem::replace(&mut sorter, Sorter::new(self.partitioning(), self.budget()));
            raw.combine(stdin, stdout, &mut sorter)?;
            succeed(combiner)?;
        }
        let mut run = Vec::with_capacity(sorter.bytes() as usize);
        let index = sorter.finish(&mut run)?;
        Ok((self.job.reduces > 0).then_some((run, index)))
    }

    fn reduce(&self, task: usize, partition: &Partition, runs: &[Run]) -> Result<()> {
        let part = self.output().join(format!("part-{task:05}"));
        let command = self.job.reduce_command().expect("the job has reduces");
        let mut reduce = self.spawn(command, task, &self.root, File::create(&part)?.into())?;
        let pieces = runs.iter().map(|(run, index)| {
            let range = index.locate(partition);
            &run[range.start as usize..range.end as usize]
        });
        let merged_bytes = merge(pieces, partition, &self.budget(), &mut reduce.stdin.take().expect("piped"))?;
        succeed(reduce)?;
        if merged_bytes == 0 {
            fs::remove_file(part)?;
        }
        Ok(())
    }

    fn spawn(&self, command: &str, task: usize, folder: &Path, stdout: Stdio) -> Result<Child> {
        let program = std::env::current_exe()?;
        let mut path = program.parent().expect("a program is in a folder").as_os_str().to_owned();
        path.push(format!(":{}", std::env::var("PATH").unwrap_or_default()));
        let child = Command::new("/bin/bash")
            .args(["-o", "pipefail", "-c", command])
            .env_clear()
            .env("PATH", path)
            .env("PACTFS_OUT", self.output())
            .env("PACTFS_TASK", task.to_string())
            .current_dir(folder)
            .stdin(Stdio::piped())
            .stdout(stdout)
            .spawn()?;
        child.stdin.iter().for_each(|pipe| _ = rustix::pipe::fcntl_setpipe_size(pipe, PIPE_BYTES));
        child.stdout.iter().for_each(|pipe| _ = rustix::pipe::fcntl_setpipe_size(pipe, PIPE_BYTES));
        Ok(child)
    }

    fn output(&self) -> PathBuf {
        self.root.join(self.job.output())
    }

    fn format(&self) -> Format {
        if self.job.kind == Kind::Kmers { Format::Fastq } else { Format::Lines }
    }

    fn partitioning(&self) -> Partitioning {
        let parts = self.job.reduces.max(1) as u32;
        if self.job.kind == Kind::Sort { Partitioning::Range { parts } } else { Partitioning::Hash { parts } }
    }

    fn budget(&self) -> Budget {
        Budget { memory_bytes: 256 << 20, scratch: self.root.clone() }
    }
}

fn succeed(mut child: Child) -> Result<()> {
    let status = child.wait()?;
    ensure!(status.success(), "a task ended with {status}");
    Ok(())
}
