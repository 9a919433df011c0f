//! Sessions: one lease, renewed by one message, keeps all of a user's open transactions alive.
//!
//! A renewal lists the open transactions, and says what number the next one will get. The coordinator aborts every
//! transaction below that number that the list leaves out. For example, a renewal with the open transactions 3 and 5
//! and the next number 7 aborts 4 and 6 if they are still open, and leaves 7 alone.
//!
//! So a transaction must enter the list under the same lock that gives it its number, and may leave it only when it
//! will send no more commits.
//!
//! A renewal also names the *watched* transactions, and its answer says which of them could no longer commit. So a long
//! transaction that has lost a conflict ends at once, and not at its commit. While any of them has read something, the
//! session is renewed every second.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use pactfs_host::{Instant, Task};
use pactfs_types::config::Layout;
use pactfs_types::coordinator::{LEASE_MS, Prognosis, Renewal, Request, Response, Start};
use pactfs_types::delegation::Warrant;
use pactfs_types::tokens::Token;
use pactfs_types::{Error, ErrorKind, Reign, SessionId, TxnId};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::driver::Driver;
use super::file_pins::SessionPins;
use crate::data::own_blocks::OwnBlocks;
use crate::data::plane::DataPlane;
use crate::link::cluster::ClusterLink;

const LEASE: Duration = Duration::from_millis(LEASE_MS);
/// How long closing waits for last copies, and then for the coordinator. The cluster copes if we leave sooner.
const CLOSE_TIME_MAX: Duration = Duration::from_millis(500);

const WATCH_GAP: Duration = Duration::from_secs(1);

/// Only a renewal ends a reader at the coordinator, so one is sent early after this many.
const READERS_PER_RENEWAL_MAX: u32 = 256;

pub struct ClientSession {
    pub id: SessionId,
    pub layout: Layout,
    format: pactfs_types::Format,
    /// Each running upload holds a receiver.
    uploads: watch::Sender<()>,
    plane: Arc<DataPlane>,
    pub pins: SessionPins,
    has_ended: Notify,
    cluster: Arc<ClusterLink>,
    state: Mutex<State>,
    renew_early: Arc<Notify>,
    _renewing: Task,
}

struct State {
    next_seq: u64,
    readers_begun: u32,
    open: BTreeMap<u64, Weak<Driver>>,
    renewed_at: Instant,
    ended: bool,
    /// The coordinator wants new work to begin in another. It lasts for as long as its open transactions do.
    is_outdated: bool,
}

impl ClientSession {
    pub fn start(
        plane: Arc<DataPlane>,
        id: SessionId,
        layout: Layout,
        format: pactfs_types::Format,
        renew_every: Duration,
    ) -> Arc<Self> {
        let cluster = plane.cluster.clone();
        let state = State {
            next_seq: 0,
            readers_begun: 0,
            open: BTreeMap::new(),
            renewed_at: cluster.host.now(),
            ended: false,
            is_outdated: false,
        };
        let (report, started) = futures::channel::oneshot::channel();
        let renew_early = Arc::<Notify>::default();
        let renewing =
            cluster.host.vital().spawn(keep_renewing(cluster.clone(), renew_every, renew_early.clone(), started));
        let uploads = watch::Sender::new(());
        let session = Arc::new(Self {
            id,
            layout,
            format,
            uploads,
            plane,
            pins: SessionPins::new(cluster.clone(), id, renew_early.clone()),
            has_ended: Notify::new(),
            cluster,
            state: Mutex::new(state),
            renew_early,
            _renewing: renewing,
        });
        _ = report.send(Arc::downgrade(&session));
        session
    }

    /// A process that wakes from a long pause begins new work in a new session, rather than find out the hard way.
    pub fn is_usable(&self) -> bool {
        let state = self.state.lock();
        !state.ended && !state.is_outdated && self.cluster.host.now() - state.renewed_at < LEASE
    }

    /// Gives a new transaction its number, and lists it in the renewals until it ends. Its driver keeps the session
    /// alive.
    pub fn begin(
        self: &Arc<Self>,
        plane: &Arc<DataPlane>,
        start: Start,
        warrant: Option<Warrant>,
        token: Option<Token>,
    ) -> Arc<Driver> {
        let mut state = self.state.lock();
        let (id, session) = (TxnId { session: self.id, seq: state.next_seq }, self.clone());
        let blocks =
            OwnBlocks::new(plane.clone(), id, warrant.clone(), token, self.layout, self.format, self.uploads.clone());
        let driver = Driver::new(plane.clone(), blocks, start, warrant, move || session.forget(id));
        state.next_seq += 1;
        state.open.insert(id.seq, Arc::downgrade(&driver));
        driver
    }

    /// Has a transaction that will never commit end without a request of its own.
    pub fn add_reader(&self, driver: &Driver) {
        driver.mark_as_reader();
        let mut state = self.state.lock();
        state.readers_begun = (state.readers_begun + 1) % READERS_PER_RENEWAL_MAX;
        if state.readers_begun == 0 {
            self.renew_early.notify_one();
        }
    }

    /// Ends the open transactions, waits briefly for their last copies, and tells the coordinator.
    pub async fn close(&self) {
        let was_live = self.end(&Error::expired("the client was closed"));
        _ = self.cluster.host.timeout(CLOSE_TIME_MAX, self.uploads.closed()).await;
        if was_live {
            close_session(self.cluster.clone(), self.id).await;
        }
    }

    /// Leaves a transaction out of all later renewals.
    fn forget(&self, txn: TxnId) {
        self.state.lock().open.remove(&txn.seq);
    }

    /// As far as we have heard.
    pub fn has_ended(&self) -> bool {
        self.state.lock().ended
    }

    /// Resolves once we have heard that it has ended.
    pub async fn ended(&self) {
        let ends = self.has_ended.notified();
        if !self.has_ended() {
            ends.await;
        }
    }

    pub async fn has_expired(&self) -> bool {
        if !self.state.lock().ended {
            self.renew(self.cluster.coordinator.reign()).await;
        }
        self.state.lock().ended
    }

    /// `reign` must be read first. Snapshots granted by any earlier reign are then all in this renewal, or awaited.
    async fn renew(&self, reign: Reign) {
        let sent_at = self.cluster.host.now();
        let (next_seq, drivers) = self.open_transactions();
        let mut warrants = BTreeMap::new();
        for (warrant, seq) in drivers.iter().filter_map(|driver| Some((driver.warrant.as_ref()?, driver.id.seq))) {
            warrants.entry(&warrant.pin).or_insert_with(|| (warrant.clone(), Vec::new())).1.push(seq);
        }
        let warrants = warrants.into_values().collect();
        let watched = drivers.iter().filter_map(|driver| Some((driver.id.seq, driver.prepare_for_check()?))).collect();
        let open = drivers.into_iter().map(|driver| (driver.id.seq, driver.held(reign))).collect();
        let reign = if self.pins.are_known_in(reign) { reign } else { Reign::default() };
        let request = Request::Renew(Renewal { session: self.id, reign, next_seq, open, warrants, watched });
        match self.cluster.ask_until(&request, sent_at + LEASE / 2).await {
            Ok(Response::Renewed { aborted, is_outdated, prognoses, ticket }) => {
                self.plane.side_reader.keep_ticket(sent_at, ticket);
                let mut state = self.state.lock();
                (state.renewed_at, state.is_outdated) = (sent_at, is_outdated);
                let driver = |seq| state.open.get(&seq)?.upgrade();
                let aborted = Vec::from_iter(aborted.into_iter().filter_map(driver));
                let prognoses = Vec::from_iter(prognoses.into_iter().filter_map(|(seq, it)| Some((driver(seq)?, it))));
                drop(state);
                for driver in aborted {
                    driver
                        .end_if_open(Error::expired(format!("transaction {} was aborted by someone else", driver.id)));
                }
                for (driver, prognosis) in prognoses {
                    match prognosis {
                        Prognosis::Doomed(conflict) => _ = driver.note_error(conflict),
                        Prognosis::NeedsReplay => driver.send_queued(true),
                    }
                }
            }
            Err(error) if error.kind == ErrorKind::Expired || error.is_revocation() => _ = self.end(&error),
            other => tracing::debug!(session = %self.id, answer = ?other, "session not renewed"),
        }
    }

    fn open_transactions(&self) -> (u64, Vec<Arc<Driver>>) {
        let state = self.state.lock();
        (state.next_seq, state.open.values().filter_map(Weak::upgrade).collect())
    }

    /// Ends the open transactions, but for those committing: they learn their own outcome. False if it had ended.
    fn end(&self, why: &Error) -> bool {
        let had_ended = std::mem::replace(&mut self.state.lock().ended, true);
        self.pins.end();
        self.has_ended.notify_waiters();
        for driver in self.open_transactions().1 {
            driver.end_if_open(why.clone());
        }
        !had_ended
    }
}

impl Drop for ClientSession {
    fn drop(&mut self) {
        if !self.state.get_mut().ended {
            self.cluster.host.detach(close_session(self.cluster.clone(), self.id));
        }
    }
}

async fn close_session(cluster: Arc<ClusterLink>, session: SessionId) {
    _ = cluster.ask_until(&Request::CloseSession { session }, cluster.host.now() + CLOSE_TIME_MAX).await;
}

async fn keep_renewing(
    cluster: Arc<ClusterLink>,
    every: Duration,
    early: Arc<Notify>,
    started: futures::channel::oneshot::Receiver<Weak<ClientSession>>,
) {
    let (host, mut reign) = (cluster.host.vital(), cluster.coordinator.reign());
    let Ok(session) = started.await else { return };
    let mut due = host.now() + every;
    loop {
        let is_urgent = tokio::select! {
            biased;
            moved = host.timeout(WATCH_GAP.min(due - host.now()), cluster.coordinator.next_reign(reign)) => moved.is_ok(),
            () = early.notified() => true,
        };
        let Some(session) = session.upgrade().filter(|session| !session.state.lock().ended) else { return };
        if !is_urgent && host.now() < due && !session.open_transactions().1.iter().any(|it| it.needs_check()) {
            continue;
        }
        reign = cluster.coordinator.reign();
        session.renew(reign).await;
        due = host.now() + every;
    }
}
