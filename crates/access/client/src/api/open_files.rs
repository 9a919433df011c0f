//! Leases and locks, which a mount takes for the files that it has open.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pactfs_types::coordinator::{FileLease, Occupant, Request, Response, Standing, Start};
use pactfs_types::delegation::Delegation;
use pactfs_types::open_files::{Lock, SetLocks};
use pactfs_types::{ErrorKind, FsPath, InodeId, Result, User};

use super::backend::Backend;
use super::change::Change;
use super::client::Client;
use super::files::Files;
use crate::link::errors::unexpected;
use crate::txn::lock_claims::LockClaim;
use crate::txn::login::Login;
use crate::txn::owned::OwnedTxn;
use crate::txn::session::ClientSession;

static LOCK_REQUESTS: AtomicU64 = AtomicU64::new(1);

impl Client {
    /// As [`Self::acting_as`], but the result and `other` count as one client where leases are concerned. Both must have
    /// the same key, and `other` must have had a session.
    pub fn acting_as_beside(&self, name: &str, other: &Self) -> Self {
        let login = Login::new(self.login.plane.clone(), Some(Delegation::Registered(name.to_owned())));
        other.login.first().into_iter().for_each(|first| login.set_first(first));
        Self::of(login)
    }

    /// Has other clients' commits to this file's bytes wait. [Tend](Self::tend_leases) it often. If another still has it
    /// after `wait`, which must be less than the timeout, this gives who that is, and a `place` with which to ask again.
    pub async fn take_lease(
        &self,
        path: &FsPath,
        inode: InodeId,
        place: Option<u64>,
        wait: Duration,
    ) -> Result<Result<FileLease, Occupant>> {
        loop {
            let (session, warrant) = (self.login.session().await?, self.login.warrant().cloned().map(Box::new));
            let wait_ms = u32::try_from(wait.as_millis()).unwrap_or(u32::MAX);
            let request =
                Request::TakeLease { session: session.id, path: path.clone(), inode, warrant, wait_ms, place };
            match self.request(&request).await {
                Ok(Response::Leased(lease)) => return Ok(Ok(lease)),
                Ok(Response::Occupied(occupant)) => return Ok(Err(occupant)),
                Ok(_) => return Err(unexpected()),
                Err(error) if error.kind == ErrorKind::Expired && session.has_expired().await => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// The one that came with a file that this client has made and [opened](pactfs_types::op::Op::Open).
    pub fn lease_of_new_file(&self, inode: InodeId) -> FileLease {
        FileLease::of_maker(inode, self.login.first().unwrap_or(inode.txn.session))
    }

    /// Gives back some leases, and keeps others from being broken for a while. Tells how each of those stands.
    pub async fn tend_leases(&self, kept: Vec<FileLease>, returned: Vec<FileLease>) -> Result<Vec<Standing>> {
        // A holder that has none is not waited for.
        self.login.session().await?;
        let count = kept.len();
        match self.request(&Request::TendLeases { kept, returned }).await? {
            Response::Standings(standings) if standings.len() == count => Ok(standings),
            _ => Err(unexpected()),
        }
    }

    pub async fn lock_holder(&self) -> Result<LockHolder> {
        Ok(LockHolder { client: self.clone(), session: self.login.session().await?, claim: Arc::default() })
    }

    /// Once it has lost any lock, all of its transactions fail as expired, for good.
    pub fn following_its_locks(self) -> Self {
        self.login.follow_locks();
        self
    }

    /// As far as it has heard, and only if it [follows them](Self::following_its_locks).
    pub fn has_lost_locks(&self) -> bool {
        self.login.claimed_session().is_some_and(|session| session.has_ended())
    }
}

impl Files {
    /// Whose rights it has.
    pub async fn user(&self) -> Result<User> {
        let login = match &self.0 {
            Backend::Autocommit(autocommit) => &autocommit.login,
            Backend::Owned(owner, _) => &owner.login,
            Backend::Joined(participant) => return participant.user().await,
        };
        Client::of(login.clone()).whoami().await
    }
}

/// One session of a client, which it keeps alive. Once that has expired, all that is done through this fails as expired.
#[derive(Clone)]
pub struct LockHolder {
    client: Client,
    session: Arc<ClientSession>,
    /// Set with its first lock.
    claim: Arc<OnceLock<Option<LockClaim>>>,
}

impl LockHolder {
    /// Replaces all its locks on the file that `handle` opens, or else gives another's lock that is in the way.
    /// One who `waits` also finds the lock of an earlier waiter in the way.
    pub async fn set_locks(&self, handle: &FsPath, locks: Vec<Lock>, waits: bool) -> Result<Option<Lock>> {
        let (has_locks, answer) = (!locks.is_empty(), self.ask(handle, locks, false, waits).await);
        match &answer {
            Ok(None) if has_locks => _ = self.claim.get_or_init(|| self.client.login.claim(&self.session)),
            // Its claim must know.
            Err(error) if error.kind == ErrorKind::Expired => _ = self.has_expired().await,
            _ => {}
        }
        answer
    }

    /// Another's lock that would be in the way of this one.
    pub async fn test_lock(&self, handle: &FsPath, lock: Lock) -> Result<Option<Lock>> {
        self.ask(handle, vec![lock], true, false).await
    }

    /// Waits in the queue for this lock for up to a second. Returns whether it is now free for this holder.
    pub async fn await_turn(&self, handle: &FsPath, lock: Lock) -> Result<bool> {
        self.ask(handle, vec![lock], true, true).await.map(|in_the_way| in_the_way.is_none())
    }

    async fn ask(&self, handle: &FsPath, locks: Vec<Lock>, is_test: bool, waits: bool) -> Result<Option<Lock>> {
        let (session, number) = (self.session.id, LOCK_REQUESTS.fetch_add(1, Ordering::Relaxed));
        let request = Request::SetLocks(SetLocks { session, handle: handle.clone(), number, locks, is_test, waits });
        match self.client.request(&request).await? {
            Response::InTheWay(lock) => Ok(lock),
            _ => Err(unexpected()),
        }
    }

    /// A change that can commit only while the locks stand.
    pub fn change(&self) -> Change {
        let (login, session) = (self.client.login.clone(), self.session.clone());
        let driver = login.begin(&session, Start::Fresh);
        Change::alone_in(Arc::new(OwnedTxn { driver, session, login }))
    }

    /// Each of its changes likewise.
    pub fn files(&self) -> Files {
        Client::of(self.client.login.confined_to(self.session.clone())).files()
    }

    pub async fn has_expired(&self) -> bool {
        self.session.has_expired().await
    }
}
