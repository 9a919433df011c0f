//! Starvation avoidance for optimistic transactions: a *turn* is a short reservation of the rows on which retried work
//! keeps losing conflicts.
//!
//! A transaction of several requests wins only if what it read stays unchanged while its client thinks. So when a
//! client runs the same work yet again, the rows that it lost on are reserved from before its snapshot until it ends,
//! and commits that would change them wait outside the sequencer. Nobody else waits, and no reader does.
//!
//! That is waiting for a client, so it is bounded: a turn lasts [`Config::turn_max`](crate::Config::turn_max) at most,
//! the commits that it held back go before the next, and rows rest for as long again after one that ran out.
//!
//! Anybody can lose on purpose. So a turn holds back other users only on rows that its holder could write anyway, and
//! turns on one user's files never queue behind those on another's.
//!
//! Validation knows nothing of turns, so no answer depends on them. They are forgotten at a failover.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::sync::Arc;

use futures::channel::oneshot;
use pactfs_namespace::{Contested, Draft, Transaction};
use pactfs_types::{InodeId, TxnId, User};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::sync::{Semaphore, watch};

const LOSSES_BEFORE_TURN: u32 = 3;
/// The most rows that one turn reserves.
const ROWS_MAX: usize = 16;
/// How many recent losers are remembered.
const LOSERS_MAX: usize = 16_384;
/// For the rows of each owner. Those who want the same rows share a queue, which has one turn at a time.
const QUEUES: usize = 16;
/// Every commit must look at them all.
const TURNS_MAX: usize = 4 * QUEUES;

pub(crate) type TurnQueue = Arc<tokio::sync::Mutex<()>>;
/// Each with its owner, if the loser may write it too.
type ContestedRows = BTreeMap<Contested, Option<String>>;

#[derive(Default)]
pub(crate) struct Turns {
    losers: Mutex<Losers>,
    queues: Mutex<FxHashMap<String, [TurnQueue; QUEUES]>>,
    reservations: Mutex<Vec<ReservedRows>>,
    /// Where losers wait to run alone, so that only one at a time holds up the pipeline. Each user has one place here.
    pub alone: tokio::sync::Mutex<()>,
}

/// How one piece of work has fared, over the transactions that have tried it.
#[derive(Clone, Default)]
pub(crate) struct ConflictHistory {
    count: u32,
    rows: ContestedRows,
    /// Some of those that it edits.
    pub files: BTreeSet<InodeId>,
}

#[derive(Default)]
struct Losers {
    losses: FxHashMap<TxnId, ConflictHistory>,
    oldest_first: VecDeque<TxnId>,
}

struct ReservedRows {
    holder: TxnId,
    user: Arc<User>,
    rows: ContestedRows,
    /// Has no permits, and is closed when the turn ends, which wakes its waiters in the order that they came.
    barrier: Arc<Semaphore>,
    /// Has a receiver for each [`HeldBack`].
    waiters: watch::Sender<()>,
}

/// Holds commits back from reserved rows, until it is given to [`Turns::release`].
pub(crate) struct Gate {
    barrier: Arc<Semaphore>,
    waiters: watch::Sender<()>,
}

/// Dropping this ends the turn.
pub(crate) struct Turn {
    _held: oneshot::Sender<()>,
}

/// A commit's place behind a turn. The next in that queue begins only when this is dropped.
pub(crate) struct HeldBack {
    barrier: Arc<Semaphore>,
    _waiter: watch::Receiver<()>,
}

impl Turn {
    /// Also returns a future that resolves when the turn is dropped.
    pub fn new() -> (Self, oneshot::Receiver<()>) {
        let (held, ended) = oneshot::channel();
        (Self { _held: held }, ended)
    }
}

impl HeldBack {
    pub async fn turn_is_over(&mut self) {
        _ = self.barrier.acquire().await;
    }
}

impl Turns {
    /// Remembers that `txn`, which came after `earlier` losses, has lost again.
    pub fn note_loss(&self, txn: TxnId, earlier: &ConflictHistory, transaction: &Transaction, draft: &Draft) {
        let with_owner = |row| {
            let owner = transaction.owner_if_writable(&row, draft);
            (row, owner)
        };
        let rows = transaction.contested(draft, ROWS_MAX).into_iter().map(with_owner);
        let rows = rows.chain(earlier.rows.clone()).take(ROWS_MAX).collect();
        let files = transaction.edited_files().take(ROWS_MAX).collect();
        let Losers { losses, oldest_first } = &mut *self.losers.lock();
        if oldest_first.len() == LOSERS_MAX {
            losses.remove(&oldest_first.pop_front().expect("it is full"));
        }
        oldest_first.push_back(txn);
        losses.insert(txn, ConflictHistory { count: earlier.count + 1, rows, files });
    }

    /// Hands the record of `lost` on to the one transaction that retries it.
    pub fn take_losses(&self, lost: TxnId) -> ConflictHistory {
        self.losers.lock().losses.remove(&lost).unwrap_or_default()
    }

    /// Whether this commit would spoil somebody's turn. One that has a turn itself is never held back.
    pub fn hold_back(&self, transaction: &Transaction) -> Option<HeldBack> {
        let reservations = self.reservations.lock();
        if reservations.iter().any(|reserved| reserved.holder == transaction.id()) {
            return None;
        }
        let spoilt = reservations.iter().find(|reserved| {
            let is_own = reserved.user.name == transaction.user().name;
            reserved.rows.iter().any(|(row, owner)| (is_own || owner.is_some()) && transaction.changes(row))
        })?;
        Some(HeldBack { barrier: spoilt.barrier.clone(), _waiter: spoilt.waiters.subscribe() })
    }

    /// The queue in which to wait for a turn, if `losses` have earned one.
    pub fn queue_for(&self, losses: &ConflictHistory, user: &User) -> Option<TurnQueue> {
        if losses.count < LOSSES_BEFORE_TURN {
            return None;
        }
        let (row, owner) = losses.rows.iter().min_by_key(|(_, owner)| owner.is_none())?;
        let mut queues = self.queues.lock();
        let queues = queues.entry(owner.as_ref().unwrap_or(&user.name).clone()).or_default();
        Some(queues[FxBuildHasher.hash_one(row) as usize % QUEUES].clone())
    }

    /// Reserves for `holder` the rows that it has lost on, unless there are too many turns already.
    pub fn reserve(&self, holder: TxnId, user: Arc<User>, losses: &mut ConflictHistory) -> Option<Gate> {
        let (barrier, waiters, rows) = (Arc::new(Semaphore::new(0)), watch::Sender::new(()), losses.rows.clone());
        let mut reservations = self.reservations.lock();
        if reservations.len() >= TURNS_MAX {
            return None;
        }
        reservations.push(ReservedRows { holder, user, rows, barrier: barrier.clone(), waiters: waiters.clone() });
        // Work that is too slow for a turn has to earn each one anew.
        losses.count = 0;
        Some(Gate { barrier, waiters })
    }

    /// Ends a reservation at once. The future resolves when the commits that it held back have been sequenced.
    pub fn release(&self, Gate { barrier, waiters }: Gate) -> impl Future<Output = ()> + use<> {
        self.reservations.lock().retain(|reserved| !Arc::ptr_eq(&reserved.barrier, &barrier));
        barrier.close();
        async move { waiters.closed().await }
    }
}
