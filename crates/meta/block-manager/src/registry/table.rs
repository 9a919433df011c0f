//! The table of all datanodes, with the indexes that placement needs.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use pactfs_namespace::{Draft, Key, ReadView, Table};
use pactfs_types::block_manager::{HostOrRack, Location};
use pactfs_types::config::DEFAULT_RACK;
use pactfs_types::coordinator::Refusal;
use pactfs_types::{Error, NodeName};

use super::datanode::{Datanode, DatanodeRow, Gauges, Leave, Presence, SurveyMark};
use super::narrow::NarrowBlocks;
use crate::config::Config;
use crate::health::Medians;
use crate::topology::{Breadth, Confinement, FailureDomain};

/// A datanode may be silent for so many times the lateness that most share, on top of the usual limit.
const LATENESS_MARGIN: u32 = 4;
/// But in all for at most so many times that limit.
const SILENCE_STRETCH_MAX: u32 = 5;
/// Fewer datanodes than this say nothing of what is usual.
const PEERS_MIN: usize = 3;
/// One part in so many of a disk is reserved for copies that take a block into a second rack, or onto a second machine.
const RESERVE_DIVISOR: u64 = 10;
const RESERVE_BLOCKS_MIN: u64 = 2;
/// A cluster with fewer machines than this goes on writing with one, or the loss of either would stop it.
const HOSTS_WITH_A_SPARE: usize = 3;

fn row_key(name: NodeName) -> Key {
    Key::new(Table::Datanode).with(name)
}

fn whole_breadth(datanodes: &[Datanode]) -> Breadth {
    Breadth::of_many(datanodes.iter().filter(|it| !it.row.draining).map(|it| it.site))
}

fn leave_of(leaves: &[(HostOrRack, Leave)], Location { host, rack, .. }: &Location) -> Option<Leave> {
    leaves.iter().filter(|(place, _)| place.includes(host, rack)).map(|&(_, leave)| leave).max()
}

pub struct DatanodeTable {
    block_bytes: u32,
    datanodes: Vec<Datanode>,
    by_name: BTreeMap<NodeName, usize>,
    by_rack: Vec<usize>,
    by_host: Vec<usize>,
    /// The datanodes that take new copies, in order of host. It is rebuilt when that set changes, which is rare.
    takers: Vec<usize>,
    taker_racks: usize,
    taker_hosts: usize,
    /// It counts dead datanodes' hosts too, so that failures change no group.
    hosts: usize,
    staying_breadth: Breadth,
    /// The breadth of those that are not being drained, dead or alive.
    whole_breadth: Breadth,
    /// The last of `changes` at which some block may have been confined, until the spread pass has found none since.
    confined_in: Option<u64>,
    /// How often any of the above has changed.
    changes: u64,
    /// The mean over the takers, as of the last tick.
    mean_fullness: f64,
    medians: Medians,
    mark: SurveyMark,
    /// The last in which somebody asked for probes.
    probe_mark: Option<SurveyMark>,
    /// The machines and racks in maintenance.
    leaves: Vec<(HostOrRack, Leave)>,
    narrow_blocks: Arc<NarrowBlocks>,
}

impl DatanodeTable {
    pub fn load(view: ReadView, block_bytes: u32) -> Self {
        let rows = view.scan(Key::new(Table::Datanode).all());
        let datanodes = Vec::from_iter(rows.map(|(key, row)| Datanode::inherit(key.parts().take(), row)));
        let narrow_blocks =
            NarrowBlocks::new(datanodes.iter().map(|it| (it.name, it.site)), whole_breadth(&datanodes).reach());
        let mut registry = Self {
            block_bytes,
            datanodes,
            by_name: BTreeMap::new(),
            by_rack: vec![],
            by_host: vec![],
            takers: vec![],
            taker_racks: 0,
            taker_hosts: 0,
            hosts: 0,
            staying_breadth: Breadth::default(),
            whole_breadth: Breadth::default(),
            confined_in: None,
            changes: 0,
            mean_fullness: 0.0,
            medians: Medians::default(),
            mark: 0,
            probe_mark: None,
            leaves: Vec::new(),
            narrow_blocks,
        };
        registry.reindex();
        registry
    }

    /// After a datanode has come, gone or moved.
    fn reindex(&mut self) {
        let datanodes = &self.datanodes;
        self.by_name = datanodes.iter().enumerate().map(|(index, datanode)| (datanode.name, index)).collect();
        self.by_rack = (0..datanodes.len()).collect();
        self.by_rack.sort_by_key(|&index| datanodes[index].site.rack);
        self.by_host.clone_from(&self.by_rack);
        self.by_host.sort_by_key(|&index| datanodes[index].site.host);
        self.hosts = self.breadth_where(|_| true).hosts;
        self.recount();
    }

    fn breadth_where(&self, counts: impl Fn(&Datanode) -> bool) -> Breadth {
        let distinct = |order: &[usize], key: fn(FailureDomain) -> u64| {
            let (counted, mut last) = (order.iter().map(|&index| &self.datanodes[index]).filter(|it| counts(it)), None);
            counted.map(|it| key(it.site)).filter(|&id| last.replace(id) != Some(id)).count()
        };
        Breadth { racks: distinct(&self.by_rack, |site| site.rack), hosts: distinct(&self.by_host, |site| site.host) }
    }

    /// After any other change. It sorts nothing, since commits wait while it runs for each disk of a rack that fails.
    fn recount(&mut self) {
        let (were_confined, block_bytes) = (self.confinement_of_takers().is_some(), self.block_bytes);
        let takes_copies = |datanode: &Datanode| datanode.takes_copies(block_bytes);
        self.takers = self.by_host.iter().copied().filter(|&index| takes_copies(&self.datanodes[index])).collect();
        Breadth { racks: self.taker_racks, hosts: self.taker_hosts } = self.breadth_where(takes_copies);
        self.staying_breadth = self.breadth_where(Datanode::stays);
        self.whole_breadth = self.breadth_where(|it| !it.row.draining);
        self.changes += 1;
        if were_confined {
            self.note_confined();
        }
    }

    /// What the datanodes that take copies all share, though the cluster has others. New blocks are then confined to it.
    pub fn confinement_of_takers(&self) -> Option<Confinement> {
        Breadth { racks: self.taker_racks, hosts: self.taker_hosts }.confinement(self.whole_breadth)
    }

    /// The same for those whose copies stay.
    pub fn confinement_by_deaths(&self) -> Option<Confinement> {
        self.staying_breadth.confinement(self.whole_breadth)
    }

    /// Whether a block's two copies must be on two machines, as they must in any cluster that can do without one of its machines.
    /// A machine counts until it is forgotten, whatever its state.
    pub fn needs_two_machines(&self) -> bool {
        self.hosts >= HOSTS_WITH_A_SPARE
    }

    /// How much of these datanodes' free bytes blocks can have. Each needs a copy somewhere else too, so files can grow by no
    /// more than all places but the roomiest have free. The result counts each of those bytes once for each of its `copies`.
    pub fn usable_bytes(&self, free: &[(&Datanode, u64)], copies: u8) -> u64 {
        let mut by_place = BTreeMap::<u64, u128>::new();
        for (nth, (datanode, bytes)) in (0..).zip(free) {
            *by_place.entry(if self.needs_two_machines() { datanode.site.host } else { nth }).or_default() +=
                u128::from(*bytes);
        }
        let (all, most) = (by_place.values().sum::<u128>(), by_place.values().copied().max().unwrap_or(0));
        u64::try_from(all.min(u128::from(copies) * (all - most))).unwrap_or(u64::MAX)
    }

    /// Whether copies on these datanodes would be enough for a commit.
    pub fn are_enough<'a>(&self, mut datanodes: impl Iterator<Item = &'a Datanode>) -> bool {
        let Some(first) = datanodes.next() else { return false };
        datanodes.any(|other| other.site.host != first.site.host || !self.needs_two_machines())
    }

    /// Those that may hold pieces of blocks which the rows do not list there, with any that are down first.
    pub fn unaccounted(&self) -> impl Iterator<Item = &Datanode> {
        let all = self.all().filter(|datanode| datanode.row.written_off || !datanode.row.inventoried);
        all.clone().filter(|it| !it.is_live()).chain(all.filter(|it| it.is_live()))
    }

    pub fn note_confined(&mut self) {
        self.confined_in = Some(self.changes);
    }

    /// A look at every block, which began after so many `changes`, has found none that could be spread.
    pub fn note_spread(&mut self, changes: u64) {
        self.confined_in.take_if(|confined_in| *confined_in <= changes);
    }

    pub fn may_have_confined_blocks(&self) -> bool {
        self.confined_in.is_some()
    }

    pub fn reserve_bytes(&self, datanode: &Datanode) -> u64 {
        let least = RESERVE_BLOCKS_MIN * u64::from(self.block_bytes);
        (datanode.gauges.capacity_bytes() as u64 / RESERVE_DIVISOR).max(least)
    }

    /// Whether all its free space is reserve.
    pub fn is_crowded(&self, datanode: &Datanode) -> bool {
        datanode.gauges.free_bytes < self.reserve_bytes(datanode)
    }

    fn update(&mut self, name: NodeName, change: impl FnOnce(&mut Datanode)) {
        let Some(&index) = self.by_name.get(&name) else { return };
        let datanode = &mut self.datanodes[index];
        let standing =
            |it: &Datanode| (it.takes_copies(self.block_bytes), it.is_in_service(), it.stays(), it.row.draining);
        let (before, site) = (standing(datanode), datanode.site);
        change(datanode);
        if site != datanode.site {
            self.reindex();
        } else if before != standing(datanode) {
            self.recount();
        }
    }

    pub fn get(&self, name: NodeName) -> Option<&Datanode> {
        self.by_name.get(&name).map(|&index| &self.datanodes[index])
    }

    /// Whether there is such a datanode, and `test` holds for it.
    pub fn is(&self, name: NodeName, test: impl FnOnce(&Datanode) -> bool) -> bool {
        self.get(name).is_some_and(test)
    }

    /// In order of name.
    pub fn all(&self) -> impl Iterator<Item = &Datanode> + Clone {
        self.by_name.values().map(|&index| &self.datanodes[index])
    }

    /// Refuses for the moment in which a new coordinator has neither heard a datanode nor found it silent.
    pub fn require_all_heard(&self) -> Result<(), Refusal> {
        let presumed = self.all().find(|datanode| datanode.presence == Presence::Presumed);
        presumed.and_then(Datanode::doubt).map_or(Ok(()), |why| Err(Refusal::Busy(why)))
    }

    pub fn mark(&self) -> SurveyMark {
        self.mark
    }

    pub fn new_mark(&mut self) -> SurveyMark {
        self.mark += 1;
        self.mark
    }

    /// Has every datanode probe its disk, and returns the mark from before they begin.
    pub fn order_probes(&mut self) -> SurveyMark {
        let mark = self.new_mark();
        *self.probe_mark.insert(mark)
    }

    pub fn due_probe(&self, name: NodeName) -> Option<SurveyMark> {
        self.probe_mark.filter(|&mark| self.is(name, |datanode| datanode.probed_in < Some(mark)))
    }

    pub fn probed(&mut self, name: NodeName, mark: SurveyMark) {
        self.update(name, |datanode| datanode.probed_in = Some(mark));
    }

    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// The breadth of the datanodes whose copies stay.
    pub fn staying_breadth(&self) -> Breadth {
        self.staying_breadth
    }

    /// Whether it takes copies, or will if it returns within its grace as it was last heard of.
    pub fn would_take_copies(&self, datanode: &Datanode) -> bool {
        datanode.stays() && datanode.has_room(self.block_bytes)
    }

    pub fn takers(&self) -> Takers<'_> {
        Takers { datanodes: &self.datanodes, indexes: &self.takers }
    }

    /// The takers in the same group as `host`, if groups have on average from `hosts_min` to twice as many hosts.
    ///
    /// A group is the hosts whose hashes begin alike. So groups need no record, a new host moves no other, and a cluster
    /// that doubles only splits each of them in two.
    pub fn takers_around(&self, host: u64, hosts_min: usize) -> Takers<'_> {
        self.takers().on_hosts(self.group_of(host, hosts_min))
    }

    fn group_of(&self, host: u64, hosts_min: usize) -> std::ops::RangeInclusive<u64> {
        let ignored = u64::MAX >> (self.hosts / hosts_min).max(1).ilog2();
        host & !ignored..=host | ignored
    }

    pub fn describe(
        &self,
        datanode: &Datanode,
        group_hosts_min: usize,
        fetching: bool,
    ) -> pactfs_types::datanode::DatanodeInfo {
        let first_host = *self.group_of(datanode.site.host, group_hosts_min).start();
        datanode.describe(first_host.reverse_bits(), fetching)
    }

    pub fn mean_fullness(&self) -> f64 {
        self.mean_fullness
    }

    /// How many racks, and how many hosts, have a datanode that takes copies.
    pub fn breadth(&self) -> (usize, usize) {
        (self.taker_racks, self.taker_hosts)
    }

    pub fn write_row(&mut self, draft: &mut Draft, name: NodeName, row: DatanodeRow) {
        draft.set_in_force(row_key(name), &row);
        self.set_row(name, row);
        self.narrow_blocks.note_row(draft, name, self.get(name).map(|it| it.site), self.whole_breadth.reach());
    }

    pub fn narrow_blocks(&self) -> Arc<NarrowBlocks> {
        self.narrow_blocks.clone()
    }

    pub fn set_leaves(&mut self, leaves: Vec<(HostOrRack, Leave)>) {
        if leaves != self.leaves {
            self.datanodes.iter_mut().for_each(|it| it.leave = leave_of(&leaves, &it.row.location));
            self.leaves = leaves;
            self.recount();
        }
    }

    /// In order. There is at least one.
    pub fn names_in(&self, place: &HostOrRack) -> Result<Vec<NodeName>, Error> {
        let names = Vec::from_iter(self.all().filter(|it| it.is_in(place)).map(|it| it.name));
        if names.is_empty() {
            return Err(Error::not_found(format!("there is no {place} with datanodes; `pactfs df` lists them")));
        }
        Ok(names)
    }

    fn set_row(&mut self, name: NodeName, row: DatanodeRow) {
        let leave = leave_of(&self.leaves, &row.location);
        if self.by_name.contains_key(&name) {
            self.update(name, |datanode| {
                datanode.told_all_in.take_if(|_| !row.inventoried);
                datanode.probed_in.take_if(|_| !row.inventoried);
                (datanode.site, datanode.row, datanode.leave) = (Datanode::site(&row.location), row, leave);
            });
        } else {
            self.datanodes.push(Datanode { leave, ..Datanode::inherit(name, row) });
            self.reindex();
        }
    }

    pub fn remove_row(&mut self, draft: &mut Draft, name: NodeName) {
        draft.remove(row_key(name));
        self.datanodes.retain(|datanode| datanode.name != name);
        self.reindex();
        self.narrow_blocks.note_row(draft, name, None, self.whole_breadth.reach());
    }

    pub fn edit_row(&mut self, draft: &mut Draft, name: NodeName, change: impl FnOnce(&mut DatanodeRow)) {
        let Some(mut row) = self.get(name).map(|datanode| datanode.row.clone()) else { return };
        change(&mut row);
        self.write_row(draft, name, row);
    }

    /// The rack of the machine on which `name` says that it is.
    ///
    /// Release 0.1.0 recorded each datanode's claim, so its rows may differ. Then the first datanode to return decides.
    pub fn rack_of(&self, name: NodeName, claim: &Location) -> String {
        let recorded = self.get(name).into_iter().chain(self.all()).map(|datanode| &datanode.row.location);
        let mut named = recorded.filter(|it| it.host == claim.host && it.rack != DEFAULT_RACK);
        named.next().unwrap_or(claim).rack.clone()
    }

    pub fn set_rack(&mut self, draft: &mut Draft, host: &str, rack: &str) {
        let moves = |datanode: &&Datanode| datanode.row.location.host == host && datanode.row.location.rack != rack;
        for name in Vec::from_iter(self.all().filter(moves).map(|datanode| datanode.name)) {
            self.edit_row(draft, name, |row| rack.clone_into(&mut row.location.rack));
        }
    }

    /// A datanode that was given no rack makes no claim.
    pub fn claims(&mut self, name: NodeName, rack: String) {
        self.update(name, |datanode| datanode.claimed_rack = (rack != DEFAULT_RACK).then_some(rack));
    }

    pub fn heard(&mut self, name: NodeName, gauges: Gauges) {
        self.update(name, |datanode| {
            if datanode.presence == Presence::Down {
                tracing::info!(datanode = %name, "datanode is back");
            }
            datanode.last_silence = if datanode.is_live() { datanode.silent_for } else { Duration::ZERO };
            (datanode.presence, datanode.gauges, datanode.silent_for) = (Presence::Reporting, gauges, Duration::ZERO);
        });
    }

    /// All news is in from a report that was written in `mark` or later. That counts only after its inventory.
    pub fn told_all(&mut self, name: NodeName, mark: SurveyMark) {
        self.update(name, |datanode| datanode.told_all_in = datanode.row.inventoried.then_some(mark));
    }

    pub fn set_report_in_hand(&mut self, name: NodeName, in_hand: bool) {
        self.update(name, |datanode| datanode.report_in_hand = in_hand);
    }

    pub fn mark_down(&mut self, name: NodeName, why: &str) {
        self.update(name, |datanode| {
            if std::mem::replace(&mut datanode.presence, Presence::Down) != Presence::Down {
                tracing::warn!(datanode = %name, why, "datanode is down");
            }
        });
    }

    /// By how much the reports of more than half of the live datanodes are late, or were last time.
    pub fn shared_lateness(&self, config: &Config) -> Duration {
        let live = self.datanodes.iter().filter(|datanode| datanode.is_live());
        let mut silences = Vec::from_iter(live.map(|datanode| datanode.silent_for.max(datanode.last_silence)));
        if silences.len() < PEERS_MIN {
            return Duration::ZERO;
        }
        let middle = (silences.len() - 1) / 2;
        silences.select_nth_unstable(middle).1.saturating_sub(config.idle_heartbeat() + config.tick)
    }

    /// Counts one tick of silence.
    pub fn tick(&mut self, config: &Config) {
        let allowed = config.silence_max + self.shared_lateness(config) * LATENESS_MARGIN;
        let allowed = allowed.min(config.silence_max * SILENCE_STRETCH_MAX);
        let mut silent = Vec::new();
        for datanode in self.datanodes.iter_mut().filter(|datanode| !datanode.report_in_hand) {
            datanode.silent_for = datanode.silent_for.saturating_add(config.tick);
            if datanode.is_live() && datanode.silent_for >= allowed {
                silent.push(datanode.name);
            }
        }
        silent.into_iter().for_each(|name| self.mark_down(name, "it is silent"));
        self.judge_health(config.tick);
        let fullness: f64 = self.takers.iter().map(|&index| self.datanodes[index].gauges.fullness()).sum();
        self.mean_fullness = fullness / self.takers.len().max(1) as f64;
    }

    fn judge_health(&mut self, passed: Duration) {
        let is_reporting = |datanode: &Datanode| datanode.presence == Presence::Reporting;
        self.medians.update(self.datanodes.iter().filter(|it| is_reporting(it)).map(|it| it.gauges.vitals));
        let mut has_news = false;
        for Datanode { name, health, gauges, .. } in self.datanodes.iter_mut().filter(|it| is_reporting(it)) {
            let before = health.sickness;
            health.judge(gauges.vitals, &self.medians, passed);
            match health.sickness {
                unchanged if unchanged == before => continue,
                Some(sickness) => tracing::warn!(datanode = %name, ?sickness, ?gauges.vitals, "datanode is sick"),
                None => tracing::info!(datanode = %name, "datanode is well again"),
            }
            has_news = true;
        }
        if has_news {
            self.recount();
        }
    }
}

/// Datanodes that take new copies.
#[derive(Clone, Copy)]
pub struct Takers<'a> {
    datanodes: &'a [Datanode],
    indexes: &'a [usize],
}

impl<'a> Takers<'a> {
    pub fn count(self) -> usize {
        self.indexes.len()
    }

    pub fn nth(self, nth: usize) -> &'a Datanode {
        &self.datanodes[self.indexes[nth]]
    }

    pub fn on_hosts(self, hosts: RangeInclusive<u64>) -> Self {
        let start = self.indexes.partition_point(|&index| self.datanodes[index].site.host < *hosts.start());
        let end = self.indexes.partition_point(|&index| self.datanodes[index].site.host <= *hosts.end());
        Self { indexes: &self.indexes[start..end], ..self }
    }
}

#[cfg(test)]
impl DatanodeTable {
    /// Reporting datanodes, from words such as `dn1@rack/host`.
    pub fn of(datanodes: &str) -> Self {
        let mut registry = Self::load(ReadView::newest(&pactfs_store::Store::in_memory()), 1 << 20);
        for word in datanodes.split_whitespace() {
            let [name, rack, host] = word.split(['@', '/']).collect::<Vec<_>>()[..] else { panic!("bad {word}") };
            let location = Location { addr: name.into(), host: host.into(), rack: rack.into() };
            let incarnation = pactfs_types::Incarnation(1);
            let row = DatanodeRow {
                location,
                incarnation,
                inventoried: true,
                draining: false,
                written_off: false,
                last_room: None,
                has_unlisted: false,
            };
            let name = name.parse().unwrap();
            registry.set_row(name, row);
            registry.heard(name, Gauges::UNKNOWN);
        }
        registry
    }

    pub fn edit(&mut self, name: &str, change: impl FnOnce(&mut Datanode)) {
        self.update(name.parse().unwrap(), change);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of five datanodes are ever taken to be down in a minute, if each reports after so many ticks.
    fn accused(gaps: [u32; 5]) -> Vec<usize> {
        let (mut registry, config) = (DatanodeTable::of("dn0@r/a dn1@r/b dn2@r/c dn3@r/d dn4@r/e"), Config::default());
        let (names, mut accused) = (Vec::from_iter(registry.all().map(|datanode| datanode.name)), [false; 5]);
        for tick in 1..=600 {
            registry.tick(&config);
            for (index, &name) in names.iter().enumerate() {
                accused[index] |= !registry.is(name, Datanode::is_live);
                if tick % gaps[index] == 0 {
                    registry.heard(name, Gauges::UNKNOWN);
                }
            }
        }
        (0..5).filter(|&index| accused[index]).collect()
    }

    #[test]
    fn lateness_that_most_datanodes_share_accuses_none_of_them() {
        assert_eq!(accused([30, 41, 52, 63, 5]), []);
        assert_eq!(accused([5, 5, 5, 21, 21]), [3, 4]);
        assert_eq!(accused([30, 30, 30, 30, 1000]), [4]);
        assert_eq!(accused([1000; 5]), [0, 1, 2, 3, 4]);
    }
}
