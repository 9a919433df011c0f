//! `sinfo`: for each queue, a line for each group of workers that the format cannot tell apart.

use std::collections::BTreeMap;

use anyhow::Result;
use clap::Parser;
use pactfs_job_api::WorkerStatus;
use pactfs_job_api::queues::{DEFAULT_QUEUE, QueueStatus};

use crate::flags::{CLUSTER_NAME, this_cluster};
use crate::login::Login;
use crate::report::columns::{Columns, Field, sort};
use crate::report::nodes::{priority, reason, state};
use crate::syntax::memory::MIB;
use crate::syntax::{array, duration, gres};

struct Line {
    queue: QueueStatus,
    priority: u32,
    workers: Vec<WorkerStatus>,
}

const FIELDS: &[Field<Line>] = &[
    Field('P', "Partition", "PARTITION", |it| {
        it.queue.name.clone() + if it.queue.name == DEFAULT_QUEUE { "*" } else { "" }
    }),
    Field('R', "PartitionName", "PARTITION", |it| it.queue.name.clone()),
    Field('a', "Available", "AVAIL", |_| "up".into()),
    Field('l', "Time", "TIMELIMIT", |it| it.queue.settings.time_max_s.map_or("infinite".into(), duration::short)),
    Field('L', "DefaultTime", "DEFAULTTIME", |it| {
        it.queue.settings.time_default_s.map_or("n/a".into(), duration::short)
    }),
    Field('p', "PriorityTier", "PRIO_TIER", |it| it.priority.to_string()),
    Field('g', "Groups", "GROUPS", |it| it.queue.settings.group.clone().unwrap_or("all".into())),
    Field('s', "Size", "JOB_SIZE", |_| "1".into()),
    Field('D', "Nodes", "NODES", |it| it.workers.len().to_string()),
    Field('N', "NodeList", "NODELIST", Line::names),
    Field('n', "NodeHost", "HOSTNAMES", Line::names),
    Field('t', "StateCompact", "STATE", |it| it.shared("n/a", |worker| state(worker).0.into())),
    Field('T', "StateLong", "STATE", |it| it.shared("n/a", |worker| state(worker).1.into())),
    Field('E', "Reason", "REASON", |it| it.shared("none", reason)),
    Field('G', "Gres", "GRES", |it| it.shared("(null)", offered)),
    Field('f', "Features", "AVAIL_FEATURES", |_| "(null)".into()),
    Field('c', "CPUs", "CPUS", |it| it.least(|worker| worker.slots.into())),
    Field('m', "Memory", "MEMORY", |it| it.least(|worker| worker.memory_bytes / MIB)),
    Field('C', "CPUsState", "CPUS(A/I/O/T)", |it| it.census(|worker| (worker.busy_slots, worker.slots)).join("/")),
    Field('F', "NodeAIOT", "NODES(A/I/O/T)", |it| it.census(|worker| (worker.busy_slots, 1)).join("/")),
    Field('A', "NodeAI", "NODES(A/I)", |it| it.census(|worker| (worker.busy_slots, 1))[..2].join("/")),
    Field('V', "Cluster", "CLUSTER", |_| CLUSTER_NAME.into()),
];

fn offered(worker: &WorkerStatus) -> String {
    gres::show(worker.counted.iter(), "(null)")
}

impl Line {
    fn names(&self) -> String {
        Vec::from_iter(self.workers.iter().map(|worker| &*worker.name)).join(",")
    }

    fn shared(&self, otherwise: &str, value: fn(&WorkerStatus) -> String) -> String {
        self.workers.first().map_or(otherwise.to_owned(), value)
    }

    fn least(&self, value: fn(&WorkerStatus) -> u64) -> String {
        let values = self.workers.iter().map(value);
        let (least, most) = (values.clone().min(), values.max());
        format!("{}{}", least.unwrap_or(0), if least == most { "" } else { "+" })
    }

    /// How many are allocated, idle and out of service, and how many there are.
    fn census(&self, busy_and_all: fn(&WorkerStatus) -> (u32, u32)) -> [String; 4] {
        let mut sums = [0_u64; 4];
        for worker in &self.workers {
            let (busy, all) = busy_and_all(worker);
            sums[0] += u64::from(busy.min(all));
            sums[if worker.draining || worker.sickness.is_some() { 2 } else { 1 }] +=
                u64::from(all.saturating_sub(busy));
            sums[3] += u64::from(all);
        }
        sums.map(|sum| sum.to_string())
    }
}

/// List the queues, and the workers that are up
#[derive(Parser)]
#[command(name = "sinfo", after_help = "Example:\n  sinfo -N -o '%N %t %C %m %G'")]
pub struct Flags {
    /// Only these queues
    #[arg(short, long, value_name = "QUEUES", env = "SINFO_PARTITION", value_delimiter = ',')]
    partition: Vec<String>,
    /// Only these workers
    #[arg(short, long, value_name = "NAMES", default_value = "", hide_default_value = true)]
    nodes: String,
    /// Only workers in these states
    #[arg(short = 't', long, value_name = "STATES", value_delimiter = ',')]
    states: Vec<String>,
    /// Give each worker its own line
    #[arg(short = 'N', long = "Node")]
    by_node: bool,
    /// Group only workers of the same size
    #[arg(short, long)]
    exact: bool,
    /// Give each queue one line
    #[arg(short, long)]
    summarize: bool,
    /// Show cores, memory and counted resources too
    #[arg(short, long)]
    long: bool,
    /// Fields by letter, as in "%P %.5D". %all shows every one
    #[arg(short = 'o', long, env = "SINFO_FORMAT")]
    format: Option<String>,
    /// Fields by name, as in Partition,Nodes:5
    #[arg(short = 'O', long = "Format", value_name = "FIELDS")]
    fields: Option<String>,
    /// Sort by these letters; a minus reverses one
    #[arg(short = 'S', long, value_name = "LETTERS", allow_hyphen_values = true)]
    sort: Option<String>,
    /// Print no header
    #[arg(short = 'h', long)]
    noheader: bool,
    #[arg(short = 'M', long, hide = true, value_parser = this_cluster)]
    clusters: Option<String>,
    #[arg(short, long, aliases = ["hide", "local", "noconvert"], hide = true)]
    all: bool,
    #[arg(short, long, hide = true)]
    responding: bool,
}

pub async fn run(flags: Flags, login: &dyn Login) -> Result<()> {
    let (mut cluster, names) = (login.scripts()?.overview().await?, array::host_names(&flags.nodes)?);
    cluster.workers.retain(|worker| names.is_empty() || names.iter().any(|name| **name == *worker.name));
    cluster.workers.retain(|worker| {
        let is_named = |name: &String| <[_; 2]>::from(state(worker)).contains(&&*name.to_lowercase());
        flags.states.is_empty() || flags.states.iter().any(is_named)
    });
    let columns = flags.columns(&cluster.queues, &cluster.workers)?;
    let mut lines = Vec::new();
    for queue in
        cluster.queues.iter().filter(|queue| flags.partition.is_empty() || flags.partition.contains(&queue.name))
    {
        let priority = priority(&cluster, queue);
        let groups = flags.groups(&columns, cluster.workers.iter().filter(|worker| queue.may_use(worker.name)));
        lines.extend(groups.into_iter().map(|workers| Line { queue: queue.clone(), priority, workers }));
    }
    // Toil takes the first of those that suit it equally.
    lines.sort_by_key(|line| line.queue.name != DEFAULT_QUEUE);
    if let Some(order) = flags.sort.as_deref().or(flags.by_node.then_some("N")) {
        sort(FIELDS, order, &mut lines)?;
    }
    login.print(&columns.table(&lines, !flags.noheader))
}

impl Flags {
    fn columns(&self, queues: &[QueueStatus], workers: &[WorkerStatus]) -> Result<Columns<'static, Line>> {
        if let Some(names) = &self.fields {
            return Columns::by_names(FIELDS, names);
        }
        let queue = queues.iter().map(|queue| queue.name.len() + 1).fold("PARTITION".len(), usize::max);
        let node = workers.iter().map(|worker| worker.name.len()).fold("NODELIST".len(), usize::max);
        let sizes = if self.long { " %.4c %.8m %.12G" } else { "" };
        let usual = match (self.by_node, self.summarize) {
            (true, _) => format!("%{node}N %.6D %.{queue}P{sizes} %6t"),
            (_, true) => format!("%{queue}P %.5a %.10l %.16F %N"),
            _ => format!("%{queue}P %.5a %.10l %.6D{sizes} %.6t %N"),
        };
        Columns::by_letters(FIELDS, self.format.as_ref().unwrap_or(&usual))
    }

    fn groups<'a>(
        &self,
        columns: &Columns<'_, Line>,
        workers: impl Iterator<Item = &'a WorkerStatus>,
    ) -> Vec<Vec<WorkerStatus>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for worker in workers {
            let key = (
                (self.by_node || columns.has_any("n")).then_some(worker.name),
                columns.has_any("tTE").then(|| (state(worker), reason(worker))),
                columns.has_any("G").then(|| offered(worker)),
                self.exact.then_some((worker.slots, worker.memory_bytes / MIB)),
            );
            groups.entry(key).or_default().push(worker.clone());
        }
        // A queue is listed even while no worker is up.
        if groups.is_empty() && !self.by_node { vec![Vec::new()] } else { groups.into_values().collect() }
    }
}
