//! Load balancing over the namenodes, for the reads that any member can answer.
//!
//! Each namenode's cost is a moving average of its round trips, times the calls that we have waiting there. We ask the
//! cheapest. So a lone caller keeps to the nearest, and many callers spread out in proportion to the namenodes' speeds.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use pactfs_host::{Host, Instant};
use pactfs_net::CoordinatorLink;
use pactfs_types::NodeName;
use pactfs_types::coordinator::{Request, Response};
use parking_lot::Mutex;

/// How long a namenode's last answers speak for it. After that it is tried again, however slow it was.
const LATENCY_LIFE: Duration = Duration::from_secs(1);
/// The same for one that gave no answer, since trying a paused one costs a whole timeout.
const FAILURE_LIFE: Duration = Duration::from_secs(5);
/// What is assumed of a namenode that has not been tried lately.
const HOPED_ROUND_TRIP: Duration = Duration::from_micros(20);
/// The coordinator has other work, and is asked only if it is this many times cheaper than the others.
const COORDINATOR_HANDICAP: u32 = 2;
/// A query that has waited this long for a member asks the coordinator too. Until then a task leaves the coordinator alone.
const MEMBER_TIME_ENOUGH: Duration = Duration::from_millis(20);
/// A member whose store lags declines quickly, and must not be preferred for that.
const DECLINING_HANDICAP: u32 = 8;

/// What a read would rather save.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Saving {
    Time,
    /// For tasks. Hundreds of workers would otherwise each try the coordinator every second.
    CoordinatorLoad,
}

pub struct Members {
    host: Host,
    link: CoordinatorLink,
    loads: Mutex<BTreeMap<NodeName, Load>>,
}

#[derive(Clone, Copy, Default)]
struct Load {
    /// A moving average, or `None` if the last call failed.
    round_trip: Option<Duration>,
    stale_at: Instant,
    /// Whether that was measured while it was the coordinator. A member's includes its declining during an election.
    is_coordinators: bool,
    waiting: u32,
}

impl Load {
    fn round_trip_at(&self, now: Instant) -> Option<Duration> {
        if now < self.stale_at { self.round_trip } else { Some(HOPED_ROUND_TRIP) }
    }
}

/// One call to a namenode. If it is dropped with no answer, that namenode has been too slow.
pub struct Visit<'a> {
    members: &'a Members,
    name: NodeName,
    pub is_to_coordinator: bool,
    /// How long to wait before asking the coordinator too.
    pub patience: Duration,
    began: Instant,
    /// By how much to multiply its time, or `None` if it failed.
    weight: Option<u32>,
}

impl Members {
    pub fn new(host: Host, link: CoordinatorLink) -> Self {
        Self { host, link, loads: Mutex::default() }
    }

    /// Gives `None` if no coordinator has been found yet, or if all namenodes have just failed.
    pub fn choose(&self, saving: Saving) -> Option<Visit<'_>> {
        let (now, coordinator, names) = (self.host.now(), self.link.coordinator()?, self.link.namenodes());
        let mut loads = self.loads.lock();
        let load_of = |name| loads.get(&name).copied().unwrap_or_default();
        let cost = |name: NodeName| {
            let load = load_of(name);
            let round_trip = match (load.round_trip_at(now)?, saving) {
                (round_trip, _) if name != coordinator => round_trip,
                (round_trip, Saving::Time) => round_trip * COORDINATOR_HANDICAP,
                (round_trip, Saving::CoordinatorLoad) => MEMBER_TIME_ENOUGH.max(round_trip * COORDINATOR_HANDICAP),
            };
            Some(round_trip * (load.waiting + 1))
        };
        // Ties go round from a random start, so that all clients do not begin with the same member.
        let round = names.iter().cycle().skip(self.host.random() as usize % names.len().max(1)).take(names.len());
        let (_, name) = round.filter_map(|&name| Some((cost(name)?, name))).min_by_key(|(cost, _)| *cost)?;
        // A hedge that the coordinator could not answer any sooner would only add to an overload.
        let at_coordinator = Some(load_of(coordinator)).filter(|load| load.is_coordinators);
        let patience =
            MEMBER_TIME_ENOUGH.max(2 * at_coordinator.and_then(|it| it.round_trip_at(now)).unwrap_or_default());
        loads.entry(name).or_default().waiting += 1;
        let (is_to_coordinator, weight) = (name == coordinator, Some(DECLINING_HANDICAP));
        Some(Visit { members: self, name, is_to_coordinator, patience, began: now, weight })
    }
}

impl Visit<'_> {
    /// Sends `request` once. Gives `None` if it is declined or refused, or if `give_up` comes first.
    pub async fn call(mut self, request: &Request, give_up: impl Future<Output = ()>) -> Option<Response> {
        let channel = self.members.link.channel_to(self.name)?;
        match channel.call_until(request, Bytes::new(), give_up).await.map(|(answer, _)| answer) {
            Ok(Ok(Response::Located(None)) | Err(_)) => None,
            Ok(Ok(response)) => {
                self.note_answer();
                Some(response)
            }
            Err(_) => {
                self.weight = None;
                None
            }
        }
    }

    pub fn note_answer(mut self) {
        self.weight = Some(1);
    }
}

impl Drop for Visit<'_> {
    fn drop(&mut self) {
        let (now, mut loads) = (self.members.host.now(), self.members.loads.lock());
        let load = loads.entry(self.name).or_default();
        let was_coordinators = std::mem::replace(&mut load.is_coordinators, self.is_to_coordinator);
        let earlier = load.round_trip.filter(|_| now < load.stale_at && was_coordinators == self.is_to_coordinator);
        let average = |latest| earlier.map_or(latest, |earlier| (earlier * 7 + latest) / 8);
        load.round_trip = self.weight.map(|weight| average((now - self.began) * weight));
        load.stale_at = now + if self.weight.is_some() { LATENCY_LIFE } else { FAILURE_LIFE };
        load.waiting -= 1;
    }
}
