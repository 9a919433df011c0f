//! Admission control: an adaptive limit on the requests under way, and a fair queue in front of it.
//!
//! Behind this point every queue is first come, first served: the threads', the sequencer's and the replicas'. So they are
//! kept short, and the excess waits here, where it holds no snapshot and can be put in order. People go first, then work
//! that is open, then new work, and within each class the users take turns. Liveness never waits here at all.
//!
//! Turns are of no use while no permit comes back, and one user's may all be in one slow batch. So there are a few *spare*
//! permits beyond the limit, for users who hold none.
//!
//! A request that is turned away has not been begun, so that is no different from its being lost on the way.

mod fair_queue;

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use pactfs_host::{Host, Instant, Task};
use pactfs_net::Caller;
use pactfs_replica::Leadership;
use pactfs_types::coordinator::{Execute, Refusal, Request, Start};
use pactfs_types::figures::Admitting;
use pactfs_types::{Error, Role};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};

use self::fair_queue::FairQueue;

/// How often the limit is set anew, and the queue is looked through for those who have waited too long.
const ROUND: Duration = Duration::from_millis(100);
/// A read waits for the reign to be confirmed, and a commit for the members. So the target is longer by this many round trips to them.
const ROUND_TRIPS_ALLOWED: u32 = 4;
/// A request that has waited this long is told to come back. It is less than the time after which it may be sent again.
pub(crate) const WAIT_MAX: Duration = Duration::from_secs(2);
/// `status` calls it overload when requests have waited this long.
const OVERLOAD_WAIT: Duration = Duration::from_millis(250);
/// Few beside the least limit, so that a crowd of users is held back as one user is.
const SPARES_MAX: usize = 16;

/// The hash of a user's name. Two who share one only share their claim to a spare permit.
type UserHash = u64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ArrivalLane {
    Ordinary,
    Vital,
}

/// In order of priority. The first three index [`AdmissionState::queues`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    Person,
    /// It brings work to an end, or goes on with what holds a snapshot already.
    OpenWork,
    NewWork,
    /// Not queued.
    Liveness,
}

impl Class {
    pub fn of(role: Role, request: &Request, lane: ArrivalLane) -> Result<Self, Error> {
        let is_vital = matches!(request, Request::Renew(_) | Request::Status | Request::AwaitReign { .. });
        Ok(match (lane, role, request) {
            (ArrivalLane::Vital, Role::Namenode | Role::Datanode | Role::Scheduler, _) => Self::Liveness,
            (ArrivalLane::Vital, ..) if is_vital => Self::Liveness,
            (ArrivalLane::Vital, ..) => return Err(Error::denied("this connection is only for renewals and status")),
            (_, Role::User | Role::Admin | Role::Mount | Role::Gateway, _) => Self::Person,
            (_, Role::Scheduler, _)
            | (_, _, Request::Execute(Execute { commit: true, .. } | Execute { start: Start::Granted(_), .. })) => {
                Self::OpenWork
            }
            _ => Self::NewWork,
        })
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Applicant<'a> {
    pub class: Class,
    pub caller: &'a Caller,
}

/// Past overload only as many are let in as can be served in `service_time`, within the two limits.
#[derive(Clone, Copy)]
pub(crate) struct ServiceTarget {
    service_time: Duration,
    limit_min: usize,
    /// Where it starts, and where it slowly returns to while it is not reached.
    limit_at_rest: usize,
    limit_max: usize,
}

impl ServiceTarget {
    /// Commits mostly wait for disks. If those are slow, a lower limit would make batches small and nothing quicker.
    pub fn of_commits(limit_max: usize) -> Self {
        let (limit_min, limit_at_rest) = (limit_max.div_ceil(8), limit_max.div_ceil(4));
        Self { service_time: Duration::from_millis(30), limit_min, limit_at_rest, limit_max }
    }

    /// Reads mostly wait for the threads, and every other request then waits as long at each of its several steps.
    pub fn of_reads(limit_max: usize) -> Self {
        let (limit_min, limit_at_rest) = (limit_max.div_ceil(64), limit_max.div_ceil(32));
        Self { service_time: Duration::from_millis(5), limit_min, limit_at_rest, limit_max }
    }
}

pub(crate) struct Admission {
    host: Host,
    target: ServiceTarget,
    state: Mutex<AdmissionState>,
}

#[derive(Default)]
struct AdmissionState {
    limit: usize,
    /// Without the spares, so that those take nothing from the queues.
    under_way: usize,
    spares_under_way: usize,
    /// How many permits of either kind each user holds, if any.
    held: FxHashMap<UserHash, usize>,
    /// The last two that were measured. The shorter counts, since one late answer would let a flood in.
    round_trips: [Duration; 2],
    timings: u64,
    queues: [FairQueue<Waiter>; 3],
    /// Counts the permits that have gone to the queues.
    turn: u32,
    this_round: RoundCounts,
    last_round: RoundCounts,
    figures: Admitting,
}

#[derive(Default)]
struct RoundCounts {
    queued: u32,
    served: u32,
    service_time: Duration,
    longest_wait: Duration,
}

struct Waiter {
    since: Instant,
    user: UserHash,
    caller: Caller,
    /// Dropped to turn it away.
    admit: oneshot::Sender<Permit>,
}

/// Leave to run one request. Its holder must wait for nothing but the processor and the replicas.
pub(crate) struct Permit {
    admission: Arc<Admission>,
    given: Instant,
    user: UserHash,
    is_spare: bool,
}

impl Admission {
    pub fn new(host: &Host, target: ServiceTarget) -> Arc<Self> {
        let state = Mutex::new(AdmissionState { limit: target.limit_at_rest, ..AdmissionState::default() });
        Arc::new(Self { host: host.clone(), target, state })
    }

    /// Waits for the turn of a request that is made for `user`.
    pub async fn admit(
        self: &Arc<Self>,
        Applicant { class, caller }: Applicant<'_>,
        user: &str,
    ) -> Result<Permit, Refusal> {
        let (now, hash) = (self.host.now(), FxBuildHasher.hash_one(user));
        let admitted = {
            let mut state = self.state.lock();
            let has_room = class == Class::Liveness || (state.under_way < state.limit && state.figures.waiting == 0);
            if has_room || (state.spares_under_way < SPARES_MAX && !state.held.contains_key(&hash)) {
                let is_spare = !has_room;
                state.take(hash, is_spare);
                return Ok(Permit { admission: self.clone(), given: now, user: hash, is_spare });
            }
            let (admit, admitted) = oneshot::channel();
            state.queues[class as usize].push(user, Waiter { since: now, user: hash, caller: caller.clone(), admit });
            state.figures.waiting += 1;
            state.this_round.queued += 1;
            admitted
        };
        admitted.await.map_err(|oneshot::Canceled| Refusal::Busy("the coordinator is overloaded".into()))
    }

    /// The returned task must run for as long as requests are admitted.
    pub fn start_shedding(self: &Arc<Self>) -> Task {
        let this = self.clone();
        self.host.spawn(async move {
            loop {
                let began = this.host.now();
                this.host.sleep(ROUND).await;
                this.end_round(began, this.host.now());
            }
        })
    }

    /// Keeps a slow network from being taken for overload. It runs on the vital threads, where the load does not delay it.
    pub fn start_timing_round_trips(host: &Host, admissions: [Arc<Self>; 2], leadership: Leadership) -> Task {
        let clock = host.clone();
        host.spawn(async move {
            loop {
                clock.sleep(ROUND).await;
                let began = clock.now();
                if admissions.iter().any(|it| it.wants_round_trip()) && leadership.confirm().await.is_ok() {
                    admissions.iter().for_each(|it| it.note_round_trip(clock.now() - began));
                }
            }
        })
    }

    /// It is timed in advance, since the first burst may be over in a few rounds, and again whenever the limit may matter.
    fn wants_round_trip(&self) -> bool {
        let state = self.state.lock();
        state.timings < 2 || state.last_round.queued > 0 || state.last_round.served as usize >= self.target.limit_min
    }

    fn note_round_trip(&self, took: Duration) {
        let mut state = self.state.lock();
        (state.round_trips, state.timings) = ([state.round_trips[1], took], state.timings + 1);
    }

    pub fn figures(&self) -> Admitting {
        self.state.lock().figures
    }

    pub fn is_overloaded(&self) -> bool {
        self.state.lock().last_round.longest_wait >= OVERLOAD_WAIT
    }

    fn end_round(self: &Arc<Self>, began: Instant, now: Instant) {
        let (mut state, mut shed) = (self.state.lock(), Vec::new());
        for queue in &mut state.queues {
            queue.take_due(|waiter| now - waiter.since >= WAIT_MAX, &mut shed);
        }
        shed.iter().for_each(|waiter| state.end_wait(waiter, now));
        state.figures.shed += shed.len() as u64;

        state.last_round = std::mem::take(&mut state.this_round);
        let RoundCounts { served, service_time, queued, .. } = state.last_round;
        let target = self.target.service_time + state.round_trips[0].min(state.round_trips[1]) * ROUND_TRIPS_ALLOWED;
        let limit = if service_time > target * served {
            // By Little's law, so many at once are served in the time that we aim at.
            (f64::from(served) * target.div_duration_f64(now - began)) as usize
        } else if queued == 0 {
            // Under a high limit a flood may never reach it, and queue unread in the sockets instead, where nobody has priority.
            state.limit - state.limit.saturating_sub(self.target.limit_at_rest) / 16
        } else if service_time * 2 > target * served {
            state.limit + state.limit.div_ceil(4)
        } else {
            state.limit * 2
        };
        // One slow sync is not overload, so it falls by steps too.
        state.limit = limit.max(state.limit * 2 / 3).clamp(self.target.limit_min, self.target.limit_max);
        drop(state);
        self.fill(now);
    }

    /// Gives every free permit to a request that waits.
    fn fill(self: &Arc<Self>, now: Instant) {
        loop {
            let Some(waiter) = self.state.lock().next(now) else { return };
            self.let_in(waiter, now);
        }
    }

    /// Call it outside the lock, since a permit that nobody takes is dropped.
    fn let_in(self: &Arc<Self>, Waiter { user, admit, .. }: Waiter, now: Instant) {
        _ = admit.send(Permit { admission: self.clone(), given: now, user, is_spare: false });
    }
}

impl AdmissionState {
    fn take(&mut self, user: UserHash, is_spare: bool) {
        *(if is_spare { &mut self.spares_under_way } else { &mut self.under_way }) += 1;
        *self.held.entry(user).or_default() += 1;
    }

    fn give_back(&mut self, user: UserHash, is_spare: bool) {
        *(if is_spare { &mut self.spares_under_way } else { &mut self.under_way }) -= 1;
        let held = self.held.get_mut(&user).expect("its permit was counted");
        *held -= 1;
        if *held == 0 {
            self.held.remove(&user);
        }
    }

    /// Takes a permit for the request whose turn it is, if there are both.
    fn next(&mut self, now: Instant) -> Option<Waiter> {
        while self.under_way < self.limit && self.figures.waiting > 0 {
            // Each class leaves one turn in four to those below it, so that a flood from above slows them and stops none.
            self.turn = self.turn.wrapping_add(1);
            let first = (self.turn.trailing_zeros() as usize / 2).min(self.queues.len() - 1);
            let waiter = (first..self.queues.len()).chain(0..first).find_map(|class| self.queues[class].pop())?;
            self.end_wait(&waiter, now);
            if waiter.caller.has_gone() || waiter.admit.is_canceled() {
                self.figures.abandoned += 1;
                continue;
            }
            self.take(waiter.user, false);
            return Some(waiter);
        }
        None
    }

    fn end_wait(&mut self, waiter: &Waiter, now: Instant) {
        let waited = now - waiter.since;
        self.figures.waiting -= 1;
        self.figures.waited_us += waited.as_micros() as u64;
        self.this_round.longest_wait = self.this_round.longest_wait.max(waited);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let (admission, now) = (&self.admission, self.admission.host.now());
        let mut state = admission.state.lock();
        state.give_back(self.user, self.is_spare);
        state.this_round.served += 1;
        state.this_round.service_time += now - self.given;
        let next = state.next(now);
        drop(state);
        if let Some(waiter) = next {
            admission.let_in(waiter, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{BoxFuture, FutureExt};

    use super::*;

    type Application = BoxFuture<'static, Result<Permit, Refusal>>;

    fn apply(admission: &Arc<Admission>, class: Class, user: &str) -> Application {
        let (admission, user) = (admission.clone(), user.to_owned());
        async move { admission.admit(Applicant { class, caller: &Caller::default() }, &user).await }.boxed()
    }

    fn queued(admission: &Arc<Admission>, class: Class, user: &str) -> Application {
        let mut application = apply(admission, class, user);
        assert!((&mut application).now_or_never().is_none());
        application
    }

    #[tokio::test]
    async fn liveness_never_waits_and_the_classes_go_in_order_without_starving_the_last() {
        let admission = Admission::new(&Host::current(), ServiceTarget::of_commits(1));
        let mut permit = apply(&admission, Class::NewWork, "ann").await.unwrap();
        let classes = [Class::NewWork, Class::OpenWork, Class::Person].into_iter().flat_map(|class| [class; 16]);
        let mut waiting = Vec::from_iter(classes.map(|class| (class, queued(&admission, class, "ann"))));
        drop(apply(&admission, Class::Liveness, "sched1").now_or_never().unwrap().unwrap());

        let mut order = String::new();
        for _ in 0..16 {
            drop(permit);
            let mut admitted =
                waiting.iter_mut().enumerate().filter_map(|(at, it)| Some((at, (&mut it.1).now_or_never()?)));
            let (at, next) = admitted.next().unwrap();
            permit = next.unwrap();
            order += &format!("{:?}", waiting.remove(at).0)[..1];
        }
        assert_eq!(order, "PPPOPPPOPPPOPPPN");
    }

    #[tokio::test]
    async fn a_request_is_shed_for_the_time_that_it_has_waited_and_not_for_the_length_of_the_queue() {
        let (host, admission) = (Host::current(), Admission::new(&Host::current(), ServiceTarget::of_commits(1)));
        let (began, _permit) = (host.now(), apply(&admission, Class::Person, "ann").await.unwrap());
        let waiting = Vec::from_iter((0..1000).map(|_| queued(&admission, Class::Person, "ann")));
        admission.end_round(began, began + ROUND);
        assert_eq!((admission.figures().waiting, admission.is_overloaded()), (1000, false));
        admission.end_round(began, host.now() + WAIT_MAX);
        assert_eq!((admission.figures().shed, admission.is_overloaded()), (1000, true));
        assert!(waiting.into_iter().all(|it| matches!(it.now_or_never(), Some(Err(Refusal::Busy(_))))));
    }

    #[tokio::test]
    async fn a_few_users_who_hold_no_permit_do_not_wait_for_anothers_and_take_none_from_the_queue() {
        let admission = Admission::new(&Host::current(), ServiceTarget::of_commits(1));
        let at_once = |user: &str| apply(&admission, Class::Person, user).now_or_never().expect("it waits").unwrap();
        let (eves, eves_next) = (at_once("eve"), queued(&admission, Class::Person, "eve"));
        drop(at_once("ada"));
        let adas = at_once("ada");
        let adas_next = queued(&admission, Class::Person, "ada");
        let others = Vec::from_iter((1..SPARES_MAX).map(|nth| at_once(&format!("user{nth}"))));
        let one_too_many = queued(&admission, Class::Person, "bob");

        drop(eves);
        for waiting in [eves_next, adas_next, one_too_many] {
            waiting.now_or_never().unwrap().unwrap();
        }
        drop((adas, others));
        let state = admission.state.lock();
        assert_eq!((state.under_way, state.spares_under_way, state.held.len()), (0, 0, 0));
    }

    /// After many rounds that have each served so many, and left some waiting.
    fn limit_after(admission: &Arc<Admission>, served: u32, each: Duration) -> usize {
        for _ in 0..20 {
            admission.state.lock().this_round =
                RoundCounts { served, service_time: each * served, queued: 1, ..RoundCounts::default() };
            admission.end_round(Instant::default(), Instant(ROUND));
        }
        admission.state.lock().limit
    }

    #[tokio::test]
    async fn few_reads_are_let_in_when_they_wait_for_threads_and_many_when_they_wait_for_the_network() {
        let (admission, each) =
            (Admission::new(&Host::current(), ServiceTarget::of_reads(4096)), Duration::from_millis(12));
        assert_eq!(limit_after(&admission, 3000, each), 150);
        admission.note_round_trip(each / 2);
        assert_eq!(limit_after(&admission, 3000, each), 150, "one late answer is not a slow network");
        admission.note_round_trip(each / 2);
        assert_eq!(limit_after(&admission, 3000, each), 4096);
        (0..100).for_each(|_| admission.end_round(Instant::default(), Instant(ROUND)));
        assert!(admission.state.lock().limit < 150);
    }

    #[tokio::test]
    async fn round_trips_are_timed_at_first_and_while_requests_queue_however_few_are_served() {
        let admission = Admission::new(&Host::current(), ServiceTarget::of_reads(4096));
        for _ in 0..2 {
            assert!(admission.wants_round_trip());
            admission.note_round_trip(Duration::ZERO);
        }
        assert!(!admission.wants_round_trip());
        limit_after(&admission, 1, ROUND);
        assert!(admission.wants_round_trip());
    }

    #[tokio::test]
    async fn the_limit_falls_while_service_is_slow_and_rises_again() {
        let admission = Admission::new(&Host::current(), ServiceTarget::of_commits(2048));
        let limit_after = |served, each| limit_after(&admission, served, each);
        assert_eq!(limit_after(2000, Duration::from_millis(20)), 2048);
        assert_eq!(limit_after(2000, ROUND), 600);
        assert_eq!(limit_after(10, ROUND), 256);
        assert_eq!(limit_after(2000, Duration::from_millis(5)), 2048);
    }
}
