//! `srun`: one task. Within a job each call is a *step*, with a number and streams of its own. `remote` has the calls from outside.
//!
//! Every step is run by [`run_step`], on its worker. A call from outside only has its streams [carried](crate::terminal) to one there.

mod cores;
mod flags;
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

use anyhow::{Context, Result};
use pactfs_job_api::scripts::{ArrayTask, SERVE_TERMINAL_FLAG, ScriptId, ScriptRef, ScriptSpec, ScriptStatus};
use rustix::fs::Access;

use self::cores::HeldCores;
use self::flags::Flags;
use crate::environment::{ALLOCATION_VARIABLE, Environment, exported_to_step, starts_with, variable};
use crate::flags::parse;
use crate::login::Login;
use crate::step::{CANNOT_START, Carried, Verdict, next_step, step_variables};
use crate::terminal::far_end;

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
