//! EASY backfilling under a cap on a queue's cores, or on those of each of its users.
//!
//! Cores come free one at a time, so at a cap narrow work would starve a wide script. When it is that script's turn it *holds* the
//! cap, and nothing else starts under that. A script that has reserved a worker counts against its caps too. Neither uses any
//! core yet. So other scripts may use those cores, if their time limits show that they will have ended before the wide one can start.

use std::time::Duration;

use pactfs_job_api::scripts::ScriptId;
use pactfs_job_api::{Counted, Resources};

use super::Board;
use super::bid::Bid;
use crate::policy::shares::{Cap, Claimant};
use crate::scripts::lines::LineId;
use crate::scripts::timetable::{Room, Timetable, end_ms};

impl Board {
    /// For a line whose next script would pass a cap, if all who have a place under that took it.
    pub(super) fn bid_at_cap(&self, line: LineId, needs: Resources) -> Option<Bid> {
        if let Some(cap) = self.shares.cap_in_use(line, needs) {
            let may_hold = !self.reservations.caps_held.contains_key(&line)
                && self.shares.is_worth_holding(line, cap, needs)
                && self.has_worker_for(line);
            return may_hold.then_some(Bid::HoldCap { line, cap });
        }
        let time = Duration::from_millis(self.cap_needed_ms(line, needs)?.checked_sub(self.now.wall_ms)?);
        let (script, may_use) = (self.scripts.lines.all[&line].longest_within(time)?, self.suits_line(line)?);
        let suits = |name| may_use(name) && !self.fleet.workers[&name].lags();
        let worker = self.best_fit(line, script, suits).or_else(|| self.gap_for(line, script, suits))?;
        Some(Bid::StartScript { line, script, worker })
    }

    /// When the first of the scripts that keep a line from a cap may need its cores.
    fn cap_needed_ms(&self, line: LineId, needs: Resources) -> Option<u64> {
        let cap = if needs.cores > self.shares.cores_left(line) { Cap::Queue } else { Cap::User };
        let holders =
            self.reservations.caps_held.iter().filter(|&(&other, &(held, _))| self.is_under(held, other, line));
        let reservers = self.reservations.by_worker.iter().filter_map(|(&worker, (claimant, ..))| match *claimant {
            Claimant::Scripts(other) if self.is_under(cap, other, line) => Some(self.reserved_from_ms(worker)),
            _ => None,
        });
        holders.map(|(_, &(_, from_ms))| from_ms).chain(reservers).min()
    }

    /// Whether the scripts of `other` count against that cap of `line`.
    fn is_under(&self, cap: Cap, line: LineId, other: LineId) -> bool {
        let all = &self.scripts.lines.all;
        all.get(&line).zip(all.get(&other)).is_some_and(|(line, other)| {
            line.shape.queue == other.shape.queue && (cap == Cap::Queue || line.user == other.user)
        })
    }

    pub(super) fn hold_cap(&mut self, line: LineId, cap: Cap) {
        let (script, needs) = self.head(line).expect("it has just bid");
        let known = self.reservations.cap_openings_ms.get(&script).copied();
        let from_ms = known.unwrap_or_else(|| self.cap_opening_ms(line, cap, needs));
        self.reservations.cap_openings_ms.insert(script, from_ms);
        self.reservations.caps_held.insert(line, (cap, from_ms));
        self.shares.hold_cap(line, cap);
        self.reconsider = true;
    }

    /// By when the cap will have room. A script with no limit, or a job's task, may end at any moment.
    fn cap_opening_ms(&self, line: LineId, cap: Cap, needs: Resources) -> u64 {
        let (table, cores) =
            (&self.scripts.table, |cores| Room::new(Resources { cores, memory_bytes: 0 }, Counted::NONE));
        let running =
            self.scripts.placed.iter().filter(|(_, run)| run.ending.is_none() && self.is_under(cap, line, run.line));
        let ending =
            |id: ScriptId| end_ms(table.script(id).started_ms.unwrap_or(self.now.wall_ms), table.time_limit(id));
        let timetable = Timetable::of(running.map(|(&id, run)| (id, ending(id), cores(run.needs.cores))));
        timetable.earliest_opening_ms(cores(self.shares.cores_max(line, cap)), &cores(needs.cores))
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
