//! Pseudo-terminals, raw mode, and reading and writing files that may block.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, FromRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use nix::libc;
use nix::sys::signal::{SigSet, Signal};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, FdFlags, fcntl_setfd};
use rustix::termios::{self, OptionalActions, Termios, Winsize};
use serde::{Deserialize, Serialize};

/// What a pipe holds.
const CHUNK_BYTES: usize = 64 << 10;
const LOOK_GAP: Duration = Duration::from_millis(200);
/// Far more than a pseudo-terminal holds.
const DRAINED_BYTES_MAX: usize = 256 << 10;
const NOT_DRAINING: usize = usize::MAX;

/// Since format 8.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WindowSize {
    rows: u16,
    columns: u16,
}

/// A file that is read or written on another thread. A call that is cancelled goes on there.
#[derive(Clone)]
pub struct Blocking {
    file: Arc<File>,
    /// How much more may be read.
    bytes_left: Arc<AtomicUsize>,
}

/// While it lasts, every key that is typed on stdin's terminal is read as it is.
pub struct RawMode(Termios);

impl WindowSize {
    pub fn of_stdin() -> Self {
        termios::tcgetwinsize(io::stdin()).map(|it| Self { rows: it.ws_row, columns: it.ws_col }).unwrap_or_default()
    }

    pub fn apply_to(self, pty: &Blocking) {
        _ = termios::tcsetwinsize(
            &*pty.file,
            Winsize { ws_row: self.rows, ws_col: self.columns, ws_xpixel: 0, ws_ypixel: 0 },
        );
    }
}

impl RawMode {
    pub fn enter() -> io::Result<Self> {
        let former = termios::tcgetattr(io::stdin())?;
        let mut raw = former.clone();
        raw.make_raw();
        termios::tcsetattr(io::stdin(), OptionalActions::Drain, &raw)?;
        Ok(Self(former))
    }
}

impl Drop for RawMode {
    fn drop(&mut self) {
        _ = termios::tcsetattr(io::stdin(), OptionalActions::Drain, &self.0);
    }
}

/// Gives `command` a new pseudo-terminal for its streams, in a session of its own. Returns the master.
#[expect(unsafe_code, reason = "it takes descriptors from the C library, and acts between fork and exec")]
pub fn give_pty(command: &mut Command) -> io::Result<Blocking> {
    let (mut master, mut slave, none) = (0, 0, std::ptr::null_mut::<()>());
    // SAFETY: it writes only the two numbers, which are then open and ours alone. The hook makes bare system calls.
    let [master, slave] = unsafe {
        if libc::openpty(&raw mut master, &raw mut slave, none.cast(), none.cast(), none.cast()) != 0 {
            return Err(io::Error::last_os_error());
        }
        command.pre_exec(|| {
            rustix::process::setsid()?;
            Ok(rustix::process::ioctl_tiocsctty(rustix::stdio::stdin())?)
        });
        [master, slave].map(|number| OwnedFd::from_raw_fd(number))
    };
    [&master, &slave].into_iter().try_for_each(|end| fcntl_setfd(end, FdFlags::CLOEXEC))?;
    command.stdin(slave.try_clone()?).stdout(slave.try_clone()?).stderr(slave);
    Ok(Blocking::new(master))
}

impl Blocking {
    pub fn new(file: impl Into<OwnedFd>) -> Self {
        Self { file: Arc::new(file.into().into()), bytes_left: Arc::new(NOT_DRAINING.into()) }
    }

    /// From now on the file seems to end once it is empty, though somebody may still have it open for writing.
    pub fn drain(&self) {
        self.bytes_left.store(DRAINED_BYTES_MAX, Relaxed);
    }

    /// A mount commits a file whenever a descriptor of it is closed, and tells only that call if it cannot.
    pub async fn save(&self) -> io::Result<()> {
        let file = self.file.try_clone()?;
        tokio::task::spawn_blocking(move || Ok(nix::unistd::close(file)?)).await?
    }

    /// Empty at the end.
    pub async fn read(&self) -> io::Result<Bytes> {
        let this = self.clone();
        tokio::task::spawn_blocking(move || this.read_here()).await?
    }

    pub async fn write(&self, mut chunk: Bytes) -> io::Result<()> {
        let this = self.clone();
        let write = move || {
            while !chunk.is_empty() {
                match rustix::io::write(&*this.file, &chunk) {
                    Err(Errno::AGAIN | Errno::INTR) => _ = this.becomes_ready(PollFlags::OUT),
                    written => _ = chunk.split_to(written?),
                }
            }
            Ok(())
        };
        tokio::task::spawn_blocking(write).await?
    }

    fn read_here(&self) -> io::Result<Bytes> {
        // In the background a read of the terminal then fails. Otherwise it would stop us, and our job would be given up.
        SigSet::from(Signal::SIGTTIN).thread_block()?;
        let is_in_background = || termios::tcgetpgrp(&*self.file).is_ok_and(|it| it != rustix::process::getpgrp());
        let mut chunk = Vec::with_capacity(CHUNK_BYTES);
        loop {
            let bytes_left = self.bytes_left.load(Relaxed);
            match bytes_left > 0 && self.becomes_ready(PollFlags::IN) {
                false if bytes_left == NOT_DRAINING => continue,
                false => return Ok(Bytes::new()),
                true => {}
            }
            match rustix::io::read(&*self.file, rustix::buffer::spare_capacity(&mut chunk)) {
                Err(Errno::AGAIN | Errno::INTR) => {}
                Err(Errno::IO) if bytes_left == NOT_DRAINING && is_in_background() => std::thread::sleep(LOOK_GAP),
                // As `nohup` leaves stdin.
                Err(Errno::BADF) => return Ok(Bytes::new()),
                read => {
                    let bytes = read?;
                    if bytes_left != NOT_DRAINING {
                        self.bytes_left.store(bytes_left.saturating_sub(bytes), Relaxed);
                    }
                    return Ok(chunk.into());
                }
            }
        }
    }

    fn becomes_ready(&self, flags: PollFlags) -> bool {
        let (mut watched, limit) =
            ([PollFd::from_borrowed_fd(self.file.as_fd(), flags)], Timespec::try_from(LOOK_GAP).ok());
        rustix::io::retry_on_intr(|| poll(&mut watched, limit.as_ref())) != Ok(0)
    }
}
