//! Follows "Keys" in docs/operating/runbooks.md.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use pactfs_client::ClientConfig;
use pactfs_cluster::{ClusterShape, NodeConfig, NodeStatus};
use pactfs_host::Network;
use pactfs_net::{Credentials, TlsNetwork};
use pactfs_types::Role;

use crate::support::{Cluster, small};

const HOUR: Duration = Duration::from_secs(3600);

fn cluster_with_jobs() -> Cluster {
    let cluster = Cluster::with(ClusterShape { schedulers: 1, workers: 1, slots: Some(2), ..small() });
    cluster.add_user("ada", "lab");
    cluster.add_user("bob", "lab");
    cluster.sh("echo kept | pactfs --cluster ada.toml put - /adas; pactfs chmod 600 /adas");
    cluster
}

fn users_key(cluster: &Cluster, file: &str) -> Credentials {
    ClientConfig::load(cluster.scratch().join(file)).unwrap().credentials
}

fn nodes_key(cluster: &Cluster, name: &str) -> Credentials {
    NodeConfig::load(&cluster.dir().join(format!("nodes/{name}.toml"))).unwrap().credentials
}

fn restart_one_at_a_time(cluster: &Cluster, first: &[&str]) {
    let mut nodes = cluster.ps();
    nodes.sort_by_key(|node| !first.contains(&&*node.name));
    for NodeStatus { name, .. } in nodes {
        cluster.sh(&format!("pactfs cluster kill --dir cluster {name}; pactfs cluster start --dir cluster {name}"));
        cluster.wait_until_ready().unwrap();
    }
}

/// Runs a job as `user` on ada's file.
fn assert_works(cluster: &Cluster, user: &str) {
    let spec = "name = 'j'\ninput = ['/adas']\noutput = '/out'\nmap.command = 'cat'";
    std::fs::write(cluster.scratch().join("j.toml"), spec).unwrap();
    cluster.sh(&format!("pactfs --cluster {user}.toml job run j.toml"));
    assert_eq!(cluster.cat("/out/part-00000"), b"kept\n");
}

fn takes_pass(addr: &str, path: &str, key: &Credentials) -> bool {
    let (mut stream, mut response) = (TcpStream::connect(addr).unwrap(), String::new());
    let request = format!("GET {path} HTTP/1.1\r\nauthorization: Bearer {}\r\n\r\n", key.make_pass(HOUR).unwrap());
    stream.write_all(request.as_bytes()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    !response.starts_with("HTTP/1.1 401")
}

/// Asks for a page, which a node that has taken the key answers. Peers and visitors pass the same check.
async fn takes_key(addr: &str, role: Role, key: &Credentials) -> bool {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let Ok(mut stream) = TlsNetwork::new(key).unwrap().tunnel_to(addr, role).await else { return false };
    _ = stream.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").await;
    stream.read_u8().await.is_ok()
}

async fn assert_taken_everywhere(cluster: &Cluster, key: &Credentials, is_taken: bool) {
    for node in cluster.ps() {
        assert_eq!(takes_key(&node.addr, node.role, key).await, is_taken, "{key:?} at {}", node.name);
        assert_eq!(takes_pass(&node.addr, "/metrics", key), is_taken, "{key:?}'s pass at {}", node.name);
        if node.role == Role::Scheduler {
            assert_eq!(takes_pass(&node.addr, "/api/overview", key), is_taken, "{key:?} at the dashboard");
        }
    }
    if !is_taken {
        // A node that took the key would wait for its first call for ever.
        let network = TlsNetwork::new(key).unwrap();
        let listed = cluster.blueprint().nodes().iter().flat_map(|node| node.addr.iter().chain(&node.peer_addr));
        for addr in listed {
            let Ok(mut connection) = network.connect(addr).await else { continue };
            let heard = tokio::time::timeout(Duration::from_secs(120), connection.receiver.receive()).await;
            assert!(heard.is_ok_and(|frame| frame.is_none()), "{addr} has not hung up");
        }
    }
}

#[tokio::test]
async fn a_users_revoked_keys_open_nothing_and_her_next_one_opens_all_that_is_hers() {
    let cluster = cluster_with_jobs();
    let first = users_key(&cluster, "ada.toml");
    assert_taken_everywhere(&cluster, &first, true).await;
    cluster.sh("pactfs user revoke --dir cluster ada; pactfs user add ada --group lab --out second.toml");
    let second = users_key(&cluster, "second.toml");
    cluster.sh("pactfs user revoke --dir cluster ada; pactfs user add ada --group lab --out third.toml");
    cluster.sh("pactfs node rewrite --dir cluster");
    restart_one_at_a_time(&cluster, &["nn1", "nn2", "nn3", "sched1"]);

    assert_taken_everywhere(&cluster, &first, false).await;
    assert_taken_everywhere(&cluster, &second, false).await;
    assert_ne!(cluster.try_sh("pactfs --cluster ada.toml --timeout 1s cat /adas").code, Some(0));
    assert_taken_everywhere(&cluster, &users_key(&cluster, "bob.toml"), true).await;
    assert_works(&cluster, "third");
}

#[tokio::test]
async fn a_workers_or_schedulers_stolen_file_can_neither_call_nor_be_called() {
    let cluster = cluster_with_jobs();
    let stolen = ["worker1", "sched1"].map(|name| nodes_key(&cluster, name));
    cluster.sh("pactfs node revoke --dir cluster worker1; pactfs node revoke --dir cluster sched1");
    // The two refuse each other's old keys, so both are restarted before anything is waited for.
    cluster.sh("for node in worker1 sched1; do for what in kill start; do pactfs cluster $what --dir cluster $node; done; done");
    cluster.try_sh("pactfs node revoke --dir cluster dn1").failed(1, "node rekey");
    cluster.try_sh("pactfs user revoke --dir cluster admin").failed(1, "node rekey");
    restart_one_at_a_time(&cluster, &["nn1", "nn2", "nn3"]);

    let renewed = TlsNetwork::new(&users_key(&cluster, "cluster/client.toml")).unwrap();
    for key in &stolen {
        assert_taken_everywhere(&cluster, key, false).await;
        let impostor = TlsNetwork::new(key).unwrap().listen("127.0.0.1:0").unwrap();
        assert!(renewed.connect(&impostor.addr()).await.err().unwrap().to_string().contains("revoked"));
    }
    assert_works(&cluster, "ada");
}

#[tokio::test]
async fn new_keys_for_all_shut_out_every_old_file_and_keep_the_data() {
    let cluster = cluster_with_jobs();
    let stolen =
        [users_key(&cluster, "cluster/client.toml"), users_key(&cluster, "ada.toml"), nodes_key(&cluster, "nn1")];
    let secrets = || cluster.sh("grep -hE '^(master|ticket|receipt)_key' cluster/nodes/{nn1,dn1}.toml");
    let old_secrets = secrets();
    cluster.sh("cp cluster/client.toml thief.toml
        pactfs cluster down --dir cluster; pactfs node rekey --dir cluster; pactfs cluster up --dir cluster
        pactfs user add ada --group lab --out new.toml; pactfs --cluster thief.toml user add eve --out eve.toml");

    assert_eq!(secrets().lines().filter(|line| !old_secrets.contains(line)).count(), 3);
    for key in stolen.iter().chain([&users_key(&cluster, "eve.toml")]) {
        assert_taken_everywhere(&cluster, key, false).await;
    }
    assert_works(&cluster, "new");
    assert_eq!(cluster.json("fsck")["healthy"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_that_is_not_answered_has_an_unknown_outcome() {
    use pactfs_types::accounts::Request::{RevokeNode, Users};
    use pactfs_types::coordinator::Request::Accounts;
    let cluster = Cluster::new();
    let options = pactfs_client::Options { timeout: std::time::Duration::from_secs(5), ..Default::default() };
    let client = pactfs_client::Client::connect(&cluster.client_config().unwrap(), options).unwrap();
    client.request(&Accounts(Users)).await.unwrap();
    ["nn1", "nn2", "nn3"].iter().for_each(|name| cluster.pause(name).unwrap());
    let revoking = client.request(&Accounts(RevokeNode("dn4".parse().unwrap()))).await;
    ["nn1", "nn2", "nn3"].iter().for_each(|name| cluster.resume(name).unwrap());
    assert_eq!(revoking.unwrap_err().kind, pactfs_types::ErrorKind::Unknown);
}
