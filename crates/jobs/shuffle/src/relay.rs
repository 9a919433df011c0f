//! A relay's LRU cache, with request coalescing, of the slices that it has fetched from its row of the
//! [grid](pactfs_job_api::runs::Grid).
//!
//! A slice is keyed by the runs and the partitions that it was cut from, so it is never stale. Nothing depends on it:
//! if a relay fails, the reduce asks the holders itself.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use pactfs_job_api::job::JobId;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::cut::Cut;

/// The most that one slice may enclose.
pub(crate) const SLICE_BYTES_MAX: u64 = 64 << 20;
const CACHED_BYTES_MAX: usize = 256 << 20;
const CACHED_SLICES_MAX: usize = 1024;

/// For each holder of the row, its cut for each of the slice's partitions; or nothing, if it did not answer.
pub(crate) type RelayedSlice = Vec<Option<Vec<Cut>>>;

#[derive(Default)]
pub(crate) struct SliceCache {
    /// The longest unused first.
    entries: Mutex<VecDeque<Arc<CachedSlice>>>,
}

struct CachedSlice {
    job: JobId,
    key: u128,
    slice: OnceCell<(RelayedSlice, usize)>,
    /// It is dropped once it has been asked for as often as it has reduces.
    reads_left: AtomicUsize,
}

impl SliceCache {
    /// Each holder's cut for the slice's `nth` of `reduces` partitions. `fetch` runs once for all who ask meanwhile.
    pub async fn cuts(
        &self,
        (job, key): (JobId, u128),
        (nth, reduces): (usize, usize),
        fetch: impl Future<Output = RelayedSlice>,
    ) -> Vec<Option<Cut>> {
        let entry = self.touch(job, key, reduces);
        let weigh = async {
            let slice = fetch.await;
            let weight = |cut: &Cut| cut.enclosed.len() + size_of_val(&cut.segments[..]);
            let bytes = slice.iter().flatten().flatten().map(weight).sum();
            (slice, bytes)
        };
        let (slice, _) = entry.slice.get_or_init(|| weigh).await;
        if entry.reads_left.fetch_sub(1, Ordering::Relaxed) == 1 {
            self.entries.lock().retain(|other| !Arc::ptr_eq(other, &entry));
        }
        slice.iter().map(|cuts| cuts.as_ref()?.get(nth).cloned()).collect()
    }

    pub fn forget(&self, job: JobId) {
        self.entries.lock().retain(|entry| entry.job != job);
    }

    fn touch(&self, job: JobId, key: u128, reduces: usize) -> Arc<CachedSlice> {
        let mut entries = self.entries.lock();
        let known = entries.iter().position(|entry| (entry.job, entry.key) == (job, key));
        let new = || Arc::new(CachedSlice { job, key, slice: OnceCell::new(), reads_left: AtomicUsize::new(reduces) });
        let entry = known.and_then(|at| entries.remove(at)).unwrap_or_else(new);
        let bytes = |entry: &Arc<CachedSlice>| entry.slice.get().map_or(0, |&(_, bytes)| bytes);
        while entries.len() >= CACHED_SLICES_MAX || entries.iter().map(bytes).sum::<usize>() > CACHED_BYTES_MAX {
            entries.pop_front();
        }
        entries.push_back(entry.clone());
        entry
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use pactfs_job_api::job::Term;

    #[test]
    fn a_slice_is_fetched_once_and_kept_until_each_reduce_has_had_it() {
        let (cache, fetches) = (SliceCache::default(), AtomicUsize::new(0));
        let fetch = async || {
            fetches.fetch_add(1, Ordering::Relaxed);
            let cut = |text: &'static str| Cut { segments: Vec::new(), enclosed: text.into() };
            vec![Some(vec![cut("first"), cut("second")]), None]
        };
        for (nth, text) in [(1, "second"), (0, "first")] {
            let cuts = cache.cuts((JobId(Term(1), 0), 7), (nth, 2), fetch()).now_or_never().unwrap();
            assert!(cuts[0].as_ref().is_some_and(|cut| cut.enclosed == text) && cuts[1].is_none());
        }
        assert_eq!((fetches.into_inner(), cache.entries.lock().len()), (1, 0));
    }
}
