//! Sending one copy of a block, or of a stretch of one, to one datanode, with a few parts in flight.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pactfs_compression::StoredChunks;
use pactfs_host::Instant;
use pactfs_net::CallError;
use pactfs_types::NodeName;
use pactfs_types::checksum::BlockSum;
use pactfs_types::config::COPIES_MAX;
use pactfs_types::datanode::{AnyPut, PART_BYTES, PartSet, Put, PutPart, Refusal, Response};
use pactfs_types::ticket::{Receipt, Signed, WriteTicket};
use tokio::sync::MutexGuard;

use super::codec::StoredBlock;
use super::exchange::{PartExchange, Route};
use super::plane::DataPlane;
use super::runs::caching_holder;
use super::tickets::{RENEWAL_GAP, TICKET_AGE_MAX, Tickets};
use super::unfinished::UnfinishedBlock;
use crate::link::peer::{CallFailure, DataLane, DatanodePeer};

pub const PARTS_AT_ONCE: usize = 4;
/// How often a copy waits for a part that is on its way to another datanode, before that is sent a second time.
const WAITS_MAX: u32 = 4;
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
    /// The datanodes that will hold the block, unless one fails.
    pub first_choices: Vec<NodeName>,
    pub began: Instant,
    /// Set if the copies may take parts from one another.
    pub exchange: Option<Arc<PartExchange>>,
    /// If so, we send it the rest ourselves.
    pub has_missed_a_pass: AtomicBool,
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
            None => self.put_parts(own, None).await?.map(Some).ok_or(HAS_RESTARTED),
            Some(block) => Box::pin(self.add_to_copy(block, own)).await,
        }
    }

    /// Sends the stretch, and then whatever the datanode says that it lacks of those before.
    async fn add_to_copy(&self, block: &UnfinishedBlock, own: PartSet) -> PutResult {
        let (parts, is_last) = (self.content.parts_so_far(), self.content.checksum.is_some());
        let turn = block.turn_at(self.peer.name);
        let is_kept = async || Ok(!is_last && block.keep(&self.peer, parts).await?.is_empty());

        let receipt = self.put_parts(own, Some(turn.lock().await)).await?;
        if receipt.is_some() || is_kept().await? {
            return Ok(receipt);
        }

        let _turn = turn.lock().await;
        let lacking = block.keep(&self.peer, parts).await?;
        // An earlier stretch may have made the copy whole meanwhile. Then any part is answered by its receipt.
        let receipt =
            self.put_parts(if is_last && lacking.is_empty() { lacking.with(parts - 1) } else { lacking }, None).await?;
        if receipt.is_some() || is_kept().await? { Ok(receipt) } else { Err(HAS_RESTARTED) }
    }

    /// `turn` is given up when we have no more to send, so that the next stretch follows with no gap.
    async fn put_parts(&self, mut unsent: PartSet, mut turn: Option<MutexGuard<'_, usize>>) -> PutResult {
        let (host, content) = (&self.plane.cluster.host, &self.content);
        let put_part = async |(number, route)| {
            let sent = host.now();
            (self.put_part(number, route, sent - self.began >= TICKET_AGE_MAX).await, host.now() - sent)
        };
        let (mut answers, mut at_once) = (FuturesUnordered::new(), turn.as_deref().map_or(1, |&before| before.max(1)));
        for taken in 1.. {
            if !unsent.is_empty() && content.block.as_ref().is_some_and(|block| block.is_left_behind(self.peer.name)) {
                return Err(CallFailure::Refused(Refusal::Invalid("it lags far behind the other copies".to_owned())));
            }
            while answers.len() < at_once
                && let Some(next) = self.choose(unsent)
            {
                unsent = unsent.without(PartSet::default().with(next.0));
                answers.push(put_part(next));
            }
            // Until its first answer the datanode may not have begun the copy, and would refuse a later stretch's ticket.
            let claimed = self.exchange().map(PartExchange::claimed).unwrap_or_default();
            if let Some(mut turn) = turn.take_if(|_| taken > 1 && unsent.without(claimed).is_empty()) {
                *turn = at_once;
            }
            let Some((answer, delay)) = answers.next().await else { break };
            // No more go at once than can cross while their tickets are young.
            at_once = ((at_once as f64 * TICKET_AGE_MAX.div_duration_f64(delay)) as usize).clamp(1, PARTS_AT_ONCE);
            if let Response::Stored(receipt) = answer? {
                let Receipt { copy, datanode, bytes, checksum, .. } = receipt.claim;
                let fits = (copy.block, datanode, bytes) == (self.ticket.claim.block, self.peer.name, content.end)
                    && content.checksum.is_some_and(|ours| ours.agrees_with(checksum));
                return if fits { Ok(Some(receipt)) } else { Err(CallFailure::Lost(CallError::Malformed)) };
            }
            content.block.iter().for_each(|block| block.note_part_taken(self.peer.name));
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

    fn choose(&self, unsent: PartSet) -> Option<(u32, Route)> {
        match self.exchange() {
            Some(exchange) => exchange.choose(unsent),
            None => unsent.numbers().next().map(|number| (number, Route::Direct)),
        }
    }

    fn exchange(&self) -> Option<&PartExchange> {
        self.exchange.as_deref().filter(|_| !self.has_missed_a_pass.load(Relaxed))
    }

    /// Has the datanode take a part from another, unless that takes far longer than sending it would.
    async fn pass(&self, put: &AnyPut) -> Option<Response> {
        let (host, source) = (&self.plane.cluster.host, self.await_source(put.number()).await?);
        let passed = host.timeout(self.patience(4), self.peer.put_from(&source, put.clone())).await;
        let response = passed.ok().and_then(Result::ok);
        self.has_missed_a_pass.fetch_or(response.is_none(), Relaxed);
        response
    }

    /// While our link is carrying other parts, this one would come no sooner for being sent again.
    async fn await_source(&self, number: u32) -> Option<Arc<DatanodePeer>> {
        let (cluster, window) = (&self.plane.cluster, &self.plane.large_uploads);
        for _ in 0..WAITS_MAX {
            let (moves, wait) = (window.moves(), self.patience(2).min(cluster.options.stuck_after / 2));
            if let Ok(source) = cluster.host.timeout(wait, self.exchange()?.source_of(number)).await {
                return Some(source);
            }
            if window.moves() == moves {
                break;
            }
            self.peer.excuse_silence_if_unasked();
        }
        None
    }

    fn patience(&self, sends: u32) -> Duration {
        let send_time = self.exchange.as_ref().map_or(Duration::ZERO, |exchange| exchange.usual_send_time());
        send_time.max(self.plane.cluster.options.probe_after / 8) * sends
    }

    /// A block may take longer than a ticket lives, so its later parts go with renewed ones.
    async fn put_part(&self, number: u32, route: Route, is_late: bool) -> Result<Response, CallFailure> {
        // Only a datanode that has begun the copy takes a ticket that does not name it.
        let may_renew = number > 0 || self.content.parts_before() > 0 || route == Route::ByAnother;
        let send = async |renew: bool| {
            let renewed = if renew { self.renewed_ticket().await } else { None };
            let ticket = renewed.unwrap_or_else(|| self.ticket.clone());
            let part = self.part(number, &ticket).await?;
            let (offset, chunks) = (part.range().start, part.table().to_vec());
            let bypasses_cache = !self.is_to_be_cached(offset, route);
            let put = match *self.content {
                Stretch { checksum: Some(block_sum), end, .. } => {
                    AnyPut::Put(Put { ticket, block_bytes: end, block_sum, offset, chunks, bypasses_cache })
                }
                _ => {
                    let UnfinishedBlock { bytes_max: block_bytes_max, sum_kind, .. } = *self.block();
                    AnyPut::Part(PutPart { ticket, block_bytes_max, sum_kind, offset, chunks, bypasses_cache })
                }
            };
            if route == Route::ByAnother
                && part.range().len() == PART_BYTES as usize
                && let Some(response) = Box::pin(self.pass(&put)).await
            {
                return Ok(response);
            }
            let sent = self.plane.cluster.host.now();
            let (response, _) = self.peer.call(DataLane::Write, &put.into(), part.body().clone()).await?;
            if let Some(exchange) = &self.exchange {
                exchange.note_taken(number, &self.peer, self.plane.cluster.host.now() - sent);
            }
            Ok(response)
        };
        match send(may_renew && is_late).await {
            // It grew old behind the parts before it, which need not be sent again for that.
            Err(CallFailure::Refused(Refusal::OldTicket)) if may_renew => send(true).await,
            answer => answer,
        }
    }

    /// Other datanodes are about to ask for a part that goes directly in an exchange.
    fn is_to_be_cached(&self, offset: u32, route: Route) -> bool {
        let block_bytes = if self.content.checksum.is_some() { self.content.end } else { self.block().bytes_max };
        let holders = self.first_choices.iter().copied().chain([self.peer.name]);
        caching_holder(self.ticket.claim.block, block_bytes, offset, holders).is_none_or(|name| name == self.peer.name)
            || (route == Route::Direct && self.exchange().is_some())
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
