//! A mount whose connections break just before certain answers, so that it must ask again, as after a failover.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::BoxFuture;
use pactfs_client::{Client, Options};
use pactfs_host::{Connection, Frame, FrameReceiver, Host, Listener, Network};
use pactfs_mount::{Mount, Scope};
use pactfs_net::TlsNetwork;
use pactfs_types::Identity;
use tokio::task::block_in_place;

use super::cluster;

/// Every other answer that names this file is lost, beginning with the first.
const VICTIM: &str = "/victim";

struct Lossy<T> {
    sound: T,
    mentions: Arc<AtomicUsize>,
}

impl Network for Lossy<TlsNetwork> {
    fn identity(&self) -> &Identity {
        self.sound.identity()
    }

    fn connect(&self, addr: &str) -> BoxFuture<'static, io::Result<Connection>> {
        let (connecting, mentions) = (self.sound.connect(addr), self.mentions.clone());
        Box::pin(async {
            let Connection { peer, format, sender, receiver, detects_cuts } = connecting.await?;
            Ok(Connection {
                peer,
                format,
                sender,
                receiver: Box::new(Lossy { sound: receiver, mentions }),
                detects_cuts,
            })
        })
    }

    fn listen(&self, addr: &str) -> io::Result<Box<dyn Listener>> {
        self.sound.listen(addr)
    }
}

impl FrameReceiver for Lossy<Box<dyn FrameReceiver>> {
    fn receive(&mut self) -> BoxFuture<'_, Option<Frame>> {
        Box::pin(async {
            self.sound.receive().await.filter(|frame| {
                let names_victim = String::from_utf8_lossy(&frame.head).contains(VICTIM);
                !names_victim || self.mentions.fetch_add(1, Ordering::SeqCst) % 2 == 1
            })
        })
    }
}

/// Asked again about a commit that it has refused, a coordinator no longer knows why, and calls it a conflict.
#[tokio::test(flavor = "multi_thread")]
async fn writes_to_a_file_that_has_gone_are_stale_even_if_their_refusal_is_lost() {
    let Some(cluster) = block_in_place(|| cluster(&[])) else { return };
    let (config, mentions) = (cluster.client_config().unwrap(), Arc::new(AtomicUsize::new(0)));
    let network = Lossy { sound: TlsNetwork::new(&config.credentials).unwrap(), mentions: mentions.clone() };
    let client = Client::new(Host::current(), Arc::new(network), &config.roster, Options::default());
    cluster.sh(&format!("mkdir mount; pactfs put - {VICTIM}"));
    let _mount = Mount::start(Scope::Everyday(client), &cluster.scratch().join("mount")).await.unwrap();

    let script = format!("exec 3<> mount{VICTIM}; pactfs rm {VICTIM}; echo mine | cat >&3");
    block_in_place(|| cluster.try_sh(&script)).failed(1, "Stale file handle");
    assert!(mentions.load(Ordering::SeqCst) > 0, "no answer was lost");
}
