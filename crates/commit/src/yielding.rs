//! Slowing commits for a *joiner*, a namenode that is catching up, so that it does.
//!
//! Flat out, a view makes batches about as fast as a store can take them, so a joiner might stay behind for ever, and
//! the loss of a member would then stop service. So in each round the coordinator prepares at most half as much as the
//! joiner has lately learned in one. That costs nothing unless the load is more than half of what the joiner can take.
//!
//! It does not yield to one that is stuck, or so slow that as a member it would be worse than none. A batch that is held
//! back is like one that waits for room in flight, so nothing here bears on safety.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Process;
use crate::context::Context;

/// A joiner that learns this many times slower than we would commit is left to wait for a quieter time.
const SLOWNESS_MAX: u64 = 3;
/// After so many rounds in a row that held batches back, one does not, to show what the load has become.
const HELD_ROUNDS_MAX: u32 = 9;

/// Sizes are weights, in bytes a round.
#[derive(Default)]
pub struct Yielding {
    joiners: BTreeMap<Process, Joiner>,
    round: Round,
    /// What was prepared in the last round that held nothing back, and how many rounds ago that was.
    load: u64,
    held_rounds: u32,
    limit: Option<u64>,
    /// What may be prepared now. A large batch overdraws it.
    allowance: f64,
}

#[derive(Default)]
struct Round {
    age: Duration,
    prepared: u64,
    has_held: bool,
}

#[derive(Clone, Copy)]
struct Joiner {
    learned: u64,
    /// Smoothed, since it learns in pieces. `None` until it has learned something.
    speed: Option<u64>,
}

impl Yielding {
    /// Whether a batch that has waited since `appended_at` may be prepared now. If so it is counted.
    pub fn lets_through(&mut self, weight: usize, appended_at: Duration, cx: &Context) -> bool {
        let is_over_limit = self.limit.is_some() && self.allowance < 0.0;
        self.round.has_held |= is_over_limit;
        if is_over_limit && cx.since(appended_at) < cx.settings.yield_max {
            return false;
        }
        self.round.prepared += weight as u64;
        self.allowance -= weight as f64;
        true
    }

    /// With each joiner comes the total of what it has learned.
    pub fn tick(&mut self, joiners: Vec<(Process, u64)>, passed: Duration, cx: &Context) {
        self.round.age += passed;
        if self.round.age >= cx.settings.yield_round {
            self.end_round(joiners);
        }
        let limit = self.limit.unwrap_or(0) as f64;
        let earned = limit * passed.div_duration_f64(cx.settings.yield_round);
        self.allowance = (self.allowance + earned).clamp(-limit, limit);
    }

    fn end_round(&mut self, joiners: Vec<(Process, u64)>) {
        let round = std::mem::take(&mut self.round);
        (self.load, self.held_rounds) =
            if round.has_held { (self.load, self.held_rounds + 1) } else { (round.prepared, 0) };
        let follow = |(process, learned): (Process, u64)| {
            let speed = self.joiners.get(&process).and_then(|before| before.speed_on_reaching(learned));
            (process, Joiner { learned, speed })
        };
        self.joiners = joiners.into_iter().map(follow).collect();
        let speeds = self.joiners.values().filter_map(|joiner| joiner.speed);
        let slowest = speeds.filter(|speed| *speed > self.load / SLOWNESS_MAX).min();
        self.limit = slowest.filter(|_| self.held_rounds < HELD_ROUNDS_MAX).map(|speed| speed / 2);
        if let Some(limit) = self.limit.filter(|_| self.held_rounds == 1) {
            tracing::info!(load = self.load, limit, "slowing commits for a namenode that is catching up");
        }
    }
}

impl Joiner {
    fn speed_on_reaching(&self, learned: u64) -> Option<u64> {
        let step = learned.saturating_sub(self.learned);
        self.speed.map(|speed| speed.midpoint(step)).or(Some(step)).filter(|speed| *speed > 0)
    }
}
