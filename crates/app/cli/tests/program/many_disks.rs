//! One process serves several disks, which come and go while it runs.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::num::NonZeroU32;
use std::process::Child;

use pactfs_cluster::ClusterShape;

use crate::support::{Cluster, eventually, random_bytes, small};

/// It is killed when dropped.
struct Machine(Child);

impl Machine {
    /// As dn1, with every folder in `disks`.
    fn start(cluster: &Cluster) -> Self {
        let args = "datanode --config cluster/nodes/dn1.toml --listen 127.0.0.1:0 --disks-in disks";
        let log = File::create(cluster.scratch().join("machine.log")).unwrap();
        Self(cluster.command(args.split(' ')).stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap())
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[track_caller]
fn await_log(cluster: &Cluster, words: &str) {
    eventually(words, || fs::read_to_string(cluster.scratch().join("machine.log")).unwrap().contains(words));
}

/// Whether each is live.
fn datanodes(cluster: &Cluster) -> BTreeMap<String, bool> {
    let all = cluster.json("df")["datanodes"].take();
    all.as_array().unwrap().iter().map(|it| (it["name"].as_str().unwrap().to_owned(), it["live"] == true)).collect()
}

#[track_caller]
fn await_disks(cluster: &Cluster, live: usize, dead: usize) {
    eventually(&format!("{live} disks are live and {dead} dead"), || {
        let all = datanodes(cluster);
        (all.values().filter(|&&is_live| is_live).count(), all.len()) == (live, live + dead)
    });
}

/// The folders of all three datanodes of a cluster that has `/data`, ready for dn1 to serve.
fn gathered() -> (Cluster, Vec<u8>) {
    let (cluster, data) = (Cluster::with(ClusterShape { datanodes: 3, ..small() }), random_bytes(600_000));
    cluster.put("/data", &data);
    cluster.sh("pactfs admin wait-safe; mkdir disks
        for name in dn1 dn2 dn3; do pactfs cluster kill --dir cluster $name; mv cluster/$name disks; done");
    await_disks(&cluster, 0, 3);
    let without_their_keys = Machine::start(&cluster);
    await_log(&cluster, "it belongs to dn3; run `pactfs node gather`");
    drop(without_their_keys);
    cluster.sh("pactfs node gather --dir cluster dn1 dn2 dn3");
    (cluster, data)
}

#[test]
fn gathered_folders_keep_their_names_and_their_copies() {
    let (cluster, data) = gathered();
    let blocks = cluster.json("blocks /data");
    let _machine = Machine::start(&cluster);
    cluster.sh("pactfs admin wait-safe; pactfs fsck");
    assert_eq!(cluster.json("blocks /data"), blocks);
    cluster.put("/more", &data);
    assert!(cluster.cat("/data") == data && cluster.cat("/more") == data);
    assert_eq!(cluster.json("admin upgrade finalize")["unaware"], serde_json::json!([]));
}

#[test]
fn a_disk_fails_by_itself_and_is_swapped_without_a_restart() {
    let (cluster, data) = gathered();
    let mut machine = Machine::start(&cluster);
    await_disks(&cluster, 3, 0);
    cluster.sh("mkdir wreck; mv disks/dn2/{owner,format,filesystem,segments} wreck");
    await_log(&cluster, "dn2 has stopped: the disk failed");
    await_disks(&cluster, 2, 1);
    cluster.put("/meanwhile", &data);

    cluster.sh("touch disks/dn2/new-disk");
    await_disks(&cluster, 3, 1);
    cluster.sh("pactfs admin forget dn2; pactfs admin wait-safe; ! test -e disks/dn2/new-disk");
    let new = datanodes(&cluster).into_keys().find(|name| name.starts_with("dn1.")).unwrap();
    cluster.sh("mv disks/dn1 disks/dn3 wreck");
    await_disks(&cluster, 1, 2);
    assert!(datanodes(&cluster)[&new] && cluster.cat("/data") == data && cluster.cat("/meanwhile") == data);
    assert_eq!(machine.0.try_wait().unwrap(), None);
}

#[test]
fn an_empty_mount_point_is_not_taken_for_a_new_disk() {
    let (cluster, _) = gathered();
    let mut machine = Machine::start(&cluster);
    await_disks(&cluster, 3, 0);
    cluster.sh("mv disks/dn2 unmounted; mkdir disks/dn2");
    for _ in 0..2 {
        await_log(&cluster, "no disk is mounted on it");
        await_disks(&cluster, 2, 1);
        drop(machine);
        machine = Machine::start(&cluster);
    }
    cluster.sh("rmdir disks/dn2; mv unmounted disks/elsewhere");
    await_disks(&cluster, 3, 0);
    assert_eq!(cluster.json("fsck")["under_replicated_blocks"], 0);
}

#[test]
fn a_rack_is_drained_of_a_machine_that_joins_it_meanwhile_too() {
    let cluster = Cluster::with(ClusterShape { datanodes: 5, racks: NonZeroU32::new(5), ..small() });
    cluster.put("/data", &random_bytes(1000));
    // With a copy on every datanode, the drain has to wait.
    cluster.sh("pactfs set-copies 5 /data");
    let holders = || cluster.json("blocks /data")[0]["datanodes"].as_array().unwrap().clone();
    eventually("it has five copies", || holders().len() == 5);
    let said = std::thread::scope(|scope| {
        let drain = scope.spawn(|| cluster.json("admin drain --rack rack1"));
        eventually("the drain has begun", || cluster.json("df")["datanodes"][0]["draining"] == true);
        cluster.sh("pactfs admin set-rack dn2 rack1; pactfs set-copies 3 /data");
        drain.join().unwrap()
    });
    assert_eq!(said["datanodes"], serde_json::json!(["dn1", "dn2"]));
    assert!(holders().iter().all(|name| name != "dn1" && name != "dn2"));
}

/// Its namenodes are run by `program`.
fn new_cluster(program: &str) -> Cluster {
    let cluster = Cluster::stopped(ClusterShape { datanodes: 2, ..small() });
    cluster.sh(&format!(
        "pactfs node remove --dir cluster dn2; mkdir -p disks/{{a,b,c}}
        for name in arb1 arb2 nn1 nn2 nn3; do {program} cluster start --dir cluster $name; done"
    ));
    cluster
}

#[test]
fn a_new_cluster_is_founded_on_one_machines_blank_disks() {
    let (cluster, data) = (new_cluster("pactfs"), random_bytes(600_000));
    let _machine = Machine::start(&cluster);
    await_disks(&cluster, 3, 0);
    cluster.put("/data", &data);
    assert!(cluster.cat("/data") == data);
}

#[test]
fn it_is_refused_until_the_upgrade_is_finalized() {
    let cluster = new_cluster("PACTFS_NEWEST_FORMAT=3 pactfs");
    assert_eq!(Machine::start(&cluster).0.wait().unwrap().code(), Some(1));
    await_log(&cluster, "cannot be used until the cluster's upgrade is finalized");
    cluster.sh("rmdir disks/*");
}

#[test]
fn a_disk_that_hangs_as_it_is_opened_is_swapped_without_a_restart() {
    let (cluster, _) = gathered();
    let _machine = Machine::start(&cluster);
    await_disks(&cluster, 3, 0);
    cluster.sh("mkdir bad new; mkfifo bad/owner; touch new/new-disk; mv bad disks/slot");
    // This returns once the process has opened the FIFO, whose end it will never read.
    let _writer = File::options().write(true).open(cluster.scratch().join("disks/slot/owner")).unwrap();
    let [new, slot] = ["new", "disks/slot"].map(|it| cluster.scratch().join(it));
    rustix::fs::renameat_with(rustix::fs::CWD, new, rustix::fs::CWD, slot, rustix::fs::RenameFlags::EXCHANGE).unwrap();
    await_disks(&cluster, 4, 0);
}

#[test]
fn a_disk_that_is_unmounted_as_it_is_opened_leaves_its_mount_point_alone() {
    let (cluster, _) = gathered();
    cluster.sh("mv disks/dn2 slow; mv slow/owner label; mkfifo slow/owner");
    let _machine = Machine::start(&cluster);
    await_disks(&cluster, 2, 1);
    // The FIFO opens once the process reads it. That read ends after the folder has gone.
    cluster.sh("mv slow disks/slot; exec 3> disks/slot/owner; mv disks/slot slow; mkdir disks/slot; cat label >&3");
    await_log(&cluster, "no disk is mounted on it");
    assert_eq!(cluster.sh("ls disks/slot"), "");
}

#[test]
fn finalizing_marks_every_folder_of_a_machine() {
    let cluster = Cluster::stopped(ClusterShape { datanodes: 3, ..small() });
    cluster.sh("PACTFS_NEWEST_FORMAT=6 pactfs cluster up --dir cluster; pactfs cluster down --dir cluster
        pactfs cluster up --dir cluster");
    await_disks(&cluster, 3, 0);
    cluster.sh("mkdir disks; for name in dn1 dn2 dn3; do pactfs cluster kill --dir cluster $name; mv cluster/$name disks; done");
    await_disks(&cluster, 0, 3);
    cluster.sh("pactfs node gather --dir cluster dn1 dn2 dn3");
    let _machine = Machine::start(&cluster);
    await_disks(&cluster, 3, 0);
    let marks = || cluster.sh("cat disks/*/format | cut -d ' ' -f 1 | uniq");
    assert_eq!(marks(), "6\n");
    let finalized = cluster.json("admin upgrade finalize");
    assert_eq!(marks(), format!("{}\n", finalized["format"]));
}
