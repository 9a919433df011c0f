//! `--export`: which of the caller's variables a script or a step gets.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::str::FromStr;

use anyhow::{Result, ensure};

pub type Environment = BTreeMap<OsString, OsString>;

/// For a script that is given none, as a login would set it.
const PATH: &str = "/usr/local/bin:/usr/bin:/bin";
const LOGIN_VARIABLES: [&str; 4] = ["HOME", "USER", "LOGNAME", "SHELL"];
/// Carries the `--export` of `sbatch` to `srun`.
pub const EXPORT_VARIABLE: &str = "SLURM_EXPORT_ENV";
/// Has the same, if `sbatch` has set that and not its user. Otherwise it is empty.
pub const JOBS_EXPORT_VARIABLE: &str = "PACTFS_JOB_EXPORT";
/// Tells `srun` that the job which its variables describe is on another machine. A job that is submitted does not inherit it.
pub const ALLOCATION_VARIABLE: &str = "SLURM_JOB_IS_REMOTE";

/// After `SLURM_`, these begin the names of the variables that describe a job or a step.
const DESCRIBING: &str = "ARRAY_ CPUS_ GPUS JOB LOCALID MEM_PER_ NNODES NODE NPROCS NTASKS PROCID RESTART_ STEP TASK";
/// These describe a job's worker and its account.
const WORKERS_VARIABLES: [&str; 7] = ["HOME", "TMPDIR", "USER", "LOGNAME", "PWD", "HOSTNAME", "CUDA_VISIBLE_DEVICES"];

/// Another job must not inherit such a variable.
pub fn describes_job(name: &OsStr) -> bool {
    let rest = name.as_encoded_bytes().strip_prefix(b"SLURM_");
    rest.is_some_and(|rest| DESCRIBING.split(' ').any(|start| rest.starts_with(start.as_bytes())))
}

/// Whether a step from a login node gets this variable from its job. It gets every other from its caller.
pub fn is_jobs_own(name: &OsStr) -> bool {
    describes_job(name)
        || WORKERS_VARIABLES.iter().any(|it| name == *it)
        || ["PACTFS_", "SLURMD_", "SLURM_SUBMIT_", "SLURM_CLUSTER_"].iter().any(|start| starts_with(name, start))
}

pub fn variable<T: FromStr>(name: &str) -> Option<T> {
    std::env::var(name).ok()?.parse().ok()
}

/// Slurm's own variables always pass, and so do those that a login sets.
pub fn exported(own: &Environment, export: &str) -> Result<Environment> {
    let items = split_outside_quotes(export);
    let has = |keyword| items.iter().any(|item| item.eq_ignore_ascii_case(keyword));
    ensure!(!has("NONE") || items.len() == 1, "--export=NONE cannot be given with variables; name only those");
    let takes_all = has("ALL");
    let mut passed = own.clone();
    passed.retain(|name, _| {
        takes_all || starts_with(name, "SLURM_") || items.iter().chain(&LOGIN_VARIABLES).any(|item| name == item)
    });
    passed
        .extend(items.iter().filter_map(|item| item.split_once('=')).map(|(name, value)| (name.into(), value.into())));
    passed.entry("PATH".into()).or_insert_with(|| PATH.into());
    Ok(passed)
}

/// As in Slurm, a step gets nothing from a login, and the variables that it inherits outweigh the list's values.
pub fn exported_to_step(own: &Environment, export: &str) -> Environment {
    let items = split_outside_quotes(export).into_iter().take_while(|item| !item.eq_ignore_ascii_case("NONE"));
    let (mut passed, mut takes_all) = (Environment::new(), false);
    for item in items {
        takes_all |= item.eq_ignore_ascii_case("ALL");
        passed.extend(match item.split_once('=') {
            Some((name, value)) => Some((name.into(), value.into())),
            None => own.get(OsStr::new(item)).map(|value| (item.into(), value.clone())),
        });
    }
    let inherited = own.iter().filter(|(name, _)| takes_all || starts_with(name, "SLURM"));
    passed.extend(inherited.map(|(name, value)| (name.clone(), value.clone())));
    if let Some(folder) = own.get(OsStr::new("TMPDIR")) {
        passed.entry("TMPDIR".into()).or_insert_with(|| folder.clone());
    }
    passed
}

pub fn starts_with(name: &OsStr, start: &str) -> bool {
    name.as_encoded_bytes().starts_with(start.as_bytes())
}

/// As in Slurm, the quotes stay in the value.
fn split_outside_quotes(list: &str) -> Vec<&str> {
    let mut open = None;
    let ends_item = |letter| {
        match (open, letter) {
            (None, '\'' | '"') => open = Some(letter),
            (Some(quote), _) if quote == letter => open = None,
            _ => {}
        }
        letter == ',' && open.is_none()
    };
    list.split(ends_item).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_form_passes_what_slurm_does() {
        let own = [("A", "1"), ("B", "2"), ("PATH", "p"), ("SLURM_X", "3")];
        let own = Environment::from(own.map(|(name, value)| (name.into(), value.into())));
        for (export, expected) in [
            ("ALL", "A=1 B=2 PATH=p SLURM_X=3"),
            ("all,A=x=y,C=", "A=x=y B=2 C= PATH=p SLURM_X=3"),
            ("NONE", "PATH=/usr/local/bin:/usr/bin:/bin SLURM_X=3"),
            ("B,UNSET,PATH,C='a,b'", "B=2 C='a,b' PATH=p SLURM_X=3"),
        ] {
            let passed = exported(&own, export).unwrap();
            let passed = passed.iter().map(|(name, value)| format!("{}={}", name.display(), value.display()));
            assert_eq!(Vec::from_iter(passed).join(" "), expected);
        }
    }
}
