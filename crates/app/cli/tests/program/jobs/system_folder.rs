//! An administrator who tidies up cannot pull the job system's folders from under it.

use super::rig::{FAILPOINT, Rig, check_says};
use crate::support::eventually;

/// Ids would start again from the first, and a job could publish without the parts that had gone.
#[test]
fn an_administrator_can_neither_remove_nor_move_what_jobs_rest_on() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "a\nb\n");
    rig.arm("b");
    let map = format!(
        "format = 'each-line'\nduplicates = false\nmap.command = '''{FAILPOINT}; failpoint $PACTFS_LINE; cat'''"
    );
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

/// No scheduler could take the lease again, and nobody could put that right.
#[test]
fn an_administrators_task_cannot_remove_the_lease_and_nothing_can_be_left_beside_it() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "x\n");
    let lease = "/.pactfs/jobs/lease/$(pactfs ls /.pactfs/jobs/lease)";
    let strays = ["", "/lease", "/active", "/named"].map(|folder| format!("/.pactfs/jobs{folder}"));
    let strays = Vec::from_iter(strays.iter().map(String::as_str).chain([lease]));
    let mut tries = Vec::from_iter(strays.iter().map(|folder| format!("pactfs cp /in {folder}/.DS_Store")));
    tries.iter().for_each(|command| check_says(&rig.refused(command), &["own records"]));
    tries.extend([format!("pactfs rm -r {lease}"), format!("pactfs mv {lease} /aside")]);
    let command = format!("{} || cat", tries.join(" || "));
    assert_eq!(rig.run("job", "/in", &format!("map.command = '{command}'")), "x\n");
}

#[test]
fn an_administrators_task_cannot_take_a_part_from_another_job() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "a\nb\n");
    rig.arm("b");
    let map = format!(
        "format = 'each-line'\nduplicates = false\nmap.command = '''{FAILPOINT}; failpoint $PACTFS_LINE; cat'''"
    );
    rig.sh(&format!("pactfs job submit {}", rig.spec("job", "/in", &map)));
    rig.reach("b");
    let part = format!("/.pactfs/jobs/active/{}/work/out/part-00000", rig.sh("pactfs ls /.pactfs/jobs/active").trim());
    eventually("the first task has committed", || rig.exists(&part));
    let thief = rig.spec("thief", "/in", &format!("max_attempts = 1\nmap.command = 'pactfs rm {part}'"));
    check_says(&rig.refused(&format!("pactfs job run {thief}")), &["part-00000", "its own job's work"]);
    rig.release("b");
    rig.sh("pactfs job wait job");
    assert_eq!(rig.output("job"), "a\nb\n");
}
