//! What every step has, whether `srun` starts it within a script or from a login node.

use std::fs::File;
use std::io::{Seek, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::{env, io};

use pactfs_job_api::scripts::STEPS_VARIABLE;

use crate::environment::variable;

/// Its exit code then.
pub const CANNOT_START: u8 = 2;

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
