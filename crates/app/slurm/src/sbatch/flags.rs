//! `sbatch`'s flags, and the three places that they come from. The command line beats variables, which beat the script.

use std::ffi::OsString;

use anyhow::{Context, Result, bail};
use clap::Parser;
use pactfs_job_api::scripts::ArraySpec;

use super::script::Directive;
use crate::environment::Environment;
use crate::flags::{only, parse};
use crate::submission::JobFlags;
use crate::syntax::array;

/// Each of these flags has a variable `SBATCH_NAME`, in capitals. Those that are refused as flags are refused as variables too.
const FLAGS_WITH_VARIABLES: &str = "account acctg-freq batch clusters constraint container core-spec cpus-per-gpu \
    delay-boot distribution error export get-user-env gpu-bind gpu-freq gpus gpus-per-node gpus-per-task gres gres-flags hint \
    input job-name mem-bind mem-per-cpu mem-per-gpu network open-mode output overcommit partition power profile qos \
    reservation signal thread-spec threads-per-core wckey";
/// Likewise, but any value turns them on.
const SWITCHES_WITH_VARIABLES: [&str; 5] = ["exclusive", "ignore-pbs", "no-requeue", "requeue", "wait"];
const RENAMED_VARIABLES: [(&str, &str); 4] =
    [("array-inx", "array"), ("mem-per-node", "mem"), ("timelimit", "time"), ("burst-buffer", "bb")];

/// Submit a batch script
#[derive(Parser)]
#[command(name = "sbatch", after_help = "Example:\n  sbatch -c 4 --mem 8G -t 2:00:00 --array 1-96 align.sh")]
pub struct Flags {
    #[command(flatten)]
    pub job: JobFlags,
    /// Run this shell command instead of a script
    #[arg(long, value_name = "COMMAND", allow_hyphen_values = true, conflicts_with = "script")]
    pub wrap: Option<OsString>,
    /// The file for stdout, and for stderr too without --error. %j is the id, %x the name, %A and %a the array and index
    #[arg(short, long, value_name = "PATTERN")]
    pub output: Option<String>,
    /// The file for stderr
    #[arg(short, long, value_name = "PATTERN")]
    pub error: Option<String>,
    /// What becomes of those files if they exist, and of its steps' [default: truncate]
    #[arg(long, value_name = "MODE", value_parser = ["append", "truncate"])]
    pub open_mode: Option<String>,
    /// Run once for each index, as in 0-9, 1,3,5 or 1-99:2. With %4 after it, four at a time
    #[arg(short, long, value_name = "INDEXES", value_parser = array::parse)]
    pub array: Option<ArraySpec>,
    /// Run again if its worker is lost, or it is preempted. That is the default
    #[arg(long, overrides_with = "no_requeue")]
    requeue: bool,
    /// End as NODE_FAIL if its worker is lost, and never be preempted
    #[arg(long)]
    pub no_requeue: bool,
    /// Print only the id
    #[arg(long)]
    pub parsable: bool,
    /// Return when the job has ended, with its exit code
    #[arg(short = 'W', long)]
    pub wait: bool,
    /// Take #PBS and #BSUB lines for comments
    #[arg(long)]
    pub ignore_pbs: bool,
    #[arg(short, long, hide = true, value_parser = only("/dev/null", "redirect stdin within the script"))]
    input: Option<String>,

    /// The script and its arguments. Without one it is read from stdin
    #[arg(trailing_var_arg = true)]
    pub script: Vec<OsString>,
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
            [flags.job.job_name, flags.job.partition, flags.job.account].map(Option::unwrap),
            ["typed", "variable", "script"]
        );
        assert_eq!(
            (flags.job.mem, flags.job.mem_per_cpu, flags.no_requeue, flags.wait),
            (None, Some(1 << 20), false, true)
        );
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
