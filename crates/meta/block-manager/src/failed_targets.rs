//! Negative feedback for repair: where the making of each block's new pieces has failed.
//!
//! Placement prefers the farthest rack, which may be just the one that cannot reach the block's holders. Nothing but failures
//! tells of that, since its datanodes may still reach the coordinator. They are kept for each block, so one that no datanode
//! can read does not count against a rack.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::BlockId;

use crate::registry::{Datanode, Takers};
use crate::topology::FailureDomain;

/// A single failure is more often the source's, and is not worth a narrower spread.
const FAILURES_PER_STRIKE: usize = 2;
/// For each block. The oldest go first.
const FAILURES_MAX: usize = 64;
const BLOCKS_MAX: usize = 1 << 20;
/// It must outlast a round of repair, in which each failure may take a timeout.
const LIFE: Duration = Duration::from_secs(24 * 3600);

/// Those against a rack, and then those against a machine. Fewer are better.
pub type Strikes = (usize, usize);

#[derive(Default)]
pub struct FailedTargets {
    by_block: BTreeMap<BlockId, (Instant, Vec<FailureDomain>)>,
    expiry_due: Instant,
}

impl FailedTargets {
    pub fn note(&mut self, block: BlockId, target: FailureDomain, now: Instant) {
        if self.by_block.len() >= BLOCKS_MAX {
            self.by_block.pop_last();
        }
        let (last, targets) = self.by_block.entry(block).or_default();
        *last = now;
        targets.insert(0, target);
        targets.truncate(FAILURES_MAX);
    }

    pub fn forget(&mut self, block: BlockId) {
        self.by_block.remove(&block);
    }

    pub fn expire(&mut self, now: Instant) {
        if now >= self.expiry_due {
            self.expiry_due = now + LIFE / 24;
            self.by_block.retain(|_, (last, _)| now < *last + LIFE);
        }
    }

    pub fn strikes(&self, block: BlockId, site: FailureDomain) -> Strikes {
        let failed = self.by_block.get(&block).map_or(&[][..], |(_, targets)| targets);
        let in_rack = || failed.iter().filter(|it| it.rack == site.rack);
        (in_rack().count() / FAILURES_PER_STRIKE, in_rack().filter(|&&it| it == site).count() / FAILURES_PER_STRIKE)
    }

    /// The fewest that any of the `takers` has which `suits`. `None` if there is nothing to choose by.
    pub fn fewest_strikes(&self, block: BlockId, takers: Takers, suits: impl Fn(&Datanode) -> bool) -> Option<Strikes> {
        self.by_block.get(&block)?;
        let suitable = (0..takers.count()).map(|nth| takers.nth(nth)).filter(|it| suits(it));
        suitable.map(|it| self.strikes(block, it.site)).min()
    }
}
