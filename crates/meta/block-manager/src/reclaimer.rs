//! Garbage collection of copies. Every decision of the block manager to delete a copy, or to stop listing one, is made
//! here.
//!
//! A copy leaves its block's row in one of two ways. A *doomed* copy is moved to a list from which its datanode is told
//! to delete it, until the datanode confirms that. A *dropped* copy is only no longer listed, because it is lost or its
//! datanode is written off; if it turns up again, it is judged like a new one.
//!
//! Each new copy that a datanode reports gets a verdict. A wrong `Keep` or `Open` costs a little space for a little
//! while, so those are read off the decided rows, outside the sequencer, and most copies get no further. Anything else
//! is decided inside it, on rows that include the batches in flight, and is said only once that batch is decided. A
//! deposed coordinator therefore deletes nothing.
//!
//! # Example
//!
//! Transaction 7 writes block 7.0, which wants three copies, to `dn1`, `dn2` and `dn3`.
//!
//! 1. `dn1` reports its copy. The block has no row and the transaction has not ended, so the verdict is `Open`.
//! 2. The transaction commits with the receipts of `dn1` and `dn2`. `dn1` is told of the end and reports its copy
//!    again. The row lists it, so the verdict is `Keep`.
//! 3. `dn3` was slow, and reports only now. The row does not list its copy, but the size and checksum match, so the
//!    copy is added to the row and the verdict is `Keep`. Had repair made a third copy meanwhile, one of the four would
//!    be doomed.
//!
//! Had the transaction aborted, it would have ended with no row for the block, and all three would get `Delete`.

use std::ops::Deref;
use std::sync::Arc;

use pactfs_namespace::{Adoption, Draft, ReadView};
use pactfs_types::block_manager::{News, Response, StoredCopy, Verdict};
use pactfs_types::coordinator::Refusal;
use pactfs_types::{BlockId, CopyId, Error, NodeName};
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::bad_copies::BadCopies;
use crate::context::ReignContext;
use crate::paging::next_page;
use crate::placement;
use crate::registry::{DatanodeState, Presence, Registry};
use crate::transactions::OpenTransactions;

pub struct Reclaimer {
    context: Arc<ReignContext>,
    registry: Arc<Registry>,
    transactions: Arc<OpenTransactions>,
    bad_copies: Mutex<BadCopies>,
}

impl Reclaimer {
    pub fn new(
        context: &Arc<ReignContext>,
        registry: &Arc<Registry>,
        transactions: &Arc<OpenTransactions>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            registry: registry.clone(),
            transactions: transactions.clone(),
            bad_copies: Mutex::new(BadCopies::load(context.view())),
        })
    }

    /// No other lock may be taken while this is held.
    pub fn bad_copies(&self) -> impl Deref<Target = BadCopies> {
        self.bad_copies.lock()
    }

    /// The datanodes among `copies` whose copy of `block` is not known to be corrupt.
    pub fn intact(&self, block: BlockId, copies: &[(NodeName, u32)]) -> SmallVec<[NodeName; 4]> {
        self.bad_copies.lock().intact(block, copies)
    }

    /// Treats every corrupt copy that was kept as intact, until it is reported corrupt again.
    pub fn forget_corrupt(&self) {
        self.bad_copies.lock().corrupt.clear();
    }

    /// The verdict, if it is one that need not go through the sequencer.
    pub fn harmless_verdict(&self, datanode: NodeName, copy: CopyId) -> Option<Verdict> {
        match self.context.view().block(copy.block) {
            Some(block) => block.lists(datanode, copy.nonce).then_some(Verdict::Keep),
            None => (!self.transactions.has_ended(copy.block.txn)).then_some(Verdict::Open),
        }
    }

    /// Brings the rows into line with a report's news, and returns the verdicts on its stored copies. `relieving` tells
    /// which datanode, if any, a rebalance fetched a block to relieve.
    pub fn record(
        &self,
        draft: &mut Draft,
        name: NodeName,
        news: &News,
        harmless: &[Option<Verdict>],
        relieving: impl Fn(BlockId) -> Option<NodeName>,
    ) -> Vec<Verdict> {
        // Bad copies come first, so that no copy is given up for one of them; and deletions last, so that a doomed copy
        // is still known as such to the rest of the report.
        news.missing.iter().for_each(|&copy| self.note_missing(draft, name, copy));
        news.corrupt.iter().for_each(|&copy| self.note_corrupt(draft, name, copy));
        let stored = news.stored.iter().zip(harmless);
        let verdicts = stored
            .map(|(&it, harmless)| harmless.unwrap_or_else(|| self.verdict(draft, name, it, &relieving)))
            .collect();
        news.deleted.iter().for_each(|&copy| draft.clear_doomed(name, copy));
        verdicts
    }

    fn verdict(
        &self,
        draft: &mut Draft,
        datanode: NodeName,
        stored: StoredCopy,
        relieving: impl Fn(BlockId) -> Option<NodeName>,
    ) -> Verdict {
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
            self.trim(draft, copy.block, relieving(copy.block));
        }
        if draft.view().is_doomed(datanode, copy) { Verdict::Delete } else { Verdict::Keep }
    }

    /// Dooms the copies that these blocks can do without. If the sequencer refuses, the next round tries again.
    pub async fn trim_all(self: &Arc<Self>, mut blocks: Vec<BlockId>) {
        blocks.retain(|&id| self.surplus(self.context.view(), id, None).is_some());
        if !blocks.is_empty() {
            let trim = |this: &Self, draft: &mut Draft| blocks.into_iter().for_each(|id| this.trim(draft, id, None));
            _ = self.context.sequence(self, trim).await;
        }
    }

    /// The datanode whose copy the block can best do without, if it can do without one.
    fn surplus(&self, view: ReadView, id: BlockId, relieving: Option<NodeName>) -> Option<(NodeName, CopyId, u32)> {
        let block = view.block(id)?;
        let intact = self.bad_copies.lock().intact(id, &block.copies);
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

    /// The datanode does not hold this copy.
    fn note_missing(&self, draft: &mut Draft, datanode: NodeName, copy: CopyId) {
        if !draft.drop_copy(datanode, copy) && !self.transactions.has_ended(copy.block.txn) {
            self.bad_copies.lock().void_receipt(draft, (copy, datanode));
        }
    }

    fn note_corrupt(&self, draft: &mut Draft, datanode: NodeName, copy: CopyId) {
        tracing::warn!(%datanode, block = %copy.block, "a copy is corrupt");
        if self.is_best_copy_left(draft.view(), datanode, copy) {
            self.bad_copies.lock().keep_corrupt(copy, datanode);
        } else {
            let bytes = draft.view().block(copy.block).map_or(0, |block| block.bytes);
            self.note_missing(draft, datanode, copy);
            draft.doom_copy(datanode, copy, bytes);
        }
    }

    /// Dooms a corrupt copy that was kept, if there is now a better one or its block is gone.
    fn discard_corrupt(&self, draft: &mut Draft, datanode: NodeName, copy: CopyId) {
        if self.is_best_copy_left(draft.view(), datanode, copy)
            || !self.bad_copies.lock().corrupt.remove(&(copy, datanode))
        {
            return;
        }
        if let Some(block) = draft.view().block(copy.block).filter(|block| block.lists(datanode, copy.nonce)) {
            draft.doom_copy(datanode, copy, block.bytes);
        }
    }

    /// Whether the block lists this corrupt copy, and no other that can be trusted.
    fn is_best_copy_left(&self, view: ReadView, datanode: NodeName, copy: CopyId) -> bool {
        let Some(block) = view.block(copy.block).filter(|block| block.lists(datanode, copy.nonce)) else {
            return false;
        };
        let intact = self.bad_copies.lock().intact(copy.block, &block.copies);
        let registry = self.registry.read();
        !intact.into_iter().any(|other| other != datanode && registry.is(other, |other| other.is_trusted()))
    }

    /// The background pass that drops what was kept only until a transaction ended, or until a better copy was made.
    pub async fn sweep(self: Arc<Self>) {
        let (mut after_txn, mut after_loss, mut after_corrupt) = (None, None, None);
        let page = self.context.config.page.div_ceil(4);
        loop {
            self.context.tick().await;
            self.transactions.poll_ends(&mut after_txn, page);

            let (mut lost, mut corrupt) = {
                let bad_copies = self.bad_copies.lock();
                (
                    next_page(&mut after_loss, page, |rest| bad_copies.lost.range(rest).copied()),
                    next_page(&mut after_corrupt, page, |rest| bad_copies.corrupt.range(rest).copied()),
                )
            };
            lost.retain(|(copy, _)| self.transactions.has_ended(copy.block.txn));
            corrupt.retain(|&(copy, datanode)| !self.is_best_copy_left(self.context.view(), datanode, copy));
            if !(lost.is_empty() && corrupt.is_empty()) {
                let drop = move |this: &Self, draft: &mut Draft| {
                    lost.into_iter().for_each(|loss| this.bad_copies.lock().forget(draft, loss));
                    corrupt.into_iter().for_each(|(copy, datanode)| this.discard_corrupt(draft, datanode, copy));
                };
                // A refusal leaves both where they are, for the next time round.
                _ = self.context.sequence(&self, drop).await;
            }
        }
    }

    /// Drops a written-off datanode's `copies` from the rows, but for those that may be their blocks' last. Returns how
    /// many were dropped, or `None` if there were none to drop or the sequencer refused.
    pub async fn give_up(self: &Arc<Self>, name: NodeName, mut copies: Vec<CopyId>) -> Option<usize> {
        copies.retain(|&copy| self.is_held_elsewhere(self.context.view(), name, copy));
        let stranded = copies.len();
        if stranded == 0 {
            return None;
        }
        let drop = move |this: &Self, draft: &mut Draft| this.drop_written_off(draft, name, &copies);
        self.context.sequence(self, drop).await.ok().map(|kept| stranded - kept)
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
                draft.drop_copy(name, copy);
            } else {
                kept += 1;
            }
        }
        kept
    }

    /// One page of the work of forgetting a datanode.
    pub async fn forget_page(self: &Arc<Self>, name: NodeName, force: bool) -> Result<Response, Refusal> {
        Ok(self.context.sequence(self, move |this, draft| this.forget(draft, name, force)).await??)
    }

    fn forget(&self, draft: &mut Draft, name: NodeName, force: bool) -> Result<Response, Error> {
        match self.registry.write_off_if_down(draft, name) {
            None => return Ok(Response::Done),
            Some(Presence::Down) => {}
            Some(Presence::Presumed) => return Ok(Response::Waiting(format!("{name} may still be running"))),
            Some(Presence::Reporting) => {
                let why = format!("{name} is still reporting; drain it, stop it, wait 2 s, and forget it");
                return Err(Error::invalid(why));
            }
        }
        let copies: Vec<_> = draft.view().copies_on(name, None).take(self.context.config.page).collect();
        for &copy in &copies {
            if !force && let Some(doubt) = self.doubt_about_others(draft.view(), name, copy)? {
                return Ok(Response::Waiting(doubt));
            }
            draft.drop_copy(name, copy);
        }
        let doomed: Vec<_> = draft.view().doomed_on(name, None).take(self.context.config.page).collect();
        doomed.iter().for_each(|&copy| draft.clear_doomed(name, copy));
        if !(copies.is_empty() && doomed.is_empty()) {
            return Ok(Response::Waiting(format!("the copies on {name} are being given up")));
        }
        tracing::info!(datanode = %name, "datanode is forgotten");
        self.registry.remove(draft, name);
        Ok(Response::Done)
    }

    /// `None` if another datanode surely has the block, or else what must be learnt first. Fails if waiting cannot
    /// help.
    fn doubt_about_others(&self, view: ReadView, name: NodeName, copy: CopyId) -> Result<Option<String>, Error> {
        let Some(block) = view.block(copy.block) else { return Ok(None) };
        let intact = self.bad_copies.lock().intact(copy.block, &block.copies);
        let registry = self.registry.read();
        let others = || intact.iter().filter(|&&other| other != name).filter_map(|&other| registry.get(other));
        if others().any(DatanodeState::is_accounted_for) {
            return Ok(None);
        }
        // One that has come back may have a copy that the rows no longer list.
        if let Some(doubt) = registry.all().filter(|it| it.is_live()).find_map(DatanodeState::doubt) {
            return Ok(Some(doubt));
        }
        Err(Error::invalid(match others().next().map(|other| other.name) {
            Some(other) => {
                format!("some blocks are only on {name} and on others that are down, such as {other}; start one")
            }
            None => format!(
                "{name} holds the last copy of some blocks; bring it back and drain it, or give them up with --force"
            ),
        }))
    }
}
