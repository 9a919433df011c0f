//! Two-level routing on a grid, so that a wide shuffle of small pieces needs few requests and few connections.
//!
//! If each of 1,400 reduces calls each of 484 holders, that is 680,000 requests of a few KiB, and every worker shakes
//! hands with every other. So the holders are laid out in 22 rows of 22, and the reduces are cut into *slices* of 64
//! consecutive ones. In each row one holder is a slice's *relay*: it fetches that slice from its row, with one request to
//! each member, and answers the slice's reduces. A reduce calls its slice's relays, one in each row, which form a column.
//!
//! That makes 41,000 requests, and a worker that runs its own column's reduces calls 42 others. The price is that each
//! byte crosses the network twice. So a shuffle has relays only if the requests and connections that they spare would cost
//! more than sending its bytes again. That is when a reduce wants less than about 20 KiB of each holder.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// With this many holders or fewer, reduces call all of them directly.
const DIRECT_HOLDERS_MAX: usize = 32;
/// About what a relay asks of one holder at a time. A slice's first reduce waits for all of it, so with much larger slices
/// the first wave of reduces would wait for the input of the later waves too.
const SLICE_BYTES_PER_HOLDER: u64 = 256 << 10;
/// A request costs about as much as sending this many bytes. A connection counts the same: a new one costs a few times that,
/// but many are open already. journal/crossing-once.md has the measurements.
const REQUEST_BYTES: u64 = 16 << 10;

/// Holders are known here by their place in [`Routes::holders`](super::Routes::holders).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grid {
    holders: usize,
    rows: usize,
    reduces: usize,
    reduces_per_slice: usize,
}

impl Grid {
    /// Lays out a grid, or returns nothing if relays would not pay.
    pub fn for_shuffle(holders: usize, reduces: usize, bytes: u64) -> Option<Self> {
        if holders <= DIRECT_HOLDERS_MAX {
            return None;
        }
        let rows = holders.isqrt();
        let slices = ((bytes / holders as u64 / SLICE_BYTES_PER_HOLDER) as usize).max(holders / rows);
        let (reduces_per_slice, callers) = (reduces.div_ceil(slices).max(1), reduces.min(holders));
        let direct = reduces * holders + callers * holders;
        let relayed = reduces * rows + reduces.div_ceil(reduces_per_slice) * holders + callers * 2 * rows;
        let spared_bytes = direct.saturating_sub(relayed) as u64 * REQUEST_BYTES;
        (reduces_per_slice > 1 && spared_bytes > bytes).then_some(Self { holders, rows, reduces, reduces_per_slice })
    }

    pub fn rows(self) -> Range<usize> {
        0..self.rows
    }

    pub fn members(self, row: usize) -> impl ExactSizeIterator<Item = usize> {
        (row..self.holders).step_by(self.rows)
    }

    /// The reduces that share their relays with this one.
    pub fn slice_of(self, reduce: usize) -> Range<usize> {
        let start = reduce - reduce % self.reduces_per_slice;
        start..(start + self.reduces_per_slice).min(self.reduces)
    }

    pub fn relay(self, row: usize, reduce: usize) -> usize {
        self.column_of(reduce) * self.rows + row
    }

    /// The holders on which this reduce would need no connections but those of their own row and column.
    pub fn relays(self, reduce: usize) -> impl Iterator<Item = usize> {
        self.rows().map(move |row| self.relay(row, reduce))
    }

    /// The last column may be incomplete, and then relays nothing.
    fn column_of(self, reduce: usize) -> usize {
        reduce / self.reduces_per_slice % (self.holders / self.rows)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_holder_is_in_one_row_and_each_relay_in_its_own() {
        for (holders, reduces) in [(33, 40), (128, 333), (484, 1400), (500, 10_000), (1000, 200)] {
            let grid = Grid::for_shuffle(holders, reduces, 1 << 20).unwrap();
            let mut members = Vec::from_iter(grid.rows().flat_map(|row| grid.members(row)));
            members.sort_unstable();
            assert!(members.into_iter().eq(0..holders));
            for (reduce, row) in (0..reduces).flat_map(|reduce| grid.rows().map(move |row| (reduce, row))) {
                assert!(grid.members(row).any(|member| member == grid.relay(row, reduce)));
                assert_eq!(grid.relay(row, grid.slice_of(reduce).end - 1), grid.relay(row, reduce));
            }
        }
    }

    #[test]
    fn a_relay_that_runs_its_own_reduces_calls_only_its_row_and_column() {
        let grid = Grid::for_shuffle(484, 1400, 5 << 30).unwrap();
        let own_reduces = (0..1400).filter(|&reduce| grid.relay(0, reduce) == 0);
        let mut called = BTreeSet::from_iter(own_reduces.flat_map(|reduce| grid.relays(reduce)));
        called.extend(grid.members(0));
        assert_eq!(called.len() - 1, 42);
    }

    #[test]
    fn few_holders_and_large_pieces_need_no_relays() {
        assert_eq!(Grid::for_shuffle(32, 1400, 1 << 20), None);
        assert_eq!(Grid::for_shuffle(484, 1400, 1 << 40), None);
        assert_eq!(Grid::for_shuffle(484, 10, 1 << 20), None);
        for (holders, reduces) in [(54, 88), (181, 268), (500, 1000), (482, 3942), (1000, 10_000)] {
            let with_pieces_of = |bytes: u64| Grid::for_shuffle(holders, reduces, (holders * reduces) as u64 * bytes);
            assert!(with_pieces_of(8 << 10).is_some() && with_pieces_of(32 << 10).is_none(), "{holders} {reduces}");
        }
    }
}
