//! No corrupt copy goes until a whole good one is known to exist.

use std::time::Duration;

use pactfs_types::BlockId;
use pactfs_types::block_manager::{News, Request};

use crate::FOUR;
use crate::datanode::ALL_CHUNKS;
use crate::rig::{Rig, name};

async fn notice(rig: &mut Rig, block: BlockId, holder: &str) {
    let corrupt = vec![rig.receipts(block, holder)[0].claim().copy];
    rig.tell(holder, News { corrupt, ..News::default() }).await;
}

async fn is_mended(rig: &mut Rig, block: BlockId) {
    rig.until("it has three good copies and no other", |rig| {
        assert_eq!(rig.good_chunks(block), ALL_CHUNKS, "a chunk is lost");
        rig.intact_copies(block) == 3
            && rig.listed(block).split(' ').count() == 3
            && rig.listed(block) == rig.on_disks(block)
    })
    .await;
}

#[tokio::test]
async fn three_copies_with_one_good_chunk_each_are_mended() {
    for datanodes in ["a@r/h b@r/h c@r/h", FOUR] {
        for noticed in ["a", "a b", "a b c"] {
            let mut rig = Rig::start(datanodes).await;
            let block = rig.committed_block("a b c").await;
            [("a", 1), ("b", 2), ("c", 4)].into_iter().for_each(|(holder, good)| rig.rot(block, holder, good));
            for holder in noticed.split(' ') {
                notice(&mut rig, block, holder).await;
            }
            // Nothing else would read a copy that the mending had no need to judge.
            rig.until("one is good", |rig| rig.intact_copies(block) > 0).await;
            rig.ask_until(Request::Fsck { id: 1 }).await;
            is_mended(&mut rig, block).await;
        }
    }
}

#[tokio::test]
async fn the_last_copy_is_read_again_after_one_read_of_it_has_failed() {
    let mut rig = Rig::start(FOUR).await;
    rig.config.fetches_max = 0;
    rig.fail_over();
    rig.rounds(3).await;
    let block = rig.committed_block("a b").await;
    rig.stop("a").await;
    rig.wipe("a");
    rig.restart("a");
    notice(&mut rig, block, "b").await;
    rig.until("one copy is left", |rig| rig.listed(block) == "b").await;
    rig.config.fetches_max = 1;
    rig.fail_over();
    rig.until("it has been copied", |rig| rig.intact_copies(block) > 1).await;
}

#[tokio::test]
async fn a_corrupt_copy_that_no_row_lists_is_kept_for_its_good_chunks() {
    let mut rig = Rig::start(FOUR).await;
    let block = rig.committed_block("a b").await;
    rig.rot(block, "a", 0b011);
    rig.rot(block, "b", 0b011);
    // As on a datanode that comes back after it was written off.
    rig.store_again(block, "c");
    rig.rot(block, "c", 0b100);
    for holder in ["c", "a", "b"] {
        notice(&mut rig, block, holder).await;
    }
    is_mended(&mut rig, block).await;
}

#[tokio::test]
async fn a_copy_that_is_only_mentioned_while_it_is_being_read_is_not_taken_for_good() {
    let mut rig = Rig::start("a@r/h b@r/h").await;
    let block = rig.committed_block("a b").await;
    rig.rounds(2).await;
    rig.corrupt(block, "a");
    rig.report("a").await;
    while rig.report("b").await.fetch.is_empty() {
        rig.pause().await;
    }
    rig.tell("b", News::default()).await;
    assert_eq!(rig.listed(block), "a b");
}

#[tokio::test]
async fn rot_that_has_been_found_is_remembered_when_everything_restarts() {
    let mut rig = Rig::start("a@r/h b@r/h").await;
    let block = rig.committed_block("a b").await;
    rig.set_copies(block, 2);
    rig.rounds(2).await;
    rig.stop("b").await;
    rig.rot(block, "a", 0b011);
    notice(&mut rig, block, "a").await;
    rig.rounds(2).await;
    rig.fail_over();
    ["a", "b"].iter().for_each(|datanode| rig.restart(datanode));
    rig.ask_until(Request::Survey { only: None, so_far: None }).await;
    assert_eq!(rig.intact_copies(block), 2);
}

#[tokio::test]
async fn a_block_whose_copies_are_all_corrupt_is_counted_as_short() {
    let mut rig = Rig::start("a@r/h b@r/h c@r/h").await;
    let block = rig.committed_block("a b c").await;
    for holder in ["a", "b", "c"] {
        rig.rot(block, holder, 0b001);
    }
    for holder in ["a", "b", "c"] {
        notice(&mut rig, block, holder).await;
    }
    rig.until("it is counted", |rig| rig.block_manager.census().under_replicated_blocks == Some(1)).await;
    rig.until("it is told", |rig| rig.block_manager.census().is_damaged).await;
}

#[tokio::test]
async fn a_last_copy_that_stays_corrupt_is_read_ever_less_often() {
    let mut rig = Rig::start(FOUR).await;
    rig.config.fetches_max = 0;
    rig.fail_over();
    rig.rounds(3).await;
    let block = rig.committed_block("a b").await;
    rig.stop("a").await;
    rig.wipe("a");
    rig.restart("a");
    rig.corrupt(block, "b");
    rig.until("one copy is left", |rig| rig.listed(block) == "b").await;
    rig.config.fetches_max = 1;
    let (began, mut readings) = (tokio::time::Instant::now(), 0);
    rig.fail_over();
    for _ in 0..500 {
        readings += rig.report("b").await.fetch.len() as u32;
        rig.pause().await;
    }
    let retries = began.elapsed().div_duration_f64(rig.config.fetch_retry) as u64;
    assert!((1..=retries.ilog2() + 2).contains(&readings), "it was read {readings} times");
}

#[tokio::test]
async fn a_datanode_that_restarts_while_it_brings_copies_back_is_told_to_read_them_all() {
    for (is_forgotten, fails_over) in [(false, false), (false, true), (true, false)] {
        let mut rig = Rig::start(FOUR).await;
        (rig.config.grace, rig.config.fetches_max) = (Duration::ZERO, 0);
        rig.fail_over();
        rig.rounds(3).await;
        let block = rig.committed_block("a b").await;
        rig.stop("a").await;
        rig.until("it is written off", |rig| rig.listed(block) == "b").await;
        if is_forgotten {
            rig.ask_until(Request::Forget { datanode: name("a"), force: false }).await;
        }
        let first_check_reads = async |rig: &mut Rig| loop {
            if let Some(check) = rig.report("a").await.check {
                break check.read;
            }
        };
        rig.restart("a");
        assert!(!first_check_reads(&mut rig).await, "it reads only those that it is told to keep");
        // They are listed now, and it is still reading them.
        let mut report = rig.write_report("a");
        report.news.checked = None;
        rig.send("a", report).await.unwrap();
        assert_eq!(rig.listed(block), "a b");
        rig.restart("a");
        if fails_over {
            rig.config.grace = Duration::MAX;
            rig.fail_over();
        }
        assert!(first_check_reads(&mut rig).await, "unread copies are trusted");
        rig.rounds(10).await;
        rig.restart("a");
        assert!(!first_check_reads(&mut rig).await, "every restart reads the whole disk");
    }
}

#[tokio::test]
async fn an_unreadable_segment_goes_only_once_no_block_could_need_it() {
    let mut rig = Rig::start(crate::FOUR).await;
    let block = rig.committed_block("a b c").await;
    rig.stop("b").await;
    rig.stop("c").await;
    rig.lose(block, "a");
    rig.restart("a");
    rig.datanode("a").vitals.has_unreadable_segments = true;
    rig.rounds(200).await;
    assert!(rig.datanode("a").vitals.has_unreadable_segments);

    ["b", "c"].into_iter().for_each(|datanode| rig.restart(datanode));
    for _ in 0..5000 {
        rig.rounds(1).await;
        if !rig.datanode("a").vitals.has_unreadable_segments {
            return assert_eq!(rig.intact_copies(block), 3);
        }
    }
    panic!("it never goes");
}
