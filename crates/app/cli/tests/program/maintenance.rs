//! The runbooks for taking disks away, followed to the letter while the cluster is in use.

use pactfs_cluster::ClusterShape;
use pactfs_types::config::Layout;

use crate::support::{Cluster, random_bytes, small};

const RUNBOOKS: &str = include_str!("../../../../../docs/operating/runbooks.md");

/// What the runbooks leave to the machine, for a local cluster.
const MACHINE: &str = r#"
    systemctl() { pactfs cluster ${1/stop/kill} --dir cluster ${2#*@} > /dev/null; }
    mount_new_disk() { local folder=folder_$1; rm -r "${!folder}"; }
"#;

/// One transaction stays open, and files are committed one after another, until the script calls `finish`.
const LOAD: &str = r#"
    trap 'touch stop' EXIT
    pactfs run -- sh -ec 'pactfs put data /open; touch stored; until [ -e stop ]; do sleep 0.1; done
        pactfs cat /open | cmp - data' & open=$!
    (n=0; until [ -e stop ]; do pactfs put data /load/$((n += 1)); sleep 0.05; done) & load=$!
    until [ -e stored ]; do kill -0 $open; sleep 0.1; done
    finish() { touch stop; wait $open; wait $load; }
"#;

/// The commands that the runbook of this name shows.
fn runbook(name: &str) -> String {
    let section = RUNBOOKS.split("\n### ").find(|section| section.starts_with(name)).unwrap();
    section.lines().filter(|line| line.starts_with("    ")).map(|line| format!("{line}\n")).collect()
}

/// Runs `script` under load with two copies of each block, and then reads back all that was written.
fn loses_nothing(script: &str) {
    let cluster = Cluster::with(ClusterShape { layout: Layout { copies: 2, ..small().layout }, ..small() });
    let data = random_bytes(600_000);
    std::fs::write(cluster.scratch().join("data"), &data).unwrap();
    cluster.put("/before", &data);
    let folder = |node: &pactfs_cluster::NodeStatus| Some(format!("folder_{}={:?}\n", node.name, node.data.as_ref()?));
    let folders: String = cluster.ps().iter().filter_map(folder).collect();
    cluster.sh(&format!("{folders}{MACHINE}{LOAD}{script}\nfinish; pactfs admin wait-safe; pactfs fsck"));
    cluster.sh("pactfs get -r / all; for file in all/before all/open all/load/*; do cmp $file data; done");
}

#[test]
fn every_disk_is_replaced_as_the_runbook_says() {
    // The namenodes in between make for failovers.
    loses_nothing(&format!("for name in dn1 nn1 dn2 nn2 dn3 nn3 dn4; do\n{}done", runbook("Replace a disk")));
}

#[test]
fn a_drain_takes_the_blocks_of_open_transactions_along() {
    loses_nothing(
        "for name in dn1 dn2 dn3 dn4; do
            pactfs admin drain $name; systemctl stop $name; mount_new_disk $name
            systemctl start $name; pactfs admin undrain $name
        done",
    );
}

#[test]
fn it_is_not_safe_while_a_namenode_or_an_arbiter_is_down() {
    let cluster = Cluster::new();
    for node in ["nn3", "arb1"] {
        cluster.sh(&format!("pactfs cluster kill --dir cluster {node}"));
        cluster.try_sh("timeout 2 pactfs admin wait-safe").failed(124, "");
        cluster.sh(&format!("pactfs cluster start --dir cluster {node}; pactfs admin wait-safe"));
    }
}

#[test]
fn a_new_coordinator_says_that_it_may_not_know_of_every_open_transaction() {
    let cluster = Cluster::new();
    let coordinator = cluster.json("status")["coordinator"].clone();
    let said = cluster.sh(&format!(
        "mkfifo begun end; pactfs run -- sh -c 'pactfs mkdir /d; echo > begun; cat end' & run=$!
        cat begun; kill -STOP $run; trap 'kill -CONT $run; echo > end' EXIT
        pactfs cluster kill --dir cluster {coordinator}; pactfs mkdir /other; pactfs txn list 2>&1; pactfs status"
    ));
    assert!(said.contains("may be incomplete") && said.contains("at least 0 open"), "{said}");
}

fn in_racks() -> (Cluster, Vec<u8>) {
    let cluster = Cluster::with(ClusterShape { datanodes: 8, racks: 4.try_into().ok(), ..small() });
    let data = random_bytes(2_000_000);
    cluster.put("/reads/data", &data);
    (cluster, data)
}

#[test]
fn a_rack_is_rebooted_in_a_maintenance_that_outlives_the_coordinator() {
    let (cluster, data) = in_racks();
    cluster.sh("pactfs admin wait-safe; pactfs admin maintenance start --rack rack1 --for 2h");
    let blocks = cluster.json("blocks /reads/data");
    for node in ["dn1", "dn5", cluster.json("status")["coordinator"].as_str().unwrap()] {
        cluster.kill(node).unwrap();
    }
    cluster.put("/meanwhile", &data);
    assert_eq!(cluster.json("admin maintenance list")[0]["rack"], "rack1");
    cluster.try_sh("pactfs admin maintenance start --rack rack2 --for 2h").failed(1, "end the maintenance of dn");
    cluster.add_user("ada", "lab");
    cluster.try_sh("pactfs --cluster ada.toml admin maintenance end --rack rack1").failed(1, "administrator");

    cluster.up().unwrap();
    cluster.sh("pactfs admin maintenance end --rack rack1; pactfs admin wait-safe");
    assert_eq!(cluster.json("admin maintenance list"), serde_json::json!([]));
    assert_eq!(cluster.json("blocks /reads/data"), blocks);
    assert!(cluster.cat("/reads/data") == data && cluster.cat("/meanwhile") == data);
}

#[test]
fn a_rack_and_a_machine_are_drained_and_a_folder_is_then_checked() {
    let (cluster, data) = in_racks();
    cluster.put("/other", &data);
    assert_eq!(cluster.json("admin drain --rack rack1")["datanodes"], serde_json::json!(["dn1", "dn5"]));
    cluster.sh("pactfs admin drain --host dn2; pactfs admin wait-safe");
    ["dn1", "dn5", "dn2"].into_iter().for_each(|node| cluster.kill(node).unwrap());
    let found = cluster.json("fsck /reads");
    assert_eq!(
        ["files", "blocks", "copies_read", "under_replicated_blocks"].map(|it| found[it].as_u64().unwrap()),
        [1, 31, 93, 0]
    );
    cluster.try_sh("pactfs admin drain dn3 --host dn3").failed(2, "cannot be used with");
}
