//! The library's public types. They hold little logic of their own, and call the layers below.
//!
//! `client` and `transaction` are the handles that a program starts from. Both dereference to `files`, which has every
//! operation. It is built on `change`, `reader`, `pinned` and `read`, and those reach the cluster through `backend`.
//! `tracked` is the snapshot that a task reads through `data`.

pub mod backend;
mod cached;
pub mod change;
pub mod client;
pub mod diff;
mod fields;
pub mod file_pins;
pub mod files;
mod guarded;
pub mod lister;
pub mod looks;
pub mod open_files;
pub mod pinned;
pub mod read;
pub mod reader;
mod totals;
pub mod tracked;
pub mod transact;
pub mod transaction;
