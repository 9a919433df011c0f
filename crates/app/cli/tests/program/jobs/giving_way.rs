//! A job is blamed only for its own faults: maps' output gives way to tasks, and a limit that is passed is called that.

use pactfs_client::{Client, Options};
use pactfs_job_api::{AttemptOutcome, AttemptReport, Stage};

use super::full_disks::{RigWithRoom, worker_on};
use super::restarts::{await_executors, restart};
use super::rig::{FAILPOINT, Rig};
use crate::support::{Cluster, eventually};

fn path(text: &str) -> pactfs_types::FsPath {
    text.parse().unwrap()
}

/// Eight maps print 20 MB each, which is more than a small worker keeps in memory. `before_reading` runs in the reduce.
fn submit_sort(rig: &Rig, before_reading: &str) {
    rig.sh("seq 8 | pactfs put - /eight");
    let stages = format!(
        "format = 'each-line'\nduplicates = false\nmax_attempts = 1\nmap.command = 'seq -f %0999.0f 20000'
        reduce.tasks = 1\nreduce.command = '''{FAILPOINT}; set -e; {before_reading}; wc -l'''"
    );
    rig.sh(&format!("pactfs job submit {}", rig.spec("sort", "/eight", &stages)));
}

#[test]
fn maps_output_leaves_the_scratch_disk_when_a_task_finds_that_full() {
    let rig = Rig::without_accounts(1, 1);
    let Some(_worker) = worker_on(&rig, r#"mount -t tmpfs -o size=200m scratch disk; set -- "$@" --memory 256MiB"#)
    else {
        return;
    };
    submit_sort(&rig, "head -c 90M /dev/zero > kept");
    rig.sh("pactfs job wait sort");
    assert_eq!(rig.output("sort"), "160000\n");
    let attempts = rig.attempts("sort");
    assert!(attempts.iter().any(|it| it.outcome == AttemptOutcome::Interrupted && it.reason.contains("maps' output")));
}

#[test]
fn maps_output_that_a_quota_keeps_from_giving_way_is_not_lost() {
    let rig = Rig::without_accounts(1, 1);
    let Some(_worker) = worker_on(&rig, r#"mount -t tmpfs -o size=200m scratch disk; set -- "$@" --memory 256MiB"#)
    else {
        return;
    };
    rig.sh("seq 8 | pactfs put - /eight; pactfs mkdir /out; pactfs chmod 777 /out");
    rig.sh("pactfs user add ann --out ann.toml; pactfs quota set --user ann --bytes 1MiB");
    let stages = "format = 'each-line'\nduplicates = false\nmap.command = 'seq -f %0999.0f 20000'\nreduce.tasks = 1
        reduce.command = 'set -e; [ $PACTFS_ATTEMPT != 0 ] || head -c 90M /dev/zero > kept; wc -l'";
    rig.sh(&format!("pactfs --cluster ann.toml job run {}", rig.spec("sort", "/eight", stages)));
    assert_eq!(rig.output("sort"), "160000\n");
    let attempts: Vec<AttemptReport> = serde_json::from_value(rig.json("--cluster ann.toml job logs sort")).unwrap();
    assert!(attempts.iter().any(|it| it.reason.contains("full disk")), "{attempts:?}");
    assert_eq!(attempts.iter().filter(|it| it.stage == Stage::Map).count(), 8, "{attempts:?}");
}

#[test]
fn an_executor_from_before_a_restart_keeps_no_runs_of_a_job_that_has_ended() {
    let Some(own_disk) = RigWithRoom::new(2, 256 << 20) else { return };
    let RigWithRoom(rig) = &own_disk;
    ["long", "reducing"].into_iter().for_each(|failpoint| rig.arm(failpoint));
    rig.put("/in", "x\n");
    let stages = format!("duplicates = false\nmap.command = '{FAILPOINT}; failpoint long'");
    rig.sh(&format!("pactfs job submit {}", rig.spec("long", "/in", &stages)));
    rig.reach("long");
    submit_sort(rig, "failpoint reducing");
    rig.reach("reducing");
    let has_runs = || !rig.sh("find cluster/worker1/tasks*/runs -type f").is_empty();
    assert!(has_runs());

    restart(rig, "TERM");
    rig.release("reducing");
    rig.sh("pactfs job wait sort");
    assert_eq!(rig.output("sort"), "160000\n");
    eventually("the runs were removed", || !has_runs());
    await_executors(rig, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn deferred_writes_that_pass_the_limit_of_a_transaction_are_not_called_an_outage() {
    let cluster = Cluster::new();
    let client = Client::connect(&cluster.client_config().unwrap(), Options::default()).unwrap();
    client.put(&path("/table"), vec![0; 1 << 20].into()).await.unwrap();
    let txn = client.begin().await.unwrap();
    let patching = async {
        for nth in 0..400_000 {
            txn.write(&path("/table"), 2 * nth, "x".into()).await?;
        }
        txn.commit().await
    };
    let refusal = patching.await.unwrap_err();
    assert!(refusal.is_too_large(), "{refusal:?}");
}
