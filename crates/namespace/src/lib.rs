//! The filesystem's rows, its transactions and the life of its blocks.
//!
//! A [`Transaction`] runs on a snapshot, keeping its writes private and noting what it read. The [`Sequencer`] takes
//! commits one at a time: its [`Draft`] checks that what the transaction read is unchanged, and merges its writes into
//! the open batch. Transactions are therefore serializable in the order of their commits, and nothing is ever locked.
//! Pruning, chores, repair and compaction change rows through the same `Draft`. Anyone reads rows through a [`View`].
//!
//! Everything here is synchronous and deterministic. It reads no clock, and does no I/O but reading the store.

mod audit;
mod authors;
mod blocks;
mod chores;
mod commit;
mod compaction;
mod eras;
mod extent_cache;
mod extents;
mod fates;
mod garbage;
mod homes;
mod key;
mod latest;
mod named_pins;
mod removers;
mod rows;
mod sequencer;
mod snapshot;
mod staging;
mod transaction;
mod view;

pub use audit::{ExtentAudit, ExtentCursor, recount};
pub use blocks::{Adoption, Block, Copies, NewBlock};
pub use commit::COMMIT_BYTES_MAX;
pub use compaction::{Fragmented, Holes, Plan, Run};
pub use extents::Extent;
pub use garbage::Garbage;
pub use key::{Key, KeyPart, Parts, Table};
pub use latest::Lookout;
pub use rows::Counters;
pub use sequencer::{Draft, Sequencer, Thresholds};
pub use snapshot::Snapshot;
pub use transaction::{Contested, NamedBlock, Transaction, answer_bytes};
pub use view::{Rows, View};
