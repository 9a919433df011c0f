//! An administrator who tidies up cannot pull the job system's folders from under it.

use super::rig::{Rig, WAYPOINT, check_says};
use crate::support::eventually;

/// Ids would start again from the first, and a job could publish without the parts that had gone.
#[test]
fn an_administrator_can_neither_remove_nor_move_what_jobs_rest_on() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "a\nb\n");
    rig.arm("b");
    let map =
        format!("format = 'each-line'\nduplicates = false\nmap.command = '''{WAYPOINT}; waypoint $PACTFS_LINE; cat'''");
    rig.sh(&format!("pactfs job submit {}", rig.spec("job", "/in", &map)));
    rig.reach("b");
    let only = |folder: &str| format!("{folder}/{}", rig.sh(&format!("pactfs ls {folder}")).trim());
    let [job, name, lease] = ["active", "named", "lease"].map(|folder| only(&format!("/.pactfs/jobs/{folder}")));
    let [work, out, part] = ["work", "work/out", "work/out/part-00000"].map(|rest| format!("{job}/{rest}"));
    eventually("the first task has committed", || rig.exists(&part));

    rig.sh("pactfs ln -s /.pactfs /way");
    let fixed = ["/.pactfs", "/.pactfs/", "/way/jobs", "/.pactfs/jobs/active", "/.pactfs/jobs/lease"];
    for path in [&part[..], &out, &work, &job, &name, &lease].into_iter().chain(fixed) {
        for command in [format!("pactfs rm -r {path}"), format!("pactfs mv {path} /aside")] {
            check_says(&rig.refused(&command), &["jobs need"]);
        }
    }
    rig.release("b");
    rig.sh("pactfs job wait job");
    assert_eq!(rig.output("job"), "a\nb\n");
    rig.await_tidiness();
}
