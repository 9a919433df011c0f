//! `queue`: dividing the workers between kinds of work.

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use pactfs_job_api::queues::{Queue, QueueChange, QueueStatus};
use pactfs_types::quota::Limit;

use super::quota::parse_count;
use crate::context::{Context, refuse_under_transaction};
use crate::output::{or_dash, row, table};
use crate::units;

/// Divide the workers between kinds of work, by priority and by weight
#[derive(Subcommand)]
#[command(after_help = "Example:\n  pactfs queue set clinical --priority 10 --preempts && pactfs queue list")]
#[command(defer = true)]
pub enum QueueCommand {
    /// Make or change a queue. A setting that you do not give stays as it is. For administrators
    #[command(after_help = "Example:\n  pactfs queue set research --weight 3 --cores-max 2000 --group genomics")]
    Set(Box<SetArgs>),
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
    /// The most cores that one user's work in it may hold at once, or `none`
    #[arg(long, value_name = "N", value_parser = parse_count)]
    cores_each_user: Option<Limit>,
    /// The time limit of a batch script that names none, as in 12h or 12:00:00, or `none`. Without it, that is --time-max
    #[arg(long, value_name = "T", value_parser = parse_time)]
    time_default: Option<Limit>,
    /// The longest time limit that a batch script may have, or `none`
    #[arg(long, value_name = "T", value_parser = parse_time)]
    time_max: Option<Limit>,
    /// The most memory that a batch script may have, or `none`. 64G means what it does to sbatch
    #[arg(long, value_name = "SIZE", value_parser = parse_memory)]
    memory_max: Option<Limit>,
    /// Its work runs only on the workers or machines that these patterns name, as in 'gpu*,big1' or '!gpu*'. `none` undoes it
    #[arg(long, value_name = "GLOB")]
    hosts: Option<String>,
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
            Self::Set(set) => {
                let cores = |limit: Limit| limit.most().map(|cores| cores.try_into().unwrap_or(u32::MAX));
                let change = QueueChange {
                    priority: set.priority,
                    weight: set.weight,
                    cores_max: set.cores_max.map(cores),
                    group: (set.no_group || set.group.is_some()).then_some(set.group),
                    preempts: (set.preempts || set.no_preempts).then_some(set.preempts),
                    time_default_s: set.time_default.map(Limit::most),
                    time_max_s: set.time_max.map(Limit::most),
                    memory_max_bytes: set.memory_max.map(Limit::most),
                    cores_each_user: set.cores_each_user.map(cores),
                    hosts: set.hosts.map(|hosts| (hosts != "none").then_some(hosts)),
                };
                let name = set.name;
                jobs.set_queue(&name, change).await?;
                // It is set, so failing to look it up is no reason to say otherwise.
                let all = jobs.scheduler_status().await.map(|status| status.queues).unwrap_or_default();
                let Some(queue) = all.iter().find(|queue| queue.name == name) else { return Ok(()) };
                if queue.workers.as_ref().is_some_and(Vec::is_empty) {
                    crate::output::note(format_args!(
                        "no known worker is among the --hosts of {name}, so nothing can run there yet"
                    ));
                }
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

/// In seconds.
fn parse_time(text: &str) -> Result<Limit, String> {
    let time = match text {
        "none" => Some(None),
        _ => pactfs_slurm::parse_time_limit(text).ok().or_else(|| humantime::parse_duration(text).ok().map(Some)),
    };
    let time = time.ok_or("write a time such as 90m, 2d or 1-12:00:00, or none")?;
    Ok(time.map_or(Limit::Unlimited, |time| Limit::AtMost(time.as_secs())))
}

fn parse_memory(text: &str) -> Result<Limit, String> {
    if text == "none" {
        return Ok(Limit::Unlimited);
    }
    // A bare number is bytes to pactfs, and MiB to Slurm.
    let as_in_slurm = pactfs_slurm::parse_memory(text).ok().filter(|_| text.parse::<u64>().is_err());
    let bytes = as_in_slurm.map_or_else(|| units::parse_size(text), Ok)?;
    if bytes < 1 << 20 {
        Err("write a size with its unit, such as 64G, or none".into())
    } else {
        Ok(Limit::AtMost(bytes))
    }
}

fn limits(queue: &Queue) -> String {
    let time =
        |seconds| humantime::format_duration(std::time::Duration::from_secs(seconds)).to_string().replace(' ', "");
    let all = [
        ("time-default", queue.time_default_s.map(time)),
        ("time-max", queue.time_max_s.map(time)),
        ("memory-max", queue.memory_max_bytes.map(|bytes| units::size(bytes).replace(' ', ""))),
        ("cores-each-user", queue.cores_each_user.map(|cores| cores.to_string())),
        ("hosts", queue.hosts.clone()),
    ];
    let set = Vec::from_iter(all.into_iter().filter_map(|(name, value)| Some(format!("{name}={}", value?))));
    or_dash((!set.is_empty()).then(|| set.join(" ")))
}

fn to_table(queues: &[QueueStatus]) -> String {
    let rows = queues.iter().map(|QueueStatus { name, settings: it, slots, recent_slots, tasks_waiting, .. }| {
        let (cores_max, group) = (or_dash(it.cores_max), or_dash(it.group.as_ref()));
        let preempts = if it.preempts { "yes" } else { "no" };
        row![name, it.priority, it.weight, cores_max, group, preempts, slots, recent_slots, tasks_waiting, limits(it)]
    });
    let heading =
        row!["QUEUE", "PRIORITY", "WEIGHT", "CORES MAX", "GROUP", "PREEMPTS", "CORES", "RECENTLY", "WAITING", "LIMITS"];
    table([heading].into_iter().chain(rows))
}
