//! A dead man's switch that ends a command's processes when its supervisor and its worker are killed together.
//!
//! The kernel kills the command's process group at once. Any process that has left the group lives on until a worker
//! next starts in the same folder, though its transaction can never commit.

use std::io::{self, PipeReader, PipeWriter};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use pactfs_client::{SCRIPT_VARIABLE, TRANSACTION_VARIABLE};
use rustix::io::FdFlags;
use rustix::process::{Pid, PidfdFlags, Signal};

use super::procfs;

/// From `fcntl.h`. It is the same on every Linux that Rust supports, but `libc` lacks it for glibc.
const F_SETSIG: libc::c_int = 10;

/// A pipe that is never written. Commands inherit its reading end, and only this process has the other. So its death is
/// an event on the pipe, for which the kernel is told to send SIGKILL where it would send SIGIO.
pub(crate) struct Tripwire {
    inherited: PipeReader,
    _held: PipeWriter,
}

impl Tripwire {
    pub fn new() -> io::Result<Self> {
        let (inherited, _held) = io::pipe()?;
        rustix::io::fcntl_setfd(&inherited, FdFlags::empty())?;
        let tripwire = Self { inherited, _held };
        tripwire.set(F_SETSIG, libc::SIGKILL);
        tripwire.set(libc::F_SETFL, libc::O_ASYNC);
        Ok(tripwire)
    }

    /// The kernel remembers the group itself and not its number, so no stranger is hit.
    pub fn aim_at(&self, group: Pid) {
        self.set(libc::F_SETOWN, -group.as_raw_pid());
    }

    /// Where this is refused, commands still run, and the next worker kills what is left of them.
    fn set(&self, command: libc::c_int, value: libc::c_int) {
        // SAFETY: the descriptor is open, and each of our commands takes an integer and touches no memory.
        unsafe { libc::fcntl(self.inherited.as_raw_fd(), command, value) };
    }
}

/// Kills the processes of attempts whose sockets were in `jobs`. Call it before running any there.
pub(crate) fn kill_leftovers(jobs: &Path) {
    // A worker that ended with nothing to do left no folder, and then the machine's processes need not be read.
    if !fs::read_dir(jobs).is_ok_and(|mut folders| folders.next().is_some()) {
        return;
    }
    let marks = [TRANSACTION_VARIABLE, SCRIPT_VARIABLE]
        .map(|name| [name.as_bytes(), b"=", jobs.as_os_str().as_bytes(), b"/"].concat());
    let kill_if_marked = |entry: fs::DirEntry| {
        // Opened before the look, so that the signal cannot go to a later owner of the id.
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        let process = rustix::process::pidfd_open(pid, PidfdFlags::empty()).ok()?;
        marks.iter().find(|mark| procfs::has_variable(pid, mark))?;
        rustix::process::pidfd_send_signal(process, Signal::KILL).ok()
    };
    // They may fork meanwhile, so it takes rounds.
    for _ in 0..10 {
        if fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(kill_if_marked).count() == 0 {
            return;
        }
        thread::sleep(Duration::from_millis(10));
    }
}
