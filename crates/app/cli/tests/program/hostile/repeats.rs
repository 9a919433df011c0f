//! Requests that are put again, as a client does when an answer is lost.

use pactfs_job_api::JobState;
use pactfs_job_api::protocol::{self as jobs, Scheduling};

use super::*;

/// If it were told of the new holder, the client would go on to cancel that too.
#[tokio::test]
async fn a_repeated_cancellation_is_answered_for_the_job_that_it_ended() {
    let target = Target::with_jobs();
    target.cluster.put("/in", b"x\n");
    let spec =
        "name = 'j'\ninput = ['/in']\noutput = '/out'\nkeep_going = true\nmax_attempts = 1\nmap.command = 'false'";
    std::fs::write(target.cluster.scratch().join("j.toml"), spec).unwrap();
    target.cluster.sh("pactfs user add eve --out eve.toml");
    let eve = |words: &str| target.cluster.try_sh(&format!("pactfs --cluster eve.toml job {words}"));
    let scheduler = target.channel::<Scheduling>(&target.peer(Role::User, "eve").network, "sched1");
    let cancel = async |holder| loop {
        let job = jobs::WhichJob { user: None, name: "j".to_owned() };
        match scheduler.call(&jobs::Request::Cancel { job, holder }, 5 * LONG).await.unwrap() {
            Ok(jobs::Response::Job(status)) => return Ok((status.id, status.state)),
            Err(jobs::Refusal::HeldBy(job)) => return Err(job),
            Err(jobs::Refusal::Standby | jobs::Refusal::Deposed) => tokio::time::sleep(LONG / 100).await,
            other => panic!("{other:?}"),
        }
    };
    eve("run j.toml");
    for is_resumed in [false, true] {
        if is_resumed {
            eve("resume j");
        }
        let holder = cancel(None).await.err();
        let first = cancel(holder).await;
        assert!(matches!(first, Ok((_, JobState::Cancelled))), "{first:?}");
        eve("run j.toml");
        assert_eq!(cancel(holder).await, first);
    }
}
