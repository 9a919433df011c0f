//! Which workers hold a job's shelved runs, which of those have been saved since, and so which are lost.
//!
//! None of this is stored: workers say what they hold when they enrol. A wrong picture costs a needless recomputation,
//! or a reduce that is starved and tried again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::NodeName;

use crate::protocol::Recomputation;
use crate::shuffle::{Holder, Saving};

/// One failure to recompute a run may be bad luck.
const MISMATCHES_MAX: u32 = 2;
/// A holder that has not reported by then is told again to save, since its report may have gone to a deposed scheduler.
const SAVING_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Whereabouts {
    /// By map. A holder may speak before its map's win is known.
    runs: BTreeMap<u32, Run>,
    /// The shelved runs that are not saved and have no holder.
    lost: BTreeSet<u32>,
    addrs: BTreeMap<NodeName, Arc<str>>,
    /// The holders that have been told to save and have yet to report, with when they were told.
    saving: BTreeMap<NodeName, Instant>,
    /// What reduces are told, until something changes.
    directory: Option<Arc<[Holder]>>,
}

#[derive(Default)]
struct Run {
    /// By the attempt that won. Otherwise a holder's copy dates from before the job fell back.
    shelved: bool,
    /// Since then.
    saved: bool,
    holders: Vec<NodeName>,
    recomputed: bool,
    mismatches: u32,
}

impl Run {
    fn is_only_shelved(&self) -> bool {
        self.shelved && !self.saved
    }
}

impl Whereabouts {
    pub fn note_shelved(&mut self, map: u32) {
        self.change(map, |run| run.shelved = true);
    }

    pub fn note_saved(&mut self, map: u32) {
        if self.runs.contains_key(&map) {
            self.change(map, |run| run.saved = true);
        }
    }

    pub fn note_holder(&mut self, map: u32, holder: NodeName, addr: &Arc<str>) {
        self.addrs.insert(holder, addr.clone());
        self.change(map, |run| run.holders.extend((!run.holders.contains(&holder)).then_some(holder)));
    }

    /// Returns the maps whose runs it held, if there were any.
    pub fn strike_off(&mut self, holder: NodeName) -> Option<Vec<u32>> {
        self.saving.remove(&holder);
        self.addrs.remove(&holder)?;
        let held = self.runs.iter().filter(|(_, run)| run.holders.contains(&holder));
        let held = Vec::from_iter(held.map(|(&map, _)| map));
        for &map in &held {
            self.change(map, |run| run.holders.retain(|&other| other != holder));
        }
        Some(held)
    }

    /// Counts a recomputation that failed or printed something else. Returns whether the run is lost for good.
    pub fn note_mismatch(&mut self, map: u32) -> bool {
        self.change(map, |run| run.mismatches += 1);
        self.is_lost(map) && self.runs[&map].mismatches >= MISMATCHES_MAX
    }

    pub fn note_recomputed(&mut self, map: u32) {
        self.change(map, |run| run.recomputed = true);
    }

    pub fn is_lost(&self, map: u32) -> bool {
        self.lost.contains(&map)
    }

    /// How to make good a map's run, if it is lost. One that is lost a second time is saved, so that a job ends even if
    /// no worker can keep a run.
    pub fn recomputation(&self, map: u32) -> Option<Recomputation> {
        self.is_lost(map).then(|| Recomputation { save: self.runs[&map].recomputed })
    }

    pub fn lost(&self) -> &BTreeSet<u32> {
        &self.lost
    }

    /// Of a map that has won.
    pub fn saving(&self, map: u32) -> Saving {
        match self.runs.get(&map) {
            _ if self.is_lost(map) => Saving::Lost,
            Some(run) if run.is_only_shelved() => Saving::UnderWay,
            _ => Saving::Done,
        }
    }

    /// Returns who must now be told to save what, so that these runs are saved. A holder saves all that it has.
    pub fn begin_saving(&mut self, maps: impl IntoIterator<Item = u32>, now: Instant) -> BTreeMap<NodeName, Vec<u32>> {
        let saver = |run: &Run| run.holders.first().copied().filter(|_| run.is_only_shelved());
        let savers = maps.into_iter().filter_map(|map| saver(self.runs.get(&map)?));
        let is_untold = |holder: &NodeName| self.saving.get(holder).is_none_or(|&told| now - told >= SAVING_PATIENCE);
        let mut orders: BTreeMap<_, _> = savers.filter(is_untold).map(|holder| (holder, Vec::new())).collect();
        self.saving.extend(orders.keys().map(|&holder| (holder, now)));
        if !orders.is_empty() {
            for (map, holder) in self.runs.iter().filter_map(|(&map, run)| Some((map, saver(run)?))) {
                orders.entry(holder).and_modify(|maps| maps.push(map));
            }
        }
        orders
    }

    pub fn end_saving(&mut self, holder: NodeName, saved: Vec<u32>) {
        self.saving.remove(&holder);
        saved.into_iter().for_each(|map| self.note_saved(map));
    }

    /// One holder for each shelved run that has any, since even a saved run is fetched more cheaply than it is read. Call
    /// it only while none is lost.
    pub fn directory(&mut self) -> Arc<[Holder]> {
        let list = || {
            let mut held = BTreeMap::<NodeName, Vec<u32>>::new();
            for (&map, run) in self.runs.iter().filter(|(_, run)| run.shelved && !run.holders.is_empty()) {
                held.entry(run.holders[0]).or_default().push(map);
            }
            held.into_iter().map(|(name, maps)| Holder { name, addr: self.addrs[&name].clone(), maps }).collect()
        };
        self.directory.get_or_insert_with(list).clone()
    }

    fn change(&mut self, map: u32, change: impl FnOnce(&mut Run)) {
        let run = self.runs.entry(map).or_default();
        change(run);
        if run.is_only_shelved() && run.holders.is_empty() {
            self.lost.insert(map);
        } else {
            self.lost.remove(&map);
        }
        self.directory = None;
    }
}
