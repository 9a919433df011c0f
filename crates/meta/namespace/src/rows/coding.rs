//! What a block's row says of erasure coding: whether its files want that, and which fragments it has.
//!
//! Every fragment that a datanode reports is listed, at first as *unproved*. So the rows hold all the progress of a conversion,
//! and rows that are restored from before one take up its fragments in the usual way.

use pactfs_types::NodeName;
use pactfs_types::coding::Coding;
use serde::{Deserialize, Serialize};

/// Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedFragment {
    pub number: u8,
    pub datanode: NodeName,
    pub nonce: u32,
}

/// Since format 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BlockCoding {
    /// A number may appear twice. No datanode does, here and among the copies.
    pub fragments: Vec<ListedFragment>,
    /// Twelve fragments have been proved to be the block. Their sums are in a row, and all that are listed match those.
    pub is_proved: bool,
    /// How many of the newest extents ask for each policy other than none.
    policies: Vec<(Coding, u64)>,
    /// Set while all the newest extents ask for coding. A coded block keeps it while any does, so that nobody's copy of a file
    /// makes the original less safe. Once there are none, it stays as it was.
    pub wish: Option<CodingWish>,
}

/// Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CodingWish {
    /// Since 1970. Only the time at which coding begins depends on this clock.
    since_s: u64,
    after_s: u32,
}

impl CodingWish {
    pub fn due_s(self) -> u64 {
        // With no wait, not even a clock that was once far ahead delays it.
        if self.after_s == 0 { 0 } else { self.since_s + u64::from(self.after_s) }
    }
}

impl BlockCoding {
    pub fn count(&mut self, policy: Coding, change: i64) {
        let before = self.policies.extract_if(.., |(other, _)| *other == policy).next().map_or(0, |(_, count)| count);
        let count = before.checked_add_signed(change).expect("no count goes below zero");
        self.policies.extend((count > 0).then_some((policy, count)));
        self.policies.sort_unstable();
    }

    pub fn extents_asking(&self) -> u64 {
        self.policies.iter().map(|(_, count)| count).sum()
    }

    /// Brings the wish into line with the counts, for a block that has so many of the newest `extents`.
    pub fn reconsider(&mut self, extents: u64, is_large: bool, now_s: u64) {
        if extents > 0 {
            let since_s = self.wish.map_or(now_s, |wish| wish.since_s);
            let is_agreed = self.is_proved && self.wish.is_some() || self.extents_asking() == extents;
            let is_wanted = is_agreed && (is_large || self.is_proved);
            let after_s = self.policies.iter().filter_map(|(policy, _)| policy.after_s()).max();
            self.wish = after_s.filter(|_| is_wanted).map(|after_s| CodingWish { since_s, after_s });
        }
    }
}
