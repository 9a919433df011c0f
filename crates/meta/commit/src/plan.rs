//! Membership policy: which processes a proposer puts in the next view.
//!
//! Any choice would be safe. This one prefers namenodes that have caught up and are healthy, so that the view forms
//! quickly and lasts.

use std::time::Duration;

use crate::context::MachineContext;
use crate::detector::{Detector, Heard};
use crate::log::MemoryLog;
use crate::message::Damage;
use crate::message::{DiskReport, Fitness, PeerReport};
use crate::rejoin_backoff::RejoinBackoff;
use crate::{MEMBERS_MIN, Process, View};

#[derive(Clone, Debug)]
pub struct ViewPlan {
    /// In order of name, the proposer included.
    pub members: Vec<Process>,
    pub arbiter: Option<Process>,
}

/// What a proposer knows, apart from what its peers report.
pub struct ViewPlanner<'a> {
    /// The newest view known to have been active.
    pub current: Option<&'a View>,
    pub log: &'a MemoryLog,
    pub rejoin_backoff: &'a RejoinBackoff,
    pub detector: &'a Detector,
    /// How long we would wait for a member that lags behind the others.
    pub stall_limit: Duration,
    pub cx: &'a MachineContext,
}

impl ViewPlanner<'_> {
    /// `None` if too few of `peers` could be members.
    pub fn plan(&self, peers: &[(Process, &PeerReport)]) -> Option<ViewPlan> {
        self.cx.names.may_be_member(self.cx.me.name).then_some(())?;
        let eligible = peers.iter().filter(|(process, _)| self.cx.names.may_be_member(process.name));
        let disks = eligible.filter_map(|(process, report)| Some((*process, report.disk?)));
        let able = disks.filter(|(process, disk)| disk.fitness.can_write() && self.has_caught_up(*process, disk));
        let (welcome, mut barred): (Vec<_>, Vec<_>) =
            able.partition(|(process, disk)| self.is_welcome(*process, disk) && !self.has_slow_disk(*process, disk));
        barred.sort_by_key(|(process, disk)| (disk.busy_for > self.stall_limit, !self.is_member(*process)));
        let mut members: Vec<_> = welcome.iter().map(|(process, _)| *process).chain([self.cx.me]).collect();
        // Back-off never keeps out a namenode that the view needs.
        members.extend(barred.iter().map(|(process, _)| *process).take(MEMBERS_MIN.saturating_sub(members.len())));
        members.sort_unstable();
        (members.len() >= MEMBERS_MIN).then(|| ViewPlan { members, arbiter: self.arbiter(peers) })
    }

    /// Those that lack nothing but batches to be members, and how much each has learned.
    pub fn joiners(&self) -> Vec<(Process, u64)> {
        let is_joining = |Heard { process, report, .. }: &&Heard| {
            report.disk.is_some_and(|disk| self.is_welcome(*process, &disk) && !self.has_caught_up(*process, &disk))
        };
        self.detector.reachable().filter(is_joining).map(|heard| (heard.process, heard.report.learned_bytes)).collect()
    }

    fn has_caught_up(&self, process: Process, disk: &DiskReport) -> bool {
        // It votes for all that we decide, though its last report may be from before a burst.
        let is_in_step = self.is_member(process) && disk.standing.log_epoch >= self.log.log_epoch();
        let is_ahead = disk.standing.rank() > self.log.standing().rank();
        // Half, so that what it lacks is still in memory when the view changes.
        let is_close = |missing| missing <= self.cx.settings.recent_bytes / 2;
        is_in_step || is_ahead || self.log.recent_bytes_missing_from(&disk.standing).is_some_and(is_close)
    }

    fn is_member(&self, process: Process) -> bool {
        self.current.is_some_and(|view| view.members.contains(&process))
    }

    fn has_slow_disk(&self, process: Process, disk: &DiskReport) -> bool {
        match self.current {
            // It would soon be evicted again.
            Some(_) if !self.is_member(process) => disk.write_time > self.stall_limit / 2,
            // Its votes are the pace, so they never show that it has stalled.
            Some(view) if view.members.len() == MEMBERS_MIN => disk.busy_for > self.stall_limit,
            _ => false,
        }
    }

    pub fn is_welcome(&self, process: Process, disk: &DiskReport) -> bool {
        let since = self.detector.reach(process.name).map_or(Duration::MAX, |heard| heard.since);
        // A member leaves of itself, when the others can do without it.
        let is_sound = disk.damage < Some(Damage::Store) || self.is_member(process);
        disk.fitness == Fitness::Fit && is_sound && self.rejoin_backoff.admits(process.name, since, self.cx)
    }

    /// The current arbiter if it answers, or else the other.
    fn arbiter(&self, peers: &[(Process, &PeerReport)]) -> Option<Process> {
        let current = self.current.and_then(|view| view.arbiter);
        let arbiters = peers.iter().map(|(process, _)| *process);
        let arbiters = arbiters.filter(|process| self.cx.names.arbiters.contains(&process.name));
        arbiters.min_by_key(|process| (Some(*process) != current, process.name))
    }
}

impl ViewPlan {
    /// Whether to change a view that is still serving. We never give up an arbiter for that.
    pub fn improves_on(&self, view: &View, detector: &Detector, cx: &MachineContext) -> bool {
        let arbiter = view.arbiter.and_then(|arbiter| detector.reach(arbiter.name));
        let arbiter_has_sealed = arbiter.is_some_and(|heard| heard.report.promise > view.epoch);
        let differs = self.members != view.members || self.arbiter != view.arbiter || arbiter_has_sealed;
        differs && (self.arbiter.is_some() || cx.names.arbiters.is_empty())
    }
}
