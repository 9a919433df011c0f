//! The datanodes as this client knows them: where they are, and which of them to avoid just now.
//!
//! A paused datanode closes no connection, and a timeout on each call short enough to catch it would also fire
//! under load, when sending every block again elsewhere is the worst thing to do. So we judge the datanode, not the
//! call. One that is answering anything is only busy. One that has fallen silent is probed, on a connection that
//! carries no uploads, and is paused only if the probe goes unanswered too.
//!
//! Past overload a datanode may have so many clients that each hears nothing for seconds. So a writer asks after its
//! block, and waits on for as long as that is in a queue which moves. On a slow link too an answer may take any time, so
//! bytes that are crossing count as one. Such a call goes on, but a faster datanode is asked as well.
//!
//! One client cannot tell a slow datanode from a busy one. The coordinator can, and a sick datanode passes its verdict on.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::join;
use pactfs_host::{Host, Instant, Network};
use pactfs_net::{CallError, Channel, CoordinatorLink, RetryBudget, backoff};
use pactfs_types::datanode::{Datanode, DatanodeInfo, Refusal, Request, Response, Sickness};
use pactfs_types::ticket::{Signed, WriteTicket};
use pactfs_types::{NodeName, Result, Role, coordinator};
use parking_lot::Mutex;

use crate::Options;
use crate::cluster::{link_error, unexpected};
use crate::paces::Paces;

/// An older directory is refreshed in the background when it is next used.
const DIRECTORY_AGE_MAX: Duration = Duration::from_secs(10);
/// However many callers meet trouble, the directory is fetched no more often than this.
const DIRECTORY_AGE_MIN: Duration = Duration::from_millis(250);
/// A call during which less has crossed says nothing of a link.
const PACED_BYTES_MIN: u64 = 256 << 10;

pub struct Datanodes {
    host: Host,
    network: Arc<dyn Network>,
    link: CoordinatorLink,
    options: Arc<Options>,
    directory: Mutex<Directory>,
    refreshing: tokio::sync::Mutex<()>,
    paces: Arc<Paces>,
}

#[derive(Default)]
struct Directory {
    peers: BTreeMap<NodeName, Arc<Peer>>,
    several_racks: bool,
    several_hosts: bool,
    asked_at: Instant,
}

impl Datanodes {
    pub fn new(host: Host, network: Arc<dyn Network>, link: CoordinatorLink, options: Arc<Options>) -> Arc<Self> {
        let (directory, refreshing, paces) = Default::default();
        Arc::new(Self { host, network, link, options, directory, refreshing, paces })
    }

    pub fn peer(&self, name: NodeName) -> Option<Arc<Peer>> {
        self.directory.lock().peers.get(&name).cloned()
    }

    pub fn suspects(&self) -> Vec<NodeName> {
        self.directory.lock().peers.values().filter(|peer| peer.is_suspect()).map(|peer| peer.name).collect()
    }

    /// Whether one failure could not take both: they are in different racks, or else on different hosts, as far as
    /// the cluster has several.
    pub fn are_apart(&self, one: NodeName, other: NodeName) -> bool {
        let directory = self.directory.lock();
        match (directory.peers.get(&one), directory.peers.get(&other)) {
            (Some(one), Some(other)) if directory.several_racks => one.rack != other.rack,
            (Some(one), Some(other)) if directory.several_hosts => one.machine != other.machine,
            _ => one != other,
        }
    }

    /// Finds out where `names` are. Any that the coordinator does not know either stay unknown.
    pub async fn learn(self: &Arc<Self>, names: &[NodeName], deadline: Instant) -> Result<()> {
        let knows_all = |directory: &Directory| names.iter().all(|name| directory.peers.contains_key(name));
        let now = self.host.now();
        {
            let mut directory = self.directory.lock();
            if knows_all(&directory) {
                if now - directory.asked_at > DIRECTORY_AGE_MAX {
                    directory.asked_at = now;
                    let datanodes = self.clone();
                    self.host.detach(async move { _ = datanodes.refresh_unless(|_| false, deadline).await });
                }
                return Ok(());
            }
        }
        self.refresh_unless(|directory| knows_all(directory) || directory.asked_at > now, deadline).await
    }

    /// For a caller in trouble, since a datanode may have moved or left.
    pub async fn refresh(&self, deadline: Instant) -> Result<()> {
        self.refresh_unless(|directory| self.host.now() - directory.asked_at < DIRECTORY_AGE_MIN, deadline).await
    }

    async fn refresh_unless(&self, good_enough: impl Fn(&Directory) -> bool, deadline: Instant) -> Result<()> {
        let _refreshing = self.refreshing.lock().await;
        if good_enough(&self.directory.lock()) {
            return Ok(());
        }
        let asked_at = self.host.now();
        let answer = self.link.call(&coordinator::Request::Datanodes, deadline).await.map_err(link_error)?;
        let (_, coordinator::Response::Datanodes(listed)) = answer else { return Err(unexpected()) };

        let in_service =
            || listed.iter().filter(|it| it.live && !it.draining && it.sickness != Some(Sickness::DiskHangs));
        let several_racks = in_service().map(|info| &info.rack).collect::<BTreeSet<_>>().len() > 1;
        let several_hosts = in_service().map(|info| &info.host).collect::<BTreeSet<_>>().len() > 1;
        let mut directory = self.directory.lock();
        let peers = listed.into_iter().map(|info| match directory.peers.get(&info.name) {
            Some(peer) if peer.is_at(&info) => (info.name, peer.clone()),
            _ => (info.name, Arc::new(Peer::new(self, info))),
        });
        *directory = Directory { peers: peers.collect(), several_racks, several_hosts, asked_at };
        Ok(())
    }
}

/// Each has its own connection, so that reads and probes never queue behind our uploads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    Read,
    Write,
}

#[derive(Clone, Debug)]
pub enum CallFailure {
    Refused(Refusal),
    Lost(CallError),
}

impl fmt::Display for CallFailure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Refused(refusal) => refusal.fmt(f),
            Self::Lost(error) => error.fmt(f),
        }
    }
}

/// One datanode.
pub struct Peer {
    pub name: NodeName,
    pub is_near: bool,
    machine: String,
    rack: String,
    host: Host,
    options: Arc<Options>,
    budget: RetryBudget,
    paces: Arc<Paces>,
    /// By [`Lane`].
    channels: [Channel<Datanode>; 2],
    /// For fresh tickets alone, which must queue neither behind our uploads nor behind the answers to our reads.
    renewals: Channel<Datanode>,
    calls_in_flight: AtomicUsize,
    health: Mutex<Health>,
    probing: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Health {
    /// By [`Lane`]. Probes do not count, but word that a put is in a moving queue does.
    last_answer: [Instant; 2],
    /// When the put that was answered last had been made.
    last_answered_put: Instant,
    /// By [`Lane`], whether the last call to stall did so only for a slow link.
    is_slow: [bool; 2],
    last_sign_of_life: Instant,
    last_failed_probe: Option<Instant>,
    /// Set for a suspect, which stays one until it answers a probe. No user's call has to find that out.
    next_probe: Option<Instant>,
    /// As it last said. It stays a suspect meanwhile.
    is_sick: bool,
}

impl Peer {
    fn new(datanodes: &Datanodes, info: DatanodeInfo) -> Self {
        let Datanodes { host, network, options, .. } = datanodes;
        Self {
            name: info.name,
            is_near: options.near.as_ref() == Some(&info.host),
            channels: [(); 2].map(|()| Channel::new(host, network, &info.addr, Role::Datanode)),
            renewals: Channel::new(host, network, &info.addr, Role::Datanode),
            machine: info.host,
            rack: info.rack,
            host: host.clone(),
            options: options.clone(),
            budget: datanodes.link.budget().clone(),
            paces: datanodes.paces.clone(),
            calls_in_flight: AtomicUsize::new(0),
            health: Mutex::new(Health {
                next_probe: info.sickness.map(|_| host.now() + options.suspect_for),
                is_sick: info.sickness.is_some(),
                ..Health::default()
            }),
            probing: Default::default(),
        }
    }

    fn is_at(&self, info: &DatanodeInfo) -> bool {
        self.channels[0].addr() == info.addr && self.machine == info.host && self.rack == info.rack
    }

    pub fn is_dialed(&self, lane: Lane) -> bool {
        self.channels[lane as usize].is_dialed()
    }

    pub fn calls_in_flight(&self) -> usize {
        self.calls_in_flight.load(Ordering::Relaxed)
    }

    pub async fn call(&self, lane: Lane, request: &Request, body: Bytes) -> Result<(Response, Bytes), CallFailure> {
        struct InFlight<'a>(&'a AtomicUsize);
        impl Drop for InFlight<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(1, Ordering::Relaxed);
            }
        }

        self.calls_in_flight.fetch_add(1, Ordering::Relaxed);
        let _in_flight = InFlight(&self.calls_in_flight);
        let give_up = async {
            let stands_still = self.channels[lane as usize].stands_still(self.options.datanode_timeout);
            match request {
                Request::Put(put) => _ = join(self.neglects(&put.ticket), stands_still).await,
                _ => stands_still.await,
            }
        };
        if !self.is_dialed(lane) {
            // It is not put off, since a call has no other way to go. But a client that dials much hedges less.
            self.budget.try_spend_spare();
        }
        let channel = &self.channels[lane as usize];
        let (started, bulk_bytes) = (self.host.now(), channel.bulk_bytes());
        let answer = channel.call_until(request, body, give_up).await;
        let (answer, body) = answer.map_err(CallFailure::Lost).inspect_err(|failure| self.suspect(failure))?;
        if let crossed @ PACED_BYTES_MIN.. = channel.bulk_bytes().saturating_sub(bulk_bytes) {
            self.paces.note(self.name, crossed, started, self.host.now());
        }
        {
            let (mut health, now) = (self.health.lock(), self.host.now());
            (health.last_answer[lane as usize], health.last_sign_of_life) = (now, now);
            if lane == Lane::Write {
                health.last_answered_put = started;
            }
        }
        if answer.is_ok() {
            self.budget.note_answer();
        }
        self.heed(&answer);
        answer.map(|response| (response, body)).map_err(CallFailure::Refused)
    }

    /// Sends a fresh ticket after a put that is still on its way. If this fails, the put's answer will tell.
    pub async fn renew(&self, ticket: Signed<WriteTicket>, timeout: Duration) {
        _ = self.renewals.call(&Request::Renew(ticket), timeout).await;
    }

    /// Whether it says that our puts are reaching it, but slowly.
    pub fn is_receiving_slowly(&self) -> bool {
        self.channels[Lane::Write as usize].is_slow()
    }

    /// Takes note of what an answer says about the datanode itself.
    fn heed(&self, answer: &Result<Response, Refusal>) {
        match answer {
            Err(refusal @ Refusal::Full) => self.suspect(refusal),
            Ok(Response::Ranges { is_sick, .. }) => {
                self.health.lock().is_sick = *is_sick;
                if *is_sick {
                    self.suspect(&"it is sick");
                }
            }
            _ => {}
        }
    }

    /// Resolves when a put with `ticket`, made now, has timed out. Time in a queue that moves does not count.
    async fn neglects(&self, ticket: &Signed<WriteTicket>) {
        let (host, options) = (&self.host, &self.options);
        let (mut give_up_at, latest) = (host.now() + options.datanode_timeout, host.now() + options.timeout);
        let (made, mut answered) = (host.now(), self.health.lock().last_answered_put);
        while host.now() + options.stuck_after / 2 < give_up_at {
            host.sleep(options.stuck_after / 2).await;
            // It may be in a buffer on the way, where we cannot see it move. But those ahead of it arrive.
            if std::mem::replace(&mut answered, self.health.lock().last_answered_put) != answered && answered <= made {
                give_up_at = give_up_at.max(host.now() + options.datanode_timeout);
                // Hundreds of tiny puts would fill a slow link with their questions.
                continue;
            }
            let question = Request::AskAfter(ticket.clone());
            let answer = self.channels[Lane::Read as usize].call(&question, options.stuck_after).await;
            if let Ok(Ok(Response::Queued { still_ms })) = answer
                && Duration::from_millis(still_ms.into()) < options.stuck_after
            {
                self.health.lock().last_answer[Lane::Write as usize] = host.now();
                give_up_at = give_up_at.max(latest.min(host.now() + options.datanode_timeout));
            }
        }
        host.sleep_until(give_up_at).await;
    }

    pub fn suspect(&self, why: &dyn fmt::Display) {
        if self.health.lock().next_probe.replace(self.host.now() + self.options.suspect_for).is_none() {
            tracing::debug!(datanode = %self.name, %why, "avoiding a datanode");
        }
    }

    pub fn is_suspect(self: &Arc<Self>) -> bool {
        let mut health = self.health.lock();
        let Some(next_probe) = &mut health.next_probe else { return false };
        let now = self.host.now();
        if now >= *next_probe {
            *next_probe = now + self.options.probe_timeout + self.options.suspect_for;
            if !self.is_dialed(Lane::Read) && !self.budget.try_spend_spare() {
                // At a random time, or the same few of a lost rack would always get the tokens.
                *next_probe = *next_probe + backoff::pause(&self.host, u32::MAX);
                return true;
            }
            let peer = self.clone();
            self.host.detach(async move {
                if peer.probe().await && !peer.health.lock().is_sick {
                    peer.health.lock().next_probe = None;
                }
            });
        }
        true
    }

    /// Resolves when a call made now on `lane` should no longer be counted on, and the budget allows another in its place.
    pub async fn stalled(self: Arc<Self>, lane: Lane) {
        self.falls_silent(lane).await;
        self.budget.spend().await;
    }

    /// Whether a call on `lane` that has just stalled is only slow.
    pub fn is_getting_on(&self, lane: Lane) -> bool {
        self.health.lock().is_slow[lane as usize]
    }

    async fn falls_silent(&self, lane: Lane) {
        let (started, options) = (self.host.now(), &self.options);
        // A needless second read costs little, and a reader is waiting.
        let stuck_after = if lane == Lane::Read { options.stuck_after / 4 } else { options.stuck_after };
        let channel = &self.channels[lane as usize];
        let at_first = channel.bulk_bytes();
        let (mut bulk_bytes, mut last_crossing) = (at_first, started);
        let unanswered_for = || self.host.now() - started.max(self.health.lock().last_answer[lane as usize]);
        let mut quiet_for = || {
            let (carried, now) = (channel.bulk_bytes(), self.host.now());
            if std::mem::replace(&mut bulk_bytes, carried) != carried {
                last_crossing = now;
                self.paces.note(self.name, carried.saturating_sub(at_first), started, now);
            }
            unanswered_for().min(now - last_crossing)
        };
        let is_slow = loop {
            self.host.sleep(options.probe_after).await;
            let quiet = quiet_for();
            // A probe waits behind the answers that are crossing.
            if quiet >= options.probe_after && !self.seems_alive().await && quiet_for() >= options.probe_after {
                self.suspect(&"it answers no probe");
                break false;
            }
            if quiet_for() >= stuck_after {
                self.suspect(&"it answers only probes");
                break false;
            }
            if unanswered_for() >= stuck_after && self.paces.may_be_outrun(self.name, self.host.now()) {
                self.suspect(&"its link is slow");
                break true;
            }
            if self.health.lock().is_sick && self.host.now() - started >= stuck_after {
                break false;
            }
        };
        self.health.lock().is_slow[lane as usize] = is_slow;
    }

    /// As `stalled`, for a read so short that asking another copy too costs less than waiting to be sure.
    /// A datanode that is only waiting for its disk answers the probe, and so its load is not doubled.
    pub async fn stalled_short_read(self: Arc<Self>) {
        tokio::select! {
            biased;
            () = self.falls_silent(Lane::Read) => {}
            () = self.leaves_a_probe_waiting() => {}
        }
        self.budget.spend().await;
    }

    async fn leaves_a_probe_waiting(self: &Arc<Self>) {
        let patience = self.options.short_read_patience;
        loop {
            self.host.sleep(patience).await;
            // The probe runs to its end even if the read does not, so that later reads can avoid the datanode.
            let (peer, (alive, is_alive)) = (self.clone(), oneshot::channel());
            self.host.detach(async move {
                if peer.seems_alive().await { _ = alive.send(()) } else { peer.suspect(&"it answers no probe") }
            });
            let asked = self.host.now();
            match self.host.timeout(patience, is_alive).await {
                Ok(Ok(())) => {}
                // A timer that fires late shows that it is we who are slow, and a second call would only add to that.
                Err(_) if self.host.now() - asked > 2 * patience => {}
                _ => return,
            }
        }
    }

    /// All the calls that are waiting share one probe.
    async fn seems_alive(&self) -> bool {
        let _probing = self.probing.lock().await;
        let (started, options) = (self.host.now(), &self.options);
        {
            let health = self.health.lock();
            if started - health.last_sign_of_life < options.probe_after {
                return true;
            }
            if health.last_failed_probe.is_some_and(|failed| started - failed < options.probe_after) {
                return false;
            }
        }
        let answered = self.probe().await;
        let (mut health, now) = (self.health.lock(), self.host.now());
        // A timer that fires late shows that it was we who were not running.
        let alive = answered || health.last_sign_of_life > started || now - started > options.probe_timeout * 5 / 4;
        health.last_failed_probe = (!alive).then_some(now);
        alive
    }

    async fn probe(&self) -> bool {
        let nothing = Request::Get(Vec::new());
        let answer = self.channels[Lane::Read as usize].call(&nothing, self.options.probe_timeout).await;
        let Ok(answer) = answer else { return false };
        self.health.lock().last_sign_of_life = self.host.now();
        self.heed(&answer);
        true
    }
}
