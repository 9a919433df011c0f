//! What every part of a block manager is given: its reign's constants, the rows, and a way into the sequencer.
//!
//! Nothing here is changed during a reign, so there are no locks.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use pactfs_host::{BoxFuture, Host};
use pactfs_namespace::{Draft, ReadView};
use pactfs_store::Store;
use pactfs_types::config::Layout;
use pactfs_types::coordinator::Refusal;
use pactfs_types::ticket;
use pactfs_types::{Era, FilesystemId, Position, Reign, TxnId};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::config::Config;

/// A short change to the newest rows.
pub type RowChange = Box<dyn FnOnce(&mut Draft) + Send>;

/// What the block manager needs of the coordinator that it is part of.
pub trait CoordinatorHandle: Send + Sync + 'static {
    /// Queues `change` for the sequencer, behind those of earlier calls. The future resolves once its batch is decided
    /// or, if it wrote nothing, once earlier batches are and this is confirmed to be the coordinator still.
    fn sequence(&self, change: RowChange) -> BoxFuture<'static, Result<(), Refusal>>;
    /// Resolves once it is known that no later coordinator had taken over. Concurrent callers share the cost.
    fn confirm(&self) -> BoxFuture<'static, Result<(), Refusal>>;
    /// Whether decided rows show that `txn` can never commit anything more. It is also called inside the sequencer.
    fn has_ended(&self, txn: TxnId) -> bool;
    /// The oldest snapshot of any transaction that may still commit. One that is too new can cause a needless conflict,
    /// and nothing worse.
    fn oldest_snapshot(&self) -> Position;
    /// The clock of this reign's tickets.
    fn now_ms(&self) -> u64;
    /// For how long the sequencer has been at work in this reign.
    fn sequencing_time(&self) -> Duration;
}

/// What a new coordinator knows when it starts its block manager.
pub struct Setup {
    /// It has applied every batch of earlier reigns.
    pub store: Store,
    /// The namenodes' master key.
    pub key: ticket::Key,
    pub reign: Reign,
    pub filesystem: FilesystemId,
    pub layout: Layout,
}

pub struct ReignContext {
    pub host: Host,
    pub config: Config,
    pub coordinator: Arc<dyn CoordinatorHandle>,
    pub store: Store,
    pub master_key: ticket::Key,
    pub ticket_key: ticket::Key,
    pub reign: Reign,
    pub filesystem: FilesystemId,
    pub era: Era,
    pub layout: Layout,
}

impl ReignContext {
    pub fn new(host: Host, setup: Setup, coordinator: Arc<dyn CoordinatorHandle>, config: Config) -> Self {
        let Setup { store, key: master_key, reign, filesystem, layout } = setup;
        let (ticket_key, era) = (master_key.for_tickets(), store.applied().era());
        Self { host, config, coordinator, store, master_key, ticket_key, reign, filesystem, era, layout }
    }

    /// The decided rows.
    pub fn view(&self) -> ReadView<'_> {
        ReadView::newest(&self.store)
    }

    pub fn rng(&self) -> SmallRng {
        SmallRng::seed_from_u64(self.host.random())
    }

    /// Waits until a background pass should take its next step.
    pub async fn tick(&self) {
        self.host.sleep(self.config.tick).await;
    }

    /// Runs `change` on `owner` in the sequencer, and returns its result once all that it read and wrote is decided.
    pub async fn sequence<O: Send + Sync + 'static, T: Send + 'static>(
        &self,
        owner: &Arc<O>,
        change: impl FnOnce(&O, &mut Draft) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let (owner, (done, result)) = (owner.clone(), oneshot::channel());
        self.coordinator.sequence(Box::new(move |draft| _ = done.send(change(&owner, draft)))).await?;
        Ok(result.await.expect("a change that was decided has run"))
    }
}
