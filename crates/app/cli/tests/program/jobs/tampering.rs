//! A job's `work` folder is its submitter's, and the scheduler looks into it with an administrator's rights.

use super::rig::{FAILPOINT, Rig, check_says};
use crate::support::{can_mount, peak_memory_mib};

fn rig_with_bob() -> Rig {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.sh("pactfs user add bob --out bob.toml; pactfs mkdir /out; pactfs chmod 777 /out");
    rig
}

/// Submits a job of bob's whose first map waits at `held`, and returns the folder of its "won" records.
fn submit_held(rig: &Rig, input: &str, rest: &str) -> &'static str {
    let stages = format!("duplicates = false\nmap.command = '''{FAILPOINT}; failpoint held; cat'''\n{rest}");
    rig.arm("held");
    rig.sh(&format!("pactfs --cluster bob.toml job submit {}", rig.spec("bobs", input, &stages)));
    rig.reach("held");
    "/.pactfs/jobs/named/bob:bobs/work/won-0"
}

#[test]
fn a_loop_of_links_cannot_keep_a_job_from_being_retired() {
    let rig = rig_with_bob();
    submit_held(&rig, "/in", "");
    rig.sh("pactfs --cluster bob.toml ln -s published /.pactfs/jobs/named/bob:bobs/work/published");
    rig.release("held");
    rig.sh("pactfs --cluster bob.toml job wait bobs");
    rig.await_tidiness();
}

/// That is a name at which the scheduler does look.
#[test]
fn nor_can_a_loop_in_place_of_the_mark_of_cancellation() {
    let rig = rig_with_bob();
    submit_held(&rig, "/in", "");
    rig.sh("pactfs --cluster bob.toml ln -s cancelled /.pactfs/jobs/named/bob:bobs/work/cancelled");
    rig.release("held");
    check_says(&rig.refused("pactfs --cluster bob.toml job wait bobs"), &["cancelled"]);
    rig.await_tidiness();
}

/// The records of another's job hold keys of its data, and the names of the files that it read.
#[test]
fn a_link_cannot_lead_the_scheduler_to_records_that_the_submitter_may_not_read() {
    let rig = rig_with_bob();
    let wins = submit_held(&rig, "/in", "reduce.command = 'cat'");
    rig.sh("pactfs mkdir /closed; pactfs chmod 700 /closed");
    rig.sh(&format!("export PACTFS_CLUSTER=bob.toml; pactfs rm {wins}; pactfs ln -s /closed {wins}"));
    rig.release("held");
    check_says(&rig.refused("pactfs --cluster bob.toml job wait bobs"), &["cannot record", "won-0 is not a folder"]);
}

#[test]
fn large_records_do_not_add_up_in_the_memory_of_a_scheduler_that_inherits_them() {
    if !can_mount() {
        return;
    }
    let rig = rig_with_bob();
    // The setup task's record then has 90 KiB of paths.
    let folder = format!("/{}", "a".repeat(250)).repeat(12);
    (0..30).for_each(|file| rig.put(&format!("{folder}/{file}"), "x"));
    rig.put("/list", "x\n".repeat(1000));
    let setup = format!("format = 'each-line'\nsetup.data = true\nsetup.command = 'cat $PACTFS_DATA{folder}/*'");
    let wins = submit_held(&rig, "/list", &setup);
    rig.sh(&format!("seq -f map-%05g 0 999 | xargs -P8 -I@ pactfs --cluster bob.toml ln {wins}/setup-00000 {wins}/@"));
    // These are no task's, so it does not matter what they hold.
    rig.sh(&format!("for name in map-0 map-01000; do pactfs --cluster bob.toml mkdir {wins}/$name; done"));

    let (active, schedulers) = (rig.holder_of("scheduler"), rig.nodes(pactfs_types::Role::Scheduler));
    let heir = rig.node(schedulers.iter().find(|name| **name != active).unwrap()).unwrap().pid.unwrap();
    let before = peak_memory_mib(heir).unwrap();
    rig.kill(&active).unwrap();
    let waited = rig.try_sh("pactfs --cluster bob.toml job wait bobs");
    let growth = peak_memory_mib(heir).unwrap() - before;
    assert!(growth < 70, "the scheduler took {growth} MiB");
    assert_eq!(waited.code, Some(0), "{}", waited.stderr);
}
