//! A step's *reaper*: a child subreaper that starts the step, holds its cores, and can kill every process that it has started.
//!
//! `srun` cannot do this itself, since it may be sent `KILL`. So it forks the reaper, which leaves its process group and
//! blocks all signals. The step's first process joins the group of `srun` again, unless it is from a login node, and so gets that group's signals.
//!
//! A step that fails or is told to end may be tried again, so none of its processes outlives `srun`. If `srun` dies, they are
//! killed at once. What a successful step leaves in the background runs on, since it may be a `>(gzip)` that is still writing.
//! In an atomic job, a command from a login node [waits for that](super::remains).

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

use super::remains::{Remains, has_job_control};
use crate::step::Carried;

/// How long a failed step's other processes may go on, so that a `tee` can finish.
const STRAGGLING_TIME_MAX: Duration = Duration::from_secs(1);
/// Between looks at what gives no sign of itself, such as a process that becomes a daemon.
const LOOK_GAP: Duration = Duration::from_millis(100);

/// What `srun` tells its reaper, as two bytes: one of these, and a signal's number.
#[derive(Clone, Copy)]
pub enum Order {
    /// Pass this signal on to the first process.
    Signal,
    /// Likewise, but only if that has left the group of `srun`, which has had the signal already.
    SignalIfApart,
    /// After the first process has ended: leave the others running.
    Release,
    /// Or else kill them.
    Clear,
    /// Or else wait for them.
    Await,
}

/// The side of `srun`. The reaper sends it two numbers: 0 or the error of the start, and later the first process's status.
/// Then it closes the socket by exiting.
pub struct Reaper {
    process: Pid,
    socket: UnixStream,
}

impl Reaper {
    /// Starts the step. This process must have one thread. The reaper drops its copy of `unneeded`, and keeps all else open.
    pub fn start<T>(command: Command, carried: Option<Carried>, unneeded: T) -> io::Result<(Self, T)> {
        let (socket, its_socket) = UnixStream::pair()?;
        #[expect(unsafe_code, reason = "the reaper needs our descriptors, and the command as it has been built")]
        // SAFETY: with one thread no lock is held at the fork, so the child may do anything.
        let ForkResult::Parent { child } = (unsafe { fork() })? else {
            drop((socket, unneeded));
            std::process::exit((!serve(command, carried, its_socket).unwrap_or(false)).into());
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
    pub fn dismiss(&mut self, order: Order) {
        self.send(order, 0);
    }

    /// Says whether it has ended without killing anything.
    pub fn wait(self) -> io::Result<bool> {
        let exit = retry_on_intr(|| process::waitpid(Some(self.process), WaitOptions::empty()))?;
        Ok(exit.is_some_and(|(_, status)| status.exit_status() == Some(0)))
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

/// Says whether the step's processes have been left to end by themselves.
fn serve(mut command: Command, carried: Option<Carried>, mut srun: UnixStream) -> io::Result<bool> {
    // Only then is the session sure to have an id. Within a namespace of processes its leader may be outside.
    let session = carried.filter(|it| it.decides_commit).map(|_| process::getsid(None)).transpose()?;
    let group = process::getpgrp();
    let has_pty = carried.is_some_and(|it| it.has_pty);
    SigSet::all().thread_block()?;
    if !has_pty {
        process::setpgid(None, None)?;
    }
    // So that `pkill srun` spares it.
    rustix::thread::set_name(c"pactfs-step")?;
    let mut descendants = Descendants::adopt([io::stdin().as_fd(); 3], Vec::new())?;
    // A signal from a login node is for a whole group, as it would be on that node's terminal.
    let started = command.process_group(if carried.is_some() { 0 } else { group.as_raw_pid() }).spawn();
    // It holds the pipes to which the step prints.
    drop(command);
    let first = match started {
        Ok(first) => Pid::from_child(&first),
        Err(error) => {
            return srun.write_all(&error.raw_os_error().unwrap_or(nix::libc::EINVAL).to_ne_bytes()).map(|()| false);
        }
    };
    if has_pty {
        // The step's group is then orphaned, so Ctrl-Z does not stop what no shell would wake.
        process::setsid()?;
    }
    let remains = session.map(|session| Remains::of(first, session, has_pty.then_some(first)));
    let watched = Watched { first, group, carried, remains, is_running: true }.watch(&mut descendants, &mut srun);
    let is_released = matches!(watched, Ok(Order::Release));
    if !is_released {
        descendants.kill_all();
    }
    Ok(is_released)
}

/// A step, as its reaper sees it.
struct Watched {
    first: Pid,
    /// That of `srun`.
    group: Pid,
    carried: Option<Carried>,
    remains: Option<Remains>,
    is_running: bool,
}

impl Watched {
    /// Returns `Release` or `Clear` once it is time to carry that out. It fails as soon as `srun` has died.
    fn watch(&mut self, descendants: &mut Descendants, srun: &mut UnixStream) -> io::Result<Order> {
        let signals = SignalFd::with_flags(&(Signal::SIGCHLD | Signal::SIGTERM), SfdFlags::SFD_NONBLOCK)?;
        srun.write_all(&0i32.to_ne_bytes())?;
        let (mut straggling_time, mut clearing_since) = (STRAGGLING_TIME_MAX, None::<Instant>);
        let has_pty = self.carried.is_some_and(|it| it.has_pty);
        let (mut is_awaiting, mut has_said_it_waits, mut is_shell_to_end) = (false, !has_pty, false);
        loop {
            while let Some(received) = signals.read_signal()? {
                // The whole script has been told to end, and the traps of all its processes get their time.
                if received.ssi_signo == Signal::SIGTERM as u32 {
                    (straggling_time, is_shell_to_end) = (KILL_WAIT, has_pty);
                }
            }
            let reaped = self.remains.as_mut().map_or_else(|| descendants.reap(self.first), |it| it.look(descendants));
            if let Some(status) = reaped.filter(|_| self.is_running) {
                self.is_running = false;
                srun.write_all(&status.into_raw().to_ne_bytes())?;
            }
            // An interactive shell ignores TERM. It would pass a HUP on to its jobs, so it gets that once their traps have run.
            if is_shell_to_end && descendants.all() == [self.first] && has_job_control(self.first) {
                self.signal(process::Signal::HUP);
                is_shell_to_end = false;
            }
            if let Some(remains) = self.remains.as_ref().filter(|_| is_awaiting && clearing_since.is_none()) {
                if remains.was_cut_short() {
                    say(
                        "error: a job of the shell was stopped, or has failed since its exit; end each with `fg` or `wait`",
                    );
                    return Ok(Order::Clear);
                }
                let Some(names) = remains.awaited() else { return Ok(Order::Release) };
                if !std::mem::replace(&mut has_said_it_waits, true) {
                    say(&format!("waiting for {names} before committing; closing this terminal discards all"));
                }
            }
            let left = clearing_since.map(|since| straggling_time.saturating_sub(since.elapsed()));
            if left.is_some_and(|left| left.is_zero() || descendants.have_gone()) {
                return Ok(Order::Clear);
            }
            let looks_again = is_awaiting || is_shell_to_end || (has_pty && self.remains.is_some());
            let limit =
                left.or(looks_again.then_some(LOOK_GAP)).map(|it| Timespec::try_from(it).expect("some seconds"));
            let mut ready = [srun.as_fd(), signals.as_fd()].map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
            retry_on_intr(|| poll(&mut ready, limit.as_ref()))?;
            if ready[0].revents().is_empty() {
                continue;
            }
            let mut message = [0; 2];
            srun.read_exact(&mut message)?;
            let orders = [Order::Signal, Order::SignalIfApart, Order::Release, Order::Clear, Order::Await];
            match orders[usize::from(message[0])] {
                Order::Release => return Ok(Order::Release),
                Order::Clear => _ = clearing_since.get_or_insert_with(Instant::now),
                Order::Await => is_awaiting = true,
                Order::SignalIfApart if !self.is_apart() => {}
                Order::Signal | Order::SignalIfApart => {
                    process::Signal::from_named_raw(message[1].into()).into_iter().for_each(|it| self.signal(it));
                }
            }
        }
    }

    fn is_apart(&self) -> bool {
        process::getpgid(Some(self.first)) != Ok(self.group)
    }

    fn signal(&self, signal: process::Signal) {
        if self.is_running && !(self.carried.is_some() && process::kill_process_group(self.first, signal).is_ok()) {
            _ = process::kill_process(self.first, signal);
        }
    }
}

fn say(text: &str) {
    _ = writeln!(io::stderr(), "srun: {text}");
}
