//! Admission control by disk space: a reserve on the namenodes' disks that only removals and the system's upkeep may use.
//!
//! A removal is a commit like any other, so on a full disk it could not be made, and nobody could free anything. The
//! coordinator therefore asks the members each second how much room they have, and charges each commit against that
//! until it asks again. It goes by the second roomiest, since two members can go on alone: one whose disk is smaller, or
//! is filled by something else, is evicted as before and stops nobody. While a member does not answer it goes by the
//! roomiest, since the silent one may have room.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use futures::future::{join, join_all};
use pactfs_host::{Disk, Host, Instant, Network};
use pactfs_namespace::Transaction;
use pactfs_net::Channel;
use pactfs_store::Store;
use pactfs_types::config::Roster;
use pactfs_types::coordinator::{Coordinator, Request, Response, Room};
use pactfs_types::{Error, NodeName, Position, Role};
use parking_lot::Mutex;

/// On a small disk it is a quarter.
const RESERVE_BYTES_MAX: i64 = 1 << 30;
/// About the most disk that a byte of a batch takes: in the log, in half-empty pages, and as the version that it replaces.
const DISK_BYTES_PER_BYTE: i64 = 4;
/// What removing a row may take while its old version is kept: a new copy of its page. Each KiB of a note counts as a row.
const REMOVED_ROW_BYTES: i64 = 4 << 10;
const MEASURE_EVERY: Duration = Duration::from_secs(1);
const UNLIMITED: i64 = i64::MAX / 2;

pub(crate) struct Reserve {
    host: Host,
    disk: Arc<dyn Disk>,
    store: Store,
    others: Vec<Channel<Coordinator>>,
    /// All that commits have ever been charged.
    charged: AtomicI64,
    /// How far `charged` may go before the reserve would be touched.
    charged_max: AtomicI64,
    upkeep: Mutex<Upkeep>,
    /// When the last measurement began. Held during one.
    measured_at: tokio::sync::Mutex<Instant>,
}

struct Upkeep {
    room_bytes: i64,
    /// For each round, the batch before it and what it may take. No measurement shows that until it is flushed.
    unflushed: Vec<(Position, i64)>,
}

impl Reserve {
    pub fn new(
        host: &Host,
        network: &Arc<dyn Network>,
        roster: &Roster,
        me: NodeName,
        disk: Arc<dyn Disk>,
        store: Store,
    ) -> Self {
        let others = roster.namenodes.iter().filter(|namenode| namenode.name != me);
        Self {
            host: host.clone(),
            disk,
            store,
            others: others.map(|other| Channel::new(host, network, &other.addr, Role::Namenode)).collect(),
            charged: AtomicI64::new(0),
            charged_max: AtomicI64::new(UNLIMITED),
            upkeep: Mutex::new(Upkeep { room_bytes: UNLIMITED, unflushed: Vec::new() }),
            measured_at: Default::default(),
        }
    }

    /// Whether `transaction` must be refused, as far as we know.
    pub fn is_short_for(&self, transaction: &Transaction) -> bool {
        !transaction.only_frees()
            && !transaction.user().is_node()
            && self.charged.load(Ordering::Relaxed) + cost(transaction) > self.charged_max.load(Ordering::Relaxed)
    }

    /// Call this in the sequencer, for a transaction that is about to commit.
    pub fn charge(&self, transaction: &Transaction) -> Result<(), Error> {
        if self.is_short_for(transaction) {
            return Err(Error::namenodes_full());
        }
        self.charged.fetch_add(cost(transaction), Ordering::Relaxed);
        Ok(())
    }

    /// Whether rows of this many bytes would have to come out of the reserve.
    pub fn is_short_of(&self, row_bytes: usize) -> bool {
        let cost = row_bytes as i64 * DISK_BYTES_PER_BYTE;
        self.charged.load(Ordering::Relaxed) + cost > self.charged_max.load(Ordering::Relaxed)
    }

    /// For rows that are written whatever room there is.
    pub fn charge_bytes(&self, row_bytes: usize) {
        self.charged.fetch_add(row_bytes as i64 * DISK_BYTES_PER_BYTE, Ordering::Relaxed);
    }

    /// Taking a removed tree apart frees nothing while a snapshot sees it, and takes room for its old versions.
    /// Says how many rows the next round may take, if any. The database never gives back what it has grown by, so a
    /// round that went beyond the room could leave too little for any commit, for good.
    pub fn admit_upkeep(&self, rows_max: usize) -> Option<usize> {
        let mut upkeep = self.upkeep.lock();
        let rows = (upkeep.room_bytes / REMOVED_ROW_BYTES).min(rows_max as i64);
        (rows > 0).then(|| {
            upkeep.room_bytes -= rows * REMOVED_ROW_BYTES;
            upkeep.unflushed.push((self.store.applied(), rows * REMOVED_ROW_BYTES));
            rows as usize
        })
    }

    pub async fn measure_forever(self: Arc<Self>) {
        loop {
            self.measure().await;
            self.host.sleep(MEASURE_EVERY).await;
        }
    }

    /// Callers that wait together share one measurement.
    pub async fn measure(&self) {
        let asked_at = self.host.now();
        let mut measured_at = self.measured_at.lock().await;
        if *measured_at > asked_at {
            return;
        }
        *measured_at = self.host.now();
        let (charged, flushed) = (self.charged.load(Ordering::Relaxed), self.store.flushed());
        let ask = async |other: &Channel<Coordinator>| match other.call(&Request::Room, MEASURE_EVERY).await {
            Ok(Ok(Response::Room(room))) => room,
            _ => None,
        };
        let (own, others) = join(self.own_room(), join_all(self.others.iter().map(ask))).await;
        let second_best = |bytes: fn(&Room) -> i64| {
            let mut all = Vec::from_iter(own.iter().chain(others.iter().flatten()).map(bytes));
            all.sort_unstable();
            // One that is away may have room, and may be back in a moment.
            let rank = if all.len() > self.others.len() { 2 } else { 1 };
            all.get(all.len().saturating_sub(rank)).map_or(UNLIMITED, |&bytes| bytes.min(UNLIMITED))
        };
        self.charged_max.store(charged + second_best(|room| room.growth_bytes), Ordering::Relaxed);
        let mut upkeep = self.upkeep.lock();
        upkeep.unflushed.retain(|&(before, _)| before >= flushed);
        let unflushed_bytes: i64 = upkeep.unflushed.iter().map(|(_, bytes)| bytes).sum();
        upkeep.room_bytes = second_best(|room| room.upkeep_bytes) - unflushed_bytes;
    }

    pub async fn own_room(&self) -> Option<Room> {
        let (disk, store) = (self.disk.clone(), self.store.clone());
        let measure = move || {
            let unflushed = store.unflushed_bytes() as i64 * (DISK_BYTES_PER_BYTE - 1);
            let space = disk.space().ok()?;
            let (free, reserve) = (space.free_bytes as i64, RESERVE_BYTES_MAX.min(space.total_bytes as i64 / 4));
            // The database never shrinks, but uses again what removals have freed within it. That may be in scraps too
            // small to use, and is of no use to the log, so some of the reserve must be truly free.
            let usable = free + store.reusable_bytes() as i64 - unflushed;
            Some(Room { growth_bytes: (usable - reserve).min(free - reserve / 4), upkeep_bytes: usable - reserve / 2 })
        };
        self.host.blocking(measure).await
    }
}

fn cost(transaction: &Transaction) -> i64 {
    transaction.written_bytes() as i64 * DISK_BYTES_PER_BYTE
}
