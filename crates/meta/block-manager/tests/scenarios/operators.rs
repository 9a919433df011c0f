//! What operators are told while the block manager's knowledge is incomplete, and when they may take a disk.

use std::time::Duration;

use pactfs_types::block_manager::{Request, Response};
use pactfs_types::coordinator::Refusal;
use pactfs_types::ticket::Custody;
use pactfs_types::{ErrorKind, Identity, Role};

use crate::FOUR;
use crate::rig::{Rig, name};

const WAIT_SAFE: Request = Request::Survey { only: None, so_far: None };

fn short(rig: &Rig) -> Option<u64> {
    rig.block_manager.census().under_replicated_blocks
}

async fn replace_disk(rig: &mut Rig, datanode: &str) {
    rig.stop(datanode).await;
    rig.wipe(datanode);
    rig.restart(datanode);
}

fn copies(rig: &Rig, block: pactfs_types::BlockId) -> usize {
    rig.on_disks(block).split_whitespace().count()
}

#[tokio::test]
async fn a_deposed_coordinator_answers_neither_idle_datanodes_nor_operators() {
    let mut rig = Rig::start(FOUR).await;
    rig.log.depose();
    let report = rig.write_report("a");
    assert!(matches!(rig.send("a", report).await, Err(Refusal::NotCoordinator)));
    for request in [Request::Space, Request::Rebalance { within_percent: 50 }] {
        assert!(matches!(rig.ask(request).await, Err(Refusal::NotCoordinator)));
    }
}

#[tokio::test]
async fn no_block_is_said_to_be_whole_while_its_disk_may_be_empty() {
    let mut rig = Rig::start(FOUR).await;
    let blocks = rig.committed_blocks(11, "a b c").await;
    replace_disk(&mut rig, "a").await;
    rig.until("none is short", |rig| short(rig) == Some(0)).await;
    assert!(blocks.iter().all(|&block| copies(&rig, block) >= 3));

    let is_endangered = |rig: &Rig| {
        let census = rig.block_manager.census();
        census.lost_blocks.max(census.blocks_one_loss_from_lost) > Some(0)
    };
    assert!(!is_endangered(&rig));
    for datanode in ["a", "b", "c", "d"] {
        replace_disk(&mut rig, datanode).await;
    }
    rig.until("the loss is told", is_endangered).await;
}

#[tokio::test]
async fn a_new_coordinator_gives_no_figures_before_it_has_heard_the_datanodes() {
    let mut rig = Rig::start(FOUR).await;
    rig.fail_over();
    assert_eq!(short(&rig), None);
    assert!(matches!(rig.ask(Request::Space).await, Err(Refusal::Busy(_))));
    assert!(rig.ask_again(&mut Request::Rebalance { within_percent: 0 }).is_none());
    rig.rounds(2).await;
    assert_eq!(short(&rig), Some(0));
}

#[tokio::test]
async fn forget_does_not_advise_force_across_a_failover() {
    let mut rig = Rig::start(FOUR).await;
    let block = rig.committed_blocks(11, "a b c").await[10];
    rig.stop("a").await;
    let mut forget = Request::Forget { datanode: name("a"), force: false };
    assert!(rig.ask_again(&mut forget).is_none());
    rig.fail_over();
    assert!(rig.ask_again(&mut forget).is_none());
    rig.ask_until(forget).await;
    assert!(!rig.listed(block).contains('a'));
}

#[tokio::test]
async fn forget_does_not_count_on_a_disk_that_may_be_empty() {
    let mut rig = Rig::start(FOUR).await;
    rig.config.fetches_max = 0;
    rig.fail_over();
    rig.committed_block("a b").await;
    rig.rounds(2).await;
    rig.stop("a").await;
    replace_disk(&mut rig, "b").await;
    for _ in 0..2 {
        rig.report("b").await;
    }
    let mut forget = Request::Forget { datanode: name("a"), force: false };
    assert!(rig.ask_again(&mut forget).is_none() && rig.ask_again(&mut forget).is_none());
}

#[tokio::test]
async fn a_rebalance_is_not_done_because_its_target_is_down() {
    let mut rig = Rig::start(FOUR).await;
    rig.committed_blocks(40, "a b c").await;
    rig.stop("d").await;
    assert!(rig.ask_again(&mut Request::Rebalance { within_percent: 0 }).is_none());
}

#[tokio::test]
async fn fsck_waits_for_a_datanode_that_came_back_empty_after_it_was_read() {
    let mut rig = Rig::start(FOUR).await;
    rig.config.fetches_max = 0;
    rig.fail_over();
    rig.committed_block("a b c").await;
    let mut fsck = Request::Fsck { id: 1 };
    rig.ask_again(&mut fsck);
    for _ in 0..10 {
        for datanode in ["a", "b", "c"] {
            rig.report(datanode).await;
        }
        rig.pause().await;
    }
    replace_disk(&mut rig, "a").await;
    for datanode in ["a", "a", "d", "d", "d"] {
        rig.report(datanode).await;
    }
    for _ in 0..20 {
        rig.pause().await;
    }
    let Response::Fsck(found) = rig.ask_until(fsck).await else { panic!() };
    assert_eq!(found.under_replicated_blocks, 1);
}

#[tokio::test]
async fn a_survey_finds_a_loss_that_nobody_has_noticed_yet() {
    let mut rig = Rig::start(FOUR).await;
    let blocks = rig.committed_blocks(11, "a b c").await;
    rig.config.fetches_max = 1;
    rig.fail_over();
    rig.rounds(3).await;
    // Its old connection is taken to be open still, as after a loss of power.
    rig.wipe("a");
    let mut survey = WAIT_SAFE;
    assert!(rig.ask_again(&mut survey).is_none());
    rig.restart("a");
    rig.ask_until(survey).await;
    assert!(blocks.iter().all(|&block| copies(&rig, block) >= 3));
}

#[tokio::test]
async fn a_survey_ends_though_there_are_always_copies_on_their_way() {
    let mut rig = Rig::start(FOUR).await;
    let mut survey = WAIT_SAFE;
    for _ in 0..1000 {
        rig.store_block("c");
        rig.rounds(1).await;
        let block = rig.store_block("a b");
        assert!(rig.commit(block, "a b") && short(&rig) > Some(0));
        if rig.ask_again(&mut survey).is_some() {
            return;
        }
    }
    panic!("it never ended");
}

#[tokio::test]
async fn an_open_transaction_outlives_every_disk_and_coordinator() {
    let mut rig = Rig::start(FOUR).await;
    let blocks: Vec<_> = (0..11).map(|_| rig.store_block("a b")).collect();
    for datanode in ["a", "b", "c", "d"] {
        replace_disk(&mut rig, datanode).await;
        rig.fail_over();
        rig.ask_until(WAIT_SAFE).await;
        assert!(blocks.iter().all(|&block| copies(&rig, block) == 2));
    }
    for block in blocks {
        let Ok(Response::Holders(holders)) = rig.ask(Request::Holders(block)).await else { panic!() };
        assert!(rig.commit(block, &holders.iter().map(|name| &**name).collect::<Vec<_>>().join(" ")));
    }
}

#[tokio::test]
async fn a_drain_moves_the_blocks_of_open_transactions() {
    let mut rig = Rig::start(FOUR).await;
    let block = rig.store_block("a b");
    rig.ask(Request::Drain(name("a"))).await.unwrap();
    rig.ask_until(Request::Survey { only: Some(name("a")), so_far: None }).await;
    rig.wipe("a");
    assert_eq!(copies(&rig, block), 2);
}

#[tokio::test]
async fn an_open_transaction_is_repaired_unasked_and_onto_another_machine() {
    let mut rig = Rig::start("a@r/h1 b@r/h2 c@r/h2 d@r/h3").await;
    rig.config.grace = Duration::ZERO;
    let block = rig.store_block("a b c");
    rig.fail_over();
    rig.rounds(3).await;
    rig.stop("a").await;
    rig.until("d has it", |rig| rig.on_disks(block).contains('d')).await;
}

#[tokio::test]
async fn lost_and_endangered_blocks_are_counted_apart_whatever_took_their_copies() {
    let mut rig = Rig::start("a@r/h b@r/h c@r/h d@r/h").await;
    rig.config.fetches_max = 0;
    rig.fail_over();
    rig.rounds(3).await;
    let danger = |rig: &Rig| {
        let census = rig.block_manager.census();
        (census.lost_blocks, census.blocks_one_loss_from_lost)
    };
    let mut lost = rig.committed_blocks(11, "a b c").await;
    let others = rig.committed_blocks(7, "a b d").await;
    assert_eq!(danger(&rig), (Some(0), Some(0)));
    for (datanode, expected) in [("a", (0, 0)), ("b", (0, 18)), ("c", (11, 7))] {
        rig.stop(datanode).await;
        rig.until("the dead are counted", |rig| danger(rig) == (Some(expected.0), Some(expected.1))).await;
    }
    for datanode in ["a", "c"] {
        rig.wipe(datanode);
        rig.restart(datanode);
    }
    rig.until("the empty disks are known", |rig| others.iter().all(|&block| rig.listed(block) == "b d")).await;
    rig.corrupt(others[0], "d");
    rig.until("the rot is counted", |rig| danger(rig) == (Some(12), Some(6))).await;

    let Response::Fsck(found) = rig.ask_until(Request::Fsck { id: 1 }).await else { panic!() };
    lost.push(others[0]);
    let mut paths = Vec::from_iter(lost.iter().map(|block| format!("/{block}")));
    paths.sort();
    assert_eq!(found.damaged_files, paths);

    rig.restart("b");
    rig.until("the last copies are back", |rig| danger(rig) == (Some(0), Some(12))).await;
}

#[tokio::test]
async fn it_is_not_safe_while_an_open_transactions_block_lies_only_on_read_only_disks() {
    let mut rig = Rig::start(FOUR).await;
    let block = rig.store_block("a b");
    rig.rounds(2).await;
    ["a", "b"].into_iter().for_each(|name| rig.datanode(name).vitals.is_read_only = true);
    rig.ask_until(WAIT_SAFE).await;
    assert_eq!(rig.on_disks(block), "a b c d");
}

#[tokio::test]
async fn a_process_reports_only_for_the_disks_whose_keys_it_has() {
    let (mut rig, key_of_a) = (Rig::start(FOUR).await, crate::rig::MASTER.for_receipts_of(name("a")));
    for (from, disk, process, is_heard) in
        [("a", "a.1", "a", true), ("a", "b.1", "a", false), ("a", "b", "a", false), ("b", "a.1", "a", false)]
    {
        let custody = key_of_a.for_added_disk(name(disk)).sign(Custody { disk: name(disk), process: name(process) });
        let (from, report) = (Identity::new(Role::Datanode, from), rig.write_report("a"));
        let answer = rig.block_manager.report_of_disk(&from, &custody, report, || false).await;
        if is_heard {
            _ = answer.unwrap()
        } else {
            crate::assert_refused(answer, ErrorKind::Denied, "may not report for that disk")
        }
    }
}
