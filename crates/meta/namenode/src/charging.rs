//! Admitting requests against their users' [allowances](crate::allowance), and charging the rows that they add.

use std::sync::Arc;

use pactfs_namespace::Draft;
use pactfs_types::coordinator::Refusal;
use pactfs_types::{Identity, User};
use tokio::sync::OwnedSemaphorePermit;

use crate::allowance::{Allowance, SCATTERED_WRITES_MAX};
use crate::coordinator::Coordinator;
use crate::sessions::Session;

/// About what a session's row takes, or one of outcomes.
const ROW_BYTES: usize = 64;

/// What a request costs the sequencer apart from the transactions that it names, in such transactions.
const REQUEST_COST: usize = 16;

impl Coordinator {
    /// The most transactions that one user's renewals may list as open, in all sessions.
    pub(crate) fn listed_max(&self) -> usize {
        2 * self.config.user_transactions_max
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

    /// Admission counts commits, and cannot know that one has thousands of writes.
    pub(crate) async fn admit_scattered_writes(&self, user: &User, writes: usize) -> OwnedSemaphorePermit {
        let permits = self.with_allowance(&user.name, |it| it.scattered_writes.clone());
        permits.acquire_many_owned(writes.min(SCATTERED_WRITES_MAX) as u32).await.expect("never closed")
    }

    pub(crate) fn admit_lease_request(&self, user: &str) -> Result<OwnedSemaphorePermit, Refusal> {
        let admitted = self.with_allowance(user, |it| it.lease_requests.clone()).try_acquire_owned();
        admitted.map_err(|_| Refusal::Busy(format!("{user} is waiting for too many mapped files")))
    }

    /// A mount that is refused goes on asking for its lock, with no place in the queue.
    pub(crate) fn admit_lock_wait(&self, user: &str) -> Result<OwnedSemaphorePermit, pactfs_types::Error> {
        let admitted = self.with_allowance(user, |it| it.lock_waits.clone()).try_acquire_owned();
        admitted.map_err(|_| pactfs_types::Error::no_space(format!("{user} is waiting for too many locks")))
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
            self.with_allowance(&session.user.name, |allowance| allowance.charge(session.id, rows));
        }
        self.reserve.charge_bytes(rows * ROW_BYTES);
    }

    /// A row of an open session's outcomes has been forgotten.
    pub(crate) fn refund_ledger_row(&self, session: &Session) {
        self.with_allowance(&session.user.name, |allowance| allowance.refund_one(session.id));
    }

    /// The session has ended, so nothing holds its rows beyond their time.
    pub(crate) fn refund_ledger_later(&self, session: &Session) {
        let until = self.host.now() + self.config.outcome_retention;
        self.with_allowance(&session.user.name, |allowance| allowance.refund_at(session.id, until));
    }

    fn with_allowance<T>(&self, user: &str, act: impl FnOnce(&mut Allowance) -> T) -> T {
        self.allowances.with(user, self.listed_max(), act)
    }
}
