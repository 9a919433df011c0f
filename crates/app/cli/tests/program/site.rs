//! The site path, and links that begin with it.

use pactfs_cluster::ClusterShape;

use crate::support::{Cluster, can_mount, small};

#[test]
fn a_link_that_begins_with_the_site_path_leads_to_the_top() {
    let cluster =
        Cluster::with(ClusterShape { site: "/mnt/fs".parse().unwrap(), schedulers: 1, workers: 1, ..small() });
    cluster.put("/ref/genome", b"real\n");
    cluster.put("/mnt/decoy/ref/genome", b"decoy\n");
    cluster.sh("pactfs mv /mnt/decoy /mnt/fs");
    cluster.sh("pactfs ln -s /mnt/fs/ref /by-site; pactfs ln -s /ref /plain");
    assert_eq!(cluster.sh("pactfs cat /by-site/genome /plain/genome /mnt/fs/ref/genome"), "real\nreal\ndecoy\n");

    let spec = "name = 'j'\ninput = ['/by-site/genome']\noutput = '/out'\nmap.command = 'cat'";
    std::fs::write(cluster.scratch().join("job.toml"), spec).unwrap();
    assert_eq!(cluster.sh("pactfs job run job.toml > /dev/null; pactfs cat /out/part-00000"), "real\n");

    cluster.sh("pactfs snapshot create before; pactfs admin set-site-path /other");
    assert_eq!(cluster.sh("pactfs cat /by-site/genome; pactfs cat --at before /by-site/genome"), "decoy\nreal\n");
    cluster.add_user("ada", "lab");
    cluster.try_sh("pactfs --cluster ada.toml admin set-site-path /mine").failed(1, "only an administrator");
}

#[test]
fn an_upgraded_cluster_keeps_its_links_until_it_is_given_a_site_path() {
    let cluster = Cluster::stopped(small());
    cluster.sh("PACTFS_NEWEST_FORMAT=3 pactfs cluster up --dir cluster");
    cluster.put("/pactfs/file", b"inner");
    cluster.put("/file", b"top");
    cluster.sh("pactfs ln -s /pactfs/file /link; pactfs cluster down --dir cluster; pactfs cluster up --dir cluster");
    cluster.try_sh("pactfs admin set-site-path /mnt").failed(1, "finalize");
    cluster.sh("pactfs admin upgrade finalize");
    cluster.try_sh("pactfs admin set-site-path /pactfs").failed(1, "has its own /pactfs");
    assert_eq!(cluster.cat("/link"), b"inner");
    cluster.sh("pactfs admin set-site-path --force /pactfs");
    assert_eq!(cluster.cat("/link"), b"top");
}

#[test]
fn such_a_link_does_not_lead_out_of_a_mounted_transaction_and_its_copy_is_the_same() {
    if !can_mount() {
        return;
    }
    let cluster = Cluster::new();
    cluster.put("/file", b"old\n");
    cluster.sh("pactfs ln -s /pactfs/file /link");
    let seen =
        cluster.sh("pactfs run --mount -- sh -ec 'cd $PACTFS_MOUNT; echo new > link; cat file; cp -P link copy'");
    assert_eq!(seen, "new\n");
    assert_eq!(cluster.json("stat /copy")["target"], "/pactfs/file");
}

#[test]
fn such_a_link_has_the_size_of_the_text_that_a_mount_shows() {
    if !can_mount() {
        return;
    }
    let cluster = Cluster::new();
    cluster.sh("pactfs ln -s /pactfs/file /link");
    cluster
        .sh("pactfs run --mount -- sh -ec 'cd $PACTFS_MOUNT; test $(stat -c %s link) = $(readlink -n link | wc -c)'");
}

#[test]
fn a_link_that_climbs_above_the_site_path_never_leads_to_another_file() {
    let cluster = Cluster::new();
    cluster.put("/d/file", b"inside\n");
    cluster.sh(
        "pactfs ln -s /pactfs/../d/file /out; pactfs ln -s /pactfs/d/../d/file /in; pactfs ln -s /pactfs/d/../.. /up",
    );
    assert_eq!(cluster.cat("/in"), b"inside\n");
    for command in ["cat /out", "cat /up/d/file", "mkdir /up/new"] {
        cluster.try_sh(&format!("pactfs {command}")).failed(1, "climbs above the site path");
    }
    if can_mount() {
        let commands = "cd $PACTFS_MOUNT; cat in; test ! -e out; test ! -e up; cp -P up copy";
        assert_eq!(cluster.sh(&format!("pactfs run --mount -- sh -ec '{commands}'")), "inside\n");
        assert_eq!(cluster.json("stat /copy")["target"], "/pactfs/d/../..");
    }
}
