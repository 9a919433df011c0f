//! Sending ranges of files from the page cache, as the end of a frame's body.
//!
//! To a Unix socket they go by `sendfile`, so the receiver's read is the only copy. For TLS they are read a piece at a time, and
//! each is encrypted while it is in the processor's cache.
//!
//! The frame's length has been sent already, so whatever cannot be read is sent as zeros. The receiver must check sums.

use std::io;
use std::time::Duration;

use bytes::Buf;
use pactfs_host::FileSpan;
use tokio::io::{AsyncWrite, AsyncWriteExt, Interest, WriteHalf};
use tokio::net::UnixStream;
use tokio::net::unix::OwnedWriteHalf;
use tokio::time::Instant;

const PIECE_BYTES: usize = 256 << 10;
/// Pages that were in the cache so lately are taken to be there still. `sendfile` would wait for the disk on this thread.
const CACHED_FOR: Duration = Duration::from_millis(50);

/// The writing half of a connection.
pub(crate) trait Outlet: AsyncWrite + Unpin + Send + 'static {
    /// The socket, if bytes go to it as they are.
    fn bare_socket(&self) -> Option<&UnixStream> {
        None
    }
}

impl<S: AsyncWrite + Send + 'static> Outlet for WriteHalf<S> {}

impl Outlet for OwnedWriteHalf {
    fn bare_socket(&self) -> Option<&UnixStream> {
        Some(self.as_ref())
    }
}

pub(crate) struct QueuedSpan {
    rest: FileSpan,
    cached_at: Instant,
}

impl QueuedSpan {
    pub fn new(span: FileSpan) -> Self {
        Self { rest: span, cached_at: Instant::now() }
    }

    pub fn bytes_left(&self) -> usize {
        self.rest.bytes
    }

    /// Writes all that is `gathered`, and then some of the span. Returns how much that was.
    pub async fn write_some(&mut self, outlet: &mut impl Outlet, gathered: &mut Vec<u8>) -> io::Result<usize> {
        if outlet.bare_socket().is_some() {
            outlet.write_all(&std::mem::take(gathered)).await?;
        }
        let sent = if let Some(socket) = outlet.bare_socket() { self.send_file(socket).await } else { None };
        let bytes = match sent {
            Some(bytes) => bytes,
            None => {
                let (before, piece) = (std::mem::take(gathered), self.read_piece().await?);
                outlet.write_all_buf(&mut Buf::chain(&before[..], &piece[..])).await.map(|()| piece.len())?
            }
        };
        self.rest.offset += bytes as u64;
        self.rest.bytes -= bytes;
        Ok(bytes)
    }

    /// `None` after any trouble. Reading and writing then tell whether that is the file's or the socket's.
    async fn send_file(&mut self, socket: &UnixStream) -> Option<usize> {
        let Self { rest: FileSpan { file, offset, bytes }, cached_at } = self;
        let descriptor = file.descriptor()?;
        let send = || {
            if cached_at.elapsed() > CACHED_FOR {
                *cached_at = file.is_cached(*offset, *bytes).then(Instant::now).ok_or(io::ErrorKind::NotFound)?;
            }
            Ok(rustix::fs::sendfile(socket, descriptor, Some(&mut { *offset }), *bytes)?)
        };
        socket.async_io(Interest::WRITABLE, send).await.ok().filter(|&sent| sent > 0)
    }

    async fn read_piece(&self) -> io::Result<Vec<u8>> {
        let (offset, bytes, mut piece) = (self.rest.offset, self.rest.bytes.min(PIECE_BYTES), Vec::new());
        // Even a read that refuses to wait has the disk fetch what is missing, and sleeps if the device's queue is full.
        let is_cached = self.cached_at.elapsed() <= CACHED_FOR || self.rest.file.is_cached(offset, bytes);
        if is_cached && self.rest.file.read_cached_onto(offset, bytes, &mut piece).is_ok() {
            return Ok(piece);
        }
        let file = self.rest.file.clone();
        let read = move || file.read_onto(offset, bytes, &mut piece).map_or_else(|_| vec![0; bytes], |()| piece);
        Ok(tokio::task::spawn_blocking(read).await?)
    }
}
