//! Reads and writes that take several tries, as on a slow link.

use std::future::pending;
use std::time::Duration;

use bytes::Bytes;
use pactfs_client::Options;
use pactfs_types::datanode::Refusal;

use crate::stage::{BLOCK_BYTES, Mood, NEVER, Stage, World, patient};
use crate::{noise, path};

/// Stores `/a`, whose first block every datanode will refuse in these ways, last first.
async fn stage(options: Options, blocks: usize, refusals: &[Refusal]) -> (Stage, Bytes) {
    let (stage, data) = (Stage::new("aa", options), noise(blocks * BLOCK_BYTES));
    stage.client.put(&path("/a"), data.clone()).await.unwrap();
    for disk in &mut stage.world().disks {
        disk.read_refusals.insert(*disk.blocks.keys().next().unwrap(), refusals.to_vec());
    }
    (stage, data)
}

#[tokio::test]
async fn what_came_after_a_gap_is_not_fetched_again() {
    let (stage, data) = stage(Options { probe_timeout: NEVER, ..patient() }, 8, &[Refusal::OldTicket]).await;
    assert_eq!(stage.client.read(&path("/a")).await.unwrap(), data);
    assert_eq!(stage.world().disks.iter().map(|disk| disk.ranges_served).sum::<usize>(), 8);
}

#[tokio::test]
async fn a_read_that_breaks_off_after_longer_than_its_timeout_is_tried_again() {
    let timeout = Duration::from_secs(12);
    let (stage, data) = stage(Options { timeout, ..patient() }, 1, &[Refusal::Busy]).await;
    stage.world().disks.iter_mut().for_each(|disk| disk.mood = Mood::Busy(timeout * 3 / 4));
    assert_eq!(stage.client.read(&path("/a")).await.unwrap(), data);
}

#[tokio::test]
async fn a_block_that_moves_late_in_a_long_read_is_not_called_corrupt() {
    let (stage, data) = stage(patient(), 1, &[Refusal::NoCopy, Refusal::OldTicket, Refusal::OldTicket]).await;
    let txn = stage.client.begin().await.unwrap();
    assert_eq!(txn.read(&path("/a")).await.unwrap(), data);
}

/// Each try gets the block that has just been appended, and is no nearer its end for that.
#[tokio::test]
async fn a_read_of_a_growing_file_gives_up_in_time_on_a_block_that_cannot_be_had() {
    let options = Options { timeout: Duration::from_secs(12), probe_timeout: NEVER, ..patient() };
    let (stage, _) = stage(options, 1, &vec![Refusal::Busy; 60]).await;
    stage.world().disks.iter_mut().for_each(|disk| disk.refusal_time = Duration::from_secs(1));
    let (file, refusals_left) = (path("/a"), |world: &World| world.disks[0].read_refusals.values().flatten().count());
    let append = async {
        loop {
            let left = refusals_left(&stage.world());
            // The stage adds whatever is written to the end.
            _ = stage.client.put(&file, noise(10)).await;
            stage.until(|world| refusals_left(world) < left).await;
        }
    };
    let error = tokio::select! {
        read = stage.client.read(&file) => read.map(drop).expect_err("it outlasted every refusal"),
        never = append => never,
    };
    assert!(error.message.contains("can be reached"), "{error}");
}

/// So it is with a file that is replaced more often than it can cross a slow link.
#[tokio::test]
async fn a_read_that_gets_no_further_before_its_tickets_expire_takes_a_snapshot() {
    let datanode_timeout = Duration::from_millis(500);
    let options = Options { datanode_timeout, timeout: NEVER, probe_timeout: NEVER, ..patient() };
    let (stage, data) = stage(options, 1, &vec![Refusal::OldTicket; 20]).await;
    let (file, other) = (path("/a"), path("/b"));
    stage.client.put(&other, noise(BLOCK_BYTES)).await.unwrap();
    stage.world().disks.iter_mut().for_each(|disk| disk.refusal_time = 2 * datanode_timeout);
    let executed = stage.world().executed.len();
    let is_pinned = || stage.world().executed.len() > executed;
    let keep_bytes_crossing = async {
        while !is_pinned() {
            stage.client.read(&other).await.unwrap();
        }
        stage.world().disks.iter_mut().for_each(|disk| disk.read_refusals.clear());
        pending().await
    };
    tokio::select! {
        read = stage.client.read(&file) => assert_eq!(read.unwrap(), data),
        () = keep_bytes_crossing => {}
    }
    assert!(is_pinned());
}

#[tokio::test]
async fn a_put_that_breaks_off_after_longer_than_its_timeout_is_tried_again() {
    let timeout = Duration::from_secs(12);
    let stage = Stage::new("aa", Options { timeout, probe_timeout: NEVER, ..patient() });
    stage.world().disks.iter_mut().for_each(|disk| (disk.mood, disk.put_time) = (Mood::Late, timeout * 5 / 4));
    stage.client.put(&path("/a"), noise(10)).await.unwrap();
}

#[tokio::test]
async fn a_put_whose_time_runs_out_as_it_asks_for_a_ticket_blames_the_datanodes() {
    let stage = Stage::new("aa", patient());
    stage.world().disks.iter_mut().for_each(|disk| disk.mood = Mood::Unready);
    stage.world().ticket_time = Duration::from_secs(2);
    let error = stage.client.put(&path("/a"), noise(10)).await.unwrap_err();
    assert!(error.message.contains("two datanodes could not be written to"), "{error}");
}

#[tokio::test]
async fn comparing_many_rows_may_take_longer_than_the_timeout() {
    let timeout = Duration::from_secs(1);
    let stage = Stage::new("aaa", Options { timeout, ..patient() });
    // Twice the timeout, and then it must begin again.
    stage.world().comparison_polls = 20;
    stage.world().failing_comparisons = 1;
    stage.client.compare_replicas().await.unwrap();

    stage.world().failing_comparisons = u32::MAX;
    assert_eq!(stage.client.compare_replicas().await.unwrap_err().kind, pactfs_types::ErrorKind::Unavailable);
}
