//! An index of the workers that have room, ordered by free cores and memory, so that placing a task never scans a
//! worker that is too full.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use pactfs_job_api::{Counted, Resources};
use pactfs_types::NodeName;
use rustc_hash::{FxHashMap, FxHashSet};

/// What a worker has free.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Vacancy {
    /// None or fewer, if it has room only for a task of one core to wait for a slot.
    pub cores: i64,
    pub memory_bytes: u64,
    /// Whether all of its room is in slots that attempts have lent, which only a brief task may borrow.
    pub is_lent: bool,
}

#[derive(Default)]
pub(crate) struct Vacancies {
    by_worker: FxHashMap<NodeName, Vacancy>,
    by_cores: BTreeMap<i64, BTreeSet<(Reverse<u64>, NodeName)>>,
    /// The free counted resources of each worker that offers any, whether or not it has a vacancy.
    counted: BTreeMap<NodeName, Counted>,
    /// Those that have changed since all jobs last declined them.
    unoffered: FxHashSet<NodeName>,
}

impl Vacancy {
    /// Whether a task may be sent there, if only to wait a moment.
    pub fn admits(self, needs: Resources) -> bool {
        self.memory_bytes >= needs.memory_bytes && (needs.cores == 1 || self.cores >= needs.cores.into())
    }

    /// Whether a task would start there at once.
    pub fn holds(self, needs: Resources) -> bool {
        self.admits(needs) && self.cores > 0
    }

    /// The part of `needs` that is missing, in thousandths, of the resource that is scarcer.
    fn shortfall(self, needs: Resources) -> u64 {
        let cores = (i64::from(needs.cores) - self.cores).max(0) as u64 * 1000 / u64::from(needs.cores);
        cores.max(needs.memory_bytes.saturating_sub(self.memory_bytes) / needs.memory_bytes.div_ceil(1000).max(1))
    }
}

impl Vacancies {
    pub fn set(&mut self, name: NodeName, vacancy: Option<Vacancy>) {
        if self.of(name) == vacancy {
            return;
        }
        if let Some(Vacancy { cores, memory_bytes, .. }) = self.by_worker.remove(&name) {
            let equals = self.by_cores.get_mut(&cores).expect("indexed both ways");
            equals.remove(&(Reverse(memory_bytes), name));
            if equals.is_empty() {
                self.by_cores.remove(&cores);
            }
            self.unoffered.remove(&name);
        }
        if let Some(vacancy) = vacancy {
            self.by_worker.insert(name, vacancy);
            self.by_cores.entry(vacancy.cores).or_default().insert((Reverse(vacancy.memory_bytes), name));
            self.unoffered.insert(name);
        }
    }

    pub fn set_counted(&mut self, name: NodeName, free: Option<Counted>) {
        _ = match free {
            Some(free) => self.counted.insert(name, free),
            None => self.counted.remove(&name),
        };
    }

    pub fn has_free(&self, name: NodeName, wanted: &Counted) -> bool {
        wanted.is_empty() || self.counted.get(&name).is_some_and(|free| free.holds(wanted))
    }

    pub fn of(&self, name: NodeName) -> Option<Vacancy> {
        self.by_worker.get(&name).copied()
    }

    pub fn count(&self) -> usize {
        self.by_worker.len()
    }

    pub fn any_unoffered(&self) -> bool {
        !self.unoffered.is_empty()
    }

    pub fn note_all_declined(&mut self) {
        self.unoffered.clear();
    }

    /// Those that admit such a task, the roomiest first.
    pub fn admitting(&self, needs: Resources) -> impl Iterator<Item = NodeName> {
        let enough_cores = self.by_cores.range(if needs.cores == 1 { i64::MIN } else { needs.cores.into() }..);
        enough_cores.rev().flat_map(move |(_, equals)| {
            equals.iter().take_while(move |(memory, _)| memory.0 >= needs.memory_bytes).map(|&(_, name)| name)
        })
    }

    /// The same for a task that may need counted resources, for which it looks only at the workers that offer any.
    pub fn admitting_with(&self, needs: Resources, counted: &Counted) -> impl Iterator<Item = NodeName> {
        let mut equipped = Vec::new();
        if !counted.is_empty() {
            let enough = self.counted.iter().filter(|(_, free)| free.holds(counted)).map(|(&name, _)| name);
            equipped.extend(enough.filter(|&name| self.of(name).is_some_and(|vacancy| vacancy.admits(needs))));
            equipped.sort_by_key(|&name| Reverse(self.of(name)));
        }
        counted.is_empty().then(|| self.admitting(needs)).into_iter().flatten().chain(equipped)
    }

    /// Those that would start such a task at once, the fullest first.
    pub fn holding(&self, needs: Resources) -> impl Iterator<Item = NodeName> {
        let enough_cores = self.by_cores.range(i64::from(needs.cores)..);
        enough_cores.flat_map(move |(_, equals)| {
            equals.iter().take_while(move |(memory, _)| memory.0 >= needs.memory_bytes).map(|&(_, name)| name)
        })
    }

    /// Returns the suitable worker that comes closest to having room for such a task.
    pub fn closest(&self, needs: Resources, counted: &Counted, suits: impl Fn(NodeName) -> bool) -> Option<NodeName> {
        if !counted.is_empty() {
            let missing = |free: &Counted| counted.iter().map(|(kind, n)| n.saturating_sub(free.of(kind))).sum::<u32>();
            let rank = |(&name, free)| Some((missing(free), self.of(name)?.shortfall(needs), name));
            return self.counted.iter().filter_map(rank).filter(|&(.., name)| suits(name)).min().map(|(.., name)| name);
        }
        let best_of_each = self.by_cores.values().rev().filter_map(|equals| equals.iter().find(|it| suits(it.1)));
        best_of_each.map(|&(_, name)| name).min_by_key(|name| self.by_worker[name].shortfall(needs))
    }
}
