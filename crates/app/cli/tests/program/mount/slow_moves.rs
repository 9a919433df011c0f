//! A mount whose move of a folder has to wait, as it does for the count of a large tree.

use std::io;
use std::sync::Arc;

use futures::future::BoxFuture;
use pactfs_client::{Client, Options};
use pactfs_host::{Connection, Frame, FrameSender, Host, Listener, Network};
use pactfs_mount::{Mount, Scope};
use pactfs_net::TlsNetwork;
use pactfs_types::Identity;
use tokio::sync::watch;
use tokio::task::block_in_place;

use super::cluster;

#[derive(Clone, Copy, PartialEq)]
enum Move {
    NotAsked,
    Held,
    LetGo,
}

/// Holds back every request that names both ends of the move.
struct Holding<T> {
    sound: T,
    stage: watch::Sender<Move>,
}

impl Network for Holding<TlsNetwork> {
    fn identity(&self) -> &Identity {
        self.sound.identity()
    }

    fn connect(&self, addr: &str) -> BoxFuture<'static, io::Result<Connection>> {
        let (connecting, stage) = (self.sound.connect(addr), self.stage.clone());
        Box::pin(async {
            let sound = connecting.await?;
            Ok(Connection { sender: Arc::new(Holding { sound: sound.sender, stage }), ..sound })
        })
    }

    fn listen(&self, addr: &str) -> io::Result<Box<dyn Listener>> {
        self.sound.listen(addr)
    }
}

impl FrameSender for Holding<Arc<dyn FrameSender>> {
    fn send(&self, frame: Frame) {
        let names = |path| String::from_utf8_lossy(&frame.head).contains(path);
        if !names("/from/tree") || !names("/to/tree") || *self.stage.borrow() == Move::LetGo {
            return self.sound.send(frame);
        }
        self.stage.send_replace(Move::Held);
        let (sound, mut stage) = (self.sound.clone(), self.stage.subscribe());
        tokio::spawn(async move {
            _ = stage.wait_for(|&stage| stage == Move::LetGo).await;
            sound.send(frame);
        });
    }

    fn has_room(&self) -> bool {
        self.sound.has_room()
    }

    fn room(&self) -> BoxFuture<'_, ()> {
        self.sound.room()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_that_waits_holds_up_no_call_outside_its_tree() {
    let Some(cluster) = block_in_place(|| cluster(&[])) else { return };
    let (config, stage) = (cluster.client_config().unwrap(), watch::Sender::new(Move::NotAsked));
    let network = Holding { sound: TlsNetwork::new(&config.credentials).unwrap(), stage: stage.clone() };
    let client = Client::new(Host::current(), Arc::new(network), &config.roster, Options::default());
    cluster.sh("mkdir mount; pactfs mkdir -p /from/tree /to /else");
    let top = cluster.scratch().join("mount");
    let _mount = Mount::start(Scope::Everyday(client), &top).await.unwrap();

    let mut moving =
        tokio::process::Command::new("mv").args(["from/tree", "to/tree"].map(|it| top.join(it))).spawn().unwrap();
    stage.subscribe().wait_for(|&stage| stage == Move::Held).await.unwrap();
    let said = block_in_place(|| cluster.sh("cd mount/else; mkdir a; echo hi > a/f; mv a b; ls b; cat b/f"));
    stage.send_replace(Move::LetGo);
    assert_eq!(said, "f\nhi\n");
    assert!(moving.wait().await.unwrap().success(), "the others waited until the move had timed out");
}
