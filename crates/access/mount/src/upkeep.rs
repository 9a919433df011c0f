//! What a mount does unasked: committing old layers, settling for a transaction's commands, and ending.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;

use crate::door::Errand;
use crate::nodes::Node;
use crate::tree::Tree;

const LAYER_AGE_MAX: Duration = Duration::from_secs(5);
const UPKEEP_GAP: Duration = Duration::from_millis(250);

impl Tree {
    pub async fn keep_up(this: Weak<Self>) -> Option<()> {
        loop {
            tokio::time::sleep(UPKEEP_GAP).await;
            let this = this.upgrade()?;
            this.threads.forget_old();
            this.nodes.lock().forget_old_notes();
            let pins_small_files = this.openings.end_burst_if_due();
            for node in this.active_nodes() {
                let (is_old, is_waiting) = {
                    let state = node.state.lock();
                    let is_old = state.open.as_ref().is_some_and(|layer| layer.begun.elapsed() >= LAYER_AGE_MAX);
                    // In an outage it would only make more layers. A transaction's would be no safer, and make smaller blocks.
                    let is_old = is_old && !this.is_transaction && state.is_dirty() && state.sealed.is_empty();
                    (is_old, !state.sealed.is_empty() && state.loss.is_none())
                };
                if is_old || is_waiting {
                    this.drain_soon(&node, is_old);
                } else {
                    this.tidy(&node);
                    if pins_small_files || !node.state.lock().is_only_in_memory() {
                        this.look_again_if_due(&node);
                    } else {
                        tokio::spawn(this.clone().pin_if_changed(node));
                    }
                }
            }
        }
    }

    /// Lets a transaction's commands see all that has been written. Failures are left for the writers to hear of.
    pub async fn settle(self: &Arc<Self>) {
        self.own_folders.end().await;
        let settle = async |node: Arc<Node>| {
            // Its requests also come after the `RELEASE` of any file that has been closed.
            if node.state.lock().has_writers() {
                _ = self.door.visit(&node, Errand::Collect).await;
            }
            _ = self.flush(&node, None).await;
        };
        join_all(self.active_nodes().into_iter().map(settle)).await;
        self.lower_guards().await;
    }

    /// The files that may be mapped for writing.
    pub fn mapped_files(&self) -> Vec<Arc<Node>> {
        self.active_nodes().into_iter().filter(|node| node.state.lock().may_have_stores()).collect()
    }

    /// Resolves when there are no [`Self::mapped_files`]. The kernel releases a handle only after its last write-back.
    pub async fn unmapped(&self) {
        loop {
            let closed = self.closed.notified();
            if self.mapped_files().is_empty() {
                return;
            }
            closed.await;
        }
    }

    /// Commits every file, and takes no more writes. Unless it `is_served` the kernel has let go, and has written all pages back.
    pub async fn end(self: &Arc<Self>, is_served: bool) {
        self.is_ending.store(true, Ordering::SeqCst);
        let gather = async |node: Arc<Node>| {
            let collected = if is_served { self.collect_stores(&node).await } else { Ok(()) };
            if let Err(fault) = self.seal_between_writes(&node, None).await.and(collected) {
                _ = self.commit(&node).await;
                self.lose(&node, fault);
            }
        };
        join_all(self.active_nodes().into_iter().filter(|node| !node.state.lock().is_private).map(gather)).await;
        self.has_ended.store(true, Ordering::SeqCst);
        let end = async |node: Arc<Node>| {
            let is_dirty = {
                let state = &mut *node.state.lock();
                state.seal();
                state.is_dirty()
            };
            if is_dirty && let Err(fault) = self.commit(&node).await {
                self.lose(&node, fault);
            }
            node.state.lock().files.clear();
        };
        // All at once, since in an outage each takes a whole timeout.
        join_all(self.active_nodes().into_iter().map(end)).await;
        if self.is_transaction {
            self.lower_guards().await;
        }
    }
}
