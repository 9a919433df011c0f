//! The data path of map/reduce: input splitting, external sorting, partitioning and merging, as plain synchronous code
//! over `Read` and `Write`.
//!
//! | step | who calls it | what |
//! |---|---|---|
//! | [`plan_splits`] | scheduler | cuts an input file into [`Split`]s |
//! | [`Split::copy_records`] | map | streams that split's records to the command |
//! | [`Sorter`] | map | takes the command's lines; writes one sorted run, and gives its [`RunIndex`] |
//! | [`Partitioning::partitions`] | scheduler, once all maps are done | says from their [`KeySample`]s which keys each reduce gets |
//! | [`RunIndex::locate`], [`merge`] | reduce | finds its bytes in each run, and merges them |
//!
//! Nothing here knows of transactions, processes or the network.

#![forbid(unsafe_code)]

mod error;
mod input;
mod shuffle;

pub use error::{Error, Result};
pub use input::{HEAD_BYTES, ReadAt, Reading, RecordFormat, Split, Splits, plan_splits, plan_splits_of_first_release};
pub use shuffle::{KeySample, Partition, Partitioning, RunIndex, SortBudget, Sorter, merge};

/// The longest line that is ever held in memory. Input in [`RecordFormat::Lines`] is streamed, and has no such limit.
pub const LINE_BYTES_MAX: usize = 256 << 20;
