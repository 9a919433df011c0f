//! A step's process. As in Slurm it writes to pipes, so by opening `/dev/stdout` again it cannot empty a log. We copy those to
//! their files, and pass on the signals that are sent to us alone.

use std::fs::File;
use std::io::{self, PipeReader, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command};

use nix::sys::signal::Signal::{self, SIGALRM, SIGCHLD, SIGCONT, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2};
use nix::sys::signal::{SigSet, kill};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use nix::unistd::{Pid, getpgid, getsid};
use pactfs_job_api::scripts::RELAY_VARIABLE;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;

use super::cores::HeldCores;
use super::dead_mans_switch::DeadMansSwitch;
use super::witness::Witness;

const PASSED_ON: [Signal; 8] = [SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGALRM, SIGCONT];
const ENDING: [Signal; 4] = [SIGHUP, SIGINT, SIGQUIT, SIGTERM];
/// The most that a pipe can hold. A read that empties it splits no line that was written whole.
const PIPE_BYTES_MAX: usize = 1 << 20;

pub struct Step {
    process: Child,
    signals: SignalFd,
    witness: Witness,
    switch: DeadMansSwitch,
    relays: Vec<(PipeReader, File)>,
    was_told_to_end: bool,
}

impl Step {
    pub fn start(mut command: Command, [stdout, stderr]: [File; 2]) -> io::Result<Self> {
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

        let (awaited, before) = (SigSet::from_iter(PASSED_ON) | SIGCHLD, SigSet::thread_get_mask()?);
        awaited.thread_block()?;
        let signals = SignalFd::with_flags(&awaited, SfdFlags::SFD_CLOEXEC | SfdFlags::SFD_NONBLOCK)?;
        #[expect(unsafe_code, reason = "the child must set these for itself")]
        // SAFETY: both are bare system calls, and the default disposition runs no code of ours.
        unsafe {
            nix::sys::signal::signal(SIGCHLD, nix::sys::signal::SigHandler::SigDfl)?;
            command.pre_exec(move || {
                rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
                Ok(before.thread_set_mask()?)
            });
        }
        let mut switch = DeadMansSwitch::arm(&mut command)?;
        let process = command.spawn()?;
        switch.note_started(&process);
        Ok(Self { process, signals, witness: Witness::start()?, switch, relays, was_told_to_end: false })
    }

    /// Gives its exit code as a shell would, once all that it printed has been written.
    pub fn finish(mut self, cores: Option<&HeldCores>) -> io::Result<u8> {
        let mut buffer = vec![0; PIPE_BYTES_MAX];
        let status = loop {
            self.pass_on_signals()?;
            let status = self.process.try_wait()?;
            self.copy(&mut buffer)?;
            if let Some(status) = status {
                break status;
            }
            let watched = self.relays.iter().map(|(pipe, _)| pipe.as_fd()).chain([self.signals.as_fd()]);
            let mut watched = Vec::from_iter(watched.map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN)));
            retry_on_intr(|| poll(&mut watched, None))?;
        };
        // A signal to our group may have ended the step before we read it.
        self.was_told_to_end |=
            std::iter::from_fn(|| self.signals.read_signal().ok()?).any(|it| is_ending(it.ssi_signo));
        if let Some((cores, mark)) = cores.zip(self.switch.mark()).filter(|_| self.was_told_to_end || !status.success())
        {
            cores.keep_for(mark)?;
        }
        self.switch.disarm();
        // This finds the pipes' ends, unless it has left a process behind. What that prints is wanted too.
        self.copy(&mut buffer)?;
        for (pipe, file) in self.relays {
            Command::new("/bin/cat")
                .env(RELAY_VARIABLE, "1")
                .stdin(pipe)
                .stdout(file)
                .stderr(std::process::Stdio::null())
                .spawn()?;
        }
        Ok(status.code().unwrap_or_else(|| 128 + status.signal().unwrap_or(0)) as u8)
    }

    fn pass_on_signals(&mut self) -> io::Result<()> {
        let step = Pid::from_raw(self.process.id() as i32);
        while let Some(received) = self.signals.read_signal()? {
            let signal = Signal::try_from(received.ssi_signo as i32)?;
            self.was_told_to_end |= is_ending(received.ssi_signo);
            // A step may leave our group, as `timeout` does. The worker's supervisor, which leads our session, reaches it anywhere.
            let is_beside_us =
                getpgid(Some(step)) == getpgid(None) || received.ssi_pid as i32 == getsid(None)?.as_raw();
            if signal != SIGCHLD && !(self.witness.has_had(signal)? && is_beside_us) {
                _ = kill(step, signal);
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

fn is_ending(number: u32) -> bool {
    ENDING.iter().any(|&signal| signal as u32 == number)
}
