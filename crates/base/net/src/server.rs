//! The RPC server, with backpressure: it stops reading from a connection that has too much outstanding, so that its
//! memory stays bounded.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use pactfs_host::{Connection, FRAME_BYTES_MAX, FileSpan, Frame, FrameSender, Host, Listener, Task};
use pactfs_types::wire::{self, Protocol};
use pactfs_types::{Format, Identity};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SetOnce};

use crate::shares::{ResourceShare, Shares};

/// The bytes of requests that one connection may have unanswered.
const OUTSTANDING_BYTES_MAX: usize = FRAME_BYTES_MAX;
/// The least that a request counts for, which bounds their number too.
const REQUEST_BYTES_MIN: usize = 4 << 10;
/// The most that one connection's calls may have [reserved](Caller::reserve) for their answers.
pub const RESERVED_BYTES_MAX: u32 = 128 << 20;

/// Such an answer is written before the next is made, while it is still in the processor's cache.
const BULKY_BYTES_MIN: usize = 64 << 10;

/// What a call counts for while it waits, apart from its request. At the coordinator it takes about half as much again.
const CALL_BYTES: usize = 7 << 10;
/// About what a value takes once it is decoded.
const VALUE_BYTES: usize = 32;

pub struct Call<P: Protocol> {
    pub peer: Arc<Identity>,
    pub request: P::Request,
    pub body: Bytes,
    pub connection: Caller,
    /// The newest that the caller can read.
    pub format: Format,
}

pub struct Reply<P: Protocol> {
    response: P::Response,
    body: Bytes,
    spans: Vec<FileSpan>,
}

impl<P: Protocol> Reply<P> {
    pub fn new(response: P::Response) -> Self {
        Self::with_body(response, Bytes::new())
    }

    pub fn with_body(response: P::Response, body: Bytes) -> Self {
        Self { response, body, spans: Vec::new() }
    }

    /// See [`FrameSender::queue_with_spans`].
    pub fn followed_by(self, spans: Vec<FileSpan>) -> Self {
        Self { spans, ..self }
    }

    fn into_frame(self, call: u64, format: Format) -> (Frame, Vec<FileSpan>) {
        (Frame { call, head: format.encode(&self.response), body: self.body }, self.spans)
    }
}

/// Tells whether anybody still waits for a call's answer.
#[derive(Clone, Debug, Default)]
pub struct Caller {
    line: Arc<ServedConnection>,
    call: u64,
}

#[derive(Debug)]
struct ServedConnection {
    closed: SetOnce<()>,
    withdrawn: Mutex<FxHashSet<u64>>,
    unreserved: Arc<Semaphore>,
}

impl Default for ServedConnection {
    fn default() -> Self {
        let unreserved = Arc::new(Semaphore::new(RESERVED_BYTES_MAX as usize));
        Self { closed: SetOnce::new(), withdrawn: Mutex::default(), unreserved }
    }
}

/// Room for one answer, which is given back when this is dropped.
pub struct Reservation {
    _room: OwnedSemaphorePermit,
    body: Bytes,
}

impl Reservation {
    /// The same bytes, which keep the room for as long as they are held.
    pub fn until_sent(self, body: Bytes) -> Bytes {
        Bytes::from_owner(Self { body, ..self })
    }
}

impl AsRef<[u8]> for Reservation {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

impl Caller {
    /// Waits until the connection has room for an answer of this size. A handler needs it if a short request waits and then has a
    /// large answer, since thousands of those may have been read before the first answer fills the queue.
    pub async fn reserve(&self, bytes: usize) -> Reservation {
        let room = self.line.unreserved.clone().acquire_many_owned(bytes.min(RESERVED_BYTES_MAX as usize) as u32);
        Reservation { _room: room.await.expect("it is never closed"), body: Bytes::new() }
    }

    /// Waits until the caller's connection has closed, which is how a killed process is noticed at once.
    pub async fn closed(&self) {
        self.line.closed.wait().await;
    }

    pub fn is_closed(&self) -> bool {
        self.line.closed.initialized()
    }

    /// Whether the caller has said that it no longer waits: it has given up, or sent the request again.
    pub fn has_withdrawn(&self) -> bool {
        self.line.withdrawn.lock().contains(&self.call)
    }

    pub fn has_gone(&self) -> bool {
        self.is_closed() || self.has_withdrawn()
    }
}

/// Lives for as long as its connection is served.
struct CloseOnDrop(Arc<ServedConnection>);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        _ = self.0.closed.set(());
    }
}

/// Answers calls until the returned task is dropped. A call that has begun runs to its end, even if its caller has
/// gone. So a handler that makes a call wait its turn should then ask [`Caller::has_gone`].
///
/// All calls of a connection run on its one task, so that those which are ready together share a wake-up, a processor's
/// cache and a write. A handler must therefore hand long work to [`Host::blocking`].
pub fn serve<P, H, F>(host: &Host, mut listener: Box<dyn Listener>, handler: H) -> Task
where
    P: Protocol,
    H: Fn(Call<P>) -> F + Send + Sync + 'static,
    F: Future<Output = Reply<P>> + Send + 'static,
{
    let (host, handler) = (host.clone(), Arc::new(handler));
    host.clone().spawn(async move {
        let (mut connections, shares) = (FuturesUnordered::new(), Shares::default());
        loop {
            tokio::select! {
                biased;
                Some(()) = connections.next() => {}
                connection = listener.accept() => {
                    let (line, share) = (Arc::<ServedConnection>::default(), shares.of(&connection.peer));
                    let sender = connection.sender.clone();
                    let answering = answer_calls(host.clone(), connection, share, handler.clone(), CloseOnDrop(line.clone()));
                    let task = host.spawn(flush_before_each_wait(sender, answering));
                    connections.push(async move {
                        line.closed.wait().await;
                        drop(task);
                    });
                }
            }
        }
    })
}

fn flush_before_each_wait(sender: Arc<dyn FrameSender>, work: impl Future<Output = ()>) -> impl Future<Output = ()> {
    let mut work = Box::pin(work);
    poll_fn(move |cx| {
        let polled = work.as_mut().poll(cx);
        sender.flush();
        polled
    })
}

async fn answer_calls<P, H, F>(
    host: Host,
    connection: Connection,
    share: ResourceShare,
    handler: Arc<H>,
    open: CloseOnDrop,
) where
    P: Protocol,
    H: Fn(Call<P>) -> F,
    F: Future<Output = Reply<P>> + Send + 'static,
{
    let Connection { peer, format, sender, mut receiver, .. } = connection;
    let values_max = if peer.role.serves() { usize::MAX } else { wire::USER_VALUES_MAX };
    let (mut begun, mut outstanding_bytes) = (Begun { host, calls: FuturesUnordered::new() }, 0);
    loop {
        let has_room = sender.has_room();
        let frame = tokio::select! {
            biased;
            Some((answer, weight)) = begun.calls.next() => {
                let (answer, spans): (Frame, Vec<FileSpan>) = answer;
                let is_bulky = answer.body.len() >= BULKY_BYTES_MIN || !spans.is_empty();
                if spans.is_empty() { sender.queue(answer) } else { sender.queue_with_spans(answer, spans) }
                if is_bulky {
                    sender.flush();
                }
                outstanding_bytes -= weight;
                continue;
            }
            () = async { sender.room().await }, if !has_room => continue,
            frame = async { receiver.receive().await }, if has_room && outstanding_bytes < OUTSTANDING_BYTES_MAX => frame,
        };
        let Some(frame) = frame else { return };
        if let Some(call) = frame.withdrawn() {
            let mut withdrawn = open.0.withdrawn.lock();
            // Most of these calls have been answered, then. To forget one that has not only costs its work.
            if withdrawn.len() >= 2 * begun.calls.len() {
                withdrawn.clear();
            }
            withdrawn.insert(call);
            continue;
        }
        let Frame { call, head, body } = frame;
        let Ok((request, values)) = format.apply(|| wire::decode_within(&head, values_max)) else {
            tracing::warn!(peer = peer.name, "closing a connection that sent a malformed request");
            return;
        };
        let bytes = head.len() + body.len() + values * VALUE_BYTES;
        let Some(held) = share.hold(CALL_BYTES + bytes) else {
            tracing::warn!(peer = peer.name, "closing a connection whose user has too many requests unanswered");
            return;
        };
        // Never the whole allowance, or one call that waits for long would keep out all the rest.
        let weight = bytes.clamp(REQUEST_BYTES_MIN, OUTSTANDING_BYTES_MAX * 3 / 4);
        outstanding_bytes += weight;
        let connection = Caller { line: open.0.clone(), call };
        let reply = box_in_place(|| handler(Call { peer: peer.clone(), request, body, connection, format }));
        begun.calls.push(reply.map(move |reply| {
            drop(held);
            (reply.into_frame(call, format), weight)
        }));
    }
}

/// A future has room for its largest state, often tens of KiB, and every move copies all of that. With the allocation made
/// first, the compiler builds the future there and writes only its arguments.
#[inline(never)]
pub fn box_in_place<F>(make: impl FnOnce() -> F) -> Pin<Box<F>> {
    let room = Box::new_uninit();
    Box::into_pin(Box::write(room, make()))
}

/// A connection's unanswered calls, which run on without it.
struct Begun<F: Future<Output: Send> + Send + 'static> {
    host: Host,
    calls: FuturesUnordered<F>,
}

impl<F: Future<Output: Send> + Send + 'static> Drop for Begun<F> {
    fn drop(&mut self) {
        if !self.calls.is_empty() {
            self.host.detach(std::mem::take(&mut self.calls).for_each(|_| async {}));
        }
    }
}
