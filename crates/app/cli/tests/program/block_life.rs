//! Real disks rot, are wiped, drained and tidied, and the bytes stay the same.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use pactfs_client::{Client, Options};
use pactfs_cluster::ClusterShape;
use pactfs_types::config::Layout;
use pactfs_types::op::WriteAt;
use serde_json::Value;

use crate::support::{Cluster, eventually, finish, random_bytes, small};

const BLOCK_BYTES: usize = 64 << 10;

fn extents(cluster: &Cluster, path: &str) -> Vec<Value> {
    serde_json::from_value(cluster.json(&format!("blocks {path}"))).unwrap()
}

fn holders(extent: &Value) -> Vec<String> {
    serde_json::from_value(extent["datanodes"].clone()).unwrap()
}

fn used_bytes(cluster: &Cluster) -> usize {
    cluster.json("df")["used_bytes"].as_u64().unwrap() as usize
}

/// Waits until fsck has read three intact copies of every block, and found nothing else.
fn wait_until_whole(cluster: &Cluster) {
    eventually("every block has three copies", || {
        let fsck = cluster.json("fsck");
        fsck["copies_read"] == 3 * fsck["blocks"].as_u64().unwrap()
            && fsck["under_replicated_blocks"] == 0
            && fsck["orphan_bytes"] == 0
    });
}

/// Flips one bit of `bytes`, wherever under `folder` they are. Returns whether they were there.
fn flip_a_bit(folder: &Path, bytes: &[u8]) -> bool {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).any(|path| {
        if path.is_dir() {
            return flip_a_bit(&path, bytes);
        }
        let found = fs::read(&path).unwrap_or_default().windows(bytes.len()).position(|window| window == bytes);
        let flip = |&at: &usize| File::options().write(true).open(&path)?.write_all_at(&[bytes[0] ^ 1], at as u64);
        found.inspect(|at| flip(at).unwrap()).is_some()
    })
}

#[test]
fn a_flipped_bit_is_found_and_mended() {
    let (cluster, data) = (Cluster::new(), random_bytes(4 * BLOCK_BYTES));
    cluster.put("/file", &data);
    wait_until_whole(&cluster);
    let victim = &holders(&extents(&cluster, "/file")[1])[0];
    assert!(flip_a_bit(&cluster.dir().join(victim), &data[BLOCK_BYTES + 9000..][..64]));

    let fsck: Value = serde_json::from_slice(&cluster.try_sh("pactfs fsck --json").stdout).unwrap();
    assert_eq!((&fsck["corrupt_copies"], &fsck["missing_blocks"]), (&1.into(), &0.into()), "{fsck}");
    assert!(cluster.cat("/file") == data);
    wait_until_whole(&cluster);
}

/// Whole parts leave the page cache unchecked, so only the reader can tell. It reads too soon for the scrubbers to help.
#[test]
fn rot_that_a_reader_finds_is_made_known_to_the_datanode() {
    let layout = Layout { block_bytes: 1 << 20, copies: 3 };
    let (cluster, data) = (Cluster::with(ClusterShape { layout, ..small() }), random_bytes(1 << 20));
    cluster.put("/file", &data);
    wait_until_whole(&cluster);
    let holders = holders(&extents(&cluster, "/file")[0]);
    holders.iter().for_each(|holder| assert!(flip_a_bit(&cluster.dir().join(holder), &data[9000..][..64])));
    cluster.try_sh("pactfs cat /file").failed(1, "/file");
    let knows =
        |holder: &String| fs::read_to_string(cluster.node(holder).unwrap().log).unwrap().contains("a copy is corrupt");
    assert!(holders.iter().any(knows));
}

#[test]
fn a_block_with_no_intact_copy_is_an_error_that_names_the_file() {
    let (cluster, data) = (Cluster::new(), random_bytes(2 * BLOCK_BYTES));
    cluster.put("/precious", &data);
    wait_until_whole(&cluster);
    for holder in holders(&extents(&cluster, "/precious")[1]) {
        assert!(flip_a_bit(&cluster.dir().join(holder), &data[BLOCK_BYTES + 9000..][..64]));
    }

    let cat = cluster.try_sh("pactfs cat /precious");
    assert!(data.starts_with(&cat.stdout));
    cat.failed(1, "/precious");
    let fsck = cluster.try_sh("pactfs fsck --json");
    assert_eq!(fsck.code, Some(1));
    assert_eq!(serde_json::from_slice::<Value>(&fsck.stdout).unwrap()["missing_blocks"], 1);
    // The rest of the block is still to be had.
    assert!(cluster.try_sh("pactfs cat --offset 100000 /precious").succeeded() == data[100_000..]);

    cluster.sh("pactfs rm /precious");
    eventually("the corrupt copies are deleted too", || used_bytes(&cluster) == 0);
    wait_until_whole(&cluster);
}

#[test]
fn datanodes_wiped_one_after_another_lose_nothing() {
    let (cluster, data) = (Cluster::new(), random_bytes(40 * BLOCK_BYTES));
    cluster.put("/file", &data);
    for datanode in ["dn1", "dn2", "dn3", "dn4"] {
        wait_until_whole(&cluster);
        cluster.kill(datanode).unwrap();
        fs::remove_dir_all(cluster.dir().join(datanode)).unwrap();
        fs::create_dir(cluster.dir().join(datanode)).unwrap();
        cluster.start(datanode).unwrap();
    }
    wait_until_whole(&cluster);
    assert!(cluster.cat("/file") == data);
}

#[test]
fn a_datanode_that_was_away_gives_back_what_was_removed_meanwhile() {
    let cluster = Cluster::new();
    cluster.put("/file", &random_bytes(40 * BLOCK_BYTES));
    wait_until_whole(&cluster);
    cluster.kill("dn1").unwrap();
    cluster.sh("pactfs rm /file");
    cluster.kill(cluster.json("status")["coordinator"].as_str().unwrap()).unwrap();
    eventually("the others are empty", || cluster.json("df")["blocks"] == 0 && used_bytes(&cluster) == 0);
    cluster.start("dn1").unwrap();
    eventually("it is empty too", || {
        let df = cluster.json("df");
        df["awaiting_reclaim_bytes"] == 0 && df["used_bytes"] == 0
    });
}

#[test]
fn a_drain_under_load_fails_no_read_or_write() {
    let (cluster, old) = (Cluster::new(), random_bytes(100 * BLOCK_BYTES));
    cluster.put("/old", &old);
    let (new, stop) = (random_bytes(3 * BLOCK_BYTES), AtomicBool::new(false));
    let written = std::thread::scope(|scope| {
        let load = scope.spawn(|| {
            let mut written = 0;
            while written == 0 || !stop.load(Ordering::Relaxed) {
                cluster.put(&format!("/new/{written}"), &new);
                assert!(cluster.cat("/old") == old);
                written += 1;
            }
            written
        });
        let drain = cluster.try_sh("pactfs admin drain dn2");
        cluster.kill("dn2").unwrap();
        stop.store(true, Ordering::Relaxed);
        drain.succeeded();
        load.join().unwrap()
    });

    let has_moved = |holders: Vec<String>| holders.len() >= 3 && !holders.contains(&"dn2".to_owned());
    assert!(extents(&cluster, "/old").iter().map(holders).all(has_moved));
    wait_until_whole(&cluster);
    assert_eq!(cluster.sh("pactfs admin forget dn2 2>&1 | tail -n 1"), "dn2 is forgotten\n");
    assert!(cluster.sh("pactfs admin forget dn2 2>&1").contains("no datanode is called dn2"));
    assert_eq!(cluster.json("status")["datanodes"]["dead"], 0);
    for nth in 0..written {
        assert!(cluster.cat(&format!("/new/{nth}")) == new);
    }
}

#[test]
fn a_fragmented_file_is_compacted_and_a_snapshot_keeps_its_old_blocks() {
    let (cluster, before) = (Cluster::new(), random_bytes(4 * BLOCK_BYTES));
    cluster.put("/file", &before);
    cluster.sh("pactfs snapshot create before");
    let mut after = before.clone();
    for nth in 0..64 {
        let (offset, patch) = (nth * 4001, random_bytes(1500));
        finish(&mut cluster.command(["write", "--offset", &offset.to_string(), "/file"]), &patch).succeeded();
        after[offset..][..patch.len()].copy_from_slice(&patch);
    }

    eventually("the file is compacted", || extents(&cluster, "/file").len() < 32);
    assert!(cluster.cat("/file") == after);
    assert!(cluster.try_sh("pactfs cat --at before /file").succeeded() == before);
    cluster.sh("pactfs snapshot delete before");
    eventually("the old blocks are freed", || cluster.json("df")["pinned_bytes"] == 0);
    wait_until_whole(&cluster);
    assert!(cluster.cat("/file") == after);
}

/// Its extents could not be joined across the holes, so it grew until no commit could copy or truncate it.
#[test]
fn a_sparse_file_of_many_patches_is_compacted_until_it_can_be_copied() {
    const PATCHES: usize = 100_000;
    let cluster = Cluster::with(ClusterShape { layout: Layout { block_bytes: 4 << 20, copies: 2 }, ..small() });
    let (mut expected, file) = (vec![0; PATCHES * 700], "/depth".parse().unwrap());
    cluster.put("/depth", b"");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&cluster.client_config().unwrap(), Options::default()).unwrap();
        for first in (0..PATCHES).step_by(10_000) {
            let mut change = client.change().await.unwrap();
            for patch in first..first + 10_000 {
                let (offset, bytes) = (patch * 700 + 696, (patch as u32).to_le_bytes());
                expected[offset..][..4].copy_from_slice(&bytes);
                change.write(&file, WriteAt::Offset(offset as u64), bytes.to_vec().into()).await.unwrap();
            }
            change.apply().await.unwrap();
        }
    });
    eventually("the file can be copied", || cluster.try_sh("sleep 0.5; pactfs cp /depth /copy").code == Some(0));
    assert!(cluster.cat("/copy") == expected);
}

#[test]
fn clones_of_a_file_in_tiny_pieces_still_share_their_bytes_after_compaction() {
    const BYTES: usize = 256 << 10;
    let (cluster, mut bytes) = (Cluster::new(), crate::support::random_bytes(BYTES));
    cluster.put("/f", &bytes);
    let mut batch = cluster.batch();
    batch.ok(serde_json::json!({"op": "begin", "txn": "t"}));
    for (nth, offset) in (64..BYTES).step_by(256).enumerate() {
        bytes[offset..offset + 64].fill(nth as u8);
        let data = crate::support::base64([nth as u8; 64]);
        batch.ok(serde_json::json!({"op": "write", "txn": "t", "path": "/f", "offset": offset, "data": data}));
    }
    for clone in ["/a", "/b", "/c"] {
        batch.ok(serde_json::json!({"op": "clone", "txn": "t", "from": "/f", "to": clone}));
    }
    batch.ok(serde_json::json!({"op": "remove", "txn": "t", "path": "/f"}));
    batch.ok(serde_json::json!({"op": "commit", "txn": "t"}));
    batch.finish();
    // The pieces take a quarter more than one file does, and three files of their own would take three times as much.
    eventually("one copy is left", || cluster.json("df")["live_bytes"].as_u64() <= Some(BYTES as u64 * 11 / 10));
    assert!(["/a", "/b", "/c"].into_iter().all(|clone| cluster.cat(clone) == bytes));
}
