//! Names: looking them up, listing, making, moving and removing them. None is cached, so each is a request.
//!
//! Nothing here reads a folder's listing unless a program does. That is why transactions that make different files in
//! one folder do not conflict: a folder's stat holds nothing that they change, but for its time.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use fuser::{Errno, INodeNo};
use pactfs_client::Files;
use pactfs_types::FsPath;
use pactfs_types::op::{Answer, Detail, Listing, Op, PAGE_MAX, Removal, Stat, Step};
use parking_lot::Mutex;
use tokio::sync::{MutexGuard, RwLock, Semaphore};

use crate::Scope;
use crate::fault::{Fault, Result};
use crate::file::State;
use crate::nodes::{Name, Node, Nodes, join};
use crate::read_ahead::WINDOWS_MAX;

/// A transaction has no second one in which to keep a file that is removed while open, so it renames the file to
/// this and a number. Such names are removed before it commits.
pub const HIDDEN_PREFIX: &str = ".pactfs-removed-";

pub struct Tree {
    pub scope: Scope,
    pub files: Files,
    pub nodes: Mutex<Nodes>,
    /// Held for reading while a path from `nodes` is in use, and for writing while the cluster and `nodes` disagree
    /// because we are moving or removing a name.
    pub names: RwLock<()>,
    pub read_ahead_budget: Arc<Semaphore>,
    ticks: AtomicU64,
    has_ended: AtomicBool,
    first_failure: Mutex<Option<String>>,
}

/// A name that is about to go, and the file that it leads to.
struct Doomed<'a> {
    node: &'a Node,
    state: MutexGuard<'a, State>,
    /// Whether an open file would be out of reach without it.
    is_needed: bool,
}

impl Tree {
    pub async fn new(scope: Scope) -> pactfs_types::Result<Self> {
        let files = match &scope {
            Scope::Everyday(client) => client.files(),
            Scope::Transaction(files) => files.clone(),
        };
        Ok(Self {
            nodes: Mutex::new(Nodes::new(files.stat(&FsPath::root()).await?)),
            scope,
            files,
            names: RwLock::default(),
            read_ahead_budget: Arc::new(Semaphore::new(WINDOWS_MAX)),
            ticks: AtomicU64::new(1),
            has_ended: AtomicBool::new(false),
            first_failure: Mutex::default(),
        })
    }

    pub fn is_transaction(&self) -> bool {
        matches!(self.scope, Scope::Transaction(_))
    }

    /// A count that orders this mount's events.
    pub fn tick(&self) -> u64 {
        self.ticks.fetch_add(1, Ordering::SeqCst)
    }

    pub fn node(&self, number: INodeNo) -> Result<Arc<Node>> {
        self.nodes.lock().get(number)
    }

    /// Fails once the mount has ended, so that no write is accepted after the last one was settled.
    pub async fn lock<'a>(&self, node: &'a Node) -> Result<MutexGuard<'a, State>> {
        let state = node.state.lock().await;
        if self.has_ended.load(Ordering::SeqCst) { Err(Fault(Errno::ENOTCONN)) } else { Ok(state) }
    }

    /// For something that a program was told had been done.
    pub fn note_failure(&self, verb: &str, node: &Node, Fault(errno): Fault) {
        let path = self.nodes.lock().path(node.number).map_or("a removed file".to_owned(), |path| path.to_string());
        let failure = format!("could not {verb} {path}: {}", std::io::Error::from_raw_os_error(errno.code()));
        tracing::warn!("{failure}");
        self.first_failure.lock().get_or_insert(failure);
    }

    /// Closes every file. Gives the first failure that a transaction has ever had, since programs may ignore what
    /// close(2) says, and otherwise the first of those just now.
    pub async fn end(&self) -> Option<String> {
        if !self.is_transaction() {
            self.first_failure.lock().take();
        }
        self.has_ended.store(true, Ordering::SeqCst);
        let nodes = self.nodes.lock().all();
        for node in nodes {
            self.close(&node, &mut *node.state.lock().await).await;
        }
        self.first_failure.lock().take()
    }

    /// Runs the operations that `ops` makes of a name's path, and tells of what then has the name. The kernel must be
    /// told too, or the node forgotten.
    pub async fn enter(&self, name: Name, ops: impl FnOnce(&FsPath) -> Result<Step>) -> Result<(Arc<Node>, Stat)> {
        let asked_at = self.tick();
        let (node, stat) = {
            let _names = self.names.read().await;
            let mut step = Step::new();
            let path = self.locate(&name, &mut step)?;
            step.extend(ops(&path)?.into_iter().chain([stat_op(&path)]));
            let stat = last_stat(self.files.run(step).await?)?;
            (self.nodes.lock().remember(name, stat.clone()), stat)
        };
        let shown = async {
            let state = &mut *self.lock(&node).await?;
            match state.changed_at > asked_at {
                true => self.refresh(&node, state).await?,
                false => self.learn(&node, state, stat).await?,
            }
            Ok::<_, Fault>(state.shown())
        };
        let shown = shown.await.inspect_err(|_| self.nodes.lock().forget(node.number, 1))?;
        Ok((node, shown))
    }

    pub async fn link(&self, node: &Node, name: Name) -> Result<(Arc<Node>, Stat)> {
        self.settle(node, &mut *self.lock(node).await?).await?;
        let link = |path: &FsPath| {
            let mut step = Step::new();
            let target = self.expect(node.number, &mut step)?;
            step.push(Op::Link { target, path: path.clone() });
            Ok(step)
        };
        self.enter(name, link).await
    }

    pub async fn list(&self, folder: INodeNo, after: Option<String>) -> Result<Listing> {
        let _names = self.names.read().await;
        let mut step = Step::new();
        let path = self.expect(folder, &mut step)?;
        step.push(Op::List { path, after, limit: PAGE_MAX, detail: Detail::Names });
        match self.files.run(step).await.map_err(Fault::of_known_file)?.pop() {
            Some(Answer::Listing(listing)) => Ok(listing),
            _ => Err(Fault::IO),
        }
    }

    pub async fn remove(&self, name: &Name, what: Removal) -> Result<()> {
        let node = self.node_at(name).await?;
        let mut doomed = self.doom(node.as_deref()).await?;
        let _names = self.names.write().await;
        let mut step = Step::new();
        let path = self.locate(name, &mut step)?;
        let hidden = self.hide(doomed.as_ref(), name, &path, &mut step)?;
        if hidden.iter().all(|(number, _)| Some(*number) != node.as_ref().map(|node| node.number)) {
            step.push(Op::Remove { path: path.clone(), what });
        }
        self.run_removal(doomed.as_mut(), &path, step).await?;
        self.note_removal(doomed.as_mut(), name, hidden);
        Ok(())
    }

    pub async fn rename(&self, old: &Name, new: Name, replace: bool) -> Result<()> {
        let (moved, replaced) = tokio::try_join!(self.node_at(old), self.node_at(&new))?;
        // Whoever renames a file into place means its bytes to be there first.
        if let Some(moved) = &moved {
            self.settle(moved, &mut *self.lock(moved).await?).await?;
        }
        let mut doomed = self.doom(replaced.as_deref().filter(|_| replace)).await?;
        let _names = self.names.write().await;
        let mut step = Step::new();
        let (from, to) = (self.locate(old, &mut step)?, self.locate(&new, &mut step)?);
        let hidden = self.hide(doomed.as_ref(), &new, &to, &mut step)?;
        step.push(Op::Rename { from, to: to.clone(), replace });
        self.run_removal(doomed.as_mut(), &to, step).await?;
        self.note_removal(doomed.as_mut(), &new, hidden);
        if let Some(moved) = moved {
            self.nodes.lock().rename(moved.number, old, Some(new));
        }
        Ok(())
    }

    /// Readies a file for the loss of a name.
    async fn doom<'a>(&self, node: Option<&'a Node>) -> Result<Option<Doomed<'a>>> {
        let Some(node) = node else { return Ok(None) };
        let mut state = self.lock(node).await?;
        // Its writers hear of a failure, which is no reason to keep the name.
        _ = self.settle(node, &mut state).await;
        let is_open = state.handles > 0 && self.renew_version(node, &mut state).await.is_ok();
        let is_needed = is_open && (self.is_transaction() || state.shown().links == 1);
        Ok(Some(Doomed { node, state, is_needed }))
    }

    /// In a transaction, adds the renames that keep open files in reach: the doomed file itself, or those hidden in
    /// a doomed folder. Gives their new names.
    fn hide(
        &self,
        doomed: Option<&Doomed>,
        name: &Name,
        path: &FsPath,
        step: &mut Step,
    ) -> Result<Vec<(INodeNo, Name)>> {
        let Some(doomed) = doomed.filter(|_| self.is_transaction()) else { return Ok(Vec::new()) };
        let nodes = self.nodes.lock();
        let within = nodes.hidden.iter().filter(|(_, hidden)| hidden.folder == doomed.node.number);
        let within = within.map(|(&number, hidden)| join(path, &hidden.name).map(|from| (number, from)));
        let is_exposed = doomed.is_needed && !nodes.hidden.contains_key(&doomed.node.number);
        let renames = within.chain(is_exposed.then(|| Ok((doomed.node.number, path.clone())))).map(|file| {
            let (number, from) = file?;
            let hidden = Name { folder: name.folder, name: format!("{HIDDEN_PREFIX}{}", number.0) };
            step.push(Op::Rename { from, to: join(&nodes.path(name.folder)?, &hidden.name)?, replace: false });
            Ok((number, hidden))
        });
        renames.collect()
    }

    /// Runs a step that takes `path` from its file. Another mount may have linked or moved that file since it was
    /// doomed, and writes to a file that lives on must not be kept private: so the step itself tells what it removed.
    async fn run_removal(&self, doomed: Option<&mut Doomed<'_>>, path: &FsPath, step: Step) -> Result<()> {
        if let Some(doomed) = doomed.filter(|doomed| doomed.is_needed && !self.is_transaction()) {
            let telling = [stat_op(path)].into_iter().chain(step.clone()).collect();
            match self.files.run(telling).await.map_err(Fault::from).and_then(last_stat) {
                Ok(removed) => {
                    doomed.is_needed = removed.inode == doomed.state.shown().inode && removed.links == 1;
                    return Ok(());
                }
                // A rename may go ahead though there is nothing left to replace.
                Err(Fault(Errno::ENOENT)) => doomed.is_needed = false,
                Err(fault) => return Err(fault),
            }
        }
        Ok(self.files.run(step).await.map(drop)?)
    }

    fn note_removal(&self, doomed: Option<&mut Doomed>, name: &Name, hidden: Vec<(INodeNo, Name)>) {
        let Some(doomed) = doomed else { return };
        let mut nodes = self.nodes.lock();
        nodes.rename(doomed.node.number, name, None);
        nodes.hidden.extend(hidden);
        if doomed.is_needed && !self.is_transaction() && nodes.path(doomed.node.number).is_err() {
            doomed.state.is_private = true;
            // A count of links is not validated, so one made at this very moment may yet lead to the file.
            nodes.retire(doomed.node.number);
        }
    }

    async fn node_at(&self, name: &Name) -> Result<Option<Arc<Node>>> {
        let _names = self.names.read().await;
        let path = self.locate(name, &mut Step::new())?;
        match self.files.lstat(&path).await.map_err(Fault::from) {
            Ok(stat) => Ok(self.nodes.lock().of_inode(stat.inode)),
            Err(Fault(Errno::ENOENT)) => Ok(None),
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

pub fn stat_op(path: &FsPath) -> Op {
    Op::Stat { path: path.clone(), follow: false }
}

pub fn last_stat(answers: Vec<Answer>) -> Result<Stat> {
    let mut stats =
        answers.into_iter().filter_map(|answer| if let Answer::Stat(stat) = answer { Some(stat) } else { None });
    stats.next_back().ok_or(Fault::IO)
}
