//! Leader discovery and failover: reaching the coordinator, whichever namenode that is.
//!
//! A paused coordinator closes no connection, and a timeout short enough to catch it would also fire under load. So a
//! caller that is kept waiting never gives up on the coordinator by the clock. It long-polls every namenode instead,
//! asking each to answer once it is the coordinator of a later reign, and moves when one does.
//!
//! For example, `nn1` is the coordinator of reign 4, and is paused while a call is in flight. The caller keeps waiting,
//! and meanwhile asks all namenodes for a reign after 4. When `nn2` has been elected for reign 5 it answers, and the
//! call is sent again, to `nn2`. Had `nn1` only been slow, its own answer would have come first.
//!
//! A namenode that has died is dialled seldom. Thousands of clients would otherwise flood its machine just when that has
//! to tell the other namenodes of the death, by closing their connections.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all, select};
use pactfs_host::{Host, Instant, Network, Task};
use pactfs_types::config::{NamenodeAddress, Roster};
use pactfs_types::coordinator::{CoordinatorProtocol, Refusal, Request, Response};
use pactfs_types::{Error, NodeName, Reign, Role};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{CallError, Channel, KnownNamenodes, Outages, RetryBudget, backoff, vital};

/// How long a call waits before it starts to look for a successor.
const PATIENCE: Duration = Duration::from_millis(200);
/// The same for a renewal, which has a whole lease. In the vital lane a search means a new connection to every
/// namenode.
const RENEWAL_PATIENCE: Duration = Duration::from_secs(2);
/// When an unanswered request is first sent again, on a connection that may have lost it.
/// It doubles each time, so slow requests get through too.
const RESEND_AFTER: Duration = Duration::from_secs(3);
const AWAIT_REIGN_TIME: Duration = Duration::from_secs(1);
/// The same, on a connection that cannot lose the question. Every client with a session is always asking it.
const AWAIT_REIGN_TIME_MAX: Duration = Duration::from_secs(10);
/// A link that waits out [`Outages`] gives no call less time than this, since news of one takes some seconds.
const OUTAGE_NOTICE: Duration = Duration::from_secs(10);
/// How often such a link asks a coordinator that serves it nothing whether that is an outage.
const OUTAGE_INQUIRY_GAP: Duration = Duration::from_secs(3);
/// How often a link that [stands by](CoordinatorLink::stand_by) dials the namenodes to which it has no connection.
const STAND_BY_GAP: Duration = Duration::from_secs(15);
/// Where the back-off begins: at up to 16 ms.
const BACKOFF_START: u32 = 4;
/// A namenode that seems dead is left alone for at least this long, in which the others can elect its successor.
const REDIAL_GAP_MIN: Duration = Duration::from_millis(150);
/// And for this much longer while another is the coordinator, and keeps no call waiting.
const REDIAL_GAP_WHILE_SERVED: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, thiserror::Error)]
pub enum LinkError {
    /// The coordinator's own answer.
    #[error(transparent)]
    Failed(Error),
    /// The deadline passed. The request may have been carried out.
    #[error("{0}")]
    GaveUp(String),
    /// The deadline passed, and no namenode can have received the request.
    #[error("{0}")]
    NotSent(String),
}

#[derive(Clone)]
pub struct CoordinatorLink(Arc<Link>);

struct Link {
    host: Host,
    network: Arc<dyn Network>,
    namenodes: KnownNamenodes,
    routes: Mutex<BTreeMap<NodeName, Arc<Route>>>,
    vital_host: Host,
    known: Mutex<KnownCoordinator>,
    budget: RetryBudget,
    stretch: u32,
    last_served: Mutex<Option<Instant>>,
    outages: Option<Outages>,
    last_inquiry: Mutex<Option<Instant>>,
    /// When a call that had been kept waiting for long was last answered.
    last_held_up: Mutex<Option<Instant>>,
    moved: Notify,
    /// Runs for as long as someone waits for a later reign. By [`CallPriority`].
    searches: [Mutex<Weak<Task>>; 2],
    stalled_calls: StalledCalls,
}

/// The calls that are waiting for a later reign. Only while there are some do the search's connections look for cuts.
#[derive(Default)]
struct StalledCalls {
    count: AtomicUsize,
    added: Notify,
}

struct StalledCall<'a>(&'a StalledCalls);

impl StalledCalls {
    fn add(&self) -> StalledCall<'_> {
        self.count.fetch_add(1, Ordering::SeqCst);
        self.added.notify_waiters();
        StalledCall(self)
    }

    async fn until_any(&self) {
        let added = self.added.notified();
        if self.count.load(Ordering::SeqCst) == 0 {
            added.await;
        }
    }
}

impl Drop for StalledCall<'_> {
    fn drop(&mut self) {
        self.0.count.fetch_sub(1, Ordering::SeqCst);
    }
}

struct Route {
    name: NodeName,
    /// By [`CallPriority`]. The vital lane is for renewals and `status`: behind other calls a renewal could outwait its
    /// lease.
    channels: [Channel<CoordinatorProtocol>; 2],
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CallPriority {
    Ordinary,
    Vital,
}

impl CallPriority {
    fn of(request: &Request) -> Self {
        if matches!(request, Request::Renew(_) | Request::Status) { Self::Vital } else { Self::Ordinary }
    }
}

#[derive(Clone, Default)]
struct KnownCoordinator {
    reign: Reign,
    coordinator: Option<Arc<Route>>,
    /// Why the search has not found one.
    trouble: Option<String>,
}

impl CoordinatorLink {
    pub fn new(host: &Host, network: &Arc<dyn Network>, roster: &Roster) -> Self {
        Self::stretching(host, network, roster, 1, None)
    }

    /// A link whose calls may take `stretch` times as long as their deadlines allow, for as long as others are being
    /// served. Such a coordinator is only overloaded, and work that is given up and begun again makes that worse.
    ///
    /// With `outages` there is no such limit. A call is then given up only if this link has been served nothing for as long
    /// as the deadline allowed, although there was no outage.
    pub fn stretching(
        host: &Host,
        network: &Arc<dyn Network>,
        roster: &Roster,
        stretch: u32,
        outages: Option<Outages>,
    ) -> Self {
        let vital_host = host.vital();
        Self(Arc::new(Link {
            host: host.clone(),
            network: network.clone(),
            namenodes: KnownNamenodes::new(roster),
            routes: Mutex::default(),
            vital_host,
            known: Mutex::default(),
            budget: RetryBudget::new(host),
            stretch,
            last_served: Mutex::default(),
            outages,
            last_inquiry: Mutex::default(),
            last_held_up: Mutex::default(),
            moved: Notify::new(),
            searches: Default::default(),
            stalled_calls: StalledCalls::default(),
        }))
    }

    /// Whoever owns the link should charge all its other retries to this too.
    pub fn budget(&self) -> &RetryBudget {
        &self.0.budget
    }

    /// When the last outage that a call has waited out ended. The time before that is not the datanodes' to answer for.
    pub fn outage_ended(&self) -> Option<Instant> {
        *self.0.last_held_up.lock()
    }

    /// The latest reign heard of.
    pub fn reign(&self) -> Reign {
        self.0.known.lock().reign
    }

    /// Lets any reign count again, since namenodes that were rolled back may have a lower one. Calls still go where they
    /// did until a coordinator is found. Only for an owner that judges reigns by itself.
    pub fn forget_reign(&self) {
        self.0.known.lock().reign = Reign::default();
        // Those under way wait for a reign after the forgotten one.
        self.0.searches.iter().for_each(|search| *search.lock() = Weak::new());
    }

    /// Sends `request` until a coordinator answers it. The answer is from the reign returned, or from a later one.
    pub async fn call(&self, request: &Request, deadline: Instant) -> Result<(Reign, Response), LinkError> {
        let lane = CallPriority::of(request);
        let host = self.0.host_of(lane);
        let next_reign = |after| async move {
            let _stalled = self.0.stalled_calls.add();
            self.next_reign_in(lane, after).await
        };
        let (mut resend_after, mut failed, mut trouble) = (RESEND_AFTER, 0, None);
        let (mut _searching, mut possibly_sent, mut was_busy) = (None, false, false);
        let patience = if matches!(request, Request::Renew(_)) { RENEWAL_PATIENCE } else { PATIENCE };
        let began = host.now();
        let first_deadline = if self.0.outages.is_some() { deadline.max(began + OUTAGE_NOTICE) } else { deadline };
        let allowed = first_deadline - began;
        while let Some(deadline) = self.0.deadline_ahead(began, first_deadline) {
            let (reign, coordinator) = {
                let known = self.0.known.lock();
                (known.reign, known.coordinator.clone())
            };
            let Some((name, channel)) = coordinator.as_ref().map(|route| (route.name, &route.channels[lane as usize]))
            else {
                _ = host.timeout(deadline - host.now(), next_reign(reign)).await;
                continue;
            };
            // Most calls are answered at once, so they set only this one timer.
            let resend_at = deadline.min(host.now() + resend_after);
            let give_up = async {
                host.sleep_until(resend_at.min(host.now() + patience)).await;
                _ = host.timeout(resend_at - host.now(), next_reign(reign)).await;
                // Here a resend would only lose its place in the queue.
                if channel.loses_no_calls() && host.now() < host.postponed(deadline, allowed) {
                    let time_is_up = async {
                        host.sleep_awake(allowed.min(deadline - host.now())).await;
                        while let Some(stretched) = self.0.deadline_ahead(began, first_deadline) {
                            host.sleep_until(stretched).await;
                        }
                    };
                    select(pin!(next_reign(reign)), pin!(time_is_up)).await;
                }
            };
            let answer = channel.call_until(request, Bytes::new(), give_up).await.map(|(answer, _)| answer);
            let is_unreachable = matches!(answer, Err(CallError::Unreachable(_)));
            possibly_sent |= !is_unreachable;
            let follows_refusal = std::mem::replace(&mut was_busy, matches!(answer, Ok(Err(Refusal::Busy(_)))));
            let why = match answer {
                Ok(Ok(response)) => {
                    *self.0.last_served.lock() = Some(host.now());
                    if self.0.outages.is_some() && host.now() - began > OUTAGE_NOTICE {
                        *self.0.last_held_up.lock() = Some(host.now());
                    }
                    if failed == 0 {
                        self.0.budget.note_answer()
                    } else {
                        self.0.budget.note_answered_resend()
                    }
                    return Ok((reign, response));
                }
                Ok(Err(Refusal::Failed(error))) => return Err(LinkError::Failed(error)),
                Ok(Err(Refusal::Busy(why))) => {
                    self.inquire_about_outage(name, began);
                    why
                }
                Ok(Err(Refusal::NotCoordinator)) => {
                    format!("{name} is no longer the coordinator, and nobody else is yet")
                }
                Err(CallError::TimedOut) if self.reign() > reign => continue,
                // The deadline cut this try short, so the refusal before it is the better reason.
                Err(CallError::TimedOut) if follows_refusal && resend_at == deadline => continue,
                Err(error) => {
                    resend_after *= if error == CallError::TimedOut { 2 } else { 1 };
                    format!("coordinator {name}: {error}")
                }
            };
            trouble = Some(why);
            _searching = Some(self.search(lane));
            let may_resend = async {
                let pause =
                    if is_unreachable { redial_gap(host) } else { backoff::pause(host, BACKOFF_START + failed) };
                host.sleep(pause).await;
                if lane == CallPriority::Ordinary {
                    self.0.budget.spend().await;
                }
            };
            // To a new coordinator it is a first try.
            _ = host.timeout(deadline - host.now(), select(pin!(may_resend), pin!(next_reign(reign)))).await;
            failed += 1;
        }
        let trouble = trouble.or_else(|| self.0.known.lock().trouble.clone());
        let trouble = trouble.unwrap_or_else(|| match self.0.known.lock().coordinator {
            Some(_) => "the time ran out".to_owned(),
            None => "no namenode is the coordinator".to_owned(),
        });
        let why = format!("{}; `pactfs status` says what is missing", trouble.trim_end_matches('.'));
        Err(if possibly_sent { LinkError::GaveUp(why) } else { LinkError::NotSent(why) })
    }

    /// A coordinator that is left alone serves a scheduler's reads, so [`Outages`] does not tell of it, but it refuses even
    /// renewals. So does one that has been replaced unawares, and only the first can confirm its reign.
    fn inquire_about_outage(&self, coordinator: NodeName, call_began: Instant) {
        if self.0.outages.is_none() {
            return;
        }
        let (now, mut last_inquiry) = (self.0.host.now(), self.0.last_inquiry.lock());
        let news = [Some(call_began), *self.0.last_served.lock(), *last_inquiry];
        if news.into_iter().flatten().any(|at| now < at + OUTAGE_INQUIRY_GAP) {
            return;
        }
        *last_inquiry = Some(now);
        drop(last_inquiry);
        let link = self.clone();
        self.0.vital_host.detach(async move {
            let answer = link.call_one(coordinator, &Request::Status, OUTAGE_NOTICE).await;
            if matches!(answer, Ok(Response::Status(status)) if status.is_confirmed && !status.writable) {
                *link.0.last_served.lock() = Some(link.0.host.now());
            }
        });
    }

    /// Sends `request` once to every namenode, coordinator or not.
    pub async fn call_each(
        &self,
        request: &Request,
        timeout: Duration,
    ) -> Vec<(NodeName, Result<Response, LinkError>)> {
        let names = self.namenodes().into_iter();
        join_all(names.map(|name| async move { (name, self.call_one(name, request, timeout).await) })).await
    }

    /// Sends `request` once to one namenode, coordinator or not.
    pub async fn call_one(&self, name: NodeName, request: &Request, timeout: Duration) -> Result<Response, LinkError> {
        let route =
            self.0.route_by_name(name).ok_or_else(|| LinkError::GaveUp(format!("no namenode is called {name}")))?;
        match route.channels[CallPriority::of(request) as usize].call(request, timeout).await {
            Ok(Ok(response)) => Ok(response),
            Ok(Err(Refusal::Failed(error))) => Err(LinkError::Failed(error)),
            Ok(Err(Refusal::Busy(why))) => Err(LinkError::GaveUp(why)),
            Ok(Err(Refusal::NotCoordinator)) => Err(LinkError::GaveUp(format!("{name} is not the coordinator"))),
            Err(error) => Err(LinkError::GaveUp(format!("namenode {name}: {error}"))),
        }
    }

    /// As last heard of.
    pub fn namenodes(&self) -> Vec<NodeName> {
        self.0.namenodes.list().names().collect()
    }

    /// Asks which namenodes there are. If none answers, it returns those last heard of.
    pub async fn find_namenodes(&self, timeout: Duration) -> Vec<NamenodeAddress> {
        self.0.namenodes.refresh(&self.0.host, &self.0.network, timeout).await;
        self.known_namenodes().addresses()
    }

    pub fn known_namenodes(&self) -> &KnownNamenodes {
        &self.0.namenodes
    }

    /// For calls that any namenode can take.
    pub fn channel_to(&self, name: NodeName) -> Option<Channel<CoordinatorProtocol>> {
        Some(self.0.route_by_name(name)?.channels[CallPriority::Ordinary as usize].clone())
    }

    /// Keeps a connection open to every namenode, also in the vital lane if `renews`. A cluster's thousand nodes would otherwise
    /// all shake hands with a new coordinator at once, on the threads that it needs to take over.
    pub async fn stand_by(self, renews: bool) {
        loop {
            for route in self.namenodes().into_iter().filter_map(|name| self.0.route_by_name(name)) {
                route.channels[..1 + usize::from(renews)].iter().for_each(Channel::stand_by);
            }
            self.0.host.sleep(STAND_BY_GAP).await;
        }
    }

    /// The last coordinator heard of.
    pub fn coordinator(&self) -> Option<NodeName> {
        self.0.known.lock().coordinator.as_ref().map(|route| route.name)
    }

    /// Waits until calls go to a reign later than `after`, and returns that reign.
    pub async fn next_reign(&self, after: Reign) -> Reign {
        self.next_reign_in(CallPriority::Ordinary, after).await
    }

    async fn next_reign_in(&self, lane: CallPriority, after: Reign) -> Reign {
        let mut _searching = None;
        loop {
            let moved = self.0.moved.notified();
            let reign = self.reign();
            if reign > after {
                return reign;
            }
            _searching = Some(self.search(lane));
            moved.await;
        }
    }

    fn search(&self, lane: CallPriority) -> Arc<Task> {
        let (host, mut search) = (self.0.host_of(lane), self.0.searches[lane as usize].lock());
        search.upgrade().unwrap_or_else(|| {
            let link = self.0.clone();
            let task = Arc::new(host.spawn(async move {
                let watching = link.namenodes.for_each(|namenode| link.watch(link.route(&namenode), lane));
                join(watching, link.namenodes.ask_arbiters_when_lost(link.host_of(lane), &link.network)).await;
            }));
            *search = Arc::downgrade(&task);
            // Or each of a run of slow calls would ask every namenode anew.
            let (lingering, linger) = (task.clone(), host.sleep(AWAIT_REIGN_TIME));
            host.detach(async move {
                linger.await;
                drop(lingering);
            });
            task
        })
    }
}

impl Link {
    /// When to give up on a call, unless that time has come. Each answer to another call gives it its time anew.
    fn deadline_ahead(&self, began: Instant, first_deadline: Instant) -> Option<Instant> {
        let allowed = first_deadline - began;
        let renewed = self.last_served.lock().map_or(began, |served| served.max(began)) + allowed;
        let end = match &self.outages {
            Some(outages) => renewed.max(outages.latest(self.host.now()) + allowed),
            None => renewed.min(began + allowed * self.stretch),
        };
        let end = self.host.postponed(end, allowed);
        (self.host.now() < end).then_some(end)
    }

    fn host_of(&self, lane: CallPriority) -> &Host {
        if lane == CallPriority::Vital { &self.vital_host } else { &self.host }
    }

    fn route(&self, NamenodeAddress { name, addr, .. }: &NamenodeAddress) -> Arc<Route> {
        let new = || {
            let lanes = [(&self.host, self.network.clone()), (&self.vital_host, vital(&self.network))];
            let channels = lanes.map(|(host, network)| Channel::new(host, &network, addr, Role::Namenode));
            Arc::new(Route { name: *name, channels })
        };
        self.routes.lock().entry(*name).or_insert_with(new).clone()
    }

    fn route_by_name(&self, name: NodeName) -> Option<Arc<Route>> {
        let used = self.routes.lock().get(&name).cloned();
        used.or_else(|| self.namenodes.addresses().iter().find(|it| it.name == name).map(|it| self.route(it)))
    }

    /// Keeps asking one namenode whether it has become the coordinator.
    async fn watch(&self, route: Arc<Route>, lane: CallPriority) {
        let (name, channel) = (route.name, &route.channels[lane as usize]);
        let mut failed = 0;
        loop {
            let after = self.known.lock().reign;
            let wait = if channel.loses_no_calls() { AWAIT_REIGN_TIME_MAX } else { AWAIT_REIGN_TIME };
            let request = Request::AwaitReign {
                after,
                wait_ms: wait.as_millis() as u32,
                list_version: Some(self.namenodes.version()),
            };
            let answer = channel.long_poll(&request, wait * 2, self.stalled_calls.until_any()).await;
            self.namenodes.note_poll(name, &answer);
            match answer {
                Ok(Ok(Response::Reigning(reign))) => {
                    let mut known = self.known.lock();
                    if reign > known.reign {
                        *known = KnownCoordinator { reign, coordinator: Some(route.clone()), trouble: None };
                        self.moved.notify_waiters();
                    }
                }
                Ok(_) => failed = 0,
                Err(error) => {
                    let trouble = format!("no coordinator was found (namenode {name} at {}: {error})", channel.addr());
                    self.known.lock().trouble = Some(trouble);
                    let coordinator = self.known.lock().coordinator.as_ref().map(|route| route.name);
                    let host = self.host_of(lane);
                    if coordinator.is_none() || error == CallError::TimedOut {
                        host.sleep(backoff::pause(host, BACKOFF_START + failed)).await;
                    } else {
                        host.sleep(redial_gap(host)).await;
                        if coordinator != Some(name) {
                            _ = host.timeout(REDIAL_GAP_WHILE_SERVED, self.stalled_calls.until_any()).await;
                        }
                    }
                    failed += 1;
                }
            }
        }
    }
}

fn redial_gap(host: &Host) -> Duration {
    REDIAL_GAP_MIN + backoff::pause(host, u32::MAX)
}
