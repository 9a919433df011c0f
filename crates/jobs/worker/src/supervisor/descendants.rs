//! Process-tree tracking by a child subreaper, and the rule for when a command has ended.
//!
//! A shell does not wait for `>(sort)`, so its exit says nothing of whether the output is whole. A command that exits 0
//! has therefore ended only when all its descendants have. Daemons, which are those in another session, would never
//! end, and are killed instead. If one of them could still have written output, the command has failed.
//!
//! Orphans become a subreaper's own children, and a child stays listed until it is reaped. So the list of our children
//! misses nobody, however fast they fork and exit. Supervisors, `pactfs run` and `srun` all use this.

use std::collections::{HashMap, HashSet};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use pactfs_job_api::scripts::RELAY_VARIABLE;
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, WaitId, WaitIdOptions, WaitOptions, getpid};

use super::procfs;
use crate::working_folder::WorkingFolder;

/// A daemon lets go of stdout only after it has left the session. While it is busy, it gets this long to do so.
const SETTLING_TIME: Duration = Duration::from_secs(1);
const PAUSE_MIN: Duration = Duration::from_millis(1);
const PAUSE_MAX: Duration = Duration::from_millis(250);

/// Processes that stay stopped are all found in two or three. Those that have themselves woken could fork for ever.
const FREEZING_ROUNDS_MAX: usize = 16;
const NAMES_MAX: usize = 3;

#[derive(Clone)]
pub struct Descendants {
    /// Our children that are not the command's.
    spared: Vec<Pid>,
    /// Where the command's output goes.
    stdout: Option<PathBuf>,
    stderr: Option<PathBuf>,
    mounts: Vec<PathBuf>,
    /// A task's working folder, and its `outputs`.
    kept: Option<(PathBuf, Vec<String>)>,
    /// Those of stdin and stderr that are the same file as stdout, as on a terminal.
    stdout_twins: Vec<i32>,
    waiting_since: Option<Instant>,
    settling_since: Option<Instant>,
}

/// One of our own children.
pub struct SessionMember {
    pub process: Pid,
    pub group: i32,
    /// If it has exited.
    pub status: Option<ExitStatus>,
}

impl Descendants {
    /// Call this just before starting a command on these `streams`, and start no other process until it has ended.
    /// `mounts` are where the command sees its transaction, with no symbolic link in them.
    pub fn adopt(streams: [impl AsFd; 3], mounts: Vec<PathBuf>) -> io::Result<Self> {
        rustix::process::set_child_subreaper(Some(getpid()))?;
        if !Path::new("/proc/thread-self/children").exists() {
            return Err(io::Error::other("cannot follow processes without /proc, or without CONFIG_PROC_CHILDREN"));
        }
        let names = streams.map(|stream| fs::read_link(format!("/proc/self/fd/{}", stream.as_fd().as_raw_fd())).ok());
        Ok(Self {
            spared: own_children(),
            stdout: names[1].clone().filter(|name| name != Path::new("/dev/null")),
            mounts,
            stderr: None,
            kept: None,
            stdout_twins: [0, 2].into_iter().filter(|&stream| names[stream as usize] == names[1]).collect(),
            waiting_since: None,
            settling_since: None,
        })
    }

    /// Counts what `outputs` names in `folder` as output too. There must be no symbolic link in that path.
    pub fn keeping(self, folder: &Path, outputs: &[String]) -> Self {
        Self { kept: Some((folder.to_owned(), outputs.to_vec())), ..self }
    }

    /// A daemon may hold this file as its stderr, though it lies in one of the mounts.
    pub(crate) fn with_stderr(self, stderr: Option<PathBuf>) -> Self {
        Self { stderr, ..self }
    }

    /// Reaps those that have exited, and gives the status of `command` if it is among them.
    pub fn reap(&self, command: Pid) -> Option<ExitStatus> {
        // Mostly it is the only child, and `/proc` is then not needed.
        let mut exits = Vec::from_iter(reap(command));
        exits.extend(self.children().into_iter().filter_map(reap));
        exits.into_iter().find(|(pid, _)| *pid == command).map(|(_, status)| status)
    }

    /// As [`reap`](Self::reap), but it gives `command`, and each other child that is in that session.
    pub fn reap_session(&self, command: Pid, session: Pid) -> Vec<SessionMember> {
        let member = |process| {
            let (stat, status) = (procfs::stat(process), reap(process).map(|(_, status)| status));
            let stat = stat.filter(|stat| process == command || stat.session == session.as_raw_pid())?;
            Some(SessionMember { process, group: stat.group, status })
        };
        self.children().into_iter().filter_map(member).collect()
    }

    /// Whether one of them is stopped, as by Ctrl-Z.
    pub fn has_stopped(&self) -> bool {
        self.all().into_iter().any(|pid| procfs::stat(pid).is_some_and(|stat| stat.is_stopped))
    }

    /// For after the command has exited 0. It gives nothing while there is more to wait for: call it again after
    /// [`pause`](Self::pause). Otherwise no descendant is left, and an error reads on from "the command".
    pub fn try_finish(&mut self) -> Option<Result<(), String>> {
        let children = self.living_children();
        if children.is_empty() {
            return Some(Ok(()));
        }
        // A step's relay ends with its last writer, which may be one of the daemons.
        let (daemons, relays): (Vec<_>, Vec<_>) = children.into_iter().partition(|&child| is_daemon(child));
        if daemons.is_empty() || !relays.iter().all(|&pid| procfs::has_variable(pid, RELAY_VARIABLE.as_bytes())) {
            return None;
        }
        let is_busy = |pid| procfs::stat(pid).is_some_and(|stat| stat.is_runnable);
        if self.settling_since.get_or_insert_with(Instant::now).elapsed() < SETTLING_TIME
            && self.all().into_iter().any(is_busy)
        {
            return None;
        }
        // The relays are left to copy what their pipes still hold.
        self.spared.extend(&relays);
        let relayed =
            HashMap::from_iter(relays.iter().filter_map(|&pid| procfs::open_as(pid, 0).zip(procfs::open_as(pid, 1))));
        let complaint = self.freeze().into_iter().find_map(|(daemon, _)| {
            let (held, name) = (self.output_held_by(daemon, &relayed)?, name_of(daemon)?);
            Some(format!(
                "left a daemon, {name}, that still held {held}, so its output may be incomplete; \
                 wait for that process, or send its output elsewhere"
            ))
        });
        self.kill_all();
        self.spared.retain(|pid| !relays.contains(pid));
        if complaint.is_none() && !relays.is_empty() {
            return None;
        }
        self.kill_all();
        Some(complaint.map_or(Ok(()), Err))
    }

    /// As [`try_finish`](Self::try_finish), but it waits for daemons too.
    pub fn have_gone(&mut self) -> bool {
        self.living_children().is_empty()
    }

    fn living_children(&mut self) -> Vec<Pid> {
        self.waiting_since.get_or_insert_with(Instant::now);
        self.children().into_iter().for_each(|child| _ = reap(child));
        self.children()
    }

    pub fn signal_some(&self, sent: Signal, is_meant: impl Fn(Pid) -> bool) {
        let meant = Vec::from_iter(self.walk(|_, _| {}).into_iter().filter(|&(pid, _)| is_meant(pid)));
        meant.into_iter().rev().for_each(|(pid, parent)| signal(pid, parent, sent));
    }

    pub fn pause(&self) -> Duration {
        self.waiting_since.map_or(PAUSE_MIN, |since| since.elapsed() / 8).clamp(PAUSE_MIN, PAUSE_MAX)
    }

    /// Names the processes that [`try_finish`](Self::try_finish) waits for.
    pub fn awaited(&self) -> String {
        name_leaves(self.children().into_iter().filter(|&child| !is_daemon(child)).collect())
    }

    /// Names the processes that these are waiting for, or are.
    pub fn awaited_among(members: &[SessionMember]) -> String {
        name_leaves(members.iter().map(|member| member.process).collect())
    }

    /// Sends SIGTERM to all of them at once.
    pub fn terminate_all(&self) {
        terminate(&self.freeze());
    }

    /// Returns when none is left, but for any that we may not kill.
    pub fn kill_all(&mut self) {
        while !self.children().is_empty() {
            // All are stopped before any dies, or `pactfs put` could take the death of its source for the end of its
            // input. Children go first, since a parent's death can wake its stopped children.
            self.freeze().into_iter().rev().for_each(|(pid, parent)| signal(pid, parent, Signal::KILL));
            thread::sleep(Duration::from_micros(500));
            for child in self.children().into_iter().filter(|&child| reap(child).is_none()) {
                if rustix::process::test_kill_process(child) == Err(Errno::PERM) {
                    self.spared.push(child);
                }
            }
        }
    }

    /// Each comes after its parent.
    pub fn all(&self) -> Vec<Pid> {
        self.walk(|_, _| {}).into_iter().map(|(pid, _)| pid).collect()
    }

    /// Stops them all, and gives each with its parent. They fork and exit meanwhile, so it takes rounds.
    fn freeze(&self) -> Vec<(Pid, Pid)> {
        let (mut stopped, mut rounds) = (HashSet::new(), 0);
        loop {
            rounds += 1;
            let stopped_before = stopped.len();
            let found = self.walk(|pid, parent| {
                if stopped.insert((pid, parent)) {
                    signal(pid, parent, Signal::STOP);
                }
            });
            // Those that we may not stop could go on for ever.
            let mut news = found.iter().filter(|_| stopped.len() > stopped_before);
            if rounds == FREEZING_ROUNDS_MAX
                || news.all(|&(pid, _)| rustix::process::test_kill_process(pid) == Err(Errno::PERM))
            {
                return found;
            }
        }
    }

    /// Visits each process, with its parent, before it lists that process's children.
    fn walk(&self, mut visit: impl FnMut(Pid, Pid)) -> Vec<(Pid, Pid)> {
        let mut found: Vec<_> = self.children().into_iter().map(|child| (child, getpid())).collect();
        let mut next = 0;
        while let Some(&(pid, parent)) = found.get(next) {
            visit(pid, parent);
            found.extend(procfs::children(pid).into_iter().map(|child| (child, pid)));
            next += 1;
        }
        found
    }

    fn children(&self) -> Vec<Pid> {
        let mut children = own_children();
        children.retain(|child| !self.spared.contains(child));
        children
    }

    /// A pipe that is `relayed` counts as the file to which it is copied.
    fn output_held_by(&self, pid: Pid, relayed: &HashMap<PathBuf, PathBuf>) -> Option<String> {
        let mut open: Vec<_> = procfs::files_open_for_writing(pid).collect();
        for file in &mut open {
            file.name = relayed.get(&file.name).unwrap_or(&file.name).clone();
        }
        let mut as_stdout = open.iter().filter(|file| !self.stdout_twins.contains(&file.descriptor));
        if as_stdout.any(|file| Some(&file.name) == self.stdout.as_ref()) {
            return Some("its stdout".to_owned());
        }
        let open = open.into_iter().filter(|file| file.descriptor != 2 || Some(&file.name) != self.stderr.as_ref());
        let mut written = open.map(|file| file.name).chain(procfs::files_mapped_for_writing(pid));
        written.find_map(|file| Some(format!("{} open for writing", self.name_as_output(&file)?)))
    }

    fn name_as_output(&self, file: &Path) -> Option<String> {
        if let Some(below) = self.mounts.iter().find_map(|mount| file.strip_prefix(mount).ok()) {
            return Some(format!("/{}", below.display()));
        }
        let (folder, outputs) = self.kept.as_ref()?;
        let (below, folder) = (file.strip_prefix(folder).ok()?.to_str()?, WorkingFolder::open(folder, None).ok()?);
        // An entry that cannot be collected fails the attempt later.
        let takes_it_in = |output| folder.find(std::slice::from_ref(output)).is_ok_and(|it| it.contains_key(below));
        outputs.iter().any(takes_it_in).then(|| below.to_owned())
    }
}

/// Names a few of these processes, or of the descendants that they are themselves likely to be waiting for.
pub(crate) fn name_leaves(mut unseen: Vec<Pid>) -> String {
    let mut names = Vec::new();
    while let Some(pid) = unseen.pop() {
        let children = procfs::children(pid);
        names.extend(children.is_empty().then(|| name_of(pid)).flatten());
        unseen.extend(children);
    }
    let others = names.drain(NAMES_MAX.min(names.len())..).count();
    names.join(", ") + &if others > 0 { format!(" and {others} more") } else { String::new() }
}

fn own_children() -> Vec<Pid> {
    // Mostly there are none, which this tells far sooner than `/proc`.
    match rustix::process::waitid(WaitId::All, WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT) {
        Err(Errno::CHILD) => Vec::new(),
        _ => procfs::children(getpid()),
    }
}

fn name_of(pid: Pid) -> Option<String> {
    Some(format!("{} (process {})", procfs::stat(pid)?.name, pid.as_raw_pid()))
}

fn is_daemon(pid: Pid) -> bool {
    procfs::stat(pid).zip(procfs::stat(getpid())).is_some_and(|(its, ours)| its.session != ours.session)
}

fn reap(child: Pid) -> Option<(Pid, ExitStatus)> {
    let (pid, status) = rustix::process::waitpid(Some(child), WaitOptions::NOHANG).ok()??;
    Some((pid, ExitStatus::from_raw(status.as_raw())))
}

/// One that has not quite stopped dies at once. Its children then pass to us or to another of these, and must still wake.
fn terminate(frozen: &[(Pid, Pid)]) {
    let family: HashSet<_> = frozen.iter().map(|&(pid, _)| pid).chain([getpid()]).map(Pid::as_raw_pid).collect();
    for sent in [Signal::TERM, Signal::CONT] {
        for &(pid, parent) in frozen.iter().rev() {
            signal_if(pid, parent, sent, |parent_now| family.contains(&parent_now));
        }
    }
}

fn signal(pid: Pid, parent: Pid, signal: Signal) {
    signal_if(pid, parent, signal, |parent_now| parent_now == parent.as_raw_pid());
}

/// The process is opened before its parent is checked, so the signal cannot go to a stranger that has since got its id.
fn signal_if(pid: Pid, parent: Pid, signal: Signal, is_ours: impl Fn(i32) -> bool) {
    if parent == getpid() {
        _ = rustix::process::kill_process(pid, signal);
    } else if let Ok(process) = rustix::process::pidfd_open(pid, PidfdFlags::empty())
        && procfs::stat(pid).is_some_and(|stat| is_ours(stat.parent))
    {
        _ = rustix::process::pidfd_send_signal(process, signal);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frozen_process_is_terminated_though_its_parent_has_died_since() {
        let mut orphan = std::process::Command::new("sleep").arg("1000").spawn().unwrap();
        let pid = Pid::from_child(&orphan);
        signal(pid, getpid(), Signal::STOP);
        rustix::process::waitpid(Some(pid), WaitOptions::UNTRACED).unwrap();
        terminate(&[(pid, Pid::from_raw(i32::MAX).unwrap())]);
        let deadline = Instant::now() + Duration::from_secs(120);
        while orphan.try_wait().unwrap().is_none() && Instant::now() < deadline {
            thread::sleep(PAUSE_MIN);
        }
        orphan.kill().unwrap();
        assert_eq!(orphan.wait().unwrap().signal(), Some(Signal::TERM.as_raw()));
    }
}
