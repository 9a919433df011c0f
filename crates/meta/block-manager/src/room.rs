//! Making room for blocks to be spread, when all the free space is in one rack or on one machine.
//!
//! That is how a full cluster is left once a rack has been added to it. Each new block needs a copy in an old rack, so the old
//! racks move copies to the new one, as in a rebalance: only as many as it takes, and none that would leave its block less spread.

use std::sync::Arc;

use pactfs_types::NodeName;

use crate::context::Context;
use crate::copier::Copier;
use crate::pass::PassCursor;
use crate::rebalance::SETTLING_HEARTBEATS;
use crate::registry::{Datanode, DatanodeTable, Registry};
use crate::relief::{Relief, ReliefTarget};
use crate::topology::{Breadth, Confinement};

/// After a round in which no copy could move, it rests for so many times as long as that took.
const BARREN_REST_FACTOR: u32 = 20;

/// The datanodes that are to make room, and how many bytes of blocks each is to shed.
fn crowded_out(registry: &DatanodeTable) -> Vec<(NodeName, u64)> {
    let serving = || registry.all().filter(|it| it.is_in_service() && it.is_trusted() && it.disputed_rack().is_none());
    if !serving().any(|datanode| registry.is_crowded(datanode)) {
        return Vec::new();
    }
    let roomy = || serving().filter(|datanode| !registry.is_crowded(datanode)).map(|datanode| datanode.site);
    // A rack that is only down has room still.
    let down = registry.all().filter(|it| it.stays() && !it.is_trusted() && !registry.is_crowded(it)).map(|it| it.site);
    let confinement = Breadth::of_many(roomy().chain(down)).confinement(registry.staying_breadth());
    let (Some(site), Some(confinement)) = (roomy().next(), confinement) else { return Vec::new() };
    let is_outside = |it: &&Datanode| match confinement {
        Confinement::Machine => it.site.host != site.host,
        Confinement::Rack => it.site.rack != site.rack,
    };
    let excess = |it: &Datanode| (registry.reserve_bytes(it) / 2 * 3).saturating_sub(it.gauges.free_bytes);
    serving().filter(is_outside).map(|it| (it.name, it.gauges.uncompressed(excess(it)))).collect()
}

pub struct RoomMaker {
    pub context: Arc<Context>,
    pub registry: Arc<Registry>,
    pub copier: Arc<Copier>,
}

impl RoomMaker {
    pub async fn run(self: Arc<Self>) {
        loop {
            // The figures must show the last round's moves.
            self.context.host.sleep(self.context.config.heartbeat * SETTLING_HEARTBEATS).await;
            let (crowded, changes) = {
                let registry = self.registry.read();
                (crowded_out(&registry), registry.changes())
            };
            if crowded.is_empty() || self.copier.any_relieving() {
                continue;
            }
            let began = self.context.host.now();
            if !self.shed_all(crowded).await {
                let rested = self.context.host.now() + (self.context.host.now() - began) * BARREN_REST_FACTOR;
                while self.context.host.now() < rested && self.registry.read().changes() == changes {
                    self.context.tick().await;
                }
            }
        }
    }

    /// Goes once round the copies of each datanode, or until it has shed enough. Returns whether any could move.
    async fn shed_all(&self, crowded: Vec<(NodeName, u64)>) -> bool {
        let mut left = Vec::from_iter(crowded.into_iter().map(|(name, bytes)| (name, bytes, PassCursor::default())));
        let mut has_moved = false;
        while !left.is_empty() {
            let page = self.context.config.page.div_ceil(left.len());
            left.retain_mut(|(name, to_shed, cursor)| {
                let blocks =
                    Vec::from_iter(self.context.view().copies_on(*name, cursor.after).take(page).map(|it| it.block));
                let (before, relief) = (*to_shed, Relief { of: *name, to: ReliefTarget::Roomy });
                let round_ended = self.copier.shed(&blocks, page, cursor, relief, to_shed);
                has_moved |= *to_shed < before;
                *to_shed > 0 && !round_ended
            });
            self.context.tick().await;
        }
        has_moved
    }
}
