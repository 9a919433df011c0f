//! Failure detection for one TCP connection: telling a cut network from a slow peer.
//!
//! TCP doubles its pause each time that nothing is acknowledged, so a connection that has lived through a cut stays
//! stuck for about as long again after it. A new one would work at once. A call's timeout cannot decide to replace it:
//! a caller may stop waiting before that, and a peer that is only slow would be given handshakes on top of its load.
//!
//! So we ask the kernel. The peer's machine acknowledges bytes and probes however busy or paused its process is, even
//! when it has no room for more. Only the end that dialed watches, since only it can dial again. Its keepalive probes
//! also reveal a cut that holds up nothing but the peer's answer. They stop while the connection is *at rest*, with no
//! call but long polls waiting, since in a large cluster each machine has a thousand such connections.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::task::AtomicWaker;
use rustix::net::sockopt;
use tokio::net::TcpStream;
use tokio::time::{Interval, MissedTickBehavior, interval};

/// How often a quiet connection gets a keepalive probe, and how often we check it.
const PERIOD: Duration = Duration::from_secs(1);
/// Up to here TCP tries again soon enough by itself: after 0.2, 0.6, 1.4 and 3 s, but then not until 6.2 s.
const SILENCE_MAX: Duration = Duration::from_secs(4);
/// The latest try may still be on its way, and a peer that has had no room for long is probed only rarely.
const UNANSWERED_TRIES_MIN: u8 = 2;
/// A connection that was at rest has been silent for long, so a few lost packets would otherwise pass for a cut.
const TROUBLED_LOOKS_MIN: u32 = 3;
/// This only frees, in the end, the sockets of machines that vanished. Nothing waits for it.
pub(crate) const RESTING_PROBE_GAP: Duration = Duration::from_secs(300);

/// What a connection's callers tell its detector.
#[derive(Default)]
pub(crate) struct Activity {
    is_resting: AtomicBool,
    /// Whether a call has been made since the detector last asked.
    was_used: AtomicBool,
    /// Wakes a detector that has stopped its timer.
    detector: AtomicWaker,
}

impl Activity {
    pub fn set_resting(&self, is_resting: bool) {
        self.is_resting.store(is_resting, Ordering::Relaxed);
        if !is_resting && !self.was_used.swap(true, Ordering::AcqRel) {
            self.detector.wake();
        }
    }

    fn take_use(&self) -> bool {
        self.was_used.swap(false, Ordering::AcqRel)
    }
}

pub(crate) struct CutDetector {
    looks: Interval,
    is_resting: bool,
    /// At rest, with all its bytes acknowledged, there is nothing to look for until the next call.
    is_stopped: bool,
    /// How many looks in a row have found something unanswered.
    troubled_looks: u32,
}

impl CutDetector {
    pub fn new(stream: &TcpStream) -> io::Result<Self> {
        sockopt::set_tcp_keepidle(stream, PERIOD)?;
        sockopt::set_tcp_keepintvl(stream, PERIOD)?;
        let mut looks = interval(PERIOD);
        looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Ok(Self { looks, is_resting: false, is_stopped: false, troubled_looks: 0 })
    }

    /// Ready once `stream` is cut off.
    pub fn poll(&mut self, stream: &TcpStream, activity: &Activity, cx: &mut Context<'_>) -> Poll<io::Error> {
        loop {
            if self.is_stopped {
                activity.detector.register(cx.waker());
                if !activity.was_used.load(Ordering::Acquire) {
                    return Poll::Pending;
                }
                self.is_stopped = false;
                self.looks.reset();
            }
            ready!(self.looks.poll_tick(cx));
            if let Err(error) = self.look(stream, activity) {
                // Or the kernel would keep our unsent megabytes, and deliver them long after anybody wants them.
                _ = sockopt::set_socket_linger(stream, Some(Duration::ZERO));
                return Poll::Ready(error);
            }
        }
    }

    fn look(&mut self, stream: &TcpStream, activity: &Activity) -> io::Result<()> {
        let (was_used, is_resting) = (activity.take_use(), activity.is_resting.load(Ordering::Relaxed));
        if std::mem::replace(&mut self.is_resting, is_resting) != is_resting {
            sockopt::set_tcp_keepidle(stream, if is_resting { RESTING_PROBE_GAP } else { PERIOD })?;
        }
        let info = tcp_info(stream);
        let tries = info.tcpi_retransmits.max(info.tcpi_probes);
        let silence = Duration::from_millis(info.tcpi_last_ack_recv.into());
        self.is_stopped = is_resting && !was_used && tries == 0 && info.tcpi_unacked == 0;
        self.troubled_looks = if tries > 0 { self.troubled_looks + 1 } else { 0 };
        if tries >= UNANSWERED_TRIES_MIN && silence >= SILENCE_MAX && self.troubled_looks >= TROUBLED_LOOKS_MIN {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "the network to it is cut"));
        }
        Ok(())
    }
}

fn tcp_info(stream: &TcpStream) -> libc::tcp_info {
    let mut bytes = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct holds only integers, and the kernel writes at most `bytes` of it. A failure leaves the zeros.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut bytes);
        info
    }
}
