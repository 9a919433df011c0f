//! Telling a slow member from a bad moment.
//!
//! When datanodes saturate a shared disk, every member's fsync may take a second, and evicting one helps nobody. So a
//! member is judged only against the *pace*: the highest position that two members hold, who could go on without it.
//! Time behind the pace adds to a debt, and all other time pays it off. That catches a disk that has stuck as well as
//! one that is always a little slow, and forgives stalls that strike each member in turn.

use std::time::Duration;

use pactfs_types::Position;

use crate::context::Context;

#[derive(Default)]
pub struct Lag {
    /// A pace that the member has yet to reach, and when it was set.
    chasing: Option<(Position, Duration)>,
    debt: Duration,
}

impl Lag {
    /// Returns whether the member has become too slow, and then starts counting afresh.
    pub fn is_too_slow(&mut self, voted: Position, pace: Position, passed: Duration, cx: &Context) -> bool {
        self.chasing = self.chasing.filter(|(target, _)| voted < *target).or((voted < pace).then_some((pace, cx.now)));
        self.debt = match self.chasing {
            Some((_, since)) if cx.since(since) > cx.settings.lag_grace => self.debt + passed,
            _ => self.debt.saturating_sub(passed),
        };
        let is_too_slow = self.debt > cx.settings.lag_limit;
        if is_too_slow {
            self.debt = Duration::ZERO;
        }
        is_too_slow
    }
}
