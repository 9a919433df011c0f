//! Hard limits through cgroup v2, for a worker that has been delegated a cgroup of its own.
//!
//! The worker moves to `worker/` below that cgroup, since the kernel lets only leaves hold processes. Each command gets
//! `task-N/` beside it, where N is its supervisor's process id.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use super::limits::Limits;
use super::procfs;

const MOUNT: &str = "/sys/fs/cgroup";

/// Readies the cgroup that this process is in, and returns its folder.
pub(crate) fn take_own() -> io::Result<PathBuf> {
    let membership = fs::read_to_string("/proc/self/cgroup")?;
    let own = membership.lines().find_map(|line| line.strip_prefix("0::/")).filter(|own| !own.is_empty());
    let own = Path::new(MOUNT).join(own.ok_or_else(|| io::Error::other("it is in no cgroup v2 of its own"))?);
    // systemd starts it there, if its unit has `DelegateSubgroup=worker`.
    let own = match own.parent() {
        Some(unit) if own.ends_with("worker") && unit.extension().is_some_and(|it| it == "service") => unit.to_owned(),
        _ => own,
    };
    let controllers = fs::read_to_string(own.join("cgroup.controllers")).unwrap_or_default();
    if !["memory", "pids"].iter().all(|needed| controllers.split_whitespace().any(|given| given == *needed)) {
        return Err(io::Error::other(format!("{} lacks the memory or the pids controller", own.display())));
    }
    fs::create_dir_all(own.join("worker"))?;
    // The worker's main process is there too.
    for process in fs::read_to_string(own.join("cgroup.procs"))?.lines() {
        fs::write(own.join("worker/cgroup.procs"), process)?;
    }
    fs::write(own.join("cgroup.subtree_control"), "+memory +pids")?;
    Ok(own)
}

/// The cgroup of one command. Dropping this removes it, if its processes have gone.
pub(crate) struct Cgroup(PathBuf);

impl Cgroup {
    pub fn create(parent: &Path, limits: &Limits) -> io::Result<Self> {
        let folder = parent.join(format!("task-{}", std::process::id()));
        // A killed supervisor with the same id may have left it, and its counters.
        _ = fs::remove_dir(&folder);
        fs::create_dir(&folder)?;
        let cgroup = Self(folder);
        cgroup.set("pids.max", limits.processes.into())?;
        if let Some(bytes) = limits.memory_bytes {
            cgroup.set("memory.max", bytes)?;
            // A kernel that does not count swap has no such file.
            _ = cgroup.set("memory.swap.max", 0);
        }
        Ok(cgroup)
    }

    /// A process that writes `0` to this file joins the cgroup.
    pub fn entrance(&self) -> io::Result<File> {
        File::options().write(true).open(self.0.join("cgroup.procs"))
    }

    /// Whether the kernel has killed one of its processes, at the cgroup's limit or because the machine ran out.
    pub fn has_had_oom_kill(&self) -> bool {
        self.has_had("memory.events", "oom_kill")
    }

    pub fn has_refused_a_process(&self) -> bool {
        self.has_had("pids.events", "max")
    }

    fn has_had(&self, file: &str, event: &str) -> bool {
        procfs::counter(&fs::read_to_string(self.0.join(file)).unwrap_or_default(), event)
            .is_some_and(|count| count > 0)
    }

    fn set(&self, file: &str, value: u64) -> io::Result<()> {
        fs::write(self.0.join(file), value.to_string())
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        _ = fs::remove_dir(&self.0);
    }
}
