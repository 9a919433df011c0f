//! A client chooses its transactions' numbers, and with them the rows that the coordinator's ledger gets.

use std::time::Instant;

use futures::future::try_join_all;
use pactfs_types::Reign;
use pactfs_types::coordinator::{Held, Renewal};

use super::*;

/// The most that a renewal may list.
const LISTED: u64 = 80_000;

fn renewal(session: SessionId, next_seq: u64, open: impl Iterator<Item = u64>) -> Request {
    Request::Renew(Renewal {
        session,
        reign: Reign(0),
        next_seq,
        open: open.map(|seq| (seq, Held::Nothing)).collect(),
        warrants: Vec::new(),
        watched: Vec::new(),
    })
}

/// Lists transactions that were never begun, and so far apart that each needs a row of its own when it ends.
fn listing(session: SessionId) -> Request {
    renewal(session, LISTED * 64, (0..LISTED).map(|nth| nth * 64))
}

fn ending(session: SessionId) -> Request {
    renewal(session, LISTED * 64, 0..0)
}

/// A renewal of a few bytes ends all that its session has listed, while everybody's commits wait.
#[tokio::test]
async fn a_user_cannot_store_up_work_for_the_sequencer_in_many_sessions() {
    let target = Target::new();
    let (ada, eve) = (target.peer(Role::User, "ada"), target.peer(Role::User, "eve"));
    let first = eve.open_session().await;
    eve.ask(listing(first)).await.unwrap();
    let second = eve.open_session().await;
    let answer = eve.ask(listing(second)).await;
    assert!(matches!(answer, Err(Refusal::Busy(_))), "{answer:?}");

    eve.ask(listing(first)).await.unwrap();
    eve.ask(ending(first)).await.unwrap();
    let third = eve.open_session().await;
    eve.ask(listing(third)).await.unwrap();
    eve.ask(Request::CloseSession { session: third }).await.unwrap();
    eve.ask(listing(eve.open_session().await)).await.unwrap();
    ada.ask(listing(ada.open_session().await)).await.unwrap();
    target.assert_unharmed();
}

/// Follows the coordinator, and outwaits whatever else makes it busy.
struct Flooder(Vec<Channel<CoordinatorProtocol>>);

#[derive(Debug)]
struct HeldBack;

impl Flooder {
    fn new(target: &Target) -> Self {
        let network = target.peer(Role::User, "eve").network;
        Self(["nn1", "nn2", "nn3"].map(|name| target.channel(&network, name)).into())
    }

    async fn ask(&self, request: Request) -> Result<Option<Response>, HeldBack> {
        let began = Instant::now();
        loop {
            for namenode in &self.0 {
                match namenode.call(&request, LONG).await {
                    Ok(Err(Refusal::Busy(why))) if why.contains("nearly full") => return Err(HeldBack),
                    Ok(Ok(response)) => return Ok(Some(response)),
                    Ok(Err(Refusal::Failed(_))) => return Ok(None),
                    other => assert!(began.elapsed() < LONG, "nothing commits any more: {other:?}"),
                }
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    async fn open_session(&self) -> Result<SessionId, HeldBack> {
        match self.ask(Request::OpenSession { as_user: None, first: None, host: None }).await? {
            Some(Response::Session { id, .. }) => Ok(id),
            other => panic!("{other:?}"),
        }
    }
}

async fn until_held_back(what: &str, rounds_max: u32, round: impl AsyncFn() -> Result<(), HeldBack>) {
    for _ in 0..rounds_max {
        if round().await.is_err() {
            return;
        }
    }
    panic!("nothing stops her {what}");
}

/// Takes the namenodes' small filesystems away again.
struct Cramped(Target);

impl Drop for Cramped {
    fn drop(&mut self) {
        self.0.cluster.try_sh("pactfs cluster down --dir cluster; umount --lazy cluster/nn{1,2,3}");
    }
}

#[tokio::test]
async fn outcomes_cannot_fill_the_disks_so_far_that_another_cannot_remove() {
    // SAFETY: it changes only which mounts this thread, and what it starts, sees.
    if unsafe { libc::unshare(libc::CLONE_NEWNS) } != 0 {
        return crate::support::skip("mounting small filesystems needs root");
    }
    let Cramped(target) = &Cramped(Target { cluster: Cluster::stopped(small()), coordinator: "nn1".into() });
    target.cluster.sh("mount --make-rprivate /
        for disk in cluster/nn{1,2,3}; do mkdir -p $disk; mount -t tmpfs -o size=48m,mode=700 small $disk; done");
    target.cluster.up().unwrap();
    target.cluster.add_user("ada", "lab");
    target.cluster.sh("echo x | pactfs --cluster ada.toml put - /adas");

    let eve = Flooder::new(target);
    // By renewals, then by aborts, and then by sessions alone, each until she is held back.
    let renewals = async || {
        let session = eve.open_session().await?;
        eve.ask(listing(session)).await?;
        let ended = eve.ask(ending(session)).await;
        eve.ask(Request::CloseSession { session }).await.and(ended).map(drop)
    };
    let aborts = async || {
        let session = eve.open_session().await?;
        try_join_all((0..500).map(|nth| eve.ask(Request::Abort { txn: TxnId { session, seq: nth * 64 } }))).await?;
        eve.ask(Request::CloseSession { session }).await.map(drop)
    };
    let open_and_close = async |_| eve.ask(Request::CloseSession { session: eve.open_session().await? }).await;
    until_held_back("renewals", 150, renewals).await;
    until_held_back("aborts", 10_000, aborts).await;
    until_held_back("sessions", 10_000, async || try_join_all((0..500).map(open_and_close)).await.map(drop)).await;
    target.cluster.sh("pactfs --cluster ada.toml rm /adas");
    assert!(target.cluster.ps().iter().all(|node| node.pid.is_some()));
}
