//! Re-replication: bringing every block to the number of copies that it wants. Every fetch is ordered here.
//!
//! The rows index blocks with too few copies by how many they have left, so going round that index serves the most
//! endangered first. A copy on a datanode that is down still counts until the datanode is written off, which is why a
//! short restart causes no copying.
//!
//! The repairer only ever adds copies. It tells a datanode to fetch a block from the others; the datanode reports the
//! new copy like any other, and the [`Reclaimer`] lists it in the row.
//!
//! # Example
//!
//! A block is on `dn1`, `dn2` and `dn3`, and `dn3` stops. For the length of the grace nothing happens. Then `dn3` is
//! written off and its copy is dropped from the row, which puts the block in the index of those with two copies. The
//! next round draws `dn4`, as far from the other two as it can, and queues a fetch that leaves with the answer to
//! `dn4`'s next report. If that fetch fails or times out, the block is still in the index, and a later round tries
//! again.

mod cursor;
mod fetches;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use pactfs_host::Instant;
use pactfs_namespace::{Block, ExtentRun};
use pactfs_types::block_manager::{Fetch, News, Source, SourceRange};
use pactfs_types::config::{COPIES_MAX, COPIES_MIN};
use pactfs_types::ticket::{Bearer, ReadTicket, Receipt, Validity};
use pactfs_types::{BlockId, Identity, NodeName, Position, Role};
use parking_lot::Mutex;
use smallvec::SmallVec;

use self::cursor::REST_TICKS;
pub use self::cursor::{PassCursor, TopUp};
use self::fetches::{Fetches, addresses};
use crate::context::ReignContext;
use crate::placement::{self, Distance, PlacementRequest, REPAIR_GROUP_HOSTS_MIN, Sites, draw, has_its_share_free};
use crate::receipts;
use crate::reclaimer::Reclaimer;
use crate::registry::{DatanodeState, Registry};
use crate::transactions::{OpenBlock, OpenTransactions};

/// Takes a block's copy off a datanode that is too full.
#[derive(Clone, Copy)]
pub struct Relief {
    pub of: NodeName,
    /// Only datanodes that are less full than this take the copy.
    pub fullness_max: f64,
}

/// A block that may be short of copies.
struct RepairNeed {
    id: BlockId,
    bytes: u32,
    checksum: u32,
    wanted: u8,
    /// The datanodes that have a copy, and those whose copy is not known to be corrupt.
    holders: SmallVec<[NodeName; 4]>,
    intact: SmallVec<[NodeName; 4]>,
}

/// Tells which rows are older than a given time, from the position that the store had at each tick.
#[derive(Default)]
struct PositionHistory {
    recent: VecDeque<(Instant, Position)>,
    settled: Position,
}

pub struct Repairer {
    context: Arc<ReignContext>,
    registry: Arc<Registry>,
    transactions: Arc<OpenTransactions>,
    reclaimer: Arc<Reclaimer>,
    fetches: Mutex<Fetches>,
}

impl Repairer {
    pub fn new(
        context: &Arc<ReignContext>,
        registry: &Arc<Registry>,
        transactions: &Arc<OpenTransactions>,
        reclaimer: &Arc<Reclaimer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            registry: registry.clone(),
            transactions: transactions.clone(),
            reclaimer: reclaimer.clone(),
            fetches: Mutex::default(),
        })
    }

    /// The background pass.
    pub async fn repair(self: Arc<Self>) {
        let (mut endangered, mut short, mut surplus) =
            (PassCursor::default(), PassCursor::default(), PassCursor::default());
        let (mut uncommitted, mut history) = (PassCursor::default(), PositionHistory::default());
        for tick in (0..REST_TICKS).cycle() {
            self.context.tick().await;
            let now = self.context.host.now();
            if tick == 0 {
                let registry = self.registry.read();
                self.fetches.lock().expire(&registry, now);
            }
            history.recent.push_back((now + self.context.config.straggler_wait, self.context.store.applied()));
            while let Some(&(_, position)) = history.recent.front().filter(|(settles, _)| *settles <= now) {
                history.settled = position;
                history.recent.pop_front();
            }

            // Blocks with one copy have a round of their own, which never rests and has first call on every datanode.
            // Those with none are passed over: only the return of a datanode can help them.
            self.top_up_short(&mut endangered, 1..COPIES_MIN, Position::NEWEST);
            if short.is_due() && !endangered.is_held_up {
                self.top_up_short(&mut short, COPIES_MIN..u8::MAX, history.settled);
            }
            if uncommitted.is_due() && !endangered.is_held_up {
                self.repair_uncommitted(&mut uncommitted);
            }
            if surplus.is_due() {
                let blocks: Vec<_> =
                    self.context.view().surplus_blocks(surplus.after).take(self.context.config.page).collect();
                surplus.step(&blocks, self.context.config.page, |_| TopUp::Ordered(0));
                self.reclaimer.trim_all(blocks).await;
            }
        }
    }

    /// One step over the blocks that have so many `copies_left`, and have been short since `settled` or before.
    fn top_up_short(&self, cursor: &mut PassCursor<(u8, BlockId)>, copies_left: Range<u8>, settled: Position) {
        let page = self.context.view().short_blocks(copies_left, cursor.after).take(self.context.config.page);
        let (blocks, since): (Vec<_>, Vec<_>) = page.unzip();
        cursor.step(&blocks, self.context.config.page, |nth| {
            if since[nth] <= settled { self.top_up(blocks[nth].1, None) } else { TopUp::Ordered(0) }
        });
    }

    /// Orders the fetches that give a block all its copies, not counting those on datanodes that are being emptied.
    pub fn top_up(&self, id: BlockId, relief: Option<Relief>) -> TopUp {
        let Some(block) = self.context.view().block(id) else { return TopUp::Ordered(0) };
        let Block { bytes, checksum, wanted, ref copies, .. } = block;
        let (holders, intact) = (copies.iter().map(|copy| copy.0).collect(), self.reclaimer.intact(id, copies));
        self.order_copies(RepairNeed { id, bytes, checksum, wanted, holders, intact }, relief)
    }

    /// One step over the blocks of open transactions. A young block is left to its writer, who may still be sending
    /// copies.
    fn repair_uncommitted(&self, cursor: &mut PassCursor<BlockId>) {
        let (page, now) = (self.transactions.open_blocks(cursor.after), self.context.host.now());
        let ids: Vec<_> = page.iter().map(|&(id, _)| id).collect();
        cursor.step(&ids, self.context.config.page, |nth| {
            let (id, block) = &page[nth];
            let is_old = now - block.heard_at >= self.context.config.grace;
            is_old.then(|| self.protect(*id, block)).flatten().unwrap_or(TopUp::Ordered(0))
        });
    }

    /// Orders another copy if the block is at risk. Returns `None` if it is not: a commit could count on its copies, or
    /// it has none left, or its transaction has ended.
    pub fn protect(&self, id: BlockId, block: &OpenBlock) -> Option<TopUp> {
        let need = self.need_of(id, block).filter(|_| !self.transactions.has_ended(id.txn))?;
        Some(self.order_copies(need, None))
    }

    fn need_of(&self, id: BlockId, block: &OpenBlock) -> Option<RepairNeed> {
        let (registry, bad_copies) = (self.registry.read(), self.reclaimer.bad_copies());
        if receipts::judge(&registry, &bad_copies, &block.copies).is_some() {
            return None;
        }
        // A copy from before a restart may be there still, until the datanode has told of all that it has.
        let holders = block.copies.iter().filter_map(|copy| {
            let datanode = registry.get(copy.datanode)?;
            let is_gone = datanode.row.incarnation != copy.incarnation && datanode.is_accounted_for();
            let is_void = bad_copies.lost.contains(&(copy.copy, copy.datanode));
            (!is_gone && !is_void && !datanode.row.written_off).then_some(datanode)
        });
        let holders: SmallVec<[&DatanodeState; 4]> = holders.collect();
        let sound = holders.iter().filter(|it| it.is_accounted_for() && it.is_in_service()).count();
        // Two sound copies that do not count are too close together.
        let wanted = (sound as u8).saturating_add(1).clamp(COPIES_MIN, COPIES_MAX);
        let Receipt { bytes, checksum, .. } = block.copies[0];
        let intact: SmallVec<_> = holders.iter().map(|datanode| datanode.name).collect();
        (!intact.is_empty()).then(|| RepairNeed { id, bytes, checksum, wanted, holders: intact.clone(), intact })
    }

    fn order_copies(&self, block: RepairNeed, relief: Option<Relief>) -> TopUp {
        let (id, intact, now, rng) = (block.id, &block.intact, self.context.host.now(), &mut self.context.rng());
        let registry = self.registry.read();
        let mut fetches = self.fetches.lock();
        if fetches.is_resting(id) || !intact.iter().any(|&name| registry.is(name, DatanodeState::is_live)) {
            return TopUp::Ordered(0);
        }
        let relieving = relief.map(|relief| relief.of);
        let stays = |it: &&DatanodeState| !it.row.draining && !it.row.written_off && Some(it.name) != relieving;
        let holders = intact.iter().chain(fetches.targets(id)).filter_map(|&name| registry.get(name));
        let mut sites: Sites = holders.filter(stays).map(|datanode| datanode.site).collect();
        // A repair takes whatever distance it can get. A rebalance must not leave the block worse spread.
        let nearest = relieving.and_then(|name| registry.get(name)).map(|it| Distance::from(&sites, it.site));

        let mut ordered_bytes = 0;
        while sites.len() < block.wanted.into() {
            let suits = |it: &DatanodeState, least| {
                Distance::from(&sites, it.site) >= least
                    && relief.is_none_or(|relief| it.gauges.fullness() < relief.fullness_max)
                    && !block.holders.contains(&it.name)
                    && !fetches.targets(id).contains(&it.name)
            };
            let Some(least) = Distance::FARTHEST_FIRST
                .into_iter()
                .filter(|&least| nearest.is_none_or(|nearest| least >= nearest))
                .find(|&least| draw(registry.takers(), |it| suits(it, least), rng).is_some())
            else {
                break;
            };
            // The sources are all in one group, and would be swamped if the whole cluster fetched from them.
            let group = sites.first().map(|site| registry.takers_around(site.host, REPAIR_GROUP_HOSTS_MIN));
            let suits_well = |it: &DatanodeState| suits(it, least) && has_its_share_free(&registry, it);
            let takers = group.filter(|&group| draw(group, suits_well, rng).is_some()).unwrap_or(registry.takers());
            let has_room = |it: &DatanodeState| suits(it, least) && fetches.has_room(it, now, &self.context.config);
            let Some(target) = draw(takers, has_room, rng) else { return TopUp::Busy };
            let sources = vec![self.source(target.name, id, block.bytes, addresses(&registry, intact, rng))];
            let ranges = vec![SourceRange { source: 0, offset: 0, bytes: block.bytes, zeros_after: 0 }];
            let fetch = Fetch { block: id, checksum: Some(block.checksum), sources, ranges };
            fetches.start(target.name, fetch, relieving, now, &self.context.config);
            sites.push(target.site);
            ordered_bytes += u64::from(block.bytes);
        }
        TopUp::Ordered(ordered_bytes)
    }

    /// Lets `target` read a block from any of `addrs`.
    fn source(&self, target: NodeName, block: BlockId, block_bytes: u32, addrs: Vec<String>) -> Source {
        let bearer = Bearer::of(&Identity::new(Role::Datanode, &target));
        let validity = Validity { reign: self.context.reign, issued_ms: self.context.coordinator.now_ms() };
        let ranges = std::iter::once(0..block_bytes).collect();
        Source {
            ticket: self.context.ticket_key.sign(ReadTicket { block, ranges, bearer, validity }),
            block_bytes,
            addrs,
        }
    }

    /// Has datanodes store `run` as `block`, and returns when each has done so or failed.
    pub async fn gather(&self, block: BlockId, run: &ExtentRun) {
        let request = PlacementRequest { copies: run.copies_wanted(), spares: 0, near: None, avoid: &[] };
        let Ok(targets) = placement::place(&self.registry.read(), &request, &mut self.context.rng()) else { return };
        for target in targets {
            let is_busy = |it: &DatanodeState| {
                it.is_live() && !self.fetches.lock().has_room(it, self.context.host.now(), &self.context.config)
            };
            while self.registry.read().is(target, is_busy) {
                self.context.tick().await;
            }
            let Some(fetch) = self.gathering_order(block, run, target) else { return };
            self.fetches.lock().start(target, fetch, None, self.context.host.now(), &self.context.config);
        }
        while !self.fetches.lock().targets(block).is_empty() {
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
                let intact = self.reclaimer.intact(extent.block, &row.copies);
                let addrs = Some(addresses(&self.registry.read(), &intact, rng)).filter(|addrs| !addrs.is_empty())?;
                sources.push(self.source(target, extent.block, row.bytes, addrs));
            }
            ranges.push(SourceRange { source, offset: extent.block_offset, bytes: extent.bytes, zeros_after });
        }
        Some(Fetch { block, checksum: None, sources, ranges })
    }

    /// The fetches that wait for this datanode's report, and whether it has any under way.
    pub fn take_orders(&self, target: NodeName) -> (Vec<Fetch>, bool) {
        let mut fetches = self.fetches.lock();
        (fetches.take_orders(target), fetches.is_busy(target))
    }

    /// Ends the fetches that a report says have succeeded or failed.
    pub fn note_fetched(&self, target: NodeName, news: &News) {
        let (mut fetches, now) = (self.fetches.lock(), self.context.host.now());
        news.stored.iter().for_each(|stored| _ = fetches.end(stored.copy.block, target));
        news.unfetched.iter().for_each(|&block| fetches.fail(block, target, now + self.context.config.fetch_retry));
    }

    pub fn abandon_fetches(&self, target: NodeName) {
        self.fetches.lock().abandon_all_on(target);
    }

    /// The datanode that `target` is fetching this block to relieve, in a rebalance.
    pub fn relieving(&self, block: BlockId, target: NodeName) -> Option<NodeName> {
        self.fetches.lock().relieving(block, target)
    }

    pub fn is_relieving_any(&self) -> bool {
        self.fetches.lock().any_relieving()
    }
}
