//! When scripts start: arrays, dependencies, queues and limits.

use pactfs_job_api::Resources;
use pactfs_job_api::queues::Queue;
use pactfs_types::ErrorKind;

use super::site::{Condition::*, *};
use crate::scripts::history::{HistoryIndex, statuses_in};

#[test]
fn an_array_keeps_to_its_limit_through_a_failover_and_a_cancellation() {
    let mut site = Site::new(&[8]);
    site.submit(array(5, Some(2)));
    assert_eq!((site.running(), site.status(3).reason), (vec![1, 2], Some(PendingReason::JobArrayTaskLimit)));
    site.end(1, exit(0));
    site.fail_over();
    site.load();
    site.enrol(0);
    site.act("1_3", ScriptAction::Cancel);
    assert_eq!(site.running(), [2, 3]);
    site.end(3, exit(3));
    assert_eq!(site.states([1, 2, 3, 4, 5]), [Completed, Running, Failed, Cancelled, Running]);
}

#[test]
fn each_kind_of_dependency_is_decided_when_slurm_would() {
    let mut site = Site::new(&[16]);
    site.submit(ScriptSpec { hold: true, ..array(2, None) });
    let [begun, any, ok, not_ok] = Condition::ALL.map(|condition| site.submit(after(false, &[(condition, "1")])));
    let either = site.submit(after(true, &[(AfterOk, "1_0"), (AfterOk, "1_1")]));
    let doomed = site.submit(ScriptSpec { kill_on_invalid_dependency: true, ..after(false, &[(AfterOk, "2")]) });
    assert_eq!((site.running(), site.status(ok).reason), (vec![], Some(PendingReason::Dependency)));
    site.act("1", ScriptAction::Release);
    site.end(2, exit(1));
    assert_eq!(site.running(), [1, begun]);
    assert_eq!(
        (site.status(ok).reason, site.status(doomed).state),
        (Some(PendingReason::DependencyNeverSatisfied), Cancelled)
    );
    site.end(1, exit(0));
    assert_eq!(site.running(), [begun, any, not_ok, either]);
}

#[test]
fn an_archived_script_keeps_its_id_and_is_never_taken_to_have_succeeded() {
    let mut site = Site::new(&[1]);
    site.submit(spec());
    site.end(1, exit(1));
    site.make_checkpoint();
    assert_eq!(site.archived, []);
    site.now.wall_ms += MIN_JOB_AGE.as_millis() as u64 + 1;
    site.make_checkpoint();
    site.fail_over();
    site.load();
    site.enrol(0);
    for (condition, on, why) in [(AfterOk, "1", "ended too long ago"), (AfterAny, "2", "does not exist")] {
        assert!(site.begin_submission("ada", after(false, &[(condition, on)])).unwrap_err().message.contains(why));
    }
    assert_eq!((site.submit(after(false, &[(AfterAny, "1")])), site.running()), (2, vec![2]));
    assert_eq!((site.archived[0].state, site.board.scripts.table.len()), (Failed, 1));
}

#[test]
fn history_is_appended_to_its_segments_and_pruned_by_age() {
    let ended = |id, at_ms| ScriptStatus { id: ScriptId(id), ended_ms: Some(at_ms), ..ScriptStatus::default() };
    let mut index = HistoryIndex::default();
    let first = index.archive(&[ended(1, 0)], 0, 1600).remove(0).data;
    let later = index.archive(&[ended(2, 50), ended(3, 500)], 500, 1600);
    assert_eq!(Vec::from_iter(later.iter().map(|it| (it.segment, it.offset))), [(0, first.len() as u64), (1, 0)]);
    assert_eq!(statuses_in(&[&first[..], &later[0].data].concat()).unwrap(), [ended(1, 0), ended(2, 50)]);
    let second = ScriptFilter { ids: vec![ScriptId(2).into()], ..ScriptFilter::default() };
    assert_eq!(Vec::from_iter(index.segments.iter().map(|it| it.may_have(&second))), [true, false]);
    index.archive(&[], 1700, 1600);
    assert_eq!(index.first_number(), 1);
}

#[test]
fn a_script_waits_for_its_time_and_keeps_to_its_workers() {
    let mut site = Site::new(&[4, 1]);
    site.submit(ScriptSpec { begin_ms: Some(100_000), excluded: vec![site.workers[0].name], ..spec() });
    site.pass(98);
    assert_eq!(site.status(1).reason, Some(PendingReason::BeginTime));
    site.pass(2);
    assert_eq!((site.running(), site.status(1).worker), (vec![1], Some(site.workers[1].name)));
}

#[test]
fn narrow_scripts_do_not_starve_a_wide_one() {
    let mut site = Site::new(&[2]);
    site.submit(array(9, None));
    let wide = site.submit(ScriptSpec { needs: Resources { cores: 2, memory_bytes: 0 }, ..spec() });
    site.end(1, exit(0));
    site.end(2, exit(0));
    assert_eq!(site.running(), [wide]);
}

#[test]
fn preemption_requeues_a_script_and_spares_one_that_may_not_be_requeued() {
    let mut site = Site::new(&[2]);
    site.step(|board| board.shares.set_queue("urgent", Queue { priority: 9, preempts: true, ..Queue::default() }));
    site.submit(spec());
    site.submit(ScriptSpec { requeue: false, ..spec() });
    site.submit(ScriptSpec { queue: "urgent".into(), ..array(2, None) });
    site.pass(1);
    site.enrol(0);
    assert_eq!(Vec::from_iter(site.workers[0].stopped.iter().map(|run| run.script.0)), [1]);
    site.end(1, ending(ScriptVerdict::Stopped));
    assert_eq!((site.states([1, 2, 3, 4]), site.status(1).restarts), ([Pending, Running, Running, Pending], 1));
}

#[test]
fn a_user_can_neither_fill_the_scheduler_nor_cancel_anothers_script() {
    let mut site = Site::new(&[2]);
    site.submit(array(100_000, None));
    site.submit(array(100_000, None));
    assert!(site.begin_submission("ada", array(100_000, None)).unwrap_err().message.starts_with("a user may have"));
    assert_eq!(site.begin_action("bob", "1_7", ScriptAction::Cancel).unwrap_err().kind, ErrorKind::Denied);
    site.begin_submission("bob", spec()).unwrap();
    site.settle();
    site.end(1, exit(0));
    assert_eq!(site.running(), [2, 200_001]);
    site.step(|board| board.cancel_revoked_scripts(|key| key.name == "ada"));
    site.settle();
    assert_eq!(site.states([2, 3, 200_000, 200_001]), [Completing, Cancelled, Cancelled, Running]);
}

#[test]
fn a_user_has_only_so_many_lines() {
    let mut site = Site::new(&[1]);
    let on = |nth: u32| ScriptSpec { only_on: vec![format!("w{nth}").parse().unwrap()], ..spec() };
    (0..1000).chain([7]).for_each(|nth| _ = site.submit(on(nth)));
    assert!(site.begin_submission("ada", on(1000)).unwrap_err().message.contains("in 1000 ways"));
    site.end(1, exit(0));
    site.submit(on(1000));
}

#[test]
fn scripts_keep_to_their_queues_hosts_and_to_the_cores_of_each_user() {
    let mut site = Site::new(&[4, 8]);
    let queue = Queue { hosts: Some("w1".into()), cores_each_user: Some(2), ..Queue::default() };
    site.step(|board| board.shares.set_queue("default", queue));
    site.submit(array(3, None));
    site.begin_submission("bob", spec()).unwrap();
    site.settle();
    assert_eq!((site.running(), site.status(3).reason), (vec![1, 2, 4], Some(PendingReason::QOSMaxCpuPerUserLimit)));
    assert_eq!(site.workers[1].held.len(), 3);
}
