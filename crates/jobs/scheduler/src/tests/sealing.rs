//! What the board does before and after a job's map stage is sealed.

use std::collections::BTreeSet;

use pactfs_job_api::AttemptOutcome;
use pactfs_job_api::runs::Saving;
use pactfs_job_api::win::Seal;
use pactfs_types::wire;

use super::lost_runs::{JOB, held, printed, reducing};
use super::*;

pub fn shuffling(slots: &[u32], maps: u32, reduces: u32) -> Scenario {
    let mut scenario = Scenario::new(slots);
    scenario.admit_stages(
        JOB,
        "ann",
        &format!("map.command = 'cat'\nreduce = {{ command = 'cat', tasks = {reduces} }}"),
    );
    scenario.plan(JOB, maps, &[]);
    scenario
}

/// Each attempt prints something of its own.
fn run_maps(scenario: &mut Scenario, maps: Vec<Attempt>) {
    maps.into_iter().for_each(|map| scenario.end(map, AttemptVerdict::Committed(printed(map.number, map.id.1))));
}

fn outcomes(scenario: &Scenario) -> Vec<AttemptOutcome> {
    scenario.board.jobs[&JOB].unsaved.iter().map(|(_, report)| report.outcome).collect()
}

#[test]
fn before_the_seal_a_lost_run_is_made_again_whatever_the_map_prints_then() {
    let mut scenario = shuffling(&[1, 1], 2, 1);
    let [first, second] = scenario.poll().try_into().unwrap();
    scenario.end(second, AttemptVerdict::Committed(printed(0, 1)));
    scenario.lose(1);
    scenario.end(first, AttemptVerdict::Committed(printed(0, 2)));
    let again = scenario.only(Stage::Map);
    assert!(again.task == second.task && scenario.recomputations.is_empty());
    scenario.end(again, AttemptVerdict::Committed(printed(1, 3)));
    assert_eq!(scenario.seal().wins[second.task.index as usize], printed(1, 3));
    assert_eq!(outcomes(&scenario), [AttemptOutcome::Committed, AttemptOutcome::Committed, AttemptOutcome::Recomputed]);
}

#[test]
fn a_map_that_fails_each_time_that_it_is_made_again_fails_its_job() {
    let mut scenario = shuffling(&[1, 1], 2, 1);
    let [first, second] = scenario.poll().try_into().unwrap();
    scenario.end(second, AttemptVerdict::Committed(held()));
    scenario.lose(1);
    scenario.end(first, AttemptVerdict::Committed(held()));
    for _ in 0..2 {
        let [again] = scenario.pass(5000, false).try_into().unwrap();
        scenario.end(again, AttemptVerdict::Failed("exited with status 1".into()));
    }
    assert!(scenario.failure().is_some());
}

#[test]
fn of_two_attempts_that_changed_nothing_the_first_counts_and_one_that_committed_outranks_both() {
    let mut scenario = shuffling(&[3, 1], 2, 1);
    let [first, other] = scenario.poll().try_into().unwrap();
    scenario.end(first, AttemptVerdict::Committed(printed(0, 10)));
    for (number, win) in [(1, printed(1, 11)), (2, printed(2, 12).saved())] {
        let duplicate = Attempt { id: AttemptId(TERM, 100 + u64::from(number)), number, duplicate: true, ..first };
        scenario.holders.insert(duplicate.id, scenario.holders[&first.id]);
        scenario.end(duplicate, AttemptVerdict::Committed(win));
    }
    assert_eq!(outcomes(&scenario)[..2], [AttemptOutcome::Committed, AttemptOutcome::Superseded]);
    scenario.end(other, AttemptVerdict::Committed(held()));
    assert_eq!(scenario.seal().wins[first.task.index as usize], printed(2, 12).saved());
}

#[test]
fn a_job_that_falls_back_makes_only_the_lost_runs_again_and_saves_the_others() {
    let mut scenario = shuffling(&[2, 2, 2, 2], 8, 1);
    let maps = scenario.poll();
    run_maps(&mut scenario, maps);
    scenario.seal();
    let reduce = scenario.only(Stage::Reduce);
    scenario.lose(usize::from(scenario.holders[&reduce.id].to_string() == "w0"));
    let [differing, _] = scenario.poll().try_into().unwrap();
    scenario.end(differing, AttemptVerdict::Recomputed(printed(0, 99)));
    assert!(matches!(scenario.actions.pop(), Some(DeferredAction::FallBack(_))));

    scenario.fall_back(8);
    let again = scenario.pass(3000, false);
    assert_eq!(again.len(), 1, "what the recomputation printed is kept too");
    scenario.end(again[0], AttemptVerdict::Committed(printed(1, 100).saved()));
    assert_eq!(scenario.seal().wins[differing.task.index as usize], printed(0, 99));
    scenario.pass(50, false);
    assert_eq!(scenario.savings.iter().map(|(_, maps)| maps.len()).sum::<usize>(), 7);
}

#[test]
fn runs_are_saved_once_reduces_have_worked_on_them_for_long() {
    let (mut scenario, _) = reducing();
    scenario.pass(29_000, false);
    assert!(scenario.savings.is_empty());
    scenario.pass(2000, false);
    assert_eq!(scenario.savings, [("w0".to_owned(), vec![0]), ("w1".to_owned(), vec![1])]);
}

#[test]
fn a_reduce_that_changed_something_waits_until_every_run_is_saved() {
    let (mut scenario, _) = reducing();
    for (holder, map) in [("w0", 0), ("w1", 1)] {
        assert_eq!(scenario.step(|board| board.want_saved(JOB, Generation(0), None)), Saving::UnderWay);
        scenario.report_saving(holder, Ok(vec![map]));
    }
    assert_eq!(scenario.step(|board| board.want_saved(JOB, Generation(0), None)), Saving::Done);
}

#[test]
fn another_worker_answers_for_saved_runs_whose_holder_is_lost() {
    let mut scenario = shuffling(&[1, 1], 2, 3);
    scenario.poll().into_iter().for_each(|map| scenario.end(map, AttemptVerdict::Committed(held().saved())));
    scenario.lose(1);
    scenario.seal();
    scenario.only(Stage::Reduce);
    let [holder] = &scenario.routes[0].holders[..] else { panic!("{:?}", scenario.routes) };
    assert!(holder.runs.len() == 2 && scenario.routes[0].all_saved);
}

#[test]
fn a_new_scheduler_takes_up_the_reduces_from_the_seal_and_what_workers_hold() {
    let mut scenario = Scenario::new(&[]);
    scenario.admit_stages(JOB, "ann", "map.command = 'cat'\nreduce = { command = 'cat', tasks = 1 }");
    scenario.enrol_with_runs("w0", 1, vec![], vec![(JOB, vec![0, 1])]);
    let seal = Seal::new(pactfs_records::Partitioning::WHOLE, &[held(), printed(3, 7)].map(Arc::new));
    let maps = vec![map_task(0, 0), map_task(1, 0)];
    scenario.step(|board| board.change_job(JOB, |job| job.install_plan(maps, vec![], Some(seal), vec![])));
    let map = scenario.only(Stage::Map);
    assert_eq!((map.task.index, scenario.recomputations[0].recompute.unwrap().attempt), (1, 3));
    scenario.end(map, AttemptVerdict::Recomputed(printed(3, 7)));
    scenario.only(Stage::Reduce);
    assert!(scenario.actions.is_empty());
}

/// The scheduler once held 24 bytes for each pair of a map and a reduce, and sent them.
#[test]
fn what_workers_are_told_grows_with_maps_plus_reduces_and_each_runs_the_reduces_that_it_relays() {
    const WORKERS: usize = 100;
    let mut scenario = shuffling(&[2; WORKERS], 2000, 1000);
    while scenario.actions.is_empty() {
        let maps = scenario.pass(2000, false);
        run_maps(&mut scenario, maps);
    }
    scenario.seal();
    let mut called = FxHashMap::<NodeName, BTreeSet<usize>>::default();
    while scenario.actions.is_empty() {
        for reduce in scenario.pass(2000, false) {
            let relays = scenario.routes[0].grid.unwrap().relays(reduce.task.index as usize);
            called.entry(scenario.holders[&reduce.id]).or_default().extend(relays);
            scenario.commit(reduce);
        }
    }
    assert_eq!(
        (scenario.routes.len() + scenario.route_sources.len(), scenario.routes[0].holders.len()),
        (WORKERS, WORKERS)
    );
    assert!(wire::encode(&scenario.routes[0]).len() < 16 * (2000 + 1000));
    let calls: usize = called.values().map(BTreeSet::len).sum();
    assert!(calls <= 15 * WORKERS, "each calls {} relays", calls / WORKERS);
}
