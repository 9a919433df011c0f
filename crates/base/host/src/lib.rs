//! The seam for deterministic simulation: all that a process takes from its machine, which is time, tasks, randomness,
//! a disk and connections.
//!
//! Namenodes, arbiters, datanodes, clients, schedulers and workers (but for tasks' processes) reach these only through
//! this crate, so the simulator can run their production code in one thread, from a seed.
//! For a seed to repeat itself that code must also
//!
//! - write `tokio::select!` with `biased;`, and use nothing else of tokio's but `tokio::sync`;
//! - never have several tasks wait on one `watch` channel, which wakes them in a random order;
//! - never iterate a randomly keyed hash map;
//! - never block on a lock or channel that another task must run to release.

#![deny(unsafe_code)]

mod bulkhead;
mod connection;
mod direct;
mod disk;
#[expect(unsafe_code, reason = "it reads the C library's groups")]
mod groups;
#[expect(unsafe_code, reason = "it starts write-back, asks what is cached, and reads into uninitialised memory")]
mod local_disk;
#[expect(unsafe_code, reason = "it calls sysconf")]
mod memory;
mod runtime;
mod tokio_runtime;

pub use bulkhead::Bulkhead;
pub use connection::{
    BULK_BODY_PAGE_OFFSET, Connection, FRAME_BYTES_MAX, Frame, FrameReceiver, FrameSender, Listener, Network,
};
pub use disk::{Disk, DiskSpace, File, FileSpan, PAGE_BYTES, open_durable, replace_file};
pub use futures::future::BoxFuture;
pub use groups::LocalGroup;
pub use local_disk::LocalDisk;
pub use memory::{memory_bytes, memory_limit_bytes};
pub use runtime::{Host, Instant, Runtime, Task, TimedOut};
pub use tokio_runtime::vital_runtime;

pub use crate::disk::is_named;
