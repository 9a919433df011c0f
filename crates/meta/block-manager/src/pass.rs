//! Going round an index of the rows, a page at a time, at the pace at which datanodes take the work.

use std::ops::Bound;

use pactfs_namespace::ReadView;
use pactfs_types::{BlockId, NodeName};

/// How many pages of rows a request reads, where it must look at many blocks.
pub const PAGES_PER_REQUEST: usize = 16;
/// A step ends when this many of its blocks have found every suitable datanode busy.
const BUSY_BLOCKS_MAX: usize = 16;
/// How many ticks pass between two rounds of an index, and between two looks for overdue fetches.
pub const REST_TICKS: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TopUp {
    /// This many bytes are now being fetched. None are if the block lacks nothing, or nothing can be done for it.
    Ordered(u64),
    /// Every datanode that should take the block is fetching all that it may.
    Busy,
}

/// Where a pass over an index goes on from.
pub struct PassCursor<T> {
    pub after: Option<T>,
    /// Ticks until its next step.
    rest: u32,
    /// Whether its last step found the datanodes busy.
    pub is_held_up: bool,
}

impl<T> Default for PassCursor<T> {
    fn default() -> Self {
        Self { after: None, rest: 0, is_held_up: false }
    }
}

impl<T: Copy> PassCursor<T> {
    /// Counts a tick, and says whether to take a step in it.
    pub fn is_due(&mut self) -> bool {
        self.rest = self.rest.saturating_sub(1);
        self.rest == 0
    }

    /// Visits `items`, a page of the index from `after`, and moves on to the first that found the datanodes busy.
    /// Returns whether that ended the round.
    pub fn step(&mut self, items: &[T], page: usize, mut visit: impl FnMut(usize) -> TopUp) -> bool {
        let busy = (0..items.len()).filter(|&nth| visit(nth) == TopUp::Busy);
        let done = busy.take(BUSY_BLOCKS_MAX).min().unwrap_or(items.len());
        let round_ended = done == items.len() && done < page;
        self.is_held_up = done < items.len();
        if round_ended {
            (self.after, self.rest) = (None, REST_TICKS);
        } else {
            self.after = items[..done].last().copied().or(self.after);
        }
        round_ended
    }
}

/// The next page of a walk over the copies of several datanodes, whose `names` are in order.
pub fn page_of_copies(
    view: ReadView,
    names: &[NodeName],
    after: Option<(NodeName, BlockId)>,
    rows: usize,
) -> Vec<(NodeName, BlockId)> {
    let copies_on = |&name: &NodeName| {
        let after = after.filter(|&(last, _)| last == name).map(|(_, block)| block);
        view.copies_on(name, after).map(move |copy| (name, copy.block))
    };
    names.iter().filter(|&&name| after.is_none_or(|(last, _)| name >= last)).flat_map(copies_on).take(rows).collect()
}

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
