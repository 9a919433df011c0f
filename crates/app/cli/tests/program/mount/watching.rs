//! What a mount asks the coordinator by itself, about the sizes of its open files.

use std::io;
use std::sync::Arc;

use futures::future::BoxFuture;
use pactfs_client::{Client, Options};
use pactfs_host::{Connection, Frame, FrameReceiver, Host, Listener, Network};
use pactfs_mount::{Mount, Scope};
use pactfs_net::TlsNetwork;
use pactfs_types::coordinator::{Refusal, Response};
use pactfs_types::op::Op;
use pactfs_types::{Identity, Role, wire};
use tokio::sync::watch;
use tokio::task::block_in_place;

use super::{cluster, python};

#[derive(Default)]
struct Seen {
    has_dialed_datanode: bool,
    may_reach_datanodes: bool,
    /// How many files the last query was about.
    asked_about: usize,
}

struct Watched<T> {
    sound: T,
    seen: watch::Sender<Seen>,
}

impl Network for Watched<TlsNetwork> {
    fn identity(&self) -> &Identity {
        self.sound.identity()
    }

    fn connect(&self, addr: &str) -> BoxFuture<'static, io::Result<Connection>> {
        let (connecting, seen) = (self.sound.connect(addr), self.seen.clone());
        Box::pin(async {
            let connection = connecting.await?;
            if connection.peer.role != Role::Datanode {
                return Ok(Connection {
                    receiver: Box::new(Watched { sound: connection.receiver, seen }),
                    ..connection
                });
            }
            seen.send_modify(|seen| seen.has_dialed_datanode = true);
            _ = seen.subscribe().wait_for(|seen| seen.may_reach_datanodes).await;
            Ok(connection)
        })
    }

    fn listen(&self, addr: &str) -> io::Result<Box<dyn Listener>> {
        self.sound.listen(addr)
    }
}

impl FrameReceiver for Watched<Box<dyn FrameReceiver>> {
    fn receive(&mut self) -> BoxFuture<'_, Option<Frame>> {
        Box::pin(async {
            let frame = self.sound.receive().await?;
            if let Ok(Ok(Response::Results(results))) = wire::decode::<Result<Response, Refusal>>(&frame.head) {
                self.seen.send_modify(|seen| seen.asked_about = results.len());
            }
            Some(frame)
        })
    }
}

/// The answers could tell nothing new, and on a slow link those that the commit needs would wait behind them.
#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_known_to_have_grown_is_not_asked_about_while_it_commits() {
    let Some(cluster) = block_in_place(|| cluster(&["python3"])) else { return };
    let (config, seen) = (cluster.client_config().unwrap(), watch::Sender::<Seen>::default());
    let network = Watched { sound: TlsNetwork::new(&config.credentials).unwrap(), seen: seen.clone() };
    let client = Client::new(Host::current(), Arc::new(network), &config.roster, Options::default());
    block_in_place(|| cluster.sh("mkdir mount"));
    let _mount = Mount::start(Scope::Everyday(client), &cluster.scratch().join("mount")).await.unwrap();
    let other = Client::connect(&config, Options::default()).unwrap();
    let growing = tokio::spawn(async move {
        let mut news = seen.subscribe();
        news.wait_for(|seen| seen.has_dialed_datanode && seen.asked_about == 3).await.unwrap();
        other.run(vec![Op::Truncate { path: "/f".parse().unwrap(), size: 2 }]).await.unwrap();
        news.wait_for(|seen| seen.asked_about == 2).await.unwrap();
        seen.send_modify(|seen| seen.may_reach_datanodes = true);
    });
    let program = "
        files = [os.open(f'mount/{name}', os.O_WRONLY | os.O_CREAT | os.O_APPEND) for name in 'fgh']
        os.write(files[0], b'!')
        os.fsync(files[0])";
    block_in_place(|| cluster.sh(&python(&cluster, program)));
    growing.await.unwrap();
    assert_eq!(block_in_place(|| cluster.sh("pactfs cat /f")), "\0\0!");
}
