//! A hashed table of last-write positions, which spares validation most of its lookups.

use pactfs_types::Position;
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::rows::key::{Key, Table};

/// The last position at which any key of each hash was written. It spares validation most of its lookups; where it
/// cannot tell, the row's own version decides, so a collision or an old snapshot costs time and never a conflict.
///
/// Only the sequencer writes it. Whoever has seen a batch in the store also sees what that batch noted here.
#[derive(Clone)]
pub(crate) struct RecentWrites {
    /// Writes at this position and before it are not remembered.
    start: Position,
    slots: Arc<[AtomicU64]>,
}

impl RecentWrites {
    const SLOTS: usize = 1 << 17;

    pub fn new(start: Position) -> Self {
        Self { start, slots: vec![0; Self::SLOTS].into_iter().map(AtomicU64::new).collect() }
    }

    /// Extents and the copies on datanodes are most of all writes, and are scanned rather than looked up. They get no slot.
    pub fn slot_of(key: &Key) -> Option<u32> {
        let has_slot = !key.is_in(Table::Extent) && !key.is_in(Table::Held);
        has_slot.then(|| (FxBuildHasher.hash_one(&key[..]) as usize % Self::SLOTS) as u32)
    }

    fn slot(&self, key: &Key) -> Option<&AtomicU64> {
        Self::slot_of(key).map(|slot| &self.slots[slot as usize])
    }

    /// Whether no key of these slots has been written after `position`.
    pub fn are_unwritten_since(&self, slots: &[u32], position: Position) -> bool {
        self.start <= position && slots.iter().all(|&slot| self.slots[slot as usize].load(Relaxed) <= position.0)
    }

    pub fn note(&self, key: &Key, position: Position) {
        if let Some(slot) = self.slot(key) {
            slot.store(position.0, Relaxed);
        }
    }

    pub fn latest_possible(&self, key: &Key) -> Position {
        self.slot(key).map_or(Position::NEWEST, |slot| Position(slot.load(Relaxed)).max(self.start))
    }
}
