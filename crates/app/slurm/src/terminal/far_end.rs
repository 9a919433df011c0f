//! The worker's end of a terminal: it runs the user's command, and exits with its code once the user has that.
//!
//! An atomic job commits if this exits 0. So it never does after a hang-up, whatever the command made of that.

use std::convert::Infallible;
use std::future::pending;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use pactfs_job_api::scripts::{ScriptId, TerminalEnd, TerminalId};
use pactfs_worker::Descendants;
use rustix::process::{Pid, Signal, kill_process_group};
use tokio::signal::unix::{SignalKind, signal};

use super::remains::{LOOK_GAP, Remains};
use super::tty::{self, Blocking, WindowSize};
use super::{HUNG_UP, STDERR, STDIN, STDOUT, Start, State, Wire};
use crate::environment::variable;
use crate::login::Login;
use crate::step::{CANNOT_START, code_of, next_step, step_variables};

/// How long the processes of a command whose user has gone have to end.
const PARTING_TIME: Duration = Duration::from_secs(10);

/// A command that has started.
struct Running {
    process: Pid,
    stdin: Blocking,
    /// With the number of each stream.
    outputs: Vec<(usize, Blocking)>,
    pty: Option<Blocking>,
}

pub async fn serve(number: u64, login: &dyn Login) -> Result<u8> {
    let script = variable("SLURM_JOB_ID").map(ScriptId).context("only a worker gives srun that flag")?;
    let wire = Wire::new(login.scripts()?, TerminalId { script, number }, TerminalEnd::Worker, None);
    // A signal for all of the job's processes is meant for the command, whose output must still be passed on.
    let kinds = [
        SignalKind::hangup,
        SignalKind::interrupt,
        SignalKind::quit,
        SignalKind::user_defined1,
        SignalKind::user_defined2,
    ];
    let _ignored = kinds.map(|kind| signal(kind()));
    let mut descendants = Descendants::adopt([io::stdin().as_fd(); 3], Vec::new())?;
    let decides_commit = number == 0 && login.check_outside_transaction("a terminal").is_err();
    wire.publish(|_| {});
    let code = tokio::select! {
        biased;
        code = run(&wire, &descendants, decides_commit) => Some(code?),
        _ = wire.carry() => None,
        () = wire.when(|state| state.has_hung_up.then_some(())) => None,
    };
    if code.is_none() {
        descendants.terminate_all();
        descendants.signal_some(Signal::HUP, |_| true);
        let deadline = tokio::time::Instant::now() + PARTING_TIME;
        while !descendants.have_gone() && tokio::time::Instant::now() < deadline {
            tokio::time::sleep(descendants.pause()).await;
        }
        descendants.kill_all();
        wire.publish(|state| state.exit = Some(HUNG_UP));
    }
    // It also ends any call that is being held, for which the worker would wait.
    _ = wire.exchange(false).await;
    Ok(code.unwrap_or(HUNG_UP))
}

async fn run(wire: &Wire, descendants: &Descendants, decides_commit: bool) -> Result<u8> {
    let (mut terminations, mut exits) = (signal(SignalKind::terminate())?, signal(SignalKind::child())?);
    let (start, size) = tokio::select! {
        found = wire.when(|state| state.start.clone().map(|start| (start, state.size))) => found,
        _ = terminations.recv() => return Ok(HUNG_UP),
    };
    wire.publish(|state| state.has_begun = true);
    let say = async |text: String| {
        wire.send(STDERR, format!("srun: {text}{}\n", if start.has_pty { "\r" } else { "" }).into()).await;
    };
    let started = match enter(&start) {
        Ok(None) => Running::start(&start, size),
        Ok(Some(note)) => {
            say(note).await;
            Running::start(&start, size)
        }
        Err(error) => Err(error),
    };
    let code = match started {
        Ok(running) => {
            let (process, has_pty) = (running.process, running.pty.is_some());
            let mut remains = (has_pty && decides_commit).then(|| Remains::of(process));
            let exiting = async {
                loop {
                    let code = match &mut remains {
                        Some(remains) => remains.look(descendants, &say).await,
                        None => descendants.reap(process).map(code_of),
                    };
                    if let Some(code) = code {
                        return code;
                    }
                    tokio::select! {
                        _ = exits.recv() => {}
                        // One that becomes a daemon gives no sign of that.
                        () = tokio::time::sleep(LOOK_GAP), if remains.as_ref().is_some_and(Remains::is_waiting) => {}
                        // An interactive shell ignores the TERM that it has had too.
                        _ = terminations.recv(), if has_pty => { _ = kill_process_group(process, Signal::HUP) }
                    }
                }
            };
            running.relay(wire, exiting, descendants).await
        }
        Err(error) => {
            say(format!("error: {error:#}")).await;
            CANNOT_START
        }
    };
    wire.publish(|state| state.exit = Some(code));
    wire.when(|state| state.exit).await;
    Ok(code)
}

/// Only a shell on a terminal may start in the job's folder instead, since its user is there to read that it has.
fn enter(start: &Start) -> Result<Option<String>> {
    let Some(folder) = start.folder.as_deref().map(Path::new) else { return Ok(None) };
    let Err(error) = std::env::set_current_dir(folder) else { return Ok(None) };
    let why = format!("cannot enter {} on the worker: {error}", folder.display());
    let jobs = std::env::var_os("PWD").filter(|jobs| start.has_pty && std::env::set_current_dir(jobs).is_ok());
    Ok(Some(format!("{why}; starting in {}", jobs.with_context(|| why.clone())?.display())))
}

impl Running {
    fn start(start: &Start, size: WindowSize) -> Result<Self> {
        let (program, arguments) = start.command.split_first().context("no command was given")?;
        let mut command = Command::new(program);
        command.args(arguments).envs(start.environment.iter().cloned()).envs(step_variables(next_step()?));
        command.envs(start.folder.as_ref().and_then(|_| std::env::current_dir().ok()).map(|here| ("PWD", here)));
        if let Some((_, theirs)) = start.environment.iter().find(|(name, _)| name == "PATH") {
            // The worker's own commands come first.
            let jobs = std::env::var_os("PATH").unwrap_or_default();
            command.env(
                "PATH",
                std::env::join_paths(std::env::split_paths(&jobs).take(2).chain(std::env::split_paths(theirs)))?,
            );
        }
        // A home that lasts only for the run would be kept for the sake of this file.
        if let Some(tmp) =
            std::env::var_os("TMPDIR").filter(|_| start.has_pty && std::env::var_os("HISTFILE").is_none())
            && Path::new(&tmp).parent().map(Path::as_os_str) == std::env::var_os("HOME").as_deref()
        {
            command.env("HISTFILE", Path::new(&tmp).join("history"));
        }
        let pty = start.has_pty.then(|| tty::give_pty(&mut command)).transpose().context("cannot open a terminal")?;
        let (stdin, outputs) = match &pty {
            Some(pty) => {
                size.apply_to(pty);
                (pty.clone(), vec![(STDOUT, pty.clone())])
            }
            None => give_pipes(&mut command, start.joins_stderr)?,
        };
        let child = command.spawn().with_context(|| format!("cannot start {}", program.display()))?;
        Ok(Self { process: Pid::from_child(&child), stdin, outputs, pty })
    }

    /// As with `ssh`, output on pipes is passed on until they close, and that on a terminal until the command has exited.
    async fn relay(self, wire: &Wire, exiting: impl Future<Output = u8>, descendants: &Descendants) -> u8 {
        let Self { process, stdin, outputs, pty } = self;
        let feeding = async move {
            _ = wire.receive_all(STDIN, &stdin).await;
            drop(stdin);
            pending().await
        };
        let ending = async {
            let code = exiting.await;
            match &pty {
                Some(pty) => pty.drain(),
                // It may be tried again, so none of its processes may go on writing.
                None if code != 0 => descendants.clone().kill_all(),
                None => {}
            }
            code
        };
        // A pseudo-terminal ends with an error.
        let sending = futures::future::join_all(outputs.iter().map(|(stream, file)| wire.send_all(*stream, file)));
        tokio::select! {
            biased;
            (code, _) = async { tokio::join!(ending, sending) } => code,
            never = follow_user(wire, process, pty.as_ref()) => match never {},
            never = feeding => never,
        }
    }
}

fn give_pipes(command: &mut Command, joins_stderr: bool) -> io::Result<(Blocking, Vec<(usize, Blocking)>)> {
    let ((its_stdin, stdin), (stdout, its_stdout), (stderr, its_stderr)) = (io::pipe()?, io::pipe()?, io::pipe()?);
    let its_stderr = if joins_stderr { its_stdout.try_clone()? } else { its_stderr };
    command.stdin(its_stdin).stdout(its_stdout).stderr(its_stderr).process_group(0);
    Ok((Blocking::new(stdin), vec![(STDOUT, Blocking::new(stdout)), (STDERR, Blocking::new(stderr))]))
}

/// Passes on the user's signals, and the size of their window.
async fn follow_user(wire: &Wire, process: Pid, pty: Option<&Blocking>) -> Infallible {
    let (mut size, mut signalled) = (WindowSize::default(), 0);
    loop {
        let news =
            |it: &State| (it.size != size || it.signals.len() > signalled).then(|| (it.size, it.signals.clone()));
        let (new_size, signals) = wire.when(news).await;
        pty.into_iter().for_each(|pty| new_size.apply_to(pty));
        let named = signals.iter().skip(signalled).filter_map(|&number| Signal::from_named_raw(number.into()));
        named.for_each(|signal| _ = kill_process_group(process, signal));
        (size, signalled) = (new_size, signals.len());
    }
}
