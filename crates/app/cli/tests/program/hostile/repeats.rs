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
        match scheduler.call(&jobs::Request::Cancel { job, holder, fence: None }, 5 * LONG).await.unwrap() {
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

#[tokio::test]
async fn a_repeated_commit_that_a_quota_refused_is_not_called_a_conflict() {
    let target = Target::new();
    target
        .cluster
        .sh("pactfs user add eve --out eve.toml; pactfs quota set --user eve --bytes 1; seq 9 | pactfs put - /f");
    let eve = target.peer(Role::User, "eve");
    let txn = eve.begin().await;
    for _ in 0..2 {
        let copy = Op::Clone { from: "/f".parse().unwrap(), to: "/g".parse().unwrap(), recursive: false };
        let answer = format!("{:?}", eve.commit(txn, vec![copy], Vec::new()).await);
        assert!(answer.contains("NoSpace") && answer.contains("quota"), "{answer}");
    }
}

/// As a large `put` sends them, which could not read its pipe again.
#[tokio::test]
async fn the_coordinator_runs_a_commit_again_though_its_receipts_came_ahead() {
    let target = Target::new();
    target.cluster.sh("pactfs user add eve --out eve.toml");
    let eve = target.peer(Role::User, "eve");
    for has_read in [false, true] {
        let txn = eve.begin().await;
        let receipts = eve.store(&eve.ticket(txn).await, b"mine").await;
        let reads = Vec::from_iter(has_read.then(|| vec![Op::ReadXattrs { path: path("/f") }]));
        let opened = eve.ask(Request::Execute(Execute { receipts, ..first_request(txn, reads) })).await;
        let Ok(Response::Executed(Executed::Open { grant, .. })) = opened else { panic!("{opened:?}") };
        target.cluster.sh("export PACTFS_CLUSTER=eve.toml; printf them | pactfs put - /new; pactfs mv /new /f");
        let last = first_request(txn, vec![write_first_block("/f", 4)]);
        _ = eve.ask(Request::Execute(Execute { start: Start::Granted(grant), number: 1, commit: true, ..last })).await;
        assert_eq!(target.cluster.sh("pactfs cat /f"), if has_read { "them" } else { "mine" });
    }
}
