//! What cannot be part of a transaction is refused in a task, and a job is refused under `pactfs run`.

use super::rig::{Rig, check_says};

#[test]
fn a_task_that_names_a_cluster_or_makes_a_snapshot_is_refused() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "a line\n");
    let script = "for command in 'pactfs mkdir --cluster other.toml /a' 'env PACTFS_CLUSTER=other.toml pactfs mkdir /b' \
                  'pactfs snapshot create s'; do $command 2> /dev/null; echo $?; done";
    assert_eq!(rig.run("named", "/in", &format!("[map]\ncommand = \"{script}\"")), "1\n1\n1\n");
    assert!(!rig.exists("/a") && !rig.exists("/b"));
}

#[test]
fn a_job_cannot_start_under_a_transaction() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "a line\n");
    let spec = rig.spec("inside", "/in", "[map]\ncommand = 'cat'");
    for verb in ["run", "submit"] {
        check_says(&rig.refused(&format!("pactfs run -- pactfs job {verb} {spec}")), &["cannot be part of"]);
    }
    assert_eq!(rig.sh("pactfs run -- pactfs job list --json"), "[]\n");
}
