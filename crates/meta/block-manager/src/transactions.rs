//! Which transactions may still commit blocks: the clients', and the block manager's own *gatherings*, each of which makes one
//! block for compaction.
//!
//! The block manager's transactions are those of session 0, which no client has. One row counts them, and they need no other:
//! those of earlier reigns were settled before this one began.

use std::collections::BTreeMap;
use std::sync::Arc;

use pactfs_namespace::{Draft, Key, Table};
use pactfs_types::block_manager::StoredCopy;
use pactfs_types::coordinator::Refusal;
use pactfs_types::ticket::Receipt;
use pactfs_types::{SessionId, TxnId};
use parking_lot::Mutex;

use crate::context::Context;
use crate::takeovers;

const OWN_SESSION: SessionId = SessionId(0);
/// Queries run as transaction 0-0, and would take a block of that id for one of their own.
const FIRST_SEQ: u64 = 1;
/// No history gets this far, so a false report cannot use up the ids.
const ID_MAX: u64 = 3 << 62;

struct Gatherings {
    next_seq: u64,
    /// What datanodes have reported storing for each that is open.
    open: BTreeMap<u64, Vec<Receipt>>,
}

pub struct Transactions {
    context: Arc<Context>,
    gatherings: Mutex<Gatherings>,
}

impl Transactions {
    pub fn new(context: &Arc<Context>) -> Arc<Self> {
        let next_seq = context.view().get(&Key::new(Table::Gatherings)).unwrap_or(FIRST_SEQ);
        let gatherings = Mutex::new(Gatherings { next_seq, open: BTreeMap::new() });
        let this = Arc::new(Self { context: context.clone(), gatherings });
        let leaping = this.clone();
        drop(context.coordinator.sequence(Box::new(move |draft| leaping.leap_over_gathering(draft, next_seq))));
        this
    }

    fn leap_over_gathering(&self, draft: &mut Draft, seq: u64) {
        let (mut gatherings, txn) = (self.gatherings.lock(), |seq| TxnId { session: OWN_SESSION, seq });
        let landing = self.context.host.leap_from(seq.max(gatherings.next_seq));
        takeovers::record_leap(draft, txn(gatherings.next_seq)..txn(landing));
        draft.set(Key::new(Table::Gatherings), &landing);
        gatherings.next_seq = landing;
    }

    /// A lost history may have got further than this reign's first leap. Then we leap again, over the ids of its copies.
    pub async fn leap_over(self: &Arc<Self>, stored: &[StoredCopy]) -> Result<(), Refusal> {
        let txns = || stored.iter().map(|stored| stored.copy.block.txn);
        let session = txns().map(|txn| txn.session).filter(|session| session.0 < ID_MAX).max();
        let seq = txns().filter(|txn| Self::is_gathering(*txn) && txn.seq < ID_MAX).map(|txn| txn.seq).max();
        if let Some(leap) = session.and_then(|session| self.context.coordinator.leap_over(session)) {
            self.context.coordinator.sequence(leap).await?;
        }
        if let Some(seq) = seq.filter(|seq| *seq >= self.gatherings.lock().next_seq) {
            self.context.sequence(self, move |this, draft| this.leap_over_gathering(draft, seq)).await?;
        }
        Ok(())
    }

    pub fn is_gathering(txn: TxnId) -> bool {
        txn.session == OWN_SESSION
    }

    /// Whether `txn` will never commit anything more.
    pub fn has_ended(&self, txn: TxnId) -> bool {
        if !Self::is_gathering(txn) {
            return self.context.coordinator.has_ended(txn);
        }
        let gatherings = self.gatherings.lock();
        txn.seq < gatherings.next_seq && !gatherings.open.contains_key(&txn.seq)
    }

    pub fn begin_gathering(&self, draft: &mut Draft) -> TxnId {
        let mut gatherings = self.gatherings.lock();
        let seq = gatherings.next_seq;
        gatherings.next_seq += 1;
        draft.set(Key::new(Table::Gatherings), &gatherings.next_seq);
        gatherings.open.insert(seq, Vec::new());
        TxnId { session: OWN_SESSION, seq }
    }

    pub fn note_gathered(&self, receipt: Receipt) {
        if let Some(receipts) = self.gatherings.lock().open.get_mut(&receipt.copy.block.txn.seq) {
            receipts.retain(|earlier| earlier.datanode != receipt.datanode);
            receipts.push(receipt);
        }
    }

    pub fn gathered(&self, txn: TxnId) -> Vec<Receipt> {
        self.gatherings.lock().open.get(&txn.seq).cloned().unwrap_or_default()
    }

    pub fn end_gathering(&self, txn: TxnId) {
        self.gatherings.lock().open.remove(&txn.seq);
    }
}
