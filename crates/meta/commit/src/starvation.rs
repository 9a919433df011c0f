//! Detecting that this process is starved of processor time while its peers are not, as on a machine that swaps.
//!
//! Each delay is too short for the failure detector to notice, and yet every commit waits for one. So the process
//! measures how often its own timer is late, and stands down if that is far worse than on its peers.
//!
//! A coordinator may also be starved by its own load, which would move on to every successor. So one that becomes
//! starved just after a peer was stays in office.

use std::time::Duration;

use crate::context::MachineContext;

const MEMORY: Duration = Duration::from_secs(1);
pub const STARVED_SHARE: f32 = 0.5;
/// For how long after a peer was starved we take the office to be the cause, or after we last did so.
pub const OFFICE_SUSPECTED_FOR: Duration = Duration::from_secs(10);
pub const OUTLIER_FACTOR: f32 = 4.0;

#[derive(Default)]
pub struct Starvation {
    /// A moving average of the share of its time for which this process has been late for its ticks.
    pub share: f32,
    pub office_suspected_until: Duration,
}

impl Starvation {
    /// `passed` is bounded, so one long pause counts for little.
    pub fn note(&mut self, passed: Duration, cx: &MachineContext) {
        let is_late = passed > 4 * cx.settings.tick;
        self.share += (f32::from(u8::from(is_late)) - self.share) * passed.div_duration_f32(MEMORY).min(0.1);
    }
}
