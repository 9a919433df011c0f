//! What becomes of each copy that a datanode reports. Every deletion that the block manager decides on is decided here,
//! or for fragments in [`crate::coding::listing`].
//!
//! A wrong `Keep` or `Open` costs a little space for a little while, so those are read off the decided rows, outside
//! the sequencer, and most copies get no further. Anything else is decided inside it, on rows that include the batches
//! in flight, and is said only once that batch is decided. A deposed coordinator therefore deletes nothing.
//!
//! A corrupt copy of a committed block goes only when another has just been read whole. However many others are listed,
//! they may all be corrupt too, in other places.

use std::sync::Arc;

use pactfs_namespace::{Adoption, Draft, ReadView};
use pactfs_types::block_manager::{StoredCopy, Verdict};
use pactfs_types::{BlockId, CopyId, NodeName};

use crate::bad_copies::BadCopies;
use crate::coding::listing::FragmentLister;
use crate::context::Context;
use crate::copier::Copier;
use crate::placement;
use crate::registry::Registry;
use crate::transactions::Transactions;

pub struct Reclaimer {
    pub context: Arc<Context>,
    pub registry: Arc<Registry>,
    pub bad_copies: Arc<BadCopies>,
    pub transactions: Arc<Transactions>,
    pub copier: Arc<Copier>,
    pub lister: Arc<FragmentLister>,
}

impl Reclaimer {
    /// The verdict, if it is one that need not go through the sequencer.
    pub fn harmless_verdict(&self, datanode: NodeName, copy: CopyId) -> Option<Verdict> {
        match self.context.view().block(copy.block) {
            Some(block) => block.lists(datanode, copy.nonce).then_some(Verdict::Keep),
            None => (!self.transactions.has_ended(copy.block.txn)).then_some(Verdict::Open),
        }
    }

    pub fn verdict(&self, draft: &mut Draft, datanode: NodeName, stored: StoredCopy) -> Verdict {
        let copy = stored.copy;
        // The end is read before the row. A commit brings both at once, so "ended, and then no row" cannot be a commit
        // that came between the two reads; and once its transaction has ended, a block with no row never gets one.
        let has_ended = self.transactions.has_ended(copy.block.txn);
        let Some(block) = draft.view().block(copy.block) else {
            return if has_ended { Verdict::Delete } else { Verdict::Open };
        };
        if block.lists(datanode, copy.nonce) {
            return Verdict::Keep;
        }
        if let Some(fragment) = stored.fragment {
            self.lister.judge(draft, &block, datanode, stored, fragment);
            return if draft.view().is_doomed(datanode, copy) { Verdict::Delete } else { Verdict::Keep };
        }
        if (stored.bytes, stored.checksum) != (block.bytes, block.checksum) {
            tracing::warn!(%datanode, block = %copy.block, "a copy is not of the bytes that were committed");
            draft.doom_copy(datanode, copy, stored.bytes);
        }
        if draft.view().is_doomed(datanode, copy) {
            return Verdict::Delete;
        }
        if let Adoption::OtherListed { nonce } = draft.add_copy(datanode, copy) {
            // A datanode holds one copy of a block at most, so the listed one is gone.
            draft.drop_copy(datanode, CopyId { nonce, ..copy });
            draft.add_copy(datanode, copy);
        }
        if block.copies.len() >= block.wanted.into() {
            // A copy that turns up unasked has not been read, so it takes no other's place for nothing.
            let relieving = self.copier.relieving(copy.block, datanode).unwrap_or(datanode);
            self.trim(draft, copy.block, Some(relieving));
        }
        if draft.view().is_doomed(datanode, copy) { Verdict::Delete } else { Verdict::Keep }
    }

    /// The datanode whose copy the block can best do without, if it can do without one.
    fn surplus(&self, view: ReadView, id: BlockId, relieving: Option<NodeName>) -> Option<(NodeName, CopyId, u32)> {
        let block = view.block(id)?;
        let intact = self.bad_copies.intact(id, &block.copies);
        let leaver = placement::surplus(&self.registry.read(), &intact, block.wanted, relieving)?;
        let &(_, nonce) = block.copies.iter().find(|(name, _)| *name == leaver)?;
        Some((leaver, CopyId { block: id, nonce }, block.bytes))
    }

    /// Dooms the copies that a block can do without.
    fn trim(&self, draft: &mut Draft, id: BlockId, relieving: Option<NodeName>) {
        while let Some((datanode, copy, bytes)) = self.surplus(draft.view(), id, relieving) {
            draft.doom_copy(datanode, copy, bytes);
        }
    }

    /// Dooms the copies that these blocks can do without. If the sequencer refuses, the next round tries again.
    pub async fn trim_all(self: &Arc<Self>, mut blocks: Vec<BlockId>) {
        blocks.retain(|&id| self.surplus(self.context.view(), id, None).is_some());
        if !blocks.is_empty() {
            _ = self
                .context
                .sequence(self, |this, draft| blocks.into_iter().for_each(|id| this.trim(draft, id, None)))
                .await;
        }
    }

    /// Stops listing a copy that may well be on the datanode's disk still. Returns whether it was listed.
    pub fn unlist(&self, draft: &mut Draft, name: NodeName, copy: CopyId) -> bool {
        let (mut registry, was_listed) = (self.registry.write(), draft.drop_copy(name, copy));
        if was_listed && registry.is(name, |datanode| !datanode.row.has_unlisted) {
            registry.edit_row(draft, name, |row| row.has_unlisted = true);
        }
        was_listed
    }

    /// The datanode does not hold this copy.
    pub fn note_missing(&self, draft: &mut Draft, datanode: NodeName, copy: CopyId) {
        self.bad_copies.clear_rot((copy, datanode));
        if !self.unlist(draft, datanode, copy) && !self.transactions.has_ended(copy.block.txn) {
            self.bad_copies.void_receipt(draft, (copy, datanode));
        }
    }

    pub fn note_corrupt(&self, draft: &mut Draft, datanode: NodeName, copy: CopyId) {
        tracing::warn!(%datanode, block = %copy.block, "a copy is corrupt");
        if self.may_be_needed(draft.view(), datanode, copy) {
            self.bad_copies.keep_corrupt(draft, (copy, datanode));
        } else {
            self.note_missing(draft, datanode, copy);
            draft.doom_copy(datanode, copy, 0);
        }
    }

    /// The datanode has just found this copy good from end to end, so the block's corrupt ones can go, and fragments that it does not want.
    pub fn note_whole(&self, draft: &mut Draft, datanode: NodeName, copy: CopyId) {
        let is_listed =
            draft.view().block(copy.block).is_some_and(|block| block.copies.contains(&(datanode, copy.nonce)));
        if is_listed && self.registry.read().is(datanode, |it| it.is_trusted()) {
            // It may have failed once, for a passing reason.
            self.bad_copies.clear_rot((copy, datanode));
            let rotten = self.bad_copies.rotten_of(copy.block);
            rotten.into_iter().for_each(|(copy, datanode)| self.discard_corrupt(draft, datanode, copy));
            self.lister.note_whole_copy(draft, copy.block);
            if self.copier.take_read_to_make_way(copy.block) {
                self.lister.make_way(draft, copy.block);
            }
        }
    }

    /// Dooms a corrupt copy that was kept.
    pub fn discard_corrupt(&self, draft: &mut Draft, datanode: NodeName, copy: CopyId) {
        let is_known = self.registry.read().get(datanode).is_some();
        if self.bad_copies.clear_rot((copy, datanode)) && is_known {
            let bytes = draft.view().block(copy.block).map_or(0, |block| block.bytes);
            draft.doom_copy(datanode, copy, bytes);
        }
    }

    /// Whether this corrupt copy is of a committed block, and has been neither given up nor forgotten with its datanode.
    pub fn may_be_needed(&self, view: ReadView, datanode: NodeName, copy: CopyId) -> bool {
        view.block(copy.block).is_some()
            && !view.is_doomed(datanode, copy)
            && self.registry.read().get(datanode).is_some()
    }
}
