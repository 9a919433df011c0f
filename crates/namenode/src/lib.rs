//! The namenode: a name-replica that, for as long as it is the coordinator, also serves clients and datanodes.
//!
//! Everything that a coordinator holds in memory lasts one reign. What must outlast it is either in replicated rows
//! (sessions, outcomes, named pins, file leases) or comes back from clients (open transactions and their snapshots), so taking
//! over costs nothing in proportion to the namespace.
//!
//! A commit passes through `admission` (wait for a permit), `execute` (run the steps, validate), `pipeline` (batch, replicate) and `ledger` (record
//! the outcome), in that order.

mod admission;
mod allowance;
mod callers;
mod config;
mod coordinator;
mod departure;
mod doomed;
mod execute;
mod fair_queue;
mod file_leases;
mod health;
mod ledger;
mod pins;
mod pipeline;
mod pruning;
mod reserve;
mod sessions;
mod side_reads;
mod snapshot_expiry;
mod steps;
mod turns;
mod upkeep;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::{Disk, Host, Listener, Network, Task};
use pactfs_net::{Call, Reply, serve};
use pactfs_replica::Replica;
use pactfs_store::Store;
use pactfs_types::coordinator::{self as protocol, Refusal, Request, Response, Status};
use pactfs_types::keeper::{self, Space};
use pactfs_types::ticket::Key;
use pactfs_types::{Error, Identity, NodeName, Reign, Role};
use parking_lot::RwLock;
use tokio::sync::Notify;

use crate::admission::{Applicant, Class, Lane};
use crate::callers::Callers;
pub use crate::config::Config;
use crate::coordinator::Coordinator;
pub use crate::ledger::has_ended;
use crate::reserve::Reserve;

const AWAIT_REIGN_TIME_MAX: Duration = Duration::from_secs(10);

/// Where a name-replica meets its peers. Give it threads of its own, so that heartbeats never queue behind clients.
pub struct PeerSide {
    pub host: Host,
    pub network: Arc<dyn Network>,
    pub listener: Box<dyn Listener>,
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
    node: Arc<Node>,
    _reigns: Task,
    _counting: Task,
    _server: Task,
    _vital_server: Option<Task>,
}

struct Node {
    name: NodeName,
    host: Host,
    store: Store,
    replica: Replica,
    reserve: Arc<Reserve>,
    config: Arc<Config>,
    ticket_key: Key,
    coordinator: RwLock<Option<Arc<Coordinator>>>,
    took_over: Notify,
    callers: Callers,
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
        let vital_lane = pactfs_net::vital(&peers.network);
        let reserve = Reserve::new(&vital.host, &vital_lane, &config.replica.roster, name, disk.clone(), store.clone());
        let replica =
            Replica::start(peers.host, peers.network, peers.listener, disk, store.clone(), config.replica.clone())?;
        let node = Arc::new(Node {
            name,
            host: vital.host.clone(),
            store,
            replica,
            reserve: Arc::new(reserve),
            ticket_key: config.key.for_tickets(),
            config: Arc::new(config),
            coordinator: RwLock::new(None),
            took_over: Notify::new(),
            callers: Callers::default(),
        });
        let reigns = vital.host.spawn(node.clone().reign_whenever_elected());
        let counting = vital.host.spawn(node.clone().count_callers());
        let server = node.serve(&host, listener, Lane::Ordinary);
        let vital_server = vital.listener.map(|listener| node.serve(&vital.host, listener, Lane::Vital));
        Ok(Self { node, _reigns: reigns, _counting: counting, _server: server, _vital_server: vital_server })
    }

    pub fn status(&self) -> Status {
        self.node.status()
    }

    /// Only the coordinator knows.
    pub fn space(&self) -> Option<Space> {
        Some(self.node.coordinator()?.keeper.space())
    }

    /// Whether this is the coordinator, and a lack of room or of datanodes keeps new files out.
    pub fn refuses_files(&self) -> bool {
        self.node.coordinator().is_some_and(|coordinator| coordinator.why_files_are_refused().is_some())
    }
}

impl Node {
    fn serve(self: &Arc<Self>, host: &Host, listener: Box<dyn Listener>, lane: Lane) -> Task {
        let served = self.clone();
        serve(host, listener, move |call: Call<protocol::Coordinator>| {
            let node = served.clone();
            async move { Reply::new(node.answer(call, lane).await) }
        })
    }

    async fn reign_whenever_elected(self: Arc<Self>) {
        loop {
            let leadership = self.replica.next_leadership().await;
            let taking_over =
                Coordinator::take_over(&self.host, leadership.clone(), self.reserve.clone(), self.config.clone());
            let Ok((coordinator, _upkeep)) = taking_over.await else { continue };
            tracing::info!(reign = %leadership.reign(), position = %self.store.applied(), "serving as coordinator");
            *self.coordinator.write() = Some(coordinator);
            self.took_over.notify_waiters();
            leadership.deposed().await;
            tracing::info!(reign = %leadership.reign(), "deposed");
            *self.coordinator.write() = None;
        }
    }

    fn coordinator(&self) -> Option<Arc<Coordinator>> {
        self.coordinator.read().clone().filter(|coordinator| !coordinator.leadership.is_deposed())
    }

    async fn answer(&self, call: Call<protocol::Coordinator>, lane: Lane) -> Result<Response, Refusal> {
        self.callers.note(&call.peer, || self.host.now());
        let class = Class::of(call.peer.role, &call.request, lane)?;
        match call.request {
            Request::AwaitReign { after, wait_ms } => {
                let wait = Duration::from_millis(wait_ms.into()).min(AWAIT_REIGN_TIME_MAX);
                let reign = self.host.timeout(wait, self.reign_after(after)).await;
                reign.map(Response::Reigning).map_err(|_| Refusal::NotCoordinator)
            }
            Request::Status => Ok(Response::Status(self.confirmed_status().await)),
            Request::Keeper(keeper::Request::Survey { only: None, so_far }) => {
                Box::pin(self.survey(&call.peer, so_far)).await.map(Response::Keeper)
            }
            Request::DeclareLost { namenode } => {
                require_admin(&call.peer)?;
                Ok(Response::Declared(self.replica.declare_lost(namenode)?))
            }
            Request::Query { as_user, at, steps } => {
                let (coordinator, applicant) = (self.coordinator(), Applicant { class, caller: &call.connection });
                coordinator.ok_or(Refusal::NotCoordinator)?.query(&call.peer, applicant, as_user, at, steps).await
            }
            Request::Room if call.peer.role != Role::Namenode => Err(Error::denied("only a namenode may ask").into()),
            Request::Room => Ok(Response::Room(self.reserve.own_room().await)),
            Request::Allegiance { has_filesystem } => {
                let name = call.peer.name.parse().ok().filter(|_| call.peer.role == Role::Datanode);
                self.replica
                    .hear_datanode(name.ok_or_else(|| Error::denied("only a datanode may say"))?, has_filesystem);
                Ok(Response::Done)
            }
            Request::SideRead(request) => self.side_read(&call.peer, &request).map(Response::Located),
            // Boxed, or every query would carry room for the largest of the others.
            _ => Box::pin(self.coordinator().ok_or(Refusal::NotCoordinator)?.answer(call, class)).await,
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
            is_confirmed: false,
            advice: replica.advice,
            layout: self.config.layout,
            reign: Reign::default(),
            position: self.store.applied(),
            in_doubt_batches: replica.in_doubt_batches,
            cpu_us: self.host.cpu_time().as_micros() as u64,
            replicating: Box::new(self.replica.figures()),
            batching: Box::default(),
            admitting: Box::default(),
            open_transactions: 0,
            clients_unheard: 0,
            datanodes_live: 0,
            datanodes_dead: 0,
            datanodes_sick: Vec::new(),
            under_replicated_blocks: None,
            commits: None,
        };
        if let Some(coordinator) = self.coordinator() {
            status.writable = replica.writable;
            coordinator.add_figures(&mut status);
        }
        status
    }
}

fn require_admin(peer: &Identity) -> Result<(), Error> {
    match peer.role {
        Role::Admin => Ok(()),
        _ => Err(Error::denied(format!("only an administrator may do this, and {} is not one", peer.name))),
    }
}
