//! Decommissioning and rebalancing: getting copies off datanodes that are written off, draining, or too full.
//!
//! - A written-off datanode's copies are *dropped* from the rows, not doomed. That makes their blocks short, so repair
//!   finds them, in order of danger. If the datanode returns, its inventory offers them again, and each is adopted or
//!   doomed as its block then stands.
//! - A draining or too full datanode's copies are first made elsewhere, and then trimmed as surplus. A block never has
//!   fewer copies for being moved.
//!
//! This module only chooses the blocks. The repairer makes the new copies, and the reclaimer gives up the old ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use pactfs_host::Instant;
use pactfs_types::block_manager::Response;
use pactfs_types::coordinator::Refusal;
use pactfs_types::{BlockId, NodeName};
use parking_lot::Mutex;

use crate::census::CensusTaker;
use crate::context::ReignContext;
use crate::reclaimer::Reclaimer;
use crate::registry::{DatanodeState, Presence, Registry};
use crate::repairer::{PassCursor, Relief, Repairer, TopUp};

/// How many heartbeats a rebalance outlives the last request for it.
const REBALANCE_LEASE_HEARTBEATS: u32 = 20;
/// How many heartbeats it takes for a move to show in the figures of both its datanodes.
const REBALANCE_SETTLING_HEARTBEATS: u32 = 4;

/// A rebalance goes in rounds: plan from the datanodes' figures, move that much, and wait for the figures to follow.
#[derive(Default)]
struct Rebalance {
    lease: Instant,
    next_round: Instant,
    mean_fullness: f64,
    bytes_to_shed: BTreeMap<NodeName, u64>,
}

#[derive(Clone, Copy)]
enum EvacuationReason {
    WrittenOff,
    Draining,
    TooFull(Relief),
}

pub struct Evacuator {
    context: Arc<ReignContext>,
    registry: Arc<Registry>,
    reclaimer: Arc<Reclaimer>,
    repairer: Arc<Repairer>,
    census: Arc<CensusTaker>,
    rebalance: Mutex<Rebalance>,
}

impl Evacuator {
    pub fn new(
        context: &Arc<ReignContext>,
        registry: &Arc<Registry>,
        reclaimer: &Arc<Reclaimer>,
        repairer: &Arc<Repairer>,
        census: &Arc<CensusTaker>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            registry: registry.clone(),
            reclaimer: reclaimer.clone(),
            repairer: repairer.clone(),
            census: census.clone(),
            rebalance: Mutex::default(),
        })
    }

    /// The background pass.
    pub async fn evacuate(self: Arc<Self>) {
        let mut cursors = BTreeMap::<NodeName, PassCursor<BlockId>>::new();
        loop {
            self.context.tick().await;
            self.registry.write_off_overdue().await;
            let evacuees = self.evacuees();
            cursors.retain(|name, _| evacuees.contains_key(name));
            let due: Vec<_> =
                evacuees.into_iter().filter(|&(name, _)| cursors.entry(name).or_default().is_due()).collect();
            let page = self.context.config.page.div_ceil(due.len().max(1));
            for (name, reason) in due {
                self.evacuate_page(name, reason, cursors.entry(name).or_default(), page).await;
            }
        }
    }

    fn evacuees(&self) -> BTreeMap<NodeName, EvacuationReason> {
        let registry = self.registry.read();
        let mut rebalance = self.rebalance.lock();
        if rebalance.lease < self.context.host.now() {
            rebalance.bytes_to_shed.clear();
        }
        let reason = |it: &DatanodeState| {
            let relief = Relief { of: it.name, fullness_max: rebalance.mean_fullness };
            match (it.row.written_off, it.row.draining) {
                (true, _) => Some(EvacuationReason::WrittenOff),
                (_, true) => Some(EvacuationReason::Draining),
                _ => rebalance.bytes_to_shed.contains_key(&it.name).then_some(EvacuationReason::TooFull(relief)),
            }
        };
        registry.all().filter_map(|datanode| Some((datanode.name, reason(datanode)?))).collect()
    }

    async fn evacuate_page(
        &self,
        name: NodeName,
        reason: EvacuationReason,
        cursor: &mut PassCursor<BlockId>,
        page: usize,
    ) {
        let copies: Vec<_> = self.context.view().copies_on(name, cursor.after).take(page).collect();
        let blocks: Vec<_> = copies.iter().map(|copy| copy.block).collect();
        match reason {
            EvacuationReason::WrittenOff => {
                cursor.step(&blocks, page, |_| TopUp::Ordered(0));
                if let Some(dropped) = self.reclaimer.give_up(name, copies).await {
                    self.census.note_dropped(dropped);
                }
            }
            EvacuationReason::Draining => {
                cursor.step(&blocks, page, |nth| self.repairer.top_up(blocks[nth], None));
                self.reclaimer.trim_all(blocks).await;
            }
            EvacuationReason::TooFull(relief) => {
                let mut to_shed = self.rebalance.lock().bytes_to_shed.get(&name).copied().unwrap_or(0);
                let round_ended = cursor.step(&blocks, page, |nth| {
                    let top_up =
                        if to_shed > 0 { self.repairer.top_up(blocks[nth], Some(relief)) } else { TopUp::Busy };
                    if let TopUp::Ordered(bytes) = top_up {
                        to_shed = to_shed.saturating_sub(bytes);
                    }
                    top_up
                });
                let mut rebalance = self.rebalance.lock();
                rebalance.bytes_to_shed.insert(name, to_shed);
                rebalance.bytes_to_shed.retain(|&other, _| other != name || (to_shed > 0 && !round_ended));
            }
        }
    }

    /// Keeps a rebalance going, and says how much is still out of place.
    pub fn rebalance(&self, within_percent: u8) -> Result<Response, Refusal> {
        let (now, heartbeat) = (self.context.host.now(), self.context.config.heartbeat);
        let registry = self.registry.read();
        registry.require_all_heard()?;
        let serving = || registry.all().filter(|it| it.presence == Presence::Reporting && it.is_in_service());
        let used_bytes: f64 = serving().map(|it| it.gauges.used_bytes as f64).sum();
        let mean_fullness = used_bytes / serving().map(|it| it.gauges.capacity_bytes()).sum::<f64>().max(1.0);
        let limit = mean_fullness + f64::from(within_percent) / 100.0;
        let excess = |&DatanodeState { name, gauges, .. }| {
            (name, gauges.uncompressed(((gauges.fullness() - limit) * gauges.capacity_bytes()) as u64))
        };
        // Blocks move whole, so an excess of a block or two cannot be cured, only passed round.
        let slack_bytes = 2 * u64::from(self.context.layout.block_bytes);
        let excesses: BTreeMap<_, _> = serving().map(excess).filter(|&(_, bytes)| bytes > slack_bytes).collect();
        let bytes_to_move = excesses.values().fold(0, |sum: u64, &bytes| sum.saturating_add(bytes));

        let is_moving = self.repairer.is_relieving_any();
        let mut rebalance = self.rebalance.lock();
        rebalance.lease = now + heartbeat * REBALANCE_LEASE_HEARTBEATS;
        if is_moving || !rebalance.bytes_to_shed.is_empty() {
            rebalance.next_round = now + heartbeat * REBALANCE_SETTLING_HEARTBEATS;
        } else if rebalance.next_round <= now {
            rebalance.next_round = now + heartbeat * REBALANCE_SETTLING_HEARTBEATS;
            (rebalance.mean_fullness, rebalance.bytes_to_shed) = (mean_fullness, excesses);
        }
        if bytes_to_move > 0 {
            return Ok(Response::Rebalancing { bytes_to_move });
        }
        // The others may look balanced only because the emptiest is away.
        let mut expected = registry.all().filter(|it| !it.row.written_off && !it.row.draining);
        Ok(expected.find_map(DatanodeState::doubt).map_or(Response::Done, Response::Waiting))
    }
}
