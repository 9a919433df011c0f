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

use crate::context::Context;
use crate::{MEMBERS_MIN, Namenode};

/// A member has not stalled until it has taken this many times as long as its peers.
const OUTLIER_FACTOR: u32 = 4;
const HALF_LIFE: Duration = Duration::from_secs(2);

/// How long to wait for one member, when the others take `usual`.
pub fn stall_limit(usual: Duration, cx: &Context) -> Duration {
    cx.settings.stall.max(usual.saturating_mul(OUTLIER_FACTOR))
}

/// The longest of recent delays, which fades exponentially.
#[derive(Default)]
pub struct Peak {
    delay: Duration,
    at: Duration,
}

impl Peak {
    pub fn get(&self, cx: &Context) -> Duration {
        self.delay.mul_f64(0.5f64.powf(cx.since(self.at).div_duration_f64(HALF_LIFE)))
    }

    pub fn note(&mut self, delay: Duration, cx: &Context) {
        if delay > self.get(cx) {
            *self = Self { delay, at: cx.now };
        }
    }
}

/// Measures how long one rising position takes to get where another has been.
#[derive(Default)]
pub struct Chase(Option<(Position, Duration)>);

impl Chase {
    pub fn delay(&mut self, follower: Position, leader: Position, cx: &Context) -> Duration {
        self.0 = self.0.filter(|(target, _)| follower < *target).or((follower < leader).then_some((leader, cx.now)));
        self.0.map_or(Duration::ZERO, |(_, since)| cx.since(since))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sickness {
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
        cx: &Context,
    ) -> Option<Sickness> {
        let delay = self.chase.delay(voted, pace, cx);
        self.debt = if delay > cx.settings.lag_grace { self.debt + passed } else { self.debt.saturating_sub(passed) };
        let stalled = (delay > stall_limit).then_some(Sickness::Stalled);
        let sickness = stalled.or((self.debt > cx.settings.lag_limit).then_some(Sickness::Slow))?;
        *self = Self::default();
        Some(sickness)
    }
}

impl Namenode {
    /// How long writes have lately taken on the quickest disks that could make a view.
    pub(crate) fn usual_write_time(&self) -> Duration {
        let disks = self.detector.reachable().filter_map(|heard| heard.report.disk);
        let mut times: Vec<_> = disks.chain([self.member.report(&self.cx)]).map(|disk| disk.write_time).collect();
        times.sort_unstable();
        times[times.len().min(MEMBERS_MIN) - 1]
    }

    /// Tries our own disk, if a fellow member might otherwise be evicted for a stall that we share, or we might be
    /// admitted while it is still slow.
    pub(crate) fn compare_disks(&mut self) {
        if !self.is_member() {
            self.member.retry_slow_disk(&mut self.cx);
        }
        let Some(view) = self.acceptor.history().active.as_ref().filter(|view| view.members.len() > MEMBERS_MIN) else {
            return;
        };
        let ours = self.member.report(&self.cx).write_time;
        let suspicious = self.cx.settings.lag_grace.max(ours * (OUTLIER_FACTOR / 2));
        let fellows = self.detector.reachable().filter(|heard| view.members.contains(&heard.process));
        if self.is_member() && fellows.filter_map(|heard| heard.report.disk).any(|disk| disk.busy_for > suspicious) {
            self.member.try_disk(&mut self.cx);
        }
    }
}
