//! The gate: everything that a request may have to wait for before it is run, or reaches the sequencer.
//!
//! It holds the two [admission](crate::admission) queues, which bound all users' requests together, and each user's
//! [allowance](crate::allowance). What only the sequencer can find out is in [`requests::retry`](crate::requests).

use std::sync::Arc;

use pactfs_host::{Host, Task};
use pactfs_namespace::Transaction;
use pactfs_replica::Leadership;
use pactfs_types::User;
use pactfs_types::coordinator::{Refusal, Status};
use tokio::sync::OwnedSemaphorePermit;

use crate::Config;
use crate::admission::{Admission, Applicant, Permit, ServiceTarget, WAIT_MAX};
use crate::allowance::{Allowance, Allowances};
use crate::disk_reserve::DiskReserve;
use crate::pins::Pins;
use crate::sessions::Session;

/// About what a session's row takes, or one of outcomes.
const ROW_BYTES: usize = 64;

/// What a request costs the sequencer apart from the transactions that it names, in such transactions.
const REQUEST_COST: usize = 16;

/// A commit with one part in so many of its user's scattered writes waits for that user's others of its kind, where it holds up
/// nobody else.
const HEAVY_COMMITS_MAX: usize = 512;

pub(crate) struct Gate {
    host: Host,
    config: Arc<Config>,
    leadership: Leadership,
    reserve: Arc<DiskReserve>,
    pins: Pins,
    commits: Arc<Admission>,
    reads: Arc<Admission>,
    allowances: Allowances,
}

/// Leave for one pass of a commit through the sequencer. It is kept until that pass is over, and no longer: the client for
/// which the commit then waits may need the same permits.
pub(crate) struct Clearance {
    _writes: Option<OwnedSemaphorePermit>,
}

impl Gate {
    pub fn new(
        host: &Host,
        config: Arc<Config>,
        leadership: Leadership,
        reserve: Arc<DiskReserve>,
        pins: Pins,
    ) -> Self {
        let commits = Admission::new(host, ServiceTarget::of_commits(config.commit_permits_max));
        let reads = Admission::new(host, ServiceTarget::of_reads(config.read_permits_max));
        Self {
            host: host.clone(),
            config,
            leadership,
            reserve,
            pins,
            commits,
            reads,
            allowances: Allowances::default(),
        }
    }

    /// The tasks must run for as long as requests are admitted.
    pub fn start(&self) -> [Task; 3] {
        let admissions = [self.commits.clone(), self.reads.clone()];
        let [commits, reads] = admissions.each_ref().map(Admission::start_shedding);
        [commits, reads, Admission::start_timing_round_trips(&self.host, admissions, self.leadership.clone())]
    }

    pub fn add_figures(&self, status: &mut Status) {
        *status.admitting = self.commits.figures() + self.reads.figures();
        if self.commits.is_overloaded() || self.reads.is_overloaded() {
            status.advice.push(format!(
                "The coordinator is overloaded: {} requests wait their turn. This ends by itself when the load falls.",
                status.admitting.waiting
            ));
        }
    }

    pub async fn admit_commit(&self, applicant: Applicant<'_>, user: &str) -> Result<Permit, Refusal> {
        self.commits.admit(applicant, user).await
    }

    pub async fn admit_read(&self, applicant: Applicant<'_>, user: &str) -> Result<Permit, Refusal> {
        self.reads.admit(applicant, user).await
    }

    /// For a transaction whose steps have run. `None` if its commit is to be put off. If it has to wait, it gives up its `permit`.
    /// Only before its first pass is it put off for want of permits, since it would afterwards lose its place in other queues.
    pub async fn clear(
        &self,
        user: &User,
        commit: Option<&Transaction>,
        is_first_pass: bool,
        permit: &mut Option<Permit>,
    ) -> Option<Clearance> {
        let mut clearance = Clearance { _writes: None };
        let Some(transaction) = commit else { return Some(clearance) };
        let writes = transaction.scattered_writes();
        if writes * HEAVY_COMMITS_MAX >= self.config.scattered_writes_max {
            drop(permit.take());
            let admitted = Box::pin(self.admit_scattered_writes(user, writes));
            clearance._writes = Some(match is_first_pass {
                true => Box::pin(self.host.timeout(WAIT_MAX, admitted)).await.ok()?,
                false => admitted.await,
            });
        }
        let awaits_folding = transaction.awaits_folding(&self.config.thresholds);
        // Nobody is refused on an old measurement, since space may just have been freed.
        if (awaits_folding && self.reserve.stops_folding()) || self.reserve.is_short_for(transaction, &self.pins) {
            drop(permit.take());
            self.reserve.measure(&self.leadership).await;
        }
        (!awaits_folding || self.reserve.stops_folding()).then_some(clearance)
    }

    /// The most transactions that one user's renewals may list as open, in all sessions.
    pub fn listed_max(&self) -> usize {
        2 * self.config.user_transactions_max
    }

    /// Renewals and aborts free things, so they pass no admission. They wait only for the same user's, which keeps
    /// short the work that he can put ahead of others' commits.
    pub async fn admit_bookkeeping(&self, user: &str, transactions: usize) -> OwnedSemaphorePermit {
        let permits = (REQUEST_COST + transactions).min(self.listed_max()) as u32;
        self.with_allowance(user, |it| it.bookkeeping.clone()).acquire_many_owned(permits).await.expect("never closed")
    }

    /// One at a time, so that others' commits get in between.
    pub async fn admit_long_commit(&self, user: &User) -> OwnedSemaphorePermit {
        self.with_allowance(&user.name, |it| it.long_commits.clone()).acquire_owned().await.expect("never closed")
    }

    /// A place among the commits that wait to run alone. Users take turns there, and so do one user's sessions.
    pub async fn admit_alone(&self, session: &Session, user: &User) -> [OwnedSemaphorePermit; 2] {
        let of_session = session.alone.clone().acquire_owned().await.expect("never closed");
        let of_user = self.with_allowance(&user.name, |it| it.alone.clone()).acquire_owned().await;
        [of_session, of_user.expect("never closed")]
    }

    /// Admission counts commits, and cannot know that one has thousands of writes.
    async fn admit_scattered_writes(&self, user: &User, writes: usize) -> OwnedSemaphorePermit {
        let permits = self.with_allowance(&user.name, |it| it.scattered_writes.clone());
        permits.acquire_many_owned(writes.min(self.config.scattered_writes_max) as u32).await.expect("never closed")
    }

    pub fn admit_lease_request(&self, user: &str) -> Result<OwnedSemaphorePermit, Refusal> {
        let admitted = self.with_allowance(user, |it| it.lease_requests.clone()).try_acquire_owned();
        admitted.map_err(|_| Refusal::Busy(format!("{user} is waiting for too many mapped files")))
    }

    /// A mount that is refused goes on asking for its lock, with no place in the queue.
    pub fn admit_lock_wait(&self, user: &str) -> Result<OwnedSemaphorePermit, pactfs_types::Error> {
        let admitted = self.with_allowance(user, |it| it.lock_waits.clone()).try_acquire_owned();
        admitted.map_err(|_| pactfs_types::Error::no_space(format!("{user} is waiting for too many locks")))
    }

    /// Refuses a request that would add `rows` to the ledger, if its user has had his share of the reserve.
    pub fn check_ledger_room(&self, user: &User, rows: usize) -> Result<(), Refusal> {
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
    pub fn charge_ledger(&self, session: &Session, rows: usize) {
        if rows > 0 && !session.user.superuser && self.reserve.is_short_of(rows * ROW_BYTES) {
            self.with_allowance(&session.user.name, |allowance| allowance.charge(session.id, rows));
        }
        self.reserve.charge_bytes(rows * ROW_BYTES);
    }

    /// A row of an open session's outcomes has been forgotten.
    pub fn refund_ledger_row(&self, session: &Session) {
        self.with_allowance(&session.user.name, |allowance| allowance.refund_one(session.id));
    }

    /// The session has ended, so nothing holds its rows beyond their time.
    pub fn refund_ledger_later(&self, session: &Session) {
        let until = self.host.now() + self.config.outcome_retention;
        self.with_allowance(&session.user.name, |allowance| allowance.refund_at(session.id, until));
    }

    fn with_allowance<T>(&self, user: &str, act: impl FnOnce(&mut Allowance) -> T) -> T {
        self.allowances.with(user, || Allowance::new(self.listed_max(), self.config.scattered_writes_max), act)
    }
}
