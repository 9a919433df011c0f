//! What a task may not commit, since its job's publication would spoil it.

use crate::script::check;

const BEFORE: &str = "
    now mkdirs /.pactfs/jobs/work/out; mkdirs /p/out/sub; put /p/out/sub/old x; ln-s /p/out/sub /way
    now mkdirs /raw/d; put /raw/f only; put /raw/d/g only
";

#[test]
fn nothing_may_be_put_or_written_in_an_output_that_is_to_be_replaced() {
    for step in [
        "mv /raw/f /p/out/f",
        "mv /raw/d /way/d",
        "mkdirs /way/a/b; put /way/a/b/new x",
        "mkdir /t; mv /raw/f /t/f; mv /t /way/t",
        "put /way/old y",
        "append /p/out/sub/old y",
        "ln /raw/f /way/f; rm /raw/f",
        "rm-r /p/out; mv /raw /p/out",
        "rm-r /p/out; mv /raw/f /p/out",
        "mkdir /t; mv /raw /t/out; mv /p /former; mv /t /p",
    ] {
        check(&format!("{BEFORE}t {step}\nt lasting /p/out => invalid"));
    }
    for step in [
        "mv /way/old /raw/old; append /raw/old y",
        "stat /way/old; append /raw/f y",
        "put /way/tmp x; rm /way/tmp; mkdirs /way/empty",
        "put /way/new x; mv /p/out /p/former",
        "put /p/output x; rm /way/old",
    ] {
        check(&format!("{BEFORE}t {step}\nt lasting /p/out\nt commit"));
    }
}

#[test]
fn a_file_of_the_old_output_is_not_written_by_another_of_its_names() {
    let before = format!("{BEFORE}now ln /way/old /.pactfs/jobs/work/out/new\n");
    for output in ["/p/out", "/p/out/sub/old"] {
        check(&format!("{before}t put /.pactfs/jobs/work/out/new y\nt lasting {output} => invalid"));
    }
    check(&format!("{before}t mv /way/old /raw/old; append /raw/old y\nt lasting /p/out\nt commit"));
}

#[test]
fn the_check_conflicts_with_nobody_and_hides_no_later_read() {
    check(&format!("{BEFORE}t put /raw/new x; lasting /p/out/sub\nnow rm-r /p\nt commit"));
    check(&format!("{BEFORE}t lasting /p/out/sub; put /p/out/new x\nnow mv /p /q\nt commit => conflict"));
}

#[test]
fn no_link_in_a_jobs_folder_may_lead_to_what_is_about_to_go() {
    for step in [
        "ln-s /gone/soon/x OUT/l",
        "ln-s //gone/./soon /l; mv /l OUT/l",
        "mkdir /t; ln-s /gone/soon/x /t/l; mv /t OUT/t",
    ] {
        check(&format!("{BEFORE}t {step}\nt lasting /none => invalid").replace("OUT", "/.pactfs/jobs/work/out"));
    }
    for step in
        ["ln-s /gone/sooner OUT/l", "ln-s gone/soon OUT/l", "ln-s /gone/soon/x /l", "ln-s /gone/soon OUT/l; rm OUT/l"]
    {
        check(&format!("{BEFORE}t {step}\nt lasting /none\nt commit").replace("OUT", "/.pactfs/jobs/work/out"));
    }
}

/// An earlier task may have filled it.
#[test]
fn nothing_may_be_brought_to_the_outputs_path_with_a_folder_or_link_above_it() {
    for (step, output) in [("mv /raw /new", "/new/d"), ("ln-s /raw /new", "/new/f"), ("rm-r /p; mv /raw /p", "/p/d")] {
        check(&format!("{BEFORE}t {step}\nt lasting {output} => invalid"));
    }
    for (step, output) in [("mv /raw /new", "/new/out"), ("mv /p /q; ln-s /q /p", "/p/out"), ("mkdirs /n/o", "/n/o")] {
        check(&format!("{BEFORE}t {step}\nt lasting {output}\nt commit"));
    }
}

#[test]
fn no_file_may_be_left_in_a_jobs_folder_outside_its_output() {
    let play = |step: &str, end: &str| {
        check(&format!("{BEFORE}t {step}\nt lasting /none{end}").replace("WORK", "/.pactfs/jobs/work"));
    };
    for step in ["put WORK/a x", "mkdirs WORK/qc/a; put WORK/qc/a/b x", "put WORK/out/a x; mv WORK/out/a WORK/a"] {
        play(step, " => invalid");
    }
    for step in ["put WORK/a x; mv WORK/a WORK/out/a", "mkdirs WORK/out/qc; put WORK/out/qc/a x; put /raw/b x"] {
        play(step, "\nt commit");
    }
}

/// Each is compared with every link.
#[test]
fn the_folders_that_are_about_to_go_are_few_and_have_short_names() {
    check(&format!("{BEFORE}t lasting /none {} => invalid", "/".repeat(5000)));
}

#[test]
fn no_link_or_empty_folder_may_be_left_in_a_jobs_folder_outside_its_output() {
    for step in ["ln-s /raw/f WORK/l", "mkdir WORK/d", "mkdir WORK/d; ln-s /raw/f WORK/d/l"] {
        check(&format!("{BEFORE}t {step}\nt lasting /none => invalid").replace("WORK", "/.pactfs/jobs/work"));
    }
}

#[test]
fn what_another_makes_in_a_folder_that_is_being_moved_above_the_output_is_not_missed() {
    for (output, made) in [("/new/out", "put /raw/out x"), ("/new/a/out", "mkdirs /raw/a/out; put /raw/a/out/f x")] {
        check(&format!("{BEFORE}t mv /raw /new; lasting {output}\nnow {made}\nt commit => conflict"));
        check(&format!("{BEFORE}t mv /raw /new; lasting {output}\nnow put /raw/other x\nt commit"));
        check(&format!(
            "{BEFORE}u {made}; lasting {output}\nt mv /raw /new; lasting {output}\nt commit\nu commit => conflict"
        ));
    }
    check(&format!("{BEFORE}t mkdirs /new/a; lasting /new/out\nnow mkdirs /new/b\nt commit"));
}

/// Another task may be writing there.
#[test]
fn no_link_may_lead_the_outputs_path_elsewhere() {
    for step in ["ln-s /raw /new", "mv /way /new"] {
        check(&format!("{BEFORE}t {step}\nt lasting /new/out => invalid"));
    }
}

#[test]
fn a_task_may_change_nothing_of_another_jobs() {
    let play = |step: &str, end: &str| {
        let other = "now mkdirs OTHER/out; put OTHER/out/part x; put /.pactfs/jobs/work/out/own x";
        check(
            &format!("{BEFORE}{other}\nt {step}\nt lasting /none{end}").replace("OTHER", "/.pactfs/jobs/active/1/work"),
        );
    };
    for step in
        ["rm OTHER/out/part", "rm-r OTHER/out", "mv OTHER/out/part /f", "append OTHER/out/part y", "put OTHER/out/f y"]
    {
        play(step, " => denied");
    }
    play("stat OTHER/out/part; append /raw/f y; rm /.pactfs/jobs/work/out/own; rm-r /p", "\nt commit");
}

#[test]
fn a_link_on_the_way_to_the_output_may_be_made_again_with_the_same_target() {
    let play = |step: &str, end: &str| {
        check(&format!("{BEFORE}now mkdir /real; ln-s /real /link\nt {step}\nt lasting /link/a/out{end}"));
    };
    let again = "rm /link; ln-s /real /link";
    play(again, "\nt commit");
    play("ln-s /real /new; mv /new /link; mkdir /real/a", "\nt commit");
    play("rm /link; ln-s /raw /link", " => invalid");
    play(&format!("{again}; ln-s /raw /real/a"), " => invalid");
    play(&format!("{again}; mkdirs /real/a/out; put /real/a/out/f x"), " => invalid");
    play(&format!("{again}; mv /raw /real/a"), "\nnow put /raw/out x\nt commit => conflict");
    play(&format!("{again}; mv /real /former; mv /raw /real"), "\nnow mkdirs /raw/a/out\nt commit => conflict");
}

#[test]
fn a_task_may_neither_link_to_another_jobs_part_nor_change_its_attributes() {
    let play = |step: &str, end: &str| {
        let other = "now mkdirs OTHER/out; put OTHER/out/part x; ln-s OTHER/out/part /soft; put OWN/out/own x";
        let script = format!("{BEFORE}{other}\nt {step}\nt lasting /p/out{end}");
        check(&script.replace("OTHER", "/.pactfs/jobs/active/1/work").replace("OWN", "/.pactfs/jobs/work"));
    };
    for step in ["chmod OTHER/out/part 600", "chmod /soft 600", "chmod OTHER/out 700", "ln OTHER/out/part /second"] {
        play(step, " => denied");
    }
    play("ln OTHER/out/part /second; rm /second", " => denied");
    play("mkdir /new; ln OTHER/out/part /new/second; rm-r /new", " => denied");
    for step in [
        "stat OTHER/out/part; chmod /raw/f 600; ln /raw/f OWN/out/f",
        "chmod OWN/out/own 600; chmod OWN/out 700; chmod OWN 700; ln OWN/out/own /second",
        "chmod /way/old 600; ln /way/old OWN/out/old",
    ] {
        play(step, "\nt commit");
    }
}

#[test]
fn holes_extended_attributes_and_copies_from_snapshots_are_held_to_the_same_rules() {
    let play = |step: &str, end: &str| {
        let script =
            format!("{BEFORE}now mkdirs OTHER; put OTHER/part x\nnow snapshot s\nt {step}\nt lasting /p/out => {end}");
        check(&script.replace("OTHER", "/.pactfs/jobs/active/1/work/out"));
    };
    for step in
        ["xattr OTHER/part user.a 1", "punch OTHER/part 0 1", "extend OTHER/part 9", "cp-at s /raw/f OTHER/part"]
    {
        play(step, "denied");
    }
    for step in ["punch /way/old 0 1", "extend /way/old 9", "mkfifo /way/p", "cp-at s /raw/f /way/f"] {
        play(step, "invalid");
    }
}
