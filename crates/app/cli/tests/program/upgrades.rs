//! Data folders and nodes of other formats. `verify/upgrade` does the same with two real releases, under load.

use std::fs;

use pactfs_cluster::ClusterShape;
use pactfs_types::Formats;
use pactfs_types::config::Layout;
use serde_json::{Map, Value, json};

use crate::support::{Cluster, eventually, small};

/// Whether `now` says all that `then` did. A later release may add fields.
fn says_all(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Object(now), Value::Object(then)) => {
            then.iter().all(|(key, then)| now.get(key).is_some_and(|now| says_all(now, then)))
        }
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len() && now.iter().zip(then).all(|(now, then)| says_all(now, then))
        }
        _ => now == then,
    }
}

/// `scripts/record-format` made these folders. They hold files, a snapshot, and jobs that ended, failed and still ran.
#[test]
fn the_recorded_folders_of_each_format_are_read() {
    for format in Formats::KNOWN.newest_first() {
        let recorded = format!("{}/../../../verify/formats/{format}", env!("CARGO_MANIFEST_DIR"));
        let layout = Layout { block_bytes: 2 << 20, copies: 3 };
        let cluster = Cluster::stopped(ClusterShape {
            datanodes: 3,
            schedulers: 1,
            workers: 1,
            slots: Some(2),
            layout,
            ..small()
        });
        cluster.sh(&format!("tar --extract --no-same-owner --file {recorded}/folders.tar.gz --directory cluster"));
        cluster.sh("PACTFS_JOB_HISTORY=36500d pactfs cluster up --dir cluster");
        assert_eq!(cluster.json("admin upgrade status")["format"], format.0);

        let answers = fs::read(format!("{recorded}/answers.json")).unwrap();
        for (question, then) in serde_json::from_slice::<Map<String, Value>>(&answers).unwrap() {
            let (now, then) = (cluster.sh(&question), then.as_str().unwrap());
            let parse = |text: &str| serde_json::from_str(text).unwrap_or_else(|_| Value::from(text));
            assert!(says_all(&parse(&now), &parse(then)), "format {format}, {question}:\n{now}\nand not\n{then}");
        }
    }
}

/// One program plays both releases here. What the second format added is the host of a session, and `commit_ms`.
#[test]
fn a_new_format_is_stored_only_once_it_is_finalized_and_old_nodes_are_then_refused() {
    let cluster = Cluster::stopped(ClusterShape { schedulers: 1, workers: 1, ..small() });
    let old = "PACTFS_NEWEST_FORMAT=1 pactfs";
    cluster.sh(&format!("{old} cluster up --dir cluster; echo words | pactfs put - /in"));
    let restart = |program: &str, nodes: &str| {
        cluster.sh(&format!("for node in {nodes}; do pactfs cluster kill --dir cluster $node; done"));
        cluster.sh(&format!("{program} cluster up --dir cluster"));
    };
    let commit_ms_as_stored = |job: &str| {
        let spec = format!("name = '{job}'\ninput = ['/in']\noutput = '/{job}'\nmap.command = 'cat'");
        fs::write(cluster.scratch().join("job.toml"), spec).unwrap();
        cluster.sh(&format!("{old} job run job.toml"));
        restart("pactfs", "sched1");
        cluster.json(&format!("job logs {job}"))[0]["commit_ms"].clone()
    };
    let host_as_stored = || {
        let mut batch = cluster.batch();
        batch.ok(json!({"op": "begin", "txn": "t"}));
        batch.ok(json!({"op": "stat", "txn": "t", "path": "/in"}));
        restart("pactfs", cluster.json("status")["coordinator"].as_str().unwrap());
        batch.ok(json!({"op": "stat", "txn": "t", "path": "/"}));
        let open = cluster.json("txn list");
        open.as_array().unwrap().iter().find(|open| open["user"] == "admin").unwrap()["host"].clone()
    };

    restart("pactfs", "arb1 arb2 nn1 nn2 nn3 dn1 dn2 dn3 sched1 worker1");
    cluster.try_sh("pactfs admin upgrade finalize --force").failed(1, "upgrade them: dn4");
    assert_eq!((commit_ms_as_stored("early"), host_as_stored()), (Value::Null, Value::Null));

    cluster.kill("dn4").unwrap();
    cluster.try_sh("pactfs admin upgrade finalize").failed(1, "--force: dn4");
    cluster.add_user("ada", "lab");
    cluster.try_sh("pactfs --cluster ada.toml admin upgrade finalize --force").failed(1, "administrator");
    assert_eq!(cluster.json("admin upgrade finalize --force"), json!({"format": 2, "changed": true, "unaware": []}));
    // It missed the news, and so its folder cannot refuse it.
    cluster.try_sh(&format!("{old} cluster start --dir cluster dn4"));
    let absentee = || cluster.node("dn4").unwrap();
    eventually("it stopped", || absentee().pid.is_none());
    assert!(fs::read_to_string(absentee().log).unwrap().contains("the cluster is in format 2"));
    assert!(commit_ms_as_stored("late").is_u64() && host_as_stored().is_string());

    cluster.kill("dn1").unwrap();
    cluster.try_sh(&format!("{old} cluster start --dir cluster dn1")).failed(1, "the data folder is in format 2");
}

/// Everything about the files below `folder` that writing to them would change.
fn fingerprint(cluster: &Cluster, folder: &str) -> String {
    cluster.sh(&format!("cd {folder}; find . -printf '%p %T@ %C@\n' | sort; find . -type f | sort | xargs cksum"))
}

#[test]
fn a_folder_that_is_too_old_or_too_new_is_refused_and_left_untouched() {
    let cluster = Cluster::new();
    cluster.put("/kept", b"words");
    cluster.down().unwrap();
    let Formats { oldest, newest } = Formats::KNOWN;
    let mark = |format: u16| format!("{format} {:08x}\n", crc32fast::hash(format.to_string().as_bytes()));
    for node in ["nn1", "dn1"] {
        let (folder, file) = (format!("cluster/{node}"), cluster.dir().join(node).join("format"));
        let own = fs::read(&file).unwrap();
        for (content, words) in [
            (Some(mark(newest.0 + 1)), "install a newer pactfs"),
            (Some(mark(oldest.0 - 1)), "upgrade through each release in between"),
            (None, "older than the first stable format"),
        ] {
            content.map_or_else(|| fs::remove_file(&file), |content| fs::write(&file, content)).unwrap();
            let before = fingerprint(&cluster, &folder);
            cluster.try_sh(&format!("pactfs cluster start --dir cluster {node}")).failed(1, words);
            assert_eq!(fingerprint(&cluster, &folder), before);
        }
        fs::write(&file, own).unwrap();
    }
    cluster.up().unwrap();
    assert_eq!(cluster.cat("/kept"), b"words");
}
