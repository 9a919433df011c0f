//! Each party is killed at each step of a job's life, and the job must still happen exactly once.

use std::collections::BTreeSet;
use std::time::Duration;

use pactfs_types::Role;

use super::rig::{FAILPOINT, Rig, succeeded};
use crate::support::eventually;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Party {
    Submitter,
    Scheduler,
    Worker,
    Coordinator,
}

/// A failpoint, and whether the commit that follows it is first sent to namenodes that cannot answer.
const STEPS: [(&str, bool); 15] = [
    ("submitting", false),
    ("submitting", true),
    ("submitted", false),
    ("task-running", false),
    ("task-committing", false),
    ("task-committing", true),
    ("task-committed", false),
    ("sealing", false),
    ("sealing", true),
    ("sealed", false),
    ("publishing", false),
    ("publishing", true),
    ("published", false),
    ("retiring", false),
    ("retired", false),
];

/// Every attempt leaves a file of its own outside the output, where a second commit would show.
fn counting_job(rig: &Rig, name: &str) -> String {
    let mark =
        |stage| format!("echo {stage}$PACTFS_TASK | pactfs put - /marks/{name}/{stage}$PACTFS_TASK-$RANDOM$RANDOM");
    let (map, reduce) = (mark("m"), mark("r"));
    let stages = format!(
        "max_attempts = 1\nduplicates = false\n\
         map.command = '''{FAILPOINT}; {map} && failpoint task-running && cat'''\n\
         reduce = {{ command = '''{reduce} && uniq -c | tr -d ' ' ''', tasks = 2, partition = 'range' }}"
    );
    rig.sh(&format!("pactfs mkdir -p /marks/{name}"));
    rig.spec(name, "/in", &stages)
}

/// Its tasks leave their transactions alone, so its runs stay on the worker. Each map prints two lines of one random
/// stamp, for different reduces.
fn stamping_job(rig: &Rig, name: &str) -> String {
    let stages = format!(
        "max_attempts = 1\nduplicates = false\n\
         map.command = '''{FAILPOINT}; failpoint task-running; stamp=$PACTFS_TASK-$RANDOM$RANDOM
             printf 'a\\t%s\\nz\\t%s\\n' $stamp $stamp'''\n\
         reduce = {{ command = 'cat', tasks = 2, partition = 'range' }}"
    );
    rig.spec(name, "/in", &stages)
}

#[track_caller]
fn check_unmixed(rig: &Rig, name: &str) {
    let output = rig.output(name);
    let stamps = |key| BTreeSet::from_iter(output.lines().filter_map(|line| line.strip_prefix(key)));
    assert_eq!((output.lines().count(), stamps("a\t")), (4, stamps("z\t")), "{name}: {output}");
    assert_eq!(Vec::from_iter(stamps("a\t").iter().map(|stamp| &stamp[..1])), ["0", "1"], "{name}");
}

fn rig_with_input(workers: u32) -> Rig {
    let rig = Rig::new(workers, 2);
    rig.put("/in/0", "a\nb\nc\n");
    rig.put("/in/1", "b\nc\nc\n");
    rig
}

#[track_caller]
fn check_exactly_once(rig: &Rig, name: &str) {
    assert_eq!(rig.output(name), "1a\n2b\n3c\n", "{name}");
    assert_eq!(rig.sh(&format!("pactfs ls /marks/{name} | cut -d- -f1")), "m0\nm1\nr0\nr1\n", "{name}");
}

fn kill_at_each_step(party: Party) {
    kill_at_each_step_of(counting_job, check_exactly_once, party);
    kill_at_each_step_of(stamping_job, check_unmixed, party);
}

fn kill_at_each_step_of(job: fn(&Rig, &str) -> String, check: fn(&Rig, &str), party: Party) {
    let rig = rig_with_input(1);
    for (failpoint, in_flight) in STEPS {
        let name = format!("{failpoint}-{in_flight}");
        let run = format!("exec pactfs job run {}", job(&rig, &name));
        let victim = match party {
            Party::Submitter => None,
            Party::Scheduler => Some(rig.holder_of("scheduler")),
            Party::Worker => rig.nodes(Role::Worker).pop(),
            Party::Coordinator => Some(rig.holder_of("coordinator")),
        };
        rig.arm(failpoint);
        let mut submitter = rig.spawn(&run);
        rig.reach(failpoint);
        assert_eq!(
            rig.exists(&format!("/out/{name}")),
            matches!(failpoint, "published" | "retiring" | "retired"),
            "{name}"
        );

        let paused = if in_flight { rig.nodes(Role::Namenode) } else { Vec::new() };
        paused.iter().for_each(|namenode| rig.pause(namenode).unwrap());
        if in_flight {
            rig.release(failpoint);
            std::thread::sleep(Duration::from_millis(100));
        }
        match &victim {
            Some(node) => rig.kill(node).unwrap(),
            None => {
                submitter.kill().unwrap();
                submitter.wait().unwrap();
                submitter = rig.spawn(&run);
            }
        }
        paused.iter().filter(|&node| Some(node) != victim.as_ref()).for_each(|node| rig.resume(node).unwrap());
        if !in_flight {
            rig.release(failpoint);
        }

        // The others must finish the job by themselves, unless the only worker has died.
        victim.iter().filter(|_| party == Party::Worker).for_each(|worker| rig.restart(worker));
        succeeded(submitter);
        victim.iter().filter(|_| party != Party::Worker).for_each(|node| rig.restart(node));
        rig.wait_until_ready().unwrap();
        check(&rig, &name);
        if matches!(party, Party::Submitter | Party::Coordinator) {
            assert_eq!(rig.status(&name).attempts, 4, "{name}: a task ran again");
        }
        rig.await_tidiness();
    }
}

#[test]
fn the_submitter_may_die_at_any_step() {
    kill_at_each_step(Party::Submitter);
}

#[test]
fn the_scheduler_may_die_at_any_step() {
    kill_at_each_step(Party::Scheduler);
}

#[test]
fn the_worker_may_die_at_any_step() {
    kill_at_each_step(Party::Worker);
}

#[test]
fn the_coordinator_may_die_at_any_step() {
    kill_at_each_step(Party::Coordinator);
}

#[test]
fn a_running_task_carries_on_through_changes_of_scheduler_and_coordinator() {
    let rig = rig_with_input(1);
    let command =
        format!("{FAILPOINT}; echo early | pactfs put - $PACTFS_OUT/early; failpoint running; echo $$ $PACTFS_ATTEMPT");
    let spec = rig.spec(
        "long",
        "/in/0",
        &format!("duplicates = false\nmap.command = '''echo $$ >> $LOCAL/pids; {command}'''"),
    );
    rig.arm("running");
    let submitter = rig.spawn(&format!("pactfs job run {spec}"));
    rig.reach("running");
    for office in ["scheduler", "coordinator"] {
        let holder = rig.holder_of(office);
        rig.kill(&holder).unwrap();
        eventually("another took over", || rig.holder_of(office) != holder);
    }
    rig.release("running");
    succeeded(submitter);
    assert_eq!(rig.output("long"), format!("early\n{} 0\n", rig.sh("head -1 local/pids").trim()));
}

#[test]
fn a_long_outage_of_the_namenodes_runs_no_task_again() {
    let rig = rig_with_input(2);
    let wait =
        "duplicates = false\nmap.command = 'touch $LOCAL/ran$PACTFS_TASK; until [ -e $LOCAL/go ]; do sleep 0.05; done'";
    rig.sh(&format!("pactfs job submit {}", rig.spec("patient", "/in", wait)));
    eventually("both tasks ran", || ["ran0", "ran1"].iter().all(|mark| rig.local.join(mark).exists()));
    rig.nodes(Role::Namenode).iter().for_each(|namenode| rig.pause(namenode).unwrap());
    std::thread::sleep(Duration::from_secs(6));
    rig.nodes(Role::Namenode).iter().for_each(|namenode| rig.resume(namenode).unwrap());
    rig.sh("pactfs job status patient; touch local/go; pactfs job wait patient");
    assert_eq!(rig.status("patient").attempts, 2);
}

/// A worker hangs up on a scheduler that is silent for long, which was once taken for its death.
#[test]
fn a_pause_of_a_worker_or_of_the_schedulers_interrupts_nothing() {
    let rig = rig_with_input(1);
    let stages = format!("duplicates = false\nmap.command = '''{FAILPOINT}; failpoint running; cat'''");
    rig.arm("running");
    rig.sh(&format!("pactfs job submit {}", rig.spec("patient", "/in/0", &stages)));
    rig.reach("running");
    for (role, seconds) in [(Role::Worker, 2), (Role::Scheduler, 6)] {
        rig.nodes(role).iter().for_each(|node| rig.pause(node).unwrap());
        std::thread::sleep(Duration::from_secs(seconds));
        rig.nodes(role).iter().for_each(|node| rig.resume(node).unwrap());
        eventually("the worker was back", || rig.sh("pactfs status").contains("1 of 2 slots busy"));
    }
    rig.release("running");
    rig.sh("pactfs job wait patient");
    let status = rig.status("patient");
    assert_eq!((status.attempts, status.counters.interrupted_attempts), (1, 0));
}

#[test]
fn a_pause_of_its_worker_does_not_time_a_task_out() {
    let rig = rig_with_input(1);
    let stages = format!(
        "max_attempts = 1\ntimeout = '8s'\nduplicates = false\nmap.command = '''{FAILPOINT}; failpoint running; cat'''"
    );
    rig.arm("running");
    let submitter = rig.spawn(&format!("pactfs job run {}", rig.spec("timed", "/in/0", &stages)));
    rig.reach("running");
    let worker = rig.nodes(Role::Worker).remove(0);
    rig.pause(&worker).unwrap();
    std::thread::sleep(Duration::from_secs(9));
    rig.resume(&worker).unwrap();
    rig.release("running");
    succeeded(submitter);
    assert_eq!(rig.output("timed"), "a\nb\nc\n");
}

#[test]
fn an_outage_does_not_time_a_task_out_whatever_it_waits_for() {
    let rig = Rig::new(1, 3);
    rig.put("/in/small", "x\n");
    rig.sh("seq 8000000 | pactfs put - /in/large");
    let jobs =
        [("calls", "small", "pactfs cat /in/small"), ("reads", "large", "wc -l"), ("prints", "small", "seq 8000000")];
    // They begin to wait in the instant that the outage begins, and have little to do afterwards.
    let submitters = jobs.map(|(name, input, command)| {
        let stages = format!(
            "split = '1GiB'\nmax_attempts = 1\ntimeout = '12s'\nduplicates = false\n\
             map.command = 'touch $LOCAL/{name}; until [ -e $LOCAL/go ]; do sleep 0.02; done; {command}'"
        );
        rig.spawn(&format!("pactfs job run {}", rig.spec(name, &format!("/in/{input}"), &stages)))
    });
    eventually("all tasks ran", || jobs.iter().all(|(name, ..)| rig.local.join(name).exists()));
    let nodes = [rig.nodes(Role::Namenode), rig.nodes(Role::Datanode)].concat();
    nodes.iter().for_each(|node| rig.pause(node).unwrap());
    rig.sh("touch local/go");
    std::thread::sleep(Duration::from_secs(14));
    nodes.iter().for_each(|node| rig.resume(node).unwrap());
    submitters.into_iter().for_each(succeeded);
    assert_eq!((rig.output("calls"), rig.output("reads")), ("x\n".into(), "8000000\n".into()));
}

#[test]
fn a_deposed_scheduler_cannot_publish() {
    let rig = rig_with_input(1);
    let (spec, deposed) = (counting_job(&rig, "late"), rig.holder_of("scheduler"));
    rig.arm("publishing");
    rig.sh(&format!("pactfs job submit {spec}"));
    rig.reach("publishing");
    rig.pause(&deposed).unwrap();
    rig.sh("pactfs job wait late");
    check_exactly_once(&rig, "late");

    rig.sh("pactfs rm -r /out/late");
    rig.release("publishing");
    rig.resume(&deposed).unwrap();
    assert_eq!(rig.run("next", "/in/0", "map.command = 'cat'"), "a\nb\nc\n");
    assert!(!rig.exists("/out/late"));
    assert_ne!(rig.holder_of("scheduler"), deposed);
}

/// Its job would be one that the active scheduler has never heard of, and so would never run.
#[test]
fn a_scheduler_that_does_not_know_that_it_was_deposed_cannot_make_a_job() {
    let rig = rig_with_input(1);
    let (spec, lease) = (counting_job(&rig, "late"), || rig.sh("pactfs ls /.pactfs/jobs/lease"));
    rig.arm("submitting");
    let mut submitter = rig.spawn(&format!("exec pactfs job submit {spec}"));
    rig.reach("submitting");
    submitter.kill().unwrap();
    submitter.wait().unwrap();
    let term = lease();
    rig.arm("checking-lease");
    eventually("the standby took over", || lease() != term);

    rig.release("submitting");
    std::thread::sleep(Duration::from_millis(500));
    assert_eq!(rig.sh("pactfs ls /.pactfs/jobs/named"), "");

    // Nor may it keep users and workers from its successor.
    rig.sh(&format!("pactfs job run {spec}"));
    check_exactly_once(&rig, "late");
}

/// A paused worker is about to commit when another does its task. It wakes once the job has reached `failpoint`.
fn wake_a_loser_at(failpoint: &str) {
    let rig = rig_with_input(2);
    let (spec, [worker, spare]) = (counting_job(&rig, "late"), rig.nodes(Role::Worker).try_into().unwrap());
    rig.kill(&spare).unwrap();
    rig.arm("task-committing");
    rig.arm(failpoint);
    rig.sh(&format!("pactfs job submit {spec}"));
    rig.reach("task-committing");
    rig.pause(&worker).unwrap();
    rig.restart(&spare);
    rig.reach(failpoint);

    // With no scheduler, nobody can tell the attempt to stop.
    let schedulers = rig.nodes(Role::Scheduler);
    schedulers.iter().for_each(|scheduler| rig.pause(scheduler).unwrap());
    schedulers.iter().for_each(|scheduler| rig.kill(scheduler).unwrap());
    rig.release("task-committing");
    rig.resume(&worker).unwrap();
    eventually("the attempt ended", || rig.sh("find cluster/*/tasks/jobs -mindepth 2 2>/dev/null || true").is_empty());
    rig.restart(&schedulers[0]);
    rig.sh("pactfs job wait late");
    check_exactly_once(&rig, "late");
}

#[test]
fn an_attempt_that_wakes_after_another_has_won_cannot_commit() {
    wake_a_loser_at("publishing");
}

#[test]
fn an_attempt_that_wakes_after_its_job_was_retired_cannot_commit() {
    wake_a_loser_at("retired");
}
