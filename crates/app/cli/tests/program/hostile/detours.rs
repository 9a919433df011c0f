//! Other ways to the costs that [`super::crowding`] tries.

use std::fs;
use std::net::TcpListener;

use futures::future::join_all;
use pactfs_client::Client;
use pactfs_host::Frame;
use pactfs_job_api::protocol::{self as jobs, Scheduling};
use pactfs_types::coordinator::{Renewal, SIDE_READ_BYTES_MAX, Watch};
use pactfs_types::op::{Removal, StepResult};
use pactfs_types::{ErrorKind, Formats, Reign};
use tokio::io::AsyncReadExt;

use super::crowding::pass_lingering;
use super::*;

/// A transaction's first request, which leaves it open.
async fn run(peer: &Peer<'_>, txn: TxnId, steps: Vec<Step>) -> Vec<StepResult> {
    let execute = first_request(txn, steps);
    match peer.coordinator.call(&Request::Execute(execute), LONG).await.expect("it is answered") {
        Ok(Response::Executed(Executed::Open { results, .. })) => results,
        other => panic!("{other:?}"),
    }
}

/// The sequencer confirms each doomed transaction, and for that scans all the extents that it has read.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn others_commits_pass_a_users_questions_about_long_transactions() {
    const PIECES: u64 = 32_000;
    const GAP: u64 = 8 << 10;
    const OPEN: u64 = 400;
    let target = Target::new();
    let (ada, eve) = (target.peer(Role::User, "ada"), target.peer(Role::User, "eve"));
    let write = async |places: std::ops::Range<u64>| {
        let txn = eve.begin().await;
        let receipts = eve.store(&eve.ticket(txn).await, b"x").await;
        let pieces = vec![Piece { block_index: 0, offset: 0, bytes: 1 }];
        let write = |nth: u64| Op::Write { path: path("/f"), at: WriteAt::Offset(nth * GAP), pieces: pieces.clone() };
        let create = Op::Create { path: path("/f"), if_exists: IfExists::Keep, mode: None };
        eve.commit(txn, [create].into_iter().chain(places.map(write)).collect(), receipts).await.unwrap();
    };
    write(0..PIECES).await;
    let session = eve.open_session().await;
    let read = |offset| Op::HasRead {
        path: path("/f"),
        ranges: std::iter::once(offset..offset + SIDE_READ_BYTES_MAX).collect(),
    };
    for seq in 0..OPEN {
        let all = (0..PIECES * GAP).step_by(SIDE_READ_BYTES_MAX as usize).map(read);
        run(&eve, TxnId { session, seq }, vec![all.collect()]).await.remove(0).unwrap();
    }
    write(PIECES - 1..PIECES).await;

    let confirmed = async || {
        // This keeps her session.
        eve.ask(bare_renewal(session, vec![])).await.unwrap();
        let Ok(Response::Status(status)) = ada.ask(Request::Status).await else { panic!("no status") };
        status.commits.expect("it is still the coordinator").conflicts
    };
    let adas = async {
        while confirmed().await == 0 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let mkdir = vec![Op::Mkdir { path: path("/adas"), parents: false, mode: None }];
        ada.commit(ada.begin().await, mkdir, vec![]).await.unwrap();
        confirmed().await
    };
    eve.ask(bare_renewal(session, (0..OPEN).map(|seq| (seq, Watch::WillWrite)).collect())).await.unwrap();
    let passed = adas.await;
    assert!(passed < OPEN, "ada has waited for all of them");
}

/// An answer that outgrows a frame ends the connection, which on a worker is every task's.
#[tokio::test]
async fn refusals_of_changes_fit_in_a_frame() {
    let target = Target::new();
    let eve = target.peer(Role::User, "eve");
    let deep = format!("/top{}", format!("/{}", "x".repeat(255)).repeat(15));
    let change = pactfs_types::op::AttributeChange { mode: Some(0o500), ..Default::default() };
    let close = Op::SetAttributes { path: path(&deep), change };
    let mkdir = Op::Mkdir { path: path(&format!("{deep}/kept")), parents: true, mode: None };
    eve.commit(eve.begin().await, vec![mkdir, close], vec![]).await.unwrap();

    let remove = vec![Op::Remove { path: path("/top"), what: Removal::Tree }];
    let results = run(&eve, eve.begin().await, vec![remove; 20_000]).await;
    assert!(results.iter().all(|result| result.as_ref().is_err_and(|error| error.kind == ErrorKind::Denied)));
    assert!(results[0].as_ref().unwrap_err().message.contains(&deep));
    // The audit log cannot hold them all either, and accounts for every one.
    let log = crate::audit::audited(&target.cluster, "--user eve", &["outcome", "action", "reason"]);
    let listed = log.iter().filter(|line| line.starts_with("refused remove ")).count();
    let rest = format!("refused request {} more operations of the same request were refused", 20_000 - listed);
    assert!(listed > 1000 && log.contains(&rest), "{listed} are listed, and then {:.200?}", log.last());

    let name = format!(".job-{}", "x".repeat(40 << 20));
    let results = run(&eve, eve.begin().await, vec![vec![Op::CreateSnapshot { name }]]).await;
    assert!(results[0].as_ref().unwrap_err().message.len() < 100);
}

#[tokio::test]
async fn a_huge_spec_or_name_of_a_job_is_not_multiplied() {
    let target = Target::with_jobs();
    let scheduler = target.channel::<Scheduling>(&target.peer(Role::User, "eve").network, "sched1");
    let request =
        jobs::Request::Submit { spec: "\n".repeat(60 << 20), nonce: 1, again: false, holder: None, fence: None };
    while !matches!(scheduler.call(&request, LONG).await.unwrap(), Err(jobs::Refusal::Mistake(_))) {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let job = jobs::WhichJob { user: None, name: "\u{1}".repeat(60 << 20) };
    scheduler
        .call(&jobs::Request::Cancel { job, holder: None, fence: None }, LONG)
        .await
        .expect("it is answered")
        .unwrap_err();
    let status = format!("/proc/{}/status", target.cluster.node("sched1").unwrap().pid.unwrap());
    let peak_kib: u64 = target.cluster.sh(&format!("awk '/VmHWM/ {{print $2}}' {status}")).trim().parse().unwrap();
    assert!(peak_kib < 8 * (60 << 10), "{peak_kib} KiB");
}

/// The sockets would linger for as long as the test lasts.
#[tokio::test]
async fn the_threads_that_discard_lingering_sockets_end() {
    let target = Target::new();
    let client = Client::connect(&target.cluster.client_config().unwrap(), Default::default()).unwrap();
    let (socket, deaf) = (target.cluster.scratch().join("txn"), TcpListener::bind("127.0.0.1:0").unwrap());
    let _sharing = client.begin().await.unwrap().share(&socket).unwrap();
    for _ in 0..10 {
        let line = pass_lingering(&socket, &deaf);
        line.set_nonblocking(true).unwrap();
        let mut line = tokio::net::UnixStream::from_std(line).unwrap();
        // The owner cannot finish hanging up until that thread has.
        _ = tokio::time::timeout(LONG, line.read_u8()).await.expect("a thread still has the socket");
    }
    crate::support::eventually("they have ended", || {
        let mut threads = fs::read_dir("/proc/self/task").unwrap().flatten();
        !threads.any(|thread| fs::read(thread.path().join("comm")).is_ok_and(|name| name == b"discard\n"))
    });
}

/// Each waits in the sequencer's queue, in case the session is just ending. When that is full, nobody can commit.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn requests_about_no_session_do_not_fill_the_sequencers_queue() {
    const CALLS: u64 = 8000;
    let target = Target::new();
    let (ada, eve) = (target.peer(Role::User, "ada"), target.peer(Role::User, "eve"));
    let addr = target.cluster.node(&target.coordinator).unwrap().addr;
    let (session, txn) = (SessionId(1), TxnId { session: SessionId(1), seq: 0 });
    let renewal =
        Renewal { session, reign: Reign(0), next_seq: 0, open: vec![], warrants: Vec::new(), watched: Vec::new() };
    let execute = first_request(txn, vec![]);
    let allocate = Request::Allocate {
        txn,
        first: 0,
        count: 1,
        copies: 2,
        near: None,
        avoid: vec![],
        stored_bytes: 0,
        is_large: false,
        warrant: None,
        token: None,
    };
    for request in [Request::CloseSession { session }, Request::Renew(renewal), Request::Execute(execute), allocate] {
        let head = Formats::KNOWN.newest.encode(&request);
        let flood = async |_| {
            let mut line = eve.network.connect(&addr).await.unwrap();
            (1..=CALLS).for_each(|call| line.sender.send(Frame { call, head: head.clone(), body: Bytes::new() }));
            for _ in 0..CALLS {
                line.receiver.receive().await.unwrap();
            }
        };
        let watching = async {
            loop {
                let Ok(Response::Status(status)) = ada.ask(Request::Status).await else { panic!("no status") };
                assert!(status.batching.queued_changes < 6000, "{} of {request:?}", status.batching.queued_changes);
            }
        };
        tokio::select! {
            _ = join_all((0..16).map(flood)) => {}
            () = watching => {}
        }
    }
    target.assert_unharmed();
}
