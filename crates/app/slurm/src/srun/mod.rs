//! `srun`: one task. Within a job each call is a *step*, with a number and streams of its own. `remote` has the calls from outside.
//!
//! Every step is run by [`run_step`], on its worker. A call from outside only has its streams [carried](crate::terminal) to one there.

mod cores;
mod reaper;
mod relay;
mod remains;
mod remote;
mod step_flags;
mod witness;

use std::ffi::OsString;
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::{env, io};

use anyhow::{Context, Result, bail, ensure};
use clap::{ArgAction, Parser};
use pactfs_job_api::scripts::{ArrayTask, SERVE_TERMINAL_FLAG, ScriptId, ScriptRef, ScriptSpec, ScriptStatus};
use rustix::fs::Access;

use self::cores::HeldCores;
use self::step_flags::StepFlags;
use crate::environment::{ALLOCATION_VARIABLE, EXPORT_VARIABLE, Environment, exported_to_step, starts_with, variable};
use crate::flags::{one_node, parse, positive};
use crate::login::Login;
use crate::step::{CANNOT_START, Carried, Verdict, next_step, step_variables};
use crate::syntax::{gres, memory};
use crate::terminal::far_end;

/// In Slurm these change what a step reads or prints, or where it runs.
const REFUSED_VARIABLES: [&str; 5] =
    ["SLURM_LABELIO", "SLURM_STDINMODE", "SLURM_REMOTE_CWD", "SLURM_TASK_PROLOG", "SLURM_TASK_EPILOG"];

/// Run one task within a job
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
    /// Which variables it gets
    #[arg(long, value_name = "LIST", env = EXPORT_VARIABLE, default_value = "ALL")]
    export: String,
    /// For %x in those files' names
    #[arg(short = 'J', long, value_name = "NAME", env = "SLURM_JOB_NAME", default_value = "")]
    job_name: String,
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
    step: StepFlags,
    #[arg(trailing_var_arg = true)]
    command: Vec<OsString>,
}

pub async fn run(words: &[OsString], login: &dyn Login) -> Result<u8> {
    if let [flag, number] = words
        && flag == SERVE_TERMINAL_FLAG
    {
        return far_end::serve(number.to_string_lossy().parse()?, login).await;
    }
    let own_job = variable("SLURM_JOB_ID").map(ScriptId);
    if let Some(((carried, words), job)) = Carried::from_words(words).zip(own_job) {
        return run_step(parse(words)?, job, Some(carried), login);
    }
    // A step has the same flags wherever it is started, and a job has others.
    let flags = match parse::<Flags>(words) {
        Ok(flags) if own_job.is_some() || flags.step.jobid.is_some() => flags,
        as_step => match (parse::<remote::Flags>(words), as_step) {
            (Ok(flags), Err(error)) if own_job.is_some() || flags.names_job() => {
                return Err(error.context("this is a step of a running job, and that flag is for a job of its own"));
            }
            (Err(_), Err(error)) if own_job.is_some() => return Err(error),
            (flags, _) => return remote::submit(flags?, login).await,
        },
    };
    let named = flags.step.jobid.or(own_job.map(ScriptRef::from)).expect("one was found above");
    match own_job.filter(|&job| named == job.into() && env::var_os(ALLOCATION_VARIABLE).is_none()) {
        Some(job) => {
            let verdict = Verdict::ask_later(None).await?;
            verdict.on(run_step(flags, job, None, login)?).await
        }
        None => remote::attach(&flags, words, named, login).await,
    }
}

/// This process must have one thread.
fn run_step(mut flags: Flags, job: ScriptId, carried: Option<Carried>, login: &dyn Login) -> Result<u8> {
    flags.check()?;
    let step = carried.map_or_else(next_step, |carried| Ok(carried.step)).context("cannot number this step")?;
    let streams = match carried {
        None => flags.step.streams(&own_job(job, &flags.job_name), step)?,
        Some(_) => {
            [io::stdout().as_fd().try_clone_to_owned()?.into(), io::stderr().as_fd().try_clone_to_owned()?.into()]
        }
    };
    flags.chdir.take_if(|_| carried.is_some());
    let [program, arguments @ ..] = &flags.command[..] else { unreachable!("it has been checked") };

    let own = Environment::from_iter(env::vars_os());
    let mut command = Command::new(on_own_path(program, &flags.chdir.clone().unwrap_or_default()));
    command.arg0(program).args(arguments).env_clear().envs(exported_to_step(&own, &flags.export));
    // They carry the job's rights.
    command.envs(own.iter().filter(|(name, _)| starts_with(name, "PACTFS_")));
    command.envs(step_variables(step)).env("SLURM_JOB_NAME", &flags.job_name);
    command.envs(flags.cpus_per_task.map(|cores| ("SLURM_CPUS_PER_TASK", cores.to_string())));
    // A terminal is of no use without the first.
    let kept = ["TERM", "HISTFILE"].into_iter().filter(|_| carried.is_some_and(|it| it.has_pty));
    command.envs(kept.filter_map(|name| Some((name, env::var_os(name)?))));
    if let Some(folder) = &flags.chdir {
        env::set_current_dir(folder).with_context(|| format!("cannot enter {}", folder.display()))?;
        command.env("PWD", env::current_dir()?);
    }
    let (run, wanted) = (variable("SLURM_RESTART_COUNT").unwrap_or(0), flags.cpus_per_task.unwrap_or(1));
    let take_cores = || HeldCores::take(job, run, wanted, variable("SLURM_CPUS_ON_NODE").unwrap_or(wanted));
    let _cores = (flags.exclusive && !flags.step.overlap).then(take_cores).transpose()?;
    match relay::Step::start(command, streams, carried) {
        Ok(step) => step.finish().context("cannot write the step's output"),
        Err(error) => {
            login.note(&format!("error: cannot start {}: {error}", program.display()));
            Ok(CANNOT_START)
        }
    }
}

/// As much of the job that we run in as the names of files need.
fn own_job(id: ScriptId, name: &str) -> ScriptStatus {
    let folder = env::current_dir().map_or(".".to_owned(), |folder| folder.to_string_lossy().into_owned());
    let spec = Arc::new(ScriptSpec { name: name.to_owned(), folder, ..Default::default() });
    let task = variable("SLURM_ARRAY_JOB_ID").map(ScriptId).zip(variable("SLURM_ARRAY_TASK_ID"));
    let task = task.map(|(array, index)| ArrayTask { array, index, count: 1, index_min: index, index_max: index });
    let (user, worker) = (variable("SLURM_JOB_USER").unwrap_or_default(), variable("SLURMD_NODENAME"));
    ScriptStatus { id, task, user, worker, spec, ..Default::default() }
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

fn check_one_task(tasks: u32) -> Result<()> {
    ensure!(tasks == 1, "--ntasks is {tasks}, but srun runs only one task; give it -n1");
    Ok(())
}

impl Flags {
    fn check(&self) -> Result<()> {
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
