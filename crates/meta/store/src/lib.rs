//! A name-replica's database: rows with versions, over an embedded engine.
//!
//! The replicated log is the write-ahead log, so a commit need not wait for the engine. Decided batches go into a
//! *layer* in memory, without reading anything. A flush freezes that layer and writes what is left of it, together
//! with its position, in one atomic step. Reads look through the layers, newest first, and then at the *base*: a
//! snapshot of the engine.
//!
//! ```
//! # use pactfs_store::{Origin, Store};
//! # use pactfs_types::{Position, batch::{Batch, Mutation}};
//! let put = |value: &'static str| Batch { mutations: vec![Mutation::Put { key: "k".into(), value: Some(value.into()) }] };
//! let store = Store::in_memory();
//! store.apply(Position(1), &put("old"));
//! store.apply(Position(2), &put("new"));
//! assert_eq!(store.get(b"k", Position(1)).unwrap().value, "old");
//! assert_eq!(store.superseded(None, Position::NEWEST, 10)[0].until, Position(2));
//! ```
//!
//! A version lasts from one position until another. There are no tombstones: a removed row is one whose versions have
//! all ended, and it is gone when the last of them is forgotten.
//!
//! The store knows nothing of pins. A read at a position whose version has been forgotten finds no row. Write a key
//! either with `Put` or with `Set`: if the two are mixed, replicas still agree, but older snapshots of it are unspecified.

mod base;
mod changes;
mod checkpoint;
mod damage;
pub mod engine;
mod header;
mod holders;
mod layer;
mod layout;
pub mod parallel;
mod span;
mod store;
mod version;
mod view;

pub use checkpoint::{CheckedPacks, Checkpoint, Digest, Import, PackImport, PackPage, Page, PageCursor};
pub use damage::DiskFailure;
pub use header::{FORMAT, Origin};
pub use layout::bytes_freed_by;
pub use store::{Relic, Store};
pub use version::{KEY_BYTES_MAX, Row, Superseded};
