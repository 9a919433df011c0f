//! A direct-mapped, write-through cache of the rows that the sequencer reads.
//!
//! Commit after commit reads the same few rows, such as a folder's activity, and a lookup in the store misses the processor's
//! caches several times. The sequencer writes all rows, and notes each write here, so whatever is found here is the newest.

use std::hash::BuildHasher;

use pactfs_store::Row;
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;

use crate::rows::key::Key;

const SLOTS: usize = 2048;
/// Larger rows are not kept, which bounds the memory.
const VALUE_BYTES_MAX: usize = 256;

/// A key, and its row if it has one.
pub(crate) type FoundRow = (Key, Option<Row>);

/// Only one thread uses it. The lock lets that fill it through a shared view.
pub(crate) struct RowCache(Mutex<Slots>);

struct Slots {
    /// More bits of each key's hash. They fit in the processor's cache, so a write that misses costs next to nothing.
    tags: [u16; SLOTS],
    rows: Vec<Option<FoundRow>>,
}

impl Default for RowCache {
    fn default() -> Self {
        Self(Mutex::new(Slots { tags: [0; SLOTS], rows: vec![None; SLOTS] }))
    }
}

impl RowCache {
    pub fn get_or_read(&self, key: &Key, read: impl FnOnce() -> Option<Row>) -> Option<Row> {
        let mut slots = self.0.lock();
        if let Some(Some((_, row))) = slots.find(key) {
            return row.clone();
        }
        let row = read();
        slots.put(key, row.clone());
        row
    }

    /// `row` must be the newest.
    pub fn insert(&mut self, (key, row): &FoundRow) {
        self.0.get_mut().put(key, row.clone());
    }

    /// Most rows that are written are not read again soon, so this changes only one that is here.
    pub fn note_write(&mut self, key: &Key, row: impl FnOnce() -> Option<Row>) {
        if let Some(slot) = self.0.get_mut().find(key) {
            *slot = kept(key, row());
        }
    }

    pub fn forget(&mut self, key: &Key) {
        self.0.get_mut().find(key).and_then(Option::take);
    }
}

impl Slots {
    fn find(&mut self, key: &Key) -> Option<&mut Option<FoundRow>> {
        let (slot, tag) = place_of(key);
        let has_key = self.tags[slot] == tag && self.rows[slot].as_ref().is_some_and(|(cached, _)| cached == key);
        has_key.then(|| &mut self.rows[slot])
    }

    fn put(&mut self, key: &Key, row: Option<Row>) {
        let (slot, tag) = place_of(key);
        (self.tags[slot], self.rows[slot]) = (tag, kept(key, row));
    }
}

fn place_of(key: &Key) -> (usize, u16) {
    let hash = FxBuildHasher.hash_one(&key[..]);
    (hash as usize % SLOTS, (hash >> 32) as u16)
}

fn kept(key: &Key, row: Option<Row>) -> Option<FoundRow> {
    row.as_ref().is_none_or(|row| row.value.len() <= VALUE_BYTES_MAX).then(|| (key.clone(), row))
}
