//! `snapshot schedule`.

use std::time::Duration;

use anyhow::{Context as _, Result, bail};
use clap::Subcommand;
use pactfs_client::Client;
use pactfs_types::op::{Answer, Op};
use pactfs_types::schedules::Cadence;
use serde_json::json;

use super::asking::{UNEXPECTED, require_finalized};
use crate::context::Threads::One;
use crate::context::{Context, refuse_under_transaction};
use crate::output::{or_dash, row, table};
use crate::units;

const LOOK_PAUSE: Duration = Duration::from_millis(50);

/// Have the cluster make snapshots by itself, and delete the oldest
#[derive(Subcommand)]
#[command(after_help = "Example:\n  pactfs snapshot schedule set daily --every 1d --keep 7")]
#[command(defer = true)]
pub enum ScheduleCommand {
    /// Add one, or change it. If disks run short its oldest snapshots go early. For administrators
    #[command(after_help = "Example:\n  pactfs snapshot schedule set hourly --every 1h --keep 24")]
    Set {
        /// Its snapshots are named NAME-YYYY-MM-DD-HHMMSS, in UTC
        name: String,
        /// At least 1s
        #[arg(long, value_name = "TIME", value_parser = units::parse_period)]
        every: Duration,
        /// How many of its snapshots stay when it makes one
        #[arg(long, value_name = "N")]
        keep: u32,
    },
    /// Remove one. The snapshots that it has made stay until they are deleted. For administrators
    #[command(after_help = "Example:\n  pactfs snapshot schedule remove hourly")]
    Remove { name: String },
    /// List them
    #[command(after_help = "Example:\n  pactfs snapshot schedule list")]
    List,
}

impl ScheduleCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        refuse_under_transaction("`snapshot schedule`")?;
        context.with_client(One, async |client| {
            require_finalized(client, "a snapshot schedule").await?;
            match self {
                Self::Set { name, every, keep } => {
                    let cadence = Some(Cadence { every_ms: every.as_millis() as u64, keep });
                    client.run(vec![Op::SetSchedule { name: name.clone(), cadence }]).await?;
                    let waited = tokio::time::timeout(context.timeout, await_first_snapshot(client, &name)).await;
                    waited.unwrap_or_else(|_| bail!("the time ran out")).map_err(|error| {
                        let unseen = "its first snapshot was not seen; check `pactfs snapshot list`";
                        pactfs_types::Error::unknown(format!("{name} was set, but {unseen}: {error:#}")).into()
                    })
                }
                Self::Remove { name } => {
                    client.run(vec![Op::SetSchedule { name: name.clone(), cadence: None }]).await?;
                    context.announce(&json!({"name": name}), || {
                        format!("removed {name}; its snapshots stay until you run `pactfs snapshot delete` on them")
                    })
                }
                Self::List => list(context, client).await,
            }
        })
    }
}

async fn await_first_snapshot(client: &Client, name: &str) -> Result<()> {
    loop {
        let answers = client.run(vec![Op::ListSchedules]).await?;
        let [Answer::Schedules(schedules)] = &answers[..] else { bail!(UNEXPECTED) };
        if !schedules.by_name.get(name).context("somebody has removed the schedule")?.awaits_first() {
            return Ok(());
        }
        tokio::time::sleep(LOOK_PAUSE).await;
    }
}

async fn list(context: &Context, client: &Client) -> Result<()> {
    let answers = client.run(vec![Op::ListSchedules, Op::ListSnapshots]).await?;
    let [Answer::Schedules(schedules), Answer::Snapshots(snapshots)] = &answers[..] else { bail!(UNEXPECTED) };
    let (mut objects, mut rows) = (Vec::new(), vec![row!["NAME", "EVERY", "KEEP", "HAS", "NEWEST"]]);
    for (name, schedule) in &schedules.by_name {
        let own = Vec::from_iter(snapshots.iter().filter(|it| it.schedule.as_ref() == Some(name)));
        let newest = own.iter().max_by_key(|it| it.position).map(|it| &it.name);
        let Cadence { every_ms, keep } = schedule.cadence;
        objects.push(json!({"name": name, "every_ms": every_ms, "keep": keep, "has": own.len(), "newest": newest}));
        rows.push(row![name, units::duration(every_ms), keep, own.len(), or_dash(newest)]);
    }
    context.report(&objects, || table(rows))
}
