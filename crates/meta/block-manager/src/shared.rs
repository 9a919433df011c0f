//! What a block manager's handlers and background passes share.
//!
//! No lock here is held across a wait. `registry` may be held while taking another, and never the other way round.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::channel::oneshot;
use pactfs_host::Host;
use pactfs_namespace::{Draft, ReadView};
use pactfs_store::Store;
use pactfs_types::config::Layout;
use pactfs_types::coordinator::Refusal;
use pactfs_types::ticket::Key;
use pactfs_types::{FilesystemId, NodeName, Reign, TxnId};
use parking_lot::{Mutex, RwLock};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::Semaphore;

use crate::census::StrandedCount;
use crate::compaction::Gatherings;
use crate::evacuation::Rebalance;
use crate::fetches::Fetches;
use crate::forgetting::Forgetting;
use crate::fsck::Run;
use crate::inventory::{Inventory, SLICE_READERS};
use crate::receipts::BadCopies;
use crate::registry::DatanodeTable;
use crate::reports::ReportState;
use crate::rollback::Rollbacks;
use crate::uncommitted::Uncommitted;
use crate::watches::Watches;
use crate::{Config, Coordinator, Setup};

pub struct Shared {
    pub host: Host,
    pub config: Config,
    pub coordinator: Arc<dyn Coordinator>,
    pub store: Store,
    pub key: Key,
    pub ticket_key: Key,
    pub reign: Reign,
    pub filesystem: FilesystemId,
    pub layout: Layout,

    pub registry: RwLock<DatanodeTable>,
    pub states: Mutex<BTreeMap<NodeName, Arc<tokio::sync::Mutex<ReportState>>>>,
    /// For each datanode, whether the connection that brought its last report has closed.
    pub hangups: Mutex<BTreeMap<NodeName, Box<dyn Fn() -> bool + Send>>>,
    pub inventories: Mutex<BTreeMap<NodeName, Inventory>>,
    pub slice_readers: Semaphore,
    pub bad_copies: Mutex<BadCopies>,
    pub watches: Mutex<Watches>,
    pub uncommitted: Mutex<Uncommitted>,
    pub fetches: Mutex<Fetches>,
    pub gatherings: Mutex<Gatherings>,
    pub rollbacks: Mutex<Rollbacks>,
    pub rebalance: Mutex<Rebalance>,
    pub forgettings: Mutex<BTreeMap<NodeName, Forgetting>>,
    pub stranded: Mutex<StrandedCount>,
    pub fsck: Mutex<Option<Run>>,
}

impl Shared {
    pub fn load(host: Host, setup: Setup, coordinator: Arc<dyn Coordinator>, config: Config) -> Self {
        let Setup { store, key, reign, filesystem, layout } = setup;
        let view = ReadView::newest(&store);
        Self {
            registry: RwLock::new(DatanodeTable::load(view, layout.block_bytes)),
            bad_copies: Mutex::new(BadCopies::load(view)),
            gatherings: Mutex::new(Gatherings::load(view, &host)),
            rollbacks: Mutex::new(Rollbacks::load(view, store.applied())),
            states: Mutex::default(),
            hangups: Mutex::default(),
            inventories: Mutex::default(),
            slice_readers: Semaphore::new(SLICE_READERS),
            watches: Mutex::default(),
            uncommitted: Mutex::default(),
            fetches: Mutex::default(),
            rebalance: Mutex::default(),
            forgettings: Mutex::default(),
            stranded: Mutex::default(),
            fsck: Mutex::default(),
            ticket_key: key.for_tickets(),
            host,
            config,
            coordinator,
            store,
            key,
            reign,
            filesystem,
            layout,
        }
    }

    /// The decided rows.
    pub fn view(&self) -> ReadView<'_> {
        ReadView::newest(&self.store)
    }

    pub fn rng(&self) -> SmallRng {
        SmallRng::seed_from_u64(self.host.random())
    }

    /// Runs `change` in the sequencer, and returns its result once all that it read and wrote is decided.
    pub async fn sequence<T: Send + 'static>(
        self: &Arc<Self>,
        change: impl FnOnce(&Self, &mut Draft) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let (shared, (done, result)) = (self.clone(), oneshot::channel());
        self.coordinator.sequence(Box::new(move |draft| _ = done.send(change(&shared, draft)))).await?;
        Ok(result.await.expect("a change that was decided has run"))
    }

    /// Whether `txn`, a client's or one of the block manager's own, will never commit anything more.
    pub fn has_ended(&self, txn: TxnId) -> bool {
        let own = self.gatherings.lock().has_ended(txn);
        own.unwrap_or_else(|| self.coordinator.has_ended(txn))
    }

    pub async fn tick(&self) {
        self.host.sleep(self.config.tick).await;
    }

    /// Connections are polled here because a task for each report cost nearly a third of a heartbeat.
    pub async fn detect_failures(self: Arc<Self>) {
        loop {
            self.tick().await;
            let mut registry = self.registry.write();
            registry.tick(&self.config);
            self.hangups.lock().retain(|&name, has_hung_up| {
                has_hung_up().then(|| registry.mark_down(name, "its connection closed")).is_none()
            });
        }
    }
}
