//! Hearing that another client wants one of our file leases. Each tenant that has leases keeps one long poll waiting, so a
//! writer that nobody disturbs asks nothing.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use pactfs_client::Client;
use rustc_hash::FxHashMap;
use tokio::task::JoinHandle;

use crate::nodes::Node;
use crate::tree::Tree;

/// Between questions about a lease that another wants. One that is given back sooner is never polled for.
pub const TENDING_GAP: Duration = Duration::from_millis(20);
const FAILURE_GAP: Duration = Duration::from_millis(250);
/// A lease may have been broken during a pause of this length, while no poll was waiting.
const PAUSE_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct RecallPolls {
    by_tenant: FxHashMap<usize, JoinHandle<Option<()>>>,
    last_look: Option<Instant>,
}

impl RecallPolls {
    /// Call this often.
    pub fn start_for_leases_of(&mut self, tree: &Arc<Tree>) {
        self.by_tenant.retain(|_, poll| !poll.is_finished());
        let was_paused = self.last_look.replace(Instant::now()).is_some_and(|at| at.elapsed() >= PAUSE_TIME);
        for node in tree.leased_nodes() {
            if let Some(tenure) = node.shared.tenure.lock().as_mut().filter(|it| it.taken.elapsed() >= TENDING_GAP)
                && let Some(client) = &tenure.tenant.client
            {
                tenure.is_in_question |= was_paused;
                let (tree, tenant) = (Arc::downgrade(tree), tenure.tenant.number);
                self.by_tenant.entry(tenant).or_insert_with(|| tokio::spawn(poll(tree, tenant, client.clone())));
            }
        }
    }
}

impl Drop for RecallPolls {
    fn drop(&mut self) {
        self.by_tenant.values().for_each(JoinHandle::abort);
    }
}

impl Tree {
    fn leased_nodes(&self) -> Vec<Arc<Node>> {
        self.leased.lock().values().cloned().collect()
    }
}

/// It ends when an answer finds the tenant with no lease.
async fn poll(tree: Weak<Tree>, tenant: usize, client: Client) -> Option<()> {
    loop {
        let answer = client.await_recalls().await;
        let (tree, mut has_leases) = (tree.upgrade()?, false);
        tree.check_not_ended().ok()?;
        for node in tree.leased_nodes() {
            if let Some(tenure) = node.shared.tenure.lock().as_mut().filter(|it| it.tenant.number == tenant) {
                has_leases = true;
                tenure.is_in_question |= !matches!(&answer, Ok(Some(files)) if !files.contains(&node.inode));
            }
        }
        tree.lease_news.notify_one();
        drop(tree);
        // The coordinator gives a recall again until the lease has been tended.
        tokio::time::sleep(if answer.is_ok() { TENDING_GAP } else { FAILURE_GAP }).await;
        has_leases.then_some(())?;
    }
}
