//! All that a pactfs process takes from its machine: time, tasks, randomness, a disk and connections.
//!
//! Namenodes, arbiters, datanodes, clients, schedulers and workers (but for tasks' processes) reach these only through
//! this crate, so the simulator can run their production code in one thread, from a seed.
//! For a seed to repeat itself that code must also
//!
//! - write `tokio::select!` with `biased;`, and use nothing else of tokio's but `tokio::sync`;
//! - never have several tasks wait on one `watch` channel, which wakes them in a random order;
//! - never iterate a randomly keyed hash map;
//! - never block on a lock or channel that another task must run to release.

mod connection;
mod disk;
mod local_disk;
mod memory;
mod runtime;
mod tokio_runtime;

pub use connection::{Connection, FRAME_BYTES_MAX, Frame, FrameReceiver, FrameSender, Listener, Network};
pub use disk::{Disk, File, Space, is_named, replace_file};
pub use futures::future::BoxFuture;
pub use local_disk::LocalDisk;
pub use memory::memory_bytes;
pub use runtime::{Host, Instant, Runtime, Task, TimedOut};
pub use tokio_runtime::vital_runtime;
