//! A name-replica: runs the state machines of `pactfs-commit` on a disk, a store and a network.
//!
//! The state machine sits behind one lock. Whoever has an event steps it, and its effects only fill queues,
//! which tasks drain: a link to each peer, the log's writer, and the store's applier. All that waits for a disk or
//! computes for long runs in [`Host::blocking`], so heartbeats and votes never queue behind it.
//!
//! The store holds only decided batches, and the log is its write-ahead log.

mod applier;
mod arbiter;
mod aside;
mod ballast;
mod brake;
mod call;
mod catch_up;
mod compare;
mod config;
mod findings;
mod following;
mod leadership;
mod lineage;
mod loading;
mod log;
mod packer;
mod peers;
mod rounds;
mod scrub;
mod shared;
mod shortcut;
mod source;
mod stored_list;
mod tenure;
mod watchdog;
mod writer;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use pactfs_commit::{Mark, NamenodeMachine};
use pactfs_host::{Disk, Host, Listener, Network, Task};
use pactfs_net::KnownNamenodes;
use pactfs_store::Store;
use pactfs_types::batch::{RowKey, RowValue};
use pactfs_types::coordinator::Refusal;
use pactfs_types::figures::Replicating;
use pactfs_types::namenodes::NamenodeList;
use pactfs_types::{NodeName, Position, Role};

pub use arbiter::Arbiter;
pub use config::Config;
pub use following::{ConfirmedRead, ReadPoint};
pub use leadership::Leadership;
pub use loading::Load;
pub use pactfs_commit::{BATCH_BYTES_MAX, Epoch, ReplicaStatus, Settings};
pub use tenure::Deposed;

use crate::log::DiskLog;
use crate::peers::Peers;
use crate::shared::ReplicaState;

/// Fails if `disk` holds a namenode's log in another format. Call it before anything there is opened: it writes nothing.
pub fn check_format(disk: &dyn Disk) -> io::Result<()> {
    DiskLog::check_format(disk)
}

/// Appends the batches of a `log/*.cut` to a stopped namenode's log, as decided. Returns the position of the last.
pub fn recover_cut(disk: Arc<dyn Disk>, store: &Store, cut: &[u8]) -> io::Result<Position> {
    log::recovery::recover_cut(&DiskLog::open(disk, lineage::past_of(store), &Config::default())?, cut)
}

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
        let log = DiskLog::open(disk.clone(), lineage::past_of(&store), &config)?;
        let mut stored = applier::replay(&log, &store, &config)?;
        let set_aside = aside::take_stock(&log, &store, &mut stored)?;
        peers.namenodes.adopt(stored_list::read(&*disk)?);
        let node = NamenodeMachine::new(peers.me, peers.names(), config.settings.clone(), stored);
        let mut shared = ReplicaState::new(host.clone(), config, peers.clone(), node, log, store);
        shared.set_aside = set_aside;
        let shared = Arc::new(shared);
        scrub::scrub_at_start(&shared);
        let mut tasks = peers.run(listener, &shared);
        tasks.push(host.spawn(stored_list::keep_stored(shared.clone(), disk.clone())));
        tasks.push(host.spawn(writer::write_log(shared.clone())));
        tasks.push(host.spawn(applier::apply_decided(shared.clone())));
        tasks.push(host.spawn(applier::flush_and_trim(shared.clone())));
        tasks.push(host.spawn(catch_up::keep_up(shared.clone())));
        tasks.push(host.spawn(scrub::scrub_forever(shared.clone())));
        tasks.push(host.spawn(scrub::look_forever(shared.clone())));
        tasks.extend(shared.config.may_pack.map(|may_pack| host.spawn(packer::pack_store(shared.clone(), may_pack))));
        if shared.config.ballast_bytes_max > 0 {
            tasks.push(host.spawn(ballast::keep_ballast(shared.clone(), disk)));
        }
        Ok(Self { shared, _tasks: tasks })
    }

    /// Lets [`Leadership::confirm_for_client`] reach the arbiter through `network`, which runs on `host`'s threads.
    pub fn open_shortcut(&self, host: &Host, network: Arc<dyn Network>) -> Task {
        let shared = self.shared.clone();
        host.spawn(async move { shared.shortcut.keep_open(&shared.peers, &*network, &*shared).await })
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

    /// Begins a linearizable read at a member that is not the coordinator. Gives `None` if this is no such member, or stops
    /// being one. Concurrent callers share one round of questions. Call it on the threads of [`Self::open_shortcut`].
    pub async fn confirm_as_member(&self) -> Option<ConfirmedRead> {
        let (confirmation, read) = self.shared.with_client(|core| core.read_as_member())?;
        confirmation.wait().await.is_ok().then_some(read)
    }

    pub fn namenodes(&self) -> &KnownNamenodes {
        &self.shared.peers.namenodes
    }

    /// The list of namenodes that this one goes by, unless a restart could still make it forget that.
    pub fn stored_namenodes(&self) -> Option<NamenodeList> {
        stored_list::if_stored(&self.shared)
    }

    pub fn status(&self) -> ReplicaStatus {
        self.shared.with(|core| core.node.status())
    }

    /// The name of each `log/*.cut` that has batches which the store lacks, and the position of the last that they share.
    pub fn cuts(&self) -> Vec<(String, Position)> {
        let is_held = |mark: &Mark| lineage::mark_at(&self.shared.store, mark.position) == Some(*mark);
        let parting = |(name, marks): (String, Arc<[Mark]>)| {
            let (held, lacking) = marks.split_at(marks.partition_point(is_held));
            lacking.first().and(held.last()).map(|last| (name, last.position))
        };
        self.shared.log.cuts.all().into_iter().filter_map(parting).collect()
    }

    /// Waits until the store has applied whatever the log has in the place of cut batches.
    pub async fn await_cuts_settled(&self) {
        let log = &self.shared.log;
        let is_replaced = |mark: &&Mark| log.mark_at(mark.position).is_some_and(|ours| ours != **mark);
        let last = log.cuts.all().values().filter_map(|marks| Some(marks.iter().find(is_replaced)?.position)).max();
        self.shared.until(|core| (Some(core.applied()) >= last).then_some(())).await;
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

    /// How many datanodes have called lately, and how many at all. A coordinator that fewer can reach than another namenode hands over.
    pub fn set_datanodes_in_touch(&self, in_touch: u32, in_reach: u32) {
        self.shared.with(|core| core.node.set_datanodes_in_touch(in_touch, in_reach));
    }

    /// A datanode that finds no coordinator has said whether its disk belongs to a filesystem.
    pub fn hear_datanode(&self, name: NodeName, has_filesystem: bool) {
        self.shared.with(|core| core.node.hear_datanode(name, has_filesystem));
    }

    /// Refuses unless every namenode is running, and none has or knows of a commit.
    pub fn check_all_blank(&self) -> Result<(), Refusal> {
        self.shared.with(|core| core.node.check_all_blank())
    }

    /// Begins to load a backup of this position beside the store, with some unversioned rows `added`.
    pub async fn begin_load(&self, position: Position, added: BTreeMap<RowKey, RowValue>) -> Result<Load, Refusal> {
        Load::begin(self.shared.clone(), position, added).await
    }

    /// Whether the store came from a backup whose restore is finished. Views then form without a namenode that holds the old one.
    pub fn set_restored(&self, is_restored: bool) {
        self.shared.with(|core| core.node.set_restored(is_restored));
    }

    /// Lets views form without this namenode, or with `None` withdraws that. It is enough to tell one namenode that can
    /// write. It lasts until the lost one is a member again, or another namenode restarts. Returns who was declared before.
    pub fn declare_lost(&self, namenode: Option<NodeName>) -> pactfs_types::Result<Option<NodeName>> {
        self.shared.with(|core| core.node.declare_lost(namenode))
    }
}

impl Drop for Replica {
    fn drop(&mut self) {
        self.shared.with(|core| core.end_tenure());
    }
}
