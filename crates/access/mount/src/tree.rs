//! Names: looking them up, listing, making, moving and removing them. None is cached, so each is a request.
//!
//! Nothing here reads a folder's listing unless a program does. That is why transactions that make different files in
//! one folder do not conflict: a folder's stat holds nothing that they change, but for its time.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use fuser::{Errno, INodeNo};
use futures::future::join_all;
use pactfs_client::Files;
use pactfs_types::op::{Answer, Detail, Entry, Op, PAGE_MAX, Removal, Stat, Step, StepResult};
use pactfs_types::{ErrorKind, FsPath};
use parking_lot::Mutex;
use tokio::sync::{MutexGuard, RwLock, RwLockWriteGuard, watch};

use crate::Scope;
use crate::fault::{FuseError, Result};
use crate::file::FileState;
use crate::nodes::{KernelNodes, Name, Node, join};
use crate::read_ahead::ReadAheadBudget;

const STICKY_AND_OPEN: u16 = 0o1002;
/// After this, work [with priority](Tree::with_priority) is overdue.
const PATIENCE: Duration = Duration::from_millis(250);

pub struct MountedTree {
    pub scope: Scope,
    pub files: Files,
    pub nodes: Mutex<KernelNodes>,
    /// Held for reading while a path from `nodes` is in use, and for writing while the cluster and `nodes` disagree
    /// because we are moving or removing a name.
    pub names: RwLock<()>,
    /// Each work [with priority](Self::with_priority) that is overdue holds a receiver.
    overdue: watch::Sender<()>,
    pub read_ahead_budget: ReadAheadBudget,
    /// Those that a transaction has taken because stores were written apart.
    pub extra_edits: AtomicUsize,
    ticks: AtomicU64,
    has_ended: AtomicBool,
    first_failure: Mutex<Option<String>>,
}

/// A path at one snapshot.
#[derive(Clone)]
pub struct Pinned {
    pub files: Files,
    pub path: FsPath,
}

/// A name that is about to go, and the file that it leads to.
struct RemovalTarget<'a> {
    node: &'a Node,
    state: MutexGuard<'a, FileState>,
    /// Whether an open file would be out of reach without it.
    is_needed: bool,
}

impl MountedTree {
    pub async fn new(scope: Scope) -> pactfs_types::Result<Self> {
        let files = match &scope {
            Scope::Everyday(client) => client.files(),
            Scope::Transaction(files) => files.clone(),
        };
        Ok(Self {
            nodes: Mutex::new(KernelNodes::new(files.stat(&FsPath::root()).await?)),
            scope,
            files,
            names: RwLock::default(),
            overdue: watch::Sender::default(),
            read_ahead_budget: ReadAheadBudget::default(),
            extra_edits: AtomicUsize::new(0),
            ticks: AtomicU64::new(1),
            has_ended: AtomicBool::new(false),
            first_failure: Mutex::default(),
        })
    }

    pub fn is_transaction(&self) -> bool {
        matches!(self.scope, Scope::Transaction(_))
    }

    /// Whether the file's pages may be served only under its lease.
    pub fn needs_lease(&self, node: &Node) -> bool {
        node.pages.has_updaters() && !self.has_ended.load(Ordering::SeqCst)
    }

    /// A count that orders this mount's events.
    pub fn tick(&self) -> u64 {
        self.ticks.fetch_add(1, Ordering::SeqCst)
    }

    pub fn node(&self, number: INodeNo) -> Result<Arc<Node>> {
        self.nodes.lock().get(number)
    }

    /// Fails once the mount has ended, so that no write is accepted after the last one was settled.
    pub async fn lock<'a>(&self, node: &'a Node) -> Result<MutexGuard<'a, FileState>> {
        let state = node.state.lock().await;
        if self.has_ended.load(Ordering::SeqCst) { Err(FuseError(Errno::ENOTCONN)) } else { Ok(state) }
    }

    /// For work that other mounts wait for. If it is slow, whoever waits to write `names` lets readers pass until it is done.
    pub async fn with_priority<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        if let Ok(done) = tokio::time::timeout(PATIENCE, &mut work).await {
            return done;
        }
        let _overdue = self.overdue.subscribe();
        work.await
    }

    /// Gives nothing if it must make way.
    async fn lock_names(&self) -> Option<RwLockWriteGuard<'_, ()>> {
        let mut locking = pin!(self.names.write());
        loop {
            match tokio::time::timeout(PATIENCE, &mut locking).await {
                Ok(names) => return Some(names),
                Err(_) if !self.overdue.is_closed() => return None,
                Err(_) => {}
            }
        }
    }

    /// For something that a program was told had been done.
    pub fn note_failure(&self, verb: &str, node: &Node, FuseError(errno): FuseError) {
        let path = self.nodes.lock().path(node.number).map_or("a removed file".to_owned(), |path| path.to_string());
        let failure = format!("could not {verb} {path}: {}", std::io::Error::from_raw_os_error(errno.code()));
        tracing::warn!("{failure}");
        self.first_failure.lock().get_or_insert(failure);
    }

    pub fn forget_failures(&self) {
        self.first_failure.lock().take();
    }

    /// Closes every file, and gives the first failure, since programs may ignore what close(2) says.
    pub async fn end(&self) -> Option<String> {
        self.has_ended.store(true, Ordering::SeqCst);
        let nodes = self.nodes.lock().all();
        // All at once, since in an outage each takes a whole timeout.
        join_all(nodes.iter().map(|node| async { self.close(node, &mut *node.state.lock().await).await })).await;
        self.first_failure.lock().take()
    }

    /// Tells of what has a name, as it is or later. The kernel must be told too, or the node forgotten.
    pub async fn look_up(&self, name: &Name) -> Result<(Arc<Node>, Stat)> {
        let (node, stat) = self.run_at(name, |_| Ok(Step::new())).await?;
        let shown = self.show(&node, stat).await.inspect_err(|_| self.give_back(&node))?;
        Ok((node, shown))
    }

    /// Finds a name at a snapshot, where it stays: a new one, or that at which its folder was found. The kernel must be
    /// told, or the node forgotten.
    pub async fn pin(&self, name: &Name, folder: Option<&Pinned>) -> Result<(Arc<Node>, Stat, Pinned)> {
        let _names = self.names.read().await;
        let mut checks = Step::new();
        let (files, path) = match folder {
            Some(folder) => (folder.files.clone(), join(&folder.path, &name.name)?),
            None => (self.files.consistent().await?, self.locate(name, &mut checks)?),
        };
        let ops = self.holding(&path).into_iter().chain([stat_op(&path)]).collect();
        let stat = last_stat(run_checked(&files, checks, ops).await?)?;
        Ok((self.nodes.lock().remember(name.clone(), stat.clone()), stat, Pinned { files, path }))
    }

    /// Where another has moved a folder or file. Fails as stale if it has gone, or the user may not know.
    async fn find(&self, number: INodeNo) -> Result<Pinned> {
        let (inode, seen_at) = {
            let nodes = self.nodes.lock();
            (nodes.inode(number)?, nodes.path(number).unwrap_or_else(|_| FsPath::root()))
        };
        let files = self.files.consistent().await?;
        let found = files.run(vec![Op::Find { inode, seen_at }]).await.map_err(FuseError::of_known_file)?.pop();
        if let Some(Answer::Path(path)) = found { Ok(Pinned { files, path }) } else { Err(FuseError::IO) }
    }

    /// Finds a file at a new snapshot though it, or a folder above it, has moved. Its new name is not remembered.
    pub async fn pin_moved(&self, file: &Node) -> Result<Pinned> {
        match self.find(file.number).await {
            Err(FuseError::STALE) => {
                let name = self.nodes.lock().name_of(file.number).cloned().ok_or(FuseError::STALE)?;
                let Pinned { files, path } = self.find(name.folder).await?;
                let path = join(&path, &name.name)?;
                let is_same = Op::Expect { path: path.clone(), inode: file.inode };
                files.run(vec![is_same]).await.map_err(FuseError::of_known_file)?;
                Ok(Pinned { files, path })
            }
            found => found,
        }
    }

    /// Finds a folder, and remembers the names that now lead to it.
    pub async fn follow(&self, folder: INodeNo) -> Result<Pinned> {
        let _names = self.names.read().await;
        if folder != INodeNo::ROOT && self.nodes.lock().name_of(folder).is_none() {
            // This mount has removed it. To seek it would list the folders above, which in a transaction can conflict.
            return Err(FuseError::STALE);
        }
        let Pinned { files, path } = self.find(folder).await?;
        let way = std::iter::successors(Some(path.clone()), FsPath::parent).filter(|path| !path.is_root());
        let stats = files.run(way.map(|path| stat_op(&path)).collect()).await?;
        let (nodes, mut above) = (&mut *self.nodes.lock(), INodeNo::ROOT);
        for (name, answer) in path.names().zip(stats.into_iter().rev()) {
            let Answer::Stat(stat) = answer else { break };
            let node = nodes.remember(Name { folder: above, name: name.to_owned() }, stat);
            // The kernel hears of none of these. Each is kept by the name in it.
            nodes.forget(above, u64::from(above != INodeNo::ROOT));
            above = node.number;
        }
        nodes.forget(above, u64::from(above != INodeNo::ROOT));
        Ok(Pinned { files, path })
    }

    /// Runs the operations that `ops` makes of a name's path, and tells of what they put there, as `look_up` does.
    pub async fn make(&self, name: &Name, ops: impl FnOnce(&FsPath) -> Result<Step>) -> Result<(Arc<Node>, Stat)> {
        let (node, stat) = self.run_at(name, ops).await?;
        let shown = self.show(&node, stat.clone()).await;
        // They have committed, whatever has happened since.
        Ok((node, shown.unwrap_or(stat)))
    }

    async fn run_at(&self, name: &Name, ops: impl FnOnce(&FsPath) -> Result<Step>) -> Result<(Arc<Node>, Stat)> {
        let _names = self.names.read().await;
        let mut checks = Step::new();
        let path = self.locate(name, &mut checks)?;
        let ops = ops(&path)?.into_iter().chain([stat_op(&path)]).collect();
        let stat = last_stat(run_checked(&self.files, checks, ops).await?)?;
        Ok((self.nodes.lock().remember(name.clone(), stat.clone()), stat))
    }

    async fn show(&self, node: &Node, stat: Stat) -> Result<Stat> {
        let state = &mut *self.lock(node).await?;
        self.catch_up(node, state, stat).await?;
        Ok(state.shown())
    }

    /// Undoes a lookup that the kernel will not hear of.
    pub fn give_back(&self, node: &Node) {
        self.nodes.lock().forget(node.number, 1);
    }

    pub async fn link(&self, node: &Node, name: Name) -> Result<Stat> {
        self.settle_for_new_name(node).await?;
        let link = |path: &FsPath| {
            let mut step = Step::new();
            let target = self.expect(node.number, &mut step)?;
            step.push(Op::Link { target, path: path.clone() });
            Ok(step)
        };
        Ok(self.make(&name, link).await?.1)
    }

    /// Whoever links or renames a file into place means its bytes to be there first.
    async fn settle_for_new_name(&self, node: &Node) -> Result<()> {
        let state = &mut *self.lock_to_look(node).await?;
        self.settle(node, state).await?;
        state.check_no_hidden_loss()
    }

    pub async fn read_link(&self, node: &Node) -> Result<String> {
        let target = self.lock(node).await?.shown().target.ok_or(FuseError(Errno::EINVAL))?;
        let (path, folder) = {
            let nodes = self.nodes.lock();
            (nodes.path(node.number)?, nodes.get(nodes.folder_of(node.number))?)
        };
        // Only there is it worth a request, which in a transaction also reads the target.
        let is_shared = self.lock(&folder).await?.shown().mode & STICKY_AND_OPEN == STICKY_AND_OPEN;
        if is_shared && shows_planting(self.files.run_steps(planting_probes(&path)).await?) {
            return Err(FuseError(Errno::EACCES));
        }
        Ok(target)
    }

    /// It reads the folder's note, which takes the same right as its listing. A folder that has gone can still be opened.
    pub async fn check_may_list(&self, folder: INodeNo) -> Result<()> {
        let _names = self.names.read().await;
        let mut checks = Step::new();
        let Ok(path) = self.expect(folder, &mut checks) else { return Ok(()) };
        match run_checked(&self.files, checks, vec![Op::ReadNote { path }]).await {
            Err(FuseError::STALE) => Ok(()),
            read => read.map(drop),
        }
    }

    /// A whole folder, at one snapshot.
    pub async fn list(&self, folder: INodeNo) -> Result<Vec<Entry>> {
        match self.list_where_seen(folder).await {
            Err(FuseError::STALE) => {
                let Pinned { files, path } = self.follow(folder).await?;
                Ok(files.list(&path, Detail::Names).await?)
            }
            listed => listed,
        }
    }

    async fn list_where_seen(&self, folder: INodeNo) -> Result<Vec<Entry>> {
        let _names = self.names.read().await;
        let mut checks = Step::new();
        let path = self.expect(folder, &mut checks)?;
        let list = Op::List { path: path.clone(), after: None, limit: PAGE_MAX, detail: Detail::Names };
        match run_checked(&self.files, checks.clone(), vec![list]).await?.pop() {
            Some(Answer::Listing(page)) if !page.more => Ok(page.entries),
            _ => {
                let files = self.files.consistent().await?;
                files.run(checks).await.map_err(FuseError::of_known_file)?;
                files.list(&path, Detail::Names).await.map_err(FuseError::of_known_file)
            }
        }
    }

    pub async fn remove(&self, name: &Name, what: Removal, thread: u32) -> Result<()> {
        let node = self.node_at(name).await?;
        let (mut doomed, _names) = self.doom_and_lock_names(node.as_deref()).await?;
        let mut checks = Step::new();
        let path = self.locate(name, &mut checks)?;
        self.run_removal(doomed.as_mut(), &path, checks, Op::Remove { path: path.clone(), what }).await?;
        self.note_removal(doomed.as_mut(), name, thread);
        Ok(())
    }

    pub async fn rename(&self, old: &Name, new: Name, replace: bool, thread: u32) -> Result<()> {
        let (moved, replaced) = tokio::try_join!(self.node_at(old), self.node_at(&new))?;
        if let Some(moved) = &moved {
            self.settle_for_new_name(moved).await?;
        }
        let (mut doomed, _names) = self.doom_and_lock_names(replaced.as_deref().filter(|_| replace)).await?;
        let mut checks = Step::new();
        let (from, to) = (self.locate(old, &mut checks)?, self.locate(&new, &mut checks)?);
        self.run_removal(doomed.as_mut(), &to, checks, Op::Rename { from, to: to.clone(), replace }).await?;
        self.note_removal(doomed.as_mut(), &new, thread);
        if let Some(moved) = moved {
            self.nodes.lock().rename(moved.number, old, Some(new));
        }
        Ok(())
    }

    async fn doom_and_lock_names<'a>(
        &self,
        node: Option<&'a Node>,
    ) -> Result<(Option<RemovalTarget<'a>>, RwLockWriteGuard<'_, ()>)> {
        loop {
            let doomed = self.prepare_removal(node).await?;
            if let Some(names) = self.lock_names().await {
                return Ok((doomed, names));
            }
            // The overdue work could be waiting for that file's lock.
            drop(doomed);
            self.overdue.closed().await;
        }
    }

    /// Readies a file for the loss of a name.
    async fn prepare_removal<'a>(&self, node: Option<&'a Node>) -> Result<Option<RemovalTarget<'a>>> {
        let Some(node) = node else { return Ok(None) };
        let mut state = self.lock(node).await?;
        // Its writers hear of a failure, which is no reason to keep the name.
        _ = self.settle(node, &mut state).await;
        let is_open = state.handles > 0 && self.renew_version(node, &mut state).await.is_ok();
        let is_needed = is_open && state.shown().links == 1;
        Ok(Some(RemovalTarget { node, state, is_needed }))
    }

    /// Runs a step that takes `path` from its file. Another mount may link or move that file up to the very commit, and
    /// writes to a file that lives on must not be kept private: so it is the commit that says whether it has died.
    async fn run_removal(
        &self,
        doomed: Option<&mut RemovalTarget<'_>>,
        path: &FsPath,
        checks: Step,
        op: Op,
    ) -> Result<()> {
        let step = Vec::from_iter(checks.iter().chain([&op]).cloned());
        if let Some(doomed) = doomed.filter(|doomed| doomed.is_needed) {
            let is_same = Op::Expect { path: path.clone(), inode: doomed.node.inode };
            // A transaction goes on writing to the file itself, whether it lives or not.
            let is_last = (!self.is_transaction()).then(|| Op::ExpectLastLink { path: path.clone() });
            match self.files.run([is_same].into_iter().chain(is_last).chain(step.clone()).collect()).await {
                Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Exists) => {
                    doomed.is_needed = false;
                }
                result => return Ok(result.map(drop)?),
            }
        }
        match self.files.run(step).await {
            // One step is quicker, but does not say what was missing.
            Err(error) if error.kind == ErrorKind::NotFound => {
                run_checked(&self.files, checks, vec![op]).await.map(drop)
            }
            result => Ok(result.map(drop)?),
        }
    }

    fn note_removal(&self, doomed: Option<&mut RemovalTarget>, name: &Name, thread: u32) {
        let Some(doomed) = doomed else { return };
        if !doomed.is_needed {
            doomed.node.pages.note_unlinked(thread);
        }
        self.nodes.lock().rename(doomed.node.number, name, None);
        doomed.state.is_private |= doomed.is_needed;
    }

    async fn node_at(&self, name: &Name) -> Result<Option<Arc<Node>>> {
        let _names = self.names.read().await;
        let path = self.locate(name, &mut Step::new())?;
        match self.files.lstat(&path).await.map_err(FuseError::from) {
            Ok(stat) => Ok(self.nodes.lock().found_in(name.folder, &stat)),
            Err(FuseError(Errno::ENOENT)) => Ok(None),
            Err(fault) => Err(fault),
        }
    }

    /// A name's path. Adds to `step` the check that its folder is the one that the kernel means.
    fn locate(&self, name: &Name, step: &mut Step) -> Result<FsPath> {
        join(&self.expect(name.folder, step)?, &name.name)
    }

    fn expect(&self, number: INodeNo, step: &mut Step) -> Result<FsPath> {
        let nodes = self.nodes.lock();
        let path = nodes.path(number)?;
        step.push(Op::Expect { path: path.clone(), inode: nodes.inode(number)? });
        Ok(path)
    }
}

/// Runs `ops` after the `Expect`s for their folders. If one of those fails it is stale, since the name may well exist: in
/// that folder, or in the one that has taken its place.
async fn run_checked(files: &Files, checks: Step, ops: Step) -> Result<Vec<Answer>> {
    let step = checks.iter().cloned().chain(ops).collect();
    let [checked, ran] = files.run_steps(vec![checks, step]).await?.try_into().map_err(|_| FuseError::IO)?;
    checked.map_err(FuseError::of_known_file)?;
    Ok(ran?)
}

pub fn stat_op(path: &FsPath) -> Op {
    Op::Stat { path: path.clone(), follow: false }
}

/// The kernel follows links itself, so it must not be shown one that the cluster would refuse to follow: a stranger's, in
/// a folder where anybody can plant one. These steps' results tell [`shows_planting`].
pub fn planting_probes(link: &FsPath) -> Vec<Step> {
    vec![
        vec![stat_op(&link.parent().unwrap_or_else(FsPath::root))],
        vec![Op::Stat { path: link.clone(), follow: true }],
    ]
}

pub fn shows_planting(mut results: Vec<StepResult>) -> bool {
    let is_refused = matches!(results.pop(), Some(Err(error)) if error.kind == ErrorKind::Denied);
    let folder = results.pop().and_then(|answers| last_stat(answers.ok()?).ok());
    is_refused && folder.is_none_or(|folder| folder.mode & STICKY_AND_OPEN == STICKY_AND_OPEN)
}

pub fn last_stat(answers: Vec<Answer>) -> Result<Stat> {
    let mut stats =
        answers.into_iter().filter_map(|answer| if let Answer::Stat(stat) = answer { Some(stat) } else { None });
    stats.next_back().ok_or(FuseError::IO)
}
