//! `quota`: setting limits on what users and groups own, and showing what they own.

use anyhow::{Result, bail};
use clap::{ArgGroup, Subcommand};
use pactfs_client::Client;
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::op::Op;
use pactfs_types::quota::{Limit, QuotaReport, QuotaSubject};
use serde_json::{Value, json};

use super::asking::UNEXPECTED;
use crate::context::Context;
use crate::output::{or_dash, row, table};
use crate::units;

/// Limit the bytes and files that users and groups may own, and see what they own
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
        /// The most that the sizes of its files may add up to, or `none`
        #[arg(long, value_name = "SIZE", group = "limit", value_parser = parse_bytes)]
        bytes: Option<Limit>,
        /// The most files, folders and links, or `none`
        #[arg(long, value_name = "N", group = "limit", value_parser = parse_count)]
        files: Option<Limit>,
    },
    /// Show usage and quotas: your own and your groups', or for an administrator everyone's
    #[command(after_help = "Example:\n  pactfs quota list --json")]
    List,
}

impl QuotaCommand {
    pub async fn run(self, context: &Context, client: &Client) -> Result<()> {
        let Self::Set { user, group, bytes, files } = self else {
            let reports = reports(client).await?;
            return context.report(&Vec::from_iter(reports.iter().map(to_json)), || to_table(&reports));
        };
        crate::context::refuse_under_transaction("setting a quota")?;
        let subject = user.map(QuotaSubject::User).or(group.map(QuotaSubject::Group)).expect("one is required");
        client.run(vec![Op::SetQuota { subject: subject.clone(), bytes, files }]).await?;
        // It is set, so failing to look it up is no reason to say otherwise.
        let Ok(reports) = reports(client).await else { return Ok(()) };
        // Without a quota, one who owns nothing is not listed.
        let listed = reports.into_iter().find(|report| report.subject == subject);
        let report = listed.unwrap_or(QuotaReport { subject, quota: Default::default(), usage: Default::default() });
        context.announce(&to_json(&report), || to_table(std::slice::from_ref(&report)))
    }
}

async fn reports(client: &Client) -> Result<Vec<QuotaReport>> {
    match client.request(&Request::Quotas).await? {
        Response::Quotas(reports) => Ok(reports),
        _ => bail!(UNEXPECTED),
    }
}

fn to_json(QuotaReport { subject, quota, usage }: &QuotaReport) -> Value {
    json!({
        "kind": subject.kind(),
        "name": subject.name(),
        "bytes": usage.bytes_saturated(),
        "bytes_max": quota.bytes.most(),
        "files": usage.files,
        "files_max": quota.files.most(),
    })
}

fn to_table(reports: &[QuotaReport]) -> String {
    let rows = reports.iter().map(|QuotaReport { subject, quota, usage }| {
        let (bytes, bytes_max) = (units::size(usage.bytes_saturated()), quota.bytes.most().map(units::size));
        row![subject, bytes, or_dash(bytes_max), usage.files, or_dash(quota.files.most())]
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
