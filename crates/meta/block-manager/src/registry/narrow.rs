//! An index of the *narrow* blocks: those whose copies are all in one rack, or on one machine, though the cluster has others.
//!
//! The sequencer shows it each block whose copies change, so only a change of the topology makes it *incomplete*, until all blocks
//! have been walked. The index is in memory. While it is complete and empty a row says so, and spares the next coordinator the
//! walk. That row goes in the very batch that makes it untrue.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use pactfs_namespace::{Block, Draft, Key, ReadView, Table};
use pactfs_types::{BlockId, Format, NodeName};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::topology::{Distance, FailureDomain};

/// Any more are found by a walk, once half of these have been spread.
const BLOCKS_MAX: usize = 1 << 20;

fn row_key() -> Key {
    Key::new(Table::AllSpread)
}

/// The row says whether every block is in two racks, or only on two machines.
fn recorded_reach(view: ReadView) -> Distance {
    let of_row = |spans_racks| if spans_racks { Distance::OtherRack } else { Distance::SameRack };
    view.get(&row_key()).map_or(Distance::SameHost, of_row)
}

/// No other lock is taken under its own, so the sequencer may call it whatever it holds.
pub struct NarrowBlocks(Mutex<Index>);

struct Index {
    sites: FxHashMap<NodeName, FailureDomain>,
    /// How far apart two copies of each block should be.
    reach: Distance,
    /// Some may have been spread, or removed, since.
    blocks: BTreeSet<BlockId>,
    is_complete: bool,
    /// How often it has become incomplete. A walk counts only if this has not changed meanwhile.
    lapses: u64,
}

impl Index {
    fn is_narrow(&self, block: &Block) -> bool {
        !block.is_coded() && self.are_close(&block.copies)
    }

    fn are_close(&self, copies: &[(NodeName, u32)]) -> bool {
        let mut sites = copies.iter().filter_map(|(name, _)| self.sites.get(name));
        let Some(&first) = sites.next().filter(|_| self.reach > Distance::SameHost) else {
            return false;
        };
        sites.all(|&site| Distance::between(first, site) < self.reach)
    }

    fn insert(&mut self, id: BlockId) {
        if self.blocks.len() < BLOCKS_MAX {
            self.blocks.insert(id);
        } else {
            self.lapse();
        }
    }

    fn lapse(&mut self) {
        (self.is_complete, self.lapses) = (false, self.lapses + 1);
    }

    fn has_row_to_write(&self, view: ReadView) -> bool {
        self.is_complete
            && self.blocks.is_empty()
            && recorded_reach(view) < self.reach
            && view.format_in_force() >= Some(Format(4))
    }
}

impl NarrowBlocks {
    pub(super) fn new(sites: impl Iterator<Item = (NodeName, FailureDomain)>, reach: Distance) -> Arc<Self> {
        let index = Index { sites: sites.collect(), reach, blocks: BTreeSet::new(), is_complete: false, lapses: 0 };
        Arc::new(Self(Mutex::new(index)))
    }

    /// From this batch on, it sees every change.
    pub fn watch(self: Arc<Self>, draft: &mut Draft) {
        let mut index = self.0.lock();
        index.is_complete = recorded_reach(draft.view()) >= index.reach;
        drop(index);
        draft.is_spread = Box::new(move |id, copies| {
            let mut index = self.0.lock();
            index.are_close(copies).then(|| index.insert(id)).is_none()
        });
    }

    /// A datanode's row has been written, or with no `site` removed, and the cluster now has this `reach`.
    pub(super) fn note_row(&self, draft: &mut Draft, name: NodeName, site: Option<FailureDomain>, reach: Distance) {
        let mut index = self.0.lock();
        let old_site = match site {
            Some(site) => index.sites.insert(name, site),
            None => index.sites.remove(&name),
        };
        let moves_copies = old_site != site && draft.view().copies_on(name, None).next().is_some();
        let old_reach = std::mem::replace(&mut index.reach, reach);
        if moves_copies || reach > old_reach {
            index.lapse();
        }
        if (moves_copies || reach != old_reach) && draft.view().row(&row_key()).is_some() {
            draft.remove(row_key());
        }
    }

    /// Whether every narrow block is in it.
    pub fn is_complete(&self) -> bool {
        let index = self.0.lock();
        index.is_complete || index.reach == Distance::SameHost
    }

    pub fn is_narrow(&self, block: &Block) -> bool {
        self.0.lock().is_narrow(block)
    }

    pub fn page(&self, after: Option<BlockId>, blocks: usize) -> Vec<BlockId> {
        let rest = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        self.0.lock().blocks.range(rest).take(blocks).copied().collect()
    }

    pub fn insert(&self, id: BlockId) {
        self.0.lock().insert(id);
    }

    /// Takes out those of these blocks that are not narrow, and writes the row if that leaves none.
    pub fn retire(&self, draft: &mut Draft, ids: &[BlockId]) {
        let mut index = self.0.lock();
        for id in ids {
            if !draft.view().block(*id).is_some_and(|block| index.is_narrow(&block)) {
                index.blocks.remove(id);
            }
        }
        if index.has_row_to_write(draft.view()) {
            draft.set(row_key(), &(index.reach == Distance::OtherRack));
        }
    }

    pub fn has_row_to_write(&self, view: ReadView) -> bool {
        self.0.lock().has_row_to_write(view)
    }

    /// If it is time for a walk, what to give [`Self::note_walked`] at its end.
    pub fn due_walk(&self) -> Option<u64> {
        let index = self.0.lock();
        let is_due = !index.is_complete && index.reach > Distance::SameHost && index.blocks.len() <= BLOCKS_MAX / 2;
        is_due.then_some(index.lapses)
    }

    pub fn has_lapsed_since(&self, lapses: u64) -> bool {
        self.0.lock().lapses != lapses
    }

    pub fn note_walked(&self, lapses: u64) {
        let mut index = self.0.lock();
        index.is_complete |= index.lapses == lapses;
    }
}
