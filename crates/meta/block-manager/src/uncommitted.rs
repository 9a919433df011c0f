//! Re-replication of the blocks of open transactions, from soft state that datanodes' reports build up.
//!
//! Such a block has no row, and its transaction may stay open for hours while disks are drained and replaced. So the
//! block manager notes each copy that it tells to wait, and orders another when a commit could not count on those that are
//! left. The writer learns of the new copies only if it misses the old ones, and then gets receipts for them as usual.
//!
//! No commit rests on this table. It is lost with the reign, and datanodes fill the next one in their first reports.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use pactfs_host::Instant;
use pactfs_types::config::{COPIES_MAX, COPIES_MIN};
use pactfs_types::coordinator::Refusal;
use pactfs_types::ticket::Receipt;
use pactfs_types::{BlockId, NodeName, TxnId};
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::bad_copies::BadCopies;
use crate::context::Context;
use crate::copier::{Copier, RepairNeed};
use crate::pass::{PassCursor, TopUp};
use crate::placement::outlasts_maintenance;
use crate::receipts;
use crate::registry::{Datanode, DatanodeTable, Registry, SurveyMark};
use crate::transactions::Transactions;

/// At 64 MiB a block, this is 128 TiB that has not been committed.
const BLOCKS_MAX: usize = 1 << 21;

#[derive(Default)]
struct OpenBlockTable {
    blocks: BTreeMap<BlockId, OpenBlock>,
    /// Transactions with blocks that did not fit. Nothing makes those safe but the transaction's end.
    overflowed: BTreeSet<TxnId>,
    /// The sizes of each transaction's `blocks`, summed.
    bytes_by_txn: BTreeMap<TxnId, u64>,
}

#[derive(Clone)]
pub struct OpenBlock {
    /// When it was first reported.
    pub heard_at: Instant,
    pub heard_in: SurveyMark,
    /// Never empty, and one at most for each datanode.
    pub copies: SmallVec<[Receipt; 3]>,
}

impl OpenBlock {
    /// A commit may count on a read-only disk too, but an operator is about to take that away.
    pub fn staying(&self, registry: &DatanodeTable) -> impl Iterator<Item = &Receipt> {
        self.copies.iter().filter(|copy| registry.is(copy.datanode, Datanode::stays))
    }
}

impl OpenBlockTable {
    fn note(&mut self, copy: Receipt, heard_at: Instant, heard_in: SurveyMark) {
        let id = copy.copy.block;
        if self.blocks.len() >= BLOCKS_MAX && !self.blocks.contains_key(&id) {
            self.overflowed.insert(id.txn);
            return;
        }
        let block = self.blocks.entry(id).or_insert_with(|| {
            *self.bytes_by_txn.entry(id.txn).or_default() += u64::from(copy.bytes);
            OpenBlock { heard_at, heard_in, copies: SmallVec::new() }
        });
        // Only a faulty writer stores different bytes under one id, and it cannot commit them.
        if block.copies.iter().all(|known| (known.bytes, known.checksum) == (copy.bytes, copy.checksum)) {
            block.copies.retain(|known| known.datanode != copy.datanode);
            block.copies.push(copy);
        }
    }

    fn end(&mut self, txn: TxnId) {
        let of_txn = BlockId { txn, index: 0 }..=BlockId { txn, index: u32::MAX };
        while let Some((&id, _)) = self.blocks.range(of_txn.clone()).next() {
            self.blocks.remove(&id);
        }
        self.overflowed.remove(&txn);
        self.bytes_by_txn.remove(&txn);
    }
}

pub struct OpenBlocks {
    context: Arc<Context>,
    registry: Arc<Registry>,
    bad_copies: Arc<BadCopies>,
    transactions: Arc<Transactions>,
    copier: Arc<Copier>,
    table: Mutex<OpenBlockTable>,
}

impl OpenBlocks {
    pub fn new(
        context: &Arc<Context>,
        registry: &Arc<Registry>,
        bad_copies: &Arc<BadCopies>,
        transactions: &Arc<Transactions>,
        copier: &Arc<Copier>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            registry: registry.clone(),
            bad_copies: bad_copies.clone(),
            transactions: transactions.clone(),
            copier: copier.clone(),
            table: Mutex::default(),
        })
    }

    pub fn note(&self, copy: Receipt, heard_at: Instant, heard_in: SurveyMark) {
        self.table.lock().note(copy, heard_at, heard_in);
    }

    pub fn end(&self, txn: TxnId) {
        self.table.lock().end(txn);
    }

    pub fn page(&self, after: Option<BlockId>, blocks: usize) -> Vec<(BlockId, OpenBlock)> {
        let table = self.table.lock();
        let rest = table.blocks.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        rest.take(blocks).map(|(&id, block)| (id, block.clone())).collect()
    }

    /// A transaction with blocks that did not fit, if there is one.
    pub fn overflowed(&self) -> Option<TxnId> {
        self.table.lock().overflowed.first().copied()
    }

    pub fn bytes_by_txn(&self) -> Vec<(TxnId, u64)> {
        self.table.lock().bytes_by_txn.iter().map(|(&txn, &bytes)| (txn, bytes)).collect()
    }

    /// One step of the background pass. A young block is left to its writer, who may still be sending copies.
    pub fn repair_page(&self, cursor: &mut PassCursor<BlockId>) {
        let (page, now) = (self.page(cursor.after, self.context.config.page), self.context.host.now());
        let ids: Vec<_> = page.iter().map(|&(id, _)| id).collect();
        cursor.step(&ids, self.context.config.page, |nth| {
            let (id, block) = &page[nth];
            let is_old = now - block.heard_at >= self.context.config.grace;
            is_old.then(|| self.protect(*id, block)).flatten().unwrap_or(TopUp::Ordered(0))
        });
    }

    /// Orders another copy if the block is at risk. Returns `None` if it is not: a commit could count on its copies and they outlast any
    /// maintenance, or it has none left, or its transaction has ended.
    pub fn protect(&self, id: BlockId, block: &OpenBlock) -> Option<TopUp> {
        let need = self.need_of(id, block).filter(|_| !self.transactions.has_ended(id.txn))?;
        Some(self.copier.order_copies(need, None))
    }

    /// Whether a maintenance would take a copy that the block cannot spare, counting on the others that are `at_hand`.
    /// If so, it orders another.
    pub fn seek_margin(&self, id: BlockId, at_hand: fn(&Datanode) -> bool) -> bool {
        let Some(block) = self.table.lock().blocks.get(&id).cloned() else { return false };
        let registry = self.registry.read();
        let stands = |copy: &Receipt| {
            let is_void = self.bad_copies.is_void((copy.copy, copy.datanode));
            registry.get(copy.datanode).filter(|it| at_hand(it) && it.row.incarnation == copy.incarnation && !is_void)
        };
        let lacks_margin = block.copies.iter().any(|copy| registry.is(copy.datanode, Datanode::is_in_maintenance))
            && !outlasts_maintenance(block.copies.iter().filter_map(stands));
        drop(registry);
        let is_at_risk = lacks_margin && !self.transactions.has_ended(id.txn);
        if is_at_risk {
            self.protect(id, &block);
        }
        is_at_risk
    }

    /// Tells of an open transaction with a block that `name`, which is written off, may have, and no other surely has.
    pub fn doubt_about(&self, name: NodeName) -> Option<String> {
        let is_unheard = self.registry.read().is(name, |datanode| datanode.told_all_in.is_none());
        if is_unheard && self.context.coordinator.has_inherited_writers() {
            return Some(format!(
                "{name} may hold the last copy of a block of a transaction that is older than the coordinator; \
                 start it, or see `pactfs txn list`"
            ));
        }
        let is_held = |(_, block): &(&BlockId, &OpenBlock)| block.copies.iter().any(|copy| copy.datanode == name);
        let held = Vec::from_iter(self.table.lock().blocks.iter().filter(is_held).map(|(id, it)| (*id, it.clone())));
        let is_stranded = |(id, block): &&(BlockId, OpenBlock)| {
            let can_commit = receipts::judge(&self.registry.read(), &self.bad_copies, &block.copies).is_some();
            let is_sure = |&holder: &NodeName| self.registry.read().is(holder, Datanode::is_accounted_for);
            !can_commit
                && !self.need_of(*id, block).is_some_and(|need| need.intact.iter().any(is_sure))
                && !self.transactions.has_ended(id.txn)
        };
        let (id, _) = held.iter().find(is_stranded)?;
        Some(format!("{name} may hold the last copy of a block of open transaction {}", id.txn))
    }

    fn need_of(&self, id: BlockId, block: &OpenBlock) -> Option<RepairNeed> {
        let registry = self.registry.read();
        // A copy from before a restart may be there still, until the datanode has told of all that it has.
        let holders = block.copies.iter().filter_map(|copy| {
            let datanode = registry.get(copy.datanode)?;
            let is_gone = datanode.row.incarnation != copy.incarnation && datanode.is_accounted_for();
            let is_void = self.bad_copies.is_void((copy.copy, copy.datanode));
            (!is_gone && !is_void && !datanode.row.written_off).then_some(datanode)
        });
        let holders: SmallVec<[&Datanode; 4]> = holders.collect();
        let has_margin =
            !holders.iter().any(|it| it.is_in_maintenance()) || outlasts_maintenance(holders.iter().copied());
        if has_margin && receipts::judge(&registry, &self.bad_copies, block.staying(&registry)).is_some() {
            return None;
        }
        let sound =
            holders.iter().filter(|it| it.is_accounted_for() && it.is_in_service() && !it.is_in_maintenance()).count();
        // Two sound copies that do not count are too close together.
        let wanted = (sound as u8).saturating_add(1).clamp(COPIES_MIN, COPIES_MAX);
        let Receipt { bytes, checksum, .. } = block.copies[0];
        let intact: SmallVec<_> = holders.iter().map(|datanode| datanode.name).collect();
        (!intact.is_empty()).then(|| RepairNeed {
            fragments: Vec::new(),
            can_be_decoded: false,
            id,
            bytes,
            checksum,
            wanted,
            holders: intact.clone(),
            intact,
        })
    }

    /// The datanodes that have reported a copy since they last started.
    pub fn present_holders(&self, registry: &DatanodeTable, id: BlockId) -> Vec<NodeName> {
        let copies = self.table.lock().blocks.get(&id).map(|block| block.copies.clone()).unwrap_or_default();
        let is_current = |copy: &&Receipt| registry.is(copy.datanode, |it| it.row.incarnation == copy.incarnation);
        copies.iter().filter(is_current).map(|copy| copy.datanode).collect()
    }

    /// The datanodes on which the writer of an uncommitted block should look for it.
    pub fn holders(&self, id: BlockId) -> Result<Vec<NodeName>, Refusal> {
        let registry = self.registry.read();
        let mut holders = self.present_holders(&registry, id);
        if holders.len() < COPIES_MIN.into() {
            registry.require_all_heard()?;
            let unknown = registry.all().filter(|it| it.is_live() && !it.is_accounted_for()).map(|it| it.name);
            holders.extend(unknown.take(COPIES_MAX.into()));
        }
        Ok(holders)
    }
}
