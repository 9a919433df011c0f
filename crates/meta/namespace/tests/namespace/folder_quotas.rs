//! Folders' quotas, which are set here as `folder-quota PATH BYTES FILES`. The harness recounts all totals after every batch.

use pactfs_namespace::Thresholds;
use pactfs_types::Format;

use crate::script::{Script, check};

#[test]
fn commits_below_one_quota_never_conflict_and_the_one_that_would_pass_it_changes_nothing() {
    check(
        "
        now/ann mkdirs /q/a/b
        now/ann folder-quota /q 100 100 => denied
        now folder-quota / 100 100 => invalid
        early/ann put /q/early 12345678901
        now folder-quota /q 10 100
        early commit => no_space
        one/ann put /q/a/one 1234
        two/ann put /q/a/b/two 123456
        three put /q/three 1
        one commit
        two commit
        three commit => no_space
        now ls /q => a
        now du /q => 10 2 3
        now/ann put /outside 12345678901
    ",
    );
}

#[test]
fn moves_copies_and_links_count_and_only_growth_is_refused() {
    check(
        "
        now mkdirs /q/in; mkdirs /tree/sub; put /tree/sub/f 123456; put /g 123
        now folder-quota /q 10 100; folder-quota /q/in 100 1
        now mv /tree /q/in/tree => no_space
        now mv /tree /q/tree
        now cp-r /q/tree /q/again => no_space
        now ln /g /q/g
        now ln /g /q/h => no_space
        now append /g 45 => no_space
        now append /g 4
        now folder-quota /q 1 1
        now mv /q/tree/sub /q/sub; mv /q /r; truncate /g 1
        now folder-quotas => /r:7:5 /r/in:0:0
        now rm-r /r/sub; mv /r/in /out
        now folder-quotas => /out:0:0 /r:1:2
        now rm-r /r
        now folder-quotas => /out:0:0
    ",
    );
}

#[test]
fn totals_are_told_only_where_a_walk_would_tell_the_same() {
    check(
        "
        now/ann mkdirs /q/sub; put /q/sub/f 123; chmod /q 750
        now du /q => unknown
        now folder-quota /q 100 100
        now snapshot monday
        now/ann append /q/sub/f 4
        now/ann du /q => 4 1 2
        @monday du /q => 3 1 2
        @monday/ann du /q => unknown
        now/bob du /q => unknown
        now/bob folder-quotas =>
        now/amy folder-quotas => /q:4:2
        now mkdir /q/sub/closed 700
        now/ann du /q => unknown
        now put /q/new 1; du /q => unknown
        reader du /q => 5 2 3
        reader put /report 5
        now ln /q/new /q/sub/twice
        reader commit => conflict
        now du /q => unknown
    ",
    );
}

#[test]
fn an_upgraded_tree_is_counted_in_the_background_across_failovers() {
    let mut script = Script::in_format(Format(3));
    script.fs.thresholds = Thresholds::LEAST;
    script
        .play("now mkdirs /q/a; put /q/a/x 12; put /q/a/y 123; cp-r /q/a /q/b \n now folder-quota /q 10 9 => invalid");
    script.fs.draft().raise_format(Format(4));
    script.play("now folder-quota /q 10 9 \n now du /q => unknown");
    while script.fs.draft().has_deferred_work() {
        script.fs.draft().do_deferred_work(1);
        script.fs.decide_all();
        script.fs.fail_over();
    }
    script.play("now du /q => 10 4 3 \n now append /q/b/y 4 => no_space");
}

fn finish_counts(script: &mut Script) {
    while script.fs.draft().has_deferred_work() {
        script.fs.draft().do_deferred_work(1);
        script.fs.decide_all();
    }
}

/// `/one` has 11 bytes, after more names than a commit counts.
fn with_a_large_tree() -> Script {
    let mut script = Script::in_format(Format(4));
    script.fs.thresholds = Thresholds::LEAST;
    (0..20).for_each(|number| _ = script.play(&format!("now mkdirs /one/empty-{number}")));
    script.play("now put /one/last 12345678901");
    script
}

#[test]
fn a_tree_that_is_too_large_to_count_at_once_is_counted_before_it_moves_in() {
    let mut script = with_a_large_tree();
    script.play("now mkdirs /q \n now folder-quota /q 20 1000 \n now cp-r /one /two");
    script.play("now mkdirs /q/new; mv /one /q/new/one => unavailable \n now mv /two /q/two => unavailable");
    finish_counts(&mut script);
    script.play("now mkdirs /q/new; mv /one /q/new/one \n now mv /two /q/two => no_space \n now du /q => 11 1 23");
    script.play("now folder-quota /q 10 1000 \n now mv /q/new/one /q/renamed; mkdirs /q/empty");
}

#[test]
fn a_rename_within_a_full_folder_commits_during_its_count() {
    let mut script = with_a_large_tree();
    script.play("now put /one/a 123 \n now folder-quota /one 1 1000");
    script.fs.draft().do_deferred_work(3);
    script.play("now mv /one/last /one/0; mv /one/empty-9 /one/1 \n now append /one/0 2 => unavailable");
    finish_counts(&mut script);
    script.play("now append /one/0 2 => no_space");
}

#[test]
fn a_removed_folders_quota_does_not_bind_a_file_that_has_another_name() {
    check(
        "
        now mkdirs /q/in; put /q/in/f 123; ln /q/in/f /outside
        now folder-quota /q 4 100; folder-quota /q/in 4 100
        now append /outside 45 => no_space
        now rm-r /q
        now append /outside 45
    ",
    );
}
