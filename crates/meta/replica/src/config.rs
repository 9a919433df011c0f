//! Sizes and times.

use std::time::Duration;

use pactfs_commit::Settings;
use pactfs_types::config::Roster;

/// Make one with `Config { roster, ..Config::default() }`. A process takes its own name from its network's identity.
#[derive(Clone, Debug)]
pub struct Config {
    pub roster: Roster,
    pub settings: Settings,

    /// For a connection to open. One whose peer stays silent for about as long is replaced.
    pub dial_timeout: Duration,
    /// An incoming connection that says nothing for this long is closed, and with it any checkpoint that it holds.
    pub idle_timeout: Duration,

    pub segment_bytes: u64,
    /// The log is filled with zeros this far ahead at a time.
    pub reserve_bytes: u64,
    /// Kept of the log beyond what the store needs, unless the disk is nearly full.
    pub retained_bytes: u64,
    /// The most that is kept for a namenode that is away, so that it needs no checkpoint. A restart reads it all.
    pub absence_bytes_max: u64,
    /// How often a full disk is tried again.
    pub full_retry: Duration,
    /// Held back on the disk, for when it has filled.
    pub ballast_bytes_max: u64,

    /// The store is flushed this often, or sooner once it holds `flush_bytes`.
    pub flush_interval: Duration,
    pub flush_bytes: u64,
    /// Beyond this nothing more is applied until a flush ends.
    pub unflushed_bytes_max: u64,
    /// With more decided batches than this waiting for the store, nothing more is written, and so voted for.
    /// A coordinator must append nothing while more than this is unapplied, or it would stall its own vote.
    pub unapplied_bytes_max: usize,

    /// The most bytes of batches, or of a checkpoint, in one answer to a namenode that is catching up.
    pub fetch_bytes: usize,
    pub fetch_timeout: Duration,
    /// The longest that comparing replicas may hold commits back.
    pub compare_hold: Duration,
    /// Between two readings of the whole store and log, which look for rot.
    pub scrub_pause: Duration,
    /// Says whether format 4 is in force, so that the store may be packed. `None` for an engine that has no packs.
    pub may_pack: Option<fn() -> bool>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            roster: Roster::default(),
            settings: Settings::default(),
            dial_timeout: Duration::from_secs(2),
            idle_timeout: Duration::from_secs(60),
            segment_bytes: 16 << 20,
            reserve_bytes: 1 << 20,
            retained_bytes: 64 << 20,
            absence_bytes_max: 4 << 30,
            full_retry: Duration::from_millis(500),
            ballast_bytes_max: 0,
            flush_interval: Duration::from_secs(5),
            flush_bytes: 64 << 20,
            unflushed_bytes_max: 1 << 30,
            unapplied_bytes_max: 16 << 20,
            fetch_bytes: 2 << 20,
            fetch_timeout: Duration::from_secs(30),
            compare_hold: Duration::from_secs(1),
            scrub_pause: Duration::from_secs(6 * 3600),
            may_pack: None,
        }
    }
}
