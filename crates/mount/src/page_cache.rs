//! Coherence of the page cache while a file grows: the kernel's size for a node rises only when that is certain to be safe.
//!
//! On an everyday mount read(2) goes past the cache, but mappings cannot, and on some kernels nor can sendfile(2). They
//! stop at the kernel's own idea of the size. The last page is padded with zeros, and the kernel never says when a
//! thread has finished with a page or an answer. Zeros could thus be taken for data in three ways:
//!
//! | hazard | rule |
//! |---|---|
//! | An answer that changes the size has the kernel zero the rest of the last page, at some later time. | No stat is the first to tell of growth. We drop the padded page and then hand over the last byte, which raises the size at once. |
//! | The kernel takes the size in the answer to a `chmod` or `link` however late that is. | Only a write, which waits in the kernel for that call, may grow the node again. |
//! | A sendfile takes the last page, and only then reads the size. | Where it [uses the cache](Sendfile), a node that has pages does not grow until its readers have closed it. |
//!
//! A node that may not grow with its file is *retired*: the next lookup makes a new one, which has no pages and no past.
//! A write cannot move to another node, so it waits for those readers, or is refused.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use fuser::{Errno, Notifier};
use pactfs_types::op::{Kind, Stat};
use tokio::sync::{Mutex, RwLock, RwLockWriteGuard, watch};
use tokio::task::spawn_blocking;

use crate::fault::{Fault, Result};
use crate::nodes::Node;
use crate::tree::Tree;

/// How long a write waits for readers before it is refused. New readers wait meanwhile.
const READERS_WAIT_MAX: Duration = Duration::from_secs(3);
const PAGE_BYTES_MIN: u64 = 4096;

/// How the kernel serves sendfile(2), splice(2) and copy_file_range(2) from a file that is open for direct I/O.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sendfile {
    Direct,
    Cached,
}

impl Sendfile {
    /// Linux 6.5 began to use the cache, and 7.3 is the first that we have seen not to.
    pub fn of_this_kernel() -> Self {
        let system = rustix::system::uname();
        let release = system.release().to_string_lossy();
        let version: Vec<u32> = release.split(['.', '-']).take(2).flat_map(str::parse).collect();
        match version[..] {
            [major, minor] if !((6, 5)..(7, 3)).contains(&(major, minor)) => Self::Direct,
            _ => Self::Cached,
        }
    }
}

/// What we know of the kernel's copy of one file.
pub struct Pages {
    /// Its size is at least this, and nothing before this is padding.
    sound_bytes: AtomicU64,
    may_exist: AtomicBool,
    /// Set once answers have raised the size of a retired node. It must have no pages from then on.
    is_barred: AtomicBool,
    answers: parking_lot::Mutex<Answers>,
    /// Held while its size is being raised. This lock comes before the node's. A truncate must not wait for it, since the
    /// kernel writes back no page meanwhile.
    is_retired: Mutex<bool>,
    /// The handles that could map or send it.
    readers: watch::Sender<usize>,
    /// Held by a write that waits for those to close.
    door: RwLock<()>,
}

/// The answers that the kernel may not have taken in yet.
#[derive(Clone, Copy, Default)]
struct Answers {
    /// Where the write that reached furthest ended.
    written_bytes: u64,
    last_written: Option<u8>,
    /// Whether one that the kernel cannot disregard has been given since the last write.
    is_size_forced: bool,
}

impl Pages {
    pub fn new(size: u64) -> Self {
        Self {
            sound_bytes: size.into(),
            may_exist: false.into(),
            is_barred: false.into(),
            answers: Default::default(),
            is_retired: Mutex::default(),
            readers: watch::Sender::new(0),
            door: RwLock::default(),
        }
    }

    /// Call this before reading the bytes that will fill any.
    pub fn begin_filling(&self) -> Result<()> {
        self.may_exist.store(true, SeqCst);
        if self.is_barred() { Err(Fault::STALE) } else { Ok(()) }
    }

    /// The kernel sets the size itself after a truncate.
    pub fn note_truncate(&self, size: u64) {
        self.sound_bytes.store(size, SeqCst);
        *self.answers.lock() = Answers { is_size_forced: true, ..Answers::default() };
    }

    /// Notes that the file may have shrunk. Call it under the node's lock, where sizes come in their true order.
    pub fn note_size(&self, size: u64) {
        self.sound_bytes.fetch_min(size, SeqCst);
        let answers = &mut *self.answers.lock();
        if size < answers.written_bytes {
            (answers.written_bytes, answers.last_written) = (size, None);
        }
    }

    /// For a write that goes past the cache, after which the kernel raises the size itself. We never learn when it has
    /// done so, and a stat may get there first: so that must still hand over the last byte.
    fn note_write(&self, end: u64, last: Option<u8>) {
        let answers = &mut *self.answers.lock();
        answers.is_size_forced = false;
        if end >= answers.written_bytes {
            (answers.written_bytes, answers.last_written) = (end, last);
        }
    }

    /// Rules out pages for good, unless there may be some already.
    fn bar(&self) -> bool {
        if !self.is_barred() && !self.may_exist.load(SeqCst) {
            // In this order: a first filling either sees the bar, or is seen.
            self.is_barred.store(true, SeqCst);
            self.is_barred.store(!self.may_exist.load(SeqCst), SeqCst);
        }
        self.is_barred()
    }

    pub fn is_barred(&self) -> bool {
        self.is_barred.load(SeqCst)
    }

    pub async fn add_reader(&self) {
        let _door = self.door.read().await;
        self.readers.send_modify(|readers| *readers += 1);
    }

    /// Opening a file drops its pages, so those of one that has no reader do not matter.
    pub fn remove_reader(&self) {
        self.readers.send_modify(|readers| {
            *readers -= 1;
            self.may_exist.fetch_and(*readers > 0, SeqCst);
        });
    }

    /// The size that the kernel has, or will have once it has taken in our answers to its writes.
    fn size(&self) -> u64 {
        self.sound_bytes.load(SeqCst).max(self.answers.lock().written_bytes)
    }

    fn is_short_of(&self, size: u64) -> bool {
        self.sound_bytes.load(SeqCst) < size
    }
}

/// What to tell the kernel of a file.
pub struct Shown {
    pub stat: Stat,
    /// Whether a lookup must find another node.
    pub is_retired: bool,
}

/// The kernel refuses our notifications only if it does not know the node.
pub struct PageCache {
    /// `None` in a transaction, whose files grow only by writes that go through the cache.
    sendfile: Option<Sendfile>,
    notifier: OnceLock<Notifier>,
}

impl PageCache {
    pub fn new(sendfile: Option<Sendfile>) -> Self {
        Self { sendfile, notifier: OnceLock::new() }
    }

    pub fn connect(&self, notifier: Notifier) {
        self.notifier.get_or_init(|| notifier);
    }

    /// Readies the kernel for an answer that holds `stat`.
    pub async fn show(&self, tree: &Tree, node: &Node, stat: Stat) -> Shown {
        if self.sendfile.is_none() || stat.kind != Kind::File || !node.pages.is_short_of(stat.size) {
            return Shown { stat, is_retired: false };
        }
        let is_retired = &mut *node.pages.is_retired.lock().await;
        let size = self.grow(tree, node, is_retired, stat.size).await;
        Shown { stat: Stat { size, ..stat }, is_retired: *is_retired }
    }

    /// Makes a change whose answer holds a stat. The kernel takes that size even if it has since heard of a larger, and
    /// zeroes what lies beyond, even in a page that is on its way to a reader.
    pub async fn change(&self, tree: &Tree, node: &Node, change: impl Future<Output = Result<Stat>>) -> Result<Stat> {
        if self.sendfile.is_none() {
            return change.await;
        }
        let is_retired = &mut *node.pages.is_retired.lock().await;
        let stat = change.await?;
        if stat.kind != Kind::File {
            return Ok(stat);
        }
        let size = self.grow(tree, node, is_retired, stat.size).await;
        node.pages.answers.lock().is_size_forced = true;
        Ok(Stat { size, ..stat })
    }

    /// Raises the kernel's size to `size`, or else retires the node. Gives the size to show.
    async fn grow(&self, tree: &Tree, node: &Node, is_retired: &mut bool, size: u64) -> u64 {
        let pages = &node.pages;
        if !pages.is_short_of(size) || self.hand_over(tree, node, *is_retired, size).await {
            pages.sound_bytes.fetch_max(size, SeqCst);
            return size;
        }
        *is_retired = true;
        tree.retire(node).await;
        if pages.bar() { size } else { pages.size() }
    }

    /// Hands the kernel the last of `size` bytes, if that is safe.
    async fn hand_over(&self, tree: &Tree, node: &Node, is_retired: bool, size: u64) -> bool {
        let (pages, offset) = (&node.pages, size - 1);
        let Answers { written_bytes, last_written, is_size_forced } = *pages.answers.lock();
        let is_ours = size <= written_bytes;
        // Given the first byte of a page, the kernel takes that and padding for the whole page, and will not ask.
        let makes_page = offset % PAGE_BYTES_MIN == 0;
        let is_cached = self.sendfile == Some(Sendfile::Cached);
        if is_ours && makes_page && is_cached {
            // That page would hold up the next write. The last one raises the size by itself, so void our answer.
            self.doubt_stat(node);
            return true;
        }
        if !is_ours && (is_retired || is_size_forced || (is_cached && makes_page)) {
            return false;
        }
        let last = match last_written {
            // This spares a commit.
            Some(last) if size == written_bytes && !makes_page && !pages.may_exist.load(SeqCst) => vec![last].into(),
            _ => {
                let Some(version) = tree.version_if_open(node).await else { return is_ours };
                let Ok(last) = version.read(offset..size).await else { return is_ours };
                last
            }
        };
        // Pages that are filled from here on have all those bytes.
        if !is_ours && is_cached && pages.may_exist.load(SeqCst) {
            return false;
        }
        self.drop_padding(node).await;
        pages.may_exist.fetch_or(makes_page, SeqCst);
        let number = node.number;
        self.notify(move |kernel| kernel.store(number, offset, &last)).await
    }

    /// Whether a write that goes past the cache may be made now. Ask under the node's lock, after which pages are filled
    /// with that write's bytes.
    pub fn admits(&self, node: &Node, offset: u64, data: &[u8]) -> bool {
        let (pages, end) = (&node.pages, offset + data.len() as u64);
        let must_wait = self.sendfile == Some(Sendfile::Cached) && pages.may_exist.load(SeqCst) && pages.size() < end;
        if !must_wait {
            pages.note_write(end, data.last().copied());
        }
        !must_wait
    }

    /// Waits until the node has no reader. None comes until the result is dropped.
    pub async fn without_readers<'a>(&self, node: &'a Node) -> Result<RwLockWriteGuard<'a, ()>> {
        let (door, mut readers) = (node.pages.door.write().await, node.pages.readers.subscribe());
        if tokio::time::timeout(READERS_WAIT_MAX, readers.wait_for(|&readers| readers == 0)).await.is_err() {
            tracing::warn!("a file that has been mapped or sent cannot grow on this kernel until its readers close it");
            return Err(Fault(Errno::ETXTBSY));
        }
        Ok(door)
    }

    /// Call this before answering a write that went past the cache.
    pub async fn before_written(&self, node: &Node, end: u64) {
        if self.sendfile.is_some() && node.pages.is_short_of(end) {
            let _raising = node.pages.is_retired.lock().await;
            self.drop_padding(node).await;
        }
    }

    async fn drop_padding(&self, node: &Node) {
        if node.pages.may_exist.load(SeqCst) {
            let (number, offset) = (node.number, node.pages.sound_bytes.load(SeqCst) as i64);
            self.notify(move |kernel| kernel.inval_inode(number, offset, 0)).await;
        }
    }

    /// On a thread that can be spared, since this waits for reads of those pages, which the others must answer.
    async fn notify(&self, call: impl FnOnce(&Notifier) -> io::Result<()> + Send + 'static) -> bool {
        let Some(notifier) = self.notifier.get().cloned() else { return false };
        matches!(spawn_blocking(move || call(&notifier)).await, Ok(Ok(())))
    }

    /// Has the kernel disregard the stats that are in flight, and ask for one before it next reads. With no range, this
    /// takes no lock that open(2) holds.
    pub fn doubt_stat(&self, node: &Node) {
        if let Some(notifier) = self.notifier.get() {
            _ = notifier.inval_inode(node.number, -1, 0);
        }
    }
}
