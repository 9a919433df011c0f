//! The block manager's own transactions, in which compaction stores its new blocks.
//!
//! They belong to session 0, which no client has. One row counts them, and they need no other: those of earlier reigns
//! were settled before this one began.

use std::collections::BTreeMap;

use pactfs_namespace::{Draft, Key, ReadView, Table};
use pactfs_types::ticket::Receipt;
use pactfs_types::{Era, SessionId, TxnId};

const OWN_SESSION: SessionId = SessionId(0);
/// Queries run as transaction 0-0, and would take a block of that id for one of their own.
const FIRST_SEQ: u64 = 1;

/// Each of these transactions stores one block.
pub struct Compactions {
    next_seq: u64,
    /// What datanodes have reported storing for each that is open.
    open: BTreeMap<u64, Vec<Receipt>>,
}

impl Compactions {
    pub fn load(view: ReadView) -> Self {
        Self { next_seq: view.get(&Key::new(Table::Gatherings)).unwrap_or(FIRST_SEQ), open: BTreeMap::new() }
    }

    pub fn enter_era(draft: &mut Draft, era: Era) {
        draft.set(Key::new(Table::Gatherings), &era.start());
    }

    pub fn owns(txn: TxnId) -> bool {
        txn.session == OWN_SESSION
    }

    /// `None` for a client's transaction.
    pub fn has_ended(&self, txn: TxnId) -> Option<bool> {
        Self::owns(txn).then(|| txn.seq < self.next_seq && !self.open.contains_key(&txn.seq))
    }

    pub fn note(&mut self, receipt: Receipt) {
        if let Some(receipts) = self.open.get_mut(&receipt.copy.block.txn.seq) {
            receipts.retain(|earlier| earlier.datanode != receipt.datanode);
            receipts.push(receipt);
        }
    }

    pub fn receipts(&self, txn: TxnId) -> Vec<Receipt> {
        self.open.get(&txn.seq).cloned().unwrap_or_default()
    }

    pub fn end(&mut self, txn: TxnId) {
        self.open.remove(&txn.seq);
    }

    pub fn begin(&mut self, draft: &mut Draft) -> TxnId {
        let seq = self.next_seq;
        self.next_seq += 1;
        draft.set(Key::new(Table::Gatherings), &self.next_seq);
        self.open.insert(seq, Vec::new());
        TxnId { session: OWN_SESSION, seq }
    }
}
