//! What a worker may learn of a script's mount while that is in use, so as to judge each step by itself.

use std::sync::{Arc, Weak};

use futures::future::join_all;

use crate::nodes::Node;
use crate::tree::Tree;

/// It does not keep its mount alive.
pub struct Oversight(pub(crate) Weak<Tree>);

impl Oversight {
    /// How many writes have been lost or calls have met trouble so far, and the last of those.
    pub fn failures(&self) -> (u64, String) {
        self.0.upgrade().map(|tree| tree.trouble.tally.lock().clone()).unwrap_or_default()
    }

    /// Commits the files that nobody has open for writing any more. A mapping's last stores may come after its program's exit.
    pub async fn commit_closed_files(&self) {
        let Some(tree) = self.0.upgrade() else { return };
        let commit = async |node: Arc<Node>| {
            _ = tree.collect_stores(&node).await;
            if !node.state.lock().has_writers() {
                _ = tree.flush(&node, None).await;
            }
        };
        join_all(tree.active_nodes().into_iter().map(commit)).await;
    }

    /// Has `listener` called with each thread that is about to change something.
    pub fn on_change(&self, listener: impl Fn(u32) + Send + Sync + 'static) {
        _ = self.0.upgrade().map(|tree| tree.trouble.changes.0.set(Box::new(listener)));
    }
}
