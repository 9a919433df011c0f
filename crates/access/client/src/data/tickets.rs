//! Prefetching of write tickets, the signed capabilities that let a transaction store a block. They are fetched in
//! growing batches, so a stream seldom waits for one. The first batch can come with the answer to the transaction's steps.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::coordinator::{Request, Response, TicketsWanted};
use pactfs_types::delegation::Warrant;
use pactfs_types::ticket::{Signed, TICKET_LIFE_MS, WriteTicket};
use pactfs_types::tokens::Token;
use pactfs_types::{NodeName, Result, TxnId};
use parking_lot::Mutex;

use crate::link::cluster::ClusterLink;
use crate::link::errors::unexpected;

const BATCH_MIN: u32 = 4;
const BATCH_MAX: u32 = 64;
pub const TICKET_LIFE: Duration = Duration::from_millis(TICKET_LIFE_MS);
/// An older ticket is not used, so that most of a ticket's life is left for the transfer.
pub const TICKET_AGE_MAX: Duration = Duration::from_millis(TICKET_LIFE_MS / 4);

/// Between two tickets that are sent after a put.
pub const RENEWAL_GAP: Duration = Duration::from_millis(TICKET_LIFE_MS / 8);

pub struct Tickets {
    cluster: Arc<ClusterLink>,
    txn: TxnId,
    warrant: Option<Box<Warrant>>,
    /// The S3 key by which a gateway acts.
    pub token: Option<Token>,
    /// When the transaction began.
    pub began: Instant,
    /// Whether every datanode knows how to take a part from another.
    pub may_pass_parts: bool,
    stored_bytes: AtomicU64,
    /// By block index and number of copies.
    in_hand: Mutex<BTreeMap<(u32, u8), HeldTicket>>,
    /// Held while asking, so that blocks sealed together share a request.
    next_batch: tokio::sync::Mutex<u32>,
    /// When a ticket was last sent after the puts that are on their way to each datanode.
    renewed_at: Mutex<BTreeMap<NodeName, Instant>>,
}

struct HeldTicket {
    asked_at: Instant,
    ticket: Signed<WriteTicket>,
    is_large: bool,
}

impl Tickets {
    pub fn new(
        cluster: Arc<ClusterLink>,
        txn: TxnId,
        warrant: Option<Warrant>,
        token: Option<Token>,
        may_pass_parts: bool,
    ) -> Self {
        let (stored_bytes, in_hand, renewed_at) = Default::default();
        Self {
            began: cluster.host.now(),
            cluster,
            txn,
            warrant: warrant.map(Box::new),
            token,
            may_pass_parts,
            stored_bytes,
            in_hand,
            next_batch: tokio::sync::Mutex::new(BATCH_MIN),
            renewed_at,
        }
    }

    /// Counts a block that is about to be stored. The coordinator refuses tickets far beyond the user's quota.
    pub fn count(&self, block_bytes: u32) {
        self.stored_bytes.fetch_add(block_bytes.into(), Ordering::Relaxed);
    }

    /// A ticket that is probably still good.
    pub async fn get(&self, index: u32, copies: u8, deadline: Instant) -> Result<Signed<WriteTicket>> {
        if let Some(ticket) = self.look_up(index, copies) {
            return Ok(ticket);
        }
        let mut batch = self.next_batch.lock().await;
        if let Some(ticket) = self.look_up(index, copies) {
            return Ok(ticket);
        }
        // Batches are aligned, so it does not matter which of their blocks asks first.
        let first = index - index % *batch;
        let ticket =
            self.allocate(self.wanted(first, *batch, copies), deadline).await?.swap_remove((index - first) as usize);
        *batch = (*batch * 2).min(BATCH_MAX);
        Ok(ticket)
    }

    /// A new ticket, placed with what is now known of the datanodes.
    pub async fn get_new(&self, index: u32, copies: u8, deadline: Instant) -> Result<Signed<WriteTicket>> {
        Ok(self.allocate(self.wanted(index, 1, copies), deadline).await?.swap_remove(0))
    }

    /// Has a large block placed on the machines that are least busy just now. If that fails, any ticket will do for it.
    pub async fn place_large(&self, index: u32, copies: u8) {
        let wanted = TicketsWanted { is_large: true, ..self.wanted(index, 1, copies) };
        _ = self.cluster.host.timeout(RENEWAL_GAP, self.allocate(wanted, self.cluster.deadline())).await;
    }

    /// Whether it falls to the caller to renew the tickets of all our puts to `datanode`.
    pub fn take_turn_to_renew(&self, datanode: NodeName) -> bool {
        let (now, mut renewed_at) = (self.cluster.host.now(), self.renewed_at.lock());
        renewed_at.retain(|_, at| now - *at < RENEWAL_GAP);
        !renewed_at.contains_key(&datanode) && renewed_at.insert(datanode, now).is_none()
    }

    pub fn forget(&self) {
        self.in_hand.lock().clear();
    }

    fn look_up(&self, index: u32, copies: u8) -> Option<Signed<WriteTicket>> {
        let (now, reign) = (self.cluster.host.now(), self.cluster.coordinator.reign());
        let in_hand = self.in_hand.lock();
        let HeldTicket { asked_at, ticket, .. } = in_hand.get(&(index, copies))?;
        (now - *asked_at < TICKET_AGE_MAX && ticket.claim.validity.reign >= reign).then(|| ticket.clone())
    }

    async fn allocate(&self, wanted: TicketsWanted, deadline: Instant) -> Result<Vec<Signed<WriteTicket>>> {
        let (cluster, asked_at) = (&self.cluster, self.cluster.host.now());
        let TicketsWanted { first, count, copies, near, avoid, stored_bytes, is_large } = wanted;
        let (txn, warrant, token) = (self.txn, self.warrant.clone(), self.token);
        let request =
            Request::Allocate { txn, first, count, copies, near, avoid, stored_bytes, is_large, warrant, token };
        let tickets = match cluster.ask_until(&request, deadline).await? {
            Response::Tickets(tickets) if tickets.len() == count as usize => tickets,
            _ => return Err(unexpected()),
        };
        self.hold(asked_at, copies, &tickets, is_large);
        Ok(tickets)
    }

    fn wanted(&self, first: u32, count: u32, copies: u8) -> TicketsWanted {
        let (near, avoid) = (self.cluster.options.near.clone(), self.cluster.datanodes.suspects());
        TicketsWanted {
            first,
            count,
            copies,
            near,
            avoid,
            stored_bytes: self.stored_bytes.load(Ordering::Relaxed),
            is_large: false,
        }
    }

    /// The first batch, unless that is in hand, is being asked for, or has been needed already.
    pub fn wanted_in_advance(&self, copies: u8) -> Option<TicketsWanted> {
        let is_untouched = self.next_batch.try_lock().is_ok_and(|batch| *batch == BATCH_MIN);
        let has_stored = self.stored_bytes.load(Ordering::Relaxed) > 0;
        (is_untouched && !has_stored && self.look_up(0, copies).is_none()).then(|| self.wanted(0, BATCH_MIN, copies))
    }

    pub fn keep(&self, asked_at: Instant, copies: u8, tickets: &[Signed<WriteTicket>]) {
        self.hold(asked_at, copies, tickets, false);
    }

    fn hold(&self, asked_at: Instant, copies: u8, tickets: &[Signed<WriteTicket>], is_large: bool) {
        let mut in_hand = self.in_hand.lock();
        in_hand.retain(|_, earlier| asked_at - earlier.asked_at < TICKET_AGE_MAX);
        for ticket in tickets {
            let (key, reign) = ((ticket.claim.block.index, copies), ticket.claim.validity.reign);
            // A batch for other blocks must not undo the placing of a large one.
            let is_better = |held: &HeldTicket| held.is_large && held.ticket.claim.validity.reign >= reign;
            if tickets.len() == 1 || !in_hand.get(&key).is_some_and(is_better) {
                in_hand.insert(key, HeldTicket { asked_at, ticket: ticket.clone(), is_large });
            }
        }
    }
}
