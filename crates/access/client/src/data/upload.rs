//! Client-driven replication of one block: the client sends each copy itself, and collects the signed receipts.
//!
//! A block is *safe* once it has two receipts from datanodes in different failure domains. Until then we try
//! everything: the ticket's spare datanodes, suspected ones, and new tickets. The remaining copies go only to datanodes
//! that look well. If there are none, the cluster makes those copies later.
//!
//! For example, a ticket for three copies names A, B and C, and the spare D. A answers, B stalls, and C answers. When B
//! is found to have stalled we send a copy to D too, and leave the call to B running in case it was only slow.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use pactfs_host::Instant;
use pactfs_net::{CallError, backoff};
use pactfs_types::config::COPIES_MIN;
use pactfs_types::datanode::{Put, Refusal, Request, Response, SMALL_BLOCK_BYTES_MAX, caching_holder};
use pactfs_types::ticket::{Receipt, Signed, WriteTicket};
use pactfs_types::{BlockId, Error, NodeName, Result};

use super::codec::StoredBlock;
use super::plane::DataPlane;
use super::tickets::Tickets;
use crate::link::hedging::{CallProgress, HedgedCalls};
use crate::link::peer::{CallFailure, DataLane, DatanodePeer};
use crate::link::retry::{Retries, SpaceWait};

const PARTS_AT_ONCE: usize = 4;
/// After this many tickets that led to full datanodes we take it that there is no room for now.
const FULL_TICKETS_MAX: u32 = 6;
/// After this many tickets any two receipts will do, even from one rack, and the coordinator, which knows more, judges
/// them.
const APART_TICKETS_MAX: u32 = 3;
/// A full queue takes seconds to drain, and each try costs it a whole part to receive. So pauses are this much longer.
const CROWDED_PAUSES: u32 = 20;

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
    last_failure: Option<(NodeName, CallFailure)>,
    /// Whether a datanode could not be reached.
    has_lost_a_put: bool,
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
            last_failure: None,
            has_lost_a_put: false,
        }
    }

    /// In the order in which they came.
    pub fn receipts(&self) -> &[Signed<Receipt>] {
        &self.receipts
    }

    /// Returns when the block is safe and its other copies have had a short while to follow.
    pub async fn until_settled(&mut self) -> Result<()> {
        let plane = self.plane.clone();
        let cluster = &*plane.cluster;
        let (host, mut retries) = (&cluster.host, Retries::new(cluster));
        let rounds = self.content.parts.len().div_ceil(PARTS_AT_ONCE) as u32;
        // Small blocks have a lane of their own at the datanodes, and should not wait behind large ones here either.
        let share = match self.content.bytes {
            ..=SMALL_BLOCK_BYTES_MAX => None,
            // One that has waited half its time goes anyway, and so finds out for itself what is wrong.
            bytes => {
                host.timeout(cluster.options.timeout / 2, plane.upload_window.enter((bytes / rounds).into())).await.ok()
            }
        };
        let (started, mut room) = (host.now(), SpaceWait::new(cluster));
        while self.ticket.is_none() || !self.is_safe() {
            self.start_puts();
            if self.counted_on() > 0 {
                self.await_progress().await?;
                continue;
            }
            if self.tickets_used > 0 {
                let pause = retries.pause(self.pause());
                tokio::select! {
                    biased;
                    progress = self.await_progress(), if !self.running.is_empty() => { progress?; continue }
                    () = pause => {}
                }
            }
            match self.find_candidates(retries.deadline).await {
                Err(shortage) if shortage.is_shortage() => {
                    room.pause(shortage).await?;
                    (retries, self.last_failure) = (Retries::new(cluster), None);
                }
                found => found?,
            }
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

    /// How long to wait before the next ticket.
    fn pause(&self) -> Duration {
        let is_crowded = matches!(self.last_failure, Some((_, CallFailure::Refused(Refusal::Busy))));
        backoff::pause(&self.plane.cluster.host, self.tickets_used + 2) * if is_crowded { CROWDED_PAUSES } else { 1 }
    }

    async fn find_candidates(&mut self, deadline: Instant) -> Result<()> {
        if self.tickets_used > 0 {
            self.check_hope(deadline)?;
            self.plane.cluster.datanodes.refresh(deadline).await?;
        }
        self.take_ticket(deadline).await
    }

    fn check_hope(&self, deadline: Instant) -> Result<()> {
        // A datanode that has not answered may have room.
        let all_have_answered = self.running.is_empty() && !self.has_lost_a_put;
        match &self.last_failure {
            Some((_, CallFailure::Refused(Refusal::Full)))
                if self.tickets_used >= FULL_TICKETS_MAX && all_have_answered =>
            {
                Err(Error::datanodes_full(0))
            }
            _ if self.plane.cluster.host.now() < self.plane.cluster.host.postponed(deadline) => Ok(()),
            last => {
                let why = last.as_ref().map_or("none answered".to_owned(), |(name, why)| format!("{name}: {why}"));
                Err(Error::unavailable(format!("two datanodes could not be written to ({why}); see `pactfs status`")))
            }
        }
    }

    async fn take_ticket(&mut self, deadline: Instant) -> Result<()> {
        let (datanodes, index) = (&self.plane.cluster.datanodes, self.id.index);
        let ticket = match self.tickets_used {
            0 => self.tickets.get(index, self.copies, deadline).await?,
            _ => self.tickets.get_new(index, self.copies, deadline).await?,
        };
        datanodes.learn(&ticket.claim.datanodes, deadline).await?;
        let untried =
            |name: &&NodeName| !self.running.contains_key(name) && self.holders().all(|holder| holder != **name);
        self.candidates =
            ticket.claim.datanodes.iter().filter(untried).filter_map(|&name| datanodes.peer(name)).collect();
        self.ticket = Some(ticket);
        self.tickets_used += 1;
        Ok(())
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
            self.puts.start(
                peer.name,
                put(peer.clone(), ticket.clone(), self.copies, self.content.clone()),
                peer.stalled(DataLane::Write),
            );
        }
    }

    /// Safe to cancel.
    async fn await_progress(&mut self) -> Result<()> {
        let Some((name, progress)) = self.puts.next().await else { return Ok(()) };
        let CallProgress::Ended(stored) = progress else {
            self.running.insert(name, false);
            return Ok(());
        };
        self.running.remove(&name);
        match stored {
            Ok(receipt) => self.receipts.push(receipt),
            Err(CallFailure::Refused(Refusal::Revoked)) => {
                return Err(Error::expired(format!("transaction {} has ended, and can store no more", self.id.txn)));
            }
            Err(failure) => {
                if let CallFailure::Refused(Refusal::OldTicket) = failure {
                    self.tickets.forget();
                }
                self.has_lost_a_put |= matches!(failure, CallFailure::Lost(_));
                self.last_failure = Some((name, failure));
            }
        }
        Ok(())
    }
}

/// Sends one copy.
async fn put(peer: Arc<DatanodePeer>, ticket: Signed<WriteTicket>, copies: u8, content: Arc<StoredBlock>) -> PutResult {
    let StoredBlock { ref parts, bytes: block_bytes, checksum: block_sum } = *content;
    let WriteTicket { block, ref datanodes, .. } = ticket.claim;
    let holders = &datanodes[..datanodes.len().min(copies.into())];
    let put_part = |number: usize| {
        let (offset, chunks) = (parts[number].range().start, parts[number].table().to_vec());
        let bypasses_cache = caching_holder(holders, block, block_bytes, offset).is_some_and(|name| name != peer.name);
        let request =
            Request::Put(Put { ticket: ticket.clone(), block_bytes, block_sum, offset, chunks, bypasses_cache });
        let (peer, body) = (&peer, parts[number].body().clone());
        async move { peer.call(DataLane::Write, &request, body).await }
    };
    let mut answers = stream::iter(0..parts.len()).map(put_part).buffer_unordered(PARTS_AT_ONCE);
    while let Some(answer) = answers.next().await {
        if let (Response::Stored(receipt), _) = answer? {
            let expected = (block, peer.name, block_bytes, block_sum);
            let Receipt { copy, datanode, bytes, checksum, .. } = receipt.claim;
            let fits = (copy.block, datanode, bytes, checksum) == expected;
            return if fits { Ok(receipt) } else { Err(CallFailure::Lost(CallError::Malformed)) };
        }
    }
    // It took every part and yet lacks some: it restarted in between.
    Err(CallFailure::Lost(CallError::Closed))
}
