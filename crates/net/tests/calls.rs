//! Calls over real sockets, and who is let in.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_host::{Frame, Host, Network, Task};
use pactfs_net::{Authority, Call, CallError, Channel, Reply, TlsNetwork, serve};
use pactfs_types::wire::Protocol;
use pactfs_types::{Identity, Role};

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
    Identity { role: Role::User, name: "ada".into(), groups: vec!["lab".into(), "staff".into()] }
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
