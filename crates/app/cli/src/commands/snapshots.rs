//! `snapshot`: managing named snapshots.

use anyhow::Result;
use clap::Subcommand;
use pactfs_client::Files;
use pactfs_types::op::NamedSnapshot;

use super::schedules::ScheduleCommand;
use super::snapshot_diff::DiffArgs;
use crate::context::Context;
use crate::context::Threads::One;
use crate::output::{row, table};
use crate::units;

/// Keep the whole filesystem as it is now, under a name
#[derive(Subcommand)]
#[command(after_help = "Example:\n  pactfs snapshot create monday && pactfs ls --at monday /")]
#[command(defer = true)]
pub enum SnapshotCommand {
    /// Make one. Commands that read take --at NAME. Unless an administrator makes it, it expires in a week
    #[command(after_help = "Example:\n  pactfs snapshot create monday")]
    Create { name: String },
    /// List them
    #[command(after_help = "Example:\n  pactfs snapshot list --json")]
    List,
    /// Delete one, and free what only it kept
    #[command(after_help = "Example:\n  pactfs snapshot delete monday")]
    Delete { name: String },
    /// List the names that were added, removed or changed from one to another
    Diff(DiffArgs),
    #[command(subcommand)]
    Schedule(ScheduleCommand),
}

impl SnapshotCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Create { name } => context.with_files(One, async |files| create(context, files, &name).await),
            Self::Delete { name } => context.with_files(One, async |files| Ok(files.delete_snapshot(&name).await?)),
            Self::List => context.with_files(One, async |files| list(context, files).await),
            Self::Diff(diff) => context.with_client(One, async |client| diff.run(context, client).await),
            Self::Schedule(schedule) => schedule.run(context),
        }
    }
}

async fn create(context: &Context, files: &Files, name: &str) -> Result<()> {
    files.create_snapshot(name).await?;
    // It is made, so failing to look it up is no reason to say otherwise.
    let made = files.snapshots().await.into_iter().flatten().find(|made| made.name == name);
    let Some(made) = made else { return Ok(()) };
    let expiry = made.expires_ms.map(|ms| format!("snapshot {name} expires at {}\n", units::date(ms)));
    context.announce(&made, || expiry.unwrap_or_default())
}

async fn list(context: &Context, files: &Files) -> Result<()> {
    let snapshots = files.snapshots().await?;
    let end = |it: &NamedSnapshot| match (it.expires_ms, &it.only_for, &it.schedule) {
        (Some(ms), ..) => format!("expires at {}", units::date(ms)),
        (_, Some(submitter), _) => format!("input of {submitter}'s job"),
        (.., Some(schedule)) => format!("by schedule {schedule}"),
        (None, None, None) => String::new(),
    };
    let rows = snapshots.iter().map(|it| row![it.name, it.owner, units::date(it.created_ms), end(it)]);
    context.report(&snapshots, || table(rows))
}
