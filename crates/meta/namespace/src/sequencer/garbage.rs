//! MVCC garbage collection: dropping the row versions that no pinned snapshot can see. Dropping an extent's version
//! also releases its reference to a block.
//!
//! A page of garbage is worked out on any thread, so that the sequencer only has to record the drops and update each
//! block once.

use pactfs_store::Superseded;
use pactfs_types::{BlockId, Position};

use crate::rows::extents::ExtentRow;
use crate::rows::key::{Key, Table};
use crate::rows::view::{ReadView, decode};
use crate::sequencer::Draft;
use crate::sequencer::blocks::References;

/// Superseded versions that no pin can see.
pub struct Garbage {
    found_at: Position,
    versions: Vec<(Key, Position)>,
    references: References,
}

impl Garbage {
    /// `versions` are from one scan of the store, which had applied `found_at` before the scan began.
    pub fn new(found_at: Position, versions: impl IntoIterator<Item = Superseded>) -> Self {
        let mut references = References::default();
        let versions = versions.into_iter().map(|Superseded { key, from, value, .. }| {
            let key = Key::from(key);
            if key.is_in(Table::Extent) {
                references.count_superseded(decode::<ExtentRow>(&value).extent.block, -1);
            }
            (key, from)
        });
        Self { found_at, versions: versions.collect(), references }
    }
}

impl ReadView<'_> {
    /// The block that this version refers to, if it is an extent's.
    pub fn block_of(version: &Superseded) -> Option<BlockId> {
        Key::from_bytes(&version.key).is_in(Table::Extent).then(|| decode::<ExtentRow>(&version.value).extent.block)
    }
}

impl Draft {
    /// Does nothing, and returns false, if a batch has forgotten anything since the garbage was found. To forget a version
    /// twice would free a block that is still in use.
    pub fn forget(&mut self, Garbage { found_at, versions, references }: Garbage) -> bool {
        if found_at < self.last_forgot {
            return false;
        }
        if !versions.is_empty() {
            self.last_forgot = self.position();
        }
        versions.into_iter().for_each(|(key, from)| self.drop_version(key, from));
        self.settle(references);
        true
    }
}
