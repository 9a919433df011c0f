//! An attempt that cannot commit any more is stopped, however long it would have run.

use pactfs_cluster::ClusterShape;

use super::rig::{Rig, succeeded, wait_for};

/// The task only reads, but its attempt would commit a part. `meanwhile` comes between its read and the change.
fn check_stopped(rig: &Rig, meanwhile: impl FnOnce()) {
    rig.put("/in", "a line\n");
    rig.put("/uploads/first", "1");
    let command = "pactfs ls /uploads; [ $PACTFS_ATTEMPT != 0 ] || { touch $LOCAL/listed; sleep 3600; }";
    let spec = rig.spec("glob", "/in", &format!("duplicates = false\n[map]\ncommand = '{command}'"));
    let job = rig.spawn(&format!("pactfs job run {spec}"));
    wait_for("the listing", || rig.local.join("listed").exists().then_some(()));
    meanwhile();
    rig.put("/uploads/second", "2");
    wait_for("the output", || rig.exists("/out/glob").then_some(()));
    succeeded(job);
    assert_eq!(rig.output("glob"), "first\nsecond\n");
    let reason = &rig.attempts("glob")[0].reason;
    assert!(reason.contains("/uploads: it listed that folder, and then admin changed"), "{reason}");
}

#[test]
fn an_attempt_is_stopped_once_what_it_read_has_changed() {
    check_stopped(&Rig::new(1, 1), || ());
}

#[test]
fn even_if_it_has_been_silent_since_before_a_failover() {
    let rig = Rig::with(ClusterShape { namenodes: 3, ..Rig::settings(1, 1) });
    check_stopped(&rig, || _ = rig.sh(&format!("pactfs cluster kill --dir cluster {}", rig.holder_of("coordinator"))));
}
