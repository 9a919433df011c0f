//! What programs have stored through shared mappings on an everyday mount, or in a transaction that others use too: found by twins and diffs, as in a distributed
//! shared memory.
//!
//! The kernel writes back whole pages, most of whose bytes nobody here has touched, and which another writer may have
//! changed since they were read. So we keep a *twin* of each page as we served it, and take only the bytes that differ.
//!
//! Written one by one, those would leave a file in millions of pieces. Their commit instead reads the bytes between them
//! and writes long runs, in one transaction, which is run again if another's commit to those bytes comes first.
//!
//! A store of the value that a byte already has leaves no difference, and needs none, since the page is up to date: see `tenure`.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use pactfs_client::{FileRange, Files};
use pactfs_types::op::{AttributeChange, Op, WriteAt};
use pactfs_types::{FsPath, InodeId, Result};
use rustix::param::page_size;

use crate::attributes::now_ns;

/// For one file. Beyond this its oldest pages are dropped, so that their twins can be.
const TWIN_BYTES_MAX: usize = 256 << 20;
/// As many edits as a draft may have, at worst.
const STORED_PAGES_MAX: usize = 4096;
const EXACT_RUNS_MAX: usize = 1024;

/// Pages as the kernel last had them from us, or we from it, by offset.
#[derive(Default)]
pub struct Twins {
    pages: BTreeMap<u64, Twin>,
    /// Of the pages that are being dropped, which the kernel may write back first.
    leaving: BTreeMap<u64, Twin>,
    pages_served: usize,
}

struct Twin {
    bytes: Vec<u8>,
    /// How many pages were served before it.
    serial: usize,
}

impl Twins {
    /// `data` is what was read of `pages`. The kernel pads it with zeros.
    pub fn note_served(&mut self, pages: Range<u64>, data: &[u8]) {
        let mut served = data.chunks(page_size());
        for offset in pages.step_by(page_size()) {
            let mut bytes = served.next().unwrap_or_default().to_vec();
            bytes.resize(page_size(), 0);
            self.pages.insert(offset, Twin { bytes, serial: self.pages_served });
            self.pages_served += 1;
        }
    }

    /// For a write through the kernel's pages. It does not ask for one that is written whole.
    pub fn note_written(&mut self, mut offset: u64, mut data: &[u8]) {
        while !data.is_empty() {
            let start = (offset % page_size() as u64) as usize;
            let (written, rest) = data.split_at(data.len().min(page_size() - start));
            if written.len() == page_size() {
                self.note_served(offset..offset + page_size() as u64, written);
            } else if let Some(twin) = self.pages.get_mut(&(offset - start as u64)) {
                twin.bytes[start..start + written.len()].copy_from_slice(written);
            }
            (offset, data) = (offset + written.len() as u64, rest);
        }
    }

    /// What has been stored in pages that are written back. A page with no twin counts whole.
    pub fn compare(&mut self, offset: u64, data: &[u8]) -> Stores {
        let pages = (offset..).step_by(page_size()).zip(data.chunks(page_size())).map(|(offset, page)| {
            let twin = self.pages.get_mut(&offset).or(self.leaving.get_mut(&offset));
            let stored = match twin {
                Some(twin) => {
                    let stored = |(old, &new): (&mut u8, &u8)| (std::mem::replace(old, new) != new).then_some(new);
                    twin.bytes.iter_mut().zip(page).map(stored).collect()
                }
                None => Vec::from_iter(page.iter().copied().map(Some)),
            };
            (offset, ListingPage { stored })
        });
        Stores(pages.collect())
    }

    /// Call this before all pages are dropped, and [`Self::end_dropping`] afterwards.
    pub fn begin_dropping(&mut self) {
        self.leaving = std::mem::take(&mut self.pages);
    }

    /// As [`Self::begin_dropping`], for the pages that must go if there are too many. The newest stay, since a read(2) may be
    /// about to put bytes in them.
    pub fn begin_evicting(&mut self) -> Vec<Range<u64>> {
        let (pages_max, mut runs) = (TWIN_BYTES_MAX / page_size(), Vec::<Range<u64>>::new());
        if self.pages.len() <= pages_max {
            return runs;
        }
        let is_old = |(_, twin): &(u64, Twin)| twin.serial + pages_max / 4 < self.pages_served;
        (self.leaving, self.pages) = std::mem::take(&mut self.pages).into_iter().partition(is_old);
        // Where no page stays in between, one notification does.
        for &offset in self.leaving.keys() {
            let end = offset + page_size() as u64;
            match runs.last_mut() {
                Some(run) if self.pages.range(run.end..offset).next().is_none() => run.end = end,
                _ => runs.push(offset..end),
            }
        }
        runs
    }

    pub fn end_dropping(&mut self) {
        self.leaving.clear();
    }
}

/// One that the kernel has written back.
#[derive(Clone)]
struct ListingPage {
    /// The bytes that differed from its twin.
    stored: Vec<Option<u8>>,
}

impl ListingPage {
    fn add(&mut self, later: Self) {
        self.stored.resize(self.stored.len().max(later.stored.len()), None);
        self.stored.iter_mut().zip(later.stored).for_each(|(earlier, later)| *earlier = later.or(*earlier));
    }
}

/// By the offset of their page.
#[derive(Default)]
pub struct Stores(BTreeMap<u64, ListingPage>);

impl Stores {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= STORED_PAGES_MAX
    }

    pub fn add(&mut self, later: Self) {
        for (offset, later) in later.0 {
            match self.0.get_mut(&offset) {
                Some(page) => page.add(later),
                None => _ = self.0.insert(offset, later),
            }
        }
    }

    /// Those in the pages that `bytes` touches.
    pub fn within(&self, bytes: &Range<u64>) -> Self {
        Self(self.pages_of(bytes.clone()).map(|(&offset, page)| (offset, page.clone())).collect())
    }

    fn pages_of(&self, bytes: Range<u64>) -> impl Iterator<Item = (&u64, &ListingPage)> {
        self.0.range(bytes.start - bytes.start % page_size() as u64..bytes.end)
    }

    /// Makes them in `data`, which was read at `start`. As on a disk, a store never makes a file longer.
    pub fn lay_over(&self, start: u64, mut data: Vec<u8>) -> Bytes {
        for (&offset, page) in self.pages_of(start..start + data.len() as u64) {
            let stored = page.stored.iter().skip(start.saturating_sub(offset) as usize);
            let bytes = data.iter_mut().skip(offset.saturating_sub(start) as usize);
            bytes.zip(stored).for_each(|(byte, stored)| *byte = stored.unwrap_or(*byte));
        }
        data.into()
    }

    /// From the first store to the last, in each row of adjacent pages.
    pub fn runs(&self) -> Vec<Range<u64>> {
        let mut runs: Vec<Range<u64>> = Vec::new();
        for (&offset, ListingPage { stored }) in &self.0 {
            let Some(first) = stored.iter().position(Option::is_some).map(|first| first as u64) else { continue };
            let end = offset + stored.iter().rposition(Option::is_some).unwrap_or(0) as u64 + 1;
            match runs.last_mut() {
                Some(run) if run.end.next_multiple_of(page_size() as u64) == offset => run.end = end,
                _ => runs.push(offset + first..end),
            }
        }
        runs
    }

    /// Of the stored bytes alone, unless those are too scattered.
    pub fn exact_runs(&self) -> Option<Vec<Range<u64>>> {
        let mut runs: Vec<Range<u64>> = Vec::new();
        let bytes = self.0.iter().flat_map(|(&offset, page)| (offset..).zip(&page.stored));
        for (offset, _) in bytes.filter(|(_, stored)| stored.is_some()) {
            let is_full = runs.len() == EXACT_RUNS_MAX;
            match runs.last_mut() {
                Some(run) if run.end == offset => run.end += 1,
                _ if is_full => return None,
                _ => runs.push(offset..offset + 1),
            }
        }
        Some(runs)
    }

    /// Commits `runs`, or adds them to the transaction that `files` is.
    pub async fn apply(&self, runs: Vec<Range<u64>>, files: &Files, path: &FsPath, inode: InodeId) -> Result<()> {
        let range = |run: Range<u64>| FileRange { path: path.clone(), offset: run.start, length: run.end - run.start };
        let ranges = &Vec::from_iter(runs.into_iter().map(range));
        if ranges.is_empty() {
            return Ok(());
        }
        let merge = |txn: Files| async move {
            let mut change = txn.change().await?;
            change.push(Op::Expect { path: path.clone(), inode });
            for (range, old) in ranges.iter().zip(txn.read_many(ranges).await?) {
                change.write(path, WriteAt::Offset(range.offset), self.lay_over(range.offset, old?.to_vec())).await?;
            }
            let time = AttributeChange { mtime_ns: Some(now_ns()), ..AttributeChange::default() };
            change.push(Op::SetAttributes { path: path.clone(), change: time });
            change.apply().await
        };
        files.atomically(merge).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_bytes_that_differ_from_the_twin_are_stored_and_each_only_once() {
        let (page, mut twins) = (page_size() as u64, Twins::default());
        twins.note_served(page..2 * page, b"old");
        twins.begin_dropping();
        let mut stores = twins.compare(page, b"oXd\0Y");
        assert!(twins.compare(page, b"oXd\0Y").runs().is_empty());
        stores.add(twins.compare(page, b"ZXd"));
        assert_eq!(stores.runs().pop(), Some(page..page + 5));
        assert_eq!(stores.exact_runs(), Some(vec![page..page + 2, page + 4..page + 5]));
        assert_eq!(stores.lay_over(page - 1, b"theirs!".to_vec()), "tZXirY!");
        assert_eq!(stores.lay_over(page + 1, b"ab".to_vec()), "Xb");
    }
}
