//! A coordinator with no replicas, whose batches are decided at once unless a test holds them back.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::channel::oneshot;
use pactfs_block_manager::{Coordinator, RowChange};
use pactfs_host::BoxFuture;
use pactfs_namespace::{Draft, Sequencer};
use pactfs_store::Store;
use pactfs_types::batch::Batch;
use pactfs_types::coordinator::Refusal;
use pactfs_types::history::BatchId;
use pactfs_types::{Position, TxnId};
use parking_lot::Mutex;

pub struct Log {
    pub store: Store,
    sequencer: Mutex<Sequencer>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    held: bool,
    deposed: bool,
    /// Releases the batches when it has been asked this many more times whether a transaction has ended.
    fuse: Option<u32>,
    batches: Vec<(Position, Batch)>,
    ending: Vec<TxnId>,
    waiters: Vec<oneshot::Sender<()>>,
    ended: BTreeSet<TxnId>,
    /// How often the sequencer's time has been read since it became busy.
    busy_readings: Option<u32>,
    has_inherited_writers: bool,
}

impl Log {
    pub fn new(store: Store) -> Self {
        Self { sequencer: Mutex::new(Sequencer::new(store.clone())), store, state: Mutex::default() }
    }

    pub fn set_inherited_writers(&self, has_any: bool) {
        self.state.lock().has_inherited_writers = has_any;
    }

    pub fn make_busy(&self) {
        self.state.lock().busy_readings = Some(0);
    }

    pub fn busy_readings(&self) -> u32 {
        self.state.lock().busy_readings.unwrap_or(0)
    }

    /// Makes one batch of `change`, and of the end of a transaction.
    pub fn write<T>(&self, ending: Option<TxnId>, change: impl FnOnce(&mut Draft) -> T) -> T {
        let mut sequencer = self.sequencer.lock();
        sequencer.decided(self.store.applied());
        let result = change(sequencer.draft(0));
        let mut state = self.state.lock();
        state.batches.extend(sequencer.seal());
        state.ending.extend(ending);
        if !state.held {
            self.decide(&mut state);
        }
        result
    }

    pub fn hold(&self) {
        self.state.lock().held = true;
    }

    pub fn release(&self) {
        self.decide(&mut self.state.lock());
    }

    pub fn release_after_asking(&self, times: u32) {
        self.state.lock().fuse = Some(times);
    }

    pub fn depose(&self) {
        self.state.lock().deposed = true;
    }

    fn decide(&self, state: &mut State) {
        state.held = false;
        state.batches.drain(..).for_each(|(position, batch)| self.store.apply(position, &batch));
        state.ended.extend(state.ending.drain(..));
        state.waiters.drain(..).for_each(|waiter| _ = waiter.send(()));
    }
}

impl Coordinator for Log {
    fn sequence(&self, change: RowChange) -> BoxFuture<'static, Result<(), Refusal>> {
        let (waiter, decided) = oneshot::channel();
        if !self.state.lock().deposed {
            self.state.lock().waiters.push(waiter);
            self.write(None, change);
        }
        Box::pin(async { decided.await.map_err(|_| Refusal::NotCoordinator) })
    }

    fn confirm(&self) -> BoxFuture<'static, Result<(), Refusal>> {
        Box::pin(std::future::ready(if self.state.lock().deposed { Err(Refusal::NotCoordinator) } else { Ok(()) }))
    }

    fn last_batch(&self) -> Option<BatchId> {
        Some(BatchId { position: self.store.applied(), ..BatchId::default() })
    }

    fn holds(&self, batch: BatchId) -> BoxFuture<'static, bool> {
        Box::pin(std::future::ready(batch.epoch == Default::default() && batch.position <= self.store.applied()))
    }

    fn has_ended(&self, txn: TxnId) -> bool {
        let mut state = self.state.lock();
        match state.fuse.take() {
            Some(0) => self.decide(&mut state),
            later => state.fuse = later.map(|times| times - 1),
        }
        state.ended.contains(&txn)
    }

    fn leap_over(&self, _: pactfs_types::SessionId) -> Option<pactfs_block_manager::RowChange> {
        None
    }

    fn oldest_snapshot(&self) -> Position {
        self.store.applied()
    }

    fn has_inherited_writers(&self) -> bool {
        self.state.lock().has_inherited_writers
    }

    fn admit_growth(&self, _: &dyn Fn(Option<Position>) -> usize) -> bool {
        true
    }

    fn sequencing_time(&self) -> Duration {
        let mut state = self.state.lock();
        state.busy_readings = state.busy_readings.map(|readings| readings + 1);
        Duration::from_secs(3600) * state.busy_readings.unwrap_or(0)
    }

    fn now_ms(&self) -> u64 {
        0
    }
}
