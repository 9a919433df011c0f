//! A caller that is itself held up. This is a program of its own, since a hold-up postpones the whole process's
//! timeouts.

use std::sync::Arc;
use std::time::Duration;

use pactfs_host::{Host, Network};
use pactfs_net::{Authority, Call, CoordinatorLink, LinkError, Reply, TlsNetwork, serve};
use pactfs_types::config::{NamenodeAddress, Roster};
use pactfs_types::coordinator::{CoordinatorProtocol, Request, Response};
use pactfs_types::{Identity, Reign, Role};

#[tokio::test]
async fn a_caller_that_had_no_processor_time_does_not_give_up_on_a_healthy_coordinator() {
    let (host, authority) = (Host::current(), Authority::generate().unwrap());
    let network = |role| -> Arc<dyn Network> {
        Arc::new(TlsNetwork::new(&authority.issue(&Identity::new(role, "nn1")).unwrap()).unwrap())
    };
    let listener = network(Role::Namenode).listen("127.0.0.1:0").unwrap();
    let nn1 = NamenodeAddress { name: "nn1".parse().unwrap(), addr: listener.addr(), peer_addr: String::new() };
    let _server =
        serve(&host, listener, |_: Call<CoordinatorProtocol>| async { Reply::new(Ok(Response::Reigning(Reign(1)))) });
    let roster = Roster { namenodes: vec![nn1], arbiters: Vec::new(), schedulers: Vec::new() };
    let link = CoordinatorLink::new(&host, &network(Role::User), &roster);

    let call = link.call(&Request::Datanodes, host.now() + Duration::from_millis(100));
    let (answer, ()) = tokio::join!(biased; call, async { std::thread::sleep(Duration::from_secs(1)) });
    answer.unwrap();
}

#[tokio::test]
async fn a_short_call_is_not_drawn_out_for_minutes_by_hold_ups_that_go_on() {
    let (host, authority) = (Host::current(), Authority::generate().unwrap());
    let network: Arc<dyn Network> =
        Arc::new(TlsNetwork::new(&authority.issue(&Identity::new(Role::User, "ada")).unwrap()).unwrap());
    let nobody = Roster { namenodes: Vec::new(), arbiters: Vec::new(), schedulers: Vec::new() };
    let link = CoordinatorLink::new(&host, &network, &nobody);

    let hold_ups = async {
        for _ in 0..60 {
            let hold_up = async { std::thread::sleep(Duration::from_secs(1)) };
            tokio::join!(biased; host.sleep(Duration::from_millis(10)), hold_up);
        }
    };
    tokio::select! {
        biased;
        answer = link.call(&Request::Datanodes, host.now() + Duration::from_millis(100)) => {
            assert!(matches!(answer, Err(LinkError::NotSent(_))), "{answer:?}");
        }
        () = hold_ups => panic!("it is still waiting"),
    }
}
