//! What the board does before and after a job's map stage is sealed.

use std::collections::BTreeSet;

use pactfs_types::wire;

use super::lost_runs::{JOB, printed, reducing, shelved};
use super::*;
use crate::AttemptOutcome;
use crate::shuffle::{Saving, Seal};

fn shuffling(slots: &[u32], maps: u32, reduces: u32) -> Script {
    let mut script = Script::new(slots);
    script.admit_stages(JOB, "ann", &format!("map.command = 'cat'\nreduce = {{ command = 'cat', tasks = {reduces} }}"));
    script.plan(JOB, maps, &[]);
    script
}

/// Each attempt prints something of its own.
fn run_maps(script: &mut Script, maps: Vec<Attempt>) {
    maps.into_iter().for_each(|map| script.end(map, Verdict::Committed(printed(map.number, map.id.1))));
}

fn outcomes(script: &Script) -> Vec<AttemptOutcome> {
    script.board.jobs[&JOB].unsaved.iter().map(|(_, report)| report.outcome).collect()
}

#[test]
fn before_the_seal_a_lost_run_is_made_again_whatever_the_map_prints_then() {
    let mut script = shuffling(&[1, 1], 2, 1);
    let [first, second] = script.poll().try_into().unwrap();
    script.end(second, Verdict::Committed(printed(0, 1)));
    script.lose(1);
    script.end(first, Verdict::Committed(printed(0, 2)));
    let again = script.only(Stage::Map);
    assert!(again.task == second.task && script.recomputations.is_empty());
    script.end(again, Verdict::Committed(printed(1, 3)));
    assert_eq!(script.seal().wins[second.task.index as usize], printed(1, 3));
    assert_eq!(outcomes(&script), [AttemptOutcome::Committed, AttemptOutcome::Committed, AttemptOutcome::Recomputed]);
}

#[test]
fn a_map_that_fails_each_time_that_it_is_made_again_fails_its_job() {
    let mut script = shuffling(&[1, 1], 2, 1);
    let [first, second] = script.poll().try_into().unwrap();
    script.end(second, Verdict::Committed(shelved()));
    script.lose(1);
    script.end(first, Verdict::Committed(shelved()));
    for _ in 0..2 {
        let [again] = script.pass(5000, false).try_into().unwrap();
        script.end(again, Verdict::Failed("exited with status 1".into()));
    }
    assert!(script.failure().is_some());
}

#[test]
fn of_two_attempts_that_changed_nothing_the_first_counts_and_one_that_committed_outranks_both() {
    let mut script = shuffling(&[3, 1], 2, 1);
    let [first, other] = script.poll().try_into().unwrap();
    script.end(first, Verdict::Committed(printed(0, 10)));
    for (number, win) in [(1, printed(1, 11)), (2, printed(2, 12).saved())] {
        let duplicate = Attempt { id: AttemptId(TERM, 100 + u64::from(number)), number, duplicate: true, ..first };
        script.holders.insert(duplicate.id, script.holders[&first.id]);
        script.end(duplicate, Verdict::Committed(win));
    }
    assert_eq!(outcomes(&script)[..2], [AttemptOutcome::Committed, AttemptOutcome::Superseded]);
    script.end(other, Verdict::Committed(shelved()));
    assert_eq!(script.seal().wins[first.task.index as usize], printed(2, 12).saved());
}

#[test]
fn a_job_that_falls_back_makes_only_the_lost_runs_again_and_saves_the_others() {
    let mut script = shuffling(&[2, 2, 2, 2], 8, 1);
    let maps = script.poll();
    run_maps(&mut script, maps);
    script.seal();
    let reduce = script.only(Stage::Reduce);
    script.lose(usize::from(script.holders[&reduce.id].to_string() == "w0"));
    let [differing, _] = script.poll().try_into().unwrap();
    script.end(differing, Verdict::Recomputed(printed(0, 99)));
    assert!(matches!(script.chores.pop(), Some(Chore::FallBack(_))));

    script.fall_back(8);
    let again = script.pass(3000, false);
    assert_eq!(again.len(), 1, "what the recomputation printed is kept too");
    script.end(again[0], Verdict::Committed(printed(1, 100).saved()));
    assert_eq!(script.seal().wins[differing.task.index as usize], printed(0, 99));
    script.pass(50, false);
    assert_eq!(script.savings.iter().map(|(_, maps)| maps.len()).sum::<usize>(), 7);
}

#[test]
fn runs_are_saved_once_reduces_have_worked_on_them_for_long() {
    let (mut script, _) = reducing();
    script.pass(29_000, false);
    assert!(script.savings.is_empty());
    script.pass(2000, false);
    assert_eq!(script.savings, [("w0".to_owned(), vec![0]), ("w1".to_owned(), vec![1])]);
}

#[test]
fn a_reduce_that_changed_something_waits_until_every_run_is_saved() {
    let (mut script, _) = reducing();
    for (holder, map) in [("w0", 0), ("w1", 1)] {
        assert_eq!(script.step(|board| board.want_saved(JOB, Generation(0), None)), Saving::UnderWay);
        script.report_saving(holder, Ok(vec![map]));
    }
    assert_eq!(script.step(|board| board.want_saved(JOB, Generation(0), None)), Saving::Done);
}

#[test]
fn another_worker_answers_for_saved_runs_whose_holder_is_lost() {
    let mut script = shuffling(&[1, 1], 2, 3);
    script.poll().into_iter().for_each(|map| script.end(map, Verdict::Committed(shelved().saved())));
    script.lose(1);
    script.seal();
    script.only(Stage::Reduce);
    let [holder] = &script.routes[0].holders[..] else { panic!("{:?}", script.routes) };
    assert!(holder.runs.len() == 2 && script.routes[0].all_saved);
}

#[test]
fn a_new_scheduler_takes_up_the_reduces_from_the_seal_and_what_workers_hold() {
    let mut script = Script::new(&[]);
    script.admit_stages(JOB, "ann", "map.command = 'cat'\nreduce = { command = 'cat', tasks = 1 }");
    script.enrol_with_shelves("w0", 1, vec![], vec![(JOB, vec![0, 1])]);
    let seal = Seal::new(pactfs_records::Partitioning::WHOLE, &[shelved(), printed(3, 7)].map(Arc::new));
    let maps = vec![map_task(0, 0), map_task(1, 0)];
    script.step(|board| board.change_job(JOB, |job| job.install_plan(maps, vec![], Some(seal), vec![])));
    let map = script.only(Stage::Map);
    assert_eq!((map.task.index, script.recomputations[0].recompute.unwrap().attempt), (1, 3));
    script.end(map, Verdict::Recomputed(printed(3, 7)));
    script.only(Stage::Reduce);
    assert!(script.chores.is_empty());
}

/// The scheduler once held 24 bytes for each pair of a map and a reduce, and sent them.
#[test]
fn what_workers_are_told_grows_with_maps_plus_reduces_and_each_runs_the_reduces_that_it_relays() {
    const WORKERS: usize = 100;
    let mut script = shuffling(&[2; WORKERS], 2000, 1000);
    while script.chores.is_empty() {
        let maps = script.pass(2000, false);
        run_maps(&mut script, maps);
    }
    script.seal();
    let mut called = FxHashMap::<NodeName, BTreeSet<usize>>::default();
    while script.chores.is_empty() {
        for reduce in script.pass(2000, false) {
            let relays = script.routes[0].grid.unwrap().relays(reduce.task.index as usize);
            called.entry(script.holders[&reduce.id]).or_default().extend(relays);
            script.commit(reduce);
        }
    }
    assert_eq!((script.routes.len(), script.routes[0].holders.len()), (WORKERS, WORKERS));
    assert!(wire::encode(&script.routes[0]).len() < 16 * (2000 + 1000));
    let calls: usize = called.values().map(BTreeSet::len).sum();
    assert!(calls <= 15 * WORKERS, "each calls {} relays", calls / WORKERS);
}
