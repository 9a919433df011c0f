//! For an attempt, an outage of the datanodes or namenodes is a wait. A block that is lost is a failure.

use std::time::Duration;

use pactfs_cluster::ClusterShape;
use pactfs_types::Role;

use super::rig::{FAILPOINT, Killed, Rig, check_says};
use crate::support::{eventually, random_bytes};

/// Returns with the datanodes down, and a task that has been reading from them for twice its worker's timeout.
fn outage_under_a_read() -> (Rig, Killed) {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.put("/reference", random_bytes(3_000_000));
    let worker = rig.impatient_worker("5s");
    let stage = format!(
        "duplicates = false\nmax_attempts = 1\n\
         map.command = '''set -o pipefail; {FAILPOINT}; failpoint begun; pactfs cat /reference | cksum'''"
    );
    rig.arm("begun");
    rig.sh(&format!("pactfs job submit {}", rig.spec("reader", "/in", &stage)));
    rig.reach("begun");
    rig.nodes(Role::Datanode).iter().for_each(|datanode| rig.kill(datanode).unwrap());
    rig.release("begun");
    std::thread::sleep(Duration::from_secs(10));
    (rig, worker)
}

#[test]
fn an_outage_of_the_datanodes_runs_no_task_again() {
    let (rig, _worker) = outage_under_a_read();
    eventually("its status says why", || rig.sh("pactfs job status reader").contains("datanodes that are down"));
    rig.nodes(Role::Datanode).iter().for_each(|datanode| rig.restart(datanode));
    rig.sh("pactfs job wait reader");
    assert_eq!((rig.status("reader").attempts, rig.output("reader")), (1, rig.sh("pactfs cat /reference | cksum")));
}

#[test]
fn nor_does_it_if_the_task_reads_back_its_own_file() {
    let rig = Rig::with(ClusterShape { datanodes: 6, ..Rig::settings(1, 1) });
    let datanodes = rig.nodes(Role::Datanode);
    let (holders, others) = datanodes.split_at(3);
    others.iter().for_each(|datanode| rig.kill(datanode).unwrap());
    rig.put("/in", "x\n");
    rig.put("/reference", random_bytes(3_000_000));
    let _worker = rig.impatient_worker("5s");
    // The first read returns once the datanodes have the file.
    let stage = format!(
        "duplicates = false\nmax_attempts = 1\nmap.command = '''set -e; {FAILPOINT}; pactfs cat /reference | pactfs put - /own
        pactfs cat /own > /dev/null; failpoint begun; pactfs cat /own | cksum'''"
    );
    rig.arm("begun");
    rig.sh(&format!("pactfs job submit {}", rig.spec("reader", "/in", &stage)));
    rig.reach("begun");
    holders.iter().for_each(|datanode| rig.kill(datanode).unwrap());
    others.iter().for_each(|datanode| rig.restart(datanode));
    rig.release("begun");
    std::thread::sleep(Duration::from_secs(10));
    eventually("its status says why", || rig.sh("pactfs job status reader").contains("datanodes that are down"));
    holders.iter().for_each(|datanode| rig.restart(datanode));
    rig.sh("pactfs job wait reader");
    assert_eq!((rig.status("reader").attempts, rig.output("reader")), (1, rig.sh("pactfs cat /reference | cksum")));
}

#[test]
fn a_task_waits_to_commit_while_the_coordinator_is_left_alone() {
    let rig = Rig::with(ClusterShape { namenodes: 3, arbiters: 2, ..Rig::settings(1, 1) });
    rig.put("/in", "x\n");
    let _worker = rig.impatient_worker("20s");
    let stage = format!("duplicates = false\nmap.command = '''{FAILPOINT}; cat; failpoint ending'''");
    rig.arm("ending");
    rig.sh(&format!("pactfs job submit {} && pactfs admin wait-safe", rig.spec("writer", "/in", &stage)));
    rig.reach("ending");
    let (coordinator, mut others) = (rig.holder_of("coordinator"), rig.nodes(Role::Namenode));
    others.retain(|namenode| *namenode != coordinator);
    others.iter().for_each(|namenode| rig.kill(namenode).unwrap());
    rig.release("ending");
    std::thread::sleep(Duration::from_secs(40));
    others.iter().for_each(|namenode| rig.restart(namenode));
    rig.sh("pactfs job wait writer");
    assert_eq!((rig.status("writer").attempts, &rig.output("writer")[..]), (1, "x\n"));
}

#[test]
fn a_task_fails_with_the_cause_if_the_datanodes_come_back_without_its_block() {
    let (rig, _worker) = outage_under_a_read();
    for datanode in rig.nodes(Role::Datanode) {
        rig.sh(&format!("rm -r cluster/{datanode}"));
        rig.restart(&datanode);
    }
    check_says(&rig.refused("pactfs job wait reader"), &["/reference", "every copy is corrupt or missing"]);
}

#[test]
fn a_task_that_ignores_a_failed_read_does_not_commit() {
    let rig = Rig::without_accounts(1, 1);
    rig.put("/reference", random_bytes(3_000_000));
    let datanodes = rig.nodes(Role::Datanode);
    datanodes.iter().for_each(|datanode| rig.kill(datanode).unwrap());
    datanodes.iter().for_each(|datanode| _ = rig.sh(&format!("rm -r cluster/{datanode}")));
    datanodes.iter().for_each(|datanode| rig.restart(datanode));
    rig.put("/in", "x\n");
    let run = "pactfs run -- sh -c 'pactfs cat /reference | wc -c | pactfs put - /count'";
    check_says(&rig.refused(run), &["corrupt or missing", "changed nothing"]);
    for (keys, read) in [("", "pactfs cat "), ("mount = true", "cat $PACTFS_MOUNT")] {
        if keys.is_empty() || crate::support::can_mount() {
            let stages = format!("max_attempts = 1\n[map]\n{keys}\ncommand = 'wc -c < <({read}/reference)'");
            check_says(
                &rig.refused(&format!("pactfs job run {}", rig.spec("job", "/in", &stages))),
                &["corrupt or missing"],
            );
        }
    }
}
