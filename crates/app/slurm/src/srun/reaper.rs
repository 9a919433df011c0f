//! A step's *reaper*: a child subreaper that starts the step, holds its cores, and can kill every process that it has started.
//!
//! `srun` cannot do this itself, since it may be sent `KILL`. So it forks the reaper, which leaves its process group and
//! blocks all signals. The step's first process joins the group of `srun` again, and so gets that group's signals.
//!
//! A step that fails or is told to end may be tried again, so none of its processes outlives `srun`. If `srun` dies, they are
//! killed at once. What a successful step leaves in the background runs on, since it may be a `>(gzip)` that is still writing.

use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitStatus};
use std::time::{Duration, Instant};

use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use nix::unistd::{ForkResult, fork};
use pactfs_job_api::scripts::KILL_WAIT;
use pactfs_worker::Descendants;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::process::{self, Pid, WaitOptions};

/// How long a failed step's other processes may go on, so that a `tee` can finish.
const STRAGGLING_TIME_MAX: Duration = Duration::from_secs(1);

/// What `srun` tells its reaper, as two bytes: one of these, and a signal's number.
#[derive(Clone, Copy)]
enum Order {
    /// Pass this signal on to the first process.
    Signal,
    /// Likewise, but only if that has left the group of `srun`, which has had the signal already.
    SignalIfApart,
    /// After the first process has ended: leave the others running.
    Release,
    /// Or else kill them.
    Clear,
}

/// The side of `srun`. The reaper sends it two numbers: 0 or the error of the start, and later the first process's status.
/// Then it closes the socket by exiting.
pub struct Reaper {
    process: Pid,
    socket: UnixStream,
}

impl Reaper {
    /// Starts the step. This process must have one thread. The reaper drops its copy of `unneeded`, and keeps all else open.
    pub fn start<T>(command: Command, unneeded: T) -> io::Result<(Self, T)> {
        let (socket, its_socket) = UnixStream::pair()?;
        #[expect(unsafe_code, reason = "the reaper needs our descriptors, and the command as it has been built")]
        // SAFETY: with one thread no lock is held at the fork, so the child may do anything.
        let ForkResult::Parent { child } = (unsafe { fork() })? else {
            drop((socket, unneeded));
            std::process::exit(serve(command, its_socket).is_err().into());
        };
        drop((command, its_socket));
        let mut reaper = Self { process: Pid::from_raw(child.as_raw()).expect("it has just been forked"), socket };
        match reaper.receive()? {
            0 => Ok((reaper, unneeded)),
            error => Err(io::Error::from_raw_os_error(error)),
        }
    }

    /// It is readable once [`status`](Self::status) would not block, and after that once the reaper has exited.
    pub fn news(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }

    /// That of the step's first process, which dies with the reaper if somebody kills that.
    pub fn status(&mut self) -> ExitStatus {
        ExitStatus::from_raw(self.receive().unwrap_or(Signal::SIGKILL as i32))
    }

    pub fn pass_on(&mut self, signal: Signal, has_reached_group: bool) {
        self.send(if has_reached_group { Order::SignalIfApart } else { Order::Signal }, signal as u8);
    }

    /// Call it after `status`. The reaper exits once it has done as told, and the step's cores are then ours alone.
    pub fn dismiss(&mut self, kills_the_rest: bool) {
        self.send(if kills_the_rest { Order::Clear } else { Order::Release }, 0);
    }

    pub fn wait(self) -> io::Result<()> {
        Ok(retry_on_intr(|| process::waitpid(Some(self.process), WaitOptions::empty())).map(drop)?)
    }

    fn send(&mut self, order: Order, signal: u8) {
        // It fails only if the reaper has been killed.
        _ = rustix::net::send(&self.socket, &[order as u8, signal], rustix::net::SendFlags::NOSIGNAL);
    }

    fn receive(&mut self) -> io::Result<i32> {
        let mut number = [0; 4];
        self.socket.read_exact(&mut number).map(|()| i32::from_ne_bytes(number))
    }
}

fn serve(mut command: Command, mut srun: UnixStream) -> io::Result<()> {
    let group = process::getpgrp();
    SigSet::all().thread_block()?;
    process::setpgid(None, None)?;
    // So that `pkill srun` spares it.
    rustix::thread::set_name(c"pactfs-step")?;
    let mut descendants = Descendants::adopt([io::stdin().as_fd(); 3], Vec::new())?;
    let started = command.process_group(group.as_raw_pid()).spawn();
    // It holds the pipes to which the step prints.
    drop(command);
    let watched = match started {
        Ok(first) => watch(Pid::from_child(&first), group, &mut descendants, &mut srun),
        Err(error) => return srun.write_all(&error.raw_os_error().unwrap_or(nix::libc::EINVAL).to_ne_bytes()),
    };
    if !matches!(watched, Ok(Order::Release)) {
        descendants.kill_all();
    }
    Ok(())
}

/// Returns the last order once it is time to carry that out. It fails as soon as `srun` has died.
fn watch(first: Pid, group: Pid, descendants: &mut Descendants, srun: &mut UnixStream) -> io::Result<Order> {
    let signals = SignalFd::with_flags(&(Signal::SIGCHLD | Signal::SIGTERM), SfdFlags::SFD_NONBLOCK)?;
    srun.write_all(&0i32.to_ne_bytes())?;
    let (mut is_running, mut straggling_time, mut clearing_since) = (true, STRAGGLING_TIME_MAX, None::<Instant>);
    loop {
        while let Some(received) = signals.read_signal()? {
            // The whole script has been told to end, and the traps of all its processes get their time.
            if received.ssi_signo == Signal::SIGTERM as u32 {
                straggling_time = KILL_WAIT;
            }
        }
        if let Some(status) = descendants.reap(first).filter(|_| is_running) {
            is_running = false;
            srun.write_all(&status.into_raw().to_ne_bytes())?;
        }
        let left = clearing_since.map(|since| straggling_time.saturating_sub(since.elapsed()));
        if left.is_some_and(|left| left.is_zero() || descendants.have_gone()) {
            return Ok(Order::Clear);
        }
        let mut ready = [srun.as_fd(), signals.as_fd()].map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
        let limit = left.map(|left| Timespec::try_from(left).expect("a few seconds"));
        retry_on_intr(|| poll(&mut ready, limit.as_ref()))?;
        if ready[0].revents().is_empty() {
            continue;
        }
        let mut message = [0; 2];
        srun.read_exact(&mut message)?;
        match [Order::Signal, Order::SignalIfApart, Order::Release, Order::Clear][usize::from(message[0])] {
            Order::Release => return Ok(Order::Release),
            Order::Clear => clearing_since = Some(Instant::now()),
            Order::SignalIfApart if process::getpgid(Some(first)) == Ok(group) => {}
            Order::Signal | Order::SignalIfApart => {
                let signal = process::Signal::from_named_raw(message[1].into()).filter(|_| is_running);
                signal.into_iter().for_each(|signal| _ = process::kill_process(first, signal));
            }
        }
    }
}
