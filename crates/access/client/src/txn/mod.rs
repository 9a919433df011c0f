//! The transactions that this process owns, and the sessions that keep them alive.
//!
//! | module | owns |
//! |---|---|
//! | `owned` | beginning a transaction, and aborting it when its last handle is dropped |
//! | `login`, `session` | one user's current session, and its lease |
//! | `lock_claims`, `run_fence` | ending a client's work with its locks, or with its batch script's run |
//! | `file_pins` | the versions that a session's open files keep, and news of changes to them |
//! | `read`, `short_read` | reading file bytes at the transaction's snapshot |
//! | `driver` | the transaction's state, its queue of steps, and its commit |
//! | `request_log` | replaying the transaction to a new coordinator |
//! | `deferred_writes`, `new_folders` | which writes need not wait for their answer |
//! | `footprint` | which reads need not ask the coordinator |

pub mod deferred_writes;
pub mod driver;
pub mod file_pins;
pub mod footprint;
pub mod lock_claims;
pub mod login;
pub mod named_cluster;
pub mod new_folders;
pub mod owned;
pub mod read;
pub mod request_log;
pub mod run_fence;
pub mod session;
pub mod short_read;
pub mod waits;
