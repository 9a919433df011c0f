//! A client's configuration. A file says where its cluster is and holds its credentials, and its caller sets its
//! timeouts and budgets.

use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use pactfs_net::{Authority, Credentials};
use pactfs_types::config::Roster;
use pactfs_types::{Error, Result};
use serde::{Deserialize, Serialize};

/// The environment variable that names a [`ClientConfig`] file.
pub const CLUSTER_VARIABLE: &str = "PACTFS_CLUSTER";
/// The environment variable that names the socket of a [shared](crate::Transaction::share) transaction.
pub const TRANSACTION_VARIABLE: &str = "PACTFS_TXN";
/// The environment variable that names the socket by which a batch script's commands reach its worker.
pub const SCRIPT_VARIABLE: &str = "PACTFS_SCRIPT";
/// The environment variable that holds what [`CLUSTER_VARIABLE`] was when a batch script began.
pub const SCRIPT_CLUSTER_VARIABLE: &str = "PACTFS_SCRIPT_CLUSTER";

/// The environment variable that names the [`ClientConfig`] file of a shared transaction's owner. In a task it is empty.
pub const TRANSACTION_CLUSTER_VARIABLE: &str = "PACTFS_TXN_CLUSTER";
/// The environment variable that, set to `off`, clears [`Options::compress`].
const COMPRESSION_VARIABLE: &str = "PACTFS_COMPRESSION";
/// The same for [`Options::local_reads`].
const LOCAL_READS_VARIABLE: &str = "PACTFS_LOCAL_READS";

/// The contents of a `client.toml`.
#[derive(Clone, Serialize, Deserialize)]
pub struct ClientConfig {
    pub roster: Roster,
    pub credentials: Credentials,
    /// Signs new users' credentials. Only the administrator's file has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub authority: Option<Authority>,
}

impl ClientConfig {
    /// Reads a `client.toml`.
    pub fn load(file: impl AsRef<Path>) -> Result<Self> {
        let name = file.as_ref().display();
        let advice = "name the client.toml that `pactfs cluster up`, `init` or `user add` wrote";
        let text = fs::read_to_string(&file)
            .map_err(|error| Error::invalid(format!("cannot read {name}: {error}; {advice}")))?;
        // The error's own display quotes the offending line, which may hold a private key.
        toml::from_str(&text).map_err(|error| Error::invalid(format!("{name}: {}; {advice}", error.message())))
    }

    /// Loads the file that [`CLUSTER_VARIABLE`] names.
    pub fn from_env() -> Result<Self> {
        let missing = || Error::invalid(format!("no cluster was named; set {CLUSTER_VARIABLE} to its client.toml"));
        Self::load(std::env::var_os(CLUSTER_VARIABLE).ok_or_else(missing)?)
    }

    /// Writes a new file, which only its owner can read. One that exists may hold other keys, and is refused.
    pub fn save(&self, file: impl AsRef<Path>) -> Result<()> {
        let text = toml::to_string(self).expect("a configuration always encodes");
        let opened = fs::File::options().write(true).create_new(true).mode(0o600).open(&file);
        opened
            .and_then(|mut opened| opened.write_all(text.as_bytes()))
            .map_err(|error| Error::invalid(format!("cannot write {}: {error}", file.as_ref().display())))
    }
}

/// A client's timeouts and budgets. None of them affects an answer, only how soon it comes.
#[derive(Clone, Debug)]
pub struct Options {
    /// How long to keep trying one request, or one block, before giving up.
    pub timeout: Duration,
    /// A request may take this many timeouts, as long as the coordinator answers some other within each.
    pub overload_stretch: u32,
    /// With this, a request waits for a coordinator however long that takes, unless this client alone is cut off.
    pub outages: Option<pactfs_net::Outages>,
    /// The client's machine. Its datanodes are preferred, and `txn list` names it.
    pub near: Option<String>,
    /// Whether to read from and write to that machine's datanodes through a Unix socket, and so without a cipher.
    pub local_reads: bool,
    /// How often the session's lease is renewed.
    pub renew_every: Duration,
    /// How long a datanode may leave all our calls unanswered before we probe it.
    pub probe_after: Duration,
    /// A datanode that leaves a probe unanswered for this long is taken to be paused.
    pub probe_timeout: Duration,
    /// How long a short read waits before it probes, and then for the probe before it asks another copy too.
    pub short_read_patience: Duration,
    /// A datanode that answers probes, but none of our calls for this long, is taken to have a stuck disk.
    pub stuck_after: Duration,
    /// The limit on one call to a datanode, not counting the time in which bytes cross the link, or a put's queue
    /// moves.
    pub datanode_timeout: Duration,
    /// How long a datanode that failed is avoided before it is probed again.
    pub suspect_for: Duration,
    /// How long a read waits for another name-replica before it asks the coordinator.
    pub side_read_timeout: Duration,
    /// How long a block with two copies waits for the rest, so that their receipts ride with the commit.
    pub last_copies_grace: Duration,
    /// The most bytes of small writes held in memory, over all transactions.
    pub buffer_bytes_max: u32,
    /// The most bytes of whole blocks on their way to datanodes; but three blocks may go at once whatever their size.
    /// Small blocks have as much again to themselves.
    pub upload_bytes_max: u32,
    /// A stream is sent and synced in stretches of this many parts of 1 MiB. Its writer waits while two are not yet safe.
    pub stretch_parts: u32,
    /// The most further parts that one stream holds for a copy that lags. Past that it goes on without the copy.
    pub lagging_parts_max: u32,
    /// The most parts that all streams together hold in memory.
    pub stream_parts_max: u32,
    /// The most memory for the bytes of files that transactions read in small pieces. It is given back when they stop.
    pub cache_bytes_max: u64,
    /// The most extents of a file's layout that one answer brings. A larger layout comes in windows of so many.
    pub map_extents: u32,
    /// The most memory for the small files that mounts open. The pieces of larger files that batch scripts share have as much again.
    pub small_files_bytes_max: u32,
    /// How much more of a transaction's log travels with each request of a replay.
    pub replay_bytes_max: usize,
    /// Whether to compress what this client writes. It reads either kind.
    pub compress: bool,
    /// Whether a commit waits up to `timeout` while the namenodes' disks are too full, rather than fail at once.
    pub waits_for_room: bool,
    /// Lets a transaction that does other things make a named snapshot too, which then lacks its changes. The simulator
    /// needs that, since each of its commits also records its place in their order.
    pub snapshots_in_transactions: bool,
}

impl Options {
    /// The defaults, but without what `PACTFS_COMPRESSION` and `PACTFS_LOCAL_READS` turn `off`.
    pub fn from_env() -> Self {
        let is_on = |variable| std::env::var_os(variable).is_none_or(|value| value != "off");
        Self { compress: is_on(COMPRESSION_VARIABLE), local_reads: is_on(LOCAL_READS_VARIABLE), ..Self::default() }
    }
}

impl Default for Options {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(30),
            overload_stretch: 1,
            outages: None,
            near: None,
            local_reads: true,
            renew_every: Duration::from_secs(2),
            probe_after: Duration::from_millis(100),
            probe_timeout: Duration::from_millis(200),
            short_read_patience: Duration::from_millis(25),
            stuck_after: Duration::from_secs(1),
            datanode_timeout: Duration::from_secs(5),
            suspect_for: Duration::from_millis(500),
            side_read_timeout: Duration::from_millis(100),
            last_copies_grace: Duration::from_millis(25),
            buffer_bytes_max: 64 << 20,
            upload_bytes_max: 48 << 20,
            stretch_parts: 16,
            lagging_parts_max: 96,
            stream_parts_max: 512,
            cache_bytes_max: 64 << 20,
            map_extents: pactfs_types::file_map::MAP_EXTENTS_MAX,
            small_files_bytes_max: 256 << 20,
            replay_bytes_max: 16 << 10,
            compress: true,
            // A commit would outlast namenodes that are full for a moment; that gain has no figure. Off, since on a
            // cluster that stays full each refusal then takes `timeout`. Turn it on if the caller cannot repeat its
            // writes, as a mount cannot. See journal/bugs/brief-full-namenodes-fail-mount-writes.md.
            waits_for_room: false,
            // It gains users nothing, and nothing was measured. Off, since such a snapshot lacks the transaction's
            // changes. Turn it on only in the simulator. See journal/bugs/bare-snapshot-in-transaction.md.
            snapshots_in_transactions: false,
        }
    }
}
