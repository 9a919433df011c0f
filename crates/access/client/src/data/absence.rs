//! Waiting out an outage of the datanodes that have an uncommitted block, for writers whose work is dear. They wait alike to
//! store such a block and to read it back.
//!
//! Other datanodes are no help, since the writer no longer has the bytes. Nobody can tell whether a holder will return, so
//! this is the ski-rental rule: wait for as long as it would take to do the work again.
//!
//! A holder counts as absent only if the coordinator has lost it too. If we alone are cut off, the work is better begun elsewhere.

use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::{NodeName, Result};

use crate::link::cluster::ClusterLink;

/// Long enough for a machine to boot.
const WAIT_MIN: Duration = Duration::from_secs(15 * 60);

/// For one try at storing a block, or one round of a read.
pub struct AbsenceWait {
    cluster: Arc<ClusterLink>,
    began: Instant,
    wait_max: Duration,
}

impl AbsenceWait {
    pub fn new(cluster: Arc<ClusterLink>, work_began: Instant) -> Self {
        let began = cluster.host.now();
        let wait_max =
            if cluster.options.outages.is_some() { WAIT_MIN.max(began - work_began) } else { Duration::ZERO };
        Self { cluster, began, wait_max }
    }

    /// Whether the time so far does not count against the timeout, as the directory of datanodes now stands.
    pub fn excuses(&self, holders: &[NodeName]) -> bool {
        self.absent(holders) > 0
    }

    /// Whether the tries have gone on for so long that they should [`rest`](Self::rest). Each may send a whole stretch.
    pub fn is_long(&self) -> bool {
        self.cluster.host.now() - self.began >= self.cluster.options.timeout
    }

    /// Returns when a holder is back, or after one timeout.
    pub async fn rest(&self, holders: &[NodeName]) -> Result<()> {
        let (cluster, absent, until) = (&self.cluster, self.absent(holders), self.cluster.deadline());
        while self.absent(holders) >= absent && cluster.host.now() < until {
            cluster.host.sleep(cluster.options.renew_every).await;
            cluster.datanodes.refresh(cluster.deadline()).await?;
        }
        Ok(())
    }

    pub fn awaits(&self, holder: NodeName) -> bool {
        self.cluster.host.now() - self.began < self.wait_max && self.cluster.datanodes.is_down(holder)
    }

    fn absent(&self, holders: &[NodeName]) -> usize {
        holders.iter().filter(|&&name| self.awaits(name)).count()
    }
}
