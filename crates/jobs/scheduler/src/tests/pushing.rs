//! Which shuffles are pushed while their maps run, and which runs are saved for the work that rests on them.

use pactfs_job_api::win::Winner;
use pactfs_records::{Partitioning, SortBudget, Sorter};

use super::lost_runs::{JOB, held};
use super::sealing::shuffling;
use super::*;
use crate::policy::pushing::{guess_partitions, suit_all};

/// Ends each map with a run of this size, and does the deferred work of pushing.
pub(super) fn run_maps(scenario: &mut Scenario, output_bytes: u64) {
    while scenario.actions.is_empty() {
        for map in scenario.pass(50, true) {
            scenario.end(map, AttemptVerdict::Committed(Win { output_bytes, ..held() }));
        }
        for (job, wins) in scenario.step(Board::take_jobs_to_push) {
            let partitions = guess_partitions(job.spec.reduce.as_ref().unwrap().partitioning(), &wins).unwrap();
            scenario.step(|board| board.begin_pushing(&job, partitions.into()));
        }
    }
}

#[test]
fn only_a_large_shuffle_is_pushed_and_its_reduces_run_at_their_homes() {
    let mut small = shuffling(&[2; 8], 64, 16);
    run_maps(&mut small, 1 << 20);
    assert!(small.push_plans.is_empty());

    let mut scenario = shuffling(&[2, 2, 4, 2, 2, 1, 1, 2], 64, 16);
    run_maps(&mut scenario, 64 << 20);
    assert_eq!(scenario.push_plans.len(), 8);
    scenario.seal();
    let reduces = scenario.poll();
    assert_eq!(reduces.len(), 16);
    for reduce in reduces {
        let mut homes = scenario.push_plans[0].homes.iter();
        let home = homes.find(|home| home.reduces.contains(&(reduce.task.index as usize))).unwrap();
        assert_eq!(scenario.holders[&reduce.id], home.name);
    }
}

#[test]
fn few_holders_push_to_a_lone_home() {
    let mut scenario = shuffling(&[1; 20], 160, 1);
    run_maps(&mut scenario, 64 << 20);
    assert_eq!(scenario.push_plans.len(), 4);
}

#[test]
fn split_points_are_not_guessed_from_input_that_is_sorted_already_nor_kept_if_later_maps_differ() {
    let partitioning = Partitioning::Range { parts: 8 };
    let win = |map: u32, key: &dyn Fn(u32) -> u32| {
        let mut sorter = Sorter::new(partitioning, SortBudget { memory_bytes: 1 << 20, scratch: "/none".into() });
        (0..1000).for_each(|line| sorter.push(format!("{:06}\n", key(line)).as_bytes()).unwrap());
        let mut win = held();
        win.run.as_mut().unwrap().sample = sorter.finish(&mut Vec::new()).unwrap().sample(map, 16, 8);
        Arc::new(win)
    };
    let sorted = Vec::from_iter((0..8).map(|map| win(map, &|line| map * 1000 + line)));
    let mixed = Vec::from_iter((0..16).map(|map| win(map, &|line| line * 16 + map)));
    assert!(guess_partitions(partitioning, &sorted).is_none());
    let guessed = guess_partitions(partitioning, &mixed[..8]).unwrap();
    assert!(suit_all(&guessed, &mixed) && !suit_all(&guessed, &[&mixed[..8], &sorted].concat()));
}

#[test]
fn a_run_is_saved_before_the_seal_if_its_map_took_far_longer_than_saving_would() {
    let mut scenario = shuffling(&[4], 4, 1);
    let maps = scenario.poll();
    let win = |map: &Attempt, seconds: u64, output_bytes| {
        let Attempt { id, number, duplicate, local, allowance, .. } = *map;
        let (worker, duration_ms) = ("w0".parse().unwrap(), seconds * 1000);
        let winner = Winner { id, number, worker, duplicate, local, allowance, started_ms: 0, duration_ms };
        Win { output_bytes, winner: Some(Arc::new(winner)), ..held() }
    };
    let wins = [win(&maps[0], 20, 1 << 20), win(&maps[1], 60, 1 << 30), win(&maps[2], 60, 64 << 20)];
    maps.iter().zip(&wins).for_each(|(&map, win)| scenario.end(map, AttemptVerdict::Committed(win.clone())));
    scenario.pass(5000, false);
    let dear = maps[2].task.index;
    assert_eq!(scenario.savings, [("w0".to_owned(), vec![dear])]);

    let saved = Ok(vec![wins[2].run_id(dear).unwrap()]);
    scenario.step(|board| board.note_saving(JOB, Generation(0), "w0".parse().unwrap(), saved));
    scenario.enrol("w1", 4, Vec::new());
    scenario.lose(0);
    let again = scenario.pass(5000, false);
    assert!(again.len() == 3 && again.iter().all(|map| map.task.index != dear), "{again:?}");
}

#[test]
fn the_runs_of_a_large_sort_are_not_all_saved_after_half_a_minute() {
    let mut scenario = shuffling(&[1, 1], 2, 2);
    run_maps(&mut scenario, 200_000_000);
    scenario.seal();
    scenario.pass(95_000, false);
    assert!(scenario.savings.is_empty());
    scenario.pass(10_000, false);
    assert_eq!(scenario.savings.len(), 2);
}
