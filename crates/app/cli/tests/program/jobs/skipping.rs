//! `job resume --skip-failed`, the only way to publish part of a job.

use super::rig::{Rig, check_says, succeeded};

const MAPS: &str =
    "format = 'each-line'\nkeep_going = true\nmax_attempts = 1\nmap.command = 'cat; [ $PACTFS_LINE != bad ]'";

#[test]
fn skipped_maps_are_listed_and_the_jobs_that_waited_run_without_that_list() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "a\nbad\nc\n");
    rig.sh(&format!("pactfs job submit {}", rig.spec("first", "/in", MAPS)));
    let second = rig.spec("second", "/out/first", "after = ['first']\nmap.command = 'cat'");
    check_says(&rig.refused(&format!("pactfs job run {second}")), &["first"]);
    check_says(&rig.refused("pactfs job resume second --skip-failed"), &["resume that one"]);

    rig.arm("skipping");
    let resuming = rig.spawn("pactfs job resume first --skip-failed");
    rig.reach("skipping");
    rig.kill(&rig.holder_of("scheduler")).unwrap();
    succeeded(resuming);
    assert_eq!(rig.output("first"), "1\t/in\tbad\na\nc\n");
    let status = rig.status("first");
    assert_eq!((status.tasks_done, status.tasks_skipped), (2, 1));
    check_says(&rig.sh("pactfs job status first"), &["1 of 3 maps were skipped", "map task 1 (the line \"bad\""]);
    rig.sh("pactfs job wait second");
    assert_eq!(rig.output("second"), "a\nc\n");
    check_says(&rig.refused(&format!("pactfs job run {second}")), &["nothing ran", "job first", "were skipped"]);
    check_says(&rig.refused("pactfs job run local/first.toml"), &["nothing ran", "1 of its maps were skipped"]);
    assert_eq!(rig.run("glob", "/out/first/*", "map.command = 'cat'"), "a\nc\n");
    assert_eq!(rig.run("named", "/out/first/_SKIPPED", "map.command = 'cut -f3'"), "bad\n");
}

#[test]
fn reduces_run_without_the_skipped_maps_and_are_never_skipped_themselves() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "c\nbad\na\n");
    let spec = rig.spec(
        "sum",
        "/in",
        &format!("{MAPS}\nreduce.partition = 'range'\nreduce.command = 'cat; [ -e $LOCAL/mended ]'"),
    );
    check_says(&rig.refused(&format!("pactfs job run {spec}")), &["1 of 3 map tasks failed"]);
    for _ in 0..2 {
        check_says(&rig.refused("pactfs job resume sum --skip-failed"), &["1 of 1 reduce tasks failed"]);
    }
    check_says(&rig.refused("touch local/mended; pactfs job resume sum"), &["has skipped maps already"]);
    rig.sh("pactfs job resume sum --skip-failed");
    assert_eq!(rig.output("sum"), "1\t/in\tbad\na\nc\n");
}

#[test]
fn maps_that_never_ran_are_not_skipped() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "a\n");
    let spec = rig.spec("early", "/in", &format!("{MAPS}\nsetup.command = 'false'"));
    check_says(&rig.refused(&format!("pactfs job run {spec}")), &["setup"]);
    check_says(&rig.refused("pactfs job resume early --skip-failed"), &["skips only failed maps"]);
}

#[test]
fn failed_maps_can_still_be_skipped_after_a_refusal() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "a\nbad\n");
    rig.put("/ref", "old");
    let spec = rig.spec("late", "/in", &format!("{MAPS}\nsetup.command = 'pactfs cat /ref'"));
    check_says(&rig.refused(&format!("pactfs job run {spec}")), &["1 of 2 map tasks failed"]);
    rig.put("/ref", "new");
    check_says(&rig.refused("pactfs job resume late --skip-failed"), &["/ref has changed"]);
    assert_eq!((rig.status("late").tasks_done, rig.status("late").tasks_failed), (2, 1));
    rig.sh("pactfs job resume late --skip-failed --accept /ref");
    assert_eq!(rig.output("late"), "1\t/in\tbad\na\n");
}
