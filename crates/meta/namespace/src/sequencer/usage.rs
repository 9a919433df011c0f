//! Quota accounting by commutative updates: usage is changed by adding to it in the sequencer, and no transaction reads
//! it. So two commits of one user never conflict over it, and yet each is checked against the exact sum of all before it.
//!
//! An inode counts for its owner and its group from the commit that makes it until it loses its last name. In a removed
//! tree that happens as [deferred work](super::deferred_work) takes the tree apart. Usage is in the same batch as the
//! change that it counts, so a failover keeps both or neither.
//!
//! The rows are kept in a write-back cache, so a batch writes each subject's usage once however many commits it has.

use pactfs_types::quota::{Limit, QuotaSubject, QuotaUsage};
use pactfs_types::{Error, InodeId, Result};

use crate::rows::Inode;
use crate::rows::quotas::usage_key;
use crate::sequencer::Draft;
use crate::sequencer::balances::{Balance, Charges, Growth, USAGE_ROW_BYTES};

/// Far more than any cluster has users and groups. Past this the cache starts afresh.
const BALANCES_MAX: usize = 1 << 16;

impl Draft {
    /// Only growth is refused, so whoever is over a quota can still remove, rename and rewrite.
    pub(crate) fn check_quotas(&self, charges: &Charges) -> Result<()> {
        for (subject, growth) in &charges.0 {
            let Balance { quota, usage, .. } = self.balance(subject);
            self.check_limit(subject, "bytes", quota.bytes, usage.bytes, growth.bytes)?;
            self.check_limit(subject, "files", quota.files, usage.files.into(), growth.files.into())?;
        }
        Ok(())
    }

    fn balance(&self, subject: &QuotaSubject) -> Balance {
        let load =
            || Balance { quota: self.view().quota(subject), usage: self.view().usage(subject), is_unwritten: false };
        self.balances.cached.get(subject).copied().unwrap_or_else(load)
    }

    fn check_limit(&self, subject: &QuotaSubject, unit: &str, limit: Limit, owned: u128, more: i128) -> Result<()> {
        let Some(most) = limit.most().filter(|&most| more > 0 && owned + more as u128 > most.into()) else {
            return Ok(());
        };
        let hint = if self.has_deferred_work() { " A tree that was just removed may still count." } else { "" };
        Err(Error::over_quota(format!(
            "{subject} may own {most} {unit}, has {owned}, and would get {more} more. Nothing was changed.{hint}"
        )))
    }

    /// This cannot be taken back.
    pub(crate) fn charge(&mut self, charges: &Charges) {
        for (subject, growth) in charges.0.iter().filter(|(_, growth)| **growth != Growth::default()) {
            let balance = match self.balances.cached.get_mut(subject) {
                Some(cached) => cached,
                None => {
                    let loaded = self.balance(subject);
                    self.balances.cached.entry(subject.clone()).or_insert(loaded)
                }
            };
            balance.usage = growth.onto(balance.usage);
            if !std::mem::replace(&mut balance.is_unwritten, true) {
                self.bytes += subject.name().len() + USAGE_ROW_BYTES;
                self.balances.unwritten.push(subject.clone());
            }
        }
    }

    /// Call this once a commit has written the subject's quota.
    pub(crate) fn note_quota_changed(&mut self, subject: &QuotaSubject) {
        let quota = self.view().quota(subject);
        if let Some(balance) = self.balances.cached.get_mut(subject) {
            balance.quota = quota;
        }
    }

    /// Call this before the batch is sealed.
    pub(super) fn write_usage(&mut self) {
        for subject in std::mem::take(&mut self.balances.unwritten) {
            let balance = self.balances.cached.get_mut(&subject).expect("it stays until it is written");
            balance.is_unwritten = false;
            match balance.usage {
                usage if usage == QuotaUsage::default() => self.remove(usage_key(&subject)),
                usage => self.set(usage_key(&subject), &usage),
            }
        }
        if self.balances.cached.len() > BALANCES_MAX {
            self.balances.cached.clear();
        }
    }

    /// Takes all of an inode, as the newest rows have it, off its owner and its group.
    pub(crate) fn refund(&self, inode: InodeId, charges: &mut Charges) {
        if self.tally.counts(inode) {
            let row = self.view().get(&Inode::key(inode)).expect("an inode that has a name has a row");
            charges.add(row, -1, -i128::from(self.view().size(inode)));
        }
    }
}
