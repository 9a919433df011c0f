//! `pactfs bench`.

use std::process::Command;

use pactfs_cluster::ClusterShape;
use serde_json::{Value, json};

use crate::support::{Cluster, finish, small};

#[test]
fn a_bare_night_runs_whatever_the_program_is_called() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = folder.path().join("candidate");
    std::fs::hard_link(env!("CARGO_BIN_EXE_pactfs"), &program).unwrap();
    let night = "bench night --bare --kinds words --jobs 1 --scale 0.001 --seed 1";
    let run = || finish(Command::new(&program).args(night.split(' ')).env("PATH", "/usr/bin:/bin"), b"");
    run().failed(1, "pactfs-bench, which holds the benchmarks");
    std::fs::hard_link(env!("CARGO_BIN_EXE_pactfs-bench"), folder.path().join("pactfs-bench")).unwrap();
    run().succeeded();
}

/// Thirty-two writes as extents would take about 9,000 bytes, with their pruning.
#[test]
fn a_swarm_gives_right_answers_and_a_patch_task_adds_few_bytes_to_its_batch() {
    let swarm = "pactfs --json --cluster $PACTFS_CLUSTER bench swarm --scale 0.02 --linger 0";
    let cluster = Cluster::with(small());
    cluster.sh(swarm);
    let report: Value = serde_json::from_str(&cluster.sh(&format!("{swarm} --mix patch"))).unwrap();
    assert!(report["batch_bytes_per_task"].as_f64().unwrap() < 2000.0, "{report}");
}

#[test]
fn the_help_and_the_flags_reach_the_benchmarks_and_their_tasks_run_on_workers() {
    let cluster = Cluster::with(ClusterShape { schedulers: 1, workers: 1, slots: Some(2), ..small() });
    assert!(cluster.sh("pactfs bench --help").contains("storm"));
    assert!(cluster.sh("pactfs bench night --help").contains("--troubled"));
    cluster.try_sh("pactfs bench nigh").failed(2, "night");
    let night = "pactfs --json --cluster $PACTFS_CLUSTER bench night --kinds words --jobs 1 --scale 0.001 --seed 1";
    assert_eq!(serde_json::from_str::<Value>(&cluster.sh(night)).unwrap()["seed"], 1);
    assert_ne!(cluster.json("job list"), json!([]));
}
