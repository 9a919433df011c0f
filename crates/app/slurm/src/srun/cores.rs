//! The cores of an exclusive step. One is held by binding an abstract socket of its name, which the kernel frees however its holders end.
//!
//! The step's processes inherit those sockets, but a program such as Python closes them for its children. That matters when a step
//! has failed or been told to end, since its tools may still be at work when it is tried again. So a *keeper* then holds the sockets
//! too, for as long as any process has the step's mark. It passes over daemons, which are those in another session and would never end.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::os::unix::process::CommandExt;
use std::process::Stdio;
use std::time::Duration;

use pactfs_job_api::scripts::{STEPS_VARIABLE, ScriptId};
use rustix::io::{FdFlags, fcntl_setfd};

use super::dead_mans_switch::{StepMark, unmarked_shell};

const POLL: Duration = Duration::from_millis(50);
/// One look could miss a process that forks and exits meanwhile.
const KEEPER: &str = r#"cd /proc
look() { grep -ls "^Max file locks  *$1 " [0-9]*/limits | sed s/limits/stat/ | xargs -r grep -ls ") . [0-9]* [0-9]* $2 "; }
while [ "$(look "$@")" ] || [ "$(look "$@")" ]; do sleep 0.25; done"#;

pub struct HeldCores(Vec<UnixDatagram>);

impl HeldCores {
    /// Waits until `wanted` of the `all` that this run of the job has are free.
    pub fn take(job: ScriptId, run: u32, wanted: u32, all: u32) -> io::Result<Self> {
        let account = rustix::process::getuid().as_raw();
        // Another cluster's worker on this machine may have a job of the same number, but not the same file of steps.
        let steps = std::env::var_os(STEPS_VARIABLE).map(std::fs::metadata).transpose()?;
        let (device, inode) = steps.map_or((0, 0), |it| (it.dev(), it.ino()));
        let bind = |core| {
            UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!(
                "pactfs-step/{account}/{device:x}.{inode:x}/{job}/{run}/{core}"
            ))?)
        };
        let is_taken =
            |bound: &io::Result<_>| bound.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::AddrInUse);
        loop {
            let free = (0..all).map(bind).filter(|bound| !is_taken(bound));
            let held = free.take(wanted as usize).collect::<io::Result<Vec<_>>>()?;
            if held.len() == wanted as usize {
                held.iter().try_for_each(|socket| fcntl_setfd(socket, FdFlags::empty()))?;
                return Ok(Self(held));
            }
            drop(held);
            std::thread::sleep(POLL);
        }
    }

    /// Starts the keeper. It gets none of the script's descriptors, which may hold locks.
    pub fn keep_for(&self, mark: StepMark) -> io::Result<()> {
        let sockets = Vec::from_iter(self.0.iter().map(AsRawFd::as_raw_fd));
        let open =
            std::fs::read_dir("/proc/self/fd")?.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        let others = Vec::from_iter(open.filter(|number| *number > 2 && !sockets.contains(number)));
        let mut keeper = unmarked_shell(KEEPER);
        keeper
            .args([mark.to_string(), rustix::process::getsid(None)?.as_raw_nonzero().to_string()])
            .stdin(Stdio::null());
        #[expect(unsafe_code, reason = "the child must set these for itself")]
        // SAFETY: they are bare system calls, which only mark descriptors, and fail harmlessly for one that has been closed.
        unsafe {
            keeper.pre_exec(move || {
                others.iter().for_each(|&number| _ = fcntl_setfd(BorrowedFd::borrow_raw(number), FdFlags::CLOEXEC));
                Ok(())
            });
        }
        keeper.spawn().map(drop)
    }
}
