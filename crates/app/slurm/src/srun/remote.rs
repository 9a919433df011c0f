//! `srun` outside a job's processes: it submits an interactive job, or starts a step in one that is running.

use std::ffi::OsString;
use std::io::{self, IsTerminal};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use pactfs_job_api::scripts::{ScriptFilter, ScriptRef, ScriptState, ScriptStatus};

use super::flags::{self, CORES_VARIABLE, check_one_task};
use super::step_flags::StepFlags;
use crate::environment::{Environment, exported_to_step, is_jobs_own, starts_with, variable};
use crate::login::Login;
use crate::submission::{JobFlags, Submission, own_umask};
use crate::terminal::Start;
use crate::terminal::session::{Outcome, Session, Signals};

const NO_COMMAND: &str = "no command was given; try `srun --pty bash`";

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

impl Flags {
    pub fn names_job(&self) -> bool {
        self.step.jobid.is_some()
    }
}

/// Runs the command as a job of its own.
pub async fn submit(mut flags: Flags, login: &dyn Login) -> Result<u8> {
    let program = Path::new(flags.command.first().context(NO_COMMAND)?);
    check_one_task(flags.job.ntasks.or(flags.job.ntasks_per_node).unwrap_or(1))?;
    // The `srun` on the worker reads that variable too, and the flag must beat it there.
    flags.job.cpus_per_task = flags.job.cpus_per_task.or(variable(CORES_VARIABLE).filter(|&cores| cores > 0));
    let cores = flags.job.cpus_per_task.map(|cores| format!("--cpus-per-task={cores}").into());
    let words = cores.into_iter().chain(["--export=ALL", "--"].map(OsString::from)).chain(flags.command.clone());
    let mut start = start(&flags.step, words)?;
    start.environment.extend(std::env::var_os("TERM").filter(|_| start.has_pty).map(|term| ("TERM".into(), term)));
    let (signals, has_pty) = (Signals::catch()?, start.has_pty);
    let job = Submission::new(&flags.job, &program.file_name().unwrap_or_default().to_string_lossy())?;
    let (client, id) =
        job.interactive(&flags.command).submit(&flags.job, login, "Unable to allocate resources").await?;
    let caller =
        Caller { step: &flags.step, name: None, has_pty, is_quiet: flags.job.quiet, is_atomic: flags.job.atomic };
    caller.attend(Session::with_job(client, id, start), signals, login).await
}

/// Runs it as a step of a running job. The `srun` there is given the same `words`, and obeys or refuses them.
pub async fn attach(flags: &flags::Flags, words: &[OsString], id: ScriptRef, login: &dyn Login) -> Result<u8> {
    ensure!(!flags.command.is_empty(), NO_COMMAND);
    check_one_task(flags.ntasks)?;
    login.check_outside_transaction("starting a step")?;
    let (mut start, signals, client) =
        (start(&flags.step, words.iter().cloned())?, Signals::catch()?, login.scripts()?);
    let found = client.list(&ScriptFilter { ids: vec![id], ..ScriptFilter::default() }).await?;
    // An array's id is also that of its first task, and names no other here.
    let job = found.iter().find(|job| id.index.is_some() || job.id == id.id);
    let job = job.with_context(|| format!("Invalid job id specified: job {id} has ended, or does not exist"))?;
    ensure!(
        job.state == ScriptState::Running,
        "job {id} is {}, and only a running one can be entered",
        job.state.name()
    );

    let own = Environment::from_iter(std::env::vars_os());
    let exported = exported_to_step(&own, &flags.export);
    // The `srun` there also reads some that its step may not get.
    let is_read = |name: &OsString| name == "PATH" || name == "TERM" || starts_with(name, "SRUN_");
    let sent = own.into_iter().filter(|(name, _)| !is_jobs_own(name) && (exported.contains_key(name) || is_read(name)));
    let here = std::env::current_dir().context("cannot tell which folder this is")?;
    start.folder = Some(flags.chdir.as_ref().map(|folder| here.join(folder)).unwrap_or(here).into());
    (start.environment, start.umask) = (sent.collect(), own_umask());
    let caller = Caller {
        step: &flags.step,
        name: Some(&*flags.job_name).filter(|name| !name.is_empty()),
        has_pty: start.has_pty,
        is_quiet: true,
        is_atomic: false,
    };
    caller.attend(Session::with_step(client, job, start), signals, login).await
}

fn start(flags: &StepFlags, words: impl Iterator<Item = OsString>) -> Result<Start> {
    let (has_pty, has_files) = (flags.pty && io::stdin().is_terminal(), flags.has_files());
    ensure!(!(flags.pty && has_files), "--pty cannot be given with --output or --error");
    let identity = |stream| std::fs::metadata(format!("/proc/self/fd/{stream}")).map(|it| (it.dev(), it.ino())).ok();
    let joins_stderr = if has_files { flags.error.is_none() } else { identity(1) == identity(2) };
    // The job may have several tasks, of which the caller knows nothing.
    let command = std::iter::once("-n1".into()).chain(words).collect();
    Ok(Start { command, has_pty, joins_stderr, ..Start::default() })
}

struct Caller<'a> {
    step: &'a StepFlags,
    /// For `%x`, if it is not the job's.
    name: Option<&'a str>,
    has_pty: bool,
    is_quiet: bool,
    is_atomic: bool,
}

impl Caller<'_> {
    async fn attend(&self, session: Session, mut signals: Signals, login: &dyn Login) -> Result<u8> {
        let mut has_failed = false;
        let attending = async {
            let step = session.begun(&mut signals, login, self.is_quiet).await;
            let attended = async {
                // Only the names of files need it.
                let has_files = self.step.has_files();
                let mut job = if has_files { session.status().await? } else { ScriptStatus::default() };
                let spec = Arc::make_mut(&mut job.spec);
                spec.name = self.name.map_or(spec.name.clone(), str::to_owned);
                spec.folder = if has_files { std::env::current_dir()?.display().to_string() } else { "/".into() };
                session.attend(self.has_pty, self.step.streams(&job, step)?, &mut signals).await
            };
            if let Err(error) = attended.await {
                login.note(&format!("error: {error:#}"));
                has_failed = true;
            }
            session.hang_up().await
        };
        let Outcome { code, note, .. } = tokio::select! {
            biased;
            outcome = session.outcome(self.is_atomic) => outcome?,
            never = attending => match never {},
        };
        note.inspect(|note| login.note(note));
        Ok(if has_failed { 1 } else { code })
    }
}
