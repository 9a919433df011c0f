use std::time::Duration;

use pactfs_client::Options;
use pactfs_types::ErrorKind;
use pactfs_types::checksum::Chunk;

use crate::stage::{BLOCK_BYTES, Mood, NEVER, Stage, patient};
use crate::{noise, path, text};

fn block_lengths(stage: &Stage) -> Vec<usize> {
    stage.world().disks[0].blocks.values().map(|block| block.bytes as usize).collect()
}

#[tokio::test]
async fn small_writes_share_a_block_only_with_writes_to_the_same_file() {
    let stage = Stage::new("aaa", patient());
    let txn = stage.client.begin().await.unwrap();
    for _ in 0..3 {
        txn.append(&path("/a"), noise(4096)).await.unwrap();
        txn.append(&path("/b"), noise(10)).await.unwrap();
    }
    assert_eq!(txn.read(&path("/b")).await.unwrap(), noise(10).repeat(3));
    assert_eq!(stage.copies(), [0, 0, 0]);

    txn.rename(&path("/a"), &path("/c")).await.unwrap();
    txn.append(&path("/a"), noise(1)).await.unwrap();
    txn.flush().await.unwrap();
    assert_eq!(block_lengths(&stage), [3 * 4096, 30, 1]);
    assert_eq!(txn.read(&path("/b")).await.unwrap(), noise(10).repeat(3));
}

#[tokio::test]
async fn idle_transactions_give_up_their_buffers_to_one_that_needs_room() {
    let stage = Stage::new("aaa", Options { buffer_bytes_max: 4000, ..patient() });
    let mut idle = Vec::new();
    for _ in 0..50 {
        let txn = stage.client.begin().await.unwrap();
        txn.append(&path("/a"), noise(900)).await.unwrap();
        idle.push(txn);
    }
    assert!(stage.copies()[0] >= 50 - 4000 / 900);
}

#[tokio::test]
async fn a_put_is_one_request_that_carries_all_three_receipts() {
    let stage = Stage::new("aaaa", patient());
    stage.client.put(&path("/a"), noise(5 * BLOCK_BYTES / 2)).await.unwrap();
    assert_eq!(stage.copies(), [3, 3, 3, 0]);
    let world = stage.world();
    assert!(matches!(&world.executed[..], [only] if only.commit && only.receipts.len() == 9));
}

#[tokio::test]
async fn paused_and_full_datanodes_are_passed_over_and_then_avoided() {
    let stage = Stage::new("aaaaa", patient());
    stage.world().disks[0].mood = Mood::Paused;
    stage.world().disks[1].mood = Mood::Full;
    stage.client.put(&path("/a"), noise(10)).await.unwrap();
    stage.world().disks.iter_mut().for_each(|disk| disk.mood = Mood::Well);
    stage.client.put(&path("/b"), noise(10)).await.unwrap();
    assert_eq!(stage.copies(), [0, 0, 2, 2, 2]);
}

/// As in a process that was paused or starved. At the retry budget's trickle, the last would wait for over a minute.
#[tokio::test]
async fn thousands_of_blocks_whose_tickets_expired_together_are_all_stored() {
    let stage = Stage::new("aaa", Options { probe_timeout: NEVER, ..patient() });
    stage.world().disks.iter_mut().for_each(|disk| disk.mood = Mood::Late);
    let put = async |number: u32| stage.client.put(&path(&format!("/{number}")), noise(10)).await;
    futures::future::try_join_all((0..3000).map(put)).await.unwrap();
}

#[tokio::test]
async fn busy_datanodes_are_not_mistaken_for_paused_ones() {
    let stage = Stage::new("aaaaa", patient());
    stage.world().disks.iter_mut().for_each(|disk| disk.mood = Mood::Busy(Duration::from_secs(3)));
    stage.client.put(&path("/a"), noise(10)).await.unwrap();
    assert_eq!(stage.copies(), [1, 1, 1, 0, 0]);
}

/// Past overload every put used to time out and go to other datanodes too, which lengthened their queues in turn.
#[tokio::test]
async fn a_put_outwaits_its_timeout_in_a_queue_that_moves_but_not_in_one_that_is_stuck() {
    let second = Duration::from_secs(1);
    let stage = Stage::new("aaaaa", Options { stuck_after: 2 * second, datanode_timeout: 3 * second, ..patient() });
    stage.world().disks[0].mood = Mood::Queueing { delay: 3600 * second, still_ms: 60_000 };
    stage.world().disks[1..3].iter_mut().for_each(|disk| disk.mood = Mood::Queueing { delay: 4 * second, still_ms: 0 });
    stage.client.put(&path("/a"), noise(10)).await.unwrap();
    assert_eq!(stage.copies(), [0, 1, 1, 1, 0]);
}

/// The ticket's only copy in another rack was in a long queue that moved, so the writer never turned to its spares.
#[tokio::test]
async fn a_put_does_not_wait_in_the_queue_of_a_sick_datanode() {
    let (probe_after, stuck_after) = (Duration::from_millis(10), Duration::from_millis(400));
    let last_copies_grace = Duration::from_millis(1);
    let stage = Stage::new("aabb", Options { probe_after, stuck_after, last_copies_grace, ..patient() });
    stage.world().disks[2].mood = Mood::Queueing { delay: Duration::from_secs(3600), still_ms: 0 };
    stage.world().disks[2].is_sick = true;
    stage.client.put(&path("/a"), noise(10)).await.unwrap();
    assert_eq!(stage.copies(), [1, 1, 0, 1]);
}

#[tokio::test]
async fn a_datanode_that_says_it_is_sick_is_passed_over_until_it_says_it_is_well() {
    let stage = Stage::new("aaa", Options { suspect_for: Duration::from_millis(1), ..patient() });
    stage.client.put(&path("/a"), noise(10)).await.unwrap();
    stage.world().disks[0].is_sick = true;
    stage.world().disks[1..].iter_mut().for_each(|disk| disk.mood = Mood::Rotten);
    stage.client.read(&path("/a")).await.unwrap();
    stage.world().disks[1..].iter_mut().for_each(|disk| disk.mood = Mood::Well);
    for _ in 0..100 {
        stage.client.read(&path("/a")).await.unwrap();
    }
    assert_eq!(stage.world().disks[0].gets, 1);
    stage.world().disks[0].is_sick = false;
    while stage.world().disks[0].gets == 1 {
        stage.client.read(&path("/a")).await.unwrap();
    }
}

#[tokio::test]
async fn a_third_copy_that_never_comes_does_not_hold_up_the_commit() {
    let stage = Stage::new("aaa", Options { last_copies_grace: Duration::from_millis(1), ..patient() });
    stage.world().disks[2].mood = Mood::Busy(Duration::from_secs(3600));
    stage.client.put(&path("/a"), noise(10)).await.unwrap();
    assert_eq!(stage.world().executed[0].receipts.len(), 2);
}

#[tokio::test]
async fn a_slow_third_copy_is_still_made_after_the_commit() {
    let stage = Stage::new("aaa", Options { last_copies_grace: Duration::from_millis(1), ..patient() });
    stage.world().disks[2].mood = Mood::Busy(Duration::from_millis(200));
    stage.client.put(&path("/a"), noise(10)).await.unwrap();
    stage.until(|world| world.disks[2].blocks.len() == 1).await;
}

#[tokio::test]
async fn two_copies_in_one_rack_are_not_enough_where_there_are_two_racks() {
    let stage = Stage::new("aab", Options { last_copies_grace: Duration::from_millis(1), ..patient() });
    stage.world().disks[2].mood = Mood::Busy(Duration::from_millis(200));
    stage.client.put(&path("/a"), noise(10)).await.unwrap();
    assert!(stage.world().executed[0].receipts.iter().any(|receipt| &*receipt.claim.datanode == "dn2"));
}

#[tokio::test]
async fn two_copies_on_the_last_machine_of_several_are_not_enough() {
    let stage = Stage::new("aabc", Options { last_copies_grace: Duration::from_millis(1), ..patient() });
    stage.world().datanodes[2..].iter_mut().for_each(|datanode| datanode.live = false);
    stage.world().disks[2..].iter_mut().for_each(|disk| disk.mood = Mood::Busy(Duration::from_millis(200)));
    stage.client.put(&path("/a"), noise(10)).await.unwrap();
    assert!(stage.world().executed[0].receipts.iter().any(|it| ["dn2", "dn3"].contains(&&*it.claim.datanode)));
}

#[tokio::test]
async fn with_room_on_one_datanode_only_nothing_is_committed() {
    let stage = Stage::new("aaa", patient());
    stage.world().disks[1..].iter_mut().for_each(|disk| disk.mood = Mood::Full);
    assert_eq!(stage.client.put(&path("/a"), noise(10)).await.unwrap_err().kind, ErrorKind::NoSpace);
    assert!(stage.world().executed.is_empty());
}

#[tokio::test]
async fn a_tentative_upload_that_fails_does_not_cost_its_transaction() {
    let stage = Stage::new("aaa", patient());
    let txn = stage.client.begin().await.unwrap();
    for (mood, is_stored) in [(Mood::Full, false), (Mood::Well, true)] {
        stage.world().disks.iter_mut().for_each(|disk| disk.mood = mood);
        let staged = txn.stage_tentatively(noise(BLOCK_BYTES + 1)).await.unwrap();
        assert_eq!((staged.pieces.len(), txn.is_stored(&staged).await), (2, is_stored));
    }
    txn.put(&path("/a"), noise(10)).await.unwrap();
    txn.commit().await.unwrap();
}

#[tokio::test]
async fn a_full_datanode_beside_a_silent_one_is_no_lack_of_space() {
    let (probe_after, stuck_after) = (Duration::from_millis(10), Duration::from_millis(50));
    let stage = Stage::new("aaa", Options { probe_after, stuck_after, ..patient() });
    stage.world().disks[1].mood = Mood::Full;
    stage.world().disks[2].mood = Mood::Busy(Duration::from_secs(3));
    stage.client.put(&path("/a"), noise(10)).await.unwrap();
}

#[tokio::test]
async fn copies_on_restarted_datanodes_are_signed_again_and_lost_ones_are_made_again() {
    for (disks_wiped, data) in [0, 2].into_iter().flat_map(|wiped| [(wiped, noise(1000)), (wiped, text(50_000))]) {
        let stage = Stage::new("aaa", patient());
        let txn = stage.client.begin().await.unwrap();
        txn.put(&path("/a"), data.clone()).await.unwrap();
        txn.flush().await.unwrap();
        stage.world().disks.iter_mut().for_each(|disk| disk.incarnation += 1);
        stage.world().disks[..disks_wiped].iter_mut().for_each(|disk| disk.blocks.clear());
        txn.commit().await.unwrap();
        assert_eq!(stage.copies(), [1, 1, 1]);
        assert_eq!(stage.client.read(&path("/a")).await.unwrap(), data);
    }
}

#[tokio::test]
async fn renewing_receipts_for_longer_than_the_timeout_leaves_time_for_another_restart() {
    let timeout = Duration::from_secs(6);
    let stage = Stage::new("aaa", Options { timeout, probe_timeout: NEVER, ..patient() });
    let txn = stage.client.begin().await.unwrap();
    txn.put(&path("/a"), noise(32 * BLOCK_BYTES)).await.unwrap();
    txn.flush().await.unwrap();
    stage.world().disks.iter_mut().for_each(|disk| disk.mood = Mood::Busy(timeout / 8));
    stage.world().restarts = 2;
    txn.commit().await.unwrap();
}

#[tokio::test]
async fn receipts_for_other_bytes_under_a_blocks_id_are_not_taken() {
    let stage = Stage::new("aaa", patient());
    let txn = stage.client.begin().await.unwrap();
    txn.put(&path("/a"), noise(1000)).await.unwrap();
    txn.flush().await.unwrap();
    for disk in &mut stage.world().disks {
        disk.incarnation += 1;
        for (&id, stored) in &mut disk.blocks {
            stored.body = vec![7; 1000].into();
            stored.table = vec![Chunk::of(id, 0, &stored.body)];
        }
    }
    if txn.commit().await.is_ok() {
        assert_eq!(stage.client.read(&path("/a")).await.unwrap(), noise(1000));
    }
}

#[tokio::test]
async fn a_block_lost_everywhere_before_its_commit_fails_the_transaction() {
    let stage = Stage::new("aaa", patient());
    let txn = stage.client.begin().await.unwrap();
    txn.put(&path("/a"), noise(1000)).await.unwrap();
    txn.flush().await.unwrap();
    for disk in &mut stage.world().disks {
        disk.incarnation += 1;
        disk.blocks.clear();
    }
    assert_eq!(txn.commit().await.unwrap_err().kind, ErrorKind::Unavailable);
    assert!(stage.world().aborted.contains(&txn.id()));
}

/// The datanodes' pause is long enough for waiting blocks to go without their turn.
#[tokio::test]
async fn blocks_that_waited_long_for_their_turn_have_time_left_when_the_datanodes_pause() {
    let second = Duration::from_secs(1);
    let stage = Stage::new("aaa", Options { timeout: 12 * second, probe_timeout: NEVER, ..patient() });
    let slow_down = |delay| stage.world().disks.iter_mut().for_each(|disk| disk.mood = Mood::Busy(delay));
    slow_down(second);
    let pause = async {
        while stage.copies()[0] * BLOCK_BYTES < 7 << 20 {
            tokio::time::sleep(second / 10).await;
        }
        slow_down(14 * second);
        tokio::time::sleep(3 * second).await;
        slow_down(Duration::ZERO);
        std::future::pending().await
    };
    let file = path("/a");
    tokio::select! {
        put = stage.client.put(&file, noise(10 << 20)) => assert!(put.is_ok(), "{put:?}"),
        () = pause => {}
    }
}
