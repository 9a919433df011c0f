//! The copies that datanodes have been told to make, and the limits that leave room for users.
//!
//! Limits are per fetching datanode, so the whole cluster repairs faster the larger it is. What each source has
//! been asked for is counted too, since the busiest one sets the pace.
//!
//! One large block at a time would leave a link idle whenever its source was busy. So however large they are, a machine is given
//! [`LARGE_FETCHES_MAX`] blocks, and one more that waits there.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::block_manager::{Fetch, ITEMS_MAX, LARGE_FETCHES_MAX, Source};
use pactfs_types::ticket::TICKET_LIFE_MS;
use pactfs_types::{BlockId, NodeName};
use smallvec::SmallVec;

use crate::config::Config;
use crate::failed_targets::FailedTargets;
use crate::registry::{Datanode, DatanodeTable, Presence};

const TICKET_AGE_MAX: Duration = Duration::from_millis(TICKET_LIFE_MS / 4);
const REREAD_GAP_MAX: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Fetches {
    by_datanode: BTreeMap<NodeName, NodeFetches>,
    /// The datanodes that are fetching each block.
    targets: BTreeMap<BlockId, SmallVec<[NodeName; 2]>>,
    /// By address, the bytes of the running fetches that try that source first.
    serving_bytes: BTreeMap<String, u64>,
    /// Blocks whose fetch failed, and when to try again.
    resting: BTreeMap<BlockId, Instant>,
    /// Blocks whose lone corrupt copy has been read again: when that was, and how long to wait before the next time.
    rereads: BTreeMap<BlockId, (Instant, Duration)>,
    pub failed: FailedTargets,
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
    order: Fetch,
    bytes: u32,
    deadline: Instant,
    ticketed_at: Instant,
    /// The datanode that a rebalance is taking the block from.
    relieving: Option<NodeName>,
}

fn first_source(fetch: &Fetch) -> Option<&String> {
    fetch.sources.first()?.addrs.first()
}

impl Fetches {
    /// A datanode that has not reported yet has none, for its first report is off cue and abandons its fetches.
    pub fn has_room(&self, registry: &DatanodeTable, target: &Datanode, now: Instant, config: &Config) -> bool {
        // It may be the only place that there is for a copy.
        let fetches_max = if target.sickness().is_some() { 1 } else { config.fetches_max as usize };
        target.presence == Presence::Reporting
            && fetches_max > 0
            && self.by_datanode.get(&target.name).is_none_or(|intake| {
                intake.running.len() < ITEMS_MAX.min(fetches_max)
                    && (intake.running_bytes < config.fetching_bytes_max
                        || self.running_beside(registry, target) <= LARGE_FETCHES_MAX)
                    && intake.paid_until <= now + config.heartbeat
            })
    }

    /// The fetches of its whole machine.
    fn running_beside(&self, registry: &DatanodeTable, target: &Datanode) -> usize {
        let disks = registry.takers().on_hosts(target.site.host..=target.site.host);
        let others = (0..disks.count()).map(|nth| disks.nth(nth).name).filter(|&name| name != target.name);
        others.chain([target.name]).filter_map(|name| self.by_datanode.get(&name)).map(|it| it.running.len()).sum()
    }

    pub fn is_busy(&self, target: NodeName) -> bool {
        self.by_datanode.get(&target).is_some_and(|intake| !intake.running.is_empty())
    }

    pub fn fetching_bytes(&self, target: NodeName) -> u64 {
        self.by_datanode.get(&target).map_or(0, |intake| intake.running_bytes)
    }

    pub fn serving_bytes(&self, source: &Datanode) -> u64 {
        self.serving_bytes.get(&source.row.location.addr).copied().unwrap_or(0)
    }

    pub fn is_resting(&self, block: BlockId) -> bool {
        self.resting.contains_key(&block)
    }

    /// Whether to read a lone corrupt copy again now. Each time doubles the wait for the next.
    pub fn take_reread(&mut self, block: BlockId, now: Instant, config: &Config) -> bool {
        let gap = match self.rereads.get(&block) {
            Some(&(at, gap)) if now < at + gap => return false,
            Some(&(_, gap)) => REREAD_GAP_MAX.min(2 * gap),
            None => config.fetch_retry,
        };
        self.rereads.insert(block, (now, gap));
        true
    }

    pub fn targets(&self, block: BlockId) -> &[NodeName] {
        self.targets.get(&block).map_or(&[], |targets| targets)
    }

    pub fn relieving(&self, block: BlockId, target: NodeName) -> Option<NodeName> {
        self.by_datanode.get(&target)?.running.get(&block)?.relieving
    }

    pub fn any_relieving(&self) -> bool {
        self.by_datanode.values().flat_map(|intake| intake.running.values()).any(|running| running.relieving.is_some())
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
        let intake = self.by_datanode.entry(target).or_default();
        intake.running.insert(
            fetch.block,
            RunningFetch {
                order: fetch.clone(),
                bytes,
                deadline: now + config.fetch_timeout,
                ticketed_at: now,
                relieving,
            },
        );
        intake.running_bytes += u64::from(bytes);
        let cost = Duration::from_secs_f64(f64::from(bytes) / config.fetch_bytes_per_second as f64);
        intake.paid_until = intake.paid_until.max(now) + cost;
        if let Some(addr) = first_source(&fetch) {
            *self.serving_bytes.entry(addr.clone()).or_default() += u64::from(bytes);
        }
        self.targets.entry(fetch.block).or_default().push(target);
        intake.unsent.push(fetch);
    }

    /// The fetch is getting on. If its tickets are growing old, it is ordered again with those that `renew` gives it.
    pub fn prolong(
        &mut self,
        block: BlockId,
        target: NodeName,
        now: Instant,
        config: &Config,
        renew: impl Fn(&mut Source),
    ) {
        let Some(intake) = self.by_datanode.get_mut(&target) else { return };
        let Some(running) = intake.running.get_mut(&block) else { return };
        running.deadline = now + config.fetch_timeout;
        if now - running.ticketed_at >= TICKET_AGE_MAX {
            running.ticketed_at = now;
            running.order.sources.iter_mut().for_each(renew);
            intake.unsent.push(running.order.clone());
        }
    }

    pub fn take_orders(&mut self, target: NodeName) -> Vec<Fetch> {
        self.by_datanode.get_mut(&target).map(|intake| std::mem::take(&mut intake.unsent)).unwrap_or_default()
    }

    /// Returns whether there was such a fetch.
    pub fn end(&mut self, block: BlockId, target: NodeName) -> bool {
        let Some(intake) = self.by_datanode.get_mut(&target) else { return false };
        let Some(running) = intake.running.remove(&block) else { return false };
        intake.running_bytes -= u64::from(running.bytes);
        intake.unsent.retain(|fetch| fetch.block != block);
        if let Some((addr, before)) = first_source(&running.order).and_then(|it| self.serving_bytes.remove_entry(it))
            && before > running.bytes.into()
        {
            self.serving_bytes.insert(addr, before - u64::from(running.bytes));
        }
        let targets = self.targets.get_mut(&block).expect("each running fetch is indexed by its block");
        targets.retain(|other| *other != target);
        if targets.is_empty() {
            self.targets.remove(&block);
        }
        true
    }

    pub fn fail(&mut self, block: BlockId, target: &Datanode, now: Instant, config: &Config) {
        if self.end(block, target.name) {
            tracing::debug!(datanode = %target.name, %block, "a fetch failed");
            self.resting.insert(block, now + config.fetch_retry);
            self.failed.note(block, target.site, now);
        }
    }

    pub fn succeed(&mut self, block: BlockId, target: NodeName) {
        if self.end(block, target) {
            self.failed.forget(block);
        }
    }

    /// One that goes on all the same makes a surplus copy at worst.
    pub fn abandon_all_on(&mut self, target: NodeName) {
        let blocks: Vec<_> =
            self.by_datanode.get(&target).iter().flat_map(|intake| intake.running.keys().copied()).collect();
        blocks.into_iter().for_each(|block| _ = self.end(block, target));
    }

    /// Gives up the fetches that are overdue or on datanodes that are down, and ends the rests that are over.
    pub fn expire(&mut self, registry: &DatanodeTable, now: Instant) {
        let mut expired = Vec::new();
        for (&target, intake) in &self.by_datanode {
            let is_live = registry.is(target, |datanode| datanode.is_live());
            let overdue = intake.running.iter().filter(|(_, running)| !is_live || running.deadline <= now);
            expired.extend(overdue.map(|(&block, _)| (block, target)));
        }
        expired.into_iter().for_each(|(block, target)| _ = self.end(block, target));
        self.failed.expire(now);
        self.resting.retain(|_, retry| *retry > now);
        self.rereads.retain(|_, (at, _)| now < *at + 2 * REREAD_GAP_MAX);
    }
}

#[cfg(test)]
mod tests {
    use pactfs_types::block_manager::SourceRange;

    use super::*;

    /// How many blocks each of these datanodes of one machine is given, if they are offered in turn and none ends.
    fn blocks_given<const N: usize>(disks: [&str; N], block_bytes: u32) -> [usize; N] {
        let registry = DatanodeTable::of(&disks.map(|disk| format!("{disk}@r/h")).join(" "));
        let config = Config { fetch_bytes_per_second: u64::MAX, ..Config::default() };
        let (mut fetches, names, now) =
            (Fetches::default(), disks.map(|disk| disk.parse().unwrap()), Instant::default());
        for (index, name) in (0..200).zip(names.into_iter().cycle()) {
            if fetches.has_room(&registry, registry.get(name).unwrap(), now, &config) {
                let ranges = vec![SourceRange { source: 0, offset: 0, bytes: block_bytes, zeros_after: 0 }];
                let block = BlockId { index, ..BlockId::default() };
                fetches.start(name, Fetch { block, checksum: None, sources: Vec::new(), ranges }, None, now, &config);
            }
        }
        names.map(|name| fetches.take_orders(name).len())
    }

    #[test]
    fn a_machine_is_given_five_large_blocks_or_one_for_each_disk() {
        assert_eq!(blocks_given(["a"], 64 << 20), [5]);
        assert_eq!(blocks_given(["a", "b"], 64 << 20), [3, 2]);
        assert_eq!(blocks_given(["a", "b", "c", "d", "e", "f"], 64 << 20), [1; 6]);
        assert_eq!(blocks_given(["a"], 1 << 20), [32]);
    }
}
