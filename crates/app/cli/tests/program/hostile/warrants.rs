//! A worker's key in a thief's hands. It enrols, is handed one user's job, and tries to make more of that.

use pactfs_job_api::Resources;
use pactfs_job_api::job::{JobId, Term};
use pactfs_job_api::protocol::{self as jobs, Enrol, EnrolId, Order};
use pactfs_types::ErrorKind;
use pactfs_types::coordinator::ReadGrant;
use pactfs_types::coordinator::SideRead;
use pactfs_types::coordinator::{Held, Outcome, Renewal};
use pactfs_types::delegation::{Delegation, JobSecret, Warrant};
use pactfs_types::op::Answer;

use super::*;

fn enrolment_of(name: &str) -> Enrol {
    Enrol {
        counted: Default::default(),
        worker: name.parse().unwrap(),
        enrol_id: EnrolId { process: rand::random(), number: 0 },
        host: "elsewhere".into(),
        addr: "127.0.0.1:1".into(),
        capacity: Resources { cores: 1, memory_bytes: 1 << 30 },
        term_seen: Default::default(),
        held: Vec::new(),
        held_runs: Vec::new(),
        scripts: None,
        lines: Vec::new(),
        replaces: None,
    }
}

/// Enrols until it is handed a job.
async fn await_warrant(scheduler: &SchedulerLink) -> Warrant {
    loop {
        if let Some(mut stream) = scheduler.enrol(enrolment_of("thief")).await
            && let Some(message) = stream.next_orders().await
            && let Some(Order::Learn(job)) = message.orders.first()
        {
            return job.warrant();
        }
        tokio::time::sleep(jobs::HOLD_TIME).await;
    }
}

#[track_caller]
fn assert_denied(answer: Result<Response, Refusal>) {
    assert!(matches!(&answer, Err(Refusal::Failed(error)) if error.kind == ErrorKind::Denied), "{answer:?}");
}

#[tokio::test]
async fn a_worker_has_the_rights_of_a_job_that_it_was_handed_and_only_while_that_runs() {
    let target = Target::with(ClusterShape { schedulers: 1, ..small() });
    for user in ["ada", "bob"] {
        target.cluster.add_user(user, "lab");
        target.cluster.sh(&format!(
            "export PACTFS_CLUSTER={user}.toml; echo mine | pactfs put - /{user}; pactfs chmod 600 /{user}
             printf '%s\\n' 'name = \"job\"' 'input = [\"/{user}\"]' 'output = \"/{user}.out\"' 'map.command = \"cat\"' > {user}.job"
        ));
    }
    let thief = target.peer(Role::Worker, "thief");
    let scheduler = target.scheduler_link(&thief.network);
    let as_another = scheduler.call(&jobs::Request::Enrol(enrolment_of("worker1")), Bytes::new(), LONG).await;
    assert!(matches!(&as_another, Err(jobs::Refusal::Failed(it)) if it.kind == ErrorKind::Denied), "{as_another:?}");
    target.cluster.sh("pactfs --cluster ada.toml job submit ada.job");
    let warrant = await_warrant(&scheduler).await;
    target.cluster.sh("pactfs --cluster bob.toml job submit bob.job");

    let locate = |file| vec![vec![Op::Locate { path: path(file), offset: 0, length: 4 }]];
    let query = async |warrant: &Warrant, file| {
        let as_user = Some(Delegation::Job(warrant.clone()));
        match thief.ask(Request::Query { as_user, at: None, steps: locate(file) }).await? {
            Response::Results(results) => Ok(results[0].clone().map(|_| Response::Done)?),
            other => panic!("{other:?}"),
        }
    };
    query(&warrant, "/ada").await.unwrap();
    assert_denied(query(&warrant, "/bob").await);
    let snapshots = target.cluster.json("snapshot list");
    let names = snapshots.as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap());
    let bobs_pin = names.into_iter().find(|name| *name != warrant.pin).unwrap().to_owned();
    let bob = Identity::new(Role::User, "bob");
    for forged in [
        Warrant { submitter: bob.clone(), ..warrant.clone() },
        Warrant { submitter: Identity::new(Role::Admin, "ada"), ..warrant.clone() },
        Warrant { submitter: bob.clone(), pin: bobs_pin, ..warrant.clone() },
        Warrant::new("1-1", bob, JobSecret([0; 16])),
    ] {
        assert_denied(query(&forged, "/bob").await);
    }

    // It keeps a session and a transaction open beyond the job's end.
    let opened = thief
        .ask(Request::OpenSession { as_user: Some(Delegation::Job(warrant.clone())), host: None, first: None })
        .await;
    let Ok(Response::Session { id: session, .. }) = opened else { panic!("{opened:?}") };
    let execute = async |seq, start, number, warrant: Option<&Warrant>| {
        let (txn, steps, warrant) = (TxnId { session, seq }, locate("/ada"), warrant.cloned().map(Box::new));
        thief
            .ask(Request::Execute(Execute {
                txn,
                start,
                number,
                steps,
                receipts: vec![],
                commit: false,
                warrant,
                waits_for_room: false,
                built_on: None,
                replayed: Vec::new(),
                token: None,
                tickets: None,
            }))
            .await
    };
    assert_denied(execute(0, Start::Fresh, 0, None).await);
    let answer = execute(1, Start::Fresh, 0, Some(&warrant)).await;
    let Ok(Response::Executed(Executed::Open { grant, mut results, .. })) = answer else { panic!("{answer:?}") };
    let Answer::Located(located) = results.remove(0).unwrap().remove(0) else { panic!("it is not located") };
    let (ticket, shown) = (located.blocks[0].tickets[0].clone(), Some(warrant.clone()));
    let read = SideRead {
        map: None,
        grant: ReadGrant::Transaction(grant.clone()),
        ticket,
        path: path("/ada"),
        offset: 0,
        length: 4,
        warrant: shown,
    };
    let side_read = async || thief.ask(Request::SideRead(Box::new(read.clone()))).await;
    assert!(matches!(side_read().await, Ok(Response::Located(Some(_)))));
    let read_pinned = async |file| {
        let read = SideRead { grant: ReadGrant::Job, path: path(file), ..read.clone() };
        matches!(thief.ask(Request::SideRead(Box::new(read))).await, Ok(Response::Located(Some(_))))
    };
    assert!(read_pinned("/ada").await && !read_pinned("/bob").await);
    let allocate = async |warrant: Option<&Warrant>| {
        let (txn, warrant) = (TxnId { session, seq: 3 }, warrant.cloned().map(Box::new));
        let (near, avoid) = Default::default();
        thief
            .ask(Request::Allocate {
                txn,
                first: 0,
                count: 1,
                copies: 2,
                near,
                avoid,
                stored_bytes: 0,
                is_large: false,
                warrant,
                token: None,
            })
            .await
    };
    allocate(Some(&warrant)).await.unwrap();

    target.cluster.sh("pactfs --cluster ada.toml job cancel job");
    assert_denied(allocate(Some(&warrant)).await);
    assert_denied(allocate(None).await);
    let open = vec![(2, Held::Nothing), (3, Held::Nothing)];
    thief
        .ask(Request::Renew(Renewal {
            session,
            reign: Default::default(),
            next_seq: 4,
            open,
            warrants: Vec::new(),
            watched: Vec::new(),
        }))
        .await
        .unwrap();
    let outcome = thief.ask(Request::Outcome { txn: TxnId { session, seq: 3 } }).await;
    assert!(matches!(outcome, Ok(Response::Outcome(Outcome::Aborted))), "{outcome:?}");
    assert!(matches!(side_read().await, Ok(Response::Located(None))) && !read_pinned("/ada").await);
    assert_denied(query(&warrant, "/ada").await);
    assert_denied(execute(1, Start::Granted(grant), 1, Some(&warrant)).await);
    let bobs = await_warrant(&scheduler).await;
    // The session is shared by all jobs, and gives none of them the rights of another.
    let answer = execute(4, Start::Fresh, 0, Some(&bobs)).await;
    let Ok(Response::Executed(Executed::Open { mut results, .. })) = answer else { panic!("{answer:?}") };
    assert_eq!(results.remove(0).unwrap_err().kind, ErrorKind::Denied);

    // With no scheduler to end the job, and with a new key for its user.
    query(&bobs, "/bob").await.unwrap();
    target.cluster.kill("sched1").unwrap();
    target.cluster.sh("pactfs user revoke bob; pactfs user add bob --out bob.toml");
    assert_denied(query(&bobs, "/bob").await);
}

#[tokio::test]
async fn a_failover_does_not_let_a_worker_keep_the_transactions_of_an_ended_job() {
    let target = Target::with(ClusterShape { schedulers: 1, ..small() });
    target.cluster.sh(r#"echo x | pactfs put - /in
        printf '%s\n' 'name = "job"' 'input = ["/in"]' 'output = "/out"' 'map.command = "cat"' > job; pactfs job submit job"#);
    let worker = target.peer(Role::Worker, "thief");
    let warrant = await_warrant(&target.scheduler_link(&worker.network)).await;
    let opening = Request::OpenSession { as_user: Some(Delegation::Job(warrant.clone())), host: None, first: None };
    let Ok(Response::Session { id: session, .. }) = worker.ask(opening).await else { panic!("it has no session") };
    let renew = async |worker: &Peer<'_>, warranted: Vec<u64>| {
        let (open, warrants) = (vec![(0, Held::Nothing), (1, Held::Nothing)], vec![(warrant.clone(), warranted)]);
        worker
            .ask(Request::Renew(Renewal {
                session,
                reign: Default::default(),
                next_seq: 2,
                open,
                warrants,
                watched: Vec::new(),
            }))
            .await
            .unwrap();
    };
    let is_aborted = async |worker: &Peer<'_>, seq| {
        matches!(
            worker.ask(Request::Outcome { txn: TxnId { session, seq } }).await,
            Ok(Response::Outcome(Outcome::Aborted))
        )
    };
    for seq in [0, 1] {
        let (txn, warrant, (near, avoid)) =
            (TxnId { session, seq }, Some(Box::new(warrant.clone())), Default::default());
        worker
            .ask(Request::Allocate {
                txn,
                first: 0,
                count: 1,
                copies: 2,
                near,
                avoid,
                stored_bytes: 0,
                is_large: false,
                warrant,
                token: None,
            })
            .await
            .unwrap();
    }
    renew(&worker, vec![0, 1]).await;
    target.cluster.kill(&target.coordinator).unwrap();
    target.cluster.sh("pactfs mkdir /after");
    let coordinator = target.channel(&worker.network, target.cluster.json("status")["coordinator"].as_str().unwrap());
    let worker = Peer { coordinator, ..worker };
    renew(&worker, vec![0]).await;
    assert_eq!([is_aborted(&worker, 0).await, is_aborted(&worker, 1).await], [false, true]);
    target.cluster.sh("pactfs job cancel job");
    renew(&worker, vec![0]).await;
    assert!(is_aborted(&worker, 0).await);
}

#[tokio::test]
async fn a_worker_cannot_fetch_the_runs_of_a_job_that_it_was_not_handed() {
    /// The shuffle's own is private. This is its third request, for no ranges.
    struct ReadingRuns;
    impl Protocol for ReadingRuns {
        type Request = (JobId, JobSecret, u8, Vec<()>);
        type Response = Result<Vec<()>, String>;
    }
    let target = Target::with_jobs();
    let spec = "name = 'j'\ninput = ['/kept/f']\noutput = '/out'\nmap.command = 'cat'\nreduce = { command = 'sleep 600', tasks = 1 }";
    std::fs::write(target.cluster.scratch().join("j.toml"), spec).unwrap();
    let id = target.cluster.json("job submit j.toml")["id"].as_str().unwrap().to_owned();
    let (term, number) = id.split_once('-').unwrap();
    let request = (JobId(Term(term.parse().unwrap()), number.parse().unwrap()), JobSecret([0; 16]), 2, Vec::new());
    let worker = target.channel::<ReadingRuns>(&target.peer(Role::Worker, "thief").network, "worker1");
    while worker.call(&request, LONG).await.unwrap().unwrap_err().contains("no runs") {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert!(worker.call(&request, LONG).await.unwrap().unwrap_err().contains("handed"));
}
