//! Bounds on a task's memory, processes and scratch space, as a worker with no cgroup enforces them.

use std::process::Stdio;

use pactfs_types::Role;

use super::rig::{Rig, check_says, wait_for};

/// Holds 50 MB or more in a shell variable.
const HOG: &str = "printf -v held %50000000s";

#[track_caller]
fn failure(rig: &Rig, map: &str) -> String {
    let stages = format!("max_attempts = 1\nduplicates = false\n[map]\n{map}");
    rig.refused(&format!("pactfs job run {}", rig.spec("failing", "/in", &stages)))
}

#[test]
fn memory_bounds_the_sum_of_a_tasks_processes() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let several =
        "command = 'for n in 1 2 3 4 5 6 7 8; do (printf -v held %10000000s; sleep 1000; true) & done; wait; true'";
    let said = failure(&rig, &format!("memory = '64MiB'\n{several}"));
    assert!(said.contains("of memory, and was allowed 64MiB"), "{said}");

    let said = failure(&rig, &format!("memory = '40MiB'\ncommand = '({HOG}; sleep 1000; true) || true'"));
    assert!(said.contains("was allowed 40MiB"), "{said}");

    rig.run("unlimited", "/in", &format!("map.command = '{HOG}; sleep 1; true'"));
    assert!(rig.attempts("unlimited").iter().any(|attempt| attempt.peak_memory_bytes > 45 << 20));
}

#[test]
fn pages_that_forked_processes_share_and_cached_files_are_not_counted_again() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let command = format!("{HOG}; head -c 300M /dev/zero > file; for n in {{1..10}}; do (sleep 1; true) & done; wait");
    rig.run("forks", "/in", &format!("max_attempts = 1\n[map]\nmemory = '300MiB'\ncommand = '{command}'"));
}

#[test]
fn processes_and_scratch_space_are_bounded() {
    // Such a worker sorts 64 MiB in memory.
    let rig = Rig::with(pactfs_cluster::ClusterShape { memory_bytes: Some(512 << 20), ..Rig::with_accounts(1, 1) });
    rig.put("/in", "x\n");
    let node = rig.node(&rig.nodes(Role::Worker)[0]).unwrap();
    let usual = std::fs::read_to_string(format!("/proc/{}/cmdline", node.pid.unwrap())).unwrap();
    rig.kill(&node.name).unwrap();
    let mut worker = rig.command(usual.split_terminator('\0').skip(1));
    worker.args(["--task-processes", "20", "--task-scratch", "8MiB"]).stdout(Stdio::null()).stderr(Stdio::null());
    let mut worker = worker.spawn().unwrap();

    let cases = [
        ("for n in {1..100}; do sleep 1000 & done; wait", "--task-processes"),
        ("mkdir -p a/b; head -c 9M /dev/urandom > a/b/file", "--task-scratch is 8MiB"),
        ("exec > file; rm file; head -c 9M /dev/urandom; sleep 1000", "--task-scratch is 8MiB"),
    ];
    let said = cases.map(|(command, _)| failure(&rig, &format!("command = '{command}'")));
    // What a map prints is sorted on the same disk, once it is too much for memory.
    let runaway = "max_attempts = 1\nreduce.command = 'wc'\nmap.command = 'seq -f %0999g 100000'";
    let runaway = rig.try_sh(&format!("pactfs job run {}", rig.spec("runaway", "/in", runaway))).stderr;
    let within = rig.run("within", "/in", "map.command = 'head -c 7M /dev/urandom > a; ln a b; ln -s /usr c; cat'");
    worker.kill().unwrap();
    worker.wait().unwrap();
    said.iter().zip(cases).for_each(|(said, (_, says))| assert!(said.contains(says), "{said}"));
    assert!(runaway.contains("printed more") && runaway.contains("--task-scratch is 8MiB"), "{runaway}");
    assert_eq!(within, "x\n");
}

/// With so long a path, each task counts for sixteen.
#[test]
fn a_list_may_have_as_many_lines_as_a_job_may_have_tasks() {
    let rig = Rig::new(1, 1);
    let list = format!("/{}", "x".repeat(240)).repeat(16);
    let stages = "format = 'each-line'\nmap.command = 'sleep 1000'";
    rig.put(&list, "x\n".repeat(62_501));
    check_says(&rig.refused(&format!("pactfs job run {}", rig.spec("over", &list, stages))), &["over 1000000 tasks"]);
    rig.put(&list, "x\n".repeat(62_500));
    rig.sh(&format!("pactfs job submit {}", rig.spec("job", &list, stages)));
    let is_planned = |status: &pactfs_job_api::JobStatus| status.tasks > 0 || status.state.is_final();
    let status = wait_for("it is planned", || Some(rig.status("job")).filter(is_planned));
    assert_eq!(status.tasks, 62_500, "{:?}", status.error);
}
