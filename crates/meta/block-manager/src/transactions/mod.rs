//! Tracking of the transactions that have copies on datanodes and have not ended yet.
//!
//! A copy whose block has no row is garbage only if its transaction has ended. This module answers that question for
//! the reclaimer, and meanwhile remembers where such copies are and which datanodes wait for the answer. None of its
//! locks is held while another is taken.

mod compactions;
mod uncommitted;
mod watches;

use std::collections::BTreeSet;
use std::sync::Arc;

use pactfs_namespace::Draft;
use pactfs_types::block_manager::StoredCopy;
use pactfs_types::config::{COPIES_MAX, COPIES_MIN};
use pactfs_types::coordinator::Refusal;
use pactfs_types::ticket::Receipt;
use pactfs_types::{BlockId, Incarnation, NodeName, TxnId};
use parking_lot::Mutex;

pub use self::compactions::Compactions;
pub use self::uncommitted::OpenBlock;
use self::uncommitted::Uncommitted;
use self::watches::Watches;
use crate::context::ReignContext;
use crate::paging::next_page;
use crate::registry::Registry;

pub struct OpenTransactions {
    context: Arc<ReignContext>,
    registry: Arc<Registry>,
    watches: Mutex<Watches>,
    uncommitted: Mutex<Uncommitted>,
    compactions: Mutex<Compactions>,
}

impl OpenTransactions {
    pub fn new(context: &Arc<ReignContext>, registry: &Arc<Registry>) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            registry: registry.clone(),
            watches: Mutex::default(),
            uncommitted: Mutex::default(),
            compactions: Mutex::new(Compactions::load(context.view())),
        })
    }

    /// Whether `txn`, a client's or one of the block manager's own, will never commit anything more.
    pub fn has_ended(&self, txn: TxnId) -> bool {
        let own = self.compactions.lock().has_ended(txn);
        own.unwrap_or_else(|| self.context.coordinator.has_ended(txn))
    }

    /// Notes copies that are told to wait for their transactions. A datanode's report is as good as its receipt.
    pub fn note_open(&self, datanode: NodeName, incarnation: Incarnation, open: Vec<StoredCopy>) {
        let (now, mark) = (self.context.host.now(), self.registry.read().mark());
        for &StoredCopy { copy, bytes, checksum } in &open {
            let receipt = Receipt { copy, bytes, checksum, datanode, incarnation };
            if Compactions::owns(copy.block.txn) {
                self.compactions.lock().note(receipt);
            } else {
                self.uncommitted.lock().note(receipt, now, mark);
            }
        }
        // Last, since it forgets what was just noted if the transaction has ended meanwhile.
        self.watch(datanode, open.iter().map(|stored| stored.copy.block.txn).collect());
    }

    /// Sees to it that `datanode` hears when each of `txns` has ended.
    fn watch(&self, datanode: NodeName, txns: BTreeSet<TxnId>) {
        for txn in txns {
            self.watches.lock().add(txn, datanode);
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

    /// Looks through a page of transactions for ends of which no hint came, as when a session expires.
    pub fn poll_ends(&self, after: &mut Option<TxnId>, page: usize) {
        let txns = {
            let watches = self.watches.lock();
            next_page(after, page, |rest| watches.awaited(rest))
        };
        txns.into_iter().filter(|&txn| self.has_ended(txn)).for_each(|txn| self.end(txn));
    }

    pub fn revoke(&self, txn: TxnId) {
        self.watches.lock().revoke(txn);
    }

    /// The ends, and the revocations, that `datanode` has yet to be told of.
    pub fn take_notices(&self, datanode: NodeName, revocations_told: &mut u64) -> (Vec<TxnId>, Vec<TxnId>) {
        let mut watches = self.watches.lock();
        (watches.take_ended(datanode), watches.revoked_since(revocations_told))
    }

    /// A page of the blocks of clients' open transactions.
    pub fn open_blocks(&self, after: Option<BlockId>) -> Vec<(BlockId, OpenBlock)> {
        self.uncommitted.lock().page(after, self.context.config.page)
    }

    pub fn uncommitted_bytes(&self) -> Vec<(TxnId, u64)> {
        self.uncommitted.lock().bytes()
    }

    /// An open transaction with blocks that [`Self::open_blocks`] had no room for.
    pub fn overflowed(&self) -> Option<TxnId> {
        self.uncommitted.lock().overflowed()
    }

    /// The datanodes on which the writer of an uncommitted block should look for it.
    pub fn holders(&self, id: BlockId) -> Result<Vec<NodeName>, Refusal> {
        let copies = self.uncommitted.lock().copies(id);
        let registry = self.registry.read();
        let is_current = |copy: &&Receipt| registry.is(copy.datanode, |it| it.row.incarnation == copy.incarnation);
        let mut holders: Vec<_> = copies.iter().filter(is_current).map(|copy| copy.datanode).collect();
        if holders.len() < COPIES_MIN.into() {
            registry.require_all_heard()?;
            let unknown = registry.all().filter(|it| it.is_live() && !it.is_accounted_for()).map(|it| it.name);
            holders.extend(unknown.take(COPIES_MAX.into()));
        }
        Ok(holders)
    }

    pub fn begin_compaction(&self, draft: &mut Draft) -> TxnId {
        self.compactions.lock().begin(draft)
    }

    /// What datanodes have reported storing for a compaction.
    pub fn compaction_receipts(&self, txn: TxnId) -> Vec<Receipt> {
        self.compactions.lock().receipts(txn)
    }

    pub fn end_compaction(&self, txn: TxnId) {
        self.compactions.lock().end(txn);
        self.watches.lock().end(txn);
    }
}
