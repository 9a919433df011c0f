//! Namenodes never take one history, or none at all, for another.

use crate::last_copy::{GENOME_TRACE, await_advice, genome, has_flushed, start_all_but, with_genome};
use crate::namenode_disks::SmallDisks;
use crate::rollbacks::up_and_accept;
use crate::support::{Cluster, eventually, small};

pub fn commit_and_flush(cluster: &Cluster, words: &str) {
    cluster.sh(&format!("pactfs mkdir /{words}; pactfs admin wait-safe"));
    eventually("every store is flushed", || ["nn1", "nn2", "nn3"].iter().all(|name| has_flushed(cluster, name, words)));
}

/// A running cluster that was restored from backups, and has gone far past `newer`, the folder that nn1 had. nn1 is
/// down, and the others' logs do not reach back to where the two parted.
pub fn overtaken() -> Cluster {
    let cluster = with_genome();
    cluster.down().unwrap();
    cluster.sh("mkdir backup; cp -r cluster/nn? backup");
    cluster.up().unwrap();
    commit_and_flush(&cluster, "the-newer-commit");
    // Its bytes may be in the file before that flush has ended.
    commit_and_flush(&cluster, "the-next-commit");
    cluster.down().unwrap();
    cluster.sh("mv cluster/nn1 newer; rm -r cluster/nn?; mv backup/nn? cluster");
    up_and_accept(&cluster);
    cluster.sh("for n in $(seq 100); do pactfs mkdir /$n; done; pactfs admin wait-safe");
    // Each start begins a segment, so that without the earlier ones the log is as if trimmed.
    cluster.down().unwrap();
    cluster.up().unwrap();
    commit_and_flush(&cluster, "the-last-commit");
    cluster.down().unwrap();
    cluster.sh("for n in nn2 nn3; do ls cluster/$n/log/*.segment | head -n -1 | xargs rm; done");
    cluster.up().unwrap();
    cluster.sh("pactfs admin wait-safe");
    cluster.kill("nn1").unwrap();
    cluster
}

#[test]
fn a_namenode_keeps_commits_that_older_backups_have_run_far_past() {
    let cluster = overtaken();
    // Whole; without its log; and with rot. If that is in a live page the store is set aside, and `rows` is begun afresh.
    let rot = &format!(
        "printf X | dd of=store/rows bs=1 conv=notrunc seek=$(grep -abo {GENOME_TRACE} store/rows | tail -1 | cut -d: -f1)"
    );
    for harm in ["true", "rm -r log", rot] {
        cluster.sh(&format!("rm -r cluster/nn1; cp -r newer cluster/nn1; cd cluster/nn1; {harm}; : > ../logs/nn1.log"));
        cluster.start("nn1").unwrap();
        let has_chosen = "grep -qE 'lacks commits that we have|fetching a checkpoint' cluster/logs/nn1.log";
        eventually("it has asked the others", || cluster.try_sh(has_chosen).code == Some(0));
        assert_eq!(cluster.sh("grep -c 'fetching a checkpoint' cluster/logs/nn1.log || true"), "0\n", "{harm}");
        await_advice(&cluster, "nn1 had commits that the others lack");
        cluster.kill("nn1").unwrap();
        cluster.sh("grep -rq newer cluster/nn1/store");
    }

    cluster.down().unwrap();
    cluster.sh("rm -r cluster/nn?; mv newer cluster/nn1");
    up_and_accept(&cluster);
    cluster.sh("pactfs ls /the-newer-commit");
}

#[test]
fn what_was_set_aside_outlasts_rejoining_and_a_full_disk_if_the_others_lack_its_commits() {
    let Some(SmallDisks(cluster)) = &SmallDisks::around(overtaken) else { return };
    let start_and_see = |when: &str| {
        cluster.sh(": > cluster/logs/nn1.log");
        cluster.start("nn1").unwrap();
        let has_chosen = "grep -q 'keeping what was set aside' cluster/logs/nn1.log || ! ls cluster/nn1/log/*.aside";
        eventually("it has chosen", || {
            cluster.try_sh("pactfs mkdir /$RANDOM$RANDOM");
            cluster.try_sh(has_chosen).code == Some(0)
        });
        assert_eq!(cluster.try_sh("grep -q the-newer-commit cluster/nn1/log/*.aside").code, Some(0), "{when}");
        cluster.kill("nn1").unwrap();
    };
    // With no store, and a log that does not reach back to the beginning, it can only start afresh.
    cluster.sh("mount -t tmpfs -o size=128m,mode=700 small cluster/nn1
        cp -r newer/. cluster/nn1; rm cluster/nn1/store/rows cluster/nn1/log/*01.segment");
    start_and_see("after rejoining");
    cluster.sh("cat /dev/zero > cluster/nn1/filler || true");
    start_and_see("on a full disk");
}

#[test]
fn wait_safe_waits_for_a_namenode_whose_promise_was_wiped_while_it_ran() {
    let cluster = with_genome();
    for (name, harm) in
        [("nn1", ": > log/promise"), ("nn2", "dd if=/dev/zero of=log/promise bs=8k count=1 conv=notrunc")]
    {
        // A change of view may write the promise again, which is as good as a restart.
        let is_whole =
            format!("cd cluster/{name}/log; [ $(wc -c < promise) = 8192 ]; ! cmp -s -n 8192 promise /dev/zero");
        cluster.sh(&format!("cd cluster/{name}; {harm}"));
        let mut waiting = cluster.command(["admin", "wait-safe"]).spawn().unwrap();
        eventually("it is safe", || {
            start_all_but(&cluster, &[]);
            waiting.try_wait().unwrap().is_some()
        });
        assert!(waiting.wait().unwrap().success());
        cluster.sh(&is_whole);
    }
    assert_eq!(genome(&cluster), "precious\n");
}

#[test]
fn namenodes_on_empty_folders_make_no_filesystem_while_the_datanodes_have_one() {
    let cluster = with_genome();
    cluster.down().unwrap();
    cluster.sh("mkdir real; mv cluster/nn? cluster/dn1 real");
    // One datanode has lost its disk too, and is the first to speak.
    start_all_but(&cluster, &["dn2", "dn3", "dn4"]);
    let is_decided = || cluster.sh("pactfs status --json || true").contains("first start") || is_writable(&cluster);
    eventually("they wait, or do not", is_decided);
    assert!(!is_writable(&cluster));
    start_all_but(&cluster, &[]);
    await_advice(&cluster, "holds blocks of a filesystem");
    assert_ne!(cluster.try_sh("pactfs ls / --timeout 1s").code, Some(0));

    // Nothing has been made, so one real folder is enough.
    cluster.kill("nn2").unwrap();
    cluster.sh("rm -r cluster/nn2; mv real/nn2 cluster");
    cluster.start("nn2").unwrap();
    assert_eq!(genome(&cluster), "precious\n");
}

fn is_writable(cluster: &Cluster) -> bool {
    let status = serde_json::from_slice::<serde_json::Value>(&cluster.try_sh("pactfs status --json").stdout);
    status.is_ok_and(|status| status["writable"] == true)
}

/// Waits until the namenodes have heard every datanode but `name`, and have made nothing.
fn awaits_only(cluster: &Cluster, name: &str) {
    let advice = format!("first start, start {name}:");
    let is_decided = || cluster.sh("pactfs status --json || true").contains(&advice) || is_writable(cluster);
    eventually("they wait, or do not", is_decided);
    assert!(!is_writable(cluster));
}

#[test]
fn namenodes_on_empty_folders_make_no_filesystem_while_a_datanode_is_silent() {
    let cluster = with_genome();
    cluster.sh("pactfs node add --dir cluster datanode; pactfs cluster start --dir cluster dn5");
    eventually("it has joined", || cluster.json("status")["datanodes"]["live"] == 5);
    cluster.sh("pactfs admin wait-safe; pactfs cluster down --dir cluster");
    cluster.sh("mkdir real; mv cluster/nn? cluster/dn{1,2,3,4} real");
    start_all_but(&cluster, &["dn5"]);
    awaits_only(&cluster, "dn5");
    cluster.sh("pactfs cluster start --dir cluster dn5");
    await_advice(&cluster, "dn5 holds blocks of a filesystem");

    cluster.sh("pactfs cluster down --dir cluster; rm -r cluster/nn? cluster/dn{1,2,3,4}; mv real/* cluster");
    cluster.sh("pactfs cluster up --dir cluster");
    assert_eq!(genome(&cluster), "precious\n");
}

#[test]
fn a_first_start_goes_on_without_a_datanode_once_that_has_been_removed() {
    let cluster = Cluster::stopped(small());
    start_all_but(&cluster, &["dn4"]);
    awaits_only(&cluster, "dn4");
    cluster.sh("pactfs node remove --dir cluster dn4");
    ["nn1", "nn2", "nn3"].iter().for_each(|name| cluster.kill(name).unwrap());
    start_all_but(&cluster, &["dn4"]);
    eventually("a filesystem is made", || is_writable(&cluster));
}
