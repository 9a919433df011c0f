//! What becomes of runs when schedulers and workers fail.

use super::site::*;
use crate::scripts::events::ScriptEvent;
use crate::scripts::script::LOSSES_MAX;

fn once() -> ScriptSpec {
    ScriptSpec { requeue: false, ..spec() }
}

#[test]
fn a_start_that_committed_unheard_is_delivered_by_the_next_scheduler() {
    let mut site = Site::new(&[1]);
    site.begin_submission("ada", once()).unwrap();
    site.commit();
    site.fail_over();
    site.enrol(0);
    site.load();
    assert_eq!((site.states([1]), site.running()), ([Running], vec![]));
    site.settle();
    assert_eq!((site.running(), site.status(1).restarts), (vec![1], 0));
}

#[test]
fn a_repeated_submission_is_recognized_even_once_its_script_is_archived() {
    let mut site = Site::new(&[1]);
    let nonce = site.begin_submission("ada", spec()).unwrap();
    site.settle();
    site.end(1, exit(0));
    site.now.wall_ms += MIN_JOB_AGE.as_millis() as u64 + 1;
    site.make_checkpoint();
    assert_eq!((site.replayed().len(), site.replayed().answer(nonce)), (0, Some(1)));
}

#[test]
fn a_hot_restart_keeps_runs_and_a_reboot_loses_them() {
    let mut site = Site::new(&[2]);
    let ids = [site.submit(spec()), site.submit(once())];
    site.restart(0, true);
    site.pass(60);
    assert_eq!((site.states(ids), site.begun.len()), ([Running, Running], 2));
    site.restart(0, false);
    site.pass(10);
    assert_eq!((site.states(ids), site.status(1).restarts), ([Running, NodeFail], 1));
}

#[test]
fn a_worker_that_wakes_too_late_is_told_to_kill_its_run_and_changes_nothing() {
    let mut site = Site::new(&[1]);
    site.submit(once());
    site.fail_over();
    site.load();
    site.pass(29);
    assert_eq!(site.states([1]), [Running]);
    site.pass(2);
    site.end(1, exit(0));
    site.enrol(0);
    site.settle();
    assert_eq!((site.states([1]), site.workers[0].held.len()), ([NodeFail], 0));
}

#[test]
fn a_cancellation_outlasts_its_scheduler_and_ends_only_when_the_run_has() {
    let mut site = Site::new(&[1]);
    site.submit(spec());
    site.begin_action("ada", "1", ScriptAction::Cancel).unwrap();
    site.fail_over();
    site.load();
    site.enrol(0);
    site.settle();
    assert_eq!((site.states([1]), site.workers[0].stopped.len()), ([Completing], 1));
    site.end(1, ending(ScriptVerdict::Stopped));
    assert_eq!(site.states([1]), [Cancelled]);
}

#[test]
fn an_atomic_run_that_committed_has_completed_though_its_worker_was_lost() {
    let mut site = Site::new(&[1]);
    site.submit(ScriptSpec { atomic: true, ..spec() });
    site.act("1", ScriptAction::Cancel);
    site.restart(0, false);
    (0..200).for_each(|_| site.tick());
    site.commit();
    let [ScriptEvent::Ended { has_won, .. }] = &mut site.unheard.as_mut().unwrap().events[..] else { panic!("no end") };
    *has_won = true;
    site.settle();
    assert_eq!(site.states([1]), [Completed]);
}

#[test]
fn a_script_that_is_always_lost_is_given_up() {
    let mut site = Site::new(&[1]);
    site.submit(spec());
    for _ in 0..LOSSES_MAX {
        site.end(1, ending(ScriptVerdict::Lost("no mount".into())));
        site.pass(60);
    }
    assert_eq!((site.states([1]), &site.status(1).message[..]), ([NodeFail], "no mount"));
}

#[test]
fn a_drain_waits_for_scripts_and_takes_no_more() {
    let mut site = Site::new(&[2]);
    let name = site.workers[0].name;
    site.submit(spec());
    site.step(|board| board.set_drained(name, true));
    site.submit(spec());
    assert_eq!(site.step(|board| board.drain_progress(name)).unwrap().as_deref(), Some("its scripts to end"));
    site.end(1, exit(0));
    assert_eq!((site.step(|board| board.drain_progress(name)), site.states([2])), (Ok(None), [Pending]));
    assert_eq!(site.status(2).reason, Some(PendingReason::ReqNodeNotAvail));
}
