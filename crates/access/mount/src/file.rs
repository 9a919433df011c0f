//! Open files.
//!
//! A file is read at a [`FileVersion`], which on an everyday mount is a transaction that never commits. It is replaced
//! whenever we learn that the file has changed, and kept if the file has gone: so whoever removes or replaces a file,
//! its readers read on. If it is removed just after our own commit, that is made again there. A file removed through this mount is written in that transaction too, where nobody can see
//! it and from where a crash leaves nothing. A mounted transaction has no second one, and instead [holds](Op::Hold) the
//! files that are open.
//!
//! Writes gather in a [`PendingWrites`], which is *settled* at close, at fsync, before a read, and after a few seconds. What is
//! stored through mappings gathers in [`Stores`], and only one of the two waits at a time, which keeps them in order. If
//! settling fails the writes are lost, and every handle that might have made them fails from then on.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::{Errno, INodeNo, SetAttr};
use pactfs_client::Files;
use pactfs_types::op::{AttributeChange, FILE_BYTES_MAX, Kind, Op, Stat, StepResult, WriteAt, held_path};
use pactfs_types::{ErrorKind, FsPath};
use parking_lot::Mutex;
use tokio::sync::{MutexGuard, RwLockReadGuard};

use crate::Scope;
use crate::attributes::{OwnerIds, now_ns};
use crate::draft::{PendingWrites, Transcript};
use crate::fault::{FuseError, Result};
use crate::nodes::{Name, Node, join};
use crate::read_ahead::{ReadAhead, ReadSource};
use crate::spill::Spill;
use crate::stores::Stores;
use crate::tree::{MountedTree, Pinned, last_stat, stat_op};

/// How long a file that is already open may go without noticing another's commit. At zero, every read(2) would cost
/// a request to the coordinator.
pub const STAT_TIME: Duration = Duration::from_millis(20);
const PENDING_AGE_MAX: Duration = Duration::from_secs(5);
/// A transaction remembers each of its requests, so a version is replaced after this many even if it is still current.
const VERSION_READS_MAX: u64 = 1024;
/// How long after a loss others wait for its authors to hear of it.
const TELLING_TIME_MAX: Duration = Duration::from_secs(20);
/// About a third of what a transaction can take. After that a private file's writes go to a [`Spill`].
const PRIVATE_EDITS_MAX: usize = 32 << 10;
/// How many a mounted transaction spends on writing stores apart.
const EXTRA_EDITS_MAX: usize = 8 << 10;
/// How often others may move a file's folder, or remove the name that we chose, just as we use it.
pub const FINDINGS_MAX: usize = 100;

/// What we hold of one file. Its lock comes before the tree's lock on names.
pub struct FileState {
    /// It is replaced only by one that was asked for under this lock, and so never goes back in time. It is that of
    /// `version`, if there is one.
    stat: Stat,
    refreshed_at: Instant,
    pub handles: usize,
    /// Those of them that can read.
    readers: usize,
    /// `None` unless the file is open, and after its own writes have outdated it.
    version: Option<Arc<FileVersion>>,
    /// Whether the file has no name left, and exists only in `version`.
    pub is_private: bool,
    /// How many it has taken there, on an everyday mount.
    private_edits: usize,
    /// While there is one there is no draft.
    spill: Option<Spill>,
    draft: Option<PendingWrites>,
    stores: Stores,
    /// When the first of the writes or stores that are waiting was made.
    pending_since: u64,
    /// For each handle that made some of those, whether it has since closed or been told of a loss.
    authors: Vec<Arc<AtomicBool>>,
    /// When writes were last lost, and why.
    loss: Option<(u64, FuseError)>,
    /// The authors of lost writes.
    losers: Vec<Arc<AtomicBool>>,
    /// Until when they are waited for.
    losers_due: Instant,
}

impl FileState {
    pub fn new(stat: Stat) -> Self {
        Self {
            stat,
            refreshed_at: Instant::now(),
            handles: 0,
            readers: 0,
            version: None,
            is_private: false,
            private_edits: 0,
            spill: None,
            draft: None,
            stores: Stores::default(),
            pending_since: 0,
            authors: Vec::new(),
            loss: None,
            losers: Vec::new(),
            losers_due: Instant::now(),
        }
    }

    /// The stat as programs on this mount should see it.
    pub fn shown(&self) -> Stat {
        let mut stat = self.stat.clone();
        if let Some(draft) = &self.draft {
            (stat.size, stat.mtime_ns) = (draft.size_over(stat.size), draft.mtime_ns);
        }
        stat.size = self.spill.as_ref().map_or(stat.size, |spill| spill.size);
        Stat { links: if self.is_private { 0 } else { stat.links }, ..stat }
    }

    /// Fails while a writer still takes lost writes for made, and so expects everybody to see them. If they were lost
    /// because the file has gone, its readers read on.
    pub fn check_no_hidden_loss(&self) -> Result<()> {
        let is_hidden = self.losers.iter().any(|knows| !knows.load(Ordering::SeqCst));
        self.loss.filter(|&(_, fault)| is_hidden && fault != FuseError::STALE).map_or(Ok(()), |(_, fault)| Err(fault))
    }

    pub fn has_stores(&self) -> bool {
        !self.stores.is_empty()
    }

    fn add_author(&mut self, file: &OpenFile) {
        if !self.authors.iter().any(|author| Arc::ptr_eq(author, &file.knows_of_loss)) {
            self.authors.push(file.knows_of_loss.clone());
        }
    }

    fn adopt(&mut self, node: &Node, version: FileVersion, stat: Stat) {
        (self.version, self.refreshed_at) = (Some(Arc::new(version)), Instant::now());
        self.set_stat(node, stat);
    }

    fn set_stat(&mut self, node: &Node, stat: Stat) {
        let has_changed = !self.is_private && !same_bytes(&stat, &self.stat);
        self.stat = stat;
        node.pages.note_state(self.shown().size, has_changed);
    }

    fn private_version(&self) -> Option<&Arc<FileVersion>> {
        self.version.as_ref().filter(|_| self.is_private)
    }
}

/// Where one state of a file's bytes can be read.
pub struct FileVersion {
    serial: u64,
    size: u64,
    files: Files,
    /// It leads to no other file in `files`, whatever happens.
    path: FsPath,
    reads: AtomicU64,
}

impl ReadSource for FileVersion {
    fn size(&self) -> u64 {
        self.size
    }

    async fn read(&self, range: Range<u64>) -> pactfs_types::Result<Bytes> {
        self.reads.fetch_add(1, Ordering::Relaxed);
        self.files.read_range(&self.path, range.start, range.end - range.start).await
    }
}

#[derive(Clone, Copy, Default)]
pub struct OpenAccess {
    pub read: bool,
    pub write: bool,
}

impl OpenAccess {
    /// Whether it is enough for a shared mapping that can be written.
    pub fn may_store(self) -> bool {
        self.read && self.write
    }

    /// Operations that need this access to a file, but neither read nor change its bytes.
    fn probes(self, path: &FsPath) -> impl Iterator<Item = Op> {
        let read = self.read.then(|| Op::Locate { path: path.clone(), offset: 0, length: 0 });
        let write = self.write.then(|| Op::Write { path: path.clone(), at: WriteAt::Offset(0), pieces: Vec::new() });
        read.into_iter().chain(write)
    }
}

#[derive(Default)]
pub struct OpenRequest {
    pub access: OpenAccess,
    /// Whoever has just made a file may use it, whatever its mode.
    pub is_new: bool,
    pub truncates: bool,
    /// Whether the caller has had the file open since it looked it up, and so may have it even if it has gone.
    pub is_reserved: bool,
}

pub struct OpenFile {
    pub node: Arc<Node>,
    pub access: OpenAccess,
    opened_at: u64,
    knows_of_loss: Arc<AtomicBool>,
    /// How many of its file's doubts it need not hear of.
    doubts_told: AtomicU64,
    /// When it was last seen to be written by a call that has no flags of its own.
    pub plain_write_at: Mutex<Option<Instant>>,
    /// When it was last seen to be read into ordinary memory.
    pub plain_read_at: Mutex<Option<Instant>>,
    /// With the serial of its version.
    read_ahead: Mutex<(u64, ReadAhead)>,
}

impl OpenFile {
    /// For a call whose error its caller will see. A flush is none, since any child that inherits the handle causes one.
    pub fn tell_of_loss(&self, state: &FileState) -> Result<()> {
        self.check_no_loss(state).inspect_err(|_| self.knows_of_loss.store(true, Ordering::SeqCst))
    }

    /// Fails if a mapping's store may have been missed, and this handle has yet to be told. All that was found has committed.
    pub fn check_no_doubt(&self) -> Result<()> {
        let is_news = self.access.may_store() && self.node.tenure.doubts() > self.doubts_told.load(Ordering::SeqCst);
        if is_news { Err(FuseError::STALE) } else { Ok(()) }
    }

    /// As [`Self::tell_of_loss`]. Once is enough, since the program can store again.
    pub fn tell_of_doubt(&self) -> Result<()> {
        self.check_no_doubt().inspect_err(|_| self.doubts_told.store(self.node.tenure.doubts(), Ordering::SeqCst))
    }

    pub fn note_closed(&self) {
        self.knows_of_loss.store(true, Ordering::SeqCst);
    }

    fn check_no_loss(&self, state: &FileState) -> Result<()> {
        state
            .loss
            .filter(|&(lost_at, _)| self.access.write && lost_at > self.opened_at)
            .map_or(Ok(()), |(_, fault)| Err(fault))
    }
}

/// What this mount has just done to a file's bytes.
enum Done {
    Writes(Option<Transcript>),
    Stores(Stores),
}

/// Where to change a file. The path stays right for as long as this is held.
struct FileLocation<'a> {
    files: Files,
    path: FsPath,
    _names: RwLockReadGuard<'a, ()>,
}

/// Stats.
impl MountedTree {
    /// As [`Self::lock`], for whoever would be refused for a hidden loss. A writer that is not idle soon closes, or is told.
    pub async fn lock_to_look<'a>(&self, node: &'a Node) -> Result<MutexGuard<'a, FileState>> {
        loop {
            let state = self.lock(node).await?;
            if self.is_transaction() || state.check_no_hidden_loss().is_ok() || Instant::now() >= state.losers_due {
                return Ok(state);
            }
            drop(state);
            tokio::time::sleep(STAT_TIME).await;
        }
    }

    /// A file that has gone keeps the stat that it had.
    pub async fn refresh(&self, node: &Node, state: &mut FileState) -> Result<()> {
        let asked_at = Instant::now();
        unless_gone(self.ask_again(node, state).await).map(|()| state.refreshed_at = asked_at)
    }

    /// As `refresh`, unless that has just been done or cannot tell anything new.
    pub async fn poll(&self, node: &Node) -> Result<()> {
        let state = &mut *self.lock(node).await?;
        let is_due = state.handles > 0 && !state.is_private && state.refreshed_at.elapsed() >= STAT_TIME / 2;
        if is_due { self.refresh(node, state).await } else { Ok(()) }
    }

    /// The sizes of those that are still where they were seen. It is one request, and holds no lock, so that an outage holds up nobody.
    pub async fn peek_at_sizes(&self, nodes: Vec<Arc<Node>>) -> Vec<(Arc<Node>, Option<u64>)> {
        let locate = |node: Arc<Node>| Some((vec![stat_op(&self.nodes.lock().path(node.number).ok()?)], node));
        let (steps, nodes): (Vec<_>, Vec<_>) = nodes.into_iter().filter_map(locate).unzip();
        let results = if steps.is_empty() { Vec::new() } else { self.files.run_steps(steps).await.unwrap_or_default() };
        let size = |(node, result): (Arc<Node>, StepResult)| {
            let stat = result.ok().and_then(|answers| last_stat(answers).ok()).filter(|stat| stat.inode == node.inode);
            (node, stat.map(|stat| stat.size))
        };
        nodes.into_iter().zip(results).map(size).collect()
    }

    /// Fails as stale if the file has gone.
    pub async fn learn_newest(&self, node: &Node) -> Result<()> {
        self.ask_again(node, &mut *self.lock(node).await?).await
    }

    /// Where others find the file just now, unless this mount has removed it.
    pub async fn shared_path(&self, node: &Node) -> Result<Option<FsPath>> {
        let state = self.lock(node).await?;
        Ok(if state.is_private { None } else { Some(self.location(node, &state).await?.path) })
    }

    /// Makes `state` as new as a stat that was asked for without its lock, and which may thus be the older of the two.
    /// Fails as stale if the file has gone meanwhile.
    pub async fn catch_up(&self, node: &Node, state: &mut FileState, stat: Stat) -> Result<()> {
        if stat.kind == Kind::Dir {
            state.stat = stat;
        } else if stat != state.stat {
            self.ask_again(node, state).await?;
        }
        Ok(())
    }

    async fn ask_again(&self, node: &Node, state: &mut FileState) -> Result<()> {
        let stat = self.run_on(node, state, |path| vec![stat_op(path)]).await?;
        self.learn(node, state, stat).await
    }

    async fn learn(&self, node: &Node, state: &mut FileState, stat: Stat) -> Result<()> {
        if state.version.is_none() || state.is_private || same_bytes(&stat, &state.stat) {
            state.set_stat(node, stat);
            return Ok(());
        }
        self.renew_version(node, state).await
    }

    pub async fn check_rights(&self, node: &Node, state: &FileState, access: OpenAccess) -> Result<()> {
        let location = self.location(node, state).await?;
        Ok(location.files.consistent().await?.run(access.probes(&location.path).collect()).await.map(drop)?)
    }

    pub async fn set_attributes(
        &self,
        node: &Node,
        asked: &SetAttr,
        file: Option<&OpenFile>,
        owner_ids: &OwnerIds,
    ) -> Result<Stat> {
        let state = &mut *self.lock(node).await?;
        let settled = self.settle(node, state).await;
        file.map_or(Ok(()), |file| file.tell_of_loss(state)).and(settled)?;
        if asked.size.is_some() && file.is_none() {
            self.check_rights(node, state, OpenAccess { write: true, read: false }).await?;
        }
        let change = owner_ids.change(asked, &state.stat);
        // The cluster would change what a link points at, and keeps no attributes worth changing of the link itself.
        if state.stat.kind == Kind::Symlink || (asked.size.is_none() && change == AttributeChange::default()) {
            return self.refresh(node, state).await.map(|()| state.shown());
        }
        self.change(node, state, asked.size, change).await.map(|()| state.shown())
    }

    /// Commits a size and attributes at once. Nothing may be waiting to be settled.
    async fn change(
        &self,
        node: &Node,
        state: &mut FileState,
        size: Option<u64>,
        change: AttributeChange,
    ) -> Result<()> {
        self.spill_if_due(state).await?;
        if let Some((spill, size)) = state.spill.as_mut().zip(size) {
            spill.truncate(size).await;
            node.pages.note_truncate(size);
            return Ok(());
        }
        if size.is_some_and(|size| size > 0) {
            self.take_last_look(node, state).await?;
        }
        self.count_edits(state, 1);
        let step = |path: &FsPath| {
            let truncate = size.map(|size| Op::Truncate { path: path.clone(), size });
            let attributes = Op::SetAttributes { path: path.clone(), change: change.clone() };
            truncate.into_iter().chain([attributes, stat_op(path)]).collect()
        };
        let stat = self.run_on(node, state, step).await?;
        if size.is_none() {
            return unless_gone(self.learn(node, state, stat).await);
        }
        let truncation = Transcript::of_truncation(stat.size, stat.mtime_ns);
        if node.tenure.is_leased() && !node.pages.has_shrunk() {
            // The kernel knows the old size, and drops the pages before the call returns. A later drop could meet a read(2).
            state.stat = stat.clone();
            node.pages.note_truncate(stat.size);
        }
        state.set_stat(node, stat);
        self.outdate(node, state, Done::Writes(Some(truncation))).await;
        node.pages.note_truncate(state.stat.size);
        Ok(())
    }

    /// Runs operations, among them a stat, on this very file. A folder is followed if it has moved.
    async fn run_on(&self, node: &Node, state: &FileState, ops: impl Fn(&FsPath) -> Vec<Op>) -> Result<Stat> {
        let (mut ran, mut tries) = (self.run_where_seen(node, state, &ops).await, 0);
        if matches!(ran, Err(FuseError::STALE)) && state.stat.kind == Kind::Dir {
            self.follow(node.number).await?;
            return self.run_where_seen(node, state, &ops).await;
        }
        while self.is_found_again(node, state, &ran, &mut tries).await {
            ran = self.run_where_seen(node, state, &ops).await;
        }
        ran
    }

    /// Whether `result` is stale only because an open file's folder has moved, or another of its names has gone.
    async fn is_found_again<T>(&self, node: &Node, state: &FileState, result: &Result<T>, tries: &mut usize) -> bool {
        let is_shared = state.handles > 0 && !state.is_private && !self.is_transaction();
        if !matches!(result, Err(FuseError::STALE)) || !is_shared || *tries >= FINDINGS_MAX {
            return false;
        }
        *tries += 1;
        let names = self.nodes.lock().paths(node.number);
        for (name, _) in names {
            if self.has_name(node, &name).await.is_ok() {
                return true;
            }
        }
        false
    }

    /// Follows its folder, and looks at the snapshot where that was found, since it may have moved again.
    async fn has_name(&self, node: &Node, name: &Name) -> Result<()> {
        let Pinned { files, path } = match name.folder {
            INodeNo::ROOT => Pinned { files: self.files.clone(), path: FsPath::root() },
            folder => self.follow(folder).await?,
        };
        let is_same = Op::Expect { path: join(&path, &name.name)?, inode: node.inode };
        files.run(vec![is_same]).await.map(drop).map_err(FuseError::of_known_file)
    }

    async fn run_where_seen(
        &self,
        node: &Node,
        state: &FileState,
        ops: impl FnOnce(&FsPath) -> Vec<Op>,
    ) -> Result<Stat> {
        let location = self.location(node, state).await?;
        let mut step = vec![Op::Expect { path: location.path.clone(), inode: state.stat.inode }];
        step.extend(ops(&location.path));
        last_stat(location.files.run(step).await.map_err(FuseError::of_known_file)?)
    }

    async fn location(&self, node: &Node, state: &FileState) -> Result<FileLocation<'_>> {
        let _names = self.names.read().await;
        if let Some(version) = state.private_version() {
            return Ok(FileLocation { files: version.files.clone(), path: version.path.clone(), _names });
        }
        let path = match self.path_now(node).await {
            Err(FuseError::STALE) if self.is_transaction() && state.handles > 0 => held_path(node.inode),
            path => path?,
        };
        Ok(FileLocation { files: self.files.clone(), path, _names })
    }

    /// If the file has been seen under several names, asks which it still has.
    async fn path_now(&self, node: &Node) -> Result<FsPath> {
        let paths = self.nodes.lock().paths(node.number);
        if paths.len() < 2 {
            return paths.into_iter().next().map_or_else(|| self.nodes.lock().path(node.number), |(_, path)| Ok(path));
        }
        let expect = |(_, path): &(_, FsPath)| vec![Op::Expect { path: path.clone(), inode: node.inode }];
        let results = self.files.run_steps(paths.iter().map(expect).collect()).await?;
        let found = paths.iter().zip(&results).find(|(_, result)| result.is_ok()).ok_or(FuseError::STALE)?.0.1.clone();
        for ((name, _), result) in paths.iter().zip(results) {
            if result.is_err_and(|error| error.kind == ErrorKind::NotFound) {
                self.nodes.lock().note_missing(node.number, name, self.is_transaction());
            }
        }
        Ok(found)
    }
}

fn unless_gone(result: Result<()>) -> Result<()> {
    result.or_else(|fault| if fault == FuseError::STALE { Ok(()) } else { Err(fault) })
}

/// `changed` tells of every commit, and the others of what a transaction has itself done.
fn same_bytes(one: &Stat, other: &Stat) -> bool {
    (one.changed, one.size, one.mtime_ns) == (other.changed, other.size, other.mtime_ns)
}

/// Opening and reading.
impl MountedTree {
    pub async fn open(
        self: &Arc<Self>,
        node: &Arc<Node>,
        state: &mut FileState,
        opening: OpenRequest,
    ) -> Result<OpenFile> {
        let OpenRequest { access, is_new, truncates, is_reserved, .. } = opening;
        let needed = if is_new { OpenAccess::default() } else { access };
        let is_shared = !state.is_private && !self.is_transaction();
        if access.read && is_shared && state.draft.as_ref().is_some_and(|draft| !draft.has_transcript()) {
            // The check below says whether we must hear of a failure.
            _ = self.settle(node, state).await;
        }
        if !state.is_private {
            match (self.find_version(node, state, needed).await, &state.version) {
                (Ok((version, stat)), _) => state.adopt(node, version, stat),
                (Err(FuseError::STALE), Some(kept)) if is_reserved => {
                    let probes = needed.probes(&kept.path).collect();
                    kept.files.run(probes).await.map_err(FuseError::of_known_file)?;
                }
                // Its making has committed. To refuse now would have it made again, or found in the way.
                (Err(FuseError::STALE), _) if is_new => {}
                (Err(fault), _) => return Err(fault),
            }
        }
        state.check_no_hidden_loss()?;
        let truncated = if truncates { self.truncate_on_open(node, state, access).await } else { Ok(()) };
        match truncated {
            // This is a write to a file that has gone, of whose loss the handle will hear as of any other's.
            Err(FuseError::STALE) if is_reserved => {
                self.draft(node, state).await?.truncate(0);
                node.pages.note_truncate(0);
            }
            Err(fault) if state.handles == 0 => {
                self.close(node, state).await;
                return Err(fault);
            }
            truncated => truncated?,
        }
        Ok(self.add_handle(node, state, access))
    }

    /// It commits at once, or it would undo what others append meanwhile.
    async fn truncate_on_open(&self, node: &Node, state: &mut FileState, access: OpenAccess) -> Result<()> {
        let time = AttributeChange { mtime_ns: Some(now_ns()), ..Default::default() };
        // Its handle will need a version.
        state.readers += usize::from(access.read);
        let truncated = match self.settle(node, state).await {
            Ok(()) => self.change(node, state, Some(0), time).await,
            failed => failed,
        };
        state.readers -= usize::from(access.read);
        truncated
    }

    /// Keeps open a file that was found at a snapshot, even if it has gone since. Also gives its stat.
    pub async fn reserve(&self, node: &Arc<Node>, found: Pinned, stat: Stat) -> Result<(OpenFile, Stat)> {
        let state = &mut *self.lock(node).await?;
        if !state.is_private {
            match self.renew_version(node, state).await {
                Err(FuseError::STALE) if state.version.is_none() || stat.changed > state.stat.changed => {
                    state.adopt(node, self.version_at(found, &stat), stat);
                }
                renewed => unless_gone(renewed)?,
            }
        }
        Ok((self.add_handle(node, state, OpenAccess::default()), state.shown()))
    }

    fn add_handle(&self, node: &Arc<Node>, state: &mut FileState, access: OpenAccess) -> OpenFile {
        (state.handles, state.readers) = (state.handles + 1, state.readers + usize::from(access.read));
        let (knows_of_loss, plain_write_at, plain_read_at, read_ahead) = Default::default();
        let (opened_at, doubts_told) = (self.tick(), node.tenure.doubts().into());
        self.nodes.lock().note_opened(node.number);
        OpenFile {
            node: node.clone(),
            access,
            opened_at,
            knows_of_loss,
            doubts_told,
            plain_write_at,
            plain_read_at,
            read_ahead,
        }
    }

    pub async fn read(&self, file: &OpenFile, range: Range<u64>) -> Result<Vec<Bytes>> {
        let with = |stores: Stores, parts: Vec<Bytes>| {
            if stores.is_empty() { parts } else { vec![stores.lay_over(range.start, parts.concat())] }
        };
        let (version, stores) = {
            let state = &mut *self.lock_to_look(&file.node).await?;
            let (version, stores) = match self.version_after(file, state, &range, None).await {
                // It went before we could open it.
                Err(FuseError::STALE) if state.stat.size == 0 && state.loss.is_none() => return Ok(Vec::new()),
                found => found?,
            };
            if let Some(spill) = &state.spill {
                return Ok(vec![stores.lay_over(range.start, spill.read(&*version, range).await?)]);
            }
            (version, stores)
        };
        let fetched = {
            let (serial, read_ahead) = &mut *file.read_ahead.lock();
            if std::mem::replace(serial, version.serial) != version.serial {
                *read_ahead = ReadAhead::default();
            }
            read_ahead.read(&version, range.clone(), &self.read_ahead_budget)
        };
        if let Ok(parts) = fetched.await {
            return Ok(with(stores, parts));
        }
        if let Ok(data) = version.read(range.clone()).await {
            return Ok(with(stores, vec![data]));
        }
        // Its transaction may have expired while we were paused.
        let failed = Some(version.serial);
        let (version, stores) = self.version_after(file, &mut *self.lock(&file.node).await?, &range, failed).await?;
        Ok(with(stores, vec![version.read(range.clone()).await.map_err(FuseError::of_known_file)?]))
    }

    /// A version with all of this mount's writes, other than the one that failed, and the stores that `range` lacks there.
    /// To commit those first would have every page fault drop the file's pages.
    async fn version_after(
        &self,
        file: &OpenFile,
        state: &mut FileState,
        range: &Range<u64>,
        failed: Option<u64>,
    ) -> Result<(Arc<FileVersion>, Stores)> {
        let node = &file.node;
        if state.draft.is_some() {
            if !self.is_transaction() {
                // In an outage only we should fail, and the writes should wait.
                self.refresh(node, state).await?;
            }
            // The checks below say who must hear of a failure.
            _ = self.settle(node, state).await;
        }
        file.check_no_loss(state).and(state.check_no_hidden_loss())?;
        let is_shared = !self.is_transaction() && !state.is_private;
        let is_worn = |version: &Arc<FileVersion>| version.reads.load(Ordering::Relaxed) >= VERSION_READS_MAX;
        if !state.is_private && state.version.as_ref().is_none_or(|version| Some(version.serial) == failed) {
            self.renew_version(node, state).await?;
        } else if let Some(worn) = state.version.as_ref().filter(|version| is_shared && is_worn(version)) {
            worn.reads.store(0, Ordering::Relaxed);
            unless_gone(self.renew_version(node, state).await)?;
        } else if is_shared && state.refreshed_at.elapsed() >= STAT_TIME {
            // The kernel does not ask for a stat before a read that goes past its cache.
            self.refresh(node, state).await?;
        }
        Ok((state.version.clone().ok_or(FuseError::STALE)?, state.stores.within(range)))
    }

    pub async fn renew_version(&self, node: &Node, state: &mut FileState) -> Result<()> {
        let (mut found, mut tries) = (self.find_version(node, state, OpenAccess::default()).await, 0);
        while self.is_found_again(node, state, &found, &mut tries).await {
            found = self.find_version(node, state, OpenAccess::default()).await;
        }
        found.map(|(version, stat)| state.adopt(node, version, stat))
    }

    async fn find_version(&self, node: &Node, state: &FileState, access: OpenAccess) -> Result<(FileVersion, Stat)> {
        let FileLocation { files, path, _names } = self.location(node, state).await?;
        let files = files.consistent().await?;
        // A step of their own, since after an `Expect` an owner may write whatever the mode.
        let probes = access.probes(&path).collect();
        let mut stat = vec![Op::Expect { path: path.clone(), inode: state.stat.inode }, stat_op(&path)];
        stat.extend(self.holding(&path));
        let [probed, found] = files.run_steps(vec![probes, stat]).await?.try_into().map_err(|_| FuseError::IO)?;
        let stat = last_stat(found.map_err(FuseError::of_known_file)?)?;
        probed?;
        Ok((self.version_at(Pinned { files, path }, &stat), stat))
    }

    /// What the step that finds a file must include, for [`Self::version_at`].
    pub fn holding(&self, path: &FsPath) -> Option<Op> {
        self.is_transaction().then(|| Op::Hold { path: path.clone() })
    }

    fn version_at(&self, Pinned { files, path }: Pinned, stat: &Stat) -> FileVersion {
        let path = if self.is_transaction() { held_path(stat.inode) } else { path };
        FileVersion { serial: self.tick(), size: stat.size, files, path, reads: AtomicU64::new(0) }
    }

    /// After this mount has changed the file's bytes.
    async fn outdate(&self, node: &Node, state: &mut FileState, done: Done) {
        let old = state.version.take().map(|old| Pinned { files: old.files.clone(), path: old.path.clone() });
        match old {
            // Either of those has the change in its own transaction.
            Some(same) if state.is_private || self.is_transaction() => {
                state.version = Some(Arc::new(self.version_at(same, &state.stat)));
            }
            // By their next read the file may have gone. If all this fails, that read tries again.
            _ if state.readers > 0 => match (self.find_version(node, state, OpenAccess::default()).await, old) {
                (Ok((version, stat)), _) => {
                    // The pages have our stores, and those that we wrote to have gone. To drop the rest would lose what a
                    // read(2) is about to put in one.
                    if node.tenure.is_leased() {
                        state.stat = stat.clone();
                    }
                    state.adopt(node, version, stat);
                }
                (Err(FuseError::STALE), Some(old)) => _ = self.catch_up_nameless(node, state, old, done).await,
                (Err(_), _) => {}
            },
            _ => {}
        }
    }

    /// Gives our own change to the readers of a file that lost its name just afterwards: at a new snapshot if the file has
    /// only moved, and otherwise by making the change again in the one that they had.
    async fn catch_up_nameless(&self, node: &Node, state: &mut FileState, old: Pinned, done: Done) -> Result<()> {
        match self.pin_moved(node).await {
            Err(FuseError::STALE) => {}
            moved => {
                let moved = moved?;
                let stat = moved.files.lstat(&moved.path).await?;
                state.adopt(node, self.version_at(moved, &stat), stat);
                return Ok(());
            }
        }
        match done {
            Done::Writes(writes) => writes.ok_or(FuseError::STALE)?.apply(&old.files, &old.path, node.inode).await?,
            Done::Stores(stores) => stores.apply(stores.runs(), &old.files, &old.path, node.inode).await?,
        }
        let Stat { size, mtime_ns, .. } = old.files.lstat(&old.path).await?;
        let stat = Stat { size, mtime_ns, ..state.stat.clone() };
        state.adopt(node, self.version_at(old, &stat), stat);
        Ok(())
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
        if !state.stores.is_empty() {
            self.settle(&file.node, state).await?;
        }
        self.spill_if_due(state).await?;
        if let Some(spill) = &mut state.spill {
            let offset = if let WriteAt::Offset(offset) = at { offset } else { spill.size };
            spill.write(offset, data).await?;
            file.node.pages.note_state(spill.size, false);
            return Ok(());
        }
        let needs_transcript = self.may_need_redoing(state);
        let draft = self.draft(&file.node, state).await?;
        let (written, is_full) = (draft.write(at, data).await, draft.is_full(needs_transcript));
        state.add_author(file);
        written.map_err(|error| self.lose_writes(&file.node, state, error.into()))?;
        if is_full {
            self.settle(&file.node, state).await?;
        }
        file.node.pages.note_state(state.shown().size, false);
        Ok(())
    }

    fn may_need_redoing(&self, state: &FileState) -> bool {
        state.readers > 0 && !state.is_private && !self.is_transaction()
    }

    /// Call this before changing the file's bytes. If that must be done again, it should be on top of what others have written.
    /// If it cannot be, we must know beforehand whether its folder has moved.
    /// It fails only if it has used up the change's own timeout, which an outage must not cost twice.
    async fn take_last_look(&self, node: &Node, state: &mut FileState) -> Result<()> {
        let Scope::Everyday(client) = &self.scope else { return Ok(()) };
        let has_one_try = state.draft.as_ref().is_some_and(|draft| !draft.has_transcript());
        if !self.may_need_redoing(state) && !has_one_try {
            return Ok(());
        }
        let began = Instant::now();
        let looked = self.refresh(node, state).await;
        if began.elapsed() >= client.timeout() { looked } else { Ok(()) }
    }

    fn count_edits(&self, state: &mut FileState, edits: usize) {
        state.private_edits += if state.is_private && !self.is_transaction() { edits } else { 0 };
    }

    async fn spill_if_due(&self, state: &mut FileState) -> Result<()> {
        if state.private_edits >= PRIVATE_EDITS_MAX && state.spill.is_none() && state.draft.is_none() {
            state.spill = Some(Spill::over(state.stat.size).await?);
        }
        Ok(())
    }

    /// Takes what was stored through a mapping.
    pub async fn store(self: &Arc<Self>, file: &OpenFile, state: &mut FileState, stores: Stores) -> Result<()> {
        if state.draft.is_some() {
            self.settle(&file.node, state).await?;
        }
        file.check_no_loss(state)?;
        if state.stores.is_empty() {
            self.settle_later(&file.node, state);
        }
        state.stores.add(stores);
        state.add_author(file);
        if state.stores.is_full() { self.settle(&file.node, state).await } else { Ok(()) }
    }

    async fn draft<'a>(self: &Arc<Self>, node: &Arc<Node>, state: &'a mut FileState) -> Result<&'a mut PendingWrites> {
        if let Some(draft) = state.draft.take() {
            return Ok(state.draft.insert(draft));
        }
        let files = state.private_version().map_or(&self.files, |version| &version.files);
        let draft = PendingWrites::begin(files).await?;
        self.settle_later(node, state);
        Ok(state.draft.insert(draft))
    }

    fn settle_later(self: &Arc<Self>, node: &Arc<Node>, state: &mut FileState) {
        let (tree, node, begun_at) = (Arc::downgrade(self), Arc::downgrade(node), self.tick());
        state.pending_since = begun_at;
        tokio::spawn(async move {
            tokio::time::sleep(PENDING_AGE_MAX).await;
            while tree.upgrade()?.is_in_outage(&*node.upgrade()?, begun_at).await {
                tokio::time::sleep(STAT_TIME).await;
            }
            let (tree, node) = tree.upgrade().zip(node.upgrade())?;
            let mut state = tree.lock(&node).await.ok().filter(|state| state.pending_since == begun_at)?;
            tree.settle(&node, &mut state).await.ok()
        });
    }

    /// Whether writes that were begun then are still waiting, and the cluster has not answered. A commit would only lose them.
    async fn is_in_outage(&self, node: &Node, begun_at: u64) -> bool {
        let is_waiting =
            |state: &FileState| state.pending_since == begun_at && (state.draft.is_some() || state.has_stores());
        !self.is_transaction()
            && self.lock(node).await.is_ok_and(|state| is_waiting(&state))
            && self.files.lstat(&FsPath::root()).await.is_err_and(|error| error.kind == ErrorKind::Unavailable)
    }

    pub async fn sync(&self, file: &OpenFile) -> Result<()> {
        let state = &mut *self.lock(&file.node).await?;
        self.settle(&file.node, state).await?;
        file.check_no_loss(state)
    }

    pub async fn settle(&self, node: &Node, state: &mut FileState) -> Result<()> {
        if (!state.stores.is_empty() || state.draft.is_some())
            && let Err(fault) = self.take_last_look(node, state).await
        {
            state.stores = Stores::default();
            return Err(self.lose_writes(node, state, fault));
        }
        if !state.stores.is_empty() {
            let stores = std::mem::take(&mut state.stores);
            let (mut applied, mut tries) = (self.apply_stores(node, state, &stores).await, 0);
            while self.is_found_again(node, state, &applied, &mut tries).await {
                applied = self.apply_stores(node, state, &stores).await;
            }
            return self.note_settled(node, state, applied.map(|()| Done::Stores(stores))).await;
        }
        let Some(mut draft) = state.draft.take() else { return Ok(()) };
        let transcript = draft.take_transcript();
        self.count_edits(state, draft.edits());
        let (size, mtime_ns) = (draft.size_over(state.stat.size), draft.mtime_ns);
        let mut applied = match self.location(node, state).await {
            Ok(location) => {
                draft.apply(&location.files, &location.path, state.stat.inode).await.map_err(FuseError::of_known_file)
            }
            Err(fault) => Err(fault),
        };
        let mut tries = 0;
        while let Some(transcript) = &transcript
            && self.is_found_again(node, state, &applied, &mut tries).await
            && let Ok(location) = self.location(node, state).await
        {
            applied =
                transcript.apply(&location.files, &location.path, node.inode).await.map_err(FuseError::of_known_file);
        }
        if applied.is_ok() {
            (state.stat.size, state.stat.mtime_ns) = (size, mtime_ns);
        }
        self.note_settled(node, state, applied.map(|()| Done::Writes(transcript))).await
    }

    async fn apply_stores(&self, node: &Node, state: &mut FileState, stores: &Stores) -> Result<()> {
        self.spill_if_due(state).await?;
        let Some((spill, beneath)) = state.spill.as_mut().zip(state.version.as_deref()) else {
            let runs = self.runs_to_write(stores);
            self.count_edits(state, runs.len());
            let location = self.location(node, state).await?;
            return stores
                .apply(runs, &location.files, &location.path, node.inode)
                .await
                .map_err(FuseError::of_known_file);
        };
        for run in stores.runs() {
            let old = spill.read(beneath, run.clone()).await?;
            spill.write(run.start, stores.lay_over(run.start, old)).await?;
        }
        Ok(())
    }

    /// Nothing keeps a transaction's commands from writing between two stores while we do, so there the bytes between are left
    /// alone for as long as it can spare the edits.
    fn runs_to_write(&self, stores: &Stores) -> Vec<Range<u64>> {
        let runs = stores.runs();
        let can_spare = |exact: &Vec<_>| {
            let add = |spent: usize| Some(spent + exact.len() - runs.len()).filter(|&spent| spent <= EXTRA_EDITS_MAX);
            self.extra_edits.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add).is_ok()
        };
        self.is_transaction().then(|| stores.exact_runs()).flatten().filter(can_spare).unwrap_or(runs)
    }

    async fn note_settled(&self, node: &Node, state: &mut FileState, applied: Result<Done>) -> Result<()> {
        let done = applied.map_err(|fault| self.lose_writes(node, state, fault))?;
        state.authors.clear();
        self.outdate(node, state, done).await;
        Ok(())
    }

    fn lose_writes(&self, node: &Node, state: &mut FileState, fault: FuseError) -> FuseError {
        (state.draft, state.loss) = (None, Some((self.tick(), fault)));
        state.losers.retain(|knows| !knows.load(Ordering::SeqCst));
        state.losers.append(&mut state.authors);
        state.losers_due = Instant::now() + TELLING_TIME_MAX;
        node.pages.note_state(state.shown().size, true);
        self.note_failure("write to", node, fault);
        fault
    }

    /// Pages of a mapping can be written after the last close, so there may be writes to settle even now.
    pub async fn release(&self, file: &OpenFile) {
        let state = &mut *file.node.state.lock().await;
        state.readers -= usize::from(file.access.read);
        if state.handles == 1 {
            self.close(&file.node, state).await;
        } else if file.access.write {
            _ = self.settle(&file.node, state).await;
        }
        state.handles -= 1;
    }

    /// There is nobody to return a failure to, but the tree remembers it.
    pub async fn close(&self, node: &Node, state: &mut FileState) {
        if !state.is_private || self.is_transaction() {
            _ = self.settle(node, state).await;
        }
        (state.version, state.is_private, state.private_edits, state.spill) = (None, false, 0, None);
        (state.draft, state.stores, state.authors) = (None, Stores::default(), Vec::new());
        node.pages.note_closed();
        self.nodes.lock().note_closed(node.number);
    }
}
