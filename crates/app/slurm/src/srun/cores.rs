//! The cores of an exclusive step. One is held by binding an abstract socket of its name, which the kernel frees however its holders end.
//!
//! The holders are `srun` and its [reaper](super::reaper). No process of the step inherits the sockets.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::Duration;

use pactfs_job_api::scripts::{STEPS_VARIABLE, ScriptId};

const POLL: Duration = Duration::from_millis(50);

pub struct HeldCores {
    _sockets: Vec<UnixDatagram>,
}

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
                return Ok(Self { _sockets: held });
            }
            drop(held);
            std::thread::sleep(POLL);
        }
    }
}
