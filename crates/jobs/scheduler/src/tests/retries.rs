//! Whom the board blames for an attempt that did not commit, where the next one goes, and that there is a last one.

use pactfs_job_api::AttemptReport;

use super::lost_runs::JOB;
use super::*;

fn trouble() -> AttemptVerdict {
    AttemptVerdict::Interrupted("met trouble on its worker: No space left on device".into())
}

impl Scenario {
    /// A successor inherits a job of one task, with its saved timeline and the workers that are left.
    fn take_over(&mut self, saved: &mut Vec<(AttemptId, AttemptReport)>) {
        let former = &self.board.jobs[&JOB];
        saved.extend(former.unsaved.clone());
        let (job, timeline) = (former.job.clone(), saved.clone());
        self.board = Board::new(Term(self.board.last_attempt_id().0.0 + 1), self.now, Default::default());
        self.step(|board| board.admit(job));
        let maps = vec![map_task(0, 0)];
        self.step(|board| board.change_job(JOB, |job| job.install_plan(maps, vec![], None, timeline)));
        for (enrolment, _) in std::mem::take(&mut self.workers) {
            self.enrol(&enrolment.worker, 1, vec![]);
        }
    }

    /// Every attempt at `JOB` kills its worker, until the job fails. Returns their names.
    fn run_poison(&mut self, mut after_each: impl FnMut(&mut Self, NodeName)) -> Vec<NodeName> {
        let mut killed = Vec::new();
        for _ in 0..2400 {
            for attempt in self.pass(50, true).into_iter().filter(|attempt| attempt.job == JOB) {
                let victim = self.holders[&attempt.id];
                self.kill(victim);
                killed.push(victim);
                after_each(self, victim);
            }
        }
        killed
    }

    fn kill(&mut self, name: NodeName) {
        let index = self.workers.iter().position(|(enrolment, _)| enrolment.worker == name).expect("alive");
        let (enrolment, _) = self.workers.remove(index);
        self.step(|board| board.give_up(enrolment));
    }
}

#[test]
fn a_worker_that_fails_all_of_a_jobs_tasks_at_once_takes_no_retry_and_few_tasks() {
    let mut scenario = Scenario::new(&[2; 4]);
    scenario.submit(0, "ann", 60);
    let (mut running, mut failed) = (Vec::new(), 0);
    for tick in 1..=400 {
        for attempt in scenario.pass(50, true) {
            if &*scenario.holders[&attempt.id] == "w3" {
                scenario.end(attempt, AttemptVerdict::Failed("exited with status 127".into()));
                failed += 1;
            } else {
                running.push(attempt);
            }
        }
        if tick % 20 == 0 {
            running.drain(..).for_each(|attempt| scenario.commit(attempt));
        }
    }
    assert!(matches!(scenario.actions[..], [DeferredAction::Publish]), "{:?}", scenario.failure());
    assert!(failed < 30, "{failed}");
}

#[test]
fn a_retry_does_not_wait_an_hour_for_a_worker_on_which_it_has_not_failed() {
    let mut scenario = Scenario::new(&[1, 1]);
    scenario.admit_stages(JOB, "ann", "duplicates = false\nmap.command = 'cat'");
    scenario.plan(JOB, 2, &[]);
    let [bad, long] = scenario.poll().try_into().unwrap();
    scenario.end(bad, AttemptVerdict::Failed(String::new()));
    let [retry] = scenario.pass(2000, true).try_into().unwrap();
    assert_eq!(scenario.holders[&retry.id], scenario.holders[&long.id]);
}

#[test]
fn a_task_that_meets_trouble_wherever_it_runs_fails_and_benches_no_worker_for_others() {
    let mut scenario = Scenario::new(&[4, 4]);
    scenario.submit(0, "bob", 2);
    scenario.submit(1, "ann", 100_000);
    for _ in 0..200 {
        let (bobs, anns): (Vec<_>, Vec<_>) = scenario.pass(50, true).into_iter().partition(|it| it.job == JOB);
        assert!(anns.len() >= 6, "{}", anns.len());
        anns.into_iter().for_each(|attempt| scenario.commit(attempt));
        bobs.into_iter().for_each(|attempt| scenario.end(attempt, trouble()));
    }
    assert!(scenario.failure().is_some_and(|why| why.contains("No space left")));
}

#[test]
fn trouble_on_one_worker_fails_no_job() {
    let mut scenario = Scenario::new(&[4, 1]);
    scenario.admit_stages(JOB, "ann", "duplicates = false\nmap.command = 'cat'");
    scenario.plan(JOB, 3, &[]);
    for _ in 0..6000 {
        for attempt in scenario.pass(50, true) {
            if &*scenario.holders[&attempt.id] == "w0" {
                scenario.end(attempt, trouble());
            }
        }
    }
    assert_eq!(scenario.failure(), None);
}

#[test]
fn a_task_that_kills_its_workers_gets_three_of_them_whoever_schedules() {
    for takeovers in [false, true] {
        let mut scenario = Scenario::new(&[1; 20]);
        scenario.submit(0, "bob", 1);
        let mut saved = Vec::new();
        let killed = scenario.run_poison(|scenario, _| _ = takeovers.then(|| scenario.take_over(&mut saved)));
        assert_eq!(killed.len(), 3);
        assert!(scenario.failure().is_some_and(|why| killed.iter().all(|name| why.contains(&**name))));
    }
}

#[test]
fn a_task_that_kills_workers_which_are_restarted_keeps_to_those() {
    let mut scenario = Scenario::new(&[1; 20]);
    scenario.submit(0, "bob", 1);
    let mut killed = scenario.run_poison(|scenario, victim| scenario.enrol(&victim, 1, vec![]));
    assert!(scenario.failure().is_some() && killed.len() == 10, "{killed:?}");
    killed.sort();
    killed.dedup();
    assert!(killed.len() <= 3);
}

#[test]
fn a_confined_task_runs_on_a_worker_that_is_back_even_if_it_has_met_trouble_there() {
    let mut scenario = Scenario::new(&[1; 5]);
    scenario.submit(0, "ann", 1);
    let mut last = None;
    for _ in 0..3 {
        let attempt = scenario.pass(1500, true)[0];
        scenario.kill(*last.insert(scenario.holders[&attempt.id]));
    }
    scenario.enrol(&last.unwrap(), 1, vec![]);
    let attempt = scenario.pass(1500, true)[0];
    scenario.end(attempt, trouble());
    assert_eq!(scenario.pass(1500, true).len(), 1);
}

#[test]
fn a_task_that_freezes_its_workers_gets_three_of_them() {
    let mut scenario = Scenario::new(&[1; 20]);
    scenario.submit(0, "bob", 1);
    for _ in 0..2400 {
        for attempt in scenario.pass(50, true) {
            let victim = scenario.holders[&attempt.id];
            scenario.workers.retain(|(enrolment, _)| enrolment.worker != victim);
        }
    }
    assert_eq!((scenario.workers.len(), scenario.failure().is_some()), (17, true));
}

#[test]
fn a_task_that_shared_workers_with_a_killer_is_parted_from_it() {
    let mut scenario = Scenario::new(&[100, 90, 80, 70, 60]);
    for (job, user) in ["bob", "ann"].into_iter().enumerate() {
        scenario.admit_stages(JobId(TERM, job as u64), user, "duplicates = false\nmap.command = 'cat'");
        let map = MapTask { hosts: vec![], ..map_task(0, 0) };
        scenario.step(|board| {
            board.change_job(JobId(TERM, job as u64), |job| job.install_plan(vec![map], vec![], None, vec![]))
        });
    }
    scenario.run_poison(|_, _| {});
    assert_eq!((scenario.actions.len(), scenario.board.jobs[&JobId(TERM, 1)].live_attempts), (1, 1));
}

#[test]
fn an_outage_fails_no_job_but_a_task_that_is_always_cut_short_is_not_tried_for_ever() {
    let mut scenario = Scenario::new(&[1; 3]);
    scenario.submit(0, "ann", 1);
    let mut fails_within = |minutes: u32| {
        for _ in 0..minutes * 60 {
            let attempts = scenario.pass(1000, true);
            attempts.into_iter().for_each(|attempt| scenario.end(attempt, AttemptVerdict::CutShort("expired".into())));
        }
        scenario.failure().is_some()
    };
    assert_eq!([fails_within(30), fails_within(60)], [false, true]);
}

#[test]
fn a_task_waits_minutes_for_room_on_the_datanodes_but_not_for_ever() {
    let mut scenario = Scenario::new(&[1; 3]);
    scenario.submit(0, "ann", 1);
    let mut fails_within = |minutes: u32| {
        for _ in 0..minutes * 60 {
            let attempts = scenario.pass(1000, true);
            attempts.into_iter().for_each(|attempt| scenario.end(attempt, AttemptVerdict::NoRoom("full".into())));
        }
        scenario.failure().is_some()
    };
    assert_eq!([fails_within(4), fails_within(1)], [false, true]);
}

#[test]
fn an_attempt_that_runs_out_of_memory_doubles_the_next_ones_up_to_the_largest_worker() {
    let mut scenario = Scenario::new(&[1, 3]);
    scenario.admit_stages(JOB, "ann", "map = { command = 'cat', memory = '1GiB' }");
    let job = Job::clone(&scenario.board.jobs[&JOB].job);
    let job = Job { spec: Spec { max_attempts: 4, ..job.spec.clone() }, ..job };
    scenario.step(|board| board.readmit(Arc::new(job)));
    scenario.plan(JOB, 1, &[]);
    let mut allowed = Vec::new();
    while let [attempt] = scenario.pass(1000, true)[..] {
        allowed.push(attempt.allowance.memory_bytes >> 30);
        scenario.end(attempt, AttemptVerdict::OutOfMemory("ran out of memory".into()));
    }
    assert_eq!(allowed, [1, 2, 3, 3]);
    assert!(scenario.failure().is_some_and(|why| why.contains("memory")));
}

#[test]
fn tasks_that_all_conflict_take_at_most_three_attempts_each() {
    for (tasks, slots) in [(12, 12), (300, 8), (200, 150)] {
        let mut scenario = Scenario::new(&[slots]);
        scenario.submit(0, "ann", tasks);
        while scenario.actions.is_empty() {
            let round = scenario.pass(1000, true);
            scenario.commit(round[0]);
            round[1..]
                .iter()
                .for_each(|&loser| scenario.end(loser, AttemptVerdict::Conflicted(Rival::Unknown, String::new())));
        }
        let status = scenario.board.jobs[&JOB].status();
        assert!(matches!(scenario.actions[..], [DeferredAction::Publish]), "{:?}", scenario.failure());
        assert!(status.attempts <= 3 * u64::from(tasks), "{} for {tasks}", status.attempts);
        assert_eq!(status.conflicts, status.attempts - u64::from(tasks));
    }
}

/// A million tasks may fail, each with 24 KiB to say.
#[test]
fn a_job_that_keeps_going_does_not_remember_what_each_failed_task_printed() {
    let mut scenario = Scenario::new(&[1]);
    scenario.admit_stages(JOB, "ann", "keep_going = true\nmap.command = 'cat'");
    scenario.plan(JOB, 3, &[]);
    while scenario.failure().is_none() {
        for attempt in scenario.pass(50, true) {
            scenario.end(attempt, AttemptVerdict::Failed("exited with status 1".into()));
        }
    }
    assert!(scenario.failure().unwrap().contains("oh no"));
    let job = &scenario.board.jobs[&JOB];
    let remembered = (0..3).filter_map(|map| job.known_task(TaskId::map(map))?.history.final_verdict(2));
    assert_eq!(Vec::from_iter(remembered.map(|verdict| verdict.contains("oh no"))), [false; 3]);
}

#[test]
fn a_conflict_among_a_jobs_own_tasks_is_shown_at_once_with_its_remedy() {
    let mut scenario = Scenario::new(&[2]);
    scenario.submit(0, "ann", 10);
    let loser = scenario.poll()[0];
    scenario.end(loser, AttemptVerdict::Conflicted(Rival::OwnJob, "lost a conflict: /shared.log".to_owned()));
    let shown = scenario.board.jobs[&JobId(TERM, 0)].status().last_conflict.unwrap();
    assert!(shown.contains("/shared.log") && shown.contains("of its own"), "{shown}");
}
