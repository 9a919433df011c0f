//! A coordinator and datanodes that record what they are asked and misbehave as a test tells them to.
//!
//! The coordinator knows nothing of isolation: a file is the pieces written to it so far, end to end.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_client::{Client, Options};
use pactfs_compression::StoredChunks;
use pactfs_host::{Host, Network, Task};
use pactfs_net::{Authority, Call, Reply, TlsNetwork, serve};
use pactfs_types::checksum::{CHUNK_BYTES, Chunk};
use pactfs_types::config::{BLOCK_BYTES_MIN, Layout, NamenodeAddress, Roster};
use pactfs_types::coordinator::{
    CoordinatorProtocol, Execute, Executed, Grant, LEASE_MS, Outcome, Refusal, Request, Response,
};
use pactfs_types::datanode::{self, DatanodeInfo, DatanodeProtocol, ReadPermit};
use pactfs_types::op::{Answer, Extent, Located, LocatedBlock, Op, Piece, ReadVersion, StepResult};
use pactfs_types::ticket::{Bearer, Key, Receipt, Validity, WriteTicket};
use pactfs_types::{
    BlockId, CopyId, Error, FsPath, Identity, Incarnation, InodeId, NodeName, Position, Reign, Role, SessionId, TxnId,
    block_manager, checksum,
};
use parking_lot::{Mutex, MutexGuard};

pub const BLOCK_BYTES: usize = BLOCK_BYTES_MIN as usize;
const KEY: Key = Key([7; 32]);
const VALIDITY: Validity = Validity { reign: Reign(1), issued_ms: 0 };
pub const NEVER: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Mood {
    #[default]
    Well,
    Paused,
    /// Answers probes at once, and anything else after this long.
    Busy(Duration),
    /// As `Busy`, but says of each put that it is in a queue, which last moved `still_ms` ago.
    Queueing {
        delay: Duration,
        still_ms: u32,
    },
    Full,
    /// Has not heard from the coordinator.
    Unready,
    /// Takes the first ticket for each block to have expired.
    Late,
    /// Flips a bit of what it returns.
    Rotten,
}

pub struct Stored {
    pub bytes: u32,
    pub table: Vec<Chunk>,
    pub body: Bytes,
}

#[derive(Default)]
pub struct Disk {
    pub mood: Mood,
    pub is_sick: bool,
    pub backlog_bytes: u64,
    pub is_cold: bool,
    pub incarnation: u64,
    pub blocks: BTreeMap<BlockId, Stored>,
    pub gets: usize,
    pub probes: usize,
    pub refused: BTreeSet<BlockId>,
    /// How to refuse the next reads of each block, last first.
    pub read_refusals: BTreeMap<BlockId, Vec<datanode::Refusal>>,
    /// How long those refusals take.
    pub refusal_time: Duration,
    pub ranges_served: usize,
    pub served: Vec<datanode::BlockRange>,
    /// How long a put takes to reach it.
    pub put_time: Duration,
}

#[derive(Default)]
pub struct World {
    pub disks: Vec<Disk>,
    /// Every request that was run, replayed ones included.
    pub executed: Vec<Execute>,
    pub aborted: BTreeSet<TxnId>,
    /// Clear it to stage a failover.
    pub next_numbers: BTreeMap<TxnId, u32>,
    /// The next request reaches a deposed coordinator instead, which asks for a replay from this number.
    pub deposed_asks_from: Option<u32>,
    /// The coordinator takes requests, but answers none.
    pub mute: bool,
    /// It answers everything but the requests of transactions.
    pub swamped: bool,
    /// How long tickets take to reach the client.
    pub ticket_time: Duration,
    /// How many more polls of a comparison are told that it goes on, and how many comparisons then fail.
    pub comparison_polls: u32,
    pub failing_comparisons: u32,
    /// The datanodes that it tells readers are down.
    pub down: Vec<NodeName>,
    pub side_reads: usize,
    /// How often the list of datanodes was fetched, and whether located ranges name their holders.
    pub lists_fetched: usize,
    pub names_holders: bool,
    /// Their answers, once made, wait while this is set.
    pub holds_side_reads: bool,
    pub declines_side_reads: bool,
    /// Every datanode restarts just before each of so many tries at a commit.
    pub restarts: u32,
    /// Receipts with the place of their datanode, which count only while its incarnation lasts.
    receipts: Vec<(usize, Receipt)>,
    files: BTreeMap<FsPath, Vec<(TxnId, Piece)>>,
    pub datanodes: Vec<DatanodeInfo>,
}

pub struct Stage {
    pub client: Client,
    world: Arc<Mutex<World>>,
    _servers: Vec<Task>,
}

/// With these, only a probe can move a call off a datanode, and a flush waits for every copy that is coming.
pub fn patient() -> Options {
    Options {
        probe_timeout: Duration::from_secs(2),
        short_read_patience: NEVER,
        stuck_after: NEVER,
        datanode_timeout: NEVER,
        suspect_for: NEVER,
        side_read_timeout: NEVER,
        last_copies_grace: NEVER,
        ..Options::default()
    }
}

impl Stage {
    /// One datanode for each letter of `racks`, in that rack. Tickets name them all, in order.
    pub fn new(racks: &str, options: Options) -> Self {
        let (host, authority) = (Host::current(), Authority::generate().unwrap());
        let network = |role| TlsNetwork::new(&authority.issue(&Identity::new(role, "test")).unwrap()).unwrap();
        let (world, mut servers) = (Arc::new(Mutex::new(World::default())), Vec::new());
        for (place, rack) in racks.chars().enumerate() {
            let listener = network(Role::Datanode).listen("127.0.0.1:0").unwrap();
            world.lock().disks.push(Disk::default());
            world.lock().datanodes.push(DatanodeInfo {
                in_maintenance: false,
                fetching: false,
                scrub_age_ms: None,
                name: format!("dn{place}").parse().unwrap(),
                addr: listener.addr(),
                host: rack.into(),
                rack: rack.into(),
                placement_group: 0,
                disputed_rack: None,
                live: true,
                draining: false,
                sickness: None,
                used_bytes: 0,
                free_bytes: 0,
            });
            let world = world.clone();
            servers.push(serve(&host, listener, move |call| act_datanode(world.clone(), place, call)));
        }
        let listener = network(Role::Namenode).listen("127.0.0.1:0").unwrap();
        let namenode =
            NamenodeAddress { name: "nn1".parse().unwrap(), addr: listener.addr(), peer_addr: String::new() };
        let acted = world.clone();
        servers.push(serve(&host, listener, move |call| act_coordinator(acted.clone(), call)));
        let roster = Roster { namenodes: vec![namenode], ..Roster::default() };
        Self { client: Client::new(host, Arc::new(network(Role::User)), &roster, options), world, _servers: servers }
    }

    pub fn world(&self) -> MutexGuard<'_, World> {
        self.world.lock()
    }

    /// How many blocks each datanode holds.
    pub fn copies(&self) -> Vec<usize> {
        self.world().disks.iter().map(|disk| disk.blocks.len()).collect()
    }

    pub async fn until(&self, condition: impl Fn(&World) -> bool) {
        while !condition(&self.world()) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
}

async fn act_coordinator(world: Arc<Mutex<World>>, call: Call<CoordinatorProtocol>) -> Reply<CoordinatorProtocol> {
    let answer = world.lock().answer(call.request, Bearer::of(&call.peer));
    let ticket_time = world.lock().ticket_time;
    if matches!(answer, Some(Ok(Response::Tickets(_)))) && !ticket_time.is_zero() {
        tokio::time::sleep(ticket_time).await;
    }
    if matches!(answer, Some(Ok(Response::Compared(None)))) {
        tokio::time::sleep(block_manager::POLL_WAIT).await;
    }
    while matches!(answer, Some(Ok(Response::Located(_)))) && world.lock().holds_side_reads {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    match answer {
        Some(answer) => Reply::new(answer.map_err(Refusal::Failed)),
        None => pending().await,
    }
}

async fn act_datanode(world: Arc<Mutex<World>>, place: usize, call: Call<DatanodeProtocol>) -> Reply<DatanodeProtocol> {
    let Disk { mood, is_sick, backlog_bytes, put_time, .. } = world.lock().disks[place];
    if matches!(call.request, datanode::Request::Put(_)) && !put_time.is_zero() {
        tokio::time::sleep(put_time).await;
    }
    let refusal_time = world.lock().disks[place].time_to_refuse(&call.request);
    if !refusal_time.is_zero() {
        tokio::time::sleep(refusal_time).await;
    }
    match mood {
        _ if mood != Mood::Paused && matches!(&call.request, datanode::Request::Get(none) if none.is_empty()) => {
            world.lock().disks[place].probes += 1;
            return Reply::new(Ok(datanode::Response::Ranges {
                tables: Vec::new(),
                is_sick,
                backlog_bytes,
                used_disk: false,
            }));
        }
        Mood::Queueing { still_ms, .. } if matches!(call.request, datanode::Request::AskAfter(_)) => {
            return Reply::new(Ok(datanode::Response::Queued { still_ms }));
        }
        Mood::Paused => pending().await,
        Mood::Busy(delay) | Mood::Queueing { delay, .. } => tokio::time::sleep(delay).await,
        Mood::Full => return Reply::new(Err(datanode::Refusal::Full)),
        Mood::Unready => return Reply::new(Err(datanode::Refusal::NotReady)),
        Mood::Well | Mood::Late | Mood::Rotten => {}
    }
    let mut world = world.lock();
    let name = world.datanodes[place].name;
    let disk = &mut world.disks[place];
    match call.request {
        datanode::Request::PutFragment(_) | datanode::Request::GetFragment(_) => {
            panic!("only datanodes ask for fragments")
        }
        datanode::Request::Put(put) if disk.mood == Mood::Late && disk.refused.insert(put.ticket.claim.block) => {
            Reply::new(Err(datanode::Refusal::OldTicket))
        }
        datanode::Request::Put(put) => {
            disk.blocks
                .insert(put.ticket.claim.block, Stored { bytes: put.block_bytes, table: put.chunks, body: call.body });
            Reply::new(disk.sign(name, put.ticket.claim.block))
        }
        datanode::Request::SignAgain(ticket) => Reply::new(disk.sign(name, ticket.claim.block)),
        datanode::Request::Witness(_) => unreachable!("no commit is given a mark"),
        datanode::Request::Get(ranges) => disk.get(&ranges),
        datanode::Request::AskAfter(_) => Reply::new(Err(datanode::Refusal::NoCopy)),
        datanode::Request::Renew(_) => Reply::new(Ok(datanode::Response::Renewed)),
        datanode::Request::PutFrom { .. }
        | datanode::Request::AskAddress
        | datanode::Request::GetOfCopy { .. }
        | datanode::Request::GetRouted(_)
        | datanode::Request::GetPiece(_)
        | datanode::Request::AskLinkSpeed
        | datanode::Request::PutPart(_)
        | datanode::Request::Keep { .. }
        | datanode::Request::GetPart { .. } => {
            unreachable!("no session is told that it may stream")
        }
    }
}

fn block_of(range: &datanode::BlockRange) -> BlockId {
    match &range.permit {
        ReadPermit::Reader(tickets) => tickets[0].claim.block,
        ReadPermit::Writer(ticket) => ticket.claim.block,
        ReadPermit::Mapped(permit) => permit.0.claim.block,
    }
}

impl Disk {
    fn time_to_refuse(&self, request: &datanode::Request) -> Duration {
        let is_refused = |range| self.read_refusals.get(&block_of(range)).is_some_and(|left| !left.is_empty());
        match request {
            datanode::Request::Get(ranges) if ranges.iter().any(is_refused) => self.refusal_time,
            _ => Duration::ZERO,
        }
    }

    fn sign(&self, datanode: NodeName, block: BlockId) -> Result<datanode::Response, datanode::Refusal> {
        let stored = self.blocks.get(&block).ok_or(datanode::Refusal::NoCopy)?;
        let checksum = checksum::BlockSum::of([checksum::PartSum::of(&stored.table, &stored.body)]);
        let (copy, incarnation) = (CopyId { block, nonce: 0 }, Incarnation(self.incarnation));
        let receipt = Receipt { copy, bytes: stored.bytes, checksum, datanode, incarnation };
        Ok(datanode::Response::Stored(KEY.sign(receipt)))
    }

    fn get(&mut self, ranges: &[datanode::BlockRange]) -> Reply<DatanodeProtocol> {
        self.gets += 1;
        let (mut body, is_sick, backlog_bytes) = (Vec::new(), self.is_sick, self.backlog_bytes);
        let tables = ranges.iter().map(|range| {
            let block = block_of(range);
            self.read_refusals.get_mut(&block).and_then(Vec::pop).map_or(Ok(()), Err)?;
            self.ranges_served += 1;
            self.served.push(range.clone());
            let stored = self.blocks.get(&block).ok_or(datanode::Refusal::NoCopy)?;
            let (before, rest) = stored.table.split_at((range.offset / CHUNK_BYTES) as usize);
            let mut table = rest[..range.bytes.div_ceil(CHUNK_BYTES) as usize].to_vec();
            let mut sent = stored.body[checksum::stored_bytes(before)..][..checksum::stored_bytes(&table)].to_vec();
            if let Some(excerpt) = &range.excerpt {
                let chunks =
                    StoredChunks::verified(block, range.offset..range.offset + range.bytes, table, sent.into());
                let written = chunks.and_then(|it| it.decompress()).ok_or(datanode::Refusal::Corrupt)?;
                sent = written[(excerpt.start - range.offset) as usize..][..excerpt.len()].to_vec();
                table = vec![checksum::Chunk::of(block, excerpt.start / CHUNK_BYTES, &sent)];
            }
            body.extend(sent);
            *body.last_mut().unwrap() ^= u8::from(self.mood == Mood::Rotten);
            Ok(table)
        });
        Reply::with_body(
            Ok(datanode::Response::Ranges {
                tables: tables.collect(),
                is_sick,
                backlog_bytes,
                used_disk: self.is_cold,
            }),
            body.into(),
        )
    }
}

impl World {
    /// Makes a file of one block, larger than a client of ours would write, with a copy on every datanode.
    pub fn plant(&mut self, path: FsPath, body: &Bytes) {
        let (block, bytes) = (BlockId { txn: TxnId::default(), index: self.files.len() as u32 }, body.len() as u32);
        let chunks = body.chunks(CHUNK_BYTES as usize).zip(0..);
        let table = Vec::from_iter(chunks.map(|(chunk, number)| Chunk::of(block, number, chunk)));
        for (place, disk) in self.disks.iter_mut().enumerate() {
            disk.blocks.insert(block, Stored { bytes, table: table.clone(), body: body.clone() });
            let (copy, datanode) = (CopyId { block, nonce: 0 }, self.datanodes[place].name);
            let (checksum, incarnation) = (Default::default(), Incarnation(disk.incarnation));
            self.receipts.push((place, Receipt { copy, bytes, checksum, datanode, incarnation }));
        }
        self.files.insert(path, vec![(block.txn, Piece { block_index: block.index, offset: 0, bytes })]);
    }

    fn answer(&mut self, request: Request, bearer: Bearer) -> Option<Result<Response, Error>> {
        let block = BlockId { txn: TxnId::default(), index: 0 };
        let ticket =
            KEY.sign(pactfs_types::ticket::ReadTicket { block, ranges: Vec::new(), bearer, validity: VALIDITY });
        let response = match request {
            Request::AwaitReign { after, .. } => {
                (after < VALIDITY.reign).then_some(Response::Reigning(VALIDITY.reign))?
            }
            Request::OpenSession { .. } => Response::Session {
                id: SessionId(1),
                layout: Layout { block_bytes: BLOCK_BYTES_MIN, copies: 3 },
                lease_ms: LEASE_MS,
                ticket,
                format: pactfs_types::Format::FIRST,
            },
            Request::Renew(_) => {
                Response::Renewed { aborted: Vec::new(), is_outdated: false, prognoses: Vec::new(), ticket }
            }
            Request::Datanodes => {
                self.lists_fetched += 1;
                Response::Datanodes(self.datanodes.clone())
            }
            Request::Allocate { txn, first, count, .. } => {
                let datanodes: Vec<_> = self.datanodes.iter().map(|info| info.name).collect();
                let ticket = |index| {
                    let block = BlockId { txn, index };
                    KEY.sign(WriteTicket {
                        block,
                        datanodes: datanodes.clone(),
                        bearer,
                        validity: VALIDITY,
                        mark: None,
                        allows_keyed_sum: false,
                    })
                };
                Response::Tickets((first..first + count).map(ticket).collect())
            }
            Request::Query { steps, .. } => {
                Response::Results(steps.iter().map(|step| self.run(TxnId::default(), step, bearer)).collect())
            }
            Request::Execute(_) if self.swamped => return None,
            Request::Execute(execute) => Response::Executed(self.execute(execute, bearer)),
            Request::SideRead(read) => {
                self.side_reads += 1;
                let located = self.locate(&read.path, read.offset, read.length, bearer);
                Response::Located(Some(located).filter(|_| !self.declines_side_reads))
            }
            Request::Abort { txn } => {
                self.aborted.insert(txn);
                Response::Outcome(Outcome::Aborted)
            }
            Request::BlockManager(block_manager::Request::Holders(_)) => {
                Response::BlockManager(block_manager::Response::Holders(Vec::new()))
            }
            Request::CompareReplicas { .. } if self.comparison_polls > 0 => {
                self.comparison_polls -= 1;
                Response::Compared(None)
            }
            Request::CompareReplicas { .. } if self.failing_comparisons > 0 => {
                self.failing_comparisons -= 1;
                return Some(Err(Error::unavailable("a name-replica is away")));
            }
            Request::CompareReplicas { .. } => Response::Compared(Some(Default::default())),
            _ => Response::Done,
        };
        (!self.mute).then_some(Ok(response))
    }

    fn execute(&mut self, execute: Execute, bearer: Bearer) -> Executed {
        if let Some(from) = self.deposed_asks_from.take() {
            return Executed::Replay { from };
        }
        let (txn, next) = (execute.txn, self.next_numbers.entry(execute.txn).or_default());
        if execute.number > *next {
            return Executed::Replay { from: *next };
        }
        if execute.number + 1 < *next {
            return Executed::Replay { from: *next - 1 };
        }
        *next = execute.number + 1;
        self.executed.push(execute.clone());
        if execute.commit && self.restarts > 0 {
            self.restarts -= 1;
            self.disks.iter_mut().for_each(|disk| disk.incarnation += 1);
        }
        for receipt in execute.receipts {
            let place = self.datanodes.iter().position(|info| info.name == receipt.claim.datanode).unwrap();
            self.receipts.push((place, receipt.claim));
        }
        let grant = KEY.sign(Grant {
            txn,
            snapshot: Position(1),
            read_only: false,
            rechecks_rights: false,
            never_commits: false,
            user: None,
        });
        let results = execute.steps.iter().map(|step| self.run(txn, step, bearer)).collect();
        let named = self.files.values().flatten().filter(|(of, _)| *of == txn).map(|(_, piece)| piece.block_index);
        let lacking: BTreeSet<u32> = named.filter(|&index| self.holders(BlockId { txn, index }).len() < 2).collect();
        match execute.commit {
            false => Executed::Open { grant, results, tickets: Vec::new() },
            true if lacking.is_empty() => Executed::Committed { results: Some(results), mark: None },
            true => Executed::NeedCopies { grant, results, block_indexes: lacking.into_iter().collect() },
        }
    }

    fn holders(&self, block: BlockId) -> BTreeSet<NodeName> {
        let current = self.receipts.iter().filter(|(place, it)| it.incarnation.0 == self.disks[*place].incarnation);
        current.filter(|(_, it)| it.copy.block == block).map(|(_, it)| it.datanode).collect()
    }

    fn run(&mut self, txn: TxnId, step: &[Op], bearer: Bearer) -> StepResult {
        let answers = step.iter().map(|op| match op {
            Op::Write { path, pieces, .. } => {
                self.files.entry(path.clone()).or_default().extend(pieces.iter().map(|&piece| (txn, piece)));
                Ok(Answer::Done)
            }
            Op::WriteScattered { path, writes } => {
                self.files.entry(path.clone()).or_default().extend(writes.iter().map(|&(_, piece)| (txn, piece)));
                Ok(Answer::Done)
            }
            Op::Locate { path, offset, length } => Ok(Answer::Located(self.locate(path, *offset, *length, bearer))),
            Op::Map { .. } => Ok(Answer::Map(None)),
            Op::Stat { path, .. } | Op::StatFields { path, .. } => Err(Error::not_found(path.as_str())),
            _ => Ok(Answer::Done),
        });
        answers.collect()
    }

    fn locate(&self, path: &FsPath, offset: u64, length: u64, bearer: Bearer) -> Located {
        let (mut extents, mut blocks, mut size) = (Vec::new(), Vec::new(), 0);
        for &(txn, piece) in self.files.get(path).into_iter().flatten() {
            let (start, end) = (size.max(offset), (size + u64::from(piece.bytes)).min(offset + length));
            if start < end {
                let (bytes, block_offset) = ((end - start) as u32, piece.offset + (start - size) as u32);
                extents.push(Extent { file_offset: start, bytes, block: blocks.len() as u32, block_offset });
                let id = BlockId { txn, index: piece.block_index };
                blocks.push(LocatedBlock {
                    fragments: Vec::new(),
                    id,
                    bytes: self.receipts.iter().find(|(_, it)| it.copy.block == id).map_or(0, |(_, it)| it.bytes),
                    datanodes: self.holders(id).into_iter().collect(),
                    nonces: Default::default(),
                    down: self.down.clone(),
                    unlisted: Vec::new(),
                    tickets: Vec::new(),
                });
            }
            size += u64::from(piece.bytes);
        }
        let mut located = Located {
            end: size.clamp(offset, offset + length),
            end_of_file: size < offset + length,
            extents,
            blocks,
            version: ReadVersion::unedited(InodeId::ROOT),
            is_writable: false,
            holders: if self.names_holders { self.datanodes.clone() } else { Vec::new() },
        };
        located.sign_tickets(&KEY, bearer, VALIDITY);
        located
    }
}
