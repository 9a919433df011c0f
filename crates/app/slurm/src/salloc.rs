//! `salloc`: an interactive job that only holds its cores, while a command runs on the caller's own machine.

use std::ffi::OsString;
use std::pin::pin;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use nix::sys::signal::Signal::{SIGHUP, SIGTERM};
use nix::sys::signal::kill;
use nix::unistd::Pid;
use pactfs_job_api::scripts::ALLOCATION_ARGUMENT;
use tokio::process::Command;

use crate::environment::ALLOCATION_VARIABLE;
use crate::login::Login;
use crate::step::{code_for, code_of};
use crate::submission::{JobFlags, Submission, needs};
use crate::terminal::Start;
use crate::terminal::session::{Outcome, Session, Signals};

/// Hold cores on a worker while a command runs here. Each srun within that command uses them
#[derive(Parser)]
#[command(name = "salloc", after_help = "Example:\n  salloc -c 8 --mem 32G -t 2:00:00")]
pub struct Flags {
    #[command(flatten)]
    job: JobFlags,
    #[arg(long, hide = true)]
    no_bell: bool,
    /// [default: your shell]
    #[arg(trailing_var_arg = true)]
    command: Vec<OsString>,
}

pub async fn run(mut flags: Flags, login: &dyn Login) -> Result<u8> {
    ensure!(
        !flags.job.atomic,
        "--atomic could not undo what a shell on this machine writes; use `srun --atomic --pty bash`"
    );
    if flags.command.is_empty() {
        flags.command.push(std::env::var_os("SHELL").unwrap_or("/bin/sh".into()));
    }
    let mut job = Submission::new(&flags.job, "interactive")?.interactive(&flags.command);
    job.body.arguments = vec![ALLOCATION_ARGUMENT.into()];
    let folder = job.spec.folder.clone();
    let mut signals = Signals::catch()?;
    let (client, id) = job.submit(&flags.job, login, "Unable to allocate resources").await?;
    let session = Session::with_job(client, id, Start::default());
    let say = |text: String| (!flags.job.quiet).then(|| login.note(&text));
    let mut ending = pin!(async {
        let failed =
            |error| Outcome { code: code_for(&error), note: Some(format!("error: {error:#}")), was_cancelled: false };
        let Outcome { code, note, was_cancelled } = session.outcome(false).await.unwrap_or_else(failed);
        note.inspect(|note| login.note(note));
        // The command may have cancelled it, and its code must not depend on which of the two ends first.
        if was_cancelled { 0 } else { code }
    });
    tokio::select! {
        biased;
        _ = &mut ending => return Ok(1),
        _ = session.begun(&mut signals, login, flags.job.quiet) => say(format!("Granted job allocation {id}")),
    };
    // The command goes on if the job is ended under it.
    let (mut working, mut is_held) = (pin!(work(&flags, folder, &session, &mut signals)), true);
    let worked = loop {
        tokio::select! {
            worked = &mut working => break worked,
            _ = &mut ending, if is_held => is_held = false,
        }
    };
    if is_held {
        say(format!("Relinquishing job allocation {id}"));
        let code = *worked.as_ref().unwrap_or(&1);
        session.give_up(code);
        // The worker may know that some of the steps' work was not saved.
        let jobs_code = ending.await;
        return worked.map(|code| if code == 0 { jobs_code } else { code });
    }
    worked
}

async fn work(flags: &Flags, folder: String, session: &Session, signals: &mut Signals) -> Result<u8> {
    let mut command = Command::new(&flags.command[0]);
    let of_job = session.status().await?.variables().into_iter().filter(|(name, _)| name.starts_with("SLURM_"));
    let asked = needs::of(&flags.job)?.variables.into_iter().map(|(name, number)| (name, number.to_string()));
    command.args(&flags.command[1..]).current_dir(folder).envs(of_job.chain(asked)).env(ALLOCATION_VARIABLE, "1");
    let mut child = command.spawn().with_context(|| format!("cannot start {}", flags.command[0].display()))?;
    loop {
        tokio::select! {
            status = child.wait() => return Ok(code_of(status?)),
            // Those from the terminal have reached the command too.
            signal = signals.next() => if let (SIGHUP | SIGTERM, Some(pid)) = (signal, child.id()) {
                _ = kill(Pid::from_raw(pid as i32), signal);
            },
        }
    }
}
