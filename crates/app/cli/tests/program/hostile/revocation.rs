//! Keys that were good once: on connections that they opened then, and after the nodes have restarted.

use std::io::{Read, Write};

use pactfs_job_api::protocol::{self as jobs, Scheduling};
use pactfs_net::CallError;
use pactfs_types::ErrorKind;
use pactfs_types::coordinator::Outcome;

use super::*;
use crate::support::eventually;

#[track_caller]
fn assert_revoked<T: std::fmt::Debug>(answer: Result<T, Refusal>) {
    assert!(matches!(&answer, Err(Refusal::Failed(error)) if error.is_revocation()), "{answer:?}");
}

/// Waits until every node turns the pass away.
fn await_refusal_everywhere(cluster: &Cluster, pass: &str) {
    for node in cluster.ps() {
        eventually(&format!("{} refuses the pass", node.name), || {
            let (mut stream, mut answer) = (std::net::TcpStream::connect(&node.addr).unwrap(), String::new());
            write!(stream, "GET /metrics HTTP/1.1\r\nauthorization: Bearer {pass}\r\n\r\n").unwrap();
            _ = stream.read_to_string(&mut answer);
            answer.starts_with("HTTP/1.1 401") && answer.contains("revoked")
        });
    }
}

#[tokio::test]
async fn a_revoked_user_is_refused_by_every_node_and_stays_so_when_the_name_has_a_new_key() {
    let target = Target::with_jobs();
    let (cluster, eve) = (&target.cluster, target.peer(Role::User, "eve"));
    cluster.add_user("eve", "lab");
    let pass = cluster.json("--cluster eve.toml dashboard")["pass"].as_str().unwrap().to_owned();
    let txn = eve.begin().await;
    let ticket = eve.ticket(txn).await;
    let receipts = eve.store(&ticket, b"late").await;
    let scheduler = target.channel::<Scheduling>(&eve.network, "sched1");
    scheduler.call(&jobs::Request::Overview, LONG).await.unwrap().unwrap();
    let mut open = eve.network.connect(&cluster.node("dn1").unwrap().addr).await.unwrap();

    cluster.sh("pactfs user revoke eve");
    assert_revoked(eve.commit(txn, write_first_block("/late", 4), receipts).await);
    let outcome = target.peer(Role::Admin, "admin").ask(Request::Outcome { txn }).await;
    assert!(matches!(outcome, Ok(Response::Outcome(Outcome::Aborted))), "{outcome:?}");
    assert!(tokio::time::timeout(LONG, open.receiver.receive()).await.expect("the datanode hangs up").is_none());
    await_refusal_everywhere(cluster, &pass);
    let answer = scheduler.call(&jobs::Request::Overview, LONG).await.unwrap();
    assert!(matches!(&answer, Err(jobs::Refusal::Failed(error)) if error.is_revocation()), "{answer:?}");

    cluster.sh("pactfs user add eve --out new.toml; echo new | pactfs --cluster new.toml put - /new");
    assert_eq!(cluster.json("user list"), serde_json::json!([{"name": "eve", "groups": [], "revoked": false}]));
    cluster.sh("pactfs cluster down --dir cluster; pactfs cluster up --dir cluster");
    cluster.try_sh("pactfs --cluster eve.toml cat /new").failed(1, "revoked");
    let datanode = target.channel::<DatanodeProtocol>(&eve.network, &ticket.claim.datanodes[0]);
    assert_eq!(datanode.call(&datanode::Request::SignAgain(ticket), LONG).await.unwrap_err(), CallError::Closed);
    await_refusal_everywhere(cluster, &pass);
    cluster.try_sh("pactfs --cluster eve.toml status").failed(1, "pactfs: the key of eve has been revoked");
    assert_eq!(cluster.sh("pactfs --cluster new.toml cat /new"), "new\n");
}

#[tokio::test]
async fn revoked_nodes_are_cut_off_while_they_run_and_the_cluster_goes_on() {
    let target = Target::with(ClusterShape { schedulers: 2, workers: 2, slots: Some(1), ..small() });
    let cluster = &target.cluster;
    let before = cluster.json("status");
    let [coordinator, arbiter, scheduler] =
        ["coordinator", "arbiter", "scheduler"].map(|it| before[it].as_str().unwrap());
    for node in ["dn1", "worker1", scheduler, arbiter, coordinator] {
        cluster.sh(&format!("pactfs node revoke {node}"));
    }
    eventually("the cluster does without them", || {
        let status = cluster.json("status");
        let is_other = |office: &str, revoked| status[office].as_str().is_some_and(|holder| holder != revoked);
        is_other("coordinator", coordinator)
            && is_other("arbiter", arbiter)
            && is_other("scheduler", scheduler)
            && status["members"].as_array().unwrap().len() == 2
            && status["datanodes"]["live"] == 3
            && status["workers"]["live"] == 1
    });
    cluster.try_sh("pactfs node revoke worker7").failed(1, "never had");
    let successor = cluster.json("status")["coordinator"].as_str().unwrap().to_owned();
    cluster.try_sh(&format!("pactfs node revoke {successor}")).failed(1, "fewer than 2 namenodes");

    let thief = target.peer(Role::Scheduler, scheduler);
    let namenode = target.channel::<CoordinatorProtocol>(&thief.network, &successor);
    assert_revoked(
        namenode.call(&Request::OpenSession { as_user: None, host: None, first: None }, LONG).await.unwrap(),
    );
    let thief = target.peer(Role::Datanode, "dn1");
    let datanode = target.channel::<DatanodeProtocol>(&thief.network, "dn2");
    assert_eq!(datanode.call(&datanode::Request::Get(Vec::new()), LONG).await.unwrap_err(), CallError::Closed);
    cluster.sh("pactfs cat /kept/f | pactfs put - /kept/again");
}

#[tokio::test]
async fn a_mounts_key_acts_for_registered_users_with_the_groups_that_they_have_now() {
    let cluster = Cluster::new();
    cluster.add_user("ada", "staff");
    cluster.sh("echo data | pactfs put - /lab; pactfs chown admin:lab /lab; pactfs chmod 660 /lab");
    cluster.sh("pactfs node add --dir cluster mount login");
    let config = pactfs_client::ClientConfig::load(cluster.dir().join("nodes/login.toml")).unwrap();
    let machine = pactfs_client::Client::connect(&config, Default::default()).unwrap();
    let (ada, lab) = (machine.acting_as("ada"), path("/lab"));
    let root = pactfs_types::User { name: "admin".into(), groups: Vec::new(), superuser: true };
    for stranger in [machine.clone(), machine.acting_as("admin"), machine.acting_as("bob"), machine.acting_for(root)] {
        assert_eq!(stranger.stat(&lab).await.unwrap_err().kind, ErrorKind::Denied);
    }

    let before_joining = ada.begin_now().await.unwrap();
    assert_eq!(before_joining.read(&lab).await.unwrap_err().kind, ErrorKind::Denied);
    cluster.sh("pactfs user set ada --group staff --group lab; pactfs --cluster ada.toml cat /lab");
    let as_member = loop {
        let txn = ada.begin().await.unwrap();
        match txn.read(&lab).await {
            Ok(_) => break txn,
            Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
        }
    };
    before_joining.commit().await.expect("joining a group aborts nothing");

    cluster.sh("pactfs user set ada --group staff");
    assert_eq!(as_member.commit().await.unwrap_err().kind, ErrorKind::Expired);
    assert_eq!(ada.read(&lab).await.unwrap_err().kind, ErrorKind::Denied);
    cluster.sh("pactfs user revoke ada");
    assert!(ada.whoami().await.unwrap_err().is_revocation());
}
