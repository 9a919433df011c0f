//! Where attempts' stderr is kept, and what becomes of a job when it cannot be.

use pactfs_types::Role;

use super::rig::{Rig, check_says};
use crate::support::eventually;

#[test]
fn stderr_is_in_a_file_and_a_job_ends_without_it_when_the_datanodes_are_down() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.run("loud", "/in", "map.command = 'echo hello >&2'");
    rig.await_tidiness();
    let pages = "/.pactfs/jobs/named/$(pactfs ls /.pactfs/jobs/named)/timeline";
    assert_eq!(rig.sh(&format!("pactfs cat {pages}/$(pactfs ls {pages})")), "hello\n");
    assert_eq!(rig.attempts("loud")[0].stderr, "hello\n");

    let command = "cat; touch $LOCAL/runs; until [ -e $LOCAL/go ]; do sleep 0.02; done; echo oops >&2; false";
    let spec = rig.spec(
        "late",
        "/in",
        &format!("max_attempts = 1\nduplicates = false\nmap.command = '({command}) > /dev/null'"),
    );
    rig.sh(&format!("pactfs job submit {spec}"));
    eventually("it ran", || rig.local.join("runs").exists());
    rig.nodes(Role::Datanode).iter().for_each(|datanode| rig.kill(datanode).unwrap());
    check_says(&rig.refused("touch local/go; pactfs job wait late"), &["oops"]);
    check_says(&rig.attempts("late")[0].stderr, &["could not store"]);
    check_says(&rig.attempts("loud")[0].stderr, &["cannot be read"]);
}
