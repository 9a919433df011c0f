//! What a transaction does to the usage of each user and group, and whether their quotas allow that.

use std::collections::BTreeMap;

use pactfs_types::{InodeId, Result};

use crate::rows::{Inode, add};
use crate::sequencer::Draft;
use crate::sequencer::balances::Charges;
use crate::transaction::{Merge, Transaction};

impl Draft {
    /// For a valid transaction. `sizes` gives the newest and the resulting size of each file whose bytes it changes.
    pub(crate) fn charges_within_quotas(
        &self,
        transaction: &Transaction,
        merge: &Merge,
        sizes: impl Fn(InodeId) -> Option<(u64, u64)>,
    ) -> Result<Charges> {
        let (mut charges, mut keeping_folders) = (Charges::default(), Vec::new());
        let touches = &transaction.writes.touches;
        let loses_last_name = |inode| {
            let links = touches.get(&inode).map_or(0, |touch| touch.links);
            links < 0 && add(self.view().activity(inode).links, links) == 0
        };
        for (inode, row) in transaction.inodes_written(merge).filter(|&(inode, _)| self.tally.counts(inode)) {
            let is_new = transaction.made(inode);
            if !is_new {
                self.refund(inode, &mut charges);
            }
            if loses_last_name(inode) {
                continue;
            }
            if touches.get(&inode).is_some_and(|touch| touch.only_keeps) {
                keeping_folders.push(row);
            } else {
                let unedited = || if is_new { 0 } else { self.view().size(inode) };
                charges.add(row, 1, sizes(inode).map_or_else(unedited, |(_, new)| new).into());
            }
        }
        let touched = touches.keys().map(|&inode| merge.inode(inode));
        for inode in touched.filter(|&inode| !transaction.made(inode) && self.tally.counts(inode)) {
            let growth = sizes(inode).map_or(0, |(old, new)| i128::from(new) - i128::from(old));
            let is_discarded = loses_last_name(inode);
            if (growth == 0 && !is_discarded) || transaction.writes.rows.rows.contains_key(&Inode::key(inode)) {
                continue;
            }
            if is_discarded {
                self.refund(inode, &mut charges);
            } else {
                let row = self.view().get(&Inode::key(inode)).expect("validation found a path to the file");
                charges.add(row, 0, growth);
            }
        }
        // A scheduler must be able to seal and retire any job. It makes one as its clerk, who is not exempt.
        if !transaction.user().is_node() && !transaction.is_beyond_limits {
            self.check_quotas(&charges)?;
        }
        // These count too, but must not stop a task that removes files for a user who has too many.
        keeping_folders.into_iter().for_each(|row| charges.add(row, 1, 0));
        Ok(charges)
    }

    /// Whether the transaction would pass validation and the quotas now.
    pub(crate) fn would_admit(&self, transaction: &Transaction) -> bool {
        let Ok(merge) = transaction.validate(self) else { return false };
        let contents = BTreeMap::from_iter(transaction.contents().map(|(file, content)| (merge.inode(file), content)));
        let sizes = |file| {
            let content = contents.get(&file)?;
            let old = if transaction.made(file) { 0 } else { self.view().size(file) };
            Some((old, content.patch_over(old).ok()?.size_over(old)))
        };
        self.charges_within_quotas(transaction, &merge, sizes).is_ok()
    }
}
