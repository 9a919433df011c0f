//! Backpressure for catch-up: the coordinator slows commits so that a *joiner*, a namenode that is behind, can catch
//! up.
//!
//! Flat out, a view makes batches about as fast as a store can take them, so a joiner might stay behind for ever, and
//! the loss of a member would then stop service. So in each round the coordinator prepares at most half as much as the
//! joiner has lately learned in one. That costs nothing unless the load is more than half of what the joiner can take.
//!
//! It does not yield to one that is stuck, or so slow that as a member it would be worse than none. A batch that is held
//! back is like one that waits for room in flight, so nothing here bears on safety.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::Process;
use crate::context::MachineContext;

/// A joiner that learns this many times slower than we would commit is left to wait for a quieter time. One that has been
/// yielded to may be slower, since yielding only now and then would slow commits and gain nothing.
const SLOWNESS_MAX_TO_BEGIN: u64 = 3;
const SLOWNESS_MAX_TO_GO_ON: u64 = 4;
/// After so many rounds in a row that held batches back, one does not, to show what the load has become.
const HELD_ROUNDS_MAX: u32 = 15;
/// A joiner learns in pieces, so its speed is the mean of this many rounds.
const SPEED_ROUNDS: usize = 8;
/// One that has learned nothing in this many is stuck.
const STUCK_ROUNDS: usize = 2;

/// Sizes are weights, in bytes a round.
#[derive(Default)]
pub struct Yielding {
    joiners: BTreeMap<Process, Joiner>,
    round: YieldRound,
    /// What we would prepare if we could: the most in any round since the last that held nothing back, that one included.
    load: u64,
    held_rounds: u32,
    limit: Option<u64>,
    /// What may be prepared now. A large batch overdraws it.
    allowance: f64,
}

#[derive(Default)]
struct YieldRound {
    age: Duration,
    prepared: u64,
    has_held: bool,
}

#[derive(Default)]
struct Joiner {
    /// What it had learned in all at the end of each recent round, newest first, since it began to move.
    totals: VecDeque<u64>,
    is_yielded_to: bool,
}

impl Yielding {
    /// Whether a batch that has waited since `appended_at` may be prepared now. If so it is counted.
    pub fn lets_through(&mut self, weight: usize, appended_at: Duration, cx: &MachineContext) -> bool {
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
    pub fn tick(&mut self, joiners: Vec<(Process, u64)>, passed: Duration, cx: &MachineContext) {
        self.round.age += passed;
        if self.round.age >= cx.settings.yield_round {
            self.end_round(joiners);
        }
        let limit = self.limit.unwrap_or(0) as f64;
        let earned = limit * passed.div_duration_f64(cx.settings.yield_round);
        self.allowance = (self.allowance + earned).clamp(-limit, limit);
    }

    fn end_round(&mut self, joiners: Vec<(Process, u64)>) {
        let YieldRound { prepared, has_held, .. } = std::mem::take(&mut self.round);
        self.load = if has_held { self.load.max(prepared) } else { prepared };
        self.held_rounds = if has_held { self.held_rounds + 1 } else { 0 };

        self.joiners.retain(|process, _| joiners.iter().any(|(joiner, _)| joiner == process));
        let speed = |(process, learned)| self.joiners.entry(process).or_default().end_round(learned, self.load);
        let slowest = joiners.into_iter().filter_map(speed).min();
        self.limit = slowest.filter(|_| self.held_rounds < HELD_ROUNDS_MAX).map(|speed| speed / 2);
        if let Some(limit) = self.limit.filter(|_| self.held_rounds == 1) {
            tracing::info!(load = self.load, limit, "slowing commits for a namenode that is catching up");
        }
    }
}

impl Joiner {
    /// Returns its speed, if it is worth yielding to.
    fn end_round(&mut self, learned: u64, load: u64) -> Option<u64> {
        self.totals.push_front(learned);
        self.totals.truncate(SPEED_ROUNDS + 1);
        if self.totals.back() == Some(&learned) {
            self.totals.truncate(1);
        }
        let rounds = self.totals.len() - 1;
        let speed = learned.saturating_sub(self.totals[rounds]).checked_div(rounds as u64).unwrap_or(0);
        let slowness_max = if self.is_yielded_to { SLOWNESS_MAX_TO_GO_ON } else { SLOWNESS_MAX_TO_BEGIN };
        let is_stuck = self.totals.get(STUCK_ROUNDS) == Some(&learned);
        self.is_yielded_to = !is_stuck && speed > load / slowness_max;
        self.is_yielded_to.then_some(speed)
    }
}
