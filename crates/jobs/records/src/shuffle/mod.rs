//! External merge sort: from the lines that maps print to the sorted input of reduces, in bounded memory.
//!
//! A line's *key* is the text before its first tab, or all of it. A *run* is newline-ended lines, ordered by hash
//! partition and then bytewise by key. Sorting and merging are stable, so the result does not depend on the budget.

mod batch;
mod entry;
mod key;
mod line;
mod line_writer;
mod merge;
mod partition;
mod repeats;
mod scratch;
mod sorter;
mod tournament;

use std::path::PathBuf;

pub use merge::merge;
pub use partition::{KeySample, Partition, Partitioning, RunIndex};
pub use sorter::Sorter;

/// What one sort or merge may use.
#[derive(Clone, Debug)]
pub struct SortBudget {
    /// Taken only as needed. Lines longer than this still work, and exceed it.
    pub memory_bytes: usize,
    /// For what does not fit. The files here have no names, so even a crash leaves none behind.
    pub scratch: PathBuf,
}
