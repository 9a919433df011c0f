//! Asking the other name-replicas where a transaction's bytes are.
//!
//! Tasks that read at random would otherwise make most of the coordinator's calls. Another member can answer from the
//! same snapshot, as long as the transaction has not itself changed what it reads. The coordinator must still validate
//! the read, so it hears of it with the next request, among many.
//!
//! Whatever goes wrong here, the coordinator is asked instead.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_host::{Host, Instant};
use pactfs_net::{Channel, CoordinatorLink};
use pactfs_types::NodeName;
use pactfs_types::coordinator::{Coordinator, Grant, Request, Response, SIDE_READ_BYTES_MAX, SideRead};
use pactfs_types::op::{IfExists, Located, Op, Step, WriteAt, is_held_path};
use pactfs_types::ticket::{ReadTicket, Signed};
use parking_lot::Mutex;
use rangemap::RangeSet;

use crate::{FileRange, tickets};

/// How long a namenode's last answers speak for it. After that it is tried again, however slow it was.
const PACE_LIFE: Duration = Duration::from_secs(1);
/// The same for one that gave no answer, since trying a paused one costs a whole timeout.
const FAILURE_LIFE: Duration = Duration::from_secs(5);
/// The coordinator has better things to do, and is asked only if it is this many times quicker than the others.
const COORDINATOR_HANDICAP: u32 = 3;
/// A member whose store lags declines quickly, and must not be preferred for that.
const DECLINING_HANDICAP: u32 = 8;

/// What all of a client's transactions share.
pub struct SideReader {
    host: Host,
    link: CoordinatorLink,
    timeout: Duration,
    /// The coordinator's newest, and when it was asked for.
    ticket: Mutex<Option<(Instant, Signed<ReadTicket>)>>,
    paces: Mutex<BTreeMap<NodeName, Pace>>,
}

struct Pace {
    /// Smoothed. None if it failed.
    round_trip: Option<Duration>,
    stale_at: Instant,
}

impl SideReader {
    pub fn new(host: Host, link: CoordinatorLink, timeout: Duration) -> Self {
        Self { host, link, timeout, ticket: Mutex::default(), paces: Mutex::default() }
    }

    pub fn keep_ticket(&self, asked_at: Instant, from_coordinator: &Located) {
        if let Some(ticket) = from_coordinator.blocks.first().and_then(|block| block.tickets.first().cloned()) {
            *self.ticket.lock() = Some((asked_at, ticket));
        }
    }

    pub async fn locate(&self, grant: Signed<Grant>, range: &FileRange) -> Option<Located> {
        let now = self.host.now();
        let (asked_at, ticket) = self.ticket.lock().clone()?;
        if now - asked_at >= tickets::AGE_MAX || ticket.claim.validity.reign < self.link.reign() {
            return None;
        }
        let (name, channel) = self.quickest(now)?;
        let FileRange { path, offset, length } = range.clone();
        let request = Request::SideRead(Box::new(SideRead { grant, ticket, path, offset, length }));
        let Ok(Ok(Response::Located(located))) = channel.call(&request, self.timeout).await else {
            self.paces.lock().insert(*name, Pace { round_trip: None, stale_at: self.host.now() + FAILURE_LIFE });
            return None;
        };
        let weight = if located.is_some() { 1 } else { DECLINING_HANDICAP };
        self.note_round_trip(*name, (self.host.now() - now) * weight);
        located
    }

    /// A member may be far away, or on a busy machine.
    fn quickest(&self, now: Instant) -> Option<&(NodeName, Channel<Coordinator>)> {
        let (coordinator, paces) = (self.link.coordinator(), self.paces.lock());
        let costs = self.link.namenodes().iter().filter_map(|namenode @ (name, _)| {
            let pace = paces.get(name).filter(|pace| now < pace.stale_at);
            let round_trip = pace.map_or(Some(Duration::ZERO), |pace| pace.round_trip)?;
            let handicap = if coordinator == Some(*name) { COORDINATOR_HANDICAP } else { 1 };
            Some(((round_trip * handicap, handicap), namenode))
        });
        costs.min_by_key(|(cost, _)| *cost).map(|(_, namenode)| namenode)
    }

    fn note_round_trip(&self, name: NodeName, latest: Duration) {
        let (now, mut paces) = (self.host.now(), self.paces.lock());
        let earlier = paces.get(&name).filter(|pace| now < pace.stale_at).and_then(|pace| pace.round_trip);
        let round_trip = earlier.map_or(latest, |earlier| (earlier * 7 + latest) / 8);
        paces.insert(name, Pace { round_trip: Some(round_trip), stale_at: now + PACE_LIFE });
    }
}

/// Which reads of one transaction would come out the same on its bare snapshot.
#[derive(Default)]
pub struct Untouched {
    /// Of all files together, since two paths may lead to one file.
    written: RangeSet<u64>,
    /// Whether it may have changed what a path means, or who may read there, or cut a file short.
    upset: bool,
    /// Whether the coordinator's last answer was one that any member could have given.
    promising: bool,
}

impl Untouched {
    /// Call this with all steps, as they are queued.
    pub fn note(&mut self, steps: &[Step]) {
        for op in steps.iter().flatten() {
            match op {
                Op::Write { at: WriteAt::Offset(offset), pieces, .. } => {
                    let end = offset.saturating_add(pieces.iter().map(|piece| u64::from(piece.bytes)).sum());
                    if *offset < end {
                        self.written.insert(*offset..end);
                    }
                }
                // These add only names and bytes that the snapshot lacks, and no side read tells of those.
                Op::Write { at: WriteAt::End, .. }
                | Op::Mkdir { .. }
                | Op::Create { if_exists: IfExists::Keep | IfExists::Refuse, .. } => {}
                _ => self.upset |= !op.only_reads(),
            }
        }
    }

    pub fn set_promising(&mut self, promising: bool) {
        self.promising = promising;
    }

    pub fn allows(&self, range: &FileRange) -> bool {
        let is_small = (1..=SIDE_READ_BYTES_MAX).contains(&range.length);
        let end = range.offset.checked_add(range.length).filter(|_| is_small);
        // Only the coordinator knows what a transaction holds.
        let is_plain = !self.upset && !is_held_path(&range.path);
        self.promising && is_plain && end.is_some_and(|end| !self.written.overlaps(&(range.offset..end)))
    }
}
