//! `job logs` names the attempt that committed, even if another is the first to tell the scheduler of that commit.

use pactfs_job_api::AttemptOutcome::{Committed, Superseded};
use pactfs_job_api::AttemptReport;

use super::rig::{FAILPOINT, Rig, wait_for};

/// Attempt 0 at the job's one task has committed, and is held before it can report. Also returns its worker.
fn with_unreported_commit() -> (Rig, String) {
    let rig = Rig::new(2, 1);
    rig.put("/in", "x\n");
    let stages = "duplicates = false\nmap.command = 'echo $PACTFS_ATTEMPT; echo log $PACTFS_ATTEMPT >&2'";
    rig.arm("task-committed");
    rig.sh(&format!("pactfs job submit {}", rig.spec("job", "/in", stages)));
    rig.reach("task-committed");
    let worker = rig.attempts("job")[0].worker.to_string();
    (rig, worker)
}

/// The one committed attempt, which must be the one that made the output.
fn winner(rig: &Rig) -> AttemptReport {
    rig.sh("pactfs job wait job");
    let attempts = rig.attempts("job");
    let [winner] = Vec::from_iter(attempts.iter().filter(|it| it.outcome == Committed))[..] else {
        panic!("not one attempt has committed: {attempts:?}");
    };
    assert_eq!(rig.output("job"), format!("{}\n", winner.attempt));
    winner.clone()
}

#[test]
fn an_attempt_that_is_told_to_stop_for_its_own_commit_is_the_winner() {
    let (rig, worker) = with_unreported_commit();
    rig.arm("publishing");
    rig.pause(&worker).unwrap();
    wait_for("beaten stand-in", || rig.attempts("job").into_iter().find(|it| it.outcome == Superseded));
    rig.reach("publishing");
    rig.resume(&worker).unwrap();
    // Orders are obeyed in turn, so a worker that shows the log has had the order to stop.
    wait_for("log", || rig.sh("pactfs job logs job --task 0").contains("log 0").then_some(()));
    rig.release("task-committed");
    wait_for("report", || rig.attempts("job").into_iter().find(|it| it.stderr == "log 0\n"));
    rig.release("publishing");
    assert_eq!(winner(&rig).stderr, "log 0\n");
}

#[test]
fn an_attempt_whose_worker_dies_after_its_commit_is_the_winner() {
    let (rig, worker) = with_unreported_commit();
    rig.kill(&worker).unwrap();
    assert_eq!(winner(&rig).attempt, 0);
}

#[test]
fn an_attempt_whose_worker_is_silent_until_the_job_ends_is_the_winner() {
    let (rig, worker) = with_unreported_commit();
    rig.pause(&worker).unwrap();
    assert_eq!(winner(&rig).attempt, 0);
}

#[test]
fn so_is_one_whose_worker_and_scheduler_both_die() {
    let (rig, worker) = with_unreported_commit();
    let scheduler = rig.holder_of("scheduler");
    rig.pause(&scheduler).unwrap();
    [worker, scheduler].iter().for_each(|node| rig.kill(node).unwrap());
    assert_eq!(winner(&rig).attempt, 0);
}

#[test]
fn a_job_that_is_cancelled_names_an_attempt_that_had_committed_unheard() {
    let (rig, _) = with_unreported_commit();
    rig.sh("pactfs job cancel job");
    assert_eq!(Vec::from_iter(rig.attempts("job").iter().map(|it| it.outcome)), [Committed]);
}

#[test]
fn a_worker_that_reaches_the_new_scheduler_after_its_job_has_ended_still_adds_its_attempts() {
    let rig = Rig::new(2, 1);
    rig.put("/in", "x\n");
    // No line is saved until the takeover.
    rig.arm("saving-timelines");
    rig.reach("saving-timelines");
    rig.arm("held");
    let command = format!(
        "{FAILPOINT}; echo log $PACTFS_ATTEMPT >&2; [ -e $LOCAL/failed ] || {{ touch $LOCAL/failed; exit 1; }}; failpoint held"
    );
    rig.sh(&format!(
        "pactfs job submit {}",
        rig.spec("job", "/in", &format!("duplicates = false\nmap.command = '{command}'"))
    ));
    rig.reach("held");
    let workers = rig.nodes(pactfs_types::Role::Worker);
    workers.iter().for_each(|worker| rig.pause(worker).unwrap());
    rig.kill(&rig.holder_of("scheduler")).unwrap();
    rig.sh("pactfs job cancel job");
    assert!(rig.attempts("job").is_empty());
    workers.iter().for_each(|worker| rig.resume(worker).unwrap());
    let attempts = wait_for("pair of lines", || Some(rig.attempts("job")).filter(|all| all.len() == 2));
    let mut logs = Vec::from_iter(attempts.iter().map(|it| &it.stderr[..]));
    logs.sort_unstable();
    assert_eq!(logs, ["log 0\n", "log 1\n"]);
}

#[test]
fn a_job_that_fails_after_falling_back_shows_no_task_with_two_commits() {
    let rig = Rig::without_accounts(1, 1);
    rig.put("/in", "x\n");
    rig.arm("third-reduce");
    // The map prints something else each time. The third reduce to start is held, and the sixth fails.
    let stages = format!(
        "duplicates = false\nmax_attempts = 1\nmap.command = 'seq -f key%g-$$ 20'\nreduce.tasks = 3
        reduce.command = '''{FAILPOINT}; cat >/dev/null; n=0; until mkdir $LOCAL/reduce$n 2>/dev/null; do n=$((n + 1)); done
        [ $n != 2 ] || failpoint third-reduce; [ $n != 5 ]'''"
    );
    rig.sh(&format!("pactfs job submit {}", rig.spec("job", "/in", &stages)));
    rig.reach("third-reduce");
    let commits = || Vec::from_iter(rig.attempts("job").into_iter().filter(|it| it.outcome == Committed));
    wait_for("three commits", || (commits().len() == 3).then_some(()));
    rig.kill("worker1").unwrap();
    rig.restart("worker1");
    rig.refused("pactfs job wait job");
    let tasks = Vec::from_iter(commits().iter().map(|it| (it.stage, it.task)));
    assert!(tasks.iter().all(|task| tasks.iter().filter(|other| *other == task).count() == 1), "{tasks:?}");
}
