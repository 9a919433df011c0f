//! Per-user bounds on what sessions, renewals, outcomes and long commits cost the sequencer and the disks.
//!
//! Even a removal needs a session and an outcome, so the [transaction table](crate::txn_table) may use the
//! [reserve](crate::disk_reserve). But clients choose how many rows it gets, and nobody can remove those. So each user may
//! have only so many in the reserve. The last of them come slowly, so that whoever has been trying again and again can
//! still remove something.
//!
//! The counts are kept in memory, and a new reign starts them afresh.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::SessionId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;

/// About 5 MiB of disk: enough for 6,000 commands, or a million transactions in one session.
const RESERVE_ROWS_MAX: usize = 20_000;

/// Beyond those, one at a time with this gap. That adds fewer in the time for which rows are kept than there are slow ones.
const SLOW_ROW_GAP: Duration = Duration::from_secs(1);
const SLOW_ROWS_MAX: usize = 10_000;

/// Each request that leaves the queue for a file's lease wakes all the others.
const LEASE_REQUESTS_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct Allowances(Mutex<FxHashMap<String, Allowance>>);

impl Allowances {
    pub fn with<T>(&self, user: &str, new: impl FnOnce() -> Allowance, act: impl FnOnce(&mut Allowance) -> T) -> T {
        act(self.0.lock().entry(user.to_owned()).or_insert_with(new))
    }
}

pub(crate) struct Allowance {
    /// A permit for each transaction that the user's renewals may have the sequencer look at.
    pub bookkeeping: Arc<Semaphore>,
    pub long_commits: Arc<Semaphore>,
    /// For the one commit of the user's that waits to [run alone](crate::turns::Turns::alone).
    pub alone: Arc<Semaphore>,
    /// A permit for each write of the user's large commits that are under way.
    pub scattered_writes: Arc<Semaphore>,
    pub lease_requests: Arc<Semaphore>,
    /// As many again wait for locks. They must not keep a lock's holder from its file's lease.
    pub lock_waits: Arc<Semaphore>,
    /// The user's rows in the reserve: the sum of the two below.
    rows: usize,
    next_slow_row: Instant,
    of_open_sessions: BTreeMap<SessionId, usize>,
    /// Each with the time at which they may be forgotten.
    of_ended_sessions: VecDeque<(Instant, usize)>,
}

impl Allowance {
    pub fn new(listed_max: usize, scattered_writes_max: usize) -> Self {
        Self {
            bookkeeping: Arc::new(Semaphore::new(listed_max)),
            long_commits: Arc::new(Semaphore::new(1)),
            alone: Arc::new(Semaphore::new(1)),
            scattered_writes: Arc::new(Semaphore::new(scattered_writes_max)),
            lease_requests: Arc::new(Semaphore::new(LEASE_REQUESTS_MAX)),
            lock_waits: Arc::new(Semaphore::new(LEASE_REQUESTS_MAX)),
            rows: 0,
            next_slow_row: Instant::default(),
            of_open_sessions: BTreeMap::new(),
            of_ended_sessions: VecDeque::new(),
        }
    }

    /// Whether the user may have so many more rows in the reserve.
    pub fn admits(&mut self, rows: usize, now: Instant) -> bool {
        let forgotten = self.of_ended_sessions.partition_point(|&(until, _)| until <= now);
        self.rows -= self.of_ended_sessions.drain(..forgotten).map(|(_, rows)| rows).sum::<usize>();
        let beyond = (self.rows + rows).saturating_sub(RESERVE_ROWS_MAX);
        let may_be_slow = rows == 1 && (1..=SLOW_ROWS_MAX).contains(&beyond) && now >= self.next_slow_row;
        if may_be_slow {
            self.next_slow_row = now + SLOW_ROW_GAP;
        }
        beyond == 0 || may_be_slow
    }

    pub fn charge(&mut self, session: SessionId, rows: usize) {
        self.rows += rows;
        *self.of_open_sessions.entry(session).or_default() += rows;
    }

    pub fn refund_one(&mut self, session: SessionId) {
        if let Some(rows @ 1..) = self.of_open_sessions.get_mut(&session) {
            *rows -= 1;
            self.rows -= 1;
        }
    }

    /// Gives back all the rows of an ended session, once that time has come.
    pub fn refund_at(&mut self, session: SessionId, time: Instant) {
        let rows = self.of_open_sessions.remove(&session);
        self.of_ended_sessions.extend(rows.map(|rows| (time, rows)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_who_has_had_his_share_is_slowed_down_but_can_still_remove() {
        let (mut allowance, start) = (Allowance { rows: RESERVE_ROWS_MAX, ..Allowance::new(1, 1) }, Instant::default());
        let asked = [(2, 0), (1, 0), (1, 0), (1, 1)];
        let admitted = asked.map(|(rows, gaps)| allowance.admits(rows, start + SLOW_ROW_GAP * gaps));
        assert_eq!(admitted, [false, true, false, true]);
        allowance.rows += SLOW_ROWS_MAX;
        assert!(!allowance.admits(1, start + SLOW_ROW_GAP * 2));
    }
}
