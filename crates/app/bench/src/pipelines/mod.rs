//! A night of real programs: six users each take gzipped paired reads to variants with minimap2, samtools and bcftools.
//!
//! A project is a chain of four jobs, submitted together. It aligns and sorts its lanes, merges them into samples, and
//! then calls variants and queries regions. Every alignment needs the one reference. The same scripts first run on local
//! files, which gives both the time to match and the bytes that every published file must have.

mod answers;
mod data;
mod local;
mod plan;
mod traffic;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::future::try_join_all;
use pactfs_client::Client;
use pactfs_job_api::{AttemptOutcome, AttemptReport};
use tokio::task::JoinSet;

use self::answers::Answers;
use self::plan::{PipelineJob, PipelinePlan, Project};
use crate::faults::{self, Progress};
use crate::folder::BenchFolder;
use crate::parallel::in_parallel;
use crate::report::Latencies;
use crate::small_jobs::{SMALL_JOB_GAP, SmallJobs};
use crate::testbed::{Testbed, published, submission};
use crate::{BenchReport, cpu};

#[derive(Args, Debug)]
pub(crate) struct PipelinesArgs {
    // Shows what faults cost real programs; it gains no speed. Off, since it kills nodes and the quiet night is the
    // baseline. Turn it on after a change to retries or failover. See journal/real-programs.md.
    /// Attempts fail and spin, and nodes are paused and killed; on other machines by you, at the marks printed
    #[arg(long)]
    troubled: bool,
    // Gives the floor, of which a quiet night first took 1.27 to 1.31 times. Off, since it does not run pactfs. Turn it
    // on to time the programs alone. See journal/real-programs.md.
    /// Only runs the programs on local files, with no cluster
    #[arg(long, conflicts_with = "troubled")]
    bare: bool,
    /// Keeps the local outputs' checksums in this file, so that later nights of this seed and scale need no local run
    #[arg(long, value_name = "FILE")]
    answers: Option<PathBuf>,
    /// Writes every attempt's start, duration and outcome to this file, as JSON lines
    #[arg(long, value_name = "FILE", conflicts_with = "bare")]
    timeline: Option<PathBuf>,
}

pub(crate) async fn run(
    testbed: impl FnOnce() -> Result<Testbed>,
    options: PipelinesArgs,
    seed: u64,
    scale: f64,
) -> Result<BenchReport> {
    local::succeed(local::bash("type minimap2 samtools bcftools"))
        .context("this benchmark needs minimap2, samtools and bcftools; Debian has packages of those names")?;
    let plan = PipelinePlan::draw(seed, scale, options.troubled);
    ensure!(!plan.projects.is_empty(), "at this scale no sample has any reads; give a larger --scale");
    let scratch = tempfile::TempDir::with_prefix("pactfs-bench-")?;
    let root = scratch.path();
    eprintln!("making the input of {} jobs and {} tasks", plan.jobs().count(), plan.tasks());
    let reads_gb = data::make(&plan, root).await? as f64 / 1e9;

    let known = options.answers.as_ref().filter(|_| !options.bare).and_then(|file| Answers::load(file, &plan, scale));
    let (answers, bare_seconds) = match known {
        Some(answers) => (answers, None),
        None => {
            eprintln!("running on local files");
            let timing = local::run(&plan, root).await?;
            let answers = Answers::read_from(&BenchFolder::Local(root.to_owned()), &plan, scale).await?;
            options.answers.iter().try_for_each(|file| answers.save(file))?;
            let variants = count_variants(&plan, root)?;
            ensure!(variants > 0, "the programs found none of the variants that the samples have");
            if options.bare {
                return Ok(describe_bare(&plan, &timing, reads_gb).with("variants", variants));
            }
            std::fs::remove_dir_all(root.join("results"))?;
            (answers, Some(timing.time.as_secs_f64()))
        }
    };

    let testbed = testbed()?;
    let admin = testbed.admin()?;
    upload(root, &testbed, &admin).await?;
    scratch.close()?;
    let mut report = run_night(&plan, &options, &testbed, &admin).await?;
    let published =
        Answers::read_from(&BenchFolder::Cluster(admin.files(), testbed.root.clone()), &plan, scale).await?;
    eprintln!("all {} files equal those of the same commands on local files", answers.check(&published)?);
    if testbed.local().is_ok() {
        report = traffic::measure(report, &plan, &testbed, &admin).await?;
    }
    testbed.clean_up(&admin).await?;
    Ok(report.with("reads_gb", reads_gb).with("bare_seconds", bare_seconds))
}

fn describe_bare(plan: &PipelinePlan, timing: &local::Timing, reads_gb: f64) -> BenchReport {
    BenchReport::new("seconds", timing.time.as_secs_f64())
        .with("tasks", plan.tasks())
        .with("longest_task_s", timing.longest_task_s)
        .with("cpu_s", timing.machine_cpu_s)
        .with("task_cpu_s", timing.task_cpu_s)
        .with("reads_gb", reads_gb)
        .with("task_cpu_s_per_gb", timing.task_cpu_s / reads_gb)
        // Nothing is undone and nobody waits, but scripts expect the fields of any night.
        .with("wasted_cpu_s", 0)
        .with("small_job_p99_s", 0)
}

fn count_variants(plan: &PipelinePlan, root: &Path) -> Result<usize> {
    let mut variants = 0;
    for Project { jobs: [_, _, call, _], .. } in &plan.projects {
        for file in std::fs::read_dir(root.join(call.output()))? {
            variants += std::fs::read_to_string(file?.path())?.lines().filter(|line| !line.starts_with('#')).count();
        }
    }
    Ok(variants)
}

/// Copies the tree `root` into the benchmark's folder.
async fn upload(root: &Path, testbed: &Testbed, admin: &Client) -> Result<()> {
    let (mut folders, mut uploads) = (vec![PathBuf::new()], Vec::new());
    while let Some(folder) = folders.pop() {
        for entry in std::fs::read_dir(root.join(&folder))? {
            let relative = folder.join(entry?.file_name());
            let (from, to, admin) = (root.join(&relative), testbed.path(&relative.to_string_lossy()), admin.clone());
            if from.is_dir() {
                folders.push(relative);
            } else {
                uploads.push(async move { Ok(admin.put(&to, tokio::fs::read(from).await?.into()).await?) });
            }
        }
    }
    in_parallel(8, uploads).await.map(drop)
}

async fn run_night(
    plan: &PipelinePlan,
    options: &PipelinesArgs,
    testbed: &Testbed,
    admin: &Client,
) -> Result<BenchReport> {
    testbed.make_public(admin, "results").await?;
    let small_jobs = SmallJobs::prepare(testbed, admin).await?;
    let workers = testbed.jobs(None)?.scheduler_status().await?.workers;
    let slots = workers.iter().map(|worker| worker.slots).max().context("the cluster has no worker")?;
    let spec_of = |job: &PipelineJob| submission(&job.spec(&testbed.root, slots));
    let names = plan.jobs().map(|job| Ok(spec_of(job)?.name().to_owned())).collect::<Result<Vec<_>>>()?;
    let progress = Progress::new(names.into_iter(), plan.tasks(), testbed)?;
    testbed.settle(admin).await?;

    eprintln!("running");
    let (start, cpu_before_s) = (Instant::now(), cpu::machine_s()?);
    let projects = try_join_all(plan.projects.iter().map(async |project| {
        let client = testbed.jobs(Some(&project.user))?;
        // In order, since a job that another waits for must exist.
        for job in &project.jobs {
            client.submit(&spec_of(job)?).await?;
        }
        let waits = project.jobs.iter().map(async |job| {
            progress.note(&published(client.wait(spec_of(job)?.name(), |_| ()).await?)?);
            anyhow::Ok(())
        });
        try_join_all(waits).await
    }));
    let timed = async { projects.await.and_then(|_| Ok((start.elapsed(), cpu::machine_s()? - cpu_before_s))) };
    let faults = async {
        match testbed.local() {
            Ok(_) if options.troubled => faults::inject(testbed, &progress, start).await,
            Ok(_) => Ok(()),
            Err(_) => progress.print_marks(start).await,
        }
    };
    let (((time, cpu_s), small_job_waits), ()) = tokio::try_join!(beside_small_jobs(timed, &small_jobs), faults)?;
    eprintln!("the last output was published after {:.2} s; checking", time.as_secs_f64());

    let mut timeline = Vec::new();
    for job in plan.jobs() {
        let attempts = testbed.jobs(Some(&job.user))?.attempts(spec_of(job)?.name()).await?;
        timeline.extend(attempts.into_iter().map(|attempt| (job, attempt)));
    }
    if let Some(file) = &options.timeline {
        crate::report::write_timeline(timeline.iter().map(|(job, attempt)| (job.name(), attempt)), file)?;
    }
    let report = BenchReport::new("seconds", time.as_secs_f64()).with("tasks", plan.tasks()).with("cpu_s", cpu_s);
    Ok(describe_attempts(report, &timeline).with("small_job_p99_s", small_job_waits.p99_s()))
}

/// Starts a small job every two seconds until `night` has ended, and then waits for those too.
async fn beside_small_jobs<T>(night: impl Future<Output = Result<T>>, small: &SmallJobs) -> Result<(T, Latencies)> {
    let (mut timetable, mut running) = (tokio::time::interval(SMALL_JOB_GAP), JoinSet::new());
    let mut night = std::pin::pin!(night);
    let result = loop {
        tokio::select! {
            result = &mut night => break result?,
            due = timetable.tick() => {
                let (small, number) = (small.clone(), running.len() as u32);
                running.spawn(async move { small.run(number, due).await });
            }
        }
    };
    let waits = Latencies::default();
    running.join_all().await.into_iter().try_for_each(|wait| wait.map(|wait| waits.record(wait)))?;
    Ok((result, waits))
}

fn describe_attempts(report: BenchReport, timeline: &[(&PipelineJob, AttemptReport)]) -> BenchReport {
    let seconds = |ms: u64| Duration::from_millis(ms).as_secs_f64();
    let (committed, wasted): (Vec<_>, Vec<_>) =
        timeline.iter().partition(|(_, attempt)| attempt.outcome == AttemptOutcome::Committed);
    // An attempt that was killed may never have said what it used. It is then charged with all that it could have.
    let wasted_ms = wasted.iter().map(|(job, attempt)| match attempt.cpu_ms {
        0 => attempt.duration_ms * u64::from(job.cores),
        cpu_ms => cpu_ms,
    });
    report
        .with("attempts", timeline.len())
        .with("duplicate_attempts", timeline.iter().filter(|(_, attempt)| attempt.duplicate).count())
        .with("longest_task_s", seconds(committed.iter().map(|(_, attempt)| attempt.duration_ms).max().unwrap_or(0)))
        .with("task_cpu_s", seconds(committed.iter().map(|(_, attempt)| attempt.cpu_ms).sum()))
        .with("wasted_cpu_s", seconds(wasted_ms.sum()))
}
