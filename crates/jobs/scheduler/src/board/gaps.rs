//! What [backfilling](super::backfilling) keeps between steps.

use std::collections::BTreeMap;

use pactfs_host::Instant;
use pactfs_job_api::{Counted, Resources};
use pactfs_types::NodeName;
use rustc_hash::FxHashMap;

use crate::scripts::timetable::{Room, Timetable};

#[derive(Default)]
pub(super) struct Backfill {
    pub timetables: FxHashMap<NodeName, Timetable>,
    pub gaps: BTreeMap<NodeName, Gap>,
    /// All workers that are large enough, by when they will have that room.
    pub rankings: FxHashMap<Room, Vec<NodeName>>,
    pub rankings_expire: Instant,
}

/// The idle room on a reserved worker.
#[derive(PartialEq)]
pub(super) struct Gap {
    pub free: Room,
    pub until_ms: u64,
    /// What may be kept beyond that time.
    pub spare: Room,
}

impl Gap {
    pub fn takes(&self, needs: Resources, counted: &Counted, end_ms: u64) -> bool {
        self.free.holds(needs, counted) && (end_ms <= self.until_ms || self.spare.holds(needs, counted))
    }
}
