//! The state that all of one user's requests to a mount share. The operations on it are in `names` and `file`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use fuser::{Errno, FileHandle, INodeNo};
use pactfs_client::{Client, Files};
use pactfs_types::op::Stat;
use parking_lot::Mutex;
use tokio::sync::{MutexGuard, RwLock};

use super::file_state::FileState;
use super::nodes::{KernelNode, KernelNodes, Tenant};
use super::overlay::OverlayBudget;
use crate::common::error::{FuseError, Result};
use crate::common::read_ahead::ReadAheadBudget;
use crate::everyday::locks::Locks;

/// What a mount shows.
pub enum Scope {
    /// The filesystem as it is. Each change of names commits at once, and a file's writes when it is closed.
    Everyday(Client),
    /// The filesystem as one transaction sees it. Committing that is up to its owner.
    Transaction(Files),
}

impl Scope {
    pub(super) fn files(&self) -> Files {
        match self {
            Self::Everyday(client) => client.files(),
            Self::Transaction(files) => files.clone(),
        }
    }
}

/// A handle holds its tenant above these bits, which count the tenant's ticks.
const TICK_BITS: u32 = 48;

pub fn tenant_of_handle(handle: FileHandle) -> Tenant {
    Tenant((handle.0 >> TICK_BITS) as u16)
}

/// All that the users of one mount have in common. Nothing here is held while waiting for the cluster.
#[derive(Clone)]
pub struct Commons {
    pub nodes: Arc<Mutex<KernelNodes>>,
    pub locks: Arc<Locks>,
    pub overlay_budget: OverlayBudget,
    /// Whether other accounts use the mount too.
    pub is_shared: bool,
}

impl Commons {
    pub fn new(root: Stat, is_shared: bool) -> Self {
        let nodes = Arc::new(Mutex::new(KernelNodes::new(root)));
        Self { nodes, locks: Arc::default(), overlay_budget: OverlayBudget::default(), is_shared }
    }
}

pub struct MountedTree {
    pub scope: Scope,
    pub files: Files,
    pub tenant: Tenant,
    pub nodes: Arc<Mutex<KernelNodes>>,
    pub locks: Arc<Locks>,
    pub is_shared: bool,
    /// Held for reading while a path from `nodes` is in use, and for writing while the cluster and `nodes` disagree
    /// because we are moving or removing a name.
    pub names: RwLock<()>,
    pub read_ahead_budget: ReadAheadBudget,
    pub overlay_budget: OverlayBudget,
    ticks: AtomicU64,
    has_ended: AtomicBool,
    first_failure: Mutex<Option<String>>,
}

impl MountedTree {
    pub fn new(scope: Scope, tenant: Tenant, Commons { nodes, locks, overlay_budget, is_shared }: Commons) -> Self {
        Self {
            files: scope.files(),
            scope,
            tenant,
            nodes,
            locks,
            is_shared,
            names: RwLock::default(),
            read_ahead_budget: ReadAheadBudget::default(),
            overlay_budget,
            ticks: AtomicU64::new((u64::from(tenant.0) << TICK_BITS) + 1),
            has_ended: AtomicBool::new(false),
            first_failure: Mutex::default(),
        }
    }

    pub fn is_transaction(&self) -> bool {
        matches!(self.scope, Scope::Transaction(_))
    }

    /// A count that orders this mount's events.
    pub fn tick(&self) -> u64 {
        self.ticks.fetch_add(1, Ordering::SeqCst)
    }

    pub fn node(&self, number: INodeNo) -> Result<Arc<KernelNode>> {
        self.nodes.lock().get(self.tenant, number)
    }

    /// Fails once the mount has ended, so that no write is accepted after the last write-back.
    pub async fn lock<'a>(&self, node: &'a KernelNode) -> Result<MutexGuard<'a, FileState>> {
        let state = node.state.lock().await;
        if self.has_ended.load(Ordering::SeqCst) { Err(FuseError(Errno::ENOTCONN)) } else { Ok(state) }
    }

    /// For something that a program was told had been done.
    pub fn note_failure(&self, verb: &str, node: &KernelNode, FuseError(errno): FuseError) {
        let path = self.nodes.lock().path(node.number).map_or("a removed file".to_owned(), |path| path.to_string());
        let failure = format!("could not {verb} {path}: {}", std::io::Error::from_raw_os_error(errno.code()));
        tracing::warn!("{failure}");
        self.first_failure.lock().get_or_insert(failure);
    }

    /// Makes every later [`Self::lock`] fail. An everyday mount also forgets its earlier failures.
    pub fn begin_ending(&self) {
        if !self.is_transaction() {
            self.first_failure.lock().take();
        }
        self.has_ended.store(true, Ordering::SeqCst);
    }

    pub fn take_first_failure(&self) -> Option<String> {
        self.first_failure.lock().take()
    }
}
