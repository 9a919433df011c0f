//! Sessions: one lease, renewed by one message, keeps all of a user's open transactions alive.
//!
//! A renewal lists the open transactions, and the coordinator aborts those it leaves out. So a transaction enters
//! the list under the same lock that gives it its number, and leaves only when it will send no more commits.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use pactfs_host::{Instant, Task};
use pactfs_net::backoff;
use pactfs_types::config::Layout;
use pactfs_types::coordinator::{LEASE_MS, Renewal, Request, Response, Start};
use pactfs_types::{Error, ErrorKind, Reign, Result, SessionId, TxnId, User};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Transaction;
use crate::cluster::{Cluster, unexpected};
use crate::driver::Driver;
use crate::watcher::Watcher;

const LEASE: Duration = Duration::from_millis(LEASE_MS);
/// How long closing waits for last copies, and then for the coordinator. The cluster copes if we leave sooner.
const CLOSE_TIME_MAX: Duration = Duration::from_millis(500);
/// Work that outlasts the timeout is still tried this often.
const TRIES_MIN: u32 = 8;

/// One user of a cluster, and the session in which that user's next transaction begins.
pub struct Account {
    pub cluster: Arc<Cluster>,
    /// `None` for the rights of the connection's own credentials.
    pub user: Option<User>,
    current: Mutex<Option<Arc<Session>>>,
    first: OnceLock<SessionId>,
    opening: tokio::sync::Mutex<()>,
}

impl Account {
    pub fn new(cluster: Arc<Cluster>, user: Option<User>) -> Arc<Self> {
        Arc::new(Self {
            cluster,
            user,
            current: Mutex::default(),
            first: OnceLock::new(),
            opening: tokio::sync::Mutex::default(),
        })
    }

    pub async fn session(&self) -> Result<Arc<Session>> {
        let usable = || self.current.lock().clone().filter(|session| session.is_usable());
        if let Some(session) = usable() {
            return Ok(session);
        }
        let deadline = self.cluster.deadline();
        let _opening = self.opening.lock().await;
        if let Some(session) = usable() {
            return Ok(session);
        }
        let request = Request::OpenSession { as_user: self.user.clone(), first: self.first.get().copied() };
        let Response::Session { id, layout } = self.cluster.ask_until(&request, deadline).await? else {
            return Err(unexpected());
        };
        _ = self.first.set(id);
        let session = Session::start(self.cluster.clone(), id, layout.check()?);
        *self.current.lock() = Some(session.clone());
        Ok(session)
    }

    /// `lost` is an earlier try at the same work.
    pub async fn begin(self: &Arc<Self>, at: Option<String>, lost: Option<TxnId>) -> Result<Transaction> {
        let session = self.session().await?;
        let start = match (at, lost) {
            (Some(snapshot), _) => Start::Named(snapshot),
            (None, Some(lost)) if lost.session == session.id => Start::Retry { lost_seq: lost.seq },
            (None, _) => Start::Fresh,
        };
        let mut state = session.state.lock();
        let id = TxnId { session: session.id, seq: state.next_seq };
        let driver = Driver::new(id, self.clone(), session.clone(), start);
        state.next_seq += 1;
        state.open.insert(id.seq, Arc::downgrade(&driver));
        Ok(Transaction::new(driver))
    }

    pub async fn transact<T, F>(
        self: &Arc<Self>,
        at: Option<String>,
        mut work: impl FnMut(Transaction) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let (host, deadline, mut tries) = (&self.cluster.host, self.cluster.deadline(), 0);
        let mut lost = None;
        loop {
            let txn = self.begin(at.clone(), lost).await?;
            let error = match work(txn.clone()).await {
                Ok(value) => match txn.commit().await {
                    Ok(()) => return Ok(value),
                    Err(error) => error,
                },
                Err(error) => error,
            };
            txn.driver().abandon();
            (tries, lost) = (tries + 1, Some(txn.id()));
            let try_again = match error.kind {
                // The error may be from another transaction that `work` used, after it committed ours.
                _ if txn.driver().may_have_committed() => false,
                ErrorKind::Conflict => true,
                // A transaction that someone aborted on purpose stays aborted.
                ErrorKind::Expired => txn.driver().session.has_expired().await,
                _ => false,
            };
            if !try_again || (tries >= TRIES_MIN && host.now() >= deadline) {
                return Err(error);
            }
            host.sleep(backoff::pause(host, tries)).await;
        }
    }

    pub async fn close(&self) {
        let Some(session) = self.current.lock().take() else { return };
        let was_live = session.end(&Error::expired("the client was closed"));
        let host = &self.cluster.host;
        _ = host.timeout(CLOSE_TIME_MAX, session.uploads.closed()).await;
        if was_live {
            close_session(self.cluster.clone(), session.id).await;
        }
    }
}

pub struct Session {
    pub id: SessionId,
    pub layout: Layout,
    /// Each running upload holds a receiver.
    pub uploads: watch::Sender<()>,
    pub watcher: Watcher,
    cluster: Arc<Cluster>,
    state: Mutex<State>,
    _renewing: Task,
}

struct State {
    next_seq: u64,
    open: BTreeMap<u64, Weak<Driver>>,
    renewed_at: Instant,
    ended: bool,
}

impl Session {
    fn start(cluster: Arc<Cluster>, id: SessionId, layout: Layout) -> Arc<Self> {
        let state = State { next_seq: 0, open: BTreeMap::new(), renewed_at: cluster.host.now(), ended: false };
        let (report, started) = futures::channel::oneshot::channel();
        let renewing = cluster.host.vital().spawn(keep_renewing(cluster.clone(), started));
        let uploads = watch::Sender::new(());
        let session = Arc::new(Self {
            id,
            layout,
            uploads,
            watcher: Watcher::default(),
            cluster,
            state: Mutex::new(state),
            _renewing: renewing,
        });
        _ = report.send(Arc::downgrade(&session));
        session
    }

    /// A process that wakes from a long pause begins new work in a new session, rather than find out the hard way.
    fn is_usable(&self) -> bool {
        let state = self.state.lock();
        !state.ended && self.cluster.host.now() - state.renewed_at < LEASE
    }

    /// Leaves a transaction out of all later renewals.
    pub fn forget(&self, txn: TxnId) {
        self.state.lock().open.remove(&txn.seq);
    }

    pub async fn has_expired(&self) -> bool {
        if !self.state.lock().ended {
            self.renew(self.cluster.link.reign()).await;
        }
        self.state.lock().ended
    }

    /// `reign` must be read first. Snapshots granted by any earlier reign are then all in this renewal, or awaited.
    async fn renew(&self, reign: Reign) {
        let sent_at = self.cluster.host.now();
        let (next_seq, drivers) = self.open_transactions();
        let open = drivers.into_iter().map(|driver| (driver.id.seq, driver.held(reign))).collect();
        let request = Request::Renew(Renewal { session: self.id, reign, next_seq, open });
        match self.cluster.ask_until(&request, sent_at + LEASE / 2).await {
            Ok(Response::Ended(aborted)) => {
                let mut state = self.state.lock();
                state.renewed_at = sent_at;
                let aborted: Vec<_> = aborted.iter().filter_map(|seq| state.open.get(seq)?.upgrade()).collect();
                drop(state);
                for driver in aborted {
                    driver
                        .end_if_open(Error::expired(format!("transaction {} was aborted by someone else", driver.id)));
                }
            }
            Err(error) if error.kind == ErrorKind::Expired => _ = self.end(&error),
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
        for driver in self.open_transactions().1 {
            driver.end_if_open(why.clone());
        }
        !had_ended
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        if !self.state.get_mut().ended {
            self.cluster.host.detach(close_session(self.cluster.clone(), self.id));
        }
    }
}

async fn close_session(cluster: Arc<Cluster>, session: SessionId) {
    _ = cluster.ask_until(&Request::CloseSession { session }, cluster.host.now() + CLOSE_TIME_MAX).await;
}

async fn keep_renewing(cluster: Arc<Cluster>, started: futures::channel::oneshot::Receiver<Weak<Session>>) {
    let (host, mut reign) = (cluster.host.vital(), cluster.link.reign());
    let Ok(session) = started.await else { return };
    loop {
        _ = host.timeout(cluster.options.renew_every, cluster.link.next_reign(reign)).await;
        let Some(session) = session.upgrade().filter(|session| !session.state.lock().ended) else { return };
        reign = cluster.link.reign();
        session.renew(reign).await;
    }
}
