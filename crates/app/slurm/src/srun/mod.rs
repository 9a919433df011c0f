//! `srun`: one task, within the job that calls it. Each call is a *step*, with a number and streams of its own.

mod cores;
mod reaper;
mod relay;
mod witness;

use std::ffi::OsString;
use std::fs::File;
use std::io::{Seek, Write};
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::str::FromStr;
use std::sync::Arc;
use std::{env, io};

use anyhow::{Context, Result, bail, ensure};
use clap::{ArgAction, Parser};
use pactfs_job_api::scripts::{ArrayTask, STEPS_VARIABLE, ScriptId, ScriptSpec, ScriptStatus};
use rustix::fs::{Access, Mode, OFlags};

use self::cores::HeldCores;
use crate::environment::{EXPORT_VARIABLE, Environment, exported_to_step, starts_with};
use crate::flags::{one_node, positive};
use crate::login::Login;
use crate::syntax::{gres, memory};

const CANNOT_START: u8 = 2;
/// In Slurm these change what a step reads or prints, or where it runs.
const REFUSED_VARIABLES: [&str; 5] =
    ["SLURM_LABELIO", "SLURM_STDINMODE", "SLURM_REMOTE_CWD", "SLURM_TASK_PROLOG", "SLURM_TASK_EPILOG"];

/// Run one task within a batch script
#[derive(Parser)]
#[command(name = "srun", after_help = "Example:\n  srun -n1 --cpus-per-task=4 samtools sort -@4 -o out.bam in.bam")]
pub struct Flags {
    /// Only 1
    #[arg(short, long, value_name = "N", env = "SLURM_NTASKS", default_value_t = 1)]
    ntasks: u32,
    /// Only 1
    #[arg(short = 'N', long, value_name = "N", value_parser = one_node)]
    nodes: Option<u32>,
    /// How many of the job's cores it uses
    #[arg(short, long, value_name = "N", env = "SRUN_CPUS_PER_TASK", value_parser = positive)]
    cpus_per_task: Option<u32>,
    /// Wait until other such steps leave those cores free
    #[arg(long, visible_alias = "exact")]
    exclusive: bool,
    /// Share cores with other steps, as by default
    #[arg(long)]
    overlap: bool,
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
    chdir: Option<PathBuf>,
    /// The file for stdout, and for stderr too without --error
    #[arg(short, long, value_name = "PATTERN", env = "SLURM_STDOUTMODE")]
    output: Option<String>,
    /// The file for stderr
    #[arg(short, long, value_name = "PATTERN", env = "SLURM_STDERRMODE")]
    error: Option<String>,
    /// Whether to append to those files, or truncate them [default: as the job does]
    #[arg(long, value_name = "MODE", env = "SLURM_OPEN_MODE", value_parser = ["append", "truncate", "a", "t"], hide_possible_values = true)]
    open_mode: Option<String>,
    /// Which variables it gets
    #[arg(long, value_name = "LIST", env = EXPORT_VARIABLE, default_value = "ALL")]
    export: String,
    /// For %x in those files' names
    #[arg(short = 'J', long, value_name = "NAME", env = "SLURM_JOB_NAME", default_value = "")]
    job_name: String,
    /// A step may use all of the job's cores
    #[arg(long, alias = "cpu_bind", value_name = "HOW", value_delimiter = ',', value_parser = ["q", "quiet", "no", "none", "cores", "threads"])]
    cpu_bind: Vec<String>,
    #[arg(long, hide = true, value_parser = ["none"])]
    mpi: Option<String>,
    #[arg(long, hide = true, value_parser = ["1"])]
    ntasks_per_node: Option<String>,
    #[arg(short, long, hide = true)]
    unbuffered: bool,
    #[arg(short = 'K', long, hide = true, num_args = 0..=1, require_equals = true)]
    kill_on_bad_exit: Option<Option<u8>>,
    #[arg(short = 'Q', long, hide = true)]
    quiet: bool,
    #[arg(short, long, hide = true, action = ArgAction::Count)]
    verbose: u8,
    #[arg(trailing_var_arg = true)]
    command: Vec<OsString>,
}

pub fn run(flags: Flags, login: &dyn Login) -> Result<u8> {
    let job = variable("SLURM_JOB_ID").map(ScriptId);
    let job = job.context("srun works only within a batch script; use `sbatch --wait --wrap COMMAND`")?;
    let [program, arguments @ ..] = &flags.command[..] else { bail!("no command was given") };
    flags.check()?;
    let step = next_step().context("cannot number this step")?;

    let own = Environment::from_iter(env::vars_os());
    let mut command = Command::new(on_own_path(program, &flags.chdir.clone().unwrap_or_default()));
    command.arg0(program).args(arguments).env_clear().envs(exported_to_step(&own, &flags.export));
    // They carry the job's rights.
    command.envs(own.iter().filter(|(name, _)| starts_with(name, "PACTFS_")));
    // By the first, the worker tells steps from the rest of the script.
    command.envs(["SLURM_STEP_ID", "SLURM_STEPID"].map(|name| (name, step.to_string())));
    command.envs([("SLURM_PROCID", "0"), ("SLURM_LOCALID", "0"), ("SLURM_JOB_NAME", &flags.job_name)]);
    command.envs(variable::<String>("SLURM_JOB_NODELIST").map(|worker| ("SLURM_STEP_NODELIST", worker)));
    command
        .envs(["SLURM_NTASKS", "SLURM_NPROCS", "SLURM_STEP_NUM_TASKS", "SLURM_STEP_NUM_NODES"].map(|name| (name, "1")));
    command.envs(flags.cpus_per_task.map(|cores| ("SLURM_CPUS_PER_TASK", cores.to_string())));
    let streams = flags.streams(job, step)?;
    if let Some(folder) = &flags.chdir {
        env::set_current_dir(folder).with_context(|| format!("cannot enter {}", folder.display()))?;
        command.env("PWD", env::current_dir()?);
    }
    let (run, wanted) = (variable("SLURM_RESTART_COUNT").unwrap_or(0), flags.cpus_per_task.unwrap_or(1));
    let take_cores = || HeldCores::take(job, run, wanted, variable("SLURM_CPUS_ON_NODE").unwrap_or(wanted));
    let _cores = (flags.exclusive && !flags.overlap).then(take_cores).transpose()?;
    match relay::Step::start(command, streams) {
        Ok(step) => step.finish().context("cannot write the step's output"),
        Err(error) => {
            login.note(&format!("error: cannot start {}: {error}", program.display()));
            Ok(CANNOT_START)
        }
    }
}

/// The step may get another `PATH`, or none. Relative entries go from `start`, where it will run, which is tried last.
fn on_own_path(program: &OsString, start: &std::path::Path) -> PathBuf {
    if program.as_encoded_bytes().contains(&b'/') {
        return program.into();
    }
    let folders = env::var_os("PATH");
    let places = folders
        .iter()
        .flat_map(env::split_paths)
        .chain([PathBuf::new()])
        .map(|folder| start.join(folder).join(program));
    let mut places = places.filter_map(|place| std::path::absolute(place).ok());
    places.find(|it| it.is_file() && rustix::fs::access(it, Access::EXEC_OK).is_ok()).unwrap_or_else(|| program.into())
}

fn next_step() -> io::Result<u64> {
    // A script may have unset it.
    let Some(path) = env::var_os(STEPS_VARIABLE) else { return Ok(std::process::id().into()) };
    let mut steps = File::options().append(true).open(path)?;
    steps.write_all(b".")?;
    Ok(steps.stream_position()? - 1)
}

impl Flags {
    fn check(&self) -> Result<()> {
        if let Some(name) = REFUSED_VARIABLES.into_iter().find(|name| env::var_os(name).is_some()) {
            bail!("{name} is not supported by pactfs; unset it");
        }
        ensure!(self.ntasks == 1, "--ntasks is {}, but srun runs only one task; give it -n1", self.ntasks);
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

    /// Where the step's stdout and stderr go.
    fn streams(&self, id: ScriptId, step: u64) -> Result<[File; 2]> {
        let path = |pattern: &str| -> Result<Option<String>> {
            // A number names the task whose output is wanted.
            match (pattern.to_ascii_lowercase().as_str(), pattern.parse::<u32>()) {
                ("all" | "-", _) | (_, Ok(0)) => return Ok(None),
                ("none", _) => return Ok(Some("/dev/null".to_owned())),
                _ => {}
            }
            let folder = env::current_dir()?.to_string_lossy().into_owned();
            let spec = Arc::new(ScriptSpec { name: self.job_name.clone(), folder, ..Default::default() });
            let task = variable("SLURM_ARRAY_JOB_ID").map(ScriptId).zip(variable("SLURM_ARRAY_TASK_ID"));
            let task =
                task.map(|(array, index)| ArrayTask { array, index, count: 1, index_min: index, index_max: index });
            let (user, worker) = (variable("SLURM_JOB_USER").unwrap_or_default(), variable("SLURMD_NODENAME"));
            Ok(Some(ScriptStatus { id, task, user, worker, spec, ..Default::default() }.path_from(pattern, Some(step))))
        };
        let open = |path: &str| {
            // A name such as `/dev/stdout` leads to the job's own log.
            let keeps = self.open_mode.as_ref().is_some_and(|mode| mode.starts_with('a'))
                || ["/dev/std", "/dev/fd/", "/proc/"].iter().any(|start| path.starts_with(start));
            let emptying = if keeps { OFlags::empty() } else { OFlags::TRUNC };
            let flags = OFlags::WRONLY | OFlags::APPEND | OFlags::CREATE | OFlags::CLOEXEC | emptying;
            rustix::fs::open(path, flags, Mode::from_bits_truncate(0o666))
                .with_context(|| format!("cannot write {path}"))
        };
        let output = self.output.as_deref().unwrap_or("all");
        let (output, error) = (path(output)?, path(self.error.as_deref().unwrap_or(output))?);
        let stdout = if let Some(path) = &output { open(path)? } else { io::stdout().as_fd().try_clone_to_owned()? };
        let stderr = match &error {
            None => io::stderr().as_fd().try_clone_to_owned()?,
            Some(_) if error == output => stdout.try_clone()?,
            Some(path) => open(path)?,
        };
        Ok([stdout.into(), stderr.into()])
    }
}

fn variable<T: FromStr>(name: &str) -> Option<T> {
    env::var(name).ok()?.parse().ok()
}
