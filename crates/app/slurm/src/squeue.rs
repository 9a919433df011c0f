//! `squeue`: the scripts that wait or run, or have only just ended.

use anyhow::{Result, ensure};
use clap::Parser;
use pactfs_job_api::scripts::{ScriptFilter, ScriptState, ScriptStatus};

use crate::flags::{CLUSTER_NAME, QOS, this_cluster};
use crate::login::Login;
use crate::report::columns::{Columns, Field, sort};
use crate::report::job::{Job, lines, or_null};
use crate::selection;
use crate::syntax::{array, dependency, duration, gres, memory, moment};

const USUAL: &str = "%.18i %.9P %.8j %.8u %.2t %.10M %.6D %R";
const LONG: &str = "%.18i %.9P %.8j %.8u %.8T %.10M %.9l %.6D %R";

const FIELDS: &[Field<Job>] = &[
    Field('i', "JobArrayID", "JOBID", Job::label),
    Field('A', "JobID", "JOBID", |job| job.id.to_string()),
    Field('F', "ArrayJobID", "ARRAY_JOB_ID", |job| job.reference().id.to_string()),
    Field('K', "ArrayTaskID", "ARRAY_TASK_ID", Job::indexes),
    Field('j', "Name", "NAME", |job| job.spec.name.clone()),
    Field('u', "UserName", "USER", |job| job.user.clone()),
    Field('a', "Account", "ACCOUNT", |job| or_null(&job.spec.account)),
    Field('P', "Partition", "PARTITION", |job| job.spec.queue.clone()),
    Field('q', "QOS", "QOS", |_| QOS.into()),
    // Queues have priorities. The scripts within one do not.
    Field('p', "Priority", "PRIORITY", |_| "0.00000000000000".into()),
    Field('Q', "PriorityLong", "PRIORITY", |_| "1".into()),
    Field('y', "Nice", "NICE", |_| "0".into()),
    Field('t', "StateCompact", "ST", |job| job.state.short_name().into()),
    Field('T', "State", "STATE", |job| job.state.name().into()),
    Field('r', "Reason", "REASON", Job::reason),
    Field('R', "ReasonList", "NODELIST(REASON)", |job| match job.state {
        ScriptState::Pending | ScriptState::Failed | ScriptState::Timeout => format!("({})", job.reason()),
        _ => job.node(""),
    }),
    Field('E', "Dependency", "DEPENDENCY", |job| or_null(&dependency::show(&job.spec.dependencies))),
    Field('N', "NodeList", "NODELIST", |job| job.node("")),
    Field('B', "BatchHost", "EXEC_HOST", |job| job.node("n/a")),
    Field('D', "NumNodes", "NODES", |_| "1".into()),
    Field('C', "NumCPUs", "CPUS", |job| job.spec.needs.cores.to_string()),
    Field('c', "MinCpus", "MIN_CPUS", |job| job.spec.needs.cores.to_string()),
    Field('m', "MinMemory", "MIN_MEMORY", |job| memory::show(job.spec.needs.memory_bytes)),
    Field('b', "tres-per-node Gres", "TRES_PER_NODE", |job| gres::show(job.spec.counted.iter(), "N/A")),
    Field('f', "Feature", "FEATURES", |_| or_null("")),
    Field('v', "Reservation", "RESERVATION", |_| or_null("")),
    Field('M', "TimeUsed", "TIME", |job| duration::short(job.elapsed_seconds())),
    Field('l', "TimeLimit", "TIME_LIMIT", |job| job.limit(duration::short)),
    Field('L', "TimeLeft", "TIME_LEFT", |job| job.limit_less(job.elapsed_seconds(), duration::short)),
    Field('V', "SubmitTime", "SUBMIT_TIME", |job| moment::show(Some(job.submitted_ms), "N/A")),
    Field('S', "StartTime", "START_TIME", |job| moment::show(job.started_ms, "N/A")),
    Field('e', "EndTime", "END_TIME", |job| moment::show(job.end_ms(), "N/A")),
    Field('k', "Comment", "COMMENT", |job| or_null(&job.spec.comment)),
    Field('o', "Command", "COMMAND", |job| or_null(&job.spec.command)),
    Field('Z', "WorkDir", "WORK_DIR", |job| job.spec.folder.clone()),
    Field('\0', "StdOut", "STDOUT", |job| job.log(ScriptStatus::stdout_path)),
    Field('\0', "StdErr", "STDERR", |job| job.log(ScriptStatus::stderr_path)),
    Field('\0', "RestartCnt", "RESTART_COUNT", |job| job.restarts.to_string()),
    Field('\0', "tres-alloc tres", "TRES_ALLOC", Job::tres),
    Field('\0', "Cluster", "CLUSTER", |_| CLUSTER_NAME.into()),
];

/// List the batch scripts that wait or run
#[derive(Parser)]
#[command(name = "squeue", after_help = "Example:\n  squeue --me -o '%i %j %T %r'")]
pub struct Flags {
    /// Only these jobs. A single one that is not known is an error
    #[arg(short, long, alias = "job", value_name = "IDS")]
    jobs: Vec<String>,
    /// Only these users'
    #[arg(short, long, alias = "users", value_name = "NAMES", env = "SQUEUE_USERS", value_delimiter = ',')]
    user: Vec<String>,
    /// Only your own
    #[arg(long)]
    me: bool,
    /// Only those in these states. `all` adds those that ended in the last five minutes
    #[arg(short = 't', long, value_name = "STATES", env = "SQUEUE_STATES", value_delimiter = ',')]
    states: Vec<String>,
    /// Only those in these queues
    #[arg(short, long, value_name = "QUEUES", env = "SQUEUE_PARTITION", value_delimiter = ',')]
    partition: Vec<String>,
    /// Only those with these names
    #[arg(short, long, value_name = "NAMES", env = "SQUEUE_NAMES", value_delimiter = ',')]
    name: Vec<String>,
    /// Only those with these accounts
    #[arg(short = 'A', long, value_name = "NAMES", env = "SQUEUE_ACCOUNT", value_delimiter = ',')]
    account: Vec<String>,
    /// Only those on these workers
    #[arg(short = 'w', long, value_name = "NAMES", default_value = "", hide_default_value = true)]
    nodelist: String,
    /// Give each waiting task of an array its own line
    #[arg(short = 'r', long)]
    array: bool,
    /// Fields by letter, as in "%.10i %j". %all shows every one
    #[arg(short = 'o', long, allow_hyphen_values = true)]
    format: Option<String>,
    /// Fields by name, as in JobID:10,Name
    #[arg(short = 'O', long = "Format", value_name = "FIELDS")]
    fields: Option<String>,
    /// Show time limits too
    #[arg(short, long)]
    long: bool,
    /// Sort by these letters; a minus reverses one
    #[arg(
        short = 'S',
        long,
        value_name = "LETTERS",
        env = "SQUEUE_SORT",
        default_value = "P,t",
        allow_hyphen_values = true
    )]
    sort: String,
    /// Print no header
    #[arg(short = 'h', long)]
    noheader: bool,
    #[arg(short = 'M', long, hide = true, value_parser = this_cluster)]
    clusters: Option<String>,
    // No queue is hidden, there is no other cluster, amounts are exact, and no field is dearer than the state.
    #[arg(short, long, aliases = ["hide", "local", "noconvert", "only-job-state"], hide = true)]
    all: bool,
}

pub async fn run(flags: Flags, login: &dyn Login) -> Result<()> {
    let columns = flags.columns()?;
    let (ids, nodes) = (selection::ids(&flags.jobs)?, array::host_names(&flags.nodelist)?);
    let states = if flags.states.is_empty() { Some(selection::unended()) } else { selection::states(&flags.states)? };
    let (client, mut scripts) = (login.scripts()?, Vec::new());
    if let Some(states) = states {
        let users = selection::of_users(&flags.user, flags.me);
        scripts = client
            .list(&ScriptFilter { ids: ids.clone(), names: flags.name, queues: flags.partition, states, ..users })
            .await?;
    }
    // By this Cromwell learns that a job has gone.
    if scripts.is_empty() && ids.len() == 1 {
        ensure!(
            !client.list(&ScriptFilter { ids, ..Default::default() }).await?.is_empty(),
            "Invalid job id specified"
        );
    }
    selection::keep(&mut scripts, &flags.account, &nodes);
    let mut jobs = lines(scripts, !flags.array);
    sort(FIELDS, &flags.sort, &mut jobs)?;
    login.print(&columns.table(&jobs, !flags.noheader))
}

impl Flags {
    fn columns(&self) -> Result<Columns<'static, Job>> {
        let (letters, names) = match (&self.format, &self.fields) {
            (None, None) if self.long => (Some(LONG.to_owned()), None),
            (None, None) => (std::env::var("SQUEUE_FORMAT").ok(), std::env::var("SQUEUE_FORMAT2").ok()),
            (letters, names) => (letters.clone(), names.clone()),
        };
        match (letters, names) {
            (None, Some(names)) => Columns::by_names(FIELDS, &names),
            (letters, _) => Columns::by_letters(FIELDS, letters.as_deref().unwrap_or(USUAL)),
        }
    }
}
