//! Turns, for work that keeps losing on a hot row.
//!
//! A transaction of several requests wins only if what it read stays unchanged while its client thinks. So when a
//! client runs the same work yet again, the rows that it lost on are reserved from before its snapshot until it ends,
//! and commits that would change them wait outside the sequencer. Nobody else waits, and no reader does.
//!
//! That is waiting for a client, so it is bounded: a turn lasts [`Config::turn_max`](crate::Config::turn_max) at most,
//! the commits that it held back go before the next, and rows rest for as long again after one that ran out.
//! Validation knows nothing of turns, so no answer depends on them. They are forgotten at a failover.

use std::collections::{BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::sync::Arc;

use futures::channel::oneshot;
use pactfs_namespace::{Contested, Draft, Transaction};
use pactfs_replica::Deposed;
use pactfs_types::TxnId;
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::sync::{Semaphore, watch};

use crate::coordinator::Coordinator;

const LOSSES_BEFORE_TURN: u32 = 3;
/// The most rows that one turn reserves.
const ROWS_MAX: usize = 16;
/// How many recent losers are remembered.
const LOSERS_MAX: usize = 16_384;
/// Those who want the same rows share a queue. Each queue has one turn at a time, which every commit must look at.
const QUEUES: usize = 16;

#[derive(Default)]
pub(crate) struct Turns {
    losers: Mutex<Losers>,
    queues: [Arc<tokio::sync::Mutex<()>>; QUEUES],
    reservations: Mutex<Vec<Reservation>>,
}

/// How one piece of work has fared, over the transactions that have tried it.
#[derive(Clone, Default)]
pub(crate) struct Losses {
    count: u32,
    rows: BTreeSet<Contested>,
}

#[derive(Default)]
struct Losers {
    losses: FxHashMap<TxnId, Losses>,
    oldest_first: VecDeque<TxnId>,
}

struct Reservation {
    holder: TxnId,
    rows: BTreeSet<Contested>,
    /// Has no permits, and is closed when the turn ends, which wakes its waiters in the order that they came.
    barrier: Arc<Semaphore>,
    /// Has a receiver for each [`HeldBack`].
    places: watch::Sender<()>,
}

/// Dropping this ends the turn.
pub(crate) struct Turn {
    _held: oneshot::Sender<()>,
}

/// A commit's place behind a turn. The next in that queue begins only when this is dropped.
pub(crate) struct HeldBack {
    barrier: Arc<Semaphore>,
    _place: watch::Receiver<()>,
}

impl HeldBack {
    pub async fn turn_is_over(&mut self) {
        _ = self.barrier.acquire().await;
    }
}

impl Turns {
    /// Remembers that `txn`, which came after `earlier` losses, has lost again.
    pub fn note_loss(&self, txn: TxnId, earlier: &Losses, transaction: &Transaction, draft: &Draft) {
        let rows = transaction
            .contested(draft, ROWS_MAX)
            .into_iter()
            .chain(earlier.rows.iter().cloned())
            .take(ROWS_MAX)
            .collect();
        let Losers { losses, oldest_first } = &mut *self.losers.lock();
        if oldest_first.len() == LOSERS_MAX {
            losses.remove(&oldest_first.pop_front().expect("it is full"));
        }
        oldest_first.push_back(txn);
        losses.insert(txn, Losses { count: earlier.count + 1, rows });
    }

    /// Hands the record of `lost` on to the one transaction that retries it.
    pub fn take_losses(&self, lost: TxnId) -> Losses {
        self.losers.lock().losses.remove(&lost).unwrap_or_default()
    }

    /// Whether this commit would spoil somebody's turn. One that has a turn itself is never held back.
    pub fn hold_back(&self, transaction: &Transaction) -> Option<HeldBack> {
        let reservations = self.reservations.lock();
        if reservations.iter().any(|reserved| reserved.holder == transaction.id()) {
            return None;
        }
        let spoilt = reservations.iter().find(|reserved| reserved.rows.iter().any(|row| transaction.changes(row)))?;
        Some(HeldBack { barrier: spoilt.barrier.clone(), _place: spoilt.places.subscribe() })
    }
}

impl Coordinator {
    /// Gives `holder` a turn, if its `losses` have earned one and the queue is not too slow. A snapshot taken after
    /// this returns has the last change that the reserved rows will get during it.
    pub(crate) async fn take_turn(
        self: &Arc<Self>,
        holder: TxnId,
        losses: &mut Losses,
    ) -> Result<Option<Turn>, Deposed> {
        let Some(first_row) = losses.rows.first().filter(|_| losses.count >= LOSSES_BEFORE_TURN) else {
            return Ok(None);
        };
        let (queue, turn_max) = (FxBuildHasher.hash_one(first_row) as usize % QUEUES, self.config.turn_max);
        let Ok(head_of_queue) = self.host.timeout(turn_max, self.turns.queues[queue].clone().lock_owned()).await else {
            return Ok(None);
        };
        // Work that is too slow for a turn has to earn each one anew.
        losses.count = 0;
        let (barrier, places, rows) = (Arc::new(Semaphore::new(0)), watch::Sender::new(()), losses.rows.clone());
        self.turns.reservations.lock().push(Reservation {
            holder,
            rows,
            barrier: barrier.clone(),
            places: places.clone(),
        });

        let (this, (held, ended)) = (self.clone(), oneshot::channel());
        self.host.detach(async move {
            let ran_out = this.host.timeout(turn_max, ended).await.is_err();
            this.turns.reservations.lock().retain(|reserved| !Arc::ptr_eq(&reserved.barrier, &barrier));
            barrier.close();
            places.closed().await;
            if ran_out {
                this.host.sleep(turn_max).await;
            }
            drop(head_of_queue);
        });
        self.pipeline.submit(|_| ()).await?;
        Ok(Some(Turn { _held: held }))
    }
}
