//! What becomes of fragments in the rows, and of the copies that they replace. All of it runs inside the sequencer.

use std::sync::Arc;

use pactfs_namespace::{Block, Draft, Key, ListedFragment, ReadView, Table};
use pactfs_types::block_manager::StoredCopy;
use pactfs_types::coding::{FRAGMENTS, Fragment, StoredFragment};
use pactfs_types::config::COPIES_MIN;
use pactfs_types::{BlockId, CopyId, NodeName};

use super::decoding::{Impasse, impasse};
use super::placement::{copy_in_the_way, is_crowded};
use super::planner::CodingPlanner;
use crate::bad_copies::BadCopies;
use crate::registry::{Datanode, DatanodeTable, Registry};
use crate::topology::{Breadth, Sites};

/// The blocks that were given a fragment in a crowded place. Some may since have been mended, or freed.
pub fn crowded_blocks(view: ReadView<'_>, after: Option<BlockId>) -> impl Iterator<Item = BlockId> {
    view.rows(Key::new(Table::Crowded).all_after(after)).map(|(key, _)| key.parts().take())
}

/// Whether a block that has fragments wants none, and has the copies to do without them.
pub fn can_do_without_fragments(registry: &DatanodeTable, bad_copies: &BadCopies, id: BlockId, block: &Block) -> bool {
    let holders = bad_copies.intact(id, &block.copies).into_iter().filter_map(|name| registry.get(name));
    let sites: Sites = holders.filter(|it| it.may_be_counted_on()).map(|it| it.site).collect();
    match block.is_coded() {
        true => {
            let is_spread = Breadth::of(&sites).confinement(registry.staying_breadth()).is_none();
            !block.stays_coded() && sites.len() >= block.wanted.into() && is_spread
        }
        false => !block.fragments().is_empty() && sites.len() >= COPIES_MIN.into(),
    }
}

pub struct FragmentLister {
    pub registry: Arc<Registry>,
    pub bad_copies: Arc<BadCopies>,
    pub planner: Arc<CodingPlanner>,
}

impl FragmentLister {
    /// Lists or dooms a fragment that `block` does not list.
    pub fn judge(&self, draft: &mut Draft, block: &Block, datanode: NodeName, stored: StoredCopy, fragment: Fragment) {
        let (copy @ CopyId { block: id, nonce }, number) = (stored.copy, fragment.number);
        let is_genuine = fragment.is_valid()
            && fragment.block_bytes == block.bytes
            && draft.view().fragment_sums(id).is_none_or(|sums| sums[usize::from(number)] == stored.checksum);
        if !is_genuine {
            tracing::warn!(%datanode, block = %id, number, "a fragment is not the one that was proved");
        }
        let rivals = || block.fragments().iter().filter(|it| it.number == number && it.datanode != datanode);
        // One that turns up unasked has not been read, so it takes no other's place. Nor does one whose datanode
        // has since begun to leave, for its operator may already have been told that it is empty.
        let will_stay = self.registry.read().is(datanode, |it| it.stays() && it.may_be_counted_on());
        let is_asked_for = will_stay && self.planner.jobs().awaits(id, number, datanode);
        if !is_genuine || !is_asked_for && rivals().any(|it| self.is_sound(id, it)) {
            draft.doom_copy(datanode, copy, stored.bytes);
        }
        if draft.view().is_doomed(datanode, copy) {
            return;
        }
        // A datanode holds one piece of a block at most, so any other that is listed there is gone.
        let is_replaced = |name| name == datanode || is_asked_for && rivals().any(|it| it.datanode == name);
        self.doom_where(draft, id, block, is_replaced);
        draft.add_fragment(id, ListedFragment { number, datanode, nonce });
        self.note_crowding(draft, id);
    }

    /// These twelve have just been read from their disks, and are the block. Whatever else it has can go.
    pub fn note_proof(&self, draft: &mut Draft, id: BlockId, proved: &[StoredFragment]) {
        let Some(block) = draft.view().block(id) else { return };
        let still_counts = |&StoredFragment { number, datanode, nonce, .. }| {
            let listed = ListedFragment { number, datanode, nonce };
            block.fragments().contains(&listed)
                && self.is_sound(id, &listed)
                && self.registry.read().is(datanode, Datanode::stays)
        };
        if !(proved.iter().map(|it| it.number).eq(0..FRAGMENTS) && proved.iter().all(still_counts)) {
            return;
        }
        draft.record_proof(id, &std::array::from_fn(|number| proved[number].checksum));
        let is_copy = |name| block.copies.iter().any(|copy| copy.0 == name);
        self.doom_where(draft, id, &block, |name| !is_copy(name) && proved.iter().all(|it| it.datanode != name));
        for (copy, datanode) in self.bad_copies.rotten_of(id) {
            self.doom(draft, datanode, copy, block.bytes_on(datanode));
        }
        let block = draft.view().block(id).expect("it has just been read");
        if block.stays_coded() {
            let is_spread = !is_crowded(&self.registry.read(), &block);
            let in_the_way = || copy_in_the_way(&self.registry.read(), &self.bad_copies, id, &block);
            let leaver = if is_spread { None } else { in_the_way() };
            self.doom_where(draft, id, &block, |name| is_copy(name) && (is_spread || leaver == Some(name)));
        } else if let Some(Impasse::GiveUpOnceProved(fragment)) = self.impasse(draft.view(), id) {
            self.doom_where(draft, id, &block, |name| name == fragment.datanode);
        }
        self.note_crowding(draft, id);
    }

    /// The block's data fragments have just been found right. A fragment whose sum was once proved is not given up on
    /// the word of one datanode, whose own memory may be at fault.
    pub fn note_disproof(&self, draft: &mut Draft, id: BlockId, wrong: StoredFragment) {
        if let Some(block) = draft.view().block(id).filter(|it| !it.is_coded() && it.lists(wrong.datanode, wrong.nonce))
        {
            self.doom_where(draft, id, &block, |name| name == wrong.datanode);
        }
    }

    /// One of the block's copies has just been found good from end to end.
    pub fn note_whole_copy(&self, draft: &mut Draft, id: BlockId) {
        let can_go = |block: Block| can_do_without_fragments(&self.registry.read(), &self.bad_copies, id, &block);
        if draft.view().block(id).is_some_and(can_go) && !self.planner.jobs().is_running(id) {
            draft.doom_fragments(id);
        }
    }

    pub fn impasse(&self, view: ReadView, id: BlockId) -> Option<Impasse> {
        let block = view.block(id)?;
        impasse(&self.registry.read(), &self.bad_copies, id, &block)
    }

    /// Frees a place for a copy, if the block needs one and can spare a fragment. A copy must have just been found whole.
    pub fn make_way(&self, draft: &mut Draft, id: BlockId) {
        if let Some(Impasse::GiveUpOnceRead(fragment)) = self.impasse(draft.view(), id)
            && let Some(block) = draft.view().block(id)
            && !self.planner.jobs().is_running(id)
        {
            self.doom_where(draft, id, &block, |name| name == fragment.datanode);
        }
    }

    /// Brings the block's place among the [`crowded_blocks`] up to date.
    pub fn note_crowding(&self, draft: &mut Draft, id: BlockId) {
        let key = Key::new(Table::Crowded).with(id);
        match (self.is_crowded(draft.view(), id), draft.view().row(&key).is_some()) {
            (true, false) => draft.set(key, &()),
            (false, true) => draft.remove(key),
            _ => {}
        }
    }

    pub fn is_crowded(&self, view: ReadView, id: BlockId) -> bool {
        view.block(id).is_some_and(|block| block.is_coded() && is_crowded(&self.registry.read(), &block))
    }

    fn is_sound(&self, id: BlockId, &ListedFragment { datanode, nonce, .. }: &ListedFragment) -> bool {
        self.registry.read().is(datanode, Datanode::may_be_counted_on) && self.bad_copies.is_intact(id, datanode, nonce)
    }

    fn doom_where(&self, draft: &mut Draft, id: BlockId, block: &Block, goes: impl Fn(NodeName) -> bool) {
        for (datanode, nonce) in block.pieces().filter(|&(name, _)| goes(name)) {
            self.doom(draft, datanode, CopyId { block: id, nonce }, block.bytes_on(datanode));
        }
    }

    fn doom(&self, draft: &mut Draft, datanode: NodeName, copy: CopyId, bytes: u32) {
        self.bad_copies.clear_rot((copy, datanode));
        if self.registry.read().get(datanode).is_some() {
            draft.doom_copy(datanode, copy, bytes);
        }
    }
}
