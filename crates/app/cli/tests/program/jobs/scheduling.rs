//! Scheduling on real processes: cores, spare slots, retries that end, and workers that are sick.

use std::fs;
use std::time::{Duration, Instant};

use pactfs_client::TRANSACTION_VARIABLE;
use pactfs_cluster::ClusterShape;
use pactfs_job_api::AttemptOutcome;
use pactfs_types::Role;

use super::rig::{FAILPOINT, Rig, check_says};
use crate::support::eventually;

#[test]
fn a_task_gets_its_cores_and_a_stage_that_no_worker_could_hold_is_refused() {
    let rig = Rig::with(ClusterShape { memory_bytes: Some(1 << 30), ..Rig::settings(1, 3) });
    rig.put("/in", "a\nb\nc\n");
    // Two would not fit at once, so each finds the lock free.
    let command = "mkdir $LOCAL/lock && sleep 0.2 && rmdir $LOCAL/lock && echo $PACTFS_CORES";
    let stage = format!("format = 'each-line'\nduplicates = false\n[map]\ncores = 2\ncommand = '{command}'");
    assert_eq!((rig.run("wide", "/in", &stage), rig.status("wide").attempts), ("2\n2\n2\n".to_owned(), 3));
    for (needs, says) in [("cores = 4", "needs 4 cores"), ("memory = '2GiB'", "2048MiB")] {
        let spec = rig.spec("huge", "/in", &format!("[map]\ncommand = 'cat'\n{needs}"));
        let done = rig.try_sh(&format!("pactfs job submit {spec}"));
        check_says(&done.stderr, &[says, "the closest has 3 cores and 1024MiB", "6"]);
    }
}

#[test]
fn a_small_job_is_published_while_another_users_tasks_hold_every_slot() {
    let rig = Rig::new(2, 2);
    rig.put("/in", "a\nb\nc\nd\n");
    rig.sh("pactfs user add ann --out ann.toml; pactfs mkdir /out; pactfs chmod 777 /out");
    let hold = "touch $LOCAL/held-$PACTFS_TASK; until [ -e $LOCAL/go ]; do sleep 0.1; done";
    let long = rig.spec("long", "/in", &format!("format = 'each-line'\nduplicates = false\nmap.command = '{hold}'"));
    rig.sh(&format!("pactfs job submit {long}"));
    eventually("every slot was held", || (0..4).all(|task| rig.local.join(format!("held-{task}")).exists()));

    let small = rig.spec("small", "/in", "format = 'each-line'\nmap.command = 'cat'\nreduce.command = 'cat'");
    rig.sh(&format!("timeout 60 pactfs --cluster ann.toml job run {small}; touch {}/go", rig.local.display()));
    rig.sh("pactfs job wait long");
    assert_eq!((rig.output("small"), rig.status("long").attempts), ("a\nb\nc\nd\n".to_owned(), 4));
}

#[test]
fn a_task_that_keeps_losing_to_an_outside_writer_fails_and_is_told_the_way_round() {
    let rig = Rig::without_accounts(1, 1);
    rig.put("/incoming/first", "x\n");
    let upload =
        format!("env -u {TRANSACTION_VARIABLE} pactfs --cluster {}/cluster/client.toml put -", rig.scratch().display());
    let command = format!("pactfs ls /incoming; {upload} /incoming/$PACTFS_ATTEMPT </dev/null");
    let spec = rig.spec("globbing", "/incoming/first", &format!("duplicates = false\nmap.command = '{command}'"));
    let said = rig.refused(&format!("pactfs job run {spec}"));
    check_says(&said, &["lost 20 conflicts", "/incoming", "listed that folder", "admin", "data = true"]);
    assert_eq!(rig.status("globbing").conflicts, 20);
    check_says(&rig.sh("pactfs job status globbing"), &["last conflict"]);
}

#[test]
fn a_task_that_kills_its_worker_is_confined_to_three_of_them() {
    let rig = Rig::without_accounts(5, 1);
    rig.put("/in", "x\n");
    let spec =
        rig.spec("killer", "/in", &format!("duplicates = false\nmap.command = '''{FAILPOINT}; failpoint run'''"));
    rig.arm("run");
    rig.sh(&format!("pactfs job submit {spec}"));
    let mut killed = Vec::new();
    for _ in 0..3 {
        rig.reach("run");
        let running = rig.attempts("killer").into_iter().find(|it| it.outcome == AttemptOutcome::Running);
        killed.push(running.unwrap().worker.to_string());
        rig.pause(killed.last().unwrap()).unwrap();
        rig.release("run");
        rig.arm("run");
        rig.kill(killed.last().unwrap()).unwrap();
    }
    fs::remove_file(rig.local.join("run")).unwrap();
    std::thread::sleep(Duration::from_millis(1500));
    assert_eq!(rig.status("killer").attempts, 3);

    // It was innocent, and may show that on a worker that has come back.
    rig.restart(&killed[1]);
    rig.sh("pactfs job wait killer");
}

#[test]
fn a_worker_whose_disk_hangs_is_named_and_passed_over_until_it_recovers() {
    let rig = Rig::new(2, 1);
    rig.put("/in", "x\n");
    // A write to a FIFO that nobody reads hangs, as one to a frozen disk would.
    rig.sh("mkfifo fifo; ln fifo probe; mv probe cluster/worker1/tasks/probe");
    eventually("it was named", || rig.json("status")["workers"]["sick"]["worker1"] == "disk_hangs");
    rig.run("elsewhere", "/in", "map.command = 'cat'");
    assert!(rig.attempts("elsewhere").iter().all(|attempt| &*attempt.worker == "worker2"));

    rig.sh("rm cluster/worker1/tasks/probe; cat fifo");
    eventually("it was trusted again", || rig.json("status")["workers"]["sick"] == serde_json::json!({}));
    rig.kill("worker2").unwrap();
    rig.run("again", "/in", "map.command = 'cat'");
}

#[test]
fn a_worker_that_is_far_slower_than_its_peers_is_named() {
    let rig = Rig::new(3, 5);
    rig.put("/in", "x\n".repeat(60));
    // Its tasks last until the others' have ended, and so many times as long as those, however busy the machine is.
    let dawdle = "case $PWD in */worker2/*) until [ -e $LOCAL/go ]; do sleep 0.1; done;; esac";
    let spec = rig.spec("job", "/in", &format!("format = 'each-line'\nduplicates = false\nmap.command = '{dawdle}'"));
    let began = Instant::now();
    rig.sh(&format!("pactfs job submit {spec}"));
    eventually("the others' tasks had ended", || rig.status("job").tasks_done == 55);
    std::thread::sleep(began.elapsed().max(Duration::from_millis(500)));
    rig.sh("touch local/go; pactfs job wait job");
    eventually("it was named", || rig.json("status")["workers"]["sick"] == serde_json::json!({"worker2": "slow"}));
}

#[test]
fn a_scheduler_whose_look_at_the_lease_is_slow_is_not_deposed_while_the_filesystem_is_slow_for_all() {
    let rig = Rig::new(1, 1);
    rig.holder_of("scheduler");
    let lease = || rig.sh("pactfs ls /.pactfs/jobs/lease");
    let (term, namenodes, began) = (lease(), rig.nodes(Role::Namenode), Instant::now());
    rig.arm("checking-lease");
    while began.elapsed() < Duration::from_secs(7) {
        namenodes.iter().for_each(|namenode| rig.pause(namenode).unwrap());
        std::thread::sleep(Duration::from_millis(200));
        namenodes.iter().for_each(|namenode| rig.resume(namenode).unwrap());
        std::thread::sleep(Duration::from_millis(20));
    }
    rig.release("checking-lease");
    assert_eq!(lease(), term);
}

/// The worker has one slot. Task 20 lists a large folder until task 21 has run, so the job ends only if that slot is lent.
#[test]
fn a_task_that_waits_for_the_filesystem_lends_its_slot_to_a_brief_one() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n".repeat(22));
    rig.sh("mkdir many; touch many/{1..2000}; pactfs put -r many /many");
    let command = "case $PACTFS_TASK in 21) touch $LOCAL/ran;; \
                   20) for _ in {1..8}; do until [ -e $LOCAL/ran ]; do pactfs ls -l /many > /dev/null; done & done; wait;; esac";
    rig.run(
        "lending",
        "/in",
        &format!(
            "format = 'each-line'\nduplicates = false\ntimeout = '60s'\nmax_attempts = 1\nmap.command = '{command}'"
        ),
    );
}
