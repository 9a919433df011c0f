//! Keeping the page cache right while a file grows.
//!
//! On an everyday mount read(2) goes past the cache, but mappings and sendfile(2) cannot, and `cp` may use the latter.
//! They stop at the kernel's own idea of the size, and a stat is a poor way to raise that:
//!
//! - The last page is padded with zeros. The kernel raises the size first and drops the page afterwards, and whoever
//!   reads in between takes the zeros for data.
//! - It passes a stat on to the program but keeps its own, if anything has overtaken it.
//!
//! So before the kernel hears that an open file has grown, we have it drop that page, and then hand it the last byte,
//! which raises the size for certain. Both wait for any read of those pages, which needs the node's lock.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use fuser::Notifier;
use pactfs_types::op::{Kind, Stat};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use crate::nodes::Node;
use crate::tree::Tree;

/// What we know of the kernel's copy of one file.
pub struct Pages {
    /// Its size is at least this, and nothing before this is padding.
    sound_bytes: AtomicU64,
    may_exist: AtomicBool,
    extending: Mutex<()>,
}

impl Pages {
    pub fn new(size: u64) -> Self {
        Self { sound_bytes: size.into(), may_exist: false.into(), extending: Mutex::default() }
    }

    /// Call this before reading the bytes that will fill any.
    pub fn note_filling(&self) {
        self.may_exist.store(true, SeqCst);
    }

    /// The kernel sets the size itself after a truncate.
    pub fn note_truncate(&self, size: u64) {
        self.sound_bytes.store(size, SeqCst);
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
        let has_grown = node.pages.sound_bytes.fetch_min(stat.size, SeqCst) < stat.size;
        if !has_grown || stat.kind != Kind::File || tree.is_transaction() {
            return;
        }
        let _extending = node.pages.extending.lock().await;
        if node.pages.sound_bytes.load(SeqCst) >= stat.size {
            return;
        }
        // Opening a file drops its pages, so those of one that is not open do not matter.
        let Some(version) = tree.version_if_open(node).await.filter(|version| version.size > 0) else { return };
        let last = version.read(version.size - 1..version.size).await;
        self.drop_padding(node).await;
        if let Ok(last) = last {
            node.pages.note_filling();
            let (number, offset) = (node.number, version.size - 1);
            if self.notify(move |kernel| kernel.store(number, offset, &last)).await {
                node.pages.sound_bytes.fetch_max(version.size, SeqCst);
            }
        }
    }

    /// For a write that went past the cache, after which the kernel raises the size itself.
    pub async fn before_written(&self, node: &Node, end: u64) {
        if node.pages.sound_bytes.load(SeqCst) < end {
            self.drop_padding(node).await;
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
