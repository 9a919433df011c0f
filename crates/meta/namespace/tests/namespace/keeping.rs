//! Keeping what a task has removed. `K` stands for the folder of one of ann's jobs.

use crate::script::{Script, check};

const BEFORE: &str = "
    now mkdirs /.pactfs/removed/ann 700; chown /.pactfs/removed/ann ann
    now mkdirs /.pactfs/jobs/work 700; chown /.pactfs/jobs/work ann
    now/ann mkdirs /d/e; put /d/e/f data; put /d/g other; mkdir /closed 700
";

fn spelt_out(text: &str) -> String {
    format!("{BEFORE}{text}").replace('K', "/.pactfs/removed/ann/job")
}

#[test]
fn files_and_trees_are_kept_under_the_paths_that_they_had_and_none_hides_another() {
    check(&spelt_out(
        "t/ann rm /d/g; mv /d/e/f /d/g; rm /d/g; ln-s /closed /d/g; mkdir /d/h; mv /d/e /d/h/e; rm-r /d; keep K/0
        t commit
        now/ann ls K/0 => d d~2
        now/ann cat K/0/d/g => other
        now/ann cat K/0/d/g~1 => data
        now/ann ls K/0/d~2/h => e
        now/amy cat K/0/d/g => denied",
    ));
}

#[test]
fn nothing_is_kept_of_what_is_new_or_the_jobs_own_or_was_not_removed_after_all() {
    check(&spelt_out(
        "now/ann put /.pactfs/jobs/work/part x
        t/ann rm /.pactfs/jobs/work/part; put /new x; rm /new; mkdirs /n/m; put /n/m/f x; rm-r /n; rmdir /closed
        t/ann rm /d/g; rm /missing => not_found
        t/ann mv /d/g /moved; keep K/0
        t commit
        now/ann ls /.pactfs/removed/ann =>",
    ));
}

#[test]
fn tasks_that_each_remove_one_name_of_a_file_do_not_conflict_and_it_outlives_both() {
    let mut script = Script::new();
    script.play(&spelt_out(
        "now/ann ln /d/g /h
        t/ann rm /d/g; keep K/0; keep K/0
        u/ann rm /h; rm-r /d/e; keep K/1
        t commit
        u commit",
    ));
    script.tidy().play(
        "now/ann cat /.pactfs/removed/ann/job/0/d/g => other
        now/ann cat /.pactfs/removed/ann/job/1/d/e/f => data
        now rm-r /.pactfs/removed/ann/job",
    );
    assert_eq!(script.tidy().fs.view().counters().files, 0);
}

#[test]
fn what_is_kept_goes_to_no_other_place_and_not_into_a_jobs_folder() {
    check(&spelt_out(
        "t/ann rm /d/g; keep /closed/0 => invalid
        t/amy keep K/0
        now/ann rm /d/g; keep K/0
        now/ann mv K/0/d/g /.pactfs/jobs/work/g => denied
        now/ann mv /d/e/f K/0/f => denied
        now/ann chmod /.pactfs/removed/ann 755 => denied
        now/ann mv K/0/d/g /d/g; cat /d/g => other",
    ));
}

#[test]
fn to_a_snapshot_what_is_kept_has_been_removed() {
    for (changes, bob_gets) in [
        ("rm /d/e/f", "data"),
        ("rm-r /d", "data"),
        ("mv /d/e/f /d/h; rm /d/h", "data"),
        ("mv /d/e/f /closed/f; rm /closed/f", "denied"),
        ("mv /d/e /closed/e; rm-r /closed/e", "denied"),
    ] {
        let (mut script, read) = (Script::new(), format!("@s/bob cat /d/e/f => {bob_gets}"));
        script.play(&spelt_out(&format!("now snapshot s \n now/ann {changes}; keep K/0"))).tidy().play(&read);
        script.play("now rm-r /.pactfs/removed/ann/job").play(&read).tidy().play(&read);
    }
}

#[test]
fn a_tree_that_is_brought_back_is_judged_by_its_new_place() {
    check(&spelt_out(
        "now snapshot s
        now/ann rm-r /d/e; keep K/0
        now/ann mv K/0/d /closed/d
        now/ann mv /d/g /closed/d/e/g
        @s/bob cat /d/g => denied",
    ));
}

#[test]
fn what_is_removed_from_a_kept_tree_is_still_judged_as_when_that_tree_was_removed() {
    let hide = "ln /d/e/f /g; rm /g; mkdir /d/e/h 700; mv /d/e/f /d/e/h/f";
    for (before, file, bob_gets) in [(hide, "h/f", "denied"), ("stat /d", "f", "data")] {
        for tidying in [format!("rm K/0/d/e/{file}"), "rm-r K/0/d/e".to_owned()] {
            for between in ["\n now/ann", ";"] {
                let (mut script, read) = (Script::new(), format!("@s/bob cat /d/e/f => {bob_gets}"));
                let changes = format!("now snapshot s \n now/ann {before}; rm-r /d; keep K/0 {between} {tidying}");
                script.play(&spelt_out(&changes)).play(&read).tidy().play(&read);
            }
        }
    }
}

#[test]
fn a_tree_may_be_removed_and_brought_back_in_either_order_by_one_transaction() {
    for (changes, bob_gets) in [
        ("rm-r /d; keep K/0 \n now/ann mv K/0/d /d; rm-r /d", "data"),
        ("rm-r /d; keep K/0; mv K/0/d /closed/d", "denied"),
    ] {
        let (mut script, read) = (Script::new(), format!("@s/bob cat /d/e/f => {bob_gets}"));
        script.play(&spelt_out(&format!("now snapshot s \n now/ann {changes}"))).play(&read).tidy().play(&read);
    }
}

#[test]
fn a_name_that_comes_back_with_its_tree_is_a_link_however_many_are_still_kept() {
    let spread = Vec::from_iter((0..1000).map(|nth| format!("mkdir /many/{nth}; ln /d/g /many/{nth}/g"))).join(";");
    check(&spelt_out(&format!(
        "now/ann mkdir /many; {spread}
        now/ann rm-r /many; keep K/0
        a/ann last-link /d/g; unlink /d/g
        now/ann mv K/0/many/7 /back
        a commit => exists
        now/ann rm /back/g
        b/ann last-link /d/g; unlink /d/g; mv K/0/many/8 /again
        b commit => exists
        c/ann last-link /d/g; unlink /d/g
        c commit"
    )));
}

#[test]
fn so_is_one_that_comes_back_by_any_other_way() {
    let spread = Vec::from_iter((0..1000).map(|nth| format!("mkdir /many/{nth}; ln /d/g /many/{nth}/g"))).join(";");
    for way in [
        "now/ann mv K/0/many/7/g /back",
        "now/ann ln K/0/many/7/g /back",
        "now/ann mv K /back",
        "now/ann ln-s K/0/many /way\nnow/ann mv /way/7 /back",
        "b/ann mv K/0/many/7 /back\nb commit\nc mkdir /.pactfs/removed/bob\nc commit",
    ] {
        check(&spelt_out(&format!(
            "now/ann mkdir /many; {spread}
            now/ann rm-r /many; keep K/0
            a/ann last-link /d/g; unlink /d/g
            {way}
            a commit => exists"
        )));
    }
}
