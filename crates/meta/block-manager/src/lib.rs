//! The block manager: the part of the coordinator that tracks the datanodes and the copies of blocks on them.
//!
//! It says where new blocks go and which receipts count, tells datanodes what to delete and what to fetch, and compares
//! their disks with the rows. It never calls a datanode: all that it wants rides on the answer to a heartbeat (see
//! [`pactfs_types::block_manager`]), so it holds no connections of its own.
//!
//! # Invariants
//!
//! - **A copy is deleted only on a decided, irreversible fact**: a row dooms it, or its transaction has ended for good
//!   and its block has no row. Silence, age and absence from a scan delete nothing.
//! - **A good copy is doomed only in the batch that sees enough others**, on datanodes that are reporting and have been
//!   inventoried since they started.
//! - **All that safety rests on is in rows.** The rest (who is live, cursors, fetches in flight) is lost with the
//!   reign, and costs the next block manager only time.
//! - **An operator is never told that all is well on incomplete knowledge**: a new reign, or a datanode that has
//!   restarted, makes an answer wait or say "unknown".
//! - **Every step is bounded**: by a page of rows, a report's lists, or the number of datanodes.
//!
//! # Parts
//!
//! Each part keeps its state to itself, and uses only parts that come before it in this table.
//!
//! | module | owns |
//! |---|---|
//! | `context` | the reign's constants, the rows, and the way into the sequencer |
//! | `registry` | the datanodes, and which of them are down or sick |
//! | `placement`, `bad_copies`, `receipts` | where copies go; which are known to be bad; which a commit may count on |
//! | `transactions` | which transactions have ended, and where the copies of the others are |
//! | `reclaimer` | every decision to delete a copy or to stop listing one |
//! | `repairer` | every order to make a copy |
//! | `inventory`, `census` | comparing disks with rows; the figures of `pactfs status` |
//! | `evacuation`, `compaction` | moving copies off datanodes; rewriting fragmented files |
//! | `fsck`, `survey` | reading every copy; whether a disk may be taken away |
//! | `restoration` | the hold on deletions while a restore is unfinished |
//! | `reports` | the heartbeat protocol, which carries news to the other parts and their orders back |
//!
//! # Locks
//!
//! The reports of one datanode are handled one at a time, under a lock of their own. That one is taken first, and no
//! other is held across a wait. The registry's table comes next: it may be held while taking one of the rest, and never
//! the other way round. No two of the rest are held at once.

#![forbid(unsafe_code)]

mod bad_copies;
mod census;
mod compaction;
mod config;
mod context;
mod evacuation;
mod fsck;
mod inventory;
mod paging;
mod placement;
mod receipts;
mod reclaimer;
mod registry;
mod repairer;
mod reports;
mod restoration;
mod survey;
mod transactions;

use std::sync::Arc;

use pactfs_host::{Host, Task};
use pactfs_namespace::NewBlock;
use pactfs_types::block_manager::{Orders, Report, Request, Response, Space};
use pactfs_types::config::{COPIES_MAX, COPIES_MIN};
use pactfs_types::coordinator::Refusal;
use pactfs_types::datanode::{DatanodeInfo, Sickness};
use pactfs_types::ticket::{Receipt, Signed};
use pactfs_types::{BlockId, Error, Identity, NodeName, Role, TxnId};

pub use crate::census::BlockCensus;
use crate::census::CensusTaker;
use crate::compaction::Compactor;
pub use crate::config::Config;
use crate::context::ReignContext;
pub use crate::context::{CoordinatorHandle, RowChange, Setup};
use crate::evacuation::Evacuator;
use crate::fsck::FsckRunner;
use crate::inventory::Inventories;
use crate::placement::PlacementRequest;
pub use crate::receipts::Authentic;
use crate::reclaimer::Reclaimer;
use crate::registry::Registry;
use crate::repairer::Repairer;
use crate::reports::ReportHandler;
use crate::restoration::Restoration;
pub use crate::restoration::enter_era;
use crate::survey::Surveyor;
use crate::transactions::OpenTransactions;

/// One reign's block manager. It works in the background until it is dropped.
pub struct BlockManager {
    context: Arc<ReignContext>,
    registry: Arc<Registry>,
    transactions: Arc<OpenTransactions>,
    reclaimer: Arc<Reclaimer>,
    census: Arc<CensusTaker>,
    evacuator: Arc<Evacuator>,
    fsck: Arc<FsckRunner>,
    surveyor: Arc<Surveyor>,
    restoration: Arc<Restoration>,
    reports: Arc<ReportHandler>,
    _passes: [Task; 6],
}

impl BlockManager {
    /// Reads one row for each datanode, and is then ready.
    pub fn start(host: Host, setup: Setup, coordinator: Arc<dyn CoordinatorHandle>, config: Config) -> Self {
        let context = &Arc::new(ReignContext::new(host.clone(), setup, coordinator, config));
        let registry = &Registry::load(context);
        let transactions = &OpenTransactions::new(context, registry);
        let reclaimer = &Reclaimer::new(context, registry, transactions);
        let repairer = &Repairer::new(context, registry, transactions, reclaimer);
        let inventories = &Inventories::new(context, registry);
        let restoration = &Restoration::new(context, registry, inventories);
        let census = CensusTaker::new(context, registry, reclaimer);
        let evacuator = Evacuator::new(context, registry, reclaimer, repairer, &census);
        let compactor = Compactor::new(context, registry, transactions, reclaimer, repairer);
        let passes = [
            host.spawn(registry.clone().detect_failures()),
            host.spawn(reclaimer.clone().sweep()),
            host.spawn(repairer.clone().repair()),
            host.spawn(evacuator.clone().evacuate()),
            host.spawn(compactor.compact()),
            host.spawn(census.clone().count_stranded()),
        ];
        Self {
            context: context.clone(),
            registry: registry.clone(),
            transactions: transactions.clone(),
            reclaimer: reclaimer.clone(),
            census,
            evacuator,
            fsck: FsckRunner::new(context, registry, reclaimer, inventories),
            surveyor: Surveyor::new(context, registry, transactions, reclaimer, repairer),
            restoration: restoration.clone(),
            reports: ReportHandler::new(context, registry, transactions, reclaimer, repairer, inventories, restoration),
            _passes: passes,
        }
    }

    /// `has_hung_up` tells whether the connection that brought the report has closed. It is asked at every tick.
    pub async fn report(
        &self,
        from: &Identity,
        report: Report,
        has_hung_up: impl Fn() -> bool + Send + 'static,
    ) -> Result<Orders, Refusal> {
        self.reports.report(from, report, has_hung_up).await
    }

    /// Answers a client's or an administrator's request. Each is safe to repeat.
    pub async fn serve(&self, from: &Identity, request: Request) -> Result<Response, Refusal> {
        let response = match request {
            Request::Space => {
                self.registry.read().require_all_heard()?;
                Response::Space(self.space())
            }
            Request::Holders(block) => Response::Holders(self.transactions.holders(block)?),
            _ if from.role != Role::Admin => return Err(Error::denied("only an administrator may do this").into()),
            Request::Fsck { id } => Response::Fsck(self.fsck.fsck(id).await?),
            Request::Survey { only, so_far } => self.surveyor.survey(only, so_far).await?,
            Request::Drain(name) => self.registry.set_draining(name, true).await.map(|()| Response::Done)?,
            Request::Undrain(name) => self.registry.set_draining(name, false).await.map(|()| Response::Done)?,
            Request::Forget { datanode, force } => self.reclaimer.forget_page(datanode, force).await?,
            Request::Rebalance { within_percent } => self.evacuator.rebalance(within_percent)?,
            Request::AwaitInventories { so_far } => self.restoration.await_inventories(so_far),
        };
        // What a deposed coordinator knows may be hours old.
        self.context.coordinator.confirm().await?;
        Ok(response)
    }

    /// Lets datanodes delete copies again.
    pub async fn finish_restore(&self) -> Result<(), Refusal> {
        self.restoration.finish().await
    }

    /// The datanodes of a write ticket: `copies` of them, the first on the host `near` if it can be, and then spares.
    pub fn place(&self, copies: u8, near: Option<&str>, avoid: &[NodeName]) -> Result<Vec<NodeName>, Refusal> {
        let request = PlacementRequest { copies, spares: self.context.config.spares, near, avoid };
        placement::place(&self.registry.read(), &request, &mut self.context.rng())
    }

    /// The receipt, if the datanode that it names has signed it.
    pub fn authenticate(&self, signed: &Signed<Receipt>) -> Option<Authentic> {
        Authentic::new(&self.context.master_key, signed)
    }

    /// The block as it may be committed, if enough of `receipts` count. Those of other blocks are passed over.
    /// Call it inside the sequencer, in the same change as the commit.
    pub fn judge_receipts(&self, block: BlockId, receipts: &[Authentic]) -> Option<NewBlock> {
        let of_block = receipts.iter().map(Authentic::claim).filter(|receipt| receipt.copy.block == block);
        receipts::judge(&self.registry.read(), &self.reclaimer.bad_copies(), of_block)
    }

    /// Those of these datanodes that are thought to be down.
    pub fn down_among(&self, datanodes: &[NodeName]) -> Vec<NodeName> {
        let registry = self.registry.read();
        datanodes.iter().copied().filter(|&name| !registry.is(name, |datanode| datanode.is_live())).collect()
    }

    /// Where else a block that lists only these datanodes may be. A written-off datanode's copies leave the rows, and
    /// the one that is left may turn out lost; a reader must then wait for that datanode, not call the block corrupt.
    pub fn unlisted_holders(&self, listed: &[NodeName]) -> Vec<NodeName> {
        if listed.len() >= COPIES_MIN.into() {
            return Vec::new();
        }
        let registry = self.registry.read();
        let unaccounted = registry.all().filter(|datanode| datanode.row.written_off || !datanode.row.inventoried);
        unaccounted
            .map(|datanode| datanode.name)
            .filter(|name| !listed.contains(name))
            .take(COPIES_MAX.into())
            .collect()
    }

    pub fn datanodes(&self) -> Vec<DatanodeInfo> {
        self.registry.read().describe()
    }

    pub fn sick_datanodes(&self) -> Vec<(NodeName, Sickness)> {
        self.registry.read().all().filter_map(|it| Some((it.name, it.sickness()?))).collect()
    }

    /// How much each open transaction has stored, by the datanodes' reports.
    pub fn uncommitted_bytes(&self) -> Vec<(TxnId, u64)> {
        self.transactions.uncommitted_bytes()
    }

    pub fn space(&self) -> Space {
        self.census.space()
    }

    /// Whether most datanodes' reports are late. That tells of this machine or its network rather than of them.
    pub fn are_reports_late(&self) -> bool {
        self.registry.read().shared_lateness(&self.context.config) > self.context.config.heartbeat
    }

    pub fn census(&self) -> BlockCensus {
        self.census.census()
    }

    /// A hint that [`CoordinatorHandle::has_ended`] now holds. Without it the block manager finds out a few seconds
    /// later.
    pub fn transaction_ended(&self, txn: TxnId) {
        self.transactions.end(txn);
    }

    /// Tells every datanode that an aborted transaction's write tickets are void.
    pub fn revoke(&self, txn: TxnId) {
        self.transactions.revoke(txn);
    }
}
