//! EASY backfilling: scripts run on a worker that is reserved for a wide one, if their time limits show that they cannot delay it.
//!
//! For example, one of a worker's 8 cores is taken for up to 10 hours, and a script waits for 6. It can start in 10 hours at
//! the latest. Until then the worker has a *gap*: it takes any script that will have ended by that time, and longer ones on
//! the 2 cores that the wide one does not need. Neither kind moves that time, so the wide script starts by it.
//!
//! A script with no time limit, or a job's task, may end at any moment. No gap counts on one of them to go on.

use std::time::Duration;

use pactfs_job_api::scripts::ScriptId;
use pactfs_types::NodeName;

use super::Board;
use super::bid::Bid;
use super::gaps::Gap;
use crate::fleet::EnrolledWorker;
use crate::policy::shares::Claimant;
use crate::scripts::lines::LineId;
use crate::scripts::timetable::{NEVER_MS, Opening, Room, end_ms};

/// Each reservation is made again at every tick. A line still gets any number of workers, so many at a time.
pub(super) const RESERVATIONS_PER_LINE_MAX: u32 = 16;
/// Ranking the workers looks at every script that runs, so a ranking is kept for this long, and its first few are checked.
const RANKING_KEPT: Duration = Duration::from_secs(1);
const RANKED_CHECKED: usize = 8;

impl Board {
    /// Call it when a worker's load or its reservation may have changed.
    pub(super) fn update_gap(&mut self, name: NodeName) {
        match self.gap_on(name) {
            Some(gap) if self.scripts.backfill.gaps.get(&name) == Some(&gap) => {}
            Some(gap) => {
                self.scripts.backfill.gaps.insert(name, gap);
                self.reconsider = true;
            }
            None => _ = self.scripts.backfill.gaps.remove(&name),
        }
    }

    /// A job reserves only a worker that has room, so it would lose one whose gap was filled.
    fn gap_on(&self, name: NodeName) -> Option<Gap> {
        let (Claimant::Scripts(_), _, needs, counted) = self.reservations.by_worker.get(&name)? else { return None };
        let (worker, timetable) = (self.fleet.workers.get(&name)?, self.scripts.backfill.timetables.get(&name)?);
        let vacancy = worker.vacancy(None, self.congestion.open_max(), false, self.now.instant)?;
        let (wanted, held) = (Room::new(*needs, counted), Room::new(worker.held, &worker.held_counted));
        let mut free = capacity(worker).less(&held);
        free.resources.cores = vacancy.cores.try_into().ok()?;
        Some(match timetable.opening(capacity(worker), &wanted) {
            Opening { at_ms: NEVER_MS, .. } => {
                Gap { free, until_ms: timetable.earliest_opening_ms(capacity(worker), &wanted), spare: Room::default() }
            }
            Opening { at_ms, spare } => Gap { free, until_ms: at_ms, spare: spare.less(&timetable.taken_from(held)) },
        })
    }

    /// Of the gaps that would take a script, the one that closes first.
    pub(super) fn gap_for(&self, line: LineId, script: ScriptId, suits: impl Fn(NodeName) -> bool) -> Option<NodeName> {
        let gaps =
            self.scripts.backfill.gaps.iter().filter(|&(&name, gap)| self.fits_gap(line, script, gap) && suits(name));
        gaps.min_by_key(|(_, gap)| gap.until_ms).map(|(&worker, _)| worker)
    }

    /// The time from which the script that has reserved a worker may need it.
    pub(super) fn reserved_from_ms(&self, name: NodeName) -> u64 {
        let (_, _, needs, counted) = &self.reservations.by_worker[&name];
        let known = self.fleet.workers.get(&name).zip(self.scripts.backfill.timetables.get(&name));
        known.map_or(0, |(worker, timetable)| {
            timetable.earliest_opening_ms(capacity(worker), &Room::new(*needs, counted))
        })
    }

    /// Starts a later script of the line: the longest that some gap has time for.
    pub(super) fn bid_to_overtake(&self, line: LineId, suits: impl Fn(NodeName) -> bool) -> Option<Bid> {
        let waiting = &self.scripts.lines.all[&line];
        self.scripts.backfill.gaps.iter().find_map(|(&worker, gap)| {
            let script = waiting.longest_within(Duration::from_millis(gap.until_ms.checked_sub(self.now.wall_ms)?))?;
            (self.fits_gap(line, script, gap) && suits(worker)).then_some(Bid::StartScript { line, script, worker })
        })
    }

    fn fits_gap(&self, line: LineId, script: ScriptId, gap: &Gap) -> bool {
        let (table, shape) = (&self.scripts.table, &self.scripts.lines.all[&line].shape);
        let end_ms = || end_ms(self.now.wall_ms, table.time_limit(script));
        gap.free.resources.cores >= shape.cores
            && gap.takes(table.submission(script).spec.needs, &shape.counted, end_ms())
    }

    /// Reserves the worker that will be the first to have room for a line's next script. That is `closest` if limits do not tell.
    pub(super) fn reserve_for_script(&mut self, line: LineId, closest: NodeName) {
        let (needs, counted) = self.next_needs(line.into()).expect("it has just bid");
        let wanted = Room::new(needs, counted);
        self.rank_workers_for(&wanted);
        let worker = {
            let suits = self.suits_line(line).expect("it has just bid");
            let is_open = |&name: &NodeName| {
                let is_well = |it: &EnrolledWorker| it.is_working() && !it.lags();
                self.reservations.on(name).is_none()
                    && self.fleet.workers.get(&name).is_some_and(is_well)
                    && suits(name)
            };
            let ranked = self.scripts.backfill.rankings[&wanted].iter().copied().filter(is_open).take(RANKED_CHECKED);
            [closest].into_iter().chain(ranked).min_by_key(|name| self.opening_ms(&self.fleet.workers[name], &wanted))
        };
        self.reserve(line.into(), None, worker.unwrap_or(closest), needs);
    }

    fn rank_workers_for(&mut self, wanted: &Room) {
        let backfill = &mut self.scripts.backfill;
        if self.now.instant >= backfill.rankings_expire {
            backfill.rankings.clear();
            backfill.rankings_expire = self.now.instant + RANKING_KEPT;
        }
        if !backfill.rankings.contains_key(wanted) {
            let mut able = Vec::from_iter(self.fleet.working().filter(|it| it.fits(wanted.resources, &wanted.counted)));
            able.sort_by_cached_key(|worker| (self.opening_ms(worker, wanted), worker.held.cores));
            let ranking = able.into_iter().map(EnrolledWorker::name).collect();
            self.scripts.backfill.rankings.insert(wanted.clone(), ranking);
        }
    }

    fn opening_ms(&self, worker: &EnrolledWorker, wanted: &Room) -> u64 {
        let timetable = self.scripts.backfill.timetables.get(&worker.name());
        timetable.map_or(0, |it| it.opening(capacity(worker), wanted).at_ms)
    }
}

fn capacity(worker: &EnrolledWorker) -> Room {
    Room::new(worker.capacity, &worker.counted)
}
