//! Reads that are routed through datanodes which hold no copy.

use std::ops::Range;

use bytes::Bytes;
use pactfs_compression::StoredChunks;
use pactfs_datanode::store::{BlockPart, WholeBlock};
use pactfs_host::Frame;
use pactfs_net::RESERVED_BYTES_MAX;
use pactfs_types::checksum::{CHUNK_BYTES, Chunk};
use pactfs_types::coding::Fragment;
use pactfs_types::datanode::{BlockRange, ReadPermit, Refusal, Request, Response, RoutedRange};
use pactfs_types::routes::{AHEAD_BYTES_MAX, GetPiece, Holder, PIECE_BYTES, RoutedBlock};
use pactfs_types::ticket::ReadTicket;

use crate::cluster::{Cluster, MASTER_KEY, NOW, Node, alice, read_ticket};
use crate::support::{Block, CHUNK, MIB, eventually};

const WHOLE: Range<u32> = 0..MIB as u32;

/// Stores a block, and names that copy.
async fn store(holder: &Node, block: &Block) -> RoutedBlock {
    let holders =
        vec![Holder { datanode: holder.name, nonce: holder.put(block).await.unwrap().copy.nonce, fragment: None }];
    RoutedBlock { id: block.id, bytes: block.data.len() as u32, holders }
}

fn asking(block: &Block, range: Range<u32>, readable: Range<u32>) -> BlockRange {
    let ticket = ReadTicket { ranges: vec![readable], ..read_ticket(block, &alice(), NOW).claim };
    let permit = ReadPermit::Reader(vec![MASTER_KEY.for_tickets().sign(ticket)]);
    BlockRange {
        permit,
        offset: range.start,
        bytes: range.len() as u32,
        reads_on: false,
        relay: None,
        excerpt: None,
        may_be_unchecked: true,
    }
}

async fn read(relay: &Node, block: &RoutedBlock, asked: BlockRange) -> Result<Bytes, Refusal> {
    let range = asked.offset..asked.offset + asked.bytes;
    let request = Request::GetRouted(vec![RoutedRange { asked, block: block.clone(), ahead_bytes: AHEAD_BYTES_MAX }]);
    let (Response::Routed(mut results), body) = relay.call(request, Bytes::new()).await? else { panic!("no ranges") };
    let (table, _) = results.remove(0).inspect_err(|_| assert!(body.is_empty()))?;
    Ok(StoredChunks::verified(block.id, range, table, body).unwrap().decompress().unwrap())
}

async fn holder_and_relay() -> (Node, Node) {
    let cluster = Cluster::new();
    (cluster.ready_node("dn1").await, cluster.ready_node("dn2").await)
}

#[tokio::test]
async fn a_relay_gives_only_what_a_ticket_names_even_if_it_has_the_rest() {
    let ((holder, relay), block) = (holder_and_relay().await, Block::text(1, MIB));
    let routed = store(&holder, &block).await;
    assert!(read(&relay, &routed, asking(&block, WHOLE, WHOLE)).await.unwrap() == block.data);

    let partly = read(&relay, &routed, asking(&block, WHOLE, 10..WHOLE.end - 1)).await.unwrap();
    assert!(partly == [&[0; 10], &block.data[10..MIB - 1], &[0]].concat());
    assert_eq!(read(&relay, &routed, asking(&block, WHOLE, 0..1000)).await, Err(Refusal::BadTicket));
    assert_eq!(read(&relay, &routed, asking(&Block::text(2, MIB), WHOLE, WHOLE)).await, Err(Refusal::BadTicket));
    let short = read(&relay, &routed, asking(&block, 0..1000, 0..1000)).await;
    assert!(matches!(short, Err(Refusal::Invalid(_))), "a range ends where a chunk does");

    for (node, hops_left) in [(&relay, 1), (&holder, 0)] {
        let request = Request::GetPiece(GetPiece { block: routed.clone(), offset: 0, hops_left, is_crowded: false });
        assert_eq!(node.call(request, Bytes::new()).await.err(), Some(Refusal::BadTicket));
    }
}

#[tokio::test]
async fn a_holder_sends_each_piece_once_and_none_beyond_the_tickets() {
    let ((holder, relay), block) = (holder_and_relay().await, Block::new(1, MIB));
    let routed = store(&holder, &block).await;
    let reads = (0..5).map(|_| read(&relay, &routed, asking(&block, 0..PIECE_BYTES, 0..PIECE_BYTES)));
    futures::future::try_join_all(reads).await.unwrap();
    assert_eq!(holder.datanode.traffic_bytes().1, u64::from(PIECE_BYTES));
}

#[tokio::test]
async fn the_bytes_of_an_earlier_copy_under_the_same_id_never_pass_for_the_true_ones() {
    let ((holder, relay), block) = (holder_and_relay().await, Block::new(1, MIB));
    let (impostor, whole) = (block.impostor(MIB), || asking(&block, WHOLE, WHOLE));
    let planted = store(&holder, &impostor).await;
    assert!(read(&relay, &planted, whole()).await.unwrap() == impostor.data);
    let mut guessed = planted.clone();
    guessed.holders[0].nonce ^= 1;
    assert_eq!(read(&relay, &guessed, whole()).await, Err(Refusal::NoCopy));

    let copy = holder.datanode.store().held(block.id).unwrap().stored.copy;
    holder.datanode.store().doom(copy);
    eventually("the copy is gone", || holder.datanode.store().condition(copy).is_none()).await;
    let routed = store(&holder, &block).await;
    assert!(read(&relay, &routed, whole()).await.unwrap() == block.data);
}

#[tokio::test]
async fn a_block_that_cannot_exist_is_refused() {
    let ((holder, relay), block) = (holder_and_relay().await, Block::new(1, MIB));
    let routed = store(&holder, &block).await;
    let many = RoutedBlock { holders: routed.holders.repeat(1000), ..routed.clone() };
    let sized = [0, 1, u32::MAX].map(|bytes| RoutedBlock { bytes, ..routed.clone() });
    for wrong in sized.into_iter().chain([many, RoutedBlock { holders: Vec::new(), ..routed }]) {
        assert!(matches!(read(&relay, &wrong, asking(&block, WHOLE, WHOLE)).await, Err(Refusal::Invalid(_))));
    }
}

#[tokio::test]
async fn a_reader_that_takes_no_answers_has_only_so_many_made() {
    const READS: u64 = 100;
    let (cluster, block) = (Cluster::new(), Block::new(1, 4 * MIB));
    let (holder, relay) = (cluster.ready_node("dn1").await, cluster.ready_node("dn2").await);
    let (routed, all) = (store(&holder, &block).await, 0..4 * MIB as u32);
    let asked = asking(&block, all.clone(), all);
    let request = Request::GetRouted(vec![RoutedRange { asked: asked.clone(), block: routed.clone(), ahead_bytes: 0 }]);
    let mut line = cluster.network(&alice()).connect(&relay.addr).await.unwrap();
    (1..=READS)
        .for_each(|call| line.sender.queue(Frame { call, head: line.format.encode(&request), body: Bytes::new() }));
    line.sender.flush();

    let made = || relay.datanode.traffic_bytes().1;
    eventually("an answer is made", || made() > 0).await;
    assert!(read(&relay, &routed, asked).await.unwrap() == block.data, "other readers are not held up");
    // The sockets hold some too.
    assert!(made() <= u64::from(RESERVED_BYTES_MAX) * 3 / 2, "{} MiB of answers were made", made() >> 20);
    for _ in 0..READS {
        assert!(line.receiver.receive().await.unwrap().body == block.data);
    }
}

#[tokio::test]
async fn a_fragment_that_is_being_deleted_yields_no_more_of_a_chunk_than_was_asked_for() {
    let ((taker, leaver), block) = (holder_and_relay().await, Block::new(1, CHUNK));
    let fragment = Fragment { number: 0, block_bytes: CHUNK_BYTES };
    let whole =
        WholeBlock { block: block.id, bytes: fragment.nominal_bytes(), checksum: None, fragment: Some(fragment) };
    let table = vec![Chunk::of(block.id, 0, &block.data), Chunk::of(block.id, 1, b"label")];
    let part = BlockPart::new(whole, 0, table, [&block.data, &b"label"[..]].concat().into()).unwrap();
    taker.datanode.store().put(part.clone()).await.unwrap();
    let copy = leaver.datanode.store().put(part).await.unwrap().unwrap().copy;
    leaver.disk.state().syncs_hang = true;
    leaver.datanode.store().doom(copy);

    let holders = vec![Holder { datanode: leaver.name, nonce: copy.nonce, fragment: Some(0) }];
    let routed = RoutedRange {
        asked: asking(&block, 0..10, 0..10),
        block: RoutedBlock { id: block.id, bytes: 10, holders },
        ahead_bytes: 0,
    };
    let all = asking(&block, 0..CHUNK_BYTES, 0..CHUNK_BYTES);
    let mut sent = Vec::new();
    for request in [Request::Get(vec![all]), Request::Get(vec![routed.asked.clone()]), Request::GetRouted(vec![routed])]
    {
        sent.push(leaver.call(request, Bytes::new()).await.map(|(_, body)| body.len()));
    }
    leaver.disk.state().syncs_hang = false;
    assert_eq!(sent, [Ok(CHUNK), Ok(0), Ok(0)]);
}
