//! Process supervision. A *supervisor* is a small helper process that runs one command at a time for a worker, and
//! makes sure that none of the command's processes outlive it.
//!
//! A worker cannot do this itself. After `kill -9` it does nothing at all, a process group does not hold a child that
//! calls `setsid`, and the parent-death signal does not reach grandchildren. A supervisor is a child subreaper, so
//! whatever its command starts stays among its [`Descendants`]. It kills them all when the command fails or passes a
//! limit, and when its socket closes, which the kernel sees to for a dead worker. Supervisors are reused, and because
//! they are small they fork cheaply.
//!
//! This file is the supervisor's own main loop, which has one thread and blocks.
//!
//! | module | owns |
//! |---|---|
//! | `pool` | the worker's side: starting supervisors and talking to them |
//! | `launch` | the fork and exec of a command |
//! | `descendants`, `strays` | deciding when a command has ended, and killing what is left |
//! | `meter`, with `limits`, `cgroup` and `procfs` | measuring what it uses, and enforcing its limits |

pub(crate) mod cgroup;
pub(crate) mod descendants;
pub(crate) mod launch;
pub(crate) mod limits;
pub(crate) mod meter;
pub(crate) mod pool;
pub(crate) mod procfs;
pub(crate) mod strays;

use std::fs;
use std::io::{self, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pactfs_job_api::protocol::CommandUsage;
use pactfs_types::wire;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::Mode;
use rustix::io::Errno;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::process::{Pid, PidfdFlags};
use serde::{Deserialize, Serialize};

use self::cgroup::Cgroup;
use self::descendants::{Descendants, name_leaves};
use self::launch::Launch;
use self::limits::Excess;
use self::meter::UsageMeter;
use self::strays::Tripwire;

/// A process started under this name is a supervisor, with its worker on stdin.
pub(crate) const PROGRAM_NAME: &str = "pactfs-supervisor";
/// What `pactfs run` renames itself to once its command has exited, and it waits for that command's descendants.
pub const WAITING_NAME: &std::ffi::CStr = c"pactfs-waiting";
/// A command is first looked at after this long, and then ever more rarely.
const LOOK_GAP_MIN: Duration = Duration::from_millis(100);
const LOOK_GAP_MAX: Duration = Duration::from_secs(5);
/// One that is busy, or whose memory is limited, is looked at more often, though its worker is told no more often.
const WATCHFUL_GAP_MIN: Duration = Duration::from_millis(25);
const WATCHFUL_GAP_MAX: Duration = Duration::from_millis(250);
/// Added to the niceness of a supervisor, and so of its commands. The worker, and a datanode beside it, then answer others
/// and send their heartbeats however many tasks want the processor.
const NICENESS: i32 = 5;
/// So that a machine that runs out of memory kills a task, and not the worker or a datanode.
const OOM_SCORE_ADJUSTMENT: &str = "500";

#[derive(Serialize, Deserialize)]
pub(crate) enum SupervisorMessage {
    Running(CommandSample),
    /// No process of the command is left.
    Ended(Exit, CommandUsage),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CommandSample {
    /// Whether the command's processes have all but stopped using the CPU.
    pub asleep: bool,
    pub usage: CommandUsage,
    /// If the command has exited 0: those of its descendants that have not.
    pub waiting_for: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Exit {
    Code(i32),
    Signal(i32),
    /// Whatever it exited with.
    Excess(Excess),
    NotStarted(String),
}

/// A message as it crosses the socket: its length in four bytes, then itself.
pub(crate) fn frame(message: &impl Serialize) -> Bytes {
    let encoded = wire::encode(message);
    [&(encoded.len() as u32).to_le_bytes(), &encoded[..]].concat().into()
}

/// Call this first in `main`. Workers start their own program again as the supervisor of each slot's processes, and in
/// such a process this does not return.
pub fn become_supervisor_if_asked() {
    if std::env::args_os().next().is_some_and(|name| name == PROGRAM_NAME) {
        // Any error means that the worker has gone, and there is nobody to tell.
        _ = serve();
        std::process::exit(0);
    }
}

fn serve() -> io::Result<()> {
    shed_inheritance()?;
    let mut worker = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let tripwire = Tripwire::new()?;
    loop {
        let (launch, streams) = receive(&mut worker)?;
        let ended = match start(&launch, streams) {
            Ok((command, descendants, cgroup)) => {
                tripwire.aim_at(command);
                let meter = UsageMeter::new(launch.limits, launch.folder.as_ref(), cgroup.as_ref());
                let (started, cpu_before, moved_before) = (Instant::now(), reaped_cpu(), reaped_moved_bytes());
                let (worker, launch, last_report) = (&mut worker, &launch, (started, Duration::ZERO));
                WatchedCommand {
                    worker,
                    launch,
                    command,
                    descendants,
                    meter,
                    started,
                    cpu_before,
                    moved_before,
                    last_report,
                }
                .run()?
            }
            Err(error) => SupervisorMessage::Ended(Exit::NotStarted(error.to_string()), CommandUsage::default()),
        };
        worker.write_all(&frame(&ended))?;
    }
}

/// Commands start alike however their worker was started: from a terminal, under `nohup`, or with a strict umask.
fn shed_inheritance() -> io::Result<()> {
    // In a session of its own a supervisor outlives a signal to the worker's group, and no task can reach root's terminal.
    rustix::process::setsid()?;
    rustix::process::umask(Mode::WGRP | Mode::WOTH);
    rustix::process::nice(NICENESS)?;
    _ = fs::write("/proc/self/oom_score_adj", OOM_SCORE_ADJUSTMENT);
    // SAFETY: this process has one thread and no signal handler that matters, the set is plain integers, and
    // descriptors are only marked.
    unsafe {
        // `Command` resets SIGPIPE for the child, and we must go on ignoring it.
        (1..=libc::SIGRTMAX())
            .filter(|&signal| signal != libc::SIGPIPE)
            .for_each(|it| _ = libc::signal(it, libc::SIG_DFL));
        libc::sigprocmask(libc::SIG_SETMASK, &std::mem::zeroed(), std::ptr::null_mut());
        libc::syscall(libc::SYS_close_range, 3, libc::c_uint::MAX, libc::CLOSE_RANGE_CLOEXEC);
    }
    Ok(())
}

fn receive(worker: &mut UnixStream) -> io::Result<(Launch, Vec<OwnedFd>)> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
    let (mut length, mut ancillary) = ([0; 4], RecvAncillaryBuffer::new(&mut space));
    let received = rustix::io::retry_on_intr(|| {
        recvmsg(&*worker, &mut [IoSliceMut::new(&mut length)], &mut ancillary, RecvFlags::CMSG_CLOEXEC)
    })?;
    let mut descriptors = Vec::new();
    for message in ancillary.drain() {
        if let RecvAncillaryMessage::ScmRights(rights) = message {
            descriptors.extend(rights);
        }
    }
    worker.read_exact(&mut length[received.bytes..])?;
    let mut encoded = vec![0; u32::from_le_bytes(length) as usize];
    worker.read_exact(&mut encoded)?;
    Ok((wire::decode(&encoded).map_err(io::Error::other)?, descriptors))
}

fn start(launch: &Launch, streams: Vec<OwnedFd>) -> io::Result<(Pid, Descendants, Option<Cgroup>)> {
    let streams = <[OwnedFd; 3]>::try_from(streams).map_err(|_| Errno::MFILE)?;
    let cgroup = launch.cgroups.as_ref().map(|parent| Cgroup::create(parent.as_ref(), &launch.limits)).transpose()?;
    let descendants = Descendants::adopt(streams.each_ref(), None)?.keeping(launch.folder.as_ref(), &launch.outputs);
    Ok((launch.spawn(&streams, cgroup.as_ref())?, descendants, cgroup))
}

/// One running command.
struct WatchedCommand<'a> {
    worker: &'a mut UnixStream,
    launch: &'a Launch,
    command: Pid,
    descendants: Descendants,
    meter: UsageMeter<'a>,
    started: Instant,
    /// The CPU time of this supervisor's earlier commands.
    cpu_before: Duration,
    moved_before: u64,
    /// When the worker was last told of it, and the CPU time that it had used by then.
    last_report: (Instant, Duration),
}

impl WatchedCommand<'_> {
    fn run(mut self) -> io::Result<SupervisorMessage> {
        let exit = self.await_end();
        self.descendants.kill_all();
        let exit = match exit? {
            exceeded @ Exit::Excess(_) => exceeded,
            exit => self.meter.last_look().map_or_else(Exit::Excess, |()| exit),
        };
        (self.meter.cpu, self.meter.moved_bytes) = (Duration::ZERO, 0);
        Ok(SupervisorMessage::Ended(exit, self.usage()))
    }

    fn await_end(&mut self) -> io::Result<Exit> {
        let mut running = Some(rustix::process::pidfd_open(self.command, PidfdFlags::empty())?);
        let mut next_look = self.started + self.look_gap();
        loop {
            let until_look = next_look.saturating_duration_since(Instant::now());
            let pause = if running.is_some() { until_look } else { until_look.min(self.descendants.pause()) };
            self.sleep(pause, running.as_ref())?;
            // This also reaps orphans, of which a long command may leave many.
            match running.as_ref().and_then(|_| self.descendants.reap(self.command)) {
                Some(status) if status.success() => running = None,
                Some(status) => return Ok(exit_of(status)),
                None => {}
            }
            if let Some(finished) = running.is_none().then(|| self.descendants.try_finish()).flatten() {
                return Ok(finished.map_or_else(|why| Exit::Excess(Excess::Other(why)), |()| Exit::Code(0)));
            }
            if Instant::now() >= next_look {
                let wrapper = self.launch.is_wrapped.then_some(self.command);
                if let Err(excess) = self.meter.look(|| self.descendants.all(), wrapper) {
                    return Ok(Exit::Excess(excess));
                }
                self.report(running.is_none())?;
                next_look = Instant::now() + self.look_gap();
            }
        }
    }

    /// It ends early if `process` exits, and fails if the worker hangs up.
    fn sleep(&self, time: Duration, process: Option<&OwnedFd>) -> io::Result<()> {
        let watched = [self.worker.as_fd()].into_iter().chain(process.map(AsFd::as_fd));
        let mut ready: Vec<_> = watched.map(|file| PollFd::from_borrowed_fd(file, PollFlags::IN)).collect();
        let limit = Timespec::try_from(time).expect("a few seconds");
        rustix::io::retry_on_intr(|| poll(&mut ready, Some(&limit)))?;
        if ready[0].revents().is_empty() { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }

    fn report_gap(&self) -> Duration {
        (self.started.elapsed() / 4).clamp(LOOK_GAP_MIN, LOOK_GAP_MAX)
    }

    fn look_gap(&self) -> Duration {
        let gap = match self.launch.limits.memory_bytes {
            Some(_) => (self.started.elapsed() / 8).clamp(WATCHFUL_GAP_MIN, WATCHFUL_GAP_MAX),
            None if self.meter.is_runnable => self.report_gap().min(WATCHFUL_GAP_MAX),
            None => self.report_gap(),
        };
        gap.max(self.meter.rest).min(LOOK_GAP_MAX)
    }

    /// Tells the worker of the last look, if it is time to.
    fn report(&mut self, has_exited: bool) -> io::Result<()> {
        let (reported_at, cpu_reported) = self.last_report;
        if reported_at.elapsed() < self.report_gap() * 3 / 4 {
            return Ok(());
        }
        let cpu = self.cpu();
        let asleep = !self.meter.is_runnable && cpu.saturating_sub(cpu_reported) <= reported_at.elapsed() / 10;
        let waiting_for = if has_exited { Some(self.descendants.awaited()) } else { self.awaited_by_wrapper() };
        self.last_report = (Instant::now(), cpu);
        let waiting_for = waiting_for.filter(|names| !names.is_empty());
        self.worker.write_all(&frame(&SupervisorMessage::Running(CommandSample {
            asleep,
            usage: self.usage(),
            waiting_for,
        })))
    }

    /// A wrapper must keep its mount for as long as the command's descendants last, so it does the waiting itself.
    fn awaited_by_wrapper(&self) -> Option<String> {
        let wrapper = self.launch.is_wrapped.then(|| procfs::stat(self.command))??;
        let in_its_group = |child: &Pid| procfs::stat(*child).is_some_and(|child| child.group == wrapper.group);
        (wrapper.name.as_bytes() == WAITING_NAME.to_bytes())
            .then(|| name_leaves(procfs::children(self.command).into_iter().filter(in_its_group).collect()))
    }

    fn cpu(&self) -> Duration {
        reaped_cpu() - self.cpu_before + self.meter.cpu
    }

    fn usage(&self) -> CommandUsage {
        let moved_bytes = reaped_moved_bytes().saturating_sub(self.moved_before) + self.meter.moved_bytes;
        CommandUsage {
            cpu_ms: self.cpu().as_millis() as u64,
            peak_memory_bytes: self.meter.peak_memory_bytes,
            moved_bytes,
        }
    }
}

fn exit_of(status: ExitStatus) -> Exit {
    status.code().map_or_else(|| Exit::Signal(status.signal().unwrap_or(0)), Exit::Code)
}

/// The kernel adds what a child has moved to its parent's process, but not to the parent's thread.
fn reaped_moved_bytes() -> u64 {
    procfs::moved_bytes("self").saturating_sub(procfs::moved_bytes("thread-self"))
}

/// The CPU time of all the descendants that have been waited for.
fn reaped_cpu() -> Duration {
    // SAFETY: `rusage` is plain integers, for which zero is valid, and `getrusage` writes only within it.
    let usage = unsafe {
        let mut usage = std::mem::zeroed::<libc::rusage>();
        libc::getrusage(libc::RUSAGE_CHILDREN, &raw mut usage);
        usage
    };
    [usage.ru_utime, usage.ru_stime]
        .iter()
        .map(|time| Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000))
        .sum()
}
