//! Ordering new copies of a block: how many it lacks, which datanodes are to fetch them, and from where.
//!
//! Repair, spreading, evacuation and compaction each choose the blocks. All their fetches pass through here, and share its limits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pactfs_host::Instant;
use pactfs_namespace::{Block, ListedFragment};
use pactfs_types::block_manager::{Fetch, News, Source, SourceRange};
use pactfs_types::checksum::BlockSum;
use pactfs_types::coding::FragmentSource;
use pactfs_types::ticket::{Bearer, ReadTicket, Validity};
use pactfs_types::{BlockId, Identity, NodeName, Role};
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use smallvec::SmallVec;

use crate::bad_copies::BadCopies;
use crate::coding::decoding::impasse;
use crate::coding::listing::can_do_without_fragments;
use crate::coding::planner::CodingPlanner;
use crate::context::Context;
use crate::fetches::Fetches;
use crate::pass::{PassCursor, TopUp};
use crate::placement::{REPAIR_GROUP_HOSTS_MIN, breadth_goal, draw, has_its_share_free, lack, outlasts_maintenance};
use crate::registry::{Datanode, DatanodeTable, Registry};
use crate::relief::Relief;
use crate::topology::{Breadth, Distance, Sites};

/// A copy goes to the least busy of so many datanodes that are drawn at random.
const TARGET_CHOICES: usize = 2;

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
    pub fragments: Vec<ListedFragment>,
    /// Whether enough of those are on live datanodes to decode.
    pub can_be_decoded: bool,
}

/// The addresses of the live datanodes among `holders`, those with least `load` first, and the sick last.
pub fn addresses(
    registry: &DatanodeTable,
    holders: &[NodeName],
    load: impl Fn(&Datanode) -> u64,
    rng: &mut impl Rng,
) -> Vec<String> {
    let live = holders.iter().filter_map(|&name| registry.get(name)).filter(|datanode| datanode.is_live());
    let mut live = Vec::from_iter(live);
    live.shuffle(rng);
    live.sort_by_key(|datanode| (datanode.sickness().is_some(), load(datanode)));
    live.iter().map(|datanode| datanode.row.location.addr.clone()).collect()
}

pub struct Copier {
    context: Arc<Context>,
    registry: Arc<Registry>,
    bad_copies: Arc<BadCopies>,
    planner: Arc<CodingPlanner>,
    fetches: Mutex<Fetches>,
    /// Up to a page of the blocks that have lately been found at an [`impasse`].
    placeless: Mutex<BTreeSet<BlockId>>,
    /// Those of which a copy is being read, so that a fragment can make way.
    read_to_make_way: Mutex<BTreeSet<BlockId>>,
    /// The certificates of the datanodes that share a process. Any other has one in its own name.
    bearers: Mutex<BTreeMap<NodeName, Bearer>>,
}

impl Copier {
    pub fn new(
        context: &Arc<Context>,
        registry: &Arc<Registry>,
        bad_copies: &Arc<BadCopies>,
        planner: &Arc<CodingPlanner>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            registry: registry.clone(),
            bad_copies: bad_copies.clone(),
            planner: planner.clone(),
            fetches: Mutex::default(),
            placeless: Mutex::default(),
            read_to_make_way: Mutex::default(),
            bearers: Mutex::default(),
        })
    }

    /// Orders the fetches that give a block all its copies and their spread, not counting those on datanodes that are being emptied.
    pub fn top_up(&self, id: BlockId, relief: Option<Relief>) -> TopUp {
        let Some(block) = self.context.view().block(id) else { return TopUp::Ordered(0) };
        if block.is_in_copies_alone() {
            self.order_copies(self.need_of(id, &block), relief)
        } else {
            self.tend(id, &block, relief)
        }
    }

    /// The same for a block that has fragments. Whichever form it rests on is made whole first, and then the one that it wants.
    fn tend(&self, id: BlockId, block: &Block, relief: Option<Relief>) -> TopUp {
        let need = self.need_of(id, block);
        if (block.is_coded() || need.intact.is_empty())
            && !self.is_being_fetched(id)
            && !self.can_do_without_fragments(id, block)
            && let Some(step) = self.planner.advance(id, relief)
        {
            return step;
        }
        if block.stays_coded() && block.copies.is_empty() {
            return TopUp::Ordered(0);
        }
        let copying = self.order_copies(need.clone(), relief.filter(|relief| need.holders.contains(&relief.of)));
        if copying != TopUp::Ordered(0) || self.is_being_worked_on(id) {
            return copying;
        }
        if self.planner.is_due(block)
            && let Some(step) = self.planner.advance(id, None)
        {
            return step;
        }
        if self.can_do_without_fragments(id, block) {
            self.order_reading(need);
        } else if impasse(&self.registry.read(), &self.bad_copies, id, block).is_some() {
            let mut placeless = self.placeless.lock();
            if placeless.len() < self.context.config.page {
                placeless.insert(id);
            }
        }
        TopUp::Ordered(0)
    }

    pub fn take_placeless(&self) -> BTreeSet<BlockId> {
        std::mem::take(&mut self.placeless.lock())
    }

    /// Has a copy of each of these blocks read, and forgets the earlier readings that came to nothing.
    pub fn read_to_make_way(&self, blocks: BTreeSet<BlockId>) {
        self.read_to_make_way.lock().retain(|&id| self.is_being_fetched(id));
        for id in blocks {
            if let Some(block) = self.context.view().block(id) {
                self.read_to_make_way.lock().insert(id);
                self.order_reading(self.need_of(id, &block));
            }
        }
    }

    pub fn take_read_to_make_way(&self, id: BlockId) -> bool {
        self.read_to_make_way.lock().remove(&id)
    }

    fn can_do_without_fragments(&self, id: BlockId, block: &Block) -> bool {
        can_do_without_fragments(&self.registry.read(), &self.bad_copies, id, block)
    }

    /// Orders the fetch that will show a block to have one good copy, so that its corrupt ones can go. A datanode that
    /// seems to have one reads it. Or else one is made of what is left: on another datanode, or failing that on a holder.
    pub fn seek_good_copy(&self, id: BlockId) {
        match self.context.view().block(id) {
            Some(block) if block.is_in_copies_alone() => self.order_reading(self.need_of(id, &block)),
            Some(block) => _ = self.tend(id, &block, None),
            None => {}
        }
    }

    fn order_reading(&self, need: RepairNeed) {
        let (id, registry, now) = (need.id, self.registry.read(), self.context.host.now());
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
        readers.retain(|&name| registry.is(name, |it| fetches.has_room(&registry, it, now, &self.context.config)));
        let is_due = fetches.targets(id).is_empty() && !fetches.is_resting(id);
        // At random, since one may fail every time, as for lack of room.
        if is_due
            && let Some(&reader) = readers.choose(&mut self.context.rng())
            && (!is_lone || fetches.take_reread(id, now, &self.context.config))
        {
            let order = self.repair_order(&registry, &fetches, reader, &need);
            fetches.start(reader, order, None, now, &self.context.config);
            self.context.wakeups.wake(reader);
        }
    }

    fn need_of(&self, id: BlockId, block: &Block) -> RepairNeed {
        let &Block { bytes, checksum, wanted, ref copies, .. } = block;
        let mut holders: SmallVec<_> = copies.iter().map(|copy| copy.0).collect();
        let rotten = self.bad_copies.rotten_of(id).into_iter().map(|(_, name)| name);
        holders.extend(rotten.filter(|&name| block.holders().all(|holder| holder != name)));
        let (intact, fragments) = (self.bad_copies.intact(id, copies), block.fragments().to_vec());
        let is_live_fragment = |name, _| !holders.contains(&name) && self.registry.read().is(name, Datanode::is_live);
        let can_be_decoded = block.redundancy(is_live_fragment) > 0;
        RepairNeed { id, bytes, checksum, wanted, holders, intact, fragments, can_be_decoded }
    }

    pub fn order_copies(&self, block: RepairNeed, relief: Option<Relief>) -> TopUp {
        let (id, intact, now, rng) = (block.id, &block.intact, self.context.host.now(), &mut self.context.rng());
        let registry = self.registry.read();
        let mut fetches = self.fetches.lock();
        let live = |names: &[NodeName]| names.iter().filter(|&&name| registry.is(name, Datanode::is_live)).count();
        // Two corrupt copies may make one good one.
        if fetches.is_resting(id) || (live(intact) == 0 && live(&block.holders) < 2 && !block.can_be_decoded) {
            return TopUp::Ordered(0);
        }
        let relieving = relief.map(|relief| relief.of);
        let holders = intact.iter().chain(fetches.targets(id)).filter_map(|&name| registry.get(name));
        // No copy is given up for one in maintenance, so a datanode that is being emptied needs all the others to be elsewhere.
        let can_wait = outlasts_maintenance(holders.clone()) && !holders.clone().any(Datanode::is_being_emptied);
        let stays = |it: &&Datanode| it.stays() && Some(it.name) != relieving && (can_wait || !it.is_in_maintenance());
        let mut sites: Sites = holders.filter(stays).map(|datanode| datanode.site).collect();
        // A repair takes whatever distance it can get. A rebalance must not leave the block worse spread.
        let nearest = relieving.and_then(|name| registry.get(name)).map(|it| Distance::from(&sites, it.site));

        let goal = breadth_goal(&registry, intact, block.wanted);
        let mut ordered_bytes = 0;
        while let Some(lack) = lack(&sites, block.wanted, goal) {
            let suits = |it: &Datanode, (least, spends_reserve): (Distance, bool)| {
                Distance::from(&sites, it.site) >= least
                    && (spends_reserve || !registry.is_crowded(it))
                    && relief.is_none_or(|relief| relief.to.includes(&registry, it))
                    && !block.holders.contains(&it.name)
                    && block.fragments.iter().all(|fragment| fragment.datanode != it.name)
                    && !fetches.targets(id).contains(&it.name)
            };
            let far_enough = nearest.map_or(lack, |nearest| nearest.max(lack));
            let strikes_max = fetches.failed.fewest_strikes(id, registry.takers(), |it| suits(it, (far_enough, true)));
            let suits = |it: &Datanode, least| {
                suits(it, least) && strikes_max.is_none_or(|most| fetches.failed.strikes(id, it.site) <= most)
            };
            // Once the block is spread as it must be, any other machine comes before a reserve.
            let is_spread = Breadth::of(&sites).lack(goal).is_none();
            let sparing = Distance::FARTHEST_FIRST.into_iter().take(1 + usize::from(is_spread)).map(|it| (it, false));
            let Some(least) = sparing
                .chain(Distance::FARTHEST_FIRST.map(|least| (least, true)))
                .filter(|&(least, _)| least >= far_enough)
                .find(|&least| draw(registry.takers(), |it| suits(it, least), rng).is_some())
            else {
                break;
            };
            // The sources are all in one group, and would be swamped if the whole cluster fetched from them.
            let group = sites.first().map(|site| registry.takers_around(site.host, REPAIR_GROUP_HOSTS_MIN));
            let suits_well = |it: &Datanode| suits(it, least) && has_its_share_free(&registry, it);
            let takers = group.filter(|&group| draw(group, suits_well, rng).is_some()).unwrap_or(registry.takers());
            let has_room =
                |it: &Datanode| suits(it, least) && fetches.has_room(&registry, it, now, &self.context.config);
            let drawn = std::iter::from_fn(|| draw(takers, has_room, rng)).take(TARGET_CHOICES);
            let Some(target) = drawn.min_by_key(|it| fetches.fetching_bytes(it.name)) else { return TopUp::Busy };
            let order = self.repair_order(&registry, &fetches, target.name, &block);
            fetches.start(target.name, order, relieving, now, &self.context.config);
            self.context.wakeups.wake(target.name);
            sites.push(target.site);
            ordered_bytes += u64::from(block.bytes);
        }
        TopUp::Ordered(ordered_bytes)
    }

    /// Has a page of a datanode's blocks moved, until no bytes are left `to_shed`. Returns whether that ended the round.
    pub fn shed(
        &self,
        blocks: &[BlockId],
        page: usize,
        cursor: &mut PassCursor<BlockId>,
        relief: Relief,
        to_shed: &mut u64,
    ) -> bool {
        cursor.step(blocks, page, |nth| {
            let top_up = if *to_shed > 0 { self.top_up(blocks[nth], Some(relief)) } else { TopUp::Busy };
            if let TopUp::Ordered(bytes) = top_up {
                *to_shed = to_shed.saturating_sub(bytes);
            }
            top_up
        })
    }

    /// The order for a whole block, which is on `holders`.
    fn repair_order(&self, registry: &DatanodeTable, fetches: &Fetches, target: NodeName, block: &RepairNeed) -> Fetch {
        // Corrupt copies come last. Most of their chunks are good, and may be the only good ones.
        let (rng, mut rotten) = (&mut self.context.rng(), block.holders.clone());
        rotten.retain(|name| !block.intact.contains(name));
        let load = |it: &Datanode| fetches.serving_bytes(it);
        let addrs = [&block.intact, &rotten].map(|holders| addresses(registry, holders, load, rng)).concat();
        Fetch {
            block: block.id,
            checksum: Some(block.checksum),
            sources: vec![self.source(
                target,
                block.id,
                block.bytes,
                addrs,
                self.planner.sources(registry, block.id, &block.fragments),
            )],
            ranges: vec![SourceRange { source: 0, offset: 0, bytes: block.bytes, zeros_after: 0 }],
        }
    }

    pub fn note_process(&self, datanode: NodeName, process: &Identity) {
        let mut bearers = self.bearers.lock();
        if *datanode == *process.name {
            bearers.remove(&datanode)
        } else {
            bearers.insert(datanode, Bearer::of(process))
        };
    }

    /// Whom a ticket must name, for this datanode to use it.
    pub fn bearer_of(&self, datanode: NodeName) -> Bearer {
        let shared = self.bearers.lock().get(&datanode).copied();
        shared.unwrap_or_else(|| Bearer::of(&Identity::new(Role::Datanode, &datanode)))
    }

    /// Lets `target` read a block from any of `addrs`, or else from its `fragments`.
    pub fn source(
        &self,
        target: NodeName,
        block: BlockId,
        block_bytes: u32,
        addrs: Vec<String>,
        fragments: Vec<FragmentSource>,
    ) -> Source {
        let bearer = self.bearer_of(target);
        let validity = Validity { reign: self.context.reign, issued_ms: self.context.coordinator.now_ms() };
        let ranges = std::iter::once(0..block_bytes).collect();
        Source {
            ticket: self.context.ticket_key.sign(ReadTicket { block, ranges, bearer, validity }),
            block_bytes,
            addrs,
            fragments,
        }
    }

    /// Ends, or prolongs, the fetches of which a report tells.
    pub fn note_news(&self, name: NodeName, news: &News) {
        let registry = self.registry.read();
        let (mut fetches, now) = (self.fetches.lock(), self.context.host.now());
        if let Some(target) = registry.get(name) {
            news.unfetched.iter().for_each(|&block| fetches.fail(block, target, now, &self.context.config));
        }
        drop(registry);
        news.stored.iter().for_each(|it| fetches.succeed(it.copy.block, name));
        let renew = |it: &mut Source| {
            *it = self.source(name, it.ticket.claim.block, it.block_bytes, it.addrs.clone(), it.fragments.clone())
        };
        news.fetching.iter().for_each(|&block| fetches.prolong(block, name, now, &self.context.config, renew));
    }

    /// The fetches that wait for this datanode's report, and whether it has any in hand.
    pub fn take_orders(&self, target: NodeName) -> (Vec<Fetch>, bool) {
        let mut fetches = self.fetches.lock();
        (fetches.take_orders(target), fetches.is_busy(target))
    }

    /// Orders a fetch that the caller has planned.
    pub fn start(&self, target: NodeName, fetch: Fetch) {
        self.fetches.lock().start(target, fetch, None, self.context.host.now(), &self.context.config);
        self.context.wakeups.wake(target);
    }

    pub fn abandon_all_on(&self, target: NodeName) {
        self.fetches.lock().abandon_all_on(target);
        self.planner.jobs().abandon_all_on(target);
    }

    pub fn expire(&self, now: Instant) {
        let registry = self.registry.read();
        self.fetches.lock().expire(&registry, now);
        self.planner.jobs().expire(&registry, now);
    }

    pub fn has_room(&self, registry: &DatanodeTable, target: &Datanode) -> bool {
        self.fetches.lock().has_room(registry, target, self.context.host.now(), &self.context.config)
    }

    pub fn is_busy(&self, target: NodeName) -> bool {
        let is_coding = self.planner.jobs().is_working(target);
        is_coding || self.fetches.lock().is_busy(target)
    }

    pub fn is_being_fetched(&self, block: BlockId) -> bool {
        !self.fetches.lock().targets(block).is_empty()
    }

    /// Whether a copy or a fragment of it is being made or read.
    pub fn is_being_worked_on(&self, block: BlockId) -> bool {
        self.is_being_fetched(block) || self.planner.jobs().is_running(block)
    }

    pub fn is_fetching(&self, target: NodeName, block: BlockId) -> bool {
        self.fetches.lock().targets(block).contains(&target)
    }

    /// The datanode from which this fetch takes the block, if it is a move.
    pub fn relieving(&self, block: BlockId, target: NodeName) -> Option<NodeName> {
        self.fetches.lock().relieving(block, target)
    }

    pub fn any_relieving(&self) -> bool {
        self.fetches.lock().any_relieving()
    }
}
