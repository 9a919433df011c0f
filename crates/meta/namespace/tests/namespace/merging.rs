//! Transactions that make the same missing parents.

use pactfs_types::ErrorKind;

use crate::script::{Script, check, parse};

#[test]
fn both_commit_and_their_names_end_up_side_by_side() {
    check(
        "
        a mkdirs /x/y; put /x/y/a 1
        b mkdirs /x/y/z; put /x/y/b 2; put /x/y/z/b 3; mkdir /x/b
        c mkdirs /x/y/z
        a commit
        b commit
        c commit
        now ls /x => b y
        now ls /x/y => a b z
        now cat /x/y/z/b => 3
    ",
    );
}

#[test]
fn whatever_could_tell_the_difference_still_conflicts() {
    let telling = [
        "mkdir /x",
        "mkdirs /x; stat /x",
        "mkdirs /x; ls /x",
        "mkdirs /x; ls /",
        "mkdirs /x; chmod /x 700",
        "mkdirs /x; mv /x /y",
        "mkdirs /x; cp-r /x /y",
        "mkdirs /x; put /x/file 2",
        "mkdirs /x/file/y",
        "stat /x => not_found \n b mkdirs /x",
        "mkdirs /x \n b cat /x/file => not_found",
        "mkdirs /x; cat /x/file => not_found \n b mkdirs /x",
    ];
    for steps in telling {
        check(&format!("a mkdirs /x; put /x/file 1 \n b {steps} \n a commit \n b commit => conflict"));
    }
}

#[test]
fn the_later_is_held_to_the_rights_and_settings_of_the_folder_that_won() {
    check(
        "
        a/ann mkdirs /x/y; chmod /x/y 777
        refused/bob mkdirs /x; create /x/f
        allowed/bob mkdirs /x/y; create /x/y/f
        a commit
        refused commit => conflict
        allowed commit
        now stat /x/y => dir 0 777 ann

        a/ann mkdirs /closed/y; chmod /closed 700; chmod /closed/y 777
        refused/bob mkdirs /closed/y
        allowed/bob mkdirs /closed
        a commit
        refused commit => conflict
        allowed commit

        a mkdirs /two; copies /two 2
        b mkdirs /two; put /two/f x
        a commit
        b commit => conflict
    ",
    );
}

#[test]
fn a_merge_that_adds_no_name_spoils_no_listing() {
    check(
        "
        late mkdirs /x/y
        now mkdirs /x/y
        lister ls /; ls /x; put /x/y/f 1
        late commit
        lister commit
    ",
    );
}

/// An early check once vouched for the name from then on, and the commit replaced the rival's folder with its own.
#[test]
fn a_merge_that_an_early_check_allowed_can_still_be_lost() {
    let mut script = Script::new();
    let mut txn = script.fs.begin("admin");
    script.fs.run(&mut txn, &parse("mkdirs /x")).unwrap();
    let fs = &mut script.play("now mkdirs /x; put /x/f 1").fs;
    assert!(!txn.looks_stale(&fs.decided_rows()));
    fs.run(&mut txn, &parse("ls /x")).unwrap();
    assert!(txn.looks_stale(&fs.decided_rows()));
    assert_eq!(fs.commit(&txn).unwrap_err().kind, ErrorKind::Conflict);
}

#[test]
fn appends_and_writes_that_make_the_same_file_all_commit() {
    check(
        "
        a append /log one; mkdirs /x; append /x/log 1
        b append /log two; append /log three; mkdirs /x; append /x/log 2
        c write /log 1 N
        a commit
        b commit
        c commit
        now cat /log => oNetwothree
        now cat /x/log => 12
        now ls / => log x
    ",
    );
}

#[test]
fn an_append_that_could_tell_that_it_made_its_file_still_conflicts() {
    let telling = [
        "append /log 2; cat /log",
        "append /log 2; stat /log",
        "append /log 2; ls /",
        "append /log 2; chmod /log 600",
        "append /log 2; mv /log /old",
        "append /log 2; ln /log /other",
        "append /log 2; cp /log /copy",
        "append /log 2; rm /log; mkdir /other",
        "append /log 2; truncate /log 1",
        "create /log; append /log 2",
        "stat /log => not_found \n b append /log 2",
    ];
    for steps in telling {
        check(&format!("a append /log 1 \n b {steps} \n a commit \n b commit => conflict"));
    }
}

#[test]
fn an_append_goes_only_to_a_new_file_that_it_may_write_and_reaches_by_one_name() {
    for rival in ["append /log 1", "mkdir /log", "append /log 1; chmod /log 4777"] {
        check(&format!("a/ann {rival} \n b/bob append /log 2 \n a commit \n b commit => conflict"));
    }
    check("now put /old 1 \n a ln /old /log \n b append /log 2; cat /old \n a commit \n b commit => conflict");
    check("a put /log 1; ln /log /same \n b append /log 2; append /same 3 \n a commit \n b commit => conflict");
    check("a/ann append /log 1; chmod /log 666 \n b/bob append /log 2 \n a commit \n b commit \n now cat /log => 12");
}
