//! Client-driven replication of one block: the client sends each copy itself, and collects the signed receipts.
//!
//! A block is *safe* once it has two receipts from datanodes in different failure domains. Until then we try
//! everything: the ticket's spare datanodes, suspected ones, and new tickets. The remaining copies go only to datanodes
//! that look well. If there are none, the cluster makes those copies later.
//!
//! For example, a ticket for three copies names A, B and C, and the spare D. A answers, B stalls, and C answers. When B
//! is found to have stalled we send a copy to D too, and leave the call to B running in case it was only slow.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pactfs_host::Instant;
use pactfs_net::{CallError, backoff};
use pactfs_types::config::{COPIES_MAX, COPIES_MIN};
use pactfs_types::datanode::{Put, Refusal, Request, Response, SMALL_BLOCK_BYTES_MAX};
use pactfs_types::ticket::{Receipt, Signed, WriteTicket};
use pactfs_types::{BlockId, Error, NodeName, Result};

use super::codec::StoredBlock;
use super::plane::DataPlane;
use super::tickets::{RENEWAL_GAP, TICKET_AGE_MAX, TICKET_LIFE, Tickets};
use crate::link::hedging::{CallProgress, HedgedCalls};
use crate::link::peer::{CallFailure, DataLane, DatanodePeer};
use crate::link::retry::Retries;

const PARTS_AT_ONCE: usize = 4;
/// After this many tickets that led to full datanodes we take it that there is no room for now.
const FULL_TICKETS_MAX: u32 = 6;
/// After this many tickets any two receipts will do, even from one rack, and the coordinator, which knows more, judges
/// them.
const APART_TICKETS_MAX: u32 = 3;
/// A full queue takes seconds to drain, and each try costs it a whole part to receive. So pauses are this much longer.
const CROWDED_PAUSES: u32 = 20;
const SLOW_WAIT_MAX: Duration = Duration::from_secs(60);

/// The timeout begins anew for this many puts that break off after they have long been crossing.
const BREAKS_MAX: usize = 3;

type PutResult = Result<Signed<Receipt>, CallFailure>;

pub struct BlockUpload {
    plane: Arc<DataPlane>,
    tickets: Arc<Tickets>,
    id: BlockId,
    content: Arc<StoredBlock>,
    copies: u8,
    receipts: Vec<Signed<Receipt>>,
    ticket: Option<Signed<WriteTicket>>,
    tickets_used: u32,
    /// The ticket's datanodes that have not been tried with it, in its order.
    candidates: Vec<Arc<DatanodePeer>>,
    puts: HedgedCalls<NodeName, PutResult>,
    /// The running puts, and for each whether we still count on it.
    running: BTreeMap<NodeName, bool>,
    /// Those that are not counted on only because their links are slow. They are awaited for as long as they last.
    slow: BTreeSet<NodeName>,
    /// How long to wait for those before the next look for a faster datanode.
    slow_wait: Duration,
    last_failure: Option<(NodeName, CallFailure)>,
    /// Whether a datanode could not be reached.
    has_lost_a_put: bool,
    /// When each running put began, and how many have broken off after a long time.
    began: BTreeMap<NodeName, Instant>,
    breaks: usize,
    /// By all datanodes together, short of each copy's last.
    parts_taken: Arc<AtomicUsize>,
    /// The most that any one copy has had taken.
    furthest: Arc<AtomicUsize>,
}

/// One copy on its way.
struct Sending {
    plane: Arc<DataPlane>,
    peer: Arc<DatanodePeer>,
    ticket: Signed<WriteTicket>,
    tickets: Arc<Tickets>,
    copies: u8,
    content: Arc<StoredBlock>,
    parts_taken: Arc<AtomicUsize>,
    furthest: Arc<AtomicUsize>,
}

impl Sending {
    async fn put(self) -> PutResult {
        tokio::select! {
            biased;
            stored = self.put_parts() => stored,
            never = self.keep_renewing() => match never {},
        }
    }

    /// On a slow link a part may take any time. Its ticket would expire, and the parts before it be thrown away.
    async fn keep_renewing(&self) -> Infallible {
        let host = &self.plane.cluster.host;
        host.sleep(TICKET_AGE_MAX).await;
        loop {
            let next = host.now() + RENEWAL_GAP;
            if (self.content.parts.len() > 1 || self.tickets.take_turn_to_renew(self.peer.name))
                && let Some(ticket) = self.renewed_ticket().await
            {
                self.peer.renew(ticket, RENEWAL_GAP).await;
            }
            host.sleep_until(next).await;
        }
    }

    async fn put_parts(&self) -> PutResult {
        let (host, content) = (&self.plane.cluster.host, &self.content);
        let began = host.now();
        let put_part = async |number| {
            let sent = host.now();
            // Only a datanode that has begun the copy takes a ticket that does not name it.
            (self.put_part(number, number > 0 && sent - began >= TICKET_AGE_MAX).await, host.now() - sent)
        };
        let (mut unsent, mut answers, mut at_once) = (0..content.parts.len(), FuturesUnordered::new(), 1_usize);
        for taken in 1.. {
            answers.extend(unsent.by_ref().take(at_once.saturating_sub(answers.len())).map(&put_part));
            let Some((answer, delay)) = answers.next().await else { break };
            // No more go at once than can cross while their tickets are young.
            at_once = ((at_once as f64 * TICKET_AGE_MAX.div_duration_f64(delay)) as usize).clamp(1, PARTS_AT_ONCE);
            if let Response::Stored(receipt) = answer? {
                let expected = (self.ticket.claim.block, self.peer.name, content.bytes, content.checksum);
                let Receipt { copy, datanode, bytes, checksum, .. } = receipt.claim;
                let fits = (copy.block, datanode, bytes, checksum) == expected;
                return if fits { Ok(receipt) } else { Err(CallFailure::Lost(CallError::Malformed)) };
            }
            // Other blocks wait on for this one only while it nears safety: not for a lone copy, nor one begun over and
            // over.
            let is_new = self.parts_taken.fetch_add(1, Relaxed) < content.parts.len() * usize::from(COPIES_MAX);
            if self.furthest.fetch_max(taken, Relaxed) >= taken && is_new {
                self.plane.large_uploads.note_part_taken();
            }
        }
        // It took every part and yet lacks some: it restarted in between.
        Err(CallFailure::Lost(CallError::Closed))
    }

    /// A block may take longer than a ticket lives, so its later parts go with renewed ones.
    async fn put_part(&self, number: usize, renew: bool) -> Result<Response, CallFailure> {
        let StoredBlock { ref parts, bytes: block_bytes, checksum: block_sum } = *self.content;
        let send = async |renew: bool| {
            let renewed = if renew { self.renewed_ticket().await } else { None };
            let ticket = renewed.unwrap_or_else(|| self.ticket.clone());
            let (offset, chunks) = (parts[number].range().start, parts[number].table().to_vec());
            let request = Request::Put(Put { ticket, block_bytes, block_sum, offset, chunks });
            self.peer.call(DataLane::Write, &request, parts[number].body().clone()).await.map(|(response, _)| response)
        };
        match send(renew).await {
            // It grew old behind the parts before it, which need not be sent again for that.
            Err(CallFailure::Refused(Refusal::OldTicket)) if number > 0 => send(true).await,
            answer => answer,
        }
    }

    async fn renewed_ticket(&self) -> Option<Signed<WriteTicket>> {
        let deadline = self.plane.cluster.host.now() + TICKET_AGE_MAX;
        self.tickets.get(self.ticket.claim.block.index, self.copies, deadline).await.ok()
    }
}

impl BlockUpload {
    /// `receipts` are for copies that exist already.
    pub fn new(
        plane: Arc<DataPlane>,
        tickets: Arc<Tickets>,
        id: BlockId,
        content: StoredBlock,
        copies: u8,
        receipts: Vec<Signed<Receipt>>,
    ) -> Self {
        Self {
            slow_wait: plane.cluster.options.stuck_after,
            plane,
            tickets,
            id,
            content: Arc::new(content),
            copies,
            receipts,
            ticket: None,
            tickets_used: 0,
            candidates: Vec::new(),
            puts: HedgedCalls::new(),
            running: BTreeMap::new(),
            slow: BTreeSet::new(),
            last_failure: None,
            has_lost_a_put: false,
            began: BTreeMap::new(),
            breaks: 0,
            parts_taken: Arc::default(),
            furthest: Arc::default(),
        }
    }

    /// In the order in which they came.
    pub fn receipts(&self) -> &[Signed<Receipt>] {
        &self.receipts
    }

    /// Returns when the block is safe and its other copies have had a short while to follow.
    pub async fn until_settled(&mut self) -> Result<()> {
        let plane = self.plane.clone();
        let (cluster, host) = (&*plane.cluster, &plane.cluster.host);
        // The first part goes alone.
        let rounds = 1 + (self.content.parts.len() - 1).div_ceil(PARTS_AT_ONCE) as u32;
        let bytes = self.content.bytes;
        let window = if bytes <= SMALL_BLOCK_BYTES_MAX { &plane.small_uploads } else { &plane.large_uploads };
        // If nothing moves for half its time it goes anyway, and so finds out for itself what is wrong.
        let enter = async || {
            tokio::select! {
                biased;
                share = window.enter((bytes / rounds).into()) => Some(share),
                () = window.stands_still(host, cluster.options.timeout / 2) => None,
            }
        };
        let mut share = enter().await;
        let (mut started, mut parts_taken, mut moves) = (host.now(), 0, window.moves());
        let mut retries = Retries::new(cluster);
        if share.is_none() {
            retries.deadline = host.now() + cluster.options.timeout / 2;
        }
        // Or the coordinator would be blamed for the time that the datanodes have used up.
        let time_to_ask = |deadline: Instant| deadline.max(host.now() + cluster.options.timeout / 6);
        while self.ticket.is_none() || !self.is_safe() {
            self.start_puts();
            if self.counted_on() > 0 {
                self.await_progress().await?;
                continue;
            }
            let is_crossing =
                |&name: &NodeName| cluster.datanodes.peer(name).is_some_and(|it| it.is_receiving_slowly());
            self.slow.extend(self.running.keys().copied().filter(is_crossing));
            if !self.slow.is_empty() {
                self.await_slow_puts().await?;
                continue;
            }
            if self.tickets_used > 0 {
                let pause = retries.pause(self.pause());
                tokio::select! {
                    biased;
                    progress = self.await_progress(), if !self.running.is_empty() => { progress?; continue }
                    () = pause => {}
                }
                // Sent again at once, it would meet the same queue. Time behind blocks that got through does not count.
                let was_late = self.was_late() && host.now() - started >= cluster.options.datanode_timeout;
                if let Some(late) = share.take_if(|share| was_late && share.have_others_landed()) {
                    late.turn_back();
                    share = enter().await;
                    (started, retries) = (host.now(), Retries::new(cluster));
                }
                // Time in which parts were taken does not count, unless they keep being thrown away.
                let taken = self.parts_taken.load(Relaxed).min(self.content.parts.len() * usize::from(COPIES_MAX));
                let taken = taken + self.receipts.len() + self.breaks.min(BREAKS_MAX);
                // Nor does time in which a put waits behind others that move.
                let is_queued = std::mem::replace(&mut moves, window.moves()) < moves && !self.running.is_empty();
                if std::mem::replace(&mut parts_taken, taken) < taken || is_queued {
                    retries = Retries::new(cluster);
                }
                self.check_hope(retries.deadline)?;
                cluster.datanodes.refresh(time_to_ask(retries.deadline)).await?;
            }
            self.take_ticket(time_to_ask(retries.deadline)).await?;
        }
        if self.tickets_used > 1 {
            retries.note_success();
        }
        if let Some(share) = share {
            share.complete((host.now() - started) / rounds);
        }
        // When the cluster is busy all copies are slow, and the last one no slower in proportion.
        let grace = cluster.options.last_copies_grace;
        self.start_puts();
        if !self.is_finished() {
            _ = host.timeout(((host.now() - started) / 2).clamp(grace, grace * 4), self.await_last_copies()).await;
        }
        Ok(())
    }

    pub fn is_finished(&self) -> bool {
        self.receipts.len() >= self.copies.into() || self.counted_on() == 0
    }

    /// Waits for the last copies. A datanode that lags far behind the others is avoided for a while, or blocks
    /// waiting for it would come to fill the upload budget.
    pub async fn finish(&mut self) {
        let cluster = self.plane.cluster.clone();
        if cluster.host.timeout(cluster.options.stuck_after, self.await_last_copies()).await.is_err() {
            let lagging = self.running.keys().filter_map(|&name| cluster.datanodes.peer(name));
            lagging.for_each(|peer| peer.suspect(&"it lags behind the other copies"));
            self.await_last_copies().await;
        }
    }

    async fn await_last_copies(&mut self) {
        while !self.is_finished() && self.await_progress().await.is_ok() {
            self.start_puts();
        }
    }

    fn counted_on(&self) -> usize {
        self.running.values().filter(|&&counted_on| counted_on).count()
    }

    fn is_safe(&self) -> bool {
        let enough = self.receipts.len() >= COPIES_MIN.into();
        enough && (self.tickets_used > APART_TICKETS_MAX || self.holders().any(|name| self.is_apart(name)))
    }

    fn holders(&self) -> impl Iterator<Item = NodeName> {
        self.receipts.iter().map(|receipt| receipt.claim.datanode)
    }

    /// Whether a copy on `name` and one that we have would make the block safe.
    fn is_apart(&self, name: NodeName) -> bool {
        self.holders().any(|holder| self.plane.cluster.datanodes.are_apart(holder, name))
    }

    fn was_late(&self) -> bool {
        use CallFailure::{Lost, Refused};
        self.running.is_empty()
            && matches!(self.last_failure, Some((_, Refused(Refusal::OldTicket) | Lost(CallError::TimedOut))))
    }

    /// How long to wait before the next ticket.
    fn pause(&self) -> Duration {
        let is_crowded = matches!(self.last_failure, Some((_, CallFailure::Refused(Refusal::Busy))));
        backoff::pause(&self.plane.cluster.host, self.tickets_used + 2) * if is_crowded { CROWDED_PAUSES } else { 1 }
    }

    fn check_hope(&self, deadline: Instant) -> Result<()> {
        // A datanode that has not answered may have room.
        let all_have_answered = self.running.is_empty() && !self.has_lost_a_put;
        match &self.last_failure {
            Some((_, CallFailure::Refused(Refusal::Full)))
                if self.tickets_used >= FULL_TICKETS_MAX && all_have_answered =>
            {
                Err(Error::datanodes_full())
            }
            _ if !self.plane.cluster.is_past(deadline) => Ok(()),
            last => {
                let why = last.as_ref().map_or("none answered".to_owned(), |(name, why)| format!("{name}: {why}"));
                Err(Error::unavailable(format!("two datanodes could not be written to ({why}); see `pactfs status`")))
            }
        }
    }

    /// Returns when a put has got further, or there is a new ticket. That may name a datanode which has come back. It
    /// does not count as used, and no failure to get it matters, since the block is getting on without it.
    async fn await_slow_puts(&mut self) -> Result<()> {
        // Then the slow link is ours, and more puts would only cut it into shares too small to be seen moving.
        if self.slow.len() > COPIES_MIN.into() {
            return self.await_progress().await;
        }
        let (tickets, index, copies, wait) = (self.tickets.clone(), self.id.index, self.copies, self.slow_wait);
        let cluster = self.plane.cluster.clone();
        let new_ticket = async {
            cluster.host.sleep(wait).await;
            cluster.datanodes.refresh(cluster.deadline()).await?;
            let ticket = tickets.get_new(index, copies, cluster.deadline()).await?;
            cluster.datanodes.learn(&ticket.claim.datanodes, cluster.deadline()).await.map(|()| ticket)
        };
        let ticket = tokio::select! {
            biased;
            progress = self.await_progress() => return progress,
            ticket = new_ticket => ticket,
        };
        // Each vain try may take some parts' worth of the slow link.
        self.slow_wait = (wait * 2).min(SLOW_WAIT_MAX);
        ticket.into_iter().for_each(|ticket| self.use_ticket(ticket));
        Ok(())
    }

    async fn take_ticket(&mut self, deadline: Instant) -> Result<()> {
        let index = self.id.index;
        let ticket = match self.tickets_used {
            0 => self.tickets.get(index, self.copies, deadline).await?,
            _ => self.tickets.get_new(index, self.copies, deadline).await?,
        };
        self.plane.cluster.datanodes.learn(&ticket.claim.datanodes, deadline).await?;
        self.use_ticket(ticket);
        self.tickets_used += 1;
        Ok(())
    }

    fn use_ticket(&mut self, ticket: Signed<WriteTicket>) {
        let datanodes = &self.plane.cluster.datanodes;
        let untried =
            |name: &&NodeName| !self.running.contains_key(name) && self.holders().all(|holder| holder != **name);
        self.candidates =
            ticket.claim.datanodes.iter().filter(untried).filter_map(|&name| datanodes.peer(name)).collect();
        self.ticket = Some(ticket);
    }

    fn start_puts(&mut self) {
        let Some(ticket) = &self.ticket else { return };
        loop {
            let expected = self.receipts.len() + self.counted_on();
            let needed = expected < COPIES_MIN.into() || (self.counted_on() == 0 && !self.is_safe());
            if !needed && expected >= self.copies.into() {
                return;
            }
            let crowds = |peer: &DatanodePeer| needed && !self.receipts.is_empty() && !self.is_apart(peer.name);
            let ranked =
                self.candidates.iter().enumerate().map(|(place, peer)| (peer.is_suspect(), crowds(peer), place));
            let Some((_, _, place)) = ranked.min().filter(|&(suspect, ..)| needed || !suspect) else { return };
            let peer = self.candidates.remove(place);
            self.running.insert(peer.name, true);
            self.began.insert(peer.name, self.plane.cluster.host.now());
            let sending = Sending {
                plane: self.plane.clone(),
                peer: peer.clone(),
                ticket: ticket.clone(),
                tickets: self.tickets.clone(),
                copies: self.copies,
                content: self.content.clone(),
                parts_taken: self.parts_taken.clone(),
                furthest: self.furthest.clone(),
            };
            self.puts.start(peer.name, sending.put(), peer.stalled(DataLane::Write));
        }
    }

    /// Safe to cancel.
    async fn await_progress(&mut self) -> Result<()> {
        let Some((name, progress)) = self.puts.next().await else { return Ok(()) };
        let CallProgress::Ended(stored) = progress else {
            self.running.insert(name, false);
            if self.plane.cluster.datanodes.peer(name).is_some_and(|peer| peer.is_getting_on(DataLane::Write)) {
                self.slow.insert(name);
            }
            return Ok(());
        };
        self.running.remove(&name);
        let was_slow = self.slow.remove(&name);
        let was_long = self.began.remove(&name).is_some_and(|at| self.plane.cluster.host.now() - at > TICKET_LIFE);
        match stored {
            Ok(receipt) => self.receipts.push(receipt),
            Err(CallFailure::Refused(Refusal::Revoked)) => {
                return Err(Error::expired(format!("transaction {} has ended, and can store no more", self.id.txn)));
            }
            Err(failure) => {
                if let CallFailure::Refused(Refusal::OldTicket) = failure {
                    self.tickets.forget();
                }
                let was_silent = !was_slow && matches!(failure, CallFailure::Lost(CallError::TimedOut));
                self.breaks += usize::from(was_long && !was_silent);
                self.has_lost_a_put |= matches!(failure, CallFailure::Lost(_));
                self.last_failure = Some((name, failure));
            }
        }
        Ok(())
    }
}
