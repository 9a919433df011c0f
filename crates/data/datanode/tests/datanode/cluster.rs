//! Real datanodes on loopback, whose coordinator is the test itself.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use pactfs_compression::StoredChunks;
use pactfs_datanode::{Config, Datanode, Tunables};
use pactfs_host::{Host, Network, Task};
use pactfs_net::{Authority, Call, Channel, Reply, TlsNetwork, serve};
use pactfs_types::block_manager::{self, News, Orders, Report, ReportSequence};
use pactfs_types::coding::FragmentSource;
use pactfs_types::config::{NamenodeAddress, Roster};
use pactfs_types::coordinator::{self, CoordinatorProtocol};
use pactfs_types::datanode::{self, BlockRange, Put, ReadPermit, Refusal, Request, Response};
use pactfs_types::ticket::{Bearer, Key, ReadTicket, Receipt, Signed, Validity, WriteTicket};
use pactfs_types::{FilesystemId, Identity, NodeName, Reign, Role};
use tokio::sync::{Mutex, mpsc, oneshot};

use crate::disk::TestDisk;
use crate::support::Block;

pub const MASTER_KEY: Key = Key([9; 32]);
pub const NOW: Validity = Validity { reign: Reign(5), issued_ms: 10_000_000 };
const PATIENCE: Duration = Duration::from_secs(60);

pub fn alice() -> Identity {
    Identity::new(Role::User, "alice")
}

/// Orders to do nothing, and to report again at once.
pub fn orders() -> Orders {
    Orders {
        heard: true,
        ..Orders::unheard(ReportSequence { reign: NOW.reign, number: 0 }, FilesystemId(42), NOW.issued_ms)
    }
}

pub fn read_ticket(block: &Block, bearer: &Identity, validity: Validity) -> Signed<ReadTicket> {
    let ranges = std::iter::once(0..block.data.len() as u32).collect();
    MASTER_KEY.for_tickets().sign(ReadTicket { block: block.id, ranges, bearer: Bearer::of(bearer), validity })
}

/// With every datanode that has been started, each on a machine of its own.
pub struct Cluster(Authority, Listed);

type Listed = Arc<parking_lot::Mutex<Vec<datanode::DatanodeInfo>>>;

/// A datanode, with a coordinator of its own and a client, alice.
pub struct Node {
    pub name: NodeName,
    pub addr: String,
    pub disk: TestDisk,
    pub datanode: Datanode,
    channel: Channel<datanode::DatanodeProtocol>,
    reports: Mutex<mpsc::Receiver<(Report, oneshot::Sender<Orders>)>>,
    reports_answered: AtomicU64,
    _coordinator: Task,
}

impl Cluster {
    pub fn new() -> Self {
        Self(Authority::generate().unwrap(), Listed::default())
    }

    pub fn network(&self, identity: &Identity) -> Arc<dyn Network> {
        Arc::new(TlsNetwork::new(&self.0.issue(identity).unwrap()).unwrap())
    }

    /// A new datanode that has had its first orders.
    pub async fn ready_node(&self, name: &str) -> Node {
        let node = self.start(name, TestDisk::default(), Tunables::default()).unwrap();
        node.obey(orders()).await;
        node
    }

    pub fn start(&self, name: &str, disk: TestDisk, tunables: Tunables) -> io::Result<Node> {
        let host = Host::current();
        let listener = self.network(&Identity::new(Role::Namenode, "nn1")).listen("127.0.0.1:0")?;
        let namenode =
            NamenodeAddress { name: "nn1".parse().unwrap(), addr: listener.addr(), peer_addr: String::new() };
        let (sender, reports) = mpsc::channel(1);
        let listed = self.1.clone();
        let coordinator = serve(&host, listener, move |call| coordinate(call, sender.clone(), listed.clone()));

        let network = self.network(&Identity::new(Role::Datanode, name));
        let listener = network.listen("127.0.0.1:0")?;
        let (name, addr) = (name.parse().unwrap(), listener.addr());
        self.1.lock().push(datanode::DatanodeInfo {
            name,
            addr: addr.clone(),
            host: format!("{name}"),
            rack: "rack".to_owned(),
            placement_group: 0,
            disputed_rack: None,
            live: true,
            draining: false,
            sickness: None,
            used_bytes: 0,
            free_bytes: 0,
            in_maintenance: false,
            fetching: false,
            scrub_age_ms: None,
        });
        let config = Config {
            name,
            addr: addr.clone(),
            host: "host".to_owned(),
            rack: "rack".to_owned(),
            roster: Roster { namenodes: vec![namenode], ..Roster::default() },
            ticket_key: MASTER_KEY.for_tickets(),
            receipt_key: MASTER_KEY.for_receipts_of(name),
            process: None,
            capacity_bytes: None,
            tunables,
        };
        Ok(Node {
            name,
            datanode: Datanode::start(host.clone(), network, listener, Arc::new(disk.clone()), config)?,
            channel: Channel::new(&host, &self.network(&alice()), &addr, Role::Datanode),
            addr,
            disk,
            reports: Mutex::new(reports),
            reports_answered: AtomicU64::new(0),
            _coordinator: coordinator,
        })
    }
}

async fn coordinate(
    call: Call<CoordinatorProtocol>,
    reports: mpsc::Sender<(Report, oneshot::Sender<Orders>)>,
    listed: Listed,
) -> Reply<CoordinatorProtocol> {
    let response = match call.request {
        coordinator::Request::AwaitReign { after, .. } if after < NOW.reign => {
            coordinator::Response::Reigning(NOW.reign)
        }
        coordinator::Request::Report(report) => {
            let (answer, orders) = oneshot::channel();
            _ = reports.send((*report, answer)).await;
            match orders.await {
                Ok(orders) => coordinator::Response::Orders(Box::new(orders)),
                Err(_) => return Reply::new(Err(coordinator::Refusal::Busy("not now".to_owned()))),
            }
        }
        coordinator::Request::Datanodes => coordinator::Response::Datanodes(listed.lock().clone()),
        // The first datanode has fragment 0 of every block.
        coordinator::Request::BlockManager(block_manager::Request::Fragments(_)) => {
            let datanode::DatanodeInfo { name, addr, .. } = listed.lock()[0].clone();
            let source = FragmentSource { number: 0, datanode: name, addr, is_doubtful: false };
            coordinator::Response::BlockManager(block_manager::Response::Fragments(vec![source]))
        }
        _ => std::future::pending().await,
    };
    Reply::new(Ok(response))
}

impl Node {
    /// Answers the next report, and returns it.
    pub async fn answer(&self, decide: impl FnOnce(&News) -> Orders) -> Report {
        let next = tokio::time::timeout(PATIENCE, async { self.reports.lock().await.recv().await });
        let (report, answer) = next.await.expect("the datanode reports").unwrap();
        let mut orders = decide(&report.news);
        orders.sequence.number = self.reports_answered.fetch_add(1, Ordering::Relaxed);
        _ = answer.send(orders);
        report
    }

    /// Gives `given` until a report shows that they have been taken in.
    pub async fn obey(&self, given: Orders) {
        let first = self.reports_answered.load(Ordering::Relaxed);
        while self.answer(|_| given.clone()).await.sequence.is_none_or(|sequence| sequence.number < first) {}
    }

    /// Waits until the datanode has taken in all the orders that it was given.
    pub async fn await_report(&self) {
        while self.reports.lock().await.is_empty() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    /// Gives idle orders until some news is `wanted`, and answers that with `then`.
    pub async fn hear(&self, wanted: impl Fn(&News) -> bool, then: Orders) -> News {
        let hearing = async {
            loop {
                let news = self.answer(|news| if wanted(news) { then.clone() } else { orders() }).await.news;
                if wanted(&news) {
                    return news;
                }
            }
        };
        tokio::time::timeout(PATIENCE, hearing).await.expect("the news never came")
    }

    pub async fn call(&self, request: Request, body: Bytes) -> Result<(Response, Bytes), Refusal> {
        let (response, body) = self.channel.call_with_body(&request, body, PATIENCE).await.unwrap();
        Ok((response?, body))
    }

    pub fn write_ticket(&self, block: &Block, validity: Validity) -> Signed<WriteTicket> {
        let ticket = WriteTicket {
            block: block.id,
            datanodes: vec![self.name],
            bearer: Bearer::of(&alice()),
            validity,
            mark: None,
            allows_keyed_sum: true,
        };
        MASTER_KEY.for_tickets().sign(ticket)
    }

    pub async fn put_with(&self, block: &Block, ticket: Signed<WriteTicket>) -> Result<Receipt, Refusal> {
        let mut response = Response::PartTaken;
        for number in block.parts() {
            let request = Request::Put(put_request(block, number, ticket.clone()));
            response = self.call(request, block.stored(number).body().clone()).await?.0;
        }
        Ok(self.receipt(response))
    }

    pub async fn put(&self, block: &Block) -> Result<Receipt, Refusal> {
        self.put_with(block, self.write_ticket(block, NOW)).await
    }

    pub async fn sign_again(&self, ticket: Signed<WriteTicket>) -> Result<Receipt, Refusal> {
        Ok(self.receipt(self.call(Request::SignAgain(ticket), Bytes::new()).await?.0))
    }

    pub async fn ask_after(&self, ticket: Signed<WriteTicket>) -> Refusal {
        self.call(Request::AskAfter(ticket), Bytes::new()).await.expect_err("nothing is queued")
    }

    fn receipt(&self, response: Response) -> Receipt {
        let Response::Stored(receipt) = response else { panic!("{response:?} is no receipt") };
        MASTER_KEY.for_receipts_of(self.name).verify(&receipt).expect("the receipt is signed").clone()
    }

    /// Reads a block, which must yield the right bytes and sums or none.
    pub async fn get_with(&self, block: &Block, permit: ReadPermit) -> Result<(), Refusal> {
        let request = Request::Get(vec![BlockRange {
            permit,
            offset: 0,
            bytes: block.data.len() as u32,
            reads_on: false,
            relay: None,
            excerpt: None,
            may_be_unchecked: true,
        }]);
        let (Response::Ranges { tables: mut results, .. }, body) = self.call(request, Bytes::new()).await? else {
            panic!("no ranges")
        };
        let table = results.remove(0).inspect_err(|_| assert!(body.is_empty()))?;
        let stored = StoredChunks::verified(block.id, 0..block.data.len() as u32, table, body);
        assert!(stored.unwrap().decompress().unwrap() == block.data);
        Ok(())
    }

    pub async fn get(&self, block: &Block) -> Result<(), Refusal> {
        self.get_with(block, ReadPermit::Reader(vec![read_ticket(block, &alice(), NOW)])).await
    }
}

pub fn put_request(block: &Block, number: usize, ticket: Signed<WriteTicket>) -> Put {
    Put {
        ticket,
        block_bytes: block.data.len() as u32,
        block_sum: block.whole().checksum.unwrap(),
        offset: number as u32 * datanode::PART_BYTES,
        chunks: block.stored(number).table().to_vec(),
        bypasses_cache: number % 2 == 1,
    }
}
