//! Data folders and nodes of other formats. `verify/upgrade` does the same with two real releases, under load.

use std::fs;

use pactfs_cluster::ClusterShape;
use pactfs_types::Formats;
use serde_json::{Value, json};

use crate::support::{Cluster, eventually, small};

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
        let txid = batch.ok(json!({"op": "begin", "txn": "t"}))["txid"].clone();
        batch.ok(json!({"op": "stat", "txn": "t", "path": "/in"}));
        restart("pactfs", cluster.json("status")["coordinator"].as_str().unwrap());
        batch.ok(json!({"op": "stat", "txn": "t", "path": "/"}));
        let open = cluster.json("txn list");
        // The scheduler may have transactions of the same user's.
        open.as_array().unwrap().iter().find(|open| open["txid"] == txid).unwrap()["host"].clone()
    };

    restart("pactfs", "arb1 arb2 nn1 nn2 nn3 dn1 dn2 dn3 sched1 worker1");
    cluster.try_sh("pactfs admin upgrade finalize --force").failed(1, "upgrade them: dn4");
    assert_eq!((commit_ms_as_stored("early"), host_as_stored()), (Value::Null, Value::Null));

    cluster.kill("dn4").unwrap();
    cluster.try_sh("pactfs admin upgrade finalize").failed(1, "--force: dn4");
    cluster.add_user("ada", "lab");
    cluster.try_sh("pactfs --cluster ada.toml admin upgrade finalize --force").failed(1, "administrator");
    let newest = Formats::KNOWN.newest;
    let finalized = json!({"format": newest, "changed": true, "unaware": []});
    assert_eq!(cluster.json("admin upgrade finalize --force"), finalized);
    // It missed the news, and so its folder cannot refuse it.
    cluster.try_sh(&format!("{old} cluster start --dir cluster dn4"));
    let absentee = || cluster.node("dn4").unwrap();
    eventually("it stopped", || absentee().pid.is_none());
    assert!(fs::read_to_string(absentee().log).unwrap().contains(&format!("the cluster is in format {newest}")));
    assert!(commit_ms_as_stored("late").is_u64() && host_as_stored().is_string());

    cluster.kill("dn1").unwrap();
    let refusal = format!("the data folder is in format {newest}");
    cluster.try_sh(&format!("{old} cluster start --dir cluster dn1")).failed(1, &refusal);
}

/// Everything about the files below `folder` that writing to them would change.
fn fingerprint(cluster: &Cluster, folder: &str) -> String {
    cluster.sh(&format!("cd {folder}; find . -printf '%p %T@ %C@\n' | sort; find . -type f | sort | xargs cksum"))
}

#[test]
fn a_folder_that_is_too_new_or_anothers_is_refused_and_left_untouched() {
    let cluster = Cluster::new();
    cluster.put("/kept", b"words");
    cluster.down().unwrap();
    let too_new = Formats::KNOWN.newest.0 + 1;
    let mark = format!("{too_new} {:08x}\n", crc32fast::hash(too_new.to_string().as_bytes()));
    for (role, node, other) in [("namenode", "nn1", "nn2"), ("datanode", "dn1", "dn2")] {
        let (folder, file) = (format!("cluster/{node}"), cluster.dir().join(node).join("format"));
        let is_refused = |script: String, words| {
            let before = fingerprint(&cluster, &folder);
            cluster.try_sh(&script).failed(1, words);
            assert_eq!(fingerprint(&cluster, &folder), before);
        };
        let own = fs::read(&file).unwrap();
        fs::remove_file(&file).unwrap();
        is_refused(
            format!("timeout 60 pactfs {role} --config cluster/nodes/{other}.toml --data {folder}"),
            "belongs to",
        );
        // With no label either, which a folder that is taken gets again.
        fs::remove_file(file.with_file_name("owner")).unwrap();
        fs::write(&file, &mark).unwrap();
        is_refused(format!("pactfs cluster start --dir cluster {node}"), "install a newer pactfs");
        fs::write(&file, own).unwrap();
    }
    cluster.up().unwrap();
    assert_eq!(cluster.cat("/kept"), b"words");
}

#[test]
fn a_folder_whose_mark_is_lost_or_ruined_is_opened_and_marked_again() {
    let cluster = Cluster::new();
    cluster.put("/kept", b"words");
    cluster.sh("pactfs admin upgrade finalize; pactfs cluster down --dir cluster
        mv cluster/nn1/format mark; rm cluster/dn1/format; echo rot | tee cluster/{nn2,dn2}/format");
    cluster.up().unwrap();
    assert_eq!(cluster.cat("/kept"), b"words");
    let compare = "for node in nn1 nn2 dn1 dn2; do cmp mark cluster/$node/format; done";
    eventually("they were marked", || cluster.try_sh(compare).code == Some(0));
}

/// That release reads no mark. It refuses a folder whose label is not exactly its own, and a `cluster.toml` with a field
/// that it does not know. `verify/upgrade-with-a-stop` runs the release itself.
#[test]
fn the_first_release_could_use_the_folders_until_they_are_finalized_and_no_longer() {
    let cluster = Cluster::stopped(small());
    cluster.sh("PACTFS_NEWEST_FORMAT=1 pactfs cluster up --dir cluster; pactfs cluster down --dir cluster
        pactfs cluster up --dir cluster; pactfs node add --dir cluster mount
        pactfs node add --dir cluster worker; pactfs node remove --dir cluster worker1");
    assert_eq!(cluster.sh("sed '/^\\[/q' cluster/cluster.toml | grep -o '^[a-z_]* ='"), "local =\nmaster_key =\n");
    assert_eq!(cluster.json("node add --dir cluster mount")["name"], "mount2");

    let id = cluster.client_config().unwrap().credentials.cluster_id();
    let plain_labels = || cluster.sh(&format!("cat cluster/*/owner | grep -c ' of cluster {id}$' || true"));
    assert_eq!(plain_labels(), "7\n");
    cluster.sh("pactfs admin upgrade finalize");
    assert_eq!(plain_labels(), "0\n");
}

#[test]
fn a_user_who_is_added_with_no_cluster_or_before_finalizing_has_the_groups_in_the_key() {
    let cluster = Cluster::stopped(small());
    let offline = cluster.try_sh("pactfs user add ada --group lab --out ada.toml");
    assert!(offline.code == Some(0) && offline.stderr.contains("no namenode answered"), "{offline:?}");
    cluster.sh("PACTFS_NEWEST_FORMAT=1 pactfs cluster up --dir cluster; pactfs cluster down --dir cluster
        pactfs cluster up --dir cluster; echo ours | pactfs put - /lab; pactfs chown :lab /lab; pactfs chmod 640 /lab");
    assert_eq!(cluster.json("user add bob --group lab --out bob.toml")["registered"], false);
    cluster.try_sh("pactfs user revoke --force bob").failed(1, "finalize");
    cluster.sh("pactfs admin upgrade finalize");
    assert_eq!(cluster.json("user add eve --group lab --out eve.toml")["registered"], true);
    assert_eq!(
        cluster.sh("for user in ada bob eve; do pactfs --cluster $user.toml cat /lab; done"),
        "ours\n".repeat(3)
    );

    cluster.try_sh("pactfs user revoke bob").failed(1, "--force");
    cluster.sh("pactfs user revoke --force bob");
    cluster.try_sh("pactfs --cluster bob.toml cat /lab").failed(1, "revoked");
}

#[test]
fn a_user_can_be_added_while_too_few_namenodes_run_to_commit() {
    let cluster = Cluster::new();
    cluster.sh("pactfs cluster down --dir cluster; pactfs cluster start --dir cluster nn1");
    let added = cluster.try_sh("pactfs --timeout 1s user add ada --group lab --out ada.toml");
    assert!(added.code == Some(0) && added.stderr.contains("cannot commit"), "{added:?}");
    cluster.sh("pactfs cluster up --dir cluster; pactfs --cluster ada.toml mkdir /ada");
    assert_eq!(cluster.json("stat /ada")["group"], "lab");
}
