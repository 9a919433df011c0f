//! Placing scripts: a line bids for room as a job does, and its runs count in the same loads and shares.

use std::cell::LazyCell;

use pactfs_job_api::Resources;
use pactfs_job_api::Wait;
use pactfs_job_api::scripts::{PendingReason, ScriptEnding, ScriptId, ScriptState, ScriptStatus};
use pactfs_types::NodeName;

use super::Board;
use super::backfilling::RESERVATIONS_PER_LINE_MAX;
use super::bid::Bid;
use super::script_state::{PlacedRun, Scripts};
use crate::fleet::EnrolledWorker;
use crate::policy::shares::{Cap, Claimant, Urgency};
use crate::policy::slow_workers;
use crate::scripts::lines::{LineId, obstacle};
use crate::scripts::timetable::{Room, end_ms};

/// After this many losses a script keeps off the worker of the last, if it has a choice.
const LOSSES_BEFORE_AVOIDING: u32 = 2;

impl Board {
    pub fn script_status(&self, id: ScriptId) -> ScriptStatus {
        let status = self.scripts.table.status(id);
        let in_line = || match self.scripts.lines.line_of_ready(id).map(|line| (line, self.why_waits(line.into()))) {
            None => PendingReason::JobArrayTaskLimit,
            Some((line, _)) if !self.has_worker_for(line) => PendingReason::ReqNodeNotAvail,
            Some((line, Wait::QueueFull)) if self.shares.cap_in_use(line, status.spec.needs) == Some(Cap::User) => {
                PendingReason::QOSMaxCpuPerUserLimit
            }
            Some((_, Wait::QueueFull)) => PendingReason::QOSGrpCpuLimit,
            Some((line, Wait::Resources)) if self.head(line).is_some_and(|it| it.0 == id) => PendingReason::Resources,
            Some(_) => PendingReason::Priority,
        };
        let reason = || match self.scripts.placed.contains_key(&id) {
            true => PendingReason::Resources,
            false => obstacle(&self.scripts.table, id, self.now.wall_ms).unwrap_or_else(in_line),
        };
        ScriptStatus { reason: (status.state == ScriptState::Pending).then(reason), ..status }
    }

    pub(super) fn has_worker_for(&self, line: LineId) -> bool {
        self.suits_line(line).is_some_and(|suits| self.fleet.working().any(|worker| suits(worker.name())))
    }

    /// A line's next script.
    pub(super) fn head(&self, line: LineId) -> Option<(ScriptId, Resources)> {
        self.scripts.lines.all[&line].ready.first().map(|&id| (id, self.scripts.table.submission(id).spec.needs))
    }

    pub(super) fn want_of_line(&self, line: LineId) -> Option<Urgency> {
        (self.waiting_count(line.into()) > self.reservations.count(line)).then_some(Urgency::Ordinary)
    }

    /// The workers on which a line's next script would take room, if they had any.
    pub(super) fn suits_line(&self, line: LineId) -> Option<impl Fn(NodeName) -> bool> {
        let ((id, needs), shape) = (self.head(line)?, &self.scripts.lines.all[&line].shape);
        let is_able = move |worker: &EnrolledWorker| {
            worker.runs_scripts
                && worker.could_run(needs, &shape.counted)
                && worker.health.rest_from_scripts.is_over(self.now.instant)
                && shape.allows(worker.name(), worker.capacity)
                && self.shares.may_use(&shape.queue, worker.name())
        };
        let script = self.scripts.table.script(id);
        let avoided = (script.lost_on.filter(|_| script.losses >= LOSSES_BEFORE_AVOIDING))
            .filter(|&last| self.fleet.working().any(|other| other.name() != last && is_able(other)));
        Some(move |name| Some(name) != avoided && is_able(&self.fleet.workers[&name]))
    }

    pub(super) fn bid_of_line(&self, line: LineId) -> Option<Bid> {
        let (script, needs) = self.head(line)?;
        if !self.shares.is_within_cap(line, needs) {
            return self.bid_at_cap(line, needs);
        }
        let (may_use, pace_max) = (self.suits_line(line)?, LazyCell::new(|| self.pace_max_of_script(line, script)));
        let speed = |name: NodeName| &self.fleet.workers[&name].speed;
        let suits = |name| may_use(name) && (!speed(name).lags() || speed(name).pace() < *pace_max);
        let quick = self.best_fit(line, script, |name| !speed(name).lags() && may_use(name));
        let worker = quick.or_else(|| self.best_fit(line, script, |name| speed(name).lags() && suits(name)));
        (worker.map(|worker| Bid::StartScript { line, script, worker }))
            .or_else(|| self.gap_for(line, script, suits).map(|worker| Bid::StartScript { line, script, worker }))
            .or_else(|| self.bid_to_reserve_for(line, needs, suits))
            .or_else(|| self.bid_to_overtake(line, suits))
    }

    /// It reserves only while there is free room that others might take.
    fn bid_to_reserve_for(&self, line: LineId, needs: Resources, suits: impl Fn(NodeName) -> bool) -> Option<Bid> {
        let counted = &self.scripts.lines.all[&line].shape.counted;
        // Quick tasks are sent ahead to wait for a worker's next slot, which would therefore never be seen free.
        let is_overtaken = || self.vacancies.admitting_with(needs, counted).any(&suits);
        let has_rivals = || self.shares.claims().nth(1).is_some() || self.waiting_count(line.into()) > 1;
        if !(Self::is_wide(needs, counted) || is_overtaken())
            || !has_rivals()
            || self.reservations.count(line) >= RESERVATIONS_PER_LINE_MAX
        {
            return None;
        }
        let closest =
            self.vacancies.closest(needs, counted, |name| self.reservations.on(name).is_none() && suits(name));
        closest.map(|closest| Bid::ReserveForScript { line, closest })
    }

    /// The pace from which a worker is not to get it. Only the tasks of an array can be taken to be alike.
    fn pace_max_of_script(&self, line: LineId, id: ScriptId) -> f64 {
        let array_of = |id| self.scripts.table.script(id).submission;
        let is_quick = |run: &PlacedRun| self.fleet.workers.get(&run.worker).is_some_and(|worker| !worker.lags());
        let of_line = self.scripts.placed.iter().filter(|(_, run)| run.line == line && run.has_room);
        let peers = of_line.filter(|&(&peer, run)| array_of(peer) == array_of(id) && is_quick(run));
        let starts = Vec::from_iter(peers.map(|(_, run)| run.since));
        match starts.iter().max() {
            Some(&newest) if self.fleet.is_out_of_patience(self.now.instant - newest) => f64::INFINITY,
            _ => slow_workers::pace_max(self.waiting_count(line.into()), starts.len() as u32),
        }
    }

    /// Keeps `shares` in step with the lines. One lasts for as long as it has a script ready, or holds anything.
    pub(super) fn update_lines(&mut self) {
        while let Some(id) = self.scripts.lines.changed.pop_first() {
            self.admit_line(id);
            self.reconsider |= self.shares.set_want(id, self.want_of_line(id));
            if self.scripts.lines.all[&id].ready.is_empty() && self.shares.held(id).cores == 0 {
                self.shares.remove(id);
                self.scripts.lines.remove(id);
            }
        }
    }

    fn admit_line(&mut self, id: LineId) {
        if !self.shares.has(Claimant::Scripts(id)) {
            let line = &self.scripts.lines.all[&id];
            self.shares.admit(id, &line.user, &line.shape.queue, self.now.instant);
        }
    }

    pub(super) fn start_script(&mut self, line: LineId, id: ScriptId, worker: NodeName) {
        self.place(line, id, worker, self.fleet.workers[&worker].enrol_id.process);
        self.take_room(id);
        self.scripts.unrecorded.insert(id);
        self.scripts.wake.notify_one();
    }

    pub(super) fn place(&mut self, line: LineId, id: ScriptId, worker: NodeName, process: u64) {
        let (needs, since) = (self.scripts.table.submission(id).spec.needs, self.now.instant);
        let (has_room, is_preempted, may_be_known, ending) = Default::default();
        let run = PlacedRun { line, worker, process, needs, since, has_room, is_preempted, may_be_known, ending };
        self.scripts.placed.insert(id, run);
        self.scripts.by_worker.insert((worker, id));
        self.refile(id);
        self.admit_line(line);
        self.shares.take(line, needs, false);
    }

    pub(super) fn take_room(&mut self, id: ScriptId) {
        let run = self.scripts.placed.get_mut(&id).expect("it is placed");
        if !std::mem::replace(&mut run.has_room, true) {
            let worker = self.fleet.workers.get_mut(&run.worker).expect("it has just been heard from");
            worker.held = worker.held + run.needs;
            worker.held_counted += &self.scripts.lines.all[&run.line].shape.counted;
            self.changed_workers.push(run.worker);
            self.book(id);
        }
    }

    /// Enters a run that has room in its worker's timetable, or enters it afresh.
    pub(super) fn book(&mut self, id: ScriptId) {
        let Scripts { table, placed, lines, backfill, .. } = &mut self.scripts;
        let (run, start_ms) = (&placed[&id], table.script(id).started_ms.unwrap_or(self.now.wall_ms));
        let room = Room::new(run.needs, &lines.all[&run.line].shape.counted);
        backfill.timetables.entry(run.worker).or_default().book(id, end_ms(start_ms, table.time_limit(id)), room);
    }

    pub(super) fn free_room(&mut self, id: ScriptId) {
        let run = self.scripts.placed.get_mut(&id).expect("it is placed");
        if std::mem::take(&mut run.has_room) {
            let (name, was_preempted) = (run.worker, std::mem::take(&mut run.is_preempted));
            let worker = self.fleet.workers.get_mut(&name).expect("a worker outlasts what has room there");
            worker.held = worker.held - run.needs;
            worker.held_counted -= &self.scripts.lines.all[&run.line].shape.counted;
            self.changed_workers.push(name);
            self.scripts.backfill.timetables.entry(name).or_default().strike_off(id);
            self.review_reservations(name);
            if was_preempted {
                self.note_evicted(name);
            }
        }
    }

    /// Frees all that a run holds at once, so that its successor's start shares a commit with its end. The first ending counts.
    pub(super) fn end_run(&mut self, id: ScriptId, ending: ScriptEnding) {
        let run = self.scripts.run(id);
        if run.ending.is_some() {
            return;
        }
        run.ending = Some(ending);
        let (line, needs) = (run.line, run.needs);
        self.free_room(id);
        self.shares.give_back(line, needs, false, self.now.instant);
        self.scripts.lines.changed.insert(line);
        self.scripts.missing.remove(&id);
        self.scripts.unrecorded.insert(id);
        self.scripts.wake.notify_one();
    }

    /// Its end has committed, or its start never will.
    pub(super) fn unplace(&mut self, id: ScriptId) -> NodeName {
        self.end_run(id, ScriptEnding::default());
        let worker = self.scripts.placed.remove(&id).expect("it is placed").worker;
        self.scripts.by_worker.remove(&(worker, id));
        self.scripts.unrecorded.remove(&id);
        self.scripts.drivers.remove(&id);
        worker
    }

    pub(super) fn refile(&mut self, id: ScriptId) {
        let scripts = &mut self.scripts;
        if scripts.table.has(id) {
            scripts.lines.refile(&scripts.table, id, scripts.placed.contains_key(&id), self.now);
            let submission = scripts.table.submission(id);
            if scripts.table.script(id).state.is_final() {
                scripts.switchboard.close_all_of(id);
            } else if submission.spec.is_interactive {
                scripts.switchboard.expect(id, &submission.submitter.name);
            }
            if scripts.table.is_hopeless(id) && scripts.doomed.insert(id) {
                scripts.wake.notify_one();
            }
        }
    }
}
