//! Subscriptions to the ends of transactions: which datanodes are to be told when one has ended.
//!
//! A transaction may stay open for hours, with copies on hundreds of datanodes. Rather than have each ask again and
//! again, the block manager notes which were told to wait, and tells them once. None of this is durable, and none need
//! be: a datanode that has missed any orders, or meets a new coordinator, reports its waiting copies again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

use pactfs_types::block_manager::ITEMS_MAX;
use pactfs_types::{NodeName, TxnId};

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
    pub fn add(&mut self, txn: TxnId, datanode: NodeName) {
        self.waiting.entry(txn).or_default().insert(datanode);
    }

    /// The transactions in `range` that some datanode waits for.
    pub fn awaited(&self, range: (Bound<TxnId>, Bound<TxnId>)) -> impl Iterator<Item = TxnId> {
        self.waiting.range(range).map(|(&txn, _)| txn)
    }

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
