//! What users and operators ask about a cluster, and do to it.

use pactfs_cluster::ClusterShape;
use serde_json::json;

use crate::support::{Cluster, eventually, random_bytes, small};

#[test]
fn reports_add_up() {
    let cluster = Cluster::new();
    cluster.put("/f", &random_bytes(200_000));
    let status = cluster.json("status");
    assert_eq!(status["members"], json!(["nn1", "nn2", "nn3"]));
    assert_eq!((&status["writable"], &status["datanodes"]), (&json!(true), &json!({"live": 4, "dead": 0})));
    assert_eq!(cluster.json("df")["live_bytes"], 200_000);
    assert_eq!(cluster.json("blocks /f").as_array().unwrap().len(), 4);
    let fsck = cluster.json("fsck");
    assert_eq!((&fsck["healthy"], &fsck["files"]), (&json!(true), &json!(1)));
    cluster.sh("for report in status df 'blocks /f' fsck 'txn list' 'stat /f' 'du /' 'completions bash'; do pactfs $report; done");
}

#[test]
fn status_outwaits_namenodes_that_are_all_held_up_for_a_while() {
    let cluster = Cluster::new();
    let status = cluster.sh("for node in nn1 nn2 nn3; do pactfs cluster pause --dir cluster $node; done >&2
        (sleep 3; for node in nn1 nn2 nn3; do pactfs cluster resume --dir cluster $node; done) >&2 &
        pactfs status");
    assert!(status.contains("coordinator"), "{status}");
}

#[test]
fn an_open_transaction_can_be_found_and_aborted() {
    let cluster = Cluster::new();
    let mut batch = cluster.batch();
    let txid = batch.ok(json!({"op": "begin", "txn": "t"}))["txid"].clone();
    batch.ok(json!({"op": "create", "txn": "t", "path": "/f"}));
    assert_eq!(cluster.json("txn list")[0]["txid"], txid);
    cluster.sh(&format!("pactfs txn abort {txid}"));
    batch.refused("expired", json!({"op": "commit", "txn": "t"}));

    let txid = batch.ok(json!({"op": "begin", "txn": "t"}))["txid"].clone();
    batch.ok(json!({"op": "create", "txn": "t", "path": "/f"}));
    batch.ok(json!({"op": "commit", "txn": "t"}));
    cluster.try_sh(&format!("pactfs txn abort {txid}")).failed(1, "has committed");
}

#[test]
fn a_datanode_is_replaced_without_loss() {
    let cluster = Cluster::with(ClusterShape { datanodes: 3, ..small() });
    let data = random_bytes(1 << 20);
    cluster.put("/f", &data);
    cluster.sh("pactfs node add --dir cluster datanode; pactfs cluster up --dir cluster
        pactfs admin drain dn1; pactfs cluster kill --dir cluster dn1");
    eventually("dn1 is known to be dead", || cluster.json("status")["datanodes"]["dead"] == 1);
    cluster.sh("pactfs admin forget dn1; pactfs node remove --dir cluster dn1; pactfs cluster up --dir cluster");
    assert_eq!(cluster.json("status")["datanodes"], json!({"live": 3, "dead": 0}));
    eventually("each block has its copies", || cluster.json("fsck")["under_replicated_blocks"] == 0);
    assert!(cluster.cat("/f") == data);
}

#[test]
fn a_cold_start_without_a_namenode_waits_until_it_is_declared_lost() {
    let cluster = Cluster::new();
    cluster.put("/f", b"kept");
    cluster.down().unwrap();
    cluster.ps().iter().filter(|node| *node.name != *"nn3").for_each(|node| cluster.start(&node.name).unwrap());
    eventually("status says what to do", || cluster.sh("pactfs status").contains("declare-lost nn3"));
    assert_eq!(cluster.json("status")["writable"], false);
    cluster.sh("pactfs status | grep 'datanodes *unknown'");
    cluster.try_sh("pactfs mkdir /d --timeout 300ms").failed(1, "");
    assert_eq!(cluster.sh("pactfs admin declare-lost nn3 > /dev/null; pactfs mkdir /d; pactfs cat /f"), "kept");
}

#[test]
fn a_job_is_run_and_looked_at() {
    let cluster = Cluster::with(ClusterShape { schedulers: 1, workers: 1, slots: Some(2), ..small() });
    cluster.put("/books/one", b"to be or not to be\n");
    cluster.sh(r"pactfs job --help | sed -n '/cat >/,/^  END/s/^  //p' | bash; pactfs job run count.toml");
    assert_eq!(cluster.sh("pactfs get -r /results/count out; cat out/* | tr -d ' ' | sort"), "1not\n1or\n2be\n2to\n");
    assert_eq!(cluster.json("job status count")["state"], "published");
    cluster.try_sh("pactfs job cancel count").failed(1, "too late");

    cluster
        .sh(r#"printf 'name="bad"\ninput=["/books"]\noutput="/bad"\nmap.command="echo oops >&2; false"' > bad.toml"#);
    cluster.try_sh("pactfs job submit bad.toml; pactfs job wait bad").failed(1, "oops");
    assert!(cluster.sh("pactfs job logs --failed bad").contains("    oops\n"));
    assert_eq!(cluster.sh("pactfs job status bad > /dev/null; pactfs job list | cut -d' ' -f1"), "NAME\nbad\ncount\n");
}
