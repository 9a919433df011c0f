//! What the board does about workers that fall silent, for a while or for good.

use pactfs_job_api::AttemptOutcome;
use pactfs_job_api::runs::Saving;

use super::lost_runs::{JOB, held, reducing};
use super::*;

const RUNNING: AttemptProgress = AttemptProgress::Running { asleep: false, moved_bytes: 0, cpu_ms: 0 };

impl Scenario {
    fn trusted(&self) -> usize {
        self.board.fleet.trusted().count()
    }

    fn interrupted(&self) -> u64 {
        self.board.jobs[&JOB].counters.interrupted_attempts
    }

    fn apply(&mut self, enrol_id: EnrolId) -> Enrolment {
        let (worker, host, addr) = ("w0".parse().unwrap(), "w0".into(), "w0".into());
        let enrol = Enrol {
            replaces: None,
            counted: Default::default(),
            lines: Vec::new(),
            worker,
            enrol_id,
            host,
            addr,
            capacity: capacity(1),
            term_seen: TERM,
            held: vec![],
            held_runs: vec![],
            scripts: None,
        };
        self.step(|board| board.enrol(enrol))
    }
}

/// `w0` has the job's one task, and has just stopped polling.
pub(super) fn falling_silent() -> (Scenario, Attempt, (Enrolment, u64)) {
    let mut scenario = Scenario::new(&[1, 1]);
    scenario.submit(0, "ann", 1);
    let original = scenario.only(Stage::Map);
    scenario.report(original, RUNNING);
    let silent = scenario.workers.remove(0);
    (scenario, original, silent)
}

#[test]
fn punctual_heartbeats_do_not_put_off_the_suspicion_of_a_worker_that_stops() {
    let mut scenario = Scenario::new(&[1, 1]);
    let workers = std::mem::take(&mut scenario.workers);
    let gap_ms = SchedulerTimeouts::default().heartbeat_gap().as_millis().next_multiple_of(50) as u32;
    for _ in 0..10 {
        scenario.pass(gap_ms, true);
        workers.iter().for_each(|&(enrolment, _)| _ = scenario.step(|board| exchange(board, enrolment, &mut 0)));
    }
    for _ in 0..2 {
        scenario.pass(gap_ms, true);
        scenario.step(|board| exchange(board, workers[0].0, &mut 0));
    }
    scenario.pass(1250 - 2 * gap_ms, true);
    assert_eq!(scenario.trusted(), 1);
}

#[test]
fn an_end_is_confirmed_with_the_next_order_or_heartbeat_and_then_forgotten() {
    let mut scenario = Scenario::new(&[1]);
    scenario.submit(0, "ann", 2);
    let (first, (enrolment, _)) = (scenario.only(Stage::Map), scenario.workers[0]);
    scenario.commit(first);
    let next = scenario.board.take_orders(enrolment, false, false).flatten().unwrap();
    let ([Order::Run(second)], false) = (&next.orders[..], next.wants_slots) else { panic!("{next:?}") };
    assert_eq!((&next.confirmed[..], next.backup.keep.len()), (&[first.id][..], 1));

    scenario.holders.insert(second.attempt.id, enrolment.worker);
    scenario.commit(second.attempt);
    assert!(scenario.board.take_orders(enrolment, false, false).unwrap().is_none());
    assert_eq!(scenario.board.take_orders(enrolment, false, true).flatten().unwrap().confirmed, [second.attempt.id]);
    scenario.board.note_report(enrolment, u64::MAX, News::default());
    assert!(scenario.board.fleet.workers[&enrolment.worker].outbox.heard_ends.is_empty());
}

#[test]
fn a_start_that_is_reported_late_counts_from_when_it_happened() {
    let mut scenario = Scenario::new(&[1]);
    scenario.submit(0, "ann", 1);
    let (attempt, (enrolment, _)) = (scenario.only(Stage::Map), scenario.workers[0]);
    scenario.pass(500, true);
    let (updates, starts) =
        (vec![Update { attempt, progress: RUNNING }], vec![(attempt.id, Duration::from_millis(400))]);
    scenario.step(|board| board.note_report(enrolment, 0, News { updates, starts, ..News::default() }));
    let (_, line) = scenario.board.running_attempts(JOB).next().unwrap();
    assert_eq!((line.queued_ms, line.duration_ms), (100, 400));
}

#[test]
fn a_site_chooses_when_a_worker_is_suspected_and_when_it_is_given_up() {
    let (worker_silence, worker_grace) = (Duration::from_secs(5), Duration::from_secs(60));
    let mut scenario =
        Scenario::with_timeouts(&[1, 1], SchedulerTimeouts { worker_silence, worker_grace, ..Default::default() });
    scenario.workers.remove(0);
    let trusted_and_enrolled = [4900, 200, 54_800, 200].map(|ms| {
        scenario.pass(ms, true);
        (scenario.trusted(), scenario.board.fleet.workers.len())
    });
    assert_eq!(trusted_and_enrolled, [(2, 2), (1, 2), (1, 2), (1, 1)]);
}

#[test]
fn a_silent_workers_tasks_go_to_others_but_its_attempts_may_still_win() {
    let (mut scenario, paused, _) = falling_silent();
    let second = scenario.pass(1300, true);
    assert_eq!(tasks(&second), [(0, 1)]);

    scenario.enrol("w0", 1, vec![Update { attempt: paused, progress: AttemptProgress::Committing }]);
    scenario.commit(paused);
    scenario.poll();
    assert_eq!((&scenario.stopped[..], scenario.interrupted()), (&[second[0].id][..], 0));
}

#[test]
fn a_suspect_whose_job_has_other_work_loses_nothing_and_nothing_is_done_twice() {
    let mut scenario = Scenario::new(&[2, 1]);
    scenario.admit_stages(JOB, "ann", "duplicates = false\nmap.command = 'cat'\nreduce.command = 'cat'");
    scenario.plan(JOB, 200, &[]);
    let (slow, others): (Vec<_>, Vec<_>) =
        scenario.poll().into_iter().partition(|it| scenario.holders[&it.id] == scenario.workers[0].0.worker);
    scenario.end(slow[0], AttemptVerdict::Committed(held()));
    let (silent, mut running, mut given) = (scenario.workers.remove(0), others, Vec::<Attempt>::new());
    for _ in 0..50 {
        running.drain(..).for_each(|attempt| scenario.end(attempt, AttemptVerdict::Committed(held())));
        running = scenario.pass(100, true);
        given.extend(&running);
    }
    assert_eq!(scenario.trusted(), 1);
    assert_eq!(scenario.board.shares.held(JOB).cores as usize, running.len(), "doubted attempts use up no share");

    scenario.workers.push(silent);
    running.push(slow[1]);
    while !running.is_empty() {
        running.drain(..).for_each(|attempt| scenario.end(attempt, AttemptVerdict::Committed(held())));
        running = scenario.pass(100, true);
        given.extend(&running);
    }
    assert!(given.iter().all(|attempt| attempt.number == 0) && scenario.stopped.is_empty());
    assert!(matches!(scenario.actions[..], [DeferredAction::Seal(_)]));
    assert_eq!(scenario.interrupted(), 0);
}

#[test]
fn a_stand_in_is_called_off_when_the_suspect_speaks_again() {
    let (mut scenario, original, silent) = falling_silent();
    let stand_in = scenario.pass(5000, true)[0];
    scenario.workers.push(silent);
    assert!(scenario.pass(1500, true).is_empty());
    assert_eq!(scenario.stopped, [stand_in.id]);

    scenario.end(stand_in, AttemptVerdict::Stopped);
    assert!(scenario.pass(1000, true).is_empty());
    scenario.commit(original);
    let outcomes = Vec::from_iter(scenario.board.jobs[&JOB].unsaved.iter().map(|(_, report)| report.outcome));
    assert_eq!(outcomes, [AttemptOutcome::Superseded, AttemptOutcome::Committed]);
}

#[test]
fn a_stand_in_runs_on_if_the_suspect_wakes_to_an_expired_transaction() {
    let (mut scenario, original, silent) = falling_silent();
    scenario.pass(20_000, true);
    scenario.workers.push(silent);
    scenario.pass(200, true);
    scenario.end(original, AttemptVerdict::CutShort(String::new()));
    assert!(scenario.pass(5000, true).is_empty() && scenario.stopped.is_empty());
}

#[test]
fn a_suspect_is_told_on_waking_that_its_attempt_has_lost() {
    let (mut scenario, original, silent) = falling_silent();
    let stand_in = scenario.pass(2000, true)[0];
    scenario.commit(stand_in);
    assert!(matches!(scenario.actions[..], [DeferredAction::Publish]));
    scenario.workers.push(silent);
    scenario.poll();
    assert_eq!(scenario.stopped, [original.id]);
}

#[test]
fn only_a_very_long_silence_gives_a_worker_up_and_that_is_counted_for_good() {
    let (mut scenario, original, _) = falling_silent();
    assert_eq!(scenario.pass(29_000, true).len(), 1);
    assert_eq!((scenario.board.fleet.workers.len(), scenario.interrupted()), (2, 0));
    assert!(scenario.pass(2000, true).is_empty());
    assert_eq!((scenario.board.fleet.workers.len(), scenario.interrupted()), (1, 1));

    scenario.enrol("w0", 1, vec![Update { attempt: original, progress: AttemptProgress::Committing }]);
    scenario.commit(original);
    assert_eq!(scenario.interrupted(), 1);
}

#[test]
fn many_workers_that_fall_silent_at_once_are_kept_for_a_while_but_not_for_ever() {
    let mut scenario = Scenario::new(&[1; 40]);
    scenario.workers.truncate(20);
    scenario.pass(3000, true);
    assert_eq!((scenario.board.fleet.workers.len(), scenario.trusted()), (40, 20));
    scenario.pass(26_000, true);
    assert_eq!(scenario.board.fleet.workers.len(), 40);
    scenario.pass(2000, true);
    assert_eq!((scenario.board.fleet.workers.len(), scenario.trusted()), (20, 20));
}

#[test]
fn a_suspects_runs_are_recomputed_for_a_reduce_that_lacks_them_until_it_speaks() {
    let (mut scenario, reduce) = reducing();
    let silent = scenario.workers.remove(1);
    scenario.pass(1300, true);
    assert_eq!(scenario.stopped, [reduce.id]);
    scenario.end(reduce, AttemptVerdict::Stopped);
    let recomputation = scenario.only(Stage::Map);

    scenario.workers.push(silent);
    let given = [scenario.poll(), scenario.poll()].concat();
    assert_eq!(Vec::from_iter(given.iter().map(|attempt| attempt.task.stage)), [Stage::Reduce]);
    assert_eq!(scenario.stopped, [reduce.id, recomputation.id]);
}

#[test]
fn a_suspects_runs_are_left_alone_until_a_reduce_wants_them() {
    let (mut scenario, reduce) = reducing();
    scenario.report(reduce, RUNNING);
    scenario.workers.remove(1);
    scenario.pass(5000, true);
    assert!(scenario.board.jobs[&JOB].runs.lost().is_empty());
    assert_eq!(scenario.want_saved(1), Saving::Lost);
}

#[test]
fn workers_that_grow_slow_together_are_not_suspected() {
    let mut scenario = Scenario::new(&[1; 40]);
    let all = std::mem::take(&mut scenario.workers);
    // They take turns, so each is heard once in 0.4 s, then 2 s, then 6 s.
    for (turns, ms) in [(8, 50), (20, 50), (40, 50), (40, 100), (40, 150), (40, 150)] {
        for some in all.chunks(all.len() / turns) {
            some.iter().for_each(|(enrolment, _)| scenario.step(|board| board.hear_heartbeat(enrolment.worker)));
            some.iter().for_each(|&(enrolment, _)| _ = exchange(&mut scenario.board, enrolment, &mut 0).unwrap());
            scenario.pass(ms, true);
            assert_eq!(scenario.trusted(), 40);
        }
    }
}

/// At 500 machines a rack's tasks once waited 16 s for this.
#[test]
fn a_rack_that_freezes_just_after_everybody_was_late_costs_about_two_seconds() {
    let mut scenario = Scenario::new(&[1; 100]);
    scenario.submit(0, "ann", 31);
    scenario.poll();
    let all = std::mem::take(&mut scenario.workers);
    scenario.pass(1100, true);
    scenario.workers = all;
    scenario.poll();
    let holders = Vec::from_iter(scenario.holders.values().copied());
    scenario.workers.retain(|(enrolment, _)| !holders.contains(&enrolment.worker));
    assert_eq!(scenario.pass(2000, true).len(), 31);
}

#[test]
fn heartbeats_vouch_for_a_busy_worker_but_not_for_ever() {
    let (mut scenario, _, (enrolment, _)) = falling_silent();
    let mut beat_for = |seconds: u32| {
        let beat = |_| {
            scenario.step(|board| board.hear_heartbeat(enrolment.worker));
            scenario.pass(250, true).len()
        };
        (0..4 * seconds).map(beat).sum::<usize>()
    };
    assert_eq!([beat_for(9), beat_for(3)], [0, 1]);
}

#[test]
fn a_scheduler_that_was_paused_or_slow_does_not_blame_its_workers() {
    for (ticks, gap_ms) in [(1, 60_000), (20, 390)] {
        let mut scenario = Scenario::new(&[1]);
        for _ in 0..ticks {
            scenario.now.instant = scenario.now.instant + Duration::from_millis(gap_ms);
            scenario.step(|board| board.tick(true));
        }
        assert_eq!(scenario.trusted(), 1);
    }
}

#[test]
fn an_order_that_was_lost_with_a_connection_interrupts_nothing() {
    let mut scenario = Scenario::new(&[1]);
    scenario.submit(0, "ann", 1);
    scenario.enrol("w0", 1, vec![]);
    assert_eq!((tasks(&scenario.poll()), scenario.interrupted()), (vec![(0, 0)], 0));
}

#[test]
fn a_repeated_enrolment_changes_nothing_but_a_restart_loses_what_the_worker_held() {
    let (mut scenario, ..) = falling_silent();
    let enrolment = scenario.board.fleet.workers.values().next().unwrap().enrolment;
    assert_eq!(scenario.apply(EnrolId { process: 0, number: 1 }), enrolment);
    assert!(scenario.poll().is_empty());
    assert_ne!(scenario.apply(EnrolId { process: 1, number: 0 }), enrolment);
    assert_eq!(scenario.interrupted(), 1);
}

#[test]
fn an_ending_that_is_told_again_since_our_answer_was_lost_counts_once() {
    let (mut scenario, attempt, _) = falling_silent();
    let verdict = AttemptVerdict::Conflicted(Rival::Unknown, String::new());
    let ending = Ending {
        waits: Default::default(),
        has_log: false,
        verdict,
        committing: None,
        duration: Duration::ZERO,
        usage: Default::default(),
        stderr: String::new(),
        stderr_lines: 0,
    };
    let progress = AttemptProgress::Ended(Arc::new(ending));
    scenario.report(attempt, progress.clone());
    (0..2).for_each(|_| scenario.enrol("w0", 1, vec![Update { attempt, progress: progress.clone() }]));
    assert_eq!(scenario.interrupted(), 1);
}
