//! The end of a command from a login node, in an atomic job. As in an atomic script, all that it has started must end before it commits.
//!
//! The worker cannot see to that. A terminal has a session of its own, so the worker would kill its processes as daemons. The
//! leader of that session is `srun`, which waits with us, so the kernel hangs nobody up when the command exits.
//!
//! A shell with job control does end some of its jobs as it exits, and above all those that are stopped. They were cut short.

use std::process::ExitStatus;

use nix::sys::signal::Signal;
use pactfs_worker::{Descendants, SessionMember};
use rustix::process::Pid;

use crate::step::signal_set;

/// The processes of a command's session.
pub struct Remains {
    command: Pid,
    session: Pid,
    /// If it has a terminal, the group in which it began. Each of a shell's jobs has another.
    first_group: Option<Pid>,
    status: Option<ExitStatus>,
    /// Whether one of them has had job control. Otherwise a group is no job: `timeout` makes one too.
    has_had_shell: bool,
    had_stopped_job: bool,
    has_job_failed: bool,
    living: Vec<SessionMember>,
}

impl Remains {
    pub fn of(command: Pid, session: Pid, first_group: Option<Pid>) -> Self {
        Self {
            command,
            session,
            first_group,
            status: None,
            has_had_shell: false,
            had_stopped_job: false,
            has_job_failed: false,
            living: Vec::new(),
        }
    }

    /// Reaps those that have exited. Gives the command's status once that has.
    pub fn look(&mut self, descendants: &Descendants) -> Option<ExitStatus> {
        // A shell may reap a job that it has just ended, so we go by the last look at which the shell still ran.
        let has_stopped_job = self.first_group.is_some() && self.status.is_none() && descendants.has_stopped();
        if self.first_group.is_some() && !self.has_had_shell {
            self.has_had_shell = descendants.all().into_iter().any(has_job_control);
        }
        let mut has_job_failed = false;
        loop {
            self.living = descendants.reap_session(self.command, self.session);
            // One that has exited may have left us children since they were listed.
            if self.living.iter().all(|member| member.status.is_none()) {
                break;
            }
            for SessionMember { process, group, status } in &self.living {
                let is_job = self.has_had_shell && self.first_group.is_some_and(|first| first.as_raw_pid() != *group);
                match *process == self.command {
                    true => self.status = self.status.or(*status),
                    false => has_job_failed |= is_job && status.is_some_and(|status| !status.success()),
                }
            }
        }
        match self.status {
            None => self.had_stopped_job = has_stopped_job,
            Some(_) => self.has_job_failed |= has_job_failed,
        }
        self.status
    }

    /// Call it once the command has exited.
    pub fn was_cut_short(&self) -> bool {
        self.had_stopped_job || self.has_job_failed
    }

    /// Nothing if all have ended.
    pub fn awaited(&self) -> Option<String> {
        (!self.living.is_empty()).then(|| Descendants::awaited_among(&self.living))
    }
}

/// A shell that has it ignores Ctrl-Z.
pub fn has_job_control(process: Pid) -> bool {
    signal_set(process.as_raw_pid(), "SigIgn:").unwrap_or(0) >> (Signal::SIGTSTP as u32 - 1) & 1 == 1
}
