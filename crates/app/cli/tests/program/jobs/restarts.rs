//! Attempts last through a restart of their worker, and end with one that does not come back.

use std::fs;

use pactfs_job_api::AttemptOutcome;

use super::rig::{FAILPOINT, Rig, check_says, succeeded, wait_for};
use crate::support::{Process, can_mount, eventually};

/// Signals only the worker's main process, as a service manager does.
fn stop(rig: &Rig, worker: &str, signal: &str) {
    rig.sh(&format!("kill -{signal} {}", rig.node(worker).unwrap().pid.unwrap()));
    eventually("it stopped", || rig.node(worker).unwrap().pid.is_none());
}

pub fn restart(rig: &Rig, signal: &str) {
    stop(rig, "worker1", signal);
    rig.restart("worker1");
}

pub fn await_executors(rig: &Rig, count: usize) {
    eventually(&format!("{count} executors were left"), || rig.node("worker1").unwrap().executors.len() == count);
}

/// Submits a job of one task, and returns that task's process once it is held at the failpoint `name`.
fn hold_task(rig: &Rig, name: &str) -> Process {
    rig.put("/in", "x\n");
    rig.arm(name);
    let command = format!(
        "{FAILPOINT}; set -e; echo $$ > $LOCAL/{name}.pid; echo a | pactfs put - /{name}; failpoint {name}; pactfs cat /{name}; cat"
    );
    let stages = format!("duplicates = false\nmax_attempts = 1\nmap.command = '{command}'");
    rig.sh(&format!("pactfs job submit {}", rig.spec(name, "/in", &stages)));
    rig.reach(name);
    Process::find(&fs::read_to_string(rig.local.join(format!("{name}.pid"))).unwrap())
}

#[track_caller]
fn finish(rig: &Rig, name: &str, attempts: u64) {
    rig.release(name);
    rig.sh(&format!("pactfs job wait {name}"));
    assert_eq!((&*rig.output(name), rig.status(name).attempts), ("a\nx\n", attempts));
}

#[test]
fn attempts_from_before_several_restarts_commit_and_their_executors_go() {
    let rig = Rig::new(1, 3);
    for (name, signal) in [("first", "KILL"), ("second", "TERM")] {
        hold_task(&rig, name);
        restart(&rig, signal);
    }
    restart(&rig, "TERM");
    await_executors(&rig, 3);
    assert!(!rig.exists("/first"));
    assert_eq!(rig.run("new", "/in", "map.command = 'cat'"), "x\n");
    rig.kill(&rig.holder_of("scheduler")).unwrap();
    finish(&rig, "second", 1);
    await_executors(&rig, 2);
    finish(&rig, "first", 1);
    await_executors(&rig, 1);
    eventually("their folders were cleared", || rig.sh("ls -d cluster/worker1/tasks*/jobs | wc -l") == "1\n");
}

#[test]
fn pipes_mounts_and_logs_last_through_a_restart() {
    if !can_mount() {
        return;
    }
    let rig = Rig::without_accounts(1, 1);
    let input = String::from_iter((0..500_000).map(|number| format!("{number}\n")));
    rig.put("/in", &input);
    let command = format!(
        "{FAILPOINT}; set -e; exec 3< $PACTFS_DATA/in 4> $PACTFS_MOUNT/copy; some() {{ dd bs=1000 count=1 status=none; }}
        some; some <&3 >&4; echo halfway >&2; failpoint held; cat; cat <&3 >&4"
    );
    let stages =
        format!("format = 'bytes'\nduplicates = false\n[map]\ndata = true\nmount = true\ncommand = '''{command}'''");
    rig.arm("held");
    rig.sh(&format!("pactfs job submit {}", rig.spec("job", "/in", &stages)));
    rig.reach("held");
    restart(&rig, "KILL");
    let following = rig.spawn("exec pactfs job logs --follow job &> followed");
    eventually("its stderr was shown", || rig.try_sh("grep halfway followed").code == Some(0));
    rig.release("held");
    rig.sh("pactfs job wait job");
    succeeded(following);
    assert!(rig.output("job") == input && rig.cat("/copy") == input.as_bytes());
    assert_eq!(rig.status("job").attempts, 1);
}

#[test]
fn a_shuffle_lasts_through_restarts() {
    let rig = Rig::without_accounts(1, 1);
    (0..8).for_each(|number| rig.put(&format!("/in/{number}"), format!("{number}\n")));
    let map = format!("{FAILPOINT}; echo >> $LOCAL/maps; tee last; if grep -q 2 last; then failpoint mapping; fi");
    let reduce = format!("{FAILPOINT}; echo >> $LOCAL/reduces; failpoint reducing; cat");
    let stages = format!("duplicates = false\nmap.command = '{map}'\nreduce = {{ command = '{reduce}', tasks = 5 }}");
    ["mapping", "reducing"].into_iter().for_each(|failpoint| rig.arm(failpoint));
    rig.sh(&format!("pactfs job submit {}", rig.spec("copy", "/in", &stages)));
    for failpoint in ["mapping", "reducing"] {
        rig.reach(failpoint);
        restart(&rig, "KILL");
        rig.release(failpoint);
    }
    rig.sh("pactfs job wait copy");
    let mut lines = Vec::from_iter(rig.output("copy").lines().map(str::to_owned));
    lines.sort();
    assert_eq!(lines.concat(), "01234567");
    assert_eq!(["maps", "reduces"].map(|stage| fs::read(rig.local.join(stage)).unwrap().len()), [8, 5]);
}

#[test]
fn an_attempt_commits_while_its_worker_is_away() {
    let rig = Rig::new(1, 1);
    hold_task(&rig, "job");
    stop(&rig, "worker1", "KILL");
    finish(&rig, "job", 1);
    await_executors(&rig, 0);
}

#[test]
fn an_attempt_from_before_a_restart_can_be_cancelled() {
    let rig = Rig::new(1, 1);
    let task = hold_task(&rig, "job");
    restart(&rig, "TERM");
    rig.sh("pactfs job cancel job");
    eventually("the task ended", || !task.exists());
    await_executors(&rig, 1);
    assert!(!rig.exists("/job"));
}

#[test]
fn an_attempt_whose_old_executor_is_killed_is_run_again() {
    let rig = Rig::new(1, 1);
    let task = hold_task(&rig, "job");
    let executor = rig.node("worker1").unwrap().executors[0];
    restart(&rig, "TERM");
    // Until then the scheduler itself would see the executor die, and give another reason.
    let enrolments =
        || fs::read_to_string(rig.dir().join("logs/worker1.log")).unwrap().matches("enrolled term").count();
    eventually("the new executor had enrolled", || enrolments() >= 2);
    rig.arm("job");
    rig.sh(&format!("kill -KILL {executor}"));
    eventually("another took its place", || !task.exists() && !rig.local.join("job").exists());
    finish(&rig, "job", 2);
    check_says(&rig.sh("pactfs job logs job"), &["lost its executor"]);
}

#[test]
fn an_attempt_whose_executor_is_killed_before_its_worker_is_back_is_run_again() {
    let rig = Rig::new(1, 1);
    let task = hold_task(&rig, "job");
    let executor = rig.node("worker1").unwrap().executors[0];
    stop(&rig, "worker1", "TERM");
    rig.arm("job");
    rig.sh(&format!("kill -KILL {executor}"));
    rig.restart("worker1");
    eventually("another took its place", || !task.exists() && !rig.local.join("job").exists());
    finish(&rig, "job", 2);
}

/// A task was once taken for the killer of three such workers, and its job failed.
#[test]
fn workers_that_are_stopped_for_good_end_their_attempts_and_no_task_is_blamed() {
    let rig = Rig::without_accounts(5, 1);
    rig.down().unwrap();
    succeeded(rig.spawn("PACTFS_RESTART_GRACE=1s pactfs cluster up --dir cluster"));
    let first = hold_task(&rig, "job");
    for signal in ["TERM", "KILL", "INT", "TERM"] {
        let running =
            wait_for("attempt", || rig.attempts("job").into_iter().find(|it| it.outcome == AttemptOutcome::Running));
        rig.arm("job");
        stop(&rig, &running.worker, signal);
        eventually("it began again", || !rig.local.join("job").exists());
        eventually("the executor went", || rig.node(&running.worker).unwrap().executors.is_empty());
        assert!(!rig.dir().join(format!("{}/tasks/jobs", running.worker)).exists(), "its tasks' folders are left");
    }
    assert!(!first.exists() && !rig.exists("/job"));
    finish(&rig, "job", 5);
}

#[test]
fn taking_a_cluster_down_ends_the_tasks_that_wait_for_a_restart() {
    let rig = Rig::new(1, 2);
    let first = hold_task(&rig, "first");
    restart(&rig, "TERM");
    let second = hold_task(&rig, "second");
    stop(&rig, "worker1", "TERM");
    rig.down().unwrap();
    assert!(rig.node("worker1").unwrap().executors.is_empty());
    eventually("the tasks ended", || !first.exists() && !second.exists());
}

#[test]
fn a_task_under_an_account_cannot_pass_for_a_successor() {
    if !rustix::process::geteuid().is_root() {
        return crate::support::skip("it takes root");
    }
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let said = rig.run("job", "/in", "map.command = 'LC_ALL=C stat ../../../executor/socket 2>&1 || true'");
    check_says(&said, &["Permission denied"]);
}
