//! Things happen to a datanode's disk behind its back, and nobody may be told that all is well.

use std::fs;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use pactfs_cluster::ClusterShape;
use pactfs_types::config::Layout;
use serde_json::json;

use crate::support::{Cluster, base64, eventually, random_bytes, small};

/// Every datanode has every block, so no test depends on where they are placed.
fn two_datanodes() -> Cluster {
    Cluster::with(ClusterShape { datanodes: 2, layout: Layout { copies: 2, ..small().layout }, ..small() })
}

fn folder(cluster: &Cluster, node: &str) -> PathBuf {
    cluster.node(node).unwrap().data.unwrap()
}

fn segments(cluster: &Cluster, datanode: &str) -> Vec<File> {
    let entries = fs::read_dir(folder(cluster, datanode).join("segments")).unwrap();
    entries.map(|entry| File::options().read(true).write(true).open(entry.unwrap().path()).unwrap()).collect()
}

/// Runs `script`, and starts any node that stops meanwhile, as a service manager would.
fn supervised(cluster: &Cluster, script: &str) {
    cluster.sh(&format!(
        "({script}) & job=$!
        while kill -0 $job 2> /dev/null; do
            for name in dn1 dn2; do pactfs cluster start --dir cluster $name || true; done; sleep 0.2
        done
        wait $job"
    ));
}

/// A power cut, which costs dn2 its disk.
fn lose_dn2(cluster: &Cluster) {
    let dn2 = folder(cluster, "dn2");
    cluster.sh(&format!(
        "for name in dn1 dn2; do pactfs cluster kill --dir cluster $name; done; rm -r {dn2:?}
        for name in dn1 dn2; do pactfs cluster start --dir cluster $name; done"
    ));
}

/// Once `check` has passed, the copies on dn1 are enough, whatever `damage` did to them.
fn is_made_up_for(damage: impl Fn(&Cluster), check: &str) {
    let (cluster, data) = (two_datanodes(), random_bytes(600_000));
    cluster.put("/data", &data);
    cluster.sh("pactfs admin wait-safe");
    damage(&cluster);
    supervised(&cluster, check);
    lose_dn2(&cluster);
    assert!(cluster.cat("/data") == data);
}

const WAIT_SAFE: &str = "pactfs admin wait-safe";
const FSCK: &str = r#"until pactfs fsck --json | grep '"under_replicated_blocks": *0,'; do sleep 0.1; done"#;

fn remove_segments(cluster: &Cluster) {
    cluster.sh(&format!("rm {:?}/segments/*", folder(cluster, "dn1")));
}

fn ruin_tables(cluster: &Cluster) {
    segments(cluster, "dn1").iter().for_each(|file| file.write_all_at(&random_bytes(512), 0).unwrap());
}

#[test]
fn wait_safe_notices_an_emptied_folder() {
    is_made_up_for(|cluster| _ = cluster.sh(&format!("rm -rf {:?}/*", folder(cluster, "dn1"))), WAIT_SAFE);
}

#[test]
fn wait_safe_notices_segments_that_were_cut_short() {
    let cut = |file: &File| file.set_len(file.metadata().unwrap().len() / 2).unwrap();
    is_made_up_for(|cluster| segments(cluster, "dn1").iter().for_each(cut), WAIT_SAFE);
}

#[test]
fn fsck_notices_segments_that_were_removed() {
    is_made_up_for(remove_segments, FSCK);
}

#[test]
fn wait_safe_and_fsck_each_notice_ruined_tables() {
    is_made_up_for(ruin_tables, WAIT_SAFE);
    is_made_up_for(ruin_tables, FSCK);
}

#[test]
fn no_receipt_is_signed_for_a_copy_in_a_removed_file() {
    let (cluster, data) = (two_datanodes(), random_bytes(1000));
    cluster.put("/first", &data);
    remove_segments(&cluster);
    fs::write(cluster.scratch().join("data"), &data).unwrap();
    supervised(&cluster, "pactfs put data /second");
    lose_dn2(&cluster);
    assert!(cluster.cat("/second") == data);
}

/// A copy rots on dn1 while its transaction is open, and `then` comes before the commit.
fn rot_before_the_commit(then: &str) {
    let (cluster, data) = (two_datanodes(), random_bytes(64 << 10));
    fs::write(cluster.scratch().join("data"), &data).unwrap();
    cluster.sh("mkfifo go");
    let script = "pactfs put data /data; cat go";
    let mut run = cluster.command(["run", "--", "sh", "-ec", script]).spawn().unwrap();
    let has_both = |datanode| {
        let holds_end = |file: &File| file.metadata().unwrap().len() > 2 * data.len() as u64;
        segments(&cluster, datanode).iter().any(holds_end)
    };
    eventually("both copies are stored", || has_both("dn1") && has_both("dn2"));
    cluster.sh(WAIT_SAFE);
    segments(&cluster, "dn1").iter().for_each(|file| file.write_all_at(&[0; 100], 100_000).unwrap());
    cluster.sh(&format!("{then}; echo > go"));
    assert!(run.wait().unwrap().success());
    cluster.sh(WAIT_SAFE);
    lose_dn2(&cluster);
    assert!(cluster.cat("/data") == data);
}

#[test]
fn fsck_reads_the_copies_of_open_transactions() {
    rot_before_the_commit("pactfs fsck || true");
}

#[test]
fn a_restarted_datanode_reads_a_copy_before_it_signs_for_it_again() {
    rot_before_the_commit(&format!(
        "pactfs cluster kill --dir cluster dn1; pactfs cluster start --dir cluster dn1; {WAIT_SAFE}"
    ));
}

#[test]
fn it_is_not_safe_while_a_datanode_would_restart_on_another_folder() {
    let cluster = two_datanodes();
    let dn1 = folder(&cluster, "dn1");
    cluster.sh(&format!("mv {dn1:?} hidden; mkdir {dn1:?}"));
    cluster.try_sh(&format!("timeout 3 {WAIT_SAFE}")).failed(124, "");
    cluster.sh(&format!("mv -T hidden {dn1:?}; {WAIT_SAFE}"));
}

#[test]
fn disks_that_were_not_mounted_are_put_back_as_the_runbook_says() {
    let runbooks = include_str!("../../../../../docs/operating/runbooks.md");
    let section = runbooks.split("\n### ").find(|it| it.starts_with("`fsck` finds missing blocks")).unwrap();
    let runbook = String::from_iter(section.lines().filter(|it| it.starts_with("       ")).map(|it| format!("{it}\n")));
    assert!(runbook.contains("systemctl"), "the runbook shows no commands");

    let cluster = Cluster::with(ClusterShape { layout: Layout { copies: 2, ..small().layout }, ..small() });
    let data = random_bytes(4 << 20);
    cluster.put("/old", &data);
    let [dn1, dn2] = ["dn1", "dn2"].map(|datanode| folder(&cluster, datanode));
    let machine = format!(
        r#"systemctl() {{ pactfs cluster ${{1/stop/kill}} --dir cluster ${{2#*@}} > /dev/null; }}
        declare -A folder=([dn1]={dn1:?} [dn2]={dn2:?})
        mount_its_disk() {{ rm -r "${{folder[$1]}}"; mv disk-$1 "${{folder[$1]}}"; }}"#
    );
    cluster.sh(&format!(
        r#"{machine}
        for name in dn1 dn2; do systemctl stop $name; mv "${{folder[$name]}}" disk-$name; done
        for name in dn1 dn2; do systemctl start $name; done; pactfs fsck || true"#
    ));
    cluster.put("/new", &data);
    cluster.sh(&format!("{machine}\nfor name in dn1 dn2; do\n{runbook}done; {WAIT_SAFE}"));
    assert!(cluster.cat("/old") == data && cluster.cat("/new") == data);
}

#[test]
fn no_block_id_is_used_again_after_the_namenodes_are_restored() {
    let cluster = two_datanodes();
    // The ids of a user's block, and of the one that compaction makes of many small ones.
    let write = |text: &str| {
        cluster.put("/file", text.as_bytes());
        let mut batch = cluster.batch();
        for _ in 0..64 {
            batch.ok(json!({"op": "begin", "txn": "t"}));
            batch.ok(json!({"op": "append", "txn": "t", "path": "/log", "data": base64(text.repeat(100))}));
            batch.ok(json!({"op": "commit", "txn": "t"}));
        }
        let blocks = |path: &str| cluster.json(&format!("blocks {path}")).as_array().unwrap().clone();
        eventually("the log is compacted", || blocks("/log").len() < 64);
        assert_eq!(cluster.cat("/log"), text.repeat(6400).as_bytes());
        ["/file", "/log"].map(|path| blocks(path)[0]["block"].as_str().unwrap().to_owned())
    };
    let folders = String::from_iter(["nn1", "nn2", "nn3"].map(|name| format!("{:?} ", folder(&cluster, name))));
    let while_stopped = |each: &str| {
        cluster.sh(&format!(
            r#"for name in nn1 nn2 nn3; do pactfs cluster kill --dir cluster $name; done
            for folder in {folders}; do {each}; done
            for name in nn1 nn2 nn3; do pactfs cluster start --dir cluster $name; done"#
        ))
    };
    while_stopped(r#"cp -a "$folder" "$folder.old""#);
    let lost = write("secret");
    while_stopped(r#"rm -r "$folder"; mv "$folder.old" "$folder""#);
    cluster.sh("pactfs admin accept-rollback --yes");
    let later = write("public");
    assert!(later.iter().all(|id| !lost.contains(id)), "{lost:?} came again as {later:?}");
}

/// Each of a block's two copies rots at one of these `offsets`.
fn make_a_good_copy(block_bytes: u32, offsets: [u64; 2]) {
    let (layout, data) = (Layout { block_bytes, copies: 2 }, random_bytes(block_bytes as usize));
    let cluster = Cluster::with(ClusterShape { datanodes: 3, layout, ..small() });
    cluster.put("/data", &data);
    cluster.sh(WAIT_SAFE);
    let holders = cluster.json("blocks /data")[0]["datanodes"].as_array().unwrap().clone();
    let rot = |holder: usize, offset| {
        let files = segments(&cluster, holders[holder].as_str().unwrap());
        files.iter().for_each(|file| file.write_all_at(&[0; 100], offset).unwrap());
    };
    rot(0, offsets[0]);
    rot(1, offsets[1]);
    cluster.sh(&format!("pactfs fsck || true; timeout 100 {WAIT_SAFE}; pactfs fsck"));
    assert!(cluster.cat("/data") == data);
}

#[test]
fn two_copies_that_are_rotten_in_different_places_make_a_good_one() {
    make_a_good_copy(4 << 20, [500_000, 3_500_000]);
}

/// With the usual size of block, any two rotten copies are so.
#[test]
fn two_copies_that_are_rotten_in_the_same_part_make_a_good_one() {
    make_a_good_copy(1 << 20, [300_000, 800_000]);
}

/// There is no other datanode on which to make the good copy.
#[test]
fn three_copies_that_each_have_the_only_good_instance_of_a_chunk_are_mended() {
    let (layout, data) = (Layout { block_bytes: 1 << 20, copies: 3 }, random_bytes(1 << 20));
    let cluster = Cluster::with(ClusterShape { datanodes: 3, layout, ..small() });
    cluster.put("/data", &data);
    cluster.sh(WAIT_SAFE);
    let offsets = [300_000, 600_000, 900_000];
    for (datanode, spared) in ["dn1", "dn2", "dn3"].into_iter().zip(offsets) {
        for offset in offsets.into_iter().filter(|&offset| offset != spared) {
            segments(&cluster, datanode).iter().for_each(|file| file.write_all_at(&[0; 100], offset).unwrap());
        }
    }
    cluster.sh(&format!("pactfs fsck || true; timeout 100 {WAIT_SAFE}; pactfs fsck"));
    cluster.sh("for name in dn1 dn2 dn3; do pactfs cluster kill --dir cluster $name; done
        for name in dn1 dn2 dn3; do pactfs cluster start --dir cluster $name; done; pactfs admin wait-safe; pactfs fsck");
    assert!(cluster.cat("/data") == data);
}

#[test]
fn a_datanode_that_was_given_up_reads_the_copies_that_it_brings_back() {
    let rot_while_away = |cluster: &Cluster| {
        cluster.kill("dn1").unwrap();
        eventually("it is forgotten", || cluster.try_sh("pactfs admin forget dn1").code == Some(0));
        segments(cluster, "dn1").iter().for_each(|file| file.write_all_at(&[0; 100], 100_000).unwrap());
        cluster.start("dn1").unwrap();
        eventually("it is back", || cluster.json("blocks /data")[0]["datanodes"].as_array().unwrap().len() == 2);
    };
    is_made_up_for(rot_while_away, WAIT_SAFE);
}

#[test]
fn lost_data_is_called_lost_and_fsck_names_every_path_of_its_files() {
    let cluster = Cluster::with(pactfs_cluster::ClusterShape { datanodes: 3, ..crate::support::small() });
    cluster.sh("echo a | pactfs put - /top; echo b | pactfs put - /x/y/f; echo c | pactfs put - /gone/f
         pactfs ln /x/y/f /link; pactfs cp /x/y/f /x/clone; pactfs mv /x /z
         pactfs snapshot create old; pactfs rm -r /gone; pactfs admin wait-safe");
    let danger = || ["lost_blocks", "blocks_one_loss_from_lost"].map(|key| cluster.json("status")[key].as_u64());
    assert_eq!(danger(), [Some(0); 2]);
    assert_eq!(cluster.json("fsck")["damaged_files"], serde_json::json!([]));
    ["dn1", "dn2"].into_iter().for_each(|datanode| cluster.kill(datanode).unwrap());
    eventually("each block has one copy", || danger() == [Some(0), Some(3)]);
    cluster.kill("dn3").unwrap();
    for datanode in ["dn1", "dn2", "dn3"] {
        std::fs::remove_dir_all(cluster.node(datanode).unwrap().data.unwrap()).unwrap();
        cluster.start(datanode).unwrap();
    }
    cluster
        .sh("echo d | pactfs put - /z/y/sound; until pactfs status --json | grep '\"dead\": *0'; do sleep 0.1; done");
    eventually("the loss is counted", || danger() == [Some(3), Some(0)]);
    assert!(cluster.sh("pactfs status").contains("3 LOST"));
    let found: serde_json::Value = serde_json::from_slice(&cluster.try_sh("pactfs fsck --json").stdout).unwrap();
    assert_eq!(found["damaged_files"], serde_json::json!(["/link", "/top", "/z/clone", "/z/y/f"]));
    cluster.try_sh("pactfs fsck").failed(1, "They damage /link");
}

/// The last copies are on a disk that has gone read-only, as ext4 does after an error.
#[test]
fn a_read_only_disk_is_served_and_emptied_and_serves_as_usual_once_it_is_mended() {
    let cluster =
        Cluster::with(ClusterShape { datanodes: 3, layout: Layout { copies: 2, ..small().layout }, ..small() });
    if cluster.try_sh("unshare --mount mount --bind . .").code != Some(0) {
        return crate::support::skip("it takes the right to mount");
    }
    let (data, dn1) = (random_bytes(600_000), folder(&cluster, "dn1"));
    cluster.kill("dn3").unwrap();
    cluster.put("/data", &data);
    cluster.put("/removed", &data);
    ["dn1", "dn2"].into_iter().for_each(|datanode| cluster.kill(datanode).unwrap());
    fs::remove_dir_all(folder(&cluster, "dn2")).unwrap();
    // Things that a start would tidy or mend.
    cluster.sh(&format!(
        "cd {dn1:?}; : > segments/000000ff; echo rot > owner; echo rot >> filesystem; pactfs rm /removed"
    ));
    cluster.sh(&format!(
        r#"unshare --mount sh -ec 'mount --bind "$0" "$0"; mount -o remount,ro,bind "$0"; pactfs cluster start --dir cluster dn1' {dn1:?}"#
    ));
    assert!(cluster.cat("/data") == data);
    eventually("it is named", || cluster.json("status")["sick_datanodes"]["dn1"] == "read_only_disk");

    // With one other datanode the blocks have nowhere to go.
    cluster.start("dn2").unwrap();
    cluster.sh(&format!(
        "{WAIT_SAFE} 2> said & until grep -q 'yet to move off dn1' said; do kill -0 $!; sleep 0.1; done; kill $!"
    ));
    cluster.start("dn3").unwrap();
    cluster.put("/new", &data);
    cluster.sh(&format!("{WAIT_SAFE}; pactfs fsck"));
    assert!(!cluster.sh("pactfs blocks /data; pactfs blocks /new").contains("dn1"));

    ["dn1", "dn2"].into_iter().for_each(|datanode| cluster.kill(datanode).unwrap());
    assert!(cluster.cat("/data") == data && cluster.cat("/new") == data);
    cluster.start("dn1").unwrap();
    cluster.put("/mended", &data);
    assert!(cluster.sh("pactfs blocks /mended").contains("dn1"));
    eventually("it is well", || cluster.json("status")["sick_datanodes"] == json!({}));
}

#[test]
fn a_write_finds_room_that_was_made_a_moment_ago() {
    use crate::namenode_disks::SmallDisks;
    let layout = pactfs_types::config::Layout { copies: 2, ..small().layout };
    let shape = ClusterShape { datanodes: 2, layout, ..small() };
    let Some(SmallDisks(cluster)) = &SmallDisks::around(|| Cluster::stopped(shape)) else { return };
    cluster
        .sh("for disk in cluster/dn{1,2}; do mkdir -p $disk; mount -t tmpfs -o size=128m,mode=700 small $disk; done");
    cluster.up().unwrap();
    for _ in 0..3 {
        eventually("the coordinator knows that they are full", || {
            cluster.sh("for disk in cluster/dn{1,2}; do cat /dev/zero >> $disk/filler 2> /dev/null || true; done");
            cluster.json("df")["datanodes"].as_array().unwrap().iter().all(|it| it["free_bytes"] == 0)
        });
        cluster.try_sh("echo x | pactfs put - /f").failed(1, "room");
        cluster.sh("rm cluster/dn?/filler; echo x | pactfs put - /f");
    }
    cluster.sh("pactfs cluster down --dir cluster; umount --lazy cluster/dn{1,2}");
}
