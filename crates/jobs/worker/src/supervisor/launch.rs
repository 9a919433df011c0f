//! Starting a command: the message that a worker sends to a supervisor, and the fork, privilege drop and exec that
//! follow.

use std::ffi::{CString, OsStr, OsString};
use std::fs::{File, Metadata};
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use pactfs_job_api::scripts::SERVE_TERMINAL_FLAG;
use rustix::fs::{Mode, OFlags};
use rustix::process::{Gid, Pid, Resource, Rlimit, Uid};
use rustix::thread::CpuSet;
use serde::{Deserialize, Serialize};

use super::cgroup::Cgroup;
use super::limits::Limits;
use crate::working_folder::AssumedAccount;

pub const MOUNT_VARIABLE: &str = "PACTFS_MOUNT";
/// A job's `env` is for its command and not for a wrapper, which gets those variables under names with this prefix.
const WITHHELD: &str = "PACTFS_ENV_";
/// In a batch script's home. It alone is not kept.
pub(crate) const SCRIPTS_TMP: &str = ".tmp";

/// A command to run.
#[derive(Serialize, Deserialize)]
pub(crate) struct Launch {
    pub program: OsString,
    pub arguments: Vec<OsString>,
    /// It is tried first.
    pub shortcut: Option<Shortcut>,
    /// Whether `program` is `pactfs run`, which mounts and then starts the task's own command.
    pub is_wrapped: bool,
    pub environment: Vec<(OsString, OsString)>,
    /// Its own local folder, which is its account's home. A task runs there.
    pub folder: OsString,
    /// A folder that it is to find at the site path too.
    pub shown_at_site: Option<OsString>,
    pub served: Option<ServedMount>,
    pub batch: Option<BatchStart>,
    /// What is kept of that folder.
    pub outputs: Vec<String>,
    pub account: Option<TaskAccount>,
    pub limits: Limits,
    /// The cgroup below which it gets one of its own.
    pub cgroups: Option<OsString>,
}

/// What bash would start for a task, if it would do [nothing else](crate::shell).
#[derive(Serialize, Deserialize)]
pub(crate) struct Shortcut {
    pub words: Vec<String>,
    /// The variables that bash would set, or remove.
    pub changes: Vec<(OsString, Option<OsString>)>,
}

/// A task's transaction, which its worker serves at the site path.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ServedMount {
    pub site: OsString,
    /// The job's `mount_at`.
    pub also_at: OsString,
}

impl ServedMount {
    /// For the command's own process, before it drops its privileges. The job chose the folder, so the mount goes into a
    /// namespace in which nothing runs with more rights than the job's account has.
    fn show(&self, account: Option<u32>) -> io::Result<()> {
        if self.site != self.also_at {
            // SAFETY: a process that has just been forked has one thread.
            unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNS) }?;
            // With root's rights, the error would tell the job which names exist in folders that are closed to it.
            let _rights = account.map(AssumedAccount::assume).transpose()?;
            pactfs_mount::bind_mount(self.site.as_ref(), self.also_at.as_ref())?;
        }
        if !rustix::process::geteuid().is_root() {
            show_owner_of_top(&self.site);
        }
        Ok(())
    }
}

/// Where a batch script starts. Its own process follows these paths, once it has only its account's rights.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct BatchStart {
    pub site: String,
    pub folder: String,
    pub umask: u32,
    /// Its affinity.
    pub cpus: Vec<usize>,
    /// Files that take the place of the stdout and the stderr that it is given.
    pub logs: Option<[String; 2]>,
    pub empties_logs: bool,
    /// Whether its exit with 0 commits a transaction. It has then ended only when its descendants have, as a task has.
    pub is_atomic: bool,
    /// As [`LOGIN_MOUNTS_VARIABLE`](pactfs_job_api::scripts::LOGIN_MOUNTS_VARIABLE) has them.
    pub login_mounts: OsString,
    /// The worker's own `srun`, which serves terminals.
    pub srun: OsString,
}

/// The account that a command runs under, in place of the worker's own.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TaskAccount {
    /// Serves as both the user id and the group id.
    pub id: u32,
    /// The submitter's.
    pub name: String,
    /// The submitter's [further groups](pactfs_mount::groups_of_task_account).
    pub groups: Vec<(String, u32)>,
    /// For all of its tasks together. The kernel enforces it, and so stops a fork bomb sooner than a supervisor could.
    pub processes_max: u64,
}

/// Tell a command that the transaction on `socket` is mounted on `folder`. The second says which transaction that is, since the
/// command may begin another, or set the first.
pub fn mount_variables(socket: &Path, folder: &Path) -> [(&'static str, OsString); 2] {
    [(MOUNT_VARIABLE, folder.into()), ("PACTFS_MOUNT_TXN", [socket.as_os_str(), folder.as_os_str()].join(":".as_ref()))]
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
    /// As the command gets it, even through a wrapper.
    pub(super) fn variable(&self, wanted: &str) -> Option<&OsStr> {
        let withheld = withhold(wanted);
        self.environment.iter().rfind(|(name, _)| name == wanted || *name == *withheld).map(|(_, value)| &**value)
    }

    /// Whether a variable names a folder on which its account has these bits of a mode.
    fn may_use(&self, variable: &str, bits: u32) -> bool {
        let given = self.environment.iter().rfind(|(name, _)| name == variable);
        given
            .and_then(|(_, folder)| std::fs::metadata(folder).ok())
            .is_some_and(|it| it.is_dir() && self.has_rights(&it, bits))
    }

    pub(super) fn has_rights(&self, file: &Metadata, bits: u32) -> bool {
        self.account.as_ref().is_none_or(|account| file.uid() == account.id || file.mode() & bits == bits)
    }

    /// A batch script's `TMPDIR`.
    pub(super) fn scripts_tmp(&self) -> PathBuf {
        let given = self.variable("TMPDIR").filter(|_| self.may_use("TMPDIR", libc::S_IXOTH | libc::S_IWOTH));
        given.map_or_else(|| Path::new(&self.folder).join(SCRIPTS_TMP), PathBuf::from)
    }

    pub fn spawn(&self, streams: &[OwnedFd; 3], cgroup: Option<&Cgroup>) -> io::Result<Pid> {
        if let Some(pid) = self.shortcut.as_ref().and_then(|shortcut| self.take_shortcut(shortcut, streams, cgroup)) {
            return Ok(pid);
        }
        let mut command = self.command(&self.program, streams, cgroup)?;
        command.args(&self.arguments);
        match &self.batch {
            Some(batch) => batch.clone().spawn(command),
            None => Ok(Pid::from_child(&command.spawn()?)),
        }
    }

    /// Starts a terminal's far end beside a batch script, with all that the script has. In a session of its own it is a daemon,
    /// so the script's end does not wait for it.
    pub fn spawn_terminal(&self, terminal: u64, cgroup: Option<&Cgroup>) -> io::Result<Pid> {
        let batch = self.batch.clone().ok_or(io::ErrorKind::InvalidInput)?;
        let null = || File::options().read(true).write(true).open("/dev/null").map(OwnedFd::from);
        let mut command = self.command(&batch.srun, &[null()?, null()?, null()?], cgroup)?;
        command.args([SERVE_TERMINAL_FLAG, &terminal.to_string()]);
        let our_group = rustix::process::getpgrp();
        // SAFETY: both are bare system calls. The leader of a group could not begin a session.
        unsafe {
            command.pre_exec(move || {
                Ok(rustix::process::setpgid(None, Some(our_group))
                    .and_then(|()| rustix::process::setsid())
                    .map(drop)?)
            });
        }
        BatchStart { folder: "/".to_owned(), logs: None, ..batch }.spawn(command)
    }

    /// Gives nothing if the program has not started. Bash then looks further, runs it as a script, or says what is wrong.
    fn take_shortcut(&self, shortcut: &Shortcut, streams: &[OwnedFd; 3], cgroup: Option<&Cgroup>) -> Option<Pid> {
        let (name, arguments) = shortcut.words.split_first()?;
        let program = if name.contains('/') { name.into() } else { first_on_path(name, self.variable("PATH")?)? };
        let mut command = self.command(program.as_os_str(), streams, cgroup).ok()?;
        for (name, value) in &shortcut.changes {
            match value {
                Some(value) => command.env(name, value),
                None => command.env_remove(name),
            };
        }
        command.arg0(name).args(arguments).env("_", &program);
        if self.account.is_some() || cgroup.is_some() {
            end_with_execve(&mut command, name)?;
        }
        command.spawn().ok().map(|child| Pid::from_child(&child))
    }

    fn command(&self, program: &OsStr, streams: &[OwnedFd; 3], cgroup: Option<&Cgroup>) -> io::Result<Command> {
        let mut command = Command::new(program);
        let environment = self.environment.iter().map(|(name, value)| (name, value));
        let runs_in = self.batch.as_ref().map_or(&*self.folder, |batch| batch.folder.as_ref());
        command.env_clear().envs(environment).env("PWD", runs_in).current_dir(&self.folder);
        // A script's come from another machine and another account. A home that can only be read may hold its programs.
        if self.batch.is_some() {
            command.envs((!self.may_use("HOME", libc::S_IXOTH)).then_some(("HOME", &self.folder)));
            command.env("TMPDIR", self.scripts_tmp());
        }
        let [stdin, stdout, stderr] = streams;
        // In a group of its own, a script's `kill 0` spares the supervisor.
        command.stdin(stdin.try_clone()?).stdout(stdout.try_clone()?).stderr(stderr.try_clone()?).process_group(0);
        // SAFETY: a supervisor has one thread, so no lock is held at the fork and the child may do anything.
        unsafe {
            if let Some(mut entrance) = cgroup.map(Cgroup::entrance).transpose()? {
                command.pre_exec(move || entrance.write_all(b"0"));
            }
            if let Some(served) = self.served.clone() {
                let account = self.account.as_ref().map(|account| account.id);
                command.pre_exec(move || {
                    served.show(account).inspect_err(|error| {
                        eprintln!(
                            "pactfs: cannot mount on {}, which each worker needs: {error}",
                            served.also_at.display()
                        );
                        // A failure to start would be blamed on the worker, and tried on every other.
                        libc::_exit(1)
                    })
                });
            }
            if let Some(account) = self.account.clone() {
                command.pre_exec(move || account.assume());
            }
        }
        Ok(command)
    }
}

/// The first file of that name, whether or not it can be run. It gives up at any folder that it cannot be sure of.
fn first_on_path(name: &str, path: &OsStr) -> Option<PathBuf> {
    for folder in std::env::split_paths(path) {
        let file = Some(folder.join(name)).filter(|file| file.is_absolute())?;
        match rustix::fs::access(&file, rustix::fs::Access::EXISTS) {
            Err(rustix::io::Errno::NOENT) => {}
            found => return found.ok().map(|()| file),
        }
    }
    None
}

/// A `Command` that has hooks ends with `execvp`, which gives a script that has no `#!` line to `sh`. This makes it fail instead.
fn end_with_execve(command: &mut Command, name: &str) -> Option<()> {
    let text = |text: &OsStr| CString::new(text.as_bytes()).ok();
    let program = text(command.get_program())?;
    let words = [name.as_ref()].into_iter().chain(command.get_args()).map(text).collect::<Option<Vec<_>>>()?;
    let entries = command.get_envs().filter_map(|(name, value)| Some([name, value?].join("=".as_ref())));
    let entries = entries.map(|entry| text(&entry)).collect::<Option<Vec<_>>>()?;
    // SAFETY: a supervisor has one thread, so the child may allocate. Both lists end with a null, and outlive the call.
    unsafe {
        command.pre_exec(move || {
            let list = |texts: &[CString]| Vec::from_iter(texts.iter().map(|it| it.as_ptr()).chain([std::ptr::null()]));
            libc::execve(program.as_ptr(), list(&words).as_ptr(), list(&entries).as_ptr());
            Err(io::Error::last_os_error())
        });
    }
    Some(())
}

/// Until someone asks, the kernel takes a mount's top folder to be root's, and in a user namespace lets nobody change it.
fn show_owner_of_top(site: &OsStr) {
    _ = rustix::fs::stat(site);
}

/// A folder as `/proc` names it, since the way there may have links.
pub(super) fn mount_point(folder: &Path) -> PathBuf {
    // Opening it in this way sends the mount no request.
    let top = rustix::fs::open(folder, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok();
    let named = top.and_then(|top| std::fs::read_link(format!("/proc/self/fd/{}", top.as_raw_fd())).ok());
    named.unwrap_or_else(|| folder.into())
}

impl BatchStart {
    pub(super) fn mount_point(&self) -> PathBuf {
        mount_point(self.site.as_ref())
    }

    fn spawn(self, mut command: Command) -> io::Result<Pid> {
        // `spawn` passes on only the number of an error.
        let (complaints, mut complaining) = io::pipe()?;
        let is_unprivileged = !rustix::process::geteuid().is_root();
        let enter = move || {
            self.enter(is_unprivileged).map_err(|why| {
                // Any pipe has room for this much.
                _ = write!(complaining, "{why:.1000}");
                io::Error::other(why)
            })
        };
        // SAFETY: a supervisor has one thread, so no lock is held at the fork and the child may do anything.
        let spawned = unsafe { command.pre_exec(enter) }.spawn();
        drop(command);
        spawned.map(|child| Pid::from_child(&child)).map_err(|error| {
            let mut why = String::new();
            _ = (&complaints).read_to_string(&mut why);
            io::Error::other(if why.is_empty() {
                format!("cannot run the program of its #! line: {error}")
            } else {
                why
            })
        })
    }

    fn enter(&self, is_unprivileged: bool) -> Result<(), String> {
        rustix::process::umask(Mode::from_bits_truncate(self.umask));
        let mut cpus = CpuSet::new();
        self.cpus.iter().for_each(|&cpu| cpus.set(cpu));
        // It fails if none of them is left to us, and the script then runs wherever its worker does.
        _ = rustix::thread::sched_setaffinity(None, &cpus);
        if is_unprivileged {
            show_owner_of_top(self.site.as_ref());
        }
        let entered = rustix::process::chdir(&self.folder);
        entered.map_err(|error| format!("cannot enter {} on its worker: {error}", self.folder))?;
        let Some([stdout_path, stderr_path]) = &self.logs else { return Ok(()) };
        let emptying = if self.empties_logs { OFlags::TRUNC } else { OFlags::empty() };
        let as_log = OFlags::from_bits_retain(pactfs_mount::LOG_FLAGS as u32);
        let flags = as_log | OFlags::CREATE | OFlags::NOCTTY | OFlags::CLOEXEC | emptying;
        let open = |path: &String| {
            // A FIFO that nobody reads would hold up the supervisor, which waits for our `exec`.
            let opened = rustix::fs::open(path, flags | OFlags::NONBLOCK, Mode::from_bits_truncate(0o666));
            let opened = opened.and_then(|file| rustix::fs::fcntl_setfl(&file, OFlags::APPEND).map(|()| file));
            opened.map_err(|error| format!("cannot open {path}: {error}"))
        };
        let stdout = open(stdout_path)?;
        let stderr = (stderr_path != stdout_path).then(|| open(stderr_path)).transpose()?;
        rustix::stdio::dup2_stdout(&stdout)
            .and_then(|()| rustix::stdio::dup2_stderr(stderr.as_ref().unwrap_or(&stdout)))
            .map_err(|error| error.to_string())
    }
}

impl TaskAccount {
    /// Drops privileges for good. The process must have only one thread.
    fn assume(&self) -> io::Result<()> {
        rustix::thread::set_no_new_privs(true)?;
        let groups = Vec::from_iter(self.groups.iter().map(|&(_, id)| Gid::from_raw(id)));
        // A container may lack such high numbers. Its mounts then show no groups.
        rustix::thread::set_thread_groups(&groups).or_else(|_| rustix::thread::set_thread_groups(&[]))?;
        rustix::thread::set_thread_gid(Gid::from_raw(self.id))?;
        rustix::thread::set_thread_uid(Uid::from_raw(self.id))?;
        // Set last, so that an account at its limit fails in its own commands and not here. A lower limit stands.
        let limit = Some(self.processes_max);
        _ = rustix::process::setrlimit(Resource::Nproc, Rlimit { current: limit, maximum: limit });
        Ok(())
    }
}
