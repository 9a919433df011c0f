//! Budgets of messages. A large cluster is limited by the packets that its coordinator's machine can take, and on one
//! machine an added round trip would go unnoticed.
//!
//! A busy machine adds retries and heartbeats, and never takes any away. So each test passes once it has seen a run
//! that keeps its budget.

use std::process::Command;
use std::time::{Duration, Instant};

use pactfs_client::{Client, Options};
use pactfs_cluster::ClusterShape;
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::figures::CallKind;

use crate::support::{Cluster, small};

const RUNS_MAX: usize = 5;
/// A task's cost is the difference between jobs of these sizes, so that the job's own calls do not count.
const FEW_TASKS: usize = 10;
const MANY_TASKS: usize = 110;
/// Some calls go by the clock, such as those that save a job's timeline.
const CALLS_PER_TASK_MARGIN: f64 = 0.3;

/// All that workers and schedulers have made: to the coordinator, and to the other namenodes.
fn job_calls(cluster: &Cluster) -> [u64; 2] {
    let answers = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&cluster.client_config().unwrap(), Options::default()).unwrap();
        client.request_of_each_namenode(&Request::Status).await
    });
    answers.into_iter().fold([0, 0], |[coordinator, members], answer| {
        let Ok(Response::Status(status)) = answer else { panic!("{answer:?}") };
        // Or a failover during any job would have to wait out a term.
        assert!(!status.job_calls.as_coordinator.contains_key(&CallKind::Lease), "a job has leased a folder");
        let sum = |counts: &std::collections::BTreeMap<_, u64>| counts.values().sum::<u64>();
        [coordinator + sum(&status.job_calls.as_coordinator), members + sum(&status.job_calls.as_member)]
    })
}

/// Runs jobs with these `stages`, and holds each task to so many calls to the coordinator and to the members.
/// `{maps}` in them stands for the number of maps.
fn assert_calls_per_task(stages: &str, budget: [f64; 2]) {
    let cluster = Cluster::with(ClusterShape { schedulers: 1, workers: 1, slots: Some(2), ..small() });
    let line = "x".repeat(63) + "\n";
    cluster.put("/zeros", &[0; 1 << 20]);
    for tasks in [FEW_TASKS, MANY_TASKS] {
        cluster.put(&format!("/in-{tasks}"), line.repeat(1024 * tasks).as_bytes());
    }
    let calls_of = |run: usize, tasks: usize| {
        let (name, stages) = (format!("job-{run}-{tasks}"), stages.replace("{maps}", &tasks.to_string()));
        let spec = format!(
            "name = '{name}'\ninput = ['/in-{tasks}']\nsplit = '64KiB'\noutput = '/{name}'\nduplicates = false\n{stages}"
        );
        std::fs::write(cluster.scratch().join("job.toml"), spec).unwrap();
        let before = job_calls(&cluster);
        cluster.sh("pactfs job run job.toml");
        let after = job_calls(&cluster);
        [0, 1].map(|at| (after[at] - before[at]) as f64)
    };
    // The first job also opens sessions, and fetches the list of datanodes.
    calls_of(RUNS_MAX, FEW_TASKS);
    let mut seen = Vec::new();
    let keeps_budget = (0..RUNS_MAX).any(|run| {
        let (few, many) = (calls_of(run, FEW_TASKS), calls_of(run, MANY_TASKS));
        let each = [0, 1].map(|at| (many[at] - few[at]) / (MANY_TASKS - FEW_TASKS) as f64);
        seen.push(each);
        (0..2).all(|at| each[at] <= budget[at] + CALLS_PER_TASK_MARGIN)
    });
    assert!(keeps_budget, "a task made {seen:?} calls, and may make {budget:?}");
}

#[test]
fn a_map_that_changes_nothing_does_not_call_the_coordinator() {
    assert_calls_per_task("map.command = 'wc -l'\nreduce = { command = 'cat', tasks = 1 }", [0.0, 1.0]);
}

#[test]
fn a_reduce_calls_the_coordinator_at_most_twice_and_no_member() {
    // The one call to a member is its map's. Each map prints keys of its own, so that every reduce has a part to store.
    let map = "map.command = 'cat > /dev/null; seq -f $PACTFS_TASK-%g 20'";
    assert_calls_per_task(&format!("{map}\nreduce = {{ command = 'cat', tasks = {{maps}} }}"), [2.0, 1.0]);
}

#[test]
fn a_task_that_prints_its_part_asks_for_tickets_and_commits() {
    assert_calls_per_task("map.command = 'wc -l'", [2.0, 1.0]);
}

#[test]
fn a_task_that_fills_a_folder_of_its_own_calls_the_coordinator_twice() {
    let command = "set -e; to=$PACTFS_OUT/$PACTFS_TASK; pactfs mkdir $to; \
                   for n in 1 2 3; do echo $n > n; pactfs put n $to/draft; pactfs mv $to/draft $to/$n; done";
    assert_calls_per_task(&format!("map.command = '{command}'"), [2.0, 1.0]);
}

#[test]
fn a_task_that_patches_a_shared_file_calls_the_coordinator_twice() {
    let command = "set -e; for n in 0 1 2; do at=$((PACTFS_TASK * 8192 + n * 100)); \
                   pactfs cat --offset $at --length 10 $PACTFS_OUT/f > old; pactfs write --offset $at $PACTFS_OUT/f < old; done";
    let stages = format!("setup.command = 'pactfs cp /zeros $PACTFS_OUT/f'\nmap.command = '{command}'");
    assert_calls_per_task(&stages, [2.0, 3.0]);
}

#[test]
fn a_task_that_patches_many_ranges_reads_them_with_no_call_to_a_member() {
    let command = "set -e; for n in 0 1 2 3 4 5 6 7; do at=$((PACTFS_TASK * 8192 + n * 1000)); \
                   pactfs cat --offset $at --length 10 $PACTFS_OUT/f > old; pactfs write --offset $at $PACTFS_OUT/f < old; done";
    let stages = format!("setup.command = 'pactfs cp /zeros $PACTFS_OUT/f'\nmap.command = '{command}'");
    // The one call to a member locates its input.
    assert_calls_per_task(&stages, [2.0, 1.0]);
}

#[test]
fn a_file_with_more_extents_than_one_answer_holds_is_mapped_in_windows() {
    const BLOCK_BYTES: usize = 64 << 10;
    const BLOCKS: usize = 3000;
    const READS: usize = 2000;
    let shape = ClusterShape { schedulers: 1, workers: 1, slots: Some(1), ..small() };
    let cluster = Cluster::with(shape);
    let mut expected = Vec::from_iter((0..BLOCKS).flat_map(|block| [block as u8; BLOCK_BYTES]));
    cluster.put("/large", &expected);
    // All lie beyond the first window, and each in a page of its own.
    let offsets = Vec::from_iter((0..READS).map(|nth| (2048 * 16 + nth * 7919 % (952 * 16)) * 4096));
    cluster.put("/in", String::from_iter(offsets.iter().map(|offset| format!("{offset}\t1\n"))).as_bytes());
    let spec = "name = 'job'\ninput = ['/in']\noutput = '/out'\nduplicates = false\n\
                setup.command = 'pactfs cp /large $PACTFS_OUT/f'\nmap.command = 'pactfs-bench bench-task pile $PACTFS_OUT/f'";
    std::fs::write(cluster.scratch().join("job.toml"), spec).unwrap();
    cluster.sh("pactfs job run job.toml; pactfs get /out/f patched");
    let calls = job_calls(&cluster);
    offsets.into_iter().for_each(|offset| expected[offset] = expected[offset].wrapping_add(b'1'));
    assert!(std::fs::read(cluster.scratch().join("patched")).unwrap() == expected);
    assert!(calls.iter().sum::<u64>() < READS as u64 / 2, "{READS} reads made {calls:?} calls");
}

#[test]
fn a_worker_opens_one_session_for_all_users() {
    let cluster = Cluster::with(ClusterShape { schedulers: 1, workers: 1, slots: Some(3), ..small() });
    cluster.put("/in", b"x\n");
    for user in ["ada", "bob", "cat"] {
        cluster.add_user(user, "lab");
        let spec = format!("name = 'job'\ninput = ['/in']\noutput = '/{user}'\nmap.command = 'pactfs ls /; sleep 600'");
        std::fs::write(cluster.scratch().join("job.toml"), spec).unwrap();
        cluster.sh(&format!("pactfs --cluster {user}.toml job submit job.toml"));
    }
    crate::support::eventually("three users' tasks are open in one session", || {
        let open = cluster.json("txn list");
        let session_of = |user: &str| {
            let txn = open.as_array().unwrap().iter().find(|txn| txn["user"] == user)?["txid"].as_str()?;
            Some(txn.parse::<pactfs_types::TxnId>().unwrap().session)
        };
        session_of("ada").is_some() && ["bob", "cat"].into_iter().all(|user| session_of(user) == session_of("ada"))
    });
}

/// The TCP segments that the open connections of these processes have sent and received.
fn segments_of(pids: &[u32]) -> u64 {
    let sockets = Command::new("ss").args(["-HtinpO", "state", "established"]).output().unwrap().stdout;
    let sockets = String::from_utf8(sockets).unwrap();
    let ours = sockets.lines().filter(|line| pids.iter().any(|pid| line.contains(&format!("pid={pid},"))));
    let count = |word: &str| word.strip_prefix("segs_in:").or(word.strip_prefix("segs_out:"))?.parse::<u64>().ok();
    ours.flat_map(str::split_whitespace).filter_map(count).sum()
}

#[test]
fn an_idle_storage_node_is_nearly_silent() {
    const SEGMENTS_PER_SECOND_MAX: f64 = 12.0;
    let cluster = Cluster::with(ClusterShape { schedulers: 2, workers: 1, slots: Some(1), ..small() });
    let nodes = ["dn1", "worker1"].map(|name| cluster.node(name).unwrap());
    let pids = Vec::from_iter(nodes.iter().flat_map(|node| node.pid.iter().chain(&node.executors).copied()));
    let mut seen = Vec::new();
    let keeps_budget = (0..RUNS_MAX).any(|_| {
        let (began, before) = (Instant::now(), segments_of(&pids));
        std::thread::sleep(Duration::from_secs(12));
        // A connection that has closed takes its count with it.
        let rate = segments_of(&pids).saturating_sub(before) as f64 / began.elapsed().as_secs_f64();
        seen.push(rate);
        (SEGMENTS_PER_SECOND_MAX / 2.0..=SEGMENTS_PER_SECOND_MAX).contains(&rate)
    });
    assert!(keeps_budget, "a datanode and a worker took {seen:?} segments a second");
}
