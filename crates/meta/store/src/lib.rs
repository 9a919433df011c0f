//! Multi-version concurrency control (MVCC): a name-replica's database of versioned rows, over an embedded B-tree.
//!
//! Every batch has a *position* in the replicated log. Writing a row does not overwrite it. It ends the row's current
//! *version* at that position, and begins a new one. A *snapshot* is just a position, and sees the versions that were
//! current then. So readers never block the writer, and a snapshot costs nothing to take.
//!
//! # Example
//!
//! A row is written at position 1, written again at 2, and removed at 3. That leaves two versions:
//!
//! | value | from | until | seen by the snapshots |
//! |---|---|---|---|
//! | `old` | 1 | 2 | 1 |
//! | `new` | 2 | 3 | 2 |
//!
//! ```
//! # use pactfs_store::Store;
//! # use pactfs_types::{Position, batch::{Batch, Mutation}};
//! let store = Store::in_memory();
//! let apply = |position, mutation| store.apply(Position(position), &Batch { mutations: vec![mutation] });
//! apply(1, Mutation::Put { key: "k".into(), value: Some("old".into()) });
//! apply(2, Mutation::Put { key: "k".into(), value: Some("new".into()) });
//! apply(3, Mutation::Put { key: "k".into(), value: None });
//!
//! assert_eq!(store.get(b"k", Position(1)).unwrap().value, "old");
//! assert_eq!(store.get(b"k", Position(2)).unwrap().value, "new");
//! assert!(store.get(b"k", Position(3)).is_none());
//!
//! // Both versions are superseded. Once nobody needs snapshot 1, a later batch garbage-collects the first.
//! assert_eq!(store.superseded(None, Position::NEWEST, 10).len(), 2);
//! apply(4, Mutation::Forget { key: "k".into(), from: Position(1) });
//! assert!(store.get(b"k", Position(1)).is_none());
//! assert_eq!(store.get(b"k", Position(2)).unwrap().value, "new");
//! ```
//!
//! A removal leaves no marker: a removed row is one whose versions have all ended. The store does not know which
//! snapshots are in use. The coordinator does, and it orders `Forget` through the log, so all replicas drop the same
//! versions.
//!
//! `Put` keeps old versions, and `Set` keeps none. Write each key with only one of them. If the two are mixed, replicas
//! still agree, but what older snapshots see of that key is unspecified.
//!
//! # Structure
//!
//! The replicated log serves as the write-ahead log, so a commit never waits for the B-tree. Decided batches go into a
//! *layer* in memory, like the memtable of an LSM tree, without reading anything. A *flush* freezes that layer, and
//! writes it to the engine together with its position in one atomic step. Reads look through the layers, newest first,
//! and then at the *base*, which is a snapshot of the engine. Only the [`engine`] packs and compresses rows.
//!
//! A store can be copied in two ways while it is written: as rows, which is a [`Checkpoint`], and as its file, which is a
//! [`FileExport`] and far quicker.

#![forbid(unsafe_code)]

mod base;
mod changes;
mod checkpoint;
pub mod engine;
mod key_index;
mod key_range;
mod layer;
mod layer_stack;
mod layout;
mod parallel;
mod store;
mod transfer;
mod version;

pub use checkpoint::{Checkpoint, Digest, Import, Page, PageCursor};
pub use store::Store;
pub use transfer::{FileDownload, FileExport, FilePart};
pub use version::{KEY_BYTES_MAX, Row, Superseded};
