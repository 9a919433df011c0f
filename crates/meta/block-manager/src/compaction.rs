//! Rewriting the fragments of a file as whole blocks.
//!
//! Datanodes gather each run of fragments into a new block themselves, so no bytes pass through the coordinator. The
//! block belongs to a transaction of the block manager's own, and is committed on two agreeing copies like any other. Nothing
//! is pinned meanwhile: if a fragment is overwritten or freed, the gathering or the swap fails, and the block is garbage.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::stream::{self, FuturesUnordered, StreamExt};
use pactfs_host::Instant;
use pactfs_namespace::{Draft, ExtentRun, Fragmented, Holes, NewBlock, ReadView};
use pactfs_types::block_manager::{Fetch, SourceRange};
use pactfs_types::{BlockId, NodeName, Position, TxnId};
use tokio::sync::Semaphore;

use crate::bad_copies::BadCopies;
use crate::coding::planner::CodingPlanner;
use crate::context::Context;
use crate::copier::{Copier, addresses};
use crate::placement::{PlacementRequest, breadth_floor, breadth_of};
use crate::registry::{Datanode, DatanodeTable, Registry};
use crate::restore::unfinished_restore;
use crate::rollback::RollbackGuard;
use crate::transactions::Transactions;
use crate::twins::Twins;
use crate::watches::Watches;
use crate::{placement, receipts};

/// A short log has one run, which spends most of its time waiting for datanodes. So many files share the runs that are under way.
const FILES_AT_ONCE: usize = 32;
const RUNS_AT_ONCE: usize = 64;
const RUNS_OF_FILE_AT_ONCE: usize = 16;
/// Compaction yields to commits if they keep the sequencer at work for this share of the time.
pub const BUSY_SHARE: f64 = 0.1;
/// In one of this many rounds it yields to nobody, and compacts even a file that is never left alone.
const IMPATIENT_ROUNDS: u32 = 12;
/// But such rounds take at most about this share of the time. Each may rewrite millions of extents that the last one did.
const IMPATIENT_SHARE: f64 = 0.1;
/// A run is left for a later round if it has not been gathered in so many times the timeout of a fetch.
const RUN_TIMEOUTS_MAX: u32 = 20;

pub struct Compactor {
    pub context: Arc<Context>,
    pub registry: Arc<Registry>,
    pub bad_copies: Arc<BadCopies>,
    pub transactions: Arc<Transactions>,
    pub copier: Arc<Copier>,
    pub planner: Arc<CodingPlanner>,
    pub watches: Arc<Watches>,
    pub rollbacks: Arc<RollbackGuard>,
    pub twins: Arc<Twins>,
}

impl Compactor {
    pub async fn run(self: Arc<Self>) {
        let (host, gap, mut rounds_left) = (&self.context.host, self.context.config.compaction_gap, IMPATIENT_ROUNDS);
        loop {
            rounds_left -= 1;
            let is_impatient = rounds_left == 0;
            let (before_the_gap, sequenced) =
                (self.context.store.applied(), self.context.coordinator.sequencing_time());
            host.sleep(gap).await;
            let is_busy = self.context.coordinator.sequencing_time() - sequenced > gap.mul_f64(BUSY_SHARE);
            let began = host.now();
            if self.context.view().fragmented_files(None).next().is_none() && !self.has_patched_files() {
                self.twins.forget_all();
            }
            if (is_impatient || !is_busy) && self.may_rewrite() {
                self.compact_queued(if is_impatient { Position::NEWEST } else { before_the_gap }, is_impatient).await;
            }
            if is_impatient {
                let rounds_taken = (host.now() - began).div_duration_f64(gap);
                rounds_left = IMPATIENT_ROUNDS.max((rounds_taken / IMPATIENT_SHARE) as u32);
            }
        }
    }

    /// Rewriting frees blocks. Newer rows may need those, and so does a backup until its restore has pinned its rows again.
    pub fn may_rewrite(&self) -> bool {
        !self.rollbacks.may_rows_be_old() && unfinished_restore(self.context.view()).is_none()
    }

    async fn compact_queued(self: &Arc<Self>, quiet_since: Position, is_impatient: bool) {
        let (mut after, runs) = (None, Semaphore::new(RUNS_AT_ONCE));
        loop {
            let mut files: Vec<_> =
                self.context.view().fragmented_files(after).take(self.context.config.page).collect();
            after = files.get(self.context.config.page - 1).map(|last| last.file);
            // The end of a fold queues its file again.
            let can_go = |file| self.context.view().base(file).is_none_or(|base| is_impatient || !base.has_patches);
            files.retain(|file| file.queued <= quiet_since && can_go(file.file));
            let compact = |file| self.compact_file(file, is_impatient, &runs);
            stream::iter(files).for_each_concurrent(FILES_AT_ONCE, compact).await;
            if after.is_none() {
                break;
            }
            self.context.tick().await;
        }
    }

    /// A file with a run that could not be rewritten, or a hole that could not be filled yet, stays in the queue.
    async fn compact_file(self: &Arc<Self>, fragmented: Fragmented, is_impatient: bool, runs: &Semaphore) {
        let this = self.clone();
        let policy =
            move || this.context.view().holes_policy(fragmented.file, || this.context.coordinator.oldest_snapshot());
        let holes = self.context.host.blocking(policy).await;
        // Its newest holes cannot be filled yet, and it would be rewritten twice.
        if !is_impatient && matches!(holes, Holes::Fill { oldest_snapshot } if oldest_snapshot < fragmented.queued) {
            return;
        }
        let (mut next, mut rewrites, mut all_rewritten) = (Some(0), FuturesUnordered::new(), true);
        while next.is_some() || !rewrites.is_empty() {
            if let Some(from) = next.filter(|_| rewrites.len() < RUNS_OF_FILE_AT_ONCE) {
                let this = self.clone();
                let plan = move || {
                    this.context.view().plan_compaction(fragmented.file, from, this.context.layout.block_bytes, holes)
                };
                let plan = self.context.host.blocking(plan).await;
                next = plan.next;
                all_rewritten &= !plan.has_young_holes;
                // The file that it shares them with may be about to be folded, which gives them twins.
                if plan.run.as_ref().is_some_and(ExtentRun::is_shared) && !is_impatient && self.has_patched_files() {
                    (next, all_rewritten) = (None, false);
                    continue;
                }
                rewrites.extend(plan.run.map(|run| self.compact_run(run, runs)));
            } else {
                all_rewritten &= rewrites.next().await == Some(true);
            }
        }
        if all_rewritten {
            _ = self.context.sequence(self, move |_, draft| draft.dequeue_fragmented(&fragmented)).await;
        }
    }

    fn has_patched_files(&self) -> bool {
        self.context.view().patched_files(None).next().is_some()
    }

    /// Returns whether nothing of it is left to do.
    async fn compact_run(self: &Arc<Self>, run: ExtentRun, runs: &Semaphore) -> bool {
        let _under_way = runs.acquire().await;
        let _claim = loop {
            match self.twins.claim(&run) {
                Some(claim) => break claim,
                None => self.context.tick().await,
            }
        };
        if !self.context.coordinator.admit_growth(&|pinned| run.growth_bytes(pinned)) {
            return false;
        }
        // This looks at every open transaction, which the sequencer has no time for. An older answer is as good.
        let oldest_snapshot = self.context.coordinator.oldest_snapshot();
        let twins = self.safe_twins(&run);
        if twins.iter().any(Option::is_some) {
            let run = run.clone();
            match self.context.sequence(self, move |_, draft| draft.relink(&run, &twins, oldest_snapshot)).await {
                Ok(false) => {}
                // The next round looks at what had no twin.
                Ok(true) | Err(_) => return false,
            }
        }
        let deadline = self.context.host.now() + self.context.config.fetch_timeout * RUN_TIMEOUTS_MAX;
        self.rewrite(run, deadline, move |draft, run, txn, block| draft.compact(run, txn, block, oldest_snapshot)).await
    }

    /// The twins whose blocks are as safe as a new one would have to be, since relinking frees the old blocks. A block's row
    /// cannot tell that: it still lists the copies that are corrupt, or whose datanodes have just gone down.
    fn safe_twins(&self, run: &ExtentRun) -> Vec<Option<(BlockId, u32)>> {
        let (view, mut verdicts) = (self.context.view(), BTreeMap::new());
        let is_live = |name| self.registry.read().is(name, Datanode::is_live);
        let is_safe = |id| {
            view.block(id).is_some_and(|block| {
                !self.bad_copies.is_short(id, &block, is_live) && self.keeps_spread(view, run, block.holders())
            })
        };
        let twins = self.twins.of(run).into_iter();
        twins.map(|twin| twin.filter(|&(id, _)| *verdicts.entry(id).or_insert_with(|| is_safe(id)))).collect()
    }

    /// Has a run stored as one block, which `swap` is to put in its place. Returns whether both succeeded.
    /// It fails if too few datanodes have stored it by the `deadline`. What they store later is garbage.
    pub async fn rewrite(
        self: &Arc<Self>,
        run: ExtentRun,
        deadline: Instant,
        swap: impl FnOnce(&mut Draft, &ExtentRun, TxnId, &NewBlock) -> bool + Send + 'static,
    ) -> bool {
        let Ok(txn) = self.context.sequence(self, |this, draft| this.transactions.begin_gathering(draft)).await else {
            return false;
        };
        self.gather(BlockId { txn, index: 0 }, &run, deadline).await;
        let swap = self.context.sequence(self, move |this, draft| {
            let receipts = this.transactions.gathered(txn);
            let block = receipts::judge(&this.registry.read(), &this.bad_copies, &receipts);
            let block = block.filter(|new| this.keeps_spread(draft.view(), &run, new.copies.iter().map(|copy| copy.0)));
            (block.is_some_and(|block| swap(draft, &run, txn, &block)), run)
        });
        let swapped = swap.await.ok().and_then(|(is_swapped, run)| is_swapped.then_some(run));
        if let Some(run) = swapped.as_ref().filter(|run| run.is_shared()) {
            self.twins.note(run, BlockId { txn, index: 0 });
        }
        // Verdicts read the end inside the sequencer, so one that sees it comes after the swap, if there ever is one.
        self.transactions.end_gathering(txn);
        self.watches.end(txn);
        swapped.is_some()
    }

    /// Whether `holders` are as many, and as far apart, as those of each fragment. A commit settles for the datanodes that
    /// have room, since its bytes have nowhere else to be. These have.
    fn keeps_spread(&self, view: ReadView, run: &ExtentRun, holders: impl Iterator<Item = NodeName>) -> bool {
        let (registry, holders, wanted) = (self.registry.read(), Vec::from_iter(holders), run.copies_wanted());
        let breadth = breadth_of(&registry, &holders);
        let fragments = BTreeSet::from_iter(run.extents().map(|extent| extent.block));
        fragments.into_iter().filter_map(|id| view.block(id)).all(|block| {
            let old = Vec::from_iter(block.holders());
            holders.len() >= old.len().min(wanted.into())
                && breadth.lack(breadth_floor(&registry, &old, wanted)).is_none()
        })
    }

    /// Has datanodes store `run` as `block`, and returns when each has done so or failed, or at the `deadline`.
    async fn gather(&self, block: BlockId, run: &ExtentRun, deadline: Instant) {
        let wish = PlacementRequest { copies: run.copies_wanted(), spares: 0, near: None, avoid: &[], backlog: None };
        let Ok(targets) = placement::place(&self.registry.read(), &wish, &mut self.context.rng()) else { return };
        if !self.keeps_spread(self.context.view(), run, targets.iter().copied()) {
            return;
        }
        for target in targets {
            let is_busy = |registry: &DatanodeTable| {
                registry.is(target, |it| it.is_live() && !self.copier.has_room(registry, it))
            };
            while is_busy(&self.registry.read()) {
                if self.context.host.now() >= deadline {
                    return;
                }
                self.context.tick().await;
            }
            let Some(fetch) = self.gathering_order(block, run, target) else { return };
            self.copier.start(target, fetch);
        }
        while self.copier.is_being_fetched(block) && self.context.host.now() < deadline {
            self.context.tick().await;
        }
    }

    /// `None` if some fragment is gone, or out of reach.
    fn gathering_order(&self, block: BlockId, run: &ExtentRun, target: NodeName) -> Option<Fetch> {
        let (mut sources, mut ranges, mut indexes, rng) =
            (Vec::new(), Vec::new(), BTreeMap::new(), &mut self.context.rng());
        for (extent, zeros_after) in run.extents().zip(run.zeros_after()) {
            let source = *indexes.entry(extent.block).or_insert(sources.len() as u32);
            if source as usize == sources.len() {
                let row = self.context.view().block(extent.block)?;
                let intact = self.bad_copies.intact(extent.block, &row.copies);
                let addrs = addresses(&self.registry.read(), &intact, |_| 0, rng);
                let coded = self.planner.sources(&self.registry.read(), extent.block, row.fragments());
                if addrs.is_empty() && coded.is_empty() {
                    return None;
                }
                sources.push(self.copier.source(target, extent.block, row.bytes, addrs, coded));
            }
            ranges.push(SourceRange { source, offset: extent.block_offset, bytes: extent.bytes, zeros_after });
        }
        Some(Fetch { block, checksum: None, sources, ranges })
    }
}
