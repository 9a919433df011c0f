//! Parsing a command's flags as `getopt_long` does: a long one may be shortened, and the last of several counts.

use std::ffi::OsString;
use std::fmt;

use anyhow::{Result, anyhow};
use clap::error::{ContextKind, ErrorKind};
use clap::{Arg, ArgAction, Parser};

/// The release of Slurm whose behaviour is matched. Programs choose their flags by it.
pub const SLURM_RELEASE: &str = "22.05.8";
pub const CLUSTER_NAME: &str = "pactfs";
/// The only quality of service.
pub const QOS: &str = "normal";

/// The flags asked only for this text.
#[derive(Debug)]
pub struct Answered(pub String);

impl fmt::Display for Answered {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

pub fn version() -> String {
    format!("slurm-pactfs {SLURM_RELEASE}")
}

pub fn parse<T: Parser>(words: &[OsString]) -> Result<T> {
    let command = T::command().no_binary_name(true).args_override_self(true).infer_long_args(true);
    let short_help = command.get_arguments().all(|flag| flag.get_short() != Some('h')).then_some('h');
    let name = command.get_name().to_owned();
    let command = (command.max_term_width(120).version(SLURM_RELEASE).disable_help_flag(true))
        .arg(Arg::new("help").short(short_help).long("help").action(ArgAction::Help).help("Print help"));
    let parsed = command.try_get_matches_from(words).and_then(|matches| T::from_arg_matches(&matches));
    parsed.map_err(|error| match (error.kind(), error.get(ContextKind::InvalidArg)) {
        (ErrorKind::DisplayHelp, _) => anyhow!(Answered(error.to_string())),
        (ErrorKind::DisplayVersion, _) => anyhow!(Answered(version())),
        (ErrorKind::UnknownArgument, Some(flag)) => {
            // Without the flag a command may do something else, and succeed. So we never advise just to drop one.
            let is_input = name == "srun" && ["-i", "--input"].contains(&&*flag.to_string());
            let advice = if is_input { "redirect the command's stdin instead, as with `< /dev/null`. " } else { "" };
            anyhow!("{flag} is not supported by pactfs; {advice}`{name} --help` lists what is")
        }
        _ => anyhow!("{}", error.to_string().lines().next().unwrap_or_default().trim_start_matches("error: ")),
    })
}

/// For `--clusters`.
pub fn this_cluster(text: &str) -> Result<String> {
    let is_ours = text.split(',').all(|name| name == "all" || name == CLUSTER_NAME);
    is_ours.then(|| text.to_owned()).ok_or_else(|| anyhow!("the only cluster is {CLUSTER_NAME}"))
}

/// For `--nodes`, which may give a range.
pub fn one_node(text: &str) -> Result<u32> {
    let is_one = text == "1" || text.strip_prefix("1-").is_some_and(|most| most.parse::<u32>().is_ok());
    is_one.then_some(1).ok_or_else(|| anyhow!("a job has one machine"))
}

/// For a flag of which only one value can be honoured.
pub fn only(value: &'static str, why: &'static str) -> impl Fn(&str) -> Result<String, &'static str> + Clone {
    move |text| text.eq_ignore_ascii_case(value).then(|| text.to_owned()).ok_or(why)
}

pub fn positive(text: &str) -> Result<u32> {
    text.parse().ok().filter(|&count| count > 0).ok_or_else(|| anyhow!("give a whole number above 0"))
}

#[cfg(test)]
pub fn words(line: &str) -> Vec<OsString> {
    shlex::split(line).unwrap().into_iter().map(OsString::from).collect()
}
