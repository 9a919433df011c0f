//! The next order for a block that is to be in fragments: which to make and where, or else that they be proved.

use std::sync::Arc;

use pactfs_host::Instant;
use pactfs_namespace::{Block, ListedFragment};
use pactfs_types::coding::{
    CodingOrder, CodingWork, DATA_FRAGMENTS, FRAGMENTS, FragmentSource, FragmentTarget, PerFragment,
};
use pactfs_types::config::COPIES_MIN;
use pactfs_types::{BlockId, NodeName};
use parking_lot::{Mutex, MutexGuard};
use rand::seq::SliceRandom;

use super::decoding::{DECODING_REDUNDANCY, Impasse, impasse};
use super::jobs::{CodingJobs, Urgency};
use super::placement::{Crowding, are_places_enough, copy_in_the_way, each, least_crowding};
use crate::bad_copies::{BadCopies, HeldCopy};
use crate::context::Context;
use crate::pass::TopUp;
use crate::placement::{GROUP_HOSTS_MIN, draw, has_its_share_free};
use crate::registry::{Datanode, DatanodeTable, Registry};
use crate::relief::Relief;
use crate::topology::FailureDomain;

pub struct CodingPlanner {
    context: Arc<Context>,
    registry: Arc<Registry>,
    bad_copies: Arc<BadCopies>,
    jobs: Mutex<CodingJobs>,
}

impl CodingPlanner {
    pub fn new(context: &Arc<Context>, registry: &Arc<Registry>, bad_copies: &Arc<BadCopies>) -> Arc<Self> {
        let (context, registry, bad_copies) = (context.clone(), registry.clone(), bad_copies.clone());
        Arc::new(Self { context, registry, bad_copies, jobs: Mutex::default() })
    }

    /// If the registry is needed too, lock that first.
    pub fn jobs(&self) -> MutexGuard<'_, CodingJobs> {
        self.jobs.lock()
    }

    pub fn is_due(&self, block: &Block) -> bool {
        block.coding_due_s().is_some_and(|due_s| due_s <= self.context.host.wall_clock().as_secs())
    }

    /// All that the block lists, those that may be of no use included.
    pub fn sources(&self, registry: &DatanodeTable, id: BlockId, fragments: &[ListedFragment]) -> Vec<FragmentSource> {
        let source = |&ListedFragment { number, datanode, nonce }| {
            let holder = registry.get(datanode)?;
            let is_sound = holder.is_live() && !holder.hangs() && self.bad_copies.is_intact(id, datanode, nonce);
            Some(FragmentSource { number, datanode, addr: holder.row.location.addr.clone(), is_doubtful: !is_sound })
        };
        fragments.iter().filter_map(source).collect()
    }

    /// For a reader. A fragment that is not listed may be on any datanode that is unaccounted for, so those are sources too, and
    /// the reader calls the block corrupt only if all of them have answered. One that is down is enough to prevent that.
    pub fn locate(&self, id: BlockId) -> Vec<FragmentSource> {
        let Some(block) = self.context.view().block(id) else { return Vec::new() };
        let registry = self.registry.read();
        let mut sources = self.sources(&registry, id, block.fragments());
        if block.is_coded() && block.redundancy(|_, _| true) < COPIES_MIN {
            let down = registry.unaccounted().take(1).filter(|it| !it.is_live());
            let live = registry.unaccounted().filter(|it| it.is_live()).take(FRAGMENTS.into());
            for Datanode { name, row, .. } in live.chain(down) {
                let missing = (0..FRAGMENTS).filter(|&number| block.fragments().iter().all(|it| it.number != number));
                let source = |number| FragmentSource {
                    number,
                    datanode: *name,
                    addr: row.location.addr.clone(),
                    is_doubtful: true,
                };
                sources.extend(missing.map(source));
            }
        }
        sources
    }

    /// Takes the block a step towards twelve proved fragments and nothing else. `None` if there is no step to take or to wait for.
    pub fn advance(&self, id: BlockId, relief: Option<Relief>) -> Option<TopUp> {
        // A job ends only once the rows show what it did. So they are read after it is known to have ended.
        let now = self.context.host.now();
        let must_wait = |jobs: &CodingJobs| jobs.is_running(id) || jobs.is_resting(id, now);
        if must_wait(&self.jobs()) {
            return Some(TopUp::Ordered(0));
        }
        let (block, rotten) = (self.context.view().block(id)?, self.bad_copies.rotten_of(id));
        let registry = self.registry.read();
        let mut jobs = self.jobs();
        if must_wait(&jobs) {
            return Some(TopUp::Ordered(0));
        }
        Plan { planner: self, registry: &registry, jobs: &mut jobs, id, block: &block, rotten, relief, now }.carry_out()
    }
}

struct Plan<'a> {
    planner: &'a CodingPlanner,
    registry: &'a DatanodeTable,
    jobs: &'a mut CodingJobs,
    id: BlockId,
    block: &'a Block,
    rotten: Vec<HeldCopy>,
    relief: Option<Relief>,
    now: Instant,
}

type Filter<'a> = &'a dyn Fn(&Datanode) -> bool;

/// Every datanode that should take a fragment has all the work that it may.
struct AllBusy;

impl<'a> Plan<'a> {
    fn carry_out(mut self) -> Option<TopUp> {
        let best: PerFragment<_> = std::array::from_fn(|number| self.best_holder(number as u8));
        let mut sites = best.map(|holder| holder.filter(|it| it.stays()).map(|it| it.site));
        // A corrupt piece may have the chunks that another lacks.
        let can_encode = self.block.redundancy(|name, _| self.registry.is(name, Datanode::is_live)) > 0;
        // Those that are missing choose first.
        let mut numbers = Vec::from_iter(0..FRAGMENTS);
        numbers.sort_by_key(|&number| (best[usize::from(number)].is_some(), sites[usize::from(number)].is_some()));
        let (mut targets, mut is_held_up, mut is_repair) = (Vec::new(), false, false);
        for number in numbers {
            let holder = best[usize::from(number)];
            // An order fails as a whole, so what the block needs does not share one with a mere improvement.
            let stays = holder.is_some_and(Datanode::stays);
            if stays && is_repair {
                break;
            }
            if !can_encode && !holder.is_some_and(Datanode::is_live) || self.can_do_without(number) {
                continue;
            }
            let mut others = sites;
            others[usize::from(number)] = None;
            match self.choose_target(number, holder, &Vec::from_iter(others.into_iter().flatten()), &targets) {
                Ok(Some(target)) => {
                    sites[usize::from(number)] = Some(target.site);
                    targets.push((number, target));
                    is_repair |= !stays;
                }
                Ok(None) => {}
                Err(AllBusy) => is_held_up = true,
            }
        }
        let placed = Vec::from_iter(sites.into_iter().flatten());
        let is_within = |most| (0..placed.len()).all(|nth| Crowding::at(placed[nth], &placed[..nth]) <= most);
        let is_spread = is_within(Crowding::NONE);
        let is_complete = placed.len() == usize::from(FRAGMENTS);
        if is_held_up {
            return Some(TopUp::Busy);
        }
        let can_be_spread = || {
            is_spread
                || is_within(Crowding::THIRD_IN_RACK)
                    && are_places_enough(each(self.registry.takers()).filter(|it| it.is_trusted()))
        };
        if self.is_optional() && !(is_complete && can_be_spread()) {
            return None;
        }
        if !targets.is_empty() {
            return Some(self.order_making(&targets));
        }
        let can_make_way = || copy_in_the_way(self.registry, &self.planner.bad_copies, self.id, self.block).is_some();
        let has_copies_to_go =
            self.block.stays_coded() && !self.block.copies.is_empty() && (is_spread || can_make_way());
        let has_extras = has_copies_to_go || self.block.fragments().len() > FRAGMENTS.into() || !self.rotten.is_empty();
        let has_fragment_to_go = || {
            let impasse = impasse(self.registry, &self.planner.bad_copies, self.id, self.block);
            matches!(impasse, Some(Impasse::GiveUpOnceProved(_)))
        };
        (is_complete && (has_extras || !self.block.is_coded() || has_fragment_to_go()))
            .then(|| self.order_proof(best.into_iter().flatten().collect()))
    }

    /// Whether the block rests on copies, and so loses nothing by waiting for the right places.
    fn is_optional(&self) -> bool {
        !self.block.is_coded() && self.block.copies.iter().any(|&(name, nonce)| self.is_intact(name, nonce))
    }

    /// Whether this fragment is gone from a block that is being decoded, and its place is better left for a copy.
    fn can_do_without(&self, number: u8) -> bool {
        let counts = |name, nonce| self.is_intact(name, nonce) && self.registry.is(name, Datanode::stays);
        self.block.is_coded()
            && !self.block.stays_coded()
            && self.block.fragments().iter().all(|it| it.number != number)
            && self.block.redundancy(counts) >= DECODING_REDUNDANCY
    }

    fn is_intact(&self, name: NodeName, nonce: u32) -> bool {
        !self.rotten.iter().any(|&(copy, holder)| (holder, copy.nonce) == (name, nonce))
    }

    fn best_holder(&self, number: u8) -> Option<&'a Datanode> {
        let intact =
            self.block.fragments().iter().filter(|it| it.number == number && self.is_intact(it.datanode, it.nonce));
        let holders = intact.filter_map(|it| self.registry.get(it.datanode)).filter(|it| !it.row.written_off);
        holders.max_by_key(|it| (it.stays(), it.is_trusted()))
    }

    /// Where this fragment should go, if it is missing or had better leave its `holder`.
    fn choose_target(
        &self,
        number: u8,
        holder: Option<&Datanode>,
        others: &[FailureDomain],
        chosen: &[(u8, &Datanode)],
    ) -> Result<Option<&'a Datanode>, AllBusy> {
        let (registry, relief) =
            (self.registry, self.relief.filter(|relief| holder.is_some_and(|it| it.name == relief.of)));
        let present = holder.map(|it| (it.stays(), Crowding::at(it.site, others)));
        if relief.is_none() && present == Some((true, Crowding::NONE)) {
            return Ok(None);
        }
        let is_rotten_here = |name| self.rotten.iter().any(|&(_, holder)| holder == name);
        let suits = |it: &Datanode| {
            // A corrupt fragment can be replaced where it is, if its sum is known.
            let has_this = |listed: &ListedFragment| (listed.number, listed.datanode) == (number, it.name);
            let is_free = match is_rotten_here(it.name) {
                true => self.block.is_coded() && self.block.fragments().iter().any(has_this),
                false => self.block.holders().all(|name| name != it.name),
            };
            is_free
                && it.is_trusted()
                && chosen.iter().all(|(_, other)| other.name != it.name)
                && relief.is_none_or(|relief| relief.to.includes(registry, it))
        };
        // A fragment that must be made is better a little crowded than where it cannot be sent.
        let is_needed = !self.is_optional() && !holder.is_some_and(Datanode::stays);
        let would_do = |it: &Datanode| is_needed && suits(it) && Crowding::at(it.site, others).is_bearable();
        let strikes_max = self.jobs.failed.fewest_strikes(self.id, registry.takers(), would_do);
        let suits = |it: &Datanode| {
            suits(it) && strikes_max.is_none_or(|most| self.jobs.failed.strikes(self.id, it.site) <= most)
        };
        let is_worth_it = |least: &Crowding| match present {
            None => true,
            Some((false, now)) => least.is_bearable() || *least <= now,
            Some((true, now)) => *least < now || relief.is_some() && *least == now,
        };
        let Some(least) = least_crowding(registry, others, suits).filter(is_worth_it) else { return Ok(None) };
        let fits = |it: &Datanode| Crowding::at(it.site, others) == least && suits(it);
        let fits_well =
            |it: &Datanode| fits(it) && it.sickness().is_none() && !registry.is_crowded(it) && !is_rotten_here(it.name);
        let fits_best = |it: &Datanode| fits_well(it) && has_its_share_free(registry, it);
        // Within one small group, few sets of five machines share a block.
        let anchor = self.block.holders().find_map(|name| registry.get(name));
        let group = anchor.map_or(registry.takers(), |it| registry.takers_around(it.site.host, GROUP_HOSTS_MIN));
        let choices: [(_, Filter); 3] =
            [(group, &fits_best), (registry.takers(), &fits_well), (registry.takers(), &fits)];
        let rng = &mut self.planner.context.rng();
        let (takers, fits) = choices
            .into_iter()
            .find(|&(takers, fits)| draw(takers, fits, rng).is_some())
            .expect("one is least crowded");
        draw(takers, |it| fits(it) && self.has_disk_time(it.name), rng).map(Some).ok_or(AllBusy)
    }

    fn order_making(&mut self, targets: &[(u8, &'a Datanode)]) -> TopUp {
        let sums = self.planner.context.view().fragment_sums(self.id);
        let target = |&(number, datanode): &(u8, &Datanode)| FragmentTarget {
            number,
            datanode: datanode.name,
            addr: datanode.row.location.addr.clone(),
            checksum: sums.map(|sums| sums[usize::from(number)]),
        };
        let work = CodingWork::Make(targets.iter().map(target).collect());
        let mut sources = self.planner.sources(self.registry, self.id, self.block.fragments());
        sources.sort_by_key(|source| (source.is_doubtful, source.number));
        let original = |&(number, _): &(u8, _)| sources.iter().find(|it| it.number == number && !it.is_doubtful);
        let intact = self.block.copies.iter().filter(|&&(name, nonce)| self.is_intact(name, nonce));
        let with_copies =
            Vec::from_iter(intact.filter_map(|copy| self.registry.get(copy.0)).filter(|it| it.is_trusted()));
        let receivers = Vec::from_iter(targets.iter().map(|&(_, datanode)| datanode));
        let (workers, read) = match targets.iter().map(original).collect::<Option<Vec<_>>>() {
            Some(originals) => (receivers.clone(), originals),
            None if with_copies.is_empty() && sources.len() < DATA_FRAGMENTS.into() => return TopUp::Ordered(0),
            None if with_copies.is_empty() => (receivers.clone(), sources.iter().take(DATA_FRAGMENTS.into()).collect()),
            None => (with_copies, Vec::new()),
        };
        let disks = receivers.iter().map(|it| it.name).chain(read.iter().map(|it| it.datanode)).collect();
        self.order(workers, disks, sources, work)
    }

    /// One of the holders does it. None of them has a whole copy, so in a conversion none was the encoder.
    fn order_proof(&mut self, holders: Vec<&'a Datanode>) -> TopUp {
        if !holders.iter().all(|it| it.may_be_counted_on()) {
            return TopUp::Ordered(0);
        }
        let names = Vec::from_iter(holders.iter().map(|it| it.name));
        let mut sources = self.planner.sources(self.registry, self.id, self.block.fragments());
        sources.retain(|source| names.contains(&source.datanode));
        sources.sort_by_key(|source| source.number);
        self.order(holders, names, sources, CodingWork::Prove)
    }

    /// Each of `disks` reads or writes one fragment.
    fn order(
        &mut self,
        mut workers: Vec<&Datanode>,
        disks: Vec<NodeName>,
        sources: Vec<FragmentSource>,
        work: CodingWork,
    ) -> TopUp {
        let (Context { config, host, .. }, &Block { bytes, checksum, .. }) = (&*self.planner.context, self.block);
        workers.retain(|it| self.jobs.can_work(it.name, config) && self.has_disk_time(it.name));
        workers.shuffle(&mut self.planner.context.rng());
        let worker = workers.iter().min_by_key(|it| it.sickness().is_some()).map(|it| it.name);
        let Some(worker) = worker.filter(|_| disks.iter().all(|&name| self.has_disk_time(name))) else {
            return TopUp::Busy;
        };
        let fragment_bytes = bytes.div_ceil(DATA_FRAGMENTS.into());
        let own_copy = self.block.copies.iter().any(|copy| copy.0 == worker).then_some((worker, bytes));
        let charges = Vec::from_iter(disks.into_iter().map(|name| (name, fragment_bytes)).chain(own_copy));
        let order = CodingOrder { id: host.random(), block: self.id, block_bytes: bytes, checksum, sources, work };
        self.jobs.start(worker, order, &charges, self.rotten.clone(), self.now, config);
        self.planner.context.wakeups.wake(worker);
        TopUp::Ordered(fragment_bytes.into())
    }

    fn has_disk_time(&self, name: NodeName) -> bool {
        let urgency = if self.block.fragments().is_empty() { Urgency::Spare } else { Urgency::Needed };
        self.jobs.has_disk_time(name, urgency, self.now, &self.planner.context.config)
    }
}
