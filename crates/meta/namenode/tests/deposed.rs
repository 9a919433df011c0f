//! A coordinator that is deposed in the middle of a read. It has a program to itself, since it watches for any panic.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::thread::sleep;
use std::time::Duration;

use pactfs_host::{Host, LocalDisk};
use pactfs_namenode::{Config, Namenode, PeerSide, VitalSide};
use pactfs_namespace::{ReadView, Table};
use pactfs_net::{Authority, TlsNetwork};
use pactfs_store::Store;
use pactfs_store::engine::{Engine, EngineEntries, EngineSnapshot, EngineWrite, ImageEngine, KeyRange, Opened};
use pactfs_types::batch::RowValue;
use pactfs_types::config::{Layout, NamenodeAddress, Roster};
use pactfs_types::ticket::Key;
use pactfs_types::{FsPath, Identity, Role};
use tokio::runtime::{Builder, Runtime};

const NAMES: [&str; 3] = ["nn1", "nn2", "nn3"];
const SEQUENCER: &str = "sequencer";

/// How the engine's keys begin for the current entries of folders.
const ENTRIES: [u8; 2] = [1, Table::Entry as u8];

static IS_ARMED: AtomicBool = AtomicBool::new(false);

/// The one namenode whose read hangs, until it is let go.
static HUNG: OnceLock<usize> = OnceLock::new();
static IS_LET_GO: AtomicBool = AtomicBool::new(false);
static HAS_PANICKED: AtomicBool = AtomicBool::new(false);

/// An engine, or a snapshot of it, that hangs when a sequencer lists a folder.
struct Hanging<T> {
    inner: T,
    node: usize,
    /// Counts the engine and its snapshots.
    holders: Arc<()>,
}

impl<T> Hanging<T> {
    fn around<U>(&self, inner: U) -> Hanging<U> {
        Hanging { inner, node: self.node, holders: self.holders.clone() }
    }
}

impl Engine for Hanging<Box<dyn Engine>> {
    fn snapshot(&self) -> Arc<dyn EngineSnapshot> {
        Arc::new(self.around(self.inner.snapshot()))
    }

    fn write(&mut self, edits: &[EngineWrite]) -> io::Result<()> {
        self.inner.write(edits)
    }

    fn successor(&mut self) -> io::Result<Box<dyn Engine>> {
        let successor = self.inner.successor()?;
        Ok(Box::new(self.around(successor)))
    }

    fn succeed(&mut self) -> io::Result<()> {
        self.inner.succeed()
    }
}

impl EngineSnapshot for Hanging<Arc<dyn EngineSnapshot>> {
    fn get(&self, key: &[u8]) -> io::Result<Option<RowValue>> {
        self.inner.get(key)
    }

    fn scan(&self, span: KeyRange) -> EngineEntries<'_> {
        let is_meant = span.start.starts_with(&ENTRIES) && std::thread::current().name() == Some(SEQUENCER);
        if is_meant && IS_ARMED.load(SeqCst) && HUNG.set(self.node).is_ok() {
            until("the read is let go", || IS_LET_GO.load(SeqCst));
        }
        self.inner.scan(span)
    }

    fn condemn(&self) {}

    fn oldest_read(&self) -> Option<u64> {
        (HUNG.get() == Some(&self.node) && !IS_LET_GO.load(SeqCst)).then_some(1)
    }
}

fn until(what: &str, is_so: impl Fn() -> bool) {
    let is_so = |_| is_so() || (sleep(Duration::from_millis(10)), false).1;
    assert!((0..30_000).any(is_so), "waited in vain until {what}");
}

fn runtime(name: &str) -> Runtime {
    Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build().unwrap()
}

#[test]
fn a_change_that_outlives_its_reign_reads_nothing_of_the_next() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        HAS_PANICKED.store(true, SeqCst);
        report(panic);
    }));
    let (authority, folder) = (Authority::generate().unwrap(), tempfile::tempdir().unwrap());
    let (sequencers, ordinary) = (NAMES.map(|_| runtime(SEQUENCER)), runtime("ordinary"));
    let _entered = ordinary.enter();
    let network = |role, name| -> Arc<dyn pactfs_host::Network> {
        Arc::new(TlsNetwork::new(&authority.issue(&Identity::new(role, name)).unwrap()).unwrap())
    };
    let mut roster = Roster::default();
    let sockets = NAMES.map(|name| {
        let network = network(Role::Namenode, name);
        let [clients, peers] = [(); 2].map(|()| network.listen("127.0.0.1:0").unwrap());
        let (addr, peer_addr) = (clients.addr(), peers.addr());
        roster.namenodes.push(NamenodeAddress { name: name.parse().unwrap(), addr, peer_addr });
        (
            clients,
            PeerSide {
                host: Host::current(),
                clients_network: network.clone(),
                network,
                listener: peers,
                revocations: Default::default(),
            },
        )
    });
    let nodes = Vec::from_iter(sockets.into_iter().enumerate().map(|(node, (clients, peers))| {
        let mut config = Config::new(roster.clone(), Key([1; 32]), Layout::default());
        (config.lease, config.replica.settings.silence) = (Duration::from_secs(600), Duration::from_secs(30));
        config.replica.settings.calm_silence = None;
        let disk = Arc::new(LocalDisk::claim(&folder.path().join(NAMES[node]), NAMES[node]).unwrap());
        let holders = Arc::new(());
        let engine = Box::new(Hanging { inner: ImageEngine::in_memory().engine, node, holders: holders.clone() });
        let store = Store::over(Opened { engine, was_damaged: false }).unwrap();
        let vital = VitalSide { host: Host::on_tokio(sequencers[node].handle().clone()), listener: None };
        let namenode = Namenode::start(Host::current(), clients, vital, peers, disk, store.clone(), config).unwrap();
        (namenode, store, holders)
    }));

    let client =
        pactfs_client::Client::new(Host::current(), network(Role::Admin, "admin"), &roster, Default::default());
    let folders: [FsPath; 2] = ["/a", "/b"].map(|path| path.parse().unwrap());
    let left_open = ordinary.block_on(async {
        let (left_open, making) = (client.begin().await?, client.begin().await?);
        left_open.mkdir(&"/c".parse().unwrap()).await?;
        for folder in &folders {
            making.mkdir(folder).await?;
        }
        making.commit().await?;
        let removing = client.begin().await?;
        for folder in &folders {
            removing.remove_tree(folder).await?;
        }
        IS_ARMED.store(true, SeqCst);
        removing.commit().await.map(|_| left_open)
    });
    let _left_open = left_open.unwrap();

    // The first of the two chores hangs. The successor does both, and takes them from the queue.
    until("a read hangs", || HUNG.get().is_some());
    let hung = *HUNG.get().unwrap();
    let (_, store, holders) = &nodes[hung];
    until("the successor has done the chores", || !ReadView::newest(store).counters().has_deferred_work());
    IS_LET_GO.store(true, SeqCst);
    ordinary.block_on(sequencers[hung].spawn(async {})).unwrap();
    assert!(!HAS_PANICKED.load(SeqCst));

    store.flush().unwrap();
    // Those that are left are this test, the engine and its newest snapshot.
    until("the reign lets go of its rows", || Arc::strong_count(holders) == 3);
}
