//! A job's result does not depend on its neighbours or on settings that change, and what it asks of a worker is bounded.

use pactfs_job_api::JobState;
use pactfs_types::Role;

use super::rig::{FAILPOINT, Rig, check_says, succeeded};
use crate::support::can_mount;
use crate::support::eventually;

#[test]
fn a_job_keeps_its_splits_when_the_block_size_changes() {
    let rig = Rig::new(1, 1);
    rig.sh("seq 100000 | pactfs put - /in");
    let command = format!("{FAILPOINT}; [ $PACTFS_TASK != 2 ] || failpoint third; cat");
    rig.arm("third");
    let spec = rig.spec("job", "/in", &format!("duplicates = false\nmap.command = '''{command}'''"));
    rig.sh(&format!("pactfs job submit {spec}"));
    rig.reach("third");
    rig.down().unwrap();
    rig.release("third");
    rig.sh(
        "sed -i 's/^block_bytes = .*/block_bytes = 131072/' cluster/cluster.toml; pactfs node rewrite --dir cluster",
    );
    succeeded(rig.spawn("pactfs cluster up --dir cluster; pactfs job wait job"));
    assert!(rig.output("job") == rig.sh("seq 100000"));
}

#[test]
fn a_task_that_holds_too_many_folders_of_data_open_fails_alone() {
    if !can_mount() {
        return;
    }
    let rig = Rig::new(1, 2);
    rig.put("/calls/a", "");
    let spec = |name: &str, command: &str| {
        let rest = "duplicates = false\nmax_attempts = 1\n[map]\ndata = true";
        rig.spec(name, "/calls", &format!("{rest}\ncommand = '''{FAILPOINT}; shopt -s nullglob; {command}'''"))
    };
    let hold = |count| format!("ulimit -n 2000; for _ in $(seq {count}); do exec {{fd}}<$PACTFS_DATA/calls; done");
    let list = "cd $PACTFS_DATA; echo calls/*";
    rig.arm("holding");
    rig.sh(&format!("pactfs job submit {}", spec("leaky", &format!("{}; failpoint holding", hold(1024)))));
    rig.reach("holding");
    rig.sh(&format!("pactfs job run {}", spec("beside", list)));
    assert_eq!(rig.output("beside"), "calls/a\n");
    let greedy = spec("greedy", &format!("{}; {list}", hold(1024)));
    check_says(&rig.refused(&format!("pactfs job run {greedy}")), &["1024 folders"]);
}

#[test]
fn a_slow_pipe_into_put_costs_its_worker_no_more_than_its_bytes() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    // Each byte is written once the one before has been read.
    let script = "import fcntl, os, termios, time
for _ in range(30000):
    os.write(1, b'.')
    while fcntl.ioctl(1, termios.FIONREAD, bytes(4)) != bytes(4): time.sleep(0)";
    std::fs::write(rig.local.join("drip.py"), script).unwrap();
    let worker = &rig.nodes(Role::Worker)[0];
    let peak_after = |name: &str, source: &str| {
        rig.run(name, "/in", &format!("duplicates = false\nmap.command = '{source} | pactfs put - /{name}'"));
        assert_eq!(rig.cat(&format!("/{name}")).len(), 30_000);
        rig.peak_memory_mib(worker)
    };
    let (at_once, dripped) =
        (peak_after("whole", "head -c 30000 /dev/zero"), peak_after("drip", "python3 $LOCAL/drip.py"));
    assert!(dripped < at_once + 40, "{at_once} MiB, and then {dripped} MiB");
}

#[test]
fn a_job_that_ships_too_many_folders_is_refused() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.sh("cd local; deep=deep$(printf '/a%.0s' $(seq 500)); mkdir -p $deep few many; echo found > $deep/f
        ln -s ../deep few/1; for n in $(seq 120); do ln -s ../deep many/$n; done");
    let stage = |files: &str| format!("map = {{ command = 'find -name f -exec cat {{}} +', files = ['{files}'] }}");
    assert_eq!(rig.run("few", "/in", &stage("few")), "found\n");
    let many = rig.spec("many", "/in", &stage("many"));
    check_says(&rig.refused(&format!("pactfs job submit {many}")), &["files and folders"]);
}

#[test]
fn a_waiting_job_is_kept_for_as_long_as_the_one_that_it_waits_for() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "bad\n");
    let command = format!("{FAILPOINT}; failpoint running; grep good");
    let first =
        rig.spec("first", "/in", &format!("keep_going = true\nmax_attempts = 1\nmap.command = '''{command}'''"));
    let second = rig.spec("second", "/out/first", "after = ['first']\nmap.command = 'cat'");
    rig.refused(&format!("pactfs job submit {first}; pactfs job run {second}"));
    rig.refused("pactfs job resume first");
    eventually("the second had failed again", || rig.status("second").state == JobState::Failed);
    assert!(rig.status("second").kept_until_ms >= rig.status("first").kept_until_ms);
}

#[test]
fn cancelling_anothers_job_is_plainly_refused_while_the_schedulers_are_silent() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.add_user("bob", "lab");
    rig.sh(&format!("pactfs job submit {}", rig.spec("job", "/in", "map.command = 'sleep 1000'")));
    rig.nodes(Role::Scheduler).iter().for_each(|scheduler| rig.pause(scheduler).unwrap());
    check_says(&rig.refused("pactfs --cluster bob.toml --timeout 1s job cancel --user admin job"), &["bob is refused"]);
}
