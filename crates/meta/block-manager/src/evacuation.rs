//! Getting copies off datanodes: those that are written off, draining, read-only, or too full.
//!
//! - A written-off datanode's copies are *dropped* from the rows, not doomed. That makes their blocks short, so repair
//!   finds them, in order of danger. If the datanode returns, its inventory offers them again, and each is adopted or
//!   doomed as its block then stands.
//! - Any other's copies are first made elsewhere, and then trimmed as surplus. A block never has
//!   fewer copies for being moved.
//! - No command can lower what a block wants once only snapshots keep it. So a drain that leaves too few datanodes for
//!   such a block lowers that itself, though never below the cluster's usual number.

use std::collections::BTreeMap;
use std::sync::Arc;

use pactfs_namespace::{Draft, ReadView};
use pactfs_types::{BlockId, CopyId, Format, NodeName};

use crate::bad_copies::BadCopies;
use crate::census::Census;
use crate::context::Context;
use crate::copier::Copier;
use crate::pass::{PassCursor, TopUp};
use crate::rebalance::Rebalancer;
use crate::registry::{Datanode, Presence, Registry};
use crate::relief::Relief;
use crate::rollback::RollbackGuard;
use crate::verdicts::Reclaimer;

#[derive(Clone, Copy)]
enum EvacuationReason {
    WrittenOff,
    Draining,
    TooFull(Relief),
}

pub struct Evacuator {
    pub context: Arc<Context>,
    pub registry: Arc<Registry>,
    pub bad_copies: Arc<BadCopies>,
    pub copier: Arc<Copier>,
    pub reclaimer: Arc<Reclaimer>,
    pub rebalancer: Arc<Rebalancer>,
    pub census: Arc<Census>,
    pub rollbacks: Arc<RollbackGuard>,
}

impl Evacuator {
    pub async fn run(self: Arc<Self>) {
        let mut cursors = BTreeMap::<NodeName, PassCursor<BlockId>>::new();
        loop {
            self.context.tick().await;
            self.write_off_overdue().await;
            self.record_rooms().await;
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

    async fn write_off_overdue(self: &Arc<Self>) {
        let overdue = |this: &Self, datanode: &Datanode| datanode.is_overdue(&this.context.config);
        // A cold coordinator would no longer wait for their word.
        if self.rollbacks.is_cold() || !self.registry.read().all().any(|datanode| overdue(self, datanode)) {
            return;
        }
        _ = self
            .context
            .sequence(self, move |this, draft| {
                let mut registry = this.registry.write();
                let names: Vec<_> = registry.all().filter(|it| overdue(this, it)).map(|it| it.name).collect();
                for name in names {
                    tracing::warn!(datanode = %name, "datanode is written off; making its copies again elsewhere");
                    let last_room = registry.get(name).and_then(|it| it.reported_room().or(it.row.last_room));
                    registry.edit_row(draft, name, |row| (row.written_off, row.last_room) = (true, last_room));
                }
            })
            .await;
    }

    /// The coordinator that writes a datanode off may never have heard it.
    async fn record_rooms(self: &Arc<Self>) {
        let block_bytes = self.context.layout.block_bytes;
        if self.context.view().format_in_force() < Some(Format(7))
            || self.rollbacks.may_rows_be_old()
            || !self.registry.read().all().any(|it| it.has_outdated_room(block_bytes))
        {
            return;
        }
        let record = move |this: &Self, draft: &mut Draft| {
            let mut registry = this.registry.write();
            let outdated = registry.all().filter(|it| it.has_outdated_room(block_bytes));
            for (name, room) in Vec::from_iter(outdated.map(|it| (it.name, it.gauges.rounded_room(block_bytes)))) {
                registry.edit_row(draft, name, |row| row.last_room = Some(room));
            }
        };
        _ = self.context.sequence(self, record).await;
    }

    fn evacuees(&self) -> BTreeMap<NodeName, EvacuationReason> {
        let registry = self.registry.read();
        let mut reliefs = self.rebalancer.reliefs();
        let mut reason = |it: &Datanode| match (it.row.written_off, it.is_being_emptied()) {
            (true, _) => Some(EvacuationReason::WrittenOff),
            (_, true) => Some(EvacuationReason::Draining),
            _ => reliefs.remove(&it.name).map(EvacuationReason::TooFull),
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
        let mut copies: Vec<_> = self.context.view().copies_on(name, cursor.after).take(page).collect();
        let blocks: Vec<_> = copies.iter().map(|copy| copy.block).collect();
        match reason {
            EvacuationReason::WrittenOff => {
                cursor.step(&blocks, page, |_| TopUp::Ordered(0));
                copies.retain(|&copy| self.is_held_elsewhere(self.context.view(), name, copy));
                let stranded = copies.len();
                let drop = move |this: &Self, draft: &mut Draft| this.drop_written_off(draft, name, &copies);
                if stranded > 0
                    && let Ok(kept) = self.context.sequence(self, drop).await
                {
                    self.census.dropped(stranded - kept);
                }
            }
            EvacuationReason::Draining => {
                cursor.step(&blocks, page, |nth| self.copier.top_up(blocks[nth], None));
                self.fit_unused_blocks(&blocks).await;
                self.reclaimer.trim_all(blocks).await;
            }
            EvacuationReason::TooFull(relief) => self.rebalancer.shed(&blocks, page, cursor, relief),
        }
    }

    /// How many copies the drains leave room for, if the block wants more and may do with that.
    fn fewer_for(&self, view: ReadView, id: BlockId) -> Option<u8> {
        let block = view.block(id).filter(|it| it.live_references() == 0 && it.is_in_copies_alone())?;
        let registry = self.registry.read();
        let left = registry.all().filter(|it| !it.row.draining).take(block.wanted.into()).count() as u8;
        let is_drained = block.holders().any(|name| registry.is(name, |it| it.row.draining));
        (is_drained && (self.context.layout.copies..block.wanted).contains(&left)).then_some(left)
    }

    async fn fit_unused_blocks(self: &Arc<Self>, blocks: &[BlockId]) {
        let blocks =
            Vec::from_iter(blocks.iter().copied().filter(|&id| self.fewer_for(self.context.view(), id).is_some()));
        if blocks.is_empty() || self.rollbacks.may_rows_be_old() {
            return;
        }
        let fit = move |this: &Self, draft: &mut Draft| {
            for id in blocks {
                if let Some(wanted) = this.fewer_for(draft.view(), id) {
                    draft.set_wanted_of_unused(id, wanted);
                }
            }
        };
        _ = self.context.sequence(self, fit).await;
    }

    /// Whether datanodes that are reporting have the block too. If not, the copy stays listed: when the fault is
    /// the coordinator's, and it hears nobody, it must not forget where everything is.
    fn is_held_elsewhere(&self, view: ReadView, name: NodeName, copy: CopyId) -> bool {
        let Some(block) = view.block(copy.block) else { return true };
        let registry = self.registry.read();
        let counts = |other| other != name && registry.is(other, |it| it.presence == Presence::Reporting);
        self.bad_copies.redundancy(copy.block, &block, counts) > 0
    }

    /// Returns how many of `copies` were kept because they are their blocks' last.
    fn drop_written_off(&self, draft: &mut Draft, name: NodeName, copies: &[CopyId]) -> usize {
        if !self.registry.read().is(name, |datanode| datanode.row.written_off) {
            return 0;
        }
        let mut kept = 0;
        for &copy in copies {
            if self.is_held_elsewhere(draft.view(), name, copy) {
                self.reclaimer.unlist(draft, name, copy);
            } else {
                kept += 1;
            }
        }
        kept
    }
}
