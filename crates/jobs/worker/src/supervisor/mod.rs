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
//! | `messages` | what the two say to each other |
//! | `launch` | the fork and exec of a command |
//! | `namespace`, `passwd`, `covers` | the mounts that only its commands see: the site path, and their account's entry |
//! | `descendants`, `strays` | deciding when a command has ended, and killing what is left |
//! | `meter`, with `limits`, `cgroup` and `procfs` | measuring what it uses, and enforcing its limits |
//! | `disk_watch` | noticing that a disk was full under it |

pub(crate) mod cgroup;
mod covers;
pub(crate) mod descendants;
mod disk_watch;
pub(crate) mod launch;
pub(crate) mod limits;
pub(crate) mod messages;
pub(crate) mod meter;
pub(crate) mod namespace;
mod passwd;
pub(crate) mod pool;
pub(crate) mod procfs;
pub(crate) mod strays;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use pactfs_job_api::protocol::CommandUsage;
use pactfs_job_api::scripts::{KILL_WAIT, ScriptSignal, SignalTarget};
use pactfs_types::wire;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::Mode;
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal};

use self::cgroup::Cgroup;
use self::descendants::{Descendants, name_leaves};
use self::disk_watch::DiskWatch;
use self::launch::Launch;
use self::limits::Excess;
use self::messages::{Interruption, OpenedDisk, SupervisorMessage, SupervisorOrder, frame, receive_with, send_with};
use self::meter::UsageMeter;
use self::namespace::{Namespace, NamespacePlan};
use self::passwd::AccountFiles;
use self::strays::Tripwire;
use crate::loss_probe::LossProbes;

pub(crate) use self::messages::{CommandEnd, CommandSample, Exit};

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
/// How long the processes that a batch script leaves behind may go on, so that a `tee` can finish.
const STRAGGLING_TIME_MAX: Duration = Duration::from_secs(1);
/// In the environment of what `srun` has started.
const STEP_MARK: &[u8] = b"SLURM_STEP_ID=";

/// Call this first in `main`. Workers start their own program again as the supervisor of each slot's processes, and in
/// such a process this does not return.
pub fn become_supervisor_if_asked() {
    if std::env::args_os().next().is_some_and(|name| name == PROGRAM_NAME) {
        // Any error means that the worker has gone, and there is nobody to tell.
        _ = serve();
        std::process::exit(0);
    }
}

/// What a supervisor keeps from one command to the next.
struct Supervision {
    worker: UnixStream,
    tripwire: Tripwire,
    namespace: Option<Namespace>,
    account_files: Option<AccountFiles>,
    probes: LossProbes,
    /// What its earlier commands have read and written.
    reaped_moved_bytes: u64,
}

fn serve() -> io::Result<()> {
    shed_inheritance()?;
    let worker = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let mut supervision = Supervision {
        worker,
        tripwire: Tripwire::new()?,
        namespace: None,
        account_files: None,
        probes: LossProbes::default(),
        reaped_moved_bytes: 0,
    };
    loop {
        match receive(&mut supervision.worker)? {
            (SupervisorOrder::Isolate(plan), _) => supervision.isolate(plan)?,
            (SupervisorOrder::MountFuse { for_other_accounts }, _) => supervision.mount_fuse(for_other_accounts)?,
            (SupervisorOrder::Launch(launch), streams) => supervision.run(&launch, streams)?,
            (SupervisorOrder::Interrupt(_), _) => {}
        }
    }
}

impl Supervision {
    fn isolate(&mut self, plan: NamespacePlan) -> io::Result<()> {
        let entered = Namespace::enter(plan).map(|namespace| self.namespace = Some(namespace));
        self.answer(entered.map(|()| Vec::new()))
    }

    fn mount_fuse(&mut self, for_other_accounts: bool) -> io::Result<()> {
        let mounted = self.namespace().and_then(|namespace| namespace.mount_fuse(for_other_accounts));
        self.answer(mounted)
    }

    fn namespace(&mut self) -> io::Result<&mut Namespace> {
        self.namespace.as_mut().ok_or_else(|| io::Error::other("this supervisor has no mounts of its own"))
    }

    fn answer(&mut self, result: io::Result<Vec<OwnedFd>>) -> io::Result<()> {
        let ready = SupervisorMessage::Ready(result.as_ref().map(drop).map_err(ToString::to_string));
        self.send(&ready, result.as_deref().unwrap_or_default()).and(result.map(drop))
    }

    fn send(&mut self, message: &SupervisorMessage, descriptors: &[impl AsFd]) -> io::Result<()> {
        let frame = frame(message);
        let sent = send_with(&self.worker, &frame, descriptors)?;
        self.worker.write_all(&frame[sent..])
    }

    /// The worker watches these for lost writes. Only we see the command's `TMPDIR` as it does.
    fn send_disks(&mut self, launch: &Launch, disks: &DiskWatch) -> io::Result<()> {
        // A worker that is not root can make no probe, but within our user namespace we can.
        let lends_probe = launch.batch.is_some() && !rustix::process::geteuid().is_root();
        let above_own = Path::new(&launch.folder).parent().filter(|_| lends_probe).and_then(|it| File::open(it).ok());
        let folders = above_own.map(|it| (true, it)).into_iter().chain(disks.open_other().map(|it| (false, it)));
        let opened = Vec::from_iter(folders.map(|(is_own, folder)| {
            let may_write = folder.metadata().is_ok_and(|it| launch.has_rights(&it, libc::S_IXOTH | libc::S_IWOTH));
            let probe = may_write.then(|| self.probes.for_disk_of(folder.as_fd())).flatten();
            (is_own, folder, probe)
        }));
        let (mut listed, mut descriptors) = (Vec::new(), Vec::new());
        for (is_own, folder, probe) in &opened {
            listed.push(OpenedDisk { is_own: *is_own, has_probe: probe.is_some() });
            descriptors.extend([folder.as_fd()].into_iter().chain(probe.as_ref().map(|probe| probe.0.as_fd())));
        }
        self.send(&SupervisorMessage::Disks(listed), &descriptors)
    }

    fn run(&mut self, launch: &Launch, streams: Vec<OwnedFd>) -> io::Result<()> {
        let disks = DiskWatch::new(launch);
        self.send_disks(launch, &disks)?;
        let ended = match self.start(launch, streams) {
            Ok((command, descendants, cgroup)) => {
                self.tripwire.aim_at(command);
                let started = Instant::now();
                WatchedCommand {
                    worker: &mut self.worker,
                    account_files: self.account_files.as_mut(),
                    launch,
                    command,
                    descendants,
                    meter: UsageMeter::new(launch.limits, launch.folder.as_ref(), cgroup.as_ref()),
                    cgroup: cgroup.as_ref(),
                    terminals: BTreeSet::new(),
                    disks,
                    started,
                    cpu_before: reaped_cpu(),
                    dirtied_before: reaped_usage().ru_oublock,
                    moved_before: self.reaped_moved_bytes,
                    last_report: (started, Duration::ZERO),
                    kill_at: None,
                }
                .run()
                .inspect(|end| self.reaped_moved_bytes += end.usage.moved_bytes)?
            }
            Err(error) => CommandEnd {
                exit: Exit::NotStarted(error.to_string()),
                usage: CommandUsage::default(),
                has_dirtied_pages: false,
            },
        };
        self.worker.write_all(&frame(&SupervisorMessage::Ended(ended)))?;
        self.namespace.as_mut().map_or(Ok(()), Namespace::uncover)
    }

    fn start(&mut self, launch: &Launch, streams: Vec<OwnedFd>) -> io::Result<(Pid, Descendants, Option<Cgroup>)> {
        let streams = <[OwnedFd; 3]>::try_from(streams).map_err(|_| Errno::MFILE)?;
        self.furnish(launch).map_err(|error| io::Error::other(format!("cannot prepare its mounts: {error}")))?;
        let cgroup =
            launch.cgroups.as_ref().map(|parent| Cgroup::create(parent.as_ref(), &launch.limits)).transpose()?;
        let mut mounts =
            Vec::from_iter(launch.batch.iter().filter(|batch| batch.is_atomic).map(|batch| batch.mount_point()));
        mounts.extend(
            launch.served.iter().flat_map(|it| [&it.site, &it.also_at]).map(|it| launch::mount_point(it.as_ref())),
        );
        let descendants =
            Descendants::adopt(streams.each_ref(), mounts)?.keeping(launch.folder.as_ref(), &launch.outputs);
        let command = launch.spawn(&streams, cgroup.as_ref())?;
        let logs = launch.batch.as_ref().filter(|batch| batch.is_atomic).and_then(|batch| batch.logs.as_ref());
        Ok((command, descendants.with_stderr(logs.and_then(|[_, stderr]| fs::canonicalize(stderr).ok())), cgroup))
    }

    /// Gives the next command its account's entry, and its view of the filesystem.
    fn furnish(&mut self, launch: &Launch) -> io::Result<()> {
        if let Some((account, namespace)) = launch.account.as_ref().zip(self.namespace.as_mut()) {
            namespace.make_locks_read_only(launch.batch.is_some())?;
            let files = self.account_files.take().map_or_else(|| AccountFiles::new(&namespace.private), Ok)?;
            self.account_files.insert(files).enter(account, launch.folder.as_ref())?;
        }
        launch.batch.iter().try_for_each(|batch| self.namespace()?.cover_login_mounts(batch))?;
        launch.shown_at_site.iter().try_for_each(|folder| self.namespace()?.bind(folder.as_ref()))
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

fn receive(worker: &mut UnixStream) -> io::Result<(SupervisorOrder, Vec<OwnedFd>)> {
    let mut length = [0; 4];
    let (received, descriptors) = receive_with(&*worker, &mut length)?;
    worker.read_exact(&mut length[received..])?;
    let mut encoded = vec![0; u32::from_le_bytes(length) as usize];
    worker.read_exact(&mut encoded)?;
    Ok((wire::decode(&encoded).map_err(io::Error::other)?, descriptors))
}

/// One running command.
struct WatchedCommand<'a> {
    worker: &'a mut UnixStream,
    account_files: Option<&'a mut AccountFiles>,
    launch: &'a Launch,
    command: Pid,
    descendants: Descendants,
    meter: UsageMeter<'a>,
    cgroup: Option<&'a Cgroup>,
    /// Those that have been attached.
    terminals: BTreeSet<u64>,
    disks: DiskWatch,
    started: Instant,
    /// The CPU time of this supervisor's earlier commands.
    cpu_before: Duration,
    dirtied_before: libc::c_long,
    moved_before: u64,
    /// When the worker was last told of it, and the CPU time that it had used by then.
    last_report: (Instant, Duration),
    /// When whatever is left of a batch script is killed.
    kill_at: Option<Instant>,
}

impl WatchedCommand<'_> {
    fn run(mut self) -> io::Result<CommandEnd> {
        let exit = self.await_end();
        self.descendants.kill_all();
        let exit = match exit? {
            // It is the command's own fault if it has passed its limit too.
            Exit::Excess(full @ Excess::FullDisk(_)) => Exit::Excess(self.meter.last_look().err().unwrap_or(full)),
            exceeded @ Exit::Excess(_) => exceeded,
            exit => self.meter.last_look().and_then(|()| self.disks.look()).map_or_else(Exit::Excess, |()| exit),
        };
        (self.meter.cpu, self.meter.moved_bytes) = (Duration::ZERO, 0);
        let has_dirtied_pages = reaped_usage().ru_oublock != self.dirtied_before;
        Ok(CommandEnd { exit, usage: self.usage(), has_dirtied_pages })
    }

    fn await_end(&mut self) -> io::Result<Exit> {
        if self.launch.batch.is_some() {
            self.worker.write_all(&frame(&SupervisorMessage::Running(CommandSample::default())))?;
        }
        let process = rustix::process::pidfd_open(self.command, PidfdFlags::empty())?;
        let (mut status, mut next_look) = (None, self.started + self.look_gap());
        loop {
            let pause = self.kill_at.unwrap_or(next_look).min(next_look).saturating_duration_since(Instant::now());
            let pause = pause.min(self.disks.gap);
            match status {
                None => self.sleep(pause, Some(&process))?,
                Some(_) => self.sleep(pause.min(self.descendants.pause()), None)?,
            }
            // This also reaps orphans, of which a long command may leave many.
            status = status.or_else(|| self.descendants.reap(self.command));
            let end = if self.launch.batch.is_some() { self.end_of_script(status) } else { self.end_of_task(status) };
            if let Some(exit) = end {
                return Ok(exit);
            }
            if let Err(full) = self.disks.look() {
                return Ok(Exit::Excess(full));
            }
            if Instant::now() >= next_look {
                let wrapper = self.launch.is_wrapped.then_some(self.command);
                if let Err(excess) = self.meter.look(|| self.descendants.all(), wrapper) {
                    return Ok(Exit::Excess(excess));
                }
                self.report(status.is_some())?;
                next_look = Instant::now() + self.look_gap();
            }
        }
    }

    fn end_of_task(&mut self, status: Option<ExitStatus>) -> Option<Exit> {
        if !status?.success() {
            return status.map(exit_of);
        }
        Some(self.descendants.try_finish()?.map_or_else(|why| Exit::Excess(Excess::Other(why)), |()| Exit::Code(0)))
    }

    /// As in Slurm, a script ends with its own process, unless that would commit half of what it was writing. After TERM the traps
    /// of its children get their time too.
    fn end_of_script(&mut self, status: Option<ExitStatus>) -> Option<Exit> {
        let is_atomic = self.launch.batch.as_ref().is_some_and(|batch| batch.is_atomic);
        if is_atomic && self.kill_at.is_none() && status?.success() {
            return self.end_of_task(status);
        }
        let now = Instant::now();
        self.kill_at = self.kill_at.or(status.map(|_| now + STRAGGLING_TIME_MAX));
        let has_ended = (status.is_some() && self.descendants.have_gone()) || now >= self.kill_at?;
        has_ended.then(|| status.map_or(Exit::Signal(libc::SIGKILL), exit_of))
    }

    /// It ends early if `process` exits or an order comes, and fails if the worker hangs up.
    fn sleep(&mut self, time: Duration, process: Option<&OwnedFd>) -> io::Result<()> {
        let watched = [self.worker.as_fd()].into_iter().chain(process.map(AsFd::as_fd));
        let mut ready: Vec<_> = watched.map(|file| PollFd::from_borrowed_fd(file, PollFlags::IN)).collect();
        let limit = Timespec::try_from(time).expect("a few seconds");
        rustix::io::retry_on_intr(|| poll(&mut ready, Some(&limit)))?;
        if !ready[0].revents().is_empty()
            && let (SupervisorOrder::Interrupt(interruption), _) = receive(self.worker)?
        {
            self.interrupt(interruption);
        }
        Ok(())
    }

    fn interrupt(&mut self, interruption: Interruption) {
        match interruption {
            Interruption::Signal(signal) => self.signal(signal),
            Interruption::Terminate => {
                self.kill_at.get_or_insert(Instant::now() + KILL_WAIT);
                self.descendants.terminate_all();
            }
            Interruption::Attach(terminal) if self.kill_at.is_some() || self.terminals.contains(&terminal) => {}
            // After a failure the order comes again.
            Interruption::Attach(terminal) => {
                self.terminals.extend(self.launch.spawn_terminal(terminal, self.cgroup).ok().map(|_| terminal));
            }
        }
    }

    fn signal(&self, ScriptSignal { number, target }: ScriptSignal) {
        let is_meant = |pid| match target {
            SignalTarget::Shell => pid == self.command,
            SignalTarget::Steps => procfs::has_variable(pid, STEP_MARK),
            SignalTarget::All => true,
        };
        if let Some(number) = std::num::NonZero::new(number.into()) {
            // SAFETY: it goes to other processes, so the numbers that our C library reserves do not matter.
            self.descendants.signal_some(unsafe { Signal::from_raw_nonzero_unchecked(number) }, is_meant);
        }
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
        self.account_files.iter_mut().for_each(|files| _ = files.keep_covered());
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

/// What all the descendants that have been waited for have used.
fn reaped_usage() -> libc::rusage {
    // SAFETY: `rusage` is plain integers, for which zero is valid, and `getrusage` writes only within it.
    unsafe {
        let mut usage = std::mem::zeroed::<libc::rusage>();
        libc::getrusage(libc::RUSAGE_CHILDREN, &raw mut usage);
        usage
    }
}

fn reaped_cpu() -> Duration {
    let usage = reaped_usage();
    [usage.ru_utime, usage.ru_stime]
        .iter()
        .map(|time| Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000))
        .sum()
}
