//! The mounted tree: all that a mount holds, and the ways in which a request reaches the cluster.
//!
//! The kernel names things by number and the cluster by path, so each step begins with an `Expect` that its path still leads
//! to what is meant. What we remember of names can therefore be out of date, but never misdirect a change.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use fuser::{Errno, FileHandle, INodeNo};
use pactfs_client::{Answered, ChangedFiles, Files, Options};
use pactfs_types::op::{Answer, Kind, Op, Step};
use pactfs_types::{ErrorKind, FsPath, InodeId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use crate::door::Door;
use crate::fault::{FuseError, Result};
use crate::fences::Fences;
use crate::layer::Buffers;
use crate::log_copies::LogCopies;
use crate::losses::Losses;
use crate::nodes::{Link, Node, Nodes};
use crate::open_file::OpenFile;
use crate::opener::{Opener, Openings};
use crate::own_folders::OwnFolders;
use crate::parking::Parking;
use crate::paths::{PathLocks, lock_paths};
use crate::read_ahead::ReadAheadBudget;
use crate::shared_pages::Sharing;
use crate::site_links::SiteLinks;
use crate::snapshots::{READ_ONLY, Snapshots, is_past};
use crate::state::bare_stat;
use crate::tenants::{Tenant, Tenants};
use crate::threads::{Asked, Threads};
use crate::trouble::Trouble;
use crate::written_files::WrittenFiles;
use crate::{Caching, Scope};

pub struct Tree {
    pub tenants: Tenants,
    pub is_transaction: bool,
    /// Its user, if it has just one.
    pub user: Option<pactfs_types::User>,
    /// Its user, if it would [share pages](crate::shared_pages) with that user's other mounts; and what it has if the kernel can.
    pub sharing_user: Option<String>,
    pub sharing: OnceLock<Sharing>,
    pub timeout: Duration,
    pub nodes: Mutex<Nodes>,
    pub open_files: Mutex<FxHashMap<FileHandle, Arc<OpenFile>>>,
    pub closed: Notify,
    /// The nodes that are open or have layers. Each is kept in `nodes` meanwhile.
    pub active: Mutex<FxHashMap<INodeNo, Arc<Node>>>,
    /// A node of each file whose lease we hold, kept likewise.
    pub leased: Mutex<FxHashMap<InodeId, Arc<Node>>>,
    pub changed_files: ChangedFiles,
    pub openings: Openings,
    pub losses: Losses,
    pub lease_news: Arc<Notify>,
    /// When we last changed a folder's names, or a file's links. A transaction itself has one time for all of those.
    pub naming_times: Mutex<FxHashMap<InodeId, i64>>,
    pub threads: Threads,
    pub fences: Fences,
    pub door: Door,
    pub site_links: SiteLinks,
    pub snapshots: Snapshots,
    pub trouble: Trouble,
    pub log_copies: LogCopies,
    pub buffers: Buffers,
    pub parking: Parking,
    pub own_folders: OwnFolders,
    pub read_ahead_budget: ReadAheadBudget,
    /// It then takes only the rest of the appends that have begun.
    pub is_ending: AtomicBool,
    pub has_ended: AtomicBool,
    /// Whether its process owns the transaction, and so can see to what is left for the end.
    pub writes_behind: AtomicBool,
    /// If so, the files that it has made or written.
    pub written: WrittenFiles,
    ticks: AtomicU64,
    first_failure: Mutex<Option<String>>,
}

impl Tree {
    pub async fn new(scope: Scope, door: Door, caching: Caching) -> pactfs_types::Result<Self> {
        let top = FsPath::root();
        let (root, user, timeout) = match &scope {
            Scope::Everyday(client) => {
                let (root, user) = tokio::try_join!(client.stat(&top), client.whoami())?;
                (root, Some(user), client.timeout())
            }
            Scope::Transaction(files) => {
                let (root, user) = tokio::try_join!(files.stat(&top), files.user())?;
                (root, Some(user), Options::default().timeout)
            }
            // Only a user can ask.
            Scope::AllUsers(client) => (bare_stat(InodeId::ROOT, Kind::Dir, 0, 0), None, client.timeout()),
        };
        Ok(Self {
            user: user.clone(),
            sharing_user: user
                .filter(|_| caching.shared_pieces && matches!(scope, Scope::Everyday(_)))
                .map(|it| it.name),
            sharing: OnceLock::new(),
            is_transaction: matches!(scope, Scope::Transaction(_)),
            tenants: Tenants::new(scope, caching),
            timeout,
            nodes: Mutex::new(Nodes::new(root)),
            open_files: Mutex::default(),
            closed: Notify::new(),
            active: Mutex::default(),
            leased: Mutex::default(),
            changed_files: ChangedFiles::default(),
            openings: Openings::default(),
            losses: Losses::default(),
            lease_news: Arc::default(),
            naming_times: Mutex::default(),
            threads: Threads::default(),
            fences: Fences::default(),
            site_links: SiteLinks::new(door.mounted_on.clone()),
            snapshots: Snapshots::default(),
            trouble: Trouble::default(),
            log_copies: LogCopies::default(),
            door,
            buffers: Buffers::default(),
            parking: Parking::default(),
            own_folders: OwnFolders::default(),
            read_ahead_budget: ReadAheadBudget::default(),
            is_ending: AtomicBool::new(false),
            has_ended: AtomicBool::new(false),
            writes_behind: AtomicBool::new(false),
            written: WrittenFiles::default(),
            ticks: AtomicU64::new(1),
            first_failure: Mutex::default(),
        })
    }

    /// A count that orders this mount's events.
    pub fn tick(&self) -> u64 {
        self.ticks.fetch_add(1, Ordering::SeqCst)
    }

    pub fn asking(&self) -> Asked {
        Asked { tick: self.tick(), time: Instant::now() }
    }

    /// Requests that only read a snapshot never come here, so this refuses every change to one.
    pub fn node(&self, number: INodeNo) -> Result<Arc<Node>> {
        if is_past(number.0) { Err(READ_ONLY) } else { self.nodes.lock().get(number) }
    }

    /// This node and the file's other versions.
    pub fn versions_of(&self, node: &Node) -> Vec<Arc<Node>> {
        self.nodes.lock().of_inode(node.inode)
    }

    pub fn active_nodes(&self) -> Vec<Arc<Node>> {
        self.active.lock().values().cloned().collect()
    }

    /// Undoes a lookup that the kernel will not hear of.
    pub fn give_back(&self, node: &Node) {
        self.nodes.lock().forget(node.number, 1);
    }

    /// For something that a program was told had been done.
    pub fn note_failure(&self, verb: &str, node: &Node, FuseError(errno): FuseError) {
        let failure =
            format!("could not {verb} {}: {}", describe(node), std::io::Error::from_raw_os_error(errno.code()));
        tracing::warn!("{failure}");
        self.trouble.note_loss(errno, &failure);
        self.first_failure.lock().get_or_insert(failure);
    }

    pub fn watch<T, E: Into<Errno>>(
        &self,
        request: &str,
        answer: impl Future<Output = std::result::Result<T, E>>,
    ) -> impl Future<Output = std::result::Result<T, Errno>> {
        self.trouble.watch(&self.tenants, request, answer)
    }

    /// An everyday mount fails at its end only for what its programs have had no word of.
    pub fn forget_told_failures(&self) {
        self.take_failure();
        if let Some((node, fault)) = self.losses.unreported() {
            self.note_failure("write to", &node, fault);
        }
    }

    /// A mount that has ended confirms nothing more.
    pub fn check_not_ended(&self) -> Result<()> {
        if self.has_ended.load(Ordering::SeqCst) { Err(FuseError(Errno::ENOTCONN)) } else { Ok(()) }
    }

    pub fn take_failure(&self) -> Option<String> {
        self.first_failure.lock().take()
    }

    /// Keeps this mount from moving a folder to or from the name, or above it.
    pub async fn lock_name(&self, link: &Link) -> PathLocks {
        let named = self.nodes.lock().at(link);
        lock_paths(&[&link.folder, named.as_ref().unwrap_or(&link.folder)], &[]).await
    }

    /// Runs the operations that `ops` makes of a name's path, which it also gives.
    pub async fn run_at(
        &self,
        files: &Files,
        link: &Link,
        ops: impl FnOnce(&FsPath) -> Step,
    ) -> Result<(FsPath, Answered)> {
        let _paths = self.lock_name(link).await;
        let path = link.path()?;
        let answered = run_checked(files, expect_folder(&link.folder)?, ops(&path)).await?;
        Ok((path, answered))
    }

    /// Runs the operations that `ops` makes of some path to this very node, which it also gives. Stale if we know of none.
    pub async fn run_on(
        &self,
        files: &Files,
        tenant: &Tenant,
        node: &Node,
        ops: impl Fn(&FsPath) -> Step,
    ) -> Result<(FsPath, Answered)> {
        let is_tenants = |file: &&Opener| file.grip.tenant.number == tenant.number;
        let grip = node.state.lock().files.iter().find(is_tenants).map(|file| file.grip.path.clone());
        // A job is judged by the paths that its tasks have used, so those come before a held one.
        if grip.is_none() || self.is_transaction {
            let ran = self.run_by_name(files, node, &ops).await;
            if grip.is_none() || !matches!(ran, Err(FuseError::STALE | FuseError(Errno::EACCES))) {
                return ran;
            }
        }
        run_by_path(files, node, grip.ok_or(FuseError::STALE)?, ops).await
    }

    /// As [`Self::run_on`], but never through an open file.
    pub async fn run_by_name(
        &self,
        files: &Files,
        node: &Node,
        ops: impl Fn(&FsPath) -> Step,
    ) -> Result<(FsPath, Answered)> {
        let _paths = lock_paths(&[node], &[]).await;
        for path in known_paths(node) {
            match run_by_path(files, node, path, &ops).await {
                Err(FuseError::STALE) => {}
                ran => return ran,
            }
        }
        Err(FuseError::STALE)
    }

    /// As [`Self::run_on`], for operations that only read.
    pub async fn ask(&self, tenant: &Tenant, node: &Node, ops: impl Fn(&FsPath) -> Step) -> Result<Vec<Answer>> {
        answers_of(self.run_on(&tenant.files, tenant, node, ops).await?.1)
    }
}

async fn run_by_path(
    files: &Files,
    node: &Node,
    path: FsPath,
    ops: impl Fn(&FsPath) -> Step,
) -> Result<(FsPath, Answered)> {
    let answered = run_checked(files, vec![Op::Expect { path: path.clone(), inode: node.inode }], ops(&path)).await?;
    Ok((path, answered))
}

pub fn describe(node: &Node) -> String {
    node.path().map_or("a removed file".to_owned(), |path| path.to_string())
}

pub fn known_paths(node: &Node) -> Vec<FsPath> {
    match node.number {
        INodeNo::ROOT => vec![FsPath::root()],
        _ => node.names().iter().filter_map(|link| link.path().ok()).collect(),
    }
}

pub fn expect_folder(folder: &Node) -> Result<Step> {
    let expect = Op::Expect { path: folder.path()?, inode: folder.inode };
    Ok(Vec::from_iter((folder.number != INodeNo::ROOT).then_some(expect)))
}

/// Runs `ops` after some `Expect`s, in one request. If one of those fails it is stale, since the name may well exist: in
/// that folder, or in the one that has taken its place.
pub async fn run_checked(files: &Files, checks: Step, ops: Step) -> Result<Answered> {
    let step = Vec::from_iter(checks.iter().cloned().chain(ops));
    if step.iter().all(Op::only_reads) && !checks.is_empty() {
        let [checked, ran] = files.run_steps(vec![checks, step]).await?.try_into().map_err(|_| FuseError::IO)?;
        checked.map_err(FuseError::of_known_file)?;
        return Ok(Answered::With(ran?));
    }
    match files.run_at_once(step).await {
        Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::NotADirectory) && !checks.is_empty() => {
            files.run(checks).await.map_err(FuseError::of_known_file)?;
            Err(error.into())
        }
        answered => Ok(answered?),
    }
}

/// Only the answers of a commit can be lost.
pub fn answers_of(answered: Answered) -> Result<Vec<Answer>> {
    if let Answered::With(answers) = answered { Ok(answers) } else { Err(FuseError::IO) }
}
