//! Which datanodes there are, where they stand, and which of them answer.
//!
//! What must outlive a coordinator is in a [`DatanodeRow`], so a new one places blocks and accepts receipts before it
//! has had a single report. The rows here are changed only inside the sequencer, together with the replicated ones.
//! A commit therefore sees them exactly as they are at its own place in the log.
//!
//! A machine is in one rack, which the rows of all its datanodes record alike. The first datanode to name a rack decides it,
//! and from then on only an operator does. What each process claims is in memory, since every report repeats it.
//!
//! Silence is counted in ticks, not read off the clock, so a coordinator that was itself paused accuses nobody. And each datanode
//! is allowed more silence while most of them are late, so neither does one that is only slow.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use pactfs_namespace::{Draft, Key, ReadView, Table};
use pactfs_types::block_manager::{Location, Report, Vitals};
use pactfs_types::config::DEFAULT_RACK;
use pactfs_types::coordinator::Refusal;
use pactfs_types::datanode::{DatanodeInfo, PART_BYTES, Sickness};
use pactfs_types::{Incarnation, NodeName};
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use serde::{Deserialize, Serialize};

use crate::config::Config;
use crate::context::Context;
use crate::health::{HealthVerdict, Medians};
use crate::topology::{Breadth, Confinement, FailureDomain};

/// A datanode may be silent for so many times the lateness that most share, on top of the usual limit.
const LATENESS_MARGIN: u32 = 4;
/// But in all for at most so many times that limit.
const SILENCE_STRETCH_MAX: u32 = 5;
/// Fewer datanodes than this say nothing of what is usual.
const PEERS_MIN: usize = 3;
/// The unit in which a datanode uses its disk.
const PAGE_BYTES: u32 = 4096;
/// One part in so many of a disk is reserved for copies that take a block into a second rack, or onto a second machine.
const RESERVE_DIVISOR: u64 = 10;
const RESERVE_BLOCKS_MIN: u64 = 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatanodeRow {
    /// The rack is its machine's, whatever the datanode claims.
    pub location: Location,
    pub incarnation: Incarnation,
    /// Whether its disk has been compared with the rows since it started or came back. Until then it may be empty.
    pub inventoried: bool,
    pub draining: bool,
    /// It stayed down for the whole grace, so its copies are being taken out of the rows.
    pub written_off: bool,
    /// Copies have at some time left the rows without being deleted. So it may hold one of any block, if only on a disk
    /// that is not mounted, which no drain would empty.
    pub has_unlisted: bool,
}

fn row_key(name: NodeName) -> Key {
    Key::new(Table::Datanode).with(name)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    /// Inherited from the last coordinator, and not heard from yet.
    Presumed,
    Reporting,
    Down,
}

/// A logical clock, which each survey advances in order to tell what came before it from what came after.
pub type SurveyMark = u64;

/// What a datanode last said of itself.
#[derive(Clone, Copy, Debug)]
pub struct Gauges {
    pub used_bytes: u64,
    pub uncompressed_bytes: u64,
    pub free_bytes: u64,
    pub load: u32,
    pub vitals: Vitals,
}

impl Gauges {
    /// Until its first report, a datanode is taken to have room.
    const UNKNOWN: Self = Self {
        used_bytes: 0,
        uncompressed_bytes: 0,
        free_bytes: 1 << 40,
        load: 0,
        vitals: Vitals {
            write_time: None,
            busy_for: Duration::ZERO,
            checking_for: Duration::ZERO,
            lateness: Duration::ZERO,
            is_read_only: false,
            has_unfinished_copies: false,
        },
    };

    pub fn of(report: &Report) -> Self {
        let Report { used_bytes, uncompressed_bytes, free_bytes, load, vitals, .. } = *report;
        Self { used_bytes, uncompressed_bytes, free_bytes, load, vitals }
    }

    /// How many bytes of blocks, as their rows count them, lie in so many of this disk.
    pub fn uncompressed(&self, stored_bytes: u64) -> u64 {
        (stored_bytes as f64 * (self.uncompressed_bytes as f64 / self.used_bytes.max(1) as f64).max(1.0)) as u64
    }

    pub fn capacity_bytes(self) -> f64 {
        (self.used_bytes as f64 + self.free_bytes as f64).max(1.0)
    }

    pub fn fullness(self) -> f64 {
        self.used_bytes as f64 / self.capacity_bytes()
    }
}

#[derive(Clone, Debug)]
pub struct Datanode {
    pub name: NodeName,
    pub row: DatanodeRow,
    pub site: FailureDomain,
    pub presence: Presence,
    pub gauges: Gauges,
    /// The rack that its last report named, if any.
    claimed_rack: Option<String>,
    /// Since this mark it has written a report that left nothing untold. `None` until this process has, in this reign.
    pub told_all_in: Option<SurveyMark>,
    /// Since this mark it has probed its disk, and told what it found.
    probed_in: Option<SurveyMark>,
    health: HealthVerdict,
    silent_for: Duration,
    /// For how long it had been silent when its last report came.
    last_silence: Duration,
    /// It has one report in flight at a time, so while that waits for the sequencer the silence is ours.
    report_in_hand: bool,
}

impl Datanode {
    pub fn is_live(&self) -> bool {
        self.presence != Presence::Down
    }

    pub fn sickness(&self) -> Option<Sickness> {
        self.is_read_only().then_some(Sickness::ReadOnlyDisk).or(self.health.sickness).filter(|_| self.is_live())
    }

    pub fn hangs(&self) -> bool {
        self.sickness() == Some(Sickness::DiskHangs)
    }

    pub fn is_read_only(&self) -> bool {
        self.gauges.vitals.is_read_only
    }

    /// Whether its copies are to be made elsewhere, and read from it meanwhile.
    pub fn is_being_emptied(&self) -> bool {
        self.row.draining || self.is_read_only()
    }

    /// Whether its copies are meant to stay on it, though it may be down or full.
    pub fn stays(&self) -> bool {
        !self.is_being_emptied() && !self.row.written_off
    }

    /// The rack that it claims, if its machine is recorded in another. Nobody can tell which is right, so it takes no copies.
    pub fn disputed_rack(&self) -> Option<&str> {
        self.claimed_rack.as_deref().filter(|&rack| rack != self.row.location.rack && !self.row.written_off)
    }

    /// The same, in words for an operator.
    pub fn dispute(&self) -> Option<String> {
        let (name, claim, Location { host, rack, .. }) = (self.name, self.disputed_rack()?, &self.row.location);
        Some(format!(
            "{name} names rack {claim}, but its machine {host} is in rack {rack}, so it takes no copies; \
             restart it with `--rack {rack}`, or run `pactfs admin set-rack {host} {claim}`"
        ))
    }

    /// Whether a copy here helps a commit.
    pub fn is_in_service(&self) -> bool {
        self.is_live() && self.stays()
    }

    /// Whether a copy that the rows list here is known to exist, so that another may be given up for it.
    pub fn is_trusted(&self) -> bool {
        self.presence == Presence::Reporting && self.row.inventoried && !self.row.written_off && !self.hangs()
    }

    /// Whether the block manager knows of every copy that it has gained or lost, as of its last report.
    pub fn is_accounted_for(&self) -> bool {
        self.is_trusted() && self.told_all_in.is_some()
    }

    /// Why it is not accounted for, in words for an operator.
    pub fn doubt(&self) -> Option<String> {
        let why = match self.presence {
            _ if self.is_accounted_for() => return None,
            Presence::Down => "is down",
            Presence::Presumed => "has yet to report to the new coordinator",
            Presence::Reporting if self.hangs() => "has a disk that does not answer",
            Presence::Reporting => "is having its copies checked",
        };
        Some(format!("{} {why}", self.name))
    }

    /// The same, if it has not passed a probe that began in `mark` or later.
    pub fn doubt_about_disk(&self, mark: SurveyMark) -> Option<String> {
        let why = "has yet to find its disk in order; if that lasts, see its log";
        (self.probed_in < Some(mark)).then(|| format!("{} {why}", self.name))
    }

    /// Whether it has been down for the whole grace, and is yet to be written off.
    pub fn is_overdue(&self, config: &Config) -> bool {
        !self.is_live() && !self.row.written_off && self.silent_for >= config.grace
    }

    /// Each part of a copy has a page of sums besides.
    fn has_room(&self, block_bytes: u32) -> bool {
        let sums_bytes = block_bytes.div_ceil(PART_BYTES) * PAGE_BYTES;
        self.gauges.free_bytes >= (block_bytes + sums_bytes).next_multiple_of(PAGE_BYTES).into()
    }

    fn takes_copies(&self, block_bytes: u32) -> bool {
        self.is_in_service() && !self.hangs() && self.has_room(block_bytes) && self.disputed_rack().is_none()
    }
}

/// The table of datanodes, and the failure detector that keeps it true.
///
/// Its lock is never held across a wait. It may be held while another part is called, unless that part takes it too.
pub struct Registry {
    context: Arc<Context>,
    table: RwLock<DatanodeTable>,
    /// For each datanode, whether the connection that brought its last report has closed.
    hangups: Mutex<BTreeMap<NodeName, Box<dyn Fn() -> bool + Send>>>,
}

impl Registry {
    pub fn load(context: &Arc<Context>) -> Arc<Self> {
        let table = RwLock::new(DatanodeTable::load(context.view(), context.layout.block_bytes));
        Arc::new(Self { context: context.clone(), table, hangups: Mutex::default() })
    }

    pub fn read(&self) -> RwLockReadGuard<'_, DatanodeTable> {
        self.table.read()
    }

    pub fn write(&self) -> RwLockWriteGuard<'_, DatanodeTable> {
        self.table.write()
    }

    pub fn watch_connection(&self, name: NodeName, has_hung_up: impl Fn() -> bool + Send + 'static) {
        self.hangups.lock().insert(name, Box::new(has_hung_up));
    }

    pub fn unwatch_connection(&self, name: NodeName) {
        self.hangups.lock().remove(&name);
    }

    /// Connections are polled here because a task for each report cost nearly a third of a heartbeat.
    pub async fn detect_failures(self: Arc<Self>) {
        loop {
            self.context.tick().await;
            let mut registry = self.write();
            registry.tick(&self.context.config);
            self.hangups.lock().retain(|&name, has_hung_up| {
                has_hung_up().then(|| registry.mark_down(name, "its connection closed")).is_none()
            });
        }
    }
}

pub struct DatanodeTable {
    block_bytes: u32,
    datanodes: Vec<Datanode>,
    by_name: BTreeMap<NodeName, usize>,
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
}

impl DatanodeTable {
    pub fn load(view: ReadView, block_bytes: u32) -> Self {
        let rows = view.scan(Key::new(Table::Datanode).all());
        let datanodes = rows.map(|(key, row)| Self::inherit(key.parts().take(), row)).collect();
        let mut registry = Self {
            block_bytes,
            datanodes,
            by_name: BTreeMap::new(),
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
        };
        registry.reindex();
        registry
    }

    fn inherit(name: NodeName, row: DatanodeRow) -> Datanode {
        Datanode {
            name,
            site: Self::site(&row.location),
            presence: if row.written_off { Presence::Down } else { Presence::Presumed },
            row,
            gauges: Gauges::UNKNOWN,
            claimed_rack: None,
            told_all_in: None,
            probed_in: None,
            health: HealthVerdict::default(),
            silent_for: Duration::ZERO,
            last_silence: Duration::ZERO,
            report_in_hand: false,
        }
    }

    fn site(location: &Location) -> FailureDomain {
        FailureDomain { rack: FailureDomain::id_of(&location.rack), host: FailureDomain::id_of(&location.host) }
    }

    fn reindex(&mut self) {
        let were_confined = self.confinement_of_takers().is_some();
        let datanodes = &self.datanodes;
        self.by_name = datanodes.iter().enumerate().map(|(index, datanode)| (datanode.name, index)).collect();
        self.takers = (0..datanodes.len()).filter(|&index| datanodes[index].takes_copies(self.block_bytes)).collect();
        let mut distinct = |key: fn(FailureDomain) -> u64| {
            self.takers.sort_by_key(|&index| key(datanodes[index].site));
            self.takers.chunk_by(|&a, &b| key(datanodes[a].site) == key(datanodes[b].site)).count()
        };
        self.taker_racks = distinct(|site| site.rack);
        self.taker_hosts = distinct(|site| site.host);
        self.hosts = datanodes.iter().map(|datanode| datanode.site.host).collect::<BTreeSet<_>>().len();
        self.staying_breadth = Breadth::of_many(datanodes.iter().filter(|it| it.stays()).map(|it| it.site));
        self.whole_breadth = Breadth::of_many(datanodes.iter().filter(|it| !it.row.draining).map(|it| it.site));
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
        let standing = |it: &Datanode| (it.takes_copies(self.block_bytes), it.stays(), it.site);
        let before = standing(datanode);
        change(datanode);
        if before != standing(datanode) {
            self.reindex();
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
        let ignored = u64::MAX >> (self.hosts / hosts_min).max(1).ilog2();
        self.takers().on_hosts(host & !ignored..=host | ignored)
    }

    pub fn mean_fullness(&self) -> f64 {
        self.mean_fullness
    }

    /// How many racks, and how many hosts, have a datanode that takes copies.
    pub fn breadth(&self) -> (usize, usize) {
        (self.taker_racks, self.taker_hosts)
    }

    pub fn write_row(&mut self, draft: &mut Draft, name: NodeName, row: DatanodeRow) {
        draft.set(row_key(name), &row);
        self.set_row(name, row);
    }

    fn set_row(&mut self, name: NodeName, row: DatanodeRow) {
        if self.by_name.contains_key(&name) {
            self.update(name, |datanode| {
                datanode.told_all_in.take_if(|_| !row.inventoried);
                datanode.probed_in.take_if(|_| !row.inventoried);
                (datanode.site, datanode.row) = (Self::site(&row.location), row);
            });
        } else {
            self.datanodes.push(Self::inherit(name, row));
            self.reindex();
        }
    }

    pub fn remove_row(&mut self, draft: &mut Draft, name: NodeName) {
        draft.remove(row_key(name));
        self.datanodes.retain(|datanode| datanode.name != name);
        self.reindex();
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
        silences.select_nth_unstable(middle).1.saturating_sub(config.heartbeat + config.tick)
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
            self.reindex();
        }
    }

    pub fn describe(&self) -> Vec<DatanodeInfo> {
        let describe = |datanode: &Datanode| {
            let Location { addr, host, rack } = datanode.row.location.clone();
            let Gauges { used_bytes, free_bytes, .. } = datanode.gauges;
            DatanodeInfo {
                name: datanode.name,
                addr,
                host,
                rack,
                disputed_rack: datanode.disputed_rack().map(str::to_owned),
                live: datanode.is_live(),
                draining: datanode.row.draining,
                sickness: datanode.sickness(),
                used_bytes,
                free_bytes: if datanode.presence == Presence::Reporting { free_bytes } else { 0 },
            }
        };
        self.all().map(describe).collect()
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
            let incarnation = Incarnation(1);
            let row = DatanodeRow {
                location,
                incarnation,
                inventoried: true,
                draining: false,
                written_off: false,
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
