//! Connections between namenodes and arbiters.
//!
//! Each process dials each peer twice, and sends only on what it dialled. One connection carries nothing but heartbeats.
//! The other carries everything, heartbeats too, so that a peer is not given up because TCP is backing off on one.
//! A message that finds its queue full or its peer gone is dropped: the state machines repeat what matters. When a
//! peer dies our heartbeat connection to it closes, and that is noticed at once.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use futures::stream::{FuturesUnordered, StreamExt};
use pactfs_commit::{Event, Message, Process};
use pactfs_host::{Connection, Frame, Host, Listener, Network, Task};
use pactfs_types::{Identity, Incarnation, NodeName, Role, wire};
use tokio::sync::{Notify, mpsc};

use crate::Config;

const QUEUE_MESSAGES_MAX: usize = 4096;
/// The `call` of a frame that carries a protocol message. Any other is a request of [`crate::call`].
const ONE_WAY: u64 = 0;

/// A namenode or an arbiter, as its connections see it.
pub trait Node: Send + Sync + 'static {
    /// What it keeps for each incoming connection.
    type Inbound: Default + Send;

    fn step(&self, event: Event);
    fn hears(&self, peer: NodeName) -> bool;
    /// Ends when a session that has been idle since this call is better closed.
    fn outstays(self: &Arc<Self>, _session: &Self::Inbound, _peer: NodeName) -> impl Future<Output = ()> + Send {
        std::future::pending()
    }
    /// Answers a request from a namenode.
    fn answer(self: &Arc<Self>, session: &mut Self::Inbound, call: Frame)
    -> impl Future<Output = Option<Frame>> + Send;
}

pub struct Peers {
    pub me: Process,
    host: Host,
    network: Arc<dyn Network>,
    config: Config,
    peers: BTreeMap<NodeName, PeerAddress>,
}

struct PeerAddress {
    role: Role,
    addr: String,
    /// It has just dialled us, so it is worth dialling now.
    has_called: Notify,
}

/// The sending ends of the queues to every peer, for heartbeats alone and for everything.
pub struct Links(BTreeMap<(NodeName, bool), mpsc::Sender<Message>>);

pub struct LinkDialer {
    peer: NodeName,
    for_heartbeats: bool,
    queue: mpsc::Receiver<Message>,
}

impl Links {
    pub fn send(&self, to: NodeName, message: Message) {
        let enqueue =
            |for_heartbeats, message| _ = self.0.get(&(to, for_heartbeats)).map(|it| it.try_send(message).is_ok());
        if let Some(copy) = message.express_copy() {
            enqueue(true, copy);
        }
        enqueue(false, message);
    }
}

impl Peers {
    pub fn new(host: &Host, network: Arc<dyn Network>, role: Role, config: &Config) -> io::Result<Arc<Self>> {
        let peer = |role, addr: &String| PeerAddress { role, addr: addr.clone(), has_called: Notify::new() };
        let namenodes = config.roster.namenodes.iter().map(|it| (it.name, peer(Role::Namenode, &it.peer_addr)));
        let arbiters = config.roster.arbiters.iter().map(|it| (it.name, peer(Role::Arbiter, &it.addr)));
        let mut peers: BTreeMap<_, _> = namenodes.chain(arbiters).collect();
        let identity = network.identity();
        let Some(name) = name_in(&peers, identity).filter(|_| identity.role == role) else {
            let (name, role) = (&identity.name, role.name());
            return Err(io::Error::other(format!("the roster has no {role} {name}; add it, or use other credentials")));
        };
        peers.retain(|other, peer| *other != name && (role == Role::Namenode || peer.role == Role::Namenode));
        let me = Process { name, incarnation: Incarnation(host.random()) };
        Ok(Arc::new(Self { me, host: host.clone(), network, config: config.clone(), peers }))
    }

    pub fn links(&self) -> (Links, Vec<LinkDialer>) {
        let lanes = self.peers.keys().flat_map(|peer| [(*peer, true), (*peer, false)]);
        let (senders, dialers) = lanes
            .map(|(peer, for_heartbeats)| {
                let (sender, queue) = mpsc::channel(QUEUE_MESSAGES_MAX);
                (((peer, for_heartbeats), sender), LinkDialer { peer, for_heartbeats, queue })
            })
            .unzip();
        (Links(senders), dialers)
    }

    /// Feeds `node` with ticks, messages and news of connections.
    pub fn run(
        self: &Arc<Self>,
        listener: Box<dyn Listener>,
        dialers: Vec<LinkDialer>,
        node: &Arc<impl Node>,
    ) -> Vec<Task> {
        let dialing = dialers.into_iter().map(|dialer| self.host.spawn(self.clone().keep_link(dialer, node.clone())));
        let ticking = self.host.spawn(self.clone().tick(node.clone()));
        let listening = self.host.spawn(self.clone().listen(listener, node.clone()));
        dialing.chain([ticking, listening]).collect()
    }

    async fn tick(self: Arc<Self>, node: Arc<impl Node>) {
        loop {
            node.step(Event::Tick { now: self.host.now().0, wall_clock: self.host.wall_clock() });
            self.host.sleep(self.config.settings.tick).await;
        }
    }

    /// `None` if it does not answer in time, or someone else does.
    pub async fn dial(&self, name: NodeName) -> Option<Connection> {
        self.dial_on(&*self.network, name).await
    }

    pub async fn dial_on(&self, network: &dyn Network, name: NodeName) -> Option<Connection> {
        let connecting = network.connect(&self.peers.get(&name)?.addr);
        let connection = self.host.timeout(self.config.dial_timeout, connecting).await.ok()?.ok()?;
        (name_in(&self.peers, &connection.peer) == Some(name)).then_some(connection)
    }

    pub async fn rest_before_dialing(&self) {
        self.host.sleep(self.config.dial_timeout).await;
    }

    pub fn is_arbiter(&self, name: NodeName) -> bool {
        self.peers.get(&name).is_some_and(|peer| peer.role == Role::Arbiter)
    }

    async fn keep_link(self: Arc<Self>, mut dialer: LinkDialer, node: Arc<impl Node>) {
        let (peer, for_heartbeats) = (dialer.peer, dialer.for_heartbeats);
        let tell = |event| for_heartbeats.then(|| node.step(event));
        let mut failures = 0;
        loop {
            let has_called = self.peers[&peer].has_called.notified();
            if let Some(connection) = self.dial(peer).await {
                failures = 0;
                tell(Event::Connected(peer));
                self.carry(&mut dialer, connection, &*node).await;
                tell(Event::Disconnected(peer));
            } else {
                failures = (failures + 1).min(30);
                while dialer.queue.try_recv().is_ok() {}
            }
            _ = self.host.timeout(self.config.settings.tick * failures.max(1), has_called).await;
        }
    }

    /// Sends queued messages until the connection closes, or its peer has been silent for so long that TCP's own
    /// back-off would delay recovery from a cut.
    async fn carry(&self, dialer: &mut LinkDialer, mut connection: Connection, node: &impl Node) {
        let sending = async {
            while let Some(message) = dialer.queue.recv().await {
                if !connection.sender.has_room() {
                    connection.sender.room().await;
                }
                let head = wire::encode(&(self.me.incarnation, message));
                connection.sender.send(Frame { call: ONE_WAY, head, ..Frame::default() });
            }
        };
        let silence = async {
            let mut misses = 0;
            while misses < 2 {
                self.host.sleep(self.config.dial_timeout).await;
                misses = if node.hears(dialer.peer) { 0 } else { misses + 1 };
            }
        };
        tokio::select! {
            biased;
            () = sending => {}
            _ = connection.receiver.receive() => {}
            () = silence => {}
        }
    }

    async fn listen(self: Arc<Self>, mut listener: Box<dyn Listener>, node: Arc<impl Node>) {
        let mut open = FuturesUnordered::new();
        loop {
            let connection = tokio::select! {
                biased;
                Some(()) = open.next() => continue,
                connection = listener.accept() => connection,
            };
            let Some(name) = name_in(&self.peers, &connection.peer) else {
                tracing::warn!(peer = ?connection.peer, "refusing a connection from outside the roster");
                continue;
            };
            self.peers[&name].has_called.notify_waiters();
            // A task of its own, so that a peer that is sending much cannot delay another's heartbeats.
            let (peers, node) = (self.clone(), node.clone());
            let (ended, end) = tokio::sync::oneshot::channel::<()>();
            let task = self.host.spawn(async move {
                peers.receive(name, connection, node).await;
                drop(ended);
            });
            open.push(async move {
                _ = end.await;
                drop(task);
            });
        }
    }

    async fn receive<N: Node>(&self, name: NodeName, mut connection: Connection, node: Arc<N>) {
        let is_namenode = self.peers[&name].role == Role::Namenode;
        let mut session = N::Inbound::default();
        let (mut idle, mut has_spoken) = (self.host.sleep(self.config.idle_timeout), false);
        loop {
            let frame = tokio::select! {
                biased;
                frame = connection.receiver.receive() => frame,
                () = node.outstays(&session, name) => return,
                () = &mut idle => {
                    if !std::mem::take(&mut has_spoken) {
                        return;
                    }
                    idle = self.host.sleep(self.config.idle_timeout);
                    continue;
                }
            };
            let Some(frame) = frame else { return };
            has_spoken = true;
            if frame.call != ONE_WAY && is_namenode {
                if let Some(answer) = node.answer(&mut session, frame).await.filter(|_| connection.sender.has_room()) {
                    connection.sender.send(answer);
                }
                continue;
            }
            match wire::decode::<(Incarnation, Message)>(&frame.head) {
                Ok((incarnation, message)) if is_namenode || message.may_come_from_arbiter() => {
                    node.step(Event::Received { from: Process { name, incarnation }, message });
                }
                _ => return tracing::warn!(%name, "closing a connection that sent a malformed message"),
            }
        }
    }
}

/// The roster's name for this identity, if it has the role that the roster gives that name.
fn name_in(peers: &BTreeMap<NodeName, PeerAddress>, identity: &Identity) -> Option<NodeName> {
    identity.name.parse().ok().filter(|name| peers.get(name).is_some_and(|peer| peer.role == identity.role))
}
