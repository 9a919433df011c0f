//! Trying to get in: with another's tickets, receipts and sessions, and with a role's operations without the role.

use pactfs_job_api::protocol::{self as jobs, Scheduling};
use pactfs_types::coordinator::Outcome;
use pactfs_types::datanode::{BlockRange, ReadPermit};
use pactfs_types::delegation::Delegation;
use pactfs_types::op::Answer;
use pactfs_types::{ErrorKind, User, accounts, block_manager};

use super::*;
use crate::support::eventually;

#[track_caller]
fn assert_fails<T: std::fmt::Debug>(kind: ErrorKind, answer: Result<T, Refusal>) {
    assert!(matches!(&answer, Err(Refusal::Failed(error)) if error.kind == kind), "{answer:?}");
}

#[tokio::test]
async fn only_two_true_receipts_for_the_very_block_commit_it() {
    let target = Target::new();
    let eve = target.peer(Role::User, "eve");
    let others = eve.store(&eve.ticket(eve.begin().await).await, b"other").await;
    type Forgery = fn(&mut Vec<Signed<Receipt>>, &[Signed<Receipt>]);
    let forgeries: [Forgery; _] = [
        |receipts, _| receipts.clear(),
        |receipts, _| receipts[1] = receipts[0].clone(),
        |receipts, _| receipts[1].mac[0] ^= 1,
        |receipts, _| receipts[1].mac = receipts[0].mac,
        |receipts, _| receipts.iter_mut().for_each(|receipt| receipt.claim.bytes += 1),
        |receipts, others| others.clone_into(receipts),
        |receipts, others| {
            let block = receipts[0].claim.copy.block;
            others.clone_into(receipts);
            receipts.iter_mut().for_each(|receipt| receipt.claim.copy.block = block);
        },
    ];
    for forge in forgeries {
        let txn = eve.begin().await;
        let mut receipts = eve.store(&eve.ticket(txn).await, b"bytes").await;
        forge(&mut receipts, &others);
        let answer = eve.commit(txn, write_first_block("/forged", 5), receipts).await;
        assert!(matches!(answer, Ok(Executed::NeedCopies { .. })), "{answer:?}");
    }

    let txn = eve.begin().await;
    let receipts = eve.store(&eve.ticket(txn).await, b"bytes").await;
    assert_fails(ErrorKind::Invalid, eve.commit(txn, write_first_block("/forged", 6), receipts).await);

    let txn = eve.begin().await;
    let receipts = eve.store(&eve.ticket(txn).await, b"bytes").await;
    eve.commit(txn, write_first_block("/true", 5), receipts).await.unwrap();
    assert_eq!(target.cluster.sh("pactfs ls /; pactfs cat /true"), "kept\ntrue\nbytes");
    target.assert_unharmed();
}

#[tokio::test]
async fn a_replayed_ticket_changes_nothing() {
    let target = Target::new();
    let eve = target.peer(Role::User, "eve");
    let (aborted, committed) = (eve.begin().await, eve.begin().await);
    let receipts = eve.store(&eve.ticket(aborted).await, b"never").await;
    eve.ask(Request::Abort { txn: aborted }).await.unwrap();
    assert_fails(ErrorKind::Expired, eve.commit(aborted, write_first_block("/never", 5), receipts).await);

    let ticket = eve.ticket(committed).await;
    let receipts = eve.store(&ticket, b"first").await;
    eve.commit(committed, write_first_block("/f", 5), receipts.clone()).await.unwrap();
    // The spares take it, since they cannot know better; the coordinator does.
    for &name in &ticket.claim.datanodes {
        _ = eve.ask_datanode(name, &put(&ticket, b"later"), Bytes::from_static(b"later")).await;
    }
    eve.commit(committed, write_first_block("/again", 5), receipts).await.unwrap();
    eventually("it has a third copy", || target.cluster.json("fsck")["under_replicated_blocks"] == 0);
    assert_eq!(target.cluster.sh("pactfs ls /"), "f\nkept\n");
    (0..20).for_each(|_| assert_eq!(target.cluster.cat("/f"), b"first"));
    target.assert_unharmed();
}

#[tokio::test]
async fn a_read_ticket_serves_only_its_bearer_and_its_block() {
    let target = Target::new();
    target.cluster.put("/public", b"public\n");
    let (admin, eve) = (target.peer(Role::Admin, "admin"), target.peer(Role::User, "eve"));
    let locate = async |peer: &Peer<'_>, file| {
        let steps = vec![vec![Op::Locate { path: path(file), offset: 0, length: 7 }]];
        let answer = peer.ask(Request::Query { as_user: None, at: None, steps }).await;
        let Ok(Response::Results(mut results)) = answer else { panic!("{answer:?}") };
        let Answer::Located(mut located) = results.remove(0)?.remove(0) else { panic!("it is not located") };
        Ok::<_, Refusal>(located.blocks.remove(0))
    };
    assert_fails(ErrorKind::Denied, locate(&eve, "/kept/f").await);
    let secret = locate(&admin, "/kept/f").await.unwrap();
    let mut altered = locate(&eve, "/public").await.unwrap().tickets.remove(0);
    altered.claim.block = secret.id;
    for ticket in [secret.tickets[0].clone(), altered] {
        let get = datanode::Request::Get(vec![BlockRange {
            permit: ReadPermit::Reader(vec![ticket]),
            offset: 0,
            bytes: 7,
            reads_on: false,
            relay: None,
            excerpt: None,
            may_be_unchecked: true,
        }]);
        let answer = eve.ask_datanode(secret.datanodes[0], &get, Bytes::new()).await;
        let Ok(datanode::Response::Ranges { tables: ranges, .. }) = answer else { panic!("{answer:?}") };
        assert_eq!(ranges, [Err(datanode::Refusal::BadTicket)]);
    }
}

#[tokio::test]
async fn a_decoded_range_shows_nothing_that_was_overwritten_or_cut_off() {
    const CHUNK: u32 = checksum::CHUNK_BYTES;
    let target = Target::with(ClusterShape { datanodes: 15, racks: std::num::NonZeroU32::new(15), ..small() });
    let eve = target.peer(Role::User, "eve");
    let mut shown = Vec::from_iter(b"SECRET ".iter().copied().cycle().take(2 * CHUNK as usize));
    target.cluster.put("/f", &shown);
    target.cluster.sh("pactfs set-coding 8+4 --after 0s /f");
    eventually("only fragments are left", || target.cluster.json("blocks /f")[0]["datanodes"] == serde_json::json!([]));
    target.cluster.sh("pactfs snapshot create kept; pactfs truncate --size 50000 /f");
    target.cluster.sh("printf xxxxx | pactfs write --offset 10 /f");
    shown[10..15].fill(0);
    shown[50_000..].fill(0);

    let steps = vec![vec![Op::Locate { path: path("/f"), offset: 0, length: 1 << 20 }]];
    let answer = eve.ask(Request::Query { as_user: None, at: None, steps }).await;
    let Ok(Response::Results(mut results)) = answer else { panic!("{answer:?}") };
    let Answer::Located(located) = results.remove(0).unwrap().remove(0) else { panic!("it is not located") };
    let block = &located.blocks[0];
    let (with_data, others): (Vec<_>, Vec<_>) = block.fragments.iter().copied().partition(|&(number, _)| number < 2);
    with_data.iter().for_each(|(_, name)| target.cluster.kill(name).unwrap());
    assert_eq!(others.len(), 10);
    for (_, name) in others {
        let permit = ReadPermit::Reader(block.tickets.clone());
        let range = |offset, bytes| BlockRange {
            permit: permit.clone(),
            offset,
            bytes,
            reads_on: false,
            relay: None,
            excerpt: None,
            may_be_unchecked: true,
        };
        // Parity and labels are summed as if they lay beyond the block's end.
        let ranges = [range(0, 2 * CHUNK)].into_iter().chain((2..32).map(|place| range(place * CHUNK, CHUNK)));
        let channel = target.channel::<DatanodeProtocol>(&eve.network, &name);
        let answer = channel.call_with_body(&datanode::Request::Get(ranges.collect()), Bytes::new(), LONG).await;
        let Ok((Ok(datanode::Response::Ranges { tables, .. }), body)) = answer else { panic!("{answer:?}") };
        assert!(body == shown, "{name}: {:?}", tables[0]);
        assert_eq!(tables[1..], vec![Err(datanode::Refusal::BadTicket); 30]);
    }
}

#[tokio::test]
async fn a_read_ticket_shows_nothing_that_was_overwritten_or_cut_off() {
    const CHUNK: usize = checksum::CHUNK_BYTES as usize;
    let target = Target::new();
    let eve = target.peer(Role::User, "eve");
    // The long one is compressed.
    for (file, bytes) in [("/short", 60), ("/long", CHUNK + 5000)] {
        let written = Vec::from_iter(b"SECRET ".iter().copied().cycle().take(bytes));
        target.cluster.put(file, &written);
        target.cluster.sh(&format!("pactfs truncate --size 30 {file}; printf xxxxx | pactfs write --offset 10 {file}"));
        assert_eq!(target.cluster.cat(file), [&written[..10], b"xxxxx", &written[15..30]].concat());

        let steps = vec![vec![Op::Locate { path: path(file), offset: 0, length: 1 << 20 }]];
        let answer = eve.ask(Request::Query { as_user: None, at: None, steps }).await;
        let Ok(Response::Results(mut results)) = answer else { panic!("{answer:?}") };
        let Answer::Located(located) = results.remove(0).unwrap().remove(0) else { panic!("it is not located") };
        let (block, patch) = (&located.blocks[0], &located.blocks[1]);
        let get = async |tickets, bytes: usize| {
            let range = BlockRange {
                permit: ReadPermit::Reader(tickets),
                offset: 0,
                bytes: bytes as u32,
                reads_on: false,
                relay: None,
                excerpt: None,
                may_be_unchecked: true,
            };
            let channel = target.channel::<DatanodeProtocol>(&eve.network, &block.datanodes[0]);
            let answer = channel.call_with_body(&datanode::Request::Get(vec![range]), Bytes::new(), LONG).await;
            let Ok((Ok(datanode::Response::Ranges { mut tables, .. }), body)) = answer else { panic!("{answer:?}") };
            tables.remove(0).map(|_| body)
        };
        let mut shown = [&written[..10], &[0; 5], &written[15..30]].concat();
        shown.resize(bytes.min(CHUNK), 0);
        assert!(get(block.tickets.clone(), shown.len()).await.unwrap() == shown);

        let mut widened = block.tickets.clone();
        widened[0].claim.ranges[0].end = 15;
        let with_anothers = [&block.tickets[..], &patch.tickets].concat();
        for (tickets, bytes) in [(widened, bytes), (with_anothers, bytes), (block.tickets.clone(), 2 * CHUNK)] {
            assert_eq!(get(tickets, bytes).await, Err(datanode::Refusal::BadTicket));
        }
    }
}

#[tokio::test]
async fn nobody_else_can_use_or_end_a_session() {
    let target = Target::new();
    let (ada, eve) = (target.peer(Role::User, "ada"), target.peer(Role::User, "eve"));
    let txn = ada.begin().await;
    let mut fuzzer = pactfs_fuzz::Fuzzer::default();
    for request in [
        Request::Abort { txn },
        Request::CloseSession { session: txn.session },
        Request::Renew(pactfs_types::coordinator::Renewal { session: txn.session, ..fuzzer.invent() }),
        Request::Execute(Execute { txn, ..fuzzer.invent() }),
        Request::Allocate {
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
        },
    ] {
        assert_fails(ErrorKind::Denied, eve.ask(request).await);
    }
    assert!(matches!(ada.ask(Request::Outcome { txn }).await, Ok(Response::Outcome(Outcome::Open))));
}

/// Session ids count up, so the next can be guessed, and there is a moment when it has been asked for but has no owner.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_can_they_end_it_while_it_is_being_opened() {
    let target = Target::new();
    let (ada, eve) = (target.peer(Role::User, "ada"), target.peer(Role::User, "eve"));
    let mut last = ada.open_session().await;
    for round in 0..300 {
        let txn = TxnId { session: SessionId(last.0 + 1), seq: 0 };
        let attack = match round % 3 {
            0 => Request::Abort { txn },
            1 => Request::CloseSession { session: txn.session },
            _ => {
                let (steps, receipts) = Default::default();
                Request::Execute(Execute { receipts, ..first_request(txn, steps) })
            }
        };
        let attacks = futures::future::join_all((0..64).map(|_| eve.ask(attack.clone())));
        (_, last) = tokio::join!(attacks, ada.open_session());
        let outcome = ada.ask(Request::Outcome { txn: TxnId { session: last, seq: 0 } }).await;
        assert!(matches!(outcome, Ok(Response::Outcome(Outcome::Open))), "{outcome:?} after {attack:?}");
    }
}

#[tokio::test]
async fn each_role_has_only_its_own_operations() {
    let target = Target::with_jobs();
    let mut fuzzer = pactfs_fuzz::Fuzzer::default();
    let root = Some(Delegation::Trusted(User { name: "admin".into(), groups: vec![], superuser: true }));
    let dn1 = "dn1".parse().unwrap();
    for role in [Role::User, Role::Datanode, Role::Arbiter, Role::Worker, Role::Mount] {
        let peer = target.peer(role, "intruder");
        let mut requests = vec![
            Request::OpenSession { as_user: root.clone(), first: None, host: None },
            Request::Query { as_user: root.clone(), at: None, steps: vec![] },
            Request::DeclareLost { namenode: None },
            Request::CompareReplicas { id: 1 },
            Request::Accounts(accounts::Request::Users),
            Request::Accounts(accounts::Request::ChangeUser {
                name: "ada".into(),
                version: 0,
                change: fuzzer.invent(),
            }),
            Request::Accounts(accounts::Request::RevokeNode(dn1)),
            Request::WorkerEnded { worker: dn1 },
            Request::BlockManager(block_manager::Request::Fsck { id: 1 }),
            Request::BlockManager(block_manager::Request::Drain(dn1)),
            Request::BlockManager(block_manager::Request::Undrain(dn1)),
            Request::BlockManager(block_manager::Request::Forget { datanode: dn1, force: true }),
            Request::BlockManager(block_manager::Request::SetRack { host: "h".into(), rack: "r".into() }),
            Request::BlockManager(block_manager::Request::Rebalance { within_percent: 0 }),
        ];
        requests.extend((role != Role::Datanode).then(|| Request::Report(fuzzer.invent())));
        requests.extend((role != Role::User).then_some(Request::OpenSession {
            as_user: None,
            first: None,
            host: None,
        }));
        for request in requests {
            assert_fails(ErrorKind::Denied, peer.ask(request).await);
        }

        let scheduler = target.channel::<Scheduling>(&peer.network, "sched1");
        for request in [
            jobs::Request::Enrol(fuzzer.invent()),
            jobs::Request::AwaitTerm { worker: fuzzer.invent(), process: 0, after: Default::default() },
            jobs::Request::Heartbeat { worker: fuzzer.invent(), process: 0, disk_wait: Default::default() },
            jobs::Request::Watch,
        ] {
            let answer = scheduler.call(&request, LONG).await.unwrap();
            assert!(matches!(&answer, Err(jobs::Refusal::Failed(it)) if it.kind == ErrorKind::Denied), "{answer:?}");
        }
    }
}

/// Files are owned by name. Whoever owned the scheduler's could rewrite a job's record, and run it as a superuser.
#[test]
fn a_user_cannot_share_a_name_with_a_node_or_the_administrator() {
    let target = Target::with_jobs();
    target.cluster.sh("pactfs user add sched1 --out sched1.toml");
    target.cluster.try_sh("pactfs --cluster sched1.toml chmod 777 /.pactfs/jobs").failed(1, "");
    target.cluster.try_sh("pactfs user add admin --out admin.toml").failed(1, "administrator");
}

/// A commit that lost a conflict just as its coordinator was paused was once told `expired` when it asked again,
/// upon which its client gave up instead of retrying.
#[tokio::test]
async fn a_repeat_of_a_refused_commit_is_told_to_run_again() {
    let target = Target::new();
    let eve = target.peer(Role::User, "eve");
    let txn = eve.begin().await;
    let receipts = eve.store(&eve.ticket(txn).await, b"bytes").await;
    assert_fails(ErrorKind::Invalid, eve.commit(txn, write_first_block("/f", 6), receipts.clone()).await);
    assert_fails(ErrorKind::Conflict, eve.commit(txn, write_first_block("/f", 6), receipts).await);
}
