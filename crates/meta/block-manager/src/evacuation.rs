//! Getting copies off datanodes: those that are written off, draining, read-only, or too full.
//!
//! - A written-off datanode's copies are *dropped* from the rows, not doomed. That makes their blocks short, so repair
//!   finds them, in order of danger. If the datanode returns, its inventory offers them again, and each is adopted or
//!   doomed as its block then stands.
//! - Any other's copies are first made elsewhere, and then trimmed as surplus. A block never has
//!   fewer copies for being moved.

use std::collections::BTreeMap;
use std::sync::Arc;

use pactfs_host::Instant;
use pactfs_namespace::{Draft, ReadView};
use pactfs_types::block_manager::Response;
use pactfs_types::coordinator::Refusal;
use pactfs_types::{BlockId, CopyId, Error, NodeName};

use crate::registry::{Datanode, Presence};
use crate::repair::{PassCursor, Relief, ReliefTarget, TopUp};
use crate::shared::Shared;

/// How many heartbeats a rebalance outlives the last request for it.
const REBALANCE_LEASE_HEARTBEATS: u32 = 20;
/// How many heartbeats it takes for a move to show in the figures of both its datanodes.
pub const SETTLING_HEARTBEATS: u32 = 4;
/// After so many rounds that moved nothing, it is not just that the figures lag.
const BARREN_ROUNDS_MAX: u32 = 3;

/// A rebalance goes in rounds: plan from the datanodes' figures, move that much, and wait for the figures to follow.
#[derive(Default)]
pub struct Rebalance {
    lease: Instant,
    next_round: Instant,
    mean_fullness: f64,
    bytes_to_shed: BTreeMap<NodeName, u64>,
    /// For how many rounds in a row nothing has been moved off each datanode, counting one that is under way.
    barren_rounds: BTreeMap<NodeName, u32>,
}

#[derive(Clone, Copy)]
enum EvacuationReason {
    WrittenOff,
    Draining,
    TooFull(Relief),
}

impl Shared {
    pub async fn evacuate(self: Arc<Self>) {
        let mut cursors = BTreeMap::<NodeName, PassCursor<BlockId>>::new();
        loop {
            self.tick().await;
            self.write_off_overdue().await;
            let evacuees = self.evacuees();
            cursors.retain(|name, _| evacuees.contains_key(name));
            let due: Vec<_> =
                evacuees.into_iter().filter(|&(name, _)| cursors.entry(name).or_default().is_due()).collect();
            let page = self.config.page.div_ceil(due.len().max(1));
            for (name, reason) in due {
                self.evacuate_page(name, reason, cursors.entry(name).or_default(), page).await;
            }
        }
    }

    async fn write_off_overdue(self: &Arc<Self>) {
        let overdue = |shared: &Self, datanode: &Datanode| datanode.is_overdue(&shared.config);
        if !self.registry.read().all().any(|datanode| overdue(self, datanode)) {
            return;
        }
        _ = self
            .sequence(move |shared, draft| {
                let mut registry = shared.registry.write();
                let names: Vec<_> = registry.all().filter(|it| overdue(shared, it)).map(|it| it.name).collect();
                for name in names {
                    tracing::warn!(datanode = %name, "datanode is written off; making its copies again elsewhere");
                    registry.edit_row(draft, name, |row| row.written_off = true);
                }
            })
            .await;
    }

    fn evacuees(&self) -> BTreeMap<NodeName, EvacuationReason> {
        let registry = self.registry.read();
        let mut rebalance = self.rebalance.lock();
        if rebalance.lease < self.host.now() {
            rebalance.bytes_to_shed.clear();
            rebalance.barren_rounds.clear();
        }
        let reason = |it: &Datanode| {
            let relief = Relief { of: it.name, to: ReliefTarget::LessFullThan(rebalance.mean_fullness) };
            match (it.row.written_off, it.is_being_emptied()) {
                (true, _) => Some(EvacuationReason::WrittenOff),
                (_, true) => Some(EvacuationReason::Draining),
                _ => rebalance.bytes_to_shed.contains_key(&it.name).then_some(EvacuationReason::TooFull(relief)),
            }
        };
        registry.all().filter_map(|datanode| Some((datanode.name, reason(datanode)?))).collect()
    }

    async fn evacuate_page(
        self: &Arc<Self>,
        name: NodeName,
        reason: EvacuationReason,
        cursor: &mut PassCursor<BlockId>,
        page: usize,
    ) {
        let mut copies: Vec<_> = self.view().copies_on(name, cursor.after).take(page).collect();
        let blocks: Vec<_> = copies.iter().map(|copy| copy.block).collect();
        match reason {
            EvacuationReason::WrittenOff => {
                cursor.step(&blocks, page, |_| TopUp::Ordered(0));
                copies.retain(|&copy| self.is_held_elsewhere(self.view(), name, copy));
                let stranded = copies.len();
                let drop = move |shared: &Self, draft: &mut Draft| shared.drop_written_off(draft, name, &copies);
                if stranded > 0
                    && let Ok(kept) = self.sequence(drop).await
                {
                    self.stranded.lock().dropped(stranded - kept);
                }
            }
            EvacuationReason::Draining => {
                cursor.step(&blocks, page, |nth| self.top_up(blocks[nth], None));
                self.trim_all(blocks).await;
            }
            EvacuationReason::TooFull(relief) => {
                let before = self.rebalance.lock().bytes_to_shed.get(&name).copied().unwrap_or(0);
                let mut to_shed = before;
                let round_ended = self.shed(&blocks, page, cursor, relief, &mut to_shed);
                let mut rebalance = self.rebalance.lock();
                if to_shed < before {
                    rebalance.barren_rounds.remove(&name);
                }
                rebalance.bytes_to_shed.insert(name, to_shed);
                rebalance.bytes_to_shed.retain(|&other, _| other != name || (to_shed > 0 && !round_ended));
            }
        }
    }

    /// Has a page of a datanode's blocks moved, until no bytes are left `to_shed`. Returns whether that ended the round.
    pub fn shed(
        &self,
        blocks: &[BlockId],
        page: usize,
        cursor: &mut PassCursor<BlockId>,
        relief: Relief,
        to_shed: &mut u64,
    ) -> bool {
        cursor.step(blocks, page, |nth| {
            let top_up = if *to_shed > 0 { self.top_up(blocks[nth], Some(relief)) } else { TopUp::Busy };
            if let TopUp::Ordered(bytes) = top_up {
                *to_shed = to_shed.saturating_sub(bytes);
            }
            top_up
        })
    }

    /// Whether a datanode that is reporting has the block too. If none has, the copy stays listed: when the fault is
    /// the coordinator's, and it hears nobody, it must not forget where everything is.
    fn is_held_elsewhere(&self, view: ReadView, name: NodeName, copy: CopyId) -> bool {
        let Some(block) = view.block(copy.block) else { return true };
        let intact = self.bad_copies.lock().intact(copy.block, &block.copies);
        let registry = self.registry.read();
        intact.iter().any(|&other| other != name && registry.is(other, |it| it.presence == Presence::Reporting))
    }

    /// Returns how many of `copies` were kept because they are their blocks' last.
    fn drop_written_off(&self, draft: &mut Draft, name: NodeName, copies: &[CopyId]) -> usize {
        if !self.registry.read().is(name, |datanode| datanode.row.written_off) {
            return 0;
        }
        let mut kept = 0;
        for &copy in copies {
            if self.is_held_elsewhere(draft.view(), name, copy) {
                self.unlist(draft, name, copy);
            } else {
                kept += 1;
            }
        }
        kept
    }

    /// Stops listing a copy that may well be on the datanode's disk still. Returns whether it was listed.
    pub fn unlist(&self, draft: &mut Draft, name: NodeName, copy: CopyId) -> bool {
        let (mut registry, was_listed) = (self.registry.write(), draft.drop_copy(name, copy));
        if was_listed && registry.is(name, |datanode| !datanode.row.has_unlisted) {
            registry.edit_row(draft, name, |row| row.has_unlisted = true);
        }
        was_listed
    }

    /// Keeps a rebalance going, and says how much is still out of place.
    pub fn rebalance(&self, within_percent: u8) -> Result<Response, Refusal> {
        let (now, heartbeat) = (self.host.now(), self.config.heartbeat);
        let registry = self.registry.read();
        registry.require_all_heard()?;
        let serving = || registry.all().filter(|it| it.presence == Presence::Reporting && it.is_in_service());
        let used_bytes: f64 = serving().map(|it| it.gauges.used_bytes as f64).sum();
        let mean_fullness = used_bytes / serving().map(|it| it.gauges.capacity_bytes()).sum::<f64>().max(1.0);
        let limit = mean_fullness + f64::from(within_percent) / 100.0;
        let excess = |&Datanode { name, gauges, .. }| {
            (name, gauges.uncompressed(((gauges.fullness() - limit) * gauges.capacity_bytes()) as u64))
        };
        // Blocks move whole, so an excess of a block or two cannot be cured, only passed round.
        let slack_bytes = 2 * u64::from(self.layout.block_bytes);
        let excesses: BTreeMap<_, _> = serving().map(excess).filter(|&(_, bytes)| bytes > slack_bytes).collect();
        let bytes_to_move = excesses.values().fold(0, |sum: u64, &bytes| sum.saturating_add(bytes));

        let is_moving = self.fetches.lock().any_relieving();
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
}
