//! Bringing every block to the number of copies that it wants.
//!
//! The rows index blocks with too few copies by how many they have left, so going round that index serves the most
//! endangered first. A copy on a datanode that is down still counts until the datanode is written off, which is why
//! a short restart causes no copying.

use std::collections::VecDeque;
use std::sync::Arc;

use pactfs_host::Instant;
use pactfs_namespace::Block;
use pactfs_types::checksum::BlockSum;
use pactfs_types::config::COPIES_MIN;
use pactfs_types::{BlockId, NodeName, Position};
use rand::seq::IndexedRandom;
use smallvec::SmallVec;

use crate::placement::{Breadth, Distance, REPAIR_GROUP_HOSTS_MIN, Sites, draw, has_its_share_free};
use crate::registry::{Datanode, DatanodeTable};
use crate::shared::Shared;

/// A step ends when this many of its blocks have found every suitable datanode busy.
const BUSY_BLOCKS_MAX: usize = 16;
/// How many ticks pass between two rounds of an index, and between two looks for overdue fetches.
pub const REST_TICKS: u32 = 5;

/// Takes a block's copy off a datanode that is too full.
#[derive(Clone, Copy)]
pub struct Relief {
    pub of: NodeName,
    pub to: ReliefTarget,
}

/// Which datanodes take such a copy.
#[derive(Clone, Copy)]
pub enum ReliefTarget {
    LessFullThan(f64),
    /// Those with twice their reserve free. That is more than making room leaves, so no copy is passed back.
    Roomy,
}

impl ReliefTarget {
    fn includes(self, registry: &DatanodeTable, datanode: &Datanode) -> bool {
        match self {
            Self::LessFullThan(fullness) => datanode.gauges.fullness() < fullness,
            Self::Roomy => datanode.gauges.free_bytes / 2 >= registry.reserve_bytes(datanode),
        }
    }
}

/// A block that may be short of copies.
#[derive(Clone)]
pub struct RepairNeed {
    pub id: BlockId,
    pub bytes: u32,
    pub checksum: BlockSum,
    pub wanted: u8,
    /// The datanodes that have a copy, and those whose copy is not known to be corrupt.
    pub holders: SmallVec<[NodeName; 4]>,
    pub intact: SmallVec<[NodeName; 4]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TopUp {
    /// This many bytes are now being fetched. None are if the block lacks nothing, or nothing can be done for it.
    Ordered(u64),
    /// Every datanode that should take the block is fetching all that it may.
    Busy,
}

/// Where a pass over an index goes on from.
pub struct PassCursor<T> {
    pub after: Option<T>,
    /// Ticks until its next step.
    rest: u32,
    /// Whether its last step found the datanodes busy.
    is_held_up: bool,
}

impl<T> Default for PassCursor<T> {
    fn default() -> Self {
        Self { after: None, rest: 0, is_held_up: false }
    }
}

impl<T: Copy> PassCursor<T> {
    /// Counts a tick, and says whether to take a step in it.
    pub fn is_due(&mut self) -> bool {
        self.rest = self.rest.saturating_sub(1);
        self.rest == 0
    }

    /// Visits `items`, a page of the index from `after`, and moves on to the first that found the datanodes busy.
    /// Returns whether that ended the round.
    pub fn step(&mut self, items: &[T], page: usize, mut visit: impl FnMut(usize) -> TopUp) -> bool {
        let busy = (0..items.len()).filter(|&nth| visit(nth) == TopUp::Busy);
        let done = busy.take(BUSY_BLOCKS_MAX).min().unwrap_or(items.len());
        let round_ended = done == items.len() && done < page;
        self.is_held_up = done < items.len();
        if round_ended {
            (self.after, self.rest) = (None, REST_TICKS);
        } else {
            self.after = items[..done].last().copied().or(self.after);
        }
        round_ended
    }
}

/// Tells which rows are older than a given time, from the position that the store had at each tick.
#[derive(Default)]
struct PositionHistory {
    recent: VecDeque<(Instant, Position)>,
    settled: Position,
}

impl Shared {
    pub async fn repair(self: Arc<Self>) {
        let (mut endangered, mut short, mut surplus) =
            (PassCursor::default(), PassCursor::default(), PassCursor::default());
        let (mut uncommitted, mut history) = (PassCursor::default(), PositionHistory::default());
        for tick in (0..REST_TICKS).cycle() {
            self.tick().await;
            let now = self.host.now();
            if tick == 0 {
                let registry = self.registry.read();
                self.fetches.lock().expire(&registry, now);
            }
            history.recent.push_back((now + self.config.straggler_wait, self.store.applied()));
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
                let blocks: Vec<_> = self.view().surplus_blocks(surplus.after).take(self.config.page).collect();
                surplus.step(&blocks, self.config.page, |_| TopUp::Ordered(0));
                self.trim_all(blocks).await;
            }
        }
    }

    /// One step over the blocks that have so many `copies_left`, and have been short since `settled` or before.
    fn top_up_short(
        &self,
        cursor: &mut PassCursor<(u8, BlockId)>,
        copies_left: std::ops::Range<u8>,
        settled: Position,
    ) {
        let page = self.view().short_blocks(copies_left, cursor.after).take(self.config.page);
        let (blocks, since): (Vec<_>, Vec<_>) = page.unzip();
        cursor.step(&blocks, self.config.page, |nth| {
            if since[nth] <= settled { self.top_up(blocks[nth].1, None) } else { TopUp::Ordered(0) }
        });
    }

    /// Dooms the copies that these blocks can do without. If the sequencer refuses, the next round tries again.
    pub async fn trim_all(self: &Arc<Self>, mut blocks: Vec<BlockId>) {
        blocks.retain(|&id| self.surplus(self.view(), id, None).is_some());
        if !blocks.is_empty() {
            _ = self.sequence(|shared, draft| blocks.into_iter().for_each(|id| shared.trim(draft, id, None))).await;
        }
    }

    /// Orders the fetches that give a block all its copies and their spread, not counting those on datanodes that are being emptied.
    pub fn top_up(&self, id: BlockId, relief: Option<Relief>) -> TopUp {
        self.need_of_committed(id).map_or(TopUp::Ordered(0), |need| self.order_copies(need, relief))
    }

    /// Orders the fetch that will show a block to have one good copy, so that its corrupt ones can go. A datanode that
    /// seems to have one reads it. Or else one is made of what is left: on another datanode, or failing that on a holder.
    pub fn seek_good_copy(&self, id: BlockId) {
        let Some(need) = self.need_of_committed(id) else { return };
        let (registry, now) = (self.registry.read(), self.host.now());
        let trusted = |names: &[NodeName]| {
            Vec::from_iter(names.iter().copied().filter(|&name| registry.is(name, Datanode::is_trusted)))
        };
        let (mut readers, holders) = (trusted(&need.intact), trusted(&need.holders));
        drop(registry);
        let is_lone = readers.is_empty() && holders.len() == 1;
        if readers.is_empty() {
            // A lone one is read again, since it may have failed for a passing reason.
            if holders.len() >= 2 && self.order_copies(need.clone(), None) != TopUp::Ordered(0) {
                return;
            }
            readers = holders;
        }
        let registry = self.registry.read();
        let mut fetches = self.fetches.lock();
        readers.retain(|&name| registry.is(name, |it| fetches.has_room(it, now, &self.config)));
        let is_due = fetches.targets(id).is_empty() && !fetches.is_resting(id);
        // At random, since one may fail every time, as for lack of room.
        if is_due
            && let Some(&reader) = readers.choose(&mut self.rng())
            && (!is_lone || fetches.take_reread(id, now, &self.config))
        {
            fetches.start(reader, self.repair_order(&registry, reader, &need), None, now, &self.config);
        }
    }

    fn need_of_committed(&self, id: BlockId) -> Option<RepairNeed> {
        let Block { bytes, checksum, wanted, ref copies, .. } = self.view().block(id)?;
        let bad_copies = self.bad_copies.lock();
        let mut holders: SmallVec<_> = copies.iter().map(|copy| copy.0).collect();
        let rotten = bad_copies.rotten_of(id).into_iter().map(|(_, name)| name);
        holders.extend(rotten.filter(|&name| copies.iter().all(|copy| copy.0 != name)));
        Some(RepairNeed { id, bytes, checksum, wanted, holders, intact: bad_copies.intact(id, copies) })
    }

    pub fn order_copies(&self, block: RepairNeed, relief: Option<Relief>) -> TopUp {
        let (id, intact, now, rng) = (block.id, &block.intact, self.host.now(), &mut self.rng());
        let registry = self.registry.read();
        let mut fetches = self.fetches.lock();
        let live = |names: &[NodeName]| names.iter().filter(|&&name| registry.is(name, Datanode::is_live)).count();
        // Two corrupt copies may make one good one.
        if fetches.is_resting(id) || (live(intact) == 0 && live(&block.holders) < 2) {
            return TopUp::Ordered(0);
        }
        let relieving = relief.map(|relief| relief.of);
        let stays = |it: &&Datanode| it.stays() && Some(it.name) != relieving;
        let holders = intact.iter().chain(fetches.targets(id)).filter_map(|&name| registry.get(name));
        let mut sites: Sites = holders.filter(stays).map(|datanode| datanode.site).collect();
        // A repair takes whatever distance it can get. A rebalance must not leave the block worse spread.
        let nearest = relieving.and_then(|name| registry.get(name)).map(|it| Distance::from(&sites, it.site));

        let goal = Breadth::goal(&registry, intact, block.wanted);
        let lack = |sites: &Sites| {
            let is_short = sites.len() < block.wanted.into();
            if is_short { Some(Distance::SameHost) } else { Breadth::of(sites).lack(goal) }
        };

        let mut ordered_bytes = 0;
        while let Some(lack) = lack(&sites) {
            let suits = |it: &Datanode, (least, spends_reserve): (Distance, bool)| {
                Distance::from(&sites, it.site) >= least
                    && (spends_reserve || !registry.is_crowded(it))
                    && relief.is_none_or(|relief| relief.to.includes(&registry, it))
                    && !block.holders.contains(&it.name)
                    && !fetches.targets(id).contains(&it.name)
            };
            // Once the block is spread as it must be, any other machine comes before a reserve.
            let is_spread = Breadth::of(&sites).lack(goal).is_none();
            let sparing = Distance::FARTHEST_FIRST.into_iter().take(1 + usize::from(is_spread)).map(|it| (it, false));
            let Some(least) = sparing
                .chain(Distance::FARTHEST_FIRST.map(|least| (least, true)))
                .filter(|&(least, _)| least >= lack && nearest.is_none_or(|nearest| least >= nearest))
                .find(|&least| draw(registry.takers(), |it| suits(it, least), rng).is_some())
            else {
                break;
            };
            // The sources are all in one group, and would be swamped if the whole cluster fetched from them.
            let group = sites.first().map(|site| registry.takers_around(site.host, REPAIR_GROUP_HOSTS_MIN));
            let suits_well = |it: &Datanode| suits(it, least) && has_its_share_free(&registry, it);
            let takers = group.filter(|&group| draw(group, suits_well, rng).is_some()).unwrap_or(registry.takers());
            let has_room = |it: &Datanode| suits(it, least) && fetches.has_room(it, now, &self.config);
            let Some(target) = draw(takers, has_room, rng) else { return TopUp::Busy };
            fetches.start(target.name, self.repair_order(&registry, target.name, &block), relieving, now, &self.config);
            sites.push(target.site);
            ordered_bytes += u64::from(block.bytes);
        }
        TopUp::Ordered(ordered_bytes)
    }
}
