//! Open files by the kernel's handles for them, and its reads and writes of those. Nothing here may block a thread.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::{Errno, FileHandle, OpenFlags, WriteFlags};
use futures::future::join_all;
use nix::libc::{O_APPEND, O_DSYNC, RWF_APPEND, RWF_NOAPPEND, SYS_pwritev2};
use pactfs_client::Client;
use pactfs_types::op::WriteAt;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, watch};
use tokio::task::{JoinHandle, spawn_blocking, unconstrained};

use crate::Scope;
use crate::calls::Call;
use crate::delivery::deliver;
use crate::fault::{FuseError, Result};
use crate::file::{OpenFile, STAT_TIME};
use crate::nodes::Node;
use crate::page_cache::{Filling, PageCache};
use crate::tenure::Tenant;
use crate::tree::MountedTree;

/// With more files than this to poll, each is polled less often.
const POLLS_AT_ONCE_MAX: u32 = 64;
/// Between looks for a watched file that is no longer where it was seen. Most have been removed.
const SEEKING_GAP: Duration = Duration::from_secs(1);

pub struct Transfers {
    tree: Arc<MountedTree>,
    page_cache: Arc<PageCache>,
    files: Mutex<FxHashMap<FileHandle, Arc<OpenFile>>>,
    removed: Notify,
    polled_files: AtomicU32,
    /// Whether another process has used the mounted transaction, and so may change what the kernel has pages of.
    has_participants: AtomicBool,
    /// Each [`Tenant`] holds a receiver.
    tenants: watch::Sender<()>,
}

impl Transfers {
    pub fn new(tree: Arc<MountedTree>, page_cache: Arc<PageCache>) -> Self {
        let (files, removed, polled_files, has_participants, tenants) = Default::default();
        Self { tree, page_cache, files, removed, polled_files, has_participants, tenants }
    }

    pub fn add(&self, file: OpenFile) -> FileHandle {
        let handle = FileHandle(self.tree.tick());
        if file.access.may_store() {
            file.node.pages.add_updater();
        }
        self.files.lock().insert(handle, Arc::new(file));
        handle
    }

    pub fn file(&self, handle: FileHandle) -> Result<Arc<OpenFile>> {
        self.files.lock().get(&handle).cloned().ok_or(FuseError(Errno::EBADF))
    }

    /// The kernel does not wait for us to release a handle. So call this in the order of its requests.
    pub fn note_closed(&self, handle: FileHandle) {
        if let Ok(file) = self.file(handle) {
            file.note_closed();
        }
    }

    pub fn remove(&self, handle: FileHandle) -> Result<Arc<OpenFile>> {
        let file = self.files.lock().remove(&handle).ok_or(FuseError(Errno::EBADF))?;
        if file.access.may_store() {
            file.node.pages.remove_updater();
        }
        self.removed.notify_waiters();
        Ok(file)
    }

    /// With no `reader`, which is a thread, it fills the cache. Keep the second result until the kernel has had the first.
    pub async fn read(
        self: &Arc<Self>,
        handle: FileHandle,
        range: Range<u64>,
        reader: Option<u32>,
    ) -> Result<(Vec<Bytes>, Option<Filling>)> {
        let file = self.file(handle)?;
        let Scope::Everyday(client) = &self.tree.scope else {
            let parts = file.node.last_write.read_after(|| self.tree.read(&file, range.clone())).await?;
            if reader.is_none() && self.has_participants.load(Ordering::SeqCst) {
                file.node.pages.note_served_in_transaction(range, &parts);
            }
            return Ok((parts, None));
        };
        let Some(reader) = reader else {
            return self.fill(client, &file, range).await.map(|(parts, filling)| (parts, Some(filling)));
        };
        let parts = self.tree.read(&file, range.clone()).await?;
        // The mapping may be on another mount. But to look takes longer than a small read, so for those we pause.
        if !is_recent(&file.plain_read_at) || self.may_have_writable_pages() {
            let is_mapped = deliver(reader, file.node.number, range.start, parts.clone()).await?;
            *file.plain_read_at.lock() = (!is_mapped).then(Instant::now);
        }
        if !file.node.pages.is_polled() {
            // Or a sendfile would end before this read did.
            self.page_cache.mend(&file.node, 0).await;
        }
        Ok((parts, None))
    }

    /// Call this before their first request. From then on a mapping writes only what it has changed, as on an everyday mount.
    pub fn note_participant(&self) {
        self.has_participants.store(true, Ordering::SeqCst);
    }

    /// See [`crate::write_order`].
    pub fn hear_of_write(&self, handle: FileHandle, how: WriteFlags) -> Option<watch::Sender<()>> {
        let may_be_overtaken = self.tree.is_transaction() && !how.contains(WriteFlags::FUSE_WRITE_CACHE);
        may_be_overtaken.then(|| Some(self.file(handle).ok()?.node.last_write.hear()))?
    }

    /// It stays so while such a file is open, even if they have all been dropped.
    fn may_have_writable_pages(&self) -> bool {
        self.files.lock().values().any(|file| file.access.may_store() && file.node.pages.is_polled())
    }

    async fn fill(
        self: &Arc<Self>,
        client: &Client,
        file: &OpenFile,
        range: Range<u64>,
    ) -> Result<(Vec<Bytes>, Filling)> {
        let node = &file.node;
        let (mut filling, mut fill) =
            (Filling::begin(node.clone(), range.clone()), node.tenure.begin_fill(range.clone()));
        if node.pages.claim_polling() {
            tokio::spawn(Self::poll(Arc::downgrade(self), node.clone()));
        }
        loop {
            while !fill.is_admitted(|| self.tree.needs_lease(node)).await {
                let (tree, page_cache, transfers) = (self.tree.clone(), self.page_cache.clone(), Arc::downgrade(self));
                let tenant = Tenant { node: node.clone(), client: client.clone(), tree, page_cache, transfers };
                tenant.start(self.tenants.subscribe());
            }
            filling.note_admitted();
            let parts = self.tree.read(file, range.clone()).await?;
            if fill.clear() {
                return filling.note_served(&parts, fill.has_waited).map(|()| (parts, filling));
            }
        }
    }

    pub fn poll_gap(&self) -> Duration {
        STAT_TIME * self.polled_files.load(Ordering::Relaxed).div_ceil(POLLS_AT_ONCE_MAX).max(1)
    }

    /// Follows others' commits for whoever reads the page cache, since the kernel does not ask us then.
    async fn poll(this: Weak<Self>, node: Arc<Node>) -> Option<()> {
        this.upgrade()?.polled_files.fetch_add(1, Ordering::Relaxed);
        while node.pages.keep_polling() {
            let gap = this.upgrade()?.poll_gap();
            tokio::time::sleep(gap).await;
            let this = this.upgrade()?;
            _ = this.tree.poll(&node).await;
            if node.pages.has_shrunk() {
                // So that the stats that are in flight can tell the kernel.
                tokio::time::sleep(STAT_TIME).await;
            }
            this.page_cache.mend(&node, 0).await;
        }
        this.upgrade()?.polled_files.fetch_sub(1, Ordering::Relaxed);
        None
    }

    /// Raises the size of the files that are open and not polled. The kernel sends no request for a sendfile(2) or a
    /// page fault past the size that it knows, and takes that for the place of an append.
    pub async fn watch_sizes(this: Weak<Self>) -> Option<()> {
        let (mut catching_up, mut sought_at) = (FxHashMap::<_, JoinHandle<()>>::default(), Instant::now());
        let mut due = Vec::new();
        let mut seeks_moved = false;
        loop {
            tokio::time::sleep(STAT_TIME).await;
            let this = this.upgrade()?;
            if due.is_empty() {
                let files = this.files.lock();
                let watched = files.values().filter(|file| !file.node.pages.is_polled());
                due.extend(
                    FxHashMap::from_iter(watched.map(|file| (file.node.number, file.node.clone()))).into_values(),
                );
                seeks_moved = sought_at.elapsed() >= SEEKING_GAP;
                sought_at = if seeks_moved { Instant::now() } else { sought_at };
            }
            let mut nodes = due.split_off(due.len().saturating_sub(POLLS_AT_ONCE_MAX as usize));
            catching_up.retain(|_, task| !task.is_finished());
            // Such a task may be waiting for a commit, whose answers would queue behind ours.
            nodes.retain(|node| !catching_up.contains_key(&node.number));
            for (node, size) in this.tree.peek_at_sizes(nodes).await {
                if size.map_or(seeks_moved, |size| size > node.pages.told_bytes()) {
                    let (this, number) = (this.clone(), node.number);
                    let catch_up = async move {
                        _ = this.tree.poll(&node).await;
                        this.page_cache.mend(&node, 0).await;
                    };
                    catching_up.insert(number, tokio::spawn(catch_up));
                }
            }
        }
    }

    pub async fn write(
        &self,
        handle: FileHandle,
        offset: u64,
        data: Bytes,
        how: WriteFlags,
        flags: OpenFlags,
        thread: u32,
    ) -> Result<()> {
        let (file, end) = (self.file(handle)?, offset + data.len() as u64);
        let (is_from_cache, is_shared) = (how.contains(WriteFlags::FUSE_WRITE_CACHE), !self.tree.is_transaction());
        let has_participants = self.has_participants.load(Ordering::SeqCst);
        if is_from_cache && (is_shared || has_participants) {
            return self.take_stores(&file, offset, &data).await;
        }
        if has_participants {
            file.node.pages.note_written_in_transaction(offset, &data);
        }
        let call_flags = if is_shared { flags_of_call(&file, thread).await } else { 0 };
        let appends = call_flags & RWF_APPEND != 0 || (flags.0 & O_APPEND != 0 && call_flags & RWF_NOAPPEND == 0);
        let mut state = self.tree.lock(&file.node).await?;
        // The kernel's offset for an append is where it last saw the end, which another mount may have moved.
        let at = if appends && !is_from_cache { WriteAt::End } else { WriteAt::Offset(offset) };
        let mut written = self.tree.write(&file, &mut state, at, data).await;
        if matches!(at, WriteAt::End) && state.shown().size != end && file.node.tenure.is_leased() {
            // It is not in the pages that are dropped below, and its commit will drop none.
            file.node.pages.note_state(state.shown().size, true);
        }
        // `O_SYNC` includes this, and the kernel adds it for `RWF_DSYNC`. It sends no fsync after a write past its cache.
        if written.is_ok() && flags.0 & O_DSYNC != 0 && is_shared {
            written = self.tree.settle(&file.node, &mut state).await;
        }
        if !is_from_cache {
            file.tell_of_loss(&state)?;
        }
        drop(state);
        if written.is_ok() && is_shared {
            self.page_cache.before_written(&file.node, offset..end).await;
            if file.node.tenure.is_leased() && !file.node.pages.has_shrunk() {
                // Left to the poller, the drop that growth takes could meet the program's next read(2).
                self.page_cache.mend(&file.node, 0).await;
            }
        }
        written
    }

    async fn take_stores(&self, file: &Arc<OpenFile>, offset: u64, written_back: &[u8]) -> Result<()> {
        let (stores, is_cropped) = file.node.pages.find_stores(offset, written_back);
        let (tree, taker) = (self.tree.clone(), file.clone());
        let storing = async move { tree.store(&taker, &mut *tree.lock(&taker.node).await?, stores).await };
        // Polled once, it is ahead of whoever asks for the node's lock after our answer. They hear if it fails.
        let mut storing = Box::pin(unconstrained(storing));
        let polled = futures::poll!(&mut storing);
        file.node.tenure.note_write_back(is_cropped);
        if let Poll::Ready(stored) = polled {
            return stored;
        }
        tokio::select! {
            stored = tokio::spawn(storing) => stored.unwrap_or(Err(FuseError::IO)),
            () = file.node.tenure.is_shut() => Ok(()),
        }
    }

    /// Commits the file's writes and stores, and fails if one of this handle's may have been lost.
    pub async fn sync(&self, file: &OpenFile) -> Result<()> {
        match &self.tree.scope {
            Scope::Everyday(client) if file.access.may_store() => {
                file.node.tenure.vouch(client, self.tree.sync(file)).await.and(file.check_no_doubt())
            }
            _ => self.tree.sync(file).await,
        }
    }

    /// Resolves when all leases have been returned, as they are once the tree has ended.
    pub async fn vacated(&self) {
        self.tenants.closed().await;
    }

    /// Settles all that has been written so far. Failures are left for the writers to hear of.
    pub async fn settle_all(&self) {
        let settle = async |file: Arc<OpenFile>| {
            // Killed during this, a mount needs a janitor to let it die. A transaction's has none, and reopens its files.
            if file.access.may_store() && !self.tree.is_transaction() {
                self.page_cache.write_back(&file.node).await;
            }
            self.tree.sync(&file).await
        };
        let writers = Vec::from_iter(self.files.lock().values().filter(|file| file.access.write).cloned());
        join_all(writers.into_iter().map(settle)).await;
    }

    /// The files that may be mapped for writing.
    pub fn mapped_files(&self) -> Vec<Arc<Node>> {
        self.files.lock().values().filter(|file| file.access.may_store()).map(|file| file.node.clone()).collect()
    }

    /// Resolves when there are no [`Self::mapped_files`]. The kernel releases a handle only after its last write-back.
    pub async fn unmapped(&self) {
        loop {
            let removed = self.removed.notified();
            if self.mapped_files().is_empty() {
                return;
            }
            removed.await;
        }
    }
}

/// Those of pwritev2(2), which FUSE does not pass on. To look takes longer than a small write, so after another call we pause.
async fn flags_of_call(file: &OpenFile, thread: u32) -> i32 {
    if is_recent(&file.plain_write_at) {
        return 0;
    }
    let number = file.node.number;
    let is_ours = move |call: &Call| call.number == SYS_pwritev2 && call.position_in(number).is_some();
    let call = spawn_blocking(move || Call::of(thread).filter(is_ours)).await.unwrap_or_default();
    *file.plain_write_at.lock() = call.is_none().then(Instant::now);
    call.map_or(0, |call| call.arguments[5] as i32)
}

fn is_recent(seen_at: &Mutex<Option<Instant>>) -> bool {
    seen_at.lock().is_some_and(|seen_at| seen_at.elapsed() < STAT_TIME)
}
