//! Outlier detection for members: telling a sick one from a bad moment.
//!
//! When datanodes saturate a shared disk, every member's fsync may take a second, and evicting one helps nobody. So a
//! member is judged only against the *pace*: the highest position that two members hold, who could go on without it.
//!
//! - It has *stalled* when it lacks one batch for much longer than the others have lately taken over any.
//! - It is *slow* when it is a little behind most of the time. That adds to a debt, and all other time pays it off.
//!
//! A stalled member soon leaves the others with nothing to write, and idle disks look healthy even if they have stalled
//! too. So a member that hears of another's long write makes small ones of its own, and heartbeats say how long they take.

use std::time::Duration;

use pactfs_types::Position;

use crate::context::MachineContext;

/// A member has not stalled until it has taken this many times as long as its peers.
pub const OUTLIER_FACTOR: u32 = 4;

/// How long to wait for one member, when the others take `usual`.
pub fn stall_limit(usual: Duration, cx: &MachineContext) -> Duration {
    cx.settings.stall.max(usual.saturating_mul(OUTLIER_FACTOR))
}

/// The longest of recent delays, which fades exponentially.
#[derive(Default)]
pub struct Peak<const HALF_LIFE_S: u64 = 2> {
    delay: Duration,
    at: Duration,
}

impl<const HALF_LIFE_S: u64> Peak<HALF_LIFE_S> {
    pub fn get(&self, cx: &MachineContext) -> Duration {
        self.delay.mul_f64(0.5f64.powf(cx.since(self.at).div_duration_f64(Duration::from_secs(HALF_LIFE_S))))
    }

    pub fn note(&mut self, delay: Duration, cx: &MachineContext) {
        if delay > self.get(cx) {
            *self = Self { delay, at: cx.now };
        }
    }
}

/// Measures how long one rising position takes to get where another has been.
#[derive(Default)]
pub struct Chase(Option<(Position, Duration)>);

impl Chase {
    pub fn delay(&mut self, follower: Position, leader: Position, cx: &MachineContext) -> Duration {
        self.0 = self.0.filter(|(target, _)| follower < *target).or((follower < leader).then_some((leader, cx.now)));
        self.0.map_or(Duration::ZERO, |(_, since)| cx.since(since))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slowness {
    Stalled,
    Slow,
}

#[derive(Default)]
pub struct Lag {
    chase: Chase,
    debt: Duration,
}

impl Lag {
    /// Returns what is wrong with the member, if anything, and then starts counting afresh.
    pub fn judge(
        &mut self,
        voted: Position,
        pace: Position,
        stall_limit: Duration,
        passed: Duration,
        cx: &MachineContext,
    ) -> Option<Slowness> {
        let delay = self.chase.delay(voted, pace, cx);
        self.debt = if delay > cx.settings.lag_grace { self.debt + passed } else { self.debt.saturating_sub(passed) };
        let stalled = (delay > stall_limit).then_some(Slowness::Stalled);
        let sickness = stalled.or((self.debt > cx.settings.lag_limit).then_some(Slowness::Slow))?;
        *self = Self::default();
        Some(sickness)
    }
}
