//! Who has held the slots and the memory, and whose tasks have waited, as a downsampled time series of the last day.
//!
//! Every scheduler keeps its own, in memory, by asking the active one. So a standby has it all when it takes over.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use pactfs_job_api::{SchedulerStatus, UserStatus};
use serde::Serialize;

pub const SAMPLE_GAP: Duration = Duration::from_secs(1);
const RECENT_SAMPLES: usize = 1200;
const OLD_SAMPLE_GAP_MS: u64 = 60_000;
/// Two days of them.
const OLD_SAMPLES: usize = 2880;
/// In one sample, and in one chart. The others are added up under the empty name.
const USERS_KEPT: usize = 16;
const USERS_SHOWN: usize = 6;
const SAMPLES_SHOWN: u64 = 600;

#[derive(Default)]
pub struct Occupancy {
    old: VecDeque<OccupancySample>,
    recent: VecDeque<OccupancySample>,
}

#[derive(Clone, Debug, Serialize)]
pub struct OccupancySample {
    at_ms: u64,
    /// What the workers have in all.
    slots: u64,
    memory_bytes: u64,
    users: BTreeMap<String, UserStatus>,
}

impl Occupancy {
    pub fn add(&mut self, at_ms: u64, status: SchedulerStatus) {
        let SchedulerStatus { workers, users, .. } = status;
        let slots = workers.iter().map(|worker| u64::from(worker.slots)).sum();
        let memory_bytes = workers.iter().fold(0, |sum, worker| worker.memory_bytes.saturating_add(sum));
        let sample = OccupancySample { at_ms, slots, memory_bytes, users };
        self.recent.push_back(sample.of_users(&busiest_users([&sample], USERS_KEPT)));
        if self.recent.len() > RECENT_SAMPLES {
            let aged = self.recent.pop_front().expect("it is not empty");
            if self.old.back().is_none_or(|last| aged.at_ms.abs_diff(last.at_ms) >= OLD_SAMPLE_GAP_MS) {
                self.old.push_back(aged);
            }
        }
        if self.old.len() > OLD_SAMPLES {
            self.old.pop_front();
        }
    }

    /// As many as a chart can show, evenly spread.
    pub fn between(&self, from_ms: u64, to_ms: u64) -> Vec<OccupancySample> {
        let step_ms = (to_ms.saturating_sub(from_ms) / SAMPLES_SHOWN).max(1);
        let mut samples = Vec::from_iter(self.old.iter().chain(&self.recent).filter(|it| it.at_ms >= from_ms));
        samples.dedup_by_key(|sample| sample.at_ms / step_ms);
        let shown = busiest_users(samples.iter().copied(), USERS_SHOWN);
        samples.into_iter().map(|sample| sample.of_users(&shown)).collect()
    }
}

impl OccupancySample {
    fn of_users(&self, named: &[&str]) -> Self {
        let mut users = BTreeMap::<String, UserStatus>::new();
        for (name, status) in &self.users {
            let total = users.entry(if named.contains(&&name[..]) { name.clone() } else { String::new() }).or_default();
            total.slots = total.slots.saturating_add(status.slots);
            total.memory_bytes = total.memory_bytes.saturating_add(status.memory_bytes);
            total.tasks_waiting += status.tasks_waiting;
        }
        Self { users, ..*self }
    }
}

fn busiest_users<'a>(samples: impl IntoIterator<Item = &'a OccupancySample>, count: usize) -> Vec<&'a str> {
    let mut totals = BTreeMap::<&str, (u64, u64)>::new();
    for (name, status) in samples.into_iter().flat_map(|sample| &sample.users).filter(|(name, _)| !name.is_empty()) {
        let (slots, waiting) = totals.entry(name).or_default();
        (*slots, *waiting) = (*slots + u64::from(status.slots), *waiting + status.tasks_waiting);
    }
    let mut users = Vec::from_iter(totals);
    users.sort_by_key(|&(_, total)| Reverse(total));
    users.into_iter().take(count).map(|(name, _)| name).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_is_kept_in_bounded_room_and_loses_no_slot_to_the_folding_of_users() {
        const DAY_MS: u64 = 86_400_000;
        let user = |slots: u32| (format!("user{slots}"), UserStatus { slots, ..UserStatus::default() });
        let users = BTreeMap::from_iter((1..=20).map(user));
        let status = SchedulerStatus {
            scripts: Default::default(),
            scheduler: "s".parse().unwrap(),
            cpu_us: 0,
            messages: Default::default(),
            workers: vec![],
            jobs: vec![],
            queues: vec![],
            users,
        };
        let mut occupancy = Occupancy::default();
        (0..3 * DAY_MS).step_by(20_000).for_each(|at_ms| occupancy.add(at_ms, status.clone()));
        assert_eq!((occupancy.old.len(), occupancy.recent.len()), (OLD_SAMPLES, RECENT_SAMPLES));

        let day = occupancy.between(2 * DAY_MS, 3 * DAY_MS);
        assert_eq!((day.len() as u64, day[0].at_ms), (SAMPLES_SHOWN, 2 * DAY_MS));
        assert_eq!((day[0].users.len(), day[0].users["user20"].slots), (USERS_SHOWN + 1, 20));
        assert_eq!(day[0].users.values().map(|user| user.slots).sum::<u32>(), 210);
    }
}
