//! The flags that describe a job, whether `sbatch`, `srun` or `salloc` submits it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use clap::{ArgAction, Args};
use pactfs_job_api::scripts::{Dependencies, Warning};

use crate::flags::{QOS, one_node, only, positive, this_cluster};
use crate::syntax::{dependency, duration, gres, memory, moment, signal};

type TimeLimit = Option<Duration>;

#[derive(Args)]
pub struct JobFlags {
    /// The job's name [default: that of its script or command]
    #[arg(short = 'J', long, value_name = "NAME", allow_hyphen_values = true)]
    pub job_name: Option<String>,
    /// The queue
    #[arg(short, long, value_name = "QUEUE")]
    pub partition: Option<String>,
    /// The folder to run in [default: this one]
    #[arg(short = 'D', long, value_name = "DIR")]
    pub chdir: Option<PathBuf>,
    /// Which variables it gets: ALL, NONE, or a list of NAME and NAME=VALUE, which may have ALL in it
    #[arg(long, value_name = "LIST", default_value = "ALL")]
    pub export: String,

    /// Cores for each task
    #[arg(short, long, value_name = "N", value_parser = positive)]
    pub cpus_per_task: Option<u32>,
    /// Reserve for this many tasks. The script or command runs once
    #[arg(short, long, value_name = "N", value_parser = positive)]
    pub ntasks: Option<u32>,
    /// The same, since a job has one machine
    #[arg(long, alias = "tasks-per-node", value_name = "N", value_parser = positive)]
    pub ntasks_per_node: Option<u32>,
    /// Only 1, or a range from 1
    #[arg(short = 'N', long, value_name = "N", value_parser = one_node)]
    nodes: Option<u32>,
    /// At least this many cores in all
    #[arg(long, value_name = "N")]
    pub mincpus: Option<u32>,
    /// Memory, in MiB or with K, M, G or T. 0 is all of a worker's
    #[arg(long, value_name = "SIZE", value_parser = memory::parse, overrides_with_all = ["mem_per_cpu", "mem_per_gpu"])]
    pub mem: Option<u64>,
    /// Memory for each core
    #[arg(long, value_name = "SIZE", value_parser = memory::parse, overrides_with = "mem_per_gpu")]
    pub mem_per_cpu: Option<u64>,
    /// Take all the cores of a worker
    #[arg(long, overrides_with = "oversubscribe")]
    pub exclusive: bool,
    /// Counted resources, as in gpu:2
    #[arg(long, value_name = "LIST", value_parser = gres::parse)]
    pub gres: Option<BTreeMap<String, u32>>,
    /// GPUs in all
    #[arg(short = 'G', long, visible_alias = "gpus-per-node", value_name = "N", value_parser = gres::parse_count)]
    pub gpus: Option<u32>,
    /// GPUs for each task
    #[arg(long, value_name = "N", value_parser = gres::parse_count)]
    pub gpus_per_task: Option<u32>,
    /// Tasks for each GPU
    #[arg(long, value_name = "N", value_parser = positive, conflicts_with = "gpus_per_task")]
    pub ntasks_per_gpu: Option<u32>,
    /// Cores for each GPU
    #[arg(long, value_name = "N", value_parser = positive, overrides_with = "cpus_per_task")]
    pub cpus_per_gpu: Option<u32>,
    /// Memory for each GPU
    #[arg(long, value_name = "SIZE", value_parser = memory::parse)]
    pub mem_per_gpu: Option<u64>,
    /// Run on this worker
    #[arg(short = 'w', long, value_name = "NAME")]
    pub nodelist: Option<String>,
    /// Avoid these workers
    #[arg(short = 'x', long, value_name = "NAMES")]
    pub exclude: Option<String>,

    /// The time limit: MINUTES, HH:MM:SS or DAYS-HH:MM:SS
    #[arg(short, long, value_parser = duration::parse_limit)]
    pub time: Option<TimeLimit>,
    /// Warn before the limit, as in B:USR2@30. With B: the script gets it, and otherwise what srun has started
    #[arg(long, value_name = "SPEC", value_parser = signal::parse_warning)]
    pub signal: Option<Warning>,
    /// Wait for other jobs, as in afterok:17:18,afterany:19
    #[arg(short, long, value_name = "LIST", value_parser = dependency::parse)]
    pub dependency: Option<Dependencies>,
    /// Whether to cancel it if those can never be satisfied
    #[arg(long, value_name = "WHETHER", value_parser = ["yes", "no"], default_value = "no")]
    pub kill_on_invalid_dep: String,
    /// Start no sooner, as in 22:00 or now+1hour
    #[arg(short, long, value_name = "WHEN", value_parser = moment::parse_coming)]
    pub begin: Option<u64>,
    /// Wait for `scontrol release`
    #[arg(short = 'H', long)]
    pub hold: bool,
    /// Run as one transaction: if it exits 0 all that it wrote commits, and otherwise only a script's logs do
    #[arg(long)]
    pub atomic: bool,

    /// It is only recorded
    #[arg(short = 'A', long, value_name = "NAME")]
    pub account: Option<String>,
    /// It is only recorded
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    pub comment: Option<String>,
    /// Say nothing but errors
    #[arg(short = 'Q', long)]
    pub quiet: bool,

    // With these values, these ask for what is so anyway, or allow what we never do.
    #[arg(short = 'M', long, hide = true, value_parser = this_cluster)]
    clusters: Option<String>,
    #[arg(short, long, hide = true, value_parser = only(QOS, "pactfs has queues instead; choose one with -p"))]
    qos: Option<String>,
    #[arg(long, hide = true, value_parser = only("NONE", "pactfs sends no mail"))]
    mail_type: Option<String>,
    #[arg(long, hide = true)]
    mail_user: Option<String>,
    #[arg(long, hide = true)]
    wckey: Option<String>,
    #[arg(long, hide = true, require_equals = true, value_parser = only("0", "choose a queue with -p"))]
    nice: Option<String>,
    #[arg(short = 'm', long, hide = true)]
    distribution: Option<String>,
    #[arg(long, hide = true)]
    switches: Option<String>,
    #[arg(long, hide = true)]
    acctg_freq: Option<String>,
    #[arg(long, hide = true, value_parser = only("multithread", "each of a machine's threads counts as a core"))]
    hint: Option<String>,
    #[arg(long, hide = true, value_parser = only("none", "pactfs makes no profiles"))]
    profile: Option<String>,
    #[arg(short = 'C', long, hide = true, value_parser = only("", "workers have no features; try --gres or --nodelist"))]
    constraint: Option<String>,
    #[arg(long, hide = true, value_parser = only("1", "each task has a core of its own"))]
    ntasks_per_core: Option<String>,
    #[arg(long, hide = true, value_parser = duration::parse_limit)]
    time_min: Option<TimeLimit>,
    #[arg(long, hide = true)]
    wait_all_nodes: Option<u8>,
    #[arg(short = 's', long, hide = true)]
    oversubscribe: bool,
    #[arg(short = 'k', long, aliases = ["contiguous", "spread-job", "use-min-nodes"], hide = true)]
    no_kill: bool,
    #[arg(short, long, hide = true, action = ArgAction::Count)]
    verbose: u8,
}
