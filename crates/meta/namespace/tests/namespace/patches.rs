//! Patches and their folding: what they cost, and what readers, pins and clones see meanwhile.

use pactfs_namespace::{Garbage, Gathering, Holes, Key, ReadView, Table, Transaction};
use pactfs_types::op::{Op, Piece, WriteAt};
use pactfs_types::{Format, InodeId, Position};

use crate::harness::{Action, BLOCK_BYTES, Filesystem};
use crate::script::{Script, parse};

const SCATTER: &str = "now write /f 1 AA; write /f 5 BB; write /f 9 CC; write /f 13 DD";
const GATHERING: Gathering = Gathering { block_bytes: BLOCK_BYTES, holes: Holes::Keep };

/// `/f` has 16 bytes, and four writes in patches.
fn patched() -> (Script, InodeId) {
    let mut script = Script::new();
    let file = script.play("now put /f 0123456789abcdef").play(SCATTER).fs.inode("/f");
    assert!(script.fs.view().base(file).unwrap().has_patches);
    (script, file)
}

fn write(path: &str, offset: u64, data: Vec<u8>) -> Action {
    Action::Write { path: path.parse().unwrap(), at: WriteAt::Offset(offset), data }
}

fn with_file(format: Format, bytes: u32) -> (Filesystem, InodeId) {
    let mut fs = Filesystem::in_format(format);
    let mut txn = fs.begin("admin");
    fs.run(&mut txn, &[parse("create /f").remove(0), write("/f", 0, vec![b'.'; bytes as usize])]).unwrap();
    fs.commit(&txn).unwrap();
    fs.decide_all();
    let file = fs.inode("/f");
    (fs, file)
}

/// It writes an `x` at each offset of `/f`, all out of one block.
fn scattering(fs: &mut Filesystem, offsets: impl Iterator<Item = u64> + Clone) -> Transaction {
    let mut txn = fs.begin("admin");
    fs.store_block(txn.id(), vec![b'x'; offsets.clone().count()]);
    let writes = offsets.zip(0..).map(|(at, offset)| (at, Piece { block_index: 0, offset, bytes: 1 })).collect();
    txn.run(&[Op::WriteScattered { path: "/f".parse().unwrap(), writes }]).unwrap();
    txn
}

fn scatter(fs: &mut Filesystem, offsets: impl Iterator<Item = u64> + Clone) {
    let txn = scattering(fs, offsets);
    fs.commit(&txn).unwrap();
    fs.decide_all();
}

fn extent_rows(fs: &Filesystem) -> usize {
    fs.view().rows(Key::new(Table::Extent).all()).count()
}

fn compact_all(fs: &mut Filesystem, file: InodeId) {
    let mut next = Some(0);
    while let Some(from) = next {
        let plan = fs.view().plan_compaction(file, from, BLOCK_BYTES, Holes::Keep);
        assert!(plan.run.is_none_or(|run| fs.compact(&run, Position::NEWEST)));
        next = plan.next;
    }
    fs.tidy(&[]);
}

#[test]
fn thousands_of_writes_are_one_row_from_format_8_on() {
    for (format, rows, batch_bytes_max) in [(7, 6000, 400_000), (8, 2, 13_000)] {
        let (mut fs, _) = with_file(Format(format), 100_000);
        let txn = scattering(&mut fs, (0..90_000).step_by(30));
        assert!(!fs.draft().would_take_long(&txn) || format < 8);
        fs.commit(&txn).unwrap();
        assert!(fs.draft().bytes() < batch_bytes_max, "{}", fs.draft().bytes());
        fs.decide_all();
        assert_eq!(extent_rows(&fs), rows);
    }
}

#[test]
fn format_7_stores_nothing_that_its_release_cannot_read() {
    let mut script = Script::in_format(Format(7));
    let file = script.play("now put /f 0123456789abcdef").fs.inode("/f");
    let size_row = |fs: &Filesystem| fs.view().row(&Key::new(Table::Inode).with(file).with(0_u8)).unwrap();
    let before = size_row(&script.fs);
    compact_all(&mut script.play(SCATTER).fs, file);
    assert_eq!(size_row(&script.fs), before);
    assert_eq!((script.fs.view().base(file), script.fs.view().patched_files(None).count()), (None, 0));
}

#[test]
fn a_reader_from_before_the_upgrade_loses_to_an_overwrite_that_a_patch_follows() {
    let mut script = Script::in_format(Format(7));
    script.play("now put /f 0123456789abcdef \n t read /f 0 1; mkdir /d \n now write /f 0 X");
    script.fs.draft().raise_format(Format(8));
    script.play(SCATTER).play("t commit => conflict");
}

#[test]
fn a_patch_conflicts_only_with_readers_of_its_bytes_however_far_it_is_folded() {
    for steps in 0..6 {
        let mut script = Script::new();
        script.play(
            "now put /f 0123456789abcdef
            between read /f 3 2; read /f 11 2; size /f; mkdir /a
            edge read /f 10 2; mkdir /b",
        );
        let (file, fs) = (script.play(SCATTER).fs.inode("/f"), &mut script.fs);
        fs.draft().begin_fold(file);
        for _ in 0..steps {
            fs.decide_all();
            fs.fail_over();
            assert!(fs.fold(&fs.view().plan_fold(file, 1, None).unwrap()));
        }
        script.tidy().play("between commit \n edge commit => conflict \n now cat /f => 0AA34BB78CCbcDDf");
        assert_eq!(script.fs.view().base(file).unwrap().has_patches, steps < 5);
    }
}

#[test]
fn every_edit_of_a_patched_file_applies_in_order_and_snapshots_keep_theirs() {
    let (mut script, file) = patched();
    script.play(
        "now snapshot first
        sized size /f; mkdir /d
        now truncate /f 6
        sized commit => conflict
        now append /f Z; extend /f 12; punch /f 2 2
        now cp /f /g",
    );
    for _ in 0..2 {
        script.tidy().play(
            "now cat /f => 0A..4BZ.....
            now cat /g => 0A..4BZ.....
            @first cat /f => 0AA34BB78CCbcDDf",
        );
        script.fs.fold_all(file, 2, None);
    }
}

#[test]
fn emptying_or_removing_a_patched_file_frees_its_blocks_without_folding() {
    for (edit, blocks) in [("put /f new", 1), ("truncate /f 0", 0), ("rm /f", 0)] {
        let (mut script, file) = patched();
        script.play("now truncate /f 3").fs.draft().begin_fold(file);
        script.fs.decide_all();
        let step = script.fs.view().plan_fold(file, 1, None).unwrap();
        let fs = &mut script.play(&format!("now {edit}")).tidy().fs;
        assert!(!fs.fold(&step));
        assert_eq!((fs.view().counters().blocks, fs.view().patched_files(None).count()), (blocks, 0));
    }
}

#[test]
fn a_change_of_copies_reaches_the_blocks_of_patches() {
    let (mut script, _) = patched();
    let view = script.play("now copies /f 2").tidy().fs.view();
    assert_eq!(Vec::from_iter(view.blocks(None).map(|(_, block)| block.wanted)), [2; 5]);
}

#[test]
fn fsck_names_a_file_whose_patch_is_lost() {
    let (script, file) = patched();
    let view = script.fs.view();
    let lost = view.extents(file, 1..2).next().unwrap().block;
    assert_eq!(view.check_extents(None, 100, |block, _| block == lost).damaged, [file]);
}

/// A member answers side reads on snapshots that it cannot know to be pinned.
#[test]
fn a_reader_that_is_not_pinned_never_sees_the_bytes_beneath_a_pruned_patch() {
    for pruned in 0.. {
        let (mut script, file) = patched();
        let (position, fs) = (script.fs.store.applied(), &mut script.fs);
        fs.fold_all(file, 50, None);
        fs.draft().do_deferred_work(usize::MAX);
        fs.decide_all();
        let Some(version) = fs.unseen_versions(&[]).into_iter().nth(pruned) else { return assert!(pruned > 5) };
        let garbage = Garbage::new(fs.store.applied(), [version]);
        fs.draft().forget(garbage);
        fs.decide_all();
        let found = ReadView::at(&fs.store, position).extents(file, 1..3).next();
        assert!(found.is_none() || found == fs.view().extents(file, 1..3).next(), "{found:?}");
    }
}

#[test]
fn a_patch_that_a_failover_loses_leaves_nothing_in_the_index() {
    let (mut script, _) = patched();
    let fs = &mut script.fs;
    let [mut lost, mut reader] = ["admin"; 2].map(|user| fs.begin(user));
    fs.run(&mut lost, &parse("write /f 0 L")).unwrap();
    fs.run(&mut reader, &parse("cat /f")).unwrap();
    fs.commit(&lost).unwrap();
    assert!(reader.conflict(fs.draft()).is_some());
    fs.fail_over();
    script.play("now write /f 15 K \n now cat /f => 0AA34BB78CCbcDDK");
}

#[test]
fn the_base_keeps_its_id_until_it_is_folded_and_the_bitmap_has_each_patched_page() {
    let (mut fs, file) = with_file(Format(8), 100_000);
    let before = fs.view().base(file).unwrap();
    scatter(&mut fs, [0, 4095, 8192, 40_000].into_iter());
    scatter(&mut fs, [99_999].into_iter());
    let base = fs.view().base(file).unwrap();
    assert!(base.id == before.id && base.has_patches && base.bitmap_bytes == 4);
    let pages = fs.view().patched_pages(file).unwrap();
    assert_eq!((pages.page_bytes, pages.bits), (4096, vec![0b101, 0b10, 0, 0b1]));

    fs.fold_all(file, 50, None);
    let folded = fs.view().base(file).unwrap();
    assert!(folded.id > base.id && !folded.has_patches && fs.view().patched_pages(file).unwrap().bits.is_empty());
}

#[test]
fn dense_patches_are_gathered_into_a_few_rows() {
    let (mut fs, file) = with_file(Format(8), 200_000);
    (0..10).for_each(|nth| scatter(&mut fs, (nth * 2..200_000).step_by(20)));
    let steps = fs.fold_all(file, 1024, Some(GATHERING)).len();
    fs.tidy(&[]);
    assert_eq!((steps, extent_rows(&fs), fs.view().counters().live_bytes), (5, 4, 200_000));
}

#[test]
fn folding_and_compaction_leave_clones_shared() {
    let (mut fs, file) = with_file(Format(8), BLOCK_BYTES);
    let mut txn = fs.begin("admin");
    fs.run(&mut txn, &parse("cp /f /before")).unwrap();
    fs.commit(&txn).unwrap();
    fs.decide_all();
    scatter(&mut fs, (0..BLOCK_BYTES.into()).step_by(4000));
    let mut txn = fs.begin("admin");
    fs.run(&mut txn, &parse("cp /f /after")).unwrap();
    fs.commit(&txn).unwrap();
    fs.decide_all();
    let live_bytes = fs.view().counters().live_bytes;

    fs.fold_all(file, 64, Some(GATHERING));
    fs.tidy(&[]);
    for path in ["/f", "/before", "/after"] {
        let file = fs.inode(path);
        compact_all(&mut fs, file);
    }
    assert_eq!(fs.view().counters().live_bytes, live_bytes);
}

#[test]
fn past_a_bound_folding_is_urgent_and_then_commits_wait_for_it() {
    let (mut fs, file) = with_file(Format(8), 1000);
    fs.thresholds.unfolded_writes_max = 300;
    let mut states = Vec::new();
    for _ in 0..3 {
        scatter(&mut fs, (0..1000).step_by(10));
        let next = scattering(&mut fs, 0..1);
        states.push((fs.view().patched_files(None).next().unwrap().is_urgent, next.awaits_folding(&fs.thresholds)));
    }
    assert_eq!(states, [(false, false), (true, false), (true, true)]);
    let (next, mut removal) = (scattering(&mut fs, 0..1), fs.begin("admin"));
    fs.run(&mut removal, &parse("truncate /f 0")).unwrap();
    assert!(!removal.awaits_folding(&fs.thresholds));
    fs.fold_all(file, 50, None);
    assert!(!next.awaits_folding(&fs.thresholds));
}

#[test]
fn folding_is_urgent_once_patches_keep_far_more_bytes_than_the_file_has() {
    let (mut script, _) = patched();
    let urgencies = [(); 3].map(|()| {
        let fs = &mut script.fs;
        let mut txn = fs.begin("admin");
        fs.run(&mut txn, &[write("/f", 0, vec![1; 10 << 20])]).unwrap();
        fs.commit(&txn).unwrap();
        fs.decide_all();
        fs.view().patched_files(None).next().unwrap().is_urgent
    });
    assert_eq!(urgencies, [false, false, true]);
}

/// The zeros lie beneath a patch that shows a hole, so they are older than the snapshot and yet unseen by it.
#[test]
fn zeros_that_a_fold_uncovers_do_not_make_up_for_bytes_that_are_gone() {
    let (mut script, file) = patched();
    let fs = &mut script.play("now punch /f 3 2").fs;
    fs.draft().begin_fold(file);
    fs.decide_all();
    let filling = Gathering { holes: Holes::Fill { oldest_snapshot: Position::NEWEST }, ..GATHERING };
    let step = fs.view().plan_fold(file, 4, Some(filling)).unwrap();
    assert!(step.gathered().is_some_and(|run| run.zeros_after().sum::<u32>() == 2) && fs.fold(&step));
    script.play("now mkdir /later \n t read /f 3 4 => ..BB \n t mkdir /result").fs.fold_all(file, 50, None);
    script.play("now punch /f 5 2 \n t commit => conflict");
}

/// The step would otherwise let go of blocks at the number of copies that they had before.
#[test]
fn a_step_that_was_planned_before_the_base_changed_is_refused() {
    let (mut script, file) = patched();
    script.fs.draft().begin_fold(file);
    script.fs.decide_all();
    let step = script.fs.view().plan_fold(file, 50, None).unwrap();
    assert!(!script.play("now copies /f 2").tidy().fs.fold(&step));
    script.fs.fold_all(file, 50, None);
    script.play("now cat /f => 0AA34BB78CCbcDDf");
}

#[test]
fn a_file_is_not_damaged_by_the_loss_of_a_block_that_patches_hide() {
    let mut script = Script::new();
    script.fs.draft().raise_format(Format(8));
    script.play("now put /f abcdefgh \n now write /f 0 A; write /f 2 C; write /f 4 E; write /f 6 G");
    let lost = Vec::from_iter(script.fs.view().blocks_in_use().map(|(block, _)| block));
    let is_damaged =
        |script: &Script| !script.fs.view().check_extents(None, 100, |it, _| lost.contains(&it)).damaged.is_empty();
    assert!(is_damaged(script.play("now write /f 0 1234567")));
    assert!(!is_damaged(script.play("now write /f 7 8")));
}
