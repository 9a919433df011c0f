//! What every step has, whether `srun` starts it within a script or from a login node.

use std::ffi::OsString;
use std::fs::File;
use std::io::{Seek, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::{env, io};

use anyhow::Result;
use pactfs_job_api::scripts::STEPS_VARIABLE;
use pactfs_types::{Error, ErrorKind};
use pactfs_worker::{BegunStep, RunLink};

use crate::environment::variable;

/// Its exit code then.
pub const CANNOT_START: u8 = 2;
const OUTCOME_UNKNOWN: u8 = 3;
const CARRIED_FLAG: &str = "--carried-step";

/// What a terminal's far end tells the `srun` that it starts. The step's files and folder have been seen to.
#[derive(Clone, Copy)]
pub struct Carried {
    pub step: u64,
    /// Whether the streams of that `srun` are a terminal, whose session it leads.
    pub has_pty: bool,
    /// Whether a transaction may commit its work if it exits 0.
    pub decides_commit: bool,
}

/// The worker's word on whether a step's work is saved.
#[derive(Default)]
pub struct Verdict(Option<BegunStep>);

impl Carried {
    pub fn words(self) -> [String; 4] {
        [CARRIED_FLAG.into(), self.step.to_string(), self.has_pty.to_string(), self.decides_commit.to_string()]
    }

    /// Also gives the words that follow its own.
    pub fn from_words(words: &[OsString]) -> Option<(Self, &[OsString])> {
        let [flag, step, has_pty, decides_commit, rest @ ..] = words else { return None };
        let step = step.to_str().filter(|_| flag == CARRIED_FLAG)?.parse().ok()?;
        Some((Self { step, has_pty: has_pty == "true", decides_commit: decides_commit == "true" }, rest))
    }
}

impl Verdict {
    /// Call it before the command starts. A step from a login node gives the folder that it runs in.
    pub async fn ask_later(visited: Option<String>) -> Result<Self> {
        let Some(link) = RunLink::from_env() else { return Ok(Self(None)) };
        Ok(Self(Some(link.begin_step(visited).await?)))
    }

    /// Gives the command's `code` back, unless the worker knows better.
    pub async fn on(self, code: u8) -> Result<u8> {
        if let Some(step) = self.0 {
            step.end(code == 0).await?;
        }
        Ok(code)
    }
}

/// The exit code of an `srun` that has met this error.
pub fn code_for(error: &anyhow::Error) -> u8 {
    if matches!(error.downcast_ref(), Some(Error { kind: ErrorKind::Unknown, .. })) { OUTCOME_UNKNOWN } else { 1 }
}

/// As a shell reports it.
pub fn code_of(status: ExitStatus) -> u8 {
    status.code().unwrap_or_else(|| 128 + status.signal().unwrap_or(0)) as u8
}

pub fn next_step() -> io::Result<u64> {
    // A script may have unset it.
    let Some(path) = env::var_os(STEPS_VARIABLE) else { return Ok(std::process::id().into()) };
    let mut steps = File::options().append(true).open(path)?;
    steps.write_all(b".")?;
    Ok(steps.stream_position()? - 1)
}

/// By the first, the worker tells steps from the rest of the script.
pub fn step_variables(step: u64) -> impl Iterator<Item = (&'static str, String)> {
    let own = ["SLURM_STEP_ID", "SLURM_STEPID"].map(|name| (name, step.to_string()));
    let places = ["SLURM_PROCID", "SLURM_LOCALID"].map(|name| (name, "0".to_owned()));
    let counts =
        ["SLURM_NTASKS", "SLURM_NPROCS", "SLURM_STEP_NUM_TASKS", "SLURM_STEP_NUM_NODES"].map(|it| (it, "1".to_owned()));
    let worker = variable("SLURM_JOB_NODELIST").map(|worker| ("SLURM_STEP_NODELIST", worker));
    own.into_iter().chain(places).chain(counts).chain(worker)
}

/// One of the sets of signals in a process's status, with a bit for each.
pub fn signal_set(process: impl std::fmt::Display, name: &str) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix(name)?.trim(), 16).ok())
}
