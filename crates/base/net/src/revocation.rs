//! A node's copy of the certificate revocation list, and its enforcement on connections that are open already.
//!
//! TLS judges a certificate once, in the handshake. So each connection of a [guarded](RevocationList::guard) network or
//! listener also watches this list, and closes as soon as its peer is on it.
//!
//! Namenodes fill the list from their stores. Every node also [follows](RevocationList::follow) all namenodes, with one
//! long poll on each. Lists only grow, so it does not matter which of them is the coordinator, or how far one lags.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join3;
use pactfs_host::{BoxFuture, Connection, Frame, FrameReceiver, Host, Listener, Network, Task};
use pactfs_types::accounts::Revocations;
use pactfs_types::config::NamenodeAddress;
use pactfs_types::coordinator::{CoordinatorProtocol, Refusal, Request, Response};
use pactfs_types::{Backoff, Error, Identity, Result, Role};
use parking_lot::RwLock;
use tokio::sync::Notify;

use crate::revoked::Revoked;
use crate::{Channel, Credentials, KnownNamenodes};

/// How long a namenode holds a poll for want of news.
pub const REVOCATIONS_HOLD_TIME: Duration = Duration::from_secs(12);
/// A poll sends no keepalive probes, so this bounds how long a cut or a vanished machine goes unnoticed.
const POLL_TIME_MAX: Duration = Duration::from_secs(14);
/// For a namenode that does not answer. The others have the same news, and every node of the cluster dials one that has died.
const RETRY_BACKOFF: Backoff = Backoff { first: Duration::from_millis(500), max: Duration::from_secs(2) };
/// The same while none has yet, since the node admits nobody until then.
const FIRST_RETRY_BACKOFF: Backoff = Backoff { first: Duration::from_millis(20), max: Duration::from_millis(200) };

/// Clones share one list.
#[derive(Clone, Default)]
pub struct RevocationList(Arc<SharedList>);

#[derive(Default)]
struct SharedList {
    /// With its digest. `None` until a first list has been merged.
    known: RwLock<Option<(Revocations, u64)>>,
    /// What a datanode had heard before it last started. It is only passed on, and not enforced.
    remembered: RwLock<Revocations>,
    /// Those in this node's own file. TLS refuses them, but jobs and scripts go on in their submitter's name with no connection.
    in_file: Revoked,
    changed: Notify,
}

impl RevocationList {
    /// For the node that has these `credentials`.
    pub fn new(credentials: &Credentials) -> Self {
        Self(Arc::new(SharedList { in_file: credentials.revoked.clone(), ..SharedList::default() }))
    }

    /// Refuses a key that is known to be revoked.
    pub fn check(&self, holder: &Identity) -> Result<()> {
        if self.0.in_file.has(holder) {
            return Err(Error::revoked(&holder.name));
        }
        self.0.known.read().as_ref().map_or(Ok(()), |(list, _)| list.check(holder))
    }

    pub fn merge(&self, news: Revocations) {
        let mut known = self.0.known.write();
        let (mut list, digest_before) = known.take().map(|(list, digest)| (list, Some(digest))).unwrap_or_default();
        list.merge(news);
        let digest = list.digest();
        *known = Some((list, digest));
        drop(known);
        if digest_before != Some(digest) {
            self.0.changed.notify_waiters();
        }
    }

    pub fn remember(&self, earlier: Revocations) {
        self.0.remembered.write().merge(earlier);
    }

    /// All that this node has ever heard of.
    pub fn remembered(&self) -> Revocations {
        let mut all = self.0.remembered.read().clone();
        all.merge(self.0.known.read().as_ref().map(|(list, _)| list.clone()).unwrap_or_default());
        all
    }

    /// Waits until the list is known and has another digest than this, and returns it.
    pub async fn other_than(&self, digest: Option<u64>) -> Revocations {
        self.until(|list, ours| (Some(ours) != digest).then(|| list.clone())).await
    }

    async fn until<T>(&self, look: impl Fn(&Revocations, u64) -> Option<T>) -> T {
        loop {
            let changed = self.0.changed.notified();
            if let Some(found) = self.0.known.read().as_ref().and_then(|(list, digest)| look(list, *digest)) {
                return found;
            }
            changed.await;
        }
    }

    /// Keeps this list up to date, and `namenodes` too, until the task is dropped.
    pub fn follow(&self, host: &Host, network: &Arc<dyn Network>, namenodes: &KnownNamenodes) -> Task {
        host.spawn(self.clone().follow_forever(host.clone(), network.clone(), namenodes.clone()))
    }

    async fn follow_forever(self, host: Host, network: Arc<dyn Network>, namenodes: KnownNamenodes) {
        let holder = network.identity();
        let polling = namenodes.for_each(|namenode| self.poll(&host, &network, &namenodes, namenode));
        let asking = async {
            match holder.role {
                Role::Namenode => namenodes.ask_arbiters_regularly(&host, &network).await,
                _ => namenodes.ask_arbiters_when_lost(&host, &network).await,
            }
        };
        let complaining = async {
            let revoked = self.until(|list, _| list.check(holder).err()).await;
            tracing::error!("{revoked}, under another name");
        };
        join3(polling, asking, complaining).await;
    }

    async fn poll(&self, host: &Host, network: &Arc<dyn Network>, namenodes: &KnownNamenodes, at: NamenodeAddress) {
        if *at.name == *network.identity().name {
            return;
        }
        let namenode = Channel::<CoordinatorProtocol>::new(host, network, at.addr, Role::Namenode);
        let (mut digest, mut gap) = (None, Duration::ZERO);
        loop {
            let remembered = (network.identity().role == Role::Datanode).then(|| Box::new(self.remembered()));
            let request =
                Request::Revocations { other_than: digest, list_version: Some(namenodes.version()), remembered };
            let answer = namenode.long_poll(&request, POLL_TIME_MAX, std::future::pending()).await;
            namenodes.note_poll(at.name, &answer);
            match answer {
                Ok(Ok(Response::Revocations(list))) => {
                    (digest, gap) = (Some(list.digest()), Duration::ZERO);
                    self.merge(list);
                }
                Ok(Ok(Response::Done | Response::Namenodes(_))) => {}
                Ok(Err(Refusal::Failed(error))) => {
                    tracing::error!(namenode = namenode.addr(), "{error}");
                    host.sleep(REVOCATIONS_HOLD_TIME).await;
                }
                Ok(_) | Err(_) => {
                    // It may come back as a newer release, and then have proofs for the same list.
                    digest = None;
                    let is_known = self.0.known.read().is_some();
                    gap = if is_known { RETRY_BACKOFF } else { FIRST_RETRY_BACKOFF }.after(gap);
                    host.sleep(gap).await;
                }
            }
        }
    }

    /// `network`, with no connection to or from a revoked key, and with none at all once its own is revoked. Its
    /// listeners admit nobody until the list is known, or restarting a node would let revoked keys in for a moment.
    pub fn guard(&self, network: Arc<dyn Network>) -> Arc<dyn Network> {
        Arc::new(GuardedNetwork { guard: self.guard_of(network.identity(), |_| true), network })
    }

    /// The same for a listener of `holder`'s, and only for callers whose role `is_guarded`. Its server must
    /// [check](Self::check) each call of the others, and so can tell them why they are refused.
    pub fn guard_listener(
        &self,
        listener: Box<dyn Listener>,
        holder: &Identity,
        is_guarded: fn(Role) -> bool,
    ) -> Box<dyn Listener> {
        Box::new(GuardedListener { guard: self.guard_of(holder, is_guarded), listener, awaits_list: true })
    }

    /// The same for an arbiter, which admits namenodes before the list is known. If all that its file names have been
    /// retired, it can learn the list only by being called.
    pub fn guard_arbiters_listener(&self, listener: Box<dyn Listener>, holder: &Identity) -> Box<dyn Listener> {
        Box::new(GuardedListener { guard: self.guard_of(holder, |_| true), listener, awaits_list: false })
    }

    fn guard_of(&self, holder: &Identity, is_guarded: fn(Role) -> bool) -> ConnectionGuard {
        ConnectionGuard { list: self.clone(), holder: Arc::new(holder.clone()), is_guarded }
    }
}

#[derive(Clone)]
struct ConnectionGuard {
    list: RevocationList,
    /// This end of the connections.
    holder: Arc<Identity>,
    is_guarded: fn(Role) -> bool,
}

impl ConnectionGuard {
    fn watch(&self, connection: Connection) -> Result<Connection> {
        if !(self.is_guarded)(connection.peer.role) {
            return Ok(connection);
        }
        let (list, ends) = (self.list.clone(), [connection.peer.clone(), self.holder.clone()]);
        ends.iter().try_for_each(|end| list.check(end))?;
        let revoked = async move { _ = list.until(|list, _| ends.iter().find_map(|end| list.check(end).err())).await };
        let receiver = Box::new(GuardedReceiver(Some((connection.receiver, Box::pin(revoked)))));
        Ok(Connection { receiver, ..connection })
    }

    fn watch_dialed(
        &self,
        dialing: BoxFuture<'static, io::Result<Connection>>,
    ) -> BoxFuture<'static, io::Result<Connection>> {
        let guard = self.clone();
        Box::pin(async move { guard.watch(dialing.await?).map_err(io::Error::other) })
    }
}

struct GuardedNetwork {
    guard: ConnectionGuard,
    network: Arc<dyn Network>,
}

impl Network for GuardedNetwork {
    fn identity(&self) -> &Identity {
        self.network.identity()
    }

    fn connect(&self, addr: &str) -> BoxFuture<'static, io::Result<Connection>> {
        self.guard.watch_dialed(self.network.connect(addr))
    }

    fn connect_vital(&self, addr: &str) -> BoxFuture<'static, io::Result<Connection>> {
        self.guard.watch_dialed(self.network.connect_vital(addr))
    }

    fn connect_near(&self, addr: &str) -> BoxFuture<'static, io::Result<Connection>> {
        self.guard.watch_dialed(self.network.connect_near(addr))
    }

    fn dial_time_max(&self) -> Duration {
        self.network.dial_time_max()
    }

    fn listen(&self, addr: &str) -> io::Result<Box<dyn Listener>> {
        Ok(Box::new(GuardedListener {
            guard: self.guard.clone(),
            listener: self.network.listen(addr)?,
            awaits_list: true,
        }))
    }
}

struct GuardedListener {
    guard: ConnectionGuard,
    listener: Box<dyn Listener>,
    awaits_list: bool,
}

impl Listener for GuardedListener {
    fn addr(&self) -> String {
        self.listener.addr()
    }

    fn accept(&mut self) -> BoxFuture<'_, Connection> {
        Box::pin(async {
            if self.awaits_list {
                self.guard.list.until(|_, _| Some(())).await;
            }
            loop {
                let connection = self.listener.accept().await;
                if connection.peer.role != Role::Namenode && self.guard.list.0.known.read().is_none() {
                    continue;
                }
                match self.guard.watch(connection) {
                    Ok(connection) => return connection,
                    Err(error) => tracing::debug!(%error, "refusing a connection"),
                }
            }
        })
    }
}

/// A receiver, and what resolves when either end is revoked. Both are dropped then, which closes the connection.
struct GuardedReceiver(Option<(Box<dyn FrameReceiver>, BoxFuture<'static, ()>)>);

impl FrameReceiver for GuardedReceiver {
    fn receive(&mut self) -> BoxFuture<'_, Option<Frame>> {
        Box::pin(async {
            let (receiver, revoked) = self.0.as_mut()?;
            tokio::select! {
                biased;
                () = revoked => {}
                frame = receiver.receive() => return frame,
            }
            self.0 = None;
            None
        })
    }
}
