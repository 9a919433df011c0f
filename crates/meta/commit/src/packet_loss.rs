//! Fault localization for packet loss: finding the one process whose network is bad, from the gaps between heartbeats.
//!
//! TCP turns loss into pauses, which double until one of them is a stall. A vote that is late shows that when a follower
//! is at fault, but a coordinator sees only that everyone is late. So each process reports whose heartbeats keep coming
//! late, on the connection that carries nothing else. The process at fault is the one that all such links have in common.

use std::time::Duration;

use crate::context::MachineContext;

/// A link stutters if it has paused twice in this time.
pub const WINDOW: Duration = Duration::from_secs(3);

/// The pauses in one peer's heartbeats.
#[derive(Default)]
pub struct Pauses {
    beat_at: Option<Duration>,
    /// When the last two were noticed, the older first.
    noticed_at: [Option<Duration>; 2],
}

impl Pauses {
    /// Returns how late it is. Both ends round times to their ticks.
    pub fn note_heartbeat(&mut self, cx: &MachineContext) -> Duration {
        let gap = self.beat_at.replace(cx.now).map_or(Duration::ZERO, |last| cx.since(last));
        gap.saturating_sub(cx.settings.heartbeat + 2 * cx.settings.tick)
    }

    /// A long pause counts as two. Our own adds only two heartbeats to [`MachineContext::now`], and so counts as none.
    pub fn tick(&mut self, cx: &MachineContext) {
        let Some(beat_at) = self.beat_at else { return };
        let is_counted = self.noticed_at[1] > Some(beat_at);
        if cx.since(beat_at) > if is_counted { cx.settings.stall } else { cx.settings.heartbeat * 7 / 2 } {
            self.noticed_at = [self.noticed_at[1], Some(cx.now)];
            self.beat_at.take_if(|_| is_counted);
        }
    }

    pub fn stutters(&self, cx: &MachineContext) -> bool {
        self.noticed_at[0].is_some_and(|at| cx.since(at) < WINDOW)
    }
}
