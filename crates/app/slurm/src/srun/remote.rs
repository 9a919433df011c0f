//! `srun` outside a job's processes: it submits an interactive job, or starts a step in one that is running.

use std::ffi::OsString;
use std::io::{self, IsTerminal};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use pactfs_job_api::scripts::{ScriptFilter, ScriptRef, ScriptState, ScriptStatus};

use super::step_flags::StepFlags;
use crate::environment::{Environment, exported, starts_with, variable};
use crate::login::Login;
use crate::submission::{JobFlags, Submission, needs};
use crate::terminal::Start;
use crate::terminal::session::{Outcome, Session, Signals};

/// These describe the job's worker and its account, so a step keeps the job's.
const JOBS_VARIABLES: [&str; 7] = ["HOME", "TMPDIR", "USER", "LOGNAME", "PWD", "HOSTNAME", "CUDA_VISIBLE_DEVICES"];

/// Run a command on a worker, with this terminal's streams
#[derive(Parser)]
#[command(
    name = "srun",
    after_help = "Examples:\n  srun -c 4 --mem 8G -t 60 --pty bash\n  srun --atomic --pty bash\n  srun --jobid 17 --pty bash"
)]
pub struct Flags {
    #[command(flatten)]
    job: JobFlags,
    #[command(flatten)]
    step: StepFlags,
    #[arg(trailing_var_arg = true)]
    command: Vec<OsString>,
}

pub async fn run(flags: Flags, login: &dyn Login) -> Result<u8> {
    let program = Path::new(flags.command.first().context("no command was given; try `srun --pty bash`")?);
    let step_of = flags.step.jobid.or_else(|| variable("SLURM_JOB_ID"));
    let tasks = flags.job.ntasks.or(flags.job.ntasks_per_node).or(step_of.and_then(|_| variable("SLURM_NTASKS")));
    ensure!(tasks <= Some(1), "--ntasks is {}, but srun runs only one task; give it -n1", tasks.unwrap_or(0));
    let (has_pty, has_files) = (flags.step.pty && io::stdin().is_terminal(), flags.step.has_files());
    ensure!(!(flags.step.pty && has_files), "--pty cannot be given with --output or --error");
    let identity = |stream| std::fs::metadata(format!("/proc/self/fd/{stream}")).map(|it| (it.dev(), it.ino())).ok();
    let joins_stderr = if has_files { flags.step.error.is_none() } else { identity(1) == identity(2) };
    let start = Start { command: flags.command.clone(), has_pty, joins_stderr, ..Start::default() };

    let mut signals = Signals::catch()?;
    let session = match step_of {
        Some(job) => attach(&flags.job, job, start, login).await?,
        None => {
            let job = Submission::new(&flags.job, &program.file_name().unwrap_or_default().to_string_lossy())?;
            let (client, id) =
                job.interactive(&flags.command).submit(&flags.job, login, "Unable to allocate resources").await?;
            let term = std::env::var_os("TERM").filter(|_| has_pty).map(|term| ("TERM".into(), term));
            Session::with_job(client, id, Start { environment: Vec::from_iter(term), ..start })
        }
    };
    let mut has_failed = false;
    let attending = async {
        session.begun(&mut signals, login, flags.job.quiet).await;
        let attended = async {
            // Only the names of files need it.
            let mut job = if has_files { session.status().await? } else { ScriptStatus::default() };
            Arc::make_mut(&mut job.spec).folder =
                if has_files { std::env::current_dir()?.display().to_string() } else { "/".into() };
            session.attend(has_pty, flags.step.streams(&job, 0)?, &mut signals).await
        };
        if let Err(error) = attended.await {
            login.note(&format!("error: {error:#}"));
            has_failed = true;
        }
        session.hang_up().await
    };
    let Outcome { code, note } = tokio::select! {
        biased;
        outcome = session.outcome() => outcome?,
        never = attending => match never {},
    };
    note.inspect(|note| login.note(note));
    Ok(code.max(has_failed.into()))
}

async fn attach(flags: &JobFlags, id: ScriptRef, start: Start, login: &dyn Login) -> Result<Session> {
    for (is_given, flag) in
        [(flags.atomic, "--atomic"), (flags.exclusive, "--exclusive"), (flags.time.is_some(), "--time")]
    {
        ensure!(!is_given, "{flag} is for a job of its own, and this is a step of job {id}");
    }
    login.check_outside_transaction("starting a step")?;
    let client = login.scripts()?;
    let found = client.list(&ScriptFilter { ids: vec![id], ..ScriptFilter::default() }).await?;
    // An array's id is also that of its first task.
    let job =
        found.first().with_context(|| format!("Invalid job id specified: job {id} has ended, or does not exist"))?;
    ensure!(
        job.state == ScriptState::Running,
        "job {id} is {}, and only a running one can be entered",
        job.state.name()
    );
    let (asked, has) = (needs::of(flags)?, &job.spec);
    ensure!(asked.resources.cores <= has.needs.cores, "--cpus-per-task is more than the job has");
    ensure!(
        has.needs.memory_bytes == 0 || asked.resources.memory_bytes <= has.needs.memory_bytes,
        "--mem is more than the job has"
    );
    ensure!(
        asked.counted.iter().all(|(kind, count)| has.counted.get(kind) >= Some(count)),
        "--gpus or --gres is more than the job has"
    );

    let own = Environment::from_iter(std::env::vars_os());
    let mut environment = exported(&own, &flags.export)?;
    environment.retain(|name, _| {
        !JOBS_VARIABLES.iter().any(|it| name == it) && !starts_with(name, "SLURM") && !starts_with(name, "PACTFS_")
    });
    environment.extend(own.into_iter().filter(|(name, _)| start.has_pty && name == "TERM"));
    environment.extend(flags.cpus_per_task.map(|cores| ("SLURM_CPUS_PER_TASK".into(), cores.to_string().into())));
    let here = std::env::current_dir().context("cannot tell which folder this is")?;
    let folder = Some(flags.chdir.as_ref().map(|folder| here.join(folder)).unwrap_or(here).into());
    Ok(Session::with_step(client, job, Start { environment: environment.into_iter().collect(), folder, ..start }))
}
