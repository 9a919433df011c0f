//! The newest rows, against which a transaction's reads are validated.
//!
//! A commit is validated against the sequencer's [`Draft`], which has the last word. An open transaction can be
//! checked early against a [`Lookout`], on any thread and at no cost to the sequencer.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pactfs_store::Store;
use pactfs_types::{InodeId, Position};
use rustc_hash::FxBuildHasher;

use crate::extents::StoredExtent;
use crate::key::{Key, Table};
use crate::sequencer::Draft;
use crate::view::View;

pub(crate) trait Latest {
    fn view(&self) -> View<'_>;
    /// False only if the row is certainly as it was at `since`. It costs no lookup.
    fn may_have_changed(&self, key: &Key, since: Position) -> bool;
    fn extents(&self, file: InodeId, range: Range<u64>) -> impl Iterator<Item = StoredExtent>;
}

impl Latest for Draft {
    fn view(&self) -> View<'_> {
        Draft::view(self)
    }

    fn may_have_changed(&self, key: &Key, since: Position) -> bool {
        self.recent.latest_possible(key) > since
    }

    fn extents(&self, file: InodeId, range: Range<u64>) -> impl Iterator<Item = StoredExtent> {
        self.newest_extents(file, range)
    }
}

/// What is decided, as seen from outside the sequencer. Batches arrive while it is read, so it gives only hints.
#[derive(Clone)]
pub struct Lookout {
    pub(crate) store: Store,
    pub(crate) recent: RecentWrites,
}

impl Latest for Lookout {
    fn view(&self) -> View<'_> {
        View::newest(&self.store)
    }

    fn may_have_changed(&self, key: &Key, since: Position) -> bool {
        self.recent.latest_possible(key) > since
    }

    fn extents(&self, file: InodeId, range: Range<u64>) -> impl Iterator<Item = StoredExtent> {
        self.view().stored_extents(file, range)
    }
}

/// The last position at which any key of each hash was written. It spares validation most of its lookups; where it
/// cannot tell, the row's own version decides, so a collision or an old snapshot costs time and never a conflict.
///
/// Only the sequencer writes it. Whoever has seen a batch in the store also sees what that batch noted here.
#[derive(Clone)]
pub(crate) struct RecentWrites {
    /// Of this and earlier positions nothing is known.
    start: Position,
    slots: Arc<[AtomicU64]>,
}

impl RecentWrites {
    const SLOTS: usize = 1 << 17;

    pub fn new(start: Position) -> Self {
        Self { start, slots: vec![0; Self::SLOTS].into_iter().map(AtomicU64::new).collect() }
    }

    /// Extents and the copies on datanodes are most of all writes, and are scanned rather than looked up. They get no slot.
    fn slot(&self, key: &Key) -> Option<&AtomicU64> {
        let has_slot = !key.is_in(Table::Extent) && !key.is_in(Table::Held);
        has_slot.then(|| &self.slots[FxBuildHasher.hash_one(&key[..]) as usize % Self::SLOTS])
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
