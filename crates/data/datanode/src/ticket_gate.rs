//! Capability checks: a request is served only if it shows a ticket that is authentic, its bearer's own, and fresh.
//!
//! A datanode has no clock that it could compare with a ticket's. It keeps the last time that the coordinator vouched
//! for, in orders or in an authentic ticket, and adds what its monotonic clock has counted since. For example, if
//! orders gave the time as 10,000 ms and 300 ms have passed here, a ticket that was issued at 9,000 ms is taken to be
//! 1,300 ms old.
//!
//! That estimate may be wrong either way, and no promise rests on it. A write that is wrongly let in is garbage,
//! because only a commit makes it visible, and one that is wrongly refused comes back with a new ticket.
//!
//! A part may take longer to arrive than a ticket lives. It is let in if a ticket of its transaction that has come meanwhile
//! would be. So whatever is let in rests on a ticket that is fresh at that moment, and no revocation need be kept for longer.

use std::collections::VecDeque;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::datanode::{BlockRange, DatanodeAddress, ReadPermit, Refusal};
use pactfs_types::history::CommitMark;
use pactfs_types::ticket::{Bearer, Key, Signed, TICKET_LIFE_MS, Validity, WriteTicket};
use pactfs_types::{BlockId, NodeName, Reign, TxnId};
use parking_lot::Mutex;
use rangemap::RangeSet;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::redaction::Admitted;

/// Twice as long as a ticket lives, for one may have been issued as its transaction was ending.
const REVOCATION_LIFE: Duration = Duration::from_millis(2 * TICKET_LIFE_MS);

pub struct TicketGate {
    datanode: NodeName,
    key: Key,
    state: Mutex<GateState>,
}

#[derive(Default)]
struct GateState {
    /// Until the first orders any ticket would look new, however old.
    open: bool,
    clock: TicketClock,
    revoked: FxHashSet<TxnId>,
    /// Oldest first.
    revocations: VecDeque<(Instant, TxnId)>,
    /// The newest ticket that each transaction has sent after its parts.
    renewals: FxHashMap<TxnId, (Bearer, Validity)>,
    renewals_pruned_at: Instant,
}

/// The clock of the latest reign heard of showed `read_ms` when ours showed `read_at`.
#[derive(Default)]
struct TicketClock {
    reign: Reign,
    read_ms: u64,
    read_at: Instant,
}

impl TicketClock {
    fn now_ms(&self, now: Instant) -> u64 {
        self.read_ms.saturating_add((now - self.read_at).as_millis() as u64)
    }

    fn finds_fresh(&self, Validity { reign, issued_ms }: Validity, now: Instant) -> bool {
        reign == self.reign && self.now_ms(now).saturating_sub(issued_ms) <= TICKET_LIFE_MS
    }
}

impl TicketGate {
    pub fn new(datanode: NodeName, key: Key) -> Self {
        Self { datanode, key, state: Mutex::default() }
    }

    pub fn reign(&self) -> Reign {
        self.state.lock().clock.reign
    }

    /// Takes the time from orders. That may set it back, so a fast local clock cannot run away.
    pub fn open(&self, reign: Reign, now_ms: u64, revoked: &[TxnId], now: Instant) {
        let state = &mut *self.state.lock();
        state.open = true;
        if reign >= state.clock.reign {
            state.clock = TicketClock { reign, read_ms: now_ms, read_at: now };
        }
        while let Some(&(since, txn)) = state.revocations.front()
            && now - since > REVOCATION_LIFE
        {
            state.revocations.pop_front();
            state.revoked.remove(&txn);
        }
        state.revocations.extend(revoked.iter().filter(|txn| state.revoked.insert(**txn)).map(|txn| (now, *txn)));
    }

    /// Lets a lower reign count, since namenodes that were rolled back know nothing of the later ones.
    pub fn forget_reigns_above(&self, reign: Reign) {
        let clock = &mut self.state.lock().clock;
        if clock.reign > reign {
            *clock = TicketClock::default();
        }
    }

    /// Refuses all tickets until the next orders.
    pub fn close(&self) {
        self.state.lock().open = false;
    }

    /// The block that `bearer` may store here. A copy may take longer than a ticket lives, and the next ticket may name
    /// other datanodes, which does not matter if the copy `is_begun`.
    pub fn admit_put(
        &self,
        ticket: &Signed<WriteTicket>,
        is_begun: bool,
        bearer: Bearer,
        now: Instant,
    ) -> Result<BlockId, Refusal> {
        if !is_begun && !ticket.claim.datanodes.contains(&self.datanode) {
            return Err(Refusal::BadTicket);
        }
        let block = ticket.claim.block;
        match self.admit_owner(ticket, bearer, now) {
            Err(Refusal::OldTicket) if self.state.lock().is_renewed(block.txn, bearer, now) => Ok(block),
            admitted => admitted,
        }
    }

    /// Lets this ticket stand in for older ones of its transaction, and returns its block.
    pub fn renew(&self, ticket: &Signed<WriteTicket>, bearer: Bearer, now: Instant) -> Result<BlockId, Refusal> {
        let (block, validity) = (self.admit_owner(ticket, bearer, now)?, ticket.claim.validity);
        let state = &mut *self.state.lock();
        if now - state.renewals_pruned_at > Duration::from_millis(TICKET_LIFE_MS) {
            state.renewals_pruned_at = now;
            state.renewals.retain(|_, (_, validity)| state.clock.finds_fresh(*validity, now));
        }
        let known = state.renewals.entry(block.txn).or_insert((bearer, validity));
        if (validity.reign, validity.issued_ms) > (known.1.reign, known.1.issued_ms) {
            *known = (bearer, validity);
        }
        Ok(block)
    }

    /// The block that `bearer` is writing. A renewed ticket may name other datanodes than those that hold it.
    pub fn admit_owner(&self, ticket: &Signed<WriteTicket>, bearer: Bearer, now: Instant) -> Result<BlockId, Refusal> {
        let ticket = self.authentic(ticket, bearer)?;
        let mut state = self.state.lock();
        if state.revoked.contains(&ticket.block.txn) {
            return Err(Refusal::Revoked);
        }
        state.admit(ticket.validity, now).map(|()| ticket.block)
    }

    /// What the coordinator once gave to `bearer`, whether or not it still holds.
    pub fn authentic<'t>(&self, ticket: &'t Signed<WriteTicket>, bearer: Bearer) -> Result<&'t WriteTicket, Refusal> {
        self.key.verify(ticket).filter(|ticket| ticket.bearer == bearer).ok_or(Refusal::BadTicket)
    }

    /// A datanode has the tickets' key, so a ticket would prove nothing of it.
    pub fn admit_datanode(&self, peer: &pactfs_types::Identity) -> Result<(), Refusal> {
        if peer.role != pactfs_types::Role::Datanode {
            return Err(Refusal::BadTicket);
        }
        if self.state.lock().open { Ok(()) } else { Err(Refusal::NotReady) }
    }

    /// The address that a datanode has given as its own.
    pub fn address<'a>(&self, signed: &'a Signed<DatanodeAddress>) -> Result<&'a str, Refusal> {
        self.key.verify(signed).map(|address| &*address.0).ok_or(Refusal::BadTicket)
    }

    /// Whoever shows it, and however late, it tells of a commit that was made.
    pub fn commit_mark<'a>(&self, signed: &'a Signed<CommitMark>) -> Result<&'a CommitMark, Refusal> {
        self.key.verify(signed).ok_or(Refusal::BadTicket)
    }

    /// What `bearer` may see of a range that it asks for.
    pub fn admit_read(&self, asked: &BlockRange, bearer: Bearer, now: Instant) -> Result<Admitted, Refusal> {
        self.admit_chunks(asked, bearer, now)?.cut_to(asked.excerpt.clone())
    }

    fn admit_chunks(&self, asked: &BlockRange, bearer: Bearer, now: Instant) -> Result<Admitted, Refusal> {
        let range = asked.offset..asked.offset.saturating_add(asked.bytes);
        let tickets = match &asked.permit {
            ReadPermit::Reader(tickets) => tickets,
            ReadPermit::Writer(ticket) => return Ok(Admitted::whole(self.admit_owner(ticket, bearer, now)?, range)),
            ReadPermit::Mapped(permit) => {
                let ticket = self.key.verify(&permit.1).filter(|ticket| ticket.bearer == bearer);
                let (extent, ticket) = self.key.verify(&permit.0).zip(ticket).ok_or(Refusal::BadTicket)?;
                self.state.lock().admit(ticket.validity, now)?;
                let readable = RangeSet::from_iter(ticket.readable(extent, range.clone()));
                return Admitted::only(extent.block, range, &readable);
            }
        };
        let block = tickets.first().ok_or(Refusal::BadTicket)?.claim.block;
        let mut readable = RangeSet::new();
        for ticket in tickets {
            let ticket = self.key.verify(ticket).filter(|ticket| (ticket.bearer, ticket.block) == (bearer, block));
            let ticket = ticket.ok_or(Refusal::BadTicket)?;
            self.state.lock().admit(ticket.validity, now)?;
            readable.extend(ticket.ranges.iter().filter(|range| !range.is_empty()).cloned());
        }
        Admitted::only(block, range, &readable)
    }
}

impl GateState {
    fn is_renewed(&self, txn: TxnId, bearer: Bearer, now: Instant) -> bool {
        self.renewals.get(&txn).is_some_and(|&(by, validity)| by == bearer && self.clock.finds_fresh(validity, now))
    }
    fn admit(&mut self, validity @ Validity { reign, issued_ms }: Validity, now: Instant) -> Result<(), Refusal> {
        if !self.open {
            return Err(Refusal::NotReady);
        }
        // A new coordinator's clients need not wait until it has spoken to us: its ticket is word enough.
        if (reign, issued_ms) > (self.clock.reign, self.clock.now_ms(now)) {
            self.clock = TicketClock { reign, read_ms: issued_ms, read_at: now };
        }
        if self.clock.finds_fresh(validity, now) { Ok(()) } else { Err(Refusal::OldTicket) }
    }
}
