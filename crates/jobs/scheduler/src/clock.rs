//! The board's time. It reads no clock itself: its caller passes in [`Now`] and calls it every [`TICK`], so tests can
//! turn the clock by hand.

use std::time::Duration;

use pactfs_host::Instant;

pub(crate) const TICK: Duration = Duration::from_millis(50);

/// The two clocks: one for decisions, and one for the timeline.
#[derive(Clone, Copy, Default)]
pub(crate) struct Now {
    pub instant: Instant,
    pub wall_ms: u64,
}
