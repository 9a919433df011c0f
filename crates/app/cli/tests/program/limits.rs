//! Real processes at the edges: the smallest and largest blocks, full disks, and a roster that changes.

use std::io::{Read, Write};
use std::process::Stdio;

use pactfs_client::{Client, FileRange};
use pactfs_cluster::{Blueprint, ClusterShape};
use pactfs_types::config::Layout;
use serde_json::json;

use crate::support::{Cluster, base64, eventually, peak_memory_mib, random_bytes, small};

/// Returns the most memory that `put`, `cat` or any datanode held.
fn stream(block_bytes: u32, file_mib: u64) -> u64 {
    let cluster = Cluster::with(ClusterShape { datanodes: 2, layout: Layout { block_bytes, copies: 2 }, ..small() });
    let numbered = |mut megabyte: Vec<u8>, number: u64| {
        megabyte[..8].copy_from_slice(&number.to_le_bytes());
        megabyte
    };
    let megabyte = random_bytes(1 << 20);
    let mut put = cluster.command(["put", "-", "/big"]).stdin(Stdio::piped()).spawn().unwrap();
    let mut pipe = put.stdin.take().unwrap();
    (0..file_mib).for_each(|number| pipe.write_all(&numbered(megabyte.clone(), number)).unwrap());
    let mut peaks = vec![peak_memory_mib(put.id()).unwrap()];
    drop(pipe);
    assert!(put.wait().unwrap().success());

    let mut cat = cluster.command(["cat", "/big"]).stdout(Stdio::piped()).spawn().unwrap();
    let (mut pipe, mut read) = (cat.stdout.take().unwrap(), vec![0; 1 << 20]);
    for number in 0..file_mib {
        peaks.extend((number + 1 == file_mib).then(|| peak_memory_mib(cat.id())).flatten());
        pipe.read_exact(&mut read).unwrap();
        assert!(read == numbered(megabyte.clone(), number));
    }
    assert!(cat.wait().unwrap().success());
    peaks.extend(["dn1", "dn2"].map(|name| cluster.peak_memory_mib(name)));
    println!("peaks of put, cat and two datanodes, in MiB: {peaks:?}");
    peaks.into_iter().max().unwrap()
}

#[test]
fn the_smallest_blocks_stream_in_bounded_memory() {
    assert!(stream(64 << 10, 512) < 256);
}

#[test]
fn the_largest_blocks_stream_in_bounded_memory() {
    assert!(stream(64 << 20, 1024) < 512);
}

#[test]
fn full_datanodes_refuse_a_write_lose_nothing_and_take_writes_again_after_a_removal() {
    let cluster =
        Cluster::with(ClusterShape { datanodes: 2, layout: Layout { copies: 2, ..small().layout }, ..small() });
    let datanodes = shrink_two_datanodes(&cluster);
    let kept = random_bytes(3 << 20);
    cluster.put("/kept", &kept);
    cluster.try_sh("head -c 3M /dev/urandom > more; pactfs put more /more").failed(1, "room");
    assert_eq!(cluster.sh("pactfs ls /"), "kept\n");
    assert!(cluster.cat("/kept") == kept);
    cluster.sh("pactfs rm /kept");
    eventually("there is room again", || cluster.try_sh("pactfs put more /more").code == Some(0));
    drop(datanodes);
}

/// Starts each again, empty, with room for 4 MiB.
pub fn shrink_two_datanodes(cluster: &Cluster) -> [Foreground; 2] {
    ["dn1", "dn2"].map(|name| {
        cluster.kill(name).unwrap();
        let config = Blueprint::node_file(cluster.dir(), name.parse().unwrap());
        let mut command =
            cluster.command(["datanode", "--capacity", "4MiB", "--listen", "127.0.0.1:0", "--data", name]);
        Foreground(command.arg("--config").arg(config).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    })
}

pub struct Foreground(std::process::Child);

impl Drop for Foreground {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// Step by step as in docs/operating/runbooks.md.
#[test]
fn a_namenode_is_added_and_the_coordinator_is_removed() {
    let cluster = Cluster::new();
    let await_members = |members: &[&str]| {
        eventually("the view is whole", || {
            let status = cluster.json("status");
            status["members"] == json!(members) && status["writable"] == true && !status["arbiter"].is_null()
        })
    };
    let restart_each = |names: &[&str], members: &[&str]| {
        for name in names {
            cluster.sh(&format!("pactfs cluster kill --dir cluster {name}; pactfs cluster start --dir cluster {name}"));
            cluster.sh("printf x | pactfs write --append /f");
            await_members(members);
        }
    };
    cluster.sh("pactfs node add --dir cluster namenode");
    restart_each(&["nn1", "nn2", "nn3", "arb1", "arb2", "dn1", "dn2", "dn3", "dn4"], &["nn1", "nn2", "nn3"]);
    cluster.sh("pactfs cluster start --dir cluster nn4");
    await_members(&["nn1", "nn2", "nn3", "nn4"]);

    let leaver = cluster.json("status")["coordinator"].as_str().unwrap().to_owned();
    let rest: Vec<&str> = ["nn1", "nn2", "nn3", "nn4"].into_iter().filter(|name| *name != leaver).collect();
    cluster.sh(&format!("pactfs cluster kill --dir cluster {leaver}"));
    await_members(&rest);
    cluster.sh(&format!("pactfs node remove --dir cluster {leaver}"));
    restart_each(&[&rest[..], &["arb1", "arb2"]].concat(), &rest);

    cluster.sh("pactfs cluster down --dir cluster; pactfs cluster up --dir cluster");
    await_members(&rest);
    assert_eq!(cluster.cat("/f"), [b'x'; 14]);
    assert_eq!(cluster.json("fsck")["replicas_agree"], true);
}

/// The session is renewed on another thread, since among tests that fork, putting the parts together can outlast a lease.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn ranges_too_fragmented_for_one_answer_are_read_in_several() {
    let cluster = Cluster::new();
    let client = Client::connect(&cluster.client_config().unwrap(), Default::default()).unwrap();
    let (path, txn) = ("/f".parse().unwrap(), client.begin().await.unwrap());
    txn.create(&path).await.unwrap();
    let writes = (0..4000).map(|nth| txn.write(&path, nth * 2, "x".into()));
    futures::future::try_join_all(writes).await.unwrap();
    let ranges = vec![FileRange { path, offset: 0, length: 6000 }; 400];
    for read in txn.read_many(&ranges).await.unwrap() {
        assert!(read.unwrap() == b"x\0".repeat(3000));
    }
}

#[test]
fn a_commit_that_has_waited_past_its_timeout_still_renews_its_receipts() {
    let cluster =
        Cluster::stopped(ClusterShape { datanodes: 2, layout: Layout { copies: 2, ..small().layout }, ..small() });
    cluster.sh("PACTFS_TRANSACTION_MEMORY=8MiB pactfs cluster up --dir cluster");
    let mut older = cluster.batch();
    older.ok(json!({"op": "begin", "txn": "a"}));
    older.ok(json!({"op": "mkdir", "txn": "a", "path": "/large"}));
    let mut younger = cluster.batch_with(&["--timeout", "10s"]);
    younger.ok(json!({"op": "begin", "txn": "b"}));
    (0..500).for_each(|n| _ = younger.ok(json!({"op": "create", "txn": "b", "path": format!("/{n}")})));
    younger.ok(json!({"op": "write", "txn": "b", "path": "/0", "offset": 0, "data": base64(random_bytes(4 << 20))}));
    younger.ok(json!({"op": "flush", "txn": "b"}));
    cluster.kill("dn1").unwrap();
    cluster.start("dn1").unwrap();
    cluster.sh("pactfs admin wait-safe");
    // The younger gives its memory up.
    (0..15_000).for_each(|n| _ = older.ok(json!({"op": "create", "txn": "a", "path": format!("/large/{n}")})));
    younger.send_line(br#"{"id": 0, "op": "commit", "txn": "b"}"#);
    for _ in 0..60 {
        std::thread::sleep(std::time::Duration::from_millis(200));
        older.ok(json!({"op": "stat", "txn": "a", "path": "/large"}));
    }
    older.ok(json!({"op": "commit", "txn": "a"}));
    let reply = younger.receive();
    assert_eq!(reply["ok"], true, "{reply}");
}
