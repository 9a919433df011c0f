//! Client-driven replication of one block: the client sees to each copy itself, and collects the signed receipts.
//!
//! A block is *safe* once it has two receipts from datanodes in different failure domains. Until then we try
//! everything: the ticket's spare datanodes, suspected ones, and new tickets. The remaining copies go only to datanodes
//! that look well. If there are none, the cluster makes those copies later.
//!
//! For example, a ticket for three copies names A, B and C, and the spare D. A answers, B stalls, and C answers. When B
//! is found to have stalled we send a copy to D too, and leave the call to B running in case it was only slow.
//!
//! Each stretch of a streamed block is uploaded in the same way. It goes first to the datanodes that have those before it.

mod lagging;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_net::{CallError, backoff};
use pactfs_types::config::{COPIES_MAX, COPIES_MIN};
use pactfs_types::datanode::{PART_BYTES, Refusal, SMALL_BLOCK_BYTES_MAX};
use pactfs_types::ticket::{Receipt, Signed, WriteTicket};
use pactfs_types::{BlockId, Error, NodeName, Result};

use super::absence::AbsenceWait;
use super::exchange::PartExchange;
use super::plane::DataPlane;
use super::sending::{PARTS_AT_ONCE, PutResult, Sending, Stretch};
use super::tickets::{TICKET_LIFE, Tickets};
use crate::link::hedging::{CallProgress, HedgedCalls};
use crate::link::peer::{CallFailure, DataLane, DatanodePeer};
use crate::link::retry::Retries;

/// After this many tickets that led to full datanodes we take it that there is no room for now.
const FULL_TICKETS_MAX: u32 = 6;
/// Every datanode that is up reports its room several times in this.
const NEWS_OF_ROOM_TIME: Duration = Duration::from_secs(5);
/// A datanode that is up reports its room in this.
const ROOM_REPORT_TIME: Duration = Duration::from_secs(2);
/// After this many tickets two receipts from one rack will do, and the coordinator, which knows more, judges them.
const APART_TICKETS_MAX: u32 = 3;
/// A full queue takes seconds to drain, and each try costs it a whole part to receive. So pauses are this much longer.
const CROWDED_PAUSES: u32 = 20;
const SLOW_WAIT_MAX: Duration = Duration::from_secs(60);

/// The timeout begins anew for this many puts that break off after they have long been crossing.
const BREAKS_MAX: usize = 3;

pub struct BlockUpload {
    plane: Arc<DataPlane>,
    tickets: Arc<Tickets>,
    id: BlockId,
    content: Arc<Stretch>,
    copies: u8,
    /// The datanodes that have synced it, with their receipts if it ends its block.
    holders: Vec<NodeName>,
    receipts: Vec<Signed<Receipt>>,
    ticket: Option<Signed<WriteTicket>>,
    tickets_used: u32,
    exchange: Option<Arc<PartExchange>>,
    /// The ticket's datanodes that have not been tried with it, in its order.
    candidates: Vec<Arc<DatanodePeer>>,
    first_choices: Vec<NodeName>,
    puts: HedgedCalls<NodeName, PutResult>,
    /// The running puts, and for each whether we still count on it.
    running: BTreeMap<NodeName, bool>,
    /// Those that are not counted on only because their links are slow. They are awaited for as long as they last.
    slow: BTreeSet<NodeName>,
    /// How long to wait for those before the next look for a faster datanode.
    slow_wait: Duration,
    /// How long the block took to become safe.
    time_to_safety: Duration,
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
    /// For each put of a stretch, how many parts of the block every datanode had taken when that began.
    taken_before: BTreeMap<NodeName, BTreeMap<NodeName, u32>>,
}

impl BlockUpload {
    /// `receipts` are for copies that exist already.
    pub fn new(
        plane: Arc<DataPlane>,
        tickets: Arc<Tickets>,
        id: BlockId,
        content: Stretch,
        copies: u8,
        receipts: Vec<Signed<Receipt>>,
    ) -> Self {
        Self {
            taken_before: BTreeMap::new(),
            slow_wait: plane.cluster.options.stuck_after,
            plane,
            tickets,
            id,
            content: Arc::new(content),
            copies,
            holders: receipts.iter().map(|receipt| receipt.claim.datanode).collect(),
            receipts,
            ticket: None,
            tickets_used: 0,
            exchange: None,
            candidates: Vec::new(),
            first_choices: Vec::new(),
            puts: HedgedCalls::new(),
            running: BTreeMap::new(),
            slow: BTreeSet::new(),
            time_to_safety: Duration::ZERO,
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

    pub fn copies_made(&self) -> usize {
        self.holders.len()
    }

    /// Returns when the block is safe and its other copies have had a short while to follow.
    pub async fn until_settled(&mut self) -> Result<()> {
        let plane = self.plane.clone();
        let (cluster, host) = (&*plane.cluster, &plane.cluster.host);
        // The first part goes alone.
        let rounds = 1 + self.content.parts.len().saturating_sub(1).div_ceil(PARTS_AT_ONCE) as u32;
        let bytes = self.content.end - self.content.parts_before() * PART_BYTES;
        let window =
            if self.content.end <= SMALL_BLOCK_BYTES_MAX { &plane.small_uploads } else { &plane.large_uploads };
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
        let (mut retries, absence) =
            (Retries::new(cluster), AbsenceWait::new(plane.cluster.clone(), self.tickets.began));
        if share.is_none() {
            retries.deadline = host.now() + cluster.options.timeout / 2;
        }
        // Or the coordinator would be blamed for the time that the datanodes have used up.
        let time_to_ask = |deadline: Instant| deadline.max(host.now() + cluster.options.timeout / 6);
        let mut found_full = None;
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
                let taken =
                    self.parts_taken.load(Relaxed).min(self.content.parts_so_far() as usize * usize::from(COPIES_MAX));
                let taken = taken + self.holders.len() + self.breaks.min(BREAKS_MAX);
                // Nor does time in which a put waits behind others that move.
                let is_queued = std::mem::replace(&mut moves, window.moves()) < moves && !self.running.is_empty();
                if std::mem::replace(&mut parts_taken, taken) < taken || is_queued {
                    retries = Retries::new(cluster);
                }
                let past_holders = self.content.block.as_ref().map_or(Vec::new(), |block| block.past_holders());
                if absence.excuses(&past_holders) {
                    if absence.is_long() {
                        share = None;
                        absence.rest(&past_holders).await?;
                    }
                    retries = Retries::new(cluster);
                }
                self.check_hope(retries.deadline)?;
                cluster.datanodes.refresh(time_to_ask(retries.deadline)).await?;
            }
            match self.take_ticket(time_to_ask(retries.deadline)).await {
                // Those that had room have just gone, and the coordinator may not have heard that another has some again.
                Err(error) if error.is_datanodes_full() && self.has_lost_a_put => {
                    if host.now() - *found_full.get_or_insert(host.now()) > NEWS_OF_ROOM_TIME {
                        return Err(error);
                    }
                }
                // Nor may it have heard of room that was made a moment ago.
                Err(error) if error.is_datanodes_full() => {
                    let doubt = ROOM_REPORT_TIME.min(cluster.options.timeout / 4);
                    if plane.note_full(doubt) >= doubt {
                        return Err(error);
                    }
                    host.sleep(doubt / 8).await;
                }
                taken => taken?,
            }
        }
        if self.tickets_used > 1 {
            retries.note_success();
        }
        self.time_to_safety = host.now() - started;
        if let Some(share) = share {
            share.complete(self.time_to_safety / rounds);
        }
        // When the cluster is busy all copies are slow, and the last one no slower in proportion.
        let grace = cluster.options.last_copies_grace;
        self.start_puts();
        if !self.is_finished() && !self.awaits_only_the_silent(started) {
            _ = host.timeout((self.time_to_safety / 2).clamp(grace, grace * 4), self.await_last_copies()).await;
        }
        Ok(())
    }

    /// A stream waits a little for its last copy, so that all keep in step. But until a paused datanode is found out, every
    /// stretch would wait for it in vain.
    fn awaits_only_the_silent(&self, since: Instant) -> bool {
        let mut awaited = self.running.keys().filter_map(|&name| self.plane.cluster.datanodes.peer(name));
        self.content.checksum.is_none() && !awaited.any(|peer| peer.has_answered_since(DataLane::Write, since))
    }

    pub fn is_finished(&self) -> bool {
        self.holders.len() >= self.copies.into() || self.counted_on() == 0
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
        // Only the coordinator can say that one machine must do, and it says so with a ticket that names no other.
        let share_a_machine = |names: &[NodeName]| self.plane.cluster.datanodes.share_a_machine(names);
        let has_no_other = || self.ticket.as_ref().is_some_and(|ticket| share_a_machine(&ticket.claim.datanodes));
        let enough = self.holders.len() >= COPIES_MIN.into() && (!share_a_machine(&self.holders) || has_no_other());
        enough && (self.tickets_used > APART_TICKETS_MAX || self.holders().any(|name| self.is_apart(name)))
    }

    fn holders(&self) -> impl Iterator<Item = NodeName> {
        self.holders.iter().copied()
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
        // A machine that has a datanode would pass on as many of others' parts as it was spared of its own.
        let is_outside = || !self.candidates.iter().any(|peer| peer.is_near);
        let gains = self.tickets_used == 0 && self.content.parts.len() > self.copies.into() && is_outside();
        self.exchange = (gains && self.tickets.may_pass_parts).then(Arc::default);
        self.tickets_used += 1;
        Ok(())
    }

    fn use_ticket(&mut self, ticket: Signed<WriteTicket>) {
        let datanodes = &self.plane.cluster.datanodes;
        let untried =
            |name: &&NodeName| !self.running.contains_key(name) && self.holders().all(|holder| holder != **name);
        let names = self.in_order_of_preference(&ticket.claim.datanodes);
        self.candidates = names.iter().filter(untried).filter_map(|&name| datanodes.peer(name)).collect();
        let sound = self.candidates.iter().filter(|peer| !peer.is_suspect()).map(|peer| peer.name);
        self.first_choices = self.holders().chain(sound).take(self.copies.into()).collect();
        self.ticket = Some(ticket);
    }

    /// A ticket for a later stretch was placed without regard to the datanodes that have the block's beginning.
    fn in_order_of_preference(&self, named: &[NodeName]) -> Vec<NodeName> {
        let mut others = named.to_vec();
        let Some(block) = &self.content.block else { return others };
        let (holders, datanodes) = (block.holders(), &self.plane.cluster.datanodes);
        others.sort_by_cached_key(|&other| {
            let is_laggard = datanodes.peer(other).is_some_and(|peer| peer.is_laggard());
            (holders.iter().filter(|&&holder| !datanodes.are_apart(holder, other)).count(), is_laggard)
        });
        others.extend(block.past_holders().into_iter().filter(|name| !named.contains(name)));
        others.retain(|other| !holders.contains(other));
        [holders, others].concat()
    }

    /// A newcomer must first be sent all that came before. Under load it would then lag, and be replaced in turn. So a
    /// third copy is begun anew only at the block's end, or when the writer rests.
    fn is_worth_a_spare_copy(&self, name: NodeName) -> bool {
        let Stretch { parts, checksum, block, .. } = &*self.content;
        let is_midway = checksum.is_none() && !parts.is_empty() && self.content.parts_before() > 0;
        block.as_ref().is_none_or(|block| !is_midway || block.holders().contains(&name))
    }

    fn start_puts(&mut self) {
        let Some(ticket) = &self.ticket else { return };
        loop {
            let expected = self.holders.len() + self.counted_on();
            let needed = expected < COPIES_MIN.into() || (self.counted_on() == 0 && !self.is_safe());
            if !needed && expected >= self.copies.into() {
                return;
            }
            let crowds = |peer: &DatanodePeer| needed && !self.holders.is_empty() && !self.is_apart(peer.name);
            let worthy =
                self.candidates.iter().enumerate().filter(|(_, peer)| needed || self.is_worth_a_spare_copy(peer.name));
            let ranked = worthy.map(|(place, peer)| (peer.is_suspect(), crowds(peer), place));
            let Some((_, _, place)) = ranked.min().filter(|&(suspect, ..)| needed || !suspect) else { return };
            let peer = self.candidates.remove(place);
            self.running.insert(peer.name, true);
            let began = self.plane.cluster.host.now();
            self.began.insert(peer.name, began);
            if let Some(block) = &self.content.block {
                block.enlist(peer.name, ticket, self.content.parts_so_far());
                self.taken_before.insert(peer.name, block.parts_taken());
            }
            let sending = Sending {
                plane: self.plane.clone(),
                peer: peer.clone(),
                ticket: ticket.clone(),
                tickets: self.tickets.clone(),
                copies: self.copies,
                content: self.content.clone(),
                first_choices: self.first_choices.clone(),
                began,
                exchange: self.exchange.clone(),
                has_missed_a_pass: false.into(),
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
            Ok(receipt) => {
                self.holders.push(name);
                self.receipts.extend(receipt);
            }
            Err(CallFailure::Refused(Refusal::Revoked)) => {
                return Err(Error::expired(format!("transaction {} has ended, and can store no more", self.id.txn)));
            }
            Err(failure) => {
                if let CallFailure::Refused(Refusal::OldTicket) = failure {
                    self.tickets.forget();
                }
                self.content.block.iter().for_each(|block| block.note_failure(name));
                let was_silent = !was_slow && matches!(failure, CallFailure::Lost(CallError::TimedOut));
                self.breaks += usize::from(was_long && !was_silent);
                self.has_lost_a_put |= matches!(failure, CallFailure::Lost(_));
                self.last_failure = Some((name, failure));
            }
        }
        Ok(())
    }
}
