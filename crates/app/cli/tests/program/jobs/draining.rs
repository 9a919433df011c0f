//! A worker that is asked to stop without losing anything, as for an upgrade.

use std::fs;

use super::rig::{FAILPOINT, Rig, check_says, succeeded};
use crate::support::eventually;

/// A worker once waited for all of a job's maps before it could save its runs, which took most of a night.
#[test]
fn a_drained_worker_finishes_its_attempt_and_leaves_its_runs_behind() {
    let rig = Rig::without_accounts(1, 1);
    (0..8).for_each(|number| rig.put(&format!("/in/{number}"), format!("{number}\n")));
    let map = format!("{FAILPOINT}; echo >> $LOCAL/maps; tee last; if grep -q 2 last; then failpoint mapping; fi");
    let reduce = format!("{FAILPOINT}; failpoint reducing; cat");
    let stages = format!("duplicates = false\nmap.command = '{map}'\nreduce = {{ command = '{reduce}', tasks = 20 }}");
    ["mapping", "reducing"].into_iter().for_each(|failpoint| rig.arm(failpoint));
    rig.sh(&format!("pactfs job submit {}", rig.spec("copy", "/in", &stages)));

    // Each time it is in the middle of a task, and holds runs that are not saved: before the seal, and after it.
    for failpoint in ["mapping", "reducing"] {
        rig.reach(failpoint);
        let worker = rig.node("worker1").unwrap();
        let waits = || fs::read_to_string(&worker.log).unwrap().matches("its attempts to end").count();
        let (before, scheduler) = (waits(), rig.holder_of("scheduler"));
        rig.sh(&format!("kill -USR1 {}", worker.pid.unwrap()));
        eventually("it waited", || waits() > before);
        // The scheduler that knew of the draining is replaced too, as it would be in an upgrade.
        rig.kill(&scheduler).unwrap();
        rig.restart(&scheduler);
        rig.release(failpoint);
        eventually("it stopped", || rig.node("worker1").unwrap().pid.is_none());
        rig.restart("worker1");
    }

    rig.sh("pactfs job wait copy");
    let mut lines = Vec::from_iter(rig.output("copy").lines().map(str::to_owned));
    lines.sort();
    assert_eq!(lines.concat(), "01234567");
    assert_eq!(fs::read(rig.local.join("maps")).unwrap().len(), 8, "no map ran twice");
    assert_eq!(rig.status("copy").counters.interrupted_attempts, 0);
}

/// The worker commits these maps by itself, and the next scheduler knows of them only by those records.
#[test]
fn what_a_drained_workers_maps_read_through_data_still_makes_their_job_stale() {
    if !crate::support::can_mount() {
        return;
    }
    let rig = Rig::without_accounts(1, 1);
    for number in 0..8 {
        rig.put(&format!("/in/{number}"), format!("{number}\n"));
        rig.put(&format!("/refs/{number}"), format!("ref{number}\n"));
    }
    let map = format!(
        "{FAILPOINT}; read n; echo >> $LOCAL/maps; cat $PACTFS_DATA/refs/$n; if [ $n = 2 ]; then failpoint mapping; fi"
    );
    let stages = format!("duplicates = false\nmap = {{ data = true, command = '{map}' }}\nreduce.command = 'cat'");
    let spec = rig.spec("job", "/in", &stages);
    rig.arm("mapping");
    rig.sh(&format!("pactfs job submit {spec}"));
    rig.reach("mapping");
    let worker = rig.node("worker1").unwrap();
    rig.sh(&format!("kill -USR1 {}", worker.pid.unwrap()));
    eventually("it waited", || fs::read_to_string(&worker.log).unwrap().contains("its attempts to end"));
    rig.release("mapping");
    eventually("it stopped", || rig.node("worker1").unwrap().pid.is_none());
    check_says(&rig.sh("pactfs ls -R /.pactfs/jobs/active"), &["mapping", "map-00002"]);
    rig.kill(&rig.holder_of("scheduler")).unwrap();
    rig.restart("worker1");

    rig.sh("pactfs job wait job");
    assert_eq!(rig.output("job"), String::from_iter((0..8).map(|number| format!("ref{number}\n"))));
    assert_eq!(fs::read(rig.local.join("maps")).unwrap().len(), 8, "no map ran twice");
    check_says(&rig.sh(&format!("pactfs job run {spec}")), &["nothing ran"]);
    rig.sh("echo R | pactfs write --offset 0 /refs/2");
    check_says(&rig.refused(&format!("pactfs job run {spec}")), &["/refs/2 has changed"]);
}

#[test]
fn an_administrators_drain_lasts_until_the_worker_is_taken_back() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "x\n");
    rig.add_user("ann", "lab");
    rig.arm("held");
    let held = format!("duplicates = false\nmap.command = '{FAILPOINT}; failpoint held; cat'");
    rig.sh(&format!("pactfs job submit {}", rig.spec("first", "/in", &held)));
    rig.reach("held");
    check_says(&rig.refused("pactfs --cluster ann.toml admin drain-worker worker1"), &["only an administrator"]);
    check_says(&rig.refused("pactfs admin drain-worker worker9"), &["no worker called worker9"]);

    let mut draining = rig.spawn("pactfs admin drain-worker worker1");
    let await_drained = || eventually("it is drained", || rig.json("status")["workers"]["draining"][0] == "worker1");
    await_drained();
    rig.sh(&format!("pactfs job submit {}", rig.spec("second", "/in", "map.command = 'cat'")));
    rig.kill(&rig.holder_of("scheduler")).unwrap();
    await_drained();
    assert!(draining.try_wait().unwrap().is_none(), "the drain did not wait for the task");
    rig.release("held");
    succeeded(draining);

    rig.kill("worker1").unwrap();
    rig.restart("worker1");
    await_drained();
    rig.sh("pactfs job wait first");
    assert_eq!([rig.status("first").attempts, rig.status("second").attempts], [1, 0]);
    rig.sh("pactfs admin undrain-worker worker1; pactfs job wait second");
}

/// The drain once returned with runs unsaved, so taking the machine away cost the reduces that had read them.
#[test]
fn a_worker_that_an_administrator_has_drained_holds_no_run_that_reduces_need() {
    let rig = Rig::without_accounts(1, 1);
    rig.sh("pactfs admin drain-worker worker1; pactfs admin undrain-worker worker1");
    rig.put("/in", "x\n");
    let reduce = format!("reduce = {{ command = '{FAILPOINT}; failpoint reducing; cat', tasks = 20 }}");
    let stages = format!("duplicates = false\nmap.command = 'echo >> $LOCAL/maps; seq 100'\n{reduce}");
    rig.arm("reducing");
    rig.sh(&format!("pactfs job submit {}", rig.spec("job", "/in", &stages)));
    rig.reach("reducing");
    let draining = rig.spawn("pactfs admin drain-worker worker1");
    eventually("it is draining", || rig.json("status")["workers"]["draining"][0] == "worker1");
    rig.release("reducing");
    succeeded(draining);
    rig.kill("worker1").unwrap();
    rig.restart("worker1");
    rig.sh("pactfs admin undrain-worker worker1; pactfs job wait job");
    assert_eq!((rig.output("job").lines().count(), fs::read(rig.local.join("maps")).unwrap().len()), (100, 1));
}
