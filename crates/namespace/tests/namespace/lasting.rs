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
