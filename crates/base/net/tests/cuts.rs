//! A cut network, which must cost a connection, and a slow peer, which must not.

use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use pactfs_host::{Connection, Frame, Host, Listener, Network};
use pactfs_net::{Authority, CallError, Channel, TlsNetwork};
use pactfs_types::wire::Protocol;
use pactfs_types::{Identity, Role};

const LONG: Duration = Duration::from_secs(60);

struct Ping;

impl Protocol for Ping {
    type Request = ();
    type Response = ();
}

/// A channel that has been used once, and the server's end of it.
struct Pair {
    channel: Channel<Ping>,
    listener: Box<dyn Listener>,
    served: Connection,
}

impl Pair {
    async fn new() -> Self {
        let authority = Authority::generate().unwrap();
        let credentials = authority.issue(&Identity::new(Role::Datanode, "dn1")).unwrap();
        let network: Arc<dyn Network> = Arc::new(TlsNetwork::new(&credentials).unwrap());
        let mut listener = network.listen("127.0.0.1:0").unwrap();
        let channel = Channel::new(&Host::current(), &network, listener.addr(), Role::Datanode);
        let served = call_on_a_new_connection(&channel, &mut *listener).await;
        Self { channel, listener, served }
    }

    /// Drops the packets whose `port`, "sport" or "dport", is the server's.
    fn cut(&self, port: &str) {
        let addr = self.listener.addr();
        sh(&format!("nft add rule ip cut input tcp {port} {} drop", addr.rsplit_once(':').unwrap().1));
    }
}

async fn call_on_a_new_connection(channel: &Channel<Ping>, listener: &mut dyn Listener) -> Connection {
    let serve = async {
        let mut served = listener.accept().await;
        answer_one(&mut served).await;
        served
    };
    let (answer, served) = tokio::join!(channel.call(&(), LONG), tokio::time::timeout(LONG, serve));
    answer.unwrap();
    served.unwrap()
}

async fn answer_one(served: &mut Connection) {
    loop {
        let frame = served.receiver.receive().await.expect("the connection is open");
        if frame.withdrawn().is_none() {
            return served.sender.send(Frame { call: frame.call, ..Frame::default() });
        }
    }
}

fn sh(script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success(), "{script}");
}

/// `ss` gives the time to the next probe, which is in milliseconds if there is one each second.
fn has_probe_due() -> bool {
    let sockets = Command::new("ss").args(["-Hto", "state", "established"]).output().unwrap().stdout;
    let sockets = String::from_utf8(sockets).unwrap();
    assert_eq!(sockets.lines().count(), 2, "{sockets}");
    sockets.contains("ms,")
}

/// Moves this thread, and so the test and what it starts, to a network of its own.
fn enter_own_network() -> bool {
    let has_tools = Command::new("sh").args(["-c", "command -v ip && command -v nft"]).output().unwrap();
    // SAFETY: it changes only which network this thread's later sockets are in.
    if !has_tools.status.success() || unsafe { libc::unshare(libc::CLONE_NEWNET) } != 0 {
        assert!(std::env::var_os("CI").is_none_or(|it| it != "true"), "in CI this test must run");
        eprintln!("skipped: cutting a network needs root, ip and nft");
        return false;
    }
    sh("ip link set lo up; nft add table ip cut; nft 'add chain ip cut input { type filter hook input priority 0; }'");
    true
}

/// No call here ever times out, just as none did in the client that was stuck: it had always moved on to another node.
#[tokio::test]
async fn a_connection_is_replaced_whichever_way_it_is_cut_and_whatever_it_was_doing() {
    if !enter_own_network() {
        return;
    }
    let cases = [("dport", true), ("sport", true), ("dport", false), ("sport", false)];
    let cut_off = cases.map(|(port, is_sending)| async move {
        let mut pair = Pair::new().await;
        if is_sending {
            pair.cut(port);
            let answer = pair.channel.call_with_body(&(), vec![0; 4 << 20].into(), LONG).await;
            assert_eq!(answer, Err(CallError::Closed), "sending, with {port} cut");
        } else {
            let cut_once_acknowledged = async {
                tokio::time::sleep(Duration::from_millis(300)).await;
                pair.cut(port);
            };
            let answer = tokio::join!(pair.channel.call(&(), LONG), cut_once_acknowledged).0;
            assert_eq!(answer, Err(CallError::Closed), "waiting, with {port} cut");
            answer_one(&mut pair.served).await;
        }
        pair
    });
    let pairs = join_all(cut_off).await;
    sh("nft flush chain ip cut input");
    for mut pair in pairs {
        call_on_a_new_connection(&pair.channel, &mut *pair.listener).await;
    }
}

#[tokio::test]
async fn a_peer_that_reads_nothing_keeps_its_connection() {
    // The larger request fills the peer's window.
    let outwait = [0, 32 << 20].map(|bytes| async move {
        let Pair { channel, mut served, .. } = Pair::new().await;
        let answer = channel.call_with_body(&(), Bytes::from(vec![0; bytes]), Duration::from_secs(6)).await;
        assert_eq!(answer, Err(CallError::TimedOut));
        let catch_up = async {
            answer_one(&mut served).await;
            answer_one(&mut served).await;
        };
        tokio::join!(channel.call(&(), LONG), catch_up).0.unwrap();
    });
    join_all(outwait).await;
}

#[tokio::test]
async fn a_connection_at_rest_sends_no_probes_and_still_finds_a_cut_once_it_waits() {
    if !enter_own_network() {
        return;
    }
    let mut pair = Pair::new().await;
    let rests = async {
        while has_probe_due() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(14), rests).await.unwrap();

    let channel = pair.channel.clone();
    let cut_once_received = async {
        pair.served.receiver.receive().await.unwrap();
        tokio::time::sleep(Duration::from_millis(300)).await;
        pair.cut("sport");
    };
    assert_eq!(tokio::join!(channel.call(&(), LONG / 2), cut_once_received).0, Err(CallError::Closed));
}

#[tokio::test]
async fn a_long_poll_sends_no_probes_and_finds_a_cut_once_it_is_urgent() {
    if !enter_own_network() {
        return;
    }
    let pair = Pair::new().await;
    let rests_and_is_cut = async {
        while has_probe_due() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        // Long enough for the detector to stop its timer.
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert!(!has_probe_due());
        pair.cut("sport");
    };
    assert_eq!(pair.channel.long_poll(&(), LONG, rests_and_is_cut).await, Err(CallError::Closed));
}

#[tokio::test]
async fn a_request_and_its_answer_take_one_segment_each_and_ready_requests_share_one() {
    if !enter_own_network() {
        return;
    }
    let data_segments = || {
        let sockets = Command::new("ss").args(["-Hti", "state", "established"]).output().unwrap().stdout;
        let count = |word: &str| word.strip_prefix("data_segs_out:")?.parse::<u32>().ok();
        String::from_utf8(sockets).unwrap().split_whitespace().filter_map(count).sum::<u32>()
    };
    let Pair { channel, mut served, .. } = Pair::new().await;
    let before = data_segments();
    for _ in 0..100 {
        tokio::join!(channel.call_with_body(&(), vec![0; 1000].into(), LONG), answer_one(&mut served)).0.unwrap();
    }
    // A busy machine may send a few again.
    assert!((200..220).contains(&(data_segments() - before)));

    let before = data_segments();
    let answering = async {
        for _ in 0..20 {
            answer_one(&mut served).await;
        }
    };
    tokio::join!(join_all((0..20).map(|_| channel.call(&(), LONG))), answering);
    assert!(data_segments() - before < 10);
}

#[tokio::test]
async fn only_as_many_idle_connections_are_kept_as_the_process_has_asked_for() {
    pactfs_net::keep_idle_connections(1);
    let pairs = [Pair::new().await, Pair::new().await];
    let open = || pairs.iter().filter(|pair| pair.channel.is_dialed()).count();
    while open() == 2 {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(open(), 1);
}
