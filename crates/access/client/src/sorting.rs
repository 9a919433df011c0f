//! An external merge sort, for listings that are too long to hold.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::vec::IntoIter;

use pactfs_types::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Spool, SpooledPage};

const RUN_ITEMS: usize = 1 << 15;
/// The merge holds one page of each run.
const PAGE_ITEMS: usize = 64;

/// Takes items in any order. Those that a [`Spool`] would not hold in memory go to its file.
pub struct Sorter<T> {
    spool: Spool,
    runs: Vec<Vec<SpooledPage<T>>>,
    unsorted: Vec<T>,
}

impl<T> Default for Sorter<T> {
    fn default() -> Self {
        Self { spool: Spool::default(), runs: Vec::new(), unsorted: Vec::new() }
    }
}

impl<T: Ord + Clone + Serialize + DeserializeOwned> Sorter<T> {
    pub fn push(&mut self, item: T) {
        self.unsorted.push(item);
        if self.unsorted.len() == RUN_ITEMS {
            self.end_run();
        }
    }

    fn end_run(&mut self) {
        self.unsorted.sort_unstable();
        let (pages, mut items) = (self.unsorted.len().div_ceil(PAGE_ITEMS), self.unsorted.drain(..));
        self.runs.push((0..pages).map(|_| self.spool.keep(items.by_ref().take(PAGE_ITEMS).collect())).collect());
    }

    pub fn finish(mut self) -> Result<Sorted<T>> {
        self.end_run();
        let runs = self.runs.into_iter().map(|pages| (Vec::new().into_iter(), pages.into_iter())).collect();
        let mut sorted = Sorted { runs, heads: BinaryHeap::new() };
        (0..sorted.runs.len()).try_for_each(|run| sorted.advance(run))?;
        Ok(sorted)
    }
}

/// A [`Sorter`]'s items, least first.
pub struct Sorted<T> {
    /// What is left of each one's page, and its later pages.
    runs: Vec<(IntoIter<T>, IntoIter<SpooledPage<T>>)>,
    heads: BinaryHeap<Reverse<(T, usize)>>,
}

impl<T: Ord + Clone + DeserializeOwned> Sorted<T> {
    pub fn peek(&self) -> Option<&T> {
        self.heads.peek().map(|Reverse((item, _))| item)
    }

    pub fn pop(&mut self) -> Result<Option<T>> {
        let Some(Reverse((item, run))) = self.heads.pop() else { return Ok(None) };
        self.advance(run).map(|()| Some(item))
    }

    fn advance(&mut self, run: usize) -> Result<()> {
        let (items, pages) = &mut self.runs[run];
        if items.len() == 0
            && let Some(loaded) = pages.next().map(|page| page.load())
        {
            *items = Arc::unwrap_or_clone(loaded?).into_iter();
        }
        self.heads.extend(items.next().map(|item| Reverse((item, run))));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_than_a_spool_holds_comes_out_in_order() {
        const PRIME: u64 = 150_001;
        let mut sorter = Sorter::default();
        (0..PRIME).for_each(|number| sorter.push(number * 7919 % PRIME));
        let mut sorted = sorter.finish().unwrap();
        assert!(std::iter::from_fn(|| sorted.pop().unwrap()).eq(0..PRIME));
    }
}
