//! What we know of the kernel's pages of one node. [`pages`](crate::pages) says how that is used.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeSet;
use tokio::sync::oneshot;

#[derive(Default)]
pub struct Pages {
    /// Whether the kernel may have any.
    pub are_cached: bool,
    /// Whether a `READ` has been answered since they were last dropped. A page that was only written is seldom mapped.
    pub are_read: bool,
    /// How many callers are dropping them. Meanwhile every `READ` is held.
    pub droppers: usize,
    /// The `READ`s that wait, by offset and tick, each with its end and a way to have it answered at once.
    pub held: BTreeMap<(u64, u64), (u64, oneshot::Sender<()>)>,
    /// The ticks of the `READ`s and write-backs that have yet to be answered. A purge waits at their pages.
    pub under_way: BTreeSet<u64>,
    /// What has been answered during this purge, and is not yet known to have been dropped again.
    pub answered: RangeSet<u64>,
    /// While the pages of an earlier version are being dropped: the ranges that have been read from this one.
    pub fresh: Option<RangeSet<u64>>,
}

impl Pages {
    /// The kernel asks only for pages that it lacks.
    pub fn note_missing(&mut self, range: Range<u64>) {
        self.answered.remove(range);
    }

    pub fn note_read(&mut self, range: Range<u64>) {
        (self.are_cached, self.are_read) = (true, true);
        self.fresh.iter_mut().for_each(|fresh| fresh.insert(range.clone()));
    }

    /// For an append that the kernel has put in the wrong place. The pages before it are as good as they were, and may have stores.
    pub fn note_outdated_from(&mut self, offset: u64) {
        let fresh = self.fresh.get_or_insert_with(|| RangeSet::from_iter(std::iter::once(0..u64::MAX)));
        fresh.remove(offset - offset % rustix::param::page_size() as u64..u64::MAX);
    }

    /// Whether pages that are written back from here may be of an earlier version.
    pub fn may_be_outdated(&self, range: &Range<u64>) -> bool {
        self.fresh.as_ref().is_some_and(|fresh| fresh.gaps(range).next().is_some())
    }

    pub fn answer_highest(&mut self) {
        if let Some(((start, _), (end, answer))) = self.held.pop_last() {
            self.answered.insert(start..end);
            _ = answer.send(());
        }
    }
}
