//! Opening a file that others keep replacing.
//!
//! The kernel opens in two requests, a lookup and an open, and the file may go in between. Told that it is stale, the
//! kernel starts again, but only once. So that second try must not fail: its lookup opens the file on the thread's
//! behalf, which keeps it whatever becomes of its name. Doing so for every lookup would cost a transaction for each.

use std::sync::{Arc, Weak};
use std::time::Duration;

use pactfs_types::op::{Kind, Stat};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::fault::Result;
use crate::file::{OpenFile, Opening};
use crate::nodes::{Name, Node};
use crate::tree::Tree;

/// The second open never comes if the name has gone altogether, or the thread has.
const RETRY_TIME_MAX: Duration = Duration::from_secs(60);

/// The threads that are on their second try, by the kernel's numbers for them.
#[derive(Default)]
pub struct Reservations(Mutex<FxHashMap<u32, Retry>>);

struct Retry {
    begun_at: u64,
    /// Whether it needs a node of its own.
    goes_apart: bool,
    reservation: Option<Reservation>,
}

/// Keeps a file open until it is dropped.
pub struct Reservation {
    tree: Weak<Tree>,
    file: Arc<OpenFile>,
}

impl Reservations {
    /// Notes that a thread's open has found its file gone, or its node in use by those whom it must keep apart from.
    pub fn expect_retry(self: &Arc<Self>, tree: &Tree, thread: u32, goes_apart: bool) {
        let (reservations, begun_at) = (self.clone(), tree.tick());
        self.0.lock().insert(thread, Retry { begun_at, goes_apart, reservation: None });
        tokio::spawn(async move {
            tokio::time::sleep(RETRY_TIME_MAX).await;
            reservations.0.lock().retain(|_, retry| retry.begun_at != begun_at);
        });
    }

    /// As [`Tree::look_up`], but reserves the file if the thread is on its second try.
    pub async fn look_up(&self, tree: &Arc<Tree>, thread: u32, name: &Name) -> Result<(Arc<Node>, Stat)> {
        loop {
            let goes_apart = self.0.lock().get(&thread).map(|retry| retry.goes_apart);
            let (node, stat) = tree.look_up(name, goes_apart == Some(true)).await?;
            if stat.kind != Kind::File || goes_apart.is_none() {
                return Ok((node, stat));
            }
            let opened = async { tree.open(&node, &mut *tree.lock(&node).await?, Opening::default()).await };
            match opened.await {
                Ok(file) => {
                    let reservation = Some(Reservation { tree: Arc::downgrade(tree), file: Arc::new(file) });
                    self.0.lock().entry(thread).and_modify(|retry| retry.reservation = reservation);
                    return Ok((node, stat));
                }
                Err(fault) => tree.give_back(&node, fault)?,
            }
        }
    }

    pub fn is_retrying(&self, thread: u32) -> bool {
        self.0.lock().contains_key(&thread)
    }

    /// Ends a thread's second try, if it is on one.
    pub fn claim(&self, thread: u32, node: &Node) -> Option<Reservation> {
        self.0.lock().remove(&thread)?.reservation.filter(|reserved| reserved.file.node.inode == node.inode)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        // With no runtime the mount has ended, and has closed every file.
        if let Some((tree, runtime)) = self.tree.upgrade().zip(tokio::runtime::Handle::try_current().ok()) {
            let file = self.file.clone();
            runtime.spawn(async move { tree.release(&file).await });
        }
    }
}
