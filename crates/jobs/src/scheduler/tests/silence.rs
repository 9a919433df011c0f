//! What the board does about workers that fall silent, for a while or for good.

use super::lost_runs::{JOB, reducing, shelved};
use super::*;
use crate::AttemptOutcome;
use crate::shuffle::Saving;

const RUNNING: Progress = Progress::Running { asleep: false, moved_bytes: 0 };

impl Script {
    fn trusted(&self) -> usize {
        self.board.fleet.trusted().count()
    }

    fn interrupted(&self) -> u64 {
        self.board.jobs[&JOB].counters.interrupted_attempts
    }

    fn apply(&mut self, application: Application) -> Enrolment {
        let (worker, host, addr) = ("w0".parse().unwrap(), "w0".into(), "w0".into());
        let enrol = Enrol {
            lines: Vec::new(),
            worker,
            application,
            host,
            addr,
            capacity: capacity(1),
            term_seen: TERM,
            held: vec![],
            shelves: vec![],
        };
        self.step(|board| board.enrol(enrol))
    }
}

/// `w0` has the job's one task, and has just stopped polling.
fn falling_silent() -> (Script, Attempt, (Enrolment, u64)) {
    let mut script = Script::new(&[1, 1]);
    script.submit(0, "ann", 1);
    let original = script.only(Stage::Map);
    script.report(original, RUNNING);
    let silent = script.workers.remove(0);
    (script, original, silent)
}

#[test]
fn a_report_that_comes_again_after_its_attempt_has_ended_does_not_hold_the_task() {
    let mut script = Script::new(&[1]);
    script.submit(0, "ann", 1);
    let (attempt, worker) = (script.only(Stage::Map), script.workers[0].0.worker);
    for (number, progress) in [(0, Some(RUNNING)), (1, Some(Progress::Returned)), (2, None), (0, Some(RUNNING))] {
        let updates = Vec::from_iter(progress.map(|progress| Update { attempt, progress }));
        script.step(|board| board.note_report(worker, number, updates));
    }
    assert!(script.board.running_attempts(JOB).all(|(id, _)| id != attempt.id));
}

#[test]
fn a_silent_workers_tasks_go_to_others_but_its_attempts_may_still_win() {
    let (mut script, paused, _) = falling_silent();
    let second = script.pass(1300, true);
    assert_eq!(tasks(&second), [(0, 1)]);

    script.enrol("w0", 1, vec![Update { attempt: paused, progress: Progress::Committing }]);
    script.commit(paused);
    script.poll();
    assert_eq!((&script.stopped[..], script.interrupted()), (&[second[0].id][..], 0));
}

#[test]
fn a_suspect_whose_job_has_other_work_loses_nothing_and_nothing_is_done_twice() {
    let mut script = Script::new(&[2, 1]);
    script.admit_stages(JOB, "ann", "duplicates = false\nmap.command = 'cat'\nreduce.command = 'cat'");
    script.plan(JOB, 200, &[]);
    let (slow, others): (Vec<_>, Vec<_>) =
        script.poll().into_iter().partition(|it| script.holders[&it.id] == script.workers[0].0.worker);
    script.end(slow[0], Verdict::Committed(shelved()));
    let (silent, mut running, mut given) = (script.workers.remove(0), others, Vec::<Attempt>::new());
    for _ in 0..50 {
        running.drain(..).for_each(|attempt| script.end(attempt, Verdict::Committed(shelved())));
        running = script.pass(100, true);
        given.extend(&running);
    }
    assert_eq!(script.trusted(), 1);
    assert_eq!(script.board.shares.held(JOB).cores as usize, running.len(), "doubted attempts use up no share");

    script.workers.push(silent);
    running.push(slow[1]);
    while !running.is_empty() {
        running.drain(..).for_each(|attempt| script.end(attempt, Verdict::Committed(shelved())));
        running = script.pass(100, true);
        given.extend(&running);
    }
    assert!(given.iter().all(|attempt| attempt.number == 0) && script.stopped.is_empty());
    assert!(matches!(script.chores[..], [Chore::Seal(_)]));
    assert_eq!(script.interrupted(), 0);
}

#[test]
fn a_stand_in_is_called_off_when_the_suspect_speaks_again() {
    let (mut script, original, silent) = falling_silent();
    let stand_in = script.pass(5000, true)[0];
    script.workers.push(silent);
    assert!(script.pass(1500, true).is_empty());
    assert_eq!(script.stopped, [stand_in.id]);

    script.end(stand_in, Verdict::Stopped);
    assert!(script.pass(1000, true).is_empty());
    script.commit(original);
    let outcomes = Vec::from_iter(script.board.jobs[&JOB].unsaved.iter().map(|(_, report)| report.outcome));
    assert_eq!(outcomes, [AttemptOutcome::Superseded, AttemptOutcome::Committed]);
}

#[test]
fn a_stand_in_runs_on_if_the_suspect_wakes_to_an_expired_transaction() {
    let (mut script, original, silent) = falling_silent();
    script.pass(20_000, true);
    script.workers.push(silent);
    script.pass(200, true);
    script.end(original, Verdict::CutShort(String::new()));
    assert!(script.pass(5000, true).is_empty() && script.stopped.is_empty());
}

#[test]
fn a_suspect_is_told_on_waking_that_its_attempt_has_lost() {
    let (mut script, original, silent) = falling_silent();
    let stand_in = script.pass(2000, true)[0];
    script.commit(stand_in);
    assert!(matches!(script.chores[..], [Chore::Publish]));
    script.workers.push(silent);
    script.poll();
    assert_eq!(script.stopped, [original.id]);
}

#[test]
fn only_a_very_long_silence_gives_a_worker_up_and_that_is_counted_for_good() {
    let (mut script, original, _) = falling_silent();
    assert_eq!(script.pass(29_000, true).len(), 1);
    assert_eq!((script.board.fleet.workers.len(), script.interrupted()), (2, 0));
    assert!(script.pass(2000, true).is_empty());
    assert_eq!((script.board.fleet.workers.len(), script.interrupted()), (1, 1));

    script.enrol("w0", 1, vec![Update { attempt: original, progress: Progress::Committing }]);
    script.commit(original);
    assert_eq!(script.interrupted(), 1);
}

#[test]
fn many_workers_that_fall_silent_at_once_are_kept_for_a_while_but_not_for_ever() {
    let mut script = Script::new(&[1; 40]);
    script.workers.truncate(20);
    script.pass(3000, true);
    assert_eq!((script.board.fleet.workers.len(), script.trusted()), (40, 20));
    script.pass(26_000, true);
    assert_eq!(script.board.fleet.workers.len(), 40);
    script.pass(2000, true);
    assert_eq!((script.board.fleet.workers.len(), script.trusted()), (20, 20));
}

#[test]
fn a_suspects_runs_are_recomputed_for_a_reduce_that_lacks_them_until_it_speaks() {
    let (mut script, reduce) = reducing();
    let silent = script.workers.remove(1);
    script.pass(1300, true);
    assert_eq!(script.stopped, [reduce.id]);
    script.end(reduce, Verdict::Stopped);
    let recomputation = script.only(Stage::Map);

    script.workers.push(silent);
    let given = [script.poll(), script.poll()].concat();
    assert_eq!(Vec::from_iter(given.iter().map(|attempt| attempt.task.stage)), [Stage::Reduce]);
    assert_eq!(script.stopped, [reduce.id, recomputation.id]);
}

#[test]
fn a_suspects_runs_are_left_alone_until_a_reduce_wants_them() {
    let (mut script, reduce) = reducing();
    script.report(reduce, RUNNING);
    script.workers.remove(1);
    script.pass(5000, true);
    assert!(script.board.jobs[&JOB].runs.lost().is_empty());
    assert_eq!(script.want_saved(1), Saving::Lost);
}

#[test]
fn workers_that_grow_slow_together_are_not_suspected() {
    let mut script = Script::new(&[1; 40]);
    let all = std::mem::take(&mut script.workers);
    // They take turns, so each is heard once in 0.4 s, then 2 s, then 6 s.
    for (turns, ms) in [(8, 50), (20, 50), (40, 50), (40, 100), (40, 150), (40, 150)] {
        for some in all.chunks(all.len() / turns) {
            some.iter().for_each(|(enrolment, _)| script.step(|board| board.hear_heartbeat(enrolment.worker)));
            some.iter().for_each(|&(enrolment, _)| _ = script.board.hear_from(enrolment).unwrap().orders_after(0));
            script.pass(ms, true);
            assert_eq!(script.trusted(), 40);
        }
    }
}

/// At 500 machines a rack's tasks once waited 16 s for this.
#[test]
fn a_rack_that_freezes_just_after_everybody_was_late_costs_about_two_seconds() {
    let mut script = Script::new(&[1; 100]);
    script.submit(0, "ann", 31);
    script.poll();
    let all = std::mem::take(&mut script.workers);
    script.pass(1100, true);
    script.workers = all;
    script.poll();
    let holders = Vec::from_iter(script.holders.values().copied());
    script.workers.retain(|(enrolment, _)| !holders.contains(&enrolment.worker));
    assert_eq!(script.pass(2000, true).len(), 31);
}

#[test]
fn heartbeats_vouch_for_a_busy_worker_but_not_for_ever() {
    let (mut script, _, (enrolment, _)) = falling_silent();
    let mut beat_for = |seconds: u32| {
        let beat = |_| {
            script.step(|board| board.hear_heartbeat(enrolment.worker));
            script.pass(250, true).len()
        };
        (0..4 * seconds).map(beat).sum::<usize>()
    };
    assert_eq!([beat_for(9), beat_for(3)], [0, 1]);
}

#[test]
fn a_scheduler_that_was_paused_or_slow_does_not_blame_its_workers() {
    for (ticks, gap_ms) in [(1, 60_000), (20, 390)] {
        let mut script = Script::new(&[1]);
        for _ in 0..ticks {
            script.now.instant = script.now.instant + Duration::from_millis(gap_ms);
            script.step(|board| board.tick(true));
        }
        assert_eq!(script.trusted(), 1);
    }
}

#[test]
fn an_order_that_was_lost_with_a_connection_interrupts_nothing() {
    let mut script = Script::new(&[1]);
    script.submit(0, "ann", 1);
    script.enrol("w0", 1, vec![]);
    assert_eq!((tasks(&script.poll()), script.interrupted()), (vec![(0, 0)], 0));
}

#[test]
fn a_repeated_enrolment_changes_nothing_but_a_restart_loses_what_the_worker_held() {
    let (mut script, ..) = falling_silent();
    let enrolment = script.board.fleet.workers.values().next().unwrap().enrolment;
    assert_eq!(script.apply(Application { process: 0, number: 1 }), enrolment);
    assert!(script.poll().is_empty());
    assert_ne!(script.apply(Application { process: 1, number: 0 }), enrolment);
    assert_eq!(script.interrupted(), 1);
}

#[test]
fn an_ending_that_is_told_again_since_our_answer_was_lost_counts_once() {
    let (mut script, attempt, _) = falling_silent();
    let verdict = Verdict::Conflicted(Rival::Unknown, String::new());
    let ending =
        Ending { verdict, duration: Duration::ZERO, usage: Default::default(), stderr: String::new(), stderr_lines: 0 };
    let progress = Progress::Ended(Arc::new(ending));
    script.report(attempt, progress.clone());
    (0..2).for_each(|_| script.enrol("w0", 1, vec![Update { attempt, progress: progress.clone() }]));
    assert_eq!(script.interrupted(), 1);
}
