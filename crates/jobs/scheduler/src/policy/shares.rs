//! Hierarchical fair sharing: between queues, then between a queue's users, and then between each user's jobs.
//!
//! A queue of a larger priority always goes first. Otherwise it is dominant resource fairness: a share is measured in
//! whichever of cores and memory it holds the larger part of, and whoever has the smallest is served next. A queue's is
//! divided by its weight. All who have something to start are kept in that order, so choosing one scans nothing.
//!
//! For example, the cluster has 100 cores and 400 GiB. Ann holds 10 cores and 200 GiB, which is half of the memory and
//! so counts as 50 slots. Bob holds 30 cores and 30 GiB, which counts as 30. Bob is served next, though he has more
//! cores.
//!
//! Among one user's jobs, one that shuffles or runs its setup *leads*, and has four times the weight. This is critical-path
//! scheduling: its reduces then run beside the other jobs, and not alone after them.
//!
//! A queue or a user is also charged half of what it has held in recent hours, as a moving average. If Ann has long had
//! all 100 slots when Bob comes, she keeps 25 and he gets 75, and they then drift towards 50 each. A new scheduler
//! remembers nothing of that.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_job_api::Resources;
use pactfs_job_api::job::JobId;
use pactfs_job_api::queues::{DEFAULT_QUEUE, Hosts, Queue, QueueStatus, WEIGHT_MAX};
use pactfs_types::NodeName;
use rustc_hash::FxHashMap;

use crate::scripts::lines::LineId;

const HALF_LIFE: Duration = Duration::from_secs(6 * 3600);
const SAMPLING_GAP: Duration = Duration::from_secs(10);
/// A user with no work is forgotten once their average has fallen below this many slots.
const RECENT_SLOTS_MIN: f64 = 0.001;
const LEADING_WEIGHT: u32 = 4;

/// What slots are given to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Claimant {
    Job(JobId),
    Scripts(LineId),
}

/// A limit on the cores of a queue, or on those of each of its users.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cap {
    Queue,
    User,
}

pub(crate) struct Shares {
    /// What all workers have.
    total: Resources,
    queues: BTreeMap<Arc<str>, QueueShare>,
    users: FxHashMap<Arc<str>, UserSlots>,
    claimants: FxHashMap<Claimant, ClaimantShare>,
    /// The queues that have a user in their own `line`.
    line: BTreeSet<(QueueRank, Arc<str>)>,
    turns: u64,
    sampled: Option<Instant>,
    has_many_priorities: bool,
    /// Each worker that has enrolled in this term, with its machine.
    machines: BTreeMap<NodeName, String>,
}

/// The priority, the share for each unit of weight, and the turn.
type QueueRank = (Reverse<i32>, u64, u64);

/// A place in the line for slots. The least goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ShareRank {
    /// The dominant share, as that part of the cluster's slots, and the charge for recent use.
    pub slots: u32,
    /// When it arrived, or last took or freed a slot. So equals take turns, and none starves.
    turn: u64,
}

/// How badly a job wants a slot, compared with its user's other jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// To recompute lost runs, which its reduces wait for.
    Urgent,
    Ordinary,
}

/// A claimant that wants a slot.
#[derive(Clone, Copy)]
pub(crate) struct SlotClaim<'a> {
    pub claimant: Claimant,
    pub rank: ShareRank,
    pub user: &'a str,
    pub user_rank: ShareRank,
    pub queue: &'a str,
    pub priority: i32,
}

/// What a user runs, in all queues.
#[derive(Default)]
pub(crate) struct UserSlots {
    /// Attempts that hold workers' slots.
    pub in_slots: u32,
    /// Attempts that run beyond them.
    pub in_spare_slots: u32,
    /// When `in_slots` last fell, or else when the user arrived.
    pub last_in_slot: Instant,
    claimants: u32,
}

#[derive(Default)]
struct QueueShare {
    settings: Queue,
    /// Those that its `hosts` name, if it has any.
    workers: Option<BTreeSet<NodeName>>,
    share: ResourceShare,
    users: FxHashMap<Arc<str>, UserShare>,
    /// The users who have a claimant in their own `line`.
    line: BTreeSet<(ShareRank, Arc<str>)>,
}

/// A user's part of one queue.
#[derive(Default)]
struct UserShare {
    share: ResourceShare,
    claimants: u32,
    line: BTreeSet<(Urgency, ShareRank, Claimant)>,
}

struct ClaimantShare {
    queue: Arc<str>,
    user: Arc<str>,
    share: ResourceShare,
    want: Option<Urgency>,
    is_leading: bool,
}

#[derive(Default)]
struct ResourceShare {
    held: Resources,
    /// The part of that which scripts have only reserved.
    reserved_cores: u32,
    /// Whether something wide waits for room under its cap, which therefore has none for others.
    is_cap_held: bool,
    /// The moving average of its dominant share. A claimant's stays 0.
    recent_slots: f64,
    rank: ShareRank,
}

impl Claimant {
    pub fn job(self) -> Option<JobId> {
        match self {
            Self::Job(id) => Some(id),
            Self::Scripts(_) => None,
        }
    }
}

impl From<JobId> for Claimant {
    fn from(id: JobId) -> Self {
        Self::Job(id)
    }
}

impl From<LineId> for Claimant {
    fn from(id: LineId) -> Self {
        Self::Scripts(id)
    }
}

impl Default for Shares {
    fn default() -> Self {
        let (total, users, claimants, line, turns, sampled, has_many_priorities, machines) = Default::default();
        let queues = BTreeMap::from([(DEFAULT_QUEUE.into(), QueueShare::default())]);
        Self { total, queues, users, claimants, line, turns, sampled, has_many_priorities, machines }
    }
}

/// Queues.
impl Shares {
    pub fn set_queue(&mut self, name: &str, settings: Queue) {
        let queue = self.queues.entry(name.into()).or_default();
        queue.workers = settings.hosts.as_ref().map(|_| BTreeSet::new());
        queue.settings = settings;
        queue.review_workers(self.machines.iter());
        self.review_priorities();
        self.rank_afresh();
    }

    pub fn note_worker(&mut self, name: NodeName, machine: &str) {
        self.machines.insert(name, machine.to_owned());
        self.queues.values_mut().for_each(|queue| queue.review_workers(self.machines.range(name..=name)));
    }

    /// The only workers that its queue may use, unless that may use all.
    pub fn workers_for(&self, claimant: impl Into<Claimant>) -> Option<&BTreeSet<NodeName>> {
        self.queue_of(claimant.into()).workers.as_ref()
    }

    pub fn may_use(&self, queue: &str, worker: NodeName) -> bool {
        self.queues.get(queue).and_then(|queue| queue.workers.as_ref()).is_none_or(|only| only.contains(&worker))
    }

    /// One that must stay only loses its settings.
    pub fn remove_queue(&mut self, name: &str) {
        if name == DEFAULT_QUEUE || self.has_work(name) {
            self.set_queue(name, Queue::default());
        } else {
            self.queues.remove(name);
        }
    }

    /// Whether the work that there is, running or not, differs in priority.
    pub fn has_many_priorities(&self) -> bool {
        self.has_many_priorities
    }

    fn review_priorities(&mut self) {
        let mut all = self.queues.iter().filter(|(name, _)| self.has_work(name)).map(|(_, it)| it.settings.priority);
        self.has_many_priorities = all.next().is_some_and(|first| all.any(|other| other != first));
    }

    pub fn has_work(&self, queue: &str) -> bool {
        self.queues.get(queue).is_some_and(|queue| queue.users.values().any(|user| user.claimants > 0))
    }

    pub fn queue(&self, name: &str) -> Option<&Queue> {
        self.queues.get(name).map(|queue| &queue.settings)
    }

    /// The highest first. `waiting` says how many tasks a claimant has yet to start.
    pub fn queues(&self, waiting: impl Fn(Claimant) -> u32) -> Vec<QueueStatus> {
        let mut tasks_waiting = FxHashMap::<&str, u64>::default();
        for (&claimant, share) in &self.claimants {
            *tasks_waiting.entry(&share.queue).or_default() += u64::from(waiting(claimant));
        }
        let mut all = Vec::from_iter(self.queues.iter().map(|(name, queue)| QueueStatus {
            name: name.to_string(),
            settings: queue.settings.clone(),
            slots: queue.share.cores_in_use(),
            recent_slots: queue.share.recent_slots.round() as u32,
            tasks_waiting: tasks_waiting.get(&**name).copied().unwrap_or_default(),
            workers: queue.workers.as_ref().map(|workers| workers.iter().copied().collect()),
        }));
        all.sort_by_key(|queue| Reverse(queue.settings.priority));
        all
    }

    pub fn priority(&self, claimant: impl Into<Claimant>) -> i32 {
        self.queue_of(claimant.into()).settings.priority
    }

    /// How many more cores its queue may hold.
    pub fn cores_left(&self, claimant: impl Into<Claimant>) -> u32 {
        self.queue_of(claimant.into()).cores_left()
    }

    /// How many more cores its user may hold in its queue.
    pub fn users_cores_left(&self, claimant: impl Into<Claimant>) -> u32 {
        let ClaimantShare { queue, user, .. } = &self.claimants[&claimant.into()];
        self.queues[queue].cores_left_to(user)
    }

    pub fn is_within_cap(&self, claimant: impl Into<Claimant>, needs: Resources) -> bool {
        let ClaimantShare { queue, user, .. } = &self.claimants[&claimant.into()];
        let queue = &self.queues[queue];
        needs.cores <= queue.cores_left().min(queue.cores_left_to(user))
    }

    /// The cap that it would pass beside what runs now, whatever has been reserved.
    pub fn cap_in_use(&self, claimant: impl Into<Claimant>, needs: Resources) -> Option<Cap> {
        let ClaimantShare { queue, user, .. } = &self.claimants[&claimant.into()];
        [Cap::User, Cap::Queue].into_iter().find(|&cap| needs.cores > self.queues[queue].idle_cores(cap, user))
    }

    pub fn cores_max(&self, claimant: impl Into<Claimant>, cap: Cap) -> u32 {
        let ClaimantShare { queue, user, .. } = &self.claimants[&claimant.into()];
        self.queues[queue].under(cap, user).0.unwrap_or(u32::MAX)
    }

    /// Whether `other` counts against that cap of `claimant`. Either may have gone.
    pub fn is_under(&self, cap: Cap, claimant: Claimant, other: Claimant) -> bool {
        let both = self.claimants.get(&claimant).zip(self.claimants.get(&other));
        both.is_some_and(|(one, other)| one.queue == other.queue && (cap == Cap::Queue || one.user == other.user))
    }

    /// Whether that cap is large enough, and has room that others might take, none of whom is urgent.
    pub fn is_worth_holding(&self, claimant: Claimant, cap: Cap, needs: Resources) -> bool {
        let cores_left = if cap == Cap::Queue { self.cores_left(claimant) } else { self.users_cores_left(claimant) };
        let is_urgent = |user: &UserShare| user.line.first().is_some_and(|&(want, ..)| want == Urgency::Urgent);
        cores_left > 0
            && [Cap::Queue, Cap::User].into_iter().all(|cap| needs.cores <= self.cores_max(claimant, cap))
            && !self.queue_of(claimant).users.values().any(is_urgent)
    }

    pub fn hold_cap(&mut self, claimant: Claimant, cap: Cap) {
        let ClaimantShare { queue, user, .. } = &self.claimants[&claimant];
        let queue = self.queues.get_mut(queue).expect("a queue outlasts its work");
        let user = queue.users.get_mut(user).expect("admitted with the claimant");
        (if cap == Cap::Queue { &mut queue.share } else { &mut user.share }).is_cap_held = true;
    }

    pub fn release_caps(&mut self) {
        for queue in self.queues.values_mut() {
            let shares = queue.users.values_mut().map(|user| &mut user.share).chain([&mut queue.share]);
            shares.for_each(|share| share.is_cap_held = false);
        }
    }

    fn queue_of(&self, claimant: Claimant) -> &QueueShare {
        &self.queues[&self.claimants[&claimant].queue]
    }
}

/// Claimants.
impl Shares {
    /// A queue that has just been removed comes back, with the default settings.
    pub fn admit(&mut self, claimant: impl Into<Claimant>, user: &str, queue: &str, now: Instant) {
        self.turns += 1;
        let (user, queue) = (Arc::<str>::from(user), Arc::<str>::from(queue));
        let newcomer = || ResourceShare { rank: ShareRank { slots: 0, turn: self.turns }, ..ResourceShare::default() };
        let arrival = || UserShare { share: newcomer(), ..UserShare::default() };
        self.queues.entry(queue.clone()).or_default().users.entry(user.clone()).or_insert_with(arrival).claimants += 1;
        self.users.entry(user.clone()).or_insert(UserSlots { last_in_slot: now, ..UserSlots::default() }).claimants +=
            1;
        self.claimants
            .insert(claimant.into(), ClaimantShare { queue, user, share: newcomer(), want: None, is_leading: false });
        self.review_priorities();
    }

    pub fn has(&self, claimant: Claimant) -> bool {
        self.claimants.contains_key(&claimant)
    }

    /// It must hold nothing.
    pub fn remove(&mut self, claimant: impl Into<Claimant>) {
        let claimant = claimant.into();
        self.set_want(claimant, None);
        let Some(ClaimantShare { queue, user: name, .. }) = self.claimants.remove(&claimant) else { return };
        let in_queue = self.queues.get_mut(&queue).and_then(|queue| queue.users.get_mut(&name));
        in_queue.expect("admitted with the claimant").claimants -= 1;
        let user = self.users.get_mut(&name).expect("admitted with the claimant");
        user.claimants -= 1;
        if user.claimants == 0 {
            self.users.remove(&name);
        }
        self.review_priorities();
    }

    pub fn set_total(&mut self, total: Resources) {
        if std::mem::replace(&mut self.total, total) != total {
            self.rank_afresh();
        }
    }

    /// Now and then adds what each queue and user holds to its moving average.
    pub fn note_time(&mut self, now: Instant) {
        let elapsed = now - *self.sampled.get_or_insert(now);
        if elapsed < SAMPLING_GAP {
            return;
        }
        self.sampled = Some(now);
        let kept = 0.5_f64.powf(elapsed.div_duration_f64(HALF_LIFE));
        for queue in self.queues.values_mut() {
            for share in queue.users.values_mut().map(|user| &mut user.share).chain([&mut queue.share]) {
                let slots = f64::from(dominant_slots(share.held, self.total).min(self.total.cores));
                share.recent_slots = share.recent_slots * kept + slots * (1.0 - kept);
            }
            queue.users.retain(|_, user| user.claimants > 0 || user.share.recent_slots >= RECENT_SLOTS_MIN);
        }
        self.rank_afresh();
    }

    /// Returns whether it had wanted nothing until now.
    pub fn set_want(&mut self, claimant: impl Into<Claimant>, want: Option<Urgency>) -> bool {
        let claimant = claimant.into();
        let Some(former) = self.claimants.get(&claimant).map(|it| it.want).filter(|&former| former != want) else {
            return false;
        };
        self.change(claimant, |_| want, |_| {});
        former.is_none()
    }

    pub fn set_leading(&mut self, claimant: Claimant, is_leading: bool) {
        if let Some(share) = self.claimants.get_mut(&claimant).filter(|it| it.is_leading != is_leading) {
            share.is_leading = is_leading;
            self.change(claimant, |want| want, |_| {});
        }
    }

    /// An attempt has taken a slot.
    pub fn take(&mut self, claimant: impl Into<Claimant>, allowance: Resources, spare: bool) {
        *self.take_turn(claimant.into(), |held| held + allowance).count(spare) += 1;
    }

    pub fn give_back(&mut self, claimant: impl Into<Claimant>, allowance: Resources, spare: bool, now: Instant) {
        let user = self.take_turn(claimant.into(), |held| held - allowance);
        *user.count(spare) -= 1;
        user.last_in_slot = if spare { user.last_in_slot } else { now };
    }

    /// It counts in its share, but does not cost it its turn.
    pub fn reserve(&mut self, claimant: Claimant, needs: Resources) {
        let cores = if claimant.job().is_none() { needs.cores } else { 0 };
        self.change(
            claimant,
            |want| want,
            |it| (it.held, it.reserved_cores) = (it.held + needs, it.reserved_cores + cores),
        );
    }

    pub fn unreserve(&mut self, claimant: Claimant, needs: Resources) {
        let cores = if claimant.job().is_none() { needs.cores } else { 0 };
        self.change(
            claimant,
            |want| want,
            |it| (it.held, it.reserved_cores) = (it.held - needs, it.reserved_cores - cores),
        );
    }

    pub fn held(&self, claimant: impl Into<Claimant>) -> Resources {
        self.claimants[&claimant.into()].share.held
    }

    pub fn user(&self, name: &str) -> &UserSlots {
        &self.users[name]
    }

    /// Those that want a slot, and whose queue is not full, in the order in which they are to be served.
    pub fn claims(&self) -> impl Iterator<Item = SlotClaim<'_>> {
        self.claims_in(|_| true)
    }

    /// Those of the [claims](Self::claims) that may preempt something that runs now.
    pub fn preempting_claims(&self) -> impl Iterator<Item = SlotClaim<'_>> {
        let busy = self.queues.values().filter(|queue| queue.share.held.cores > 0);
        let lowest = busy.map(|queue| queue.settings.priority).min().unwrap_or(i32::MAX);
        self.claims_in(move |queue| queue.preempts && queue.priority > lowest)
    }

    fn claims_in(&self, is_wanted: impl Fn(&Queue) -> bool) -> impl Iterator<Item = SlotClaim<'_>> {
        let queues = self.line.iter().map(|(_, name)| (name, &self.queues[name]));
        let has_room = |queue: &QueueShare| queue.share.cores_in_use() < queue.settings.cores_max.unwrap_or(u32::MAX);
        queues.filter(move |(_, it)| has_room(it) && is_wanted(&it.settings)).flat_map(|(name, queue)| {
            queue.line.iter().filter(|(_, user)| queue.idle_cores(Cap::User, user) > 0).flat_map(
                move |(user_rank, user)| {
                    queue.users[user].line.iter().map(move |&(_, rank, claimant)| SlotClaim {
                        claimant,
                        rank,
                        user,
                        user_rank: *user_rank,
                        queue: name,
                        priority: queue.settings.priority,
                    })
                },
            )
        })
    }

    fn take_turn(&mut self, claimant: Claimant, adjust: impl Fn(Resources) -> Resources) -> &mut UserSlots {
        self.turns += 1;
        let turn = self.turns;
        self.change(claimant, |want| want, |share| (share.held, share.rank.turn) = (adjust(share.held), turn));
        self.users.get_mut(&self.claimants[&claimant].user).expect("admitted with the claimant")
    }

    fn rank_afresh(&mut self) {
        self.line.clear();
        for claimant in Vec::from_iter(self.claimants.keys().copied()) {
            self.change(claimant, |want| want, |_| {});
        }
    }

    /// Takes a claimant, its user and its queue out of their lines, changes all three shares alike, and puts them back
    /// where they then belong.
    fn change(
        &mut self,
        id: Claimant,
        want: impl FnOnce(Option<Urgency>) -> Option<Urgency>,
        change: impl Fn(&mut ResourceShare),
    ) {
        let claimant = self.claimants.get_mut(&id).expect("a claimant outlasts what it runs");
        let queue = self.queues.get_mut(&claimant.queue).expect("a queue outlasts its work");
        self.line.remove(&(queue.rank(), claimant.queue.clone()));
        let user = queue.users.get_mut(&claimant.user).expect("admitted with the claimant");
        queue.line.remove(&(user.share.rank, claimant.user.clone()));
        if let Some(want) = claimant.want {
            user.line.remove(&(want, claimant.share.rank, id));
        }
        claimant.want = want(claimant.want);
        for share in [&mut claimant.share, &mut user.share, &mut queue.share] {
            change(share);
            share.rank.slots = dominant_slots(share.held, self.total).saturating_add((share.recent_slots / 2.0) as u32);
        }
        if claimant.is_leading {
            claimant.share.rank.slots = claimant.share.rank.slots.div_ceil(LEADING_WEIGHT);
        }
        user.line.extend(claimant.want.map(|want| (want, claimant.share.rank, id)));
        if !user.line.is_empty() {
            queue.line.insert((user.share.rank, claimant.user.clone()));
        }
        if !queue.line.is_empty() {
            self.line.insert((queue.rank(), claimant.queue.clone()));
        }
    }
}

impl QueueShare {
    fn rank(&self) -> QueueRank {
        let (ShareRank { slots, turn }, Queue { priority, weight, .. }) = (self.share.rank, &self.settings);
        (Reverse(*priority), u64::from(slots) * u64::from(WEIGHT_MAX) / u64::from(*weight).max(1), turn)
    }

    fn review_workers<'a>(&mut self, machines: impl Iterator<Item = (&'a NodeName, &'a String)>) {
        let Some((workers, Ok(hosts))) = self.workers.as_mut().zip(self.settings.hosts.as_deref().map(Hosts::new))
        else {
            return;
        };
        for (name, machine) in machines {
            _ = if hosts.has(name, machine) { workers.insert(*name) } else { workers.remove(name) };
        }
    }

    fn cores_left_to(&self, user: &str) -> u32 {
        self.users[user].share.cores_left(self.settings.cores_each_user)
    }

    fn cores_left(&self) -> u32 {
        self.share.cores_left(self.settings.cores_max)
    }

    fn idle_cores(&self, cap: Cap, user: &str) -> u32 {
        let (most, share) = self.under(cap, user);
        most.map_or(u32::MAX, |most| most.saturating_sub(share.cores_in_use()))
    }

    /// A cap's size, and what counts against it.
    fn under(&self, cap: Cap, user: &str) -> (Option<u32>, &ResourceShare) {
        match cap {
            Cap::Queue => (self.settings.cores_max, &self.share),
            Cap::User => (self.settings.cores_each_user, &self.users[user].share),
        }
    }
}

impl ResourceShare {
    fn cores_in_use(&self) -> u32 {
        self.held.cores - self.reserved_cores
    }

    fn cores_left(&self, cap: Option<u32>) -> u32 {
        cap.map_or(u32::MAX, |most| if self.is_cap_held { 0 } else { most.saturating_sub(self.held.cores) })
    }
}

impl UserSlots {
    fn count(&mut self, spare: bool) -> &mut u32 {
        if spare { &mut self.in_spare_slots } else { &mut self.in_slots }
    }
}

fn dominant_slots(held: Resources, total: Resources) -> u32 {
    let memory = (u128::from(held.memory_bytes) * u128::from(total.cores)).div_ceil(total.memory_bytes.max(1).into());
    held.cores.max(memory.try_into().unwrap_or(u32::MAX))
}
