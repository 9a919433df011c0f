//! Rewriting the fragments of a file as whole blocks.
//!
//! Datanodes gather each run of fragments into a new block themselves, so no bytes pass through the coordinator. The
//! block belongs to a transaction of the block manager's own, and is committed on two agreeing copies like any other. Nothing
//! is pinned meanwhile: if a fragment is overwritten or freed, the gathering or the swap fails, and the block is garbage.
//!
//! The block manager's transactions are those of session 0, which no client has. One row counts them, and they need no other:
//! those of earlier reigns were settled before this one began.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::stream::{self, FuturesUnordered, StreamExt};
use pactfs_host::Host;
use pactfs_namespace::{Draft, ExtentRun, Fragmented, Holes, Key, ReadView, Table};
use pactfs_types::block_manager::{Fetch, SourceRange};
use pactfs_types::ticket::Receipt;
use pactfs_types::{BlockId, NodeName, Position, SessionId, TxnId};

use crate::fetches::addresses;
use crate::placement::{self, Breadth, PlacementRequest};
use crate::receipts;
use crate::registry::Datanode;
use crate::shared::Shared;

const OWN_SESSION: SessionId = SessionId(0);
/// Queries run as transaction 0-0, and would take a block of that id for one of their own.
const FIRST_SEQ: u64 = 1;
const FILES_AT_ONCE: usize = 4;
const RUNS_AT_ONCE: usize = 16;
/// Compaction yields to commits if they keep the sequencer at work for this share of the time.
const BUSY_SHARE: f64 = 0.1;
/// In one of this many rounds it yields to nobody, and compacts even a file that is never left alone.
const IMPATIENT_ROUNDS: u32 = 12;

/// The block manager's own transactions, each of which gathers one block.
pub struct Gatherings {
    next_seq: u64,
    /// What datanodes have reported storing for each that is open.
    open: BTreeMap<u64, Vec<Receipt>>,
}

impl Gatherings {
    pub fn load(view: ReadView, host: &Host) -> Self {
        let next_seq = view.get(&Key::new(Table::Gatherings)).unwrap_or(FIRST_SEQ);
        Self { next_seq: host.leap_from(next_seq), open: BTreeMap::new() }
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

    fn begin(&mut self, draft: &mut Draft) -> TxnId {
        let seq = self.next_seq;
        self.next_seq += 1;
        draft.set(Key::new(Table::Gatherings), &self.next_seq);
        self.open.insert(seq, Vec::new());
        TxnId { session: OWN_SESSION, seq }
    }
}

impl Shared {
    pub async fn compact(self: Arc<Self>) {
        for round in (1..=IMPATIENT_ROUNDS).cycle() {
            let (before_the_gap, sequenced) = (self.store.applied(), self.coordinator.sequencing_time());
            self.host.sleep(self.config.compaction_gap).await;
            let is_busy =
                self.coordinator.sequencing_time() - sequenced > self.config.compaction_gap.mul_f64(BUSY_SHARE);
            if is_busy && round != IMPATIENT_ROUNDS || self.rollback().is_some() {
                continue;
            }
            let quiet_since = if round == IMPATIENT_ROUNDS { Position::NEWEST } else { before_the_gap };
            let mut after = None;
            loop {
                let mut files: Vec<_> = self.view().fragmented_files(after).take(self.config.page).collect();
                after = files.get(self.config.page - 1).map(|last| last.file);
                files.retain(|file| file.queued <= quiet_since);
                let compact = |file| self.compact_file(file, round == IMPATIENT_ROUNDS);
                stream::iter(files).for_each_concurrent(FILES_AT_ONCE, compact).await;
                if after.is_none() {
                    break;
                }
                self.tick().await;
            }
        }
    }

    /// A file with a run that could not be rewritten, or a hole that could not be filled yet, stays in the queue.
    async fn compact_file(self: &Arc<Self>, fragmented: Fragmented, is_impatient: bool) {
        let shared = self.clone();
        let policy = move || shared.view().holes_policy(fragmented.file, || shared.coordinator.oldest_snapshot());
        let holes = self.host.blocking(policy).await;
        // Its newest holes cannot be filled yet, and it would be rewritten twice.
        if !is_impatient && matches!(holes, Holes::Fill { oldest_snapshot } if oldest_snapshot < fragmented.queued) {
            return;
        }
        let (mut next, mut rewrites, mut all_rewritten) = (Some(0), FuturesUnordered::new(), true);
        while next.is_some() || !rewrites.is_empty() {
            if let Some(from) = next.filter(|_| rewrites.len() < RUNS_AT_ONCE) {
                let shared = self.clone();
                let plan =
                    move || shared.view().plan_compaction(fragmented.file, from, shared.layout.block_bytes, holes);
                let plan = self.host.blocking(plan).await;
                next = plan.next;
                all_rewritten &= !plan.has_young_holes;
                rewrites.extend(plan.run.map(|run| self.rewrite(run)));
            } else {
                all_rewritten &= rewrites.next().await == Some(true);
            }
        }
        if all_rewritten {
            _ = self.sequence(move |_, draft| draft.dequeue_fragmented(&fragmented)).await;
        }
    }

    async fn rewrite(self: &Arc<Self>, run: ExtentRun) -> bool {
        let Ok(txn) = self.sequence(|shared, draft| shared.gatherings.lock().begin(draft)).await else { return false };
        self.gather(BlockId { txn, index: 0 }, &run).await;
        // This looks at every open transaction, which the sequencer has no time for. An older answer is as good.
        let oldest_snapshot = self.coordinator.oldest_snapshot();
        let swap = self.sequence(move |shared, draft| {
            let receipts = shared.gatherings.lock().open.get(&txn.seq).cloned().unwrap_or_default();
            let block = receipts::judge(&shared.registry.read(), &shared.bad_copies.lock(), &receipts);
            let block =
                block.filter(|new| shared.keeps_spread(draft.view(), &run, new.copies.iter().map(|copy| copy.0)));
            block.is_some_and(|block| draft.compact(&run, txn, &block, oldest_snapshot))
        });
        let swapped = swap.await;
        // Verdicts read the end inside the sequencer, so one that sees it comes after the swap, if there ever is one.
        self.gatherings.lock().open.remove(&txn.seq);
        self.watches.lock().end(txn);
        swapped.unwrap_or(false)
    }

    /// Whether `holders` are as many, and as far apart, as those of each fragment. A commit settles for the datanodes that
    /// have room, since its bytes have nowhere else to be. These have.
    fn keeps_spread(&self, view: ReadView, run: &ExtentRun, holders: impl Iterator<Item = NodeName>) -> bool {
        let (registry, holders, wanted) = (self.registry.read(), Vec::from_iter(holders), run.copies_wanted());
        let breadth = Breadth::of_holders(&registry, &holders);
        let fragments = BTreeSet::from_iter(run.extents().map(|extent| extent.block));
        fragments.into_iter().filter_map(|id| view.block(id)).all(|block| {
            let old = Vec::from_iter(block.copies.iter().map(|copy| copy.0));
            holders.len() >= old.len().min(wanted.into())
                && breadth.lack(Breadth::floor(&registry, &old, wanted)).is_none()
        })
    }

    /// Has datanodes store `run` as `block`, and returns when each has done so or failed.
    async fn gather(&self, block: BlockId, run: &ExtentRun) {
        let wish = PlacementRequest { copies: run.copies_wanted(), spares: 0, near: None, avoid: &[] };
        let Ok(targets) = placement::place(&self.registry.read(), &wish, &mut self.rng()) else { return };
        if !self.keeps_spread(self.view(), run, targets.iter().copied()) {
            return;
        }
        for target in targets {
            let is_busy =
                |it: &Datanode| it.is_live() && !self.fetches.lock().has_room(it, self.host.now(), &self.config);
            while self.registry.read().is(target, is_busy) {
                self.tick().await;
            }
            let Some(fetch) = self.gathering_order(block, run, target) else { return };
            self.fetches.lock().start(target, fetch, None, self.host.now(), &self.config);
        }
        while !self.fetches.lock().targets(block).is_empty() {
            self.tick().await;
        }
    }

    /// `None` if some fragment is gone, or out of reach.
    fn gathering_order(&self, block: BlockId, run: &ExtentRun, target: NodeName) -> Option<Fetch> {
        let (mut sources, mut ranges, mut indexes, rng) = (Vec::new(), Vec::new(), BTreeMap::new(), &mut self.rng());
        for (extent, zeros_after) in run.extents().zip(run.zeros_after()) {
            let source = *indexes.entry(extent.block).or_insert(sources.len() as u32);
            if source as usize == sources.len() {
                let row = self.view().block(extent.block)?;
                let intact = self.bad_copies.lock().intact(extent.block, &row.copies);
                let addrs = Some(addresses(&self.registry.read(), &intact, rng)).filter(|addrs| !addrs.is_empty())?;
                sources.push(self.source(target, extent.block, row.bytes, addrs));
            }
            ranges.push(SourceRange { source, offset: extent.block_offset, bytes: extent.bytes, zeros_after });
        }
        Some(Fetch { block, checksum: None, sources, ranges })
    }
}
