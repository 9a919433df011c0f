//! Bad input earns a clear error, stops no node, and loses nothing.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use pactfs_cluster::{Blueprint, ClusterShape, NodeConfig};
use pactfs_host::{FRAME_BYTES_MAX, Frame, Network};
use pactfs_net::TlsNetwork;
use serde_json::{Value, json};

use crate::support::{Cluster, random_bytes, small};

#[track_caller]
fn assert_unharmed(cluster: &Cluster) {
    assert!(cluster.ps().iter().all(|node| node.pid.is_some()));
    cluster.put("/still/works", b"yes");
    assert_eq!(cluster.json("fsck")["healthy"], true);
}

#[test]
fn bad_usage_exits_2() {
    let cluster = Cluster::stopped(small());
    for args in
        ["", "frobnicate", "ls --bogus /", "write /f", "truncate --size lots /f", "chmod 999 /f", "txn outcome x"]
    {
        cluster.try_sh(&format!("pactfs {args}")).failed(2, "--help");
    }
    cluster.try_sh("env -u PACTFS_CLUSTER pactfs ls /").failed(1, "PACTFS_CLUSTER");
    cluster.try_sh("pactfs ls / --cluster missing.toml").failed(1, "missing.toml");
    cluster.try_sh("pactfs ls / --timeout 100ms").failed(1, "");
}

#[test]
fn bad_names_and_loops() {
    let cluster = Cluster::new();
    cluster.try_sh(&format!("pactfs mkdir /{}", "x".repeat(256))).failed(2, "255");
    cluster.try_sh(&format!("pactfs mkdir -p {}", "/x".repeat(2049))).failed(2, "4096");
    cluster.try_sh(r"pactfs mkdir $'/\xff'").failed(2, "UTF-8");
    cluster.try_sh("pactfs mkdir /a/../b").failed(2, "..");
    cluster.try_sh("pactfs mkdir relative").failed(2, "start it with /");
    cluster.try_sh(r"mkdir tree; touch tree/good $'tree/\xff'; pactfs put -r tree /tree").failed(1, "UTF-8");

    cluster.sh("pactfs mkdir -p /d/e; pactfs ln -s /b /a; pactfs ln -s a /b; pactfs ln -s /d/e /in; pactfs ln -s ../../.. /d/up");
    cluster.try_sh("pactfs cat /a").failed(1, "link");
    cluster.try_sh("echo x | pactfs put - /a/f").failed(1, "link");
    for command in ["mv /d /d/e/d", "mv /d /in/d", "mv / /d/root", "rm -r /", "ln /d /d/e/hard"] {
        cluster.try_sh(&format!("pactfs {command}")).failed(1, "");
    }
    assert_eq!(cluster.sh("pactfs ls -R /"), "a\nb\nd\nd/e\nd/up\nin\n");
    assert_eq!(cluster.sh("pactfs ls /d/up"), "a\nb\nd\nin\n");
    assert_unharmed(&cluster);
}

#[test]
fn offsets_near_the_limit() {
    let cluster = Cluster::new();
    let limit = i64::MAX as u64;
    cluster.sh(&format!("printf ab | pactfs write --offset {} /huge", limit - 2));
    for offset in [limit - 1, limit, limit + 1, u64::MAX] {
        cluster.try_sh(&format!("printf XY | pactfs write --offset {offset} /huge")).failed(1, "");
        cluster.try_sh(&format!("printf XY | pactfs write --offset {offset} /new")).failed(1, "");
    }
    cluster.try_sh("printf X | pactfs write --append /huge").failed(1, "");
    cluster.try_sh(&format!("pactfs truncate --size {} /huge", limit + 1)).failed(1, "");
    assert_eq!(cluster.sh(&format!("pactfs cat --offset {} /huge", limit - 3)), "\0ab");
    assert_eq!(cluster.sh(&format!("pactfs cat --offset {0} --length {0} /huge; pactfs ls /", u64::MAX)), "huge\n");
    assert_eq!(cluster.json("stat /huge")["size"], limit);
    cluster.batch().refused("invalid", json!({"op": "read", "path": "/huge"}));
    assert_unharmed(&cluster);
}

#[test]
fn a_bad_batch_line_spoils_only_the_transactions_that_it_may_belong_to() {
    let cluster = Cluster::new();
    let mut batch = cluster.batch();
    let huge =
        [br#"{"id": 7, "txn": "t", "op": "append", "path": "/f", "data": ""#, &vec![b'A'; 129 << 20][..], br#""}"#]
            .concat();
    let nested = format!(r#"{{"id": {}"#, "[".repeat(100_000));
    // Each with its id, and the labels that it spoils.
    let lines: [(&[u8], Value, &str); _] = [
        (b"not json", Value::Null, "tu"),
        (b"[]", Value::Null, "tu"),
        (b"{\0\"\0i\0d\0", Value::Null, "tu"),
        (nested.as_bytes(), Value::Null, "tu"),
        (br#"{"id": 7, "txn": "t"}"#, json!(7), "t"),
        (br#"{"id": "x", "op": "stat", "path": "/f""#, json!("x"), "tu"),
        (br#"{"id": 7, "txn": "t", "op": "flush"}{"txn": "u", "op": "flush"}"#, json!(7), "tu"),
        (br#"{"id": 7, "txn": "t", "txn": "u", "op": "flush"}"#, json!(7), "tu"),
        (br#"{"id": 7, "tx": "t", "op": "flush"}"#, json!(7), "tu"),
        (br#"{"id": 7, "txid": "t", "op": "flush"}"#, json!(7), "tu"),
        (br#"{"id": 7, "txn": "t", "op": "frobnicate"}"#, json!(7), "t"),
        (br#"{"id": 7, "txn": "t", "op": "clone", "form": "/f", "to": "/g"}"#, json!(7), "t"),
        (br#"{"id": 7, "txn": "T", "op": "clone", "from": "/f", "to": "/g"}"#, json!(7), "tu"),
        (br#"{"id": 7, "txn": "T", "op": "frobnicate"}"#, json!(7), "tu"),
        (br#"{"id": 7, "txn": "T", "op": "abort"}"#, json!(7), ""),
        (br#"{"id": 7, "txn": "t", "op": "create", "path": "/f", "data": "aGk="}"#, json!(7), "t"),
        (br#"{"id": 7, "op": "frobnicate"}"#, json!(7), ""),
        (br#"{"id": 7, "op": "commit"}"#, json!(7), ""),
        (br#"{"id": 7, "txn": "t", "op": "write", "path": "/f", "data": ""}"#, json!(7), "t"),
        (br#"{"id": 7, "txn": "t", "op": "write", "path": "/f", "offset": -1, "data": ""}"#, json!(7), "t"),
        (
            br#"{"id": 7, "txn": "t", "op": "write", "path": "/f", "offset": 18446744073709551615, "data": "aGk="}"#,
            json!(7),
            "",
        ),
        (br#"{"id": 7, "txn": "t", "op": "append", "path": "/f", "data": "!"}"#, json!(7), "t"),
        (br#"{"id": 7, "txn": "t", "op": "create", "path": "/\u0000"}"#, json!(7), ""),
        (br#"{"id": 7, "txn": "t", "op": "create", "path": "/\ud800"}"#, json!(7), "t"),
        (b"{\"id\": 7, \"op\": \"create\", \"path\": \"/\xff\"}", json!(7), "tu"),
        (&huge, json!(7), "tu"),
    ];
    for (number, (line, id, spoilt)) in lines.into_iter().enumerate() {
        for txn in ["t", "u"] {
            batch.ok(json!({"op": "begin", "txn": txn}));
            batch.ok(json!({"op": "create", "txn": txn, "path": format!("/{txn}{number}")}));
        }
        batch.send_line(line);
        let reply = batch.receive();
        assert_eq!((&reply["id"], &reply["error"]), (&id, &json!("invalid")), "{reply}");
        for txn in ["t", "u"] {
            let reply = batch.call(json!({"op": "commit", "txn": txn}));
            let says_why = reply["message"].as_str().is_some_and(|why| why.contains("could not be read"));
            let is_there = batch.call(json!({"op": "stat", "path": format!("/{txn}{number}")}))["ok"] == true;
            assert_eq!((says_why, is_there), (spoilt.contains(txn), !spoilt.contains(txn)), "{number}: {reply}");
        }
    }
    batch.finish_with(1);
}

#[test]
fn garbage_on_every_port_stops_no_node() {
    let cluster = Cluster::with(ClusterShape { schedulers: 1, workers: 1, ..small() });
    let nodes = cluster.blueprint().nodes();
    let addrs: Vec<&String> = nodes.iter().flat_map(|node| node.addr.iter().chain(&node.peer_addr)).collect();
    for addr in &addrs {
        let mut stream = TcpStream::connect(addr).unwrap();
        _ = stream.write_all(&[0xff; 4096]);
        _ = stream.read_to_end(&mut Vec::new());
    }
    // Past the handshake, as a user and as a namenode. Each connection ends with a frame that is too large.
    let user = pactfs_client::ClientConfig::load(cluster.add_user("mallory", "guests")).unwrap().credentials;
    let namenode = NodeConfig::load(&Blueprint::node_file(cluster.dir(), nodes[0].name)).unwrap().credentials;
    let too_large = bytes::Bytes::from(vec![0; FRAME_BYTES_MAX + 1]);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        for (credentials, addr) in
            [&user, &namenode].into_iter().flat_map(|who| addrs.iter().map(move |addr| (who, addr)))
        {
            let mut connection = TlsNetwork::new(credentials).unwrap().connect(addr).await.unwrap();
            let noise = (0..200).map(|bytes| [&[0xff; 12][..], &random_bytes(bytes)].concat());
            for (call, head) in (0..).zip(noise.chain([Vec::new()])) {
                connection.sender.send(Frame { call, head: head.into(), ..Frame::default() });
            }
            connection.sender.send(Frame { body: too_large.clone(), ..Frame::default() });
            let closed = async { while connection.receiver.receive().await.is_some() {} };
            tokio::time::timeout(Duration::from_secs(120), closed).await.expect("the node hangs up");
        }
    });
    assert_unharmed(&cluster);
}

#[test]
fn a_data_folder_in_use_or_of_another_cluster_is_refused() {
    let (cluster, other) = (Cluster::new(), Cluster::stopped(small()));
    cluster.put("/f", b"kept");
    for (role, name) in [("namenode", "nn1"), ("datanode", "dn1")] {
        let start_with_keys_of = |keys: &Cluster| {
            let config = Blueprint::node_file(keys.dir(), name.parse().unwrap());
            cluster.try_sh(&format!(
                "pactfs {role} --config {} --data cluster/{name} --listen 127.0.0.1:0",
                config.display()
            ))
        };
        start_with_keys_of(&cluster).failed(1, "in use");
        cluster.kill(name).unwrap();
        start_with_keys_of(&other).failed(1, "belongs to");
        cluster.up().unwrap();
    }
    cluster.try_sh("pactfs namenode --config cluster/nodes/dn1.toml --data new").failed(1, "pactfs datanode");
    assert_eq!(cluster.cat("/f"), b"kept");
}

#[test]
fn timeouts_reach_the_nodes_and_bad_ones_are_refused() {
    let cluster = Cluster::stopped(ClusterShape { schedulers: 1, ..small() });
    cluster.sh("echo 'worker_grace = \"2m\"' >>cluster/cluster.toml");
    cluster.sh("echo 'repair_grace = \"1s\"' >>cluster/cluster.toml");
    cluster.try_sh("pactfs node rewrite --dir cluster").failed(1, "timeouts.repair_grace is 1s");
    cluster.sh("sed -i 's/\"1s\"/\"10m\"/' cluster/cluster.toml; pactfs node rewrite --dir cluster");
    cluster.up().unwrap();
    cluster.sh("grep 'repair_grace: 600s' cluster/logs/nn1.log; grep 'worker_grace: 120s' cluster/logs/sched1.log");
    cluster.sh("echo 'sesion_lease = \"1m\"' >>cluster/nodes/nn1.toml");
    cluster.try_sh("pactfs namenode --config cluster/nodes/nn1.toml --data new").failed(1, "`sesion_lease`");
}

#[test]
fn a_user_has_only_a_users_rights() {
    let (cluster, other) = (Cluster::new(), Cluster::stopped(small()));
    cluster.add_user("ada", "lab");
    cluster.sh("pactfs mkdir /lab; pactfs chown admin:lab /lab; pactfs chmod 770 /lab
        echo secret | pactfs put - /private; pactfs chmod 600 /private");
    let as_ada = |args: &str| cluster.try_sh(&format!("pactfs --cluster ada.toml {args}"));
    as_ada("mkdir /lab/hers").succeeded();
    assert_eq!(cluster.json("stat /lab/hers")["owner"], "ada");
    for args in ["cat /private", "cp /private /lab/stolen", "chmod 666 /private", "chown admin /lab/hers"] {
        as_ada(args).failed(1, "");
    }
    for args in
        ["fsck", "admin declare-lost nn1", "admin drain dn1", "admin forget --force dn1", "user add eve --out eve.toml"]
    {
        as_ada(args).failed(1, "administrator");
    }
    let mut batch = cluster.batch();
    let txid = batch.ok(json!({"op": "begin", "txn": "t"}))["txid"].clone();
    as_ada(&format!("txn abort {txid}")).failed(1, "");
    batch.ok(json!({"op": "commit", "txn": "t"}));

    let mut stranger = other.client_config().unwrap();
    stranger.roster = cluster.blueprint().roster();
    stranger.save(cluster.scratch().join("stranger.toml")).unwrap();
    cluster.try_sh("pactfs --cluster stranger.toml --timeout 300ms ls /").failed(1, "");
    assert_unharmed(&cluster);
}
