//! Reads that are routed through datanodes which hold no copy.

use std::ops::Range;

use bytes::Bytes;
use pactfs_compression::StoredChunks;
use pactfs_types::datanode::{BlockRange, ReadPermit, Refusal, Request, Response, RoutedRange};
use pactfs_types::routes::{AHEAD_BYTES_MAX, GetPiece, Holder, PIECE_BYTES, RoutedBlock};
use pactfs_types::ticket::ReadTicket;

use crate::cluster::{Cluster, MASTER_KEY, NOW, Node, alice, read_ticket};
use crate::support::{Block, MIB, eventually};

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
    BlockRange { permit, offset: range.start, bytes: range.len() as u32, reads_on: false, relay: None }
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
