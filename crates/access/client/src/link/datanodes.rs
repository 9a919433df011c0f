//! Service discovery: a cached copy of the coordinator's list of datanodes, with their addresses, hosts and racks.
//!
//! It is refreshed in the background when it is old, and at once when a caller meets trouble or a name that it lacks.
//! A client that only makes small reads never fetches it, since the answers that locate those name their few datanodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::{Host, Instant, Network};
use pactfs_net::CoordinatorLink;
use pactfs_types::datanode::{DatanodeInfo, Sickness};
use pactfs_types::{NodeName, Result, coordinator};
use parking_lot::Mutex;

use super::errors::{link_error, unexpected};
use super::paces::Paces;
use super::peer::{DataLane, DatanodePeer};
use crate::config::Options;

/// An older directory is refreshed in the background when it is next used.
const DIRECTORY_AGE_MAX: Duration = Duration::from_secs(10);
/// A larger directory is kept for longer in proportion. Otherwise the coordinator would send clients times datanodes
/// entries every few seconds, and a large cluster has many of both.
const DIRECTORY_ENTRIES_PER_AGE: usize = 32;
/// However many callers meet trouble, the directory is fetched no more often than this.
const DIRECTORY_AGE_MIN: Duration = Duration::from_millis(250);
const RELAYS_MAX: usize = 8;

pub struct Datanodes {
    host: Host,
    network: Arc<dyn Network>,
    link: CoordinatorLink,
    options: Arc<Options>,
    directory: Mutex<Directory>,
    refreshing: tokio::sync::Mutex<()>,
    paces: Arc<Paces>,
}

#[derive(Default)]
struct Directory {
    peers: BTreeMap<NodeName, Arc<DatanodePeer>>,
    down: BTreeSet<NodeName>,
    /// Those that get the copies of our blocks.
    own_group: BTreeSet<NodeName>,
    /// See [`Datanodes::relays`].
    relays: Vec<NodeName>,
    several_racks: bool,
    several_hosts: bool,
    asked_at: Instant,
    /// Otherwise it has only the datanodes that answers have named, and says nothing of the cluster as a whole.
    is_whole: bool,
}

impl Datanodes {
    pub fn new(host: Host, network: Arc<dyn Network>, link: CoordinatorLink, options: Arc<Options>) -> Arc<Self> {
        let (directory, refreshing, paces) = Default::default();
        Arc::new(Self { host, network, link, options, directory, refreshing, paces })
    }

    pub fn peer(&self, name: NodeName) -> Option<Arc<DatanodePeer>> {
        self.directory.lock().peers.get(&name).cloned()
    }

    /// Whether the coordinator had lost it, when we last asked.
    pub fn is_down(&self, name: NodeName) -> bool {
        self.directory.lock().down.contains(&name)
    }

    /// The datanodes through which to route reads: that of our own machine, and then substitutes in case it fails. Those are
    /// spread over the racks, since ours may have failed with its neighbours. A machine with no datanode has none.
    pub fn relays(&self) -> Vec<Arc<DatanodePeer>> {
        let directory = self.directory.lock();
        directory.relays.iter().filter_map(|name| directory.peers.get(name).cloned()).collect()
    }

    /// The connections that reads and writes may need, with the busiest first: those within our group. Each machine begins the
    /// others at a place of its own, so that all do not dial one datanode at once.
    pub fn connections(&self, start: u64) -> Vec<(Arc<DatanodePeer>, DataLane)> {
        let directory = self.directory.lock();
        let live = directory.peers.values().filter(|peer| !directory.down.contains(&peer.name));
        let (own, mut others): (Vec<_>, Vec<_>) = live.partition(|peer| directory.own_group.contains(&peer.name));
        let first = (start % others.len().max(1) as u64) as usize;
        others.rotate_left(first);
        let own = own.into_iter().flat_map(|peer| [DataLane::Read, DataLane::Write].map(|lane| (peer.clone(), lane)));
        own.chain(others.into_iter().map(|peer| (peer.clone(), DataLane::Read))).collect()
    }

    /// Those on which new blocks should not be placed.
    pub fn suspects(&self) -> Vec<NodeName> {
        self.directory
            .lock()
            .peers
            .values()
            .filter(|peer| peer.is_suspect() || peer.is_laggard())
            .map(|peer| peer.name)
            .collect()
    }

    /// Whether one failure could not take both: they are in different racks, or else on different hosts, as far as
    /// the cluster has several.
    pub fn are_apart(&self, one: NodeName, other: NodeName) -> bool {
        let directory = self.directory.lock();
        match (directory.peers.get(&one), directory.peers.get(&other)) {
            (Some(one), Some(other)) if directory.several_racks => one.rack != other.rack,
            (Some(one), Some(other)) if directory.several_hosts => one.machine != other.machine,
            _ => one != other,
        }
    }

    /// Whether all of `names` are known to be disks of one machine.
    pub fn share_a_machine(&self, names: &[NodeName]) -> bool {
        let directory = self.directory.lock();
        let mut machines = names.iter().map(|name| directory.peers.get(name).map(|peer| &peer.machine));
        machines.next().flatten().is_some_and(|first| machines.all(|machine| machine == Some(first)))
    }

    /// Adds the datanodes that an answer has named, unless the whole list has been fetched.
    pub fn introduce(&self, holders: Vec<DatanodeInfo>) {
        let mut directory = self.directory.lock();
        if !directory.is_whole {
            for info in holders {
                let (name, peer) = self.peer_for(&directory, info);
                directory.peers.insert(name, peer);
            }
        }
    }

    /// As [`Self::learn`], for a read. A large one may use a [relay](Self::relays), and so needs the whole list.
    pub async fn learn_for_read(self: &Arc<Self>, names: &[NodeName], is_small: bool, deadline: Instant) -> Result<()> {
        let were_introduced = is_small && {
            let directory = self.directory.lock();
            !directory.is_whole && names.iter().all(|name| directory.peers.contains_key(name))
        };
        if were_introduced { Ok(()) } else { self.learn(names, deadline).await }
    }

    /// Finds out where `names` are. Any that the coordinator does not know either stay unknown.
    pub async fn learn(self: &Arc<Self>, names: &[NodeName], deadline: Instant) -> Result<()> {
        let knows_all =
            |directory: &Directory| directory.is_whole && names.iter().all(|name| directory.peers.contains_key(name));
        let now = self.host.now();
        {
            let mut directory = self.directory.lock();
            if knows_all(&directory) {
                let ages = directory.peers.len().div_ceil(DIRECTORY_ENTRIES_PER_AGE).max(1) as u32;
                if now - directory.asked_at > DIRECTORY_AGE_MAX * ages {
                    directory.asked_at = now;
                    let datanodes = self.clone();
                    self.host.detach(async move { _ = datanodes.refresh_unless(|_| false, deadline).await });
                }
                return Ok(());
            }
        }
        self.refresh_unless(|directory| knows_all(directory) || directory.asked_at > now, deadline).await
    }

    /// For a caller in trouble, since a datanode may have moved or left.
    pub async fn refresh(&self, deadline: Instant) -> Result<()> {
        self.refresh_unless(|directory| self.host.now() - directory.asked_at < DIRECTORY_AGE_MIN, deadline).await
    }

    async fn refresh_unless(&self, good_enough: impl Fn(&Directory) -> bool, deadline: Instant) -> Result<()> {
        let _refreshing = self.refreshing.lock().await;
        if good_enough(&self.directory.lock()) {
            return Ok(());
        }
        let asked_at = self.host.now();
        let answer = self.link.call(&coordinator::Request::Datanodes, deadline).await.map_err(link_error)?;
        let (_, coordinator::Response::Datanodes(listed)) = answer else { return Err(unexpected()) };

        let in_service = || {
            let serving =
                listed.iter().filter(|it| it.live && !it.draining && !it.in_maintenance && it.disputed_rack.is_none());
            serving.filter(|it| !matches!(it.sickness, Some(Sickness::DiskHangs | Sickness::ReadOnlyDisk)))
        };
        let several_racks = in_service().map(|info| &info.rack).collect::<BTreeSet<_>>().len() > 1;
        let several_hosts = in_service().map(|info| &info.host).collect::<BTreeSet<_>>().len() > 1;
        let relays = self.options.near.as_ref().map_or_else(Vec::new, |machine| relays_of(machine, &listed));
        let down = listed.iter().filter(|it| !it.live).map(|it| it.name).collect();
        let group = listed.iter().find(|it| Some(&it.host) == self.options.near.as_ref()).map(|it| it.placement_group);
        let own_group = listed.iter().filter(|it| Some(it.placement_group) == group).map(|it| it.name).collect();
        let mut directory = self.directory.lock();
        let peers = listed.into_iter().map(|info| self.peer_for(&directory, info)).collect();
        *directory =
            Directory { peers, down, own_group, relays, several_racks, several_hosts, asked_at, is_whole: true };
        Ok(())
    }

    /// The peer that `directory` has, with its connections, unless the datanode has moved.
    fn peer_for(&self, directory: &Directory, info: DatanodeInfo) -> (NodeName, Arc<DatanodePeer>) {
        let Self { host, network, options, link, paces, .. } = self;
        match directory.peers.get(&info.name) {
            Some(peer) if peer.is_at(&info) => (info.name, peer.clone()),
            _ => (info.name, Arc::new(DatanodePeer::new(host, network, options, link.budget(), paces, info))),
        }
    }
}

fn relays_of(machine: &str, listed: &[DatanodeInfo]) -> Vec<NodeName> {
    let Some(own) = listed.iter().find(|it| it.host == machine) else { return Vec::new() };
    let mut relays = Vec::from_iter(listed.iter().filter(|it| it.can_relay() || (it.live && it.host == machine)));
    relays.sort_by_key(|it| {
        ((&it.rack, &it.host) < (&own.rack, &own.host), &it.rack, &it.host, !it.can_relay(), it.name)
    });
    relays.dedup_by_key(|it| &it.host);
    let stride = relays.len().div_ceil(RELAYS_MAX).max(1);
    relays.into_iter().step_by(stride).map(|it| it.name).collect()
}
