//! Listings in order of name, which take bounded memory, and their merge join a window at a time.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use anyhow::Result;
use pactfs_client::{Sorted, Sorter};
use serde::{Deserialize, Serialize};

use crate::facts::Facts;

const WINDOW_NAMES: usize = 4096;

/// A folder and all that it held when it was listed.
pub struct Listing {
    pub itself: Facts,
    pub entries: Entries,
}

#[derive(Default)]
pub struct Entries(Sorter<Named>);

impl Entries {
    pub fn push(&mut self, name: String, facts: Facts) {
        self.0.push(Named(name, facts));
    }
}

/// Compared by name alone.
#[derive(Clone, Serialize, Deserialize)]
struct Named(String, Facts);

impl Ord for Named {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.cmp(&other.0)
    }
}

impl PartialOrd for Named {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Named {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl Eq for Named {}

/// What is left of two listings.
pub struct Windows([Sorted<Named>; 2]);

impl Windows {
    pub fn new(originals: Entries, copies: Entries) -> Result<Self> {
        Ok(Self([originals.0.finish()?, copies.0.finish()?]))
    }

    /// The next originals and copies. A name that both have is in one window.
    pub fn next(&mut self) -> Result<[BTreeMap<String, Facts>; 2]> {
        let mut window = [BTreeMap::new(), BTreeMap::new()];
        for _ in 0..WINDOW_NAMES {
            let [original, copy] = self.0.each_ref().map(Sorted::peek);
            let least = original.into_iter().chain(copy).min();
            let are_next = [original == least, copy == least];
            for side in (0..2).filter(|&side| are_next[side]) {
                window[side].extend(self.0[side].pop()?.map(|Named(name, facts)| (name, facts)));
            }
            if self.is_empty() {
                break;
            }
        }
        Ok(window)
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|side| side.peek().is_none())
    }
}
