//! No block is left on one machine or in one rack, whichever way it came to be there.

use std::time::Duration;

use pactfs_namespace::{Key, ReadView, Table};
use pactfs_types::block_manager::{Location, Request, Response};
use pactfs_types::op::Piece;
use pactfs_types::{BlockId, Format, Incarnation};

use crate::rig::{Rig, name};

const TWO_MACHINES: &str = "a@l/l b@l/l c@l/l x@r/r y@r/r z@r/r";
const WAIT_SAFE: Request = Request::Survey { only: None, so_far: None };

fn is_on_both(rig: &Rig, block: BlockId) -> bool {
    let holders = rig.listed(block);
    holders.contains(['a', 'b', 'c']) && holders.contains(['x', 'y', 'z']) && rig.on_disks(block) == holders
}

fn is_at_rest(rig: &Rig, block: BlockId) -> bool {
    is_on_both(rig, block) && rig.listed(block).split(' ').count() == 3
}

async fn stop_all(rig: &mut Rig, datanodes: &str) {
    for datanode in datanodes.split(' ') {
        rig.stop(datanode).await;
    }
}

/// What a survey that must not end is waiting for.
async fn hazard(rig: &mut Rig, mut survey: Request) -> String {
    for _ in 0..50 {
        assert!(rig.ask_again(&mut survey).is_none(), "an operator is told to go ahead");
        rig.rounds(1).await;
    }
    format!("{:?}", rig.ask(survey).await)
}

#[tokio::test]
async fn a_machine_that_returns_after_it_was_written_off_keeps_a_copy_of_each_block() {
    let mut rig = Rig::start(TWO_MACHINES).await;
    let blocks = rig.committed_blocks(11, "a x y").await;
    rig.config.grace = Duration::ZERO;
    rig.fail_over();
    rig.rounds(3).await;
    stop_all(&mut rig, "a b c").await;
    rig.until("all is repaired", |rig| blocks.iter().all(|&block| rig.listed(block) == "x y z")).await;
    let said = hazard(&mut rig, WAIT_SAFE).await;
    assert!(said.contains("on one machine"), "{said}");

    // With no fetches, only the copies that have come back can spread the blocks.
    rig.config.fetches_max = 0;
    rig.fail_over();
    ["a", "b", "c"].into_iter().for_each(|datanode| rig.restart(datanode));
    rig.until("the surplus is gone", |rig| blocks.iter().all(|&block| is_at_rest(rig, block))).await;
}

#[tokio::test]
async fn a_rebalance_gives_up_no_copy_of_a_rack_that_is_restarting() {
    let mut rig = Rig::start("a@1/1 new@1/1 b@2/2 c@3/3").await;
    let blocks = rig.committed_blocks(40, "a b c").await;
    rig.stop("b").await;
    for _ in 0..200 {
        rig.ask_again(&mut Request::Rebalance { within_percent: 0 });
        rig.rounds(1).await;
    }
    rig.until("some have moved", |rig| !rig.fetched.is_empty()).await;
    rig.restart("b");
    rig.until("the surplus is gone", |rig| blocks.iter().all(|&it| rig.on_disks(it).split(' ').count() == 3)).await;
    assert!(blocks.iter().all(|&block| ["a b c", "b c new"].contains(&&*rig.on_disks(block))));
}

/// Returns blocks that were committed while one of the machines was restarting.
async fn write_during_a_restart(rig: &mut Rig) -> Vec<BlockId> {
    stop_all(rig, "a b c").await;
    let blocks = rig.committed_blocks(11, "x y z").await;
    ["a", "b", "c"].into_iter().for_each(|datanode| rig.restart(datanode));
    blocks
}

#[tokio::test]
async fn blocks_that_were_written_during_an_outage_are_spread_unasked() {
    let mut rig = Rig::start(TWO_MACHINES).await;
    let blocks = write_during_a_restart(&mut rig).await;
    rig.until("all are spread", |rig| blocks.iter().all(|&block| is_at_rest(rig, block))).await;
}

#[tokio::test]
async fn writes_wait_while_one_machine_of_several_is_left() {
    let mut rig = Rig::start("a@r/l b@r/l x@r/x y@r/y").await;
    stop_all(&mut rig, "x y").await;
    let refusal = rig.block_manager.check_takers().unwrap_err();
    assert!(format!("{refusal:?}").contains("2 machines"), "{refusal:?}");
    let block = rig.store_block("a b");
    assert!(!rig.commit(block, "a b"));

    rig.restart("x");
    rig.until("writes go on", |rig| rig.block_manager.check_takers().is_ok()).await;
    rig.committed_block("a x").await;
}

#[tokio::test]
async fn neither_a_survey_nor_fsck_passes_over_a_block_on_one_machine() {
    let mut rig = Rig::start(TWO_MACHINES).await;
    rig.config.fetches_max = 0;
    rig.fail_over();
    rig.rounds(3).await;
    let blocks = write_during_a_restart(&mut rig).await;
    let said = hazard(&mut rig, WAIT_SAFE).await;
    assert!(said.contains("on one machine"), "{said}");
    let Response::Fsck(found) = rig.ask_until(Request::Fsck { id: 1 }).await else { panic!() };
    assert_eq!(found.under_replicated_blocks, 11);

    rig.config.fetches_max = 1;
    rig.fail_over();
    rig.ask_until(WAIT_SAFE).await;
    assert!(blocks.iter().all(|&block| rig.listed(block).contains(['a', 'b', 'c'])));
}

#[tokio::test]
async fn a_drain_waits_for_the_rest_of_its_rack_and_a_whole_rack_can_be_drained() {
    let mut rig = Rig::start("a@l/l b@l/l x@r/r y@r/r z@r/r").await;
    let blocks = rig.committed_blocks(11, "a x y").await;
    let drained = |datanode| Request::Survey { only: Some(name(datanode)), so_far: None };
    rig.stop("b").await;
    rig.ask(Request::Drain(name("a"))).await.unwrap();
    let said = hazard(&mut rig, drained("a")).await;
    assert!(said.contains("nowhere to go"), "{said}");
    rig.restart("b");
    rig.ask_until(drained("a")).await;
    assert!(blocks.iter().all(|&block| rig.listed(block).contains('b')));

    rig.ask(Request::Drain(name("b"))).await.unwrap();
    rig.ask_until(drained("b")).await;
    rig.ask_until(WAIT_SAFE).await;
}

#[tokio::test]
async fn a_survey_does_not_pass_over_a_block_on_one_machine_because_that_is_being_drained() {
    let mut rig = Rig::start("a@l/l b@l/l x@r/r y@r/r z@s/s").await;
    rig.config.fetches_max = 0;
    rig.fail_over();
    rig.rounds(3).await;
    let block = rig.unjudged_blocks(1, "a b").await[0];
    rig.set_copies(block, 2);
    rig.rounds(3).await;
    for datanode in ["a", "b"] {
        rig.ask(Request::Drain(name(datanode))).await.unwrap();
    }
    let said = hazard(&mut rig, WAIT_SAFE).await;
    assert!(said.contains("on one machine"), "{said}");

    rig.config.fetches_max = 1;
    rig.fail_over();
    rig.ask_until(WAIT_SAFE).await;
    assert!(rig.listed(block).contains(['x', 'y', 'z']));
}

#[tokio::test]
async fn a_survey_waits_for_all_the_copies_that_a_block_lacked_and_not_just_for_one() {
    let mut rig = Rig::start("a@r/a b@r/b c@r/c d@r/d").await;
    rig.config.fetches_max = 0;
    rig.fail_over();
    rig.rounds(3).await;
    let block = rig.committed_block("a b").await;
    rig.set_copies(block, 4);
    let mut survey = WAIT_SAFE;
    for (new, holders) in [("", "a b"), ("c", "a b c")] {
        rig.store_again(block, new);
        rig.until("the copies are listed", |rig| rig.listed(block) == holders).await;
        for _ in 0..50 {
            assert!(rig.ask_again(&mut survey).is_none(), "an operator is told to go ahead");
            rig.rounds(1).await;
        }
    }
    rig.store_again(block, "d");
    rig.ask_until(survey).await;
}

/// It could commit as it is, between the operator's question and the loss of that machine.
#[tokio::test]
async fn a_survey_does_not_pass_over_an_open_block_on_one_machine_because_the_others_are_full() {
    let mut rig = Rig::start("a@l/l b@l/l x@r/r").await;
    rig.set_full("x", true);
    let block = rig.store_block("a b");
    rig.rounds(3).await;
    let said = hazard(&mut rig, WAIT_SAFE).await;
    assert!(said.contains("on one machine"), "{said}");

    rig.set_full("x", false);
    rig.ask_until(WAIT_SAFE).await;
    assert!(rig.on_disks(block).contains('x'));
}

#[tokio::test]
async fn two_datanodes_of_one_machine_are_not_apart_for_naming_different_racks() {
    let mut rig = Rig::start("a@1/l b@default/l x@1/r").await;
    let block = rig.store_block("a b");
    assert!(!rig.commit(block, "a b"));
    let blocks = rig.committed_blocks(11, "a x").await;
    blocks.iter().for_each(|&block| rig.set_copies(block, 2));
    rig.ask_until(WAIT_SAFE).await;
    assert!(blocks.iter().all(|&block| rig.listed(block).contains('x')));
}

/// Nobody has read it, and its disk may be why its datanode was away.
#[tokio::test]
async fn a_copy_that_turns_up_does_not_take_the_place_of_one_that_is_as_well_spread() {
    let mut rig = Rig::start("a@r/a b@r/b c@r/c d@r/d").await;
    let blocks = rig.committed_blocks(11, "b c d").await;
    rig.store_again(blocks[0], "a");
    rig.until("one copy is gone", |rig| rig.on_disks(blocks[0]).split(' ').count() == 3).await;
    assert_eq!(rig.on_disks(blocks[0]), "b c d");
}

#[tokio::test]
async fn compaction_gives_up_no_copy_on_a_machine_that_is_full() {
    let mut rig = Rig::start("a@r/l b@r/l c@r/l x@r/r").await;
    let block = rig.store_block("a b x");
    assert!(rig.commit_pieces(block, "a b x", vec![Piece { block_index: 0, offset: 0, bytes: 1 }]));
    rig.set_full("x", true);
    rig.rounds(3).await;
    rig.config.compaction_gap = 3 * rig.config.tick;
    rig.fail_over();
    let is_gathering = async |rig: &mut Rig, datanode| !rig.report(datanode).await.fetch.is_empty();
    for _ in 0..200 {
        for datanode in ["x", "a", "b", "c"] {
            assert!(!is_gathering(&mut rig, datanode).await);
        }
        rig.pause().await;
    }
    rig.set_full("x", false);
    for _ in 0..5000 {
        if is_gathering(&mut rig, "x").await {
            return;
        }
        for datanode in ["a", "b", "c"] {
            rig.report(datanode).await;
        }
        rig.pause().await;
    }
    panic!("it is not compacted once there is room");
}

#[tokio::test]
async fn a_machine_stays_in_its_rack_when_the_only_datanode_that_named_it_is_drained() {
    let mut rig = Rig::start("named@1/l a@default/l b@1/m x@2/r").await;
    rig.ask(pactfs_types::block_manager::Request::Drain(crate::rig::name("named"))).await.unwrap();
    rig.rounds(3).await;
    let block = rig.store_block("a b");
    assert!(!rig.commit(block, "a b"));
}

#[tokio::test]
async fn a_dead_datanode_has_no_say_in_which_rack_its_machine_is() {
    for (old, new) in [(1, 2), (2, 1)] {
        let mut rig = Rig::start(&format!("dead@{old}/l a@{new}/l b@{new}/m x@{old}/r")).await;
        rig.config.grace = Duration::ZERO;
        rig.fail_over();
        rig.rounds(3).await;
        let old = rig.committed_block("dead b x").await;
        rig.stop("dead").await;
        rig.until("it is written off", |rig| !rig.listed(old).contains("dead")).await;
        let block = rig.store_block("a b");
        assert!(!rig.commit(block, "a b"));
    }
}

fn set_rack(host: &str, rack: &str) -> Request {
    Request::SetRack { host: host.into(), rack: rack.into() }
}

fn takers(rig: &Rig) -> String {
    let mut names = Vec::from_iter(rig.block_manager.place(8, None, &[]).unwrap().iter().map(ToString::to_string));
    names.sort();
    names.join(" ")
}

fn racks(rig: &Rig) -> String {
    Vec::from_iter(rig.block_manager.datanodes().into_iter().map(|datanode| datanode.rack)).join(" ")
}

#[tokio::test]
async fn a_datanode_that_contradicts_its_machines_rack_takes_no_copies_and_holds_up_a_survey() {
    for (right, wrong) in [(1, 2), (2, 1)] {
        let mut rig = Rig::start(&format!("a@{right}/l b@{wrong}/l c@{right}/m x@{wrong}/r")).await;
        for _ in 0..2 {
            assert_eq!(takers(&rig), "a c x");
            let said = hazard(&mut rig, WAIT_SAFE).await;
            assert!(said.contains(&format!("b names rack {wrong}, but its machine l is in rack {right}")), "{said}");
            assert_eq!(rig.block_manager.advice_on_placement().len(), 1);
            rig.fail_over();
            rig.rounds(3).await;
        }
        rig.restart_in_rack("b", &right.to_string());
        rig.ask_until(WAIT_SAFE).await;
        assert_eq!(takers(&rig), "a b c x");
    }
}

#[tokio::test]
async fn a_machine_changes_its_rack_only_when_an_operator_says_so_and_its_blocks_are_then_spread() {
    let mut rig = Rig::start("a@1/l dead@1/l b@2/m c@2/n x@1/r").await;
    let blocks = rig.committed_blocks(11, "a b c").await;
    rig.stop("dead").await;
    rig.restart_in_rack("a", "2");
    let said = hazard(&mut rig, WAIT_SAFE).await;
    assert!(said.contains("set-rack l 2"), "{said}");
    assert_eq!(racks(&rig), "1 2 2 1 1");
    assert!(blocks.iter().all(|&block| rig.is_whole(block, "a b c")));

    rig.ask(set_rack("l", "2")).await.unwrap();
    rig.fail_over();
    assert_eq!(racks(&rig), "2 2 2 2 1");
    rig.restart("dead");
    let said = hazard(&mut rig, WAIT_SAFE).await;
    assert!(said.contains("dead names rack 1"), "{said}");
    rig.restart_in_rack("dead", "default");
    rig.ask_until(WAIT_SAFE).await;
    assert!(blocks.iter().all(|&block| rig.listed(block).contains('x')));

    for (request, why) in [(set_rack("a", "2"), "no datanode is on"), (set_rack("l", "default"), "needs a name")] {
        let refusal = format!("{:?}", rig.ask(request).await.unwrap_err());
        assert!(refusal.contains(why), "{refusal}");
    }
}

#[tokio::test]
async fn a_machine_with_no_rack_takes_the_first_that_is_named() {
    let mut rig = Rig::start("a@default/l b@default/l x@2/r").await;
    rig.restart_in_rack("b", "1");
    rig.ask_until(WAIT_SAFE).await;
    assert_eq!((racks(&rig), takers(&rig)), ("1 1 2".into(), "a b x".into()));
}

/// Release 0.1.0 stored each datanode's own claim.
#[tokio::test]
async fn rows_that_put_one_machine_in_two_racks_are_told_of_before_the_upgrade_is_finalized() {
    let mut rig = Rig::start("a@1/l b@1/l c@1/m x@2/r").await;
    let block = rig.committed_block("a b c x").await;
    let location = Location { addr: "b".into(), host: "l".into(), rack: "2".into() };
    let released_row = (location, Incarnation(1), true, false, false, false);
    rig.log.write(None, |draft| draft.set(Key::new(Table::Datanode).with(name("b")), &released_row));
    rig.fail_over();
    rig.restart_in_rack("b", "2");
    ["a", "c", "x"].into_iter().for_each(|datanode| rig.restart(datanode));
    let said = hazard(&mut rig, WAIT_SAFE).await;
    assert!(said.contains("b names rack 2, but its machine l is in rack 1"), "{said}");
    assert!(rig.listed(block).contains('x'));

    rig.ask(set_rack("l", "2")).await.unwrap();
    rig.restart_in_rack("a", "2");
    rig.ask_until(WAIT_SAFE).await;
    assert_eq!(ReadView::newest(&rig.log.store).format_in_force(), Some(Format::FIRST));
}

/// Three machines are full, and blocks have then been written to three new datanodes alone.
async fn grown(datanodes: &str) -> (Rig, Vec<BlockId>, Vec<BlockId>) {
    let mut rig = Rig::start(datanodes).await;
    rig.config.fetches_max = 0;
    rig.fail_over();
    rig.rounds(3).await;
    let old = rig.committed_blocks(30, "a b c").await;
    rig.set_disk_blocks("a b c", 30);
    rig.rounds(3).await;
    let new = rig.unjudged_blocks(15, "x y z").await;
    (rig, old, new)
}

#[tokio::test]
async fn full_racks_make_room_for_blocks_that_a_new_one_has_alone_and_operators_are_told_meanwhile() {
    for (datanodes, place) in [
        ("a@1/a b@2/b c@3/c x@new/x y@new/y z@new/z", "in one rack"),
        ("a@1/a b@2/b c@2/c x@new/x y@new/y z@new/z", "in one rack"),
        ("a@r/a b@r/b c@r/c x@r/new y@r/new z@r/new", "on one machine"),
    ] {
        let (mut rig, old, new) = grown(datanodes).await;
        let said = hazard(&mut rig, WAIT_SAFE).await;
        assert!(said.contains(place), "{said}");
        assert!(rig.block_manager.advice_on_placement()[0].contains(place));
        let Response::Fsck(found) = rig.ask_until(Request::Fsck { id: 1 }).await else { panic!() };
        assert_eq!(found.unspread_blocks, 15);

        rig.config.fetches_max = 1;
        rig.fail_over();
        rig.ask_until(WAIT_SAFE).await;
        assert!(new.iter().all(|&block| rig.listed(block).contains(['a', 'b', 'c'])));
        assert!(old.iter().all(|&block| rig.listed(block).matches(['a', 'b', 'c']).count() >= 2));
        rig.until("there is room to spare", |rig| rig.block_manager.advice_on_placement().is_empty()).await;
    }
}

#[tokio::test]
async fn a_survey_does_not_pass_while_all_racks_but_one_are_dead() {
    let mut rig = Rig::start("a@1/a b@1/b c@1/c x@2/x").await;
    rig.config.grace = Duration::ZERO;
    rig.fail_over();
    rig.rounds(3).await;
    rig.stop("x").await;
    let said = hazard(&mut rig, WAIT_SAFE).await;
    assert!(said.contains("in one rack; start or forget the dead, such as x"), "{said}");
    rig.ask_until(Request::Forget { datanode: name("x"), force: false }).await;
    rig.ask_until(WAIT_SAFE).await;
}
