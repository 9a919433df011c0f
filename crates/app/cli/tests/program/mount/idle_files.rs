//! What an open file costs the cluster: one request to open, and nothing while it stays open.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use pactfs_client::{Client, Files, Options};
use pactfs_host::{Connection, Frame, FrameSender, Host, Listener, Network};
use pactfs_mount::{Mount, Scope};
use pactfs_net::TlsNetwork;
use pactfs_types::coordinator::Request;
use pactfs_types::file_pins::PinRequest;
use pactfs_types::{Formats, Identity, Role};
use parking_lot::Mutex;
use tokio::task::block_in_place;

use super::{Mounted, cluster};
use crate::support::{Cluster, eventually, random_bytes};

/// Keeps the requests that go to namenodes, but for those that any client with a session sends.
struct Recording<T> {
    sound: T,
    requests: Requests,
}

type Requests = Arc<Mutex<Vec<Request>>>;

impl Network for Recording<TlsNetwork> {
    fn identity(&self) -> &Identity {
        self.sound.identity()
    }

    fn connect(&self, addr: &str) -> BoxFuture<'static, io::Result<Connection>> {
        let (connecting, requests) = (self.sound.connect(addr), self.requests.clone());
        Box::pin(async {
            let sound = connecting.await?;
            if sound.peer.role != Role::Namenode {
                return Ok(sound);
            }
            Ok(Connection { sender: Arc::new(Recording { sound: sound.sender, requests }), ..sound })
        })
    }

    fn listen(&self, addr: &str) -> io::Result<Box<dyn Listener>> {
        self.sound.listen(addr)
    }
}

impl FrameSender for Recording<Arc<dyn FrameSender>> {
    fn send(&self, frame: Frame) {
        match Formats::KNOWN.newest.decode(&frame.head) {
            Ok(Request::Renew(_) | Request::AwaitReign { .. }) | Err(_) => {}
            Ok(request) => self.requests.lock().push(request),
        }
        self.sound.send(frame);
    }

    fn has_room(&self) -> bool {
        self.sound.has_room()
    }

    fn room(&self) -> BoxFuture<'_, ()> {
        self.sound.room()
    }
}

/// Mounts on `mount`.
async fn recorded_mount(cluster: &Cluster) -> (Mount, Requests) {
    let (config, requests) = (cluster.client_config().unwrap(), Requests::default());
    let network = Recording { sound: TlsNetwork::new(&config.credentials).unwrap(), requests: requests.clone() };
    let client = Client::new(Host::current(), Arc::new(network), &config.roster, Options::default());
    fs::create_dir(cluster.scratch().join("mount")).unwrap();
    (Mount::start(Scope::Everyday(client), &cluster.scratch().join("mount")).await.unwrap(), requests)
}

fn await_silence(requests: &Requests) {
    eventually("a whole second passes without a request", || {
        requests.lock().clear();
        std::thread::sleep(Duration::from_secs(1));
        requests.lock().is_empty()
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn open_files_send_nothing_and_still_hear_of_appends_and_recalls() {
    let Some(cluster) = block_in_place(|| cluster(&[])) else { return };
    cluster.sh("mkdir files; for n in $(seq 60) out; do printf old > files/$n; done; pactfs put -r files /files");
    let (_mount, requests) = recorded_mount(&cluster).await;
    block_in_place(|| {
        let path = |name: String| cluster.scratch().join("mount/files").join(name);
        let files = Vec::from_iter((1..=60).map(|name| File::open(path(name.to_string())).unwrap()));
        let _output = File::options().write(true).open(path("out".into())).unwrap();
        await_silence(&requests);
        assert_eq!(cluster.json("status")["open_transactions"], 0);

        for expected in ["old1", "old12"] {
            cluster.sh(&format!("printf {} | pactfs write --append /files/7", expected.len() - 3));
            // Unlike a stat, a read asks the cluster nothing about the file's size.
            let mut read = [0; 9];
            eventually("the append is pushed", || files[6].read_at(&mut read, 0).unwrap() == expected.len());
            assert!(read.starts_with(expected.as_bytes()));
        }
        // Unless the mount hears the recall, this waits until the lease is broken.
        cluster.sh("printf new | pactfs write --append /files/out");
        let is_return = |it: &Request| matches!(it, Request::TendLeases { returned, .. } if !returned.is_empty());
        assert!(requests.lock().iter().any(is_return));
        await_silence(&requests);
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn opening_reading_and_closing_a_large_file_takes_one_request_besides_its_lookup() {
    const FILES: usize = 20;
    let Some(cluster) = block_in_place(|| cluster(&[])) else { return };
    cluster.put("/0", &random_bytes(5 << 20));
    cluster.sh(&format!("for n in $(seq {FILES}); do pactfs cp /0 /$n; done"));
    let (_mount, requests) = recorded_mount(&cluster).await;
    block_in_place(|| {
        let read = |name: usize| {
            let mut file = File::open(cluster.scratch().join(format!("mount/{name}"))).unwrap();
            file.read_exact(&mut vec![0; 100_000]).unwrap();
        };
        (1..=FILES).for_each(read);
        let count = |is_meant: fn(&PinRequest) -> bool| {
            requests.lock().iter().filter(|it| matches!(it, Request::Pins { request, .. } if is_meant(request))).count()
        };
        assert_eq!(count(|it| matches!(it, PinRequest::Open { .. })), FILES);
        // On a starved machine the tickets of an open can grow old.
        assert!(count(|it| matches!(it, PinRequest::Read { .. })) < FILES / 2);
        assert!(!requests.lock().iter().any(|it| matches!(it, Request::Execute(_))));
    });
}

#[test]
fn an_open_file_keeps_its_own_bytes_across_a_failover_and_nobody_elses() {
    const MIB: u64 = 1 << 20;
    let Some(cluster) = cluster(&[]) else { return };
    let (own, mounted) = (random_bytes(5 << 20), Mounted::new(&cluster, "mount"));
    let await_pinned = |bytes: u64| eventually("just so much is kept", || cluster.json("df")["pinned_bytes"] == bytes);
    cluster.put("/own", &own);
    cluster.put("/other", &random_bytes(1 << 20));
    let mut file = File::open(mounted.path("own")).unwrap();
    cluster.sh("pactfs rm /other /own");
    await_pinned(5 * MIB);

    cluster.kill(cluster.json("status")["coordinator"].as_str().unwrap()).unwrap();
    cluster.put("/later", &random_bytes(1 << 20));
    cluster.sh("pactfs rm /later");
    eventually("every client has been heard", || cluster.json("status")["clients_unheard"] == 0);
    await_pinned(5 * MIB);
    let mut read = Vec::new();
    file.read_to_end(&mut read).unwrap();
    assert!(read == own);
    drop(file);
    await_pinned(0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_asks_nothing_about_a_name_that_a_folder_of_its_own_lacks() {
    let Some(cluster) = block_in_place(|| cluster(&[])) else { return };
    let (config, requests) = (cluster.client_config().unwrap(), Requests::default());
    let network = Recording { sound: TlsNetwork::new(&config.credentials).unwrap(), requests: requests.clone() };
    let client = Client::new(Host::current(), Arc::new(network), &config.roster, Options::default());
    let (txn, folder) = (client.begin().await.unwrap(), cluster.scratch().join("mount"));
    fs::create_dir(&folder).unwrap();
    let mount = Mount::start(Scope::Transaction(Files::clone(&txn)), &folder).await.unwrap();
    mount.write_behind();
    block_in_place(|| {
        cluster.sh("mkdir mount/d; cd mount/d; touch made; ln made linked; ln -s made link; touch ../f; mv ../f moved");
        requests.lock().clear();
        let found = cluster
            .sh("cd mount/d; for name in made linked link moved absent{1..50}; do test ! -e $name || echo $name; done");
        assert_eq!(found, "made\nlinked\nlink\nmoved\n");
    });
    let asked = format!("{:?}", requests.lock());
    assert!(asked.contains("linked") && !asked.contains("absent"), "{asked}");
}
