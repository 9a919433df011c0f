//! `job logs`: each attempt, with its stderr or the files that it has kept.

use anyhow::{Result, anyhow, ensure};
use clap::Args;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use pactfs_client::Client;
use pactfs_job_api::job::JobName;
use pactfs_job_api::kept_logs::KeptLog;
use pactfs_job_api::spec::Glob;
use pactfs_job_api::{AttemptOutcome, AttemptReport, JobClient, LogNews, Stage};
use serde_json::json;

use crate::context::Context;
use crate::{output, units};

#[derive(Args)]
pub struct LogsArgs {
    /// Only attempts that failed
    #[arg(long)]
    failed: bool,
    /// Only attempts of this stage
    #[arg(long, value_parser = PossibleValuesParser::new(["setup", "map", "reduce"]).try_map(|it| serde_json::from_value::<Stage>(it.into())))]
    stage: Option<Stage>,
    /// Only attempts at the task with this number. Their text is then not indented
    #[arg(long, value_name = "N")]
    task: Option<u32>,
    /// Only a task's attempt with this number, from 0
    #[arg(long, value_name = "N")]
    attempt: Option<u32>,
    /// In place of stderr, the kept files whose name, or whose path in the working folder, matches
    #[arg(long, value_name = "GLOB")]
    file: Option<String>,
    /// Go on showing what running attempts write, until the job ends
    #[arg(short, long, conflicts_with_all = ["failed", "file"])]
    follow: bool,
}

impl LogsArgs {
    pub async fn run(&self, context: &Context, jobs: &JobClient, user: Option<&str>, name: &str) -> Result<()> {
        if self.follow {
            let mut printed = Ok(());
            let print = |news: LogNews| {
                if self.selects(news.stage, news.task, news.attempt) {
                    printed = context.report(&news, || describe_news(&news));
                }
                printed.is_ok()
            };
            jobs.follow_logs(name, print).await?;
            return printed;
        }
        let mut attempts = match self.task {
            Some(_) => jobs.attempts_with_tails(name).await?,
            None => jobs.attempts(name).await?,
        };
        attempts.retain(|it| self.selects(it.stage, it.task, it.attempt));
        ensure!(!attempts.is_empty() || self.task.or(self.attempt).is_none(), "job {name} has no such attempt");
        attempts.retain(|attempt| !self.failed || attempt.outcome == AttemptOutcome::Failed);
        if context.json && self.task.is_none() && self.file.is_none() {
            return context.report(&attempts, String::new);
        }
        let caller = context.config()?.credentials.identity()?.name;
        let (job, client) =
            (JobName { user: user.map_or(caller, str::to_owned), name: name.to_owned() }, context.client()?);
        let shown = self.show(context, &client, &job, &attempts).await;
        client.close().await;
        shown
    }

    fn selects(&self, stage: Stage, task: u32, attempt: u32) -> bool {
        self.stage.is_none_or(|it| it == stage)
            && self.task.is_none_or(|it| it == task)
            && self.attempt.is_none_or(|it| it == attempt)
    }

    async fn show(&self, context: &Context, client: &Client, job: &JobName, attempts: &[AttemptReport]) -> Result<()> {
        let glob = self
            .file
            .as_deref()
            .map(Glob::new)
            .transpose()
            .map_err(|why| anyhow!("--file is a mistaken glob: {why}"))?;
        let (mut objects, mut has_matched) = (Vec::new(), glob.is_none());
        for attempt in attempts {
            let texts = read(client, job, attempt, glob.as_ref()).await?;
            has_matched |= !texts.is_empty();
            if context.json {
                objects.push(to_json(attempt, &texts));
            } else if !texts.is_empty() {
                self.print(attempt, &texts)?;
            }
        }
        ensure!(has_matched, "no kept file matches; a stage keeps those that its `logs` name");
        context.report(&objects, String::new)
    }

    /// Of one attempt, stdout gets the very bytes, and the headings go to stderr.
    fn print(&self, attempt: &AttemptReport, texts: &[Text]) -> Result<()> {
        let print_heading = |heading: String| {
            if self.task.is_none() || self.attempt.is_none() {
                return output::print(&heading);
            }
            output::note(heading);
            Ok(())
        };
        print_heading(describe_attempt(attempt))?;
        for Text { file, content } in texts {
            file.iter().try_for_each(|file| print_heading(format!("==> {file} <==")))?;
            let text = || String::from_utf8_lossy(content);
            match (self.task, self.attempt) {
                (Some(_), Some(_)) => output::print_exactly(content)?,
                (Some(_), None) => output::print(&text())?,
                (None, _) => {
                    output::print(&text().lines().fold(String::new(), |all, line| all + "    " + line + "\n"))?
                }
            }
        }
        Ok(())
    }
}

/// A kept file, or else stderr.
struct Text {
    file: Option<String>,
    content: Vec<u8>,
}

/// The kept files that match, or with no `glob` the attempt's stderr.
async fn read(client: &Client, job: &JobName, attempt: &AttemptReport, glob: Option<&Glob>) -> Result<Vec<Text>> {
    let end_of_stderr = || vec![Text { file: None, content: attempt.stderr.clone().into_bytes() }];
    let Some(folder) = &attempt.log else { return Ok(if glob.is_some() { Vec::new() } else { end_of_stderr() }) };
    let log = KeptLog::open(client, job, folder).await?;
    let Some(glob) = glob else {
        let Some(stderr) = log.stderr else {
            output::note(format!("pactfs: the whole log {folder} has been removed, so only its end is shown"));
            return Ok(end_of_stderr());
        };
        return Ok(vec![Text { file: None, content: log.snapshot.read(&stderr.path).await?.into() }]);
    };
    let mut texts = Vec::new();
    for file in log.files {
        if glob.matches(&file.name) || file.path.name().is_some_and(|name| glob.matches(name)) {
            texts.push(Text { content: log.snapshot.read(&file.path).await?.into(), file: Some(file.name) });
        }
    }
    Ok(texts)
}

fn to_json(attempt: &AttemptReport, texts: &[Text]) -> serde_json::Value {
    let mut object = json!(attempt);
    for Text { file, content } in texts {
        let place = if let Some(file) = file { &mut object["files"][file] } else { &mut object["stderr"] };
        *place = String::from_utf8_lossy(content).into();
    }
    object
}

fn describe_news(news: &LogNews) -> String {
    let attempt = format!("{} {} attempt {}", news.stage, news.task, news.attempt);
    let skipped = (news.skipped > 0).then(|| format!("{attempt}: {} lines are left out here\n", news.skipped));
    let reason = if news.reason.is_empty() { String::new() } else { format!(": {}", news.reason) };
    let end = (news.outcome != AttemptOutcome::Running).then(|| format!("{attempt}: {}{reason}\n", news.outcome));
    skipped.into_iter().chain(news.lines.iter().map(|line| format!("{attempt} | {line}\n"))).chain(end).collect()
}

fn describe_attempt(it: &AttemptReport) -> String {
    let reason = if it.reason.is_empty() { String::new() } else { format!(": {}", it.reason) };
    let (started, took) = (units::date(it.started_ms), units::duration(it.duration_ms));
    format!(
        "{started} {} {} attempt {} on {}, {took}, {}{reason}",
        it.stage, it.task, it.attempt, it.worker, it.outcome
    )
}
