//! What every part of a block manager is given: its reign, its rows, the coordinator that it is part of, and a way to wake datanodes.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use pactfs_host::{BoxFuture, Host};
use pactfs_namespace::{Draft, ReadView};
use pactfs_store::Store;
use pactfs_types::config::Layout;
use pactfs_types::coordinator::Refusal;
use pactfs_types::history::BatchId;
use pactfs_types::ticket::Key;
use pactfs_types::{FilesystemId, Position, Reign, SessionId, TxnId};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::config::Config;
use crate::wakeups::Wakeups;

/// A short change to the newest rows.
pub type RowChange = Box<dyn FnOnce(&mut Draft) + Send>;

/// What the block manager needs of the coordinator that it is part of.
pub trait Coordinator: Send + Sync + 'static {
    /// Queues `change` for the sequencer, behind those of earlier calls. The future resolves once its batch is decided
    /// or, if it wrote nothing, once earlier batches are and this is confirmed to be the coordinator still.
    fn sequence(&self, change: RowChange) -> BoxFuture<'static, Result<(), Refusal>>;
    /// Resolves once it is known that no later coordinator had taken over. Concurrent callers share the cost.
    fn confirm(&self) -> BoxFuture<'static, Result<(), Refusal>>;
    /// The last batch that this reign has applied, if its name is known.
    fn last_batch(&self) -> Option<BatchId>;
    /// Whether the store has applied this very batch.
    fn holds(&self, batch: BatchId) -> BoxFuture<'static, bool>;
    /// Whether decided rows show that `txn` can never commit anything more. It is also called inside the sequencer.
    fn has_ended(&self, txn: TxnId) -> bool;
    /// If this id is yet to be given out, a change that leaps over it.
    fn leap_over(&self, session: SessionId) -> Option<RowChange>;
    /// The oldest snapshot of any transaction that may still commit. One that is too new can cause a needless conflict,
    /// and nothing worse.
    fn oldest_snapshot(&self) -> Position;
    /// Whether a transaction from before this reign may still commit blocks.
    fn has_inherited_writers(&self) -> bool;
    /// The clock of this reign's tickets.
    fn now_ms(&self) -> u64;
    /// Whether the namenodes have room for a rewrite. If so, it is counted against that. `row_bytes` is given the newest
    /// position that is pinned for long, and says how many more bytes of rows there will be.
    fn admit_growth(&self, row_bytes: &dyn Fn(Option<Position>) -> usize) -> bool;
    /// For how long the sequencer has been at work in this reign.
    fn sequencing_time(&self) -> Duration;
}

pub struct Context {
    pub host: Host,
    pub config: Config,
    pub coordinator: Arc<dyn Coordinator>,
    pub store: Store,
    pub ticket_key: Key,
    pub reign: Reign,
    pub filesystem: FilesystemId,
    pub layout: Layout,
    pub wakeups: Wakeups,
}

impl Context {
    /// The decided rows.
    pub fn view(&self) -> ReadView<'_> {
        ReadView::newest(&self.store)
    }

    pub fn rng(&self) -> SmallRng {
        SmallRng::seed_from_u64(self.host.random())
    }

    /// Runs `change` of `part` in the sequencer, and returns its result once all that it read and wrote is decided.
    pub async fn sequence<P: Send + Sync + 'static, T: Send + 'static>(
        &self,
        part: &Arc<P>,
        change: impl FnOnce(&P, &mut Draft) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let (part, (done, result)) = (part.clone(), oneshot::channel());
        self.coordinator.sequence(Box::new(move |draft| _ = done.send(change(&part, draft)))).await?;
        Ok(result.await.expect("a change that was decided has run"))
    }

    pub async fn tick(&self) {
        self.host.sleep(self.config.tick).await;
    }
}
