//! Calls over real sockets, and who is let in.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_host::{Frame, Host, Network, Task};
use pactfs_net::{Authority, Call, CallError, Channel, CoordinatorLink, Reply, TlsNetwork, serve};
use pactfs_types::config::{NamenodeAddress, Roster};
use pactfs_types::coordinator::{CoordinatorProtocol, Renewal, Request, Response};
use pactfs_types::wire::Protocol;
use pactfs_types::{Identity, KeyGeneration, Reign, Role, SessionId};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, copy_bidirectional, copy_bidirectional_with_sizes};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

const LONG: Duration = Duration::from_secs(60);

/// Answers with the caller's identity and body; never, if asked to hang.
struct Echo;

impl Protocol for Echo {
    type Request = bool;
    type Response = Identity;
}

fn network(authority: &Authority, identity: &Identity) -> Arc<dyn Network> {
    Arc::new(TlsNetwork::new(&authority.issue(identity).unwrap()).unwrap())
}

fn echo(authority: &Authority, role: Role) -> (String, Task) {
    let listener = network(authority, &Identity::new(role, "server")).listen("127.0.0.1:0").unwrap();
    let addr = listener.addr();
    let server = serve(&Host::current(), listener, |call: Call<Echo>| async move {
        if call.request {
            std::future::pending::<()>().await;
        }
        Reply::with_body((*call.peer).clone(), call.body)
    });
    (addr, server)
}

fn ada() -> Identity {
    let generation = KeyGeneration { reign: Reign(7), number: 2 };
    Identity { generation, list_generation: Some(0), ..Identity::new(Role::User, "ada") }
}

fn channel(authority: &Authority, addr: &str) -> Channel<Echo> {
    Channel::new(&Host::current(), &network(authority, &ada()), addr, Role::Datanode)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_calls_get_their_own_answers() {
    let authority = Authority::generate().unwrap();
    let (addr, _server) = echo(&authority, Role::Datanode);
    let channel = &channel(&authority, &addr);
    futures::future::join_all((0..200).map(|n| async move {
        let body = Bytes::from(vec![n as u8; n * 5000]);
        assert_eq!(channel.call_with_body(&false, body.clone(), LONG).await, Ok((ada(), body)));
    }))
    .await;
}

/// Nothing follows a frame here, so a reader that waited for more bytes than it lacks would wait for ever.
#[tokio::test]
async fn large_frames_that_trickle_in_are_received_to_their_last_byte() {
    let authority = Authority::generate().unwrap();
    let ((addr, _server), relay) = (echo(&authority, Role::Datanode), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let channel = channel(&authority, &relay.local_addr().unwrap().to_string());
    tokio::spawn(async move {
        let (mut caller, mut server) = (relay.accept().await?.0, TcpStream::connect(addr).await?);
        caller.set_nodelay(true).and(server.set_nodelay(true))?;
        copy_bidirectional_with_sizes(&mut caller, &mut server, 300, 300).await
    });
    for bytes in (60_000..700_000).step_by(30_011) {
        let body = Bytes::from(vec![bytes as u8; bytes]);
        assert_eq!(channel.call_with_body(&false, body.clone(), LONG).await, Ok((ada(), body)));
    }
}

#[tokio::test]
async fn a_closed_connection_fails_its_calls_at_once() {
    let authority = Authority::generate().unwrap();
    let (addr, server) = echo(&authority, Role::Datanode);
    let channel = channel(&authority, &addr);
    let stop = async {
        channel.call(&false, LONG).await.unwrap();
        drop(server);
    };
    assert_eq!(tokio::join!(channel.call(&true, LONG), stop).0, Err(CallError::Closed));
}

#[tokio::test]
async fn strangers_and_impostors_are_refused() {
    let (ours, theirs) = (Authority::generate().unwrap(), Authority::generate().unwrap());
    for (servers, role) in [(&theirs, Role::Datanode), (&ours, Role::Worker), (&ours, Role::User)] {
        let (addr, _server) = echo(servers, role);
        let answer = channel(&ours, &addr).call(&false, LONG).await;
        assert!(matches!(answer, Err(CallError::Unreachable(_))), "{answer:?}");
    }
}

#[tokio::test]
async fn a_malformed_request_ends_only_its_own_connection() {
    let authority = Authority::generate().unwrap();
    let (addr, _server) = echo(&authority, Role::Datanode);
    let mut raw = network(&authority, &ada()).connect(&addr).await.unwrap();
    raw.sender.send(Frame { call: 1, head: Bytes::from_static(&[7]), body: Bytes::new() });
    assert!(raw.receiver.receive().await.is_none());
    channel(&authority, &addr).call(&false, LONG).await.unwrap();
}

/// On a crowded machine, probes that timed out had slow handshakes begun again and again, which made them slower.
#[tokio::test]
async fn a_call_that_times_out_leaves_a_slow_handshake_to_the_others() {
    let authority = Authority::generate().unwrap();
    let (addr, _server) = echo(&authority, Role::Datanode);
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let channel = channel(&authority, &relay.local_addr().unwrap().to_string());
    let relay_after_a_timeout = async {
        assert_eq!(channel.call(&false, Duration::from_millis(2100)).await, Err(CallError::TimedOut));
        let (mut caller, mut server) = (relay.accept().await.unwrap().0, TcpStream::connect(addr).await.unwrap());
        tokio::spawn(async move { copy_bidirectional(&mut caller, &mut server).await });
    };
    assert_eq!(tokio::join!(channel.call(&false, LONG), relay_after_a_timeout).0, Ok(ada()));
}

/// A probe that waited behind a long transfer used to close their connection, on which nothing had been answered.
#[tokio::test]
async fn a_call_that_times_out_leaves_a_slow_transfer_alone() {
    let authority = Authority::generate().unwrap();
    let (addr, _server) = echo(&authority, Role::Datanode);
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let network: Arc<dyn Network> =
        Arc::new(TlsNetwork::new(&authority.issue(&ada()).unwrap()).unwrap().outwaiting_cuts());
    let relayed = relay.local_addr().unwrap().to_string();
    let channel = Channel::<Echo>::new(&Host::current(), &network, relayed, Role::Datanode);
    let (speed_up, mut is_fast) = mpsc::channel::<()>(1);
    tokio::spawn(async move {
        let (mut from_caller, mut to_caller) = relay.accept().await?.0.into_split();
        let (mut from_server, mut to_server) = TcpStream::connect(addr).await?.into_split();
        tokio::spawn(async move { copy(&mut from_server, &mut to_caller).await });
        let mut piece = [0; 4096];
        while let bytes @ 1.. = from_caller.read(&mut piece).await? {
            to_server.write_all(&piece[..bytes]).await?;
            _ = tokio::time::timeout(Duration::from_millis(50), is_fast.recv()).await;
        }
        std::io::Result::Ok(())
    });
    let probe = async {
        while !channel.is_slow() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        assert_eq!(channel.call(&false, Duration::from_millis(2100)).await, Err(CallError::TimedOut));
        drop(speed_up);
    };
    let transfer = channel.call_with_body(&false, vec![7; 4 << 20].into(), LONG);
    assert_eq!(tokio::join!(transfer, probe).0.map(|(_, body)| body.len()), Ok(4 << 20));
}

/// The kernel is told not to wake the reader of a large frame for less than half a MiB, which a slow link may never bring.
#[tokio::test]
async fn a_sender_hears_of_a_slow_frames_progress_long_before_half_a_mebibyte_has_arrived() {
    let authority = Authority::generate().unwrap();
    let ((addr, _server), relay) = (echo(&authority, Role::Datanode), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let channel = channel(&authority, &relay.local_addr().unwrap().to_string());
    tokio::spawn(async move {
        let (mut from_caller, mut to_caller) = relay.accept().await?.0.into_split();
        let (mut from_server, mut to_server) = TcpStream::connect(addr).await?.into_split();
        tokio::spawn(async move { copy(&mut from_server, &mut to_caller).await });
        let mut piece = [0; 4096];
        for _ in 0..100 {
            let bytes = from_caller.read(&mut piece).await?;
            to_server.write_all(&piece[..bytes]).await?;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        std::future::pending::<std::io::Result<()>>().await
    });
    let is_heard = async {
        while !channel.is_slow() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        answer = channel.call_with_body(&false, vec![7; 4 << 20].into(), LONG) => panic!("{:?}", answer.map(drop)),
        () = is_heard => {}
    }
}

/// A session once expired on a crowded machine while its client read an answer of 24 MiB.
#[tokio::test]
async fn a_renewal_shares_its_connection_with_no_other_call() {
    let (authority, host) = (Authority::generate().unwrap(), Host::current());
    let listener = network(&authority, &Identity::new(Role::Namenode, "nn1")).listen("127.0.0.1:0").unwrap();
    let nn1 = NamenodeAddress { name: "nn1".parse().unwrap(), addr: listener.addr(), peer_addr: String::new() };
    let (note, served_on) = std::sync::mpsc::channel();
    let _server = serve(&host, listener, move |call: Call<CoordinatorProtocol>| {
        // Each connection has a task of its own.
        if !matches!(call.request, Request::AwaitReign { .. }) {
            note.send((matches!(call.request, Request::Renew(_)), tokio::task::id())).unwrap();
        }
        async { Reply::new(Ok(Response::Reigning(Reign(1)))) }
    });
    let roster = Roster { namenodes: vec![nn1], arbiters: Vec::new(), schedulers: Vec::new() };
    let link = CoordinatorLink::new(&host, &network(&authority, &ada()), &roster);
    let renewal = Renewal {
        session: SessionId(1),
        reign: Reign(1),
        next_seq: 0,
        open: Vec::new(),
        warrants: Vec::new(),
        watched: Vec::new(),
    };
    for request in [Request::Datanodes, Request::Renew(renewal)] {
        link.call(&request, host.now() + LONG).await.unwrap();
    }
    let (renewals, others): (Vec<_>, Vec<_>) = served_on.try_iter().partition(|&(is_renewal, _)| is_renewal);
    assert!(renewals.iter().all(|(_, task)| others.iter().all(|(_, other)| other != task)));
}

#[tokio::test]
async fn a_server_learns_that_a_call_was_given_up_and_of_no_other() {
    let authority = Authority::generate().unwrap();
    let listener = network(&authority, &Identity::new(Role::Datanode, "server")).listen("127.0.0.1:0").unwrap();
    let (channel, (note, mut callers)) = (channel(&authority, &listener.addr()), mpsc::unbounded_channel());
    let _server = serve(&Host::current(), listener, move |call: Call<Echo>| {
        note.send(call.connection).unwrap();
        async move { if call.request { std::future::pending().await } else { Reply::new(ada()) } }
    });
    let mut begun = Vec::new();
    for _ in 0..2 {
        let channel = channel.clone();
        begun.push((tokio::spawn(async move { channel.call(&true, LONG).await }), callers.recv().await.unwrap()));
    }
    let (given_up, its_caller) = begun.pop().unwrap();
    given_up.abort();
    assert!(given_up.await.unwrap_err().is_cancelled());
    channel.call(&false, LONG).await.unwrap();
    assert!(its_caller.has_gone() && !begun[0].1.has_gone());
}

#[tokio::test]
async fn vital_calls_are_served_while_the_ordinary_threads_do_nothing_at_all() {
    let authority = Authority::generate().unwrap();
    let stalled = Box::leak(Box::new(tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()));
    let credentials = authority.issue(&Identity::new(Role::Datanode, "server")).unwrap();
    let server = TlsNetwork::on_tokio(&credentials, stalled.handle().clone()).unwrap();
    let [_ordinary, listener] = server.listen_in_lanes("127.0.0.1:0", &tokio::runtime::Handle::current()).unwrap();
    let ordinary = channel(&authority, &listener.addr());
    let lane = pactfs_net::vital(&network(&authority, &ada()));
    let vital = Channel::<Echo>::new(&Host::current(), &lane, listener.addr(), Role::Datanode);
    let _server = serve(&Host::current(), listener, |_: Call<Echo>| async { Reply::new(ada()) });
    assert_eq!(ordinary.call(&false, Duration::from_millis(100)).await, Err(CallError::TimedOut));
    assert_eq!(vital.call(&false, LONG).await, Ok(ada()));
}
