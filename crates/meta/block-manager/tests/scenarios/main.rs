//! The block manager against real rows and scripted datanodes, whose reports arrive exactly when a test says.

mod datanode;
mod dead_ends;
mod forgetting;
mod last_machine;
mod log;
mod maintenance;
mod operators;
mod restoring;
mod rig;
mod rot;
mod spread;
mod streams;
mod upkeep;

use std::collections::BTreeSet;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, poll};
use pactfs_namespace::ReadView;
use pactfs_types::block_manager::{News, Request, Response, Verdict};
use pactfs_types::coordinator::Refusal;
use pactfs_types::op::{Op, Piece};
use pactfs_types::{BlockId, ErrorKind, FilesystemId, FsPath, Identity, Role};

use crate::datanode::BLOCK_BYTES;
use crate::rig::{Rig, name};

const FOUR: &str = "a@r/h b@r/h c@r/h d@r/h";

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(answer: Result<T, Refusal>, kind: ErrorKind, words: &str) {
    let is_so = matches!(&answer, Err(Refusal::Failed(error)) if error.kind == kind && error.message.contains(words));
    assert!(is_so, "{answer:?}");
}

#[tokio::test]
async fn an_open_transaction_keeps_its_copies_and_an_aborted_one_loses_them() {
    let mut rig = Rig::start(FOUR).await;
    let block = rig.store_block("a b");
    assert_eq!(rig.report("a").await.verdicts, [Verdict::Open]);
    rig.rounds(5).await;
    assert_eq!(rig.on_disks(block), "a b");
    // With no hint, as when a session expires.
    rig.abort(block);
    rig.until("the copies are gone", |rig| rig.on_disks(block).is_empty()).await;
}

#[tokio::test]
async fn a_new_coordinator_takes_receipts_at_once_and_reclaims_what_the_last_left_waiting() {
    let mut rig = Rig::start(FOUR).await;
    let (kept, orphan) = (rig.store_block("a b c"), rig.store_block("a b c"));
    rig.rounds(2).await;
    rig.fail_over();
    assert!(rig.commit(kept, "a b"));
    rig.abort(orphan);
    rig.until("both are settled", |rig| rig.listed(kept) == "a b c" && rig.on_disks(orphan).is_empty()).await;
}

#[tokio::test]
async fn a_copy_reported_while_its_commit_is_in_flight_is_not_deleted() {
    let mut rig = Rig::start(FOUR).await;
    let block = rig.store_block("a b c");
    rig.log.hold();
    assert!(rig.commit(block, "a b"));
    assert_eq!(rig.report("a").await.verdicts, [Verdict::Open]);
    rig.log.release();
    assert_eq!(rig.report("c").await.verdicts, [Verdict::Keep], "a slow third copy is adopted");
    rig.rounds(5).await;
    assert_eq!((rig.listed(block), rig.on_disks(block)), ("a b c".into(), "a b c".into()));
}

#[tokio::test]
async fn a_commit_decided_between_the_block_managers_reads_loses_nothing() {
    for reads_before_the_decision in 0..3 {
        let mut rig = Rig::start(FOUR).await;
        let block = rig.store_block("a b");
        rig.log.hold();
        assert!(rig.commit(block, "a b"));
        rig.log.release_after_asking(reads_before_the_decision);
        assert_ne!(rig.report("a").await.verdicts, [Verdict::Delete]);
    }
}

#[tokio::test]
async fn a_deposed_coordinator_deletes_nothing_that_it_never_heard_of() {
    let mut rig = Rig::start(FOUR).await;
    // Its rows have no session for a transaction that its successor began, so the transaction looks ended.
    let block = rig.store_block("a b");
    rig.abort(block);
    rig.log.depose();
    let report = rig.write_report("a");
    assert!(matches!(rig.send("a", report).await, Err(Refusal::NotCoordinator)));
}

#[tokio::test]
async fn no_deletion_is_ordered_before_it_is_decided() {
    let mut rig = Rig::start(FOUR).await;
    let block = rig.committed_block("a b c").await;
    rig.store_again(block, "d");
    rig.log.hold();
    let report = rig.write_report("d");
    let mut answer = Box::pin(rig.send("d", report));
    assert!(poll!(&mut answer).is_pending());
    for holder in ["a", "b", "c"] {
        assert_eq!(rig.report(holder).await.delete, []);
    }
    rig.log.release();
    answer.await.unwrap();
    rig.until("the surplus is gone", |rig| rig.on_disks(block) == rig.listed(block)).await;
    assert_eq!(rig.listed(block).split(' ').count(), 3);
}

#[tokio::test]
async fn a_late_report_cannot_bring_back_a_deleted_copy() {
    let mut rig = Rig::start(FOUR).await;
    let block = rig.committed_block("a b c").await;
    rig.store_again(block, "d");
    let late = rig.write_report("d");
    rig.ask(Request::Drain(name("d"))).await.unwrap();
    rig.until("d's copy is deleted and forgotten", |rig| rig.on_disks(block) == "a b c" && rig.doomed_bytes() == 0)
        .await;
    rig.ask(Request::Undrain(name("d"))).await.unwrap();
    assert!(!rig.send("d", late.clone()).await.unwrap().heard);
    rig.fail_over();
    assert!(!rig.send("d", late).await.unwrap().heard);
    assert_eq!(rig.listed(block), "a b c");
}

#[tokio::test]
async fn lost_orders_are_made_up_for() {
    let mut rig = Rig::start(FOUR).await;
    let block = rig.store_block("a b");
    rig.rounds(2).await;
    rig.abort(block);
    rig.block_manager.transaction_ended(block.txn);
    let report = rig.write_report("a");
    assert_eq!(rig.send("a", report).await.unwrap().ended, [block.txn]);
    rig.until("the copies are gone", |rig| rig.on_disks(block).is_empty()).await;
}

#[tokio::test]
async fn a_copy_of_other_bytes_is_not_adopted() {
    let mut rig = Rig::start(FOUR).await;
    let block = rig.store_block("a b c");
    assert!(rig.commit(block, "a b"));
    let mut report = rig.write_report("c");
    report.news.stored[0].checksum.0[0] += 1;
    assert_eq!(rig.send("c", report).await.unwrap().verdicts, [Verdict::Delete]);
}

#[tokio::test]
async fn a_copy_lost_before_its_commit_does_not_count_even_at_the_next_coordinator() {
    let mut rig = Rig::start(FOUR).await;
    let block = rig.store_block("a b");
    let receipts = rig.receipts(block, "a b");
    rig.corrupt(block, "b");
    rig.until("the bad copy is gone", |rig| rig.on_disks(block) == "a" && rig.doomed_bytes() == 0).await;
    rig.fail_over();
    assert!(rig.block_manager.judge_receipts(block, &receipts).is_none());
    rig.store_again(block, "b");
    assert!(rig.commit(block, "a b"));
}

#[tokio::test]
async fn true_receipts_for_another_block_do_not_count() {
    let mut rig = Rig::start(FOUR).await;
    let block = rig.store_block("a b");
    let receipts = rig.receipts(block, "a b");
    assert!(rig.block_manager.judge_receipts(BlockId { index: block.index + 1, ..block }, &receipts).is_none());
    assert!(rig.block_manager.judge_receipts(block, &receipts).is_some());
}

#[tokio::test]
async fn a_closed_connection_stops_placement_and_a_short_restart_copies_nothing() {
    let mut rig = Rig::start(FOUR).await;
    let block = rig.committed_block("a b c").await;
    rig.stop("a").await;
    assert!(!rig.block_manager.place(3, None, &[]).unwrap().contains(&name("a")));
    rig.rounds(20).await;
    rig.restart("a");
    rig.rounds(20).await;
    assert_eq!((rig.listed(block), rig.fetched.len(), rig.block_manager.census().live), ("a b c".into(), 0, 4));
}

#[tokio::test]
async fn blocks_count_as_under_replicated_from_the_moment_that_their_datanode_is_down() {
    let mut rig = Rig::start(FOUR).await;
    rig.committed_blocks(11, "a b c").await;
    rig.committed_blocks(6, "b c d").await;
    let short = |rig: &Rig| rig.block_manager.census().under_replicated_blocks;
    rig.stop("a").await;
    assert!(short(&rig) > Some(0), "though there are more than a page of them");
    rig.until("all are counted", |rig| short(rig) == Some(11)).await;
    rig.stop("b").await;
    rig.rounds(20).await;
    assert_eq!(short(&rig), Some(17), "each is counted once");
    rig.restart("a");
    rig.restart("b");
    rig.until("both are back", |rig| rig.block_manager.census().dead == 0 && rig.block_manager.census().unchecked == 0)
        .await;
    assert_eq!((short(&rig), rig.fetched.len()), (Some(0), 0));
}

#[tokio::test]
async fn no_block_is_under_replicated_only_once_a_dead_datanodes_last_copy_is_replaced() {
    let mut rig = Rig::start(FOUR).await;
    let blocks = rig.committed_blocks(23, "a b c").await;
    rig.config.grace = Duration::ZERO;
    rig.fail_over();
    rig.rounds(3).await;
    rig.stop("a").await;
    rig.until("it says that all is repaired", |rig| rig.block_manager.census().under_replicated_blocks == Some(0))
        .await;
    assert!(blocks.iter().all(|&block| rig.listed(block) == "b c d"));
}

#[tokio::test]
async fn a_datanode_that_comes_back_empty_is_repaired_without_waiting_for_the_grace() {
    let mut rig = Rig::start("a@r/h b@r/h c@r/h").await;
    let blocks = rig.committed_blocks(11, "a b c").await;
    rig.stop("a").await;
    rig.wipe("a");
    rig.restart("a");
    rig.until("all is repaired", |rig| blocks.iter().all(|&block| rig.is_whole(block, "a b c"))).await;
}

#[test]
fn after_a_power_cut_inventories_wait_for_the_disk_two_at_a_time_and_hold_up_nothing_else() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().max_blocking_threads(1).build().unwrap();
    runtime.block_on(async {
        let mut rig = Rig::start(FOUR).await;
        let block = rig.committed_block("a b c").await;
        rig.lose(block, "a");
        let datanodes = ["a", "b", "c", "d"];
        for datanode in datanodes {
            rig.restart(datanode);
            assert!(!rig.report(datanode).await.heard);
        }
        let (warm_up, cold_disk) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || _ = cold_disk.recv());
        let mut reports = FuturesUnordered::from_iter(datanodes.map(|datanode| {
            let report = rig.write_report(datanode);
            rig.send(datanode, report)
        }));
        for _ in 0..2 {
            let answer = tokio::time::timeout(Duration::from_secs(60), reports.next()).await;
            let orders = answer.expect("only two may wait for the disk").unwrap().unwrap();
            assert!(orders.heard && orders.check.is_none());
        }
        let other = rig.store_block("c d");
        assert!(rig.commit(other, "c d"));
        drop(warm_up);
        assert!(reports.all(async |orders| orders.unwrap().check.is_some()).await);
        rig.until("the inventory has found the loss", |rig| rig.fetched.contains(&block)).await;
    });
}

#[tokio::test]
async fn a_written_off_datanode_is_replaced_in_another_rack_and_reconciled_when_it_returns() {
    let mut rig = Rig::start("a@r1/h1 b@r2/h2 c@r2/h3 d@r2/h4 e@r1/h5").await;
    let blocks = rig.committed_blocks(11, "a b c").await;
    rig.config.grace = Duration::ZERO;
    rig.fail_over();
    rig.rounds(3).await;
    rig.stop("a").await;
    rig.until("all is repaired", |rig| blocks.iter().all(|&block| rig.listed(block) == "b c e")).await;
    rig.restart("a");
    rig.until("the surplus is gone", |rig| blocks.iter().all(|&it| rig.listed(it) == rig.on_disks(it))).await;
    assert!(blocks.iter().all(|&block| rig.listed(block).split(' ').count() == 3));
}

#[tokio::test]
async fn a_coordinator_that_hears_nobody_forgets_no_copy() {
    let mut rig = Rig::start("a@r/h b@r/h c@r/h").await;
    let block = rig.committed_block("a b c").await;
    (rig.config.grace, rig.config.silence_max) = (Duration::ZERO, Duration::ZERO);
    rig.fail_over();
    while rig.block_manager.census().dead < 3 {
        rig.pause().await;
    }
    for _ in 0..20 {
        rig.pause().await;
    }
    assert_eq!(rig.listed(block), "a b c");
}

#[tokio::test]
async fn the_most_endangered_block_is_repaired_first() {
    // Every block wants a copy on a, which fetches one at a time.
    let mut rig = Rig::start("a@r/h b@r/h c@r/h").await;
    let safer = rig.committed_blocks(9, "a b c").await;
    let endangered = rig.committed_block("a b c").await;
    let mut missing: Vec<_> = safer.iter().map(|&block| ("a", rig.lose(block, "a"))).collect();
    missing.extend(["a", "b"].map(|holder| (holder, rig.lose(endangered, holder))));
    rig.config.fetches_max = 0;
    rig.fail_over();
    rig.rounds(2).await;
    for (holder, copy) in missing {
        rig.tell(holder, News { missing: vec![copy], ..News::default() }).await;
    }
    rig.config.fetches_max = 1;
    rig.fail_over();
    // The passes start before the first reports. What they ordered then was once abandoned, and overtaken by the rest.
    for _ in 0..2 {
        rig.pause().await;
    }
    rig.until("all is repaired", |rig| rig.block_manager.census().under_replicated_blocks == Some(0)).await;
    assert_eq!(rig.fetched[0], endangered);
}

#[tokio::test]
async fn a_good_copy_is_not_given_up_for_one_on_a_disk_that_may_be_empty() {
    let mut rig = Rig::start(FOUR).await;
    let block = rig.committed_block("a b c").await;
    for holder in ["a", "b"] {
        rig.stop(holder).await;
        rig.wipe(holder);
        rig.restart(holder);
        rig.report(holder).await;
        assert!(rig.report(holder).await.check.is_some());
    }
    rig.store_again(block, "d");
    assert_eq!(rig.report("d").await.verdicts, [Verdict::Keep]);
    assert_eq!(rig.listed(block), "a b c d");
}

#[tokio::test]
async fn a_corrupt_copy_is_replaced_but_with_no_good_one_all_are_kept_and_fsck_calls_it_missing() {
    let mut rig = Rig::start("a@r/h b@r/h c@r/h").await;
    let (healed, lost) = (rig.committed_block("a b c").await, rig.committed_block("a b c").await);
    rig.corrupt(healed, "a");
    ["a", "b", "c"].into_iter().for_each(|holder| rig.corrupt(lost, holder));
    rig.until("one is healed", |rig| rig.fetched.contains(&healed) && rig.is_whole(healed, "a b c")).await;
    let Response::Fsck(fsck) = rig.ask_until(Request::Fsck { id: 1 }).await else { panic!() };
    assert_eq!((fsck.blocks, fsck.missing, fsck.corrupt_copies), (2, vec![lost], 3));
    assert!(rig.is_whole(lost, "a b c"));
}

#[tokio::test]
async fn a_drain_never_leaves_a_block_short_and_survives_a_failover() {
    let mut rig = Rig::start(FOUR).await;
    let blocks = rig.committed_blocks(11, "a b c").await;
    let forget = Request::Forget { datanode: name("a"), force: false };
    assert_refused(rig.ask(forget.clone()).await, ErrorKind::Invalid, "a is still reporting");
    rig.ask(Request::Drain(name("a"))).await.unwrap();
    assert_refused(rig.ask(Request::Drain(name("b"))).await, ErrorKind::Invalid, "without b only 2 datanodes");
    rig.until("a copy has moved", |rig| !rig.fetched.is_empty()).await;
    rig.fail_over();
    rig.until("a is empty", |rig| {
        assert!(blocks.iter().all(|&block| rig.on_disks(block).split(' ').count() >= 3));
        blocks.iter().all(|&block| rig.is_whole(block, "b c d"))
    })
    .await;
    rig.stop("a").await;
    rig.ask_until(forget).await;
    rig.fail_over();
    assert_eq!(rig.block_manager.datanodes().len(), 3);
}

#[tokio::test]
async fn the_last_copy_of_a_block_is_forgotten_only_by_force() {
    let mut rig = Rig::start(FOUR).await;
    let block = rig.committed_block("a b c").await;
    for holder in ["a", "b", "c"] {
        rig.stop(holder).await;
    }
    let forget = Request::Forget { datanode: name("a"), force: false };
    assert_refused(rig.ask(forget).await, ErrorKind::Invalid, "some blocks may be only on a");
    assert_eq!(rig.listed(block), "a b c");
    rig.ask_until(Request::Forget { datanode: name("a"), force: true }).await;
    assert_eq!(rig.listed(block), "b c");
}

#[tokio::test]
async fn a_rebalance_fills_a_new_datanode() {
    let mut rig = Rig::start(FOUR).await;
    let blocks = rig.committed_blocks(40, "a b c").await;
    rig.ask_until(Request::Rebalance { within_percent: 0 }).await;
    rig.until("all is quiet", |rig| blocks.iter().all(|&it| rig.listed(it) == rig.on_disks(it))).await;
    assert!(blocks.iter().all(|&block| rig.listed(block).split(' ').count() == 3));
    assert!(blocks.iter().filter(|&&block| rig.listed(block).contains('d')).count() >= 24);
}

#[tokio::test]
async fn strangers_are_refused() {
    let mut rig = Rig::start(FOUR).await;
    let (user, report) = (Identity::new(Role::User, "a"), rig.write_report("a"));
    assert_refused(
        rig.block_manager.report(&user, report.clone(), || false).await,
        ErrorKind::Denied,
        "only a datanode",
    );
    assert_refused(rig.block_manager.serve(&user, Request::Drain(name("a"))).await, ErrorKind::Denied, "administrator");
    assert!(rig.block_manager.serve(&user, Request::Space).await.is_ok());
    let foreign = pactfs_types::block_manager::Report { filesystem: Some(FilesystemId(99)), ..report };
    assert_refused(rig.send("a", foreign).await, ErrorKind::Invalid, "belongs to filesystem 99");
}

#[tokio::test]
async fn compaction_yields_to_a_busy_sequencer_but_not_for_ever() {
    let mut rig = Rig::start(FOUR).await;
    let block = rig.store_block("a b c");
    let pieces = (0..32).map(|nth| Piece { block_index: 0, offset: nth * (BLOCK_BYTES / 32), bytes: BLOCK_BYTES / 32 });
    assert!(rig.commit_pieces(block, "a b c", pieces.collect()));
    let is_queued = |rig: &Rig| ReadView::newest(&rig.log.store).fragmented_files(None).next().is_some();
    assert!(is_queued(&rig));
    rig.log.make_busy();
    rig.config.compaction_gap = 3 * rig.config.tick;
    rig.fail_over();
    rig.until("the file has been looked at", |rig| !is_queued(rig)).await;
    assert!(rig.log.busy_readings() >= 24, "it waited for {} rounds", rig.log.busy_readings() / 2);
}

/// A repair can take all of their room for hours, and commits may be waiting for the fold.
#[tokio::test]
async fn dense_patches_are_folded_even_if_no_datanode_has_room_to_gather_them() {
    let mut rig = Rig::finalized(FOUR, |config| {
        (config.fetches_max, config.compaction_gap, config.fetch_timeout) = (0, 3 * config.tick, 3 * config.tick);
    })
    .await;
    let path: FsPath = format!("/{}", rig.committed_block("a b c").await).parse().unwrap();
    let copy = |offset| Op::CloneRange { from: path.clone(), version: None, range: 50..51, to: path.clone(), offset };
    rig.run_together(&[1, 3, 5, 7].map(copy));
    let is_patched = |rig: &Rig| ReadView::newest(&rig.log.store).patched_files(None).next().is_some();
    assert!(is_patched(&rig));
    rig.until("the patches are folded", |rig| !is_patched(rig)).await;
}

#[tokio::test]
async fn a_repair_uses_many_datanodes_of_a_large_cluster_but_not_all() {
    let datanodes = Vec::from_iter((0..200).map(|n| format!("d{n}@r{}/node{n}", n % 10)));
    let mut rig = Rig::start(&datanodes.join(" ")).await;
    rig.config.page = 1024;
    rig.fail_over();
    rig.rounds(3).await;
    let blocks = rig.committed_blocks(500, "d0 d1").await;
    rig.until("all have three copies", |rig| rig.fetched.len() >= blocks.len()).await;
    let holders = BTreeSet::from_iter(blocks.iter().map(|&block| rig.on_disks(block)));
    assert!((60..120).contains(&holders.len()), "{} datanodes fetched", holders.len());
}

#[tokio::test]
async fn a_datanode_whose_disk_hangs_gets_no_blocks_and_no_commit_waits_for_its_rack() {
    let mut rig = Rig::start("a@r/h b@r/i c@r/j d@s/k").await;
    let block = rig.store_block("a b");
    assert!(!rig.commit(block, "a b"));
    rig.set_write_time("a b c", 2, 0);
    rig.set_write_time("d", 2, 5000);
    rig.until("it is found sick", |rig| !rig.block_manager.sick_datanodes().is_empty()).await;
    assert!(rig.report("d").await.is_sick && !rig.report("a").await.is_sick);
    assert!(!rig.block_manager.place(3, Some("k"), &[]).unwrap().contains(&name("d")));
    assert!(rig.commit(block, "a b"));
    let mut survey = Request::Survey { only: None, so_far: None };
    for _ in 0..50 {
        assert!(rig.ask_again(&mut survey).is_none(), "an operator is told that he may take a disk");
        rig.rounds(1).await;
    }
    let answer = format!("{:?}", rig.ask(survey).await);
    assert!(answer.contains("d has a disk that does not answer"), "{answer}");
}
