//! Readers that another client's change has parted from their mount's writers.
//!
//! They have a node of their own, which gets what those write to its version as soon as that commits. Writes in place commit early
//! if such a reader asks for the size.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tokio::time::timeout;

use crate::door::DOOR_TIME_MAX;
use crate::moving::Occasion;
use crate::nodes::Node;
use crate::state::State;
use crate::tree::Tree;

impl State {
    fn is_only_read(&self) -> bool {
        self.has_plain_readers() && !self.has_writers() && !self.is_diverged && !self.is_private && !self.shares_pages()
    }

    /// Whether it has missed only appends of the version that `writer` is editing.
    fn keeps_up_with(&self, writer_rewritten: pactfs_types::Position) -> bool {
        let is_as_new = self.base.as_ref().is_some_and(|base| base.stat.changed >= writer_rewritten);
        self.is_only_read() && (is_as_new || self.owes_a_move)
    }
}

impl Tree {
    fn other_nodes(&self, node: &Node) -> impl Iterator<Item = Arc<Node>> {
        self.versions_of(node).into_iter().filter(|it| it.number != node.number && !self.is_transaction)
    }

    /// Call this when an edit in place has committed, and before its node has learnt of the new version.
    pub fn note_rewrite(&self, node: &Node) {
        let rewritten = node.state.lock().stat.rewritten;
        for other in self.other_nodes(node) {
            let is_due = other.state.lock().keeps_up_with(rewritten);
            other.state.lock().owes_a_move = is_due;
            self.look_again_if_due(&other);
        }
    }

    /// For a `close` or `fsync` that has committed something. It may wait for the door.
    pub async fn show_to_other_nodes(self: &Arc<Self>, node: &Node) {
        for other in self.other_nodes(node) {
            _ = timeout(self.timeout / 4, tokio::spawn(self.clone().catch_up_with_own_mount(other))).await;
        }
    }

    /// For a question about the size by `thread`, which may have the kernel's lock on the node.
    pub async fn fetch_own_mounts_writes(self: &Arc<Self>, node: &Arc<Node>, thread: u32) {
        if !node.state.lock().is_only_read() {
            return;
        }
        for writer in self.other_nodes(node).filter(|it| it.state.lock().has_writes_in_place()) {
            let rewritten = writer.state.lock().stat.rewritten;
            if node.state.lock().keeps_up_with(rewritten) {
                self.await_seal(&writer, Some(thread), DOOR_TIME_MAX).await;
                _ = self.commit(&writer).await;
            }
        }
        if node.state.lock().owes_a_move {
            _ = timeout(self.timeout / 4, tokio::spawn(self.clone().catch_up_with_own_mount(node.clone()))).await;
        }
    }

    /// If it fails the upkeep looks again.
    pub async fn catch_up_with_own_mount(self: Arc<Self>, node: Arc<Node>) -> Option<()> {
        let (handle, owes_a_move) = {
            let state = node.state.lock();
            let is_left_behind = state.base.as_ref()?.is_rewritten.load(Ordering::Relaxed) && !state.owes_a_move;
            (state.files.first().filter(|_| state.is_only_read() && !is_left_behind)?.handle, state.owes_a_move)
        };
        let reader = self.file(handle).ok()?;
        if !owes_a_move {
            return self.follow(&node, &reader.grip, None).await;
        }
        let shifting = node.shifting.lock().await;
        if Some(node.state.lock()).is_some_and(|it| it.owes_a_move && it.is_only_read()) {
            drop(self.move_on(&reader, None, Occasion::Lock, false).await.ok()?);
        }
        node.reloading.closed().await;
        drop(shifting);
        self.look_again_if_due(&node);
        None
    }
}
