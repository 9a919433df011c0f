//! A step's flags, which are the same within a script and from a login node, and the check that its job can honour them.

use std::env;
use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::{ArgAction, Parser};

use super::step_flags::StepFlags;
use crate::environment::{EXPORT_VARIABLE, variable};
use crate::flags::{one_node, positive};
use crate::syntax::{gres, memory};

pub const CORES_VARIABLE: &str = "SRUN_CPUS_PER_TASK";
/// In Slurm these change what a step reads or prints, or where it runs.
const REFUSED_VARIABLES: [&str; 5] =
    ["SLURM_LABELIO", "SLURM_STDINMODE", "SLURM_REMOTE_CWD", "SLURM_TASK_PROLOG", "SLURM_TASK_EPILOG"];

/// Run one task within a job
#[derive(Parser)]
#[command(name = "srun", after_help = "Example:\n  srun -n1 --cpus-per-task=4 samtools sort -@4 -o out.bam in.bam")]
pub struct Flags {
    /// Only 1
    #[arg(short, long, value_name = "N", env = "SLURM_NTASKS", default_value_t = 1)]
    pub ntasks: u32,
    /// Only 1
    #[arg(short = 'N', long, value_name = "N", value_parser = one_node)]
    nodes: Option<u32>,
    /// How many of the job's cores it uses
    #[arg(short, long, value_name = "N", env = CORES_VARIABLE, value_parser = positive)]
    pub cpus_per_task: Option<u32>,
    /// Wait until other such steps leave those cores free
    #[arg(long, visible_alias = "exact")]
    pub exclusive: bool,
    /// At most the job's, whose limit all of its steps share
    #[arg(long, visible_alias = "mem-per-cpu", value_name = "SIZE", value_parser = memory::parse)]
    mem: Option<u64>,
    /// Only as many as the job has
    #[arg(short = 'G', long, visible_aliases = ["gpus-per-node", "gpus-per-task"], value_name = "N")]
    gpus: Option<u32>,
    /// Likewise, as gpu:N
    #[arg(long, value_name = "LIST")]
    gres: Option<String>,
    /// The folder to run in
    #[arg(short = 'D', long, value_name = "DIR", env = "SLURM_WORKING_DIR")]
    pub chdir: Option<PathBuf>,
    /// Which variables it gets
    #[arg(long, value_name = "LIST", env = EXPORT_VARIABLE, default_value = "ALL")]
    pub export: String,
    /// For %x in those files' names
    #[arg(short = 'J', long, value_name = "NAME", env = "SLURM_JOB_NAME", default_value = "")]
    pub job_name: String,
    #[arg(long, hide = true, value_parser = ["1"])]
    ntasks_per_node: Option<String>,
    // These must be the job's.
    #[arg(short = 'w', long, hide = true)]
    nodelist: Option<String>,
    #[arg(short, long, hide = true)]
    partition: Option<String>,
    // These are only recorded, and only for a job.
    #[arg(short = 'A', long, hide = true)]
    account: Option<String>,
    #[arg(long, hide = true, allow_hyphen_values = true)]
    comment: Option<String>,
    #[arg(short = 'Q', long, hide = true)]
    quiet: bool,
    #[arg(short, long, hide = true, action = ArgAction::Count)]
    verbose: u8,
    #[command(flatten)]
    pub step: StepFlags,
    #[arg(trailing_var_arg = true)]
    pub command: Vec<OsString>,
}

pub fn check_one_task(tasks: u32) -> Result<()> {
    ensure!(tasks == 1, "--ntasks is {tasks}, but srun runs only one task; give it -n1");
    Ok(())
}

impl Flags {
    pub fn check(&self) -> Result<()> {
        if let Some(name) = REFUSED_VARIABLES.into_iter().find(|name| env::var_os(name).is_some()) {
            bail!("{name} is not supported by pactfs; unset it");
        }
        ensure!(!self.command.is_empty(), "no command was given");
        check_one_task(self.ntasks)?;
        for (flag, given, name) in
            [("--nodelist", &self.nodelist, "SLURMD_NODENAME"), ("--partition", &self.partition, "SLURM_JOB_PARTITION")]
        {
            let jobs = env::var(name).unwrap_or_default();
            ensure!(given.as_ref().is_none_or(|given| *given == jobs), "{flag} must be the job's, which is {jobs}");
        }
        let (cores, memory_mib) =
            (variable("SLURM_CPUS_ON_NODE"), variable("SLURM_MEM_PER_NODE").filter(|&mib| mib > 0));
        ensure!(cores.is_none() || self.cpus_per_task <= cores, "--cpus-per-task is more than the job has");
        let asked_mib = self.mem.map(|bytes| bytes / memory::MIB);
        ensure!(memory_mib.is_none() || asked_mib <= memory_mib, "--mem is more than the job has");
        let counted = self.gres.as_deref().map(gres::parse).transpose().context("--gres")?.unwrap_or_default();
        for (name, count) in counted.into_iter().chain(self.gpus.map(|count| (gres::GPU.to_owned(), count))) {
            let numbers = env::var(format!("PACTFS_{}", name.to_uppercase())).unwrap_or_default();
            let held = numbers.split_terminator(',').count();
            ensure!(
                held == count as usize,
                "--gpus or --gres asks for {name}:{count}, but a step gets the job's {held}"
            );
        }
        Ok(())
    }
}
