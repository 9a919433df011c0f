//! After a restore or an accepted rollback, neither clients nor the operator are left to trust what is gone.

use serde_json::{Value, json};

use crate::restores::lose_namenodes;
use crate::rollbacks::{RESTORE, up_and_accept, up_rolled_back};
use crate::support::{Batch, Cluster, base64, eventually, random_bytes};

const FINISH: &str = "pactfs --timeout 5m admin restore monday; pactfs --timeout 5m admin restore --finish";

fn mkdir(path: &str) -> Value {
    json!({"op": "mkdir", "path": path})
}

fn client_that_made(cluster: &Cluster, path: &str) -> Batch {
    let mut client = cluster.batch_with(&["--timeout", "5m"]);
    client.ok(mkdir(path));
    client
}

fn copy_namenodes(cluster: &Cluster) {
    cluster.down().unwrap();
    cluster.sh("mkdir backup; cp -a cluster/nn? backup");
    cluster.up().unwrap();
}

/// Of three clients, one has committed only before `save`, one also after it, and one has only read since.
fn only_a_client_whose_commit_was_undone_is_stopped(save: fn(&Cluster), go_back: fn(&Cluster)) {
    let cluster = Cluster::new();
    let [mut idle, mut busy, mut reader] = ["/idle", "/busy", "/reader"].map(|it| client_that_made(&cluster, it));
    save(&cluster);
    busy.ok(mkdir("/undone"));
    let mut late = client_that_made(&cluster, "/late");
    reader.ok(json!({"op": "begin", "txn": "t"}));
    reader.ok(json!({"op": "stat", "txn": "t", "path": "/late"}));
    reader.ok(json!({"op": "commit", "txn": "t"}));
    cluster.sh("echo witnessed | pactfs put - /newer");
    go_back(&cluster);

    for _ in 0..2 {
        busy.refused("corrupt", mkdir("/busy/more"));
        late.refused("corrupt", mkdir("/more"));
    }
    busy.ok(json!({"op": "stat", "path": "/busy"}));
    idle.ok(mkdir("/idle/more"));
    reader.ok(mkdir("/reader/more"));
    assert_eq!(cluster.sh("pactfs ls /busy"), "");
}

#[test]
fn a_client_commits_no_more_once_a_restore_has_undone_its_commit() {
    only_a_client_whose_commit_was_undone_is_stopped(
        |cluster| _ = cluster.sh("pactfs admin backup monday"),
        |cluster| {
            lose_namenodes(cluster, "old");
            cluster.sh(FINISH);
        },
    );
}

#[test]
fn a_client_commits_no_more_once_a_rollback_has_undone_its_commit() {
    only_a_client_whose_commit_was_undone_is_stopped(copy_namenodes, |cluster| {
        cluster.down().unwrap();
        cluster.sh(RESTORE);
        up_and_accept(cluster);
    });
}

#[test]
fn a_rollback_names_the_files_snapshots_and_backups_that_lack_blocks() {
    let cluster = Cluster::new();
    cluster.sh("pactfs snapshot create whole; echo only-in-sunday | pactfs put - /old; pactfs snapshot create sunday
        pactfs admin backup monday; pactfs truncate --size 0 /old; echo only-in-a-file | pactfs put - /gone
        pactfs admin wait-safe");
    copy_namenodes(&cluster);
    let backup = cluster.json("admin backup list")[0]["snapshot"].take();
    cluster.sh("pactfs snapshot delete sunday; pactfs admin backup delete monday; pactfs rm /gone
        echo witnessed | pactfs put - /newer");
    eventually("their blocks are deleted", || cluster.try_sh("grep -rq only-in- cluster/dn?/segments").code == Some(1));
    cluster.down().unwrap();
    cluster.sh(RESTORE);
    up_rolled_back(&cluster);

    let named = json!([backup, "sunday"]);
    eventually("they are named", || cluster.json("admin accept-rollback")["lost_snapshots"] == named);
    let said = cluster.sh("pactfs admin accept-rollback --yes 2>&1");
    assert!(said.contains("lost: /gone\n") && said.contains("sunday. If no datanode"), "{said}");
    cluster.sh(&format!(
        "pactfs snapshot delete sunday; pactfs snapshot delete {backup}; pactfs rm /gone; pactfs admin wait-safe"
    ));
}

#[test]
fn a_backup_is_listed_with_its_own_date_and_position_also_once_it_is_restored() {
    let cluster = Cluster::new();
    let made = cluster.json("admin backup monday");
    let facts = |backup: &Value| ["name", "position", "created_ms"].map(|field| backup[field].clone());
    assert_eq!(facts(&cluster.json("admin backup list")[0]), facts(&made));
    lose_namenodes(&cluster, "old");
    cluster.sh(FINISH);
    assert_eq!(facts(&cluster.json("admin backup list")[0]), facts(&made));
}

/// If the patches happen to be folded before the backup, this shows less, but holds all the same.
#[test]
fn a_restore_names_a_snapshot_whose_lost_block_is_hidden_by_patches() {
    let cluster = Cluster::new();
    let old = [b"only-in-sunday".repeat(2), random_bytes(1 << 20)].concat();
    cluster.put("/table", &old);
    cluster.sh("pactfs snapshot create sunday; pactfs admin wait-safe");
    let mut batch = cluster.batch();
    batch.ok(json!({"op": "begin", "txn": "t"}));
    for nth in 1..=20 {
        batch.ok(json!({"op": "write", "txn": "t", "path": "/table", "offset": nth * 40_000, "data": base64("x")}));
    }
    batch.ok(json!({"op": "commit", "txn": "t"}));
    batch.ok(json!({"op": "write", "path": "/table", "offset": 0, "data": base64(random_bytes(old.len()))}));
    cluster.sh("pactfs admin backup monday; pactfs admin backup delete monday; pactfs snapshot delete sunday");
    eventually("its block is deleted", || cluster.try_sh("grep -rq only-in- cluster/dn?/segments").code == Some(1));
    lose_namenodes(&cluster, "old");
    let restored = cluster.json("--json --timeout 5m admin restore monday | tail -1; :");
    assert_eq!(restored["lost_snapshots"], json!(["sunday"]));
}
