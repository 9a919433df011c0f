//! Names: looking them up, making, moving and removing them. Each is one request at most.
//!
//! Nothing here reads a folder's listing unless a program does. That is why transactions that make different files in
//! one folder do not conflict: a folder's stat holds nothing that they change, but for its time.

use std::sync::Arc;

use fuser::{Errno, INodeNo};
use pactfs_client::{Answered, Files};
use pactfs_types::op::{Answer, AttributeChange, Kind, Op, Removal, Rights, Stat, Step};
use pactfs_types::{FsPath, InodeId};

use crate::attributes::{NewMode, now_ns};
use crate::door::{DOOR_TIME_MAX, Errand};
use crate::fault::{FuseError, Result};
use crate::nodes::{Link, Node, join};
use crate::paths::lock_paths;
use crate::state::bare_stat;
use crate::stats::STICKY_AND_OPEN;
use crate::stats::{last_stat, planting_probes, shows_planting, stat_op};
use crate::tenants::Tenant;
use crate::threads::{Reservation, Try};
use crate::tree::{Tree, answers_of, expect_folder, known_paths, run_checked};

/// How often our own changes to a file, or others' moves of it, may overtake a question about it.
pub const TRIES_MAX: usize = 100;
/// That of the first inode that a transaction makes.
const FIRST_INDEX: u32 = 2;

/// What a step has made.
pub struct Made {
    pub node: Arc<Node>,
    pub stat: Stat,
    /// `None` if they were lost, and it has since gone from its place.
    pub answers: Option<Vec<Answer>>,
}

impl Tree {
    /// The kernel must be told of the node, or it must be given back. That holds for all here that give one.
    pub async fn look_up(self: &Arc<Self>, tenant: &Tenant, link: &Link, thread: u32) -> Result<Arc<Node>> {
        let this_try = self.threads.begin_lookup(thread, &link.name);
        if self.own_folders.lacks(link) && link.path().is_ok() {
            return Err(FuseError(Errno::ENOENT));
        }
        if this_try == Try::First
            && let Some(node) = self.own_folder_at(link)
        {
            return Ok(node);
        }
        let reserves = this_try != Try::First && !self.is_transaction;
        if this_try == Try::First
            && let Some(node) = self.folder_on_the_way(tenant, link).await?
        {
            return Ok(node);
        }
        let mut has_committed = false;
        for _ in 0..TRIES_MAX {
            let (found, stat) = self.stat_name(tenant, link, thread, reserves).await?;
            let asked_at = found.asked.tick;
            // The open that follows cannot ask for another try, so its snapshot must have what this mount has written.
            if reserves && !std::mem::replace(&mut has_committed, true) && self.commit_appends(stat.inode, thread).await
            {
                continue;
            }
            let Some(mut node) = self.nodes.lock().remember(link, stat.clone(), asked_at) else { continue };
            // A command's append has parted it from the node that this transaction's programs append to.
            let is_ahead = |it: &Arc<Node>| it.number != node.number && it.state.lock().is_dirty();
            if self.is_transaction && !has_committed && self.versions_of(&node).iter().any(is_ahead) {
                self.give_back(&node);
                self.commit_appends(stat.inode, thread).await;
                has_committed = true;
                continue;
            }
            let mut nodes = self.nodes.lock();
            if reserves && node.kind == Kind::File {
                if this_try == Try::SecondToWrite {
                    node = nodes.exchange_for_writers_node(link, node, stat, asked_at);
                } else if this_try == Try::SecondAlone && !node.state.lock().is_live_with_lease() {
                    let shared = std::mem::replace(&mut node, nodes.add_retired(link, stat, asked_at));
                    nodes.forget(shared.number, 1);
                }
            } else if reserves && node.kind == Kind::Dir {
                nodes.note_restless(link);
            }
            if reserves {
                self.threads.reserve(thread, link.folder.number, Reservation { node: node.number, ..found });
            }
            return Ok(node);
        }
        Err(FuseError::STALE)
    }

    /// Also says where it was found, in a reservation that has yet to get its node. A thread `reserves` on its second try.
    async fn stat_name(
        &self,
        tenant: &Tenant,
        link: &Link,
        thread: u32,
        reserves: bool,
    ) -> Result<(Reservation, Stat)> {
        let (retrier, step) = (reserves.then_some(thread), |path: &FsPath| vec![stat_op(path)]);
        let files = if retrier.is_some() { tenant.files.consistent().await? } else { tenant.files.clone() };
        let (asked, node) = (self.asking(), link.folder.number);
        let folder = retrier.and_then(|thread| self.threads.just_found(thread, tenant.number, node));
        let folder = match (self.run_at(&files, link, step).await, folder) {
            (Err(FuseError::STALE), Some(folder)) => folder,
            (ran, _) => {
                let (path, answered) = ran?;
                let found = Reservation { node, tenant: tenant.number, files, path, asked };
                return Ok((found, last_stat(answers_of(answered)?)?));
            }
        };
        let folder = match find_path(&files, &link.folder).await {
            Ok(path) => Reservation { files, path, asked, ..folder },
            Err(FuseError::STALE) => folder,
            Err(fault) => return Err(fault),
        };
        let path = join(&folder.path, &link.name)?;
        let stat = last_stat(folder.files.run(vec![stat_op(&path)]).await?)?;
        Ok((Reservation { path, ..folder }, stat))
    }

    /// As [`Self::ask`], for the request with which a call by path ends. A second try falls back on its lookup's snapshot.
    pub async fn ask_for_thread(
        &self,
        tenant: &Tenant,
        node: &Node,
        thread: u32,
        ops: impl Fn(&FsPath) -> Step,
    ) -> Result<Vec<Answer>> {
        let found = self.threads.just_found(thread, tenant.number, node.number);
        if node.kind == Kind::Dir && found.is_some() {
            self.threads.end_path(thread);
        }
        match (self.ask(tenant, node, &ops).await, found) {
            (Err(FuseError::STALE), Some(found)) => Ok(found.files.run(ops(&found.path)).await?),
            (answers, _) => answers,
        }
    }

    /// Returns whether the file had any. It may not wait for the door.
    async fn commit_appends(self: &Arc<Self>, file: InodeId, thread: u32) -> bool {
        let mut versions = self.nodes.lock().of_inode(file);
        versions
            .retain(|version| Some(version.state.lock()).is_some_and(|it| it.is_dirty() && !it.is_live_with_lease()));
        for version in &versions {
            self.await_seal(version, Some(thread), DOOR_TIME_MAX).await;
            _ = self.commit(version).await;
        }
        !versions.is_empty()
    }

    /// As `look_up`, for a folder that this transaction has made in another such. Only we can have moved it.
    fn own_folder_at(&self, link: &Link) -> Option<Arc<Node>> {
        (self.own_folders.has(link.folder.inode) && link.path().is_ok()).then_some(())?;
        let mut nodes = self.nodes.lock();
        nodes.at(link).filter(|it| self.own_folders.has(it.inode)).inspect(|it| nodes.keep(it.number))
    }

    /// As `look_up`, for a folder above one that is leased. Its times may be old, but the kernel asks again before it shows them.
    async fn folder_on_the_way(&self, tenant: &Tenant, link: &Link) -> Result<Option<Arc<Node>>> {
        let (Ok(path), asked_at) = (link.path(), self.tick()) else { return Ok(None) };
        Ok(match tenant.files.cached_folder_on_the_way(&path).await? {
            Some((above, stat)) if above == link.folder.inode => self.nodes.lock().remember(link, stat, asked_at),
            _ => None,
        })
    }

    /// The kernel opens FIFOs and sockets without asking us. So a tenant who may not use one is given a file in its place,
    /// which cannot be opened. A FIFO takes both rights, since we never learn which end is opened.
    pub async fn guard_special(&self, tenant: &Tenant, link: &Link, node: Arc<Node>, thread: u32) -> Result<Arc<Node>> {
        let to_use = Rights { read: node.kind == Kind::Fifo, write: true, ..Rights::default() };
        let mut checked = self.check_rights(tenant, &node, thread, to_use).await;
        if checked == Err(FuseError(Errno::EACCES)) {
            checked = self.check_rights(tenant, &node, thread, Rights { own: true, ..Rights::default() }).await;
        }
        let Err(fault) = checked else { return Ok(node) };
        self.give_back(&node);
        if fault != FuseError(Errno::EACCES) {
            return Err(fault);
        }
        let stat = node.state.lock().stat.clone();
        let stand_in = self.nodes.lock().add_retired(link, Stat { kind: Kind::File, ..stat.clone() }, self.tick());
        stand_in.state.lock().stat = stat;
        Ok(stand_in)
    }

    /// Runs an operation that makes something new, and then those that `then` gives, which only ask.
    pub async fn make(
        &self,
        tenant: &Tenant,
        link: &Link,
        (kind, new_mode): (Kind, NewMode),
        make: impl FnOnce(FsPath) -> Op,
        then: impl Fn(&FsPath) -> Step,
    ) -> Result<Made> {
        let (NewMode { mode, umask }, _paths) = (new_mode, self.lock_name(link).await);
        let (making, foretold) = self.own_folders.begin_making(link, (kind, new_mode)).await;
        let (asked, time_ns, path) = (self.asking(), now_ns(), link.path()?);
        let ask = |path: &FsPath| then(path).into_iter().chain([stat_op(path)]);
        // By the clock that times our writes, or `make` could not tell what came first.
        let change = AttributeChange { of_link: true, atime_ns: Some(time_ns), ..AttributeChange::written_at(time_ns) };
        let step = (mode & umask != 0).then_some(Op::Umask(umask)).into_iter();
        let step = step.chain([make(path.clone()), Op::SetAttributes { path: path.clone(), change }]);
        let answered = match foretold {
            Some(stat) => {
                let is_as_foretold = Op::Expect { path: path.clone(), inode: stat.inode };
                let step = expect_folder(&link.folder)?.into_iter().chain(step).chain([is_as_foretold]);
                tenant.files.defer(step.chain(then(&path)).collect()).await?;
                Answered::With(vec![Answer::Stat(Stat {
                    mtime_ns: time_ns,
                    ctime_ns: time_ns,
                    atime_ns: time_ns,
                    ..stat
                })])
            }
            None => run_checked(&tenant.files, expect_folder(&link.folder)?, step.chain(ask(&path)).collect()).await?,
        };
        let (stat, answers) = match answered {
            Answered::With(answers) => (last_stat(answers.clone())?, Some(answers)),
            // It has committed, whatever has happened since.
            Answered::Lost(txn) => {
                let inode = InodeId { txn, index: FIRST_INDEX };
                let step = [Op::Expect { path: path.clone(), inode }].into_iter().chain(ask(&path));
                let answers = tenant.files.run(step.collect()).await.ok();
                let stat = answers.clone().and_then(|answers| last_stat(answers).ok());
                (stat.unwrap_or_else(|| bare_stat(inode, kind, mode & !umask, time_ns)), answers)
            }
        };
        self.note_names_changed(&link.folder);
        self.own_folders.note_made(&making, link, new_mode, &stat);
        let mut nodes = self.nodes.lock();
        // Another thread may have looked it up and changed it already.
        let node = nodes.remember(link, stat.clone(), asked.tick);
        let node = node.or_else(|| nodes.at(link).inspect(|it| nodes.keep(it.number))).ok_or(FuseError::STALE)?;
        drop(nodes);
        Ok(Made { node, stat, answers })
    }

    /// Those in a folder, or those of anything else.
    fn note_names_changed(&self, node: &Node) {
        if self.is_transaction {
            self.naming_times.lock().insert(node.inode, now_ns());
        }
    }

    pub async fn link(self: &Arc<Self>, tenant: &Tenant, node: &Arc<Node>, link: &Link, thread: u32) -> Result<()> {
        self.threads.end_path(thread);
        self.own_folders.note_name(link);
        self.commit_for_new_name(tenant, node, thread).await?;
        let _paths = lock_paths(&[node, &link.folder], &[]).await;
        let mut targets = known_paths(node);
        for _ in 0..TRIES_MAX {
            let target = if targets.is_empty() { self.find(tenant, node).await? } else { targets.remove(0) };
            let path = link.path()?;
            let mut checks = expect_folder(&link.folder)?;
            checks.push(Op::Expect { path: target.clone(), inode: node.inode });
            let ops = vec![Op::Link { target, path: path.clone() }, stat_op(&path)];
            let ran = run_checked(&tenant.files, checks, ops).await;
            let stat = match ran {
                Err(FuseError::STALE) => {
                    tenant.files.run(expect_folder(&link.folder)?).await.map_err(FuseError::of_known_file)?;
                    continue;
                }
                answered => answers_of(answered?).and_then(last_stat).ok(),
            };
            [&link.folder, node].into_iter().for_each(|node| self.note_names_changed(node));
            let mut nodes = self.nodes.lock();
            nodes.keep(node.number);
            nodes.add_name(node, link.clone());
            let state = &mut *node.state.lock();
            state.stat.links += 1;
            stat.inspect(|stat| state.take_attributes(stat));
            state.changed_at = self.tick();
            return Ok(());
        }
        Err(FuseError::STALE)
    }

    /// A path to a file that has none of the names that we know: it has been moved or linked, or its folder has been moved.
    async fn find(&self, tenant: &Tenant, node: &Node) -> Result<FsPath> {
        let files = tenant.files.consistent().await?;
        match (find_path(&files, node).await, node.names().first()) {
            (Err(FuseError::STALE), Some(Link { folder, name })) => {
                let path = join(&find_path(&files, folder).await?, name)?;
                let is_same = Op::Expect { path: path.clone(), inode: node.inode };
                files.run(vec![is_same]).await.map(|_| path).map_err(FuseError::of_known_file)
            }
            (found, _) => found,
        }
    }

    /// Whoever links or renames a file into place means its bytes to be there first. The kernel holds the file's lock.
    async fn commit_for_new_name(self: &Arc<Self>, tenant: &Tenant, node: &Arc<Node>, thread: u32) -> Result<()> {
        node.state.lock().seal();
        for version in self.versions_of(node).iter().filter(|_| node.kind == Kind::File) {
            // Its lock is not held, so an append may be under way. Told that it is stale, the kernel tries again.
            if !self.await_seal(version, None, self.timeout / 4).await {
                return Err(FuseError::STALE);
            }
            let is_awaited = {
                let state = version.state.lock();
                state.is_dirty() || (state.has_untold_loss() && state.has_writers())
            };
            if is_awaited && let Err(fault) = self.commit(version).await {
                if version.state.lock().loss.is_some() {
                    self.bar_from_copying(tenant, version, thread, fault).await;
                }
                return Err(fault);
            }
        }
        // Its writer may have exited without hearing of the loss, so this caller is told instead.
        let losses = self.losses.tell_of(node);
        for (lost, fault) in &losses {
            self.bar_from_copying(tenant, lost, thread, *fault).await;
        }
        losses.first().map_or(Ok(()), |(_, fault)| Err(*fault))
    }

    async fn bar_from_copying(&self, tenant: &Tenant, lost: &Node, thread: u32, fault: FuseError) {
        let newest = self.ask(tenant, lost, |path| vec![stat_op(path)]).await.and_then(last_stat);
        self.losses.note_refusal(lost, newest.ok(), thread, fault);
    }

    pub async fn read_link(&self, tenant: &Tenant, node: &Node) -> Result<String> {
        let target = node.state.lock().stat.target.clone().ok_or(FuseError(Errno::EINVAL))?;
        let target = self.site_links.shown(&tenant.files, target).await?;
        let Some(link) = node.names().into_iter().next() else { return Ok(target) };
        // Only there is it worth a request, which in a transaction also reads the target.
        let mode = link.folder.state.lock().stat.mode;
        let is_shared = mode & STICKY_AND_OPEN == STICKY_AND_OPEN || link.folder.number == INodeNo::ROOT;
        if is_shared {
            let _paths = lock_paths(&[&link.folder], &[]).await;
            if shows_planting(tenant.files.run_steps(planting_probes(&link.path()?)).await?) {
                return Err(FuseError(Errno::EACCES));
            }
        }
        Ok(target)
    }

    pub async fn remove(self: &Arc<Self>, tenant: &Tenant, link: &Link, what: Removal) -> Result<()> {
        self.commit_checkpoint(link).await?;
        let remove = async |last_link_of: Option<InodeId>| {
            let (_paths, path) = (self.lock_name(link).await, link.path()?);
            let ops = expect_last_link(&path, last_link_of).into_iter().chain([Op::Remove { path, what }]).collect();
            run_checked(&tenant.files, expect_folder(&link.folder)?, ops).await.map(drop)
        };
        self.take_name(link, remove).await
    }

    pub async fn rename(
        self: &Arc<Self>,
        tenant: &Tenant,
        old: &Link,
        new: &Link,
        replace: bool,
        thread: u32,
    ) -> Result<()> {
        self.own_folders.note_name(new);
        let moved = self.nodes.lock().at(old);
        if let Some(moved) = &moved {
            self.commit_for_new_name(tenant, moved, thread).await?;
        }
        let rename = async |last_link_of: Option<InodeId>| {
            let named = [moved.clone(), self.nodes.lock().at(new)];
            let folders = Vec::from_iter(named.iter().flatten().map(|it| &**it).filter(|it| it.kind == Kind::Dir));
            let _paths = lock_paths(&[&old.folder, &new.folder], &folders).await;
            let checks = [expect_folder(&old.folder)?, expect_folder(&new.folder)?].concat();
            let first = expect_last_link(&new.path()?, last_link_of);
            let ops = first.into_iter().chain([Op::Rename { from: old.path()?, to: new.path()?, replace }]).collect();
            run_checked(&tenant.files, checks, ops).await?;
            self.note_names_changed(&old.folder);
            if let Some(moved) = &moved {
                let mut nodes = self.nodes.lock();
                nodes.remove_name(moved, old);
                nodes.add_name(moved, new.clone());
            }
            Ok(())
        };
        let replaced = self.nodes.lock().at(new).filter(|_| replace);
        // Between two links of one file it does nothing.
        match replaced.filter(|replaced| moved.as_ref().is_none_or(|moved| moved.inode != replaced.inode)) {
            Some(_) => self.take_name(new, rename).await,
            None => rename(None).await.inspect(|()| self.note_names_changed(&new.folder)),
        }
    }

    /// Runs a step that takes a name from what has it. If `run` is given a file, it must first [`expect_last_link`].
    async fn take_name<F: Future<Output = Result<()>>>(
        self: &Arc<Self>,
        link: &Link,
        run: impl Fn(Option<InodeId>) -> F,
    ) -> Result<()> {
        let Some(node) = self.nodes.lock().at(link) else {
            return run(None).await.inspect(|()| self.note_names_changed(&link.folder));
        };
        let links = node.state.lock().stat.links;
        // The kernel takes one off its own count afterwards, and refuses to link a file whose count is zero.
        let unlinking = (node.kind == Kind::File && links > 1).then(|| node.unlinking.subscribe());
        let mut open = self.versions_of(&node);
        open.retain(|version| !self.is_transaction && !version.state.lock().files.is_empty());
        let has_died = if open.is_empty() || links > 1 {
            run(None).await.map(|()| links <= 1)
        } else {
            node.state.lock().seal();
            self.take_last_name(&node, &open, run).await
        }?;
        self.note_names_changed(&link.folder);
        if has_died {
            self.losses.forget(node.inode);
        } else {
            self.note_names_changed(&node);
        }
        self.nodes.lock().remove_name(&node, link);
        for version in self.versions_of(&node).iter().filter(|it| node.kind != Kind::Dir || it.number == node.number) {
            let state = &mut *version.state.lock();
            state.stat.links = if has_died { 0 } else { links.saturating_sub(1).max(1) };
            (state.stat.ctime_ns, state.changed_at) = (now_ns(), self.tick());
        }
        if let Some(unlinking) = unlinking {
            let tree = self.clone();
            tokio::spawn(async move { drop((tree.door.visit(&node, Errand::Collect).await, unlinking)) });
        }
        Ok(())
    }

    /// For a file that is open. Another client may link or move it up to the very commit, and writes to a file that lives on
    /// must not be kept private: so it is the commit that says whether it has died.
    async fn take_last_name<F: Future<Output = Result<()>>>(
        self: &Arc<Self>,
        node: &Node,
        open: &[Arc<Node>],
        run: impl Fn(Option<InodeId>) -> F,
    ) -> Result<bool> {
        let _turn = node.shared.turn.lock().await;
        for version in open {
            self.pin_for_good(version).await?;
        }
        match run(Some(node.inode)).await {
            Err(FuseError(Errno::ENOENT | Errno::EEXIST)) => return run(None).await.map(|()| false),
            ran => ran?,
        }
        for version in open {
            let state = &mut *version.state.lock();
            (state.is_private, state.is_retired) = (true, true);
        }
        self.lease_news.notify_one();
        Ok(true)
    }
}

fn expect_last_link(path: &FsPath, file: Option<InodeId>) -> Step {
    let expect = |inode| vec![Op::Expect { path: path.clone(), inode }, Op::ExpectLastLink { path: path.clone() }];
    file.map_or(Step::new(), expect)
}

/// Where a node is now, whoever has moved it.
pub async fn find_path(files: &Files, node: &Node) -> Result<FsPath> {
    let find = Op::Find { inode: node.inode, seen_at: node.path().unwrap_or_else(|_| FsPath::root()) };
    let found = files.run(vec![find]).await.map_err(FuseError::of_known_file)?.pop();
    if let Some(Answer::Path(path)) = found { Ok(path) } else { Err(FuseError::IO) }
}
