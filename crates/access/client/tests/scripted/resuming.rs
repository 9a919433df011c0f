use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use pactfs_client::Options;
use pactfs_types::ErrorKind;

use crate::path;
use crate::stage::{Stage, patient};

#[tokio::test]
async fn a_replay_has_the_failed_reads_and_the_calls_that_nobody_waited_for() {
    let stage = Stage::new("", patient());
    let txn = stage.client.begin().await.unwrap();
    assert!(!txn.exists(&path("/lock")).await.unwrap());
    assert!(txn.mkdir(&path("/abandoned")).now_or_never().is_none());
    txn.mkdir(&path("/a")).await.unwrap();

    let before = std::mem::take(&mut stage.world().executed);
    stage.world().next_numbers.clear();
    txn.commit().await.unwrap();
    let mut replayed = std::mem::take(&mut stage.world().executed);
    assert!(replayed.pop().unwrap().commit);
    assert_eq!(before.iter().map(|request| request.steps.len()).sum::<usize>(), 3);
    assert!(replayed.iter().map(|it| (it.number, &it.steps)).eq(before.iter().map(|it| (it.number, &it.steps))));
}

#[tokio::test]
async fn a_replay_skips_ahead_when_it_returns_to_a_coordinator_that_has_more_of_it() {
    let stage = Stage::new("", patient());
    let txn = stage.client.begin().await.unwrap();
    for nth in 0..5 {
        assert!(!txn.exists(&path(&format!("/{nth}"))).await.unwrap());
    }
    stage.world().executed.clear();
    stage.world().deposed_asks_from = Some(1);
    txn.mkdir(&path("/a")).await.unwrap();
    assert!(stage.world().executed.iter().map(|request| request.number).eq([4, 5]));
}

#[tokio::test]
async fn concurrent_callers_share_a_request_and_each_gets_its_own_answer() {
    let stage = Stage::new("", patient());
    let txn = stage.client.begin().await.unwrap();
    let paths: Vec<_> = (0..20).map(|nth| path(&format!("/{nth}"))).collect();
    for (path, answer) in paths.iter().zip(join_all(paths.iter().map(|path| txn.stat(path))).await) {
        assert_eq!(answer.unwrap_err().message, path.as_str());
    }
    assert_eq!(stage.world().executed.len(), 1);
}

#[tokio::test]
async fn only_an_unanswered_commit_is_unknown() {
    let stage = Stage::new("", Options { timeout: Duration::from_secs(2), ..patient() });
    let (committing, working) = (stage.client.begin().await.unwrap(), stage.client.begin().await.unwrap());
    stage.world().mute = true;
    let folder = path("/a");
    let (commit, work) = tokio::join!(committing.commit(), working.mkdir(&folder));

    let error = commit.unwrap_err();
    assert!(error.kind == ErrorKind::Unknown && error.message.contains(&committing.id().to_string()), "{error}");
    assert_eq!(work.unwrap_err().kind, ErrorKind::Unavailable);
    stage.world().mute = false;
    assert_eq!(working.commit().await.unwrap_err().kind, ErrorKind::Unavailable);
}

#[tokio::test]
async fn a_request_may_outwait_its_timeout_only_while_others_are_answered() {
    let (timeout, renew_every) = (Duration::from_secs(2), Duration::from_millis(100));
    let stage = Stage::new("", Options { timeout, renew_every, overload_stretch: 10_000, ..patient() });
    let (txn, folder) = (stage.client.begin().await.unwrap(), path("/a"));
    stage.world().swamped = true;
    let recover = async {
        tokio::time::sleep(timeout * 3 / 2).await;
        stage.world().swamped = false;
    };
    tokio::join!(txn.mkdir(&folder), recover).0.unwrap();

    stage.world().mute = true;
    assert_eq!(txn.mkdir(&folder).await.unwrap_err().kind, ErrorKind::Unavailable);
}

#[tokio::test]
async fn dropping_a_transaction_aborts_it_unless_its_commit_has_begun() {
    let stage = Stage::new("", patient());
    let (dropped, committing) = (stage.client.begin_now().await.unwrap(), stage.client.begin_now().await.unwrap());
    let id = dropped.id();
    assert!(committing.commit().now_or_never().is_none());
    drop((committing, dropped));
    stage.until(|world| !world.aborted.is_empty() && world.executed.iter().any(|request| request.commit)).await;
    assert!(stage.world().aborted.iter().eq([&id]));
}
