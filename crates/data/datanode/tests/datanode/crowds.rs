//! Ranges that readers leave with a datanode for others.

use bytes::Bytes;
use pactfs_types::checksum::BlockSum;
use pactfs_types::datanode::{BlockRange, CrowdRequest, ReadPermit, Refusal, Request, Response, TurnEnd};
use pactfs_types::ticket::ReadTicket;

use crate::cluster::{Cluster, MASTER_KEY, NOW, Node, alice, read_ticket};
use crate::support::{Block, MIB, eventually};

/// The first `bytes` of a block, with a ticket for the first `readable`.
fn range(block: &Block, bytes: usize, readable: usize, passer: &str) -> BlockRange {
    let ranges = std::iter::once(0..readable as u32).collect();
    let ticket = MASTER_KEY.for_tickets().sign(ReadTicket { ranges, ..read_ticket(block, &alice(), NOW).claim });
    let permit = ReadPermit::Reader(vec![ticket]);
    BlockRange { permit, offset: 0, bytes: bytes as u32, reads_on: false, passer: passer.parse().ok() }
}

async fn ask(node: &Node, request: CrowdRequest) -> Result<(Response, Bytes), Refusal> {
    node.call(Request::Crowd(request), Bytes::new()).await
}

async fn deposit(passer: &Node, block: &Block) {
    let (asked, stored) = (range(block, MIB, MIB, "dn2"), block.stored(0));
    let request = Request::Crowd(CrowdRequest::Deposit { asked, chunks: stored.table().to_vec() });
    passer.call(request, stored.body().clone()).await.unwrap();
}

/// The holder, the passer with which a first reader has left `left`, and the sum that a second reader is told.
async fn after_one_reader(block: &Block, left: &Block) -> (Node, Node, BlockSum) {
    let cluster = Cluster::new();
    let (holder, passer) = (cluster.ready_node("dn1").await, cluster.ready_node("dn2").await);
    holder.put(block).await.unwrap();
    let turn = async |passer| {
        ask(&holder, CrowdRequest::AwaitTurn { asked: range(block, MIB, MIB, passer), shuns_passers: false })
            .await
            .unwrap()
            .0
    };
    let Response::Turn { number, from: None } = turn("dn2").await else { panic!("only the holder has it") };
    deposit(&passer, left).await;
    ask(&holder, CrowdRequest::EndTurn { block: block.id, number, end: TurnEnd::Deposited }).await.unwrap();
    let Response::Turn { number, from: Some((from, sum)) } = turn("dn3").await else { panic!("the passer is free") };
    assert_eq!(from, passer.name);
    ask(&holder, CrowdRequest::EndTurn { block: block.id, number, end: TurnEnd::NotKept }).await.unwrap();
    (holder, passer, sum)
}

#[tokio::test]
async fn a_range_is_passed_on_and_its_sum_told_only_if_a_ticket_names_all_of_it() {
    let block = Block::text(1, MIB);
    let (holder, passer, sum) = after_one_reader(&block, &block).await;
    let take = async |bytes, readable| {
        ask(&passer, CrowdRequest::Take { asked: range(&block, bytes, readable, "dn3"), sum }).await.map(|it| it.1)
    };
    assert!(take(MIB, MIB).await.unwrap() == block.stored(0).body());
    assert_eq!(take(MIB, MIB - 1).await.err(), Some(Refusal::BadTicket));
    assert_eq!(take(MIB - 1, MIB - 1).await.err(), Some(Refusal::NoCopy));
    let turn =
        ask(&holder, CrowdRequest::AwaitTurn { asked: range(&block, MIB, MIB - 1, "dn4"), shuns_passers: false }).await;
    assert_eq!(turn.err(), Some(Refusal::BadTicket));
}

#[tokio::test]
async fn other_bytes_than_the_holders_are_never_passed_on_although_their_checksums_fit() {
    let block = Block::new(1, MIB);
    let (_holder, passer, sum) = after_one_reader(&block, &block.impostor(MIB)).await;
    let taken = ask(&passer, CrowdRequest::Take { asked: range(&block, MIB, MIB, "dn3"), sum }).await;
    assert_eq!(taken.err(), Some(Refusal::NoCopy));
    assert_eq!(passer.get(&block).await, Err(Refusal::NoCopy));
}

#[tokio::test]
async fn nor_are_the_bytes_of_a_copy_that_the_holder_had_earlier_under_the_same_id() {
    let block = Block::new(1, MIB);
    let impostor = block.impostor(MIB);
    let (holder, passer, _) = after_one_reader(&impostor, &impostor).await;
    let store = holder.datanode.store();
    let copy = store.held(block.id).unwrap().stored.copy;
    store.doom(copy);
    eventually("the copy is gone", || store.condition(copy).is_none()).await;
    holder.put(&block).await.unwrap();
    let asked = range(&block, MIB, MIB, "dn4");
    let turn = ask(&holder, CrowdRequest::AwaitTurn { asked: asked.clone(), shuns_passers: false }).await.unwrap().0;
    let Response::Turn { from: Some((_, sum)), .. } = turn else { panic!("the passer is free") };
    assert_eq!(ask(&passer, CrowdRequest::Take { asked, sum }).await.err(), Some(Refusal::NoCopy));
}
