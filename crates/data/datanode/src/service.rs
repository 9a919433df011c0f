//! The datanode's RPC handlers, for clients and other datanodes. Each is idempotent, since a request may come twice.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::future::{join, join_all};
use pactfs_coding::Cell;
use pactfs_host::Host;
use pactfs_net::{Call, Caller, Reply};
use pactfs_types::block_manager::StoredCopy;
use pactfs_types::checksum::{BlockSum, Chunk, SumKind};
use pactfs_types::datanode::{
    AnyPut, BlockRange, DatanodeAddress, DatanodeProtocol, GET_BYTES_MAX, GetFragment, Put, PutFragment, PutPart,
    Refusal, Request, Response, RoutedRange,
};
use pactfs_types::history::CommitMark;
use pactfs_types::routes::{AHEAD_BYTES_MAX, GetPiece, PIECE_BYTES};
use pactfs_types::ticket::{Bearer, Key, Receipt, Signed, WriteTicket};
use pactfs_types::{BlockId, Identity, Incarnation, NodeName, Role};
use tokio::sync::Semaphore;

use crate::backlog::Backlog;
use crate::coding::degraded::DegradedReader;
use crate::coding::transfer::FragmentTransfer;
use crate::fetch::Fetcher;
use crate::redaction::{Admitted, redact};
use crate::routes::Router;
use crate::store::{BlockPart, BlockStore, Ranges, WantedChunks, WholeBlock};
use crate::ticket_gate::TicketGate;
use crate::witness::Witness;

const GET_RANGES_MAX: usize = 4096;
/// About as long to decompress as waking another thread and being woken by it.
const REDACT_IN_PLACE_CHUNKS_MAX: usize = 2;
/// Parts that are on their way from other datanodes to our disk. Their requests are tiny, so the network does not bound them.
pub const PARTS_PASSED_MAX: usize = 64;

pub struct BlockService {
    pub host: Host,
    pub name: NodeName,
    pub incarnation: Incarnation,
    pub receipt_key: Key,
    pub gate: Arc<TicketGate>,
    pub witness: Arc<Witness>,
    pub store: Arc<BlockStore>,
    pub fetcher: Arc<Fetcher>,
    pub fragments: Arc<FragmentTransfer>,
    pub degraded: Arc<DegradedReader>,
    pub address: Signed<DatanodeAddress>,
    /// Begins at [`PARTS_PASSED_MAX`].
    pub parts_passed: Semaphore,
    pub received_bytes: AtomicU64,
    pub sent_bytes: AtomicU64,
    pub backlog: Backlog,
    pub router: Arc<Router>,
}

impl BlockService {
    pub async fn answer(self: Arc<Self>, call: Call<DatanodeProtocol>) -> Reply<DatanodeProtocol> {
        let bearer = Bearer::of(&call.peer);
        match call.request {
            Request::Put(put) => Reply::new(self.put(bearer, AnyPut::Put(put), call.body, call.connection).await),
            Request::SignAgain(ticket) => Reply::new(self.sign_again(bearer, &ticket).await),
            Request::Get(ranges) => self.get(bearer, &ranges, call.connection).await,
            Request::GetOfCopy { asked, checksum } => {
                let got = Box::pin(self.get_of_copy(&call.peer, asked, checksum, call.connection)).await;
                got.unwrap_or_else(|refusal| Reply::new(Err(refusal)))
            }
            Request::AskAfter(ticket) => Reply::new(self.ask_after(bearer, &ticket)),
            Request::Renew(ticket) => Reply::new(self.renew(bearer, &ticket)),
            Request::PutPart(put) => Reply::new(self.put(bearer, AnyPut::Part(put), call.body, call.connection).await),
            Request::PutFrom { source, put } => {
                Reply::new(Box::pin(self.put_from(bearer, &source, put, call.connection)).await)
            }
            Request::PutFragment(put) => Reply::new(Box::pin(self.put_fragment(&call.peer, put, call.body)).await),
            Request::GetFragment(get) => match self.get_fragment(&call.peer, get).await {
                Ok((response, body)) => Reply::with_body(Ok(response), body),
                Err(refusal) => Reply::new(Err(refusal)),
            },
            Request::Witness(mark) => Reply::new(self.witness_commit(&mark).await),
            Request::AskAddress => Reply::new(Ok(Response::Address(self.address.clone()))),
            Request::Keep { ticket, parts } => Reply::new(self.keep(bearer, &ticket, parts).await),
            Request::GetRouted(ranges) => {
                self.reply_with_bytes(Box::pin(self.get_routed(bearer, &ranges, call.connection)).await)
            }
            Request::GetPiece(get) => {
                self.reply_with_bytes(Box::pin(self.get_piece(&call.peer, get, call.connection)).await)
            }
            Request::AskLinkSpeed => Reply::new(Ok(Response::LinkSpeed(self.router.link_speed()))),
            Request::GetPart { ticket, number } => match self.get_part(&call.peer, &ticket, number).await {
                Ok((table, body)) => Reply::with_body(Ok(Response::Part(table)), body),
                Err(refusal) => Reply::new(Err(refusal)),
            },
        }
    }

    async fn put(&self, bearer: Bearer, put: AnyPut, body: Bytes, caller: Caller) -> Result<Response, Refusal> {
        let (block, bypasses_cache) = (self.admit(bearer, &put)?, put.bypasses_cache());
        self.received_bytes.fetch_add(body.len() as u64, Ordering::Relaxed);
        let (ticket, part, earns_receipt) = match put {
            AnyPut::Put(Put { ticket, block_bytes, block_sum, offset, chunks, .. }) => {
                let whole = WholeBlock { block, bytes: block_bytes, checksum: Some(block_sum), fragment: None };
                (ticket, BlockPart::new(whole, offset, chunks, body)?, true)
            }
            AnyPut::Part(PutPart { ticket, block_bytes_max, sum_kind, offset, chunks, .. }) => {
                (ticket, BlockPart::of_unfinished(block, block_bytes_max, sum_kind, offset, chunks, body)?, false)
            }
        };
        let storing = self.store.put(part.written_by(bearer).sent_by(caller).bypassing_cache(bypasses_cache));
        let (_, stored) = join(self.witness.note_ticket(&ticket.claim), storing).await;
        Ok(stored?.filter(|_| earns_receipt).map_or(Response::PartTaken, |stored| self.receipt(stored)))
    }

    fn admit(&self, bearer: Bearer, put: &AnyPut) -> Result<BlockId, Refusal> {
        let ticket = put.ticket();
        if put.sum_kind() == SumKind::Keyed && !ticket.claim.allows_keyed_sum {
            return Err(Refusal::BadTicket);
        }
        self.gate.admit_put(ticket, self.store.is_uploading(ticket.claim.block), bearer, self.host.now())
    }

    /// If it fails, the writer sends the bytes itself.
    async fn put_from(
        &self,
        bearer: Bearer,
        source: &Signed<DatanodeAddress>,
        put: AnyPut,
        caller: Caller,
    ) -> Result<Response, Refusal> {
        self.admit(bearer, &put)?;
        let addr = self.gate.address(source)?;
        let _room = self.parts_passed.try_acquire().map_err(|_| Refusal::Busy)?;
        let body = self.fetcher.part_of_upload(addr, put.ticket().clone(), put.number()).await;
        self.put(bearer, put, body.ok_or(Refusal::NoCopy)?, caller).await
    }

    async fn keep(&self, bearer: Bearer, ticket: &Signed<WriteTicket>, parts: u32) -> Result<Response, Refusal> {
        let block = self.gate.authentic(ticket, bearer)?.block;
        Ok(Response::Kept { lacking: self.store.keep(block, parts).await? })
    }

    async fn get_part(
        &self,
        peer: &Identity,
        ticket: &Signed<WriteTicket>,
        number: u32,
    ) -> Result<(Vec<Chunk>, Bytes), Refusal> {
        // A datanode has the tickets' key, so this gives it nothing that it could not take.
        let bearer = if peer.role == Role::Datanode { ticket.claim.bearer } else { Bearer::of(peer) };
        let block = self.gate.admit_owner(ticket, bearer, self.host.now())?;
        let (table, body) = self.store.read_part(block, number).await?;
        self.sent_bytes.fetch_add(body.len() as u64, Ordering::Relaxed);
        Ok((table, body))
    }

    async fn put_fragment(&self, peer: &Identity, put: PutFragment, body: Bytes) -> Result<Response, Refusal> {
        self.gate.admit_datanode(peer)?;
        self.received_bytes.fetch_add(body.len() as u64, Ordering::Relaxed);
        self.fragments.store_part(put, body).await
    }

    async fn get_fragment(&self, peer: &Identity, get: GetFragment) -> Result<(Response, Bytes), Refusal> {
        self.gate.admit_datanode(peer)?;
        let (stored, chunks, body) = self.store.read_fragment(get).await?;
        self.sent_bytes.fetch_add(body.len() as u64, Ordering::Relaxed);
        Ok((Response::Fragment { stored, chunks }, body))
    }

    async fn sign_again(&self, bearer: Bearer, ticket: &Signed<WriteTicket>) -> Result<Response, Refusal> {
        let block = self.gate.admit_owner(ticket, bearer, self.host.now())?;
        self.witness.note_ticket(&ticket.claim).await;
        Ok(self.receipt(self.store.vouch(block).await?))
    }

    async fn witness_commit(&self, mark: &Signed<CommitMark>) -> Result<Response, Refusal> {
        let is_durable = self.witness.note_commit(self.gate.commit_mark(mark)?).await;
        is_durable.then_some(Response::Witnessed).ok_or(Refusal::Busy)
    }

    fn ask_after(&self, bearer: Bearer, ticket: &Signed<WriteTicket>) -> Result<Response, Refusal> {
        let block = self.gate.authentic(ticket, bearer)?.block;
        let still = self.host.now() - self.store.queue_moved_at(block).ok_or(Refusal::NoCopy)?;
        Ok(Response::Queued { still_ms: still.as_millis().try_into().unwrap_or(u32::MAX) })
    }

    fn renew(&self, bearer: Bearer, ticket: &Signed<WriteTicket>) -> Result<Response, Refusal> {
        self.store.expect_more(self.gate.renew(ticket, bearer, self.host.now())?);
        Ok(Response::Renewed)
    }

    async fn get(&self, bearer: Bearer, ranges: &[BlockRange], caller: Caller) -> Reply<DatanodeProtocol> {
        let bytes = match bytes_of_request(ranges.iter()) {
            Ok(bytes) => bytes,
            Err(refusal) => return Reply::new(Err(refusal)),
        };
        let (now, owed) = (self.host.now(), self.backlog.owe(bytes));
        let admit = |range| match self.gate.admit_read(range, bearer, now)? {
            admitted if self.router.crowds.note_read(admitted.block, range, now) => Err(Refusal::Crowded),
            admitted => Ok(admitted),
        };
        let asked = Vec::from_iter(ranges.iter().map(admit));
        let lend = |(admitted, range): (&Result<Admitted, Refusal>, &BlockRange)| {
            let admitted = admitted.as_ref().ok().filter(|it| range.may_be_unchecked && it.chunks_to_redact() == 0)?;
            self.store.lend(admitted.block, &admitted.range).map(|(table, span)| (Ok(table), span))
        };
        let ranges_with = |tables, used_disk| {
            let (is_sick, backlog_bytes) = (self.store.meter.is_sick(), owed.bytes_owed_to_others());
            Ok(Response::Ranges { tables, is_sick, backlog_bytes, used_disk })
        };
        if let Some((tables, spans)) = asked.iter().zip(ranges).map(lend).collect::<Option<(_, Vec<_>)>>() {
            self.sent_bytes.fetch_add(spans.iter().map(|span| span.bytes as u64).sum(), Ordering::Relaxed);
            return Reply::with_body(ranges_with(tables, false), owed.until_sent(Bytes::new())).followed_by(spans);
        }
        let wanted = asked.iter().zip(ranges).map(|(admitted, &BlockRange { reads_on, .. })| {
            let Admitted { block, range, .. } = admitted.as_ref().map_err(Refusal::clone)?;
            Ok(WantedChunks { block: *block, range: range.clone(), reads_on })
        });
        let (mut stored, used_disk) = self.store.read_for(wanted.collect(), caller.clone()).await;
        if stored.0.iter().any(Result::is_err) {
            stored = Box::pin(self.degraded.complete(&asked, stored, &caller)).await;
        }
        let (results, body) = self.redact(asked, stored).await;
        self.sent_bytes.fetch_add(body.len() as u64, Ordering::Relaxed);
        Reply::with_body(ranges_with(results, used_disk), owed.until_sent(body))
    }

    async fn get_of_copy(
        &self,
        peer: &Identity,
        asked: BlockRange,
        checksum: BlockSum,
        caller: Caller,
    ) -> Result<Reply<DatanodeProtocol>, Refusal> {
        self.gate.admit_datanode(peer)?;
        let block = self.gate.admit_read(&asked, Bearer::of(peer), self.host.now())?.block;
        let copy = self.store.copy_with(block, checksum).ok_or(Refusal::NoCopy)?;
        let reply = self.get(Bearer::of(peer), &[BlockRange { may_be_unchecked: false, ..asked }], caller).await;
        if self.store.copy_with(block, checksum) == Some(copy) { Ok(reply) } else { Err(Refusal::NoCopy) }
    }

    async fn get_routed(
        &self,
        bearer: Bearer,
        ranges: &[RoutedRange],
        caller: Caller,
    ) -> Result<(Response, Bytes), Refusal> {
        bytes_of_request(ranges.iter().map(|range| &range.asked))?;
        let (mut asked, mut reads, mut ahead_left) = (Vec::new(), Vec::new(), AHEAD_BYTES_MAX);
        for RoutedRange { asked: range, block, ahead_bytes } in ranges {
            let admit = |range: &BlockRange| self.gate.admit_read(range, bearer, self.host.now());
            let admitted =
                admit(range).and_then(|it| if it.block == block.id { Ok(it) } else { Err(Refusal::BadTicket) });
            let is_ticketed =
                |ahead: &u32| admit(&BlockRange { bytes: range.bytes + ahead, excerpt: None, ..range.clone() }).is_ok();
            let ahead = Some(ahead_left.min(*ahead_bytes)).filter(|&ahead| ahead > 0).filter(is_ticketed).unwrap_or(0);
            ahead_left -= ahead;
            let range = admitted.as_ref().map(|it| it.range.clone()).map_err(Refusal::clone);
            reads.push(async move { self.router.read(block, range?, ahead).await });
            asked.push(admitted);
        }
        // A range keeps whole pieces in memory, however little it wants of them.
        let whole_pieces = |it: &Admitted| it.range.end.div_ceil(PIECE_BYTES) - it.range.start / PIECE_BYTES;
        let held = |(it, routed): (&Result<_, _>, &RoutedRange)| {
            it.as_ref().map_or(0, whole_pieces) as usize * PIECE_BYTES.min(routed.block.bytes) as usize
        };
        let room = caller.reserve(asked.iter().zip(ranges).map(held).sum()).await;
        if caller.has_gone() {
            return Err(Refusal::Busy);
        }
        let read = join_all(reads).await;
        let (_, body) = Cell::join(&Vec::from_iter(read.iter().flatten().flat_map(|(chunks, _)| chunks.clone())));
        let tables =
            read.iter().map(|read| Ok(read.as_ref().map_err(Refusal::clone)?.0.iter().map(Cell::chunk).collect()));
        let (tables, body) = self.redact(asked, (tables.collect(), body)).await;
        let results = tables.into_iter().zip(read).map(|(table, read)| Ok((table?, read?.1)));
        Ok((Response::Routed(results.collect()), room.until_sent(body)))
    }

    async fn get_piece(&self, peer: &Identity, get: GetPiece, caller: Caller) -> Result<(Response, Bytes), Refusal> {
        self.gate.admit_datanode(peer)?;
        let (asker, began) = (peer.name.parse().map_err(|_| Refusal::BadTicket)?, self.host.now());
        let (chunks, sharing) = self.router.serve(asker, get).await?;
        // It has gone round us meanwhile, and the piece would only take room on a link that may be too slow already.
        if caller.has_gone() {
            return Err(Refusal::Busy);
        }
        let (chunks, body) = Cell::join(&chunks);
        let body = self.backlog.owe(body.len() as u64).until_sent(self.router.until_sent(body));
        Ok((
            Response::Piece { chunks, sharing, waited: self.host.now() - began, link_speed: self.router.link_speed() },
            body,
        ))
    }

    fn reply_with_bytes(&self, answer: Result<(Response, Bytes), Refusal>) -> Reply<DatanodeProtocol> {
        match answer {
            Ok((response, body)) => {
                self.sent_bytes.fetch_add(body.len() as u64, Ordering::Relaxed);
                Reply::with_body(Ok(response), body)
            }
            Err(refusal) => Reply::new(Err(refusal)),
        }
    }

    async fn redact(&self, asked: Vec<Result<Admitted, Refusal>>, stored: Ranges) -> Ranges {
        match asked.iter().flatten().map(Admitted::chunks_to_redact).sum() {
            0 => stored,
            1..=REDACT_IN_PLACE_CHUNKS_MAX => redact(asked, stored),
            _ => self.host.blocking(move || redact(asked, stored)).await,
        }
    }

    fn receipt(&self, StoredCopy { copy, bytes, checksum, .. }: StoredCopy) -> Response {
        let receipt = Receipt { copy, bytes, checksum, datanode: self.name, incarnation: self.incarnation };
        Response::Stored(self.receipt_key.sign(receipt))
    }
}

/// Refuses a request that reads too much.
fn bytes_of_request<'a>(ranges: impl ExactSizeIterator<Item = &'a BlockRange>) -> Result<u64, Refusal> {
    let (count, bytes) = (ranges.len(), ranges.map(|range| u64::from(range.bytes)).sum::<u64>());
    if count > GET_RANGES_MAX || bytes > GET_BYTES_MAX.into() {
        let why = format!("one request reads at most {GET_RANGES_MAX} ranges and {GET_BYTES_MAX} bytes");
        return Err(Refusal::Invalid(why));
    }
    Ok(bytes)
}
