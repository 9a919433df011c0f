//! Commits that are prepared before the sequencer, while the rows go on changing.

use pactfs_namespace::{NewBlock, Transaction};
use pactfs_types::ErrorKind;

use crate::harness::{Filesystem, copies};
use crate::script::{Script, parse};

fn prepared(fs: &mut Filesystem, step: &str) -> Transaction {
    let mut txn = fs.begin("admin");
    fs.run(&mut txn, &Vec::from_iter(step.split(';').flat_map(parse))).unwrap();
    fs.prepare(&mut txn, 0);
    txn
}

/// A block's row says from when it may be coded, and so shows which clock it was built by.
#[test]
fn the_sequencer_builds_a_new_block_again_only_if_its_receipts_have_changed() {
    for (copies_at_commit, due_s) in [(3, 1005), (2, 5)] {
        let mut script = Script::new();
        let fs = &mut script.play("now mkdir /d; coding /d 5").fs;
        let mut txn = prepared(fs, "put /d/f abc");
        let block = |count| [NewBlock { index: 0, bytes: 3, checksum: Default::default(), copies: copies(count) }];
        txn.prepare(&fs.decided_rows(), &block(3), 1_000_000_000_000);
        fs.draft().commit(&txn, &block(copies_at_commit)).unwrap();
        fs.decide_all();
        let (_, row) = fs.view().blocks(None).next().unwrap();
        assert_eq!((row.coding_due_s(), row.copies), (Some(due_s), copies(copies_at_commit)));
    }
}

#[test]
fn what_changes_after_the_preparation_still_conflicts() {
    let patch = "write /f 0 A; write /f 2 B; write /f 4 C; write /f 6 D";
    for (read, change) in [("stat /g", "rm /g"), ("create /new", "create /new"), ("read /f 8 1", "write /f 8 X")] {
        let mut script = Script::new();
        let fs = &mut script.play("now put /f 0123456789; create /g").fs;
        let mut txn = prepared(fs, &format!("{read}; mkdir /result"));
        script.play(&format!("now {patch} \n now mkdir /other")).fs.prepare(&mut txn, 0);
        let fs = &mut script.play(&format!("now {change}")).fs;
        assert_eq!(fs.commit(&txn).unwrap_err().kind, ErrorKind::Conflict, "{read}");
    }
}

#[test]
fn a_later_step_is_neither_lost_nor_taken_for_validated() {
    let mut script = Script::new();
    let fs = &mut script.play("now put /f 0123456789").fs;
    let [mut writer, mut reader] = ["put /a x", "read /f 9 1; mkdir /result"].map(|step| prepared(fs, step));
    let fs = &mut script.play("now write /f 0 A; write /f 2 B; write /f 4 C; write /f 6 D \n now mkdir /other").fs;
    fs.prepare(&mut reader, 0);
    fs.run(&mut reader, &parse("read /f 0 1")).unwrap();
    assert_eq!(fs.commit(&reader).unwrap_err().kind, ErrorKind::Conflict);
    fs.run(&mut writer, &parse("append /a y")).unwrap();
    fs.commit(&writer).unwrap();
    script.play("now cat /a => xy");
}

#[test]
fn a_row_that_was_prefetched_and_then_changed_is_read_again() {
    let mut script = Script::new();
    let txn = prepared(&mut script.play("now put /log a").fs, "append /log c");
    script.play("now append /log b").fs.commit(&txn).unwrap();
    script.play("now cat /log => abc");
}

#[test]
fn prepared_rows_follow_their_folder_into_a_rivals() {
    let mut script = Script::new();
    let txn = prepared(&mut script.fs, "mkdirs /d; put /d/ours x; append /d/log b");
    script.play("now mkdirs /d; append /d/log a").fs.commit(&txn).unwrap();
    script.play("now cat /d/ours => x \n now cat /d/log => ab");
}
