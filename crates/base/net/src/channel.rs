//! The RPC client, which multiplexes any number of concurrent calls to one server over one connection.

use std::marker::PhantomData;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Either, Shared, select};
use pactfs_host::{Connection, FRAME_BYTES_MAX, Frame, FrameSender, Host, Network, Task};
use pactfs_types::wire::Protocol;
use pactfs_types::{Format, Role};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;

/// A connection is closed after between one and two of these without a call, so nobody stays connected to everybody.
const IDLE_TIME: Duration = Duration::from_secs(15);
/// How long an idle connection stays open if it has one of the [`KEPT_CONNECTIONS`] permits.
const KEPT_IDLE_TIME: Duration = Duration::from_secs(600);
/// A connection that has been silent for this long when a call times out is replaced. After a partition TCP itself may
/// wait minutes before it tries again. Dialing does not count: a peer that is slow to shake hands would only be given
/// more hands to shake.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// The same for a connection that detects cuts itself. This is left for what it cannot see, such as a broken relay.
const SLOW_SILENCE_MAX: Duration = Duration::from_secs(30);

/// More than is ever queued ahead of a call. One that is still waiting when so much has gone by has been passed over.
const AHEAD_BYTES_MAX: u64 = 256 << 20;

/// The most that a caller writes on its own thread.
const LONE_CALL_BYTES_MAX: usize = 16 << 10;

static KEPT_CONNECTIONS: Semaphore = Semaphore::const_new(0);

/// Lets this process keep up to `count` idle connections open for ten minutes. A worker calls this, since its next job
/// would otherwise begin with a TLS handshake for each datanode and each other worker.
pub fn keep_idle_connections(count: usize) {
    KEPT_CONNECTIONS.add_permits(count);
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The request was not sent. After any other error it may have been carried out.
    #[error("cannot connect: {0}")]
    Unreachable(String),
    #[error("the connection closed")]
    Closed,
    #[error("no answer in time")]
    TimedOut,
    #[error("the request was too large, or the answer malformed")]
    Malformed,
}

/// Connects at the first call, and again whenever the connection has closed.
pub struct Channel<P> {
    dialer: Arc<ChannelDialer>,
    protocol: PhantomData<fn(P)>,
}

impl<P> Clone for Channel<P> {
    fn clone(&self) -> Self {
        Self { dialer: self.dialer.clone(), protocol: PhantomData }
    }
}

struct ChannelDialer {
    host: Host,
    network: Arc<dyn Network>,
    addr: String,
    role: Role,
    /// Whether its connections stay open however long they are idle.
    is_standing: Arc<AtomicBool>,
    current: Mutex<Option<(Arc<DialedConnection>, Task)>>,
}

type Dialed = Result<(Arc<dyn FrameSender>, Format), String>;

/// One connection, from dialing to closing.
struct DialedConnection {
    dialed: Shared<oneshot::Receiver<Dialed>>,
    calls: Mutex<Calls>,
}

#[derive(Default)]
struct Calls {
    waiting: FxHashMap<u64, oneshot::Sender<Frame>>,
    /// How many calls need a cut to be found at once. Long polls do not count.
    urgent: usize,
    made: u64,
    answered: u64,
    /// When the first call that has met only silence since was made, and `answered` at that time.
    silent_since: Option<(pactfs_host::Instant, u64)>,
    connected_at: Option<pactfs_host::Instant>,
    detects_cuts: bool,
    closed: bool,
}

impl<P: Protocol> Channel<P> {
    /// A channel to the server at `addr`, which must prove that it has `role`.
    pub fn new(host: &Host, network: &Arc<dyn Network>, addr: impl Into<String>, role: Role) -> Self {
        let (host, network) = (host.clone(), network.clone());
        let (is_standing, current) = Default::default();
        let dialer = ChannelDialer { host, network, addr: addr.into(), role, is_standing, current };
        Self { dialer: Arc::new(dialer), protocol: PhantomData }
    }

    pub fn addr(&self) -> &str {
        &self.dialer.addr
    }

    /// Begins to dial, unless it has a connection. From now on none is closed for being idle.
    pub fn stand_by(&self) {
        self.dialer.is_standing.store(true, Ordering::Relaxed);
        self.dialer.current.lock().get_or_insert_with(|| self.dialer.dial());
    }

    /// Whether it is still waiting for its connection to be made.
    pub fn is_dialing(&self) -> bool {
        self.dialer.current.lock().as_ref().is_some_and(|(line, _)| line.calls.lock().connected_at.is_none())
    }

    /// Whether a call would find a connection that is open, or being dialed.
    pub fn is_dialed(&self) -> bool {
        self.dialer.current.lock().is_some()
    }

    /// Whether the present connection either delivers a call or closes. Sending a call again on it only adds to the
    /// load.
    pub fn loses_no_calls(&self) -> bool {
        self.dialer.current.lock().as_ref().is_some_and(|(line, _)| line.calls.lock().detects_cuts)
    }

    /// See [`FrameSender::bulk_bytes`]. It starts over with each connection.
    pub fn bulk_bytes(&self) -> u64 {
        self.sender().map_or(0, |sender| sender.bulk_bytes())
    }

    /// See [`FrameSender::is_slow`].
    pub fn is_slow(&self) -> bool {
        self.sender().is_some_and(|sender| sender.is_slow())
    }

    fn sender(&self) -> Option<Arc<dyn FrameSender>> {
        self.dialer.current.lock().as_ref()?.0.sender().cloned()
    }

    /// Resolves when the connection has carried no bulk bytes for at least `time`, or for longer if it [is slow](Self::is_slow).
    /// On a slow link a call may rightly take any time, and to send it again would only add to what is in its way.
    pub async fn stands_still(&self, time: Duration) {
        let first = self.bulk_bytes();
        let mut seen = first;
        loop {
            self.dialer.host.sleep_awake(time).await;
            let now = self.bulk_bytes();
            if (std::mem::replace(&mut seen, now) == now && !self.is_slow()) || now.abs_diff(first) > AHEAD_BYTES_MAX {
                return;
            }
        }
    }

    pub async fn call(&self, request: &P::Request, timeout: Duration) -> Result<P::Response, CallError> {
        self.call_with_body(request, Bytes::new(), timeout).await.map(|(response, _)| response)
    }

    pub async fn call_with_body(
        &self,
        request: &P::Request,
        body: Bytes,
        timeout: Duration,
    ) -> Result<(P::Response, Bytes), CallError> {
        self.call_until(request, body, async { self.dialer.host.sleep(timeout).await }).await
    }

    /// For a caller that has a better way than the clock to tell when to stop waiting.
    pub async fn call_until(
        &self,
        request: &P::Request,
        body: Bytes,
        give_up: impl Future<Output = ()>,
    ) -> Result<(P::Response, Bytes), CallError> {
        let (pending, answer) = self.dialer.enrol(true);
        decode(self.dialer.call(&pending, answer, &|format| format.encode(request), body, give_up).await?)
    }

    /// Makes a call that the server holds until it has news. No keepalive probes are sent for it, so waiting costs no
    /// packets, and a cut is found only by the next call. From when `is_urgent` resolves it is probed like any other.
    pub async fn long_poll(
        &self,
        request: &P::Request,
        timeout: Duration,
        is_urgent: impl Future<Output = ()>,
    ) -> Result<P::Response, CallError> {
        let (pending, answer) = self.dialer.enrol(false);
        let give_up = async {
            let mut time_is_up = pin!(self.dialer.host.sleep(timeout));
            if let Either::Right(_) = select(&mut time_is_up, pin!(is_urgent)).await {
                pending.make_urgent();
                time_is_up.await;
            }
        };
        let encode = |format: Format| format.encode(request);
        decode(self.dialer.call(&pending, answer, &encode, Bytes::new(), give_up).await?).map(|(response, _)| response)
    }
}

fn decode<T: DeserializeOwned>((answer, format): (Frame, Format)) -> Result<(T, Bytes), CallError> {
    Ok((format.decode(&answer.head).map_err(|_| CallError::Malformed)?, answer.body))
}

impl ChannelDialer {
    /// The request is encoded only once the connection's format is known.
    async fn call(
        &self,
        pending: &PendingCall,
        answer: oneshot::Receiver<Frame>,
        encode: &(dyn Fn(Format) -> Bytes + Sync),
        body: Bytes,
        give_up: impl Future<Output = ()>,
    ) -> Result<(Frame, Format), CallError> {
        let exchange = async {
            let dialed = match pending.line.dialed.peek() {
                Some(dialed) => dialed.clone(),
                None => pending.line.dialed.clone().await,
            };
            let (sender, format) = dialed.map_err(|_| CallError::Closed)?.map_err(CallError::Unreachable)?;
            // Even a long poll ends the rest for a moment, so that the detector looks whether its request has arrived.
            sender.set_resting(false);
            if !pending.is_urgent.load(Ordering::Relaxed) {
                pending.line.update_resting(&pending.line.calls.lock());
            }
            let head = encode(format);
            if head.len() + body.len() > FRAME_BYTES_MAX {
                return Err(CallError::Malformed);
            }
            while !sender.has_room() {
                sender.room().await;
            }
            // Calls that come together share a write. Bulk is left to other threads, so that several copies go at once.
            let is_lone = pending.is_alone && head.len() + body.len() <= LONE_CALL_BYTES_MAX;
            let frame = Frame { call: pending.call, head, body };
            if is_lone {
                sender.queue(frame);
                sender.flush();
            } else {
                sender.send(frame);
            }
            Ok((answer.await.map_err(|_| CallError::Closed)?, format))
        };
        tokio::select! {
            biased;
            answer = exchange => answer,
            () = give_up => {
                self.hang_up_if_silent(&pending.line);
                Err(CallError::TimedOut)
            }
        }
    }

    /// Gives a call its number on a connection that is open or being dialed.
    fn enrol(self: &Arc<Self>, is_urgent: bool) -> (PendingCall, oneshot::Receiver<Frame>) {
        let mut current = self.current.lock();
        loop {
            let line = current.get_or_insert_with(|| self.dial()).0.clone();
            let mut calls = line.calls.lock();
            if calls.closed {
                *current = None;
                continue;
            }
            calls.made += 1;
            if calls.silent_since.is_none_or(|(_, answered)| answered != calls.answered) {
                calls.silent_since = Some((self.host.now(), calls.answered));
            }
            let (call, (deliver, answer)) = (calls.made, oneshot::channel());
            calls.waiting.insert(call, deliver);
            let is_alone = calls.urgent == 0;
            calls.urgent += usize::from(is_urgent);
            drop(calls);
            return (PendingCall { line, call, is_alone, is_urgent: is_urgent.into() }, answer);
        }
    }

    fn hang_up_if_silent(&self, line: &Arc<DialedConnection>) {
        // One frame may take any time, and no call behind it is answered meanwhile.
        if line.sender().is_some_and(|sender| sender.is_slow()) {
            return;
        }
        let calls = line.calls.lock();
        let silent = calls.silent_since.filter(|&(_, answered)| answered == calls.answered).zip(calls.connected_at);
        let silence_max = if calls.detects_cuts { SLOW_SILENCE_MAX } else { SILENCE_MAX };
        drop(calls);
        if silent.is_some_and(|((since, _), connected_at)| self.host.now() - since.max(connected_at) >= silence_max) {
            self.hang_up(line);
        }
    }

    /// Keeps nothing of the line. Its few bytes could each pin a page of the heap, for every peer that was ever called.
    fn hang_up(&self, line: &Arc<DialedConnection>) {
        line.close();
        self.current.lock().take_if(|(current, _)| Arc::ptr_eq(current, line));
    }

    fn dial(self: &Arc<Self>) -> (Arc<DialedConnection>, Task) {
        let (report, dialed) = oneshot::channel();
        let line = Arc::new(DialedConnection { dialed: dialed.shared(), calls: Mutex::default() });
        let (host, connecting, role) = (self.host.clone(), self.network.connect(&self.addr), self.role);
        let (dialer, served, time_max) = (Arc::downgrade(self), line.clone(), self.network.dial_time_max());
        let is_standing = self.is_standing.clone();
        let task = self.host.spawn(async move {
            let connected = match host.timeout(time_max, connecting).await {
                Ok(Ok(connection)) if connection.peer.role == role => Ok(connection),
                Ok(Ok(connection)) => Err(format!("a {} answered, not a {}", connection.peer.role.name(), role.name())),
                Ok(Err(error)) => Err(error.to_string()),
                Err(_) => Err("no answer in time".to_owned()),
            };
            match connected {
                Ok(connection) => {
                    served.connected(host.now(), &connection);
                    _ = report.send(Ok((connection.sender.clone(), connection.format)));
                    served.deliver_answers(&host, connection, &is_standing).await;
                }
                Err(failure) => _ = report.send(Err(failure)),
            }
            // Calls borrow their dialer, so without it there are none to tell.
            if let Some(dialer) = dialer.upgrade() {
                dialer.hang_up(&served);
            }
        });
        (line, task)
    }
}

impl DialedConnection {
    fn sender(&self) -> Option<&Arc<dyn FrameSender>> {
        self.dialed.peek()?.as_ref().ok()?.as_ref().ok().map(|(sender, _)| sender)
    }

    /// It takes the locked `calls`, so that it cannot undo what a newer call has set.
    fn update_resting(&self, calls: &Calls) {
        if let Some(sender) = self.sender() {
            sender.set_resting(calls.urgent == 0);
        }
    }

    fn connected(&self, now: pactfs_host::Instant, connection: &Connection) {
        let mut calls = self.calls.lock();
        (calls.connected_at, calls.detects_cuts) = (Some(now), connection.detects_cuts);
        connection.sender.set_resting(calls.urgent == 0);
    }

    async fn deliver_answers(&self, host: &Host, mut connection: Connection, is_standing: &AtomicBool) {
        let (mut idle_check, mut made_before, mut kept) = (host.sleep(IDLE_TIME), 0, None);
        loop {
            tokio::select! {
                biased;
                frame = connection.receiver.receive() => {
                    let Some(frame) = frame else { return };
                    let mut calls = self.calls.lock();
                    calls.answered += 1;
                    let caller = calls.waiting.remove(&frame.call);
                    drop(calls);
                    if let Some(caller) = caller {
                        _ = caller.send(frame);
                    }
                }
                () = &mut idle_check => {
                    let mut calls = self.calls.lock();
                    let is_idle = calls.made == made_before && calls.waiting.is_empty();
                    let is_idle = is_idle && !is_standing.load(Ordering::Relaxed);
                    let was_kept = kept.take().is_some();
                    if is_idle && !was_kept && calls.detects_cuts {
                        kept = KEPT_CONNECTIONS.try_acquire().ok();
                    }
                    if is_idle && kept.is_none() {
                        // Under the same lock as the check, or a new call could slip in and fail for no reason.
                        calls.closed = true;
                        return;
                    }
                    let time = if kept.is_some() { KEPT_IDLE_TIME } else { IDLE_TIME };
                    (idle_check, made_before) = (host.sleep(time), calls.made);
                }
            }
        }
    }

    fn close(&self) {
        let mut calls = self.calls.lock();
        calls.closed = true;
        calls.waiting.clear();
    }
}

/// Forgets its call when dropped, however the caller stopped waiting, and tells the server that it need not answer.
struct PendingCall {
    line: Arc<DialedConnection>,
    call: u64,
    is_alone: bool,
    is_urgent: AtomicBool,
}

impl PendingCall {
    fn make_urgent(&self) {
        let mut calls = self.line.calls.lock();
        calls.urgent += usize::from(!self.is_urgent.swap(true, Ordering::Relaxed));
        self.line.update_resting(&calls);
    }
}

impl Drop for PendingCall {
    fn drop(&mut self) {
        let mut calls = self.line.calls.lock();
        let is_unanswered = calls.waiting.remove(&self.call).is_some();
        calls.urgent -= usize::from(*self.is_urgent.get_mut());
        self.line.update_resting(&calls);
        drop(calls);
        if let Some(sender) = self.line.sender().filter(|sender| is_unanswered && sender.has_room()) {
            sender.send(Frame::withdrawing(self.call));
        }
    }
}
