//! Bounded retries: how long to go on trying, and how long to pause between tries.

use std::time::Duration;

use pactfs_host::Instant;

use super::cluster::ClusterLink;

/// The deadline of an operation that is retried.
pub struct Retries<'a> {
    cluster: &'a ClusterLink,
    pub deadline: Instant,
}

impl<'a> Retries<'a> {
    pub fn new(cluster: &'a ClusterLink) -> Self {
        Self { cluster, deadline: cluster.deadline() }
    }

    pub fn has_run_out(&self) -> bool {
        self.cluster.is_past(self.deadline)
    }

    /// Waits between two tries, and for the retry budget.
    pub async fn pause(&self, time: Duration) {
        self.cluster.host.sleep(time).await;
        self.cluster.coordinator.budget().spend().await;
    }

    /// Call this when a try that followed a pause has succeeded. Otherwise, after thousands of tickets had expired
    /// together, their holders would try again only at the budget's trickle.
    pub fn note_success(&self) {
        self.cluster.coordinator.budget().note_answered_resend();
    }
}
