//! An external merge sort, for listings that are too long to hold.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use pactfs_client::{Spool, SpooledPage};
use serde::Serialize;
use serde::de::DeserializeOwned;

const RUN_ITEMS: usize = 1 << 15;
/// The merge holds one page of each run.
const PAGE_ITEMS: usize = 64;

#[derive(Default)]
pub struct Sorter<T> {
    spool: Spool,
    runs: Vec<Vec<SpooledPage<T>>>,
    unsorted: Vec<T>,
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

    pub fn for_each(mut self, mut take: impl FnMut(T) -> anyhow::Result<()>) -> anyhow::Result<()> {
        self.end_run();
        let mut runs = Vec::from_iter(self.runs.iter().map(|run| run.iter().flat_map(SpooledPage::items)));
        let mut head_of = |run: usize| runs[run].next().transpose().map(|item| item.map(|item| Reverse((item, run))));
        let mut heads = BinaryHeap::new();
        for run in 0..self.runs.len() {
            heads.extend(head_of(run)?);
        }
        while let Some(Reverse((item, run))) = heads.pop() {
            take(item)?;
            heads.extend(head_of(run)?);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_than_a_spool_holds_comes_out_in_order() {
        const PRIME: u64 = 150_001;
        let (mut sorter, mut sorted) = (Sorter::default(), Vec::new());
        (0..PRIME).for_each(|number| sorter.push(number * 7919 % PRIME));
        let take = |number| {
            sorted.push(number);
            Ok(())
        };
        sorter.for_each(take).unwrap();
        assert!(sorted.into_iter().eq(0..PRIME));
    }
}
