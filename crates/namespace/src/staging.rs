//! Writing a large copy's extents ahead of its commit, a few in each batch.
//!
//! They go into an [era](crate::eras) of a file that does not exist yet, so nobody can see them, and the commit adopts
//! them all by naming that era. Until then a row says that they are staged. Whoever removes that row has the last word:
//! either the commit, or an abandonment, which leaves them to a chore. So it is always safe to abandon them.

use std::collections::BTreeMap;

use pactfs_types::{InodeId, Position};

use crate::blocks::References;
use crate::chores::Chore;
use crate::eras::Shape;
use crate::extents::ExtentRow;
use crate::key::{Key, Table};
use crate::sequencer::Draft;
use crate::transaction::{Patch, Transaction};

/// What a transaction has staged, by file.
pub(crate) type Staging = BTreeMap<InodeId, Staged>;

/// The extents that end by `until` are in `era`, except those of the transaction's own blocks, which have no rows yet.
#[derive(Clone, Copy)]
pub(crate) struct Staged {
    pub era: u64,
    pub until: u64,
}

pub(crate) fn staged_key(file: InodeId, era: u64) -> Key {
    Key::new(Table::Staged).with(file).with(era)
}

impl Draft {
    /// None, if the commit has room for them. Staging takes many batches, and a change to the original in any is a conflict.
    pub(crate) fn large_copies<'t>(&self, transaction: &'t Transaction) -> impl Iterator<Item = (InodeId, &'t Patch)> {
        let is_too_large = transaction.written_bytes() > self.thresholds.unstaged_bytes_max;
        let patches = transaction.contents().take_while(move |_| is_too_large).map(|(file, it)| (file, it.patch()));
        patches
            .filter(|(file, patch)| transaction.made(*file) && patch.extent_count() > self.thresholds.round_extents_max)
    }

    /// Stages some more of a transaction's large copies, unless it would conflict, and returns whether it did. If so, call it
    /// again in a later batch. The transaction must run no step between the first call and [`Self::unstage`].
    pub fn stage(&mut self, transaction: &mut Transaction) -> bool {
        let next = self.large_copies(transaction).find_map(|(file, patch)| {
            let Position(era) = self.position();
            let staged = transaction.staging.get(&file).copied().unwrap_or(Staged { era, until: 0 });
            let shared = patch.meeting(staged.until..u64::MAX).filter(|extent| extent.block.txn != transaction.id());
            // The commit will refuse one whose block is gone.
            let kept = shared.take_while(|extent| self.view().block(extent.block).is_some());
            let extents = Vec::from_iter(kept.take(self.thresholds.round_extents_max));
            Some((file, Staged { until: extents.last()?.end(), ..staged }, extents))
        });
        let Some((file, staged, extents)) = next.filter(|_| transaction.conflict(self).is_none()) else { return false };
        let key = staged_key(file, staged.era);
        if !transaction.staging.contains_key(&file) {
            self.set(key, &());
        } else if self.view().row(&key).is_none() {
            return false;
        }
        let (shape, copies) = (Shape::all_in(staged.era), transaction.copies_of(file));
        let mut references = References::default();
        for extent in extents {
            self.add_extent(file, &shape, ExtentRow { extent, copies, version: self.position() }, &mut references);
        }
        self.settle(references);
        transaction.staging.insert(file, staged);
        true
    }

    /// Abandons whatever the transaction has staged and not committed.
    pub fn unstage(&mut self, transaction: &mut Transaction) {
        std::mem::take(&mut transaction.staging).into_iter().for_each(|(file, staged)| self.abandon(file, staged.era));
    }

    /// For a new coordinator, which has none of its predecessor's transactions.
    pub fn unstage_all(&mut self) {
        let all = Vec::from_iter(self.view().staged());
        all.into_iter().for_each(|(file, era)| self.abandon(file, era));
    }

    fn abandon(&mut self, file: InodeId, era: u64) {
        if self.view().row(&staged_key(file, era)).is_some() {
            self.remove(staged_key(file, era));
            self.queue_chore(&Chore::DropExtents { file, era, after: 0 });
        }
    }
}

impl<'a> crate::View<'a> {
    /// Each file and era that has staged extents.
    pub fn staged(self) -> impl Iterator<Item = (InodeId, u64)> + 'a {
        self.rows(Key::new(Table::Staged).all()).map(|(key, _)| key.parts().take())
    }
}
