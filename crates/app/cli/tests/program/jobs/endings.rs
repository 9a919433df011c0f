//! Jobs that are refused, fail, time out or are cancelled, and what they leave behind.

use std::path::Path;

use pactfs_job_api::JobState;
use pactfs_types::Role;

use super::rig::{Rig, check_says, succeeded, wait_for};
use crate::support::{Process, eventually};

#[test]
fn a_mistaken_spec_is_refused_with_its_line() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.sh("pactfs mkdir -p /out/taken; pactfs mkdir /empty");
    rig.run("done", "/in", "map.command = 'cat'");
    let cases: [(&str, &str, &str, &[&str]); 7] = [
        ("a", "/in", "spilt = 1\nmap.command = 'cat'", &["a.toml, line 4", "spilt"]),
        ("a", "/in", "[map]\ncommand = 'cat'\nfiles = ['gone']", &["line 6", "gone"]),
        ("a", "/nothing/*", "map.command = 'cat'", &["line 2", "matches no file"]),
        ("a", "/empty", "map.command = 'cat'", &["line 2", "matches no file"]),
        ("a", "/in[", "map.command = 'cat'", &["line 2", "glob"]),
        ("taken", "/in", "map.command = 'cat'", &["line 3", "replace = true"]),
        ("done", "/in", "map.command = 'tac'", &["line 1", "different job"]),
    ];
    for (name, input, rest, phrases) in cases {
        check_says(&rig.refused(&format!("pactfs job submit {}", rig.spec(name, input, rest))), phrases);
    }
    check_says(&rig.refused("pactfs job status a"), &["no job called"]);

    rig.run("done", "/in", "# the same job\nmap.command = 'cat'");
    assert_eq!(rig.status("done").attempts, 1);
    rig.put("/out/taken/old", "old\n");
    assert_eq!(rig.run("taken", "/in", "replace = true\nmap.command = 'cat'"), "x\n");
}

#[test]
fn a_failed_job_says_why_publishes_nothing_and_frees_its_name() {
    let rig = Rig::new(1, 2);
    rig.put("/in/good", "x\n");
    rig.put("/in/poison", "y\n");
    rig.put("/binary", b"text\n\0\x01");
    rig.put("/cut.fastq", "@r1\nACGT\n+\nIIII\n@r2\nAC");
    rig.sh("seq 100000 | gzip > whole.gz; head -c 100000 whole.gz | pactfs put - /cut.gz");
    let cases: [(&str, &str, &[&str]); 8] = [
        ("/in", "map.command = 'grep x || { seq 9999 >&2; exit 7; }'", &["/in/poison", "4 times", "status 7", "9999"]),
        ("/in/good", "map.command = 'false | cat'", &["status 1"]),
        ("/in/good", "map.command = 'cat'\nreduce.command = 'kill -9 $$'", &["reduce task 0", "signal 9"]),
        ("/in/good", "timeout = '200ms'\nmap.command = 'echo stuck >&2; sleep 1000'", &["timed out"]),
        ("/in/good", "timeout = '200ms'\nmap.command = 'while pactfs stat /in; do :; done'", &["timed out"]),
        ("/binary", "map.command = 'cat'", &["/binary", "bad data"]),
        ("/cut.fastq", "format = 'fastq'\nmap.command = 'cat'", &["/cut.fastq", "bad data"]),
        ("/cut.gz", "map.command = 'cat'", &["/cut.gz", "truncated"]),
    ];
    for (input, rest, phrases) in cases {
        check_says(&rig.refused(&format!("pactfs job run {}", rig.spec("job", input, rest))), phrases);
        assert_eq!(rig.status("job").state, JobState::Failed);
        assert!(!rig.exists("/out/job"));
    }

    rig.arm("publishing");
    rig.sh(&format!("pactfs job submit {}", rig.spec("job", "/in", "map.command = 'cat'")));
    rig.reach("publishing");
    rig.put("/out/job/squatter", "mine\n");
    rig.release("publishing");
    check_says(&rig.refused("pactfs job wait job"), &["/out/job exists"]);
    assert_eq!(rig.output("job"), "mine\n");
    rig.await_tidiness();
}

#[test]
fn of_cancel_and_publication_exactly_one_wins() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "x\n");
    for (failpoint, cancel_wins) in
        [("task-committing", true), ("task-committed", true), ("publishing", true), ("published", false)]
    {
        rig.arm(failpoint);
        rig.sh(&format!("pactfs job submit {}", rig.spec(failpoint, "/in", "duplicates = false\nmap.command = 'cat'")));
        rig.reach(failpoint);
        let cancelled = rig.spawn(&format!("pactfs job cancel {failpoint}")).wait().unwrap().success();
        rig.release(failpoint);
        rig.await_tidiness();
        assert_eq!((cancelled, rig.exists(&format!("/out/{failpoint}"))), (cancel_wins, !cancel_wins), "{failpoint}");
        assert_eq!(rig.status(failpoint).state, if cancel_wins { JobState::Cancelled } else { JobState::Published });
    }

    for round in 0..20 {
        let name = format!("race{round}");
        let spec = rig.spec(&name, "/in", "map.command = 'cat'");
        let race = format!("pactfs job submit {spec} > /dev/null; sleep 0.0{round:02}; pactfs job cancel {name}");
        let cancelled = rig.spawn(&race).wait().unwrap().success();
        let published = rig.spawn(&format!("pactfs job wait {name}")).wait().unwrap().success();
        assert_eq!((published, rig.exists(&format!("/out/{name}"))), (!cancelled, !cancelled));
    }
}

#[test]
fn no_process_outlives_its_attempt_or_its_worker() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let worker = rig.nodes(Role::Worker).remove(0);
    // The grandchild leaves its parent, its process group and its session, and keeps stdout open.
    let start = |name: &str, then: &str| {
        let daemon = format!("(setsid sleep 1000 & cat /proc/$!/stat > $LOCAL/{name}.stat)");
        let spec = rig.spec(name, "/in", &format!("duplicates = false\nmap.command = '{daemon}; {then}'"));
        let submitter = rig.spawn(&format!("pactfs job run {spec}"));
        let process = || Process::of_stat(&std::fs::read_to_string(rig.local.join(format!("{name}.stat"))).ok()?);
        (submitter, wait_for("daemon", process))
    };

    let (mut submitter, daemon) = start("exits", "true");
    assert_eq!(submitter.wait().unwrap().code(), Some(1));
    assert!(!daemon.exists());

    let (mut submitter, daemon) = start("cancelled", "sleep 1000");
    assert!(daemon.exists());
    rig.sh("pactfs job cancel cancelled");
    assert_eq!(submitter.wait().unwrap().code(), Some(1));
    eventually("the daemon died", || !daemon.exists());

    let (mut submitter, daemon) = start("orphaned", "sleep 1000");
    rig.kill(&worker).unwrap();
    eventually("the daemon died", || !daemon.exists());
    rig.sh("pactfs job cancel orphaned");
    submitter.wait().unwrap();
}

#[test]
fn no_process_outlives_its_supervisor_and_the_task_is_not_to_blame() {
    let rig = Rig::without_accounts(1, 2);
    (0..2).for_each(|map| rig.put(&format!("/in/{map}"), "x\n"));
    // Map 1 stands by under a supervisor of its own, and must come to no harm.
    let stages = "max_attempts = 1\nduplicates = false\nmap.command = '''case $PACTFS_TASK$PACTFS_ATTEMPT in
        00) (setsid sleep 1000 & echo $! > $LOCAL/daemon); until [ -e $LOCAL/beside ]; do sleep 0.02; done
            echo $$ > $LOCAL/shell; kill -9 $PPID; sleep 1000;;
        10) touch $LOCAL/beside; until [ -e $LOCAL/go ]; do sleep 0.02; done;;
        esac; echo $PACTFS_ATTEMPT'''";
    let submitter = rig.spawn(&format!("pactfs job run {}", rig.spec("job", "/in", stages)));
    for process in ["shell", "daemon"] {
        let pid =
            wait_for(process, || std::fs::read_to_string(rig.local.join(process)).ok()?.trim().parse::<u32>().ok());
        eventually(&format!("the {process} died"), || !Path::new(&format!("/proc/{pid}")).exists());
    }
    rig.sh("touch local/go");
    succeeded(submitter);
    assert_eq!(rig.output("job"), "1\n0\n");
}

#[test]
fn no_process_survives_a_worker_and_a_supervisor_that_are_killed_together() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let stages = "duplicates = false\nmap.command = '''[ $PACTFS_ATTEMPT = 0 ] || exit 0
        (setsid sleep 1000 & echo $! > $LOCAL/daemon); (sleep 1000 & echo $! > $LOCAL/grandchild)
        echo $$ > $LOCAL/shell; sleep 0.2; echo $PPID > $LOCAL/supervisor; sleep 1000'''";
    let submitter = rig.spawn(&format!("pactfs job run {}", rig.spec("job", "/in", stages)));
    let pid = |name| wait_for(name, || std::fs::read_to_string(rig.local.join(name)).ok()?.trim().parse::<u32>().ok());
    // Nobody may be left to reap them.
    let has_died = |pid| std::fs::read_to_string(format!("/proc/{pid}/stat")).map_or(true, |stat| stat.contains(") Z"));
    let ([supervisor, shell, grandchild, daemon], worker) =
        (["supervisor", "shell", "grandchild", "daemon"].map(pid), rig.nodes(Role::Worker).remove(0));
    // Paused, the worker cannot act in the moment between the two deaths.
    rig.pause(&worker).unwrap();
    rig.sh(&format!("kill -9 {supervisor}"));
    rig.kill(&worker).unwrap();
    eventually("the command's group died", || has_died(shell) && has_died(grandchild));
    rig.restart(&worker);
    eventually("the daemon died", || has_died(daemon));
    succeeded(submitter);
}

#[test]
fn ended_jobs_are_forgotten_in_time_but_their_output_and_running_jobs_are_not() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "x\n");
    let lasting = rig.spec("lasting", "/in", "duplicates = false\nmap.command = 'sleep 1000'");
    rig.sh(&format!("pactfs job submit {lasting}"));
    rig.run("done", "/in", "map.command = 'cat'");
    rig.refused(&format!("pactfs job run {}", rig.spec("failed", "/in", "map.command = 'false'")));
    for scheduler in rig.nodes(Role::Scheduler) {
        rig.kill(&scheduler).unwrap();
        rig.sh(&format!("PACTFS_JOB_HISTORY=1s pactfs cluster start --dir cluster {scheduler}"));
    }
    eventually("only the running job was left", || rig.sh("pactfs ls /.pactfs/jobs/named") == "admin:lasting\n");
    check_says(&rig.refused("pactfs job status done"), &["no job called"]);
    assert_eq!((rig.output("done"), rig.status("lasting").state), ("x\n".into(), JobState::Running));
}

#[test]
fn a_job_ends_though_its_unsaved_logs_are_too_much_for_one_commit() {
    let rig = Rig::new(1, 4);
    rig.put("/in", "\n".repeat(1100));
    rig.arm("saving-timelines");
    rig.reach("saving-timelines");
    // Each of these bytes takes three as text.
    rig.run("noisy", "/in", "split = 1\nduplicates = false\nmap.command = '''printf '\\377%.0s' {1..8192} >&2'''");
    rig.await_tidiness();
    assert_eq!(rig.attempts("noisy").iter().filter(|attempt| attempt.stderr.len() == 3 * 8192).count(), 1100);
}

/// The first scheduler saves none of it, as when the coordinator is too slow, so only the workers can tell the next.
#[test]
fn a_timeline_survives_the_death_of_its_scheduler() {
    let rig = Rig::new(2, 2);
    rig.put("/in", "\n".repeat(20));
    rig.arm("saving-timelines");
    rig.reach("saving-timelines");
    let command = "[ $PACTFS_TASK.$PACTFS_ATTEMPT != 3.0 ] || { echo unlucky >&2; exit 1; }; echo done";
    // In the first job a task is still running, and the second is about to be published.
    let waiting = format!("[ $PACTFS_TASK != 19 ] || until [ -e $LOCAL/go ]; do sleep 0.02; done; {command}");
    rig.arm("publishing");
    for (job, command) in [("running", &waiting[..]), ("finished", command)] {
        let stages = format!("split = 1\nduplicates = false\nmap.command = '{command}'");
        rig.sh(&format!("pactfs job submit {}", rig.spec(job, "/in", &stages)));
    }
    rig.reach("publishing");
    eventually("all tasks but one were done", || rig.status("running").tasks_done == 19);
    let first = rig.holder_of("scheduler");
    rig.kill(&first).unwrap();
    eventually("another took over", || rig.holder_of("scheduler") != first);
    rig.sh("touch local/go; pactfs job wait running; pactfs job wait finished");
    for job in ["running", "finished"] {
        let (attempts, counters) = (rig.attempts(job), rig.status(job).counters);
        assert_eq!((attempts.len(), counters.failed_attempts), (21, 1), "{job}");
        assert_eq!(attempts.iter().filter(|attempt| attempt.stderr == "unlucky\n").count(), 1);
        assert_eq!(counters.slot_ms, attempts.iter().map(|attempt| attempt.duration_ms).sum::<u64>());
    }
}
