//! The block manager: the coordinator's care of datanodes and of the copies on them.
//!
//! It says where new blocks go and which receipts count, tells datanodes what to delete and what to fetch, and
//! compares their disks with the rows. It never calls a datanode: all that it wants rides on the answer to a report
//! (see [`pactfs_types::block_manager`]), so it holds no connections of its own.
//!
//! # Invariants
//!
//! - **A copy is deleted only on a decided, irreversible fact**: a row dooms it, or its transaction has ended for good
//!   and its block has no row. Silence, age and absence from a scan delete nothing.
//! - **Nothing is deleted while a datanode has seen a commit that the rows lack**, until an administrator accepts that.
//! - **The block manager dooms a good copy only in the batch that sees enough others**, on datanodes that are reporting and
//!   have been inventoried since they started, and that are spread as widely.
//! - **All that safety rests on is in rows.** The rest (who is live, cursors, fetches in flight) is lost with the
//!   reign, and costs the next block manager only time.
//! - **An operator is never told that all is well on incomplete knowledge**: a new reign, or a datanode that has restarted,
//!   makes an answer wait or say "unknown".
//! - **Every step is bounded**: by a page of rows, a report's lists, or the number of datanodes.
//!
//! | module | owns |
//! |---|---|
//! | `registry`, `health`, `placement` | the datanodes; which of them are sick; where copies go |
//! | `receipts` | which copies a commit may count on |
//! | `reports`, `verdicts`, `watches` | the dialogue with each datanode; what becomes of each copy that it reports |
//! | `rollback` | noticing that the namenodes have been rolled back |
//! | `inventory`, `fsck` | comparing disks with rows |
//! | `fetches`, `repair`, `spread`, `room`, `evacuation`, `compaction` | making new copies, and the reasons to |
//! | `uncommitted` | where the blocks of open transactions are, so that those are repaired too |
//! | `admin`, `census`, `survey`, `forgetting` | administrators' requests; the figures of `pactfs status`; whether a disk may be taken, or wiped |

mod admin;
mod census;
mod compaction;
mod config;
mod evacuation;
mod fetches;
mod forgetting;
mod fsck;
mod health;
mod inventory;
mod placement;
mod receipts;
mod registry;
mod repair;
mod reports;
mod rollback;
mod room;
mod shared;
mod spread;
mod survey;
mod uncommitted;
mod verdicts;
mod watches;

use std::sync::Arc;
use std::time::Duration;

use pactfs_host::{BoxFuture, Host, Task};
use pactfs_namespace::{Draft, NewBlock};
use pactfs_store::Store;
use pactfs_types::block_manager::{Orders, Report, Request, Response};
use pactfs_types::config::{COPIES_MAX, COPIES_MIN, Layout};
use pactfs_types::coordinator::Refusal;
use pactfs_types::datanode::{DatanodeInfo, Sickness};
use pactfs_types::history::{BatchId, HistoryMark, Rollback};
use pactfs_types::ticket::{Key, Receipt, Signed};
use pactfs_types::{BlockId, FilesystemId, Identity, NodeName, Position, Reign, TxnId};

pub use crate::census::BlockCensus;
pub use crate::config::Config;
use crate::placement::PlacementRequest;
pub use crate::receipts::Authentic;
use crate::shared::Shared;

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
    /// The oldest snapshot of any transaction that may still commit. One that is too new can cause a needless conflict,
    /// and nothing worse.
    fn oldest_snapshot(&self) -> Position;
    /// Whether a transaction from before this reign may still commit blocks.
    fn has_inherited_writers(&self) -> bool;
    /// The clock of this reign's tickets.
    fn now_ms(&self) -> u64;
    /// For how long the sequencer has been at work in this reign.
    fn sequencing_time(&self) -> Duration;
}

pub struct Setup {
    /// It has applied every batch of earlier reigns.
    pub store: Store,
    /// The namenodes' master key.
    pub key: Key,
    pub reign: Reign,
    pub filesystem: FilesystemId,
    pub layout: Layout,
}

/// One reign's block manager. It works in the background until it is dropped.
pub struct BlockManager {
    shared: Arc<Shared>,
    _passes: [Task; 8],
}

impl BlockManager {
    /// Reads one row for each datanode, and is then ready.
    pub fn start(host: Host, setup: Setup, coordinator: Arc<dyn Coordinator>, config: Config) -> Self {
        let shared = Arc::new(Shared::load(host.clone(), setup, coordinator, config));
        let passes = [
            host.spawn(shared.clone().detect_failures()),
            host.spawn(shared.clone().sweep()),
            host.spawn(shared.clone().repair()),
            host.spawn(shared.clone().spread()),
            host.spawn(shared.clone().make_room()),
            host.spawn(shared.clone().evacuate()),
            host.spawn(shared.clone().compact()),
            host.spawn(shared.clone().count_stranded()),
        ];
        Self { shared, _passes: passes }
    }

    /// `has_hung_up` tells whether the connection that brought the report has closed. It is asked at every tick.
    pub async fn report(
        &self,
        from: &Identity,
        report: Report,
        has_hung_up: impl Fn() -> bool + Send + 'static,
    ) -> Result<Orders, Refusal> {
        self.shared.report(from, report, has_hung_up).await
    }

    pub async fn serve(&self, from: &Identity, request: Request) -> Result<Response, Refusal> {
        self.shared.serve(from, request).await
    }

    /// The datanodes of a write ticket: `copies` of them, the first on the host `near` if it can be, and then spares.
    pub fn place(&self, copies: u8, near: Option<&str>, avoid: &[NodeName]) -> Result<Vec<NodeName>, Refusal> {
        let wish = PlacementRequest { copies, spares: self.shared.config.spares, near, avoid };
        placement::place(&self.shared.registry.read(), &wish, &mut self.shared.rng())
    }

    /// What a write ticket is to carry.
    pub fn history_mark(&self) -> Option<HistoryMark> {
        self.shared.history_mark()
    }

    /// While there is one, users' commits are to wait.
    pub fn rollback(&self) -> Option<Rollback> {
        self.shared.rollback()
    }

    /// Why [`Self::place`] would refuse any block just now, if it would.
    pub fn check_takers(&self) -> Result<(), Refusal> {
        placement::check_takers(&self.shared.registry.read())
    }

    /// The receipt, if the datanode that it names has signed it.
    pub fn authenticate(&self, signed: &Signed<Receipt>) -> Option<Authentic> {
        Authentic::new(&self.shared.key, signed)
    }

    /// The block as it may be committed, if enough of `receipts` count. Those of other blocks are passed over.
    /// Call it inside the sequencer, in the same change as the commit.
    pub fn judge_receipts(&self, block: BlockId, receipts: &[Authentic]) -> Option<NewBlock> {
        let of_block = receipts.iter().map(Authentic::claim).filter(|receipt| receipt.copy.block == block);
        receipts::judge(&self.shared.registry.read(), &self.shared.bad_copies.lock(), of_block)
    }

    /// Those of these datanodes that are thought to be down.
    pub fn down_among(&self, datanodes: &[NodeName]) -> Vec<NodeName> {
        let registry = self.shared.registry.read();
        datanodes.iter().copied().filter(|&name| !registry.is(name, |datanode| datanode.is_live())).collect()
    }

    /// Where else a block that lists only these datanodes may be. A written-off datanode's copies leave the rows, and
    /// the one that is left may turn out lost; a reader must then wait for that datanode, not call the block corrupt.
    pub fn unlisted_holders(&self, listed: &[NodeName]) -> Vec<NodeName> {
        if listed.len() >= COPIES_MIN.into() {
            return Vec::new();
        }
        let registry = self.shared.registry.read();
        let unaccounted = registry.all().filter(|datanode| datanode.row.written_off || !datanode.row.inventoried);
        unaccounted
            .map(|datanode| datanode.name)
            .filter(|name| !listed.contains(name))
            .take(COPIES_MAX.into())
            .collect()
    }

    pub fn datanodes(&self) -> Vec<DatanodeInfo> {
        self.shared.registry.read().describe()
    }

    pub fn sick_datanodes(&self) -> Vec<(NodeName, Sickness)> {
        self.shared.registry.read().all().filter_map(|it| Some((it.name, it.sickness()?))).collect()
    }

    /// What is wrong with where copies go, a sentence each.
    pub fn advice_on_placement(&self) -> Vec<String> {
        let registry = self.shared.registry.read();
        registry.all().filter_map(|datanode| Some(datanode.dispute()? + ".")).chain(spread::advice(&registry)).collect()
    }

    /// How much each open transaction has stored, by the datanodes' reports.
    pub fn uncommitted_bytes(&self) -> Vec<(TxnId, u64)> {
        self.shared.uncommitted.lock().bytes_by_txn.iter().map(|(&txn, &bytes)| (txn, bytes)).collect()
    }

    pub fn space(&self) -> pactfs_types::block_manager::Space {
        self.shared.space()
    }

    /// Whether most datanodes' reports are late. That tells of this machine or its network rather than of them.
    pub fn are_reports_late(&self) -> bool {
        self.shared.registry.read().shared_lateness(&self.shared.config) > self.shared.config.heartbeat
    }

    pub fn census(&self) -> BlockCensus {
        self.shared.census()
    }

    /// A hint that [`Coordinator::has_ended`] now holds. Without it the block manager finds out a few seconds later.
    pub fn transaction_ended(&self, txn: TxnId) {
        self.shared.end(txn);
    }

    /// Tells every datanode that an aborted transaction's write tickets are void.
    pub fn revoke(&self, txn: TxnId) {
        self.shared.watches.lock().revoke(txn);
    }
}
