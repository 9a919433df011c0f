//! Making snapshots on schedule, and *shedding* the oldest of them when disks run short.
//!
//! A snapshot, the deletions that it allows and the note that its period is served are one batch, so a failover neither
//! repeats nor loses one. Both jobs wait while users' commits do, as during a restore. Only this task makes scheduled
//! snapshots, so a list of them that it has read can only have become too long.

use std::sync::Arc;
use std::time::Duration;

use pactfs_namespace::{ReadView, Sheddable, SnapshotAges};
use pactfs_replica::Deposed;
use pactfs_types::block_manager::Space;
use pactfs_types::config::Layout;
use pactfs_types::coordinator::Refusal;
use pactfs_types::op::NamedSnapshot;
use pactfs_types::{ErrorKind, Position};

use super::collector::Collector;
use super::snapshot_expiry::PositionCalendar;
use crate::coordinator::Coordinator;
use crate::txn_table;

const PAUSE: Duration = Duration::from_millis(250);
/// How often snapshots are dated while the clock is set back.
const DATING_PAUSE: Duration = Duration::from_secs(1);
/// Time for pruning to begin freeing what the last snapshot held, before another goes.
const SHEDDING_PAUSE: Duration = Duration::from_secs(5);
/// On disks with no byte free, any gain is over a tenth of what is.
const GAIN_BYTES_MIN: u64 = 64 << 10;
/// How much deferred work a snapshot waits for. Taking a huge tree apart must not hold up a schedule.
const DEFERRED_ROUNDS_MAX: usize = 64;
const ALERT_MS: u64 = 24 * 3600 * 1000;

#[derive(Clone, Copy)]
struct Shortage {
    pinned_bytes: u64,
    /// Older snapshots hold too little of the room.
    spare_before: Position,
}

impl Coordinator {
    pub(super) async fn serve_schedules_forever(self: Arc<Self>, collector: Arc<Collector>) -> Result<(), Deposed> {
        let (mut looked_at, mut shortage) = (self.host.now(), None);
        let mut dating_due = self.host.now();
        loop {
            self.host.sleep(PAUSE).await;
            if self.check_writable().is_err() || self.check_no_rollback().is_err() {
                continue;
            }
            let now_ms = self.host.wall_clock().as_millis() as u64;
            let mut ages = SnapshotAges::new();
            if self.host.now() >= dating_due && ReadView::newest(&self.store).is_clock_set_back(now_ms) {
                ages = self.date_snapshots().await?;
                dating_due = self.host.now() + DATING_PAUSE;
            }
            if ReadView::newest(&self.store).has_schedule_to_serve(now_ms, &ages) {
                // A snapshot keeps the rows and blocks of a removed file that has not been taken apart yet, though it cannot show it.
                collector.do_deferred_work(DEFERRED_ROUNDS_MAX).await?;
                self.serve_schedules(ages).await?;
            }
            if self.host.now() >= looked_at + SHEDDING_PAUSE {
                let before = std::mem::replace(&mut shortage, self.shortage().await);
                // A shortage must last, and what has been deleted already must have stopped making room.
                if let Some((_, now)) =
                    before.zip(shortage).filter(|(before, now)| now.pinned_bytes >= before.pinned_bytes)
                {
                    self.shed_snapshot(now.spare_before).await?;
                }
                looked_at = self.host.now();
            }
        }
    }

    /// Whether a snapshot has been shed within a day.
    pub(crate) fn has_shed_lately(&self) -> bool {
        let now_ms = self.host.wall_clock().as_millis() as u64;
        ReadView::newest(&self.store).schedules().shed_ms.is_some_and(|shed_ms| now_ms.abs_diff(shed_ms) < ALERT_MS)
    }

    /// It stores what the ages are counted by, so that a successor goes on counting however short this reign is.
    async fn date_snapshots(self: &Arc<Self>) -> Result<SnapshotAges, Deposed> {
        let (this, store) = (self.clone(), self.store.clone());
        let newest = self.host.blocking(move || ReadView::newest(&store).newest_scheduled()).await;
        let dating = self.pipeline.submit(move |draft| {
            let (now, mut calendar) = (this.served_time(), PositionCalendar::read(draft.view()));
            txn_table::set_served_time(draft, now);
            let positions = Vec::from_iter(newest.values().flatten().copied());
            if positions.iter().any(|&taken| calendar.age_ms(taken, now).is_none()) {
                calendar.note(now, draft.position(), &positions);
                draft.set(txn_table::calendar_key(), &calendar);
            }
            // A schedule that has no snapshot has none to lose.
            let age_ms = |taken: Option<Position>| taken.map_or(Some(u64::MAX), |it| calendar.age_ms(it, now));
            newest.into_iter().filter_map(|(name, taken)| Some((name, Duration::from_millis(age_ms(taken)?)))).collect()
        });
        dating.await
    }

    async fn serve_schedules(self: &Arc<Self>, ages: SnapshotAges) -> Result<(), Deposed> {
        let (earlier, pins) = (self.scheduled_snapshots().await, self.pins.clone());
        // With no batch in flight, every removal after this position finds the snapshot, and leaves its tombstone.
        let serving = self.pipeline.submit_alone(move |draft| {
            let pin = pins.newest();
            draft.serve_schedules(pin.position(), &earlier, &ages);
            pin
        });
        serving.await.map(drop)
    }

    async fn shed_snapshot(&self, spare_before: Position) -> Result<(), Deposed> {
        let mut scheduled = self.scheduled_snapshots().await;
        scheduled.retain(|it| it.position >= spare_before);
        if scheduled.len() > 1
            && let Some(shed) = self.pipeline.submit(move |draft| draft.shed_snapshot(&scheduled)).await?
        {
            tracing::warn!(snapshot = shed.name, "disks are short of room, so a scheduled snapshot was deleted early");
        }
        Ok(())
    }

    async fn scheduled_snapshots(&self) -> Vec<NamedSnapshot> {
        let store = self.store.clone();
        self.host.blocking(move || ReadView::newest(&store).scheduled_snapshots()).await
    }

    async fn shortage(&self) -> Option<Shortage> {
        // Nothing can be freed while the inheritance is held.
        if self.inheritance.strong_count() > 0 {
            return None;
        }
        // A datanode that is down may bring its room back.
        let known = self.block_manager.space_with_absent();
        let (space, is_room_away) = known.clone().unwrap_or_else(|| (self.block_manager.space(), true));
        let refusal = self.block_manager.check_takers().err();
        let are_full = matches!(refusal, Some(Refusal::Failed(error)) if error.kind == ErrorKind::NoSpace);
        let are_datanodes_short = known.is_some() && would_gain_room(&space, are_full && !is_room_away);
        let row_bytes = self.reserve.row_bytes_to_free();
        if row_bytes.is_none() && !are_datanodes_short {
            return None;
        }
        let (store, (pins, narrow)) = (self.store.clone(), self.pins.all());
        let files = self.file_pins.clone();
        let find = move || Sheddable::find(&store, pins, &narrow, |it| !files.keepers(it).is_empty());
        let sheddable = self.host.blocking(find).await;
        let mut first = row_bytes.and_then(|bytes| sheddable.first_for_rows(bytes.max(GAIN_BYTES_MIN)));
        if first.is_none() && are_datanodes_short {
            first = self.first_for_datanodes(sheddable, &space).await;
        }
        Some(Shortage { pinned_bytes: space.pinned_bytes, spare_before: first? })
    }

    async fn first_for_datanodes(&self, sheddable: Sheddable, space: &Space) -> Option<Position> {
        // A datanode that lacks the room for a whole block takes none.
        let Layout { block_bytes, copies } = self.block_manager.layout();
        let worthwhile =
            worthwhile_bytes(space).max(GAIN_BYTES_MIN).max(block_bytes.into()).saturating_mul(copies.into());
        let disk_bytes = self.block_manager.disk_bytes(sheddable.blocks()).await;
        self.host.blocking(move || sheddable.first_for_blocks(&disk_bytes, worthwhile)).await
    }
}

/// Whether the datanodes are short of room, and enough may be pinned to make a difference.
fn would_gain_room(space: &Space, are_full: bool) -> bool {
    let free_bytes = space.free_bytes.saturating_add(space.awaiting_reclaim_bytes);
    let is_low = free_bytes < space.used_bytes.saturating_add(space.free_bytes) / 20;
    (are_full || is_low) && space.pinned_bytes > worthwhile_bytes(space)
}

fn worthwhile_bytes(space: &Space) -> u64 {
    space.awaiting_reclaim_bytes.max(space.free_bytes.saturating_add(space.awaiting_reclaim_bytes) / 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_snapshot_is_shed_if_there_is_room_or_room_is_coming_or_little_would_be_gained() {
        let sheds = |free_bytes, pinned_bytes, awaiting_reclaim_bytes, are_full| {
            let used_bytes = 1000 - free_bytes;
            let space = Space { free_bytes, used_bytes, pinned_bytes, awaiting_reclaim_bytes, ..Space::default() };
            would_gain_room(&space, are_full)
        };
        assert!(sheds(40, 100, 0, false) && sheds(300, 100, 0, true));
        assert!(!sheds(60, 100, 0, false) && !sheds(40, 100, 20, false) && !sheds(40, 3, 0, false));
        assert!(!sheds(0, 0, 0, true) && !sheds(0, 100, 200, true));
    }
}
