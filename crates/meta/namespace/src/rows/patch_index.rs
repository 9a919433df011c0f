//! An in-memory index of [patches](super::patches), by the logarithmic method of Bentley and Saxe.
//!
//! A [`Run`] is the result of laying 2^k consecutive patches over each other, as a sorted list. Any snapshot's patches are
//! a few such runs: the numbers 0..11 are 0..8, 8..10 and 10..11. So a read takes one binary search in each of them, however
//! often its bytes have been overwritten. A run never changes, so all snapshots share it, and it can be dropped at any time.

use std::ops::Range;
use std::sync::Arc;

use pactfs_types::{BlockId, InodeId, Position};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// The most memory that one index takes, not counting the runs that readers still hold.
const INDEX_BYTES_MAX: usize = 256 << 20;
/// What a run takes besides its lists.
const RUN_BYTES: usize = 256;
/// A bitmap of a run with fewer writes than this is quicker to make again than to keep.
const KEPT_BITMAP_WRITES_MIN: usize = 2048;

/// A range of a file that one patch has written, or has made a hole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PatchWrite {
    pub start: u64,
    pub end: u64,
    pub block_offset: u32,
    /// The place of its patch in its run.
    pub patch: u32,
}

/// What all the writes of one patch share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PatchSource {
    pub version: Position,
    /// `None` if they are holes.
    pub block: Option<BlockId>,
}

/// The writes of some consecutive patches that no later one of them hides.
pub(crate) struct Run {
    /// In order, and apart.
    writes: Vec<PatchWrite>,
    sources: Vec<PatchSource>,
    /// The last answer of [`Self::mark_pages`], after its size of page.
    bitmap: Mutex<Option<(u64, Vec<u8>)>>,
}

impl Run {
    pub fn of_patch(source: PatchSource, writes: Vec<PatchWrite>) -> Self {
        Self { writes, sources: vec![source], bitmap: Mutex::default() }
    }

    pub fn merged(older: Arc<Self>, newer: Arc<Self>) -> Self {
        let mut writes = Vec::with_capacity(older.writes.len() + newer.writes.len());
        let (sources, newer_from) = ([&older.sources[..], &newer.sources].concat(), older.sources.len() as u32);
        let mut stack = RunStack::new([older, newer]);
        while let Some((run, write)) = stack.find(writes.last().map_or(0, |last: &PatchWrite| last.end)..u64::MAX) {
            writes.push(PatchWrite { patch: write.patch + if run == 1 { newer_from } else { 0 }, ..write });
        }
        writes.shrink_to_fit();
        Self { writes, sources, bitmap: Mutex::default() }
    }

    fn bytes(&self) -> usize {
        RUN_BYTES + size_of_val(&self.writes[..]) + size_of_val(&self.sources[..])
    }

    /// Sets the bit of each page that a write meets.
    fn mark_pages(&self, page_bytes: u64, bits: &mut [u8]) {
        if self.writes.len() < KEPT_BITMAP_WRITES_MIN {
            return self.mark_each(page_bytes, bits);
        }
        let mut kept = self.bitmap.lock();
        let (_, own) = match &mut *kept {
            Some(kept) if kept.0 == page_bytes && kept.1.len() >= bits.len() => kept,
            stale => {
                // With room to spare, so that it is not made again each time that the file grows.
                let mut own = vec![0; bits.len().next_power_of_two()];
                self.mark_each(page_bytes, &mut own);
                stale.insert((page_bytes, own))
            }
        };
        bits.iter_mut().zip(own).for_each(|(byte, own)| *byte |= *own);
    }

    fn mark_each(&self, page_bytes: u64, bits: &mut [u8]) {
        let (shift, pages) = (page_bytes.ilog2(), bits.len() as u64 * 8);
        for write in &self.writes {
            for page in write.start >> shift..pages.min(((write.end - 1) >> shift) + 1) {
                bits[page as usize / 8] |= 1 << (page % 8);
            }
        }
    }
}

/// A cursor over runs that lie over each other. It only moves forward.
#[derive(Default)]
pub(crate) struct RunStack {
    /// Oldest first, each with the place of its first write that the cursor has not passed.
    runs: SmallVec<[(Arc<Run>, usize); 8]>,
}

impl RunStack {
    pub fn new(oldest_first: impl IntoIterator<Item = Arc<Run>>) -> Self {
        Self { runs: oldest_first.into_iter().map(|run| (run, 0)).collect() }
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// The first write that shows in `range`, cut to what shows there. `range` must start no earlier than the last one did.
    pub fn first_in(&mut self, range: Range<u64>) -> Option<(PatchWrite, PatchSource)> {
        let (run, write) = self.find(range)?;
        Some((write, self.runs[run].0.sources[write.patch as usize]))
    }

    pub fn mark_pages(&self, page_bytes: u64, bits: &mut [u8]) {
        self.runs.iter().for_each(|(run, _)| run.mark_pages(page_bytes, bits));
    }

    fn find(&mut self, range: Range<u64>) -> Option<(usize, PatchWrite)> {
        // An older run's write shows only if it starts before those of all newer runs, and only as far as they do.
        let (mut found, mut hidden_from) = (None, range.end);
        for (nth, (run, next)) in self.runs.iter_mut().enumerate().rev() {
            *next += count_passed(&run.writes[*next..], range.start);
            let Some(&write) = run.writes.get(*next) else { continue };
            let start = write.start.max(range.start);
            if start < hidden_from {
                // A hole may be longer than a block, but its offset in one means nothing.
                let block_offset = write.block_offset.wrapping_add((start - write.start) as u32);
                found = Some((nth, PatchWrite { start, end: write.end.min(hidden_from), block_offset, ..write }));
                hidden_from = start;
            }
        }
        found
    }
}

/// How many of `writes` end by `offset`. A cursor that reads on passes none or one, which takes no search.
fn count_passed(writes: &[PatchWrite], offset: u64) -> usize {
    let is_passed = |write: &PatchWrite| write.end <= offset;
    let near = (0..2).find(|&nth| !writes.get(nth).is_some_and(is_passed));
    near.unwrap_or_else(|| writes.partition_point(is_passed))
}

/// Cuts patches' numbers into those of the fewest runs.
pub(crate) fn runs_of(mut numbers: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    std::iter::from_fn(move || {
        let start = numbers.start;
        numbers.start += 1 << numbers.end.checked_sub(start)?.checked_ilog2()?.min(start.trailing_zeros());
        Some(start..numbers.start)
    })
}

/// A file, and the numbers of some of its patches.
pub(crate) type RunId = (InodeId, Range<u64>);

/// A cache of runs. Those that were used longest ago go first.
pub(crate) struct PatchIndex {
    bytes_max: usize,
    state: Mutex<CachedRuns>,
}

#[derive(Default)]
struct CachedRuns {
    /// Each with the count of `uses` at its last.
    runs: FxHashMap<RunId, (Arc<Run>, u64)>,
    /// A lock for each run that is being built, so that a crowd of readers builds it once.
    builders: FxHashMap<RunId, Arc<Mutex<()>>>,
    uses: u64,
    bytes: usize,
}

impl Default for PatchIndex {
    fn default() -> Self {
        Self::within(INDEX_BYTES_MAX)
    }
}

impl PatchIndex {
    pub fn within(bytes_max: usize) -> Self {
        Self { bytes_max, state: Mutex::default() }
    }

    pub fn get(&self, id: &RunId) -> Option<Arc<Run>> {
        let state = &mut *self.state.lock();
        let (run, last_use) = state.runs.get_mut(id)?;
        state.uses += 1;
        *last_use = state.uses;
        Some(run.clone())
    }

    pub fn get_or_build(&self, id: &RunId, build: impl FnOnce() -> Option<Arc<Run>>) -> Option<Arc<Run>> {
        if let Some(run) = self.get(id) {
            return Some(run);
        }
        let builder = self.state.lock().builders.entry(id.clone()).or_default().clone();
        let _building = builder.lock();
        let run = self.get(id).or_else(build);
        let mut state = self.state.lock();
        state.builders.remove(id);
        let evicted = state.insert(id, run.clone()?, self.bytes_max);
        // Freeing them takes a while, which other readers need not wait for.
        drop(state);
        drop(evicted);
        run
    }
}

impl CachedRuns {
    fn insert(&mut self, id: &RunId, run: Arc<Run>, bytes_max: usize) -> Vec<Arc<Run>> {
        self.uses += 1;
        self.bytes += run.bytes();
        let replaced = self.runs.insert(id.clone(), (run, self.uses));
        self.bytes -= replaced.map_or(0, |(run, _)| run.bytes());
        if self.bytes <= bytes_max {
            return Vec::new();
        }
        let mut by_age = Vec::from_iter(self.runs.values().map(|(run, last_use)| (*last_use, run.bytes())));
        by_age.sort_unstable();
        let mut evicted_through = 0;
        for (last_use, bytes) in by_age {
            if self.bytes <= bytes_max / 4 * 3 {
                break;
            }
            (evicted_through, self.bytes) = (last_use, self.bytes - bytes);
        }
        self.runs.extract_if(|_, (_, last_use)| *last_use <= evicted_through).map(|(_, (run, _))| run).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(version: u64, ranges: impl IntoIterator<Item = (u64, u64)>) -> Arc<Run> {
        let writes = ranges.into_iter().map(|(start, end)| PatchWrite { start, end, block_offset: 0, patch: 0 });
        Arc::new(Run::of_patch(PatchSource { version: Position(version), block: None }, writes.collect()))
    }

    #[test]
    fn any_numbers_are_a_few_aligned_runs() {
        assert_eq!(Vec::from_iter(runs_of(0..11)), [0..8, 8..10, 10..11]);
        assert_eq!(Vec::from_iter(runs_of(3..13)), [3..4, 4..8, 8..12, 12..13]);
        assert_eq!(runs_of(5..5).count(), 0);
    }

    #[test]
    fn a_merged_run_keeps_only_what_shows() {
        let merged = Run::merged(run(1, [(0, 10), (12, 13), (20, 30)]), run(2, [(4, 6), (11, 22)]));
        let shown = merged.writes.iter().map(|it| (it.start, it.end, it.block_offset, it.patch));
        assert_eq!(Vec::from_iter(shown), [(0, 4, 0, 0), (4, 6, 0, 1), (6, 10, 6, 0), (11, 22, 0, 1), (22, 30, 2, 0)]);
    }

    #[test]
    fn a_kept_bitmap_follows_the_size_of_the_file_and_of_its_pages() {
        let stack = RunStack::new([run(1, (0..4000).map(|nth| (nth * 8, nth * 8 + 1)))]);
        for (page_bytes, bytes, expected) in [(4, 10, 0x55), (4, 900, 0x55), (2, 900, 0x11), (2, 3, 0x11)] {
            let mut bits = vec![0; bytes];
            stack.mark_pages(page_bytes, &mut bits);
            assert_eq!(bits, vec![expected; bytes]);
        }
    }

    #[test]
    fn a_full_index_drops_the_runs_that_were_used_longest_ago() {
        let (index, id) = (PatchIndex::within(10 * run(1, []).bytes()), |nth: u64| (InodeId::ROOT, nth..nth + 1));
        for nth in 0..100 {
            index.get_or_build(&id(nth), || Some(run(nth, [])));
            assert!(index.get(&id(0)).is_some() && index.state.lock().bytes <= index.bytes_max);
        }
        assert!(index.get(&id(1)).is_none() && index.get(&id(99)).is_some());
    }
}
