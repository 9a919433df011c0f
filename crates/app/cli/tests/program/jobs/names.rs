//! What a job's name stands for: whose job it is, which one `wait` follows, and when a published one may be joined.

use pactfs_job_api::JobState;
use pactfs_types::Role;

use super::rig::{FAILPOINT, Rig, check_says};
use crate::support::eventually;

const ANN: &str = "pactfs --cluster ann.toml";
const BOB: &str = "pactfs --cluster bob.toml";

fn rig_with_users() -> Rig {
    let rig = Rig::new(1, 2);
    rig.put("/in/a", "x\n");
    rig.sh("pactfs mkdir /out; pactfs chmod 777 /out");
    rig.sh("pactfs user add ann --group lab --group core --out ann.toml; pactfs user add bob --out bob.toml");
    rig
}

#[test]
fn each_user_has_names_of_their_own() {
    let rig = rig_with_users();
    let name = "n".repeat(250);
    let spec = rig.spec(&name, "/in", "max_attempts = 1\nmap.command = 'echo hush >&2; false'");
    rig.refused(&format!("{ANN} job run {spec}"));
    rig.sh(&format!("{BOB} job run {}", rig.spec(&name, "/in", "map.command = 'cat'")));

    check_says(&rig.refused(&format!("{ANN} job wait {name}")), &["failed", "hush"]);
    check_says(&rig.refused(&format!("pactfs job wait {name}")), &["admin has no job called"]);
    rig.sh(&format!("pactfs job wait --user bob {name}; pactfs job logs --user ann {name} | grep hush"));
    for command in ["logs", "status", "wait", "cancel", "resume"] {
        check_says(&rig.refused(&format!("{BOB} job {command} --user ann {name}")), &["only ann or an administrator"]);
    }
    let seen = rig.sh(&format!("{BOB} job logs {name}; {BOB} job list --json"));
    assert!(seen.contains("\"ann\"") && !seen.contains("hush"), "{seen}");
}

#[test]
fn wait_follows_the_job_that_it_first_found() {
    let rig = rig_with_users();
    rig.sh(&format!("pactfs job submit {}", rig.spec("job", "/in", "map.command = 'sleep 1000'")));
    rig.arm("holding-status");
    let waiter = rig.spawn("exec pactfs job wait job");
    rig.reach("holding-status");
    rig.sh(&format!("kill -STOP {}; pactfs job cancel job", waiter.id()));
    rig.run("job", "/in", "map.command = 'cat'");
    rig.release("holding-status");
    rig.sh(&format!("kill -CONT {}", waiter.id()));
    let waited = waiter.wait_with_output().unwrap();
    check_says(&String::from_utf8_lossy(&waited.stderr), &["was cancelled"]);
}

#[test]
fn a_published_job_is_joined_only_while_its_input_and_output_are_unchanged() {
    let rig = rig_with_users();
    let spec =
        rig.spec("job", "/in", "replace = true\nmap.command = 'echo x | pactfs put - $PACTFS_OUT/deep/file; cat'");
    rig.sh(&format!("pactfs job run {spec}"));
    for (change, says) in [
        ("echo y | pactfs write --offset 0 /in/a", "input /in/a has changed"),
        ("pactfs cp /in/a /in/b", "added to its input"),
        ("pactfs cp /in/a /in/b", "replaced"),
        ("pactfs rm /in/b", "removed from it"),
        ("pactfs rm -r /out/job", "/out/job is gone"),
        ("pactfs mv /out/job /old; pactfs cp -r /old /out/job", "/out/job has been replaced"),
        ("pactfs rm /out/job/part-00000", "/out/job has changed"),
        ("pactfs truncate --size 0 /out/job/deep/file", "/out/job/deep/file has changed"),
    ] {
        let id = rig.status("job").id;
        check_says(&rig.sh(&format!("pactfs chmod 664 /in/a; pactfs job run {spec}")), &["nothing ran"]);
        rig.sh(change);
        for command in [format!("run {spec}"), format!("submit {spec}"), "resume job".to_owned()] {
            check_says(&rig.refused(&format!("pactfs job {command}")), &[says, "--again"]);
        }
        assert_eq!(rig.status("job").id, id);
        check_says(&rig.sh(&format!("pactfs job run --again {spec}")), &["job published"]);
    }
    assert_eq!(rig.sh("pactfs cat /out/job/part-00000"), "y\n");

    // Its publication has been heard of, though it is not yet retired.
    rig.await_tidiness();
    rig.arm("retiring");
    rig.sh(&format!("pactfs job run --again {spec}; echo z | pactfs put - /in/a"));
    rig.reach("retiring");
    let late = rig.spawn(&format!("pactfs job run {spec}"));
    std::thread::sleep(std::time::Duration::from_millis(200));
    rig.release("retiring");
    assert_eq!(late.wait_with_output().unwrap().status.code(), Some(1));

    let lasting = rig.spec("lasting", "/in", "map.command = 'sleep 1000'");
    check_says(&rig.sh(&format!("pactfs job submit {lasting}; pactfs job submit --again {lasting}")), &["already"]);
}

#[test]
fn a_replaced_output_keeps_a_group_that_it_was_given_while_its_job_ran() {
    let rig = Rig::new(1, 1);
    rig.add_user("ada", "lab");
    rig.sh(
        "echo x | pactfs put - /in; pactfs mkdir -p /out/job; pactfs chown ada:lab /out; pactfs chown ada:lab /out/job",
    );
    let spec = rig.spec("job", "/in", &format!("replace = true\nmap.command = '{FAILPOINT}; failpoint mapping; cat'"));
    rig.arm("mapping");
    rig.sh(&format!("pactfs --cluster ada.toml job submit {spec}"));
    rig.reach("mapping");
    rig.sh("pactfs chown :clinic /out/job; pactfs chmod 2750 /out/job");
    rig.release("mapping");
    rig.sh("pactfs --cluster ada.toml job wait job");
    let output = rig.json("stat /out/job");
    assert_eq!((&output["owner"], &output["group"]), (&"ada".into(), &"clinic".into()));
    assert_eq!(rig.output("job"), "x\n");
}

#[test]
fn a_replaced_output_keeps_its_mode_and_group() {
    let rig = rig_with_users();
    let spec = rig.spec("job", "/in", "replace = true\nmap.command = 'cat'");
    let replace = |old: &str| {
        rig.sh(&format!("{old}; {ANN} job run --again {spec}"));
        let stat = rig.json("stat /out/job");
        format!("{} {}", stat["mode"], stat["group"])
    };
    let expected = |mode: u16, group: &str| {
        rig.sh(&format!("pactfs mkdir -p /model; pactfs chmod {mode:o} /model"));
        format!("{} {group:?}", rig.json("stat /model")["mode"])
    };
    let private = format!("echo x | {ANN} put - /out/job; {ANN} chmod 640 /out/job");
    assert_eq!(replace(&private), expected(0o750, "lab"));
    assert_eq!(replace(&format!("{ANN} chmod 700 /out/job")), expected(0o700, "lab"));
    assert_eq!(replace("pactfs chown ann:others /out/job; pactfs chmod 750 /out/job"), expected(0o750, "others"));
    let link = format!("pactfs mv /out/job /out/target; {ANN} ln -s target /out/job");
    assert_eq!(replace(&link), expected(0o700, "lab"));

    rig.sh(&format!("{ANN} rm -r /out/job; pactfs chown admin:shared /out; pactfs chmod 2777 /out"));
    assert_eq!(replace("true"), expected(0o2755, "shared"));
    assert_eq!(rig.json("stat /out/job/part-00000")["group"], "shared");
}

#[test]
fn replacing_obeys_the_rule_for_removing_trees_and_retiring_does_not_need_to() {
    let rig = rig_with_users();
    let lock = "pactfs put - $PACTFS_OUT/locked/file; pactfs chmod 0 $PACTFS_OUT/locked";
    let spec = |stages: &str| rig.spec("job", "/in", &format!("replace = true\nmax_attempts = 1\n{stages}"));
    for keep_going in [false, true] {
        let doomed =
            spec(&format!("keep_going = {keep_going}\nmap.command = '{lock}; echo'\nreduce.command = 'false'"));
        rig.refused(&format!("{ANN} job run {doomed}"));
    }
    rig.sh(&format!("{ANN} job cancel job"));
    rig.await_tidiness();

    let spec = spec(&format!("map.command = '{lock}'"));
    check_says(&rig.sh(&format!("{ANN} job run {spec} > /dev/null; {ANN} job run {spec}")), &["nothing ran"]);
    check_says(&rig.refused(&format!("{ANN} job submit --again {spec}")), &["line 3", "/out/job"]);
    rig.sh(&format!("{ANN} chmod 700 /out/job/locked; {ANN} chmod 777 /out/job"));
    check_says(&rig.refused(&format!("{BOB} job submit {spec}")), &["line 3", "/out/job"]);
    rig.sh(&format!("{ANN} job run --again {spec}"));
}

#[test]
fn a_job_can_be_cancelled_while_no_scheduler_runs() {
    let rig = rig_with_users();
    let stages =
        format!("duplicates = false\nmap.command = '''{FAILPOINT}; failpoint running; pactfs mkdir /out/late'''");
    rig.arm("running");
    rig.sh(&format!("{ANN} job submit {}", rig.spec("job", "/in", &stages)));
    rig.reach("running");
    rig.arm("published");
    rig.sh(&format!("{ANN} job submit {}", rig.spec("done", "/in", "map.command = 'cat'")));
    rig.reach("published");
    let schedulers = rig.nodes(Role::Scheduler);
    schedulers.iter().for_each(|scheduler| rig.pause(scheduler).unwrap());
    schedulers.iter().for_each(|scheduler| rig.kill(scheduler).unwrap());

    rig.refused(&format!("{BOB} --timeout 1s job cancel --user ann job"));
    check_says(&rig.refused("pactfs --timeout 5s job cancel --user ann done"), &["too late"]);
    check_says(&rig.refused(&format!("{ANN} --timeout 1s job cancel done")), &["too late"]);
    rig.sh(&format!("{ANN} --timeout 1s job cancel job"));
    rig.release("running");
    eventually("the attempt ended", || rig.sh("find cluster/*/tasks/jobs -mindepth 2 2>/dev/null || true").is_empty());
    rig.restart(&schedulers[0]);
    rig.await_tidiness();
    assert_eq!(rig.status("--user ann job").state, JobState::Cancelled);
    assert_eq!(rig.sh("pactfs ls /out"), "done\n");
}

#[test]
fn an_administrator_can_cancel_a_users_job_while_no_scheduler_runs() {
    let rig = rig_with_users();
    let stages = format!("duplicates = false\nmap.command = '''{FAILPOINT}; failpoint running'''");
    rig.arm("running");
    rig.sh(&format!("{ANN} job submit {}", rig.spec("job", "/in", &stages)));
    rig.reach("running");
    let schedulers = rig.nodes(Role::Scheduler);
    schedulers.iter().for_each(|scheduler| rig.kill(scheduler).unwrap());

    rig.sh("pactfs --timeout 5s job cancel --user ann job");
    rig.release("running");
    rig.restart(&schedulers[0]);
    rig.await_tidiness();
    assert_eq!(rig.status("--user ann job").state, JobState::Cancelled);
}

/// The submitter owns `work`, and so can make, move and remove any mark in it.
#[test]
fn a_submitter_cannot_undo_or_forestall_an_administrators_cancellation() {
    let rig = rig_with_users();
    let command = format!("{FAILPOINT}; failpoint running; echo late | pactfs put - /late");
    let stages = format!("duplicates = false\nmap.command = '''{command}'''");
    rig.arm("running");
    rig.sh(&format!("{ANN} job submit {}", rig.spec("job", "/in", &stages)));
    rig.reach("running");
    let schedulers = rig.nodes(Role::Scheduler);
    schedulers.iter().for_each(|scheduler| rig.kill(scheduler).unwrap());

    let work = "/.pactfs/jobs/named/ann:job/work";
    rig.sh(&format!("{ANN} mkdir {work}/cancelled"));
    for user in ["pactfs", "pactfs", ANN] {
        rig.sh(&format!("{user} --timeout 5s job cancel --user ann job"));
    }
    rig.refused(&format!("{BOB} --timeout 1s job cancel --user ann job"));
    rig.refused(&format!("{ANN} chmod 700 {work}"));
    rig.refused(&format!("{ANN} mv {work}/cancelled {work}/aside"));
    rig.refused(&format!("{ANN} mkdir -p {work}/won-0"));
    rig.release("running");
    rig.restart(&schedulers[0]);
    rig.await_tidiness();
    assert_eq!(rig.status("--user ann job").state, JobState::Cancelled);
    assert!(!rig.exists("/late"));
}

#[test]
fn a_submitter_cannot_pass_a_job_off_as_published_to_escape_its_cancellation() {
    let rig = rig_with_users();
    let submit_and_forge = |name: &str| {
        let command = format!("{FAILPOINT}; failpoint {name}; echo late | pactfs put - /late");
        let stages = format!("duplicates = false\nmap.command = '''{command}'''");
        rig.arm(name);
        rig.sh(&format!("{ANN} job submit {}", rig.spec(name, "/in", &stages)));
        rig.reach(name);
        let work = format!("/.pactfs/jobs/named/ann:{name}/work");
        rig.sh(&format!("{ANN} mkdir {work}/published; {ANN} mkdir {work}/published-0; {ANN} rm -r {work}/out"));
    };
    submit_and_forge("attended");
    rig.sh("pactfs job cancel --user ann attended");
    submit_and_forge("unattended");
    let schedulers = rig.nodes(Role::Scheduler);
    schedulers.iter().for_each(|scheduler| rig.kill(scheduler).unwrap());

    rig.sh("pactfs --timeout 5s job cancel --user ann unattended");
    rig.release("unattended");
    rig.restart(&schedulers[0]);
    rig.await_tidiness();
    assert_eq!(rig.status("--user ann unattended").state, JobState::Cancelled);
    assert!(!rig.exists("/late"));
}

#[test]
fn a_job_whose_name_has_many_bytes_can_replace_its_output() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "new\n");
    let spec =
        format!("name = '{}'\ninput = ['/in']\noutput = '/old'\nreplace = true\nmap.command = 'cat'", "様".repeat(80));
    std::fs::write(rig.local.join("job.toml"), spec).unwrap();
    assert_eq!(rig.sh("pactfs mkdir /old; pactfs job run local/job.toml >&2; pactfs cat /old/part-00000"), "new\n");
}
