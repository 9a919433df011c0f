//! A namenode with room for its store, but not for a log of the same too, catches up and can go on flushing.

use crate::last_copy::{await_advice, await_flush};
use crate::namenode_disks::SmallDisks;
use crate::namenode_room::{add_junk, leave_free};
use crate::support::{Cluster, eventually, small};

const JUNK_MIB: usize = 12;

/// Waits until `name` has flushed all that has been committed.
fn flushes(cluster: &Cluster, name: &str) {
    // The bytes of one flush may be in the file though it failed, but then no other begins.
    for _ in 0..2 {
        let folder = format!("folder-{}", rand::random::<u64>());
        cluster.sh(&format!("pactfs mkdir /{folder}"));
        let is_flushed = format!("grep -q {folder} cluster/{name}/store/rows");
        eventually("it flushes", || cluster.try_sh(&is_flushed).code == Some(0));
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
