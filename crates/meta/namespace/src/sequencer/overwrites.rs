//! An invalidation log: which bytes of which files the latest commits have overwritten or cut off.
//!
//! Clients that cache files' bytes ask it what to drop. It is in memory, bounded, and begins anew with each sequencer.
//! A client that asks about more than it remembers is told so, and drops everything older.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use pactfs_types::op::PAGE_MAX;
use pactfs_types::{InodeId, Position};
use parking_lot::Mutex;

/// The sequencer may have to wait while a reader looks through all of them.
const ENTRIES_MAX: usize = 4096;
/// A commit that changes a file in more places is remembered as changing everything between them too.
const ENTRY_RANGES_MAX: usize = 256;

/// Clones share one log.
#[derive(Clone)]
pub struct Overwrites(Arc<Mutex<OverwriteLog>>);

struct OverwriteLog {
    /// Nothing is missing of the batches after this one.
    complete_after: Position,
    /// Oldest first.
    entries: VecDeque<(Position, InodeId, Vec<Range<u64>>)>,
}

impl Overwrites {
    pub(crate) fn after(position: Position) -> Self {
        Self(Arc::new(Mutex::new(OverwriteLog { complete_after: position, entries: VecDeque::new() })))
    }

    /// `ranges` are in order. The batch at `position` has not been sealed, so no snapshot holds it yet.
    pub(crate) fn note(&self, position: Position, file: InodeId, mut ranges: Vec<Range<u64>>) {
        let Some((first, last)) = ranges.first().zip(ranges.last()) else { return };
        if ranges.len() > ENTRY_RANGES_MAX {
            ranges = Vec::from_iter(std::iter::once(first.start..last.end));
        }
        let mut log = self.0.lock();
        if log.entries.len() == ENTRIES_MAX
            && let Some((forgotten, ..)) = log.entries.pop_front()
        {
            log.complete_after = forgotten;
        }
        log.entries.push_back((position, file, ranges));
    }

    /// Returns a position, and all the ranges of `file` that were overwritten after it and up to `snapshot`. The position is
    /// `since` if possible. It is later if that is too long ago, or if the ranges would be too many.
    pub(crate) fn of(&self, file: InodeId, since: Position, snapshot: Position) -> (Position, Vec<Range<u64>>) {
        let log = self.0.lock();
        let (after, mut found) = (since.max(log.complete_after).min(snapshot), Vec::new());
        let entries = log.entries.iter().rev().take_while(|(position, ..)| *position > after);
        for (position, _, ranges) in entries.filter(|(position, of, _)| *position <= snapshot && *of == file) {
            if found.len() + ranges.len() > PAGE_MAX as usize {
                return (*position, found);
            }
            found.extend_from_slice(ranges);
        }
        (after, found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: InodeId = InodeId::ROOT;

    fn bytes(offsets: impl Iterator<Item = u64>) -> Vec<Range<u64>> {
        offsets.map(|offset| offset..offset + 1).collect()
    }

    #[test]
    fn it_never_claims_to_know_of_batches_that_it_has_missed_or_forgotten() {
        let log = Overwrites::after(Position(10));
        assert_eq!(log.of(FILE, Position(5), Position(12)), (Position(10), vec![]));
        assert_eq!(log.of(FILE, Position(5), Position(8)), (Position(8), vec![]));

        (11..13 + ENTRIES_MAX as u64).for_each(|n| log.note(Position(n), FILE, bytes(n..n + 1)));
        assert_eq!(log.of(FILE, Position(10), Position(14)), (Position(12), bytes((13..15).rev())));
        assert_eq!(log.of(FILE, Position(20), Position(21)), (Position(20), bytes(21..22)));
        assert_eq!(log.of(InodeId { index: 9, ..FILE }, Position(20), Position(21)), (Position(20), vec![]));
    }

    #[test]
    fn an_answer_that_would_be_too_long_covers_fewer_batches() {
        let log = Overwrites::after(Position(0));
        (1..=20).for_each(|n| log.note(Position(n), FILE, bytes(0..ENTRY_RANGES_MAX as u64)));
        let (after, ranges) = log.of(FILE, Position(0), Position(20));
        assert_eq!((after, ranges.len()), (Position(4), 16 * ENTRY_RANGES_MAX));

        log.note(Position(21), FILE, bytes(5..1000));
        assert!(matches!(&log.of(FILE, Position(20), Position(21)).1[..], [all] if *all == (5..1000)));
    }
}
