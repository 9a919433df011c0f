//! `scontrol`: records of jobs, queues, workers and limits; and holding, releasing and requeueing jobs, and changing their time limits.

use anyhow::{Context, Result, bail, ensure};
use clap::{ArgAction, Parser};
use pactfs_job_api::queues::{DEFAULT_QUEUE, QueueStatus};
use pactfs_job_api::scripts::{ARRAY_SIZE_MAX, KILL_WAIT, MIN_JOB_AGE, ScriptAction, ScriptFilter, ScriptStatus};
use pactfs_job_api::{SchedulerStatus, WorkerStatus};

use crate::flags::{CLUSTER_NAME, QOS, SLURM_RELEASE, this_cluster, version};
use crate::login::Login;
use crate::report::columns::on_one_line;
use crate::report::job::{Job, lines, or_null};
use crate::report::nodes;
use crate::selection;
use crate::syntax::{array, dependency, duration, gres, memory, moment};

const UNKNOWN_JOB: &str = "Invalid job id specified";

/// Show or steer batch scripts
#[derive(Parser)]
#[command(
    name = "scontrol",
    after_help = "\
Commands:
  show job [ID] | partition [NAME] | node [NAME] | config | hostnames [LIST]
  hold IDS | release IDS | requeue IDS
  update JobId=IDS TimeLimit=[+|-]TIME
  write batch_script ID [FILE | -]
  ping | version"
)]
pub struct Flags {
    /// Put each record on one line
    #[arg(short, long)]
    oneliner: bool,
    #[arg(short, long, short_alias = 'a', aliases = ["all", "local"], hide = true, action = ArgAction::Count)]
    details: u8,
    #[arg(short = 'M', long, hide = true, value_parser = this_cluster)]
    clusters: Option<String>,
    command: Vec<String>,
}

/// Its lines.
type Record = Vec<String>;

pub async fn run(flags: Flags, login: &dyn Login) -> Result<()> {
    // As in `show job=17`.
    let words = flags.command.iter().enumerate().flat_map(|(at, word)| word.splitn(if at == 1 { 2 } else { 1 }, '='));
    let words = Vec::from_iter(words);
    let keyword = |at: usize| words.get(at).map(|word| word.to_lowercase()).unwrap_or_default();
    let rest = words.get(2..).unwrap_or_default();
    let ids = if matches!(&*keyword(1), "job" | "jobid") { rest } else { words.get(1..).unwrap_or_default() };
    let text = match (&*keyword(0), keyword(1).trim_end_matches('s')) {
        ("show", "job" | "jobid") => {
            let scripts =
                login.scripts()?.list(&ScriptFilter { ids: selection::ids(rest)?, ..Default::default() }).await?;
            ensure!(rest.is_empty() || !scripts.is_empty(), UNKNOWN_JOB);
            if scripts.is_empty() {
                "No jobs in the system".into()
            } else {
                flags.show(lines(scripts, true).iter().map(job))
            }
        }
        ("show", kind @ ("partition" | "part" | "node")) => {
            let (cluster, wanted) = (login.scripts()?.overview().await?, array::host_names(&rest.join(","))?);
            let mut records = match kind {
                "node" => Vec::from_iter(cluster.workers.iter().map(|it| (&*it.name, node(it)))),
                _ => Vec::from_iter(cluster.queues.iter().map(|it| (&*it.name, partition(&cluster, it)))),
            };
            records.retain(|(name, _)| wanted.is_empty() || wanted.iter().any(|wanted| wanted == name));
            ensure!(records.len() >= wanted.len(), "{kind} {} not found", rest.join(","));
            flags.show(records.into_iter().map(|(_, record)| record))
        }
        ("show", "config" | "conf") => config(),
        ("show", "hostname") => {
            let own = || std::env::var("SLURM_JOB_NODELIST").context("no list was given, and this is not a job");
            array::host_names(&if rest.is_empty() { own()? } else { rest.join(",") })?.join("\n")
        }
        ("hold" | "uhold", _) => return act(ids, ScriptAction::Hold, login).await,
        ("release", _) => return act(ids, ScriptAction::Release, login).await,
        ("requeue", _) => return act(ids, ScriptAction::Requeue, login).await,
        ("update", _) => return update(&flags.command[1..], login).await,
        ("write", "batch_script") => return write_script(rest, login).await,
        ("ping", "") => format!("Slurmctld(primary) at {} is UP", login.scripts()?.overview().await?.scheduler),
        ("version", "") => version(),
        _ => {
            bail!("`scontrol {}` is not supported by pactfs. `scontrol --help` lists what is", flags.command.join(" "))
        }
    };
    login.print(&text)
}

impl Flags {
    fn show(&self, records: impl Iterator<Item = Record>) -> String {
        let (between, after) = if self.oneliner { (" ", "\n") } else { ("\n   ", "\n\n") };
        records.map(|lines| Vec::from_iter(lines.into_iter().map(on_one_line)).join(between) + after).collect()
    }
}

async fn act(ids: &[&str], action: ScriptAction, login: &dyn Login) -> Result<()> {
    ensure!(!ids.is_empty(), "no job id was given");
    let filter = ScriptFilter { ids: selection::ids(ids)?, ..Default::default() };
    ensure!(login.scripts()?.act(&filter, action).await? > 0, UNKNOWN_JOB);
    Ok(())
}

/// Each setting is `NAME=VALUE`, but `job 17` will do too.
async fn update(words: &[String], login: &dyn Login) -> Result<()> {
    let (mut ids, mut limit, mut words) = (None, None, words.iter());
    while let Some(word) = words.next() {
        let setting = word.split_once('=').or_else(|| Some((word, words.next()?)));
        let (name, value) = setting.with_context(|| format!("{word} has no value; write NAME=VALUE"))?;
        match &*name.to_lowercase() {
            "job" | "jobid" => ids = Some(value),
            "time" | "timelimit" => limit = Some(value.to_owned()),
            "timelimit+" | "timelimit-" => limit = Some(format!("{}{value}", &name[name.len() - 1..])),
            _ => bail!("{name} cannot be updated in pactfs; only a job's TimeLimit can"),
        }
    }
    let (ids, limit) = ids.zip(limit).context("write `scontrol update JobId=ID TimeLimit=TIME`")?;
    let Some(change) = limit.strip_prefix(['+', '-']) else {
        return act(&[ids], ScriptAction::Limit(duration::parse_limit(&limit).context("TimeLimit")?), login).await;
    };
    let change = duration::parse_limit(change).context("TimeLimit")?.unwrap_or_default();
    let filter = ScriptFilter { ids: selection::ids(&[ids])?, states: selection::unended(), ..Default::default() };
    let mut limits = Vec::from_iter(login.scripts()?.list(&filter).await?.iter().map(|it| it.spec.time_limit));
    limits.dedup();
    ensure!(!limits.is_empty(), UNKNOWN_JOB);
    let [Some(former)] = limits[..] else {
        bail!("{ids} has no one time limit to change by {limit}; give the whole of it")
    };
    let changed = if limit.starts_with('+') { former.checked_add(change) } else { former.checked_sub(change) };
    act(&[ids], ScriptAction::Limit(Some(changed.context("that is more than its whole time limit")?)), login).await
}

async fn write_script(words: &[&str], login: &dyn Login) -> Result<()> {
    let id = words.first().context("no job id was given")?;
    let script = login.scripts()?.body(id.parse()?).await?.script;
    let file = words.get(1).map_or(format!("slurm-{id}.sh"), ToString::to_string);
    if file == "-" {
        return login.print(&String::from_utf8_lossy(&script));
    }
    std::fs::write(&file, script).with_context(|| format!("cannot write {file}"))?;
    login.print(&format!("batch script for job {id} written to {file}"))
}

fn job(job: &Job) -> Record {
    let (spec, cores) = (&job.spec, job.spec.needs.cores);
    let task = job.task.map(|task| format!(" ArrayJobId={} ArrayTaskId={}", task.array, job.indexes()));
    let [submitted, start, end] =
        [Some(job.submitted_ms), job.started_ms, job.end_ms()].map(|ms| moment::show(ms, "Unknown"));
    let dependencies = or_null(&dependency::show(&spec.dependencies));
    let mut record = vec![
        format!("JobId={}{} JobName={}", job.id, task.unwrap_or_default(), free_text(&spec.name)),
        format!("UserId={} Account={} QOS={QOS}", job.user, or_null(&free_text(&spec.account))),
        format!("JobState={} Reason={} Dependency={dependencies}", job.state.name(), job.reason()),
        format!(
            "Requeue={} Restarts={} BatchFlag=1 ExitCode={}",
            u8::from(spec.requeue),
            job.restarts,
            job.exit_code()
        ),
        format!("RunTime={} TimeLimit={}", duration::long(job.elapsed_seconds()), job.limit(duration::long)),
        format!("SubmitTime={submitted}"),
        format!("StartTime={start} EndTime={end}"),
        format!("Partition={} Atomic={}", spec.queue, u8::from(spec.atomic)),
        format!("NodeList={}", job.node("(null)")),
        format!("NumNodes=1 NumCPUs={cores}"),
        format!("TRES={}", job.tres()),
        format!("MinCPUsNode={cores} MinMemoryNode={}", memory::show(spec.needs.memory_bytes)),
    ];
    let texts = [
        ("BatchHost", job.node("")),
        ("Command", or_null(&spec.command)),
        ("WorkDir", spec.folder.clone()),
        ("SystemComment", job.message.clone()),
        ("Comment", spec.comment.clone()),
        ("StdErr", job.log(ScriptStatus::stderr_path)),
        ("StdIn", "/dev/null".into()),
        ("StdOut", job.log(ScriptStatus::stdout_path)),
    ];
    record.extend(
        texts.iter().filter(|(_, text)| !text.is_empty()).map(|(key, text)| format!("{key}={}", free_text(text))),
    );
    record
}

/// Toil reads every user's records, and takes each word with an equals sign for a field.
fn free_text(text: &str) -> String {
    let (first, rest) = text.split_at(text.find(char::is_whitespace).unwrap_or(text.len()));
    first.to_owned() + &rest.replace('=', ":")
}

fn partition(cluster: &SchedulerStatus, queue: &QueueStatus) -> Record {
    let (workers, settings) =
        (Vec::from_iter(cluster.workers.iter().filter(|it| queue.may_use(it.name))), &queue.settings);
    let time = |seconds: Option<u64>, otherwise: &str| seconds.map_or(otherwise.to_owned(), duration::long);
    let cores: u64 = workers.iter().map(|worker| u64::from(worker.slots)).sum();
    vec![
        format!("PartitionName={}", queue.name),
        format!("AllowGroups={} AllowAccounts=ALL", settings.group.as_deref().unwrap_or("ALL")),
        format!(
            "Default={} DefaultTime={}",
            if queue.name == DEFAULT_QUEUE { "YES" } else { "NO" },
            time(settings.time_default_s, "NONE")
        ),
        format!("MaxNodes=1 MaxTime={} MaxCPUsPerNode=UNLIMITED", time(settings.time_max_s, "UNLIMITED")),
        format!("Nodes={}", or_null(&Vec::from_iter(workers.iter().map(|worker| &*worker.name)).join(","))),
        format!("PriorityTier={}", nodes::priority(cluster, queue)),
        format!("State=UP TotalCPUs={cores} TotalNodes={}", workers.len()),
        format!(
            "DefMemPerNode=UNLIMITED MaxMemPerNode={}",
            settings.memory_max_bytes.map_or("UNLIMITED".into(), |bytes| (bytes / memory::MIB).to_string())
        ),
    ]
}

fn node(worker: &WorkerStatus) -> Record {
    vec![
        format!("NodeName={}", worker.name),
        format!("CPUAlloc={} CPUTot={}", worker.busy_slots, worker.slots),
        format!("Gres={}", gres::show(worker.counted.iter(), "(null)")),
        format!("RealMemory={}", worker.memory_bytes / memory::MIB),
        format!("State={} Reason={}", nodes::state(worker).1.to_uppercase(), nodes::reason(worker)),
    ]
}

fn config() -> String {
    let settings = [
        ("ClusterName", CLUSTER_NAME.to_owned()),
        ("JobRequeue", "1".into()),
        ("KillWait", format!("{} sec", KILL_WAIT.as_secs())),
        ("MaxArraySize", ARRAY_SIZE_MAX.to_string()),
        ("MinJobAge", format!("{} sec", MIN_JOB_AGE.as_secs())),
        ("SLURM_VERSION", SLURM_RELEASE.into()),
    ];
    let lines = String::from_iter(settings.map(|(name, value)| format!("{name:23} = {value}\n")));
    format!("Configuration data as of {}\n{lines}", moment::show(Some(moment::now_ms()), ""))
}
