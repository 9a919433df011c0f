//! Writing a large copy's extents ahead of its commit, a few in each batch.
//!
//! They go into an [era](crate::rows::eras) of a file that does not exist yet, so nobody can see them, and the commit adopts
//! them all by naming that era. Until then a row says that they are staged. Whoever removes that row has the last word:
//! either the commit, or an abandonment, which leaves them to a chore. So it is always safe to abandon them.
//!
//! The transaction holds none of them, only a [`Loan`]. They are read from the lender's newest rows, whose blocks are
//! certain to be alive. Those hold the snapshot's bytes, however compaction may have moved them between two rounds,
//! because any change to the lender, or to the path that led to it, is a conflict. Nothing is read without checking that.

use pactfs_types::{InodeId, Position};

use crate::rows::eras::Shape;
use crate::rows::extents::{ExtentRow, FileExtent};
use crate::rows::staged::{Staged, staged_key};
use crate::sequencer::Draft;
use crate::sequencer::blocks::References;
use crate::sequencer::deferred_work::DeferredWork;
use crate::transaction::{Loan, Patch, Transaction};

impl Transaction {
    /// Each file that has any, with the end of its last.
    pub(crate) fn loans(&self) -> impl Iterator<Item = (InodeId, &Patch, u64)> {
        self.contents()
            .filter_map(|(file, content)| Some((file, content.patch(), content.patch().loans().last()?.until)))
    }
}

impl Draft {
    /// The extents of a file's loans from `offset` on. The borrower must have no conflict.
    pub(crate) fn lent<'a>(&'a self, loans: &'a [Loan], offset: u64) -> impl Iterator<Item = FileExtent> + 'a {
        loans[loans.partition_point(|loan| loan.until <= offset)..].iter().flat_map(move |&loan| {
            self.view().extents(loan.lender, loan.lent_in(offset..u64::MAX)).map(move |extent| loan.shift(extent))
        })
    }

    /// Stages some more of a transaction's large copies, unless it would conflict or pass a quota, and returns whether it did. If so, call it
    /// again in a later batch. The transaction must run no step between the first call and [`Self::unstage`].
    pub fn stage(&mut self, transaction: &mut Transaction) -> bool {
        // Staging takes many batches, and a change to the original in any is a conflict.
        if transaction.staging.is_empty() && transaction.written_bytes() <= self.thresholds.unstaged_bytes_max {
            return false;
        }
        let Position(era) = self.position();
        let staged_of = |file| transaction.staging.get(&file).copied().unwrap_or(Staged { era, ..Staged::default() });
        let next = transaction.loans().find(|&(file, _, until)| staged_of(file).until < until);
        let Some((file, patch, until)) = next.filter(|_| self.would_admit(transaction)) else { return false };
        let mut staged = staged_of(file);
        let key = staged_key(file, staged.era);
        if !transaction.staging.contains_key(&file) {
            self.set(key, &());
        } else if self.view().row(&key).is_none() {
            return false;
        }
        let round = self.thresholds.round_extents_max;
        let lent = Vec::from_iter(self.lent(patch.loans(), staged.until).take(round));
        staged.until = lent.get(round - 1).map_or(until, FileExtent::end);
        staged.extents += lent.len();
        let (shape, (copies, coding)) = (Shape::all_in(staged.era), transaction.storage_of(file));
        let mut references = References::default();
        for extent in lent.into_iter().flat_map(|extent| patch.showing(extent)) {
            staged.fragments = staged.fragments.saturating_add(self.weight_of(&extent, coding));
            self.add_extent(
                file,
                &shape,
                ExtentRow { extent, copies, version: self.position(), coding },
                &mut references,
            );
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
            self.defer(&DeferredWork::DropExtents { file, era, after: 0 });
        }
    }
}
