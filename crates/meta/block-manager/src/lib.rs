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
//! # Parts
//!
//! Each part keeps its state to itself, and calls only parts that are above it in this table. No lock is held across a wait.
//!
//! | module | owns |
//! |---|---|
//! | `wakeups` | which idle datanodes have orders waiting |
//! | `context`, `pass`, `topology` | nothing that changes: the reign and its rows; going round an index; racks and machines |
//! | `health`, `registry`, `backlogs`, `placement` | which datanodes are sick; the datanodes; how busy their machines are; where copies go |
//! | `bad_copies`, `receipts` | copies that are lost or corrupt; which copies a commit may count on |
//! | `takeovers`, `transactions`, `restore`, `rollback` | the ids that each reign leapt over; which transactions are open; how far a restore has got; noticing that the namenodes have been rolled back |
//! | `relief`, `failed_targets`, `coding` | a wish to move a copy; where repairs have failed; making, proving and listing fragments |
//! | `fetches`, `copier` | the copies that are being made, and the ordering of more |
//! | `uncommitted`, `streams`, `watches` | the blocks of open transactions, so that those are repaired too; those still being written; who waits for their ends |
//! | `verdicts` | what becomes of each copy that is reported, and so every deletion |
//! | `inventory`, `census`, `measuring` | comparing disks with rows; the figures of `pactfs status`; the disk that blocks take |
//! | `news`, `reports` | the dialogue with each datanode |
//! | `sweep`, `repair`, `spread`, `rebalance`, `levelling`, `maintenance`, `room`, `evacuation`, `folding`, `compaction`, `conversion` | the background passes |
//! | `fsck`, `losses`, `forgetting`, `keepers`, `survey`, `admin` | administrators' requests, such as whether a disk may be wiped, or taken |
//! | `unreadable` | letting datanodes remove the segments that they cannot read |

mod admin;
mod backlogs;
mod bad_copies;
mod census;
mod coding;
mod compaction;
mod config;
mod context;
mod conversion;
mod copier;
mod evacuation;
mod failed_targets;
mod fetches;
mod folding;
mod forgetting;
mod fsck;
mod health;
mod inventory;
mod keepers;
mod levelling;
mod losses;
mod maintenance;
mod measuring;
mod news;
mod pass;
mod placement;
mod rebalance;
mod receipts;
mod registry;
mod relief;
mod repair;
mod reports;
mod restore;
mod rollback;
mod room;
mod spread;
mod streams;
mod survey;
mod sweep;
mod takeovers;
mod topology;
mod transactions;
mod twins;
mod uncommitted;
mod unreadable;
mod verdicts;
mod wakeups;
mod watches;

use std::collections::BTreeMap;
use std::sync::Arc;

use pactfs_host::{Host, Task};
use pactfs_namespace::NewBlock;
use pactfs_store::Store;
use pactfs_types::block_manager::{ORDERS_HOLD_TIME, Orders, Report, Request, Response};
use pactfs_types::coding::DATA_FRAGMENTS;
use pactfs_types::config::{COPIES_MAX, COPIES_MIN, Layout};
use pactfs_types::coordinator::Refusal;
use pactfs_types::datanode::{DatanodeInfo, Sickness};
use pactfs_types::history::{HistoryMark, Rollback};
use pactfs_types::metadata_backup::{BackupManifest, BackupResponse};
use pactfs_types::op::LocatedBlock;
use pactfs_types::ticket::{Custody, Key, Receipt, Signed};
use pactfs_types::{BlockId, Error, FilesystemId, Identity, NodeName, Reign, Role, TxnId};

use crate::admin::Admin;
use crate::backlogs::Backlogs;
use crate::bad_copies::BadCopies;
pub use crate::census::BlockCensus;
use crate::census::Census;
use crate::coding::listing::FragmentLister;
use crate::coding::planner::CodingPlanner;
use crate::compaction::Compactor;
pub use crate::config::Config;
use crate::context::Context;
pub use crate::context::{Coordinator, RowChange};
use crate::conversion::Converter;
use crate::copier::Copier;
use crate::evacuation::Evacuator;
use crate::forgetting::Forgetter;
use crate::fsck::Checker;
use crate::inventory::Inventories;
use crate::keepers::KeeperFinder;
use crate::levelling::Leveller;
use crate::losses::LossFinder;
use crate::maintenance::Maintainer;
use crate::measuring::Measurer;
use crate::news::NewsHandler;
use crate::placement::PlacementRequest;
use crate::rebalance::Rebalancer;
pub use crate::receipts::Authentic;
use crate::registry::{Presence, Registry};
use crate::repair::Repairer;
use crate::reports::Reports;
pub use crate::restore::{last_restore, restore_key, unfinished_restore};
use crate::rollback::RollbackGuard;
pub use crate::rollback::{is_rollback_pending, prepare_restore, record_break, settled_generation};
use crate::room::RoomMaker;
use crate::spread::Spreader;
use crate::streams::Streams;
use crate::survey::Surveyor;
use crate::sweep::Sweeper;
pub use crate::takeovers::{broke_after, is_cold, record_leap};
use crate::transactions::Transactions;
use crate::uncommitted::OpenBlocks;
use crate::unreadable::SegmentDiscarder;
use crate::verdicts::Reclaimer;
use crate::watches::Watches;

/// Makes a part that has no state of its own, from the parts that it calls.
macro_rules! part {
    ($name:ident: $($called:ident),+) => {
        Arc::new($name { $($called: $called.clone()),+ })
    };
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
    context: Arc<Context>,
    /// The namenodes' master key.
    key: Key,
    registry: Arc<Registry>,
    bad_copies: Arc<BadCopies>,
    copier: Arc<Copier>,
    open_blocks: Arc<OpenBlocks>,
    watches: Arc<Watches>,
    rollbacks: Arc<RollbackGuard>,
    census: Arc<Census>,
    converter: Arc<Converter>,
    reports: Arc<Reports>,
    admin: Arc<Admin>,
    measurer: Arc<Measurer>,
    backlogs: parking_lot::Mutex<Backlogs>,
    _passes: [Task; 13],
}

impl BlockManager {
    /// Reads one row for each datanode, and is then ready.
    pub fn start(host: Host, setup: Setup, coordinator: Arc<dyn Coordinator>, config: Config) -> Self {
        let Setup { store, key, reign, filesystem, layout } = setup;
        let ticket_key = key.for_tickets();
        let wakeups = Default::default();
        let context =
            Arc::new(Context { host, config, coordinator, store, ticket_key, reign, filesystem, layout, wakeups });

        // Each part is given only parts that were made before it.
        let registry = Registry::load(&context);
        let bad_copies = Arc::new(BadCopies::load(context.view()));
        let transactions = Transactions::new(&context);
        let rollbacks = RollbackGuard::new(&context, &registry);
        let planner = CodingPlanner::new(&context, &registry, &bad_copies);
        let lister = part!(FragmentLister: registry, bad_copies, planner);
        let copier = Copier::new(&context, &registry, &bad_copies, &planner);
        let met_unplaceable = Arc::<std::sync::atomic::AtomicBool>::default();
        let stuck = Arc::<parking_lot::Mutex<Option<pactfs_types::BlockId>>>::default();
        let converter = part!(Converter: context, registry, planner, lister, copier, rollbacks, met_unplaceable, stuck);
        let inventories = Inventories::new(&context, &registry, &bad_copies);
        let census = Census::new(&context, &registry, &bad_copies);
        let open_blocks = OpenBlocks::new(&context, &registry, &bad_copies, &transactions, &copier);
        let watches = Watches::new(&transactions, &open_blocks);
        let rebalancer = Rebalancer::new(&context, &registry, &copier);
        let streams = Streams::new(&registry, &transactions, &open_blocks);
        let maintainer = Maintainer::load(&context, &registry, &bad_copies, &copier, &open_blocks, &streams);
        let narrow = registry.read().narrow_blocks();
        let reclaimer = part!(Reclaimer: context, registry, bad_copies, transactions, lister, copier);
        let measurer = Measurer::new(&context);
        let news = part!(NewsHandler: context, registry, bad_copies, transactions, planner, lister, copier, reclaimer, inventories, open_blocks, streams, watches, measurer);
        let reports = Reports::new(&context, &registry, &copier, &inventories, &watches, &rollbacks, &news);
        let checker = Checker::new(&context, &registry, &bad_copies, &inventories);
        let forgetter = Forgetter::new(&context, &registry, &bad_copies, &open_blocks, &streams, &reclaimer);
        let awaited_work = Arc::new(parking_lot::Mutex::new(0..0));
        let keepers = KeeperFinder::new(&context);
        let surveyor = part!(Surveyor: context, registry, bad_copies, copier, open_blocks, forgetter, narrow, streams, keepers, awaited_work);
        let admin = part!(Admin: context, registry, planner, open_blocks, rollbacks, checker, surveyor, forgetter, maintainer, rebalancer);

        let twins = Arc::<twins::Twins>::default();
        let compactor =
            part!(Compactor: planner, context, registry, bad_copies, transactions, copier, watches, rollbacks, twins);

        let host = &context.host;
        let _passes = [
            host.spawn(registry.clone().detect_failures()),
            host.spawn(part!(Sweeper: context, bad_copies, transactions, copier, reclaimer, watches).run()),
            host.spawn(part!(Repairer: context, copier, open_blocks, reclaimer).run()),
            host.spawn(part!(Spreader: context, registry, copier, narrow, lister).run()),
            host.spawn(maintainer.run()),
            host.spawn(part!(Leveller: context, registry, copier, rebalancer).run()),
            host.spawn(part!(RoomMaker: context, registry, copier).run()),
            host.spawn(
                part!(Evacuator: context, registry, bad_copies, copier, reclaimer, rebalancer, census, rollbacks).run(),
            ),
            host.spawn(compactor.clone().run()),
            host.spawn(compactor.fold_forever()),
            host.spawn(census.clone().run()),
            host.spawn(converter.clone().run()),
            host.spawn(part!(SegmentDiscarder: context, registry, rollbacks, reports, surveyor).run()),
        ];
        Self {
            context,
            key,
            registry,
            bad_copies,
            copier,
            open_blocks,
            watches,
            rollbacks,
            census,
            converter,
            reports,
            admin,
            measurer,
            backlogs: Default::default(),
            _passes,
        }
    }

    /// `has_hung_up` tells whether the connection that brought the report has closed. It is asked at every tick.
    pub async fn report(
        &self,
        from: &Identity,
        report: Report,
        has_hung_up: impl Fn() -> bool + Send + 'static,
    ) -> Result<Orders, Refusal> {
        from.name
            .parse()
            .into_iter()
            .filter(|_| from.role == Role::Datanode)
            .for_each(|name| self.copier.note_process(name, from));
        self.reports.answer(from, report, has_hung_up).await
    }

    /// The same for one of several disks of a `process`.
    pub async fn report_of_disk(
        &self,
        process: &Identity,
        custody: &Signed<Custody>,
        report: Report,
        has_hung_up: impl Fn() -> bool + Send + 'static,
    ) -> Result<Orders, Refusal> {
        let proved = self.key.for_receipts_of(custody.claim.disk).verify(custody);
        let proved = proved.filter(|it| process.role == Role::Datanode && *it.process == *process.name);
        let disk = proved.ok_or_else(|| Error::denied("this key may not report for that disk"))?.disk;
        self.copier.note_process(disk, process);
        self.reports.answer(&Identity::new(Role::Datanode, &disk), report, has_hung_up).await
    }

    /// Waits until a report of `datanode` would bring it work. Returns false if there is none for some time.
    pub async fn await_orders(&self, from: &Identity, datanode: NodeName) -> Result<bool, Error> {
        if from.role != Role::Datanode || self.registry.read().get(datanode).is_none() {
            return Err(Error::denied("only a datanode that has reported may wait for orders"));
        }
        Ok(self.context.host.timeout(ORDERS_HOLD_TIME, self.context.wakeups.woken(datanode)).await.is_ok())
    }

    pub async fn serve(&self, from: &Identity, request: Request) -> Result<Response, Refusal> {
        self.admin.serve(from, request).await
    }

    /// The datanodes of a write ticket: `copies` of them, the first on the host `near` if it can be, and then spares.
    pub fn place(&self, copies: u8, near: Option<&str>, avoid: &[NodeName]) -> Result<Vec<NodeName>, Refusal> {
        let wish = PlacementRequest { copies, spares: self.context.config.spares, near, avoid, backlog: None };
        placement::place(&self.registry.read(), &wish, &mut self.context.rng())
    }

    /// As [`Self::place`], for a large block that is about to be sent.
    pub fn place_large(&self, copies: u8, near: Option<&str>, avoid: &[NodeName]) -> Result<Vec<NodeName>, Refusal> {
        let (registry, now) = (self.registry.read(), self.context.host.now());
        let mut backlogs = self.backlogs.lock();
        let backlog = |datanode: &registry::Datanode| backlogs.at(&registry, datanode, now);
        let wish =
            PlacementRequest { copies, spares: self.context.config.spares, near, avoid, backlog: Some(&backlog) };
        let placed = placement::place(&registry, &wish, &mut self.context.rng())?;
        placed
            .iter()
            .take(copies.into())
            .filter_map(|&name| registry.get(name))
            .filter(|it| Some(&*it.row.location.host) != near)
            .for_each(|it| backlogs.note_given(it, now));
        Ok(placed)
    }

    /// What a write ticket is to carry.
    pub fn history_mark(&self) -> Option<HistoryMark> {
        self.rollbacks.history_mark()
    }

    /// Whether the rows may have been rolled back, and a datanode that would tell of that is still awaited.
    pub fn is_cold(&self) -> bool {
        self.rollbacks.is_cold()
    }

    /// While there is one, users' commits are to wait.
    pub fn rollback(&self) -> Option<Rollback> {
        self.rollbacks.rollback()
    }

    /// Gives up the newer commits, in one batch with `first`.
    pub async fn accept_rollback(
        &self,
        generation: u32,
        first: impl FnOnce(&mut pactfs_namespace::Draft) -> Result<(), Error> + Send + 'static,
    ) -> Result<(), Refusal> {
        self.rollbacks.accept_rollback(generation, first).await
    }

    /// What an operator is to do about that rollback.
    pub fn advice_on_rollback(&self) -> Option<String> {
        self.rollbacks.advice()
    }

    /// Takes a step in the search for what a restored filesystem lacks.
    pub async fn find_losses(&self, cursor: Option<bytes::Bytes>) -> Result<BackupResponse, Refusal> {
        let Self { context, registry, bad_copies, .. } = self;
        part!(LossFinder: context, registry, bad_copies).step(cursor).await
    }

    /// Lets writes and deletions go on after the restore of this backup, if `first` succeeds in the same batch.
    /// What that returns is held until the batch is decided.
    pub async fn finish_restore<T: Send + 'static>(
        &self,
        manifest: BackupManifest,
        first: impl FnOnce(&mut pactfs_namespace::Draft) -> Result<T, Error> + Send + 'static,
    ) -> Result<(), Refusal> {
        self.rollbacks.finish_restore(manifest, first).await
    }

    /// Why [`Self::place`] would refuse any block just now, if it would.
    pub fn check_takers(&self) -> Result<(), Refusal> {
        placement::check_takers(&self.registry.read())
    }

    /// The receipt, if the datanode that it names has signed it.
    pub fn authenticate(&self, signed: &Signed<Receipt>) -> Option<Authentic> {
        Authentic::new(&self.key, signed)
    }

    /// The block as it may be committed, if enough of `receipts` count. Those of other blocks are passed over.
    /// Call it inside the sequencer, in the same change as the commit.
    pub fn judge_receipts(&self, block: BlockId, receipts: &[Authentic]) -> Option<NewBlock> {
        let of_block = receipts.iter().map(Authentic::claim).filter(|receipt| receipt.copy.block == block);
        receipts::judge(&self.registry.read(), &self.bad_copies, of_block)
    }

    /// Those of these datanodes that are thought to be down.
    pub fn down_among(&self, datanodes: &[NodeName]) -> Vec<NodeName> {
        let registry = self.registry.read();
        datanodes.iter().copied().filter(|&name| !registry.is(name, |datanode| datanode.is_live())).collect()
    }

    /// Where else a block may be, if it lists no piece to spare. A written-off datanode's pieces leave the rows, and
    /// one that is left may turn out lost; a reader must then wait for that datanode, not call the block corrupt.
    pub fn unlisted_holders(&self, LocatedBlock { datanodes, fragments, .. }: &LocatedBlock) -> Vec<NodeName> {
        let copies = datanodes.len() - fragments.len();
        if copies + (fragments.len() + 1).saturating_sub(DATA_FRAGMENTS.into()) >= COPIES_MIN.into() {
            return Vec::new();
        }
        let registry = self.registry.read();
        let names = registry.unaccounted().map(|datanode| datanode.name);
        names.filter(|name| !datanodes.contains(name)).take(COPIES_MAX.into()).collect()
    }

    pub fn datanodes(&self) -> Vec<DatanodeInfo> {
        let registry = self.registry.read();
        registry
            .all()
            .map(|datanode| registry.describe(datanode, placement::GROUP_HOSTS_MIN, self.copier.is_busy(datanode.name)))
            .collect()
    }

    /// Those of [`Self::datanodes`] that have these names, for a reader. It is not told which are fetching.
    pub fn describe(&self, names: &[NodeName]) -> Vec<DatanodeInfo> {
        let registry = self.registry.read();
        names
            .iter()
            .filter_map(|&name| Some(registry.describe(registry.get(name)?, placement::GROUP_HOSTS_MIN, false)))
            .collect()
    }

    pub fn sick_datanodes(&self) -> Vec<(NodeName, Sickness)> {
        self.registry.read().all().filter_map(|it| Some((it.name, it.sickness()?))).collect()
    }

    /// What is wrong with where copies go, a sentence each.
    pub fn advice_on_placement(&self) -> Vec<String> {
        let maintenances = self.admin.maintainer.list().into_iter().map(|it| {
            let (of, minutes) = (it.of, it.lasts.as_secs().div_ceil(60));
            format!("The maintenance of {of} runs out in {minutes} min. Until it ends, its datanodes take no copies.")
        });
        let registry = self.registry.read();
        let disputes = registry.all().filter_map(|datanode| Some(datanode.dispute()? + "."));
        disputes.chain(maintenances).chain(spread::advice(&registry)).collect()
    }

    /// The same for fragments.
    pub fn advice_on_coding(&self) -> Vec<String> {
        self.converter.advice()
    }

    /// How much each open transaction has stored, by the datanodes' reports.
    pub fn uncommitted_bytes(&self) -> Vec<(TxnId, u64)> {
        self.open_blocks.bytes_by_txn()
    }

    pub fn space(&self) -> pactfs_types::block_manager::Space {
        self.admin.space_in(&self.registry.read())
    }

    /// The space as it would be if the datanodes that are away came back as they were, and whether any of those had room
    /// for a block. `None` if that is not known. Only room that blocks can have is free, and so none of a drained datanode's.
    pub fn space_with_absent(&self) -> Option<(pactfs_types::block_manager::Space, bool)> {
        let registry = self.registry.read();
        let (mut used_bytes, mut free, mut has_room) = (0_u64, Vec::new(), false);
        for datanode in registry.all().filter(|it| !it.row.draining) {
            let (used, free_bytes) = match datanode.presence {
                Presence::Reporting => (datanode.gauges.used_bytes, datanode.gauges.free_bytes),
                _ => datanode.last_room().map(|room| (room.used_bytes, room.free_bytes))?,
            };
            has_room |=
                datanode.presence != Presence::Reporting && free_bytes >= self.context.layout.block_bytes.into();
            used_bytes = used_bytes.saturating_add(used);
            free.push((datanode, free_bytes));
        }
        // If no block can be placed however empty they are, then it is not room that they lack.
        let free_bytes = match registry.are_enough(free.iter().map(|&(datanode, _)| datanode)) {
            true => registry.usable_bytes(&free, self.context.layout.copies),
            false => free.iter().fold(0_u64, |sum, &(_, bytes)| sum.saturating_add(bytes)),
        };
        Some((
            pactfs_types::block_manager::Space { used_bytes, free_bytes, ..self.admin.space_in(&registry) },
            has_room,
        ))
    }

    /// The space, with only those bytes free that copies may take now, and the free bytes that other datanodes may bring back:
    /// any number, if one's room is not known. `None` while a new coordinator has yet to hear some datanode, or to find it silent.
    pub fn space_and_room_to_return(&self) -> Option<(pactfs_types::block_manager::Space, u64)> {
        let registry = self.registry.read();
        registry.require_all_heard().ok()?;
        // A write waits even for those that are written off or drained, if it cannot be made without them.
        let has_room = |it: &&registry::Datanode| it.gauges.free_bytes >= self.context.layout.block_bytes.into();
        let is_outage = !registry.are_enough(registry.all().filter(|it| it.is_in_service()).filter(has_room));
        let open = registry.all().filter(|it| it.is_open_to_copies());
        let mut free = Vec::from_iter(open.map(|it| (it, it.gauges.free_bytes)));
        let free_bytes = registry.usable_bytes(&free, self.context.layout.copies);
        let returning = registry.all().filter(|it| !it.is_open_to_copies() && (is_outage || it.stays()));
        free.extend(returning.map(|it| (it, it.last_room().map_or(u64::MAX, |room| room.free_bytes))));
        let is_known = free.iter().all(|&(_, bytes)| bytes < u64::MAX);
        let returning_bytes =
            if is_known { registry.usable_bytes(&free, self.context.layout.copies) - free_bytes } else { u64::MAX };
        Some((pactfs_types::block_manager::Space { free_bytes, ..self.admin.space_in(&registry) }, returning_bytes))
    }

    /// The disk that each block's pieces take, at least. It asks the datanodes, which takes a few heartbeats.
    pub async fn disk_bytes(&self, blocks: Vec<BlockId>) -> BTreeMap<BlockId, u64> {
        self.measurer.measure(blocks).await
    }

    pub fn layout(&self) -> Layout {
        self.context.layout
    }

    /// Whether most datanodes' reports are late. That tells of this machine or its network rather than of them.
    pub fn are_reports_late(&self) -> bool {
        self.registry.read().shared_lateness(&self.context.config) > self.context.config.heartbeat
    }

    pub fn census(&self) -> BlockCensus {
        self.census.take()
    }

    /// A hint that [`Coordinator::has_ended`] now holds. Without it the block manager finds out a few seconds later.
    pub fn transaction_ended(&self, txn: TxnId) {
        self.watches.end(txn);
    }

    /// Tells every datanode that an aborted transaction's write tickets are void.
    pub fn revoke(&self, txn: TxnId) {
        self.watches.revoke(txn);
    }
}
