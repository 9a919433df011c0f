//! Keeping the descriptors that a participant passes away from the owner's threads.
//!
//! Whoever reads past such a descriptor, or closes the socket that it waits in, may be the last to close it. For a
//! socket that lingers, that takes as long as its sender likes. So the owner looks before it reads, hangs up on whoever
//! passes one, and leaves all that is unread to a thread that nobody waits for. A signal ends the lingering, so that
//! such threads do not pile up.

use std::io::IoSliceMut;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::os::unix::thread::JoinHandleExt;
use std::sync::Once;
use std::time::Duration;
use std::{io, thread};

use rustix::io::Errno;
use rustix::net::{RecvAncillaryBuffer, RecvFlags, ReturnFlags, SocketFlags};
use tokio::net::UnixListener;

/// The most that is looked at in one go.
pub const LOOK_BYTES: usize = 64 << 10;
const NUDGE_GAP: Duration = Duration::from_millis(1);

/// How many bytes can be read now, of at most `bytes_max` and [`LOOK_BYTES`], with no descriptor among them.
pub fn plain_bytes(socket: &UnixStream, bytes_max: usize) -> Result<usize, Errno> {
    let mut bytes = [0; LOOK_BYTES];
    let room = &mut [IoSliceMut::new(&mut bytes[..bytes_max.min(LOOK_BYTES)])];
    let seen = rustix::net::recvmsg(socket, room, &mut RecvAncillaryBuffer::default(), RecvFlags::PEEK)?;
    if seen.flags.contains(ReturnFlags::CTRUNC) { Err(Errno::PROTO) } else { Ok(seen.bytes) }
}

/// Afterwards, closing `socket` does not wait.
pub fn hang_up(socket: &UnixStream) {
    _ = socket.shutdown(Shutdown::Read);
    if rustix::io::ioctl_fionread(socket) != Ok(0)
        && let Ok(unread) = socket.try_clone()
    {
        _ = discarding_thread().spawn(move || discard(unread));
    }
}

fn discarding_thread() -> thread::Builder {
    thread::Builder::new().name("discard".into())
}

fn discard(mut unread: UnixStream) -> io::Result<()> {
    static HANDLER: Once = Once::new();
    HANDLER.call_once(handle_urgent_signal);
    let reading = discarding_thread().spawn(move || io::copy(&mut unread, &mut io::sink()))?;
    while !reading.is_finished() {
        // SAFETY: the thread has been neither joined nor detached, so its handle is good.
        unsafe { libc::pthread_kill(reading.as_pthread_t() as libc::pthread_t, libc::SIGURG) };
        thread::sleep(NUDGE_GAP);
    }
    Ok(())
}

/// By default it is ignored, and then it interrupts nothing. A program's own handler serves as well as ours.
fn handle_urgent_signal() {
    extern "C" fn do_nothing(_: libc::c_int) {}
    // SAFETY: zero is valid for `sigaction`, and the handler does nothing.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGURG, std::ptr::null(), &raw mut action);
        if matches!(action.sa_sigaction, libc::SIG_DFL | libc::SIG_IGN) {
            libc::signal(libc::SIGURG, do_nothing as extern "C" fn(libc::c_int) as libc::sighandler_t);
        }
    }
}

/// When it is dropped, it hangs up in that way on those who have yet to be accepted.
pub struct WaryListener(pub UnixListener);

impl Drop for WaryListener {
    fn drop(&mut self) {
        _ = rustix::net::shutdown(&self.0, rustix::net::Shutdown::Read);
        while let Ok(waiting) = rustix::net::accept_with(&self.0, SocketFlags::CLOEXEC) {
            hang_up(&waiting.into());
        }
    }
}
