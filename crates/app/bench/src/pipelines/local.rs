//! The baseline for real programs: the same scripts on local files, on as many cores at once as the machine has.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::sync::Semaphore;

use super::plan::{PipelineJob, PipelinePlan};
use crate::cpu;
use crate::parallel::{computing, cores};
use crate::report::Latencies;

pub struct Timing {
    pub time: Duration,
    pub longest_task_s: f64,
    /// The CPU time of the tasks' programs alone.
    pub task_cpu_s: f64,
    pub machine_cpu_s: f64,
}

/// Leaves each job's output in its folder below `root`.
pub async fn run(plan: &PipelinePlan, root: &Path) -> Result<Timing> {
    // Writing the input back is no part of the night.
    rustix::fs::syncfs(File::open(root)?)?;
    let (slots, task_times) = (Semaphore::new(cores()), Latencies::default());
    let run_job = async |job: &PipelineJob| {
        fs::create_dir_all(root.join(job.output()))?;
        let tasks = job.items.iter().map(async |item| {
            let _slots = slots.acquire_many(job.cores.min(cores() as u32)).await?;
            let start = Instant::now();
            run_task(job, item, root).await.with_context(|| format!("{} of {item} on local files", job.name()))?;
            task_times.record(start.elapsed());
            anyhow::Ok(())
        });
        try_join_all(tasks).await
    };

    let (start, children_before_s, machine_before_s) = (Instant::now(), cpu::children_s()?, cpu::machine_s()?);
    let projects = plan.projects.iter().map(async |project| {
        let [align, merge, call, query] = &project.jobs;
        run_job(align).await?;
        run_job(merge).await?;
        tokio::try_join!(run_job(call), run_job(query))
    });
    try_join_all(projects).await?;
    Ok(Timing {
        time: start.elapsed(),
        longest_task_s: task_times.longest_s(),
        task_cpu_s: cpu::children_s()? - children_before_s,
        machine_cpu_s: cpu::machine_s()? - machine_before_s,
    })
}

async fn run_task(job: &PipelineJob, item: &str, root: &Path) -> Result<()> {
    let mut command = bash(&job.script(&root.to_string_lossy()));
    command.current_dir(root.join(job.output())).env("item", item).env("PACTFS_DATA", "");
    // The troubles are all in first attempts.
    command.env("PACTFS_ATTEMPT", "1");
    computing(move || succeed(command)).await?
}

pub fn bash(script: &str) -> Command {
    let mut command = Command::new("bash");
    command.args(["-o", "pipefail", "-c", script]).stdin(Stdio::null());
    command
}

pub fn succeed(mut command: Command) -> Result<()> {
    let output = command.output()?;
    ensure!(output.status.success(), "{}: {}", output.status, String::from_utf8_lossy(&output.stderr).trim_end());
    Ok(())
}
