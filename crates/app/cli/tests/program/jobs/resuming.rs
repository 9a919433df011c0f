//! Jobs that wait for others, keep going past a failed task, and are resumed.

use pactfs_job_api::JobState;
use pactfs_types::Role;

use super::rig::{FAILPOINT, Rig, check_says, succeeded};
use super::script_runs::AS_ADA;
use crate::support::eventually;

const KEEP_GOING: &str = "keep_going = true\nmax_attempts = 2\nduplicates = false";

/// Writes a spec whose maps fail on the word "bad". Each attempt leaves a line in `$LOCAL/NAME.runs`, and a file in
/// `/marks/NAME` if it commits.
fn picky_job(rig: &Rig, name: &str, rest: &str) -> String {
    let command = format!(
        "echo $PACTFS_TASK >> $LOCAL/{name}.runs; pactfs mkdir -p /marks/{name}/$PACTFS_TASK-$PACTFS_ATTEMPT; grep -v bad"
    );
    ["a\n", "bad\n", "c\n"].iter().enumerate().for_each(|(file, text)| rig.put(&format!("/{name}/{file}"), text));
    rig.spec(name, &format!("/{name}"), &format!("{KEEP_GOING}\nmap.command = '{command}'\n{rest}"))
}

fn follower(rig: &Rig, name: &str, after: &str) -> String {
    rig.spec(name, &format!("/out/{after}"), &format!("after = ['{after}']\nmap.command = 'cat'"))
}

fn runs(rig: &Rig, name: &str) -> String {
    rig.sh(&format!("sort local/{name}.runs | tr -d '\\n'"))
}

#[test]
fn only_the_unfinished_tasks_run_again_and_the_jobs_that_waited_follow() {
    let rig = Rig::new(1, 1);
    let first = picky_job(&rig, "first", "");
    rig.sh(&format!("pactfs job submit {first}; pactfs job submit {}", follower(&rig, "second", "first")));
    let said = rig.refused(&format!("pactfs job run {}", follower(&rig, "third", "second")));
    check_says(&said, &["waited for the job second, which failed", "on the first job that failed"]);
    assert!(!said.contains("job resume third") && !said.contains("job logs"), "{said}");
    check_says(&rig.refused("pactfs job wait first"), &["1 of 3 map tasks failed", "/first/1", "job resume first"]);
    check_says(&rig.refused(&format!("pactfs job submit {first}")), &["job resume first", "--again"]);
    check_says(&rig.refused("pactfs job resume second"), &["waited for the job first"]);
    assert_eq!((runs(&rig, "first"), rig.exists("/out/first")), ("0112".into(), false));
    rig.await_tidiness();

    // Each time the task gets all of its attempts anew.
    rig.refused("pactfs job resume first");
    assert_eq!(runs(&rig, "first"), "011112");
    rig.put("/first/1", "better\n");
    rig.sh("pactfs job resume first; pactfs job wait third");
    assert_eq!((runs(&rig, "first"), rig.output("third")), ("0111112".into(), "a\nbetter\nc\n".into()));
    assert_eq!((rig.status("first").attempts, rig.attempts("first").len()), (7, 7));
    check_says(&rig.sh(&format!("pactfs job run {first}")), &["nothing ran"]);
    rig.await_tidiness();
}

#[test]
fn resuming_is_refused_if_the_tasks_or_what_finished_ones_read_have_changed() {
    let rig = Rig::new(1, 2);
    let spec = picky_job(&rig, "job", "");
    rig.refused(&format!("pactfs job run {spec}"));
    rig.put("/job/1", "b\n");
    for (change, says, undo) in [
        ("pactfs cp /job/0 /job/3", "/job/3 is new", "pactfs rm /job/3"),
        ("pactfs mv /job/1 /away", "/job/1 has left", "pactfs mv /away /job/1"),
        ("seq 500000 | pactfs put - /job/1", "/job/1 makes other tasks", "echo b | pactfs put - /job/1"),
        ("pactfs mv /job/0 /away; pactfs cp /away /job/0", "/job/0 has changed", "pactfs mv /away /job/0"),
        ("echo c | pactfs write --offset 0 /job/2", "/job/2 has changed", "true"),
    ] {
        rig.sh(change);
        check_says(&rig.refused("pactfs job resume job"), &[says, "--again"]);
        rig.sh(undo);
    }
    assert_eq!((runs(&rig, "job"), rig.status("job").tasks_done), ("0112".into(), 2));
    rig.sh(&format!("pactfs job run --again {spec}"));
    assert_eq!((runs(&rig, "job"), rig.output("job")), ("0011122".into(), "a\nb\nc\n".into()));
}

#[test]
fn cancelling_discards_the_work_and_fails_the_jobs_that_wait() {
    let rig = Rig::new(1, 2);
    rig.refused(&format!("pactfs job run {}", picky_job(&rig, "job", "")));
    rig.sh("pactfs job cancel job");
    check_says(&rig.refused("pactfs job resume job"), &["was cancelled"]);
    assert!(!rig.exists("/.pactfs/jobs/named/admin:job/kept"));

    check_says(&rig.refused(&format!("pactfs job submit {}", follower(&rig, "last", "slow"))), &["line 4", "no job"]);
    for name in ["slow", "slower"] {
        rig.sh(&format!("pactfs job submit {}", rig.spec(name, "/job/0", "map.command = 'sleep 1000'")));
    }
    rig.sh(&format!(
        "pactfs job submit {}",
        rig.spec("last", "/none", "after = ['slow', 'slower']\nmap.command = 'cat'")
    ));
    let waiting = rig.status("last");
    assert_eq!((waiting.state, waiting.queued_for.unwrap()), (JobState::Queued, "slow, slower to publish".into()));
    check_says(&rig.refused("pactfs job cancel slower; pactfs job wait last"), &["slower, which was cancelled"]);
}

#[test]
fn a_job_with_reduces_is_resumed_in_either_stage_though_its_worker_is_gone() {
    let rig = Rig::new(1, 2);
    ["a\nc\n", "bad\n", "c\nz\n"].iter().enumerate().for_each(|(file, text)| rig.put(&format!("/in/{file}"), text));
    let stages = format!(
        "{KEEP_GOING}\nmap.command = 'echo m$PACTFS_TASK >> $LOCAL/job.runs; grep -v bad'\n\
         [reduce]\ntasks = 2\npartition = 'range'\n\
         command = 'echo r$PACTFS_TASK >> $LOCAL/job.runs; [ $PACTFS_TASK = 0 -o -e $LOCAL/mended ] && cat'"
    );
    rig.refused(&format!("pactfs job run {}", rig.spec("job", "/in", &stages)));
    assert_eq!(runs(&rig, "job"), "m0m1m1m2");
    rig.put("/in/1", "b\n");
    check_says(&rig.refused("pactfs job resume job"), &["1 of 2 reduce tasks failed"]);

    let worker = rig.nodes(Role::Worker).remove(0);
    rig.kill(&worker).unwrap();
    rig.restart(&worker);
    rig.sh("touch local/mended; pactfs job resume job");
    assert_eq!((runs(&rig, "job"), rig.output("job")), ("m0m1m1m1m2r0r1r1r1".into(), "a\nb\nc\nc\nz\n".into()));
}

#[test]
fn the_scheduler_may_die_at_any_step_of_failing_and_resuming() {
    let rig = Rig::new(1, 2);
    let failing = ["storing-manifest", "retiring", "retired", "giving-up-waiting"].map(|step| (step, true));
    let resuming = ["resuming", "resumed", "storing-manifest", "resuming-dependents", "starting"];
    for (number, (step, while_failing)) in failing.into_iter().chain(resuming.map(|step| (step, false))).enumerate() {
        let [first, second] = ["first", "second"].map(|name| format!("{name}{number}"));
        let through_takeover = |script: &str, is_due: bool| {
            if !is_due {
                return succeeded(rig.spawn(script));
            }
            let scheduler = rig.holder_of("scheduler");
            rig.arm(step);
            let client = rig.spawn(script);
            rig.reach(step);
            rig.kill(&scheduler).unwrap();
            rig.release(step);
            succeeded(client);
            rig.restart(&scheduler);
        };
        let (a, b) = (picky_job(&rig, &first, ""), follower(&rig, &second, &first));
        through_takeover(&format!("pactfs job submit {a}; pactfs job run {b} || [ $? = 1 ]"), while_failing);
        rig.put(&format!("/{first}/1"), "b\n");
        through_takeover(&format!("pactfs job resume {first}; pactfs job wait {second}"), !while_failing);
        assert_eq!(rig.output(&second), "a\nb\nc\n", "{step}");
        assert_eq!(rig.sh(&format!("pactfs ls /marks/{first} | cut -d- -f1")), "0\n1\n2\n", "{step}");
    }
    rig.await_tidiness();
}

#[test]
fn an_attempt_from_before_the_failure_cannot_commit_after_it() {
    let rig = Rig::new(2, 1);
    rig.put("/in", "x\n");
    let [sleeper, other] = rig.nodes(Role::Worker).try_into().unwrap();
    rig.kill(&other).unwrap();
    // It leaves its transaction alone, which so has no snapshot before its commit, and nothing to conflict on.
    let command = format!("{FAILPOINT}; failpoint running; [ $PACTFS_ATTEMPT = 0 ] || cat $LOCAL/mended");
    let spec = rig.spec("job", "/in", &format!("{KEEP_GOING}\nmap.command = '''{command}'''"));
    rig.arm("task-committing");
    rig.sh(&format!("pactfs job submit {spec}"));
    rig.reach("task-committing");
    rig.pause(&sleeper).unwrap();
    rig.restart(&other);
    rig.refused("pactfs job wait job");

    rig.arm("running");
    let resuming = rig.spawn("echo new > local/mended; pactfs job resume job");
    rig.reach("running");
    // With no scheduler, nobody can tell the old attempt to stop.
    let schedulers = rig.nodes(Role::Scheduler);
    schedulers.iter().for_each(|scheduler| rig.pause(scheduler).unwrap());
    rig.release("task-committing");
    rig.resume(&sleeper).unwrap();
    let attempts = format!("find cluster/{sleeper}/tasks/jobs -mindepth 2 2>/dev/null || true");
    eventually("the old attempt ended", || rig.sh(&attempts).is_empty());
    schedulers.iter().for_each(|scheduler| rig.resume(scheduler).unwrap());
    rig.release("running");
    succeeded(resuming);
    assert_eq!(rig.output("job"), "new\n");
}

#[test]
fn work_is_kept_for_its_own_time_however_short_the_history() {
    let rig = Rig::new(1, 2);
    let restart_schedulers = |settings: &str| {
        for scheduler in rig.nodes(Role::Scheduler) {
            rig.kill(&scheduler).unwrap();
            rig.sh(&format!("{settings} pactfs cluster start --dir cluster {scheduler}"));
        }
    };
    rig.refused(&format!("pactfs job run {}", picky_job(&rig, "week", "")));
    let week = rig.status("week");
    assert_eq!(week.kept_until_ms, week.ended_ms.map(|ended_ms| ended_ms + 7 * 86_400_000));

    restart_schedulers("PACTFS_RESUMABLE_FOR=1s PACTFS_JOB_HISTORY=1s");
    rig.refused(&format!("pactfs job run {}", picky_job(&rig, "brief", "")));
    eventually("the brief one was gone", || rig.sh("pactfs ls /.pactfs/jobs/named") == "admin:week\n");
    rig.put("/week/1", "b\n");
    rig.sh("pactfs job resume week");
}

#[test]
fn a_task_that_has_failed_for_good_stays_so_across_a_takeover() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "bad\nslow\n");
    let command = format!("{FAILPOINT}; echo $PACTFS_TASK >> $LOCAL/job.runs; grep -v bad && failpoint running");
    let spec = rig.spec("job", "/in", &format!("{KEEP_GOING}\nformat = 'each-line'\nmap.command = '''{command}'''"));
    rig.arm("running");
    rig.sh(&format!("pactfs job submit {spec}"));
    rig.reach("running");
    eventually("the bad task had failed", || rig.status("job").counters.failed_attempts == 2);
    // The round of saving that begins now has both failures, and has ended when the next begins.
    for _ in 0..2 {
        rig.arm("saving-timelines");
        rig.reach("saving-timelines");
        rig.release("saving-timelines");
    }
    rig.kill(&rig.holder_of("scheduler")).unwrap();
    eventually("the successor had planned it", || rig.status("job").tasks == 2);
    rig.release("running");
    check_says(&rig.refused("pactfs job wait job"), &["1 of 2 map tasks failed", "failed 2 times"]);
    assert_eq!(runs(&rig, "job"), "001");
}

#[test]
fn what_finished_tasks_read_through_data_must_be_unchanged_to_resume_or_join() {
    if !crate::support::can_mount() {
        return;
    }
    let rig = Rig::new(1, 2);
    rig.put("/samples", "a\nb\n");
    for (path, text) in [("/reads/a", "a\n"), ("/reads/b", "bad\n"), ("/refs/1", "one\n"), ("/refs/2", "two\n")] {
        rig.put(path, text);
    }
    rig.sh("pactfs ln -s 1 /refs/current");
    let stages = format!(
        "{KEEP_GOING}\nformat = 'each-line'\n[map]\ndata = true\n\
         command = 'cd $PACTFS_DATA; cat refs/current; grep -v bad reads/$PACTFS_LINE*'"
    );
    let spec = rig.spec("job", "/samples", &stages);
    rig.refused(&format!("pactfs job run {spec}"));
    rig.sh("pactfs rm /reads/b; echo b | pactfs put - /reads/b; pactfs cp /refs/2 /refs/unrelated");
    check_says(&rig.refused("pactfs cp /refs/2 /reads/a2; pactfs job resume job"), &["/reads has changed"]);
    rig.sh("pactfs rm /reads/a2");
    for (path, other) in [("/reads/a", "cp /refs/2"), ("/refs/1", "cp /refs/2"), ("/refs/current", "ln -s 2")] {
        rig.sh(&format!("pactfs mv {path} /away; pactfs {other} {path}"));
        check_says(&rig.refused("pactfs job resume job"), &[path, "through `data`"]);
        rig.sh(&format!("pactfs mv /away {path}"));
    }
    rig.sh("pactfs job resume job");
    assert_eq!(rig.output("job"), "one\na\none\nb\n");

    // What was moved away and back has the same bytes, but a newer version.
    check_says(&rig.refused(&format!("pactfs job run {spec}")), &["has changed"]);
    rig.sh(&format!("pactfs rm -r /out/job; pactfs job run --again {spec}"));
    check_says(
        &rig.sh(&format!("pactfs rm /refs/unrelated; pactfs job run {spec}")),
        &["nothing ran", "is up to date"],
    );
    rig.sh("echo A | pactfs write --offset 0 /reads/a");
    check_says(&rig.refused(&format!("pactfs job run {spec}")), &["/reads/a has changed", "--again"]);

    // These maps keep their runs on the worker, and commit nothing themselves.
    let stages = "map = { data = true, command = 'cat $PACTFS_DATA/refs/2' }\nreduce.command = 'cat'";
    let spec = rig.spec("shuffled", "/samples", stages);
    check_says(&rig.sh(&format!("pactfs job run {spec}; pactfs job run {spec}")), &["nothing ran"]);
    rig.sh("echo 2 | pactfs write --offset 0 /refs/2");
    check_says(&rig.refused(&format!("pactfs job run {spec}")), &["/refs/2 has changed"]);
}

#[test]
fn a_job_that_waited_does_not_follow_if_another_before_it_has_been_submitted_again() {
    let rig = Rig::new(1, 1);
    rig.put("/ref", "old\n");
    let index = rig.spec("index", "/ref", "replace = true\nmap.command = 'cat'");
    rig.sh(&format!("pactfs job run {index}; pactfs job submit {}", picky_job(&rig, "align", "")));
    let call = rig.spec("call", "/out/index", "after = ['index', 'align']\nmap.command = 'cat'");
    rig.refused(&format!("pactfs job run {call}"));
    rig.put("/align/1", "b\n");
    rig.sh(&format!("pactfs job run --again {index}; pactfs job resume align"));
    assert_eq!(rig.status("call").state, JobState::Failed);
    check_says(&rig.refused("pactfs job resume call"), &["index, which it comes after, has been submitted again"]);
}

#[test]
fn the_paths_that_finished_tasks_handed_on_still_lead_into_the_output() {
    let rig = Rig::new(1, 1);
    rig.sh("pactfs user add bob --out bob.toml; pactfs mkdir /out; pactfs chmod 777 /out");
    for (name, pactfs) in [("admins", "pactfs"), ("bobs", "pactfs --cluster bob.toml")] {
        let stages = format!(
            "{KEEP_GOING}\nmap.command = 'F=$PACTFS_OUT/$PACTFS_TASK; grep -v bad | pactfs put - $F && echo $F'\n\
             reduce.command = 'xargs -n 1 pactfs cat'"
        );
        let put = |file, text| rig.put(&format!("/{name}/{file}"), text);
        ["a\n", "bad\n", "bad\n"].into_iter().enumerate().for_each(|(file, text)| put(file, text));
        rig.refused(&format!("{pactfs} job run {}", rig.spec(name, &format!("/{name}"), &stages)));
        put(1, "b\n");
        rig.refused(&format!("{pactfs} job resume {name}"));
        put(2, "c\n");
        rig.sh(&format!("{pactfs} job resume {name}"));
        assert_eq!(rig.sh(&format!("pactfs cat /out/{name}/part-00000")), "a\nb\nc\n");
    }
    let linking = format!("{KEEP_GOING}\nmap.command = 'pactfs ln -s $PACTFS_OUT/a $PACTFS_OUT/b'");
    let said = rig.refused(&format!("pactfs job run {}", rig.spec("linking", "/bobs/0", &linking)));
    check_says(&said, &["would lead nowhere"]);
    rig.await_tidiness();
}

#[test]
fn a_job_that_has_closed_a_folder_of_its_own_is_resumed() {
    let rig = Rig::new(1, 1);
    rig.add_user("ada", "lab");
    rig.sh("echo x | pactfs put - /in; pactfs mkdir -p /ada /out; pactfs chown ada /ada; pactfs chmod 777 /out");
    for mode in ["600", "400", "300", "0"] {
        let (name, folder) = (format!("job{mode}"), format!("/ada/{mode}"));
        let stages = format!(
            "keep_going = true\nmax_attempts = 1\nmap.command = '[ -e $LOCAL/{name} ]'\n\
             setup.command = 'pactfs stat {folder}; echo x | pactfs put - {folder}/file; pactfs chmod {mode} {folder}'"
        );
        let run = format!("{AS_ADA}; pactfs job run {}", rig.spec(&name, "/in", &stages));
        rig.refused(&run);
        rig.sh(&format!("{AS_ADA}; touch local/{name}; pactfs job resume {name}"));
    }
}
