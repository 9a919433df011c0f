//! Adding and retiring namenodes while the cluster runs, and while everyone keeps the file that they had.

use pactfs_cluster::ClusterShape;
use serde_json::json;

use crate::last_copy::start_all_but;
use crate::support::{Cluster, base64, eventually, small};

fn await_members(cluster: &Cluster, members: &[&str]) {
    eventually("the view has these members", || {
        let status = cluster.json("status");
        status["members"] == json!(members) && status["writable"] == true && !status["arbiter"].is_null()
    });
}

#[test]
fn every_namenode_is_replaced_with_no_restart_and_no_new_file() {
    let cluster = Cluster::with(ClusterShape { datanodes: 3, schedulers: 1, workers: 1, ..small() });
    cluster.add_user("ada", "lab");
    let run_job = |name: &str| {
        let spec = format!("name = '{name}'\ninput = ['/in']\noutput = '/{name}'\nmap.command = 'cat'");
        std::fs::write(cluster.scratch().join("job.toml"), spec).unwrap();
        cluster.sh("pactfs --cluster ada.toml --timeout 5m job run job.toml");
        assert_eq!(cluster.sh("pactfs --cluster ada.toml --timeout 5m cat /in"), "words\n");
    };
    cluster.sh("cp -r cluster/nodes first-files");
    let mut batch = cluster.batch();
    batch.ok(json!({"op": "begin", "txn": "t"}));
    batch.ok(json!({"op": "create", "txn": "t", "path": "/in"}));
    batch.ok(json!({"op": "append", "txn": "t", "path": "/in", "data": base64("words\n")}));

    let join = |name: &str| {
        assert_eq!(cluster.json("node join --dir cluster --timeout 5m")["name"], name);
        cluster.sh(&format!("cp cluster/nodes/{name}.toml first-files; pactfs cluster start --dir cluster {name}"));
    };
    cluster.kill("nn3").unwrap();
    cluster.sh("pactfs node retire --dir cluster --timeout 5m nn3");
    join("nn4");
    join("nn5");
    // One of these is the coordinator.
    cluster.sh("pactfs node retire --dir cluster --timeout 5m nn1 nn2");
    await_members(&cluster, &["nn4", "nn5"]);
    batch.ok(json!({"op": "commit", "txn": "t"}));
    run_job("before");

    cluster.sh("pactfs cluster down --dir cluster; cp first-files/* cluster/nodes
        for node in dn1 dn2 dn3 sched1 worker1 arb1 arb2 nn4 nn5; do pactfs cluster start --dir cluster $node; done");
    run_job("after");
    await_members(&cluster, &["nn4", "nn5"]);

    for (command, refusal) in [
        ("retire nn4", "fewer than 2 namenodes"),
        ("retire dn1", "dn1 is not a namenode"),
        ("join nn1", "the name nn1 has been used"),
        ("add namenode", "keeps its own list"),
    ] {
        cluster.try_sh(&format!("pactfs node {command} --dir cluster --timeout 5m")).failed(1, refusal);
    }
}

#[test]
fn a_retirement_that_was_killed_at_its_last_step_can_be_run_again() {
    let cluster = Cluster::with(small());
    let retire = "pactfs node retire --dir cluster --timeout 5m nn3";
    // That step removes the namenode's file.
    cluster.sh(&format!("cp cluster/nodes/nn3.toml .; {retire}; cp nn3.toml cluster/nodes"));
    for _ in 0..2 {
        cluster.sh(retire);
        assert!(!cluster.dir().join("nodes/nn3.toml").exists());
    }
    await_members(&cluster, &["nn1", "nn2"]);
}

#[test]
fn namenodes_are_not_changed_live_until_the_upgrade_is_finalized() {
    let cluster = Cluster::stopped(ClusterShape { datanodes: 2, ..small() });
    cluster.sh("PACTFS_NEWEST_FORMAT=3 pactfs cluster up --dir cluster");
    cluster.try_sh("pactfs node join --dir cluster --timeout 5m").failed(1, "finalize");
    assert!(!cluster.dir().join("nodes/nn4.toml").exists());
}

#[test]
fn a_restore_does_not_bring_back_the_list_that_its_backup_had() {
    let cluster = Cluster::with(ClusterShape { datanodes: 3, ..small() });
    let join = |name: &str| {
        cluster.sh(&format!("pactfs node join --dir cluster --timeout 5m; pactfs cluster start --dir cluster {name}"));
    };
    join("nn4");
    cluster.sh("echo kept | pactfs --timeout 5m put - /kept; pactfs admin wait-safe; pactfs admin backup monday
        pactfs node retire --dir cluster --timeout 5m nn1");
    cluster.sh("for node in nn2 nn3 nn4; do pactfs cluster kill --dir cluster $node; done
        rm -r cluster/nn?; for node in nn2 nn3 nn4; do pactfs cluster start --dir cluster $node; done
        pactfs --timeout 5m admin restore monday; pactfs --timeout 5m admin restore --finish");
    join("nn5");
    await_members(&cluster, &["nn2", "nn3", "nn4", "nn5"]);
    assert!(!cluster.sh("pactfs --json status").contains("nn1"));
    assert_eq!(cluster.sh("pactfs cat /kept"), "kept\n");
}

#[test]
fn a_change_that_loses_its_coordinator_halfway_does_not_say_that_nothing_changed() {
    let cluster = Cluster::with(small());
    await_members(&cluster, &["nn1", "nn2", "nn3"]);
    // With no arbiter it cannot take its last step.
    cluster.sh("for node in arb1 arb2; do pactfs cluster kill --dir cluster $node; done");
    std::thread::scope(|scope| {
        let retiring = scope.spawn(|| cluster.try_sh("pactfs node retire --dir cluster --timeout 10s nn3"));
        eventually("it has begun", || cluster.json("status")["advice"].to_string().contains("being added or retired"));
        ["nn1", "nn2", "nn3"].into_iter().for_each(|name| cluster.kill(name).unwrap());
        retiring.join().unwrap().failed(3, " again");
    });
}

#[test]
fn retiring_a_namenode_that_a_cold_start_waits_for_loses_none_of_its_commits() {
    let cluster = Cluster::with(small());
    cluster.sh("pactfs admin wait-safe");
    cluster.kill("nn3").unwrap();
    cluster.sh("pactfs mkdir /before");
    cluster.pause("nn1").unwrap();
    cluster.sh("cp -a cluster/nn1 older");
    cluster.resume("nn1").unwrap();
    cluster.sh("pactfs mkdir /confirmed");
    cluster.down().unwrap();
    cluster.sh("rm -r cluster/nn1; mv older cluster/nn1");
    start_all_but(&cluster, &["nn2"]);
    assert_ne!(cluster.try_sh("pactfs node retire --dir cluster nn2 --timeout 8s").code, Some(0));
    cluster.start("nn2").unwrap();
    cluster.sh("pactfs stat /confirmed --timeout 1m; pactfs mkdir /after");
}

#[test]
fn a_join_that_a_power_cut_has_interrupted_can_be_run_again() {
    let cluster = Cluster::with(small());
    // Its last step is to write these files.
    cluster.sh("mkdir before; cp -r cluster/*.toml cluster/nodes before; pactfs node join --dir cluster --timeout 5m");
    cluster.down().unwrap();
    cluster.sh("rm cluster/*.toml; cp -r before/* cluster");
    start_all_but(&cluster, &[]);
    cluster.sh("pactfs node join --dir cluster --timeout 1m; pactfs mkdir /afterwards");
    await_members(&cluster, &["nn1", "nn2", "nn3", "nn4"]);
}

#[test]
fn the_audit_log_has_a_gap_for_a_namenode_that_has_been_retired() {
    let cluster = Cluster::with(small());
    let gaps = |flags: &str| cluster.sh(&format!("pactfs audit {flags} | grep -c 'GAP.* on nn1 .*retired' || true"));
    cluster.sh("pactfs admin wait-safe; pactfs node retire --dir cluster --timeout 5m nn1");
    assert_eq!(gaps("--user nobody"), "1\n");
    eventually("it is over", || gaps("--since 1s") == "0\n");
}
