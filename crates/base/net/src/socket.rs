//! Buffered reading of a TCP socket, from a buffer that is shared so that an idle socket holds no memory.
//!
//! rustls reads a few KiB at a time, which would be one system call each. But a node may have thousands of connections,
//! nearly all of them silent, so a socket borrows its thread's buffer only until its bytes have been taken.
//!
//! In the middle of a large frame the kernel is given a *low-water mark*, so that the reader is woken once for half a
//! MiB and not for each packet.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::cut::{Activity, CutDetector, RESTING_PROBE_GAP};

const READ_BYTES: usize = 128 << 10;
const UNSENT_BYTES_MAX: libc::c_int = 256 << 10;
/// Marks are multiples of this. It is more than a TLS record, most of which rustls may have taken already.
const LOW_WATER_STEP_BYTES: usize = 64 << 10;
const LOW_WATER_BYTES_MAX: usize = 512 << 10;

thread_local! {
    static SPARE_BUFFER: Cell<BytesMut> = Cell::default();
}

/// How many more bytes a socket's reader needs before it can do anything, which its peer is bound to send.
#[derive(Clone, Default)]
pub(crate) struct AwaitedBytes(Arc<Awaited>);

#[derive(Default)]
struct Awaited {
    bytes: AtomicUsize,
    activity: Activity,
}

impl AwaitedBytes {
    pub fn set(&self, bytes: usize) {
        self.0.bytes.store(bytes, Ordering::Relaxed);
    }

    pub fn set_resting(&self, is_resting: bool) {
        self.0.activity.set_resting(is_resting);
    }

    fn low_water_bytes(&self) -> usize {
        let steps = self.0.bytes.load(Ordering::Relaxed) / LOW_WATER_STEP_BYTES;
        (steps.saturating_sub(1) * LOW_WATER_STEP_BYTES).clamp(1, LOW_WATER_BYTES_MAX)
    }
}

pub(crate) struct Socket {
    stream: TcpStream,
    unread: BytesMut,
    pub awaited: AwaitedBytes,
    /// As the kernel was last told.
    low_water_bytes: usize,
    cut_detector: Option<CutDetector>,
}

impl Socket {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        // What the kernel has taken and not sent is out of sight, and would pass for a transfer that has stopped.
        // SAFETY: the call reads one integer, which outlives it. Where it fails, a slow link is only harder to tell from a stall.
        unsafe {
            let (value, bytes) = (&UNSENT_BYTES_MAX as *const libc::c_int, size_of::<libc::c_int>() as libc::socklen_t);
            libc::setsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT, value.cast(), bytes);
        }
        sockopt::set_socket_keepalive(&stream, true)?;
        sockopt::set_tcp_keepidle(&stream, RESTING_PROBE_GAP)?;
        Ok(Self {
            stream,
            unread: BytesMut::new(),
            awaited: AwaitedBytes::default(),
            low_water_bytes: 1,
            cut_detector: None,
        })
    }

    /// From now on, a read that waits fails if the network to the peer is cut.
    pub fn detect_cuts(&mut self) -> io::Result<()> {
        self.cut_detector = Some(CutDetector::new(&self.stream)?);
        Ok(())
    }

    /// Its own address, and its peer's.
    pub fn addrs(&self) -> io::Result<(SocketAddr, SocketAddr)> {
        Ok((self.stream.local_addr()?, self.stream.peer_addr()?))
    }

    pub fn detects_cuts(&self) -> bool {
        self.cut_detector.is_some()
    }

    fn poll_fill(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.stream.poll_read_ready(cx))?;
        self.unread = SPARE_BUFFER.take();
        self.unread.reserve(READ_BYTES);
        let polled = pin!(self.stream.read_buf(&mut self.unread)).poll(cx);
        self.return_empty_buffer();
        polled.map_ok(drop)
    }

    fn return_empty_buffer(&mut self) {
        if self.unread.is_empty() && self.unread.try_reclaim(READ_BYTES) {
            SPARE_BUFFER.set(std::mem::take(&mut self.unread));
        }
    }

    /// Call it before every wait. If that many bytes have come already, the kernel says so at once.
    fn update_low_water(&mut self) -> io::Result<()> {
        let bytes = self.awaited.low_water_bytes();
        if bytes != self.low_water_bytes {
            let (socket, mark) = (self.stream.as_raw_fd(), bytes as libc::c_int);
            let mark_bytes = size_of_val(&mark) as libc::socklen_t;
            // SAFETY: the kernel only reads the integer.
            let result = unsafe {
                libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, (&raw const mark).cast(), mark_bytes)
            };
            match result {
                0 => self.low_water_bytes = bytes,
                // A mark that stays too high would keep the last bytes from us for ever.
                _ if bytes < self.low_water_bytes => return Err(io::Error::last_os_error()),
                _ => {}
            }
        }
        Ok(())
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.unread.is_empty() && this.poll_fill(cx)?.is_pending() {
            this.update_low_water()?;
            return this
                .cut_detector
                .as_mut()
                .map_or(Poll::Pending, |detector| detector.poll(&this.stream, &this.awaited.0.activity, cx).map(Err));
        }
        let unread = &mut this.unread;
        let bytes = unread.len().min(out.remaining());
        out.put_slice(&unread[..bytes]);
        unread.advance(bytes);
        this.return_empty_buffer();
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn sockets_read_in_small_pieces_lose_no_bytes_and_hold_nothing_once_idle() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sockets = Vec::new();
        for number in 0..3 {
            let mut peer = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let socket = Socket::new(listener.accept().await.unwrap().0).unwrap();
            let sent: Vec<u8> = (0..3 * READ_BYTES).map(|place| (place % 251 + number) as u8).collect();
            let sending = sent.clone();
            sockets.push((socket, sent, tokio::spawn(async move { peer.write_all(&sending).await.map(|()| peer) })));
        }
        let mut piece = [0; 3 << 10];
        for start in (0..3 * READ_BYTES).step_by(piece.len()) {
            for (socket, sent, _) in &mut sockets {
                socket.read_exact(&mut piece).await.unwrap();
                assert!(sent[start..].starts_with(&piece));
            }
        }
        for (mut socket, _, peer) in sockets {
            assert!(socket.read(&mut piece).now_or_never().is_none());
            assert!(!socket.unread.try_reclaim(1));
            drop(peer.await.unwrap().unwrap());
            assert_eq!(socket.read(&mut piece).await.unwrap(), 0);
        }
    }
}
