//! One user taking what all of them need: a worker's threads and its connection, the sequencer, or the scheduler's places for jobs.

use std::io::{IoSlice, Write};
use std::mem::MaybeUninit;
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::mpsc;

use futures::stream::{FuturesUnordered, StreamExt};
use pactfs_client::Client;
use pactfs_job_api::protocol::{self as jobs, Scheduling};
use pactfs_types::ErrorKind;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;

/// The refusal would quote it, each byte as five, and a frame that is too large ends a worker's only connection.
#[tokio::test]
async fn a_huge_name_of_a_snapshot_is_refused_in_few_words() {
    let target = Target::new();
    let request = Request::Query { as_user: None, at: Some("\u{1}".repeat(14 << 20)), steps: vec![] };
    let answer = target.peer(Role::User, "eve").coordinator.call(&request, LONG).await.unwrap();
    assert!(matches!(answer, Err(Refusal::Failed(it)) if it.kind == ErrorKind::Invalid && it.message.len() < 100));
}

#[tokio::test]
async fn submissions_that_arrive_together_do_not_pass_the_limit_on_a_users_jobs() {
    let target = Target::with_jobs();
    target.cluster.put("/in", b"x\n");
    let eve = target.peer(Role::User, "eve");
    let scheduler = &target.channel::<Scheduling>(&eve.network, "sched1");
    let submit = async |nth: u64| {
        let spec = format!("name = 'j{nth}'\ninput = ['/in']\noutput = '/out{nth}'\nmap.command = 'sleep 3000'");
        let request = jobs::Request::Submit { spec, nonce: nth + 1, again: false, holder: None, fence: None };
        loop {
            match scheduler.call(&request, 5 * LONG).await.unwrap() {
                Ok(_) => return true,
                Err(jobs::Refusal::Failed(error)) if error.kind == ErrorKind::Denied => return false,
                Err(jobs::Refusal::Mistake(mistake)) => panic!("{mistake:?}"),
                Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
    };
    let accepted = futures::future::join_all((0..1200).map(submit)).await.into_iter().filter(|&it| it).count();
    assert!((1..=1000).contains(&accepted), "{accepted} were accepted");
}

/// Comes back when it is told to, as clients do. A request that has waited too long for its turn has not been begun.
async fn until_admitted<T>(ask: impl AsyncFn() -> Result<T, Refusal>) -> Result<T, Refusal> {
    loop {
        match ask().await {
            Err(Refusal::Busy(why)) if why.contains("overloaded") => {}
            answer => return answer,
        }
    }
}

/// Each of eve's commits names bytes that she has not stored. It is refused only after the sequencer has scanned 200,000 extents.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn others_commits_pass_a_users_queue_of_long_ones() {
    let target = Target::new();
    let eve = target.peer(Role::User, "eve");
    for round in 0..4 {
        let txn = eve.begin().await;
        let receipts = eve.store(&eve.ticket(txn).await, b"x").await;
        let pieces = vec![Piece { block_index: 0, offset: 0, bytes: 1 }];
        let write = |nth: u64| Op::Write { path: path("/f"), at: WriteAt::Offset(nth << 13), pieces: pieces.clone() };
        let create = Op::Create { path: path("/f"), if_exists: IfExists::Keep, mode: None };
        let step = [create].into_iter().chain((round * 52_000..(round + 1) * 52_000).map(write)).collect();
        eve.commit(txn, step, receipts).await.unwrap();
    }
    let session = eve.open_session().await;
    let mut prepared = Vec::new();
    for txn in (0..1000).map(|seq| TxnId { session, seq }) {
        prepared.push((txn, eve.store(&eve.ticket(txn).await, b"x").await));
        // This keeps her session.
        eve.ask(bare_renewal(session, vec![])).await.unwrap();
    }
    let pieces = vec![Piece { block_index: 0, offset: 0, bytes: 64 << 20 }; 32];
    let overwrite = Op::Write { path: path("/f"), at: WriteAt::Offset(0), pieces };
    let commit = async |(txn, receipts): (TxnId, Vec<_>)| {
        until_admitted(async || eve.commit(txn, vec![overwrite.clone()], receipts.clone()).await).await
    };
    let mut overwrites = FuturesUnordered::from_iter(prepared.into_iter().map(commit));
    let first = overwrites.next().await.unwrap();
    assert!(matches!(&first, Err(Refusal::Failed(it)) if it.message.contains("past the end of block")), "{first:?}");

    let ada = target.peer(Role::User, "ada");
    let mkdir = vec![Op::Mkdir { path: path("/adas"), parents: false, mode: None }];
    let mut adas = std::pin::pin!(async {
        let session = ada.open_session().await;
        ada.commit(TxnId { session, seq: 0 }, mkdir, vec![]).await.unwrap()
    });
    loop {
        tokio::select! {
            biased;
            _ = &mut adas => break,
            _ = overwrites.next() => assert!(overwrites.len() > 900, "ada has waited for a hundred of them"),
        }
    }
}

/// Each of eve's requests is of a few bytes, and has the sequencer go through all her edits for the receipts that they lack.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeats_of_commits_that_lack_receipts_do_not_fill_the_sequencers_queue() {
    const OPEN: usize = 100;
    let target = Target::new();
    let (ada, eve) = (target.peer(Role::User, "ada"), target.peer(Role::User, "eve"));
    let session = eve.open_session().await;
    let mut grants = Vec::new();
    for seq in 0..OPEN as u64 {
        let pieces = Vec::from_iter((0..30_000).map(|block_index| Piece { block_index, offset: 0, bytes: 1 }));
        let create = Op::Create { path: path("/f"), if_exists: IfExists::Keep, mode: None };
        let step = vec![create, Op::Write { path: path("/f"), at: WriteAt::End, pieces }];
        let answer = eve.commit(TxnId { session, seq }, step, vec![]).await;
        let Ok(Executed::NeedCopies { grant, .. }) = answer else { panic!("{answer:?}") };
        grants.push(grant);
        // This keeps her session.
        eve.ask(bare_renewal(session, vec![])).await.unwrap();
    }
    // One that has waited 2 s behind the others is put off, and is sent again as a client would send it.
    let repeat = async |execute: Execute| loop {
        match until_admitted(async || eve.ask(Request::Execute(execute.clone())).await).await {
            Ok(Response::Executed(Executed::PutOff)) => {}
            answer => return answer,
        }
    };
    let mut repeats = FuturesUnordered::from_iter(grants.into_iter().map(|grant| {
        let first = first_request(grant.claim.txn, vec![]);
        repeat(Execute { start: Start::Granted(grant), number: 1, commit: true, ..first })
    }));
    let mut longest = 0;
    let watching = async {
        loop {
            let Ok(Response::Status(status)) = ada.ask(Request::Status).await else { panic!("no status") };
            longest = longest.max(status.batching.queued_changes);
        }
    };
    let repeating = async {
        while let Some(answer) = repeats.next().await {
            assert!(matches!(answer, Ok(Response::Executed(Executed::NeedCopies { .. }))), "{answer:?}");
            eve.ask(bare_renewal(session, vec![])).await.unwrap();
        }
    };
    tokio::select! {
        () = watching => {}
        () = repeating => {}
    }
    assert!(longest < OPEN as u64 / 4, "{longest} changes were queued");
}

/// Passes a socket whose last close waits for as long as `deaf` is open, and keeps no descriptor of it.
pub fn pass_lingering(socket: &Path, deaf: &TcpListener) -> UnixStream {
    let mut full = TcpStream::connect(deaf.local_addr().unwrap()).unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(&[0; 1 << 16]).is_ok() {}
    rustix::net::sockopt::set_socket_linger(&full, Some(10 * LONG)).unwrap();
    let (line, passed) = (UnixStream::connect(socket).unwrap(), [full.as_fd()]);
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut ancillary = SendAncillaryBuffer::new(&mut space);
    assert!(ancillary.push(SendAncillaryMessage::ScmRights(&passed)));
    rustix::net::sendmsg(&line, &[IoSlice::new(b"x")], &mut ancillary, SendFlags::empty()).unwrap();
    line
}

/// The owner runs on this test's one thread, and so only while the test waits.
#[tokio::test]
async fn a_socket_that_a_participant_passes_does_not_hold_up_the_owner() {
    let target = Target::new();
    let client = Client::connect(&target.cluster.client_config().unwrap(), Default::default()).unwrap();
    let (socket, deaf) = (target.cluster.scratch().join("txn"), Arc::new(TcpListener::bind("127.0.0.1:0").unwrap()));
    let ((finished, finishing), hung_up) = (mpsc::channel::<()>(), deaf.clone());
    let watchdog = std::thread::spawn(move || {
        let is_held_up = finishing.recv_timeout(LONG) == Err(mpsc::RecvTimeoutError::Timeout);
        rustix::net::shutdown(&hung_up, rustix::net::Shutdown::Both).unwrap();
        is_held_up
    });

    let sharing = client.begin().await.unwrap().share(&socket).unwrap();
    let _accepted = pass_lingering(&socket, &deaf);
    let mut honest = tokio::net::UnixStream::connect(&socket).await.unwrap();
    let describe = [[pactfs_client::JOIN_VERSION, 2, 0].map(u32::to_le_bytes).as_flattened(), &[0, 0]].concat();
    for _ in 0..2 {
        honest.write_all(&describe).await.unwrap();
        assert_ne!(honest.read(&mut [0; 1024]).await.unwrap(), 0);
    }
    let _never_accepted = pass_lingering(&socket, &deaf);
    drop(sharing);
    client.begin().await.unwrap().mkdir(&path("/later")).await.unwrap();
    drop(finished);
    assert!(!watchdog.join().unwrap(), "the owner's thread was held up");
}
