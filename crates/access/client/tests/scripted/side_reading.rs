use bytes::Bytes;
use pactfs_client::Transaction;
use pactfs_types::op::Op;

use crate::stage::{Stage, patient};
use crate::{noise, path};

/// A transaction that has read `/a` once, by way of the coordinator.
async fn reading() -> (Stage, Transaction) {
    let stage = Stage::new("aaa", patient());
    stage.client.put(&path("/a"), noise(1000)).await.unwrap();
    let txn = stage.client.begin().await.unwrap();
    read(&txn, 0).await;
    stage.world().executed.clear();
    (stage, txn)
}

async fn read(txn: &Transaction, offset: usize) {
    assert_eq!(txn.read_range(&path("/a"), offset as u64, 10).await.unwrap(), noise(1000)[offset..][..10]);
}

/// The offsets of the reads that the coordinator has run: those that it located, and those that it was only told of.
fn heard(stage: &Stage) -> [Vec<u64>; 2] {
    let mut heard = [Vec::new(), Vec::new()];
    for op in stage.world().executed.iter().flat_map(|request| request.steps.iter().flatten()) {
        match op {
            Op::Locate { offset, .. } => heard[0].push(*offset),
            Op::HasRead { ranges, .. } => heard[1].extend(ranges.iter().map(|range| range.start)),
            _ => {}
        }
    }
    heard
}

#[tokio::test]
async fn the_coordinator_hears_of_every_read_before_the_commit_in_few_requests() {
    let (stage, txn) = reading().await;
    for offset in 0..100 {
        read(&txn, offset).await;
    }
    txn.commit().await.unwrap();
    let [located, told] = heard(&stage);
    assert!(stage.world().executed.len() < 20 && told.len() > 80);
    let mut all = [located, told].concat();
    all.sort_unstable();
    assert_eq!(all, Vec::from_iter(0..100));
}

#[tokio::test]
async fn bytes_written_under_any_name_are_left_to_the_coordinator_and_after_a_rename_all_are() {
    let (stage, txn) = reading().await;
    txn.write(&path("/link-to-a"), 100, Bytes::from_static(b"new")).await.unwrap();
    for offset in [90, 91, 102, 103] {
        read(&txn, offset).await;
    }
    txn.rename(&path("/b"), &path("/c")).await.unwrap();
    for offset in [500, 600] {
        read(&txn, offset).await;
    }
    assert_eq!(heard(&stage), [vec![91, 102, 500, 600], vec![90, 103]]);
}

/// Told of it after the write, the coordinator would take it for a read of the transaction's own bytes, and not
/// validate it.
#[tokio::test]
async fn an_answer_that_a_write_has_overtaken_is_not_used() {
    let (stage, txn) = reading().await;
    stage.world().holds_side_reads = true;
    let overtake = async {
        stage.until(|world| world.side_reads == 1).await;
        txn.write(&path("/link-to-a"), 105, Bytes::from_static(b"new")).await.unwrap();
        stage.world().holds_side_reads = false;
    };
    tokio::join!(read(&txn, 100), overtake);
    txn.commit().await.unwrap();
    assert_eq!(heard(&stage), [vec![100], vec![]]);
}

#[tokio::test]
async fn a_read_that_is_declined_goes_to_the_coordinator() {
    let (stage, txn) = reading().await;
    stage.world().declines_side_reads = true;
    read(&txn, 100).await;
    assert_eq!(stage.world().side_reads, 1);
    assert_eq!(heard(&stage), [vec![100], vec![]]);
}
