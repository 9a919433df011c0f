//! Admission control by disk space: a reserve on the namenodes' disks for removals and the system's upkeep.
//!
//! A removal is a commit like any other, so on a full disk it could not be made, and nobody could free anything. The
//! coordinator therefore asks the members each second how much room they have, and charges each commit against that
//! until it asks again. It goes by the second roomiest, since two members can go on alone: one whose disk is smaller, or
//! is filled by something else, is evicted as before and stops nobody. A namenode that is silent, or is no member, lends
//! no room. But if it may have some, a commit waits for it before it is refused.
//!
//! Its first quarter is [shared among the users](crate::last_room), so that one who fills the disks does not stop the others.
//!
//! A removal of what a pin still sees frees nothing, and takes room for the old versions. It may use half of the reserve,
//! which leaves the rest for deleting the snapshot. Taking removed trees apart stops sooner, so that it leaves room to remove more.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::Duration;

use futures::future::{join, join_all};
use pactfs_audit::AuditLog;
use pactfs_host::{Disk, Host, Instant, Network};
use pactfs_namespace::{ReadView, Transaction};
use pactfs_replica::Leadership;
use pactfs_store::Store;
use pactfs_types::config::NamenodeAddress;
use pactfs_types::coordinator::{Request, Response, Room};
use pactfs_types::{Error, NodeName, Position, User};
use parking_lot::Mutex;

use crate::last_room::LastRoom;
use crate::namenode_channels::NamenodeChannels;
use crate::pins::Pins;

/// On a small disk it is a quarter.
const RESERVE_BYTES_MAX: i64 = 1 << 30;
/// About the most disk that a byte of a batch takes: in the log, in half-empty pages, and as the version that it replaces.
const DISK_BYTES_PER_BYTE: i64 = 4;
/// What removing a row may take while its old version is kept: a new copy of its page. Each KiB of a note counts as a row.
const REMOVED_ROW_BYTES: i64 = 4 << 10;
/// What the log takes at a time, which upkeep must always leave it.
const LOG_BYTES: i64 = 1 << 20;
/// No step of folding adds more bytes of rows than this.
const FOLD_STEP_BYTES_MAX: usize = 256 << 10;
const MEASURE_EVERY: Duration = Duration::from_secs(1);
const UNLIMITED: i64 = i64::MAX / 2;

pub(crate) struct DiskReserve {
    host: Host,
    me: NodeName,
    disk: Arc<dyn Disk>,
    store: Store,
    audit_log: Arc<AuditLog>,
    pub namenodes: NamenodeChannels,
    /// All that commits have ever been charged.
    charged: AtomicI64,
    /// How far `charged` may go before the reserve would be touched.
    charged_max: AtomicI64,
    /// How far it may go for users who have not had their share of `last_room`.
    last_charged_max: AtomicI64,
    last_room: Mutex<LastRoom>,
    /// Whether there could be room, if those that are silent or no members were to take part.
    may_find_room: AtomicBool,
    /// Whether there would be, if enough rows were freed.
    can_free_room: AtomicBool,
    upkeep: Mutex<Upkeep>,
    /// Held during a measurement.
    measured: tokio::sync::Mutex<Measured>,
}

#[derive(Default)]
struct Measured {
    began: Instant,
    /// Each member's last answer, and what had been charged by then.
    answers: BTreeMap<NodeName, (Room, i64)>,
}

#[derive(Default)]
struct Upkeep {
    room_bytes: i64,
    /// For removals that free nothing.
    pinned_room_bytes: i64,
    /// For when no pin sees what is taken apart, which then frees as much as it takes.
    unpinned_room_bytes: i64,
    /// For each round, the batch before it and what it may take. No measurement shows that until it is flushed.
    unflushed: Vec<(Position, i64)>,
    /// Those of them that are removals which free nothing.
    unflushed_pinned: Vec<(Position, i64)>,
}

impl Upkeep {
    fn take(&mut self, bytes: i64, applied: Position) {
        self.room_bytes -= bytes;
        self.unpinned_room_bytes -= bytes;
        self.unflushed.push((applied, bytes));
    }

    fn take_for_removal(&mut self, bytes: i64, applied: Position) {
        self.take(bytes, applied);
        self.pinned_room_bytes -= bytes;
        self.unflushed_pinned.push((applied, bytes));
    }

    /// Takes as many rows as `room_bytes` allows, up to `rows_max`.
    fn admit(&mut self, room_bytes: i64, rows_max: usize, applied: Position) -> Option<usize> {
        let rows = (room_bytes / REMOVED_ROW_BYTES).min(rows_max as i64);
        (rows > 0).then(|| {
            self.take(rows * REMOVED_ROW_BYTES, applied);
            rows as usize
        })
    }

    fn note_room(&mut self, measured: impl Fn(fn(&Room) -> i64) -> i64, flushed: Position) {
        let [unflushed_bytes, unflushed_pinned_bytes] =
            [&mut self.unflushed, &mut self.unflushed_pinned].map(|taken| {
                taken.retain(|&(before, _)| before >= flushed);
                taken.iter().map(|(_, bytes)| bytes).sum::<i64>()
            });
        self.room_bytes = measured(|room| room.upkeep_bytes) - unflushed_bytes;
        self.pinned_room_bytes = measured(|room| room.pinned_bytes) - unflushed_pinned_bytes;
        self.unpinned_room_bytes = measured(|room| room.unpinned_bytes) - unflushed_bytes;
    }
}

impl DiskReserve {
    pub fn new(
        host: &Host,
        network: &Arc<dyn Network>,
        me: NodeName,
        disk: Arc<dyn Disk>,
        store: Store,
        audit_log: Arc<AuditLog>,
    ) -> Self {
        Self {
            host: host.clone(),
            me,
            disk,
            store,
            audit_log,
            namenodes: NamenodeChannels::new(host, network),
            charged: AtomicI64::new(0),
            charged_max: AtomicI64::new(UNLIMITED),
            last_charged_max: AtomicI64::new(UNLIMITED),
            last_room: Mutex::default(),
            may_find_room: AtomicBool::new(false),
            can_free_room: AtomicBool::new(false),
            upkeep: Mutex::new(Upkeep {
                room_bytes: UNLIMITED,
                pinned_room_bytes: UNLIMITED,
                unpinned_room_bytes: UNLIMITED,
                ..Upkeep::default()
            }),
            measured: Default::default(),
        }
    }

    /// Whether `transaction` must be refused, as far as we know.
    pub fn is_short_for(&self, transaction: &Transaction, pins: &Pins) -> bool {
        self.need(transaction, pins).is_err()
    }

    /// Whether it must be refused only because some namenode is silent, or is no member; or because earlier removals, or
    /// another user's larger changes, may still count for the most that they could take. The next flush corrects that.
    pub fn is_worth_waiting_for(&self, transaction: &Transaction, pins: &Pins) -> bool {
        let awaits_flush = || match transaction.only_frees() {
            true => !self.upkeep.lock().unflushed_pinned.is_empty(),
            false => self.last_room.lock().is_outdone(&transaction.user().name, cost(transaction), self.host.now()),
        };
        self.is_short_for(transaction, pins) && (self.may_find_room.load(Ordering::Relaxed) || awaits_flush())
    }

    /// Call this in the sequencer, for a transaction that is about to commit.
    pub fn charge(&self, transaction: &Transaction, pins: &Pins) -> Result<(), Error> {
        let pinned_bytes = self.need(transaction, pins)?;
        if pinned_bytes > 0 {
            self.upkeep.lock().take_for_removal(pinned_bytes, self.store.applied());
        }
        match transaction.only_frees() {
            true => self.charge_bytes(transaction.written_bytes()),
            false => self.charge_growth(transaction.user(), transaction.written_bytes()),
        }
        Ok(())
    }

    pub fn charge_growth(&self, user: &User, row_bytes: usize) {
        if !user.is_node() && self.is_short_of(row_bytes) {
            self.last_room.lock().take(&user.name, row_bytes as i64 * DISK_BYTES_PER_BYTE, self.host.now());
        }
        self.charge_bytes(row_bytes);
    }

    /// What it takes of the room for removals that free nothing, unless it must be refused.
    fn need(&self, transaction: &Transaction, pins: &Pins) -> Result<i64, Error> {
        if !transaction.has_writes() || transaction.user().is_node() || !self.is_short_of(transaction.written_bytes()) {
            return Ok(0);
        }
        if !transaction.only_frees() {
            let left_bytes = self.last_charged_max.load(Ordering::Relaxed) - self.charged.load(Ordering::Relaxed);
            let has_share = self.last_room.lock().admits(&transaction.user().name, cost(transaction), left_bytes);
            return if has_share { Ok(0) } else { Err(Error::namenodes_full()) };
        }
        // A truncation that becomes a patch frees nothing until it is folded, which waits for room.
        let patch_bytes = transaction.patched_files_edited() as i64 * REMOVED_ROW_BYTES;
        let room_bytes = self.upkeep.lock().pinned_room_bytes - patch_bytes;
        if patch_bytes > 0 && room_bytes < 0 {
            return Err(Error::namenodes_full());
        }
        let Some(pinned) = self.newest_pin(pins, transaction.snapshot()) else { return Ok(patch_bytes) };
        let (kept, freed): (Vec<_>, Vec<_>) = transaction.rows_given_up().partition(|(written, _)| *written <= pinned);
        let cost = |rows: &[(Position, usize)]| -> i64 {
            rows.iter().map(|(_, bytes)| (1 + *bytes as i64 / 1024) * REMOVED_ROW_BYTES).sum()
        };
        match cost(&kept) {
            bytes if bytes <= cost(&freed) => Ok(patch_bytes),
            bytes if bytes <= room_bytes => Ok(patch_bytes + bytes),
            _ => Err(Error::namenodes_full_for_removal()),
        }
    }

    fn newest_pin(&self, pins: &Pins, besides: Position) -> Option<Position> {
        let named = ReadView::newest(&self.store).named_pins().map(|named| named.position);
        named.chain(pins.newest_lasting_besides(besides)).max()
    }

    /// Whether rows of this many bytes would have to come out of the reserve.
    pub fn is_short_of(&self, row_bytes: usize) -> bool {
        let cost = row_bytes as i64 * DISK_BYTES_PER_BYTE;
        self.charged.load(Ordering::Relaxed) + cost > self.charged_max.load(Ordering::Relaxed)
    }

    /// Folding and compaction may not use the reserve. A row that they replace takes more room than before, while a pin sees it.
    pub fn admit_rewrite(&self, row_bytes: impl Fn(Option<Position>) -> usize, pins: &Pins) -> bool {
        // There may be thousands of pins to look through, so while room is plentiful every row counts as seen.
        let mut bytes = row_bytes(Some(Position::NEWEST));
        if self.is_short_of(bytes) {
            bytes = row_bytes(self.newest_pin(pins, Position::NEWEST));
        }
        let has_room = bytes == 0 || !self.is_short_of(bytes);
        self.charge_bytes(if has_room { bytes } else { 0 });
        has_room
    }

    /// Folding adds rows, and may not use the reserve. A commit must not wait for it then.
    pub fn stops_folding(&self) -> bool {
        self.is_short_of(FOLD_STEP_BYTES_MAX)
    }

    /// The bytes of rows that must be freed to be sure of leaving the reserve. `None` if it has not been reached, if a namenode
    /// that is silent or no member could bring room, or if no rows would be enough, as when something else has filled the disks.
    pub fn row_bytes_to_free(&self) -> Option<u64> {
        let lacking = self.charged.load(Ordering::Relaxed) - self.charged_max.load(Ordering::Relaxed);
        let is_the_way_out = self.can_free_room.load(Ordering::Relaxed) && !self.may_find_room.load(Ordering::Relaxed);
        // A row may take several times its bytes, but only those are sure to come back.
        (lacking > 0 && is_the_way_out).then_some(lacking as u64)
    }

    /// For rows that are written whatever room there is.
    pub fn charge_bytes(&self, row_bytes: usize) {
        self.charged.fetch_add(row_bytes as i64 * DISK_BYTES_PER_BYTE, Ordering::Relaxed);
    }

    /// Taking a removed tree apart frees nothing while a snapshot sees it, and takes room for its old versions.
    /// Says how many rows the next round may take, if any. The database never gives back what it has grown by, so a
    /// round that went beyond the room could leave too little for any commit, for good.
    pub fn admit_upkeep(&self, rows_max: usize, pins: &Pins) -> Option<usize> {
        let is_short = self.upkeep.lock().room_bytes < REMOVED_ROW_BYTES;
        // The rest of the reserve is kept for deleting a snapshot, so with none it may be used.
        let may_use_rest = is_short && self.newest_pin(pins, Position::NEWEST).is_none();
        let mut upkeep = self.upkeep.lock();
        let room_bytes = if may_use_rest { upkeep.unpinned_room_bytes } else { upkeep.room_bytes };
        upkeep.admit(room_bytes, rows_max, self.store.applied())
    }

    pub async fn measure_forever(self: Arc<Self>, leadership: Leadership) {
        loop {
            self.measure(&leadership).await;
            self.host.sleep(MEASURE_EVERY).await;
        }
    }

    /// Callers that wait together share one measurement.
    pub async fn measure(&self, leadership: &Leadership) {
        // Writes may be waiting for this, so it does not wait for one that is known to be silent.
        self.measure_among(leadership, |name| leadership.hears(name)).await;
    }

    /// Dials the other namenodes now, so that a takeover does not wait for that.
    pub fn stand_by(&self, namenodes: &[NamenodeAddress]) {
        namenodes.iter().filter(|it| it.name != self.me).for_each(|other| self.namenodes.channel_to(other).stand_by());
    }

    /// Call this before a reign serves, since only a coordinator keeps its figures up to date.
    pub async fn measure_members(&self, leadership: &Leadership) {
        self.measure_among(leadership, |name| leadership.hears(name) && leadership.members().contains(&name)).await;
    }

    async fn measure_among(&self, leadership: &Leadership, is_asked: impl Fn(NodeName) -> bool) {
        let asked_at = self.host.now();
        let mut measured = self.measured.lock().await;
        if measured.began > asked_at {
            return;
        }
        measured.began = self.host.now();
        let (charged, flushed) = (self.charged.load(Ordering::Relaxed), self.store.flushed());
        let mut others = leadership.namenodes().addresses();
        others.retain(|other| other.name != self.me);
        let ask = async |other @ NamenodeAddress { name, .. }: &NamenodeAddress| {
            if !is_asked(*name) {
                return (*name, None);
            }
            let answer = self.namenodes.ask(other, &Request::Room, MEASURE_EVERY).await;
            (*name, if let Some(Response::Room(room)) = answer { room } else { None })
        };
        let (own, mut rooms) = join(self.own_room(), join_all(others.iter().map(ask))).await;
        rooms.push((self.me, own));
        // A member that was slow to answer still has what it had, less all that has been charged since.
        let members = leadership.members();
        measured.answers.extend(rooms.iter().filter_map(|(name, room)| Some((*name, ((*room)?, charged)))));
        measured.answers.retain(|name, _| members.contains(name));
        let known = |bytes: fn(&Room) -> i64| {
            second_best(measured.answers.values().map(|(room, charged_then)| bytes(room) - (charged - charged_then)))
        };
        let growth_bytes = known(|room| room.growth_bytes);
        let hoped = second_best(rooms.iter().map(|(_, room)| room.map_or(UNLIMITED, |room| room.growth_bytes)));
        self.may_find_room.store(hoped > growth_bytes.max(0), Ordering::Relaxed);
        self.can_free_room.store(known(|room| room.growth_bytes_max) > 0, Ordering::Relaxed);
        self.charged_max.store(charged + growth_bytes, Ordering::Relaxed);
        self.last_charged_max.store(charged + known(|room| room.last_bytes), Ordering::Relaxed);
        self.last_room.lock().settle((self.charged.load(Ordering::Relaxed) - charged - growth_bytes).max(0));
        self.upkeep.lock().note_room(known, flushed);
    }

    pub async fn own_room(&self) -> Option<Room> {
        let (disk, store, audit_log) = (self.disk.clone(), self.store.clone(), self.audit_log.clone());
        let measure = move || {
            let unflushed = store.unflushed_bytes() as i64 * (DISK_BYTES_PER_BYTE - 1);
            let space = disk.space().ok()?;
            let (free, reserve) = (space.free_bytes as i64, RESERVE_BYTES_MAX.min(space.total_bytes as i64 / 4));
            // The database never shrinks, but uses again what removals have freed within it. That may be in scraps too
            // small to use, and is of no use to the log, so some of the reserve must be truly free.
            let usable = free + store.reusable_bytes() as i64 - unflushed;
            let (growth_bytes, upkeep_bytes) = ((usable - reserve).min(free - reserve / 4), usable - reserve * 5 / 8);
            let (pinned_bytes, unpinned_bytes) =
                ((usable - reserve / 2).min(free - reserve / 8), (free - unflushed - LOG_BYTES) / 2);
            // Even reads make the audit log grow, so it would use up the reserve unless its room were kept too.
            let audit_bytes = audit_log.bytes_to_come(space.total_bytes) as i64;
            let (growth_bytes, growth_bytes_max) = (growth_bytes - audit_bytes, free - reserve / 4 - audit_bytes);
            let last_bytes = (growth_bytes + reserve / 4).min(growth_bytes_max);
            Some(Room { growth_bytes, upkeep_bytes, pinned_bytes, unpinned_bytes, growth_bytes_max, last_bytes })
        };
        self.host.blocking(measure).await
    }
}

fn cost(transaction: &Transaction) -> i64 {
    transaction.written_bytes() as i64 * DISK_BYTES_PER_BYTE
}

/// Nothing, unless there are two.
fn second_best(rooms: impl Iterator<Item = i64>) -> i64 {
    let mut rooms = Vec::from_iter(rooms);
    rooms.sort_unstable();
    rooms.iter().nth_back(1).map_or(0, |&bytes| bytes.min(UNLIMITED))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_of_upkeep_is_cut_to_the_room_that_earlier_ones_have_left_until_they_are_flushed() {
        let (mut upkeep, measured) = (Upkeep::default(), |_| 1100 * REMOVED_ROW_BYTES + 1);
        let admit = |upkeep: &mut Upkeep, applied| upkeep.admit(upkeep.room_bytes, 1024, Position(applied));
        upkeep.note_room(measured, Position(0));
        assert_eq!([5, 6, 7].map(|applied| admit(&mut upkeep, applied)), [Some(1024), Some(76), None]);
        upkeep.note_room(measured, Position(5));
        assert_eq!(admit(&mut upkeep, 7), None);
        upkeep.note_room(measured, Position(7));
        assert_eq!(admit(&mut upkeep, 7), Some(1024));
    }
}
