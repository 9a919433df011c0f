//! The `flock` and `fcntl` locks that this mount's programs hold on one file. `locks` takes and releases them.

use std::collections::BTreeMap;
use std::ops::Range;

use pactfs_client::LockHolder;
use pactfs_types::open_files::{Lock, LockKind};
use parking_lot::Mutex;
use rangemap::RangeMap;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, watch};

use crate::tenants::Tenant;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Owner {
    pub kind: LockKind,
    pub number: u64,
    pub tenant: usize,
}

#[derive(Clone, Default)]
struct Owned {
    process: u32,
    is_exclusive: RangeMap<u64, bool>,
}

#[derive(Clone, Default)]
pub struct Table(BTreeMap<Owner, Owned>);

impl Table {
    /// With the process that holds it.
    pub fn in_the_way(&self, owner: Owner, wanted: &Lock) -> Option<(Lock, u32)> {
        let others = self.0.iter().filter(|(other, _)| other.number != owner.number);
        let mut locks =
            others.flat_map(|(other, owned)| locks_of(other.kind, &owned.is_exclusive).map(|it| (it, owned.process)));
        locks.find(|(lock, _)| lock.excludes(wanted))
    }

    pub fn set(&mut self, owner: Owner, process: u32, range: Range<u64>, is_exclusive: bool) {
        self.0.entry(owner).or_insert(Owned { process, ..Owned::default() }).is_exclusive.insert(range, is_exclusive);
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
            owned.is_exclusive.remove(range);
            owned.is_exclusive.extend(kept.iter().map(|lock| (lock.range.clone(), lock.is_exclusive)));
        }
        self.0.retain(|_, owned| !owned.is_exclusive.is_empty());
    }

    pub fn has_fcntl_lock(&self, process: u32) -> bool {
        self.0.iter().any(|(owner, owned)| owner.kind == LockKind::Fcntl && owned.process == process)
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
}

impl Locks {
    pub fn holder(&self, tenant: &Tenant) -> Option<LockHolder> {
        self.holders.lock().get(&tenant.number).cloned()
    }
}
