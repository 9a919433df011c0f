//! Standing down when this process keeps being held up, as on a machine that swaps, and its peers are not.
//!
//! Each delay is too short to count as a silence or a stall, and yet every commit waits for one.

use std::time::Duration;

use crate::context::Context;
use crate::message::Fitness;
use crate::{MEMBERS_MIN, Namenode};

const MEMORY: Duration = Duration::from_secs(1);
const OUTLIER_FACTOR: f32 = 4.0;

/// A moving average of the share of its time for which this process has been late for its ticks.
#[derive(Default)]
pub struct Starvation(pub f32);

impl Starvation {
    /// `passed` is bounded, so one long pause counts for little.
    fn note(&mut self, passed: Duration, cx: &Context) {
        let is_late = passed > 4 * cx.settings.tick;
        self.0 += (f32::from(u8::from(is_late)) - self.0) * passed.div_duration_f32(MEMORY).min(0.1);
    }
}

impl Namenode {
    pub(crate) fn check_starvation(&mut self, passed: Duration) {
        self.starvation.note(passed, &self.cx);
        let ours = self.starvation.0;
        let reports = self.detector.reachable().map(|heard| &heard.report);
        let fit = reports.filter(|report| report.disk.is_some_and(|disk| disk.fitness == Fitness::Fit));
        if ours > 0.5 && fit.filter(|report| report.starvation * OUTLIER_FACTOR < ours).count() >= MEMBERS_MIN {
            self.stand_down("it keeps being held up, and the others do not");
        }
    }
}
