//! Rate limiting of repair traffic: the copies that datanodes have been told to fetch, and how many more each may take
//! on.
//!
//! Limits are for each fetching datanode, so the whole cluster repairs faster the larger it is. Sources are drawn at
//! random, and so share the reading about as evenly as they share the blocks.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::block_manager::{Fetch, ITEMS_MAX};
use pactfs_types::{BlockId, NodeName};
use rand::Rng;
use rand::seq::SliceRandom;
use smallvec::SmallVec;

use crate::config::Config;
use crate::registry::{DatanodeState, DatanodeTable, Presence};

#[derive(Default)]
pub struct Fetches {
    by_datanode: BTreeMap<NodeName, NodeFetches>,
    /// The datanodes that are fetching each block.
    targets: BTreeMap<BlockId, SmallVec<[NodeName; 2]>>,
    /// Blocks whose fetch failed, and when to try again.
    resting: BTreeMap<BlockId, Instant>,
}

/// One datanode's fetches.
#[derive(Default)]
struct NodeFetches {
    running: BTreeMap<BlockId, RunningFetch>,
    running_bytes: u64,
    /// Those of them that wait for its next report.
    unsent: Vec<Fetch>,
    /// When all that it was ever given would be done, at the rate allowed.
    paid_until: Instant,
}

struct RunningFetch {
    bytes: u32,
    deadline: Instant,
    /// The datanode that a rebalance is taking the block from.
    relieving: Option<NodeName>,
}

impl Fetches {
    /// A datanode that has not reported yet has no room, for its first report is out of sequence and abandons its
    /// fetches.
    pub fn has_room(&self, target: &DatanodeState, now: Instant, config: &Config) -> bool {
        // A sick datanode is still allowed one fetch, since it may be the only place that there is for a copy.
        let fetches_max = if target.sickness().is_some() { 1 } else { config.fetches_max as usize };
        target.presence == Presence::Reporting
            && self.by_datanode.get(&target.name).is_none_or(|fetches| {
                fetches.running.len() < ITEMS_MAX.min(fetches_max)
                    && fetches.running_bytes < config.fetching_bytes_max
                    && fetches.paid_until <= now + config.heartbeat
            })
    }

    pub fn is_busy(&self, target: NodeName) -> bool {
        self.by_datanode.get(&target).is_some_and(|fetches| !fetches.running.is_empty())
    }

    pub fn is_resting(&self, block: BlockId) -> bool {
        self.resting.contains_key(&block)
    }

    pub fn targets(&self, block: BlockId) -> &[NodeName] {
        self.targets.get(&block).map_or(&[], |targets| targets)
    }

    pub fn relieving(&self, block: BlockId, target: NodeName) -> Option<NodeName> {
        self.by_datanode.get(&target)?.running.get(&block)?.relieving
    }

    pub fn any_relieving(&self) -> bool {
        self.by_datanode
            .values()
            .flat_map(|fetches| fetches.running.values())
            .any(|running| running.relieving.is_some())
    }

    /// `target` is not fetching that block already.
    pub fn start(
        &mut self,
        target: NodeName,
        fetch: Fetch,
        relieving: Option<NodeName>,
        now: Instant,
        config: &Config,
    ) {
        let bytes = fetch.ranges.iter().map(|range| range.bytes).sum();
        let fetches = self.by_datanode.entry(target).or_default();
        fetches.running.insert(fetch.block, RunningFetch { bytes, deadline: now + config.fetch_timeout, relieving });
        fetches.running_bytes += u64::from(bytes);
        let cost = Duration::from_secs_f64(f64::from(bytes) / config.fetch_bytes_per_second as f64);
        fetches.paid_until = fetches.paid_until.max(now) + cost;
        self.targets.entry(fetch.block).or_default().push(target);
        fetches.unsent.push(fetch);
    }

    pub fn take_orders(&mut self, target: NodeName) -> Vec<Fetch> {
        self.by_datanode.get_mut(&target).map(|fetches| std::mem::take(&mut fetches.unsent)).unwrap_or_default()
    }

    /// Returns whether there was such a fetch.
    pub fn end(&mut self, block: BlockId, target: NodeName) -> bool {
        let Some(fetches) = self.by_datanode.get_mut(&target) else { return false };
        let Some(running) = fetches.running.remove(&block) else { return false };
        fetches.running_bytes -= u64::from(running.bytes);
        fetches.unsent.retain(|fetch| fetch.block != block);
        let targets = self.targets.get_mut(&block).expect("each running fetch is indexed by its block");
        targets.retain(|other| *other != target);
        if targets.is_empty() {
            self.targets.remove(&block);
        }
        true
    }

    pub fn fail(&mut self, block: BlockId, target: NodeName, retry: Instant) {
        if self.end(block, target) {
            tracing::debug!(datanode = %target, %block, "a fetch failed");
            self.resting.insert(block, retry);
        }
    }

    /// A fetch that the datanode finishes all the same makes a surplus copy at worst.
    pub fn abandon_all_on(&mut self, target: NodeName) {
        let blocks: Vec<_> =
            self.by_datanode.get(&target).iter().flat_map(|fetches| fetches.running.keys().copied()).collect();
        blocks.into_iter().for_each(|block| _ = self.end(block, target));
    }

    /// Gives up the fetches that are overdue or on datanodes that are down, and ends the rests that are over.
    pub fn expire(&mut self, registry: &DatanodeTable, now: Instant) {
        let mut expired = Vec::new();
        for (&target, fetches) in &self.by_datanode {
            let is_live = registry.is(target, |datanode| datanode.is_live());
            let overdue = fetches.running.iter().filter(|(_, running)| !is_live || running.deadline <= now);
            expired.extend(overdue.map(|(&block, _)| (block, target)));
        }
        expired.into_iter().for_each(|(block, target)| _ = self.end(block, target));
        self.resting.retain(|_, retry| *retry > now);
    }
}

/// The addresses of the live datanodes among `holders`, in random order but for the sick, who come last.
pub fn addresses(registry: &DatanodeTable, holders: &[NodeName], rng: &mut impl Rng) -> Vec<String> {
    let live = holders.iter().filter_map(|&name| registry.get(name)).filter(|datanode| datanode.is_live());
    let mut live = Vec::from_iter(live);
    live.shuffle(rng);
    live.sort_by_key(|datanode| datanode.sickness().is_some());
    live.iter().map(|datanode| datanode.row.location.addr.clone()).collect()
}
