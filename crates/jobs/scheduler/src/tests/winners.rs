//! Which attempt the timeline calls committed, when a loser is the first to report the win.

use std::collections::BTreeMap;

use pactfs_job_api::AttemptOutcome::{self, Committed, Interrupted, Superseded};
use pactfs_job_api::AttemptReport;

use super::lost_runs::JOB;
use super::silence::falling_silent;
use super::*;

impl Scenario {
    fn find_record(&mut self, attempt: Attempt) {
        self.end(attempt, AttemptVerdict::Beaten(Win::default()));
    }

    /// Ends the job. Its timeline must not depend on the order of its pages, and its totals must be that timeline's.
    pub(super) fn final_timeline(&mut self) -> Vec<AttemptReport> {
        let job = self.board.halt(JOB).unwrap();
        let merge = |mut all: BTreeMap<_, _>, (id, line): &(AttemptId, AttemptReport)| {
            if all.get(id).is_none_or(|known| line.replaces(known)) {
                all.insert(*id, line.clone());
            }
            all
        };
        let lines = job.unsaved.iter().fold(BTreeMap::new(), merge);
        assert_eq!(lines, job.unsaved.iter().rfold(BTreeMap::new(), merge));
        assert_eq!(job.counters.slot_ms, lines.values().map(AttemptReport::slot_ms).sum::<u64>());
        assert_eq!(job.counters.local_attempts, lines.values().filter(|line| line.local).count() as u64);
        lines.into_values().collect()
    }

    fn final_outcomes(&mut self) -> Vec<AttemptOutcome> {
        self.final_timeline().iter().map(|line| line.outcome).collect()
    }
}

#[test]
fn a_winner_is_named_though_its_worker_is_suspected_or_given_up() {
    for silence_ms in [2000, 31_000] {
        let (mut scenario, ..) = falling_silent();
        let stand_in = scenario.pass(silence_ms, true)[0];
        scenario.find_record(stand_in);
        assert!(!scenario.board.awaits_winner(JOB));
        assert_eq!(scenario.final_outcomes(), [Committed, Superseded]);
    }
}

#[test]
fn a_job_waits_for_the_report_of_a_winner_whose_worker_is_well() {
    let (mut scenario, original, _) = falling_silent();
    let stand_in = scenario.pass(2000, true)[0];
    scenario.report(original, AttemptProgress::Committing);
    scenario.find_record(stand_in);
    assert!(scenario.board.awaits_winner(JOB));
    scenario.commit(original);
    assert!(!scenario.board.awaits_winner(JOB));
    assert_eq!(scenario.final_outcomes(), [Committed, Superseded]);
}

#[test]
fn a_worker_that_comes_back_completes_the_line_of_its_winner() {
    let mut scenario = Scenario::new(&[1, 2]);
    scenario.submit(0, "ann", 2);
    let (attempts, (silent, _)) = (scenario.poll(), scenario.workers.remove(0));
    let original = attempts.into_iter().find(|it| scenario.holders[&it.id] == silent.worker).unwrap();
    let stand_in = scenario.pass(31_000, true)[0];
    scenario.find_record(stand_in);
    scenario.enrol("w0", 1, vec![Update { attempt: original, progress: AttemptProgress::Committing }]);
    scenario.commit(original);
    let lines = scenario.final_timeline();
    let committed = lines.iter().filter(|it| it.outcome == Committed).map(|it| (it.worker, &*it.reason, &*it.stderr));
    assert_eq!(Vec::from_iter(committed), [(silent.worker, "", "oh no\n")]);
    assert_eq!(scenario.board.jobs[&JOB].status().wasted_slot_ms.workers, 0);
}

#[test]
fn a_winner_is_named_though_it_never_learnt_of_its_commit() {
    let mut scenario = Scenario::new(&[1, 1]);
    scenario.submit(0, "ann", 1);
    for why in ["was cut short", AttemptVerdict::IN_DOUBT] {
        let attempt = scenario.pass(10_000, true)[0];
        scenario.end(attempt, AttemptVerdict::CutShort(why.into()));
    }
    let last = scenario.pass(10_000, true)[0];
    scenario.find_record(last);
    assert_eq!(scenario.final_outcomes(), [Interrupted, Committed, Superseded]);
}

#[test]
fn a_lost_attempt_is_not_named_if_another_may_have_won() {
    let (mut scenario, ..) = falling_silent();
    let stand_in = scenario.pass(31_000, true)[0];
    scenario.commit(stand_in);
    assert_eq!(scenario.final_outcomes(), [Interrupted, Committed]);

    let (mut scenario, ..) = falling_silent();
    scenario.pass(2000, true);
    scenario.workers.clear();
    scenario.enrol("w2", 1, vec![]);
    let third = scenario.pass(31_000, true)[0];
    scenario.find_record(third);
    assert_eq!(scenario.final_outcomes(), [Interrupted, Interrupted, Superseded]);

    // An earlier scheduler may have started attempts of which this one has never heard.
    let (mut scenario, ..) = falling_silent();
    scenario.board.jobs.get_mut(&JOB).unwrap().inherited = true;
    let stand_in = scenario.pass(2000, true)[0];
    scenario.find_record(stand_in);
    assert_eq!(scenario.final_outcomes(), [Superseded, Superseded]);
    assert!(scenario.final_timeline()[0].reason.ends_with("before its worker reported"));
}

#[test]
fn a_new_scheduler_lets_a_worker_correct_the_line_that_was_saved_without_it() {
    let (mut former, original, _) = falling_silent();
    let saved = former.board.halt(JOB).unwrap().unsaved.clone();

    let mut scenario = Scenario::new(&[]);
    scenario.admit(JOB, "ann");
    scenario.step(|board| board.change_job(JOB, |job| job.install_plan(vec![map_task(0, 0)], vec![], None, saved)));
    scenario.enrol("w0", 1, vec![Update { attempt: original, progress: AttemptProgress::Committing }]);
    scenario.commit(original);
    assert_eq!(scenario.final_outcomes(), [Committed]);
}
