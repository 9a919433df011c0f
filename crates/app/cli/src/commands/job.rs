//! `job`: submitting map/reduce jobs and watching them.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use clap::{Args, Subcommand};
use pactfs_job_api::job::JobId;
use pactfs_job_api::{JobState, JobStatus, Submission, cancel_without_scheduler};
use pactfs_types::{Error, ErrorKind, FsPath};
use serde_json::json;

use super::job_logs::LogsArgs;
use crate::context::{Context, refuse_under_transaction};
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
pub enum JobCommand {
    /// Submit a job and wait: exit 0 once it is published, 1 if it fails. Ctrl-C leaves the job running
    #[command(after_help = "Example:\n  pactfs job run count.toml")]
    Run(SubmitArgs),
    /// Submit a job, and return once it is durable
    #[command(after_help = "Example:\n  pactfs job submit count.toml")]
    Submit(SubmitArgs),
    /// Run the unfinished tasks of a failed job that has `keep_going`, and wait as `run` does
    #[command(after_help = "Example:\n  pactfs job resume count")]
    Resume(ResumeArgs),
    /// Wait for a job, and exit as `run` does
    #[command(after_help = "Example:\n  pactfs job wait count")]
    Wait(Which),
    /// Show a job's progress and counters
    #[command(after_help = "Example:\n  pactfs job status --json count")]
    Status(Which),
    /// List jobs: those that run, and those that ended within the scheduler's --job-history
    #[command(after_help = "Example:\n  pactfs job list")]
    List {
        /// Only this user's
        #[arg(long)]
        user: Option<String>,
    },
    /// Show each attempt, with its stderr or its kept files. Of one that passes 16MiB, the start and the end are kept
    #[command(
        after_help = "Example:\n  pactfs job logs --failed count\n  pactfs job logs count --task 17 --file '*.log'\n  pactfs job logs --follow count"
    )]
    Logs {
        #[command(flatten)]
        shown: LogsArgs,
        #[command(flatten)]
        job: Which,
    },
    /// Cancel a job, even if no scheduler answers, or discard a failed job's kept work. Exits 1 if it had already ended otherwise
    #[command(after_help = "Example:\n  pactfs job cancel count")]
    Cancel(Which),
}

#[derive(Args)]
pub struct SubmitArgs {
    // Runs a job anew; there is no gain to measure. Off, so that repeating a submission never runs a job twice. Turn it
    // on when the ended job of that name is stale, or is not to be resumed. See journal/job-names.md.
    /// Make a new job, if the one that has this name has ended
    #[arg(long)]
    again: bool,
    spec: PathBuf,
}

#[derive(Args)]
pub struct ResumeArgs {
    #[command(flatten)]
    job: Which,
    /// Go on although this very path has changed since finished tasks read it. May be repeated
    #[arg(long, value_name = "PATH")]
    accept: Vec<FsPath>,
    // Finishes a job whose bad samples cannot be mended; there is no gain to measure. Off, since the output is then
    // incomplete. Turn it on once you have read why those tasks failed. See journal/finishing-a-failed-night.md.
    /// Publish without the maps that have failed, and list them in the output's _SKIPPED
    #[arg(long)]
    skip_failed: bool,
}

#[derive(Args)]
pub struct Which {
    /// For administrators: whose job it is
    #[arg(long)]
    user: Option<String>,
    name: String,
}

impl SubmitArgs {
    fn load(&self) -> Result<Submission> {
        Ok(Submission::load(&self.spec)?.again(self.again))
    }
}

impl JobCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        if matches!(self, Self::Run(_) | Self::Submit(_) | Self::Resume(_) | Self::Cancel(_)) {
            refuse_under_transaction("starting or cancelling a job")?;
        }
        let jobs = context.jobs(context.timeout)?;
        let of = |job: &Which| jobs.of_user(job.user.as_deref());
        match self {
            Self::Run(it) => report_end(context, &jobs.run(&it.load()?, live_progress()).await?),
            Self::Resume(ResumeArgs { job, accept, skip_failed }) => {
                let resumed = of(&job).resume_with(&job.name, &accept, skip_failed).await?;
                report_end(context, &jobs.follow(resumed, live_progress()).await?)
            }
            Self::Wait(it) => report_end(context, &of(&it).wait(&it.name, live_progress()).await?),
            Self::Submit(it) => {
                let job = jobs.submit(&it.load()?).await?;
                pass_on_warning(&job);
                context.announce(&job, || match (job.joined, job.state) {
                    (_, JobState::Published) => describe_publication(&job),
                    (true, state) => format!("{0} is {state} already; follow it with `pactfs job wait {0}`", job.name),
                    (false, state) => format!("{0} is {state}; follow it with `pactfs job wait {0}`", job.name),
                })
            }
            Self::Status(it) => {
                let job = of(&it).status(&it.name).await?;
                context.report(&job, || describe(&job))
            }
            Self::List { user } => {
                let all = jobs.of_user(user.as_deref()).list().await?;
                let rows = all.iter().map(|job| {
                    let tasks = format!("{}/{}", job.tasks_done, job.tasks);
                    row![job.name, job.user, job.state, tasks, units::date(job.submitted_ms), job.output]
                });
                let heading = row!["NAME", "USER", "STATE", "TASKS", "SUBMITTED", "OUTPUT"];
                context.report(&all, || table([heading].into_iter().chain(rows)))
            }
            Self::Logs { shown, job } => shown.run(context, &of(&job), job.user.as_deref(), &job.name).await,
            Self::Cancel(it) => {
                let mut meant = None;
                let (state, report) = match of(&it).cancel_and_note(&it.name, &mut meant).await {
                    Err(error) if error.kind.ends_transaction() => {
                        let state = cancel_directly(context, &it, meant, error).await?;
                        (state, json!({"name": it.name, "state": state}))
                    }
                    job => job.inspect(pass_on_warning).map(|job| (job.state, json!(job)))?,
                };
                ensure!(state == JobState::Cancelled, "too late to cancel {}: its state is already {state}", it.name);
                context.announce(&report, || format!("{} is cancelled, and published nothing", it.name))
            }
        }
    }
}

/// Asking a scheduler has failed with `silence`.
async fn cancel_directly(context: &Context, job: &Which, meant: Option<JobId>, silence: Error) -> Result<JobState> {
    let caller = context.config()?.credentials.identity()?.name;
    let client = context.client()?;
    let cancelled = cancel_without_scheduler(&client, job.user.as_ref().unwrap_or(&caller), &job.name, meant).await;
    client.close().await;
    // If the job has ended, the request that went unanswered may be what ended it. But a scheduler refuses a stranger too.
    let is_stranger = job.user.as_ref().is_some_and(|user| *user != caller);
    let explain = |error: Error| Error {
        kind: match error.kind {
            ErrorKind::Unknown => error.kind,
            ErrorKind::Denied if is_stranger => error.kind,
            _ => silence.kind,
        },
        message: format!("{silence}; and without one: {error}"),
        ..error
    };
    Ok(cancelled.map_err(explain)?)
}

fn live_progress() -> impl FnMut(&JobStatus) + Send {
    let bar = output::progress(None, "{elapsed:>4} {wide_bar} {msg}");
    move |job| {
        bar.set_length(job.tasks);
        bar.set_position(job.tasks_done);
        let wait = job.queued_for.as_ref().filter(|_| job.attempts_running == 0);
        let wait = wait.map(|what| format!("; waits for {what}")).unwrap_or_default();
        bar.set_message(format!(
            "{}; {} running, {} failed{wait}",
            stages(job),
            job.attempts_running,
            job.counters.failed_attempts
        ));
    }
}

fn report_end(context: &Context, job: &JobStatus) -> Result<()> {
    let (name, published) = (&job.name, job.state == JobState::Published);
    context.announce(job, || if published { describe_publication(job) } else { String::new() })?;
    pass_on_warning(job);
    match job.state {
        JobState::Published => Ok(()),
        JobState::Failed => bail!(
            "job {name} failed, and published nothing: {}{}",
            job.error.as_deref().unwrap_or_default().trim_end(),
            next_steps(job)
        ),
        state => bail!("job {name} was {state}, and published nothing"),
    }
}

fn pass_on_warning(job: &JobStatus) {
    if let Some(warning) = &job.warning {
        output::note(format!("pactfs: {warning}"));
    }
}

/// What to do about a failed job. One that only waited for another has no logs, and cannot be resumed by itself.
fn next_steps(job: &JobStatus) -> String {
    let name = &job.name;
    let (logs, resuming) = match job.attempts {
        0 => (String::new(), "`pactfs job resume` on the first job that failed resumes this one too".to_owned()),
        _ => (
            format!("\n`pactfs job logs {name}` shows every attempt"),
            format!("`pactfs job resume {name}` runs what is unfinished"),
        ),
    };
    match job.kept_until_ms {
        Some(until_ms) => format!("{logs}\n{resuming}, until {}; --again starts afresh", units::date(until_ms)),
        None => logs,
    }
}

fn describe_publication(job: &JobStatus) -> String {
    let (name, output) = (&job.name, &job.output);
    match job.ended_ms.filter(|_| job.joined) {
        Some(ended_ms) => {
            format!(
                "nothing ran: {name} published {output} at {}, and is up to date; --again runs it afresh",
                units::date(ended_ms)
            )
        }
        None => format!("{name} published {output}: {} tasks, {} attempts, {}", job.tasks, job.attempts, took(job)),
    }
}

fn stages(job: &JobStatus) -> String {
    list(job.stages.iter().map(|stage| format!("{} {}/{}", stage.stage, stage.tasks_done, stage.tasks)))
}

fn took(job: &JobStatus) -> String {
    output::or_dash(job.ended_ms.map(|ended_ms| units::duration(ended_ms.saturating_sub(job.submitted_ms))))
}

fn describe_skipped(job: &JobStatus) -> String {
    let more = job.tasks_skipped.saturating_sub(job.skipped.len() as u64);
    list(job.skipped.iter().cloned().chain((more > 0).then(|| format!("and {more} more"))))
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
    let notes = [
        ("queue", job.queue.clone()),
        ("waits for", job.queued_for.clone()),
        ("waits for", job.waiting_for.clone()),
        ("preempted", (counted.preempted_attempts > 0).then(|| format!("{} attempts", counted.preempted_attempts))),
        ("accepted", job.accepted.iter().map(ToString::to_string).reduce(|all, path| format!("{all}, {path}"))),
        ("skipped", (job.tasks_skipped > 0).then(|| describe_skipped(job))),
        ("warning", job.warning.clone()),
        ("peak memory", (job.peak_memory_bytes > 0).then(|| units::size(job.peak_memory_bytes))),
        (
            "conflicts",
            (job.conflicts > 0)
                .then(|| format!("{}, and at most {} in one task", job.conflicts, job.conflicts_of_worst_task)),
        ),
        ("last conflict", job.last_conflict.clone()),
        ("resumable until", job.kept_until_ms.map(units::date)),
        ("error", job.error.clone()),
    ];
    table(rows.into_iter().chain(notes.into_iter().filter_map(|(label, note)| Some(row![label, note?]))))
}
