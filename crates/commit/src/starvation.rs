//! Standing down when this process keeps being held up, as on a machine that swaps, and its peers are not.
//!
//! Each delay is too short to count as a silence or a stall, and yet every commit waits for one.
//!
//! But a coordinator may be held up by its own load, and that would follow the office to every successor. So one that is
//! held up just after a peer was stays in office.

use std::time::Duration;

use crate::context::Context;
use crate::message::Fitness;
use crate::{MEMBERS_MIN, Namenode};

const MEMORY: Duration = Duration::from_secs(1);
const STARVED_SHARE: f32 = 0.5;
/// For how long after a peer was starved we take the office to be the cause, or after we last did so.
const OFFICE_SUSPECTED_FOR: Duration = Duration::from_secs(10);
const OUTLIER_FACTOR: f32 = 4.0;

#[derive(Default)]
pub struct Starvation {
    /// A moving average of the share of its time for which this process has been late for its ticks.
    pub share: f32,
    office_suspected_until: Duration,
}

impl Starvation {
    /// `passed` is bounded, so one long pause counts for little.
    fn note(&mut self, passed: Duration, cx: &Context) {
        let is_late = passed > 4 * cx.settings.tick;
        self.share += (f32::from(u8::from(is_late)) - self.share) * passed.div_duration_f32(MEMORY).min(0.1);
    }
}

impl Namenode {
    pub(crate) fn check_starvation(&mut self, passed: Duration) {
        self.starvation.note(passed, &self.cx);
        let ours = self.starvation.share;
        // Below the share at which a peer stands down, since we may not hear of its worst moment.
        let is_peer_starved = self.detector.heard().any(|heard| heard.report.starvation > STARVED_SHARE * 0.8);
        let is_excused = self.is_leading() && self.cx.now < self.starvation.office_suspected_until;
        if is_peer_starved || (is_excused && ours > STARVED_SHARE / 2.0) {
            self.starvation.office_suspected_until = self.cx.now + OFFICE_SUSPECTED_FOR;
        }
        let reports = self.detector.reachable().map(|heard| &heard.report);
        let fit = reports.filter(|report| report.disk.is_some_and(|disk| disk.fitness == Fitness::Fit));
        if ours > STARVED_SHARE
            && !is_excused
            && fit.filter(|report| report.starvation * OUTLIER_FACTOR < ours).count() >= MEMBERS_MIN
        {
            self.stand_down("it keeps being held up, and the others do not");
        }
    }
}
