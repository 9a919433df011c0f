//! What a transaction does to the usage of each user and group, and whether their quotas allow that.

use std::borrow::Cow;
use std::collections::BTreeMap;

use pactfs_types::{InodeId, Result};

use crate::rows::quotas::Tally;
use crate::rows::view::decode;
use crate::rows::{Inode, add};
use crate::sequencer::Draft;
use crate::sequencer::balances::{Charges, NewCharges};
use crate::transaction::{Merge, Transaction};

impl Transaction {
    pub(crate) fn charges_for_new(&self, merge: &Merge, tally: Tally) -> NewCharges {
        let mut charges = NewCharges::default();
        for (inode, row) in self.inodes_written(merge).filter(|&(inode, _)| self.made(inode) && tally.counts(inode)) {
            let size = self.writes.contents.get(&inode).map_or(0, |content| content.patch().size_over(0));
            match self.writes.touches.get(&inode) {
                Some(touch) if touch.links < 0 => {}
                Some(touch) if touch.only_keeps => charges.keeping_folders.push(decode(row)),
                _ => charges.limited.add(decode(row), 1, size.into()),
            }
        }
        charges
    }
}

impl Draft {
    /// For a valid transaction. `sizes` gives the newest and the resulting size of each older file whose bytes it changes.
    pub(crate) fn charges_within_quotas<'c>(
        &self,
        transaction: &Transaction,
        merge: &Merge,
        new: &'c NewCharges,
        sizes: impl Fn(InodeId) -> Option<(u64, u64)>,
    ) -> Result<Cow<'c, Charges>> {
        let mut charges = Cow::Borrowed(&new.limited);
        let touches = &transaction.writes.touches;
        let loses_last_name = |inode| {
            let links = touches.get(&inode).map_or(0, |touch| touch.links);
            links < 0 && add(self.view().activity(inode).links, links) == 0
        };
        let is_older = |inode| !transaction.made(inode) && self.tally.counts(inode);
        for (inode, row) in transaction.inodes_written(merge).filter(|&(inode, _)| is_older(inode)) {
            self.refund(inode, charges.to_mut());
            if !loses_last_name(inode) {
                let size = sizes(inode).map_or_else(|| self.view().size(inode), |(_, new)| new);
                charges.to_mut().add(decode(row), 1, size.into());
            }
        }
        let touched = touches.keys().map(|&inode| merge.inode(inode));
        for inode in touched.filter(|&inode| is_older(inode)) {
            let growth = sizes(inode).map_or(0, |(old, new)| i128::from(new) - i128::from(old));
            let is_discarded = loses_last_name(inode);
            if (growth == 0 && !is_discarded) || transaction.writes.rows.rows.contains_key(&Inode::key(inode)) {
                continue;
            }
            if is_discarded {
                self.refund(inode, charges.to_mut());
            } else {
                let row = self.view().get(&Inode::key(inode)).expect("validation found a path to the file");
                charges.to_mut().add(row, 0, growth);
            }
        }
        // A scheduler must be able to seal and retire any job. It makes one as its clerk, who is not exempt.
        if !transaction.user().is_node() && !transaction.is_beyond_limits {
            self.check_quotas(&charges)?;
        }
        new.keeping_folders.iter().for_each(|row| charges.to_mut().add(row.clone(), 1, 0));
        Ok(charges)
    }

    /// Whether the transaction would pass validation and the quotas now.
    pub(crate) fn would_admit(&self, transaction: &Transaction) -> bool {
        let Ok(merge) = transaction.validate(self) else { return false };
        let contents = BTreeMap::from_iter(transaction.contents().map(|(file, content)| (merge.inode(file), content)));
        let sizes = |file| {
            let content = contents.get(&file)?;
            let old = self.view().size(file);
            Some((old, content.patch_over(old).ok()?.size_over(old)))
        };
        self.charges_within_quotas(transaction, &merge, &transaction.charges_for_new(&merge, self.tally), sizes).is_ok()
    }
}
