//! A datanode's settings.

use std::time::Duration;

use pactfs_types::NodeName;
use pactfs_types::config::Roster;
use pactfs_types::ticket::Key;

#[derive(Clone, Debug)]
pub struct Config {
    pub name: NodeName,
    /// The address at which clients and other datanodes reach this one.
    pub addr: String,
    /// The machine, and its rack. The coordinator spreads a block's copies over both.
    pub host: String,
    pub rack: String,
    pub roster: Roster,
    /// [`Key::for_tickets`].
    pub ticket_key: Key,
    /// [`Key::for_receipts_of`] this datanode.
    pub receipt_key: Key,
    /// The name in the certificate of a process that serves several disks.
    pub process: Option<NodeName>,
    /// The most to store, if that is less than the disk holds.
    pub capacity_bytes: Option<u64>,
    pub tunables: Tunables,
}

/// Any values are safe, so long as counts are at least 1. They only change how fast things go.
#[derive(Clone, Debug)]
pub struct Tunables {
    /// Writes are refused as `Full` when the disk has less than this left.
    pub reserved_bytes: u64,
    /// A segment takes no more copies than this, nor more than its table has slots.
    pub segment_copies_max: u32,
    /// The summary is written again once it lacks more segments than this, each of which costs a start a seek and an fsync.
    pub unsummarized_max: usize,
    /// But no more often than this.
    pub summary_gap: Duration,
    /// Writes are refused as `Busy` while this much is queued for one lane of the disk.
    pub queue_bytes_max: u64,
    /// With this many blocks half sent, only a writer who has few of them may begin another. Each takes up to 2 KiB of memory.
    pub uploads_max: usize,
    /// The parts of a block are thrown away when for this long no more have come, nor word that one is on its way.
    pub upload_idle_max: Duration,
    /// The same for an unfinished copy that its writer has asked to keep, and may no longer have in memory.
    pub kept_idle_max: Duration,
    /// How long to wait for another datanode to answer one read, once no bytes are coming from it.
    pub fetch_timeout: Duration,
    /// How fast to read copies in search of corruption. At 0 there is no scrubbing.
    pub scrub_bytes_per_s: u64,
    /// Reads of a block are routed through other datanodes once so many machines want the same bytes at once.
    pub crowd_machines_min: usize,
    /// The most memory for the pieces that routed reads have brought here.
    pub routed_bytes_max: usize,
    /// The rest before each pass of scrubbing, and the time between two savings of its place.
    pub scrub_pause: Duration,
}

impl Default for Tunables {
    fn default() -> Self {
        Self {
            reserved_bytes: 256 << 20,
            segment_copies_max: 1024,
            unsummarized_max: 64,
            summary_gap: Duration::from_secs(120),
            queue_bytes_max: 512 << 20,
            uploads_max: 4096,
            upload_idle_max: Duration::from_secs(12),
            kept_idle_max: Duration::from_secs(15 * 60),
            fetch_timeout: Duration::from_secs(5),
            // A pass over 18 TB takes four weeks.
            scrub_bytes_per_s: 8 << 20,
            crowd_machines_min: 4,
            routed_bytes_max: 256 << 20,
            scrub_pause: Duration::from_secs(60),
        }
    }
}
