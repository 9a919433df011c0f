//! The warden: a small process that runs one command at a time for a worker, and sees to it that nothing of it is left.
//!
//! A worker cannot do this itself. After kill -9 it does nothing at all, a process group does not hold a child that
//! calls `setsid`, and the parent-death signal does not reach grandchildren. A warden is a subreaper, so whatever its
//! command starts stays among its descendants; it kills them all when the command exits, and when its socket
//! closes, which the kernel sees to for a dead worker. Wardens are reused, and being small they spawn cheaply.
//!
//! This file is the warden's own side. It has one thread and blocks. `process.rs` is the worker's side.

use std::ffi::OsString;
use std::fs;
use std::io::{self, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pactfs_types::wire;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::process::{Pid, PidfdFlags, Signal, WaitOptions, WaitStatus};
use serde::{Deserialize, Serialize};

use super::shell;
use super::strays::Tripwire;

/// A process started under this name is a warden, with its worker on stdin.
pub(super) const PROGRAM_NAME: &str = "pactfs-warden";
/// A command is first looked at after this long, and then ever more rarely.
const LOOK_GAP_MIN: Duration = Duration::from_millis(100);
const LOOK_GAP_MAX: Duration = Duration::from_secs(5);
/// Added to the niceness of a warden, and so of its commands. The worker, and a datanode beside it, then answer others
/// and send their heartbeats however many tasks want the processor.
const NICENESS: i32 = 5;
/// The unit of times in `/proc`, on every Linux.
const TICK: Duration = Duration::from_millis(10);

/// All that a worker ever sends. It comes with three descriptors: stdin, stdout and stderr.
#[derive(Serialize, Deserialize)]
pub(super) struct Launch {
    /// The same command without its shell, to try first.
    pub plain_words: Option<Vec<String>>,
    pub program: OsString,
    pub arguments: Vec<OsString>,
    pub environment: Vec<(OsString, OsString)>,
    pub folder: OsString,
    /// The user and group id to run under, if not the worker's own.
    pub account: Option<u32>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum News {
    /// Whether the command's processes have all but stopped using the CPU.
    Asleep(bool),
    /// No process of the command is left.
    Ended { exit: Exit, cpu_ms: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Exit {
    Code(i32),
    Signal(i32),
    NotStarted(String),
}

/// A message as it crosses the socket: its length in four bytes, then itself.
pub(super) fn frame(message: &impl Serialize) -> Bytes {
    let encoded = wire::encode(message);
    [&(encoded.len() as u32).to_le_bytes(), &encoded[..]].concat().into()
}

/// Call this first in `main`. Workers start their own program again as the warden of each slot's processes, and in
/// such a process this does not return.
pub fn become_warden_if_asked() {
    if std::env::args_os().next().is_some_and(|name| name == PROGRAM_NAME) {
        // Any error means that the worker has gone, and there is nobody to tell.
        _ = serve();
        kill_descendants();
        std::process::exit(0);
    }
}

fn serve() -> io::Result<()> {
    rustix::process::set_child_subreaper(Some(rustix::process::getpid()))?;
    rustix::process::nice(NICENESS)?;
    let mut worker = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let tripwire = Tripwire::new()?;
    loop {
        let (launch, streams) = receive(&mut worker)?;
        let cpu_before = reaped_cpu();
        let exit = match spawn(launch, streams).inspect(|&group| tripwire.aim_at(group)) {
            Ok(command) => watch(command, &mut worker)?,
            Err(error) => Exit::NotStarted(error.to_string()),
        };
        kill_descendants();
        worker.write_all(&frame(&News::Ended { exit, cpu_ms: (reaped_cpu() - cpu_before).as_millis() as u64 }))?;
    }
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

fn spawn(launch: Launch, streams: Vec<OwnedFd>) -> io::Result<Pid> {
    let streams = <[OwnedFd; 3]>::try_from(streams).map_err(|_| Errno::MFILE)?;
    let plain = launch
        .plain_words
        .as_ref()
        .and_then(|words| shell::plain_command(words, &launch.environment, launch.folder.as_ref()));
    // If that fails, the shell either knows what to do, as with a script that has no `#!`, or says what is wrong.
    plain.and_then(|command| start(command, &launch, &streams).ok()).map_or_else(
        || {
            let mut command = Command::new(&launch.program);
            command.args(&launch.arguments);
            start(command, &launch, &streams)
        },
        Ok,
    )
}

fn start(mut command: Command, launch: &Launch, [stdin, stdout, stderr]: &[OwnedFd; 3]) -> io::Result<Pid> {
    let environment = launch.environment.iter().map(|(name, value)| (name, value));
    command.env_clear().envs(environment).env("PWD", &launch.folder).current_dir(&launch.folder);
    // In a group of its own, a script's `kill 0` spares the warden.
    command.stdin(stdin.try_clone()?).stdout(stdout.try_clone()?).stderr(stderr.try_clone()?).process_group(0);
    if let Some(account) = launch.account {
        rustix::thread::set_no_new_privs(true)?;
        command.uid(account).gid(account);
    }
    Ok(Pid::from_child(&command.spawn()?))
}

/// Waits for `command` to exit, telling the worker now and then whether it is asleep.
fn watch(command: Pid, worker: &mut UnixStream) -> io::Result<Exit> {
    let exited = rustix::process::pidfd_open(command, PidfdFlags::empty())?;
    let (started, mut cpu_before) = (Instant::now(), Duration::ZERO);
    loop {
        let gap = (started.elapsed() / 4).clamp(LOOK_GAP_MIN, LOOK_GAP_MAX);
        let mut ready = [PollFd::new(&exited, PollFlags::IN), PollFd::new(&*worker, PollFlags::IN)];
        let limit = Timespec::try_from(gap).expect("a few seconds");
        rustix::io::retry_on_intr(|| poll(&mut ready, Some(&limit)))?;
        if !ready[1].revents().is_empty() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        // This also reaps orphans, of which a long command may leave many.
        while let Some((pid, status)) = rustix::process::wait(WaitOptions::NOHANG)? {
            if pid == command {
                return Ok(exit_of(status));
            }
        }
        let (cpu, runnable) = activity();
        worker.write_all(&frame(&News::Asleep(!runnable && cpu.saturating_sub(cpu_before) <= gap / 10)))?;
        cpu_before = cpu;
    }
}

fn exit_of(status: WaitStatus) -> Exit {
    status.exit_status().map_or_else(|| Exit::Signal(status.terminating_signal().unwrap_or(0)), Exit::Code)
}

/// Each death hands its orphans to us, so killing our own children until none is left kills every descendant. A child's
/// id cannot be reused before we reap it, so no stranger is hit.
fn kill_descendants() {
    loop {
        match rustix::process::wait(WaitOptions::NOHANG) {
            Ok(Some(_)) | Err(Errno::INTR) => {}
            Ok(None) => {
                for child in children(rustix::process::getpid()) {
                    _ = rustix::process::kill_process(child, Signal::KILL);
                }
                std::thread::sleep(Duration::from_micros(500));
            }
            Err(_) => return,
        }
    }
}

pub(super) fn children(parent: Pid) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{}/task", parent.as_raw_pid())).into_iter().flatten().flatten();
    let lists: Vec<String> = threads.flat_map(|thread| fs::read_to_string(thread.path().join("children"))).collect();
    lists.iter().flat_map(|list| list.split_whitespace()).filter_map(|pid| Pid::from_raw(pid.parse().ok()?)).collect()
}

/// The CPU time of our living descendants and of those that they have reaped, and whether any waits for a core or a disk.
fn activity() -> (Duration, bool) {
    let (mut unseen, mut ticks, mut runnable) = (children(rustix::process::getpid()), 0u64, false);
    while let Some(pid) = unseen.pop() {
        let stat = fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_pid())).unwrap_or_default();
        // The fields after the name: the state first, and the four times from the twelfth. See proc_pid_stat(5).
        let mut fields = stat.rsplit_once(')').map_or("", |(_, fields)| fields).split_whitespace();
        runnable |= matches!(fields.next(), Some("R" | "D"));
        ticks += fields.skip(10).take(4).flat_map(str::parse::<u64>).sum::<u64>();
        unseen.extend(children(pid));
    }
    (TICK.saturating_mul(ticks.try_into().unwrap_or(u32::MAX)), runnable)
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
