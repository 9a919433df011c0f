//! Work that cannot be done in full ends, and says why.

use std::time::Duration;

use pactfs_types::block_manager::{News, Request, Response};
use pactfs_types::metadata_backup::BackupResponse;
use pactfs_types::op::{Op, Removal};

use crate::datanode::BLOCK_BYTES;
use crate::rig::{Rig, name};

#[tokio::test]
async fn a_datanode_with_room_for_a_blocks_bytes_but_not_its_sums_is_full() {
    let mut rig = Rig::start("a@r/h b@r/i c@r/j d@s/k").await;
    let block = rig.store_block("a b");
    let mut report = rig.write_report("d");
    report.free_bytes = BLOCK_BYTES.into();
    assert!(rig.send("d", report).await.unwrap().heard);
    assert!(!rig.block_manager.place(3, Some("k"), &[]).unwrap().contains(&name("d")));
    assert!(rig.commit(block, "a b"));
}

#[tokio::test]
async fn fsck_lists_a_datanode_whose_disk_hangs_as_not_read() {
    let mut rig = Rig::start(crate::FOUR).await;
    rig.set_write_time("a b c", 2, 0);
    rig.set_write_time("d", 2, 5000);
    rig.until("it is found sick", |rig| !rig.block_manager.sick_datanodes().is_empty()).await;
    let Response::Fsck(found) = rig.ask_until(Request::Fsck { id: 1 }).await else { panic!() };
    assert_eq!((found.finished, found.datanodes_unread), (true, vec![name("d")]));
}

#[tokio::test]
async fn fsck_does_so_even_while_nobody_writes() {
    let mut rig = Rig::start(crate::FOUR).await;
    rig.set_checking_for("d", Duration::from_secs(60));
    rig.rounds(1).await;
    let Response::Fsck(found) = rig.ask_until(Request::Fsck { id: 1 }).await else { panic!() };
    assert_eq!((found.finished, found.datanodes_unread), (true, vec![name("d")]));
}

#[tokio::test]
async fn a_rebalance_that_may_move_nothing_stops_and_says_why() {
    let mut rig = Rig::start("lone@r/h a@s/i b@s/j c@s/k d@s/l").await;
    rig.committed_blocks(20, "lone a b").await;
    rig.committed_blocks(20, "lone c d").await;
    for _ in 0..5000 {
        match rig.ask(Request::Rebalance { within_percent: 0 }).await {
            Ok(Response::Rebalancing { .. }) => rig.rounds(1).await,
            answer => return assert!(format!("{answer:?}").contains("no copy can move off lone"), "{answer:?}"),
        }
    }
    panic!("it never ends");
}

#[tokio::test]
async fn fsck_does_not_keep_a_corrupt_copy_from_being_replaced() {
    let mut rig = Rig::start("a@r/h b@r/h").await;
    let block = rig.committed_block("a b").await;
    rig.corrupt(block, "a");
    rig.report("a").await;
    while rig.report("b").await.fetch.is_empty() {
        rig.pause().await;
    }
    // It begins just as b has read its copy, and a has yet to be heard again.
    rig.ask_again(&mut Request::Fsck { id: 1 });
    while rig.report("a").await.check.is_none() {
        rig.pause().await;
    }
    rig.report("b").await;
    assert_eq!(rig.listed(block), "b");
}

#[tokio::test]
async fn fsck_gives_a_copy_that_failed_only_once_its_good_name_back() {
    let mut rig = Rig::start("a@r/h b@r/h").await;
    rig.config.fetches_max = 0;
    rig.fail_over();
    let block = rig.committed_block("a b").await;
    rig.rounds(2).await;
    let corrupt = vec![rig.receipts(block, "a")[0].claim().copy];
    rig.tell("a", News { corrupt, ..News::default() }).await;
    rig.lose(block, "b");
    let Response::Fsck(found) = rig.ask_until(Request::Fsck { id: 1 }).await else { panic!() };
    assert_eq!(found.missing, []);
}

#[tokio::test]
async fn fsck_reads_the_datanodes_that_return_while_it_counts() {
    let mut rig = Rig::start(crate::FOUR).await;
    rig.config.fetches_max = 0;
    rig.fail_over();
    rig.rounds(3).await;
    rig.committed_blocks(400, "a b").await;
    rig.stop("c").await;
    rig.stop("d").await;
    rig.ask_again(&mut Request::Fsck { id: 1 });
    for reader in ["a", "b"] {
        while rig.report(reader).await.check.is_none_or(|check| check.through.is_some()) {
            rig.pause().await;
        }
    }
    rig.rounds(5).await;
    ["c", "d"].into_iter().for_each(|datanode| rig.restart(datanode));
    rig.rounds(3).await;
    rig.committed_block("c d").await;
    let Response::Fsck(found) = rig.ask_until(Request::Fsck { id: 1 }).await else { panic!() };
    assert_eq!((found.missing_blocks, found.damaged_files), (0, vec![]));
    assert!((400..=401).contains(&found.blocks), "{} were counted", found.blocks);
}

#[tokio::test]
async fn repair_does_without_a_rack_or_a_machine_that_cannot_reach_the_sources() {
    for cut_off in ["x@t/x y@t/y", "x@s/x y@s/x"] {
        let mut rig = Rig::start(&format!("a@r/h b@s/i c@s/i {cut_off}")).await;
        ["x", "y"].into_iter().for_each(|datanode| rig.datanode(datanode).is_cut_off = true);
        let block = rig.committed_block("a b").await;
        rig.until("it has three copies", |rig| rig.is_whole(block, "a b c")).await;
    }
}

#[tokio::test]
async fn wait_safe_names_the_snapshots_whose_file_wants_too_many_copies() {
    let mut rig = Rig::start(crate::FOUR).await;
    rig.run(Op::CreateSnapshot { name: "sunday".into() });
    let block = rig.committed_block("a b c").await;
    rig.set_copies(block, 5);
    rig.until("it is everywhere", |rig| rig.is_whole(block, "a b c d")).await;
    rig.run(Op::CreateSnapshot { name: "monday".into() });
    rig.run(Op::Truncate { path: format!("/{block}").parse().unwrap(), size: 0 });
    rig.do_deferred_work(usize::MAX);
    rig.run(Op::CreateSnapshot { name: "tuesday".into() });
    let (mut so_far, mut said) = (None, String::new());
    for _ in 0..200 {
        rig.rounds(1).await;
        let answer = rig.ask(Request::Survey { only: None, so_far }).await;
        let Ok(Response::Surveying { hazard, so_far: further }) = answer else { panic!("{answer:?}") };
        (so_far, said) = (further, hazard);
    }
    assert!(said.ends_with("delete the snapshots that do: monday"), "{said}");
}

#[tokio::test]
async fn a_drain_does_not_wait_for_extra_copies_of_a_block_that_only_snapshots_keep() {
    let mut rig = Rig::start(crate::FOUR).await;
    let (kept, used) = (rig.committed_block("a b c").await, rig.committed_block("a b c").await);
    [kept, used].into_iter().for_each(|block| rig.set_copies(block, 4));
    rig.until("they are everywhere", |rig| rig.is_whole(kept, "a b c d") && rig.is_whole(used, "a b c d")).await;
    rig.run(Op::CreateSnapshot { name: "monday".into() });
    rig.run(Op::Truncate { path: format!("/{kept}").parse().unwrap(), size: 0 });
    rig.do_deferred_work(usize::MAX);
    rig.ask(Request::Drain(name("a"))).await.unwrap();
    rig.until("its copy has gone", |rig| rig.is_whole(kept, "b c d")).await;
    assert!(rig.is_whole(used, "a b c d"));
}

#[tokio::test]
async fn the_search_for_losses_names_a_snapshot_of_a_tree_that_is_not_yet_taken_apart() {
    let mut rig = Rig::start(crate::FOUR).await;
    let (block, path) = (rig.committed_block("a b c").await, |text: &str| text.parse().unwrap());
    rig.run(Op::Mkdir { path: path("/tree/below"), parents: true, mode: None });
    rig.run(Op::Rename { from: path(&format!("/{block}")), to: path("/tree/below/f"), replace: false });
    rig.run(Op::CreateSnapshot { name: "monday".into() });
    rig.run(Op::Remove { path: path("/tree"), what: Removal::Tree });
    for holder in ["a", "b", "c"] {
        rig.stop(holder).await;
    }
    let (mut cursor, mut snapshots) = (None, Vec::new());
    loop {
        match rig.block_manager.find_losses(cursor.clone()).await.unwrap() {
            BackupResponse::Losses { found, next } => {
                snapshots.extend(found.snapshots);
                let Some(next) = next else { break };
                cursor = Some(next);
            }
            _ => rig.do_deferred_work(1),
        }
    }
    assert_eq!(snapshots, ["monday"]);
}
