//! Follower reads: asking a name-replica other than the coordinator where a transaction's bytes are. We call these
//! *side reads*.
//!
//! Tasks that read at random would otherwise make most of the coordinator's calls. Any member can answer from the same
//! snapshot, as long as the transaction has not itself changed what it reads. The coordinator must still validate the
//! read at the commit, so it is told of it with the transaction's next request. A job's pinned input is located
//! in the same way, and needs no validation.
//!
//! We ask the member that has lately answered fastest. If anything goes wrong, the read is made in the ordinary way.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_host::{Host, Instant};
use pactfs_net::CoordinatorLink;
use pactfs_types::NodeName;
use pactfs_types::coordinator::{ReadGrant, Refusal, Request, Response, SideRead};
use pactfs_types::delegation::Warrant;
use pactfs_types::op::Located;
use pactfs_types::ticket::{ReadTicket, Signed};
use parking_lot::Mutex;

use super::range::FileRange;
use super::tickets::TICKET_AGE_MAX;

/// How long a namenode's last answers speak for it. After that it is tried again, however slow it was.
const LATENCY_LIFE: Duration = Duration::from_secs(1);
/// The same for one that gave no answer, since trying a paused one costs a whole timeout.
const FAILURE_LIFE: Duration = Duration::from_secs(5);
/// The coordinator has better things to do, and is asked only if it is this many times quicker than the others.
const COORDINATOR_HANDICAP: u32 = 3;
/// Nor is it tried while another answers within this time. Hundreds of workers would each try it every second.
const MEMBER_TIME_ENOUGH: Duration = Duration::from_millis(20);
/// A member whose store lags declines quickly, and must not be preferred for that.
const DECLINING_HANDICAP: u32 = 8;

/// What all of a client's transactions share.
pub struct SideReader {
    host: Host,
    link: CoordinatorLink,
    timeout: Duration,
    /// The newest read ticket from the coordinator, and when it was asked for. Each side read presents it.
    ticket: Mutex<Option<(Instant, Signed<ReadTicket>)>>,
    latencies: Mutex<BTreeMap<NodeName, MemberLatency>>,
}

struct MemberLatency {
    /// A moving average, or `None` if the last call failed.
    round_trip: Option<Duration>,
    stale_at: Instant,
}

impl SideReader {
    pub fn new(host: Host, link: CoordinatorLink, timeout: Duration) -> Self {
        Self { host, link, timeout, ticket: Mutex::default(), latencies: Mutex::default() }
    }

    /// Keeps a ticket from the coordinator, unless we have a newer one.
    pub fn keep_ticket(&self, asked_at: Instant, ticket: Signed<ReadTicket>) {
        let mut kept = self.ticket.lock();
        if kept
            .as_ref()
            .is_none_or(|(at, old)| *at <= asked_at || old.claim.validity.reign < ticket.claim.validity.reign)
        {
            *kept = Some((asked_at, ticket));
        }
    }

    pub fn keep_ticket_of(&self, asked_at: Instant, from_coordinator: &Located) {
        if let Some(ticket) = from_coordinator.blocks.first().and_then(|block| block.tickets.first()) {
            self.keep_ticket(asked_at, ticket.clone());
        }
    }

    pub async fn locate(&self, grant: ReadGrant, warrant: Option<Warrant>, range: &FileRange) -> Option<Located> {
        let now = self.host.now();
        let (asked_at, ticket) = self.ticket.lock().clone()?;
        if now - asked_at >= TICKET_AGE_MAX || ticket.claim.validity.reign < self.link.reign() {
            return None;
        }
        let name = self.quickest(now)?;
        let channel = self.link.channel_to(name)?;
        let FileRange { path, offset, length } = range.clone();
        let request = Request::SideRead(Box::new(SideRead { grant, ticket, path, offset, length, warrant }));
        let located = match channel.call(&request, self.timeout).await {
            Ok(Ok(Response::Located(located))) => located,
            // Every namenode says so during an election, and will be a member again in a moment.
            Ok(Err(Refusal::Busy(_))) => None,
            _ => {
                self.latencies
                    .lock()
                    .insert(name, MemberLatency { round_trip: None, stale_at: self.host.now() + FAILURE_LIFE });
                return None;
            }
        };
        let weight = if located.is_some() { 1 } else { DECLINING_HANDICAP };
        self.note_round_trip(name, (self.host.now() - now) * weight);
        located
    }

    /// The namenode to ask. Any one of them may be far away, or on a busy machine.
    fn quickest(&self, now: Instant) -> Option<NodeName> {
        let (coordinator, latencies) = (self.link.coordinator(), self.latencies.lock());
        let costs = self.link.namenodes().into_iter().filter_map(|name| {
            let latency = latencies.get(&name).filter(|latency| now < latency.stale_at);
            let round_trip = latency.map_or(Some(Duration::ZERO), |latency| latency.round_trip)?;
            let is_coordinator = coordinator == Some(name);
            Some((
                if is_coordinator { MEMBER_TIME_ENOUGH.max(round_trip * COORDINATOR_HANDICAP) } else { round_trip },
                name,
            ))
        });
        costs.min_by_key(|(cost, _)| *cost).map(|(_, name)| name)
    }

    fn note_round_trip(&self, name: NodeName, latest: Duration) {
        let (now, mut latencies) = (self.host.now(), self.latencies.lock());
        let earlier =
            latencies.get(&name).filter(|latency| now < latency.stale_at).and_then(|latency| latency.round_trip);
        let round_trip = earlier.map_or(latest, |earlier| (earlier * 7 + latest) / 8);
        latencies.insert(name, MemberLatency { round_trip: Some(round_trip), stale_at: now + LATENCY_LIFE });
    }
}
