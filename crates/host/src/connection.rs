//! Authenticated connections that carry frames.
//!
//! TCP keeps frames in order, but nothing may rest on that: the simulator also loses, repeats and reorders them.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use pactfs_types::Identity;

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

/// The network as one identity sees it.
pub trait Network: Send + Sync + 'static {
    fn identity(&self) -> &Identity;
    fn connect(&self, addr: &str) -> BoxFuture<'static, io::Result<Connection>>;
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
    pub sender: Arc<dyn FrameSender>,
    pub receiver: Box<dyn FrameReceiver>,
    /// Whether it closes by itself when the network is cut. If so, silence on it means only that the peer is slow.
    pub detects_cuts: bool,
}

pub trait FrameSender: Send + Sync + 'static {
    /// Queues a frame, or drops it if the connection has closed. Callers bound the queue with the two calls below.
    fn send(&self, frame: Frame);
    /// Whether the queue is short enough to add to.
    fn has_room(&self) -> bool;
    /// Waits until it is, or the connection has closed.
    fn room(&self) -> BoxFuture<'_, ()>;
}

pub trait FrameReceiver: Send + 'static {
    /// The next frame, or `None` once the connection has closed. Safe to cancel.
    fn receive(&mut self) -> BoxFuture<'_, Option<Frame>>;
}
