//! Reconciling a restored filesystem with its datanodes, under a hold on all deletions.
//!
//! A backup's rows say where copies were when it was made. Since then repair and rebalancing have moved some, and the
//! disks have gained blocks of which the rows know nothing. That is only an extreme case of what inventories are for:
//! each disk is compared with the rows, copies that are gone leave them, and copies that have moved are adopted.
//!
//! All else on the disks is garbage to this filesystem, but a later backup or a namenode's disk that turns up may need
//! it. So until the operator finishes the restore, [`Restoration::withhold_deletions`] edits every answer to a datanode.
//! The other parts go on as usual, and need not know.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pactfs_namespace::{Draft, Key, Table};
use pactfs_types::Era;
use pactfs_types::block_manager::{Orders, Response, Survey, Verdict};
use pactfs_types::coordinator::Refusal;

use crate::context::ReignContext;
use crate::inventory::Inventories;
use crate::registry::{DatanodeTable, Registry};
use crate::transactions::Compactions;

/// Brings the block manager's rows of a backup into a new era, before they are served. It changes about `limit` rows, and
/// returns whether it must be called again.
///
/// A copy that was doomed as surplus may be the only one that has survived, so all are judged afresh. A drain may
/// have been called off since, so none goes on.
pub fn enter_era(draft: &mut Draft, era: Era, limit: usize) -> bool {
    if draft.reprieve_doomed(limit) > 0 || draft.remove_some(Key::new(Table::Lost).all(), limit) > 0 {
        return true;
    }
    DatanodeTable::load(draft.view(), 0).edit_all_rows(draft, |row| (row.inventoried, row.draining) = (false, false));
    Compactions::enter_era(draft, era);
    false
}

pub struct Restoration {
    context: Arc<ReignContext>,
    registry: Arc<Registry>,
    inventories: Arc<Inventories>,
    /// If not, as nearly always, a report need not read the row.
    may_be_unfinished: AtomicBool,
}

impl Restoration {
    pub fn new(context: &Arc<ReignContext>, registry: &Arc<Registry>, inventories: &Arc<Inventories>) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            registry: registry.clone(),
            inventories: inventories.clone(),
            may_be_unfinished: context.view().unfinished_restore().is_some().into(),
        })
    }

    pub fn is_unfinished(&self) -> bool {
        self.may_be_unfinished.load(Ordering::Relaxed) && {
            let is_unfinished = self.context.view().unfinished_restore().is_some();
            self.may_be_unfinished.fetch_and(is_unfinished, Ordering::Relaxed);
            is_unfinished
        }
    }

    /// Doomed copies stay in the rows, and those that are told to stay are found again by the next inventory.
    pub fn withhold_deletions(&self, orders: &mut Orders) {
        if self.is_unfinished() {
            orders.delete.clear();
            orders.verdicts.iter_mut().filter(|it| **it == Verdict::Delete).for_each(|it| *it = Verdict::Keep);
        }
    }

    /// Passes once every live datanode has been inventoried, and has since written a report with all its news. An
    /// inventory ends when the missing copies are known, while those that it found unlisted may still be queued.
    pub fn await_inventories(&self, so_far: Option<Survey>) -> Response {
        let waiting = |hazard, so_far| Response::Surveying { hazard, so_far };
        if let Some(doubt) = self.registry.read().all().filter(|it| it.is_live()).find_map(|it| it.doubt()) {
            return waiting(doubt, None);
        }
        let reign = self.context.reign;
        let survey = so_far.filter(|survey| survey.reign == reign);
        let survey = survey.unwrap_or_else(|| Survey { reign, began: self.registry.new_mark(), horizon: None });
        match self.registry.read().all().find(|it| it.is_live() && it.told_all_in < Some(survey.began)) {
            Some(late) => waiting(format!("{} is telling of the copies that it has gained", late.name), Some(survey)),
            None => Response::Done,
        }
    }

    /// Lifts the hold, and then has every disk inventoried again at full speed, to find the garbage that was spared. If a
    /// failover comes between the two, the call is repeated; and failing that the background inventory finds it.
    pub async fn finish(self: &Arc<Self>) -> Result<(), Refusal> {
        self.context.sequence(self, |_, draft| draft.finish_restore()).await?;
        let names: Vec<_> = self.registry.read().all().map(|it| it.name).collect();
        names.into_iter().for_each(|name| self.inventories.start_over(name));
        self.context.sequence(self, |this, draft| this.registry.distrust_all(draft)).await
    }
}
