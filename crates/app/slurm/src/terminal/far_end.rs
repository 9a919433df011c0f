//! The worker's end of a terminal. It starts the `srun` that a script would, carries that one's streams and signals, and exits with
//! its code once the user has that. An allocation has no command, and exits with the code that its user sends.
//!
//! An atomic job commits if this exits 0. So it never does after a hang-up, whatever the command made of that.

use std::cell::Cell;
use std::convert::Infallible;
use std::future::pending;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::pin::pin;
use std::process::Command;

use anyhow::{Context, Result};
use pactfs_job_api::scripts::{KILL_WAIT, ScriptId, TerminalEnd, TerminalId};
use pactfs_worker::Descendants;
use rustix::fs::Mode;
use rustix::process::{Pid, Signal, kill_process};
use tokio::signal::unix::{self, SignalKind, signal};

use super::tty::{self, Blocking, WindowSize};
use super::{HUNG_UP, STDERR, STDIN, STDOUT, Start, State, Wire};
use crate::environment::{Environment, is_jobs_own, variable};
use crate::login::Login;
use crate::step::{Carried, Verdict, code_of, next_step};

struct FarEnd {
    wire: Wire,
    descendants: Descendants,
    is_in_transaction: bool,
    /// Whether the scheduler has said that the user has gone.
    is_abandoned: tokio::sync::SetOnce<()>,
}

/// The `srun` that we have started.
struct Running {
    process: Pid,
    stdin: Blocking,
    /// With the number of each stream.
    outputs: Vec<(usize, Blocking)>,
    pty: Option<Blocking>,
}

pub async fn serve(number: u64, login: &dyn Login) -> Result<u8> {
    let script = variable("SLURM_JOB_ID").map(ScriptId).context("only a worker gives srun that flag")?;
    // A signal for all of the job's processes is meant for the command, whose output must still be passed on.
    let kinds = [
        SignalKind::hangup,
        SignalKind::interrupt,
        SignalKind::quit,
        SignalKind::user_defined1,
        SignalKind::user_defined2,
    ];
    let _ignored = kinds.map(|kind| signal(kind()));
    let end = FarEnd {
        wire: Wire::new(login.scripts()?, TerminalId { script, number }, TerminalEnd::Worker, None),
        descendants: Descendants::adopt([io::stdin().as_fd(); 3], Vec::new())?,
        is_in_transaction: login.check_outside_transaction("a terminal").is_err(),
        is_abandoned: Default::default(),
    };
    end.wire.publish(|_| {});
    let carrying = async {
        _ = end.wire.carry().await;
        _ = end.is_abandoned.set(());
        pending().await
    };
    let code = tokio::select! {
        biased;
        code = end.run() => code?,
        never = carrying => never,
    };
    end.wire.publish(|state| state.exit = Some(code));
    // It also ends any call that is being held, for which the worker would wait.
    _ = end.wire.exchange(false).await;
    Ok(code)
}

impl FarEnd {
    /// Otherwise it is the job's own terminal.
    fn is_step(&self) -> bool {
        self.wire.terminal.number != 0
    }

    async fn hung_up(&self) {
        tokio::select! {
            () = self.wire.when(|state| state.has_hung_up.then_some(())) => {}
            _ = self.is_abandoned.wait() => {}
        }
    }

    async fn unless_hung_up<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.hung_up() => None,
            done = work => Some(done),
        }
    }

    async fn say(&self, start: &Start, text: String) {
        let line = format!("srun: {text}{}\n", if start.has_pty { "\r" } else { "" });
        self.unless_hung_up(self.wire.send(STDERR, line.into())).await;
    }

    async fn run(&self) -> Result<u8> {
        let (wire, mut terminations) = (&self.wire, signal(SignalKind::terminate())?);
        let greeting = async {
            let start = wire.when(|state| state.start.clone()).await;
            if start.command.is_empty() {
                wire.publish(|state| state.has_begun = true);
                return Ok(Err(wire.when(|state| state.exit).await));
            }
            let step = next_step().context("cannot number this step")?;
            wire.publish(|state| (state.has_begun, state.step) = (true, step));
            // By then the user has opened the files that are named after the step.
            let size = wire.when(|state| state.start.is_none().then_some(state.size)).await;
            anyhow::Ok(Ok((start, step, size)))
        };
        let greeted = tokio::select! {
            biased;
            _ = terminations.recv() => None,
            greeted = self.unless_hung_up(greeting) => greeted,
        };
        let (start, step, size) = match greeted.transpose()?.unwrap_or(Err(HUNG_UP)) {
            Ok(greeted) => greeted,
            Err(code) => return Ok(code),
        };
        let code = match self.run_step(&start, step, size).await {
            Ok(code) => code,
            Err(error) => {
                self.say(&start, format!("error: {error:#}")).await;
                crate::step::code_for(&error)
            }
        };
        wire.publish(|state| state.exit = Some(code));
        Ok(self.unless_hung_up(wire.when(|state| state.exit)).await.map_or(HUNG_UP, |_| code))
    }

    async fn run_step(&self, start: &Start, step: u64, size: WindowSize) -> Result<u8> {
        if let Some(note) = enter(start)? {
            self.say(start, note).await;
        }
        // A job's own command is judged with the job.
        let verdict = match self.is_step() {
            true => Verdict::ask_later(Some(std::env::current_dir()?.to_string_lossy().into_owned())).await?,
            false => Verdict::default(),
        };
        let exits = signal(SignalKind::child())?;
        let carried = Carried { step, has_pty: start.has_pty, decides_commit: self.is_in_transaction };
        let running = Running::start(self.command(start, carried)?, start, size)?;
        let code = self.relay(running, exits).await;
        verdict.on(code).await
    }

    fn command(&self, start: &Start, carried: Carried) -> Result<Command> {
        let mut command = Command::new(std::env::args_os().next().context("srun has no name")?);
        let mut environment = Environment::from_iter(std::env::vars_os());
        let (jobs_path, home) = (std::env::var_os("PATH").unwrap_or_default(), std::env::var_os("HOME"));
        if self.is_step() {
            rustix::process::umask(Mode::from_bits_truncate(start.umask));
            environment.retain(|name, _| is_jobs_own(name) || name == "PATH");
            environment.extend(std::env::current_dir().map(|here| ("PWD".into(), here.into())));
        }
        environment.extend(start.environment.iter().cloned());
        if let Some((_, theirs)) = start.environment.iter().find(|(name, _)| name == "PATH") {
            // The worker's own commands come first.
            let folders = std::env::split_paths(&jobs_path).take(2).chain(std::env::split_paths(theirs));
            environment.insert("PATH".into(), std::env::join_paths(folders)?);
        }
        // For the sake of this file a home that lasts only for the run would be kept, and a visitor would count as a writer.
        if let Some(tmp) = std::env::var_os("TMPDIR").filter(|_| start.has_pty)
            && (Path::new(&tmp).parent().map(Path::as_os_str) == home.as_deref()
                || (self.is_in_transaction && self.is_step()))
        {
            environment.entry("HISTFILE".into()).or_insert_with(|| Path::new(&tmp).join("history").into());
        }
        command.args(carried.words()).args(&start.command).env_clear().envs(environment);
        Ok(command)
    }

    /// As with `ssh`, output on pipes is passed on until they close, and that on a terminal until the command has exited.
    async fn relay(&self, Running { process, stdin, outputs, pty }: Running, mut exits: unix::Signal) -> u8 {
        let has_exited = Cell::new(false);
        let feeding = async move {
            // After a hang-up stdin stays open, or the command would take what it has had for all.
            _ = self.wire.receive_all(STDIN, &stdin).await;
            drop(stdin);
            pending().await
        };
        let exiting = async {
            let status = loop {
                match self.descendants.reap(process) {
                    Some(status) => break status,
                    None => _ = exits.recv().await,
                }
            };
            has_exited.set(true);
            pty.iter().for_each(Blocking::drain);
            code_of(status)
        };
        // A pseudo-terminal ends with an error. Output that nobody wants is still read, so that no trap dies of printing.
        let sending = futures::future::join_all(outputs.iter().map(async |(stream, file)| {
            while let Some(chunk) = file.read().await.ok().filter(|chunk| !chunk.is_empty()) {
                self.unless_hung_up(self.wire.send(*stream, chunk)).await;
            }
        }));
        let mut ending = pin!(async {
            tokio::select! {
                biased;
                (code, _) = async { tokio::join!(exiting, sending) } => code,
                never = feeding => { let never: Infallible = never; match never {} }
            }
        });
        let code = tokio::select! {
            biased;
            () = self.hung_up() => HUNG_UP,
            code = &mut ending => return code,
            signal = follow_user(&self.wire, process, pty.as_ref(), &has_exited) => 128 + signal.as_raw() as u8,
        };
        // A job whose user has gone is cancelled, and a second TERM could cut a trap short.
        if self.is_step() || code != HUNG_UP {
            self.descendants.terminate_all();
        }
        let mut descendants = self.descendants.clone();
        let parting = async {
            ending.await;
            while !descendants.have_gone() {
                tokio::time::sleep(descendants.pause()).await;
            }
        };
        _ = tokio::time::timeout(KILL_WAIT, parting).await;
        descendants.kill_all();
        code
    }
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
    fn start(mut command: Command, start: &Start, size: WindowSize) -> Result<Self> {
        let pty = start.has_pty.then(|| tty::give_pty(&mut command)).transpose().context("cannot open a terminal")?;
        let (stdin, outputs) = match &pty {
            Some(pty) => {
                size.apply_to(pty);
                (pty.clone(), vec![(STDOUT, pty.clone())])
            }
            None => give_pipes(&mut command, start.joins_stderr)?,
        };
        let child = command.spawn().context("cannot start the step")?;
        Ok(Self { process: Pid::from_child(&child), stdin, outputs, pty })
    }
}

fn give_pipes(command: &mut Command, joins_stderr: bool) -> io::Result<(Blocking, Vec<(usize, Blocking)>)> {
    let ((its_stdin, stdin), (stdout, its_stdout), (stderr, its_stderr)) = (io::pipe()?, io::pipe()?, io::pipe()?);
    let its_stderr = if joins_stderr { its_stdout.try_clone()? } else { its_stderr };
    command.stdin(its_stdin).stdout(its_stdout).stderr(its_stderr).process_group(0);
    Ok((Blocking::new(stdin), vec![(STDOUT, Blocking::new(stdout)), (STDERR, Blocking::new(stderr))]))
}

/// Passes on the user's signals, and the size of their window. It returns if they give up on what the step has left behind.
async fn follow_user(wire: &Wire, srun: Pid, pty: Option<&Blocking>, has_exited: &Cell<bool>) -> Signal {
    let (mut size, mut signalled) = (WindowSize::default(), 0);
    loop {
        let news =
            |it: &State| (it.size != size || it.signals.len() > signalled).then(|| (it.size, it.signals.clone()));
        let (new_size, signals) = wire.when(news).await;
        pty.into_iter().for_each(|pty| new_size.apply_to(pty));
        for signal in signals.iter().skip(signalled).filter_map(|&number| Signal::from_named_raw(number.into())) {
            if !has_exited.get() {
                _ = kill_process(srun, signal);
            } else if [Signal::INT, Signal::QUIT].contains(&signal) {
                return signal;
            }
        }
        (size, signalled) = (new_size, signals.len());
    }
}
