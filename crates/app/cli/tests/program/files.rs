//! The file commands.

use std::fs;

use serde_json::json;

use crate::namenode_disks::SmallDisks;
use crate::support::{Cluster, finish, random_bytes};

#[test]
fn bytes_come_back_at_every_size_and_offset() {
    let cluster = Cluster::new();
    for size in [0, 1, (64 << 10) - 1, 64 << 10, 1 << 20, (9 << 20) + 17] {
        let data = random_bytes(size);
        cluster.put("/made/parents/piped", &data);
        fs::write(cluster.scratch().join("local"), &data).unwrap();
        cluster.sh("pactfs put local /stored && pactfs get /stored back && cmp local back");
        assert!(cluster.cat("/made/parents/piped") == data);
    }
    let mut model = cluster.cat("/stored");
    for (offset, size) in [(5, 1), (65_000, 200_000), (10 << 20, (1 << 20) + 1)] {
        let patch = random_bytes(size);
        finish(&mut cluster.command(["write", "--offset", &offset.to_string(), "/stored"]), &patch).succeeded();
        model.resize(model.len().max(offset + size), 0);
        model[offset..offset + size].copy_from_slice(&patch);
    }
    assert!(cluster.cat("/stored") == model);
    assert!(cluster.try_sh("pactfs cat --offset 1MiB --length 100 /stored").succeeded() == model[1 << 20..][..100]);
    assert!(cluster.try_sh("pactfs cat /stored | head -c 3").succeeded() == model[..3]);
    let script =
        "pactfs truncate --size 0 /stored; printf a | pactfs write --append /stored; pactfs cat /stored /stored";
    assert_eq!(cluster.sh(script), "aa");
}

#[test]
fn put_get_and_cp_keep_modes_and_times() {
    let cluster = Cluster::new();
    let ada = cluster.add_user("ada", "lab");
    let describe = |top| cluster.sh(&format!("find {top} -printf '%P %m %T@\\n' | sort"));
    cluster.sh(&format!(
        "export PACTFS_CLUSTER={}
        mkdir -p tree/{{private,fixed}}; echo x | tee tree/private/patients tree/fixed/reference
        chmod 600 tree/private/patients; chmod 444 tree/fixed/reference; chmod 700 tree/private; chmod 555 tree/fixed
        touch -d '2001-02-03 04:05:06.789' tree tree/* tree/private/*
        pactfs put -r tree /tree; pactfs cp -r /tree /copy; pactfs get -r /copy back
        echo open | pactfs put - /one; pactfs put tree/private/patients /one; pactfs get /one one",
        ada.display()
    ));
    assert_eq!(describe("back"), describe("tree"));
    assert_eq!(describe("one"), describe("tree/private/patients"));
    cluster.sh("chmod -R u+w tree back");
}

#[test]
fn a_users_snapshot_says_when_it_expires() {
    let cluster = Cluster::new();
    let ada = cluster.add_user("ada", "lab");
    assert!(cluster.sh(&format!("pactfs --cluster {} snapshot create hers", ada.display())).contains("expires at 2"));
    assert_eq!(cluster.sh("pactfs snapshot create kept"), "");
}

#[test]
fn a_tree_makes_the_round_trip() {
    let cluster = Cluster::new();
    cluster.sh("mkdir -p tree/{a/empty,a-b,many}; seq 100000 > tree/a/numbers; ln -s a/numbers tree/link
        printf '#!/bin/sh\\necho ran' > tree/tool; chmod +x tree/tool
        for n in $(seq 1100); do echo $n > tree/many/$n; done
        pactfs put -r tree /in/tree; pactfs get -r /in/tree back; diff -r --no-dereference tree back; back/tool");
    assert_eq!(
        cluster.sh("pactfs ls -R /in/tree"),
        cluster.sh("find tree -mindepth 1 -printf '%P\\n' | LC_ALL=C sort")
    );
    assert_eq!(cluster.json("du /in")["files"], 1102);

    cluster.try_sh("pactfs put tree /other").failed(1, "add -r");
    cluster.try_sh("pactfs put -r tree /in/tree").failed(1, "/in/tree");
    cluster.try_sh("pactfs put tree/tool /in/tree").failed(1, "/in/tree");
    cluster.try_sh("pactfs get /in/tree other").failed(1, "add -r");
    cluster.try_sh("pactfs get -r /in/tree back").failed(1, "exists");
    cluster.try_sh("pactfs get /in/tree/tool back").failed(1, "folder");
    cluster.try_sh("pactfs get /missing other").failed(1, "/missing");
    assert_eq!(cluster.sh("ls -A"), "back\ncluster\ntree\n");
}

#[test]
fn names_links_and_attributes() {
    let cluster = Cluster::new();
    cluster.sh("pactfs mkdir -p /d/e; echo one | pactfs put - /d/f; pactfs ln /d/f /d/hard; pactfs ln -s f /d/soft
        pactfs cp -r /d /copy; pactfs mv /d/f /d/Moved; pactfs chmod 640 /d/Moved; pactfs chown ada:lab /d/Moved
        pactfs set-copies 2 /d/Moved");
    assert_eq!(cluster.sh("pactfs ls /d"), "Moved\ne\nhard\nsoft\n");
    assert_eq!(cluster.sh("pactfs ls /d/hard; pactfs cat /copy/soft"), "hard\none\n");
    let stat = cluster.json("stat /d/hard");
    let fields = ["type", "size", "mode", "owner", "group", "copies"].map(|field| &stat[field]);
    assert_eq!(json!(fields), json!(["file", 4, 0o640, "ada", "lab", 2]));
    let long = cluster.sh("pactfs ls -l /d");
    assert!(long.starts_with("-rw-r-----  ada") && long.ends_with("soft -> f\n"), "{long}");
    assert!(cluster.sh("pactfs chmod 3770 /d/e; pactfs ls -l /d").contains("drwxrws--T"));
    assert_eq!(cluster.json("du /d")["bytes"], 4);

    cluster.try_sh("pactfs rm /d").failed(1, "/d");
    cluster.try_sh("pactfs rm /d/hard /missing").failed(1, "/missing");
    assert_eq!(cluster.sh("pactfs cat /d/hard; pactfs rm -r /d; pactfs ls /"), "one\ncopy\n");
}

#[test]
fn a_snapshot_keeps_the_past() {
    let cluster = Cluster::new();
    cluster
        .sh("echo old | pactfs put - /d/f; pactfs snapshot create then; echo new | pactfs put - /d/f; pactfs mkdir /e");
    let reading = "pactfs cat --at then /d/f; pactfs ls -R --at then /; pactfs get --at then /d/f -";
    assert_eq!(cluster.sh(reading), "old\nd\nd/f\nold\n");
    assert_eq!(cluster.sh(&format!("pactfs run -- sh -c '{reading}'")), "old\nd\nd/f\nold\n");
    assert_eq!(cluster.json("snapshot list")[0]["name"], "then");
    cluster.try_sh("pactfs snapshot delete then; pactfs cat --at then /d/f").failed(1, "then");
}

#[test]
fn ls_shows_the_set_id_and_sticky_bits() {
    let cluster = Cluster::new();
    for (mode, shown) in [("2750", "drwxr-s---"), ("1777", "drwxrwxrwt"), ("7640", "drwSr-S--T")] {
        let listed =
            cluster.sh(&format!("pactfs mkdir -p /{mode}/d; pactfs chmod {mode} /{mode}/d; pactfs ls -l /{mode}"));
        assert!(listed.contains(shown), "{listed}");
    }
}

#[test]
fn what_get_has_copied_outlasts_a_power_cut() {
    let Some(SmallDisks(cluster)) = &SmallDisks::around(Cluster::new) else { return };
    // Nothing but a sync makes the filesystem write within this test's time.
    let mount = "truncate -s 16M image; mkfs.ext4 -q image; mkdir disk; mount -o loop,commit=600 image disk";
    if cluster.try_sh(mount).code != Some(0) {
        return crate::support::skip("there is no loop device");
    }
    let done = cluster.try_sh(
        "trap 'umount --lazy disk' EXIT
        echo precious | pactfs put - /tree/deep/file
        pactfs get /tree/deep/file disk/file; cp image after-file
        pactfs get -r /tree disk/tree; cp image after-tree
        umount disk; mount -o loop after-file disk; cat disk/file
        umount disk; mount -o loop after-tree disk; cat disk/tree/deep/file",
    );
    assert_eq!(done.succeeded(), b"precious\nprecious\n");
}

#[test]
fn every_link_that_can_be_made_can_be_copied_out() {
    let cluster = Cluster::new();
    let longest = format!("{}x", "x/".repeat(2047));
    cluster.try_sh(&format!("pactfs ln -s {longest}x /too-long")).failed(1, "too long");
    cluster.sh(&format!("pactfs ln -s {longest} /longest; pactfs get -r / all"));
    assert_eq!(cluster.sh("readlink all/longest").trim(), longest);
}

#[test]
fn chown_of_a_tree_follows_no_link() {
    let cluster = Cluster::new();
    cluster.sh("echo x | pactfs put - /home/a/b/f; echo y | pactfs put - /outside; pactfs ln -s /outside /home/link");
    cluster.sh("pactfs chown -R bob /home");
    let owners = ["/home", "/home/a/b/f", "/home/link", "/outside"]
        .map(|path| cluster.json(&format!("stat {path}"))["owner"].clone());
    assert_eq!(owners, ["bob", "bob", "bob", "admin"]);
}
