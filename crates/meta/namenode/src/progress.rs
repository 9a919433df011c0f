//! What an open transaction's requests have built at this coordinator, and the deduplication of those requests.
//!
//! A client numbers the requests of each transaction from zero. A repeat of the last one gets the same answer again.
//! After a failover or an [eviction](crate::memory) the coordinator expects request zero, and so
//! tells the client to replay them all.

use pactfs_block_manager::Authentic;
use pactfs_namespace::Transaction;
use pactfs_types::config::COPIES_MAX;
use pactfs_types::coordinator::Executed;
use pactfs_types::op::{Step, StepResult};
use pactfs_types::{Error, FsPath, Identity, TxnId};
use std::collections::BTreeMap;
use std::sync::Arc;

use crate::turns::{ConflictHistory, Turn};

/// 256 TiB in blocks of 64 MiB.
const BLOCKS_MAX: usize = 1 << 22;
/// About what the receipts of one block take.
const BLOCK_RECEIPTS_BYTES: usize = 512;

#[derive(Default)]
pub(crate) struct TxnProgress {
    /// The number of the next request.
    pub next: u32,
    last_answer: Option<Executed>,
    pub transaction: Option<Transaction>,
    /// The conflict that it has been told it would lose.
    pub doomed: Option<Error>,
    /// Why its commit was refused, for a repeat of that request which has been waiting behind it.
    pub refusal: Option<Error>,
    /// By block index; the last from each datanode.
    pub receipts: BTreeMap<u32, Vec<Authentic>>,
    /// The conflicts that earlier tries of this transaction lost. They may have earned it a `turn`.
    pub losses: ConflictHistory,
    pub turn: Option<Turn>,
    /// The commit that was last told to wait. Its steps have run, so a repeat of its request goes on from here.
    pub waiting_commit: Option<Committing>,
    /// Whether it has asked to commit before.
    pub has_asked: bool,
    /// Whether its first request has been put off, or had only receipts, so that still nobody has seen its snapshot.
    pub is_unseen: bool,
    pub was_evicted: bool,
}

/// What a commit keeps of its steps, once they have run.
pub(crate) struct Committing {
    pub results: Vec<StepResult>,
    /// The transaction's only steps, if we may run them again on a newer snapshot after a conflict.
    pub rerunnable: Option<Arc<[Step]>>,
    /// Whether its steps were short enough to be run where others wait.
    pub was_brief: bool,
    /// If it is a script's: the folder without which it may not commit.
    pub run_folder: Option<FsPath>,
    /// If it is a task's: the key that submitted the job, which must still have the transaction's rights.
    pub submitter: Option<Box<Identity>>,
}

impl TxnProgress {
    pub fn keep_receipts(&mut self, txn: TxnId, receipts: impl Iterator<Item = Authentic>) {
        for receipt in receipts.filter(|receipt| receipt.claim().copy.block.txn == txn) {
            if self.receipts.len() >= BLOCKS_MAX {
                return;
            }
            let kept = self.receipts.entry(receipt.claim().copy.block.index).or_default();
            kept.retain(|earlier| earlier.claim().datanode != receipt.claim().datanode);
            if kept.len() >= 2 * usize::from(COPIES_MAX) {
                kept.remove(0);
            }
            kept.push(receipt);
        }
    }

    pub fn is_between_requests(&self) -> bool {
        self.waiting_commit.is_none() && (self.transaction.is_some() || self.next == 0)
    }

    /// Leaves it as a new coordinator would find it.
    pub fn forget_requests(&mut self) {
        (self.next, self.last_answer, self.transaction, self.was_evicted) = (0, None, None, true);
        self.receipts.clear();
    }

    /// About how much memory the receipts hold.
    pub fn receipts_bytes(&self) -> usize {
        self.receipts.len() * BLOCK_RECEIPTS_BYTES
    }

    /// The answer to request `number` if it is a repeat, or has come too early. `None` if it is the next.
    pub fn answer_out_of_order(&self, number: u32) -> Option<Executed> {
        match &self.last_answer {
            _ if number == self.next => None,
            Some(answer) if number == self.next - 1 => Some(answer.clone()),
            _ if number > self.next => Some(Executed::Replay { from: self.next }),
            _ => Some(Executed::Replay { from: self.next - 1 }),
        }
    }

    pub fn answered(&mut self, answer: Executed) -> Executed {
        self.next += 1;
        self.last_answer.insert(answer).clone()
    }
}
