//! Daily care whose cost must not grow with the filesystem: surveys, an fsck of some files, and rebalancing unasked.

use pactfs_namespace::{Key, ListedFragment, ReadView, Table};
use pactfs_types::block_manager::{Request, Response};
use pactfs_types::coding::{Coding, CodingNews, CodingOrder, CodingProgress, CodingWork};
use pactfs_types::op::{AttributeChange, Op};
use pactfs_types::{BlockId, ErrorKind};

use crate::assert_refused;
use crate::rig::{Rig, name};

const THREE_RACKS: &str = "a@1/a b@1/b c@1/c x@2/x y@3/y";
const WAIT_SAFE: Request = Request::Survey { only: None, so_far: None };

fn is_said_to_be_spread(rig: &Rig) -> bool {
    ReadView::newest(&rig.log.store).row(&Key::new(Table::AllSpread)).is_some()
}

/// All that a survey has waited for by its end, or else in so many rounds, and whether it ended.
async fn hazards(rig: &mut Rig, rounds: u32) -> (String, bool) {
    let (mut said, mut so_far) = (String::new(), None);
    for _ in 0..rounds {
        match rig.ask(Request::Survey { only: None, so_far }).await.unwrap() {
            Response::Surveying { hazard, so_far: further } => (said, so_far) = (said + &hazard + "\n", further),
            _ => return (said, true),
        }
        rig.rounds(1).await;
    }
    (said, false)
}

#[tokio::test]
async fn a_survey_walks_no_blocks_after_a_restart_and_a_failover() {
    let mut rig = Rig::finalized(THREE_RACKS, |config| config.page = 1).await;
    rig.committed_blocks(2000, "a x y").await;
    rig.until("that is recorded", is_said_to_be_spread).await;
    rig.stop("b").await;
    rig.restart("b");
    rig.fail_over();
    let (said, has_ended) = hazards(&mut rig, 5000).await;
    assert!(has_ended && !said.contains("spread"), "{said}");
}

#[tokio::test]
async fn the_batch_that_makes_a_block_narrow_tells_the_next_coordinator() {
    for is_by_commit in [true, false] {
        let mut rig = Rig::finalized(THREE_RACKS, |config| config.fetches_max = 0).await;
        let mut block = rig.committed_block("a b x").await;
        rig.until("that is recorded", is_said_to_be_spread).await;
        rig.stop("x").await;
        rig.stop("y").await;
        if is_by_commit {
            block = rig.store_block("a b c");
            assert!(rig.commit(block, "a b c"));
        } else {
            rig.ask(Request::SetRack { host: "x".into(), rack: "1".into() }).await.unwrap();
        }
        assert!(!is_said_to_be_spread(&rig));
        rig.fail_over();
        rig.restart_in_rack("x", "default");
        rig.restart("y");
        let (said, has_ended) = hazards(&mut rig, 100).await;
        assert!(!has_ended && said.contains("in one rack"), "{said}");

        rig.config.fetches_max = 1;
        rig.fail_over();
        rig.ask_until(WAIT_SAFE).await;
        assert!(rig.listed(block).contains(if is_by_commit { &['x', 'y'][..] } else { &['y'] }));
        rig.until("that is recorded again", is_said_to_be_spread).await;
    }
}

#[tokio::test]
async fn a_survey_waits_until_what_has_been_streamed_is_on_two_machines() {
    let mut rig = Rig::finalized("a@r/a a2@r/a b@r/b c@r/c", |_| ()).await;
    let block = rig.store_block("");
    let mut is_safe_with = async |kept: [Option<u32>; 4]| {
        for (datanode, parts) in ["a", "a2", "b", "c"].into_iter().zip(kept) {
            rig.datanode(datanode).unfinished = Vec::from_iter(parts.map(|parts| (block, parts)));
        }
        let (said, has_ended) = hazards(&mut rig, 30).await;
        assert!(has_ended || said.contains("is writing a block"), "{said}");
        has_ended
    };
    assert!(!is_safe_with([Some(32), None, None, None]).await);
    assert!(!is_safe_with([Some(32), Some(32), None, None]).await);
    assert!(!is_safe_with([Some(32), None, Some(16), None]).await);
    assert!(!is_safe_with([Some(0), None, Some(16), Some(16)]).await);
    assert!(is_safe_with([Some(32), None, Some(32), Some(16)]).await);
}

#[tokio::test]
async fn an_fsck_of_one_file_reads_only_that() {
    let mut rig = Rig::finalized(THREE_RACKS, |config| config.fetches_max = 0).await;
    let blocks = rig.committed_blocks(11, "a x y").await;
    ["a", "x", "y"].into_iter().for_each(|datanode| rig.rot(blocks[3], datanode, 0));
    let mut fsck = async |id, path: String| {
        let request = Request::FsckTree { id, path: path.parse().unwrap() };
        let Response::Fsck(found) = rig.ask_until(request).await else { panic!() };
        (found.files, found.copies_read, found.corrupt_copies, found.damaged_files)
    };
    let path = |block: BlockId| format!("/{block}");
    assert_eq!(fsck(1, path(blocks[4])).await, (1, 3, 0, vec![]));
    assert_eq!(fsck(2, path(blocks[3])).await, (1, 3, 3, vec![path(blocks[3])]));
    assert_eq!(fsck(3, "/".into()).await, (11, 33, 3, vec![path(blocks[3])]));
    let absent = Request::FsckTree { id: 4, path: "/absent".parse().unwrap() };
    assert_refused(rig.ask(absent).await, ErrorKind::NotFound, "no file or folder /absent");
}

/// Returns blocks that fill three disks of five to 80%.
async fn lopsided(rebalance_bytes_per_second: u64) -> (Rig, Vec<BlockId>) {
    let adjust =
        |config: &mut pactfs_block_manager::Config| config.rebalance_bytes_per_second = rebalance_bytes_per_second;
    let mut rig = Rig::finalized("a@r/a b@r/b c@r/c d@r/d e@r/e", adjust).await;
    rig.set_disk_blocks("a b c d e", 50);
    let blocks = rig.committed_blocks(40, "a b c").await;
    (rig, blocks)
}

#[tokio::test]
async fn full_disks_shed_copies_unasked() {
    let (mut rig, blocks) = lopsided(1 << 30).await;
    let held =
        |rig: &Rig, datanode: char| blocks.iter().filter(|&&block| rig.on_disks(block).contains(datanode)).count();
    rig.until("they are near the mean of 24", |rig| "abc".chars().all(|it| held(rig, it) <= 31)).await;
    assert!(blocks.iter().all(|&block| rig.intact_copies(block) >= 3));
}

/// They are on the datanodes from a to k.
async fn add_block_of_eleven_fragments(rig: &mut Rig) {
    let coded = rig.committed_block("a b c").await;
    let change = AttributeChange { coding: Some(Coding::EightPlusFour { after_s: 0 }), ..AttributeChange::default() };
    rig.run(Op::SetAttributes { path: format!("/{coded}").parse().unwrap(), change });
    rig.do_deferred_work(usize::MAX);
    rig.log.write(None, |draft| {
        for (number, holder) in (0..11).zip('a'..) {
            draft.add_fragment(coded, ListedFragment { number, datanode: name(&holder.to_string()), nonce: 0 });
        }
        draft.record_proof(coded, &Default::default());
    });
}

#[tokio::test]
async fn a_fragment_is_rebuilt_without_the_rack_in_which_that_keeps_failing() {
    let words = "a@1/a b@1/b c@2/c d@2/d e@3/e f@3/f g@4/g h@4/h i@5/i j@5/j k@6/k near@1/near far@7/far";
    let mut rig = Rig::finalized(words, |_| ()).await;
    add_block_of_eleven_fragments(&mut rig).await;
    let mut tried = Vec::new();
    for _ in 0..5000 {
        if tried.len() >= 3 {
            break;
        }
        rig.pause().await;
        for worker in ["near", "far"] {
            for CodingOrder { id, block, work, .. } in rig.report(worker).await.coding {
                let CodingWork::Make(targets) = work else { panic!("there is nothing to prove") };
                tried.push(Vec::from_iter(targets.iter().map(|it| it.datanode.to_string())).join(" "));
                rig.datanode(worker).news.coding.push(CodingNews { id, block, progress: CodingProgress::Failed });
            }
        }
    }
    assert_eq!(tried, ["far", "far", "near"]);
}

/// These datanodes never end an order about fragments.
#[tokio::test]
async fn they_give_way_to_the_rebuilding_of_a_fragment() {
    let names = Vec::from_iter(('a'..='o').map(String::from));
    let words = Vec::from_iter(names.iter().map(|it| format!("{it}@{it}/{it}"))).join(" ");
    let mut rig = Rig::finalized(&words, |config| config.rebalance_bytes_per_second = 1 << 30).await;
    rig.committed_blocks(40, "a b c").await;
    add_block_of_eleven_fragments(&mut rig).await;
    rig.rounds(50).await;
    rig.set_disk_blocks(&names.join(" "), 50);
    rig.rounds(300).await;
    assert_eq!(rig.fetched, []);
}

/// One block spends hours of it.
#[tokio::test]
async fn they_shed_no_more_than_their_budget() {
    let (mut rig, _) = lopsided(20).await;
    rig.until("they have begun", |rig| !rig.fetched.is_empty()).await;
    rig.rounds(500).await;
    assert!(rig.fetched.len() <= 3, "{:?}", rig.fetched);
}

#[tokio::test]
async fn room_counts_only_where_blocks_can_have_it() {
    let mut rig = Rig::finalized("a@r/a b@r/b c@r/c d@r/d", |_| ()).await;
    rig.set_disk_blocks("a b c", 10);
    rig.set_disk_blocks("d", 1000);
    let free_blocks = |rig: &Rig| {
        let spaces =
            [rig.block_manager.space_with_absent().unwrap().0, rig.block_manager.space_and_room_to_return().unwrap().0];
        spaces.map(|space| space.free_bytes / u64::from(crate::datanode::BLOCK_BYTES))
    };
    rig.rounds(5).await;
    // Each block on the large one needs a copy on another, so there is room for 30, which count thrice.
    assert_eq!(free_blocks(&rig), [90; 2]);
    rig.ask(Request::Drain(name("d"))).await.unwrap();
    rig.rounds(5).await;
    assert_eq!(free_blocks(&rig), [30; 2]);
}

#[tokio::test]
async fn the_last_machine_that_is_not_drained_is_not_taken_for_full() {
    let mut rig = Rig::finalized("a@r/x b@r/x c@r/x d@r/y e@r/z", |_| ()).await;
    rig.set_disk_blocks("a b c d e", 10);
    rig.rounds(5).await;
    for datanode in ["d", "e"] {
        rig.ask(Request::Drain(name(datanode))).await.unwrap();
    }
    rig.rounds(5).await;
    let (space, _) = rig.block_manager.space_with_absent().unwrap();
    assert_eq!(space.free_bytes / u64::from(crate::datanode::BLOCK_BYTES), 30);
}
