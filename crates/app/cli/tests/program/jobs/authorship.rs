//! What a job has read is known however its tasks spelled the path, and whatever they wrote beside it.

use super::rig::{FAILPOINT, Rig, check_says};
use crate::support::can_mount;

#[test]
fn a_name_that_a_task_listed_beside_its_jobs_own_is_missed_once_it_has_gone() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let stages = format!(
        "duplicates = false\nsetup.command = '''{FAILPOINT}; failpoint begun'''\nmap.command = 'pactfs ls /out'"
    );
    let spec = rig.spec("job", "/in", &stages);
    rig.arm("begun");
    rig.sh(&format!("pactfs mkdir -p /out; pactfs job submit {spec}"));
    rig.reach("begun");
    rig.put("/out/stray", "");
    rig.release("begun");
    rig.sh("pactfs job wait job; pactfs mv /out/stray /away");
    check_says(&rig.refused(&format!("pactfs job run {spec}")), &["has changed"]);
    check_says(&rig.sh(&format!("pactfs mv /away /out/stray; pactfs job run {spec}")), &["up to date"]);
}

#[test]
fn a_name_that_one_task_listed_and_another_did_not_makes_the_job_stale() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.put("/logs/old", "");
    let list = "pactfs ls /logs";
    let stages = format!(
        "duplicates = false\nsetup.command = '{list}'\n\
         map.command = '''{FAILPOINT}; failpoint mapping'''\nreduce.command = '{list}'"
    );
    let spec = rig.spec("job", "/in", &stages);
    rig.arm("mapping");
    rig.sh(&format!("pactfs job submit {spec}"));
    rig.reach("mapping");
    rig.put("/logs/stray", "");
    rig.release("mapping");
    for change in ["pactfs job wait job", "pactfs rm /logs/stray"] {
        check_says(&rig.refused(&format!("{change}; pactfs job run {spec}")), &["/logs has changed"]);
    }
}

/// In each, `$D/real` holds `a`, `sub` and a link `dangling` to `b`. `$D/alias` leads to it, and `$D/hard` is `a`.
const BY_OTHER_NAMES: [(&str, &str, &str); 13] = [
    ("rewritten", "pactfs cat $D/real/a; echo new | pactfs put - $D/alias/a", "a"),
    ("reversed", "pactfs cat $D/alias/a; echo new | pactfs put - $D/real/a", "a"),
    ("hard", "pactfs cat $D/real/a; pactfs truncate --size 1 $D/hard", "a"),
    ("removed", "pactfs cat $D/real/a; pactfs rm $D/alias/a", "a"),
    ("made", "pactfs cat $D/real/b || echo new | pactfs put - $D/alias/b", "b"),
    ("dangling", "pactfs cat $D/real/b || echo new | pactfs write --offset 0 $D/real/dangling", "b"),
    ("listed", "pactfs ls $D/real; pactfs mv $D/alias/a $D/alias/c", "b"),
    ("passing", "pactfs cat $D/real/a; pactfs ln -s real $D/x; pactfs rm $D/x/a; pactfs rm $D/x", "a"),
    ("dots", "pactfs ln -s $D/real/sub/../a $D/x; pactfs cat $D/x; pactfs rm $D/x", "a"),
    ("climbing", "pactfs ln -s real/sub $D/y; pactfs ln -s y/../a $D/x; pactfs cat $D/x; pactfs rm $D/x $D/y", "a"),
    ("aliased", "pactfs ln -s ../a $D/real/sub/x; pactfs cat $D/alias/sub/x; pactfs rm $D/real/sub/x", "a"),
    ("carried", "pactfs ln -s a $D/x; pactfs mv $D/x $D/real/x; pactfs cat $D/real/x; pactfs rm $D/real/x", "a"),
    ("browsed", "pactfs ln -s real $D/x; pactfs ls -l $D/x", "a"),
];

#[test]
fn a_job_that_reads_and_writes_through_links_is_never_wrongly_up_to_date() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    for (number, (name, command, file)) in BY_OTHER_NAMES.into_iter().enumerate() {
        rig.sh(&format!(
            "D=/{name}; echo old | pactfs put - $D/real/a; pactfs mkdir $D/real/sub; pactfs ln -s b $D/real/dangling
             pactfs ln -s real $D/alias; pactfs ln $D/real/a $D/hard"
        ));
        let spec = rig.spec(name, "/in", &format!("map.command = 'set -e; D=/{name}; {command}'"));
        let run = format!("pactfs job run {spec}");
        rig.sh(&format!("{run}; pactfs mkdir /{name}/unread"));
        // The others leave no change behind.
        if number < 8 {
            check_says(&rig.refused(&run), &["cannot tell", &format!("the job itself changed /{name}/")]);
            continue;
        }
        check_says(&rig.sh(&run), &["nothing ran"]);
        rig.put(&format!("/{name}/real/{file}"), "another's\n");
        check_says(&rig.refused(&run), &[&format!("/{name}/"), "has changed"]);
    }
}

#[test]
fn a_job_may_list_the_folder_that_it_publishes_in_by_another_name() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.sh("pactfs mkdir /results; pactfs ln -s /results /out");
    let run = format!("pactfs job run {}", rig.spec("job", "/in", "map.command = 'pactfs ls /results'"));
    check_says(&rig.sh(&format!("{run}; {run}")), &["up to date"]);
    check_says(&rig.refused(&format!("pactfs mkdir /results/other; {run}")), &["/results has changed"]);
}

#[test]
fn tasks_that_look_at_thousands_of_paths_are_resumed_and_joined() {
    let rig = Rig::without_accounts(1, 1);
    rig.put("/samples", "s1\ns2\n");
    rig.put("/ready/s1", "");
    let stem = format!("/lib/{}", "x".repeat(100));
    rig.sh("pactfs mkdir /lib");
    let by_data = format!("for n in $(seq 2500); do test ! -e $PACTFS_DATA{stem}$n; done");
    let by_transaction =
        format!(r#"seq -f "{{\"op\": \"stat\", \"path\": \"{stem}%g\"}}" 2500 | pactfs batch >/dev/null"#);
    for (name, data, command, reduce) in
        [("transaction", false, by_transaction, ""), ("data", true, by_data, "reduce.command = 'cat'")]
    {
        if data && !can_mount() {
            continue;
        }
        let map =
            format!("map = {{ data = {data}, command = 'pactfs cat /ready/$PACTFS_LINE && {{ {command}; echo; }}' }}");
        let keys = "format = 'each-line'\nkeep_going = true\nmax_attempts = 1\nduplicates = false";
        let run = format!("pactfs job run {}", rig.spec(name, "/samples", &format!("{keys}\n{map}\n{reduce}")));
        rig.refused(&run);
        let (resume, late) = (format!("pactfs job resume {name}"), format!("{stem}2499"));
        rig.put("/ready/s2", "");
        check_says(&rig.refused(&format!("pactfs mkdir {late}; {resume}")), &[&late]);
        check_says(&rig.sh(&format!("pactfs rm {late}; {resume}; {run}")), &["up to date"]);
        check_says(&rig.refused(&format!("pactfs mkdir {late}; {run}")), &[&late]);
        rig.sh(&format!("pactfs rm {late} /ready/s2"));
    }
}

/// The first glob asks the filesystem nothing that the second does not, and yet it makes the new name matter.
#[test]
fn a_sample_that_a_failed_task_missed_is_a_change_to_those_that_listed_its_folder() {
    if !can_mount() {
        return;
    }
    let rig = Rig::new(1, 1);
    rig.put("/samples", "s1\ns2\n");
    rig.put("/run/s1_R1", "");
    let command = "set -- $PACTFS_DATA/run/*_R[12]; echo one of $#; cat $PACTFS_DATA/run/${PACTFS_LINE}_R[12]";
    let keys = "format = 'each-line'\nkeep_going = true\nmax_attempts = 1";
    let spec = rig.spec("job", "/samples", &format!("{keys}\nmap = {{ data = true, command = '{command}' }}"));
    rig.refused(&format!("pactfs job run {spec}"));
    rig.put("/run/s2_R1", "");
    check_says(&rig.refused("pactfs job resume job"), &["/run has changed", "listed", "--again"]);
}

#[test]
fn a_refusal_to_resume_leaves_a_job_with_reduces_as_far_as_it_was() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.put("/table", "");
    let stages = "keep_going = true\nmax_attempts = 1\nmap.command = 'pactfs cat /table'\nreduce.command = 'false'";
    rig.refused(&format!("pactfs job run {}", rig.spec("job", "/in", stages)));
    let before = rig.status("job");
    check_says(&rig.refused("pactfs rm /table; pactfs job resume job"), &["/table has changed", "job resume job"]);
    let after = rig.status("job");
    assert_eq!((after.tasks, after.tasks_done, after.kept_until_ms), (2, 1, before.kept_until_ms));
}

#[test]
fn a_job_that_has_walked_a_tree_too_deep_to_name_is_not_called_up_to_date_in_error() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let half = format!("/{}", "d".repeat(250)).repeat(10);
    rig.sh(&format!("pactfs mkdir -p /tree{half} /lower{half}; pactfs mv /lower /tree{half}/lower"));
    let run = format!("pactfs job run {}", rig.spec("job", "/in", "map.command = 'pactfs ls -R /tree | wc -l'"));
    rig.sh(&format!("{run}; pactfs ln -s /tree{half}/lower /way; pactfs mkdir /way{half}/new"));
    check_says(&rig.refused(&run), &["--again"]);
}
