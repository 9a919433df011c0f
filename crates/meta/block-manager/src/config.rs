use std::time::Duration;

/// How eagerly the block manager acts. No promise rests on any of these.
#[derive(Clone, Debug)]
pub struct Config {
    /// How often each background pass takes a step.
    pub tick: Duration,
    /// How long a datanode that is in use waits between reports.
    pub heartbeat: Duration,
    /// A datanode that is silent for this long gets no new blocks, and its receipts do not count.
    pub silence_max: Duration,
    /// A datanode that is down for this long is written off, and its copies are made again elsewhere.
    pub grace: Duration,
    /// How many datanodes a write ticket names beyond the copies wanted.
    pub spares: usize,
    /// The most rows that one step of a pass reads, and so the most that it asks the sequencer to change.
    pub page: usize,
    /// The time between two slices of a datanode's background inventory.
    pub inventory_gap: Duration,
    /// How long a new block with two copies is left alone, since its writer is probably still storing the third.
    pub straggler_wait: Duration,
    /// What each datanode may be told to fetch in a second.
    pub fetch_bytes_per_second: u64,
    /// What each datanode that is too full sheds in a second, unasked. At 0 only an administrator rebalances.
    pub rebalance_bytes_per_second: u64,
    /// A datanode that is fetching this many blocks, or this many bytes, is given no more. But the bytes do not limit a
    /// machine to fewer than a few blocks.
    pub fetches_max: u32,
    pub fetching_bytes_max: u64,
    /// A fetch of which nothing is heard for this long has failed.
    pub fetch_timeout: Duration,
    /// How long a block is left alone after a failed fetch.
    pub fetch_retry: Duration,
    /// The time between two looks for fragmented files. A file is compacted once two looks find it unchanged.
    pub compaction_gap: Duration,
}

impl Config {
    /// How long an idle datanode waits between reports. One report may be late by more than that again, before the datanode
    /// counts as down. The background passes measure their patience in heartbeats, so it is at most two of them.
    pub fn idle_heartbeat(&self) -> Duration {
        (self.silence_max.saturating_mul(2) / 5).clamp(self.heartbeat, self.heartbeat * 2)
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            tick: Duration::from_millis(100),
            heartbeat: Duration::from_millis(500),
            silence_max: Duration::from_secs(2),
            grace: Duration::from_secs(30),
            spares: 2,
            page: 1024,
            inventory_gap: Duration::from_secs(30),
            straggler_wait: Duration::from_secs(2),
            fetch_bytes_per_second: 64 << 20,
            rebalance_bytes_per_second: 8 << 20,
            fetches_max: 256,
            fetching_bytes_max: 32 << 20,
            fetch_timeout: Duration::from_secs(30),
            fetch_retry: Duration::from_secs(2),
            compaction_gap: Duration::from_secs(5),
        }
    }
}
