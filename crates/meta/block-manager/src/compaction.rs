//! Compaction: rewriting the fragments of a file as whole blocks, under optimistic concurrency control.
//!
//! Datanodes gather each run of fragments into a new block themselves, so no bytes pass through the coordinator. The
//! block belongs to a transaction of the block manager's own, and is committed on two agreeing copies like any other.
//! Nothing is pinned meanwhile: if a fragment is overwritten or freed, the gathering or the swap fails, and the block
//! is garbage.

use std::sync::Arc;

use futures::stream::{self, FuturesUnordered, StreamExt};
use pactfs_namespace::{ExtentRun, Fragmented};
use pactfs_types::{BlockId, Position};

use crate::context::ReignContext;
use crate::receipts;
use crate::reclaimer::Reclaimer;
use crate::registry::Registry;
use crate::repairer::Repairer;
use crate::transactions::OpenTransactions;

const FILES_AT_ONCE: usize = 4;
const RUNS_AT_ONCE: usize = 16;
/// Compaction yields to commits if they keep the sequencer at work for this share of the time.
const BUSY_SHARE: f64 = 0.1;
/// In one of this many rounds compaction runs however busy the sequencer is, and takes even files that keep changing.
const IMPATIENT_ROUNDS: u32 = 12;

pub struct Compactor {
    context: Arc<ReignContext>,
    registry: Arc<Registry>,
    transactions: Arc<OpenTransactions>,
    reclaimer: Arc<Reclaimer>,
    repairer: Arc<Repairer>,
}

impl Compactor {
    pub fn new(
        context: &Arc<ReignContext>,
        registry: &Arc<Registry>,
        transactions: &Arc<OpenTransactions>,
        reclaimer: &Arc<Reclaimer>,
        repairer: &Arc<Repairer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            registry: registry.clone(),
            transactions: transactions.clone(),
            reclaimer: reclaimer.clone(),
            repairer: repairer.clone(),
        })
    }

    /// The background pass.
    pub async fn compact(self: Arc<Self>) {
        for round in (1..=IMPATIENT_ROUNDS).cycle() {
            let (before_the_gap, sequenced) =
                (self.context.store.applied(), self.context.coordinator.sequencing_time());
            self.context.host.sleep(self.context.config.compaction_gap).await;
            let is_busy = self.context.coordinator.sequencing_time() - sequenced
                > self.context.config.compaction_gap.mul_f64(BUSY_SHARE);
            if is_busy && round != IMPATIENT_ROUNDS {
                continue;
            }
            let quiet_since = if round == IMPATIENT_ROUNDS { Position::NEWEST } else { before_the_gap };
            let mut after = None;
            loop {
                let mut files: Vec<_> =
                    self.context.view().fragmented_files(after).take(self.context.config.page).collect();
                after = files.get(self.context.config.page - 1).map(|last| last.file);
                files.retain(|file| file.queued <= quiet_since);
                stream::iter(files).for_each_concurrent(FILES_AT_ONCE, |file| self.compact_file(file)).await;
                if after.is_none() {
                    break;
                }
                self.context.tick().await;
            }
        }
    }

    /// A file with a run that could not be rewritten stays in the queue.
    async fn compact_file(self: &Arc<Self>, fragmented: Fragmented) {
        let this = self.clone();
        let holes = self.context.host.blocking(move || this.context.view().holes_policy(fragmented.file)).await;
        let (mut next, mut rewrites, mut all_rewritten) = (Some(0), FuturesUnordered::new(), true);
        while next.is_some() || !rewrites.is_empty() {
            if let Some(from) = next.filter(|_| rewrites.len() < RUNS_AT_ONCE) {
                let this = self.clone();
                let plan = move || {
                    this.context.view().plan_compaction(fragmented.file, from, this.context.layout.block_bytes, holes)
                };
                let plan = self.context.host.blocking(plan).await;
                next = plan.next;
                rewrites.extend(plan.run.map(|run| self.rewrite(run)));
            } else {
                all_rewritten &= rewrites.next().await == Some(true);
            }
        }
        if all_rewritten {
            _ = self.context.sequence(self, move |_, draft| draft.dequeue_fragmented(&fragmented)).await;
        }
    }

    async fn rewrite(self: &Arc<Self>, run: ExtentRun) -> bool {
        let Ok(txn) = self.context.sequence(self, |this, draft| this.transactions.begin_compaction(draft)).await else {
            return false;
        };
        self.repairer.gather(BlockId { txn, index: 0 }, &run).await;
        // This looks at every open transaction, which the sequencer has no time for. An older answer is as good.
        let oldest_snapshot = self.context.coordinator.oldest_snapshot();
        let swap = self.context.sequence(self, move |this, draft| {
            let receipts = this.transactions.compaction_receipts(txn);
            let block = receipts::judge(&this.registry.read(), &this.reclaimer.bad_copies(), &receipts);
            block.is_some_and(|block| draft.compact(&run, txn, &block, oldest_snapshot))
        });
        let swapped = swap.await;
        // Verdicts read the end inside the sequencer, so one that sees it comes after the swap, if there ever is one.
        self.transactions.end_compaction(txn);
        swapped.unwrap_or(false)
    }
}
