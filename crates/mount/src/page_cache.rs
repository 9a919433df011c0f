//! Keeping the page cache right while a file grows.
//!
//! On an everyday mount read(2) goes past the cache, but mappings and sendfile(2) cannot, and `cp` may use the latter.
//! They stop at the kernel's own idea of the size, and a stat is a poor way to raise that:
//!
//! - The last page is padded with zeros. The kernel raises the size first and drops the page afterwards, and whoever
//!   reads in between takes the zeros for data.
//! - It then zeroes the rest of the new last page, in place. By that time the file may have grown again.
//! - It passes a stat on to the program but keeps its own, if anything has overtaken it.
//!
//! So no answer of ours may be the first to tell the kernel that an open file has grown. We have it drop that page, and
//! then hand it the last byte, which raises the size for certain. Both wait for any read of those pages, which needs
//! the node's lock. docs/mount.md has what this leaves open.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use fuser::Notifier;
use pactfs_types::op::{Kind, Stat};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};

use crate::fault::Result;
use crate::nodes::Node;
use crate::tree::Tree;

/// How long we give the kernel to take in an answer that it cannot disregard. It never says when it has.
const TAKING_TIME: Duration = Duration::from_secs(1);
const PAGE_BYTES_MIN: u64 = 4096;

/// What we know of the kernel's copy of one file.
pub struct Pages {
    /// Its size is at least this, and nothing before this is padding.
    sound_bytes: AtomicU64,
    may_exist: AtomicBool,
    /// The time before which its size must not be raised. This lock comes before the node's. A truncate must not wait
    /// for it, since the kernel writes back no page meanwhile.
    extending: Mutex<Instant>,
}

impl Pages {
    pub fn new(size: u64) -> Self {
        Self { sound_bytes: size.into(), may_exist: false.into(), extending: Instant::now().into() }
    }

    /// Call this before reading the bytes that will fill any.
    pub fn note_filling(&self) {
        self.may_exist.store(true, SeqCst);
    }

    /// The kernel sets the size itself after a truncate.
    pub fn note_truncate(&self, size: u64) {
        self.sound_bytes.store(size, SeqCst);
    }

    /// Also notes that the file may have shrunk.
    fn is_short_of(&self, stat: &Stat) -> bool {
        stat.kind == Kind::File && self.sound_bytes.fetch_min(stat.size, SeqCst) < stat.size
    }
}

/// The kernel refuses these calls only if it does not know the file, and then it has nothing to put right.
#[derive(Default)]
pub struct PageCache(OnceLock<Notifier>);

impl PageCache {
    pub fn connect(&self, notifier: Notifier) {
        self.0.get_or_init(|| notifier);
    }

    pub async fn before_stat(&self, tree: &Tree, node: &Node, stat: &Stat) {
        if node.pages.is_short_of(stat) && !tree.is_transaction() {
            let not_before = node.pages.extending.lock().await;
            self.extend(tree, node, stat, *not_before).await;
        }
    }

    /// Makes a change whose answer holds a stat. The kernel takes that size even if it has since heard of a larger, and
    /// zeroes what lies beyond, even in a page that is on its way to a reader.
    pub async fn change(&self, tree: &Tree, node: &Node, change: impl Future<Output = Result<Stat>>) -> Result<Stat> {
        if tree.is_transaction() {
            return change.await;
        }
        let mut not_before = node.pages.extending.lock().await;
        let stat = change.await?;
        let size = self.extend(tree, node, &stat, *not_before).await.unwrap_or(stat.size);
        *not_before = Instant::now() + TAKING_TIME;
        Ok(Stat { size, ..stat })
    }

    /// Gives the size that the kernel was handed, which may be newer than the stat.
    async fn extend(&self, tree: &Tree, node: &Node, stat: &Stat, not_before: Instant) -> Option<u64> {
        if !node.pages.is_short_of(stat) {
            return None;
        }
        if node.pages.may_exist.load(SeqCst) && Instant::now() < not_before {
            sleep_until(not_before).await;
        }
        // Opening a file drops its pages, so those of one that is not open do not matter.
        let version = tree.version_if_open(node).await?;
        let (number, offset) = (node.number, version.size.checked_sub(1)?);
        let last = version.read(offset..version.size).await;
        self.drop_padding(node).await;
        let last = last.ok()?;
        if offset % PAGE_BYTES_MIN == 0 {
            // The kernel takes that byte and padding for the whole page, and will not ask.
            node.pages.note_filling();
        }
        self.notify(move |kernel| kernel.store(number, offset, &last)).await.then(|| {
            node.pages.sound_bytes.fetch_max(version.size, SeqCst);
            version.size
        })
    }

    /// For a write that went past the cache, after which the kernel raises the size itself.
    pub async fn before_written(&self, node: &Node, end: u64) {
        if node.pages.sound_bytes.load(SeqCst) >= end {
            return;
        }
        let _extending = node.pages.extending.lock().await;
        if node.pages.may_exist.load(SeqCst) {
            // We never learn when it has done so, and a stat may get there first: so that must extend it too.
            self.drop_padding(node).await;
        } else {
            node.pages.sound_bytes.fetch_max(end, SeqCst);
        }
    }

    async fn drop_padding(&self, node: &Node) {
        if node.pages.may_exist.load(SeqCst) {
            let (number, offset) = (node.number, node.pages.sound_bytes.load(SeqCst) as i64);
            self.notify(move |kernel| kernel.inval_inode(number, offset, 0)).await;
        }
    }

    /// On a thread that can be spared, since the others must answer the reads that this waits for.
    async fn notify(&self, call: impl FnOnce(&Notifier) -> io::Result<()> + Send + 'static) -> bool {
        let Some(notifier) = self.0.get().cloned() else { return false };
        matches!(spawn_blocking(move || call(&notifier)).await, Ok(Ok(())))
    }

    /// Has the kernel ask for a stat before it next reads. With no range, this takes no lock that open(2) holds.
    pub fn doubt_stat(&self, node: &Node) {
        if let Some(notifier) = self.0.get() {
            _ = notifier.inval_inode(node.number, -1, 0);
        }
    }
}
