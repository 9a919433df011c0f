//! All that a snapshot or an open transaction shows is of one moment.

use pactfs_client::{Client, Options};
use pactfs_types::ErrorKind;

use crate::support::Cluster;

#[test]
fn times_and_counts_of_links_are_those_of_the_snapshot_and_only_counts_cause_conflicts() {
    let cluster = Cluster::new();
    cluster.sh("echo old > old; touch -d @1000000000 old
        for name in rewritten removed linked; do pactfs put old /tree/$name; done
        pactfs ln /tree/linked /tree/twin; pactfs snapshot create monday");
    let look = "pactfs ls --json $at /tree; pactfs stat --json $at /tree; pactfs du $at /tree";
    let monday = cluster.sh(look);
    let change = "echo new | pactfs put - /tree/rewritten; pactfs rm /tree/removed /tree/twin";
    assert_eq!(cluster.sh(&format!("pactfs run -- sh -ec '(unset PACTFS_TXN; {change}); {look}'")), monday);
    assert_eq!(cluster.sh(&format!("at='--at monday'; {look}")), monday);

    let look = "for path in /tree /tree/linked /tree/rewritten; do pactfs stat $path; done";
    let beside = |change| {
        cluster.try_sh(&format!("pactfs run -- sh -ec '{look}; (unset PACTFS_TXN; {change}); pactfs mkdir /done'"))
    };
    beside("pactfs ln /tree/linked /tree/third").failed(1, "count of links");
    beside("pactfs put old /tree/rewritten; pactfs mkdir /tree/new").succeeded();
}

#[tokio::test]
async fn a_snapshot_cannot_be_made_inside_a_transaction() {
    let cluster = Cluster::new();
    let script = "echo genome | pactfs put - /release && pactfs snapshot create v1";
    cluster.try_sh(&format!("pactfs run -- sh -c '{script}'")).failed(1, "inside a transaction");
    let client = Client::connect(&cluster.client_config().unwrap(), Options::default()).unwrap();
    assert_eq!(client.begin().await.unwrap().create_snapshot("v1").await.unwrap_err().kind, ErrorKind::Invalid);
    assert_eq!(cluster.sh("pactfs ls /; pactfs snapshot list"), "");
}

#[tokio::test]
async fn what_is_lent_from_a_transaction_can_neither_commit_nor_end_it() {
    let cluster = Cluster::new();
    cluster.sh("pactfs snapshot create monday");
    let client = Client::connect(&cluster.client_config().unwrap(), Options::default()).unwrap();
    let txn = client.begin().await.unwrap();
    txn.mkdir(&"/half".parse().unwrap()).await.unwrap();
    assert_eq!(txn.files().change().await.unwrap().commit().await.unwrap_err().kind, ErrorKind::Denied);
    txn.at("monday").close().await;
    assert_eq!(cluster.sh("pactfs ls /"), "");
    txn.change().await.unwrap().commit().await.unwrap();
    assert_eq!(cluster.sh("pactfs ls /"), "half\n");
}

#[tokio::test]
async fn nor_can_one_be_made_there_by_its_bare_operation() {
    use pactfs_types::op::Op;
    let cluster = Cluster::new();
    let client = Client::connect(&cluster.client_config().unwrap(), Options::default()).unwrap();
    let snapshot = || Op::CreateSnapshot { name: "v1".into() };
    let mkdir = || Op::Mkdir { path: "/release".parse().unwrap(), parents: false, mode: None };
    let txn = client.begin().await.unwrap();
    txn.run(vec![mkdir()]).await.unwrap();
    let sharing = txn.share(cluster.scratch().join("txn")).unwrap();
    for files in [txn.files(), pactfs_client::Files::join(sharing.socket())] {
        assert_eq!(files.run(vec![snapshot()]).await.unwrap_err().kind, ErrorKind::Invalid);
        let mut change = files.change().await.unwrap();
        change.push(snapshot());
        assert_eq!(change.apply().await.unwrap_err().kind, ErrorKind::Invalid);
    }
    assert_eq!(txn.commit_with(vec![snapshot()]).await.unwrap_err().kind, ErrorKind::Invalid);
    assert_eq!(client.run(vec![mkdir(), snapshot()]).await.unwrap_err().kind, ErrorKind::Invalid);
    assert_eq!(cluster.sh("pactfs ls /; pactfs snapshot list"), "");
    client.run(vec![snapshot()]).await.unwrap();
}
