//! A datanode that was written off has copies that no row lists. They may be the last.

use std::time::Duration;

use pactfs_types::block_manager::{Request, Response};

use crate::FOUR;
use crate::rig::{Rig, name};

fn forget(datanode: &str, force: bool) -> Request {
    Request::Forget { datanode: name(datanode), force }
}

/// Writes `a` off, and repairs nothing. So the rows have one block on `b` alone, and `a` still holds it.
async fn write_off_a() -> Rig {
    let mut rig = Rig::start(FOUR).await;
    (rig.config.grace, rig.config.fetches_max) = (Duration::ZERO, 0);
    rig.fail_over();
    rig.rounds(3).await;
    rig.committed_blocks(99, "b c d").await;
    let block = rig.committed_block("a b").await;
    rig.stop("a").await;
    rig.until("it is written off", |rig| rig.listed(block) == "b").await;
    rig
}

async fn refusal(rig: &mut Rig, request: Request) -> String {
    for _ in 0..5000 {
        match rig.ask(request.clone()).await {
            Ok(Response::Waiting(_)) => rig.rounds(1).await,
            answer => return format!("{:?}", answer.unwrap_err()),
        }
    }
    panic!("it waits for ever");
}

#[tokio::test]
async fn a_datanode_is_not_forgotten_while_it_may_hold_a_block_that_the_others_have_lost() {
    let mut rig = write_off_a().await;
    rig.stop("b").await;
    assert!(refusal(&mut rig, forget("a", false)).await.contains("--force"));
    rig.wipe("b");
    rig.restart("b");
    rig.fail_over();
    assert!(refusal(&mut rig, forget("a", false)).await.contains("--force"));
    rig.ask_until(forget("a", true)).await;
}

#[tokio::test]
async fn a_lost_block_does_not_keep_a_drained_datanode_from_being_forgotten() {
    let mut rig = Rig::start("a@r/h b@r/h c@r/h d@r/h e@r/h").await;
    rig.committed_block("a b c").await;
    rig.committed_block("c d e").await;
    for datanode in ["a", "b", "c"] {
        rig.stop(datanode).await;
        rig.wipe(datanode);
    }
    ["a", "b", "c"].into_iter().for_each(|datanode| rig.restart(datanode));
    rig.rounds(3).await;
    rig.ask(Request::Drain(name("e"))).await.unwrap();
    rig.ask_until(Request::Survey { only: Some(name("e")), so_far: None }).await;
    rig.stop("e").await;
    rig.ask_until(forget("e", false)).await;
}

/// Their disks may only not be mounted.
#[tokio::test]
async fn a_datanode_that_came_back_empty_is_not_forgotten_while_a_block_is_missing() {
    let mut rig = Rig::start(FOUR).await;
    let block = rig.committed_block("a b c").await;
    for datanode in ["a", "b", "c"] {
        rig.stop(datanode).await;
        rig.wipe(datanode);
    }
    ["a", "b", "c"].into_iter().for_each(|datanode| rig.restart(datanode));
    rig.until("the block is missing", |rig| rig.listed(block).is_empty()).await;
    rig.rounds(10).await;
    rig.stop("a").await;
    assert!(refusal(&mut rig, forget("a", false)).await.contains("--force"));
    rig.ask_until(forget("a", true)).await;
}

async fn drain_and_stop(rig: &mut Rig, datanode: &str) {
    rig.ask(Request::Drain(name(datanode))).await.unwrap();
    rig.ask_until(Request::Survey { only: Some(name(datanode)), so_far: None }).await;
    rig.stop(datanode).await;
}

/// The drain has moved nothing off the disk that is not mounted.
#[tokio::test]
async fn a_datanode_that_came_back_empty_is_not_forgotten_for_having_been_drained_since() {
    let mut rig = Rig::start(FOUR).await;
    let block = rig.committed_block("a b c").await;
    for datanode in ["a", "b", "c"] {
        rig.stop(datanode).await;
        rig.wipe(datanode);
    }
    ["a", "b", "c"].into_iter().for_each(|datanode| rig.restart(datanode));
    rig.until("the block is missing", |rig| rig.listed(block).is_empty()).await;
    rig.stop("a").await;
    rig.restart("a");
    rig.fail_over();
    rig.rounds(10).await;
    drain_and_stop(&mut rig, "a").await;
    assert!(refusal(&mut rig, forget("a", false)).await.contains("--force"));
    rig.ask_until(forget("a", true)).await;
}

#[tokio::test]
async fn a_datanode_that_was_written_off_is_not_forgotten_for_having_come_back_empty_and_been_drained() {
    let mut rig = write_off_a().await;
    for datanode in ["a", "b"] {
        rig.stop(datanode).await;
        rig.wipe(datanode);
        rig.restart(datanode);
    }
    rig.rounds(10).await;
    drain_and_stop(&mut rig, "a").await;
    assert!(refusal(&mut rig, forget("a", false)).await.contains("--force"));
}

#[tokio::test]
async fn a_dead_datanode_is_not_called_drained_while_it_may_hold_a_block_that_the_others_have_lost() {
    let mut rig = write_off_a().await;
    let drained = Request::Survey { only: Some(name("a")), so_far: None };
    rig.ask(Request::Drain(name("a"))).await.unwrap();
    rig.ask_until(drained.clone()).await;
    rig.stop("b").await;
    rig.wipe("b");
    rig.restart("b");
    let mut asking = drained;
    for _ in 0..50 {
        assert!(rig.ask_again(&mut asking).is_none(), "an operator is told to go ahead");
        rig.rounds(1).await;
    }
}

#[tokio::test]
async fn a_refusal_to_forget_a_datanode_changes_nothing() {
    let mut rig = Rig::start(FOUR).await;
    let blocks = rig.committed_blocks(11, "a c d").await;
    let last = rig.committed_block("a b").await;
    rig.set_copies(last, 2);
    rig.config.fetches_max = 0;
    rig.fail_over();
    rig.rounds(3).await;
    rig.stop("a").await;
    rig.stop("b").await;
    assert!(refusal(&mut rig, forget("a", false)).await.contains("--force"));
    rig.rounds(20).await;
    assert!(blocks.iter().all(|&block| rig.listed(block) == "a c d"));
    rig.restart("b");
    rig.rounds(3).await;
    rig.ask_until(forget("a", false)).await;
}

#[tokio::test]
async fn nor_is_a_dead_datanode_drained_or_forgotten_while_it_has_the_last_copy_of_an_open_transactions_block() {
    let mut rig = Rig::start(FOUR).await;
    (rig.config.grace, rig.config.fetches_max) = (Duration::ZERO, 0);
    rig.fail_over();
    rig.rounds(3).await;
    let block = rig.store_block("a b");
    rig.rounds(10).await;
    rig.stop("a").await;
    rig.stop("b").await;
    rig.wipe("b");
    rig.restart("b");
    rig.rounds(10).await;
    rig.ask(Request::Drain(name("a"))).await.unwrap();
    let drained = Request::Survey { only: Some(name("a")), so_far: None };
    for mut request in [drained.clone(), forget("a", false)] {
        for _ in 0..50 {
            assert!(rig.ask_again(&mut request).is_none(), "an operator is told to go ahead");
            rig.rounds(1).await;
        }
    }
    rig.abort(block);
    rig.ask_until(drained).await;
}

#[tokio::test]
async fn nor_is_it_forgotten_while_the_other_holder_of_an_open_transactions_block_is_down() {
    let mut rig = Rig::start(FOUR).await;
    rig.store_block("a b");
    rig.rounds(10).await;
    rig.stop("a").await;
    rig.stop("b").await;
    for _ in 0..50 {
        assert!(rig.ask_again(&mut forget("a", false)).is_none(), "an operator is told to go ahead");
        rig.rounds(1).await;
    }
    rig.restart("b");
    rig.ask_until(forget("a", false)).await;
}

#[tokio::test]
async fn nor_is_it_drained_or_forgotten_by_a_new_coordinator_that_has_never_heard_of_that_block() {
    let mut rig = Rig::start(FOUR).await;
    (rig.config.grace, rig.config.fetches_max) = (Duration::ZERO, 0);
    rig.fail_over();
    rig.rounds(3).await;
    rig.log.set_inherited_writers(true);
    rig.store_block("a b");
    rig.rounds(10).await;
    rig.stop("a").await;
    rig.stop("b").await;
    rig.wipe("b");
    rig.restart("b");
    rig.rounds(10).await;
    rig.fail_over();
    rig.rounds(10).await;
    rig.ask(Request::Drain(name("a"))).await.unwrap();
    let drained = Request::Survey { only: Some(name("a")), so_far: None };
    for mut request in [drained.clone(), forget("a", false)] {
        for _ in 0..50 {
            assert!(rig.ask_again(&mut request).is_none(), "an operator is told to go ahead");
            rig.rounds(1).await;
        }
    }
    rig.log.set_inherited_writers(false);
    rig.ask_until(drained).await;
}
