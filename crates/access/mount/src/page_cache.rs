//! Cache coherence by invalidation, for the kernel's pages and size of each file on an everyday mount.
//!
//! read(2) and write(2) go past the page cache, but mappings and sendfile(2) cannot. A file has one node, so the kernel
//! keeps the programs of one mount in agreement. What others commit it must hear from us: a file that has pages is polled,
//! and they are all dropped when it has changed. The kernel first writes back those that were stored to: see `stores`.
//! While they can be, others' commits wait until they have gone: see `tenure`.
//!
//! Growth needs more care, since the last page is padded with zeros that must not be taken for data.
//!
//! | hazard | rule |
//! |---|---|
//! | Told a larger size in an answer, the kernel shows it first and drops the page afterwards. | No answer is the first to tell of growth. We drop the page, and then raise the size by a notification. |
//! | The kernel takes the size in the answer to a `chmod`, `link` or truncate however late that is, and zeroes what lies beyond. | The size is not raised until the thread that asked has been heard from again, or has ended, or has had a second. |
//! | A notification voids the stats in flight, and only an answer can lower the size. | None is sent before an answer that lowers it. The kernel then drops the pages by itself. |
//! | A short answer to a read lowers the size too. Voided, it leaves zeros from the true end to the old one. | None is sent while such a read is in flight. |
//!
//! The kernel never says when a thread has finished with a page. One that stalls in sendfile(2), between taking the last
//! page and reading the size, can thus still copy padding.

use std::ffi::CStr;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::{INodeNo, Notifier};
use nix::libc;
use pactfs_types::op::{Kind, Stat};
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::param::page_size;
use rustix::process::{Pid, test_kill_process};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::fault::{FuseError, Result};
use crate::nodes::Node;
use crate::stores::{Stores, Twins};

/// How long a thread is given to take in an answer that the kernel cannot disregard.
const TAKING_TIME_MAX: Duration = Duration::from_secs(1);
/// How long a thread is given to enter the kernel, where `/proc` does not say whether it has.
const ENTERING_TIME: Duration = Duration::from_millis(100);
/// How long a thread is given to take in the removal of a link.
const UNLINKING_TIME: Duration = Duration::from_millis(50);
const TAKING_POLL_TIME: Duration = Duration::from_millis(2);

/// What we know of the kernel's copy of one file.
pub struct Pages {
    facts: Mutex<KernelPageState>,
    /// Held while pages are dropped or the size is raised. This lock comes before the node's. A truncate must not wait for
    /// it, since the kernel writes back no page meanwhile.
    mending: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct KernelPageState {
    /// The file's own.
    size: u64,
    /// The kernel's size is at least this, and no padding lies before it.
    sound_bytes: u64,
    /// The kernel's size is at most this.
    told_bytes: u64,
    may_have_pages: bool,
    /// Where each read that is filling some ends.
    fill_ends: Vec<u64>,
    /// Whether the file has changed since they were last dropped.
    is_stale: bool,
    /// Whether it has had pages since it was last closed by all.
    needs_polling: bool,
    is_polled: bool,
    /// The thread that may have yet to take in an answer that the kernel cannot disregard, and since when.
    forced: Option<(u32, Instant)>,
    /// The thread that last removed one of its links, and when.
    unlinked: Option<(u32, Instant)>,
    /// The handles that can both read and write, and so map for writing. Opening the first drops the pages.
    updaters: usize,
    twins: Twins,
    /// What the kernel's size was to be raised to when the lease was taken, unless the file has shrunk since.
    leased_bytes: u64,
}

impl KernelPageState {
    fn is_being_lowered(&self) -> bool {
        self.size < self.told_bytes && self.fill_ends.iter().any(|&end| end > self.size)
    }

    fn must_wait_to_grow(&self, thread: u32) -> bool {
        // A thread of a namespace that we cannot see is called 0.
        let lives = |other| Pid::from_raw(other as i32).is_none_or(|pid| test_kill_process(pid) != Err(Errno::SRCH));
        let is_pending = |(other, since): (u32, Instant)| {
            (other != thread || other == 0) && since.elapsed() < TAKING_TIME_MAX && lives(other)
        };
        self.sound_bytes < self.size && self.forced.is_some_and(is_pending)
    }
}

/// A read that fills pages. Drop it once it has been answered.
pub struct Filling {
    node: Arc<Node>,
    pages: Range<u64>,
    /// Where the answer ends, if that is before the pages do.
    short_end: Option<u64>,
}

impl Filling {
    pub fn begin(node: Arc<Node>, pages: Range<u64>) -> Self {
        let mut facts = node.pages.facts.lock();
        facts.needs_polling = true;
        facts.fill_ends.push(pages.end);
        drop(facts);
        Self { node, pages, short_end: None }
    }

    /// Call this before reading the bytes.
    pub fn note_admitted(&self) {
        self.node.pages.facts.lock().may_have_pages = true;
    }

    /// Call this before the kernel has the bytes. If it `has_waited` for a lease, pages may have been dropped meanwhile, which
    /// voids it. Should it have to lower the size it then fails, if it is read-ahead, and the kernel asks again.
    pub fn note_served(&mut self, parts: &[Bytes], has_waited: bool) -> Result<()> {
        let facts = &mut *self.node.pages.facts.lock();
        let end = self.pages.start + parts.iter().map(|part| part.len() as u64).sum::<u64>();
        if end < self.pages.end && has_waited && facts.size < facts.told_bytes {
            if self.pages.end - self.pages.start > page_size() as u64 {
                return Err(FuseError(fuser::Errno::EAGAIN));
            }
            facts.is_stale = true;
        } else if end < self.pages.end {
            self.short_end = Some(end);
        }
        if facts.updaters > 0 {
            facts.twins.note_served(self.pages.clone(), &parts.concat());
        }
        Ok(())
    }
}

impl Drop for Filling {
    fn drop(&mut self) {
        let facts = &mut *self.node.pages.facts.lock();
        if let Some(place) = facts.fill_ends.iter().position(|&end| end == self.pages.end) {
            facts.fill_ends.swap_remove(place);
        }
        if let Some(end) = self.short_end {
            facts.told_bytes = facts.told_bytes.min(end.max(facts.size));
        }
    }
}

impl Pages {
    pub fn new(size: u64) -> Self {
        let facts = KernelPageState { size, sound_bytes: size, told_bytes: size, ..KernelPageState::default() };
        Self { facts: facts.into(), mending: Default::default() }
    }

    /// Call this under the node's lock, where sizes come in their true order.
    pub fn note_state(&self, size: u64, has_changed: bool) {
        let facts = &mut *self.facts.lock();
        (facts.size, facts.sound_bytes) = (size, facts.sound_bytes.min(size));
        facts.leased_bytes = facts.leased_bytes.min(size);
        facts.is_stale |= has_changed && facts.may_have_pages;
    }

    /// The kernel sets the size itself after a truncate, and drops the pages if that changes it.
    pub fn note_truncate(&self, size: u64) {
        let facts = &mut *self.facts.lock();
        (facts.size, facts.sound_bytes, facts.told_bytes) = (size, size, size);
        facts.leased_bytes = facts.leased_bytes.min(size);
    }

    /// Call this before an answer whose size the kernel takes even if it has since heard of a larger.
    pub fn note_forcing(&self, thread: u32) {
        self.facts.lock().forced = Some((thread, Instant::now()));
    }

    /// Call this under the node's lock.
    pub fn note_unlinked(&self, thread: u32) {
        self.facts.lock().unlinked = Some((thread, Instant::now()));
    }

    /// The kernel takes one from its count of links after a removal, even if a stat has told it the new count. At 0 it refuses to
    /// link the file. It disregards a stat that is answered later, but does not say when that is.
    pub async fn wait_for_unlinking(&self, thread: u32) {
        let unlinked = self.facts.lock().unlinked.filter(|&(other, _)| other != thread);
        if let Some(left) = unlinked.and_then(|(_, at)| UNLINKING_TIME.checked_sub(at.elapsed())) {
            tokio::time::sleep(left).await;
        }
    }

    /// Says whether the caller must start to poll the file, since nobody else does.
    pub fn claim_polling(&self) -> bool {
        !std::mem::replace(&mut self.facts.lock().is_polled, true)
    }

    /// Also says whether the kernel has left out bytes of the last page, not knowing that the file has them.
    pub fn find_stores(&self, offset: u64, written_back: &[u8]) -> (Stores, bool) {
        let (facts, end) = (&mut *self.facts.lock(), offset + written_back.len() as u64);
        (facts.twins.compare(offset, written_back), end < facts.leased_bytes && !end.is_multiple_of(page_size() as u64))
    }

    /// A transaction cannot have pages dropped, so there the oldest of too many are left without twins.
    pub fn note_served_in_transaction(&self, pages: Range<u64>, parts: &[Bytes]) {
        self.edit_twins_in_transaction(|twins| twins.note_served(pages, &parts.concat()));
    }

    /// There the kernel has made a write in its pages too.
    pub fn note_written_in_transaction(&self, offset: u64, data: &[u8]) {
        self.edit_twins_in_transaction(|twins| twins.note_written(offset, data));
    }

    fn edit_twins_in_transaction(&self, edit: impl FnOnce(&mut Twins)) {
        let facts = &mut *self.facts.lock();
        if facts.updaters > 0 {
            edit(&mut facts.twins);
            facts.twins.begin_evicting();
            facts.twins.end_dropping();
        }
    }

    pub fn told_bytes(&self) -> u64 {
        self.facts.lock().told_bytes
    }

    pub fn may_have_pages(&self) -> bool {
        self.facts.lock().may_have_pages
    }

    /// All have gone, and fills must be [admitted](Filling::note_admitted) anew.
    pub fn note_dropped(&self) {
        let facts = &mut *self.facts.lock();
        (facts.may_have_pages, facts.is_stale) = (false, false);
    }

    pub fn has_updaters(&self) -> bool {
        self.facts.lock().updaters > 0
    }

    pub fn is_polled(&self) -> bool {
        self.facts.lock().is_polled
    }

    /// Once this has said no, the poller must end.
    pub fn keep_polling(&self) -> bool {
        let facts = &mut *self.facts.lock();
        facts.is_polled = facts.needs_polling;
        facts.is_polled
    }

    /// Whether the kernel may think the file longer than it is.
    pub fn has_shrunk(&self) -> bool {
        let facts = self.facts.lock();
        facts.size < facts.told_bytes
    }

    pub fn add_updater(&self) {
        self.facts.lock().updaters += 1;
    }

    pub fn remove_updater(&self) {
        let facts = &mut *self.facts.lock();
        facts.updaters -= 1;
        if facts.updaters == 0 {
            facts.twins = Twins::default();
        }
    }

    /// Nobody has the file open, and the next open drops the pages.
    pub fn note_closed(&self) {
        let facts = &mut *self.facts.lock();
        (facts.may_have_pages, facts.is_stale, facts.needs_polling) = (false, false, false);
    }
}

/// Its notifications wait for reads and write-backs, so the caller must not hold the node's lock. The kernel refuses them
/// only if it does not know the node.
#[derive(Default)]
pub struct PageCache {
    pub device: Arc<OnceLock<OwnedFd>>,
    pub notifier: OnceLock<Notifier>,
}

impl PageCache {
    /// Readies the kernel for an answer to `thread` that holds `stat`.
    pub async fn before_stat(&self, node: &Node, stat: &Stat, thread: u32) {
        if stat.kind == Kind::File && !node.pages.has_shrunk() {
            self.mend(node, thread).await;
        }
        let facts = &mut *node.pages.facts.lock();
        facts.told_bytes = stat.size.max(facts.size.min(facts.told_bytes));
    }

    /// Makes the kernel's pages and size as new as what we know of the file, unless that takes a smaller size.
    pub async fn mend(&self, node: &Node, thread: u32) {
        loop {
            let mending = node.pages.mending.lock().await;
            let may_void = node.pages.facts.lock().is_being_lowered();
            if !may_void && self.try_to_mend(node, thread).await {
                return;
            }
            drop(mending);
            tokio::time::sleep(TAKING_POLL_TIME).await;
        }
    }

    /// Makes a change whose answer holds a stat that the kernel cannot disregard.
    pub async fn change(&self, node: &Node, thread: u32, change: impl Future<Output = Result<Stat>>) -> Result<Stat> {
        let _mending = node.pages.mending.lock().await;
        // In the kernel this call has waited for the last one.
        node.pages.facts.lock().forced = None;
        let stat = change.await?;
        if stat.kind != Kind::File {
            return Ok(stat);
        }
        self.try_to_mend(node, thread).await;
        let facts = &mut *node.pages.facts.lock();
        let size = facts.sound_bytes.max(stat.size.min(facts.size));
        (facts.told_bytes, facts.forced) = (size, Some((thread, Instant::now())));
        Ok(Stat { size, ..stat })
    }

    /// For a write that went past the cache, after which the kernel raises the size itself. We never learn when.
    pub async fn before_written(&self, node: &Node, bytes: Range<u64>) {
        let start = {
            let facts = &mut *node.pages.facts.lock();
            // In the kernel it has waited for whoever forced a size.
            (facts.told_bytes, facts.forced) = (facts.told_bytes.max(bytes.end), None);
            if !facts.needs_polling {
                return;
            }
            if bytes.end > facts.sound_bytes { bytes.start.min(facts.sound_bytes) } else { bytes.start }
        };
        // The kernel dropped them before the write, but they may have been filled again since.
        self.drop_pages(node, start, bytes.end - start).await;
    }

    /// For a file that has no pages, and fills that wait. The kernel writes back nothing past the size that it knows.
    pub async fn grow_before_fills(&self, node: &Node) {
        while node.pages.facts.lock().must_wait_to_grow(0) {
            tokio::time::sleep(TAKING_POLL_TIME).await;
        }
        let size = {
            let facts = &mut *node.pages.facts.lock();
            facts.leased_bytes = facts.size;
            if facts.sound_bytes >= facts.size {
                return;
            }
            // Beforehand, since we cannot wait for `mending`, whose holder may be waiting for one of those fills.
            (facts.sound_bytes, facts.told_bytes) = (facts.size, facts.told_bytes.max(facts.size));
            facts.size
        };
        let (device, number, (begin, has_begun)) = (self.device.clone(), node.number, oneshot::channel());
        let mut raising = spawn_blocking(move || {
            _ = begin.send(rustix::fs::readlink("/proc/thread-self", []));
            device.get().is_some_and(|device| raise_size(device, number, size))
        });
        let thread = has_begun.await.ok().and_then(|thread| thread.ok());
        // With the size raised, it goes on to wait for the last page. If we are too early, a write-back shows it.
        while timeout(TAKING_POLL_TIME, &mut raising).await.is_err() {
            match thread.as_deref().and_then(sleeps_in_writev) {
                Some(false) => {}
                Some(true) => return,
                None => return drop(timeout(ENTERING_TIME, raising).await),
            }
        }
    }

    /// Has the kernel write back what was stored through mappings.
    pub async fn write_back(&self, node: &Node) {
        self.drop_pages(node, 0, 0).await;
    }

    /// The caller holds `mending`. False if the size may not be raised yet.
    async fn try_to_mend(&self, node: &Node, thread: u32) -> bool {
        let facts = || node.pages.facts.lock();
        let (size, sound_bytes, is_stale, may_have_pages, must_wait) = {
            let facts = &mut *facts();
            let (is_stale, may_have_pages) = (std::mem::take(&mut facts.is_stale), facts.may_have_pages);
            if is_stale {
                facts.may_have_pages = false;
                facts.twins.begin_dropping();
            }
            (facts.size, facts.sound_bytes, is_stale, may_have_pages, facts.must_wait_to_grow(thread))
        };
        // Pages that are filled from here on have all the bytes up to `size`.
        if is_stale {
            self.drop_pages(node, 0, 0).await;
            facts().twins.end_dropping();
        } else if may_have_pages && sound_bytes < size && !must_wait {
            self.drop_pages(node, sound_bytes, 0).await;
        }
        let evicted = facts().twins.begin_evicting();
        for pages in evicted {
            self.drop_pages(node, pages.start, pages.end - pages.start).await;
        }
        facts().twins.end_dropping();
        if must_wait {
            return false;
        }
        // A truncate does not wait for us.
        let size = size.min(facts().size);
        if facts().sound_bytes < size {
            let (device, number) = (self.device.clone(), node.number);
            let raising = spawn_blocking(move || device.get().is_some_and(|device| raise_size(device, number, size)));
            if raising.await.unwrap_or(false) {
                let facts = &mut *facts();
                facts.sound_bytes = facts.sound_bytes.max(size.min(facts.size));
                facts.told_bytes = facts.told_bytes.max(size);
            }
        }
        true
    }

    /// No bytes stands for all the rest. It takes a thread that can be spared, since the others answer what it waits for.
    pub async fn drop_pages(&self, node: &Node, offset: u64, bytes: u64) {
        let (notifier, number) = (self.notifier.get().cloned(), node.number);
        _ = spawn_blocking(move || notifier?.inval_inode(number, offset as i64, bytes as i64).ok()).await;
    }

    /// Has the kernel ask for a stat before it next reads. With no range, this takes no lock that open(2) holds.
    pub fn doubt_stat(&self, node: &Node) {
        if let Some(notifier) = self.notifier.get() {
            _ = notifier.inval_inode(node.number, -1, 0);
        }
    }
}

/// `thread` is its folder's path within `/proc`. One that is only waiting for a processor is called running there.
fn sleeps_in_writev(thread: &CStr) -> Option<bool> {
    let call = std::fs::read_to_string(format!("/proc/{}/syscall", thread.to_str().ok()?)).ok()?;
    Some(call.split(' ').next()?.parse() == Ok(libc::SYS_writev))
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
