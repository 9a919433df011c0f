//! Who may write and read what, and the bad requests that anyone may send.

use bytes::Bytes;
use pactfs_compression::StoredChunks;
use pactfs_datanode::Tunables;
use pactfs_types::block_manager::{Orders, ReportSequence};
use pactfs_types::checksum::{BlockSum, CHUNK_BYTES, Chunk};
use pactfs_types::datanode::{BlockRange, GET_BYTES_MAX, Put, ReadPermit, Refusal, Request, Response};
use pactfs_types::ticket::{
    BaseId, Bearer, ExtentProof, Key, PagesTicket, Signed, TICKET_LIFE_MS, Validity, WriteTicket,
};
use pactfs_types::{FilesystemId, Identity, InodeId, Position, Reign, Role};

use crate::cluster::{Cluster, MASTER_KEY, NOW, alice, orders, put_request, read_ticket};
use crate::disk::TestDisk;
use crate::support::{Block, CHUNK, MIB};

#[tokio::test]
async fn a_ticket_earns_a_receipt_and_a_repeat_earns_the_same() {
    let node = Cluster::new().ready_node("dn1").await;
    let block = Block::new(1, 2 * MIB + 7);
    let receipt = node.put(&block).await.unwrap();
    assert_eq!((receipt.copy.block, receipt.bytes, receipt.datanode), (block.id, 2 * MIB as u32 + 7, node.name));
    assert_eq!(Some(receipt.checksum), block.whole().checksum);
    assert_eq!(node.put(&block).await, Ok(receipt));
    assert_eq!(node.get(&block).await, Ok(()));
    assert_eq!(node.get_with(&block, ReadPermit::Writer(node.write_ticket(&block, NOW))).await, Ok(()));
}

#[tokio::test]
async fn forged_and_stolen_tickets_are_refused() {
    let node = Cluster::new().ready_node("dn1").await;
    let (block, other, bob) = (Block::new(1, 100), Block::new(2, 100), Identity::new(Role::User, "bob"));
    let good = node.write_ticket(&block, NOW);
    let sign = |ticket| MASTER_KEY.for_tickets().sign(ticket);
    let later = Validity { reign: Reign(99), ..NOW };
    let forgeries = [
        Key([1; 32]).sign(good.claim.clone()),
        Signed { claim: good.claim.clone(), mac: node.write_ticket(&other, NOW).mac },
        Signed { claim: WriteTicket { validity: later, ..good.claim.clone() }, mac: good.mac },
        sign(WriteTicket { bearer: Bearer::of(&bob), ..good.claim.clone() }),
    ];
    for ticket in forgeries {
        assert_eq!(node.put_with(&block, ticket.clone()).await, Err(Refusal::BadTicket));
        assert_eq!(node.sign_again(ticket.clone()).await, Err(Refusal::BadTicket));
        assert_eq!(node.ask_after(ticket.clone()).await, Refusal::BadTicket);
        assert_eq!(node.get_with(&block, ReadPermit::Writer(ticket)).await, Err(Refusal::BadTicket));
    }
    let elsewhere = sign(WriteTicket { datanodes: vec!["dn2".parse().unwrap()], ..good.claim });
    assert_eq!(node.put_with(&block, elsewhere.clone()).await, Err(Refusal::BadTicket));
    assert_eq!(node.get(&block).await, Err(Refusal::NoCopy));

    let receipt = node.put(&block).await;
    assert_eq!(node.sign_again(elsewhere).await, receipt);
    let forged = Key([1; 32]).sign(read_ticket(&block, &alice(), NOW).claim);
    for ticket in [forged, read_ticket(&block, &bob, NOW)] {
        assert_eq!(node.get_with(&block, ReadPermit::Reader(vec![ticket])).await, Err(Refusal::BadTicket));
    }
}

#[tokio::test]
async fn a_map_shows_only_the_clean_pages_of_its_own_base() {
    const PAGE: usize = 4096;
    let (node, block, key) =
        (Cluster::new().ready_node("dn1").await, Block::new(1, 2 * CHUNK), MASTER_KEY.for_tickets());
    node.put(&block).await.unwrap();
    let get = async |proof, ticket, bytes| {
        let permit = ReadPermit::Mapped(Box::new((proof, ticket)));
        let request = Request::Get(vec![BlockRange {
            permit,
            offset: 0,
            bytes,
            reads_on: false,
            relay: None,
            excerpt: None,
            may_be_unchecked: true,
        }]);
        let (Response::Ranges { mut tables, .. }, body) = node.call(request, Bytes::new()).await? else { panic!() };
        Ok(StoredChunks::verified(block.id, 0..bytes, tables.remove(0)?, body).unwrap().decompress().unwrap())
    };
    // The block's byte 100 is the file's first. Its page 1 is patched, and it has been cut short within page 3.
    let base = BaseId { file: InodeId::ROOT, changed: Position(7) };
    let proof = ExtentProof { base, reign: NOW.reign, file_offset: 0, block: block.id, range: 100..2 * CHUNK_BYTES };
    let (range, patched, bearer) = (0..3 * PAGE as u64 + 5, Bytes::from_static(&[0b10]), Bearer::of(&alice()));
    let ticket = PagesTicket { base, range, page_bytes: PAGE as u64, patched, bearer, validity: NOW };
    let mut shown = vec![0; CHUNK];
    for part in [100..100 + PAGE, 100 + 2 * PAGE..105 + 3 * PAGE] {
        shown[part.clone()].copy_from_slice(&block.data[part]);
    }
    let (good_proof, good_ticket) = (key.sign(proof.clone()), key.sign(ticket.clone()));
    assert!(get(good_proof.clone(), good_ticket.clone(), CHUNK_BYTES).await.unwrap() == shown);
    assert_eq!(get(good_proof.clone(), good_ticket.clone(), 2 * CHUNK_BYTES).await, Err(Refusal::BadTicket));

    for proof in [
        key.sign(ExtentProof { base: BaseId { changed: Position(6), ..base }, ..proof.clone() }),
        key.sign(ExtentProof { reign: Reign(4), ..proof.clone() }),
        Signed { claim: ExtentProof { file_offset: 1, ..proof }, mac: good_proof.mac },
    ] {
        assert_eq!(get(proof, good_ticket.clone(), CHUNK_BYTES).await, Err(Refusal::BadTicket));
    }
    let bob = Bearer::of(&Identity::new(Role::User, "bob"));
    let stale = Validity { issued_ms: NOW.issued_ms - 2 * TICKET_LIFE_MS, ..NOW };
    for (ticket, refusal) in [
        (key.sign(PagesTicket { bearer: bob, ..ticket.clone() }), Refusal::BadTicket),
        (key.sign(PagesTicket { validity: stale, ..ticket.clone() }), Refusal::OldTicket),
        (Signed { claim: PagesTicket { patched: Bytes::new(), ..ticket }, mac: good_ticket.mac }, Refusal::BadTicket),
    ] {
        assert_eq!(get(good_proof.clone(), ticket, CHUNK_BYTES).await, Err(refusal));
    }
}

#[tokio::test]
async fn an_excerpt_has_only_the_bytes_that_were_asked_for_and_of_those_only_what_the_ticket_names() {
    let (node, block) = (Cluster::new().ready_node("dn1").await, Block::new(1, 2 * CHUNK + 100));
    node.put(&block).await.unwrap();
    let mut ticket = read_ticket(&block, &alice(), NOW).claim;
    ticket.ranges = vec![10..CHUNK_BYTES + 10, 2 * CHUNK_BYTES..2 * CHUNK_BYTES + 100];
    let permit = ReadPermit::Reader(vec![MASTER_KEY.for_tickets().sign(ticket)]);
    let get = async |offset, bytes, excerpt: std::ops::Range<u32>| {
        let (permit, asked) = (permit.clone(), Some(excerpt.clone()));
        let request = Request::Get(vec![BlockRange {
            permit,
            offset,
            bytes,
            reads_on: false,
            relay: None,
            may_be_unchecked: true,
            excerpt: asked,
        }]);
        let (Response::Ranges { mut tables, .. }, body) = node.call(request, Bytes::new()).await? else { panic!() };
        Ok(StoredChunks::verified(block.id, excerpt, tables.remove(0)?, body).unwrap().body().to_vec())
    };
    assert_eq!(get(0, CHUNK_BYTES, 5..20).await, Ok([&[0; 5], &block.data[10..20]].concat()));
    let across = get(0, 2 * CHUNK_BYTES, CHUNK_BYTES - 5..CHUNK_BYTES + 15).await;
    assert_eq!(across, Ok([&block.data[CHUNK - 5..CHUNK + 10], &[0; 5]].concat()));
    let last = 2 * CHUNK_BYTES;
    assert_eq!(get(last, 100, last + 99..last + 100).await, Ok(vec![block.data[2 * CHUNK + 99]]));
    for (offset, bytes, excerpt) in [
        (0, CHUNK_BYTES, 7..7),
        (0, 2 * CHUNK_BYTES, 0..10),
        (0, 2 * CHUNK_BYTES, 0..CHUNK_BYTES + 1),
        (last, 100, last - 1..last + 1),
        (last, 100, last..last + 101),
        (last, 100, u32::MAX - 1..u32::MAX),
    ] {
        assert!(matches!(get(offset, bytes, excerpt).await, Err(Refusal::Invalid(_))));
    }
}

#[tokio::test]
async fn tickets_expire_by_the_time_that_orders_and_other_tickets_teach() {
    let node = Cluster::new().ready_node("dn1").await;
    let block = Block::new(1, 100);
    let later = Validity { issued_ms: NOW.issued_ms + TICKET_LIFE_MS + 1, ..NOW };
    node.await_report().await;
    node.put_with(&block, node.write_ticket(&block, later)).await.unwrap();
    assert_eq!(node.put(&block).await, Err(Refusal::OldTicket));
    assert_eq!(node.ask_after(node.write_ticket(&block, NOW)).await, Refusal::NoCopy, "a put may outwait its ticket");
    assert_eq!(node.get(&block).await, Err(Refusal::OldTicket));

    node.obey(orders()).await;
    assert_eq!(node.get(&block).await, Ok(()));
    node.obey(Orders { now_ms: later.issued_ms, ..orders() }).await;
    assert_eq!(node.get(&block).await, Err(Refusal::OldTicket));
}

#[tokio::test]
async fn a_ticket_of_a_new_reign_is_accepted_and_ends_the_old_one_with_its_orders() {
    let node = Cluster::new().ready_node("dn1").await;
    let block = Block::new(1, 100);
    let next = Validity { reign: Reign(NOW.reign.0 + 1), issued_ms: 3 };
    let copy = node.put_with(&block, node.write_ticket(&block, next)).await.unwrap().copy;
    assert_eq!(node.get(&block).await, Err(Refusal::OldTicket));

    node.answer(|_| Orders { delete: vec![copy], ..orders() }).await;
    node.obey(Orders { sequence: ReportSequence { reign: next.reign, number: 0 }, now_ms: 3, ..orders() }).await;
    assert_eq!(node.get_with(&block, ReadPermit::Reader(vec![read_ticket(&block, &alice(), next)])).await, Ok(()));
}

#[tokio::test]
async fn the_tickets_of_an_aborted_transaction_are_revoked() {
    let node = Cluster::new().ready_node("dn1").await;
    let block = Block::new(1, 100);
    node.obey(Orders { revoked: vec![block.id.txn], ..orders() }).await;
    assert_eq!(node.put(&block).await, Err(Refusal::Revoked));
    node.put(&Block::new(2, 100)).await.unwrap();
}

#[tokio::test]
async fn a_late_put_is_let_in_for_just_as_long_as_a_renewal_of_its_transaction_would_be() {
    let node = Cluster::new().ready_node("dn1").await;
    let (block, other) = (Block::new(1, 100), Block::new(2, 100));
    let after = |lives| Validity { issued_ms: NOW.issued_ms + lives * (TICKET_LIFE_MS + 1), ..NOW };
    let renew = async |ticket| node.call(Request::Renew(ticket), Bytes::new()).await.map(drop);
    node.obey(Orders { now_ms: after(1).issued_ms, ..orders() }).await;
    let fresh = node.write_ticket(&block, after(1));
    let bobs = WriteTicket { bearer: Bearer::of(&Identity::new(Role::User, "bob")), ..fresh.claim.clone() };
    assert_eq!(renew(node.write_ticket(&block, NOW)).await, Err(Refusal::OldTicket));
    assert_eq!(renew(Key([1; 32]).sign(fresh.claim.clone())).await, Err(Refusal::BadTicket));
    assert_eq!(renew(MASTER_KEY.for_tickets().sign(bobs)).await, Err(Refusal::BadTicket));
    assert_eq!(node.put(&block).await, Err(Refusal::OldTicket));

    renew(fresh).await.unwrap();
    node.put(&block).await.unwrap();
    assert_eq!(node.put(&other).await, Err(Refusal::OldTicket));
    let old = node.write_ticket(&block, NOW);
    assert_eq!(node.get_with(&block, ReadPermit::Writer(old.clone())).await, Err(Refusal::OldTicket));
    assert_eq!(node.sign_again(old).await, Err(Refusal::OldTicket));

    node.obey(Orders { now_ms: after(2).issued_ms, ..orders() }).await;
    assert_eq!(node.put(&block).await, Err(Refusal::OldTicket));

    renew(node.write_ticket(&block, after(2))).await.unwrap();
    node.obey(Orders { now_ms: after(2).issued_ms, revoked: vec![block.id.txn], ..orders() }).await;
    assert_eq!(node.put(&block).await, Err(Refusal::Revoked));
    assert_eq!(renew(node.write_ticket(&block, after(2))).await, Err(Refusal::Revoked));
}

#[tokio::test]
async fn a_restarted_datanode_waits_for_orders_and_then_signs_again_as_a_new_incarnation() {
    let (cluster, block) = (Cluster::new(), Block::new(1, 100));
    let node = cluster.ready_node("dn1").await;
    let before = node.put(&block).await.unwrap();
    let wreck = node.disk.state().after_power_cut(1);

    let node = cluster.start("dn1", wreck, Tunables::default()).unwrap();
    assert_eq!(node.get(&block).await, Err(Refusal::NotReady));
    node.obey(orders()).await;
    let after = node.sign_again(node.write_ticket(&block, NOW)).await.unwrap();
    assert!(after.copy == before.copy && after.incarnation != before.incarnation);
    assert_eq!(node.sign_again(node.write_ticket(&Block::new(2, 1), NOW)).await, Err(Refusal::NoCopy));
}

#[tokio::test]
async fn another_filesystem_can_neither_read_nor_reclaim_even_after_rot_in_the_label() {
    let (cluster, block) = (Cluster::new(), Block::new(1, 100));
    let node = cluster.ready_node("dn1").await;
    let copy = node.put(&block).await.unwrap().copy;
    let rotten = node.disk.state().after_kill();
    // The same bit of each of its first lines.
    (14..430).step_by(28).for_each(|byte| rotten.flip_bit("filesystem", byte, 0));

    for node in [node, cluster.start("dn1", rotten, Tunables::default()).unwrap()] {
        let foreign = Orders { filesystem: FilesystemId(43), delete: vec![copy], ..orders() };
        node.answer(|_| foreign.clone()).await;
        assert_eq!(node.answer(|_| foreign).await.filesystem, Some(orders().filesystem));
        assert_eq!(node.get(&block).await, Err(Refusal::NotReady));
        node.obey(orders()).await;
        assert_eq!(node.get(&block).await, Ok(()));
    }
}

#[tokio::test]
async fn copies_without_a_label_are_not_offered_to_whoever_asks_first() {
    let cluster = Cluster::new();
    let node = cluster.ready_node("dn1").await;
    node.put(&Block::new(1, 100)).await.unwrap();
    let disk: TestDisk = node.disk.state().after_kill();
    pactfs_host::Disk::remove(&disk, "filesystem").unwrap();
    let error = cluster.start("dn1", disk, Tunables::default()).err().unwrap();
    assert!(error.to_string().contains("missing or ruined"));
}

#[tokio::test]
async fn malformed_puts_and_gets_are_refused_and_store_nothing() {
    let node = Cluster::new().ready_node("dn1").await;
    let block = Block::new(1, 80_000);
    let good = put_request(&block, 0, node.write_ticket(&block, NOW));
    let puts = [
        Put { block_bytes: 0, ..good.clone() },
        Put { block_bytes: u32::MAX, ..good.clone() },
        Put { block_sum: BlockSum(good.block_sum.0.map(|byte| !byte), good.block_sum.kind()), ..good.clone() },
        Put { offset: u32::MAX, ..good.clone() },
        Put { chunks: Vec::new(), ..good.clone() },
        Put { chunks: good.chunks.iter().map(|&chunk| Chunk { sum: 1, ..chunk }).collect(), ..good.clone() },
        Put { chunks: vec![Chunk { stored_bytes: u32::MAX, sum: 1 }; 3], ..good },
    ];
    for put in puts {
        assert!(matches!(node.call(Request::Put(put), block.data.clone()).await, Err(Refusal::Invalid(_))));
    }
    assert_eq!(node.get(&block).await, Err(Refusal::NoCopy));

    node.put(&block).await.unwrap();
    let permit = ReadPermit::Reader(vec![read_ticket(&block, &alice(), NOW)]);
    let range = |offset, bytes| BlockRange {
        permit: permit.clone(),
        offset,
        bytes,
        reads_on: true,
        relay: None,
        excerpt: None,
        may_be_unchecked: true,
    };
    for ranges in [vec![range(0, u32::MAX); 2], vec![range(0, GET_BYTES_MAX + 1)], vec![range(0, 0); 5000]] {
        assert!(matches!(node.call(Request::Get(ranges), Bytes::new()).await, Err(Refusal::Invalid(_))));
    }
    let ranges = vec![range(CHUNK_BYTES, CHUNK_BYTES), range(u32::MAX, CHUNK_BYTES), range(0, CHUNK_BYTES)];
    let Ok((Response::Ranges { tables: results, .. }, body)) = node.call(Request::Get(ranges), Bytes::new()).await
    else {
        panic!()
    };
    assert!(matches!(results[..], [Ok(_), Err(Refusal::Invalid(_)), Ok(_)]));
    assert_eq!(body, [&block.data[CHUNK..2 * CHUNK], &block.data[..CHUNK]].concat());
}
