//! Telling datanodes that transactions have ended.
//!
//! A transaction may stay open for hours, with copies on hundreds of datanodes. Rather than have each ask again and
//! again, the block manager notes who was told to wait, and tells them once. None of this is durable, and none need be: a
//! datanode that has missed any orders, or meets a new coordinator, reports its waiting copies again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use pactfs_types::block_manager::ITEMS_MAX;
use pactfs_types::{CopyId, NodeName, TxnId};

use crate::shared::Shared;

/// A datanode that falls further behind than this misses some revocations, and takes some garbage.
const REVOKED_MAX: usize = 1024;

#[derive(Default)]
pub struct Watches {
    waiting: BTreeMap<TxnId, BTreeSet<NodeName>>,
    /// What each datanode is yet to be told has ended.
    ended: BTreeMap<NodeName, Vec<TxnId>>,
    /// The latest revocations, and how many there have been in all.
    revoked: VecDeque<TxnId>,
    revocations: u64,
}

impl Watches {
    pub fn end(&mut self, txn: TxnId) {
        for datanode in self.waiting.remove(&txn).unwrap_or_default() {
            self.ended.entry(datanode).or_default().push(txn);
        }
    }

    pub fn take_ended(&mut self, datanode: NodeName) -> Vec<TxnId> {
        let Some(ended) = self.ended.get_mut(&datanode) else { return Vec::new() };
        ended.split_off(ended.len().saturating_sub(ITEMS_MAX))
    }

    pub fn revoke(&mut self, txn: TxnId) {
        if self.revoked.len() == REVOKED_MAX {
            self.revoked.pop_front();
        }
        self.revoked.push_back(txn);
        self.revocations += 1;
    }

    /// The revocations after the first `told`, which is brought up to date.
    pub fn revoked_since(&self, told: &mut u64) -> Vec<TxnId> {
        let untold = self.revocations - std::mem::replace(told, self.revocations);
        self.revoked.iter().rev().take(untold as usize).copied().collect()
    }
}

impl Shared {
    /// Sees to it that `datanode` hears when each of `txns` has ended.
    pub fn watch(&self, datanode: NodeName, txns: BTreeSet<TxnId>) {
        for txn in txns {
            self.watches.lock().waiting.entry(txn).or_default().insert(datanode);
            // Asked after noting the datanode, or the hint of the end could pass between the two.
            if self.has_ended(txn) {
                self.end(txn);
            }
        }
    }

    /// Called once [`Self::has_ended`] holds.
    pub fn end(&self, txn: TxnId) {
        self.watches.lock().end(txn);
        self.uncommitted.lock().end(txn);
    }

    /// Finds the ends of which no hint came, as when a session expires, and drops what was kept until then.
    pub async fn sweep(self: Arc<Self>) {
        let (mut after_txn, mut after_loss, mut after_corrupt) = (None, None, None);
        let page = self.config.page.div_ceil(4);
        loop {
            self.tick().await;
            let txns = {
                let watches = self.watches.lock();
                next_page(&mut after_txn, page, |rest| watches.waiting.range(rest).map(|(&txn, _)| txn))
            };
            txns.into_iter().filter(|&txn| self.has_ended(txn)).for_each(|txn| self.end(txn));

            let (mut lost, mut rotten) = {
                let bad_copies = self.bad_copies.lock();
                let mut lost = next_page(&mut after_loss, page, |rest| bad_copies.uncommitted.range(rest).copied());
                lost.retain(|loss| !bad_copies.rotten.contains(loss));
                (lost, next_page(&mut after_corrupt, page, |rest| bad_copies.rotten.range(rest).copied()))
            };
            lost.retain(|(copy, _)| self.has_ended(copy.block.txn));
            let is_needed = |it: &mut (CopyId, NodeName)| self.may_be_needed(self.view(), it.1, it.0);
            rotten.extract_if(.., is_needed).for_each(|(copy, _)| self.seek_good_copy(copy.block));
            if !(lost.is_empty() && rotten.is_empty()) {
                // A refusal leaves both where they are, for the next time round.
                _ = self
                    .sequence(move |shared, draft| {
                        lost.into_iter().for_each(|loss| shared.bad_copies.lock().forget(draft, loss));
                        rotten.retain(|&(copy, datanode)| !shared.may_be_needed(draft.view(), datanode, copy));
                        rotten.into_iter().for_each(|(copy, datanode)| shared.discard_corrupt(draft, datanode, copy));
                    })
                    .await;
            }
        }
    }
}

/// The next page of a sorted collection, which starts over after its last.
fn next_page<T: Copy, I: Iterator<Item = T>>(
    after: &mut Option<T>,
    page: usize,
    range: impl FnOnce((Bound<T>, Bound<T>)) -> I,
) -> Vec<T> {
    let items: Vec<T> = range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)).take(page).collect();
    *after = items.get(page - 1).copied();
    items
}
