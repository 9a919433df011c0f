//! `job`: submitting map/reduce jobs and watching them.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use clap::Subcommand;
use pactfs_jobs::{AttemptOutcome, AttemptReport, JobState, JobStatus, Submission};

use crate::context::Context;
use crate::output::{self, list, row, table};
use crate::units;

/// Run map/reduce jobs
#[derive(Subcommand)]
#[command(after_help = "\
Example:
  cat > count.toml <<'END'
  name = \"count\"
  input = [\"/books\"]
  output = \"/results/count\"
  map.command = \"tr -s ' ' '\\n'\"
  reduce = { command = \"uniq -c\", tasks = 4 }
  END
  pactfs job run count.toml")]
#[command(defer = true)]
pub enum Job {
    /// Submit a job and wait: exit 0 once it is published, 1 if it fails
    #[command(after_help = "Example:\n  pactfs job run count.toml")]
    Run { spec: PathBuf },
    /// Submit a job, and return once it is durable
    #[command(after_help = "Example:\n  pactfs job submit count.toml")]
    Submit { spec: PathBuf },
    /// Wait for a job, and exit as `run` does
    #[command(after_help = "Example:\n  pactfs job wait count")]
    Wait { name: String },
    /// Show a job's progress and counters
    #[command(after_help = "Example:\n  pactfs job status --json count")]
    Status { name: String },
    /// List jobs: those that run, and those that ended within the scheduler's --job-history
    #[command(after_help = "Example:\n  pactfs job list")]
    List,
    /// Show each attempt, with the end of its stderr
    #[command(after_help = "Example:\n  pactfs job logs --failed count")]
    Logs {
        /// Only attempts that failed
        #[arg(long)]
        failed: bool,
        name: String,
    },
    /// Cancel a job. Exits 1 if it had already ended otherwise
    #[command(after_help = "Example:\n  pactfs job cancel count")]
    Cancel { name: String },
}

impl Job {
    pub async fn run(self, context: &Context) -> Result<()> {
        let jobs = context.jobs(context.timeout)?;
        match self {
            Self::Run { spec } => report_end(context, &jobs.run(&Submission::load(&spec)?, live_progress()).await?),
            Self::Wait { name } => report_end(context, &jobs.wait(&name, live_progress()).await?),
            Self::Submit { spec } => {
                let job = jobs.submit(&Submission::load(&spec)?).await?;
                context
                    .report(&job, || format!("{0} is {1}; follow it with `pactfs job wait {0}`", job.name, job.state))
            }
            Self::Status { name } => {
                let job = jobs.status(&name).await?;
                context.report(&job, || describe(&job))
            }
            Self::List => {
                let all = jobs.list().await?;
                let rows = all.iter().map(|job| {
                    let tasks = format!("{}/{}", job.tasks_done, job.tasks);
                    row![job.name, job.user, job.state, tasks, units::date(job.submitted_ms), job.output]
                });
                let heading = row!["NAME", "USER", "STATE", "TASKS", "SUBMITTED", "OUTPUT"];
                context.report(&all, || table([heading].into_iter().chain(rows)))
            }
            Self::Logs { failed, name } => {
                let mut attempts = jobs.attempts(&name).await?;
                attempts.retain(|attempt| !failed || attempt.outcome == AttemptOutcome::Failed);
                context.report(&attempts, || attempts.iter().map(describe_attempt).collect())
            }
            Self::Cancel { name } => {
                let job = jobs.cancel(&name).await?;
                ensure!(
                    job.state == JobState::Cancelled,
                    "too late to cancel {name}: its state is already {}",
                    job.state
                );
                context.report(&job, || format!("{name} is cancelled, and published nothing"))
            }
        }
    }
}

fn live_progress() -> impl FnMut(&JobStatus) + Send {
    let bar = output::progress(None, "{elapsed:>4} {wide_bar} {msg}");
    move |job| {
        bar.set_length(job.tasks);
        bar.set_position(job.tasks_done);
        bar.set_message(format!(
            "{}; {} running, {} failed",
            stages(job),
            job.attempts_running,
            job.counters.failed_attempts
        ));
    }
}

fn report_end(context: &Context, job: &JobStatus) -> Result<()> {
    let (name, published) = (&job.name, job.state == JobState::Published);
    let summary =
        || format!("{name} published {}: {} tasks, {} attempts, {}", job.output, job.tasks, job.attempts, took(job));
    context.report(job, || if published { summary() } else { String::new() })?;
    match job.state {
        JobState::Published => Ok(()),
        JobState::Failed => bail!(
            "job {name} failed, and published nothing: {}\n`pactfs job logs {name}` shows every attempt",
            job.error.as_deref().unwrap_or("only its owner is told why").trim_end()
        ),
        state => bail!("job {name} was {state}, and published nothing"),
    }
}

fn stages(job: &JobStatus) -> String {
    list(job.stages.iter().map(|stage| format!("{} {}/{}", stage.stage, stage.tasks_done, stage.tasks)))
}

fn took(job: &JobStatus) -> String {
    output::or_dash(job.ended_ms.map(|ended_ms| units::duration(ended_ms.saturating_sub(job.submitted_ms))))
}

fn describe(job: &JobStatus) -> String {
    let counted = job.counters;
    let attempts = format!(
        "{} ({} running, {} failed, {} interrupted, {} recomputed, {} duplicates, {} near their input)",
        job.attempts,
        job.attempts_running,
        counted.failed_attempts,
        counted.interrupted_attempts,
        counted.recomputed_maps,
        counted.duplicate_attempts,
        counted.local_attempts
    );
    let [input, shuffle, printed] = [counted.input_bytes, counted.shuffle_bytes, counted.output_bytes].map(units::size);
    let rows = [
        row!["name", job.name],
        row!["user", job.user],
        row!["state", job.state],
        row!["output", job.output],
        row!["submitted", units::date(job.submitted_ms)],
        row!["took", took(job)],
        row!["tasks", stages(job)],
        row!["attempts", attempts],
        row!["bytes", format!("{input} in, {shuffle} shuffled, {printed} out")],
        row!["cpu", units::duration(counted.cpu_ms)],
    ];
    table(rows.into_iter().chain(job.error.iter().map(|error| row!["error", error])))
}

fn describe_attempt(it: &AttemptReport) -> String {
    let reason = if it.reason.is_empty() { String::new() } else { format!(": {}", it.reason) };
    let (started, took) = (units::date(it.started_ms), units::duration(it.duration_ms));
    let heading = format!(
        "{started} {} {} attempt {} on {}, {took}, {}{reason}\n",
        it.stage, it.task, it.attempt, it.worker, it.outcome
    );
    it.stderr.lines().fold(heading, |text, line| text + "    " + line + "\n")
}
