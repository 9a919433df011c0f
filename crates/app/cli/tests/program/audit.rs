//! The audit log, as `pactfs audit` shows it.

use pactfs_cluster::ClusterShape;
use serde_json::Value;

use crate::support::{Cluster, eventually, small};

/// Each line of `pactfs audit FLAGS`, as these of its fields.
pub fn audited(cluster: &Cluster, flags: &str, fields: &[&str]) -> Vec<String> {
    let summary = |line: &str| {
        let line: Value = serde_json::from_str(line).unwrap();
        Vec::from_iter(fields.iter().filter_map(|&field| line[field].as_str())).join(" ")
    };
    cluster.sh(&format!("pactfs audit {flags} --json")).lines().map(summary).collect()
}

#[test]
fn a_link_that_only_a_snapshot_has_does_not_hide_what_was_copied() {
    let cluster = Cluster::new();
    cluster.sh("echo x | pactfs put - /study/file; pactfs ln -s /study /way; pactfs snapshot create then
        pactfs rm /way; pactfs mkdir /way; pactfs cp --at then /way/file /way/file");
    assert_eq!(audited(&cluster, "--path /study/file", &["action", "to"]), ["create", "copy /way/file"]);
}

#[test]
fn it_tells_what_a_user_did_whatever_the_name_and_says_where_it_has_a_gap() {
    let cluster = Cluster::new();
    cluster.add_user("ada", "lab");
    let ada = |script: &str| cluster.try_sh(&format!("export PACTFS_CLUSTER=ada.toml; {script}"));
    let audited = |flags| audited(&cluster, flags, &["outcome", "action", "path", "to"]);
    cluster
        .sh("echo x | pactfs put - /study/open; pactfs cp /study/open /study/closed; pactfs chmod 600 /study/closed");
    ada("pactfs ln -s /study/../study /way; pactfs cat /way/open").succeeded();
    ada("pactfs cat /way/closed").failed(1, "refused by mode");
    ada("pactfs rm /study/open").failed(1, "refused by mode");
    ada("pactfs run -- sh -c 'pactfs cp /study/open /copy; pactfs cat /copy; false'").failed(1, "");
    ada("pactfs audit").failed(1, "only an administrator");

    let mut hers = audited("--user ada");
    hers.dedup();
    let expected = [
        "done symlink /way",
        "done read /study/open",
        "refused read /study/closed",
        "refused remove /study/open",
        "uncommitted copy /study/open /copy",
        "done read /copy",
        "refused request",
    ];
    assert_eq!(hers, expected);
    cluster.sh("pactfs rm -r /study");
    assert_eq!(
        audited("--user admin --path /study/closed"),
        ["done copy /study/open /study/closed", "done set_attributes /study/closed", "done remove /study"]
    );
    assert_eq!(audited("--since 2999-01-01"), [""; 0]);

    let coordinator = cluster.json("status")["coordinator"].as_str().unwrap().to_owned();
    cluster.kill(&coordinator).unwrap();
    ada("pactfs rm /way").succeeded();
    assert_eq!(audited("--path /way"), ["gap", "done remove /way"]);
    cluster.start(&coordinator).unwrap();
    assert_eq!(audited("--path /way"), ["done symlink /way", "gap", "done remove /way"]);
}

/// Where paths grow too long, a walk goes on from a folder that it holds.
#[test]
fn a_file_that_is_fetched_through_a_held_folder_is_recorded_by_its_own_path() {
    let cluster = Cluster::new();
    cluster.add_user("ada", "lab");
    let deep = format!("/study/{}file", format!("{}/", "n".repeat(240)).repeat(16));
    cluster.sh(&format!("echo x | pactfs put - {deep}; pactfs --cluster ada.toml get -r /study got"));
    let mut hers = audited(&cluster, "--user ada", &["action", "path"]);
    hers.dedup();
    assert_eq!(hers, [format!("read {deep}")]);
}

#[test]
fn a_refusal_through_a_link_is_found_under_the_folder_that_refused() {
    let cluster = Cluster::new();
    cluster.add_user("eve", "guests");
    cluster
        .sh("echo ACGT | pactfs put - /patients/p1; pactfs chmod 700 /patients; pactfs ln -s /patients/p1 /harmless");
    cluster.try_sh("pactfs --cluster eve.toml cat /harmless").failed(1, "eve");
    let lines = cluster.sh("pactfs audit --user eve --path /patients");
    assert!(lines.contains("refused") && lines.contains("/patients/p1"), "{lines}");
}

#[test]
fn an_administrators_order_that_got_no_answer_has_a_line() {
    let cluster = Cluster::new();
    cluster.sh("pactfs admin wait-safe");
    let coordinator = cluster.json("status")["coordinator"].clone();
    let followers = || ["nn1", "nn2", "nn3"].into_iter().filter(|name| coordinator != *name);
    followers().for_each(|name| cluster.pause(name).unwrap());
    eventually("it is sent", || cluster.try_sh("pactfs admin drain dn1 --timeout 1s").code == Some(3));
    followers().for_each(|name| cluster.resume(name).unwrap());
    eventually("it has a line", || cluster.sh("pactfs audit").contains("admin drain dn1"));
}

#[test]
fn an_administrators_order_that_got_no_answer_is_in_doubt() {
    let cluster = Cluster::new();
    cluster.sh("pactfs admin wait-safe");
    let coordinator = cluster.json("status")["coordinator"].clone();
    let followers = || ["nn1", "nn2", "nn3"].into_iter().filter(|name| coordinator != *name);
    followers().for_each(|name| cluster.pause(name).unwrap());
    // On a busy machine it may run out of time before it has sent anything.
    eventually("it is sent", || cluster.try_sh("pactfs admin drain dn1 --timeout 1s").code == Some(3));
    let deposed = coordinator.as_str().unwrap();
    cluster.pause(deposed).unwrap();
    followers().for_each(|name| cluster.resume(name).unwrap());
    cluster.sh("pactfs mkdir /under-its-successor --timeout 5m");
    cluster.resume(deposed).unwrap();
    eventually("it has a line", || cluster.sh("pactfs audit").contains("in_doubt request admin drain dn1"));
}

#[test]
fn draining_a_worker_is_recorded() {
    let cluster = Cluster::with(ClusterShape { schedulers: 1, workers: 1, ..small() });
    cluster.sh("pactfs admin drain-worker worker1 --timeout 5m; pactfs admin undrain-worker worker1 --timeout 5m");
    assert_eq!(cluster.sh("pactfs audit | grep -c drained/worker1 || true"), "2\n");
}
