//! Attributes, extended ones too, and sizes.

use std::ffi::OsStr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::{Errno, FallocateFlags, SetAttr, TimeOrNow};
use pactfs_client::Answered;
use pactfs_types::FsPath;
use pactfs_types::acl::AclChange;
use pactfs_types::op::{
    Answer, AttributeChange, FILE_BYTES_MAX, Kind, Op, Rights, Stat, XATTR_PREFIX, XattrChange, Xattrs,
};
use pactfs_types::open_files::OpenAccess;

use crate::attributes::now_ns;
use crate::door::DOOR_TIME_MAX;
use crate::fault::{FuseError, Result};
use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::opener::Opening;
use crate::paths::lock_paths;
use crate::removed;
use crate::stats::{last_stat, stat_op};
use crate::tenants::Tenant;
use crate::tree::{Tree, answers_of, run_checked};
use crate::writing::Edit;

/// A `stat` by path has just looked its file up, and most programs follow an open by an `fstat`. Any later one asks again.
const STAT_AGE_MAX: Duration = Duration::from_millis(1);

/// Whoever may write a file may set its times to now, but only its owner may choose them, or its mode.
pub fn takes_owner(asked: &SetAttr) -> bool {
    let is_chosen = |time| matches!(time, Some(TimeOrNow::SpecificTime(_)));
    asked.mode.is_some() || is_chosen(asked.atime) || is_chosen(asked.mtime)
}
/// The same for a file that no other client can write, whose other attributes may still change.
const SECURED_STAT_AGE_MAX: Duration = Duration::from_millis(20);

impl Tree {
    /// What the kernel is to be told of a node.
    pub fn shown(&self, node: &Node) -> Stat {
        self.with_naming_time(Stat { kind: node.kind, ..node.state.lock().stat.clone() })
    }

    fn with_naming_time(&self, mut stat: Stat) -> Stat {
        if let Some(&time_ns) = self.naming_times.lock().get(&stat.inode) {
            stat.mtime_ns = if stat.kind == Kind::Dir { time_ns } else { stat.mtime_ns };
            stat.ctime_ns = stat.ctime_ns.max(time_ns);
        }
        stat
    }

    /// The kernel may have kept a folder's name, so this is what finds out whether that still leads there.
    pub async fn stat_folder(&self, tenant: &Tenant, node: &Node, thread: u32) -> Result<Stat> {
        if node.state.lock().stat.links == 0 {
            return Ok(self.shown(node));
        }
        let asked = self.asking();
        let stat = last_stat(self.ask_for_thread(tenant, node, thread, |path| vec![stat_op(path)]).await?)?;
        node.state.lock().learn(&stat, asked.tick);
        Ok(self.with_naming_time(stat))
    }

    /// For anything but a folder. What has gone keeps the stat that it had.
    pub async fn refresh(
        self: &Arc<Self>,
        caller: impl Future<Output = Result<Arc<Tenant>>>,
        node: &Arc<Node>,
    ) -> Result<()> {
        let opener = {
            let state = node.state.lock();
            let is_ours = state.is_secured && state.refreshed.elapsed() < SECURED_STAT_AGE_MAX;
            if state.looked_up.elapsed() < STAT_AGE_MAX || state.stat.links == 0 || is_ours {
                return Ok(());
            }
            state.files.first().map(|file| file.grip.tenant.clone())
        };
        let is_open = opener.is_some();
        let (tenant, asked_at) = (if let Some(opener) = opener { opener } else { caller.await? }, self.tick());
        let newest = match if is_open { self.stat_from_memory(&tenant, node).await? } else { None } {
            Some(stat) => Ok(stat),
            None => self.ask(&tenant, node, |path| vec![stat_op(path)]).await.and_then(last_stat),
        };
        match newest {
            Ok(stat) => {
                self.catch_up_for_stat(node, &stat).await;
                if let Some(following) = self.learn_and_follow(node, &stat, asked_at) {
                    _ = tokio::time::timeout(DOOR_TIME_MAX, following).await;
                }
            }
            Err(FuseError::STALE) if is_open => node.state.lock().note_gone(),
            Err(FuseError::STALE | FuseError(Errno::EACCES)) => {}
            Err(fault) => return Err(fault),
        }
        Ok(())
    }

    /// For a question about a node's ACLs. Most follow a lookup or a `stat` at once, and then take no request.
    pub async fn recent_stat(self: &Arc<Self>, tenant: Arc<Tenant>, node: &Arc<Node>, thread: u32) -> Result<Stat> {
        let is_recent = node.state.lock().refreshed.elapsed() < STAT_AGE_MAX;
        match node.kind {
            Kind::Dir if !is_recent => self.stat_folder(&tenant, node, thread).await,
            _ if is_recent => Ok(self.shown(node)),
            _ => self.refresh(async { Ok(tenant) }, node).await.map(|()| self.shown(node)),
        }
    }

    pub async fn check_rights(&self, tenant: &Tenant, node: &Node, thread: u32, rights: Rights) -> Result<()> {
        if node.state.lock().stat.links == 0 {
            return removed::check_rights(tenant, node, rights).await;
        }
        self.ask_for_thread(tenant, node, thread, |path| vec![Op::CheckRights { path: path.clone(), rights }])
            .await
            .map(drop)
    }

    /// The kernel holds the node's lock, so no write is under way.
    pub async fn set_attributes(
        self: &Arc<Self>,
        tenant: &Tenant,
        node: &Arc<Node>,
        change: AttributeChange,
        takes_owner: bool,
    ) -> Result<()> {
        let sets_only_times = change.sets_only_times();
        let is_private = node.state.lock().is_private;
        if is_private {
            removed::check_change(tenant, node, &change, takes_owner).await?;
        }
        let new_mode = match change.acl.as_deref() {
            Some(AclChange::Access(Some(acl))) => Some(acl.mode()),
            _ => change.mode,
        };
        let is_dirty = {
            let state = &mut *node.state.lock();
            let is_maker = state.files.iter().any(|file| file.is_maker && file.grip.tenant.number == tenant.number);
            let joins_writes = is_maker && sets_only_times && state.loss.is_none() && state.open.is_some();
            if joins_writes || is_private {
                apply(&change, &mut state.stat);
                if let Some(layer) = &mut state.open {
                    layer.times.mtime_ns = change.mtime_ns.or(layer.times.mtime_ns);
                    layer.times.atime_ns = change.atime_ns.or(layer.times.atime_ns);
                    layer.times.ctime_ns = change.ctime_ns;
                    layer.has_chosen_time = change.mtime_ns.map_or(layer.has_chosen_time, |_| takes_owner);
                }
                return Ok(());
            }
            // Nobody sees a transaction's order, so its new file's bytes need not be waited for. A write would clear a set-id bit.
            let is_plain_mode =
                new_mode.is_some_and(|mode| mode <= 0o777) && change.mtime_ns.or(change.atime_ns).is_none();
            let overtakes =
                is_maker && is_plain_mode && state.sealed.is_empty() && self.writes_behind.load(Ordering::Relaxed);
            if let Some(layer) = state.open.as_mut().filter(|_| overtakes && change.owner.is_none()) {
                layer.times.ctime_ns = change.ctime_ns;
                false
            } else {
                state.seal();
                state.is_dirty()
            }
        };
        if is_dirty {
            self.commit(node).await?;
        }
        self.commit_all_nodes(node, None).await?;
        let is_touched = self.is_transaction && node.kind == Kind::File && change.mtime_ns.is_some();
        let step = |path: &FsPath| {
            // It is restamped by its held path.
            let hold = is_touched.then(|| Op::Hold { path: path.clone() });
            let check = takes_owner
                .then(|| Op::CheckRights { path: path.clone(), rights: Rights { own: true, ..Rights::default() } });
            check
                .into_iter()
                .chain(hold)
                .chain([Op::SetAttributes { path: path.clone(), change: change.clone() }, stat_op(path)])
                .collect()
        };
        // Both locks are taken in this order by whoever makes a name.
        let _paths = if node.kind == Kind::Dir { Some(lock_paths(&[node], &[]).await) } else { None };
        let _changing = match node.kind {
            Kind::Dir if !sets_only_times => self.own_folders.begin_changing(node.inode, new_mode).await,
            _ => None,
        };
        let ran = match self.path_for_sure_change(node, &change) {
            Some(path) => {
                let is_same = Op::Expect { path: path.clone(), inode: node.inode };
                tenant.files.defer(vec![is_same, Op::SetAttributes { path, change: change.clone() }]).await?;
                Ok(Answered::With(Vec::new()))
            }
            None if node.kind == Kind::Dir => {
                let path = node.path()?;
                run_checked(&tenant.files, vec![Op::Expect { path: path.clone(), inode: node.inode }], step(&path))
                    .await
            }
            None => self.run_on(&tenant.files, tenant, node, step).await.map(|(_, answered)| answered),
        };
        let stat = match ran {
            // A folder on its path was moved away, and has been moved back since.
            Err(FuseError(Errno::ENOENT)) => return Err(FuseError::STALE),
            ran => answers_of(ran?).and_then(last_stat),
        };
        if is_touched {
            self.written.note_edited(node.inode, change.mtime_ns.filter(|_| !takes_owner));
        }
        if change.mtime_ns.is_some() {
            self.naming_times.lock().remove(&node.inode);
        }
        let state = &mut *node.state.lock();
        apply(&change, &mut state.stat);
        _ = stat.inspect(|stat| state.take_attributes(stat));
        state.changed_at = self.tick();
        Ok(())
    }

    /// If the change cannot fail, since it is a plain one of something that this transaction has just made.
    fn path_for_sure_change(&self, node: &Node, change: &AttributeChange) -> Option<FsPath> {
        let is_plain = change.mode.is_none_or(|mode| mode <= 0o777)
            && AttributeChange { mode: None, ..change.clone() }.sets_only_times();
        (is_plain && self.own_folders.is_in_use()).then_some(())?;
        match node.kind {
            Kind::Dir => node.path().ok().filter(|_| self.own_folders.has(node.inode)),
            _ => node.state.lock().files.iter().find(|it| it.is_maker).map(|it| it.grip.path.clone()),
        }
    }

    /// It commits with the writes that follow, or at once if those would be appends. `is_at_open` if it is for `O_TRUNC`.
    pub async fn truncate(self: &Arc<Self>, file: &OpenFile, size: u64, is_at_open: bool) -> Result<()> {
        let node = &file.node;
        if size > FILE_BYTES_MAX {
            return Err(FuseError(Errno::EFBIG));
        }
        // Those who wait for a lock file keep doing this, which must not outdate its holder's node.
        if is_at_open && size == 0 && self.is_empty(file).await? {
            self.losses.forget(node.inode);
            return self.set_attributes(&file.grip.tenant, node, AttributeChange::written_at(now_ns()), false).await;
        }
        self.edit(file, Edit::Truncate(size)).await?;
        if file.appends {
            node.state.lock().seal();
            // The kernel will keep the old size if this fails, so the node is of no more use.
            self.commit(node).await.inspect_err(|&fault| self.lose(node, fault))?;
        }
        Ok(())
    }

    /// Both as its node shows it, and by all that has been written elsewhere.
    async fn is_empty(self: &Arc<Self>, file: &OpenFile) -> Result<bool> {
        let (size, is_newest) = {
            let state = file.node.state.lock();
            (state.stat.size, state.is_secured || state.is_private)
        };
        if size > 0 || is_newest {
            return Ok(size == 0);
        }
        self.succeed_other_nodes(&file.node, None, |state| state.is_secured).await?;
        let answers = file.grip.tenant.files.run(vec![stat_op(&file.grip.path)]).await;
        Ok(last_stat(answers.map_err(FuseError::of_known_file)?)?.size == 0)
    }

    /// For `truncate`, which commits at once.
    pub async fn truncate_by_path(self: &Arc<Self>, tenant: &Arc<Tenant>, node: &Arc<Node>, size: u64) -> Result<()> {
        if node.state.lock().stat.kind != Kind::File {
            return Err(FuseError(Errno::EACCES));
        }
        let opening = Opening::of(OpenAccess { read: false, write: true }, true);
        let file = self.attach(tenant, node, opening, None, false).await?;
        let truncated = self.truncate(&file, size, true).await;
        self.detach(file.handle)?;
        self.release(&file).await;
        truncated
    }

    /// No space is set aside, so that only a file's size and holes change.
    pub async fn allocate(
        self: &Arc<Self>,
        file: &OpenFile,
        offset: u64,
        length: u64,
        how: FallocateFlags,
    ) -> Result<()> {
        let end = offset.checked_add(length).filter(|&end| end <= FILE_BYTES_MAX).ok_or(FuseError(Errno::EFBIG))?;
        if !FallocateFlags::all().contains(how) {
            return Err(FuseError(Errno::EOPNOTSUPP));
        }
        if how.intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE) {
            self.edit(file, Edit::Punch(offset..end)).await?;
        }
        // Another client may have made it shorter.
        let may_extend =
            Some(file.node.state.lock()).is_some_and(|it| end > it.stat.size || it.is_live_without_lease());
        if !how.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE) && may_extend {
            self.edit(file, Edit::Extend(end)).await?;
        }
        Ok(())
    }

    pub async fn xattrs(&self, tenant: &Tenant, node: &Node) -> Result<Xattrs> {
        let (is_removed, is_open, base) = {
            let state = node.state.lock();
            (state.stat.links == 0, !state.files.is_empty(), state.base.clone())
        };
        let read = |path: &FsPath| vec![Op::ReadXattrs { path: path.clone() }];
        let mut answers = match base {
            _ if !matches!(node.kind, Kind::File | Kind::Dir) || (is_removed && !is_open) => return Ok(Xattrs::new()),
            Some(base) if is_removed && !self.is_transaction => {
                removed::check_rights(tenant, node, Rights { read: true, ..Rights::default() }).await?;
                base.run(read(&base.path)).await.map_err(FuseError::of_known_file)?
            }
            _ => self.ask(tenant, node, read).await?,
        };
        match answers.pop() {
            Some(Answer::Xattrs(xattrs)) => Ok(xattrs),
            _ => Err(FuseError::IO),
        }
    }

    pub async fn change_xattr(&self, tenant: &Tenant, node: &Node, name: &str, change: XattrChange) -> Result<()> {
        let step =
            |path: &FsPath| vec![Op::ChangeXattr { path: path.clone(), name: name.into(), change: change.clone() }];
        match self.run_on(&tenant.files, tenant, node, step).await {
            Err(FuseError(Errno::ENOENT)) => Err(FuseError(Errno::NO_XATTR)),
            Err(FuseError(Errno::EINVAL)) => Err(FuseError(Errno::ENOSPC)),
            changed => changed.map(|_| node.state.lock().stat.ctime_ns = now_ns()),
        }
    }
}

fn apply(change: &AttributeChange, stat: &mut Stat) {
    stat.mode = change.mode.unwrap_or(stat.mode);
    if let Some(acl) = &change.acl {
        (stat.mode, stat.acls) = acl.apply(stat.mode, &stat.acls);
    }
    change.owner.iter().for_each(|owner| stat.owner.clone_from(owner));
    change.group.iter().for_each(|group| stat.group.clone_from(group));
    stat.mtime_ns = change.mtime_ns.unwrap_or(stat.mtime_ns);
    stat.atime_ns = change.atime_ns.unwrap_or(stat.atime_ns);
    stat.ctime_ns = change.ctime_ns.unwrap_or(stat.ctime_ns);
}

/// The kernel and `ls` ask after other namespaces all the time, so those are refused without a request to the cluster.
pub fn xattr_name(name: &OsStr) -> Result<&str> {
    if !name.as_encoded_bytes().starts_with(XATTR_PREFIX.as_bytes()) {
        return Err(FuseError(Errno::EOPNOTSUPP));
    }
    name.to_str().filter(|&name| name != XATTR_PREFIX).ok_or(FuseError(Errno::EINVAL))
}
