//! A TCP socket that is read in large pieces, and holds no memory while it is idle.
//!
//! rustls reads a few KiB at a time, which would be one system call each. But a node may have thousands of connections,
//! nearly all of them silent, so a socket has a buffer only until its bytes have been taken.

use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::cut::CutDetector;

const READ_BYTES: usize = 128 << 10;
const UNSENT_BYTES_MAX: libc::c_int = 256 << 10;

pub(crate) struct Socket {
    stream: TcpStream,
    unread: BytesMut,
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
        // Only to free, in the end, the sockets of machines that vanished. Nothing waits for this.
        sockopt::set_socket_keepalive(&stream, true)?;
        sockopt::set_tcp_keepidle(&stream, Duration::from_secs(60))?;
        Ok(Self { stream, unread: BytesMut::new(), cut_detector: None })
    }

    /// From now on, a read that waits fails if the network to the peer is cut.
    pub fn detect_cuts(&mut self) -> io::Result<()> {
        self.cut_detector = Some(CutDetector::new(&self.stream)?);
        Ok(())
    }

    pub fn detects_cuts(&self) -> bool {
        self.cut_detector.is_some()
    }

    fn poll_fill(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.stream.poll_read_ready(cx))?;
        let mut buffer = BytesMut::with_capacity(READ_BYTES);
        ready!(pin!(self.stream.read_buf(&mut buffer)).poll(cx))?;
        self.unread = buffer;
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.unread.is_empty() && this.poll_fill(cx)?.is_pending() {
            return this
                .cut_detector
                .as_mut()
                .map_or(Poll::Pending, |detector| detector.poll(&this.stream, cx).map(Err));
        }
        let unread = &mut this.unread;
        let bytes = unread.len().min(out.remaining());
        out.put_slice(&unread[..bytes]);
        unread.advance(bytes);
        if unread.is_empty() {
            *unread = BytesMut::new();
        }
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
