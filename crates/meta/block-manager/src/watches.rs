//! Telling datanodes that transactions have ended.
//!
//! A transaction may stay open for hours, with copies on hundreds of datanodes. Rather than have each ask again and
//! again, the block manager notes who was told to wait, and tells them once. None of this is durable, and none need be: a
//! datanode that has missed any orders, or meets a new coordinator, reports its waiting copies again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use pactfs_types::block_manager::ITEMS_MAX;
use pactfs_types::{NodeName, TxnId};
use parking_lot::Mutex;

use crate::pass::next_page;
use crate::transactions::Transactions;
use crate::uncommitted::OpenBlocks;

/// A datanode that falls further behind than this misses some revocations, and takes some garbage.
const REVOKED_MAX: usize = 1024;

#[derive(Default)]
struct WatchTable {
    waiting: BTreeMap<TxnId, BTreeSet<NodeName>>,
    /// What each datanode is yet to be told has ended.
    ended: BTreeMap<NodeName, Vec<TxnId>>,
    /// The latest revocations, and how many there have been in all.
    revoked: VecDeque<TxnId>,
    revocations: u64,
}

pub struct Watches {
    transactions: Arc<Transactions>,
    open_blocks: Arc<OpenBlocks>,
    table: Mutex<WatchTable>,
}

impl Watches {
    pub fn new(transactions: &Arc<Transactions>, open_blocks: &Arc<OpenBlocks>) -> Arc<Self> {
        Arc::new(Self { transactions: transactions.clone(), open_blocks: open_blocks.clone(), table: Mutex::default() })
    }

    /// Sees to it that `datanode` hears when each of `txns` has ended.
    pub fn watch(&self, datanode: NodeName, txns: BTreeSet<TxnId>) {
        for txn in txns {
            self.table.lock().waiting.entry(txn).or_default().insert(datanode);
            // Asked after noting the datanode, or the hint of the end could pass between the two.
            if self.transactions.has_ended(txn) {
                self.end(txn);
            }
        }
    }

    /// Called once [`Transactions::has_ended`] holds.
    pub fn end(&self, txn: TxnId) {
        let mut table = self.table.lock();
        for datanode in table.waiting.remove(&txn).unwrap_or_default() {
            table.ended.entry(datanode).or_default().push(txn);
        }
        drop(table);
        self.open_blocks.end(txn);
    }

    /// Finds, in the next page of the watched transactions, the ends of which no hint came.
    pub fn find_ends(&self, after: &mut Option<TxnId>, page: usize) {
        let txns = {
            let table = self.table.lock();
            next_page(after, page, |rest| table.waiting.range(rest).map(|(&txn, _)| txn))
        };
        txns.into_iter().filter(|&txn| self.transactions.has_ended(txn)).for_each(|txn| self.end(txn));
    }

    pub fn take_ended(&self, datanode: NodeName) -> Vec<TxnId> {
        let mut table = self.table.lock();
        let Some(ended) = table.ended.get_mut(&datanode) else { return Vec::new() };
        ended.split_off(ended.len().saturating_sub(ITEMS_MAX))
    }

    pub fn revoke(&self, txn: TxnId) {
        let mut table = self.table.lock();
        if table.revoked.len() == REVOKED_MAX {
            table.revoked.pop_front();
        }
        table.revoked.push_back(txn);
        table.revocations += 1;
    }

    /// The revocations after the first `told`, which is brought up to date.
    pub fn revoked_since(&self, told: &mut u64) -> Vec<TxnId> {
        let table = self.table.lock();
        let untold = table.revocations - std::mem::replace(told, table.revocations);
        table.revoked.iter().rev().take(untold as usize).copied().collect()
    }
}
