//! The users whom a mount for all users serves: which of them each account is, and a private mount's state for each.
//!
//! A tenant has its own connections and session, its own open files and caches, and its own mutexes over them. So nothing
//! that was fetched with one user's rights can answer another, and nobody queues behind another's uploads or waits.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use fuser::{Errno, FileHandle, INodeNo};
use futures::future::join_all;
use nix::unistd::{Uid, User};
use pactfs_client::Client;
use pactfs_types::{ErrorKind, FsPath};
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};

use super::kernel::KernelRequests;
use super::nodes::Tenant;
use super::tree::{Commons, MountedTree, Scope, tenant_of_handle};
use crate::common::error::{FuseError, Result};
use crate::everyday::page_cache::PageCache;

/// An account can be removed and its number given to somebody else. Asking at every call could mean a trip to LDAP.
const ACCOUNT_TIME: Duration = Duration::from_secs(1);
const REFUSED: FuseError = FuseError(Errno::EACCES);

/// An account's tenant, and when its name was looked up. It stays locked while we ask, so that an account which is
/// refused again and again has one question under way at most.
type KnownAccount = tokio::sync::Mutex<Option<(Arc<KernelRequests>, Instant)>>;

/// Makes a new client, whose key may act as any user.
pub type Connect = Box<dyn Fn() -> pactfs_types::Result<Client> + Send + Sync>;

pub struct Tenants {
    connect: Connect,
    /// For asking about names that are not tenants, which must cost no connection.
    doorman: Client,
    pub page_cache: Arc<PageCache>,
    /// It takes a stat of the top folder, which only a user can ask for.
    commons: OnceLock<Commons>,
    /// In order of [`Tenant`], with their names. They stay, since only the cluster's users get here.
    admitted: RwLock<Vec<(String, Arc<KernelRequests>)>>,
    accounts: Mutex<FxHashMap<Uid, Arc<KnownAccount>>>,
    /// The names whose refusal has been logged.
    refused: Mutex<FxHashSet<String>>,
}

impl Tenants {
    pub fn new(connect: Connect, page_cache: Arc<PageCache>) -> pactfs_types::Result<Self> {
        let (commons, admitted, accounts, refused) = Default::default();
        Ok(Self { doorman: connect()?, connect, page_cache, commons, admitted, accounts, refused })
    }

    /// The tenant of the same name. That the user has since been revoked is for the cluster to say, at each request.
    pub async fn of_account(&self, account: Option<u32>) -> Result<Arc<KernelRequests>> {
        let account = Uid::from_raw(account.ok_or(REFUSED)?);
        let known = self.accounts.lock().entry(account).or_default().clone();
        let mut known = known.lock().await;
        if let Some((tenant, _)) = known.as_ref().filter(|(_, asked_at)| asked_at.elapsed() < ACCOUNT_TIME) {
            return Ok(tenant.clone());
        }
        let found = tokio::task::spawn_blocking(move || User::from_uid(account)).await;
        let tenant = self.admit(found.ok().and_then(|user| user.ok()?).ok_or(REFUSED)?.name).await?;
        *known = Some((tenant.clone(), Instant::now()));
        Ok(tenant)
    }

    pub fn of_handle(&self, handle: FileHandle) -> Arc<KernelRequests> {
        self.get(tenant_of_handle(handle))
    }

    /// Whose node it is, if it is a file's.
    pub fn of_node(&self, number: INodeNo) -> Option<Arc<KernelRequests>> {
        let tenant = self.commons.get()?.nodes.lock().tenant_of(number)?;
        Some(self.get(tenant))
    }

    /// For what concerns only the table of nodes.
    pub fn any(&self) -> Option<Arc<KernelRequests>> {
        self.admitted.read().first().map(|(_, tenant)| tenant.clone())
    }

    fn get(&self, Tenant(index): Tenant) -> Arc<KernelRequests> {
        self.admitted.read()[usize::from(index)].1.clone()
    }

    async fn admit(&self, name: String) -> Result<Arc<KernelRequests>> {
        let named = |admitted: &[(String, Arc<KernelRequests>)]| {
            admitted.iter().find(|(other, _)| *other == name).map(|(_, tenant)| tenant.clone())
        };
        if let Some(tenant) = named(&self.admitted.read()) {
            return Ok(tenant);
        }
        let root = self.doorman.acting_as(&name).stat(&FsPath::root()).await.inspect_err(|error| {
            if error.kind == ErrorKind::Denied && self.refused.lock().insert(name.clone()) {
                tracing::warn!("the account {name} is refused: {error}");
            }
        })?;
        let commons = self.commons.get_or_init(|| Commons::new(root, true)).clone();
        let client = (self.connect)()?.acting_as(&name);
        let mut admitted = self.admitted.write();
        if let Some(tenant) = named(&admitted) {
            return Ok(tenant);
        }
        let tenant = Tenant(admitted.len().try_into().map_err(|_| FuseError(Errno::EUSERS))?);
        let tree = Arc::new(MountedTree::new(Scope::Everyday(client), tenant, commons));
        let tenant = Arc::new(KernelRequests::new(tree, self.page_cache.clone()));
        admitted.push((name, tenant.clone()));
        Ok(tenant)
    }

    /// Closes everybody's files and sessions. Gives the first failure.
    pub async fn end(&self) -> Option<String> {
        let trees = Vec::from_iter(self.admitted.read().iter().map(|(_, tenant)| tenant.tree.clone()));
        let endings = trees.iter().map(async |tree| {
            let failure = tree.end().await;
            tree.files.close().await;
            failure
        });
        join_all(endings).await.into_iter().flatten().next()
    }
}
