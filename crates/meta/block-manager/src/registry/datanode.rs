//! What the block manager knows about one datanode, and how far it trusts that datanode's copies.

use std::hash::BuildHasher;
use std::time::Duration;

use pactfs_types::block_manager::{Location, Report, Vitals};
use pactfs_types::datanode::Sickness;
use pactfs_types::{Incarnation, NodeName};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use super::health::HealthVerdict;
use crate::config::Config;

/// What must outlive a coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatanodeRow {
    pub location: Location,
    pub incarnation: Incarnation,
    /// Whether its disk has been compared with the rows since it started or came back. Until then it may be empty.
    pub inventoried: bool,
    pub draining: bool,
    /// It stayed down for the whole grace, so its copies are being taken out of the rows.
    pub written_off: bool,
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

/// A host and its rack, as hashes that are quick to compare.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FailureDomain {
    pub rack: u64,
    pub host: u64,
}

impl FailureDomain {
    pub fn id_of(name: &str) -> u64 {
        FxBuildHasher.hash_one(name)
    }
}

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
        vitals: Vitals { write_time: None, busy_for: Duration::ZERO, lateness: Duration::ZERO },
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
pub struct DatanodeState {
    pub name: NodeName,
    pub row: DatanodeRow,
    pub site: FailureDomain,
    pub presence: Presence,
    pub gauges: Gauges,
    /// The datanode has written a report since this mark that held all its news. `None` until its present process has
    /// sent such a report in this reign.
    pub told_all_in: Option<SurveyMark>,
    pub(super) health: HealthVerdict,
    pub(super) silent_for: Duration,
    /// For how long it had been silent when its last report came.
    pub(super) last_silence: Duration,
    /// It has one report in flight at a time. While that waits for the sequencer, the silence is not the datanode's
    /// fault.
    pub(super) report_in_hand: bool,
}

impl DatanodeState {
    pub fn is_live(&self) -> bool {
        self.presence != Presence::Down
    }

    pub fn sickness(&self) -> Option<Sickness> {
        self.health.sickness.filter(|_| self.is_live())
    }

    fn hangs(&self) -> bool {
        self.sickness() == Some(Sickness::DiskHangs)
    }

    /// Whether a copy here helps a commit.
    pub fn is_in_service(&self) -> bool {
        self.is_live() && !self.row.draining && !self.row.written_off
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

    /// Whether it has been down for the whole grace, and is yet to be written off.
    pub fn is_overdue(&self, config: &Config) -> bool {
        !self.is_live() && !self.row.written_off && self.silent_for >= config.grace
    }

    pub(super) fn takes_copies(&self, block_bytes: u32) -> bool {
        self.is_in_service() && !self.hangs() && self.gauges.free_bytes >= block_bytes.into()
    }
}
