//! Coherence of the page cache while a file grows: the kernel's size for a node rises only when that is certain to be safe.
//!
//! On an everyday mount read(2) goes past the cache, but mappings and sendfile(2) cannot. They stop at the kernel's own
//! idea of the size. The last page is padded with zeros, and the kernel never says when a thread has finished with a page
//! or an answer. Zeros could thus be taken for data in three ways:
//!
//! | hazard | rule |
//! |---|---|
//! | A sendfile takes the last page, and only then reads the size. | A node that has a padded page does not grow until its readers have closed it. |
//! | An answer that changes the size has the kernel zero the rest of the last page, at some later time. | No stat is the first to tell of growth. A notification raises the size at once, and voids the stats in flight. |
//! | The kernel takes the size in the answer to a `chmod` or `link` however late that is. | The node does not grow until the thread that asked has been heard from again, or has ended. |
//!
//! A node that may not grow with its file keeps its size, and is *retired*: the next lookup makes another. A write cannot
//! move to another node, and would have to be refused. So writers and readers are kept on different nodes where possible.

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

use crate::attributes::now_ns;
use crate::fault::{Fault, Result};
use crate::file::Access;
use crate::nodes::Node;

/// Readers share the pages of a file that has not changed for this long. No answer's truth rests on it.
const FINISHED_AFTER_NS: i64 = 3600 * 1_000_000_000;

/// What we know of the kernel's copy of one node.
#[derive(Default)]
pub struct Pages {
    facts: Mutex<Facts>,
    /// Held while its size is being raised. This lock comes before the node's. A truncate must not wait for it, since the
    /// kernel writes back no page meanwhile.
    raising: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Facts {
    /// The kernel's size is at least this. `None` until a size has been found to tell it.
    raised_bytes: Option<u64>,
    /// Where the write that reached furthest ended. The kernel raises the size that far by itself, but we never learn when.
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

impl Facts {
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
    /// Notes that the file may have shrunk. Call it under the node's lock, where sizes come in their true order.
    pub fn note_size(&self, size: u64) {
        let facts = &mut *self.facts.lock();
        facts.raised_bytes = Some(facts.raised_bytes.map_or(size, |raised| raised.min(size)));
        facts.written_bytes = facts.written_bytes.min(size);
    }

    /// The kernel sets the size itself after a truncate, and drops the pages.
    pub fn note_truncate(&self, size: u64) {
        let facts = &mut *self.facts.lock();
        (facts.raised_bytes, facts.written_bytes) = (Some(size), 0);
        facts.cached = facts.cached.min(Cached::WholePages);
    }

    /// Call this before an answer whose size the kernel takes even if it has since heard of a larger.
    pub fn note_forcing(&self, thread: u32) {
        self.facts.lock().forced_by = Some(thread);
    }

    /// Call this before reading the bytes that will fill pages, up to `end`.
    pub fn note_filling(&self, end: u64) {
        let facts = &mut *self.facts.lock();
        facts.cached = facts.cached.max(if end > facts.size() { Cached::Padding } else { Cached::WholePages });
    }

    /// For a write that goes past the cache. Call it under the node's lock, after which pages are filled with its bytes.
    pub fn admit_write(&self, end: u64) -> Result<()> {
        let facts = &mut *self.facts.lock();
        if !facts.may_grow_to(end) {
            tracing::warn!("a write cannot make a file longer while its end is mapped or sent; open it write-only");
            return Err(Fault(fuser::Errno::ETXTBSY));
        }
        // In the kernel it has waited for whoever forced a size.
        (facts.written_bytes, facts.forced_by) = (facts.written_bytes.max(end), None);
        Ok(())
    }

    /// Counts a new handle, unless it and those that are open might hinder each other and it can go elsewhere.
    pub fn add_handle(&self, access: Access, stat: &Stat, can_go_elsewhere: bool) -> Result<()> {
        let facts = &mut *self.facts.lock();
        let is_growing = facts.readers > 0 && !facts.written_bytes.is_multiple_of(page_size() as u64);
        // One who maps it would end its growth for all on his node. Only a file that looks finished is worth that risk.
        let is_risky = facts.readers > 0
            && facts.updaters == 0
            && !stat.size.is_multiple_of(page_size() as u64)
            && (facts.cached == Cached::Nothing || now_ns().saturating_sub(stat.mtime_ns) < FINISHED_AFTER_NS);
        let clashes = match access {
            Access { read: false, .. } => facts.readers > 0,
            // Those that both read and write stay together, so that their shared mappings agree.
            Access { write, .. } => facts.pure_writers > 0 || (!write && (is_growing || is_risky)),
        };
        if clashes && can_go_elsewhere {
            return Err(Fault::STALE);
        }
        *if access.read { &mut facts.readers } else { &mut facts.pure_writers } += 1;
        facts.updaters += usize::from(access.read && access.write);
        Ok(())
    }

    pub fn remove_handle(&self, access: Access) {
        let facts = &mut *self.facts.lock();
        *if access.read { &mut facts.readers } else { &mut facts.pure_writers } -= 1;
        facts.updaters -= usize::from(access.read && access.write);
        if facts.readers == 0 {
            // The next open drops the pages.
            facts.cached = Cached::Nothing;
        }
        if facts.readers + facts.pure_writers == 0 {
            (facts.raised_bytes, facts.written_bytes) = (Some(facts.size()), 0);
        }
    }

    /// Whether a lookup that finds this size had better make another node. If a reader who follows a growing file shared
    /// his with later ones, a copy that one of them made would end its growth.
    pub fn is_best_left(&self, size: u64) -> bool {
        let facts = self.facts.lock();
        facts.pure_writers > 0 || (facts.readers > 0 && facts.cached == Cached::Nothing && size > facts.size())
    }
}

/// The kernel refuses our notifications only if it does not know the node.
#[derive(Default)]
pub struct PageCache {
    pub device: Arc<OnceLock<OwnedFd>>,
    pub notifier: OnceLock<Notifier>,
}

impl PageCache {
    /// Readies the kernel for an answer to `thread` that holds `stat`. Gives the size to show, which is smaller than the
    /// stat's if the node may not grow.
    pub async fn grow(&self, node: &Node, stat: &Stat, thread: u32) -> u64 {
        if stat.kind != Kind::File || node.pages.facts.lock().raised_bytes >= Some(stat.size) {
            return stat.size;
        }
        let _raising = node.pages.raising.lock().await;
        self.raise(node, stat.size, thread).await
    }

    /// Makes a change whose answer holds a stat that the kernel cannot disregard.
    pub async fn change(&self, node: &Node, thread: u32, change: impl Future<Output = Result<Stat>>) -> Result<Stat> {
        let _raising = node.pages.raising.lock().await;
        let stat = change.await?;
        // In the kernel this call has waited for the last one.
        node.pages.facts.lock().forced_by = None;
        let size = if stat.kind == Kind::File { self.raise(node, stat.size, thread).await } else { stat.size };
        node.pages.note_forcing(thread);
        Ok(Stat { size, ..stat })
    }

    async fn raise(&self, node: &Node, size: u64, thread: u32) -> u64 {
        let old_size = {
            let facts = node.pages.facts.lock();
            if facts.raised_bytes >= Some(size) {
                return size;
            }
            if size > facts.size() && (!facts.may_grow_to(size) || facts.is_forced_by_other_than(thread)) {
                return facts.size();
            }
            facts.size()
        };
        // Pages that are filled from here on have all those bytes. This waits for any that is, and so needs a thread.
        let (device, number) = (self.device.clone(), node.number);
        let raising = spawn_blocking(move || device.get().is_some_and(|device| raise_size(device, number, size)));
        if !raising.await.unwrap_or(false) {
            return old_size.min(size);
        }
        let facts = &mut *node.pages.facts.lock();
        facts.raised_bytes = facts.raised_bytes.max(Some(size));
        size
    }

    pub async fn drop_pages(&self, nodes: &[Arc<Node>], bytes: Range<u64>) {
        let has_some = |facts: &Facts| facts.cached > Cached::Nothing && bytes.start < facts.size();
        for node in nodes.iter().filter(|node| has_some(&node.pages.facts.lock())) {
            let (notifier, number, Range { start, end }) = (self.notifier.get().cloned(), node.number, bytes.clone());
            _ = spawn_blocking(move || notifier?.inval_inode(number, start as i64, (end - start) as i64).ok()).await;
        }
    }

    /// Has the kernel ask for a stat before it next reads. With no range, this takes no lock that open(2) holds.
    pub fn doubt_stat(&self, node: &Node) {
        if let Some(notifier) = self.notifier.get() {
            _ = notifier.inval_inode(node.number, -1, 0);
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
