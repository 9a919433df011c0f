//! One user's connection to a cluster. It opens a session when one is first needed, and another when that one has
//! expired.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use pactfs_types::coordinator::{Request, Response, Start};
use pactfs_types::delegation::{Delegation, Warrant};
use pactfs_types::{Error, Result, SessionId, User, accounts};
use parking_lot::Mutex;

use super::driver::{CommitCheck, Driver};
use super::lock_claims::{LockClaim, LockClaims};
use super::session::ClientSession;
use crate::data::plane::DataPlane;
use crate::link::cluster::ClusterLink;
use crate::link::errors::unexpected;

/// The coordinator says how long its leases are, whatever our options assume.
const RENEWALS_PER_LEASE_MIN: u32 = 4;

/// One user of a cluster, and the session in which that user's next transaction begins.
pub struct Login {
    pub cluster: Arc<ClusterLink>,
    pub plane: Arc<DataPlane>,
    /// `None` for the rights of the connection's own credentials.
    pub delegation: Option<Delegation>,
    slot: Arc<SessionSlot>,
}

#[derive(Default)]
struct SessionSlot {
    first: OnceLock<SessionId>,
    current: Mutex<Option<Arc<ClientSession>>>,
    opening: tokio::sync::Mutex<()>,
    /// If there is one, no other takes its place.
    only: Option<Arc<ClientSession>>,
    /// Set if it follows its locks.
    claims: OnceLock<Arc<LockClaims>>,
    /// That of the batch script's run which this process is part of.
    fence: OnceLock<Warrant>,
    /// A worker's shared session, for as long as any of its jobs has a login.
    for_jobs: Mutex<Weak<SessionSlot>>,
    commit_check: OnceLock<CommitCheck>,
}

impl Login {
    pub fn new(plane: Arc<DataPlane>, delegation: Option<Delegation>) -> Arc<Self> {
        Arc::new(Self { cluster: plane.cluster.clone(), plane, delegation, slot: Arc::default() })
    }

    /// A worker's login for a job or for a script's run. All jobs share one session, and each run has its own.
    pub fn acting_on(&self, warrant: Warrant) -> Arc<Self> {
        let slot = if warrant.run_folder().is_some() {
            Arc::default()
        } else {
            let mut shared = self.slot.for_jobs.lock();
            let slot = shared.upgrade().unwrap_or_default();
            *shared = Arc::downgrade(&slot);
            slot
        };
        let (cluster, plane) = (self.cluster.clone(), self.plane.clone());
        Arc::new(Self { cluster, plane, delegation: Some(Delegation::Job(warrant)), slot })
    }

    pub async fn user(&self) -> Result<User> {
        match self.cluster.ask(&Request::Accounts(accounts::Request::WhoAmI(self.delegation.clone()))).await? {
            Response::Accounts(accounts::Response::User(user)) => Ok(user),
            _ => Err(unexpected()),
        }
    }

    /// A login for another of the same user's jobs, which shares this one's session.
    pub fn with_warrant(&self, warrant: Warrant) -> Arc<Self> {
        let (cluster, plane, slot) = (self.cluster.clone(), self.plane.clone(), self.slot.clone());
        Arc::new(Self { cluster, plane, delegation: Some(Delegation::Job(warrant)), slot })
    }

    /// A login whose transactions all begin in `session`, and fail as expired once that has ended.
    pub fn confined_to(&self, session: Arc<ClientSession>) -> Arc<Self> {
        let (cluster, plane, delegation) = (self.cluster.clone(), self.plane.clone(), self.delegation.clone());
        Arc::new(Self {
            cluster,
            plane,
            delegation,
            slot: Arc::new(SessionSlot {
                only: Some(session),
                fence: self.slot.fence.clone(),
                commit_check: self.slot.commit_check.clone(),
                ..SessionSlot::default()
            }),
        })
    }

    /// The session by which leases know this client.
    pub fn first(&self) -> Option<SessionId> {
        self.slot.first.get().copied()
    }

    /// Only the first call counts.
    pub fn set_first(&self, first: SessionId) {
        _ = self.slot.first.set(first);
    }

    pub fn warrant(&self) -> Option<&Warrant> {
        if let Some(Delegation::Job(warrant)) = &self.delegation { Some(warrant) } else { self.fence() }
    }

    /// For an error that its caller is about to be given.
    pub fn met(&self, error: Error) -> Error {
        super::run_fence::report(self.fence(), &error);
        error
    }

    pub fn fence(&self) -> Option<&Warrant> {
        self.slot.fence.get()
    }

    /// Its transactions keep its own rights, but commit only while this warrant is good.
    pub fn fence_by(&self, warrant: Warrant) {
        _ = self.slot.fence.set(warrant);
    }

    /// Only the first call counts.
    pub fn check_before_commits(&self, check: CommitCheck) {
        _ = self.slot.commit_check.set(check);
    }

    /// Begins a transaction in one of its sessions.
    pub fn begin(&self, session: &Arc<ClientSession>, start: Start) -> Arc<Driver> {
        let token = if let Some(Delegation::Token(token)) = self.delegation { Some(token) } else { None };
        let driver = session.begin(&self.plane, start, self.warrant().cloned(), token);
        self.slot.commit_check.get().into_iter().for_each(|check| _ = driver.commit_check.set(check.clone()));
        driver
    }

    pub fn follow_locks(&self) {
        _ = self.slot.claims.set(Arc::default());
    }

    pub fn claimed_session(&self) -> Option<Arc<ClientSession>> {
        self.slot.claims.get()?.session()
    }

    pub fn claim(&self, session: &Arc<ClientSession>) -> Option<LockClaim> {
        self.slot.claims.get().map(|claims| claims.add(session.clone()))
    }

    pub async fn session(&self) -> Result<Arc<ClientSession>> {
        if let Some(only) = self.slot.only.clone().or_else(|| self.claimed_session()) {
            let ended = || Error::expired(format!("session {} has expired, and its locks with it", only.id));
            return if only.has_ended() { Err(ended()) } else { Ok(only) };
        }
        let usable = || self.slot.current.lock().clone().filter(|session| session.is_usable());
        if let Some(session) = usable() {
            return Ok(session);
        }
        let deadline = self.cluster.deadline();
        let _opening = self.slot.opening.lock().await;
        if let Some(session) = usable() {
            return Ok(session);
        }
        let asked_at = self.cluster.host.now();
        let request = Request::OpenSession {
            as_user: self.delegation.clone(),
            host: self.cluster.options.near.clone(),
            first: self.first(),
        };
        let Response::Session { id, layout, lease_ms, ticket, format } =
            self.cluster.ask_until(&request, deadline).await.map_err(|error| self.met(error))?
        else {
            return Err(unexpected());
        };
        self.set_first(id);
        self.plane.side_reader.keep_ticket(asked_at, ticket);
        let renew_every =
            self.cluster.options.renew_every.min(Duration::from_millis(lease_ms) / RENEWALS_PER_LEASE_MIN);
        let session = ClientSession::start(self.plane.clone(), id, layout.check()?, format, renew_every);
        *self.slot.current.lock() = Some(session.clone());
        Ok(session)
    }

    pub async fn close(&self) {
        let Some(session) = self.slot.current.lock().take() else { return };
        session.close().await;
    }
}
