//! One datanode as the block manager knows it: its row, what it last said, and how far it may be counted on.

use std::time::Duration;

use pactfs_types::block_manager::{HostOrRack, Location, Report, Vitals};
use pactfs_types::datanode::{DatanodeInfo, PART_BYTES, Sickness};
use pactfs_types::{Incarnation, NodeName};
use serde::{Deserialize, Serialize};

use crate::config::Config;
use crate::health::HealthVerdict;
use crate::topology::FailureDomain;

/// The unit in which a datanode uses its disk.
const PAGE_BYTES: u32 = 4096;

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
    /// What it last said, for coordinators that never hear from it. Until it is written off the free room is rounded up.
    #[serde(with = "pactfs_types::format::Since::<7>")]
    pub last_room: Option<DiskRoom>,
}

/// Since format 7.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskRoom {
    pub used_bytes: u64,
    pub free_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    /// Inherited from the last coordinator, and not heard from yet.
    Presumed,
    Reporting,
    Down,
}

/// How far a maintenance has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Leave {
    /// The blocks that it would leave are being checked.
    Asked,
    Granted,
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
    pub(super) const UNKNOWN: Self = Self {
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
            scrub_age: None,
            has_unreadable_segments: false,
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

    /// For the row. It errs towards more free room, so that no snapshot is shed for its sake.
    pub fn rounded_room(self, block_bytes: u32) -> DiskRoom {
        DiskRoom {
            used_bytes: self.used_bytes,
            free_bytes: self.free_bytes.saturating_add(self.slack_bytes(block_bytes)),
        }
    }

    /// How far the free room may move either way before the row is written again.
    fn slack_bytes(self, block_bytes: u32) -> u64 {
        (self.free_bytes / 16).max(u64::from(block_bytes) / 4)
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
    /// That of its machine or its rack.
    pub leave: Option<Leave>,
    /// The rack that its last report named, if any.
    pub(super) claimed_rack: Option<String>,
    /// Since this mark it has written a report that left nothing untold. `None` until this process has, in this reign.
    pub told_all_in: Option<SurveyMark>,
    /// Since this mark it has probed its disk, and told what it found.
    pub(super) probed_in: Option<SurveyMark>,
    pub(super) health: HealthVerdict,
    pub(super) silent_for: Duration,
    /// For how long it had been silent when its last report came.
    pub(super) last_silence: Duration,
    /// It has one report in flight at a time, so while that waits for the sequencer the silence is ours.
    pub(super) report_in_hand: bool,
}

impl Datanode {
    pub fn is_live(&self) -> bool {
        self.presence != Presence::Down
    }

    /// `None` if this coordinator has not heard it.
    pub fn reported_room(&self) -> Option<DiskRoom> {
        let room = |Gauges { used_bytes, free_bytes, .. }| DiskRoom { used_bytes, free_bytes };
        Some(room(self.gauges)).filter(|&it| it != room(Gauges::UNKNOWN))
    }

    /// The row counts only after the grace, since a cluster may have been stopped in order to give it more room.
    pub fn last_room(&self) -> Option<DiskRoom> {
        self.reported_room().or(self.row.last_room.filter(|_| self.row.written_off))
    }

    /// Whether its row says less than it has free, or much more.
    pub fn has_outdated_room(&self, block_bytes: u32) -> bool {
        let (free_bytes, recorded) = (self.gauges.free_bytes, self.row.last_room);
        let close = free_bytes..=free_bytes.saturating_add(2 * self.gauges.slack_bytes(block_bytes));
        self.presence == Presence::Reporting && recorded.is_none_or(|it| !close.contains(&it.free_bytes))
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

    /// Whether it may be switched off at any moment, so that it gets no copies, and none is given up for one of its own.
    pub fn is_in_maintenance(&self) -> bool {
        self.leave.is_some()
    }

    pub fn is_in(&self, place: &HostOrRack) -> bool {
        place.includes(&self.row.location.host, &self.row.location.rack)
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

    /// Whether a piece of a block may be given up for the one that is here.
    pub fn may_be_counted_on(&self) -> bool {
        self.is_trusted() && !self.is_in_maintenance()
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

    /// Whether it has been down for the whole grace without leave, and is yet to be written off.
    pub fn is_overdue(&self, config: &Config) -> bool {
        !self.is_live()
            && !self.row.written_off
            && self.silent_for >= config.grace
            && self.leave != Some(Leave::Granted)
    }

    /// Each part of a copy has a page of sums besides.
    pub(super) fn has_room(&self, block_bytes: u32) -> bool {
        let sums_bytes = block_bytes.div_ceil(PART_BYTES) * PAGE_BYTES;
        self.gauges.free_bytes >= (block_bytes + sums_bytes).next_multiple_of(PAGE_BYTES).into()
    }

    /// Whether it takes copies for as long as it has room.
    pub fn is_open_to_copies(&self) -> bool {
        self.is_in_service() && !self.is_in_maintenance() && !self.hangs() && self.disputed_rack().is_none()
    }

    pub(super) fn takes_copies(&self, block_bytes: u32) -> bool {
        self.is_open_to_copies() && self.has_room(block_bytes)
    }

    pub fn describe(&self, placement_group: u64, fetching: bool) -> DatanodeInfo {
        let Location { addr, host, rack } = self.row.location.clone();
        let Gauges { used_bytes, free_bytes, .. } = self.gauges;
        DatanodeInfo {
            name: self.name,
            addr,
            host,
            rack,
            placement_group,
            disputed_rack: self.disputed_rack().map(str::to_owned),
            live: self.is_live(),
            draining: self.row.draining,
            sickness: self.sickness(),
            used_bytes,
            free_bytes: if self.presence == Presence::Reporting { free_bytes } else { 0 },
            in_maintenance: self.is_in_maintenance(),
            fetching,
            scrub_age_ms: self.gauges.vitals.scrub_age.map(|age| age.as_millis() as u64),
        }
    }

    pub(super) fn inherit(name: NodeName, row: DatanodeRow) -> Self {
        Self {
            name,
            site: Self::site(&row.location),
            presence: if row.written_off { Presence::Down } else { Presence::Presumed },
            row,
            gauges: Gauges::UNKNOWN,
            leave: None,
            claimed_rack: None,
            told_all_in: None,
            probed_in: None,
            health: HealthVerdict::default(),
            silent_for: Duration::ZERO,
            last_silence: Duration::ZERO,
            report_in_hand: false,
        }
    }

    pub(super) fn site(location: &Location) -> FailureDomain {
        FailureDomain { rack: FailureDomain::id_of(&location.rack), host: FailureDomain::id_of(&location.host) }
    }
}
