//! A time to live for ordinary users' named snapshots: deleting each when its time is up.
//!
//! A snapshot's dates are by the wall clock, which may jump. So one goes only if its age also shows in a calendar of
//! [served time](ServedTime), which never runs fast.

use std::collections::VecDeque;
use std::sync::Arc;

use pactfs_namespace::ReadView;
use pactfs_replica::Deposed;
use pactfs_types::Position;
use pactfs_types::op::NamedSnapshot;
use serde::{Deserialize, Serialize};

use crate::coordinator::Coordinator;
use crate::txn_table::{self, ServedTime};

const ENTRY_GAP_MS: u64 = 3600 * 1000;
/// They reach back further than any snapshot lasts.
const ENTRIES_MAX: usize = 10 * 24;

/// The position that the log had reached in each hour, and when a schedule asked, oldest first.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct PositionCalendar(VecDeque<(ServedTime, Position)>);

impl PositionCalendar {
    pub fn read(view: ReadView<'_>) -> Self {
        view.get(&txn_table::calendar_key()).unwrap_or_default()
    }

    fn is_entry_due(&self, now: ServedTime) -> bool {
        self.0.back().is_none_or(|(last, _)| now.0 >= last.0 + ENTRY_GAP_MS)
    }

    /// The oldest entry makes way, but not one that dates any of `newest_scheduled`: a period may be longer than the calendar.
    pub fn note(&mut self, now: ServedTime, position: Position, newest_scheduled: &[Position]) {
        if self.0.len() > ENTRIES_MAX {
            let is_needed = |at| newest_scheduled.iter().any(|&taken| self.first_after(taken) == Some(at));
            let oldest = (0..self.0.len()).find(|&at| !is_needed(at));
            self.0.remove(oldest.expect("schedules are fewer than entries"));
        }
        self.0.push_back((now, position));
    }

    fn first_after(&self, taken: Position) -> Option<usize> {
        self.0.iter().position(|(_, position)| taken < *position)
    }

    /// The least age of a snapshot of that position. `None` until an entry has been made after it.
    pub fn age_ms(&self, taken: Position, now: ServedTime) -> Option<u64> {
        self.first_after(taken).map(|at| now.0.saturating_sub(self.0[at].0.0))
    }

    fn shows_expired(&self, pin: &NamedSnapshot, now: ServedTime) -> bool {
        self.age_ms(pin.position, now).is_some_and(|age_ms| pin.has_expired(pin.created_ms + age_ms))
    }
}

impl Coordinator {
    pub(crate) async fn expire_snapshots_forever(self: Arc<Self>) -> Result<(), Deposed> {
        loop {
            self.host.sleep(self.config.expiry_pause).await;
            self.remove_abandoned_uploads().await;
            let (store, rows) = (self.store.clone(), self.config.upkeep_rows);
            let (now, wall_ms) = (self.served_time(), self.host.wall_clock().as_millis() as u64);
            let look = move || {
                let view = ReadView::newest(&store);
                let mut calendar = PositionCalendar::read(view);
                let is_over = |pin: &NamedSnapshot| pin.has_expired(wall_ms) && calendar.shows_expired(pin, now);
                let expired = Vec::from_iter(view.named_pins().filter(is_over).take(rows));
                let is_due = calendar.is_entry_due(now);
                if is_due {
                    let newest_scheduled = Vec::from_iter(view.newest_scheduled().into_values().flatten());
                    calendar.note(now, store.applied(), &newest_scheduled);
                }
                (is_due || !expired.is_empty()).then_some((calendar, expired))
            };
            let Some((calendar, expired)) = self.host.blocking(look).await else { continue };
            let expiring = self.pipeline.submit(move |draft| {
                draft.set(txn_table::calendar_key(), &calendar);
                expired.into_iter().for_each(|pin| _ = draft.expire_snapshot(pin));
            });
            expiring.await?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_snapshot_lasts_its_week_of_served_time_and_little_more() {
        let (created_ms, week_ms) = (5, 7 * 24 * ENTRY_GAP_MS);
        let (name, owner, expires_ms) = ("monday".into(), "ada".into(), Some(created_ms + week_ms));
        let pin = NamedSnapshot {
            name,
            position: Position(1000),
            owner,
            created_ms,
            expires_ms,
            only_for: None,
            schedule: None,
        };
        let mut calendar = PositionCalendar::default();
        for hour in 0..2000 {
            let now = ServedTime(hour * ENTRY_GAP_MS);
            calendar.note(now, Position(hour), &[]);
            assert_eq!(calendar.shows_expired(&pin, now), hour > 1000 + 7 * 24, "in hour {hour}");
        }
    }

    #[test]
    fn a_schedules_newest_snapshot_goes_on_ageing_beyond_the_calendars_reach() {
        let (mut calendar, taken) = (PositionCalendar::default(), [Position(10), Position(500)]);
        (0..2000).for_each(|hour| calendar.note(ServedTime(hour * ENTRY_GAP_MS), Position(hour), &taken));
        let ages = taken.map(|it| calendar.age_ms(it, ServedTime(2000 * ENTRY_GAP_MS)).unwrap() / ENTRY_GAP_MS);
        assert_eq!((ages, calendar.0.len()), ([1989, 1499], ENTRIES_MAX + 1));
    }
}
