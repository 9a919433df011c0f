//! The write-back cache of quotas and usage, and the deltas that a change adds to it. [`super::usage`] has the rules.

use std::collections::BTreeMap;

use pactfs_types::quota::{Quota, QuotaSubject, QuotaUsage};
use rustc_hash::FxHashMap;

use crate::limits::MUTATION_OVERHEAD_BYTES;
use crate::rows::{Inode, add};

/// What a row of usage takes in a batch beyond its subject's name, at most: two tags, and varints of 128 and 64 bits.
pub(super) const USAGE_ROW_BYTES: usize = MUTATION_OVERHEAD_BYTES + 2 + 19 + 10;

/// The newest quota and usage of each subject that this reign has charged.
#[derive(Default)]
pub(crate) struct Balances {
    pub(super) cached: FxHashMap<QuotaSubject, Balance>,
    pub(super) unwritten: Vec<QuotaSubject>,
}

#[derive(Clone, Copy)]
pub(super) struct Balance {
    pub quota: Quota,
    pub usage: QuotaUsage,
    pub is_unwritten: bool,
}

/// How much more each subject owns after a change. Most changes have one user and one group.
#[derive(Clone, Default)]
pub(crate) struct Charges(pub(super) BTreeMap<QuotaSubject, Growth>);

/// What a commit's new inodes add.
#[derive(Default)]
pub(crate) struct NewCharges {
    pub limited: Charges,
    /// Folders that only hold what is kept. They count too, but must not stop a task that removes files for a user who has too many.
    pub keeping_folders: Vec<Inode>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Growth {
    pub bytes: i128,
    pub files: i64,
}

impl Growth {
    pub fn onto(self, usage: QuotaUsage) -> QuotaUsage {
        let bytes = usage.bytes.checked_add_signed(self.bytes).expect("nobody owns less than nothing");
        QuotaUsage { bytes, files: add(usage.files, self.files) }
    }
}

impl Charges {
    /// Counts so many more inodes and bytes for the owner and the group of `inode`.
    pub fn add(&mut self, inode: Inode, files: i64, bytes: i128) {
        for subject in [QuotaSubject::User(inode.owner), QuotaSubject::Group(inode.group)] {
            let growth = self.0.entry(subject).or_default();
            (growth.files, growth.bytes) = (growth.files + files, growth.bytes + bytes);
        }
    }

    /// The most that they add to a batch.
    pub fn bytes(&self) -> usize {
        self.0.keys().map(|subject| subject.name().len() + USAGE_ROW_BYTES).sum()
    }
}
