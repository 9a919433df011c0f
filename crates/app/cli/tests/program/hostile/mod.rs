//! Peers that hold good credentials and mean harm. They speak the protocols directly, as our own client never would.

mod crowding;
mod decoders;
mod detours;
mod exhaustion;
mod forged_records;
mod forgery;
mod leases;
mod ledger;
mod member_reads;
mod nonsense;
mod repeats;
mod revocation;
mod side_reads;
mod twins;
mod warrants;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_cluster::ClusterShape;
use pactfs_compression::StoredChunks;
use pactfs_host::{Host, Network};
use pactfs_job_api::link::SchedulerLink;
use pactfs_net::{Channel, TlsNetwork};
use pactfs_types::coordinator::{CoordinatorProtocol, Execute, Executed, Refusal, Request, Response, Start};
use pactfs_types::datanode::{self, DatanodeProtocol, Put};
use pactfs_types::op::{IfExists, Op, Piece, Step, WriteAt};
use pactfs_types::ticket::{Receipt, Signed, WriteTicket};
use pactfs_types::wire::Protocol;
use pactfs_types::{FsPath, Identity, NodeName, Role, SessionId, TxnId, checksum};

use crate::support::{Cluster, small};

const LONG: Duration = Duration::from_secs(120);

/// The request that begins a transaction, and leaves it open.
/// A renewal that ends none of the session's transactions.
fn bare_renewal(session: SessionId, watched: Vec<(u64, pactfs_types::coordinator::Watch)>) -> Request {
    let (reign, open, warrants) = Default::default();
    Request::Renew(pactfs_types::coordinator::Renewal { session, reign, next_seq: 0, open, warrants, watched })
}

fn first_request(txn: TxnId, steps: Vec<Step>) -> Execute {
    let (start, receipts) = (Start::Fresh, vec![]);
    Execute {
        txn,
        start,
        number: 0,
        steps,
        receipts,
        commit: false,
        waits_for_room: false,
        built_on: None,
        replayed: Vec::new(),
        token: None,
        tickets: None,
        warrant: None,
    }
}

/// A cluster with a file that no attack may read or change.
struct Target {
    cluster: Cluster,
    coordinator: String,
}

impl Target {
    fn new() -> Self {
        Self::with(small())
    }

    fn with_jobs() -> Self {
        Self::with(ClusterShape { schedulers: 1, workers: 1, slots: Some(2), ..small() })
    }

    fn with(settings: ClusterShape) -> Self {
        let cluster = Cluster::with(settings);
        cluster.sh("echo secret | pactfs put - /kept/f; pactfs chmod 600 /kept/f");
        let coordinator = cluster.json("status")["coordinator"].as_str().unwrap().to_owned();
        Self { cluster, coordinator }
    }

    fn peer(&self, role: Role, name: &str) -> Peer<'_> {
        let authority = self.cluster.client_config().unwrap().authority.unwrap();
        let credentials = authority.issue(&Identity::new(role, name)).unwrap();
        let network: Arc<dyn Network> = Arc::new(TlsNetwork::new(&credentials).unwrap());
        let coordinator = self.channel(&network, &self.coordinator);
        Peer { target: self, network, coordinator }
    }

    fn channel<P: Protocol>(&self, network: &Arc<dyn Network>, node: &str) -> Channel<P> {
        let node = self.cluster.node(node).unwrap();
        Channel::new(&Host::current(), network, node.addr, node.role)
    }

    fn scheduler_link(&self, network: &Arc<dyn Network>) -> SchedulerLink {
        SchedulerLink::new(&Host::current(), network, &self.cluster.client_config().unwrap().roster)
    }

    #[track_caller]
    fn assert_unharmed(&self) {
        let stopped = self.cluster.ps().into_iter().filter(|node| node.pid.is_none());
        assert_eq!(stopped.map(|node| node.name).collect::<Vec<_>>(), []);
        assert_eq!(self.cluster.cat("/kept/f"), b"secret\n");
        self.cluster.put("/kept/new", b"yes");
        let fsck = self.cluster.json("fsck");
        assert_eq!(fsck["healthy"], true, "{fsck}");
    }
}

struct Peer<'a> {
    target: &'a Target,
    network: Arc<dyn Network>,
    coordinator: Channel<CoordinatorProtocol>,
}

impl Peer<'_> {
    async fn ask(&self, request: Request) -> Result<Response, Refusal> {
        self.coordinator.call(&request, LONG).await.unwrap_or_else(|error| panic!("{error}: {request:?}"))
    }

    async fn open_session(&self) -> SessionId {
        match self.ask(Request::OpenSession { as_user: None, first: None, host: None }).await {
            Ok(Response::Session { id, .. }) => id,
            other => panic!("{other:?}"),
        }
    }

    async fn begin(&self) -> TxnId {
        TxnId { session: self.open_session().await, seq: 0 }
    }

    /// A transaction's first request.
    async fn commit(&self, txn: TxnId, step: Step, receipts: Vec<Signed<Receipt>>) -> Result<Executed, Refusal> {
        let execute = Execute { receipts, commit: true, ..first_request(txn, vec![step]) };
        match self.ask(Request::Execute(execute)).await? {
            Response::Executed(executed) => Ok(executed),
            other => panic!("{other:?}"),
        }
    }

    async fn ticket(&self, txn: TxnId) -> Signed<WriteTicket> {
        match self
            .ask(Request::Allocate {
                txn,
                first: 0,
                count: 1,
                copies: 2,
                near: None,
                avoid: vec![],
                stored_bytes: 0,
                is_large: false,
                warrant: None,
                token: None,
            })
            .await
        {
            Ok(Response::Tickets(mut tickets)) => tickets.remove(0),
            other => panic!("{other:?}"),
        }
    }

    async fn ask_datanode(
        &self,
        name: NodeName,
        request: &datanode::Request,
        body: Bytes,
    ) -> Result<datanode::Response, datanode::Refusal> {
        let channel = self.target.channel::<DatanodeProtocol>(&self.network, &name);
        channel.call_with_body(request, body, LONG).await.unwrap().0
    }

    /// Stores the ticket's block on the first two of its datanodes.
    async fn store(&self, ticket: &Signed<WriteTicket>, data: &'static [u8]) -> Vec<Signed<Receipt>> {
        let mut receipts = Vec::new();
        for &name in &ticket.claim.datanodes[..2] {
            match self.ask_datanode(name, &put(ticket, data), data.into()).await {
                Ok(datanode::Response::Stored(receipt)) => receipts.push(receipt),
                other => panic!("{other:?}"),
            }
        }
        receipts
    }
}

fn put(ticket: &Signed<WriteTicket>, data: &[u8]) -> datanode::Request {
    let chunks = StoredChunks::uncompressed(ticket.claim.block, 0, data.to_vec().into()).table().to_vec();
    let kind = checksum::SumKind::Keyed;
    let (block_bytes, block_sum) = (data.len() as u32, kind.block_sum([kind.part_sum(&chunks, data)]));
    datanode::Request::Put(Put {
        ticket: ticket.clone(),
        block_bytes,
        block_sum,
        offset: 0,
        chunks,
        bypasses_cache: false,
    })
}

fn path(text: &str) -> FsPath {
    text.parse().unwrap()
}

/// Makes a file of the start of its transaction's first block.
fn write_first_block(file: &str, bytes: u32) -> Step {
    let pieces = vec![Piece { block_index: 0, offset: 0, bytes }];
    vec![
        Op::Create { path: path(file), if_exists: IfExists::Truncate, mode: None },
        Op::Write { path: path(file), at: WriteAt::End, pieces },
    ]
}
