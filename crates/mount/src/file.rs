//! Open files.
//!
//! A file is read at a [`Version`], which on an everyday mount is a transaction that never commits. It is replaced
//! whenever we learn that the file has changed, and kept if the file has gone: so whoever removes or replaces a file,
//! its readers read on. A file removed through this mount is written in that transaction too, where nobody can see
//! it and from where a crash leaves nothing.
//!
//! Writes gather in a [`Draft`], which is *settled* at close, at fsync, before a read, and after a few seconds. If
//! that fails the writes are lost, and every handle that might have made them fails from then on.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::{Errno, SetAttr};
use pactfs_client::Files;
use pactfs_types::op::{AttributeChange, FILE_BYTES_MAX, Kind, Op, Removal, Stat, WriteAt};
use pactfs_types::{FsPath, InodeId};
use parking_lot::Mutex;
use tokio::sync::RwLockReadGuard;

use crate::attributes::Accounts;
use crate::draft::Draft;
use crate::fault::{Fault, Result};
use crate::nodes::Node;
use crate::read_ahead::{ReadAhead, Source};
use crate::tree::{Tree, last_stat, stat_op};

/// How long a file that is already open may go without noticing another's commit. At zero, every read(2) would cost
/// a request to the coordinator.
pub const STAT_TIME: Duration = Duration::from_millis(20);
const DRAFT_AGE_MAX: Duration = Duration::from_secs(5);

/// What we hold of one file, which all its nodes share. Its lock comes before the tree's lock on names.
pub struct State {
    /// It is replaced only by one that was asked for under this lock, and so never goes back in time. It is that of
    /// `version`, if there is one.
    stat: Stat,
    refreshed_at: Instant,
    pub handles: usize,
    /// `None` unless the file is open, and after its own writes have outdated it.
    version: Option<Arc<Version>>,
    /// Whether the file has no name left, and exists only in `version`.
    pub is_private: bool,
    draft: Option<Draft>,
    drafted_at: u64,
    /// When writes were last lost, and why.
    loss: Option<(u64, Fault)>,
}

impl State {
    pub fn new(stat: Stat) -> Self {
        Self {
            stat,
            refreshed_at: Instant::now(),
            handles: 0,
            version: None,
            is_private: false,
            draft: None,
            drafted_at: 0,
            loss: None,
        }
    }

    /// The stat as programs on this mount should see it.
    pub fn shown(&self) -> Stat {
        let mut stat = self.stat.clone();
        if let Some(draft) = &self.draft {
            (stat.size, stat.mtime_ns) = (draft.size_over(stat.size), draft.mtime_ns);
        }
        Stat { links: if self.is_private { 0 } else { stat.links }, ..stat }
    }

    fn adopt(&mut self, node: &Node, version: Version, stat: Stat) {
        (self.version, self.stat, self.refreshed_at) = (Some(Arc::new(version)), stat, Instant::now());
        node.pages.note_size(self.shown().size);
    }

    fn private_version(&self) -> Option<&Arc<Version>> {
        self.version.as_ref().filter(|_| self.is_private)
    }
}

/// Where one state of a file's bytes can be read.
#[derive(Clone)]
pub struct Version {
    pub serial: u64,
    pub size: u64,
    files: Files,
    path: FsPath,
    /// Set if others can change what `path` leads to in `files`.
    expected: Option<InodeId>,
}

impl Source for Version {
    fn size(&self) -> u64 {
        self.size
    }

    async fn read(&self, range: Range<u64>) -> pactfs_types::Result<Bytes> {
        let data = self.files.read_range(&self.path, range.start, range.end - range.start).await?;
        if let Some(inode) = self.expected {
            self.files.run(vec![Op::Expect { path: self.path.clone(), inode }]).await?;
        }
        Ok(data)
    }
}

#[derive(Clone, Copy, Default)]
pub struct Access {
    pub read: bool,
    pub write: bool,
}

impl Access {
    /// Operations that need this access to a file, but neither read nor change its bytes.
    fn probes(self, path: &FsPath) -> impl Iterator<Item = Op> {
        let read = self.read.then(|| Op::Locate { path: path.clone(), offset: 0, length: 0 });
        let write = self.write.then(|| Op::Write { path: path.clone(), at: WriteAt::Offset(0), pieces: Vec::new() });
        read.into_iter().chain(write)
    }
}

#[derive(Default)]
pub struct Opening {
    pub access: Access,
    /// Whoever has just made a file may use it, whatever its mode.
    pub is_new: bool,
    pub truncates: bool,
    /// Whether the caller has had the file open since it looked it up, and so may have it even if it has gone.
    pub is_reserved: bool,
    /// Whether the kernel will look the name up again if it is told that this node is stale.
    pub is_first_try: bool,
}

pub struct OpenFile {
    pub node: Arc<Node>,
    pub access: Access,
    opened_at: u64,
    /// With the serial of its version.
    read_ahead: Mutex<(u64, ReadAhead)>,
}

impl OpenFile {
    fn check_no_loss(&self, state: &State) -> Result<()> {
        state
            .loss
            .filter(|&(lost_at, _)| self.access.write && lost_at > self.opened_at)
            .map_or(Ok(()), |(_, fault)| Err(fault))
    }
}

/// Where to change a file. The path stays right for as long as this is held.
struct Site<'a> {
    files: Files,
    path: FsPath,
    _names: RwLockReadGuard<'a, ()>,
}

/// Stats.
impl Tree {
    /// A file that has gone keeps the stat that it had.
    pub async fn refresh(&self, node: &Node, state: &mut State) -> Result<()> {
        let asked_at = Instant::now();
        unless_gone(self.ask_again(node, state).await).map(|()| state.refreshed_at = asked_at)
    }

    /// Makes `state` as new as a stat that was asked for without its lock, and which may thus be the older of the two.
    /// Fails as stale if the file has gone meanwhile.
    pub async fn catch_up(&self, node: &Node, state: &mut State, stat: Stat) -> Result<()> {
        if stat.kind == Kind::Dir {
            state.stat = stat;
        } else if stat != state.stat {
            self.ask_again(node, state).await?;
        }
        Ok(())
    }

    async fn ask_again(&self, node: &Node, state: &mut State) -> Result<()> {
        let stat = self.run_on(node, state, |path| vec![stat_op(path)]).await?;
        self.learn(node, state, stat).await
    }

    async fn learn(&self, node: &Node, state: &mut State, stat: Stat) -> Result<()> {
        if state.version.is_none() || state.is_private || same_bytes(&stat, &state.stat) {
            state.stat = stat;
            node.pages.note_size(state.shown().size);
            return Ok(());
        }
        self.renew_version(node, state).await
    }

    pub async fn check_access(&self, node: &Node, state: &State, access: Access) -> Result<()> {
        let site = self.site(node, state).await?;
        Ok(site.files.consistent().await?.run(access.probes(&site.path).collect()).await.map(drop)?)
    }

    pub async fn set_attributes(
        &self,
        node: &Node,
        asked: &SetAttr,
        is_open: bool,
        accounts: &Accounts,
    ) -> Result<Stat> {
        let state = &mut *self.lock(node).await?;
        self.settle(node, state).await?;
        if asked.size.is_some() && !is_open {
            self.check_access(node, state, Access { write: true, read: false }).await?;
        }
        let change = accounts.change(asked, &state.stat);
        // The cluster would change what a link points at, and keeps no attributes worth changing of the link itself.
        if state.stat.kind == Kind::Symlink || (asked.size.is_none() && change == AttributeChange::default()) {
            return self.refresh(node, state).await.map(|()| state.shown());
        }
        let step = |path: &FsPath| {
            let truncate = asked.size.map(|size| Op::Truncate { path: path.clone(), size });
            truncate.into_iter().chain([Op::SetAttributes { path: path.clone(), change }, stat_op(path)]).collect()
        };
        let stat = self.run_on(node, state, step).await?;
        if asked.size.is_some() {
            self.outdate(state, stat.size);
            node.pages.note_truncate(stat.size);
        }
        unless_gone(self.learn(node, state, stat).await).map(|()| state.shown())
    }

    /// Runs operations, among them a stat, on this very file.
    async fn run_on(&self, node: &Node, state: &State, ops: impl FnOnce(&FsPath) -> Vec<Op>) -> Result<Stat> {
        let site = self.site(node, state).await?;
        let mut step = vec![Op::Expect { path: site.path.clone(), inode: state.stat.inode }];
        step.extend(ops(&site.path));
        last_stat(site.files.run(step).await.map_err(Fault::of_known_file)?)
    }

    async fn site(&self, node: &Node, state: &State) -> Result<Site<'_>> {
        let _names = self.names.read().await;
        Ok(match state.private_version() {
            Some(version) => Site { files: version.files.clone(), path: version.path.clone(), _names },
            None => Site { files: self.files.clone(), path: self.nodes.lock().path(node.number)?, _names },
        })
    }
}

fn unless_gone(result: Result<()>) -> Result<()> {
    result.or_else(|fault| if fault == Fault::STALE { Ok(()) } else { Err(fault) })
}

fn same_bytes(one: &Stat, other: &Stat) -> bool {
    (one.inode, one.size, one.mtime_ns) == (other.inode, other.size, other.mtime_ns)
}

/// Opening and reading.
impl Tree {
    pub async fn open(self: &Arc<Self>, node: &Arc<Node>, state: &mut State, opening: Opening) -> Result<OpenFile> {
        let Opening { access, is_new, truncates, is_reserved, .. } = opening;
        let needed = if is_new { Access::default() } else { access };
        if !state.is_private {
            match (self.find_version(node, state, needed).await, &state.version) {
                (Ok((version, stat)), _) => state.adopt(node, version, stat),
                (Err(Fault::STALE), Some(kept)) if is_reserved => {
                    let probes = needed.probes(&kept.path).collect();
                    kept.files.run(probes).await.map_err(Fault::of_known_file)?;
                }
                (Err(fault), _) => return Err(fault),
            }
        }
        if truncates {
            self.draft(node, state).await?.truncate(0);
            node.pages.note_truncate(0);
        }
        state.handles += 1;
        Ok(OpenFile { node: node.clone(), access, opened_at: self.tick(), read_ahead: Mutex::default() })
    }

    pub async fn read(&self, file: &OpenFile, range: Range<u64>) -> Result<Vec<Bytes>> {
        let version = self.version_after(file, None).await?;
        let fetched = {
            let (serial, read_ahead) = &mut *file.read_ahead.lock();
            if std::mem::replace(serial, version.serial) != version.serial {
                *read_ahead = ReadAhead::default();
            }
            read_ahead.read(&version, range.clone(), &self.read_ahead_budget)
        };
        if let Ok(parts) = fetched.await {
            return Ok(parts);
        }
        if let Ok(data) = version.read(range.clone()).await {
            return Ok(vec![data]);
        }
        // Its transaction may have expired while we were paused, or the file been renamed within a mounted one.
        let version = self.version_after(file, Some(version.serial)).await?;
        Ok(vec![version.read(range).await.map_err(Fault::of_known_file)?])
    }

    /// A version with all of this mount's writes, other than the one that failed.
    async fn version_after(&self, file: &OpenFile, failed: Option<u64>) -> Result<Arc<Version>> {
        let node = &file.node;
        let state = &mut *self.lock(node).await?;
        // Only those who may have made the writes need hear that they are lost.
        _ = self.settle(node, state).await;
        file.check_no_loss(state)?;
        if !state.is_private && state.version.as_ref().is_none_or(|version| Some(version.serial) == failed) {
            self.renew_version(node, state).await?;
        } else if !self.is_transaction() && state.refreshed_at.elapsed() >= STAT_TIME {
            // The kernel does not ask for a stat before a read that goes past its cache.
            self.refresh(node, state).await?;
        }
        state.version.clone().ok_or(Fault::STALE)
    }

    pub async fn renew_version(&self, node: &Node, state: &mut State) -> Result<()> {
        let (version, stat) = self.find_version(node, state, Access::default()).await?;
        state.adopt(node, version, stat);
        Ok(())
    }

    async fn find_version(&self, node: &Node, state: &State, access: Access) -> Result<(Version, Stat)> {
        let Site { files, path, _names } = self.site(node, state).await?;
        let files = files.consistent().await?;
        // A step of their own, since after an `Expect` an owner may write whatever the mode.
        let probes = access.probes(&path).collect();
        let stat = vec![Op::Expect { path: path.clone(), inode: state.stat.inode }, stat_op(&path)];
        let [probed, found] = files.run_steps(vec![probes, stat]).await?.try_into().map_err(|_| Fault::IO)?;
        let stat = last_stat(found.map_err(Fault::of_known_file)?)?;
        probed?;
        let expected = self.is_transaction().then_some(stat.inode);
        Ok((Version { serial: self.tick(), size: stat.size, files, path, expected }, stat))
    }

    /// After this mount has changed the file's bytes.
    fn outdate(&self, state: &mut State, size: u64) {
        let renewed = |private: &Arc<Version>| Version { serial: self.tick(), size, ..Version::clone(private) };
        state.version = state.private_version().map(renewed).map(Arc::new);
    }
}

/// Writing and closing.
impl Tree {
    pub async fn write(self: &Arc<Self>, file: &OpenFile, state: &mut State, at: WriteAt, data: Bytes) -> Result<()> {
        file.check_no_loss(state)?;
        if matches!(at, WriteAt::Offset(offset) if offset > FILE_BYTES_MAX - data.len() as u64) {
            return Err(Fault(Errno::EFBIG));
        }
        let draft = self.draft(&file.node, state).await?;
        match draft.write(at, data).await {
            Ok(()) if draft.is_full() => self.settle(&file.node, state).await,
            Ok(()) => Ok(()),
            Err(error) => Err(self.lose_writes(&file.node, state, error.into())),
        }
    }

    async fn draft<'a>(self: &Arc<Self>, node: &Arc<Node>, state: &'a mut State) -> Result<&'a mut Draft> {
        if let Some(draft) = state.draft.take() {
            return Ok(state.draft.insert(draft));
        }
        let files = state.private_version().map_or(&self.files, |version| &version.files);
        let draft = Draft::begin(files).await?;
        let (tree, node, begun_at) = (Arc::downgrade(self), Arc::downgrade(node), self.tick());
        state.drafted_at = begun_at;
        tokio::spawn(async move {
            tokio::time::sleep(DRAFT_AGE_MAX).await;
            let (tree, node) = tree.upgrade().zip(node.upgrade())?;
            let mut state = tree.lock(&node).await.ok().filter(|state| state.drafted_at == begun_at)?;
            tree.settle(&node, &mut state).await.ok()
        });
        Ok(state.draft.insert(draft))
    }

    pub async fn sync(&self, file: &OpenFile) -> Result<()> {
        let state = &mut *self.lock(&file.node).await?;
        self.settle(&file.node, state).await?;
        file.check_no_loss(state)
    }

    pub async fn settle(&self, node: &Node, state: &mut State) -> Result<()> {
        let Some(draft) = state.draft.take() else { return Ok(()) };
        let (size, mtime_ns) = (draft.size_over(state.stat.size), draft.mtime_ns);
        let applied = match self.site(node, state).await {
            Ok(site) => draft.apply(&site.files, &site.path, state.stat.inode).await.map_err(Fault::of_known_file),
            Err(fault) => Err(fault),
        };
        applied.map_err(|fault| self.lose_writes(node, state, fault))?;
        (state.stat.size, state.stat.mtime_ns) = (size, mtime_ns);
        self.outdate(state, size);
        Ok(())
    }

    fn lose_writes(&self, node: &Node, state: &mut State, fault: Fault) -> Fault {
        (state.draft, state.loss) = (None, Some((self.tick(), fault)));
        self.note_failure("write to", node, fault);
        fault
    }

    /// Pages of a mapping can be written after the last close, so there may be writes to settle even now.
    pub async fn release(&self, file: &OpenFile) {
        let state = &mut *file.node.state.lock().await;
        state.handles -= 1;
        if state.handles == 0 {
            self.close(&file.node, state).await;
        } else if file.access.write {
            _ = self.settle(&file.node, state).await;
        }
    }

    /// There is nobody to return a failure to, but the tree remembers it.
    pub async fn close(&self, node: &Node, state: &mut State) {
        if !state.is_private {
            _ = self.settle(node, state).await;
        }
        (state.version, state.draft) = (None, None);
        if !self.nodes.lock().hidden.contains_key(&node.number) {
            return;
        }
        let remove = |path: &FsPath| vec![stat_op(path), Op::Remove { path: path.clone(), what: Removal::File }];
        match self.run_on(node, state, remove).await {
            Ok(_) | Err(Fault::STALE) => {}
            Err(fault) => self.note_failure("remove", node, fault),
        }
        self.nodes.lock().hidden.remove(&node.number);
    }
}
