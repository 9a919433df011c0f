//! What a job costs in messages. A large cluster is limited by those that its scheduler and its coordinator can take.

use pactfs_client::{Client, Options};
use pactfs_job_api::{JobClient, WorkerMessages};
use pactfs_types::FsPath;
use pactfs_types::op::{IfExists, Op, Step};

use super::rig::Rig;

const FOLDERS: usize = 1500;

fn path(text: String) -> FsPath {
    text.parse().unwrap()
}

/// The calls that the scheduler and workers make to the coordinator while `script` runs.
async fn calls_during(rig: &Rig, client: &Client, script: &str) -> u64 {
    let count = async || client.status().await.unwrap().job_calls.as_coordinator.values().sum::<u64>();
    let before = count().await;
    rig.sh(script);
    count().await - before
}

async fn worker_messages(rig: &Rig) -> WorkerMessages {
    let jobs = JobClient::connect(&rig.client_config().unwrap(), std::time::Duration::from_secs(60)).unwrap();
    jobs.scheduler_status().await.unwrap().messages
}

#[tokio::test(flavor = "multi_thread")]
async fn planning_publishing_and_checking_take_no_call_for_each_folder_or_link() {
    let rig = Rig::new(1, 2);
    let client = Client::connect(&rig.client_config().unwrap(), Options::default()).unwrap();
    rig.put("/list", "one\n");
    let folder = |n| -> Step {
        vec![
            Op::Mkdir { path: path(format!("/tree/{n}/inner")), parents: true, mode: None },
            Op::Symlink { target: "/list".to_owned(), path: path(format!("/tree/{n}/inner/link")) },
            Op::Create { path: path(format!("/tree/{n}/.hidden")), if_exists: IfExists::Refuse, mode: None },
        ]
    };
    client.run((0..FOLDERS).flat_map(folder).collect()).await.unwrap();

    let copy = "replace = true\nmap.command = 'pactfs cp -r /tree $PACTFS_OUT/tree'";
    for (name, input) in [("folder", "/tree"), ("glob", "/tree/*/inn*/link"), ("deep", "/tree/**/link")] {
        let spec = rig.spec(name, input, copy);
        // The second run only checks that the output is up to date, and the third that it is not among the input.
        for flags in ["", "", "--again"] {
            let calls = calls_during(&rig, &client, &format!("pactfs job run {flags} {spec}")).await;
            assert!(calls < FOLDERS as u64 / 3, "{name} {flags}: {calls} calls");
        }
        assert_eq!(rig.sh(&format!("pactfs ls /out/{name}/tree | wc -l")).trim(), FOLDERS.to_string());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_short_task_costs_the_scheduler_one_message_each_way() {
    const TASKS: u64 = 400;
    let rig = Rig::new(2, 2);
    rig.put("/lines", String::from_iter((0..TASKS).map(|n| format!("{n}\n"))));
    let before = worker_messages(&rig).await;
    rig.run(
        "job",
        "/lines",
        "format = 'each-line'\nduplicates = false\n[map]\ncommand = 'cat'\n[reduce]\ncommand = 'cat'\ntasks = 1",
    );
    let after = worker_messages(&rig).await;
    assert_eq!(rig.output("job").lines().count() as u64, TASKS);
    let (received, heartbeats) = (after.received - before.received, after.heartbeats - before.heartbeats);
    assert!(received <= TASKS * 6 / 5, "{before:?} {after:?}");
    assert!(after.sent - before.sent <= TASKS * 6 / 5 + heartbeats, "{before:?} {after:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_worker_and_its_scheduler_exchange_few_messages() {
    let (rig, began) = (Rig::new(1, 2), std::time::Instant::now());
    let before = worker_messages(&rig).await;
    let mut after = before;
    while after.heartbeats < before.heartbeats + 10 {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        after = worker_messages(&rig).await;
    }
    // A slow machine only lowers the rate.
    let total = |it: WorkerMessages| it.received + it.heartbeats + it.sent;
    assert!((total(after) - total(before)) as f64 <= 5.0 * began.elapsed().as_secs_f64() + 3.0, "{before:?} {after:?}");
}
