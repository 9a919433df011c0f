//! A night is hours long, and each new coordinator takes its session ids from the clock.

use pactfs_types::{Role, TxnId};
use serde_json::json;

use super::rig::{FAILPOINT, Rig, succeeded};

/// Sets a process's wall clock six hours ahead.
const LATER_CLOCK: &str = "
    #define _GNU_SOURCE
    #include <sys/syscall.h>
    #include <time.h>
    #include <unistd.h>
    int clock_gettime(clockid_t clock, struct timespec *time) {
        int result = syscall(SYS_clock_gettime, clock, time);
        if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += 6 * 3600;
        return result;
    }";

#[test]
fn a_coordinators_failover_hours_into_a_job_deposes_nobody() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "x\n");
    std::fs::write(rig.scratch().join("later.c"), LATER_CLOCK).unwrap();
    rig.sh("cc -shared -fPIC -o later.so later.c");
    let held = format!("duplicates = false\nmap.command = '{FAILPOINT}; failpoint held; echo $PACTFS_ATTEMPT'");
    rig.arm("held");
    rig.sh(&format!("pactfs job submit {}", rig.spec("long", "/in", &held)));
    rig.reach("held");
    let lease = || rig.sh("pactfs ls /.pactfs/jobs/lease");
    let session_seconds = || {
        let begun = rig.batch().ok(json!({"op": "begin", "txn": "t"}));
        begun["txid"].as_str().unwrap().parse::<TxnId>().unwrap().session.0 >> 31
    };
    let (first_lease, began) = (lease(), session_seconds());

    let (coordinator, namenodes) = (rig.holder_of("coordinator"), rig.nodes(Role::Namenode));
    for namenode in namenodes.iter().filter(|name| **name != coordinator).chain([&coordinator]) {
        rig.kill(namenode).unwrap();
        succeeded(rig.spawn("LD_PRELOAD=$PWD/later.so pactfs cluster up --dir cluster"));
    }
    assert!(session_seconds() > began + 5 * 3600, "the new coordinator's ids have leapt");
    // For her the scheduler opens a session with such an id.
    rig.add_user("ann", "lab");
    let new = rig.spec("new", "/in", "map.command = 'cat'");
    rig.sh(&format!("pactfs mkdir /out; pactfs chmod 777 /out; timeout 60 pactfs --cluster ann.toml job run {new}"));
    assert_eq!(rig.output("new"), "x\n");
    assert_eq!(lease(), first_lease);

    // Nor does the next scheduler take the job for one of another time.
    rig.kill(&rig.holder_of("scheduler")).unwrap();
    rig.release("held");
    rig.sh("pactfs job wait long");
    assert_eq!(rig.output("long"), "0\n");
}
