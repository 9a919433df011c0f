//! Garbage collection of row versions: forgetting those that no pin can see, and with an extent's its hold on a block.
//!
//! A page of them is worked out on any thread, so that the sequencer only orders the drops and changes each block once.

use pactfs_store::Superseded;
use pactfs_types::Position;

use crate::blocks::References;
use crate::extents::ExtentRow;
use crate::key::{Key, Table};
use crate::sequencer::Draft;
use crate::view::decode;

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
