//! Dropping what was kept until a transaction's end, or until a corrupt copy had a good one beside it.
//!
//! It also finds the ends of which no hint came, as when a session expires.

use std::sync::Arc;

use pactfs_namespace::Draft;

use crate::bad_copies::{BadCopies, HeldCopy};
use crate::context::Context;
use crate::copier::Copier;
use crate::transactions::Transactions;
use crate::verdicts::Reclaimer;
use crate::watches::Watches;

pub struct Sweeper {
    pub context: Arc<Context>,
    pub bad_copies: Arc<BadCopies>,
    pub transactions: Arc<Transactions>,
    pub copier: Arc<Copier>,
    pub reclaimer: Arc<Reclaimer>,
    pub watches: Arc<Watches>,
}

impl Sweeper {
    pub async fn run(self: Arc<Self>) {
        let (mut after_txn, mut after_loss, mut after_corrupt) = (None, None, None);
        let page = self.context.config.page.div_ceil(4);
        loop {
            self.context.tick().await;
            self.watches.find_ends(&mut after_txn, page);
            let mut lost = self.bad_copies.lost_page(&mut after_loss, page);
            let mut rotten = self.bad_copies.rotten_page(&mut after_corrupt, page);
            lost.retain(|(copy, _)| self.transactions.has_ended(copy.block.txn));
            let is_needed = |it: &mut HeldCopy| self.reclaimer.may_be_needed(self.context.view(), it.1, it.0);
            rotten.extract_if(.., is_needed).for_each(|(copy, _)| self.copier.seek_good_copy(copy.block));
            if !(lost.is_empty() && rotten.is_empty()) {
                let drop_all = move |Self { bad_copies, reclaimer, .. }: &Self, draft: &mut Draft| {
                    lost.into_iter().for_each(|loss| bad_copies.forget(draft, loss));
                    rotten.retain(|&(copy, datanode)| !reclaimer.may_be_needed(draft.view(), datanode, copy));
                    rotten.into_iter().for_each(|(copy, datanode)| reclaimer.discard_corrupt(draft, datanode, copy));
                };
                // A refusal leaves both where they are, for the next time round.
                _ = self.context.sequence(&self, drop_all).await;
            }
        }
    }
}
