//! Handing over when the datanodes can reach another namenode, and not the coordinator.
//!
//! Its peers hear it and its commits go through, so nothing else would unseat it, and yet no block could be written.

use std::time::Duration;

use crate::Namenode;
use crate::message::Fitness;

#[derive(Default)]
pub struct Reach {
    pub datanodes: u32,
    cut_off_for: Duration,
}

impl Namenode {
    pub fn set_datanodes_in_touch(&mut self, count: u32) {
        self.reach.datanodes = count;
    }

    /// Whether a namenode that `count` datanodes can reach is cut off, to judge by the fit one that most can.
    pub(crate) fn is_cut_off(&self, count: u32) -> bool {
        let theirs = self.detector.reachable().map(|heard| &heard.report);
        let is_fit = |fitness| fitness == Fitness::Fit;
        let theirs = theirs.filter(|report| report.disk.is_some_and(|disk| is_fit(disk.fitness)));
        let ours = is_fit(self.fitness()).then_some(self.reach.datanodes);
        // A write needs two.
        theirs.map(|report| report.datanodes_in_touch).chain(ours).any(|most| most >= 2 && most / 2 >= count)
    }

    pub(crate) fn check_reach(&mut self, passed: Duration) {
        let is_cut_off = self.coordinator.is_some() && self.is_cut_off(self.reach.datanodes);
        self.reach.cut_off_for = if is_cut_off { self.reach.cut_off_for + passed } else { Duration::ZERO };
        if self.reach.cut_off_for > 2 * self.cx.settings.silence {
            self.stand_down("far more datanodes can reach another");
        }
    }
}
