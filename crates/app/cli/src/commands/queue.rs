//! `queue`: dividing the workers between kinds of work.

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use pactfs_job_api::queues::{QueueChange, QueueStatus};
use pactfs_types::quota::Limit;

use super::quota::parse_count;
use crate::context::{Context, refuse_under_transaction};
use crate::output::{or_dash, row, table};

/// Divide the workers between kinds of work, by priority and by weight
#[derive(Subcommand)]
#[command(after_help = "Example:\n  pactfs queue set clinical --priority 10 --preempts && pactfs queue list")]
#[command(defer = true)]
pub enum QueueCommand {
    /// Make or change a queue. A setting that you do not give stays as it is. For administrators
    #[command(after_help = "Example:\n  pactfs queue set research --weight 3 --cores-max 2000 --group genomics")]
    Set(SetArgs),
    /// Remove a queue that has no work. `default` only loses its settings. For administrators
    #[command(after_help = "Example:\n  pactfs queue remove research")]
    Remove { name: String },
    /// Show each queue's settings, and what it holds and waits for
    #[command(after_help = "Example:\n  pactfs queue list --json")]
    List,
}

#[derive(Args)]
pub struct SetArgs {
    name: String,
    /// A larger one goes first. A new queue has 0
    #[arg(long, value_name = "N", allow_negative_numbers = true)]
    priority: Option<i32>,
    /// Queues of one priority share the workers in this proportion. A new queue has 1
    #[arg(long, value_name = "N")]
    weight: Option<u32>,
    /// The most cores that its work may hold at once, or `none`. With 0 nothing starts
    #[arg(long, value_name = "N", value_parser = parse_count)]
    cores_max: Option<Limit>,
    /// Only this group's members may submit to it
    #[arg(long, value_name = "G")]
    group: Option<String>,
    /// Undo --group
    #[arg(long, conflicts_with = "group")]
    no_group: bool,
    // Urgent work starts in under a second, and not when a slot comes free. Off, since the attempts that are stopped lose
    // their work. Turn it on for work that cannot wait for long tasks. See journal/queues.md.
    /// Rather than wait, its work stops the newest attempts of lower priorities, which run again later
    #[arg(long)]
    preempts: bool,
    /// Undo --preempts
    #[arg(long, conflicts_with = "preempts")]
    no_preempts: bool,
}

impl QueueCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        if !matches!(self, Self::List) {
            refuse_under_transaction("changing a queue")?;
        }
        let jobs = context.jobs(context.timeout)?;
        match self {
            Self::Set(SetArgs { name, priority, weight, cores_max, group, no_group, preempts, no_preempts }) => {
                let change = QueueChange {
                    priority,
                    weight,
                    cores_max: cores_max.map(|limit| limit.most().map(|cores| cores.try_into().unwrap_or(u32::MAX))),
                    group: (no_group || group.is_some()).then_some(group),
                    preempts: (preempts || no_preempts).then_some(preempts),
                };
                jobs.set_queue(&name, change).await?;
                // It is set, so failing to look it up is no reason to say otherwise.
                let all = jobs.scheduler_status().await.map(|status| status.queues).unwrap_or_default();
                let Some(queue) = all.iter().find(|queue| queue.name == name) else { return Ok(()) };
                context.announce(queue, || to_table(std::slice::from_ref(queue)))
            }
            Self::Remove { name } => {
                let exists = jobs.scheduler_status().await?.queues.iter().any(|queue| queue.name == name);
                ensure!(exists, "there is no queue called {name}; see `pactfs queue list`");
                Ok(jobs.remove_queue(&name).await?)
            }
            Self::List => {
                let queues = jobs.scheduler_status().await?.queues;
                context.report(&queues, || to_table(&queues))
            }
        }
    }
}

fn to_table(queues: &[QueueStatus]) -> String {
    let rows = queues.iter().map(|QueueStatus { name, settings: it, slots, recent_slots, tasks_waiting }| {
        let (cores_max, group) = (or_dash(it.cores_max), or_dash(it.group.as_ref()));
        let preempts = if it.preempts { "yes" } else { "no" };
        row![name, it.priority, it.weight, cores_max, group, preempts, slots, recent_slots, tasks_waiting]
    });
    let heading = row!["QUEUE", "PRIORITY", "WEIGHT", "CORES MAX", "GROUP", "PREEMPTS", "CORES", "RECENTLY", "WAITING"];
    table([heading].into_iter().chain(rows))
}
