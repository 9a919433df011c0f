//! Advisory locks, by fcntl(2) and flock(2), among the processes of one everyday mount.
//!
//! The kernel would keep them for each node, and a file can have several: see `page_cache`. Deadlocks are not detected.

use std::ops::RangeInclusive;
use std::pin::pin;

use fuser::{FileHandle, LockOwner, LockType};
use pactfs_types::InodeId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

/// Locks of different families do not conflict.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Family {
    Fcntl,
    Flock,
}

#[derive(Clone)]
pub struct Lock {
    pub family: Family,
    pub owner: LockOwner,
    /// Through which it was taken.
    pub handle: FileHandle,
    pub process: u32,
    pub kind: LockType,
    pub bytes: RangeInclusive<u64>,
}

impl Lock {
    fn meets(&self, other: &Self) -> bool {
        self.family == other.family
            && self.bytes.start() <= other.bytes.end()
            && other.bytes.start() <= self.bytes.end()
    }

    fn conflicts_with(&self, asked: &Self) -> bool {
        let is_exclusive = self.kind == LockType::Write || asked.kind == LockType::Write;
        self.owner != asked.owner && asked.kind != LockType::Unlock && is_exclusive && self.meets(asked)
    }

    /// What is left of it once `asked` has taken its place.
    fn around(self, asked: &Self) -> Vec<Self> {
        if self.owner != asked.owner || !self.meets(asked) {
            return vec![self];
        }
        let before = asked.bytes.start().checked_sub(1).map(|end| *self.bytes.start()..=end);
        let after = asked.bytes.end().checked_add(1).map(|start| start..=*self.bytes.end());
        let rests = before.into_iter().chain(after).filter(|rest| !rest.is_empty());
        rests.map(|bytes| Self { bytes, ..self.clone() }).collect()
    }
}

#[derive(Default)]
pub struct Locks {
    held: Mutex<FxHashMap<InodeId, Vec<Lock>>>,
    changed: Notify,
}

impl Locks {
    pub fn obstacle(&self, file: InodeId, asked: &Lock) -> Option<Lock> {
        self.held.lock().get(&file)?.iter().find(|held| held.conflicts_with(asked)).cloned()
    }

    /// Takes, changes or releases a lock, unless another's is in the way.
    pub fn try_set(&self, file: InodeId, asked: &Lock) -> bool {
        let mut is_free = false;
        self.edit(file, |held| {
            is_free = !held.iter().any(|held| held.conflicts_with(asked));
            if is_free {
                *held = held.drain(..).flat_map(|held| held.around(asked)).collect();
                held.extend((asked.kind != LockType::Unlock).then(|| asked.clone()));
            }
            is_free
        });
        is_free
    }

    pub async fn set(&self, file: InodeId, asked: &Lock) {
        loop {
            let changed = pin!(self.changed.notified());
            if self.try_set(file, asked) {
                return;
            }
            changed.await;
        }
    }

    pub fn release(&self, file: InodeId, is_released: impl Fn(&Lock) -> bool) {
        self.edit(file, |held| held.extract_if(.., |lock| is_released(lock)).count() > 0);
    }

    /// `edit` says whether it changed anything.
    fn edit(&self, file: InodeId, edit: impl FnOnce(&mut Vec<Lock>) -> bool) {
        let mut all = self.held.lock();
        let mut held = all.remove(&file).unwrap_or_default();
        if edit(&mut held) {
            self.changed.notify_waiters();
        }
        if !held.is_empty() {
            all.insert(file, held);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: InodeId = InodeId::ROOT;

    fn lock(owner: u64, kind: LockType, bytes: RangeInclusive<u64>) -> Lock {
        Lock { family: Family::Fcntl, owner: LockOwner(owner), handle: FileHandle(owner), process: 0, kind, bytes }
    }

    #[test]
    fn ranges_are_split_and_only_writers_exclude() {
        let locks = Locks::default();
        assert!(locks.try_set(FILE, &lock(1, LockType::Write, 0..=99)));
        assert!(locks.try_set(FILE, &lock(1, LockType::Unlock, 10..=19)));
        assert!(locks.try_set(FILE, &lock(1, LockType::Read, 20..=29)));
        let is_free = |kind, bytes| locks.obstacle(FILE, &lock(2, kind, bytes)).is_none();
        assert!(is_free(LockType::Write, 10..=19) && is_free(LockType::Read, 10..=29));
        assert!(!is_free(LockType::Read, 9..=10) && !is_free(LockType::Write, 19..=20));
        assert!(!is_free(LockType::Read, 29..=30) && is_free(LockType::Write, 100..=200));
        assert!(locks.try_set(FILE, &Lock { family: Family::Flock, ..lock(2, LockType::Write, 0..=99) }));
        locks.release(FILE, |_| true);
        assert!(locks.held.lock().is_empty());
    }
}
