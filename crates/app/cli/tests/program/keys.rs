//! The commands that write a cluster's folder harm no other cluster, and no keys that cannot be made again.

use crate::exiting::preload;
use crate::support::{Cluster, small};

/// For another cluster at the addresses of this one, which is stopped: `user add` asks whether the namenodes are up.
fn init_beside(cluster: &Cluster) -> String {
    let addresses = cluster.client_config().unwrap().roster.namenodes.into_iter().map(|namenode| namenode.addr);
    format!("pactfs init --namenode {} --dir", Vec::from_iter(addresses).join(","))
}

#[test]
fn no_command_replaces_other_keys() {
    let cluster = Cluster::stopped(small());
    let init = init_beside(&cluster);
    cluster.sh(&format!(
        "mkdir k; cd k; {init} keys; pactfs --cluster keys/client.toml user add ada --out theirs.toml
        mkdir admin nodes; cp keys/client.toml admin; cp -r keys/nodes nodes; cp -r ../cluster ours; echo text > notes
        cp -r keys mixed; cp ours/client.toml mixed; pactfs --cluster theirs.toml user pem --dir pem"
    ));
    let everything = || cluster.sh("find k -type f | sort | xargs cksum");
    let before = everything();
    let outs = ["ours/cluster.toml", "ours/client.toml", "ours/nodes/nn1.toml", "theirs.toml", "notes"];
    let others = [
        format!("{init} admin"),
        format!("{init} nodes"),
        "pactfs node rewrite --dir mixed".to_owned(),
        "pactfs user pem --dir pem".to_owned(),
    ];
    for command in others.into_iter().chain(outs.map(|out| format!("pactfs user add bob --out {out}"))) {
        cluster.try_sh(&format!("cd k; {command}")).failed(1, "cannot be made again");
    }
    let admin = cluster.scratch().join("k/admin");
    let refusal = pactfs_cluster::LocalCluster::open_or_create(&admin, "pactfs".as_ref(), &small()).err().unwrap();
    assert!(refusal.to_string().contains("cannot be made again"), "{refusal}");
    assert_eq!(everything(), before);

    let again = "touch bob.toml; for n in 1 2; do chmod 644 bob.toml; pactfs user add bob --out bob.toml > said; done";
    assert_eq!(cluster.sh(&format!("{again}; stat -c %a bob.toml")), "600\n");
}

#[test]
fn nodes_that_are_added_at_once_get_different_names() {
    let cluster = Cluster::stopped(small());
    let init = init_beside(&cluster);
    cluster.sh(&format!("{init} keys --datanodes 30"));
    let added = "for n in 1 2 3 4 5 6; do pactfs node add --dir keys datanode --json & done | sort -u | wc -l";
    assert_eq!(cluster.sh(added), "6\n");
}

#[test]
fn a_copy_of_a_clusters_folder_does_not_drive_the_original() {
    let cluster = Cluster::new();
    cluster.sh("mkdir -m 700 copy; cp -a cluster/*.toml cluster/nodes cluster/run copy; ln -s cluster alias");
    let running = |dir: &str| {
        let nodes = cluster.json(&format!("cluster ps --dir {dir}"));
        nodes.as_array().unwrap().iter().filter(|node| !node["pid"].is_null()).count()
    };
    assert_eq!(running("copy"), 0);
    cluster.try_sh("pactfs cluster up --dir copy").failed(1, "did not start");
    cluster.sh("pactfs cluster down --dir copy");
    assert_eq!(running("alias/"), cluster.ps().len());
}

#[test]
fn adding_a_user_exits_1_only_if_nothing_has_changed_and_0_only_if_the_file_is_durable() {
    let cluster = Cluster::new();
    cluster.add_user("ada", "lab");
    let (before, add) = (cluster.json("user list"), "pactfs user add ada --group oncology --out");
    for out in ["ada.toml/below", "folder/", &"x".repeat(300)] {
        cluster.try_sh(&format!("{add} {out}")).failed(1, "cannot write");
        assert_eq!(cluster.json("user list"), before);
    }
    let failing = |call| preload(&cluster, &format!("#include <errno.h>\nint {call}() {{ errno = EIO; return -1; }}"));
    cluster.try_sh(&format!("{} {add} ada.toml", failing("fdatasync"))).failed(1, "cannot write");
    assert_eq!(cluster.json("user list"), before);
    cluster.try_sh(&format!("{} {add} ada.toml", failing("fsync"))).failed(3, "is now registered");
    cluster.try_sh(&format!("{} pactfs user pem --dir pem", failing("fsync"))).failed(1, "cannot sync");
}
