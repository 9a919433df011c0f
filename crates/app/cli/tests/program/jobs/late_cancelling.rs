//! One `job cancel` ends one job, even if it gives up on the schedulers.

use pactfs_job_api::JobState;
use pactfs_types::Role;
use rustix::process::{Pid, Signal, kill_process};

use super::rig::Rig;

/// Its request is carried out by a scheduler that dies before it answers, and it cannot reach the other.
#[test]
fn a_cancellation_that_had_no_answer_leaves_the_next_job_of_that_name_alone() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let submit = format!("pactfs job submit {}", rig.spec("job", "/in", "map.command = 'sleep 1000'"));
    rig.sh(&submit);
    let active = rig.holder_of("scheduler");
    let standby = rig.nodes(Role::Scheduler).into_iter().find(|name| *name != active).unwrap();
    let config = std::fs::read_to_string(rig.client_file()).unwrap();
    let cut_off = config.replace(&format!("\"{}\"", rig.node(&standby).unwrap().addr), "\"127.0.0.1:1\"");
    assert_ne!(cut_off, config);
    std::fs::write(rig.scratch().join("cut-off.toml"), cut_off).unwrap();

    rig.arm("retired");
    let mut cancel = rig.spawn("exec pactfs --cluster cut-off.toml --timeout 15s job cancel job");
    rig.reach("retired");
    let pid = Pid::from_child(&cancel);
    kill_process(pid, Signal::STOP).unwrap();
    rig.kill(&active).unwrap();
    let submitted = rig.try_sh(&submit);
    kill_process(pid, Signal::CONT).unwrap();
    cancel.wait().unwrap();
    submitted.succeeded();
    assert!(!rig.sh("pactfs ls -R /.pactfs/jobs/active").contains("cancelled"));
    assert!(matches!(rig.status("job").state, JobState::Queued | JobState::Running));
}
