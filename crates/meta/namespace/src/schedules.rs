//! The row of snapshot schedules, and the snapshots that the coordinator makes and deletes by it.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_types::op::NamedSnapshot;
use pactfs_types::schedules::{Schedule, Schedules, scheduled_name};
use pactfs_types::{Format, Position};

use crate::rows::key::{Key, Table};
use crate::rows::view::ReadView;
use crate::sequencer::{Draft, ROOT_OWNER};

/// So that a schedule with a long period does not miss a whole one.
const LATENESS_MS_MAX: u64 = 2 * 24 * 3600 * 1000;

/// By schedule, the least age that its newest snapshot has by monotonic clocks. It is needed only while the clock is set back.
pub type SnapshotAges = BTreeMap<String, Duration>;

/// Whether the clock is a period or more before the one that was last served.
fn is_set_back(schedule: &Schedule, now_ms: u64) -> bool {
    now_ms < schedule.served_ms && schedule.is_due(now_ms)
}

/// Each snapshot costs the oldest, and following a clock back makes two: one now, and one when a namenode whose clock is ahead
/// takes over. So the next snapshot must be a period late, as timed by monotonic clocks.
fn is_to_be_served(schedule: &Schedule, now_ms: u64, age: Option<&Duration>) -> bool {
    let every_ms = schedule.cadence.every_ms;
    let wait = Duration::from_millis(every_ms.saturating_add(every_ms.min(LATENESS_MS_MAX)));
    schedule.is_due(now_ms) && (!is_set_back(schedule, now_ms) || age.is_some_and(|age| *age >= wait))
}

pub(crate) fn schedules_key() -> Key {
    Key::new(Table::Setting).with(1_u8)
}

impl ReadView<'_> {
    pub fn schedules(self) -> Schedules {
        self.get(&schedules_key()).unwrap_or_default()
    }

    pub fn is_clock_set_back(self, now_ms: u64) -> bool {
        self.schedules().by_name.values().any(|it| is_set_back(it, now_ms))
    }

    pub fn has_schedule_to_serve(self, now_ms: u64, ages: &SnapshotAges) -> bool {
        self.schedules().by_name.iter().any(|(name, it)| is_to_be_served(it, now_ms, ages.get(name)))
    }

    /// Oldest first, by position and not by any clock. Those of a schedule that has been removed do not count.
    pub fn scheduled_snapshots(self) -> Vec<NamedSnapshot> {
        let schedules = self.schedules();
        let mut snapshots = Vec::from_iter(self.named_pins().filter(|pin| is_scheduled(pin, &schedules)));
        snapshots.sort_by_key(|pin| pin.position);
        snapshots
    }

    /// Each schedule, with the position of its newest snapshot if it has any.
    pub fn newest_scheduled(self) -> BTreeMap<String, Option<Position>> {
        let mut newest = BTreeMap::from_iter(self.schedules().by_name.into_keys().map(|name| (name, None)));
        newest.extend(self.scheduled_snapshots().into_iter().filter_map(|it| Some((it.schedule?, Some(it.position)))));
        newest
    }
}

fn is_scheduled(pin: &NamedSnapshot, schedules: &Schedules) -> bool {
    pin.schedule.as_ref().is_some_and(|name| schedules.by_name.contains_key(name))
}

impl Draft {
    /// For a filesystem that has just been made. An earlier format has no schedules.
    pub fn found_schedules(&mut self) {
        if self.format >= Format(4) {
            self.set(schedules_key(), &Schedules::hourly(self.now_ms()));
        }
    }

    /// Names `position`, which must stay pinned until this batch is sealed, for each schedule that is due. It deletes those
    /// of the [`earlier`](ReadView::scheduled_snapshots) snapshots that such a schedule then no longer keeps.
    pub fn serve_schedules(&mut self, position: Position, earlier: &[NamedSnapshot], ages: &SnapshotAges) {
        let (mut schedules, now_ms) = (self.view().schedules(), self.now_ms());
        let due = schedules.by_name.iter_mut().filter(|(name, it)| is_to_be_served(it, now_ms, ages.get(*name)));
        for (name, schedule) in due {
            schedule.serve(now_ms);
            let own = earlier.iter().rev().filter(|pin| pin.schedule.as_ref() == Some(name));
            own.skip(schedule.cadence.keep as usize - 1).for_each(|pin| _ = self.expire_snapshot(pin.clone()));
            self.add_snapshot(NamedSnapshot {
                name: self.free_name(&scheduled_name(name, now_ms)),
                position,
                owner: ROOT_OWNER.to_owned(),
                created_ms: now_ms,
                expires_ms: None,
                only_for: None,
                schedule: Some(name.clone()),
            });
        }
        self.set_schedules(&schedules);
    }

    /// Deletes the first of these scheduled snapshots for lack of room, and returns it, unless no later one would be left.
    pub fn shed_snapshot(&mut self, scheduled: &[NamedSnapshot]) -> Option<NamedSnapshot> {
        let [oldest, .., newest] = scheduled else { return None };
        let leaves_newest = self.view().named_pin(&newest.name).as_ref() == Some(newest);
        (leaves_newest && is_scheduled(oldest, &self.view().schedules()) && self.expire_snapshot(oldest.clone())).then(
            || {
                self.set_schedules(&Schedules { shed_ms: Some(self.now_ms()), ..self.view().schedules() });
                oldest.clone()
            },
        )
    }

    /// Anybody may take a name, which must not stop a schedule.
    fn free_name(&self, wanted: &str) -> String {
        let mut names = [wanted.to_owned()].into_iter().chain((2..).map(|number| format!("{wanted}.{number}")));
        names.find(|name| self.view().named_pin(name).is_none()).expect("snapshots are fewer than numbers")
    }

    fn set_schedules(&mut self, schedules: &Schedules) {
        self.set(schedules_key(), schedules);
        self.authors.forget(&schedules_key());
    }

    fn now_ms(&self) -> u64 {
        u64::try_from(self.now_ns / 1_000_000).unwrap_or(0)
    }
}
