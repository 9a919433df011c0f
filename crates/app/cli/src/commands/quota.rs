//! `quota`: setting limits on what users and groups own and on what folders hold, and showing their usage.

use anyhow::{Result, bail};
use clap::{ArgGroup, Subcommand};
use pactfs_client::Client;
use pactfs_types::FsPath;
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::op::{Answer, Op};
use pactfs_types::quota::{FolderQuotaReport, Limit, Quota, QuotaReport, QuotaSubject, QuotaUsage};
use serde_json::{Value, json};

use super::asking::{UNEXPECTED, require_finalized};
use crate::context::Context;
use crate::output::{or_dash, row, table};
use crate::units;

/// Limit the bytes and files of users, groups and folders, and see what they have
#[derive(Subcommand)]
#[command(after_help = "Example:\n  pactfs quota set --user ada --bytes 20TiB && pactfs quota list")]
#[command(defer = true)]
pub enum QuotaCommand {
    /// Set a quota. A limit that you do not give stays as it is. For administrators
    #[command(after_help = "Example:\n  pactfs quota set --group oncology --bytes 500TiB --files 10000000")]
    #[command(group(ArgGroup::new("subject").required(true)), group(ArgGroup::new("limit").required(true).multiple(true)))]
    Set {
        /// The user whose files count
        #[arg(long, value_name = "NAME", group = "subject")]
        user: Option<String>,
        /// The group whose files count
        #[arg(long, value_name = "NAME", group = "subject")]
        group: Option<String>,
        /// The folder below which all files count, whoever owns them
        #[arg(long, value_name = "PATH", group = "subject")]
        folder: Option<FsPath>,
        /// The most that the sizes of its files may add up to, or `none`
        #[arg(long, value_name = "SIZE", group = "limit", value_parser = parse_bytes)]
        bytes: Option<Limit>,
        /// The most files, folders and links, or `none`
        #[arg(long, value_name = "N", group = "limit", value_parser = parse_count)]
        files: Option<Limit>,
    },
    /// Show usage and quotas: your own, your groups' and those of folders that you may list, or for an administrator all
    #[command(after_help = "Example:\n  pactfs quota list --json")]
    List,
}

impl QuotaCommand {
    pub async fn run(self, context: &Context, client: &Client) -> Result<()> {
        let Self::Set { user, group, folder, bytes, files } = self else {
            let owners = reports(client).await?.into_iter().map(Line::from);
            let lines = Vec::from_iter(owners.chain(client.folder_quotas().await?.into_iter().map(Line::from)));
            return context.report(&Vec::from_iter(lines.iter().map(to_json)), || to_table(&lines));
        };
        crate::context::refuse_under_transaction("setting a quota")?;
        let line = if let Some(path) = folder {
            require_finalized(client, "folders' quotas").await?;
            client.run(vec![Op::SetFolderQuota { path: path.clone(), bytes, files }]).await?;
            Line::of_folder(client, path).await
        } else {
            let subject = user.map(QuotaSubject::User).or(group.map(QuotaSubject::Group)).expect("one is required");
            client.run(vec![Op::SetQuota { subject: subject.clone(), bytes, files }]).await?;
            Line::of_owner(client, subject).await.map(Some)
        };
        // It is set, so failing to look it up is no reason to say otherwise.
        let Ok(line) = line else { return Ok(()) };
        let text = || line.as_ref().map(|line| to_table(std::slice::from_ref(line))).unwrap_or_default();
        context.announce(&line.as_ref().map(to_json), text)
    }
}

struct Line {
    kind: &'static str,
    name: String,
    quota: Quota,
    usage: QuotaUsage,
    /// Only for a folder.
    is_counting: Option<bool>,
}

impl Line {
    async fn of_owner(client: &Client, subject: QuotaSubject) -> Result<Self> {
        // Without a quota, one who owns nothing is not listed.
        let listed = reports(client).await?.into_iter().find(|report| report.subject == subject);
        Ok(listed.unwrap_or(QuotaReport { subject, quota: Default::default(), usage: Default::default() }).into())
    }

    /// `None` if it has no quota.
    async fn of_folder(client: &Client, path: FsPath) -> Result<Option<Self>> {
        // The list names it by no symbolic link.
        let find = Op::Find { inode: client.stat(&path).await?.inode, seen_at: path };
        let Some(Answer::Path(path)) = client.run(vec![find]).await?.pop() else { bail!(UNEXPECTED) };
        Ok(client.folder_quotas().await?.into_iter().find(|report| report.path == path).map(Self::from))
    }
}

impl From<QuotaReport> for Line {
    fn from(QuotaReport { subject, quota, usage }: QuotaReport) -> Self {
        Self { kind: subject.kind(), name: subject.name().to_owned(), quota, usage, is_counting: None }
    }
}

impl From<FolderQuotaReport> for Line {
    fn from(FolderQuotaReport { path, quota, usage, is_counting }: FolderQuotaReport) -> Self {
        Self { kind: "folder", name: path.to_string(), quota, usage, is_counting: Some(is_counting) }
    }
}

async fn reports(client: &Client) -> Result<Vec<QuotaReport>> {
    match client.request(&Request::Quotas).await? {
        Response::Quotas(reports) => Ok(reports),
        _ => bail!(UNEXPECTED),
    }
}

fn to_json(Line { kind, name, quota, usage, is_counting }: &Line) -> Value {
    let mut line = json!({
        "kind": kind,
        "name": name,
        "bytes": usage.bytes_saturated(),
        "bytes_max": quota.bytes.most(),
        "files": usage.files,
        "files_max": quota.files.most(),
    });
    if let Some(is_counting) = is_counting {
        line["counting"] = json!(is_counting);
    }
    line
}

fn to_table(lines: &[Line]) -> String {
    let rows = lines.iter().map(|Line { kind, name, quota, usage, is_counting }| {
        let (bytes, bytes_max) = (units::size(usage.bytes_saturated()), quota.bytes.most().map(units::size));
        let so_far = if *is_counting == Some(true) { " (still counting)" } else { "" };
        row![format!("{kind} {name}{so_far}"), bytes, or_dash(bytes_max), usage.files, or_dash(quota.files.most())]
    });
    table([row!["OWNER", "BYTES", "QUOTA", "FILES", "QUOTA"]].into_iter().chain(rows))
}

fn parse_bytes(text: &str) -> Result<Limit, String> {
    if text == "none" { Ok(Limit::Unlimited) } else { units::parse_size(text).map(Limit::AtMost) }
}

pub(super) fn parse_count(text: &str) -> Result<Limit, String> {
    let number = || text.parse().map(Limit::AtMost).map_err(|_| "write a number, or none".to_owned());
    if text == "none" { Ok(Limit::Unlimited) } else { number() }
}
