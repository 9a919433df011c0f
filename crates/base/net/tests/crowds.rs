//! A stranger with no key, who opens more sockets than a node will shake hands with at once.

use std::collections::VecDeque;
use std::io::{ErrorKind, Read};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use pactfs_host::Network;
use pactfs_net::{Authority, TlsNetwork};
use pactfs_types::{Identity, Role};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The first socket would time out after 30 s, so if it is closed sooner, its place was given to another.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn silent_sockets_make_way_for_a_peer() {
    let limit = getrlimit(Resource::Nofile).maximum;
    if limit.is_some_and(|limit| limit < 10_000) {
        return eprintln!("not checked: it takes 10,000 open files");
    }
    setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit }).unwrap();
    let authority = Authority::generate().unwrap();
    let network = |role| TlsNetwork::new(&authority.issue(&Identity::new(role, "name")).unwrap()).unwrap();
    let listener = network(Role::Namenode).listen("127.0.0.1:0").unwrap();
    let (began, mut crowd) = (Instant::now(), VecDeque::new());
    let mut first = TcpStream::connect(listener.addr()).unwrap();
    first.set_nonblocking(true).unwrap();
    while first.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
        if crowd.len() == 4500 {
            std::thread::sleep(Duration::from_millis(1));
            crowd.pop_front();
        }
        crowd.push_back(TcpStream::connect(listener.addr()).unwrap());
    }
    assert!(began.elapsed() < Duration::from_secs(30), "it kept its place to the end");
    network(Role::User).connect(&listener.addr()).await.unwrap();
}
