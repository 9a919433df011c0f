//! Whose rights a request has. Most mounts have one tenant. A mount for all users has one for each account that calls.
//!
//! The kernel checks no permissions, because it would go by this machine's groups and not the cluster's. A request on an open
//! file has the rights of whoever opened it, and any other has the caller's. Tenants share nodes and pages, as on a disk.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::Errno;
use nix::unistd::{Uid, User};
use pactfs_client::{Client, Files};
use pactfs_types::quota::{FolderQuotaReport, QuotaReport};
use pactfs_types::{ErrorKind, FsPath};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::fault::{FuseError, Result};
use crate::{Caching, Scope};

/// An account can be removed and its number given to somebody else. Asking at every call could mean a trip to LDAP.
const ACCOUNT_TIME: Duration = Duration::from_secs(1);
const REFUSED: FuseError = FuseError(Errno::EACCES);

pub struct Tenant {
    pub number: usize,
    pub files: Files,
    /// A transaction has none.
    pub client: Option<Client>,
    /// Whether what it reads of larger files is kept for this process's other mounts.
    pub shares_pieces: bool,
    /// A worker's mounts need none, since a refused write fails their script whether or not its program has heard.
    pub headroom: Option<Arc<tokio::sync::Mutex<Headroom>>>,
}

/// What a tenant has been told of [the quotas on bytes](crate::headroom).
#[derive(Default)]
pub struct Headroom {
    pub asked_at: Option<Instant>,
    pub of_owners: Vec<QuotaReport>,
    pub of_folders: Vec<FolderQuotaReport>,
    /// By how much its files have grown beyond what those count.
    pub grown_bytes: u64,
}

/// A tenant's way to an open file, whatever becomes of its names and its mode: a handle, or in a transaction a held path.
#[derive(Clone)]
pub struct Grip {
    pub tenant: Arc<Tenant>,
    pub path: FsPath,
}

pub enum Tenants {
    One(Arc<Tenant>),
    All(Box<AllUsers>),
}

/// An account's tenant, and when its name was looked up. It stays locked while we ask, so that an account which is refused
/// again and again has one question under way at most.
type KnownAccount = tokio::sync::Mutex<Option<(Arc<Tenant>, Instant)>>;

pub struct AllUsers {
    /// Its key may act as any user.
    client: Client,
    leases: bool,
    /// In order of number, with their names. They stay, since only the cluster's users get here.
    admitted: Mutex<Vec<(String, Arc<Tenant>)>>,
    admitting: tokio::sync::Mutex<()>,
    accounts: Mutex<FxHashMap<u32, Arc<KnownAccount>>>,
    /// By tenant: when we last asked whether it has been revoked.
    confirmed: Mutex<FxHashMap<usize, Instant>>,
    /// When a write last waited in vain for the answer.
    unanswered_at: Mutex<Option<Instant>>,
    /// The names whose refusal has been logged.
    refused: Mutex<FxHashSet<String>>,
}

impl Tenants {
    pub fn new(scope: Scope, Caching { leases, shared_pieces, .. }: Caching) -> Self {
        let headroom = (!shared_pieces).then(Arc::default);
        let one = |files, client| {
            Self::One(Arc::new(Tenant { number: 0, files, client, shares_pieces: shared_pieces, headroom }))
        };
        match scope {
            Scope::Everyday(client) => one(files_of(&client, leases), Some(client)),
            Scope::Transaction(files) => one(files, None),
            Scope::AllUsers(client) => {
                let (admitted, admitting, accounts, confirmed, unanswered_at, refused) = Default::default();
                Self::All(Box::new(AllUsers {
                    client,
                    leases,
                    admitted,
                    admitting,
                    accounts,
                    confirmed,
                    unanswered_at,
                    refused,
                }))
            }
        }
    }

    /// That a user has since been revoked is for the cluster to say, at each request.
    pub async fn of_account(&self, account: Option<u32>) -> Result<Arc<Tenant>> {
        match self {
            Self::One(tenant) => Ok(tenant.clone()),
            Self::All(users) => users.of_account(account.ok_or(REFUSED)?).await,
        }
    }

    /// For a tenant who is about to be served by another's rights, as happens with shared pages, or from memory.
    pub async fn check_not_revoked(&self, tenant: &Tenant) -> Result<()> {
        let (Self::All(users), Some(client), now) = (self, &tenant.client, Instant::now()) else { return Ok(()) };
        if users.confirmed.lock().get(&tenant.number).is_none_or(|&at| now - at >= ACCOUNT_TIME) {
            if client.whoami().await.is_err_and(|error| error.is_revocation()) {
                return Err(REFUSED);
            }
            users.confirmed.lock().insert(tenant.number, Instant::now());
        }
        Ok(())
    }

    /// The same for a write, which an outage must not hold up, and which the cluster will check anyway.
    pub async fn refuse_if_revoked(&self, tenant: &Tenant) -> Result<()> {
        let Self::All(users) = self else { return Ok(()) };
        if users.unanswered_at.lock().is_some_and(|at| at.elapsed() < users.client.timeout()) {
            return Ok(());
        }
        let checked = tokio::time::timeout(ACCOUNT_TIME, self.check_not_revoked(tenant)).await;
        if checked.is_err() {
            *users.unanswered_at.lock() = Some(Instant::now());
        }
        checked.unwrap_or(Ok(()))
    }

    /// So that no commit waits for this process once it has gone.
    pub async fn give_up_leases(&self) {
        match self {
            Self::One(tenant) => tenant.files.give_up_leases().await,
            Self::All(users) => users.client.give_up_leases().await,
        }
    }

    /// Ends the sessions that it has opened itself.
    pub async fn close(&self) {
        if let Self::All(users) = self {
            let admitted = users.admitted.lock().clone();
            futures::future::join_all(admitted.iter().map(|(_, tenant)| tenant.files.close())).await;
        }
    }
}

impl AllUsers {
    async fn of_account(&self, account: u32) -> Result<Arc<Tenant>> {
        let known = self.accounts.lock().entry(account).or_default().clone();
        let mut known = known.lock().await;
        if let Some((tenant, _)) = known.as_ref().filter(|(_, asked_at)| asked_at.elapsed() < ACCOUNT_TIME) {
            return Ok(tenant.clone());
        }
        let found = tokio::task::spawn_blocking(move || User::from_uid(Uid::from_raw(account))).await;
        let tenant = self.admit(found.ok().and_then(|user| user.ok()?).ok_or(REFUSED)?.name).await?;
        *known = Some((tenant.clone(), Instant::now()));
        Ok(tenant)
    }

    async fn admit(&self, name: String) -> Result<Arc<Tenant>> {
        let named = || self.admitted.lock().iter().find(|(other, _)| *other == name).map(|(_, it)| it.clone());
        if let Some(tenant) = named() {
            return Ok(tenant);
        }
        self.client.acting_as(&name).stat(&FsPath::root()).await.inspect_err(|error| {
            if error.kind == ErrorKind::Denied && self.refused.lock().insert(name.clone()) {
                tracing::warn!("the account {name} is refused: {error}");
            }
        })?;
        let _admitting = self.admitting.lock().await;
        if let Some(tenant) = named() {
            return Ok(tenant);
        }
        // They write the same nodes, so one's lease must not hold up another's commit.
        let first = self.admitted.lock().first().and_then(|(_, tenant)| tenant.client.clone());
        let client = self.client.acting_as_beside(&name, first.as_ref().unwrap_or(&self.client));
        client.layout().await?;
        let mut admitted = self.admitted.lock();
        let tenant = Arc::new(Tenant {
            number: admitted.len(),
            files: files_of(&client, self.leases),
            client: Some(client),
            shares_pieces: false,
            headroom: Some(Arc::default()),
        });
        admitted.push((name, tenant.clone()));
        Ok(tenant)
    }
}

/// Whoever starts a mount, such as a batch script, may have been told of a commit just before.
fn files_of(client: &Client, leases: bool) -> Files {
    let files = if leases { client.with_leases() } else { client.files() };
    files.renew_leases_before_use();
    files
}
