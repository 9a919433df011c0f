//! Gray-failure detection on oneself: the checks by which a namenode finds that it is the sick one, and stands down.
//!
//! They run at every tick, and compare this namenode with what its peers say in their heartbeats. Each has a module
//! that explains it and keeps its state: [`crate::outliers`] for a slow disk, [`crate::packet_loss`],
//! [`crate::starvation`] for a process that is short of processors or memory, and [`crate::handover`] for a coordinator
//! that the datanodes cannot reach.

use std::time::Duration;

use pactfs_types::NodeName;

use super::NamenodeMachine;
use crate::handover::{PARTIAL_CUT_PATIENCE, PARTIAL_CUT_REST, worthwhile};
use crate::message::{Fitness, PeerReport};
use crate::packet_loss::WINDOW;
use crate::starvation::{OFFICE_SUSPECTED_FOR, STARVED_SHARE};
use crate::{MEMBERS_MIN, outliers, starvation};

impl NamenodeMachine {
    /// How long writes have lately taken on the quickest disks that could make a view.
    pub(super) fn usual_write_time(&self) -> Duration {
        let disks = self.detector.reachable().filter_map(|heard| heard.report.disk);
        let mut times: Vec<_> = disks.chain([self.member.report(&self.cx)]).map(|disk| disk.write_time).collect();
        times.sort_unstable();
        times[times.len().min(MEMBERS_MIN) - 1]
    }

    /// Tries our own disk, if a fellow member might otherwise be evicted for a stall that we share, or we might be
    /// admitted while it is still slow.
    pub(super) fn compare_disks(&mut self) {
        if !self.is_member() {
            self.member.retry_slow_disk(&mut self.cx);
        }
        let Some(view) = self.acceptor.history().active.as_ref().filter(|view| view.members.len() > MEMBERS_MIN) else {
            return;
        };
        let ours = self.member.report(&self.cx).write_time;
        let suspicious = self.cx.settings.lag_grace.max(ours * (outliers::OUTLIER_FACTOR / 2));
        let fellows = self.detector.reachable().filter(|heard| view.members.contains(&heard.process));
        if self.is_member() && fellows.filter_map(|heard| heard.report.disk).any(|disk| disk.busy_for > suspicious) {
            self.member.try_disk(&mut self.cx);
        }
    }

    /// Declares this namenode slow if it is the one that loses packets, and the others can do without it.
    pub(super) fn check_own_links(&mut self) {
        let (me, detector, cx) = (self.cx.me.name, &self.detector, &self.cx);
        let can_be_spared = detector.last_said_fit() >= MEMBERS_MIN;
        // A process that is short of processors stutters too, and so would its successor under the same load.
        let is_busy = cx.held_up_at.is_some_and(|at| cx.since(at) < WINDOW);
        if !can_be_spared || is_busy {
            return;
        }
        let mut ours: Vec<NodeName> = detector.stuttering(cx);
        for heard in detector.heard() {
            match heard.report.stuttering.as_slice() {
                [] => {}
                [name] if *name == me => ours.push(heard.process.name),
                _ => return,
            }
        }
        ours.sort_unstable();
        ours.dedup();
        if ours.len() >= 2 {
            self.stand_down(format_args!("it is losing packets, to judge by its links with {ours:?}"));
        }
    }

    pub(super) fn check_starvation(&mut self, passed: Duration) {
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
            && fit.filter(|report| report.starvation * starvation::OUTLIER_FACTOR < ours).count() >= MEMBERS_MIN
        {
            self.stand_down("it keeps being held up, and the others do not");
        }
    }

    pub fn set_datanodes_in_touch(&mut self, in_touch: u32, in_reach: u32) {
        (self.handover.datanodes, self.handover.datanodes_in_reach) = (in_touch, in_reach);
    }

    fn fit_peers(&self) -> impl Iterator<Item = &PeerReport> {
        let reports = self.detector.reachable().map(|heard| &heard.report);
        reports.filter(|report| report.disk.is_some_and(|disk| disk.fitness == Fitness::Fit))
    }

    /// Whether a namenode that `in_reach` datanodes can reach is a worse coordinator for that than some fit one.
    pub(super) fn has_less_reach(&self, in_reach: u32) -> bool {
        let ours = (self.fitness() == Fitness::Fit).then_some(self.handover.datanodes_in_reach);
        self.fit_peers().map(|it| it.datanodes_in_reach).chain(ours).any(|most| most >= in_reach + worthwhile(most))
    }

    /// Whether a namenode that `count` datanodes can reach is cut off, to judge by the fit one that most can.
    pub(super) fn is_cut_off(&self, count: u32) -> bool {
        let ours = (self.fitness() == Fitness::Fit).then_some(self.handover.datanodes);
        // A write needs two.
        self.fit_peers().map(|report| report.datanodes_in_touch).chain(ours).any(|most| most >= 2 && most / 2 >= count)
    }

    pub(super) fn check_reach(&mut self, passed: Duration) {
        let is_cut_off = self.coordinator.is_some() && self.is_cut_off(self.handover.datanodes);
        self.handover.cut_off_for = if is_cut_off { self.handover.cut_off_for + passed } else { Duration::ZERO };
        if self.handover.cut_off_for > 2 * self.cx.settings.silence {
            self.stand_down("far more datanodes can reach another");
        }
        let ours = self.handover.datanodes;
        let is_better = |peer: &PeerReport| peer.datanodes_in_reach >= ours + worthwhile(peer.datanodes_in_reach);
        // Reports also come late if we are only busy, but polls do not stop for that.
        let misses_polls = self.has_less_reach(self.handover.datanodes_in_reach);
        let is_partly_cut_off = self.coordinator.is_some() && self.fit_peers().any(is_better);
        let handover = &mut self.handover;
        handover.partly_cut_off_for =
            if is_partly_cut_off { handover.partly_cut_off_for + passed } else { Duration::ZERO };
        if handover.partly_cut_off_for > PARTIAL_CUT_PATIENCE && misses_polls && self.cx.now >= handover.rests_until {
            handover.rests_until = self.cx.now + PARTIAL_CUT_REST;
            self.stand_down("more datanodes can reach another");
        }
    }
}
