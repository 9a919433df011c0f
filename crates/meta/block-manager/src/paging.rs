//! Cursor pagination over a sorted collection in memory, so that a step of a background pass holds a lock only briefly.

use std::ops::Bound;

/// The next page of a sorted collection, which starts over after its last.
pub fn next_page<T: Copy, I: Iterator<Item = T>>(
    after: &mut Option<T>,
    page: usize,
    range: impl FnOnce((Bound<T>, Bound<T>)) -> I,
) -> Vec<T> {
    let items: Vec<T> = range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)).take(page).collect();
    *after = items.get(page - 1).copied();
    items
}
