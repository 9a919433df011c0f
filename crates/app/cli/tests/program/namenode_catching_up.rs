//! A namenode with room for its store, but not for a log of the same too, catches up and can go on flushing.

use pactfs_types::FsPath;
use pactfs_types::op::{Op, USER_NOTE_BYTES_MAX};

use crate::last_copy::{GENOME_TRACE, await_advice, await_flush, has_flushed, rot, start_all_but};
use crate::namenode_disks::{SmallDisks, add_notes, connect};
use crate::namenode_room::{add_junk, leave_free};
use crate::support::{Cluster, eventually, small};

const JUNK_MIB: usize = 12;

/// Waits until `name` has flushed all that has been committed.
fn flushes(cluster: &Cluster, name: &str) {
    // The bytes of one flush may be in the file though it failed, but then no other begins.
    for _ in 0..2 {
        let folder = format!("folder-{}", rand::random::<u64>());
        cluster.sh(&format!("pactfs mkdir /{folder}"));
        eventually("it flushes", || has_flushed(cluster, name, &folder));
    }
}

fn store_mib(cluster: &Cluster) -> u32 {
    flushes(cluster, "nn2");
    cluster.sh("du -m cluster/nn2/store/rows | cut -f1").trim().parse().unwrap()
}

fn rejoins_and_flushes(cluster: &Cluster) {
    cluster.sh("timeout 120 pactfs admin wait-safe");
    flushes(cluster, "nn1");
    cluster.sh("timeout 120 pactfs admin wait-safe; pactfs fsck");
}

#[tokio::test]
async fn after_an_operator_has_emptied_it() {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    add_junk(cluster, JUNK_MIB).await;
    cluster.kill("nn1").unwrap();
    cluster.sh("rm -r cluster/nn1/{log,store}");
    leave_free(cluster, "nn1", store_mib(cluster) + 6);
    cluster.start("nn1").unwrap();
    rejoins_and_flushes(cluster);
}

/// The registry's rows come with the rest, and the list of revoked keys is read again from the store that they make.
#[tokio::test]
async fn and_then_refuses_a_revoked_key_with_nobody_left_to_ask() {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    add_junk(cluster, JUNK_MIB).await;
    cluster.kill("nn1").unwrap();
    cluster.add_user("ada", "lab");
    cluster.sh("pactfs user revoke ada; rm -r cluster/nn1/{log,store}");
    leave_free(cluster, "nn1", store_mib(cluster) + 6);
    cluster.start("nn1").unwrap();
    rejoins_and_flushes(cluster);
    cluster.sh("grep 'fetching a checkpoint' cluster/logs/nn1.log");

    cluster.down().unwrap();
    cluster.start("nn1").unwrap();
    cluster.try_sh("pactfs --cluster ada.toml status").failed(1, "the key of ada has been revoked");
}

#[tokio::test]
async fn after_its_store_was_set_aside() {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    add_junk(cluster, JUNK_MIB).await;
    flushes(cluster, "nn1");
    cluster.kill("nn1").unwrap();
    cluster.sh("cd cluster/nn1; printf XXXX | dd of=store/rows conv=notrunc; rm -r log");
    leave_free(cluster, "nn1", 6);
    cluster.start("nn1").unwrap();
    rejoins_and_flushes(cluster);
}

#[tokio::test]
async fn after_it_was_away_for_a_backlog_that_fits_only_once() {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    cluster.sh("pactfs mkdir /genome-of-a-patient; pactfs admin wait-safe");
    await_flush(cluster);
    cluster.kill("nn1").unwrap();
    add_junk(cluster, JUNK_MIB).await;
    leave_free(cluster, "nn1", store_mib(cluster) + 6);
    cluster.start("nn1").unwrap();
    rejoins_and_flushes(cluster);
}

#[tokio::test]
async fn one_with_no_room_even_for_a_checkpoint_says_so_and_rejoins_when_it_has() {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    add_junk(cluster, JUNK_MIB).await;
    cluster.kill("nn1").unwrap();
    cluster.sh("rm -r cluster/nn1/{log,store}");
    leave_free(cluster, "nn1", 10);
    cluster.start("nn1").unwrap();
    await_advice(cluster, "nn1 has a full disk");
    // Batches that it had taken meanwhile would have left too little.
    cluster.sh(&format!("truncate -s -{}M cluster/nn1/filler", store_mib(cluster) + 6 - 10));
    rejoins_and_flushes(cluster);
}

#[tokio::test]
async fn after_a_restart_with_its_store_given_up() {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    cluster.sh("pactfs mkdir /genome-of-a-patient; pactfs admin wait-safe");
    await_flush(cluster);
    cluster.kill("nn1").unwrap();
    add_junk(cluster, JUNK_MIB).await;
    leave_free(cluster, "nn1", 6);
    cluster.sh(&format!("grep -q {GENOME_TRACE} cluster/nn1/store/rows"));
    cluster.start("nn1").unwrap();
    let is_given_up = &format!("! grep -q {GENOME_TRACE} cluster/nn1/store/rows");
    eventually("it has given up its store", || cluster.try_sh(is_given_up).code == Some(0));
    cluster.kill("nn1").unwrap();
    cluster.sh("rm cluster/nn1/filler; rm -f cluster/nn1/store/rows.next-*");
    leave_free(cluster, "nn1", store_mib(cluster) + 6);
    cluster.start("nn1").unwrap();
    rejoins_and_flushes(cluster);
}

#[tokio::test]
async fn by_batches_if_its_only_source_knows_of_damage() {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    // Among so many other notes that its page holds nothing which a start needs.
    let (client, path) = (connect(cluster, "eve"), "/notes/100".parse::<FsPath>().unwrap());
    add_notes(&client, "/notes", USER_NOTE_BYTES_MAX).await.unwrap();
    let note = bytes::Bytes::from_static(b"genome-of-a-patient");
    client.run(vec![Op::WriteNote { path: path.clone(), note: note.clone() }]).await.unwrap();
    add_junk(cluster, JUNK_MIB).await;
    flushes(cluster, "nn2");
    cluster.down().unwrap();
    assert!(rot(cluster, "nn2/store/rows"));
    cluster.sh("rm -r cluster/nn{1,3}/{log,store} cluster/logs/nn[13].log");
    leave_free(cluster, "nn{1,3}", 44);
    start_all_but(cluster, &[]);
    let is_ended = || cluster.node("nn2").unwrap().pid.is_none();
    // The root has a rotten name too, so a listing in the short reign of nn2 would meet a bad page itself.
    let serve = "grep -q 'serving as coordinator' cluster/logs/nn[13].log; pactfs ls / --timeout 1s";
    eventually("they serve, or it stops", || is_ended() || cluster.try_sh(serve).code == Some(0));
    assert!(!is_ended(), "a checkpoint met the bad page");
    cluster.sh("rm cluster/nn?/filler; timeout 120 pactfs admin wait-safe; pactfs fsck");
    assert_eq!(client.read_note(&path).await.unwrap(), note);
}

/// If it took a checkpoint for this, it would take another for what a heavy load commits during that one, and so on.
#[tokio::test]
async fn by_batches_if_a_long_backlog_fits_a_piece_at_a_time() {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    cluster.sh("for n in 1 2 3; do mount -o remount,size=1g cluster/nn$n; done");
    cluster.sh("pactfs mkdir /genome-of-a-patient; pactfs admin wait-safe");
    await_flush(cluster);
    cluster.kill("nn1").unwrap();
    let eve = connect(cluster, "eve");
    for _ in 0..64 {
        add_notes(&eve, "/junk", USER_NOTE_BYTES_MAX).await.unwrap();
    }
    leave_free(cluster, "nn1", 240);
    cluster.sh(": > cluster/logs/nn1.log");
    cluster.start("nn1").unwrap();
    rejoins_and_flushes(cluster);
    cluster.sh("df -m cluster/nn1 >&2; ! grep 'fetching a checkpoint' cluster/logs/nn1.log");
}

#[test]
fn after_large_commits_have_filled_its_disk_with_its_log() {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    cluster.sh("for n in 1 2 3; do mount -o remount,size=1g cluster/nn$n; done; mkdir seed");
    for nth in 0..3000 {
        let name = |_| String::from_iter((0..6).map(|_| format!("{:032x}", rand::random::<u128>())));
        let target = Vec::from_iter((0..20).map(name)).join("/");
        std::os::unix::fs::symlink(target, cluster.scratch().join(format!("seed/{nth}"))).unwrap();
    }
    cluster.sh("pactfs --timeout 5m put -r seed /data; pactfs admin wait-safe");
    flushes(cluster, "nn3");
    // The copy fits in the log, and then not in the store.
    leave_free(cluster, "nn3", 14);
    cluster.sh("for n in 1 2 3; do pactfs --timeout 5m cp -r /data /copy; pactfs --timeout 5m rm -r /copy; done");
    cluster.sh("timeout 120 pactfs admin wait-safe");
    flushes(cluster, "nn3");
    cluster.sh("timeout 120 pactfs admin wait-safe; pactfs fsck");
}
