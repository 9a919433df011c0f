//! The `flock` and `fcntl` locks that this mount's programs hold on one file. `locks` takes and releases them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use fuser::FileHandle;
use pactfs_client::LockHolder;
use pactfs_types::open_files::{Lock, LockKind};
use parking_lot::Mutex;
use rangemap::{RangeMap, RangeSet};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, watch};

use crate::tenants::Tenant;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Owner {
    pub kind: LockKind,
    pub number: u64,
    pub tenant: usize,
}

/// Who asked for an owner's first lock, and when.
#[derive(Clone, Copy)]
pub struct Taking {
    pub process: u32,
    pub thread: u32,
    pub tick: u64,
}

#[derive(Clone)]
struct Owned {
    taking: Taking,
    is_exclusive: RangeMap<u64, bool>,
    /// The open files that were brought up to date for it, and the ranges that it has held ever since.
    covered: FxHashMap<FileHandle, RangeSet<u64>>,
}

#[derive(Clone, Default)]
pub struct Table(BTreeMap<Owner, Owned>);

impl Table {
    /// With the process that holds it.
    pub fn in_the_way(&self, owner: Owner, wanted: &Lock) -> Option<(Lock, u32)> {
        let others = self.0.iter().filter(|(other, _)| other.number != owner.number);
        let mut locks = others
            .flat_map(|(other, owned)| locks_of(other.kind, &owned.is_exclusive).map(|it| (it, owned.taking.process)));
        locks.find(|(lock, _)| lock.excludes(wanted))
    }

    pub fn set(&mut self, owner: Owner, taking: Taking, range: Range<u64>, is_exclusive: bool) {
        let new = Owned { taking, is_exclusive: RangeMap::new(), covered: FxHashMap::default() };
        self.0.entry(owner).or_insert(new).is_exclusive.insert(range, is_exclusive);
    }

    pub fn taking(&self, owner: Owner) -> Option<Taking> {
        self.0.get(&owner).map(|owned| owned.taking)
    }

    /// From now on the owner may rely on what it reads by this open file.
    pub fn cover(&mut self, owner: Owner, file: FileHandle) {
        if let Some(owned) = self.0.get_mut(&owner) {
            owned.covered.insert(file, owned.is_exclusive.iter().map(|(range, _)| range.clone()).collect());
        }
    }

    pub fn uncover(&mut self, owner: Owner) {
        self.0.entry(owner).and_modify(|owned| owned.covered.clear());
    }

    /// A process that takes `fcntl` locks beside a shared `flock` goes by those for what it reads.
    pub fn uncover_flocks(&mut self, process: u32) {
        let flocks =
            self.0.iter_mut().filter(|(owner, it)| owner.kind == LockKind::Flock && it.taking.process == process);
        flocks
            .filter(|(_, owned)| owned.is_exclusive.get(&0) == Some(&false))
            .for_each(|(_, owned)| owned.covered.clear());
    }

    /// The ranges on which owners rely, through any of these open files.
    pub fn relied_on(&self, files: &[FileHandle]) -> Vec<(Owner, Range<u64>)> {
        let of_owner = |(&owner, owned): (&Owner, &Owned)| {
            let ranges = files.iter().filter_map(|file| owned.covered.get(file)).flat_map(RangeSet::iter);
            Vec::from_iter(ranges.map(|range| (owner, range.clone())))
        };
        self.0.iter().flat_map(of_owner).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_exclusive(&self) -> bool {
        self.0.values().any(|owned| owned.is_exclusive.iter().any(|(_, &it)| it))
    }

    pub fn processes_at(&self, offset: u64) -> Vec<u32> {
        self.0.values().filter(|owned| owned.is_exclusive.contains_key(&offset)).map(|it| it.taking.process).collect()
    }

    /// Whether the owner has a lock in the range, and if so whether that is exclusive.
    pub fn held(&self, owner: Owner, range: &Range<u64>) -> Option<bool> {
        self.0.get(&owner)?.is_exclusive.overlapping(range).map(|(_, &it)| it).max()
    }

    /// What the owner would keep of the range if `wanted` were given and then taken back.
    pub fn kept_without(&self, owner: Owner, wanted: &Lock) -> Vec<Lock> {
        let held = self.0.get(&owner).into_iter().flat_map(|owned| owned.is_exclusive.overlapping(&wanted.range));
        let kept = held.map(|(range, &is_exclusive)| Lock {
            kind: owner.kind,
            range: range.start.max(wanted.range.start)..range.end.min(wanted.range.end),
            is_exclusive: is_exclusive && wanted.is_exclusive,
        });
        kept.collect()
    }

    /// Leaves the owner nothing in the range but `kept`.
    pub fn reduce(&mut self, owner: Owner, range: Range<u64>, kept: &[Lock]) {
        if let Some(owned) = self.0.get_mut(&owner) {
            owned.is_exclusive.remove(range.clone());
            owned.is_exclusive.extend(kept.iter().map(|lock| (lock.range.clone(), lock.is_exclusive)));
            for gap in owned.is_exclusive.gaps(&range) {
                owned.covered.values_mut().for_each(|ranges| ranges.remove(gap.clone()));
            }
        }
        self.0.retain(|_, owned| !owned.is_exclusive.is_empty());
    }

    pub fn fcntl_owners(&self, process: u32) -> Vec<Owner> {
        let own = self.0.iter().filter(|(owner, it)| owner.kind == LockKind::Fcntl && it.taking.process == process);
        own.map(|(&owner, _)| owner).collect()
    }

    pub fn remove_tenant(&mut self, tenant: usize) {
        self.0.retain(|owner, _| owner.tenant != tenant);
    }

    pub fn union(&self, tenant: usize) -> Vec<Lock> {
        let mut unions = BTreeMap::<LockKind, RangeMap<u64, bool>>::new();
        for (owner, owned) in self.0.iter().filter(|(owner, _)| owner.tenant == tenant) {
            unions
                .entry(owner.kind)
                .or_default()
                .extend(owned.is_exclusive.iter().map(|(range, &it)| (range.clone(), it)));
        }
        unions.iter().flat_map(|(&kind, union)| locks_of(kind, union)).collect()
    }
}

fn locks_of(kind: LockKind, ranges: &RangeMap<u64, bool>) -> impl Iterator<Item = Lock> {
    ranges.iter().map(move |(range, &is_exclusive)| Lock { kind, range: range.clone(), is_exclusive })
}

/// Those who wait for one exclusive lock hold this while they ask for it. It is fair.
type Queue = tokio::sync::Mutex<()>;

/// Those of one file.
#[derive(Default)]
pub struct Locks {
    pub table: Mutex<Table>,
    /// By tenant. It has one for as long as the coordinator may have locks of its.
    pub holders: Mutex<FxHashMap<usize, LockHolder>>,
    /// Held to change either.
    pub changing: tokio::sync::Mutex<()>,
    pub freed: Notify,
    /// Each `RELEASE` that is to end a lock holds a receiver.
    pub releasing: watch::Sender<()>,
    /// By kind, start and end.
    queues: Mutex<BTreeMap<(LockKind, u64, u64), Weak<Queue>>>,
}

impl Locks {
    pub fn queue_for(&self, kind: LockKind, range: &Range<u64>) -> Arc<Queue> {
        let mut queues = self.queues.lock();
        queues.retain(|_, queue| queue.strong_count() > 0);
        let known = queues.entry((kind, range.start, range.end)).or_default();
        let queue = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&queue);
        queue
    }

    pub fn holder(&self, tenant: &Tenant) -> Option<LockHolder> {
        self.holders.lock().get(&tenant.number).cloned()
    }
}
