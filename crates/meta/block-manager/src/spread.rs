//! Finding blocks that are on one machine, or in one rack, when they need not be.
//!
//! A commit settles for the datanodes that take copies just then, and so does a repair. Such blocks enter an
//! [index](NarrowBlocks), and a pass goes round that. It walks all blocks only when the index is incomplete, as after a machine has
//! changed its rack. That can crowd a coded block too, so the walk enters those among the [`coding::listing::crowded_blocks`].

use std::sync::Arc;

use pactfs_namespace::{Block, Copies};
use pactfs_types::BlockId;

use crate::coding;
use crate::coding::listing::FragmentLister;
use crate::context::Context;
use crate::copier::Copier;
use crate::pass::{PassCursor, TopUp};
use crate::placement::attainable;
use crate::registry::{Datanode, DatanodeTable, NarrowBlocks, Registry};
use crate::topology::{Breadth, Confinement, Distance, Sites};

/// How many pages of rows each step of a walk reads.
const WALK_PAGES: usize = 4;

/// The sites of the copies that stay or, if all are being moved, of those. Until they have gone they are all that there is.
fn staying_sites(registry: &DatanodeTable, copies: &Copies) -> Sites {
    let holders = || copies.iter().filter_map(|copy| registry.get(copy.0)).filter(|it| !it.row.written_off);
    let do_all_leave = holders().all(Datanode::is_being_emptied);
    holders().filter(|datanode| do_all_leave || datanode.stays()).map(|datanode| datanode.site).collect()
}

/// Whether its copies share a machine or a rack, and some datanode outside that takes copies.
pub fn could_be_wider(registry: &DatanodeTable, block: &Block) -> bool {
    if block.stays_coded() {
        return coding::placement::could_be_less_crowded(registry, block);
    }
    let sites = staying_sites(registry, &block.copies);
    let (Some(&first), 1..) = (sites.first(), registry.takers().count()) else { return false };
    let reach = attainable(registry, (1, 1)).max(Distance::between(first, registry.takers().nth(0).site));
    sites.iter().all(|&site| Distance::between(first, site) < reach)
}

/// Whether the loss of one machine or rack would take all these copies, though the cluster has others.
pub fn confinement(registry: &DatanodeTable, copies: &Copies) -> Option<Confinement> {
    Breadth::of(&staying_sites(registry, copies)).confinement(registry.staying_breadth())
}

/// The same for a committed block, in whichever form it is.
pub fn confinement_of(registry: &DatanodeTable, block: &Block) -> Option<Confinement> {
    if block.is_coded() {
        coding::placement::confinement(registry, block)
    } else {
        confinement(registry, &block.copies)
    }
}

pub fn advice(registry: &DatanodeTable) -> Option<String> {
    let Some(confinement) = registry.confinement_of_takers() else {
        let advice = "Some blocks may have all their copies in one rack or on one machine. They are being spread, \
                      so take no rack or machine away before `pactfs admin wait-safe` returns.";
        return registry.may_have_confined_blocks().then(|| advice.to_owned());
    };
    let state = match confinement {
        Confinement::Machine if registry.needs_two_machines() => {
            "No new data can be written, since all its copies would be on one machine".to_owned()
        }
        _ => format!("All copies of new data are {}, since no datanode elsewhere takes any", confinement.words()),
    };
    Some(format!(
        "{state}. Start those that are down. \
         Room is made on those that are full; if this lasts, add datanodes beside them or remove files."
    ))
}

pub struct Spreader {
    pub context: Arc<Context>,
    pub registry: Arc<Registry>,
    pub copier: Arc<Copier>,
    pub narrow: Arc<NarrowBlocks>,
    pub lister: Arc<FragmentLister>,
}

impl Spreader {
    /// The index begins to watch before the future is polled, and so ahead of this reign's commits.
    pub fn run(self: Arc<Self>) -> impl Future<Output = ()> {
        let narrow = self.narrow.clone();
        let watching = self.context.coordinator.sequence(Box::new(|draft| narrow.watch(draft)));
        async move {
            let mut outcome = watching.await;
            while outcome.is_err() {
                self.context.tick().await;
                outcome = self.context.sequence(&self, |this, draft| this.narrow.clone().watch(draft)).await;
            }
            futures::future::join(self.keep_index_complete(), self.keep_spreading()).await;
        }
    }

    async fn keep_index_complete(self: &Arc<Self>) {
        loop {
            // What was changed before the index lapsed must be in the decided rows.
            if let Some(lapses) = self.narrow.due_walk()
                && self.context.sequence(self, |_, _| ()).await.is_ok()
            {
                self.walk(lapses).await;
            }
            self.context.tick().await;
        }
    }

    async fn walk(self: &Arc<Self>, lapses: u64) {
        let (rows, mut after) = (self.context.config.page * WALK_PAGES, None);
        while !self.narrow.has_lapsed_since(lapses) {
            let this = self.clone();
            let step = move || {
                let blocks = Vec::from_iter(this.context.view().blocks(after).take(rows));
                blocks
                    .iter()
                    .filter(|(_, block)| this.needs_watching(block))
                    .for_each(|&(id, _)| this.narrow.insert(id));
                let is_crowded = |it: &Block| it.is_coded() && coding::placement::is_crowded(&this.registry.read(), it);
                let crowded = Vec::from_iter(blocks.iter().filter(|(_, block)| is_crowded(block)).map(|&(id, _)| id));
                (crowded, blocks.get(rows - 1).map(|&(id, _)| id))
            };
            let (crowded, last) = self.context.host.blocking(step).await;
            if self.record_crowded(crowded).await {
                after = last;
                if after.is_none() {
                    return self.narrow.note_walked(lapses);
                }
            }
            self.context.host.sleep(self.context.config.tick / 4).await;
        }
    }

    /// Returns whether decided rows now have them.
    async fn record_crowded(&self, ids: Vec<BlockId>) -> bool {
        let is_empty = ids.is_empty();
        let record =
            |lister: &FragmentLister, draft: &mut _| ids.into_iter().for_each(|id| lister.note_crowding(draft, id));
        is_empty || self.context.sequence(&self.lister, record).await.is_ok()
    }

    fn needs_watching(&self, block: &Block) -> bool {
        !block.is_coded() && (self.narrow.is_narrow(block) || could_be_wider(&self.registry.read(), block))
    }

    async fn keep_spreading(self: &Arc<Self>) {
        loop {
            let (changes, was_complete) = (self.registry.read().changes(), self.narrow.is_complete());
            if self.spread_round().await && was_complete {
                self.registry.write().note_spread(changes);
            }
        }
    }

    /// Returns whether it found nothing to do.
    async fn spread_round(self: &Arc<Self>) -> bool {
        let (page, mut cursor, mut is_settled) = (self.context.config.page, PassCursor::<BlockId>::default(), true);
        loop {
            self.context.tick().await;
            let (ids, mut retired) = (self.narrow.page(cursor.after, page), Vec::new());
            let round_ended = cursor.step(&ids, page, |nth| {
                let Some(block) = self.context.view().block(ids[nth]).filter(|it| self.needs_watching(it)) else {
                    retired.push(ids[nth]);
                    return TopUp::Ordered(0);
                };
                let has_room = could_be_wider(&self.registry.read(), &block);
                is_settled &= !has_room;
                // One that is short is repair's, which goes by danger, and as far as it can.
                if has_room && !block.is_short() { self.copier.top_up(ids[nth], None) } else { TopUp::Ordered(0) }
            });
            if !is_settled {
                self.registry.write().note_confined();
            }
            if !retired.is_empty() || self.narrow.has_row_to_write(self.context.view()) {
                _ = self.context.sequence(self, move |this, draft| this.narrow.retire(draft, &retired)).await;
            }
            if round_ended {
                return is_settled;
            }
        }
    }
}
