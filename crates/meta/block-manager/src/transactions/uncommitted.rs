//! Soft state that says where the blocks of open transactions are, built up from the datanodes' reports.
//!
//! Such a block has no row, and its transaction may stay open for hours while disks are drained and replaced. So the
//! block manager notes each copy that it tells to wait, and the repairer orders another when a commit could not count
//! on those that are left. The writer learns of the new copies only if it misses the old ones, and then gets receipts
//! for them as usual.
//!
//! No commit rests on this table. It is lost with the reign, and datanodes fill the next one in their first reports.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use pactfs_host::Instant;
use pactfs_types::ticket::Receipt;
use pactfs_types::{BlockId, TxnId};
use smallvec::SmallVec;

use crate::registry::SurveyMark;

/// At 64 MiB a block, this is 128 TiB that has not been committed.
const BLOCKS_MAX: usize = 1 << 21;

#[derive(Default)]
pub struct Uncommitted {
    blocks: BTreeMap<BlockId, OpenBlock>,
    /// The sum of each transaction's blocks, whatever their copies. Those that did not fit count for each copy.
    bytes: BTreeMap<TxnId, u64>,
    /// Transactions with blocks that did not fit. Nothing makes those safe but the transaction's end.
    overflowed: BTreeSet<TxnId>,
}

#[derive(Clone)]
pub struct OpenBlock {
    /// When it was first reported.
    pub heard_at: Instant,
    pub heard_in: SurveyMark,
    /// Never empty, and one at most for each datanode.
    pub copies: SmallVec<[Receipt; 3]>,
}

impl Uncommitted {
    pub fn note(&mut self, copy: Receipt, heard_at: Instant, heard_in: SurveyMark) {
        let id = copy.copy.block;
        if !self.blocks.contains_key(&id) {
            *self.bytes.entry(id.txn).or_default() += u64::from(copy.bytes);
            if self.blocks.len() >= BLOCKS_MAX {
                self.overflowed.insert(id.txn);
                return;
            }
        }
        let block = self.blocks.entry(id).or_insert(OpenBlock { heard_at, heard_in, copies: SmallVec::new() });
        // Only a faulty writer stores different bytes under one id, and it cannot commit them.
        if block.copies.iter().all(|known| (known.bytes, known.checksum) == (copy.bytes, copy.checksum)) {
            block.copies.retain(|known| known.datanode != copy.datanode);
            block.copies.push(copy);
        }
    }

    pub fn end(&mut self, txn: TxnId) {
        let of_txn = BlockId { txn, index: 0 }..=BlockId { txn, index: u32::MAX };
        while let Some((&id, _)) = self.blocks.range(of_txn.clone()).next() {
            self.blocks.remove(&id);
        }
        self.overflowed.remove(&txn);
        self.bytes.remove(&txn);
    }

    pub fn bytes(&self) -> Vec<(TxnId, u64)> {
        self.bytes.iter().map(|(&txn, &bytes)| (txn, bytes)).collect()
    }

    pub fn copies(&self, id: BlockId) -> SmallVec<[Receipt; 3]> {
        self.blocks.get(&id).map(|block| block.copies.clone()).unwrap_or_default()
    }

    pub fn page(&self, after: Option<BlockId>, blocks: usize) -> Vec<(BlockId, OpenBlock)> {
        let rest = self.blocks.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        rest.take(blocks).map(|(&id, block)| (id, block.clone())).collect()
    }

    pub fn overflowed(&self) -> Option<TxnId> {
        self.overflowed.first().copied()
    }
}
