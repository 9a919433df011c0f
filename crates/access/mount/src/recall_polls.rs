//! Hearing that another client wants one of our file leases. Each tenant that has leases keeps one long poll waiting, so a
//! writer that nobody disturbs asks nothing.

use std::sync::{Arc, Weak};
use std::time::Duration;

use pactfs_client::Client;
use rustc_hash::FxHashMap;
use tokio::task::JoinHandle;

use crate::leases::TENDING_GAP;
use crate::nodes::Node;
use crate::tree::Tree;

const FAILURE_GAP: Duration = Duration::from_millis(250);

/// By tenant.
#[derive(Default)]
pub struct RecallPolls(FxHashMap<usize, JoinHandle<Option<()>>>);

impl RecallPolls {
    pub fn start_for_leases_of(&mut self, tree: &Arc<Tree>) {
        self.0.retain(|_, poll| !poll.is_finished());
        for node in tree.leased_nodes() {
            if let Some(tenure) = node.shared.tenure.lock().as_ref().filter(|it| it.taken.elapsed() >= TENDING_GAP)
                && let Some(client) = &tenure.tenant.client
            {
                let (tree, tenant) = (Arc::downgrade(tree), tenure.tenant.number);
                self.0.entry(tenant).or_insert_with(|| tokio::spawn(poll(tree, tenant, client.clone())));
            }
        }
    }
}

impl Drop for RecallPolls {
    fn drop(&mut self) {
        self.0.values().for_each(JoinHandle::abort);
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
