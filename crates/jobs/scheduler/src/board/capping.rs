//! EASY backfilling under a cap on a queue's cores, or on those of each of its users.
//!
//! Cores come free one at a time, so at a cap narrow work would starve a wide script or task. When it is that one's turn it *holds*
//! the cap, and nothing else starts under that. A script that has reserved a worker counts against its caps too. Neither uses any
//! core yet. So scripts may use those cores, if their time limits show that they will have ended before the wide one can start.
//!
//! A hold must not keep out the work for which the running work waits. So nobody holds a cap for the cores of a *driver*, which is a
//! script that submits or follows others, as a workflow engine does. Nor does anybody while reduces there wait for lost maps.
//! Other waits cannot be seen, such as one for a file. So a hold with no known end gives way for one tick when its [`Patience`] runs
//! out. That doubles each time, and so soon outlasts the narrow work.

use std::time::Duration;

use pactfs_job_api::scripts::ScriptId;
use pactfs_job_api::{Counted, Resources, Wait};
use rustc_hash::FxHashSet;

use super::Board;
use super::bid::Bid;
use super::reservations::Patience;
use crate::clock::TICK;
use crate::policy::shares::{Cap, Claimant};
use crate::scripts::lines::LineId;
use crate::scripts::timetable::{Room, Timetable, end_ms};

const FIRST_PATIENCE: Duration = Duration::from_secs(30);

impl Board {
    /// Call this on each tick, before the holds are lifted.
    pub(super) fn age_cap_holds(&mut self) {
        let Patience { held, giving_way } = &mut self.patience;
        held.retain(|&claimant, _| self.shares.has(claimant));
        giving_way.clear();
        for &(claimant, cap, _) in
            self.reservations.caps_held.iter().filter(|&&(.., from_ms)| from_ms <= self.now.wall_ms)
        {
            let (total, limit) = held.entry(claimant).or_insert((Duration::ZERO, FIRST_PATIENCE));
            *total += TICK;
            if total >= limit {
                *limit = *limit * 2 + FIRST_PATIENCE;
                giving_way.push((claimant, cap));
            }
        }
    }

    /// A running script has submitted another, or asked about one. A new scheduler learns of that when it next asks.
    pub fn note_driver(&mut self, id: ScriptId) {
        self.scripts.drivers.extend(self.scripts.placed.contains_key(&id).then_some(id));
    }

    /// A request that comes with a user's key does not tell who waits for its work. So while a cap is held, these count as drivers:
    /// each interactive script, as of `salloc`, and each script of a user who has a job that only a hold keeps out.
    pub(super) fn note_unseen_drivers(&mut self) {
        if self.reservations.caps_held.is_empty() {
            return;
        }
        let is_kept_out = |job: Claimant| {
            let is_held_back =
                |needs| !self.shares.is_within_cap(job, needs) && self.shares.cap_in_use(job, needs).is_none();
            self.waiting_count(job) > 0 && self.next_needs(job).is_some_and(|(needs, _)| is_held_back(needs))
        };
        let kept_out = self.jobs.iter().filter(|&(&id, _)| is_kept_out(id.into()));
        let users = FxHashSet::from_iter(kept_out.map(|(_, it)| &*it.job.user.name));
        let may_wait = |&id: &ScriptId| {
            let submission = self.scripts.table.submission(id);
            submission.spec.is_interactive || users.contains(&*submission.submitter.name)
        };
        let found = Vec::from_iter(self.scripts.placed.keys().copied().filter(may_wait));
        self.scripts.drivers.extend(found);
    }

    /// For a line whose next script would pass a cap, if all who have a place under that took it.
    pub(super) fn bid_at_cap(&self, line: LineId, needs: Resources) -> Option<Bid> {
        if self.shares.cap_in_use(line, needs).is_some() {
            return self.bid_to_hold_cap(line.into()).filter(|_| self.has_worker_for(line));
        }
        let time = Duration::from_millis(self.cap_needed_ms(line.into(), needs)?.checked_sub(self.now.wall_ms)?);
        let (script, may_use) = (self.scripts.lines.all[&line].longest_within(time)?, self.suits_line(line)?);
        let suits = |name| may_use(name) && !self.fleet.workers[&name].lags();
        let worker = self.best_fit(line, script, suits).or_else(|| self.gap_for(line, script, suits))?;
        Some(Bid::StartScript { line, script, worker })
    }

    pub(super) fn bid_to_hold_cap(&self, claimant: Claimant) -> Option<Bid> {
        let (needs, _) = self.next_needs(claimant)?;
        let cap = self.shares.cap_in_use(claimant, needs)?;
        let drivers = self.scripts.drivers.iter().map(|id| &self.scripts.placed[id]);
        let kept_cores =
            drivers.filter(|run| self.shares.is_under(cap, claimant, run.line.into())).map(|run| run.needs.cores);
        let may_hold = self.shares.is_worth_holding(claimant, cap, needs)
            && needs.cores.saturating_add(kept_cores.sum()) <= self.shares.cores_max(claimant, cap)
            && self.hindrance(claimant) == Some(Wait::QueueFull)
            && !self.is_put_off(claimant)
            && !self.patience.giving_way.iter().any(|&(other, cap)| self.shares.is_under(cap, other, claimant));
        may_hold.then_some(Bid::HoldCap { claimant, cap })
    }

    /// When the first of those that keep it from a cap may need their cores.
    fn cap_needed_ms(&self, claimant: Claimant, needs: Resources) -> Option<u64> {
        let cap = if needs.cores > self.shares.cores_left(claimant) { Cap::Queue } else { Cap::User };
        let holders =
            self.reservations.caps_held.iter().filter(|&&(other, held, _)| self.shares.is_under(held, other, claimant));
        let reservers = self.reservations.by_worker.iter();
        let reservers =
            reservers.filter(|&(_, &(other, ..))| other.job().is_none() && self.shares.is_under(cap, other, claimant));
        holders.map(|&(.., from_ms)| from_ms).chain(reservers.map(|(&worker, _)| self.reserved_from_ms(worker))).min()
    }

    pub(super) fn hold_cap(&mut self, claimant: Claimant, cap: Cap) {
        let known = self.reservations.cap_openings_ms.get(&claimant).copied();
        let from_ms = known.unwrap_or_else(|| self.cap_opening_ms(claimant, cap));
        self.reservations.cap_openings_ms.insert(claimant, from_ms);
        self.reservations.caps_held.push((claimant, cap, from_ms));
        self.shares.hold_cap(claimant, cap);
        self.reconsider = true;
    }

    /// By when the cap will have room. A script with no limit, or a job's task, may end at any moment.
    fn cap_opening_ms(&self, claimant: Claimant, cap: Cap) -> u64 {
        let ((needs, _), table) = (self.next_needs(claimant).expect("it has just bid"), &self.scripts.table);
        let cores = |cores| Room::new(Resources { cores, memory_bytes: 0 }, Counted::NONE);
        let running = self.scripts.placed.iter();
        let running =
            running.filter(|(_, run)| run.ending.is_none() && self.shares.is_under(cap, claimant, run.line.into()));
        let ending =
            |id: ScriptId| end_ms(table.script(id).started_ms.unwrap_or(self.now.wall_ms), table.time_limit(id));
        let timetable = Timetable::of(running.map(|(&id, run)| (id, ending(id), cores(run.needs.cores))));
        timetable.earliest_opening_ms(cores(self.shares.cores_max(claimant, cap)), &cores(needs.cores))
    }

    /// Some cores have come free, so each holder must ask again.
    pub(super) fn lift_cap_holds(&mut self) {
        if !self.reservations.caps_held.is_empty() {
            self.reservations.caps_held.clear();
            self.shares.release_caps();
            self.reconsider = true;
        }
    }
}
