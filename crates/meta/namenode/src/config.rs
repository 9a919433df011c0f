//! A namenode's settings: leases, limits for each user, and the sizes of batches.

use std::time::Duration;

use pactfs_namespace::Thresholds;
use pactfs_types::Format;
use pactfs_types::config::{Layout, Roster};
use pactfs_types::coordinator::LEASE_MS;
use pactfs_types::site::Site;
use pactfs_types::ticket::Key;

#[derive(Clone, Debug)]
pub struct Config {
    /// The namenodes' master key, from which those of tickets and receipts derive.
    pub key: Key,
    /// Those that it has replaced. They only check the revocations that datanodes hand back.
    pub former_keys: Vec<Key>,
    pub layout: Layout,
    /// The format of a filesystem that these namenodes found. One that exists keeps its own.
    pub new_filesystem_format: Format,
    /// Whether any user may add names to the top folder of a filesystem that these namenodes found.
    pub opens_top_folder: bool,
    /// Whether a filesystem that these namenodes found begins with the hourly schedule of snapshots.
    pub founds_schedule: bool,
    /// The site path of a filesystem that these namenodes found.
    pub site: Site,
    pub replica: pactfs_replica::Config,
    pub block_manager: pactfs_block_manager::Config,
    pub lease: Duration,
    /// A worker's lease is at least this. Its attempts must outlast any silence that the scheduler puts up with, and the
    /// gaps between its renewals on either side.
    pub worker_lease_min: Duration,
    /// How long an outcome is kept, at least, after its transaction has ended.
    pub outcome_retention: Duration,
    /// Applies to a user's sessions too.
    pub user_transactions_max: usize,
    /// The most file pins of one user. Each takes about 250 bytes.
    pub user_open_files_max: usize,
    /// About the most memory that all open transactions may hold: what they wrote and read, and their last answers.
    pub transaction_memory_bytes: usize,
    /// A transaction that has made no request for this long gives its memory up to any that waits.
    pub idle_before_eviction: Duration,
    /// The longest that a transaction which keeps losing may hold back its rivals' commits, and wait for that turn.
    pub turn_max: Duration,
    /// A folder or a file is leased to caches only once it has not changed for this long. A folder gets one try sooner.
    pub lease_after: Duration,
    /// A batch takes no more changes once it has this many bytes.
    pub batch_bytes: usize,
    /// A batch leaves at once while fewer than this are in flight.
    pub batches_in_flight_eager: usize,
    /// Otherwise it waits until fewer than `batches_in_flight_max` are, and it is full or has at least this many changes.
    pub batch_changes: usize,
    pub batches_in_flight_max: usize,
    /// The most commits that may be under way at once. Others wait to begin, and past overload fewer are let in.
    pub commit_permits_max: usize,
    /// The same for requests that commit nothing.
    pub read_permits_max: usize,
    /// The most scattered writes that one user's commits may have in the sequencer at once. Another user waits some
    /// milliseconds for so many in patches, and up to 0.2 s if they become extents.
    pub scattered_writes_max: usize,
    /// How often old versions are dropped and removed trees taken apart.
    pub upkeep_pause: Duration,
    /// How often it looks for snapshots and uploads whose time is up.
    pub expiry_pause: Duration,
    /// How many rows one round of upkeep may put in a batch, and so how long it can delay a commit.
    pub upkeep_rows: usize,
    pub thresholds: Thresholds,
    /// The most that this namenode's audit log may take of its disk.
    pub audit_bytes: u64,
}

impl Config {
    pub fn new(roster: Roster, key: Key, layout: Layout) -> Self {
        Self {
            key,
            former_keys: Vec::new(),
            layout,
            new_filesystem_format: pactfs_net::formats::known().newest,
            opens_top_folder: true,
            founds_schedule: false,
            site: Site::default(),
            replica: pactfs_replica::Config { roster, ..Default::default() },
            block_manager: pactfs_block_manager::Config::default(),
            lease: Duration::from_millis(LEASE_MS),
            worker_lease_min: Duration::from_secs(40),
            outcome_retention: Duration::from_secs(3600),
            user_transactions_max: 40_000,
            user_open_files_max: 2_000_000,
            transaction_memory_bytes: 8 << 30,
            idle_before_eviction: Duration::from_secs(20),
            turn_max: Duration::from_secs(2),
            lease_after: Duration::from_secs(1),
            batch_bytes: 1 << 20,
            batches_in_flight_eager: 2,
            batch_changes: 32,
            batches_in_flight_max: 16,
            commit_permits_max: 2048,
            read_permits_max: 4096,
            scattered_writes_max: 32_768,
            upkeep_pause: Duration::from_millis(100),
            expiry_pause: Duration::from_secs(60),
            upkeep_rows: 1024,
            thresholds: Thresholds::USUAL,
            audit_bytes: 1 << 30,
        }
    }
}
