//! Failure detection for one TCP connection: telling a cut network from a slow peer.
//!
//! TCP doubles its pause each time that nothing is acknowledged, so a connection that has lived through a cut stays
//! stuck for about as long again after it. A new one would work at once. A call's timeout cannot decide to replace it:
//! a caller may stop waiting before that, and a peer that is only slow would be given handshakes on top of its load.
//!
//! So we ask the kernel. The peer's machine acknowledges bytes and probes however busy or paused its process is, even
//! when it has no room for more. Only the end that dialed watches, since only it can dial again. Its keepalive probes
//! also reveal a cut that holds up nothing but the peer's answer.

use std::io;
use std::os::fd::AsRawFd;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::net::sockopt;
use tokio::net::TcpStream;
use tokio::time::{Interval, MissedTickBehavior, interval};

/// How often a quiet connection gets a keepalive probe, and how often we check it.
const PERIOD: Duration = Duration::from_secs(1);
/// Up to here TCP tries again soon enough by itself: after 0.2, 0.6, 1.4 and 3 s, but then not until 6.2 s.
const SILENCE_MAX: Duration = Duration::from_secs(4);
/// The latest try may still be on its way, and a peer that has had no room for long is probed only rarely.
const UNANSWERED_TRIES_MIN: u8 = 2;

pub(crate) struct CutDetector(Interval);

impl CutDetector {
    pub fn new(stream: &TcpStream) -> io::Result<Self> {
        sockopt::set_tcp_keepidle(stream, PERIOD)?;
        sockopt::set_tcp_keepintvl(stream, PERIOD)?;
        let mut looks = interval(PERIOD);
        looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Ok(Self(looks))
    }

    /// Ready once `stream` is cut off.
    pub fn poll(&mut self, stream: &TcpStream, cx: &mut Context<'_>) -> Poll<io::Error> {
        loop {
            ready!(self.0.poll_tick(cx));
            if is_cut(stream) {
                // Or the kernel would keep our unsent megabytes, and deliver them long after anybody wants them.
                _ = sockopt::set_socket_linger(stream, Some(Duration::ZERO));
                return Poll::Ready(io::Error::new(io::ErrorKind::TimedOut, "the network to it is cut"));
            }
        }
    }
}

fn is_cut(stream: &TcpStream) -> bool {
    let mut bytes = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct holds only integers, and the kernel writes at most `bytes` of it. A failure leaves the zeros.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut bytes);
        info
    };
    info.tcpi_retransmits.max(info.tcpi_probes) >= UNANSWERED_TRIES_MIN
        && Duration::from_millis(info.tcpi_last_ack_recv.into()) >= SILENCE_MAX
}
