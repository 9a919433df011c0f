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
use pactfs_namespace::Draft;
use pactfs_types::coordinator::Refusal;
use pactfs_types::{Identity, SessionId, User};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::coordinator::Coordinator;
use crate::sessions::Session;

/// About what a session's row takes, or one of outcomes.
const ROW_BYTES: usize = 64;

/// About 5 MiB of disk: enough for 6,000 commands, or a million transactions in one session.
const RESERVE_ROWS_MAX: usize = 20_000;

/// Beyond those, one at a time with this gap. That adds fewer in the time for which rows are kept than there are slow ones.
const SLOW_ROW_GAP: Duration = Duration::from_secs(1);
const SLOW_ROWS_MAX: usize = 10_000;

/// What a request costs the sequencer apart from the transactions that it names, in such transactions.
const REQUEST_COST: usize = 16;

/// Each request that leaves the queue for a file's lease wakes all the others.
const LEASE_REQUESTS_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct Allowances(Mutex<FxHashMap<String, Allowance>>);

struct Allowance {
    /// A permit for each transaction that the user's renewals may have the sequencer look at.
    bookkeeping: Arc<Semaphore>,
    long_commits: Arc<Semaphore>,
    lease_requests: Arc<Semaphore>,
    /// The user's rows in the reserve: the sum of the two below.
    rows: usize,
    next_slow_row: Instant,
    of_open_sessions: BTreeMap<SessionId, usize>,
    /// Each with the time at which they may be forgotten.
    of_ended_sessions: VecDeque<(Instant, usize)>,
}

impl Allowance {
    fn new(listed_max: usize) -> Self {
        Self {
            bookkeeping: Arc::new(Semaphore::new(listed_max)),
            long_commits: Arc::new(Semaphore::new(1)),
            lease_requests: Arc::new(Semaphore::new(LEASE_REQUESTS_MAX)),
            rows: 0,
            next_slow_row: Instant::default(),
            of_open_sessions: BTreeMap::new(),
            of_ended_sessions: VecDeque::new(),
        }
    }

    /// Whether the user may have so many more rows in the reserve.
    fn admits(&mut self, rows: usize, now: Instant) -> bool {
        let forgotten = self.of_ended_sessions.partition_point(|&(until, _)| until <= now);
        self.rows -= self.of_ended_sessions.drain(..forgotten).map(|(_, rows)| rows).sum::<usize>();
        let beyond = (self.rows + rows).saturating_sub(RESERVE_ROWS_MAX);
        let may_be_slow = rows == 1 && (1..=SLOW_ROWS_MAX).contains(&beyond) && now >= self.next_slow_row;
        if may_be_slow {
            self.next_slow_row = now + SLOW_ROW_GAP;
        }
        beyond == 0 || may_be_slow
    }
}

impl Coordinator {
    /// The most transactions that one user's renewals may list as open, in all sessions.
    pub(crate) fn listed_max(&self) -> usize {
        4 * self.config.user_transactions_max
    }

    /// Renewals and aborts free things, so they pass no admission. They wait only for the same user's, which keeps
    /// short the work that he can put ahead of others' commits.
    pub(crate) async fn admit_bookkeeping(&self, user: &str, transactions: usize) -> OwnedSemaphorePermit {
        let permits = (REQUEST_COST + transactions).min(self.listed_max()) as u32;
        self.with_allowance(user, |it| it.bookkeeping.clone()).acquire_many_owned(permits).await.expect("never closed")
    }

    /// As [`Self::change`], for a request that has passed no admission. Its share goes with the change, which runs even
    /// if the caller hangs up.
    pub(crate) async fn change_for<T, F>(self: &Arc<Self>, peer: &Identity, change: F) -> Result<T, Refusal>
    where
        T: Send + 'static,
        F: FnOnce(&Self, &mut Draft) -> T + Send + 'static,
    {
        let share = self.admit_bookkeeping(&peer.name, 0).await;
        Ok(self.change(move |this, draft| (change(this, draft), share)).await?.0)
    }

    /// One at a time, so that others' commits get in between.
    pub(crate) async fn admit_long_commit(&self, user: &User) -> OwnedSemaphorePermit {
        self.with_allowance(&user.name, |it| it.long_commits.clone()).acquire_owned().await.expect("never closed")
    }

    pub(crate) fn admit_lease_request(&self, user: &str) -> Result<OwnedSemaphorePermit, Refusal> {
        let admitted = self.with_allowance(user, |it| it.lease_requests.clone()).try_acquire_owned();
        admitted.map_err(|_| Refusal::Busy(format!("{user} is waiting for too many mapped files")))
    }

    /// Refuses a request that would add `rows` to the ledger, if its user has had his share of the reserve.
    pub(crate) fn check_ledger_room(&self, user: &User, rows: usize) -> Result<(), Refusal> {
        if rows == 0 || user.superuser || !self.reserve.is_short_of(rows * ROW_BYTES) {
            return Ok(());
        }
        let now = self.host.now();
        if !self.with_allowance(&user.name, |allowance| allowance.admits(rows, now)) {
            let name = &user.name;
            return Err(Refusal::Busy(format!(
                "the namenodes' disks are nearly full, and {name} has begun too many transactions since; wait, or have \
                 an administrator free some space"
            )));
        }
        Ok(())
    }

    /// Call this in the sequencer, for rows that have been added for `session`.
    pub(crate) fn charge_ledger(&self, session: &Session, rows: usize) {
        if rows > 0 && !session.user.superuser && self.reserve.is_short_of(rows * ROW_BYTES) {
            self.with_allowance(&session.user.name, |allowance| {
                allowance.rows += rows;
                *allowance.of_open_sessions.entry(session.id).or_default() += rows;
            });
        }
        self.reserve.charge_bytes(rows * ROW_BYTES);
    }

    /// A row of an open session's outcomes has been forgotten.
    pub(crate) fn refund_ledger_row(&self, session: &Session) {
        self.with_allowance(&session.user.name, |allowance| {
            if let Some(rows @ 1..) = allowance.of_open_sessions.get_mut(&session.id) {
                *rows -= 1;
                allowance.rows -= 1;
            }
        });
    }

    /// The session has ended, so nothing holds its rows beyond their time.
    pub(crate) fn refund_ledger_later(&self, session: &Session) {
        let until = self.host.now() + self.config.outcome_retention;
        self.with_allowance(&session.user.name, |allowance| {
            let rows = allowance.of_open_sessions.remove(&session.id);
            allowance.of_ended_sessions.extend(rows.map(|rows| (until, rows)));
        });
    }

    fn with_allowance<T>(&self, user: &str, act: impl FnOnce(&mut Allowance) -> T) -> T {
        let unused = || Allowance::new(self.listed_max());
        act(self.allowances.0.lock().entry(user.to_owned()).or_insert_with(unused))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_who_has_had_his_share_is_slowed_down_but_can_still_remove() {
        let (mut allowance, start) = (Allowance { rows: RESERVE_ROWS_MAX, ..Allowance::new(1) }, Instant::default());
        let asked = [(2, 0), (1, 0), (1, 0), (1, 1)];
        let admitted = asked.map(|(rows, gaps)| allowance.admits(rows, start + SLOW_ROW_GAP * gaps));
        assert_eq!(admitted, [false, true, false, true]);
        allowance.rows += SLOW_ROWS_MAX;
        assert!(!allowance.admits(1, start + SLOW_ROW_GAP * 2));
    }
}
