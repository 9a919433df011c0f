//! Reclaiming the segments whose tables a datanode cannot read.
//!
//! Nobody can say which copies are in one, so none of them can be doomed. But the datanode's inventory has taken them all for
//! lost. So once a [survey](crate::survey) finds that every earlier loss has been made up for, no block needs any of them.

use std::sync::Arc;

use pactfs_types::block_manager::Response;

use crate::context::Context;
use crate::rebalance::SETTLING_HEARTBEATS;
use crate::registry::{Datanode, Registry};
use crate::reports::Reports;
use crate::rollback::RollbackGuard;
use crate::survey::Surveyor;

pub struct SegmentDiscarder {
    pub context: Arc<Context>,
    pub registry: Arc<Registry>,
    pub rollbacks: Arc<RollbackGuard>,
    pub reports: Arc<Reports>,
    pub surveyor: Arc<Surveyor>,
}

impl SegmentDiscarder {
    pub async fn run(self: Arc<Self>) {
        let asks =
            |it: &&Datanode| it.gauges.vitals.has_unreadable_segments && it.is_accounted_for() && !it.is_read_only();
        loop {
            self.context.host.sleep(self.context.config.heartbeat * SETTLING_HEARTBEATS).await;
            let asking =
                Vec::from_iter(self.registry.read().all().filter(asks).map(|it| (it.name, it.row.incarnation)));
            if !asking.is_empty() && self.await_safety().await {
                self.reports.allow_discarding(asking);
            }
        }
    }

    /// Returns false if the rows cannot tell.
    async fn await_safety(&self) -> bool {
        let mut so_far = None;
        while self.rollbacks.rollback().is_none() {
            match self.surveyor.survey(None, so_far).await {
                Ok(Response::Surveying { so_far: further, .. }) => so_far = further,
                answer => return matches!(answer, Ok(Response::Done)),
            }
            self.context.host.sleep(self.context.config.heartbeat).await;
        }
        false
    }
}
