//! A worker's two processes. The one that an operator starts, stops and kills only holds the data folder, and starts this
//! program again as its *executor*, which does the work. [`pactfs_worker::Takeover`] is how attempts then last through a restart.
//!
//! The executor's stdin is a pipe that nobody writes, and by whose closing it learns that the main process has gone.

use std::ffi::CStr;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::process::Stdio;

use anyhow::{Context as _, Result, bail};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, Signal};
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;
use tokio::process::Command;
use tokio::signal::unix::{SignalKind, signal};

/// A worker that is started under this name is an executor.
const PROGRAM_NAME: &CStr = c"pactfs-executor";

pub fn is_this_process() -> bool {
    std::env::args_os().next().is_some_and(|name| name.as_bytes() == PROGRAM_NAME.to_bytes())
}

/// In a session of its own, an executor is spared a signal to its worker's group.
pub fn detach() -> io::Result<()> {
    rustix::process::setsid()?;
    Ok(rustix::thread::set_name(PROGRAM_NAME)?)
}

/// The life of the main process. It ends as its executor does, or alone on SIGTERM.
pub fn start_and_watch() -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (mut terminate, mut interrupt, mut drain) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?, signal(SignalKind::user_defined1())?);
        let mut command = Command::new("/proc/self/exe");
        command.arg0(PROGRAM_NAME.to_str()?).args(std::env::args_os().skip(1)).stdin(Stdio::piped());
        let mut executor = command.spawn().context("cannot start the worker's executor")?;
        let _pipe = executor.stdin.take();
        let pid = executor.id().and_then(|id| Pid::from_raw(id as i32)).expect("it has not been waited for");
        loop {
            let passed_on = tokio::select! {
                status = executor.wait() => match status? {
                    status if status.code().is_none() => bail!("the worker's executor has ended with {status}"),
                    // It has said why.
                    status => std::process::exit(status.code().unwrap_or_default()),
                },
                _ = terminate.recv() => break,
                _ = interrupt.recv() => Signal::INT,
                _ = drain.recv() => Signal::USR1,
            };
            rustix::process::kill_process(pid, passed_on)?;
        }
        tracing::info!("stopping, as asked; running tasks will wait for a restart");
        Ok(())
    })
}

pub fn has_worker_gone() -> bool {
    let stdin = io::stdin();
    poll(&mut [PollFd::new(&stdin, PollFlags::IN)], Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
}

pub async fn worker_gone() -> io::Result<()> {
    pipe::Receiver::from_owned_fd(io::stdin().as_fd().try_clone_to_owned()?)?.read(&mut [0]).await.map(drop)
}
