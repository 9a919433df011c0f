//! Open files, with snapshot reads and write-back.
//!
//! A file is read at a [`FileVersion`], which on an everyday mount is a transaction that never commits. The version is
//! replaced whenever we learn that the file has changed, and kept if the file has gone. So readers read on when
//! somebody removes or replaces their file. A file that is removed through this mount is written in that transaction
//! too, where nobody else can see it and a crash leaves nothing behind.
//!
//! Writes gather in [`PendingWrites`], and are written back at close, at fsync, and after a few seconds. If that
//! fails the writes are lost, and every handle that might have made them fails from then on. Those handles may read
//! them from memory. Any other has them written back first, and so never sees bytes that could yet be lost.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::{Errno, SetAttr};
use futures::future::OptionFuture;
use pactfs_client::{Answered, Files};
use pactfs_types::FsPath;
use pactfs_types::op::{Answer, AttributeChange, FILE_BYTES_MAX, Kind, Op, Removal, Rights, Stat, Step, WriteAt};
use parking_lot::Mutex;
use tokio::sync::RwLockReadGuard;

use super::file_state::{FileState, FileVersion};
use super::nodes::KernelNode;
use super::overlay::OverlayPatch;
use super::pending_writes::PendingWrites;
use super::tree::MountedTree;
use crate::common::access::OpenAccess;
use crate::common::attributes::{OwnerIds, takes_owner};
use crate::common::error::{FuseError, Result};
use crate::common::ops::{last_stat, stat_op};
use crate::common::read_ahead::{ReadAhead, ReadSource};

/// How long a file that is already open may go without noticing another's commit. At zero, every read(2) would cost
/// a request to the coordinator.
pub const STAT_TIME: Duration = Duration::from_millis(20);
const PENDING_AGE_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct OpenRequest {
    pub access: OpenAccess,
    /// Whoever has just made a file may use it, whatever its mode.
    pub is_new: bool,
    pub truncates: bool,
    /// Whether the caller has had the file open since it looked it up, and so may have it even if it has gone.
    pub is_reserved: bool,
    /// Whether the kernel will look the name up again if it is told that this node is stale.
    pub is_first_try: bool,
}

pub struct OpenFile {
    pub node: Arc<KernelNode>,
    pub access: OpenAccess,
    opened_at: u64,
    /// With the serial of its version.
    read_ahead: Mutex<(u64, ReadAhead)>,
}

impl OpenFile {
    fn check_no_loss(&self, state: &FileState) -> Result<()> {
        state
            .loss
            .filter(|&(lost_at, _)| self.access.write && lost_at > self.opened_at)
            .map_or(Ok(()), |(_, error)| Err(error))
    }
}

/// Where to change a file. The path stays right for as long as this is held.
struct FileLocation<'a> {
    files: Files,
    path: FsPath,
    _names: RwLockReadGuard<'a, ()>,
}

/// Stats.
impl MountedTree {
    /// A file that has gone keeps the stat that it had.
    pub async fn refresh(&self, node: &KernelNode, state: &mut FileState) -> Result<()> {
        let asked_at = Instant::now();
        unless_gone(self.ask_again(node, state).await).map(|()| state.refreshed_at = asked_at)
    }

    /// Makes `state` as new as a stat that was asked for without its lock, at the tick `asked_at`, and which may thus be
    /// the older of the two. Fails as stale if the file has gone meanwhile.
    pub async fn catch_up(&self, node: &KernelNode, state: &mut FileState, stat: Stat, asked_at: u64) -> Result<()> {
        let is_newer = asked_at > state.learned_at && !state.is_private;
        if is_newer || stat.kind == Kind::Dir || stat == state.stat {
            self.learn(node, state, stat).await
        } else {
            self.ask_again(node, state).await
        }
    }

    async fn ask_again(&self, node: &KernelNode, state: &mut FileState) -> Result<()> {
        let stat = self.run_on(node, state, |path| vec![stat_op(path)]).await?;
        self.learn(node, state, stat).await
    }

    async fn learn(&self, node: &KernelNode, state: &mut FileState, stat: Stat) -> Result<()> {
        if state.version.is_none() || state.is_private || same_bytes(&stat, &state.stat) {
            (state.stat, state.learned_at) = (stat, self.tick());
            node.pages.note_size(state.shown().size);
            return Ok(());
        }
        self.renew_version(node, state).await
    }

    pub async fn check_rights(&self, node: &KernelNode, state: &FileState, rights: Rights) -> Result<()> {
        self.ask_about(node, state, |path| vec![Op::CheckRights { path: path.clone(), rights }]).await.map(drop)
    }

    pub async fn set_attributes(
        &self,
        node: &KernelNode,
        asked: &SetAttr,
        is_open: bool,
        owner_ids: &OwnerIds,
    ) -> Result<Stat> {
        let state = &mut *self.lock(node).await?;
        let change = owner_ids.change(asked, &state.stat);
        // As `tar` and `cp -p` do. A refusal would cost the writes too, but a file's maker is its owner.
        if let Some(pending) = state.pending.as_mut().filter(|_| state.is_new)
            && (asked.size, &change.owner, &change.group) == (None, &None, &None)
        {
            pending.set_attributes(&change);
            if change.mode.is_some() {
                self.write_back(node, state).await?;
            }
            return Ok(state.shown());
        }
        self.write_back(node, state).await?;
        // As `rsync` does to each file that it makes.
        if state.is_new && asked.size.is_none() && only_restates_mode(&change, &state.stat) {
            self.ask_again(node, state).await?;
            if only_restates_mode(&change, &state.stat) {
                return Ok(state.shown());
            }
        }
        if asked.size.is_some() && !is_open {
            self.check_rights(node, state, Rights { write: true, ..Rights::default() }).await?;
        }
        if change == AttributeChange::default() {
            return self.refresh(node, state).await.map(|()| state.shown());
        }
        let step = |path: &FsPath| {
            let truncate = asked.size.map(|size| Op::Truncate { path: path.clone(), size });
            let rights = Rights { own: true, ..Rights::default() };
            let check = takes_owner(asked).then(|| Op::CheckRights { path: path.clone(), rights });
            check
                .into_iter()
                .chain(truncate)
                .chain([Op::SetAttributes { path: path.clone(), change }, stat_op(path)])
                .collect()
        };
        let stat = {
            let (location, step) = self.step_on(node, state, step).await?;
            match location.files.run_at_once(step).await.map_err(FuseError::of_known_file)? {
                Answered::With(answers) => last_stat(answers)?,
                // The kernel needs only the size, and asks again for the rest.
                Answered::Lost(_) => Stat { size: asked.size.unwrap_or(state.stat.size), ..state.stat.clone() },
            }
        };
        if asked.size.is_some() {
            self.outdate(state, stat.size);
            node.pages.note_truncate(stat.size);
        }
        unless_gone(self.learn(node, state, stat).await).map(|()| state.shown())
    }

    /// Runs operations, among them a stat, on this very file.
    async fn run_on(&self, node: &KernelNode, state: &FileState, ops: impl FnOnce(&FsPath) -> Vec<Op>) -> Result<Stat> {
        last_stat(self.ask_about(node, state, ops).await?)
    }

    /// Runs operations on this very file.
    pub async fn ask_about(
        &self,
        node: &KernelNode,
        state: &FileState,
        ops: impl FnOnce(&FsPath) -> Vec<Op>,
    ) -> Result<Vec<Answer>> {
        let (location, step) = self.step_on(node, state, ops).await?;
        location.files.run(step).await.map_err(FuseError::of_known_file)
    }

    async fn step_on(
        &self,
        node: &KernelNode,
        state: &FileState,
        ops: impl FnOnce(&FsPath) -> Vec<Op>,
    ) -> Result<(FileLocation<'_>, Step)> {
        let location = self.location(node, state).await?;
        let mut step = vec![Op::Expect { path: location.path.clone(), inode: state.stat.inode }];
        step.extend(ops(&location.path));
        Ok((location, step))
    }

    async fn location(&self, node: &KernelNode, state: &FileState) -> Result<FileLocation<'_>> {
        let _names = self.names.read().await;
        Ok(match state.private_version() {
            Some(version) => FileLocation { files: version.files.clone(), path: version.path.clone(), _names },
            None => FileLocation { files: self.files.clone(), path: self.nodes.lock().path(node.number)?, _names },
        })
    }
}

fn unless_gone(result: Result<()>) -> Result<()> {
    result.or_else(|error| if error == FuseError::STALE { Ok(()) } else { Err(error) })
}

fn only_restates_mode(change: &AttributeChange, stat: &Stat) -> bool {
    let AttributeChange { mode, owner: None, group: None, mtime_ns: None, atime_ns: None, .. } = change else {
        return false;
    };
    *mode == Some(stat.mode)
}

fn same_bytes(one: &Stat, other: &Stat) -> bool {
    (one.inode, one.size, one.mtime_ns) == (other.inode, other.size, other.mtime_ns)
}

/// Opening and reading.
impl MountedTree {
    pub async fn open(
        self: &Arc<Self>,
        node: &Arc<KernelNode>,
        state: &mut FileState,
        opening: OpenRequest,
    ) -> Result<OpenFile> {
        let OpenRequest { access, is_new, truncates, is_reserved, .. } = opening;
        // A new file has no bytes to keep, and so needs no version until it is read.
        state.is_new |= is_new;
        if !state.is_private && !is_new {
            match (self.find_version(node, state, access).await, &state.version) {
                (Ok((version, stat)), _) => state.adopt(&node.pages, version, stat),
                (Err(FuseError::STALE), Some(kept)) if is_reserved => {
                    let probes = access.probes(&kept.path).collect();
                    kept.files.run(probes).await.map_err(FuseError::of_known_file)?;
                }
                (Err(error), _) => return Err(error),
            }
        }
        if truncates {
            self.pending(node, state).await?.clear();
            node.pages.note_truncate(0);
        }
        state.handles += 1;
        Ok(OpenFile { node: node.clone(), access, opened_at: self.tick(), read_ahead: Mutex::default() })
    }

    pub async fn read(&self, file: &OpenFile, range: Range<u64>) -> Result<Vec<Bytes>> {
        let mut failed = None;
        loop {
            let (version, patch) = self.sources(file, &range, failed).await?;
            let base = match &patch {
                Some(patch) if !patch.needs_base => Ok(Vec::new()),
                _ => self.read_version(file, &version, range.clone()).await,
            };
            match (base, patch) {
                (Ok(base), Some(patch)) => return Ok(vec![patch.over(&base)]),
                (Ok(base), None) => return Ok(base),
                // Its transaction may have expired while we were paused, or the file been renamed within a mounted one.
                (Err(_), _) if failed.is_none() => failed = Some(version.serial),
                (Err(error), _) => return Err(FuseError::of_known_file(error)),
            }
        }
    }

    async fn read_version(
        &self,
        file: &OpenFile,
        version: &Arc<FileVersion>,
        range: Range<u64>,
    ) -> pactfs_types::Result<Vec<Bytes>> {
        let fetched = {
            let (serial, read_ahead) = &mut *file.read_ahead.lock();
            if std::mem::replace(serial, version.serial) != version.serial {
                *read_ahead = ReadAhead::default();
            }
            // The client has a cache for those, which outlives a version.
            let is_stray = !self.is_transaction() && read_ahead.pass_stray(&range);
            (!is_stray).then(|| read_ahead.read(version, range.clone(), &self.read_ahead_budget))
        };
        match OptionFuture::from(fetched).await {
            Some(Ok(parts)) => Ok(parts),
            Some(Err(_)) | None => Ok(vec![version.read(range).await?]),
        }
    }

    /// A version other than the one that failed, and what to lay over it to show all of this mount's writes.
    async fn sources(
        &self,
        file: &OpenFile,
        range: &Range<u64>,
        failed: Option<u64>,
    ) -> Result<(Arc<FileVersion>, Option<OverlayPatch>)> {
        let node = &file.node;
        let state = &mut *self.lock(node).await?;
        if !file.access.write || state.overlay().is_none() {
            // Only those who may have made the writes need hear that they are lost.
            _ = self.write_back(node, state).await;
        }
        file.check_no_loss(state)?;
        if !state.is_private && state.version.as_ref().is_none_or(|version| Some(version.serial) == failed) {
            self.renew_version(node, state).await?;
        } else if !self.is_transaction() && state.refreshed_at.elapsed() >= STAT_TIME {
            // The kernel does not ask for a stat before a read that goes past its cache.
            self.refresh(node, state).await?;
        }
        let version = state.version.clone().ok_or(FuseError::STALE)?;
        let patch = state.overlay().and_then(|overlay| overlay.patch(range, version.size));
        Ok((version, patch))
    }

    pub async fn renew_version(&self, node: &KernelNode, state: &mut FileState) -> Result<()> {
        let (version, stat) = self.find_version(node, state, OpenAccess::default()).await?;
        state.adopt(&node.pages, version, stat);
        Ok(())
    }

    async fn find_version(
        &self,
        node: &KernelNode,
        state: &FileState,
        access: OpenAccess,
    ) -> Result<(FileVersion, Stat)> {
        let FileLocation { files, path, _names } = self.location(node, state).await?;
        // A step of their own, since after an `Expect` an owner may write whatever the mode.
        let probes = || access.probes(&path).collect();
        let stat = || vec![Op::Expect { path: path.clone(), inode: state.stat.inode }, stat_op(&path)];
        let (files, results) = files.consistent_with(|| vec![probes(), stat()]).await?;
        let [probed, found] = results.try_into().map_err(|_| FuseError::IO)?;
        let stat = last_stat(found.map_err(FuseError::of_known_file)?)?;
        probed?;
        let expected = self.is_transaction().then_some(stat.inode);
        Ok((FileVersion { serial: self.tick(), size: stat.size, files, path, expected }, stat))
    }

    /// After this mount has changed the file's bytes.
    fn outdate(&self, state: &mut FileState, size: u64) {
        let renewed =
            |private: &Arc<FileVersion>| FileVersion { serial: self.tick(), size, ..FileVersion::clone(private) };
        state.version = state.private_version().map(renewed).map(Arc::new);
    }
}

/// Writing and closing.
impl MountedTree {
    pub async fn write(
        self: &Arc<Self>,
        file: &OpenFile,
        state: &mut FileState,
        at: WriteAt,
        data: Bytes,
    ) -> Result<()> {
        file.check_no_loss(state)?;
        if matches!(at, WriteAt::Offset(offset) if offset > FILE_BYTES_MAX - data.len() as u64) {
            return Err(FuseError(Errno::EFBIG));
        }
        let pending = self.pending(&file.node, state).await?;
        match pending.write(at, data, file.access.read.then_some(&self.overlay_budget)).await {
            Ok(()) if pending.is_full() => self.write_back(&file.node, state).await,
            Ok(()) => Ok(()),
            Err(error) => Err(self.lose_writes(&file.node, state, error.into())),
        }
    }

    /// As fallocate(2), except that no space is set aside: blocks are written once, so none can be taken beforehand.
    pub async fn allocate(
        self: &Arc<Self>,
        file: &OpenFile,
        hole: Option<Range<u64>>,
        size_min: Option<u64>,
    ) -> Result<()> {
        let (node, state) = (&file.node, &mut *self.lock(&file.node).await?);
        file.check_no_loss(state)?;
        if let Some(size) = size_min.filter(|_| !self.is_transaction()) {
            node.pages.admit_write(size)?;
        }
        let allocated = self.pending(node, state).await?.allocate(hole, size_min).await;
        allocated.map_err(|error| self.lose_writes(node, state, error.into()))?;
        // Programs allocate in order to hear now that they have no room, as a quota may say.
        self.write_back(node, state).await
    }

    async fn pending<'a>(
        self: &Arc<Self>,
        node: &Arc<KernelNode>,
        state: &'a mut FileState,
    ) -> Result<&'a mut PendingWrites> {
        if let Some(pending) = state.pending.take() {
            return Ok(state.pending.insert(pending));
        }
        let files = state.private_version().map_or(&self.files, |version| &version.files);
        let pending = PendingWrites::begin(files).await?;
        let (tree, node, begun_at) = (Arc::downgrade(self), Arc::downgrade(node), self.tick());
        state.pending_since = begun_at;
        tokio::spawn(async move {
            tokio::time::sleep(PENDING_AGE_MAX).await;
            let (tree, node) = tree.upgrade().zip(node.upgrade())?;
            let mut state = tree.lock(&node).await.ok().filter(|state| state.pending_since == begun_at)?;
            tree.write_back(&node, &mut state).await.ok()
        });
        Ok(state.pending.insert(pending))
    }

    pub async fn sync(&self, file: &OpenFile) -> Result<()> {
        let state = &mut *self.lock(&file.node).await?;
        self.write_back(&file.node, state).await?;
        file.check_no_loss(state)
    }

    pub async fn write_back(&self, node: &KernelNode, state: &mut FileState) -> Result<()> {
        let Some(pending) = state.pending.take() else { return Ok(()) };
        let stat = pending.over(state.stat.clone());
        let applied = match self.location(node, state).await {
            Ok(location) => {
                pending.apply(&location.files, &location.path, state.stat.inode).await.map_err(FuseError::of_known_file)
            }
            Err(error) => Err(error),
        };
        applied.map_err(|error| self.lose_writes(node, state, error))?;
        self.outdate(state, stat.size);
        (state.stat, state.learned_at) = (stat, self.tick());
        Ok(())
    }

    fn lose_writes(&self, node: &KernelNode, state: &mut FileState, error: FuseError) -> FuseError {
        (state.pending, state.loss) = (None, Some((self.tick(), error)));
        self.note_failure("write to", node, error);
        error
    }

    /// Pages of a mapping can be written after the last close, so there may be something to write back even now.
    pub async fn release(&self, file: &OpenFile) {
        let state = &mut *file.node.state.lock().await;
        state.handles -= 1;
        if state.handles == 0 {
            self.close(&file.node, state).await;
        } else if file.access.write {
            _ = self.write_back(&file.node, state).await;
        }
    }

    /// There is nobody to return a failure to, but the tree remembers it.
    pub async fn close(&self, node: &KernelNode, state: &mut FileState) {
        if !state.is_private {
            _ = self.write_back(node, state).await;
        }
        (state.version, state.pending, state.is_new) = (None, None, false);
        if !self.nodes.lock().hidden.contains(node.number) {
            return;
        }
        let remove = |path: &FsPath| vec![stat_op(path), Op::Remove { path: path.clone(), what: Removal::File }];
        match self.run_on(node, state, remove).await {
            Ok(_) | Err(FuseError::STALE) => {}
            Err(error) => self.note_failure("remove", node, error),
        }
        self.nodes.lock().hidden.remove(node.number);
    }

    /// Closes every file. Gives the first failure that a transaction has ever had, since programs may ignore what
    /// close(2) says, and otherwise the first of those just now.
    pub async fn end(&self) -> Option<String> {
        self.begin_ending();
        let nodes = self.nodes.lock().files(self.tenant);
        for node in nodes {
            self.close(&node, &mut *node.state.lock().await).await;
        }
        self.take_first_failure()
    }
}
