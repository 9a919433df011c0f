//! What must conflict, and what must not.

use pactfs_types::ErrorKind;

use crate::harness::Filesystem;
use crate::script::{Script, check, parse};

#[test]
fn write_skew_is_refused() {
    check(
        "
        now put /alice on; put /bob on
        a cat /bob => on
        b cat /alice => on
        a write /alice 0 no
        b write /bob 0 no
        a commit
        b commit => conflict
    ",
    );
}

#[test]
fn a_removal_of_a_last_link_fails_if_another_has_been_made() {
    check(
        "
        now put /f x
        a last-link /f; unlink /f
        b ln /f /g
        b commit
        a commit => exists
        now unlink /f
        c last-link /g; unlink /g
        d ln /g /h
        c commit
        d commit => conflict
    ",
    );
}

#[test]
fn an_update_is_not_lost() {
    check(
        "
        now put /n 1; note /n 1
        a read /n 0 1; write /n 0 2
        b read /n 0 1; write /n 0 2
        c note /n; note /n 2
        d note /n; note /n 2
        a commit
        b commit => conflict
        c commit
        d commit => conflict
    ",
    );
}

#[test]
fn a_listing_admits_no_phantom() {
    check(
        "
        now mkdir /d
        a ls /d; create /d/a
        b ls /d; create /d/b
        a commit
        b commit => conflict
    ",
    );
}

#[test]
fn of_two_who_make_one_name_one_wins() {
    check(
        "
        a create /won
        b create /won
        a commit
        b commit => conflict
    ",
    );
}

#[test]
fn concurrent_renames_make_no_loop() {
    check(
        "
        now mkdirs /a/x; mkdirs /b/y
        a mv /a /b/y/a
        b mv /b /a/x/b
        a commit
        b commit => conflict
        now mv /b /b/y/a/b => invalid
    ",
    );
}

#[test]
fn rmdir_and_a_create_inside_exclude_each_other() {
    check(
        "
        now mkdir /d; mkdir /e
        a rmdir /d
        b create /d/x
        b commit
        a commit => conflict
        c rmdir /e
        d create /e/x
        c commit
        d commit => conflict
    ",
    );
}

#[test]
fn nothing_commits_into_a_tree_that_was_removed_moved_or_closed() {
    for change in ["rm-r /t", "mv /t /u", "chmod /t 700"] {
        check(&format!(
            "
            now mkdirs /t/d; put /t/d/f old; chmod /t/d/f 666
            a/ann write /t/d/f 0 new
            b {change}
            b commit
            a commit => conflict
        "
        ));
    }
}

#[test]
fn a_failed_step_leaves_no_writes_but_its_reads_count() {
    check(
        "
        now put /f abc
        a append /f d
        a append /f e; mkdir /made; stat /missing => not_found
        a cat /f => abcd
        a stat /made => not_found
        now create /missing
        a commit => conflict
    ",
    );
}

#[test]
fn a_reader_keeps_its_snapshot_and_never_conflicts() {
    check(
        "
        now mkdir /d; put /d/f old
        a ls /d => f
        now put /d/f new; mv /d /e
        a cat /d/f => old
        a commit
    ",
    );
}

#[test]
fn different_names_in_one_folder_commit_side_by_side() {
    check(
        "
        now mkdir /d; create /d/old; create /d/gone
        a create /d/a; stat /d
        b mkdir /d/b
        c mv /d/old /d/new
        d rm /d/gone
        d commit
        c commit
        b commit
        a commit
        now ls /d => a b new
    ",
    );
}

#[test]
fn blind_edits_apply_in_commit_order() {
    check(
        "
        now put /f 0123
        a write /f 1 aaa
        b write /f 2 bbbb
        c append /f c
        d write /f 9 d
        e append /f e
        t truncate /f 8
        b commit
        a commit
        c commit
        d commit
        t commit
        e commit
        now cat /f => 0aaabbc.e
    ",
    );
}

#[test]
fn a_read_conflicts_only_with_changes_to_its_range() {
    check(
        "
        now put /f 0123456789
        a read /f 2 3; create /a
        b read /f 4 2; create /b
        c read /f 7 3; create /c
        now write /f 0 xx; write /f 5 x; append /f x
        a commit
        b commit => conflict
        c commit
    ",
    );
}

#[test]
fn a_read_that_meets_the_end_reads_the_size() {
    check(
        "
        now put /f abc
        a read /f 2 5; create /a
        b size /f; create /b
        c size /f; create /c
        now write /f 0 x
        c commit
        now append /f d
        a commit => conflict
        b commit => conflict
    ",
    );
}

#[test]
fn holes_are_read_like_bytes() {
    check(
        "
        now put /f abcd; truncate /f 10
        filled read /f 5 2; create /1
        cut_off read /f 8 2; create /2
        emptied read /f 2 2; create /3
        now write /f 6 x; truncate /f 3; truncate /f 9; write /f 6 x
        filled commit => conflict
        cut_off commit => conflict
        emptied commit => conflict
    ",
    );
}

#[test]
fn reading_back_a_write_reads_nothing_but_reading_back_an_append_reads_the_size() {
    check(
        "
        now put /f abc
        a write /f 2 AA; read /f 2 2 => AA
        b append /f B; read /f 3 1 => B
        c append /f C; read /f 0 1 => a
        d put /f DD; cat /f => DD
        now write /f 1 wxyz
        a commit
        b commit => conflict
        c commit
        now cat /f => awAAzC
        d commit
    ",
    );
}

#[test]
fn times_of_modification_never_conflict() {
    check(
        "
        now mkdir /d; put /d/f abc
        a stat /d; ll /d; cat /d/f; create /a
        now touch /d 5; touch /d/f 5; chmod /d 755
        a commit
    ",
    );
}

#[test]
fn a_clone_reads_what_it_copies() {
    check(
        "
        now mkdir /d; put /d/f abc
        a cp-r /d /a
        b cp-r /d /b
        a commit
        now write /d/f 1 x
        b commit => conflict
        now cat /a/f => abc
    ",
    );
}

#[test]
fn an_old_transaction_commits_after_much_else_and_a_failover() {
    let mut script = Script::new();
    script.play("now mkdir /d; put /d/f abc \n old cat /d/f; create /d/old \n stale stat /d/7 => not_found");
    for number in 0..200 {
        script.play(&format!("now create /d/{number}"));
    }
    script.tidy().fs.fail_over();
    script.play("old commit \n stale create /x \n stale commit => conflict");
}

#[test]
fn a_conflict_names_the_path() {
    let mut fs = Filesystem::new();
    let [mut a, mut b] = ["admin"; 2].map(|user| fs.begin(user));
    for (txn, step) in [(&mut a, "create /contested"), (&mut b, "create /contested")] {
        fs.run(txn, &parse(step)).unwrap();
    }
    fs.run(&mut b, &parse("create /innocent")).unwrap();
    fs.commit(&a).unwrap();
    let error = fs.commit(&b).unwrap_err();
    assert!(error.kind == ErrorKind::Conflict && error.message.contains("/contested"), "{error}");
}

/// The first write brings the file into the sequencer's cache of extents, where each later change must reach it.
#[test]
fn reads_of_a_file_that_keeps_being_patched_conflict_only_with_what_changed_them() {
    check(
        "
        now put /f abcdefgh
        now write /f 0 A
        kept read /f 1 2; write /f 1 B
        overwritten read /f 3 1; create /overwritten
        regrown read /f 6 2; create /regrown
        a write /f 3 D
        a commit
        b truncate /f 6; truncate /f 8
        b commit
        overwritten commit => conflict
        regrown commit => conflict
        kept commit
        now cat /f => ABcDef..
    ",
    );
}
