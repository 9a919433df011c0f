//! Doing as much of a commit as can be done before it is queued for the sequencer. See [`Transaction::prepare`].

use std::collections::BTreeMap;
use std::sync::Arc;

use pactfs_block_manager::Authentic;
use pactfs_namespace::{NewBlock, Transaction};
use pactfs_types::BlockId;

use super::retry::PendingCommit;
use crate::admission::Permit;
use crate::coordinator::Coordinator;

/// Preparing a transaction of this size takes about a millisecond. A larger one goes to a thread where it delays no other caller.
const INLINE_BYTES_MAX: usize = 256 << 10;

impl Coordinator {
    /// A large transaction gives up its `permit`.
    pub(super) async fn prepare(
        self: &Arc<Self>,
        mut pending: PendingCommit,
        permit: &mut Option<Permit>,
    ) -> PendingCommit {
        let is_due = |it: &&Transaction| it.has_writes() && !it.is_prepared();
        let Some(bytes) = pending.progress.transaction.as_ref().filter(is_due).map(Transaction::bytes) else {
            return pending;
        };
        if bytes <= INLINE_BYTES_MAX {
            self.prepare_now(&mut pending);
            return pending;
        }
        *permit = None;
        let this = self.clone();
        Box::pin(async move {
            let _admitted = self.sessions.admit_long_request(&pending.open.user).await;
            let prepare = move || {
                this.prepare_now(&mut pending);
                pending
            };
            self.host.blocking(prepare).await
        })
        .await
    }

    fn prepare_now(&self, pending: &mut PendingCommit) {
        let progress = &mut *pending.progress;
        if let Some(transaction) = &mut progress.transaction
            && let Ok(blocks) = self.judge_blocks(transaction, &progress.receipts)
        {
            transaction.prepare(&self.pipeline.decided_rows, &blocks, self.host.wall_clock().as_nanos() as i64);
        }
    }

    /// The transaction's new blocks, or else the indexes of those that lack receipts. Only the sequencer's judgement counts.
    pub(super) fn judge_blocks(
        &self,
        transaction: &Transaction,
        receipts: &BTreeMap<u32, Vec<Authentic>>,
    ) -> Result<Vec<NewBlock>, Vec<u32>> {
        let (mut blocks, mut lacking) = (Vec::new(), Vec::new());
        for index in transaction.block_indexes() {
            let receipts = receipts.get(&index).map_or(&[][..], Vec::as_slice);
            match self.block_manager.judge_receipts(BlockId { txn: transaction.id(), index }, receipts) {
                Some(block) => blocks.push(block),
                None => lacking.push(index),
            }
        }
        if lacking.is_empty() { Ok(blocks) } else { Err(lacking) }
    }
}
