//! A task that will not stay stopped.

use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal};

use super::rig::Rig;
use crate::support::eventually;

/// The test stands in for timers that send SIGCONT, which a shell cannot set.
#[test]
fn a_task_that_is_woken_and_keeps_forking_is_killed_all_the_same() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let command = "for n in $(seq 2000); do sleep 1000 & done
        for n in $(seq 40); do while :; do sleep 0.02; done & done
        echo $$ > $LOCAL/group; wait";
    let spec = rig.spec("wakeful", "/in", &format!("duplicates = false\nmap.command = '''{command}'''"));
    rig.sh(&format!("pactfs job submit {spec}"));
    let said = || std::fs::read_to_string(rig.local.join("group")).unwrap_or_default();
    eventually("it has started them all", || said().ends_with('\n'));
    let group = Pid::from_raw(said().trim().parse().unwrap()).unwrap();

    rustix::process::test_kill_process_group(group).unwrap();
    let mut cancel = rig.spawn("pactfs job cancel wakeful");
    let began = Instant::now();
    while rustix::process::kill_process_group(group, Signal::CONT).is_ok() {
        assert!(began.elapsed() < Duration::from_secs(60), "it lives on");
        std::thread::sleep(Duration::from_millis(2));
    }
    assert!(cancel.wait().unwrap().success());
}
