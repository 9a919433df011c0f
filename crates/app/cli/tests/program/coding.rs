//! Erasure coding, as an operator meets it. The simulator has its faults.

use std::num::NonZeroU32;
use std::os::unix::fs::FileExt;

use pactfs_cluster::ClusterShape;
use pactfs_types::config::Layout;

use crate::support::{Cluster, eventually, random_bytes, small};

const BLOCK_BYTES: usize = 512 << 10;

fn await_counts(cluster: &Cluster, coded: u64, waiting: u64) {
    eventually("the blocks have changed their form", || {
        let status = cluster.json("status");
        status["coded_blocks"] == coded && status["blocks_awaiting_coding"] == waiting
    });
}

fn fragment_holders(cluster: &Cluster) -> Vec<String> {
    let fragments = cluster.json("blocks /f")[0]["fragments"].take();
    Vec::from_iter(fragments.as_array().unwrap().iter().map(|it| it["datanode"].as_str().unwrap().to_owned()))
}

fn corrupt(cluster: &Cluster, datanode: &str, needle: &[u8]) {
    let mut segments = std::fs::read_dir(cluster.scratch().join(format!("cluster/{datanode}/segments"))).unwrap();
    let found = segments.find_map(|segment| {
        let path = segment.unwrap().path();
        let at = std::fs::read(&path).ok()?.windows(needle.len()).position(|bytes| bytes == needle)?;
        Some((path, at))
    });
    let (path, at) = found.expect("the datanode has those bytes");
    std::fs::File::options().write(true).open(path).unwrap().write_all_at(&[!needle[0]], at as u64).unwrap();
}

/// Codes twenty blocks. No rack may have three fragments once the copies have gone, nor before unless `may_crowd`.
fn check_coding_in(cluster: &Cluster, racks: u32, may_crowd: bool) {
    let content = random_bytes(20 * (64 << 10));
    cluster.put("/f", &content);
    cluster.sh("pactfs admin wait-safe; pactfs set-coding 8+4 --after 0s /f");
    let is_settled = |block: &serde_json::Value| {
        let rack_of = |it: &serde_json::Value| it["datanode"].as_str().unwrap()[2..].parse::<u32>().unwrap() % racks;
        let used = Vec::from_iter(block["fragments"].as_array().into_iter().flatten().map(rack_of));
        let is_spread = used.iter().all(|rack| used.iter().filter(|&other| other == rack).count() <= 2);
        let has_copies = block["datanodes"] != serde_json::json!([]);
        assert!(is_spread || (has_copies && may_crowd), "a rack has three fragments: {block}");
        used.len() == 12 && !has_copies
    };
    eventually("all are coded and spread", || {
        cluster.json("blocks /f").as_array().unwrap().iter().filter(|it| !is_settled(it)).count() == 0
    });
    assert!(cluster.cat("/f") == content);
}

#[test]
fn fifteen_datanodes_can_code_in_seven_racks_or_six() {
    for racks in [7, 6] {
        let cluster = Cluster::with(ClusterShape { datanodes: 15, racks: NonZeroU32::new(racks), ..small() });
        check_coding_in(&cluster, racks, false);
    }
}

/// Only two racks have a third machine, so copies that are in three racks cannot leave twelve places.
#[test]
fn copies_that_cannot_move_aside_go_only_once_the_fragments_are_spread() {
    let cluster = Cluster::with(ClusterShape { datanodes: 19, racks: NonZeroU32::new(6), ..small() });
    cluster.sh("for n in 15 16 17 18; do pactfs admin drain dn$n; done");
    check_coding_in(&cluster, 6, true);
}

#[test]
fn a_tree_is_coded_read_without_four_datanodes_and_decoded_again() {
    let layout = Layout { block_bytes: BLOCK_BYTES as u32, copies: 3 };
    let cluster = Cluster::with(ClusterShape { datanodes: 16, racks: NonZeroU32::new(8), layout, ..small() });
    let mut content = [random_bytes(BLOCK_BYTES), b"GATTACA".repeat(50_000)].concat();
    cluster.put("/old/deep/f", &content);
    cluster.sh("echo small | pactfs put - /old/note; pactfs set-coding 8+4 -r /old");
    await_counts(&cluster, 0, 2);
    assert!(cluster.sh("pactfs stat /old/deep/f").contains("8+4, after 1day"));
    cluster.sh("pactfs set-coding 8+4 --after 0s -r /old; printf X | pactfs write --offset 9 /old/deep/f");
    content[9] = b'X';
    await_counts(&cluster, 2, 0);

    let block = cluster.json("blocks /old/deep/f")[0].clone();
    assert_eq!(block["datanodes"], serde_json::json!([]));
    let holders = [0, 1, 2, 3].map(|number| block["fragments"][number]["datanode"].as_str().unwrap());
    holders.iter().for_each(|name| cluster.kill(name).unwrap());
    assert!(cluster.cat("/old/deep/f") == content);
    holders.iter().for_each(|name| cluster.start(name).unwrap());

    // Most of the second block is then waste, so it is compacted out of its fragments, into one that is too small to code.
    content.truncate(BLOCK_BYTES + 100_000);
    cluster.sh(&format!("pactfs truncate --size {} /old/deep/f", content.len()));
    await_counts(&cluster, 1, 0);
    cluster.sh("pactfs set-coding none -r /old");
    await_counts(&cluster, 0, 0);
    assert_eq!(cluster.json("blocks /old/deep/f")[0]["datanodes"].as_array().unwrap().len(), 3);
    assert!(cluster.cat("/old/deep/f") == content);
    cluster.sh("pactfs fsck");
}

#[test]
fn fragments_that_a_change_of_rack_has_crowded_are_spread_once_there_is_a_place() {
    let cluster = Cluster::with(ClusterShape { datanodes: 15, racks: NonZeroU32::new(15), ..small() });
    cluster.sh("pactfs set-coding 8+4 --after 0s /");
    cluster.put("/f", &random_bytes(64 << 10));
    await_counts(&cluster, 1, 0);
    let holders = || fragment_holders(&cluster);
    let before = holders();
    let (moved, free) = (&before[..3], (1..=15).map(|n| format!("dn{n}")).filter(|name| !before.contains(name)));
    free.clone().for_each(|name| _ = cluster.sh(&format!("pactfs admin drain {name}")));
    moved.iter().for_each(|name| _ = cluster.sh(&format!("pactfs admin set-rack {name} new")));
    eventually("status tells of it", || cluster.json("status")["advice"].to_string().contains("three in a rack"));

    free.for_each(|name| _ = cluster.sh(&format!("pactfs admin undrain {name}")));
    eventually("one has left the rack", || holders().iter().filter(|name| moved.contains(name)).count() == 2);
}

#[test]
fn twelve_datanodes_are_enough_to_decode_and_status_tells_when_there_are_too_few() {
    let layout = Layout { block_bytes: 16 << 20, copies: 3 };
    let cluster = Cluster::with(ClusterShape { datanodes: 15, racks: NonZeroU32::new(15), layout, ..small() });
    // Two stripes, of which the last data fragment has only the first.
    let content = random_bytes((8 << 20) + 5);
    cluster.sh("pactfs set-coding 8+4 --after 0s /");
    cluster.put("/f", &content);
    await_counts(&cluster, 1, 0);
    let holders = fragment_holders(&cluster);
    let free = (1..=15).map(|n| format!("dn{n}")).filter(|name| !holders.contains(name));
    free.for_each(|name| _ = cluster.sh(&format!("pactfs admin drain {name}")));
    cluster.kill(&holders[0]).unwrap();
    eventually("it is missed", || cluster.json("status")["datanodes"]["live"] == 14);
    assert!(cluster.cat("/f") == content);
    cluster.sh("pactfs set-coding none /f");
    eventually("status tells of it", || cluster.json("status")["advice"].to_string().contains("can spare none"));

    cluster.start(&holders[0]).unwrap();
    await_counts(&cluster, 0, 0);
    assert_eq!(cluster.json("blocks /f")[0]["datanodes"].as_array().unwrap().len(), 3);
    assert!(cluster.cat("/f") == content);
}

#[test]
fn decoding_gives_up_no_fragment_while_four_others_are_corrupt_unnoticed() {
    let layout = Layout { block_bytes: BLOCK_BYTES as u32, copies: 3 };
    let cluster = Cluster::with(ClusterShape { datanodes: 15, racks: NonZeroU32::new(15), layout, ..small() });
    let content = random_bytes(BLOCK_BYTES);
    cluster.sh("pactfs set-coding 8+4 --after 0s /");
    cluster.put("/f", &content);
    await_counts(&cluster, 1, 0);
    let holders = fragment_holders(&cluster);
    let free = (1..=15).map(|n| format!("dn{n}")).filter(|name| !holders.contains(name));
    free.for_each(|name| _ = cluster.sh(&format!("pactfs admin drain {name}")));
    (0..4).for_each(|number| corrupt(&cluster, &holders[number], &content[number * BLOCK_BYTES / 8..][..32]));
    cluster.sh("pactfs set-coding none /f");
    await_counts(&cluster, 0, 0);
    assert!(cluster.cat("/f") == content);
}

#[test]
fn decoding_gives_up_no_fragment_for_a_copy_that_is_corrupt_unnoticed() {
    let layout = Layout { block_bytes: BLOCK_BYTES as u32, copies: 3 };
    let cluster = Cluster::with(ClusterShape { datanodes: 15, racks: NonZeroU32::new(15), layout, ..small() });
    let content = random_bytes(BLOCK_BYTES);
    cluster.sh("pactfs set-coding 8+4 --after 0s /");
    cluster.put("/f", &content);
    await_counts(&cluster, 1, 0);
    let holders = fragment_holders(&cluster);
    let free = (1..=15).map(|n| format!("dn{n}")).filter(|name| !holders.contains(name));
    free.for_each(|name| _ = cluster.sh(&format!("pactfs admin drain {name}")));
    let copies = || cluster.json("blocks /f")[0]["datanodes"].as_array().unwrap().clone();
    cluster.sh("pactfs set-copies 6 /f; pactfs set-coding none /f");
    eventually("a copy is made", || !copies().is_empty());
    cluster.sh("pactfs set-coding 8+4 --after 0s /f");
    eventually("it rests half way", || cluster.sh("pactfs status || true").contains("cannot finish changing"));
    let copies = copies();
    // Eight good fragments are left.
    for number in 0..4_usize.saturating_sub(copies.len()) {
        for holder in copies.iter().map(|it| it.as_str().unwrap()).chain([holders[number].as_str()]) {
            corrupt(&cluster, holder, &content[number * BLOCK_BYTES / 8..][..32]);
        }
    }
    cluster.sh("pactfs set-coding none /f");
    await_counts(&cluster, 0, 0);
    assert!(cluster.cat("/f") == content);
}

#[test]
fn paths_that_are_too_long_keep_no_other_file_from_getting_its_policy() {
    let cluster = Cluster::new();
    let deep = format!("/{}", "x".repeat(200)).repeat(15);
    cluster.sh(&format!("pactfs mkdir -p /t/m{deep} /u{deep}; pactfs mv /u /t/m{deep}/u"));
    ["/t/a/f", "/t/z/f"].into_iter().for_each(|path| cluster.put(path, b"x"));
    cluster.try_sh("pactfs set-coding 8+4 -r /t").failed(3, "4096");
    assert_eq!(cluster.sh("for f in /t/{a,z}/f; do pactfs stat $f; done | grep -c 8+4"), "2\n");
}

#[test]
fn anothers_file_keeps_no_other_from_getting_its_policy_and_the_exit_says_so() {
    let cluster = Cluster::new();
    cluster.add_user("ada", "lab");
    cluster.sh("mkdir -p t/z; touch t/{a,z/f}; pactfs --cluster ada.toml import t /t; pactfs chown bob /t/a");
    cluster.try_sh("pactfs --cluster ada.toml set-coding 8+4 -r /t").failed(3, "/t/a");
    assert_eq!(cluster.json("stat /t/z/f")["coding"], "8+4");
}

#[test]
fn a_small_cluster_keeps_copies_and_says_why() {
    let cluster = Cluster::with(small());
    cluster.sh("pactfs set-coding 8+4 --after 0s /");
    cluster.put("/f", &random_bytes(64 << 10));
    await_counts(&cluster, 0, 1);
    let advice = cluster.json("status")["advice"].to_string();
    assert!(advice.contains("stay in copies: twelve fragments need twelve machines"), "{advice}");
    cluster.try_sh("pactfs run -- pactfs set-coding none /f").failed(1, "cannot be part of the transaction");
}

#[test]
fn a_block_is_not_called_corrupt_while_datanodes_that_were_written_off_have_its_fragments() {
    let layout = Layout { block_bytes: BLOCK_BYTES as u32, copies: 3 };
    let cluster = Cluster::stopped(ClusterShape { datanodes: 15, racks: NonZeroU32::new(15), layout, ..small() });
    cluster.sh(r#"sed -i '/^repair_grace/d' cluster/cluster.toml
        grep -q '^.timeouts' cluster/cluster.toml || echo '[timeouts]' >> cluster/cluster.toml
        sed -i '/^.timeouts/a repair_grace = "5s"' cluster/cluster.toml
        pactfs node rewrite --dir cluster; pactfs cluster up --dir cluster; pactfs set-coding 8+4 --after 0s /"#);
    let content = random_bytes(BLOCK_BYTES);
    cluster.put("/f", &content);
    await_counts(&cluster, 1, 0);
    eventually("its copies have gone", || cluster.json("blocks /f")[0]["datanodes"] == serde_json::json!([]));
    // The first fragment is among those that go away, and no datanode is left to rebuild it on.
    let left = fragment_holders(&cluster).split_off(4);
    let away = Vec::from_iter((1..=15).map(|n| format!("dn{n}")).filter(|name| !left.contains(name)));
    away.iter().for_each(|name| cluster.kill(name).unwrap());
    eventually("they are written off", || fragment_holders(&cluster).len() == 8);
    cluster.kill(&left[0]).unwrap();
    cluster.sh(&format!("rm -r cluster/{}", left[0]));
    cluster.start(&left[0]).unwrap();
    eventually("the loss is known", || fragment_holders(&cluster).len() == 7);

    cluster.try_sh("pactfs cat /f --timeout 5s").failed(1, "can be reached");
    away.iter().for_each(|name| cluster.start(name).unwrap());
    assert!(cluster.cat("/f") == content);
}

#[test]
fn a_task_waits_for_the_holders_of_a_coded_block() {
    task_outwaits_holders("kill", "start", 5);
}

#[test]
fn it_does_so_for_paused_ones_too() {
    task_outwaits_holders("pause", "resume", 5);
}

#[test]
fn it_does_so_for_four_if_a_fifth_fragment_is_corrupt() {
    task_outwaits_holders("kill", "start", 4);
}

/// Of the first five fragments, so many go away, and the rest rot.
fn task_outwaits_holders(leave: &str, come_back: &str, leaving: usize) {
    let layout = Layout { block_bytes: BLOCK_BYTES as u32, copies: 3 };
    let shape =
        ClusterShape { datanodes: 15, racks: NonZeroU32::new(15), layout, schedulers: 1, workers: 1, ..small() };
    let (cluster, content) = (Cluster::with(shape), random_bytes(BLOCK_BYTES));
    cluster.sh("pactfs set-coding 8+4 --after 0s /; echo one | pactfs put - /list");
    cluster.put("/f", &content);
    await_counts(&cluster, 1, 0);
    eventually("its copies have gone", || cluster.json("blocks /f")[0]["datanodes"] == serde_json::json!([]));
    cluster.sh(r#"printf '%s\n' 'name = "j"' 'input = ["/list"]' 'format = "each-line"' 'output = "/out"' 'duplicates = false' '[map]' \
            "command = 'echo >> $PWD/starts; until [ -e $PWD/go ]; do sleep 0.1; done; pactfs get /f f && wc -c < f'" > job.toml
        pactfs job submit job.toml"#);
    eventually("the task has started", || cluster.scratch().join("starts").exists());
    let holders = fragment_holders(&cluster);
    let away = &holders[..leaving];
    for (number, holder) in holders.iter().enumerate().take(5).skip(leaving) {
        corrupt(&cluster, holder, &content[number * BLOCK_BYTES / 8..][..32]);
    }
    away.iter().for_each(|name| _ = cluster.sh(&format!("pactfs cluster {leave} --dir cluster {name}")));
    // Another reader, whose timeout is longer than the worker's, gives up first.
    cluster.try_sh("touch go; pactfs cat /f --timeout 40s").failed(1, "can be reached");
    away.iter().for_each(|name| _ = cluster.sh(&format!("pactfs cluster {come_back} --dir cluster {name}")));
    assert_eq!(
        cluster.sh("pactfs job wait j >&2; pactfs cat /out/part-00000; wc -l < starts"),
        format!("{BLOCK_BYTES}\n1\n")
    );
}

/// Each append is a block of a sixteenth of the block size, as a mount makes of a slow writer's bytes.
#[test]
fn short_blocks_are_joined_and_coded_whether_the_policy_comes_before_them_or_after() {
    let layout = Layout { block_bytes: BLOCK_BYTES as u32 * 4, ..small().layout };
    let cluster = Cluster::with(ClusterShape { datanodes: 15, racks: NonZeroU32::new(8), layout, ..small() });
    let content = random_bytes(BLOCK_BYTES / 4);
    std::fs::write(cluster.scratch().join("part"), &content).unwrap();
    cluster.sh("pactfs mkdir /early /late; pactfs set-coding 8+4 --after 0s /early
        for n in 1 2 3 4 5; do for file in /early/f /late/f /plain; do pactfs write --append $file < part; done; done
        pactfs set-coding 8+4 --after 0s /late/f");
    await_counts(&cluster, 2, 0);
    let blocks = |file: &str| cluster.json(&format!("blocks {file}")).as_array().unwrap().len();
    assert_eq!(["/early/f", "/late/f", "/plain"].map(blocks), [1, 1, 5]);
    assert!(cluster.cat("/early/f") == content.repeat(5) && cluster.cat("/late/f") == content.repeat(5));
}
