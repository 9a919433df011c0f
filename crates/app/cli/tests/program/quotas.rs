//! Quotas as users and administrators meet them.

use pactfs_cluster::ClusterShape;
use serde_json::json;

use crate::support::{Cluster, eventually, small};

#[test]
fn a_quota_holds_across_a_failover_and_stops_an_endless_upload() {
    let cluster = Cluster::new();
    cluster.add_user("ada", "lab");
    let ada = |script: &str| cluster.try_sh(&format!("export PACTFS_CLUSTER=ada.toml; {script}"));
    cluster.sh("pactfs quota set --user ada --bytes 1KiB; pactfs quota set --user ada --files 3");
    ada("pactfs quota set --user ada --bytes none").failed(1, "only an administrator");
    ada("head -c 1000 /dev/zero | pactfs put - /tree/first").succeeded();

    cluster.sh(&format!("pactfs cluster kill --dir cluster {}", cluster.json("status")["coordinator"]));
    ada("pactfs cp /tree/first /second").failed(1, "user ada may own 1024 bytes, has 1000, and would get 1000 more");
    ada("pactfs mkdir -p /a/b").failed(1, "user ada may own 3 files");
    ada("pactfs put - /endless < /dev/zero").failed(1, "not committed yet");
    assert_eq!(
        cluster.json("--cluster ada.toml quota list"),
        json!([
            {"kind": "user", "name": "ada", "bytes": 1000, "bytes_max": 1024, "files": 2, "files_max": 3},
            {"kind": "group", "name": "lab", "bytes": 1000, "bytes_max": null, "files": 2, "files_max": null},
        ])
    );
    cluster.sh("pactfs quota set --user ada --bytes none --files none");
    ada("pactfs cp /tree/first /second").succeeded();
}

#[test]
fn files_from_before_an_upgrade_are_counted_once_it_is_finalized_though_the_coordinator_dies() {
    let cluster = Cluster::stopped(small());
    cluster.sh("PACTFS_NEWEST_FORMAT=1 pactfs cluster up --dir cluster");
    cluster.add_user("ada", "lab");
    let ada = |script: &str| cluster.try_sh(&format!("export PACTFS_CLUSTER=ada.toml; {script}"));
    ada("mkdir few; for nth in $(seq 500); do echo 123456789 > few/$nth; done; pactfs put -r few /few
        pactfs mkdir /many; for nth in $(seq 60); do pactfs cp -r /few /many/$nth; done; pactfs rm -r /few")
    .succeeded();
    cluster.sh("pactfs cluster down --dir cluster; pactfs cluster up --dir cluster");
    for command in ["list", "set --user ada --files 1"] {
        cluster.try_sh(&format!("pactfs quota {command}")).failed(1, "`pactfs admin upgrade finalize`");
    }

    let coordinator = cluster.json("status")["coordinator"].as_str().unwrap().to_owned();
    cluster.sh("pactfs admin upgrade finalize");
    ada("pactfs rm -r /many/1; pactfs rm -r /many/60").succeeded();
    cluster.kill(&coordinator).unwrap();
    ada("pactfs rm /many/2/1; pactfs rm /many/59/1").succeeded();
    let (files, folders) = (58 * 500 - 2, 59);
    eventually("her files were counted, less those in the removed trees", || {
        let is_counted = ada("pactfs quota list").code == Some(0);
        let hers = || cluster.json("--cluster ada.toml quota list")[0].clone();
        is_counted && (hers()["files"] == files + folders && hers()["bytes"] == 10 * files)
    });
    cluster.sh(&format!("pactfs quota set --user ada --files {}", files + folders + 1));
    ada("pactfs mkdir /last").succeeded();
    ada("pactfs mkdir /more").failed(1, "user ada may own");
}

#[test]
fn a_job_that_only_removes_frees_the_bytes_of_a_user_who_is_over_a_quota() {
    let cluster = Cluster::with(ClusterShape { schedulers: 1, workers: 1, ..small() });
    cluster.add_user("ada", "lab");
    let ada = |script: &str| cluster.try_sh(&format!("export PACTFS_CLUSTER=ada.toml; {script}"));
    let spec =
        "name = 'tidy'\ninput = ['/in']\noutput = '/out'\nmax_attempts = 1\nmap.command = 'pactfs rm /old/deep/big'";
    std::fs::write(cluster.scratch().join("job.toml"), spec).unwrap();
    ada("echo x | pactfs put - /in; head -c 100000 /dev/zero | pactfs put - /old/deep/big").succeeded();
    cluster.sh("pactfs quota set --user ada --bytes 1000");
    ada("echo x | pactfs put - /new").failed(1, "user ada may own 1000 bytes");
    ada("pactfs job run job.toml").succeeded();
    eventually("what was kept has gone", || ada("echo x | pactfs put - /new").code == Some(0));
}

#[test]
fn a_folders_quota_binds_commands_and_the_publication_of_a_job() {
    let cluster = Cluster::with(ClusterShape { schedulers: 1, workers: 1, ..small() });
    cluster.add_user("ada", "lab");
    let ada = |script: &str| cluster.try_sh(&format!("export PACTFS_CLUSTER=ada.toml; {script}"));
    let spec = "name = 'big'\ninput = ['/in']\noutput = '/project/out'\nmap.command = 'seq 100'";
    std::fs::write(cluster.scratch().join("job.toml"), spec).unwrap();
    ada("echo x | pactfs put - /in; head -c 1000 /dev/zero | pactfs put - /project/deep/first").succeeded();
    cluster.sh("pactfs quota set --folder /project --bytes 1KiB");
    ada("pactfs quota set --folder /project --bytes none").failed(1, "only an administrator");
    let refusal = "folder /project may hold 1024 bytes, has 1000, and would get";
    ada("pactfs cp /project/deep/first /project/second").failed(1, refusal);
    ada("pactfs job run job.toml").failed(1, refusal);
    assert_eq!(
        cluster.json("--cluster ada.toml quota list")[2],
        json!({"kind": "folder", "name": "/project", "bytes": 1000, "bytes_max": 1024, "files": 2, "files_max": null,
            "counting": false})
    );
    cluster.sh("pactfs quota set --folder /project --bytes none");
    ada("pactfs job run job.toml").succeeded();
    // Under a transaction it walks.
    assert_eq!(cluster.json("du /project")["bytes"], 1292);
    assert_eq!(cluster.sh("pactfs du --json /project"), cluster.sh("pactfs run -- pactfs du --json /project"));
}

#[test]
fn a_large_tree_is_judged_whole_when_it_moves_below_a_quota() {
    let cluster = Cluster::new();
    cluster.sh("mkdir seed; touch seed/{1..5000}; pactfs put -r seed /tree/0; pactfs mkdir /small /large
        for n in {1..5}; do pactfs cp -r /tree/0 /tree/$n; done; pactfs cp -r /tree /twin
        pactfs quota set --folder /small --files 25000; pactfs quota set --folder /large --files 35000");
    cluster.try_sh("pactfs mv /tree /small/tree").failed(1, "may hold 25000 files");
    cluster.sh("pactfs mv /twin /large/tree");
}
