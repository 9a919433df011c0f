//! A replicated state machine: the runtime that connects the protocol of `pactfs-commit` to a disk, a network and a
//! store.
//!
//! The protocol's state machine sits behind one lock. Whoever has an event for it takes the lock and steps it. The
//! resulting effects only fill queues, which other tasks drain: one for each connection to a peer, one that writes the
//! log, and one that applies decided batches to the store. Anything that waits for a disk or computes for long runs in
//! [`Host::blocking`], so heartbeats and votes never queue behind it.
//!
//! The store holds only decided batches, and the log is its write-ahead log. The layer above sees [`Replica`] and,
//! while this process is the coordinator, a [`Leadership`].

#![forbid(unsafe_code)]

mod applier;
mod arbiter;
mod call;
mod catch_up;
mod compare;
mod config;
mod leadership;
mod lineage;
mod log;
mod peers;
mod shared;
mod source;
mod tenure;
mod write_throttle;
mod writer;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use pactfs_commit::{NamenodeMachine, Names};
use pactfs_host::{Disk, Host, Listener, Network, Task};
use pactfs_store::Store;
use pactfs_types::figures::Replicating;
use pactfs_types::{Era, NodeName, Role};

pub use arbiter::Arbiter;
pub use config::Config;
pub use leadership::Leadership;
pub use lineage::{Lineage, found_log};
pub use pactfs_commit::{BATCH_BYTES_MAX, ReplicaStatus, Settings};
pub use tenure::Deposed;

use crate::log::DiskLog;
use crate::peers::Peers;
use crate::shared::ReplicaState;

/// Runs until dropped.
pub struct Replica {
    shared: Arc<ReplicaState>,
    _tasks: Vec<Task>,
}

impl Replica {
    /// Blocks while it reads the log, which lives in `disk`'s folder `log`, and brings the store up to date from it.
    pub fn start(
        host: Host,
        network: Arc<dyn Network>,
        listener: Box<dyn Listener>,
        disk: Arc<dyn Disk>,
        store: Store,
        config: Config,
    ) -> io::Result<Self> {
        let peers = Peers::new(&host, network, Role::Namenode, &config)?;
        let log = DiskLog::open(disk, store.applied(), &config)?;
        let stored = applier::replay(&log, &store, &config)?;
        let promised_in = Era::of(stored.promise.counter);
        let node = NamenodeMachine::new(peers.me, Names::of(&config.roster), config.settings.clone(), stored);
        peers.fence.join(if node.is_blank() { promised_in } else { store.applied().era() });
        peers.fence.learn_filesystem(|| (config.filesystem_of)(&store));
        let (links, dialers) = peers.links();
        let shared = Arc::new(ReplicaState::new(host.clone(), config, peers.clone(), node, links, log, store));
        let mut tasks = peers.run(listener, dialers, &shared);
        tasks.push(host.spawn(writer::write_log(shared.clone())));
        tasks.push(host.spawn(applier::apply_decided(shared.clone())));
        tasks.push(host.spawn(applier::flush_and_trim(shared.clone())));
        tasks.push(host.spawn(catch_up::keep_up(shared.clone())));
        Ok(Self { shared, _tasks: tasks })
    }

    /// Resolves when this process has become coordinator and its store has applied the whole installed log.
    /// Each leadership is returned once.
    pub async fn next_leadership(&self) -> Leadership {
        let tenure = self.shared.until(|core| core.claim_tenure()).await;
        Leadership::new(self.shared.clone(), tenure)
    }

    /// Whether a view has installed its log on this process, and for all that it knows still counts on its votes.
    pub fn is_member(&self) -> bool {
        self.shared.with(|core| core.node.is_member())
    }

    pub fn era(&self) -> Era {
        self.shared.peers.fence.era()
    }

    /// Resolves when another namenode turns out to hold a filesystem that was restored after this one's last commit.
    pub async fn superseded(&self) -> Era {
        *self.shared.peers.fence.superseded_by.wait().await
    }

    pub fn status(&self) -> ReplicaStatus {
        self.shared.with(|core| core.node.status())
    }

    pub fn figures(&self) -> Replicating {
        let (spent, awaited) = (&self.shared.spent, self.shared.with(|core| core.node.votes_awaited()));
        Replicating {
            logging_us: spent.logging_us.load(Ordering::Relaxed),
            applying_us: spent.applying_us.load(Ordering::Relaxed),
            braked_us: spent.braked_us.load(Ordering::Relaxed),
            flushing_us: spent.flushing_us.load(Ordering::Relaxed),
            votes_awaited_us: awaited.into_iter().map(|(member, time)| (member, time.as_micros() as u64)).collect(),
        }
    }

    /// Has the store flushed and the log trimmed now, and not when that is next due.
    pub fn flush_soon(&self) {
        self.shared.is_flush_wanted.store(true, Ordering::Relaxed);
        self.shared.wake_flusher.notify_one();
    }

    /// How many datanodes have called lately. A coordinator that far fewer can reach than another namenode hands over.
    pub fn set_datanodes_in_touch(&self, count: u32) {
        self.shared.with(|core| core.node.set_datanodes_in_touch(count));
    }

    /// Lets views form without this namenode, or with `None` withdraws that. It is enough to tell one namenode that can
    /// write. It lasts until the lost one is a member again, or this process ends.
    pub fn declare_lost(&self, namenode: Option<NodeName>) -> pactfs_types::Result<()> {
        self.shared.with(|core| core.node.declare_lost(namenode))
    }
}

impl Drop for Replica {
    fn drop(&mut self) {
        self.shared.with(|core| core.end_tenure());
    }
}
