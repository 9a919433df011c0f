//! MVCC garbage collection: dropping the row versions that no pinned snapshot can see. Dropping a version of an extent or
//! a patch also releases its reference to a block.
//!
//! A page of garbage is worked out on any thread, so that the sequencer only has to record the drops and update each
//! block once.

use pactfs_store::Superseded;
use pactfs_types::{BlockId, Position};

use crate::rows::key::Key;
use crate::rows::patches::block_use;
use crate::rows::view::ReadView;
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
            if let Some(used) = block_use(&key, &value) {
                references.count_superseded(used.furthest.block, -1);
            }
            (key, from)
        });
        Self { found_at, versions: versions.collect(), references }
    }
}

impl ReadView<'_> {
    /// The block that this version refers to, if it is an extent's or a patch's.
    pub fn block_of(version: &Superseded) -> Option<BlockId> {
        block_use(&Key::from_bytes(&version.key), &version.value).map(|used| used.furthest.block)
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
