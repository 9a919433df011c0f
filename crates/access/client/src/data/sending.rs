//! Sending one copy of a block, or of a stretch of one, to one datanode, with a few parts in flight.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pactfs_compression::StoredChunks;
use pactfs_host::Instant;
use pactfs_net::CallError;
use pactfs_types::checksum::BlockSum;
use pactfs_types::config::COPIES_MAX;
use pactfs_types::datanode::{PART_BYTES, PartSet, Put, PutPart, Refusal, Request, Response};
use pactfs_types::ticket::{Receipt, Signed, WriteTicket};

use super::codec::StoredBlock;
use super::plane::DataPlane;
use super::tickets::{RENEWAL_GAP, TICKET_AGE_MAX, Tickets};
use super::unfinished::UnfinishedBlock;
use crate::link::peer::{CallFailure, DataLane, DatanodePeer};

pub const PARTS_AT_ONCE: usize = 4;
/// It took every part and yet lacks some: it restarted in between.
const HAS_RESTARTED: CallFailure = CallFailure::Lost(CallError::Closed);

/// Success means that the block is on that disk as far as the stretch goes. Only the end of a block earns a receipt.
pub type PutResult = Result<Option<Signed<Receipt>>, CallFailure>;

/// The latest parts of a block, or all of them.
pub struct Stretch {
    pub parts: Arc<Vec<StoredChunks>>,
    /// The block's length so far.
    pub end: u32,
    /// Known if the block ends here.
    pub checksum: Option<BlockSum>,
    /// Set unless the stretch is a whole block.
    pub block: Option<Arc<UnfinishedBlock>>,
}

impl From<StoredBlock> for Stretch {
    fn from(StoredBlock { parts, bytes, checksum }: StoredBlock) -> Self {
        Self { parts: Arc::new(parts), end: bytes, checksum: Some(checksum), block: None }
    }
}

impl Stretch {
    /// Its own, and those before it.
    pub fn parts_so_far(&self) -> u32 {
        self.end.div_ceil(PART_BYTES)
    }

    pub fn parts_before(&self) -> u32 {
        self.parts_so_far() - self.parts.len() as u32
    }
}

/// One copy on its way.
pub struct Sending {
    pub plane: Arc<DataPlane>,
    pub peer: Arc<DatanodePeer>,
    pub ticket: Signed<WriteTicket>,
    pub tickets: Arc<Tickets>,
    pub copies: u8,
    pub content: Arc<Stretch>,
    pub began: Instant,
    pub parts_taken: Arc<AtomicUsize>,
    pub furthest: Arc<AtomicUsize>,
}

impl Sending {
    pub async fn put(self) -> PutResult {
        tokio::select! {
            biased;
            stored = self.put_stretch() => stored,
            never = self.keep_renewing() => match never {},
        }
    }

    /// On a slow link a part may take any time. Its ticket would expire, and the parts before it be thrown away.
    async fn keep_renewing(&self) -> Infallible {
        let host = &self.plane.cluster.host;
        host.sleep(TICKET_AGE_MAX).await;
        loop {
            let next = host.now() + RENEWAL_GAP;
            if (self.content.parts_so_far() > 1 || self.tickets.take_turn_to_renew(self.peer.name))
                && let Some(ticket) = self.renewed_ticket().await
            {
                self.peer.renew(ticket, RENEWAL_GAP).await;
            }
            host.sleep_until(next).await;
        }
    }

    async fn put_stretch(&self) -> PutResult {
        let own = PartSet::first(self.content.parts_so_far()).without(PartSet::first(self.content.parts_before()));
        match &self.content.block {
            None => self.put_parts(own).await?.map(Some).ok_or(HAS_RESTARTED),
            Some(block) => Box::pin(self.add_to_copy(block, own)).await,
        }
    }

    /// Sends the stretch, and then whatever the datanode says that it lacks of those before.
    async fn add_to_copy(&self, block: &UnfinishedBlock, own: PartSet) -> PutResult {
        let (parts, is_last) = (self.content.parts_so_far(), self.content.checksum.is_some());
        let turn = block.turn_at(self.peer.name);
        let is_kept = async || Ok(!is_last && block.keep(&self.peer, parts).await?.is_empty());

        // The next stretch may follow while this one is being synced.
        let receipt = {
            let _turn = turn.lock().await;
            self.put_parts(own).await?
        };
        if receipt.is_some() || is_kept().await? {
            return Ok(receipt);
        }

        let _turn = turn.lock().await;
        let lacking = block.keep(&self.peer, parts).await?;
        // An earlier stretch may have made the copy whole meanwhile. Then any part is answered by its receipt.
        let receipt =
            self.put_parts(if is_last && lacking.is_empty() { lacking.with(parts - 1) } else { lacking }).await?;
        if receipt.is_some() || is_kept().await? { Ok(receipt) } else { Err(HAS_RESTARTED) }
    }

    async fn put_parts(&self, parts: PartSet) -> PutResult {
        let (host, content) = (&self.plane.cluster.host, &self.content);
        let put_part = async |number| {
            let sent = host.now();
            (self.put_part(number, sent - self.began >= TICKET_AGE_MAX).await, host.now() - sent)
        };
        let (mut unsent, mut answers, mut at_once) = (parts.numbers(), FuturesUnordered::new(), 1_usize);
        for taken in 1.. {
            answers.extend(unsent.by_ref().take(at_once.saturating_sub(answers.len())).map(&put_part));
            let Some((answer, delay)) = answers.next().await else { break };
            // No more go at once than can cross while their tickets are young.
            at_once = ((at_once as f64 * TICKET_AGE_MAX.div_duration_f64(delay)) as usize).clamp(1, PARTS_AT_ONCE);
            if let Response::Stored(receipt) = answer? {
                let expected = (self.ticket.claim.block, self.peer.name, content.end, content.checksum);
                let Receipt { copy, datanode, bytes, checksum, .. } = receipt.claim;
                let fits = (copy.block, datanode, bytes, Some(checksum)) == expected;
                return if fits { Ok(Some(receipt)) } else { Err(CallFailure::Lost(CallError::Malformed)) };
            }
            // Other blocks wait on for this one only while it nears safety: not for a lone copy, nor one begun over and
            // over.
            let is_new =
                self.parts_taken.fetch_add(1, Relaxed) < content.parts_so_far() as usize * usize::from(COPIES_MAX);
            if self.furthest.fetch_max(taken, Relaxed) >= taken && is_new {
                self.plane.large_uploads.note_part_taken();
            }
        }
        Ok(None)
    }

    /// A block may take longer than a ticket lives, so its later parts go with renewed ones.
    async fn put_part(&self, number: u32, is_late: bool) -> Result<Response, CallFailure> {
        // Only a datanode that has begun the copy takes a ticket that does not name it.
        let may_renew = number > 0 || self.content.parts_before() > 0;
        let send = async |renew: bool| {
            let renewed = if renew { self.renewed_ticket().await } else { None };
            let ticket = renewed.unwrap_or_else(|| self.ticket.clone());
            let part = self.part(number, &ticket).await?;
            let (offset, chunks) = (part.range().start, part.table().to_vec());
            let request = match *self.content {
                Stretch { checksum: Some(block_sum), end, .. } => {
                    Request::Put(Put { ticket, block_bytes: end, block_sum, offset, chunks })
                }
                _ => Request::PutPart(PutPart { ticket, block_bytes_max: self.block().bytes_max, offset, chunks }),
            };
            self.peer.call(DataLane::Write, &request, part.body().clone()).await.map(|(response, _)| response)
        };
        match send(may_renew && is_late).await {
            // It grew old behind the parts before it, which need not be sent again for that.
            Err(CallFailure::Refused(Refusal::OldTicket)) if may_renew => send(true).await,
            answer => answer,
        }
    }

    async fn part(&self, number: u32, ticket: &Signed<WriteTicket>) -> Result<StoredChunks, CallFailure> {
        if let Some(place) = number.checked_sub(self.content.parts_before()) {
            return self.content.parts.get(place as usize).cloned().ok_or(CallFailure::Lost(CallError::Malformed));
        }
        match self.block().part_in_memory(number) {
            Some(part) => Ok(part),
            None => Box::pin(self.block().read_back(number, ticket)).await,
        }
    }

    fn block(&self) -> &UnfinishedBlock {
        self.content.block.as_ref().expect("a whole block has its checksum and all its parts")
    }

    async fn renewed_ticket(&self) -> Option<Signed<WriteTicket>> {
        let deadline = self.plane.cluster.host.now() + TICKET_AGE_MAX;
        self.tickets.get(self.ticket.claim.block.index, self.copies, deadline).await.ok()
    }
}
