//! The answering end. It stops reading from a connection that has too much outstanding, so memory stays bounded.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use pactfs_host::{Connection, FRAME_BYTES_MAX, Frame, Host, Listener, Task};
use pactfs_types::wire::{self, Protocol};
use pactfs_types::{Identity, Role};
use tokio::sync::SetOnce;

/// The bytes of requests that one connection may have unanswered.
const OUTSTANDING_BYTES_MAX: usize = FRAME_BYTES_MAX;
/// The least that a request counts for, which bounds their number too.
const REQUEST_BYTES_MIN: usize = 4 << 10;
/// About what a value takes once it is decoded.
const VALUE_BYTES: usize = 32;

pub struct Call<P: Protocol> {
    pub peer: Arc<Identity>,
    pub request: P::Request,
    pub body: Bytes,
    pub connection: Hangup,
}

pub struct Reply<P: Protocol> {
    response: P::Response,
    body: Bytes,
}

impl<P: Protocol> Reply<P> {
    pub fn new(response: P::Response) -> Self {
        Self::with_body(response, Bytes::new())
    }

    pub fn with_body(response: P::Response, body: Bytes) -> Self {
        Self { response, body }
    }

    fn into_frame(self, call: u64) -> Frame {
        Frame { call, head: wire::encode(&self.response), body: self.body }
    }
}

/// Tells when a caller's connection has closed, which is how a killed process is noticed at once.
#[derive(Clone, Default)]
pub struct Hangup(Arc<SetOnce<()>>);

impl Hangup {
    pub async fn closed(&self) {
        self.0.wait().await;
    }

    pub fn is_closed(&self) -> bool {
        self.0.initialized()
    }
}

/// Lives for as long as its connection is served.
struct Open(Hangup);

impl Drop for Open {
    fn drop(&mut self) {
        _ = self.0.0.set(());
    }
}

/// Answers calls until the returned task is dropped. A call that has begun runs to its end, even if its caller has gone.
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
        let mut connections = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(()) = connections.next() => {}
                connection = listener.accept() => {
                    let hangup = Hangup::default();
                    let task = host.spawn(answer_calls(host.clone(), connection, handler.clone(), Open(hangup.clone())));
                    connections.push(async move {
                        hangup.closed().await;
                        drop(task);
                    });
                }
            }
        }
    })
}

async fn answer_calls<P, H, F>(host: Host, connection: Connection, handler: Arc<H>, open: Open)
where
    P: Protocol,
    H: Fn(Call<P>) -> F,
    F: Future<Output = Reply<P>> + Send + 'static,
{
    let Connection { peer, sender, mut receiver, .. } = connection;
    let values_max = if matches!(peer.role, Role::User | Role::Admin) { wire::USER_VALUES_MAX } else { usize::MAX };
    let (mut begun, mut outstanding_bytes) = (Begun { host, calls: FuturesUnordered::new() }, 0);
    loop {
        let has_room = sender.has_room();
        let frame = tokio::select! {
            biased;
            Some((answer, weight)) = begun.calls.next() => {
                sender.send(answer);
                outstanding_bytes -= weight;
                continue;
            }
            () = async { sender.room().await }, if !has_room => continue,
            frame = async { receiver.receive().await }, if has_room && outstanding_bytes < OUTSTANDING_BYTES_MAX => frame,
        };
        let Some(Frame { call, head, body }) = frame else { return };
        let Ok((request, values)) = wire::decode_within(&head, values_max) else {
            tracing::warn!(peer = peer.name, "closing a connection that sent a malformed request");
            return;
        };
        // Never the whole allowance, or one call that waits for long would keep out all the rest.
        let bytes = head.len() + body.len() + values * VALUE_BYTES;
        let weight = bytes.clamp(REQUEST_BYTES_MIN, OUTSTANDING_BYTES_MAX * 3 / 4);
        outstanding_bytes += weight;
        let reply = handler(Call { peer: peer.clone(), request, body, connection: open.0.clone() });
        begun.calls.push(reply.map(move |reply| (reply.into_frame(call), weight)));
    }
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
