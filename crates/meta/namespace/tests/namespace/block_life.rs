//! When blocks are kept and when they are freed, their copies, and compaction.

use pactfs_namespace::{Adoption, Block, CompactionPlan, ExtentRun, Garbage, Holes, Key, NewBlock, Table};
use pactfs_types::{BlockId, CopyId, Position};

use crate::harness::{BLOCK_BYTES, copies, datanode};
use crate::script::{Script, parse};

/// Live, pinned and doomed bytes.
fn space(script: &mut Script) -> (u64, u64, u64) {
    let counters = script.tidy().fs.view().counters();
    (counters.live_bytes, counters.pinned_bytes, counters.doomed_bytes)
}

fn only_block(script: &mut Script) -> (BlockId, Block) {
    let blocks: Vec<_> = script.tidy().fs.view().blocks(None).collect();
    <[_; 1]>::try_from(blocks).map(|[block]| block).unwrap()
}

#[test]
fn a_block_is_kept_by_a_file_a_clone_a_snapshot_or_a_reader_and_by_nothing_else() {
    let mut script = Script::new();
    script.play("now put /f abcd; cp /f /g \n now rm /f");
    assert_eq!(space(&mut script), (4, 0, 0));
    script.play("reader begin \n now snapshot s \n now put /g xy");
    assert_eq!(space(&mut script), (2, 4, 0));
    script.play("now put /g z");
    assert_eq!(space(&mut script), (1, 4, 6), "no pin sees the version in between");
    script.play("now unsnapshot s").tidy().play("reader cat /g => abcd \n reader abort");
    assert_eq!(space(&mut script), (1, 0, 18));
    assert_eq!(script.fs.delete_doomed(), 6);
    assert_eq!(space(&mut script), (1, 0, 0));
}

#[test]
fn a_block_overwritten_in_the_batch_that_made_it_is_doomed_by_that_batch() {
    let mut script = Script::new();
    let fs = &mut script.play("now create /f").fs;
    for data in ["aa", "bb"] {
        let mut txn = fs.begin("admin");
        fs.run(&mut txn, &parse(&format!("write /f 0 {data}"))).unwrap();
        fs.commit(&txn).unwrap();
    }
    let unused = fs.begin("admin");
    fs.draft()
        .commit(&unused, &[NewBlock { index: 0, bytes: 10, checksum: Default::default(), copies: copies(2) }])
        .unwrap();
    fs.decide_all();
    assert_eq!((fs.view().counters().blocks, fs.view().counters().doomed_bytes), (1, 26));
}

#[test]
fn forgetting_a_version_again_does_not_free_a_block_that_a_clone_uses() {
    let mut script = Script::new();
    let fs = &mut script.play("now put /f abcd; cp /f /g \n now truncate /f 0").fs;
    let (found_at, versions) = (fs.store.applied(), fs.unseen_versions(&[]));
    for round in 0..4 {
        assert_eq!(fs.draft().forget(Garbage::new(found_at, versions.clone())), round == 0);
        match round {
            0 => {}
            1 => drop(fs.seal()),
            _ => fs.decide_all(),
        }
    }
    assert_eq!(only_block(&mut script).1.live_references(), 1);
}

#[test]
fn batches_lost_in_a_failover_take_their_counts_with_them() {
    let mut script = Script::new();
    let fs = &mut script.play("now mkdir /d; put /d/f abcd \n now rm-r /d").fs;
    fs.draft().do_deferred_work(usize::MAX);
    fs.seal();
    fs.fail_over();
    assert_eq!(space(&mut script), (0, 0, 12));
}

#[test]
fn a_block_wants_the_most_copies_that_any_of_its_files_does() {
    let mut script = Script::new();
    script.play("now put /f abcd; cp /f /g");
    for (change, wanted) in [("copies /f 5", 5), ("copies /f 2", 3), ("rm /g", 2)] {
        let (id, block) = only_block(script.play(&format!("now {change}")));
        let view = script.fs.view();
        assert_eq!(block.wanted, wanted);
        assert_eq!(view.short_blocks(0..8, None).next().map(|(short, _)| short), (wanted > 3).then_some((3, id)));
        assert_eq!(view.surplus_blocks(None).next(), (wanted < 3).then_some(id));
    }
}

#[test]
fn a_doomed_copy_is_never_listed_again() {
    let mut script = Script::new();
    let (block, _) = only_block(script.play("now put /f abcd"));
    let (node, old, new) = (datanode(0), CopyId { block, nonce: 7 }, CopyId { block, nonce: 8 });
    let draft = script.fs.draft();
    assert_eq!(draft.add_copy(node, new), Adoption::OtherListed { nonce: 7 });
    assert!(!draft.drop_copy(node, new) && draft.drop_copy(node, old));
    assert_eq!(draft.add_copy(node, old), Adoption::Listed);
    draft.doom_copy(node, old, 4);
    draft.doom_copy(node, old, 4);
    assert_eq!(draft.add_copy(node, old), Adoption::Doomed);
    assert_eq!(draft.counters().under_replicated_blocks, 1);
    assert_eq!(draft.add_copy(node, new), Adoption::Listed);
    assert_eq!(space(&mut script), (4, 0, 4));
    assert_eq!(script.fs.view().copies_on(node, None).collect::<Vec<_>>(), [new]);
    assert_eq!(script.play("now rm /f").tidy().fs.draft().add_copy(datanode(5), new), Adoption::NoSuchBlock);
}

/// A file written a little at a time, and the plan for it.
fn fragmented() -> (Script, ExtentRun) {
    let mut script = Script::new();
    for _ in 0..40 {
        script.play("now append /f ab");
    }
    let queued = script.fs.view().fragmented_files(None).next().unwrap();
    let plan = script.fs.view().plan_compaction(queued.file, 0, BLOCK_BYTES, Holes::Keep);
    assert_eq!(plan.next, None);
    (script, plan.run.unwrap())
}

#[test]
fn compaction_leaves_one_extent_and_nothing_more_to_do() {
    let (mut script, run) = fragmented();
    assert!(script.fs.compact(&run, script.fs.store.applied()));
    assert!(!script.fs.compact(&run, script.fs.store.applied()));
    assert_eq!(only_block(&mut script).1.live_references(), 1);
    let fs = &mut script.play("now read /f 75 9 => babab").fs;
    assert!(fs.view().plan_compaction(run.file(), 0, BLOCK_BYTES, Holes::Keep).run.is_none());
    let queued = fs.view().fragmented_files(None).next().unwrap();
    fs.draft().dequeue_fragmented(&queued);
    assert_eq!(fs.draft().view().fragmented_files(None).next(), None);
}

#[test]
fn compaction_does_not_undo_a_write() {
    let (mut script, run) = fragmented();
    assert!(!script.play("now write /f 2 XY").fs.compact(&run, Position::NEWEST));
    script.play("now read /f 2 3 => XYa");
}

#[test]
fn compaction_conflicts_with_no_one_and_hides_no_conflict() {
    let (mut script, run) = fragmented();
    script.play("a read /f 0 10; write /f 0 A \n b read /f 20 2; create /b \n now write /f 20 X");
    let run = script.fs.view().plan_compaction(run.file(), 0, BLOCK_BYTES, Holes::Keep).run.unwrap();
    let oldest = script.snapshots()[0];
    assert!(script.fs.compact(&run, oldest));
    script.tidy().play("a commit \n b commit => conflict \n now read /f 0 3 => Aba");
}

#[test]
fn compaction_hides_no_conflict_even_if_it_is_told_that_no_transaction_is_open() {
    let (mut script, run) = fragmented();
    script.play("a read /f 20 2; create /a \n now write /f 20 XY");
    let run = script.fs.view().plan_compaction(run.file(), 0, BLOCK_BYTES, Holes::Keep).run.unwrap();
    assert!(script.fs.compact(&run, Position::NEWEST));
    script.play("a commit => conflict");
}

/// Ten bytes, with a hole of one byte between each and the next.
fn sparse() -> (Script, ExtentRun) {
    let mut script = Script::new();
    script.play("now create /f");
    for nth in 0..10 {
        script.play(&format!("now write /f {} x", 2 * nth));
    }
    let file = script.fs.inode("/f");
    assert_eq!(script.fs.view().holes_policy(file, || Position::NEWEST), Holes::Keep);
    let run = script
        .fs
        .view()
        .plan_compaction(file, 0, BLOCK_BYTES, Holes::Fill { oldest_snapshot: Position::NEWEST })
        .run
        .unwrap();
    (script, run)
}

#[test]
fn filling_holes_does_not_undo_a_write_into_one() {
    let (mut script, run) = sparse();
    assert!(!script.play("now write /f 3 Y").fs.compact(&run, Position::NEWEST));
    script.play("now read /f 2 3 => xYx");
}

#[test]
fn filled_holes_do_not_make_up_for_bytes_that_a_truncate_removed() {
    let (mut script, run) = sparse();
    assert!(script.play("a read /f 0 3; create /a").fs.compact(&run, Position::NEWEST));
    assert_eq!(only_block(script.play("now truncate /f 2; truncate /f 19 \n a commit => conflict")).1.bytes, 19);
}

/// Plans and swaps as the block manager would.
fn fill(script: &mut Script) -> CompactionPlan {
    let oldest_snapshot = script.snapshots().into_iter().min().unwrap_or(script.fs.store.applied());
    let file = script.fs.inode("/f");
    let plan = script.fs.view().plan_compaction(file, 0, BLOCK_BYTES, Holes::Fill { oldest_snapshot });
    assert!(script.fs.compact(plan.run.as_ref().unwrap(), oldest_snapshot));
    plan
}

#[test]
fn filling_holes_makes_no_reader_lose_to_a_write_elsewhere() {
    let (mut script, _) = sparse();
    assert!(!fill(script.play("a read /f 4 1; create /a \n b read /f 3 9; create /b")).has_young_holes);
    let file = script.fs.inode("/f");
    script.fs.decide_all();
    assert_eq!(script.fs.view().extents(file, 0..u64::MAX).count(), 1);
    script.play("now write /f 18 Y; punch /f 0 1; truncate /f 13 \n a commit \n b commit");
}

#[test]
fn a_hole_that_an_open_transaction_cannot_see_is_filled_only_once_that_has_ended() {
    let (mut script, _) = sparse();
    script.play("a read /f 5 1; create /a \n now write /f 6 Y");
    assert!(fill(&mut script).has_young_holes);
    script.play("a commit");
}

#[test]
fn filled_holes_hide_no_punch_even_if_compaction_is_told_that_no_transaction_is_open() {
    for (before, after) in [("punch /f 4 1", "stat /f"), ("stat /f", "punch /f 4 1")] {
        let (mut script, run) = sparse();
        script.play(&format!("a read /f 4 1; create /a \n b read /f 3 2; create /b \n now {before}"));
        let holes = Holes::Fill { oldest_snapshot: Position::NEWEST };
        let run = script.fs.view().plan_compaction(run.file(), 0, BLOCK_BYTES, holes).run.unwrap();
        assert!(script.fs.compact(&run, Position::NEWEST));
        script.play(&format!("now {after} \n a commit => conflict \n b commit => conflict"));
    }
}

#[test]
fn an_open_clone_revives_blocks_that_only_its_pin_has_kept() {
    let (mut script, run) = fragmented();
    assert!(script.play("t cp /f /g").fs.compact(&run, Position::NEWEST));
    assert_eq!(space(&mut script), (80, 80, 0));
    assert_eq!(space(script.play("t commit")), (160, 0, 0));
}

#[test]
fn a_clone_whose_pin_was_not_kept_is_refused() {
    let (mut script, run) = fragmented();
    assert!(script.play("t cp /f /g").fs.compact(&run, Position::NEWEST));
    script.fs.tidy(&[]);
    script.play("t commit => expired");
}

#[test]
fn a_file_that_uses_little_of_a_block_gives_the_rest_back() {
    let mut script = Script::new();
    let fs = &mut script.play(&format!("now put /f {} \n now truncate /f 10", "x".repeat(100_000))).fs;
    let queued = fs.view().fragmented_files(None).next().unwrap();
    let run = fs.view().plan_compaction(queued.file, 0, BLOCK_BYTES, Holes::Keep).run.unwrap();
    assert!(fs.compact(&run, Position::NEWEST));
    assert_eq!(space(&mut script), (10, 0, 300_000));
}

#[test]
fn the_check_goes_in_pages_and_finds_an_extent_without_a_block() {
    let (mut script, run) = fragmented();
    let lost = run.extents().nth(30).unwrap();
    let draft = script.fs.draft();
    draft.remove(Key::new(Table::Block).with(lost.block));
    let first = draft.view().check_extents(None, 25, |_, _| false);
    let second = draft.view().check_extents(first.next, 25, |_, _| false);
    assert_eq!((first.dangling, second.dangling, second.next), (vec![], vec![(run.file(), lost)], None));
}
