//! Finding blocks that are on one machine, or in one rack, when they need not be.
//!
//! A commit settles for the datanodes that take copies just then, and so does a repair. What is too close depends on
//! where the datanodes are now, so no index of the rows can tell. Instead a pass goes round all blocks whenever the
//! datanodes that take copies have changed, until a round finds none that could be spread wider.

use std::sync::Arc;

use pactfs_namespace::{Block, Copies};
use pactfs_types::BlockId;

use crate::context::Context;
use crate::copier::Copier;
use crate::pass::{PassCursor, TopUp};
use crate::placement::attainable;
use crate::registry::{Datanode, DatanodeTable, Registry};
use crate::topology::{Breadth, Confinement, Distance, Sites};

/// The sites of the copies that stay or, if all are being moved, of those. Until they have gone they are all that there is.
fn staying_sites(registry: &DatanodeTable, copies: &Copies) -> Sites {
    let holders = || copies.iter().filter_map(|copy| registry.get(copy.0)).filter(|it| !it.row.written_off);
    let do_all_leave = holders().all(Datanode::is_being_emptied);
    holders().filter(|datanode| do_all_leave || datanode.stays()).map(|datanode| datanode.site).collect()
}

/// Whether its copies share a machine or a rack, and some datanode outside that takes copies.
pub fn could_be_wider(registry: &DatanodeTable, block: &Block) -> bool {
    let sites = staying_sites(registry, &block.copies);
    let (Some(&first), 1..) = (sites.first(), registry.takers().count()) else { return false };
    let reach = attainable(registry, (1, 1)).max(Distance::between(first, registry.takers().nth(0).site));
    sites.iter().all(|&site| Distance::between(first, site) < reach)
}

/// Whether the loss of one machine or rack would take all these copies, though the cluster has others.
pub fn confinement(registry: &DatanodeTable, copies: &Copies) -> Option<Confinement> {
    Breadth::of(&staying_sites(registry, copies)).confinement(registry.staying_breadth())
}

pub fn advice(registry: &DatanodeTable) -> Option<String> {
    let Some(confinement) = registry.confinement_of_takers() else {
        let advice = "Some blocks may have all their copies in one rack or on one machine. They are being spread, \
                      so take no rack or machine away before `pactfs admin wait-safe` returns.";
        return registry.may_have_confined_blocks().then(|| advice.to_owned());
    };
    Some(format!(
        "All copies of new data are {}, since no datanode elsewhere takes any. Start those that are down. \
         Room is made on those that are full; if this lasts, add datanodes beside them or remove files.",
        confinement.words()
    ))
}

pub struct Spreader {
    pub context: Arc<Context>,
    pub registry: Arc<Registry>,
    pub copier: Arc<Copier>,
}

impl Spreader {
    pub async fn run(self: Arc<Self>) {
        let mut settled_in = None;
        loop {
            self.context.tick().await;
            let (changes, hosts) = {
                let registry = self.registry.read();
                (registry.changes(), registry.staying_breadth().hosts)
            };
            // Commits that were judged before the change must be in the rows.
            if hosts <= 1 {
                self.registry.write().note_spread(changes);
            } else if settled_in != Some(changes) && self.context.sequence(&self, |_, _| ()).await.is_ok() {
                settled_in = self.spread_round().await.then_some(changes);
                settled_in.inspect(|&changes| self.registry.write().note_spread(changes));
            }
        }
    }

    /// Returns whether it found nothing to do.
    async fn spread_round(self: &Arc<Self>) -> bool {
        let (page, mut cursor, mut is_settled) = (self.context.config.page, PassCursor::<BlockId>::default(), true);
        loop {
            let (this, after) = (self.clone(), cursor.after);
            let blocks: Vec<_> =
                self.context.host.blocking(move || this.context.view().blocks(after).take(page).collect()).await;
            let ids = Vec::from_iter(blocks.iter().map(|&(id, _)| id));
            let mut has_work = false;
            let round_ended = cursor.step(&ids, page, |nth| {
                let is_narrow = could_be_wider(&self.registry.read(), &blocks[nth].1);
                has_work |= is_narrow;
                // One that is short is repair's, which goes by danger, and as far as it can.
                if is_narrow && !blocks[nth].1.is_short() {
                    self.copier.top_up(ids[nth], None)
                } else {
                    TopUp::Ordered(0)
                }
            });
            if has_work {
                is_settled = false;
                self.registry.write().note_confined();
            }
            if round_ended {
                return is_settled;
            }
            self.context
                .host
                .sleep(if has_work { self.context.config.tick } else { self.context.config.tick / 4 })
                .await;
        }
    }
}
