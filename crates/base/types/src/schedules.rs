//! Schedules, by which the coordinator makes named snapshots and deletes the oldest of them.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use crate::{Error, Result, check_name};

pub const SCHEDULES_MAX: usize = 16;
/// For all schedules together. Every pin slows pruning.
pub const SCHEDULED_SNAPSHOTS_MAX: u64 = 1000;
const SCHEDULE_NAME_BYTES_MAX: usize = 64;
const PERIOD_MS_MIN: u64 = 1000;

/// All of a cluster's, which are one row. Since format 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedules {
    pub by_name: BTreeMap<String, Schedule>,
    /// When a scheduled snapshot was last deleted early, for lack of room.
    pub shed_ms: Option<u64>,
}

/// Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    pub cadence: Cadence,
    /// When the last period began that needs no more snapshots, since 1970.
    pub served_ms: u64,
}

/// Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cadence {
    pub every_ms: u64,
    pub keep: u32,
}

impl Schedules {
    /// What a deployed cluster begins with. An empty filesystem needs no snapshot, so the first is due in an hour.
    pub fn hourly(now_ms: u64) -> Self {
        // An odd time is no multiple of the period, which tells this schedule from one that was set.
        let schedule = Schedule { cadence: Cadence { every_ms: 3600 * 1000, keep: 24 }, served_ms: now_ms | 1 };
        Self { by_name: [("hourly".to_owned(), schedule)].into(), shed_ms: None }
    }

    /// A schedule that is new, has a new period, or is the [first](Self::hourly), is due at once. Setting one again is not
    /// enough, since each snapshot costs the oldest.
    pub fn set(&mut self, name: &str, cadence: Cadence) -> Result<()> {
        check_name(name)?;
        if name.len() > SCHEDULE_NAME_BYTES_MAX || name.starts_with('.') {
            let why = format!("a schedule's name has at most {SCHEDULE_NAME_BYTES_MAX} bytes, and no dot at its start");
            return Err(Error::invalid(why));
        }
        if cadence.every_ms < PERIOD_MS_MIN || cadence.keep == 0 {
            return Err(Error::invalid("a schedule needs a period of at least a second, and must keep a snapshot"));
        }
        let others = Vec::from_iter(self.by_name.iter().filter(|(other, _)| *other != name).map(|(_, it)| it.cadence));
        let kept: u64 = others.iter().chain([&cadence]).map(|it| u64::from(it.keep)).sum();
        if others.len() >= SCHEDULES_MAX || kept > SCHEDULED_SNAPSHOTS_MAX {
            return Err(Error::invalid(format!(
                "there may be {SCHEDULES_MAX} schedules, which together keep at most {SCHEDULED_SNAPSHOTS_MAX} snapshots"
            )));
        }
        let same_period = self.by_name.get(name).filter(|old| old.cadence.every_ms == cadence.every_ms);
        let served_ms = same_period.filter(|old| old.is_on_multiples()).map_or(0, |old| old.served_ms);
        self.by_name.insert(name.to_owned(), Schedule { cadence, served_ms });
        Ok(())
    }
}

impl Schedule {
    /// Whether it has been set, and has made no snapshot since.
    pub fn awaits_first(&self) -> bool {
        self.served_ms == 0
    }

    /// Whether its periods count from 1970. The first of those is recorded as beginning at 1.
    fn is_on_multiples(&self) -> bool {
        self.served_ms == 1 || self.served_ms.is_multiple_of(self.cadence.every_ms)
    }

    /// A clock that has jumped, either way and however far, makes one snapshot due.
    pub fn is_due(&self, now_ms: u64) -> bool {
        self.awaits_first() || now_ms.abs_diff(self.served_ms) >= self.cadence.every_ms
    }

    /// Lateness does not add up, and periods that were missed are not made up for.
    pub fn serve(&mut self, now_ms: u64) {
        let late_ms = now_ms.saturating_sub(self.served_ms) % self.cadence.every_ms;
        self.served_ms = (now_ms - late_ms).max(1);
    }
}

/// Such as `hourly-2027-01-09-130000`, in UTC. It has no colon, which `scp` and `rsync` would take for a host's.
pub fn scheduled_name(schedule: &str, now_ms: u64) -> String {
    let time = humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_millis(now_ms));
    format!("{schedule}-{}", time.to_string().replace('T', "-").replace([':', 'Z'], ""))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn setting_the_first_schedule_makes_it_due_but_setting_it_again_does_not() {
        for now_ms in [7_200_000, 7_200_001, 7_654_320] {
            let mut schedules = Schedules::hourly(now_ms);
            let cadence = schedules.by_name["hourly"].cadence;
            assert!(!schedules.by_name["hourly"].is_due(now_ms));
            schedules.set("hourly", cadence).unwrap();
            assert!(schedules.by_name["hourly"].awaits_first());
            schedules.by_name.get_mut("hourly").unwrap().serve(now_ms);
            schedules.set("hourly", cadence).unwrap();
            assert!(!schedules.by_name["hourly"].is_due(now_ms));
        }
    }

    #[test]
    fn each_period_gets_one_snapshot_and_so_does_each_jump_of_the_clock() {
        let mut schedule = Schedule { cadence: Cadence { every_ms: 1000, keep: 1 }, served_ms: 0 };
        let times = [5300, 5999, 6400, 7000, 6900, 7500, 90_100, 90_900, 8200, 9100, 9200];
        let due = times.into_iter().filter(|&now| schedule.is_due(now).then(|| schedule.serve(now)).is_some());
        assert_eq!(Vec::from_iter(due), [5300, 6400, 7000, 90_100, 8200, 9200]);
        assert_eq!(scheduled_name("hourly", 86_400_000 + 3_723_999), "hourly-1970-01-02-010203");
    }
}
