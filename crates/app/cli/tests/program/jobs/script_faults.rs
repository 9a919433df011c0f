//! What Slurm's commands promise holds while workers and schedulers are away.

use pactfs_types::Role;

use super::rig::Rig;
use super::script_runs::{AS_ADA, check_ends, read, rig, submit, with_ada};
use super::site_path::can_mount_as_root;
use crate::support::eventually;

#[test]
fn a_signal_reaches_its_script_once_though_its_worker_was_away_across_a_takeover() {
    let Some(rig) = rig(1) else { return };
    let commands = "trap 'echo got >> signals' USR1; trap 'exit 0' USR2; echo > ready; while :; do sleep 0.1; done";
    let id = submit(&rig, "", commands);
    eventually("it was ready", || rig.exists("/ada/ready"));
    let (worker, signal) =
        (&rig.nodes(Role::Worker)[0], |name| rig.sh(&format!("{AS_ADA}; scancel -b -s {name} {id}")));
    let scheduler = rig.holder_of("scheduler");
    rig.pause(worker).unwrap();
    rig.kill(&scheduler).unwrap();
    signal("USR1");
    rig.resume(worker).unwrap();
    eventually("it had the signal", || read(&rig, "signals") == "got\n");

    rig.restart(&scheduler);
    rig.kill(&rig.holder_of("scheduler")).unwrap();
    signal("USR2");
    check_ends(&rig, &id, &["JobState=COMPLETED", "Restarts=0 "]);
    assert_eq!(read(&rig, "signals"), "got\n");
}

#[test]
fn an_exclusive_script_runs_on_a_worker_of_its_size_that_was_away_when_it_was_submitted() {
    let Some(rig) = can_mount_as_root().then(|| with_ada(Rig::new(2, 2))) else { return };
    let [first, second] = &rig.nodes(Role::Worker)[..] else { panic!("it has two workers") };
    rig.kill(second).unwrap();
    eventually("it was gone", || !rig.sh("bin/sinfo -hN -o %N").contains(second));
    let id = submit(&rig, "--exclusive --hold", "true");
    rig.kill(first).unwrap();
    rig.restart(second);
    rig.sh(&format!("{AS_ADA}; scontrol release {id}"));
    check_ends(&rig, &id, &["JobState=COMPLETED", second]);
}

#[test]
fn an_exclusive_script_is_accepted_before_any_worker_has_reached_a_new_scheduler() {
    let Some(rig) = rig(1) else { return };
    let (worker, scheduler) = (&rig.nodes(Role::Worker)[0], rig.holder_of("scheduler"));
    rig.pause(worker).unwrap();
    rig.kill(&scheduler).unwrap();
    rig.sh("bin/squeue");
    let submitting = rig.spawn(&format!("{AS_ADA}; sbatch --exclusive --hold --wrap true"));
    // A scheduler that did not wait would have answered both by now.
    rig.sh("bin/squeue; bin/squeue");
    rig.resume(worker).unwrap();
    super::rig::succeeded(submitting);
}

#[test]
fn a_scripts_sbatch_outlasts_an_outage_that_makes_the_scheduler_give_up() {
    let Some(rig) = rig(2) else { return };
    rig.arm("begun");
    let id =
        submit(&rig, "-o /dev/null", "set -e; cd /; failpoint begun; sbatch -D /pactfs/ada --wrap 'echo x > next'");
    rig.reach("begun");
    rig.nodes(Role::Datanode).iter().for_each(|node| rig.kill(node).unwrap());
    rig.release("begun");
    // The outage lasts until the scheduler has given up on that very submission.
    let has_given_up = || rig.try_sh("grep -r --include='*.log' 'cannot store new scripts' cluster").code == Some(0);
    eventually("it was turned down", || has_given_up() || rig.sh("bin/squeue -h").is_empty());
    // Outside a script it does not wait.
    assert_ne!(rig.try_sh("bin/sbatch --hold --wrap true").code, Some(0));
    rig.nodes(Role::Datanode).iter().for_each(|node| rig.restart(node));
    check_ends(&rig, &id, &["JobState=COMPLETED", "Restarts=0 "]);
    eventually("the next one ran", || read(&rig, "next") == "x\n");
}
