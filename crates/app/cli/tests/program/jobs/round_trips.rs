//! What a job costs in messages. A large cluster is limited by those that its scheduler and its coordinator can take.

use pactfs_job_api::{JobClient, WorkerMessages};

use super::rig::Rig;

async fn worker_messages(rig: &Rig) -> WorkerMessages {
    let jobs = JobClient::connect(&rig.client_config().unwrap(), std::time::Duration::from_secs(60)).unwrap();
    jobs.scheduler_status().await.unwrap().messages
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
