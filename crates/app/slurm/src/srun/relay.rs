//! A step's process. As in Slurm it writes to pipes, so by opening `/dev/stdout` again it cannot empty a log. We copy those to
//! their files, and pass on the signals that are sent to us alone.

use std::fs::File;
use std::io::{self, PipeReader, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

use nix::sys::signal::SigSet;
use nix::sys::signal::Signal::{self, SIGALRM, SIGCHLD, SIGCONT, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use nix::unistd::getsid;
use pactfs_job_api::scripts::RELAY_VARIABLE;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;

use super::reaper::{Order, Reaper};
use super::witness::Witness;
use crate::step::{Carried, code_of};

const PASSED_ON: [Signal; 8] = [SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGALRM, SIGCONT];
const ENDING: [Signal; 4] = [SIGHUP, SIGINT, SIGQUIT, SIGTERM];
/// The most that a pipe can hold. A read that empties it splits no line that was written whole.
const PIPE_BYTES_MAX: usize = 1 << 20;

pub struct Step {
    reaper: Reaper,
    signals: SignalFd,
    witness: Witness,
    relays: Vec<(PipeReader, File)>,
    carried: Option<Carried>,
    /// The last signal that told it to end.
    ending: Option<Signal>,
    /// Whether its command has exited, and only what that has left is still at work.
    is_awaiting_the_rest: bool,
}

impl Step {
    pub fn start(mut command: Command, [stdout, stderr]: [File; 2], carried: Option<Carried>) -> io::Result<Self> {
        let identity = |file: &File| file.metadata().map(|it| (it.dev(), it.ino())).ok();
        let (are_one, mut relays) = (identity(&stdout).is_some_and(|it| Some(it) == identity(&stderr)), Vec::new());
        let mut relayed = |file: File| -> io::Result<OwnedFd> {
            if file.metadata().is_ok_and(|it| !it.is_file()) {
                return Ok(file.into());
            }
            let (reading, writing) = io::pipe()?;
            relays.push((reading, file));
            Ok(writing.into())
        };
        let stdout = relayed(stdout)?;
        // One pipe keeps their order.
        command.stderr(if are_one { stdout.try_clone()? } else { relayed(stderr)? }).stdout(stdout);

        let (awaited, before) = (SigSet::from_iter(PASSED_ON), SigSet::thread_get_mask()?);
        awaited.thread_block()?;
        let signals = SignalFd::with_flags(&awaited, SfdFlags::SFD_CLOEXEC | SfdFlags::SFD_NONBLOCK)?;
        let has_pty = carried.is_some_and(|it| it.has_pty);
        #[expect(unsafe_code, reason = "the child must set these for itself")]
        // SAFETY: all are bare system calls, and the default disposition runs no code of ours.
        unsafe {
            nix::sys::signal::signal(SIGCHLD, nix::sys::signal::SigHandler::SigDfl)?;
            command.pre_exec(move || {
                rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
                if has_pty {
                    take_terminal()?;
                }
                Ok(before.thread_set_mask()?)
            });
        }
        let (reaper, relays) = Reaper::start(command, carried, relays)?;
        Ok(Self {
            reaper,
            signals,
            witness: Witness::start()?,
            relays,
            carried,
            ending: None,
            is_awaiting_the_rest: false,
        })
    }

    /// Gives its exit code as a shell would, once all that it printed has been written.
    pub fn finish(mut self) -> io::Result<u8> {
        let mut buffer = vec![0; PIPE_BYTES_MAX];
        self.await_reaper(&mut buffer)?;
        let code = code_of(self.reaper.status());
        // A signal to our group may have ended the step before we read it.
        self.pass_on_signals()?;
        let decides_commit = self.carried.is_some_and(|it| it.decides_commit);
        self.is_awaiting_the_rest = decides_commit && code == 0 && self.ending.is_none();
        if self.is_awaiting_the_rest && self.carried.is_some_and(|it| it.has_pty) {
            // So that Ctrl-C reaches us. It fails only if the terminal has been closed.
            _ = SigSet::from(Signal::SIGTTOU).thread_block().map_err(io::Error::from).and_then(|()| take_terminal());
        }
        self.reaper.dismiss(match self.is_awaiting_the_rest {
            true => Order::Await,
            false if code != 0 || self.ending.is_some() => Order::Clear,
            false => Order::Release,
        });
        self.await_reaper(&mut buffer)?;
        self.pass_on_signals()?;
        self.copy(&mut buffer)?;
        // This finds the pipes' ends, unless it has left a process behind. What that prints is wanted too.
        self.copy(&mut buffer)?;
        let is_whole = self.reaper.wait()?;
        for (pipe, file) in self.relays {
            Command::new("/bin/cat")
                .env(RELAY_VARIABLE, "1")
                .stdin(pipe)
                .stdout(file)
                .stderr(std::process::Stdio::null())
                .spawn()?;
        }
        // Work that was cut short must not commit, whatever its command made of that.
        Ok(match self.ending {
            Some(signal) if decides_commit && code == 0 => 128 + signal as u8,
            _ => code.max((decides_commit && !is_whole).into()),
        })
    }

    /// Copies output and passes on signals, until the reaper has news.
    fn await_reaper(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        loop {
            self.pass_on_signals()?;
            self.copy(buffer)?;
            let pipes = self.relays.iter().map(|(pipe, _)| pipe.as_fd());
            let watched = [self.reaper.news(), self.signals.as_fd()].into_iter().chain(pipes);
            let mut watched = Vec::from_iter(watched.map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN)));
            retry_on_intr(|| poll(&mut watched, None))?;
            if !watched[0].revents().is_empty() {
                return Ok(());
            }
        }
    }

    fn pass_on_signals(&mut self) -> io::Result<()> {
        while let Some(received) = self.signals.read_signal()? {
            let signal = Signal::try_from(received.ssi_signo as i32)?;
            let has_reached_group = self.witness.has_had(signal)?;
            if self.is_awaiting_the_rest && signal != SIGCONT {
                self.ending = Some(signal);
                self.reaper.dismiss(Order::Clear);
            } else if ENDING.contains(&signal) {
                self.ending = Some(signal);
            }
            // A step may leave our group, as `timeout` does. The worker's supervisor, which leads our session, reaches it anywhere.
            // A far end signals us alone, so what our group has had then, the step has had too.
            if !(has_reached_group && (self.carried.is_some() || received.ssi_pid as i32 == getsid(None)?.as_raw())) {
                self.reaper.pass_on(signal, has_reached_group);
            }
        }
        Ok(())
    }

    /// Copies what each pipe holds now, and closes the files of those that have ended.
    fn copy(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        for (mut pipe, mut file) in std::mem::take(&mut self.relays) {
            if retry_on_intr(|| poll(&mut [PollFd::new(&pipe, PollFlags::IN)], Some(&Timespec::default())))? > 0 {
                let bytes = pipe.read(buffer)?;
                if bytes == 0 {
                    // Dropping it would hide that its writes did not commit.
                    nix::unistd::close(file)?;
                    continue;
                }
                file.write_all(&buffer[..bytes])?;
            }
            self.relays.push((pipe, file));
        }
        Ok(())
    }
}

/// Puts this process's group in the foreground of the terminal on stdin. `SIGTTOU` must be blocked.
fn take_terminal() -> io::Result<()> {
    Ok(rustix::termios::tcsetpgrp(rustix::stdio::stdin(), rustix::process::getpgrp())?)
}
