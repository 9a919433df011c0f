//! Copies that are known to be bad, and that the blocks' rows cannot speak for.

use std::collections::BTreeSet;

use pactfs_namespace::{Block, Draft, Key, ReadView, Table};
use pactfs_types::{BlockId, CopyId, NodeName};
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::pass::next_page;

pub type HeldCopy = (CopyId, NodeName);

#[derive(Default)]
pub struct BadCopies(Mutex<Sets>);

#[derive(Default)]
struct Sets {
    /// Lost while their transactions were open, so that receipts for them may still be presented. Each is also a row,
    /// for the next coordinator, until its transaction ends. Changed only inside the sequencer.
    /// A rotten copy is here too, for as long as it is that, so that no restart forgets it.
    void: BTreeSet<HeldCopy>,
    /// Corrupt copies of committed blocks. Each is kept until another has been read whole, since most of its chunks are
    /// good and may be the last. The row lists it, unless it was found corrupt while its datanode was written off.
    rotten: BTreeSet<HeldCopy>,
}

impl BadCopies {
    pub fn load(view: ReadView) -> Self {
        let void: BTreeSet<_> = view.rows(Key::new(Table::Lost).all()).map(|(key, _)| key.parts().take()).collect();
        // No commit lists a copy that was lost before it.
        let is_listed = |&(copy, name): &HeldCopy| view.block(copy.block).is_some_and(|it| it.lists(name, copy.nonce));
        Self(Mutex::new(Sets { rotten: void.iter().copied().filter(is_listed).collect(), void }))
    }

    #[cfg(test)]
    pub fn with_void(copy: HeldCopy) -> Self {
        Self(Mutex::new(Sets { void: [copy].into(), ..Sets::default() }))
    }

    pub fn void_receipt(&self, draft: &mut Draft, loss: HeldCopy) {
        self.0.lock().void.insert(loss);
        draft.set(Key::new(Table::Lost).with(loss), &());
    }

    pub fn is_void(&self, copy: HeldCopy) -> bool {
        self.0.lock().void.contains(&copy)
    }

    pub fn keep_corrupt(&self, draft: &mut Draft, copy: HeldCopy) {
        let is_news = self.0.lock().rotten.insert(copy);
        if is_news {
            self.void_receipt(draft, copy);
        }
    }

    pub fn is_rotten(&self, copy: HeldCopy) -> bool {
        self.0.lock().rotten.contains(&copy)
    }

    /// The copy is gone, or has been read whole after all. Returns whether it was known as rotten.
    pub fn clear_rot(&self, copy: HeldCopy) -> bool {
        self.0.lock().rotten.remove(&copy)
    }

    /// The copy's transaction has ended.
    pub fn forget(&self, draft: &mut Draft, loss: HeldCopy) {
        let mut sets = self.0.lock();
        if !sets.rotten.contains(&loss) {
            sets.void.remove(&loss);
            draft.remove(Key::new(Table::Lost).with(loss));
        }
    }

    /// The next page of the void copies, less those that are rotten.
    pub fn lost_page(&self, after: &mut Option<HeldCopy>, page: usize) -> Vec<HeldCopy> {
        let sets = self.0.lock();
        let mut lost = next_page(after, page, |rest| sets.void.range(rest).copied());
        lost.retain(|loss| !sets.rotten.contains(loss));
        lost
    }

    pub fn rotten_page(&self, after: &mut Option<HeldCopy>, page: usize) -> Vec<HeldCopy> {
        let sets = self.0.lock();
        next_page(after, page, |rest| sets.rotten.range(rest).copied())
    }

    pub fn next_rotten(&self, mut after: Option<HeldCopy>) -> Option<HeldCopy> {
        self.rotten_page(&mut after, 1).pop()
    }

    pub fn rotten_of(&self, block: BlockId) -> Vec<HeldCopy> {
        let sets = self.0.lock();
        let from_block = sets.rotten.range((CopyId { block, nonce: 0 }, NodeName::MIN)..);
        from_block.take_while(|(copy, _)| copy.block == block).copied().collect()
    }

    /// The next few blocks that have a corrupt copy.
    pub fn rotten_blocks(&self, after: Option<BlockId>, limit: usize) -> Vec<BlockId> {
        let sets = self.0.lock();
        let copies = sets.rotten.range((CopyId { block: after.unwrap_or_default(), nonce: 0 }, NodeName::MIN)..);
        let mut last = after;
        copies.map(|(copy, _)| copy.block).filter(|&block| last.replace(block) != Some(block)).take(limit).collect()
    }

    /// The block's [redundancy](Block::redundancy) in the pieces that are not known to be corrupt, on datanodes that `counts`.
    pub fn redundancy(&self, id: BlockId, block: &Block, counts: impl Fn(NodeName) -> bool) -> u8 {
        block.redundancy(|name, nonce| counts(name) && self.is_intact(id, name, nonce))
    }

    /// Whether those pieces are fewer than it wants.
    pub fn is_short(&self, id: BlockId, block: &Block, counts: impl Fn(NodeName) -> bool) -> bool {
        block.is_short_with(|name, nonce| counts(name) && self.is_intact(id, name, nonce))
    }

    pub fn is_intact(&self, block: BlockId, datanode: NodeName, nonce: u32) -> bool {
        !self.is_rotten((CopyId { block, nonce }, datanode))
    }

    /// The datanodes among `copies` whose copy of `block` is not known to be corrupt.
    pub fn intact(&self, block: BlockId, copies: &[(NodeName, u32)]) -> SmallVec<[NodeName; 4]> {
        let sets = self.0.lock();
        let intact = copies.iter().filter(|&&(name, nonce)| !sets.rotten.contains(&(CopyId { block, nonce }, name)));
        intact.map(|&(name, _)| name).collect()
    }
}
