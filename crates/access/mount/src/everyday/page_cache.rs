//! Coherence of the page cache while a file grows: the kernel's size for a node rises only when that is certain to be
//! safe.
//!
//! On an everyday mount read(2) usually [goes past](ReadPath) the cache, but mappings and sendfile(2) cannot. They stop at the kernel's own
//! idea of the size. The last page is padded with zeros, and the kernel never says when a thread has finished with a
//! page or an answer. Zeros could thus be taken for data in three ways:
//!
//! | hazard | rule |
//! |---|---|
//! | A sendfile takes the last page, and only then reads the size. | A node that has a padded page does not grow until its readers have closed it. |
//! | An answer that changes the size has the kernel zero the rest of the last page, at some later time. | No stat is the first to tell of growth. A notification raises the size at once, and voids the stats in flight. |
//! | The kernel takes the size in the answer to a `chmod` or `link` however late that is. | The node does not grow until the thread that asked has been heard from again, or has ended. |
//!
//! A node that may not grow with its file keeps its size, and is *retired*: the next lookup makes another. A write
//! cannot move to another node, and would have to be refused. So writers and readers are kept on different nodes where
//! possible.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::{Arc, OnceLock};

use fuser::{INodeNo, Notifier};
use nix::libc;
use pactfs_types::op::{Kind, Stat};
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::param::page_size;
use rustix::process::{Pid, test_kill_process};
use tokio::task::spawn_blocking;

use crate::common::access::OpenAccess;
use crate::common::attributes::now_ns;
use crate::common::error::{FuseError, Result};

/// Readers share the pages of a file that has not changed for this long. No answer's truth rests on it.
const FINISHED_AFTER_NS: i64 = 3600 * 1_000_000_000;

/// What we know of the kernel's copy of one node.
pub struct Pages {
    number: INodeNo,
    known: Mutex<KernelPageState>,
    /// Held while its size is being raised. This lock comes before the node's. A truncate must not wait for it, since
    /// the kernel writes back no page meanwhile.
    raising: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct KernelPageState {
    /// The kernel's size is at least this. `None` until a size has been found to tell it.
    raised_bytes: Option<u64>,
    /// Where the write that reached furthest ended. The kernel raises the size that far by itself, but we never learn
    /// when.
    written_bytes: u64,
    cached: Cached,
    /// The thread that may have yet to take in an answer that the kernel cannot disregard.
    forced_by: Option<u32>,
    readers: usize,
    /// Those of them that can write too.
    updaters: usize,
    /// The handles that cannot read, and so cannot map or send either.
    pure_writers: usize,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Cached {
    #[default]
    Nothing,
    WholePages,
    Padding,
}

impl KernelPageState {
    fn size(&self) -> u64 {
        self.raised_bytes.unwrap_or(0).max(self.written_bytes)
    }

    fn may_grow_to(&self, size: u64) -> bool {
        size <= self.size() || self.cached < Cached::Padding
    }

    fn is_forced_by_other_than(&self, thread: u32) -> bool {
        // A thread of a namespace that we cannot see is called 0.
        let lives = |other| Pid::from_raw(other as i32).is_none_or(|pid| test_kill_process(pid) != Err(Errno::SRCH));
        self.forced_by.is_some_and(|other| (other != thread || other == 0) && lives(other))
    }
}

impl Pages {
    pub fn new(number: INodeNo) -> Self {
        Self { number, known: Mutex::default(), raising: Default::default() }
    }

    /// Notes that the file may have shrunk. Call it under the node's lock, where sizes come in their true order.
    pub fn note_size(&self, size: u64) {
        let known = &mut *self.known.lock();
        known.raised_bytes = Some(known.raised_bytes.map_or(size, |raised| raised.min(size)));
        known.written_bytes = known.written_bytes.min(size);
    }

    /// The kernel sets the size itself after a truncate, and drops the pages.
    pub fn note_truncate(&self, size: u64) {
        let known = &mut *self.known.lock();
        (known.raised_bytes, known.written_bytes) = (Some(size), 0);
        known.cached = known.cached.min(Cached::WholePages);
    }

    /// Call this before an answer whose size the kernel takes even if it has since heard of a larger.
    pub fn note_forcing(&self, thread: u32) {
        self.known.lock().forced_by = Some(thread);
    }

    /// Call this before reading the bytes that will fill pages, up to `end`.
    pub fn note_filling(&self, end: u64) {
        let known = &mut *self.known.lock();
        known.cached = known.cached.max(if end > known.size() { Cached::Padding } else { Cached::WholePages });
    }

    /// Call this before answering with fewer bytes than were asked for. The file may have been cut meanwhile.
    pub fn note_padding(&self) {
        self.known.lock().cached = Cached::Padding;
    }

    /// For a write that goes past the cache. Call it under the node's lock, after which pages are filled with its
    /// bytes. Not even the thread that mapped the padding may pass it: any other that has the descriptor may be sending.
    pub fn admit_write(&self, end: u64) -> Result<()> {
        let known = &mut *self.known.lock();
        if !known.may_grow_to(end) {
            tracing::warn!("a write cannot make a file longer while its end is mapped or sent; open it write-only");
            return Err(FuseError(fuser::Errno::ETXTBSY));
        }
        // In the kernel it has waited for whoever forced a size.
        (known.written_bytes, known.forced_by) = (known.written_bytes.max(end), None);
        Ok(())
    }

    /// Counts a new handle, unless it and those that are open might hinder each other and it can go elsewhere.
    pub fn add_handle(&self, access: OpenAccess, stat: &Stat, can_go_elsewhere: bool) -> Result<()> {
        let known = &mut *self.known.lock();
        let is_growing = known.readers > 0 && !known.written_bytes.is_multiple_of(page_size() as u64);
        // A reader that maps it would stop it growing for all on that node. Only a file that looks finished is worth
        // that risk.
        let is_risky = known.readers > 0
            && known.updaters == 0
            && !stat.size.is_multiple_of(page_size() as u64)
            && (known.cached == Cached::Nothing || now_ns().saturating_sub(stat.mtime_ns) < FINISHED_AFTER_NS);
        let clashes = match access {
            OpenAccess { read: false, .. } => known.readers > 0,
            // Those that both read and write stay together, so that their shared mappings agree.
            OpenAccess { write, .. } => known.pure_writers > 0 || (!write && (is_growing || is_risky)),
        };
        if clashes && can_go_elsewhere {
            return Err(FuseError::STALE);
        }
        *if access.read { &mut known.readers } else { &mut known.pure_writers } += 1;
        known.updaters += usize::from(access.read && access.write);
        Ok(())
    }

    pub fn remove_handle(&self, access: OpenAccess) {
        let known = &mut *self.known.lock();
        *if access.read { &mut known.readers } else { &mut known.pure_writers } -= 1;
        known.updaters -= usize::from(access.read && access.write);
        if known.readers == 0 {
            // The next open drops the pages.
            known.cached = Cached::Nothing;
        }
        if known.readers + known.pure_writers == 0 {
            (known.raised_bytes, known.written_bytes) = (Some(known.size()), 0);
        }
    }

    /// Whether a lookup that finds this size had better make another node. If a reader that follows a growing file
    /// shared its node with later readers, one that copied the file would stop that node growing.
    pub fn is_best_left(&self, size: u64) -> bool {
        let known = self.known.lock();
        known.pure_writers > 0 || (known.readers > 0 && known.cached == Cached::Nothing && size > known.size())
    }
}

/// How an everyday mount serves read(2) on a file that was opened only for reading.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum ReadPath {
    /// Each is a request to the mount, and so follows others' changes.
    #[default]
    Direct,
    /// From the page cache, with close-to-open consistency, under the same rules as a mapping.
    Cached,
}

/// The kernel refuses our notifications only if it does not know the node.
#[derive(Default)]
pub struct PageCache {
    pub read_path: ReadPath,
    pub device: Arc<OnceLock<OwnedFd>>,
    pub notifier: OnceLock<Notifier>,
}

impl PageCache {
    pub fn new(read_path: ReadPath) -> Arc<Self> {
        Arc::new(Self { read_path, ..Self::default() })
    }

    /// Readies the kernel for an answer to `thread` that holds `stat`. Gives the size to show, which is smaller than
    /// the stat's if the node may not grow.
    pub async fn grow(&self, pages: &Pages, stat: &Stat, thread: u32) -> u64 {
        if stat.kind != Kind::File || pages.known.lock().raised_bytes >= Some(stat.size) {
            return stat.size;
        }
        let _raising = pages.raising.lock().await;
        self.raise(pages, stat.size, thread).await
    }

    /// Makes a change whose answer holds a stat that the kernel cannot disregard.
    pub async fn change(&self, pages: &Pages, thread: u32, change: impl Future<Output = Result<Stat>>) -> Result<Stat> {
        let _raising = pages.raising.lock().await;
        let stat = change.await?;
        // In the kernel this call has waited for the last one.
        pages.known.lock().forced_by = None;
        let size = if stat.kind == Kind::File { self.raise(pages, stat.size, thread).await } else { stat.size };
        pages.note_forcing(thread);
        Ok(Stat { size, ..stat })
    }

    async fn raise(&self, pages: &Pages, size: u64, thread: u32) -> u64 {
        let old_size = {
            let known = pages.known.lock();
            if known.raised_bytes >= Some(size) {
                return size;
            }
            if size > known.size() && (!known.may_grow_to(size) || known.is_forced_by_other_than(thread)) {
                return known.size();
            }
            known.size()
        };
        // Pages that are filled from here on have all those bytes. This waits for any that is, and so needs a thread.
        let (device, number) = (self.device.clone(), pages.number);
        let raising = spawn_blocking(move || device.get().is_some_and(|device| raise_size(device, number, size)));
        if !raising.await.unwrap_or(false) {
            return old_size.min(size);
        }
        let known = &mut *pages.known.lock();
        known.raised_bytes = known.raised_bytes.max(Some(size));
        size
    }

    pub async fn drop_pages(&self, of_nodes: &[&Pages], bytes: Range<u64>) {
        let has_some = |known: &KernelPageState| known.cached > Cached::Nothing && bytes.start < known.size();
        for pages in of_nodes.iter().filter(|pages| has_some(&pages.known.lock())) {
            let (notifier, number, Range { start, end }) = (self.notifier.get().cloned(), pages.number, bytes.clone());
            _ = spawn_blocking(move || notifier?.inval_inode(number, start as i64, (end - start) as i64).ok()).await;
        }
    }

    /// Has the kernel ask for a stat before it next reads. With no range, this takes no lock that open(2) holds.
    pub fn doubt_stat(&self, pages: &Pages) {
        if let Some(notifier) = self.notifier.get() {
            _ = notifier.inval_inode(pages.number, -1, 0);
        }
    }
}

/// Sends a `FUSE_NOTIFY_STORE` of the last byte, from an address that cannot be read. The kernel raises the size before
/// it copies, so that is all that happens. A real byte that began a page would make a padded page of it.
fn raise_size(device: impl AsFd, number: INodeNo, size: u64) -> bool {
    const NOTIFY_STORE: u32 = 4;
    const HEAD_BYTES: u32 = 40;
    let header = [HEAD_BYTES + 1, NOTIFY_STORE, 0, 0].map(u32::to_ne_bytes);
    let (place, length) = ([number.0, size - 1].map(u64::to_ne_bytes), [1, 0].map(u32::to_ne_bytes));
    let head = [header.as_flattened(), place.as_flattened(), length.as_flattened()].concat();
    let parts = [(head.as_ptr(), head.len()), (std::ptr::null(), 1)]
        .map(|(start, iov_len)| libc::iovec { iov_base: start.cast_mut().cast(), iov_len });
    // SAFETY: the call only reads our memory, and checks each address.
    let written = unsafe { libc::writev(device.as_fd().as_raw_fd(), parts.as_ptr(), 2) };
    written < 0 && io::Error::last_os_error().raw_os_error() == Some(libc::EFAULT)
}
