//! A pool of supervisor processes, as the worker sees them: it starts them, hands them commands, and reuses them.
//!
//! The worker is a subreaper too. If a supervisor is killed, the processes of its command become the worker's children,
//! and the worker kills every child of its own that is not a supervisor. So the worker's program must start no other
//! processes that matter.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pactfs_job_api::protocol::CommandUsage;
use pactfs_types::wire;
use parking_lot::Mutex;
use rustix::fs::FileType;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use rustix::process::{Pid, Signal, WaitOptions};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, Interest};
use tokio::net::UnixStream;
use tokio::process::Command;
use tokio::task::JoinHandle;

use super::launch::{Launch, TaskAccount};
use super::{CommandSample, Exit, PROGRAM_NAME, SupervisorMessage, frame, procfs};

/// A supervisor with nothing to do for this long is let go, so that an idle worker is one small process.
const UNUSED_TIME_MAX: Duration = Duration::from_secs(10);

pub(crate) struct SupervisorPool {
    /// Those that are between commands, the longest unused first.
    unused: Mutex<Vec<(Supervisor, Instant)>>,
    /// Locked while one is started, so that it is never taken for a stray.
    living: Arc<Mutex<Vec<Pid>>>,
}

/// Dropping one closes its socket, upon which it kills what it runs and exits.
struct Supervisor {
    socket: BufReader<UnixStream>,
    /// Ends after the process, and after any strays that it left.
    watching: JoinHandle<()>,
    /// What its command's processes need. `watching` shares it, since they outlast a supervisor that is dropped.
    needed: Arc<Mutex<Option<Box<dyn Send>>>>,
}

impl SupervisorPool {
    pub fn new() -> io::Result<Self> {
        rustix::process::set_child_subreaper(Some(rustix::process::getpid()))?;
        Ok(Self { unused: Mutex::default(), living: Arc::default() })
    }

    /// Runs a command on `streams`, which are its stdin, stdout and stderr. Returns its exit and what it used,
    /// once all of its processes have gone. Dropping this future kills them. Either way `needed` is kept until they have gone.
    pub async fn run(
        &self,
        launch: Launch,
        streams: [OwnedFd; 3],
        needed: impl Send + 'static,
        seen: impl Fn(CommandSample),
    ) -> io::Result<(Exit, CommandUsage)> {
        if let Some(TaskAccount { id, .. }) = launch.account {
            give_pipes(&streams, id)?;
        }
        let mut supervisor = self.take()?;
        *supervisor.needed.lock() = Some(Box::new(needed));
        supervisor.launch(launch, streams).await?;
        loop {
            match supervisor.news().await? {
                SupervisorMessage::Running(sample) => seen(sample),
                SupervisorMessage::Ended(exit, usage) => {
                    *supervisor.needed.lock() = None;
                    self.unused.lock().push((supervisor, Instant::now()));
                    return Ok((exit, usage));
                }
            }
        }
    }

    /// For work that starts processes of its own, which must not be taken for strays. One of them outlasts it.
    pub fn start_others<T, E>(
        &self,
        start: impl FnOnce() -> Result<T, E>,
        lasting: impl Fn(&T) -> Pid,
    ) -> Result<T, E> {
        let mut living = self.living.lock();
        start().inspect(|started| living.push(lasting(started)))
    }

    pub fn dismiss_unused(&self) {
        self.unused.lock().retain(|(_, since)| since.elapsed() < UNUSED_TIME_MAX);
    }

    fn take(&self) -> io::Result<Supervisor> {
        loop {
            let Some((supervisor, _)) = self.unused.lock().pop() else { break };
            if !supervisor.watching.is_finished() {
                return Ok(supervisor);
            }
        }
        Supervisor::start(self.living.clone())
    }
}

impl Supervisor {
    fn start(living: Arc<Mutex<Vec<Pid>>>) -> io::Result<Self> {
        let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        // This path still works after an upgrade has replaced the program's file.
        let mut command = Command::new("/proc/self/exe");
        command.arg0(PROGRAM_NAME).stdin(OwnedFd::from(theirs)).stdout(Stdio::null());
        let socket = BufReader::with_capacity(256, UnixStream::from_std(ours)?);
        let (mut process, pid) = {
            let mut living = living.lock();
            let process = command.spawn()?;
            let pid = process.id().and_then(|id| Pid::from_raw(id as i32)).expect("it has not been waited for");
            living.push(pid);
            (process, pid)
        };
        let needed = Arc::new(Mutex::new(None));
        let kept = needed.clone();
        let watching = tokio::spawn(async move {
            let left_nothing = process.wait().await.is_ok_and(|status| status.success());
            living.lock().retain(|&other| other != pid);
            if !left_nothing {
                _ = tokio::task::spawn_blocking(move || kill_strays(&living)).await;
            }
            drop(kept);
        });
        Ok(Self { socket, watching, needed })
    }

    async fn launch(&mut self, launch: Launch, streams: [OwnedFd; 3]) -> io::Result<()> {
        let (frame, socket) = (frame(&launch), self.socket.get_mut());
        let send = || {
            let descriptors = streams.each_ref().map(AsFd::as_fd);
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
            let mut ancillary = SendAncillaryBuffer::new(&mut space);
            ancillary.push(SendAncillaryMessage::ScmRights(&descriptors));
            Ok(sendmsg(&*socket, &[IoSlice::new(&frame[..frame.len() - 1])], &mut ancillary, SendFlags::NOSIGNAL)?)
        };
        let sent = socket.async_io(Interest::WRITABLE, send).await?;
        // The command cannot start before it has the last byte, and after that closing its pipes could block.
        drop(streams);
        socket.write_all(&frame[sent..]).await
    }

    async fn news(&mut self) -> io::Result<SupervisorMessage> {
        let mut encoded = vec![0; self.socket.read_u32_le().await? as usize];
        self.socket.read_exact(&mut encoded).await?;
        wire::decode(&encoded).map_err(io::Error::other)
    }
}

/// Opening `/dev/stdin` checks the pipe's owner, as if it were a file. `/dev/null` must stay root's.
fn give_pipes(streams: &[OwnedFd], account: u32) -> io::Result<()> {
    for stream in streams {
        if FileType::from_raw_mode(rustix::fs::fstat(stream)?.st_mode) == FileType::Fifo {
            std::os::unix::fs::fchown(stream, Some(account), Some(account))?;
        }
    }
    Ok(())
}

/// Each stray's death hands its own children to us, so it takes rounds. It blocks, but never waits with the lock.
fn kill_strays(supervisors: &Mutex<Vec<Pid>>) {
    loop {
        let supervisors = supervisors.lock();
        let mut strays = procfs::children(rustix::process::getpid());
        strays.retain(|child| !supervisors.contains(child));
        if strays.is_empty() {
            return;
        }
        for stray in strays {
            _ = rustix::process::kill_process(stray, Signal::KILL);
            _ = rustix::process::waitpid(Some(stray), WaitOptions::NOHANG);
        }
        drop(supervisors);
        std::thread::sleep(Duration::from_millis(5));
    }
}
