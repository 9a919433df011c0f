//! Transactions that leave their reads unvalidated.

use pactfs_types::op::{Answer, Op, held_path};

use crate::script::{Script, check};

#[test]
fn what_is_only_read_never_conflicts() {
    check(
        "
        now mkdir /d; put /d/in 1
        a isolate; ls /d; cat /d/in; stat /d/in; put /d/a 1
        a stat /d/b => not_found
        now put /d/in 2; put /d/b 2
        a clashes =>
        a commit
        now ls /d => a b in
    ",
    );
}

#[test]
fn a_serializable_rival_still_loses_to_it() {
    check(
        "
        now put /alice on; put /bob on
        a isolate; cat /bob; write /alice 0 no
        b cat /alice; write /bob 0 no
        a commit
        b commit => conflict
    ",
    );
}

#[test]
fn a_change_that_would_undo_anothers_is_a_clash() {
    let ours =
        ["append /d/f a", "write /d/f 9 a", "put /d/f a", "unlink /d/f", "mv /d/f /d/g", "create /d/g; mv /d/g /d/f"];
    for ours in ours {
        for theirs in ["append /d/f b", "write /d/f 0 b", "unlink /d/f", "put /d/h b; mv /d/h /d/f"] {
            check(&format!(
                "now mkdir /d; put /d/f old \n a isolate; {ours} \n now {theirs} \n a clashes => /d/f \n a commit => conflict"
            ));
        }
    }
    check("a isolate; create /f \n now create /f \n a clashes => /f \n a commit => conflict");
    check("now mkdir /d \n a isolate; rmdir /d \n now create /d/f \n a clashes => /d \n a commit => conflict");
}

#[test]
fn a_clash_has_the_path_that_the_other_knows_though_we_have_renamed_its_folder() {
    for (theirs, clash) in [("append /d/e/f b", "/d/e/f"), ("create /d/e/new", "/d/e")] {
        check(&format!(
            "now mkdirs /d/e; put /d/e/f old \n a isolate; mv /d /old; unlink /old/e/f; rmdir /old/e; rmdir /old
            now {theirs} \n a clashes => {clash} \n a commit => conflict"
        ));
    }
    check("now mkdir /d \n a isolate; mv /d /e; create /e/f \n now create /d/f \n a clashes => /d/f");
}

#[test]
fn what_is_now_at_a_path_that_we_wrote_is_a_clash_though_our_file_lives_on_unchanged() {
    for theirs in [
        "mv /d/f /d/f.bak; put /d/f b",
        "mv /d /old; mkdir /d; put /d/f b",
        "mv /d /old",
        "mv /d /old; mkdir /new; put /new/f b; ln-s new /d",
    ] {
        check(&format!(
            "now mkdir /d; put /d/f old \n a isolate; write /d/f 0 a \n now {theirs} \n a clashes => /d/f \n a commit => conflict"
        ));
    }
    check("now mkdir /d \n a isolate; create /d/f \n now mv /d /old; mkdir /d; create /d/f \n a clashes => /d/f");
    check("now mkdir /d \n a isolate; mv /d /e; create /e/f \n now mkdir /e; create /e/f \n a clashes => /e /e/f");
}

#[test]
fn the_changes_are_the_names_and_the_bytes_written() {
    check(
        "
        now mkdir /d; put /d/edited 1; put /d/read 1; put /d/closed 1; put /d/gone 1
        a isolate; cat /d/read; chmod /d/closed 600; append /d/edited 2; unlink /d/gone; mkdir /n; create /n/f
        a changes 9 => /d/edited /d/gone /n /n/f
    ",
    );
}

#[test]
fn the_way_to_a_change_is_validated_though_a_read_went_there_first() {
    for theirs in ["rm-r /d/e", "mv /d /moved", "chmod /d/e 700"] {
        check(&format!(
            "now mkdirs /d/e \n a isolate; ls /d/e \n a stat /d/e/f => not_found
            a create /d/e/f \n now {theirs} \n a clashes => \n a commit => conflict"
        ));
    }
}

#[test]
fn so_is_the_way_to_a_held_file() {
    let mut script = Script::new();
    script.play("now mkdirs /d/e; put /d/e/f old");
    let held = held_path(script.fs.stat("/d/e/f").unwrap().inode);
    script
        .play(&format!("a isolate; hold /d/e/f \n a truncate {held} 1 \n now mv /d/e /moved \n a commit => conflict"));
}

#[test]
fn new_folders_merge_unless_their_modes_differ() {
    check(
        "
        a isolate; mkdir /x; touch /x 1; ls /x; put /x/a 1
        b isolate; mkdir /x; touch /x 2; stat /x; put /x/b 2
        same isolate; mkdir /x; put /x/a 3
        private isolate; mkdir /x 700; put /x/secret 4
        a commit
        b commit
        now ls /x => a b
        same clashes => /x/a
        same commit => conflict
        private clashes => /x
        private commit => conflict
    ",
    );
}

#[test]
fn new_folders_that_were_given_the_same_attributes_merge() {
    for given in ["chmod /x 2770", "chgrp /x lab", "copies /x 2", "default-acl /x 770+bob=5"] {
        check(&format!(
            "
            a isolate; mkdir /x; {given}; put /x/a 1
            b isolate; mkdir /x; mkdir /x/b; {given}; put /x/b/f 2; chmod /x/b 700
            a commit
            b commit
            now ls /x => a b
            now cat /x/b/f => 2
        "
        ));
        check(&format!("a isolate; mkdir /x; {given} \n now mkdir /x \n a clashes => /x \n a commit => conflict"));
    }
}

#[test]
fn a_jobs_marker_is_still_validated_and_no_record_claims_to_know_the_reads() {
    check(
        "
        now mkdirs /.pactfs/jobs/work; create /.pactfs/jobs/work/marker
        a isolate; stat /.pactfs/jobs/work/marker; create /f
        now unlink /.pactfs/jobs/work/marker
        a commit => conflict
    ",
    );
    let answers = Script::new().fs.begin("admin").run(&[Op::UseSnapshotIsolation, Op::DescribeRows]).unwrap();
    assert_eq!(answers[1], Answer::Rows(None));
}
