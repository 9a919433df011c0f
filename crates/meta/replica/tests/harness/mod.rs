//! Three namenodes and two arbiters on real sockets and disks. Each has one thread, so that it can be paused or killed.

mod fillable;
pub mod slow_link;
mod stallable;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use pactfs_host::{Host, LocalDisk, Network};
use pactfs_net::{Authority, TlsNetwork};
use pactfs_replica::{Arbiter, Config, Leadership, Replica};
use pactfs_store::Store;
use pactfs_types::batch::{Batch, Mutation};
use pactfs_types::config::{Address, NamenodeAddress};
use pactfs_types::{Identity, Role};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Mutex, watch};

use self::fillable::{Fillable, Hangs};

pub const NAMENODES: [&str; 3] = ["nn1", "nn2", "nn3"];
pub const ARBITERS: [&str; 2] = ["arb1", "arb2"];

pub struct Cluster {
    pub authority: Authority,
    pub config: Config,
    pub nodes: BTreeMap<String, Node>,
    /// The latest that any namenode has had, and whose it is.
    pub leaderships: watch::Sender<Option<(String, Leadership)>>,
    /// Last, so that it outlives the nodes.
    folder: tempfile::TempDir,
}

pub struct Node {
    pub namenode: Option<(Arc<Replica>, Store)>,
    /// Set it, and the log's files cannot grow.
    pub is_full: Arc<AtomicBool>,
    /// Of the store's file.
    pub hangs: Arc<Hangs>,
    /// Hold it, and the store cannot be flushed.
    pub flush_turn: Arc<Mutex<()>>,
    _arbiter: Option<Arbiter>,
    runtime: Option<Runtime>,
}

impl Drop for Node {
    fn drop(&mut self) {
        [&self.hangs.reads, &self.hangs.reads_of_one_page, &self.hangs.syncs]
            .iter()
            .for_each(|it| it.store(false, std::sync::atomic::Ordering::Relaxed));
        tokio::task::block_in_place(|| drop(self.runtime.take()));
    }
}

pub fn batch(key: &str, value_bytes: usize) -> Batch {
    Batch { mutations: vec![Mutation::Set { key: key.into(), value: Some(vec![7; value_bytes].into()) }] }
}

/// A killed node is no process here, so its lock can outlive it for a moment.
fn claim_once_released(folder: &std::path::Path, owner: &str) -> LocalDisk {
    for _ in 0..6_000 {
        match LocalDisk::claim(folder, owner) {
            Err(error) if error.to_string().contains("is in use") => std::thread::sleep(Duration::from_millis(10)),
            claimed => return claimed.unwrap(),
        }
    }
    panic!("{} is never released", folder.display());
}

impl Cluster {
    pub fn start(mut config: Config) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        _ = tracing_subscriber::fmt().with_env_filter(filter).with_thread_names(true).try_init();
        // A loopback address of its own, so that no other test takes the port of a node that is down.
        let [a, b, c, ..] = Host::current().random().to_le_bytes();
        let addr = |port: u16| format!("127.{}.{b}.{}:{port}", a | 1, c.clamp(1, 254));
        for (name, port) in NAMENODES.iter().zip(17_001..) {
            let name = name.parse().unwrap();
            config.roster.namenodes.push(NamenodeAddress { name, addr: String::new(), peer_addr: addr(port) });
        }
        for (name, port) in ARBITERS.iter().zip(17_101..) {
            config.roster.arbiters.push(Address { name: name.parse().unwrap(), addr: addr(port) });
        }
        let (folder, authority) = (tempfile::tempdir().unwrap(), Authority::generate().unwrap());
        let mut cluster = Self { folder, authority, config, nodes: BTreeMap::new(), leaderships: Default::default() };
        NAMENODES.iter().chain(&ARBITERS).for_each(|name| cluster.start_node(name));
        cluster
    }

    pub fn folder_of(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn recover_cut(&self, name: &str, cut: &[u8]) {
        let claim = |folder, owner| {
            let inner = claim_once_released(&self.folder_of(name).join(folder), owner);
            Arc::new(Fillable { inner, is_full: Arc::default(), hangs: Arc::default(), free_bytes: None })
        };
        let store = stallable::open_store(claim("store", "store"), Default::default());
        pactfs_replica::recover_cut(claim("disk", name), &store, cut).unwrap();
    }

    pub fn start_node(&mut self, name: &str) {
        self.start_node_with_room(name, None);
    }

    pub fn start_node_with_room(&mut self, name: &str, free_bytes: Option<u64>) {
        let runtime = Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build().unwrap();
        let host = Host::on_tokio(runtime.handle().clone());
        let (config, roster) = (self.config.clone(), &self.config.roster);
        let namenodes = roster.namenodes.iter().map(|it| (it.name, Role::Namenode, &it.peer_addr));
        let mut nodes = namenodes.chain(roster.arbiters.iter().map(|it| (it.name, Role::Arbiter, &it.addr)));
        let (_, role, addr) = nodes.find(|(other, ..)| &**other == name).unwrap();
        let credentials = self.authority.issue(&Identity::new(role, name)).unwrap();
        let network = Arc::new(TlsNetwork::on_tokio(&credentials, runtime.handle().clone()).unwrap());
        let listener = network.listen(addr).unwrap();
        let (is_full, hangs, flush_turn) = Default::default();
        let mut node = Node { namenode: None, is_full, hangs, flush_turn, _arbiter: None, runtime: Some(runtime) };
        if role == Role::Arbiter {
            node._arbiter = Some(Arbiter::start(host, network, listener, config).unwrap());
        } else {
            std::fs::create_dir_all(self.folder_of(name)).unwrap();
            let disk = claim_once_released(&self.folder_of(name).join("disk"), name);
            let disk =
                Arc::new(Fillable { inner: disk, is_full: node.is_full.clone(), hangs: Arc::default(), free_bytes });
            let inner = claim_once_released(&self.folder_of(name).join("store"), "store");
            let store_disk =
                Arc::new(Fillable { inner, is_full: Arc::default(), hangs: node.hangs.clone(), free_bytes });
            let store = stallable::open_store(store_disk, node.flush_turn.clone());
            let replica =
                Arc::new(Replica::start(host.clone(), network, listener, disk, store.clone(), config).unwrap());
            node.namenode = Some((replica.clone(), store));
            let (name, leaderships) = (name.to_owned(), self.leaderships.clone());
            host.detach(async move {
                loop {
                    leaderships.send_replace(Some((name.clone(), replica.next_leadership().await)));
                }
            });
        }
        self.nodes.insert(name.to_owned(), node);
    }

    pub fn kill(&mut self, name: &str) {
        self.nodes.remove(name);
        // Only now, or a node that was elected just before it stopped would leave a handle here that locks its disk.
        self.leaderships.send_modify(|latest| _ = latest.take_if(|(leader, _)| leader == name));
    }

    /// Until the result is dropped.
    pub fn pause(&self, name: &str) -> impl Sized + use<> {
        let (resume, resumed) = std::sync::mpsc::channel::<()>();
        self.nodes[name].runtime.as_ref().unwrap().spawn(async move { _ = resumed.recv() });
        resume
    }

    /// Like [`Self::pause`], and returns only once the node has stopped.
    pub async fn pause_now(&self, name: &str) -> impl Sized + use<> {
        let ((resume, resumed), (stop, stopped)) = (std::sync::mpsc::channel::<()>(), tokio::sync::oneshot::channel());
        self.nodes[name].runtime.as_ref().unwrap().spawn(async move { _ = (stop.send(()), resumed.recv()) });
        stopped.await.unwrap();
        resume
    }

    pub async fn leader(&self) -> (String, Leadership) {
        let mut leaderships = self.leaderships.subscribe();
        let reigning = leaderships.wait_for(|latest| latest.as_ref().is_some_and(|(_, it)| !it.is_deposed()));
        reigning.await.unwrap().clone().unwrap()
    }

    /// Waits for a view with every namenode and an arbiter. Returns its coordinator, another member, and its arbiter.
    pub async fn whole(&self) -> [String; 3] {
        loop {
            let (leader, _) = self.leader().await;
            let status = self.nodes[&leader].namenode.as_ref().unwrap().0.status();
            if let Some(arbiter) = status.arbiter.filter(|_| status.writable && status.members.len() == 3) {
                let member = status.members.iter().find(|name| ***name != *leader).unwrap().to_string();
                return [leader, member, arbiter.to_string()];
            }
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }
}

/// Commits `batch` at least once, through whoever leads.
pub async fn commit(leaderships: &watch::Sender<Option<(String, Leadership)>>, batch: Batch) {
    let mut leaderships = leaderships.subscribe();
    loop {
        let latest = leaderships.borrow_and_update().clone();
        let decided = async {
            let (_, leadership) = latest?;
            leadership.decided(leadership.append(batch.clone())).await.ok()
        };
        tokio::select! {
            Some(()) = decided => return,
            _ = leaderships.changed() => {}
        }
    }
}
