//! Calls to one datanode, and the failure detector that says when to stop counting on it.
//!
//! A paused datanode closes no connection. A timeout short enough to catch that would also fire under load, when
//! sending every block again elsewhere is the worst thing to do. So we judge the datanode and not the call:
//!
//! - A datanode that is answering any of our calls is only busy.
//! - One that has fallen silent is probed, on a connection that carries no uploads. If the probe goes unanswered too,
//!   it is paused or dead.
//! - One that answers probes, but no calls for a long time, has a stuck disk.
//!
//! In the last two cases it becomes a *suspect*, which is used only as a last resort until it answers a later probe.
//!
//! Under overload a datanode may have so many clients that each hears nothing for seconds. So a writer asks about its
//! block, and keeps waiting for as long as the block is in a queue that moves. On a slow link too an answer may take
//! any time, so bytes that are crossing count as one. Such a call goes on, but a faster datanode is asked as well.
//!
//! One client cannot tell a slow datanode from a busy one, but the coordinator can. It tells a slow datanode that it is
//! *sick*, and the datanode passes that on in its answers.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::join;
use pactfs_host::{Host, Instant, Network};
use pactfs_net::{CallError, Channel, RetryBudget, backoff};
use pactfs_types::datanode::{
    AnyPut, DatanodeAddress, DatanodeInfo, DatanodeProtocol, Put, PutPart, Refusal, Request, Response,
};
use pactfs_types::history::CommitMark;
use pactfs_types::ticket::{Signed, WriteTicket};
use pactfs_types::{NodeName, Result, Role};
use parking_lot::Mutex;

use super::intake::UNFAIRNESS_MAX;
use super::paces::{OUTLIER_FACTOR, Paces};
use crate::config::Options;

/// About how many times a call must be scheduled in this process, if it has to dial first.
const STEPS_OF_A_CALL: u32 = 16;
/// A call during which less has crossed says nothing of a link.
const PACED_BYTES_MIN: u64 = 256 << 10;

/// On slow links, choosing a copy may take this fraction of the time that a read does.
const READ_PER_CHOICE: u32 = 2;
/// A stream mostly reads from two datanodes at once, so a sound one may have only half of its link.
const LAG_FACTOR: f64 = 2.5;
/// A few blocks' time on a busy link.
const LAGGARD_TIME: Duration = Duration::from_secs(10);

/// Each has its own connection, so that reads and probes never queue behind our uploads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DataLane {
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
pub struct DatanodePeer {
    pub name: NodeName,
    pub is_near: bool,
    pub machine: String,
    pub rack: String,
    host: Host,
    options: Arc<Options>,
    budget: RetryBudget,
    paces: Arc<Paces>,
    /// By [`DataLane`].
    channels: [Channel<DatanodeProtocol>; 2],
    /// For fresh tickets and `PutFrom`, which must queue neither behind our uploads nor behind the answers to our reads.
    renewals: Channel<DatanodeProtocol>,
    address: tokio::sync::OnceCell<Signed<DatanodeAddress>>,
    calls_in_flight: AtomicUsize,
    health: Mutex<PeerHealth>,
    probing: tokio::sync::Mutex<()>,
    learning_backlog: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct PeerHealth {
    /// By [`DataLane`]. Probes do not count, but an answer that a put is in a moving queue does.
    last_answer: [Instant; 2],
    /// When the put that was answered last had been made.
    last_answered_put: Instant,
    /// By [`DataLane`], whether the last call to stall did so only for a slow link.
    is_slow: [bool; 2],
    last_sign_of_life: Instant,
    last_failed_probe: Option<Instant>,
    last_failed_route: Option<Instant>,
    laggard_until: Instant,
    /// Set for a suspect, which stays one until it answers a probe. No user's call has to find that out.
    next_probe: Option<Instant>,
    /// Whether it last said that it is sick. If so it stays a suspect.
    is_sick: bool,
    /// As it last said, or the most there is while it has been asked and has not said.
    backlog_bytes: u64,
    /// When it was last asked for that alone, or answered.
    backlog_at: Option<Instant>,
}

impl DatanodePeer {
    pub fn new(
        host: &Host,
        network: &Arc<dyn Network>,
        options: &Arc<Options>,
        budget: &RetryBudget,
        paces: &Arc<Paces>,
        info: DatanodeInfo,
    ) -> Self {
        let is_near = options.near.as_ref() == Some(&info.host);
        let for_bytes = if is_near && options.local_reads { &pactfs_net::near(network) } else { network };
        Self {
            name: info.name,
            is_near,
            channels: [(); 2].map(|()| Channel::new(host, for_bytes, &info.addr, Role::Datanode)),
            renewals: Channel::new(host, network, &info.addr, Role::Datanode),
            address: Default::default(),
            machine: info.host,
            rack: info.rack,
            host: host.clone(),
            options: options.clone(),
            budget: budget.clone(),
            paces: paces.clone(),
            calls_in_flight: AtomicUsize::new(0),
            health: Mutex::new(PeerHealth {
                next_probe: info.sickness.map(|_| host.now() + options.suspect_for),
                is_sick: info.sickness.is_some(),
                ..PeerHealth::default()
            }),
            probing: Default::default(),
            learning_backlog: Default::default(),
        }
    }

    pub fn is_at(&self, info: &DatanodeInfo) -> bool {
        self.channels[0].addr() == info.addr && self.machine == info.host && self.rack == info.rack
    }

    pub fn is_dialed(&self, lane: DataLane) -> bool {
        self.channels[lane as usize].is_dialed()
    }

    /// Opens the connection of `lane` for good. A failure raises no suspicion, since the datanode may be just starting.
    pub async fn stand_by(&self, lane: DataLane) {
        let channel = &self.channels[lane as usize];
        let was_dialed = channel.is_dialed();
        channel.stand_by();
        if !was_dialed {
            _ = channel.call(&Request::Get(Vec::new()), self.options.datanode_timeout).await;
        }
    }

    pub fn has_answered_since(&self, lane: DataLane, since: Instant) -> bool {
        self.health.lock().last_answer[lane as usize] >= since
    }

    pub fn calls_in_flight(&self) -> usize {
        self.calls_in_flight.load(Ordering::Relaxed)
    }

    /// What its readers are waiting for, as far as we have [learnt](Self::learn_backlog).
    pub fn backlog_bytes(&self) -> u64 {
        self.health.lock().backlog_bytes
    }

    /// Asks how busy it is, unless it has just said. One that does not answer soon counts as the busiest, and is not waited
    /// for again until it has. So a paused datanode is mostly passed over before anything has been asked of it.
    pub async fn learn_backlog(self: &Arc<Self>) {
        let _learning = self.learning_backlog.lock().await;
        let (now, patience) = (self.host.now(), self.options.short_read_patience.min(self.options.probe_timeout));
        let has_answered = {
            let mut health = self.health.lock();
            // The answer would queue behind those to our reads, which tell the same.
            if self.paces.intake.is_reading_from(self.name) || health.backlog_at.is_some_and(|at| now - at < patience) {
                return;
            }
            health.backlog_at = Some(now);
            std::mem::replace(&mut health.backlog_bytes, u64::MAX) != u64::MAX
        };
        let (peer, (probed, is_probed)) = (self.clone(), oneshot::channel());
        self.host.detach(async move { _ = probed.send(peer.probe().await) });
        if has_answered {
            _ = self
                .host
                .timeout(patience.max(self.paces.intake.quickest_read(now) / READ_PER_CHOICE), is_probed)
                .await;
        }
    }

    pub async fn call(&self, lane: DataLane, request: &Request, body: Bytes) -> Result<(Response, Bytes), CallFailure> {
        self.call_on(&self.channels[lane as usize], lane, request, body).await
    }

    /// Sends a routed read, whose answer may rightly be long in coming, and says nothing of this datanode's link or disk.
    pub async fn call_routed(&self, request: &Request) -> Result<(Response, Bytes), CallFailure> {
        let channel = &self.channels[DataLane::Read as usize];
        let answer =
            channel.call_until(request, Bytes::new(), channel.stands_still(self.options.datanode_timeout)).await;
        let (answer, body) = answer.map_err(CallFailure::Lost).inspect_err(|failure| self.suspect_as_relay(failure))?;
        self.health.lock().last_sign_of_life = self.host.now();
        answer.map(|response| (response, body)).map_err(CallFailure::Refused)
    }

    /// Resolves when a routed read should no longer be counted on. That takes longer than for a plain one, since the datanode
    /// shares its machine's processors with its readers, and the next relay's link has its own machine to feed.
    pub async fn stalled_routed_read(self: Arc<Self>) {
        let (channel, mut alive_at) = (&self.channels[DataLane::Read as usize], self.host.now());
        while self.host.now() - alive_at < self.options.stuck_after {
            let bulk_bytes = channel.bulk_bytes();
            self.host.sleep(self.options.probe_after).await;
            if self.seems_alive().await || channel.bulk_bytes() != bulk_bytes {
                alive_at = self.host.now();
            }
        }
        self.suspect_as_relay(&"it answers no probe");
    }

    fn suspect_as_relay(&self, why: &dyn fmt::Display) {
        self.health.lock().last_failed_route = Some(self.host.now());
        self.suspect(why);
    }

    /// Whether it has failed a routed read, and not answered since. A relay that is only sick or slow is still the best one,
    /// since it needs no disk, and its machine's link must carry the bytes anyway.
    pub fn is_lost_as_relay(self: &Arc<Self>) -> bool {
        let PeerHealth { last_failed_route, last_sign_of_life, .. } = *self.health.lock();
        last_failed_route.is_some_and(|failed| failed >= last_sign_of_life) && self.is_suspect()
    }

    /// Has it take a part from `source`. It counts as an upload, but does not queue behind ours.
    pub async fn put_from(&self, source: &Self, put: AnyPut) -> Result<Response, CallFailure> {
        let request = Request::PutFrom { source: source.signed_address().await?.clone(), put };
        self.call_on(&self.renewals, DataLane::Write, &request, Bytes::new()).await.map(|(response, _)| response)
    }

    /// For an upload that is waiting for another datanode, and so must not take this one to be stuck.
    pub fn excuse_silence_if_unasked(&self) {
        if self.calls_in_flight() == 0 {
            self.health.lock().last_answer[DataLane::Write as usize] = self.host.now();
        }
    }

    async fn signed_address(&self) -> Result<&Signed<DatanodeAddress>, CallFailure> {
        let ask = || async {
            match self.renewals.call(&Request::AskAddress, self.options.datanode_timeout).await {
                Ok(Ok(Response::Address(address))) => Ok(address),
                answer => Err(CallFailure::Lost(answer.err().unwrap_or(CallError::Malformed))),
            }
        };
        self.address.get_or_try_init(ask).await
    }

    async fn call_on(
        &self,
        channel: &Channel<DatanodeProtocol>,
        lane: DataLane,
        request: &Request,
        body: Bytes,
    ) -> Result<(Response, Bytes), CallFailure> {
        struct InFlight<'a>(&'a AtomicUsize);
        impl Drop for InFlight<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(1, Ordering::Relaxed);
            }
        }

        self.calls_in_flight.fetch_add(1, Ordering::Relaxed);
        let _in_flight = InFlight(&self.calls_in_flight);
        let _reading = (lane == DataLane::Read && !self.is_near).then(|| self.paces.intake.reading_from(self.name));
        let give_up = async {
            let stands_still = channel.stands_still(self.options.datanode_timeout);
            match request {
                Request::Put(Put { ticket, .. })
                | Request::PutPart(PutPart { ticket, .. })
                | Request::Keep { ticket, .. } => _ = join(self.put_times_out(ticket), stands_still).await,
                _ => stands_still.await,
            }
        };
        if !channel.is_dialed() {
            // Dialling never waits for the budget, since the call has no other way to go. But a client that dials much
            // hedges less.
            self.budget.try_spend_spare();
        }
        let (started, bulk_bytes) = (self.host.now(), channel.bulk_bytes());
        let answer = channel.call_until(request, body, give_up).await;
        let (answer, body) = answer.map_err(CallFailure::Lost).inspect_err(|failure| self.suspect(failure))?;
        if let crossed @ PACED_BYTES_MIN.. = channel.bulk_bytes().saturating_sub(bulk_bytes) {
            self.note_pace(lane, crossed, started);
        }
        {
            let (mut health, now) = (self.health.lock(), self.host.now());
            (health.last_answer[lane as usize], health.last_sign_of_life) = (now, now);
            if lane == DataLane::Write {
                health.last_answered_put = started;
            }
        }
        if answer.is_ok() {
            self.budget.note_answer();
        }
        self.note_answer(&answer);
        answer.map(|response| (response, body)).map_err(CallFailure::Refused)
    }

    fn note_pace(&self, lane: DataLane, bytes: u64, since: Instant) {
        self.paces.note(self.name, self.is_near, bytes, since, self.host.now());
        if lane == DataLane::Read && !self.is_near {
            self.paces.intake.note_read(self.name, bytes, since, self.host.now());
        }
    }

    /// Sends a fresh ticket after a put that is still on its way. If this fails, the put's answer will tell.
    pub async fn renew(&self, ticket: Signed<WriteTicket>, timeout: Duration) {
        _ = self.renewals.call(&Request::Renew(ticket), timeout).await;
    }

    /// Returns whether it has the mark on its disk. It goes by the connection that the block took, and so needs no new one.
    pub async fn witness(&self, mark: Signed<CommitMark>, timeout: Duration) -> bool {
        let answer = self.channels[DataLane::Write as usize].call(&Request::Witness(mark), timeout).await;
        matches!(answer, Ok(Ok(Response::Witnessed)))
    }

    /// Whether it says that our puts are reaching it, but slowly.
    pub fn is_receiving_slowly(&self) -> bool {
        self.channels[DataLane::Write as usize].is_slow()
    }

    /// Takes note of what an answer says about the datanode itself.
    fn note_answer(&self, answer: &Result<Response, Refusal>) {
        match answer {
            Err(refusal @ Refusal::Full) => self.suspect(refusal),
            Ok(Response::Ranges { is_sick, backlog_bytes, tables, .. }) => {
                let mut health = self.health.lock();
                health.is_sick = *is_sick;
                // The figure that comes with a read counts our other reads, and is out of date once they have ended.
                (health.backlog_bytes, health.backlog_at) =
                    (*backlog_bytes, tables.is_empty().then(|| self.host.now()));
                drop(health);
                if *is_sick {
                    self.suspect(&"it is sick");
                }
            }
            _ => {}
        }
    }

    /// Resolves when a put with `ticket`, made now, has timed out. Time in a queue that moves does not count.
    async fn put_times_out(&self, ticket: &Signed<WriteTicket>) {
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
            let answer = self.channels[DataLane::Read as usize].call(&question, options.stuck_after).await;
            if let Ok(Ok(Response::Queued { still_ms })) = answer
                && Duration::from_millis(still_ms.into()) < options.stuck_after
            {
                self.health.lock().last_answer[DataLane::Write as usize] = host.now();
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

    pub fn note_left_behind(&self) {
        self.health.lock().laggard_until = self.host.now() + LAGGARD_TIME;
    }

    /// Whether a stream has lately left it behind. It answers probes as well as any, so only time ends that.
    pub fn is_laggard(&self) -> bool {
        self.host.now() < self.health.lock().laggard_until
    }

    pub fn is_suspect(self: &Arc<Self>) -> bool {
        let mut health = self.health.lock();
        let Some(next_probe) = &mut health.next_probe else { return false };
        let now = self.host.now();
        if now >= *next_probe {
            *next_probe = now + self.options.probe_timeout + self.options.suspect_for;
            if !self.is_dialed(DataLane::Read) && !self.budget.try_spend_spare() {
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

    /// Resolves when a call made now on `lane` should no longer be counted on, and the budget allows another in its
    /// place.
    pub async fn stalled(self: Arc<Self>, lane: DataLane) {
        self.falls_silent(lane).await;
        self.budget.spend().await;
    }

    /// As `stalled`, for a read of part of a run. So many of those queue up that a slow datanode never falls silent.
    pub async fn stalled_in_run(self: Arc<Self>) {
        tokio::select! {
            biased;
            () = self.falls_silent(DataLane::Read) => {}
            () = self.falls_behind() => self.suspect(&"it is far slower than another"),
        }
        self.budget.spend().await;
    }

    async fn falls_behind(&self) {
        let started = self.host.now();
        self.host.sleep(self.options.stuck_after / 4).await;
        let is_behind = |now| {
            let intake = &self.paces.intake;
            intake.is_outrun(self.name, OUTLIER_FACTOR, now)
                && now - started > intake.quickest_read(now) * UNFAIRNESS_MAX
        };
        while !is_behind(self.host.now()) || self.is_crowded_out(started) {
            self.host.sleep(self.options.probe_after).await;
        }
    }

    /// See [`Latencies::note`](super::latencies::Latencies::note).
    pub fn note_short_read(&self, asked_at: Instant) {
        self.paces.latencies.note(self.name, self.host.now() - asked_at, self.host.now());
    }

    /// Whether its last short reads took far longer than other datanodes' do.
    pub fn is_sluggish(&self) -> bool {
        self.paces.latencies.is_sluggish(self.name, self.host.now())
    }

    /// If not, its link or ours is the limit, and it matters little whether a copy is in memory.
    pub fn answers_sooner_than_a_disk(&self) -> bool {
        self.is_near || self.paces.intake.is_quick(self.name, self.host.now())
    }

    /// Whether its last answers came too slowly to give it another run.
    pub fn lags(&self) -> bool {
        self.paces.intake.is_outrun(self.name, LAG_FACTOR, self.host.now())
    }

    /// Whether a read made at `started` is late because our own link is full. That delays and drops anybody's packets.
    fn is_crowded_out(&self, started: Instant) -> bool {
        !self.is_near && self.paces.intake.is_filled_by_others(self.name, started, self.host.now())
    }

    /// Whether a call on `lane` that has just stalled is only slow.
    pub fn is_getting_on(&self, lane: DataLane) -> bool {
        self.health.lock().is_slow[lane as usize]
    }

    async fn falls_silent(&self, lane: DataLane) {
        let (started, options) = (self.host.now(), &self.options);
        // A needless second read costs little, and a reader is waiting.
        let stuck_after = if lane == DataLane::Read { options.stuck_after / 4 } else { options.stuck_after };
        let channel = &self.channels[lane as usize];
        let at_first = channel.bulk_bytes();
        let (mut bulk_bytes, mut last_crossing) = (at_first, started);
        let unanswered_for = || self.host.now() - started.max(self.health.lock().last_answer[lane as usize]);
        let mut quiet_for = || {
            let (carried, now) = (channel.bulk_bytes(), self.host.now());
            if std::mem::replace(&mut bulk_bytes, carried) != carried {
                last_crossing = now;
                self.note_pace(lane, carried.saturating_sub(at_first), started);
            }
            unanswered_for().min(now - last_crossing)
        };
        let is_slow = loop {
            let due = self.host.now() + options.probe_after;
            self.host.sleep_until(due).await;
            // Each step of the call has waited for this process as long as the timer did, which is not the datanode's
            // doing.
            if self.host.now() < started + (self.host.now() - due) * STEPS_OF_A_CALL {
                continue;
            }
            let quiet = quiet_for();
            // A probe waits behind the answers that are crossing.
            let is_mute = quiet >= options.probe_after && !self.seems_alive().await;
            if is_mute && quiet_for() >= options.probe_after {
                self.suspect(&"it answers no probe");
                break false;
            }
            if lane == DataLane::Read && quiet_for() < options.stuck_after && self.is_crowded_out(started) {
                continue;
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
            () = self.falls_silent(DataLane::Read) => {}
            () = self.leaves_a_probe_waiting() => {}
        }
        self.budget.spend().await;
    }

    async fn leaves_a_probe_waiting(self: &Arc<Self>) {
        let patience = self.options.short_read_patience;
        loop {
            let began = self.host.now();
            self.host.sleep(patience).await;
            // A handshake waits for no disk, so it is a probe already.
            if self.channels[DataLane::Read as usize].is_dialing() && self.host.now() - began < patience * 5 / 4 {
                return;
            }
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
        // A full link drops packets, and a connection that has lost one may stand still for longer than a probe waits.
        let answered = tokio::select! {
            biased;
            answered = self.probe() => answered,
            true = self.probe_on(&self.renewals), if self.paces.intake.is_slow(started) => true,
        };
        let (mut health, now) = (self.health.lock(), self.host.now());
        // A timer that fires late shows that it was we who were not running.
        let alive = answered || health.last_sign_of_life > started || now - started > options.probe_timeout * 5 / 4;
        health.last_failed_probe = (!alive).then_some(now);
        alive
    }

    async fn probe(&self) -> bool {
        self.probe_on(&self.channels[DataLane::Read as usize]).await
    }

    async fn probe_on(&self, channel: &Channel<DatanodeProtocol>) -> bool {
        let nothing = Request::Get(Vec::new());
        let answer = channel.call(&nothing, self.options.probe_timeout).await;
        let Ok(answer) = answer else { return false };
        self.health.lock().last_sign_of_life = self.host.now();
        self.note_answer(&answer);
        true
    }
}
