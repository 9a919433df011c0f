//! What all three kinds of mount use: mounting and unmounting, read-ahead, and the translation of names, attributes and
//! errors between the cluster and the kernel.

pub mod access;
pub mod attributes;
pub mod error;
#[expect(unsafe_code, reason = "it sets a signal between fork and exec")]
pub mod janitor;
pub mod names;
pub mod ops;
pub mod read_ahead;
pub mod session;
