//! The coordinator's service under limits that are small enough to reach.

mod backpressure;
mod rights;
mod room;
mod tokens;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use pactfs_host::{Disk, Host, LocalDisk, Network};
use pactfs_namenode::{Config, Namenode, PeerSide, VitalSide};
use pactfs_net::{Authority, CoordinatorLink, LinkError, TlsNetwork};
use pactfs_store::Store;
use pactfs_types::config::{Layout, NamenodeAddress, Roster};
use pactfs_types::coordinator::{Execute, Executed, FileLease, Outcome, Renewal, Request, Response, Standing, Start};
use pactfs_types::delegation::{Delegation, Warrant};
use pactfs_types::op::{Answer, AttributeChange, Detail, IfExists, Op, Step};
use pactfs_types::ticket::Key;
use pactfs_types::{Error, ErrorKind, FsPath, Identity, InodeId, Reign, Role, SessionId, TxnId, User};
use tempfile::TempDir;

struct Namenodes {
    authority: Authority,
    roster: Roster,
    _running: Vec<Namenode>,
    _folder: TempDir,
}

fn network(authority: &Authority, role: Role, name: &str) -> Arc<dyn Network> {
    Arc::new(TlsNetwork::new(&authority.issue(&Identity::new(role, name)).unwrap()).unwrap())
}

impl Namenodes {
    fn start(adjust: impl Fn(&mut Config)) -> Self {
        Self::start_on(|disk| Arc::new(disk), Store::in_memory, adjust)
    }

    fn start_on(
        wrap: impl Fn(LocalDisk) -> Arc<dyn Disk>,
        store: impl Fn() -> Store,
        adjust: impl Fn(&mut Config),
    ) -> Self {
        let (authority, folder, mut roster) =
            (Authority::generate().unwrap(), TempDir::new().unwrap(), Roster::default());
        let sockets = ["nn1", "nn2"].map(|name| {
            let network = network(&authority, Role::Namenode, name);
            let [clients, peers] = [(); 2].map(|()| network.listen("127.0.0.1:0").unwrap());
            roster.namenodes.push(NamenodeAddress {
                name: name.parse().unwrap(),
                addr: clients.addr(),
                peer_addr: peers.addr(),
            });
            (
                name,
                clients,
                PeerSide {
                    host: Host::current(),
                    clients_network: network.clone(),
                    network,
                    listener: peers,
                    revocations: Default::default(),
                },
            )
        });
        let running = sockets.map(|(name, clients, peers)| {
            let mut config = Config::new(roster.clone(), Key([1; 32]), Layout::default());
            // These tests neither renew sessions nor expect a failover, however busy the machine is.
            (config.lease, config.replica.settings.silence) = (Duration::from_secs(600), Duration::from_secs(30));
            config.replica.settings.calm_silence = None;
            adjust(&mut config);
            let disk = wrap(LocalDisk::claim(&folder.path().join(name), name).unwrap());
            let vital = VitalSide { host: Host::current(), listener: None };
            Namenode::start(Host::current(), clients, vital, peers, disk, store(), config).unwrap()
        });
        Self { authority, roster, _running: running.into(), _folder: folder }
    }

    fn link(&self, key: &Identity) -> CoordinatorLink {
        let network: Arc<dyn Network> = Arc::new(TlsNetwork::new(&self.authority.issue(key).unwrap()).unwrap());
        CoordinatorLink::new(&Host::current(), &network, &self.roster)
    }

    async fn session(&self, role: Role, name: &str) -> Session {
        self.session_of(&Identity::new(role, name), None).await.unwrap()
    }

    async fn session_of(&self, key: &Identity, as_user: Option<Delegation>) -> Result<Session, Error> {
        let warrant = if let Some(Delegation::Job(warrant)) = &as_user { Some(warrant.clone().into()) } else { None };
        let token = if let Some(Delegation::Token(token)) = as_user { Some(token) } else { None };
        let unopened = Session { link: self.link(key), id: SessionId(0), warrant, token };
        match unopened.call(Request::OpenSession { as_user, first: None, host: None }).await? {
            Response::Session { id, .. } => Ok(Session { id, ..unopened }),
            other => panic!("{other:?}"),
        }
    }
}

struct Session {
    link: CoordinatorLink,
    id: SessionId,
    warrant: Option<Box<Warrant>>,
    token: Option<pactfs_types::tokens::Token>,
}

impl Session {
    async fn call(&self, request: Request) -> Result<Response, Error> {
        match self.link.call(&request, Host::current().now() + Duration::from_secs(120)).await {
            Ok((_, response)) => Ok(response),
            Err(LinkError::Failed(error)) => Err(error),
            Err(gave_up) => panic!("{gave_up}"),
        }
    }

    async fn ask(&self, request: Request) -> Result<Response, ErrorKind> {
        self.call(request).await.map_err(|error| error.kind)
    }

    fn txn(&self, seq: u64) -> TxnId {
        TxnId { session: self.id, seq }
    }

    async fn begin(&self, seq: u64, step: Step, commit: bool) -> Result<Executed, ErrorKind> {
        self.execute(seq, Start::Fresh, step, commit).await
    }

    /// Sends a transaction's first request or, with a grant, its second.
    async fn execute(&self, seq: u64, start: Start, step: Step, commit: bool) -> Result<Executed, ErrorKind> {
        let (txn, steps, number) = (self.txn(seq), vec![step], matches!(start, Start::Granted(_)).into());
        let execute = Execute {
            txn,
            start,
            number,
            steps,
            receipts: vec![],
            commit,
            waits_for_room: false,
            built_on: None,
            replayed: Vec::new(),
            token: self.token,
            tickets: None,
            warrant: self.warrant.clone(),
        };
        match self.ask(Request::Execute(execute)).await? {
            Response::Executed(executed) => Ok(executed),
            other => panic!("{other:?}"),
        }
    }
}

fn path(text: &str) -> FsPath {
    text.parse().unwrap()
}

fn mkdir(text: &str) -> Op {
    Op::Mkdir { path: path(text), parents: false, mode: None }
}

#[tokio::test]
async fn a_users_open_transactions_are_limited_over_all_sessions() {
    let namenodes = Namenodes::start(|config| config.user_transactions_max = 4);
    let [one, two] = [namenodes.session(Role::User, "ada").await, namenodes.session(Role::User, "ada").await];
    for (session, seq) in [(&one, 0), (&one, 1), (&two, 0), (&two, 1)] {
        session.begin(seq, vec![], false).await.unwrap();
    }
    assert_eq!(one.begin(2, vec![], false).await.unwrap_err(), ErrorKind::Unavailable);
    namenodes.session(Role::User, "bob").await.begin(0, vec![], false).await.unwrap();

    one.ask(Request::Abort { txn: one.txn(0) }).await.unwrap();
    one.begin(3, vec![], false).await.unwrap();
    two.ask(Request::CloseSession { session: two.id }).await.unwrap();
    one.begin(4, vec![], false).await.unwrap();
}

/// A commit that lacked copies is replayed as a request that does not commit, and its snapshot may have gone by then.
#[tokio::test]
async fn a_copy_from_a_snapshot_that_fails_in_a_replay_bars_the_commit() {
    let namenodes = Namenodes::start(|_| ());
    let ada = namenodes.session(Role::User, "ada").await;
    let copy = Op::CloneAt { snapshot: "deleted".into(), from: path("/tree"), to: path("/copy"), recursive: true };
    let Ok(Executed::Open { grant, .. }) = ada.begin(0, vec![copy], false).await else { panic!("it is not open") };
    assert_eq!(ada.execute(0, Start::Granted(grant), vec![], true).await.unwrap_err(), ErrorKind::NotFound);
}

/// A clone of a few bytes makes the coordinator hold megabytes, for as long as its transaction stays open.
#[tokio::test]
async fn so_is_the_memory_that_they_hold() {
    let namenodes = Namenodes::start(|config| {
        (config.transaction_memory_bytes, config.idle_before_eviction) = (8 << 20, Duration::from_secs(6000))
    });
    let ada = namenodes.session(Role::User, "ada").await;
    let tree = [mkdir("/tree")].into_iter().chain((0..1000).map(|n| mkdir(&format!("/tree/{n}"))));
    ada.begin(0, tree.collect(), true).await.unwrap();
    let clone = || vec![Op::Clone { from: path("/tree"), to: path("/copy"), recursive: true }];
    let mut seq = 1;
    while !matches!(ada.begin(seq, clone(), false).await.unwrap(), Executed::PutOff) {
        seq += 1;
        assert!(seq < 20, "nothing stops it");
    }
    assert!(matches!(ada.ask(Request::Outcome { txn: ada.txn(seq) }).await, Ok(Response::Outcome(Outcome::Open))));
    let bob = namenodes.session(Role::User, "bob").await;
    assert!(matches!(bob.begin(0, clone(), false).await, Ok(Executed::Open { .. })));
    assert!(matches!(ada.begin(seq, clone(), false).await, Ok(Executed::PutOff)));
    for earlier in 1..seq {
        ada.ask(Request::Abort { txn: ada.txn(earlier) }).await.unwrap();
    }
    assert!(matches!(ada.begin(seq, clone(), false).await, Ok(Executed::Open { .. })));
    assert!(matches!(ada.begin(seq + 1, clone(), true).await, Ok(Executed::Committed { .. })));
}

/// Each batch has room for one winner, so without turns most of these would lose until they were refused.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transactions_that_keep_losing_on_a_hot_row_each_get_a_turn() {
    contend_for_one_row(Namenodes::start(|_| ()), 100, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_do_those_that_are_too_long_to_run_alone() {
    contend_for_one_row(Namenodes::start(|config| config.turn_max = Duration::from_secs(600)), 40, 300).await;
}

/// Each of `rivals` transactions of one request must commit.
async fn contend_for_one_row(namenodes: Namenodes, rivals: u64, mkdirs: usize) {
    let ada = &namenodes.session(Role::User, "ada").await;
    let mut seen = join_all((0..rivals).map(|seq| async move {
        let write = Op::WriteNote { path: path("/hot"), note: seq.to_string().into() };
        let make = Op::Mkdir { path: path("/hot"), parents: true, mode: None };
        let step = [vec![make; mkdirs], vec![Op::ReadNote { path: path("/hot") }, write]].concat();
        match ada.begin(seq, step, true).await {
            Ok(Executed::Committed { results: Some(mut results), .. }) => {
                Some(results.remove(0).unwrap().remove(mkdirs))
            }
            // The answer to a request that was sent again.
            Ok(Executed::Committed { results: None, .. }) => None,
            other => panic!("{other:?}"),
        }
    }))
    .await;
    seen.retain(Option::is_some);
    let distinct = |nth: usize| matches!(&seen[nth], Some(Answer::Note(_))) && !seen[..nth].contains(&seen[nth]);
    assert!((0..seen.len()).all(distinct), "two read the same note, so one's write was lost");
}

/// A turn here would last ten minutes, which is longer than ada's request waits.
#[tokio::test]
async fn a_reader_earns_no_turn_over_those_who_may_write() {
    let namenodes = Namenodes::start(|config| config.turn_max = Duration::from_secs(600));
    let (ada, eve) = (namenodes.session(Role::User, "ada").await, namenodes.session(Role::User, "eve").await);
    ada.begin(0, vec![mkdir("/results")], true).await.unwrap();
    let list = Op::List { path: path("/results"), after: None, limit: 1, detail: Detail::Names };
    for seq in 0..4u64 {
        let start = seq.checked_sub(1).map_or(Start::Fresh, |lost_seq| Start::Retry { lost_seq });
        let begun = eve.execute(seq, start, vec![list.clone(), mkdir("/eve")], false).await;
        let Ok(Executed::Open { grant, .. }) = begun else { panic!("{begun:?}") };
        ada.begin(seq + 1, vec![mkdir(&format!("/results/{seq}"))], true).await.unwrap();
        assert_eq!(eve.execute(seq, Start::Granted(grant), vec![], true).await.unwrap_err(), ErrorKind::Conflict);
    }
}

/// The first steps run where they arrive, and the rest on a thread of their own.
#[tokio::test]
async fn a_request_that_turns_out_long_runs_each_step_once() {
    let namenodes = Namenodes::start(|_| ());
    let eve = namenodes.session(Role::User, "eve").await;
    let link = Op::Symlink { target: "d/../".repeat(800), path: path("/long") };
    eve.begin(0, vec![mkdir("/d"), link], true).await.unwrap();
    let steps = (0..20).map(|n| vec![mkdir(&format!("/d/{n}")), mkdir(&format!("/long/d/{n}/e"))]).collect();
    let execute = Execute {
        txn: eve.txn(1),
        start: Start::Fresh,
        number: 0,
        steps,
        receipts: vec![],
        commit: true,
        waits_for_room: false,
        built_on: None,
        replayed: Vec::new(),
        token: None,
        tickets: None,
        warrant: None,
    };
    let answer = eve.ask(Request::Execute(execute)).await;
    assert!(matches!(answer, Ok(Response::Executed(Executed::Committed { .. }))), "{answer:?}");
    eve.begin(2, vec![Op::Stat { path: path("/d/19/e"), follow: false }], true).await.unwrap();
}

#[tokio::test]
async fn a_closed_file_is_kept_from_snapshots_and_pins_but_not_from_a_running_job() {
    let namenodes = Namenodes::start(|_| ());
    let session = async |role, name| namenodes.session(role, name).await;
    let (ada, bob, eve) =
        (session(Role::User, "ada").await, session(Role::User, "bob").await, session(Role::User, "eve").await);
    let pin = |name: &str| vec![Op::PinInput { name: name.into(), user: "bob".into() }];
    ada.begin(0, vec![mkdir("/d")], true).await.unwrap();
    bob.begin(0, vec![Op::CreateSnapshot { name: "named".into() }], true).await.unwrap();
    assert_eq!(bob.begin(1, pin("own"), true).await.unwrap_err(), ErrorKind::Denied);
    session(Role::Scheduler, "s").await.begin(0, pin("job"), true).await.unwrap();
    let change = AttributeChange { mode: Some(0o700), ..AttributeChange::default() };
    ada.begin(1, vec![Op::SetAttributes { path: path("/d"), change }], true).await.unwrap();

    let list = vec![Op::List { path: path("/d"), after: None, limit: 1, detail: Detail::Names }];
    let cases = [(&bob, "named", false), (&ada, "named", true), (&bob, "job", true), (&eve, "job", false)];
    for (seq, (reader, at, allowed)) in (2..).zip(cases) {
        let asked = reader.ask(Request::Query { as_user: None, at: Some(at.into()), steps: vec![list.clone()] }).await;
        assert_eq!(matches!(asked, Ok(Response::Results(results)) if results[0].is_ok()), allowed, "{seq}");
        let begun = reader.execute(seq, Start::Named(at.into()), list.clone(), false).await;
        assert_eq!(matches!(begun, Ok(Executed::Open { results, .. }) if results[0].is_ok()), allowed, "{seq}");
    }
}

/// With one place, each takes its snapshot only after the one before it is decided.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_that_outnumber_the_places_wait_to_begin_and_hold_nothing_meanwhile() {
    let namenodes = Namenodes::start(|config| (config.commit_permits_max, config.user_transactions_max) = (1, 4));
    let ada = &namenodes.session(Role::User, "ada").await;
    for answer in join_all((0..50).map(|seq| ada.begin(seq, vec![mkdir(&format!("/{seq}"))], true))).await {
        assert!(matches!(answer, Ok(Executed::Committed { .. })), "{answer:?}");
    }
}

/// A busy coordinator gets a commit again while it is deciding it, or just after.
#[tokio::test]
async fn every_copy_of_a_commit_that_lost_is_told_of_the_conflict() {
    let namenodes = Namenodes::start(|_| ());
    let ada = namenodes.session(Role::User, "ada").await;
    let Ok(Executed::Open { grant, .. }) = ada.begin(0, vec![mkdir("/won")], false).await else { panic!() };
    ada.begin(1, vec![mkdir("/won")], true).await.unwrap();

    let (txn, start) = (ada.txn(0), Start::Granted(grant));
    let commit = Request::Execute(Execute {
        txn,
        start,
        number: 1,
        steps: vec![],
        receipts: vec![],
        commit: true,
        waits_for_room: false,
        built_on: None,
        replayed: Vec::new(),
        token: None,
        tickets: None,
        warrant: None,
    });
    for copies in [3, 1] {
        for answer in join_all((0..copies).map(|_| ada.ask(commit.clone()))).await {
            assert_eq!(answer.unwrap_err(), ErrorKind::Conflict);
        }
    }
}

/// A renewal closes the numbers below one that it names, so only its outcome keeps the last from committing again.
#[tokio::test]
async fn the_last_number_does_not_open_again_when_outcomes_are_forgotten() {
    let namenodes = Namenodes::start(|config| config.outcome_retention = Duration::from_secs(1));
    let eve = namenodes.session(Role::User, "eve").await;
    eve.begin(u64::MAX, vec![mkdir("/last")], true).await.unwrap();
    eve.begin(0, vec![mkdir("/later")], true).await.unwrap();
    let renewal = Renewal {
        session: eve.id,
        reign: Reign(0),
        next_seq: u64::MAX,
        open: vec![],
        warrants: Vec::new(),
        watched: Vec::new(),
    };
    eve.ask(Request::Renew(renewal)).await.unwrap();
    while eve.ask(Request::Outcome { txn: eve.txn(0) }).await.is_ok() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let outcome = eve.ask(Request::Outcome { txn: eve.txn(u64::MAX) }).await;
    assert!(matches!(outcome, Ok(Response::Outcome(Outcome::Committed))), "{outcome:?}");
    let again = eve.begin(u64::MAX, vec![mkdir("/again")], true).await;
    assert!(matches!(again, Ok(Executed::Committed { results: None, .. })), "{again:?}");
}

#[tokio::test]
async fn users_cannot_take_the_snapshots_that_jobs_need() {
    let namenodes = Namenodes::start(|_| ());
    let (eve, scheduler) = (namenodes.session(Role::User, "eve").await, namenodes.session(Role::Scheduler, "s").await);
    let create = |names: std::ops::Range<u32>| names.map(|n| Op::CreateSnapshot { name: n.to_string() }).collect();
    eve.begin(0, create(0..10_000), true).await.unwrap();
    assert_eq!(eve.begin(1, create(10_000..10_001), true).await.unwrap_err(), ErrorKind::NoSpace);
    scheduler.begin(0, create(10_000..10_002), true).await.unwrap();
    eve.begin(2, vec![Op::DeleteSnapshot { name: "0".into() }], true).await.unwrap();
}

/// A session's row names its user, and a batch that is too large to send stops the coordinator.
#[tokio::test]
async fn nobody_acts_for_a_user_whose_name_would_overfill_a_batch() {
    let namenodes = Namenodes::start(|_| ());
    let as_user = Some(Delegation::Trusted(User { name: "x".repeat(40 << 20), groups: vec![], superuser: false }));
    let scheduler = namenodes.session(Role::Scheduler, "s").await;
    assert_eq!(
        scheduler.ask(Request::OpenSession { as_user, first: None, host: None }).await.unwrap_err(),
        ErrorKind::Invalid
    );
}

/// This thread runs the client's ordinary work, and here gets to none of it for longer than a lease.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_whose_own_threads_are_swamped_keeps_its_session() {
    let lease = Duration::from_secs(2);
    let namenodes = Namenodes::start(|config| config.lease = lease);
    let (credentials, roster) =
        (namenodes.authority.issue(&Identity::new(Role::User, "ada")).unwrap(), namenodes.roster.clone());
    let swamped = move || {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let options = pactfs_client::Options { renew_every: lease / 20, ..Default::default() };
            let network = Arc::new(TlsNetwork::new(&credentials).unwrap());
            let client = pactfs_client::Client::new(Host::current(), network, &roster, options);
            let txn = client.begin().await?;
            txn.mkdir(&path("/a")).await?;
            std::thread::sleep(lease * 3 / 2);
            txn.commit().await
        })
    };
    tokio::task::spawn_blocking(swamped).await.unwrap().unwrap();
}

impl Session {
    /// Makes `/f` in its first transaction.
    async fn make_file(&self, mode: u16) -> InodeId {
        let create = Op::Create { path: path("/f"), if_exists: IfExists::Refuse, mode: Some(mode) };
        let made = self.begin(0, vec![create, Op::Stat { path: path("/f"), follow: false }], true).await;
        let Ok(Executed::Committed { results: Some(results), .. }) = made else { panic!("{made:?}") };
        let Ok([_, Answer::Stat(stat)]) = results[0].as_deref() else { panic!("{results:?}") };
        stat.inode
    }

    async fn take_lease(&self, inode: InodeId) -> Result<FileLease, ErrorKind> {
        match self
            .ask(Request::TakeLease {
                session: self.id,
                path: path("/f"),
                inode,
                warrant: self.warrant.clone(),
                wait_ms: u32::MAX,
                place: None,
            })
            .await?
        {
            Response::Leased(lease) => Ok(lease),
            other => panic!("{other:?}"),
        }
    }

    async fn standing(&self, lease: FileLease) -> Standing {
        match self.ask(Request::TendLeases { kept: vec![lease], returned: vec![] }).await {
            Ok(Response::Standings(standings)) => standings[0],
            other => panic!("{other:?}"),
        }
    }

    async fn truncate(&self, seq: u64) -> Result<Executed, ErrorKind> {
        self.begin(seq, vec![Op::Truncate { path: path("/f"), size: seq }], true).await
    }
}

#[tokio::test]
async fn only_one_who_may_write_a_file_can_take_recall_or_return_its_lease() {
    let namenodes = Namenodes::start(|_| ());
    let (ada, eve) = (namenodes.session(Role::User, "ada").await, namenodes.session(Role::User, "eve").await);
    let inode = ada.make_file(0o644).await;
    assert_eq!(eve.take_lease(inode).await, Err(ErrorKind::Denied));
    let lease = ada.take_lease(inode).await.unwrap();
    assert_eq!(eve.truncate(0).await.unwrap_err(), ErrorKind::Denied);
    eve.ask(Request::TendLeases { kept: vec![], returned: vec![lease] }).await.unwrap();
    assert_eq!(ada.standing(lease).await, Standing::Held);
}

#[tokio::test]
async fn one_who_loses_the_right_to_write_while_he_waits_gets_no_lease() {
    let namenodes = Namenodes::start(|_| ());
    let (ada, eve) = (namenodes.session(Role::User, "ada").await, namenodes.session(Role::User, "eve").await);
    let inode = ada.make_file(0o666).await;
    let lease = ada.take_lease(inode).await.unwrap();
    let owner = async {
        while ada.standing(lease).await != Standing::Recalled {}
        let close = Op::Mkdir { path: path("/closed"), parents: false, mode: Some(0o700) };
        let hide = Op::Rename { from: path("/f"), to: path("/closed/f"), replace: false };
        ada.begin(1, vec![close, hide], true).await.unwrap();
        ada.ask(Request::TendLeases { kept: vec![], returned: vec![lease] }).await.unwrap();
    };
    assert_eq!(tokio::join!(owner, eve.take_lease(inode)).1, Err(ErrorKind::NotFound));
}

#[tokio::test]
async fn a_lease_holds_back_all_commits_but_its_mounts_and_never_stands_again() {
    let namenodes = Namenodes::start(|_| ());
    let (ada, other) = (namenodes.session(Role::User, "ada").await, namenodes.session(Role::User, "ada").await);
    let Ok(Response::Session { id, .. }) =
        ada.ask(Request::OpenSession { as_user: None, first: Some(ada.id), host: None }).await
    else {
        panic!("no session")
    };
    let later = Session { link: ada.link.clone(), id, warrant: None, token: None };
    let inode = ada.make_file(0o644).await;
    let lease = ada.take_lease(inode).await.unwrap();
    assert_eq!(later.take_lease(inode).await, Ok(lease));
    let holder = async {
        while ada.standing(lease).await != Standing::Recalled {}
        let is_open = Op::ExpectOpen { path: path("/f"), inode, version: None };
        later.begin(1, vec![is_open, Op::Truncate { path: path("/f"), size: 1 }], true).await.unwrap();
        assert!(matches!(ada.ask(Request::Outcome { txn: other.txn(2) }).await, Ok(Response::Outcome(Outcome::Open))));
        ada.ask(Request::TendLeases { kept: vec![], returned: vec![lease] }).await.unwrap();
        let next = ada.take_lease(inode).await.unwrap();
        let outcome = ada.ask(Request::Outcome { txn: other.txn(2) }).await;
        assert!(matches!(outcome, Ok(Response::Outcome(Outcome::Committed))), "it has jumped the queue");
        next
    };
    let (next, truncated) = tokio::join!(holder, other.truncate(2));
    truncated.unwrap();
    ada.ask(Request::TendLeases { kept: vec![], returned: vec![lease] }).await.unwrap();
    assert_eq!([ada.standing(lease).await, ada.standing(next).await], [Standing::Ended, Standing::Held]);
}

/// A batch script's commands share a client with its mount.
#[tokio::test]
async fn a_lease_holds_back_its_own_clients_commands() {
    let namenodes = Namenodes::start(|_| ());
    let ada = namenodes.session(Role::User, "ada").await;
    let lease = ada.take_lease(ada.make_file(0o644).await).await.unwrap();
    let returned = async {
        while ada.standing(lease).await != Standing::Recalled {}
        ada.ask(Request::TendLeases { kept: vec![], returned: vec![lease] }).await.unwrap();
    };
    let mut truncated = std::pin::pin!(ada.truncate(1));
    tokio::select! {
        biased;
        () = returned => truncated.await.map(drop).unwrap(),
        _ = &mut truncated => assert_eq!(ada.standing(lease).await, Standing::Ended),
    }
}

#[tokio::test]
async fn a_waiter_is_told_a_place_that_its_next_request_can_name() {
    let namenodes = Namenodes::start(|_| ());
    let session = || namenodes.session(Role::User, "ada");
    let (holder, first, second) = (session().await, session().await, session().await);
    let inode = holder.make_file(0o644).await;
    let lease = holder.take_lease(inode).await.unwrap();
    let ask = async |asker: &Session, wait_ms, place| {
        let request = Request::TakeLease { session: asker.id, path: path("/f"), inode, warrant: None, wait_ms, place };
        asker.ask(request).await.unwrap()
    };
    let Response::Occupied(told) = ask(&first, 0, None).await else { panic!("it has the lease") };
    assert_eq!(told.since, Some(lease.since));
    holder.standing(lease).await;
    let overtaken = async {
        while holder.standing(lease).await != Standing::Recalled {}
        let returned = holder.ask(Request::TendLeases { kept: vec![], returned: vec![lease] });
        let Response::Occupied(again) = ask(&first, 0, Some(told.place)).await else { panic!("it has the lease") };
        assert_eq!(again.place, told.place);
        returned.await.unwrap();
    };
    tokio::join!(ask(&second, u32::MAX, None), overtaken);
}

/// Workers' sessions last longer, so these are alive throughout.
#[tokio::test]
async fn a_lease_whose_recall_is_ignored_is_broken() {
    let namenodes =
        Namenodes::start(|config| (config.worker_lease_min, config.lease) = (config.lease, Duration::from_secs(1)));
    let warrant = namenodes.start_run().await;
    let (holder, writer) = (namenodes.worker(&warrant).await.unwrap(), namenodes.worker(&warrant).await.unwrap());
    let lease = holder.take_lease(holder.make_file(0o644).await).await.unwrap();
    writer.truncate(0).await.unwrap();
    assert_eq!(holder.standing(lease).await, Standing::Ended);
}

/// Each that leaves a file's queue wakes all the others, even when their callers have long gone.
#[tokio::test]
async fn only_so_many_of_a_users_requests_wait_for_leases() {
    let namenodes = Namenodes::start(|_| ());
    let (ada, eve) = (namenodes.session(Role::User, "ada").await, namenodes.session(Role::User, "eve").await);
    let inode = ada.make_file(0o666).await;
    let lease = ada.take_lease(inode).await.unwrap();
    let request =
        Request::TakeLease { session: eve.id, path: path("/f"), inode, warrant: None, wait_ms: u32::MAX, place: None };
    let ask = || eve.link.call_each(&request, Duration::from_secs(600));
    let mut requests = FuturesUnordered::from_iter((0..1025).map(|_| ask()));
    // On a busy machine some are turned away for overload.
    while !format!("{:?}", requests.next().await).contains("too many mapped files") {
        requests.push(ask());
    }
    assert_eq!(ada.take_lease(inode).await, Ok(lease));
    ada.ask(Request::TendLeases { kept: vec![], returned: vec![lease] }).await.unwrap();
    while requests.next().await.is_some() {}
    eve.take_lease(inode).await.unwrap();
}

#[tokio::test]
async fn a_late_copy_of_a_request_to_join_does_not_bring_back_a_retired_namenode() {
    use pactfs_types::namenodes::NamenodeChange;

    let namenodes = Namenodes::start(|_| ());
    let admin = namenodes.session(Role::Admin, "admin").await;
    let (addr, peer_addr) = ("127.0.0.1:1".to_owned(), "127.0.0.1:2".to_owned());
    let newcomer = NamenodeAddress { name: "nn3".parse().unwrap(), addr, peer_addr };
    // Returns the first request that took a step.
    let see_through = async |change: NamenodeChange| {
        let (mut version, mut first) = (None, None);
        loop {
            let request = Request::ChangeNamenodes(Box::new(change.clone()), version);
            first = first.or(version.map(|_| request.clone()));
            match admin.ask(request).await.unwrap() {
                Response::Done => return first.unwrap(),
                Response::Namenodes(list) => version = Some(list.version),
                _ => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    };
    let joining = see_through(NamenodeChange::Join(newcomer.clone())).await;
    see_through(NamenodeChange::Retire(vec![newcomer.name])).await;
    let answer = admin.ask(joining).await;
    assert!(matches!(&answer, Ok(Response::Namenodes(list)) if list.get(newcomer.name).is_none()), "{answer:?}");
}
