//! Connections between namenodes and arbiters.
//!
//! Each process dials each peer twice, and sends only on what it dialled. One connection carries nothing but heartbeats.
//! The other carries everything, heartbeats too, so that a peer is not given up because TCP is backing off on one.
//! A message that finds its queue full or its peer gone is dropped: the state machines repeat what matters. When a
//! peer dies our heartbeat connection to it closes, and that is noticed at once.
//!
//! Peers come and go with the list of namenodes. A namenode sends its list ahead of all else on each connection, and
//! again when it changes.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use pactfs_commit::{Event, Message, Names, Process};
use pactfs_host::{Connection, Frame, Host, Listener, Network, Task};
use pactfs_net::KnownNamenodes;
use pactfs_types::config::NamenodeAddress;
use pactfs_types::namenodes::NamenodeList;
use pactfs_types::{Identity, Incarnation, NodeName, Role, wire};
use parking_lot::RwLock;
use tokio::sync::{Notify, mpsc};

use crate::Config;

const OUTSIDER_TIME_MAX: Duration = Duration::from_secs(5);
const QUEUE_MESSAGES_MAX: usize = 4096;
/// The list of namenodes is sent again after so many heartbeats, since any message may be lost.
const LIST_EVERY: u32 = 20;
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
    pub namenodes: KnownNamenodes,
    host: Host,
    network: Arc<dyn Network>,
    config: Config,
    links: RwLock<BTreeMap<NodeName, Link>>,
}

/// The sending ends of the queues to one peer.
struct Link {
    heartbeats: mpsc::Sender<Message>,
    everything: mpsc::Sender<Message>,
    /// It has just dialled us, so it is worth dialling now.
    has_called: Arc<Notify>,
}

struct LinkDialer {
    peer: NodeName,
    for_heartbeats: bool,
    queue: mpsc::Receiver<Message>,
}

impl Peers {
    pub fn new(host: &Host, network: Arc<dyn Network>, role: Role, config: &Config) -> io::Result<Arc<Self>> {
        let identity = network.identity().clone();
        let name = identity.name.parse().map_err(io::Error::other)?;
        let me = Process { name, incarnation: Incarnation(host.random()) };
        let (namenodes, links) = (KnownNamenodes::new(&config.roster), RwLock::default());
        let peers = Self { me, namenodes, host: host.clone(), network, config: config.clone(), links };
        if identity.role != role || peers.role_of(name) != Some(role) {
            let role = role.name();
            return Err(io::Error::other(format!("the roster has no {role} {name}; add it, or use other credentials")));
        }
        Ok(Arc::new(peers))
    }

    pub fn names(&self) -> Names {
        Names::of(&self.namenodes.list(), &self.config.roster.arbiters)
    }

    fn role_of(&self, name: NodeName) -> Option<Role> {
        if self.is_arbiter(name) {
            Some(Role::Arbiter)
        } else {
            self.namenodes.list().get(name).map(|_| Role::Namenode)
        }
    }

    /// Its name, if it is our peer. Arbiters are not one another's, and a retired namenode has none.
    fn peer_name(&self, identity: &Identity) -> Option<NodeName> {
        let name = identity.name.parse().ok().filter(|name| *name != self.me.name)?;
        let roles = [self.role_of(name)?, self.role_of(self.me.name)?];
        (roles[0] == identity.role && roles.contains(&Role::Namenode)).then_some(name)
    }

    /// Ends when the list of namenodes no longer makes this our peer.
    async fn parted_from(&self, identity: &Identity) {
        let mut version = self.namenodes.version();
        while self.peer_name(identity).is_some() {
            version = self.namenodes.later_than(Some(version)).await.version;
        }
    }

    pub fn send(&self, to: NodeName, message: Message) {
        if let Some(link) = self.links.read().get(&to) {
            if let Some(copy) = message.express_copy() {
                _ = link.heartbeats.try_send(copy);
            }
            _ = link.everything.try_send(message);
        }
    }

    /// Feeds `node` with ticks, messages and news of connections.
    pub fn run(self: &Arc<Self>, listener: Box<dyn Listener>, node: &Arc<impl Node>) -> Vec<Task> {
        let arbiters = self.config.roster.arbiters.iter().filter(|_| !self.is_arbiter(self.me.name));
        let to_arbiters = arbiters.flat_map(|arbiter| self.link_to(arbiter.name, node));
        let to_namenodes = self.host.spawn(self.clone().link_to_namenodes(node.clone()));
        let ticking = self.host.spawn(self.clone().tick(node.clone()));
        let listening = self.host.spawn(self.clone().listen(listener, node.clone()));
        to_arbiters.chain([to_namenodes, ticking, listening]).collect()
    }

    async fn link_to_namenodes(self: Arc<Self>, node: Arc<impl Node>) {
        let link = |namenode: NamenodeAddress| {
            let tasks = (namenode.name != self.me.name).then(|| self.link_to(namenode.name, &node));
            std::future::pending().map(move |()| drop(tasks))
        };
        self.namenodes.for_each(link).await;
    }

    fn link_to(self: &Arc<Self>, peer: NodeName, node: &Arc<impl Node>) -> [Task; 2] {
        let has_called = Arc::<Notify>::default();
        let [(heartbeats, first), (everything, second)] = [true, false].map(|for_heartbeats| {
            let (sender, queue) = mpsc::channel(QUEUE_MESSAGES_MAX);
            (
                sender,
                self.clone().keep_link(LinkDialer { peer, for_heartbeats, queue }, has_called.clone(), node.clone()),
            )
        });
        self.links.write().insert(peer, Link { heartbeats, everything, has_called });
        [first, second].map(|keeping| self.host.spawn(keeping))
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
        let arbiters = self.config.roster.arbiters.iter().map(|it| (it.name, it.addr.clone()));
        let namenodes = self.namenodes.addresses().into_iter().map(|it| (it.name, it.peer_addr));
        let connecting = network.connect(&arbiters.chain(namenodes).find(|(listed, _)| *listed == name)?.1);
        let connection = self.host.timeout(self.config.dial_timeout, connecting).await.ok()?.ok()?;
        (self.peer_name(&connection.peer) == Some(name)).then_some(connection)
    }

    pub async fn rest_before_dialing(&self) {
        self.host.sleep(self.config.dial_timeout).await;
    }

    pub fn is_arbiter(&self, name: NodeName) -> bool {
        self.config.roster.arbiters.iter().any(|arbiter| arbiter.name == name)
    }

    async fn keep_link(self: Arc<Self>, mut dialer: LinkDialer, has_called: Arc<Notify>, node: Arc<impl Node>) {
        let (peer, for_heartbeats) = (dialer.peer, dialer.for_heartbeats);
        let tell = |event| for_heartbeats.then(|| node.step(event));
        let mut failures = 0;
        loop {
            let has_called = has_called.notified();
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
        let format = connection.format;
        let send = |message| {
            let head = format.encode(&(self.me.incarnation, message));
            connection.sender.send(Frame { call: ONE_WAY, head, ..Frame::default() });
        };
        let sending = async {
            let (is_namenode, mut version_sent, mut heartbeats) = (!self.is_arbiter(self.me.name), 0, 0);
            while let Some(message) = dialer.queue.recv().await {
                if !connection.sender.has_room() {
                    connection.sender.room().await;
                }
                heartbeats += u32::from(dialer.for_heartbeats && version_sent > 0);
                if is_namenode && (self.namenodes.version() > version_sent || heartbeats >= LIST_EVERY) {
                    let list = NamenodeList::clone(&self.namenodes.list());
                    (version_sent, heartbeats) = (list.version, 0);
                    send(Message::Namenodes(Box::new(list)));
                }
                send(message);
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
            () = self.parted_from(&connection.peer) => {}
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
            let name = self.peer_name(&connection.peer);
            if let Some(name) = name
                && let Some(link) = self.links.read().get(&name)
            {
                link.has_called.notify_waiters();
            }
            // A task of its own, so that a peer that is sending much cannot delay another's heartbeats.
            let (peers, node) = (self.clone(), node.clone());
            let (ended, end) = tokio::sync::oneshot::channel::<()>();
            let task = self.host.spawn(async move {
                match name {
                    Some(name) => peers.receive(name, connection, node).await,
                    None => _ = peers.host.timeout(OUTSIDER_TIME_MAX, peers.meet_outsider(connection)).await,
                }
                drop(ended);
            });
            open.push(async move {
                _ = end.await;
                drop(task);
            });
        }
    }

    /// A namenode that is not on our list may bring a later one. Anyone may ask an arbiter where the namenodes are.
    async fn meet_outsider(&self, mut connection: Connection) {
        let is_namenode = connection.peer.role == Role::Namenode;
        if is_namenode || self.is_arbiter(self.me.name) {
            let Some(frame) = connection.receiver.receive().await else { return };
            if is_namenode
                && let Ok((_, Message::Namenodes(list))) = connection.format.decode::<(Incarnation, _)>(&frame.head)
            {
                return self.namenodes.adopt(*list);
            }
            if let Some(referral) = self.referral(&frame) {
                connection.sender.send(referral);
                // Hanging up first could lose the answer.
                return drop(connection.receiver.receive().await);
            }
        }
        tracing::warn!(peer = ?connection.peer, "refusing a connection from outside the roster");
    }

    /// An arbiter's answer, if this is a request of [`pactfs_types::namenodes::ReferralProtocol`].
    pub fn referral(&self, request: &Frame) -> Option<Frame> {
        let answer = || wire::encode(&self.namenodes.list().namenodes);
        (request.head.is_empty() && self.is_arbiter(self.me.name)).then(|| Frame {
            call: request.call,
            head: answer(),
            ..Frame::default()
        })
    }

    async fn receive<N: Node>(&self, name: NodeName, mut connection: Connection, node: Arc<N>) {
        let (is_namenode, mut parted) =
            (connection.peer.role == Role::Namenode, pin!(self.parted_from(&connection.peer)));
        let mut session = N::Inbound::default();
        // The last call that was answered, and the bulk that the connection had carried before.
        let mut answered = (ONE_WAY, 0);
        let (mut idle, mut has_spoken) = (self.host.sleep(self.config.idle_timeout), false);
        loop {
            let frame = tokio::select! {
                biased;
                frame = connection.receiver.receive() => frame,
                () = &mut parted => return,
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
                let sender = &connection.sender;
                // A large answer that has gone out will arrive, and a second copy would only hold up the next.
                if answered.0 == frame.call && answered.1 != sender.bulk_bytes() {
                    continue;
                }
                if let Some(answer) = node.answer(&mut session, frame).await.filter(|_| sender.has_room()) {
                    answered = (answer.call, sender.bulk_bytes());
                    sender.send(answer);
                    // A repeat may be waiting already, and must find that the answer has begun to go out.
                    sender.flush();
                }
                continue;
            }
            match connection.format.decode::<(Incarnation, Message)>(&frame.head) {
                Ok((_, Message::Namenodes(list))) if is_namenode => self.namenodes.adopt(*list),
                Ok((incarnation, message)) if is_namenode || message.may_come_from_arbiter() => {
                    node.step(Event::Received { from: Process { name, incarnation }, message });
                }
                _ => return tracing::warn!(%name, "closing a connection that sent a malformed message"),
            }
        }
    }
}
