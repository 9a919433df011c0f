//! The marks of extents that have been [written ahead](crate::staging) of their commit.

use std::collections::BTreeMap;

use pactfs_types::InodeId;

use crate::rows::key::{Key, Table};
use crate::rows::view::ReadView;

/// What a transaction has staged, by file.
pub(crate) type Staging = BTreeMap<InodeId, Staged>;

/// What shows of a loan, up to `until`, is in `era`.
#[derive(Clone, Copy, Default)]
pub(crate) struct Staged {
    pub era: u64,
    pub until: u64,
    /// How many of the lender's that took, and how many of the rows are fragments.
    pub extents: usize,
    pub fragments: u32,
}

pub(crate) fn staged_key(file: InodeId, era: u64) -> Key {
    Key::new(Table::Staged).with(file).with(era)
}

impl<'a> ReadView<'a> {
    /// Each file and era that has staged extents.
    pub fn staged(self) -> impl Iterator<Item = (InodeId, u64)> + 'a {
        self.rows(Key::new(Table::Staged).all()).map(|(key, _)| key.parts().take())
    }
}
