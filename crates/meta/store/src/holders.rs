//! The keys that have a version in a layer, in order, for scans.
//!
//! Keeping every key in order more than doubled the cost of a batch, mostly in vain: only the coordinator scans, and
//! only some kinds of row. So keys are grouped by their first byte, which is how callers tell kinds apart, and a group's
//! news is merely noted until a scan comes for it.

use std::collections::BTreeSet;

use parking_lot::{Mutex, RwLock, RwLockReadGuard};

use crate::span::KeyRange;
use crate::version::Key;

const KEYS_PER_LOCK_MAX: usize = 256;

pub(crate) struct KeyIndex {
    groups: Box<[Group]>,
}

#[derive(Default)]
struct Group {
    /// Keys that have come to hold a version (`true`) or ceased to, oldest first.
    news: Mutex<Vec<(Key, bool)>>,
    sorted: RwLock<BTreeSet<Key>>,
}

impl KeyIndex {
    pub fn new() -> Self {
        Self { groups: (0..=u8::MAX).map(|_| Group::default()).collect() }
    }

    pub fn note(&self, key: &Key, holds: bool) {
        self.groups[group_of(key)].news.lock().push((key.clone(), holds));
    }

    /// The caller expects to want about `wanted` keys.
    pub fn scan(&self, span: KeyRange, wanted: usize) -> impl Iterator<Item = Key> {
        let groups = group_of(&span.start)..=span.end.as_deref().map_or(u8::MAX.into(), group_of);
        groups.flat_map(move |group| self.groups[group].scan(span.clone(), wanted.clamp(4, KEYS_PER_LOCK_MAX)))
    }
}

impl Group {
    fn scan(&self, mut span: KeyRange, keys_per_lock: usize) -> impl Iterator<Item = Key> {
        let mut exhausted = false;
        let chunks = std::iter::from_fn(move || {
            if exhausted || span.is_empty() {
                return None;
            }
            let keys: Vec<Key> = {
                let (sorted, end) = (self.sorted(), span.end.as_deref().map(Key::from_slice));
                let onwards = sorted.range(Key::from_slice(&span.start)..).take(keys_per_lock);
                onwards.take_while(|&key| end.as_ref().is_none_or(|end| key < end)).cloned().collect()
            };
            exhausted = keys.len() < keys_per_lock;
            span.pass(keys.last()?);
            Some(keys)
        });
        chunks.flatten()
    }

    fn sorted(&self) -> RwLockReadGuard<'_, BTreeSet<Key>> {
        if !self.news.lock().is_empty() {
            // Locked before the news is taken, so that a scan that finds none waits until it has been sorted in.
            let mut sorted = self.sorted.write();
            let mut news = std::mem::take(&mut *self.news.lock());
            // Neighbours share their path down the tree. The sort is stable, so a key's latest news still counts.
            news.sort_by(|a, b| a.0.cmp(&b.0));
            for (key, holds) in news {
                if holds {
                    sorted.insert(key);
                } else {
                    sorted.remove(&key);
                }
            }
        }
        self.sorted.read()
    }
}

fn group_of(key: &[u8]) -> usize {
    key.first().map_or(0, |&first| first.into())
}
