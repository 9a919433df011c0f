//! The filesystem as rows, with serializable transactions by optimistic concurrency control.
//!
//! A [`Transaction`] runs on a snapshot. It keeps its writes private, and records what it has read. The [`Sequencer`]
//! takes commits one at a time. Its [`Draft`], the batch that is being filled, checks that what the transaction read is
//! unchanged, and adds the transaction's writes. Transactions are therefore serializable in the order of their commits,
//! and nothing is ever locked. `transaction/validate.rs` works through an example.
//!
//! Each of these parts imports only those above it:
//!
//! | part | owns |
//! |---|---|
//! | `rows`, `limits` | what the rows hold, their keys, reading them through a [`ReadView`], and the size of a commit |
//! | `sequencer` | the open batch, and the changes made without a transaction: reference counts, garbage collection, deferred work, folding, compaction |
//! | `transaction` | the filesystem's operations, the read set and the write set, and validation |
//! | `charges`, `named_pins`, `staging`, `preparation`, `commit` | turning a valid transaction into changes to the open batch |
//! | `consistency` | checking that the rows agree with each other |
//!
//! Everything here is synchronous and deterministic. It reads no clock, and does no I/O but reading the store.

#![forbid(unsafe_code)]

mod charges;
mod commit;
mod consistency;
mod file_scan;
mod hoards;
mod limits;
mod named_pins;
mod path_search;
mod preparation;
mod rows;
mod schedules;
mod sequencer;
mod shedding;
mod staging;
mod transaction;
mod tree_walk;

pub use consistency::{ExtentCheck, ExtentCursor, recount};
pub use file_scan::FileScan;
pub use hoards::hoarded_bytes;
pub use limits::COMMIT_BYTES_MAX;
pub use path_search::PathSearch;
pub use rows::Counters;
pub use rows::base::{FileBase, PatchedPages};
pub use rows::changes::FirstChange;
pub use rows::coding::ListedFragment;
pub use rows::extents::FileExtent;
pub use rows::key::{Key, KeyPart, Parts, Table};
pub use rows::latest::DecidedRows;
pub use rows::patch_log::Fold;
pub use rows::snapshot::Snapshot;
pub use rows::view::{ReadView, Rows};
pub use schedules::SnapshotAges;
pub use sequencer::blocks::{Adoption, Block, Copies, NewBlock};
pub use sequencer::compaction::{CODED_SHARE, CompactionPlan, ExtentRun, Fragmented, Holes};
pub use sequencer::folding::{FoldStep, Gathering, PatchedFile};
pub use sequencer::garbage::Garbage;
pub use sequencer::{Draft, Sequencer, Thresholds};
pub use shedding::Sheddable;
pub use transaction::{Contested, Coverage, NamedBlock, RowHash, Trace, Transaction, answer_bytes};
pub use tree_walk::TreeWalk;
