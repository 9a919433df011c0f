//! `sbatch`'s flags, and the three places that they come from. The command line beats variables, which beat the script.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::{ArgAction, Parser};
use pactfs_job_api::scripts::{ArraySpec, Dependencies, Warning};

use super::script::Directive;
use crate::environment::Environment;
use crate::flags::{QOS, one_node, parse, positive, this_cluster};
use crate::syntax::{array, dependency, duration, gres, memory, moment, signal};

/// Each of these flags has a variable `SBATCH_NAME`, in capitals. Those that are refused as flags are refused as variables too.
const FLAGS_WITH_VARIABLES: &str = "account acctg-freq batch clusters constraint container core-spec cpus-per-gpu \
    delay-boot distribution error export get-user-env gpu-bind gpu-freq gpus gpus-per-node gpus-per-task gres gres-flags hint \
    input job-name mem-bind mem-per-cpu mem-per-gpu network open-mode output overcommit partition power profile qos \
    reservation signal thread-spec threads-per-core wckey";
/// Likewise, but any value turns them on.
const SWITCHES_WITH_VARIABLES: [&str; 5] = ["exclusive", "ignore-pbs", "no-requeue", "requeue", "wait"];
const RENAMED_VARIABLES: [(&str, &str); 4] =
    [("array-inx", "array"), ("mem-per-node", "mem"), ("timelimit", "time"), ("burst-buffer", "bb")];

type TimeLimit = Option<Duration>;

/// Submit a batch script
#[derive(Parser)]
#[command(name = "sbatch", after_help = "Example:\n  sbatch -c 4 --mem 8G -t 2:00:00 --array 1-96 align.sh")]
pub struct Flags {
    /// Run this shell command instead of a script
    #[arg(long, value_name = "COMMAND", allow_hyphen_values = true, conflicts_with = "script")]
    pub wrap: Option<OsString>,
    /// The job's name [default: the script's]
    #[arg(short = 'J', long, value_name = "NAME", allow_hyphen_values = true)]
    pub job_name: Option<String>,
    /// The queue
    #[arg(short, long, value_name = "QUEUE")]
    pub partition: Option<String>,
    /// The folder to run in [default: this one]
    #[arg(short = 'D', long, value_name = "DIR")]
    pub chdir: Option<PathBuf>,
    /// The file for stdout, and for stderr too without --error. %j is the id, %x the name, %A and %a the array and index
    #[arg(short, long, value_name = "PATTERN")]
    pub output: Option<String>,
    /// The file for stderr
    #[arg(short, long, value_name = "PATTERN")]
    pub error: Option<String>,
    /// What becomes of those files if they exist, and of its steps' [default: truncate]
    #[arg(long, value_name = "MODE", value_parser = ["append", "truncate"])]
    pub open_mode: Option<String>,
    /// Which variables it gets: ALL, NONE, or a list of NAME and NAME=VALUE, which may have ALL in it
    #[arg(long, value_name = "LIST", default_value = "ALL")]
    pub export: String,

    /// Cores for each task
    #[arg(short, long, value_name = "N", value_parser = positive)]
    pub cpus_per_task: Option<u32>,
    /// Reserve for this many tasks. The script runs once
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
    /// Run once for each index, as in 0-9, 1,3,5 or 1-99:2. With %4 after it, four at a time
    #[arg(short, long, value_name = "INDEXES", value_parser = array::parse)]
    pub array: Option<ArraySpec>,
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
    /// Run again if its worker is lost, or it is preempted. That is the default
    #[arg(long, overrides_with = "no_requeue")]
    requeue: bool,
    /// End as NODE_FAIL if its worker is lost, and never be preempted
    #[arg(long)]
    pub no_requeue: bool,
    /// Run as one transaction: if it exits 0 all that it wrote commits, and otherwise only its logs do
    #[arg(long)]
    pub atomic: bool,

    /// It is only recorded
    #[arg(short = 'A', long, value_name = "NAME")]
    pub account: Option<String>,
    /// It is only recorded
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    pub comment: Option<String>,
    /// Print only the id
    #[arg(long)]
    pub parsable: bool,
    /// Print nothing
    #[arg(short = 'Q', long)]
    pub quiet: bool,
    /// Return when the job has ended, with its exit code
    #[arg(short = 'W', long)]
    pub wait: bool,
    /// Take #PBS and #BSUB lines for comments
    #[arg(long)]
    pub ignore_pbs: bool,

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
    #[arg(short, long, hide = true, value_parser = only("/dev/null", "redirect stdin within the script"))]
    input: Option<String>,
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

    /// The script and its arguments. Without one it is read from stdin
    #[arg(trailing_var_arg = true)]
    pub script: Vec<OsString>,
}

fn only(value: &'static str, why: &'static str) -> impl Fn(&str) -> Result<String, &'static str> + Clone {
    move |text| text.eq_ignore_ascii_case(value).then(|| text.to_owned()).ok_or(why)
}

impl Flags {
    pub fn gather(directives: Vec<Directive>, environment: &Environment, typed: &[OsString]) -> Result<Self> {
        let lines = directives.into_iter().map(|Directive { line, words }| (format!("line {line}"), words));
        let mut all = Vec::new();
        for (source, words) in lines.chain(from_variables(environment)) {
            // By itself, so that a mistake is told with its place, and no flag takes another line's for its value.
            if let Some(stray) = parse::<Self>(&words).with_context(|| source.clone())?.script.first() {
                bail!("{source}: {stray:?} is not a flag; is there a space too many?");
            }
            all.extend(words);
        }
        parse(&[&all, typed].concat())
    }
}

fn from_variables(environment: &Environment) -> impl Iterator<Item = (String, Vec<OsString>)> {
    let flags = FLAGS_WITH_VARIABLES.split(' ').chain(SWITCHES_WITH_VARIABLES);
    flags.map(|flag| (flag, flag)).chain(RENAMED_VARIABLES).filter_map(|(name, flag)| {
        let name = format!("SBATCH_{}", name.to_uppercase().replace('-', "_"));
        let (value, mut word) = (environment.get(&OsString::from(&name))?, OsString::from(format!("--{flag}")));
        if !SWITCHES_WITH_VARIABLES.contains(&flag) {
            word.extend(["=".as_ref(), Some(value).filter(|value| !value.is_empty())?.as_os_str()]);
        }
        Some((name, vec![word]))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::flags::words;
    use crate::sbatch::script::directives;

    fn gather(script: &str, variables: &[(&str, &str)], typed: &str) -> Result<Flags> {
        let environment = variables.iter().map(|(name, value)| (name.into(), value.into())).collect();
        Flags::gather(directives(script.as_bytes())?, &environment, &words(typed))
    }

    #[test]
    fn the_command_line_beats_variables_which_beat_the_script() {
        let script = "#SBATCH -J script -p script -A script\n#SBATCH --mem=1G --no-requeue";
        let variables = [("SBATCH_JOB_NAME", "variable"), ("SBATCH_PARTITION", "variable"), ("SBATCH_WAIT", "1")];
        let flags = gather(script, &variables, "--job=typed --mem-per-cpu 1 --requeue run.sh -c 2 --help").unwrap();
        assert_eq!(
            [flags.job_name, flags.partition, flags.account].map(Option::unwrap),
            ["typed", "variable", "script"]
        );
        assert_eq!((flags.mem, flags.mem_per_cpu, flags.no_requeue, flags.wait), (None, Some(1 << 20), false, true));
        assert_eq!(flags.script, ["run.sh", "-c", "2", "--help"]);
    }

    #[test]
    fn what_would_not_be_honoured_is_refused_by_name() {
        for flag in [
            "--nodes=2",
            "--bb=x",
            "--qos=high",
            "--mail-type=END",
            "--constraint=avx",
            "--reservation=r",
            "--gpus=a100:1",
            "--exclusive=user",
        ] {
            let name = flag.split('=').next().unwrap();
            let typed = format!("{:#}", gather("", &[], flag).err().unwrap());
            let written = format!("{:#}", gather(&format!("#!/bin/sh\n#SBATCH {flag}"), &[], "").err().unwrap());
            assert!(typed.contains(name) && written == format!("line 2: {typed}"), "{typed}; {written}");
        }
        let refusal = format!("{:#}", gather("", &[("SBATCH_RESERVATION", "r")], "").err().unwrap());
        assert!(refusal.starts_with("SBATCH_RESERVATION: --reservation is not supported"), "{refusal}");
        let refusal = gather("#SBATCH --job-name = x", &[], "").err().unwrap().to_string();
        assert!(refusal.starts_with("line 1: \"x\" is not a flag"), "{refusal}");
    }
}
