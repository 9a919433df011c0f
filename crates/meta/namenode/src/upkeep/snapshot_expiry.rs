//! A time to live for ordinary users' named snapshots: deleting each when its time is up.
//!
//! A snapshot's dates are by the wall clock, which may jump. So one goes only if its age also shows in a calendar of
//! [served time](ServedTime), which never runs fast.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use pactfs_namespace::ReadView;
use pactfs_replica::Deposed;
use pactfs_types::Position;
use pactfs_types::op::NamedSnapshot;
use serde::{Deserialize, Serialize};

use crate::coordinator::Coordinator;
use crate::txn_table::{self, ServedTime};

const PAUSE: Duration = Duration::from_secs(60);
const ENTRY_GAP_MS: u64 = 3600 * 1000;
/// They reach back further than any snapshot lasts.
const ENTRIES_MAX: usize = 10 * 24;

/// The position that the log had reached in each hour, oldest first.
#[derive(Default, Serialize, Deserialize)]
struct PositionCalendar(VecDeque<(ServedTime, Position)>);

impl PositionCalendar {
    /// Returns whether an entry was due.
    fn note(&mut self, now: ServedTime, position: Position) -> bool {
        let is_due = self.0.back().is_none_or(|(last, _)| now.0 >= last.0 + ENTRY_GAP_MS);
        if is_due {
            self.0.drain(..self.0.len().saturating_sub(ENTRIES_MAX));
            self.0.push_back((now, position));
        }
        is_due
    }

    fn shows_expired(&self, pin: &NamedSnapshot, now: ServedTime) -> bool {
        let taken_by = self.0.iter().find(|(_, position)| pin.position < *position);
        taken_by.is_some_and(|(taken_by, _)| pin.has_expired(pin.created_ms + now.0.saturating_sub(taken_by.0)))
    }
}

impl Coordinator {
    pub(crate) async fn expire_snapshots_forever(self: Arc<Self>) -> Result<(), Deposed> {
        loop {
            self.host.sleep(PAUSE).await;
            let (store, rows) = (self.store.clone(), self.config.upkeep_rows);
            let (now, wall_ms) = (self.served_time(), self.host.wall_clock().as_millis() as u64);
            let look = move || {
                let view = ReadView::newest(&store);
                let mut calendar: PositionCalendar = view.get(&txn_table::calendar_key()).unwrap_or_default();
                let is_over = |pin: &NamedSnapshot| pin.has_expired(wall_ms) && calendar.shows_expired(pin, now);
                let expired = Vec::from_iter(view.named_pins().filter(is_over).take(rows));
                (calendar.note(now, store.applied()) || !expired.is_empty()).then_some((calendar, expired))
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
            calendar.note(now, Position(hour));
            assert_eq!(calendar.shows_expired(&pin, now), hour > 1000 + 7 * 24, "in hour {hour}");
        }
    }
}
