//! The datanode's copy of the coordinator's list of datanodes, arranged by machine. It is fetched only while reads are routed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::{Host, Instant, Network};
use pactfs_net::{Channel, CoordinatorLink};
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::datanode::DatanodeInfo;
use pactfs_types::{NodeName, Role};
use parking_lot::Mutex;

use super::map::RouteMap;
use super::outliers::Outliers;
use super::peer::RoutePeer;

/// An older list is refreshed in the background when it is next used.
const LIST_AGE_MAX: Duration = Duration::from_secs(30);
/// However many holders it lacks, the list is asked for no more often than this.
const LIST_AGE_MIN: Duration = Duration::from_secs(1);
const LIST_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Directory {
    host: Host,
    network: Arc<dyn Network>,
    link: CoordinatorLink,
    name: NodeName,
    /// With when it was last asked for.
    current: Mutex<(Option<Arc<Machines>>, Option<Instant>)>,
    refreshing: tokio::sync::Mutex<()>,
    /// Those that have been called.
    peers: Mutex<BTreeMap<NodeName, Arc<RoutePeer>>>,
    pub outliers: Arc<Outliers>,
}

pub struct Machines {
    pub map: RouteMap,
    /// The place of our own machine.
    pub own: usize,
    /// For each machine, its first datanode that [can relay](DatanodeInfo::can_relay).
    pub relays: Vec<Option<NodeName>>,
    /// The machine and the address of each.
    datanodes: BTreeMap<NodeName, (usize, String)>,
}

impl Machines {
    /// Machines that are down keep their places, so that lists of different ages mostly give the same routes.
    fn new(mut listed: Vec<DatanodeInfo>, own: NodeName) -> Option<Self> {
        listed.sort_by(|a, b| (&a.rack, &a.host, a.name).cmp(&(&b.rack, &b.host, b.name)));
        let (mut relays, mut datanodes) = (Vec::new(), BTreeMap::new());
        for (place, disks) in listed.chunk_by(|a, b| a.host == b.host).enumerate() {
            relays.push(disks.iter().find(|disk| disk.can_relay()).map(|disk| disk.name));
            datanodes.extend(disks.iter().map(|disk| (disk.name, (place, disk.addr.clone()))));
        }
        Some(Self { map: RouteMap::new(relays.len()), own: datanodes.get(&own)?.0, relays, datanodes })
    }

    pub fn machine_of(&self, datanode: NodeName) -> Option<usize> {
        self.datanodes.get(&datanode).map(|&(machine, _)| machine)
    }
}

impl Directory {
    pub fn new(host: Host, network: Arc<dyn Network>, link: CoordinatorLink, name: NodeName) -> Arc<Self> {
        let (current, refreshing, peers, outliers) = Default::default();
        Arc::new(Self { host, network, link, name, current, refreshing, peers, outliers })
    }

    /// It waits for a new list only if there is none, or the present one lacks some of `names`.
    pub async fn machines(self: &Arc<Self>, mut names: impl Iterator<Item = NodeName>) -> Option<Arc<Machines>> {
        let (machines, asked_at) = self.current.lock().clone();
        if !machines.is_some_and(|machines| names.all(|name| machines.datanodes.contains_key(&name))) {
            self.refresh_if_older(LIST_AGE_MIN).await;
        } else if asked_at.is_some_and(|at| self.host.now() - at >= LIST_AGE_MAX) {
            let directory = self.clone();
            self.host.detach(async move { directory.refresh_if_older(LIST_AGE_MAX).await });
        }
        self.current.lock().0.clone()
    }

    async fn refresh_if_older(&self, age: Duration) {
        let _refreshing = self.refreshing.lock().await;
        let now = self.host.now();
        {
            let (_, asked_at) = &mut *self.current.lock();
            if asked_at.is_some_and(|at| now - at < age) {
                return;
            }
            *asked_at = Some(now);
        }
        let answer = self.link.call(&Request::Datanodes, now + LIST_TIMEOUT).await;
        let (machines, asked_at) = &mut *self.current.lock();
        *asked_at = Some(self.host.now());
        if let Ok((_, Response::Datanodes(listed))) = answer
            && let Some(new) = Machines::new(listed, self.name)
        {
            let is_current = |peer: &RoutePeer| new.datanodes.get(&peer.name).is_some_and(|it| it.1 == peer.addr());
            self.peers.lock().retain(|_, peer| is_current(peer));
            *machines = Some(Arc::new(new));
        }
    }

    pub fn peer(&self, machines: &Machines, name: NodeName) -> Option<Arc<RoutePeer>> {
        let (_, addr) = machines.datanodes.get(&name)?;
        let channel = || Channel::new(&self.host, &self.network, addr, Role::Datanode);
        Some(
            self.peers
                .lock()
                .entry(name)
                .or_insert_with(|| RoutePeer::new(self.host.clone(), name, channel(), self.outliers.clone()))
                .clone(),
        )
    }
}
