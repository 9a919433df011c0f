//! Length-prefixed framing on a byte stream. A frame is a call number (8 bytes), the lengths of its head and its body
//! (4 each, little-endian), the head, and the body.
//!
//! Senders only queue. One task writes whatever has gathered meanwhile, so small frames share a TLS record and a
//! system call under load, and wait for nothing when there is none. A sender that has nothing else to do can *flush*: it then
//! takes that task's turn itself. Neither end holds a buffer while it is idle.
//!
//! A sender cannot see its bytes move once they are in the buffers on the way, which on a slow link hold minutes' worth. So
//! while a frame is slow to arrive its receiver keeps saying so, in empty frames that go no further than this module.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::task::AtomicWaker;
use pactfs_host::{
    BULK_BODY_PAGE_OFFSET, BoxFuture, Connection, FRAME_BYTES_MAX, FileSpan, Frame, FrameReceiver, FrameSender,
    PAGE_BYTES,
};
use pactfs_types::{Format, Identity};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::formats;
use crate::shares::{Held, ResourceShare};
use crate::socket::AwaitedBytes;
use crate::spans::{Outlet, QueuedSpan};

/// About what an idle connection takes, with its TLS state.
const IDLE_BYTES: usize = 32 << 10;
const PREFIX_BYTES: usize = 16;
const QUEUE_BYTES_MAX: usize = 8 << 20;
/// Answers to calls that were already taken in cannot wait for room. A peer that leaves this much unread is dropped.
const UNREAD_BYTES_MAX: usize = 512 << 20;
/// Parts of frames below this size are gathered in a buffer, on both ends; larger ones bypass it.
const GATHER_BYTES: usize = 16 << 10;
/// A body of this size is received at [`BULK_BODY_PAGE_OFFSET`].
const PLACED_BYTES_MIN: usize = 256 << 10;

/// The call number of the word that a frame is still arriving.
const STILL_ARRIVING: u64 = u64::MAX;
const STILL_ARRIVING_GAP: Duration = Duration::from_millis(250);
/// How long that word holds. It comes only with a whole TLS record, of 16 KiB, and a crowded link loses packets.
const STILL_ARRIVING_LIFE: Duration = Duration::from_secs(15);

/// Frames that are arriving, and those that wait to be written, count against `share`.
pub(crate) fn connection(
    (reader, writer): (impl AsyncRead + Unpin + Send + 'static, impl Outlet),
    awaited: AwaitedBytes,
    peer: Identity,
    format: Format,
    share: ResourceShare,
) -> Connection {
    let peer = Arc::new(peer);
    let idle = share.hold(IDLE_BYTES);
    let outbox = Arc::new(SendQueue { share, awaited: awaited.clone(), ..SendQueue::default() });
    let sender = outbox.clone();
    *outbox.writer.work.lock() = Some(Box::pin(async move {
        _ = write_all(&sender, writer).await;
        sender.close();
    }));
    let writer = outbox.writer.clone();
    tokio::spawn(poll_fn(move |cx| {
        writer.task.register(cx.waker());
        writer.advance(&mut writer.work.lock())
    }));
    let receiver = Receiver {
        reader,
        peer: peer.clone(),
        format,
        buffer: BytesMut::new(),
        arriving: None,
        idle,
        awaited,
        outbox: outbox.clone(),
    };
    Connection { peer, format, sender: outbox, receiver: Box::new(receiver), detects_cuts: false }
}

#[derive(Default)]
struct SendQueue {
    share: ResourceShare,
    awaited: AwaitedBytes,
    queue: Mutex<QueuedFrames>,
    writer: Arc<Writer>,
    drained: Notify,
    bulk_bytes: AtomicU64,
    /// When either end last said so.
    still_arriving: Mutex<Option<Instant>>,
}

/// The writing of a connection, which any thread may advance. Whatever it has to wait for wakes its own task.
#[derive(Default)]
struct Writer {
    work: Mutex<Option<BoxFuture<'static, ()>>>,
    task: AtomicWaker,
}

impl Writer {
    fn advance(self: &Arc<Self>, work: &mut Option<BoxFuture<'static, ()>>) -> Poll<()> {
        let waker = Waker::from(self.clone());
        work.take_if(|work| work.as_mut().poll(&mut Context::from_waker(&waker)).is_ready());
        if work.is_some() { Poll::Pending } else { Poll::Ready(()) }
    }
}

impl Wake for Writer {
    fn wake(self: Arc<Self>) {
        self.task.wake();
    }
}

#[derive(Default)]
struct QueuedFrames {
    frames: Vec<(Frame, Vec<QueuedSpan>, Held)>,
    /// Whether the writer's task has been woken for them.
    is_announced: bool,
    /// Counts frames being written too.
    bytes: usize,
    closed: bool,
    /// Closed for [`UNREAD_BYTES_MAX`], or for its share. After a failed write, what the peer has sent is still worth receiving.
    is_overrun: bool,
}

impl SendQueue {
    fn close(&self) {
        let mut queue = self.queue.lock();
        *queue = QueuedFrames { closed: true, is_overrun: queue.is_overrun, ..QueuedFrames::default() };
        self.drained.notify_waiters();
    }

    fn push(&self, frame: Frame, spans: Vec<QueuedSpan>, announce: bool) {
        let mut queue = self.queue.lock();
        if queue.closed {
            return;
        }
        queue.bytes += size_of(&frame, &spans);
        let Some(held) = self.share.hold(size_of(&frame, &spans)).filter(|_| queue.bytes <= UNREAD_BYTES_MAX) else {
            tracing::warn!("closing a connection whose peer does not read its answers");
            queue.is_overrun = true;
            drop(queue);
            return self.close();
        };
        queue.frames.push((frame, spans, held));
        let is_first = announce && !std::mem::replace(&mut queue.is_announced, true);
        drop(queue);
        if is_first {
            self.writer.task.wake();
        }
    }

    /// It needs no waker, since whoever adds a frame sees to it that the writer is advanced.
    fn take_frames(&self) -> Poll<Vec<(Frame, Vec<QueuedSpan>, Held)>> {
        let mut queue = self.queue.lock();
        queue.is_announced = false;
        if queue.frames.is_empty() { Poll::Pending } else { Poll::Ready(std::mem::take(&mut queue.frames)) }
    }

    fn written(&self, bytes: usize) {
        let mut queue = self.queue.lock();
        let was_full = queue.bytes >= QUEUE_BYTES_MAX;
        queue.bytes = queue.bytes.saturating_sub(bytes);
        if was_full && queue.bytes < QUEUE_BYTES_MAX {
            self.drained.notify_waiters();
        }
    }
}

fn size_of(frame: &Frame, spans: &[QueuedSpan]) -> usize {
    PREFIX_BYTES + frame.head.len() + frame.body.len() + spans.iter().map(QueuedSpan::bytes_left).sum::<usize>()
}

impl FrameSender for SendQueue {
    fn set_resting(&self, is_resting: bool) {
        self.awaited.set_resting(is_resting);
    }

    fn send(&self, frame: Frame) {
        self.push(frame, Vec::new(), true);
    }

    fn queue(&self, frame: Frame) {
        self.push(frame, Vec::new(), false);
    }

    fn queue_with_spans(&self, frame: Frame, spans: Vec<FileSpan>) {
        self.push(frame, spans.into_iter().map(QueuedSpan::new).collect(), false);
    }

    fn flush(&self) {
        if self.queue.lock().frames.is_empty() {
            return;
        }
        let is_seen_to =
            self.writer.work.try_lock().is_some_and(|mut work| self.writer.advance(&mut work).is_pending());
        if !is_seen_to {
            self.writer.task.wake();
        }
    }

    fn has_room(&self) -> bool {
        self.queue.lock().bytes < QUEUE_BYTES_MAX
    }

    fn bulk_bytes(&self) -> u64 {
        self.bulk_bytes.load(Ordering::Relaxed)
    }

    fn is_slow(&self) -> bool {
        self.still_arriving.lock().is_some_and(|said| said.elapsed() < STILL_ARRIVING_LIFE)
    }

    fn room(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            loop {
                let drained = pin!(self.drained.notified());
                if self.has_room() {
                    return;
                }
                drained.await;
            }
        })
    }
}

async fn write_all(outbox: &SendQueue, mut writer: impl Outlet) -> io::Result<()> {
    loop {
        let frames = poll_fn(|_| outbox.take_frames()).await;
        let small_bytes = frames.iter().map(|(frame, ..)| size_of(frame, &[]).min(GATHER_BYTES)).sum::<usize>();
        let (mut gathered, mut bytes) = (Vec::with_capacity(small_bytes.min(5 * GATHER_BYTES)), 0);
        for (frame, spans, _held) in frames {
            let frame_bytes = size_of(&frame, &spans);
            gathered.put_u64_le(frame.call);
            gathered.put_u32_le(frame.head.len() as u32);
            gathered.put_u32_le((frame_bytes - PREFIX_BYTES - frame.head.len()) as u32);
            for part in [&frame.head, &frame.body] {
                if part.len() < GATHER_BYTES {
                    gathered.extend_from_slice(part);
                } else {
                    let mut rest = Buf::chain(&gathered[..], &part[..]);
                    while rest.has_remaining() {
                        let written @ 1.. = writer.write_buf(&mut rest).await? else {
                            return Err(io::ErrorKind::WriteZero.into());
                        };
                        outbox.bulk_bytes.fetch_add(written as u64, Ordering::Relaxed);
                    }
                    gathered.clear();
                }
            }
            for mut span in spans {
                while span.bytes_left() > 0 {
                    let written = Box::pin(span.write_some(&mut writer, &mut gathered)).await?;
                    outbox.bulk_bytes.fetch_add(written as u64, Ordering::Relaxed);
                }
            }
            if gathered.len() >= 4 * GATHER_BYTES {
                writer.write_all(&gathered).await?;
                gathered.clear();
            }
            bytes += frame_bytes;
            if bytes >= 4 * GATHER_BYTES {
                outbox.written(std::mem::take(&mut bytes));
            }
        }
        writer.write_all(&gathered).await?;
        writer.flush().await?;
        outbox.written(bytes);
    }
}

struct Receiver<R> {
    reader: R,
    peer: Arc<Identity>,
    format: Format,
    buffer: BytesMut,
    /// Kept here rather than in the future, which makes `receive` safe to cancel.
    arriving: Option<Arriving>,
    /// Missing if its user had no room for another connection.
    idle: Option<Held>,
    awaited: AwaitedBytes,
    outbox: Arc<SendQueue>,
}

struct Arriving {
    call: u64,
    head_bytes: usize,
    /// `content` begins with this much, and `total_bytes` counts it.
    padding_bytes: usize,
    total_bytes: usize,
    content: Vec<u8>,
    /// Since when the peer has been told nothing of it, if it has had to be waited for.
    untold_since: Option<Instant>,
    /// It is read as it comes. Under a low-water mark, its peer would hear nothing until half a MiB had arrived.
    is_slow: bool,
    _held: Held,
}

impl<R: AsyncRead + Unpin> Receiver<R> {
    async fn next_frame(&mut self) -> Option<Frame> {
        loop {
            let frame = self.read_frame().await?;
            if frame.call != STILL_ARRIVING {
                return Some(frame);
            }
            self.outbox.bulk_bytes.fetch_add(1, Ordering::Relaxed);
            *self.outbox.still_arriving.lock() = Some(Instant::now());
        }
    }

    async fn read_frame(&mut self) -> Option<Frame> {
        if self.idle.is_none() || self.outbox.queue.lock().is_overrun {
            return None;
        }
        while self.arriving.is_none() {
            if self.buffer.len() >= PREFIX_BYTES {
                self.arriving = Some(self.take_prefix()?);
            } else {
                poll_fn(|cx| self.poll_gather(cx)).await.ok().filter(|&read| read > 0)?;
            }
        }
        let frame = self.arriving.as_mut()?;
        while frame.content.len() < frame.total_bytes {
            let missing = frame.total_bytes - frame.content.len();
            let untold_since = frame.untold_since.get_or_insert_with(Instant::now);
            self.awaited.set(if frame.is_slow { 0 } else { missing });
            let mut room = (&mut frame.content).limit(missing);
            let reading = self.reader.read_buf(&mut room);
            let read = if frame.is_slow {
                reading.await
            } else if let Ok(read) = timeout_at(*untold_since + STILL_ARRIVING_GAP, reading).await {
                read
            } else {
                frame.is_slow = true;
                continue;
            };
            let read = read.ok().filter(|&read| read > 0)?;
            self.outbox.bulk_bytes.fetch_add(read as u64, Ordering::Relaxed);
            if untold_since.elapsed() >= STILL_ARRIVING_GAP {
                *untold_since = Instant::now();
                *self.outbox.still_arriving.lock() = Some(*untold_since);
                self.outbox.send(Frame { call: STILL_ARRIVING, ..Frame::default() });
            }
        }
        self.awaited.set(0);
        // An upgrade may have been finalized since the handshake.
        let frame = self.arriving.take().filter(|_| !formats::is_outdated(&self.peer, self.format))?;
        let mut body = Bytes::from(frame.content);
        body.advance(frame.padding_bytes);
        Some(Frame { call: frame.call, head: body.split_to(frame.head_bytes), body })
    }

    fn poll_gather(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<usize>> {
        self.buffer.reserve(GATHER_BYTES);
        let polled = pin!(self.reader.read_buf(&mut self.buffer)).poll(cx);
        if self.buffer.is_empty() {
            self.buffer = BytesMut::new();
        }
        polled
    }

    fn take_prefix(&mut self) -> Option<Arriving> {
        let call = self.buffer.get_u64_le();
        let head_bytes = self.buffer.get_u32_le() as usize;
        let total_bytes = head_bytes + self.buffer.get_u32_le() as usize;
        if total_bytes > FRAME_BYTES_MAX {
            tracing::warn!(total_bytes, "closing a connection that announced too large a frame");
            return None;
        }
        let Some(_held) = self.outbox.share.hold(total_bytes) else {
            tracing::warn!("closing a connection whose user has too many frames under way");
            return None;
        };
        let page_bytes = if total_bytes - head_bytes >= PLACED_BYTES_MIN { PAGE_BYTES } else { 1 };
        let mut content = Vec::<u8>::with_capacity(total_bytes + page_bytes - 1);
        let padding_bytes = BULK_BODY_PAGE_OFFSET.wrapping_sub(content.as_ptr().addr() + head_bytes) % page_bytes;
        content.resize(padding_bytes, 0);
        content.put((&mut self.buffer).take(total_bytes));
        let total_bytes = total_bytes + padding_bytes;
        Some(Arriving {
            call,
            head_bytes,
            padding_bytes,
            total_bytes,
            content,
            untold_since: None,
            is_slow: false,
            _held,
        })
    }
}

impl<R: AsyncRead + Unpin + Send + 'static> FrameReceiver for Receiver<R> {
    fn receive(&mut self) -> BoxFuture<'_, Option<Frame>> {
        Box::pin(self.next_frame())
    }
}

impl<R> Drop for Receiver<R> {
    fn drop(&mut self) {
        self.outbox.close();
        *self.outbox.writer.work.lock() = None;
        self.outbox.writer.task.wake();
    }
}

#[cfg(test)]
mod tests {
    use pactfs_types::Role;

    use super::*;

    fn connect(stream: tokio::io::DuplexStream) -> Connection {
        connection(
            tokio::io::split(stream),
            AwaitedBytes::default(),
            Identity::new(Role::User, "ada"),
            Format::FIRST,
            ResourceShare::default(),
        )
    }

    #[tokio::test]
    async fn frames_of_any_size_arrive_whole_and_in_order() {
        let (a, b) = tokio::io::duplex(777);
        let (a, mut b) = (connect(a), connect(b));
        let sizes = [0, 1, 15, 16, GATHER_BYTES - 1, GATHER_BYTES, 300_000];
        let frames = || sizes.iter().flat_map(|&head| sizes.iter().map(move |&body| (vec![1; head], vec![2; body])));
        for (call, (head, body)) in (0..).zip(frames()) {
            a.sender.send(Frame { call, head: head.into(), body: body.into() });
        }
        for (call, (head, body)) in (0..).zip(frames()) {
            let frame = b.receiver.receive().await.unwrap();
            assert!(frame.call == call && frame.head == head && frame.body == body);
        }
        drop(a);
        assert!(b.receiver.receive().await.is_none());
    }

    #[tokio::test]
    async fn a_flush_needs_no_other_task_and_what_does_not_fit_follows() {
        let (a, mut raw) = tokio::io::duplex(777);
        let a = connect(a);
        a.sender.queue(Frame { call: 7, body: vec![2; 5000].into(), ..Frame::default() });
        a.sender.flush();
        assert_eq!(futures::FutureExt::now_or_never(raw.read_u64_le()).unwrap().unwrap(), 7);
        let mut rest = [0; 5008];
        raw.read_exact(&mut rest).await.unwrap();
        assert_eq!(rest[8..], [2; 5000]);
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn no_frame_is_left_behind_when_threads_send_and_flush_at_once() {
        let (a, b) = tokio::io::duplex(777);
        let (a, mut b) = (connect(a), connect(b));
        for _ in 0..500 {
            std::thread::scope(|scope| {
                scope.spawn(|| a.sender.send(Frame { call: 1, ..Frame::default() }));
                for call in [2, 4] {
                    let sender = &a.sender;
                    scope.spawn(move || {
                        sender.queue(Frame { call, body: vec![0; 400].into(), ..Frame::default() });
                        sender.flush();
                    });
                }
            });
            let mut calls = 0;
            for _ in 0..3 {
                calls |= b.receiver.receive().await.unwrap().call;
            }
            assert_eq!(calls, 7);
        }
    }

    #[tokio::test]
    async fn spans_follow_the_body_by_either_way_and_what_a_file_lacks_is_zeros() {
        let content = Vec::from_iter((0..3 << 20).map(|at| (at % 251) as u8));
        let file: Arc<dyn pactfs_host::File> = Arc::new(tempfile::tempfile().unwrap());
        file.write_at(0, &content).unwrap();
        let (unix, other) = (tokio::net::UnixStream::pair().unwrap(), tokio::io::duplex(777));
        let local = |end: tokio::net::UnixStream| {
            let ada = Identity::new(Role::User, "ada");
            connection(end.into_split(), AwaitedBytes::default(), ada, Format::FIRST, ResourceShare::default())
        };
        for (a, mut b) in [(local(unix.0), local(unix.1)), (connect(other.0), connect(other.1))] {
            let span = |(offset, bytes)| FileSpan { file: file.clone(), offset, bytes };
            let frame = Frame { call: 1, head: "head".into(), body: "body".into() };
            a.sender.queue_with_spans(frame, [(5, 2 << 20), (4 << 20, 300_000), (0, 7)].map(span).into());
            a.sender.send(Frame { call: 2, ..Frame::default() });
            let Frame { head, body, .. } = b.receiver.receive().await.unwrap();
            assert!(
                head == "head" && body == [b"body", &content[5..][..2 << 20], &[0; 300_000], &content[..7]].concat()
            );
            assert_eq!(body.as_ptr().addr() % PAGE_BYTES, BULK_BODY_PAGE_OFFSET);
            assert_eq!(b.receiver.receive().await.unwrap().call, 2);
        }
    }

    #[tokio::test]
    async fn a_huge_frame_ends_the_connection() {
        let (mut raw, b) = tokio::io::duplex(64);
        raw.write_all(&[0xff; PREFIX_BYTES]).await.unwrap();
        assert!(connect(b).receiver.receive().await.is_none());
    }
}
