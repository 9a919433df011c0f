//! A mount whose connections break just before certain answers, so that it must ask again, as after a failover.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use futures::future::BoxFuture;
use pactfs_client::{Client, Options};
use pactfs_host::{Connection, Frame, FrameReceiver, Host, Listener, Network};
use pactfs_mount::{Mount, ReadPath, Scope};
use pactfs_net::TlsNetwork;
use pactfs_types::Identity;
use tokio::task::block_in_place;

use super::cluster;
use crate::support::Cluster;

type IsLost = Arc<dyn Fn(&str) -> bool + Send + Sync>;

struct Lossy<T> {
    sound: T,
    is_lost: IsLost,
}

impl Network for Lossy<TlsNetwork> {
    fn identity(&self) -> &Identity {
        self.sound.identity()
    }

    fn connect(&self, addr: &str) -> BoxFuture<'static, io::Result<Connection>> {
        let (connecting, is_lost) = (self.sound.connect(addr), self.is_lost.clone());
        Box::pin(async {
            let Connection { peer, format, sender, receiver, detects_cuts } = connecting.await?;
            Ok(Connection {
                peer,
                format,
                sender,
                receiver: Box::new(Lossy { sound: receiver, is_lost }),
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
            self.sound.receive().await.filter(|frame| !(self.is_lost)(&String::from_utf8_lossy(&frame.head)))
        })
    }
}

/// Mounts on `mount`.
async fn mount_losing(cluster: &Cluster, is_lost: impl Fn(&str) -> bool + Send + Sync + 'static) -> Mount {
    let config = cluster.client_config().unwrap();
    let network = Lossy { sound: TlsNetwork::new(&config.credentials).unwrap(), is_lost: Arc::new(is_lost) };
    let client = Client::new(Host::current(), Arc::new(network), &config.roster, Options::default());
    cluster.sh("mkdir mount");
    Mount::start(Scope::Everyday(client), ReadPath::Direct, &cluster.scratch().join("mount")).await.unwrap()
}

/// Asked again about a commit that it has refused, a coordinator no longer knows why, and calls it a conflict.
#[tokio::test(flavor = "multi_thread")]
async fn writes_to_a_file_that_has_gone_are_stale_even_if_their_refusal_is_lost() {
    let Some(cluster) = block_in_place(|| cluster(&[])) else { return };
    const VICTIM: &str = "/victim";
    let mentions = Arc::new(AtomicUsize::new(0));
    cluster.sh(&format!("pactfs put - {VICTIM}"));
    // Every other answer that names the file is lost, beginning with the first.
    let counted = mentions.clone();
    let is_lost =
        move |answer: &str| answer.contains(VICTIM) && counted.fetch_add(1, Ordering::SeqCst).is_multiple_of(2);
    let _mount = mount_losing(&cluster, is_lost).await;

    let script = format!("exec 3<> mount{VICTIM}; pactfs rm {VICTIM}; echo mine | cat >&3");
    block_in_place(|| cluster.try_sh(&script)).failed(1, "Stale file handle");
    assert!(mentions.load(Ordering::SeqCst) > 0, "no answer was lost");
}

/// A commit's answers are not kept. The mount then asks what has the name, which by now may be another's file.
#[tokio::test(flavor = "multi_thread")]
async fn a_new_file_is_never_mistaken_for_the_one_that_replaced_it_while_its_answer_was_lost() {
    let Some(cluster) = block_in_place(|| cluster(&[])) else { return };
    // Only a stat holds an owner, and only the answer to a commit follows a lookup that found nothing.
    let (rival, was_missing) = (Mutex::new(cluster.command(["mv", "/theirs", "/new"])), AtomicBool::new(false));
    let _mount = mount_losing(&cluster, move |answer| {
        let is_lost = answer.contains("admin") && was_missing.swap(false, Ordering::SeqCst);
        was_missing.fetch_or(answer.contains("does not exist"), Ordering::SeqCst);
        if is_lost {
            block_in_place(|| rival.lock().unwrap().output().unwrap());
        }
        is_lost
    })
    .await;

    block_in_place(|| {
        cluster.sh("echo mine > mount/kept; echo theirs | pactfs put - /theirs");
        cluster.try_sh("exec 3> mount/new; echo mine | cat >&3").failed(1, "Stale file handle");
        assert_eq!(cluster.sh("pactfs cat /kept /new"), "mine\ntheirs\n");
    });
}
