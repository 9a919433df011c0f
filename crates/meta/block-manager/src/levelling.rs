//! Rebalancing that nobody has asked for: each datanode that is far fuller than the mean sheds copies, out of a token bucket.
//!
//! It gives way to repair, to maintenance and to an administrator's rebalance.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::config::COPIES_MIN;
use pactfs_types::{BlockId, NodeName, Position};

use crate::context::Context;
use crate::copier::Copier;
use crate::pass::{PassCursor, TopUp};
use crate::rebalance::Rebalancer;
use crate::registry::Registry;
use crate::relief::{Relief, ReliefTarget};

/// How far above the mean a disk may stay, in percent of its size.
const WITHIN_PERCENT: u8 = 10;
/// How many heartbeats pass between two rounds. By then the figures show the last one's moves.
const ROUND_HEARTBEATS: u32 = 20;

#[derive(Default)]
struct Shedding {
    cursor: PassCursor<BlockId>,
    /// When all that it has shed would be done, at the rate allowed.
    paid_until: Instant,
}

pub struct Leveller {
    pub context: Arc<Context>,
    pub registry: Arc<Registry>,
    pub copier: Arc<Copier>,
    pub rebalancer: Arc<Rebalancer>,
}

impl Leveller {
    pub async fn run(self: Arc<Self>) {
        let Context { host, config, store, .. } = &*self.context;
        let (round, mut sheddings) = (config.heartbeat * ROUND_HEARTBEATS, BTreeMap::<NodeName, Shedding>::new());
        let round_bytes = (config.rebalance_bytes_per_second as f64 * round.as_secs_f64()) as u64;
        if round_bytes == 0 {
            return;
        }
        loop {
            let settled = store.applied();
            host.sleep(round).await;
            if self.must_give_way(settled) {
                continue;
            }
            let (mean_fullness, excesses) = self.rebalancer.excesses(&self.registry.read(), WITHIN_PERCENT);
            sheddings.retain(|name, _| excesses.contains_key(name));
            let mut rows = 0;
            for (of, excess_bytes) in excesses {
                let relief = Relief { of, to: ReliefTarget::LessFullThan(mean_fullness) };
                rows += self.shed(sheddings.entry(of).or_default(), relief, excess_bytes.min(round_bytes));
                if rows >= config.page {
                    rows = 0;
                    self.context.tick().await;
                }
            }
        }
    }

    /// A block that fell short after `settled` is most likely new, with its last copy on the way.
    fn must_give_way(&self, settled: Position) -> bool {
        let is_repaired =
            |((left, id), since)| (left < COPIES_MIN || since <= settled) && self.copier.is_being_worked_on(id);
        self.rebalancer.is_running()
            || self.registry.read().all().any(|it| it.is_in_maintenance() || it.stays() && !it.is_accounted_for())
            || self.context.view().short_blocks(1..u8::MAX, None).take(self.context.config.page).any(is_repaired)
            || self.context.view().counters().under_replicated_blocks > self.context.config.page as u64
    }

    /// Has about so many `bytes` moved, if the datanode's bucket is not empty. Returns how many blocks it looked at.
    fn shed(&self, shedding: &mut Shedding, relief: Relief, bytes: u64) -> usize {
        let (config, now) = (&self.context.config, self.context.host.now());
        if now < shedding.paid_until {
            return 0;
        }
        let copies = self.context.view().copies_on(relief.of, shedding.cursor.after);
        let (blocks, mut shed_bytes) = (Vec::from_iter(copies.take(config.page).map(|copy| copy.block)), 0);
        let mut looked_at = 0;
        shedding.cursor.step(&blocks, config.page, |nth| {
            let top_up = if shed_bytes < bytes { self.copier.top_up(blocks[nth], Some(relief)) } else { TopUp::Busy };
            if let TopUp::Ordered(ordered_bytes) = top_up {
                shed_bytes += ordered_bytes;
            }
            looked_at += 1;
            top_up
        });
        shedding.paid_until =
            now + Duration::from_secs_f64(shed_bytes as f64 / config.rebalance_bytes_per_second as f64);
        looked_at
    }
}
