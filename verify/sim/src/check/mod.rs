//! The oracles: each checks one of the system's guarantees, at the place where a breach can be seen.
//!
//! Those that look at the machines' disks are in `world`.

pub mod decisions;
pub mod jobs;
pub mod serial;
pub mod snapshots;
pub mod staleness;
