//! Failover, above the protocol: building a new reign's [`Coordinator`] from the replicated rows.
//!
//! It reads only the open sessions and the named snapshots, so its cost does not grow with the namespace. Open
//! transactions come back later, as their clients renew their sessions and replay their requests.

use pactfs_block_manager::{BlockManager, RowChange};
use pactfs_host::{BoxFuture, Host, Instant, Task};
use pactfs_namespace::{Draft, ReadView};
use pactfs_replica::{Deposed, Leadership};
use pactfs_types::coordinator::Refusal;
use pactfs_types::history::BatchId;
use pactfs_types::{FilesystemId, Position, SessionId, TxnId};
use std::sync::{Arc, Weak};
use std::time::Duration;

use crate::auditor::Auditor;
use crate::coordinator::{Coordinator, reign_ms};
use crate::disk_reserve::DiskReserve;
use crate::file_leases::FileLeases;
use crate::file_locks::FileLocks;
use crate::file_pins::FilePins;
use crate::folder_leases::FolderLeases;
use crate::gate::Gate;
use crate::pins::Pins;
use crate::pipeline::Pipeline;
use crate::revocations::StoredRevocations;
use crate::sessions::Sessions;
use crate::turns::Turns;
use crate::{Config, txn_table};

/// Less than the time after which a report is sent again, so that reports do not pile up during an outage.
const CONFIRMATION_TIME_MAX: Duration = Duration::from_secs(2);

impl Coordinator {
    /// Returns the coordinator, and the tasks that must run for as long as it reigns.
    pub async fn take_over(
        host: &Host,
        leadership: Leadership,
        reserve: Arc<DiskReserve>,
        revocations: Arc<StoredRevocations>,
        auditor: Auditor,
        config: Arc<Config>,
    ) -> Result<(Arc<Self>, Vec<Task>), Deposed> {
        let store = &leadership.store()?;
        let inherited = store.applied();
        let folder_leases = FolderLeases::inherit(host, ReadView::newest(store), config.lease_after);
        let known = pactfs_net::formats::known();
        if let Some(Err(why)) = ReadView::newest(store).format_in_force().map(|it| known.check("the cluster", it)) {
            host.halt(&why);
        }
        revocations.catch_up();
        let (pins, inheritance) = Pins::inherit(store);
        let file_pins = FilePins::new(store.clone());
        let (pipeline, batcher) =
            Pipeline::start(host, store, leadership.clone(), pins.clone(), file_pins.clone(), config.clone());
        let filesystem = match ReadView::newest(store).filesystem() {
            Some(filesystem) => filesystem,
            None => {
                let (id, copies, format) =
                    (FilesystemId(host.random()), config.layout.copies, config.new_filesystem_format);
                let (opens_top_folder, founds_schedule, site) =
                    (config.opens_top_folder, config.founds_schedule, config.site.clone());
                let making = pipeline.submit(move |draft| {
                    draft.raise_format(format);
                    draft.found_site(&site);
                    if founds_schedule {
                        draft.found_schedules();
                    }
                    if opens_top_folder { draft.format(id, copies) } else { draft.format_with_mode(id, copies, 0o755) }
                });
                making.await?
            }
        };
        if pactfs_block_manager::unfinished_restore(ReadView::newest(store)).is_some() {
            let rows = config.upkeep_rows;
            while pipeline.submit(move |draft| pactfs_block_manager::prepare_restore(draft, rows)).await? {}
        }
        if leadership.follows_a_break() {
            pipeline.submit(move |draft| pactfs_block_manager::record_break(draft, inherited)).await?;
        }
        let last_earlier_session = SessionId(host.leap_from(txn_table::last_session(ReadView::newest(store)).0));
        drop(pipeline.submit(move |draft| txn_table::leap(draft, last_earlier_session)));
        // Namenodes may go back to older rows, but the other nodes' folders keep their marks.
        let marked = pactfs_net::formats::in_force();
        if ReadView::newest(store).format_in_force() < Some(marked) {
            pipeline.submit(move |draft| draft.raise_format(marked)).await?;
        }

        if ReadView::newest(store).staged().next().is_some() {
            drop(pipeline.submit(Draft::unstage_all));
        }

        let (sessions, inheritance) = (Sessions::new(&config), Arc::new(inheritance));
        for (id, row) in txn_table::open_sessions(ReadView::newest(store)) {
            sessions.add(id, row, Some(inheritance.clone()));
        }

        reserve.measure_members(&leadership).await;
        let took_over = host.now();
        let setup = pactfs_block_manager::Setup {
            store: store.clone(),
            key: config.key.clone(),
            reign: leadership.reign(),
            filesystem,
            layout: config.layout,
        };
        let coordinator = Arc::new_cyclic(|coordinator| {
            let for_block_manager = ForBlockManager {
                coordinator: coordinator.clone(),
                pipeline: pipeline.clone(),
                leadership: leadership.clone(),
                host: host.clone(),
                took_over,
            };
            Self {
                host: host.clone(),
                store: store.clone(),
                block_manager: BlockManager::start(
                    host.clone(),
                    setup,
                    Arc::new(for_block_manager),
                    config.block_manager.clone(),
                ),
                ticket_key: config.key.for_tickets(),
                served_before: txn_table::served_time(ReadView::newest(store)),
                gate: Gate::new(host, config.clone(), leadership.clone(), reserve.clone(), pins.clone()),
                turns: Turns::default(),
                file_locks: FileLocks::inherit(ReadView::newest(store)),
                file_leases: FileLeases::inherit(ReadView::newest(store)),
                overdrafts: Default::default(),
                hoards: Default::default(),
                commits: Default::default(),
                exports: Default::default(),
                comparisons: Default::default(),
                gateways: Default::default(),
                filesystem,
                foreign_datanodes: Default::default(),
                inheritance: Arc::downgrade(&inheritance),
                folder_leases,
                config,
                leadership,
                pipeline,
                pins,
                file_pins,
                reserve,
                revocations,
                auditor,
                sessions,
                took_over,
                last_earlier_session,
            }
        });
        let mut tasks = coordinator.start_upkeep();
        tasks.push(batcher);
        tasks.extend(coordinator.gate.start());
        Ok((coordinator, tasks))
    }
}

/// What the block manager needs of the coordinator that runs it.
struct ForBlockManager {
    coordinator: Weak<Coordinator>,
    pipeline: Pipeline,
    leadership: Leadership,
    host: Host,
    took_over: Instant,
}

impl pactfs_block_manager::Coordinator for ForBlockManager {
    fn sequence(&self, change: Box<dyn FnOnce(&mut Draft) + Send>) -> BoxFuture<'static, Result<(), Refusal>> {
        let submitted = self.pipeline.submit(change);
        Box::pin(async move { Ok(submitted.await?) })
    }

    fn confirm(&self) -> BoxFuture<'static, Result<(), Refusal>> {
        let (host, leadership) = (self.host.clone(), self.leadership.clone());
        Box::pin(async move {
            let confirmation = host.timeout(CONFIRMATION_TIME_MAX, leadership.confirm()).await;
            Ok(confirmation.map_err(|_| Refusal::Busy("the coordinator cannot reach its peers".into()))??)
        })
    }

    fn last_batch(&self) -> Option<BatchId> {
        self.leadership.last_batch()
    }

    fn holds(&self, batch: BatchId) -> BoxFuture<'static, bool> {
        let leadership = self.leadership.clone();
        Box::pin(async move { leadership.holds(batch).await })
    }

    fn has_ended(&self, txn: TxnId) -> bool {
        let Some(this) = self.coordinator.upgrade() else { return false };
        // "No" is always safe, and for a session that is open it needs no row decoded.
        if let Some(session) = this.sessions.get(txn.session).filter(|it| it.allows(txn.seq) && !this.has_outcome(txn))
        {
            // A datanode has its blocks, which may be all that this reign ever hears of a paused writer.
            session.note_upload(txn.seq, this.host.now());
            return false;
        }
        let ended = txn_table::has_ended(ReadView::newest(&this.store), txn);
        // The block manager looks for the transaction's blocks next, and frees those that it does not find.
        this.store.finish_applying();
        ended && !this.leadership.is_deposed()
    }

    fn leap_over(&self, session: SessionId) -> Option<RowChange> {
        (session > txn_table::last_session(ReadView::newest(&self.coordinator.upgrade()?.store))).then_some(())?;
        let landing = SessionId(self.host.leap_from(session.0));
        Some(Box::new(move |draft| txn_table::leap(draft, landing)))
    }

    fn oldest_snapshot(&self) -> Position {
        self.coordinator.upgrade().map_or(Position(0), |this| this.sessions.oldest_snapshot(this.store.applied()))
    }

    fn has_inherited_writers(&self) -> bool {
        self.coordinator.upgrade().is_none_or(|this| this.sessions.has_inherited_writers())
    }

    fn admit_growth(&self, row_bytes: &dyn Fn(Option<Position>) -> usize) -> bool {
        self.coordinator.upgrade().is_some_and(|this| this.reserve.admit_rewrite(row_bytes, &this.pins))
    }

    fn sequencing_time(&self) -> Duration {
        Duration::from_micros(self.pipeline.figures().sequencing_us)
    }

    fn now_ms(&self) -> u64 {
        reign_ms(&self.host, self.took_over)
    }
}
