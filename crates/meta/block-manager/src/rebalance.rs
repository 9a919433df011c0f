//! Planning a rebalance: how much each datanode is to shed. It lasts for as long as an administrator keeps asking after it.

use std::collections::BTreeMap;
use std::sync::Arc;

use pactfs_host::Instant;
use pactfs_types::block_manager::Response;
use pactfs_types::coordinator::Refusal;
use pactfs_types::{BlockId, Error, NodeName};
use parking_lot::Mutex;

use crate::context::Context;
use crate::copier::Copier;
use crate::pass::PassCursor;
use crate::registry::{Datanode, DatanodeTable, Presence, Registry};
use crate::relief::{Relief, ReliefTarget};

/// How many heartbeats a rebalance outlives the last request for it.
const REBALANCE_LEASE_HEARTBEATS: u32 = 20;
/// How many heartbeats it takes for a move to show in the figures of both its datanodes.
pub const SETTLING_HEARTBEATS: u32 = 4;
/// After so many rounds that moved nothing, it is not just that the figures lag.
const BARREN_ROUNDS_MAX: u32 = 3;

/// A rebalance goes in rounds: plan from the datanodes' figures, move that much, and wait for the figures to follow.
#[derive(Default)]
struct Rebalance {
    lease: Instant,
    next_round: Instant,
    mean_fullness: f64,
    bytes_to_shed: BTreeMap<NodeName, u64>,
    /// For how many rounds in a row nothing has been moved off each datanode, counting one that is under way.
    barren_rounds: BTreeMap<NodeName, u32>,
}

pub struct Rebalancer {
    context: Arc<Context>,
    registry: Arc<Registry>,
    copier: Arc<Copier>,
    rebalance: Mutex<Rebalance>,
}

impl Rebalancer {
    pub fn new(context: &Arc<Context>, registry: &Arc<Registry>, copier: &Arc<Copier>) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            registry: registry.clone(),
            copier: copier.clone(),
            rebalance: Mutex::default(),
        })
    }

    /// The mean fullness, and how many bytes of blocks each datanode has beyond `within_percent` above that.
    pub fn excesses(&self, registry: &DatanodeTable, within_percent: u8) -> (f64, BTreeMap<NodeName, u64>) {
        let serving = || registry.all().filter(|it| it.presence == Presence::Reporting && it.is_in_service());
        let used_bytes: f64 = serving().map(|it| it.gauges.used_bytes as f64).sum();
        let mean_fullness = used_bytes / serving().map(|it| it.gauges.capacity_bytes()).sum::<f64>().max(1.0);
        let limit = mean_fullness + f64::from(within_percent) / 100.0;
        let excess = |&Datanode { name, gauges, .. }| {
            (name, gauges.uncompressed(((gauges.fullness() - limit) * gauges.capacity_bytes()) as u64))
        };
        // Blocks move whole, so an excess of a block or two cannot be cured, only passed round.
        let slack_bytes = 2 * u64::from(self.context.layout.block_bytes);
        (mean_fullness, serving().map(excess).filter(|&(_, bytes)| bytes > slack_bytes).collect())
    }

    /// Whether an administrator is running one.
    pub fn is_running(&self) -> bool {
        self.rebalance.lock().lease > self.context.host.now()
    }

    /// Keeps a rebalance going, and says how much is still out of place.
    pub fn poll(&self, within_percent: u8) -> Result<Response, Refusal> {
        let (now, heartbeat) = (self.context.host.now(), self.context.config.heartbeat);
        let registry = self.registry.read();
        registry.require_all_heard()?;
        let (mean_fullness, excesses) = self.excesses(&registry, within_percent);
        let bytes_to_move = excesses.values().fold(0, |sum: u64, &bytes| sum.saturating_add(bytes));

        let is_moving = self.copier.any_relieving();
        let mut rebalance = self.rebalance.lock();
        rebalance.lease = now + heartbeat * REBALANCE_LEASE_HEARTBEATS;
        let doubt = registry.all().filter(|it| it.stays()).find_map(Datanode::doubt);
        if doubt.is_some() {
            rebalance.barren_rounds.clear();
        }
        if is_moving || !rebalance.bytes_to_shed.is_empty() {
            rebalance.next_round = now + heartbeat * SETTLING_HEARTBEATS;
        } else if rebalance.next_round <= now {
            rebalance.next_round = now + heartbeat * SETTLING_HEARTBEATS;
            let is_stuck = |name| rebalance.barren_rounds.get(name) >= Some(&BARREN_ROUNDS_MAX);
            if let Some(name) = excesses.keys().next().filter(|_| excesses.keys().all(is_stuck)) {
                rebalance.barren_rounds.clear();
                let why = format!(
                    "no copy can move off {name}, which is still too full: each would leave its block in fewer racks \
                     or on fewer machines, or is on the emptier datanodes already; add a datanode beside it"
                );
                return Err(Error::invalid(why).into());
            }
            excesses.keys().for_each(|&name| *rebalance.barren_rounds.entry(name).or_default() += 1);
            (rebalance.mean_fullness, rebalance.bytes_to_shed) = (mean_fullness, excesses);
        }
        if bytes_to_move > 0 {
            return Ok(Response::Rebalancing { bytes_to_move });
        }
        // The others may look balanced only because the emptiest is away.
        Ok(doubt.map_or(Response::Done, Response::Waiting))
    }

    /// The datanodes that are to shed copies just now.
    pub fn reliefs(&self) -> BTreeMap<NodeName, Relief> {
        let mut rebalance = self.rebalance.lock();
        if rebalance.lease < self.context.host.now() {
            rebalance.bytes_to_shed.clear();
            rebalance.barren_rounds.clear();
        }
        let to = ReliefTarget::LessFullThan(rebalance.mean_fullness);
        rebalance.bytes_to_shed.keys().map(|&of| (of, Relief { of, to })).collect()
    }

    /// Has a page of such a datanode's blocks moved, as far as the plan goes.
    pub fn shed(&self, blocks: &[BlockId], page: usize, cursor: &mut PassCursor<BlockId>, relief: Relief) {
        let name = relief.of;
        let before = self.rebalance.lock().bytes_to_shed.get(&name).copied().unwrap_or(0);
        let mut to_shed = before;
        let round_ended = self.copier.shed(blocks, page, cursor, relief, &mut to_shed);
        let mut rebalance = self.rebalance.lock();
        if to_shed < before {
            rebalance.barren_rounds.remove(&name);
        }
        rebalance.bytes_to_shed.insert(name, to_shed);
        rebalance.bytes_to_shed.retain(|&other, _| other != name || (to_shed > 0 && !round_ended));
    }
}
