//! The network interface: authenticated connections that carry frames.
//!
//! TCP keeps frames in order, but nothing may rest on that: the simulator also loses, repeats and reorders them.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use pactfs_types::{Format, Identity};

use crate::FileSpan;

/// A large body is received so far into a page, as a block's part lies in its file. So it can be [written](crate::File::write_past_cache)
/// without a copy.
pub const BULK_BODY_PAGE_OFFSET: usize = 256;

/// The most bytes in a frame. A peer that announces more is disconnected.
pub const FRAME_BYTES_MAX: usize = 64 << 20;

#[derive(Clone, Debug, Default)]
pub struct Frame {
    /// Pairs an answer with its call.
    pub call: u64,
    /// An encoded message.
    pub head: Bytes,
    /// Bulk bytes, which no encoder copies.
    pub body: Bytes,
}

impl Frame {
    const WITHDRAWAL: u64 = 1 << 63;

    /// Says that nobody waits for the answer to `call` any more. It is only advice, and has no answer.
    pub fn withdrawing(call: u64) -> Self {
        Self { call: call | Self::WITHDRAWAL, ..Self::default() }
    }

    /// The call that this withdraws, if it is such a frame.
    pub fn withdrawn(&self) -> Option<u64> {
        (self.call & Self::WITHDRAWAL != 0).then_some(self.call ^ Self::WITHDRAWAL)
    }
}

/// The network as one identity sees it.
pub trait Network: Send + Sync + 'static {
    fn identity(&self) -> &Identity;
    fn connect(&self, addr: &str) -> BoxFuture<'static, io::Result<Connection>>;
    /// A connection for heartbeats and leases, which both ends may serve on threads that do nothing else.
    fn connect_vital(&self, addr: &str) -> BoxFuture<'static, io::Result<Connection>> {
        self.connect(addr)
    }
    /// A connection that may take a shorter way than the network, if `addr` is on this machine.
    fn connect_near(&self, addr: &str) -> BoxFuture<'static, io::Result<Connection>> {
        self.connect(addr)
    }
    /// How long a dial is worth waiting for before it is begun again.
    fn dial_time_max(&self) -> Duration {
        Duration::from_secs(5)
    }
    fn listen(&self, addr: &str) -> io::Result<Box<dyn Listener>>;
}

pub trait Listener: Send + 'static {
    /// The address listened on, with the port filled in if 0 was asked for.
    fn addr(&self) -> String;
    /// The next peer that has proved who it is. Safe to cancel.
    fn accept(&mut self) -> BoxFuture<'_, Connection>;
}

/// Closes when `receiver` is dropped.
pub struct Connection {
    pub peer: Arc<Identity>,
    /// The newest that both ends know.
    pub format: Format,
    pub sender: Arc<dyn FrameSender>,
    pub receiver: Box<dyn FrameReceiver>,
    /// Whether it closes by itself when the network is cut. If so, silence on it means only that the peer is slow.
    pub detects_cuts: bool,
}

pub trait FrameSender: Send + Sync + 'static {
    /// Queues a frame, or drops it if the connection has closed. Callers bound the queue with [`Self::has_room`] and [`Self::room`].
    fn send(&self, frame: Frame);
    /// As [`Self::send`], but the frame may wait for [`Self::flush`]. Together they spare the waking of another task.
    fn queue(&self, frame: Frame) {
        self.send(frame);
    }
    /// As [`Self::queue`], for a frame whose body goes on with these ranges of files. Any that cannot be read is sent as zeros.
    fn queue_with_spans(&self, frame: Frame, spans: Vec<FileSpan>) {
        let mut body = frame.body.to_vec();
        for FileSpan { file, offset, bytes } in spans {
            if file.read_onto(offset, bytes, &mut body).is_err() {
                body.resize(body.len() + bytes, 0);
            }
        }
        self.queue(Frame { body: body.into(), ..frame });
    }
    /// Writes what is queued on the caller's thread, as far as that needs no waiting. The rest follows by itself.
    fn flush(&self) {}
    /// Whether the queue is short enough to add to.
    fn has_room(&self) -> bool;
    /// Waits until it is, or the connection has closed.
    fn room(&self) -> BoxFuture<'_, ()>;

    /// How many bytes of large frames the connection has carried so far, either way. It grows while one is under way.
    fn bulk_bytes(&self) -> u64 {
        0
    }

    /// Whether a frame has lately been getting on, but slowly, either way.
    fn is_slow(&self) -> bool {
        false
    }

    /// Says whether nothing is awaited from the peer. A connection at rest need send nothing to look for a cut.
    fn set_resting(&self, _is_resting: bool) {}
}

pub trait FrameReceiver: Send + 'static {
    /// The next frame, or `None` once the connection has closed. Safe to cancel.
    fn receive(&mut self) -> BoxFuture<'_, Option<Frame>>;
}
