//! A name-replica: runs the commit protocol, keeps the log, and applies decided batches to the store.

use std::io;
use std::sync::Arc;

use pactfs_host::{Disk, Host, Listener, Network};
use pactfs_store::Store;
use pactfs_types::batch::Batch;
use pactfs_types::config::Roster;
use pactfs_types::{NodeName, Position, Reign};

/// The most bytes that a batch may encode to.
pub const BATCH_BYTES_MAX: usize = 32 << 20;

/// Make one with `Config { roster, ..Config::default() }`. A process takes its own name from its network's identity.
#[derive(Clone, Debug, Default)]
pub struct Config {
    pub roster: Roster,
}

/// This process is no longer the coordinator. What it had appended may or may not commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this namenode is no longer the coordinator")]
pub struct Deposed;

impl From<Deposed> for pactfs_types::coordinator::Refusal {
    fn from(_: Deposed) -> Self {
        Self::NotCoordinator
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReplicaStatus {
    pub coordinator: Option<NodeName>,
    pub members: Vec<NodeName>,
    pub arbiter: Option<NodeName>,
    pub writable: bool,
    pub in_doubt_batches: u64,
    /// What is missing and what to do about it, a sentence each.
    pub advice: Vec<String>,
}

/// Runs until dropped.
pub struct Replica {}

impl Replica {
    /// Blocks while it reads the log. The log lives in `disk`'s folder `log`.
    pub fn start(
        _host: Host,
        _network: Arc<dyn Network>,
        _listener: Box<dyn Listener>,
        _disk: Arc<dyn Disk>,
        _store: Store,
        _config: Config,
    ) -> io::Result<Self> {
        todo!()
    }

    /// Resolves when this process has become coordinator and its store has applied the whole installed log.
    /// Each leadership is returned once.
    pub async fn next_leadership(&self) -> Leadership {
        todo!()
    }

    pub fn status(&self) -> ReplicaStatus {
        todo!()
    }

    /// Lets views form without this namenode, or with `None` withdraws that.
    pub fn declare_lost(&self, _namenode: Option<NodeName>) -> pactfs_types::Result<()> {
        todo!()
    }
}

/// One reign. It lasts through the view changes that this process leads.
#[derive(Clone)]
pub struct Leadership {}

impl Leadership {
    pub fn reign(&self) -> Reign {
        todo!()
    }

    /// Gives `batch` the next position and starts to commit it. The caller bounds how many are undecided.
    pub fn append(&self, _batch: Batch) -> Position {
        todo!()
    }

    /// Resolves when `position` is on every member's disk, and applied to our store.
    pub async fn decided(&self, _position: Position) -> Result<(), Deposed> {
        todo!()
    }

    /// Resolves once it is known that no later coordinator had taken over when this was first polled.
    pub async fn confirm(&self) -> Result<(), Deposed> {
        todo!()
    }

    pub fn is_deposed(&self) -> bool {
        todo!()
    }

    pub fn is_writable(&self) -> bool {
        todo!()
    }

    pub async fn deposed(&self) {
        todo!()
    }

    /// Whether every member's store has the same digest at one position. Fails if a member does not answer.
    pub async fn compare_replicas(&self) -> pactfs_types::Result<bool> {
        todo!()
    }
}

/// Runs until dropped.
pub struct Arbiter {}

impl Arbiter {
    pub fn start(
        _host: Host,
        _network: Arc<dyn Network>,
        _listener: Box<dyn Listener>,
        _config: Config,
    ) -> io::Result<Self> {
        todo!()
    }
}
