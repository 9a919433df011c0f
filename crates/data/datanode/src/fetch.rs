//! Pull-based replication: a datanode makes a copy out of other datanodes' copies, for repair and for compaction.
//!
//! Each piece is tried at each of its holders in turn, and then chunk by chunk, so two copies that are corrupt in
//! different places can still yield a good one, even on a datanode that holds one of them. Only a few pieces are in
//! memory at a time, whatever the block's size.
//!
//! Repair passes chunks on as they are stored. Compaction cuts across them, so it decompresses and compresses anew.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use futures::{StreamExt, stream};
use pactfs_coding::Cell;
use pactfs_compression::StoredChunks;
use pactfs_host::Host;
use pactfs_net::backoff;
use pactfs_types::block_manager::{Fetch, Source};
use pactfs_types::config::BLOCK_BYTES_MAX;
use pactfs_types::datanode::{BlockRange, PART_BYTES, ReadPermit, Refusal, Request, Response};
use pactfs_types::ticket::{Signed, WriteTicket};
use pactfs_types::{BlockId, CopyId, checksum};
use tokio::sync::watch;

use crate::coding::gather::Gathering;
use crate::coding::transfer::FragmentTransfer;
use crate::peers::Peers;
use crate::store::{BlockPart, BlockStore, WholeBlock};

const PIECES_IN_FLIGHT: usize = 4;

/// How often the store is told that more parts are on their way.
const REMINDER_GAP: Duration = Duration::from_secs(1);

/// An order as it was last given. Only its tickets change, since a fetch may take longer than they live.
pub type Order = watch::Receiver<Fetch>;

/// Each holder's address, and why it could not be read.
type Failures = Vec<(String, Refusal)>;

pub struct Fetcher {
    host: Host,
    store: Arc<BlockStore>,
    peers: Arc<Peers>,
    fragments: Arc<FragmentTransfer>,
}

/// At most a part's worth of one source.
#[derive(Clone)]
struct FetchPiece {
    source: usize,
    range: Range<u32>,
    zeros_after: u32,
}

impl Fetcher {
    pub fn new(fragments: Arc<FragmentTransfer>) -> Self {
        Self { host: fragments.host.clone(), store: fragments.store.clone(), peers: fragments.peers.clone(), fragments }
    }

    /// Returns the copy once it is whole and durable, or says why it was given up.
    pub async fn fetch(&self, order: &Order) -> Result<CopyId, String> {
        let block = order.borrow().block;
        tokio::select! {
            biased;
            made = self.make_copy(order) => made,
            never = self.keep_parts(block) => match never {},
        }
    }

    /// On a slow link any time may pass between two parts. It is for the fetch to give up, when nothing is crossing.
    async fn keep_parts(&self, block: BlockId) -> Infallible {
        loop {
            self.host.sleep(REMINDER_GAP).await;
            self.store.expect_more(block);
        }
    }

    async fn make_copy(&self, order: &Order) -> Result<CopyId, String> {
        let fetch = order.borrow().clone();
        if let Some(held) = self.store.held(fetch.block) {
            if held.stored.fragment.is_some() {
                return Err("a fragment of the block is here, which leaves no place for a copy".to_owned());
            }
            match self.store.verify(held.stored.copy).await {
                Err(Refusal::Corrupt) if fetch.checksum.is_some() => {}
                read => return read.map(|()| held.stored.copy).map_err(|refusal| refusal.to_string()),
            }
        }
        let (whole, pieces) = plan(&fetch).ok_or("the order's ranges lie outside their sources, or make no block")?;
        // A fragmented file has thousands of pieces in one chunk, which is read once for those in a row.
        let chunks_of = |piece: &FetchPiece| (piece.source, checksum::whole_chunks(piece.range.clone(), u32::MAX));
        let groups = Vec::from_iter(pieces.chunk_by(|a, b| chunks_of(a) == chunks_of(b)).map(<[_]>::to_vec));
        let read = |group: Vec<FetchPiece>| async move {
            let chunks = self.read_piece(order, group[0].source, group[0].range.clone()).await;
            chunks.map(|chunks| (chunks, group))
        };
        let mut groups = stream::iter(groups).map(read).buffered(PIECES_IN_FLIGHT);
        let (mut offset, mut gathered) = (0, BytesMut::new());
        while let Some(group) = groups.next().await {
            let (chunks, pieces) = group?;
            if fetch.checksum.is_some() {
                if let Some(copy) = self.put(whole, &chunks).await? {
                    return Ok(copy);
                }
                continue;
            }
            gathered = self.gather(gathered, chunks, pieces).await?;
            while offset < whole.bytes && gathered.len() >= whole.part_bytes(offset) as usize {
                let data = gathered.split_to(whole.part_bytes(offset) as usize).freeze();
                let part = self.host.blocking(move || StoredChunks::compress(whole.block, offset, data)).await;
                if let Some(copy) = self.put(whole, &part).await? {
                    return Ok(copy);
                }
                offset += PART_BYTES;
            }
        }
        Err("the first parts were thrown away".to_owned())
    }

    /// Stores a part, and returns the copy if that is now whole. It outwaits a full queue, or the reading would be
    /// wasted, and a busy disk could keep blocks short of copies for as long as it stayed busy.
    async fn put(&self, whole: WholeBlock, part: &StoredChunks) -> Result<Option<CopyId>, String> {
        let part = BlockPart::of(whole, part).map_err(|refusal| refusal.to_string())?.replacing_rot();
        let (deadline, mut failed) = (self.host.now() + self.peers.timeout, 0);
        loop {
            match self.store.put(part.clone()).await {
                Err(Refusal::Busy) if self.host.now() < deadline => failed += 1,
                stored => return stored.map(|it| it.map(|it| it.copy)).map_err(|refusal| refusal.to_string()),
            }
            self.host.sleep(backoff::pause(&self.host, failed)).await;
        }
    }

    /// Adds `pieces` of a block, out of the `chunks` that hold them.
    async fn gather(
        &self,
        mut gathered: BytesMut,
        chunks: StoredChunks,
        pieces: Vec<FetchPiece>,
    ) -> Result<BytesMut, String> {
        let is_quick = !chunks.is_compressed() || chunks.table().len() <= 2;
        let add = move || {
            let data = chunks.decompress().ok_or("the writer of a source stored chunks that do not decompress")?;
            for FetchPiece { range, zeros_after, .. } in pieces {
                gathered.extend_from_slice(&data[(range.start - chunks.range().start) as usize..][..range.len()]);
                gathered.put_bytes(0, zeros_after as usize);
            }
            Ok(gathered)
        };
        if is_quick { add() } else { self.host.blocking(add).await }
    }

    /// The whole chunks that hold `range`.
    async fn read_piece(&self, order: &Order, nth: usize, range: Range<u32>) -> Result<StoredChunks, String> {
        let copied = self.read_from_copies(order, nth, range.clone()).await;
        if copied.is_ok() || order.borrow().sources[nth].fragments.is_empty() {
            return copied;
        }
        let Source { ticket, block_bytes, fragments, .. } = order.borrow().sources[nth].clone();
        let (block, chunks) = (ticket.claim.block, checksum::whole_chunks(range, block_bytes));
        let cells = Gathering::new(&self.fragments, block, block_bytes, &fragments).read(chunks.clone()).await;
        let (table, body) = Cell::join(&cells.map_err(|why| format!("cannot decode block {block}: {why}"))?);
        Ok(StoredChunks::verified(block, chunks, table, body).expect("each chunk has been verified"))
    }

    async fn read_from_copies(&self, order: &Order, nth: usize, range: Range<u32>) -> Result<StoredChunks, String> {
        let source = order.borrow().sources[nth].clone();
        let (block, chunks) = (source.ticket.claim.block, checksum::whole_chunks(range, source.block_bytes));
        let explain = |failures: Failures| match failures.last() {
            Some((addr, failure)) => format!("cannot read block {block}: at {addr}: {failure}"),
            None => format!("cannot read block {block}: no datanode holds it"),
        };
        match self.read_anywhere(order, nth, chunks.clone()).await {
            Err(failures) if failures.iter().filter(|(_, failure)| *failure == Refusal::Corrupt).count() > 1 => {}
            read => return read.map_err(explain),
        }
        let (mut table, mut body) = (Vec::new(), BytesMut::new());
        for start in chunks.clone().step_by(checksum::CHUNK_BYTES as usize) {
            let chunk = self.read_anywhere(order, nth, start..start + 1).await.map_err(explain)?;
            table.extend_from_slice(chunk.table());
            body.extend_from_slice(chunk.body());
        }
        Ok(StoredChunks::verified(block, chunks, table, body.freeze()).expect("each chunk has been verified"))
    }

    /// The same, all from one holder.
    async fn read_anywhere(&self, order: &Order, nth: usize, range: Range<u32>) -> Result<StoredChunks, Failures> {
        let latest = || order.borrow().sources[nth].clone();
        let (mut source, mut failures) = (latest(), Failures::new());
        for addr in source.addrs.clone() {
            loop {
                let failure = match self.read(&addr, &source, range.clone()).await {
                    Ok(chunks) => return Ok(chunks),
                    Err(failure) => failure,
                };
                let tried = std::mem::replace(&mut source, latest());
                // The ticket may have grown old behind other reads.
                if failure != Refusal::OldTicket || tried.ticket.claim.validity == source.ticket.claim.validity {
                    failures.push((addr, failure));
                    break;
                }
            }
        }
        Err(failures)
    }

    async fn read(&self, addr: &str, source: &Source, range: Range<u32>) -> Result<StoredChunks, Refusal> {
        let chunks = checksum::whole_chunks(range, source.block_bytes);
        let permit = ReadPermit::Reader(vec![source.ticket.clone()]);
        let (offset, bytes) = (chunks.start, chunks.end - chunks.start);
        let request =
            Request::Get(vec![BlockRange { permit, offset, bytes, reads_on: bytes >= PART_BYTES, passer: None }]);
        let (response, body) = self.peers.call(addr, &request, Bytes::new()).await?;
        let table = match response {
            Response::Ranges { tables: mut results, .. } if results.len() == 1 => results.remove(0)?,
            _ => return Err(Refusal::Invalid("the answer was not the range asked for".to_owned())),
        };
        let verified = StoredChunks::verified(source.ticket.claim.block, chunks, table, body);
        verified.ok_or(Refusal::Corrupt)
    }

    /// The stored bytes of a part that its writer has given to the datanode at `addr`. They are not checked here.
    pub async fn part_of_upload(&self, addr: &str, ticket: Signed<WriteTicket>, number: u32) -> Option<Bytes> {
        match self.peers.call(addr, &Request::GetPart { ticket, number }, Bytes::new()).await {
            Ok((Response::Part(_), body)) => Some(body),
            _ => None,
        }
    }
}

/// Cuts the ranges into pieces, none of which, but for its zeros, straddles two parts of the new block.
fn plan(fetch: &Fetch) -> Option<(WholeBlock, Vec<FetchPiece>)> {
    let (mut pieces, mut bytes) = (Vec::new(), 0);
    for range in &fetch.ranges {
        let source = range.source as usize;
        let (mut start, end) = (range.offset, range.offset.checked_add(range.bytes)?);
        let block_bytes = fetch.sources.get(source)?.block_bytes;
        if end > block_bytes
            || block_bytes > BLOCK_BYTES_MAX
            || range.bytes.checked_add(range.zeros_after)? > BLOCK_BYTES_MAX - bytes
        {
            return None;
        }
        while start < end {
            let length = (end - start).min(PART_BYTES - bytes % PART_BYTES);
            let zeros_after = if start + length == end { range.zeros_after } else { 0 };
            pieces.push(FetchPiece { source, range: start..start + length, zeros_after });
            start += length;
            bytes += length + zeros_after;
        }
    }
    (bytes > 0).then_some((WholeBlock { block: fetch.block, bytes, checksum: fetch.checksum, fragment: None }, pieces))
}
