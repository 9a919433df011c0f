//! A baseline, the bare night: the same programs on local files, one for each core at a time.
//!
//! It is the limit that the machine sets, so it is given every advantage: runs stay in memory between map and reduce,
//! they are sorted by the engine's own library rather than by `sort`, and nothing is synced, copied or encrypted.
//!
//! Each job has a process of its own. Starting a program or a thread maps and unmaps memory under a lock of the whole
//! process, and tasks that all share one spend half of their time waiting for it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use anyhow::{Result, ensure};
use pactfs_records::{
    HEAD_BYTES, Partition, Partitioning, RecordFormat, RunIndex, SortBudget, Sorter, Split, merge, plan_splits,
};
use parking_lot::Mutex;

use super::check;
use super::data_tasks::{self, DataTaskRunner};
use super::plan::{JobKind, NightJob, NightPlan, SPLIT_BYTES, Tools};
use crate::folder::BenchFolder;
use crate::parallel::{computing, cores};
use crate::{BenchReport, cpu};

const PIPE_BYTES: usize = 1 << 20;
/// The folder in which tasks find this program as `pactfs`, whatever its file is called.
const PROGRAM_FOLDER: &str = "task-path";

type SortedRun = (Vec<u8>, RunIndex);

/// With `export`, the input stays in that folder, beside `jobs.tsv` and the checked outputs.
pub async fn run(plan: &NightPlan, export: Option<PathBuf>) -> Result<BenchReport> {
    let scratch = tempfile::TempDir::with_prefix("pactfs-bench-")?;
    let root = std::path::absolute(export.as_deref().unwrap_or(scratch.path()))?;
    let bench_folder = BenchFolder::Local(root.clone());
    let expected = data_tasks::load(plan, &bench_folder, DataTaskRunner::Driver).await?;
    let line = |job: &NightJob| format!("{}\t{:?}\t{}\t{}\n", job.name, job.kind, job.maps, job.reduces).to_lowercase();
    fs::write(root.join("jobs.tsv"), plan.jobs.iter().map(line).collect::<String>())?;
    // Writing the input back is no part of the night.
    rustix::fs::syncfs(File::open(&root)?)?;

    let programs = root.join(PROGRAM_FOLDER);
    fs::create_dir(&programs)?;
    std::os::unix::fs::symlink(crate::testbed::pactfs_program()?, programs.join("pactfs"))?;
    std::os::unix::fs::symlink(std::env::current_exe()?, programs.join("pactfs-bench"))?;
    let slots = Slots::create(&root, cores())?;
    let (start, cpu_before_s) = (Instant::now(), cpu::machine_s()?);
    let jobs = plan.jobs.iter().map(|job| {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["bench-task", "bare-job"]).arg(&root).arg(serde_json::to_string(job)?);
        anyhow::Ok(command.stdout(Stdio::piped()).spawn()?)
    });
    let jobs = jobs.collect::<Result<Vec<_>>>()?;
    let task_cpu_s = computing(|| jobs.into_iter().map(finish_job).sum::<Result<f64>>()).await??;
    let report = BenchReport::new("seconds", start.elapsed().as_secs_f64())
        .with("tasks", plan.tasks())
        .with("task_cpu_s", task_cpu_s)
        .with("cpu_s", cpu::machine_s()? - cpu_before_s);
    drop(slots);
    fs::remove_file(root.join(Slots::NAME))?;
    fs::remove_dir_all(programs)?;

    check::all(plan, expected, &bench_folder, DataTaskRunner::Driver).await?;
    eprintln!("all {} outputs are right", plan.jobs.len());
    // Nobody commits or waits, but scripts expect the fields of any night.
    let waits = ["commit_p99_ms", "longest_stall_s", "analyst_p99_ms", "small_job_p99_s"];
    Ok(waits.into_iter().fold(report, |report, wait| report.with(wait, 0)))
}

/// Returns the CPU seconds of the job's tasks.
fn finish_job(process: Child) -> Result<f64> {
    let output = process.wait_with_output()?;
    ensure!(output.status.success(), "a job ended with {}", output.status);
    Ok(std::str::from_utf8(&output.stdout)?.parse()?)
}

/// The process of one job, given as JSON. It prints the CPU seconds of its tasks.
pub fn run_job(root: PathBuf, job: &str, out: &mut impl Write) -> Result<()> {
    BareJob { job: serde_json::from_str(job)?, slots: Slots::open(&root)?, root }.run()?;
    Ok(write!(out, "{}", cpu::children_s()?)?)
}

/// A named pipe that holds a byte for each free slot, as the jobserver of `make` does.
struct Slots(File);

impl Slots {
    const NAME: &str = "slots";

    fn create(root: &Path, count: usize) -> Result<Self> {
        rustix::fs::mkfifoat(rustix::fs::CWD, root.join(Self::NAME), 0o600.into())?;
        let mut slots = Self::open(root)?;
        slots.0.write_all(&vec![0; count])?;
        Ok(slots)
    }

    fn open(root: &Path) -> Result<Self> {
        Ok(Self(File::options().read(true).write(true).open(root.join(Self::NAME))?))
    }

    /// Runs the tasks numbered below `count`, each in a slot, and returns their results in order.
    fn run<T: Send>(&self, count: usize, task: impl Fn(usize) -> Result<T> + Sync) -> Result<Vec<T>> {
        let (next, results) = (AtomicUsize::new(0), Mutex::new(BTreeMap::new()));
        let work = || -> Result<()> {
            while let Some(number) = Some(next.fetch_add(1, Ordering::Relaxed)).filter(|&number| number < count) {
                (&self.0).read_exact(&mut [0])?;
                let result = task(number);
                (&self.0).write_all(&[0])?;
                results.lock().insert(number, result?);
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..count.min(cores())).map(|_| scope.spawn(work)));
            threads.into_iter().try_for_each(|thread| thread.join().expect("tasks do not panic"))
        })?;
        Ok(results.into_inner().into_values().collect())
    }
}

struct BareJob {
    job: NightJob,
    root: PathBuf,
    slots: Slots,
}

impl BareJob {
    fn run(&self) -> Result<()> {
        fs::create_dir_all(self.output())?;
        if let Some(command) = self.job.setup_command(&self.root.to_string_lossy(), &Tools::LOCAL) {
            self.slots.run(1, |_| succeed(self.spawn(&command, 0, &self.root, Stdio::null())?))?;
        }
        let splits = self.splits()?;
        let runs = self.slots.run(splits.len(), |task| self.map(task, splits[task].0.try_clone()?, splits[task].1))?;
        let runs = Vec::from_iter(runs.into_iter().flatten());
        if self.job.reduces > 0 {
            let sample =
                |(map, (_, index)): (u32, &SortedRun)| index.sample(map, runs.len() as u32, self.job.reduces as u32);
            let partitions = self.partitioning().partitions(&Vec::from_iter((0..).zip(&runs).map(sample)));
            self.slots.run(partitions.len(), |task| self.reduce(task, &partitions[task], &runs))?;
        }
        Ok(())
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

    fn map(&self, task: usize, mut file: File, split: Split) -> Result<Option<SortedRun>> {
        // Making and removing a folder locks its parent, so only tasks that write local files get one.
        let own_folder =
            (self.job.kind == JobKind::Scatter).then(|| tempfile::tempdir_in(self.output())).transpose()?;
        let folder = own_folder.as_ref().map_or(&*self.root, tempfile::TempDir::path);
        let mut map = self.spawn(&self.job.map_command(&Tools::LOCAL), task, folder, Stdio::piped())?;
        let (mut stdin, mut stdout) = (map.stdin.take().expect("piped"), map.stdout.take().expect("piped"));
        let combine = self.job.combine_command();
        let mut sorter = Sorter::new(combine.map_or(self.partitioning(), |_| Partitioning::WHOLE), self.budget());
        std::thread::scope(|scope| {
            let feeding = scope.spawn(move || split.copy_records(self.format(), &mut file, &mut stdin));
            sorter.read_from(&mut stdout).and(feeding.join().expect("feeding does not panic"))
        })?;
        succeed(map)?;
        if let Some(command) = combine {
            let mut combiner = self.spawn(command, task, folder, Stdio::piped())?;
            let (stdin, stdout) = (combiner.stdin.take().expect("piped"), combiner.stdout.take().expect("piped"));
            let raw = std::mem::replace(&mut sorter, Sorter::new(self.partitioning(), self.budget()));
            raw.combine(stdin, stdout, &mut sorter)?;
            succeed(combiner)?;
        }
        let mut run = Vec::with_capacity(sorter.bytes() as usize);
        let index = sorter.finish(&mut run)?;
        Ok((self.job.reduces > 0).then_some((run, index)))
    }

    fn reduce(&self, task: usize, partition: &Partition, runs: &[SortedRun]) -> Result<()> {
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
        let mut path = self.root.join(PROGRAM_FOLDER).into_os_string();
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

    fn format(&self) -> RecordFormat {
        if self.job.kind == JobKind::Kmers { RecordFormat::Fastq } else { RecordFormat::Lines }
    }

    fn partitioning(&self) -> Partitioning {
        let parts = self.job.reduces.max(1) as u32;
        if self.job.kind == JobKind::Sort { Partitioning::Range { parts } } else { Partitioning::Hash { parts } }
    }

    fn budget(&self) -> SortBudget {
        SortBudget { memory_bytes: 256 << 20, scratch: self.root.clone() }
    }
}

fn succeed(mut child: Child) -> Result<()> {
    let status = child.wait()?;
    ensure!(status.success(), "a task ended with {status}");
    Ok(())
}
