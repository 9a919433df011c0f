//! A retry waits only for a worker that could run it.

use super::rig::Rig;
use crate::support::eventually;

/// Runs a job on the one worker with a GPU, beside a larger one that has none.
fn run_on_gpu(map: &str) -> Rig {
    let rig = Rig::without_accounts(2, 1);
    let _worker = rig.replace_worker("", "--data gpu --slots 1 --memory 200MiB --resource gpu=1 --restart-grace 1s");
    rig.put("/in", "x\n");
    let spec = rig.spec("job", "/in", &format!("duplicates = false\n[map]\nresources = {{ gpu = 1 }}\n{map}"));
    eventually("the GPU was known", || rig.try_sh(&format!("pactfs job submit {spec}")).code == Some(0));
    eventually("the job ended", || rig.status("job").state.is_final());
    assert_eq!(rig.output("job"), "x\n");
    rig
}

#[test]
fn a_task_is_retried_where_it_failed_if_no_other_worker_has_its_resources() {
    run_on_gpu("command = '[ $PACTFS_ATTEMPT -gt 0 ] && cat'");
}

#[test]
fn a_task_is_given_no_more_memory_than_a_worker_with_its_resources_has() {
    let hog = "dd if=/dev/zero bs=160M count=1 iflag=fullblock status=none | sleep 1000";
    let rig = run_on_gpu(&format!("memory = '150MiB'\ncommand = '[ $PACTFS_ATTEMPT -gt 0 ] || {hog}; cat'"));
    assert_eq!(rig.attempts("job").iter().map(|it| it.memory_bytes).max(), Some(200 << 20));
}
