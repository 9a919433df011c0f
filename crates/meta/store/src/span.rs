//! A range of keys, and the direction in which it is walked.

use std::ops::{Bound, RangeBounds};

/// The keys in `start..end`. Every kind of bound reduces to these, since the key after `k` is `k` and a zero byte.
#[derive(Clone, Debug)]
pub struct KeyRange {
    pub start: Vec<u8>,
    pub end: Option<Vec<u8>>,
    pub backwards: bool,
}

impl KeyRange {
    pub(crate) fn new<K: AsRef<[u8]>>(range: impl RangeBounds<K>) -> Self {
        let start = match range.start_bound() {
            Bound::Included(key) => key.as_ref().to_vec(),
            Bound::Excluded(key) => successor(key.as_ref()),
            Bound::Unbounded => Vec::new(),
        };
        let end = match range.end_bound() {
            Bound::Included(key) => Some(successor(key.as_ref())),
            Bound::Excluded(key) => Some(key.as_ref().to_vec()),
            Bound::Unbounded => None,
        };
        Self { start, end, backwards: false }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.end.as_ref().is_some_and(|end| *end <= self.start)
    }

    /// Whether no key above `key` is in the span.
    pub(crate) fn ends_by(&self, key: &[u8]) -> bool {
        self.end.as_deref().is_some_and(|end| end <= key)
    }

    pub(crate) fn bounds(&self) -> (Bound<&[u8]>, Bound<&[u8]>) {
        (Bound::Included(&self.start), self.end.as_deref().map_or(Bound::Unbounded, Bound::Excluded))
    }

    /// Keeps only the keys after `key`.
    pub(crate) fn pass(&mut self, key: &[u8]) {
        self.start = successor(key);
    }

    /// Turns an ascending iterator over the span in the span's direction.
    pub(crate) fn orient<'a, T>(
        &self,
        ascending: impl DoubleEndedIterator<Item = T> + 'a,
    ) -> Box<dyn Iterator<Item = T> + 'a> {
        if self.backwards { Box::new(ascending.rev()) } else { Box::new(ascending) }
    }
}

pub(crate) fn successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}
