//! Well-formed requests with extreme values, against running nodes. Each must be answered, and no node may stop.

use pactfs_fuzz::{Fuzzer, rounds};
use pactfs_job_api::protocol::{self as jobs, Scheduling};
use pactfs_types::block_manager::Report;
use pactfs_types::coordinator::Renewal;
use pactfs_types::datanode::ReadPermit;
use pactfs_types::file_pins::PinRequest;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;

#[tokio::test]
async fn the_coordinator_takes_any_request_from_a_user() {
    let (target, mut fuzzer) = (Target::new(), Fuzzer::default());
    let eve = target.peer(Role::User, "eve");
    for _ in rounds(40) {
        let session = eve.open_session().await;
        for _ in 0..50 {
            let mut request: Request = fuzzer.invent();
            match &mut request {
                Request::AwaitReign { wait_ms, .. } => *wait_ms = 0,
                Request::Pins { session: id, request } => {
                    *id = session;
                    if let PinRequest::AwaitChanges { wait_ms, .. } | PinRequest::AwaitRecalls { wait_ms } =
                        &mut **request
                    {
                        *wait_ms = 0;
                    }
                }
                Request::Renew(Renewal { session: id, .. })
                | Request::Execute(Execute { txn: TxnId { session: id, .. }, .. })
                | Request::Allocate { txn: TxnId { session: id, .. }, .. }
                | Request::Abort { txn: TxnId { session: id, .. } } => *id = session,
                _ => {}
            }
            _ = eve.ask(request).await;
        }
    }
    target.assert_unharmed();
}

#[tokio::test]
async fn the_coordinator_takes_any_transaction() {
    let (target, mut fuzzer) = (Target::new(), Fuzzer::default());
    let eve = target.peer(Role::User, "eve");
    let mut commits = 0;
    for _ in rounds(100) {
        // Several are open at once, so that they conflict.
        let mut open = Vec::new();
        for _ in 0..3 {
            let txn = TxnId { seq: fuzzer.number(64), ..eve.begin().await };
            let receipts = eve.store(&eve.ticket(txn).await, b"bytes").await;
            open.push(Execute { receipts, ..first_request(txn, vec![]) });
        }
        while !open.is_empty() {
            let mut execute = open.swap_remove(fuzzer.number(8) as usize % open.len());
            execute.commit = fuzzer.one_in(3);
            execute.steps = (0..if execute.commit { 0 } else { 10 }).map(|_| step(&mut fuzzer)).collect();
            match eve.ask(Request::Execute(execute.clone())).await {
                Ok(Response::Executed(Executed::Open { grant, .. })) => {
                    let number = if fuzzer.one_in(30) { fuzzer.invent() } else { execute.number.wrapping_add(1) };
                    open.push(Execute { start: Start::Granted(grant), number, ..execute });
                }
                answer => {
                    commits += u32::from(matches!(answer, Ok(Response::Executed(Executed::Committed { .. }))));
                    _ = eve.ask(Request::CloseSession { session: execute.txn.session }).await;
                }
            }
        }
    }
    assert!(commits > 50, "only {commits} got as far as a commit");
    target.assert_unharmed();
}

fn step(fuzzer: &mut Fuzzer) -> Step {
    let mut step: Step = fuzzer.invent();
    for op in &mut step {
        match op {
            Op::Write { pieces, .. } if !fuzzer.one_in(10) => {
                *pieces = vec![Piece { block_index: 0, offset: fuzzer.pick(&[0, 2]), bytes: fuzzer.pick(&[1, 3]) }];
            }
            // More copies than there are datanodes would rightly leave the cluster short of some.
            Op::SetAttributes { change, .. } => {
                change.copies = change.copies.filter(|copies| !(5..=8).contains(copies))
            }
            _ => {}
        }
    }
    step
}

#[tokio::test]
async fn the_coordinator_takes_any_report_from_a_datanode() {
    let (target, mut fuzzer) = (Target::new(), Fuzzer::default());
    let rogue = target.peer(Role::Datanode, "rogue");
    let (mut sequence, mut heard) = (None, 0);
    for _ in rounds(500) {
        // Nearly all of these are of another filesystem, and get no further.
        _ = rogue.ask(Request::Report(fuzzer.invent())).await;
        let report = Report { sequence, filesystem: None, marks: Vec::new(), ..fuzzer.invent() };
        if let Ok(Response::Orders(orders)) = rogue.ask(Request::Report(report.into())).await {
            (sequence, heard) = (Some(orders.sequence), heard + u32::from(orders.heard));
        }
        _ = rogue.ask(Request::BlockManager(pactfs_types::block_manager::Request::Space)).await;
    }
    assert!(heard > 100, "only {heard} were heard");
    drop(rogue);
    tokio::task::yield_now().await;
    crate::support::eventually("it is forgotten", || {
        target.cluster.try_sh("pactfs admin forget --force rogue").code == Some(0)
    });
    target.assert_unharmed();
}

#[tokio::test]
async fn a_datanode_takes_any_request_that_has_a_good_ticket() {
    let (target, mut fuzzer) = (Target::new(), Fuzzer::default());
    let eve = target.peer(Role::User, "eve");
    let datanode = target.channel::<DatanodeProtocol>(&eve.network, "dn1");
    let megabyte = Bytes::from(vec![7; 1 << 20]);
    for _ in rounds(40) {
        let txn = eve.begin().await;
        let ticket = eve.ticket(txn).await;
        for _ in 0..50 {
            let mut request: datanode::Request = fuzzer.invent();
            let body = megabyte.slice(..fuzzer.pick(&[0, 1, 3, 8192, 8193, 1 << 20]));
            match &mut request {
                datanode::Request::Put(wild) => {
                    let datanode::Request::Put(true_put) = put(&ticket, &body) else { unreachable!() };
                    *wild = match fuzzer.number(2) {
                        0 => Put { block_bytes: wild.block_bytes, ..true_put },
                        1 => Put { offset: wild.offset, block_sum: wild.block_sum, ..true_put },
                        2 => Put { ticket: true_put.ticket, ..wild.clone() },
                        _ => true_put,
                    };
                }
                datanode::Request::PutPart(datanode::PutPart { ticket: wild, .. })
                | datanode::Request::Keep { ticket: wild, .. }
                | datanode::Request::GetPart { ticket: wild, .. } => *wild = ticket.clone(),
                datanode::Request::Get(ranges) => {
                    ranges.iter_mut().for_each(|range| range.permit = ReadPermit::Writer(ticket.clone()));
                }
                datanode::Request::GetRouted(ranges) => {
                    for range in ranges {
                        (range.asked.permit, range.block.id) = (ReadPermit::Writer(ticket.clone()), ticket.claim.block);
                    }
                }
                datanode::Request::SignAgain(wild)
                | datanode::Request::AskAfter(wild)
                | datanode::Request::Renew(wild)
                    if fuzzer.one_in(2) =>
                {
                    *wild = ticket.clone()
                }
                datanode::Request::SignAgain(_) | datanode::Request::AskAfter(_) | datanode::Request::Renew(_) => {}
                datanode::Request::PutFrom { .. } | datanode::Request::AskAddress | datanode::Request::GetPiece(_) => {}
                datanode::Request::PutFragment(_)
                | datanode::Request::GetFragment(_)
                | datanode::Request::GetOfCopy { .. }
                | datanode::Request::AskLinkSpeed
                | datanode::Request::Witness(_) => {}
            }
            _ = datanode.call_with_body(&request, body, LONG).await.expect("it answers");
        }
        _ = eve.ask(Request::CloseSession { session: txn.session }).await;
    }
    target.assert_unharmed();
}

#[tokio::test]
async fn the_scheduler_takes_any_request_from_a_user_or_a_worker() {
    let (target, mut fuzzer) = (Target::with_jobs(), Fuzzer::default());
    let scheduler = |role, name| target.channel::<Scheduling>(&target.peer(role, name).network, "sched1");
    let (eve, rogue) =
        (scheduler(Role::User, "eve"), target.scheduler_link(&target.peer(Role::Worker, "rogue").network));
    let call = async |channel: &Channel<Scheduling>, request: jobs::Request, body: Bytes| {
        channel.call_with_body(&request, body, LONG).await.unwrap_or_else(|error| panic!("{error}: {request:?}")).0
    };
    target.cluster.put("/a", b"one\ntwo\nthree\n");
    for round in rounds(15) {
        let partition = fuzzer.pick(&["hash", "range"]);
        let spec = format!(
            "name='job{round}'\ninput=['/a']\noutput='/out{round}'\nsplit=2\nmap.command='cat'\n\
             [reduce]\ncommand='cat'\ntasks=2\npartition='{partition}'"
        );
        let bundle = fuzzer.invent::<std::collections::BTreeMap<String, (bool, Bytes)>>();
        let bundle = if fuzzer.one_in(4) { pactfs_types::wire::encode(&bundle) } else { Bytes::new() };
        call(&eve, jobs::Request::Submit { spec, nonce: round, again: false, holder: None, fence: None }, bundle)
            .await
            .unwrap();

        let enrol = jobs::Enrol { worker: "rogue".parse().unwrap(), term_seen: Default::default(), ..fuzzer.invent() };
        let mut stream = rogue.enrol(enrol).await.unwrap();
        // Its orders come once the job has been planned.
        tokio::time::sleep(jobs::HOLD_TIME).await;
        let orders = stream.next_orders().await.into_iter().flat_map(|message| message.orders);
        let given = Vec::from_iter(orders.filter_map(|order| match order {
            jobs::Order::Run(assignment) => Some(assignment.attempt),
            _ => None,
        }));
        for _ in 0..100 {
            let mut updates: Vec<jobs::Update> = fuzzer.invent();
            for update in updates.iter_mut().filter(|_| !given.is_empty()) {
                let real = fuzzer.pick(&given);
                update.attempt =
                    if fuzzer.one_in(2) { real } else { jobs::Attempt { job: real.job, ..update.attempt } };
            }
            let starts = updates.iter().map(|update| (update.attempt.id, fuzzer.invent())).collect();
            stream.send(jobs::News { updates, starts, ..fuzzer.invent() });
            _ = call(&eve, fuzzer.invent(), Bytes::new()).await;
        }
        let cancel = |holder| jobs::Request::Cancel {
            job: jobs::WhichJob { user: None, name: format!("job{round}") },
            holder,
            fence: None,
        };
        if let Err(jobs::Refusal::HeldBy(job)) = call(&eve, cancel(None), Bytes::new()).await {
            _ = call(&eve, cancel(Some(job)), Bytes::new()).await;
        }
    }
    drop(rogue);
    tokio::task::yield_now().await;
    target.cluster.sh(r#"printf 'name="last"\ninput=["/a"]\noutput="/last"\nmap.command="cat"' > last.toml"#);
    target.cluster.sh("pactfs job run last.toml");
    target.assert_unharmed();
}

/// What a task may say to the worker that owns its transaction, as in the client's `join/protocol.rs`.
#[derive(Debug, serde::Serialize, serde::Deserialize)]
enum Action {
    Describe,
    Run(Vec<Step>),
    Apply { ops: Step, small_writes: Vec<(usize, usize)> },
    Store { copies: Option<u8> },
    Flush,
    Read(Vec<pactfs_client::FileRange>),
}

#[tokio::test]
async fn the_owner_of_a_transaction_takes_any_request_from_a_participant() {
    let (target, mut fuzzer) = (Target::new(), Fuzzer::default());
    let eve = pactfs_client::ClientConfig::load(target.cluster.add_user("eve", "guests")).unwrap();
    let client = pactfs_client::Client::connect(&eve, Default::default()).unwrap();
    let socket = target.cluster.scratch().join("txn");
    for _ in rounds(20) {
        let txn = client.begin().await.unwrap();
        _ = txn.put(&path("/a"), "some bytes".into()).await;
        let _sharing = txn.share(&socket).unwrap();
        let mut stream = tokio::net::UnixStream::connect(&socket).await.unwrap();
        for _ in 0..100 {
            let (at, action) = (fuzzer.one_in(20).then_some("a"), fuzzer.invent::<Action>());
            let (message, body) = (pactfs_types::wire::encode(&(at, &action)), vec![7; fuzzer.pick(&[0, 3, 70_000])]);
            let prefix = [pactfs_client::JOIN_VERSION, message.len() as u32, body.len() as u32].map(u32::to_le_bytes);
            stream.write_all(&[prefix.as_flattened(), &message, &body].concat()).await.unwrap();
            stream.read_u32_le().await.unwrap_or_else(|error| panic!("{error}: {action:?}"));
            let rest = u64::from(stream.read_u32_le().await.unwrap() + stream.read_u32_le().await.unwrap());
            tokio::io::copy(&mut (&mut stream).take(rest), &mut tokio::io::sink()).await.unwrap();
        }
        _ = txn.commit().await;
    }
    target.assert_unharmed();
}
