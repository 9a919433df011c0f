//! Bidirectional streams: a connection on which either end sends one-way messages, which arrive in order.
//!
//! A call costs a packet each way, and a server can speak only when asked. On a stream a message costs one packet, and either
//! end speaks when it has news. A stream has a connection of its own, to the port at which its server takes calls.
//!
//! Messages are numbered, so a repeat is dropped and one that comes early waits for its turn. Nothing is sent again. After a lost
//! message the stream delivers no more, so each end must be able to tell a silence that is too long, and to begin afresh.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::Arc;

use bytes::Bytes;
use pactfs_host::{BoxFuture, Connection, Frame, FrameReceiver, FrameSender, Host, Listener, Network};
use pactfs_types::{Identity, Role};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::CallError;

/// In place of a call's number, a stream's frames have this bit and their own number.
const OF_STREAM: u64 = 1 << 62;
/// A stream ends if this many messages have overtaken one that is missing.
const EARLY_MESSAGES_MAX: usize = 64;

/// One end of a stream, which sends `Out` and receives `In`. Dropping it closes the connection.
pub struct Stream<Out, In> {
    connection: Connection,
    sent: u64,
    received: u64,
    early: BTreeMap<u64, Bytes>,
    messages: PhantomData<fn(Out) -> In>,
}

/// Whether it carries a stream's message, and not a call or an answer.
pub fn is_of_stream(frame: &Frame) -> bool {
    frame.call & OF_STREAM != 0 && frame.withdrawn().is_none()
}

impl<Out: Serialize, In: DeserializeOwned> Stream<Out, In> {
    /// Connects to the server at `addr`, which must prove that it has `role`. That hears of the stream with its first message.
    pub async fn dial(host: &Host, network: &dyn Network, addr: &str, role: Role) -> Result<Self, CallError> {
        match host.timeout(network.dial_time_max(), network.connect(addr)).await {
            Ok(Ok(connection)) if connection.peer.role == role => {
                // Its own messages show a cut, so it needs no keepalive probes.
                connection.sender.set_resting(true);
                Ok(Self::over(connection))
            }
            Ok(Ok(connection)) => Err(CallError::Unreachable(format!("a {} answered", connection.peer.role.name()))),
            Ok(Err(error)) => Err(CallError::Unreachable(error.to_string())),
            Err(_) => Err(CallError::Unreachable("no answer in time".to_owned())),
        }
    }

    fn over(connection: Connection) -> Self {
        Self { connection, sent: 0, received: 0, early: BTreeMap::new(), messages: PhantomData }
    }

    pub fn peer(&self) -> &Identity {
        &self.connection.peer
    }

    /// For asking whether there is room to send, or a large message is on its way.
    pub fn sender(&self) -> &Arc<dyn FrameSender> {
        &self.connection.sender
    }

    /// How many messages this end has sent.
    pub fn sent(&self) -> u64 {
        self.sent
    }

    /// How many [`Self::receive`] has returned.
    pub fn received(&self) -> u64 {
        self.received
    }

    /// Writes on the caller's thread, as far as that needs no waiting.
    pub fn send(&mut self, message: &Out) {
        let Connection { sender, format, .. } = &self.connection;
        sender.queue(Frame { call: OF_STREAM | self.sent, head: format.encode(message), body: Bytes::new() });
        sender.flush();
        self.sent += 1;
    }

    /// The next message, or nothing once the stream has ended. Safe to cancel.
    pub async fn receive(&mut self) -> Option<In> {
        while self.early.len() <= EARLY_MESSAGES_MAX {
            if let Some(head) = self.early.remove(&self.received) {
                self.received += 1;
                let malformed = |_: &_| tracing::warn!(peer = self.peer().name, "a stream's message is malformed");
                return self.connection.format.decode(&head).inspect_err(malformed).ok();
            }
            let frame = self.connection.receiver.receive().await?;
            self.take(frame);
        }
        None
    }

    fn take(&mut self, frame: Frame) {
        if is_of_stream(&frame) && frame.call ^ OF_STREAM >= self.received {
            self.early.insert(frame.call ^ OF_STREAM, frame.head);
        }
    }
}

/// Wraps the listener of a server of calls. Each connection on which a peer of this `role` begins a stream is taken from that
/// server, and given to `serve`. The role must be a node's, since messages are decoded without a limit.
pub fn divert_streams<Out, In>(
    listener: Box<dyn Listener>,
    role: Role,
    serve: impl Fn(Stream<Out, In>) + Send + Sync + 'static,
) -> Box<dyn Listener>
where
    Out: Serialize + 'static,
    In: DeserializeOwned + 'static,
{
    let divert = move |connection, first| {
        let mut stream = Stream::over(connection);
        stream.take(first);
        serve(stream);
    };
    Box::new(DivertingListener { listener, role, divert: Arc::new(divert) })
}

/// Takes a connection, with the first frame of its stream.
type Divert = Arc<dyn Fn(Connection, Frame) + Send + Sync>;

struct DivertingListener {
    listener: Box<dyn Listener>,
    role: Role,
    divert: Divert,
}

impl Listener for DivertingListener {
    fn addr(&self) -> String {
        self.listener.addr()
    }

    fn accept(&mut self) -> BoxFuture<'_, Connection> {
        Box::pin(async {
            let connection = self.listener.accept().await;
            if connection.peer.role != self.role {
                return connection;
            }
            let (peer, format, sender, detects_cuts) =
                (connection.peer.clone(), connection.format, connection.sender.clone(), connection.detects_cuts);
            let receiver = Box::new(DivertingReceiver { connection: Some(connection), divert: self.divert.clone() });
            Connection { peer, format, sender, receiver, detects_cuts }
        })
    }
}

/// To the server of calls, its connection seems to close when a stream begins.
struct DivertingReceiver {
    connection: Option<Connection>,
    divert: Divert,
}

impl FrameReceiver for DivertingReceiver {
    fn receive(&mut self) -> BoxFuture<'_, Option<Frame>> {
        Box::pin(async {
            let frame = self.connection.as_mut()?.receiver.receive().await?;
            if !is_of_stream(&frame) {
                return Some(frame);
            }
            (self.divert)(self.connection.take()?, frame);
            None
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::framing;

    /// A stream's end, and the bare connection of its peer.
    fn pair() -> (Stream<(), u64>, Connection) {
        let (ours, theirs) = tokio::io::duplex(1 << 16);
        let [ours, theirs] = [ours, theirs].map(|end| {
            let peer = Identity::new(Role::Worker, "w");
            framing::connection(
                tokio::io::split(end),
                Default::default(),
                peer,
                pactfs_types::Formats::KNOWN.newest,
                Default::default(),
            )
        });
        (Stream::over(ours), theirs)
    }

    fn send(peer: &Connection, numbers: impl IntoIterator<Item = u64>) {
        for number in numbers {
            peer.sender.queue(Frame {
                call: OF_STREAM | number,
                head: peer.format.encode(&number),
                body: Bytes::new(),
            });
        }
        peer.sender.flush();
    }

    #[tokio::test]
    async fn messages_arrive_once_and_in_order_and_none_after_one_that_is_lost() {
        let (mut stream, peer) = pair();
        send(&peer, [1, 0, 0, 3, 1, 2, 5]);
        for number in 0..4 {
            assert_eq!(stream.receive().await, Some(number));
        }
        assert!(stream.receive().now_or_never().is_none());
        send(&peer, 6..6 + EARLY_MESSAGES_MAX as u64);
        assert_eq!(stream.receive().await, None);
    }
}
