//! What a target holds, and how it is read and written. docs/internals/backup-format.md describes the bytes.

pub mod catalog;
pub mod cipher;
mod genuine;
pub mod objects;
pub mod rows;
pub mod store;
pub mod table;
