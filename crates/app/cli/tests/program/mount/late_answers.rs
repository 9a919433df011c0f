//! A mount that hears of its own commit only after somebody else has taken the file's name away.

use std::io;
use std::sync::Arc;

use futures::future::BoxFuture;
use pactfs_client::{Client, Options, TO_THE_END};
use pactfs_host::{Connection, Frame, FrameReceiver, Host, Listener, Network};
use pactfs_mount::{Mount, Scope};
use pactfs_net::TlsNetwork;
use pactfs_types::op::{Op, Removal, WriteAt};
use pactfs_types::{FsPath, Identity, Position};
use tokio::sync::Mutex;
use tokio::task::{JoinHandle, block_in_place};

use super::{cluster, python};
use crate::support::Cluster;

struct Rival {
    client: Client,
    /// It runs the operation as soon as that is due.
    plan: Mutex<Option<(Due, Op)>>,
    /// Whether it appends a byte at each chance until then.
    appends: bool,
}

/// When `/f` is so.
#[derive(Clone)]
enum Due {
    ChangedSince(Position),
    Holds(u8),
}

impl Rival {
    async fn strike_if_due(&self) {
        let mut plan = self.plan.lock().await;
        let Some((due, op)) = plan.clone() else { return };
        let is_due = match due {
            Due::ChangedSince(since) => self.client.stat(&path("/f")).await.unwrap().changed > since,
            Due::Holds(byte) => self.client.read_range(&path("/f"), 0, TO_THE_END).await.unwrap().contains(&byte),
        };
        if is_due {
            self.client.run(vec![op]).await.unwrap();
            *plan = None;
        } else if self.appends {
            let mut change = self.client.change().await.unwrap();
            change.write(&path("/f"), WriteAt::End, ".".into()).await.unwrap();
            change.apply().await.unwrap();
        }
    }
}

fn path(text: &str) -> FsPath {
    text.parse().unwrap()
}

/// Gives the rival its chance before every answer.
struct Late<T> {
    sound: T,
    rival: Arc<Rival>,
}

impl Network for Late<TlsNetwork> {
    fn identity(&self) -> &Identity {
        self.sound.identity()
    }

    fn connect(&self, addr: &str) -> BoxFuture<'static, io::Result<Connection>> {
        let (connecting, rival) = (self.sound.connect(addr), self.rival.clone());
        Box::pin(async {
            let sound = connecting.await?;
            Ok(Connection { receiver: Box::new(Late { sound: (sound.receiver, None), rival }), ..sound })
        })
    }

    fn listen(&self, addr: &str) -> io::Result<Box<dyn Listener>> {
        self.sound.listen(addr)
    }
}

/// The caller may give up at any await. That must not lose the frame, cut the rival's turn short, or give it another.
impl FrameReceiver for Late<(Box<dyn FrameReceiver>, Option<JoinHandle<Option<Frame>>>)> {
    fn receive(&mut self) -> BoxFuture<'_, Option<Frame>> {
        Box::pin(async {
            let ((receiver, turn), rival) = (&mut self.sound, self.rival.clone());
            if turn.is_none() {
                let frame = receiver.receive().await;
                *turn = Some(tokio::spawn(async move {
                    rival.strike_if_due().await;
                    frame
                }));
            }
            let frame = turn.as_mut()?.await;
            *turn = None;
            frame.ok()?
        })
    }
}

async fn mount_with_rival(cluster: &Cluster, appends: bool) -> (Mount, Arc<Rival>) {
    let config = cluster.client_config().unwrap();
    let client = Client::connect(&config, Options::default()).unwrap();
    let rival = Arc::new(Rival { client, plan: None.into(), appends });
    let network = Late { sound: TlsNetwork::new(&config.credentials).unwrap(), rival: rival.clone() };
    let client = Client::new(Host::current(), Arc::new(network), &config.roster, Options::default());
    cluster.sh("mkdir mount");
    (Mount::start(Scope::Everyday(client), &cluster.scratch().join("mount")).await.unwrap(), rival)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_append_lands_once_in_a_file_that_others_append_to_and_rename_and_is_read_nowhere_else() {
    let Some(cluster) = block_in_place(|| cluster(&["python3"])) else { return };
    let (_mount, rival) = mount_with_rival(&cluster, true).await;
    block_in_place(|| cluster.put("/f", b"old"));
    *rival.plan.lock().await = Some((Due::Holds(b'!'), Op::Rename { from: path("/f"), to: path("/g"), replace: true }));
    let program = "
        file = os.open('mount/f', os.O_RDWR | os.O_APPEND)
        before = os.pread(file, 1 << 20, 0)
        os.write(file, b'!')
        os.fsync(file)
        after = attempt(os.pread, file, 1 << 20, 0)
        assert after in (before + b'!', 'ESTALE')
        print((before if after == 'ESTALE' else after).decode(), end='')";
    let (before, saved) = block_in_place(|| (cluster.sh(&python(&cluster, program)), cluster.sh("pactfs cat /g")));
    assert!(saved.starts_with(&before) && saved.replace('.', "") == "old!", "{before}, and then {saved}");
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_keep_what_their_mount_has_committed_just_before_the_file_goes() {
    let Some(cluster) = block_in_place(|| cluster(&["python3"])) else { return };
    let (_mount, rival) = mount_with_rival(&cluster, false).await;
    let changes = [
        ("os.pwrite(file, b'NEW', 2)", "olNEW"),
        ("os.pwritev(file, [b'er'], 0, os.RWF_APPEND)", "older"),
        ("os.ftruncate(file, 2)", "ol"),
        ("pages = mmap.mmap(file, 3); pages[1:2] = b'd'; pages.flush()", "odd"),
        ("os.close(file); os.close(reader); file = reader = os.open('mount/f', os.O_RDWR | os.O_TRUNC)", ""),
    ];
    let rename = Op::Rename { from: path("/f"), to: path("/g"), replace: true };
    for op in [rename, Op::Remove { path: path("/f"), what: Removal::File }] {
        for (change, expected) in changes {
            block_in_place(|| cluster.put("/f", b"old"));
            let since = rival.client.stat(&path("/f")).await.unwrap().changed;
            *rival.plan.lock().await = Some((Due::ChangedSince(since), op.clone()));
            let program = format!(
                "
        file, reader = os.open('mount/f', os.O_RDWR), os.open('mount/f', os.O_RDONLY)
        {change}
        os.fsync(file)
        assert not os.path.exists('mount/f')
        print(os.pread(reader, 9, 0).decode(), os.fstat(reader).st_size)"
            );
            let said = block_in_place(|| cluster.sh(&python(&cluster, &program)));
            assert_eq!(said, format!("{expected} {}\n", expected.len()), "{change}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_that_has_missed_an_append_finds_no_hole_where_that_is() {
    let Some(cluster) = block_in_place(|| cluster(&["python3"])) else { return };
    let _mount = mount_with_rival(&cluster, false).await;
    for (change, last) in [("os.pwrite(file, b'!', 6)", "!"), ("os.ftruncate(file, 7)", "\0")] {
        block_in_place(|| cluster.put("/f", b"old"));
        let program = format!(
            "
        file = os.open('mount/f', os.O_RDWR)
        subprocess.run(['pactfs', 'write', '--append', '/f'], input=b'new', check=True)
        {change}
        print(os.pread(file, 9, 0).decode(), open('mount/f').read())"
        );
        assert_eq!(block_in_place(|| cluster.sh(&python(&cluster, &program))), format!("oldnew{last} oldnew{last}\n"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_one_whose_lease_was_broken_while_it_heard_nothing() {
    let Some(cluster) = block_in_place(|| cluster(&["python3"])) else { return };
    let (_mount, rival) = mount_with_rival(&cluster, false).await;
    block_in_place(|| cluster.put("/f", b"old"));
    let program = "
        file = os.open('mount/f', os.O_RDWR)
        os.mkdir('opened')
        while not os.path.exists('appended'):
            time.sleep(0.01)
        print(attempt(lambda: (os.pwrite(file, b'!', 6), os.fsync(file))), open('mount/f').read(), end='')";
    let scratch = cluster.scratch().to_owned();
    let delaying = tokio::spawn(async move {
        block_in_place(|| crate::support::eventually("it is open", || scratch.join("opened").exists()));
        // The mount gets no answer while this is held.
        let _plan = rival.plan.lock().await;
        let mut change = rival.client.change().await.unwrap();
        change.write(&path("/f"), WriteAt::End, "new".into()).await.unwrap();
        change.apply().await.unwrap();
        std::fs::create_dir(scratch.join("appended")).unwrap();
    });
    // Which it is depends on whether the mount hears of that before the write.
    let said = block_in_place(|| cluster.sh(&python(&cluster, program)));
    assert!(["ESTALE oldnew", "(1, None) oldnew!"].contains(&said.as_str()), "{said}");
    delaying.await.unwrap();
}
