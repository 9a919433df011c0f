//! The namenode's server: it listens for calls, and takes office as coordinator whenever its replica is elected.
//!
//! Any namenode answers some requests itself, such as `status`, side reads and most queries. It passes the rest to the
//! [`Coordinator`] if it has one, and otherwise tells the caller to look elsewhere.

mod audit;
mod callers;
mod cuts;
mod health;
mod job_calls;
mod member_reads;
mod member_state;
mod restoring;
mod side_reads;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use pactfs_audit::AuditLog;
use pactfs_host::{Disk, Host, Listener, Network, Task};
use pactfs_namespace::ReadView;
use pactfs_net::{Call, KnownNamenodes, REVOCATIONS_HOLD_TIME, Reply, RevocationList, box_in_place, serve};
use pactfs_replica::Replica;
use pactfs_store::Store;
use pactfs_types::block_manager::{self, Space};
use pactfs_types::coordinator::{self as protocol, Refusal, Request, Response, Status};
use pactfs_types::figures::{Auditing, JobCalls};
use pactfs_types::metadata_backup::RestoreStage;
use pactfs_types::ticket::Key;
use pactfs_types::{Error, NodeName, Reign, Role};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use self::callers::Callers;
use self::member_state::MemberState;
use self::restoring::Restoring;
use crate::Config;
use crate::admission::{Applicant, ArrivalLane, Class};
use crate::auditor::Auditor;
use crate::coordinator::Coordinator;
use crate::disk_reserve::DiskReserve;
use crate::revocations::StoredRevocations;
use crate::rights::{may_not, require_admin};

const AWAIT_REIGN_TIME_MAX: Duration = Duration::from_secs(10);
const ROWS_LOOK_GAP: Duration = Duration::from_millis(200);

/// Where a name-replica meets its peers. Give it threads of its own, so that heartbeats never queue behind clients.
pub struct PeerSide {
    pub host: Host,
    pub network: Arc<dyn Network>,
    /// The same network, on the threads that serve clients. Queries ask the arbiter through it.
    pub clients_network: Arc<dyn Network>,
    pub listener: Box<dyn Listener>,
    /// The namenode adds what its own store holds, and holds its peers and its clients to all of it.
    pub revocations: RevocationList,
}

/// Threads that clients' ordinary requests never run on. They serve the vital lane, and run all that the coordinator does
/// unasked: the sequencer, upkeep, and counting the silence of datanodes and sessions.
pub struct VitalSide {
    pub host: Host,
    /// None on a network that has no such lane.
    pub listener: Option<Box<dyn Listener>>,
}

/// Runs until dropped.
pub struct Namenode {
    node: Arc<NamenodeState>,
    _reigns: Task,
    _counting: Task,
    _revoking: Task,
    _auditing: Task,
    _shortcut: Task,
    _server: Task,
    _vital_server: Option<Task>,
}

struct NamenodeState {
    name: NodeName,
    host: Host,
    store: Store,
    replica: Replica,
    reserve: Arc<DiskReserve>,
    revocations: Arc<StoredRevocations>,
    config: Arc<Config>,
    auditor: Auditor,
    ticket_key: Key,
    coordinator: RwLock<Option<Arc<Coordinator>>>,
    took_over: Notify,
    callers: Callers,
    pollers: Callers,
    job_calls: Mutex<JobCalls>,
    as_member: MemberState,
    restoring: Restoring,
}

impl Namenode {
    /// Blocks while it reads the log. `listener` is for clients and datanodes.
    pub fn start(
        host: Host,
        listener: Box<dyn Listener>,
        vital: VitalSide,
        peers: PeerSide,
        disk: Arc<dyn Disk>,
        store: Store,
        config: Config,
    ) -> io::Result<Self> {
        let name = peers.network.identity().name.parse().map_err(io::Error::other)?;
        let revocations = Arc::new(StoredRevocations::new(
            peers.revocations,
            store.clone(),
            config.key.clone(),
            config.former_keys.clone(),
        ));
        let peer_listener = revocations.list.guard_listener(peers.listener, peers.network.identity(), |_| true);
        let peer_network = revocations.list.guard(peers.network);
        let vital_lane = pactfs_net::vital(&peer_network);
        let auditor = Auditor { log: Arc::new(AuditLog::new(&host, disk.clone(), config.audit_bytes)) };
        let audit_log = auditor.log.clone();
        let reserve = DiskReserve::new(&vital.host, &vital_lane, name, disk.clone(), store.clone(), audit_log);
        let replica =
            Replica::start(peers.host, peer_network, peer_listener, disk, store.clone(), config.replica.clone())?;
        revocations.catch_up();
        let node = Arc::new(NamenodeState {
            name,
            host: vital.host.clone(),
            store,
            replica,
            reserve: Arc::new(reserve),
            revocations,
            auditor,
            ticket_key: config.key.for_tickets(),
            as_member: MemberState::new(&vital.host, &config),
            config: Arc::new(config),
            coordinator: RwLock::new(None),
            took_over: Notify::new(),
            callers: Callers::in_touch(),
            pollers: Callers::in_reach(),
            job_calls: Mutex::default(),
            restoring: Restoring::default(),
        });
        let reigns = vital.host.spawn(node.clone().reign_whenever_elected());
        let counting = vital.host.spawn(node.clone().count_callers());
        let revoking = vital.host.spawn(node.clone().watch_own_rows());
        let auditing = host.spawn(node.auditor.log.clone().flush_forever());
        let shortcut = node.replica.open_shortcut(&host, node.revocations.list.guard(peers.clients_network));
        let server = node.serve(&host, listener, ArrivalLane::Ordinary);
        let vital_server = vital.listener.map(|listener| node.serve(&vital.host, listener, ArrivalLane::Vital));
        Ok(Self {
            node,
            _reigns: reigns,
            _counting: counting,
            _revoking: revoking,
            _auditing: auditing,
            _shortcut: shortcut,
            _server: server,
            _vital_server: vital_server,
        })
    }

    pub fn status(&self) -> Status {
        self.node.status()
    }

    /// As far as its own store says.
    pub fn format_in_force(&self) -> Option<pactfs_types::Format> {
        ReadView::newest(&self.node.store).format_in_force()
    }

    pub fn namenodes(&self) -> &KnownNamenodes {
        self.node.replica.namenodes()
    }

    pub fn auditing(&self) -> Auditing {
        self.node.auditor.log.figures()
    }

    /// Only the coordinator knows.
    pub fn space(&self) -> Option<Space> {
        Some(self.node.coordinator()?.block_manager.space())
    }

    /// Empty unless this is the coordinator.
    pub fn datanodes(&self) -> Vec<pactfs_types::datanode::DatanodeInfo> {
        self.node.coordinator().map(|coordinator| coordinator.block_manager.datanodes()).unwrap_or_default()
    }

    /// Whether this is the coordinator, and a lack of room or of datanodes keeps new files out.
    pub fn refuses_files(&self) -> bool {
        self.node.coordinator().is_some_and(|coordinator| coordinator.why_files_are_refused().is_some())
    }

    /// Whether this is the coordinator, and a lack of room has cost a scheduled snapshot within a day.
    pub fn has_shed_snapshots(&self) -> bool {
        self.node.coordinator().is_some_and(|coordinator| coordinator.has_shed_lately())
    }
}

impl NamenodeState {
    fn serve(self: &Arc<Self>, host: &Host, listener: Box<dyn Listener>, lane: ArrivalLane) -> Task {
        let served = self.clone();
        serve(host, listener, move |call: Call<protocol::CoordinatorProtocol>| {
            let node = served.clone();
            async move { Reply::new(node.answer_and_audit(call, lane).await) }
        })
    }

    async fn reign_whenever_elected(self: Arc<Self>) {
        loop {
            let leadership = self.replica.next_leadership().await;
            let began = self.host.now();
            let taking_over = Coordinator::take_over(
                &self.host,
                leadership.clone(),
                self.reserve.clone(),
                self.revocations.clone(),
                self.auditor.clone(),
                self.config.clone(),
            );
            let Ok((coordinator, _upkeep)) = taking_over.await else { continue };
            let (position, took) = (self.store.applied(), self.host.now() - began);
            tracing::info!(reign = %leadership.reign(), %position, ?took, "serving as coordinator");
            *self.coordinator.write() = Some(coordinator);
            leadership.let_members_read();
            self.took_over.notify_waiters();
            leadership.deposed().await;
            tracing::info!(reign = %leadership.reign(), "deposed");
            *self.coordinator.write() = None;
        }
    }

    async fn count_callers(self: Arc<Self>) {
        loop {
            self.host.sleep(callers::COUNT_EVERY).await;
            self.replica
                .set_datanodes_in_touch(self.callers.count(self.host.now()), self.pollers.count(self.host.now()));
            self.reserve.stand_by(&self.replica.namenodes().addresses());
        }
    }

    async fn watch_own_rows(self: Arc<Self>) {
        loop {
            self.host.sleep(ROWS_LOOK_GAP).await;
            self.revocations.catch_up();
            let restore = pactfs_block_manager::last_restore(ReadView::newest(&self.store));
            self.replica.set_restored(restore.is_some_and(|it| it.stage == RestoreStage::Finished));
        }
    }

    fn coordinator(&self) -> Option<Arc<Coordinator>> {
        self.coordinator.read().clone().filter(|coordinator| !coordinator.leadership.is_deposed())
    }

    async fn answer(&self, call: Call<protocol::CoordinatorProtocol>, lane: ArrivalLane) -> Result<Response, Refusal> {
        match self.revocations.check(&call.peer) {
            // It may still find the coordinator, to be told there why it is refused.
            Err(_) if matches!(call.request, Request::AwaitReign { .. }) => {}
            Err(revoked) => return Err(revoked.into()),
            // Datanodes ask this of every namenode, whether or not they can reach the coordinator.
            Ok(()) if matches!(call.request, Request::Revocations { .. }) => {
                self.pollers.note(&call.peer, || self.host.now())
            }
            Ok(()) => self.callers.note(&call.peer, || self.host.now()),
        }
        if call.peer.role == Role::Gateway {
            Box::pin(crate::requests::gateways::screen(self.coordinator().as_deref(), &call.request)).await?;
        }
        self.count_call(&call.peer, &call.request, lane);
        let class = Class::of(call.peer.role, &call.request, lane)?;
        if self.coordinator.read().is_none() && call.request.suits_members() {
            let applicant = Applicant { class, caller: &call.connection };
            return self.answer_as_member(&call.peer, applicant, call.request).await.ok_or(Refusal::NotCoordinator);
        }
        match call.request {
            Request::AwaitReign { after, wait_ms, list_version } => {
                let wait = Duration::from_millis(wait_ms.into()).min(AWAIT_REIGN_TIME_MAX);
                let reigning = self.reign_after(after).map(Response::Reigning);
                Box::pin(self.long_poll(wait, list_version, reigning)).await.ok_or(Refusal::NotCoordinator)
            }
            Request::Status => Ok(Response::Status(Box::pin(self.status_for(&call.peer)).await)),
            Request::BlockManager(block_manager::Request::Survey { only: None, so_far }) => {
                Box::pin(self.survey(&call.peer, so_far)).await.map(Response::BlockManager)
            }
            Request::DeclareLost { namenode } => {
                require_admin(&call.peer)?;
                Ok(Response::Declared(self.replica.declare_lost(namenode)?))
            }
            Request::Query { as_user, at, steps } => {
                let (coordinator, applicant) = (self.coordinator(), Applicant { class, caller: &call.connection });
                coordinator.ok_or(Refusal::NotCoordinator)?.query(&call.peer, applicant, as_user, at, steps).await
            }
            Request::Room | Request::StoredNamenodes if call.peer.role != Role::Namenode => {
                Err(Error::denied("only a namenode may ask").into())
            }
            Request::Room => Ok(Response::Room(self.reserve.own_room().await)),
            Request::StoredNamenodes => {
                let stored = self.replica.stored_namenodes().map(Response::Namenodes);
                stored.ok_or_else(|| Refusal::Busy("the list of namenodes is not stored yet".into()))
            }
            Request::LoadBackup(request) => {
                require_admin(&call.peer)?;
                let response =
                    Box::pin(self.restoring.serve(&self.replica, &self.store, &self.revocations, *request)).await?;
                Ok(Response::Backup(Box::new(response)))
            }
            Request::Allegiance { has_filesystem, filesystem } => {
                let name = call.peer.name.parse().ok().filter(|_| call.peer.role == Role::Datanode);
                let name = name.ok_or_else(|| Error::denied("only a datanode may say"))?;
                self.replica.hear_datanode(name, has_filesystem);
                self.restoring.hear_datanode(name, filesystem);
                Ok(Response::Done)
            }
            Request::Audit(search) => Box::pin(self.search_audit_log(&call.peer, *search)).await.map(Response::Audit),
            Request::SideRead(request) => self.side_read(&call.peer, &request),
            Request::Revocations { .. } if call.peer.role == Role::User => Err(may_not(&call.peer).into()),
            Request::Revocations { other_than, list_version, remembered } => {
                if call.peer.role == Role::Datanode {
                    self.revocations.hear_datanode(&call.peer.name, *remembered.unwrap_or_default());
                }
                let news = self.revocations.signed_other_than(other_than).map(Response::Revocations);
                Ok(Box::pin(self.long_poll(REVOCATIONS_HOLD_TIME, list_version, news)).await.unwrap_or(Response::Done))
            }
            // Boxed, or every query would carry room for the largest of the others.
            _ => {
                let coordinator = self.coordinator().ok_or(Refusal::NotCoordinator)?;
                box_in_place(|| coordinator.answer(call, class)).await
            }
        }
    }

    /// Waits for `news`, unless there is a later list of namenodes to tell the caller of.
    async fn long_poll(
        &self,
        wait: Duration,
        list_version: Option<u64>,
        news: impl Future<Output = Response>,
    ) -> Option<Response> {
        tokio::select! {
            biased;
            list = self.replica.namenodes().later_than(list_version) => Some(Response::Namenodes(list)),
            news = self.host.timeout(wait, news) => news.ok(),
        }
    }

    async fn reign_after(&self, after: Reign) -> Reign {
        loop {
            let took_over = self.took_over.notified();
            match self.coordinator().map(|coordinator| coordinator.leadership.reign()) {
                Some(reign) if reign > after => return reign,
                _ => took_over.await,
            }
        }
    }

    fn status(&self) -> Status {
        let replica = self.replica.status();
        let mut status = Status {
            from: self.name,
            coordinator: replica.coordinator,
            members: replica.members,
            arbiter: replica.arbiter,
            writable: false,
            is_rolled_back: false,
            is_confirmed: false,
            advice: replica.advice,
            layout: self.config.layout,
            format: ReadView::newest(&self.store).format_in_force().unwrap_or(self.config.new_filesystem_format),
            reign: Reign::default(),
            position: self.store.applied(),
            in_doubt_batches: replica.in_doubt_batches,
            cpu_us: self.host.cpu_time().as_micros() as u64,
            replicating: Box::new(self.replica.figures()),
            batching: Box::default(),
            admitting: Box::default(),
            job_calls: Box::new(self.job_calls.lock().clone()),
            open_transactions: 0,
            clients_unheard: 0,
            datanodes_live: 0,
            datanodes_dead: 0,
            datanodes_sick: Vec::new(),
            under_replicated_blocks: None,
            lost_blocks: None,
            blocks_one_loss_from_lost: None,
            coded_blocks: None,
            blocks_awaiting_coding: None,
            commits: None,
        };
        self.advise_on_revoked_peers(&mut status.advice);
        if let Some(coordinator) = self.coordinator() {
            status.writable = replica.writable;
            coordinator.add_figures(&mut status);
        }
        status
    }
}
