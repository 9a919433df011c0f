//! The map output tracker: for one job, which run counts for each map, which workers hold it, and whether it is saved
//! in the filesystem.
//!
//! | the run | has a holder | has none |
//! |---|---|---|
//! | is saved | reduces fetch it from the holder | it is an *orphan*, and any worker can adopt it |
//! | is not saved | reduces fetch it from the holder | it is *lost*, and must be recomputed |
//!
//! Workers say what they hold when they enrol, so none of this is stored except the [`Seal`]. A wrong picture costs a
//! needless recomputation, or a reduce that finds its input missing and is tried again. Nothing here grows with the
//! product of maps and reduces.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_job_api::runs::{Holder, PushPlan, Recipe, Routes, RunId, Saving, is_worth_saving};
use pactfs_job_api::win::{Seal, Win};
use pactfs_records::Partition;
use pactfs_types::NodeName;

/// One failure to recompute a run may be bad luck.
const FAILURES_MAX: u32 = 2;
/// A holder that has not reported by then is told again to save, since its report may have gone to a deposed scheduler.
const SAVING_PATIENCE: Duration = Duration::from_secs(10);
/// A holder that has found no room for so many detours is taken to be out of reach. That takes about a minute.
const DETOURS_REFUSED_MAX: u32 = 6;

/// Why runs are to be saved, which decides what it means if that fails.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SavingNeed {
    /// Nobody waits for it. The holder goes on serving the runs, so a failure loses nothing.
    Precaution,
    /// A reduce wants to go round a holder, which may only be slow.
    Detour,
    /// The job or a drain cannot go on without it.
    Required,
}

impl SavingNeed {
    /// Each try may upload all of a holder's runs.
    fn pause_after_failure(self) -> Duration {
        match self {
            Self::Precaution => Duration::from_secs(120),
            Self::Detour => SAVING_PATIENCE,
            Self::Required => Duration::ZERO,
        }
    }
}

#[derive(Default)]
pub(crate) struct MapOutputTracker {
    /// What is known of each map's run.
    runs: BTreeMap<u32, TrackedRun>,
    /// The maps whose runs are held only by workers, or are lost.
    unsaved: BTreeSet<u32>,
    /// Those of them whose runs have no holder.
    lost: BTreeSet<u32>,
    /// Those of them that are held, and took so long to make that they are worth saving.
    dear: BTreeSet<u32>,
    /// The maps whose runs are saved, and have no holder.
    orphans: BTreeSet<u32>,
    addrs: BTreeMap<NodeName, Arc<str>>,
    /// The holders that have been told to save and have yet to report, with when they were told.
    saving: BTreeMap<NodeName, (Instant, SavingNeed)>,
    /// Those whose last try failed, with when it did, and how many detours have failed in a row.
    failed_savers: BTreeMap<NodeName, (Instant, u32)>,
    /// The keys of each reduce. They are known once the map stage is sealed.
    partitions: Option<Arc<[Partition]>>,
    /// What reduces are told, until something changes.
    routes: Option<Arc<Routes>>,
}

#[derive(Default)]
struct TrackedRun {
    /// The win that counts whatever else turns up: the seal's, or a record's. Otherwise the first copy's does.
    fixed: Option<Arc<Win>>,
    saved: bool,
    /// Oldest first. Some may be of other attempts, which printed something else.
    copies: Vec<(NodeName, Arc<Win>)>,
    recomputed: bool,
    failures: u32,
}

impl TrackedRun {
    fn win(&self) -> Option<&Arc<Win>> {
        self.fixed.as_ref().or(self.copies.first().map(|(_, win)| win))
    }

    /// The newest holder of the run that counts, since an older one may only have adopted it.
    fn holder(&self) -> Option<NodeName> {
        let wanted = self.win()?.run_id(0);
        self.copies.iter().rev().find(|(_, win)| win.run_id(0) == wanted).map(|&(holder, _)| holder)
    }

    fn is_dear(&self) -> bool {
        let work = |win: &Win| Some(Duration::from_millis(win.winner.as_ref()?.duration_ms));
        self.win().is_some_and(|win| work(win).is_some_and(|work| is_worth_saving(work, win.output_bytes)))
    }

    fn is_empty(&self) -> bool {
        self.win().is_some_and(|win| win.run_id(0).is_none())
    }
}

/// Updates.
impl MapOutputTracker {
    /// A run that is not saved counts only through [`Self::note_copy`], or the seal.
    pub fn note_win(&mut self, map: u32, win: &Win) {
        let is_open = self.partitions.is_none();
        self.change(map, |run| {
            let is_final = win.is_recorded() || (win.run_id(map).is_none() && run.fixed.is_none());
            if is_open && is_final {
                run.fixed = Some(Arc::new(win.abridged()));
            }
            run.saved |= win.is_recorded();
        });
    }

    pub fn note_copy(&mut self, map: u32, win: &Win, holder: NodeName, addr: &Arc<str>) {
        self.addrs.insert(holder, addr.clone());
        self.change(map, |run| {
            if !run.copies.iter().any(|(other, known)| *other == holder && known.run_id(map) == win.run_id(map)) {
                run.copies.push((holder, Arc::new(win.abridged())));
            }
        });
    }

    /// Before a job is planned, a worker may have named maps that it lacks.
    pub fn keep_only(&mut self, maps: u32) {
        self.runs.split_off(&maps);
        let sets = [&mut self.unsaved, &mut self.lost, &mut self.dear, &mut self.orphans];
        sets.into_iter().for_each(|set| _ = set.split_off(&maps));
    }

    pub fn seal(&mut self, Seal { partitions, wins }: Seal) {
        for (map, win) in (0..).zip(wins) {
            self.change(map, |run| (run.saved, run.fixed) = (run.saved || win.is_recorded(), Some(Arc::new(win))));
        }
        self.partitions = Some(partitions);
    }

    /// Returns the runs that it held, if there were any.
    pub fn strike_off(&mut self, holder: NodeName) -> Option<Vec<(u32, Arc<Win>)>> {
        self.saving.remove(&holder);
        self.failed_savers.remove(&holder);
        self.addrs.remove(&holder)?;
        let held = self.copies().filter(|&(other, ..)| other == holder).map(|(_, map, win)| (map, win.clone()));
        let held = Vec::from_iter(held);
        for &(map, _) in &held {
            self.change(map, |run| run.copies.retain(|&(other, _)| other != holder));
        }
        Some(held)
    }

    /// Counts a recomputation that failed. Returns whether the run is lost for good.
    pub fn note_failure(&mut self, map: u32) -> bool {
        self.runs.get_mut(&map).is_some_and(|run| {
            run.failures += 1;
            run.failures >= FAILURES_MAX
        }) && self.is_lost(map)
    }

    pub fn note_recomputed(&mut self, map: u32) {
        self.runs.entry(map).and_modify(|run| run.recomputed = true);
    }

    /// Strikes the holder off, if the job cannot go on with its runs where they are.
    pub fn note_failed_saving(&mut self, holder: NodeName, lacked_room: bool, now: Instant) {
        let need = self.saving.remove(&holder).map_or(SavingNeed::Precaution, |(_, need)| need);
        let (failed_at, detours) = self.failed_savers.entry(holder).or_default();
        (*failed_at, *detours) = (now, *detours + u32::from(need == SavingNeed::Detour));
        let is_lost = match need {
            SavingNeed::Precaution => false,
            SavingNeed::Detour => !lacked_room || *detours >= DETOURS_REFUSED_MAX,
            SavingNeed::Required => true,
        };
        if is_lost {
            self.strike_off(holder);
        }
    }

    pub fn note_saved(&mut self, holder: NodeName, saved: &[RunId]) {
        self.saving.remove(&holder);
        self.failed_savers.remove(&holder);
        for id in saved {
            let Some(run) = self.runs.get(&id.map) else { continue };
            if self.is_sealed() {
                self.change(id.map, |run| run.saved = true);
            } else if let Some((_, win)) = run.copies.iter().find(|(_, win)| win.run_id(id.map) == Some(*id)) {
                // Its map has committed, so this run counts in place of any other.
                self.note_win(id.map, &Win::clone(win).saved());
            }
        }
    }

    fn change(&mut self, map: u32, change: impl FnOnce(&mut TrackedRun)) {
        let run = self.runs.entry(map).or_default();
        let former_holder = run.holder();
        change(run);
        let (matters, is_held) = (!run.is_empty(), run.holder().is_some());
        for (set, belongs) in [
            (&mut self.unsaved, matters && !run.saved),
            (&mut self.lost, matters && !run.saved && !is_held),
            (&mut self.dear, matters && !run.saved && is_held && run.is_dear()),
            (&mut self.orphans, matters && run.saved && !is_held),
        ] {
            _ = if belongs { set.insert(map) } else { set.remove(&map) };
        }
        let is_stale = |routes: &mut Arc<Routes>| routes.all_saved != self.unsaved.is_empty();
        self.routes.take_if(|routes| run.holder() != former_holder || is_stale(routes));
    }
}

/// Queries.
impl MapOutputTracker {
    pub fn is_sealed(&self) -> bool {
        self.partitions.is_some()
    }

    pub fn is_lost(&self, map: u32) -> bool {
        self.lost.contains(&map)
    }

    pub fn lost(&self) -> &BTreeSet<u32> {
        &self.lost
    }

    pub fn win(&self, map: u32) -> Option<&Arc<Win>> {
        self.runs.get(&map)?.win()
    }

    pub fn copies(&self) -> impl Iterator<Item = (NodeName, u32, &Arc<Win>)> {
        self.runs.iter().flat_map(|(&map, run)| run.copies.iter().map(move |(holder, win)| (*holder, map, win)))
    }

    /// What a lost run must be like, once the seal has named it.
    pub fn recipe(&self, map: u32) -> Option<Recipe> {
        Some(self.win(map).filter(|_| self.is_sealed())?.run.as_ref()?.recipe)
    }

    /// A run that is lost a second time is saved when it is made again, so that a job ends even if no worker can keep one.
    pub fn was_recomputed(&self, map: u32) -> bool {
        self.runs.get(&map).is_some_and(|run| run.recomputed)
    }

    /// Whether these maps' runs, or all runs, are saved. A reduce commits on the strength of [`Saving::Done`], so that
    /// is never said for want of knowing better.
    pub fn saving(&self, maps: Option<&[u32]>) -> Saving {
        let any = |set: &BTreeSet<u32>| maps.map_or(!set.is_empty(), |maps| maps.iter().any(|map| set.contains(map)));
        let is_unknown = |map: &u32| !self.runs.contains_key(map);
        if !self.is_sealed() || any(&self.lost) || maps.is_some_and(|maps| maps.iter().any(is_unknown)) {
            Saving::Lost
        } else if any(&self.unsaved) {
            Saving::UnderWay
        } else {
            Saving::Done
        }
    }

    /// Returns who must now be told to save what, so that these maps' runs, or all, are saved.
    pub fn begin_saving(
        &mut self,
        maps: Option<&[u32]>,
        need: SavingNeed,
        now: Instant,
    ) -> BTreeMap<NodeName, Vec<RunId>> {
        let mut orders = BTreeMap::<NodeName, Vec<RunId>>::new();
        let maps: Vec<u32> = match maps {
            Some(maps) => maps.iter().copied().filter(|map| self.unsaved.contains(map)).collect(),
            None => self.unsaved.iter().copied().collect(),
        };
        let is_untold = |holder: &NodeName| {
            self.saving.get(holder).is_none_or(|&(told, _)| now - told >= SAVING_PATIENCE)
                && self.failed_savers.get(holder).is_none_or(|&(failed, _)| now - failed >= need.pause_after_failure())
        };
        for (map, run) in maps.into_iter().map(|map| (map, &self.runs[&map])) {
            if let Some((holder, id)) = run.holder().filter(is_untold).zip(run.win().and_then(|win| win.run_id(map))) {
                orders.entry(holder).or_default().push(id);
            }
        }
        self.saving.extend(orders.keys().map(|&holder| (holder, (now, need))));
        orders
    }

    pub fn dear(&self) -> &BTreeSet<u32> {
        &self.dear
    }

    /// The saved runs that nobody answers for. Any worker can be given them with [`Self::note_copy`]: it reads their
    /// indexes once, and tells each reduce where in the filesystem its bytes are.
    pub fn orphans(&self) -> Vec<(u32, Arc<Win>)> {
        self.orphans.iter().filter_map(|&map| Some((map, self.win(map)?.clone()))).collect()
    }

    /// The maps whose runs are not saved, and which reduces would ask `holder` for.
    pub fn unsaved_of(&self, holder: NodeName) -> Vec<u32> {
        self.unsaved.iter().copied().filter(|map| self.runs[map].holder() == Some(holder)).collect()
    }

    pub fn holders(&self) -> impl ExactSizeIterator<Item = NodeName> {
        self.addrs.keys().copied()
    }

    /// Call it only once the map stage is sealed, and while no run is lost or an orphan.
    pub fn routes(&mut self) -> Arc<Routes> {
        assert!(self.lost.is_empty() && self.orphans.is_empty(), "reduces would miss some of their input");
        if self.routes.is_none() {
            self.routes = Some(Arc::new(self.list_routes()));
        }
        self.routes.clone().expect("just listed")
    }

    /// For each reduce, the addresses of the workers on which it had best run: its relays if the shuffle has any, or else its home
    /// if the seal has kept the partitions that were pushed.
    pub fn places_of_reduces(&self, pushed: Option<&PushPlan>) -> Vec<Arc<[Arc<str>]>> {
        let Routes { partitions, holders, grid, .. } = self.list_routes();
        let mut by_reduce = Vec::with_capacity(partitions.len());
        if let Some(grid) = grid {
            while by_reduce.len() < partitions.len() {
                let relays = grid.relays(by_reduce.len()).map(|relay| holders[relay].addr.clone());
                by_reduce.resize(grid.slice_of(by_reduce.len()).end, relays.collect());
            }
        } else if let Some(plan) = pushed.filter(|plan| plan.partitions == partitions) {
            plan.homes.iter().for_each(|home| by_reduce.resize(home.reduces.end, [home.addr.clone()].into()));
        }
        by_reduce
    }

    fn list_routes(&self) -> Routes {
        let mut held = BTreeMap::<NodeName, Vec<RunId>>::new();
        for (&map, run) in &self.runs {
            if let Some((holder, id)) = run.holder().zip(run.win().and_then(|win| win.run_id(map))) {
                held.entry(holder).or_default().push(id);
            }
        }
        let holders = held.into_iter().map(|(name, runs)| Holder { name, addr: self.addrs[&name].clone(), runs });
        Routes::new(
            self.partitions.clone().expect("sealed before reducing"),
            holders.collect(),
            self.unsaved.is_empty(),
        )
    }
}
