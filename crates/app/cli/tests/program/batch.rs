//! `pactfs batch`.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use serde_json::{Value, json};

use crate::support::{Cluster, base64, finish};

#[test]
fn every_op_does_what_it_says() {
    let cluster = Cluster::new();
    let mut batch = cluster.batch();
    for (top, txn) in [("/alone", Value::Null), ("/labelled", json!("t"))] {
        let txid = txn.is_string().then(|| batch.ok(json!({"op": "begin", "txn": txn}))["txid"].clone());
        let [d, f, g] = ["d", "d/f", "d/g"].map(|name| format!("{top}/{name}"));
        batch.ok(json!({"op": "mkdir", "txn": txn, "path": d, "parents": true}));
        batch.ok(json!({"op": "create", "txn": txn, "path": f}));
        batch.refused("exists", json!({"op": "create", "txn": txn, "path": f}));
        batch.ok(json!({"op": "write", "txn": txn, "path": f, "offset": 2, "data": base64("abc")}));
        batch.ok(json!({"op": "truncate", "txn": txn, "path": f, "size": 4}));
        batch.ok(json!({"op": "append", "txn": txn, "path": f, "data": base64("z")}));
        batch.ok(json!({"op": "flush", "txn": txn}));
        batch.ok(json!({"op": "rename", "txn": txn, "from": f, "to": g}));
        batch.ok(json!({"op": "clone", "txn": txn, "from": g, "to": f}));
        assert_eq!(
            batch.ok(json!({"op": "read", "txn": txn, "path": f, "offset": 1, "length": 99}))["data"],
            base64("\0abz")
        );
        assert_eq!(batch.ok(json!({"op": "list", "txn": txn, "path": d}))["names"], json!(["f", "g"]));
        assert_eq!(batch.ok(json!({"op": "stat", "txn": txn, "path": d}))["type"], "dir");
        batch.refused("not_empty", json!({"op": "remove", "txn": txn, "path": d}));
        batch.ok(json!({"op": "remove", "txn": txn, "path": d, "recursive": true}));
        batch.refused("not_found", json!({"op": "write", "txn": txn, "path": f, "offset": 0, "data": ""}));
        if let Some(txid) = txid {
            assert_eq!(batch.ok(json!({"op": "outcome", "txid": txid}))["state"], "open");
            batch.ok(json!({"op": "commit", "txn": txn}));
            assert_eq!(batch.ok(json!({"op": "outcome", "txid": txid}))["state"], "committed");
        }
    }
    assert_eq!(cluster.sh("pactfs ls -R /"), "alone\nlabelled\n");
}

#[test]
fn a_label_runs_in_order_and_can_be_used_again_without_waiting() {
    let cluster = Cluster::new();
    let mut input = String::new();
    for round in ["a", "b", "c"] {
        for label in 0..200 {
            let end = if round == "b" { "abort" } else { "commit" };
            for op in ["begin", "append", end] {
                let request =
                    json!({"op": op, "txn": label.to_string(), "path": format!("/{label}"), "data": base64(round)});
                input += &format!("{request}\n");
            }
        }
    }
    let replies = String::from_utf8(finish(&mut cluster.command(["batch"]), input.as_bytes()).succeeded()).unwrap();
    assert_eq!(replies.lines().filter(|reply| reply.contains(r#""ok":true"#)).count(), 1800, "{replies}");
    assert_eq!(cluster.sh("pactfs cat $(seq -f /%g 0 199)"), "ac".repeat(200));
}

#[test]
fn a_conflict_frees_the_label_and_the_end_of_input_aborts() {
    let cluster = Cluster::new();
    let mut batch = cluster.batch();
    batch.ok(json!({"op": "begin", "txn": "t"}));
    batch.refused("invalid", json!({"op": "begin", "txn": "t"}));
    batch.ok(json!({"op": "list", "txn": "t", "path": "/"}));
    batch.ok(json!({"op": "create", "txn": "t", "path": "/loser"}));
    batch.ok(json!({"op": "create", "path": "/rival"}));
    batch.refused("conflict", json!({"op": "commit", "txn": "t"}));
    batch.refused("invalid", json!({"op": "create", "txn": "t", "path": "/stray"}));

    let txid = batch.ok(json!({"op": "begin", "txn": "t"}))["txid"].clone();
    batch.ok(json!({"op": "create", "txn": "t", "path": "/unfinished"}));
    batch.finish();
    assert_eq!(cluster.json(&format!("txn outcome {txid}"))["state"], "aborted");
    assert_eq!(cluster.sh("pactfs ls /"), "rival\n");
}

#[test]
fn a_label_that_keeps_losing_gets_a_turn() {
    let cluster = Cluster::new();
    let (mut batch, append) = (cluster.batch(), json!({"op": "append", "path": "/hot", "data": base64("r")}));
    batch.ok(append.clone());
    let stop = AtomicBool::new(false);
    let has_won = std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                let mut rival = cluster.batch();
                while !stop.load(Relaxed) {
                    rival.ok(append.clone());
                }
            });
        }
        while batch.ok(json!({"op": "stat", "path": "/hot"}))["size"].as_u64() < Some(20) {}
        let has_won = (0..20).any(|_| {
            batch.ok(json!({"op": "begin", "txn": "t"}));
            batch.ok(json!({"op": "stat", "txn": "t", "path": "/hot"}));
            batch.ok(json!({"op": "create", "txn": "t", "path": "/won"}));
            std::thread::sleep(Duration::from_millis(100));
            batch.call(json!({"op": "commit", "txn": "t"}))["ok"] == true
        });
        stop.store(true, Relaxed);
        has_won
    });
    assert!(has_won);
}

#[test]
fn missing_parents_merge_and_a_conflict_says_what_was_read() {
    let cluster = Cluster::new();
    let mut batch = cluster.batch();
    for (txn, name) in [("a", "one"), ("b", "two"), ("c", "one")] {
        batch.ok(json!({"op": "begin", "txn": txn}));
        batch.ok(json!({"op": "mkdir", "txn": txn, "path": "/new/folder", "parents": true}));
        batch.ok(json!({"op": "create", "txn": txn, "path": format!("/new/folder/{name}")}));
    }
    batch.ok(json!({"op": "commit", "txn": "a"}));
    batch.ok(json!({"op": "commit", "txn": "b"}));
    let conflict = json!({"path": "/new/folder/one", "read": "absence", "by": {"user": "admin", "task": null}});
    assert_eq!(batch.call(json!({"op": "commit", "txn": "c"}))["conflict"], conflict);
    assert_eq!(cluster.sh("pactfs ls /new/folder"), "one\ntwo\n");
}

#[test]
fn a_request_with_a_misspelt_label_does_not_commit_by_itself() {
    let cluster = Cluster::new();
    cluster.put("/f", b"precious");
    let mut batch = cluster.batch();
    batch.ok(json!({"op": "begin", "txn": "a"}));
    batch.refused("invalid", json!({"op": "remove", "tx": "a", "path": "/f"}));
    batch.refused("invalid", json!({"op": "read", "txn": "a", "path": "/f", "at": "monday"}));
    batch.ok(json!({"op": "abort", "txn": "a"}));
    assert_eq!(cluster.cat("/f"), b"precious");
}

#[test]
fn a_request_that_has_a_txid_for_its_label_does_not_commit_by_itself() {
    let cluster = Cluster::new();
    cluster.put("/f", b"precious");
    let mut batch = cluster.batch();
    let txid = batch.ok(json!({"op": "begin", "txn": "a"}))["txid"].clone();
    batch.refused("invalid", json!({"op": "remove", "txid": txid, "path": "/f"}));
    batch.ok(json!({"op": "abort", "txn": "a", "txid": txid}));
    assert_eq!(cluster.cat("/f"), b"precious");
}

#[test]
fn a_commit_or_abort_that_is_refused_still_ends_its_transaction() {
    let cluster = Cluster::new();
    let mut batch = cluster.batch();
    for op in ["abort", "commit"] {
        for field in ["why", "size"] {
            let txid = batch.ok(json!({"op": "begin", "txn": "a"}))["txid"].clone();
            batch.ok(json!({"op": "create", "txn": "a", "path": "/unwanted"}));
            batch.refused("invalid", json!({"op": op, "txn": "a", field: "none"}));
            assert_eq!(batch.ok(json!({"op": "outcome", "txid": txid}))["state"], "aborted");
        }
    }
    batch.refused("invalid", json!({"op": "commit", "txn": "a"}));
    assert_eq!(cluster.sh("pactfs ls /"), "");
}

#[test]
fn ids_and_labels_that_are_long_numbers_are_not_rounded() {
    let cluster = Cluster::new();
    let (one, other) = ((1u128 << 100).to_string(), ((1u128 << 100) + 1).to_string());
    let input = format!(
        r#"{{"id": {one}, "op": "begin", "txn": {one}}}
           {{ "path" : "/\"id\": 1.5" , "op":"create", "txn": {one}, "id" : -{one} }}
           {{"txn": {other}, "op": "commit", "id": {other}}}
           {{"id": 1799172480.123456789, "op": "list", "path": 7}}"#
    );
    let done = finish(&mut cluster.command(["batch"]), input.as_bytes());
    let replies = String::from_utf8(done.stdout.clone()).unwrap();
    done.failed(1, "line 4 could not be read");
    for (id, ok) in [(&*one, true), (&format!("-{one}"), true), (&other, false), ("1799172480.123456789", false)] {
        assert!(replies.contains(&format!(r#"{{"id":{id},"ok":{ok}"#)), "{replies}");
    }
    assert_eq!(cluster.sh("pactfs ls /"), "");
}

#[test]
fn a_script_with_a_mistyped_line_removes_nothing() {
    let cluster = Cluster::new();
    cluster.put("/table", b"precious");
    let clone = r#"{"op": "clone", "txn": "a", "from": "/table", "to": "/kept",}"#;
    let remove = r#"{"op": "remove", "txn": "a", "path": "/table"}"#;
    let script = [r#"{"op": "begin", "txn": "a"}"#, "", clone, remove, r#"{"op": "commit", "txn": "a"}"#].join("\r\n");
    finish(&mut cluster.command(["batch"]), script.as_bytes()).failed(1, "line 3 could not be read");

    let joined = [clone, remove].join("\n").replace(r#""txn": "a", "#, "");
    std::fs::write(cluster.scratch().join("requests"), joined).unwrap();
    cluster.try_sh("pactfs run -- sh -c 'pactfs batch < requests 2>&1; true'").failed(1, "line 1 could not be read");
    assert_eq!(cluster.sh("pactfs ls /"), "table\n");

    // As two files that each begin with a byte order mark.
    let mended = format!("\u{feff}{}", script.replace(",}", "}").replace(remove, &format!("\u{feff}{remove}")));
    finish(&mut cluster.command(["batch"]), mended.as_bytes()).succeeded();
    assert_eq!(cluster.sh("pactfs ls /"), "kept\n");
}

#[test]
fn the_requests_of_a_joined_transaction_run_in_order() {
    let cluster = Cluster::new();
    let mut requests = Vec::new();
    for number in 0..100 {
        let (current, saved) = (format!("/current{number}"), format!("/saved{number}"));
        requests.push(json!({"op": "write", "path": current, "offset": 0, "data": base64([b'x'; 20_000])}));
        requests.push(json!({"op": "clone", "from": current, "to": saved}));
        requests.push(json!({"op": "truncate", "path": current, "size": 0}));
    }
    let input = Vec::from_iter(requests.iter().map(Value::to_string)).join("\n");
    finish(&mut cluster.command(["run", "--", "pactfs", "batch"]), input.as_bytes()).succeeded();
    assert_eq!(cluster.sh("pactfs cat /saved{0..99} | wc -c; pactfs cat /current{0..99} | wc -c"), "2000000\n0\n");
}
