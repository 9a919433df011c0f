//! What becomes of a user's jobs when their groups change, or their key is revoked.

use super::rig::{FAILPOINT, Rig, check_says, succeeded};
use crate::support::{can_mount, eventually};

/// Runs a job of ann's, takes a group from her once its map has reached the failpoint `held`, and returns its output.
fn output_across_leaving_a_group(stages: &str) -> String {
    output_across(stages, |rig| _ = rig.sh("pactfs user set ann --group staff"))
}

fn output_across(stages: &str, change: impl FnOnce(&Rig)) -> String {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.sh("pactfs mkdir /out; pactfs chmod 777 /out; echo secret | pactfs put - /lab; pactfs chown admin:lab /lab; pactfs chmod 640 /lab");
    rig.add_user("ann", "staff");
    rig.sh("pactfs user set ann --group staff,lab");
    rig.arm("held");
    let spec = rig.spec("job", "/in", &format!("duplicates = false\nmax_attempts = 1\n{stages}"));
    let waiting = rig.spawn(&format!("pactfs --cluster ann.toml job run {spec}"));
    rig.reach("held");
    change(&rig);
    rig.release("held");
    succeeded(waiting);
    rig.output("job")
}

#[test]
fn a_task_that_has_not_used_its_transaction_starts_again_when_its_user_leaves_a_group() {
    if !can_mount() {
        return;
    }
    let command = format!("{FAILPOINT}; cat $PACTFS_DATA/lab || echo refused; failpoint held");
    let stages = format!("[map]\ndata = true\ncommand = '''{command}'''");
    assert_eq!(output_across_leaving_a_group(&stages), "refused\n");
}

#[test]
fn so_it_does_if_its_worker_hears_of_that_only_from_the_next_coordinator() {
    if !can_mount() {
        return;
    }
    let command = format!("{FAILPOINT}; cat $PACTFS_DATA/lab || echo refused; failpoint held");
    let output = output_across(&format!("[map]\ndata = true\ncommand = '''{command}'''"), |rig| {
        rig.pause("worker1").unwrap();
        rig.sh("pactfs user set ann --group staff");
        rig.kill(&rig.holder_of("coordinator")).unwrap();
        rig.put("/after", "");
        rig.resume("worker1").unwrap();
    });
    assert_eq!(output, "refused\n");
}

#[test]
fn a_map_that_would_commit_nothing_starts_again_when_its_user_leaves_a_group() {
    let command = format!("{FAILPOINT}; if mkdir $LOCAL/first; then failpoint held; sleep 1000; fi; echo again");
    let stages = format!("map.command = '''{command}'''\nreduce = {{ command = 'cat', tasks = 1 }}");
    assert_eq!(output_across_leaving_a_group(&stages), "again\n");
}

#[test]
fn a_job_outlives_a_new_group_but_not_its_key() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "x\n");
    rig.sh("pactfs mkdir /out; pactfs chmod 777 /out; echo lab | pactfs put - /lab; pactfs chown admin:lab /lab; pactfs chmod 640 /lab");
    rig.add_user("ann", "staff");
    let command =
        |name| format!("echo $$ > $LOCAL/pid; pactfs mkdir /out/by-{name}; failpoint held; echo $PACTFS_ATTEMPT");
    let start_held = |name| {
        let spec =
            rig.spec(name, "/in", &format!("duplicates = false\nmap.command = '''{FAILPOINT}; {}'''", command(name)));
        rig.arm("held");
        let waiting = rig.spawn(&format!("pactfs --cluster ann.toml job run {spec}"));
        rig.reach("held");
        waiting
    };

    let waiting = start_held("first");
    let reader = rig.spec("reader", "/in", "max_attempts = 1\nmap.command = 'pactfs cat /lab'");
    rig.sh(&format!("pactfs user set ann --group staff,lab; pactfs --cluster ann.toml job run {reader}"));
    rig.release("held");
    succeeded(waiting);
    assert_eq!([rig.output("first"), rig.output("reader")], ["0\n", "lab\n"]);

    let waiting = start_held("second");
    let queued = rig.spec("queued", "/in", "after = ['second']\nmap.command = 'cat'");
    rig.sh(&format!("pactfs --cluster ann.toml job submit {queued}; pactfs user revoke ann"));
    rig.sh("pactfs user add ann --group staff,lab --out new.toml");
    let reader = rig.spec("reader2", "/in", "max_attempts = 1\nmap.command = 'pactfs cat /lab'");
    rig.sh(&format!("pactfs --cluster new.toml job run {reader}"));
    check_says(&String::from_utf8_lossy(&waiting.wait_with_output().unwrap().stderr), &["revoked"]);
    eventually("the task's process has ended", || rig.try_sh("kill -0 $(cat local/pid)").code != Some(0));
    rig.await_tidiness();
    for job in ["second", "queued"] {
        assert_eq!(rig.json(&format!("job status --user ann {job}"))["state"], "failed");
    }
    assert!(!rig.exists("/out/by-second") && !rig.exists("/out/second") && !rig.exists("/out/queued"));
}

#[test]
fn revoking_a_key_in_the_nodes_files_ends_its_jobs_and_scripts_and_not_those_of_a_new_key() {
    let Some(rig) = super::script_runs::rig(2) else { return };
    rig.put("/in", "x\n");
    let start = |name| {
        let spec = rig.spec(name, "/in", "map.command = 'sleep 1000'");
        rig.sh(&format!("pactfs --cluster ada.toml job submit {spec}"));
        super::script_runs::submit(&rig, "", "sleep 1000")
    };
    let restart = "pactfs cluster down --dir cluster; pactfs cluster up --dir cluster";
    let state = |script: &str| rig.sh(&format!("bin/sacct -XPn -j {script} -o State"));
    let old = start("old");
    rig.sh(&format!("pactfs user revoke --dir cluster ada; {restart}"));
    eventually("her job had failed", || rig.json("job status --user ada old")["state"] == "failed");
    eventually("her script was cancelled", || state(&old).contains("CANCELLED"));

    rig.sh("pactfs user add ada --out ada.toml");
    let new = start("new");
    rig.sh(restart);
    eventually("her new script ran", || state(&new).contains("RUNNING"));
    let quick = rig.spec("quick", "/in", "map.command = 'sleep 2'");
    rig.sh(&format!("pactfs --cluster ada.toml job cancel new; pactfs --cluster ada.toml job run {quick}"));
    check_says(&state(&new), &["RUNNING"]);
}
