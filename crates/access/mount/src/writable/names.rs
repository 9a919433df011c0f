//! Namespace operations: looking up, listing, making, moving and removing names. Names are not cached, so each
//! operation is a request to the cluster.
//!
//! Nothing here reads a folder's listing unless a program does. That is why transactions that make different files in
//! one folder do not conflict: a folder's stat holds nothing that they change, but for its time.

use std::sync::Arc;

use fuser::{Errno, INodeNo};
use pactfs_client::Answered;
use pactfs_types::op::{Answer, Detail, Kind, Listing, Op, Removal, Rights, Stat, Step};
use pactfs_types::{ErrorKind, FsPath};
use tokio::sync::MutexGuard;

use super::file_state::FileState;
use super::nodes::KernelNode;
use super::tree::MountedTree;
use crate::common::error::{FuseError, Result};
use crate::common::names::{EntryName, join};
use crate::common::ops::{STICKY_AND_OPEN, kind_made, last_stat, planting_probes, shows_planting, stat_op, vanished};
use crate::transaction::hidden::hidden_name;

/// The most that the coordinator lists without moving to another thread.
const PAGE_NAMES: u32 = 1024;

/// A name that is about to go, and the file that it leads to.
struct RemovalTarget<'a> {
    node: &'a KernelNode,
    state: MutexGuard<'a, FileState>,
    /// Whether an open file would be out of reach without it.
    is_needed: bool,
}

impl MountedTree {
    /// Tells of what has a name, as it is or later. The kernel must be told too, or the node forgotten.
    pub async fn look_up(&self, name: &EntryName, is_private: bool) -> Result<(Arc<KernelNode>, Stat)> {
        loop {
            let asked_at = self.tick();
            let (node, stat) = self.run_at(name, is_private, |_| Ok(Step::new())).await?;
            match self.show(&node, stat, asked_at).await {
                Ok(shown) => return Ok((node, shown)),
                Err(error) => self.give_back(&node, error)?,
            }
        }
    }

    /// Runs the operations that `ops` makes of a name's path, and tells of what they put there, as `look_up` does.
    pub async fn make(
        &self,
        name: &EntryName,
        ops: impl FnOnce(&FsPath) -> Result<Step>,
    ) -> Result<(Arc<KernelNode>, Stat)> {
        let asked_at = self.tick();
        let (node, stat) = self.run_at(name, false, ops).await?;
        let shown = self.show(&node, stat.clone(), asked_at).await;
        // They have committed, whatever has happened since.
        Ok((node, shown.unwrap_or(stat)))
    }

    async fn run_at(
        &self,
        name: &EntryName,
        is_private: bool,
        ops: impl FnOnce(&FsPath) -> Result<Step>,
    ) -> Result<(Arc<KernelNode>, Stat)> {
        let _names = self.names.read().await;
        let mut step = Step::new();
        let path = self.locate(name, &mut step)?;
        step.extend(ops(&path)?.into_iter().chain([stat_op(&path)]));
        let stat = match step.iter().find_map(kind_made) {
            Some(kind) => self.commit_new(step, &path, kind).await?,
            None => last_stat(self.files.run(step).await?)?,
        };
        if self.is_shared && stat.kind.is_special() && !self.may_meet_at(&path, &stat).await? {
            return Ok((self.nodes.lock().remember_masked(self.tenant, name.clone(), stat.clone()), stat));
        }
        let is_private = is_private && stat.kind == Kind::File;
        Ok((self.nodes.lock().remember(self.tenant, name.clone(), stat.clone(), is_private), stat))
    }

    /// Whether the user may have a FIFO's or a socket's node, with which the kernel lets anybody do anything.
    async fn may_meet_at(&self, path: &FsPath, stat: &Stat) -> Result<bool> {
        let owning = Rights { own: true, ..Rights::default() };
        let using = Rights { read: stat.kind == Kind::Fifo, write: true, ..Rights::default() };
        let steps = [owning, using].map(|rights| {
            vec![Op::Expect { path: path.clone(), inode: stat.inode }, Op::CheckRights { path: path.clone(), rights }]
        });
        Ok(self.files.run_steps(steps.into()).await?.iter().any(|result| result.is_ok()))
    }

    /// Runs a step that makes a new inode and ends with its stat, in one request.
    async fn commit_new(&self, step: Step, path: &FsPath, kind: Kind) -> Result<Stat> {
        match self.files.run_at_once(step).await? {
            Answered::With(answers) => last_stat(answers),
            // By now the name may be another's, whose file must not be taken for ours.
            Answered::Lost(txn) => match self.files.lstat(path).await {
                Ok(stat) if stat.inode.txn == txn => Ok(stat),
                _ => Ok(vanished(txn, kind)),
            },
        }
    }

    async fn show(&self, node: &KernelNode, stat: Stat, asked_at: u64) -> Result<Stat> {
        let state = &mut *self.lock(node).await?;
        self.catch_up(node, state, stat, asked_at).await?;
        node.pages.note_size(state.shown().size);
        Ok(state.shown())
    }

    /// Undoes a lookup that the kernel will not hear of. Succeeds if the file has only gone, so that another is due.
    pub fn give_back(&self, node: &KernelNode, error: FuseError) -> Result<()> {
        self.nodes.lock().forget(node.number, 1);
        if error == FuseError::STALE { Ok(()) } else { Err(error) }
    }

    pub async fn link(&self, node: &KernelNode, name: EntryName) -> Result<Stat> {
        self.write_back(node, &mut *self.lock(node).await?).await?;
        let link = |path: &FsPath| {
            let mut step = Step::new();
            let target = self.expect(node.number, &mut step)?;
            step.push(Op::Link { target, path: path.clone() });
            Ok(step)
        };
        Ok(self.make(&name, link).await?.1)
    }

    pub async fn read_link(&self, node: &KernelNode) -> Result<String> {
        let target = self.lock(node).await?.shown().target.ok_or(FuseError(Errno::EINVAL))?;
        let (path, folder) = {
            let mut nodes = self.nodes.lock();
            let folder = nodes.folder_of(node.number);
            (nodes.path(node.number)?, nodes.get(self.tenant, folder)?)
        };
        // Only there is it worth a request, which in a transaction also reads the target.
        let is_shared = self.lock(&folder).await?.shown().mode & STICKY_AND_OPEN == STICKY_AND_OPEN;
        if is_shared && shows_planting(self.files.run_steps(planting_probes(&path)).await?) {
            return Err(FuseError(Errno::EACCES));
        }
        Ok(target)
    }

    pub async fn list(&self, folder: INodeNo, after: Option<String>) -> Result<Listing> {
        let _names = self.names.read().await;
        let mut step = Step::new();
        let path = self.expect(folder, &mut step)?;
        step.push(Op::List { path, after, limit: PAGE_NAMES, detail: Detail::Names });
        match self.files.run(step).await.map_err(FuseError::of_known_file)?.pop() {
            Some(Answer::Listing(listing)) => Ok(listing),
            _ => Err(FuseError::IO),
        }
    }

    pub async fn remove(&self, name: &EntryName, what: Removal) -> Result<()> {
        let node = self.node_at(name).await?;
        let mut target = self.prepare_removal(node.as_deref()).await?;
        let _names = self.names.write().await;
        let mut step = Step::new();
        let path = self.locate(name, &mut step)?;
        let hidden = self.hide(target.as_ref(), name, &path, &mut step)?;
        if hidden.iter().all(|(number, _)| Some(*number) != node.as_ref().map(|node| node.number)) {
            step.push(Op::Remove { path: path.clone(), what });
        }
        self.run_removal(target.as_mut(), &path, step).await?;
        self.note_removal(target.as_mut(), name, hidden);
        Ok(())
    }

    pub async fn rename(&self, old: &EntryName, new: EntryName, replace: bool) -> Result<()> {
        let (moved, replaced) = tokio::try_join!(self.node_at(old), self.node_at(&new))?;
        // Whoever renames a file into place means its bytes to be there first.
        if let Some(moved) = &moved {
            self.write_back(moved, &mut *self.lock(moved).await?).await?;
        }
        let mut target = self.prepare_removal(replaced.as_deref().filter(|_| replace)).await?;
        let _names = self.names.write().await;
        let mut step = Step::new();
        let (from, to) = (self.locate(old, &mut step)?, self.locate(&new, &mut step)?);
        let hidden = self.hide(target.as_ref(), &new, &to, &mut step)?;
        step.push(Op::Rename { from, to: to.clone(), replace });
        self.run_removal(target.as_mut(), &to, step).await?;
        self.note_removal(target.as_mut(), &new, hidden);
        if let Some(moved) = moved {
            self.nodes.lock().rename(moved.number, old, Some(new));
        }
        Ok(())
    }

    /// Readies a file for the loss of a name.
    async fn prepare_removal<'a>(&self, node: Option<&'a KernelNode>) -> Result<Option<RemovalTarget<'a>>> {
        let Some(node) = node else { return Ok(None) };
        let mut state = self.lock(node).await?;
        // Its writers hear of a failure, which is no reason to keep the name.
        _ = self.write_back(node, &mut state).await;
        let is_open = state.handles > 0 && self.renew_version(node, &mut state).await.is_ok();
        let is_needed = is_open && (self.is_transaction() || state.shown().links == 1);
        Ok(Some(RemovalTarget { node, state, is_needed }))
    }

    /// In a transaction, adds the renames that keep open files in reach: the target itself, or the files hidden in it
    /// if it is a folder. Gives their new names.
    fn hide(
        &self,
        target: Option<&RemovalTarget>,
        name: &EntryName,
        path: &FsPath,
        step: &mut Step,
    ) -> Result<Vec<(INodeNo, EntryName)>> {
        let Some(target) = target.filter(|_| self.is_transaction()) else { return Ok(Vec::new()) };
        let nodes = self.nodes.lock();
        let within = nodes.hidden.within(target.node.number);
        let within = within.map(|(number, hidden)| join(path, &hidden.name).map(|from| (number, from)));
        let is_exposed = target.is_needed && !nodes.hidden.contains(target.node.number);
        let renames = within.chain(is_exposed.then(|| Ok((target.node.number, path.clone())))).map(|file| {
            let (number, from) = file?;
            let hidden = hidden_name(name.folder, number);
            step.push(Op::Rename { from, to: join(&nodes.path(name.folder)?, &hidden.name)?, replace: false });
            Ok((number, hidden))
        });
        renames.collect()
    }

    /// Runs a step that takes `path` from its file. Another mount may link or move that file up to the very commit, and
    /// writes to a file that lives on must not be kept private: so it is the commit that says whether it has died.
    async fn run_removal(&self, target: Option<&mut RemovalTarget<'_>>, path: &FsPath, step: Step) -> Result<()> {
        if let Some(target) = target.filter(|target| target.is_needed && !self.is_transaction()) {
            let is_same = Op::Expect { path: path.clone(), inode: target.state.shown().inode };
            let fatal = [is_same, Op::ExpectLastLink { path: path.clone() }].into_iter().chain(step.clone()).collect();
            match self.files.run(fatal).await {
                Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Exists) => {
                    target.is_needed = false;
                }
                result => return Ok(result.map(drop)?),
            }
        }
        Ok(self.files.run(step).await.map(drop)?)
    }

    fn note_removal(&self, target: Option<&mut RemovalTarget>, name: &EntryName, hidden: Vec<(INodeNo, EntryName)>) {
        let Some(target) = target else { return };
        let mut nodes = self.nodes.lock();
        nodes.rename(target.node.number, name, None);
        nodes.hidden.add(hidden);
        target.state.is_private |= target.is_needed && !self.is_transaction();
    }

    async fn node_at(&self, name: &EntryName) -> Result<Option<Arc<KernelNode>>> {
        let _names = self.names.read().await;
        let path = self.locate(name, &mut Step::new())?;
        match self.files.lstat(&path).await.map_err(FuseError::from) {
            Ok(stat) => Ok(self.nodes.lock().found_in(self.tenant, name.folder, &stat)),
            Err(FuseError(Errno::ENOENT)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// A name's path. Adds to `step` the check that its folder is the one that the kernel means.
    fn locate(&self, name: &EntryName, step: &mut Step) -> Result<FsPath> {
        join(&self.expect(name.folder, step)?, &name.name)
    }

    fn expect(&self, number: INodeNo, step: &mut Step) -> Result<FsPath> {
        let nodes = self.nodes.lock();
        let path = nodes.path(number)?;
        step.push(Op::Expect { path: path.clone(), inode: nodes.inode(number)? });
        Ok(path)
    }
}
