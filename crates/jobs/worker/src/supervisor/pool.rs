//! A pool of supervisor processes, as the worker sees them: it starts them, hands them commands, and reuses them.
//!
//! The worker is a subreaper too. If a supervisor is killed, the processes of its command become the worker's children,
//! and the worker kills every child of its own that is not a supervisor. So the worker's program must start no other
//! processes that matter.

use std::io;
use std::os::fd::OwnedFd;
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pactfs_types::wire;
use parking_lot::Mutex;
use rustix::fs::FileType;
use rustix::io::Errno;
use rustix::process::{Pid, Signal, WaitOptions};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader, Interest};
use tokio::net::UnixStream;
use tokio::process::Command;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::JoinHandle;

use super::launch::{Launch, TaskAccount};
use super::messages::{
    CommandEnd, CommandSample, Exit, Interruption, OpenedDisk, SupervisorMessage, SupervisorOrder, frame, receive_with,
    send_with,
};
use super::namespace::NamespacePlan;
use super::{PROGRAM_NAME, procfs};
use crate::loss_probe::LossProbe;
use crate::writeback::{ScratchDisk, WritebackCheck};

/// A supervisor with nothing to do for this long is let go, so that an idle worker is one small process.
const UNUSED_TIME_MAX: Duration = Duration::from_secs(10);

pub(crate) struct SupervisorPool {
    /// Those that are between commands, the longest unused first.
    unused: Mutex<Vec<(Supervisor, Instant)>>,
    /// Locked while one is started, so that it is never taken for a stray.
    living: Arc<Mutex<Vec<Pid>>>,
}

/// Dropping one closes its socket, upon which it kills what it runs and exits.
pub(crate) struct Supervisor {
    socket: UnixStream,
    plan: Option<NamespacePlan>,
    /// Ends after the process, and after any strays that it left.
    watching: JoinHandle<()>,
    /// What its command's processes need. `watching` shares it, since they outlast a supervisor that is dropped.
    needed: Arc<Mutex<Option<Box<dyn Send>>>>,
    writeback: Option<Arc<WritebackCheck>>,
}

impl SupervisorPool {
    pub fn new() -> io::Result<Self> {
        rustix::process::set_child_subreaper(Some(rustix::process::getpid()))?;
        Ok(Self { unused: Mutex::default(), living: Arc::default() })
    }

    /// One that is unused and has this plan, or else a new one. With no plan, its commands see the worker's own mounts.
    pub async fn take(&self, plan: Option<NamespacePlan>) -> io::Result<Supervisor> {
        if let Some(supervisor) = self.take_unused(&plan) {
            return Ok(supervisor);
        }
        let mut supervisor = Supervisor::start(self.living.clone(), plan.clone())?;
        if let Some(plan) = plan {
            supervisor.ask(&SupervisorOrder::Isolate(plan)).await?;
        }
        Ok(supervisor)
    }

    /// It must have nothing mounted for a command.
    pub fn put_back(&self, supervisor: Supervisor) {
        self.unused.lock().push((supervisor, Instant::now()));
    }

    /// Runs a command on `streams`, which are its stdin, stdout and stderr. Returns its exit and what it used,
    /// once all of its processes have gone. Dropping this future kills them. Either way `needed` is kept until they have gone.
    pub async fn run(
        &self,
        mut supervisor: Supervisor,
        launch: Launch,
        streams: [OwnedFd; 3],
        needed: impl Send + 'static,
        seen: impl Fn(CommandSample),
        interruptions: Option<&mut UnboundedReceiver<Interruption>>,
    ) -> io::Result<CommandEnd> {
        if let Some(TaskAccount { id, .. }) = launch.account {
            give_pipes(&streams, id)?;
        }
        *supervisor.needed.lock() = Some(Box::new(needed));
        let writeback = supervisor.writeback.take();
        supervisor.launch(launch, streams).await?;
        let disks = supervisor.disks().await?;
        if let Some(writeback) = writeback {
            writeback.add_disks(disks);
        }
        let end = supervisor.await_end(seen, interruptions).await?;
        *supervisor.needed.lock() = None;
        // Its namespace may be to blame.
        if !matches!(end.exit, Exit::NotStarted(_)) {
            self.put_back(supervisor);
        }
        Ok(end)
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

    fn take_unused(&self, plan: &Option<NamespacePlan>) -> Option<Supervisor> {
        let mut unused = self.unused.lock();
        let place = unused.iter().rposition(|(it, _)| it.plan == *plan && !it.watching.is_finished())?;
        Some(unused.remove(place).0)
    }
}

impl Supervisor {
    fn start(living: Arc<Mutex<Vec<Pid>>>, plan: Option<NamespacePlan>) -> io::Result<Self> {
        let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        // This path still works after an upgrade has replaced the program's file.
        let mut command = Command::new("/proc/self/exe");
        command.arg0(PROGRAM_NAME).stdin(OwnedFd::from(theirs)).stdout(Stdio::null());
        let socket = UnixStream::from_std(ours)?;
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
        Ok(Self { socket, plan, watching, needed, writeback: None })
    }

    /// That check is to cover the `TMPDIR` of its next command, which only the supervisor sees as the command does.
    pub fn reporting_disks_to(mut self, writeback: Arc<WritebackCheck>) -> Self {
        self.writeback = Some(writeback);
        self
    }

    /// Mounts a FUSE filesystem at the site path, for its next command. Returns the device to serve, and the top folder.
    pub async fn mount_fuse(&mut self, for_other_accounts: bool) -> io::Result<[OwnedFd; 2]> {
        let descriptors = self.ask(&SupervisorOrder::MountFuse { for_other_accounts }).await?;
        Ok(descriptors.try_into().map_err(|_| Errno::MFILE)?)
    }

    async fn ask(&mut self, order: &SupervisorOrder) -> io::Result<Vec<OwnedFd>> {
        self.socket.write_all(&frame(order)).await?;
        match self.answer().await? {
            (SupervisorMessage::Ready(result), descriptors) => result.map(|()| descriptors).map_err(io::Error::other),
            _ => Err(io::ErrorKind::InvalidData.into()),
        }
    }

    /// The answer to a launch.
    async fn disks(&mut self) -> io::Result<Vec<Arc<ScratchDisk>>> {
        let (SupervisorMessage::Disks(listed), descriptors) = self.answer().await? else {
            return Err(io::ErrorKind::InvalidData.into());
        };
        let mut descriptors = descriptors.into_iter();
        let mut next = || descriptors.next().ok_or(Errno::MFILE);
        let disk = |OpenedDisk { is_own, has_probe }| {
            let (folder, probe) = (next()?, has_probe.then(&mut next).transpose()?);
            Ok(ScratchDisk::new(is_own, folder, probe.map(|probe| Arc::new(LossProbe(probe)))))
        };
        listed.into_iter().map(disk).collect()
    }

    async fn answer(&mut self) -> io::Result<(SupervisorMessage, Vec<OwnedFd>)> {
        // Only the length, since another message may follow.
        let mut start = [0; 4];
        let (received, descriptors) =
            self.socket.async_io(Interest::READABLE, || receive_with(&self.socket, &mut start)).await?;
        Ok((receive(&mut start[..received].chain(&mut self.socket)).await?, descriptors))
    }

    async fn launch(&mut self, launch: Launch, streams: [OwnedFd; 3]) -> io::Result<()> {
        let frame = frame(&SupervisorOrder::Launch(Box::new(launch)));
        let send = || send_with(&self.socket, &frame[..frame.len() - 1], &streams);
        let sent = self.socket.async_io(Interest::WRITABLE, send).await?;
        // The command cannot start before it has the last byte, and after that closing its pipes could block.
        drop(streams);
        self.socket.write_all(&frame[sent..]).await
    }

    async fn await_end(
        &mut self,
        seen: impl Fn(CommandSample),
        mut interruptions: Option<&mut UnboundedReceiver<Interruption>>,
    ) -> io::Result<CommandEnd> {
        let (reading, mut writing) = self.socket.split();
        let listening = async move {
            let mut reading = BufReader::with_capacity(256, reading);
            loop {
                match receive(&mut reading).await? {
                    SupervisorMessage::Running(sample) => seen(sample),
                    SupervisorMessage::Ended(end) => return Ok(end),
                    SupervisorMessage::Ready(_) | SupervisorMessage::Disks(_) => {
                        return Err(io::ErrorKind::InvalidData.into());
                    }
                }
            }
        };
        let interrupting = async {
            while let Some(receiver) = &mut interruptions
                && let Some(interruption) = receiver.recv().await
            {
                // A frame this small is written whole or not at all.
                _ = writing.write_all(&frame(&SupervisorOrder::Interrupt(interruption))).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            ended = listening => ended,
            never = interrupting => never,
        }
    }
}

async fn receive(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<SupervisorMessage> {
    let mut encoded = vec![0; socket.read_u32_le().await? as usize];
    socket.read_exact(&mut encoded).await?;
    wire::decode(&encoded).map_err(io::Error::other)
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
