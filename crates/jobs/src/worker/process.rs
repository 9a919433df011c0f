//! Running a command under a warden: the worker's side of `warden.rs`.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::process::Stdio;
use std::time::{Duration, Instant};

use pactfs_types::wire;
use parking_lot::Mutex;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, Interest};
use tokio::net::UnixStream;
use tokio::process::{Child, Command};

use super::warden::{self, Exit, Launch, News};

/// A warden with nothing to do for this long is let go, so that an idle worker is one small process.
const UNUSED_TIME_MAX: Duration = Duration::from_secs(10);

/// The wardens that are between commands, the longest unused first.
#[derive(Default)]
pub(super) struct Wardens(Mutex<Vec<(Warden, Instant)>>);

/// Dropping one closes its socket, upon which it kills what it runs and exits.
struct Warden {
    socket: BufReader<UnixStream>,
    process: Child,
}

impl Wardens {
    /// Runs a command on `streams`, which are its stdin, stdout and stderr. Returns its exit and its CPU time in
    /// milliseconds, once all of its processes have gone. Dropping this future kills them.
    pub async fn run(&self, launch: Launch, streams: [OwnedFd; 3], asleep: impl Fn(bool)) -> io::Result<(Exit, u64)> {
        let mut warden = self.take()?;
        warden.launch(launch, streams).await?;
        loop {
            match warden.news().await? {
                News::Asleep(sleeps) => asleep(sleeps),
                News::Ended { exit, cpu_ms } => {
                    self.0.lock().push((warden, Instant::now()));
                    return Ok((exit, cpu_ms));
                }
            }
        }
    }

    pub fn dismiss_unused(&self) {
        self.0.lock().retain(|(_, since)| since.elapsed() < UNUSED_TIME_MAX);
    }

    fn take(&self) -> io::Result<Warden> {
        loop {
            let Some((mut warden, _)) = self.0.lock().pop() else { break };
            if warden.process.try_wait()?.is_none() {
                return Ok(warden);
            }
        }
        Warden::start()
    }
}

impl Warden {
    fn start() -> io::Result<Self> {
        let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        // This path still works after an upgrade has replaced the program's file. In a group of its own, the warden
        // outlives a signal to the worker's.
        let mut command = Command::new("/proc/self/exe");
        command.arg0(warden::PROGRAM_NAME).process_group(0).stdin(OwnedFd::from(theirs)).stdout(Stdio::null());
        Ok(Self { socket: BufReader::with_capacity(256, UnixStream::from_std(ours)?), process: command.spawn()? })
    }

    async fn launch(&mut self, launch: Launch, streams: [OwnedFd; 3]) -> io::Result<()> {
        let (frame, socket) = (warden::frame(&launch), self.socket.get_mut());
        let send = || {
            let descriptors = streams.each_ref().map(AsFd::as_fd);
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
            let mut ancillary = SendAncillaryBuffer::new(&mut space);
            ancillary.push(SendAncillaryMessage::ScmRights(&descriptors));
            Ok(sendmsg(&*socket, &[IoSlice::new(&frame)], &mut ancillary, SendFlags::NOSIGNAL)?)
        };
        let sent = socket.async_io(Interest::WRITABLE, send).await?;
        socket.write_all(&frame[sent..]).await
    }

    async fn news(&mut self) -> io::Result<News> {
        let mut encoded = vec![0; self.socket.read_u32_le().await? as usize];
        self.socket.read_exact(&mut encoded).await?;
        wire::decode(&encoded).map_err(io::Error::other)
    }
}
