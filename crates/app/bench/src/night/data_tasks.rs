//! Scatter-gather: making the night's input and reading its output, in pieces that can be done anywhere.
//!
//! The driver does them itself on one machine. Against many, its one network link would take far longer than the
//! night, so the workers do them as a job, and only their results reach the driver, which judges them.

use std::io::Write;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use pactfs_client::Files;
use pactfs_types::FsPath;
use serde::{Deserialize, Serialize};

use super::data::{CELL_BYTES, Expected, InputGenerator, InputTally, digest_of_cell};
use super::plan::{JobKind, LANES, NightJob, NightPlan};
use crate::digest::{LineDigest, Summary, lines};
use crate::folder::BenchFolder;
use crate::parallel::{computing, cores, in_parallel};
use crate::testbed::{Testbed, run_job, submission};

/// Enough to even out data tasks of very different sizes.
const MAPS_PER_SLOT: usize = 3;
const LISTS_AT_ONCE: usize = 32;

/// Paths are relative to the night's folder.
#[derive(Serialize, Deserialize)]
pub enum DataTask {
    /// One input file, and as much of the job's reference file.
    Make {
        job: NightJob,
        file: usize,
    },
    ReadPart(String),
    ReadLanes(String),
    ReadCells(String, Range<usize>),
}

#[derive(Serialize, Deserialize)]
pub enum DataTaskResult {
    Made(InputTally),
    Part(Summary),
    Lanes(Vec<LineDigest>),
    Cells(LineDigest),
}

/// Who runs the data tasks.
#[derive(Clone, Copy)]
pub enum DataTaskRunner<'a> {
    Driver,
    Workers(&'a Testbed),
}

impl DataTaskRunner<'_> {
    /// The findings come in the order of `data_tasks`.
    pub async fn run(self, data_tasks: Vec<DataTask>, bench_folder: &BenchFolder) -> Result<Vec<DataTaskResult>> {
        match self {
            Self::Driver => {
                in_parallel(cores(), data_tasks.into_iter().map(|data_task| data_task.run(bench_folder.clone()))).await
            }
            Self::Workers(testbed) => run_as_job(testbed, &data_tasks, bench_folder).await,
        }
    }
}

impl DataTask {
    async fn run(self, bench_folder: BenchFolder) -> Result<DataTaskResult> {
        Ok(match self {
            Self::Make { job, file } => {
                let (input, reference_file) = (job.input_file(file), job.reference_file());
                let make = move || {
                    let source = InputGenerator::new(job);
                    (source.make_file(file), source.reference(file))
                };
                let ((text, tally), reference) = computing(make).await?;
                bench_folder.write(&input, text).await?;
                if let Some((offset, bytes)) = reference {
                    bench_folder.write_at(&reference_file, offset, bytes).await?;
                }
                DataTaskResult::Made(tally)
            }
            Self::ReadPart(file) => {
                let text = bench_folder.read(&file).await?;
                DataTaskResult::Part(computing(move || Summary::of(&text)).await?.context(file)?)
            }
            Self::ReadLanes(folder) => {
                let names: Vec<String> = (0..LANES).map(|lane| format!("lane-{lane}")).collect();
                ensure!(bench_folder.list(&folder).await? == names, "{folder} has the wrong names");
                DataTaskResult::Lanes(bench_folder.summarise(&folder).await?.iter().map(|lane| lane.digest).collect())
            }
            Self::ReadCells(file, cells) => {
                let bytes = bench_folder.read_range(&file, cells.start * CELL_BYTES, cells.len() * CELL_BYTES).await?;
                DataTaskResult::Cells(
                    bytes.chunks(CELL_BYTES).zip(cells).map(|(it, cell)| digest_of_cell(cell, it)).sum(),
                )
            }
        })
    }
}

/// Makes every job's input, and returns what its output must be.
pub async fn load(plan: &NightPlan, bench_folder: &BenchFolder, runner: DataTaskRunner<'_>) -> Result<Vec<Expected>> {
    let mut data_tasks = Vec::new();
    for job in &plan.jobs {
        bench_folder.make_folder(&job.input_folder()).await?;
        if job.kind == JobKind::Patch {
            bench_folder.write(&job.reference_file(), Vec::new()).await?;
        }
        data_tasks.extend((0..job.files()).map(|file| DataTask::Make { job: job.clone(), file }));
    }
    let mut findings = runner.run(data_tasks, bench_folder).await?.into_iter();
    let expectations = plan.jobs.iter().cloned().map(|job| {
        let mut total = InputTally::default();
        for finding in findings.by_ref().take(job.files()) {
            if let DataTaskResult::Made(tally) = finding {
                total += tally;
            }
        }
        computing(move || InputGenerator::new(job).expected(&total))
    });
    in_parallel(cores(), expectations).await
}

/// Deals the data tasks out to lists, each of which is one map's input.
async fn run_as_job(
    testbed: &Testbed,
    data_tasks: &[DataTask],
    bench_folder: &BenchFolder,
) -> Result<Vec<DataTaskResult>> {
    let (jobs, root) = (testbed.jobs(None)?, &testbed.root);
    let slots: usize = jobs.scheduler_status().await?.workers.iter().map(|worker| worker.slots as usize).sum();
    ensure!(slots > 0, "the cluster has no worker");
    let (name, maps) = (format!("data-{:08x}", rand::random::<u32>()), data_tasks.len().min(slots * MAPS_PER_SLOT));

    let mut lists = vec![Vec::new(); maps];
    for (number, data_task) in data_tasks.iter().enumerate() {
        writeln!(lists[number % maps], "{}", serde_json::to_string(&(number, data_task))?)?;
    }
    bench_folder.make_folder(&format!("{name}/lists")).await?;
    let stores = lists.into_iter().enumerate().map(|(map, list)| {
        let (bench_folder, file) = (bench_folder.clone(), format!("{name}/lists/{map}"));
        async move { bench_folder.write(&file, list).await }
    });
    in_parallel(LISTS_AT_ONCE, stores).await?;

    let spec = format!(
        "name = '{name}'\ninput = ['{root}/{name}/lists']\noutput = '{root}/{name}/findings'\n\
         [map]\ncommand = 'pactfs-bench bench-task data-tasks {root}'\n"
    );
    run_job(&jobs, &submission(&spec)?).await?;

    let reads = bench_folder.list(&format!("{name}/findings")).await?.into_iter().map(|part| {
        let (bench_folder, file) = (bench_folder.clone(), format!("{name}/findings/{part}"));
        async move { lines(&bench_folder.read(&file).await?).map(|line| Ok(serde_json::from_slice(line)?)).collect() }
    });
    let parts: Vec<Vec<(usize, DataTaskResult)>> = in_parallel(LISTS_AT_ONCE, reads).await?;
    let mut findings = Vec::from_iter(parts.into_iter().flatten());
    findings.sort_unstable_by_key(|&(number, _)| number);
    ensure!(
        findings.iter().map(|&(number, _)| number).eq(0..data_tasks.len()),
        "{name} did not do each data task once"
    );
    Ok(findings.into_iter().map(|(_, finding)| finding).collect())
}

/// A map's side: data tasks on stdin, and findings on `out`.
pub fn run_as_task(root: FsPath, out: &mut impl Write) -> Result<()> {
    let bench_folder =
        BenchFolder::Cluster(Files::join_from_env().context("data tasks are run only within a job")?, root);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    std::io::stdin().lines().try_for_each(|line| {
        let (number, data_task): (usize, DataTask) = serde_json::from_str(&line?)?;
        let finding = runtime.block_on(data_task.run(bench_folder.clone()))?;
        Ok(writeln!(out, "{}", serde_json::to_string(&(number, finding))?)?)
    })
}
