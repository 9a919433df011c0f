//! The memory of open transactions: one budget, which users share by dynamic thresholds.
//!
//! A user may hold three times what is still free. So one user alone gets three quarters of the budget, the next gets
//! three quarters of the rest, and some is always left. Small transactions have a higher threshold, so that a user's
//! commands go on beside that user's jobs.
//!
//! A request runs only once its transaction has reserved what it is expected to hold afterwards. Otherwise it is *put
//! off*, and its client asks again. No request waits here, where it would hold memory itself, and fill its connection.
//!
//! Waiting alone could deadlock, since those that wait hold memory too. So a transaction can be *evicted*: it keeps its
//! snapshot and loses all else, and its client replays it, as after a failover. [`make_room`] decides whom that befalls.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::TxnId;
use parking_lot::Mutex;

/// How many times the free memory a user may hold, for a large transaction to grow, and for a small one.
const LARGE_THRESHOLD: usize = 3;
const SMALL_THRESHOLD: usize = 7;
const SMALL_BYTES_MAX: usize = 64 << 10;
/// What a transaction is expected to hold after its first request.
const FIRST_BYTES: usize = 1 << 10;
/// A transaction gives way to its user's older ones this many times sooner than to anybody.
const SENIORITY: u32 = 10;

pub(crate) struct Budget {
    bytes_max: usize,
    reserved: AtomicUsize,
    waiting: AtomicUsize,
}

/// One user's part of the budget.
pub(crate) struct Share {
    budget: Arc<Budget>,
    reserved: AtomicUsize,
    reserved_by_large: AtomicUsize,
    /// Younger transactions may not overtake this one, unless they are small.
    first_waiting: Mutex<Option<Age>>,
}

/// The oldest sorts first.
type Age = (Instant, TxnId);

/// One transaction's part of its user's share.
pub(crate) struct Charge {
    share: Arc<Share>,
    age: Age,
    state: Mutex<ChargeState>,
}

#[derive(Default)]
struct ChargeState {
    reserved: usize,
    /// After its last request.
    held: usize,
    /// After its next, if that adds as much as the last one did.
    expected: usize,
    /// It keeps all that it has reserved until a replay has come to this request.
    evicted_at: u32,
    is_waiting: bool,
    last_served: Instant,
}

impl Budget {
    pub fn new(bytes_max: usize) -> Arc<Self> {
        Arc::new(Self { bytes_max, reserved: 0.into(), waiting: 0.into() })
    }

    pub fn new_share(self: &Arc<Self>) -> Arc<Share> {
        let (reserved, reserved_by_large, first_waiting) = Default::default();
        Arc::new(Share { budget: self.clone(), reserved, reserved_by_large, first_waiting })
    }

    /// How many transactions have been put off.
    pub fn waiting(&self) -> usize {
        self.waiting.load(Relaxed)
    }

    fn small_bytes_max(&self) -> usize {
        SMALL_BYTES_MAX.min(self.bytes_max / 64)
    }

    /// All of `bytes` or none, as they make a transaction large or not.
    fn if_large(&self, bytes: usize) -> usize {
        if bytes > self.small_bytes_max() { bytes } else { 0 }
    }
}

/// Some more is reserved than is expected, or a transaction that grows by small steps would wait at each.
fn with_headroom(bytes: usize) -> usize {
    bytes + bytes / 8
}

impl Charge {
    pub fn new(share: Arc<Share>, txn: TxnId, begun: Instant) -> Self {
        let state = ChargeState { expected: FIRST_BYTES, last_served: begun, ..ChargeState::default() };
        Self { share, age: (begun, txn), state: Mutex::new(state) }
    }

    /// Whether its next request may run. One that `ends` it needs no more than it has, unless it has been evicted.
    pub fn admit(&self, ends: bool, now: Instant) -> bool {
        let state = &mut *self.state.lock();
        let wanted = with_headroom(state.expected);
        let would_overtake = || {
            let Share { budget, first_waiting, .. } = &*self.share;
            budget.waiting() > 0 && budget.if_large(wanted) > 0 && first_waiting.lock().is_some_and(|it| it < self.age)
        };
        let is_admitted = state.expected <= state.reserved
            || (ends && state.evicted_at == 0)
            || (!would_overtake() && self.try_reserve(state, wanted));
        self.set_waiting(state, !is_admitted);
        if is_admitted {
            state.last_served = now;
        }
        is_admitted
    }

    /// Notes what it holds after the request of this `number`. False if there is no room for that: it must be evicted.
    pub fn settle(&self, held: usize, number: u32, now: Instant) -> bool {
        let state = &mut *self.state.lock();
        state.expected = held + held.saturating_sub(state.held);
        (state.held, state.last_served) = (held, now);
        if held > with_headroom(state.reserved) + self.share.budget.small_bytes_max() {
            if !self.try_reserve(state, held) {
                return false;
            }
        } else if held > state.reserved {
            self.reserve(state, held);
        }
        if number.saturating_add(1) >= state.evicted_at {
            state.evicted_at = 0;
            self.reserve(state, state.reserved.min(with_headroom(state.expected)));
        }
        true
    }

    /// It has lost the work of so many `requests`. Their replay begins only when there is room for all of it.
    pub fn evicted(&self, requests: u32) {
        let state = &mut *self.state.lock();
        state.expected = state.held.max(state.reserved / 9 * 8);
        (state.held, state.evicted_at) = (0, state.evicted_at.max(requests));
        self.reserve(state, 0);
    }

    /// Reserves what it waits for, if there is room.
    fn grant(&self, now: Instant) -> bool {
        let state = &mut *self.state.lock();
        if state.is_waiting && self.try_reserve(state, with_headroom(state.expected)) {
            state.last_served = now;
            self.set_waiting(state, false);
        }
        !state.is_waiting
    }

    /// Threads that do this at once may together pass the threshold, by one reservation each.
    fn try_reserve(&self, state: &mut ChargeState, bytes: usize) -> bool {
        let Share { budget, reserved, reserved_by_large, .. } = &*self.share;
        let others = reserved.load(Relaxed) - state.reserved;
        let (threshold, rivals) = match budget.if_large(bytes) {
            0 => (SMALL_THRESHOLD, others),
            _ => (LARGE_THRESHOLD, reserved_by_large.load(Relaxed) - budget.if_large(state.reserved)),
        };
        let free = budget.bytes_max.saturating_sub(budget.reserved.load(Relaxed) - state.reserved + bytes);
        // Every user can always run one transaction, whose size has a limit of its own.
        let has_room = rivals == 0 || others + bytes <= free.saturating_mul(threshold);
        if has_room {
            self.reserve(state, bytes);
        }
        has_room
    }

    fn reserve(&self, state: &mut ChargeState, bytes: usize) {
        let Share { budget, reserved, reserved_by_large, .. } = &*self.share;
        let change = |total: &AtomicUsize, from: usize, to: usize| {
            if from != to {
                total.fetch_add(to.wrapping_sub(from), Relaxed);
            }
        };
        change(&budget.reserved, state.reserved, bytes);
        change(reserved, state.reserved, bytes);
        change(reserved_by_large, budget.if_large(state.reserved), budget.if_large(bytes));
        state.reserved = bytes;
    }

    fn set_waiting(&self, state: &mut ChargeState, is_waiting: bool) {
        match (std::mem::replace(&mut state.is_waiting, is_waiting), is_waiting) {
            (false, true) => _ = self.share.budget.waiting.fetch_add(1, Relaxed),
            (true, false) => _ = self.share.budget.waiting.fetch_sub(1, Relaxed),
            _ => {}
        }
    }

    fn is_unserved_for(&self, time: Duration, now: Instant) -> bool {
        let state = self.state.lock();
        state.reserved > 0 && state.last_served + time <= now
    }

    fn is_large(&self) -> bool {
        self.share.budget.if_large(with_headroom(self.state.lock().expected)) > 0
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let state = &mut *self.state.lock();
        self.reserve(state, 0);
        self.set_waiting(state, false);
    }
}

/// Gives memory to those of the `transactions` that wait, the oldest first. `evict` may decline.
///
/// This is wound-wait, with a replay in place of an abort: a transaction evicts its user's youngest, once those have
/// stood still for a moment. So the oldest always gets on. But the oldest may be idle, even because its program waits
/// for a younger one. So whatever has been `idle` for long gives way to anybody.
pub(crate) fn make_room<T>(
    mut transactions: Vec<T>,
    charge_of: impl Fn(&T) -> &Charge,
    evict: impl Fn(&T),
    idle: Duration,
    now: Instant,
) {
    transactions.sort_unstable_by_key(|it| charge_of(it).age);
    // Victims are taken from the end. Evicting a small one gains little.
    let unserved_for = |time, is_eligible: &dyn Fn(&Charge) -> bool| {
        let is_victim = |it: &&T| is_eligible(charge_of(it)) && charge_of(it).is_unserved_for(time, now);
        let mut victims = Vec::from_iter(transactions.iter().filter(is_victim));
        victims.sort_by_cached_key(|it| charge_of(it).is_large());
        victims
    };
    let mut idlers = unserved_for(idle, &|it| !it.state.lock().is_waiting);
    let mut waiters = Vec::from_iter(transactions.iter().map(&charge_of).filter(|it| it.state.lock().is_waiting));
    transactions.iter().for_each(|it| *charge_of(it).share.first_waiting.lock() = None);
    while let Some(share) = waiters.first().map(|first| first.share.clone()) {
        let is_users = |it: &Charge| Arc::ptr_eq(&it.share, &share);
        let mut juniors = unserved_for(idle / SENIORITY, &is_users);
        let mut is_stuck = false;
        for waiter in waiters.extract_if(.., |it| is_users(it)) {
            let is_large = waiter.is_large();
            if is_large && is_stuck {
                continue;
            } else if is_large {
                *share.first_waiting.lock() = Some(waiter.age);
            }
            while !waiter.grant(now) {
                let junior = || std::iter::from_fn(|| juniors.pop()).find(|it| charge_of(it).age > waiter.age);
                let Some(victim) = idlers.pop().or_else(junior) else {
                    is_stuck |= is_large;
                    break;
                };
                evict(victim);
            }
        }
        if !is_stuck {
            *share.first_waiting.lock() = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;
    const IDLE: Duration = Duration::from_secs(20);

    fn at(seconds: u64) -> Instant {
        Instant::default() + Duration::from_secs(seconds)
    }

    fn begin(share: &Arc<Share>, seq: u64) -> Charge {
        Charge::new(share.clone(), TxnId { seq, ..TxnId::default() }, at(0))
    }

    /// As many transactions of a MiB as the user may have.
    fn fill(share: &Arc<Share>) -> Vec<Charge> {
        (0..).map(|seq| begin(share, seq)).take_while(|it| it.admit(false, at(0)) && it.settle(MIB, 0, at(0))).collect()
    }

    fn evicted_at(seconds: u64, all: &[Charge]) -> Vec<u64> {
        let evicted = Mutex::new(Vec::new());
        let evict = |it: &&Charge| {
            it.evicted(1);
            evicted.lock().push(it.age.1.seq);
        };
        make_room(all.iter().collect(), |it| *it, evict, IDLE, at(seconds));
        evicted.into_inner()
    }

    #[test]
    fn each_user_leaves_room_for_the_next_and_for_small_transactions() {
        let budget = Budget::new(64 * MIB);
        let (ada, bob) = (budget.new_share(), budget.new_share());
        let adas = fill(&ada);
        assert!(begin(&ada, 99).admit(false, at(0)));
        assert_eq!((adas.len(), fill(&bob).len()), (48, 12));
        drop(adas);
        assert_eq!((budget.reserved.load(Relaxed), ada.reserved_by_large.load(Relaxed)), (0, 0));
    }

    #[test]
    fn when_all_wait_the_youngest_give_way_to_the_oldest() {
        let budget = Budget::new(8 * MIB);
        let all = fill(&budget.new_share());
        assert!(all.iter().all(|it| !it.admit(false, at(0))));
        assert_eq!(evicted_at(1, &all), [0; 0]);
        assert_eq!(evicted_at(2, &all), [5, 4, 3]);
        assert_eq!(
            Vec::from_iter(all.iter().map(|it| it.admit(false, at(2)))),
            [true, true, false, false, false, false]
        );
        assert!(all[2].admit(true, at(2)), "a commit gives memory back");
        drop(all);
        assert_eq!(budget.waiting(), 0);
    }

    #[test]
    fn an_older_transaction_gives_way_only_once_it_is_idle() {
        let all = fill(&Budget::new(8 * MIB).new_share());
        assert!(!all[5].admit(false, at(0)));
        assert_eq!(evicted_at(19, &all), [0; 0]);
        assert_eq!(evicted_at(20, &all), [4, 3]);
        assert!(all[5].admit(false, at(20)));
    }
}
