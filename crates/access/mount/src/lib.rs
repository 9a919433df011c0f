//! The filesystem as a local folder, through FUSE. docs/guides/mount.md says what programs may expect of it.
//!
//! There are three kinds of mount:
//!
//! | kind | made by | shows | folders |
//! |---|---|---|---|
//! | everyday | [`Mount`] with [`Scope::Everyday`], or [for all users](Mount::start_for_all_users) | the filesystem as it is now | `writable`, `everyday` |
//! | transaction | [`Mount`] with [`Scope::Transaction`] | one transaction, whose changes commit together | `writable`, `transaction` |
//! | data | [`DataMount`] | a job's snapshot, read-only, for a worker's tasks | `data` |
//!
//! The first two are one filesystem, in `writable`, because the client's `Files` has the same operations inside and
//! outside a transaction. `everyday` and `transaction` hold what only one of them needs. All three use `common`.
//! Imports run one way: `writable` uses `everyday` and `transaction`, and `common` uses none of the others.

#![deny(unsafe_code)]

mod common;
mod data;
mod everyday;
mod transaction;
mod writable;

pub use data::{DataMount, DataView, Viewer};
pub use everyday::page_cache::ReadPath;
pub use transaction::isolation::isolate_mounts;
pub use writable::mount::Mount;
pub use writable::tree::Scope;
