//! Pull-based replication: a datanode makes a copy out of other datanodes' copies, for repair and for compaction.
//!
//! Each piece is tried at each of its holders in turn, and then chunk by chunk, so two copies that are corrupt in
//! different places can still yield a good one, even on a datanode that holds one of them. Only a few MiB are in
//! memory at a time, whatever the block's size.
//!
//! Repair passes chunks on as they are stored. Compaction cuts across them, so it decompresses and compresses anew.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, stream};
use pactfs_coding::Cell;
use pactfs_compression::StoredChunks;
use pactfs_host::Host;
use pactfs_net::backoff;
use pactfs_types::block_manager::{Fetch, LARGE_FETCHES_MAX, Source};
use pactfs_types::checksum::BlockSum;
use pactfs_types::config::BLOCK_BYTES_MAX;
use pactfs_types::datanode::{BlockRange, PART_BYTES, ReadPermit, Refusal, Request, Response};
use pactfs_types::ticket::{Signed, WriteTicket};
use pactfs_types::{BlockId, CopyId, checksum};
use tokio::sync::{Semaphore, watch};

use crate::coding::gather::Gathering;
use crate::coding::transfer::FragmentTransfer;
use crate::peers::Peers;
use crate::store::{BlockPart, BlockStore, WholeBlock};

const PIECES_IN_FLIGHT: usize = 4;
/// Compaction makes this much of a new block at a time, and reads each chunk of its sources once for that.
const WINDOW_BYTES: u32 = 8 * PART_BYTES;
/// A fetch of more than this counts as large.
const SMALL_FETCH_BYTES_MAX: u64 = 8 << 20;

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
    large_fetches: Semaphore,
}

/// At most a part's worth of one source.
#[derive(Clone)]
struct FetchPiece {
    source: usize,
    range: Range<u32>,
    /// Where it goes in the new block.
    offset: u32,
}

impl Fetcher {
    pub fn new(fragments: Arc<FragmentTransfer>) -> Self {
        Self {
            host: fragments.host.clone(),
            store: fragments.store.clone(),
            peers: fragments.peers.clone(),
            fragments,
            large_fetches: Semaphore::new(LARGE_FETCHES_MAX),
        }
    }

    /// Returns the copy once it is whole and durable, or says why it was given up.
    pub async fn fetch(&self, order: &Order) -> Result<CopyId, String> {
        let (block, bytes) =
            (order.borrow().block, order.borrow().ranges.iter().map(|it| u64::from(it.bytes)).sum::<u64>());
        let _turn = if bytes > SMALL_FETCH_BYTES_MAX { self.large_fetches.acquire().await.ok() } else { None };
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
        if fetch.checksum.is_some() {
            let read = |piece: FetchPiece| self.read_piece(order, piece.source, piece.range);
            let mut parts = stream::iter(pieces).map(read).buffered(PIECES_IN_FLIGHT);
            while let Some(part) = parts.next().await {
                if let Some(copy) = self.put(whole, &part?).await? {
                    return Ok(copy);
                }
            }
        } else {
            for start in (0..whole.bytes).step_by(WINDOW_BYTES as usize) {
                let window = start..whole.bytes.min(start + WINDOW_BYTES);
                let [first, end] = [window.start, window.end].map(|at| pieces.partition_point(|it| it.offset < at));
                let mut gathered = self.gather(order, window.clone(), pieces[first..end].to_vec()).await?;
                for offset in window.step_by(PART_BYTES as usize) {
                    let data = gathered.split_to(whole.part_bytes(offset) as usize).freeze();
                    let part = self.host.blocking(move || StoredChunks::compress(whole.block, offset, data)).await;
                    if let Some(copy) = self.put(whole, &part).await? {
                        return Ok(copy);
                    }
                }
            }
        }
        Err("the first parts were thrown away".to_owned())
    }

    /// Stores a part, and returns the copy if that is now whole. It outwaits a full queue, or the reading would be
    /// wasted, and a busy disk could keep blocks short of copies for as long as it stayed busy.
    async fn put(&self, whole: WholeBlock, part: &StoredChunks) -> Result<Option<CopyId>, String> {
        let part = BlockPart::of(whole, part).map_err(|refusal| refusal.to_string())?.copied();
        let (deadline, mut failed) = (self.host.now() + self.peers.timeout, 0);
        loop {
            match self.store.put(part.clone()).await {
                Err(Refusal::Busy) if self.host.now() < deadline => failed += 1,
                stored => return stored.map(|it| it.map(|it| it.copy)).map_err(|refusal| refusal.to_string()),
            }
            self.host.sleep(backoff::pause(&self.host, failed)).await;
        }
    }

    /// The bytes of a `window` of the new block, in which `pieces` lie. The rest of it is zeros.
    async fn gather(&self, order: &Order, window: Range<u32>, pieces: Vec<FetchPiece>) -> Result<BytesMut, String> {
        let read = |(range, pieces): (Range<u32>, Vec<FetchPiece>)| async move {
            let chunks = self.read_piece(order, pieces[0].source, range).await?;
            let (start, is_quick) = (chunks.range().start, !chunks.is_compressed() || chunks.table().len() <= 2);
            let data =
                if is_quick { chunks.decompress() } else { self.host.blocking(move || chunks.decompress()).await };
            let data = data.ok_or("the writer of a source stored chunks that do not decompress")?;
            Ok::<_, String>((start, data, pieces))
        };
        let mut reads = stream::iter(group_by_chunks(pieces)).map(read).buffer_unordered(PIECES_IN_FLIGHT);
        let mut gathered = BytesMut::zeroed(window.len());
        while let Some(read) = reads.next().await {
            let (start, data, pieces) = read?;
            for FetchPiece { range, offset, .. } in pieces {
                let bytes = &data[(range.start - start) as usize..][..range.len()];
                gathered[(offset - window.start) as usize..][..bytes.len()].copy_from_slice(bytes);
            }
        }
        Ok(gathered)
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
        let checksum = order.borrow().checksum;
        for addr in self.peers.silent_last(source.addrs.clone()) {
            loop {
                let failure = match self.read(&addr, &source, checksum, range.clone()).await {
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

    /// A repair gives the block's checksum. Its tag is taken over unchecked, so the source must be a copy that has it.
    async fn read(
        &self,
        addr: &str,
        source: &Source,
        sum: Option<BlockSum>,
        range: Range<u32>,
    ) -> Result<StoredChunks, Refusal> {
        let chunks = checksum::whole_chunks(range, source.block_bytes);
        let permit = ReadPermit::Reader(vec![source.ticket.clone()]);
        let (offset, bytes) = (chunks.start, chunks.end - chunks.start);
        let asked = BlockRange {
            permit,
            offset,
            bytes,
            reads_on: bytes >= PART_BYTES,
            relay: None,
            excerpt: None,
            may_be_unchecked: false,
        };
        let request = match sum {
            Some(checksum) => Request::GetOfCopy { asked, checksum },
            None => Request::Get(vec![asked]),
        };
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

/// Groups the pieces that lie in the same or in neighbouring chunks of a source, each group after the range that holds it.
/// The pieces of a patched file alternate between sources, and thousands of them may lie in one chunk.
fn group_by_chunks(mut pieces: Vec<FetchPiece>) -> Vec<(Range<u32>, Vec<FetchPiece>)> {
    pieces.sort_unstable_by_key(|piece| (piece.source, piece.range.start));
    let mut groups: Vec<(Range<u32>, Vec<FetchPiece>)> = Vec::new();
    for piece in pieces {
        match groups.last_mut() {
            Some((range, group))
                if group[0].source == piece.source
                    && piece.range.start
                        < range.end.next_multiple_of(checksum::CHUNK_BYTES) + checksum::CHUNK_BYTES
                    && piece.range.end - range.start <= PART_BYTES =>
            {
                range.end = range.end.max(piece.range.end);
                group.push(piece);
            }
            _ => groups.push((piece.range.clone(), vec![piece])),
        }
    }
    groups
}

/// Cuts the ranges into pieces, none of which straddles two parts of the new block.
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
            pieces.push(FetchPiece { source, range: start..start + length, offset: bytes });
            start += length;
            bytes += length;
        }
        bytes += range.zeros_after;
    }
    (bytes > 0).then_some((WholeBlock { block: fetch.block, bytes, checksum: fetch.checksum, fragment: None }, pieces))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_that_alternate_between_two_sources_take_one_read_of_each() {
        let piece =
            |nth: u32| FetchPiece { source: nth as usize % 2, range: nth * 50..nth * 50 + 40, offset: nth * 40 };
        let groups = group_by_chunks((0..20_000).map(piece).collect());
        let reads = groups.into_iter().map(|(range, pieces)| (range, pieces.len()));
        assert_eq!(Vec::from_iter(reads), [(0..999_940, 10_000), (50..999_990, 10_000)]);
    }
}
