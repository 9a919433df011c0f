//! Namenodes whose folders are damaged, emptied or swapped never destroy the last copy, nor serve another in its place.

use std::fs;
use std::os::unix::fs::FileExt;

use pactfs_store::Store;
use pactfs_types::Position;

use crate::support::{Cluster, eventually};

const NAMENODES: [&str; 3] = ["nn1", "nn2", "nn3"];
/// What a store's file is sure to show of "genome-of-a-patient". Compression may take either end into a match.
pub const GENOME_TRACE: &str = "ome-of-a-pati";

pub fn with_genome() -> Cluster {
    let cluster = Cluster::new();
    cluster.sh("echo precious | pactfs put - /genome-of-a-patient; pactfs admin wait-safe");
    cluster
}

pub fn genome(cluster: &Cluster) -> String {
    cluster.sh("pactfs cat /genome-of-a-patient")
}

pub fn start_all_but(cluster: &Cluster, left_out: &[&str]) {
    let stopped = cluster.ps().into_iter().filter(|node| node.pid.is_none() && !left_out.contains(&&*node.name));
    stopped.for_each(|node| cluster.start(&node.name).unwrap());
}

fn status(cluster: &Cluster) -> String {
    String::from_utf8(cluster.try_sh("pactfs status").stdout).unwrap()
}

pub fn await_advice(cluster: &Cluster, words: &str) {
    eventually(words, || status(cluster).contains(words));
}

/// Flips a bit in each place where the file has the genome's name, and returns whether there was one.
pub fn rot(cluster: &Cluster, file: &str) -> bool {
    let path = cluster.dir().join(file);
    let (content, file) = (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path).unwrap());
    let places = content.windows(GENOME_TRACE.len()).enumerate().filter(|(_, it)| *it == GENOME_TRACE.as_bytes());
    places.map(|(at, _)| file.write_all_at(b"f", at as u64).unwrap()).count() > 0
}

/// A damaged coordinator hands over, and may have mended itself by the time that `fsck` asks its successor.
pub fn follower(cluster: &Cluster, nth: usize) -> &'static str {
    let coordinator = cluster.json("status")["coordinator"].clone();
    NAMENODES.into_iter().filter(|name| coordinator != *name).nth(nth).unwrap()
}

/// Whether a copy of that namenode's store opens, and has a file or a folder called `name`.
pub fn has_flushed(cluster: &Cluster, namenode: &str, name: &str) -> bool {
    let copy = tempfile::tempdir_in(cluster.scratch()).unwrap();
    let has_name = || {
        fs::copy(cluster.dir().join(namenode).join("store/rows"), copy.path().join("rows")).ok()?;
        let entries = Store::open(copy.path()).ok()?.scan([1]..[2], Position::NEWEST, usize::MAX);
        entries.into_iter().find(|(key, _)| key.ends_with(name.as_bytes()))
    };
    // A copy that a flush overtook is damaged.
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(has_name)).is_ok_and(|found| found.is_some())
}

pub fn await_flush(cluster: &Cluster) {
    eventually("every store is flushed", || NAMENODES.iter().all(|it| has_flushed(cluster, it, "genome-of-a-patient")));
}

#[test]
fn namenodes_that_are_all_damaged_keep_what_they_have_and_make_no_new_filesystem() {
    let cluster = with_genome();
    await_flush(&cluster);
    // After a restart the log goes on in a second segment, so that without the first it is as if trimmed.
    cluster.down().unwrap();
    cluster.up().unwrap();
    cluster.sh("pactfs mkdir /later; pactfs admin wait-safe");
    cluster.down().unwrap();
    cluster.sh("for n in 1 2 3; do
        cp -r cluster/nn$n sound$n; rm cluster/nn$n/log/*01.segment
        echo rot | dd of=cluster/nn$n/store/rows bs=1 seek=4100 conv=notrunc; cp cluster/nn$n/store/rows damaged$n
    done");
    start_all_but(&cluster, &[]);
    await_advice(&cluster, "had commits that no namenode can now supply");
    let is_kept = "cmp damaged$n cluster/nn$n/store/rows.aside-0.kept";
    cluster.sh(&format!("for n in 1 2 3; do {is_kept}; ls cluster/nn$n/log/*02.aside; done"));

    // One good copy is enough, and then the logs go. Nothing can tell what stores without headers hold.
    cluster.kill("nn2").unwrap();
    cluster.sh("rm -r cluster/nn2; mv sound2 cluster/nn2");
    cluster.start("nn2").unwrap();
    assert_eq!(genome(&cluster), "precious\n");
    eventually("nothing else is set aside", || {
        cluster.walk("find cluster/nn? -name '*aside*' ! -name '*.kept'").is_some_and(|found| found.is_empty())
    });
    cluster.sh(&format!("for n in 1 3; do {is_kept}; done"));
}

#[test]
fn a_namenode_never_takes_another_filesystem_for_its_own() {
    let cluster = with_genome();
    cluster.down().unwrap();
    cluster.sh("mkdir real; mv cluster/nn? cluster/dn? real");
    cluster.up().unwrap();
    cluster.sh("for n in $(seq 30); do pactfs mkdir /$n; done; pactfs admin wait-safe");
    cluster.kill("nn1").unwrap();
    cluster.sh("rm -r cluster/nn1; mv real/nn1 cluster");
    cluster.start("nn1").unwrap();
    await_advice(&cluster, "hold different filesystems");
    cluster.sh("pactfs mkdir /without-it");

    // Nor at a cold start, where an empty one must not choose between them.
    cluster.down().unwrap();
    cluster.sh("rm -r cluster/nn2 cluster/dn?; mv real/dn? cluster");
    start_all_but(&cluster, &[]);
    await_advice(&cluster, "hold different filesystems");
    assert_eq!(cluster.json("status")["writable"], false);
    ["nn2", "nn3"].iter().for_each(|name| cluster.kill(name).unwrap());
    cluster.sh("rm -r cluster/nn2 cluster/nn3");
    start_all_but(&cluster, &[]);
    assert_eq!(genome(&cluster), "precious\n");
}

#[test]
fn namenodes_on_empty_folders_make_no_filesystem_while_an_arbiter_remembers_one() {
    let cluster = with_genome();
    NAMENODES.iter().for_each(|name| cluster.kill(name).unwrap());
    cluster.sh("mkdir real; mv cluster/nn? real");
    start_all_but(&cluster, &[]);
    await_advice(&cluster, "every namenode's folder is empty");
    NAMENODES.iter().for_each(|name| cluster.kill(name).unwrap());
    cluster.sh("rm -r cluster/nn?; mv real/nn? cluster");
    start_all_but(&cluster, &[]);
    assert_eq!(genome(&cluster), "precious\n");
}

#[test]
fn status_says_when_the_datanodes_have_known_another_filesystem() {
    let cluster = with_genome();
    cluster.down().unwrap();
    cluster.sh("mv cluster/dn3 real; rm -r cluster/nn? cluster/dn?");
    cluster.up().unwrap();
    cluster.kill("dn3").unwrap();
    cluster.sh("rm -r cluster/dn3; mv real cluster/dn3");
    // A datanode may stop as soon as it is refused.
    _ = cluster.start("dn3");
    await_advice(&cluster, "belong to another filesystem");
}

#[test]
fn a_namenode_keeps_commits_that_a_view_of_older_backups_lacks() {
    let cluster = with_genome();
    cluster.down().unwrap();
    cluster.sh("mkdir backup; cp -r cluster/nn? backup");
    cluster.up().unwrap();
    cluster.sh("for n in $(seq 300); do pactfs mkdir /newer-$n; done; pactfs admin wait-safe");
    cluster.down().unwrap();
    cluster.sh("mv cluster/nn1 newest; rm -r cluster/nn?; mv backup/nn? cluster");
    cluster.try_sh("pactfs cluster up --dir cluster").failed(1, "have been rolled back");
    eventually("the three older ones have a view with an arbiter", || {
        let status = serde_json::from_slice::<serde_json::Value>(&cluster.try_sh("pactfs status --json").stdout);
        status.is_ok_and(|status| status["members"] == serde_json::json!(NAMENODES) && !status["arbiter"].is_null())
    });
    cluster.kill("nn1").unwrap();
    cluster.sh("rm -r cluster/nn1; mv newest cluster/nn1");
    cluster.start("nn1").unwrap();
    await_advice(&cluster, "nn1 had commits that the others lack");

    ["nn2", "nn3"].iter().for_each(|name| cluster.kill(name).unwrap());
    cluster.sh("rm -r cluster/nn2 cluster/nn3");
    start_all_but(&cluster, &[]);
    cluster.sh("pactfs ls /newer-300");
}

#[test]
fn fsck_finds_rot_in_a_store_or_a_log_and_the_namenode_mends_it() {
    let cluster = with_genome();
    await_flush(&cluster);
    cluster.sh("pactfs admin wait-safe");
    for (nth, file) in [(0, "log/000000000001.segment"), (0, "store/rows"), (1, "store/rows")] {
        let name = follower(&cluster, nth);
        assert!(rot(&cluster, &format!("{name}/{file}")));
        cluster.try_sh("pactfs fsck").failed(1, &format!("the files of {name} are damaged"));
        cluster.sh("pactfs admin wait-safe; pactfs fsck");
    }
    cluster.down().unwrap();
    cluster.sh("rm -r cluster/nn1");
    cluster.up().unwrap();
    assert_eq!(genome(&cluster), "precious\n");
}

#[test]
fn wait_safe_waits_for_a_namenode_whose_folder_was_emptied_while_it_ran() {
    let cluster = with_genome();
    for emptied in ["nn1/*", "nn2/store/rows", "nn3/log/promise"] {
        // A draft that the glob has found may be renamed before it is removed.
        cluster.sh(&format!("rm -rf cluster/{emptied}"));
        let mut waiting = cluster.command(["admin", "wait-safe"]).spawn().unwrap();
        eventually("it is safe", || {
            start_all_but(&cluster, &[]);
            waiting.try_wait().unwrap().is_some()
        });
        assert!(waiting.wait().unwrap().success());
        cluster.sh(&format!("ls cluster/{emptied}"));
    }
    cluster.down().unwrap();
    cluster.up().unwrap();
    assert_eq!(genome(&cluster), "precious\n");
}

#[test]
fn a_withdrawal_that_misses_a_namenode_does_not_pass_for_done() {
    let cluster = with_genome();
    cluster.kill("nn3").unwrap();
    let declare = || cluster.try_sh("pactfs admin declare-lost nn3").code == Some(0);
    eventually("nn3 is declared lost", declare);
    cluster.sh("pactfs admin declare-lost --withdraw");
    eventually("nn3 is declared lost", declare);
    cluster.pause("nn2").unwrap();
    cluster.try_sh("pactfs admin declare-lost --withdraw --timeout 3s").failed(3, "may still hold the declaration");
}

#[test]
fn wait_safe_waits_for_a_namenode_whose_files_were_swapped_or_cut_short_while_it_ran() {
    let cluster = with_genome();
    for (name, harm) in [
        ("nn1", "cp -r log copy; mv log old; mv copy log"),
        ("nn2", "cp store/rows copy; ln store/rows old; mv copy store/rows"),
        ("nn3", "truncate -s 0 log/*.segment"),
        ("nn1", "truncate -s 8192 store/rows"),
    ] {
        let pid = || cluster.ps().into_iter().find(|node| *node.name == *name).unwrap().pid;
        let before = pid();
        cluster.sh(&format!("cd cluster/{name}; {harm}"));
        let mut waiting = cluster.command(["admin", "wait-safe"]).spawn().unwrap();
        eventually("it is safe", || {
            start_all_but(&cluster, &[]);
            waiting.try_wait().unwrap().is_some()
        });
        assert!(waiting.wait().unwrap().success());
        assert_ne!(pid(), before, "{harm}");
    }
    assert_eq!(genome(&cluster), "precious\n");
}

#[test]
fn a_namenode_refuses_the_store_of_one_filesystem_beside_the_log_of_another() {
    let cluster = with_genome();
    await_flush(&cluster);
    cluster.down().unwrap();
    cluster.sh("mkdir other; mv cluster/nn? cluster/dn? other");
    cluster.up().unwrap();
    cluster.sh("for n in $(seq 100); do pactfs mkdir /$n; done; pactfs admin wait-safe");
    cluster.kill("nn1").unwrap();
    cluster.sh("rm -r cluster/nn1/store; mv other/nn1/store cluster/nn1");
    assert!(cluster.start("nn1").unwrap_err().to_string().contains("nn1 did not start"));
    cluster.sh("grep 'different filesystems' cluster/logs/nn1.log");

    // Nor does it give that store up when it has no log at all.
    cluster.sh("rm -r cluster/nn1/log");
    cluster.start("nn1").unwrap();
    await_advice(&cluster, "hold different filesystems");
    assert!(has_flushed(&cluster, "nn1", "genome-of-a-patient"));
}
