//! Starting a command: the message that a worker sends to a supervisor, and the fork, privilege drop and exec that
//! follow.

use std::ffi::OsString;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::process::{Gid, Pid, Resource, Rlimit, Uid};
use serde::{Deserialize, Serialize};

use super::cgroup::Cgroup;
use super::limits::Limits;

/// A job's `env` is for its command and not for a wrapper, which gets those variables under names with this prefix.
const WITHHELD: &str = "PACTFS_ENV_";

/// All that a worker ever sends to a supervisor. It comes with three descriptors: stdin, stdout and stderr.
#[derive(Serialize, Deserialize)]
pub(crate) struct Launch {
    pub program: OsString,
    pub arguments: Vec<OsString>,
    /// Whether `program` is `pactfs run`, which mounts and then starts the task's own command.
    pub is_wrapped: bool,
    pub environment: Vec<(OsString, OsString)>,
    pub folder: OsString,
    /// What is kept of that folder.
    pub outputs: Vec<String>,
    pub account: Option<TaskAccount>,
    pub limits: Limits,
    /// The cgroup below which it gets one of its own.
    pub cgroups: Option<OsString>,
}

/// The account that a command runs under, in place of the worker's own.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TaskAccount {
    /// Serves as both the user id and the group id.
    pub id: u32,
    /// For all of its tasks together. The kernel enforces it, and so stops a fork bomb sooner than a supervisor could.
    pub processes_max: u64,
}

pub(crate) fn withhold(variable: &str) -> String {
    format!("{WITHHELD}{variable}")
}

/// For a wrapper to call on the task's command, which then gets its job's `env`.
pub fn restore_withheld(command: &mut Command) {
    for (name, value) in std::env::vars_os() {
        if let Some(own_name) = name.to_str().and_then(|name| name.strip_prefix(WITHHELD)) {
            command.env(own_name, value).env_remove(&name);
        }
    }
}

impl Launch {
    pub fn spawn(&self, streams: &[OwnedFd; 3], cgroup: Option<&Cgroup>) -> io::Result<Pid> {
        let mut command = Command::new(&self.program);
        command.args(&self.arguments);
        let environment = self.environment.iter().map(|(name, value)| (name, value));
        command.env_clear().envs(environment).env("PWD", &self.folder).current_dir(&self.folder);
        let [stdin, stdout, stderr] = streams;
        // In a group of its own, a script's `kill 0` spares the supervisor.
        command.stdin(stdin.try_clone()?).stdout(stdout.try_clone()?).stderr(stderr.try_clone()?).process_group(0);
        // SAFETY: a supervisor has one thread, so no lock is held at the fork and the child may do anything.
        unsafe {
            if let Some(mut entrance) = cgroup.map(Cgroup::entrance).transpose()? {
                command.pre_exec(move || entrance.write_all(b"0"));
            }
            if let Some(account) = self.account {
                command.pre_exec(move || account.assume());
            }
        }
        Ok(Pid::from_child(&command.spawn()?))
    }
}

impl TaskAccount {
    /// Drops privileges for good. The process must have only one thread.
    fn assume(self) -> io::Result<()> {
        rustix::thread::set_no_new_privs(true)?;
        rustix::thread::set_thread_groups(&[])?;
        rustix::thread::set_thread_gid(Gid::from_raw(self.id))?;
        rustix::thread::set_thread_uid(Uid::from_raw(self.id))?;
        // Set last, so that an account at its limit fails in its own commands and not here. A lower limit stands.
        let limit = Some(self.processes_max);
        _ = rustix::process::setrlimit(Resource::Nproc, Rlimit { current: limit, maximum: limit });
        Ok(())
    }
}
