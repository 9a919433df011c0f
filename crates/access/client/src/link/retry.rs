//! Bounded retries: how long to go on trying, and how long to pause between tries.

use std::time::Duration;

use pactfs_host::Instant;
use pactfs_net::backoff;
use pactfs_types::{Error, Result};

use super::cluster::ClusterLink;

const ROOM_LOOK_GAP_MAX: Duration = Duration::from_secs(1);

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
<<<<<<< aside
        self.cluster.host.now() >= self.cluster.host.postponed(self.deadline)
||||||| base
        self.cluster.host.now() >= self.deadline
=======
        self.cluster.is_past(self.deadline)
>>>>>>> fixes
    }

<<<<<<< aside
    /// Waits between two tries, and for the retry budget.
    pub async fn pause(&self, time: Duration) {
        self.cluster.host.sleep(time).await;
        self.cluster.coordinator.budget().spend().await;
||||||| base
    /// Waits between two tries, and for the retry budget. If that ends very late, it is this process that is too slow to
    /// use its tickets in time, and it gets its time anew.
    pub async fn pause(&mut self, time: Duration) {
        let due = self.cluster.host.now() + time;
        self.cluster.host.sleep_until(due).await;
        if self.cluster.host.now() - due > STARVED_LATENESS && self.renewals_left > 0 {
            (self.deadline, self.renewals_left) = (self.cluster.deadline(), self.renewals_left - 1);
        }
        self.cluster.link.budget().spend().await;
=======
    /// Waits between two tries, and for the retry budget.
    pub async fn pause(&self, time: Duration) {
        self.cluster.host.sleep(time).await;
        self.cluster.link.budget().spend().await;
>>>>>>> fixes
    }

<<<<<<< aside
    /// Call this when a try that followed a pause has succeeded. Otherwise, after thousands of tickets had expired
    /// together, their holders would try again only at the budget's trickle.
    pub fn note_success(&self) {
        self.cluster.coordinator.budget().note_answered_resend();
    }
||||||| base
=======
    /// Call this when a try that followed a pause has succeeded. Otherwise, after thousands of tickets had expired
    /// together, their holders would try again only at the budget's trickle.
    pub fn note_success(&self) {
        self.cluster.link.budget().note_answered_resend();
    }
>>>>>>> fixes
}

/// A wait for disk space. Full disks are waited out like any other fault, since what filled them may be gone in a
/// moment.
pub struct SpaceWait<'a> {
    cluster: &'a ClusterLink,
    since: Option<Instant>,
}

impl<'a> SpaceWait<'a> {
    pub fn new(cluster: &'a ClusterLink) -> Self {
        Self { cluster, since: None }
    }

    /// Waits until it is worth trying again, or gives back `shortage` if that has lasted too long.
    pub async fn pause(&mut self, shortage: Error) -> Result<()> {
        let ClusterLink { host, options, .. } = self.cluster;
        let waited = host.now() - *self.since.get_or_insert(host.now());
        if waited >= options.room_timeout.unwrap_or(options.timeout) {
            return Err(shortage);
        }
        host.sleep((waited / 4).min(ROOM_LOOK_GAP_MAX) + backoff::pause(host, u32::MAX)).await;
        Ok(())
    }
}
