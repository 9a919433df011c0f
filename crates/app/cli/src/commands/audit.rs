//! `audit`: a k-way merge of the namenodes' audit logs, by time. Each is fetched a page at a time.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Write as _;
use std::io::{self, BufWriter, Write};
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use clap::Args;
use futures::future::try_join_all;
use pactfs_client::Client;
use pactfs_types::audit::{Access, Actor, AuditEvent, AuditOutcome, AuditRecord, AuditSearch};
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::{ErrorKind, FsPath, NodeName};
use serde_json::{Value, json};

use super::asking::UNEXPECTED;
use crate::context::Context;
use crate::units;

/// A namenode that is silent for so long is reported as a gap.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Args)]
#[command(after_help = "Example:\n  pactfs audit --path /patients --since 7d --json")]
pub struct AuditArgs {
    /// Only what this user did, or their tasks
    #[arg(long, value_name = "NAME")]
    user: Option<String>,
    /// Only what concerns this file, or anything in this folder
    #[arg(long)]
    path: Option<FsPath>,
    /// Only from so long ago, such as 2h, or from this time in UTC, such as 2027-01-31 or 2027-01-31T18:00:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_since)]
    since: Option<u64>,
}

/// What is left of one namenode's log.
struct LogCursor {
    namenode: NodeName,
    fetched: VecDeque<AuditRecord>,
    /// For the next page, if there is one.
    search: Option<AuditSearch>,
    /// The others that it knows to be retired, and when they were.
    retired: Vec<(NodeName, u64)>,
}

impl AuditArgs {
    pub async fn run(self, context: &Context, client: &Client) -> Result<()> {
        let search = AuditSearch { user: self.user, path: self.path, since_ms: self.since.unwrap_or(0), resume: None };
        let tail = |namenode| LogCursor {
            namenode,
            fetched: VecDeque::new(),
            search: Some(search.clone()),
            retired: Vec::new(),
        };
        let mut tails = Vec::from_iter(client.find_namenodes().await.iter().map(|namenode| tail(namenode.name)));
        let (mut out, patience) = (BufWriter::new(crate::streams::stdout()?), PATIENCE.min(context.timeout));
        let answered = try_join_all(tails.iter_mut().map(|tail| tail.fill(client, patience))).await?;
        if !answered.contains(&true) {
            bail!("no namenode answers; is the cluster running?");
        }
        let retired = BTreeMap::from_iter(tails.iter().flat_map(|tail| tail.retired.clone()));
        for (namenode, until_ms) in retired.into_iter().filter(|(_, until_ms)| *until_ms >= search.since_ms) {
            let event = AuditEvent::Gap { until_ms, reason: "it has been retired, and its log with it".into() };
            let fetched = [AuditRecord { at_ms: search.since_ms, event }].into();
            tails.push(LogCursor { fetched, search: None, ..tail(namenode) });
        }
        while let Some(tail) = tails.iter_mut().filter(|it| !it.fetched.is_empty()).min_by_key(|it| it.fetched[0].at_ms)
        {
            let lines = lines(tail.namenode, tail.fetched.pop_front().expect("just seen"));
            let render = |line: Value| if context.json { line.to_string() } else { to_text(&line) };
            match lines.into_iter().try_for_each(|line| writeln!(out, "{}", render(line))) {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
                written => written?,
            }
            tail.fill(client, patience).await?;
        }
        let saved = out.flush().and_then(|()| crate::streams::confirm_stdout());
        Ok(saved.or_else(|error| if error.kind() == io::ErrorKind::BrokenPipe { Ok(()) } else { Err(error) })?)
    }
}

impl LogCursor {
    /// Fetches pages until there is a record, or no page is left. Returns false if the namenode did not answer.
    async fn fill(&mut self, client: &Client, patience: Duration) -> Result<bool> {
        while let Some(search) = self.search.take_if(|_| self.fetched.is_empty()) {
            match client.request_of_namenode(self.namenode, &Request::Audit(Box::new(search.clone())), patience).await {
                Ok(Response::Audit(page)) => {
                    (self.fetched, self.retired) = (page.records.into(), page.retired);
                    self.search = page.next.map(|next| AuditSearch { resume: Some(next), ..search });
                }
                Ok(_) => bail!(UNEXPECTED),
                Err(error) if error.kind == ErrorKind::Denied => return Err(error.into()),
                Err(error) => {
                    let at_ms = search.resume.map_or(search.since_ms, |resume| resume.at_ms);
                    let reason = format!("its log cannot be read just now ({error})");
                    self.fetched
                        .push_back(AuditRecord { at_ms, event: AuditEvent::Gap { until_ms: u64::MAX, reason } });
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}

/// One for each access. Fields that do not apply are left out.
fn lines(namenode: NodeName, AuditRecord { at_ms, event }: AuditRecord) -> Vec<Value> {
    let mut lines = match event {
        AuditEvent::Accesses { actor: Actor { user, via, txn, task, snapshot }, outcome, accesses } => {
            let (outcome, reason) = match outcome {
                AuditOutcome::Done => ("done", None),
                AuditOutcome::Refused(reason) => ("refused", Some(reason)),
                AuditOutcome::InDoubt => ("in_doubt", None),
                AuditOutcome::Uncommitted => ("uncommitted", None),
            };
            let (txid, (job, task)) = (txn.map(|txn| txn.to_string()), task.map(|it| (it.job, it.task)).unzip());
            let line = |Access { action, path, to, detail }| {
                json!({
                    "time_ms": at_ms, "namenode": namenode, "user": user, "action": action, "path": path, "to": to,
                    "detail": detail, "outcome": outcome, "reason": reason, "txid": txid, "via": via, "job": job,
                    "task": task, "snapshot": snapshot,
                })
            };
            accesses.into_iter().map(line).collect()
        }
        AuditEvent::Gap { until_ms, reason } => {
            let until_ms = until_ms.min(since_1970_ms(SystemTime::now()).max(at_ms));
            vec![
                json!({"time_ms": at_ms, "namenode": namenode, "action": "gap", "until_ms": until_ms, "reason": reason}),
            ]
        }
        AuditEvent::Tick => Vec::new(),
    };
    lines.iter_mut().filter_map(Value::as_object_mut).for_each(|fields| fields.retain(|_, value| !value.is_null()));
    lines
}

/// Whatever a user chose is escaped, so that no name can pass for another line.
fn to_text(line: &Value) -> String {
    let date = |field: &str| units::date(line[field].as_u64().unwrap_or(0));
    let mut text = date("time_ms");
    let fields = match line["action"] == "gap" {
        true => {
            _ = write!(text, " GAP until {}", date("until_ms"));
            &[("namenode", "on "), ("reason", "because ")][..]
        }
        false => &[
            ("user", ""),
            ("outcome", ""),
            ("action", ""),
            ("path", ""),
            ("to", "to "),
            ("detail", ""),
            ("snapshot", "at snapshot "),
            ("job", "in job "),
            ("via", "via "),
            ("txid", "in transaction "),
            ("reason", "because "),
        ],
    };
    for (field, lead) in fields.iter().filter(|(field, _)| (*field, &line[field]) != ("outcome", &json!("done"))) {
        if let Some(value) = line[field].as_str() {
            let printable = |c: char| if c.is_control() { c.escape_default().to_string() } else { c.to_string() };
            _ = write!(text, " {lead}{}", String::from_iter(value.chars().map(printable)));
        }
    }
    text
}

fn parse_since(text: &str) -> Result<u64, String> {
    let date = humantime::parse_rfc3339_weak(text).or_else(|_| humantime::parse_rfc3339(&format!("{text}T00:00:00Z")));
    let ago = units::parse_period(text).or_else(|_| units::parse_duration_or_seconds(text));
    let time = date.or_else(|_| ago.map(|ago| SystemTime::now() - ago));
    time.map(since_1970_ms).map_err(|_| "write a time such as 2h, 7d, 2027-01-31 or 2027-01-31T18:00:00Z".to_owned())
}

fn since_1970_ms(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
}
