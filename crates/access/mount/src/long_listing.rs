//! A folder's entries at one snapshot, in bounded memory however many they are.

use std::sync::Arc;

use pactfs_client::{Spool, SpooledPage};
use pactfs_types::op::Entry;

use crate::fault::Result;

#[derive(Default)]
pub struct LongListing {
    spool: Spool,
    /// Each after the number of entries before it.
    pages: Vec<(usize, SpooledPage<Entry>)>,
    entries: usize,
}

impl LongListing {
    pub fn of(page: Vec<Entry>) -> Self {
        let mut listing = Self::default();
        listing.push(page);
        listing
    }

    pub fn push(&mut self, page: Vec<Entry>) {
        let before = self.entries;
        self.entries += page.len();
        self.pages.push((before, self.spool.keep(page)));
    }

    pub fn has(&self, index: usize) -> bool {
        index < self.entries
    }

    /// The page with the entry at `index`, or else the last, after the number of entries before it.
    pub fn page_at(&self, index: usize) -> Result<(usize, Arc<Vec<Entry>>)> {
        match self.pages[..self.pages.partition_point(|&(before, _)| before <= index)].last() {
            Some((before, page)) => Ok((*before, page.load()?)),
            None => Ok(Default::default()),
        }
    }
}
